//! A client's end of a session with its guard, as a [`Link`].

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt as _, Sink, Stream, StreamExt as _};
use gullwing_protocol::signature::NodeId;
use tokio::time::{Instant, Sleep, sleep_until};

use super::packet::{ControlMessage, Packet};
use super::sealed_stream::SealedStream;
use super::ticket::{Ticket, TicketSlot, derive_address_proof};
use crate::cell::Cell;
use crate::link::{DatagramLink, Link, LossMonitor};
use crate::socket::DatagramChannel;

/// The queued bytes above which the sink sends without waiting for a flush, and accepts no frame.
const MAX_UNSENT_LENGTH: usize = 16 << 10;
/// A client ends its session after this long without sending, and the guard a little later. Neither sends a packet for
/// that. The guard has the client's address until then, and the next session is resumed in no further datagram.
pub(super) const IDLE_TIMEOUT: Duration = Duration::from_secs(90);

/// It has no task: acknowledgements and timeouts are handled while the link's stream is polled.
pub(super) struct ClientSession {
    sealed: SealedStream,
    /// The `ClientFinish` or `ClientResume`. It starts every datagram until the guard has answered one, so that any of
    /// them opens the session.
    opening_prefix: Vec<u8>,
    /// The ticket that opened the session, until the guard's nonce arrives.
    spent_ticket: Option<Ticket>,
    next_ticket: TicketSlot,
    expires_at: Instant,
    loss_monitor: LossMonitor,
    channel: Box<dyn DatagramChannel>,
    timer: Pin<Box<Sleep>>,
    reader: Waker,
    blocked_writer: Option<Waker>,
}

impl ClientSession {
    /// Returns the link of a session that starts with `opening`. `ticket` is the one that a `ClientResume` spends, or
    /// else the result of the handshake.
    pub(super) fn open_link(
        peer: NodeId,
        channel: Box<dyn DatagramChannel>,
        sealed: SealedStream,
        opening: &ControlMessage,
        ticket: Ticket,
    ) -> DatagramLink {
        let (is_resumed, round_trip_time) =
            (matches!(opening, ControlMessage::ClientResume { .. }), ticket.path.round_trip_time);
        let mut session = Self {
            opening_prefix: opening.encode(sealed.id),
            sealed,
            spent_ticket: Some(ticket),
            next_ticket: TicketSlot::default(),
            expires_at: Instant::now() + IDLE_TIMEOUT,
            loss_monitor: LossMonitor::default(),
            channel,
            timer: Box::pin(sleep_until(Instant::now() + IDLE_TIMEOUT)),
            reader: Waker::noop().clone(),
            blocked_writer: None,
        };
        *session.next_ticket.0.lock() = session.spent_ticket.take_if(|_| !is_resumed);
        let (loss, next_ticket) = (session.loss_monitor.clone(), session.next_ticket.clone());
        let (sink, stream) = session.split();
        let link = Link { peer: Some(peer), sink: Box::pin(sink), stream: stream.boxed() };
        DatagramLink { link, round_trip_time, loss, is_resumed, next_ticket }
    }

    fn handle_datagram(&mut self, datagram: &mut [u8]) -> io::Result<()> {
        let body = match Packet::parse(datagram) {
            Some(Packet::Data(id, body_offset)) if id == self.sealed.id => &mut datagram[body_offset..],
            Some(Packet::Control(id, message, _)) if id == self.sealed.id => {
                return self.handle_control_message(&message);
            }
            _ => return Ok(()),
        };
        let Some(packet) = self.sealed.open_packet(body, Instant::now())? else { return Ok(()) };
        if packet.is_newest {
            self.sealed.guard_nonce = packet.guard_nonce;
        }
        let mut next_ticket = self.next_ticket.0.lock();
        if let Some((ticket, nonce)) = self.spent_ticket.take().zip(packet.guard_nonce) {
            let (secret, address_proof) = (ticket.secret.derive_successor(&nonce), derive_address_proof(&nonce));
            *next_ticket = Some(Ticket { secret, address_proof, ..ticket });
        }
        next_ticket.iter_mut().for_each(|ticket| ticket.path = self.sealed.stream.get_path_summary());
        self.opening_prefix = Vec::new();
        self.blocked_writer.take().into_iter().for_each(Waker::wake);
        self.loss_monitor.set_status(self.sealed.stream.get_loss_status());
        Ok(())
    }

