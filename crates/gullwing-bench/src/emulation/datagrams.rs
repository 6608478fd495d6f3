//! A relay's UDP with the workload's network events. Between relays, the sender draws each datagram's loss and delay,
//! and its delay line holds the datagram for that time.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use gullwing_testnet::arrival_queue::ArrivalQueue;
use gullwing_transport::datagram::{MAX_DATAGRAM_LENGTH, count_circuits};
use gullwing_transport::socket::DatagramSocket;
use tokio::io::ReadBuf;
use tokio::time::Instant;

use super::delay_line::append_route;
use super::path::{LocalEndpoint, Path};
use crate::timeline::Endpoint;

/// Ends a datagram from a device, which emulates both directions itself.
pub(super) const DEVICE_TRAILER: [u8; 4] = u32::MAX.to_le_bytes();

/// Ends a datagram that stands for one that a larger network would have needed. Its receiver discards it.
const FILLER_TRAILER: [u8; 4] = (u32::MAX - 1).to_le_bytes();

/// Ends each datagram with the sender's port and relay index, from which the receiver knows its response's path.
pub(super) struct EmulatedDatagramSocket {
    socket: Box<dyn DatagramSocket>,
    local: Arc<LocalEndpoint>,
    relay_index: u32,
    port: u16,
    /// The addresses of relays. Any other is a device's.
    endpoints: Arc<parking_lot::Mutex<HashMap<SocketAddr, Endpoint>>>,
    /// The destination of the last datagram that went through the delay line.
    last_destination: Option<SocketAddr>,
    send_buffer: Vec<u8>,
    /// The datagrams for devices that wait in the queue of the uplink.
    in_flight: ArrivalQueue<(Vec<u8>, SocketAddr)>,
    downlink: Path,
    /// The received datagrams that wait in the queue of `downlink`.
    queued: ArrivalQueue<(Vec<u8>, SocketAddr)>,
}

impl EmulatedDatagramSocket {
    pub(super) fn new(socket: Box<dyn DatagramSocket>, local: Arc<LocalEndpoint>, relay_index: u32, port: u16) -> Self {
        let ([_, downlink], in_flight, queued) =
            (local.build_paths(None), ArrivalQueue::default(), ArrivalQueue::default());
        Self {
            socket,
            local,
            relay_index,
            port,
            endpoints: Arc::default(),
            last_destination: None,
            send_buffer: Vec::new(),
            in_flight,
            downlink,
            queued,
        }
    }

    fn send_with_trailer(&mut self, datagram: &[u8], trailer: [u8; 4], address: SocketAddr) {
        let (destination, now) = (self.endpoints.lock().get(&address).copied(), Instant::now());
        let [path, _] = self.local.build_paths(destination);
        let Some(arrival) = path.draw_datagram_arrival(now, datagram.len()) else { return };
        if destination.is_none() {
            if arrival <= now {
                self.socket.send_to(datagram, address);
            } else {
                self.in_flight.insert_item(arrival, (datagram.to_vec(), address));
            }
            return;
        }
        if self.local.emulator.plan.has_unshared_packets {
            self.socket.flush();
        }
        self.send_buffer.clear();
        for field in [datagram, &self.port.to_le_bytes(), &trailer] {
            self.send_buffer.extend_from_slice(field);
        }
        if arrival <= now {
            return self.socket.send_to(&self.send_buffer, address);
        }
        // Datagrams for different relays must not share a system call because they share the delay line.
        if self.last_destination.replace(address) != Some(address) {
            self.socket.flush();
        }
        append_route(&mut self.send_buffer, address, arrival - now);
        let delay_line = self.local.emulator.delay_line_address.get().expect("the agent assigns a delay line");
        self.socket.send_to(&self.send_buffer, *delay_line);
    }
}

impl DatagramSocket for EmulatedDatagramSocket {
    fn resolve_address(&self, address: &str) -> BoxFuture<'static, io::Result<SocketAddr>> {
        let (emulator, endpoints, address) =
            (Arc::clone(&self.local.emulator), Arc::clone(&self.endpoints), address.to_owned());
        Box::pin(async move {
            let server = emulator.servers_by_address.get(&address).ok_or(io::ErrorKind::HostUnreachable)?;
            let resolved = server.resolve_address(&address).await?;
            endpoints.lock().insert(resolved, server.endpoint);
            Ok(resolved)
        })
    }

    fn send_to(&mut self, datagram: &[u8], address: SocketAddr) {
        self.send_with_trailer(datagram, self.relay_index.to_le_bytes(), address);
    }

    /// With unshared packets, each further circuit in `frames` adds a filler with the length of a packet's overhead.
    /// Really splitting the packet would overflow the window of a session that stands for many.
    fn send_frames_to(&mut self, datagram: &[u8], frames: &[Bytes], address: SocketAddr) {
        self.send_to(datagram, address);
        if self.local.emulator.plan.has_unshared_packets {
            let overhead = &datagram[..datagram.len() - frames.iter().map(Bytes::len).sum::<usize>()];
            (1..count_circuits(frames)).for_each(|_| self.send_with_trailer(overhead, FILLER_TRAILER, address));
        }
    }

    fn poll_receive(&mut self, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<SocketAddr>> {
        while let Poll::Ready((datagram, address)) = self.in_flight.poll_arrival(context) {
            self.socket.send_to(&datagram, address);
        }
        let mut storage = [std::mem::MaybeUninit::uninit(); MAX_DATAGRAM_LENGTH + size_of::<u16>() + size_of::<u32>()];
        loop {
            if let Poll::Ready((datagram, source)) = self.queued.poll_arrival(context) {
                buffer.put_slice(&datagram);
                return Poll::Ready(Ok(source));
            }
            let mut extended = ReadBuf::uninit(&mut storage);
            let mut source = ready!(self.socket.poll_receive(context, &mut extended))?;
            let (mut datagram, &trailer) = extended.filled().split_last_chunk().ok_or(io::ErrorKind::InvalidData)?;
            if trailer == FILLER_TRAILER {
                continue;
            }
            if trailer != DEVICE_TRAILER {
                let (payload, &port) = datagram.split_last_chunk().ok_or(io::ErrorKind::InvalidData)?;
                datagram = payload;
                source.set_port(u16::from_le_bytes(port));
                self.endpoints.lock().insert(source, Endpoint::Relay(u32::from_le_bytes(trailer)));
            }
            let now = Instant::now();
            match self.downlink.draw_datagram_arrival(now, datagram.len()) {
                Some(arrival) if arrival <= now => {
                    buffer.put_slice(datagram);
                    return Poll::Ready(Ok(source));
                }
                Some(arrival) => _ = self.queued.insert_item(arrival, (datagram.to_vec(), source)),
                None => {}
            }
        }
    }

    fn flush(&mut self) {
        self.socket.flush();
    }

    fn get_receive_capacity(&self) -> usize {
        self.socket.get_receive_capacity()
    }

    fn set_deferral_interval(&mut self, interval: Option<Duration>) {
        self.socket.set_deferral_interval(interval);
    }
}
