//! Serves the certified directory to clients.

use bytes::Bytes;
use gullwing_protocol::directory::{DirectoryView, UpdateCache};
use gullwing_protocol::time::Timestamp;
use gullwing_transport::cell::{Cell, MAX_CHUNK_LENGTH, PushedUpdate};
use hashbrown::HashMap;

use crate::context::RelayContext;
use crate::links::{LinkId, Links};

/// The most chunks in the response to one request.
pub(crate) const MAX_CHUNKS_PER_REQUEST: usize = 64;

/// Splits directory updates into cells.
#[derive(Default)]
pub(crate) struct DirectoryServer {
    updates: UpdateCache,
    /// The timestamp from which the next push to each subscribed client starts.
    subscribers: HashMap<LinkId, Timestamp>,
}

impl DirectoryServer {
    /// Answers the [`Cell::DirectorySubscription`] of the client on `link`.
    pub(crate) fn add_subscriber(&mut self, context: &mut RelayContext, link: LinkId, since: Timestamp) {
        self.subscribers.insert(link, since);
        self.push_new_version(context, link);
    }

    pub(crate) fn remove_subscriber(&mut self, link: LinkId) {
        self.subscribers.remove(&link);
    }

    /// Sends the client on `link` the changes that it lacks, if it has subscribed. It downloads those that exceed a cell
    /// itself, so the next push starts after them either way.
    pub(crate) fn push_new_version(&mut self, context: &mut RelayContext, link: LinkId) {
        let directory = &context.directory;
        let Some(since) = self.subscribers.get_mut(&link).filter(|since| **since < directory.timestamp()) else {
            return;
        };
        let (since, version) = (std::mem::replace(since, directory.timestamp()), directory.version());
        let update = self.updates.get_update(directory, since).filter(|update| update.len() <= MAX_CHUNK_LENGTH);
        let update = update.map(|update| Box::new(PushedUpdate { since, version, bytes: Bytes::from_owner(update) }));
        context.links.send_with_response(link, Cell::DirectoryPush(update));
    }

    /// Returns the response to a [`Cell::DirectoryRequest`]. It has at least one cell, so that a requester whose
    /// `first_chunk_index` belongs to an older version learns of the new one.
    pub(crate) fn build_chunks(
        &mut self,
        directory: &DirectoryView,
        since: Timestamp,
        first_chunk_index: u16,
    ) -> impl Iterator<Item = Cell> + use<> {
        let version = directory.version();
        let update = self.updates.get_update(directory, since).map(Bytes::from_owner).unwrap_or_default();
        split_into_chunks(update, first_chunk_index).map(move |(chunk_index, chunk_count, bytes)| {
            Cell::DirectoryChunk { version, chunk_index, chunk_count, bytes }
        })
    }
}

/// Sends `chunks` on `link`. A single one waits for the response to a request that came with its own.
pub(crate) fn send_chunks(links: &mut Links, link: LinkId, chunks: impl Iterator<Item = Cell>) {
    for cell in chunks {
        match cell {
            Cell::DirectoryChunk { chunk_count: 1, .. } | Cell::PageChunk { chunk_count: 1, .. } => {
                links.send_with_response(link, cell);
            }
            _ => links.send_on_link(link, cell),
        }
    }
}

/// Returns the response to a [`Cell::PageRequest`] or [`Cell::SegmentRequest`]. A requester discards the chunks of a
/// `page` once it sees a greater `version`.
pub(crate) fn build_page_chunks(
    request_id: u32,
    version: u64,
    page: Vec<u8>,
    first_chunk_index: u16,
) -> impl Iterator<Item = Cell> {
    split_into_chunks(page.into(), first_chunk_index).map(move |(chunk_index, chunk_count, bytes)| Cell::PageChunk {
        request_id,
        version,
        chunk_index,
        chunk_count,
        bytes,
    })
}

/// Returns the index, the chunk count and the bytes of each chunk of one response.
fn split_into_chunks(content: Bytes, first_chunk_index: u16) -> impl Iterator<Item = (u16, u16, Bytes)> {
    let chunk_count = u16::try_from(content.len().div_ceil(MAX_CHUNK_LENGTH)).unwrap_or(u16::MAX);
    let first_chunk_index = if first_chunk_index < chunk_count { first_chunk_index } else { 0 };
    (first_chunk_index..chunk_count.max(1)).take(MAX_CHUNKS_PER_REQUEST).map(move |chunk_index| {
        let start = usize::from(chunk_index) * MAX_CHUNK_LENGTH;
        (chunk_index, chunk_count, content.slice(start..content.len().min(start + MAX_CHUNK_LENGTH)))
    })
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use gullwing_protocol::genesis::GroupSignature;

    use super::*;
    use crate::test_fixture::build_test_genesis;

    #[test]
    fn encodes_few_updates_for_any_values_of_since_and_adds_at_most_a_quarter() {
        let base = DirectoryView::from_genesis(&build_test_genesis());
        let mut directory = base.directory().clone();
        (1..60).for_each(|index| directory.relays[index % 24].activity_changes.push(Timestamp(10 * index as u64)));
        let view = base.trust_successor(directory, Some(GroupSignature([0; 48])));
        let (mut server, mut updates) = (DirectoryServer::default(), HashMap::new());
        for since in (0..1000).map(Timestamp) {
            let Some(Cell::DirectoryChunk { bytes, chunk_count: 1, .. }) = server.build_chunks(&view, since, 0).next()
            else {
                panic!("expected one chunk");
            };
            let exact_length = view.encode_update(since).unwrap().len();
            assert!((exact_length..=exact_length * 5 / 4).contains(&bytes.len()), "since={since:?}");
            updates.insert(bytes.as_ptr(), bytes);
        }
        assert!(updates.len() <= 20, "update_count={}", updates.len());
    }
}
