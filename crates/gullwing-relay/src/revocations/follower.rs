//! Keeps the relay's copy of the revocation log at the head that its directory certifies.

use std::sync::Arc;
use std::time::Duration;

use gullwing_protocol::directory::DirectoryView;
use gullwing_protocol::revocation_log::LogCertificate;
use gullwing_runtime::backoff::Backoff;
use gullwing_runtime::revocation_file::RevocationFile;
use gullwing_transport::ledger_client::{LedgerClient, LedgerError};
use tokio::sync::watch;

use super::RevocationService;

const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(30));
/// More entries than this, which take about 10 ms, are applied to a copy on another thread.
const MAX_IN_PLACE_ENTRY_COUNT: usize = 8192;

/// Runs until the future is dropped. Without `file`, the log is only in memory.
pub(crate) async fn follow_revocations(
    service: RevocationService,
    ledger: LedgerClient,
    mut directory: watch::Receiver<Arc<DirectoryView>>,
    mut file: Option<RevocationFile>,
) {
    let mut backoff = RETRY_BACKOFF;
    loop {
        let certificate = LogCertificate::from_directory(&directory.borrow_and_update());
        if let Some(certificate) = certificate
            && let Err(error) = service.advance_replica(&ledger, certificate).await
        {
            tracing::warn!(%error, "cannot update the revocation log");
            tokio::time::sleep(backoff.next_upper_bound()).await;
            continue;
        }
        backoff.reset();
        let changes = file.as_ref().and_then(|file| file.find_changes(&service.replica.read()));
        if let Some((file, changes)) = file.as_mut().zip(changes)
            && let Err(error) = file.save_changes(changes).await
        {
            tracing::warn!(%error, "cannot save the revocation log");
        }
        if directory.changed().await.is_err() {
            return;
        }
    }
}

impl RevocationService {
    async fn advance_replica(&self, ledger: &LedgerClient, certificate: LogCertificate) -> Result<(), LedgerError> {
        // After a start, the cached directory can be older than the saved log.
        if self.replica.read().certificate().is_some_and(|own| own.head.timestamp >= certificate.head.timestamp) {
            return Ok(());
        }
        let known_length = self.replica.read().log().end().length;
        let has_position = |position| self.replica.read().has_position(position);
        let segment = ledger.fetch_revocations(certificate.head.end, known_length, has_position).await?;
        if segment.start.length == known_length && segment.entries.len() <= MAX_IN_PLACE_ENTRY_COUNT {
            self.replica.write().apply_segment(&segment, certificate);
        } else {
            let mut replica = self.replica.read().clone();
            let build_replica = move || {
                replica.apply_segment(&segment, certificate);
                replica
            };
            let replica = tokio::task::spawn_blocking(build_replica).await.expect("the task is never aborted");
            *self.replica.write() = replica;
        }
        self.recent_heads.write().insert_head(&certificate.head);
        Ok(())
    }
}
