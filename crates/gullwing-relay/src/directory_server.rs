//! Serves the certified directory to clients.

use bytes::Bytes;
use gullwing_protocol::directory::DirectoryView;
use gullwing_protocol::time::Timestamp;
use gullwing_transport::cell::{Cell, MAX_CHUNK_LENGTH};
use hashlink::LruCache;

/// The most chunks in the answer to one request.
pub(crate) const MAX_CHUNKS_PER_REQUEST: usize = 64;
/// Encoded updates that are kept. Clients round `since`, so few distinct values are current.
const CACHED_UPDATE_COUNT: usize = 8;

/// Splits directory updates into cells.
pub(crate) struct DirectoryServer {
    /// The update for each directory version and `since`.
    updates: LruCache<(u64, Timestamp), Bytes>,
}

impl DirectoryServer {
    pub(crate) fn new() -> Self {
        Self { updates: LruCache::new(CACHED_UPDATE_COUNT) }
    }

    /// Returns the answer to a [`Cell::DirectoryRequest`]. It has at least one cell, so that a requester whose
    /// `first_chunk_index` belongs to an older version learns of the new one.
    pub(crate) fn build_chunks(
        &mut self,
        directory: &DirectoryView,
        since: Timestamp,
        first_chunk_index: u16,
    ) -> impl Iterator<Item = Cell> + use<> {
        let version = directory.version();
        let cached_update = self.updates.remove(&(version, since));
        let update = cached_update.unwrap_or_else(|| directory.encode_update(since).unwrap_or_default().into());
        self.updates.insert((version, since), update.clone());
        let chunk_count = u16::try_from(update.len().div_ceil(MAX_CHUNK_LENGTH)).unwrap_or(u16::MAX);
        let first_chunk_index = if first_chunk_index < chunk_count { first_chunk_index } else { 0 };
        (first_chunk_index..chunk_count.max(1)).take(MAX_CHUNKS_PER_REQUEST).map(move |chunk_index| {
            let start = usize::from(chunk_index) * MAX_CHUNK_LENGTH;
            let bytes = update.slice(start..update.len().min(start + MAX_CHUNK_LENGTH));
            Cell::DirectoryChunk { version, chunk_index, chunk_count, bytes }
        })
    }
}
