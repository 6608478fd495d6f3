//! Escrow and the windows of a settlement.

use std::slice;

use gullwing_ledger::Rejection;
use gullwing_ledger::report::{ClaimState, Phase, Query};
use gullwing_ledger::transaction::{Action, Decision};
use gullwing_ledger::trie::Commitment;
use gullwing_protocol::certificate::Statement;
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::time::Epoch;
use gullwing_protocol::token::{IssuerKey, Modulus, PossessionProof};
use gullwing_protocol::token_signer::TokenSigner;

use crate::network::{EPOCH, ISSUER_BALANCE, MINUTE, Network, Party, SIGNERS, TREASURY, build_plan};
use crate::receipts::{Claimant, Settlement, create_deliveries, get_storage_operator, get_storage_relay};

const RELAY: Party = get_storage_relay(0);

#[test]
fn pays_from_escrow_gives_a_tenth_to_the_treasury_and_refunds_the_rest() {
    let mut settlement = Settlement::new(500, 0, 0);
    settlement.settle_claims(&[Claimant::new(RELAY, &create_deliveries(20, 0), 0)]);
    assert_eq!(settlement.network.query_relay(RELAY).settled_credit, 18);
    assert_eq!(settlement.network.sum_balances([get_storage_operator(0)]), 18);
    assert_eq!(settlement.network.sum_balances([Party::Issuer(0)]), ISSUER_BALANCE - 20);
    assert_eq!(settlement.network.query_state(Query::Summary).summary.treasury, TREASURY + 2);
}

#[test]
fn refunds_a_key_without_claims_or_with_only_a_failed_one() {
    for leaf_count in [0, u32::MAX] {
        let mut settlement = Settlement::new(500, 0, 0);
        settlement.open_claim_window();
        if leaf_count > 0 {
            let root = Commitment { leaf_count, ..Commitment::EMPTY };
            settlement.network.apply_action(RELAY, Action::Claim { key_id: settlement.key_id, root }).unwrap();
            settlement.draw_challenge();
        }
        settlement.close_window();
        assert_eq!(settlement.query_phase(), None);
        assert_eq!(settlement.network.sum_balances([Party::Issuer(0)]), ISSUER_BALANCE, "leaf_count={leaf_count}");
    }
}

#[test]
fn refunds_nothing_for_receipts_that_a_reused_token_has_voided() {
    let claimants = [0, 1].map(|seed| Claimant::new(get_storage_relay(seed), &create_deliveries(20, seed.into()), 0));
    let mut settlement = Settlement::new(500, 0, 0);
    settlement.settle_claims(&claimants);
    assert_eq!(settlement.network.sum_balances((0..2).map(get_storage_operator)), 0);
    assert_eq!(settlement.network.sum_balances([Party::Issuer(0)]), ISSUER_BALANCE - 40);
}

#[test]
fn the_treasury_gains_from_every_sample_however_much_escrow_is_unused() {
    // The leaves are random. Their count is odd, so at least one of the four buckets has more than its share.
    let claimants = [Claimant::new(RELAY, &create_deliveries(21, 0), 0)];
    let mut max_credit = 0;
    for beacon_seed in 0..48 {
        let mut settlement = Settlement::new(500, 2, beacon_seed);
        settlement.settle_claims(&claimants);
        max_credit = max_credit.max(settlement.network.query_relay(RELAY).settled_credit);
        let treasury = settlement.network.query_state(Query::Summary).summary.treasury;
        assert!(treasury >= TREASURY + beacon_seed + 2, "beacon_seed={beacon_seed}");
    }
    assert!(max_credit > 21, "no sample exceeded the claim");
}

#[test]
fn pays_for_a_single_message_despite_rounding() {
    let deliveries = create_deliveries(1, 0);
    let claimants: Vec<_> =
        (0..5).map(|index| Claimant::new(get_storage_relay(index), &deliveries, index as u8)).collect();
    let mut settlement = Settlement::new(5, 0, 0);
    settlement.settle_claims(&claimants);
    assert!((4..=5).contains(&settlement.network.sum_balances((0..5).map(get_storage_operator))));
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
    settlement.respond_to_audit(&claimant, challenge);
    assert_eq!(settlement.query_claim(RELAY), ClaimState::Paid { unique_leaf_count: 10, credit: 9 });
}

#[test]
fn lists_the_funded_keys_of_admitted_issuers_only() {
    let (mut network, issuer) = (Network::new(build_plan(24)), Party::Issuer(1));
    let signer = TokenSigner::generate(Epoch(3));
    assert_eq!(network.fund_key(issuer, &signer, 0), Err(Rejection::Unauthorized));
    network.approve_decision(Decision::AdmitIssuer(issuer.describe_node()));
    network.approve_decision(Decision::Grant { account: issuer.derive_account(), amount: 100 });
    network.fund_key(issuer, &signer, 30).unwrap();
    network.fund_key(issuer, &signer, 70).unwrap();
    assert_eq!(network.fund_key(issuer, &signer, 30), Err(Rejection::AlreadyApplied));
    assert_eq!(network.fund_key(issuer, &signer, 101), Err(Rejection::InsufficientBalance { balance: 30, amount: 31 }));
    assert_eq!(network.fund_key(issuer, &SIGNERS[0], 1), Err(Rejection::Unauthorized));
    let mut fund_invalid_key = |epoch| {
        let (key, possession_proof) = (IssuerKey { epoch, modulus: Modulus([0; _]) }, PossessionProof([0; _]).into());
        network.apply_action(issuer, Action::FundKey { key, possession_proof, total_escrow: 5 })
    };
    assert_eq!(fund_invalid_key(Epoch(3)), Err(Rejection::KeyEpochInUse { epoch: Epoch(3) }));
    assert_eq!(fund_invalid_key(Epoch(4)), Err(Rejection::InvalidIssuerKey));

    network.advance_time(MINUTE / 4);
    let entry = network.ledger.directory().find_issuer(&issuer.derive_id()).unwrap();
    assert_eq!((entry.keys.as_slice(), entry.escrow), (slice::from_ref(signer.public_key()), 70));
}

#[test]
fn refuses_a_key_that_another_issuer_copies_from_a_pending_transaction() {
    let (mut network, owner, other_issuer) = (Network::new(build_plan(24)), Party::Issuer(0), Party::Issuer(1));
    network.approve_decision(Decision::AdmitIssuer(other_issuer.describe_node()));
    network.approve_decision(Decision::Grant { account: other_issuer.derive_account(), amount: 5 });
    let funding = Action::build_funding(&TokenSigner::generate(Epoch(3)), &owner.derive_id(), 5);
    assert_eq!(network.apply_action(other_issuer, funding.clone()), Err(Rejection::InvalidSignature));
    assert_eq!(network.apply_action(owner, funding), Ok(()));
}
