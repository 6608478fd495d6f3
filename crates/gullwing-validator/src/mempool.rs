//! Valid transactions that no finalized block has included yet.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use gullwing_ledger::Rejection;
use gullwing_ledger::transaction::Transaction;
use gullwing_protocol::hash::{compute_hash, encode_value};
use tokio::sync::SetOnce;

/// Transactions up to this length are forwarded, proposed first, and may use `SMALL_RESERVE`. Only audit responses
/// and attestations of many relays are longer.
pub(crate) const MAX_SMALL_LENGTH: usize = 16 << 10;
/// The limits are in cost units: the encoded length plus `ENTRY_OVERHEAD`. Memory is about twice the cost.
const MAX_TOTAL_COST: usize = 64 << 20;
const SMALL_RESERVE: usize = 16 << 20;
const MAX_SIGNER_COST: usize = 8 << 20;
const ENTRY_OVERHEAD: usize = 2 << 10;

/// The most small transactions of one signer that are proposed first. Without a limit, one relay or validator could
/// fill every block until the audit window closes, and so fail the honest claims.
const MAX_SIGNER_PRIORITY_COUNT: usize = 8;

/// The hash of an encoded transaction.
pub(crate) type EntryId = [u8; 32];

pub(crate) fn compute_entry_id(encoded_transaction: &[u8]) -> EntryId {
    compute_hash("gullwing/v1/mempool-entry", encoded_transaction)
}

/// A transaction's result, and the height that determined it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Outcome {
    pub(crate) height: u64,
    pub(crate) result: Result<(), Rejection>,
}

pub(crate) type PendingOutcome = Arc<SetOnce<Outcome>>;

/// A transaction with its encoding.
pub(crate) struct Candidate {
    pub(crate) transaction: Transaction,
    bytes: Bytes,
    id: EntryId,
}

impl Candidate {
    pub(crate) fn new(transaction: Transaction) -> Self {
        let bytes = Bytes::from(encode_value(&transaction));
        Self { transaction, id: compute_entry_id(&bytes), bytes }
    }

    pub(crate) fn is_small(&self) -> bool {
        self.bytes.len() <= MAX_SMALL_LENGTH
    }

    fn get_cost(&self) -> usize {
        self.bytes.len() + ENTRY_OVERHEAD
    }
}

struct Entry {
    candidate: Candidate,
    arrival_index: u64,
    outcome: PendingOutcome,
}

#[derive(Default)]
pub(crate) struct Mempool {
    entries: BTreeMap<EntryId, Entry>,
    signer_costs: BTreeMap<[u8; 32], usize>,
    total_cost: usize,
    arrival_count: u64,
}

impl Mempool {
    pub(crate) fn len(&self) -> usize {
        self.entries.len()
    }

    pub(crate) fn has_large_entry(&self) -> bool {
        self.entries.values().any(|entry| !entry.candidate.is_small())
    }

    pub(crate) fn has_entry_outside(&self, excluded: &BTreeSet<EntryId>) -> bool {
        self.entries.keys().any(|id| !excluded.contains(id))
    }

    /// Returns the eventual outcome of `candidate`, or `None` if it is new and exceeds a limit.
    pub(crate) fn insert_candidate(&mut self, candidate: Candidate) -> Option<PendingOutcome> {
        if let Some(entry) = self.entries.get(&candidate.id) {
            return Some(Arc::clone(&entry.outcome));
        }
        let (signer, cost) = (candidate.transaction.signer, candidate.get_cost());
        let signer_cost = self.signer_costs.get(&signer).unwrap_or(&0) + cost;
        let max_total_cost = MAX_TOTAL_COST + if candidate.is_small() { SMALL_RESERVE } else { 0 };
        if signer_cost > MAX_SIGNER_COST || self.total_cost + cost > max_total_cost {
            return None;
        }
        self.signer_costs.insert(signer, signer_cost);
        self.total_cost += cost;
        self.arrival_count += 1;
        let outcome = PendingOutcome::default();
        self.entries.insert(
            candidate.id,
            Entry { candidate, arrival_index: self.arrival_count, outcome: Arc::clone(&outcome) },
        );
        Some(outcome)
    }

