//! Contact links, vouchers, addresses and `network.toml`.

use bech32::{Bech32m, Hrp};
use gullwing_protocol::contact_link::ContactLink;
use gullwing_protocol::directory::validate_address;
use gullwing_protocol::genesis::{Genesis, NetworkId, is_consensus_address};
use gullwing_protocol::voucher::Voucher;

use crate::samples::{GENESIS, read_bytes, read_text};

const NETWORK_ID: NetworkId = NetworkId([3; 32]);

fn parse_codes(text: &str) -> bool {
    if let Ok(link) = ContactLink::parse(text, &NETWORK_ID) {
        assert_eq!(ContactLink::parse(&link.encode(&NETWORK_ID), &NETWORK_ID), Ok(link));
        return true;
    }
    text.parse::<Voucher>().map(|voucher| assert_eq!(voucher.to_string().parse(), Ok(voucher))).is_ok()
}

pub(super) fn check_input(bytes: &[u8]) -> bool {
    let text = String::from_utf8_lossy(bytes);
    // With a correct checksum, the input reaches the payload's decoder.
    let encode_code = |prefix| bech32::encode::<Bech32m>(Hrp::parse_unchecked(prefix), bytes).unwrap_or_default();
    parse_codes(&text)
        | parse_codes(&encode_code("gwlink"))
        | parse_codes(&encode_code("gwvoucher"))
        | validate_address(&text).is_ok()
        | is_consensus_address(&text)
        | Genesis::from_toml(&text).map(|genesis| gullwing_ledger::Ledger::new(&genesis).build_report()).is_ok()
}

pub(super) fn list_samples() -> Vec<Vec<u8>> {
    let texts = [read_text("contact_link"), read_text("voucher"), GENESIS.to_toml(), "relay.invalid:1".into()];
    let link_payload = [&[1], &NETWORK_ID.0[..4], &read_bytes("mailbox_keys")].concat();
    texts.into_iter().map(Vec::from).chain([link_payload]).collect()
}
