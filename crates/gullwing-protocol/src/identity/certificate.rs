//! The statements that bind a device key to an identity.

use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::edwards::CompressedEdwardsY;

use super::RevocationId;
use crate::blinding::BlindingFactor;
use crate::define_bytes_type;
use crate::encryption::EncryptionKey;
use crate::hash::compute_truncated_hash;
use crate::mailbox::MailboxKeys;
use crate::signature::{Signature, is_public_key, verify_signature};

pub(super) const CERTIFICATE_LABEL: &str = "gullwing/v4/certificate";
pub(super) const ENDORSEMENT_LABEL: &str = "gullwing/v4/endorsement";

define_bytes_type!(
    /// Identifies an identity in all its generations from 1 on. Generation 0 has an id of its own.
    redacted IdentityId, 16
);
define_bytes_type!(
    /// The Ed25519 key of one generation of an identity.
    redacted DeviceKey, 32
);
define_bytes_type!(
    /// The hash of the device key of generation 1.
    redacted Origin, 16
);

impl DeviceKey {
    /// Returns this key of a verified certificate in the Montgomery form of X25519.
    pub(crate) fn to_encryption_key(self) -> EncryptionKey {
        let point = CompressedEdwardsY(self.0).decompress().expect("a verified device key is a curve point");
        EncryptionKey(point.to_montgomery().0)
    }
}

impl Origin {
    pub(super) fn from_first_key(device_key: &DeviceKey) -> Self {
        Self(compute_truncated_hash("gullwing/v4/origin", device_key))
    }
}

pub(super) fn compute_identity_id(recovery_key: &[u8; 32], origin: &Origin) -> IdentityId {
    IdentityId(compute_truncated_hash("gullwing/v4/identity", &(recovery_key, origin)))
}

/// Returns the factor that turns the root key of the mailbox with `keys` into a device key of generation 0.
pub(super) fn derive_device_factor(keys: &MailboxKeys) -> BlindingFactor {
    BlindingFactor::new("gullwing/v4/device-factor", keys)
}

/// What a recovery key signs.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub(super) struct CertificateBody {
    pub recovery_key: [u8; 32],
    pub origin: Origin,
    pub generation: u16,
    pub device_index: u8,
    pub device_key: DeviceKey,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub(super) enum CertificateForm {
    /// Generation 0, which has no recovery key.
    Mailbox(DeviceKey),
    /// Generation 1. It needs no signature, because the id commits to both keys.
    First { recovery_key: [u8; 32], device_key: DeviceKey },
    /// Generation 2 or later.
    Recovered(CertificateBody, Signature),
}

/// Binds a device key to one generation of an identity. The order is arbitrary, and only serves to break ties.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Certificate(pub(super) CertificateForm);

impl Certificate {
    /// Returns the certificate of generation 0, which the mailbox with `keys` has without a recovery code.
    pub fn from_mailbox(keys: &MailboxKeys) -> Self {
        Self(CertificateForm::Mailbox(DeviceKey(keys.blind_root_key(&derive_device_factor(keys)))))
    }

    /// Returns the identity.
    pub fn identity_id(&self) -> IdentityId {
        match &self.0 {
            CertificateForm::Mailbox(key) => IdentityId(compute_truncated_hash("gullwing/v4/mailbox-identity", key)),
            CertificateForm::First { recovery_key, device_key } => {
                compute_identity_id(recovery_key, &Origin::from_first_key(device_key))
            }
            CertificateForm::Recovered(body, _) => compute_identity_id(&body.recovery_key, &body.origin),
        }
    }

    /// Returns 0 without a recovery code, 1 until the first recovery, and a higher number after each.
    pub fn generation(&self) -> u16 {
        match &self.0 {
            CertificateForm::Mailbox(_) => 0,
            CertificateForm::First { .. } => 1,
            CertificateForm::Recovered(body, _) => body.generation,
        }
    }

    /// Returns the index that is reserved for linked devices. This release issues only 0.
    pub fn device_index(&self) -> u8 {
        if let CertificateForm::Recovered(body, _) = &self.0 { body.device_index } else { 0 }
    }

    /// Returns the key that authenticates envelopes and signs routes.
    pub fn device_key(&self) -> DeviceKey {
        match &self.0 {
            CertificateForm::Mailbox(device_key) | CertificateForm::First { device_key, .. } => *device_key,
            CertificateForm::Recovered(body, _) => body.device_key,
        }
    }

    /// Returns the entry that the revocation log has once this generation is revoked.
    pub fn revocation_id(&self) -> RevocationId {
        let key = self.get_recovery_parameters().map_or(self.device_key().0, |(recovery_key, _)| recovery_key);
        RevocationId::compute(&key, self.generation(), self.device_index())
    }

    /// Returns the entries of the later generations of this identity, in their order. Generation 0 has none.
    pub fn list_later_revocation_ids(&self) -> impl Iterator<Item = RevocationId> + use<> {
        let generations = (self.generation()..=u16::MAX).skip(1);
        let key = self.get_recovery_parameters().map(|(recovery_key, _)| recovery_key);
        generations.map_while(move |generation| Some(RevocationId::compute(&key?, generation, 0)))
    }

    /// Returns the entries of the earlier generations of this identity from the latest down to 1.
    pub fn list_earlier_revocation_ids(&self) -> impl Iterator<Item = RevocationId> + use<> {
        let key = self.get_recovery_parameters().map(|(recovery_key, _)| recovery_key);
        (1..self.generation()).rev().map_while(move |generation| Some(RevocationId::compute(&key?, generation, 0)))
    }

    pub(super) fn get_recovery_parameters(&self) -> Option<([u8; 32], Origin)> {
        match &self.0 {
            CertificateForm::Mailbox(_) => None,
            CertificateForm::First { recovery_key, device_key } => {
                Some((*recovery_key, Origin::from_first_key(device_key)))
            }
            CertificateForm::Recovered(body, _) => Some((body.recovery_key, body.origin)),
        }
    }

    /// Returns whether the keys are valid, the signature verifies, and `endorsement`, if any, is for this identity.
    pub(crate) fn is_valid_with(&self, endorsement: Option<&Endorsement>) -> bool {
        let is_signed = match &self.0 {
            CertificateForm::Mailbox(_) => endorsement.is_none(),
            CertificateForm::First { recovery_key, .. } => is_public_key(recovery_key),
            CertificateForm::Recovered(body, signature) => {
                body.generation > 1
                    && is_public_key(&body.recovery_key)
                    && verify_signature(&body.recovery_key, CERTIFICATE_LABEL, body, signature).is_ok()
            }
        };
        is_signed
            && is_public_key(&self.device_key().0)
            && endorsement.is_none_or(|endorsement| endorsement.is_valid_for(self.identity_id()))
    }
}

impl std::fmt::Debug for Certificate {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Certificate(generation={}, <redacted>)", self.generation())
    }
}

/// The statement of a device of generation 0 that an identity with a recovery code succeeds it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Endorsement {
    pub(super) device_key: DeviceKey,
    pub(super) signature: Signature,
}

impl Endorsement {
    /// Returns the certificate of generation 0 whose device signed this.
    pub fn predecessor(&self) -> Certificate {
        Certificate(CertificateForm::Mailbox(self.device_key))
    }

    fn is_valid_for(&self, successor_id: IdentityId) -> bool {
        is_public_key(&self.device_key.0)
            && verify_signature(&self.device_key.0, ENDORSEMENT_LABEL, &successor_id, &self.signature).is_ok()
    }
}

impl std::fmt::Debug for Endorsement {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("Endorsement(<redacted>)")
    }
}
