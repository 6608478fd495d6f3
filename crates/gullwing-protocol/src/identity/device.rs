//! The secret with which a device speaks for one generation of an identity.

use borsh::{BorshDeserialize, BorshSerialize};

use super::certificate::{CertificateForm, ENDORSEMENT_LABEL, derive_device_factor};
use super::{Certificate, DeviceKey, Endorsement, Revocation};
use crate::blinding::{BlindedSigningKey, BlindingFactor};
use crate::mailbox::{MailboxKeys, MailboxSecret};
use crate::network_id::NetworkId;
use crate::secret::Secret;

/// The private half of a [`DeviceKey`]. It opens no envelope, so it can outlast a mailbox's secret.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct DeviceSecret(pub(super) BlindedSigningKey);

impl DeviceSecret {
    pub(super) fn from_seed(seed: &Secret) -> Self {
        Self(BlindingFactor::new("gullwing/v4/device-key", &()).blind_private_key(seed))
    }

    /// Returns the agreement that `recipient` computes from [`DeviceKey::to_encryption_key`].
    pub(crate) fn compute_shared_secret(&self, recipient: &MailboxKeys) -> Secret {
        self.0.compute_shared_secret(recipient.encryption_key().0)
    }

    pub(super) fn public_key(&self) -> DeviceKey {
        DeviceKey(self.0.public_key())
    }
}

/// All that a device needs to write as one identity. The encoding is only for authenticated local storage.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct Credentials {
    pub(crate) secret: DeviceSecret,
    pub(crate) certificate: Certificate,
    pub(crate) endorsement: Option<Endorsement>,
}

impl Credentials {
    /// Returns the credentials of generation 0, whose certificate is [`Certificate::from_mailbox`].
    pub fn from_mailbox(mailbox: &MailboxSecret) -> Self {
        let secret = DeviceSecret(mailbox.blind_root_key(&derive_device_factor(mailbox.keys())));
        Self { certificate: Certificate(CertificateForm::Mailbox(secret.public_key())), secret, endorsement: None }
    }

    /// Returns the certificate.
    pub fn certificate(&self) -> &Certificate {
        &self.certificate
    }

    /// Returns the endorsement by the generation 0 that this identity succeeds.
    pub fn endorsement(&self) -> Option<&Endorsement> {
        self.endorsement.as_ref()
    }

    /// Returns these credentials as the successor of `predecessor`.
    ///
    /// # Panics
    ///
    /// Unless `predecessor` is of generation 0, and `self` of a later one.
    pub fn with_predecessor(self, predecessor: &Self) -> Self {
        let generations = (predecessor.certificate.generation(), self.certificate.generation());
        assert!(matches!(generations, (0, 1..)), "generations={generations:?}, expected 0 and at least 1");
        let signature = predecessor.secret.0.sign_statement((ENDORSEMENT_LABEL, self.certificate.identity_id()));
        Self { endorsement: Some(Endorsement { device_key: predecessor.secret.public_key(), signature }), ..self }
    }

    /// Returns the revocation of these credentials if they are of generation 0. Only a [`super::RecoveryKey`] revokes
    /// a later generation.
    pub fn sign_revocation(&self, network_id: &NetworkId) -> Option<Revocation> {
        (self.certificate.generation() == 0).then(|| Revocation::sign(&self.secret.0, network_id, 0))
    }
}
