//! A sender, a recipient, 30 relays and an issuer that cooperate to earn more than they escrow.

use std::collections::BTreeMap;

use gullwing_ledger::audit::Challenge;

use crate::network::{ISSUER_BALANCE, Party};
use crate::receipts::{Claimant, Settlement, create_deliveries, get_storage_operator, get_storage_relay};

const RELAY_COUNT: u32 = 30;
const TOKEN_COUNT: usize = 60;
const ESCROW: u64 = 5 * TOKEN_COUNT as u64;

fn get_bucket_number(challenge: &Challenge) -> u8 {
    challenge.compute_bucket().key[0].unbounded_shr(8 - u32::from(challenge.bucket_bit_count))
}

/// Returns the share of its escrow that the coalition gets back, averaged over every bucket that a beacon can
/// select, if only the first `responder_count` claimants answer.
fn compute_mean_return(claimants: &[Claimant], responder_count: usize, bucket_bit_count: u8) -> f64 {
    let mut returns = BTreeMap::new();
    for beacon_seed in 0.. {
        let mut settlement = Settlement::new(ESCROW, bucket_bit_count, beacon_seed);
        settlement.publish_claims(claimants);
        let challenge = settlement.draw_challenge();
        returns.entry(get_bucket_number(&challenge)).or_insert_with(|| {
            claimants[..responder_count].iter().for_each(|claimant| settlement.respond_to_audit(claimant, challenge));
            settlement.close_window();
            let members = (0..RELAY_COUNT).map(get_storage_operator).chain([Party::Issuer(0)]);
            settlement.network.sum_balances(members) - (ISSUER_BALANCE - ESCROW)
        });
        if returns.len() == 1 << bucket_bit_count {
            break;
        }
    }
    returns.values().sum::<u64>() as f64 / (ESCROW << bucket_bit_count) as f64
}

#[track_caller]
fn assert_coalition_loses(claimants: &[Claimant], responder_count: usize, expected_return: f64) {
    assert_eq!(compute_mean_return(claimants, responder_count, 0), expected_return);
    let sampled_return = compute_mean_return(claimants, responder_count, 2);
    assert!((expected_return / 2.0..=expected_return).contains(&sampled_return), "mean return {sampled_return}");
}

/// Gives each set of five relays its own sixth of `token_count` envelopes.
fn distribute_deliveries(token_count: usize) -> Vec<Claimant> {
    let deliveries = create_deliveries(token_count, 0);
    let shares: Vec<_> = deliveries.chunks(token_count / 6).collect();
    (0..RELAY_COUNT)
        .map(|rank| Claimant::new(get_storage_relay(rank), shares[rank as usize / 5], rank as u8 % 5))
        .collect()
}

/// Spends every token on six envelopes, each at its own five relays.
fn reuse_tokens() -> Vec<Claimant> {
    let copies: Vec<_> = (0..6).map(|seed| create_deliveries(TOKEN_COUNT, seed)).collect();
    (0..RELAY_COUNT)
        .map(|rank| Claimant::new(get_storage_relay(rank), &copies[rank as usize / 5], rank as u8 % 5))
        .collect()
}

#[test]
fn loses_a_tenth_by_inventing_traffic() {
    assert_coalition_loses(&distribute_deliveries(TOKEN_COUNT), 30, 0.9);
}

#[test]
fn loses_a_tenth_by_issuing_tokens_without_escrow() {
    assert_coalition_loses(&distribute_deliveries(3 * TOKEN_COUNT), 30, 0.9);
}

#[test]
fn loses_everything_by_reusing_tokens() {
    assert_coalition_loses(&reuse_tokens(), 30, 0.0);
}

#[test]
fn loses_a_tenth_by_abandoning_duplicates_after_the_beacon() {
    assert_coalition_loses(&reuse_tokens(), 5, 0.9);
}
