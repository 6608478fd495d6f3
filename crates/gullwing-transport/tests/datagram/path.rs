//! A guard that echoes its clients' frames, behind a path whose datagrams a filter can delay, drop and change.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use async_trait::async_trait;
use futures::future::BoxFuture;
use gullwing_protocol::signature::SigningKey;
use gullwing_transport::datagram::{ClientEvent, DatagramEndpoint, Ticket};
use gullwing_transport::link::{DatagramLink, Greeting, Network as _, SessionOptions};
use gullwing_transport::onion::build_descriptor;
use gullwing_transport::socket::{DatagramChannel, DatagramSocket, Sockets};
use gullwing_transport::tls::TlsNetwork;
use parking_lot::Mutex;
use tokio::io::ReadBuf;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout_at};

pub const ROUND_TRIP_TIME: Duration = Duration::from_millis(150);
pub const ONE_WAY_DELAY: Duration = Duration::from_millis(75);
pub const OPTIONS: SessionOptions = SessionOptions { hello_timeout: Duration::from_millis(225), is_redundant: false };
/// A frame that makes the guard close the session.
pub const CLOSE_REQUEST: &[u8] = b"close";
/// The start of a frame that makes the guard send frames of 1,000 bytes. Their count follows as a `u16`.
pub const DOWNLOAD_REQUEST: &[u8] = b"download";

type Datagram = (Vec<u8>, SocketAddr);
/// Returns the copies of a datagram that arrive, each with its delay.
pub type Filter = Box<dyn FnMut(&[u8]) -> Vec<(Duration, Vec<u8>)> + Send>;

pub struct PathState {
    pub filter: Filter,
    /// The address of the newest client, as the guard sees it. Datagrams to any other are dropped.
    pub client_address: SocketAddr,
    pub client_datagrams: Vec<Vec<u8>>,
    pub guard_datagrams: BTreeMap<SocketAddr, Vec<Vec<u8>>>,
    to_client: mpsc::UnboundedSender<Datagram>,
    to_guard: mpsc::UnboundedSender<Datagram>,
}

#[derive(Clone)]
pub struct Path(pub Arc<Mutex<PathState>>);

impl Path {
    /// Returns the path, and the guard's task.
    pub async fn start(greeting: Greeting) -> (Self, JoinSet<()>) {
        let path = Self(Arc::new(Mutex::new(PathState {
            filter: Box::new(|datagram| vec![(ONE_WAY_DELAY, datagram.to_vec())]),
            client_address: SocketAddr::from(([192, 0, 2, 1], 1)),
            client_datagrams: Vec::new(),
            guard_datagrams: BTreeMap::new(),
            to_client: mpsc::unbounded_channel().0,
            to_guard: mpsc::unbounded_channel().0,
        })));
        (path.clone(), path.start_guard(greeting).await)
    }

    /// Starts a guard without sessions, which replaces the previous one.
    pub async fn start_guard(&self, greeting: Greeting) -> JoinSet<()> {
        let network = TlsNetwork::for_node(Arc::new(self.clone()), &build_guard_key());
        let mut endpoint = network.bind_datagrams("").await.unwrap().unwrap();
        endpoint.accept_clients(greeting);
        JoinSet::from_iter([echo_frames(endpoint)])
    }

    pub async fn connect_client(&self) -> io::Result<DatagramLink> {
        self.connect_with(OPTIONS, None).await
    }

    pub async fn connect_with(&self, options: SessionOptions, ticket: Option<Ticket>) -> io::Result<DatagramLink> {
        self.connect_to_identity(&build_guard_key(), options, ticket).await
    }

    pub async fn connect_to_identity(
        &self,
        guard: &SigningKey,
        options: SessionOptions,
        ticket: Option<Ticket>,
    ) -> io::Result<DatagramLink> {
        TlsNetwork::for_client(Arc::new(self.clone()))
            .connect_datagrams(&build_descriptor(guard, ""), options, ticket)
            .await
    }

    /// Returns and forgets the datagrams that were sent: the client's, then the guard's.
    pub fn take_datagrams(&self) -> [Vec<Vec<u8>>; 2] {
        let mut state = self.0.lock();
        [
            std::mem::take(&mut state.client_datagrams),
            std::mem::take(&mut state.guard_datagrams).into_values().flatten().collect(),
        ]
    }

