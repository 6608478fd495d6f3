//! Stored samples of each format, and decoders under damaged input.

use std::sync::LazyLock;

use gullwing_ledger::audit::AuditFailure;
use gullwing_ledger::executor::SerialExecutor;
use gullwing_ledger::report::{CertifiedAnswer, ClaimState, Query};
use gullwing_ledger::transaction::{Action, Transaction};
use gullwing_ledger::trie::{KeyPrefix, ProofError};
use gullwing_ledger::{Ledger, SnapshotError};
use gullwing_protocol::directory::DirectoryView;
use gullwing_protocol::genesis::Genesis;
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::time::Timestamp;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;

use crate::network::{Network, Party};
use crate::receipts::get_storage_relay;

/// A ledger whose one claim, of ten receipts by `RELAY`, awaits `AUDIT_TRANSACTION`.
const SNAPSHOT: &[u8] = include_bytes!("../fixtures/snapshot-v1.bin");
const AUDIT_TRANSACTION: &[u8] = include_bytes!("../fixtures/audit-transaction-v1.bin");
const DIRECTORY_FILE: &[u8] = include_bytes!("../fixtures/directory-v1.bin");
const RELAY: Party = get_storage_relay(0);

static NETWORK: LazyLock<Network> = LazyLock::new(|| {
    let genesis = Genesis::from_toml(include_str!("../fixtures/network-v1.toml")).unwrap();
    Network { ledger: Ledger::decode_snapshot(&genesis, SNAPSHOT).unwrap(), genesis }
});

#[test]
fn settles_from_the_stored_samples() {
    let mut network = NETWORK.clone();
    assert_eq!(Genesis::from_toml(&network.genesis.to_toml()).unwrap(), network.genesis);
    network.ledger = Ledger::decode_snapshot(&network.genesis, &network.ledger.encode_snapshot()).unwrap();
    let view = DirectoryView::decode_file(&network.genesis, DIRECTORY_FILE).unwrap();
    assert_eq!(view.directory(), network.ledger.directory().directory());
    let transactions = [borsh::from_slice(AUDIT_TRANSACTION).unwrap()];
    assert_eq!(network.ledger.apply_block(Timestamp(0), &transactions, &SerialExecutor), [Ok(())]);
    assert_eq!(network.query_relay(RELAY).settled_credit, 9);
}

#[test]
fn refuses_a_snapshot_of_a_newer_format_or_another_network() {
    assert!(matches!(
        Ledger::decode_snapshot(&NETWORK.genesis, &[5, 0, 0, 0]),
        Err(SnapshotError::UnsupportedFormat(5))
    ));
    let other_genesis = Genesis { treasury: 1, ..NETWORK.genesis.clone() };
    assert!(matches!(Ledger::decode_snapshot(&other_genesis, SNAPSHOT), Err(SnapshotError::WrongNetwork(_))));
}

#[test]
fn writes_every_failure_reason_as_one_json_string() {
    for (reason, name) in [(AuditFailure::InvalidToken, "invalid_token"), (ProofError::WrongRoot.into(), "wrong_root")]
    {
        let json = serde_json::json!({ "name": "failed", "reason": name });
        assert_eq!(serde_json::to_value(ClaimState::Failed { reason }).unwrap(), json);
        assert_eq!(serde_json::from_value::<ClaimState>(json).unwrap(), ClaimState::Failed { reason });
    }
}

/// Replaces one byte, at a position, with a sequence of bytes.
#[derive(Debug)]
struct Mutation(Index, Vec<u8>);

impl Mutation {
    fn apply_to(&self, bytes: &[u8]) -> Vec<u8> {
        let position = self.0.index(bytes.len());
        [&bytes[..position], &self.1, &bytes[position + 1..]].concat()
    }
}

fn generate_mutation() -> impl Strategy<Value = Mutation> {
    let replacement = prop_oneof![3 => vec(any::<u8>(), 1), 1 => vec(any::<u8>(), 0..64)];
    (any::<Index>(), replacement).prop_map(|(position, bytes)| Mutation(position, bytes))
}

proptest! {
    #[test]
    fn pays_for_no_altered_response_even_if_the_relay_signs_it(mutation in generate_mutation()) {
        let bytes = mutation.apply_to(AUDIT_TRANSACTION);
        let Ok(transaction) = borsh::from_slice::<Transaction>(&bytes) else { return Ok(()) };
        prop_assert_eq!(NETWORK.ledger.check_transaction(&transaction).is_ok(), bytes == AUDIT_TRANSACTION);
        let original: Action = borsh::from_slice::<Transaction>(AUDIT_TRANSACTION).unwrap().action;
        let expected_credit = if transaction.action == original { 9 } else { 0 };
        let mut network = NETWORK.clone();
        network.apply_action(RELAY, transaction.action).ok();
        prop_assert_eq!(network.query_relay(RELAY).settled_credit, expected_credit);
    }

    #[test]
    fn accepts_no_altered_answer(mutation in generate_mutation(), query_index: Index) {
        let prefix = KeyPrefix { key: RELAY.derive_id().0, bit_count: 2 };
        let query = *query_index.get(&[Query::Summary, Query::Balances, Query::Relays(prefix)]);
        let (report, view) = (NETWORK.ledger.build_report(), NETWORK.ledger.directory());
        let bytes = encode_value(&report.answer_query(&query, NETWORK.sign_statement(report.compute_statement())));
        if let Ok(answer) = borsh::from_slice::<CertifiedAnswer>(&mutation.apply_to(&bytes))
            && let Ok(answer) = answer.verify(&query, view.network_id(), view.group_key())
        {
            prop_assert_eq!(answer, NETWORK.query_state(query));
        }
    }

    #[test]
    fn accepts_no_altered_directory(mutation in generate_mutation()) {
        let file = mutation.apply_to(DIRECTORY_FILE);
        prop_assert_eq!(DirectoryView::decode_file(&NETWORK.genesis, &file).is_ok(), file == DIRECTORY_FILE);
        let update = NETWORK.certify_directory().encode_update(Timestamp(0)).unwrap();
        let altered = mutation.apply_to(&update);
        let result = DirectoryView::from_genesis(&NETWORK.genesis).apply_update(&altered);
        prop_assert_eq!(result.is_ok(), altered == update);
    }

    #[test]
    fn parses_only_a_genesis_that_the_ledger_can_run(mutation in generate_mutation()) {
        let text = mutation.apply_to(NETWORK.genesis.to_toml().as_bytes());
        let Ok(genesis) = Genesis::from_toml(&String::from_utf8_lossy(&text)) else { return Ok(()) };
        let mut ledger = Ledger::new(&genesis);
        ledger.apply_block(Timestamp(u64::MAX), &[], &SerialExecutor);
        prop_assert_eq!(ledger.directory().version(), 1);
    }

    #[test]
    fn decodes_a_damaged_snapshot_without_growth(mutation in generate_mutation()) {
        Ledger::decode_snapshot(&NETWORK.genesis, &mutation.apply_to(SNAPSHOT)).ok();
        let bytes = mutation.apply_to(&NETWORK.ledger.encode_snapshot());
        let ledger = Ledger::decode_snapshot(&NETWORK.genesis, &bytes).ok();
        prop_assert!(ledger.is_none_or(|ledger| ledger.encode_snapshot().len() <= bytes.len()));
    }
}
