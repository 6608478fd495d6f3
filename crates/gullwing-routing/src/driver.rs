//! The tasks that connect the routing state to the network.

mod connection;
mod download;
mod link_task;
mod recovery;
mod shared;
mod synchronization;

use std::sync::Arc;

use futures::future::{AbortRegistration, Abortable};
use futures::{FutureExt as _, TryFutureExt as _};

pub(crate) use self::shared::{Shared, SharedOwner};
use crate::context::Task;

/// Runs `task` until it ends, or until the state drops the handle of `registration`.
pub(crate) fn spawn_task(shared: Arc<Shared>, task: Task, registration: AbortRegistration) {
    let log_error = |error| tracing::debug!(%error, "the background synchronization failed");
    let end_synchronization = |shared: &Shared| {
        shared.update_context(|context| (context.synchronization_task, context.has_changed) = (None, true));
    };
    let future = match task {
        Task::RunLink(plan, node, ticket, frames) => link_task::run_link(shared, plan, node, ticket, frames).boxed(),
        Task::UpdateDirectory(status) => Box::pin(async move {
            shared.update_directory(status).unwrap_or_else(log_error).await;
            end_synchronization(&shared);
        }),
        Task::CompareGuards => Box::pin(async move {
            shared.compare_guards().unwrap_or_else(log_error).await;
            end_synchronization(&shared);
        }),
        Task::RecoverDirectory(dial_count) => Box::pin(async move {
            shared.recover_directory(dial_count).await;
            shared.update_context(|context| (context.recovery_task, context.has_changed) = (None, true));
        }),
    };
    tokio::spawn(Abortable::new(future, registration));
}
