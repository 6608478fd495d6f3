//! The notifications of one connection. Durable events come from the event log, so a slow reader loses none.

use std::time::Duration;

use gullwing_client::store::StoreError;
use gullwing_client::{Client, ClientError, Event};
use gullwing_protocol::genesis::NetworkId;
use serde_json::{Value, json};
use tokio::sync::broadcast::error::RecvError;
use tokio::sync::{broadcast, watch};
use tokio::time::{Instant, sleep_until};

use super::json_rpc::build_notification;
use crate::records::{
    build_contact_change_record, build_message_record, build_missing_record, build_pending_record, build_send_record,
};

/// How many transient notifications a connection may be behind.
const TRANSIENT_CAPACITY: usize = 1024;
/// How often the log is read for the events of other processes.
const LOG_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The most events in memory per connection, at up to 64 KiB each.
const PAGE_LENGTH: u32 = 64;

/// Distributes the events of a client.
#[derive(Clone)]
pub(crate) struct Notifier {
    log_changes: watch::Sender<()>,
    transient_events: broadcast::Sender<Event>,
}

impl Notifier {
    /// Becomes the event handler of `client`.
    pub(crate) fn install(client: &Client) -> Result<Self, ClientError> {
        client.open_event_log()?;
        let notifier =
            Self { log_changes: watch::Sender::new(()), transient_events: broadcast::Sender::new(TRANSIENT_CAPACITY) };
        let sender = notifier.clone();
        client.set_event_handler(move |event| match event.is_durable() {
            true => sender.log_changes.send_replace(()),
            false => drop(sender.transient_events.send(event)),
        });
        Ok(notifier)
    }

    /// Returns the notifications from now on.
    pub(crate) fn subscribe(&self, client: Client) -> Result<Subscription, ClientError> {
        Ok(Subscription {
            log_changes: self.log_changes.subscribe(),
            transient_events: self.transient_events.subscribe(),
            cursor: client.read_event_log(None, 0)?.cursor,
            is_disconnection_unreported: client.is_connected() == Some(false),
            read_time: Instant::now(),
            client,
        })
    }
}

pub(crate) struct Subscription {
    client: Client,
    log_changes: watch::Receiver<()>,
    transient_events: broadcast::Receiver<Event>,
    cursor: u64,
    is_disconnection_unreported: bool,
    /// When the log is read even without a change by this process.
    read_time: Instant,
}

impl Subscription {
    /// Continues with the events after `cursor`.
    pub(super) fn set_cursor(&mut self, cursor: u64) {
        (self.cursor, self.read_time) = (cursor, Instant::now());
    }

    /// Returns the next notifications, perhaps none. Cancel-safe.
    pub(crate) async fn receive_notifications(&mut self) -> anyhow::Result<Vec<Value>> {
        let event = if std::mem::take(&mut self.is_disconnection_unreported) {
            Ok(Event::ConnectionChanged { is_connected: false })
        } else {
            tokio::select! {
                event = self.transient_events.recv() => event,
                Ok(()) = self.log_changes.changed() => return Ok(self.read_log()?),
                () = sleep_until(self.read_time) => return Ok(self.read_log()?),
            }
        };
        match event {
            Err(RecvError::Lagged(missed_count)) => Ok(vec![build_overflow_notification(missed_count)]),
            event => Ok(vec![convert_event(&event?, &self.client.network_id())]),
        }
    }

    fn read_log(&mut self) -> Result<Vec<Value>, ClientError> {
        let page = match self.client.read_event_log(Some(self.cursor), PAGE_LENGTH) {
            // A wipe ends the process, after this connection has carried its response.
            Err(ClientError::Store(StoreError::NotFound(_))) => {
                self.read_time = Instant::now() + LOG_CHECK_INTERVAL;
                return Ok(Vec::new());
            }
            result => result?,
        };
        let is_last_page = page.cursor - self.cursor < u64::from(PAGE_LENGTH);
        self.set_cursor(page.cursor);
        if is_last_page {
            self.read_time += LOG_CHECK_INTERVAL;
        }
        let overflow = (page.skipped_count > 0).then(|| build_overflow_notification(page.skipped_count));
        let notifications = page.events.iter().map(|(cursor, event)| {
            let mut notification = convert_event(event, &self.client.network_id());
            notification["params"]["cursor"] = json!(cursor);
            notification
        });
        Ok(overflow.into_iter().chain(notifications).collect())
    }
}

fn build_overflow_notification(missed_count: u64) -> Value {
    build_notification("overflow", json!({"missed_count": missed_count}))
}

fn convert_event(event: &Event, network_id: &NetworkId) -> Value {
    let (method, parameters) = match event {
        Event::Delivered(delivery) => ("receive", build_message_record(&delivery.message)),
        Event::Pending(pending) => ("receive", build_pending_record(pending)),
        Event::Missing(missing) => ("receive", build_missing_record(missing)),
        Event::ContactChanged(change) => ("receive", build_contact_change_record(change, network_id)),
        Event::Saved(report) => ("saved", build_send_record(report)),
        Event::DeliveryChanged(message) => ("delivery", build_message_record(message)),
        Event::ConnectionChanged { is_connected } => ("connection", json!({"is_connected": is_connected})),
        Event::Waiting(wait) => (
            "waiting",
            json!({"seconds": wait.duration.as_secs_f64(), "may_deliver_messages": wait.may_deliver_messages}),
        ),
    };
    build_notification(method, parameters)
}
