//! Follows the certified directory, and caches it on disk.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use gullwing_ledger::api::get_heartbeat_interval;
use gullwing_protocol::directory::{DirectoryError, DirectoryView};
use gullwing_protocol::genesis::Genesis;
use gullwing_protocol::hash::compute_hash;
use gullwing_runtime::disk::{Disk, read_file, replace_file};
use gullwing_transport::ledger_client::LedgerClient;
use tokio::sync::watch;

const CHECKSUM_LABEL: &str = "gullwing/v1/directory-cache";
/// The name of the cached directory in the state directory.
pub const DIRECTORY_FILE_NAME: &str = "directory";
/// The file has about 500 kB at 3,000 relays, so a version without a changed entry is written only this often.
const MAX_CACHE_AGE: Duration = Duration::from_secs(600);
/// The rate at which a large file is rewritten. Some entry of 3,000 changes in most versions, and writing each would
/// cost a volunteer's disk 2 to 5 GB a day.
const WRITE_BYTES_PER_SECOND: usize = 4096;
/// The length of a file, about 400 relays, up to which every change is written at once.
const MAX_UNTHROTTLED_FILE_LENGTH: usize = 64 << 10;

/// Returns the cached directory, or the genesis directory if there is no valid one. Fails on a newer file format, and
/// on an intact directory of another network, whose calendar and ledger would expire everything on `disk`.
pub fn load_directory(genesis: &Genesis, disk: &dyn Disk) -> io::Result<Arc<DirectoryView>> {
    if !disk.list_files()?.iter().any(|name| name == DIRECTORY_FILE_NAME) {
        return Ok(DirectoryView::from_genesis(genesis));
    }
    let read_cache = || DirectoryView::decode_file(genesis, verify_checksum(&read_file(disk, DIRECTORY_FILE_NAME)?)?);
    read_cache().or_else(|error| match error {
        DirectoryError::UnsupportedFormat(_) => Err(io::Error::other(error)),
        DirectoryError::Certificate(_) => Err(io::Error::other(
            "state/ belongs to another network than network.toml describes: copy the right network.toml again, or \
             remove state/ to join the other network",
        )),
        _ => {
            tracing::warn!(%error, "ignoring the cached directory");
            Ok(DirectoryView::from_genesis(genesis))
        }
    })
}

/// Returns the content of the file [`DIRECTORY_FILE_NAME`], which [`load_directory`] reads.
pub fn encode_directory_cache(directory: &DirectoryView) -> Vec<u8> {
    append_checksum(directory.encode_file())
}

/// The certificate does not cover the format version, so only a checksum tells damage to it from a newer format.
fn append_checksum(mut content: Vec<u8>) -> Vec<u8> {
    content.extend(compute_hash(CHECKSUM_LABEL, &content));
    content
}

fn verify_checksum(bytes: &[u8]) -> io::Result<&[u8]> {
    match bytes.split_last_chunk() {
        Some((content, checksum)) if compute_hash(CHECKSUM_LABEL, content) == *checksum => Ok(content),
        _ => Err(io::Error::other("the file does not match its checksum")),
    }
}

pub(super) async fn follow_directory(ledger: &LedgerClient, directory: &watch::Sender<Arc<DirectoryView>>) {
    let retry_delay = get_heartbeat_interval(directory.borrow().parameters());
    let log_error = |error| tracing::debug!(%error, "cannot update the directory");
    ledger.follow_directory(directory, retry_delay, log_error).await;
}

/// The share `stagger` of a large file's pause precedes its write, and the rest follows it.
pub(super) async fn cache_directory(disk: &dyn Disk, mut directory: watch::Receiver<Arc<DirectoryView>>, stagger: f64) {
    let mut cached = Arc::clone(&directory.borrow());
    while directory.changed().await.is_ok() {
        let announced = Arc::clone(&directory.borrow());
        if is_cache_outdated(&cached, &announced) {
            let length = borsh::object_length(announced.directory()).expect("a directory's length fits usize");
            drop(announced);
            let pause_s = length.saturating_sub(MAX_UNTHROTTLED_FILE_LENGTH) / WRITE_BYTES_PER_SECOND;
            let pause = Duration::from_secs(pause_s as u64);
            if !pause.is_zero() {
                tokio::time::sleep(pause.mul_f64(stagger)).await;
            }
            let current = Arc::clone(&directory.borrow_and_update());
            match replace_file(disk, DIRECTORY_FILE_NAME, &encode_directory_cache(&current)).await {
                Ok(_) => cached = current,
                Err(error) => tracing::warn!(%error, version = current.version(), "cannot cache the directory"),
            }
            tokio::time::sleep(pause.mul_f64(1.0 - stagger)).await;
        }
    }
}

