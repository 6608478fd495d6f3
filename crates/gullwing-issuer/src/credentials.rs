//! The issuer's access to its token keys and vouchers.

use std::sync::Arc;

use async_trait::async_trait;
use gullwing_protocol::define_bytes_type;
use gullwing_protocol::hash::compute_hash;
use gullwing_protocol::time::Epoch;
use gullwing_protocol::token::VoucherSecret;
use gullwing_protocol::token_signer::TokenSigner;

use crate::IssuerError;

define_bytes_type!(
    /// The hash of a voucher's secret. The issuer stores no secret, so its files contain no usable voucher.
    public VoucherId, 32
);

impl From<&VoucherSecret> for VoucherId {
    fn from(secret: &VoucherSecret) -> Self {
        Self(compute_hash("gullwing/v1/voucher-id", secret))
    }
}

/// Token keys and voucher quotas. Other processes may add to them while the issuer runs.
#[async_trait]
pub trait Credentials: Send + Sync + 'static {
    /// Returns the number of tokens that the voucher was created with, if it exists.
    fn find_quota(&self, voucher_id: &VoucherId) -> Result<Option<u64>, IssuerError>;
    /// Returns the revoked vouchers that may not be in the journal yet, each with its quota, oldest first.
    fn list_revocations(&self) -> Result<Vec<(VoucherId, u64)>, IssuerError> {
        Ok(Vec::new())
    }
    /// Removes a result of [`Self::list_revocations`].
    fn remove_revocation(&self, _voucher_id: &VoucherId) -> Result<(), IssuerError> {
        Ok(())
    }
    /// Returns the key of `epoch`, if it exists.
    fn find_signer(&self, epoch: Epoch) -> Result<Option<Arc<TokenSigner>>, IssuerError>;
    /// Returns the key of `epoch`, durably creating it if it does not exist.
    async fn create_signer(&self, epoch: Epoch) -> Result<Arc<TokenSigner>, IssuerError>;
    /// Erases the key of `epoch`, if it exists.
    fn remove_signer(&self, epoch: Epoch) -> Result<(), IssuerError>;
}
