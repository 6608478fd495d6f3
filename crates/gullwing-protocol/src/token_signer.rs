//! An issuer's RSA private key.
//!
//! Blind signing is the unpadded RSA operation on a value that the requester chooses. It uses AWS-LC's
//! constant-time implementation through its C interface, because `aws-lc-rs` does not expose that operation
//! and the `rsa` crate's leaks the key through timing (RUSTSEC-2023-0071).

#![expect(unsafe_code, reason = "RSA_sign_raw and the choice of the public exponent have no safe binding")]

use std::fmt;
use std::ptr::{NonNull, null_mut};

use aws_lc_rs::encoding::AsDer as _;
use aws_lc_rs::rand::SystemRandom;
use aws_lc_rs::rsa::KeyPair;
use aws_lc_rs::signature::{KeyPair as _, RSA_PKCS1_SHA384, RSA_PSS_SHA384, RsaEncoding};
use aws_lc_sys as sys;
use rand::CryptoRng;
use zeroize::Zeroizing;

use crate::signature::NodeId;
use crate::time::Epoch;
use crate::token::{
    BlindSignature, BlindedToken, IssuerKey, MODULUS_LENGTH, Modulus, PUBLIC_EXPONENT, PossessionProof, SpendableToken,
    TokenError, compute_possession_message,
};
use crate::verification::check_condition;

type Residue = [u8; MODULUS_LENGTH];
type RawOperation = unsafe extern "C" fn(*mut sys::RSA, *mut usize, *mut u8, usize, *const u8, usize, i32) -> i32;

/// One reference to an AWS-LC `RSA` object.
struct RawKey(NonNull<sys::RSA>);

// SAFETY: an `RSA` object is reference-counted atomically and has no thread affinity.
unsafe impl Send for RawKey {}
// SAFETY: `rsa.h` documents signing and verification as non-mutating and safe to call concurrently.
unsafe impl Sync for RawKey {}

impl RawKey {
    fn generate() -> Option<Self> {
        // SAFETY: `BN_bin2bn` reads `PUBLIC_EXPONENT` within its length. `key` and `exponent` are non-null, the
        // callback may be null, and the key keeps its own copy of the exponent.
        unsafe {
            let key = Self(NonNull::new(sys::RSA_new())?);
            let exponent = NonNull::new(sys::BN_bin2bn(PUBLIC_EXPONENT.as_ptr(), PUBLIC_EXPONENT.len(), null_mut()))?;
            let status =
                sys::RSA_generate_key_ex(key.0.as_ptr(), 8 * MODULUS_LENGTH as i32, exponent.as_ptr(), null_mut());
            sys::BN_free(exponent.as_ptr());
            (status == 1).then_some(key)
        }
    }

    fn to_pkcs1(&self) -> Option<Zeroizing<Vec<u8>>> {
        let (mut buffer, mut length) = (null_mut(), 0);
        // SAFETY: the key is live. On success `buffer` is an allocation of `length` bytes that the caller must free.
        unsafe {
            (sys::RSA_private_key_to_bytes(&mut buffer, &mut length, self.0.as_ptr()) == 1).then(|| {
                let der = Zeroizing::new(std::slice::from_raw_parts(buffer, length).to_vec());
                sys::OPENSSL_free(buffer.cast());
                der
            })
        }
    }

    fn from_pkcs8(der: &[u8]) -> Option<Self> {
        let mut input = sys::CBS { data: der.as_ptr(), len: der.len() };
        // SAFETY: `input` describes `der`, which outlives the call. `EVP_PKEY_get1_RSA` takes its own reference,
        // or returns null for another key type, so freeing the non-null `key` leaves the result valid.
        unsafe {
            let key = NonNull::new(sys::EVP_parse_private_key(&mut input))?;
            let rsa = sys::EVP_PKEY_get1_RSA(key.as_ptr());
            sys::EVP_PKEY_free(key.as_ptr());
            NonNull::new(rsa).map(Self)
        }
    }

    /// `operation` is `RSA_sign_raw` or `RSA_verify_raw`.
    fn apply_operation(&self, operation: RawOperation, input: &Residue) -> Option<Residue> {
        let (mut output, mut length) = ([0; MODULUS_LENGTH], 0);
        // SAFETY: the key is live, and each pointer is passed with the length of its buffer.
        let status = unsafe {
            operation(
                self.0.as_ptr(),
                &mut length,
                output.as_mut_ptr(),
                output.len(),
                input.as_ptr(),
                input.len(),
                sys::RSA_NO_PADDING,
            )
        };
        (status == 1 && length == MODULUS_LENGTH).then_some(output)
    }
}

