//! Prints microseconds per operation. `--cfg curve25519_dalek_backend="avx512"` selects dalek's fastest backend.

use std::hint::black_box;
use std::time::Instant;

use commonware_codec::DecodeExt as _;
use commonware_cryptography::{BatchEntry, BatchVerifier as _};
use commonware_cryptography_curve25519::signing::{Signature, VerifyingKey};
use commonware_parallel::Sequential;
use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;
use graviola::key_agreement::x25519;

/// commonware prefixes a message with the length of its namespace, which is empty here.
const FRAMED_MESSAGE: [u8; 33] = [0; 33];

fn measure_minimum_us<T>(mut operation: impl FnMut() -> T) -> f64 {
    let measure_once = |_| {
        let start = Instant::now();
        black_box(operation());
        start.elapsed().as_secs_f64() * 1e6
    };
    (0..200).map(measure_once).fold(f64::MAX, f64::min)
}

fn compare_verifiers(batch_size: usize) {
    let keys = (0..batch_size).map(|_| ed25519_zebra::SigningKey::from(rand::random::<[u8; 32]>()));
    let items: Vec<([u8; 32], [u8; 64])> =
        keys.map(|key| (key.verification_key().into(), key.sign(&FRAMED_MESSAGE).to_bytes())).collect();
    let zebra_us = measure_minimum_us(|| {
        let mut items = items
            .iter()
            .map(|&(key, signature)| ed25519_zebra::batch::Item::from((key.into(), signature.into(), &FRAMED_MESSAGE)));
        if batch_size == 1 {
            return items.next().unwrap().verify_single().unwrap();
        }
        let mut verifier = ed25519_zebra::batch::Verifier::new();
        items.for_each(|item| verifier.queue(item));
        verifier.verify(rand::rng()).unwrap()
    });
    let items: Vec<_> = items
        .iter()
        .map(|(key, signature)| {
            (VerifyingKey::decode(key.to_vec()).unwrap(), Signature::decode(signature.to_vec()).unwrap())
        })
        .collect();
    let (namespace, message) = (&[][..], &FRAMED_MESSAGE[1..]);
    let commonware_us = measure_minimum_us(|| {
        assert!(match &items[..] {
            [(key, signature)] => key.verify(namespace, message, signature),
            items => VerifyingKey::verify_batch(
                &mut rand::rng(),
                items,
                |_, (public_key, signature)| BatchEntry { namespace, message, public_key, signature },
                &Sequential,
            ),
        })
    });
    let [zebra_us, commonware_us] = [zebra_us, commonware_us].map(|total_us| total_us / batch_size as f64);
    println!("batch_size={batch_size} zebra={zebra_us:.1} commonware={commonware_us:.1}");
}

fn main() {
    [1, 2, 3, 4, 6, 8, 16, 32, 64, 128, 256].into_iter().for_each(compare_verifiers);
    let key = x25519::StaticPrivateKey::from_array(&[7; 32]);
    let peer_key = key.public_key();
    println!("graviola_x25519={:.1}", measure_minimum_us(|| key.diffie_hellman(&peer_key).is_ok()));
    let multiply_point = || black_box(ED25519_BASEPOINT_COMPRESSED).decompress().unwrap().mul_clamped([7; 32]).compress();
    println!("dalek_edwards={:.1}", measure_minimum_us(multiply_point));
}
