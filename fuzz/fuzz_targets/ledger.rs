//! The frames of the validators' API, transactions, audit proofs and ledger snapshots.
#![no_main]

use std::sync::LazyLock;

use gullwing_fuzz::{GENESIS, decode_canonical};
use gullwing_ledger::Ledger;
use gullwing_ledger::api::{Frame, Request, Response};
use gullwing_ledger::report::Query;
use gullwing_ledger::transaction::{Action, Transaction};

static LEDGER: LazyLock<Ledger> = LazyLock::new(|| {
    Ledger::decode_snapshot(&GENESIS, include_bytes!("../../crates/gullwing-ledger/tests/fixtures/snapshot-v1.bin"))
        .unwrap()
});

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    decode_canonical::<Frame<Request>>(bytes);
    let _ = Ledger::decode_snapshot(&GENESIS, bytes);
    if let Some(Frame { body: Response::Answer(answer), .. }) = decode_canonical(bytes) {
        assert!(answer.verify(&Query::Summary, &GENESIS.compute_network_id(), &GENESIS.group_key).is_err());
    }
    if let Some(transaction) = decode_canonical::<Transaction>(bytes) {
        // The second check omits the signature, which the fuzzer cannot make.
        let _ = (LEDGER.check_transaction(&transaction), LEDGER.recheck_transaction(&transaction));
        if let Action::Audit(response) = transaction.action {
            let _ = response.proof.verify(&response.root, &response.challenge.compute_bucket());
        }
    }
});
