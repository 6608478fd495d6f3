//! The packets between storage relays.
#![no_main]

use gullwing_protocol::hash::encode_value;
use gullwing_relay::replication::wire::decode_packet;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok((_, messages)) = decode_packet(bytes) {
        assert!(bytes.ends_with(&messages.iter().flat_map(encode_value).collect::<Vec<_>>()));
    }
});
