//! Mailbox keys and their per-epoch addresses.

use crate::define_bytes_type;

define_bytes_type!(
    /// A mailbox's root public key, blinded for one epoch.
    redacted MailboxAddress, 32
);
