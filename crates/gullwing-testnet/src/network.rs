//! An in-memory [`Network`] whose packets [`Tap`]s can observe, delay, drop, repeat and reorder.
//!
//! A connection takes two round trips, like TCP with TLS 1.3. A machine that is off is silent. Once it has
//! restarted, a packet for one of its old links resets that link. Datagram sessions are the production ones.

mod datagrams;
mod pipe;
mod session_frames;

use std::collections::BTreeMap;
use std::hash::{BuildHasher as _, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use async_trait::async_trait;
use bytes::Bytes;
use futures::StreamExt as _;
use futures::channel::mpsc;
use futures::stream::BoxStream;
use gullwing_protocol::directory::NodeDescriptor;
use gullwing_protocol::signature::{NodeId, SigningKey};
use gullwing_transport::datagram::DatagramEndpoint;
use gullwing_transport::datagram::Ticket;
use gullwing_transport::link::{DatagramLink, Greeting, Handshake, Link, LinkProtocol, Network, SessionOptions};
use gullwing_transport::tls::TlsNetwork;
use parking_lot::Mutex;
use rand::SeedableRng as _;
use rand::rngs::StdRng;
use tokio::time::{Instant, sleep, sleep_until};

pub use self::datagrams::DatagramSockets;

/// The first retransmission timeout of a handshake packet. It doubles, as in TCP.
const HANDSHAKE_RETRANSMISSION_DELAY: Duration = Duration::from_secs(1);

/// A simulated host. It stands for an IP address.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Machine {
    /// The host of a relay and of its replacements.
    Relay(u32),
    /// A device.
    Client(u32),
    /// The issuer.
    Issuer,
    /// The validator.
    Validator,
    /// The harness, when it reads the ledger or grants a bond.
    Observer,
}

impl Machine {
    /// Returns the `host:port` of the machine's server.
    pub fn get_address(self) -> String {
        format!("{self}.invalid:1")
    }
}

impl fmt::Display for Machine {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Relay(index) => write!(formatter, "relay-{index}"),
            Self::Client(index) => write!(formatter, "client-{index}"),
            Self::Issuer => formatter.write_str("issuer"),
            Self::Validator => formatter.write_str("validator"),
            Self::Observer => formatter.write_str("observer"),
        }
    }
}

/// One direction of a link.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Route {
    /// The link's serial number, common to both directions. Zero for datagrams and their sessions.
    pub link_id: u64,
    /// The link's protocol.
    pub protocol: LinkProtocol,
    /// The sending machine.
    pub source: Machine,
    /// The receiving machine.
    pub destination: Machine,
}

impl Route {
    fn for_datagrams(source: Machine, destination: Machine) -> Self {
        Self { link_id: 0, protocol: LinkProtocol::Cells, source, destination }
    }

    fn reverse(self) -> Self {
        Self { source: self.destination, destination: self.source, ..self }
    }
}

/// What travels on a [`Route`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Packet<'a> {
    /// One of the four flights that open a link. It is retransmitted if dropped.
    Handshake,
    /// A frame, as the link's two ends see it.
    Frame(&'a Bytes),
    /// The end or reset of a link.
    Close,
    /// A UDP packet. Its bytes are omitted, because the seed does not determine session keys.
    Datagram {
        /// The payload length in bytes.
        length: usize,
        /// The frames that it carries between two relays.
        frames: &'a [Bytes],
    },
    /// A frame that a client writes to its datagram session or reads from it. The network affects only the session's
    /// datagrams. A tap that acts as the guard can delay or drop a frame for the client.
    SessionFrame(&'a Bytes),
}

impl<'a> Packet<'a> {
    /// Returns the frames that the two ends see.
    pub fn list_frames(self) -> &'a [Bytes] {
        match self {
            Self::Frame(frame) | Self::SessionFrame(frame) => std::slice::from_ref(frame),
            Self::Datagram { frames, .. } => frames,
            Self::Handshake | Self::Close => &[],
        }
    }
}

impl fmt::Display for Packet<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Datagram { length, .. } => write!(formatter, "Datagram(length={length}) ")?,
            Self::SessionFrame(_) => formatter.write_str("Session")?,
            Self::Frame(_) => {}
            Self::Handshake | Self::Close => write!(formatter, "{self:?}")?,
        }
        let mut frames = self.list_frames().iter();
        frames.try_for_each(|frame| write!(formatter, "Frame(first_byte={:?}, length={})", frame.first(), frame.len()))
    }
}

