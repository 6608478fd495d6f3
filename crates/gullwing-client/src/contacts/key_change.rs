//! The replacement of a contact's mailbox, by the contact's move or by the user.

use std::collections::BTreeMap;

use gullwing_protocol::contact_link::ContactLink;
use gullwing_protocol::hash::compute_hash;
use gullwing_protocol::mailbox::MailboxKeys;

use super::move_order::MOVE_ORIGINS;
use super::moves::{Departure, FORMER_MAILBOXES, FormerMailbox, PENDING_PROOFS, find_move_target};
use super::recent_messages::transfer_confirmation_requests;
use super::{
    BLOCKED_MAILBOXES, CONTACTS, ContactRecord, ENDPOINT_LOGS, Endpoint, REPORTED_CLAIMS, delete_contact,
    list_contacts_at,
};
use crate::conversation::{Conversation, ConversationId, reassign_conversation};
use crate::delivery_reports::record_former_mailbox_saves;
use crate::event::{ContactChange, ContactChangeReason, Event};
use crate::event_log::reassign_contact_events;
use crate::history::{StreamId, reassign_history};
use crate::lists::replace_list_member;
use crate::mailboxes::MailboxId;
use crate::outbox::{detach_pending_messages, reassign_sent_messages, resume_notices, withdraw_contact_messages};
use crate::store::{StoreError, Transaction};

impl ContactRecord {
    /// Makes `keys` the contact's mailbox, takes over what its owner wrote as a stranger, and saves the record.
    /// `departure` is absent if the user supplied the keys.
    pub(super) fn replace_keys(
        &mut self,
        transaction: &mut dyn Transaction,
        keys: MailboxKeys,
        departure: Option<Departure>,
        events: &mut Vec<Event>,
    ) -> Result<(), StoreError> {
        let (previous_link, previous_id, mailbox_id) = (self.link, self.get_mailbox_id(), MailboxId::from(&keys));
        if let Some(Departure { local_mailbox, .. }) = departure {
            self.record_move_origin(transaction, local_mailbox, true)?;
        } else {
            MOVE_ORIGINS.delete(transaction, &self.id)?;
        }
        if !FORMER_MAILBOXES.contains(transaction, &previous_id)? {
            FORMER_MAILBOXES.put(transaction, &previous_id, &FormerMailbox::new(self.id, departure))?;
        }
        if !self.former_mailboxes.contains(&previous_id) {
            self.former_mailboxes.push(previous_id);
        }
        // Only the contact that left a mailbox can make it trusted again.
        if FORMER_MAILBOXES.get(transaction, &mailbox_id)?.is_some_and(|former| former.contact_id == self.id) {
            FORMER_MAILBOXES.delete(transaction, &mailbox_id)?;
            if departure.is_none() {
                PENDING_PROOFS.delete(transaction, &mailbox_id)?;
            }
        }
        if departure.is_none() {
            ENDPOINT_LOGS.delete(transaction, &self.id)?;
        }
        record_former_mailbox_saves(transaction, self.id)?;
        self.unindex_mailbox(transaction)?;
        self.link.keys = keys;
        self.release_replaced_link(transaction)?;
        self.link.voucher.take_if(|_| departure.is_none());
        for endpoint in &mut self.endpoints {
            endpoint.advertised_key = None;
            for id in endpoint.list_conversation_ids() {
                let mut conversation = Conversation::load(transaction, id)?;
                if departure.is_none() {
                    detach_pending_messages(transaction, &mut conversation)?;
                    conversation.restart_received_log(transaction, endpoint)?;
                }
                conversation.sent.record_key_change(departure.is_some());
                conversation.save(transaction)?;
            }
        }
        let reason = if departure.is_some() { ContactChangeReason::Moved } else { ContactChangeReason::Replaced };
        self.report_change(reason, previous_link, events);
        self.adopt_owner(transaction, departure, events)
    }

    /// Merges the stranger that has or had the contact's new mailbox, follows the moves that its owner has made since,
    /// and saves the record.
    fn adopt_owner(
        &mut self,
        transaction: &mut dyn Transaction,
        departure: Option<Departure>,
        events: &mut Vec<Event>,
    ) -> Result<(), StoreError> {
        let (link, mailbox_id) = (self.link, self.get_mailbox_id());
        if let Some(owner) = find_move_target(transaction, mailbox_id)? {
            if owner.link.keys != link.keys
                && (owner.is_stranger || departure.is_some())
                && owner.begins_at(transaction, mailbox_id, departure)?
            {
                self.former_mailboxes.extend(&owner.former_mailboxes);
                self.link.keys = owner.link.keys;
                self.report_change(ContactChangeReason::Moved, link, events);
            }
            if owner.is_stranger && owner.link.keys == self.link.keys {
                self.merge_stranger(transaction, owner, departure.is_none())?;
            }
        }
        self.save(transaction)
    }

    /// Returns whether `mailbox_id` is the earliest known mailbox of this contact, and `departure` can lead to it.
    /// Otherwise the thief of a former mailbox could join a conversation by moving there.
    pub(super) fn begins_at(
        &self,
        transaction: &mut dyn Transaction,
        mailbox_id: MailboxId,
        departure: Option<Departure>,
    ) -> Result<bool, StoreError> {
        let Some(former) = FORMER_MAILBOXES.get(transaction, &mailbox_id)? else {
            return Ok(self.former_mailboxes.is_empty());
        };
        Ok(former.contact_id == self.id
            && departure.is_none_or(|departure| {
                self.former_mailboxes.first() == Some(&mailbox_id)
                    && former.departures.iter().any(|later| (1..later.move_count).contains(&departure.move_count))
            }))
    }

