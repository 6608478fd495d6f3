//! Valid transactions that no finalized block has included yet.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use gullwing_ledger::Rejection;
use gullwing_ledger::transaction::{Action, Transaction};
use gullwing_protocol::hash::{compute_hash, encode_value};
use tokio::sync::SetOnce;

/// Transactions up to this length are forwarded. Only audit responses and some of the validators' own are longer.
pub(crate) const MAX_SMALL_LENGTH: usize = 16 << 10;
/// An entry's cost is its encoded length plus this, which is a block's length divided by its most transactions. Memory
/// is about twice the cost.
const ENTRY_OVERHEAD: usize = 2 << 10;
/// One signer's entries cost at most a class's capacity divided by this.
const SIGNER_DIVISOR: usize = 8;
/// A signer without an entry in a class is admitted up to this multiple of the class's capacity.
const FIRST_ENTRY_FACTOR: usize = 3;

/// Transactions that share a capacity and an equal part of each block. A flood delays only its own class.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Class {
    Beacon,
    Committee,
    Audit,
    Claim,
    Revocation,
    /// What relays, operators and issuers can repeat without limit.
    Registry,
}

impl Class {
    fn from_action(action: &Action) -> Self {
        match action {
            Action::Beacon { .. } => Self::Beacon,
            Action::Attest { .. } | Action::Vote(_) | Action::Reshare { .. } => Self::Committee,
            Action::Audit(_) => Self::Audit,
            Action::Claim { .. } => Self::Claim,
            Action::PayRevocation(_) => Self::Revocation,
            Action::RegisterRelay { .. }
            | Action::RegisterAfterRestart { .. }
            | Action::UpdateNode { .. }
            | Action::RetireRelay { .. }
            | Action::CompleteHandOver
            | Action::ReportStrandedFragments { .. }
            | Action::FundKey { .. }
            | Action::Transfer(_)
            | Action::Checkpoint { .. } => Self::Registry,
        }
    }

    /// Every entry is checked again after each block, which for a registration visits every relay.
    fn get_capacity(self) -> usize {
        match self {
            Self::Audit => 64 << 20,
            Self::Committee | Self::Claim => 16 << 20,
            Self::Beacon | Self::Revocation | Self::Registry => 1 << 20,
        }
    }
}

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

    fn get_source(&self) -> (Class, [u8; 32]) {
        (Class::from_action(&self.transaction.action), self.transaction.signer)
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
    signer_costs: BTreeMap<(Class, [u8; 32]), usize>,
    class_costs: BTreeMap<Class, usize>,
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
        if let Some(entry) = self.find_equivalent(&candidate) {
            return Some(Arc::clone(&entry.outcome));
        }
        let (source @ (class, _), cost) = (candidate.get_source(), candidate.get_cost());
        let signer_cost = self.signer_costs.get(&source).unwrap_or(&0) + cost;
        let class_cost = self.class_costs.get(&class).unwrap_or(&0) + cost;
        let max_class_cost = class.get_capacity() * if signer_cost == cost { FIRST_ENTRY_FACTOR } else { 1 };
        if signer_cost > class.get_capacity() / SIGNER_DIVISOR || class_cost > max_class_cost {
            return None;
        }
        self.signer_costs.insert(source, signer_cost);
        self.class_costs.insert(class, class_cost);
        self.arrival_count += 1;
        let outcome = PendingOutcome::default();
        self.entries.insert(
            candidate.id,
            Entry { candidate, arrival_index: self.arrival_count, outcome: Arc::clone(&outcome) },
        );
        Some(outcome)
    }

    /// Anyone can sign a round's beacon, or a token's payment, with any number of keys. So each has one entry.
    fn find_equivalent(&self, candidate: &Candidate) -> Option<&Entry> {
        match &candidate.transaction.action {
            beacon @ Action::Beacon { .. } => {
                self.entries.values().find(|entry| entry.candidate.transaction.action == *beacon)
            }
            Action::PayRevocation(payment) => self.entries.values().find(
                |entry| matches!(&entry.candidate.transaction.action, Action::PayRevocation(other) if other.token.one_time_key == payment.token.one_time_key),
            ),
            _ => self.entries.get(&candidate.id),
        }
    }

    /// Returns the encoded transactions that are not `excluded`. The classes alternate by cost, and within a class the
    /// signers alternate, oldest entry first.
    pub(crate) fn list_by_priority(&self, excluded: &BTreeSet<EntryId>) -> Vec<Bytes> {
        let mut entries: Vec<_> =
            self.entries.values().filter(|entry| !excluded.contains(&entry.candidate.id)).collect();
        entries.sort_unstable_by_key(|entry| entry.arrival_index);
        let candidates = interleave_queues(entries.iter().map(|entry| &entry.candidate), Candidate::get_source, |_| 1);
        let candidates = interleave_queues(candidates, |candidate| candidate.get_source().0, Candidate::get_cost);
        candidates.map(|candidate| candidate.bytes.clone()).collect()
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
            let source @ (class, _) = candidate.get_source();
            self.class_costs.entry(class).and_modify(|cost| *cost -= candidate.get_cost());
            self.signer_costs.entry(source).and_modify(|cost| *cost -= candidate.get_cost());
            false
        });
        self.signer_costs.retain(|_, cost| *cost > 0);
    }
}

