//! The recovery of the directory from any known relay or mirror, when the guard samples have failed.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt as _;
use futures::stream::FuturesUnordered;
use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::signature::NodeId;
use gullwing_protocol::time::{Calendar, Timestamp};
use gullwing_transport::directory_download::{download_from_mirror, download_from_relay};
use gullwing_transport::link::{Link, LinkProtocol};
use rand::seq::SliceRandom as _;
use tokio::time::{Instant, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::download::get_download_timeout;
use super::guard_link::LINK_TIMEOUT;
use super::overlap::Contact;
use super::{Core, State};

/// For how long an operation waits for its guards before it starts a recovery.
pub(super) const RECOVERY_DELAY: Duration = Duration::from_secs(5);
/// The time between dials falls from the first value to the second while no source answers.
const MAX_DIAL_INTERVAL: Duration = Duration::from_millis(500);
const MIN_DIAL_INTERVAL: Duration = Duration::from_millis(20);
/// Stays below the file descriptor limit of a phone's application.
const MAX_CONCURRENT_DIAL_COUNT: usize = 128;
/// The relays that are tried before the mirrors, which are few and serve every client.
const LEADING_RELAY_COUNT: usize = 4;
/// The fewest dials of a recovery, so that each includes mirrors.
const MIN_DIAL_COUNT: usize = 8;
/// The growth of the dial budget: two a minute with the default calendar.
const DIALS_PER_EPOCH: u64 = 2880;
/// A recovery ends once this many sources had only a stale directory, as during an outage of the validators.
const MAX_STALE_SOURCE_COUNT: usize = 8;

/// The limit on dials. An offline device cannot be told from one whose relays have left, and must not dial them all
/// after each failure. Relays leave gradually, so the budget grows with time.
#[derive(Default, Clone, Copy)]
enum DialBudget {
    #[default]
    Unlimited,
    /// A guard was reachable, and the directory current, at this device time.
    ConnectedAt(Timestamp),
    /// The last recovery started at this device time.
    SpentAt(Timestamp),
}

impl DialBudget {
    fn get_dial_count(self, device_time: Timestamp, calendar: &Calendar) -> usize {
        let count_since = |time: Timestamp| {
            (time.0.abs_diff(device_time.0).saturating_mul(DIALS_PER_EPOCH) / calendar.epoch_ms) as usize
        };
        match self {
            Self::Unlimited => usize::MAX,
            Self::ConnectedAt(time) => count_since(time).saturating_add(MIN_DIAL_COUNT),
            Self::SpentAt(time) => count_since(time),
        }
    }
}

#[derive(Default)]
pub(super) struct RecoveryState {
    budget: DialBudget,
    task: Option<AbortOnDropHandle<()>>,
}

impl RecoveryState {
    pub(super) fn is_running(&self) -> bool {
        self.task.is_some()
    }

    pub(super) fn stop_task(&mut self) {
        self.task = None;
    }

    /// Records that a guard is reachable and that the directory is not stale.
    pub(super) fn record_connection(&mut self, device_time: Timestamp) {
        *self = Self { budget: DialBudget::ConnectedAt(device_time), task: None };
    }
}

/// A relay or mirror that may serve the directory.
struct Source {
    /// `None` for a mirror.
    relay: Option<RelayIndex>,
    id: NodeId,
    address: String,
}

impl Core {
    /// Starts a recovery in the background, unless one is running or the dial budget is spent.
    pub(super) fn start_recovery(self: &Arc<Self>, state: &mut State) {
        let dial_count = state.recovery.budget.get_dial_count(self.clock.now(), &state.directory.parameters().calendar);
        if state.recovery.is_running() || dial_count < MIN_DIAL_COUNT {
            return;
        }
        let (core, mut sources) = (self.clone(), self.list_sources(state));
        sources.truncate(dial_count);
        let task = tokio::spawn(async move {
            core.search_sources(sources).await;
            core.state.lock().recovery.stop_task();
            core.link_changes.send_replace(());
        });
        state.recovery =
            RecoveryState { budget: DialBudget::SpentAt(self.clock.now()), task: Some(AbortOnDropHandle::new(task)) };
    }

    /// Returns all sources in random order, except that inactive relays come last, and before them those that store the
    /// current epoch and could relate the connection to the request that follows.
    fn list_sources(&self, state: &mut State) -> Vec<Source> {
        let storage_phase = state.directory.parameters().calendar.get_epoch(self.get_time(state)).phase();
        let mut relays: Vec<_> = state.directory.directory().relays.iter().collect();
        relays.shuffle(&mut state.rng);
        relays.sort_by_key(|relay| (!relay.is_active(), relay.class.phase == storage_phase));
        let mut sources: Vec<_> = relays
            .into_iter()
            .map(|relay| Source { relay: Some(relay.index), id: relay.node.id, address: relay.node.address.clone() })
            .collect();
        let mut mirrors = self.directory_cache.genesis().validators.clone();
        mirrors.shuffle(&mut state.rng);
        let index = LEADING_RELAY_COUNT.min(sources.len());
        let mirrors = mirrors.into_iter().map(|mirror| Source { relay: None, id: mirror.id, address: mirror.address });
        sources.splice(index..index, mirrors);
        sources
    }

    /// Dials `sources` at a rising rate. Each download in progress makes the next source wait eight times longer: a
    /// source that stalls must not block the others, and a slow link must not carry many downloads.
    async fn search_sources(&self, sources: Vec<Source>) {
        let (mut sources, mut connections, mut downloads) =
            (sources.iter(), FuturesUnordered::new(), FuturesUnordered::new());
        let (mut dial_interval, mut stale_source_count) = (MAX_DIAL_INTERVAL, 0);
        while stale_source_count < MAX_STALE_SOURCE_COUNT {
            if connections.len() < MAX_CONCURRENT_DIAL_COUNT {
                connections.extend(sources.next().map(|source| timeout(LINK_TIMEOUT, self.connect_to_source(source))));
            }
            let download_wait = match timeout(dial_interval, connections.next()).await {
                Ok(Some(Ok(Ok((source, link))))) => {
                    downloads.push(self.update_from_source(source, link));
                    LINK_TIMEOUT * 8u32.saturating_pow(downloads.len() as u32 - 1)
                }
                Ok(Some(_)) => Duration::ZERO,
                Ok(None) if downloads.is_empty() => return,
                Ok(None) => LINK_TIMEOUT,
                Err(_) => {
                    dial_interval = MIN_DIAL_INTERVAL.max(dial_interval * 2 / 3);
                    Duration::ZERO
                }
            };
            match timeout(download_wait, downloads.next()).await.ok().flatten() {
                Some(Ok(())) if !self.is_directory_stale(&self.state.lock()) => return,
                Some(Ok(())) => stale_source_count += 1,
                Some(Err(error)) => tracing::debug!(kind = %error.kind(), "a directory source failed"),
                None => {}
            }
        }
    }

    async fn connect_to_source<'a>(&self, source: &'a Source) -> io::Result<(&'a Source, Link)> {
        let protocol = if source.relay.is_some() { LinkProtocol::Cells } else { LinkProtocol::Ledger };
        let handshake = self.network.dial(source.id, &source.address, protocol).await?;
        self.record_source_contact(source);
        Ok((source, handshake.await?))
    }

    /// A relay that serves the directory sees the client's IP address, as a guard does.
    fn record_source_contact(&self, source: &Source) {
        if let Some(relay) = source.relay {
            self.state.lock().contacts.record_contact(relay, Contact::Guard, Instant::now());
        }
    }

    /// Installs the directory of `source`, if it is newer.
    async fn update_from_source(&self, source: &Source, link: Link) -> io::Result<()> {
        let base = self.get_directory();
        let since = self.round_base_time(&base);
        let download = async {
            match source.relay {
                Some(_) => download_from_relay(link, base.version(), since).await,
                None => download_from_mirror(link, since).await,
            }
        };
        let update = timeout(get_download_timeout(&base, self.clock.now()), download).await??;
        self.record_source_contact(source);
        if let Some((version, update)) = update.filter(|&(version, _)| version > base.version()) {
            let directory = self.directory_cache.apply_update(&base, version, &update).map_err(io::Error::other)?;
            self.install_directory(directory, Some(update)).map_err(io::Error::other)?;
            self.link_changes.send_replace(());
        }
        Ok(())
    }
}
