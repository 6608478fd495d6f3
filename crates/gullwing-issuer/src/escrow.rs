//! Publishes each epoch's key ahead of need, keeps each key's escrow ahead of its signatures, and renews the
//! checkpoint.

use std::sync::Arc;

use futures::future::join;
use gullwing_ledger::api::get_heartbeat_interval;
use gullwing_ledger::report::{IssuerReport, Query};
use gullwing_ledger::transaction::{Action, Transaction};
use gullwing_protocol::directory::NodeDescriptor;
use gullwing_protocol::time::Epoch;
use gullwing_runtime::backoff::Backoff;
use gullwing_runtime::clock::Clock as _;
use gullwing_transport::ledger_client::{LedgerClient, LedgerError};
use tokio::time::{Duration, Instant, sleep, timeout};

use crate::IssuerError;
use crate::accounts::{Change, KeyUsage};
use crate::checkpoint::{CheckpointCipher, compute_revocation_checksum};
use crate::service::Service;

/// How often local usage is compared with the escrow.
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// The heartbeat intervals between checkpoints when nothing needs funding: 30 s by default.
const REFRESH_PERIOD: u32 = 2;
/// If the ledger still fails this long after the start, issuance continues from the recorded reserve.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(3);
/// Covers the wait for a quorum of the debit log.
const FINAL_RECORD_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_CHECKPOINT_ATTEMPT_COUNT: usize = 3;
/// Keys are published one epoch and this long ahead, so that short epochs leave time for a directory version.
const PUBLICATION_MARGIN: Duration = Duration::from_secs(6);
/// A key's reserve is at most this fraction of the balance, because an unused reserve returns only after 16 epochs.
const BALANCE_DIVISOR: u64 = 16;
/// Without demand a reserve is this fraction of the balance, so the unsettled keys hold about 7% of it.
const IDLE_BALANCE_DIVISOR: u64 = 256;
/// The reserve that no fraction of the balance lowers: two refills of a client.
const MIN_RESERVE_COUNT: u64 = 64;
/// A busy key's reserve grows to this fraction of what it has signed: three hours of a day's issuance.
const USAGE_DIVISOR: u64 = 8;

