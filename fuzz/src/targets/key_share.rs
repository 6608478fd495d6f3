//! A validator's key share file.

use gullwing_consensus::KeyShare;

use crate::samples::read_sample_file;

pub(super) fn check_input(bytes: &[u8]) -> bool {
    KeyShare::decode_file(bytes).map(|share| share.get_group_key()).is_ok()
}

pub(super) fn list_samples() -> Vec<Vec<u8>> {
    vec![read_sample_file("gullwing-validator/tests/fixtures/v1/key-share.key")]
}
