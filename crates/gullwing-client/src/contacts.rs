//! The stored contacts, and their indexes by name, sender and conversation.

mod record;
pub(crate) mod suggestions;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::hash::compute_hash;
use gullwing_protocol::identity::{Certificate, RevocationId, SignedRoute};
use gullwing_protocol::time::{Epoch, Timestamp};
use gullwing_routing::revocations::{RevocationStatus, get_revocation_status, unwatch_revocation, watch_generations};

pub(crate) use self::record::{Claim, ClaimStatus, ContactRecord, Conversation, FormerMailbox, RouteStatus, SenderKey};
use crate::model::ids::{ContactId, ConversationId, LocalIdentityId, MailboxId};
use crate::model::peer_state::PeerState;
use crate::store::{Index, StoreError, Table, Transaction};
use crate::{ClientError, files, groups, identities, names};

pub(crate) const STRANGER_PREFIX: &str = "stranger-";

const CONTACTS: Table<ContactId, ContactRecord> = Table::backed_up("contacts_v4");
const CONTACTS_BY_NAME: Table<String, ContactId> = Table::backed_up("contacts_by_name");
const CONTACTS_BY_SENDER: Table<SenderKey, ContactId> = Table::backed_up("contacts_by_sender");
const CONTACTS_BY_FORMER_MAILBOX: Table<MailboxId, ContactId> = Table::backed_up("contacts_by_former_mailbox");
const CONTACTS_BY_REVOCATION: Table<RevocationId, ContactId> = Table::backed_up("contacts_by_revocation");
const CONTACTS_BY_CONVERSATION: Table<ConversationId, ContactId> = Table::backed_up("contacts_by_conversation");
/// The safety numbers that the user has compared.
const VERIFIED_NUMBERS: Table<ContactId, String> = Table::backed_up("verified_safety_numbers");
/// The local identities whose confirmations to each contact have no random delay. One setting for all would relate them.
const IMMEDIATE_CONFIRMATIONS: Index<ContactId, LocalIdentityId> = Index::backed_up("immediate_confirmations_v5");
/// The senders of the contacts that were removed while they were blocked.
const BLOCKED_SENDERS: Table<SenderKey, ()> = Table::backed_up("blocked_senders");
/// The same from earlier releases, which kept only a hash from which no [`SenderKey`] derives.
const BLOCKED_MAILBOXES: Table<MailboxId, ()> = Table::backed_up("blocked_mailboxes");
/// The routes of senders without a contact, with their last epoch. An announcement can overtake a first message.
const EARLY_STATES: Table<(SenderKey, LocalIdentityId), (Epoch, PeerState)> = Table::local("early_peer_states");

/// The names under which a contact's messages are shown.
#[derive(Clone)]
pub(crate) struct ContactNames {
    pub name: String,
    /// If the contact stands for a revoked device, the name of the contact whose device it was.
    pub revoked_contact: Option<String>,
    pub suggested_name: Option<String>,
}

pub(crate) fn get_contact(
    transaction: &mut dyn Transaction,
    id: ContactId,
) -> Result<Option<ContactRecord>, StoreError> {
    CONTACTS.get(transaction, &id)
}

/// Returns the contacts in the order in which they were added.
pub(crate) fn list_contacts(transaction: &mut dyn Transaction) -> Result<Vec<ContactRecord>, StoreError> {
    CONTACTS.list_values(transaction)
}

pub(crate) fn find_by_name(transaction: &mut dyn Transaction, name: &str) -> Result<Option<ContactRecord>, StoreError> {
    names::find_by_name(name, |name| CONTACTS.get_by_index(transaction, &CONTACTS_BY_NAME, name))
}

pub(crate) fn has_name(transaction: &mut dyn Transaction, stored_name: &String) -> Result<bool, StoreError> {
    CONTACTS_BY_NAME.contains(transaction, stored_name)
}