    /// Delivers `datagram` to the guard at once.
    pub fn send_from(&self, source: SocketAddr, datagram: Vec<u8>) {
        self.0.lock().to_guard.send((datagram, source)).unwrap();
    }
}

fn build_guard_key() -> SigningKey {
    SigningKey::from_seed(&[1; 32])
}

async fn echo_frames(mut endpoint: DatagramEndpoint) {
    loop {
        let deadline = endpoint.get_deadline().unwrap_or(Instant::now() + Duration::from_secs(3));
        let receive_batch = std::future::poll_fn(|context| {
            let results = std::iter::repeat_with(|| endpoint.poll_receive(context, |_, _| false, |_, _, _| {}));
            results.take_while(Poll::is_ready).last().unwrap_or(Poll::Pending)
        });
        let _ = timeout_at(deadline, receive_batch).await;
        for (id, event) in endpoint.drain_client_events().collect::<Vec<_>>() {
            let ClientEvent::Received(frame) = event else { continue };
            if let Some(count) = frame.strip_prefix(DOWNLOAD_REQUEST) {
                let count = u16::from_le_bytes(count.try_into().unwrap());
                (0..count).for_each(|_| _ = endpoint.try_send_to_client(id, &[1; 1000]));
            } else if frame == CLOSE_REQUEST {
                endpoint.close_client(id);
            } else {
                endpoint.try_send_to_client(id, &frame);
            }
        }
        endpoint.handle_tick(Instant::now());
        endpoint.flush(Instant::now());
    }
}

impl PathState {
    fn transmit_datagram(&mut self, datagram: &[u8], queue: &mpsc::UnboundedSender<Datagram>) {
        for (delay, copy) in (self.filter)(datagram) {
            let (queue, source, arrival) = (queue.clone(), self.client_address, sleep(delay));
            tokio::spawn(async move {
                arrival.await;
                queue.send((copy, source))
            });
        }
    }
}

struct PathEnd(Path, mpsc::UnboundedReceiver<Datagram>);

impl DatagramChannel for PathEnd {
    fn send(&mut self, datagram: &[u8]) -> io::Result<()> {
        let mut state = self.0.0.lock();
        state.client_datagrams.push(datagram.to_vec());
        let queue = state.to_guard.clone();
        state.transmit_datagram(datagram, &queue);
        Ok(())
    }

    fn poll_receive(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Vec<u8>>> {
        Poll::Ready(Ok(ready!(self.1.poll_recv(context)).ok_or(io::ErrorKind::BrokenPipe)?.0))
    }
}

impl DatagramSocket for PathEnd {
    fn resolve_address(&self, _: &str) -> BoxFuture<'static, io::Result<SocketAddr>> {
        Box::pin(std::future::pending())
    }

    fn send_to(&mut self, datagram: &[u8], address: SocketAddr) {
        let mut state = self.0.0.lock();
        state.guard_datagrams.entry(address).or_default().push(datagram.to_vec());
        if address == state.client_address {
            let queue = state.to_client.clone();
            state.transmit_datagram(datagram, &queue);
        }
    }

    fn poll_receive(&mut self, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<SocketAddr>> {
        let Some((datagram, source)) = ready!(self.1.poll_recv(context)) else { return Poll::Pending };
        buffer.put_slice(&datagram);
        Poll::Ready(Ok(source))
    }
}

#[async_trait]
impl Sockets for Path {
    async fn bind_datagrams(&self, _: &str) -> io::Result<Option<Box<dyn DatagramSocket>>> {
        let queue;
        (self.0.lock().to_guard, queue) = mpsc::unbounded_channel();
        Ok(Some(Box::new(PathEnd(self.clone(), queue))))
    }

    async fn connect_datagrams(&self, _: &str) -> io::Result<Box<dyn DatagramChannel>> {
        let queue;
        (self.0.lock().to_client, queue) = mpsc::unbounded_channel();
        Ok(Box::new(PathEnd(self.clone(), queue)))
    }
}
