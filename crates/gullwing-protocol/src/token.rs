//! Blind tokens (RFC 9474), each of which pays for one envelope.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::define_bytes_type;
use crate::hash::compute_hash;
use crate::time::Epoch;

/// The length of an RSA-2048 modulus in bytes.
pub const MODULUS_LENGTH: usize = 256;

define_bytes_type!(
    /// The truncated hash of an [`IssuerKey`]. The ledger refuses a second key with the same id.
    public IssuerKeyId, 16
);
define_bytes_type!(
    /// The hash of a token's issuer key id and one-time key. It identifies an envelope.
    redacted TokenId, 32
);
define_bytes_type!(
    /// A big-endian RSA modulus.
    public Modulus, MODULUS_LENGTH
);
define_bytes_type!(
    /// A blinded token, as the issuer sees it.
    redacted BlindedToken, MODULUS_LENGTH
);
define_bytes_type!(
    /// An issuer's signature of a [`BlindedToken`].
    redacted BlindSignature, MODULUS_LENGTH
);
define_bytes_type!(
    /// The bearer secret that an issuer exchanges for tokens.
    redacted VoucherSecret, 16
);

/// The RSA public key with which one issuer signs tokens during one epoch.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct IssuerKey {
    /// The epoch of issue.
    pub epoch: Epoch,
    /// The RSA modulus.
    pub modulus: Modulus,
}

impl IssuerKey {
    /// Returns the id by which tokens name this key.
    pub fn compute_id(&self) -> IssuerKeyId {
        let hash = compute_hash("gullwing/v1/issuer-key-id", self);
        IssuerKeyId(std::array::from_fn(|index| hash[index]))
    }
}

/// An issuer's signature of a one-time Ed25519 key.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Token {
    /// The key that signed.
    pub issuer_key_id: IssuerKeyId,
    /// The key that signs the envelope's manifest.
    pub one_time_key: [u8; 32],
    /// The RSASSA-PSS signature.
    pub signature: [u8; MODULUS_LENGTH],
}

impl Token {
    /// Returns the token's id, which does not depend on its signature.
    pub fn compute_id(&self) -> TokenId {
        TokenId(compute_hash("gullwing/v1/token-id", &(self.issuer_key_id, self.one_time_key)))
    }
}
