//! The routes that each local identity has signed, and their revisions.
//!
//! A peer selects the highest revision that it has from any link, envelope or member list. So the owner records each
//! route, and keeps those to retired mailboxes below those in use. The record also decides which identities can still
//! be written to, and must therefore be kept and recovered.
//!
//! A restore outranks the routes that its backup lacks only by the time. So no envelope carries a revision that the
//! checked time has not reached: those of a fast clock are lowered, and those that count ahead of the clock wait for it.

use std::collections::BTreeMap;
use std::time::Duration;

use gullwing_protocol::hash::{compute_hash, compute_truncated_hash};
use gullwing_protocol::identity::{Route, RouteProof};
use gullwing_protocol::time::Timestamp;

use super::{
    Binding, IdentityRecord, find_mailbox_in_use, get_binding, get_identity, get_mailbox, get_secrets, is_in_use,
    save_binding, save_identity,
};
use crate::ClientError;
use crate::conversations::FIRST_RECOVERY_GENERATION;
use crate::model::ids::{LocalIdentityId, MailboxId};
use crate::provisional_times::{TimeKind, take_time};
use crate::routing::Router;
use crate::store::{PartitionedTable, StoreError, Table, Transaction};

/// The highest revision of each identity's routes to each mailbox that is not erased.
const ISSUED_ROUTES: PartitionedTable<LocalIdentityId, MailboxId, u32> = PartitionedTable::backed_up("issued_routes");
/// The key of [`compute_drift`], which outlasts the credentials from which it derives.
const DRIFT_KEYS: Table<LocalIdentityId, [u8; 32]> = Table::backed_up("revision_drift_keys");
/// The revisions above this one may be from an unchecked clock, and no peer has them. A backup must not make them final.
const PUBLIC_REVISIONS: Table<LocalIdentityId, u32> = Table::backed_up("public_revisions");

/// A revision that is further ahead of the time is from a link or a release with a fast clock, and is not waited for.
const MAX_REVISION_LEAD: u32 = 256;

/// A drift grows from 0 to `2^DRIFT_BIT_COUNT` in as many seconds from this Unix time on. Revisions then fit 32 bits
/// until the year 2063.
const DRIFT_START_SECONDS: u64 = 1_700_000_000;
const DRIFT_BIT_COUNT: u32 = 30;

/// An identity, and a mailbox to which it has signed a route.
pub(crate) type LocalEnd = (LocalIdentityId, MailboxId);

/// A local route that the sender of an envelope has.
#[derive(Clone, Copy)]
pub(crate) struct ProvenRoute {
    /// Absent if only another copy of the store can have issued it. Adopting it would hide that copy from the peer.
    pub revision: Option<u32>,
    /// Otherwise generation 0 has signed it, before the recovery code was created.
    pub has_current_certificate: bool,
}

/// Returns a nondecreasing function of `seconds` whose slope is random at every scale. Without it, the revisions of
/// two identities would advance by the same number between two restores, and so show that they have one owner.
fn compute_drift(key: &[u8; 32], seconds: u64) -> u64 {
    let time = seconds.saturating_sub(DRIFT_START_SECONDS).min((1 << DRIFT_BIT_COUNT) - 1);
    // Each step halves the interval of `time`, and gives the first half 1/4 to 3/4 of the interval's growth.
    let (mut drift, mut growth) = (0, 1u64 << (DRIFT_BIT_COUNT + 16));
    for bit in (0..DRIFT_BIT_COUNT).rev() {
        let hash = compute_truncated_hash("gullwing/v5/revision-drift", &(key, bit, time >> (bit + 1)));
        let first_growth = (growth * ((1 << 15) + u64::from(u16::from_le_bytes(hash)))) >> 17;
        (drift, growth) =
            if (time >> bit) & 1 == 0 { (drift, first_growth) } else { (drift + first_growth, growth - first_growth) };
    }
    drift >> 16
}

/// Returns the revision of `identity` that stands for the time `now`.
fn compute_revision(identity: &IdentityRecord, drift_key: &[u8; 32], now: Timestamp) -> u32 {
    let seconds = now.0 / 1000;
    (seconds + u64::from(identity.revision_offset) + compute_drift(drift_key, seconds)).try_into().unwrap_or(u32::MAX)
}

