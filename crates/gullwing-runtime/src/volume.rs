//! Tells a node's subdirectory whose volume is not mounted from that of a new node.
//!
//! The file `NAME.location` beside the subdirectory `NAME` says where the last start found it.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt as _;
use std::path::Path;

use crate::files::{FileError, WithPath as _, replace_file};

const SEPARATE_LOCATION: &str = "separate file system\n";
const SHARED_LOCATION: &str = "file system of the data directory\n";

/// Checks the subdirectory `name` of `data_directory` before a node or command writes to it. Fails if it is no longer on
/// a separate file system: an unmounted mount point can have stale files, and the next mount would hide whatever the node
/// stored there. Logs a warning if it was used before and is now empty.
pub fn check_volume(data_directory: &Path, name: &str) -> Result<(), FileError> {
    let path = data_directory.join(name);
    let record_path = path.with_extension("location");
    let previous_location = ignore_absence(fs::read_to_string(&record_path)).with_path(&record_path)?;
    let parent_device = fs::metadata(data_directory).with_path(data_directory)?.dev();
    let metadata = ignore_absence(fs::metadata(&path)).with_path(&path)?;
    let is_separate = metadata.is_some_and(|metadata| metadata.dev() != parent_device);
    if previous_location.as_deref() == Some(SEPARATE_LOCATION) && !is_separate {
        let reason = format!(
            "the volume of the last start is not mounted: mount it, or remove {} to start with what is here instead",
            record_path.display()
        );
        return Err(FileError::invalid(&path, reason));
    }
    if previous_location.is_some() && is_empty(&path)? {
        tracing::warn!("{} is empty although this node has run before, so it starts without that data", path.display());
    }
    let location = if is_separate { SEPARATE_LOCATION } else { SHARED_LOCATION };
    // A full disk must not prevent a start.
    if previous_location.as_deref() != Some(location)
        && let Err(error) = replace_file(&record_path, location.as_bytes())
    {
        tracing::warn!(%error, "cannot record the location of {name}/, so an unmounted volume will go unnoticed");
    }
    Ok(())
}

fn is_empty(directory: &Path) -> Result<bool, FileError> {
    let mut entries = ignore_absence(directory.read_dir()).with_path(directory)?.into_iter().flatten();
    Ok(entries.all(|entry| entry.is_ok_and(|entry| entry.file_name() == "lost+found")))
}

fn ignore_absence<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    /// A symbolic link into `/dev/shm` changes the file system as a mount does, and needs no privilege.
    #[test]
    fn refuses_an_empty_mount_point_until_the_volume_returns_or_the_record_is_removed() {
        let (directory, volume) = (tempfile::tempdir_in(".").unwrap(), tempfile::tempdir_in("/dev/shm").unwrap());
        let (path, check_state) = (directory.path().join("state"), || check_volume(directory.path(), "state"));
        for is_mounted_again in [true, false] {
            std::os::unix::fs::symlink(volume.path(), &path).unwrap();
            check_state().unwrap();
            fs::remove_file(&path).and_then(|()| fs::create_dir(&path)).unwrap();
            for _ in 0..2 {
                assert!(check_state().unwrap_err().to_string().contains("state: the volume of the last start is not"));
            }
            if is_mounted_again {
                fs::remove_dir(&path).unwrap();
            }
        }
        fs::remove_file(directory.path().join("state.location")).unwrap();
        check_state().unwrap();
    }

    #[test]
    fn refuses_the_files_that_the_volume_has_hidden() {
        let (directory, volume) = (tempfile::tempdir_in(".").unwrap(), tempfile::tempdir_in("/dev/shm").unwrap());
        let path = directory.path().join("state");
        std::os::unix::fs::symlink(volume.path(), &path).unwrap();
        check_volume(directory.path(), "state").unwrap();
        fs::remove_file(&path).and_then(|()| fs::create_dir(&path)).unwrap();
        fs::write(path.join("stale"), "").unwrap();
        assert!(check_volume(directory.path(), "state").unwrap_err().to_string().contains("is not mounted"));
    }
}
