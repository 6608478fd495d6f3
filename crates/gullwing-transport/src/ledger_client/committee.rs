//! The validators that the newest known directory names.
//!
//! A node that was offline for long, or that has only the genesis, may know none of the current validators. Relays
//! serve the certified directory to anyone, so it learns the committee from them.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt as _, stream};
use gullwing_protocol::directory::{DirectoryView, NodeDescriptor};
use gullwing_runtime::backoff::Backoff;
use gullwing_runtime::clock::Clock;
use rand::SeedableRng as _;
use rand::rngs::StdRng;
use rand::seq::SliceRandom as _;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::connection::{UploadLock, ValidatorConnection};
use crate::directory_download::download_from_relay;
use crate::link::{LinkProtocol, Network};

/// While the ledger is stopped, every relay searches in vain, so the searches become rare. The upper bound delays
/// the repairs in which a relay with an old directory must help.
const SEARCH_BACKOFF: Backoff = Backoff::new(Duration::from_secs(4), Duration::from_secs(60));
const MAX_QUERIED_RELAY_COUNT: usize = 64;
const CONCURRENT_REQUEST_COUNT: usize = 8;
/// A search ends once this many relays have answered without naming another committee.
const SUFFICIENT_RESPONSE_COUNT: usize = 6;
/// Covers a resolver that waits for two silent name servers, and leaves time to ask other relays.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(12);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const SEARCH_TIMEOUT: Duration = Duration::from_secs(20);
/// The time between the checks of whether a search is due, or that of another task has found a version.
const SEARCH_CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub(super) type Connections = Arc<[Arc<ValidatorConnection>]>;

pub(super) struct KnownCommittee {
    network: Arc<dyn Network>,
    clock: Arc<dyn Clock>,
    pub(super) directory: parking_lot::Mutex<Arc<DirectoryView>>,
    pub(super) connections: watch::Sender<Connections>,
    upload_lock: UploadLock,
    /// The earliest time of the next search. Locked during a search.
    next_search: tokio::sync::Mutex<Instant>,
    search_backoff: parking_lot::Mutex<Backoff>,
    search_rng: parking_lot::Mutex<StdRng>,
}

impl KnownCommittee {
    pub(super) fn new(
        directory: Arc<DirectoryView>,
        network: Arc<dyn Network>,
        clock: Arc<dyn Clock>,
        search_seed: u64,
    ) -> Self {
        let committee = Self {
            network,
            clock,
            directory: Arc::clone(&directory).into(),
            connections: watch::Sender::default(),
            upload_lock: UploadLock::default(),
            next_search: Instant::now().into(),
            search_backoff: SEARCH_BACKOFF.into(),
            search_rng: StdRng::seed_from_u64(search_seed).into(),
        };
        committee.update_connections(&directory);
        committee
    }

    pub(super) fn get_connections(&self) -> Connections {
        Arc::clone(&self.connections.borrow())
    }

    pub(super) fn has_changed_since(&self, connections: &Connections) -> bool {
        !Arc::ptr_eq(connections, &self.connections.borrow())
    }

    pub(super) fn has_version_after(&self, directory: &DirectoryView) -> bool {
        self.directory.lock().version() > directory.version()
    }

    pub(super) fn adopt_directory(&self, directory: &Arc<DirectoryView>) {
        self.replace_directory(&mut self.directory.lock(), directory);
    }

    fn replace_directory(&self, known: &mut Arc<DirectoryView>, directory: &Arc<DirectoryView>) {
        if known.precedes(directory) {
            *known = Arc::clone(directory);
            self.search_backoff.lock().reset();
            self.update_connections(directory);
        }
    }

    /// Returns and adopts the result of an untrusted `update` to `base`.
    pub(super) fn apply_update(&self, base: &DirectoryView, update: &[u8]) -> io::Result<Arc<DirectoryView>> {
        let directory = base.apply_update(update).map_err(io::Error::other)?;
        let mut known = self.directory.lock();
        known.check_successor(&directory, self.clock.now()).map_err(io::Error::other)?;
        self.replace_directory(&mut known, &directory);
        Ok(directory)
    }

    /// Keeps the link to each validator that stays.
    fn update_connections(&self, directory: &DirectoryView) {
        let current = self.get_connections();
        if current.iter().map(|connection| connection.entry()).ne(directory.validators()) {
            let connections = directory.validators().iter().map(|entry| {
                let existing = current.iter().find(|connection| connection.entry() == entry).cloned();
                existing.unwrap_or_else(|| {
                    let connection = ValidatorConnection::new(entry.clone(), Arc::clone(&self.network));
                    Arc::new(connection.with_upload_lock(Arc::clone(&self.upload_lock)))
                })
            });
            self.connections.send_replace(connections.collect());
        }
    }

    /// Searches from `start_time` until a version after `current` is known. The backoff restarts, because earlier
    /// searches may have preceded that version.
    pub(super) async fn search_next_version(&self, current: &DirectoryView, start_time: Instant) {
        sleep_until(start_time).await;
        *self.next_search.lock().await = Instant::now();
        self.search_backoff.lock().reset();
        while !self.has_version_after(current) {
            futures::join!(self.search_relays(), sleep(SEARCH_CHECK_INTERVAL));
        }
    }

    /// Returns the network on which relays are asked. A relay would route its cells for this node to a link that has
    /// the node's identity.
    pub(super) fn get_anonymous_network(&self) -> Option<Arc<dyn Network>> {
        self.network.without_identity()
    }

    /// Returns random relays, active ones first.
    pub(super) fn draw_relays(&self) -> Vec<NodeDescriptor> {
        let directory = Arc::clone(&self.directory.lock());
        let mut relays: Vec<_> = directory.directory().relays.iter().collect();
        relays.shuffle(&mut *self.search_rng.lock());
        relays.sort_by_key(|relay| !relay.is_active());
        relays.iter().take(MAX_QUERIED_RELAY_COUNT).map(|relay| relay.node.clone()).collect()
    }

    /// Asks random relays for a directory with another committee, unless the last search was recent.
    pub(super) async fn search_relays(&self) {
        let Some(network) = self.get_anonymous_network() else { return };
        let mut next_search = self.next_search.lock().await;
        if Instant::now() < *next_search {
            return;
        }
        let (base, connections) = (Arc::clone(&self.directory.lock()), self.get_connections());
        let relays = self.draw_relays();
        let requests: Vec<_> = relays.iter().map(|relay| self.query_relay(&*network, &base, relay)).collect();
        let search = async {
            let (mut results, mut response_count) =
                (stream::iter(requests).buffer_unordered(CONCURRENT_REQUEST_COUNT), 0);
            while response_count < SUFFICIENT_RESPONSE_COUNT
                && !self.has_changed_since(&connections)
                && let Some(result) = results.next().await
            {
                response_count += usize::from(result.is_ok());
            }
        };
        let _ = timeout(SEARCH_TIMEOUT, search).await;
        *next_search = Instant::now() + self.search_backoff.lock().next_delay(&mut *self.search_rng.lock());
    }

    async fn query_relay(&self, network: &dyn Network, base: &DirectoryView, relay: &NodeDescriptor) -> io::Result<()> {
        timeout(LOOKUP_TIMEOUT, network.prefetch_address(&relay.address)).await??;
        let link = timeout(CONNECT_TIMEOUT, network.connect(relay.id, &relay.address, LinkProtocol::Cells)).await??;
        if let Some((_, update)) = download_from_relay(link, base.version(), base.timestamp()).await? {
            self.apply_update(base, &update)?;
        }
        Ok(())
    }
}
