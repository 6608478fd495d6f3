//! Verification errors, and the batching of Ed25519 checks.
//!
//! A `prepare_*` function performs every check of its `verify_*` counterpart except the Ed25519 equations,
//! which it defers in a [`Prepared`] value. Checking many together costs a fraction as much.

use borsh::BorshSerialize;
use ed25519_zebra::batch;
use rand::CryptoRng;

use crate::signature::{Signature, build_signed_message};
use crate::time::Epoch;

/// The check that a fragment, receipt, authorization or tombstone failed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum VerifyError {
    /// The index is not below n, a hash list does not have n entries, or the shard has the wrong length.
    #[error("an index or length does not match the network's coding")]
    Shape,
    /// The private manifest is not the one that the public manifest commits to.
    #[error("the private manifest does not match private_hash")]
    PrivateHash,
    /// The shard is not the one that the manifest commits to.
    #[error("the fragment's data does not match its hash")]
    FragmentHash,
    /// The manifest's group is out of range, or is not the group of its address.
    #[error("the manifest names the wrong placement group")]
    PlacementGroup,
    /// The token's one-time key did not sign the manifest.
    #[error("the manifest's signature is invalid")]
    ManifestSignature,
    /// The issuer key did not sign the token.
    #[error("the token's signature is invalid")]
    TokenForged,
    /// The manifest's epoch is outside the token's lifetime.
    #[error("a token with key_epoch={key_epoch} is not valid in epoch {epoch}")]
    TokenExpired {
        /// The epoch of the issuer key.
        key_epoch: Epoch,
        /// The epoch of the manifest.
        epoch: Epoch,
    },
    /// The receipt's preimage and key do not match the manifest's receipt hash.
    #[error("the receipt's preimage is invalid")]
    ReceiptPreimage,
    /// The receipt was not signed for this relay and fragment.
    #[error("the receipt's signature is invalid")]
    ReceiptSignature,
    /// The authorization was not signed for this relay and channel.
    #[error("the mailbox authorization's signature is invalid")]
    AuthorizationSignature,
    /// The tombstone was not signed by the mailbox's key.
    #[error("the tombstone's signature is invalid")]
    TombstoneSignature,
}

/// Returns `error` unless `condition` holds.
pub(crate) fn check_condition<E>(condition: bool, error: E) -> Result<(), E> {
    if condition { Ok(()) } else { Err(error) }
}

