//! The nodes that a directory lists: their indexes, classes, keys and addresses.

use std::collections::BTreeSet;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::define_bytes_type;
use crate::signature::{AccountId, NodeId};
use crate::time::{Epoch, Phase, Timestamp};
use crate::token::IssuerKey;

/// The fewest operators in each class at genesis.
pub const MIN_CLASS_OPERATOR_COUNT: usize = 4;

define_bytes_type!(
    /// The X25519 HPKE key to which a node's onion layers are sealed.
    public OnionKey, 32
);
define_bytes_type!(
    /// A relay's input to rendezvous hashing, drawn from a beacon after its registration.
    public RelaySalt, 16
);

impl OnionKey {
    /// The key of a retired relay that has handed its fragments over. Nothing can be sealed to it.
    pub const WITHDRAWN: Self = Self([0; 32]);

    /// Returns whether the key is a low-order point, to which nothing can be encrypted.
    pub fn is_low_order(&self) -> bool {
        crate::encryption::EncryptionKey(self.0).is_low_order()
    }
}

/// A relay's serial number in the registry. Never reused.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct RelayIndex(pub u32);

/// An issuer's serial number in the registry. Never reused.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct IssuerIndex(pub u32);

/// The set of mailboxes of one epoch that share a preference list.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct PlacementGroup(pub u32);

/// The side of a message's path on which an operator forwards.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    /// From the sender to storage.
    Send,
    /// From storage to the recipient.
    Receive,
}

/// The roles that an operator's relays take in each epoch.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct OperatorClass {
    /// The epochs in which it stores.
    pub phase: Phase,
    /// The side on which it forwards for the other epochs.
    pub direction: Direction,
}

impl OperatorClass {
    /// Every class.
    pub const ALL: [Self; 6] = [
        Self { phase: Phase::Zero, direction: Direction::Receive },
        Self { phase: Phase::One, direction: Direction::Receive },
        Self { phase: Phase::Two, direction: Direction::Receive },
        Self { phase: Phase::Zero, direction: Direction::Send },
        Self { phase: Phase::One, direction: Direction::Send },
        Self { phase: Phase::Two, direction: Direction::Send },
    ];

    /// Returns the class for a new operator. Classes with fewer than [`MIN_CLASS_OPERATOR_COUNT`] active operators
    /// are filled first, and then the one with the fewest active `relays` for its weight, counting the new relay. A
    /// send class has weight 1.
    fn select_smallest(relays: &[RelayEntry], receive_class_weight: u8) -> Self {
        let compute_size = |class: &Self| {
            let members = relays.iter().filter(|relay| relay.class == *class && relay.is_active());
            let mut operators = BTreeSet::new();
            let distinct_members = members.clone().filter(|relay| operators.insert(relay.operator));
            let factor = if class.direction == Direction::Send { receive_class_weight.into() } else { 1 };
            (distinct_members.take(MIN_CLASS_OPERATOR_COUNT).count(), (members.count() + 1) * factor)
        };
        Self::ALL.into_iter().min_by_key(compute_size).expect("there are six classes")
    }

    /// Returns whether this class may forward in `direction` for the mailboxes of `epoch`.
    pub fn can_forward(self, epoch: Epoch, direction: Direction) -> bool {
        self.phase != epoch.phase() && self.direction == direction
    }
}

/// One of the two halves into which the operators of a class are divided as guards.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct GuardHalf(pub bool);

impl std::ops::Not for GuardHalf {
    type Output = Self;

    fn not(self) -> Self {
        Self(!self.0)
    }
}

/// Returns the class for a new operator, and the half of it that has fewer active `relays`.
pub fn assign_operator(relays: &[RelayEntry], receive_class_weight: u8) -> (OperatorClass, GuardHalf) {
    let class = OperatorClass::select_smallest(relays, receive_class_weight);
    let members = relays.iter().filter(|relay| relay.class == class && relay.is_active());
    let count_members = |half| members.clone().filter(|relay| relay.guard_half == GuardHalf(half)).count();
    (class, GuardHalf(count_members(true) < count_members(false)))
}

