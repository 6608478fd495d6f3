//! Durable storage of fragments, tombstones and receipts. `docs/storage.md` specifies the files.

mod abandoned_seals;
mod admission;
mod checkpoint;
mod decorator;
mod deletion;
mod erased_manifests;
pub(crate) mod format;
mod fragment_index;
mod fragment_keys;
mod free_slots;
mod index_file;
mod inspection;
mod inventory;
mod losses;
mod metadata;
mod quarantine;
mod receipt_count;
pub(crate) mod record_log;
mod recovery;
mod repair_times;
mod replica;
mod reservations;
mod retry_schedule;
mod slot_file;
mod slot_scan;
mod slot_store;
mod state;
mod tombstone_table;

use std::io;
use std::ops::Range;

use async_trait::async_trait;
use gullwing_protocol::directory::{PlacementGroup, RelayIndex};
use gullwing_protocol::fragment::{Fragment, PublicManifest};
use gullwing_protocol::mailbox::MailboxAddress;
use gullwing_protocol::receipt::ReceiptRecord;
use gullwing_protocol::request::Refusal;
use gullwing_protocol::time::Epoch;
use gullwing_protocol::token::{IssuerKeyId, TokenId};
use gullwing_protocol::tombstone::Tombstone;
use serde::{Deserialize, Serialize};

pub use self::abandoned_seals::MAX_ABANDONED_COUNT;
pub use self::decorator::StoreDecorator;
pub use self::inspection::{list_stored_manifests, list_stored_receipts, list_stored_tokens};
pub use self::inventory::{Digest, EnvelopeKey, EnvelopeTag, GroupId, Inventory, KeyRange, TokenPrefix};
pub use self::losses::mark_first_store;
pub use self::replica::{Grant, HeldFragment, InventoryEntry, MAX_GRANT_COUNT, Replica};
pub use self::slot_store::SlotStore;

/// The reason that a store operation failed.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// The capacity, or a quota of unverified tombstones, is used.
    #[error("the store is full")]
    Full,
    /// The issuer or the mailbox has used its share of a busy store. Others may still have capacity.
    #[error("the issuer's or the mailbox's share of the store is used")]
    ShareUsed,
    /// The relay has asked helpers for another index of the token.
    #[error("the relay is repairing index {index} of the token")]
    IndexReserved {
        /// The index under repair.
        index: u8,
    },
    /// The store has promised to accept no more puts for the epoch.
    #[error("epoch {0} is past its put cutoff")]
    EpochClosed(Epoch),
    /// The store has accepted another manifest with the same token.
    #[error("the token was already used with another manifest")]
    TokenReused,
    /// The store has as many indexes of the envelope as it accepts.
    #[error("the store already has {max_count} fragments of the envelope")]
    TooManyFragments {
        /// The most fragments of one envelope.
        max_count: usize,
    },
    /// The store has never had a fragment of the receipt's envelope.
    #[error("the receipt is for an envelope that was never stored")]
    UnknownManifest,
    /// The stored fragment belongs to another mailbox.
    #[error("the tombstone is not from the fragment's mailbox")]
    ForeignTombstone,
    /// A value is longer than the network's parameters allow.
    #[error("the record is longer than {max_length} bytes")]
    RecordTooLong {
        /// The length of a record of its kind.
        max_length: usize,
    },
    /// A file was written by a later release.
    #[error(
        "{file_name} has format version {version}, but this release supports {supported_version}; upgrade Gullwing"
    )]
    UnsupportedVersion {
        /// The file's name in the state directory.
        file_name: String,
        /// The version in its header.
        version: u32,
        /// The version that this release reads and writes.
        supported_version: u32,
    },
    /// A file was written for a network with other parameters.
    #[error("{file_name} has record_length={record_length}, expected {expected_length}; it belongs to another network")]
    WrongRecordLength {
        /// The file's name in the state directory.
        file_name: String,
        /// The length in its header.
        record_length: usize,
        /// The length that follows from the network's parameters.
        expected_length: usize,
    },
    /// A disk operation failed.
    #[error("store I/O failed: {0}")]
    Io(#[from] io::Error),
}

impl StoreError {
    /// Returns the response to the request that failed with this error.
    pub fn to_refusal(&self) -> Refusal {
        match self {
            Self::Full | Self::ShareUsed => Refusal::StorageFull,
            Self::IndexReserved { .. } => Refusal::IndexReserved,
            Self::EpochClosed(_) => Refusal::EpochClosed,
            Self::TokenReused => Refusal::TokenReused,
            Self::ForeignTombstone => Refusal::Unauthorized,
            Self::UnknownManifest => Refusal::UnknownManifest,
            Self::RecordTooLong { .. } | Self::TooManyFragments { .. } => Refusal::Invalid,
            Self::Io(error) => match error.kind() {
                io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded | io::ErrorKind::FileTooLarge => {
                    Refusal::StorageFull
                }
                io::ErrorKind::PermissionDenied | io::ErrorKind::ReadOnlyFilesystem => Refusal::StorageFailure,
                _ => Refusal::Overloaded,
            },
            Self::UnsupportedVersion { .. } | Self::WrongRecordLength { .. } => Refusal::Overloaded,
        }
    }
}

