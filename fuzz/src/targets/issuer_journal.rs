//! An issuer's journal. The input is the whole file, and then the payload of a frame with a correct checksum.

use std::sync::Arc;

use gullwing_protocol::hash::{compute_hash, encode_value};

use crate::accounts::Accounts;
use crate::create_disk;
use crate::journal::Journal;
use crate::samples::read_sample_file;

const CURRENT_VERSION: u32 = 2;

fn encode_file(version: u32, payloads: &[&[u8]]) -> Vec<u8> {
    let encode_frame = |payload| encode_value(&(payload, compute_hash("gullwing/v1/issuer-journal", payload)));
    encode_value(&(b"GWISSUER", version)).into_iter().chain(payloads.iter().flat_map(encode_frame)).collect()
}

/// Returns the encoded accounts of `file`.
fn load_snapshot(file: &[u8]) -> Option<Vec<u8>> {
    let disk = create_disk([("accounts", file)]);
    Some(encode_value(Journal::open(Arc::new(disk)).ok()?.lock_state().accounts()))
}

pub(super) fn check_input(bytes: &[u8]) -> bool {
    let empty_snapshot = encode_value(&Accounts::default());
    let [old_file, file] = [1, CURRENT_VERSION].map(|version| encode_file(version, &[bytes]));
    let snapshots =
        [bytes, &old_file, &file, &encode_file(CURRENT_VERSION, &[&empty_snapshot, bytes])].map(load_snapshot);
    for snapshot in snapshots.iter().flatten() {
        assert_eq!(load_snapshot(&encode_file(CURRENT_VERSION, &[snapshot])).as_ref(), Some(snapshot));
    }
    snapshots.iter().any(Option::is_some)
}

pub(super) fn list_samples() -> Vec<Vec<u8>> {
    vec![read_sample_file("gullwing-issuer/src/journal/accounts-v1.bin"), encode_value(&Accounts::default())]
}
