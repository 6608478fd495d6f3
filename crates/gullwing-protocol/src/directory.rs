//! The certified list of relays and issuers.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::define_bytes_type;
use crate::signature::{AccountId, NodeId};
use crate::time::{Epoch, Parity, Timestamp};
use crate::token::IssuerKey;

define_bytes_type!(
    /// The X25519 HPKE key to which a node's onion layers are sealed.
    public OnionKey, 32
);
define_bytes_type!(
    /// A relay's input to rendezvous hashing, drawn from a beacon after its registration.
    public RelaySalt, 16
);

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
    pub parity: Parity,
    /// The side on which it forwards in the other epochs.
    pub direction: Direction,
}

impl OperatorClass {
    /// Returns the class of the guards and middles for the mailboxes of `epoch`.
    pub fn for_circuit(epoch: Epoch, direction: Direction) -> Self {
        Self { parity: !epoch.parity(), direction }
    }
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
    /// Its input to the draw.
    pub salt: RelaySalt,
    /// The ascending times at which it became active, inactive, active and so on, within the history that
    /// retained epochs need. The relay is active if the count is odd.
    pub activity_changes: Vec<Timestamp>,
}

impl RelayEntry {
    /// Returns whether the relay is active in this directory version.
    pub fn is_active(&self) -> bool {
        self.activity_changes.len() % 2 == 1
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
    /// Its token keys whose fragments can still be stored, at most one per epoch, oldest first.
    pub keys: Vec<IssuerKey>,
    /// The units escrowed for `keys`, by which a busy relay divides its disk.
    pub escrow: u64,
}

/// One version of the list of relays and issuers.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Directory {
    /// Zero at genesis, and increasing.
    pub version: u64,
    /// The ledger time at which this version was made.
    pub timestamp: Timestamp,
    /// Sorted by index.
    pub relays: Vec<RelayEntry>,
    /// Sorted by index.
    pub issuers: Vec<IssuerEntry>,
}
