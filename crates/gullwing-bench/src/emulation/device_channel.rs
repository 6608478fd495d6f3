//! A device's UDP with the workload's network events. The device applies them in both directions.

use std::io;
use std::mem::MaybeUninit;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll};

use gullwing_testnet::arrival_queue::ArrivalQueue;
use gullwing_transport::datagram::MAX_DATAGRAM_LENGTH;
use gullwing_transport::socket::DatagramChannel;
use tokio::io::ReadBuf;
use tokio::net::UdpSocket;
use tokio::sync::mpsc;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::datagrams::DEVICE_TRAILER;
use super::path::Path;

/// The network between a device's channel and its socket.
pub(super) struct ChannelForwarder {
    pub socket: UdpSocket,
    pub outbound: Path,
    pub inbound: Path,
    /// Whether the relay's socket expects [`DEVICE_TRAILER`].
    pub has_trailer: bool,
    pub connectivity: CancellationToken,
    pub byte_count: Arc<AtomicU64>,
}

impl ChannelForwarder {
    pub(super) fn open_channel(self) -> Box<dyn DatagramChannel> {
        let ((outgoing, sent), (received, incoming)) = (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        let connectivity = self.connectivity.clone();
        tokio::spawn(self.forward_datagrams(sent, received));
        Box::new(DeviceChannel { outgoing, incoming, connectivity })
    }

    /// Runs until the channel is dropped or disconnected, and everything that it sent has arrived.
    async fn forward_datagrams(
        self,
        mut sent: mpsc::UnboundedReceiver<(Instant, Vec<u8>)>,
        received: mpsc::UnboundedSender<Vec<u8>>,
    ) {
        let (mut outbound, mut inbound) = (ArrivalQueue::default(), ArrivalQueue::default());
        let (mut disconnection, mut received) = (pin!(self.connectivity.cancelled()), Some(received));
        std::future::poll_fn(|context| {
            if received.is_some() && disconnection.as_mut().poll(context).is_ready() {
                sent.close();
            }
            while received.is_some()
                && let Poll::Ready(item) = sent.poll_recv(context)
            {
                match item {
                    Some((sent_at, datagram)) => self.schedule_outbound(sent_at, datagram, &mut outbound),
                    None => received = None,
                }
            }
            while let Poll::Ready(datagram) = outbound.poll_arrival(context) {
                self.transmit_datagram(&datagram);
            }
            match &received {
                Some(received) => self.poll_inbound(context, &mut inbound, received),
                None if outbound.is_empty() => return Poll::Ready(()),
                None => {}
            }
            Poll::Pending
        })
        .await;
    }

    fn schedule_outbound(&self, sent_at: Instant, mut datagram: Vec<u8>, queue: &mut ArrivalQueue<Vec<u8>>) {
        self.byte_count.fetch_add(datagram.len() as u64, Ordering::Relaxed);
        if let Some(arrival) = self.outbound.draw_datagram_arrival(sent_at, datagram.len()) {
            if self.has_trailer {
                datagram.extend(DEVICE_TRAILER);
            }
            queue.insert_item(arrival, datagram);
        }
    }

    /// The first attempt may only report the ICMP error of an earlier datagram.
    fn transmit_datagram(&self, datagram: &[u8]) {
        let send = || rustix::io::write(&self.socket, datagram);
        let _ = send().or_else(|_| send());
    }

    /// Discards socket errors, because a relay that is down must be silent.
    fn poll_inbound(
        &self,
        context: &mut Context<'_>,
        queue: &mut ArrivalQueue<Vec<u8>>,
        received: &mpsc::UnboundedSender<Vec<u8>>,
    ) {
        let mut storage = [MaybeUninit::uninit(); MAX_DATAGRAM_LENGTH];
        let mut buffer = ReadBuf::uninit(&mut storage);
        while let Poll::Ready(result) = self.socket.poll_recv(context, &mut buffer) {
            if result.is_ok()
                && let Some(arrival) = self.inbound.draw_datagram_arrival(Instant::now(), buffer.filled().len())
            {
                queue.insert_item(arrival, buffer.filled().to_vec());
            }
            buffer.clear();
        }
        while let Poll::Ready(datagram) = queue.poll_arrival(context) {
            self.byte_count.fetch_add(datagram.len() as u64, Ordering::Relaxed);
            let _ = received.send(datagram);
        }
    }
}

struct DeviceChannel {
    outgoing: mpsc::UnboundedSender<(Instant, Vec<u8>)>,
    incoming: mpsc::UnboundedReceiver<Vec<u8>>,
    connectivity: CancellationToken,
}

impl DatagramChannel for DeviceChannel {
    fn send(&mut self, datagram: &[u8]) -> io::Result<()> {
        let is_sent =
            !self.connectivity.is_cancelled() && self.outgoing.send((Instant::now(), datagram.to_vec())).is_ok();
        if is_sent { Ok(()) } else { Err(io::ErrorKind::NetworkUnreachable.into()) }
    }

    fn poll_receive(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Vec<u8>>> {
        self.incoming.poll_recv(context).map(|datagram| datagram.ok_or(io::ErrorKind::NetworkUnreachable.into()))
    }
}
