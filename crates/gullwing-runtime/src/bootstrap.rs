//! The optional certified directory beside a network file. It names current nodes when those of the genesis are gone.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use gullwing_protocol::directory::DirectoryView;
use gullwing_protocol::genesis::Genesis;
use tokio::sync::watch;

use crate::files::{FileError, WithPath as _, replace_file};

const EXTENSION: &str = "directory";
/// How often the file is rewritten while the settings, relays and issuer keys are unchanged.
const MAX_FILE_AGE: Duration = Duration::from_secs(3600);

/// Reads and verifies the directory beside the network file at `network_path`, or returns that of `genesis`.
pub fn read_bootstrap_directory(network_path: &Path, genesis: &Genesis) -> Result<Arc<DirectoryView>, FileError> {
    let path = &network_path.with_extension(EXTENSION);
    if !path.try_exists().with_path(path)? {
        return Ok(DirectoryView::from_genesis(genesis));
    }
    let bytes = std::fs::read(path).with_path(path)?;
    DirectoryView::decode_file(genesis, &bytes).map_err(|error| FileError::invalid(path, error))
}

/// Keeps a recent one of the certified `versions` beside the network file at `network_path`.
pub async fn maintain_bootstrap_directory(network_path: PathBuf, mut versions: watch::Receiver<Arc<DirectoryView>>) {
    let mut saved = Arc::clone(&versions.borrow());
    while versions.changed().await.is_ok() {
        let current = Arc::clone(&versions.borrow_and_update());
        let has_changed = current.directory().settings != saved.directory().settings
            || current.directory().relays != saved.directory().relays
            || current.directory().issuers.iter().any(|issuer| issuer.updated_at > saved.timestamp());
        if has_changed || current.timestamp() >= saved.timestamp() + MAX_FILE_AGE {
            let path = network_path.with_extension(EXTENSION);
            saved = Arc::clone(&current);
            if let Ok(Err(error)) =
                tokio::task::spawn_blocking(move || replace_file(&path, &current.encode_file())).await
            {
                tracing::warn!(%error, "cannot save the directory");
            }
        }
    }
}
