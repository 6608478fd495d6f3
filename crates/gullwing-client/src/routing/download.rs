//! The download of a directory update from one guard.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use gullwing_protocol::time::Timestamp;
use gullwing_transport::cell::Cell;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout, timeout_at};

use super::guard_link::{GuardStatus, LinkId};
use super::{Core, RoutingError};

/// The number of chunks with which a guard answers one request.
const CHUNKS_PER_REQUEST: u16 = 64;
/// The most chunks in an update: 11 MB, about twenty times a whole directory of 3,000 relays.
const MAX_CHUNK_COUNT: u16 = 8192;
/// The number of timeouts and version changes after which a download fails.
const MAX_INTERRUPTION_COUNT: usize = 4;
/// The time allowed for the next chunk, in addition to the link's hedge timeout.
const CHUNK_TIMEOUT: Duration = Duration::from_secs(1);
/// The time allowed for a whole update, which bounds how long one guard can block updates from the others.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(120);
/// A request names the start of a period of this many directory intervals. The exact timestamp would tell the guard
/// which earlier connection belonged to the same client.
const ROUNDING_INTERVAL_COUNT: u64 = 16;

/// The chunks received of the update to one version.
#[derive(Default)]
struct PartialUpdate {
    version: u64,
    chunk_count: u16,
    chunks: BTreeMap<u16, Bytes>,
    first_missing_index: u16,
    interruption_count: usize,
}

impl PartialUpdate {
    /// Records a chunk and returns whether it is new. A chunk of a newer version restarts the download.
    fn add_chunk(&mut self, cell: Cell) -> bool {
        let Cell::DirectoryChunk { version, chunk_index, chunk_count, bytes } = cell else { return false };
        if version > self.version && chunk_count <= MAX_CHUNK_COUNT {
            let interruption_count = self.interruption_count + usize::from(self.version > 0);
            *self = Self { version, chunk_count, interruption_count, ..Self::default() };
        }
        let is_new = version == self.version
            && chunk_index < self.chunk_count
            && self.chunks.insert(chunk_index, bytes).is_none();
        while self.chunks.contains_key(&self.first_missing_index) {
            self.first_missing_index += 1;
        }
        is_new
    }

    fn is_complete(&self) -> bool {
        self.chunk_count > 0 && self.first_missing_index == self.chunk_count
    }
}

impl Core {
    /// Downloads, verifies and installs the directory that `status` announces, if it is newer.
    pub(super) async fn update_directory(&self, status: GuardStatus) -> Result<(), RoutingError> {
        if status.directory_version <= self.get_directory().version() {
            return Ok(());
        }
        let _download_guard = self.download_lock.lock().await;
        let base = self.get_directory();
        if status.directory_version <= base.version() {
            return Ok(());
        }
        let period_ms = base.parameters().directory_interval_ms * ROUNDING_INTERVAL_COUNT;
        let genesis_time = self.directory_cache.genesis().directory.timestamp;
        let since = Timestamp(base.timestamp().0 / period_ms * period_ms).max(genesis_time);
        let result = timeout(DOWNLOAD_TIMEOUT, self.download_update(status.link_id, since)).await;
        self.state.lock().synchronization.download = None;
        let PartialUpdate { version, chunks, .. } =
            result.map_err(|_| self.reject_guard(status.link_id, RoutingError::Timeout))??;
        let update = chunks.into_values().collect::<Vec<_>>().concat();
        let directory = self.directory_cache.apply_update(&base, version, &update);
        let directory = directory.map_err(|error| self.reject_guard(status.link_id, error.into()))?;
        Ok(self.install_directory(directory, Some(update))?)
    }

    /// Closes the link of a guard that served an invalid or endless update, and returns `error`.
    fn reject_guard(&self, link_id: LinkId, error: RoutingError) -> RoutingError {
        self.state.lock().links.fail_link(link_id);
        self.link_changes.send_replace(());
        error
    }

    async fn download_update(&self, link_id: LinkId, since: Timestamp) -> Result<PartialUpdate, RoutingError> {
        let (sender, mut chunks) = mpsc::channel(2 * usize::from(CHUNKS_PER_REQUEST));
        self.state.lock().synchronization.download = Some((link_id, sender.downgrade()));
        let mut update = PartialUpdate::default();
        while update.interruption_count < MAX_INTERRUPTION_COUNT {
            let (first_chunk_index, interruption_count) = (update.first_missing_index, update.interruption_count);
            let chunk_timeout = {
                let state = self.state.lock();
                let link = state.links.get_link(link_id).ok_or(RoutingError::NoGuard)?;
                link.send_cell(&Cell::DirectoryRequest { since, first_chunk_index });
                link.round_trip.get_timeout() + CHUNK_TIMEOUT
            };
            let mut deadline = Instant::now() + chunk_timeout;
            while update.interruption_count == interruption_count
                && update.first_missing_index < first_chunk_index + CHUNKS_PER_REQUEST
            {
                match timeout_at(deadline, chunks.recv()).await.ok().flatten().map(|chunk| update.add_chunk(chunk)) {
                    Some(_) if update.is_complete() => return Ok(update),
                    Some(true) => deadline = Instant::now() + chunk_timeout,
                    Some(false) => {}
                    None => update.interruption_count += 1,
                }
            }
        }
        Err(RoutingError::Timeout)
    }
}
