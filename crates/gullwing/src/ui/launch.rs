//! The single-use code with which a browser gets the session token, and the private files that pass it to the browser.
//! A command line would show it to other users.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine as _};
use gullwing_client::ClientOptions;
use gullwing_runtime::files::{
    DirectoryLock, FileError, WithPath as _, create_private_directory, lock_directory, replace_file,
};
use subtle::ConstantTimeEq as _;

const DIRECTORY_NAME: &str = "app";
const WRITE_RETRY_DELAY: Duration = Duration::from_secs(1);

/// 256 random bits as text.
pub(super) struct Secret(String);

impl Secret {
    pub(super) fn generate() -> Self {
        Self(BASE64_URL_SAFE_NO_PAD.encode(rand::random::<[u8; 32]>()))
    }

    pub(super) fn matches(&self, text: &[u8]) -> bool {
        self.0.as_bytes().ct_eq(text).into()
    }

    pub(super) fn as_str(&self) -> &str {
        &self.0
    }
}

/// The files with the current launch URL. They count only while a server has the lock of their directory.
pub(crate) struct LaunchFiles {
    directory: PathBuf,
}

impl LaunchFiles {
    /// Creates their directory in `data_directory`, unless it exists.
    pub(crate) fn create(data_directory: &Path) -> Result<Self, FileError> {
        let directory = std::path::absolute(data_directory).with_path(data_directory)?.join(DIRECTORY_NAME);
        create_private_directory(&directory).map(|()| Self { directory })
    }

    /// Removes the files that a killed server has left in `data_directory`. Returns the directory of a running server's.
    pub(crate) fn remove_stale_files(data_directory: &Path) -> Option<PathBuf> {
        let files = Self { directory: data_directory.join(DIRECTORY_NAME) };
        if files.has_server() {
            Self::remove_options(data_directory);
            return Some(files.directory);
        }
        files.remove_files();
        None
    }

    /// The directory stays if the user has other files in it.
    fn remove_files(&self) {
        for path in [self.get_page_path(), self.get_url_path(), self.get_options_path()] {
            _ = std::fs::remove_file(path);
        }
        _ = std::fs::remove_dir(&self.directory);
    }

    /// Returns whether a server is running.
    pub(crate) fn has_server(&self) -> bool {
        let lock_result = lock_directory(&self.directory).map_err(std::io::Error::from);
        lock_result.is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock)
    }

    /// Returns whether the running server was started with `options`.
    pub(crate) fn has_options(&self, options: &ClientOptions) -> bool {
        std::fs::read_to_string(self.get_options_path()).is_ok_and(|text| text == format!("{options:?}"))
    }

    /// Removes the file with the proxy's address after a wipe of `data_directory`, although a server may be running.
    pub(super) fn remove_options(data_directory: &Path) {
        _ = std::fs::remove_file(Self { directory: data_directory.join(DIRECTORY_NAME) }.get_options_path());
    }

    pub(crate) fn read_url(&self) -> Result<String, FileError> {
        std::fs::read_to_string(self.get_url_path()).with_path(&self.get_url_path())
    }

    /// Returns the path of a page that redirects to the URL.
    pub(crate) fn get_page_path(&self) -> PathBuf {
        self.directory.join("launch.html")
    }

    fn get_options_path(&self) -> PathBuf {
        self.directory.join("options")
    }

    fn get_url_path(&self) -> PathBuf {
        self.directory.join("url")
    }

    fn write_url(&self, url: &str) -> Result<(), FileError> {
        let page = format!("<!doctype html><title>Gullwing</title><meta http-equiv=refresh content=\"0;url={url}\">");
        replace_file(&self.get_page_path(), page.as_bytes())?;
        replace_file(&self.get_url_path(), url.as_bytes())
    }
}

/// The code of a running server. Dropping it removes the files.
pub(super) struct LaunchCode {
    code: Mutex<Secret>,
    files: LaunchFiles,
    address: SocketAddr,
    /// Whether the files lack `code`, for example because the disk is full.
    has_stale_files: AtomicBool,
    _lock: DirectoryLock,
}

impl LaunchCode {
    pub(super) fn publish(files: LaunchFiles, address: SocketAddr, options: &ClientOptions) -> Result<Self, FileError> {
        let lock = lock_directory(&files.directory)?;
        replace_file(&files.get_options_path(), format!("{options:?}").as_bytes())?;
        let launch_code =
            Self { code: Secret::generate().into(), files, address, has_stale_files: false.into(), _lock: lock };
        launch_code.write_files(&launch_code.code.lock().expect("the mutex is new"))?;
        Ok(launch_code)
    }

    /// Returns whether `text` is the code, and then replaces the code.
    pub(super) fn redeem(&self, text: &[u8]) -> bool {
        let mut code = self.code.lock().expect("no holder of the mutex panics");
        let is_valid = code.matches(text);
        if is_valid {
            *code = Secret::generate();
            if let Err(error) = self.write_files(&code) {
                tracing::warn!(%error, "no further window can be opened until the launch files can be written");
            }
        }
        is_valid
    }

    pub(super) async fn retry_failed_writes(&self) -> Infallible {
        loop {
            tokio::time::sleep(WRITE_RETRY_DELAY).await;
            if self.has_stale_files.load(Ordering::Relaxed) {
                _ = self.write_files(&self.code.lock().expect("no holder of the mutex panics"));
            }
        }
    }

    /// Files that remain do not count without the lock.
    pub(super) fn remove_files(&self) {
        self.files.remove_files();
    }

    fn write_files(&self, code: &Secret) -> Result<(), FileError> {
        let result = self.files.write_url(&format!("http://{}/#{}", self.address, code.as_str()));
        self.has_stale_files.store(result.is_err(), Ordering::Relaxed);
        result
    }
}

impl Drop for LaunchCode {
    fn drop(&mut self) {
        self.remove_files();
    }
}