/// Stably sorts `candidates` by the total weight of the earlier ones of the same queue.
fn interleave_queues<'a, Q: Ord>(
    candidates: impl Iterator<Item = &'a Candidate>,
    get_queue: impl Fn(&Candidate) -> Q,
    get_weight: impl Fn(&Candidate) -> usize,
) -> impl Iterator<Item = &'a Candidate> {
    let mut totals = BTreeMap::<_, usize>::new();
    let assign_start = |candidate| {
        let total = totals.entry(get_queue(candidate)).or_default();
        (std::mem::replace(total, *total + get_weight(candidate)), candidate)
    };
    let mut candidates: Vec<_> = candidates.map(assign_start).collect();
    candidates.sort_by_key(|(start, _)| *start);
    candidates.into_iter().map(|(_, candidate)| candidate)
}

#[cfg(test)]
mod tests {
    use gullwing_consensus::MAX_PAYLOAD_LENGTH;
    use gullwing_protocol::genesis::GroupSignature;
    use gullwing_protocol::signature::{NodeId, Signature};

    use super::*;

    const AUDIT_TRANSACTION: &[u8] = include_bytes!("../../gullwing-ledger/tests/fixtures/audit-transaction-v1.bin");

    fn wrap_action(signer: u32, action: Action) -> Candidate {
        Candidate::new(Transaction {
            signer: compute_hash("test/signer", &signer),
            action,
            signature: Signature([0; 64]),
        })
    }

    fn build_candidate(signer: u32, sequence: u64, change_count: usize) -> Candidate {
        wrap_action(signer, Action::Attest { sequence, changes: vec![(NodeId([0; 32]), true); change_count] })
    }

    fn build_audit(part_index: u32) -> Action {
        let mut action = borsh::from_slice::<Transaction>(AUDIT_TRANSACTION).unwrap().action;
        let Action::Audit(response) = &mut action else { panic!("the fixture is an audit response") };
        response.part_index = part_index;
        action
    }

    fn build_beacon(round: u64) -> Action {
        Action::Beacon { round, signature: GroupSignature([0; 48]) }
    }

    /// Inserts the actions of each of `signers` until one is refused, and returns the number of entries.
    fn flood_mempool(
        mempool: &mut Mempool,
        signers: std::ops::Range<u32>,
        build_action: impl Fn(u32) -> Action,
    ) -> usize {
        for signer in signers {
            (0..).map_while(|index| mempool.insert_candidate(wrap_action(signer, build_action(index)))).count();
        }
        mempool.len()
    }

    #[test]
    fn puts_an_audit_response_an_attestation_and_a_beacon_in_the_next_block_during_a_flood_of_every_class() {
        let mut mempool = Mempool::default();
        let build_retirement = |index| Action::RetireRelay { relay: NodeId(compute_hash("test/relay", &index)) };
        flood_mempool(&mut mempool, 1..2_000, build_retirement);
        flood_mempool(&mut mempool, 1..17, build_audit);
        flood_mempool(&mut mempool, 1..2, |index| build_candidate(0, index.into(), 31_000).transaction.action);
        (1..5_000).for_each(|signer| drop(mempool.insert_candidate(wrap_action(signer, build_beacon(0)))));

        let candidates =
            [wrap_action(0, build_audit(0)), build_candidate(0, 0, 3_000), wrap_action(0, build_beacon(1))];
        let expected = candidates.each_ref().map(|candidate| candidate.bytes.clone());
        assert!(candidates.into_iter().all(|candidate| mempool.insert_candidate(candidate).is_some()));
        let (mut block, mut cost) = (mempool.list_by_priority(&BTreeSet::new()), 0);
        block.retain(|bytes| {
            cost += bytes.len() + ENTRY_OVERHEAD;
            cost <= MAX_PAYLOAD_LENGTH
        });
        assert_eq!(expected.map(|bytes| block.contains(&bytes)), [true; 3]);
    }

    #[test]
    fn limits_each_signer_and_each_class_and_frees_the_cost_of_resolved_entries() {
        let mut mempool = Mempool::default();
        // Each is slightly under 1 MiB.
        let build_action = |index: u32| build_candidate(0, index.into(), 31_700).transaction.action;
        for _ in 0..2 {
            assert_eq!(flood_mempool(&mut mempool, 0..1, build_action), 2);
            assert_eq!(flood_mempool(&mut mempool, 1..50, build_action), 48);
            mempool.resolve_entries(1, BTreeMap::new(), |_| Err(Rejection::WrongPhase));
        }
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
