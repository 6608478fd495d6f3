//! A client whose traffic is counted, and whose network can fail.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{SinkExt as _, StreamExt as _};
use gullwing_client::store::MemoryStore;
use gullwing_client::{Client, DirectoryCache, Environment, RoutingOptions};
use gullwing_protocol::directory::NodeDescriptor;
use gullwing_protocol::signature::NodeId;
use gullwing_testnet::network::{Machine, Packet, Route, Transit};
use gullwing_transport::cell::Cell;
use gullwing_transport::datagram::Ticket;
use gullwing_transport::link::{DatagramLink, Greeting, Handshake, Link, LinkProtocol, Network, SessionOptions};
use gullwing_transport::tls::TlsNetwork;
use rand::RngExt as _;
use serde::Serialize;
use tokio::sync::watch;

use super::BandwidthOptions;
use super::cells::CellBytes;
use super::fleet::Fleet;
use crate::plan::UdpAccess;

/// How a device's network fails.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Outage {
    /// Every packet is dropped.
    Silent,
    /// Connections are closed, and new ones fail at once.
    Refusing,
}

/// The traffic of one device, and the state of its network.
#[derive(Default)]
pub(super) struct DeviceMeter {
    byte_count: Arc<AtomicU64>,
    cell_bytes: Arc<CellBytes>,
    pub connection_count: AtomicU64,
    pub datagram_count: AtomicU64,
    /// The connections that started with a ticket.
    pub resumption_count: AtomicU64,
    /// Whether TCP dials get no response.
    pub is_tcp_blocked: AtomicBool,
    pub outage: watch::Sender<Option<Outage>>,
}

impl DeviceMeter {
    /// Returns and resets the byte counts.
    pub(super) fn take_bytes_by_kind(&self) -> BTreeMap<String, u64> {
        self.cell_bytes.take_counts(self.byte_count.swap(0, Ordering::Relaxed))
    }
}

/// Creates client `index`, whose traffic `meter` counts, lost datagrams included.
pub(super) fn create_client(
    fleet: &Arc<Fleet>,
    index: u32,
    options: &BandwidthOptions,
    meter: &Arc<DeviceMeter>,
) -> anyhow::Result<Client> {
    let (machine, tap_meter, mut rng) = (Machine::Client(index), Arc::clone(meter), fleet.fork_rng());
    let BandwidthOptions { device_udp, loss_percent, .. } = *options;
    let network = TlsNetwork::for_client(fleet.create_sockets(machine, Arc::clone(&meter.byte_count)));
    fleet.datagram_network.add_tap(move |route: Route, packet: Packet<'_>, transit: &mut Transit| {
        if let Packet::Datagram { length, .. } = packet
            && [route.source, route.destination].contains(&machine)
        {
            tap_meter.byte_count.fetch_add(length as u64, Ordering::Relaxed);
            tap_meter.datagram_count.fetch_add(1, Ordering::Relaxed);
            let is_blocked = device_udp == UdpAccess::Blocked || tap_meter.outage.borrow().is_some();
            transit.copy_count = (!is_blocked && !rng.random_ratio(loss_percent, 100)).into();
        }
    });
    let mut routing_options =
        RoutingOptions { uses_datagrams: device_udp != UdpAccess::Off, ..RoutingOptions::default() };
    routing_options.mean_cover_interval.take_if(|_| options.without_cover);
    Ok(Client::new(Environment {
        clock: fleet.clock.clone(),
        network: Arc::new(DeviceNetwork { fleet: Arc::clone(fleet), network, meter: Arc::clone(meter) }),
        store: Arc::new(MemoryStore::default()),
        rng: fleet.fork_rng(),
        directory_cache: DirectoryCache::new(Arc::clone(&fleet.genesis)),
        routing_options,
    })?)
}

/// Starts each guard that a client dials, and each middle that its cells name.
struct DeviceNetwork {
    fleet: Arc<Fleet>,
    network: TlsNetwork,
    meter: Arc<DeviceMeter>,
}

async fn start_middle(fleet: Arc<Fleet>, frame: Bytes) -> io::Result<Bytes> {
    if let Cell::ToGuard { middle, .. } = Cell::decode(&frame)? {
        fleet.start_relay(middle).await;
    }
    Ok(frame)
}

/// Returns `link`, counted by `meter` and subject to its outages.
fn decorate_link(fleet: Arc<Fleet>, meter: &DeviceMeter, link: Link) -> Link {
    let (link, outage) = (meter.cell_bytes.observe_link(link), meter.outage.subscribe());
    let mut changes = outage.clone();
    let refusal = async move { drop(changes.wait_for(|outage| *outage == Some(Outage::Refusing)).await) };
    let sink = link.sink.with(move |frame| start_middle(Arc::clone(&fleet), frame));
    let sink = sink.with_flat_map(move |frame| stream::iter(outage.borrow().is_none().then_some(Ok(frame))));
    Link { sink: Box::pin(sink), stream: Box::pin(link.stream.take_until(refusal)), ..link }
}

impl DeviceNetwork {
    /// With a ticket, a link opens although its packets are dropped.
    async fn start_guard(&self, peer: NodeId, has_ticket: bool) -> io::Result<()> {
        self.meter.connection_count.fetch_add(1, Ordering::Relaxed);
        let outage = *self.meter.outage.borrow();
        tracing::debug!(%peer, has_ticket, ?outage, "a client dials");
        match outage {
            Some(Outage::Silent) if !has_ticket => std::future::pending().await,
            Some(Outage::Refusing) => return Err(io::ErrorKind::NetworkUnreachable.into()),
            _ => {}
        }
        let guard = self.fleet.get_directory().find_relay(&peer).ok_or(io::ErrorKind::HostUnreachable)?.index;
        self.fleet.guards.lock().insert(guard);
        self.fleet.start_relay(guard).await;
        Ok(())
    }
}

#[async_trait]
impl Network for DeviceNetwork {
    async fn dial(&self, peer: NodeId, address: &str, protocol: LinkProtocol) -> io::Result<Handshake> {
        self.start_guard(peer, false).await?;
        if self.meter.is_tcp_blocked.load(Ordering::Relaxed) {
            return std::future::pending().await;
        }
        let (handshake, fleet) = (self.network.dial(peer, address, protocol).await?, Arc::clone(&self.fleet));
        let meter = Arc::clone(&self.meter);
        Ok(Box::pin(async move { Ok(decorate_link(fleet, &meter, handshake.await?)) }))
    }

    async fn connect_datagrams(
        &self,
        peer: &NodeDescriptor,
        options: SessionOptions,
        ticket: Option<Ticket>,
    ) -> io::Result<DatagramLink> {
        self.meter.resumption_count.fetch_add(ticket.is_some().into(), Ordering::Relaxed);
        self.start_guard(peer.id, ticket.is_some()).await?;
        let session = self.network.connect_datagrams(peer, options, ticket).await?;
        let link = decorate_link(Arc::clone(&self.fleet), &self.meter, session.link);
        Ok(DatagramLink { link, ..session })
    }

    async fn listen(
        &self,
        address: &str,
        protocol: LinkProtocol,
        greeting: Option<Greeting>,
    ) -> io::Result<BoxStream<'static, Link>> {
        self.network.listen(address, protocol, greeting).await
    }
}
