//! Who the validators are, and the resharing that ends their term.
//!
//! The ledger orders the dealers' logs without verifying them. Each player derives its share from them, and the term
//! ends once every player has confirmed a share of the same polynomial.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::define_bytes_type;
use gullwing_protocol::directory::validate_address;
use gullwing_protocol::genesis::{Genesis, ValidatorEntry, count_tolerated_faults};
use gullwing_protocol::signature::NodeId;
use gullwing_protocol::time::Timestamp;
use serde::Serialize;

use crate::rejection::{Rejection, require_condition};

/// The most validators that a change may result in.
pub const MAX_VALIDATOR_COUNT: usize = 64;
/// The most additions and removals in one [`CommitteeChange`]. It bounds the size of an open proposal.
pub const MAX_CHANGED_VALIDATOR_COUNT: usize = 8;
/// The least time between two rounds that one validator starts, since each completed round pauses the ledger briefly.
pub const MIN_START_INTERVAL: Duration = Duration::from_secs(60);
/// A log has at most 200 bytes for each dealer and each player, and 200 more.
const MAX_LOG_LENGTH_PER_PARTICIPANT: usize = 512;

define_bytes_type!(
    /// The hash of a public polynomial and its shareholders.
    public SharingId, 32
);

/// A difference between two committees.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct CommitteeChange {
    /// The validators that leave.
    pub removed: BTreeSet<NodeId>,
    /// The validators that join, and members with new addresses.
    pub added: Vec<ValidatorEntry>,
}

/// A validator's contribution to a resharing.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ResharingStep {
    /// A player starts a new round, which replaces any round in progress.
    Start,
    /// A dealer publishes its log.
    Log(Vec<u8>),
    /// A player has durably stored its share of this sharing.
    Confirm(SharingId),
}

/// A round in progress.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Resharing {
    /// When the first round of this term started.
    pub pending_since: Timestamp,
    /// When this round started.
    pub started_at: Timestamp,
    /// The next committee, in id order.
    pub players: Vec<ValidatorEntry>,
    /// At most one per member, in the order of the chain.
    pub logs: Vec<(NodeId, Vec<u8>)>,
    /// At most one per player.
    pub confirmations: BTreeMap<NodeId, SharingId>,
}

/// The committee of one term.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Membership {
    /// The number of completed resharings.
    pub term: u64,
    /// When the term started.
    pub started_at: Timestamp,
    /// The validators, in id order.
    pub members: Vec<ValidatorEntry>,
    /// The sharing of this term, or `None` for the founders' own.
    pub sharing_id: Option<SharingId>,
    /// The number of decided changes. It is the nonce of the next, so that votes on an outdated committee lapse.
    pub change_count: u64,
    /// The number that each [`ResharingStep`] must name. It increases whenever a round starts or completes.
    pub round: u64,
    /// The round in progress.
    pub resharing: Option<Resharing>,
    last_start_times: BTreeMap<NodeId, Timestamp>,
}

fn contains_validator(validators: &[ValidatorEntry], id: &NodeId) -> bool {
    validators.iter().any(|validator| validator.id == *id)
}

impl Membership {
    /// Returns the founding committee.
    pub fn new(genesis: &Genesis) -> Self {
        let mut members = genesis.validators.clone();
        members.sort_by_key(|member| member.id);
        Self {
            term: 0,
            started_at: genesis.directory.timestamp,
            members,
            sharing_id: None,
            change_count: 0,
            round: 0,
            resharing: None,
            last_start_times: BTreeMap::new(),
        }
    }

    /// Returns the committee after every decided change.
    pub fn get_players(&self) -> &[ValidatorEntry] {
        self.resharing.as_ref().map_or(&self.members, |resharing| &resharing.players)
    }

    /// Returns whether `id` is a validator in this term.
    pub fn is_member(&self, id: &NodeId) -> bool {
        contains_validator(&self.members, id)
    }

    /// Returns whether `id` is one of [`Self::get_players`].
    pub fn is_player(&self, id: &NodeId) -> bool {
        contains_validator(self.get_players(), id)
    }

    /// Returns the number of equal votes that decide a proposal.
    pub fn count_quorum(&self) -> usize {
        self.members.len() - count_tolerated_faults(self.members.len())
    }

    /// Returns the players after `change`, or the reason that it cannot be proposed.
    pub fn compute_players(&self, change: &CommitteeChange) -> Result<Vec<ValidatorEntry>, Rejection> {
        let require = |condition, reason: String| require_condition(condition, Rejection::InvalidCommittee(reason));
        let changed_count = change.removed.len() + change.added.len();
        require(
            changed_count <= MAX_CHANGED_VALIDATOR_COUNT,
            format!("it adds and removes {changed_count} validators, expected at most {MAX_CHANGED_VALIDATOR_COUNT}"),
        )?;
        let mut players: BTreeMap<_, _> = self.get_players().iter().map(|player| (player.id, player.clone())).collect();
        players.retain(|id, _| !change.removed.contains(id));
        for entry in &change.added {
            for address in [&entry.address, &entry.consensus_address] {
                validate_address(address).map_err(|error| Rejection::InvalidAddress(error.to_string()))?;
            }
            require(!change.removed.contains(&entry.id), format!("it both adds and removes validator {}", entry.id))?;
            players.insert(entry.id, entry.clone());
        }
        let players: Vec<_> = players.into_values().collect();
        require_condition(players != self.get_players(), Rejection::AlreadyApplied)?;
        for id in &change.removed {
            require(self.is_player(id), format!("{id} is not a validator"))?;
        }
        require(
            players.len() <= MAX_VALIDATOR_COUNT.max(self.members.len()),
            format!("it results in {} validators, expected at most {MAX_VALIDATOR_COUNT}", players.len()),
        )?;
        // An honest member must stay, to tell the nodes that know only this committee about the next.
        let retained_count = players.iter().filter(|player| self.members.contains(player)).count();
        let fault_count = count_tolerated_faults(self.members.len());
        require(
            retained_count > fault_count,
            format!("it leaves {retained_count} current validators unchanged, expected more than {fault_count}"),
        )?;
        Ok(players)
    }

