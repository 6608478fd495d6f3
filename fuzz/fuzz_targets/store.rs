//! A relay's store files. Each record gets a correct checksum, so that the input reaches its decoder.
#![no_main]

use std::sync::Arc;

use gullwing_fuzz::{GENESIS, run_future};
use gullwing_relay::store::{SlotStore, Store as _, StoreLimits, list_stored_receipts, list_stored_tokens};
use gullwing_runtime::disk::Disk as _;
use gullwing_runtime::memory_disk::MemoryDisk;

const HEADER_LENGTH: usize = 64;
const FILES: [(&str, usize); 3] =
    [("fragments.slots", 1344), ("tombstones-0.log", 128), ("receipts-00000000000000000000000000000000.log", 705)];

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let disk = MemoryDisk::default();
    for (name, record_length) in FILES {
        let mut content = vec![0; HEADER_LENGTH];
        for mut payload in bytes.chunks(record_length - 4).map(<[u8]>::to_vec) {
            payload.resize(record_length - 4, 0);
            content.extend(crc32fast::hash(&payload).to_le_bytes().into_iter().chain(payload));
        }
        disk.open_file(name).unwrap().write_all_at(&content, 0).unwrap();
    }
    list_stored_receipts(&disk).unwrap();
    let tokens = list_stored_tokens(&disk).unwrap();
    let opening = SlotStore::open(Arc::new(disk), &GENESIS.parameters, StoreLimits { capacity_bytes: 1 << 20 });
    let store = run_future(opening).unwrap();
    for (token_id, _) in tokens {
        store.read_fragments(&token_id).unwrap();
    }
});
