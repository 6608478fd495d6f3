//! Resolves the other validators' host names.
//!
//! commonware's dialer would do so within its dial timeout, and refuses the peer's own connections meanwhile, so a
//! slow name server would disconnect the committee.

use std::net::SocketAddr;
use std::time::Duration;

use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{Address, AddressableManager as _};
use commonware_utils::ordered::Map;
use rand::seq::IteratorRandom as _;
use tokio::time::{sleep, timeout};

use crate::network::Oracle;
use crate::recovery::Peers;

/// A peer that does not answer for this long is resolved again. It covers a dial and a handshake.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(6);
const PING_INTERVAL: Duration = Duration::from_secs(1);

/// Keeps the address of each of `addresses` that has a host name up to date. Never returns.
pub(crate) async fn resolve_host_names(addresses: &[(PublicKey, String)], peers: &Peers, oracle: &Oracle) {
    let named = addresses.iter().filter(|(_, address)| address.parse::<SocketAddr>().is_err());
    futures::future::join_all(named.map(|(peer, address)| run_resolver(peer, address, peers, oracle.clone()))).await;
    std::future::pending().await
}

/// Another address closes the connection to `peer`, so `address` is resolved only while that peer is silent.
async fn run_resolver(peer: &PublicKey, address: &str, peers: &Peers, mut oracle: Oracle) {
    loop {
        match tokio::net::lookup_host(address).await {
            Ok(candidates) => {
                let entry =
                    candidates.choose(&mut rand::rng()).map(|candidate| (peer.clone(), Address::Symmetric(candidate)));
                oracle.overwrite(Map::from_iter_dedup(entry));
            }
            Err(error) => tracing::debug!(%error, address, "cannot resolve a validator's consensus address"),
        }
        while timeout(RESPONSE_TIMEOUT, peers.ping_peer(peer)).await.is_ok() {
            sleep(PING_INTERVAL).await;
        }
    }
}
