//! The refusals of relays and issuers.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::verification::VerifyError;

/// The reason that a request was not completed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Refusal {
    /// The request does not decode, or a hash or signature in it is wrong.
    #[error("the request is malformed or its signature is invalid")]
    Invalid,
    /// A queue or rate limit is reached.
    #[error("the node is overloaded")]
    Overloaded,
    /// The relay's disk, or the issuer's or mailbox's share of it, is full.
    #[error("the relay's storage is full")]
    StorageFull,
    /// The relay restarted and may lack fragments or tombstones.
    #[error("the relay is catching up with its peers")]
    CatchingUp,
    /// The relay is not a put candidate of the placement group.
    #[error("the relay is not a candidate for the placement group")]
    NotCandidate,
    /// The epoch does not accept this request at the relay's time.
    #[error("the epoch is not open")]
    EpochClosed,
    /// The issuer key is not in the node's directory.
    #[error("the issuer key is unknown")]
    UnknownIssuerKey,
    /// The token's signature is invalid.
    #[error("the token's signature is invalid")]
    TokenForged,
    /// The token's lifetime does not include the manifest's epoch.
    #[error("the token has expired")]
    TokenExpired,
    /// The relay has accepted another manifest with this token.
    #[error("the token was already used")]
    TokenReused,
    /// The mailbox authorization does not verify for this channel.
    #[error("the mailbox authorization is invalid")]
    Unauthorized,
    /// The deletion is durable, but the relay lacks the manifest that it needs to accept the receipt.
    #[error("the relay does not have the receipt's manifest")]
    UnknownManifest,
    /// The issuer does not know the voucher.
    #[error("the voucher is unknown to its issuer")]
    UnknownVoucher,
    /// The voucher's remaining quota is below the requested count.
    #[error("the voucher is exhausted")]
    VoucherExhausted,
    /// The validators have suspended the token's issuer.
    #[error("the network has suspended the token's issuer")]
    IssuerSuspended,
    /// The relay has started to repair another index of the envelope.
    #[error("the relay is repairing another fragment of the message")]
    IndexReserved,
    /// The node cannot read or write a file, which its log names. The request may have had a partial effect.
    #[error("the node cannot access its files: its operator must check its log")]
    StorageFailure,
    /// The voucher has drawn all that its sponsor allows in this epoch.
    #[error("the voucher's allowance for today is used up, or too little of it is left")]
    AllowanceExhausted,
    /// The voucher's expiry has passed.
    #[error("the voucher has expired")]
    VoucherExpired,
}

impl Refusal {
    /// Returns every variant.
    pub fn list_variants() -> impl Iterator<Item = Self> {
        (0..=u8::MAX).map_while(|tag| borsh::from_slice(&[tag]).ok())
    }
}

impl From<VerifyError> for Refusal {
    fn from(error: VerifyError) -> Self {
        match error {
            VerifyError::TokenForged => Self::TokenForged,
            VerifyError::TokenExpired { .. } => Self::TokenExpired,
            VerifyError::AuthorizationSignature => Self::Unauthorized,
            _ => Self::Invalid,
        }
    }
}
