//! The erasure of a data directory.

use std::fs::File;
use std::io::{self, Read as _};
use std::path::Path;

use gullwing_runtime::files::{CONFIG_FILE_NAME, FileError, WithPath as _, remove_file};

use super::{FILE_NAME, StoreError};

/// Covers the page with the store's encrypted key, without which no record can be read.
const HEADER_LENGTH: u64 = 64 << 10;

/// The empty file on which each consumer of the events of all processes holds a shared lock.
pub(crate) const CONSUMER_LOCK_FILE_NAME: &str = "consumer.lock";

/// The empty file that exists while the store has a proxy.
pub(crate) const PROXY_MARKER_FILE_NAME: &str = "has-proxy";

/// The start of the name of each empty file that marks a running send.
pub(crate) const SEND_MARKER_PREFIX: &str = "sending-";

/// Overwrites and deletes the files of the identity in `data_directory`, and then the directory if it is empty. It takes
/// no lock, so no other process can delay it.
pub(crate) fn wipe_directory(data_directory: &Path) -> Result<(), StoreError> {
    let [database, log, index] = ["", "-wal", "-shm"].map(|suffix| data_directory.join(format!("{FILE_NAME}{suffix}")));
    if !database.try_exists().with_path(&database)? {
        return Err(StoreError::NotFound(data_directory.to_owned()));
    }
    // The log can have the key's page too, and another process could copy it from there.
    for (path, max_length) in [(&database, HEADER_LENGTH), (&log, u64::MAX), (&database, u64::MAX)] {
        overwrite_file(path, max_length)?;
    }
    let is_own_file = |name: &str| {
        ["daemon.sock", CONSUMER_LOCK_FILE_NAME, PROXY_MARKER_FILE_NAME].contains(&name)
            || name.starts_with("output-") && name.len() == 23
            || name.strip_prefix(SEND_MARKER_PREFIX).is_some_and(|digits| digits.len() == 32)
    };
    let entries = data_directory.read_dir().with_path(data_directory)?.flatten();
    let markers = entries.filter(|entry| entry.file_name().to_str().is_some_and(is_own_file)).map(|entry| entry.path());
    // The database is last, so that an interrupted call can be repeated.
    for path in markers.chain([data_directory.join(CONFIG_FILE_NAME), log, index, database]) {
        match remove_file(&path) {
            Err(error) if error.cause.kind() == io::ErrorKind::NotFound => {}
            result => result?,
        }
    }
    // It stays if the user has other files in it.
    std::fs::remove_dir(data_directory).ok();
    Ok(())
}

fn overwrite_file(path: &Path, max_length: u64) -> Result<(), FileError> {
    let mut file = match File::options().write(true).open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        result => result.with_path(path)?,
    };
    let length = file.metadata().with_path(path)?.len().min(max_length);
    io::copy(&mut io::repeat(0).take(length), &mut file).and_then(|_| file.sync_all()).with_path(path)
}
