//! The validator's probe of a relay that has not paid its bond.

use std::sync::Arc;
use std::time::Duration;

use gullwing_ledger::Rejection;
use gullwing_ledger::api::RelayFault;
use gullwing_ledger::report::Query;
use gullwing_ledger::transaction::{Action, RegistrationDraft, Transaction};
use gullwing_ledger::trie::KeyPrefix;
use gullwing_protocol::directory::DirectoryView;
use gullwing_protocol::genesis::Parameters;
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::signature::{AccountId, SigningKey};
use gullwing_protocol::time::Calendar;
use gullwing_testnet::network::{Machine, Packet, Route, Transit};
use gullwing_transport::ledger_client::{LedgerClient, LedgerError};
use gullwing_transport::link::LinkProtocol;
use gullwing_transport::onion::build_descriptor;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::scenario::ORIGIN;
use super::world::{World, WorldPlan, run_simulation};

const APPLICANT: Machine = Machine::Relay(0);

/// Returns a world in which the stopped [`APPLICANT`] has new keys, and its operator the units of one bond.
async fn start_world() -> World {
    let parameters = Parameters { group_count: 1, ..Parameters::new(Calendar::new(ORIGIN, 86_400_000)) };
    let mut world = World::new(&WorldPlan::new(0, parameters, 36, 0)).unwrap();
    world.start_all_machines();
    world.crash_machine(APPLICANT);
    world.replace_relay(0);
    sleep(Duration::from_secs(10)).await;
    world
}

#[test]
fn pays_the_bond_only_once_tcp_and_udp_reach_the_relay() {
    run_simulation(0, async {
        let mut world = start_world().await;
        let blocked_prober = Arc::new(Mutex::new(None));
        let blocked_prober_in_tap = Arc::clone(&blocked_prober);
        world.network.add_tap(move |route: Route, _: Packet<'_>, transit: &mut Transit| {
            let is_probe = route.protocol == LinkProtocol::Cells && route.destination == APPLICANT;
            if is_probe && *blocked_prober_in_tap.lock() == Some(route.source) {
                transit.copy_count = 0;
            }
        });
        world.start_machine(APPLICANT);
        let query = Query::Relays(KeyPrefix::from_key(world.keys.relays[0].identity.public_key()));
        // The validator's TLS handshake comes from its own machine, and its datagrams from the observer.
        for prober in [Some(Machine::Validator), Some(Machine::Observer), None] {
            *blocked_prober.lock() = prober;
            sleep(Duration::from_mins(1)).await;
            assert_eq!(
                world.ledger.query_state(query).await.unwrap().relays.is_empty(),
                prober.is_some(),
                "{prober:?}"
            );
        }
    });
}

#[test]
fn registers_a_relay_whose_network_has_no_datagram_sockets() {
    run_simulation(0, async {
        let mut world = start_world().await;
        world.network.disable_datagrams();
        world.start_machine(APPLICANT);
        sleep(Duration::from_mins(1)).await;
        let query = Query::Relays(KeyPrefix::from_key(world.keys.relays[0].identity.public_key()));
        assert_eq!(world.ledger.query_state(query).await.unwrap().relays.len(), 1);
    });
}

#[test]
fn probes_only_for_a_funded_operator_and_reveals_nothing_about_other_hosts() {
    run_simulation(0, async {
        let mut world = start_world().await;
        let (keys, mut rng) = (world.keys.relays[0].clone(), world.fork_rng());
        let network = world.network.start_machine(APPLICANT, world.keys.get_identity(APPLICANT));
        let ledger = LedgerClient::new(Arc::clone(&world.genesis), network, world.get_clock(APPLICANT), &mut rng);
        let view = DirectoryView::from_genesis(&world.genesis);
        let sign_draft = |target: Machine, operator: &SigningKey, signer: &SigningKey| {
            let node = build_descriptor(&keys.identity, &target.get_address());
            let action = Action::build_registration(node, &keys.identity, AccountId(operator.public_key()), &view);
            let mut bytes = encode_value(&RegistrationDraft::sign(action, signer, view.network_id()));
            bytes[..32].copy_from_slice(&operator.public_key());
            borsh::from_slice::<RegistrationDraft>(&bytes).unwrap()
        };
        let get_rejection = |result| match result {
            Err(LedgerError::Rejected(rejection)) => rejection,
            result => panic!("expected a rejection: {result:?}"),
        };
        let (stranger, draft) = (SigningKey::generate(&mut rng), sign_draft(APPLICANT, &keys.operator, &keys.operator));
        let unfunded = ledger.check_registration(sign_draft(APPLICANT, &stranger, &stranger), true).await;
        assert!(matches!(get_rejection(unfunded), Rejection::InsufficientBalance { .. }));
        let forged = ledger.check_registration(sign_draft(APPLICANT, &keys.operator, &stranger), true).await;
        assert_eq!(get_rejection(forged), Rejection::InvalidSignature);
        assert_eq!(get_rejection(world.ledger.check_registration(draft.clone(), true).await), Rejection::Unauthorized);
        let transaction: Transaction = borsh::from_slice(&encode_value(&draft)).unwrap();
        let submission = world.ledger.submit_transaction(&transaction).await.map(|()| None);
        assert_eq!(get_rejection(submission), Rejection::InvalidSignature);

        world.crash_machine(Machine::Relay(2));
        let mut durations = Vec::new();
        for target in [APPLICANT, Machine::Relay(1), Machine::Relay(2), Machine::Validator] {
            let (start, draft) = (Instant::now(), sign_draft(target, &keys.operator, &keys.operator));
            assert_eq!(ledger.check_registration(draft, true).await.unwrap(), Some(RelayFault::Unreachable));
            durations.push(start.elapsed());
        }
        assert!(durations.iter().all(|duration| *duration == durations[0]), "{durations:?}");
    });
}
