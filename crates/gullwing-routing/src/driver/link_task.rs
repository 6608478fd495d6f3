//! The task that moves the cells of one guard link.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use gullwing_protocol::directory::NodeDescriptor;
use gullwing_transport::datagram::Ticket;
use gullwing_transport::link::{Link, write_frames};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};

use super::connection::{Dialer, read_cell};
use super::shared::Shared;
use crate::context::Context;
use crate::guard_link::{LinkId, LinkPlan};
use crate::timers::Timers;

pub(super) async fn run_link(
    shared: Arc<Shared>,
    plan: LinkPlan,
    node: NodeDescriptor,
    ticket: Option<Box<Ticket>>,
    frames: mpsc::Receiver<Bytes>,
) {
    // A guard is recorded before it sees the client, so that a crash cannot reset the growth limit.
    save_changes(&shared);
    let has_ticket = ticket.is_some();
    let result = transfer_cells(&shared, plan, &node, ticket, frames).await;
    let is_expected = has_ticket && result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::UnexpectedEof);
    // The guard may have an address that only an imported directory lists.
    if !is_expected && let Err(error) = shared.reload_directory() {
        tracing::warn!(%error, "the stored directory was not read");
    }
    shared.update_context(|context| {
        match result.map_err(io::Error::downcast) {
            Err(Ok(congestion)) => context.handle_refused_connection(&plan, congestion),
            Err(Err(error)) => match error.downcast() {
                Ok(mismatch) => context.refusals.record_mismatch(mismatch, context.now),
                Err(error) => tracing::debug!(kind = %error.kind(), "a guard link failed"),
            },
            Ok(()) => {}
        }
        context.links.handle_close(plan.id, is_expected, &mut context.rng, context.now);
        context.has_changed = true;
    });
}

async fn transfer_cells(
    shared: &Shared,
    plan: LinkPlan,
    node: &NodeDescriptor,
    ticket: Option<Box<Ticket>>,
    frames: mpsc::Receiver<Bytes>,
) -> io::Result<()> {
    // An open link does not keep the memory of this future.
    let open_link = Box::pin(async {
        tokio::select! {
            biased;
            result = Dialer { shared, plan, node }.open_link(ticket.map(|ticket| *ticket)) => result,
            () = wait_for_connection_timeout(shared, plan.id) => Err(io::ErrorKind::TimedOut.into()),
        }
    });
    let Link { sink, mut stream, .. } = open_link.await?;
    save_changes(shared);
    let read_cells = async {
        loop {
            let mut cell = read_cell(&mut stream).await?;
            let is_greeting = shared.read_context(|context| context.links.is_resuming(plan.id));
            shared.receive_suffix(&plan, &mut cell, is_greeting);
            shared.update_state(|state| {
                state.handle_cell(plan.id, cell, state.context.get_clock_reading());
                if is_greeting {
                    state.context.handle_open(&plan);
                }
            });
        }
    };
    tokio::select! {
        biased;
        result = write_frames(frames, sink) => result,
        result = read_cells => result,
    }
}

/// Waits for the timeout of link `id`, which can grow during the wait.
async fn wait_for_connection_timeout(shared: &Shared, id: LinkId) {
    let started_at = Instant::now();
    let get_deadline = |context: &Context| started_at + context.links.get_connection_timeout(id, Instant::now());
    while let Some(deadline) = Some(shared.read_context(get_deadline)).filter(|&time| Instant::now() < time) {
        sleep_until(deadline).await;
    }
    shared.update_context(|context| context.links.budget.record_timeout());
    while shared.update_context(|context| context.links.is_awaited_longer(id, context.now)) {
        sleep(Timers::AWAITED_LINK_CHECK_INTERVAL).await;
    }
}

/// Stores the guard samples and what is known about the device's network, if they have changed. Both rarely do.
pub(super) fn save_changes(shared: &Shared) {
    let (samples, profile) =
        shared.update_context(|context| (context.samples.take_modified(), context.links.network.take_modified()));
    let results =
        [samples.map(|samples| samples.save(&*shared.store)), profile.map(|profile| profile.save(&*shared.store))];
    for error in results.into_iter().flatten().filter_map(Result::err) {
        tracing::warn!(%error, "the routing state was not saved");
    }
}
