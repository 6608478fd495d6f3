//! The parts of the log that verify under a directory's signature, without that directory.
//!
//! ```text
//! statement = H(directory, head, body hash)
//! body hash = H(directory-body, tree root, content hash)
//! ```

use borsh::{BorshDeserialize, BorshSerialize};

use super::tree::LeafPath;
use super::{LogError, LogPosition, LogSegment, LogSummary};
use crate::certificate::{CertificateError, GroupKey, GroupSignature, Statement};
use crate::hash::compute_hash;
use crate::identity::RevocationId;
use crate::network_id::NetworkId;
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
    pub(crate) fn new(timestamp: Timestamp, summary: &LogSummary) -> Self {
        Self { timestamp, end: summary.end, upgrade_epoch: summary.upgrade_epoch }
    }

    pub(crate) fn compute_statement(&self, body_hash: &[u8; 32]) -> Statement {
        Statement::Directory { hash: compute_hash("gullwing/v4/directory", &(self, body_hash)) }
    }
}

pub(crate) fn compute_body_hash(tree_root: &[u8; 32], content_hash: &[u8; 32]) -> [u8; 32] {
    compute_hash("gullwing/v4/directory-body", &(tree_root, content_hash))
}

/// What a server keeps of a certified directory version, to serve the log as of that version.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogCertificate {
    /// The certified state.
    pub head: LogHead,
    pub(crate) tree_root: [u8; 32],
    pub(crate) content_hash: [u8; 32],
    pub(crate) signature: GroupSignature,
}

impl LogCertificate {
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
    pub(crate) body_hash: [u8; 32],
    pub(crate) signature: GroupSignature,
}

impl LogSuffix {
    /// The longest encoding of a suffix without entries, in bytes.
    pub const MAX_OVERHEAD_LENGTH: usize = 8 + 5 + (36 + 4) + 32 + 48;

    /// Returns the head that the suffix claims.
    pub fn compute_head(&self) -> LogHead {
        LogHead { timestamp: self.timestamp, end: self.segment.compute_end(), upgrade_epoch: self.upgrade_epoch }
    }
}

/// Shows whether the log has one id. Its length does not depend on that id.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogProof {
    pub(crate) head: LogHead,
    content_hash: [u8; 32],
    pub(crate) signature: GroupSignature,
    path: LeafPath,
}

impl LogProof {
    /// Returns the body hash to which the path leads, and whether its leaf has `id`.
    pub(crate) fn open_path(&self, id: &RevocationId) -> Result<([u8; 32], bool), LogError> {
        let is_present = self.path.contains(id).ok_or(LogError::WrongRange)?;
        Ok((compute_body_hash(&self.path.compute_root(), &self.content_hash), is_present))
    }
}
