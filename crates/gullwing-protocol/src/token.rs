//! Blind tokens (RFC 9474), each of which pays for one envelope.

use aws_lc_rs::signature::{
    ParsedPublicKey, RSA_PKCS1_2048_8192_SHA384, RSA_PSS_2048_8192_SHA384, RsaPublicKeyComponents,
};
use blind_rsa_signatures::{BlindingResult, PublicKeySha384PSSDeterministic as BlindingKey};
use borsh::{BorshDeserialize, BorshSerialize};
use rand::CryptoRng;
use rsa::{BoxedUint, RsaPublicKey};
use serde::{Deserialize, Serialize};

use crate::define_bytes_type;
use crate::hash::compute_hash;
use crate::parameters::Parameters;
use crate::secret::Secret;
use crate::signature::{NodeId, Signature, SigningKey};
use crate::time::Epoch;
use crate::verification::{VerifyError, check_condition};

/// The length of an RSA-2048 modulus in bytes.
pub const MODULUS_LENGTH: usize = 256;

/// Big-endian. A verification takes 2 modular multiplications, against 17 with 65537 (`journal/message-cost.md`).
pub(crate) const PUBLIC_EXPONENT: [u8; 1] = [3];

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
    /// An [`IssuerKey`]'s signature of its own id and its issuer's identity, in the deterministic RSASSA-PKCS1-v1_5.
    public PossessionProof, MODULUS_LENGTH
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
    /// Returns whether `proof` shows that the holder of this key's private half assigned it to `issuer`.
    pub fn is_possession_proven(&self, issuer: &NodeId, proof: &PossessionProof) -> bool {
        let key = RsaPublicKeyComponents { n: self.modulus.0.as_slice(), e: &PUBLIC_EXPONENT };
        key.verify(&RSA_PKCS1_2048_8192_SHA384, &compute_possession_message(self.compute_id(), issuer), &proof.0)
            .is_ok()
    }

    /// Returns the id by which tokens name this key.
    pub fn compute_id(&self) -> IssuerKeyId {
        let hash = compute_hash("gullwing/v1/issuer-key-id", self);
        IssuerKeyId(std::array::from_fn(|index| hash[index]))
    }
}

/// Returns the message of a [`PossessionProof`]. Blind signing would sign it for any identity, so an issuer signs no
/// token before the ledger has its key.
pub(crate) fn compute_possession_message(key_id: IssuerKeyId, issuer: &NodeId) -> [u8; 32] {
    compute_hash("gullwing/v1/key-possession", &(key_id, issuer))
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
        compute_token_id(&self.issuer_key_id, &self.one_time_key)
    }
}

/// Returns the id of the token with these fields.
pub fn compute_token_id(issuer_key_id: &IssuerKeyId, one_time_key: &[u8; 32]) -> TokenId {
    TokenId(compute_hash("gullwing/v1/token-id", &(issuer_key_id, one_time_key)))
}

/// Returns whether a token whose key has `key_epoch` pays for an envelope of `epoch`.
pub fn is_token_valid(key_epoch: Epoch, epoch: Epoch, parameters: &Parameters) -> bool {
    (key_epoch..key_epoch + parameters.token_lifetime_epochs).contains(&epoch)
}

/// A failure to issue a token.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum TokenError {
    /// The key is not an RSA-2048 key with exponent 3.
    #[error("the issuer key is not a valid RSA-2048 key")]
    InvalidKey,
    /// The blinded token is not below the modulus.
    #[error("the blinded token is not below the issuer key's modulus")]
    InvalidBlindedToken,
    /// The blind signature is not one of the blinded token under this key.
    #[error("the issuer's blind signature is invalid")]
    InvalidSignature,
}

/// A token that awaits its issuer's signature. Store it before the request, and repeat it in retries.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct PendingToken {
    unsigned: SpendableToken,
    blinded_token: BlindedToken,
    unblinding_factor: Secret<MODULUS_LENGTH>,
}

impl PendingToken {
    /// Returns the value to send to the issuer.
    pub fn blinded_token(&self) -> BlindedToken {
        self.blinded_token
    }

    /// Returns the key for which the token was blinded.
    pub fn issuer_key_id(&self) -> IssuerKeyId {
        self.unsigned.token.issuer_key_id
    }
}

/// A token with the private half of its one-time key.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct SpendableToken {
    token: Token,
    key_epoch: Epoch,
    one_time_seed: Secret,
}

