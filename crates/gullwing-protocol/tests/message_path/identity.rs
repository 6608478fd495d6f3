//! Recovery codes, certificates, routes and revocations.

use std::collections::BTreeSet;

use gullwing_protocol::genesis::NetworkId;
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::identity::{
    Certificate, Credentials, IdentitySeed, RecoveryCode, RecoveryCodeError, Revocation, Route, SignedRoute,
};
use gullwing_protocol::mailbox::MailboxSecret;
use rand::SeedableRng as _;
use rand::rngs::StdRng;

const NETWORK_ID: NetworkId = NetworkId([1; 32]);

/// Returns generation 0 of `mailbox`, and generations 1 and 2 of a successor, each without and with its endorsement.
pub fn list_credentials(mailbox: &MailboxSecret) -> [Credentials; 5] {
    let rng = &mut StdRng::seed_from_u64(1);
    let (code, predecessor) = (RecoveryCode::generate(rng), Credentials::from_mailbox(mailbox));
    let first = code.derive_default_credentials();
    let second = code.derive_default_recovery_key().issue_successor(1, rng).unwrap();
    let [endorsed_first, endorsed_second] = [&first, &second].map(|other| other.clone().with_predecessor(&predecessor));
    [predecessor, first, endorsed_first, second, endorsed_second]
}

#[test]
fn the_code_alone_recovers_and_revokes_the_default_identity() {
    let rng = &mut StdRng::seed_from_u64(0);
    let code = RecoveryCode::generate(rng);
    let first = *code.derive_default_credentials().certificate();
    let key = code.encode().parse::<RecoveryCode>().unwrap().derive_default_recovery_key();
    let second = *key.issue_successor(1, rng).unwrap().certificate();

    assert_eq!([first.identity_id(), second.identity_id()], [key.identity_id(); 2]);
    assert_eq!([first.generation(), second.generation()], [1, 2]);
    for certificate in [first, second] {
        let revocation = key.sign_revocation(&NETWORK_ID, certificate.generation());
        assert_eq!(revocation.verify(&NETWORK_ID), Ok(certificate.revocation_id()));
        assert_eq!(key.compute_revocation_id(certificate.generation()), certificate.revocation_id());
    }
    assert_ne!(first.revocation_id(), second.revocation_id());
    assert!(key.issue_successor(0, rng).is_none() && key.issue_successor(u16::MAX, rng).is_none());
}

#[test]
fn a_code_recovers_only_the_identities_of_its_own_seeds_which_share_no_key() {
    let rng = &mut StdRng::seed_from_u64(0);
    let [code, other_code] = [(); 2].map(|()| RecoveryCode::generate(rng));
    let mut keys = BTreeSet::new();
    for index in [0, 0, 1, u8::MAX] {
        let seed = code.derive_seed(index);
        let certificate = *seed.generate_credentials(rng).certificate();
        assert_eq!(code.find_recovery_key(&certificate).unwrap().identity_id(), certificate.identity_id());
        assert!(other_code.find_recovery_key(&certificate).is_none());
        assert!(seed.is_derived_from(&code) && !seed.is_derived_from(&other_code));
        assert!(encode_value(&certificate)[1..].chunks(32).all(|key| keys.insert(key.to_vec())));
    }
}

#[test]
fn a_device_revokes_only_generation_0_which_every_holder_of_the_link_recognizes() {
    let mailbox = MailboxSecret::from_bytes([1; 32]);
    let [predecessor, later @ ..] = list_credentials(&mailbox);
    let revocation = predecessor.sign_revocation(&NETWORK_ID).unwrap();
    assert_eq!(revocation.verify(&NETWORK_ID), Ok(Certificate::from_mailbox(mailbox.keys()).revocation_id()));
    assert!(later.iter().all(|credentials| credentials.sign_revocation(&NETWORK_ID).is_none()));
    assert_eq!(later[1].endorsement().unwrap().predecessor(), *predecessor.certificate());

    assert!(revocation.verify(&NetworkId([2; 32])).is_err());
    for changed in [Revocation { generation: 1, ..revocation }, Revocation { device_index: 1, ..revocation }] {
        assert!(changed.verify(&NETWORK_ID).is_err());
    }
}

