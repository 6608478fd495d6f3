//! The errors of the public API.

use gullwing_protocol::genesis::GenesisError;
use gullwing_protocol::message::{MessageId, MessageTooLong};

use crate::routing::RoutingError;
use crate::send::SendError;
use crate::store::StoreError;
use crate::tokens::TokenError;

/// The longest name of a contact or mailbox, in characters.
const MAX_NAME_LENGTH: usize = 64;

/// A failed operation of a [`crate::Client`]. An unreachable network does not fail a send or a poll: their reports
/// say what is still outstanding.
#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// A contact or mailbox cannot have this name.
    #[error("invalid name {0:?}: expected 1 to {MAX_NAME_LENGTH} characters and no control character")]
    InvalidName(String),
    /// No contact has this name.
    #[error("unknown contact {0:?}")]
    UnknownContact(String),
    /// Another contact has this name.
    #[error("contact {0:?} already exists with another link")]
    DuplicateContact(String),
    /// The named contact has the same link.
    #[error("the link already belongs to contact {0:?}")]
    DuplicateLink(String),
    /// No mailbox has this name.
    #[error("unknown mailbox {0:?}")]
    UnknownMailbox(String),
    /// Another mailbox has this name.
    #[error("mailbox {0:?} already exists")]
    DuplicateMailbox(String),
    /// The operation needs a mailbox that is in use.
    #[error("mailbox {0:?} is retired")]
    RetiredMailbox(String),
    /// An identity needs one mailbox that is in use.
    #[error("mailbox {0:?} is the only one in use: create another before retiring it")]
    LastMailbox(String),
    /// Writing from another mailbox would reveal that mailbox to the contact, so the caller must choose one.
    #[error("the mailbox of contact {0:?} is retired: move the contact to another mailbox")]
    ContactWithoutMailbox(String),
    /// Neither the history nor the outbox has this message.
    #[error("unknown message {0}")]
    UnknownMessage(MessageId),
    /// The message exceeds the length limit.
    #[error(transparent)]
    MessageTooLong(#[from] MessageTooLong),
    /// The network file is invalid.
    #[error(transparent)]
    Genesis(#[from] GenesisError),
    /// The message cannot be sent, and a retry would not help.
    #[error(transparent)]
    Send(#[from] SendError),
    /// Tokens cannot be obtained.
    #[error(transparent)]
    Token(#[from] TokenError),
    /// The network cannot be reached, or a directory file is invalid.
    #[error(transparent)]
    Routing(#[from] RoutingError),
    /// The local store or a backup cannot be read or written.
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// Checks the name of a contact or mailbox.
pub(crate) fn validate_name(name: &str) -> Result<(), ClientError> {
    if name.trim().is_empty() || name.chars().count() > MAX_NAME_LENGTH || name.contains(char::is_control) {
        return Err(ClientError::InvalidName(name.to_owned()));
    }
    Ok(())
}
