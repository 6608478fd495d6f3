//! Errors, grouped by what an application does about them.

use gullwing_client::ClientError;
use gullwing_client::routing::RoutingError;
use gullwing_client::send::SendError;
use gullwing_client::store::StoreError;
use gullwing_client::tokens::TokenError;

/// A failed operation. Its message names the cause.
#[derive(Debug, thiserror::Error, uniffi::Error)]
#[uniffi(flat_error)]
#[error("{0}")]
pub enum GullwingError {
    /// An argument is malformed, too long, or names a retired mailbox.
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
    pub fn from_parse_error(error: impl std::error::Error) -> Self {
        Self::InvalidArgument(error.to_string())
    }
}

impl From<ClientError> for GullwingError {
    fn from(error: ClientError) -> Self {
        let build_error = match &error {
            ClientError::InvalidName(_)
            | ClientError::RetiredMailbox(_)
            | ClientError::LastMailbox(_)
            | ClientError::ContactWithoutMailbox(_)
            | ClientError::MessageTooLong(_)
            | ClientError::Genesis(_)
            | ClientError::Send(SendError::Seal(_))
            | ClientError::Routing(RoutingError::Directory(_))
            | ClientError::Store(StoreError::EmptyPassphrase) => Self::InvalidArgument,
            ClientError::UnknownContact(_)
            | ClientError::UnknownMailbox(_)
            | ClientError::UnknownMessage(_)
            | ClientError::Store(StoreError::NotFound(_)) => Self::NotFound,
            ClientError::DuplicateContact(_)
            | ClientError::DuplicateLink(_)
            | ClientError::DuplicateMailbox(_)
            | ClientError::Store(StoreError::AlreadyExists(_)) => Self::AlreadyExists,
            ClientError::Store(StoreError::IncorrectPassphrase) => Self::IncorrectPassphrase,
            ClientError::Token(error) | ClientError::Send(SendError::Token(error)) => match error {
                TokenError::Store(_) => Self::Storage,
                _ if error.is_retriable() => Self::Network,
                _ => Self::VoucherRequired,
            },
            ClientError::Store(_)
            | ClientError::Send(SendError::Store(_))
            | ClientError::Routing(RoutingError::Store(_)) => Self::Storage,
            ClientError::Send(_) | ClientError::Routing(_) => Self::Network,
        };
        build_error(error.to_string())
    }
}
