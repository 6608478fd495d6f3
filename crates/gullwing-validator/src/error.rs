//! The errors of a validator.

use std::io;
use std::path::PathBuf;
use std::time::Duration;

use gullwing_consensus::{EngineError, KeyGenerationError};
use gullwing_protocol::key_recovery::RecoveryError;
use gullwing_protocol::signature::NodeId;
use gullwing_runtime::config::ConfigError;
use gullwing_runtime::files::FileError;
use gullwing_transport::ledger_client::LedgerError;

/// The reason that a validator operation failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant and fields")]
pub enum ValidatorError {
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    Listen(io::Error),
    #[error("validator {0} is not a member of the committee")]
    NotMember(NodeId),
    #[error("{} does not exist: run the key generation first", .0.display())]
    MissingKeyShare(PathBuf),
    #[error("the ledger does not show the submitted transaction: try again")]
    Unconfirmed,
    #[error("{} exists, so the current key share belongs to a network and is not replaced", .0.display())]
    AlreadyFounded(PathBuf),
    #[error("timed out after {timeout:?} with no link in both directions with: {}", addresses.join(", "))]
    ValidatorsUnreachable { timeout: Duration, addresses: Vec<String> },
    #[error(
        "height={height} is not on this validator's chain: expected {min_height} to {max_height}, as its /status shows"
    )]
    RestartHeightOutOfRange { height: u64, min_height: u64, max_height: u64 },
    #[error(
        "height={height} is below {signed_height}, from which this validator has already signed a restart that another \
         may have completed: expected at least that height"
    )]
    RestartAlreadySigned { height: u64, signed_height: u64 },
    #[error("share_count={share_count} is not a quorum of one committee")]
    InsufficientShares { share_count: usize },
    #[error("no recovery is prepared, or the ledger has certified a block since: check `gullwing ledger status`")]
    NoPendingRecovery,
    #[error("cannot recover the ledger: {0}")]
    RecoveryRefused(String),
    #[error("cannot recover the ledger: {0}")]
    Recovery(#[from] RecoveryError),
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    KeyGeneration(#[from] KeyGenerationError),
    #[error(transparent)]
    Engine(#[from] EngineError),
    #[error(transparent)]
    Ledger(#[from] LedgerError),
}
