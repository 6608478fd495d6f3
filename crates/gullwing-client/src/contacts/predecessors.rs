//! The ids of the unconfirmed messages that precede a move, which its notice lists.
//!
//! Each message names only the one before it. Without the list, a lost phone's message that has the number of an
//! unfetched one would be the contact's until all later ones have arrived.

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::message::{IdPrefix, MessageId, MessageReference};

use super::attribution::attribute_outstanding_messages;
use super::moves::{FORMER_MAILBOXES, find_former_owner};
use super::recent_messages::reattribute_later_messages;
use super::{Arrival, CONTACTS, Departure, list_contacts_at};
use crate::conversation::ConversationId;
use crate::mailboxes::MailboxId;
use crate::store::{StoreError, Table, Transaction};

/// The list of the latest notice in each conversation.
pub(super) const LISTED_PREDECESSORS: Table<ConversationId, PredecessorList> = Table::new("listed_predecessors");

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct PredecessorList {
    sender_id: MailboxId,
    notice_id: MessageId,
    highest_sequence: u32,
    /// From `highest_sequence` downward.
    prefixes: Vec<IdPrefix>,
}

impl Arrival<'_> {
    /// Stores the envelope's list if it is from a contact's current mailbox, and applies it to the recent messages.
    pub(super) fn record_predecessors(self, transaction: &mut dyn Transaction) -> Result<(), StoreError> {
        let previous = self.envelope.part.header.as_ref().and_then(|header| header.previous);
        let Some((previous, prefixes)) = previous.zip(self.envelope.part.decode_predecessors()) else { return Ok(()) };
        let list = PredecessorList {
            sender_id: (&self.envelope.sender).into(),
            notice_id: self.envelope.part.seed.derive_id(),
            highest_sequence: previous.sequence,
            prefixes: prefixes.to_vec(),
        };
        for contact in list_contacts_at(transaction, list.sender_id)? {
            if contact
                .find_endpoint(self.mailbox_id)
                .is_none_or(|endpoint| endpoint.expects_envelopes_at(self.mailbox_id))
            {
                LISTED_PREDECESSORS.put(transaction, &contact.get_conversation_id_at(self.mailbox_id), &list)?;
            }
        }
        for id in self.list_former_senders().map(MailboxId::from) {
            if let Some((contact, mut former)) = find_former_owner(transaction, id)? {
                attribute_outstanding_messages(transaction, contact, &mut former)?;
                FORMER_MAILBOXES.put(transaction, &id, &former)?;
            }
            reattribute_later_messages(transaction, id)?;
        }
        Ok(())
    }
}

impl Departure {
    /// Returns the sender of the list that contains this departure's last message and the number of `reference`, and
    /// whether it has the id of `reference` there.
    fn compare_with_list(
        &self,
        transaction: &mut dyn Transaction,
        conversation_id: ConversationId,
        reference: MessageReference,
    ) -> Result<Option<(MailboxId, bool)>, StoreError> {
        let Some(list) = LISTED_PREDECESSORS.get(transaction, &conversation_id)? else { return Ok(None) };
        let compare_entry = |sequence, id: MessageId| {
            let prefix = list.prefixes.get(list.highest_sequence.checked_sub(sequence)? as usize)?;
            Some(*prefix == id.compute_prefix(list.notice_id))
        };
        let has_last_message = self.last_id.and_then(|id| compare_entry(self.last_sequence, id)) == Some(true);
        Ok(has_last_message.then_some(list.sender_id).zip(compare_entry(reference.sequence, reference.id)))
    }

    /// Returns whether a list that contains this departure's last message has another id for the number of `reference`.
    pub(super) fn excludes_message(
        &self,
        transaction: &mut dyn Transaction,
        conversation_id: ConversationId,
        reference: MessageReference,
    ) -> Result<bool, StoreError> {
        Ok(matches!(self.compare_with_list(transaction, conversation_id, reference)?, Some((_, false))))
    }

    /// Returns whether such a list has `reference` before this departure, and is from its target or the contact's
    /// current mailbox. The mailbox that was left can have sent a list too.
    pub(super) fn lists_message(
        &self,
        transaction: &mut dyn Transaction,
        conversation_id: ConversationId,
        reference: MessageReference,
    ) -> Result<bool, StoreError> {
        let Some((sender_id, true)) = self.compare_with_list(transaction, conversation_id, reference)? else {
            return Ok(false);
        };
        let current_id =
            CONTACTS.get(transaction, &conversation_id.contact_id)?.map(|contact| contact.get_mailbox_id());
        Ok(reference.sequence <= self.last_sequence && [self.target_id, current_id].contains(&Some(sender_id)))
    }
}
