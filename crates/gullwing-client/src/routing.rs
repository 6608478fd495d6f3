//! The client's side of the onion transport: guards, circuits, the directory and the corrected clock.
//!
//! A [`Router`] opens [`Exchange`]s, which deliver requests on a circuit and fail over between guards and middles.
//! The caller's task drives an exchange. The router itself runs one task per open guard link and one during a
//! directory update, so a suspended client has no task and no timer.

mod circuit;
mod clock;
mod directory;
mod download;
mod exchange;
mod guard_link;
mod guard_selection;
mod guard_set;
mod options;
mod overlap;
mod recovery;
mod refusals;
mod round_trip;
mod sample;
mod synchronization;

use std::sync::Arc;

use gullwing_protocol::directory::{DirectoryError, DirectoryView, GuardHalf, OperatorClass};
use gullwing_protocol::genesis::{Genesis, NetworkId};
use gullwing_protocol::time::{Epoch, Phase, Timestamp};
pub use gullwing_runtime::backoff::Backoff;
use gullwing_runtime::clock::Clock;
use gullwing_transport::cell::ForwardFailure;
use gullwing_transport::link::Network;
use gullwing_transport::onion::OnionError;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};
use tokio::sync::watch;

pub use self::circuit::CircuitKey;
use self::circuit::{CircuitId, CircuitTable};
use self::clock::ClockOffset;
pub use self::directory::DirectoryCache;
pub use self::exchange::{Event, EventKind, Exchange, RequestId};
use self::guard_link::GuardLinks;
use self::guard_set::{GuardSet, LATE_DELIVERY};
pub use self::options::{Hedging, RoutingOptions};
use self::overlap::ContactLog;
pub use self::overlap::Overlap;
use self::recovery::RecoveryState;
pub use self::refusals::Priority;
use self::refusals::Refusals;
use self::sample::Samples;
use self::synchronization::SynchronizationState;
use crate::store::{Store, StoreError};

/// The tables that a backup includes. The clock offset is excluded, because it belongs to the device.
pub(crate) const BACKUP_TABLES: &[&str] =
    &[sample::SAMPLES.name(), directory::SNAPSHOT.name(), directory::UPDATES.name()];

