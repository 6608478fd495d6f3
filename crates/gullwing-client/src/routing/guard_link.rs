//! The links to guards: their tasks, liveness probes and round-trip times.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt as _;
use gullwing_protocol::directory::{NodeDescriptor, OperatorClass, RelayEntry, RelayIndex};
use gullwing_protocol::time::Timestamp;
use gullwing_transport::cell::Cell;
use gullwing_transport::link::{FrameStream, LinkProtocol, write_frames};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::clock::ClockSample;
use super::round_trip::RoundTripEstimator;
use super::sample::SAMPLE_LENGTH;
use super::{Core, State};

/// The time allowed for the TCP and TLS handshakes, and for the answer to a probe.
pub(super) const LINK_TIMEOUT: Duration = Duration::from_secs(10);
/// The assumed duration of both handshakes before one was measured: two round trips of a mobile network.
const INITIAL_CONNECT_TIME: Duration = Duration::from_millis(300);
/// A link that closes sooner after opening counts as a failure of its guard.
const MIN_LINK_LIFETIME: Duration = Duration::from_secs(1);
/// The most cells queued for one guard, about 1.4 MB. Further cells are dropped and later retransmitted.
const QUEUE_CAPACITY: usize = 1024;

/// Identifies one connection. Never reused by a router.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct LinkId(u64);

/// A guard's answer to a probe.
#[derive(Debug, Clone, Copy)]
pub(super) struct GuardStatus {
    pub link_id: LinkId,
    pub device_time: Timestamp,
    pub clock_sample: ClockSample,
    pub directory_version: u64,
}

/// A connection to a guard, from the start of its handshake. Dropping it closes the connection.
pub(super) struct GuardLink {
    pub id: LinkId,
    pub guard: RelayIndex,
    pub started_at: Instant,
    pub opened_at: Option<Instant>,
    /// Whether guard selection has returned this link.
    pub is_selected: bool,
    pub round_trip: RoundTripEstimator,
    pub status: Option<GuardStatus>,
    pub last_received_at: Instant,
    probe_sent_at: Option<Instant>,
    queue: mpsc::Sender<Bytes>,
    _task: AbortOnDropHandle<()>,
}

impl GuardLink {
    pub fn send_cell(&self, cell: &Cell) {
        // A full or closed queue is equivalent to a lost cell.
        let _ = self.queue.try_send(cell.encode());
    }

    /// Asks the guard for its status, unless an earlier probe can still be answered in time.
    pub fn send_probe(&mut self, now: Instant) {
        if self.probe_sent_at.is_none_or(|sent_at| now >= sent_at + self.round_trip.get_timeout()) {
            self.send_cell(&Cell::StatusRequest);
            if self.get_probe_deadline().is_none() {
                self.probe_sent_at = Some(now);
            }
        }
    }

    /// Returns when the guard becomes unresponsive, if nothing has arrived since the last probe.
    pub fn get_probe_deadline(&self) -> Option<Instant> {
        let sent_at = self.probe_sent_at.filter(|&sent_at| sent_at >= self.last_received_at)?;
        Some(sent_at + self.round_trip.get_timeout())
    }

    pub fn is_responsive(&self, now: Instant) -> bool {
        self.opened_at.is_some() && self.get_probe_deadline().is_none_or(|deadline| now < deadline)
    }

    fn record_status(
        &mut self,
        time: Timestamp,
        directory_version: u64,
        device_time: Timestamp,
    ) -> Option<GuardStatus> {
        let round_trip_time = self.last_received_at - self.probe_sent_at.take()?;
        self.round_trip.add_sample(round_trip_time);
        let clock_sample = ClockSample::new(time, device_time, round_trip_time);
        self.status = Some(GuardStatus { link_id: self.id, device_time, clock_sample, directory_version });
        self.status
    }
}

/// A client's links, at most one per guard, and the guards whose last link failed.
///
/// Only a guard's own link can mark it as failed here. What a middle or storage relay can cause is recorded per
/// circuit, so that neither can recognize the client by its effect on another address.
pub(super) struct GuardLinks {
    links: Vec<GuardLink>,
    failures: Vec<(RelayIndex, Instant)>,
    next_id: u64,
    pub connect_time: RoundTripEstimator,
}

impl Default for GuardLinks {
    fn default() -> Self {
        let connect_time = RoundTripEstimator::new(INITIAL_CONNECT_TIME);
        Self { links: Vec::new(), failures: Vec::new(), next_id: 0, connect_time }
    }
}

impl GuardLinks {
    pub fn get_link(&self, id: LinkId) -> Option<&GuardLink> {
        self.links.iter().find(|link| link.id == id)
    }

    pub fn get_link_mut(&mut self, id: LinkId) -> Option<&mut GuardLink> {
        self.links.iter_mut().find(|link| link.id == id)
    }

    pub fn find_link(&self, guard: RelayIndex) -> Option<&GuardLink> {
        self.links.iter().find(|link| link.guard == guard)
    }

    pub fn get_failure_time(&self, guard: RelayIndex) -> Option<Instant> {
        self.failures.iter().find(|&&(relay, _)| relay == guard).map(|&(_, time)| time)
    }

