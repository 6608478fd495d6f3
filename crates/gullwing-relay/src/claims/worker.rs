//! The schedule of passes, and what each pass does for one issuer key.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{TryStreamExt as _, stream};
use gullwing_ledger::audit::{AuditPlan, Challenge};
use gullwing_ledger::get_claim_opening;
use gullwing_ledger::report::{Answer, ClaimReport, ClaimState, Phase, Query};
use gullwing_ledger::transaction::{Action, Transaction};
use gullwing_ledger::trie::KeyPrefix;
use gullwing_protocol::directory::DirectoryView;
use gullwing_protocol::signature::NodeId;
use gullwing_protocol::time::Timestamp;
use gullwing_protocol::token::IssuerKeyId;
use gullwing_runtime::backoff::Backoff;
use gullwing_transport::ledger_client::LedgerError;
use rand::RngExt as _;
use rand::seq::SliceRandom as _;
use tokio::time::{Instant, timeout_at};
use tokio_util::task::AbortOnDropHandle;

use super::ClaimsContext;
use super::snapshot::{ClaimSnapshot, count_receipts, remove_snapshot};
use crate::store::StoreError;

/// The fewest passes in an epoch while a claim is open. Random spacing spreads the relays' load on the validators.
const PASSES_PER_EPOCH: u64 = 64;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(300);
/// The most audit responses that await finality at once, of about 200 kB each.
const MAX_CONCURRENT_RESPONSES: usize = 4;
/// A pass waits for a [`DiskTask`] for at most an epoch divided by this. Every window lasts at least an epoch.
const DISK_TIMEOUT_DIVISOR: u32 = 4;

#[derive(Debug, thiserror::Error)]
enum ClaimError {
    #[error(transparent)]
    Ledger(#[from] LedgerError),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(
        "the stored receipts of issuer key {key_id} no longer match the published claim: leaf_count={leaf_count}, \
         expected {expected_count}"
    )]
    ReceiptsLost { key_id: IssuerKeyId, leaf_count: u32, expected_count: u32 },
}

/// The outcome of a pass for one issuer key.
#[derive(PartialEq, Eq)]
enum Progress {
    /// Nothing can be done until the ledger moves on.
    Waiting,
    /// A validator accepted transactions. Only certified state shows that they took effect.
    Submitted,
}

/// The writes for one issuer key. They continue in the background once they are late, so that a stalled disk costs no
/// window and no synchronization is cancelled.
struct DiskTask {
    handle: AbortOnDropHandle<Result<Option<ClaimSnapshot>, StoreError>>,
    deadline: Instant,
}

pub(super) struct ClaimWorker {
    context: ClaimsContext,
    id: NodeId,
    view: Arc<DirectoryView>,
    /// The directory timestamp from which the next pass is due, or `None` before the first pass.
    next_pass_at: Option<Timestamp>,
    /// Set while the last pass failed or submitted something.
    retry_delay: Option<Duration>,
    backoff: Backoff,
    disk_tasks: BTreeMap<IssuerKeyId, DiskTask>,
}

impl ClaimWorker {
    pub(super) fn new(context: ClaimsContext) -> Self {
        let view = Arc::clone(&context.directory.borrow());
        Self {
            id: NodeId(context.identity.public_key()),
            context,
            view,
            next_pass_at: None,
            retry_delay: None,
            backoff: Backoff::new(MIN_RETRY_DELAY, MAX_RETRY_DELAY),
            disk_tasks: BTreeMap::new(),
        }
    }

    /// Makes the next step read the ledger, even without a directory.
    pub(super) fn request_pass(&mut self) {
        (self.next_pass_at, self.retry_delay) = (Some(Timestamp::default()), Some(MIN_RETRY_DELAY));
    }

    /// Waits for a new directory version, or for the retry delay.
    pub(super) async fn wait_for_work(&mut self) {
        let delay = self.retry_delay.unwrap_or(MAX_RETRY_DELAY).mul_f64(self.context.rng.random_range(0.5..1.0));
        tokio::select! {
            Ok(()) = self.context.directory.changed() => {}
            () = tokio::time::sleep(delay) => {}
        }
    }

    /// Runs a pass if one is due, and updates the status.
    pub(super) async fn run_step(&mut self) {
        self.view = Arc::clone(&self.context.directory.borrow_and_update());
        self.publish_receipt_counts();
        if !self.is_pass_due() {
            return;
        }
        let result = self.run_pass().await;
        let spacing_ms = self.view.parameters().calendar.epoch_ms / PASSES_PER_EPOCH;
        self.next_pass_at =
            Some(self.view.timestamp() + Duration::from_millis(self.context.rng.random_range(0..=spacing_ms)));
        self.retry_delay = match result {
            Ok(Progress::Waiting) | Err(ClaimError::ReceiptsLost { .. }) => {
                self.backoff.reset();
                None
            }
            _ => Some(self.backoff.next_upper_bound()),
        };
        self.context.status.send_modify(|status| {
            let last_error = result.err().map(|error| error.to_string());
            if let Some(error) = last_error.as_ref().filter(|_| last_error != status.last_error) {
                tracing::warn!(error, "a claim pass failed and will be repeated");
            }
            status.last_error = last_error;
        });
        self.publish_receipt_counts();
    }

