//! A client's end of a session with its guard, as a [`Link`].

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt as _, Sink, Stream, StreamExt as _};
use gullwing_protocol::signature::NodeId;
use tokio::time::{Instant, Sleep};

use super::packet::{ControlMessage, Packet};
use super::sealed_stream::SealedStream;
use super::ticket::{Ticket, TicketSlot};
use crate::link::{DatagramLink, Link, LossMonitor};
use crate::socket::DatagramChannel;

/// The queued bytes above which the sink sends without waiting for a flush, and accepts no frame.
const MAX_UNSENT_LENGTH: usize = 16 << 10;
/// A resumed session that has not repeated the guard's nonce ends after this long, without a packet. A poll thus takes
/// one datagram each way.
pub(super) const UNVALIDATED_SESSION_LIFETIME: Duration = Duration::from_secs(4);

/// It has no task: acknowledgements and timeouts are handled while the link's stream is polled.
pub(super) struct ClientSession {
    sealed: SealedStream,
    /// The `ClientFinish` or `ClientResume`. It starts every datagram until the guard has answered one, so that any of
    /// them opens the session.
    opening_prefix: Vec<u8>,
    /// The ticket that opened the session, until the guard's nonce arrives.
    spent_ticket: Option<Ticket>,
    next_ticket: TicketSlot,
    /// Set in a resumed session until it repeats the guard's nonce.
    unvalidated_until: Option<Instant>,
    loss_monitor: LossMonitor,
    channel: Box<dyn DatagramChannel>,
    timer: Option<Pin<Box<Sleep>>>,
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
            unvalidated_until: is_resumed.then(|| Instant::now() + UNVALIDATED_SESSION_LIFETIME),
            loss_monitor: LossMonitor::default(),
            channel,
            timer: None,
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
            *next_ticket = Some(Ticket { secret: ticket.secret.derive_successor(&nonce), ..ticket });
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

    /// An unanswered session ends only by the stream's timeout.
    fn get_expiry_time(&self) -> Option<Instant> {
        self.unvalidated_until.filter(|_| self.spent_ticket.is_none())
    }

    /// Sends the packets that are due, and has the reader woken for the next.
    fn send_due_packets(&mut self) -> io::Result<()> {
        let now = Instant::now();
        while let Some(datagram) = self.sealed.poll_datagram(&self.opening_prefix, now)? {
            self.unvalidated_until.take_if(|_| self.sealed.guard_nonce.is_some());
            self.channel.send(&datagram)?;
        }
        self.loss_monitor.set_status(self.sealed.stream.get_loss_status());
        let deadline = self.sealed.stream.get_deadline(now).or(self.get_expiry_time());
        if deadline != self.timer.as_ref().map(|timer| timer.deadline()) {
            self.timer = deadline.map(|deadline| Box::pin(tokio::time::sleep_until(deadline)));
        }
        if self.timer.as_mut().is_some_and(|timer| timer.poll_unpin(&mut Context::from_waker(&self.reader)).is_ready())
        {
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
        let now = Instant::now();
        let is_expired = self.get_expiry_time().is_some_and(|time| time <= now);
        if is_expired && self.sealed.stream.get_deadline(now).is_none() { Poll::Ready(None) } else { Poll::Pending }
    }
}

impl Sink<Bytes> for ClientSession {
    type Error = io::Error;

    fn poll_ready(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_send(context, MAX_UNSENT_LENGTH)
    }

    fn start_send(mut self: Pin<&mut Self>, frame: Bytes) -> io::Result<()> {
        self.sealed.stream.write_frame(&frame)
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
        if self.unvalidated_until.is_none()
            && let Some(datagram) = self.sealed.build_close_datagram(&self.opening_prefix)
        {
            let _ = self.channel.send(&datagram);
        }
    }
}
