//! The copy of each voucher's spent count, allowance and changed terms that the validators hold, which a restored issuer recovers.
//!
//! A signature leaves only after a quorum holds its debit, or has failed to respond. Records are encrypted, and are sent
//! at a constant rate and size, because the time of a redemption would tell a guard which issuer sponsors its client.
//! The room that no new debit needs repeats the other vouchers in turn, which refills the log of a restarted validator.

mod recovery;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use aws_lc_rs::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use borsh::{BorshDeserialize, BorshSerialize};
use futures::StreamExt as _;
use futures::future::join;
use futures::stream::FuturesUnordered;
use gullwing_ledger::api::{Request, Response};
use gullwing_protocol::genesis::NetworkId;
use gullwing_protocol::hash::{compute_hash, encode_value};
use gullwing_protocol::signature::SigningKey;
use gullwing_protocol::time::Epoch;
use gullwing_transport::ledger_client::{LedgerClient, ValidatorConnection};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, sleep, sleep_until, timeout};

use self::recovery::Progress;
use crate::accounts::{RunId, VoucherState};
use crate::checkpoint::{RevocationChecksum, compute_revocation_checksum};
use crate::journal::Journal;
use crate::{Credentials, TermsRevision, VoucherId};

/// The time between records. Each signature is delayed by it.
const RECORD_INTERVAL: Duration = Duration::from_millis(200);
/// The wait between reading and sending a record. It hides whether the journal had changes to synchronize.
const COMMIT_DELAY: Duration = Duration::from_millis(20);
/// A record has this many vouchers, or the power of two that covers those with new debits.
const MIN_ENTRY_COUNT: usize = 4;
/// The vouchers of a record that is still below 1 MiB. It exceeds the number of requests in progress.
const MAX_ENTRY_COUNT: usize = 8_192;
/// How long a signature waits for a quorum. Issuance must continue without the validators.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(1);
/// For how long a validator gets no record after a failure.
const FAILURE_PENALTY: Duration = Duration::from_secs(2);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const NO_ALLOWANCE: (Epoch, u64) = (Epoch(0), u64::MAX);

#[derive(BorshSerialize, BorshDeserialize)]
struct Record {
    /// See [`crate::accounts::Accounts::count_attributed_debits`].
    attributed_count: u64,
    /// A revocation may debit nothing, so `attributed_count` does not show that one is missing.
    revocations: RevocationSummary,
    entries: Vec<Entry>,
}

/// One voucher, in an encoding of constant length.
#[derive(BorshSerialize, BorshDeserialize)]
struct Entry {
    state: VoucherState,
    /// The voucher's value in [`crate::accounts::Accounts::allowances`], or [`NO_ALLOWANCE`].
    allowance: (Epoch, u64),
    revision: TermsRevision,
}

/// Identifies a set of revoked vouchers in an encoding of constant length.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct RevocationSummary {
    voucher_count: u64,
    checksum: RevocationChecksum,
}

impl RevocationSummary {
    fn from_ids<'a>(ids: impl Iterator<Item = &'a VoucherId>) -> Self {
        let mut voucher_count = 0;
        let checksum = compute_revocation_checksum(ids.inspect(|_| voucher_count += 1));
        Self { voucher_count, checksum }
    }
}

/// The result of sending one record.
#[derive(Clone, Copy)]
struct Transfer {
    /// The time at which the record was read from the accounts.
    read_at: Instant,
    /// Whether more than a third of the validators have acknowledged it.
    is_stored: bool,
}

#[derive(Default)]
struct Queue {
    voucher_ids: BTreeSet<VoucherId>,
    /// Revocations that the accounts may lack, because they have not been compared with the checkpoint yet.
    revoked_ids: BTreeSet<VoucherId>,
    waiters: Vec<oneshot::Sender<Transfer>>,
    /// The last voucher that was repeated.
    cursor: Option<VoucherId>,
    record_count: u32,
}

pub(crate) struct DebitLog {
    key: LessSafeKey,
    credentials: Arc<dyn Credentials>,
    queue: Mutex<Queue>,
    progress: tokio::sync::Mutex<Progress>,
}