    /// Waits for the writes that were late.
    pub(super) async fn finish_disk_tasks(&mut self) {
        while let Some((key_id, task)) = self.disk_tasks.pop_first() {
            if let Ok(Err(error)) = task.handle.await {
                tracing::warn!(%key_id, %error, "the late writes for a claim have failed");
            }
        }
    }

    fn publish_receipt_counts(&self) {
        let receipt_counts = self.context.store.list_receipt_counts();
        self.context.status.send_modify(|status| status.update_receipts(&receipt_counts, &self.view));
    }

    fn is_pass_due(&self) -> bool {
        match self.next_pass_at {
            // The first pass loads the settled credit.
            None => self.view.version() > 0,
            Some(time) => {
                let has_work = || !self.list_due_keys().is_empty() || self.has_open_claim();
                self.retry_delay.is_some() || (time <= self.view.timestamp() && has_work())
            }
        }
    }

    /// Returns whether the ledger has yet to decide a claim, whose receipts may be lost.
    fn has_open_claim(&self) -> bool {
        let is_open = |claim: &ClaimReport| matches!(claim.state, ClaimState::Published | ClaimState::Passed { .. });
        self.context.status.borrow().claims.iter().any(is_open)
    }

    /// Returns the keys with receipts that the directory shows to be claimable, or does not list. For a listed one,
    /// the directory already gives the eligibility that the audit will use.
    fn list_due_keys(&self) -> Vec<IssuerKeyId> {
        let is_due = |key_id: &IssuerKeyId| {
            let listed = self.view.get_issuer_key(key_id);
            listed.is_none_or(|listed| {
                get_claim_opening(self.view.parameters(), listed.key.epoch) <= self.view.timestamp()
            })
        };
        self.context.store.list_receipt_keys().into_iter().map(|(key_id, _)| key_id).filter(is_due).collect()
    }

    /// A failure for one key does not hold back the others.
    async fn run_pass(&mut self) -> Result<Progress, ClaimError> {
        let answer = self.context.ledger.query_state(Query::Relays(KeyPrefix::from_key(self.id.0))).await?;
        let settled_credit = answer.relays.first().map(|report| report.settled_credit);
        self.context.status.send_modify(|status| status.settled_credit = settled_credit);
        if let Some(report) = answer.relays.first() {
            self.context.status.send_modify(|status| {
                for claim in report.claims.iter().filter(|claim| !status.claims.contains(claim)) {
                    if let ClaimState::Failed { reason } = claim.state {
                        tracing::warn!(epoch = %claim.epoch, %reason, "a claim has failed and earns nothing");
                    }
                }
                status.claims.clone_from(&report.claims);
            });
        }
        let mut outcome = Ok(Progress::Waiting);
        let due_keys = self.list_due_keys();
        self.disk_tasks.retain(|key_id, task| due_keys.contains(key_id) || !task.handle.is_finished());
        for key_id in due_keys {
            match self.advance_key(key_id, &answer).await {
                Ok(Progress::Waiting) => {}
                result => outcome = outcome.and(result),
            }
        }
        outcome
    }

    async fn advance_key(&mut self, key_id: IssuerKeyId, answer: &Answer) -> Result<Progress, ClaimError> {
        let Some(settlement) = answer.summary.settlements.iter().find(|settlement| settlement.key_id == key_id) else {
            self.remove_settled_receipts(&key_id, answer.summary.timestamp).await?;
            return Ok(Progress::Waiting);
        };
        let claim = answer.relays.iter().flat_map(|report| &report.claims).find(|claim| claim.key_id == key_id);
        match (settlement.phase, claim) {
            _ if self.view.get_issuer_key(&key_id).is_none() => Ok(Progress::Waiting),
            (Phase::Claiming { .. }, None) => self.publish_claim(key_id).await,
            (Phase::Auditing { challenge, .. }, Some(claim)) if claim.state == ClaimState::Published => {
                self.respond_to_audit(claim, challenge).await
            }
            _ => Ok(Progress::Waiting),
        }
    }

    async fn submit_action(&self, action: Action) -> Result<(), ClaimError> {
        let transaction = Transaction::sign(action, &self.context.identity, self.view.network_id());
        Ok(self.context.ledger.submit_transaction(&transaction).await?)
    }

