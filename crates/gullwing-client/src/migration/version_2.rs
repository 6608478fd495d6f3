//! The reader of format 2.

use std::collections::{BTreeMap, BTreeSet};

use borsh::BorshDeserialize;
use gullwing_protocol::key_chain::AdvertisedKey;
use gullwing_protocol::mailbox::MailboxKeys;
use gullwing_protocol::message::{MessageId, MessageReference};
use gullwing_protocol::time::{Calendar, Epoch, Timestamp};
use itertools::Itertools as _;

use super::history::BODIES;
use super::released::{
    Contact, Endpoint, Gap, HistoryRecord, Link, Log, LogId, NumberingId, PartialKey, PartialMessage, ReceivedRange,
    ReleasedStore, SenderOrder, VERSION_1_DEPARTURE,
};
use super::{take_table, version_3};
use crate::history::HistoryKey;
use crate::model::ids::{ContactId, MailboxId};
use crate::model::message::MessageDirection;
use crate::store::{StoreError, Transaction};
use crate::{identities, receive, received_ids};

#[derive(BorshDeserialize)]
pub(super) struct ContactRecord {
    pub id: ContactId,
    pub name: String,
    pub is_stranger: bool,
    pub is_blocked: bool,
    pub has_conflict: bool,
    pub is_reported_claimant: bool,
    pub link: Link,
    pub advertised_key: Option<AdvertisedKey>,
    pub local_mailbox: MailboxId,
    pub former_local_mailboxes: Vec<MailboxId>,
    pub is_move_unacknowledged: bool,
    pub is_local_mailbox_fixed: bool,
    pub accepted_mailbox: MailboxId,
}

#[derive(BorshDeserialize)]
struct Departure {
    _move_count: u8,
    last_sequence: Option<u32>,
    epoch: Epoch,
}

#[derive(BorshDeserialize)]
struct LogRecord {
    _id: LogId,
    highest_sequence: u32,
    _last_message: Option<MessageReference>,
    _pending_sequences: BTreeSet<u32>,
    key_change_sequence: u32,
    confirmation_id: Option<MessageId>,
    ranges: Vec<RangeRecord>,
    ignored_sequence: u32,
    untracked_sequence: u32,
    generation: u32,
}

#[derive(BorshDeserialize)]
struct RangeRecord {
    first_sequence: u32,
    last_message: MessageReference,
    id_checksum: u64,
    gap: Option<Gap>,
    /// Whether a later branch has used its numbers.
    is_superseded: bool,
}

/// The contact, the mailbox's name, the timestamp, and a sequence number or the timestamp of a version 1 message.
type MessageRecord = (ContactId, String, Timestamp, Option<(NumberingId, u64)>);
/// The ids of the numbered messages in the history.
type ReceivedIds = BTreeMap<(NumberingId, u32), MessageId>;

pub(super) fn take_records(
    transaction: &mut dyn Transaction,
    calendar: &Calendar,
) -> Result<ReleasedStore, StoreError> {
    let logs = take_table::<LogId, LogRecord>(transaction, "conversations")?;
    let (history, ids) = convert_history(take_table(transaction, "history_v2")?, logs.iter().map(|(id, _)| *id));
    let mut released = ReleasedStore {
        logs: logs.into_iter().map(|(id, log)| (id, convert_log(id, log, &ids))).collect(),
        history,
        outgoing_states: take_table(transaction, "outgoing_states")?.into_iter().collect(),
        ..ReleasedStore::default()
    };
    version_3::take_sent_records(transaction, &mut released)?;
    let contacts =
        take_table::<ContactId, _>(transaction, "contacts_v2")?.into_iter().map(|(_, contact)| contact).collect();
    let mut former_mailboxes = Vec::new();
    for (id, (contact_id, departure)) in take_table::<_, (_, Option<Departure>)>(transaction, "former_mailboxes")? {
        // A replaced link and a move under version 1 have no departure. Only the former restarts a log.
        let has_restarted = || released.logs.iter().any(|(id, log)| id.contact_id == contact_id && log.generation > 0);
        let end = departure.map(|departure| (departure.epoch, departure.last_sequence.unwrap_or(0)));
        let end = end.or_else(|| (!has_restarted()).then_some(VERSION_1_DEPARTURE));
        released.departures.extend(end.map(|end| (id, end)));
        former_mailboxes.push((contact_id, id));
    }
    for ((id, _), keys) in take_table::<(MailboxId, MailboxId), MailboxKeys>(transaction, "early_moves")? {
        released.unreported_moves.entry(id).or_default().push(keys);
    }
    complete_records(transaction, calendar, released, contacts, former_mailboxes)
}

