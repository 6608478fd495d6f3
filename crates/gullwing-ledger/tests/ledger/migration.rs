//! A history that version 1 of the rules wrote, continued under the current rules.

use borsh::BorshDeserialize;
use gullwing_ledger::executor::SerialExecutor;
use gullwing_ledger::report::ClaimState;
use gullwing_ledger::transaction::{Action, Decision, Proposal, Transaction};
use gullwing_ledger::{Ledger, Rejection, Rules};
use gullwing_protocol::certificate::Statement;
use gullwing_protocol::genesis::{Genesis, NetworkId};
use gullwing_protocol::time::Timestamp;

use crate::network::{Network, Party};
use crate::receipts::get_storage_relay;

/// It has what the current rules refuse: 25 relays of one operator in one address prefix, changes of an onion key, and
/// payments for tokens with two manifests.
#[derive(BorshDeserialize)]
struct History {
    genesis_toml: String,
    network_id: NetworkId,
    encoded_genesis: Vec<u8>,
    /// Each block, with the statement of the newest directory after it.
    blocks: Vec<(Timestamp, Vec<Transaction>, Statement)>,
    /// Before the claims, after the first of three audit responses, and after the last block.
    snapshots: Vec<Vec<u8>>,
}

fn load_history() -> (History, Genesis) {
    let history: History = borsh::from_slice(include_bytes!("../fixtures/history-v1.bin")).unwrap();
    let genesis = Genesis::from_toml(&history.genesis_toml).unwrap();
    (history, genesis)
}

#[test]
fn keeps_the_network_id_and_both_encodings_of_the_genesis() {
    let (history, genesis) = load_history();
    assert_eq!(genesis.compute_network_id(), history.network_id);
    assert_eq!(genesis.to_toml(), history.genesis_toml);
    assert_eq!(borsh::from_slice::<Genesis>(&history.encoded_genesis).unwrap(), genesis);
}

#[test]
fn reaches_the_certified_directories_and_one_state_from_the_genesis_and_from_every_snapshot() {
    let (history, genesis) = load_history();
    let migrated: Vec<_> =
        history.snapshots.iter().map(|bytes| Ledger::decode_snapshot(&genesis, bytes).unwrap()).collect();
    for mut ledger in migrated.iter().cloned().chain([Ledger::new(&genesis)]) {
        for (timestamp, transactions, statement) in &history.blocks[ledger.height() as usize..] {
            let outcomes = ledger.apply_block_with_rules(Rules::V1, *timestamp, transactions, &SerialExecutor);
            assert_eq!(outcomes, vec![Ok(()); transactions.len()], "height={}", ledger.height());
            assert_eq!(ledger.directory().directory().compute_statement(), *statement, "height={}", ledger.height());
            for expected in migrated.iter().filter(|expected| expected.height() == ledger.height()) {
                assert!(ledger.encode_snapshot() == expected.encode_snapshot(), "height={}", ledger.height());
            }
        }
    }
}

#[test]
fn finishes_an_open_audit_and_an_open_vote_under_the_current_rules() {
    let (history, genesis) = load_history();
    let mut network = Network { ledger: Ledger::decode_snapshot(&genesis, &history.snapshots[1]).unwrap(), genesis };
    for (timestamp, transactions, _) in &history.blocks[network.ledger.height() as usize..] {
        network.ledger.apply_block(*timestamp, transactions, &SerialExecutor);
        network.ledger = Ledger::decode_snapshot(&network.genesis, &network.ledger.encode_snapshot()).unwrap();
    }
    // The third claim repeats four fragments of the first, whose response preceded the upgrade.
    for (rank, expected_count) in [(0, 3), (1, 7), (2, 0)] {
        let state = network.query_relay(get_storage_relay(rank)).claims[0].state;
        assert!(matches!(state, ClaimState::Paid { unique_leaf_count, .. } if unique_leaf_count == expected_count));
    }
    let decision = Decision::Grant { account: Party::Operator(99).derive_account(), amount: 5 };
    let vote = Action::Vote(Proposal { nonce: 7, decision });
    (1..3).for_each(|index| network.apply_action(Party::Validator(index), vote.clone()).unwrap());
    assert_eq!(network.sum_balances([Party::Operator(99)]), 5);
}

#[test]
fn applies_a_new_action_only_after_the_upgrade_and_never_returns_to_older_rules() {
    let genesis = load_history().1;
    let mut network = Network { ledger: Ledger::new(&genesis), genesis };
    for (nonce, rules, expected) in
        [(0, Rules::V1, Err(Rejection::UnsupportedAction)), (1, Rules::V2, Ok(())), (2, Rules::V1, Ok(()))]
    {
        let vote = Action::Vote(Proposal { nonce, decision: Decision::EjectRelay(Party::Relay(0).derive_id()) });
        let transactions = [network.sign_action(Party::Validator(0), vote)];
        let outcomes = network.ledger.apply_block_with_rules(rules, Timestamp(0), &transactions, &SerialExecutor);
        assert_eq!(outcomes, [expected]);
    }
}
