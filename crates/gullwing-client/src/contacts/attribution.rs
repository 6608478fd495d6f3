//! Which contact sent an envelope, and what its header changes about that contact.

use std::cmp::Reverse;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::envelope::OpenedEnvelope;
use gullwing_protocol::mailbox::MailboxKeys;
use gullwing_protocol::message::{ConversationHeader, MessageId, MessageKind, MessageReference};
use gullwing_protocol::time::{Epoch, Timestamp};
use itertools::Itertools as _;

use super::backlog::EndpointUpdate;
use super::moves::{
    Departure, FORMER_MAILBOXES, FormerMailbox, MoveProof, apply_proofs, apply_related_proofs, find_former_owner,
    store_proof,
};
use super::recent_messages::record_recent_message;
use super::{BLOCKED_MAILBOXES, CONTACTS, ContactRecord, delete_contact, find_owner, list_contacts_at};
use crate::conversation::{Conversation, ConversationId, find_received_message};
use crate::event::Event;
use crate::event_log::reassign_contact_events;
use crate::history::{HISTORY, HistoryRecord, MessageDirection, SenderOrder};
use crate::incoming::is_message_delivered;
use crate::mailboxes::MailboxId;
use crate::migration::AWAITS_VERSION_1_MESSAGES;
use crate::store::{StoreError, Table, Transaction};

/// The conversations that were given a message with a request for a confirmation after its commit.
pub(crate) const CONFIRMATION_REQUESTS: Table<ConversationId, ()> = Table::new("confirmation_requests");

/// The most messages of one former mailbox that wait for a proof. Further ones stay with the stranger.
const MAX_UNATTRIBUTED_COUNT: usize = 1024;

/// A decrypted envelope, and the local address at which it arrived.
#[derive(Clone, Copy)]
pub(crate) struct Arrival<'a> {
    pub envelope: &'a OpenedEnvelope,
    pub mailbox_id: MailboxId,
    pub epoch: Epoch,
    pub expiry: Timestamp,
    /// The sender's timestamp, unless that is in the future.
    pub written_at: Timestamp,
    pub received_at: Timestamp,
}

/// The result of [`Arrival::identify_sender`].
pub(crate) enum Sender {
    Contact(Box<ContactRecord>),
    /// A blocked party without a contact.
    Blocked,
    Unknown,
}

/// A message from a mailbox that a contact has left, which the contact may have written before its move.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct UnattributedMessage {
    pub id: MessageId,
    pub header: Option<ConversationHeader>,
    pub mailbox_id: MailboxId,
    epoch: Epoch,
    expiry: Timestamp,
    pub written_at: Timestamp,
}

impl Departure {
    pub(super) fn precedes_notice(&self, sequence: u32) -> bool {
        self.notice_predecessor.is_some_and(|last| (1..=last.sequence).contains(&sequence))
    }

    /// Like [`Self::vouches_for`], for a `reference` between `last_sequence` and `notice_predecessor`.
    pub(super) fn is_in_notice_chain(
        &self,
        transaction: &mut dyn Transaction,
        conversation: &Conversation,
        reference: MessageReference,
    ) -> Result<bool, StoreError> {
        let Some(last) = self.notice_predecessor.filter(|_| reference.sequence > self.last_sequence) else {
            return Ok(false);
        };
        Self { last_sequence: last.sequence, last_id: Some(last.id), ..*self }.vouches_for(
            transaction,
            conversation,
            reference,
        )
    }

    /// Returns whether the received messages form a chain from this departure's last message back to `reference`,
    /// or its notice lists `reference`.
    pub(super) fn vouches_for(
        &self,
        transaction: &mut dyn Transaction,
        conversation: &Conversation,
        reference: MessageReference,
    ) -> Result<bool, StoreError> {
        Ok(self.find_chain_message(transaction, conversation, reference.sequence)? == Some(reference)
            || self.lists_message(transaction, conversation.id, reference)?)
    }

