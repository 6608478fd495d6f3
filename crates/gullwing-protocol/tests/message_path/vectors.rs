//! Checks the test vectors of `docs/protocol.md`.

use borsh::BorshSerialize;
use gullwing_protocol::coding::compute_repair_coefficients;
use gullwing_protocol::contact_link::ContactLink;
use gullwing_protocol::fragment::{Fragment, Manifest, verify_put};
use gullwing_protocol::hash::{compute_hash, encode_value};
use gullwing_protocol::identity::{RecoveryCode, Route};
use gullwing_protocol::key_chain::KeyChain;
use gullwing_protocol::receipt::compute_nullifier;
use gullwing_protocol::request::ChannelBinding;
use gullwing_protocol::token::VoucherSecret;
use gullwing_protocol::voucher::Voucher;

use crate::fixture::{EPOCH, Fixture, NETWORK_ID, RELAY_ID};
use crate::specification::{read_bytes, read_text};

fn assert_vector(name: &str, value: &impl BorshSerialize) {
    assert_eq!(hex::encode(encode_value(value)), read_text(name), "{name}");
}

#[test]
fn derives_the_specified_keys_and_codes() {
    let Fixture { recipient, parameters, .. } = Fixture::new();
    let epoch_key = recipient.derive_epoch_key(&NETWORK_ID, EPOCH);
    let key_chain: KeyChain = borsh::from_slice(&encode_value(&(EPOCH, [6u8; 32]))).unwrap();
    assert_vector("hash", &compute_hash("gullwing/v1/example", &(1u8, 2u32)));
    assert_vector("mailbox_keys", recipient.keys());
    assert_vector("address", &recipient.keys().derive_address(&NETWORK_ID, EPOCH));
    assert_vector("authorization", &epoch_key.sign_authorization(&ChannelBinding([5; 32])));
    assert_vector("advertised_key", &key_chain.advertise_key(EPOCH).unwrap());
    let parity_rows = [3, 4].map(|index| compute_repair_coefficients(parameters.coding, &[0, 1, 2], index).unwrap());
    assert_eq!(parity_rows.concat(), read_bytes("parity_rows"));
    assert_eq!(ContactLink::from_mailbox(recipient.keys()).encode(&NETWORK_ID), read_text("contact_link"));
    assert_eq!(
        Voucher { issuer: (&RELAY_ID).into(), secret: VoucherSecret([8; 16]) }.to_string(),
        read_text("voucher")
    );
}

#[test]
fn derives_the_specified_identity_from_the_recovery_code() {
    let code: RecoveryCode = read_text("recovery_code").parse().unwrap();
    let route = Route { revision: 1, mailbox: *Fixture::new().recipient.keys() };
    let link = ContactLink::from(code.derive_default_credentials().sign_route(route));
    assert_eq!(link.encode(&NETWORK_ID), read_text("default_link"));
    assert_vector("revocation", &code.derive_default_recovery_key().sign_revocation(&NETWORK_ID, 1));
}

#[test]
fn opens_the_specified_envelope() {
    let fixture = Fixture::new();
    let manifest: Manifest = borsh::from_slice(&read_bytes("manifest")).unwrap();
    let envelope = read_bytes("envelope");
    let shards = (0..).zip(envelope.chunks(fixture.parameters.coding.shard_length()));
    let fragments: Vec<_> =
        shards.map(|(index, data)| Fragment { manifest: manifest.clone(), index, data: data.to_vec() }).collect();
    verify_put(fragments[0].clone(), &fixture.verifier, &fixture.parameters).unwrap();
    let opened = fixture.open_fragments(&fragments).unwrap();
    assert_eq!((&opened.part, opened.route), (&fixture.part, Some(fixture.route)));

    let token_id = manifest.public.token.compute_id();
    assert!(opened.part.seed.derive_tag_key().matches_tag(&token_id, &manifest.private.seal_tag));
    assert_vector("message_id", &opened.part.seed.derive_id());
    assert_vector("issuer_key", fixture.signer.public_key());
    assert_vector("nullifier", &compute_nullifier(&token_id, 2));
    assert_vector("receipt", &opened.receipt_signer.sign_receipt(2, &RELAY_ID));
    assert_vector(
        "tombstone",
        &fixture.recipient.derive_epoch_key(&NETWORK_ID, EPOCH).sign_tombstone((&manifest.public).into()),
    );
}

#[test]
#[ignore = "prints new vectors for docs/protocol.md, after a change of the envelope's format"]
fn prints_the_vectors_of_a_new_envelope() {
    let fixture = Fixture::new();
    let (fragments, token_id) = (fixture.seal_part(), fixture.token.token().compute_id());
    let epoch_key = fixture.recipient.derive_epoch_key(&NETWORK_ID, EPOCH);
    for (name, bytes) in [
        ("authorization", encode_value(&epoch_key.sign_authorization(&ChannelBinding([5; 32])))),
        ("message_id", encode_value(&fixture.part.seed.derive_id())),
        ("manifest", encode_value(&fragments[0].manifest)),
        ("envelope", fragments[..3].iter().flat_map(|fragment| fragment.data.clone()).collect()),
        ("nullifier", encode_value(&compute_nullifier(&token_id, 2))),
        ("receipt", encode_value(&fixture.build_record().receipt)),
        ("tombstone", encode_value(&epoch_key.sign_tombstone((&fragments[0].manifest.public).into()))),
    ] {
        println!("{name}:");
        bytes.chunks(56).for_each(|line| println!("  {}", hex::encode(line)));
    }
}
