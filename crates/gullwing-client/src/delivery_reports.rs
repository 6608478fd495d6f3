//! The conclusions that both ends draw about a message: confirmed, expired or missing.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::ops::Range;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_delivery::receive::SEARCH_POLL_TIMEOUT;
use gullwing_protocol::message::MessageId;
use gullwing_protocol::time::{Epoch, Timestamp};
use gullwing_runtime::backoff::Backoff;
use tokio::time::{Instant, sleep};

use crate::contacts::{
    CONTACTS, ContactId, ENDPOINT_LOGS, MOVE_ORIGINS, RECENT_DEPARTURES, REPLACEABLE_MOVES, UNREVIEWED_MAILBOXES,
    finalize_moves, record_round_starts, report_unfollowed_moves,
};
use crate::conversation::{AcknowledgedMessages, Conversation, GAP_DEADLINES, LostMessage, record_revocations};
use crate::event_log::append_events;
use crate::history::{HISTORY, MessageDirection, OUTGOING_STATES, OutgoingState, find_message, list_contact_records};
use crate::incoming::{
    PENDING_HEADERS, RECOVERED_IDS, complete_move_events, is_message_delivered, record_missing_id,
    take_recovered_messages,
};
use crate::mailboxes::{MailboxId, PENDING_RETIREMENTS, complete_retirements};
use crate::migration::AWAITS_VERSION_1_MESSAGES;
use crate::outbox::{MAX_AUTOMATIC_RESEND_COUNT, OUTBOX, queue_resend, withdraw_message};
use crate::scheduler::receive_messages;
use crate::status::LAST_COMPLETE_POLL;
use crate::store::{StoreError, Table, Transaction};
use crate::{Client, DeliveryState, Event, MissingMessage, PollMode, PollReport};

/// The epoch in which each unconfirmed message that requested a confirmation was last saved.
pub(crate) const AWAITED_CONFIRMATIONS: Table<MessageId, Epoch> = Table::new("awaited_confirmations");
/// The confirmed messages that still have their seed, also after a report that they are missing. Each has the highest
/// sequence number that its confirmation acknowledged.
pub(crate) const CONFIRMATIONS: Table<MessageId, u32> = Table::new("confirmations");
/// The messages that were unconfirmed when their recipient left the mailbox of their last save.
pub(crate) const FORMER_MAILBOX_SAVES: Table<MessageId, ()> = Table::new("former_mailbox_saves");
/// Those that the next complete poll reports, unless it finds their confirmation.
const UNREPORTED_SAVES: Table<MessageId, ()> = Table::new("unreported_saves");
/// The origin of each confirmation that was received while an earlier notice of a move can still arrive.
pub(crate) const CONFIRMATION_SOURCES: Table<MessageId, ConfirmationSource> = Table::new("confirmation_sources");
/// The messages that the current backlog confirmed after their retention. They keep their seeds until it ends, because
/// it may also revert that.
const LATE_CONFIRMATIONS: Table<MessageId, ()> = Table::new("late_confirmations");
/// The reverted confirmations that have not been reported yet. The notice that reverts one can also renew it.
const UNREPORTED_REVERSIONS: Table<MessageId, ()> = Table::new("unreported_reversions");

/// How often a following client looks for gaps. Pushes that overtook each other fill a gap much sooner.
const GAP_CHECK_INTERVAL: Duration = Duration::from_secs(5);
const MAX_GAP_POLL_INTERVAL: Duration = Duration::from_secs(3600);

/// The envelope that carried an acknowledgement.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct ConfirmationSource {
    pub sender_id: MailboxId,
    pub received_at: Timestamp,
}

