//! The ids of the unconfirmed messages that precede a move, which its notice lists.
//!
//! Each message names only the one before it. Without the list, a lost phone's message that has the number of an
//! unfetched one would be the contact's until all later ones have arrived.

use gullwing_protocol::message::{IdPrefix, MessageReference};

use super::recent_messages::reattribute_later_messages;
use super::{Arrival, Departure, list_contacts_at};
use crate::conversation::ConversationId;
use crate::store::{StoreError, Table, Transaction};

/// The list of the latest notice in each conversation: its highest sequence number, and the ids from there downward.
pub(super) const LISTED_PREDECESSORS: Table<ConversationId, (u32, Vec<IdPrefix>)> = Table::new("listed_predecessors");

impl Arrival<'_> {
    /// Stores the envelope's list if it is from a contact's current mailbox, and applies it to the recent messages.
    pub(super) fn record_predecessors(self, transaction: &mut dyn Transaction) -> Result<(), StoreError> {
        let previous = self.envelope.part.header.as_ref().and_then(|header| header.previous);
        let Some((previous, prefixes)) = previous.zip(self.envelope.part.decode_predecessors()) else { return Ok(()) };
        let list = (previous.sequence, prefixes.to_vec());
        for contact in list_contacts_at(transaction, (&self.envelope.sender).into())? {
            if contact
                .find_endpoint(self.mailbox_id)
                .is_none_or(|endpoint| endpoint.expects_envelopes_at(self.mailbox_id))
            {
                LISTED_PREDECESSORS.put(transaction, &contact.get_conversation_id_at(self.mailbox_id), &list)?;
            }
        }
        self.list_former_senders().try_for_each(|keys| reattribute_later_messages(transaction, keys.into()))
    }
}

impl Departure {
    /// Returns whether a list that contains this departure's last message has another id for the number of `reference`.
    pub(super) fn excludes_message(
        &self,
        transaction: &mut dyn Transaction,
        conversation_id: ConversationId,
        reference: MessageReference,
    ) -> Result<bool, StoreError> {
        let Some((highest_sequence, prefixes)) = LISTED_PREDECESSORS.get(transaction, &conversation_id)? else {
            return Ok(false);
        };
        let find_prefix = |sequence| prefixes.get(highest_sequence.checked_sub(sequence)? as usize).copied();
        Ok(self.last_id.is_some_and(|id| find_prefix(self.last_sequence) == Some(id.get_prefix()))
            && find_prefix(reference.sequence).is_some_and(|prefix| prefix != reference.id.get_prefix()))
    }
}