/// Returns the revision of the identity `id` at `now`, if any of its revisions is derived from a time.
fn find_current_revision(
    transaction: &mut dyn Transaction,
    id: LocalIdentityId,
    now: Timestamp,
) -> Result<Option<u32>, StoreError> {
    let Some(key) = DRIFT_KEYS.get(transaction, &id)? else { return Ok(None) };
    Ok(Some(compute_revision(&get_identity(transaction, id)?, &key, now)))
}

/// Returns whether an envelope must wait until the time has reached its `revision` of the identity `id`.
pub(crate) fn is_revision_ahead(
    transaction: &mut dyn Transaction,
    (id, revision): (LocalIdentityId, u32),
    now: Timestamp,
) -> Result<bool, StoreError> {
    let lead = find_current_revision(transaction, id, now)?.map_or(0, |current| revision.saturating_sub(current));
    Ok((1..=MAX_REVISION_LEAD).contains(&lead))
}

/// Returns the time for the next revisions of the identity `id`. If it is unchecked, [`lower_future_revisions`] follows.
pub(crate) fn take_revision_time(
    router: &Router,
    transaction: &mut dyn Transaction,
    id: LocalIdentityId,
) -> Result<Timestamp, StoreError> {
    if router.get_checked_time().is_none() && !PUBLIC_REVISIONS.contains(transaction, &id)? {
        let revision = get_identity(transaction, id)?.last_revision;
        PUBLIC_REVISIONS.put(transaction, &id, &revision)?;
    }
    take_time(router, transaction, TimeKind::Revision)
}

/// Returns the binding of the mailbox with `name`, or of the default one, if [`lower_future_revisions`] may still
/// change its link.
pub(crate) fn find_unpublished_binding(
    transaction: &mut dyn Transaction,
    name: Option<&str>,
) -> Result<Option<Binding>, ClientError> {
    let id = find_mailbox_in_use(transaction, name)?.id;
    let binding = get_binding(transaction, id)?;
    let public_revision = PUBLIC_REVISIONS.get(transaction, &binding.get_identity_id())?;
    Ok(public_revision.is_some_and(|revision| revision < binding.revision).then_some(binding))
}

/// Records that a peer may get the link of the mailbox with `name`, or of the default one, so that its revision is final.
pub(crate) fn publish_revision(transaction: &mut dyn Transaction, name: Option<&str>) -> Result<(), ClientError> {
    let Some(binding) = find_unpublished_binding(transaction, name)? else { return Ok(()) };
    Ok(PUBLIC_REVISIONS.put(transaction, &binding.get_identity_id(), &binding.revision)?)
}

/// Gives the issued routes that no peer has, and that are ahead of the checked time `now`, the lowest revisions in the
/// same order. Returns their identities, each with the revision above which the caller must update its copies of routes.
pub(crate) fn lower_future_revisions(
    transaction: &mut dyn Transaction,
    now: Timestamp,
) -> Result<BTreeMap<LocalIdentityId, u32>, StoreError> {
    let mut kept_revisions = BTreeMap::new();
    for (id, public_revision) in PUBLIC_REVISIONS.list(transaction)? {
        PUBLIC_REVISIONS.delete(transaction, &id)?;
        let Some(current_revision) = find_current_revision(transaction, id, now)? else { continue };
        let (mut identity, kept_revision) = (get_identity(transaction, id)?, current_revision.max(public_revision));
        if identity.last_revision <= kept_revision {
            continue;
        }
        let mut routes = ISSUED_ROUTES.list(transaction, &id)?;
        routes.retain(|(_, revision)| *revision > kept_revision);
        routes.sort_by_key(|(_, revision)| *revision);
        identity.last_revision = kept_revision;
        for (mailbox_id, _) in routes {
            identity.last_revision += 1;
            ISSUED_ROUTES.put(transaction, &id, &mailbox_id, &identity.last_revision)?;
        }
        save_identity(transaction, &identity)?;
        kept_revisions.insert(id, kept_revision);
    }
    Ok(kept_revisions)
}

