use bech32::{Bech32m, Hrp};
use curve25519_dalek::constants::{ED25519_BASEPOINT_POINT as BASE_POINT, EIGHT_TORSION};
use gullwing_protocol::contact_link::{ContactLink, LinkError};
use gullwing_protocol::genesis::NetworkId;
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::identity::{RecoveryCode, Route};
use gullwing_protocol::mailbox::MailboxSecret;
use gullwing_protocol::text_code::TextCodeError;
use gullwing_protocol::voucher::{Voucher, VoucherError};
use proptest::prelude::*;
use proptest::sample::{Index, select};
use rand::SeedableRng as _;
use rand::rngs::StdRng;

use crate::fixture::{NETWORK_ID, RELAY_ID, create_rng};
use crate::identity::list_credentials;

fn build_link(seed: [u8; 32], has_voucher: bool) -> ContactLink {
    let voucher = has_voucher.then(|| Voucher::generate(&RELAY_ID, &mut create_rng()));
    let mailbox = MailboxSecret::from_bytes(seed);
    let credentials = list_credentials(&mailbox);
    // The seed also selects the form of the link.
    let route = Route { revision: u32::from(seed[0] / 5 % 2), mailbox: *mailbox.keys() };
    let route = credentials[usize::from(seed[0] % 5)].sign_route(route);
    ContactLink { route, voucher, is_published: seed[1] % 2 == 1 }
}

fn parse_link(text: &str) -> Result<ContactLink, LinkError> {
    ContactLink::parse(text, &NETWORK_ID)
}

fn encode_raw_link(bytes: &[u8]) -> String {
    bech32::encode::<Bech32m>(Hrp::parse("gwlink").unwrap(), bytes).unwrap()
}

proptest! {
    #[test]
    fn parses_a_pasted_link(
        seed: [u8; 32],
        has_voucher: bool,
        insertions in prop::collection::vec((any::<Index>(), select(&["\r\n> ", "=\n", " ", "\u{200b}", "\u{ad}", "-\n", "\u{feff}"][..])), 0..12),
        uppercase_count in 0..400usize,
        (opening, closing) in select(&[("", "."), ("<", ">"), ("My link: “", "”, see you"), ("`", "`!\nSent from my phone")][..]),
    ) {
        let link = build_link(seed, has_voucher);
        let mut segments: Vec<_> = link.encode(&NETWORK_ID).chars().map(String::from).collect();
        segments.iter_mut().take(uppercase_count).for_each(|segment| segment.make_ascii_uppercase());
        for (index, insertion) in insertions {
            index.get_mut(&mut segments).push_str(insertion);
        }
        prop_assert_eq!(parse_link(&[opening, &segments.concat(), closing].concat()), Ok(link));
    }

    #[test]
    fn rejects_a_mistyped_link(seed: [u8; 32], has_voucher: bool, index: Index, replacement in "[a-z0-9]?") {
        let original = build_link(seed, has_voucher).encode(&NETWORK_ID);
        let (mut text, offset) = (original.clone(), index.index(original.len()));
        text.replace_range(offset..=offset, &replacement);
        prop_assert!(text == original || matches!(parse_link(&text), Err(LinkError::Text(_))));
    }

    #[test]
    fn rejects_arbitrary_text(text in "(gwlink1|gwvoucher1|[a-z0-9]{0,200}|\\PC{0,20}){0,4}") {
        prop_assert!(parse_link(&text).is_err() && text.parse::<Voucher>().is_err());
    }

    #[test]
    fn parses_any_displayed_voucher(bytes: [u8; 32]) {
        let voucher: Voucher = borsh::from_slice(&bytes).unwrap();
        prop_assert_eq!(format!(" {voucher}\n").to_uppercase().parse(), Ok(voucher));
    }
}

