//! The construction of a [`Client`], and its directory and connections.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use gullwing_protocol::genesis::{NetworkId, Parameters};
use gullwing_protocol::mailbox::MailboxSecret;
use gullwing_runtime::clock::Clock;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::configured_sockets::ConfiguredSockets;
use crate::messaging::active_sends::ActiveSends;
use crate::messaging::delivery_queue::DeliveryQueue;
use crate::messaging::events::{append_events, log_deliveries};
use crate::migration::prepare_store;
use crate::receive::ReceiveState;
use crate::routing::{Environment, Router};
use crate::send::Sender;
use crate::store::{Store, StoreError, Transaction};
use crate::tokens::TokenWallet;
use crate::{ClientError, ClientOptions, Event};

type EventHandler = Arc<dyn Fn(Event) + Send + Sync>;

/// One identity on one network. Clones share their state, and dropping the last one stops all its tasks.
#[derive(Clone)]
pub struct Client(
    Arc<ClientState>,
    /// Set by [`Client::bind_interruption`].
    Option<CancellationToken>,
);

struct ClientState {
    store: Arc<dyn Store>,
    has_created_store: bool,
    /// Absent if the caller has provided the network.
    sockets: Option<Arc<ConfiguredSockets>>,
    clock: Arc<dyn Clock>,
    router: Router,
    wallet: TokenWallet,
    sender: Sender,
    active_sends: ActiveSends,
    receive_state: ReceiveState,
    delivery_queue: DeliveryQueue,
    /// Whether relays answered the follower's last round.
    connection_state: Mutex<Option<bool>>,
    /// The same, unless a message or another poll's answer has arrived since.
    reported_connection_state: Mutex<Option<bool>>,
    event_handler: Mutex<Option<EventHandler>>,
    is_retaining_events: AtomicBool,
    has_own_notices: AtomicBool,
    refill_task: Mutex<Option<AbortOnDropHandle<()>>>,
}

impl Client {
    /// Opens the identity in `environment.store`, or creates one if the store is empty. Opens no connection.
    pub fn new(environment: Environment) -> Result<Self, ClientError> {
        Self::load_environment(environment, None, MailboxSecret::generate)
    }

    /// Like [`Client::new`], but a new identity's first mailbox is that of `secret`.
    pub fn with_mailbox(environment: Environment, secret: MailboxSecret) -> Result<Self, ClientError> {
        Self::load_environment(environment, None, |_| secret)
    }

    pub(crate) fn load_environment(
        environment: Environment,
        sockets: Option<Arc<ConfiguredSockets>>,
        create_secret: impl FnOnce(&mut StdRng) -> MailboxSecret + Send,
    ) -> Result<Self, ClientError> {
        let (store, clock) = (environment.store.clone(), environment.clock.clone());
        let router = Router::open(environment)?;
        let has_created_store = prepare_store(&router, &*store, create_secret)?;
        let wallet = TokenWallet::open(router.clone(), store.clone());
        Ok(Self(
            Arc::new(ClientState {
                sender: Sender::new(router.clone(), wallet.clone(), store.clone()),
                receive_state: ReceiveState::new(router.clone(), store.clone()),
                store,
                has_created_store,
                sockets,
                clock,
                router,
                wallet,
                active_sends: ActiveSends::default(),
                delivery_queue: DeliveryQueue::default(),
                connection_state: Mutex::default(),
                reported_connection_state: Mutex::default(),
                event_handler: Mutex::default(),
                is_retaining_events: AtomicBool::new(false),
                has_own_notices: AtomicBool::new(false),
                refill_task: Mutex::default(),
            }),
            None,
        ))
    }

    /// Returns the id with which a [`crate::ContactLink`] of this network is encoded and parsed.
    pub fn network_id(&self) -> NetworkId {
        self.router().network_id()
    }

    /// Replaces the function that is called for each [`Event`], right after its commit. It runs on the task that
    /// polls or sends, so it must return quickly. If it owns a clone of this client, the client is never dropped.
    pub fn set_event_handler(&self, handler: impl Fn(Event) + Send + Sync + 'static) {
        *self.0.event_handler.lock() = Some(Arc::new(handler));
    }

    /// Closes all connections and stops all background tasks. The next async call reconnects.
    pub fn suspend(&self) {
        *self.0.refill_task.lock() = None;
        self.router().suspend();
    }

    /// Returns a clone for one call. The next [`Client::interrupt_sends`] ends all its sends, even those that have not
    /// started by then, as when another thread is still committing the message.
    pub fn bind_interruption(&self) -> Self {
        Self(Arc::clone(&self.0), Some(self.get_interruption()))
    }

    /// Returns the token that ends the sends of this handle.
    pub(crate) fn get_interruption(&self) -> CancellationToken {
        self.1.clone().unwrap_or_else(|| self.active_sends().interruption.lock().clone())
    }

    /// Returns the error of a guard that has recently refused this client's version of the wire protocol. It explains
    /// a poll that no relay answered.
    pub fn get_version_mismatch(&self) -> Option<gullwing_transport::link::VersionMismatch> {
        self.router().get_version_mismatch()
    }

