//! Dishonest claims, at audit rate 1 and below.

use std::slice;
use std::sync::LazyLock;

use gullwing_ledger::Rejection;
use gullwing_ledger::audit::{AuditFailure, AuditResponse, Challenge};
use gullwing_ledger::report::{ClaimState, Phase};
use gullwing_ledger::transaction::{Action, Decision};
use gullwing_ledger::trie::{Commitment, Proof, ProofError, ProofNode, SubtreeHash, TrieLeaf as _, get_key_bit};
use gullwing_protocol::token_signer::TokenSigner;

use crate::network::{EPOCH, MINUTE, Party, SIGNERS, TREASURY, build_plan};
use crate::receipts::{
    Claimant, Delivery, Leaf, Settlement, create_deliveries, get_storage_operator, get_storage_relay,
};

const ESCROW: u64 = 8_000;
const HONEST_COUNT: usize = 100;
const RELAY: Party = get_storage_relay(0);
const OTHER_RELAY: Party = get_storage_relay(1);

/// The last one is not in any honest claim.
static DELIVERIES: LazyLock<Vec<Delivery>> = LazyLock::new(|| create_deliveries(HONEST_COUNT + 1, 0));

fn build_honest_claimant(relay: Party, fragment_index: u8) -> Claimant {
    Claimant::new(relay, &DELIVERIES[..HONEST_COUNT], fragment_index)
}

fn count_bucket_leaves(leaves: &[Leaf], challenge: &Challenge) -> u32 {
    leaves.iter().filter(|(key, _)| challenge.compute_bucket().contains(key)).count() as u32
}

/// Checks that `state` pays for exactly the leaves of `paid_leaves` in the bucket.
#[track_caller]
fn assert_paid_for(state: ClaimState, paid_leaves: &[Leaf], challenge: &Challenge) {
    let ClaimState::Paid { unique_leaf_count, credit } = state else { panic!("expected a payment, got {state:?}") };
    assert_eq!(unique_leaf_count, count_bucket_leaves(paid_leaves, challenge));
    let expected_credit = 0.9 * f64::from(unique_leaf_count << challenge.bucket_bit_count);
    assert!((credit as f64 - expected_credit).abs() < 0.99, "credit={credit}, expected {expected_credit}");
}

/// Adds `padding` to an honest claim. The claim must fail if the audit opens that leaf, and otherwise be paid for
/// the honest leaves only.
#[track_caller]
fn assert_padding_earns_nothing(padding: Leaf, reason: AuditFailure) {
    let (mut claimant, honest_claimant) = (build_honest_claimant(RELAY, 0), build_honest_claimant(OTHER_RELAY, 1));
    let padding_rank = claimant.leaves.iter().filter(|(key, _)| *key < padding.0).count() as u32;
    claimant.leaves.push(padding);
    let mut sampled_count = 0;
    for (bucket_bit_count, beacon_seed) in (0..12).map(|seed| (3, seed)).chain([(0, 0)]) {
        let mut settlement = Settlement::new(ESCROW, bucket_bit_count, beacon_seed);
        let challenge = settlement.settle_claims(&[claimant.clone(), honest_claimant.clone()]);
        assert_eq!(challenge.bucket_bit_count, bucket_bit_count);
        let (trie, parameters) = (claimant.build_trie(), &settlement.network.genesis.parameters);
        let is_sampled = trie.find_ranks(&challenge.compute_bucket()).contains(&padding_rank)
            || challenge
                .draw_spot_checks(RELAY.derive_id(), trie.root().leaf_count, parameters)
                .any(|rank| rank == padding_rank);
        if is_sampled {
            assert_eq!(settlement.query_claim(RELAY), ClaimState::Failed { reason });
            assert_eq!(settlement.network.sum_balances([get_storage_operator(0)]), 0);
        } else {
            assert_paid_for(settlement.query_claim(RELAY), &claimant.leaves[..HONEST_COUNT], &challenge);
        }
        assert_paid_for(settlement.query_claim(OTHER_RELAY), &honest_claimant.leaves, &challenge);
        sampled_count += usize::from(is_sampled);
    }
    assert!(sampled_count > 0);
}

fn sign_spare_leaf(relay: Party) -> Leaf {
    DELIVERIES[HONEST_COUNT].sign_leaf(0, relay)
}

#[test]
fn never_credits_an_invented_token() {
    let (_, mut record) = sign_spare_leaf(RELAY);
    record.manifest.token.one_time_key = RELAY.derive_id().0;
    assert_padding_earns_nothing((record.compute_key(), record), AuditFailure::InvalidToken);
}