fn is_cache_outdated(cached: &DirectoryView, current: &DirectoryView) -> bool {
    cached.version() == 0
        || current.timestamp() >= cached.timestamp() + MAX_CACHE_AGE
        || current.directory().relays != cached.directory().relays
        || current.directory().settings != cached.directory().settings
        || current.directory().issuers.iter().any(|issuer| issuer.updated_at > cached.timestamp())
}

#[cfg(test)]
mod tests {
    use gullwing_protocol::genesis::ValidatorEntry;
    use gullwing_runtime::memory_disk::MemoryDisk;

    use super::*;
    use crate::test_fixture::build_test_genesis;

    const VERSION_OFFSET: usize = 8;

    #[tokio::test(start_paused = true)]
    async fn delays_the_next_write_of_a_large_directory_and_staggers_the_first() {
        let base = DirectoryView::from_genesis(&build_test_genesis());
        let versions = [1, 2].map(|version| {
            let mut directory = base.directory().clone();
            directory.relays.resize(3000 + version, directory.relays[0].clone());
            base.trust_successor(directory, None)
        });
        for (stagger, steps) in [
            (0.0, [(Some(0), 1, Some(0)), (Some(1), 60, Some(0)), (None, 60, Some(1))]),
            (0.5, [(Some(0), 20, None), (Some(1), 1, None), (None, 40, Some(1))]),
        ] {
            let (disk, (sender, receiver)) = (MemoryDisk::default(), watch::channel(Arc::clone(&base)));
            let mut task = std::pin::pin!(cache_directory(&disk, receiver, stagger));
            assert!(futures::poll!(&mut task).is_pending());
            for (published, wait_s, expected) in steps {
                published.map(|index: usize| sender.send_replace(Arc::clone(&versions[index])));
                tokio::time::timeout(Duration::from_secs(wait_s), &mut task).await.unwrap_err();
                let content = read_file(&disk, DIRECTORY_FILE_NAME).unwrap();
                assert_eq!(versions.iter().position(|version| content.starts_with(&version.encode_file())), expected);
            }
        }
    }

    #[test]
    fn caches_a_change_of_the_committee_at_once() {
        let base = DirectoryView::from_genesis(&build_test_genesis());
        let mut directory = base.directory().clone();
        directory.version = 1;
        let cached = base.trust_successor(directory.clone(), None);
        directory.version = 2;
        assert!(!is_cache_outdated(&cached, &cached.trust_successor(directory.clone(), None)));
        let id = directory.relays[0].node.id;
        directory.settings.validators =
            vec![ValidatorEntry { id, address: "a:1".into(), consensus_address: "a:2".into() }];
        assert!(is_cache_outdated(&cached, &cached.trust_successor(directory, None)));
    }

    #[test]
    fn ignores_a_damaged_version_field_but_refuses_a_newer_format() {
        let (genesis, disk) = (build_test_genesis(), MemoryDisk::default());
        let file = disk.open_file(DIRECTORY_FILE_NAME).unwrap();
        let mut content = DirectoryView::from_genesis(&genesis).encode_file();
        file.write_all_at(&append_checksum(content.clone()), 0).unwrap();
        file.write_all_at(&[254], VERSION_OFFSET as u64).unwrap();
        assert_eq!(load_directory(&genesis, &disk).unwrap().version(), 0);

        content[VERSION_OFFSET] = 4;
        file.write_all_at(&append_checksum(content), 0).unwrap();
        assert!(load_directory(&genesis, &disk).unwrap_err().to_string().contains("format version 4"));
    }
}
