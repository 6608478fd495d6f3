//! Probes relays, and turns heartbeats and probes into this validator's attestations.
//!
//! Heartbeats stay off the chain: only a change of opinion is a transaction.

mod circuit;
mod forwarding;
mod record;
mod table;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt as _};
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
use crate::service::Service;

const PROBE_TIMEOUT: Duration = Duration::from_secs(10);
/// Bounds the lookups that a relay with a private address causes.
const MAX_SAMPLED_RELAY_COUNT: usize = 64;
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
    let connect = async {
        let candidate = service.resolve_relay_address(&address).await?;
        service.connect_to_relay(relay, &candidate).await.map(|()| AddressPrefix::from_address(&candidate))
    };
    let result = tokio::time::timeout(PROBE_TIMEOUT, connect).await.unwrap_or(Err(RelayFault::Unreachable));
    service.metrics.count_probe(result.is_ok());
    service.relays.lock().record_probe(&relay, &address, result);
}

impl Service {
    /// Returns the socket address at which to probe `address`. On a public network that is never a private one, so
    /// that no operator reaches or learns of the hosts behind this validator's firewall.
    async fn resolve_relay_address(&self, address: &str) -> Result<String, RelayFault> {
        let Some(resolver) = &self.inputs.probes.resolver else { return Ok(address.to_owned()) };
        let candidates = resolver.resolve_candidates(address).await.map_err(|_| RelayFault::NoPublicAddress)?;
        let (candidate, view) = (select_candidate(&candidates)?, Arc::clone(&self.certified_directory.borrow()));
        let directories = [view.directory(), &self.inputs.genesis.directory];
        let relays = directories.map(|directory| &directory.relays).into_iter().find(|relays| !relays.is_empty());
        let relay_addresses = Vec::from_iter(relays.into_iter().flatten().map(|relay| relay.node.address.as_str()));
        let validator_addresses = Vec::from_iter(view.validators().iter().map(|validator| validator.address.as_str()));
        match is_private(candidate) && !is_local_network(&relay_addresses, &validator_addresses, &**resolver).await {
            true => Err(RelayFault::NoPublicAddress),
            false => Ok(candidate.clone()),
        }
    }

    /// A handshake proves that the holder of the relay's identity key accepts cell links at `candidate`.
    async fn connect_to_relay(&self, relay: NodeId, candidate: &str) -> Result<(), RelayFault> {
        let result = self.inputs.network.connect(relay, candidate, LinkProtocol::Cells).await;
        result.map(drop).map_err(|_| RelayFault::Unreachable)
    }
}

fn is_private(address: &str) -> bool {
    address.parse::<SocketAddr>().is_ok_and(|address| AddressPrefix::from_ip(address.ip()).is_none())
}

/// Returns whether more than half of the directory's relays, active or not, or all validators have only private
/// addresses. One relay must not suffice, because its operator can change its address.
async fn is_local_network(relay_addresses: &[&str], validator_addresses: &[&str], resolver: &dyn Sockets) -> bool {
    let step = relay_addresses.len().div_ceil(MAX_SAMPLED_RELAY_COUNT).max(1);
    let sample = Vec::from_iter(relay_addresses.iter().copied().step_by(step));
    let mut checks = FuturesUnordered::from_iter([
        has_private_hosts(&sample, sample.len() / 2 + 1, resolver),
        has_private_hosts(validator_addresses, validator_addresses.len(), resolver),
    ]);
    checks.next().await == Some(true) || checks.next().await == Some(true)
}

/// Returns whether `min_count` of `addresses` are private, without the lookups that cannot change the result. A name that
/// does not resolve may be a public one.
async fn has_private_hosts(addresses: &[&str], min_count: usize, resolver: &dyn Sockets) -> bool {
    let mut lookups = FuturesUnordered::from_iter(addresses.iter().map(|address| resolver.resolve_candidates(address)));
    let mut private_count = 0;
    while private_count < min_count && private_count + lookups.len() >= min_count {
        let candidates = lookups.next().await.and_then(Result::ok);
        private_count += usize::from(candidates.is_some_and(|all| all.iter().all(|candidate| is_private(candidate))));
    }
    private_count >= min_count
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

    struct TestResolver;

    #[async_trait::async_trait]
    impl Sockets for TestResolver {
        async fn resolve_candidates(&self, address: &str) -> std::io::Result<Vec<String>> {
            match address {
                _ if address.parse::<SocketAddr>().is_ok() => Ok(vec![address.to_owned()]),
                "local.test:1" => Ok(vec!["127.0.1.1:1".to_owned()]),
                "silent.test:1" => std::future::pending().await,
                "public.test:1" => Ok(vec!["[2001:db8::1]:1".to_owned()]),
                _ => Err(std::io::ErrorKind::NotFound.into()),
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_network_is_local_only_with_a_majority_of_private_relays_or_without_a_public_validator() {
        for (relays, validators, expected) in [
            (&["10.0.0.1:1"][..], ["public.test:1"; 2], true),
            (&["10.0.0.1:1", "10.0.0.2:1", "a.test:1"], ["public.test:1"; 2], true),
            (&["10.0.0.1:1", "a.test:1"], ["public.test:1"; 2], false),
            (&["10.0.0.1:1", "a.test:1", "[2001:db8::2]:1"], ["public.test:1"; 2], false),
            (&["local.test:1", "local.test:1", "public.test:1"], ["public.test:1"; 2], true),
            (&["silent.test:1", "10.0.0.1:1", "local.test:1"], ["silent.test:1"; 2], true),
            (&["silent.test:1", "10.0.0.1:1"], ["local.test:1"; 2], true),
            (&["silent.test:1", "a.test:1", "public.test:1"], ["silent.test:1", "public.test:1"], false),
            (&[], ["public.test:1"; 2], false),
            (&["a.test:1"], ["local.test:1"; 2], true),
            (&["a.test:1"], ["local.test:1", "absent.test:1"], false),
            // A validator's own name may resolve to loopback.
            (&["a.test:1"], ["local.test:1", "public.test:1"], false),
            (&["[2001:db8::2]:1"], ["absent.test:1"; 2], false),
        ] {
            let is_local = is_local_network(relays, &validators, &TestResolver);
            let is_local = tokio::time::timeout(Duration::from_secs(1), is_local).await;
            assert_eq!(is_local, Ok(expected), "relays={relays:?}, validators={validators:?}");
        }
    }

    #[test]
    fn probes_a_public_relay_over_ipv4_only() {
        let [public_ipv6, ipv4, private_ipv6] = ["[2001:db8::1]:1", "192.0.2.1:1", "[fd00::1]:1"].map(String::from);
        assert_eq!(select_candidate(&[public_ipv6.clone(), ipv4.clone()]), Ok(&ipv4));
        assert_eq!(select_candidate(std::slice::from_ref(&private_ipv6)), Ok(&private_ipv6));
        assert_eq!(select_candidate(&[private_ipv6, public_ipv6]), Err(RelayFault::NoIpv4Address));
    }
}
