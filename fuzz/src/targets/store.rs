//! A relay's store files and claim snapshots. Each record gets a correct checksum, so that the input reaches its decoder.

use std::sync::Arc;

use gullwing_protocol::directory::DirectoryView;
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::token::IssuerKeyId;
use gullwing_relay::claims::ClaimSnapshot;
use gullwing_relay::store::{SlotStore, Store as _, StoreLimits, list_stored_receipts, list_stored_tokens};

use crate::samples::{GENESIS, SAMPLE, read_sample_file};
use crate::{create_disk, run_future};

const HEADER_LENGTH: usize = 64;
/// A slot's checksum omits the grants that follow this many bytes.
const MAX_CHECKED_LENGTH: usize = 1240;
const FILES: [(&str, usize); 4] = [
    ("fragments.slots", 1344),
    ("tombstones-20.log", 136),
    ("receipts-00000000000000000000000000000000.log", 705),
    ("claim-00000000000000000000000000000000.log", 706),
];

fn encode_file(bytes: &[u8], record_length: usize) -> Vec<u8> {
    let mut content = vec![0; HEADER_LENGTH];
    for mut payload in bytes.chunks(record_length - 4).map(<[u8]>::to_vec) {
        payload.resize(record_length - 4, 0);
        content.extend(crc32fast::hash(&payload[..payload.len().min(MAX_CHECKED_LENGTH)]).to_le_bytes());
        content.extend(payload);
    }
    content
}

pub(super) fn check_input(bytes: &[u8]) -> bool {
    let disk = create_disk(FILES.map(|(name, record_length)| (name, encode_file(bytes, record_length))));
    run_future(async {
        let limits = StoreLimits { capacity_bytes: 1 << 20 };
        let store = Arc::new(SlotStore::open(Arc::new(disk.clone()), &GENESIS.parameters, limits).await.unwrap());
        let (receipts, tokens) = (list_stored_receipts(&disk).unwrap(), list_stored_tokens(&disk).unwrap());
        for (token_id, _) in &tokens {
            store.read_fragments(token_id).unwrap();
        }
        let directory = DirectoryView::from_genesis(&GENESIS);
        let claim = ClaimSnapshot::open(store.clone(), &disk, IssuerKeyId([0; 16]), &directory).await.unwrap();
        claim.build_trie(&GENESIS.directory.relays[0].node.id, &directory).await.unwrap();
        receipts.len() + tokens.len() > 0 || store.get_statistics().tombstone_count > 0
    })
}

pub(super) fn list_samples() -> Vec<Vec<u8>> {
    let read_payload = |(name, record_length): (&str, usize)| {
        let file = read_sample_file(&format!("gullwing-relay/tests/storage/store-v1/{name}"));
        file[HEADER_LENGTH..].chunks(record_length).flat_map(|record| record[4..].to_vec()).collect()
    };
    vec![read_payload(FILES[0]), read_payload(FILES[1]), encode_value(&SAMPLE.receipt)]
}
