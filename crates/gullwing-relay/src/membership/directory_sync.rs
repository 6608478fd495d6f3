//! Follows the certified directory, and caches it on disk.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use gullwing_ledger::api::get_heartbeat_interval;
use gullwing_protocol::directory::{DirectoryError, DirectoryView};
use gullwing_protocol::genesis::Genesis;
use gullwing_runtime::disk::Disk;
use gullwing_transport::ledger_client::LedgerClient;
use tokio::sync::watch;

const FILE_NAME: &str = "directory";
const TEMPORARY_FILE_NAME: &str = "directory.new";
/// The file has about 500 kB at 3,000 relays, so a version without a changed entry is written only this often.
const MAX_CACHE_AGE: Duration = Duration::from_secs(600);

/// Returns the cached directory, or the genesis directory if there is no valid one. Fails on a newer file format.
pub fn load_directory(genesis: &Genesis, disk: &dyn Disk) -> io::Result<Arc<DirectoryView>> {
    if !disk.list_files()?.iter().any(|name| name == FILE_NAME) {
        return Ok(DirectoryView::from_genesis(genesis));
    }
    let file = disk.open_file(FILE_NAME)?;
    let mut bytes = vec![0; file.get_length()?.try_into().map_err(io::Error::other)?];
    file.read_exact_at(&mut bytes, 0)?;
    DirectoryView::decode_file(genesis, &bytes).or_else(|error| match error {
        DirectoryError::UnsupportedFormat(_) => Err(io::Error::other(error)),
        _ => {
            tracing::warn!(%error, "ignoring the cached directory");
            Ok(DirectoryView::from_genesis(genesis))
        }
    })
}

pub(super) async fn follow_directory(ledger: &LedgerClient, directory: &watch::Sender<Arc<DirectoryView>>) {
    loop {
        let current = Arc::clone(&directory.borrow());
        match ledger.fetch_directory(&current).await {
            Ok(Some(newer)) => drop(directory.send_replace(newer)),
            Ok(None) => {}
            Err(error) => {
                tracing::debug!(%error, version = current.version(), "cannot update the directory");
                tokio::time::sleep(get_heartbeat_interval(current.parameters())).await;
            }
        }
    }
}

pub(super) async fn cache_directory(disk: &dyn Disk, mut directory: watch::Receiver<Arc<DirectoryView>>) {
    let mut cached = Arc::clone(&directory.borrow());
    while directory.changed().await.is_ok() {
        let current = Arc::clone(&directory.borrow_and_update());
        if is_cache_outdated(&cached, &current) {
            match save_directory(disk, &current).await {
                Ok(()) => cached = current,
                Err(error) => tracing::warn!(%error, version = current.version(), "cannot cache the directory"),
            }
        }
    }
}

fn is_cache_outdated(cached: &DirectoryView, current: &DirectoryView) -> bool {
    current.timestamp() >= cached.timestamp() + MAX_CACHE_AGE
        || current.directory().relays != cached.directory().relays
        || current.directory().issuers.iter().any(|issuer| issuer.updated_at > cached.timestamp())
}

async fn save_directory(disk: &dyn Disk, view: &DirectoryView) -> io::Result<()> {
    let file = disk.open_file(TEMPORARY_FILE_NAME)?;
    file.set_length(0)?;
    file.write_all_at(&view.encode_file(), 0)?;
    file.sync_data().await?;
    disk.rename_file(TEMPORARY_FILE_NAME, FILE_NAME)?;
    disk.sync_directory().await
}