/// Returns a revision of the identity `id` above all that this store has issued. With `now`, it also exceeds those that
/// any copy has issued earlier, and tells its recipients approximately that time.
pub(crate) fn advance_revision(
    transaction: &mut dyn Transaction,
    id: LocalIdentityId,
    now: Option<Timestamp>,
) -> Result<u32, StoreError> {
    let mut identity = get_identity(transaction, id)?;
    identity.last_revision = identity.last_revision.saturating_add(1);
    if let Some(now) = now {
        let credentials = identity.predecessor.as_ref().unwrap_or(&identity.credentials);
        let key = DRIFT_KEYS.get(transaction, &id)?.unwrap_or(compute_hash("gullwing/v5/drift-key", credentials));
        DRIFT_KEYS.put(transaction, &id, &key)?;
        identity.last_revision = identity.last_revision.max(compute_revision(&identity, &key, now));
    }
    save_identity(transaction, &identity).map(|()| identity.last_revision)
}

/// Records that a peer may have the route to `end` with `revision`.
pub(crate) fn record_route(
    transaction: &mut dyn Transaction,
    end @ (id, mailbox_id): LocalEnd,
    revision: u32,
) -> Result<(), StoreError> {
    if get_issued_revision(transaction, end)? < Some(revision) && get_mailbox(transaction, mailbox_id)?.is_some() {
        ISSUED_ROUTES.put(transaction, &id, &mailbox_id, &revision)?;
    }
    Ok(())
}

pub(crate) fn get_issued_revision(
    transaction: &mut dyn Transaction,
    (id, mailbox_id): LocalEnd,
) -> Result<Option<u32>, StoreError> {
    ISSUED_ROUTES.get(transaction, &id, &mailbox_id)
}

/// Returns each route that a peer may have, with its highest revision.
pub(crate) fn list_issued_routes(transaction: &mut dyn Transaction) -> Result<Vec<(LocalEnd, u32)>, StoreError> {
    ISSUED_ROUTES.list_all(transaction)
}

/// Returns the revision of a route to `end` that outranks the identity's routes to other mailboxes, unless its mailbox
/// is retired. All peers get the same, so none learns its rank. `now` is that of [`advance_revision`].
pub(crate) fn issue_route(
    transaction: &mut dyn Transaction,
    end @ (id, mailbox_id): LocalEnd,
    now: Option<Timestamp>,
) -> Result<u32, StoreError> {
    let revision = get_issued_revision(transaction, end)?;
    let last_revision = get_identity(transaction, id)?.last_revision;
    // A restore of release 0.4.0 has given the routes to several mailboxes one revision.
    let is_highest = revision == Some(last_revision)
        && ISSUED_ROUTES.list(transaction, &id)?.iter().all(|route| route.0 == mailbox_id || route.1 < last_revision);
    if is_highest || !is_in_use(transaction, mailbox_id)? {
        return Ok(revision.unwrap_or(0));
    }
    let revision = advance_revision(transaction, id, now)?;
    record_route(transaction, end, revision).map(|()| revision)
}

