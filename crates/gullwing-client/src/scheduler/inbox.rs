//! The client's side of the [`Inbox`] interface.

use std::mem;
use std::time::Duration;

use gullwing_delivery::inbox::{
    Acceptance, EnvelopeSink, Inbox, Mailbox, MailboxId, MailboxSecrets, ReceiveEvent, ReceivedEnvelope,
};
use gullwing_delivery::receive::Receiver;
use gullwing_protocol::identity::RevocationId;
use gullwing_protocol::time::{Epoch, Timestamp};
use parking_lot::Mutex;

use super::erasure::settle_times;
use super::future_epochs::{repeat_future_saves, save_certified_time};
use super::poll_report::PollReport;
use super::reports::{
    record_answered_poll, record_complete_fetch, record_connection_state, record_relay_answer, report_lost_envelopes,
};
use crate::conversations::{erase_expired_seeds, list_due_searches};
use crate::files::shares::delete_expired_refusals;
use crate::identities::{self, MailboxRecord};
use crate::messaging::accept::accept_envelope;
use crate::messaging::messages::refresh_deliveries;
use crate::messaging::moves;
use crate::messaging::revocations::{find_required_lookup, list_required_lookups};
use crate::messaging::routes::list_mailbox_ids;
use crate::messaging::submission::delete_expired_submissions;
use crate::store::{StoreError, Transaction};
use crate::{Client, Delivery, Event};

/// A follower's last round of each mailbox has started within this time and within an epoch, if none is overdue.
const MAX_ROUND_AGE: Duration = Duration::from_secs(120);

/// The inbox of one poll or follower.
pub(crate) struct ClientInbox<'a> {
    pub(super) client: &'a Client,
    /// The only mailbox that a poll asks.
    pub(super) mailbox_id: Option<MailboxId>,
    /// The messages that a poll has delivered or found to be missing.
    report: Option<Mutex<PollReport>>,
}

impl<'a> ClientInbox<'a> {
    /// Creates an inbox that only emits events.
    pub(crate) fn new(client: &'a Client) -> Self {
        Self { client, mailbox_id: None, report: None }
    }

    /// Creates an inbox that also collects its messages for [`Self::take_report`].
    pub(super) fn for_poll(client: &'a Client, mailbox_id: Option<MailboxId>) -> Self {
        Self { client, mailbox_id, report: Some(Mutex::default()) }
    }

    pub(crate) fn create_receiver(&self) -> Receiver<'_> {
        Receiver::new(self.client.receive_state(), self)
    }

    /// Returns a report with only the messages that were collected since the last call.
    pub(super) fn take_report(&self) -> PollReport {
        self.report.as_ref().map(|report| mem::take(&mut *report.lock())).unwrap_or_default()
    }

    fn collect_event(&self, event: &Event) {
        match (&self.report, event) {
            (Some(report), Event::Delivered(delivery)) => report.lock().delivered.push(delivery.clone()),
            (Some(report), Event::Missing(message)) => report.lock().missing.push(message.clone()),
            _ => {}
        }
    }
}

fn build_mailbox(
    MailboxRecord { id, created_at, first_epoch, last_epoch, is_published, .. }: MailboxRecord,
) -> Mailbox {
    Mailbox { id, created_at, first_epoch, last_epoch, is_published }
}

