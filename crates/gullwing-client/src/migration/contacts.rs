//! The conversion of contacts, their moves and their partial messages from version 2.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::contact_link::ContactLink;
use gullwing_protocol::key_chain::AdvertisedKey;
use gullwing_protocol::mailbox::MailboxKeys;
use gullwing_protocol::message::MessageId;
use gullwing_protocol::time::{Calendar, Epoch, Timestamp};
use itertools::Itertools as _;

use crate::contacts::{
    CONTACTS, ContactId, ContactRecord, Departure, FORMER_MAILBOXES, FormerMailbox, MoveProof, REPORTED_CLAIMS,
    UNREVIEWED_MAILBOXES, deserialize_stored_link, store_proof,
};
use crate::conversation::{Conversation, ConversationId};
use crate::history::{HISTORY, HistoryRecord, MessageDirection, SenderOrder, StreamId};
use crate::incoming::{PARTIAL_MESSAGES, PartialKey, PartialMessage, insert_recovered_message, is_message_delivered};
use crate::mailboxes::{MAILBOXES, MailboxId};
use crate::store::{StoreError, Table, Transaction};

pub(super) const CONTACTS_V2: Table<ContactId, ContactV2> = Table::new("contacts_v2");
pub(super) const CONTACTS_BY_MAILBOX_V2: Table<MailboxId, ContactId> = Table::new("contacts_by_mailbox");
const FORMER_MAILBOXES_V2: Table<MailboxId, (ContactId, Option<DepartureV2>)> = Table::new("former_mailboxes");
const EARLY_MOVES_V2: Table<(MailboxId, MailboxId), (MailboxKeys, DepartureV2)> = Table::new("early_moves");
const PARTIAL_MESSAGES_V2: Table<(ContactId, MailboxId, MessageId, u16), PartialMessage> =
    Table::new("partial_messages");

