//! A Unix socket that only its owner can use.

use std::os::unix::fs::{FileTypeExt as _, PermissionsExt as _};
use std::path::{Path, PathBuf};
use std::{fs, io};

use gullwing_runtime::files::{FileError, WithPath as _};
use tokio::net::{UnixListener, UnixStream};

/// A listening socket with mode 0600, which is removed on drop.
#[derive(Debug)]
pub(crate) struct PrivateListener {
    listener: UnixListener,
    path: PathBuf,
}

impl PrivateListener {
    /// Listens at `path`. It replaces a socket that a killed process left there, and nothing else.
    pub(crate) async fn bind(path: &Path) -> Result<Self, FileError> {
        if fs::symlink_metadata(path).is_ok_and(|metadata| metadata.file_type().is_socket())
            && UnixStream::connect(path).await.is_err_and(|error| error.kind() == io::ErrorKind::ConnectionRefused)
        {
            fs::remove_file(path).with_path(path)?;
        }
        let listener = Self { listener: UnixListener::bind(path).with_path(path)?, path: path.to_owned() };
        fs::set_permissions(path, fs::Permissions::from_mode(0o600)).with_path(path)?;
        Ok(listener)
    }

    /// Returns the next connection of this process's user. Another user can have connected before the mode was set.
    pub(super) async fn accept_connection(&self) -> io::Result<UnixStream> {
        loop {
            let (stream, _) = self.listener.accept().await?;
            if stream.peer_cred().is_ok_and(|peer| peer.uid() == rustix::process::geteuid().as_raw()) {
                return Ok(stream);
            }
        }
    }
}

impl Drop for PrivateListener {
    fn drop(&mut self) {
        if let Err(error) = fs::remove_file(&self.path) {
            tracing::warn!(%error, "the socket file was not removed");
        }
    }
}
