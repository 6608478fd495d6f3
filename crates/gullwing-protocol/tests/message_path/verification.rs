use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::fragment::{prepare_put, verify_put};
use gullwing_protocol::genesis::NetworkId;
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::mailbox::verify_authorization;
use gullwing_protocol::receipt::{
    ReceiptKey, compute_nullifier, prepare_receipt, verify_receipt, verify_stored_receipt,
};
use gullwing_protocol::request::ChannelBinding;
use gullwing_protocol::signature::{NodeId, SigningKey};
use gullwing_protocol::tombstone::{TombstoneTarget, verify_tombstone};
use gullwing_protocol::verification::{SignatureBatch, VerifyError, verify_batch, verify_portably};

use crate::fixture::{EPOCH, Fixture, NETWORK_ID, RELAY_ID, create_rng};

fn assert_rejects_each_bit_flip<T: BorshSerialize + BorshDeserialize, V>(
    value: T,
    verify: impl Fn(T) -> Result<V, VerifyError>,
) {
    let encoding = encode_value(&value);
    assert_eq!(verify(value).err(), None);
    for bit_index in 0..8 * encoding.len() {
        let mut changed = encoding.clone();
        changed[bit_index / 8] ^= 1 << (bit_index % 8);
        assert!(!borsh::from_slice(&changed).is_ok_and(|value| verify(value).is_ok()), "bit_index={bit_index}");
    }
}

#[test]
fn rejects_each_bit_flip_of_a_put() {
    let fixture = Fixture::new();
    assert_rejects_each_bit_flip(fixture.seal_part().remove(1), |fragment| {
        verify_put(fragment, &fixture.verifier, &fixture.parameters)
    });
}

#[test]
fn rejects_a_put_that_names_another_group() {
    let fixture = Fixture::new();
    let mut fragments = fixture.seal_part();
    fragments[0].manifest.public.group.0 ^= 1;
    fixture.sign_edited_manifest(&mut fragments);
    assert_eq!(
        verify_put(fragments.remove(0), &fixture.verifier, &fixture.parameters),
        Err(VerifyError::PlacementGroup)
    );
}

#[test]
fn rejects_each_bit_flip_of_a_receipt_and_its_relay() {
    let fixture = Fixture::new();
    assert_rejects_each_bit_flip((fixture.build_record(), RELAY_ID), |(record, relay_id)| {
        verify_receipt(record, &relay_id, &fixture.verifier, &fixture.parameters)
    });
}

#[test]
fn a_preimage_is_not_enough_to_make_a_receipt() {
    let mut record = Fixture::new().build_record();
    let forger = SigningKey::generate(&mut create_rng());
    let nullifier = compute_nullifier(&record.manifest.token.compute_id(), record.receipt.index);
    record.receipt.signature = forger.sign_value("gullwing/v1/receipt", &(nullifier, RELAY_ID));
    assert_eq!(verify_stored_receipt(record.clone(), &RELAY_ID), Err(VerifyError::ReceiptSignature));
    record.receipt.key = ReceiptKey(forger.public_key());
    assert_eq!(verify_stored_receipt(record, &RELAY_ID), Err(VerifyError::ReceiptPreimage));
}

#[test]
fn binds_an_authorization_to_its_channel() {
    let binding = ChannelBinding([5; 32]);
    let authorization = Fixture::new().recipient.derive_epoch_key(&NETWORK_ID, EPOCH).sign_authorization(&binding);
    assert_rejects_each_bit_flip((authorization, binding), |(authorization, binding)| {
        verify_authorization(&authorization, &binding)
    });
}

#[test]
fn rejects_each_bit_flip_of_a_sibling_fragment() {
    let fixture = Fixture::new();
    let (fragments, coding) = (fixture.seal_part(), fixture.parameters.coding);
    let verified = gullwing_protocol::fragment::verify_fragment(fragments[0].clone(), coding).unwrap();
    assert_rejects_each_bit_flip(fragments[1].clone(), |fragment| verified.verify_sibling(fragment, coding));
}

#[test]
fn binds_a_tombstone_to_its_envelope_mailbox_epoch_and_network() {
    let Fixture { recipient, sender, .. } = Fixture::new();
    let tombstone = recipient.derive_epoch_key(&NETWORK_ID, EPOCH).sign_tombstone(TombstoneTarget([6; 32]));
    let address = recipient.keys().derive_address(&NETWORK_ID, EPOCH);
    assert_rejects_each_bit_flip(tombstone.clone(), |tombstone| verify_tombstone(tombstone, &address));
    for (mailbox, network_id, epoch) in
        [(&sender, NETWORK_ID, EPOCH), (&recipient, NetworkId([0; 32]), EPOCH), (&recipient, NETWORK_ID, EPOCH + 1)]
    {
        let result = verify_tombstone(tombstone.clone(), &mailbox.keys().derive_address(&network_id, epoch));
        assert_eq!(result, Err(VerifyError::TombstoneSignature));
    }
}

#[test]
fn a_batch_identifies_exactly_its_invalid_members() {
    let fixture = Fixture::new();
    let record = fixture.build_record();
    let invalid_indexes = [3, 4, 48];
    let prepare_item = |index| {
        let relay_id = if invalid_indexes.contains(&index) { NodeId([0; 32]) } else { RELAY_ID };
        prepare_receipt(record.clone(), &relay_id, &fixture.verifier, &fixture.parameters)
    };
    for (index, result) in verify_batch((0..49).map(prepare_item).collect(), &mut create_rng()).into_iter().enumerate()
    {
        assert_eq!(result.err(), invalid_indexes.contains(&index).then_some(VerifyError::ReceiptSignature));
    }
    for index in [0, 3] {
        let mut put = prepare_put(fixture.seal_part().remove(0), &fixture.verifier, &fixture.parameters).unwrap();
        let mut receipt = prepare_item(index).unwrap();
        let mut batch = SignatureBatch::default();
        batch.add(&mut put);
        batch.add(&mut receipt);
        batch.verify(verify_portably, &mut create_rng());
        assert_eq!((put.finish().is_ok(), receipt.finish().is_ok()), (true, index == 0));
    }
}
