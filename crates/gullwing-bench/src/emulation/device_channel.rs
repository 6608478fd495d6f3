//! A device's UDP with the workload's network events. The device applies them in both directions.

use std::io;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, ready};

use gullwing_testnet::arrival_queue::ArrivalQueue;
use gullwing_transport::datagram::MAX_DATAGRAM_LENGTH;
use gullwing_transport::socket::DatagramChannel;
use tokio::io::ReadBuf;
use tokio::net::UdpSocket;
use tokio::sync::mpsc;
use tokio::time::Instant;
use tokio_util::sync::{CancellationToken, WaitForCancellationFutureOwned};

use super::datagrams::DEVICE_TRAILER;
use super::device_counters::{DatagramKind, DeviceCounters};
use super::path::Path;

/// Accepts each datagram with its arrival time and its socket.
pub(super) type OutboundQueue = mpsc::UnboundedSender<(Instant, Arc<UdpSocket>, Vec<u8>)>;

/// Starts the task that delays the outbound datagrams of a process. They arrive even if their channel is dropped.
pub(super) fn spawn_outbound_queue() -> OutboundQueue {
    let ((sender, mut receiver), mut queue): ((OutboundQueue, _), _) =
        (mpsc::unbounded_channel(), ArrivalQueue::default());
    tokio::spawn(std::future::poll_fn(move |context| {
        while let Poll::Ready(Some((arrival, socket, datagram))) = receiver.poll_recv(context) {
            queue.insert_item(arrival, (socket, datagram));
        }
        while let Poll::Ready((socket, datagram)) = queue.poll_arrival(context) {
            // The first attempt may only report the ICMP error of an earlier datagram.
            let send = || rustix::io::write(&socket, &datagram);
            let _ = send().or_else(|_| send());
        }
        if queue.is_empty() && receiver.is_closed() && receiver.is_empty() { Poll::Ready(()) } else { Poll::Pending }
    }));
    sender
}

/// The network between a device's session and its socket.
pub(super) struct DeviceChannel {
    pub socket: Arc<UdpSocket>,
    pub outbound: Path,
    pub outbound_queue: OutboundQueue,
    pub inbound: Path,
    pub inbound_queue: ArrivalQueue<Vec<u8>>,
    /// Whether the relay's socket expects [`DEVICE_TRAILER`].
    pub has_trailer: bool,
    pub connectivity: CancellationToken,
    /// Completes when `connectivity` is cancelled.
    pub disconnection: Pin<Box<WaitForCancellationFutureOwned>>,
    pub byte_count: Arc<AtomicU64>,
    pub counters: Arc<DeviceCounters>,
    pub has_sent: bool,
}

impl DatagramChannel for DeviceChannel {
    fn send(&mut self, datagram: &[u8]) -> io::Result<()> {
        if self.connectivity.is_cancelled() {
            return Err(io::ErrorKind::NetworkUnreachable.into());
        }
        self.byte_count.fetch_add(datagram.len() as u64, Ordering::Relaxed);
        self.counters.count_datagram(DatagramKind::Sent);
        if !std::mem::replace(&mut self.has_sent, true) {
            self.counters.count_datagram(DatagramKind::First);
        }
        if let Some(arrival) = self.outbound.draw_datagram_arrival(Instant::now(), datagram.len()) {
            let trailer: &[u8] = if self.has_trailer { &DEVICE_TRAILER } else { &[] };
            let _ = self.outbound_queue.send((arrival, Arc::clone(&self.socket), [datagram, trailer].concat()));
        }
        Ok(())
    }

    /// Discards socket errors, because a relay that is down must be silent.
    fn poll_receive(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Vec<u8>>> {
        if self.disconnection.as_mut().poll(context).is_ready() {
            return Poll::Ready(Err(io::ErrorKind::NetworkUnreachable.into()));
        }
        let mut storage = [MaybeUninit::uninit(); MAX_DATAGRAM_LENGTH];
        let mut buffer = ReadBuf::uninit(&mut storage);
        while let Poll::Ready(result) = self.socket.poll_recv(context, &mut buffer) {
            if result.is_ok()
                && let Some(arrival) = self.inbound.draw_datagram_arrival(Instant::now(), buffer.filled().len())
            {
                self.inbound_queue.insert_item(arrival, buffer.filled().to_vec());
            }
            buffer.clear();
        }
        let datagram = ready!(self.inbound_queue.poll_arrival(context));
        self.byte_count.fetch_add(datagram.len() as u64, Ordering::Relaxed);
        self.counters.count_datagram(DatagramKind::Received);
        Poll::Ready(Ok(datagram))
    }
}
