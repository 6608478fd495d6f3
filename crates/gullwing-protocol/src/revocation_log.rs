//! The append-only log of revoked generations, which each directory version certifies.
//!
//! The directory commits to the entries twice. A hash chain proves that a run of entries is complete, and a Merkle tree
//! proves whether one id is present. `docs/revocations.md` describes the protocol.

mod certificate;
mod payment;
mod segment;
mod tree;

use borsh::{BorshDeserialize, BorshSerialize};

pub(crate) use self::certificate::compute_body_hash;
pub use self::certificate::{LogCertificate, LogHead, LogProof, LogSuffix};
pub use self::payment::RevocationPayment;
pub use self::segment::{ChainHash, LogPosition, LogSegment, MAX_SEGMENT_LENGTH, SegmentQuery};
use self::tree::RangeTree;
use crate::certificate::CertificateError;
use crate::identity::RevocationId;
use crate::time::Epoch;

/// The number of entries between two stored chain hashes.
const CHECKPOINT_INTERVAL: usize = 16;

/// The reason that a part of the log was not accepted.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant")]
pub enum LogError {
    #[error("the entries do not lead to the certified hash")]
    WrongEntries,
    #[error("the proof does not cover the requested id")]
    WrongRange,
    #[error(transparent)]
    Certificate(#[from] CertificateError),
}

/// What a directory version states about the log.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogSummary {
    /// The position after the last entry.
    pub end: LogPosition,
    /// The root of the Merkle tree of all entries.
    pub tree_root: [u8; 32],
    /// The number of tokens that the next entry costs.
    pub price: u32,
    /// The epoch in which the ledger adopted the log, or `None` if the network was founded with it.
    pub upgrade_epoch: Option<Epoch>,
}

/// All entries, with both commitments. It takes about 50 bytes of memory per entry.
#[derive(Clone, Default)]
pub struct RevocationLog {
    entries: Vec<RevocationId>,
    /// Element `i` is the chain hash after `(i + 1) * CHECKPOINT_INTERVAL` entries.
    checkpoints: Vec<ChainHash>,
    end: LogPosition,
    tree: RangeTree,
}

impl RevocationLog {
    /// Returns the log of `entries`.
    pub fn from_entries(entries: &[RevocationId]) -> Self {
        let mut log = Self::default();
        log.append_entries(entries);
        log
    }

    /// Returns the entries, oldest first.
    pub fn entries(&self) -> &[RevocationId] {
        &self.entries
    }

    /// Returns the position after the last entry.
    pub fn end(&self) -> LogPosition {
        self.end
    }

    /// Returns whether `id` is an entry.
    pub fn contains(&self, id: &RevocationId) -> bool {
        self.tree.contains(id)
    }

    /// Appends `entries`. The result does not depend on how they are divided among calls.
    pub fn append_entries(&mut self, entries: &[RevocationId]) {
        for id in entries {
            self.end = self.end.advance(id);
            self.entries.push(*id);
            if self.entries.len().is_multiple_of(CHECKPOINT_INTERVAL) {
                self.checkpoints.push(self.end.hash);
            }
        }
        self.tree.insert_ids(entries);
    }

    /// Returns the position after the first `length` entries, or `None` if the log is shorter.
    pub fn get_position(&self, length: u32) -> Option<LogPosition> {
        let checkpoint_count = length as usize / CHECKPOINT_INTERVAL;
        let start_length = checkpoint_count * CHECKPOINT_INTERVAL;
        let entries = self.entries.get(start_length..length as usize)?;
        let hash = self.checkpoints[..checkpoint_count].last().copied().unwrap_or_default();
        Some(entries.iter().fold(LogPosition { length: start_length as u32, hash }, LogPosition::advance))
    }

    /// Returns the response to `query`, or `None` if the log is shorter than its end.
    pub fn get_segment(&self, query: SegmentQuery) -> Option<LogSegment> {
        let start_length = query.end_length.saturating_sub(query.entry_count.min(MAX_SEGMENT_LENGTH));
        let entries = self.entries.get(start_length as usize..query.end_length as usize)?.to_vec();
        Some(LogSegment { start: self.get_position(start_length)?, entries })
    }

    /// Returns the summary of this log for a directory version.
    pub fn build_summary(&self, price: u32, upgrade_epoch: Option<Epoch>) -> LogSummary {
        LogSummary { end: self.end, tree_root: self.tree.get_root(), price, upgrade_epoch }
    }
}

/// A server's copy of the log. If it has a certificate, it ends at that certificate's head.
#[derive(Clone, Default)]
pub struct LogReplica {
    log: RevocationLog,
    certificate: Option<LogCertificate>,
}

impl LogReplica {
    /// Returns the replica of `entries`. It has the verified `certificate` if they end at its head.
    pub fn new(entries: &[RevocationId], certificate: Option<LogCertificate>) -> Self {
        let log = RevocationLog::from_entries(entries);
        Self { certificate: certificate.filter(|certificate| certificate.head.end == log.end), log }
    }

    /// Returns the entries.
    pub fn log(&self) -> &RevocationLog {
        &self.log
    }

    /// Returns the certificate of all entries.
    pub fn certificate(&self) -> Option<&LogCertificate> {
        self.certificate.as_ref()
    }

    /// Returns whether the log has the prefix `position`.
    pub fn has_position(&self, position: LogPosition) -> bool {
        self.log.get_position(position.length) == Some(position)
    }

    /// Replaces the entries after the start of `segment`, which [`Self::has_position`], by those that lead to the head of
    /// `certificate`. Entries are lost only if a restart of the ledger has lost them.
    pub fn apply_segment(&mut self, segment: &LogSegment, certificate: LogCertificate) {
        if segment.start != self.log.end {
            self.log = RevocationLog::from_entries(&self.log.entries[..segment.start.length as usize]);
        }
        self.log.append_entries(&segment.entries);
        self.certificate = Some(certificate).filter(|certificate| certificate.head.end == self.log.end);
    }

    /// Returns the last `entry_count` entries, or `None` without a certificate.
    pub fn build_suffix(&self, entry_count: usize) -> Option<LogSuffix> {
        let start_index = self.log.entries.len().saturating_sub(entry_count);
        let start = self.log.get_position(start_index as u32)?;
        Some(self.certificate?.build_suffix(LogSegment { start, entries: self.log.entries[start_index..].to_vec() }))
    }

    /// Returns the proof of whether the log has `id`, or `None` without a certificate.
    pub fn build_proof(&self, id: &RevocationId) -> Option<LogProof> {
        Some(self.certificate?.build_proof(self.log.tree.build_path(id)))
    }
}
