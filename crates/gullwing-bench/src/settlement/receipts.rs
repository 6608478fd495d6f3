//! Receipts that pass every check of an audit, made without an envelope.

use aws_lc_rs::rand::SystemRandom;
use aws_lc_rs::rsa::KeyPair;
use aws_lc_rs::signature::RSA_PSS_SHA384;
use ed25519_dalek::VerifyingKey;
use ed25519_dalek::hazmat::{ExpandedSecretKey, raw_sign};
use gullwing_protocol::directory::PlacementGroup;
use gullwing_protocol::fragment::PublicManifest;
use gullwing_protocol::genesis::Coding;
use gullwing_protocol::hash::compute_hash;
use gullwing_protocol::receipt::{
    Receipt, ReceiptKey, ReceiptPreimage, ReceiptRecord, compute_nullifier, compute_receipt_hash,
};
use gullwing_protocol::signature::{NodeId, Signature, SigningKey, build_signed_message};
use gullwing_protocol::time::Epoch;
use gullwing_protocol::token::{IssuerKeyId, MODULUS_LENGTH, Token};
use gullwing_protocol::token_signer::TokenSigner;
use sha2::Sha512;

fn derive_preimage(scalar: u64, index: u8) -> ReceiptPreimage {
    ReceiptPreimage(compute_hash("gullwing/v1/bench-preimage", &(scalar, index)))
}

/// The issuer, sender and recipient of synthetic envelopes.
pub(super) struct DeliveryFactory {
    pub key_id: IssuerKeyId,
    pub key_epoch: Epoch,
    key_pair: KeyPair,
    coding: Coding,
}

impl DeliveryFactory {
    pub(crate) fn new(signer: &TokenSigner, coding: Coding) -> Self {
        let key_pair = KeyPair::from_pkcs8(&signer.to_pkcs8()).expect("a signer's key is valid");
        Self { key_id: signer.public_key().compute_id(), key_epoch: signer.public_key().epoch, key_pair, coding }
    }

    fn sign_token(&self, one_time_key: [u8; 32]) -> Token {
        let mut token = Token { issuer_key_id: self.key_id, one_time_key, signature: [0; MODULUS_LENGTH] };
        let result =
            self.key_pair.sign(&RSA_PSS_SHA384, &SystemRandom::new(), &token.compute_id().0, &mut token.signature);
        result.expect("the signature buffer has the modulus length");
        token
    }

    /// Issues and spends the token whose one-time key has the private `scalar`.
    pub(crate) fn create_delivery(&self, scalar: u64, epoch: Epoch, group: PlacementGroup) -> Delivery {
        let private_key = ExpandedSecretKey { scalar: scalar.into(), hash_prefix: [0; 32] };
        let public_key = VerifyingKey::from(&private_key);
        let receipt_key = SigningKey::from_seed(&compute_hash("gullwing/v1/bench-receipt-key", &scalar));
        let hash_receipt =
            |index| compute_receipt_hash(&derive_preimage(scalar, index), &ReceiptKey(receipt_key.public_key()));
        let receipt_hashes: Vec<_> = (0..self.coding.fragment_count).map(hash_receipt).collect();
        let (token, private_hash) = (self.sign_token(public_key.to_bytes()), [0; 32]);
        let message =
            build_signed_message("gullwing/v1/manifest", &(&token, epoch, group, &receipt_hashes, private_hash));
        let signature = Signature(raw_sign::<Sha512>(&private_key, &message, &public_key).to_bytes());
        Delivery {
            manifest: PublicManifest { token, epoch, group, receipt_hashes, private_hash, signature },
            receipt_key,
            scalar,
        }
    }
}

/// An envelope as its recipient knows it.
pub(super) struct Delivery {
    pub manifest: PublicManifest,
    receipt_key: SigningKey,
    scalar: u64,
}

impl Delivery {
    pub(crate) fn sign_record(&self, index: u8, relay: NodeId) -> ReceiptRecord {
        let nullifier = compute_nullifier(&self.manifest.token.compute_id(), index);
        let receipt = Receipt {
            index,
            preimage: derive_preimage(self.scalar, index),
            key: ReceiptKey(self.receipt_key.public_key()),
            signature: self.receipt_key.sign_value("gullwing/v1/receipt", &(nullifier, relay)),
        };
        ReceiptRecord { manifest: self.manifest.clone(), receipt }
    }
}
