//! The conversion of the records of an earlier release's store or backup.

mod contacts;
mod conversations;

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::contact_link::ContactLink;
use gullwing_protocol::key_chain::AdvertisedKey;
use gullwing_protocol::message::{MessageId, MessageKind, MessageSeed};
use gullwing_protocol::time::{Calendar, Epoch, Timestamp};

pub(crate) use self::contacts::CONTACT_TABLES_V2;
use self::contacts::{CONTACTS_BY_MAILBOX_V2, CONTACTS_V2, ContactV2};
use crate::contacts::{
    CONTACTS_BY_NAME, ContactId, Departure, FORMER_MAILBOXES, FormerMailbox, deserialize_stored_link,
};
use crate::conversation::{Conversation, ConversationId};
use crate::history::{HistoryKey, HistoryRecord, MessageDirection, OUTGOING_STATES, OutgoingState};
use crate::mailboxes::{MAILBOXES, MailboxId};
use crate::names::normalize_name;
use crate::outbox::{OutboxRecord, Payload};
use crate::store::{StoreError, Table, Transaction};

const CURRENT_RECORD_VERSION: u32 = 3;
/// Absent in version 1.
const RECORD_VERSION: Table<(), u32> = Table::new("record_version");

type MigrationStep = fn(&mut dyn Transaction, &Calendar) -> Result<(), StoreError>;

/// The conversions from version 2, in order. They share one transaction, and also run on a new, empty store.
const VERSION_3_STEPS: &[MigrationStep] = &[
    crate::receive::clear_final_responses,
    conversations::migrate_conversation_tables,
    contacts::migrate_contact_tables,
];

/// Present from the conversion of version 1 contacts until the first complete poll, which fetches the last messages
/// of that version. They have no sequence numbers, so afterwards the thief of a former mailbox could imitate one.
pub(crate) const AWAITS_VERSION_1_MESSAGES: Table<(), ()> = Table::new("awaits_version_1_messages");

const CONTACTS_V1: Table<ContactId, ContactV1> = Table::new("contacts");
const HISTORY_V1: Table<HistoryKey, HistoryV1> = Table::new("history");
const OUTBOX_V1: Table<MessageId, OutboxV1> = Table::new("outbox");
const UNCLAIMED_REPORTS_V1: &str = "unclaimed_reports";

/// The tables that a restore copies before they are converted.
pub(crate) const BACKUP_TABLES: &[&str] = &[
    RECORD_VERSION.name(),
    AWAITS_VERSION_1_MESSAGES.name(),
    CONTACTS_V1.name(),
    HISTORY_V1.name(),
    OUTBOX_V1.name(),
    conversations::CONVERSATIONS_V2.name(),
    conversations::OUTGOING_STATES_V2.name(),
];

