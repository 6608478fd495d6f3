//! Saves envelopes at their storage relays, and fetches those of a client's mailboxes.
//!
//! This crate knows mailboxes and envelopes, and no contacts, conversations, history or outbox. [`send::Sender`] saves
//! one message and pays with [`tokens`]. [`receive::Receiver`] hands each envelope to an [`inbox::Inbox`], in the
//! transaction that queues its receipts.

mod deadline;
pub mod inbox;
pub mod receive;
pub mod send;
pub mod tokens;

pub use self::deadline::compute_deadline;
