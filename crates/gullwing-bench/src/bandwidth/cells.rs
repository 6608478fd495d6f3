//! The bytes of a client's cells, by kind.

use std::collections::BTreeMap;
use std::future::ready;
use std::sync::Arc;

use bytes::Bytes;
use futures::{SinkExt as _, TryStreamExt as _};
use gullwing_transport::cell::Cell;
use gullwing_transport::link::Link;
use parking_lot::Mutex;

#[derive(Default)]
pub(crate) struct CellBytes(Mutex<BTreeMap<String, u64>>);

impl CellBytes {
    /// Returns `link`, with its cells counted in both directions.
    pub(crate) fn observe_link(self: &Arc<Self>, link: Link) -> Link {
        let (sent, received) = (Arc::clone(self), Arc::clone(self));
        Link {
            sink: Box::pin(link.sink.with(move |frame| ready(Ok(sent.count_frame(frame))))),
            stream: Box::pin(link.stream.map_ok(move |frame| received.count_frame(frame))),
            ..link
        }
    }

    fn count_frame(&self, frame: Bytes) -> Bytes {
        let kind = match Cell::decode(&frame) {
            Ok(Cell::ToGuard { layer, .. }) => format!("request_{}", layer.len()),
            Ok(Cell::FromGuard { layer, .. }) => format!("response_{}", layer.map_or(0, |layer| layer.len())),
            Ok(
                Cell::DirectoryRequest { .. }
                | Cell::DirectoryChunk { .. }
                | Cell::DirectorySubscription { .. }
                | Cell::DirectoryPush(_)
                | Cell::PageRequest { .. }
                | Cell::PageChunk { .. },
            ) => "directory".to_owned(),
            Ok(Cell::SuffixRequest | Cell::Suffix(_) | Cell::SegmentRequest { .. }) => "revocations".to_owned(),
            _ => "status".to_owned(),
        };
        tracing::trace!(kind, "a cell has crossed a client's link");
        *self.0.lock().entry(kind).or_default() += frame.len() as u64;
        frame
    }

    /// Returns and resets the counts. The rest of `total_bytes` is reported as `transport`.
    pub(crate) fn take_counts(&self, total_bytes: u64) -> BTreeMap<String, u64> {
        let mut counts = std::mem::take(&mut *self.0.lock());
        counts.insert("transport".to_owned(), total_bytes.saturating_sub(counts.values().sum()));
        counts
    }
}
