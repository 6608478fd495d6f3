//! The bodies that one client writes for another, and that no user reads.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{GroupUpdate, MemberReport};
use crate::invitation::InvitationSecret;

/// The body of a [`super::MessageKind::INSTRUCTION`]. A client acknowledges and ignores one that it cannot decode. Any
/// order of arrival has the same effect.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Instruction {
    /// The sender has the recipient's invitation with this secret.
    Join(InvitationSecret),
    /// From the administrator of the group that the header names.
    GroupUpdate(GroupUpdate),
    /// To the administrator of the group that the header names.
    MemberReport(MemberReport),
}
