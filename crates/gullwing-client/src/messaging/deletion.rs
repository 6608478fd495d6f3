//! Erasing messages with everything that belongs to them, at the user's request or when their time has passed.

use gullwing_protocol::message::MessageId;
use gullwing_protocol::time::Timestamp;

use super::file_reception::list_abandoned_ids;
use super::late_copies;
use super::reassembly::{delete_message_parts, discard_messages, list_timed_ids};
use super::release::is_lost_at_expiry;
use super::submission::delete_sent_messages;
use crate::history::{self, HistoryKey};
use crate::model::event::{Event, MissingMessage};
use crate::model::ids::ContactId;
use crate::model::message::MessageDirection;
use crate::routing::{CheckedTime, Router};
use crate::store::{StoreError, Transaction};
use crate::withheld::{self, WithheldMessage};
use crate::{contacts, event_log, unsent_texts};

/// Deletes the entry with `key`, and returns whether it existed.
pub(crate) fn delete_entry(
    router: &Router,
    transaction: &mut dyn Transaction,
    key @ (direction, id): HistoryKey,
) -> Result<bool, StoreError> {
    let existed = history::delete_message(transaction, key)?;
    match direction {
        _ if !existed => {}
        MessageDirection::Incoming => delete_message_parts(transaction, id)?,
        MessageDirection::Outgoing => _ = delete_send_records(router, transaction, &[id])?,
    }
    Ok(existed)
}

/// Deletes the listed and the withheld messages and the draft of the partition `id`. Returns the number of the listed ones.
pub(crate) fn delete_thread(
    router: &Router,
    transaction: &mut dyn Transaction,
    id: ContactId,
) -> Result<usize, StoreError> {
    unsent_texts::delete_text(transaction, id)?;
    let withheld_ids = withheld::list_ids(transaction, id)?;
    withheld::delete_messages(transaction, &withheld_ids)?;
    let keys = history::delete_contact_messages(transaction, id)?;
    let sent_keys = keys.iter().filter(|(direction, _)| *direction == MessageDirection::Outgoing);
    delete_send_records(router, transaction, &Vec::from_iter(sent_keys.map(|(_, id)| *id)))?;
    Ok(keys.len())
}

/// Deletes everything else about the sent messages `ids`. Returns whether one was in the outbox.
pub(crate) fn delete_send_records(
    router: &Router,
    transaction: &mut dyn Transaction,
    ids: &[MessageId],
) -> Result<bool, StoreError> {
    ids.iter().try_for_each(|id| late_copies::delete_entry(transaction, *id))?;
    event_log::erase_control_relays(transaction)?;
    delete_sent_messages(router, transaction, ids)
}

/// Messages whose time has passed.
#[derive(Default)]
pub(crate) struct ExpiredMessages {
    pub keys: Vec<HistoryKey>,
    withheld_ids: Vec<MessageId>,
    partial_ids: Vec<MessageId>,
    draft_ids: Vec<ContactId>,
}

impl ExpiredMessages {
    /// Returns those whose timer runs out until `time`.
    pub(crate) fn find(transaction: &mut dyn Transaction, time: Timestamp) -> Result<Self, StoreError> {
        let mut expired = Self { keys: history::list_expired_keys(transaction, time)?, ..Self::default() };
        expired.draft_ids = unsent_texts::list_expired_ids(transaction, time)?;
        for id in withheld::list_expired_ids(transaction, time)? {
            let has_timer = |message: WithheldMessage| message.record.timer_seconds.is_some();
            if WithheldMessage::load(transaction, id)?.is_some_and(has_timer) {
                expired.withheld_ids.push(id);
            }
        }
        Ok(expired)
    }

    /// Returns the withheld ones that expire until `time`, with or without a timer.
    pub(crate) fn find_withheld(transaction: &mut dyn Transaction, time: CheckedTime) -> Result<Self, StoreError> {
        Ok(Self { withheld_ids: withheld::list_expired_ids(transaction, time.timestamp())?, ..Self::default() })
    }

    /// Returns the incomplete files that their senders have erased, as a complete poll from `start_time` shows.
    pub(crate) fn find_abandoned(
        transaction: &mut dyn Transaction,
        start_time: CheckedTime,
    ) -> Result<Self, StoreError> {
        Ok(Self { withheld_ids: list_abandoned_ids(transaction, start_time.timestamp())?, ..Self::default() })
    }

    /// Returns all that have a timer, also the incomplete ones.
    pub(crate) fn find_timed(transaction: &mut dyn Transaction) -> Result<Self, StoreError> {
        Ok(Self { partial_ids: list_timed_ids(transaction)?, ..Self::find(transaction, Timestamp(u64::MAX))? })
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.keys.is_empty() && self.withheld_ids.is_empty() && self.partial_ids.is_empty() && self.draft_ids.is_empty()
    }

    /// Deletes them, and returns the events of those that were never shown.
    pub(crate) fn delete(&self, router: &Router, transaction: &mut dyn Transaction) -> Result<Vec<Event>, StoreError> {
        let mut events = Vec::new();
        for id in &self.withheld_ids {
            if let Some(message) = WithheldMessage::load(transaction, *id)?
                && is_lost_at_expiry(router, transaction, &message)?
            {
                let contact =
                    contacts::get_contact(transaction, message.record.contact_id)?.map(|contact| contact.name);
                events.push(Event::Missing(MissingMessage { id: None, contact, epoch: Some(message.arrival.1) }));
            }
        }
        withheld::delete_messages(transaction, &self.withheld_ids)?;
        discard_messages(transaction, &self.partial_ids, |partial| partial.has_timer)?;
        self.draft_ids.iter().try_for_each(|id| unsent_texts::expire_text(transaction, *id))?;
        self.keys.iter().try_for_each(|key| delete_entry(router, transaction, *key).map(drop))?;
        Ok(events)
    }
}
