//! Escrow and the windows of a settlement.

use std::slice;

use gullwing_ledger::Rejection;
use gullwing_ledger::report::{ClaimState, Phase, Query};
use gullwing_ledger::transaction::{Action, Decision};
use gullwing_ledger::trie::Commitment;
use gullwing_protocol::certificate::Statement;
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::time::Epoch;
use gullwing_protocol::token::{IssuerKey, Modulus};

use crate::network::{EPOCH, ISSUER_BALANCE, MINUTE, Network, Party, SIGNERS, TREASURY, build_plan};
use crate::receipts::{Claimant, Settlement, create_deliveries, get_storage_relay};

const RELAY: Party = get_storage_relay(0);

#[test]
fn pays_from_escrow_and_gives_the_rest_to_the_treasury() {
    let mut settlement = Settlement::new(500, 0, 0);
    settlement.settle_claims(&[Claimant::new(RELAY, &create_deliveries(20, 0), 0)]);
    assert_eq!(settlement.network.query_relay(RELAY).settled_credit, 18);
    assert_eq!(settlement.network.sum_balances([Party::Operator(0)]), 18);
    assert_eq!(settlement.network.sum_balances([Party::Issuer(0)]), ISSUER_BALANCE - 500);
    assert_eq!(settlement.network.query_state(Query::Summary).summary.treasury, TREASURY + 482);
}

#[test]
fn pays_for_a_single_message_despite_rounding() {
    let deliveries = create_deliveries(1, 0);
    let claimants: Vec<_> =
        (0..5).map(|index| Claimant::new(get_storage_relay(index), &deliveries, index as u8)).collect();
    let mut settlement = Settlement::new(5, 0, 0);
    settlement.settle_claims(&claimants);
    assert!((4..=5).contains(&settlement.network.sum_balances((0..10).map(Party::Operator))));
}

#[test]
fn accepts_one_short_claim_within_the_window() {
    let mut settlement = Settlement::new(500, 0, 0);
    let (key_id, root) = (settlement.key_id, Commitment { leaf_count: 400_000, ..Commitment::EMPTY });
    let claim = Action::Claim { key_id, root };
    assert_eq!(encode_value(&settlement.network.sign_action(RELAY, claim.clone())).len(), 149);
    assert_eq!(settlement.network.apply_action(RELAY, claim.clone()), Err(Rejection::WrongPhase));
    settlement.open_claim_window();
    let empty_claim = Action::Claim { key_id, root: Commitment::EMPTY };
    assert_eq!(settlement.network.apply_action(RELAY, empty_claim.clone()), Err(Rejection::EmptyClaim));
    assert_eq!(settlement.network.apply_action(Party::Relay(999), claim.clone()), Err(Rejection::UnknownRelay));
    settlement.network.apply_action(RELAY, claim.clone()).unwrap();
    assert_eq!(settlement.network.apply_action(RELAY, empty_claim), Err(Rejection::ConflictingClaim));
    settlement.close_window();
    assert_eq!(settlement.network.apply_action(get_storage_relay(1), claim), Err(Rejection::WrongPhase));
}

#[test]
fn accepts_only_the_signature_of_an_open_beacon_round() {
    let mut settlement = Settlement::new(500, 0, 0);
    settlement.publish_claims(&[Claimant::new(RELAY, &create_deliveries(1, 0), 0)]);
    let [valid, invalid] = [0, 1].map(|round| Action::Beacon {
        round: 0,
        signature: settlement.network.sign_statement(Statement::Beacon { round }),
    });
    assert!(settlement.network.ledger.list_pending_beacons().is_empty());
    assert_eq!(settlement.network.apply_action(RELAY, valid.clone()), Err(Rejection::UnknownBeaconRound));
    settlement.close_window();
    assert_eq!(settlement.network.apply_action(RELAY, invalid), Err(Rejection::InvalidSignature));
    settlement.network.apply_action(RELAY, valid).unwrap();
}

#[test]
fn keeps_both_windows_open_through_an_outage() {
    let claimant = Claimant::new(RELAY, &create_deliveries(10, 0), 0);
    let mut settlement = Settlement::new(500, 0, 0);
    settlement.network.advance_time(40 * EPOCH);
    settlement.network.advance_time(40 * EPOCH);
    assert_eq!(settlement.query_phase(), Some(Phase::Claiming { remaining_ms: 45 * 3_600_000 }));
    settlement.publish_claims(slice::from_ref(&claimant));
    let challenge = settlement.draw_challenge();
    settlement.network.advance_time(40 * EPOCH);
    settlement.answer_audit(&claimant, challenge);
    assert_eq!(settlement.query_claim(RELAY), ClaimState::Paid { unique_leaf_count: 10, credit: 9 });
}

#[test]
fn lists_the_funded_keys_of_admitted_issuers_only() {
    let (mut network, issuer) = (Network::new(build_plan(24)), Party::Issuer(1));
    let key = IssuerKey { epoch: Epoch(3), ..SIGNERS[0].public_key().clone() };
    let fund_key = |network: &mut Network, key: &IssuerKey, total_escrow| {
        network.apply_action(issuer, Action::FundKey { key: key.clone(), total_escrow })
    };
    assert_eq!(fund_key(&mut network, &key, 0), Err(Rejection::Unauthorized));
    network.approve_decision(Decision::AdmitIssuer(issuer.describe_node()));
    network.approve_decision(Decision::Grant { account: issuer.derive_account(), amount: 100 });
    fund_key(&mut network, &key, 30).unwrap();
    fund_key(&mut network, &key, 70).unwrap();
    assert_eq!(fund_key(&mut network, &key, 30), Err(Rejection::AlreadyApplied));
    assert_eq!(fund_key(&mut network, &key, 101), Err(Rejection::InsufficientBalance { balance: 30, amount: 31 }));
    assert_eq!(fund_key(&mut network, SIGNERS[0].public_key(), 1), Err(Rejection::Unauthorized));
    let build_invalid_key = |epoch| IssuerKey { epoch: Epoch(epoch), modulus: Modulus([0; 256]) };
    assert_eq!(fund_key(&mut network, &build_invalid_key(3), 1), Err(Rejection::KeyEpochInUse { epoch: Epoch(3) }));
    assert_eq!(fund_key(&mut network, &build_invalid_key(4), 1), Err(Rejection::InvalidIssuerKey));

    network.advance_time(MINUTE / 4);
    let entry = network.ledger.directory().find_issuer(&issuer.derive_id()).unwrap();
    assert_eq!((entry.keys.as_slice(), entry.escrow), (slice::from_ref(&key), 70));
}