#[test]
fn parses_codes_as_word_processors_and_senders_change_them() {
    let widen = |character: char| char::from_u32(u32::from(character) + 0xfee0).filter(|_| character != ' ');
    for seed_byte in 0..32 {
        let link = build_link([seed_byte; 32], true);
        let text = link.encode(&NETWORK_ID);
        for text in [
            text.replace("ff", "\u{fb00}").replace("fl", "\u{fb02}").replace('x', "×"),
            format!("It starts with gwlink1, as in {}… Here it is: {text} (not gwlink1…)", &text[..30]),
        ] {
            assert_eq!(parse_link(&text), Ok(link), "{text}");
        }
        let code = RecoveryCode::generate(&mut StdRng::seed_from_u64(seed_byte.into())).encode();
        for text in [
            code.replace("fi", "\u{fb01}").replace('a', "a\u{ad}"),
            code.to_uppercase().replace('I', "İ"),
            code.chars().map(|character| widen(character).unwrap_or(character)).collect(),
        ] {
            assert_eq!(text.parse::<RecoveryCode>().unwrap().encode(), code, "{text}");
        }
    }
}

#[test]
fn names_the_cause_of_each_parse_failure() {
    [0, 4].into_iter().for_each(check_parse_failures);
}

fn check_parse_failures(seed_byte: u8) {
    let [text, other_text] = [seed_byte, 2].map(|byte| build_link([byte; 32], false).encode(&NETWORK_ID));
    assert_eq!(ContactLink::parse(&text, &NetworkId([0; 32])), Err(LinkError::WrongNetwork));
    assert_eq!(text.parse::<Voucher>(), Err(VoucherError(TextCodeError::MissingPrefix { prefix: "gwvoucher" })));
    assert_eq!(parse_link(&format!("{text} <{text}>")), Ok(build_link([seed_byte; 32], false)));
    for (text, expected) in [
        (text[..100].to_owned(), TextCodeError::Truncated { character_count: 100, expected_count: text.len() }),
        ([&text[..20], &text[20..].replace('q', "p")].concat(), TextCodeError::Checksum),
        (format!("{text} or {other_text}"), TextCodeError::Ambiguous),
        (encode_raw_link(&[3; 150]), TextCodeError::UnsupportedVersion { version: 3 }),
        (" ".repeat(20_000), TextCodeError::TooLong { length: 20_000 }),
    ] {
        assert_eq!(parse_link(&text), Err(LinkError::Text(expected)));
    }
}

#[test]
fn rejects_a_link_whose_mailbox_was_substituted() {
    let other_keys = encode_value(MailboxSecret::from_bytes([99; 32]).keys());
    for seed_byte in 1..10 {
        let link = build_link([seed_byte; 32], false);
        let [bytes, keys, other_keys] =
            [encode_value(&link), encode_value(link.mailbox()), other_keys.clone()].map(hex::encode);
        let altered: ContactLink = borsh::from_slice(&hex::decode(bytes.replace(&keys, &other_keys)).unwrap()).unwrap();
        assert_eq!(parse_link(&altered.encode(&NETWORK_ID)), Err(LinkError::InvalidKey));
    }
}

#[test]
fn rejects_keys_with_a_torsion_component() {
    let parse_keys = |root_key: [u8; 32], encryption_key: [u8; 32]| {
        parse_link(&encode_raw_link(&[&[1], &NETWORK_ID.0[..4], &root_key, &encryption_key, &[0; 32]].concat())).err()
    };
    let (root_key, encryption_key) = (BASE_POINT.compress().0, BASE_POINT.to_montgomery().0);
    assert_eq!(parse_keys(root_key, encryption_key), None);
    for point in EIGHT_TORSION[1..].iter().map(|torsion| BASE_POINT + torsion).chain(EIGHT_TORSION) {
        assert_eq!(parse_keys(point.compress().0, encryption_key), Some(LinkError::InvalidKey));
        assert_eq!(parse_keys(root_key, point.to_montgomery().0), Some(LinkError::InvalidKey));
    }
}
