//! Configuration, key and lock files in a data directory.

use std::fs;
use std::io::{self, Write as _};
use std::os::unix::fs::{DirBuilderExt as _, MetadataExt as _, PermissionsExt as _};
use std::path::{Path, PathBuf};

use gullwing_protocol::genesis::Genesis;
use gullwing_protocol::signature::SigningKey;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tempfile::NamedTempFile;
use zeroize::Zeroizing;

/// The name of the genesis file in a node's data directory.
pub const NETWORK_FILE_NAME: &str = "network.toml";
/// The name of the operator's settings in a node's data directory.
pub const CONFIG_FILE_NAME: &str = "config.toml";
/// The name of the identity key in a node's data directory.
pub const IDENTITY_FILE_NAME: &str = "identity.key";
/// The subdirectory with everything that a running node writes. Without it the node has an empty disk.
pub const STATE_DIRECTORY_NAME: &str = "state";

const KEY_PREFIX: &str = "gullwing-secret-key-v1:";

/// A failure to read or write a file.
#[derive(Debug, thiserror::Error)]
#[error("{}: {cause}", path.display())]
pub struct FileError {
    /// The file or directory.
    pub path: PathBuf,
    /// What failed.
    pub cause: io::Error,
}

impl FileError {
    /// Returns an error about the content of the file at `path`.
    pub fn invalid(path: &Path, reason: impl ToString) -> Self {
        Self { path: path.to_owned(), cause: io::Error::new(io::ErrorKind::InvalidData, reason.to_string()) }
    }
}

impl From<FileError> for io::Error {
    fn from(error: FileError) -> Self {
        Self::new(error.cause.kind(), error)
    }
}

/// Adds a path to an I/O error.
pub trait WithPath<T> {
    /// Attributes the error, if any, to `path`.
    fn with_path(self, path: &Path) -> Result<T, FileError>;
}

impl<T> WithPath<T> for io::Result<T> {
    fn with_path(self, path: &Path) -> Result<T, FileError> {
        self.map_err(|cause| FileError { path: path.to_owned(), cause })
    }
}

fn get_parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

fn sync_parent(path: &Path) -> Result<(), FileError> {
    fs::File::open(get_parent(path)).and_then(|parent| parent.sync_all()).with_path(path)
}

/// Durably creates `directory` and its missing ancestors with mode 0700.
pub fn create_private_directory(directory: &Path) -> Result<(), FileError> {
    if directory.is_dir() {
        return Ok(());
    }
    fs::DirBuilder::new().recursive(true).mode(0o700).create(directory).with_path(directory)?;
    sync_parent(directory)
}

fn write_temporary_file(path: &Path, content: &[u8]) -> io::Result<NamedTempFile> {
    write_with_prefix(path, ".tmp", content)
}

fn write_with_prefix(path: &Path, prefix: &str, content: &[u8]) -> io::Result<NamedTempFile> {
    let mut file = NamedTempFile::with_prefix_in(prefix, get_parent(path))?;
    file.write_all(content)?;
    file.as_file().sync_all()?;
    Ok(file)
}

/// Atomically and durably creates the file at `path` with mode 0600. Fails if it exists.
pub fn create_file(path: &Path, content: &[u8]) -> Result<(), FileError> {
    write_temporary_file(path, content).and_then(|file| Ok(file.persist_noclobber(path)?)).with_path(path)?;
    sync_parent(path)
}

/// Like [`create_file`], at a `path` that the user has chosen. It needs neither hard links nor an exclusive rename, which
/// FAT32 volumes can lack. In exchange the file is briefly empty. What a kill leaves of `content` is not hidden.
pub fn export_file(path: &Path, content: &[u8]) -> Result<(), FileError> {
    let file = write_with_prefix(path, "incomplete-gullwing-export-", content).with_path(path)?;
    fs::File::create_new(path).with_path(path)?;
    file.persist(path).map_err(|error| error.error).inspect_err(|_| _ = fs::remove_file(path)).with_path(path)?;
    sync_parent(path)
}

/// Atomically and durably creates or replaces the file at `path` with mode 0600.
pub fn replace_file(path: &Path, content: &[u8]) -> Result<(), FileError> {
    write_temporary_file(path, content).and_then(|file| Ok(file.persist(path)?)).with_path(path)?;
    sync_parent(path)
}