    /// Returns the latest message up to `sequence` of that chain, unless a later one has not arrived.
    pub(super) fn find_chain_message(
        &self,
        transaction: &mut dyn Transaction,
        conversation: &Conversation,
        sequence: u32,
    ) -> Result<Option<MessageReference>, StoreError> {
        let mut current = self.last_id.map(|id| MessageReference { sequence: self.last_sequence, id });
        while let Some(later) = current.filter(|later| later.sequence > sequence) {
            let previous =
                find_received_message(transaction, conversation.id, later)?.and_then(|message| message.previous);
            current = previous.filter(|previous| previous.sequence < later.sequence);
        }
        Ok(current)
    }
}

impl UnattributedMessage {
    /// Returns the departures of `former` that decide about this message, which are none until its conversation has had
    /// a proof. Returns `None` if it was sealed after all of them.
    pub(super) fn list_departures(&self, contact: &ContactRecord, former: &FormerMailbox) -> Option<Vec<Departure>> {
        let conversation_id = contact.get_conversation_id_at(self.mailbox_id);
        let departures = former.departures.iter().copied();
        let departures =
            departures.filter(|departure| contact.get_conversation_id_at(departure.local_mailbox) == conversation_id);
        let is_early =
            former.departures.iter().any(|departure| !departure.precedes_added_link && self.epoch <= departure.epoch);
        is_early.then(|| departures.max_set_by_key(|departure| departure.move_count))
    }

    /// Returns whether `contact` wrote the message before it left `former`, or `None` if no proof has said so yet.
    fn precedes_departure(
        &self,
        transaction: &mut dyn Transaction,
        contact: &ContactRecord,
        former: &FormerMailbox,
    ) -> Result<Option<bool>, StoreError> {
        let Some(&ConversationHeader { sequence, .. }) = self.header.as_ref() else {
            return Ok(Some(!former.departures.is_empty() && AWAITS_VERSION_1_MESSAGES.contains(transaction, &())?));
        };
        let Some(departures) = self.list_departures(contact, former) else { return Ok(Some(false)) };
        let Some(departure) = departures.iter().min_by_key(|departure| departure.last_sequence) else {
            return Ok(None);
        };
        let conversation = Conversation::load(transaction, contact.get_conversation_id_at(self.mailbox_id))?;
        let reference = MessageReference { sequence, id: self.id };
        if sequence > departure.last_sequence && departure.precedes_notice(sequence) {
            return Ok(departure.is_in_notice_chain(transaction, &conversation, reference)?.then_some(true));
        }
        if !(1..=departure.last_sequence).contains(&sequence) {
            return Ok(Some(false));
        }
        let mut named_ids = conversation.list_named_ids(transaction, sequence)?;
        named_ids.extend(departure.last_id.filter(|_| departure.last_sequence == sequence));
        // A number that is merely absent is not outstanding if a removed conversation may have had it.
        let fills_gap = !conversation.has_received_sequence(transaction, sequence)?
            && (named_ids.contains(&self.id)
                || (named_ids.is_empty() && !conversation.may_be_untracked(transaction, sequence)?));
        let fills_gap = fills_gap && !departure.excludes_message(transaction, conversation.id, reference)?;
        Ok((fills_gap || departure.vouches_for(transaction, &conversation, reference)?).then_some(true))
    }

    /// Gives the history entry `record` of this message to `contact`, which the caller saves.
    pub(super) fn assign_to_contact(
        &self,
        transaction: &mut dyn Transaction,
        record: HistoryRecord,
        contact: &mut ContactRecord,
    ) -> Result<(), StoreError> {
        contact.record_message(self.mailbox_id, self.written_at);
        let mut conversation = Conversation::load(transaction, contact.get_conversation_id_at(self.mailbox_id))?;
        if let Some(header) = &self.header {
            conversation.initialize_received_log(transaction, header.sequence, true)?;
            conversation.insert_received_message(transaction, self.id, header, self.expiry, self.expiry)?;
            conversation.update_ranges(transaction)?;
            conversation.save(transaction)?;
            if header.requests_confirmation {
                CONFIRMATION_REQUESTS.put(transaction, &conversation.id, &())?;
            }
        }
        let order =
            Some(SenderOrder::new(&conversation, self.id, self.header.as_ref(), self.written_at, record.timestamp));
        HISTORY.put(
            transaction,
            &(MessageDirection::Incoming, self.id),
            &HistoryRecord { contact_id: contact.id, order, ..record },
        )
    }
}

