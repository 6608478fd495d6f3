//! The copy of each voucher's spent count that the validators hold, from which a restored issuer recovers its debits.
//!
//! A signature leaves only after a quorum holds its debit, or has failed to respond. Records are encrypted, and are sent
//! at a constant rate and size, because the time of a redemption would tell a guard which issuer sponsors its client.
//! The room that no new debit needs repeats the other vouchers in turn, which refills the log of a restarted validator.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use aws_lc_rs::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use borsh::{BorshDeserialize, BorshSerialize};
use futures::StreamExt as _;
use futures::future::{join, join_all};
use futures::stream::FuturesUnordered;
use gullwing_ledger::api::{DEBIT_LOG_PAGE_LENGTH, MAX_DEBIT_LOG_LENGTH, Request, Response};
use gullwing_protocol::genesis::NetworkId;
use gullwing_protocol::hash::{compute_hash, encode_value};
use gullwing_protocol::signature::SigningKey;
use gullwing_transport::ledger_client::{LedgerClient, ValidatorConnection};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, sleep, timeout};

use crate::VoucherId;
use crate::accounts::{RunId, VoucherState};
use crate::journal::Journal;

/// The time between records. Each signature is delayed by it.
const RECORD_INTERVAL: Duration = Duration::from_millis(200);
/// The wait between reading and sending a record. It hides whether the journal had changes to synchronize.
const COMMIT_DELAY: Duration = Duration::from_millis(20);
/// A record has this many vouchers, or the power of two that covers those with new debits.
const MIN_ENTRY_COUNT: usize = 4;
/// The vouchers of a record that is still below 1 MiB. It exceeds the number of requests in progress.
const MAX_ENTRY_COUNT: usize = 16_384;
/// How long a signature waits for a quorum. Issuance must continue without the validators.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(1);
/// For how long a validator gets no record after a failure.
const FAILURE_PENALTY: Duration = Duration::from_secs(2);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a start waits for each page of a silent validator.
const PAGE_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(BorshSerialize, BorshDeserialize)]
struct Record {
    /// See [`crate::accounts::Accounts::count_attributed_debits`].
    attributed_count: u64,
    entries: Vec<VoucherState>,
}

#[derive(Default)]
struct Queue {
    voucher_ids: BTreeSet<VoucherId>,
    /// Each receives the time at which its record was read from the accounts.
    waiters: Vec<oneshot::Sender<Instant>>,
    /// The last voucher that was repeated.
    cursor: Option<VoucherId>,
    record_count: u32,
}

pub(crate) struct DebitLog {
    key: LessSafeKey,
    queue: Mutex<Queue>,
}

