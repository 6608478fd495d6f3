//! Divides a guard's one socket into a [`DatagramChannel`] for each client session.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use futures::StreamExt as _;
use futures::channel::mpsc;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::datagram::SharedSocket;
use crate::datagram::packet::SessionId;
use crate::socket::DatagramChannel;

/// The datagrams that wait for their sessions, about 5 MB. Further ones are dropped.
const MAX_QUEUED_COUNT: usize = 4096;

/// A NAT may change a client's port. Only a handshake validates an IP address, so a session never moves to another.
pub(super) type SessionKey = (IpAddr, SessionId);

type QueuedDatagram = (Vec<u8>, SocketAddr, OwnedSemaphorePermit);

pub(super) struct ChannelTable {
    pub socket: SharedSocket,
    queues: Mutex<HashMap<SessionKey, mpsc::UnboundedSender<QueuedDatagram>>>,
    queue_budget: Arc<Semaphore>,
}

impl ChannelTable {
    pub(super) fn new(socket: SharedSocket) -> Arc<Self> {
        Arc::new(Self { socket, queues: Mutex::default(), queue_budget: Arc::new(Semaphore::new(MAX_QUEUED_COUNT)) })
    }

    pub(super) fn contains(&self, key: &SessionKey) -> bool {
        self.queues.lock().contains_key(key)
    }

    /// Returns the channel of session `id`, which is in the table until it is dropped.
    pub(super) fn open_channel(self: &Arc<Self>, id: SessionId, address: SocketAddr) -> Box<dyn DatagramChannel> {
        let (sender, queue) = mpsc::unbounded();
        self.queues.lock().insert((address.ip(), id), sender);
        Box::new(GuardChannel { table: Arc::clone(self), id, address, last_source: address, queue })
    }

    /// Queues `datagram` for session `id`, and returns whether that exists.
    pub(super) fn route_datagram(&self, id: SessionId, datagram: &[u8], source: SocketAddr) -> bool {
        let queues = self.queues.lock();
        let Some(queue) = queues.get(&(source.ip(), id)) else { return false };
        if let Ok(permit) = Arc::clone(&self.queue_budget).try_acquire_owned() {
            // The receiver outlives its entry in the table.
            let _ = queue.unbounded_send((datagram.to_vec(), source, permit));
        }
        true
    }
}

struct GuardChannel {
    table: Arc<ChannelTable>,
    id: SessionId,
    address: SocketAddr,
    last_source: SocketAddr,
    queue: mpsc::UnboundedReceiver<QueuedDatagram>,
}

impl DatagramChannel for GuardChannel {
    fn send(&mut self, datagram: &[u8]) -> io::Result<()> {
        self.table.socket.lock().send_to(datagram, self.address);
        Ok(())
    }

    fn poll_receive(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Vec<u8>>> {
        let (datagram, source, _) = ready!(self.queue.poll_next_unpin(context)).ok_or(io::ErrorKind::BrokenPipe)?;
        self.last_source = source;
        Poll::Ready(Ok(datagram))
    }

    fn confirm_source(&mut self) {
        self.address = self.last_source;
    }
}

impl Drop for GuardChannel {
    fn drop(&mut self) {
        self.table.queues.lock().remove(&(self.address.ip(), self.id));
    }
}
