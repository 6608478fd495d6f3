//! The Gullwing validator.
//!
//! The service orders transactions, applies them to the ledger, certifies the result, watches the relays and serves
//! the ledger API. [`run_validator`] runs it on the committee's consensus engine, and a [`Sequencer`] runs it alone
//! and deterministically.

mod administration;
mod application;
mod certification;
mod checkpoint;
mod committee_links;
mod config;
mod data_directory;
mod debit_logs;
mod error;
mod key_generation;
mod mempool;
mod metrics;
mod monitor;
mod node;
mod reachability;
mod revocation_archive;
mod sequencer;
mod server;
mod service;
mod shares;
mod startup;

pub use self::administration::{Administrator, VoteOutcome, cast_vote, sign_with_shares};
pub use self::config::ValidatorAddresses;
pub use self::data_directory::{describe_validator, init_validator, read_group_key};
pub use self::error::ValidatorError;
pub use self::key_generation::run_key_generation;
pub use self::node::{
    Approvals, PreparedRecovery, complete_recovery, prepare_recovery, prepare_restart, run_validator,
};
pub use self::reachability::ProbeInputs;
pub use self::sequencer::{Sequencer, SoloKey};
pub use self::service::ServiceInputs;