/// Durably removes the file at `path`.
pub fn remove_file(path: &Path) -> Result<(), FileError> {
    fs::remove_file(path).with_path(path)?;
    sync_parent(path)
}

/// Reads and parses a TOML file.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, FileError> {
    toml::from_str(&fs::read_to_string(path).with_path(path)?).map_err(|error| FileError::invalid(path, error))
}

/// Reads and validates a network file.
pub fn read_genesis(path: &Path) -> Result<Genesis, FileError> {
    Genesis::from_toml(&fs::read_to_string(path).with_path(path)?).map_err(|error| FileError::invalid(path, error))
}

/// Creates or replaces a TOML file.
pub fn write_toml(path: &Path, value: &impl Serialize) -> Result<(), FileError> {
    let text = toml::to_string(value).map_err(|error| FileError::invalid(path, error))?;
    replace_file(path, text.as_bytes())
}

/// Generates a key and stores it at `path`. Never overwrites a file.
pub fn create_key_file(path: &Path) -> Result<SigningKey, FileError> {
    let key = SigningKey::generate(&mut rand::rng());
    let digits = Zeroizing::new(hex::encode(key.to_seed()));
    create_file(path, Zeroizing::new([KEY_PREFIX, &digits, "\n"].concat()).as_bytes())?;
    Ok(key)
}

/// Creates the `data_directory` of a new node with an identity key, unless an interrupted creation has left one.
pub fn create_node_identity(data_directory: &Path) -> Result<(), FileError> {
    check_files_absent(data_directory, &[CONFIG_FILE_NAME])?;
    let path = data_directory.join(IDENTITY_FILE_NAME);
    if path.exists() {
        check_files_absent(data_directory, &[STATE_DIRECTORY_NAME])?;
        return read_key_file(&path).map(drop);
    }
    create_private_directory(data_directory)?;
    create_key_file(&path).map(drop)
}

/// Calls [`create_node_identity`], and stores `config` as the settings. That completes the node, so a role creates its
/// other files first. Never overwrites a file.
pub fn create_node_directory(data_directory: &Path, config: &str) -> Result<(), FileError> {
    create_node_identity(data_directory)?;
    create_file(&data_directory.join(CONFIG_FILE_NAME), config.as_bytes())
}

/// Fails if the `data_directory` of a new node has any of the files `names`.
pub fn check_files_absent(data_directory: &Path, names: &[&str]) -> Result<(), FileError> {
    let Some(path) = names.iter().map(|name| data_directory.join(name)).find(|path| path.exists()) else {
        return Ok(());
    };
    let cause = io::Error::new(io::ErrorKind::AlreadyExists, "the data directory already holds a node");
    Err(FileError { path, cause })
}

/// Reads the identity key of the node in `data_directory`.
pub fn read_identity(data_directory: &Path) -> Result<SigningKey, FileError> {
    read_key_file(&data_directory.join(IDENTITY_FILE_NAME))
}

/// Reads a file that holds a secret. Fails if other users can access it.
pub fn read_secret_file(path: &Path) -> Result<Zeroizing<Vec<u8>>, FileError> {
    let mode = fs::metadata(path).with_path(path)?.permissions().mode() & 0o777;
    if mode & 0o077 != 0 {
        return Err(FileError::invalid(path, format!("mode {mode:o} exposes a secret to other users, expected 600")));
    }
    fs::read(path).map(Zeroizing::new).with_path(path)
}

/// Reads a key written by [`create_key_file`], to which an editor may have added a byte order mark.
pub fn read_key_file(path: &Path) -> Result<SigningKey, FileError> {
    let mut seed = Zeroizing::new([0; 32]);
    let content = read_secret_file(path)?;
    if content.starts_with(b"\xff\xfe") || content.starts_with(b"\xfe\xff") {
        return Err(FileError::invalid(path, "the file is encoded as UTF-16, expected UTF-8"));
    }
    content
        .strip_prefix("\u{feff}".as_bytes())
        .unwrap_or(&content)
        .trim_ascii()
        .strip_prefix(KEY_PREFIX.as_bytes())
        .and_then(|digits| hex::decode_to_slice(digits, seed.as_mut()).ok())
        .ok_or_else(|| FileError::invalid(path, format!("expected {KEY_PREFIX} and 64 hexadecimal digits")))?;
    Ok(SigningKey::from_seed(&seed))
}

