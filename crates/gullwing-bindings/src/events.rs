//! Events, and their delivery to the application's callbacks.

use std::sync::Arc;
use std::time::Duration;

use gullwing_client::{ContactChangeReason, Delivery, NetworkId};
use parking_lot::Mutex;

use crate::records::{Message, MissingMessage, SendReport};

/// An exception that a callback threw. It is discarded: the event's message is in the history all the same.
#[derive(Debug, thiserror::Error, uniffi::Error)]
pub enum CallbackError {
    #[error("the callback failed: {reason}")]
    Failed { reason: String },
}

impl From<uniffi::UnexpectedUniFFICallbackError> for CallbackError {
    fn from(error: uniffi::UnexpectedUniFFICallbackError) -> Self {
        Self::Failed { reason: error.reason }
    }
}

/// Receives the most common events right after their commit. Its methods must return quickly.
#[uniffi::export(with_foreign)]
pub trait EventListener: Send + Sync {
    /// A message was added to the history.
    fn on_delivered(&self, message: Message) -> Result<(), CallbackError>;
    /// A poll waits for `duration` before it asks the last relay. Without `may_deliver_messages`, only receipts and
    /// deletions are left.
    fn on_waiting(&self, duration: Duration, may_deliver_messages: bool) -> Result<(), CallbackError>;
    /// A message of the outbox was saved.
    fn on_saved(&self, report: SendReport) -> Result<(), CallbackError>;
}

/// Receives every event right after its commit. It must return quickly.
#[uniffi::export(with_foreign)]
pub trait EventHandler: Send + Sync {
    fn on_event(&self, event: Event) -> Result<(), CallbackError>;
}

pub struct ListenerAdapter(pub Arc<dyn EventListener>);

impl EventHandler for ListenerAdapter {
    fn on_event(&self, event: Event) -> Result<(), CallbackError> {
        match event {
            Event::Delivered { message } => self.0.on_delivered(message),
            Event::Saved { report } => self.0.on_saved(report),
            Event::Waiting { duration, may_deliver_messages } => self.0.on_waiting(duration, may_deliver_messages),
            _ => Ok(()),
        }
    }
}

/// The cause of a change of a contact's keys.
#[uniffi::remote(Enum)]
pub enum ContactChangeReason {
    /// The contact announced a new mailbox or a recovery code, or has recovered.
    Moved,
    /// Two parties claim to be the contact. Either may be a thief.
    Conflict,
    /// The user gave the contact another link.
    Replaced,
}

/// What a client reports while it sends and receives.
#[derive(uniffi::Enum)]
pub enum Event {
    /// A message was added to the history.
    Delivered { message: Message },
    /// A message is known to exist and can no longer arrive.
    Missing { message: MissingMessage },
    /// A message of the outbox was saved.
    Saved { report: SendReport },
    /// A sent message was confirmed, or it requested a confirmation and has expired without one.
    DeliveryChanged { message: Message },
    /// Messages to `name` go to `link`. `other_link` is the previous one, or in a conflict that of `claimant`.
    ContactChanged {
        name: String,
        reason: ContactChangeReason,
        link: String,
        other_link: String,
        claimant: Option<String>,
        /// Whether the contact has recovered on a new device.
        #[uniffi(default = false)]
        is_recovery: bool,
    },
    /// `follow` lost the network or reached it.
    ConnectionChanged { is_connected: bool },
    /// A poll waits before it asks the last relay.
    Waiting { duration: Duration, may_deliver_messages: bool },
    /// More of a message arrived, but not enough to rebuild it. With an `id` the counts are of envelopes, otherwise of
    /// fragments.
    Pending { id: Option<String>, available_count: u32, required_count: u32 },
}

/// An event of the log.
#[derive(uniffi::Record)]
pub struct LoggedEvent {
    cursor: u64,
    event: Event,
}

