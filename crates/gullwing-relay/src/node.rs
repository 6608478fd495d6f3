//! Assembles a relay from its inputs and supervises its tasks.

mod hand_over;

use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use gullwing_protocol::directory::{DirectoryView, RelayIndex};
use gullwing_protocol::genesis::Genesis;
use gullwing_protocol::signature::{AccountId, NodeId, SigningKey};
use gullwing_runtime::clock::Clock;
use gullwing_runtime::disk::Disk;
use gullwing_runtime::files::DirectoryLock;
use gullwing_runtime::monitoring::serve_monitoring;
use gullwing_runtime::revocation_file::RevocationFile;
use gullwing_runtime::traffic_budget::TrafficBudget;
use gullwing_transport::corrected_clock::CorrectedClock;
use gullwing_transport::ledger_client::LedgerClient;
use gullwing_transport::link::{LinkProtocol, Network};
use gullwing_transport::onion::{OnionSecret, build_descriptor};
use prometheus_client::registry::Registry;
use rand::SeedableRng as _;
use rand::rngs::StdRng;
use tokio::net::TcpListener;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

pub use self::hand_over::publish_hand_over;
use crate::admission::AdmissionControl;
use crate::claims::{ClaimsContext, ClaimsStatus, VerifyingStore, finish_claims, run_claims};
use crate::config::RelayConfig;
use crate::context::{ForwardingPolicy, RelayContext};
use crate::cpu_priority::PrioritySetter;
use crate::error::RelayError;
use crate::event_loop::{EventLoop, EventSources};
use crate::handshake_status::StatusSource;
use crate::host_health::HostHealth;
use crate::links::Links;
use crate::mailbox::{MailboxService, select_verifier};
use crate::membership::{MembershipContext, MembershipStatus, Registration, load_directory, run_membership};
use crate::metrics::{DatagramCollector, Metrics, StoreCollector};
use crate::pacer::{Pacer, ThreadSleep};
use crate::replication::{CatchUpStatus, ReplicationContext, ReplicationMetrics};
use crate::revocations::{RevocationService, follow_revocations, submit_payments};
use crate::status::RelayMonitor;
use crate::store::{SlotStore, Store, StoreLimits};

/// Replication messages in each direction between the event loop and the replication task, at most 1.4 MB.
const REPLICATION_QUEUE_LENGTH: usize = 1024;

/// A function that decorates the store before the relay uses it.
pub type StoreWrapper = Box<dyn FnOnce(Arc<dyn Store>) -> Arc<dyn Store> + Send>;

/// A function that runs the replication task, such as [`crate::replication::run_replication`].
pub type ReplicationRunner = Box<dyn Fn(ReplicationContext) -> BoxFuture<'static, ()> + Send>;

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
    /// Used in place of the directory that is cached on `disk`.
    pub bootstrap_directory: Option<Arc<DirectoryView>>,
    /// Applied to the store that is opened on `disk`.
    pub wrap_store: StoreWrapper,
    /// Exchanges messages with the other storage relays.
    pub run_replication: ReplicationRunner,
    /// Called for each request. A request that is not forwarded is dropped.
    pub is_forwarding: ForwardingPolicy,
    /// The source of all randomness.
    pub rng: StdRng,
    /// Lets a busy relay pause until a batch has arrived. `None` if the relay shares its thread.
    pub sleep_thread: Option<ThreadSleep>,
    /// Applies the priority of the relay's current role to its process.
    pub set_priority: PrioritySetter,
    /// When cancelled, the relay leaves the directory, hands its fragments over and stops.
    pub retirement: CancellationToken,
    /// The socket for `/health`, `/metrics` and `/status`.
    pub monitoring_listener: Option<TcpListener>,
    /// Held until the relay stops.
    pub lock: Option<DirectoryLock>,
}

/// Runs a relay until `shutdown`, or until it has retired. Dropping the future stops the relay as a crash would.
// The box keeps the relay's machine code in this crate, so that a profile of one executable applies to the others.
#[inline(never)]
pub fn run_node(inputs: RelayInputs, shutdown: CancellationToken) -> BoxFuture<'static, Result<(), RelayError>> {
    Box::pin(supervise_node(inputs, shutdown))
}

async fn supervise_node(inputs: RelayInputs, shutdown: CancellationToken) -> Result<(), RelayError> {
    let mut node = Node::open(inputs).await?;
    let event_loop = node.spawn_data_plane(shutdown.child_token()).await?;
    node.spawn_ledger_workers();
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
    if let Err(error) = node.store.replica().save_index().await {
        tracing::warn!(%error, "cannot save the fragment index; the next start will read every slot");
    }
    Ok(())
}

/// Claims the receipts in the files of a relay that is not running, and returns once they have all settled.
pub async fn claim_receipts(inputs: RelayInputs, status: watch::Sender<ClaimsStatus>) -> Result<(), RelayError> {
    let mut node = Node { claims_status: status, ..Node::open(inputs).await? };
    finish_claims(node.build_claims_context()).await;
    Ok(())
}

