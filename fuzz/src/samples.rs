//! Valid inputs, from the crates' sample files and the test vectors.

#[path = "../../crates/gullwing-protocol/tests/message_path/specification.rs"]
mod specification;

use std::sync::LazyLock;

use borsh::BorshDeserialize;
use gullwing_protocol::fragment::{Fragment, Manifest};
use gullwing_protocol::genesis::Genesis;
use gullwing_protocol::receipt::ReceiptRecord;
use gullwing_protocol::time::Epoch;
use gullwing_protocol::token_signer::TokenSigner;
use gullwing_protocol::tombstone::Tombstone;

pub(crate) use self::specification::{read_bytes, read_text};

/// The network of the ledger's sample files.
pub(crate) static GENESIS: LazyLock<Genesis> = LazyLock::new(|| {
    let file = read_sample_file("gullwing-ledger/tests/fixtures/network-v1.toml");
    Genesis::from_toml(str::from_utf8(&file).unwrap()).unwrap()
});

/// The issuer key of the test vectors.
pub(crate) static SIGNER: LazyLock<TokenSigner> = LazyLock::new(|| {
    let key = read_sample_file("gullwing-protocol/tests/message_path/test-issuer-key.der");
    TokenSigner::from_pkcs8(Epoch(20), &key).unwrap()
});

/// The records of the test vectors' envelope.
#[derive(Clone)]
pub(crate) struct Sample {
    pub(crate) fragment: Fragment,
    pub(crate) receipt: ReceiptRecord,
    pub(crate) tombstone: Tombstone,
}

pub(crate) static SAMPLE: LazyLock<Sample> = LazyLock::new(|| {
    let manifest: Manifest = read_value("manifest");
    let receipt = ReceiptRecord { manifest: manifest.public.clone(), receipt: read_value("receipt") };
    let data = read_bytes("envelope")[..GENESIS.parameters.coding.shard_length()].to_vec();
    Sample { fragment: Fragment { manifest, index: 0, data }, receipt, tombstone: read_value("tombstone") }
});

/// `path` is relative to `crates/`.
pub(crate) fn read_sample_file(path: &str) -> Vec<u8> {
    std::fs::read(format!("{}/../crates/{path}", env!("CARGO_MANIFEST_DIR")))
        .unwrap_or_else(|error| panic!("{path}: {error}"))
}

/// Decodes the test vector `name`.
pub(crate) fn read_value<T: BorshDeserialize>(name: &str) -> T {
    borsh::from_slice(&read_bytes(name)).unwrap()
}
