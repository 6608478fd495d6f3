//! Allocates the addresses of nodes that start later.

use std::net::IpAddr;

use gullwing_runtime::config::NodeAddresses;
use gullwing_validator::ValidatorAddresses;

/// Yields ports of one host that stay reserved until this process exits.
pub struct PortAllocator {
    host: IpAddr,
}

impl PortAllocator {
    /// Returns an allocator for `host`, which must be an address of this machine.
    pub fn new(host: IpAddr) -> Self {
        Self { host }
    }

    /// Returns a `host:port` on which nothing listens.
    pub fn allocate_address(&mut self) -> anyhow::Result<String> {
        Ok(gullwing_runtime::ports::allocate_address(self.host)?.to_string())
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
