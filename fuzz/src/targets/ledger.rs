//! The frames of the validators' API, transactions, audit proofs and ledger snapshots.

use std::sync::LazyLock;

use gullwing_ledger::Ledger;
use gullwing_ledger::api::{Frame, Request, Response};
use gullwing_ledger::report::Query;
use gullwing_ledger::transaction::{Action, Transaction};
use gullwing_protocol::hash::encode_value;

use crate::decode_canonical;
use crate::samples::{GENESIS, read_sample_file};

static LEDGER: LazyLock<Ledger> =
    LazyLock::new(|| Ledger::decode_snapshot(&GENESIS, &read_fixture("snapshot-v1.bin")).unwrap());

fn read_fixture(name: &str) -> Vec<u8> {
    read_sample_file(&format!("gullwing-ledger/tests/fixtures/{name}"))
}

pub(super) fn check_input(bytes: &[u8]) -> bool {
    let response = decode_canonical(bytes);
    if let Some(Frame { body: Response::Answer(answer), .. }) = &response {
        assert!(answer.clone().verify(&Query::Summary, &GENESIS.compute_network_id(), &GENESIS.group_key).is_err());
    }
    if let Some(transaction) = decode_canonical::<Transaction>(bytes) {
        // The second check omits the signature, which the fuzzer cannot make.
        let _ = (LEDGER.check_transaction(&transaction), LEDGER.recheck_transaction(&transaction));
        if let Action::Audit(response) = transaction.action {
            let _ = response.proof.verify(&response.root, &response.challenge.compute_bucket());
        }
        return true;
    }
    response.is_some()
        | decode_canonical::<Frame<Request>>(bytes).is_some()
        | Ledger::decode_snapshot(&GENESIS, bytes).is_ok()
}

pub(super) fn list_samples() -> Vec<Vec<u8>> {
    let [snapshot, transaction] = ["snapshot-v1.bin", "audit-transaction-v1.bin"].map(read_fixture);
    let requests = [
        Request::Submit(borsh::from_slice(&transaction).unwrap()),
        Request::Query { query: Query::Summary, min_height: 1 },
    ];
    let [submission, query] = requests.map(|body| encode_value(&Frame { request_id: 1, body }));
    let outcome = encode_value(&Frame { request_id: 1, body: Response::Outcome { height: 1, result: Ok(()) } });
    vec![snapshot, transaction, submission, query, outcome]
}