/// What the tasks of a running relay share.
struct Node {
    /// Declared first, so that the tasks are aborted before `inputs` releases the data directory.
    tasks: JoinSet<()>,
    inputs: RelayInputs,
    store: Arc<dyn Store>,
    health: Arc<HostHealth>,
    ledger: LedgerClient,
    directory: watch::Sender<Arc<DirectoryView>>,
    membership_status: watch::Sender<MembershipStatus>,
    claims_status: watch::Sender<ClaimsStatus>,
    catch_up: CatchUpStatus,
    registry: Registry,
}

impl Node {
    async fn open(mut inputs: RelayInputs) -> Result<Self, RelayError> {
        // The directory is read first, because opening the store may write.
        let directory =
            inputs.bootstrap_directory.take().map_or_else(|| load_directory(&inputs.genesis, &*inputs.disk), Ok)?;
        let limits = StoreLimits { capacity_bytes: inputs.config.disk_limit.as_u64() };
        let store = SlotStore::open(Arc::clone(&inputs.disk), &inputs.genesis.parameters, limits).await?;
        let store = VerifyingStore {
            store: Arc::new(store),
            relay: NodeId(inputs.identity.public_key()),
            verifier: select_verifier(inputs.config.ifma_signature_verification),
            rng: StdRng::from_rng(&mut inputs.rng).into(),
        };
        let wrap_store = std::mem::replace(&mut inputs.wrap_store, Box::new(|store| store));
        let directory = watch::Sender::new(directory);
        let ledger = LedgerClient::new(
            Arc::clone(&inputs.genesis),
            Arc::clone(&inputs.network),
            Arc::clone(&inputs.clock),
            &mut inputs.rng,
        );
        ledger.adopt_directory(&directory.borrow());
        let clock = CorrectedClock::start(inputs.clock, &inputs.genesis.parameters, &ledger).await;
        inputs.clock = clock.clone();
        let health =
            Arc::new(HostHealth::new(wrap_store(Arc::new(store)), Arc::clone(&inputs.disk), Arc::clone(&clock)));
        let mut tasks = JoinSet::new();
        tasks.spawn(clock.run_checks(ledger.clone()));
        tasks.spawn(Arc::clone(&health).run_checks());
        Ok(Self {
            tasks,
            store: health.clone(),
            health,
            ledger,
            directory,
            membership_status: watch::Sender::default(),
            claims_status: watch::Sender::default(),
            catch_up: CatchUpStatus::default(),
            registry: Registry::with_prefix("gullwing_relay"),
            inputs,
        })
    }

    fn get_id(&self) -> NodeId {
        NodeId(self.inputs.identity.public_key())
    }

    fn derive_rng(&mut self) -> StdRng {
        StdRng::from_rng(&mut self.inputs.rng)
    }

    /// Starts the listener, replication and the event loop, and returns the event loop's task.
    async fn spawn_data_plane(&mut self, shutdown: CancellationToken) -> Result<tokio::task::Id, RelayError> {
        let network = Arc::clone(&self.inputs.network);
        let metrics = Arc::new(Metrics::register(&mut self.registry));
        metrics.export_refusal_reasons();
        let budget = TrafficBudget::default();
        let admission = AdmissionControl::new(self.derive_rng(), budget.clone(), Arc::clone(&metrics));
        self.tasks.spawn(admission.clone().run_controller(self.get_id(), self.directory.subscribe()));
        let status_source =
            StatusSource::new(Arc::clone(&self.inputs.clock), self.directory.subscribe(), admission.clone());
        let revocations = self.spawn_revocation_service().await;
        let greeting = status_source.clone().into_greeting(revocations.clone());
        let incoming =
            network.listen(&self.inputs.config.listen_address, LinkProtocol::Cells, Some(greeting.clone())).await?;
        let config = &self.inputs.config;
        let mut datagrams =
            if config.datagram_links { network.bind_datagrams(&config.listen_address).await? } else { None };
        if let Some(endpoint) = &mut datagrams {
            endpoint.accept_clients(greeting);
            self.registry.register_collector(Box::new(DatagramCollector(Arc::clone(endpoint.counters()))));
        }
        let receive_capacity = datagrams.as_ref().map_or(usize::MAX, |endpoint| endpoint.get_receive_capacity());
        let rng = self.derive_rng();
        let links =
            Links::new(self.get_id(), network, incoming, datagrams, &self.inputs.config, Arc::clone(&metrics), rng)
                .with_budget(budget.clone());
        let (to_replication, inbound) = mpsc::channel(REPLICATION_QUEUE_LENGTH);
        let (outbound, from_replication) = mpsc::channel(REPLICATION_QUEUE_LENGTH);
        self.spawn_replication(inbound, outbound, budget, shutdown.clone());
        let mut context = RelayContext {
            id: self.get_id(),
            onion_secret: OnionSecret::derive(&self.inputs.identity),
            rng: self.derive_rng(),
            directory: Arc::clone(&self.directory.borrow()),
            clock: Arc::clone(&self.inputs.clock),
            now: tokio::time::Instant::now(),
            links,
            admission,
            status_source,
            revocations,
            is_forwarding: Arc::clone(&self.inputs.is_forwarding),
            metrics,
        };
        let (store, retirement) = (Arc::clone(&self.store), self.inputs.retirement.clone());
        let verifier = select_verifier(self.inputs.config.ifma_signature_verification);
        let mailboxes = MailboxService::new(store, self.catch_up.clone(), retirement, verifier, &mut context.rng);
        let sources =
            EventSources { directory: self.directory.subscribe(), to_replication, from_replication, shutdown };
        let pacer = self.inputs.sleep_thread.map(|sleep_thread| Pacer::new(sleep_thread, receive_capacity));
        let set_priority = std::mem::replace(&mut self.inputs.set_priority, Box::new(drop));
        let task = self.tasks.spawn(EventLoop::new(context, sources, mailboxes, set_priority).run(pacer));
        Ok(task.id())
    }

