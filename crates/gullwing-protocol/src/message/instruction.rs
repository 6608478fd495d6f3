//! The bodies that one client writes for another, and that no user reads.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{GroupUpdate, MemberReport};
use crate::invitation::InvitationSecret;
use crate::time::Timestamp;
use crate::voucher::Voucher;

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
    /// The timer of both ends' later messages in this conversation.
    Timer(TimerSetting),
    /// The sender's published link has another voucher. The one with the greatest time counts.
    LinkVoucher {
        /// When it replaced the one before.
        time: Timestamp,
        /// The voucher.
        voucher: Voucher,
    },
}

/// The greater of two settings counts, so both ends agree.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct TimerSetting {
    /// When it was chosen, or just after the setting that it replaces.
    pub time: Timestamp,
    /// After how many seconds a message disappears.
    pub seconds: Option<u32>,
}