    /// Starts a round with the players after a `change` that passed [`Self::compute_players`].
    pub(crate) fn apply_change(&mut self, change: &CommitteeChange, now: Timestamp) {
        self.start_round(self.compute_players(change).expect("the change passed its check"), now);
        self.change_count += 1;
    }

    /// Starts a term whose `members` have shares of a new group key. Returns the former members.
    pub(crate) fn replace_members(
        &mut self,
        mut members: Vec<ValidatorEntry>,
        sharing_id: SharingId,
        now: Timestamp,
    ) -> Vec<ValidatorEntry> {
        members.sort_by_key(|member| member.id);
        (self.term, self.round, self.change_count) = (self.term + 1, self.round + 1, self.change_count + 1);
        (self.started_at, self.sharing_id, self.resharing) = (now, Some(sharing_id), None);
        std::mem::replace(&mut self.members, members)
    }

    /// Continues with the round number `now`.
    pub(crate) fn skip_rounds(&mut self, now: Timestamp) {
        self.round = self.round.max(now.0);
        if self.resharing.is_some() {
            self.start_round(self.get_players().to_vec(), now);
        }
    }

    fn start_round(&mut self, players: Vec<ValidatorEntry>, now: Timestamp) {
        let pending_since = self.resharing.as_ref().map_or(now, |resharing| resharing.pending_since);
        self.round += 1;
        self.resharing = Some(Resharing {
            pending_since,
            started_at: now,
            players,
            logs: Vec::new(),
            confirmations: BTreeMap::new(),
        });
    }

    /// Returns whether `signer` may take `step` in `round` at the ledger time `now`.
    pub fn check_step(
        &self,
        signer: &NodeId,
        round: u64,
        step: &ResharingStep,
        now: Timestamp,
    ) -> Result<(), Rejection> {
        let is_dealing = matches!(step, ResharingStep::Log(_));
        require_condition(
            if is_dealing { self.is_member(signer) } else { self.is_player(signer) },
            Rejection::Unauthorized,
        )?;
        let wrong_round = Rejection::WrongResharingRound { round, current_round: self.round };
        require_condition(round == self.round, wrong_round.clone())?;
        match (step, &self.resharing) {
            (ResharingStep::Start, _) => require_condition(
                self.last_start_times.get(signer).is_none_or(|time| *time + MIN_START_INTERVAL <= now),
                Rejection::ResharingTooSoon,
            ),
            (ResharingStep::Log(log), Some(Resharing { players, logs, .. })) => {
                let max_length = MAX_LOG_LENGTH_PER_PARTICIPANT * (self.members.len() + players.len());
                require_condition(log.len() <= max_length, Rejection::TooLong { length: log.len() as u64 })?;
                require_condition(logs.iter().all(|(dealer, _)| dealer != signer), Rejection::AlreadyApplied)
            }
            (ResharingStep::Confirm(_), Some(resharing)) => {
                require_condition(!resharing.confirmations.contains_key(signer), Rejection::AlreadyApplied)
            }
            (_, None) => Err(wrong_round),
        }
    }

    /// Applies a step that passed [`Self::check_step`]. Returns the former members if it ends the term.
    pub(crate) fn apply_step(
        &mut self,
        signer: NodeId,
        step: &ResharingStep,
        now: Timestamp,
    ) -> Option<Vec<ValidatorEntry>> {
        match step {
            ResharingStep::Start => {
                self.last_start_times.retain(|_, time| *time + MIN_START_INTERVAL > now);
                self.last_start_times.insert(signer, now);
                self.start_round(self.get_players().to_vec(), now);
                None
            }
            ResharingStep::Log(log) => {
                self.resharing.as_mut()?.logs.push((signer, log.clone()));
                None
            }
            ResharingStep::Confirm(sharing_id) => {
                self.resharing.as_mut()?.confirmations.insert(signer, *sharing_id);
                let resharing = self.resharing.take_if(|Resharing { players, confirmations, .. }| {
                    players.iter().all(|player| confirmations.get(&player.id) == Some(sharing_id))
                })?;
                (self.term, self.round) = (self.term + 1, self.round + 1);
                (self.started_at, self.sharing_id) = (now, Some(*sharing_id));
                Some(std::mem::replace(&mut self.members, resharing.players))
            }
        }
    }
}
