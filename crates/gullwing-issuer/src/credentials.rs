//! The issuer's access to its token keys and vouchers.

use std::sync::Arc;

use async_trait::async_trait;
use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::define_bytes_type;
use gullwing_protocol::hash::compute_hash;
use gullwing_protocol::time::{Epoch, Timestamp};
use gullwing_protocol::token::VoucherSecret;
use gullwing_protocol::token_signer::TokenSigner;
use gullwing_protocol::voucher::{Audience, Voucher};
use serde::{Deserialize, Serialize};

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

impl From<&Voucher> for VoucherId {
    fn from(voucher: &Voucher) -> Self {
        (&voucher.secret).into()
    }
}

/// The limits of a voucher's use.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoucherTerms {
    /// The quota: the number of tokens in total.
    pub token_count: u64,
    /// The allowance: the most tokens in one epoch.
    pub daily_token_count: Option<u64>,
    /// The time from which it draws no token.
    pub expires_at: Option<Timestamp>,
    /// The widest audience that a holder has announced.
    #[serde(default)]
    pub audience: Audience,
}

impl VoucherTerms {
    /// Returns the terms with no limit besides `token_count`.
    pub fn from_quota(token_count: u64) -> Self {
        Self { token_count, ..Self::default() }
    }

    pub(crate) fn is_expired(&self, now: Timestamp) -> bool {
        self.expires_at.is_some_and(|time| time <= now)
    }
}

/// A voucher's terms after a change, in an encoding of constant length. A field without a value is 0.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct TermsRevision {
    /// The time of the change in milliseconds. It exceeds that of the voucher's previous change.
    pub(crate) changed_at: u64,
    pub(crate) token_count: u64,
    pub(crate) daily_token_count: u64,
    pub(crate) expires_at: u64,
    pub(crate) is_allowance_decided: bool,
    pub(crate) audience: Audience,
}

/// Token keys and voucher quotas. Other processes may add to them while the issuer runs.
#[async_trait]
pub trait Credentials: Send + Sync + 'static {
    /// Returns the terms of the voucher, if it exists.
    fn find_terms(&self, voucher_id: &VoucherId) -> Result<Option<VoucherTerms>, IssuerError>;
    /// Widens the audience of an existing voucher. A public one gets an allowance, unless its sponsor has decided on one.
    fn widen_audience(
        &self,
        _voucher_id: &VoucherId,
        _audience: Audience,
        _spent_count: u64,
    ) -> Result<(), IssuerError> {
        Ok(())
    }
    /// Returns the last change of the voucher's terms, if it exists and they have changed since its creation.
    fn find_revision(&self, _voucher_id: &VoucherId) -> Result<Option<TermsRevision>, IssuerError> {
        Ok(None)
    }
    /// Gives an existing voucher the terms of `revision`, unless its own are at least as new.
    fn restore_revision(&self, _voucher_id: &VoucherId, _revision: TermsRevision) -> Result<(), IssuerError> {
        Ok(())
    }
    /// Returns the revoked vouchers that the validators may not have yet, each with its quota, oldest first.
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
