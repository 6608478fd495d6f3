//! An issuer's journal. The input is the whole file, and then the payload of a frame with a correct checksum.
#![no_main]

#[allow(dead_code)]
#[path = "../../crates/gullwing-issuer/src"]
mod issuer {
    pub mod accounts;
    pub mod journal;
}

use std::sync::Arc;

use gullwing_issuer::VoucherId;
use gullwing_protocol::hash::{compute_hash, encode_value};
use gullwing_runtime::disk::Disk as _;
use gullwing_runtime::memory_disk::MemoryDisk;

use self::issuer::accounts::{self, Accounts};
use self::issuer::journal::Journal;

fn encode_file(payloads: &[&[u8]]) -> Vec<u8> {
    let encode_frame = |payload| encode_value(&(payload, compute_hash("gullwing/v1/issuer-journal", payload)));
    encode_value(&(b"GWISSUER", 1u32)).into_iter().chain(payloads.iter().flat_map(encode_frame)).collect()
}

/// Returns the encoded accounts of `file`.
fn load_snapshot(file: &[u8]) -> Option<Vec<u8>> {
    let disk = MemoryDisk::default();
    disk.open_file("accounts").unwrap().write_all_at(file, 0).unwrap();
    Some(encode_value(Journal::open(Arc::new(disk)).ok()?.lock_state().accounts()))
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let empty_snapshot = encode_value(&Accounts::default());
    for file in [bytes, &encode_file(&[bytes]), &encode_file(&[&empty_snapshot, bytes])] {
        if let Some(snapshot) = load_snapshot(file) {
            assert_eq!(load_snapshot(&encode_file(&[&snapshot])), Some(snapshot));
        }
    }
});
