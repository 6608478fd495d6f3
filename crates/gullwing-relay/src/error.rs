//! The failures that prevent a relay from starting or continuing.

use std::io;

use gullwing_runtime::config::ConfigError;
use gullwing_runtime::files::FileError;

use crate::store::StoreError;

/// The reason that a relay cannot be created or run.
#[derive(Debug, thiserror::Error)]
pub enum RelayError {
    /// A file of the data directory is missing, invalid or in use.
    #[error(transparent)]
    File(#[from] FileError),
    /// A setting is invalid.
    #[error(transparent)]
    Config(#[from] ConfigError),
    /// The store cannot be opened.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// A socket cannot be opened.
    #[error(transparent)]
    Io(#[from] io::Error),
}
