//! The verification of the revocation log's parts and payments against a directory version.

use super::{Directory, DirectoryView};
use crate::certificate::{GroupSignature, Statement};
use crate::identity::RevocationId;
use crate::key_recovery::RecoverySigners;
use crate::refusal::Refusal;
use crate::revocation_log::{
    LogCertificate, LogError, LogHead, LogProof, LogSuffix, LogSummary, RevocationPayment, compute_body_hash,
};
use crate::time::Epoch;

fn compute_content_hash(directory: &Directory) -> [u8; 32] {
    let entries_hash = directory.compute_entries_hash();
    RecoverySigners::from_directory(directory)
        .map_or(entries_hash, |signers| signers.compute_content_hash(&entries_hash))
}

impl LogSummary {
    /// Returns the statement of `directory`, which has this summary.
    pub(super) fn compute_statement(&self, directory: &Directory) -> Statement {
        let body_hash = compute_body_hash(&self.tree_root, &compute_content_hash(directory));
        LogHead::new(directory.timestamp, self).compute_statement(&body_hash)
    }
}

impl LogHead {
    /// Returns `self` if `signature` certifies it in the network of `view`.
    fn verify(self, body_hash: &[u8; 32], signature: &GroupSignature, view: &DirectoryView) -> Result<Self, LogError> {
        self.compute_statement(body_hash).verify(view.network_id(), view.group_key(), signature)?;
        Ok(self)
    }
}

impl LogCertificate {
    /// Returns `None` if `view` has no signature, or predates the log.
    pub fn from_directory(view: &DirectoryView) -> Option<Self> {
        let (summary, signature) = (view.directory().revocations?, view.signature()?);
        let (head, content_hash) = (LogHead::new(view.timestamp(), &summary), compute_content_hash(view.directory()));
        Some(Self { head, tree_root: summary.tree_root, content_hash, signature })
    }

    /// Returns the head if it is certified in the network of `view`.
    pub fn verify(&self, view: &DirectoryView) -> Result<LogHead, LogError> {
        self.head.verify(&compute_body_hash(&self.tree_root, &self.content_hash), &self.signature, view)
    }
}

impl LogSuffix {
    /// Returns the head if it is certified in the network of `view`.
    pub fn verify(&self, view: &DirectoryView) -> Result<LogHead, LogError> {
        self.compute_head().verify(&self.body_hash, &self.signature, view)
    }
}

impl LogProof {
    /// Returns a head that is certified in the network of `view`, and whether `id` is before its end.
    pub fn verify(&self, id: &RevocationId, view: &DirectoryView) -> Result<(LogHead, bool), LogError> {
        let (body_hash, is_present) = self.open_path(id)?;
        Ok((self.head.verify(&body_hash, &self.signature, view)?, is_present))
    }
}

impl RevocationPayment {
    /// Verifies the three signatures, and that the token is valid in `epoch` according to `view`.
    pub fn verify(&self, view: &DirectoryView, epoch: Epoch) -> Result<(), Refusal> {
        let key = view.get_issuer_key(&self.token.issuer_key_id).ok_or(Refusal::UnknownIssuerKey)?;
        if key.is_suspended {
            return Err(Refusal::IssuerSuspended);
        }
        key.verifier.verify_token(&self.token, epoch, view.parameters())?;
        self.verify_signatures(view.network_id())
    }
}