#[test]
fn never_credits_an_invented_preimage() {
    let mut leaf = sign_spare_leaf(RELAY);
    leaf.1.receipt.preimage.0[0] ^= 1;
    assert_padding_earns_nothing(leaf, AuditFailure::InvalidPreimage);
}

#[test]
fn never_credits_an_altered_manifest() {
    let mut leaf = sign_spare_leaf(RELAY);
    leaf.1.manifest.group.0 += 1;
    assert_padding_earns_nothing(leaf, AuditFailure::InvalidManifest);
}

#[test]
fn never_credits_another_relays_receipt() {
    assert_padding_earns_nothing(sign_spare_leaf(OTHER_RELAY), AuditFailure::InvalidReceiptSignature);
}

#[test]
fn never_credits_a_misplaced_or_repeated_leaf() {
    for (mut key, record) in
        [sign_spare_leaf(RELAY), DELIVERIES[0].sign_leaf(0, RELAY), DELIVERIES[0].sign_leaf(2, RELAY)]
    {
        key[0] ^= 0x80;
        assert_padding_earns_nothing((key, record), ProofError::MisplacedLeaf.into());
    }
}

#[test]
fn fails_a_relay_that_the_draw_did_not_select() {
    let forwarding_relay = Party::Relay(1);
    for bucket_bit_count in [0, 3] {
        let mut settlement = Settlement::new(ESCROW, bucket_bit_count, 0);
        settlement.settle_claims(&[build_honest_claimant(forwarding_relay, 0)]);
        assert_eq!(
            settlement.query_claim(forwarding_relay),
            ClaimState::Failed { reason: AuditFailure::IneligibleRelay }
        );
    }
}

/// Publishes `root` for `claimant`, submits its first response after `alter_response`, and checks the failure.
#[track_caller]
fn assert_response_fails(
    claimant: &Claimant,
    root: Commitment,
    error: ProofError,
    alter_response: impl Fn(&mut AuditResponse),
) {
    for bucket_bit_count in [0, 3] {
        let mut settlement = Settlement::new(ESCROW, bucket_bit_count, 0);
        settlement.open_claim_window();
        settlement.network.apply_action(RELAY, Action::Claim { key_id: settlement.key_id, root }).unwrap();
        let challenge = settlement.draw_challenge();
        let mut response = AuditResponse { root, ..settlement.build_responses(claimant, challenge).remove(0) };
        alter_response(&mut response);
        settlement.network.apply_action(RELAY, Action::Audit(response)).unwrap();
        assert_eq!(settlement.query_claim(RELAY), ClaimState::Failed { reason: error.into() });
    }
}

#[test]
fn fails_an_inflated_root_count() {
    let claimant = build_honest_claimant(RELAY, 0);
    let root = Commitment { leaf_count: HONEST_COUNT as u32 + 1, ..claimant.build_trie().root() };
    assert_response_fails(&claimant, root, ProofError::WrongRoot, |_| {});
}

#[test]
fn fails_a_count_inflated_by_a_subtree_without_leaves() {
    let claimant = Claimant::new(RELAY, &DELIVERIES[..1], 0);
    let (key, record) = &claimant.leaves[0];
    let padding = Commitment { hash: SubtreeHash([1; 32]), leaf_count: 1_000 };
    let mut children =
        [(Commitment::from_leaf(record), ProofNode::Leaf(record.clone())), (padding, ProofNode::Pruned(padding))];
    children.rotate_left(get_key_bit(key, 0));
    let root = Commitment::from_children(children[0].0, children[1].0).unwrap();
    assert_response_fails(&claimant, root, ProofError::WrongLeaves, |response| {
        response.proof = Proof::from_iter([ProofNode::Branch, children[0].1.clone(), children[1].1.clone()]);
    });
}

#[test]
fn fails_a_response_that_withholds_one_sampled_leaf() {
    let claimant = build_honest_claimant(RELAY, 0);
    assert_response_fails(&claimant, claimant.build_trie().root(), ProofError::WrongLeaves, |response| {
        let mut is_first_leaf = true;
        let prune_first_leaf = |node| match node {
            ProofNode::Leaf(record) if std::mem::take(&mut is_first_leaf) => {
                ProofNode::Pruned(Commitment::from_leaf(record))
            }
            node => node,
        };
        let nodes: Vec<_> = response.proof.iter().map(prune_first_leaf).collect();
        response.proof = borsh::from_slice(&borsh::to_vec(&nodes).unwrap()).unwrap();
    });
}