#[test]
fn rejects_a_route_with_any_changed_byte() {
    let mailbox = MailboxSecret::from_bytes([1; 32]);
    for credentials in list_credentials(&mailbox) {
        for revision in [0, 7] {
            let route = credentials.sign_route(Route { revision, mailbox: *mailbox.keys() });
            assert_eq!(route.is_implicit(), (route.certificate().generation(), revision) == (0, 0));
            let bytes = encode_value(&route);
            let is_accepted =
                |bytes: &[u8]| borsh::from_slice::<SignedRoute>(bytes).is_ok_and(|route| route.is_valid());
            assert!(is_accepted(&bytes));
            for offset in 0..bytes.len() {
                let mut bytes = bytes.clone();
                bytes[offset] ^= 1 << (offset % 8);
                assert!(!is_accepted(&bytes), "{route:?}, offset={offset}");
            }
        }
    }
}

#[test]
fn rejects_a_route_to_which_a_third_party_has_attached_itself_as_the_predecessor() {
    let [mailbox, attacker] = [1, 2].map(|byte| MailboxSecret::from_bytes([byte; 32]));
    let [_, credentials, ..] = list_credentials(&mailbox);
    let route = Route { revision: 1, mailbox: *mailbox.keys() };
    let signature = encode_value(&credentials.sign_route(route)).split_off(65 + 1 + 100);
    let endorsed = credentials.with_predecessor(&Credentials::from_mailbox(&attacker));
    let bytes = [encode_value(&(endorsed.certificate(), endorsed.endorsement(), route)), signature].concat();
    assert!(!borsh::from_slice::<SignedRoute>(&bytes).unwrap().is_valid());
}

#[test]
fn refuses_stored_keys_that_cannot_be_blinded() {
    let invalid_point = encode_value(&(2u8, [0u8; 31]));
    let mut mailbox = encode_value(&MailboxSecret::from_bytes([1; 32]));
    mailbox[32..64].copy_from_slice(&invalid_point);
    assert!(borsh::from_slice::<MailboxSecret>(&mailbox).is_err());
    assert!(borsh::from_slice::<IdentitySeed>(&[invalid_point, vec![0; 33]].concat()).is_err());
}

#[test]
fn parses_a_code_as_people_write_it_down() {
    let text = RecoveryCode::generate(&mut StdRng::seed_from_u64(0)).encode().to_string();
    let numbered: String = (1..).zip(text.split(' ')).map(|(number, word)| format!("{number}. {word}\r\n")).collect();
    for variant in [text.to_uppercase(), format!("\u{feff}“{}”", text.replace(' ', ",\u{a0}")), numbered] {
        assert_eq!(*variant.parse::<RecoveryCode>().unwrap().encode(), text);
    }
}

#[test]
fn names_the_error_in_a_miscopied_code() {
    let text = RecoveryCode::generate(&mut StdRng::seed_from_u64(0)).encode().to_string();
    let words = Vec::from_iter(text.split(' '));
    let get_error = |words: &[&str]| words.join(" ").parse::<RecoveryCode>().err();
    assert_eq!(get_error(&words[1..]), Some(RecoveryCodeError::WordCount { word_count: 11 }));
    let misspelled = [&words[..2], &["gulwing"], &words[3..]].concat();
    assert_eq!(get_error(&misspelled), Some(RecoveryCodeError::UnknownWord { word_number: 3 }));
    // BIP 39's own checksum accepts about 4 of these 66 exchanges.
    for first_index in 0..words.len() {
        for second_index in 0..first_index {
            let mut exchanged = words.clone();
            exchanged.swap(first_index, second_index);
            assert_eq!(get_error(&exchanged), Some(RecoveryCodeError::Checksum));
        }
    }
}

#[test]
fn the_code_and_a_backup_from_before_it_yield_the_same_successor() {
    let code = RecoveryCode::generate(&mut StdRng::seed_from_u64(0));
    let [first, repeated, other] = [1, 1, 2].map(|byte| {
        *code.derive_successor(&Credentials::from_mailbox(&MailboxSecret::from_bytes([byte; 32]))).certificate()
    });
    assert!(first == repeated && first.identity_id() != other.identity_id());
    assert!(code.find_recovery_key(&first).is_some());
}
