//! Directory files and updates.
#![no_main]

use std::sync::{Arc, LazyLock};

use gullwing_fuzz::GENESIS;
use gullwing_protocol::directory::DirectoryView;

static BASE: LazyLock<Arc<DirectoryView>> = LazyLock::new(|| DirectoryView::from_genesis(&GENESIS));

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    for view in [DirectoryView::decode_file(&GENESIS, bytes), BASE.apply_update(bytes)].into_iter().flatten() {
        assert_eq!(DirectoryView::decode_file(&GENESIS, &view.encode_file()).unwrap().directory(), view.directory());
    }
});
