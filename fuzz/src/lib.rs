//! What the fuzz targets share.
//!
//! A target whose decoder is private compiles the decoder's source files as its own modules, with `#[path]`.

pub mod client;

use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::genesis::Genesis;
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::time::Epoch;
use gullwing_protocol::token_signer::TokenSigner;
use rand::SeedableRng as _;
use rand::rngs::StdRng;

/// The network of the ledger's sample files.
pub static GENESIS: LazyLock<Genesis> = LazyLock::new(|| {
    Genesis::from_toml(include_str!("../../crates/gullwing-ledger/tests/fixtures/network-v1.toml")).unwrap()
});

/// The issuer key of the test vectors.
pub static SIGNER: LazyLock<TokenSigner> = LazyLock::new(|| {
    let key = include_bytes!("../../crates/gullwing-protocol/tests/message_path/test-issuer-key.der");
    TokenSigner::from_pkcs8(Epoch(20), key).unwrap()
});

/// Returns the same generator for each input, so that a failure is reproducible.
pub fn create_rng() -> StdRng {
    StdRng::seed_from_u64(0)
}

/// Decodes `bytes`, and asserts that they are the value's only encoding.
pub fn decode_canonical<T: BorshSerialize + BorshDeserialize>(bytes: &[u8]) -> Option<T> {
    borsh::from_slice(bytes).ok().inspect(|value| assert_eq!(encode_value(value), bytes))
}

/// Runs `future` on a new runtime with paused time, so that timeouts cost no real time.
pub fn run_future<F: Future>(future: F) -> F::Output {
    tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap().block_on(future)
}
