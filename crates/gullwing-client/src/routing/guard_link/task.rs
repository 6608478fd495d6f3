//! The task that opens one guard link and moves its cells.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt as _;
use gullwing_protocol::directory::{NodeDescriptor, RelayIndex};
use gullwing_transport::cell::{Cell, Congestion};
use gullwing_transport::link::{FrameStream, Link, write_frames};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

use super::connection::Connection;
use super::transport::Transport;
use super::{GuardLink, LINK_TIMEOUT, LinkId, PREFERENCE_DELAY_DIVISOR};
use crate::routing::clock::ClockReading;
use crate::routing::guard_set::GuardSet;
use crate::routing::sample::SAMPLE_LENGTH;
use crate::routing::{Core, State};

pub(super) struct LinkTask {
    pub core: Arc<Core>,
    pub id: LinkId,
    pub guard: RelayIndex,
    pub set: GuardSet,
    pub transport: Transport,
    /// Whether the hello's repetition and the fallback to TCP wait longer, to spare a guard that may be overloaded.
    pub has_backoff: bool,
}

impl LinkTask {
    pub(crate) async fn run(self, node: NodeDescriptor, frames: mpsc::Receiver<Bytes>) {
        // A guard is recorded before it sees the client, so that a crash cannot reset the growth limit.
        let samples = self.core.state.lock().samples.take_modified();
        if let Some(Err(error)) = samples.map(|samples| samples.save(&*self.core.store)) {
            tracing::warn!(%error, "the guard samples were not saved");
        }
        match self.transfer_cells(&node, frames).await.map_err(io::Error::downcast) {
            Err(Ok(congestion)) => self.handle_refusal(&mut self.core.state.lock(), congestion),
            Err(Err(error)) => tracing::debug!(kind = %error.kind(), "a guard link failed"),
            Ok(()) => {}
        }
        self.core.state.lock().links.handle_close(self.id);
        self.core.link_changes.send_replace(());
    }

    async fn transfer_cells(&self, node: &NodeDescriptor, frames: mpsc::Receiver<Bytes>) -> io::Result<()> {
        let Link { sink, mut stream, .. } = timeout(LINK_TIMEOUT, self.open_link(node)).await??;
        let read_cells = async {
            loop {
                let cell = read_cell(&mut stream).await?;
                self.handle_cell(&mut self.core.state.lock(), cell, ClockReading::new(&*self.core.clock));
            }
        };
        tokio::select! {
            biased;
            result = write_frames(frames, sink) => result,
            result = read_cells => result,
        }
    }

    /// Connects to the guard and reads its greeting.
    async fn open_link(&self, node: &NodeDescriptor) -> io::Result<Link> {
        let started_at = Instant::now();
        // An open link does not keep the memory of this future.
        let Connection { mut link, round_trip_time, loss } = Box::pin(self.connect_to_guard(node)).await?;
        self.core.state.lock().links.record_handshake(self.id, round_trip_time, loss);
        let greeting = read_cell(&mut link.stream).await?;
        let received_at = ClockReading::new(&*self.core.clock);
        if self.keeps_other_dials() {
            self.wait_for_preferred_guard(started_at).await;
        }
        let state = &mut *self.core.state.lock();
        self.handle_cell(state, greeting, received_at);
        self.handle_open(state);
        Ok(link)
    }

    fn keeps_other_dials(&self) -> bool {
        self.core.options.get_handshake_count(self.set.class.direction) > 1
    }

    /// Returns the guards that precede this one in its sample, and those that follow it.
    fn split_sample(&self, state: &mut State) -> (Vec<RelayIndex>, Vec<RelayIndex>) {
        let mut guards = state.samples.get_guards(&state.directory, self.set).into_iter();
        let preferred = guards.by_ref().take_while(|&guard| guard != self.guard).collect();
        // A link to the opposite half must not be cancelled, because it may belong to a concurrent send.
        (preferred, guards.filter(|&guard| self.set.contains(&state.directory, guard)).collect())
    }

    /// Gives a preferred guard that is still connecting slightly more time than this one took.
    async fn wait_for_preferred_guard(&self, started_at: Instant) {
        let has_preferred_link = {
            let state = &mut *self.core.state.lock();
            let (preferred, _) = self.split_sample(state);
            preferred.iter().filter_map(|&guard| state.links.find_link(guard)).any(GuardLink::is_awaited)
        };
        if has_preferred_link {
            sleep(started_at.elapsed() / PREFERENCE_DELAY_DIVISOR).await;
        }
    }

    /// Handles the answer to the dial that started at `dialed_at`, after an unanswered hello if `is_fallback`.
    pub(super) async fn handle_answer(&self, dialed_at: Instant, is_fallback: bool) {
        if !self.keeps_other_dials() {
            self.wait_for_preferred_guard(dialed_at).await;
        }
        let state = &mut *self.core.state.lock();
        let (_, less_preferred) = self.split_sample(state);
        state.links.handle_answer(self.id, is_fallback, if self.keeps_other_dials() { &[] } else { &less_preferred });
        if is_fallback {
            self.core.link_changes.send_replace(());
        }
    }

    /// Removes the link without blaming its guard, and backs off unless another guard has admitted the client.
    fn handle_refusal(&self, state: &mut State, congestion: Congestion) {
        state.links.remove_link(self.id);
        state.links.transports.record_refusal(self.guard);
        let guards = state.samples.get_guards(&state.directory, self.set);
        let has_admitted = |link: &GuardLink| link.is_in_first_session(Instant::now());
        if !guards.iter().filter_map(|&guard| state.links.find_link(guard)).any(has_admitted) {
            state.refusals.record_refusal(self.set, self.guard, congestion, &mut state.rng);
        }
    }

    fn handle_open(&self, state: &mut State) {
        let (preferred, less_preferred) = self.split_sample(state);
        state.links.handle_open(self.id, &less_preferred);
        state.refusals.clear_record(self.set);
        if preferred.len() < SAMPLE_LENGTH {
            state.samples.reset_guard_growth(self.set);
        }
        self.core.link_changes.send_replace(());
    }

    fn handle_cell(&self, state: &mut State, cell: Cell, received_at: ClockReading) {
        let Some(link) = state.links.get_link_mut(self.id) else { return };
        let now = received_at.instant;
        if !link.is_responsive(now) {
            self.core.link_changes.send_replace(());
        }
        link.last_received_at = now;
        let is_datagram_response = link.opened_at.is_some() && link.transport == Transport::Datagrams;
        match cell {
            Cell::FromGuard { tag, layer } => state.circuits.handle_response(self.id, tag, layer, now),
            Cell::Status { .. } => {
                if let Some(status) = link.record_status(cell, received_at) {
                    self.core.handle_status(state, status);
                    self.core.link_changes.send_replace(());
                }
            }
            Cell::DirectoryChunk { .. } => state.synchronization.handle_chunk(self.id, cell),
            _ => {}
        }
        if is_datagram_response {
            state.links.transports.record_success(self.guard);
        }
    }
}

async fn read_cell(stream: &mut FrameStream) -> io::Result<Cell> {
    Cell::decode(&stream.next().await.ok_or(io::ErrorKind::UnexpectedEof)??)
}
