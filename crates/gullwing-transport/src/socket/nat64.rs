//! IPv4 addresses on a network that has only IPv6. Its DNS translates names, but not address literals.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV4, UdpSocket};

/// A name that has only [`WELL_KNOWN_IP`] and its successor, so that an IPv6 response shows the prefix (RFC 7050).
const WELL_KNOWN_NAME: &str = "ipv4only.arpa";
const WELL_KNOWN_IP: Ipv4Addr = Ipv4Addr::new(192, 0, 0, 170);
/// The indexes of the IPv4 octets in a translated address, for each prefix length (RFC 6052, section 2.2).
const LAYOUTS: [[usize; 4]; 6] =
    [[12, 13, 14, 15], [9, 10, 11, 12], [7, 9, 10, 11], [6, 7, 9, 10], [5, 6, 7, 9], [4, 5, 6, 7]];

/// Returns the NAT64 addresses of `address`, if this host has no IPv4 route to it.
pub(super) async fn list_translations(address: SocketAddrV4) -> Vec<SocketAddr> {
    if has_route(address) {
        return Vec::new();
    }
    let samples = tokio::net::lookup_host((WELL_KNOWN_NAME, 0)).await.into_iter().flatten();
    samples.filter_map(|sample| Some((translate_ip(*address.ip(), sample.ip())?, address.port()).into())).collect()
}

/// Like [`list_translations`] without a name lookup, so it assumes the well-known prefix (RFC 6052, section 2.1).
pub(super) fn guess_translation(address: SocketAddrV4) -> Option<SocketAddr> {
    let ip = Ipv6Addr::from_bits(0x64_ff9b << 96 | u128::from(address.ip().to_bits()));
    (!has_route(address)).then(|| (ip, address.port()).into())
}

fn has_route(address: SocketAddrV4) -> bool {
    // Connecting a UDP socket sends nothing.
    UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).and_then(|socket| socket.connect(address)).is_ok()
}

/// Returns the translation of `ip` on the network that translates [`WELL_KNOWN_IP`] to `sample`.
fn translate_ip(ip: Ipv4Addr, sample: IpAddr) -> Option<Ipv6Addr> {
    let IpAddr::V6(sample) = sample else { return None };
    let mut octets = sample.octets();
    let layout = LAYOUTS.into_iter().find(|layout| layout.map(|index| octets[index]) == WELL_KNOWN_IP.octets())?;
    layout.into_iter().zip(ip.octets()).for_each(|(index, octet)| octets[index] = octet);
    Some(octets.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn translates_the_examples_of_rfc_6052() {
        for (sample, expected) in [
            ("2001:db8:c000:aa::", Some("2001:db8:c000:221::")),
            ("2001:db8:1c0:0:aa::", Some("2001:db8:1c0:2:21::")),
            ("2001:db8:122:c000:0:aa00::", Some("2001:db8:122:c000:2:2100::")),
            ("2001:db8:122:3c0:0:aa::", Some("2001:db8:122:3c0:0:221::")),
            ("2001:db8:122:344:c0:0:aa00::", Some("2001:db8:122:344:c0:2:2100::")),
            ("64:ff9b::192.0.0.170", Some("64:ff9b::192.0.2.33")),
            ("2001:db8::1", None),
            ("192.0.0.170", None),
        ] {
            let translation = translate_ip(Ipv4Addr::new(192, 0, 2, 33), sample.parse().unwrap());
            assert_eq!(translation, expected.map(|text| text.parse().unwrap()), "{sample}");
        }
    }
}