/// How a packet is delivered.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Transit {
    /// The time until it arrives.
    pub delay: Duration,
    /// How many times it arrives. Zero drops it. A ledger link never repeats a frame, and fails after a loss.
    pub copy_count: u8,
    /// Whether later frames wait for it. Always so on a ledger link, and never for a datagram.
    pub is_ordered: bool,
}

/// An observer of every packet, called when the packet is sent.
pub trait Tap: Send + 'static {
    /// Observes `packet`, and may change `transit`, which earlier taps have set.
    fn inspect_packet(&mut self, route: Route, packet: Packet<'_>, transit: &mut Transit);
}

impl<F: FnMut(Route, Packet<'_>, &mut Transit) + Send + 'static> Tap for F {
    fn inspect_packet(&mut self, route: Route, packet: Packet<'_>, transit: &mut Transit) {
        self(route, packet, transit);
    }
}

#[derive(Clone)]
struct Listener {
    protocol: LinkProtocol,
    greeting: Option<Greeting>,
    links: mpsc::UnboundedSender<Link>,
}

#[derive(Default)]
struct Host {
    /// Distinguishes the links of the current run from those of earlier ones.
    boot_count: u32,
    is_running: bool,
    identity: Option<NodeId>,
    listener: Option<Listener>,
}

#[derive(Default)]
struct Hosts {
    by_machine: BTreeMap<Machine, Host>,
    by_address: BTreeMap<String, Machine>,
    link_count: u64,
    ports: Vec<datagrams::Port>,
    /// Indexes into `ports`.
    server_ports: BTreeMap<Machine, usize>,
    are_datagrams_disabled: bool,
    are_anonymous_links_enabled: bool,
}

/// The links between all machines of a world. Without a tap, packets arrive at once.
#[derive(Default)]
pub struct SimulatedNetwork {
    hosts: Mutex<Hosts>,
    taps: Mutex<Vec<Box<dyn Tap>>>,
}

impl SimulatedNetwork {
    /// Appends `tap`. Taps are called in the order in which they were added.
    pub fn add_tap(&self, tap: impl Tap) {
        self.taps.lock().push(Box::new(tap));
    }

    /// Gives the machines that start from now on only links.
    pub fn disable_datagrams(&self) {
        self.hosts.lock().are_datagrams_disabled = true;
    }

    /// Lets servers dial without their identity from now on, which they need to ask relays for the directory.
    pub fn enable_anonymous_links(&self) {
        self.hosts.lock().are_anonymous_links_enabled = true;
    }

    /// Turns `machine` on, and returns its access to the network. A server proves the identity of `key`.
    pub fn start_machine(self: &Arc<Self>, machine: Machine, key: Option<&SigningKey>) -> Arc<dyn Network> {
        let identity = key.map(|key| NodeId(key.public_key()));
        let mut hosts = self.hosts.lock();
        hosts.by_address.insert(machine.get_address(), machine);
        let host = hosts.by_machine.entry(machine).or_default();
        *host = Host { boot_count: host.boot_count + 1, is_running: true, identity, listener: None };
        let (boot_count, has_datagrams) = (host.boot_count, !hosts.are_datagrams_disabled);
        drop(hosts);
        let sessions = has_datagrams.then(|| {
            let sockets = Arc::new(DatagramSockets::new(self, machine));
            Arc::new(match key {
                Some(key) => TlsNetwork::for_node(sockets, key),
                None => TlsNetwork::for_client(sockets),
            })
        });
        Arc::new(Interface { network: Arc::clone(self), machine, identity, boot_count, sessions })
    }

    /// Turns `machine` off. Its peers are not told.
    pub fn stop_machine(&self, machine: Machine) {
        self.access_host(machine, |host| host.is_running = false);
    }

    fn access_host<T>(&self, machine: Machine, access: impl FnOnce(&mut Host) -> T) -> T {
        access(self.hosts.lock().by_machine.entry(machine).or_default())
    }

    /// Returns `None` if `machine` is off.
    fn get_boot_count(&self, machine: Machine) -> Option<u32> {
        self.access_host(machine, |host| host.is_running.then_some(host.boot_count))
    }

    fn plan_transit(&self, route: Route, packet: Packet<'_>) -> Transit {
        let mut transit = Transit { delay: Duration::ZERO, copy_count: 1, is_ordered: true };
        self.taps.lock().iter_mut().for_each(|tap| tap.inspect_packet(route, packet, &mut transit));
        transit
    }

    /// Waits for one round trip of handshake packets.
    async fn exchange_handshakes(&self, route: Route) {
        for route in [route, route.reverse()] {
            sleep_until(self.send_handshake(route).await).await;
        }
    }

    /// Retransmits a handshake packet until it is not dropped, and returns its time of arrival.
    async fn send_handshake(&self, route: Route) -> Instant {
        let mut retransmission_delay = HANDSHAKE_RETRANSMISSION_DELAY;
        loop {
            let transit = self.plan_transit(route, Packet::Handshake);
            if transit.copy_count > 0 && self.get_boot_count(route.destination).is_some() {
                return Instant::now() + transit.delay;
            }
            sleep(retransmission_delay).await;
            retransmission_delay *= 2;
        }
    }
}

/// One run of one machine.
#[derive(Clone)]
struct Interface {
    network: Arc<SimulatedNetwork>,
    machine: Machine,
    identity: Option<NodeId>,
    boot_count: u32,
    /// The source of datagram sessions.
    sessions: Option<Arc<TlsNetwork>>,
}

impl Interface {
    async fn open_link(self, route: Route, peer: NodeId) -> io::Result<Link> {
        self.network.exchange_handshakes(route).await;
        let find_listener = |host: &mut Host| {
            let listener = host.listener.clone()?;
            ((listener.protocol, host.identity) == (route.protocol, Some(peer))).then_some((listener, host.boot_count))
        };
        let (listener, peer_boot_count) =
            self.network.access_host(route.destination, find_listener).ok_or(io::ErrorKind::ConnectionRefused)?;
        let greeting = listener.greeting.filter(|_| self.identity.is_none());
        let greeting = greeting.map(|build_greeting| build_greeting()).transpose()?;
        let [local, remote] = pipe::create_links(&self.network, route, [self.boot_count, peer_boot_count]);
        listener
            .links
            .unbounded_send(Link { peer: self.identity, ..remote })
            .map_err(|_| io::ErrorKind::ConnectionRefused)?;
        Ok(Link {
            peer: Some(peer),
            sink: local.sink,
            stream: futures::stream::iter(greeting.map(Ok)).chain(local.stream).boxed(),
        })
    }
}

#[async_trait]
impl Network for Interface {
    async fn dial(&self, peer: NodeId, address: &str, protocol: LinkProtocol) -> io::Result<Handshake> {
        let network = &self.network;
        let route = {
            let mut hosts = network.hosts.lock();
            let destination = *hosts.by_address.get(address).ok_or(io::ErrorKind::HostUnreachable)?;
            hosts.link_count += 1;
            Route { link_id: hosts.link_count, protocol, source: self.machine, destination }
        };
        network.exchange_handshakes(route).await;
        Ok(Box::pin(self.clone().open_link(route, peer)))
    }

    async fn connect_datagrams(
        &self,
        peer: &NodeDescriptor,
        options: SessionOptions,
        ticket: Option<Ticket>,
    ) -> io::Result<DatagramLink> {
        let sessions = self.sessions.as_ref().ok_or(io::ErrorKind::Unsupported)?;
        let session = sessions.connect_datagrams(peer, options, ticket).await?;
        let route = Route::for_datagrams(self.machine, self.network.hosts.lock().by_address[&peer.address]);
        Ok(DatagramLink { link: session_frames::tap_link(&self.network, route, session.link), ..session })
    }

    fn without_identity(&self) -> Option<Arc<dyn Network>> {
        let is_enabled = self.network.hosts.lock().are_anonymous_links_enabled;
        is_enabled.then(|| Arc::new(Self { identity: None, sessions: None, ..self.clone() }) as _)
    }

    async fn listen(
        &self,
        _address: &str,
        protocol: LinkProtocol,
        greeting: Option<Greeting>,
    ) -> io::Result<BoxStream<'static, Link>> {
        let (sender, receiver) = mpsc::unbounded();
        self.network
            .access_host(self.machine, |host| host.listener = Some(Listener { protocol, greeting, links: sender }));
        Ok(receiver.boxed())
    }

    async fn bind_datagrams(&self, address: &str) -> io::Result<Option<DatagramEndpoint>> {
        let Some(sessions) = &self.sessions else { return Ok(None) };
        let seed = BuildHasherDefault::<DefaultHasher>::new().hash_one((self.identity, self.boot_count));
        Ok(sessions.bind_datagrams(address).await?.map(|endpoint| endpoint.with_rng(StdRng::seed_from_u64(seed))))
    }
}