#[test]
fn fails_a_missing_response_without_voiding_the_receipts_of_others() {
    for bucket_bit_count in [0, 3] {
        let mut settlement = Settlement::new(ESCROW, bucket_bit_count, 0);
        let claimants = [build_honest_claimant(RELAY, 0), build_honest_claimant(OTHER_RELAY, 0)];
        settlement.publish_claims(&claimants);
        let challenge = settlement.draw_challenge();
        settlement.respond_to_audit(&claimants[1], challenge);
        settlement.close_window();
        assert_eq!(settlement.query_claim(RELAY), ClaimState::Failed { reason: AuditFailure::MissingResponse });
        assert_paid_for(settlement.query_claim(OTHER_RELAY), &claimants[1].leaves, &challenge);
    }
}

#[test]
fn pays_a_claim_of_several_parts_only_when_all_arrive() {
    let claimant = Claimant::new(RELAY, &create_deliveries(600, 0), 0);
    let mut settlement = Settlement::new(ESCROW, 0, 0);
    settlement.publish_claims(slice::from_ref(&claimant));
    let challenge = settlement.draw_challenge();
    let [first, second, third] = settlement.build_responses(&claimant, challenge).try_into().unwrap();
    for response in [third, first] {
        settlement.network.apply_action(RELAY, Action::Audit(response)).unwrap();
    }
    let mut incomplete = settlement.clone();
    incomplete.close_window();
    assert_eq!(incomplete.query_claim(RELAY), ClaimState::Failed { reason: AuditFailure::MissingResponse });

    let audited_length = settlement.network.ledger.encode_snapshot().len();
    settlement.network.apply_action(RELAY, Action::Audit(second)).unwrap();
    assert_eq!(settlement.query_claim(RELAY), ClaimState::Paid { unique_leaf_count: 600, credit: 540 });
    assert!(settlement.network.ledger.encode_snapshot().len() < audited_length - 344 * 32, "nullifiers were kept");
}

#[test]
fn pays_nobody_for_a_fragment_in_two_claims_and_fails_neither() {
    for bucket_bit_count in [0, 3] {
        let claimants = [build_honest_claimant(RELAY, 0), Claimant::new(OTHER_RELAY, &DELIVERIES[40..], 0)];
        let mut settlement = Settlement::new(ESCROW, bucket_bit_count, 0);
        let challenge = settlement.settle_claims(&claimants);
        assert_paid_for(settlement.query_claim(RELAY), &claimants[0].leaves[..40], &challenge);
        assert_paid_for(settlement.query_claim(OTHER_RELAY), &claimants[1].leaves[60..], &challenge);
    }
}

#[test]
fn pays_nobody_for_a_token_with_two_manifests_and_fails_no_claim() {
    for bucket_bit_count in [0, 3] {
        let mut claimants = [build_honest_claimant(RELAY, 0), Claimant::new(OTHER_RELAY, &DELIVERIES[40..], 1)];
        claimants[1].leaves.extend(Claimant::new(OTHER_RELAY, &create_deliveries(40, 1), 1).leaves);
        let mut settlement = Settlement::new(ESCROW, bucket_bit_count, 0);
        let challenge = settlement.settle_claims(&claimants);
        assert_paid_for(settlement.query_claim(RELAY), &claimants[0].leaves[40..], &challenge);
        assert_paid_for(settlement.query_claim(OTHER_RELAY), &claimants[1].leaves[..61], &challenge);
    }
}

#[test]
fn pays_an_operator_for_one_leaf_of_each_token() {
    let mut plan = build_plan(90);
    plan.parameters.preference_list_length = 30;
    let operator = get_storage_operator(0);
    plan.relays[86..].iter_mut().for_each(|relay| relay.operator = operator.derive_account());
    let relays = [RELAY, Party::Relay(86), Party::Relay(87), Party::Relay(88), Party::Relay(89)];
    let mut settlement = Settlement::from_plan(plan, 500);
    // Each of the five is alone active for a minute of the epoch, which makes it a member of the group.
    settlement.network.advance_time(2 * EPOCH);
    for active_relay in relays {
        settlement.network.attest_relays(0..4, &relays.map(|relay| (relay.derive_id(), relay == active_relay)));
        settlement.network.advance_time(MINUTE);
    }
    let claimants: Vec<_> =
        relays.into_iter().zip(0..).map(|(relay, index)| build_honest_claimant(relay, index)).collect();
    settlement.settle_claims(&claimants);
    assert!(relays.iter().all(|relay| matches!(settlement.query_claim(*relay), ClaimState::Paid { .. })));
    assert_eq!(settlement.network.sum_balances([operator]), 90);
}

