//! Grants, registration, liveness and retirement.

use gullwing_ledger::Rejection;
use gullwing_ledger::report::RelayState;
use gullwing_ledger::transaction::{Action, Decision, Proposal};
use gullwing_protocol::directory::{NodeDescriptor, OperatorClass, PlacementGroup, RelayIndex};

use crate::network::{EPOCH, HOUR, MINUTE, Network, Party, TREASURY, build_plan};

#[test]
fn grants_once_at_a_quorum_of_validators() {
    let (mut network, recipient) = (Network::new(build_plan(24)), Party::Operator(99));
    let build_vote = |amount| {
        Action::Vote(Proposal { nonce: 0, decision: Decision::Grant { account: recipient.derive_account(), amount } })
    };
    assert_eq!(network.apply_action(recipient, build_vote(7)), Err(Rejection::Unauthorized));
    for (index, expected_balance) in [(0, 0), (1, 0), (2, 7)] {
        network.apply_action(Party::Validator(index), build_vote(7)).unwrap();
        assert_eq!(network.sum_balances([recipient]), expected_balance);
    }
    assert_eq!(network.apply_action(Party::Validator(3), build_vote(7)), Err(Rejection::AlreadyApplied));
    let overdraft = network.apply_action(Party::Validator(0), build_vote(TREASURY));
    assert_eq!(overdraft, Err(Rejection::InsufficientBalance { balance: TREASURY - 7, amount: TREASURY }));
}

#[test]
fn lists_a_bonded_relay_after_a_probe_and_a_beacon() {
    let (mut network, relay) = (Network::new(build_plan(24)), Party::Relay(99));
    network.register_relay(relay, Party::Operator(99));
    assert_eq!(network.sum_balances([Party::Operator(99)]), 0);
    for validator_index in [0, 1] {
        assert!(network.ledger.list_pending_beacons().is_empty());
        network.attest_relays([validator_index], &[(relay.derive_id(), true)]);
        network.advance_time(MINUTE);
        assert_eq!(network.query_relay(relay).state, RelayState::Probing);
    }
    network.publish_beacons();
    network.advance_time(MINUTE / 4);
    let report = network.query_relay(relay);
    assert_eq!((report.state, report.index), (RelayState::Active, Some(RelayIndex(24))));
}

#[test]
fn refuses_a_registration_without_a_bond_or_the_relays_consent() {
    let (mut network, relay, operator) = (Network::new(build_plan(24)), Party::Relay(99), Party::Operator(99));
    let registration = network.build_registration(relay, operator);
    let unfunded = network.apply_action(operator, registration.clone());
    assert_eq!(unfunded, Err(Rejection::InsufficientBalance { balance: 0, amount: 100_000 }));
    assert_eq!(network.apply_action(Party::Issuer(0), registration), Err(Rejection::InvalidSignature));
    let second_operator = network.build_registration(Party::Relay(0), Party::Issuer(0));
    assert_eq!(network.apply_action(Party::Issuer(0), second_operator), Err(Rejection::NodeIdInUse));
}

#[test]
fn assigns_new_operators_to_the_shortest_class_and_keeps_existing_classes() {
    let mut network = Network::new(build_plan(24));
    network.attest_relays(0..3, &[(Party::Relay(5).derive_id(), false)]);
    for (relay, operator, expected_peer) in [(98, 0, 0), (99, 99, 5)] {
        network.register_relay(Party::Relay(relay), Party::Operator(operator));
        network.attest_relays(0..2, &[(Party::Relay(relay).derive_id(), true)]);
        network.publish_beacons();
        network.advance_time(MINUTE);
        assert_eq!(
            network.query_relay(Party::Relay(relay)).class,
            network.query_relay(Party::Relay(expected_peer)).class
        );
    }
    assert_eq!(
        OperatorClass::ALL.map(|class| network.ledger.directory().get_active_relays(class).len()),
        [5, 4, 4, 4, 4, 4]
    );
}

#[test]
fn one_validator_can_neither_deactivate_a_relay_nor_keep_it_active() {
    let (mut network, relay) = (Network::new(build_plan(24)), Party::Relay(0));
    let steps = [
        (0, false, RelayState::Active),
        (1, false, RelayState::Active),
        (2, false, RelayState::Inactive),
        (0, true, RelayState::Active),
    ];
    for (validator_index, is_reachable, expected_state) in steps {
        network.attest_relays([validator_index], &[(relay.derive_id(), is_reachable)]);
        network.advance_time(MINUTE / 4);
        assert_eq!(network.query_relay(relay).state, expected_state);
    }
    assert_eq!(
        network.apply_action(relay, Action::Attest { sequence: 0, changes: Vec::new() }),
        Err(Rejection::Unauthorized)
    );
}

#[test]
fn bounds_the_history_of_a_flapping_relay() {
    let (mut network, relay) = (Network::new(build_plan(24)), Party::Relay(0));
    for step in 0..200 {
        network.attest_relays(0..3, &[(relay.derive_id(), step % 2 == 1)]);
        network.advance_time(MINUTE);
    }
    assert_eq!(network.ledger.directory().get_relay(RelayIndex(0)).unwrap().activity_changes.len(), 128);
    network.advance_time(2 * HOUR);
    assert_eq!(network.query_relay(relay).state, RelayState::Active);
}

#[test]
fn deactivates_nobody_in_an_outage_of_the_validators() {
    let mut network = Network::new(build_plan(24));
    network.advance_time(100 * EPOCH);
    assert_eq!(network.ledger.directory().directory().relays, network.genesis.directory.relays);
}