    pub(super) fn describe_change(&self, reason: ContactChangeReason, other_link: ContactLink) -> ContactChange {
        ContactChange { name: self.name.clone(), reason, link: self.link, other_link, claimant: None }
    }

    /// The move of a blocked contact is reported when it is unblocked.
    pub(super) fn report_change(
        &mut self,
        reason: ContactChangeReason,
        previous_link: ContactLink,
        events: &mut Vec<Event>,
    ) {
        if self.is_blocked && reason == ContactChangeReason::Moved {
            self.last_reported_link.get_or_insert(previous_link);
        } else {
            self.last_reported_link = None;
            events.push(Event::ContactChanged(self.describe_change(reason, previous_link).into()));
        }
    }

    pub(super) fn merge_stranger(
        &mut self,
        transaction: &mut dyn Transaction,
        stranger: Self,
        is_user_request: bool,
    ) -> Result<(), StoreError> {
        resume_notices(transaction, stranger.id)?;
        if !is_user_request && let Some(log) = ENDPOINT_LOGS.get(transaction, &stranger.id)? {
            log.updates.into_iter().try_for_each(|update| self.log_endpoint_update(transaction, update))?;
        }
        let mut stream_ids = BTreeMap::new();
        for endpoint in &stranger.endpoints {
            let source = Conversation::load(transaction, endpoint.conversation_id)?;
            self.merge_endpoint(transaction, endpoint)?;
            let target = Conversation::load(transaction, self.get_conversation_id_at(endpoint.get_mailbox()))?;
            stream_ids.insert(StreamId::from_conversation(&source), StreamId::from_conversation(&target));
        }
        if is_user_request {
            let mailbox_id = self.get_or_insert_endpoint(stranger.get_reply_mailbox()).get_mailbox();
            self.select_mailbox(mailbox_id);
        } else if !self.is_stranger {
            transfer_confirmation_requests(transaction, &stranger, self)?;
        }
        for id in &stranger.former_mailboxes {
            if let Some(former) =
                FORMER_MAILBOXES.get(transaction, id)?.filter(|former| former.contact_id == stranger.id)
            {
                FORMER_MAILBOXES.put(transaction, id, &FormerMailbox { contact_id: self.id, ..former })?;
            }
            if !self.has_had_mailbox(*id) {
                self.former_mailboxes.push(*id);
            }
        }
        self.claimant_ids.retain(|id| *id != stranger.id);
        self.claimant_ids.extend(stranger.claimant_ids.iter().filter(|id| **id != self.id));
        for ids in REPORTED_CLAIMS.delete_matching(transaction, |ids, _| ids.contains(&stranger.id))? {
            let ids @ [contact_id, claimant_id] = ids.map(|id| if id == stranger.id { self.id } else { id });
            if contact_id != claimant_id {
                REPORTED_CLAIMS.put(transaction, &ids, &())?;
            }
            if let Some(mut other) = CONTACTS.get(transaction, &contact_id)?.filter(|other| other.id != self.id)
                && let Some(id) = other.claimant_ids.iter_mut().find(|id| **id == stranger.id)
            {
                *id = self.id;
                other.save(transaction)?;
            }
        }
        self.is_blocked |= self.is_stranger && stranger.is_blocked;
        if self.is_blocked {
            withdraw_contact_messages(transaction, self.id)?;
            // What these write is discarded from now on, because the block covers the contact's former mailboxes.
            for id in &stranger.former_mailboxes {
                for other in list_contacts_at(transaction, *id)?
                    .into_iter()
                    .filter(|other| other.is_stranger && other.id != self.id)
                {
                    withdraw_contact_messages(transaction, other.id)?;
                    Self { is_blocked: true, ..other }.save(transaction)?;
                }
            }
        }
        reassign_history(transaction, stranger.id, self.id, &stream_ids)?;
        reassign_contact_events(transaction, stranger.id, self.id)?;
        replace_list_member(transaction, stranger.id, Some(self.id))?;
        BLOCKED_MAILBOXES.delete(transaction, &self.get_mailbox_id())?;
        delete_contact(transaction, &Self { is_blocked: false, ..stranger })
    }

    fn merge_endpoint(&mut self, transaction: &mut dyn Transaction, source: &Endpoint) -> Result<(), StoreError> {
        // A stranger's id can recur, but the number of this contact's conversations does not.
        let conversation_count = self.endpoints.iter().flat_map(Endpoint::list_conversation_ids).count();
        let mut ids = Vec::new();
        for source_id in source.list_conversation_ids() {
            let hash = compute_hash("gullwing/v1/merged-conversation", &(source_id, conversation_count));
            let id = ConversationId { contact_id: self.id, first_mailbox: MailboxId(hash) };
            reassign_conversation(transaction, source_id, id)?;
            reassign_sent_messages(transaction, source_id, id)?;
            ids.push(id);
        }
        if self.find_endpoint(source.get_mailbox()).is_none() {
            let conversation_id = ids.remove(0);
            self.endpoints.push(Endpoint { conversation_id, merged_conversation_ids: ids, ..source.clone() });
            return Ok(());
        }
        let endpoint = self.get_or_insert_endpoint(source.get_mailbox());
        let mut conversation = Conversation::load(transaction, endpoint.conversation_id)?;
        let mut merged_conversation = Conversation::load(transaction, ids[0])?;
        conversation.merge_received_log(transaction, &mut merged_conversation)?;
        conversation.sent.skip_sequences(&merged_conversation.sent);
        conversation.save(transaction)?;
        merged_conversation.save(transaction)?;
        endpoint.merged_conversation_ids.extend(ids);
        endpoint.is_accepted |= source.is_accepted;
        endpoint.precedes_link = false;
        endpoint.advertised_key = source.advertised_key;
        endpoint.last_written_at = endpoint.last_written_at.max(source.last_written_at);
        Ok(())
    }
}
