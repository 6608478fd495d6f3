//! Secrets in the files of a data directory.

use std::fs::File;
use std::io::{self, Read as _};
use std::path::{Path, PathBuf};

use gullwing_runtime::files::{self, FileError, WithPath as _};
use zeroize::Zeroizing;

use super::SecretStore;

/// The prefix of the temporary file of [`files::replace_file`].
const TEMPORARY_FILE_PREFIX: &[u8] = b".tmp";

pub(crate) struct SecretFiles(PathBuf);

/// Replaces or removes the file at `path`, and then overwrites its former content.
fn replace_and_erase_file(path: &Path, content: Option<&[u8]>) -> Result<(), FileError> {
    let open_former_file = || path.try_exists()?.then(|| File::options().write(true).open(path)).transpose();
    let former_file = open_former_file().with_path(path)?;
    match content {
        Some(content) => files::replace_file(path, content)?,
        None if former_file.is_some() => files::remove_file(path)?,
        None => {}
    }
    let erase_file = |mut file: File| {
        io::copy(&mut io::repeat(0).take(file.metadata()?.len()), &mut file)?;
        file.sync_data()
    };
    former_file.map_or(Ok(()), erase_file).with_path(path)
}

impl SecretFiles {
    pub(crate) fn new(data_directory: &Path) -> Self {
        Self(data_directory.to_owned())
    }

    /// Erases the temporary files that a crash left in `data_directory`, which the caller has locked.
    pub(crate) fn open(data_directory: &Path) -> Result<Self, FileError> {
        for entry in data_directory.read_dir().with_path(data_directory)? {
            let entry = entry.with_path(data_directory)?;
            if entry.file_name().as_encoded_bytes().starts_with(TEMPORARY_FILE_PREFIX) && entry.path().is_file() {
                replace_and_erase_file(&entry.path(), None)?;
            }
        }
        Ok(Self::new(data_directory))
    }
}

impl SecretStore for SecretFiles {
    fn read_secret(&self, name: &str) -> io::Result<Option<Zeroizing<Vec<u8>>>> {
        let path = self.0.join(name);
        path.try_exists()?.then(|| files::read_secret_file(&path)).transpose().map_err(io::Error::other)
    }

    fn write_secret(&self, name: &str, content: Option<&[u8]>) -> io::Result<()> {
        replace_and_erase_file(&self.0.join(name), content).map_err(io::Error::other)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overwrites_a_replaced_a_removed_and_an_abandoned_secret() {
        let directory = tempfile::tempdir().unwrap();
        let store = SecretFiles::open(directory.path()).unwrap();
        let former_files = ["replaced", "removed", ".tmpAbandoned"].map(|name| {
            store.write_secret(name, Some(b"old")).unwrap();
            File::open(directory.path().join(name)).unwrap()
        });
        store.write_secret("replaced", Some(b"new")).unwrap();
        store.write_secret("removed", None).unwrap();
        let store = SecretFiles::open(directory.path()).unwrap();
        assert_eq!(former_files.map(|file| io::read_to_string(file).unwrap()), ["\0\0\0"; 3]);
        assert_eq!(*store.read_secret("replaced").unwrap().unwrap(), b"new");
        assert_eq!(directory.path().read_dir().unwrap().count(), 1);
    }
}
