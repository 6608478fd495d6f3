//! Receipts, which prove to the ledger that one relay delivered one fragment.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::blinding::{BlindedSigningKey, BlindingFactor};
use crate::coding::Coding;
use crate::define_bytes_type;
use crate::fragment::PublicManifest;
pub use crate::fragment::ReceiptHash;
use crate::hash::compute_hash;
use crate::mailbox::{MailboxKeys, MailboxSecret};
use crate::parameters::Parameters;
use crate::secret::Secret;
use crate::signature::{NodeId, Signature};
use crate::token::{TokenId, TokenVerifier};
use crate::verification::{Prepared, VerifyError, check_condition, define_verified_type};

define_bytes_type!(
    /// The per-fragment secret that only the sender and the recipient can derive.
    redacted ReceiptPreimage, 32
);
define_bytes_type!(
    /// The recipient's root public key, blinded for one envelope.
    redacted ReceiptKey, 32
);
define_bytes_type!(
    /// The network-wide identifier of one fragment's credit.
    redacted Nullifier, 32
);

/// The recipient's statement that one relay served one fragment.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Receipt {
    /// The fragment's index.
    pub index: u8,
    /// The preimage of the manifest's receipt hash at `index`.
    pub preimage: ReceiptPreimage,
    /// The key that the same hash commits to.
    pub key: ReceiptKey,
    /// The signature by `key` of the nullifier and the relay's id.
    pub signature: Signature,
}

/// What a relay keeps of a delivered fragment: one leaf of its claim.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReceiptRecord {
    /// The public part of the fragment's manifest.
    pub manifest: PublicManifest,
    /// The recipient's receipt.
    pub receipt: Receipt,
}

impl ReceiptRecord {
    /// Checks the receipt's preimage and key against the manifest, but not its signature.
    pub fn verify_preimage(&self) -> Result<(), VerifyError> {
        let Receipt { index, preimage, key, .. } = &self.receipt;
        let expected_hash = self.manifest.receipt_hashes.get(usize::from(*index)).ok_or(VerifyError::Shape)?;
        check_condition(compute_receipt_hash(preimage, key) == *expected_hash, VerifyError::ReceiptPreimage)
    }
}

define_verified_type!(
    /// A receipt that passes an audit of the relay given to [`verify_receipt`], if that relay is eligible.
    VerifiedReceipt, ReceiptRecord
);

/// Returns the nullifier of the fragment at `index` of the envelope with `token_id`.
pub fn compute_nullifier(token_id: &TokenId, index: u8) -> Nullifier {
    Nullifier(compute_hash("gullwing/v1/nullifier", &(token_id, index)))
}

/// Returns the entry of [`PublicManifest::receipt_hashes`] that commits to `preimage` and `key`.
pub fn compute_receipt_hash(preimage: &ReceiptPreimage, key: &ReceiptKey) -> ReceiptHash {
    ReceiptHash(compute_hash("gullwing/v1/receipt-hash", &(preimage, key)))
}

fn derive_preimage(envelope_secret: &Secret, index: u8) -> ReceiptPreimage {
    ReceiptPreimage(compute_hash("gullwing/v1/receipt-preimage", &(envelope_secret, index)))
}

fn derive_receipt_factor(envelope_secret: &Secret, recipient: &MailboxKeys) -> BlindingFactor {
    BlindingFactor::new("gullwing/v1/receipt-factor", &(recipient, envelope_secret))
}

fn compute_receipt_hashes(envelope_secret: &Secret, key: ReceiptKey) -> impl Iterator<Item = ReceiptHash> {
    (0..=u8::MAX).map(move |index| compute_receipt_hash(&derive_preimage(envelope_secret, index), &key))
}

