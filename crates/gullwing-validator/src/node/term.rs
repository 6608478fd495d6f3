//! One committee's chain.
//!
//! Each term and each restart has a chain of its own, which starts from a handover. The block that ends a resharing is
//! the last that the ledger applies. The chain goes on without effect until the next handover is certified, so that
//! slower members reach that block too.

use std::io;
use std::sync::{Arc, OnceLock};

use async_trait::async_trait;
use bytes::Bytes;
use gullwing_consensus::{Application, Committee, Status, ThresholdSignature};
use gullwing_ledger::membership::Membership;
use gullwing_ledger::{Ledger, Rules};
use gullwing_protocol::genesis::{GroupKey, GroupSignature};
use gullwing_protocol::time::Timestamp;
use parking_lot::Mutex;
use tokio::sync::SetOnce;

use super::handover::{ChainNumber, Handover, HandoverCertificate, HandoverHeader};
use super::recovery::PendingRecovery;
use super::restart::RestartCommitment;
use super::restart_block::RestartInputs;
use super::watermark::Watermark;

use crate::service::Service;

/// The state after the last block of a term.
struct FinalState {
    height: u64,
    header: HandoverHeader,
    state: Bytes,
}

pub(super) struct Term {
    /// The membership at the start of the term.
    pub(super) membership: Membership,
    /// The ledger's height at the start of the term.
    pub(super) first_height: u64,
    pub(super) chain_id: [u8; 32],
    pub(super) number: ChainNumber,
    /// Whether an earlier release may have run this chain.
    pub(super) predates_version_3: bool,
    /// The last restart of the stored blocks' history. Set if `predates_version_3` and the engine may connect to peers.
    pub(super) stored_restart_time: OnceLock<Timestamp>,
    /// Whether the first block is a restart block.
    pub(super) is_restart: bool,
    /// The result of this validator's search for the content of the restart block.
    pub(super) restart_inputs: SetOnce<RestartInputs>,
    /// Set if this validator has abandoned the chain.
    pub(super) commitment: Option<RestartCommitment>,
    /// Set from the preparation of a recovery until a later block is certified.
    pub(super) pending_recovery: Option<PendingRecovery>,
    pub(super) group_key: GroupKey,
    /// Set if this validator has a share of the term, and so runs its engine.
    pub(super) committee: OnceLock<Arc<dyn Committee>>,
    /// The time of the last restart before the chain's start.
    pub(super) first_restart_time: Timestamp,
    /// The number of removed relays at the chain's start.
    first_removed_count: usize,
    service: Arc<Service>,
    watermark: Arc<Mutex<Watermark>>,
    /// The ledger's height minus the chain's.
    height_offset: Mutex<u64>,
    final_state: SetOnce<FinalState>,
    watermark_error: SetOnce<String>,
}

impl Term {
    /// Returns the term that starts with the current state of `service`, which is that of `header` or the genesis.
    pub(super) async fn new(
        service: Arc<Service>,
        header: Option<HandoverHeader>,
        watermark: Arc<Mutex<Watermark>>,
        commitment: Option<RestartCommitment>,
        pending_recovery: Option<PendingRecovery>,
    ) -> Self {
        let ledger = service.ledger.read().await;
        let number = header.map(HandoverHeader::get_chain_number).unwrap_or_default();
        Self {
            membership: ledger.membership().clone(),
            first_height: ledger.height(),
            chain_id: header.map_or(service.network_id.0, HandoverHeader::compute_chain_id),
            number,
            predates_version_3: number.restart_number == 0 && ledger.get_rules() < Rules::V3,
            stored_restart_time: OnceLock::new(),
            is_restart: header.is_some_and(|header| header.is_restart),
            restart_inputs: SetOnce::new(),
            commitment,
            pending_recovery,
            group_key: *ledger.directory().group_key(),
            committee: OnceLock::new(),
            first_restart_time: ledger.get_restart_time(),
            first_removed_count: ledger.count_removed_relays(),
            service: Arc::clone(&service),
            watermark,
            height_offset: Mutex::new(ledger.height()),
            final_state: SetOnce::new(),
            watermark_error: SetOnce::new(),
        }
    }

