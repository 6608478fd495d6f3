//! One validator's result of the distributed key generation.

use std::num::NonZeroU32;
use std::{fmt, io};

use commonware_codec::{Copying, Decode as _, DecodeExt as _, Encode as _, Write as _};
use commonware_cryptography::Signer as _;
use commonware_cryptography::bls12381::dkg::feldman_desmedt::{Output, deal};
use commonware_cryptography::bls12381::primitives::group::Share;
use commonware_cryptography::bls12381::primitives::sharing::{Mode, ModeVersion};
use commonware_cryptography::bls12381::primitives::variant::MinSig;
use commonware_cryptography::ed25519::{PrivateKey, PublicKey};
use commonware_utils::N3f1;
use commonware_utils::ordered::Set;
use rand::SeedableRng as _;
use rand::rngs::StdRng;
use zeroize::Zeroizing;

use crate::ValidatorKey;

const FORMAT_PREFIX: &str = "gullwing-key-share-v1:";

/// Bounds the collections in decoded key material.
pub(crate) const MAX_COMMITTEE_SIZE: NonZeroU32 = NonZeroU32::new(256).unwrap();

/// A secret share of the group key, with the committee and its public polynomial.
#[derive(Clone)]
pub struct KeyShare {
    pub(crate) output: Output<MinSig, PublicKey>,
    pub(crate) share: Share,
}

impl KeyShare {
    /// Derives the whole key of a committee of one from `seed`, for [`crate::sign_with_shares`].
    pub fn derive_for_single_validator(seed: [u8; 32]) -> Self {
        let members = Set::from_iter_dedup([decode_identity(&seed).public_key()]);
        let (output, shares) = deal::<MinSig, _, N3f1>(StdRng::from_seed(seed), Mode::NonZeroCounter, members)
            .expect("the committee is not empty");
        Self { output, share: shares.values()[0].clone() }
    }

    /// Returns the committee's BLS12-381 public key, in G2.
    pub fn get_group_key(&self) -> [u8; 96] {
        self.output.public().public().encode()[..].try_into().expect("a compressed G2 point has 96 bytes")
    }

    /// Returns the committee's identity keys, in ascending order.
    pub fn list_validators(&self) -> Vec<ValidatorKey> {
        self.output.players().iter().map(encode_validator_key).collect()
    }

    /// Returns the content of a key share file.
    pub fn encode_file(&self) -> Zeroizing<Vec<u8>> {
        let mut bytes = Zeroizing::new(FORMAT_PREFIX.as_bytes().to_vec());
        self.output.write(&mut *bytes);
        self.share.write(&mut *bytes);
        bytes
    }

    /// Parses the result of [`KeyShare::encode_file`].
    pub fn decode_file(bytes: &[u8]) -> io::Result<Self> {
        let bytes = bytes.strip_prefix(FORMAT_PREFIX.as_bytes()).ok_or_else(|| {
            io::Error::other(format!("unsupported key share format, expected the prefix {FORMAT_PREFIX}"))
        })?;
        let (output, share) = <(Output<MinSig, PublicKey>, Share)>::decode_cfg(
            Copying(bytes),
            &((MAX_COMMITTEE_SIZE, ModeVersion::v0()), ()),
        )
        .map_err(io::Error::other)?;
        if output.public().partial_public(share.index).ok() != Some(share.public::<MinSig>()) {
            return Err(io::Error::other("the key share does not match its public polynomial"));
        }
        Ok(Self { output, share })
    }
}

impl fmt::Debug for KeyShare {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("KeyShare(<redacted>)")
    }
}

pub(crate) fn decode_identity(seed: &[u8; 32]) -> PrivateKey {
    PrivateKey::decode(Copying(seed)).expect("any 32 bytes are an Ed25519 seed")
}

pub(crate) fn encode_validator_key(key: &PublicKey) -> ValidatorKey {
    key.as_ref().try_into().expect("an Ed25519 public key has 32 bytes")
}