/// Returns whether a route of the identity `id` to a retired mailbox is not below its route with `revision`.
pub(crate) fn is_outranked_by_retired_route(
    transaction: &mut dyn Transaction,
    id: LocalIdentityId,
    revision: u32,
) -> Result<bool, StoreError> {
    for (mailbox_id, other_revision) in ISSUED_ROUTES.list(transaction, &id)? {
        if other_revision >= revision && !is_in_use(transaction, mailbox_id)? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Gives the routes and links of the identity `id` to mailboxes in use new revisions, in their present order. Returns
/// those, which the caller gives to the conversations. They exceed those that any copy has sent up to the second of `now`.
pub(crate) fn renew_issued_routes(
    transaction: &mut dyn Transaction,
    id: LocalIdentityId,
    now: Timestamp,
) -> Result<BTreeMap<LocalEnd, u32>, StoreError> {
    let (mut routes, mut revisions) = (ISSUED_ROUTES.list(transaction, &id)?, BTreeMap::new());
    routes.sort_by_key(|(_, revision)| *revision);
    let now = now + Duration::from_secs(1);
    for (mailbox_id, _) in routes {
        if is_in_use(transaction, mailbox_id)? {
            let (revision, binding) =
                (advance_revision(transaction, id, Some(now))?, get_binding(transaction, mailbox_id)?);
            if binding.get_identity_id() == id {
                save_binding(transaction, mailbox_id, &Binding { revision, ..binding })?;
            }
            record_route(transaction, (id, mailbox_id), revision)?;
            revisions.insert((id, mailbox_id), revision);
        }
    }
    Ok(revisions)
}

/// Returns what `proof` shows, if `identity` has signed its route to the mailbox `mailbox_id`.
pub(crate) fn verify_route_proof(
    transaction: &mut dyn Transaction,
    (identity, mailbox_id): (&IdentityRecord, MailboxId),
    proof: RouteProof,
) -> Result<Option<ProvenRoute>, StoreError> {
    let Some(secrets) = get_secrets(transaction, mailbox_id)? else { return Ok(None) };
    let route = Route { revision: proof.revision, mailbox: *secrets.secret.keys() };
    // After a recovery, the thief of generation 0 can sign a route to any mailbox, and would learn who owns it.
    let is_recovered = identity.credentials.certificate().generation() >= FIRST_RECOVERY_GENERATION;
    let accepts_predecessor = !is_recovered || get_binding(transaction, mailbox_id)?.is_revoked;
    let predecessor = identity.predecessor.as_ref().filter(|_| accepts_predecessor);
    let mut signers = std::iter::once(&identity.credentials).chain(predecessor);
    Ok(signers.position(|credentials| proof.is_proof_of(&credentials.sign_route(route))).map(|index| ProvenRoute {
        revision: (proof.revision <= identity.last_revision).then_some(proof.revision),
        has_current_certificate: index == 0,
    }))
}

/// Forgets the routes to the mailbox `mailbox_id`, which is erased.
pub(super) fn delete_mailbox_routes(
    transaction: &mut dyn Transaction,
    mailbox_id: MailboxId,
) -> Result<(), StoreError> {
    for ((id, _), _) in list_issued_routes(transaction)?.into_iter().filter(|((_, other), _)| *other == mailbox_id) {
        ISSUED_ROUTES.delete(transaction, &id, &mailbox_id)?;
    }
    Ok(())
}

/// Deletes the drift keys of the identities that `is_deleted` selects.
pub(super) fn delete_drift_keys(
    transaction: &mut dyn Transaction,
    is_deleted: impl Fn(&LocalIdentityId) -> bool,
) -> Result<(), StoreError> {
    DRIFT_KEYS.delete_matching(transaction, |id, _| is_deleted(id)).map(drop)
}

#[cfg(test)]
mod tests {
    use itertools::Itertools as _;

    use super::*;

    const START_SECONDS: u64 = 1_800_000_000;

    #[test]
    fn a_drift_never_decreases_and_leaves_room_in_32_bits() {
        for key in (0..8).map(|byte| [byte; 32]) {
            let times = [0].into_iter().chain(START_SECONDS..START_SECONDS + 500).chain((2..99).map(|step| step << 30));
            let drifts = times.map(|seconds| compute_drift(&key, seconds)).collect_vec();
            assert!(drifts.is_sorted() && drifts.last() <= Some(&(1 << DRIFT_BIT_COUNT)), "key={key:?}");
        }
    }

    #[test]
    fn the_drifts_of_two_identities_grow_by_unrelated_amounts() {
        for interval_seconds in [3600, 86_400, 30 * 86_400] {
            let get_growth = |byte| {
                compute_drift(&[byte; 32], START_SECONDS + interval_seconds) - compute_drift(&[byte; 32], START_SECONDS)
            };
            let growths = (0..100).map(get_growth).sorted().collect_vec();
            assert!(growths[75] - growths[25] > interval_seconds / 3, "growths={growths:?}");
        }
    }
}
