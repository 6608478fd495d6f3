//! The errors that stop an issuer or one of its commands.

use std::io;

use gullwing_runtime::config::ConfigError;
use gullwing_runtime::files::FileError;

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
    /// The voucher to revoke does not exist.
    #[error("the voucher is already revoked, or belongs to another issuer")]
    UnknownVoucher,
    /// A voucher was requested for no tokens.
    #[error("token_count=0, expected at least 1")]
    EmptyVoucher,
}
