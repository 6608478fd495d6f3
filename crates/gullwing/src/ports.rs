//! Finds free ports for nodes that start later.

use std::net::{IpAddr, SocketAddr, TcpListener};
use std::ops::Range;

use anyhow::{Context as _, bail};
use gullwing_runtime::config::NodeAddresses;
use gullwing_validator::ValidatorAddresses;
use rand::seq::SliceRandom as _;

/// Below the ephemeral range, so that no outgoing connection takes the port of a stopped node.
const PORT_RANGE: Range<u16> = 10_000..32_000;

/// Yields distinct ports of one host in random order.
pub struct PortAllocator {
    host: IpAddr,
    untried_ports: Vec<u16>,
}

impl PortAllocator {
    /// Returns an allocator for `host`, which must be an address of this machine.
    pub fn new(host: IpAddr) -> Self {
        let mut untried_ports: Vec<u16> = PORT_RANGE.collect();
        untried_ports.shuffle(&mut rand::rng());
        Self { host, untried_ports }
    }

    /// Returns a `host:port` on which nothing listens now.
    pub fn allocate_address(&mut self) -> anyhow::Result<String> {
        while let Some(port) = self.untried_ports.pop() {
            let address = SocketAddr::new(self.host, port);
            match TcpListener::bind(address) {
                Err(error) if error.kind() == std::io::ErrorKind::AddrInUse => {}
                result => {
                    return result.map(|_| address.to_string()).with_context(|| format!("cannot listen on {address}"));
                }
            }
        }
        bail!("{} has no free port in {PORT_RANGE:?}", self.host)
    }

    /// Returns free addresses for a relay or issuer.
    pub fn allocate_node_addresses(&mut self) -> anyhow::Result<NodeAddresses> {
        let address = self.allocate_address()?;
        Ok(NodeAddresses { listen: address.clone(), advertised: address, metrics: self.allocate_address()? })
    }

    /// Returns free addresses for a validator.
    pub fn allocate_validator_addresses(&mut self) -> anyhow::Result<ValidatorAddresses> {
        let (node, consensus_address) = (self.allocate_node_addresses()?, self.allocate_address()?);
        Ok(ValidatorAddresses {
            node,
            consensus_listen: consensus_address.clone(),
            consensus_advertised: consensus_address,
        })
    }
}