/// The tables that a restore copies before they are converted.
pub(crate) const CONTACT_TABLES_V2: &[&str] = &[
    CONTACTS_V2.name(),
    CONTACTS_BY_MAILBOX_V2.name(),
    FORMER_MAILBOXES_V2.name(),
    EARLY_MOVES_V2.name(),
    PARTIAL_MESSAGES_V2.name(),
];

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct ContactV2 {
    pub id: ContactId,
    pub name: String,
    pub is_stranger: bool,
    pub is_blocked: bool,
    pub has_conflict: bool,
    pub is_reported_claimant: bool,
    #[borsh(deserialize_with = "deserialize_stored_link")]
    pub link: ContactLink,
    pub advertised_key: Option<AdvertisedKey>,
    pub local_mailbox: MailboxId,
    pub former_local_mailboxes: Vec<MailboxId>,
    pub is_move_unacknowledged: bool,
    pub is_local_mailbox_fixed: bool,
    pub accepted_mailbox: MailboxId,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct DepartureV2 {
    move_count: u8,
    last_sequence: Option<u32>,
    epoch: Epoch,
}

impl DepartureV2 {
    fn convert(self, local_mailbox: MailboxId) -> Departure {
        let last_sequence = self.last_sequence.unwrap_or(0);
        Departure {
            local_mailbox,
            move_count: self.move_count,
            last_sequence,
            last_id: None,
            notice_predecessor: None,
            epoch: self.epoch,
            announced_at: Timestamp(u64::MAX),
            version_1_time: None,
            target_id: None,
            precedes_added_link: false,
        }
    }
}

pub(super) fn migrate_contact_tables(transaction: &mut dyn Transaction, calendar: &Calendar) -> Result<(), StoreError> {
    let mut histories = HISTORY.list(transaction)?.into_iter().into_group_map_by(|(_, record)| record.contact_id);
    let mailboxes = MAILBOXES.list_values(transaction)?;
    let records = CONTACTS_V2.list_values(transaction)?;
    // Version 2 does not record whom a claimant has claimed to be.
    for claimant in records.iter().filter(|record| record.is_reported_claimant) {
        records.iter().try_for_each(|contact| REPORTED_CLAIMS.put(transaction, &[contact.id, claimant.id], &()))?;
    }
    for record in records {
        // The other mailboxes of a contact with a fixed one may be those that it was moved from.
        let history = histories.remove(&record.id).filter(|_| !record.is_local_mailbox_fixed);
        let (reply_mailbox, mut contact) = (record.local_mailbox, convert_contact(record));
        for ((direction, _), entry) in history.into_iter().flatten() {
            if let Some(mailbox) = mailboxes.iter().find(|mailbox| mailbox.name == entry.mailbox) {
                contact.get_or_insert_endpoint(mailbox.id).is_accepted |= direction == MessageDirection::Outgoing;
            }
        }
        for first_mailbox in mailboxes.iter().map(|mailbox| mailbox.id) {
            if Conversation::exists(transaction, ConversationId { contact_id: contact.id, first_mailbox })? {
                contact.get_or_insert_endpoint(first_mailbox);
            }
        }
        contact.select_mailbox(reply_mailbox);
        contact.save(transaction)?;
    }
    migrate_moves(transaction)?;
    migrate_partial_messages(transaction, calendar)?;
    super::clear_tables(transaction, CONTACT_TABLES_V2)
}

fn convert_contact(record: ContactV2) -> ContactRecord {
    let mailboxes = [record.former_local_mailboxes, vec![record.local_mailbox]].concat();
    let mut contact = ContactRecord {
        name: record.name,
        is_stranger: record.is_stranger,
        is_blocked: record.is_blocked,
        // The claimant is unknown, so only the user resolves the conflict.
        claimant_ids: record.has_conflict.then_some(record.id).into_iter().collect(),
        ..ContactRecord::new(record.id, record.link, mailboxes[0])
    };
    let endpoint = contact.get_reply_endpoint_mut();
    (endpoint.mailboxes, endpoint.advertised_key) = (mailboxes, record.advertised_key);
    endpoint.acknowledged_index = if record.is_move_unacknowledged { 0 } else { endpoint.count_moves() };
    contact.get_or_insert_endpoint(record.accepted_mailbox).is_accepted = !record.is_stranger;
    contact
}

fn migrate_moves(transaction: &mut dyn Transaction) -> Result<(), StoreError> {
    for (mailbox_id, (contact_id, departure)) in FORMER_MAILBOXES_V2.list(transaction)? {
        let Some(contact) = CONTACTS.get(transaction, &contact_id)? else { continue };
        // Version 2 has no departure for a replaced link and for a move under version 1. Only the former restarts a log.
        let mut has_restarted = false;
        for endpoint in &contact.endpoints {
            has_restarted |= Conversation::load(transaction, endpoint.conversation_id)?.received.generation() > 0;
        }
        let version_1_move = DepartureV2 { move_count: 0, last_sequence: None, epoch: Epoch(0) };
        let departure = departure.or((!has_restarted).then_some(version_1_move));
        let departure = departure.map(|departure| departure.convert(contact.get_reply_mailbox()));
        FORMER_MAILBOXES.put(transaction, &mailbox_id, &FormerMailbox::new(contact_id, departure))?;
    }
    for (mailbox_id, former) in FORMER_MAILBOXES.list(transaction)? {
        if let Some(mut contact) = CONTACTS.get(transaction, &former.contact_id)? {
            contact.former_mailboxes.push(mailbox_id);
            contact.save(transaction)?;
        }
    }
    for contact in CONTACTS.list_values(transaction)? {
        contact.release_replaced_link(transaction)?;
    }
    for ((source_id, local_mailbox), (keys, departure)) in EARLY_MOVES_V2.list(transaction)? {
        if source_id != (&keys).into() {
            store_proof(
                transaction,
                source_id,
                MoveProof { keys, departure: departure.convert(local_mailbox), is_latest_move: false },
            )?;
            UNREVIEWED_MAILBOXES.put(transaction, &source_id, &())?;
        }
    }
    Ok(())
}

fn merge_parts(target: &mut PartialMessage, source: &PartialMessage) {
    target.newest_epoch = target.newest_epoch.max(source.newest_epoch);
    target.parts.extend(source.parts.clone());
}

/// Delivers the messages whose parts were divided between contacts. The parts of an incomplete one are stored under
/// every mailbox that their contact has had, because version 2 did not record which one sent them.
fn migrate_partial_messages(transaction: &mut dyn Transaction, calendar: &Calendar) -> Result<(), StoreError> {
    let mut messages = BTreeMap::<_, Vec<_>>::new();
    for ((contact_id, mailbox_id, id, part_count), partial) in PARTIAL_MESSAGES_V2.list(transaction)? {
        if let Some(contact) = CONTACTS.get(transaction, &contact_id)? {
            messages.entry((mailbox_id, id, part_count)).or_default().push((contact, partial));
        }
    }
    for ((mailbox_id, id, part_count), mut shares) in messages {
        let mut joined = PartialMessage::default();
        shares.iter().for_each(|(_, partial)| merge_parts(&mut joined, partial));
        if joined.parts.len() == usize::from(part_count) && !is_message_delivered(transaction, id)? {
            // A text to which a stranger has contributed does not get a chosen name.
            shares.sort_by_key(|(contact, _)| !contact.is_stranger);
            let (contact, timestamp) = (&shares[0].0, calendar.get_start(joined.newest_epoch));
            let mailbox = MAILBOXES.get(transaction, &mailbox_id)?.map(|mailbox| mailbox.name).unwrap_or_default();
            // Its sequence number is unknown, so it gets the stream that no numbered message has.
            let conversation = Conversation::load(transaction, contact.get_conversation_id_at(mailbox_id))?;
            let stream_id = StreamId::new(conversation.id, None);
            let order =
                Some(SenderOrder { stream_id, ..SenderOrder::new(&conversation, id, None, timestamp, timestamp) });
            let record = HistoryRecord { contact_id: contact.id, mailbox, timestamp, order };
            insert_recovered_message(transaction, id, &record, &joined.join_parts().1)?;
            continue;
        }
        for (contact, partial) in shares {
            for sender_id in contact.former_mailboxes.iter().copied().chain([contact.get_mailbox_id()]) {
                let key = PartialKey { sender_id, mailbox_id, id, part_count };
                let mut stored = PARTIAL_MESSAGES.get(transaction, &key)?.unwrap_or_default();
                merge_parts(&mut stored, &partial);
                PARTIAL_MESSAGES.put(transaction, &key, &stored)?;
            }
        }
    }
    Ok(())
}
