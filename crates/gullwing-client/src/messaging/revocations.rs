//! The client's use of the revocation log: it learns of its contacts' revocations, and submits its own.

use std::time::Duration;

use gullwing_delivery::inbox::ReceivedEnvelope;
use gullwing_protocol::directory::Direction;
use gullwing_protocol::identity::{Credentials, RecoveryKey, Revocation, RevocationId};
use gullwing_protocol::time::{Epoch, Timestamp};
use gullwing_routing::revocations::{
    RevocationStatus, get_revocation_status, list_known_revocations, list_unknown_revocations, take_new_revocations,
};

use super::{attribution, lifecycle, members};
use crate::contacts::ContactRecord;
use crate::conversations::ConversationLog;
use crate::model::ids::MailboxId;
use crate::routing::Router;
use crate::store::{Store, StoreError, Table, Transaction};
use crate::tokens::TokenWallet;
use crate::{ClientError, contacts, groups};

/// The revocations of this user's lost devices that are not certified yet.
const PENDING_REVOCATIONS: Table<RevocationId, Revocation> = Table::backed_up("pending_revocations");
/// The hash of the options of the recovery that queued them. A restored copy starts a new recovery instead.
const INTERRUPTED_RECOVERY: Table<(), [u8; 32]> = Table::local("interrupted_recovery");
/// When that recovery replaced the keys. Absent once its caller has been told that it is certified.
const RECOVERY_START: Table<(), Timestamp> = Table::local("recovery_start");

/// For this long, a repeated call reports a recovery that a poll has completed. A later one may mean another loss.
const MAX_RESUMPTION_DELAY: Duration = Duration::from_hours(24);

/// Returns the unknown id that must be looked up before `received`, which is in the mailbox `mailbox_id`, is accepted.
pub(crate) fn find_required_lookup(
    transaction: &mut dyn Transaction,
    mailbox_id: MailboxId,
    received: &ReceivedEnvelope<'_>,
) -> Result<Option<RevocationId>, StoreError> {
    attribution::find_unknown_revocation(transaction, mailbox_id, received.epoch, received.content)
}

/// Returns the ids of named contacts and groups' members whose status is unknown, up to the first generation of each that
/// is not revoked. A lookup for another stranger would show the guard that an envelope was real.
pub(crate) fn list_required_lookups(transaction: &mut dyn Transaction) -> Result<Vec<RevocationId>, StoreError> {
    let (mut ids, mut stranger_ids) = (Vec::new(), Vec::new());
    let mut insert_id = |contact: ContactRecord, id| match contact.is_stranger {
        true => stranger_ids.push((contact, id)),
        false => ids.push(id),
    };
    for id in list_unknown_revocations(transaction)? {
        if let Some(contact) = contacts::find_by_revocation(transaction, id)? {
            insert_id(contact, id);
        }
    }
    for id in list_known_revocations(transaction)? {
        if let Some(contact) = contacts::find_by_revocation(transaction, id)?
            && let Some(id) =
                contacts::list_later_revocation_ids(transaction, contact.get_shared_state().certificate())?.pop()
            && get_revocation_status(transaction, &id)? == RevocationStatus::Unknown
        {
            insert_id(contact, id);
        }
    }
    if !stranger_ids.is_empty() {
        let groups = groups::list_groups(transaction)?;
        let parties = groups.iter().flat_map(|group| group.role.list_recipients());
        let senders = Vec::from_iter(parties.map(|party| members::get_sender(&party)));
        stranger_ids.retain(|(contact, _)| contact.list_senders().any(|sender| senders.contains(&sender)));
        ids.extend(stranger_ids.into_iter().map(|(_, id)| id));
    }
    Ok(ids)
}

/// Reports the messages that were saved for the devices which the log has revoked since the last call, and
/// disowns the messages from them.
pub(crate) fn apply_new_revocations(transaction: &mut dyn Transaction) -> Result<(), StoreError> {
    for id in take_new_revocations(transaction)? {
        let Some(contact) = contacts::find_by_revocation(transaction, id)? else { continue };
        if contact.get_shared_state().certificate().revocation_id() == id {
            disown_revoked_device(transaction, &contact)?;
        }
        for conversation in &contact.conversations {
            lifecycle::record_peer_change(transaction, conversation.id)?;
            groups::request_synchronization(transaction, Epoch(0))?;
        }
    }
    Ok(())
}

