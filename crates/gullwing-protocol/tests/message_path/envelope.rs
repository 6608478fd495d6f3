use gullwing_protocol::encryption::EncryptionKey;
use gullwing_protocol::envelope::{OpenError, SealInput};
use gullwing_protocol::fragment::compute_fragment_hash;
use gullwing_protocol::key_chain::{AdvertisedKey, KEY_LIFETIME_EPOCHS};
use gullwing_protocol::mailbox::MailboxSecret;
use gullwing_protocol::message::MessageSeed;
use gullwing_protocol::seal_tag::SealTagKey;
use gullwing_protocol::time::Epoch;

use crate::fixture::{EPOCH, Fixture, list_subsets};

#[test]
fn rejects_every_subset_of_a_non_codeword() {
    let fixture = Fixture::new();
    for index in 0..5 {
        let mut fragments = fixture.seal_part();
        fragments[index].data[100] ^= 1;
        fragments[0].manifest.private.fragment_hashes[index] = compute_fragment_hash(&fragments[index].data);
        fixture.sign_edited_manifest(&mut fragments);
        for subset in list_subsets(&fragments, 3) {
            assert_eq!(fixture.open_fragments(&subset).unwrap_err(), OpenError::Inconsistent);
        }
    }
}

#[test]
fn rejects_a_manifest_with_a_wrong_receipt_hash() {
    let fixture = Fixture::new();
    let mut fragments = fixture.seal_part();
    fragments[0].manifest.public.receipt_hashes[4].0[0] ^= 1;
    fixture.sign_edited_manifest(&mut fragments);
    assert_eq!(fixture.open_fragments(&fragments[..3]).unwrap_err(), OpenError::ReceiptHashes);
}

#[test]
fn rejects_a_ciphertext_copied_under_another_token() {
    let mut fixture = Fixture::new();
    let mut fragments = fixture.seal_part();
    fixture.token = fixture.signer.mint_token(&mut rand::rng());
    fixture.sign_edited_manifest(&mut fragments);
    assert_eq!(fixture.open_fragments(&fragments).unwrap_err(), OpenError::Undecryptable);
    let mixed_manifests = [&fixture.seal_part()[..2], &fragments[2..]].concat();
    let expected = OpenError::Incomplete { fragment_count: 2, required_count: 3 };
    assert_eq!(fixture.open_fragments(&mixed_manifests).unwrap_err(), expected);
}

#[test]
fn does_not_open_for_another_mailbox() {
    let mut fixture = Fixture::new();
    let fragments = fixture.seal_part();
    fixture.recipient = MailboxSecret::from_bytes([9; 32]);
    assert_eq!(fixture.open_fragments(&fragments).unwrap_err(), OpenError::Undecryptable);
}

#[test]
fn erasure_makes_envelopes_to_a_valid_advertised_key_unreadable() {
    for advertisement_epoch in (EPOCH.0 - 9..EPOCH.0 + 3).map(Epoch) {
        let mut fixture = Fixture::new();
        let backup = fixture.key_chain.clone();
        fixture.key_chain.erase_keys_before(Epoch(5));
        let recipient_key = fixture.key_chain.advertise_key(advertisement_epoch);
        let fragments = fixture.seal_input(SealInput { recipient_key, ..fixture.build_input() });
        fixture.key_chain.erase_keys_before(EPOCH);
        assert_eq!(fixture.open_fragments(&fragments).unwrap().part, fixture.part);

        fixture.key_chain.erase_keys_before(advertisement_epoch + KEY_LIFETIME_EPOCHS + 1);
        let uses_advertised_key = (EPOCH - KEY_LIFETIME_EPOCHS..=EPOCH + 1).contains(&advertisement_epoch);
        assert_eq!(fixture.open_fragments(&fragments).err(), uses_advertised_key.then_some(OpenError::Undecryptable));
        assert_eq!(fixture.key_chain.advertise_key(advertisement_epoch), None);

        fixture.key_chain = backup;
        assert_eq!(fixture.open_fragments(&fragments).unwrap().part, fixture.part);
    }
}

#[test]
fn rejects_an_advertised_key_that_would_make_replies_fail() {
    let fixture = Fixture::new();
    for point in curve25519_dalek::constants::EIGHT_TORSION {
        let advertised_key = Some(AdvertisedKey { last_epoch: EPOCH, key: EncryptionKey(point.to_montgomery().0) });
        let fragments = fixture.seal_input(SealInput { advertised_key, ..fixture.build_input() });
        assert_eq!(fixture.open_fragments(&fragments).unwrap_err(), OpenError::Malformed);
    }
}

#[test]
fn tags_each_seal_differently_and_only_for_its_own_token_and_message() {
    let mut fixture = Fixture::new();
    let [(first_token_id, first_tag), (second_token_id, second_tag)] = [(); 2].map(|()| {
        fixture.token = fixture.signer.mint_token(&mut rand::rng());
        (fixture.token.token().compute_id(), fixture.seal_part()[0].manifest.private.seal_tag)
    });
    let key = fixture.part.seed.derive_tag_key();
    assert!(key.matches_tag(&first_token_id, &first_tag) && key.matches_tag(&second_token_id, &second_tag));
    assert!(!key.matches_tag(&second_token_id, &first_tag));
    for other_key in [MessageSeed([8; 16]).derive_tag_key(), SealTagKey(fixture.part.seed.derive_id().0)] {
        assert!(!other_key.matches_tag(&first_token_id, &first_tag));
    }
}
