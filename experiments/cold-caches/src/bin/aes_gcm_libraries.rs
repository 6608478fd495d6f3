//! Times AES-256-GCM after a sleep, when the CPU's caches are cold, and again at once.

use std::hint::black_box;
use std::time::{Duration, Instant};

const SAMPLE_COUNT: usize = 200;

/// Defines a function that seals and opens `buffer`, each with a new key schedule, as an onion layer does.
macro_rules! define_round_trip {
    ($name:ident, $library:ident) => {
        fn $name(key: &[u8; 32], buffer: &mut [u8]) {
            use $library::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
            let expand_key = || LessSafeKey::new(UnboundKey::new(&AES_256_GCM, black_box(key)).unwrap());
            let build_nonce = || Nonce::assume_unique_for_key([0; 12]);
            let (content, tag) = buffer.split_last_chunk_mut::<16>().unwrap();
            let result = expand_key().seal_in_place_separate_tag(build_nonce(), Aad::empty(), content);
            tag.copy_from_slice(result.unwrap().as_ref());
            expand_key().open_in_place(build_nonce(), Aad::empty(), buffer).unwrap();
        }
    };
}
define_round_trip!(run_aws_lc, aws_lc_rs);
define_round_trip!(run_ring, ring);

fn run_rust_crypto(key: &[u8; 32], buffer: &mut [u8]) {
    use aes_gcm::{AeadInOut as _, Aes256Gcm, KeyInit as _};
    let (content, _) = buffer.split_last_chunk_mut::<16>().unwrap();
    let (expand_key, nonce) = (|| Aes256Gcm::new(black_box(key).into()), &[0; 12].into());
    let tag = expand_key().encrypt_inout_detached(nonce, &[], (&mut *content).into()).unwrap();
    expand_key().decrypt_inout_detached(nonce, &[], content.into(), &tag).unwrap();
}

fn main() {
    let libraries: [(&str, fn(&[u8; 32], &mut [u8])); 3] =
        [("aws-lc-rs", run_aws_lc), ("ring", run_ring), ("aes-gcm", run_rust_crypto)];
    for length in [200, 1350] {
        let (mut buffer, mut samples) = (vec![0; length], vec![[Vec::new(), Vec::new()]; libraries.len()]);
        for _ in 0..SAMPLE_COUNT {
            for ((_, run_library), samples) in libraries.iter().zip(&mut samples) {
                std::thread::sleep(Duration::from_millis(10));
                black_box((Instant::now().elapsed(), buffer.fill(1)));
                for samples in samples {
                    let start = Instant::now();
                    run_library(&[7; 32], &mut buffer);
                    samples.push(start.elapsed());
                }
            }
        }
        for ((name, _), samples) in libraries.iter().zip(samples) {
            let [cold, warm] = samples.map(|mut samples| *samples.select_nth_unstable(SAMPLE_COUNT / 2).1);
            println!("{name}: length={length} cold={cold:?} warm={warm:?}");
        }
    }
}