/// The operator's bounds on a store.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct StoreLimits {
    /// The total length of fragments, tombstones and receipts above which puts are refused.
    pub capacity_bytes: u64,
}

/// The effect of an accepted put. Each one is acknowledged after the next [`Store::commit`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum PutOutcome {
    /// The fragment is new.
    Stored,
    /// The store already has the fragment.
    Duplicate,
    /// The recipient has already deleted the envelope.
    AlreadyDeleted,
}

/// Part of a mailbox, in token id order.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Page {
    /// The fragments. Those of one token are never split, even if the first token's exceed the limit.
    pub fragments: Vec<Fragment>,
    /// The start of the next page, if there is one.
    pub next_start: Option<TokenId>,
    /// Whether the store has durably stopped accepting puts for the epoch, and has no known loss in it.
    pub is_final: bool,
    /// Whether the store may lack a fragment of the mailbox's group, whose repair is not confirmed.
    pub has_unrepaired_loss: bool,
    /// Whether the mailbox has a fragment that the disk cannot read now.
    pub has_unreadable_fragments: bool,
}

/// The sender of a tombstone.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum TombstoneSource {
    /// A client that has proved that it owns this mailbox. That suffices for its first deletion of a stored envelope.
    Owner(MailboxAddress),
    /// Another relay. The store verifies the signature if it has the fragment.
    Peer(RelayIndex),
}

/// The size of a store.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreStatistics {
    /// The number of fragments.
    pub fragment_count: u64,
    /// The number of tombstones.
    pub tombstone_count: u64,
    /// The number of distinct receipts of all issuer keys.
    pub receipt_count: u64,
    /// The part of `capacity_bytes` in use.
    pub used_bytes: u64,
    /// See [`StoreLimits::capacity_bytes`].
    pub capacity_bytes: u64,
    /// The number of records that failed their checksum or were unreadable since the store was opened.
    pub damaged_record_count: u64,
}

/// What the mailbox service and the claim worker need from storage. A change is visible at once, and durable
/// after the next successful [`Store::commit`].
#[async_trait]
pub trait Store: Send + Sync + 'static {
    /// Stores a sender's fragment that the caller has verified.
    fn put_fragment(&self, fragment: &Fragment) -> Result<PutOutcome, StoreError>;

    /// Returns up to `limit` fragments of a mailbox, from the token `start` on.
    fn read_page(
        &self,
        epoch: Epoch,
        address: &MailboxAddress,
        start: &TokenId,
        limit: usize,
    ) -> Result<Page, StoreError>;

    /// Returns the stored fragments of one token.
    fn read_fragments(&self, token_id: &TokenId) -> Result<Vec<Fragment>, StoreError>;

    /// Erases an envelope's fragments, and returns their manifest if there were any. Otherwise the tombstone
    /// cannot be verified, and is kept within the quota of `source`. The owner also gets the manifest of fragments
    /// that a peer's tombstone has recently erased.
    fn add_tombstone(
        &self,
        epoch: Epoch,
        group: PlacementGroup,
        tombstone: &Tombstone,
        source: TombstoneSource,
    ) -> Result<Option<PublicManifest>, StoreError>;

    /// Stores a receipt whose preimage the caller has verified. Returns `false` if its token already has one. Fails
    /// unless the store has, or has deleted, a fragment of its envelope.
    fn add_receipt(&self, record: &ReceiptRecord) -> Result<bool, StoreError>;

    /// Returns whether an unexpired envelope has a receipt. Only the first 16 bytes of `token_id` are compared.
    fn has_receipt(&self, token_id: &TokenId) -> bool;

    /// Makes every earlier change durable. After an error, the next call writes those changes again.
    async fn commit(&self) -> Result<(), StoreError>;

    /// Returns the store's size.
    fn get_statistics(&self) -> StoreStatistics;

    /// Returns the issuer keys that have receipts, each with its number of records.
    fn list_receipt_keys(&self) -> Vec<(IssuerKeyId, u64)>;

    /// Like [`Self::list_receipt_keys`], without the records that a disk error has repeated or left empty.
    fn list_receipt_counts(&self) -> Vec<(IssuerKeyId, u64)>;

    /// Moves every receipt of `key_id` to its append-only log, and returns the log's record count.
    async fn flush_receipts(&self, key_id: &IssuerKeyId) -> Result<u64, StoreError>;

    /// Returns the undamaged records at `positions` of the log of `key_id`, followed by the journal. A disk error can
    /// repeat a record, and a restart can reorder those of the journal.
    fn read_receipts(
        &self,
        key_id: &IssuerKeyId,
        positions: Range<u64>,
    ) -> Result<Vec<(u64, ReceiptRecord)>, StoreError>;

    /// Removes the receipts of a settled key.
    async fn remove_receipts(&self, key_id: &IssuerKeyId) -> Result<(), StoreError>;

    /// Returns the operations of anti-entropy, repair and maintenance.
    fn replica(&self) -> &dyn Replica;
}