/// Like [`find_by_name`], and fails if no contact has `name`.
pub(crate) fn find_contact(transaction: &mut dyn Transaction, name: &str) -> Result<ContactRecord, ClientError> {
    find_by_name(transaction, name)?.ok_or_else(|| ClientError::UnknownContact(names::normalize_name(name)))
}

pub(crate) fn find_by_sender(
    transaction: &mut dyn Transaction,
    sender: SenderKey,
) -> Result<Option<ContactRecord>, StoreError> {
    CONTACTS.get_by_index(transaction, &CONTACTS_BY_SENDER, &sender)
}

pub(crate) fn find_by_former_mailbox(
    transaction: &mut dyn Transaction,
    id: MailboxId,
) -> Result<Option<ContactRecord>, StoreError> {
    CONTACTS.get_by_index(transaction, &CONTACTS_BY_FORMER_MAILBOX, &id)
}

pub(crate) fn find_by_conversation(
    transaction: &mut dyn Transaction,
    id: ConversationId,
) -> Result<Option<ContactRecord>, StoreError> {
    CONTACTS.get_by_index(transaction, &CONTACTS_BY_CONVERSATION, &id)
}

pub(crate) fn find_by_revocation(
    transaction: &mut dyn Transaction,
    id: RevocationId,
) -> Result<Option<ContactRecord>, StoreError> {
    CONTACTS.get_by_index(transaction, &CONTACTS_BY_REVOCATION, &id)
}

pub(crate) fn get_names(transaction: &mut dyn Transaction, id: ContactId) -> Result<Option<ContactNames>, StoreError> {
    let Some(contact) = get_contact(transaction, id)? else { return Ok(None) };
    let suggested_name = suggestions::get_suggested_name(transaction, &contact)?;
    Ok(Some(ContactNames {
        revoked_contact: find_device_owner(transaction, &contact)?,
        suggested_name,
        name: contact.name,
    }))
}

/// Returns the name of the contact that had the revoked device for which `contact` stands.
pub(crate) fn find_device_owner(
    transaction: &mut dyn Transaction,
    contact: &ContactRecord,
) -> Result<Option<String>, StoreError> {
    let SenderKey::RevokedDevice(certificate) = contact.sender else { return Ok(None) };
    let mut owners = Vec::new();
    for certificate in [certificate].into_iter().chain(contact.predecessor) {
        owners.extend(find_by_sender(transaction, SenderKey::Identity(certificate.identity_id()))?);
    }
    Ok(owners.into_iter().min_by_key(|owner| owner.is_stranger).map(|owner| owner.name))
}

/// Returns the record of a new stranger with an unused id and name, without saving it.
pub(crate) fn create_stranger(
    transaction: &mut dyn Transaction,
    sender: SenderKey,
    mut conversation: Conversation,
) -> Result<ContactRecord, StoreError> {
    // Only a message can select another conversation for replies.
    conversation.last_written_at = Timestamp(1);
    let mut id = ContactId(compute_hash("gullwing/v4/contact-id", &sender));
    loop {
        let name = format!("{STRANGER_PREFIX}{}", hex::encode(&id.0[..4]));
        if !CONTACTS.contains(transaction, &id)? && !CONTACTS_BY_NAME.contains(transaction, &name)? {
            return Ok(ContactRecord::new(id, name, sender, conversation));
        }
        id = ContactId(compute_hash("gullwing/v1/next-contact-id", &id));
    }
}