impl DebitLog {
    pub(crate) fn new(identity: &SigningKey, network_id: &NetworkId, credentials: Arc<dyn Credentials>) -> Self {
        let key = compute_hash("gullwing/v4/issuer-debit-log-key", &(&*identity.to_seed(), network_id));
        let key = LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, &key).expect("the key has 32 bytes"));
        Self { key, credentials, queue: Mutex::default(), progress: Default::default() }
    }

    /// Puts the revocations of `voucher_ids` in the next record. The result tells whether validators have stored it.
    pub(crate) fn replicate_revocations(&self, voucher_ids: &[VoucherId]) -> impl Future<Output = bool> + use<> {
        self.queue.lock().revoked_ids.extend(voucher_ids);
        let receiver = self.enqueue_vouchers(voucher_ids);
        async { receiver.await.is_ok_and(|transfer| transfer.is_stored) }
    }

    fn enqueue_vouchers(&self, voucher_ids: &[VoucherId]) -> oneshot::Receiver<Transfer> {
        let (mut queue, (sender, receiver)) = (self.queue.lock(), oneshot::channel());
        queue.voucher_ids.extend(voucher_ids);
        queue.waiters.push(sender);
        receiver
    }

    /// Returns once the next record, with the state of `voucher_id`, was sent. Fails if the journal cannot be written.
    pub(crate) async fn replicate_voucher(&self, voucher_id: VoucherId) -> Result<(), oneshot::error::RecvError> {
        let started_at = Instant::now();
        let queueing_time = self.enqueue_vouchers(&[voucher_id]).await?.read_at - started_at;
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
        join(journal.commit_changes(), sleep_until(read_at + COMMIT_DELAY)).await.0.ok()?;
        let (request, validators) = (Request::AppendDebitLog(record), ledger.get_connections());
        Some(async move {
            let append_record = async |validator: Arc<ValidatorConnection>| {
                !validator.has_failed_within(FAILURE_PENALTY)
                    && matches!(validator.send_request(&request, REQUEST_TIMEOUT).await, Ok(Response::Acknowledged))
            };
            let mut responses: FuturesUnordered<_> = validators.iter().cloned().map(append_record).collect();
            let (max_faulty_count, mut stored_count) = (validators.len().saturating_sub(1) / 3, 0);
            let acknowledgements = responses.by_ref().filter(|is_acknowledged| std::future::ready(*is_acknowledged));
            let quorum = acknowledgements.take(validators.len() - max_faulty_count).map(|_| stored_count += 1);
            let _ = timeout(QUORUM_TIMEOUT, quorum.count()).await;
            let transfer = Transfer { read_at, is_stored: stored_count > max_faulty_count };
            waiters.into_iter().for_each(|waiter| _ = waiter.send(transfer));
            responses.count().await;
        })
    }

    fn seal_record(&self, journal: &Journal, run_id: RunId) -> (Vec<u8>, Vec<oneshot::Sender<Transfer>>) {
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
        let get_state = |id| {
            let state = accounts.get_voucher_state(id);
            let allowance = accounts.allowances.get(&id).copied().unwrap_or(NO_ALLOWANCE);
            (VoucherState { is_revoked: state.is_revoked || queue.revoked_ids.contains(&id), ..state }, allowance)
        };
        let (states, attributed_count) =
            (Vec::from_iter(ids.into_iter().map(get_state)), accounts.count_attributed_debits());
        let revocations = RevocationSummary::from_ids(accounts.revoked_ids().union(&queue.revoked_ids));
        queue.record_count = queue.record_count.checked_add(1).expect("a run lasts less than 27 years");
        let prefix = encode_value(&(run_id, queue.record_count));
        let waiters = if queue.voucher_ids.is_empty() { std::mem::take(&mut queue.waiters) } else { Vec::new() };
        drop((queue, state));

        // The terms are read last, so they are at least as new as those under which the debits were made.
        let find_revision = |id| self.credentials.find_revision(&id).ok().flatten().unwrap_or_default();
        let build_entry =
            |(state, allowance): (VoucherState, _)| Entry { state, allowance, revision: find_revision(state.id) };
        let entries = states.into_iter().map(build_entry).collect();
        let mut bytes = encode_value(&Record { attributed_count, revocations, entries });
        let nonce = Nonce::try_assume_unique_for_key(&prefix).expect("the prefix has 12 bytes");
        self.key.seal_in_place_append_tag(nonce, Aad::empty(), &mut bytes).expect("the record is short");
        ([prefix, bytes].concat(), waiters)
    }

    fn open_record(&self, bytes: &mut [u8]) -> Option<Record> {
        let (nonce, ciphertext) = bytes.split_first_chunk_mut::<NONCE_LEN>()?;
        borsh::from_slice(self.key.open_in_place(Nonce::assume_unique_for_key(*nonce), Aad::empty(), ciphertext).ok()?)
            .ok()
    }
}