/// Disowns the messages of `contact`, whose latest known device is revoked. Only a recovery revokes a generation, and its
/// announcement may never arrive.
pub(crate) fn disown_revoked_device(
    transaction: &mut dyn Transaction,
    contact: &ContactRecord,
) -> Result<(), StoreError> {
    let generation = contact.get_shared_state().certificate().generation();
    for conversation in &contact.conversations {
        let mut log = ConversationLog::load(transaction, conversation.id)?;
        log.record_generation(generation.saturating_add(1));
        log.save(transaction)?;
    }
    Ok(())
}

/// Returns the next generation of the identity of `key`, and the revocations of the earlier ones that the log lacks.
/// The lost device has `lost_generation` or a later one.
/// The log shows the recoveries that the store does not know of, so an old backup works twice.
pub(crate) async fn issue_next_generation(
    router: &Router,
    key: &RecoveryKey,
    lost_generation: u16,
) -> Result<(Credentials, Vec<Revocation>), ClientError> {
    let mut revocations = Vec::new();
    let mut follows_unrevoked_generation = false;
    for generation in 1..=u16::MAX {
        let is_revoked = router.look_up_revocation(key.compute_revocation_id(generation), Direction::Send).await?;
        if !is_revoked && follows_unrevoked_generation && generation > lost_generation {
            let credentials = key.issue_successor(generation - 1, &mut router.fork_rng());
            return Ok((credentials.expect("`generation` is at least 2"), revocations));
        }
        follows_unrevoked_generation = !is_revoked;
        revocations.extend((!is_revoked).then(|| key.sign_revocation(&router.network_id(), generation)));
    }
    Err(ClientError::NoGenerationLeft)
}

pub(crate) fn queue_revocation(transaction: &mut dyn Transaction, revocation: &Revocation) -> Result<(), StoreError> {
    PENDING_REVOCATIONS.put(transaction, &revocation.compute_id(), revocation)
}

pub(crate) fn has_pending_revocations(transaction: &mut dyn Transaction) -> Result<bool, StoreError> {
    Ok(!PENDING_REVOCATIONS.list_first(transaction, 1)?.is_empty())
}

/// Records that the recovery with `options_hash` lasts until its revocations are certified, and until [`end_recovery`].
pub(crate) fn begin_recovery(
    router: &Router,
    transaction: &mut dyn Transaction,
    options_hash: [u8; 32],
) -> Result<(), StoreError> {
    RECOVERY_START.put(transaction, &(), &router.now())?;
    INTERRUPTED_RECOVERY.put(transaction, &(), &options_hash)
}

pub(crate) fn end_recovery(transaction: &mut dyn Transaction) -> Result<(), StoreError> {
    RECOVERY_START.delete(transaction, &()).map(drop)
}

pub(crate) fn is_recovery_interrupted(
    router: &Router,
    transaction: &mut dyn Transaction,
    options_hash: [u8; 32],
) -> Result<bool, StoreError> {
    let is_unreported =
        RECOVERY_START.get(transaction, &())?.is_some_and(|time| router.now() < time + MAX_RESUMPTION_DELAY);
    Ok((is_unreported || has_pending_revocations(transaction)?)
        && INTERRUPTED_RECOVERY.get(transaction, &())? == Some(options_hash))
}

/// Submits the pending revocations, those of one identity in ascending order, and returns once all are certified.
pub(crate) async fn submit_revocations(
    router: &Router,
    store: &dyn Store,
    wallet: &TokenWallet,
) -> Result<(), ClientError> {
    let submit_in_order = async |revocations: Vec<Revocation>| {
        for revocation in revocations {
            let take_tokens = async |token_count| Ok::<_, ClientError>(wallet.take_tokens(token_count).await?);
            router.submit_revocation(&revocation, take_tokens).await?;
            store.write(|transaction| PENDING_REVOCATIONS.delete(transaction, &revocation.compute_id()))?;
        }
        Ok(())
    };
    let mut revocations = store.read(|transaction| PENDING_REVOCATIONS.list_values(transaction))?;
    revocations.sort_by_key(|revocation| (revocation.key, revocation.generation));
    let identities = Vec::from_iter(revocations.chunk_by(|first, second| first.key == second.key).map(Vec::from));
    futures::future::join_all(identities.into_iter().map(submit_in_order)).await.into_iter().collect()
}
