//! Length-prefixed frames on a TLS stream.
//!
//! TLS already buffers both directions. `tokio_util`'s codec would add two buffers per link and a copy of each frame,
//! all of which miss the CPU cache of a relay with thousands of links (`journal/cost-by-role.md`).

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use futures::{Sink, Stream, StreamExt as _};
use gullwing_protocol::signature::NodeId;
use tokio::io::{AsyncBufRead, AsyncWrite};

use crate::link::{Link, check_frame_length};

/// One full TLS record. A sink that has queued this many bytes writes without waiting for a flush, and no more are
/// allocated for a frame that has not arrived.
const BATCH_LENGTH: usize = 16 << 10;

/// A frame's length, big-endian.
type LengthPrefix = [u8; 4];

/// Returns the prefix of `frame`, unless it is longer than `max_length`.
pub(super) fn encode_length(frame: &[u8], max_length: usize) -> io::Result<LengthPrefix> {
    Ok((check_frame_length(frame.len(), max_length)? as u32).to_be_bytes())
}

/// The received part of one frame.
#[derive(Default)]
struct PartialFrame {
    prefix: LengthPrefix,
    received_prefix_length: usize,
    content: Vec<u8>,
}

impl PartialFrame {
    /// Takes this frame's bytes from the start of `input`, and returns the frame if it is complete.
    fn extend(&mut self, input: &mut &[u8], max_length: usize) -> io::Result<Option<Bytes>> {
        self.received_prefix_length += io::Read::read(input, &mut self.prefix[self.received_prefix_length..])?;
        if self.received_prefix_length < self.prefix.len() {
            return Ok(None);
        }
        let missing_length =
            check_frame_length(u32::from_be_bytes(self.prefix) as usize, max_length)? - self.content.len();
        self.content.reserve(missing_length.min(BATCH_LENGTH));
        let (bytes, rest) = input.split_at(missing_length.min(input.len()));
        self.content.extend_from_slice(bytes);
        *input = rest;
        Ok((bytes.len() == missing_length).then(|| std::mem::take(self).content.into()))
    }
}

struct FramedStream<S> {
    stream: S,
    max_read_length: usize,
    max_write_length: usize,
    partial_frame: PartialFrame,
    has_read_failed: bool,
    queued_frames: Vec<(LengthPrefix, Bytes)>,
    /// The bytes of `queued_frames`, prefixes included.
    queued_length: usize,
    /// The part of `queued_length` that the stream has accepted.
    written_length: usize,
}

impl<S: AsyncBufRead + AsyncWrite + Unpin> FramedStream<S> {
    fn poll_read_frame(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Option<Bytes>>> {
        loop {
            let buffer = ready!(Pin::new(&mut self.stream).poll_fill_buf(context))?;
            if buffer.is_empty() {
                let is_truncated = self.partial_frame.received_prefix_length > 0;
                return Poll::Ready(if is_truncated { Err(io::ErrorKind::UnexpectedEof.into()) } else { Ok(None) });
            }
            let mut rest = buffer;
            let frame = self.partial_frame.extend(&mut rest, self.max_read_length)?;
            let consumed_length = buffer.len() - rest.len();
            Pin::new(&mut self.stream).consume(consumed_length);
            if frame.is_some() {
                return Poll::Ready(Ok(frame));
            }
        }
    }

    fn poll_write_frames(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let parts = self.queued_frames.iter().flat_map(|(prefix, frame)| [&prefix[..], frame]);
        let mut slices = &mut parts.map(IoSlice::new).collect::<Vec<_>>()[..];
        IoSlice::advance_slices(&mut slices, self.written_length);
        while self.written_length < self.queued_length {
            let length = ready!(Pin::new(&mut self.stream).poll_write_vectored(context, slices))?;
            if length == 0 {
                return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
            }
            IoSlice::advance_slices(&mut slices, length);
            self.written_length += length;
        }
        (self.queued_frames, self.queued_length, self.written_length) = Default::default();
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncBufRead + AsyncWrite + Unpin> Stream for FramedStream<S> {
    type Item = io::Result<Bytes>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        if self.has_read_failed {
            return Poll::Ready(None);
        }
        let result = ready!(self.poll_read_frame(context));
        self.has_read_failed = result.is_err();
        Poll::Ready(result.transpose())
    }
}

impl<S: AsyncBufRead + AsyncWrite + Unpin> Sink<Bytes> for FramedStream<S> {
    type Error = io::Error;

    fn poll_ready(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.queued_length < BATCH_LENGTH { Poll::Ready(Ok(())) } else { self.poll_write_frames(context) }
    }

    fn start_send(mut self: Pin<&mut Self>, frame: Bytes) -> io::Result<()> {
        let prefix = encode_length(&frame, self.max_write_length)?;
        self.queued_length += prefix.len() + frame.len();
        self.queued_frames.push((prefix, frame));
        Ok(())
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_write_frames(context))?;
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_close(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.as_mut().poll_flush(context))?;
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

/// Returns the link to `peer` on `stream`. A longer frame than the maximum of its direction fails the link.
pub(super) fn build_link(
    peer: Option<NodeId>,
    stream: impl AsyncBufRead + AsyncWrite + Send + Unpin + 'static,
    max_read_length: usize,
    max_write_length: usize,
) -> Link {
    let framed = FramedStream {
        stream,
        max_read_length,
        max_write_length,
        partial_frame: PartialFrame::default(),
        has_read_failed: false,
        queued_frames: Vec::new(),
        queued_length: 0,
        written_length: 0,
    };
    let (sink, stream) = framed.split();
    Link { peer, sink: Box::pin(sink), stream: stream.boxed() }
}

#[cfg(test)]
mod tests {
    use futures::{SinkExt as _, TryStreamExt as _};
    use tokio::io::{AsyncWriteExt as _, BufReader, duplex};

    use super::*;

    #[tokio::test]
    async fn transfers_frames_through_partial_reads_and_writes() {
        let frames =
            [0, 1, 1374, 0, 40_000, 5, 0].map(|length: u32| (0..length).map(|index| index as u8).collect::<Bytes>());
        for pipe_length in [3, 1000, 1 << 20] {
            let ends: [_; 2] = duplex(pipe_length).into();
            let [sender, receiver] = ends.map(|end| build_link(None, BufReader::new(end), 40_000, 40_000));
            let send = futures::stream::iter(frames.clone()).map(Ok).forward(sender.sink);
            let ((), received) = tokio::try_join!(send, receiver.stream.try_collect::<Vec<_>>()).unwrap();
            assert_eq!(received, frames);
        }
    }

    #[tokio::test]
    async fn fails_once_on_an_oversized_or_truncated_frame() {
        use io::ErrorKind::{InvalidData, UnexpectedEof};
        for (input, expected) in
            [(&[0, 0, 0, 9][..], InvalidData), (&[0], UnexpectedEof), (&[0, 0, 0, 8, 1], UnexpectedEof)]
        {
            let (mut writer, reader) = duplex(64);
            writer.write_all(input).await.unwrap();
            writer.shutdown().await.unwrap();
            let mut link = build_link(None, BufReader::new(reader), 8, 8);
            assert_eq!(link.sink.send(vec![0; 9].into()).await.unwrap_err().kind(), InvalidData);
            assert_eq!(link.stream.map_err(|error| error.kind()).collect::<Vec<_>>().await, [Err(expected)]);
        }
    }
}
