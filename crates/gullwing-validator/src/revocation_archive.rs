//! The certified revocation log. It is kept outside `state/`, so that a restart of the ledger can repeat its entries.

use std::io;
use std::path::Path;

use gullwing_ledger::Ledger;
use gullwing_protocol::directory::DirectoryView;
use gullwing_protocol::revocation_log::{LogCertificate, LogPosition, LogReplica, LogSegment, LogSuffix};
use gullwing_runtime::disk::SystemDisk;
use gullwing_runtime::files::{FileError, WithPath as _};
use gullwing_runtime::revocation_file::RevocationFile;
use tokio::sync::{Mutex, RwLock};

/// The most entries that a restart repeats: 2 MiB, or four months of them. It returns at most to the start of the term.
pub(crate) const MAX_RESTART_ENTRY_COUNT: usize = 1 << 17;

pub(crate) struct RevocationArchive(Mutex<(RevocationFile, LogReplica)>);

impl RevocationArchive {
    pub(crate) async fn open(data_directory: &Path, view: &DirectoryView) -> Result<Self, FileError> {
        let result = RevocationFile::open(&SystemDisk::open(data_directory)?, view).await;
        Ok(Self(Mutex::new(result.with_path(data_directory)?)))
    }

    /// Returns once the entries that `view` certifies, or those of a later version, are durable.
    pub(crate) async fn save_entries(&self, view: &DirectoryView, ledger: &RwLock<Ledger>) -> io::Result<()> {
        let Some(certificate) = LogCertificate::from_directory(view) else { return Ok(()) };
        let (file, replica) = &mut *self.0.lock().await;
        if replica.certificate().is_none_or(|own| own.head.timestamp < certificate.head.timestamp) {
            let (ledger, end) = (ledger.read().await, certificate.head.end);
            let has_position =
                |position: &LogPosition| ledger.revocation_log().get_position(position.length) == Some(*position);
            if !has_position(&end) {
                return Err(io::Error::other("the ledger has left the history of this version"));
            }
            let start = Some(replica.log().end())
                .filter(|own| own.length <= end.length)
                .filter(has_position)
                .unwrap_or_default();
            let entries = ledger.revocation_log().entries()[start.length as usize..end.length as usize].to_vec();
            replica.apply_segment(&LogSegment { start, entries }, certificate);
        }
        match file.find_changes(replica) {
            Some(changes) => file.save_changes(changes).await,
            None => Ok(()),
        }
    }

    /// Returns the entries after the first `start_length`, unless the archive is empty.
    pub(crate) async fn build_suffix(&self, start_length: u32) -> Option<LogSuffix> {
        let replica = &self.0.lock().await.1;
        replica
            .build_suffix(MAX_RESTART_ENTRY_COUNT.min(replica.log().end().length.saturating_sub(start_length) as usize))
    }
}