#[derive(Debug, thiserror::Error)]
enum EscrowError {
    #[error(transparent)]
    Ledger(#[from] LedgerError),
    #[error(transparent)]
    Issuer(#[from] IssuerError),
    #[error("the validators have not admitted this issuer")]
    NotAdmitted,
}

pub(crate) struct EscrowWorker {
    pub(crate) service: Arc<Service>,
    pub(crate) ledger: LedgerClient,
    pub(crate) node: NodeDescriptor,
    pub(crate) reserve_token_count: u64,
    pub(crate) cipher: CheckpointCipher,
    /// The number of debits in this run's newest certified checkpoint.
    pub(crate) published_count: Option<u64>,
}

impl EscrowWorker {
    /// Runs until the future is dropped. The issuer was started at `started_at`.
    pub(crate) async fn run(&mut self, started_at: Instant) {
        let max_delay = self.get_refresh_interval().min(self.service.genesis.parameters.calendar.epoch_duration() / 4);
        let mut backoff = Backoff::new(CHECK_INTERVAL, max_delay);
        loop {
            match self.fund_keys().await {
                Ok(affordable_count) => {
                    backoff.reset();
                    self.wait_for_shortfall(affordable_count).await;
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot fund the token keys");
                    self.service.metrics.ledger_failures.inc();
                    if started_at.elapsed() >= CATCH_UP_TIMEOUT {
                        self.recover_debits().await;
                        let _ = self.service.caught_up.set(());
                    }
                    sleep(backoff.next_upper_bound()).await;
                }
            }
        }
    }

    /// Reads the debit logs unless the issuer has caught up. A call to the ledger may have found other validators.
    async fn recover_debits(&self) {
        if !self.service.caught_up.initialized() {
            self.service.debit_log.recover_debits(&self.service.journal, &self.ledger, self.cipher.run_id).await;
        }
    }

    /// Returns whether recovered debits wait for the ledger's escrow. They would also count against a top-up.
    fn has_unassigned_debits(&self) -> bool {
        self.service.journal.lock_state().accounts().unassigned_count > 0
    }

    fn get_refresh_interval(&self) -> Duration {
        REFRESH_PERIOD * get_heartbeat_interval(&self.service.genesis.parameters)
    }

    async fn wait_for_shortfall(&self, affordable_count: u64) {
        let deadline = Instant::now() + self.get_refresh_interval();
        sleep(CHECK_INTERVAL).await;
        while Instant::now() < deadline
            && self.service.caught_up.initialized()
            && !self.has_unassigned_debits()
            && self.plan_top_ups(affordable_count).is_empty()
        {
            sleep(CHECK_INTERVAL).await;
        }
    }

    /// Compares the accounts with the ledger, and returns the issuer's state and its next checkpoint.
    async fn prepare_checkpoint(&mut self) -> Result<(IssuerReport, Action), EscrowError> {
        let report = self.read_ledger().await?;
        if let Err(error) = self.service.debit_revocations() {
            tracing::warn!(%error, "cannot record the revoked vouchers");
        }
        let debited_count = self.service.journal.lock_state().accounts().debited_count();
        let checksum = compute_revocation_checksum(self.service.journal.lock_state().accounts().revoked_ids().iter());
        // The count must be durable first, or a crash would look like the return of an old copy.
        self.service.journal.commit_changes().await.map_err(IssuerError::Journal)?;
        let action = Action::Checkpoint {
            previous: report.checkpoint,
            checkpoint: self.cipher.seal_count(debited_count, checksum),
        };
        Ok((report, action))
    }

    /// Renews the checkpoint, and sends the revocations that it includes to the debit log.
    pub(crate) async fn finish_run(&mut self) -> Result<(), IssuerError> {
        let result = self.publish_checkpoint().await;
        let (service, run_id) = (&self.service, self.cipher.run_id);
        let send_record = service.debit_log.send_record(&service.journal, &self.ledger, run_id);
        let replication = timeout(FINAL_RECORD_TIMEOUT, join(service.replicate_revocations(), send_record)).await;
        result.and(replication.map_or(Ok(()), |(result, ())| result))
    }

    /// Compares the accounts with the ledger and renews the checkpoint, without funding a key.
    async fn publish_checkpoint(&mut self) -> Result<(), IssuerError> {
        let mut last_failure = String::new();
        // The first response may be stale, and a faulty validator can drop a submission.
        for _ in 0..MAX_CHECKPOINT_ATTEMPT_COUNT {
            let attempt = async {
                let (_, action) = self.prepare_checkpoint().await?;
                self.submit_action(action).await?;
                self.read_ledger().await
            };
            last_failure = match attempt.await {
                Ok(_) if self.published_count >= Some(self.service.journal.lock_state().accounts().debited_count()) => {
                    return Ok(());
                }
                Ok(_) => "the ledger does not show the new checkpoint".to_owned(),
                Err(error @ EscrowError::Ledger(LedgerError::Rejected(_))) => error.to_string(),
                Err(error) => return Err(IssuerError::Checkpoint(error.to_string())),
            };
        }
        Err(IssuerError::Checkpoint(last_failure))
    }

    /// Submits the needed transactions, and returns how many more tokens the balance can escrow.
    async fn fund_keys(&mut self) -> Result<u64, EscrowError> {
        let (report, checkpoint) = self.prepare_checkpoint().await?;
        let token_cost = self.service.get_token_cost();
        let mut actions = vec![checkpoint];
        if report.node != self.node {
            actions.push(Action::UpdateNode { node: self.node.clone(), sequence: report.next_sequence });
        }
        // One key's file must hold back neither the checkpoint nor another key.
        let mut key_result = Ok(());
        for (epoch, token_count) in self.plan_top_ups(report.balance / token_cost) {
            match self.service.credentials.create_signer(epoch).await {
                Ok(signer) => actions.push(Action::build_funding(&signer, &self.node.id, token_count * token_cost)),
                Err(error) => key_result = Err(error),
            }
        }
        let results = futures::future::join_all(actions.into_iter().map(|action| self.submit_action(action))).await;
        // Tokens are signed only against certified escrow, never on the word of the validator that answered.
        let report = self.read_ledger().await?;
        results.into_iter().collect::<Result<(), _>>()?;
        key_result?;
        Ok(report.balance / token_cost)
    }

    async fn submit_action(&self, action: Action) -> Result<(), LedgerError> {
        self.ledger
            .submit_transaction(&Transaction::sign(action, &self.service.identity, self.ledger.network_id()))
            .await
    }

    /// Durably adopts the certified escrow of each key and an earlier run's checkpoint, and erases the expired keys.
    async fn read_ledger(&mut self) -> Result<IssuerReport, EscrowError> {
        let summary = self.ledger.query_state(Query::Summary).await?.summary;
        self.recover_debits().await;
        let report = summary
            .issuers
            .iter()
            .find(|issuer| issuer.node.id == self.node.id)
            .cloned()
            .ok_or(EscrowError::NotAdmitted)?;
        if self.service.journal.lock_state().accounts().network_id.is_none() {
            self.service
                .journal
                .lock_state()
                .record_change(Change::Admission { network_id: *self.ledger.network_id() });
        }
        let list_keys = || summary.settlements.iter().filter(|key| key.issuer == report.index);
        for key in list_keys() {
            if let Err(error) = self.service.record_escrow(key.key_id, key.epoch, key.escrow) {
                tracing::warn!(%error, "cannot read a token key");
            }
        }
        // Only this run's checkpoint proves that the response is recent, and that it replaced the one read before.
        match report.checkpoint.and_then(|checkpoint| self.cipher.open_checkpoint(checkpoint)) {
            Some(content) if content.run_id == self.cipher.run_id => {
                self.published_count = self.published_count.max(Some(content.debited_count));
                if !self.service.journal.lock_state().accounts().is_run_confirmed() || self.has_unassigned_debits() {
                    self.service.journal.lock_state().record_change(Change::Confirmation);
                }
                self.service
                    .limit_escrows(|epoch| list_keys().find(|key| key.epoch == epoch).map_or(0, |key| key.escrow));
                let _ = self.service.caught_up.set(());
            }
            Some(content) => {
                self.service.record_earlier_debits(content.run_id, content.debited_count, content.checksum)
            }
            None => {}
        }
        self.service.metrics.suspended.set(report.is_suspended.into());
        if let Err(error) = self.service.remove_expired_keys(summary.timestamp) {
            tracing::warn!(%error, "cannot erase an expired token key");
        }
        self.service.journal.commit_changes().await.map_err(IssuerError::Journal)?;
        self.service.metrics.balance.set(report.balance.try_into().unwrap_or(i64::MAX));
        Ok(report)
    }

    /// Returns the keys to fund, each with its new total in tokens. The current key has the first claim on the
    /// balance. The previous one is still requested by clients with an older directory. After a restart of the ledger, any
    /// key may have signed more tokens than it has escrow for.
    fn plan_top_ups(&self, affordable_count: u64) -> Vec<(Epoch, u64)> {
        // The ledger would refuse each new key, which would then never expire.
        if self.service.is_suspended() || self.has_unassigned_debits() {
            return Vec::new();
        }
        let (calendar, now) = (&self.service.genesis.parameters.calendar, self.service.clock.now());
        let (current_epoch, last_epoch) = (calendar.get_epoch(now), calendar.get_epoch(now + PUBLICATION_MARGIN) + 1);
        // The ledger accepts no second key for an epoch.
        let lost_epochs = (current_epoch.0.saturating_sub(1)..=last_epoch.0).map(Epoch);
        let lost_epochs: Vec<_> = lost_epochs.filter(|&epoch| self.service.is_key_lost(epoch)).collect();
        let state = self.service.journal.lock_state();
        let get_usage = |epoch| state.accounts().get_usage(epoch);
        let previous_epoch =
            current_epoch.0.checked_sub(1).filter(|&epoch| get_usage(Epoch(epoch)).signed_token_count > 0);
        let requested_epochs: Vec<_> = (current_epoch.0..=last_epoch.0).chain(previous_epoch).map(Epoch).collect();
        let other_epochs = state.accounts().list_usage().into_keys().filter(|epoch| !requested_epochs.contains(epoch));
        let peak_count = state.accounts().list_usage().values().map(|usage| usage.signed_token_count).max();
        let base_count = estimate_demand(peak_count.unwrap_or(0), affordable_count).min(self.reserve_token_count);
        let describe_key = |epoch: Epoch| {
            let demand_count = get_usage(epoch.min(current_epoch)).signed_token_count;
            let reserve_count = base_count.max(demand_count / USAGE_DIVISOR);
            (epoch, get_usage(epoch), requested_epochs.contains(&epoch).then_some(reserve_count))
        };
        let epochs = requested_epochs.iter().copied().chain(other_epochs);
        let keys: Vec<_> = epochs.filter(|epoch| !lost_epochs.contains(epoch)).map(describe_key).collect();
        allocate_balance(&keys, affordable_count)
    }
}

/// Returns the reserve for an issuer whose busiest unexpired key has signed `peak_count` tokens. An ordinary epoch then
/// needs no top-up, whose time would be public, and the power of two keeps the exact count off the ledger.
fn estimate_demand(peak_count: u64, affordable_count: u64) -> u64 {
    let demand_count = peak_count.saturating_mul(2).checked_next_power_of_two().unwrap_or(u64::MAX);
    demand_count.max(affordable_count / IDLE_BALANCE_DIVISOR).max(MIN_RESERVE_COUNT)
}

/// Returns the new total of each of `keys` that gets escrow. A key that is still requested comes with the size of its
/// reserve. Tokens that are already signed precede every reserve.
fn allocate_balance(keys: &[(Epoch, KeyUsage, Option<u64>)], mut affordable_count: u64) -> Vec<(Epoch, u64)> {
    let count_deficit = |usage: KeyUsage| usage.signed_token_count.saturating_sub(usage.escrowed_token_count);
    let mut spare_count = affordable_count.saturating_sub(keys.iter().map(|key| count_deficit(key.1)).sum());
    let allocate_escrow = |&(epoch, usage, reserve_count): &(Epoch, KeyUsage, Option<u64>)| {
        let top_up_count = reserve_count.and_then(|count| compute_top_up(usage, count, spare_count)).unwrap_or(0);
        let added_count = (count_deficit(usage) + top_up_count).min(affordable_count);
        spare_count -= top_up_count;
        affordable_count -= added_count;
        (added_count > 0).then_some((epoch, usage.escrowed_token_count + added_count))
    };
    keys.iter().filter_map(allocate_escrow).collect()
}

/// Returns for how many more tokens to escrow a key, if at least half of its reserve is used.
fn compute_top_up(usage: KeyUsage, reserve_count: u64, affordable_count: u64) -> Option<u64> {
    let reserve_count = reserve_count.min((affordable_count / BALANCE_DIVISOR).max(MIN_RESERVE_COUNT));
    let available_count = usage.count_available_tokens();
    (available_count <= reserve_count / 2 && affordable_count > 0)
        .then(|| (reserve_count - available_count).min(affordable_count))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn funds_signed_tokens_before_any_reserve() {
        let deficit = KeyUsage { signed_token_count: 1001, escrowed_token_count: 1 };
        let keys = [(Epoch(5), KeyUsage::default(), Some(64)), (Epoch(2), deficit, None)];
        assert_eq!(allocate_balance(&keys, 1010), [(Epoch(5), 10), (Epoch(2), 1001)]);
        assert_eq!(allocate_balance(&keys, 900), [(Epoch(2), 901)]);
    }

    #[test]
    fn reserves_little_while_idle_and_enough_for_the_busiest_epoch() {
        let (mut affordable_count, usage) = (200_000, KeyUsage::default());
        for _ in 0..20 {
            affordable_count -= compute_top_up(usage, estimate_demand(0, affordable_count), affordable_count).unwrap();
        }
        assert!(affordable_count > 180_000, "affordable_count={affordable_count}");
        for signed_token_count in [1, 390, 1_000, 4_000] {
            let escrowed_token_count = estimate_demand(signed_token_count, 200_000);
            let usage = KeyUsage { signed_token_count, escrowed_token_count };
            assert_eq!(compute_top_up(usage, escrowed_token_count, 200_000), None);
        }
    }

    #[test]
    fn tops_up_a_half_used_reserve_within_the_balance() {
        let compute_for = |signed_token_count, affordable_count| {
            compute_top_up(KeyUsage { signed_token_count, escrowed_token_count: 1000 }, 1000, affordable_count)
        };
        assert_eq!(compute_for(499, 1_000_000), None);
        assert_eq!(compute_for(500, 1_000_000), Some(500));
        assert_eq!(compute_for(1000, 1600), Some(100));
        assert_eq!(compute_for(1000, 10), Some(10));
        assert_eq!(compute_for(1000, 0), None);
    }
}