    /// Starts `operation` unless `key_id` still has a task, and returns that task's result, or `None` if it is late.
    async fn run_disk_task(
        &mut self,
        key_id: IssuerKeyId,
        operation: impl Future<Output = Result<Option<ClaimSnapshot>, StoreError>> + Send + 'static,
    ) -> Result<Option<ClaimSnapshot>, StoreError> {
        // Tasks behind a stalled one share its deadline, so that the waits for several keys do not add up.
        let timeout = self.view.parameters().calendar.epoch_duration() / DISK_TIMEOUT_DIVISOR;
        let running_tasks = self.disk_tasks.values().filter(|task| !task.handle.is_finished());
        let deadline = running_tasks.map(|task| task.deadline).fold(Instant::now() + timeout, Ord::min);
        let spawn_task = || DiskTask { handle: AbortOnDropHandle::new(tokio::spawn(operation)), deadline };
        let task = self.disk_tasks.entry(key_id).or_insert_with(spawn_task);
        let Ok(result) = timeout_at(task.deadline, &mut task.handle).await else {
            tracing::warn!(%key_id, "the writes for a claim are late; continuing without them");
            return Ok(None);
        };
        self.disk_tasks.remove(&key_id);
        result.map_err(std::io::Error::from)?
    }

    /// Returns the durable snapshot of `key_id`, or a view of the store if that is late.
    async fn open_snapshot(&mut self, key_id: IssuerKeyId, is_published: bool) -> Result<ClaimSnapshot, StoreError> {
        let (store, disk, view) =
            (Arc::clone(&self.context.store), Arc::clone(&self.context.disk), Arc::clone(&self.view));
        let operation = async move {
            let mut snapshot = ClaimSnapshot::open(store, &*disk, key_id, &view).await?;
            if !is_published && let Err(error) = snapshot.record_omissions(&*disk).await {
                tracing::warn!(%key_id, %error, "cannot record which receipts a claim omits");
            }
            Ok(Some(snapshot))
        };
        let snapshot = self.run_disk_task(key_id, operation).await?;
        Ok(snapshot.unwrap_or_else(|| ClaimSnapshot::from_store(Arc::clone(&self.context.store), key_id)))
    }

    async fn publish_claim(&mut self, key_id: IssuerKeyId) -> Result<Progress, ClaimError> {
        let snapshot = self.open_snapshot(key_id, false).await?;
        let root = snapshot.build_trie(&self.id, &self.view).await?.root();
        if root.leaf_count == 0 {
            // The disk may have been unreadable, so the next pass makes a new copy.
            let disk = Arc::clone(&self.context.disk);
            self.run_disk_task(key_id, async move { Ok(remove_snapshot(&*disk, &key_id).await.map(|()| None)?) })
                .await?;
            return Ok(Progress::Waiting);
        }
        self.submit_action(Action::Claim { key_id, root }).await?;
        tracing::info!(%key_id, root.leaf_count, "published a claim");
        Ok(Progress::Submitted)
    }

    async fn respond_to_audit(&mut self, claim: &ClaimReport, challenge: Challenge) -> Result<Progress, ClaimError> {
        let key_id = claim.key_id;
        let mut snapshot = self.open_snapshot(key_id, true).await?;
        let trie = snapshot.rebuild_trie(&self.id, &self.view, claim.root).await?;
        if trie.root() != claim.root {
            let (leaf_count, expected_count) = (trie.root().leaf_count, claim.root.leaf_count);
            return Err(ClaimError::ReceiptsLost { key_id, leaf_count, expected_count });
        }
        let plan = AuditPlan::new(trie, self.id, key_id, challenge, self.view.parameters());
        // In a fixed order, every attempt could give the same part to a validator that drops it.
        let mut part_indexes: Vec<_> = (0..plan.count_parts()).collect();
        part_indexes.shuffle(&mut self.context.rng);
        let build_response =
            |part_index| Ok(plan.build_response(part_index, |position| snapshot.read_record(*position))?);
        stream::iter(part_indexes.into_iter().map(build_response))
            .try_for_each_concurrent(MAX_CONCURRENT_RESPONSES, |response| self.submit_action(Action::Audit(response)))
            .await?;
        tracing::info!(%key_id, "answered an audit");
        Ok(Progress::Submitted)
    }

    /// Removes the receipts of a key that was not in the ledger at `ledger_time`, unless that state may be older
    /// than the key. A key is published before its own epoch expires, and no receipt has an earlier epoch.
    async fn remove_settled_receipts(
        &mut self,
        key_id: &IssuerKeyId,
        ledger_time: Timestamp,
    ) -> Result<(), StoreError> {
        let store = &self.context.store;
        let positions = 0..count_receipts(&**store, key_id);
        let read_record =
            |position| store.read_receipts(key_id, position..position + 1).map(|mut records| records.pop());
        let first_record = positions.map(read_record).find_map(Result::transpose).transpose()?;
        let calendar = self.view.parameters().calendar;
        if first_record.is_none_or(|(_, record)| calendar.get_expiry(record.manifest.epoch) <= ledger_time) {
            let (store, disk, key_id) = (Arc::clone(store), Arc::clone(&self.context.disk), *key_id);
            let operation = async move {
                remove_snapshot(&*disk, &key_id).await?;
                store.remove_receipts(&key_id).await.map(|()| None)
            };
            self.run_disk_task(key_id, operation).await?;
        }
        Ok(())
    }
}
