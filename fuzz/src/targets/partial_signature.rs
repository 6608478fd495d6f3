//! A validator's partial signature. Whatever one of four sends, the other three still produce the group's signature.

use std::sync::LazyLock;

use commonware_codec::Encode as _;
use commonware_cryptography::Signer as _;
use commonware_cryptography::bls12381::dkg::feldman_desmedt::deal;
use commonware_cryptography::bls12381::primitives::ops::sign;
use commonware_cryptography::bls12381::primitives::sharing::Mode;
use commonware_cryptography::bls12381::primitives::variant::{MinSig, PartialSignature, Variant as _};
use commonware_utils::N3f1;
use commonware_utils::ordered::Set;
use futures::FutureExt as _;

use crate::key_share::{KeyShare, decode_identity};
use crate::threshold::{ThresholdSigner, sign_with_shares};
use crate::{ThresholdSignature, create_rng, run_future};

const MESSAGE: [u8; 32] = [7; 32];

static SHARES: LazyLock<Vec<KeyShare>> = LazyLock::new(|| {
    let members = Set::from_iter_dedup((0..4).map(|seed| decode_identity(&[seed; 32]).public_key()));
    let (output, shares) = deal::<MinSig, _, N3f1>(create_rng(), Mode::NonZeroCounter, members).unwrap();
    shares.values().iter().map(|share| KeyShare { term: 0, output: output.clone(), share: share.clone() }).collect()
});

static HONEST_MESSAGES: LazyLock<Vec<Vec<u8>>> =
    LazyLock::new(|| (0..4).map(|index| encode_message(index, index)).collect());
static SIGNATURE: LazyLock<ThresholdSignature> = LazyLock::new(|| sign_with_shares(&SHARES, MESSAGE).unwrap());

/// Returns the message of the validator `index`, signed with the share of `signer_index`.
fn encode_message(index: usize, signer_index: usize) -> Vec<u8> {
    let value = sign::<MinSig>(&SHARES[signer_index].share.private, MinSig::MESSAGE, &MESSAGE);
    (MESSAGE, PartialSignature::<MinSig> { index: SHARES[index].share.index, value }, true).encode().into()
}

pub(super) fn check_input(bytes: &[u8]) -> bool {
    let signer = ThresholdSigner::new(SHARES[0].clone());
    let deliver_message = |index: usize, bytes| signer.handle_message(SHARES[0].output.players()[index].clone(), bytes);
    run_future(async {
        assert_eq!(signer.sign_message(MESSAGE).now_or_never(), None);
        let is_accepted = deliver_message(1, bytes);
        assert!(deliver_message(2, &HONEST_MESSAGES[2]) && deliver_message(3, &HONEST_MESSAGES[3]));
        assert_eq!(signer.sign_message(MESSAGE).now_or_never(), Some(*SIGNATURE));
        is_accepted
    })
}

pub(super) fn list_samples() -> Vec<Vec<u8>> {
    vec![encode_message(1, 1), encode_message(1, 2)]
}
