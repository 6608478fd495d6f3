//! The download of a directory update, or of a segment of the revocation log, from one relay or mirror. The caller
//! verifies it, and applies the timeout.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use bytes::Bytes;
use futures::{SinkExt as _, Stream, StreamExt as _, TryStreamExt as _};
use gullwing_ledger::api::{Frame, Request, Response};
use gullwing_protocol::directory_page::PageQuery;
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::revocation_log::{LogSegment, SegmentQuery};
use gullwing_protocol::time::Timestamp;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout, timeout_at};

use crate::cell::Cell;
use crate::link::{FrameSink, FrameStream, Link, write_frames};

/// The number of chunks with which a relay answers one request.
const CHUNKS_PER_REQUEST: u16 = 64;
/// The most chunks in an update: 11 MB, about twenty times a whole directory of 3,000 relays.
const MAX_CHUNK_COUNT: u16 = 8192;
/// The number of timeouts and version changes after which a download fails.
const MAX_INTERRUPTION_COUNT: usize = 4;
/// The time allowed for each cell on a link whose round-trip time is unknown.
const CELL_TIMEOUT: Duration = Duration::from_secs(5);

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

/// Returns a relay's directory version and the update to it. `send_request` returns the time allowed for each chunk, or
/// `None` if the link is closed.
pub async fn download_update(
    since: Timestamp,
    send_request: impl Fn(Cell) -> Option<Duration>,
    chunks: impl Stream<Item = Cell> + Unpin,
) -> io::Result<(u64, Vec<u8>)> {
    download_chunks(|first_chunk_index| send_request(Cell::DirectoryRequest { since, first_chunk_index }), chunks).await
}

/// Returns the page of about `length` bytes for `query`. `request_id` must differ from those of earlier pages.
pub async fn download_page(
    request_id: u32,
    query: PageQuery,
    length: u16,
    send_request: impl Fn(Cell) -> Option<Duration>,
    cells: impl Stream<Item = Cell> + Unpin,
) -> io::Result<Vec<u8>> {
    let request_chunks =
        |first_chunk_index| send_request(Cell::PageRequest { request_id, query, length, first_chunk_index });
    download_page_chunks(request_id, request_chunks, cells).await
}

/// Like [`download_page`], for a segment of the revocation log.
pub async fn download_segment(
    request_id: u32,
    query: SegmentQuery,
    send_request: impl Fn(Cell) -> Option<Duration>,
    cells: impl Stream<Item = Cell> + Unpin,
) -> io::Result<LogSegment> {
    let request_chunks =
        |first_chunk_index| send_request(Cell::SegmentRequest { request_id, query, first_chunk_index });
    let segment: Option<_> = borsh::from_slice(&download_page_chunks(request_id, request_chunks, cells).await?)?;
    Ok(segment.ok_or(io::ErrorKind::NotFound)?)
}

async fn download_page_chunks(
    request_id: u32,
    request_chunks: impl Fn(u16) -> Option<Duration>,
    cells: impl Stream<Item = Cell> + Unpin,
) -> io::Result<Vec<u8>> {
    let chunks = cells.filter_map(|cell| {
        std::future::ready(match cell {
            Cell::PageChunk { request_id: id, version, chunk_index, chunk_count, bytes } if id == request_id => {
                Some(Cell::DirectoryChunk { version, chunk_index, chunk_count, bytes })
            }
            _ => None,
        })
    });
    Ok(download_chunks(request_chunks, chunks).await?.1)
}

async fn download_chunks(
    request_chunks: impl Fn(u16) -> Option<Duration>,
    mut chunks: impl Stream<Item = Cell> + Unpin,
) -> io::Result<(u64, Vec<u8>)> {
    let mut update = PartialUpdate::default();
    while update.interruption_count < MAX_INTERRUPTION_COUNT {
        let (first_chunk_index, interruption_count) = (update.first_missing_index, update.interruption_count);
        let chunk_timeout = request_chunks(first_chunk_index).ok_or(io::ErrorKind::BrokenPipe)?;
        let mut deadline = Instant::now() + chunk_timeout;
        while update.interruption_count == interruption_count
            && update.first_missing_index < first_chunk_index + CHUNKS_PER_REQUEST
        {
            match timeout_at(deadline, chunks.next()).await.ok().flatten().map(|chunk| update.add_chunk(chunk)) {
                Some(_) if update.is_complete() => {
                    return Ok((update.version, update.chunks.into_values().collect::<Vec<_>>().concat()));
                }
                Some(true) => deadline = Instant::now() + chunk_timeout,
                Some(false) => {}
                None => update.interruption_count += 1,
            }
        }
    }
    Err(io::ErrorKind::TimedOut.into())
}

/// Returns the relay's directory version and the update to it, unless that version is at most `base_version`.
pub async fn download_from_relay(
    link: Link,
    base_version: u64,
    since: Timestamp,
) -> io::Result<Option<(u64, Vec<u8>)>> {
    let mut cells = decode_cells(link.stream);
    match timeout(CELL_TIMEOUT, cells.next()).await? {
        Some(Cell::Status { directory_version, .. }) if directory_version <= base_version => return Ok(None),
        Some(Cell::Status { .. }) => {}
        _ => return Err(io::ErrorKind::InvalidData.into()),
    }
    run_download(link.sink, |queue| download_update(since, move |cell| queue_request(&queue, &cell), cells))
        .await
        .map(Some)
}

/// Returns a relay's response to `query`.
pub async fn download_segment_from_relay(link: Link, query: SegmentQuery) -> io::Result<LogSegment> {
    let cells = decode_cells(link.stream);
    run_download(link.sink, |queue| download_segment(0, query, move |cell| queue_request(&queue, &cell), cells)).await
}

fn decode_cells(frames: FrameStream) -> impl Stream<Item = Cell> + Unpin {
    frames.scan((), |(), frame| std::future::ready(frame.and_then(Cell::from_frame).ok()))
}

fn queue_request(queue: &mpsc::Sender<Bytes>, cell: &Cell) -> Option<Duration> {
    queue.try_send(cell.encode()).ok().map(|()| CELL_TIMEOUT)
}

/// Runs the result of `start_download`, and writes the frames that it queues to `sink`.
async fn run_download<T, Download: Future<Output = io::Result<T>>>(
    sink: FrameSink,
    start_download: impl FnOnce(mpsc::Sender<Bytes>) -> Download,
) -> io::Result<T> {
    let (queue, frames) = mpsc::channel(1);
    tokio::select! {
        biased;
        result = start_download(queue) => result,
        result = write_frames(frames, sink) => result.and(Err(io::ErrorKind::BrokenPipe.into())),
    }
}

/// Returns the mirror's directory version and the update to it.
pub async fn download_from_mirror(mut link: Link, since: Timestamp) -> io::Result<Option<(u64, Vec<u8>)>> {
    link.sink.send(encode_value(&Frame { request_id: 0, body: Request::GetDirectory { since } }).into()).await?;
    let frame = link.stream.try_next().await?.ok_or(io::ErrorKind::UnexpectedEof)?;
    let Frame { body: Response::Directory(update), .. } = borsh::from_slice(&frame)? else {
        return Err(io::ErrorKind::ResourceBusy.into());
    };
    // An update starts with its version.
    update.map(|update| Ok((borsh::BorshDeserialize::deserialize(&mut &update[..])?, update))).transpose()
}
