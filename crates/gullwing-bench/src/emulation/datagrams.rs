//! UDP with the workload's delays and partitions, which the sending relay applies.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::FutureExt as _;
use futures::future::BoxFuture;
use gullwing_transport::datagram::MAX_DATAGRAM_LENGTH;
use gullwing_transport::socket::DatagramSocket;
use tokio::io::ReadBuf;
use tokio::time::{Instant, Sleep};

use super::Emulator;
use super::sockets::Path;
use crate::timeline::Endpoint;

/// Ends each datagram with the sender's relay index, from which the receiver knows the path of its answer.
pub(super) struct EmulatedDatagramSocket {
    socket: Box<dyn DatagramSocket>,
    emulator: Arc<Emulator>,
    relay_index: u32,
    endpoints: Arc<parking_lot::Mutex<HashMap<SocketAddr, Endpoint>>>,
    /// In order of arrival time.
    in_flight: VecDeque<(Instant, Vec<u8>, SocketAddr)>,
    timer: Pin<Box<Sleep>>,
}

impl EmulatedDatagramSocket {
    pub(super) fn new(socket: Box<dyn DatagramSocket>, emulator: Arc<Emulator>, relay_index: u32) -> Self {
        let timer = Box::pin(tokio::time::sleep_until(Instant::now()));
        Self { socket, emulator, relay_index, endpoints: Arc::default(), in_flight: VecDeque::new(), timer }
    }

    fn deliver_due_datagrams(&mut self, context: &mut Context<'_>) {
        while let Some((arrival, datagram, address)) = self.in_flight.front() {
            if *arrival > Instant::now() {
                if self.timer.deadline() != *arrival {
                    self.timer.as_mut().reset(*arrival);
                }
                if self.timer.poll_unpin(context).is_pending() {
                    return;
                }
            }
            self.socket.send_to(datagram, *address);
            self.in_flight.pop_front();
        }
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
        let path = Path::new(&self.emulator, Endpoint::Relay(self.relay_index), self.endpoints.lock()[&address]);
        let now = Instant::now();
        if !path.is_partitioned(now) {
            let arrival = now + path.get_delay(now);
            let position = self.in_flight.partition_point(|(time, ..)| *time <= arrival);
            self.in_flight.insert(position, (arrival, [datagram, &self.relay_index.to_le_bytes()].concat(), address));
        }
    }

    fn poll_receive(&mut self, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<SocketAddr>> {
        self.deliver_due_datagrams(context);
        let mut storage = [std::mem::MaybeUninit::uninit(); size_of::<u32>() + MAX_DATAGRAM_LENGTH];
        let mut extended = ReadBuf::uninit(&mut storage);
        let source = ready!(self.socket.poll_receive(context, &mut extended))?;
        let (datagram, relay_index) = extended.filled().split_last_chunk().ok_or(io::ErrorKind::InvalidData)?;
        self.endpoints.lock().insert(source, Endpoint::Relay(u32::from_le_bytes(*relay_index)));
        buffer.put_slice(datagram);
        Poll::Ready(Ok(source))
    }

    fn set_deferral_interval(&mut self, interval: Option<Duration>) {
        self.socket.set_deferral_interval(interval);
    }
}
