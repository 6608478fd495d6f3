//! What one operator, relay or issuer cannot do, and what a quorum can do about it.

use gullwing_ledger::executor::SerialExecutor;
use gullwing_ledger::report::{ClaimState, RelayState};
use gullwing_ledger::transaction::{Action, Decision, IssuerCheckpoint, MAX_MIRROR_COUNT, Proposal};
use gullwing_ledger::{Rejection, Rules};
use gullwing_protocol::directory::{DirectoryView, Mirror, NodeDescriptor, OnionKey};
use gullwing_protocol::signature::{AccountId, NodeId};
use gullwing_protocol::time::Epoch;
use gullwing_protocol::token_signer::TokenSigner;

use crate::network::{EPOCH, HOUR, MINUTE, Network, Party, SIGNERS, build_plan};
use crate::receipts::{Claimant, Settlement, create_deliveries, get_storage_relay};

fn describe_at(party: Party, address: &str) -> NodeDescriptor {
    NodeDescriptor { address: address.into(), ..party.describe_node() }
}

fn update_node(network: &mut Network, party: Party, node: NodeDescriptor) -> Result<(), Rejection> {
    let sequence = network.ledger.get_next_sequence(&node.id);
    network.apply_action(party, Action::UpdateNode { node, sequence })
}

fn register_at(network: &mut Network, relay: Party, operator: Party, address: &str) -> Result<(), Rejection> {
    let account = operator.derive_account();
    network.approve_decision(Decision::Grant { account, amount: network.genesis.parameters.relay_bond });
    let registration = Action::build_registration(
        describe_at(relay, address),
        &relay.derive_key(),
        account,
        network.ledger.directory(),
    );
    network.apply_action(operator, registration)
}

#[test]
fn refuses_a_new_onion_key_an_unchanged_descriptor_and_a_third_address_within_an_epoch() {
    for party in [Party::Relay(0), Party::Issuer(0)] {
        let network = &mut Network::new(build_plan(24));
        let rekeyed = NodeDescriptor { onion_key: OnionKey([1; 32]), ..describe_at(party, "a.example:1") };
        assert_eq!(update_node(network, party, rekeyed), Err(Rejection::OnionKeyChanged));
        assert_eq!(update_node(network, party, party.describe_node()), Err(Rejection::AlreadyApplied));
        for address in ["a.example:1", "a.example:2"] {
            update_node(network, party, describe_at(party, address)).unwrap();
            network.advance_time(HOUR);
        }
        let expected = Err(Rejection::TooManyAddressChanges { delay_s: 22 * 3_600 + 1 });
        assert_eq!(update_node(network, party, party.describe_node()), expected);
        network.advance_time(22 * HOUR);
        update_node(network, party, party.describe_node()).unwrap();
    }
}

#[test]
fn refuses_an_update_of_a_retired_relay() {
    let (network, relay) = (&mut Network::new(build_plan(24)), Party::Relay(0));
    network.apply_action(relay, Action::RetireRelay { relay: relay.derive_id() }).unwrap();
    assert_eq!(update_node(network, relay, describe_at(relay, "a.example:1")), Err(Rejection::Unauthorized));
}

#[test]
fn limits_the_relays_of_an_operator_until_one_retires_or_a_quorum_raises_the_limit() {
    let (network, operator) = (&mut Network::new(build_plan(24)), Party::Operator(0));
    let register = |network: &mut Network, index| register_at(network, Party::Relay(index), operator, "10.0.0.1:1");
    (101..116).for_each(|index| register(network, index).unwrap());
    assert_eq!(register(network, 116), Err(Rejection::OperatorLimit { limit: 16 }));
    network.apply_action(operator, Action::RetireRelay { relay: Party::Relay(0).derive_id() }).unwrap();
    register(network, 116).unwrap();
    network.approve_decision(Decision::SetRelayLimit { operator: operator.derive_account(), relay_count: 17 });
    register(network, 117).unwrap();
    assert_eq!(register(network, 118), Err(Rejection::OperatorLimit { limit: 17 }));
}