impl Inbox for ClientInbox<'_> {
    fn list_mailboxes(&self, transaction: &mut dyn Transaction) -> Result<Vec<Mailbox>, StoreError> {
        let mailboxes = identities::list_mailboxes(transaction)?.into_iter();
        Ok(mailboxes.filter(|mailbox| self.mailbox_id.is_none_or(|id| id == mailbox.id)).map(build_mailbox).collect())
    }

    fn find_mailbox(&self, transaction: &mut dyn Transaction, id: MailboxId) -> Result<Option<Mailbox>, StoreError> {
        let is_selected = self.mailbox_id.is_none_or(|selected_id| selected_id == id);
        Ok(identities::get_mailbox(transaction, id)?.filter(|_| is_selected).map(build_mailbox))
    }

    fn has_all_mailboxes(&self) -> bool {
        self.mailbox_id.is_none()
    }

    fn get_secrets(
        &self,
        transaction: &mut dyn Transaction,
        id: MailboxId,
    ) -> Result<Option<MailboxSecrets>, StoreError> {
        identities::get_secrets(transaction, id)
    }

    /// Returns the passed deadlines of gaps in sequence numbers, with each mailbox of their conversations.
    fn list_due_searches(
        &self,
        transaction: &mut dyn Transaction,
        now: Timestamp,
    ) -> Result<Vec<(MailboxId, Timestamp)>, StoreError> {
        let mut gaps = Vec::new();
        for (id, deadline) in list_due_searches(transaction, now)? {
            gaps.extend(list_mailbox_ids(transaction, id)?.into_iter().map(|mailbox_id| (mailbox_id, deadline)));
        }
        Ok(gaps)
    }

    fn list_required_lookups(&self, transaction: &mut dyn Transaction) -> Result<Vec<RevocationId>, StoreError> {
        list_required_lookups(transaction)
    }

    fn open_sink(&self, mailbox_id: MailboxId) -> Box<dyn EnvelopeSink + '_> {
        Box::new(MailboxSink { inbox: self, mailbox_id, events: Vec::new(), is_listing: false })
    }

    fn delete_expired_records(&self, transaction: &mut dyn Transaction, oldest_epoch: Epoch) -> Result<(), StoreError> {
        moves::delete_expired_records(transaction, oldest_epoch)?;
        delete_expired_submissions(transaction, oldest_epoch)?;
        delete_expired_refusals(transaction, oldest_epoch)?;
        erase_expired_seeds(transaction, oldest_epoch)
    }

    fn handle_event(&self, event: ReceiveEvent) -> Result<(), StoreError> {
        let client = self.client;
        match event {
            ReceiveEvent::Pending(message) => client.emit_events([Event::Pending(message)]),
            ReceiveEvent::Waiting(wait) => client.emit_events([Event::Waiting(wait)]),
            ReceiveEvent::ClockChecked(now) => {
                settle_times(client)?;
                save_certified_time(client)?;
                repeat_future_saves(client, now)?;
            }
            ReceiveEvent::ConnectionTested { is_connected } => record_connection_state(client, is_connected),
            ReceiveEvent::RoundAnswered => record_answered_poll(client, None)?,
            ReceiveEvent::MailboxesListed { time, is_directory_overdue, is_current } => {
                if !is_directory_overdue {
                    record_complete_fetch(client, time)?;
                }
                if is_current {
                    let max_age = MAX_ROUND_AGE.min(client.router().genesis().parameters.calendar.epoch_duration());
                    record_answered_poll(client, Some(time - max_age))?;
                    report_lost_envelopes(client)?;
                }
            }
        }
        Ok(())
    }
}

struct MailboxSink<'a> {
    inbox: &'a ClientInbox<'a>,
    mailbox_id: MailboxId,
    /// The events of the envelopes that were accepted since the last report.
    events: Vec<Event>,
    /// Whether it makes the client's delivery queue wait.
    is_listing: bool,
}

impl MailboxSink<'_> {
    fn emit_deliveries(&self, deliveries: Vec<Delivery>, ends_listing: bool) {
        let client = self.inbox.client;
        if !deliveries.is_empty() {
            record_relay_answer(client);
        }
        let mut deliveries = client.delivery_queue().add_deliveries(self.mailbox_id, deliveries, ends_listing);
        refresh_deliveries(client.store(), &mut deliveries);
        client.emit_events(deliveries.into_iter().map(Event::Delivered));
    }
}

impl EnvelopeSink for MailboxSink<'_> {
    fn find_required_lookup(
        &self,
        transaction: &mut dyn Transaction,
        envelope: &ReceivedEnvelope<'_>,
    ) -> Result<Option<RevocationId>, StoreError> {
        find_required_lookup(transaction, self.mailbox_id, envelope)
    }

    fn accept_envelope(
        &mut self,
        transaction: &mut dyn Transaction,
        envelope: &ReceivedEnvelope<'_>,
    ) -> Result<Acceptance, StoreError> {
        let (client, mut events) = (self.inbox.client, Vec::new());
        let acceptance = accept_envelope(client.router(), transaction, self.mailbox_id, envelope, &mut events)?;
        self.events.extend(client.log_events(transaction, events)?);
        Ok(acceptance)
    }

    fn has_unreported_delivery(&self) -> bool {
        self.events.iter().any(|event| matches!(event, Event::Delivered(_)))
    }

    fn report_envelopes(&mut self) {
        let mut deliveries = Vec::new();
        for event in mem::take(&mut self.events) {
            self.inbox.collect_event(&event);
            match event {
                Event::Delivered(delivery) => deliveries.push(delivery),
                event => self.inbox.client.emit_events([event]),
            }
        }
        self.emit_deliveries(deliveries, false);
    }

    fn start_listing(&mut self) {
        self.is_listing = self.inbox.client.receive_state().is_following();
        if self.is_listing {
            self.inbox.client.delivery_queue().start_listing(self.mailbox_id);
        }
    }

    fn end_listing(&mut self) {
        if mem::take(&mut self.is_listing) {
            self.emit_deliveries(Vec::new(), true);
        }
    }
}

impl Drop for MailboxSink<'_> {
    fn drop(&mut self) {
        self.end_listing();
    }
}