    /// Returns the encoded transactions that are not `excluded`: each signer's oldest small ones, then the rest, both
    /// oldest first.
    pub(crate) fn list_by_priority(&self, excluded: &BTreeSet<EntryId>) -> Vec<Bytes> {
        let mut entries: Vec<_> =
            self.entries.values().filter(|entry| !excluded.contains(&entry.candidate.id)).collect();
        entries.sort_unstable_by_key(|entry| entry.arrival_index);
        let mut small_counts = BTreeMap::<_, usize>::new();
        let (priority_entries, other_entries): (Vec<_>, Vec<_>) = entries.into_iter().partition(|entry| {
            let small_count = small_counts.entry(entry.candidate.transaction.signer).or_default();
            *small_count += usize::from(entry.candidate.is_small());
            entry.candidate.is_small() && *small_count <= MAX_SIGNER_PRIORITY_COUNT
        });
        priority_entries.into_iter().chain(other_entries).map(|entry| entry.candidate.bytes.clone()).collect()
    }

    /// Removes the entries that the block at `height` decided with `results`, and those that now fail `recheck`.
    pub(crate) fn resolve_entries(
        &mut self,
        height: u64,
        mut results: BTreeMap<EntryId, Result<(), Rejection>>,
        recheck: impl Fn(&Transaction) -> Result<(), Rejection>,
    ) {
        self.entries.retain(|id, Entry { candidate, outcome, .. }| {
            let result = results.remove(id).or_else(|| recheck(&candidate.transaction).err().map(Err));
            let Some(result) = result else { return true };
            outcome.set(Outcome { height, result }).expect("an entry is removed when its outcome is set");
            self.total_cost -= candidate.get_cost();
            self.signer_costs.entry(candidate.transaction.signer).and_modify(|cost| *cost -= candidate.get_cost());
            false
        });
        self.signer_costs.retain(|_, cost| *cost > 0);
    }
}

#[cfg(test)]
mod tests {
    use gullwing_ledger::transaction::Action;
    use gullwing_protocol::signature::{NodeId, Signature};

    use super::*;

    /// Makes a transaction of slightly under 1 MiB.
    const LARGE_CHANGE_COUNT: usize = 31_700;

    fn build_candidate(signer: u8, sequence: u64, change_count: usize) -> Candidate {
        let action = Action::Attest { sequence, changes: vec![(NodeId([0; 32]), true); change_count] };
        Candidate::new(Transaction { signer: [signer; 32], action, signature: Signature([0; 64]) })
    }

    fn fill_mempool(mempool: &mut Mempool, signer: u8) -> usize {
        let candidates = (0..).map(|sequence| build_candidate(signer, sequence, LARGE_CHANGE_COUNT));
        candidates.map_while(|candidate| mempool.insert_candidate(candidate)).count()
    }

    #[test]
    fn limits_each_signer_and_the_total_but_admits_and_prefers_small_transactions() {
        let mut mempool = Mempool::default();
        let admitted_counts: Vec<_> = (0..9).map(|signer| fill_mempool(&mut mempool, signer)).collect();
        assert_eq!(admitted_counts, [8, 8, 8, 8, 8, 8, 8, 8, 0]);
        mempool.insert_candidate(build_candidate(9, 0, 1)).unwrap();
        assert_eq!(mempool.list_by_priority(&BTreeSet::new())[0], build_candidate(9, 0, 1).bytes);

        mempool.resolve_entries(1, BTreeMap::new(), |_| Err(Rejection::WrongPhase));
        assert_eq!(fill_mempool(&mut mempool, 0), 8);
    }

    #[test]
    fn small_transactions_of_one_signer_cannot_keep_a_large_one_out_of_a_block() {
        let mut mempool = Mempool::default();
        let large_candidate = build_candidate(0, 0, LARGE_CHANGE_COUNT);
        let large_bytes = large_candidate.bytes.clone();
        mempool.insert_candidate(large_candidate).unwrap();
        for sequence in 0..3000 {
            mempool.insert_candidate(build_candidate(1, sequence, 1)).unwrap();
        }
        let index = mempool.list_by_priority(&BTreeSet::new()).iter().position(|bytes| *bytes == large_bytes).unwrap();
        assert!(index * MAX_SMALL_LENGTH < gullwing_consensus::MAX_PAYLOAD_LENGTH / 16, "index={index}");
    }

    #[test]
    fn reports_the_outcome_to_every_submitter_of_a_transaction() {
        let mut mempool = Mempool::default();
        let [first, repeated, other] =
            [0, 0, 1].map(|sequence| mempool.insert_candidate(build_candidate(0, sequence, 1)).unwrap());
        mempool.resolve_entries(7, BTreeMap::from([(build_candidate(0, 0, 1).id, Ok(()))]), |_| Ok(()));
        let expected = Outcome { height: 7, result: Ok(()) };
        assert_eq!([first.get(), repeated.get(), other.get()], [Some(&expected), Some(&expected), None]);
        assert_eq!(mempool.len(), 1);
    }
}
