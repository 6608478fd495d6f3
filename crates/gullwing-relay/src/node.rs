//! Assembles a relay from its inputs and supervises its tasks.

use std::sync::Arc;

use bytes::Bytes;
use gullwing_protocol::directory::{DirectoryView, RelayIndex};
use gullwing_protocol::genesis::Genesis;
use gullwing_protocol::signature::{AccountId, NodeId, SigningKey};
use gullwing_runtime::clock::Clock;
use gullwing_runtime::disk::Disk;
use gullwing_runtime::files::DirectoryLock;
use gullwing_runtime::monitoring::serve_monitoring;
use gullwing_transport::link::{LinkProtocol, Network};
use gullwing_transport::onion::OnionSecret;
use prometheus_client::registry::Registry;
use rand::SeedableRng as _;
use rand::rngs::StdRng;
use tokio::net::TcpListener;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use crate::config::RelayConfig;
use crate::context::RelayContext;
use crate::error::RelayError;
use crate::event_loop::{EventLoop, EventSources};
use crate::links::Links;
use crate::mailbox::MailboxService;
use crate::metrics::{Metrics, StoreCollector};
use crate::replication::{CatchUpStatus, ReplicationContext, ReplicationMetrics, run_replication};
use crate::status::RelayMonitor;
use crate::store::{SlotStore, Store, StoreLimits};

/// Replication messages in each direction between the event loop and the replication task, at most 1.4 MB.
const REPLICATION_QUEUE_LENGTH: usize = 1024;

/// A function that decorates the store before the relay uses it.
pub type StoreWrapper = Box<dyn FnOnce(Arc<dyn Store>) -> Arc<dyn Store> + Send>;

/// Everything that a relay takes from its environment.
pub struct RelayInputs {
    /// The network.
    pub genesis: Arc<Genesis>,
    /// The relay's identity key.
    pub identity: SigningKey,
    /// The key of its operator's account.
    pub operator_key: SigningKey,
    /// The operator's settings.
    pub config: RelayConfig,
    /// The calendar.
    pub clock: Arc<dyn Clock>,
    /// Links that prove `identity`.
    pub network: Arc<dyn Network>,
    /// The directory for everything that the relay writes.
    pub disk: Arc<dyn Disk>,
    /// Applied to the store that is opened on `disk`.
    pub wrap_store: StoreWrapper,
    /// The source of all randomness.
    pub rng: StdRng,
    /// When cancelled, the relay leaves the directory, hands its fragments over and stops.
    pub retirement: CancellationToken,
    /// The socket for `/health`, `/metrics` and `/status`.
    pub monitoring_listener: Option<TcpListener>,
    /// Held until the relay stops.
    pub lock: Option<DirectoryLock>,
}

/// Runs a relay until `shutdown`, or until it has retired. Dropping the future stops the relay as a crash would.
pub async fn run_node(mut inputs: RelayInputs, shutdown: CancellationToken) -> Result<(), RelayError> {
    let limits = StoreLimits { capacity_bytes: inputs.config.disk_limit.as_u64() };
    let store = SlotStore::open(Arc::clone(&inputs.disk), &inputs.genesis.parameters, limits).await?;
    let wrap_store = std::mem::replace(&mut inputs.wrap_store, Box::new(|store| store));
    let mut node = Node {
        store: wrap_store(Arc::new(store)),
        directory: watch::channel(DirectoryView::from_genesis(&inputs.genesis)).1,
        catch_up: CatchUpStatus::default(),
        registry: Registry::with_prefix("gullwing_relay"),
        shutdown: shutdown.child_token(),
        tasks: JoinSet::new(),
        inputs,
    };
    let event_loop = node.spawn_data_plane().await?;
    node.spawn_monitoring();
    tracing::info!(id = %node.get_id(), address = node.inputs.config.listen_address, "relay is listening");
    while let Some(result) = node.tasks.join_next_with_id().await {
        match result {
            Ok((task, ())) if task != event_loop => {}
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            _ => break,
        }
    }
    node.tasks.shutdown().await;
    Ok(())
}

