//! The blocks of public IP addresses within which the number of relays is limited.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

/// The most relays that are listed in one [`AddressPrefix`].
pub const MAX_RELAYS_PER_PREFIX: usize = 8;

const IPV4_PREFIX_LENGTH: u32 = 24;
const IPV6_PREFIX_LENGTH: u32 = 48;

/// A public IPv4 /24 or IPv6 /48.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct AddressPrefix(IpAddr);

impl AddressPrefix {
    /// Returns the prefix of `ip`, or `None` if the internet does not route to it, as on a local or test network.
    pub fn from_ip(ip: IpAddr) -> Option<Self> {
        match ip.to_canonical() {
            IpAddr::V4(ip) => {
                // The patterns are "this network", carrier-grade NAT and benchmarking (RFC 6890).
                let is_local = matches!(ip.octets(), [0, ..] | [100, 64..128, ..] | [198, 18 | 19, ..])
                    || ip.is_loopback()
                    || ip.is_private()
                    || ip.is_link_local()
                    || ip.is_documentation();
                (!is_local).then(|| Self((ip & Ipv4Addr::from_bits(!(u32::MAX >> IPV4_PREFIX_LENGTH))).into()))
            }
            IpAddr::V6(ip) => {
                let is_global_unicast = matches!(ip.segments(), [0x2000..0x4000, ..]);
                is_global_unicast.then(|| Self((ip & Ipv6Addr::from_bits(!(u128::MAX >> IPV6_PREFIX_LENGTH))).into()))
            }
        }
    }

    /// Like [`Self::from_ip`] for an advertised `host:port`. A host name has no prefix.
    pub fn from_address(address: &str) -> Option<Self> {
        Self::from_ip(address.parse::<SocketAddr>().ok()?.ip())
    }
}

impl fmt::Display for AddressPrefix {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.0, if self.0.is_ipv4() { IPV4_PREFIX_LENGTH } else { IPV6_PREFIX_LENGTH })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gives_a_prefix_to_public_addresses_only() {
        let get_prefix = |address| AddressPrefix::from_address(address).map(|prefix| prefix.to_string());
        for address in ["100.128.3.9:1", "[::ffff:100.128.3.200]:1"] {
            assert_eq!(get_prefix(address).unwrap(), "100.128.3.0/24");
        }
        assert_eq!(get_prefix("[2001:db8:1:2::3]:1").unwrap(), "2001:db8:1::/48");
        for address in ["127.0.0.1:1", "10.1.2.3:1", "100.64.0.1:1", "[::1]:1", "[fd00::1]:1", "relay.example:1"] {
            assert_eq!(get_prefix(address), None, "{address}");
        }
    }
}
