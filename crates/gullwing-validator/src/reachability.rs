//! Probes relays, and turns heartbeats and probes into this validator's attestations.
//!
//! Heartbeats stay off the chain: only a change of opinion is a transaction.

mod circuit;
mod forwarding;
mod record;
mod table;

use std::sync::Arc;
use std::time::Duration;

use gullwing_ledger::api::RelayFault;
use gullwing_ledger::transaction::Action;
use gullwing_protocol::address_prefix::AddressPrefix;
use gullwing_protocol::signature::NodeId;
use gullwing_transport::link::{LinkProtocol, Network};
use gullwing_transport::socket::Sockets;
use gullwing_transport::tls::TlsNetwork;
use tokio::task::JoinSet;

pub(crate) use self::forwarding::test_forwarding;
pub(crate) use self::table::RelayTable;
use crate::mempool::PendingOutcome;
use crate::service::{Service, ServiceInputs};

const PROBE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_CONCURRENT_PROBES: usize = 256;
/// Keeps an attestation within the transaction length limit. The next one has the rest.
const MAX_CHANGE_COUNT: usize = 16_384;

/// What the probes of relays depend on, besides the validator's own links.
pub struct ProbeInputs {
    /// Resolves the relays' host names, unless the network has no IP addresses.
    pub resolver: Option<Arc<dyn Sockets>>,
    /// Connections that present no identity.
    pub client_network: Arc<dyn Network>,
    /// Determines the times, paths and keys of the probes. It must be secret, and new at each start.
    pub seed: [u8; 32],
}

impl ProbeInputs {
    /// Returns the inputs that use `sockets` for everything.
    pub fn new(sockets: Arc<dyn Sockets>) -> Self {
        Self {
            client_network: Arc::new(TlsNetwork::for_client(Arc::clone(&sockets))),
            resolver: Some(sockets),
            seed: rand::random(),
        }
    }
}

pub(crate) async fn attest_reachability(service: Arc<Service>) {
    let id = service.get_id();
    let review_interval = service.relays.lock().get_review_interval();
    let mut probes = JoinSet::new();
    let mut last_attestation: Option<PendingOutcome> = None;
    loop {
        tokio::time::sleep(review_interval).await;
        while probes.try_join_next().is_some() {}
        if service.get_current_state().is_none() {
            continue;
        }
        let is_idle = last_attestation.as_ref().is_none_or(|outcome| outcome.initialized());
        let (sequence, mut changes) = {
            let ledger = service.ledger.read().await;
            let mut relays = service.relays.lock();
            relays.update_registrations(ledger.list_attestations(&id));
            let max_probe_count =
                MAX_CONCURRENT_PROBES.min(service.inputs.network.get_descriptor_budget().max_auxiliary_count);
            for (relay, address) in relays.start_probes(max_probe_count - probes.len()) {
                probes.spawn(probe_relay(Arc::clone(&service), relay, address));
            }
            (ledger.get_next_sequence(&id), relays.review_votes())
        };
        if is_idle && !changes.is_empty() {
            changes.truncate(MAX_CHANGE_COUNT);
            last_attestation =
                service.admit_transaction(service.sign_action(Action::Attest { sequence, changes }), true).await;
        }
    }
}

async fn probe_relay(service: Arc<Service>, relay: NodeId, address: String) {
    let result = tokio::time::timeout(PROBE_TIMEOUT, connect_to_relay(&service.inputs, relay, &address)).await;
    let result = result.unwrap_or(Err(RelayFault::Unreachable));
    service.metrics.count_probe(result.is_ok());
    service.relays.lock().record_probe(&relay, &address, result);
}

/// A handshake proves that the holder of the relay's identity key accepts cell links at its advertised address.
/// Returns the prefix of the IP address that answered.
async fn connect_to_relay(
    inputs: &ServiceInputs,
    relay: NodeId,
    address: &str,
) -> Result<Option<AddressPrefix>, RelayFault> {
    let candidates = match &inputs.probes.resolver {
        Some(resolver) => resolver.resolve_candidates(address).await.map_err(|_| RelayFault::Unreachable)?,
        None => vec![address.to_owned()],
    };
    let candidate = select_candidate(&candidates)?;
    inputs.network.connect(relay, candidate, LinkProtocol::Cells).await.map_err(|_| RelayFault::Unreachable)?;
    Ok(AddressPrefix::from_address(candidate))
}

/// Every relay and client can reach IPv4, at worst through NAT64, but many cannot reach IPv6. A local network may
/// consist of private IPv6 addresses.
fn select_candidate(candidates: &[String]) -> Result<&String, RelayFault> {
    let ipv4_candidate = candidates.iter().find(|candidate| !candidate.starts_with('['));
    let is_local = candidates.iter().all(|candidate| AddressPrefix::from_address(candidate).is_none());
    ipv4_candidate.or(candidates.first().filter(|_| is_local)).ok_or(RelayFault::NoIpv4Address)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn probes_a_public_relay_over_ipv4_only() {
        let [public_ipv6, ipv4, private_ipv6] = ["[2001:db8::1]:1", "192.0.2.1:1", "[fd00::1]:1"].map(String::from);
        assert_eq!(select_candidate(&[public_ipv6.clone(), ipv4.clone()]), Ok(&ipv4));
        assert_eq!(select_candidate(std::slice::from_ref(&private_ipv6)), Ok(&private_ipv6));
        assert_eq!(select_candidate(&[private_ipv6, public_ipv6]), Err(RelayFault::NoIpv4Address));
    }
}
