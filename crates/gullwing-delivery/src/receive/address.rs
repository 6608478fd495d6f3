//! The unit of receiving.

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::time::Epoch;

use crate::inbox::MailboxId;

/// One mailbox in one epoch.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct AddressId {
    pub mailbox_id: MailboxId,
    pub epoch: Epoch,
}