/// How to reach and authenticate a relay or issuer.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeDescriptor {
    /// The identity key.
    pub id: NodeId,
    /// The onion key.
    pub onion_key: OnionKey,
    /// The advertised `host:port`.
    pub address: String,
}

/// The longest advertised address in bytes.
pub const MAX_ADDRESS_LENGTH: usize = 128;

/// An advertised address that is not a `host:port`.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("invalid address {0:?}: expected host:port with a nonzero port, in at most {MAX_ADDRESS_LENGTH} bytes")]
pub struct AddressError(String);

/// Checks the syntax of an advertised `host:port`.
pub fn validate_address(address: &str) -> Result<(), AddressError> {
    let is_host_byte = |byte: u8| byte.is_ascii_alphanumeric() || b".-_:[]".contains(&byte);
    let is_valid = address.len() <= MAX_ADDRESS_LENGTH
        && address.rsplit_once(':').is_some_and(|(host, port)| {
            !host.is_empty() && host.bytes().all(is_host_byte) && port.parse::<std::num::NonZeroU16>().is_ok()
        });
    if is_valid { Ok(()) } else { Err(AddressError(address.chars().take(MAX_ADDRESS_LENGTH).collect())) }
}

/// A registered relay.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RelayEntry {
    /// The number by which cells name the relay.
    pub index: RelayIndex,
    /// Its keys and address.
    pub node: NodeDescriptor,
    /// Its operator.
    pub operator: AccountId,
    /// Its operator's class.
    pub class: OperatorClass,
    /// Its operator's half of that class. It has no effect in a receive class.
    pub guard_half: GuardHalf,
    /// Its input to the draw.
    pub salt: RelaySalt,
    /// The timestamp of the version that added this entry or last changed its `node`, or that followed the relay's last
    /// report of stranded fragments.
    pub updated_at: Timestamp,
    /// The ascending timestamps of the versions in which it became active, inactive, active and so on, without
    /// the periods that ended by the directory's `history_start`. The relay is active if the count is odd.
    pub activity_changes: Vec<Timestamp>,
}

impl RelayEntry {
    /// Returns whether the relay is active in this directory version.
    pub fn is_active(&self) -> bool {
        self.activity_changes.len() % 2 == 1
    }

    /// Returns since when the relay is inactive, if it is.
    pub fn get_departure_time(&self) -> Option<Timestamp> {
        self.activity_changes.last().copied().filter(|_| !self.is_active())
    }

    /// Returns whether the relay has retired, and has stated that other relays hold all that it held.
    pub fn has_handed_over(&self) -> bool {
        !self.is_active() && self.node.onion_key == OnionKey::WITHDRAWN
    }

    /// Returns the periods in which the relay was active. The current period has no end.
    pub fn list_active_periods(&self) -> impl Iterator<Item = Range<Timestamp>> {
        self.activity_changes.chunks(2).map(|pair| pair[0]..pair.get(1).copied().unwrap_or(Timestamp(u64::MAX)))
    }
}

/// An admitted issuer.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct IssuerEntry {
    /// The number by which cells and vouchers name the issuer.
    pub index: IssuerIndex,
    /// Its keys and address. Its ledger account has the same key as `node.id`.
    pub node: NodeDescriptor,
    /// The timestamp of the version that added this entry or last changed its `node` or `keys`.
    pub updated_at: Timestamp,
    /// Its token keys that have not settled, at most one per epoch, oldest first.
    pub keys: Vec<IssuerKey>,
    /// The units escrowed for `keys`, by which a busy relay divides its disk.
    pub escrow: u64,
}

/// A member of the validator committee.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ValidatorEntry {
    /// The identity key.
    pub id: NodeId,
    /// The `host:port` of its ledger API.
    pub address: String,
    /// The `host:port` at which the other validators reach it.
    pub consensus_address: String,
}

/// Returns f, the most faulty validators that a committee of `validator_count` tolerates.
pub fn count_tolerated_faults(validator_count: usize) -> usize {
    validator_count.saturating_sub(1) / 3
}

/// A server of the ledger API from which a client that reaches no relay downloads the directory.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Mirror {
    /// The identity key.
    pub id: NodeId,
    /// The `host:port`.
    pub address: String,
}
