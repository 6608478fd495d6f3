//! Reads each validator's log once per run, whenever that validator becomes known or reachable.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use gullwing_ledger::api::{DEBIT_LOG_PAGE_LENGTH, MAX_DEBIT_LOG_LENGTH, Request, Response};
use gullwing_protocol::signature::NodeId;
use gullwing_transport::ledger_client::{LedgerClient, ValidatorConnection};
use parking_lot::Mutex;
use tokio::time::timeout;

use super::{DebitLog, Entry, NO_ALLOWANCE, REQUEST_TIMEOUT, RevocationSummary};
use crate::accounts::RunId;
use crate::journal::Journal;
use crate::{TermsRevision, VoucherId};

/// How long a start waits for each page of a silent validator.
const PAGE_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Progress {
    /// Whether the log was read, for each validator that was asked.
    results: BTreeMap<NodeId, bool>,
    /// The attributed debits before the first reading.
    initial_count: Option<u64>,
    /// The attributed debits that the readings have added.
    recovered_count: u64,
}

/// One reading of several validators' logs.
struct Reader<'a> {
    log: &'a DebitLog,
    journal: &'a Journal,
    run_id: RunId,
    initial_count: u64,
    recovered_count: Mutex<u64>,
    revisions: Mutex<BTreeMap<VoucherId, TermsRevision>>,
}

impl DebitLog {
    /// Adds the debits, revocations and terms that the issuer lacks, from each current validator that this run has not
    /// asked yet, or that has failed before and is connected now.
    pub(crate) async fn recover_debits(&self, journal: &Journal, ledger: &LedgerClient, run_id: RunId) {
        let progress = &mut *self.progress.lock().await;
        let count_debits = || journal.lock_state().accounts().count_attributed_debits();
        let initial_count = *progress.initial_count.get_or_insert_with(count_debits);
        let (recovered_count, revisions) = (progress.recovered_count.into(), Mutex::default());
        let reader = Reader { log: self, journal, run_id, initial_count, recovered_count, revisions };
        let mut validators = ledger.get_connections().to_vec();
        validators.retain(|validator| {
            progress.results.get(&validator.entry().id).is_none_or(|is_read| !is_read && validator.is_connected())
        });
        let results = join_all(validators.iter().map(|validator| reader.read_log(validator))).await;
        progress.results.extend(validators.iter().map(|validator| validator.entry().id).zip(results));
        for (id, revision) in reader.revisions.into_inner() {
            if let Err(error) = self.credentials.restore_revision(&id, revision) {
                tracing::warn!(%error, "cannot restore the terms of a voucher");
            }
        }
        let token_count = reader.recovered_count.into_inner() - progress.recovered_count;
        progress.recovered_count += token_count;
        if token_count > 0 {
            tracing::warn!(
                token_count,
                "vouchers/accounts was an old copy: recovered its missing debits from the validators"
            );
        }
    }
}

impl Reader<'_> {
    /// Returns whether `validator` has answered every request.
    async fn read_log(&self, validator: &ValidatorConnection) -> bool {
        let (mut end_position, mut expected_count) = (u64::MAX, 0);
        let mut expected_revocations = RevocationSummary::default();
        for _ in 0..=MAX_DEBIT_LOG_LENGTH / DEBIT_LOG_PAGE_LENGTH {
            let request = Request::ReadDebitLog { end_position };
            let response = timeout(PAGE_TIMEOUT, validator.send_request(&request, REQUEST_TIMEOUT)).await;
            let Ok(Ok(Response::DebitLog(page))) = response else { return false };
            if page.records.is_empty() {
                break;
            }
            let mut oldest_count = None;
            // This run's own records say nothing about what it lacks.
            for mut bytes in page.records.into_iter().filter(|bytes| !bytes.starts_with(&self.run_id)) {
                let Some(record) = self.log.open_record(&mut bytes) else { return true };
                (expected_count, oldest_count) =
                    (expected_count.max(record.attributed_count), Some(record.attributed_count));
                if record.revocations.voucher_count > expected_revocations.voucher_count {
                    expected_revocations = record.revocations;
                }
                self.apply_record(record);
            }
            let known_count = self.initial_count.saturating_add(*self.recovered_count.lock());
            let has_all_debits =
                oldest_count.is_some_and(|count| count <= self.initial_count || known_count >= expected_count);
            let revocations = RevocationSummary::from_ids(self.journal.lock_state().accounts().revoked_ids().iter());
            if has_all_debits && revocations == expected_revocations {
                break;
            }
            end_position = page.start_position;
        }
        true
    }

    fn apply_record(&self, record: super::Record) {
        let (mut state, mut revisions) = (self.journal.lock_state(), self.revisions.lock());
        let previous_count = state.accounts().count_attributed_debits();
        for Entry { state: voucher, allowance, revision } in record.entries {
            state.recover_voucher(voucher);
            if allowance != NO_ALLOWANCE {
                state.recover_allowance(voucher.id, allowance);
            }
            if revision > revisions.get(&voucher.id).copied().unwrap_or_default() {
                revisions.insert(voucher.id, revision);
            }
        }
        *self.recovered_count.lock() += state.accounts().count_attributed_debits().saturating_sub(previous_count);
    }
}
