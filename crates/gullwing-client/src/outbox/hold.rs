//! The condition for retrying a user's message without a request from the user.
//!
//! A waiting notice of its recipient's move would redirect the message, which otherwise goes to a lost phone. So it is
//! *held* until every address that can have such a notice has been listed. Fewer than k relays cannot prevent a listing.
//! More can, and must not stop the outbox permanently, so a hold has a timeout.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::message::MessageId;
use gullwing_protocol::time::Timestamp;
use tokio::time::Instant;

use super::{OUTBOX, OutboxRecord, Payload};
use crate::contacts::CONTACTS;
use crate::scheduler::ClientInbox;
use crate::store::{StoreError, Table};
use crate::{Client, receive};

pub(super) const HOLDS: Table<MessageId, Hold> = Table::new("outbox_holds");

/// The polls that had a connection and did not release a message.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Hold {
    last_poll_time: Timestamp,
    /// The sum of their intervals. Each counts for at most half of the timeout, because the device may have been off.
    duration_ms: u64,
}

/// The messages whose recipients may have a notice waiting.
#[derive(Default)]
pub(super) struct HeldMessages {
    pub ids: BTreeSet<MessageId>,
    /// Those of `ids` whose hold has not timed out.
    pub unexpired_ids: BTreeSet<MessageId>,
}

impl OutboxRecord {
    /// The user's own notices are never held: until they are saved, the contact may write to the user's lost phone.
    fn can_be_held(&self) -> bool {
        matches!(self.payload, Payload::Content { .. })
    }
}

impl Client {
    /// Returns for how long failed relays are expected to return: one hour for epochs of a day.
    fn get_relay_failure_timeout(&self) -> Duration {
        self.parameters().calendar.epoch_duration() / 24
    }

    /// Half of the result outlasts any deferral.
    pub(super) fn get_hold_timeout(&self) -> Duration {
        self.get_relay_failure_timeout().max(3 * receive::get_max_delay(self.receive_state()))
    }

    /// Returns whether the end of a listing may cause a put.
    pub(crate) fn may_have_held_messages(&self) -> Result<bool, StoreError> {
        Ok(self.store().read(|transaction| OUTBOX.list_values(transaction))?.iter().any(OutboxRecord::can_be_held))
    }

    /// Examines the message `id`, or else the whole outbox, for notices that were saved before `start_time`.
    pub(super) fn find_held_messages(
        &self,
        id: Option<MessageId>,
        start_time: Instant,
    ) -> Result<HeldMessages, StoreError> {
        let messages = self.store().read(|transaction| {
            let records = match id {
                Some(id) => Vec::from_iter(OUTBOX.get(transaction, &id)?.map(|record| (id, record))),
                None => OUTBOX.list(transaction)?,
            };
            let mut messages = BTreeMap::new();
            for (id, record) in records.into_iter().filter(|(_, record)| record.can_be_held()) {
                let contact = CONTACTS.get(transaction, &record.contact_id())?;
                let endpoints = contact.iter().flat_map(|contact| &contact.endpoints);
                let mailbox_ids = endpoints.flat_map(|endpoint| &endpoint.mailboxes[endpoint.acknowledged_index..]);
                let duration_ms = HOLDS.get(transaction, &id)?.map_or(0, |hold| hold.duration_ms);
                messages.insert(id, (BTreeSet::from_iter(mailbox_ids.copied()), Duration::from_millis(duration_ms)));
            }
            Ok::<_, StoreError>(messages)
        })?;
        let mut held_messages = HeldMessages::default();
        if messages.is_empty() {
            return Ok(held_messages);
        }
        let timeout = self.get_hold_timeout();
        let mailbox_ids = messages.values().flat_map(|(mailbox_ids, _)| mailbox_ids).copied().collect();
        let unlisted_ids = ClientInbox::new(self).create_receiver().find_unlisted_mailboxes(
            mailbox_ids,
            start_time,
            self.get_relay_failure_timeout(),
        )?;
        for (id, (mailbox_ids, duration)) in messages {
            if !mailbox_ids.is_disjoint(&unlisted_ids) {
                held_messages.ids.insert(id);
                held_messages.unexpired_ids.extend((duration < timeout).then_some(id));
            }
        }
        Ok(held_messages)
    }

    /// Like [`Self::find_held_messages`], at the end of a poll that had a connection. That poll counts towards the
    /// timeout of each hold.
    pub(super) fn update_holds(&self, id: Option<MessageId>, start_time: Instant) -> Result<HeldMessages, StoreError> {
        let mut messages = self.find_held_messages(id, start_time)?;
        let is_released = |other: &MessageId| id.is_none_or(|id| id == *other) && !messages.ids.contains(other);
        let holds = self.store().read(|transaction| HOLDS.list(transaction))?;
        if messages.unexpired_ids.is_empty() && !holds.iter().any(|(id, _)| is_released(id)) {
            return Ok(messages);
        }
        let (now, timeout) = (self.router().now(), self.get_hold_timeout());
        messages.unexpired_ids = self.store().write(|transaction| {
            HOLDS.delete_matching(transaction, |id, _| is_released(id))?;
            let mut unexpired_ids = BTreeSet::new();
            for id in &messages.unexpired_ids {
                let duration_ms = HOLDS.get(transaction, id)?.map_or(0, |hold| {
                    let interval = now.saturating_duration_since(hold.last_poll_time).min(timeout / 2);
                    hold.duration_ms + interval.as_millis() as u64
                });
                if OUTBOX.contains(transaction, id)? {
                    HOLDS.put(transaction, id, &Hold { last_poll_time: now, duration_ms })?;
                    unexpired_ids.extend((Duration::from_millis(duration_ms) < timeout).then_some(id));
                }
            }
            Ok::<_, StoreError>(unexpired_ids)
        })?;
        for id in &messages.unexpired_ids {
            tracing::warn!("message {id} stays pending: a notice of its recipient's move may be unfetched");
        }
        Ok(messages)
    }
}
