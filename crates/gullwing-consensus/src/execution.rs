//! Applies finalized blocks in order, takes snapshots and prunes the archive.
//!
//! The application's state is in memory. Its durable form is the last snapshot plus the archived blocks after it,
//! so a restart and normal operation read blocks the same way. A snapshot replaces the last only once a quorum has
//! signed it, so that a single validator can restore all the others.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use commonware_actor::Feedback;
use commonware_consensus::Reporter;
use commonware_consensus::marshal::Update;
use commonware_consensus::types::Height;
use commonware_cryptography::Digested;
use commonware_utils::Acknowledgement as _;
use futures::executor::block_on;
use futures::future::OptionFuture;
use tokio::sync::{mpsc, watch};
use tokio::task::spawn_blocking;

use crate::archive::Archive;
use crate::block::Block;
use crate::progress::{Position, SharedProgress};
use crate::snapshot::{SNAPSHOT_INTERVAL, Snapshot};
use crate::threshold::ThresholdSigner;
use crate::{Application, SnapshotStore};

/// The blocks kept below the last snapshot, for validators that are slightly behind: at most 256 MiB.
pub(crate) const RETAINED_BLOCK_COUNT: u64 = 64;
const MISSING_BLOCK_RETRY_DELAY: Duration = Duration::from_secs(1);

/// Publishes the archive's progress.
#[derive(Clone)]
pub(crate) struct ArchiveReporter(pub(crate) SharedProgress);

impl Reporter for ArchiveReporter {
    type Activity = Update<Block>;

    fn report(&mut self, update: Update<Block>) -> Feedback {
        self.0.update(|progress| match update {
            Update::Tip(_, height, _) => progress.finalized_height = progress.finalized_height.max(height.get()),
            Update::Block(block, acknowledgement) => {
                progress.stored_height = progress.stored_height.max(block.inner().height);
                // The block is durable, and only the executor prunes, so it need not be applied first.
                acknowledgement.acknowledge();
            }
        });
        Feedback::Ok
    }
}

/// Returns the stored snapshot and its state, unless it is absent or damaged.
pub(crate) fn read_snapshot(store: &dyn SnapshotStore) -> io::Result<Option<(Snapshot, Bytes)>> {
    let result = store.load_snapshot()?.map(|bytes| Snapshot::decode_file(bytes.into()));
    Ok(result
        .and_then(|result| result.inspect_err(|error| tracing::warn!(%error, "ignoring the stored snapshot")).ok()))
}

/// Applies `block` to an `application` whose state is that at `applied`, and returns the new position.
pub(crate) async fn apply_next_block(
    application: &dyn Application,
    applied: Position,
    block: &Digested<Block>,
) -> io::Result<Position> {
    let (position, block) = (Position::from(block), block.inner());
    if block.parent.0 != applied.digest {
        let reason = format!("block {} does not extend the applied chain", block.height);
        return Err(io::Error::new(io::ErrorKind::InvalidData, reason));
    }
    application.apply_block(block.height, &block.payload).await;
    Ok(position)
}

pub(crate) struct Executor {
    pub(crate) chain_id: [u8; 32],
    pub(crate) application: Arc<dyn Application>,
    pub(crate) store: Arc<dyn SnapshotStore>,
    pub(crate) archive: Archive,
    pub(crate) progress: SharedProgress,
    pub(crate) latest_snapshot: watch::Sender<Option<Snapshot>>,
}

impl Executor {
    /// Restores the stored snapshot. Without a valid one, recovery later downloads one.
    fn load_snapshot(&self) -> io::Result<()> {
        read_snapshot(&*self.store)?.map_or(Ok(()), |(snapshot, state)| self.restore_snapshot(snapshot, &state))
    }

    /// Applies each finalized block, and each snapshot from `downloads`, until a disk operation fails. The replay
    /// ends at `replay_height`.
    pub(crate) async fn run(
        self: Arc<Self>,
        mut downloads: mpsc::Receiver<(Snapshot, Bytes)>,
        signer: &ThresholdSigner,
        replay_height: u64,
    ) -> io::Result<()> {
        let executor = Arc::clone(&self);
        spawn_blocking(move || executor.load_snapshot()).await??;
        let mut uncertified: Option<Snapshot> = None;
        loop {
            let executor = Arc::clone(&self);
            let signing = OptionFuture::from(
                uncertified.as_ref().map(|snapshot| signer.sign_message(snapshot.id.compute_message(&self.chain_id))),
            );
            tokio::select! {
                block = self.read_next_block(replay_height) => {
                    uncertified = spawn_blocking(move || executor.apply_block(&block)).await??.or(uncertified);
                }
                Some(certificate) = signing => {
                    let snapshot = Snapshot { certificate: Some(certificate), ..uncertified.take().expect("it was signed") };
                    spawn_blocking(move || executor.save_snapshot(snapshot)).await??;
                }
                Some((snapshot, state)) = downloads.recv() => {
                    uncertified.take_if(|own| own.id.position.height < snapshot.id.position.height);
                    spawn_blocking(move || executor.install_download(snapshot, &state)).await??;
                }
            }
        }
    }

    async fn read_next_block(&self, replay_height: u64) -> Digested<Block> {
        let height = self.progress.get().applied.height + 1;
        self.progress.update(|progress| progress.has_replayed |= replay_height < height);
        self.progress.wait_until(|progress| progress.get_provable_height() >= height).await;
        loop {
            if let Some(block) = self.archive.get_block(Height::new(height)).await {
                return block;
            }
            self.progress.update(|progress| progress.has_replayed = true);
            tracing::debug!(height, "the next block is pruned, waiting for a snapshot");
            tokio::time::sleep(MISSING_BLOCK_RETRY_DELAY).await;
        }
    }

    /// Returns the snapshot after `block`, if one is due.
    fn apply_block(&self, block: &Digested<Block>) -> io::Result<Option<Snapshot>> {
        let position = block_on(apply_next_block(&*self.application, self.progress.get().applied, block))?;
        self.progress.update(|progress| progress.applied = position);
        let is_due = position.height.is_multiple_of(SNAPSHOT_INTERVAL);
        let state = is_due.then(|| block_on(self.application.encode_state())).flatten();
        Ok(state.map(|state| Snapshot::new(position, &state)))
    }

    fn save_snapshot(&self, snapshot: Snapshot) -> io::Result<()> {
        let height = snapshot.id.position.height;
        self.store.save_snapshot(&snapshot.encode_file())?;
        self.latest_snapshot.send_replace(Some(snapshot));
        self.archive.prune(Height::new(height.saturating_sub(RETAINED_BLOCK_COUNT)));
        Ok(())
    }

    fn install_download(&self, snapshot: Snapshot, state: &[u8]) -> io::Result<()> {
        if snapshot.id.position.height > self.progress.get().applied.height {
            block_on(self.application.check_downloaded_state(state))?;
            self.store.save_snapshot(&snapshot.encode_file())?;
            self.restore_snapshot(snapshot, state)?;
            self.progress.update(|progress| progress.snapshot_transfer_count += 1);
        }
        Ok(())
    }

    fn restore_snapshot(&self, snapshot: Snapshot, state: &[u8]) -> io::Result<()> {
        let position = snapshot.id.position;
        block_on(self.application.restore_state(position.height, state))?;
        self.latest_snapshot.send_replace(Some(snapshot));
        self.progress.update(|progress| progress.applied = position);
        Ok(())
    }
}
