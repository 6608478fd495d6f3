//! The checks that the fuzzer and the property tests apply to each decoder.
//!
//! The source files of private decoders are compiled as modules of this crate, so the shipped code needs no entry point
//! for fuzzing. The imports below resolve the `crate::` paths in those files.

// `cargo test --lib` overrides `test = false`, and the unit tests of those files compile only in their own crates.
#![cfg(not(test))]

mod client;
mod environment;
mod samples;
pub mod targets;

#[allow(dead_code)]
#[path = "../../crates/gullwing/src/records.rs"]
mod records;

#[allow(dead_code)]
#[path = "../../crates/gullwing-consensus/src"]
mod consensus {
    pub mod block;
    pub mod gate;
    pub mod key_share;
    pub mod network;
    pub mod progress;
    pub mod scheme;
    pub mod snapshot;
    pub mod threshold;
}

#[allow(dead_code)]
#[path = "../../crates/gullwing-issuer/src"]
mod issuer {
    pub mod accounts;
    pub mod archive;
    pub mod journal;
}

#[allow(dead_code)]
#[path = "../../crates/gullwing-validator/src"]
mod validator {
    mod application;
    pub mod certification;
    pub mod checkpoint;
    pub mod debit_logs;
    pub mod mempool;
    pub mod metrics;
    pub mod monitor;
    pub mod reachability;
    pub mod revocation_archive;
    pub mod server;
    pub mod service;
    pub mod startup;
}

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_consensus::{MAX_PAYLOAD_LENGTH, Status, ThresholdSignature, ValidatorKey};
use gullwing_issuer::{VoucherId, VoucherTerms};
use gullwing_protocol::hash::encode_value;
use gullwing_validator::ValidatorError;

use self::consensus::*;
use self::environment::{create_disk, create_rng, run_future};
use self::issuer::*;
use self::validator::*;

/// Decodes `bytes`, and asserts that they are the value's only encoding.
fn decode_canonical<T: BorshSerialize + BorshDeserialize>(bytes: &[u8]) -> Option<T> {
    borsh::from_slice(bytes).ok().inspect(|value| assert_eq!(encode_value(value), bytes))
}