    /// Verifies and adopts a directory file, for a client that can reach none of the relays that it knows.
    pub fn import_directory(&self, file: &[u8]) -> Result<(), ClientError> {
        Ok(self.router().import_directory(file)?)
    }

    /// Returns the newest certified directory as a file for [`Client::import_directory`].
    pub fn export_directory(&self) -> Vec<u8> {
        self.router().export_directory()
    }

    /// Returns the options of this client's next connection, after storing the changes of `config.toml`.
    pub(crate) fn load_connection_options(&self) -> Result<ClientOptions, StoreError> {
        self.0.sockets.as_ref().map_or(Ok(ClientOptions::default()), |sockets| sockets.load_options())
    }

    /// Absent if the caller has provided the store.
    pub(crate) fn data_directory(&self) -> Option<&Path> {
        self.0.sockets.as_ref().map(|sockets| &*sockets.data_directory)
    }

    pub(crate) fn start_token_refill(&self) {
        let mut refill_task = self.0.refill_task.lock();
        if refill_task.as_ref().is_none_or(AbortOnDropHandle::is_finished) {
            let wallet = self.wallet().clone();
            *refill_task = Some(self.router().spawn_task(async move {
                if let Err(error) = wallet.refill().await {
                    tracing::debug!(%error, "the background token refill failed");
                }
            }));
        }
    }

    /// Logs the durable ones of `events`, and returns all, for the caller to emit after the commit.
    pub(crate) fn log_events(
        &self,
        transaction: &mut dyn Transaction,
        events: Vec<Event>,
    ) -> Result<Vec<Event>, StoreError> {
        let is_retaining = self.0.is_retaining_events.load(Ordering::Relaxed)
            || (events.iter().any(Event::is_retainable) && self.has_registered_consumer());
        append_events(self.router(), transaction, &events, is_retaining).map(|()| events)
    }

    /// Commits `operation`, and logs and emits its events.
    pub(crate) fn write_with_events(
        &self,
        operation: impl FnOnce(&mut dyn Transaction) -> Result<Vec<Event>, ClientError> + Send,
    ) -> Result<(), ClientError> {
        self.emit_events(self.store().write(|transaction| {
            let events = operation(transaction)?;
            self.log_events(transaction, events).map_err(ClientError::from)
        })?);
        Ok(())
    }

    pub(crate) fn emit_events(&self, events: impl IntoIterator<Item = Event>) {
        let events = Vec::from_iter(events);
        let get_delivered_id =
            |event: &Event| if let Event::Delivered(delivery) = event { Some(delivery.message.id) } else { None };
        let delivered_ids: BTreeSet<_> = events.iter().filter_map(get_delivered_id).collect();
        if !delivered_ids.is_empty()
            && let Err(error) = log_deliveries(self.store(), |id| delivered_ids.contains(id))
        {
            tracing::warn!(%error, "a delivery was not added to the event log yet");
        }
        let handler = self.0.event_handler.lock().clone();
        if let Some(handler) = handler {
            events.into_iter().for_each(&*handler);
        }
    }

    /// Logs every committed delivery that this client does not withhold.
    pub(crate) fn log_released_deliveries(&self) -> Result<(), StoreError> {
        let withheld_ids = self.delivery_queue().list_withheld_ids();
        log_deliveries(self.store(), |id| !withheld_ids.contains(id))
    }

    pub(crate) fn is_retaining_events(&self) -> &AtomicBool {
        &self.0.is_retaining_events
    }

    /// Returns the device's clock, which is not corrected.
    pub(crate) fn clock(&self) -> &dyn Clock {
        &*self.0.clock
    }

    pub(crate) fn connection_state(&self) -> &Mutex<Option<bool>> {
        &self.0.connection_state
    }

    pub(crate) fn reported_connection_state(&self) -> &Mutex<Option<bool>> {
        &self.0.reported_connection_state
    }

    pub(crate) fn has_own_notices(&self) -> &AtomicBool {
        &self.0.has_own_notices
    }

    pub(crate) fn parameters(&self) -> &Parameters {
        &self.router().genesis().parameters
    }

    pub(crate) fn store(&self) -> &dyn Store {
        &*self.0.store
    }

    /// Returns whether the store was empty when this client opened it.
    pub(crate) fn has_created_store(&self) -> bool {
        self.0.has_created_store
    }

    pub(crate) fn router(&self) -> &Router {
        &self.0.router
    }

    pub(crate) fn wallet(&self) -> &TokenWallet {
        &self.0.wallet
    }

    pub(crate) fn sender(&self) -> &Sender {
        &self.0.sender
    }

    pub(crate) fn active_sends(&self) -> &ActiveSends {
        &self.0.active_sends
    }

    pub(crate) fn receive_state(&self) -> &ReceiveState {
        &self.0.receive_state
    }

    pub(crate) fn delivery_queue(&self) -> &DeliveryQueue {
        &self.0.delivery_queue
    }
}
