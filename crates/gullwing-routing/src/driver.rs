//! The tasks that connect the routing state to the network.

mod connection;
mod download;
mod link_task;
mod recovery;
mod revocations;
mod shared;
mod synchronization;

use std::sync::Arc;

use tokio_util::task::AbortOnDropHandle;

pub(crate) use self::shared::{Shared, SharedOwner};
use crate::context::Task;

/// Runs `task` until it ends, or until the state drops the result.
pub(crate) fn spawn_task(shared: Arc<Shared>, task: Task) -> AbortOnDropHandle<()> {
    let spawner = &Arc::clone(&shared).spawner;
    match task {
        Task::RunLink(plan, node, ticket, frames) => {
            spawner.spawn_task(link_task::run_link(shared, plan, node, ticket, frames))
        }
        Task::CompareClocks => spawner.spawn_task(async move { shared.run_clock_comparison().await }),
        Task::Synchronize(sources) => spawner.spawn_task(async move { shared.run_synchronization(sources).await }),
        Task::DownloadRevocations(offer) => {
            spawner.spawn_task(async move { shared.run_revocation_download(*offer).await })
        }
        Task::RecoverDirectory(dial_count) => spawner.spawn_task(async move {
            shared.recover_directory(dial_count).await;
            shared.update_context(|context| (context.recovery_task, context.has_changed) = (None, true));
        }),
    }
}
