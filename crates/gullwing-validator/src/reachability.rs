//! Probes relays, and turns heartbeats and probes into this validator's attestations.
//!
//! Heartbeats stay off the chain: only a change of opinion is a transaction.

mod table;

use std::sync::Arc;
use std::time::Duration;

use gullwing_ledger::transaction::Action;
use gullwing_protocol::signature::NodeId;
use gullwing_transport::link::LinkProtocol;
use tokio::task::JoinSet;

pub(crate) use self::table::RelayTable;
use crate::mempool::PendingOutcome;
use crate::service::Service;

const PROBE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_CONCURRENT_PROBES: usize = 256;
/// Keeps an attestation within the transaction length limit. The next one has the rest.
const MAX_CHANGE_COUNT: usize = 16_384;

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
            for (relay, address) in relays.start_probes(MAX_CONCURRENT_PROBES - probes.len()) {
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

/// A handshake proves that the holder of the relay's identity key accepts cell links at its advertised address.
async fn probe_relay(service: Arc<Service>, relay: NodeId, address: String) {
    let connection = service.inputs.network.connect(relay, &address, LinkProtocol::Cells);
    let is_reachable = matches!(tokio::time::timeout(PROBE_TIMEOUT, connection).await, Ok(Ok(_)));
    service.metrics.count_probe(is_reachable);
    service.relays.lock().record_probe(&relay, &address, is_reachable);
}