    /// Returns whether the engine replays blocks of an unknown history, and so must not connect to peers.
    pub(super) fn is_isolated(&self) -> bool {
        self.predates_version_3 && self.committee.get().is_some() && self.stored_restart_time.get().is_none()
    }

    /// Returns whether this validator has begun to complete a recovery, and so signs nothing for this chain.
    pub(super) fn is_abandoned(&self) -> bool {
        self.pending_recovery.as_ref().is_some_and(|pending| self.number.restart_number < pending.min_restart_number)
    }

    /// Waits until the term ends, and returns the next term's handover once a quorum has signed it.
    pub(super) async fn certify_handover(&self) -> io::Result<Handover> {
        let FinalState { header, state, .. } = tokio::select! {
            final_state = self.final_state.wait() => final_state,
            error = self.watermark_error.wait() => return Err(io::Error::other(format!("cannot save the watermark: {error}"))),
        };
        Ok(self.sign_handover(*header, state.clone()).await)
    }

    pub(super) async fn sign_handover(&self, header: HandoverHeader, state: Bytes) -> Handover {
        let message = header.to_statement().compute_message(&self.service.network_id);
        let signature = GroupSignature(self.sign_message(message).await);
        Handover { certificate: HandoverCertificate { header, signature }, state }
    }

    /// Makes `height` durable before anything at that height is signed. A chain that continues needs no restart.
    fn raise_watermark(&self, height: u64, rules: Rules) -> io::Result<()> {
        let is_voting = self.get_status().is_voting;
        self.watermark.lock().update_record(|record| {
            // Blocks with these rules were finalized after the upgrade, by a quorum that knew its watermarks.
            let is_resolved = record.get_known_height().is_none() && rules >= Rules::V3;
            record.height = if is_resolved { height } else { record.height.max(height) };
            if let Some(restart_height) =
                record.restart_height.take_if(|restart_height| is_voting || *restart_height < height)
            {
                tracing::warn!(
                    restart_height,
                    height,
                    "the ledger has further blocks, so the request for a restart lapses"
                );
            }
        })
    }
}

#[async_trait]
impl Application for Term {
    async fn build_payload(&self, ancestors: &[Bytes]) -> Bytes {
        if self.is_restart && ancestors[0].is_empty() {
            return self.service.build_restart_payload(self.restart_inputs.wait().await);
        }
        self.service.build_payload(ancestors).await
    }

    async fn verify_payload(&self, parent: &Bytes, payload: &Bytes) -> bool {
        if self.is_restart && parent.is_empty() {
            return self.service.verify_restart_payload(payload, self.restart_inputs.wait().await).await;
        }
        self.service.verify_payload(parent, payload).await
    }

    async fn apply_block(&self, chain_height: u64, payload: &Bytes) {
        if self.final_state.initialized() || self.watermark_error.initialized() {
            return;
        }
        let height = self.service.ledger.read().await.height() + 1;
        let rules = self.service.ledger.read().await.get_rules();
        if let Err(error) = self.raise_watermark(height, rules) {
            let _ = self.watermark_error.set(error.to_string());
            return;
        }
        match self.is_restart && chain_height == 1 {
            true => self.service.apply_restart_block(payload).await,
            false => self.service.apply_block(height, payload).await,
        }
        let ledger = self.service.ledger.read().await;
        *self.height_offset.lock() = ledger.height() - chain_height;
        // A restart of release 0.2.0 continued the chain of the lost history, whose certificates are valid on it.
        let shares_lost_chain = self.number.restart_number == 0 && ledger.get_restart_time() > self.first_restart_time;
        // The credits omit a relay that an earlier release removed, so no restart may return to before its removal.
        let has_unreported_removal = rules < Rules::V3 && ledger.count_removed_relays() > self.first_removed_count;
        let must_end = shares_lost_chain || (self.predates_version_3 && has_unreported_removal);
        let restart_number = self.number.restart_number + u64::from(must_end && ledger.get_rules() >= Rules::V3);
        let next_number = ChainNumber { restart_number, term: ledger.membership().term };
        if next_number > self.number {
            let state = Bytes::from(ledger.encode_snapshot());
            let header = HandoverHeader::new(next_number, false, &state);
            let _ = self.final_state.set(FinalState { height: ledger.height(), header, state });
        }
    }

