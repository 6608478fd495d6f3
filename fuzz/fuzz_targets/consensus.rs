//! Blocks, snapshots and recovery messages, with the certificates and votes in them.
#![no_main]

#[allow(dead_code)]
#[path = "../../crates/gullwing-consensus/src"]
mod consensus {
    pub mod block;
    pub mod gate;
    pub mod key_share;
    pub mod progress;
    pub mod scheme;
    pub mod snapshot;
}
#[allow(dead_code)]
#[path = "../../crates/gullwing-consensus/src/recovery/evidence.rs"]
mod evidence;
#[path = "../../crates/gullwing-consensus/src/recovery/message.rs"]
mod message;

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use commonware_codec::{DecodeExt as _, Encode as _};
use gullwing_consensus::{MAX_PAYLOAD_LENGTH, Status, ValidatorKey};
use gullwing_fuzz::decode_canonical;
use gullwing_protocol::hash::encode_value;

use self::consensus::{block, gate, key_share, progress, scheme, snapshot};

static SCHEME: LazyLock<scheme::GatedScheme> = LazyLock::new(|| {
    let directory = tempfile::tempdir().unwrap();
    let gate = gate::VotingGate::open(directory.path(), Default::default()).unwrap();
    scheme::GatedScheme::new(b"fuzz", &key_share::KeyShare::derive_for_single_validator([1; 32]), Arc::new(gate))
});

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    decode_canonical::<message::Message>(bytes);
    let bytes = Bytes::copy_from_slice(bytes);
    if let Ok(block) = block::Block::decode(bytes.clone()) {
        assert_eq!(block.encode(), bytes);
    }
    if let Ok((decoded, state)) = snapshot::Snapshot::decode(bytes.clone()) {
        assert_eq!(snapshot::Snapshot::new(decoded.id.position, &state).bytes, bytes);
    }
    // The input is one certificate and one vote, which the fuzzer cannot sign.
    let evidence: evidence::Evidence = decode_canonical(&encode_value(&([Some(&bytes), None], vec![&bytes]))).unwrap();
    assert!(evidence.verify_certificates(&SCHEME).is_empty());
    assert!(evidence.verify_own_votes(&SCHEME).is_empty());
});
