//! Many datagrams per system call: `recvmmsg`, and segmentation offload in both directions.

use std::io::{self, IoSliceMut};
use std::net::{Ipv6Addr, SocketAddr, SocketAddrV6, UdpSocket};

use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use tokio::io::ReadBuf;

/// The messages per read. The kernel may join the datagrams of one sender into each.
const MESSAGE_COUNT: usize = if quinn_udp::BATCH_SIZE < 8 { quinn_udp::BATCH_SIZE } else { 8 };
const MAX_RECEIVED_LENGTH: usize = 1 << 16;
/// Fits an IP packet with any headers.
const MAX_SENT_LENGTH: usize = 64_000;
/// Overwrites every byte of another address, so that no batch keeps that of a client.
const NO_ADDRESS: SocketAddr = SocketAddr::V6(SocketAddrV6::new(Ipv6Addr::UNSPECIFIED, 0, 0, 0));

/// The datagrams of the last read.
pub(super) struct ReceiveBatch {
    buffer: Vec<u8>,
    messages: [RecvMeta; MESSAGE_COUNT],
    message_count: usize,
    /// The index of the next datagram's message, and its offset there.
    position: (usize, usize),
}

impl ReceiveBatch {
    pub(super) fn new() -> Self {
        let buffer = vec![0; MESSAGE_COUNT * MAX_RECEIVED_LENGTH];
        Self { buffer, messages: Default::default(), message_count: 0, position: (0, 0) }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.position.0 == self.message_count
    }

    /// Replaces the batch, and returns whether `socket` may hold more.
    pub(super) fn read_datagrams(&mut self, socket: &UdpSocket, state: &UdpSocketState) -> io::Result<bool> {
        let mut chunks = self.buffer.chunks_mut(MAX_RECEIVED_LENGTH).map(IoSliceMut::new);
        let mut buffers: [_; MESSAGE_COUNT] = std::array::from_fn(|_| chunks.next().expect("one chunk per message"));
        self.message_count = match state.recv(socket.into(), &mut buffers, &mut self.messages) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => 0,
            result => result?,
        };
        self.position = (0, 0);
        Ok(self.message_count == MESSAGE_COUNT)
    }

    /// Moves the next datagram to `output`, as far as it fits, and returns its source. The batch keeps neither.
    pub(super) fn pop_datagram(&mut self, output: &mut ReadBuf<'_>) -> Option<SocketAddr> {
        let (index, start) = self.position;
        let message = self.messages[..self.message_count].get_mut(index)?;
        let end = message.len.min(start + message.stride);
        let datagram = &mut self.buffer[index * MAX_RECEIVED_LENGTH..][start..end];
        output.put_slice(&datagram[..datagram.len().min(output.remaining())]);
        datagram.fill(0);
        if end < message.len {
            self.position = (index, end);
            return Some(message.addr);
        }
        self.position = (index + 1, 0);
        Some(std::mem::replace(&mut message.addr, NO_ADDRESS))
    }
}

/// Consecutive datagrams to one destination. All but the last have `segment_length` bytes.
pub(super) struct SendBatch {
    /// [`NO_ADDRESS`] while the batch is empty.
    destination: SocketAddr,
    segment_length: usize,
    contents: Vec<u8>,
}

impl Default for SendBatch {
    fn default() -> Self {
        Self { destination: NO_ADDRESS, segment_length: 0, contents: Vec::new() }
    }
}

impl SendBatch {
    /// Appends `datagram`, after sending the batch if it cannot be part of it.
    pub(super) fn add_datagram(
        &mut self,
        datagram: &[u8],
        destination: SocketAddr,
        socket: &UdpSocket,
        state: &UdpSocketState,
    ) {
        let max_length = MAX_SENT_LENGTH.min(state.max_gso_segments() * self.segment_length);
        let can_append = !self.contents.is_empty()
&& self.destination == destination
            && (1..=self.segment_length).contains(&datagram.len())
            && self.contents.len().is_multiple_of(self.segment_length)
            && self.contents.len() + datagram.len() <= max_length
            // The receiving kernel may choose one socket for the whole batch, by its first byte.
            && datagram[0] % 2 == self.contents[0] % 2;
        if !can_append {
            self.send_datagrams(socket, state);
            (self.destination, self.segment_length) = (destination, datagram.len());
        }
        self.contents.extend_from_slice(datagram);
    }

    /// Sends the batch, or drops it.
    pub(super) fn send_datagrams(&mut self, socket: &UdpSocket, state: &UdpSocketState) {
        if self.destination == NO_ADDRESS {
            return;
        }
        let destination = std::mem::replace(&mut self.destination, NO_ADDRESS);
        let segment_size = Some(self.segment_length).filter(|&length| length < self.contents.len());
        let transmit = Transmit { destination, ecn: None, contents: &self.contents, segment_size, src_ip: None };
        let result = state.try_send(socket.into(), &transmit);
        if segment_size.is_some() && result.is_err_and(|error| error.kind() != io::ErrorKind::WouldBlock) {
            // A datagram that exceeds the MTU must not take the shorter one after it along.
            for contents in self.contents.chunks(self.segment_length) {
                state.try_send(socket.into(), &Transmit { contents, segment_size: None, ..transmit }).ok();
            }
        }
        self.contents.fill(0);
        self.contents.clear();
    }
}
