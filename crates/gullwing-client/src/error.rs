//! The errors of the public API.

use gullwing_protocol::genesis::GenesisError;
use gullwing_protocol::message::{MAX_FILE_LENGTH, MessageId, MessageTooLong};
use gullwing_runtime::config::ConfigError;
use gullwing_runtime::files::FileError;

use crate::limits::{
    MAX_GROUP_SIZE, MAX_IDEMPOTENCY_KEY_LENGTH, MAX_MEMBER_COUNT, MAX_MEMBERSHIP_COUNT, MAX_NAME_LENGTH,
};
use crate::model::group::GroupState;
use crate::routing::RoutingError;
use crate::send::SendError;
use crate::store::StoreError;
use crate::tokens::TokenError;

/// A failed operation of a [`crate::Client`]. An unreachable network does not fail a send or a poll: their reports
/// say what is still outstanding.
#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// A contact, list or mailbox cannot have this name.
    #[error("invalid name {0:?}: expected 1 to {MAX_NAME_LENGTH} visible characters and no control character")]
    InvalidName(String),
    /// A new name could be mistaken for one that is in use.
    #[error(
        "name {name:?} looks like the existing name {existing_name:?} but has other characters: choose a distinct one"
    )]
    ConfusableName {
        /// The new name.
        name: String,
        /// The name in use.
        existing_name: String,
    },
    /// No contact has this name.
    #[error("unknown contact {0:?}")]
    UnknownContact(String),
    /// Another contact has this name.
    #[error("contact {0:?} already exists")]
    DuplicateContact(String),
    /// The named contact has the same link.
    #[error("the link already belongs to contact {0:?}")]
    DuplicateLink(String),
    /// Nothing is sent to a blocked contact.
    #[error("contact {0:?} is blocked: unblock it first")]
    BlockedContact(String),
    /// No contact has this name, and it is suggested for no stranger.
    #[error("nobody has joined as {0:?} yet: receive new messages first")]
    UnknownSuggestion(String),
    /// This name is suggested for several strangers.
    #[error("the name {0:?} is suggested for several strangers: pass the stranger's own name")]
    AmbiguousSuggestion(String),
    /// An identity belongs to one network.
    #[error("the invitation is for another network than this identity: join in an empty data directory")]
    ForeignInvitation,
    /// Joining would use up the invitation.
    #[error("this is your own invitation: send it to the person whom you invite")]
    OwnInvitation,
    /// No source of an invitation has served its network's genesis.
    #[error("cannot download the invitation's network: check the connection, or use a proxy. The last failure: {0}")]
    GenesisUnavailable(std::io::Error),
    /// No broadcast list has this name.
    #[error("unknown list {0:?}")]
    UnknownList(String),
    /// A broadcast list has this name.
    #[error("list {0:?} already exists")]
    DuplicateList(String),
    /// A broadcast list is too long, or has no member that is not blocked.
    #[error("list {name:?} has {member_count} members to write to, expected 1 to {MAX_MEMBER_COUNT}")]
    InvalidMemberCount {
        /// The list's name.
        name: String,
        /// The number of its members.
        member_count: usize,
    },
    /// No group has this name.
    #[error("unknown group {0:?}")]
    UnknownGroup(String),
    /// A group has this name.
    #[error("group {0:?} already exists")]
    DuplicateGroup(String),
    /// The user's relation to a group does not allow the operation.
    #[error("group {name:?} {}", describe_group_state(*.state))]
    NotMember {
        /// The group's name.
        name: String,
        /// That relation.
        state: GroupState,
    },
    /// Another party administers this group.
    #[error("only the administrator can change group {0:?}")]
    NotAdministrator(String),
    /// The member list of this group is from a revoked device.
    #[error(
        "the member list of group {0:?} is from a revoked device: receive the administrator's new list first. If none \
         arrives, exchange your new links with the administrator"
    )]
    RevokedAdministrator(String),
    /// This group has reached a limit.
    #[error(
        "group {0:?} is full: the limits are {MAX_GROUP_SIZE} members, and {MAX_MEMBERSHIP_COUNT} invitations in all"
    )]
    FullGroup(String),
    /// This group has no member that is not blocked.
    #[error("group {0:?} has no member to write to")]
    EmptyGroup(String),
    /// A list or group lacks this contact.
    #[error("contact {0:?} is not a member")]
    UnknownMember(String),
    /// The members could tell each other that two identities have one owner.
    #[error("contact {0:?} knows you by another identity than the group does: add its link with the group's mailbox")]
    MixedIdentities(String),
    /// The sender or the recipient of this message has left its group.
    #[error("message {0} is not sent: you or its recipient are no longer in the group")]
    EndedMembership(MessageId),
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
    /// The owner of a published link has written to another identity. A message from either could link the two.
    #[error(
        "contact {0:?} last wrote to another of your mailboxes than the one that you write to it from: add its link \
         again, with the mailbox to write from"
    )]
    AmbiguousMailbox(String),
    /// A recovery has omitted this mailbox, so no contact is moved to it.
    #[error("the lost device can still read mailbox {0:?}: recover that mailbox first, or create another")]
    ExposedMailbox(String),
    /// No envelope of the contact has had room for its route.
    #[error("the link of contact {0:?} is not known: wait for its next message, or add its link")]
    ContactWithoutLink(String),
    /// A user has one recovery code.
    #[error("this identity already has a recovery code")]
    RecoveryCodeExists,
    /// A new code would make the store refuse that of the lost device.
    #[error("the lost device is not locked out yet: repeat the recovery with its code")]
    UnfinishedRecovery,
    /// The code is valid, and belongs to another user.
    #[error("the recovery code is not that of this identity")]
    IncorrectRecoveryCode,
    /// Only the keys in a backup can revoke a link without a recovery key.
    #[error("the link was not created under this recovery code: restore a backup that has its mailbox")]
    UnrecoverableLink,
    /// See [`crate::Client::requires_recovery`].
    #[error("mailbox {0:?} is from a backup, and retiring it locks out no lost device: run a recovery")]
    RecoveryRequired(String),
    /// The immediate retirement was an earlier release's procedure for a lost device, and the store may be from a backup.
    #[error(
        "retiring mailbox {0:?} no longer locks out a lost device. If one is lost, run `gullwing recover`. Otherwise run `gullwing recovery create`, and repeat this"
    )]
    AmbiguousRetirement(String),
    /// Two processes ran a recovery at once, and the other has replaced the keys.
    #[error("another process has just replaced the keys of this identity")]
    ConcurrentRecovery,
    /// All 65,535 generations are revoked.
    #[error("the identity has no generation left: create a new one")]
    NoGenerationLeft,
    /// Neither the history nor the outbox has this message.
    #[error("unknown message {0}")]
    UnknownMessage(MessageId),
    /// A confirmed message is not sent again.
    #[error("message {0} is confirmed: its recipient already has it")]
    ConfirmedMessage(MessageId),
    /// A version 1 store did not keep what is needed to repeat a saved message under its id.
    #[error("message {0} was saved by an earlier release and cannot be repeated: send its text as a new message")]
    MessageWithoutSeed(MessageId),
    /// An idempotency key has this length in bytes.
    #[error("idempotency_key has {0} bytes, expected 1 to {MAX_IDEMPOTENCY_KEY_LENGTH}")]
    InvalidIdempotencyKey(usize),
    /// An earlier send had this idempotency key.
    #[error("idempotency_key {0:?} was used with another name or body")]
    IdempotencyKeyConflict(String),
    /// The cursor is from another store, or from before a restore.
    #[error("cursor {cursor} is beyond the last cursor {last_cursor}")]
    UnknownCursor {
        /// The caller's cursor.
        cursor: u64,
        /// The cursor of the newest event.
        last_cursor: u64,
    },
    /// The proxy is not a `host:port`.
    #[error(transparent)]
    InvalidProxy(#[from] ConfigError),
    /// The message exceeds the length limit.
    #[error(transparent)]
    MessageTooLong(#[from] MessageTooLong),
    /// A file exceeds the length limit.
    #[error("the file is too long: the limit is {MAX_FILE_LENGTH} bytes (10 MiB)")]
    FileTooLong,
    /// A file of the user cannot be read or written.
    #[error(transparent)]
    File(FileError),
    /// This message is a text or a notice.
    #[error("message {0} has no file")]
    MessageWithoutFile(MessageId),
    /// A file costs more than the identity can pay. Nothing was spent.
    #[error("the file needs {token_count} tokens, and {available_count} are available: add a voucher")]
    TooFewTokens {
        /// The cost for all recipients.
        token_count: usize,
        /// The tokens and the vouchers' quotas.
        available_count: u64,
    },
    /// A timer has no duration.
    #[error("seconds is 0, expected at least 1")]
    InvalidTimer,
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

fn describe_group_state(state: GroupState) -> &'static str {
    match state {
        GroupState::Invited => "is not accepted yet",
        GroupState::Member => "still has you as a member: leave it first",
        GroupState::Left => "is one that you have left",
        GroupState::Removed => "no longer has you as a member",
    }
}

/// What an application can do about a [`ClientError`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ErrorKind {
    /// An argument is malformed or too long.
    InvalidArgument,
    /// The contact, mailbox or message is in a state that forbids the operation, such as blocked or retired.
    InvalidState,
    /// The identity, contact, list, mailbox, message or cursor does not exist.
    NotFound,
    /// The identity, name, link or idempotency key is already in use.
    AlreadyExists,
    /// The passphrase or key does not decrypt the store or backup.
    IncorrectPassphrase,
    /// Sending needs a new voucher.
    VoucherRequired,
    /// The network did not answer. The call can be repeated.
    Network,
    /// The local store or backup is locked, unreadable, unwritable or of a newer format.
    Storage,
}

