//! A node's durable copy of the revocation log.
//!
//! The file has a prefix, a certificate, and from [`HEADER_LENGTH`] on the entries. Entries are durable before the
//! certificate that covers them. After damage to an entry no certificate matches, and the log is downloaded again.

use std::io;
use std::sync::Arc;

use borsh::BorshDeserialize as _;
use gullwing_protocol::directory::DirectoryView;
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::identity::RevocationId;
use gullwing_protocol::revocation_log::{LogCertificate, LogPosition, LogReplica};

use crate::disk::{Disk, File, read_file};

const FILE_NAME: &str = "revocations";
const FILE_PREFIX: [u8; 24] = *b"gullwing-revocations-v1:";
/// One sector, so that the certificate is replaced without touching an entry.
const HEADER_LENGTH: usize = 512;

/// The open file.
pub struct RevocationFile {
    file: Arc<dyn File>,
    /// The end of the entries that the file certifies.
    saved_end: Option<LogPosition>,
}

/// What [`RevocationFile::save_changes`] writes. It is copied, so that no lock is held during the writes.
pub struct FileChanges {
    certificate: LogCertificate,
    start_index: usize,
    entries: Vec<u8>,
}

/// Returns the log in a file with `content`, for the network of `view`.
pub fn decode_revocation_file(content: &[u8], view: &DirectoryView) -> LogReplica {
    let (header, entries) = content.split_at_checked(HEADER_LENGTH).unwrap_or((content, &[]));
    let certificate =
        header.strip_prefix(&FILE_PREFIX).and_then(|mut bytes| LogCertificate::deserialize(&mut bytes).ok());
    // A recovery of the ledger replaces the key of the saved certificate, and `view` then certifies the same entries.
    let certificate = certificate.and_then(|certificate| match certificate.verify(view) {
        Ok(_) => Some(certificate),
        Err(_) => LogCertificate::from_directory(view),
    });
    let entry_count = certificate.map_or(0, |certificate| certificate.head.end.length as usize);
    let entries = Vec::from_iter(entries.as_chunks().0.iter().take(entry_count).copied().map(RevocationId));
    Some(LogReplica::new(&entries, certificate)).filter(|replica| replica.certificate().is_some()).unwrap_or_default()
}

impl RevocationFile {
    /// Opens or creates the file on `disk`, and returns its log.
    pub async fn open(disk: &dyn Disk, view: &DirectoryView) -> io::Result<(Self, LogReplica)> {
        let content = read_file(disk, FILE_NAME)?;
        let replica = decode_revocation_file(&content, view);
        let saved_end = replica.certificate().map(|certificate| certificate.head.end);
        if content.is_empty() {
            disk.sync_directory().await?;
        } else if saved_end.is_none() {
            tracing::warn!(file = FILE_NAME, "ignoring a damaged copy of the revocation log");
        }
        Ok((Self { file: disk.open_file(FILE_NAME)?, saved_end }, replica))
    }

    /// Returns what the file lacks of `replica`. A newer certificate of the same entries is no change.
    pub fn find_changes(&self, replica: &LogReplica) -> Option<FileChanges> {
        let certificate = *replica.certificate().filter(|certificate| Some(certificate.head.end) != self.saved_end)?;
        let start_index = self.saved_end.filter(|end| replica.has_position(*end)).map_or(0, |end| end.length as usize);
        let entries = replica.log().entries()[start_index..].iter().flat_map(|id| id.0).collect();
        Some(FileChanges { certificate, start_index, entries })
    }

    /// Makes `changes` durable.
    pub async fn save_changes(&mut self, changes: FileChanges) -> io::Result<()> {
        // A cancelled call may have replaced the saved entries, and a failed one may have lost them.
        self.saved_end.take_if(|_| changes.start_index == 0);
        let result = self.write_changes(&changes).await;
        self.saved_end = result.is_ok().then_some(changes.certificate.head.end);
        result
    }

    async fn write_changes(&self, changes: &FileChanges) -> io::Result<()> {
        let offset = HEADER_LENGTH + changes.start_index * size_of::<RevocationId>();
        self.file.write_all_at(&changes.entries, offset as u64)?;
        self.file.sync_data().await?;
        self.file.write_all_at(&encode_value(&(FILE_PREFIX, changes.certificate)), 0)?;
        self.file.sync_data().await
    }
}
