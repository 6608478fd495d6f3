//! The task that opens one guard link and moves its cells.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt as _;
use gullwing_protocol::directory::{NodeDescriptor, OperatorClass, RelayIndex};
use gullwing_transport::cell::Cell;
use gullwing_transport::link::{FrameStream, Link, LinkProtocol, write_frames};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

use super::{LINK_TIMEOUT, LinkId, PREFERENCE_DELAY_DIVISOR};
use crate::routing::clock::ClockReading;
use crate::routing::sample::SAMPLE_LENGTH;
use crate::routing::{Core, State};

pub(super) struct LinkTask {
    pub core: Arc<Core>,
    pub id: LinkId,
    pub guard: RelayIndex,
    pub class: OperatorClass,
}

impl LinkTask {
    pub async fn run(self, node: NodeDescriptor, frames: mpsc::Receiver<Bytes>) {
        // A guard is recorded before it sees the client, so that a crash cannot reset the growth limit.
        let samples = self.core.state.lock().samples.take_modified();
        if let Some(Err(error)) = samples.map(|samples| samples.save(&*self.core.store)) {
            tracing::warn!(%error, "the guard samples were not saved");
        }
        if let Err(error) = self.transfer_cells(&node, frames).await {
            tracing::debug!(kind = %error.kind(), "a guard link failed");
        }
        self.core.state.lock().links.handle_close(self.id);
        self.core.link_changes.send_replace(());
    }

    async fn transfer_cells(&self, node: &NodeDescriptor, frames: mpsc::Receiver<Bytes>) -> io::Result<()> {
        let Link { sink, mut stream, .. } = timeout(LINK_TIMEOUT, self.open_link(node)).await??;
        let read_cells = async {
            loop {
                self.read_cell(&mut stream).await?;
            }
        };
        tokio::select! {
            biased;
            result = write_frames(frames, sink) => result,
            result = read_cells => result,
        }
    }

    /// Dials the guard, completes the handshake and reads the guard's greeting.
    async fn open_link(&self, node: &NodeDescriptor) -> io::Result<Link> {
        let started_at = Instant::now();
        let handshake = self.core.network.dial(node.id, &node.address, LinkProtocol::Cells).await?;
        if self.has_preferred_dial(&mut self.core.state.lock()) {
            sleep(started_at.elapsed() / PREFERENCE_DELAY_DIVISOR).await;
        }
        self.handle_answer(&mut self.core.state.lock());
        let mut link = handshake.await?;
        self.read_cell(&mut link.stream).await?;
        self.handle_open(&mut self.core.state.lock());
        Ok(link)
    }

    /// Returns the guards that precede this one in its sample, and those that follow it.
    fn split_sample(&self, state: &mut State) -> (Vec<RelayIndex>, Vec<RelayIndex>) {
        let mut guards = state.samples.get_guards(&state.directory, self.class).into_iter();
        (guards.by_ref().take_while(|&guard| guard != self.guard).collect(), guards.collect())
    }

    fn has_preferred_dial(&self, state: &mut State) -> bool {
        let (preferred, _) = self.split_sample(state);
        preferred
            .iter()
            .filter_map(|&guard| state.links.find_link(guard))
            .any(|link| link.handshake_started_at.is_none())
    }

    fn handle_answer(&self, state: &mut State) {
        let (_, less_preferred) = self.split_sample(state);
        state.links.handle_answer(self.id, &less_preferred);
    }

    fn handle_open(&self, state: &mut State) {
        let (preferred, less_preferred) = self.split_sample(state);
        state.links.handle_open(self.id, &less_preferred);
        if preferred.len() < SAMPLE_LENGTH {
            state.samples.reset_guard_growth(self.class);
        }
        self.core.link_changes.send_replace(());
    }

    async fn read_cell(&self, stream: &mut FrameStream) -> io::Result<()> {
        let frame = stream.next().await.ok_or(io::ErrorKind::UnexpectedEof)??;
        self.handle_cell(&mut self.core.state.lock(), Cell::decode(&frame)?);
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
            Cell::Status { .. } => {
                if let Some(status) = link.record_status(cell, ClockReading::new(&*self.core.clock)) {
                    self.core.handle_status(state, status);
                    self.core.link_changes.send_replace(());
                }
            }
            Cell::DirectoryChunk { .. } => state.synchronization.handle_chunk(self.id, cell),
            _ => {}
        }
    }
}