/// Adds to `released` what versions 1 and 2 store alike, or lack. It must have the history and the logs.
pub(super) fn complete_records(
    transaction: &mut dyn Transaction,
    calendar: &Calendar,
    mut released: ReleasedStore,
    contacts: Vec<ContactRecord>,
    former_mailboxes: Vec<(ContactId, MailboxId)>,
) -> Result<ReleasedStore, StoreError> {
    receive::clear_final_responses(transaction, calendar)?;
    let mailboxes = identities::list_mailboxes(transaction)?;
    let find_mailbox_id = |name: &str| mailboxes.iter().find(|mailbox| mailbox.name == name).map(|mailbox| mailbox.id);
    let mut used_mailboxes = BTreeMap::<_, BTreeMap<_, bool>>::new();
    for ((direction, id), record) in &released.history {
        let Some(mailbox_id) = find_mailbox_id(&record.mailbox) else { continue };
        let is_outgoing = *direction == MessageDirection::Outgoing;
        *used_mailboxes.entry(record.contact_id).or_default().entry(mailbox_id).or_default() |= is_outgoing;
        if let Some(state) = released.outgoing_states.get_mut(id).filter(|_| is_outgoing) {
            state.mailbox_id = Some(mailbox_id);
        }
    }
    let claimant_ids =
        Vec::from_iter(contacts.iter().filter(|contact| contact.is_reported_claimant).map(|contact| contact.id));
    let mut former_mailboxes = former_mailboxes.into_iter().into_group_map();
    for record in contacts {
        // The other mailboxes of a contact with a fixed one may be those that it was moved from.
        let used = used_mailboxes.remove(&record.id).filter(|_| !record.is_local_mailbox_fixed).into_iter().flatten();
        let has_log = |id: &MailboxId| released.logs.contains_key(&LogId { contact_id: record.id, first_mailbox: *id });
        let logged = mailboxes.iter().map(|mailbox| mailbox.id).filter(has_log).map(|id| (id, false));
        let (other_mailboxes, former_mailboxes) = (used.chain(logged).collect(), former_mailboxes.remove(&record.id));
        // Whom a claimant has claimed to be is not stored. It is a contact that has moved.
        let claims =
            claimant_ids.iter().filter(|_| former_mailboxes.is_some()).map(|claimant_id| [record.id, *claimant_id]);
        released.reported_claims.extend(claims);
        released.contacts.push(convert_contact(record, other_mailboxes, former_mailboxes.unwrap_or_default()));
    }
    take_partial_messages(transaction, calendar, &mut released).map(|()| released)
}

/// `other_mailboxes` are the local mailboxes that the contact may have used, each with whether the user wrote there.
fn convert_contact(
    record: ContactRecord,
    other_mailboxes: Vec<(MailboxId, bool)>,
    former_mailboxes: Vec<MailboxId>,
) -> Contact {
    let mut endpoint = Endpoint::new(record.id, [record.former_local_mailboxes, vec![record.local_mailbox]].concat());
    endpoint.acknowledged_index = if record.is_move_unacknowledged { 0 } else { endpoint.mailboxes.len() - 1 };
    (endpoint.advertised_key, endpoint.last_written_at) = (record.advertised_key, Timestamp(1));
    let mut endpoints = vec![endpoint];
    for (id, is_accepted) in [(record.accepted_mailbox, !record.is_stranger)].into_iter().chain(other_mailboxes) {
        let index = endpoints.iter().position(|endpoint| endpoint.mailboxes.contains(&id)).unwrap_or(endpoints.len());
        endpoints.extend((index == endpoints.len()).then(|| Endpoint::new(record.id, vec![id])));
        endpoints[index].is_accepted |= is_accepted;
    }
    let ContactRecord { id, name, is_stranger, is_blocked, link, .. } = record;
    let claimant_ids = record.has_conflict.then_some(id).into_iter().collect();
    Contact {
        id,
        name,
        is_stranger,
        is_blocked,
        claimant_ids,
        link,
        last_reported_link: None,
        former_mailboxes,
        endpoints,
    }
}