/// Records what a header from `source` says about the `messages` of `conversation`, and returns their events.
pub(crate) fn record_acknowledgements(
    client: &Client,
    transaction: &mut dyn Transaction,
    conversation: &mut Conversation,
    messages: AcknowledgedMessages,
    source: ConfirmationSource,
) -> Result<Vec<Event>, StoreError> {
    let (oldest_epoch, mut events) = (client.get_oldest_retained_epoch(), Vec::new());
    for id in messages.newly_confirmed_ids {
        events.extend(confirm_message(transaction, id, messages.highest_sequence, source, oldest_epoch)?);
    }
    messages.missing_ids.into_iter().try_for_each(|id| queue_resend(client, transaction, id))?;
    for LostMessage { message, acknowledged_sequence, initial_gap_end } in messages.lost_messages {
        if !initial_gap_end.map_or(Ok(false), |id| is_resend_in_progress(client, transaction, id))?
            && revoke_confirmation(transaction, message.id, acknowledged_sequence)?
        {
            conversation.sent.revoked_sequences.insert(message.sequence);
            events.extend(take_delivery_event(transaction, message.id, oldest_epoch)?);
        }
    }
    Ok(events)
}

/// Returns whether the message `id`, which was just passed to [`queue_resend`], is queued or was repeated in this epoch.
fn is_resend_in_progress(
    client: &Client,
    transaction: &mut dyn Transaction,
    id: MessageId,
) -> Result<bool, StoreError> {
    let is_repeated = OUTGOING_STATES.get(transaction, &id)?.is_some_and(|state| {
        state.automatic_resend_count > 0
            && state.last_save.is_some_and(|(epoch, _)| epoch >= client.router().get_current_epoch())
    });
    Ok(is_repeated || OUTBOX.contains(transaction, &id)?)
}

/// Records that the recipient has the message `id`, unless it has been deleted.
fn confirm_message(
    transaction: &mut dyn Transaction,
    id: MessageId,
    acknowledged_sequence: u32,
    source: ConfirmationSource,
    oldest_epoch: Epoch,
) -> Result<Option<Event>, StoreError> {
    let Some(state) = OUTGOING_STATES.get(transaction, &id)?.filter(|state| !state.is_confirmed) else {
        return Ok(None);
    };
    if state.last_save.as_ref().is_some_and(|(epoch, _)| *epoch < oldest_epoch) {
        LATE_CONFIRMATIONS.put(transaction, &id, &())?;
    }
    CONFIRMATIONS.put(transaction, &id, &acknowledged_sequence)?;
    let automatic_resend_count = MAX_AUTOMATIC_RESEND_COUNT;
    OUTGOING_STATES.put(transaction, &id, &OutgoingState { is_confirmed: true, automatic_resend_count, ..state })?;
    CONFIRMATION_SOURCES.put(transaction, &id, &source)?;
    if UNREPORTED_REVERSIONS.delete(transaction, &id)? {
        return Ok(None);
    }
    take_delivery_event(transaction, id, oldest_epoch)
}

/// Reverts the confirmations that were received from `sender_id` after its owner had left it at `announced_at`. A lost
/// phone may have sent them, and they would have been ignored had the notice been opened first.
pub(crate) fn revert_confirmations(
    transaction: &mut dyn Transaction,
    sender_id: MailboxId,
    announced_at: Timestamp,
) -> Result<(), StoreError> {
    let mut ids = BTreeSet::new();
    for (id, source) in CONFIRMATION_SOURCES.list(transaction)? {
        if source.sender_id == sender_id
            && source.received_at >= announced_at
            && let Some(record) = HISTORY.get(transaction, &(MessageDirection::Outgoing, id))?
            && CONTACTS
                .get(transaction, &record.contact_id)?
                .is_some_and(|contact| contact.get_mailbox_id() != sender_id)
            && let Some(state) = OUTGOING_STATES.get(transaction, &id)?.filter(|state| state.is_confirmed)
        {
            if state.last_save.is_some() {
                FORMER_MAILBOX_SAVES.put(transaction, &id, &())?;
            }
            clear_confirmation(transaction, id, state)?;
            CONFIRMATIONS.delete(transaction, &id)?;
            UNREPORTED_SAVES.delete(transaction, &id)?;
            UNREPORTED_REVERSIONS.put(transaction, &id, &())?;
            ids.insert(id);
        }
    }
    if ids.is_empty() { Ok(()) } else { record_revocations(transaction, &ids) }
}

