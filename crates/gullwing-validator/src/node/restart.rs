//! The agreement to continue the ledger from an older state, on a new chain.
//!
//! A validator whose operator has requested a restart stays on its chain without voting, and *offers* its state to
//! the others. The request lapses if later blocks arrive. Once a quorum offers one state, the validator durably
//! *commits* to it, and only then signs it as a handover. A committed validator does not vote on the old chain, so a
//! certified handover proves that the old chain has no quorum left. A repeated request can only move the commitment to
//! a greater height, whose handover supersedes the earlier one.

use std::path::Path;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{StreamExt as _, future};
use gullwing_consensus::Committee as _;
use gullwing_ledger::report::Query;
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::time::Timestamp;
use gullwing_runtime::files::{self, FileError, WithPath as _};
use tokio::time::sleep;

use super::handover::{ChainNumber, Handover, HandoverHeader};
use super::term::Term;
use super::watermark::Watermark;
use super::{Node, load_handover};
use crate::ValidatorError;
use crate::application::MAX_CLOCK_LEAD;
use crate::data_directory::read_key_share;

const FILE_NAME: &str = "restart";
const FILE_PREFIX: [u8; 20] = *b"gullwing-restart-v1:";
/// A state is offered once it has lasted this long, and so is not a step in catching up.
const POLL_INTERVAL: Duration = Duration::from_secs(2);

/// The handover that this validator signs instead of voting.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct RestartCommitment {
    header: HandoverHeader,
    pub(super) height: u64,
    committed_at: Timestamp,
    state: Bytes,
}

impl RestartCommitment {
    /// Returns the stored commitment, or removes it if the chain with `restart_number` fulfils or supersedes it.
    pub(super) fn load_file(data_directory: &Path, restart_number: u64) -> Result<Option<Self>, FileError> {
        let path = data_directory.join(FILE_NAME);
        if !path.try_exists().with_path(&path)? {
            return Ok(None);
        }
        let bytes = std::fs::read(&path).with_path(&path)?;
        let commitment = (bytes.strip_prefix(&FILE_PREFIX).and_then(|content| Self::try_from_slice(content).ok()))
            .filter(|commitment| commitment.header.matches_state(&commitment.state))
            .ok_or_else(|| FileError::invalid(&path, "the file is damaged or has a newer format"))?;
        if commitment.header.restart_number <= restart_number {
            return files::remove_file(&path).map(|()| None);
        }
        Ok(Some(commitment))
    }
}

/// Lets the stopped validator in `data_directory` continue the ledger from `height`, although it may have applied
/// later blocks. Returns the difference between the heights, if it is known.
pub fn prepare_restart(data_directory: &Path, height: u64) -> Result<Option<u64>, ValidatorError> {
    let _lock = files::lock_node_directory(data_directory)?;
    read_key_share(data_directory)?;
    let genesis = files::read_genesis(&data_directory.join(files::NETWORK_FILE_NAME))?;
    let min_height = load_handover(data_directory, &genesis)?.map_or(0, |(_, ledger)| ledger.height());
    let mut watermark = Watermark::open(data_directory)?;
    let record = watermark.get_record();
    let max_height = record.height.max(min_height);
    if !(min_height..=max_height).contains(&height) {
        return Err(ValidatorError::RestartHeightOutOfRange { height, min_height, max_height });
    }
    let commitment = RestartCommitment::load_file(data_directory, record.restart_number)?;
    if let Some(commitment) = commitment.filter(|commitment| commitment.height > height) {
        return Err(ValidatorError::RestartAlreadySigned { height, signed_height: commitment.height });
    }
    watermark.update_record(|record| record.restart_height = Some(height)).with_path(data_directory)?;
    Ok(record.get_known_height().map(|_| max_height - height))
}

