//! Registered relays: their bonds, reachability votes, salts, classes and guard halves.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::directory::{
    Directory, GuardHalf, NodeDescriptor, OperatorClass, RelayEntry, RelayIndex, RelaySalt, assign_operator,
};
use gullwing_protocol::genesis::{Genesis, GroupSignature, Parameters};
use gullwing_protocol::placement::derive_salt;
use gullwing_protocol::signature::{AccountId, NodeId};
use gullwing_protocol::time::Timestamp;

use super::beacon::BeaconRounds;
use crate::report::{ClaimReport, RelayCredit, RelayState};

/// The number of settled claims that a relay's report keeps, of about 70 bytes each.
const SETTLED_CLAIM_HISTORY_LENGTH: usize = 16;
/// A relay with this many activity changes in the directory's history stays inactive for an epoch divided by
/// [`DAMPING_DIVISOR`] after each departure. Otherwise one flapping relay could enlarge every client's downloads
/// without bound. At 5% departures an hour, a relay has about 60 changes.
const DAMPED_CHANGE_COUNT: usize = 128;
const DAMPING_DIVISOR: u32 = 8;

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum SaltState {
    AwaitingProbe,
    AwaitingBeacon(u64),
    Drawn(RelaySalt),
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Registration {
    pub node: NodeDescriptor,
    pub operator: AccountId,
    /// Assigned when the relay is first listed.
    pub index: Option<RelayIndex>,
    salt: SaltState,
    /// The committee indexes of the validators that reach the relay.
    pub reachable_votes: BTreeSet<u16>,
    pub retired_at: Option<Timestamp>,
    pub settled_credit: u64,
    pub settled_claims: VecDeque<ClaimReport>,
}

impl Registration {
    pub(crate) fn new(node: NodeDescriptor, operator: AccountId) -> Self {
        Self {
            node,
            operator,
            index: None,
            salt: SaltState::AwaitingProbe,
            reachable_votes: BTreeSet::new(),
            retired_at: None,
            settled_credit: 0,
            settled_claims: VecDeque::new(),
        }
    }

    /// Returns the salt if the relay belongs in the draw. More than `fault_count` votes include an honest one, and
    /// the votes of the faulty validators alone cannot keep a silent relay active.
    fn get_active_salt(&self, fault_count: usize) -> Option<RelaySalt> {
        match self.salt {
            SaltState::Drawn(salt) if self.retired_at.is_none() && self.reachable_votes.len() > fault_count => {
                Some(salt)
            }
            _ => None,
        }
    }

    fn get_entry<'a>(&self, directory: &'a Directory) -> Option<&'a RelayEntry> {
        directory.get_relay(self.index?)
    }

    pub(crate) fn get_state(&self, directory: &Directory) -> RelayState {
        match (self.retired_at, self.index) {
            (Some(_), _) => RelayState::Retired,
            (None, None) => RelayState::Probing,
            _ if self.get_entry(directory).is_some_and(RelayEntry::is_active) => RelayState::Active,
            _ => RelayState::Inactive,
        }
    }

    pub(crate) fn report_credit(&self) -> RelayCredit {
        RelayCredit { operator: self.operator, settled_credit: self.settled_credit, retired_at: self.retired_at }
    }

    pub(crate) fn import_credit(&mut self, credit: &RelayCredit) {
        self.settled_credit = self.settled_credit.max(credit.settled_credit);
        self.retired_at = credit.retired_at.or(self.retired_at);
    }

    pub(crate) fn record_settled_claim(&mut self, claim: ClaimReport, credit: u64) {
        self.settled_credit = self.settled_credit.saturating_add(credit);
        if self.settled_claims.len() == SETTLED_CLAIM_HISTORY_LENGTH {
            self.settled_claims.pop_front();
        }
        self.settled_claims.push_back(claim);
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Registry {
    /// Each holds one bond.
    pub relays: BTreeMap<NodeId, Registration>,
    /// Relays whose bonds were returned. Without this, anyone could replay a registration.
    pub removed_ids: BTreeSet<NodeId>,
    /// An operator keeps its class and half for good.
    pub assignments: BTreeMap<AccountId, (OperatorClass, GuardHalf)>,
    next_index: u32,
    fault_count: usize,
}

impl Registry {
    pub(crate) fn new(genesis: &Genesis, fault_count: usize) -> Self {
        let entries = &genesis.directory.relays;
        let build_registration = |entry: &RelayEntry| Registration {
            index: Some(entry.index),
            salt: SaltState::Drawn(entry.salt),
            reachable_votes: (0..).take(genesis.validators.len().max(1)).collect(),
            ..Registration::new(entry.node.clone(), entry.operator)
        };
        Self {
            relays: entries.iter().map(|entry| (entry.node.id, build_registration(entry))).collect(),
            removed_ids: BTreeSet::new(),
            assignments: entries.iter().map(|entry| (entry.operator, (entry.class, entry.guard_half))).collect(),
            next_index: entries.last().map_or(0, |entry| entry.index.0 + 1),
            fault_count,
        }
    }

    /// Adopts the `entries` of a later directory. The caller has withdrawn the bond of each unregistered relay.
    pub(crate) fn import_entries(&mut self, entries: &[RelayEntry], validator_count: usize) {
        self.relays.values_mut().for_each(|relay| relay.reachable_votes.clear());
        for entry in entries {
            let unlisted = Registration::new(entry.node.clone(), entry.operator);
            let relay = self.relays.entry(entry.node.id).or_insert(unlisted);
            (relay.node, relay.index, relay.salt) =
                (entry.node.clone(), Some(entry.index), SaltState::Drawn(entry.salt));
            if entry.is_active() {
                relay.reachable_votes = (0..).take(validator_count).collect();
            }
            if entry.has_handed_over() {
                relay.retired_at = relay.retired_at.or(entry.activity_changes.last().copied());
            }
            self.assignments.insert(entry.operator, (entry.class, entry.guard_half));
            self.next_index = self.next_index.max(entry.index.0 + 1);
        }
    }

    /// Removes the relays that have not retired and have no entry in `directory`, and so neither a placement nor an
    /// unsettled receipt. Their ids can register again. Returns each bond's owner.
    pub(crate) fn remove_unlisted_relays(&mut self, directory: &Directory) -> Vec<AccountId> {
        let is_unlisted =
            |_: &NodeId, relay: &mut Registration| relay.retired_at.is_none() && relay.get_entry(directory).is_none();
        self.relays.extract_if(.., is_unlisted).map(|(_, relay)| relay.operator).collect()
    }

    pub(crate) fn is_id_used(&self, id: &NodeId) -> bool {
        self.relays.contains_key(id) || self.removed_ids.contains(id)
    }

    pub(crate) fn record_attestations(
        &mut self,
        validator_index: u16,
        changes: &[(NodeId, bool)],
        beacon: &mut BeaconRounds,
    ) {
        for (id, is_reachable) in changes {
            let Some(relay) = self.relays.get_mut(id).filter(|relay| relay.retired_at.is_none()) else { continue };
            match is_reachable {
                true => relay.reachable_votes.insert(validator_index),
                false => relay.reachable_votes.remove(&validator_index),
            };
            if relay.salt == SaltState::AwaitingProbe && relay.reachable_votes.len() > self.fault_count {
                relay.salt = SaltState::AwaitingBeacon(beacon.request_round());
            }
        }
    }

    /// Moves each vote to its validator's new index. `former_indexes` has `None` for a new validator, which starts with
    /// the committee's verdict, so that no relay becomes inactive before that validator has probed it.
    pub(crate) fn renumber_votes(&mut self, former_indexes: &[Option<u16>], fault_count: usize) {
        for votes in self.relays.values_mut().map(|relay| &mut relay.reachable_votes) {
            let has_vote = |former_index: Option<u16>| {
                former_index.map_or(votes.len() > self.fault_count, |index| votes.contains(&index))
            };
            *votes =
                (0..).zip(former_indexes).filter(|(_, former)| has_vote(**former)).map(|(index, _)| index).collect();
        }
        self.fault_count = fault_count;
    }

    pub(crate) fn draw_salts(&mut self, round: u64, beacon: &GroupSignature) {
        for relay in self.relays.values_mut().filter(|relay| relay.salt == SaltState::AwaitingBeacon(round)) {
            relay.salt = SaltState::Drawn(derive_salt(&beacon.0, &relay.node.id));
        }
    }

    /// Returns whether [`Self::update_directory`] would change `directory` at the time `now`.
    pub(crate) fn has_unpublished_change(
        &self,
        directory: &Directory,
        now: Timestamp,
        parameters: &Parameters,
    ) -> bool {
        self.relays.values().any(|relay| {
            let is_reachable = relay.get_active_salt(self.fault_count).is_some();
            relay.get_entry(directory).map_or(is_reachable, |entry| {
                entry.node != relay.node || should_change_activity(entry, is_reachable, now, parameters)
            })
        })
    }

    /// Brings the relay entries of the next `directory` up to date.
    pub(crate) fn update_directory(&mut self, directory: &mut Directory, parameters: &Parameters) {
        let Directory { relays: entries, timestamp, .. } = directory;
        for relay in self.relays.values_mut() {
            let active_salt = relay.get_active_salt(self.fault_count);
            let index = relay.index.unwrap_or(RelayIndex(self.next_index));
            match (entries.binary_search_by_key(&index, |entry| entry.index), active_salt) {
                (Ok(position), _) => {
                    update_entry(&mut entries[position], &relay.node, active_salt.is_some(), *timestamp, parameters)
                }
                (Err(position), Some(salt)) => {
                    self.next_index += u32::from(relay.index.replace(index).is_none());
                    let (class, guard_half) = *self
                        .assignments
                        .entry(relay.operator)
                        .or_insert_with(|| assign_operator(entries, parameters.receive_class_weight));
                    let entry = RelayEntry {
                        index,
                        node: relay.node.clone(),
                        operator: relay.operator,
                        class,
                        guard_half,
                        salt,
                        updated_at: *timestamp,
                        activity_changes: vec![*timestamp],
                    };
                    entries.insert(position, entry);
                }
                (Err(_), None) => {}
            }
        }
    }

    /// Removes the relays that retired before the history of `directory`, and so can have no unsettled receipt.
    /// The delay also makes it costly to register repeatedly for a chosen salt. The caller returns their bonds.
    pub(crate) fn remove_retired_relays(&mut self, directory: &Directory) -> BTreeMap<NodeId, RelayCredit> {
        let is_removable = |_: &NodeId, relay: &mut Registration| {
            relay.retired_at.is_some_and(|time| time < directory.history_start) && relay.get_entry(directory).is_none()
        };
        let removed: BTreeMap<_, _> =
            self.relays.extract_if(.., is_removable).map(|(id, relay)| (id, relay.report_credit())).collect();
        self.removed_ids.extend(removed.keys());
        removed
    }
}

fn update_entry(
    entry: &mut RelayEntry,
    node: &NodeDescriptor,
    is_reachable: bool,
    timestamp: Timestamp,
    parameters: &Parameters,
) {
    if entry.node != *node {
        entry.node = node.clone();
        entry.updated_at = timestamp;
    }
    if should_change_activity(entry, is_reachable, timestamp, parameters) {
        entry.activity_changes.push(timestamp);
    }
}

fn should_change_activity(entry: &RelayEntry, is_reachable: bool, now: Timestamp, parameters: &Parameters) -> bool {
    let damping_start = now - parameters.calendar.epoch_duration() / DAMPING_DIVISOR;
    let is_damped =
        entry.activity_changes.len() >= DAMPED_CHANGE_COUNT && entry.activity_changes.last() > Some(&damping_start);
    if entry.is_active() { !is_reachable } else { is_reachable && !is_damped }
}