/// Returns the events of the confirmations that were reverted and not renewed.
pub(crate) fn take_reversion_events(
    client: &Client,
    transaction: &mut dyn Transaction,
) -> Result<Vec<Event>, StoreError> {
    let ids = UNREPORTED_REVERSIONS.delete_matching(transaction, |_, _| true)?.into_iter();
    ids.filter_map(|id| take_delivery_event(transaction, id, client.get_oldest_retained_epoch()).transpose()).collect()
}

/// Records that a header which acknowledges `acknowledged_sequence` reports the confirmed message `id` as missing.
/// Returns false if that header may be older than the confirmation, or the message cannot be sent again.
fn revoke_confirmation(
    transaction: &mut dyn Transaction,
    id: MessageId,
    acknowledged_sequence: u32,
) -> Result<bool, StoreError> {
    if CONFIRMATIONS.get(transaction, &id)?.is_none_or(|sequence| acknowledged_sequence <= sequence) {
        return Ok(false);
    }
    let Some(state) = OUTGOING_STATES.get(transaction, &id)?.filter(|state| state.is_confirmed) else {
        return Ok(false);
    };
    clear_confirmation(transaction, id, state).map(|()| true)
}

fn clear_confirmation(
    transaction: &mut dyn Transaction,
    id: MessageId,
    state: OutgoingState,
) -> Result<(), StoreError> {
    CONFIRMATION_SOURCES.delete(transaction, &id)?;
    // An automatic repeat from before the confirmation must not become due again.
    if OUTBOX.get(transaction, &id)?.is_some_and(|record| record.due_at.is_some()) {
        withdraw_message(transaction, id)?;
    }
    OUTGOING_STATES.put(transaction, &id, &OutgoingState { is_confirmed: false, ..state })
}

/// Erases the seeds of the confirmed messages that were last saved before `oldest_epoch`, or never.
pub(crate) fn erase_expired_seeds(transaction: &mut dyn Transaction, oldest_epoch: Epoch) -> Result<(), StoreError> {
    for (id, _) in CONFIRMATIONS.list(transaction)? {
        if let Some(state) = OUTGOING_STATES.get(transaction, &id)?
            && state.is_confirmed
            && state.last_save.as_ref().map_or(state.position.is_none(), |(epoch, _)| *epoch < oldest_epoch)
            && !LATE_CONFIRMATIONS.contains(transaction, &id)?
        {
            OUTGOING_STATES.put(transaction, &id, &OutgoingState { seed: None, ..state })?;
            CONFIRMATIONS.delete(transaction, &id)?;
        }
    }
    Ok(())
}

/// Records that the contact `contact_id` has left the mailbox at which its unconfirmed messages were saved.
pub(crate) fn record_former_mailbox_saves(
    transaction: &mut dyn Transaction,
    contact_id: ContactId,
) -> Result<(), StoreError> {
    for ((_, id), _) in list_contact_records(transaction, contact_id)? {
        if OUTGOING_STATES
            .get(transaction, &id)?
            .is_some_and(|state| state.last_save.is_some() && state.seed.is_some() && !state.is_confirmed)
            && !FORMER_MAILBOX_SAVES.contains(transaction, &id)?
        {
            FORMER_MAILBOX_SAVES.put(transaction, &id, &())?;
            UNREPORTED_SAVES.put(transaction, &id, &())?;
        }
    }
    Ok(())
}

fn take_delivery_event(
    transaction: &mut dyn Transaction,
    id: MessageId,
    oldest_epoch: Epoch,
) -> Result<Option<Event>, StoreError> {
    AWAITED_CONFIRMATIONS.delete(transaction, &id)?;
    Ok(find_message(transaction, (MessageDirection::Outgoing, id), oldest_epoch)?.map(Event::DeliveryChanged))
}