impl ClientError {
    /// Returns the class of the error.
    pub fn kind(&self) -> ErrorKind {
        match self {
            Self::InvalidName(_)
            | Self::InvalidMemberCount { .. }
            | Self::InvalidIdempotencyKey(_)
            | Self::InvalidProxy(_)
            | Self::AmbiguousSuggestion(_)
            | Self::ForeignInvitation
            | Self::OwnInvitation
            | Self::FullGroup(_)
            | Self::FileTooLong
            | Self::File(_)
            | Self::MessageWithoutFile(_)
            | Self::InvalidTimer
            | Self::IncorrectRecoveryCode
            | Self::UnrecoverableLink
            | Self::MessageTooLong(_)
            | Self::Genesis(_)
            | Self::Send(SendError::Seal(_))
            | Self::Routing(RoutingError::Directory(_))
            | Self::Store(StoreError::EmptyPassphrase) => ErrorKind::InvalidArgument,
            Self::BlockedContact(_)
            | Self::NotMember { .. }
            | Self::NotAdministrator(_)
            | Self::RevokedAdministrator(_)
            | Self::EmptyGroup(_)
            | Self::MixedIdentities(_)
            | Self::EndedMembership(_)
            | Self::RetiredMailbox(_)
            | Self::LastMailbox(_)
            | Self::ContactWithoutMailbox(_)
            | Self::AmbiguousMailbox(_)
            | Self::ExposedMailbox(_)
            | Self::ContactWithoutLink(_)
            | Self::RecoveryRequired(_)
            | Self::AmbiguousRetirement(_)
            | Self::ConcurrentRecovery
            | Self::UnfinishedRecovery
            | Self::NoGenerationLeft
            | Self::ConfirmedMessage(_)
            | Self::MessageWithoutSeed(_) => ErrorKind::InvalidState,
            Self::UnknownContact(_)
            | Self::UnknownSuggestion(_)
            | Self::UnknownList(_)
            | Self::UnknownGroup(_)
            | Self::UnknownMember(_)
            | Self::UnknownMailbox(_)
            | Self::UnknownMessage(_)
            | Self::UnknownCursor { .. }
            | Self::Store(StoreError::NotFound(_)) => ErrorKind::NotFound,
            Self::DuplicateContact(_)
            | Self::ConfusableName { .. }
            | Self::DuplicateLink(_)
            | Self::DuplicateList(_)
            | Self::DuplicateGroup(_)
            | Self::DuplicateMailbox(_)
            | Self::RecoveryCodeExists
            | Self::IdempotencyKeyConflict(_)
            | Self::Store(StoreError::AlreadyExists(_)) => ErrorKind::AlreadyExists,
            Self::Store(StoreError::IncorrectPassphrase) => ErrorKind::IncorrectPassphrase,
            Self::TooFewTokens { .. } => ErrorKind::VoucherRequired,
            Self::Token(error) | Self::Send(SendError::Token(error)) => match error {
                TokenError::Store(_) => ErrorKind::Storage,
                _ if error.is_retriable() => ErrorKind::Network,
                _ => ErrorKind::VoucherRequired,
            },
            Self::Store(_) | Self::Send(SendError::Store(_)) | Self::Routing(RoutingError::Store(_)) => {
                ErrorKind::Storage
            }
            Self::Send(_) | Self::Routing(_) | Self::GenesisUnavailable(_) => ErrorKind::Network,
        }
    }
}