#[test]
fn limits_the_relays_of_a_public_prefix_across_operators() {
    let network = &mut Network::new(build_plan(24));
    let mut register = |index| {
        register_at(network, Party::Relay(index), Party::Operator(index), &format!("[2001:db8:0:{index}::1]:1"))
    };
    (100..108).for_each(|index| register(index).unwrap());
    let expected = Err(Rejection::PrefixLimit("2001:db8::/48".into()));
    assert_eq!(register(108), expected);
    let mut move_relay = |relay| update_node(network, relay, describe_at(relay, "[2001:db8::2]:2"));
    assert_eq!(move_relay(Party::Relay(0)), expected);
    assert_eq!(move_relay(Party::Relay(100)), Ok(()));
}

#[test]
fn lists_no_key_without_escrow() {
    let (mut network, issuer) = (Network::new(build_plan(24)), Party::Issuer(0));
    let expected = Err(Rejection::InsufficientEscrow { escrow: 4, token_cost: 5 });
    assert_eq!(network.fund_key(issuer, &TokenSigner::generate(Epoch(3)), 4), expected);
    network.fund_key(issuer, &SIGNERS[1], 5).unwrap();
    network.advance_time(MINUTE);
    assert_eq!(network.ledger.directory().directory().issuers[0].keys, [SIGNERS[1].public_key().clone()]);
}

#[test]
fn publishes_a_suspension_and_its_end_in_updates_and_files() {
    let Settlement { mut network, key_id, .. } = Settlement::new(500, 0, 0);
    let (issuer, mut view) = (Party::Issuer(0), DirectoryView::from_genesis(&network.genesis));
    for (decision, expected_funding) in [
        (Decision::SuspendIssuer(issuer.derive_id()), Err(Rejection::IssuerSuspended)),
        (Decision::ResumeIssuer(issuer.derive_id()), Ok(())),
    ] {
        network.approve_decision(decision);
        // The second update has no settings.
        for delay in [MINUTE / 4, MINUTE] {
            network.advance_time(delay);
            view = view.apply_update(&network.certify_directory().encode_update(view.timestamp()).unwrap()).unwrap();
            view = DirectoryView::decode_file(&network.genesis, &view.encode_file()).unwrap();
            assert_eq!(view.get_issuer_key(&key_id).unwrap().is_suspended, expected_funding.is_err());
        }
        assert_eq!(network.fund_key(issuer, &SIGNERS[0], 600), expected_funding);
    }
}

#[test]
fn pays_for_earlier_receipts_of_an_ejected_relay_and_a_suspended_issuer() {
    let (mut settlement, relay) = (Settlement::new(500, 0, 0), get_storage_relay(0));
    let network = &mut settlement.network;
    network.advance_time(3 * EPOCH);
    network.approve_decision(Decision::SuspendIssuer(Party::Issuer(0).derive_id()));
    network.approve_decision(Decision::EjectRelay(relay.derive_id()));
    network.attest_relays(0..4, &[(relay.derive_id(), true)]);
    network.advance_time(MINUTE / 4);
    assert_eq!(network.query_relay(relay).state, RelayState::Retired);
    assert!(!network.ledger.directory().find_relay(&relay.derive_id()).unwrap().is_active());
    settlement.settle_claims(&[Claimant::new(relay, &create_deliveries(10, 0), 0)]);
    assert_eq!(settlement.query_claim(relay), ClaimState::Paid { unique_leaf_count: 10, credit: 9 });
}

#[test]
fn replaces_an_issuers_checkpoint_only_from_the_current_one() {
    let mut network = Network::new(build_plan(24));
    let [first, second] = [1, 2].map(|byte| IssuerCheckpoint([byte; _]));
    let mut publish =
        |party, previous, checkpoint| network.apply_action(party, Action::Checkpoint { previous, checkpoint });
    assert_eq!(publish(Party::Relay(0), None, first), Err(Rejection::Unauthorized));
    publish(Party::Issuer(0), None, first).unwrap();
    publish(Party::Issuer(0), Some(first), second).unwrap();
    assert_eq!(publish(Party::Issuer(0), None, first), Err(Rejection::StaleCheckpoint));
}

