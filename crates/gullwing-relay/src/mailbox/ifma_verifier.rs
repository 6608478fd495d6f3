//! Ed25519 verification in eight AVX-512 IFMA lanes, at a third to two thirds of the portable cost
//! (`journal/storage-cpu.md`).
//!
//! Its authors rate the library as alpha. So it sees no secret, and only the signatures of manifests and receipts. The
//! portable verifier decides about whatever it rejects, and about every authorization, tombstone and audit.

use commonware_codec::{Copying, DecodeExt as _};
use commonware_cryptography::{BatchEntry, BatchVerifier as _};
use commonware_cryptography_curve25519::signing::{Signature, VerifyingKey};
use commonware_parallel::Sequential;
use gullwing_protocol::verification::SignedMessage;
use rand::CryptoRng;

/// The fixed cost of a batch equation is that of five single verifications.
const MIN_EQUATION_SIZE: usize = 6;

/// Returns whether the processor has the instructions without which [`verify_signatures`] is not faster.
pub(super) fn is_accelerated() -> bool {
    is_x86_feature_detected!("avx512ifma") && is_x86_feature_detected!("avx512vl")
}

/// Returns the key, the signature, and the message without its empty namespace, which the library adds again.
fn decode_item(item: &SignedMessage) -> Option<(VerifyingKey, Signature, &[u8])> {
    let key = VerifyingKey::decode(Copying(&item.public_key)).ok()?;
    Some((key, Signature::decode(Copying(&item.signature.0)).ok()?, item.message.strip_prefix(&[0])?))
}

/// A [`gullwing_protocol::verification::BatchVerifier`].
pub(super) fn verify_signatures(items: &[SignedMessage], mut rng: &mut dyn CryptoRng) -> bool {
    let Some(items) = items.iter().map(decode_item).collect::<Option<Vec<_>>>() else { return false };
    if items.len() < MIN_EQUATION_SIZE {
        return items.iter().all(|(key, signature, message)| key.verify(&[], message, signature));
    }
    VerifyingKey::verify_batch(
        &mut rng,
        &items,
        |_, (public_key, signature, message)| BatchEntry { namespace: &[], message, public_key, signature },
        &Sequential,
    )
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::Scalar;
    use curve25519_dalek::constants::EIGHT_TORSION;
    use gullwing_protocol::hash::compute_hash;
    use gullwing_protocol::signature::SigningKey;
    use itertools::Itertools as _;
    use rand::RngExt as _;
    use rand::seq::IndexedMutRandom as _;

    use super::*;

    fn sign_item(seed: u8) -> SignedMessage {
        sign_with_seed([seed; 32])
    }

    fn sign_with_seed(seed: [u8; 32]) -> SignedMessage {
        let key = SigningKey::from_seed(&seed);
        let message = [&[0], &compute_hash("test", &seed)[..]].concat().try_into().unwrap();
        SignedMessage { public_key: key.public_key(), message, signature: key.sign_value("test", &seed) }
    }

    /// Asserts the result for `item` from the portable verifier, by itself, and at `position` of a valid batch.
    fn assert_validity(item: SignedMessage, position: usize, expected: bool) {
        let mut batch: Vec<_> = (0..9).map(sign_item).collect();
        batch.insert(position % 10, item);
        let results = [&[item][..], &batch].map(|items| verify_signatures(items, &mut rand::rng()));
        assert_eq!((item.is_valid(), results), (expected, [expected; 2]), "position={position}");
    }

    #[test]
    fn accepts_valid_batches_of_every_size() {
        let items: Vec<_> = (0..64).map(|index| sign_item(index % 40)).collect();
        assert!((1..=items.len()).all(|size| verify_signatures(&items[..size], &mut rand::rng())));
    }

    #[test]
    fn rejects_each_bit_flip() {
        for bit_index in 0..8 * size_of::<SignedMessage>() {
            let mut item = sign_item(0);
            let mut bytes = item.public_key.iter_mut().chain(&mut item.message).chain(&mut item.signature.0);
            *bytes.nth(bit_index / 8).unwrap() ^= 1 << (bit_index % 8);
            assert_validity(item, bit_index, false);
        }
    }

    #[test]
    #[ignore = "takes minutes: run it before changing the library's version"]
    fn agrees_with_the_portable_verifier_on_random_batches() {
        let rng = &mut rand::rng();
        for _ in 0..100_000 {
            let mut items: Vec<_> = (0..rng.random_range(1..=64)).map(|_| sign_with_seed(rng.random())).collect();
            assert!(verify_signatures(&items, rng));
            let item = items.choose_mut(rng).unwrap();
            let mut bytes = item.public_key.iter_mut().chain(&mut item.message).chain(&mut item.signature.0);
            *bytes.nth(rng.random_range(0..size_of::<SignedMessage>())).unwrap() ^= rng.random_range(1..=u8::MAX);
            assert_eq!(item.is_valid(), verify_signatures(&items, rng));
        }
    }

    #[test]
    fn agrees_with_the_portable_verifier_on_low_order_points_and_non_canonical_encodings() {
        // y = 0 and y = 1, plus the modulus.
        let unreduced_points = [0xed, 0xee].map(|low| std::array::from_fn(|index| if index == 0 { low } else { 0xff }));
        let points = EIGHT_TORSION.map(|point| point.compress().0).into_iter().chain(unreduced_points);
        let encodings = points.cartesian_product([0, 0x80]).map(|(mut point, sign_bit)| {
            point[31] ^= sign_bit;
            point
        });
        let mut group_order = (-Scalar::ONE).to_bytes();
        group_order[0] += 1;
        for (position, (public_key, commitment)) in encodings.clone().cartesian_product(encodings).enumerate() {
            for (scalar, expected) in [([0; 32], true), (group_order, false)] {
                let mut item = SignedMessage { public_key, ..sign_item(0) };
                item.signature.0.copy_from_slice([commitment, scalar].as_flattened());
                assert_validity(item, position, expected);
            }
        }
    }
}
