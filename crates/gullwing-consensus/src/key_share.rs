//! One validator's result of the distributed key generation or of a resharing.

use std::num::NonZeroU32;
use std::{fmt, io};

use commonware_codec::{Copying, Decode as _, DecodeExt as _, Encode as _, Write as _};
use commonware_cryptography::bls12381::dkg::feldman_desmedt::{self, deal};
use commonware_cryptography::bls12381::primitives::group::Share;
use commonware_cryptography::bls12381::primitives::sharing::{Mode, ModeVersion};
use commonware_cryptography::bls12381::primitives::variant::MinSig;
use commonware_cryptography::ed25519::{PrivateKey, PublicKey};
use commonware_cryptography::{Hasher as _, Sha256, Signer as _};
use commonware_utils::N3f1;
use commonware_utils::ordered::Set;
use rand::SeedableRng as _;
use rand::rngs::StdRng;
use zeroize::Zeroizing;

use crate::ValidatorKey;

const FORMAT_PREFIX: &str = "gullwing-key-share-v2:";
/// Version 1 has no term, which is then 0.
const VERSION_1_PREFIX: &str = "gullwing-key-share-v1:";

/// Bounds the collections in decoded key material.
pub(crate) const MAX_COMMITTEE_SIZE: NonZeroU32 = NonZeroU32::new(256).unwrap();
pub(crate) const OUTPUT_CODEC_CONFIG: (NonZeroU32, ModeVersion) = (MAX_COMMITTEE_SIZE, ModeVersion::v0());

/// The shareholders and the public polynomial.
pub(crate) type Output = feldman_desmedt::Output<MinSig, PublicKey>;

/// A secret share of the group key, with the committee and its public polynomial.
#[derive(Clone)]
pub struct KeyShare {
    pub(crate) term: u64,
    pub(crate) output: Output,
    pub(crate) share: Share,
}

impl KeyShare {
    /// Derives the whole key of a committee of one from `seed`, for [`crate::sign_with_shares`].
    pub fn derive_for_single_validator(seed: [u8; 32]) -> Self {
        let validator = encode_validator_key(&decode_identity(&seed).public_key());
        Self::deal_shares(seed, &[validator]).expect("the committee has one valid key").remove(0)
    }

    /// Derives the shares of `validators`, in ascending order, for a simulation. Whoever knows `seed` has the whole
    /// key.
    pub fn deal_shares(seed: [u8; 32], validators: &[ValidatorKey]) -> io::Result<Vec<Self>> {
        let members = decode_validator_keys(validators)?;
        let (output, shares) = deal::<MinSig, _, N3f1>(StdRng::from_seed(seed), Mode::NonZeroCounter, members)
            .map_err(io::Error::other)?;
        Ok(shares.values().iter().map(|share| Self { term: 0, output: output.clone(), share: share.clone() }).collect())
    }

    /// Returns the committee's BLS12-381 public key, in G2.
    pub fn get_group_key(&self) -> [u8; 96] {
        self.output.public().public().encode()[..].try_into().expect("a compressed G2 point has 96 bytes")
    }

    /// Returns the number of resharings that led to this share. Shares of different terms do not combine.
    pub fn get_term(&self) -> u64 {
        self.term
    }

    /// Returns the share for `term`, in which a recovery starts to use a newly generated key.
    pub fn with_term(self, term: u64) -> Self {
        Self { term, ..self }
    }

    /// Returns a hash that is equal for exactly the shares that combine with this one.
    pub fn compute_sharing_id(&self) -> [u8; 32] {
        Sha256::hash(&[b"gullwing/v1/sharing", &self.output.encode()]).0
    }

    /// Returns the committee's identity keys, in ascending order.
    pub fn list_validators(&self) -> Vec<ValidatorKey> {
        self.output.players().iter().map(encode_validator_key).collect()
    }

    /// Returns the content of a key share file.
    pub fn encode_file(&self) -> Zeroizing<Vec<u8>> {
        let mut bytes = Zeroizing::new(FORMAT_PREFIX.as_bytes().to_vec());
        self.term.write(&mut *bytes);
        self.output.write(&mut *bytes);
        self.share.write(&mut *bytes);
        bytes
    }

    /// Parses the result of [`KeyShare::encode_file`].
    pub fn decode_file(bytes: &[u8]) -> io::Result<Self> {
        let codec_config = (OUTPUT_CODEC_CONFIG, ());
        let content = if let Some(bytes) = bytes.strip_prefix(FORMAT_PREFIX.as_bytes()) {
            <(u64, (Output, Share))>::decode_cfg(Copying(bytes), &((), codec_config))
        } else if let Some(bytes) = bytes.strip_prefix(VERSION_1_PREFIX.as_bytes()) {
            <(Output, Share)>::decode_cfg(Copying(bytes), &codec_config).map(|content| (0, content))
        } else {
            return Err(io::Error::other(format!("unsupported key share format, expected the prefix {FORMAT_PREFIX}")));
        };
        let (term, (output, share)) = content.map_err(io::Error::other)?;
        if output.public().partial_public(share.index).ok() != Some(share.public::<MinSig>()) {
            return Err(io::Error::other("the key share does not match its public polynomial"));
        }
        Ok(Self { term, output, share })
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

pub(crate) fn decode_validator_key(key: &ValidatorKey) -> io::Result<PublicKey> {
    PublicKey::decode(Copying(key)).map_err(io::Error::other)
}

/// Fails on a repeated key.
pub(crate) fn decode_validator_keys(keys: &[ValidatorKey]) -> io::Result<Set<PublicKey>> {
    Set::try_from(keys.iter().map(decode_validator_key).collect::<io::Result<Vec<_>>>()?).map_err(io::Error::other)
}
