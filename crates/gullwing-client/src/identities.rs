//! The local identities, their mailboxes, and the seed of their recovery keys.
//!
//! Each mailbox starts one identity. No two identities share a key, and each has its own revisions.

mod mailboxes;
mod revisions;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::hash::compute_truncated_hash;
use gullwing_protocol::identity::{Credentials, IdentityId, IdentitySeed};
use gullwing_routing::revocations::watch_revocation;

pub use self::mailboxes::Retirement;
pub(crate) use self::mailboxes::*;
pub(crate) use self::revisions::*;
use crate::model::ids::LocalIdentityId;
use crate::store::{StoreError, Table, Transaction};

const IDENTITIES: Table<LocalIdentityId, IdentityRecord> = Table::backed_up("identities");
/// Present once the user has a recovery code.
const IDENTITY_SEED: Table<(), IdentitySeed> = Table::backed_up("identity_seed");

/// A revision is a Unix time in seconds, plus a drift, plus an offset of this many bits.
const REVISION_OFFSET_BIT_COUNT: u32 = 28;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct IdentityRecord {
    pub id: LocalIdentityId,
    pub credentials: Credentials,
    /// The generation 0 that endorses each later one.
    pub predecessor: Option<Credentials>,
    /// The highest revision of any route, which is 0 until the first move or restore.
    pub last_revision: u32,
    /// Secret, so that the revisions of two identities do not show that they moved at the same time. It is the same for
    /// all generations: with a lower one, revisions would stay above the time, and no longer order the copies of a store.
    pub revision_offset: u32,
}

impl IdentityRecord {
    pub(crate) fn new(credentials: Credentials) -> Self {
        let id = LocalIdentityId(credentials.certificate().identity_id().0);
        let hash = u32::from_le_bytes(compute_truncated_hash("gullwing/v4/revision-offset", &credentials));
        let revision_offset = hash >> (u32::BITS - REVISION_OFFSET_BIT_COUNT);
        Self { id, credentials, predecessor: None, last_revision: 0, revision_offset }
    }

    /// Returns whether a peer that writes to `id` means this identity.
    pub(crate) fn has_public_id(&self, id: IdentityId) -> bool {
        self.credentials.certificate().identity_id() == id
            || self.credentials.endorsement().is_some_and(|endorsement| endorsement.predecessor().identity_id() == id)
    }
}

/// Returns the identity `id`, which a mailbox or a conversation names.
pub(crate) fn get_identity(
    transaction: &mut dyn Transaction,
    id: LocalIdentityId,
) -> Result<IdentityRecord, StoreError> {
    find_identity(transaction, id)?.ok_or_else(|| StoreError::Corrupt("an identity's record is missing".into()))
}

/// Returns the identity `id`, unless it is deleted.
pub(crate) fn find_identity(
    transaction: &mut dyn Transaction,
    id: LocalIdentityId,
) -> Result<Option<IdentityRecord>, StoreError> {
    IDENTITIES.get(transaction, &id)
}

pub(crate) fn list_identities(transaction: &mut dyn Transaction) -> Result<Vec<IdentityRecord>, StoreError> {
    IDENTITIES.list_values(transaction)
}

pub(crate) fn save_identity(transaction: &mut dyn Transaction, identity: &IdentityRecord) -> Result<(), StoreError> {
    watch_revocation(transaction, &identity.credentials.certificate().revocation_id())?;
    IDENTITIES.put(transaction, &identity.id, identity)
}

/// Deletes the identities that have no route to any mailbox, unless `has_conversation` selects them.
pub(crate) fn delete_unused_identities(
    transaction: &mut dyn Transaction,
    has_conversation: impl Fn(LocalIdentityId) -> bool,
) -> Result<(), StoreError> {
    let routes = list_issued_routes(transaction)?;
    let is_unused = |id: &LocalIdentityId| routes.iter().all(|((other, _), _)| other != id) && !has_conversation(*id);
    delete_drift_keys(transaction, is_unused)?;
    IDENTITIES.delete_matching(transaction, |id, _| is_unused(id)).map(drop)
}

pub(crate) fn get_seed(transaction: &mut dyn Transaction) -> Result<Option<IdentitySeed>, StoreError> {
    IDENTITY_SEED.get(transaction, &())
}

pub(crate) fn save_seed(transaction: &mut dyn Transaction, seed: &IdentitySeed) -> Result<(), StoreError> {
    IDENTITY_SEED.put(transaction, &(), seed)
}