impl SpendableToken {
    /// Generates a one-time key. The token's signature is zero until [`Self::with_signature`].
    pub(crate) fn generate_unsigned(issuer_key_id: IssuerKeyId, key_epoch: Epoch, rng: &mut impl CryptoRng) -> Self {
        let one_time_seed = Secret::generate(rng);
        let one_time_key = SigningKey::from_seed(one_time_seed.as_bytes()).public_key();
        Self { token: Token { issuer_key_id, one_time_key, signature: [0; MODULUS_LENGTH] }, key_epoch, one_time_seed }
    }

    pub(crate) fn with_signature(mut self, signature: [u8; MODULUS_LENGTH]) -> Self {
        self.token.signature = signature;
        self
    }

    /// Returns the public part.
    pub fn token(&self) -> &Token {
        &self.token
    }

    /// Returns the epoch of the issuer key, from which the token's lifetime is counted.
    pub fn key_epoch(&self) -> Epoch {
        self.key_epoch
    }

    pub(crate) fn sign_statement(&self, (label, content): (&'static str, impl BorshSerialize)) -> Signature {
        SigningKey::from_seed(self.one_time_seed.as_bytes()).sign_value(label, &content)
    }
}

/// A parsed [`IssuerKey`], for RSABSSA-SHA384-PSS-Deterministic. The signed message is the [`TokenId`], whose
/// entropy makes a message randomizer unnecessary.
#[derive(Debug, Clone)]
pub struct TokenVerifier {
    id: IssuerKeyId,
    epoch: Epoch,
    /// Verifies three times as fast as `blinding_key`.
    verification_key: ParsedPublicKey,
    blinding_key: BlindingKey,
}

impl TokenVerifier {
    /// Parses `key`.
    pub fn new(key: &IssuerKey) -> Result<Self, TokenError> {
        let modulus = key.modulus.0.as_slice();
        check_condition(modulus[0] >= 0x80, TokenError::InvalidKey)?;
        let [n, e] = [modulus, &PUBLIC_EXPONENT].map(BoxedUint::from_be_slice_vartime);
        let blinding_key = BlindingKey::new(RsaPublicKey::new(n, e).map_err(|_| TokenError::InvalidKey)?);
        let verification_key = RsaPublicKeyComponents { n: modulus, e: &PUBLIC_EXPONENT }
            .to_parsed_public_key(&RSA_PSS_2048_8192_SHA384)
            .map_err(|_| TokenError::InvalidKey)?;
        Ok(Self { id: key.compute_id(), epoch: key.epoch, verification_key, blinding_key })
    }

    /// Returns the key's id.
    pub fn id(&self) -> IssuerKeyId {
        self.id
    }

    /// Returns the key's epoch.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// Generates a token and blinds it for this key.
    pub fn blind_token(&self, rng: &mut impl CryptoRng) -> Result<PendingToken, TokenError> {
        let unsigned = SpendableToken::generate_unsigned(self.id, self.epoch, rng);
        let blinding =
            self.blinding_key.blind(rng, unsigned.token.compute_id().0).map_err(|_| TokenError::InvalidKey)?;
        Ok(PendingToken {
            unsigned,
            blinded_token: BlindedToken(convert_residue(&blinding.blind_message.0)),
            unblinding_factor: Secret::new(convert_residue(&blinding.secret.0)),
        })
    }

    /// Unblinds and verifies the issuer's `signature` of `pending`.
    pub fn finalize_token(
        &self,
        pending: &PendingToken,
        signature: &BlindSignature,
    ) -> Result<SpendableToken, TokenError> {
        let blinding = BlindingResult {
            blind_message: pending.blinded_token.0.to_vec().into(),
            secret: pending.unblinding_factor.as_bytes().to_vec().into(),
            msg_randomizer: None,
        };
        let signature = self
            .blinding_key
            .finalize(&signature.0.to_vec().into(), &blinding, pending.unsigned.token.compute_id().0)
            .map_err(|_| TokenError::InvalidSignature)?;
        Ok(pending.unsigned.clone().with_signature(convert_residue(&signature.0)))
    }

    /// Verifies that this key signed `token`, and that the token pays for an envelope of `epoch`.
    pub fn verify_token(&self, token: &Token, epoch: Epoch, parameters: &Parameters) -> Result<(), VerifyError> {
        let key_epoch = self.epoch;
        check_condition(is_token_valid(key_epoch, epoch, parameters), VerifyError::TokenExpired { key_epoch, epoch })?;
        check_condition(token.issuer_key_id == self.id, VerifyError::TokenForged)?;
        self.verification_key.verify_sig(&token.compute_id().0, &token.signature).map_err(|_| VerifyError::TokenForged)
    }
}

fn convert_residue(bytes: &[u8]) -> [u8; MODULUS_LENGTH] {
    bytes.try_into().expect("blind-rsa-signatures pads each value to the modulus length")
}