    fn handle_control_message(&self, message: &ControlMessage) -> io::Result<()> {
        match *message {
            ControlMessage::Reset => Err(io::ErrorKind::ConnectionReset.into()),
            ControlMessage::Refuse(congestion) if self.spent_ticket.is_some() => Err(congestion.into()),
            _ => Ok(()),
        }
    }

    /// Sends the packets that are due, and has the reader woken for the next.
    fn send_due_packets(&mut self) -> io::Result<()> {
        let now = Instant::now();
        while let Some(datagram) = self.sealed.poll_datagram(&self.opening_prefix, now)? {
            self.expires_at = now + IDLE_TIMEOUT;
            self.channel.send(&datagram)?;
        }
        self.loss_monitor.set_status(self.sealed.stream.get_loss_status());
        let deadline = self.sealed.stream.get_deadline(now).unwrap_or(self.expires_at);
        if deadline != self.timer.deadline() {
            self.timer.as_mut().reset(deadline);
        }
        if self.timer.poll_unpin(&mut Context::from_waker(&self.reader)).is_ready() {
            self.reader.wake_by_ref();
        }
        Ok(())
    }

    /// Sends until at most `max_unsent_length` bytes are queued.
    fn poll_send(&mut self, context: &mut Context<'_>, max_unsent_length: usize) -> Poll<io::Result<()>> {
        if self.sealed.stream.get_unsent_length() > max_unsent_length {
            self.send_due_packets()?;
        }
        if self.sealed.stream.get_unsent_length() > max_unsent_length {
            self.blocked_writer = Some(context.waker().clone());
            return Poll::Pending;
        }
        Poll::Ready(Ok(()))
    }
}

impl Stream for ClientSession {
    type Item = io::Result<Bytes>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        self.reader.clone_from(context.waker());
        loop {
            if let Some(frame) = self.sealed.stream.read_frame()? {
                return Poll::Ready(Some(Ok(frame)));
            } else if self.sealed.stream.is_closed() {
                return Poll::Ready(None);
            }
            let Poll::Ready(mut datagram) = self.channel.poll_receive(context)? else { break };
            self.handle_datagram(&mut datagram)?;
        }
        self.send_due_packets()?;
        if self.expires_at <= Instant::now() { Poll::Ready(None) } else { Poll::Pending }
    }
}

impl Sink<Bytes> for ClientSession {
    type Error = io::Error;

    fn poll_ready(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_send(context, MAX_UNSENT_LENGTH)
    }

    fn start_send(mut self: Pin<&mut Self>, frame: Bytes) -> io::Result<()> {
        let Self { sealed: SealedStream { stream, .. }, loss_monitor, .. } = &mut *self;
        loss_monitor.take_response_wait().into_iter().for_each(|wait| stream.set_response_wait(wait));
        stream.set_timeout_allowance(loss_monitor.get_timeout_allowance());
        if Cell::is_deferrable_request(&frame) { stream.write_corked_frame(&frame) } else { stream.write_frame(&frame) }
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_send(context, 0)
    }

    fn poll_close(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_flush(context)
    }
}

impl Drop for ClientSession {
    fn drop(&mut self) {
        if self.spent_ticket.is_none()
            && self.sealed.stream.has_open_transfer()
            && let Some(datagram) = self.sealed.build_close_datagram(&self.opening_prefix)
        {
            let _ = self.channel.send(&datagram);
        }
    }
}