#[derive(BorshSerialize, BorshDeserialize)]
struct ContactV1 {
    id: ContactId,
    name: String,
    is_stranger: bool,
    #[borsh(deserialize_with = "deserialize_stored_link")]
    link: ContactLink,
    advertised_key: Option<AdvertisedKey>,
    moved_at: Timestamp,
    moved_from: Option<MailboxId>,
    local_mailbox: MailboxId,
    previous_local_mailbox: Option<MailboxId>,
    is_local_mailbox_fixed: bool,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct HistoryV1 {
    contact_id: ContactId,
    mailbox: String,
    timestamp: Timestamp,
    body: Vec<u8>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct OutboxV1 {
    id: MessageId,
    seed: MessageSeed,
    contact_id: ContactId,
    kind: MessageKind,
    sent_at: Timestamp,
    body: Vec<u8>,
}

pub(crate) fn is_migrated(transaction: &mut dyn Transaction) -> Result<bool, StoreError> {
    Ok(RECORD_VERSION.get(transaction, &())? == Some(CURRENT_RECORD_VERSION))
}

/// Converts the records of every earlier version, unless another process has.
pub(crate) fn migrate_records(transaction: &mut dyn Transaction, calendar: &Calendar) -> Result<(), StoreError> {
    let version = RECORD_VERSION.get(transaction, &())?.unwrap_or(1);
    if version > CURRENT_RECORD_VERSION {
        return Err(StoreError::UnsupportedVersion { version, supported_version: CURRENT_RECORD_VERSION });
    }
    if version < 2 {
        migrate_to_version_2(transaction, calendar)?;
    }
    if version < 3 {
        VERSION_3_STEPS.iter().try_for_each(|step| step(transaction, calendar))?;
    }
    RECORD_VERSION.put(transaction, &(), &CURRENT_RECORD_VERSION)
}

fn migrate_to_version_2(transaction: &mut dyn Transaction, calendar: &Calendar) -> Result<(), StoreError> {
    migrate_mailboxes(transaction)?;
    migrate_contacts(transaction)?;
    migrate_history(transaction, calendar)?;
    migrate_outbox(transaction)?;
    clear_tables(transaction, &[CONTACTS_V1.name(), HISTORY_V1.name(), OUTBOX_V1.name(), UNCLAIMED_REPORTS_V1])
}

fn clear_tables(transaction: &mut dyn Transaction, tables: &[&'static str]) -> Result<(), StoreError> {
    for table in tables {
        for (key, _) in transaction.list_records(table, usize::MAX)? {
            transaction.delete_record(table, &key)?;
        }
    }
    Ok(())
}

/// Returns the NFC form of `name`, with a number if that is another of the `used_names`.
fn normalize_unique_name(name: String, used_names: &mut BTreeSet<String>) -> String {
    let normalized_name = normalize_name(&name);
    if normalized_name == name {
        return name;
    }
    let numbered_names = (2..).map(|number| format!("{normalized_name}-{number}"));
    let mut candidates = std::iter::once(normalized_name.clone()).chain(numbered_names);
    candidates.find(|candidate| used_names.insert(candidate.clone())).expect("the candidates are unbounded")
}

fn migrate_mailboxes(transaction: &mut dyn Transaction) -> Result<(), StoreError> {
    let mailboxes = MAILBOXES.list_values(transaction)?;
    let mut used_names = mailboxes.iter().map(|mailbox| mailbox.name.clone()).collect();
    for mut mailbox in mailboxes {
        mailbox.name = normalize_unique_name(mailbox.name, &mut used_names);
        MAILBOXES.put(transaction, &mailbox.id, &mailbox)?;
    }
    Ok(())
}

fn migrate_contacts(transaction: &mut dyn Transaction) -> Result<(), StoreError> {
    let mut used_names = CONTACTS_BY_NAME.delete_matching(transaction, |_, _| true)?.into_iter().collect();
    for record in CONTACTS_V1.list_values(transaction)? {
        let contact = ContactV2 {
            id: record.id,
            name: normalize_unique_name(record.name, &mut used_names),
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
        };
        CONTACTS_BY_NAME.put(transaction, &contact.name, &contact.id)?;
        CONTACTS_V2.put(transaction, &contact.id, &contact)?;
        AWAITS_VERSION_1_MESSAGES.put(transaction, &(), &())?;
    }
    for (mailbox_id, contact_id) in CONTACTS_BY_MAILBOX_V2.list(transaction)? {
        if let Some(contact) = CONTACTS_V1.get(transaction, &contact_id)?
            && mailbox_id != (&contact.link.keys).into()
        {
            let departure = Departure {
                local_mailbox: contact.local_mailbox,
                move_count: 0,
                last_sequence: 0,
                last_id: None,
                notice_predecessor: None,
                epoch: Epoch(0),
                announced_at: Timestamp(u64::MAX),
                version_1_time: (contact.moved_from == Some(mailbox_id)).then_some(contact.moved_at),
                target_id: None,
                precedes_added_link: false,
            };
            FORMER_MAILBOXES.put(transaction, &mailbox_id, &FormerMailbox::new(contact_id, Some(departure)))?;
        }
    }
    Ok(())
}

/// Inserts the messages in the order in which version 1 listed them.
fn migrate_history(transaction: &mut dyn Transaction, calendar: &Calendar) -> Result<(), StoreError> {
    let mut records = HISTORY_V1.list(transaction)?;
    records.sort_by_key(|(_, record)| record.timestamp);
    for (key @ (direction, id), HistoryV1 { contact_id, mailbox, timestamp, body }) in records {
        HistoryRecord { contact_id, mailbox: normalize_name(&mailbox), timestamp, order: None }.insert(
            transaction,
            key,
            &body,
        )?;
        if direction == MessageDirection::Outgoing {
            let last_save = Some((calendar.get_epoch(timestamp), Vec::new()));
            OUTGOING_STATES.put(transaction, &id, &OutgoingState { last_save, ..OutgoingState::default() })?;
        }
    }
    Ok(())
}

fn migrate_outbox(transaction: &mut dyn Transaction) -> Result<(), StoreError> {
    for OutboxV1 { id, seed, contact_id, kind, .. } in OUTBOX_V1.list_values(transaction)? {
        let Some(contact) = CONTACTS_V2.get(transaction, &contact_id)? else { continue };
        let (sender, previous_sender) = (contact.local_mailbox, contact.former_local_mailboxes.first().copied());
        let (first_mailbox, move_count) = (previous_sender.unwrap_or(sender), previous_sender.is_some().into());
        let mut conversation = Conversation::load(transaction, ConversationId { contact_id, first_mailbox })?;
        let (position, payload) = match kind {
            MessageKind::Control => {
                (conversation.get_control_position(), Payload::Control { sender, previous_sender, move_count })
            }
            MessageKind::Content => {
                let position = conversation.append_message(transaction, id)?;
                let state = OutgoingState {
                    seed: Some(seed),
                    position: Some(position),
                    mailbox_id: Some(sender),
                    ..OutgoingState::default()
                };
                OUTGOING_STATES.put(transaction, &id, &state)?;
                (position, Payload::Content { written_at: None })
            }
        };
        conversation.save(transaction)?;
        OutboxRecord { seed, position, due_at: None, payload }.save(transaction)?;
    }
    Ok(())
}
