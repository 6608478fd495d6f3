//! The messages that may have overtaken the notice of their sender's move. A thief's must lose the contact's name.

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::mailbox::MailboxKeys;
use gullwing_protocol::message::{MessageId, MessageReference};
use gullwing_protocol::time::Timestamp;

use super::attribution::UnattributedMessage;
use super::moves::{FORMER_MAILBOXES, FormerMailbox, find_former_owner};
use super::{Arrival, CONFIRMATION_REQUESTS, ContactRecord, list_contacts_at};
use crate::conversation::Conversation;
use crate::delivery_reports::revert_confirmations;
use crate::history::{HISTORY, MessageDirection};
use crate::mailboxes::MailboxId;
use crate::store::{StoreError, Table, Transaction};

/// The messages of the history that were received while a notice that was written earlier can still arrive.
pub(crate) const RECENT_MESSAGES: Table<MessageId, RecentMessage> = Table::new("recent_messages");

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct RecentMessage {
    #[borsh(deserialize_with = "MailboxKeys::deserialize_trusted")]
    sender: MailboxKeys,
    /// The mailbox that sent it, if that was not the contact's yet and `sender` has authenticated it too.
    successor: Option<MailboxKeys>,
    message: UnattributedMessage,
    /// Whether another message had arrived with its sequence number.
    reuses_sequence: bool,
    pub received_at: Timestamp,
}

/// Records that `arrival` completes the message `id` of `contact`, before the conversation has it.
pub(super) fn record_recent_message(
    transaction: &mut dyn Transaction,
    arrival: Arrival<'_>,
    contact: &ContactRecord,
    id: MessageId,
) -> Result<(), StoreError> {
    let Some(header) = &arrival.envelope.part.header else { return Ok(()) };
    let conversation = Conversation::load(transaction, contact.get_conversation_id_at(arrival.mailbox_id))?;
    let has_overtaken_notice = !contact.has_had_mailbox((&arrival.envelope.sender).into());
    let recent = RecentMessage {
        sender: arrival.envelope.previous_sender.filter(|_| has_overtaken_notice).unwrap_or(arrival.envelope.sender),
        successor: has_overtaken_notice.then_some(arrival.envelope.sender),
        message: arrival.describe_message(id),
        reuses_sequence: conversation.has_received_sequence(transaction, header.sequence)?,
        received_at: arrival.received_at,
    };
    RECENT_MESSAGES.put(transaction, &id, &recent)
}

/// Passes the requests for confirmations in the recent messages of `stranger` to `contact`, which takes it over.
pub(super) fn transfer_confirmation_requests(
    transaction: &mut dyn Transaction,
    stranger: &ContactRecord,
    contact: &ContactRecord,
) -> Result<(), StoreError> {
    for (id, RecentMessage { message, .. }) in RECENT_MESSAGES.list(transaction)? {
        if message.header.is_some_and(|header| header.requests_confirmation)
            && HISTORY
                .get(transaction, &(MessageDirection::Incoming, id))?
                .is_some_and(|record| record.contact_id == stranger.id)
        {
            CONFIRMATION_REQUESTS.put(transaction, &contact.get_conversation_id_at(message.mailbox_id), &())?;
        }
    }
    Ok(())
}

/// Returns the recent messages from `source_id` that the contact of `former` lacks, and that `former` does not list.
pub(super) fn list_stranger_messages(
    transaction: &mut dyn Transaction,
    source_id: MailboxId,
    former: &FormerMailbox,
) -> Result<Vec<UnattributedMessage>, StoreError> {
    let mut messages = Vec::new();
    for (id, RecentMessage { sender, message, .. }) in RECENT_MESSAGES.list(transaction)? {
        if MailboxId::from(&sender) == source_id
            && former.unattributed_messages.iter().all(|other| other.id != id)
            && let Some(record) = HISTORY.get(transaction, &(MessageDirection::Incoming, id))?
            && record.contact_id != former.contact_id
        {
            messages.push(message);
        }
    }
    Ok(messages)
}

/// Gives a stranger the messages from `source_id` that were received after its owner announced a move, and that do not
/// precede that move. Also reverts what `source_id` has confirmed since the announcement.
pub(super) fn reattribute_later_messages(
    transaction: &mut dyn Transaction,
    source_id: MailboxId,
) -> Result<(), StoreError> {
    let Some((contact, mut former)) = find_former_owner(transaction, source_id)? else { return Ok(()) };
    let Some(announced_at) = former.departures.iter().map(|departure| departure.announced_at).min() else {
        return Ok(());
    };
    revert_confirmations(transaction, source_id, announced_at)?;
    // An unblocked stranger at that mailbox would defeat the block.
    if contact.is_blocked {
        return Ok(());
    }
    for (id, RecentMessage { sender, successor, message, reuses_sequence, received_at }) in
        RECENT_MESSAGES.list(transaction)?
    {
        let sender = successor
            .filter(|keys| contact.has_had_mailbox(keys.into()) || MailboxId::from(keys) == source_id)
            .unwrap_or(sender);
        if received_at < announced_at || MailboxId::from(&sender) != source_id {
            continue;
        }
        let sequence = message.header.as_ref().map_or(0, |header| header.sequence);
        let departures = message.list_departures(&contact, &former);
        // In a conversation without a proof, only the epoch and the timestamp order a message.
        let mut follows_move =
            departures.as_ref().is_none_or(|departures| departures.is_empty() && message.written_at > announced_at);
        let conversation = Conversation::load(transaction, contact.get_conversation_id_at(message.mailbox_id))?;
        let reference = MessageReference { sequence, id };
        // The chain from a later proof of the same move also has later messages, which may be lost.
        if let Some(departure) = departures.into_iter().flatten().min_by_key(|departure| departure.last_sequence)
            && !departure.is_in_notice_chain(transaction, &conversation, reference)?
        {
            follows_move |= sequence > departure.last_sequence
                || ((reuses_sequence
                    || sequence == departure.last_sequence
                    || departure.excludes_message(transaction, conversation.id, reference)?)
                    && !departure.vouches_for(transaction, &conversation, reference)?)
                || (conversation.received.has_fork()
                    && departure
                        .find_chain_message(transaction, &conversation, sequence)?
                        .is_some_and(|other| other.id != id));
        }
        if follows_move
            && let Some(record) = HISTORY.get(transaction, &(MessageDirection::Incoming, id))?
            && record.contact_id == contact.id
        {
            let mut owner = match list_contacts_at(transaction, source_id)?.pop() {
                Some(owner) => owner,
                None => ContactRecord::insert_stranger(transaction, sender, message.mailbox_id)?,
            };
            message.assign_to_contact(transaction, record, &mut owner)?;
            owner.save(transaction)?;
            // A successor that has yet to arrive can still vouch for it.
            former.unattributed_messages.push(message);
            FORMER_MAILBOXES.put(transaction, &source_id, &former)?;
        }
    }
    Ok(())
}
