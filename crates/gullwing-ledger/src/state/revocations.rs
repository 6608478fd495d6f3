//! The revocation log, and the price of its entries.
//!
//! A token that pays for an entry moves no unit, and settlement does not know of it. It therefore changes neither the
//! supply nor any claim.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::directory::Directory;
use gullwing_protocol::genesis::Parameters;
use gullwing_protocol::identity::RevocationId;
use gullwing_protocol::revocation_log::{LogSuffix, LogSummary, RevocationLog, RevocationPayment};
use gullwing_protocol::time::{Epoch, Timestamp};
use gullwing_protocol::token::{IssuerKeyId, TokenId, is_token_valid};

use super::settlement::Settlement;
use crate::rejection::{Rejection, require_condition};

/// Each entry adds this to the load, which decreases by one each millisecond. The price is constant at 4,096 entries a
/// day, and rises above that rate.
const ENTRY_LOAD_MS: u64 = 86_400_000 / 4096;
/// The price is one token, plus one for this many entries of load.
const ENTRIES_PER_PRICE_STEP: u64 = 256;

/// The tokens that have paid for an entry whose price they do not cover yet.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct PartialPayment {
    token_count: u32,
    /// The newest epoch of their keys. The payment lapses with that key's tokens.
    key_epoch: Epoch,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Revocations {
    /// Shared, so that a ledger is cheap to clone.
    #[borsh(serialize_with = "write_log", deserialize_with = "read_log")]
    pub log: Arc<RevocationLog>,
    pub upgrade_epoch: Option<Epoch>,
    load_ms: u64,
    /// The unexpired tokens that have paid, by the epoch and id of their key.
    spent_tokens: BTreeMap<(Epoch, IssuerKeyId), BTreeSet<TokenId>>,
    partial_payments: BTreeMap<RevocationId, PartialPayment>,
}

fn write_log(log: &Arc<RevocationLog>, writer: &mut impl io::Write) -> io::Result<()> {
    log.entries().serialize(writer)
}

fn read_log(reader: &mut impl io::Read) -> io::Result<Arc<RevocationLog>> {
    Ok(Arc::new(RevocationLog::from_entries(&Vec::deserialize_reader(reader)?)))
}

impl Revocations {
    fn get_price(&self) -> u32 {
        (1 + self.load_ms / (ENTRY_LOAD_MS * ENTRIES_PER_PRICE_STEP)).try_into().unwrap_or(u32::MAX)
    }

    pub(crate) fn build_summary(&self) -> LogSummary {
        self.log.build_summary(self.get_price(), self.upgrade_epoch)
    }

    /// Performs the checks that need no cryptography. `settlement` is that of the token's key.
    pub(super) fn check_payment(
        &self,
        payment: &RevocationPayment,
        settlement: &Settlement,
        now: Timestamp,
        parameters: &Parameters,
    ) -> Result<(), Rejection> {
        let key_epoch = settlement.key.epoch;
        require_condition(!self.log.contains(&payment.revocation.compute_id()), Rejection::AlreadyApplied)?;
        let is_valid = is_token_valid(key_epoch, parameters.calendar.get_epoch(now), parameters);
        require_condition(is_valid, Rejection::TokenExpired)?;
        let tokens = self.spent_tokens.get(&(key_epoch, payment.token.issuer_key_id));
        require_condition(
            tokens.is_none_or(|tokens| !tokens.contains(&payment.token.compute_id())),
            Rejection::TokenSpent,
        )?;
        // An issuer can sign any number of tokens. One that signs only what it has escrowed never reaches this limit.
        let max_token_count = settlement.escrow / u64::from(parameters.coding.fragment_count);
        require_condition((tokens.map_or(0, BTreeSet::len) as u64) < max_token_count, Rejection::EscrowExceeded)
    }

    pub(super) fn apply_payment(&mut self, payment: &RevocationPayment, key_epoch: Epoch) {
        let (id, token) = (payment.revocation.compute_id(), &payment.token);
        self.spent_tokens.entry((key_epoch, token.issuer_key_id)).or_default().insert(token.compute_id());
        let partial_payment = self.partial_payments.entry(id).or_default();
        partial_payment.token_count += 1;
        partial_payment.key_epoch = partial_payment.key_epoch.max(key_epoch);
        self.append_if_paid(id);
    }

    fn append_if_paid(&mut self, id: RevocationId) {
        if self.partial_payments[&id].token_count >= self.get_price() {
            self.partial_payments.remove(&id);
            Arc::make_mut(&mut self.log).append_entries(&[id]);
            self.load_ms += ENTRY_LOAD_MS;
        }
    }

    /// Lowers the load by `gap_ms`, and removes what has expired.
    pub(super) fn finish_block(&mut self, gap_ms: u64, now: Timestamp, parameters: &Parameters) {
        let (old_price, epoch) = (self.get_price(), parameters.calendar.get_epoch(now));
        self.load_ms = self.load_ms.saturating_sub(gap_ms);
        if self.get_price() < old_price {
            Vec::from_iter(self.partial_payments.keys().copied()).into_iter().for_each(|id| self.append_if_paid(id));
        }
        let is_expired = |key_epoch: Epoch| key_epoch + parameters.token_lifetime_epochs <= epoch;
        if self.spent_tokens.extract_if(.., |&(key_epoch, _), _| is_expired(key_epoch)).count() > 0 {
            self.partial_payments.retain(|_, payment| !is_expired(payment.key_epoch));
        }
    }

    /// Adopts the entries of lost blocks for a restart in `epoch`. `lost_directory` is the newest one, if the ledger's
    /// own state predates the log.
    pub(crate) fn import_lost_blocks(
        &mut self,
        lost_directory: Option<&Directory>,
        suffix: Option<&LogSuffix>,
        epoch: Epoch,
    ) {
        if let Some(directory) = lost_directory {
            self.upgrade_epoch = directory.revocations.map_or(Some(epoch), |summary| summary.upgrade_epoch);
        }
        let Some(suffix) = suffix else { return };
        self.upgrade_epoch = suffix.compute_head().upgrade_epoch;
        // The suffix may overlap the log, or belong to the history of an earlier restart.
        let lost_entries = Vec::from_iter(suffix.segment.entries.iter().copied().filter(|id| !self.log.contains(id)));
        lost_entries.iter().for_each(|id| _ = self.partial_payments.remove(id));
        Arc::make_mut(&mut self.log).append_entries(&lost_entries);
    }
}