fn convert_history(
    records: Vec<(HistoryKey, MessageRecord)>,
    log_ids: impl Iterator<Item = LogId>,
) -> (Vec<(HistoryKey, HistoryRecord)>, ReceivedIds) {
    // Version 1 messages had a numbering of their own.
    let first_numberings =
        BTreeMap::from_iter(log_ids.map(|id| (id.compute_numbering_id(None), id.compute_numbering_id(Some(0)))));
    let mut ids = ReceivedIds::new();
    for ((_, id), (.., order)) in &records {
        ids.extend(order.and_then(|(numbering_id, number)| Some(((numbering_id, number.try_into().ok()?), *id))));
    }
    let convert_record = |(key @ (_, id), (contact_id, mailbox, timestamp, order)): (HistoryKey, MessageRecord)| {
        let order = order.map(|(numbering_id, number)| {
            let sequence = number.try_into().unwrap_or(0);
            SenderOrder {
                numbering_id: first_numberings.get(&numbering_id).copied().unwrap_or(numbering_id),
                message: MessageReference { sequence, id },
                previous_id: ids.range((numbering_id, 0)..(numbering_id, sequence)).next_back().map(|(_, id)| *id),
                written_at: timestamp,
                follows_fork: false,
                monotonic_time: None,
            }
        });
        (key, HistoryRecord { contact_id, mailbox, timestamp, order })
    };
    (records.into_iter().map(convert_record).collect(), ids)
}

fn convert_log(id: LogId, record: LogRecord, ids: &ReceivedIds) -> Log {
    let mut log = Log {
        highest_sequence: record.highest_sequence,
        key_change_sequence: record.key_change_sequence,
        replacement_sequence: record.key_change_sequence,
        confirmation_ids: record.confirmation_id.into_iter().collect(),
        ignored_sequence: record.ignored_sequence,
        untracked_sequence: record.untracked_sequence,
        generation: record.generation,
        ..Log::default()
    };
    let numbering_id = id.compute_numbering_id(Some(record.generation));
    for RangeRecord { first_sequence, last_message, id_checksum, gap, is_superseded } in record.ranges {
        let previous = gap.map(|gap| gap.last_message);
        let messages = ids.range((numbering_id, first_sequence)..(numbering_id, last_message.sequence));
        let messages =
            messages.filter(|_| !is_superseded).map(|(&(_, sequence), &id)| MessageReference { sequence, id });
        let mut lower_message = previous;
        for message in messages.chain([last_message]) {
            let lower_message = lower_message.replace(message);
            let is_adjacent =
                |lower: &MessageReference| message.sequence == first_sequence || lower.sequence + 1 == message.sequence;
            log.received_messages.push((message, lower_message.filter(is_adjacent)));
        }
        let (is_withdrawal, ignored_sequence) = (false, 0);
        log.received_ranges.push(ReceivedRange {
            first_sequence,
            last_message,
            id_checksum,
            previous,
            gap,
            is_withdrawal,
            ignored_sequence,
        });
    }
    log
}

/// Delivers the messages whose parts were divided between contacts. The parts of an incomplete one are kept under every
/// mailbox that their contact has had, because it is not stored which one sent them.
fn take_partial_messages(
    transaction: &mut dyn Transaction,
    calendar: &Calendar,
    released: &mut ReleasedStore,
) -> Result<(), StoreError> {
    let mut messages = BTreeMap::<_, Vec<_>>::new();
    let records =
        take_table::<(ContactId, MailboxId, MessageId, u16), PartialMessage>(transaction, "partial_messages")?;
    for ((contact_id, mailbox_id, id, part_count), partial) in records {
        let contact = released.contacts.iter().find(|contact| contact.id == contact_id);
        messages.entry((mailbox_id, id, part_count)).or_default().extend(contact.map(|contact| (contact, partial)));
    }
    for ((mailbox_id, id, part_count), shares) in messages {
        let parts = BTreeMap::from_iter(shares.iter().flat_map(|(_, partial)| &partial.parts));
        // A text to which a stranger has contributed does not get a chosen name.
        if let Some((contact, partial)) = shares.iter().min_by_key(|(contact, _)| !contact.is_stranger)
            && parts.len() == usize::from(part_count)
            && !received_ids::is_message_delivered(transaction, id)?
        {
            let (key, timestamp) = ((MessageDirection::Incoming, id), calendar.get_start(partial.newest_epoch));
            let mailbox =
                identities::get_mailbox(transaction, mailbox_id)?.map(|mailbox| mailbox.name).unwrap_or_default();
            BODIES.put(transaction, &key, &parts.values().flat_map(|(_, body)| body).copied().collect())?;
            received_ids::record_delivered_id(transaction, id)?;
            released.history.push((key, HistoryRecord { contact_id: contact.id, mailbox, timestamp, order: None }));
            released.recovered_ids.push(id);
            continue;
        }
        for (contact, partial) in shares {
            let keys = contact.list_mailbox_ids().map(|sender_id| PartialKey { sender_id, mailbox_id, id, part_count });
            released.partial_messages.extend(keys.map(|key| (key, partial.clone())));
        }
    }
    Ok(())
}