/// Returns the messages in gaps of the sequence numbers that a complete poll from `start_time` did not find.
fn take_missing_messages(
    transaction: &mut dyn Transaction,
    start_time: Timestamp,
    has_pending_envelopes: bool,
) -> Result<Vec<MissingMessage>, StoreError> {
    let mut messages = Vec::new();
    for (id, _) in GAP_DEADLINES.list(transaction)?.into_iter().filter(|(_, deadline)| *deadline <= start_time) {
        let mut conversation = Conversation::load(transaction, id)?;
        let contact = CONTACTS.get(transaction, &id.contact_id)?;
        let mailbox_ids =
            contact.as_ref().map(|contact| contact.get_conversation_endpoint(id).mailboxes).unwrap_or_default();
        let gaps = conversation.record_complete_poll(transaction, &mailbox_ids, start_time, has_pending_envelopes)?;
        conversation.save(transaction)?;
        let Some(contact) = contact.filter(|contact| !contact.is_blocked) else { continue };
        let mut missing_ids = Vec::new();
        for gap in gaps {
            // The conversation that delivered the last message also accounts for its predecessors.
            if !is_message_delivered(transaction, gap.last_id)? {
                missing_ids.extend(gap.missing_ids);
            }
        }
        for id in missing_ids {
            if id.map_or(Ok(true), |id| record_missing_id(transaction, id))? {
                messages.push(MissingMessage { id, contact: Some(contact.name.clone()), epoch: None });
            }
        }
    }
    Ok(messages)
}

/// Returns the number of records that wait for the next complete poll.
fn count_waiting_records(transaction: &mut dyn Transaction) -> Result<usize, StoreError> {
    let tables = [
        PENDING_RETIREMENTS.name(),
        UNREVIEWED_MAILBOXES.name(),
        RECENT_DEPARTURES.name(),
        MOVE_ORIGINS.name(),
        REPLACEABLE_MOVES.name(),
        ENDPOINT_LOGS.name(),
        RECOVERED_IDS.name(),
        UNREPORTED_SAVES.name(),
        UNREPORTED_REVERSIONS.name(),
        LATE_CONFIRMATIONS.name(),
        PENDING_HEADERS.name(),
        AWAITS_VERSION_1_MESSAGES.name(),
    ];
    tables.into_iter().map(|table| transaction.count_records(table)).sum()
}

impl Client {
    /// Processes the records that wait for the end of a backlog, and returns their events. Its moves become final,
    /// except those of `unlisted_period`.
    fn process_waiting_records(
        &self,
        transaction: &mut dyn Transaction,
        unlisted_period: Option<Range<Timestamp>>,
    ) -> Result<Vec<Event>, StoreError> {
        // A notice can also leave the outbox because the user removed it or its contact.
        complete_retirements(transaction, &self.parameters().calendar, self.router().now())?;
        let (oldest_epoch, mut events) = (self.get_oldest_retained_epoch(), report_unfollowed_moves(transaction)?);
        finalize_moves(transaction, unlisted_period)?;
        complete_move_events(self, transaction, &mut events)?;
        for id in UNREPORTED_SAVES.delete_matching(transaction, |_, _| true)? {
            let message = find_message(transaction, (MessageDirection::Outgoing, id), oldest_epoch)?;
            let message = message.filter(|message| message.delivery == Some(DeliveryState::FormerMailbox));
            events.extend(message.map(Event::DeliveryChanged));
        }
        if !LATE_CONFIRMATIONS.delete_matching(transaction, |_, _| true)?.is_empty() {
            erase_expired_seeds(transaction, oldest_epoch)?;
        }
        PENDING_HEADERS.delete_matching(transaction, |_, _| true)?;
        AWAITS_VERSION_1_MESSAGES.delete(transaction, &())?;
        events.extend(take_recovered_messages(transaction)?.into_iter().map(Event::Delivered));
        Ok(events)
    }