#[test]
fn pays_a_small_key_in_full_while_a_large_key_of_its_epoch_is_sampled() {
    let (mut settlement, large_issuer) = (Settlement::from_plan(build_plan(24), 500), Party::Issuer(1));
    let network = &mut settlement.network;
    network.approve_decision(Decision::AdmitIssuer(large_issuer.describe_node()));
    network.approve_decision(Decision::Grant { account: large_issuer.derive_account(), amount: TREASURY });
    let large_signer = TokenSigner::generate(settlement.key.epoch);
    network.fund_key(large_issuer, &large_signer, TREASURY).unwrap();
    let claimant = build_honest_claimant(RELAY, 0);
    settlement.open_claim_window();
    let claim = Action::Claim { key_id: large_signer.public_key().compute_id(), root: claimant.build_trie().root() };
    settlement.network.apply_action(OTHER_RELAY, claim).unwrap();
    settlement.settle_claims(&[claimant]);
    assert_eq!(settlement.query_claim(RELAY), ClaimState::Paid { unique_leaf_count: 100, credit: 90 });
    settlement.key_id = large_signer.public_key().compute_id();
    assert!(
        matches!(settlement.query_phase(), Some(Phase::Auditing { challenge, .. }) if challenge.bucket_bit_count == 9)
    );
}

#[test]
fn does_not_pay_a_receipt_in_a_second_settlement() {
    for bucket_bit_count in [0, 3] {
        let claimants = [build_honest_claimant(RELAY, 0)];
        let mut first = Settlement::new(ESCROW, bucket_bit_count, 0);
        let key = SIGNERS[1].public_key().clone();
        first.network.fund_key(Party::Issuer(0), &SIGNERS[1], ESCROW).unwrap();
        first.settle_claims(&claimants);
        let credit = first.network.sum_balances([get_storage_operator(0)]);

        let repeated_claim = Action::Claim { key_id: first.key_id, root: claimants[0].build_trie().root() };
        assert_eq!(first.network.apply_action(RELAY, repeated_claim), Err(Rejection::UnknownIssuerKey));
        let republication = first.network.fund_key(Party::Issuer(0), &SIGNERS[0], ESCROW);
        assert!(matches!(republication, Err(Rejection::KeyEpochOutOfRange { .. })));

        let mut second = Settlement { network: first.network, key_id: key.compute_id(), key };
        second.settle_claims(&claimants);
        assert_eq!(second.query_claim(RELAY), ClaimState::Failed { reason: AuditFailure::InvalidToken });
        assert_eq!(second.network.sum_balances([get_storage_operator(0)]), credit);
    }
}

#[test]
fn nobody_else_can_fail_an_honest_claim() {
    let claimant = build_honest_claimant(RELAY, 0);
    let mut settlement = Settlement::new(ESCROW, 0, 0);
    settlement.publish_claims(slice::from_ref(&claimant));
    let challenge = settlement.draw_challenge();
    let mut invalid_response = settlement.build_responses(&claimant, challenge).remove(0);
    invalid_response.proof = Proof::from_iter([]);
    let mut forged = settlement.network.sign_action(OTHER_RELAY, Action::Audit(invalid_response));
    assert_eq!(settlement.network.ledger.check_transaction(&forged), Err(Rejection::WrongAuditSubject));
    forged.signer = RELAY.derive_id().0;
    assert_eq!(settlement.network.ledger.check_transaction(&forged), Err(Rejection::InvalidSignature));

    let mismatched_response =
        settlement.build_responses(&claimant, Challenge { bucket_bit_count: 4, ..challenge }).remove(0);
    assert_eq!(
        settlement.network.apply_action(RELAY, Action::Audit(mismatched_response)),
        Err(Rejection::WrongAuditSubject)
    );
    settlement.respond_to_audit(&claimant, challenge);
    assert_eq!(settlement.query_claim(RELAY), ClaimState::Paid { unique_leaf_count: 100, credit: 90 });
}

#[test]
fn opens_only_the_first_leaves_of_an_oversized_bucket() {
    let mut settlement = Settlement::new(5, 0, 0);
    settlement.settle_claims(&[Claimant::new(RELAY, &create_deliveries(200, 0), 0)]);
    let ClaimState::Paid { unique_leaf_count, credit } = settlement.query_claim(RELAY) else {
        panic!("the claim failed")
    };
    assert!((68..=100).contains(&unique_leaf_count), "unique_leaf_count={unique_leaf_count}");
    assert!((4..=5).contains(&credit), "credit={credit}");
}
