//! Either end of an established session between a client and its guard, as a [`Link`].

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use futures::{FutureExt as _, Sink, Stream, StreamExt as _};
use gullwing_protocol::signature::NodeId;
use tokio::time::{Instant, Sleep};

use super::cipher::PacketCipher;
use super::packet::{ControlMessage, MAX_CLIENT_DATAGRAM_LENGTH, Packet, SEALING_OVERHEAD_LENGTH, SessionId};
use super::stream::{MAX_HEADER_LENGTH, ReliableStream, StreamPacket};
use crate::link::{Link, LossMonitor};
use crate::socket::DatagramChannel;

const MAX_SEGMENT_LENGTH: usize = MAX_CLIENT_DATAGRAM_LENGTH - SEALING_OVERHEAD_LENGTH - MAX_HEADER_LENGTH;
/// The queued bytes above which the sink sends without waiting for a flush, and accepts no frame.
const MAX_UNSENT_LENGTH: usize = 8 << 10;

/// It has no task: acknowledgements and timeouts are handled while the link's stream is polled.
pub(super) struct ClientSession {
    pub stream: ReliableStream,
    /// The client's last handshake message. It starts every datagram until the guard has answered one, so that any
    /// of them completes the handshake.
    pub finish_prefix: Vec<u8>,
    pub loss_monitor: Option<LossMonitor>,
    id: SessionId,
    channel: Box<dyn DatagramChannel>,
    cipher: PacketCipher,
    highest_packet_number: u32,
    timer: Option<Pin<Box<Sleep>>>,
    reader: Waker,
    blocked_writer: Option<Waker>,
}

impl ClientSession {
    pub(super) fn new(
        id: SessionId,
        channel: Box<dyn DatagramChannel>,
        cipher: PacketCipher,
        stream: ReliableStream,
    ) -> Self {
        Self {
            stream,
            finish_prefix: Vec::new(),
            loss_monitor: None,
            id,
            channel,
            cipher,
            highest_packet_number: 0,
            timer: None,
            reader: Waker::noop().clone(),
            blocked_writer: None,
        }
    }

    pub(super) fn into_link(self, peer: Option<NodeId>) -> Link {
        let (sink, stream) = self.split();
        Link { peer, sink: Box::pin(sink), stream: stream.boxed() }
    }

    fn handle_datagram(&mut self, datagram: &mut [u8]) -> io::Result<()> {
        let body = match Packet::parse(datagram) {
            Some(Packet::Data(id, body_offset)) if id == self.id => &mut datagram[body_offset..],
            Some(Packet::Control(id, ControlMessage::Reset, _)) if id == self.id => {
                return Err(io::ErrorKind::ConnectionReset.into());
            }
            _ => return Ok(()),
        };
        let Some((packet_number, content)) = self.cipher.open_packet(body) else { return Ok(()) };
        if packet_number >= self.highest_packet_number {
            self.highest_packet_number = packet_number;
            self.channel.confirm_source();
        }
        self.finish_prefix = Vec::new();
        self.blocked_writer.take().into_iter().for_each(Waker::wake);
        self.stream.handle_packet(content, Instant::now())?;
        self.publish_loss_status();
        Ok(())
    }

    fn publish_loss_status(&self) {
        self.loss_monitor.iter().for_each(|monitor| monitor.set_status(self.stream.get_loss_status()));
    }

    fn send_packet(&mut self, packet: &StreamPacket) -> io::Result<()> {
        let mut datagram = Vec::with_capacity(MAX_CLIENT_DATAGRAM_LENGTH);
        datagram.extend_from_slice(&self.finish_prefix);
        self.cipher.seal_packet(self.id, &mut datagram, |content| packet.encode(content));
        self.channel.send(&datagram)
    }

    /// Sends the packets that are due, and has the reader woken for the next.
    fn send_due_packets(&mut self) -> io::Result<()> {
        if self.stream.is_closed() || self.cipher.is_exhausted() {
            return Err(io::ErrorKind::BrokenPipe.into());
        }
        let now = Instant::now();
        while let Some(packet) = self.stream.poll_packet(MAX_SEGMENT_LENGTH - self.finish_prefix.len(), now)? {
            self.send_packet(&packet)?;
        }
        self.publish_loss_status();
        let deadline = self.stream.get_deadline(now);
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
        if self.stream.get_unsent_length() > max_unsent_length {
            self.send_due_packets()?;
        }
        if self.stream.get_unsent_length() > max_unsent_length {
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
            if let Some(frame) = self.stream.read_frame()? {
                return Poll::Ready(Some(Ok(frame)));
            } else if self.stream.is_closed() {
                return Poll::Ready(None);
            }
            let Poll::Ready(mut datagram) = self.channel.poll_receive(context)? else { break };
            self.handle_datagram(&mut datagram)?;
        }
        self.send_due_packets()?;
        Poll::Pending
    }
}

impl Sink<Bytes> for ClientSession {
    type Error = io::Error;

    fn poll_ready(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_send(context, MAX_UNSENT_LENGTH)
    }

    fn start_send(mut self: Pin<&mut Self>, frame: Bytes) -> io::Result<()> {
        self.stream.write_frame(&frame)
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
        if !self.stream.is_closed() {
            let packet = self.stream.build_close_packet();
            // If it is lost, the other end's idle timeout or a reset ends the session.
            let _ = self.send_packet(&packet);
        }
    }
}
