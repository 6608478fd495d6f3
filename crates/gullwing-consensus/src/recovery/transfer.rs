//! Downloads a snapshot when the peers have pruned the blocks that this validator needs.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use commonware_consensus::Viewable as _;
use commonware_consensus::simplex::types::Certificate;
use commonware_cryptography::ed25519::PublicKey;
use futures::StreamExt as _;
use rand::seq::SliceRandom as _;

use super::Recovery;
use super::evidence::verify_certificate;
use super::message::Report;
use crate::snapshot::{Snapshot, SnapshotId};
use crate::threshold::verify_signature;

/// A validator that is behind, and applies no block for this long, looks for a snapshot.
const STALL_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);
const CHUNK_TIMEOUT: Duration = Duration::from_secs(10);

impl Recovery {
    /// Transfers a snapshot whenever execution stalls behind the committee. Never returns.
    pub(crate) async fn transfer_snapshots(&self) {
        loop {
            let before = self.progress.get();
            tokio::time::sleep(STALL_CHECK_INTERVAL).await;
            // The application checks a download against the stored blocks, so their replay must be complete.
            if before.has_replayed
                && before.finalized_view > before.applied.view
                && self.progress.get().applied == before.applied
                && let Err(error) = self.transfer_snapshot().await
            {
                tracing::warn!(%error, "cannot download a snapshot");
            }
        }
    }

    /// Returns the reports that arrive within `REPORT_TIMEOUT`.
    pub(super) async fn collect_reports(&self) -> Vec<(&PublicKey, Report)> {
        self.peers.request_reports().take_until(tokio::time::sleep(REPORT_TIMEOUT)).collect().await
    }

    fn verify_snapshot_certificate(&self, report: &Report) -> Option<SnapshotId> {
        let (id, certificate) = report.snapshot.zip(report.snapshot_certificate)?;
        let is_signed = |message| verify_signature(&self.key_share, &message, &certificate);
        let is_certified = is_signed(id.compute_message(&self.chain_id))
            || (self.accepts_version_1_snapshots && is_signed(id.compute_version_1_message()));
        is_certified.then_some(id)
    }

    async fn transfer_snapshot(&self) -> io::Result<()> {
        let mut reports = self.collect_reports().await;
        // A random order prevents a faulty peer from being the source every time.
        reports.shuffle(&mut rand::rng());
        let offers: Vec<_> = reports.iter().filter_map(|(peer, report)| Some((*peer, report.snapshot?))).collect();
        let certified: Vec<_> =
            reports.iter().filter_map(|(_, report)| self.verify_snapshot_certificate(report)).collect();
        let Some(&(peer, id)) = select_offer(&offers, &certified, self.get_fault_tolerance()) else { return Ok(()) };
        let height = id.position.height;
        if height > self.progress.get().applied.height {
            tracing::info!(height, length = id.length, "downloading a snapshot");
            let (snapshot, state) = self.download_snapshot(peer, id).await?;
            // With the certificate, this validator alone can restore the others.
            let source = reports.iter().find(|(_, report)| self.verify_snapshot_certificate(report) == Some(id));
            let certificate = source.and_then(|(_, report)| report.snapshot_certificate);
            self.downloads.send((Snapshot { certificate, ..snapshot }, state)).await.map_err(io::Error::other)?;
            self.progress.wait_until(|progress| progress.applied.height >= height).await;
        }
        if self.progress.get().stored_height < height {
            self.raise_floor(reports.iter().map(|(_, report)| report));
        }
        Ok(())
    }

    async fn download_snapshot(&self, peer: &PublicKey, id: SnapshotId) -> io::Result<(Snapshot, Bytes)> {
        let mut bytes = Vec::new();
        while (bytes.len() as u64) < id.length {
            let chunk =
                tokio::time::timeout(CHUNK_TIMEOUT, self.peers.request_chunk(peer, id, bytes.len() as u64)).await?;
            bytes.extend_from_slice(
                &chunk.ok_or_else(|| io::Error::other(format!("validator {peer} no longer has it")))?,
            );
        }
        let (snapshot, state) = Snapshot::decode(bytes.into())?;
        if snapshot.id != id {
            return Err(io::Error::other(format!("validator {peer} sent another snapshot than it offered")));
        }
        Ok((snapshot, state))
    }

    /// Makes the archive skip the blocks that the applied state already covers.
    fn raise_floor<'a>(&self, reports: impl Iterator<Item = &'a Report>) {
        let applied_view = self.progress.get().applied.view;
        let floors = reports.filter_map(|report| match verify_certificate(report.floor.as_ref()?, &self.scheme)? {
            Certificate::Finalization(floor) if floor.view().get() <= applied_view => Some(floor),
            _ => None,
        });
        if let Some(floor) = floors.max_by_key(|floor| floor.view()) {
            self.archive.set_floor(floor);
        }
    }
}

/// Returns the newest snapshot that is `certified`, or that more than `fault_tolerance` peers offer.
fn select_offer<'a, P>(
    offers: &'a [(P, SnapshotId)],
    certified: &[SnapshotId],
    fault_tolerance: usize,
) -> Option<&'a (P, SnapshotId)> {
    let count_offers = |id| offers.iter().filter(|(_, other_id)| *other_id == id).count();
    let is_authentic = |id| certified.contains(&id) || count_offers(id) > fault_tolerance;
    offers.iter().filter(|(_, id)| is_authentic(*id)).max_by_key(|(_, id)| id.position.height)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::progress::Position;

    #[test]
    fn ignores_a_snapshot_that_only_faulty_peers_could_have_offered() {
        let build_id = |height, state: &[u8]| Snapshot::new(Position { height, ..Position::default() }, state).id;
        let honest = build_id(64, b"honest");
        assert_eq!(select_offer(&[(0, honest), (1, build_id(64, b"forged"))], &[], 1), None);
        let offers = [(0, honest), (1, build_id(128, b"forged")), (2, honest)];
        assert_eq!(select_offer(&offers, &[], 1).unwrap().1, honest);
        assert_eq!(select_offer(&offers[..2], &[honest], 1).unwrap().1, honest);
    }
}
