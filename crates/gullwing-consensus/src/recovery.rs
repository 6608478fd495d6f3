//! Brings a validator up to date, whatever the age of its disk, and then opens the voting gate.

mod evidence;
mod message;
mod peers;
mod transfer;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use commonware_consensus::simplex::types::{Activity, Certificate};
use commonware_consensus::{Reporter as _, Viewable as _};
use commonware_cryptography::certificate::Scheme as _;
use futures::StreamExt as _;
use tokio::sync::mpsc;

pub(crate) use self::evidence::EvidenceRecorder;
use self::evidence::verify_certificate;
use self::message::Report;
pub(crate) use self::peers::Peers;
use crate::Application;
use crate::archive::Archive;
use crate::gate::VotingGate;
use crate::key_share::KeyShare;
use crate::progress::SharedProgress;
use crate::scheme::GatedScheme;
use crate::snapshot::Snapshot;

/// A vote in view v needs a certificate of view v − 1, whose signers held one of view v − 2. Any quorum has an
/// honest one of those signers, so no earlier process voted more than this far above the highest reported view.
const VOTE_LEAD: u64 = 2;
/// The time without a finalization after which the others evidently lack a quorum. It exceeds the time that a
/// view with a failed leader takes.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);
const LOST_BLOCK_POLL_INTERVAL: Duration = Duration::from_millis(200);

pub(crate) struct Recovery {
    pub(crate) chain_id: [u8; 32],
    pub(crate) accepts_version_1_snapshots: bool,
    pub(crate) peers: Peers,
    pub(crate) key_share: KeyShare,
    pub(crate) scheme: GatedScheme,
    pub(crate) gate: Arc<VotingGate>,
    pub(crate) archive: Archive,
    pub(crate) progress: SharedProgress,
    pub(crate) downloads: mpsc::Sender<(Snapshot, Bytes)>,
}

/// The highest views that a quorum proves with certificates.
#[derive(Debug, Default)]
struct CommitteeViews {
    finalized: u64,
    certified: u64,
}

impl Recovery {
    /// Waits until voting is safe, and opens the gate. `stored_view` is the last finalized view that was on disk.
    pub(crate) async fn open_gate(&self, stored_view: u64, application: &dyn Application) {
        let mut views = CommitteeViews::default();
        self.query_quorum(&mut views).await;
        // A quorum that has lost the same blocks does not report them, so every peer is asked.
        let mut previous_view = None;
        while application.has_lost_blocks().await {
            // Nobody may have the blocks of `views.finalized`, and a peer reports lower ones only after its replay.
            let applied_view = self.progress.get().applied.view;
            let is_stalled = previous_view.replace(applied_view) == Some(applied_view);
            if is_stalled || applied_view >= views.finalized {
                self.collect_reports().await.iter().for_each(|(_, report)| self.record_report(report, &mut views));
            }
            tokio::time::sleep(LOST_BLOCK_POLL_INTERVAL).await;
        }
        tracing::info!(stored_view, finalized_view = views.finalized, "catching up with the committee");
        self.progress.wait_until(|progress| progress.applied.view >= views.finalized.max(stored_view)).await;

        // A disk that is behind may lack votes, so the validator abstains from every view that they could be in.
        // That would deadlock a committee that needs its vote, as after a restart of all validators. It then
        // relies on its journal and on the votes that the quorum returned, and casts only the votes that end those views.
        let last_unsafe_view = views.certified + VOTE_LEAD;
        let is_disk_current = stored_view + VOTE_LEAD >= views.finalized;
        let can_abstain = !is_disk_current && self.wait_until_applied(last_unsafe_view).await;
        let first_voting_view = if can_abstain { last_unsafe_view + 1 } else { views.finalized + 1 };
        self.progress.update(|progress| {
            progress.first_voting_view = Some(first_voting_view);
            progress.last_unsafe_view = last_unsafe_view;
        });
        tracing::info!(first_voting_view, height = self.progress.get().applied.height, "caught up, voting");
    }

    /// Asks enough peers to form a quorum with this validator for their certificates and for its earlier votes.
    async fn query_quorum(&self, views: &mut CommitteeViews) {
        let peer_count = self.scheme.participants().len() - self.get_fault_tolerance() - 1;
        let mut reports = self.peers.request_reports().take(peer_count);
        while let Some((_, report)) = reports.next().await {
            self.record_report(&report, views);
        }
    }

    fn record_report(&self, report: &Report, views: &mut CommitteeViews) {
        self.gate.add_earlier_ballots(report.evidence.verify_own_votes(&self.scheme));
        let applied = report.applied_finalization.as_ref().and_then(|bytes| verify_certificate(bytes, &self.scheme));
        for certificate in applied.into_iter().chain(report.evidence.verify_certificates(&self.scheme)) {
            views.certified = views.certified.max(certificate.view().get());
            if let Certificate::Finalization(finalization) = certificate {
                views.finalized = views.finalized.max(finalization.view().get());
                self.archive.clone().report(Activity::Finalization(finalization));
            }
        }
        self.progress.update(|progress| progress.finalized_view = progress.finalized_view.max(views.finalized));
    }

    /// Waits until a block of `view` or later is applied. Returns false if the chain stalls before that.
    async fn wait_until_applied(&self, view: u64) -> bool {
        loop {
            let applied_view = self.progress.get().applied.view;
            if applied_view >= view {
                return true;
            }
            let next_block = self.progress.wait_until(|progress| progress.applied.view > applied_view);
            let is_stalled = tokio::time::timeout(STALL_TIMEOUT, next_block).await.is_err();
            if is_stalled && self.progress.get().finalized_view <= applied_view {
                return false;
            }
        }
    }

    /// Returns f, the number of faulty validators that the committee tolerates.
    fn get_fault_tolerance(&self) -> usize {
        (self.scheme.participants().len() - 1) / 3
    }
}
