//! The limits of the user's input, which [`crate::ClientError`] states.

/// The longest name, in characters.
pub(crate) const MAX_NAME_LENGTH: usize = 64;
/// The most members of a list. A send opens one circuit for each of them at once.
pub(crate) const MAX_MEMBER_COUNT: usize = 256;
/// The longest idempotency key, in bytes.
pub(crate) const MAX_IDEMPOTENCY_KEY_LENGTH: usize = 256;
