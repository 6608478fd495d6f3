//! The content of blocks: when to make one, which timestamps are valid, and how one is applied.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use async_trait::async_trait;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use gullwing_consensus::{Application, MAX_PAYLOAD_LENGTH};
use gullwing_ledger::transaction::Transaction;
use gullwing_ledger::{Ledger, Rules};
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::time::Timestamp;
use tokio::time::{Instant, sleep, timeout};

use crate::checkpoint::Checkpoint;
use crate::mempool::{EntryId, MAX_SMALL_LENGTH, compute_entry_id};
use crate::service::{Gossip, Service};

/// Batches transactions, and limits the chain to 20 blocks per second.
const MIN_BLOCK_DELAY: Duration = Duration::from_millis(50);
/// The ledger counts a longer gap between blocks than an epoch divided by this as an outage.
const MIN_BLOCKS_PER_EPOCH: u32 = 8;
/// How often per `max_block_delay` a wait reads the calendar, which can jump.
const CLOCK_READ_COUNT: u32 = 20;
/// The furthest that a block's timestamp may lead a voter's clock, unless the calendar's grace is shorter.
pub(crate) const MAX_CLOCK_LEAD: Duration = Duration::from_secs(5);
/// Bounds the signature checks that a faulty leader can cause with one block.
const MAX_TRANSACTION_COUNT: usize = 2048;
/// Leaves room for the timestamp, the rules and the length prefixes.
const MAX_TRANSACTIONS_LENGTH: usize =
    MAX_PAYLOAD_LENGTH - size_of::<u64>() - size_of::<Rules>() - (MAX_TRANSACTION_COUNT + 1) * size_of::<u32>();

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Payload {
    timestamp: Timestamp,
    /// One that is malformed or invalid has no effect.
    transactions: Vec<Bytes>,
    #[borsh(deserialize_with = "read_rules")]
    rules: Rules,
}

/// A payload of [`Rules::V1`] ends after its transactions.
fn read_rules(reader: &mut impl io::Read) -> io::Result<Rules> {
    let mut bytes = Vec::new();
    if reader.read_to_end(&mut bytes)? == 0 { Ok(Rules::V1) } else { borsh::from_slice(&bytes) }
}

impl Payload {
    /// Decodes a payload that a quorum has verified, or the empty payload of the genesis block.
    fn decode_verified(bytes: &[u8]) -> Self {
        borsh::from_slice(bytes).unwrap_or_default()
    }

    fn read_timestamp(mut bytes: &[u8]) -> Timestamp {
        Timestamp::deserialize(&mut bytes).unwrap_or_default()
    }
}

/// Time never goes back, and advances only as far as a quorum's clocks. A faulty leader can hold it still for its
/// own block only.
fn is_timestamp_valid(timestamp: Timestamp, parent: Timestamp, now: Timestamp, grace: Duration) -> bool {
    (parent..=parent.max(now + MAX_CLOCK_LEAD.min(grace))).contains(&timestamp)
}

impl Service {
    /// Returns whether a block may have `timestamp`, after a short wait for the local clock.
    pub(crate) async fn verify_timestamp(&self, timestamp: Timestamp, min_timestamp: Timestamp) -> bool {
        let grace = self.inputs.genesis.parameters.calendar.grace();
        let wait_for_clock = async {
            while !is_timestamp_valid(timestamp, min_timestamp, self.inputs.clock.now(), grace) {
                sleep(self.max_block_delay / CLOCK_READ_COUNT).await;
            }
        };
        let is_timestamp_reached = timeout(self.max_block_delay, wait_for_clock).await.is_ok();
        if !is_timestamp_reached {
            tracing::warn!(?timestamp, now = ?self.inputs.clock.now(), "refusing a block's timestamp: check the clocks");
        }
        is_timestamp_reached
    }

    /// Waits until there is a transaction to order here or at a later leader, or the calendar needs a block.
    async fn wait_for_work(&self, parent_timestamp: Timestamp, excluded: &BTreeSet<EntryId>) {
        let due_at = parent_timestamp + self.inputs.genesis.parameters.calendar.epoch_duration() / MIN_BLOCKS_PER_EPOCH;
        let has_work = || {
            self.inputs.clock.now() >= due_at
                || self.last_backlog_at.lock().is_some_and(|time| time.elapsed() < self.max_block_delay)
                || self.mempool.lock().has_entry_outside(excluded)
        };
        sleep(MIN_BLOCK_DELAY).await;
        while !has_work() {
            let _ = timeout(self.max_block_delay / CLOCK_READ_COUNT, self.work_arrived.notified()).await;
        }
    }
}