/// Defines a read-only wrapper that only the defining module can construct.
macro_rules! define_verified_type {
    ($(#[$attribute:meta])* $name:ident, $inner:ty) => {
        $(#[$attribute])*
        #[derive(Debug, Clone, PartialEq, Eq)]
        pub struct $name($inner);

        impl $name {
            /// Returns the value that was verified.
            pub fn into_inner(self) -> $inner {
                self.0
            }
        }

        impl std::ops::Deref for $name {
            type Target = $inner;

            fn deref(&self) -> &$inner {
                &self.0
            }
        }
    };
}
pub(crate) use define_verified_type;

/// One Ed25519 equation.
#[derive(Clone, Copy)]
pub struct SignedMessage {
    /// The encoded public key.
    pub public_key: [u8; 32],
    /// A zero byte and a hash.
    pub message: [u8; 33],
    /// The signature of `message`.
    pub signature: Signature,
}

impl SignedMessage {
    fn to_item(self) -> batch::Item {
        (self.public_key.into(), self.signature.0.into(), &self.message).into()
    }

    /// Returns whether the signature is valid under ZIP 215.
    pub fn is_valid(&self) -> bool {
        self.to_item().verify_single().is_ok()
    }
}

/// Returns `true` only if every signature [is valid](SignedMessage::is_valid). After `false` each is checked by itself.
pub type BatchVerifier = fn(&[SignedMessage], &mut dyn CryptoRng) -> bool;

/// The [`BatchVerifier`] of the library that also verifies single signatures.
pub fn verify_portably(items: &[SignedMessage], rng: &mut dyn CryptoRng) -> bool {
    if let [item] = items {
        return item.is_valid();
    }
    let mut verifier = batch::Verifier::new();
    items.iter().for_each(|item| verifier.queue(item.to_item()));
    verifier.verify(rng).is_ok()
}

struct SignatureCheck {
    item: SignedMessage,
    error: VerifyError,
    passed_in_batch: bool,
}

/// A verified value that is withheld until its signatures have been checked.
#[must_use]
pub struct Prepared<T> {
    value: T,
    checks: Vec<SignatureCheck>,
}

impl<T> Prepared<T> {
    /// Withholds `value`, and fails with `error` unless `signature` covers `label` and `content`.
    pub(crate) fn new(
        value: T,
        public_key: [u8; 32],
        (label, content): (&'static str, impl BorshSerialize),
        signature: Signature,
        error: VerifyError,
    ) -> Self {
        let item = SignedMessage { public_key, message: build_signed_message(label, &content), signature };
        Self { value, checks: vec![SignatureCheck { item, error, passed_in_batch: false }] }
    }

    /// Checks each signature that no [`SignatureBatch`] has accepted, and releases the value.
    pub fn finish(self) -> Result<T, VerifyError> {
        for check in self.checks {
            check_condition(check.passed_in_batch || check.item.is_valid(), check.error)?;
        }
        Ok(self.value)
    }
}

impl Prepared<()> {
    /// Withholds `value` behind the checks of `self`.
    pub(crate) fn with_value<T>(self, value: T) -> Prepared<T> {
        Prepared { value, checks: self.checks }
    }

    /// Withholds the value of `next` behind the checks of both.
    pub(crate) fn chain<T>(mut self, next: Prepared<T>) -> Prepared<T> {
        self.checks.extend(next.checks);
        self.with_value(next.value)
    }
}

/// The signatures of [`Prepared`] values of any types. A batch changes the cost of [`Prepared::finish`], and
/// never its result.
#[derive(Default)]
pub struct SignatureBatch<'a> {
    checks: Vec<&'a mut SignatureCheck>,
}

impl<'a> SignatureBatch<'a> {
    /// The most signatures in one equation. Larger equations gain little, and one invalid signature sends
    /// its whole equation to single verification.
    const MAX_EQUATION_SIZE: usize = 256;

    /// Returns whether the batch has no signature.
    pub fn is_empty(&self) -> bool {
        self.checks.is_empty()
    }

    /// Adds those signatures of `prepared` that no earlier batch has accepted.
    pub fn add<T>(&mut self, prepared: &'a mut Prepared<T>) {
        self.checks.extend(prepared.checks.iter_mut().filter(|check| !check.passed_in_batch));
    }

    /// Checks the signatures together with `verifier`. [`Prepared::finish`] then identifies the invalid ones.
    pub fn verify(mut self, verifier: BatchVerifier, rng: &mut impl CryptoRng) {
        // Equal sizes avoid a small last equation, whose fixed cost would dominate.
        let equation_count = self.checks.len().div_ceil(Self::MAX_EQUATION_SIZE).max(1);
        let equation_size = self.checks.len().div_ceil(equation_count).max(1);
        for checks in self.checks.chunks_mut(equation_size) {
            let items: Vec<_> = checks.iter().map(|check| check.item).collect();
            if verifier(&items, rng) {
                checks.iter_mut().for_each(|check| check.passed_in_batch = true);
            }
        }
    }
}

/// Finishes the results of one `prepare_*` function as a batch, in order.
pub fn verify_batch<T>(
    mut items: Vec<Result<Prepared<T>, VerifyError>>,
    rng: &mut impl CryptoRng,
) -> Vec<Result<T, VerifyError>> {
    let mut batch = SignatureBatch::default();
    items.iter_mut().flatten().for_each(|prepared| batch.add(prepared));
    batch.verify(verify_portably, rng);
    items.into_iter().map(|item| item?.finish()).collect()
}