impl DebitLog {
    pub(crate) fn new(identity: &SigningKey, network_id: &NetworkId) -> Self {
        let key = compute_hash("gullwing/v4/issuer-debit-log-key", &(&*identity.to_seed(), network_id));
        let key = LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, &key).expect("the key has 32 bytes"));
        Self { key, queue: Mutex::default() }
    }

    /// Puts the state of `voucher_id` in the next record.
    pub(crate) fn enqueue_voucher(&self, voucher_id: VoucherId) {
        self.queue.lock().voucher_ids.insert(voucher_id);
    }

    /// Returns once the next record, with the state of `voucher_id`, was sent. Fails if the journal cannot be written.
    pub(crate) async fn replicate_voucher(&self, voucher_id: VoucherId) -> Result<(), oneshot::error::RecvError> {
        let (started_at, (sender, receiver)) = (Instant::now(), oneshot::channel());
        {
            let mut queue = self.queue.lock();
            queue.voucher_ids.insert(voucher_id);
            queue.waiters.push(sender);
        }
        let queueing_time = receiver.await? - started_at;
        // With a constant delay, the time of a response does not show the schedule of this issuer.
        sleep(RECORD_INTERVAL.saturating_sub(queueing_time)).await;
        Ok(())
    }

    /// Sends a record in each interval until the future is dropped.
    pub(crate) async fn send_records(&self, journal: &Journal, ledger: &LedgerClient, run_id: RunId) {
        let (mut timer, mut tasks) = (tokio::time::interval(RECORD_INTERVAL), JoinSet::new());
        timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            timer.tick().await;
            while tasks.try_join_next().is_some() {}
            if let Some(transfer) = self.prepare_transfer(journal, ledger, run_id).await {
                tasks.spawn(transfer);
            }
        }
    }

    /// Sends one record, and waits for every validator that responds within [`QUORUM_TIMEOUT`].
    pub(crate) async fn send_record(&self, journal: &Journal, ledger: &LedgerClient, run_id: RunId) {
        if let Some(transfer) = self.prepare_transfer(journal, ledger, run_id).await {
            let _ = timeout(QUORUM_TIMEOUT, transfer).await;
        }
    }

    /// Returns a future that sends the next record and wakes its waiters, unless the journal cannot be written.
    async fn prepare_transfer(
        &self,
        journal: &Journal,
        ledger: &LedgerClient,
        run_id: RunId,
    ) -> Option<impl Future<Output = ()> + use<>> {
        let (read_at, (record, waiters)) = (Instant::now(), self.seal_record(journal, run_id));
        // The debits must be durable first, or a crash would look like a restore, and their retries would be charged.
        join(journal.commit_changes(), sleep(COMMIT_DELAY)).await.0.ok()?;
        let (request, validators) = (Request::AppendDebitLog(record), ledger.get_connections());
        Some(async move {
            let append_record = async |validator: Arc<ValidatorConnection>| {
                !validator.has_failed_within(FAILURE_PENALTY)
                    && matches!(validator.send_request(&request, REQUEST_TIMEOUT).await, Ok(Response::Acknowledged))
            };
            let mut responses: FuturesUnordered<_> = validators.iter().cloned().map(append_record).collect();
            let quorum = validators.len() - validators.len().saturating_sub(1) / 3;
            let acknowledgements = responses.by_ref().filter(|is_acknowledged| std::future::ready(*is_acknowledged));
            let _ = timeout(QUORUM_TIMEOUT, acknowledgements.take(quorum).count()).await;
            waiters.into_iter().for_each(|waiter| _ = waiter.send(read_at));
            responses.count().await;
        })
    }

    fn seal_record(&self, journal: &Journal, run_id: RunId) -> (Vec<u8>, Vec<oneshot::Sender<Instant>>) {
        let (mut queue, state) = (self.queue.lock(), journal.lock_state());
        let (accounts, new_ids) = (state.accounts(), std::mem::take(&mut queue.voucher_ids));
        let entry_count = new_ids.len().next_power_of_two().clamp(MIN_ENTRY_COUNT, MAX_ENTRY_COUNT);
        let mut ids: Vec<_> = new_ids.into_iter().collect();
        queue.voucher_ids.extend(ids.drain(entry_count.min(ids.len())..));
        while ids.len() < entry_count {
            let id = accounts.find_next_voucher(queue.cursor);
            queue.cursor = id;
            ids.push(id.unwrap_or(VoucherId([0; 32])));
        }
        let entries = ids.into_iter().map(|id| accounts.get_voucher_state(id)).collect();
        let mut bytes = encode_value(&Record { attributed_count: accounts.count_attributed_debits(), entries });
        queue.record_count = queue.record_count.checked_add(1).expect("a run lasts less than 27 years");
        let prefix = encode_value(&(run_id, queue.record_count));
        let nonce = Nonce::try_assume_unique_for_key(&prefix).expect("the prefix has 12 bytes");
        self.key.seal_in_place_append_tag(nonce, Aad::empty(), &mut bytes).expect("the record is short");
        let waiters = if queue.voucher_ids.is_empty() { std::mem::take(&mut queue.waiters) } else { Vec::new() };
        ([prefix, bytes].concat(), waiters)
    }

    fn open_record(&self, bytes: &mut [u8]) -> Option<Record> {
        let (nonce, ciphertext) = bytes.split_first_chunk_mut::<NONCE_LEN>()?;
        borsh::from_slice(self.key.open_in_place(Nonce::assume_unique_for_key(*nonce), Aad::empty(), ciphertext).ok()?)
            .ok()
    }

    /// Adds to `journal` the debits and revocations that it lacks and any validator holds. It must precede the first
    /// debit of a run.
    pub(crate) async fn recover_debits(&self, journal: &Journal, ledger: &LedgerClient) {
        let count_debits = || journal.lock_state().accounts().count_attributed_debits();
        let initial_count = count_debits();
        let read_log = async |validator: &Arc<ValidatorConnection>| {
            let (mut end_position, mut expected_count) = (u64::MAX, 0);
            for _ in 0..=MAX_DEBIT_LOG_LENGTH / DEBIT_LOG_PAGE_LENGTH {
                let request = Request::ReadDebitLog { end_position };
                let response = timeout(PAGE_TIMEOUT, validator.send_request(&request, REQUEST_TIMEOUT)).await;
                let Ok(Ok(Response::DebitLog(page))) = response else { return };
                let mut oldest_count = 0;
                for mut bytes in page.records {
                    let Some(record) = self.open_record(&mut bytes) else { return };
                    record.entries.into_iter().for_each(|entry| journal.lock_state().recover_voucher(entry));
                    (expected_count, oldest_count) =
                        (expected_count.max(record.attributed_count), record.attributed_count);
                }
                if oldest_count <= initial_count || count_debits() >= expected_count {
                    return;
                }
                end_position = page.start_position;
            }
        };
        join_all(ledger.get_connections().iter().map(read_log)).await;
        let token_count = count_debits() - initial_count;
        if token_count > 0 {
            tracing::warn!(
                token_count,
                "vouchers/accounts was an old copy: recovered its missing debits from the validators"
            );
        }
    }
}