/// Consecutive events of the log.
#[derive(uniffi::Record)]
pub struct EventPage {
    events: Vec<LoggedEvent>,
    /// The cursor from which to continue.
    cursor: u64,
    /// How many events before these were no longer in the log.
    skipped_count: u64,
}

pub fn convert_page(page: gullwing_client::EventPage, network_id: &NetworkId) -> EventPage {
    let convert_entry = |(cursor, event)| LoggedEvent { cursor, event: convert_event(event, network_id) };
    let events = page.events.into_iter().map(convert_entry).collect();
    EventPage { events, cursor: page.cursor, skipped_count: page.skipped_count }
}

fn convert_event(event: gullwing_client::Event, network_id: &NetworkId) -> Event {
    use gullwing_client::Event as Source;
    match event {
        Source::Delivered(delivery) => Event::Delivered { message: delivery.message.into() },
        Source::Missing(message) => Event::Missing { message: message.into() },
        Source::Saved(report) => Event::Saved { report: report.into() },
        Source::DeliveryChanged(message) => Event::DeliveryChanged { message: message.into() },
        Source::ContactChanged(change) => Event::ContactChanged {
            name: change.name,
            reason: change.reason,
            link: change.link.encode(network_id),
            other_link: change.other_link.encode(network_id),
            claimant: change.claimant,
            is_recovery: change.is_recovery,
        },
        Source::ConnectionChanged { is_connected } => Event::ConnectionChanged { is_connected },
        Source::Waiting(wait) => {
            Event::Waiting { duration: wait.duration, may_deliver_messages: wait.may_deliver_messages }
        }
        Source::Pending(pending) => Event::Pending {
            id: pending.id.map(|id| id.to_string()),
            available_count: pending.available_count as u32,
            required_count: pending.required_count as u32,
        },
    }
}

/// Passes a client's events to the application, and keeps the deliveries that a suspended poll must report.
#[derive(Default)]
pub struct Dispatcher {
    pub handler: Mutex<Option<Arc<dyn EventHandler>>>,
    /// The deliveries that no poll has reported. It is shared by the running polls, and is dropped with the last.
    unreported_deliveries: Mutex<std::sync::Weak<Mutex<Vec<Delivery>>>>,
}

impl Dispatcher {
    pub fn dispatch_event(&self, event: gullwing_client::Event, network_id: &NetworkId) {
        if let gullwing_client::Event::Delivered(delivery) = &event
            && let Some(deliveries) = self.unreported_deliveries.lock().upgrade()
        {
            deliveries.lock().push(delivery.clone());
        }
        let handler = self.handler.lock().clone();
        if let Some(handler) = handler {
            handler.on_event(convert_event(event, network_id)).ok();
        }
    }

    /// Collects deliveries for as long as the result is held.
    pub fn collect_deliveries(&self) -> Arc<Mutex<Vec<Delivery>>> {
        let mut shared_deliveries = self.unreported_deliveries.lock();
        let deliveries = shared_deliveries.upgrade().unwrap_or_default();
        *shared_deliveries = Arc::downgrade(&deliveries);
        deliveries
    }
}

#[cfg(test)]
mod tests {
    use gullwing_client::PendingMessage;

    use super::*;

    impl EventHandler for Mutex<Vec<Event>> {
        fn on_event(&self, event: Event) -> Result<(), CallbackError> {
            self.lock().push(event);
            Ok(())
        }
    }

    #[test]
    fn passes_a_pending_event_to_the_handler() {
        let (dispatcher, events) = (Dispatcher::default(), Arc::new(Mutex::new(Vec::new())));
        *dispatcher.handler.lock() = Some(events.clone());
        let pending = PendingMessage { id: None, epoch: Default::default(), available_count: 2, required_count: 3 };
        dispatcher.dispatch_event(gullwing_client::Event::Pending(pending), &NetworkId([0; 32]));
        assert!(matches!(events.lock()[..], [Event::Pending { id: None, available_count: 2, required_count: 3 }]));
    }
}
