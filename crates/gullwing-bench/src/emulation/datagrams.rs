//! A relay's UDP with the workload's delays and partitions. Between relays, the sender applies them.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::future::BoxFuture;
use gullwing_transport::datagram::MAX_DATAGRAM_LENGTH;
use gullwing_transport::socket::DatagramSocket;
use tokio::io::ReadBuf;
use tokio::time::Instant;

use super::Emulator;
use super::sockets::Path;
use crate::arrival_queue::ArrivalQueue;
use crate::timeline::Endpoint;

/// Ends a datagram from a device, which emulates both directions itself.
pub(super) const DEVICE_TRAILER: [u8; 4] = u32::MAX.to_le_bytes();

/// Ends each datagram with the sender's relay index, from which the receiver knows the path of its answer.
pub(super) struct EmulatedDatagramSocket {
    socket: Box<dyn DatagramSocket>,
    emulator: Arc<Emulator>,
    relay_index: u32,
    /// The addresses of relays. Any other is a device's.
    endpoints: Arc<parking_lot::Mutex<HashMap<SocketAddr, Endpoint>>>,
    in_flight: ArrivalQueue<(Vec<u8>, SocketAddr)>,
}

impl EmulatedDatagramSocket {
    pub(super) fn new(socket: Box<dyn DatagramSocket>, emulator: Arc<Emulator>, relay_index: u32) -> Self {
        Self { socket, emulator, relay_index, endpoints: Arc::default(), in_flight: ArrivalQueue::default() }
    }
}

impl DatagramSocket for EmulatedDatagramSocket {
    fn resolve_address(&self, address: &str) -> BoxFuture<'static, io::Result<SocketAddr>> {
        let (emulator, endpoints, address) =
            (Arc::clone(&self.emulator), Arc::clone(&self.endpoints), address.to_owned());
        Box::pin(async move {
            let server = emulator.servers_by_address.get(&address).ok_or(io::ErrorKind::HostUnreachable)?;
            let resolved = server.resolve_address(&address).await?;
            endpoints.lock().insert(resolved, server.endpoint);
            Ok(resolved)
        })
    }

    fn send_to(&mut self, datagram: &[u8], address: SocketAddr) {
        let Some(&destination) = self.endpoints.lock().get(&address) else {
            return self.socket.send_to(datagram, address);
        };
        let path = Path::new(&self.emulator, Endpoint::Relay(self.relay_index), destination);
        if let Some(arrival) = path.draw_arrival(Instant::now()) {
            self.in_flight.insert_item(arrival, ([datagram, &self.relay_index.to_le_bytes()].concat(), address));
        }
    }

    fn poll_receive(&mut self, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<SocketAddr>> {
        while let Poll::Ready((datagram, address)) = self.in_flight.poll_arrival(context) {
            self.socket.send_to(&datagram, address);
        }
        let mut storage = [std::mem::MaybeUninit::uninit(); size_of::<u32>() + MAX_DATAGRAM_LENGTH];
        let mut extended = ReadBuf::uninit(&mut storage);
        let source = ready!(self.socket.poll_receive(context, &mut extended))?;
        let (datagram, &trailer) = extended.filled().split_last_chunk().ok_or(io::ErrorKind::InvalidData)?;
        if trailer != DEVICE_TRAILER {
            self.endpoints.lock().insert(source, Endpoint::Relay(u32::from_le_bytes(trailer)));
        }
        buffer.put_slice(datagram);
        Poll::Ready(Ok(source))
    }

    fn set_deferral_interval(&mut self, interval: Option<Duration>) {
        self.socket.set_deferral_interval(interval);
    }
}