/// Stores `contact`, and updates the issued routes, the indexes and the watched revocations if their keys have changed.
pub(crate) fn save_contact(transaction: &mut dyn Transaction, contact: &ContactRecord) -> Result<(), StoreError> {
    let previous = get_contact(transaction, contact.id)?;
    let get_route = |other: &Conversation| ((other.identity_id, other.mailbox_id), other.revision);
    for route @ (end, revision) in contact.conversations.iter().map(get_route) {
        if previous.iter().flat_map(|previous| &previous.conversations).all(|other| get_route(other) != route) {
            identities::record_route(transaction, end, revision)?;
        }
    }
    if previous.as_ref().is_some_and(|previous| !previous.has_same_routes(contact)) {
        groups::request_synchronization(transaction, Epoch(0))?;
    }
    if previous.as_ref().is_none_or(|previous| !previous.has_same_index_keys(contact)) {
        let revocation_ids = contact.list_revocation_ids();
        // The status of a later generation follows from that of the one which is still watched.
        for certificate in contact.list_certificates().filter(|_| matches!(contact.sender, SenderKey::Identity(_))) {
            watch_generations(transaction, certificate)?;
        }
        previous.map_or(Ok(()), |previous| delete_index_entries(transaction, &previous, &revocation_ids))?;
        CONTACTS_BY_NAME.put(transaction, &contact.name, &contact.id)?;
        for sender in contact.list_senders() {
            insert_index_entry(transaction, &CONTACTS_BY_SENDER, &sender, contact.id)?;
        }
        for id in &revocation_ids {
            if matches!(contact.sender, SenderKey::Identity(_)) {
                CONTACTS_BY_REVOCATION.put(transaction, id, &contact.id)?;
            }
        }
        for former in &contact.former_mailboxes {
            CONTACTS_BY_FORMER_MAILBOX.put(transaction, &former.id, &contact.id)?;
        }
        for conversation in &contact.conversations {
            CONTACTS_BY_CONVERSATION.put(transaction, &conversation.id, &contact.id)?;
        }
    }
    CONTACTS.put(transaction, &contact.id, contact)
}

/// A key that another contact has stays with that contact. Earlier releases let two contacts share a mailbox.
fn insert_index_entry<K: BorshSerialize + BorshDeserialize>(
    transaction: &mut dyn Transaction,
    index: &Table<K, ContactId>,
    key: &K,
    id: ContactId,
) -> Result<(), StoreError> {
    if index.contains(transaction, key)? { Ok(()) } else { index.put(transaction, key, &id) }
}

fn delete_index_entry<K: BorshSerialize + BorshDeserialize>(
    transaction: &mut dyn Transaction,
    index: &Table<K, ContactId>,
    key: &K,
    id: ContactId,
) -> Result<(), StoreError> {
    if index.get(transaction, key)? == Some(id) { index.delete(transaction, key).map(drop) } else { Ok(()) }
}

/// Returns the ids of the generations after that of `certificate` whose predecessors are all revoked. Their devices can
/// write before any announcement of theirs has arrived.
pub(crate) fn list_later_revocation_ids(
    transaction: &mut dyn Transaction,
    certificate: &Certificate,
) -> Result<Vec<RevocationId>, StoreError> {
    let (mut ids, mut previous_id) = (Vec::new(), certificate.revocation_id());
    for id in certificate.list_later_revocation_ids() {
        if get_revocation_status(transaction, &std::mem::replace(&mut previous_id, id))? != RevocationStatus::Revoked {
            break;
        }
        ids.push(id);
    }
    Ok(ids)
}

/// Deletes the entries of `contact`, and stops watching its revocations except `retained_ids`.
fn delete_index_entries(
    transaction: &mut dyn Transaction,
    contact: &ContactRecord,
    retained_ids: &[RevocationId],
) -> Result<(), StoreError> {
    CONTACTS_BY_NAME.delete(transaction, &contact.name)?;
    for sender in contact.list_senders() {
        delete_index_entry(transaction, &CONTACTS_BY_SENDER, &sender, contact.id)?;
    }
    let certificate = *contact.get_shared_state().certificate();
    let later_ids = match retained_ids.contains(&certificate.revocation_id()) {
        true => Vec::new(),
        false => list_later_revocation_ids(transaction, &certificate)?,
    };
    for id in contact.list_revocation_ids().into_iter().chain(later_ids) {
        delete_index_entry(transaction, &CONTACTS_BY_REVOCATION, &id, contact.id)?;
        if !retained_ids.contains(&id) && !CONTACTS_BY_REVOCATION.contains(transaction, &id)? {
            unwatch_revocation(transaction, &id)?;
        }
    }
    for former in &contact.former_mailboxes {
        delete_index_entry(transaction, &CONTACTS_BY_FORMER_MAILBOX, &former.id, contact.id)?;
    }
    for conversation in &contact.conversations {
        delete_index_entry(transaction, &CONTACTS_BY_CONVERSATION, &conversation.id, contact.id)?;
    }
    Ok(())
}

