//! The parts of the log that verify under a directory's signature, without that directory.
//!
//! ```text
//! statement = H(directory, head, body hash)
//! body hash = H(directory-body, tree root, content hash)
//! ```

use borsh::{BorshDeserialize, BorshSerialize};

use super::tree::LeafPath;
use super::{LogError, LogPosition, LogSegment, LogSummary};
use crate::certificate::{CertificateError, Statement};
use crate::directory::{Directory, DirectoryView};
use crate::genesis::{GroupKey, GroupSignature, NetworkId};
use crate::hash::compute_hash;
use crate::identity::RevocationId;
use crate::key_recovery::RecoverySigners;
use crate::time::{Epoch, Timestamp};

/// The state of the log in one directory version.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogHead {
    /// That version's timestamp. Every entry that an earlier version has certified is before `end`.
    pub timestamp: Timestamp,
    /// See [`LogSummary::end`].
    pub end: LogPosition,
    /// See [`LogSummary::upgrade_epoch`].
    pub upgrade_epoch: Option<Epoch>,
}

impl LogHead {
    fn new(timestamp: Timestamp, summary: &LogSummary) -> Self {
        Self { timestamp, end: summary.end, upgrade_epoch: summary.upgrade_epoch }
    }

    fn compute_statement(&self, body_hash: &[u8; 32]) -> Statement {
        Statement::Directory { hash: compute_hash("gullwing/v4/directory", &(self, body_hash)) }
    }

    /// Returns `self` if `signature` certifies it in the network of `view`.
    fn verify(self, body_hash: &[u8; 32], signature: &GroupSignature, view: &DirectoryView) -> Result<Self, LogError> {
        self.compute_statement(body_hash).verify(view.network_id(), view.group_key(), signature)?;
        Ok(self)
    }
}

fn compute_content_hash(directory: &Directory) -> [u8; 32] {
    let entries_hash = directory.compute_entries_hash();
    RecoverySigners::from_directory(directory)
        .map_or(entries_hash, |signers| signers.compute_content_hash(&entries_hash))
}

fn compute_body_hash(tree_root: &[u8; 32], content_hash: &[u8; 32]) -> [u8; 32] {
    compute_hash("gullwing/v4/directory-body", &(tree_root, content_hash))
}

impl LogSummary {
    /// Returns the statement of `directory`, which has this summary.
    pub(crate) fn compute_statement(&self, directory: &Directory) -> Statement {
        let body_hash = compute_body_hash(&self.tree_root, &compute_content_hash(directory));
        LogHead::new(directory.timestamp, self).compute_statement(&body_hash)
    }
}

/// What a server keeps of a certified directory version, to serve the log as of that version.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogCertificate {
    /// The certified state.
    pub head: LogHead,
    tree_root: [u8; 32],
    content_hash: [u8; 32],
    signature: GroupSignature,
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

    /// Verifies that `group_key` has certified a version with this head and `content_hash`.
    pub(crate) fn verify_content(
        &self,
        content_hash: &[u8; 32],
        network_id: &NetworkId,
        group_key: &GroupKey,
    ) -> Result<(), CertificateError> {
        let statement = self.head.compute_statement(&compute_body_hash(&self.tree_root, content_hash));
        statement.verify(network_id, group_key, &self.signature)
    }

    /// Returns the suffix of `segment`, which ends at the head.
    pub fn build_suffix(&self, segment: LogSegment) -> LogSuffix {
        let (LogHead { timestamp, upgrade_epoch, .. }, signature) = (self.head, self.signature);
        let body_hash = compute_body_hash(&self.tree_root, &self.content_hash);
        LogSuffix { timestamp, upgrade_epoch, segment, body_hash, signature }
    }

    pub(super) fn build_proof(&self, path: LeafPath) -> LogProof {
        LogProof { head: self.head, content_hash: self.content_hash, signature: self.signature, path }
    }
}

/// The newest entries of the log, not yet verified.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogSuffix {
    timestamp: Timestamp,
    upgrade_epoch: Option<Epoch>,
    /// It ends at the head.
    pub segment: LogSegment,
    body_hash: [u8; 32],
    signature: GroupSignature,
}

impl LogSuffix {
    /// The longest encoding of a suffix without entries, in bytes.
    pub const MAX_OVERHEAD_LENGTH: usize = 8 + 5 + (36 + 4) + 32 + 48;

    /// Returns the head that the suffix claims.
    pub fn compute_head(&self) -> LogHead {
        LogHead { timestamp: self.timestamp, end: self.segment.compute_end(), upgrade_epoch: self.upgrade_epoch }
    }

    /// Returns the head if it is certified in the network of `view`.
    pub fn verify(&self, view: &DirectoryView) -> Result<LogHead, LogError> {
        self.compute_head().verify(&self.body_hash, &self.signature, view)
    }
}

/// Shows whether the log has one id. Its length does not depend on that id.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogProof {
    head: LogHead,
    content_hash: [u8; 32],
    signature: GroupSignature,
    path: LeafPath,
}

impl LogProof {
    /// Returns a head that is certified in the network of `view`, and whether `id` is before its end.
    pub fn verify(&self, id: &RevocationId, view: &DirectoryView) -> Result<(LogHead, bool), LogError> {
        let is_present = self.path.contains(id).ok_or(LogError::WrongRange)?;
        let body_hash = compute_body_hash(&self.path.compute_root(), &self.content_hash);
        Ok((self.head.verify(&body_hash, &self.signature, view)?, is_present))
    }
}