/// The reason that a request, a directory update or a directory import failed.
#[derive(Debug, Clone, thiserror::Error)]
pub enum RoutingError {
    /// No guard of the sample accepted a connection.
    #[error("no guard relay is reachable: check the network connection, or import a newer directory file")]
    NoGuard,
    /// Guards answer, but refuse new work.
    #[error("the network is overloaded: try again later")]
    Overloaded,
    /// The directory has no active middle whose operator differs from the guard's.
    #[error("the directory lists no usable middle relay")]
    NoMiddle,
    /// The destination is not in the directory.
    #[error("the destination is not in the directory")]
    UnknownDestination,
    /// No complete response arrived.
    #[error("the request timed out")]
    Timeout,
    /// Relays refused to forward the request.
    #[error("the request was not forwarded: {0}")]
    NotForwarded(#[from] ForwardFailure),
    /// The request cannot be sealed.
    #[error("the request cannot be sealed: {0}")]
    Onion(#[from] OnionError),
    /// A directory update or file does not verify.
    #[error("the directory was rejected: {0}")]
    Directory(Arc<DirectoryError>),
    /// An imported directory cannot be persisted.
    #[error(transparent)]
    Store(Arc<StoreError>),
}

impl RoutingError {
    /// Returns whether no guard took the request, so that one to another destination would fail too.
    pub fn is_guard_failure(&self) -> bool {
        matches!(self, Self::NoGuard | Self::Overloaded)
    }
}

/// The dependencies of a client or [`Router`], for a load generator or simulator that substitutes them.
pub struct Environment {
    /// The device's calendar clock.
    pub clock: Arc<dyn Clock>,
    /// Opens links to guards.
    pub network: Arc<dyn Network>,
    /// All state that survives a restart.
    pub store: Arc<dyn Store>,
    /// The source of all randomness.
    pub rng: StdRng,
    /// The network's genesis and directory, which the clients of one process can share.
    pub directory_cache: Arc<DirectoryCache>,
    /// The routing policy.
    pub routing_options: RoutingOptions,
}

/// One client's access to the network. Dropping the last clone stops all its tasks.
#[derive(Clone)]
pub struct Router(Arc<CoreOwner>);

/// Stops the tasks, which hold references to the [`Core`], when no [`Router`] is left.
struct CoreOwner(Arc<Core>);

impl Drop for CoreOwner {
    fn drop(&mut self) {
        self.0.stop_tasks();
    }
}

struct Core {
    clock: Arc<dyn Clock>,
    network: Arc<dyn Network>,
    store: Arc<dyn Store>,
    directory_cache: Arc<DirectoryCache>,
    options: RoutingOptions,
    /// Callers lock this inside store transactions, so its holder must not start a transaction.
    state: Mutex<State>,
    /// Signals that a guard link opened, closed or answered a probe, or that a background synchronization ended.
    link_changes: watch::Sender<()>,
    download_lock: tokio::sync::Mutex<()>,
}

struct State {
    rng: StdRng,
    directory: Arc<DirectoryView>,
    clock_offset: ClockOffset,
    samples: Samples,
    /// The half of the latest send. Token requests accompany a send, and must not show its time to the other half.
    guard_half: GuardHalf,
    links: GuardLinks,
    refusals: Refusals,
    circuits: CircuitTable,
    contacts: ContactLog,
    /// A copy of [`LATE_DELIVERY`].
    late_delivery: Option<(Epoch, Timestamp)>,
    synchronization: SynchronizationState,
    recovery: RecoveryState,
}

impl Core {
    fn get_time(&self, state: &State) -> Timestamp {
        state.clock_offset.correct_time(self.clock.now()).max(state.directory.timestamp())
    }

    fn stop_tasks(&self) {
        let mut state = self.state.lock();
        state.links.close_all();
        state.synchronization.stop_task();
        state.recovery.stop_task();
        self.link_changes.send_replace(());
    }
}

impl Router {
    /// Loads the routing state from the store, or creates it. Opens no connection.
    pub fn open(environment: Environment) -> Result<Self, StoreError> {
        let Environment { clock, network, store, mut rng, directory_cache, routing_options: options } = environment;
        let state = State {
            directory: directory::load_directory(&*store, &directory_cache)?,
            clock_offset: ClockOffset::load(&*store)?,
            samples: Samples::load_or_create(&*store, &mut rng)?,
            guard_half: GuardHalf(rng.random()),
            links: GuardLinks::load(&*store)?,
            refusals: Refusals::default(),
            circuits: CircuitTable::default(),
            contacts: ContactLog::default(),
            late_delivery: store.read(|transaction| LATE_DELIVERY.get(transaction, &()))?,
            synchronization: SynchronizationState::default(),
            recovery: RecoveryState::default(),
            rng,
        };
        Ok(Self(Arc::new(CoreOwner(Arc::new(Core {
            clock,
            network,
            store,
            directory_cache,
            options,
            state: Mutex::new(state),
            link_changes: watch::Sender::new(()),
            download_lock: tokio::sync::Mutex::new(()),
        })))))
    }

    fn core(&self) -> &Arc<Core> {
        &self.0.0
    }

    /// Returns the corrected calendar time, which is never before the directory's timestamp.
    pub fn now(&self) -> Timestamp {
        self.core().get_time(&self.core().state.lock())
    }

    /// Returns the epoch that contains [`Self::now`].
    pub fn get_current_epoch(&self) -> Epoch {
        self.genesis().parameters.calendar.get_epoch(self.now())
    }

    /// Returns this client's newest verified directory.
    pub fn get_directory(&self) -> Arc<DirectoryView> {
        self.core().get_directory()
    }

    /// Returns the network's founding document.
    pub fn genesis(&self) -> &Arc<Genesis> {
        self.core().directory_cache.genesis()
    }

    pub(crate) fn options(&self) -> &RoutingOptions {
        &self.core().options
    }

    /// Returns the network's id.
    pub fn network_id(&self) -> NetworkId {
        self.core().directory_cache.network_id()
    }

    /// Returns an independent generator seeded from the router's.
    pub fn fork_rng(&self) -> StdRng {
        StdRng::from_rng(&mut self.core().state.lock().rng)
    }

    /// Closes every connection. Circuits keep their keys, and the next request reconnects.
    pub fn suspend(&self) {
        self.core().stop_tasks();
    }

    /// Starts an exchange on the circuit `key`. Nothing is sent before [`Exchange::next_event`].
    pub fn open_exchange(&self, key: CircuitKey) -> Exchange {
        let half = self.core().state.lock().guard_half;
        self.open_exchange_in_half(key, half)
    }

    /// Like [`Self::open_exchange`], through the send guards of `half`.
    pub(crate) fn open_exchange_in_half(&self, key: CircuitKey, half: GuardHalf) -> Exchange {
        let class = self.select_class(key.epoch(), key.direction());
        Exchange::new(self.clone(), CircuitId { key, guard_set: GuardSet::new(class, half, self.options()) })
    }

    /// Like [`Self::open_exchange`], through the guards and middles of `phase`, which must not store the epoch of `key`.
    pub(crate) fn open_exchange_in_phase(&self, key: CircuitKey, phase: Phase) -> Exchange {
        let guard_set = self.core().get_default_guard_set(OperatorClass { phase, direction: key.direction() });
        Exchange::new(self.clone(), CircuitId { key, guard_set })
    }
}
