//! Requests and responses, with the verification that a relay applies.

use std::sync::LazyLock;

use gullwing_protocol::fragment::prepare_put;
use gullwing_protocol::genesis::Parameters;
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::mailbox::prepare_authorization;
use gullwing_protocol::receipt::prepare_receipt;
use gullwing_protocol::request::{ChannelBinding, FragmentForm, Request, Response};
use gullwing_protocol::signature::NodeId;
use gullwing_protocol::time::{Calendar, Timestamp};
use gullwing_protocol::token::TokenVerifier;
use gullwing_protocol::tombstone::verify_tombstone;
use gullwing_protocol::verification::{Prepared, VerifyError, verify_batch};

use crate::samples::{GENESIS, SAMPLE, SIGNER, Sample, read_value};
use crate::{create_rng, decode_canonical};

static VERIFIER: LazyLock<TokenVerifier> = LazyLock::new(|| TokenVerifier::new(SIGNER.public_key()).unwrap());

fn assert_batch_agrees<T>(prepare: impl Fn() -> Result<Prepared<T>, VerifyError>) {
    let batch_result = verify_batch(vec![prepare(), prepare()], &mut create_rng()).remove(0);
    assert_eq!(batch_result.err(), prepare().and_then(Prepared::finish).err());
}

pub(super) fn check_input(bytes: &[u8]) -> bool {
    let (parameters, relay_id) = (Parameters::new(Calendar::new(Timestamp(0), 86_400_000)), NodeId([4; 32]));
    let is_response = decode_canonical::<Response>(bytes).is_some();
    match decode_canonical(bytes) {
        Some(Request::Put(fragment)) => assert_batch_agrees(|| prepare_put(*fragment.clone(), &VERIFIER, &parameters)),
        Some(Request::SubmitReceipt(record)) => {
            assert_batch_agrees(|| prepare_receipt(*record.clone(), &relay_id, &VERIFIER, &parameters))
        }
        Some(Request::Fetch { authorization, .. } | Request::FetchFirstPage { authorization, .. }) => {
            assert_batch_agrees(|| prepare_authorization(&authorization, &ChannelBinding([5; 32])))
        }
        Some(Request::Acknowledge { tombstone, .. } | Request::AcknowledgeCompact(tombstone, _)) => {
            _ = verify_tombstone(tombstone, &SAMPLE.fragment.manifest.private.address);
        }
        Some(_) => {}
        None => return is_response,
    }
    true
}

pub(super) fn list_samples() -> Vec<Vec<u8>> {
    let Sample { fragment, receipt, tombstone } = SAMPLE.clone();
    let requests = [
        Request::Put(fragment.clone().into()),
        Request::Fetch {
            authorization: read_value("authorization"),
            start: tombstone.target.token_prefix(),
            last_byte: u8::MAX,
            limit: 8,
            lease_s: 60,
            cover: Default::default(),
            form: FragmentForm::Compact,
        },
        Request::Acknowledge {
            authorization: read_value("authorization"),
            tombstone: tombstone.clone(),
            receipt: Some(receipt.receipt.clone().into()),
        },
        Request::AcknowledgeCompact(tombstone, receipt.receipt.clone().into()),
        Request::SubmitReceipt(receipt.into()),
    ];
    let pushes = [FragmentForm::Compact, FragmentForm::Full]
        .map(|form| encode_value(&Response::Push(form.convert_fragment(&fragment, GENESIS.parameters.coding))));
    requests.iter().map(encode_value).chain(pushes).collect()
}
