//! The reader of format 1, whose messages have no numbers and whose names are not normalized.

use std::collections::{BTreeMap, BTreeSet};

use borsh::BorshDeserialize;
use gullwing_protocol::key_chain::AdvertisedKey;
use gullwing_protocol::message::{MessageId, MessageKind, MessageSeed};
use gullwing_protocol::time::{Calendar, Timestamp};
use unicode_normalization::UnicodeNormalization as _;

use super::history::BODIES;
use super::released::{
    HistoryRecord, Link, LogId, OutboxRecord, OutgoingState, Payload, Position, ReleasedStore, VERSION_1_DEPARTURE,
};
use super::{take_table, version_2};
use crate::history::HistoryKey;
use crate::identities;
use crate::model::ids::{ContactId, MailboxId};
use crate::model::message::MessageDirection;
use crate::store::{StoreError, Transaction};

#[derive(BorshDeserialize)]
struct ContactRecord {
    id: ContactId,
    name: String,
    is_stranger: bool,
    link: Link,
    advertised_key: Option<AdvertisedKey>,
    _moved_at: Timestamp,
    _moved_from: Option<MailboxId>,
    local_mailbox: MailboxId,
    previous_local_mailbox: Option<MailboxId>,
    is_local_mailbox_fixed: bool,
}

pub(super) fn take_records(
    transaction: &mut dyn Transaction,
    calendar: &Calendar,
) -> Result<ReleasedStore, StoreError> {
    let mailboxes = identities::list_mailboxes(transaction)?;
    let mut used_names = mailboxes.iter().map(|mailbox| mailbox.name.clone()).collect();
    for mut mailbox in mailboxes {
        mailbox.name = normalize_unique_name(mailbox.name, &mut used_names);
        identities::save_mailbox(transaction, &mailbox)?;
    }
    let records = take_table::<ContactId, ContactRecord>(transaction, "contacts")?;
    let mut used_names = records.iter().map(|(_, record)| record.name.clone()).collect();
    let contacts = Vec::from_iter(records.into_iter().map(|(_, record)| convert_contact(record, &mut used_names)));
    let contacts_by_id = BTreeMap::from_iter(contacts.iter().map(|contact| (contact.id, contact)));

    let (mut released, mut former_mailboxes) = (ReleasedStore::default(), Vec::new());
    for (id, contact_id) in take_table::<MailboxId, ContactId>(transaction, "contacts_by_mailbox")? {
        if contacts_by_id.get(&contact_id).is_some_and(|contact| id != (&contact.link.keys).into()) {
            released.departures.insert(id, VERSION_1_DEPARTURE);
            former_mailboxes.push((contact_id, id));
        }
    }
    take_history(transaction, calendar, &mut released)?;
    take_outbox(transaction, &contacts_by_id, &mut released)?;
    version_2::complete_records(transaction, calendar, released, contacts, former_mailboxes)
}

/// Returns the NFC form of `name`, with a number if that is another of the `used_names`.
fn normalize_unique_name(name: String, used_names: &mut BTreeSet<String>) -> String {
    let normalized_name = String::from_iter(name.nfc());
    if normalized_name == name {
        return name;
    }
    let numbered_names = (2..).map(|number| format!("{normalized_name}-{number}"));
    let mut candidates = std::iter::once(normalized_name.clone()).chain(numbered_names);
    candidates.find(|candidate| used_names.insert(candidate.clone())).expect("the candidates are unbounded")
}

fn convert_contact(record: ContactRecord, used_names: &mut BTreeSet<String>) -> version_2::ContactRecord {
    version_2::ContactRecord {
        id: record.id,
        name: normalize_unique_name(record.name, used_names),
        is_stranger: record.is_stranger,
        is_blocked: false,
        has_conflict: false,
        is_reported_claimant: false,
        link: record.link,
        advertised_key: record.advertised_key,
        local_mailbox: record.local_mailbox,
        former_local_mailboxes: record.previous_local_mailbox.into_iter().collect(),
        is_move_unacknowledged: record.previous_local_mailbox.is_some(),
        is_local_mailbox_fixed: record.is_local_mailbox_fixed,
        accepted_mailbox: record.local_mailbox,
    }
}

/// Takes the messages in the order in which version 1 listed them. A sent one is saved unless the outbox has it.
fn take_history(
    transaction: &mut dyn Transaction,
    calendar: &Calendar,
    released: &mut ReleasedStore,
) -> Result<(), StoreError> {
    let mut records = take_table::<HistoryKey, (ContactId, String, Timestamp, Vec<u8>)>(transaction, "history")?;
    records.sort_by_key(|(_, (_, _, timestamp, _))| *timestamp);
    for (key @ (direction, id), (contact_id, mailbox, timestamp, body)) in records {
        BODIES.put(transaction, &key, &body)?;
        released
            .history
            .push((key, HistoryRecord { contact_id, mailbox: mailbox.nfc().collect(), timestamp, order: None }));
        if direction == MessageDirection::Outgoing {
            let last_save = Some((calendar.get_epoch(timestamp), Vec::new()));
            released.outgoing_states.insert(id, OutgoingState { last_save, ..OutgoingState::default() });
        }
    }
    Ok(())
}

/// Takes the pending messages, and numbers them.
fn take_outbox(
    transaction: &mut dyn Transaction,
    contacts: &BTreeMap<ContactId, &version_2::ContactRecord>,
    released: &mut ReleasedStore,
) -> Result<(), StoreError> {
    for (id, (_, seed, contact_id, kind)) in
        take_table::<_, (MessageId, MessageSeed, ContactId, MessageKind)>(transaction, "outbox")?
    {
        let Some(contact) = contacts.get(&contact_id) else { continue };
        let (sender, previous_sender) = (contact.local_mailbox, contact.former_local_mailboxes.first().copied());
        let log_id = LogId { contact_id, first_mailbox: previous_sender.unwrap_or(sender) };
        let (position, payload) = if kind.is_content() {
            let position = released.logs.entry(log_id).or_default().append_message(log_id, id);
            let state = OutgoingState { seed: Some(seed), position: Some(position), ..OutgoingState::default() };
            released.outgoing_states.insert(id, state);
            (position, Payload::Content(None))
        } else {
            (
                Position { log_id, sequence: 0, previous: None },
                Payload::Control { sender, previous_sender, _move_count: 0 },
            )
        };
        released.outbox.push(OutboxRecord { seed, position, due_at: None, payload });
    }
    Ok(())
}
