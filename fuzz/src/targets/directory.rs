//! Directory files and updates, and a relay's cached directory.

use std::sync::{Arc, LazyLock};

use gullwing_protocol::directory::DirectoryView;
use gullwing_protocol::hash::compute_hash;
use gullwing_protocol::time::Timestamp;
use gullwing_relay::membership::load_directory;

use crate::create_disk;
use crate::samples::{GENESIS, read_sample_file};

static BASE: LazyLock<Arc<DirectoryView>> = LazyLock::new(|| DirectoryView::from_genesis(&GENESIS));

pub(super) fn check_input(bytes: &[u8]) -> bool {
    let views = [DirectoryView::decode_file(&GENESIS, bytes), BASE.apply_update(bytes)];
    for cache in [bytes, &[bytes, &compute_hash("gullwing/v1/directory-cache", bytes)].concat()] {
        let _ = load_directory(&GENESIS, &create_disk([("directory", cache)]));
    }
    for view in views.iter().flatten() {
        assert_eq!(DirectoryView::decode_file(&GENESIS, &view.encode_file()).unwrap().directory(), view.directory());
    }
    views.iter().any(Result::is_ok)
}

pub(super) fn list_samples() -> Vec<Vec<u8>> {
    let file = read_sample_file("gullwing-ledger/tests/fixtures/directory-v1.bin");
    let view = DirectoryView::decode_file(&GENESIS, &file).unwrap();
    [Timestamp(0), BASE.timestamp()].map(|since| view.encode_update(since).unwrap()).into_iter().chain([file]).collect()
}
