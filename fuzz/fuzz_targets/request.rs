//! Requests and responses, with the verification that a relay applies.
#![no_main]

use std::sync::LazyLock;

use gullwing_fuzz::{SIGNER, create_rng, decode_canonical};
use gullwing_protocol::fragment::prepare_put;
use gullwing_protocol::genesis::Parameters;
use gullwing_protocol::mailbox::prepare_authorization;
use gullwing_protocol::receipt::prepare_receipt;
use gullwing_protocol::request::{ChannelBinding, Request, Response};
use gullwing_protocol::signature::NodeId;
use gullwing_protocol::time::{Calendar, Timestamp};
use gullwing_protocol::token::TokenVerifier;
use gullwing_protocol::tombstone::prepare_tombstone;
use gullwing_protocol::verification::{Prepared, VerifyError, verify_batch};

static VERIFIER: LazyLock<TokenVerifier> = LazyLock::new(|| TokenVerifier::new(SIGNER.public_key()).unwrap());

fn assert_batch_agrees<T>(prepare: impl Fn() -> Result<Prepared<T>, VerifyError>) {
    let batch_result = verify_batch(vec![prepare(), prepare()], &mut create_rng()).remove(0);
    assert_eq!(batch_result.err(), prepare().and_then(Prepared::finish).err());
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let (parameters, relay_id) = (Parameters::new(Calendar::new(Timestamp(0), 86_400_000)), NodeId([4; 32]));
    decode_canonical::<Response>(bytes);
    match decode_canonical(bytes) {
        Some(Request::Put(fragment)) => assert_batch_agrees(|| prepare_put(*fragment.clone(), &VERIFIER, &parameters)),
        Some(Request::SubmitReceipt(record)) => {
            assert_batch_agrees(|| prepare_receipt(*record.clone(), &relay_id, &VERIFIER, &parameters))
        }
        Some(Request::Fetch { authorization, .. }) => {
            assert_batch_agrees(|| prepare_authorization(&authorization, &relay_id, &ChannelBinding([5; 32])))
        }
        Some(Request::Acknowledge { authorization, tombstone, .. }) => {
            assert_batch_agrees(|| prepare_tombstone(tombstone.clone(), &authorization.address))
        }
        _ => {}
    }
});
