//! The local identities, their mailboxes, and the seed of their recovery keys.
//!
//! Each mailbox starts one identity. No two identities share a key, and each has its own revisions.

mod mailboxes;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::hash::compute_truncated_hash;
use gullwing_protocol::identity::{Credentials, IdentityId, IdentitySeed};
use gullwing_protocol::time::Timestamp;
use gullwing_routing::revocations::watch_revocation;

pub use self::mailboxes::Retirement;
pub(crate) use self::mailboxes::*;
use crate::model::ids::{LocalIdentityId, MailboxId};
use crate::store::{StoreError, Table, Transaction};

const IDENTITIES: Table<LocalIdentityId, IdentityRecord> = Table::backed_up("identities");
/// Present once the user has a recovery code.
const IDENTITY_SEED: Table<(), IdentitySeed> = Table::backed_up("identity_seed");

/// Revisions are Unix times in seconds plus an offset of this many bits, which fit 32 bits until the year 2097.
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

    /// Returns a revision above all that this device has used, and that any copy of it has used before `now`.
    pub(crate) fn advance_revision(&mut self, now: Timestamp) -> u32 {
        let time = now.0 / 1000 + u64::from(self.revision_offset);
        self.last_revision = self.last_revision.saturating_add(1).max(time.try_into().unwrap_or(u32::MAX));
        self.last_revision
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

/// Applies `change` to the identity `id`, and returns its result.
pub(crate) fn update_identity<T>(
    transaction: &mut dyn Transaction,
    id: LocalIdentityId,
    change: impl FnOnce(&mut IdentityRecord) -> T,
) -> Result<T, StoreError> {
    let mut identity = get_identity(transaction, id)?;
    let output = change(&mut identity);
    save_identity(transaction, &identity).map(|()| output)
}

/// Applies [`IdentityRecord::advance_revision`] to the identity `id`.
pub(crate) fn advance_revision(
    transaction: &mut dyn Transaction,
    id: LocalIdentityId,
    now: Timestamp,
) -> Result<u32, StoreError> {
    update_identity(transaction, id, |identity| identity.advance_revision(now))
}

/// Returns the revision of a new conversation of the identity `id` at `mailbox_id`. It must replace any route that the
/// peer has from a removed one, so it is that of the mailbox's link only if the identity has signed no later one.
pub(crate) fn select_initial_revision(
    transaction: &mut dyn Transaction,
    (id, mailbox_id): (LocalIdentityId, MailboxId),
    now: Timestamp,
) -> Result<u32, StoreError> {
    match get_link_revision(transaction, id, mailbox_id)? {
        Some(revision) if revision == get_identity(transaction, id)?.last_revision => Ok(revision),
        _ => advance_revision(transaction, id, now),
    }
}

/// Deletes the identities that no mailbox has, unless `has_conversation` selects them.
pub(crate) fn delete_unused_identities(
    transaction: &mut dyn Transaction,
    has_conversation: impl Fn(LocalIdentityId) -> bool,
) -> Result<(), StoreError> {
    let bindings = list_bindings(transaction)?;
    let is_bound = |id: &LocalIdentityId| bindings.iter().any(|(_, binding)| binding.identity_ids.contains(id));
    IDENTITIES.delete_matching(transaction, |id, _| !is_bound(id) && !has_conversation(*id)).map(drop)
}

pub(crate) fn get_seed(transaction: &mut dyn Transaction) -> Result<Option<IdentitySeed>, StoreError> {
    IDENTITY_SEED.get(transaction, &())
}

pub(crate) fn save_seed(transaction: &mut dyn Transaction, seed: &IdentitySeed) -> Result<(), StoreError> {
    IDENTITY_SEED.put(transaction, &(), seed)
}
