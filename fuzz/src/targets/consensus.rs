//! Blocks, snapshots and recovery messages, with the certificates and votes in them.

#[allow(dead_code)]
#[path = "../../../crates/gullwing-consensus/src/recovery/evidence.rs"]
mod evidence;
#[path = "../../../crates/gullwing-consensus/src/recovery/message.rs"]
mod message;

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use commonware_codec::{DecodeExt as _, Encode as _};
use gullwing_protocol::hash::encode_value;

use crate::{block, decode_canonical, gate, key_share, progress, scheme, snapshot};

static SCHEME: LazyLock<scheme::GatedScheme> = LazyLock::new(|| {
    let directory = tempfile::tempdir().unwrap();
    let gate = gate::VotingGate::open(directory.path(), Default::default()).unwrap();
    scheme::GatedScheme::new(b"fuzz", &key_share::KeyShare::derive_for_single_validator([1; 32]), Arc::new(gate))
});

pub(super) fn check_input(bytes: &[u8]) -> bool {
    let mut is_accepted = decode_canonical::<message::Message>(bytes).is_some();
    let bytes = Bytes::copy_from_slice(bytes);
    if let Ok(block) = block::Block::decode(bytes.clone()) {
        assert_eq!(block.encode(), bytes);
        is_accepted = true;
    }
    if let Ok((decoded, state)) = snapshot::Snapshot::decode(bytes.clone()) {
        assert_eq!(snapshot::Snapshot::new(decoded.id.position, &state).bytes, bytes);
        is_accepted = true;
    }
    // The input is one certificate and one vote, which the fuzzer cannot sign.
    let evidence: evidence::Evidence = decode_canonical(&encode_value(&([Some(&bytes), None], vec![&bytes]))).unwrap();
    assert!(evidence.verify_certificates(&SCHEME).is_empty());
    assert!(evidence.verify_own_votes(&SCHEME).is_empty());
    is_accepted
}

pub(super) fn list_samples() -> Vec<Vec<u8>> {
    let snapshot = snapshot::Snapshot::new(progress::Position::default(), b"state");
    let request =
        message::Message::Request { nonce: 1, request: message::Request::Chunk { snapshot: snapshot.id, offset: 2 } };
    vec![block::Block::build_genesis([1; 32]).encode().into(), snapshot.bytes.into(), encode_value(&request)]
}