    /// Records that a follower has opened the backlog of every mailbox, in rounds with `round_starts`, of which
    /// `start_time` is the earliest.
    pub(crate) fn conclude_backlog(
        &self,
        start_time: Timestamp,
        round_starts: &[(MailboxId, Timestamp)],
    ) -> Result<(), StoreError> {
        if self.store().read(count_waiting_records)? > 0 {
            self.emit_events(self.store().write(|transaction| {
                let events = self.process_waiting_records(transaction, Some(start_time..self.router().now()))?;
                record_round_starts(transaction, round_starts)?;
                append_events(self, transaction, events)
            })?);
        }
        Ok(())
    }

    /// Draws the conclusions from a complete poll that started at `start_time`, and adds them to `report`.
    pub(crate) fn record_complete_poll(
        &self,
        mode: PollMode,
        start_time: Instant,
        report: &mut PollReport,
    ) -> Result<(), StoreError> {
        if mode == PollMode::Routine && self.count_due_reports()? == 0 && self.store().read(count_waiting_records)? == 0
        {
            return if report.is_directory_overdue { Ok(()) } else { self.record_complete_visit() };
        }
        let (now, oldest_epoch) = (self.router().now(), self.get_oldest_retained_epoch());
        let events = self.store().write(|transaction| {
            if !report.is_directory_overdue {
                LAST_COMPLETE_POLL.put(transaction, &(), &now)?;
            }
            // Like a pending envelope, one at relays that an overdue directory lacks can still fill a gap.
            let has_pending_envelopes = !report.pending.is_empty() || report.is_directory_overdue;
            let messages = take_missing_messages(transaction, now - start_time.elapsed(), has_pending_envelopes)?;
            report.missing.extend(messages.iter().cloned());
            let mut events: Vec<_> = messages.into_iter().map(Event::Missing).collect();
            events.extend(self.process_waiting_records(transaction, None)?);
            for event in &events {
                if let Event::Delivered(delivery) = event {
                    report.delivered.push(delivery.clone());
                }
            }
            for (id, _) in
                AWAITED_CONFIRMATIONS.list(transaction)?.into_iter().filter(|(_, epoch)| *epoch < oldest_epoch)
            {
                events.extend(take_delivery_event(transaction, id, oldest_epoch)?);
            }
            append_events(self, transaction, events)
        })?;
        self.emit_events(events);
        Ok(())
    }

    /// Polls while a conclusion is due, because only a complete poll shows that a message is not on its way.
    pub(crate) async fn follow_delivery_reports(&self) -> Result<Infallible, StoreError> {
        let mut backoff = Backoff::new(GAP_CHECK_INTERVAL, MAX_GAP_POLL_INTERVAL);
        let (mut previous_due_count, mut poll_time) = (0, Instant::now());
        loop {
            sleep(GAP_CHECK_INTERVAL).await;
            let due_count = self.count_due_reports()?;
            if std::mem::replace(&mut previous_due_count, due_count) != due_count {
                backoff.reset();
                poll_time = Instant::now();
            } else if due_count > 0 && poll_time <= Instant::now() {
                Box::pin(receive_messages(self, PollMode::Routine, SEARCH_POLL_TIMEOUT)).await?;
                poll_time = Instant::now() + backoff.next_delay(&mut self.router().fork_rng());
            }
        }
    }

    fn count_due_reports(&self) -> Result<usize, StoreError> {
        let (now, oldest_epoch) = (self.router().now(), self.get_oldest_retained_epoch());
        self.store().read(|transaction| {
            let gaps = GAP_DEADLINES.list_values(transaction)?.into_iter().filter(|deadline| *deadline <= now);
            let epochs = AWAITED_CONFIRMATIONS.list_values(transaction)?.into_iter();
            Ok(gaps.count() + epochs.filter(|epoch| *epoch < oldest_epoch).count())
        })
    }
}
