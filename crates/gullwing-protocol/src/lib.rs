//! Gullwing's keys, envelopes, fragments, placement, tokens, receipts and wire formats, without I/O.
//!
//! `docs/protocol.md` specifies every byte that this crate produces. Structures are encoded with Borsh.

pub mod bytes_type;
pub mod certificate;
pub mod directory;
pub mod fragment;
pub mod genesis;
pub mod hash;
pub mod mailbox;
pub mod placement;
pub mod receipt;
pub mod request;
pub mod signature;
pub mod time;
pub mod token;
pub mod tombstone;
