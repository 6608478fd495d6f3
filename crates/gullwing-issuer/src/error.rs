//! The errors that stop an issuer or one of its commands.

use std::io;

use gullwing_runtime::config::ConfigError;
use gullwing_runtime::files::FileError;

use crate::vouchers::{MAX_LABEL_LENGTH, MIN_ID_PREFIX_LENGTH};

/// A failure to initialize or run an issuer.
#[derive(Debug, thiserror::Error)]
pub enum IssuerError {
    /// A configuration, key or voucher file cannot be read or written.
    #[error(transparent)]
    File(#[from] FileError),
    /// The record of spent quotas cannot be read or written.
    #[error("cannot access the issuer's journal: {0}")]
    Journal(io::Error),
    /// A listening socket cannot be opened.
    #[error(transparent)]
    Listen(io::Error),
    /// A setting is invalid.
    #[error(transparent)]
    Config(#[from] ConfigError),
    /// The network file is not the one with which the accounts were recorded.
    #[error(
        "vouchers/accounts belongs to another network than network.toml describes: copy the right network.toml again"
    )]
    WrongNetwork,
    /// The accounts could not be compared with the ledger's checkpoint.
    #[error("cannot compare vouchers/accounts with the ledger: {0}")]
    Checkpoint(String),
    /// The running issuer has not passed a revocation to the validators.
    #[error("the validators have not confirmed the revocation yet")]
    PendingRevocation,
    /// The voucher does not exist.
    #[error("the voucher is already revoked, is mistyped, or belongs to another issuer")]
    UnknownVoucher,
    /// A quota or an allowance has no tokens.
    #[error("token_count=0, expected at least 1")]
    EmptyVoucher,
    /// A label is too long.
    #[error("the label is too long: expected at most {MAX_LABEL_LENGTH} characters")]
    LongLabel,
    /// A text cannot be the start of a voucher's id.
    #[error("invalid voucher id: expected at least {MIN_ID_PREFIX_LENGTH} hexadecimal digits")]
    InvalidVoucherId,
    /// Several ids have the same start.
    #[error("the ids of {voucher_count} vouchers start with {prefix}: give more digits")]
    AmbiguousVoucherId {
        /// That start.
        prefix: String,
        /// The number of those ids.
        voucher_count: usize,
    },
}