#[test]
fn refuses_too_many_mirrors_and_a_mirror_without_a_port() {
    let (mut network, validator) = (Network::new(build_plan(24)), Party::Validator(0));
    let mut vote_for_mirrors = |address: &str, mirror_count| {
        let mirrors = vec![Mirror { id: validator.derive_id(), address: address.into() }; mirror_count];
        network.apply_action(validator, Action::Vote(Proposal { nonce: 1, decision: Decision::SetMirrors(mirrors) }))
    };
    assert_eq!(vote_for_mirrors("a.example:1", MAX_MIRROR_COUNT + 1), Err(Rejection::TooManyMirrors));
    assert!(matches!(vote_for_mirrors("a.example", 1), Err(Rejection::InvalidAddress(_))));
    assert_eq!(vote_for_mirrors("a.example:1", MAX_MIRROR_COUNT), Ok(()));
}

#[test]
fn refuses_a_grant_or_an_issuer_whose_id_is_no_key_from_version_3() {
    // The first is not on the curve, and the second is outside the group of the keys.
    for id in [[7; 32], [1; 32]] {
        let node = NodeDescriptor { id: NodeId(id), ..Party::Issuer(1).describe_node() };
        for decision in [Decision::Grant { account: AccountId(id), amount: 1 }, Decision::AdmitIssuer(node)] {
            let (mut network, vote) = (Network::new(build_plan(24)), Action::Vote(Proposal { nonce: 0, decision }));
            let stored_votes = [network.sign_action(Party::Validator(0), vote.clone())];
            let now = network.ledger.timestamp();
            assert_eq!(network.ledger.apply_block_with_rules(Rules::V2, now, &stored_votes, &SerialExecutor), [Ok(())]);
            assert!(matches!(network.apply_action(Party::Validator(1), vote), Err(Rejection::InvalidId(_))));
        }
    }
}

#[test]
fn refuses_a_vote_for_a_decision_that_a_later_one_has_replaced() {
    let (issuer, operator) = (Party::Issuer(0).derive_id(), Party::Operator(0).derive_account());
    let mirror = Mirror { id: Party::Validator(0).derive_id(), address: "a.example:1".into() };
    for decisions in [
        [Decision::SuspendIssuer(issuer), Decision::ResumeIssuer(issuer)],
        [Decision::ResumeIssuer(issuer), Decision::SuspendIssuer(issuer)],
        [vec![mirror], Vec::new()].map(Decision::SetMirrors),
        [1, 2].map(|relay_count| Decision::SetRelayLimit { operator, relay_count }),
    ] {
        let mut network = Network::new(build_plan(24));
        let vote = Action::Vote(Proposal { nonce: network.ledger.height(), decision: decisions[0].clone() });
        for (decision, expected) in decisions.into_iter().zip([Rejection::AlreadyApplied, Rejection::UsedNonce]) {
            network.approve_decision(decision);
            assert_eq!(network.apply_action(Party::Validator(3), vote.clone()), Err(expected));
        }
    }
}

#[test]
fn refuses_a_new_node_whose_onion_key_has_low_order() {
    let (mut network, relay, operator) = (Network::new(build_plan(24)), Party::Relay(30), Party::Operator(30));
    let account = operator.derive_account();
    network.approve_decision(Decision::Grant { account, amount: network.genesis.parameters.relay_bond });
    for first_byte in [0, 1] {
        let onion_key = OnionKey(std::array::from_fn(|index| if index == 0 { first_byte } else { 0 }));
        let node = NodeDescriptor { onion_key, ..describe_at(relay, "10.0.0.1:1") };
        let action = Action::build_registration(node, &relay.derive_key(), account, network.ledger.directory());
        assert_eq!(network.apply_action(operator, action), Err(Rejection::InvalidOnionKey));
    }
}