/// Deletes the contact `id` and its index entries.
pub(crate) fn delete_contact(transaction: &mut dyn Transaction, id: ContactId) -> Result<(), StoreError> {
    get_contact(transaction, id)?.map_or(Ok(()), |contact| delete_index_entries(transaction, &contact, &[]))?;
    set_verified_number(transaction, id, None)?;
    suggestions::delete_suggestion(transaction, id)?;
    set_immediate_confirmations(transaction, id, false)?;
    files::end_stranger_share(transaction, id)?;
    groups::request_synchronization(transaction, Epoch(0))?;
    CONTACTS.delete(transaction, &id).map(drop)
}

pub(crate) fn get_verified_number(
    transaction: &mut dyn Transaction,
    id: ContactId,
) -> Result<Option<String>, StoreError> {
    VERIFIED_NUMBERS.get(transaction, &id)
}

pub(crate) fn set_verified_number(
    transaction: &mut dyn Transaction,
    id: ContactId,
    number: Option<&String>,
) -> Result<(), StoreError> {
    match number {
        Some(number) => VERIFIED_NUMBERS.put(transaction, &id, number),
        None => VERIFIED_NUMBERS.delete(transaction, &id).map(drop),
    }
}

pub(crate) fn confirms_immediately(
    transaction: &mut dyn Transaction,
    id: ContactId,
    identity_id: LocalIdentityId,
) -> Result<bool, StoreError> {
    IMMEDIATE_CONFIRMATIONS.contains(transaction, &id, &identity_id)
}

/// Turns the immediate confirmations of the contact `id` on for the identity of its replies, or off for all.
pub(crate) fn set_immediate_confirmations(
    transaction: &mut dyn Transaction,
    id: ContactId,
    is_immediate: bool,
) -> Result<(), StoreError> {
    match get_contact(transaction, id)?.filter(|_| is_immediate) {
        Some(contact) => {
            IMMEDIATE_CONFIRMATIONS.insert(transaction, &id, &contact.get_reply_conversation().identity_id).map(drop)
        }
        None => IMMEDIATE_CONFIRMATIONS.delete_partition(transaction, &id).map(drop),
    }
}

/// Blocks or unblocks `sender`, which has no contact.
pub(crate) fn set_sender_blocked(
    transaction: &mut dyn Transaction,
    sender: SenderKey,
    is_blocked: bool,
) -> Result<(), StoreError> {
    match is_blocked {
        true => BLOCKED_SENDERS.put(transaction, &sender, &()),
        false => BLOCKED_SENDERS.delete(transaction, &sender).map(drop),
    }
}

/// Returns whether a sender is blocked whose contact is removed or replaced, so that nothing shows which links it has.
pub(crate) fn has_detached_blocks(transaction: &mut dyn Transaction) -> Result<bool, StoreError> {
    Ok(!BLOCKED_SENDERS.list_first(transaction, 1)?.is_empty()
        || !BLOCKED_MAILBOXES.list_first(transaction, 1)?.is_empty())
}

/// Applies the block of `contact`, or its absence, to the identities that it no longer stands for.
pub(crate) fn update_replaced_blocks(
    transaction: &mut dyn Transaction,
    contact: &ContactRecord,
) -> Result<(), StoreError> {
    contact.replaced_senders.iter().try_for_each(|sender| set_sender_blocked(transaction, *sender, contact.is_blocked))
}

