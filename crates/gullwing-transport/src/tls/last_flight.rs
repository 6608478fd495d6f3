//! Sends the end of a client's handshake in the packet of its first request, which saves the guard a wake-up.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::FutureExt as _;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::Sleep;

use crate::socket::ByteStream;

/// For how long the flight waits for a request. After that, a read sends it.
const MAX_HOLD_TIME: Duration = Duration::from_millis(20);

#[derive(PartialEq, Eq)]
enum Stage {
    FirstFlight,
    /// Writes are held, and a flush does nothing.
    LastFlight,
    /// One write joins the held bytes.
    FirstRequest,
    Established,
}

/// The stream below a client's TLS connection.
pub(super) struct LastFlightBuffer {
    stream: Box<dyn ByteStream>,
    stage: Stage,
    held_bytes: Vec<u8>,
    timer: Option<Pin<Box<Sleep>>>,
}

impl LastFlightBuffer {
    /// Wraps `stream`, and holds nothing unless `is_enabled`.
    pub(super) fn new(stream: Box<dyn ByteStream>, is_enabled: bool) -> Self {
        let stage = if is_enabled { Stage::FirstFlight } else { Stage::Established };
        Self { stream, stage, held_bytes: Vec::new(), timer: None }
    }

    pub(super) fn finish_handshake(&mut self) {
        if self.stage == Stage::LastFlight {
            (self.stage, self.timer) = (Stage::FirstRequest, Some(Box::pin(tokio::time::sleep(MAX_HOLD_TIME))));
        }
    }

    fn poll_write_held_bytes(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.stage = Stage::Established;
        while !self.held_bytes.is_empty() {
            match ready!(Pin::new(&mut self.stream).poll_write(context, &self.held_bytes))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                length => self.held_bytes = self.held_bytes.split_off(length),
            }
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncRead for LastFlightBuffer {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.timer.as_mut().is_some_and(|timer| timer.poll_unpin(context).is_ready()) {
            let _ = self.as_mut().poll_flush(context)?;
        }
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        if self.stage == Stage::FirstFlight {
            self.stage = Stage::LastFlight;
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for LastFlightBuffer {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        match self.stage {
            Stage::LastFlight => return Poll::Ready(io::Write::write_vectored(&mut self.held_bytes, slices)),
            Stage::FirstRequest => {
                self.stage = Stage::Established;
                return Poll::Ready(io::Write::write_vectored(&mut self.held_bytes, slices));
            }
            Stage::Established => ready!(self.poll_write_held_bytes(context))?,
            Stage::FirstFlight => {}
        }
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        match self.stage {
            Stage::LastFlight => return Poll::Ready(Ok(())),
            Stage::FirstRequest | Stage::Established => ready!(self.poll_write_held_bytes(context))?,
            Stage::FirstFlight => {}
        }
        ready!(Pin::new(&mut self.stream).poll_flush(context))?;
        self.timer = None;
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_write_held_bytes(context))?;
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
