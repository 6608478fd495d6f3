//! One committee's chain.
//!
//! Each term has a chain of its own, which starts from the term's handover. The block that completes a resharing is
//! the last that the ledger applies. The chain goes on without effect until the next handover is certified, so that
//! slower members reach that block too.

use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use gullwing_consensus::{Application, Committee, Status, ThresholdSignature};
use gullwing_ledger::Ledger;
use gullwing_ledger::membership::Membership;
use gullwing_ledger::transaction::{Action, Decision, Proposal};
use gullwing_protocol::genesis::GroupSignature;
use parking_lot::Mutex;
use tokio::sync::SetOnce;

use super::handover::{Handover, HandoverCertificate, HandoverHeader};
use super::watermark::Watermark;
use crate::service::Service;

const RESTART_VOTE_INTERVAL: Duration = Duration::from_millis(500);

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
    /// Set if this validator has a share of the term, and so runs its engine.
    pub(super) committee: OnceLock<Arc<dyn Committee>>,
    service: Arc<Service>,
    watermark: Arc<Mutex<Watermark>>,
    /// The ledger's height minus the chain's, and whether a restart is undecided.
    position: Mutex<(u64, bool)>,
    final_state: SetOnce<FinalState>,
    watermark_error: SetOnce<String>,
}

/// Equal restart heights give equal proposals, so the operators' commands count as votes.
fn build_restart_proposal(restart_height: u64) -> Proposal {
    Proposal { nonce: restart_height, decision: Decision::Restart }
}

impl Term {
    /// Returns the term that starts with the current state of `service`.
    pub(super) async fn new(service: Arc<Service>, chain_id: [u8; 32], watermark: Arc<Mutex<Watermark>>) -> Self {
        let ledger = service.ledger.read().await;
        let (membership, first_height) = (ledger.membership().clone(), ledger.height());
        drop(ledger);
        let position = Mutex::new((first_height, watermark.lock().restart_height.is_some()));
        let (committee, final_state, watermark_error) = Default::default();
        Self {
            membership,
            first_height,
            chain_id,
            committee,
            service,
            watermark,
            position,
            final_state,
            watermark_error,
        }
    }

    /// Waits until the term ends, and returns the next term's handover once a quorum has signed it.
    pub(super) async fn certify_handover(&self) -> io::Result<Handover> {
        let FinalState { header, state, .. } = tokio::select! {
            final_state = self.final_state.wait() => final_state,
            error = self.watermark_error.wait() => return Err(io::Error::other(format!("cannot save the watermark: {error}"))),
        };
        let message = header.to_statement().compute_message(&self.service.network_id);
        let signature = GroupSignature(self.sign_message(message).await);
        Ok(Handover { certificate: HandoverCertificate { header: *header, signature }, state: state.clone() })
    }

    /// Casts the vote that `validator restart-ledger` has recorded, until it is decided.
    pub(super) async fn vote_for_restart(&self) {
        let get_restart_height = || self.watermark.lock().restart_height;
        while let Some(height) = get_restart_height() {
            let vote = self.service.sign_action(Action::Vote(build_restart_proposal(height)));
            self.service.admit_transaction(vote, true).await;
            tokio::time::sleep(RESTART_VOTE_INTERVAL).await;
        }
    }

    fn update_position(&self, chain_height: u64, ledger: &Ledger) {
        let restart_height = self.watermark.lock().restart_height;
        let is_restarting = restart_height.is_some_and(|height| !ledger.is_decided(&build_restart_proposal(height)));
        *self.position.lock() = (ledger.height() - chain_height, is_restarting);
    }

    /// Makes `height` durable before anything at that height is signed.
    fn raise_watermark(&self, height: u64) -> io::Result<()> {
        let (_, is_restarting) = *self.position.lock();
        let mut watermark = self.watermark.lock();
        let (height, restart_height) =
            (watermark.height.max(height), watermark.restart_height.filter(|_| is_restarting));
        watermark.save_heights(height, restart_height)
    }
}

#[async_trait]
impl Application for Term {
    async fn build_payload(&self, ancestors: &[Bytes]) -> Bytes {
        self.service.build_payload(ancestors).await
    }

    async fn verify_payload(&self, parent: &Bytes, payload: &Bytes) -> bool {
        self.service.verify_payload(parent, payload).await
    }

    async fn apply_block(&self, chain_height: u64, payload: &Bytes) {
        if self.final_state.initialized() || self.watermark_error.initialized() {
            return;
        }
        let height = self.service.ledger.read().await.height() + 1;
        if let Err(error) = self.raise_watermark(height) {
            let _ = self.watermark_error.set(error.to_string());
            return;
        }
        self.service.apply_block(height, payload).await;
        let ledger = self.service.ledger.read().await;
        self.update_position(chain_height, &ledger);
        if ledger.membership().term > self.membership.term {
            let state = Bytes::from(ledger.encode_snapshot());
            let header = HandoverHeader::new(ledger.membership().term, &state);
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
        self.update_position(chain_height, &*self.service.ledger.read().await);
        Ok(())
    }

    async fn has_lost_blocks(&self) -> bool {
        let height = self.service.ledger.read().await.height();
        height < self.watermark.lock().height
    }

    fn handle_message(&self, message: Bytes) {
        self.service.handle_message(message);
    }
}

#[async_trait]
impl Committee for Term {
    async fn sign_message(&self, message: [u8; 32]) -> ThresholdSignature {
        match self.committee.get() {
            Some(committee) => committee.sign_message(message).await,
            None => std::future::pending().await,
        }
    }

    fn broadcast_message(&self, message: Bytes) {
        self.committee.get().inspect(|committee| committee.broadcast_message(message));
    }

    /// Reports the ledger's heights. The digest at the height that two terms share is the hash of the handover.
    fn get_status(&self) -> Status {
        let status = self.committee.get().map(|committee| committee.get_status()).unwrap_or_default();
        let (height_offset, is_restarting) = *self.position.lock();
        let (applied_height, finalized_height, applied_digest) = match self.final_state.get() {
            Some(FinalState { height, header, .. }) => (*height, *height, header.hash),
            None => (
                status.applied_height + height_offset,
                status.finalized_height + height_offset,
                if status.applied_height == 0 { self.chain_id } else { status.applied_digest },
            ),
        };
        // Until a restart has skipped the numbers of the lost blocks, nothing is certified.
        let is_voting = status.is_voting && !is_restarting;
        let first_vote_height = status.first_vote_height.map(|height| height + height_offset);
        Status { is_voting, applied_height, applied_digest, finalized_height, first_vote_height, ..status }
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
