//! A client's backup file. The `client_store` target covers the records in it.

use gullwing_client::{Client, ClientOptions};

use crate::client::PASSPHRASE;
use crate::run_future;
use crate::samples::read_sample_file;

const SAMPLE_PATH: &str = "gullwing-client/tests/fixtures/backup-v1";

pub(super) fn check_input(bytes: &[u8]) -> bool {
    let directory = tempfile::tempdir().unwrap();
    let result =
        run_future(Client::restore_backup(directory.path(), PASSPHRASE, bytes.to_vec(), ClientOptions::default()));
    assert_eq!(result.is_ok(), bytes == read_sample_file(SAMPLE_PATH));
    assert_eq!(Client::exists(directory.path()).unwrap(), result.is_ok());
    result.is_ok()
}

pub(super) fn list_samples() -> Vec<Vec<u8>> {
    vec![read_sample_file(SAMPLE_PATH)]
}
