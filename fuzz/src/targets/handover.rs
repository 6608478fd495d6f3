//! A validator's handover file, whose certificate other validators also send.

#[path = "../../../crates/gullwing-validator/src/node/handover.rs"]
mod file;

use std::sync::LazyLock;

use bytes::Bytes;
use gullwing_consensus::{KeyShare, sign_with_shares};
use gullwing_protocol::genesis::{GroupKey, GroupSignature, NetworkId};

use self::file::{ChainNumber, Handover, HandoverCertificate, HandoverHeader};

const FILE_NAME: &str = "handover";
const NETWORK_ID: NetworkId = NetworkId([2; 32]);
const STATE: &[u8] = b"state";

static KEY_SHARE: LazyLock<KeyShare> = LazyLock::new(|| KeyShare::derive_for_single_validator([1; 32]));

pub(super) fn check_input(bytes: &[u8]) -> bool {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join(FILE_NAME), bytes).unwrap();
    let result = Handover::load_file(directory.path(), &NETWORK_ID, |_| Ok(GroupKey(KEY_SHARE.get_group_key())));
    // The fuzzer cannot certify another state.
    result.inspect(|handover| assert_eq!(handover.as_ref().unwrap().state, STATE)).is_ok()
}

pub(super) fn list_samples() -> Vec<Vec<u8>> {
    let (header, directory) =
        (HandoverHeader::new(ChainNumber { restart_number: 1, term: 1 }, true, STATE), tempfile::tempdir().unwrap());
    let message = header.to_statement().compute_message(&NETWORK_ID);
    let signature = GroupSignature(sign_with_shares(std::slice::from_ref(&KEY_SHARE), message).unwrap());
    let handover = Handover::new(HandoverCertificate { header, signature }, Bytes::from_static(STATE)).unwrap();
    handover.save_file(directory.path()).unwrap();
    vec![std::fs::read(directory.path().join(FILE_NAME)).unwrap()]
}
