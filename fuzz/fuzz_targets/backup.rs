//! A client's backup file. The `client_store` target covers the records in it.
#![no_main]

use gullwing_client::{Client, ClientOptions};
use gullwing_fuzz::client::PASSPHRASE;
use gullwing_fuzz::run_future;

const SAMPLE_BACKUP: &[u8] = include_bytes!("../../crates/gullwing-client/tests/fixtures/backup-v1");

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let directory = tempfile::tempdir().unwrap();
    let result =
        run_future(Client::restore_backup(directory.path(), PASSPHRASE, bytes.to_vec(), ClientOptions::default()));
    assert_eq!(result.is_ok(), bytes == SAMPLE_BACKUP);
    assert_eq!(Client::exists(directory.path()).unwrap(), result.is_ok());
});
