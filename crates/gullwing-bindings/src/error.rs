//! Errors, grouped by what an application does about them.

use gullwing_client::{ClientError, ErrorKind};

/// A failed operation. Its message names the cause.
#[derive(Debug, thiserror::Error, uniffi::Error)]
#[uniffi(flat_error)]
#[error("{0}")]
pub enum GullwingError {
    /// An argument is malformed, too long, or names a retired mailbox, a blocked contact or a confirmed message.
    InvalidArgument(String),
    /// The identity, contact, mailbox or message does not exist.
    NotFound(String),
    /// The identity, contact or mailbox already exists.
    AlreadyExists(String),
    /// The passphrase does not decrypt the store or backup.
    IncorrectPassphrase(String),
    /// Sending needs a new voucher.
    VoucherRequired(String),
    /// The network did not answer. The call can be repeated.
    Network(String),
    /// The local store or backup is unreadable, unwritable or of a newer format.
    Storage(String),
}

impl GullwingError {
    pub fn from_suspension() -> Self {
        Self::Network("the client was suspended".into())
    }

    pub fn from_parse_error(error: impl std::error::Error) -> Self {
        Self::InvalidArgument(error.to_string())
    }
}

impl From<ClientError> for GullwingError {
    fn from(error: ClientError) -> Self {
        let build_error = match error.kind() {
            ErrorKind::InvalidArgument | ErrorKind::InvalidState => Self::InvalidArgument,
            ErrorKind::NotFound => Self::NotFound,
            ErrorKind::AlreadyExists => Self::AlreadyExists,
            ErrorKind::IncorrectPassphrase => Self::IncorrectPassphrase,
            ErrorKind::VoucherRequired => Self::VoucherRequired,
            ErrorKind::Network => Self::Network,
            ErrorKind::Storage => Self::Storage,
        };
        build_error(error.to_string())
    }
}