#[async_trait]
impl Application for Service {
    async fn build_payload(&self, ancestors: &[Bytes]) -> Bytes {
        let parent_timestamp = Payload::read_timestamp(&ancestors[0]);
        let ordered = ancestors.iter().flat_map(|ancestor| Payload::decode_verified(ancestor).transactions);
        let excluded = ordered.map(|bytes| compute_entry_id(&bytes)).collect();
        let _ = timeout(self.max_block_delay, self.wait_for_work(parent_timestamp, &excluded)).await;

        let mut transactions = self.mempool.lock().list_by_priority(&excluded);
        transactions.truncate(MAX_TRANSACTION_COUNT);
        let mut length = 0;
        transactions.retain(|bytes| {
            length += bytes.len();
            length <= MAX_TRANSACTIONS_LENGTH
        });
        let timestamp = parent_timestamp.max(self.inputs.clock.now());
        encode_value(&Payload { timestamp, transactions, rules: Rules::CURRENT }).into()
    }

    async fn verify_payload(&self, parent: &Bytes, payload: &Bytes) -> bool {
        let Ok(Payload { timestamp, transactions, .. }) = borsh::from_slice(payload) else { return false };
        self.verify_timestamp(timestamp, Payload::read_timestamp(parent)).await
            && transactions.len() <= MAX_TRANSACTION_COUNT
    }

    async fn apply_block(&self, height: u64, payload: &Bytes) {
        let Payload { timestamp, transactions, rules } = Payload::decode_verified(payload);
        let decode_transaction = |bytes: &Bytes| Some((compute_entry_id(bytes), borsh::from_slice(bytes).ok()?));
        let (ids, transactions): (Vec<_>, Vec<Transaction>) =
            transactions.iter().filter_map(decode_transaction).unzip();

        let mut ledger = self.ledger.write().await;
        let results = ledger.apply_block_with_rules(rules, timestamp, &transactions, &*self.inputs.executor);
        let ledger = ledger.downgrade();
        let mut mempool = self.mempool.lock();
        // Reversed, so that a transaction that the block repeats keeps its first result.
        let results: BTreeMap<_, _> = ids.into_iter().zip(results).rev().collect();
        mempool.resolve_entries(height, results, |transaction| ledger.recheck_transaction(transaction));
        if mempool.has_large_entry() {
            self.broadcast_gossip(&Gossip::Backlog);
        }
        drop(mempool);
        self.metrics.count_block(transactions.len(), payload.len());
        if self.committee.get_status().is_voting {
            let _ = self.checkpoints.try_send(Checkpoint::new(&ledger));
        }
    }

    async fn encode_state(&self) -> Option<Vec<u8>> {
        Some(self.ledger.read().await.encode_snapshot())
    }

    async fn restore_state(&self, _: u64, state: &[u8]) -> io::Result<()> {
        *self.ledger.write().await = Ledger::decode_snapshot(&self.inputs.genesis, state).map_err(io::Error::other)?;
        Ok(())
    }

    fn handle_message(&self, message: Bytes) {
        // One byte is the variant's tag.
        match (message.len() <= MAX_SMALL_LENGTH + 1).then(|| borsh::from_slice(&message)) {
            Some(Ok(Gossip::Transaction(transaction))) => drop(self.forwarded_transactions.try_send(transaction)),
            Some(Ok(Gossip::Backlog)) => {
                *self.last_backlog_at.lock() = Some(Instant::now());
                self.work_arrived.notify_one();
            }
            Some(Err(_)) | None => tracing::debug!(length = message.len(), "ignoring a malformed gossip message"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_timestamps_from_the_parent_up_to_the_clock_lead() {
        let is_valid = |timestamp, now, grace_ms| {
            is_timestamp_valid(Timestamp(timestamp), Timestamp(10_000), Timestamp(now), Duration::from_millis(grace_ms))
        };
        assert!(!is_valid(9_999, 20_000, 60_000));
        assert!(is_valid(25_000, 20_000, 60_000) && !is_valid(25_001, 20_000, 60_000));
        assert!(is_valid(20_080, 20_000, 80) && !is_valid(20_081, 20_000, 80));
        assert!(is_valid(10_000, 0, 80) && !is_valid(10_001, 0, 80));
    }
}