/// Exclusive use of a data directory, until the value is dropped or the process ends.
#[derive(Debug)]
pub struct DirectoryLock {
    _directory: fs::File,
}

/// Locks `directory`, so that two processes cannot run one node.
pub fn lock_directory(directory: &Path) -> Result<DirectoryLock, FileError> {
    let file = fs::File::open(directory).with_path(directory)?;
    match file.try_lock() {
        Ok(()) => Ok(DirectoryLock { _directory: file }),
        Err(fs::TryLockError::WouldBlock) => {
            Err(io::Error::new(io::ErrorKind::WouldBlock, "another process is using this data directory"))
        }
        Err(fs::TryLockError::Error(error)) => Err(error),
    }
    .with_path(directory)
}

/// Fails unless this process has the user that owns the node in `data_directory`. Each command that writes there calls
/// it, because the node could not read another user's files.
pub fn check_node_owner(data_directory: &Path) -> Result<(), FileError> {
    check_owner(&data_directory.join(IDENTITY_FILE_NAME), "node")
}

/// Fails unless this process has the user that owns `path`, which is part of the `subject` that the error names.
pub fn check_owner(path: &Path, subject: &str) -> Result<(), FileError> {
    let (owner_id, user_id) = (fs::metadata(path).with_path(path)?.uid(), rustix::process::geteuid().as_raw());
    if owner_id != user_id {
        let reason = format!(
            "the {subject} belongs to uid {owner_id}, which could not read what uid {user_id} writes: run this command \
             as that user, for example with `sudo -u '#{owner_id}'`"
        );
        return Err(io::Error::new(io::ErrorKind::PermissionDenied, reason)).with_path(path);
    }
    Ok(())
}

/// Calls [`check_node_owner`] and [`lock_directory`].
pub fn lock_node_directory(data_directory: &Path) -> Result<DirectoryLock, FileError> {
    check_node_owner(data_directory)?;
    lock_directory(data_directory)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn never_overwrites_a_key_file() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(IDENTITY_FILE_NAME);
        let key = create_key_file(&path).unwrap();
        assert_eq!(create_key_file(&path).unwrap_err().cause.kind(), io::ErrorKind::AlreadyExists);
        assert_eq!(read_key_file(&path).unwrap().public_key(), key.public_key());
    }

    #[test]
    fn reads_a_key_file_with_a_byte_order_mark_or_names_its_encoding() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(IDENTITY_FILE_NAME);
        let key = create_key_file(&path).unwrap();
        let text = format!("\u{feff}{}", fs::read_to_string(&path).unwrap());
        fs::write(&path, &text).unwrap();
        assert_eq!(read_key_file(&path).unwrap().public_key(), key.public_key());
        for encode_unit in [u16::to_le_bytes, u16::to_be_bytes] {
            fs::write(&path, Vec::from_iter(text.encode_utf16().flat_map(encode_unit))).unwrap();
            assert!(read_key_file(&path).err().unwrap().to_string().contains("UTF-16"));
        }
    }

    #[test]
    fn exports_a_private_file_and_never_overwrites_one() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("backup");
        export_file(&path, b"first").unwrap();
        assert_eq!(export_file(&path, b"second").unwrap_err().cause.kind(), io::ErrorKind::AlreadyExists);
        assert_eq!(*read_secret_file(&path).unwrap(), b"first");
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
    }

    #[test]
    fn rejects_a_key_file_that_other_users_can_read() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(IDENTITY_FILE_NAME);
        create_key_file(&path).unwrap();
        fs::set_permissions(&path, fs::Permissions::from_mode(0o644)).unwrap();
        assert!(read_key_file(&path).unwrap_err().to_string().contains("mode 644"));
    }

    #[test]
    fn grants_one_lock_at_a_time() {
        let directory = tempfile::tempdir().unwrap();
        let lock = lock_directory(directory.path()).unwrap();
        assert!(lock_directory(directory.path()).unwrap_err().to_string().contains("another process"));
        drop(lock);
        lock_directory(directory.path()).unwrap();
    }
}