/// Returns whether the contact of `sender` is blocked, was blocked when it was removed, or is a stranger that a blocked
/// contact has stood for.
pub(crate) fn is_sender_blocked(transaction: &mut dyn Transaction, sender: SenderKey) -> Result<bool, StoreError> {
    match find_by_sender(transaction, sender)? {
        Some(contact) => is_contact_blocked(transaction, &contact),
        None => BLOCKED_SENDERS.contains(transaction, &sender),
    }
}

/// Like [`is_sender_blocked`], for a sender whose `contact` exists.
pub(crate) fn is_contact_blocked(
    transaction: &mut dyn Transaction,
    contact: &ContactRecord,
) -> Result<bool, StoreError> {
    let mut is_blocked = contact.is_blocked;
    for sender in contact.list_senders().filter(|_| contact.is_stranger) {
        is_blocked |= BLOCKED_SENDERS.contains(transaction, &sender)?;
    }
    Ok(is_blocked)
}

/// Moves an earlier release's block of the mailbox of `route` to the identity that the mailbox has.
pub(crate) fn convert_mailbox_block(transaction: &mut dyn Transaction, route: &SignedRoute) -> Result<(), StoreError> {
    let mailbox = &route.route().mailbox;
    if BLOCKED_MAILBOXES.delete(transaction, &mailbox.into())? {
        set_sender_blocked(transaction, SenderKey::Identity(Certificate::from_mailbox(mailbox).identity_id()), true)?;
    }
    Ok(())
}

/// Makes the block of a contact cover the identity of the mailbox of `route`, if the contact has left that mailbox under
/// an earlier release. That release kept only the mailbox's hash, so the identity is unknown until it writes.
pub(crate) fn convert_former_mailbox(transaction: &mut dyn Transaction, route: &SignedRoute) -> Result<(), StoreError> {
    let mailbox = &route.route().mailbox;
    let Some(mut contact) = find_by_former_mailbox(transaction, mailbox.into())? else { return Ok(()) };
    let sender = SenderKey::Identity(Certificate::from_mailbox(mailbox).identity_id());
    if !contact.replaced_senders.contains(&sender) {
        contact.replaced_senders.push(sender);
        save_contact(transaction, &contact)?;
        if contact.is_blocked {
            set_sender_blocked(transaction, sender, true)?;
        }
    }
    Ok(())
}

/// Keeps the block of `contact`, which is being removed.
pub(crate) fn retain_block(transaction: &mut dyn Transaction, contact: &ContactRecord) -> Result<(), StoreError> {
    contact.list_senders().try_for_each(|sender| set_sender_blocked(transaction, sender, true))?;
    contact.former_mailboxes.iter().try_for_each(|former| BLOCKED_MAILBOXES.put(transaction, &former.id, &()))
}

/// Keeps `state`, from an envelope of `epoch`, for a conversation that does not exist yet.
pub(crate) fn save_early_state(
    transaction: &mut dyn Transaction,
    key: (SenderKey, LocalIdentityId),
    epoch: Epoch,
    state: PeerState,
) -> Result<(), StoreError> {
    let previous = EARLY_STATES.get(transaction, &key)?;
    let value = previous.map_or((epoch, state), |(other_epoch, other)| (epoch.max(other_epoch), state.merge(other)));
    EARLY_STATES.put(transaction, &key, &value)
}

pub(crate) fn take_early_state(
    transaction: &mut dyn Transaction,
    key: (SenderKey, LocalIdentityId),
) -> Result<Option<PeerState>, StoreError> {
    let value = EARLY_STATES.get(transaction, &key)?;
    EARLY_STATES.delete(transaction, &key).map(|_| value.map(|(_, state)| state))
}

pub(crate) fn delete_expired_states(transaction: &mut dyn Transaction, oldest_epoch: Epoch) -> Result<(), StoreError> {
    EARLY_STATES.delete_matching(transaction, |_, (epoch, _)| *epoch < oldest_epoch).map(drop)
}