/// Moves the unattributed messages that precede a departure of `former` from their stranger to `contact`.
pub(super) fn attribute_outstanding_messages(
    transaction: &mut dyn Transaction,
    mut contact: ContactRecord,
    former: &mut FormerMailbox,
) -> Result<(), StoreError> {
    let (mut messages, mut stranger) = (std::mem::take(&mut former.unattributed_messages), None);
    // Each message names the one before it.
    messages.sort_by_key(|message| Reverse(message.header.as_ref().map(|header| header.sequence)));
    for message in messages {
        let Some(precedes_departure) = message.precedes_departure(transaction, &contact, former)? else {
            former.unattributed_messages.push(message);
            continue;
        };
        if precedes_departure
            && let Some(record) = HISTORY.get(transaction, &(MessageDirection::Incoming, message.id))?
            && let Some(owner) = CONTACTS.get(transaction, &record.contact_id)?.filter(|owner| owner.is_stranger)
        {
            message.assign_to_contact(transaction, record, &mut contact)?;
            stranger = Some(owner).filter(|owner| owner.id != contact.id);
        }
    }
    let Some(stranger) = stranger else { return Ok(()) };
    if !stranger.is_blocked && HISTORY.list_values(transaction)?.iter().all(|record| record.contact_id != stranger.id) {
        reassign_contact_events(transaction, stranger.id, contact.id)?;
        delete_contact(transaction, &stranger)?;
    }
    contact.save(transaction)
}

