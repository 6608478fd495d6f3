//! A restart or recovery from any earlier state leaves every unit with its owner.

use gullwing_ledger::executor::SerialExecutor;
use gullwing_ledger::membership::SharingId;
use gullwing_ledger::report::{AccountRole, Query};
use gullwing_ledger::transaction::{Action, Decision, Proposal, Transfer};
use gullwing_ledger::{Rejection, Rules};
use gullwing_protocol::time::Epoch;
use gullwing_protocol::token_signer::TokenSigner;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom as _;
use rand::{RngExt as _, SeedableRng as _};

use crate::network::{EPOCH, MINUTE, Network, Party, SIGNERS, build_plan};

const ISSUER: Party = Party::Issuer(0);
/// The last two have no account in the genesis.
const OPERATORS: [Party; 4] = [Party::Operator(0), Party::Operator(1), Party::Operator(90), Party::Operator(91)];

/// Returns the treasury, and each party's balance together with its bonds or escrow.
fn list_totals(network: &Network) -> Vec<u64> {
    let (summary, report) = (network.query_state(Query::Summary).summary, network.query_state(Query::Balances));
    let sum_bonds = |operator: Party| {
        let bonds = report.balances.iter().filter(|entry| entry.role == AccountRole::Bond);
        let relays = bonds.filter_map(|bond| {
            (0..24).chain(100..140).map(Party::Relay).find(|relay| relay.derive_id().to_string() == bond.account)
        });
        let count = relays.filter(|relay| network.query_relay(*relay).operator == operator.derive_account()).count();
        count as u64 * network.genesis.parameters.relay_bond
    };
    let escrow: u64 = summary.settlements.iter().map(|key| key.escrow).sum();
    let operator_totals = OPERATORS.map(|operator| network.sum_balances([operator]) + sum_bonds(operator));
    [summary.treasury, network.sum_balances([ISSUER]) + escrow].into_iter().chain(operator_totals).collect()
}

fn start_term(network: &mut Network) {
    network.ledger.replace_committee(network.genesis.validators.clone(), SharingId([1; 32]));
}

#[test]
fn a_restart_from_any_state_keeps_each_total_and_repeats_no_grant_transfer_or_removal() {
    let later_signer = TokenSigner::generate(Epoch(2));
    for seed in 0..24 {
        println!("seed={seed}");
        let (rng, mut network) = (&mut StdRng::seed_from_u64(seed), Network::new(build_plan(24)));
        let (mut backups, mut payments) = (Vec::new(), Vec::new());
        let bond = network.genesis.parameters.relay_bond;
        for step in 0..40 {
            backups.push(network.clone());
            let (operator, amount) = (*OPERATORS.choose(rng).unwrap(), rng.random_range(1..2 * bond));
            let (account, nonce) = (operator.derive_account(), step.into());
            match rng.random_range(0..9) {
                0 => {
                    let account = if rng.random() { account } else { ISSUER.derive_account() };
                    let vote = Action::Vote(Proposal { nonce, decision: Decision::Grant { account, amount } });
                    (0..3).for_each(|index| network.apply_action(Party::Validator(index), vote.clone()).unwrap());
                    payments.push((Party::Validator(3), vote));
                }
                1 | 2 => {
                    let payer = if rng.random() { ISSUER } else { *OPERATORS.choose(rng).unwrap() };
                    let action = Action::Transfer(Transfer { nonce, recipient: account, amount });
                    payments.extend(network.apply_action(payer, action.clone()).map(|()| (payer, action)));
                }
                3 => {
                    let relay = Party::Relay(100 + step);
                    if network.apply_action(operator, network.build_registration(relay, operator)).is_ok() {
                        network.attest_relays(0..rng.random_range(0..4), &[(relay.derive_id(), true)]);
                        network.publish_beacons();
                    }
                }
                4 => {
                    let relay = Party::Relay(rng.random_range(0..2));
                    network.apply_action(relay, Action::RetireRelay { relay: relay.derive_id() }).ok();
                }
                5 => _ = network.fund_key(ISSUER, [&SIGNERS[1], &later_signer].choose(rng).unwrap(), amount),
                6 => {
                    for _ in 0..*[1, 8, 26 * 8].choose(rng).unwrap() {
                        network.advance_time(EPOCH / 8);
                        network.publish_beacons();
                    }
                }
                7 => start_term(&mut network),
                _ => {
                    let lost = std::mem::replace(&mut network, backups.choose(rng).unwrap().clone());
                    network.restart_after_loss(&lost);
                    assert_eq!(list_totals(&network), list_totals(&lost), "step={step}");
                    assert!(network.ledger.count_removed_relays() >= lost.ledger.count_removed_relays(), "step={step}");
                    for (signer, action) in &payments {
                        let result = network.apply_action(*signer, action.clone());
                        let is_refused =
                            matches!(result, Err(Rejection::AlreadyApplied | Rejection::StaleNonce { .. }));
                        assert!(is_refused, "step={step}: {action:?} gave {result:?}");
                    }
                }
            }
            network.advance_time(MINUTE);
        }
    }
}

#[test]
fn a_recovery_from_the_genesis_keeps_a_removal_of_an_earlier_term() {
    let (mut network, relay) = (Network::new(build_plan(24)), Party::Relay(0));
    let mut lost = network.clone();
    lost.approve_decision(Decision::EjectRelay(relay.derive_id()));
    for _ in 0..30 * 8 {
        lost.advance_time(EPOCH / 8);
        lost.publish_beacons();
    }
    start_term(&mut lost);
    network.restart_after_loss(&lost);
    assert_eq!(network.sum_balances([OPERATORS[0]]), network.genesis.parameters.relay_bond);
    let registration = network.build_registration(relay, OPERATORS[0]);
    assert_eq!(network.apply_action(OPERATORS[0], registration), Err(Rejection::NodeIdInUse));
}

#[test]
fn a_restart_repeats_no_grant_of_earlier_rules_but_their_other_decisions() {
    let mut network = Network::new(build_plan(24));
    let mut lost = network.clone();
    let decisions = [
        Decision::Grant { account: OPERATORS[2].derive_account(), amount: 100 },
        Decision::EjectRelay(Party::Relay(0).derive_id()),
    ];
    let [grant, ejection] = decisions.map(|decision| Proposal { nonce: 1, decision });
    let votes = [&grant, &ejection]
        .into_iter()
        .flat_map(|proposal| (0..3).map(move |index| (proposal, index)))
        .map(|(proposal, index)| lost.sign_action(Party::Validator(index), Action::Vote(proposal.clone())));
    let (votes, time) = (Vec::from_iter(votes), lost.ledger.timestamp());
    assert!(lost.ledger.apply_block_with_rules(Rules::V4, time, &votes, &SerialExecutor).iter().all(Result::is_ok));
    lost.advance_time(MINUTE);
    network.restart_after_loss(&lost);
    assert_eq!(network.sum_balances([OPERATORS[2]]), 100);
    assert!(network.ledger.is_decided(&grant) && !network.ledger.is_decided(&ejection));
    assert_eq!(network.apply_action(Party::Validator(0), Action::Vote(grant)), Err(Rejection::AlreadyApplied));
}
