//! Gullwing's deterministic ledger state machine, without I/O.
//!
//! Validators order [`transaction::Transaction`]s into blocks and apply each finalized block to a [`Ledger`].
//! `docs/credit.md` describes the rules, and `docs/ledger-formats.md` the bytes.

pub mod api;
pub mod audit;
pub mod executor;
mod ledger;
pub mod membership;
mod rejection;
pub mod report;
mod rules;
mod state;
pub mod transaction;
pub mod trie;

pub use self::ledger::{Ledger, RestartEvidence, SnapshotError};
pub use self::rejection::Rejection;
pub use self::rules::Rules;
pub use self::state::settlement::get_claim_opening;
