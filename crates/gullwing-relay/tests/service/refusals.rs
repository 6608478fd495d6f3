//! Requests that a relay must refuse. The end-to-end tests run these checks against relay processes too.

use gullwing_protocol::directory::Direction;
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::receipt::{Receipt, ReceiptKey, ReceiptRecord, compute_nullifier};
use gullwing_protocol::request::{MailboxAuthorization, Refusal, Request, Response};
use gullwing_protocol::signature::SigningKey;

use super::circuit::{Circuit, build_fetch};
use super::envelope::Target;

pub async fn assert_refused(circuit: &mut Circuit, request: Request, expected: Refusal) {
    assert_eq!(circuit.exchange_request(&request).await, Ok(Response::Refused(expected)));
}

/// A sender, a stranger and a relay that replays a fetch get no fragment and delete none.
pub async fn check_mailbox_access(target: &Target) {
    let mailbox = target.create_mailbox();
    let envelope = target.store_envelope(&mailbox).await;
    let mut owner = target.open_circuit(Direction::Receive, &mailbox.storage).await;
    let mut other = target.open_circuit(Direction::Receive, &mailbox.storage).await;
    let second_index = target.directory.get_placement(target.epoch, mailbox.group).preference_list[1];
    let second = target.open_circuit(Direction::Receive, target.directory.get_relay(second_index).unwrap()).await;
    assert_eq!(owner.fetch_fragments(&mailbox.key).await, envelope.fragments[..1]);

    let sender_key = mailbox.sender.derive_epoch_key(target.directory.network_id(), target.epoch);
    let stranger_key = target.create_mailbox().key;
    // The channel is authorized for another mailbox, which must not extend to this one.
    assert_eq!(other.fetch_fragments(&stranger_key).await, []);
    let address = mailbox.key.address();
    for authorization in [
        MailboxAuthorization { address, ..other.sign_authorization(&sender_key) },
        MailboxAuthorization { address, ..other.sign_authorization(&stranger_key) },
        owner.sign_authorization(&mailbox.key),
        second.sign_authorization(&mailbox.key),
    ] {
        assert_refused(&mut other, build_fetch(authorization.clone()), Refusal::Unauthorized).await;
        let tombstone = mailbox.key.sign_tombstone(envelope.target);
        let deletion = Request::Acknowledge { authorization, tombstone, receipt: None };
        assert_refused(&mut other, deletion, Refusal::Unauthorized).await;
    }
    for key in [&sender_key, &stranger_key] {
        assert!(matches!(other.acknowledge_envelope(key, envelope.target, None).await, Response::Refused(_)));
    }
    assert_eq!(owner.fetch_fragments(&mailbox.key).await, envelope.fragments[..1]);

    assert_eq!(owner.acknowledge_envelope(&mailbox.key, envelope.target, None).await, Response::Saved);
    assert_eq!(owner.fetch_fragments(&mailbox.key).await, []);
}

/// Forged, expired and reused tokens store nothing.
pub async fn check_tokens(target: &Target) {
    let mailbox = target.create_mailbox();
    let mut circuit = target.open_circuit(Direction::Send, &mailbox.storage).await;
    let token = target.signer.mint_token(&mut rand::rng());
    let fragment = target.seal_with_token(&mailbox, &token).fragments.remove(0);
    for _ in 0..2 {
        assert_eq!(circuit.put_fragment(&fragment).await, Ok(Response::Saved));
    }

    // A token starts with a 16-byte issuer key id, a 32-byte one-time key and the signature.
    let [unlisted_token, forged_token] = [0, 100].map(|byte_index| {
        let mut bytes = encode_value(&target.signer.mint_token(&mut rand::rng()));
        bytes[byte_index] ^= 1;
        borsh::from_slice(&bytes).unwrap()
    });
    for (token, expected) in [
        (unlisted_token, Refusal::UnknownIssuerKey),
        (forged_token, Refusal::TokenForged),
        (target.expired_signer.mint_token(&mut rand::rng()), Refusal::TokenExpired),
    ] {
        for fragment in target.seal_with_token(&mailbox, &token).fragments {
            assert_refused(&mut circuit, Request::Put(Box::new(fragment)), expected).await;
        }
    }
    let mut owner = target.open_circuit(Direction::Receive, &mailbox.storage).await;
    let (coding, first_target) = (target.directory.parameters().coding, (&fragment.manifest.public).into());
    for is_deleted in [false, true] {
        for reuse in target.seal_with_token(&mailbox, &token).fragments {
            let Ok(Response::TokenReused(proof)) = circuit.put_fragment(&reuse).await else {
                panic!("the refusal has no proof: is_deleted={is_deleted}");
            };
            assert!(proof.proves_reuse(&reuse.manifest, coding) && !proof.proves_reuse(&fragment.manifest, coding));
        }
        assert_eq!(owner.fetch_fragments(&mailbox.key).await, Vec::from_iter((!is_deleted).then(|| fragment.clone())));
        assert_eq!(owner.acknowledge_envelope(&mailbox.key, first_target, None).await, Response::Saved);
    }
}

/// A sender, who knows the preimage and the public receipt key, cannot make a receipt.
pub async fn check_receipts(target: &Target) {
    let mailbox = target.create_mailbox();
    let envelope = target.store_envelope(&mailbox).await;
    let mut circuit = target.open_circuit(Direction::Receive, &mailbox.storage).await;
    let receipt = envelope.receipt_signer.sign_receipt(0, &mailbox.storage.node.id);
    let build_request = |receipt| {
        let manifest = envelope.fragments[0].manifest.public.clone();
        Request::SubmitReceipt(Box::new(ReceiptRecord { manifest, receipt }))
    };

    let sender_key = SigningKey::generate(&mut rand::rng());
    let statement = (compute_nullifier(&envelope.id, 0), mailbox.storage.node.id);
    let signature = sender_key.sign_value("gullwing/v1/receipt", &statement);
    for invalid_receipt in [
        Receipt { signature, ..receipt.clone() },
        Receipt { signature, key: ReceiptKey(sender_key.public_key()), ..receipt.clone() },
        Receipt { index: 1, ..receipt.clone() },
        envelope.receipt_signer.sign_receipt(0, &circuit.middle.node.id),
    ] {
        assert_refused(&mut circuit, build_request(invalid_receipt), Refusal::Invalid).await;
    }
    assert_eq!(circuit.exchange_request(&build_request(receipt)).await, Ok(Response::Saved));
}
