//! The limits of the user's input, which [`crate::ClientError`] states.

/// The longest name, in characters.
pub(crate) const MAX_NAME_LENGTH: usize = 64;
/// The most members of a list. A send opens one circuit for each of them at once.
pub(crate) const MAX_MEMBER_COUNT: usize = 256;
/// The longest idempotency key, in bytes.
pub(crate) const MAX_IDEMPOTENCY_KEY_LENGTH: usize = 256;
/// The most members and invitees of a group, besides its administrator.
pub(crate) const MAX_GROUP_SIZE: usize = 100;
/// The most invitations in the lifetime of a group. The removals of all fit one message.
pub(crate) const MAX_MEMBERSHIP_COUNT: usize = 2000;
/// The bytes of files that one stranger may have on the device, and that all may have together.
pub(crate) const MAX_STRANGER_FILE_LENGTH: u64 = 50 << 20;
pub(crate) const MAX_TOTAL_STRANGER_FILE_LENGTH: u64 = 250 << 20;
/// The bytes of one stranger's messages that may wait for their group, and those of all senders from which a stranger's may not.
pub(crate) const MAX_STRANGER_WITHHELD_LENGTH: u64 = 4 << 20;
pub(crate) const MAX_TOTAL_WITHHELD_LENGTH: u64 = 16 << 20;
/// The most routes in a member's report. They fit a message beside all removals.
pub(crate) const MAX_REPORTED_ROUTE_COUNT: usize = 20;
