//! Gullwing's keys, envelopes, fragments, placement, tokens, receipts and wire formats, without I/O.
//!
//! `docs/protocol.md` specifies every byte that this crate produces. Structures are encoded with Borsh.
//!
//! The modules import each other without a cycle. Types that every layer needs are defined in leaf modules, such as
//! `registry` and `parameters`, from which this crate imports them. `directory`, `genesis` and `request` re-export them.

pub mod address_prefix;
mod blinding;
pub mod bytes_type;
pub mod certificate;
pub mod coding;
pub mod compact;
pub mod contact_link;
pub mod cover;
mod decryption_cache;
pub mod directory;
pub mod directory_page;
pub mod encryption;
pub mod envelope;
pub mod fragment;
pub mod genesis;
pub mod hash;
pub mod hint;
pub mod identity;
pub mod invitation;
pub mod kem;
pub mod key_chain;
pub mod key_recovery;
pub mod mailbox;
pub mod message;
mod network_id;
mod parameters;
pub mod placement;
pub mod receipt;
mod refusal;
mod registry;
pub mod repair;
pub mod request;
pub mod revocation_log;
pub mod seal_tag;
mod secret;
pub mod signature;
pub mod text_code;
pub mod time;
pub mod token;
pub mod token_reuse;
pub mod token_signer;
pub mod tombstone;
pub mod verification;
pub mod voucher;
