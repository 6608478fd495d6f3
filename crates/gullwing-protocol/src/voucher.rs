//! Vouchers, which an issuer exchanges for tokens.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use rand::{CryptoRng, RngExt as _};
use serde::{Deserialize, Serialize};

use crate::define_bytes_type;
use crate::directory::Directory;
use crate::hash::encode_value;
use crate::registry::IssuerEntry;
use crate::signature::NodeId;
use crate::text_code::{TextCode, TextCodeError, TextForm};
use crate::token::VoucherSecret;

const VOUCHER_CODE: TextCode =
    TextCode { prefix: "gwvoucher", payload_lengths: &[Voucher::LENGTH], newest_form: TextForm::Fixed };

define_bytes_type!(
    /// The first half of an issuer's [`NodeId`]. Unlike its index, it is known before the issuer's admission.
    public IssuerFingerprint, 16
);

impl From<&NodeId> for IssuerFingerprint {
    fn from(issuer_id: &NodeId) -> Self {
        Self(std::array::from_fn(|index| issuer_id.0[index]))
    }
}

/// A bearer's right to a quota of tokens. `Display` reveals the secret, and `Debug` does not.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(into = "String", try_from = "String")]
pub struct Voucher {
    /// The issuer that honours it.
    pub issuer: IssuerFingerprint,
    /// What the issuer is shown.
    pub secret: VoucherSecret,
}

/// Who can obtain a voucher. The wider it is, the less its issuer reports of its use.
#[derive(
    Debug,
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Audience {
    /// Those whom the sponsor gave it.
    #[default]
    Private,
    /// Whoever sees an invitation.
    Invitation,
    /// Whoever sees a published link.
    Public,
}

/// Text that is not a voucher.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("invalid voucher: {0}")]
pub struct VoucherError(pub TextCodeError);

impl Voucher {
    /// The length of the binary encoding in bytes.
    pub const LENGTH: usize = 32;

    /// Generates a voucher of the issuer with `issuer_id`.
    pub fn generate(issuer_id: &NodeId, rng: &mut impl CryptoRng) -> Self {
        Self { issuer: issuer_id.into(), secret: VoucherSecret(rng.random()) }
    }

    /// Returns the voucher's issuer, or `None` if it belongs to another network or is not admitted.
    pub fn find_issuer<'a>(&self, directory: &'a Directory) -> Option<&'a IssuerEntry> {
        directory.issuers.iter().find(|issuer| self.issuer == (&issuer.node.id).into())
    }
}

impl fmt::Display for Voucher {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&VOUCHER_CODE.encode_payload(TextForm::Fixed, &encode_value(self)))
    }
}

impl FromStr for Voucher {
    type Err = VoucherError;

    fn from_str(text: &str) -> Result<Self, VoucherError> {
        let (_, payload) = VOUCHER_CODE.decode_payload(text).map_err(VoucherError)?;
        Ok(borsh::from_slice(&payload).expect("any Voucher::LENGTH bytes are a voucher"))
    }
}

impl From<Voucher> for String {
    fn from(voucher: Voucher) -> Self {
        voucher.to_string()
    }
}

impl TryFrom<String> for Voucher {
    type Error = VoucherError;

    fn try_from(text: String) -> Result<Self, VoucherError> {
        text.parse()
    }
}