    /// Loads the revocation log, and starts the tasks that follow it and submit payments.
    async fn spawn_revocation_service(&mut self) -> RevocationService {
        let view = Arc::clone(&self.directory.borrow());
        let result = RevocationFile::open(&*self.inputs.disk, &view).await;
        let result = result.inspect_err(|error| tracing::warn!(%error, "cannot open the copy of the revocation log"));
        let (file, replica) = result.ok().unzip();
        let service = RevocationService::new(replica.unwrap_or_default());
        self.tasks.spawn(follow_revocations(service.clone(), self.ledger.clone(), self.directory.subscribe(), file));
        self.tasks.spawn(submit_payments(service.clone(), self.ledger.clone(), self.inputs.identity.clone()));
        service
    }

    fn spawn_replication(
        &mut self,
        inbound: mpsc::Receiver<(NodeId, Bytes)>,
        outbound: mpsc::Sender<(RelayIndex, Bytes)>,
        budget: TrafficBudget,
        shutdown: CancellationToken,
    ) {
        let context = ReplicationContext {
            genesis: Arc::clone(&self.inputs.genesis),
            identity: self.inputs.identity.clone(),
            store: Arc::clone(&self.store),
            clock: Arc::clone(&self.inputs.clock),
            rng: self.derive_rng(),
            directory: self.directory.subscribe(),
            inbound,
            outbound,
            budget,
            catch_up: self.catch_up.clone(),
            metrics: ReplicationMetrics::register(&mut self.registry),
            retirement: self.inputs.retirement.clone(),
        };
        let mut membership = self.membership_status.subscribe();
        let (identity, ledger, directory) = (context.identity.clone(), self.ledger.clone(), self.directory.subscribe());
        let replication = (self.inputs.run_replication)(context);
        self.tasks.spawn(async move {
            replication.await;
            // The sender lives as long as this task.
            let _ = membership.wait_for(|status| status.registration == Registration::Retired).await;
            hand_over::publish_hand_over(&identity, &ledger, directory).await;
            tracing::info!("retired: every fragment is handed over");
            shutdown.cancel();
        });
    }

    fn build_claims_context(&mut self) -> ClaimsContext {
        ClaimsContext {
            identity: self.inputs.identity.clone(),
            store: Arc::clone(&self.store),
            disk: Arc::clone(&self.inputs.disk),
            ledger: self.ledger.clone(),
            directory: self.directory.subscribe(),
            status: self.claims_status.clone(),
            rng: self.derive_rng(),
        }
    }

    fn spawn_ledger_workers(&mut self) {
        let claims = self.build_claims_context();
        self.tasks.spawn(run_claims(claims));
        self.tasks.spawn(run_membership(MembershipContext {
            identity: self.inputs.identity.clone(),
            operator_key: self.inputs.operator_key.clone(),
            node: build_descriptor(&self.inputs.identity, &self.inputs.config.advertised_address),
            ledger: self.ledger.clone(),
            disk: Arc::clone(&self.inputs.disk),
            directory: self.directory.clone(),
            status: self.membership_status.clone(),
            retirement: self.inputs.retirement.clone(),
        }));
    }

    fn spawn_monitoring(&mut self) {
        let Some(listener) = self.inputs.monitoring_listener.take() else { return };
        self.registry.register_collector(Box::new(StoreCollector(Arc::clone(&self.store))));
        let monitor = RelayMonitor {
            id: self.get_id(),
            operator: AccountId(self.inputs.operator_key.public_key()),
            membership: self.membership_status.subscribe(),
            claims: self.claims_status.subscribe(),
            health: Arc::clone(&self.health),
            ledger_metrics: gullwing_runtime::ledger_health::LedgerMetrics::register(&mut self.registry),
            registry: std::mem::take(&mut self.registry),
            store: Arc::clone(&self.store),
            directory: self.directory.subscribe(),
            catch_up: self.catch_up.clone(),
            retirement: self.inputs.retirement.clone(),
        };
        self.tasks.spawn(serve_monitoring(listener, Arc::new(monitor)));
    }
}