impl Drop for RawKey {
    fn drop(&mut self) {
        // SAFETY: this value owns one reference, and is not used again.
        unsafe { sys::RSA_free(self.0.as_ptr()) }
    }
}

/// The private half of an [`IssuerKey`].
pub struct TokenSigner {
    public_key: IssuerKey,
    key_pair: KeyPair,
    raw_key: RawKey,
}

impl TokenSigner {
    /// Generates the key of `epoch` from the operating system's randomness, in about 100 ms.
    pub fn generate(epoch: Epoch) -> Self {
        let der = RawKey::generate().and_then(|key| key.to_pkcs1()).expect("AWS-LC supports RSA-2048");
        let der =
            KeyPair::from_der(&der).ok().and_then(|key| key.as_der().ok()).expect("a generated key can be encoded");
        Self::from_pkcs8(epoch, der.as_ref()).expect("a generated key is valid")
    }

    /// Parses a key written by [`Self::to_pkcs8`].
    pub fn from_pkcs8(epoch: Epoch, der: &[u8]) -> Result<Self, TokenError> {
        let key_pair = KeyPair::from_pkcs8(der).map_err(|_| TokenError::InvalidKey)?;
        let has_public_exponent = key_pair.public_key().exponent().big_endian_without_leading_zero() == PUBLIC_EXPONENT;
        check_condition(has_public_exponent, TokenError::InvalidKey)?;
        let modulus = key_pair.public_key().modulus().big_endian_without_leading_zero().try_into();
        let public_key = IssuerKey { epoch, modulus: Modulus(modulus.map_err(|_| TokenError::InvalidKey)?) };
        Ok(Self { public_key, key_pair, raw_key: RawKey::from_pkcs8(der).ok_or(TokenError::InvalidKey)? })
    }

    /// Returns the key as PKCS #8 DER.
    pub fn to_pkcs8(&self) -> Zeroizing<Vec<u8>> {
        Zeroizing::new(self.key_pair.as_der().expect("a parsed key can be encoded").as_ref().to_vec())
    }

    /// Returns the key that the directory lists.
    pub fn public_key(&self) -> &IssuerKey {
        &self.public_key
    }

    /// Signs `blinded_token`. The result is verified, because a faulty signature would reveal the key.
    pub fn sign_blinded(&self, blinded_token: &BlindedToken) -> Result<BlindSignature, TokenError> {
        check_condition(blinded_token.0 < self.public_key.modulus.0, TokenError::InvalidBlindedToken)?;
        self.raw_key
            .apply_operation(sys::RSA_sign_raw, &blinded_token.0)
            .filter(|signature| self.raw_key.apply_operation(sys::RSA_verify_raw, signature) == Some(blinded_token.0))
            .map(BlindSignature)
            .ok_or(TokenError::InvalidSignature)
    }

    /// Creates a token for the issuer's own use, without blinding. `rng` determines the token's id; the PSS salt
    /// comes from the operating system.
    pub fn mint_token(&self, rng: &mut impl CryptoRng) -> SpendableToken {
        let unsigned = SpendableToken::generate_unsigned(self.public_key.compute_id(), self.public_key.epoch, rng);
        let signature = self.sign_message(&RSA_PSS_SHA384, &unsigned.token().compute_id().0);
        unsigned.with_signature(signature)
    }

    /// Returns the proof with which `issuer`, and no other, can publish this key.
    pub fn prove_possession(&self, issuer: &NodeId) -> PossessionProof {
        PossessionProof(
            self.sign_message(&RSA_PKCS1_SHA384, &compute_possession_message(self.public_key.compute_id(), issuer)),
        )
    }

    fn sign_message(&self, encoding: &'static dyn RsaEncoding, message: &[u8]) -> Residue {
        let mut signature = [0; MODULUS_LENGTH];
        self.key_pair
            .sign(encoding, &SystemRandom::new(), message, &mut signature)
            .expect("the signature buffer has the modulus length");
        signature
    }
}

impl fmt::Debug for TokenSigner {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "TokenSigner(epoch={}, <redacted>)", self.public_key.epoch)
    }
}
