//! Reserves ports for nodes that bind them later, perhaps in another process.
//!
//! A port that is free now can be chosen by a concurrent process before its node starts, or while its node is
//! stopped. So ports are reserved in blocks: a process owns a block while it listens on the block's first port.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr, TcpListener, UdpSocket};
use std::ops::Range;

use parking_lot::Mutex;
use rand::seq::SliceRandom as _;

/// Below the ephemeral range, so that no outgoing connection takes the port of a stopped node.
const PORT_RANGE: Range<u16> = 10_000..32_000;
/// Divides both ends of `PORT_RANGE`. A local network of the default size needs one block.
const BLOCK_LENGTH: u16 = 100;

static RESERVATIONS: Mutex<BTreeMap<IpAddr, Reservations>> = Mutex::new(BTreeMap::new());

/// The blocks of one host that one process owns.
#[derive(Default)]
struct Reservations {
    block_locks: Vec<TcpListener>,
    unallocated_ports: Range<u16>,
}

/// Returns `None` if `address` is in use.
fn try_bind<S>(address: SocketAddr, bind: fn(SocketAddr) -> io::Result<S>) -> io::Result<Option<S>> {
    match bind(address) {
        Ok(socket) => Ok(Some(socket)),
        Err(error) if error.kind() == ErrorKind::AddrInUse => Ok(None),
        Err(error) => Err(io::Error::new(error.kind(), format!("cannot listen on {address}: {error}"))),
    }
}

impl Reservations {
    fn allocate_address(&mut self, host: IpAddr) -> io::Result<SocketAddr> {
        loop {
            for address in self.unallocated_ports.by_ref().map(|port| SocketAddr::new(host, port)) {
                if try_bind(address, TcpListener::bind)?.is_some() && try_bind(address, UdpSocket::bind)?.is_some() {
                    return Ok(address);
                }
            }
            self.unallocated_ports = self.lock_random_block(host)?;
        }
    }

    fn lock_random_block(&mut self, host: IpAddr) -> io::Result<Range<u16>> {
        let mut first_ports: Vec<_> = PORT_RANGE.step_by(BLOCK_LENGTH.into()).collect();
        first_ports.shuffle(&mut rand::rng());
        for first_port in first_ports {
            if self.lock_block(SocketAddr::new(host, first_port))? {
                return Ok(first_port + 1..first_port + BLOCK_LENGTH);
            }
        }
        Err(io::Error::new(ErrorKind::AddrInUse, format!("{host} has no free port in {PORT_RANGE:?}")))
    }

    /// Returns false if the block is already locked.
    fn lock_block(&mut self, block_start: SocketAddr) -> io::Result<bool> {
        Ok(try_bind(block_start, TcpListener::bind)?.map(|lock| self.block_locks.push(lock)).is_some())
    }
}

/// Returns an address of `host` that is free for TCP and UDP. No other call returns it, in any process, until this
/// process exits.
pub fn allocate_address(host: IpAddr) -> io::Result<SocketAddr> {
    RESERVATIONS.lock().entry(host).or_default().allocate_address(host)
}

/// Reserves the unreserved blocks that contain `addresses`, which an earlier process allocated. A block whose first
/// port is among `addresses` is locked by the node that listens there.
pub fn reserve_addresses(addresses: &BTreeSet<SocketAddr>) -> io::Result<()> {
    let get_block_start =
        |address: &SocketAddr| SocketAddr::new(address.ip(), address.port() / BLOCK_LENGTH * BLOCK_LENGTH);
    for block_start in addresses.iter().map(get_block_start).collect::<BTreeSet<_>>().difference(addresses) {
        RESERVATIONS.lock().entry(block_start.ip()).or_default().lock_block(*block_start)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a loopback address whose ports no other test uses.
    fn draw_host() -> IpAddr {
        [127, 3, rand::random(), rand::random()].into()
    }

    #[test]
    fn concurrent_processes_get_distinct_ports_until_none_is_left() {
        let (host, mut processes) = (draw_host(), <[Reservations; 5]>::default());
        let mut addresses = BTreeSet::new();
        for index in (0..processes.len()).cycle() {
            match processes[index].allocate_address(host) {
                Ok(address) => assert!(addresses.insert(address), "{address} was allocated twice"),
                Err(error) => return assert!(error.to_string().contains("no free port") && addresses.len() > 20_000),
            }
        }
    }

    #[test]
    fn skips_a_port_that_is_bound_for_udp_only() {
        let (host, mut reservations) = (draw_host(), Reservations::default());
        let port = reservations.allocate_address(host).unwrap().port();
        let _socket = UdpSocket::bind((host, port + 1)).unwrap();
        assert_eq!(reservations.allocate_address(host).unwrap().port(), port + 2);
    }
}
