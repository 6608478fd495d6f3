//! The entries of the history that are not text.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

/// What a contact's client has done. The history lists it among the messages.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Notice {
    /// The sender was the first to use an invitation. Anyone who has seen its link could be.
    Joined,
    /// The sender has an invitation that someone else has used, or that has expired or was cancelled.
    InvitationRefused,
    /// The sender invites the user to the group that it administers.
    GroupInvitation,
    /// Members have joined or left the group. A stranger's name is followed by its suggested one, in parentheses.
    MembersChanged {
        /// The new members' names at that time.
        added: Vec<String>,
        /// The former members' names at that time.
        removed: Vec<String>,
    },
    /// The sender has removed the user from the group, or closed it.
    RemovedFromGroup,
}