    /// After the last block there is no snapshot, so a restart replays that block and ends the term again.
    async fn encode_state(&self) -> Option<Vec<u8>> {
        if self.final_state.initialized() || self.watermark_error.initialized() {
            return None;
        }
        self.service.encode_state().await
    }

    async fn restore_state(&self, chain_height: u64, state: &[u8]) -> io::Result<()> {
        self.service.restore_state(chain_height, state).await?;
        let height = self.service.ledger.read().await.height();
        *self.height_offset.lock() = height - chain_height;
        self.raise_watermark(height, self.service.ledger.read().await.get_rules())
    }

    /// A restart of release 0.2.0 left the certificates of the lost history valid.
    async fn check_downloaded_state(&self, state: &[u8]) -> io::Result<()> {
        let restart_time = self.service.ledger.read().await.get_restart_time();
        if self.predates_version_3 && restart_time > self.first_restart_time {
            let ledger = Ledger::decode_snapshot(&self.service.inputs.genesis, state).map_err(io::Error::other)?;
            if ledger.get_restart_time() < restart_time {
                return Err(io::Error::other("a validator sent a snapshot of a history that a restart has superseded"));
            }
        }
        Ok(())
    }

    async fn has_lost_blocks(&self) -> bool {
        let height = self.service.ledger.read().await.height();
        let record = self.watermark.lock().get_record();
        // A request that is repeated after the handover must not withhold a vote for the restart block.
        let awaits_restart_block = self.is_restart && height == self.first_height;
        (self.number.restart_number, height) < (record.restart_number, record.height)
            || (record.restart_height == Some(height) && !awaits_restart_block)
            || self.commitment.is_some()
            || self.is_abandoned()
            || (awaits_restart_block && !self.restart_inputs.initialized())
    }

    fn handle_message(&self, message: Bytes) {
        self.service.handle_message(message);
    }
}

#[async_trait]
impl Committee for Term {
    async fn sign_message(&self, message: [u8; 32]) -> ThresholdSignature {
        match self.committee.get().filter(|_| !self.is_abandoned()) {
            Some(committee) => committee.sign_message(message).await,
            None => std::future::pending().await,
        }
    }

    fn broadcast_message(&self, message: Bytes) {
        self.committee.get().inspect(|committee| committee.broadcast_message(message));
    }

    /// Reports the ledger's heights. The digest at the height that two terms share is the id of the later chain.
    fn get_status(&self) -> Status {
        let status = self.committee.get().map(|committee| committee.get_status()).unwrap_or_default();
        let height_offset = *self.height_offset.lock();
        let (applied_height, finalized_height, applied_digest) = match self.final_state.get() {
            Some(FinalState { height, header, .. }) => (*height, *height, header.compute_chain_id()),
            None => (
                status.applied_height + height_offset,
                status.finalized_height + height_offset,
                if status.applied_height == 0 { self.chain_id } else { status.applied_digest },
            ),
        };
        let first_vote_height = status.first_vote_height.map(|height| height + height_offset);
        Status { applied_height, applied_digest, finalized_height, first_vote_height, ..status }
    }
}

/// The service's committee, which delegates to the term that runs.
#[derive(Default)]
pub(super) struct CurrentTerm(Mutex<std::sync::Weak<Term>>);

impl CurrentTerm {
    pub(super) fn get_term(&self) -> Option<Arc<Term>> {
        self.0.lock().upgrade()
    }

    pub(super) fn set_term(&self, term: &Arc<Term>) {
        *self.0.lock() = Arc::downgrade(term);
    }
}

#[async_trait]
impl Committee for CurrentTerm {
    async fn sign_message(&self, message: [u8; 32]) -> ThresholdSignature {
        match self.get_term() {
            Some(term) => term.sign_message(message).await,
            None => std::future::pending().await,
        }
    }

    fn broadcast_message(&self, message: Bytes) {
        self.get_term().inspect(|term| term.broadcast_message(message));
    }

    fn get_status(&self) -> Status {
        self.get_term().map(|term| term.get_status()).unwrap_or_default()
    }
}
