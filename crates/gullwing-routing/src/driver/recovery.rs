//! The recovery of the directory from any known relay or mirror, when the guard samples have failed.

use std::io;
use std::time::Duration;

use futures::StreamExt as _;
use futures::stream::FuturesUnordered;
use gullwing_protocol::directory::{RelayEntry, RelayIndex};
use gullwing_protocol::signature::NodeId;
use gullwing_transport::directory_download::{download_from_mirror, download_from_relay};
use gullwing_transport::link::{Link, LinkProtocol};
use rand::seq::SliceRandom as _;
use tokio::time::{Instant, timeout};

use super::download::get_download_timeout;
use super::link_task::save_changes;
use super::shared::Shared;
use crate::context::Context;
use crate::overlap::RelayContact;
use crate::timers::Timers;

/// Stays below the file descriptor limit of a phone's application.
const MAX_CONCURRENT_DIAL_COUNT: usize = 128;
/// The same after a guard has responded within [`RECENT_STATUS_INTERVAL_COUNT`] directory intervals. Its silence is
/// then more likely due to congestion, which each dial prolongs.
const CONGESTED_DIAL_COUNT: usize = MEASURING_DIAL_COUNT;
const RECENT_STATUS_INTERVAL_COUNT: u64 = 10;
/// The relays that are tried before the mirrors, which are few and serve every client.
const LEADING_RELAY_COUNT: usize = 4;
/// The first dials, which get the longest timeout. Only a completed connection tells a slow network from a dead one.
const MEASURING_DIAL_COUNT: usize = 2;
/// A recovery ends once this many sources had only a stale directory, as during an outage of the validators.
const MAX_STALE_SOURCE_COUNT: usize = 8;

/// A relay or mirror that may serve the directory.
struct DirectorySource {
    /// `None` for a mirror.
    relay: Option<RelayIndex>,
    id: NodeId,
    address: String,
}

fn get_concurrent_dial_limit(context: &Context) -> usize {
    let max_age_ms = RECENT_STATUS_INTERVAL_COUNT * context.directory.parameters().directory_interval_ms;
    match context.last_status_time {
        Some(time) if time.0.abs_diff(context.device_time.0) < max_age_ms => CONGESTED_DIAL_COUNT,
        _ => MAX_CONCURRENT_DIAL_COUNT,
    }
}

impl Shared {
    /// Returns all sources in random order, except that inactive relays come last, and before them those that store the
    /// current epoch and could relate the connection to the request that follows.
    fn list_sources(&self, context: &mut Context) -> Vec<DirectorySource> {
        let storage_phase = context.get_epoch().phase();
        let mut relays: Vec<_> = context.directory.directory().relays.iter().collect();
        relays.shuffle(&mut context.rng);
        relays.sort_by_key(|relay| (!relay.is_active(), relay.class.phase == storage_phase));
        let mut sources = Vec::new();
        for RelayEntry { index, node, .. } in relays {
            sources.push(DirectorySource { relay: Some(*index), id: node.id, address: node.address.clone() });
        }
        let mut mirrors = context.directory.list_mirrors();
        mirrors.shuffle(&mut context.rng);
        let index = LEADING_RELAY_COUNT.min(sources.len());
        let mirrors =
            mirrors.into_iter().map(|mirror| DirectorySource { relay: None, id: mirror.id, address: mirror.address });
        sources.splice(index..index, mirrors);
        sources
    }

    /// Dials up to `dial_count` sources at a rising rate. Each download in progress makes the next source wait eight
    /// times longer: a source that stalls must not block the others, and a slow link must not carry many downloads.
    pub(super) async fn recover_directory(&self, dial_count: usize) {
        let sources = self.update_context(|context| self.list_sources(context));
        let (mut sources, mut connections, mut downloads) =
            (sources.iter().take(dial_count).enumerate(), FuturesUnordered::new(), FuturesUnordered::new());
        let (mut dial_interval, mut stale_source_count) = (*Timers::RECOVERY_DIAL_INTERVAL.end(), 0);
        while stale_source_count < MAX_STALE_SOURCE_COUNT {
            if connections.len() < self.read_context(get_concurrent_dial_limit) {
                connections.extend(
                    sources
                        .next()
                        .map(|(index, source)| timeout(self.get_dial_timeout(index), self.connect_to_source(source))),
                );
            }
            let download_wait = match timeout(dial_interval, connections.next()).await {
                Ok(Some(Ok(Ok((source, link))))) => {
                    downloads.push(self.update_from_source(source, link));
                    Timers::LINK_TIMEOUT * 8u32.saturating_pow(downloads.len() as u32 - 1)
                }
                Ok(Some(_)) => Duration::ZERO,
                Ok(None) if downloads.is_empty() => return,
                Ok(None) => Timers::LINK_TIMEOUT,
                Err(_) => {
                    dial_interval = (dial_interval * 2 / 3).max(*Timers::RECOVERY_DIAL_INTERVAL.start());
                    Duration::ZERO
                }
            };
            match timeout(download_wait, downloads.next()).await.ok().flatten() {
                Some(Ok(())) if !self.update_context(|context| context.is_directory_stale()) => return,
                Some(Ok(())) => stale_source_count += 1,
                Some(Err(error)) => tracing::debug!(kind = %error.kind(), "a directory source failed"),
                None => {}
            }
        }
    }

    /// Returns the time allowed to connect to the source at `index`.
    fn get_dial_timeout(&self, index: usize) -> Duration {
        match index {
            ..MEASURING_DIAL_COUNT => Timers::MAX_CONNECTION_TIMEOUT,
            _ => self.read_context(|context| context.links.network.get_connection_timeout()),
        }
    }

    async fn connect_to_source<'a>(&self, source: &'a DirectorySource) -> io::Result<(&'a DirectorySource, Link)> {
        let protocol = if source.relay.is_some() { LinkProtocol::Cells } else { LinkProtocol::Ledger };
        let started_at = Instant::now();
        let handshake =
            self.network.dial_isolated(source.id, &source.address, protocol, self.derive_isolation_key(None)).await?;
        self.record_source_contact(source);
        let link = handshake.await?;
        self.update_context(|context| {
            context.links.record_connection(started_at, context.now);
            context.has_changed = true;
        });
        save_changes(self);
        Ok((source, link))
    }

    /// A relay that serves the directory sees the client's IP address, as a guard does.
    fn record_source_contact(&self, source: &DirectorySource) {
        if let Some(relay) = source.relay {
            self.update_context(|context| context.record_contact(relay, RelayContact::Guard));
        }
    }

    /// Installs the directory of `source`, if it is newer.
    async fn update_from_source(&self, source: &DirectorySource, link: Link) -> io::Result<()> {
        let base = self.get_directory();
        let since = self.read_context(|context| context.served_versions.round_base_time(&base));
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
        }
        Ok(())
    }
}
