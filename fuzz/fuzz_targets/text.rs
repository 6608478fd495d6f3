//! Contact links, vouchers, addresses and `network.toml`.
#![no_main]

use bech32::{Bech32m, Hrp};
use gullwing_protocol::contact_link::ContactLink;
use gullwing_protocol::directory::validate_address;
use gullwing_protocol::genesis::{Genesis, NetworkId};
use gullwing_protocol::voucher::Voucher;

const NETWORK_ID: NetworkId = NetworkId([3; 32]);

fn parse_codes(text: &str) {
    if let Ok(link) = ContactLink::parse(text, &NETWORK_ID) {
        assert_eq!(ContactLink::parse(&link.encode(&NETWORK_ID), &NETWORK_ID), Ok(link));
    }
    if let Ok(voucher) = text.parse::<Voucher>() {
        assert_eq!(voucher.to_string().parse(), Ok(voucher));
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let text = String::from_utf8_lossy(bytes);
    parse_codes(&text);
    let _ = validate_address(&text);
    if let Ok(genesis) = Genesis::from_toml(&text) {
        gullwing_ledger::Ledger::new(&genesis).build_report();
    }
    // With a correct checksum, the input reaches the payload's decoder.
    for prefix in ["gwlink", "gwvoucher"] {
        parse_codes(&bech32::encode::<Bech32m>(Hrp::parse_unchecked(prefix), bytes).unwrap_or_default());
    }
});
