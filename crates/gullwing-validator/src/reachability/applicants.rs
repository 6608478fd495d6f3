//! Probes a relay before it pays its bond.
//!
//! The address is not yet known to be the applicant's. So only an operator who could pay the bond is served, and at
//! about the rate of its registered relays' probes. A closed port, a silent one and another service give the same
//! response after the same time. A datagram goes only to an address at which the relay has proven its identity.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use gullwing_ledger::Rejection;
use gullwing_ledger::api::{RelayFault, Response, get_heartbeat_interval};
use gullwing_ledger::transaction::RegistrationDraft;
use gullwing_protocol::address_prefix::AddressPrefix;
use gullwing_protocol::directory::NodeDescriptor;
use gullwing_protocol::signature::{AccountId, NodeId};
use gullwing_transport::link::SessionOptions;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use crate::service::Service;

/// Applies to the name lookup with the TLS handshake, and again to the datagram handshake.
const STEP_TIMEOUT: Duration = Duration::from_secs(5);
const HELLO_TIMEOUT: Duration = Duration::from_millis(500);
/// The addresses of one operator that have not answered, each of which is remembered for [`ADDRESS_LIFETIME`].
const MAX_UNPROVEN_ADDRESS_COUNT: usize = 16;
const ADDRESS_LIFETIME: Duration = Duration::from_hours(1);

/// When each operator's unproven addresses were last probed.
#[derive(Default)]
pub(crate) struct ApplicantTable(BTreeMap<AccountId, BTreeMap<String, Instant>>);

impl ApplicantTable {
    fn admit_probe(&mut self, operator: AccountId, address: &str, min_interval: Duration) -> bool {
        let times = self.0.entry(operator).or_default();
        times.retain(|_, time| time.elapsed() < ADDRESS_LIFETIME);
        let is_admitted =
            times.get(address).map_or(times.len() < MAX_UNPROVEN_ADDRESS_COUNT, |time| time.elapsed() >= min_interval);
        times.extend(is_admitted.then(|| (address.to_owned(), Instant::now())));
        is_admitted
    }

    fn record_proof(&mut self, operator: AccountId, address: &str) {
        self.0.entry(operator).or_default().remove(address);
    }
}

impl Service {
    /// Answers the `CheckRegistration` request of the link of `peer`.
    pub(crate) async fn check_registration(
        &self,
        peer: Option<NodeId>,
        draft: &RegistrationDraft,
        requires_datagrams: bool,
    ) -> Response {
        let (height, result) = {
            let ledger = self.ledger.read().await;
            (ledger.height(), ledger.check_draft(draft))
        };
        let (operator, node) = match result {
            Ok((operator, node)) if peer == Some(node.id) => (operator, node),
            result => return Response::Outcome { height, result: result.and(Err(Rejection::Unauthorized)) },
        };
        let min_interval = get_heartbeat_interval(&self.inputs.genesis.parameters) / 2;
        if !self.applicants.lock().admit_probe(operator, &node.address, min_interval) {
            return Response::Overloaded;
        }
        let result = self.probe_applicant(node, requires_datagrams).await;
        self.metrics.count_probe(result.is_ok());
        if result.is_ok() {
            self.applicants.lock().record_proof(operator, &node.address);
        }
        result.map_or_else(Response::Fault, |()| Response::Acknowledged)
    }

    async fn probe_applicant(&self, node: &NodeDescriptor, requires_datagrams: bool) -> Result<(), RelayFault> {
        let deadline = Instant::now() + STEP_TIMEOUT;
        let connect = async {
            let resolution = timeout_at(deadline, self.resolve_relay_address(&node.address)).await;
            let candidate = resolution.unwrap_or(Err(RelayFault::NoPublicAddress))?;
            let connection = timeout_at(deadline, self.connect_to_relay(node.id, &candidate)).await;
            connection.unwrap_or(Err(RelayFault::Unreachable)).map(|()| candidate)
        };
        let address = match connect.await {
            Ok(candidate) => candidate,
            Err(fault) => {
                sleep_until(deadline).await;
                return Err(fault);
            }
        };
        if AddressPrefix::from_address(&address).is_some_and(|prefix| self.relays.lock().is_prefix_full(prefix)) {
            return Err(RelayFault::PrefixFull);
        }
        if !requires_datagrams {
            return Ok(());
        }
        let (node, options) = (
            NodeDescriptor { address, ..node.clone() },
            SessionOptions { hello_timeout: HELLO_TIMEOUT, is_redundant: true },
        );
        match timeout(STEP_TIMEOUT, self.inputs.probes.client_network.connect_datagrams(&node, options, None)).await {
            Ok(Ok(_)) => Ok(()),
            // This validator is behind a proxy.
            Ok(Err(error)) if error.kind() == io::ErrorKind::Unsupported => Ok(()),
            _ => Err(RelayFault::NoDatagrams),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn limits_the_number_and_the_rate_of_an_operators_unproven_addresses() {
        let (mut table, interval, operator) = (ApplicantTable::default(), Duration::from_secs(7), AccountId([1; 32]));
        let count_probes = |table: &mut ApplicantTable, operator, ports: std::ops::Range<u16>| {
            ports.filter(|port| table.admit_probe(operator, &format!("a.example:{port}"), interval)).count()
        };
        assert_eq!(count_probes(&mut table, operator, 0..100), MAX_UNPROVEN_ADDRESS_COUNT);
        assert_eq!(count_probes(&mut table, operator, 0..100), 0);
        assert_eq!(count_probes(&mut table, AccountId([2; 32]), 0..1), 1);
        tokio::time::advance(interval).await;
        assert_eq!(count_probes(&mut table, operator, 1..100), MAX_UNPROVEN_ADDRESS_COUNT - 1);
        table.record_proof(operator, "a.example:0");
        assert_eq!(count_probes(&mut table, operator, 100..200), 1);
        tokio::time::advance(ADDRESS_LIFETIME).await;
        assert_eq!(count_probes(&mut table, operator, 200..300), MAX_UNPROVEN_ADDRESS_COUNT);
    }
}