#[test]
fn changes_an_address_only_on_the_nodes_newest_request() {
    let (mut network, relay) = (Network::new(build_plan(24)), Party::Relay(5));
    let build_update = |address: &str, sequence| Action::UpdateNode {
        node: NodeDescriptor { address: address.into(), ..relay.describe_node() },
        sequence,
    };
    assert_eq!(network.apply_action(Party::Relay(6), build_update("a.example:1", 0)), Err(Rejection::Unauthorized));
    assert!(matches!(network.apply_action(relay, build_update("a.example", 0)), Err(Rejection::InvalidAddress(_))));
    network.apply_action(relay, build_update("a.example:1", 0)).unwrap();
    network.apply_action(relay, build_update("b.example:2", 1)).unwrap();
    assert_eq!(
        network.apply_action(relay, build_update("a.example:1", 0)),
        Err(Rejection::StaleSequence { sequence: 0, next_sequence: 2 })
    );
    network.advance_time(MINUTE);
    let entry = network.ledger.directory().get_relay(RelayIndex(5)).unwrap();
    assert_eq!((entry.node.address.as_str(), entry.salt), ("b.example:2", network.genesis.directory.relays[5].salt));
}

#[test]
fn returns_a_retired_relays_bond_after_its_last_possible_claim() {
    let (mut network, relay, operator) = (Network::new(build_plan(24)), Party::Relay(0), Party::Operator(0));
    let retirement = Action::RetireRelay { relay: relay.derive_id() };
    assert_eq!(network.apply_action(Party::Operator(1), retirement.clone()), Err(Rejection::Unauthorized));
    network.apply_action(operator, retirement).unwrap();
    (0..16 * 8).for_each(|_| network.advance_time(3 * HOUR));
    assert_eq!((network.query_relay(relay).state, network.sum_balances([operator])), (RelayState::Retired, 0));
    assert!(!network.ledger.directory().get_relay(RelayIndex(0)).unwrap().is_active());
    (0..2 * 8).for_each(|_| network.advance_time(3 * HOUR));
    assert_eq!(network.sum_balances([operator]), 100_000);
    assert_eq!(network.ledger.directory().get_relay(RelayIndex(0)), None);
    assert_eq!(network.ledger.directory().get_relay(RelayIndex(1)).unwrap().index, RelayIndex(1));
    assert_eq!(
        network.apply_action(operator, network.build_registration(relay, operator)),
        Err(Rejection::NodeIdInUse)
    );
}

#[test]
fn a_hand_over_ends_a_relays_memberships_but_not_its_pay() {
    let (mut network, relay, index) = (Network::new(build_plan(24)), Party::Relay(0), RelayIndex(0));
    assert_eq!(network.apply_action(relay, Action::CompleteHandOver), Err(Rejection::Unauthorized));
    network.advance_time(MINUTE);
    network.apply_action(relay, Action::RetireRelay { relay: relay.derive_id() }).unwrap();
    network.advance_time(MINUTE);
    let base = network.certify_directory();
    let epochs = (0..3).map(|offset| base.parameters().calendar.get_epoch(base.timestamp()) + offset);
    let epoch = epochs.into_iter().find(|&epoch| !base.get_relay_groups(epoch, index).is_empty()).unwrap();
    assert!(base.get_placement(epoch, PlacementGroup(0)).members.contains(&index));

    assert_eq!(network.apply_action(Party::Operator(0), Action::CompleteHandOver), Err(Rejection::UnknownRelay));
    network.apply_action(relay, Action::CompleteHandOver).unwrap();
    assert_eq!(network.apply_action(relay, Action::CompleteHandOver), Err(Rejection::AlreadyApplied));
    network.advance_time(MINUTE);
    let view = base.apply_update(&network.certify_directory().encode_update(base.timestamp()).unwrap()).unwrap();
    let placement = view.get_placement(epoch, PlacementGroup(0));
    assert!(!placement.members.contains(&index) && placement.paid_members.contains(&index));
}

#[test]
fn publishes_the_time_of_a_report_of_stranded_fragments() {
    let (mut network, relay) = (Network::new(build_plan(24)), Party::Relay(0));
    let get_report_time = |network: &Network| {
        Some(network.ledger.directory().directory().relays[0].updated_at)
            .filter(|time| *time > network.genesis.directory.timestamp)
    };
    let build_report = |sequence| Action::ReportStrandedFragments { sequence };
    network.advance_time(MINUTE);
    assert_eq!(get_report_time(&network), None);
    assert_eq!(network.apply_action(Party::Operator(0), build_report(0)), Err(Rejection::UnknownRelay));
    network.apply_action(relay, build_report(0)).unwrap();
    network.advance_time(MINUTE);
    let report_time = network.ledger.directory().timestamp();
    assert!(matches!(network.apply_action(relay, build_report(0)), Err(Rejection::StaleSequence { .. })));
    network.advance_time(HOUR);
    assert_eq!(get_report_time(&network), Some(report_time));
    network.apply_action(relay, build_report(1)).unwrap();
    assert_eq!(network.apply_action(relay, build_report(2)), Err(Rejection::TooManyReports));
}

#[test]
fn limits_stranding_reports_and_address_changes_independently() {
    let relay = Party::Relay(0);
    for report_mask in 0..1 << 6 {
        let (mut network, mut counts) = (Network::new(build_plan(24)), [0; 2]);
        for sequence in 0..6 {
            let is_report = report_mask >> sequence & 1 == 1;
            let mut node = relay.describe_node();
            node.address = format!("host-{sequence}.example:7400");
            let action = match is_report {
                true => Action::ReportStrandedFragments { sequence },
                false => Action::UpdateNode { node, sequence },
            };
            counts[usize::from(is_report)] += 1;
            let result = network.apply_action(relay, action);
            assert_eq!(result.is_ok(), counts[usize::from(is_report)] <= 2, "counts={counts:?}: {result:?}");
        }
    }
}