impl<'a> Arrival<'a> {
    /// Returns the mailboxes that the sender proves to have left, the latest first.
    pub(crate) fn list_former_senders(self) -> impl Iterator<Item = &'a MailboxKeys> {
        self.envelope.previous_sender.iter().chain(&self.envelope.earlier_senders)
    }

    fn get_sender_id(self) -> MailboxId {
        (&self.envelope.sender).into()
    }

    fn get_previous_sender_id(self) -> Option<MailboxId> {
        self.envelope.previous_sender.as_ref().filter(|keys| **keys != self.envelope.sender).map(MailboxId::from)
    }

    pub(super) fn describe_message(self, id: MessageId) -> UnattributedMessage {
        let Self { mailbox_id, epoch, expiry, written_at, envelope, .. } = self;
        let mut header = envelope.part.header.clone();
        header.iter_mut().for_each(|header| header.truncate_lists(0));
        UnattributedMessage { id, header, mailbox_id, epoch, expiry, written_at }
    }

    /// Stores the envelope's proof of a move, and applies the proofs that concern its sender.
    pub(crate) fn apply_moves(
        self,
        transaction: &mut dyn Transaction,
        events: &mut Vec<Event>,
    ) -> Result<(), StoreError> {
        let header = self.envelope.part.header.as_ref();
        // A message that was written before the move has no move count, and does not say which was the last.
        if let Some(previous_id) = self.get_previous_sender_id()
            && header.is_none_or(|header| header.move_count > 0)
        {
            let departure = Departure {
                local_mailbox: self.mailbox_id,
                move_count: header.map_or(0, |header| header.move_count),
                last_sequence: header.and_then(|header| header.previous).map_or(0, |previous| previous.sequence),
                last_id: header.and_then(|header| header.previous).map(|previous| previous.id),
                notice_predecessor: header
                    .and_then(|header| header.previous)
                    .filter(|_| self.envelope.part.kind == MessageKind::Control),
                epoch: self.epoch,
                announced_at: self.written_at,
                version_1_time: None,
                target_id: Some(self.get_sender_id()),
                precedes_added_link: false,
            };
            self.apply_earlier_moves(transaction, departure, events)?;
            let is_latest_move = header.is_some_and(|header| header.is_latest_move);
            store_proof(transaction, previous_id, MoveProof { keys: self.envelope.sender, departure, is_latest_move })?;
            apply_proofs(transaction, previous_id, events)?;
            self.record_predecessors(transaction)?;
        }
        apply_proofs(transaction, self.get_sender_id(), events)
    }

    /// Applies the envelope's proofs that lead from a contact to the mailbox of the `latest` departure, like repeated
    /// notices of those moves.
    fn apply_earlier_moves(
        self,
        transaction: &mut dyn Transaction,
        latest: Departure,
        events: &mut Vec<Event>,
    ) -> Result<(), StoreError> {
        let OpenedEnvelope { sender, previous_sender, earlier_senders, .. } = self.envelope;
        if earlier_senders.is_empty() {
            return Ok(());
        }
        let senders = std::iter::once(sender).chain(previous_sender).chain(earlier_senders);
        let (senders, mut owners) = (Vec::from_iter(senders.zip((0..=latest.move_count).rev())), Vec::new());
        for (index, (keys, _)) in senders.iter().enumerate() {
            owners
                .extend(list_contacts_at(transaction, (*keys).into())?.iter().map(|owner| (owner.is_stranger, index)));
        }
        let Some((_, index)) = owners.into_iter().min() else { return Ok(()) };
        // The notice of a move that was skipped on the way back to the contact's mailbox would be a conflict.
        let owner_index = senders.iter().rposition(|(keys, _)| *keys == senders[index].0).unwrap_or(index);
        for index in (1..owner_index).rev().filter(|index| senders[*index].0 != senders[index + 1].0) {
            let ((&keys, move_count), source_id) = (senders[index], senders[index + 1].0.into());
            let departure = Departure { move_count, target_id: Some((&keys).into()), ..latest };
            store_proof(transaction, source_id, MoveProof { keys, departure, is_latest_move: false })?;
            apply_proofs(transaction, source_id, events)?;
        }
        Ok(())
    }

    pub(crate) fn identify_sender(self, transaction: &mut dyn Transaction) -> Result<Sender, StoreError> {
        let (sender_id, previous_id) = (self.get_sender_id(), self.get_previous_sender_id());
        // Contacts share a mailbox if one has moved to the other's. The block of one must not silence the other.
        let owner = list_contacts_at(transaction, sender_id)?.into_iter().max_by_key(|contact| {
            let has_same_origin = contact.former_mailboxes.last() == previous_id.as_ref();
            (
                !contact.is_stranger,
                !contact.is_blocked,
                contact.find_endpoint(self.mailbox_id).is_some(),
                has_same_origin,
            )
        });
        if let Some((contact, former)) = find_former_owner(transaction, sender_id)? {
            let message = self.describe_message(self.envelope.part.seed.derive_id());
            if (contact.is_blocked && owner.as_ref().is_none_or(|owner| owner.is_stranger))
                || (message.precedes_departure(transaction, &contact, &former)? == Some(true)
                    && !is_message_delivered(transaction, message.id)?)
            {
                return Ok(Sender::Contact(contact.into()));
            }
        }
        if let Some(contact) = owner {
            return Ok(Sender::Contact(contact.into()));
        }
        // A message that was written before a move can overtake its notice. The mailbox that it left authenticates it.
        if let Some(id) = previous_id
            && self.envelope.part.header.as_ref().is_some_and(|header| header.move_count == 0)
            && !FORMER_MAILBOXES.contains(transaction, &id)?
            && !FORMER_MAILBOXES.contains(transaction, &sender_id)?
            && !BLOCKED_MAILBOXES.contains(transaction, &sender_id)?
            && let Some(contact) = find_owner(transaction, id)?
        {
            return Ok(Sender::Contact(contact.into()));
        }
        for id in previous_id.into_iter().chain([sender_id]) {
            let owner = match find_former_owner(transaction, id)? {
                Some((contact, _)) => Some(contact),
                None => find_owner(transaction, id)?,
            };
            if BLOCKED_MAILBOXES.contains(transaction, &id)? || owner.is_some_and(|contact| contact.is_blocked) {
                return Ok(Sender::Blocked);
            }
        }
        Ok(Sender::Unknown)
    }

    /// Returns whether no proof of a move involves the sender, so that none can make it a known contact.
    pub(crate) fn is_sender_unrelated(self, transaction: &mut dyn Transaction) -> Result<bool, StoreError> {
        Ok(self.envelope.previous_sender.is_none() && !FORMER_MAILBOXES.contains(transaction, &self.get_sender_id())?)
    }

    /// Applies the envelope's header to its sender `contact`. `delivered_id` is the message that the envelope completes,
    /// if the user sees it. Returns the saved record, which is another contact's if a move has merged the two.
    pub(crate) fn update_contact(
        self,
        transaction: &mut dyn Transaction,
        mut contact: ContactRecord,
        delivered_id: Option<MessageId>,
        events: &mut Vec<Event>,
    ) -> Result<ContactRecord, StoreError> {
        let Self { mailbox_id, epoch, written_at, .. } = self;
        let (is_delivery, is_current_sender) = (delivered_id.is_some(), self.envelope.sender == contact.link.keys);
        let update = EndpointUpdate { mailbox_id, epoch, written_at, is_delivery, is_current_sender };
        contact.log_endpoint_update(transaction, update)?;
        contact.apply_endpoint_update(update);
        if let Some(id) = delivered_id {
            self.record_unattributed_message(transaction, id)?;
            record_recent_message(transaction, self, &contact, id)?;
        }
        if is_current_sender && contact.expects_envelopes_at(mailbox_id) {
            let endpoint = contact.get_or_insert_endpoint(mailbox_id);
            let new_key = self.envelope.advertised_key.filter(|key| key.is_valid_in(self.epoch));
            endpoint.advertised_key =
                endpoint.advertised_key.into_iter().chain(new_key).max_by_key(|key| key.last_epoch);
        }
        contact.save(transaction)?;
        // A new contact, or another endpoint for replies, can be what a pending proof has waited for.
        apply_related_proofs(transaction, &contact, events)?;
        match CONTACTS.get(transaction, &contact.id)? {
            Some(contact) => Ok(contact),
            None => Ok(find_owner(transaction, contact.get_mailbox_id())?.unwrap_or(contact)),
        }
    }

    /// Attributes the earlier messages from the `former_ids` of the sender that its stored message vouches for.
    pub(crate) fn attribute_predecessors(
        self,
        transaction: &mut dyn Transaction,
        former_ids: &[MailboxId],
    ) -> Result<(), StoreError> {
        let sequence = self.envelope.part.header.as_ref().map_or(0, |header| header.sequence);
        for id in former_ids.iter().rev() {
            if let Some((contact, mut former)) = find_former_owner(transaction, *id)?
                && !former.unattributed_messages.is_empty()
                && former
                    .departures
                    .iter()
                    .any(|departure| sequence <= departure.last_sequence || departure.precedes_notice(sequence))
            {
                attribute_outstanding_messages(transaction, contact, &mut former)?;
                FORMER_MAILBOXES.put(transaction, id, &former)?;
            }
        }
        Ok(())
    }

    fn record_unattributed_message(self, transaction: &mut dyn Transaction, id: MessageId) -> Result<(), StoreError> {
        let Some((contact, mut former)) = find_former_owner(transaction, self.get_sender_id())? else { return Ok(()) };
        let message = self.describe_message(id);
        if former.unattributed_messages.len() < MAX_UNATTRIBUTED_COUNT
            && message.precedes_departure(transaction, &contact, &former)?.is_none()
        {
            former.unattributed_messages.push(message);
            FORMER_MAILBOXES.put(transaction, &self.get_sender_id(), &former)?;
        }
        Ok(())
    }
}