/// What the tasks of a running relay share.
struct Node {
    /// Declared first, so that the tasks are aborted before `inputs` releases the data directory.
    tasks: JoinSet<()>,
    inputs: RelayInputs,
    store: Arc<dyn Store>,
    directory: watch::Receiver<Arc<DirectoryView>>,
    catch_up: CatchUpStatus,
    registry: Registry,
    shutdown: CancellationToken,
}

impl Node {
    fn get_id(&self) -> NodeId {
        NodeId(self.inputs.identity.public_key())
    }

    fn derive_rng(&mut self) -> StdRng {
        StdRng::from_rng(&mut self.inputs.rng)
    }

    /// Starts the listener, replication and the event loop, and returns the event loop's task.
    async fn spawn_data_plane(&mut self) -> Result<tokio::task::Id, RelayError> {
        let network = Arc::clone(&self.inputs.network);
        let incoming = network.listen(&self.inputs.config.listen_address, LinkProtocol::Cells).await?;
        let metrics = Arc::new(Metrics::register(&mut self.registry));
        let (links, link_events) = Links::new(network, incoming, &self.inputs.config, Arc::clone(&metrics));
        let (to_replication, inbound) = mpsc::channel(REPLICATION_QUEUE_LENGTH);
        let (outbound, from_replication) = mpsc::channel(REPLICATION_QUEUE_LENGTH);
        self.spawn_replication(inbound, outbound);
        let mut context = RelayContext {
            id: self.get_id(),
            onion_secret: OnionSecret::derive(&self.inputs.identity),
            rng: self.derive_rng(),
            directory: Arc::clone(&self.directory.borrow()),
            clock: Arc::clone(&self.inputs.clock),
            now: tokio::time::Instant::now(),
            links,
            metrics,
        };
        let (store, retirement) = (Arc::clone(&self.store), self.inputs.retirement.clone());
        let mailboxes = MailboxService::new(store, self.catch_up.clone(), retirement, &mut context.rng);
        let sources = EventSources { link_events, directory: self.directory.clone(), to_replication, from_replication };
        Ok(self.tasks.spawn(EventLoop::new(context, sources, mailboxes).run(self.shutdown.clone())).id())
    }

    fn spawn_replication(&mut self, inbound: mpsc::Receiver<(NodeId, Bytes)>, outbound: mpsc::Sender<(RelayIndex, Bytes)>) {
        let context = ReplicationContext {
            genesis: Arc::clone(&self.inputs.genesis),
            identity: self.inputs.identity.clone(),
            store: Arc::clone(&self.store),
            clock: Arc::clone(&self.inputs.clock),
            rng: self.derive_rng(),
            directory: self.directory.clone(),
            inbound,
            outbound,
            catch_up: self.catch_up.clone(),
            metrics: ReplicationMetrics::register(&mut self.registry),
            retirement: self.inputs.retirement.clone(),
        };
        let shutdown = self.shutdown.clone();
        self.tasks.spawn(async move {
            run_replication(context).await;
            tracing::info!("retired: every fragment is handed over");
            shutdown.cancel();
        });
    }

    fn spawn_monitoring(&mut self) {
        let Some(listener) = self.inputs.monitoring_listener.take() else { return };
        self.registry.register_collector(Box::new(StoreCollector(Arc::clone(&self.store))));
        let monitor = RelayMonitor {
            id: self.get_id(),
            operator: AccountId(self.inputs.operator_key.public_key()),
            registry: std::mem::take(&mut self.registry),
            store: Arc::clone(&self.store),
            directory: self.directory.clone(),
            catch_up: self.catch_up.clone(),
            retirement: self.inputs.retirement.clone(),
        };
        self.tasks.spawn(async move {
            if let Err(error) = serve_monitoring(listener, Arc::new(monitor)).await {
                tracing::warn!(%error, "the monitoring endpoint has stopped");
            }
        });
    }
}
