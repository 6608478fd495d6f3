//! A validator's key share file.
#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(share) = gullwing_consensus::KeyShare::decode_file(bytes) {
        share.get_group_key();
    }
});