/// Returns the receipt hashes that a sender puts in its manifest.
pub(crate) fn derive_receipt_hashes(
    envelope_secret: &Secret,
    recipient: &MailboxKeys,
    coding: Coding,
) -> Vec<ReceiptHash> {
    let key = ReceiptKey(recipient.blind_root_key(&derive_receipt_factor(envelope_secret, recipient)));
    compute_receipt_hashes(envelope_secret, key).take(coding.fragment_count.into()).collect()
}

fn build_receipt_statement(token_id: TokenId, index: u8, relay_id: NodeId) -> (&'static str, impl BorshSerialize) {
    ("gullwing/v1/receipt", (compute_nullifier(&token_id, index), relay_id))
}

/// The recipient's means to sign the receipts of one envelope. Together with what the sender knows it yields
/// the mailbox's root key, so it must be stored like the mailbox secret.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct ReceiptSigner {
    token_id: TokenId,
    envelope_secret: Secret,
    key: BlindedSigningKey,
}

impl ReceiptSigner {
    pub(crate) fn new(envelope_secret: Secret, recipient: &MailboxSecret, token_id: TokenId) -> Self {
        let key = recipient.blind_root_key(&derive_receipt_factor(&envelope_secret, recipient.keys()));
        Self { token_id, envelope_secret, key }
    }

    /// Returns the receipt hashes that the envelope's manifest must have.
    pub(crate) fn compute_hashes(&self, coding: Coding) -> Vec<ReceiptHash> {
        let hashes = compute_receipt_hashes(&self.envelope_secret, ReceiptKey(self.key.public_key()));
        hashes.take(coding.fragment_count.into()).collect()
    }

    /// Pays the relay with `relay_id` for the fragment at `index`.
    pub fn sign_receipt(&self, index: u8, relay_id: &NodeId) -> Receipt {
        Receipt {
            index,
            preimage: derive_preimage(&self.envelope_secret, index),
            key: ReceiptKey(self.key.public_key()),
            signature: self.key.sign_statement(build_receipt_statement(self.token_id, index, *relay_id)),
        }
    }
}

/// The batchable form of [`verify_stored_receipt`].
pub fn prepare_stored_receipt(
    record: ReceiptRecord,
    relay_id: &NodeId,
) -> Result<Prepared<VerifiedReceipt>, VerifyError> {
    record.verify_preimage()?;
    let Receipt { index, key, signature, .. } = record.receipt;
    let statement = build_receipt_statement(record.manifest.token.compute_id(), index, *relay_id);
    Ok(Prepared::new(VerifiedReceipt(record), key.0, statement, signature, VerifyError::ReceiptSignature))
}

/// Performs the checks of [`verify_receipt`] that [`crate::fragment::verify_put`] has not. The record's
/// manifest must be that of a fragment which passed it.
pub fn verify_stored_receipt(record: ReceiptRecord, relay_id: &NodeId) -> Result<VerifiedReceipt, VerifyError> {
    prepare_stored_receipt(record, relay_id)?.finish()
}

/// The batchable form of [`verify_receipt`].
pub fn prepare_receipt(
    record: ReceiptRecord,
    relay_id: &NodeId,
    verifier: &TokenVerifier,
    parameters: &Parameters,
) -> Result<Prepared<VerifiedReceipt>, VerifyError> {
    let manifest = &record.manifest;
    let prepared = manifest.prepare_signature(parameters.coding)?;
    check_condition(manifest.group.0 < parameters.group_count, VerifyError::PlacementGroup)?;
    verifier.verify_token(&manifest.token, manifest.epoch, parameters)?;
    Ok(prepared.chain(prepare_stored_receipt(record, relay_id)?))
}

/// Verifies the token, manifest signature, preimage and receipt signature of a leaf of `relay_id`'s claim.
pub fn verify_receipt(
    record: ReceiptRecord,
    relay_id: &NodeId,
    verifier: &TokenVerifier,
    parameters: &Parameters,
) -> Result<VerifiedReceipt, VerifyError> {
    prepare_receipt(record, relay_id, verifier, parameters)?.finish()
}
