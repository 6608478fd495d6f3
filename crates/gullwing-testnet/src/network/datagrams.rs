//! In-memory UDP, on which the production session code runs with its real handshakes and encryption.

use std::io;
use std::net::{Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use gullwing_transport::socket::{DatagramChannel, DatagramSocket, Sockets};
use parking_lot::Mutex;
use tokio::io::ReadBuf;
use tokio::time::Instant;

use super::pipe::ReceiveQueue;
use super::{Machine, Packet, Route, SimulatedNetwork};

type DatagramQueue = Arc<Mutex<ReceiveQueue<(Vec<u8>, SocketAddr)>>>;

/// An address that is or was in use.
pub(super) struct Port {
    machine: Machine,
    /// `None` while the port is closed, which is silent.
    queue: Option<DatagramQueue>,
}

/// Returns the address with `index` in the network's table of ports.
fn build_address(index: usize) -> SocketAddr {
    (Ipv6Addr::from_bits(index as u128), 1).into()
}

fn get_port_index(address: SocketAddr) -> usize {
    let SocketAddr::V6(address) = address else { panic!("{address} is not a simulated address") };
    address.ip().to_bits() as usize
}

impl super::Hosts {
    fn add_port(&mut self, machine: Machine) -> usize {
        self.ports.push(Port { machine, queue: None });
        self.ports.len() - 1
    }

    fn resolve_server_port(&mut self, address: &str) -> io::Result<usize> {
        let machine = *self.by_address.get(address).ok_or(io::ErrorKind::HostUnreachable)?;
        let index = self.server_ports.get(&machine).copied().unwrap_or_else(|| self.add_port(machine));
        self.server_ports.insert(machine, index);
        Ok(index)
    }
}

/// The datagram sockets of one run of one machine. It has no byte streams.
#[derive(Clone)]
pub struct DatagramSockets {
    network: Arc<SimulatedNetwork>,
    machine: Machine,
    boot_count: Option<u32>,
}

impl DatagramSockets {
    /// Returns the sockets of the current run of `machine`.
    pub fn new(network: &Arc<SimulatedNetwork>, machine: Machine) -> Self {
        Self { network: Arc::clone(network), machine, boot_count: network.get_boot_count(machine) }
    }

    fn open_socket(&self, port_index: usize) -> Socket {
        let queue = DatagramQueue::default();
        self.network.hosts.lock().ports[port_index].queue = Some(Arc::clone(&queue));
        Socket { owner: self.clone(), port_index, queue }
    }
}

#[async_trait]
impl Sockets for DatagramSockets {
    async fn bind_datagrams(&self, address: &str) -> io::Result<Option<Box<dyn DatagramSocket>>> {
        let port_index = self.network.hosts.lock().resolve_server_port(address)?;
        Ok(Some(Box::new(self.open_socket(port_index))))
    }

    async fn connect_datagrams(&self, address: &str) -> io::Result<Box<dyn DatagramChannel>> {
        let peer = build_address(self.network.hosts.lock().resolve_server_port(address)?);
        let port_index = self.network.hosts.lock().add_port(self.machine);
        Ok(Box::new(Channel { socket: self.open_socket(port_index), peer }))
    }
}

struct Socket {
    owner: DatagramSockets,
    port_index: usize,
    queue: DatagramQueue,
}

impl Drop for Socket {
    /// A crashed machine's tasks can be dropped after its next run has bound the port.
    fn drop(&mut self) {
        self.owner.network.hosts.lock().ports[self.port_index].queue.take_if(|queue| Arc::ptr_eq(queue, &self.queue));
    }
}

impl DatagramSocket for Socket {
    fn resolve_address(&self, address: &str) -> BoxFuture<'static, io::Result<SocketAddr>> {
        Box::pin(std::future::ready(self.owner.network.hosts.lock().resolve_server_port(address).map(build_address)))
    }

    fn send_to(&mut self, datagram: &[u8], address: SocketAddr) {
        self.send_frames_to(datagram, &[], address);
    }

    fn send_frames_to(&mut self, datagram: &[u8], frames: &[Bytes], address: SocketAddr) {
        let DatagramSockets { network, machine: source, boot_count } = &self.owner;
        if network.get_boot_count(*source) != *boot_count {
            return;
        }
        let (destination, queue) = {
            let port = &network.hosts.lock().ports[get_port_index(address)];
            (port.machine, port.queue.clone())
        };
        let route = Route::for_datagrams(*source, destination);
        let transit = network.plan_transit(route, Packet::Datagram { length: datagram.len(), frames });
        let (Some(queue), arrival) = (queue, Instant::now() + transit.delay) else { return };
        for _ in 0..transit.copy_count {
            queue.lock().insert_item(arrival, (datagram.to_vec(), build_address(self.port_index)));
        }
    }

    fn poll_receive(&mut self, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<SocketAddr>> {
        let (datagram, source) = ready!(self.queue.lock().poll_arrival(context));
        buffer.put_slice(&datagram);
        Poll::Ready(Ok(source))
    }
}

struct Channel {
    socket: Socket,
    peer: SocketAddr,
}

impl DatagramChannel for Channel {
    fn send(&mut self, datagram: &[u8]) -> io::Result<()> {
        self.socket.send_to(datagram, self.peer);
        Ok(())
    }

    fn poll_receive(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Vec<u8>>> {
        self.socket.queue.lock().poll_arrival(context).map(|(datagram, _)| Ok(datagram))
    }
}
