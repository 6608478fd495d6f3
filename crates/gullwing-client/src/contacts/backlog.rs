//! The effects of the current backlog on a contact's endpoints. The notice of a move undoes those of later envelopes,
//! which a lost phone may have written.

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::time::{Epoch, Timestamp};

use super::{ContactId, ContactRecord, Departure};
use crate::conversation::ConversationId;
use crate::mailboxes::{MAILBOXES, MailboxId};
use crate::store::{StoreError, Table, Transaction};

/// The next complete poll clears it. A notice that arrives after that poll is later, whatever time it claims.
pub(crate) const ENDPOINT_LOGS: Table<ContactId, EndpointLog> = Table::new("endpoint_logs");

/// The most updates per contact and local mailbox. The earliest are kept.
const MAX_UPDATE_COUNT: usize = 64;

/// The effect of one envelope on the endpoint of `mailbox_id`.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct EndpointUpdate {
    pub mailbox_id: MailboxId,
    pub epoch: Epoch,
    pub written_at: Timestamp,
    /// Whether it delivered a message, and so can select the endpoint of replies.
    pub is_delivery: bool,
    /// Whether it came from the contact's current mailbox, and so acknowledges the moves to `mailbox_id`.
    pub is_current_sender: bool,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct EndpointLog {
    /// The `conversation_id`, `acknowledged_index` and `last_written_at` of each endpoint before `updates`.
    initial_states: Vec<(ConversationId, usize, Timestamp)>,
    /// Sorted by epoch and time.
    pub(super) updates: Vec<EndpointUpdate>,
}

impl ContactRecord {
    /// Logs `update`, which must not have been applied yet.
    pub(super) fn log_endpoint_update(
        &self,
        transaction: &mut dyn Transaction,
        update: EndpointUpdate,
    ) -> Result<(), StoreError> {
        if MAILBOXES.count(transaction)? < 2 {
            return Ok(());
        }
        let mut log = ENDPOINT_LOGS.get(transaction, &self.id)?.unwrap_or_else(|| EndpointLog {
            initial_states: (self.endpoints.iter())
                .map(|endpoint| (endpoint.conversation_id, endpoint.acknowledged_index, endpoint.last_written_at))
                .collect(),
            updates: Vec::new(),
        });
        let index =
            log.updates.partition_point(|other| (other.epoch, other.written_at) <= (update.epoch, update.written_at));
        log.updates.insert(index, update);
        let mut update_count = 0;
        log.updates.retain(|other| {
            update_count += usize::from(other.mailbox_id == update.mailbox_id);
            other.mailbox_id != update.mailbox_id || update_count <= MAX_UPDATE_COUNT
        });
        ENDPOINT_LOGS.put(transaction, &self.id, &log)
    }

    pub(super) fn apply_endpoint_update(&mut self, update: EndpointUpdate) {
        let mailbox_id = update.mailbox_id;
        if update.is_delivery {
            self.record_message(mailbox_id, update.written_at);
        }
        if update.is_current_sender && self.expects_envelopes_at(mailbox_id) {
            let endpoint = self.get_or_insert_endpoint(mailbox_id);
            endpoint.precedes_link = false;
            if update.written_at < endpoint.returned_at {
                let first_index = endpoint.mailboxes.iter().position(|id| *id == mailbox_id);
                endpoint.acknowledged_index = endpoint.acknowledged_index.max(first_index.unwrap_or(0));
                return;
            }
            while endpoint.mailboxes[endpoint.acknowledged_index] != mailbox_id {
                endpoint.acknowledged_index += 1;
            }
            if endpoint.get_mailbox() == mailbox_id {
                endpoint.acknowledged_index = endpoint.count_moves();
            }
        }
    }

    pub(super) fn expects_envelopes_at(&self, mailbox_id: MailboxId) -> bool {
        self.find_endpoint(mailbox_id).is_some_and(|endpoint| endpoint.expects_envelopes_at(mailbox_id))
    }

    /// Returns this record without the effects of the backlog's envelopes that are later than `departure`.
    pub(super) fn revert_later_updates(
        &self,
        transaction: &mut dyn Transaction,
        departure: &Departure,
    ) -> Result<Self, StoreError> {
        let mut contact = self.clone();
        let Some(log) = ENDPOINT_LOGS.get(transaction, &self.id)? else { return Ok(contact) };
        let find_state = |id| log.initial_states.iter().find(|state| state.0 == id);
        for endpoint in &mut contact.endpoints {
            let (index, time) =
                find_state(endpoint.conversation_id).map_or((0, Timestamp(0)), |state| (state.1, state.2));
            (endpoint.acknowledged_index, endpoint.last_written_at) = (index.min(endpoint.acknowledged_index), time);
        }
        // An endpoint that the backlog created must not win a tie.
        if let Some(index) = contact.find_endpoint_index(|endpoint| find_state(endpoint.conversation_id).is_some()) {
            contact.endpoints[index].last_written_at = contact.endpoints[index].last_written_at.max(Timestamp(1));
        }
        // The thief of a retired mailbox can forge a notice to it with any timestamp, so only the epoch counts there.
        let mailbox = MAILBOXES.get(transaction, &departure.local_mailbox)?;
        let is_in_use = mailbox.is_some_and(|mailbox| mailbox.last_epoch.is_none());
        let time = (departure.epoch, if is_in_use { departure.announced_at } else { Timestamp(u64::MAX) });
        for update in log.updates.iter().filter(|update| (update.epoch, update.written_at) <= time) {
            contact.apply_endpoint_update(*update);
        }
        Ok(contact)
    }
}
