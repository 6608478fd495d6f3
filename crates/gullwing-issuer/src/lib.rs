//! The Gullwing blind token issuer.
//!
//! An issuer is a destination of onion circuits. It debits a voucher's quota, signs blinded tokens, and keeps
//! enough escrow on the ledger to pay for every token that it has signed.

mod accounts;
mod archive;
mod checkpoint;
mod config;
mod credentials;
mod data_directory;
mod debit_log;
mod error;
mod escrow;
mod journal;
mod links;
mod monitor;
mod node;
mod quota;
mod service;
mod vouchers;

pub use self::config::IssuerConfig;
pub use self::credentials::{Credentials, TermsRevision, VoucherId, VoucherTerms};
pub use self::data_directory::{
    check_issuer_directory, create_token_key, describe_issuer, init_issuer, load_token_signer, read_config,
};
pub use self::error::IssuerError;
pub use self::monitor::{IssuerStatus, KeyStatus};
pub use self::node::{IssuerInputs, publish_revocations, run_issuer, run_node, write_off_lost_debits};
pub use self::vouchers::{
    VoucherReport, VoucherSettings, create_voucher, create_voucher_with_terms, find_voucher, inspect_voucher,
    list_vouchers, revoke_voucher, update_voucher,
};