    pub fn close_all(&mut self) {
        self.links = Vec::new();
    }

    /// Closes the links whose probe has timed out. The cause may be a change of the device's network, so their
    /// guards can be connected again at once.
    pub fn close_timed_out(&mut self, now: Instant) {
        self.links.retain(|link| link.get_probe_deadline().is_none_or(|deadline| now < deadline + LINK_TIMEOUT));
    }

    /// Starts to connect to `guard`.
    pub fn start_link(&mut self, core: &Arc<Core>, guard: &RelayEntry, now: Instant) {
        let id = LinkId(self.next_id);
        self.next_id += 1;
        let (queue, frames) = mpsc::channel(QUEUE_CAPACITY);
        let task = LinkTask { core: core.clone(), id, class: guard.class };
        self.links.reserve_exact(1);
        self.links.push(GuardLink {
            id,
            guard: guard.index,
            started_at: now,
            opened_at: None,
            is_selected: false,
            round_trip: self.connect_time,
            status: None,
            last_received_at: now,
            probe_sent_at: None,
            queue,
            _task: AbortOnDropHandle::new(tokio::spawn(task.run(guard.node.clone(), frames))),
        });
    }

    /// Marks link `id` as open, and cancels the hedged connections to the less preferred of `guards`. Returns the
    /// rank of its guard.
    fn handle_open(&mut self, id: LinkId, guards: &[RelayIndex]) -> Option<usize> {
        let link = self.get_link_mut(id)?;
        let (guard, connect_time) = (link.guard, link.started_at.elapsed());
        link.opened_at = Some(link.started_at + connect_time);
        link.round_trip = RoundTripEstimator::new(connect_time / 2);
        self.connect_time.add_sample(connect_time);
        self.failures.retain(|&(relay, _)| relay != guard);
        let rank = guards.iter().position(|&relay| relay == guard)?;
        self.links.retain(|link| link.is_selected || !guards[rank + 1..].contains(&link.guard));
        Some(rank)
    }

    fn handle_close(&mut self, id: LinkId) {
        let Some(index) = self.links.iter().position(|link| link.id == id) else { return };
        let link = self.links.remove(index);
        self.links.shrink_to_fit();
        if link.opened_at.is_none_or(|opened_at| opened_at.elapsed() < MIN_LINK_LIFETIME) {
            self.failures.retain(|&(relay, _)| relay != link.guard);
            self.failures.push((link.guard, link.started_at));
        }
    }
}

struct LinkTask {
    core: Arc<Core>,
    id: LinkId,
    class: OperatorClass,
}

impl LinkTask {
    async fn run(self, guard: NodeDescriptor, frames: mpsc::Receiver<Bytes>) {
        // A guard is recorded before it sees the client, so that a crash cannot reset the growth limit.
        let samples = self.core.state.lock().samples.take_modified();
        if let Some(Err(error)) = samples.map(|samples| samples.save(&*self.core.store)) {
            tracing::warn!(%error, "the guard samples were not saved");
        }
        if let Err(error) = self.transfer_cells(&guard, frames).await {
            tracing::debug!(kind = %error.kind(), "a guard link failed");
        }
        self.core.state.lock().links.handle_close(self.id);
        self.core.link_changes.send_replace(());
    }

    async fn transfer_cells(&self, guard: &NodeDescriptor, frames: mpsc::Receiver<Bytes>) -> io::Result<()> {
        let connection = self.core.network.connect(guard.id, &guard.address, LinkProtocol::Cells);
        let link = timeout(LINK_TIMEOUT, connection).await??;
        self.handle_open(&mut self.core.state.lock());
        tokio::select! {
            biased;
            result = write_frames(frames, link.sink) => result,
            result = self.read_cells(link.stream) => result,
        }
    }

    fn handle_open(&self, state: &mut State) {
        let guards = state.samples.get_guards(&state.directory, self.class);
        if state.links.handle_open(self.id, &guards).is_some_and(|rank| rank < SAMPLE_LENGTH) {
            state.samples.reset_guard_growth(self.class);
        }
        self.core.link_changes.send_replace(());
    }

    async fn read_cells(&self, mut stream: FrameStream) -> io::Result<()> {
        while let Some(frame) = stream.next().await {
            self.handle_cell(&mut self.core.state.lock(), Cell::decode(&frame?)?);
        }
        Ok(())
    }

    fn handle_cell(&self, state: &mut State, cell: Cell) {
        let Some(link) = state.links.get_link_mut(self.id) else { return };
        let now = Instant::now();
        if !link.is_responsive(now) {
            self.core.link_changes.send_replace(());
        }
        link.last_received_at = now;
        match cell {
            Cell::FromGuard { tag, layer } => state.circuits.handle_response(self.id, tag, layer, now),
            Cell::Status { time, directory_version } => {
                if let Some(status) = link.record_status(time, directory_version, self.core.clock.now()) {
                    self.core.handle_status(state, status);
                    self.core.link_changes.send_replace(());
                }
            }
            chunk @ Cell::DirectoryChunk { .. } => state.synchronization.handle_chunk(self.id, chunk),
            _ => {}
        }
    }
}