impl Node {
    /// Returns once a quorum offers the state that the operator has named, and the commitment to it is durable.
    pub(super) async fn commit_to_restart(&self, term: &Term) -> Result<(), FileError> {
        let (mut previous_header, committed) = (None, term.commitment.as_ref());
        while self.watermark.lock().get_record().restart_height > committed.map(|commitment| commitment.height) {
            let commitment = self.build_commitment(term).await;
            let header = commitment.as_ref().map(|commitment| commitment.header);
            let offer = header.filter(|_| header == previous_header);
            (*self.restart_offer.lock(), previous_header) = (offer, header);
            if let Some(offer) = offer
                && let Some(commitment) = commitment
                && self.is_offered_by_quorum(term, offer).await
            {
                return files::replace_file(
                    &self.data_directory.join(FILE_NAME),
                    &encode_value(&(FILE_PREFIX, commitment)),
                );
            }
            sleep(POLL_INTERVAL).await;
        }
        *self.restart_offer.lock() = committed.map(|commitment| commitment.header);
        future::pending().await
    }

    async fn build_commitment(&self, term: &Term) -> Option<RestartCommitment> {
        let ledger = self.service.ledger.read().await;
        let record = self.watermark.lock().get_record();
        let can_sign = term.get_status().has_replayed && ledger.membership().term == term.number.term;
        let height = record.restart_height.filter(|height| can_sign && *height == ledger.height())?;
        let state = Bytes::from(ledger.encode_snapshot());
        let restart_number = record.restart_number.checked_add(height)?.checked_add(1)?;
        let header = HandoverHeader::new(ChainNumber { restart_number, ..term.number }, true, &state);
        Some(RestartCommitment { header, height, committed_at: self.service.inputs.clock.now(), state })
    }

    async fn is_offered_by_quorum(&self, term: &Term, header: HandoverHeader) -> bool {
        let offers = FuturesUnordered::new();
        for member in term.membership.members.iter().filter(|member| member.id != self.service.get_id()) {
            offers.push(self.fetch_restart_offer(member.clone()));
        }
        let required_count = term.membership.count_quorum() - 1;
        let equal_offers = offers.filter(move |offer| future::ready(*offer == Some(header)));
        equal_offers.take(required_count).count().await == required_count
    }

    /// Returns the handover of the restart, or of a later term of the old chain. Returns `None` if the commitment has
    /// moved, or if a quorum has continued without this validator and so will not sign that handover.
    pub(super) async fn certify_restart(
        &self,
        term: &Term,
        commitment: &RestartCommitment,
    ) -> Result<Option<Handover>, FileError> {
        let RestartCommitment { header, committed_at, state, .. } = commitment;
        let last_lost_chain = ChainNumber { restart_number: header.restart_number - 1, term: u64::MAX };
        // The restart from a greater height may need the state of a later term.
        let fetch_later_term = async {
            let handover = self.fetch_handover(term.number).await;
            Some(handover).filter(|handover| handover.certificate.header.restart_number == term.number.restart_number)
        };
        tokio::select! {
            result = self.commit_to_restart(term) => return result.map(|()| None),
            Some(handover) = fetch_later_term => return Ok(Some(handover)),
            handover = term.sign_handover(*header, state.clone()) => return Ok(Some(handover)),
            handover = self.fetch_handover(last_lost_chain) => return Ok(Some(handover)),
            () = self.wait_for_certified_time(*committed_at + 2 * MAX_CLOCK_LEAD) => {}
        }
        tracing::warn!("the ledger has continued, so the restart is withdrawn");
        self.watermark.lock().update_record(|record| record.restart_height = None).with_path(&self.data_directory)?;
        files::remove_file(&self.data_directory.join(FILE_NAME)).map(|()| None)
    }

    async fn wait_for_certified_time(&self, time: Timestamp) {
        while !self.ledger.query_state(Query::Summary).await.is_ok_and(|answer| answer.summary.timestamp > time) {
            sleep(POLL_INTERVAL).await;
        }
    }
}
