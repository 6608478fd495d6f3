//! Payments between accounts.

use gullwing_ledger::transaction::{Action, Decision, Transfer};
use gullwing_ledger::{Ledger, Rejection};
use rand::rngs::StdRng;
use rand::seq::SliceRandom as _;
use rand::{RngExt as _, SeedableRng as _};

use crate::network::{ISSUER_BALANCE, Network, Party, build_plan};

fn build_transfer(recipient: Party, amount: u64, nonce: u64) -> Action {
    Action::Transfer(Transfer { nonce, recipient: recipient.derive_account(), amount })
}

#[test]
fn refuses_a_mistyped_transfer_and_that_of_a_suspended_issuer() {
    let (mut network, issuer, operator) = (Network::new(build_plan(24)), Party::Issuer(0), Party::Operator(0));
    network.apply_action(issuer, build_transfer(operator, 10, 5)).unwrap();
    for (payer, action, expected) in [
        (issuer, build_transfer(operator, 10, 5), Rejection::AlreadyApplied),
        (issuer, build_transfer(operator, 11, 5), Rejection::StaleNonce { last_nonce: 5 }),
        (issuer, build_transfer(operator, 0, 6), Rejection::EmptyTransfer),
        (issuer, build_transfer(issuer, 1, 6), Rejection::EmptyTransfer),
        (issuer, build_transfer(Party::Relay(0), 1, 6), Rejection::UnknownAccount),
        (operator, build_transfer(issuer, 11, 0), Rejection::InsufficientBalance { balance: 10, amount: 11 }),
    ] {
        assert_eq!(network.apply_action(payer, action), Err(expected));
    }
    network.approve_decision(Decision::SuspendIssuer(issuer.derive_id()));
    assert_eq!(network.apply_action(issuer, build_transfer(operator, 1, 6)), Err(Rejection::IssuerSuspended));
    assert_eq!([issuer, operator].map(|party| network.sum_balances([party])), [ISSUER_BALANCE - 10, 10]);
}

#[test]
fn replays_in_any_order_and_across_snapshots_pay_once_and_keep_the_supply() {
    let (rng, mut network) = (&mut StdRng::seed_from_u64(0), Network::new(build_plan(24)));
    let parties = [Party::Issuer(0), Party::Operator(0), Party::Operator(1)];
    let (mut expected_balances, mut applied) = ([ISSUER_BALANCE, 0, 0], Vec::new());
    for nonce in 0..60 {
        let (payer, amount) = (rng.random_range(0..3), rng.random_range(1..ISSUER_BALANCE / 2));
        let recipient = (payer + rng.random_range(1..3)) % 3;
        let action = build_transfer(parties[recipient], amount, nonce);
        let is_covered = amount <= expected_balances[payer];
        assert_eq!(network.apply_action(parties[payer], action.clone()).is_ok(), is_covered);
        if is_covered {
            expected_balances[payer] -= amount;
            expected_balances[recipient] += amount;
            applied.push((parties[payer], action));
        }
        network.ledger = Ledger::decode_snapshot(&network.genesis, &network.ledger.encode_snapshot()).unwrap();
        for (payer, action) in applied.partial_shuffle(rng, 3).0 {
            assert!(network.apply_action(*payer, action.clone()).is_err());
        }
        assert_eq!(parties.map(|party| network.sum_balances([party])), expected_balances);
    }
}

#[test]
fn a_restart_from_any_backup_keeps_each_transfer_and_pays_none_again() {
    for seed in 0..16 {
        let (rng, mut network) = (&mut StdRng::seed_from_u64(seed), Network::new(build_plan(24)));
        let (parties, mut applied) = ([Party::Issuer(0), Party::Operator(0), Party::Operator(1)], Vec::new());
        for first_nonce in [0, 12] {
            let mut backups = Vec::new();
            for nonce in first_nonce..first_nonce + 12 {
                backups.push(network.clone());
                let (payer, amount) = (rng.random_range(0..3), rng.random_range(1..ISSUER_BALANCE / 4));
                let action = build_transfer(parties[(payer + rng.random_range(1..3)) % 3], amount, nonce);
                if network.apply_action(parties[payer], action.clone()).is_ok() {
                    applied.push((parties[payer], action));
                }
            }
            let lost = std::mem::replace(&mut network, backups.swap_remove(rng.random_range(0..backups.len())));
            network.restart_after_loss(&lost);
            assert!(applied.iter().all(|(payer, action)| network.apply_action(*payer, action.clone()).is_err()));
            let [balances, expected] =
                [&network, &lost].map(|network| parties.map(|party| network.sum_balances([party])));
            assert_eq!(balances, expected, "seed={seed}");
        }
    }
}

#[test]
fn a_restart_keeps_a_lost_grant_and_the_transfer_that_it_paid() {
    let (mut network, [payer, recipient]) = (Network::new(build_plan(24)), [90, 0].map(Party::Operator));
    let mut lost = network.clone();
    lost.approve_decision(Decision::Grant { account: payer.derive_account(), amount: 100 });
    lost.apply_action(payer, build_transfer(recipient, 70, 1)).unwrap();
    network.restart_after_loss(&lost);
    assert_eq!([payer, recipient].map(|party| network.sum_balances([party])), [30, 70]);
}
