//! HPKE's DHKEM(X25519, HKDF-SHA256) with AWS-LC's X25519.
//!
//! The `hpke` crate's own implementation has a slower X25519 and recomputes the recipient's public key in each
//! decapsulation. Every derivation here is still that crate's, and the outputs are the same.

pub(crate) mod x25519;

use hpke::hybrid_array::typenum::U32;
use hpke::kdf::{HkdfSha256, Kdf as _};
use hpke::kem::SharedSecret;
use hpke::{Deserializable, HpkeError, Kem, Serializable};
use rand::CryptoRng;
use subtle::{Choice, ConstantTimeEq};

use crate::secret::Secret;

type ReferenceKem = hpke::kem::X25519HkdfSha256;
type PublicKey = <ReferenceKem as Kem>::PublicKey;

/// The `suite_id` of RFC 9180, section 4.1.
const SUITE_ID: &[u8; 5] = b"KEM\x00\x20";

/// DHKEM(X25519, HKDF-SHA256) without the authenticated modes.
pub type X25519Kem = Dhkem<false>;

/// Its decapsulation takes a sender's ephemeral key pair and the recipient's public key, and returns the secret of
/// their [`X25519Kem`] encapsulation. The `hpke` crate has no other way to encapsulate with a given key pair.
pub type ReversedKem = Dhkem<true>;

/// See [`X25519Kem`] and [`ReversedKem`].
#[derive(Debug)]
pub struct Dhkem<const IS_REVERSED: bool>;

/// An X25519 private key, with its public key.
#[derive(Clone)]
pub struct KeyPair {
    bytes: Secret,
    public_key: PublicKey,
}

impl KeyPair {
    pub(crate) fn new(bytes: Secret) -> Self {
        let public_key = PublicKey::from_bytes(&x25519::compute_public_key(&bytes)).expect("the key has 32 bytes");
        Self { bytes, public_key }
    }

    /// Returns the private key.
    pub fn as_secret_bytes(&self) -> &[u8; 32] {
        self.bytes.as_bytes()
    }

    /// Returns the encoded public key.
    pub fn public_key(&self) -> [u8; 32] {
        self.public_key.to_bytes().0
    }

    /// Passes the result of X25519 to `derive_key`, or returns `None` if `peer_key` has low order.
    pub fn compute_shared_point<T>(&self, peer_key: &[u8; 32], derive_key: impl FnOnce(&[u8]) -> T) -> Option<T> {
        x25519::compute_shared_point(&self.bytes, peer_key).map(|point| derive_key(point.as_bytes()))
    }

    fn derive_shared_secret<K: Kem>(&self, peer_key: &PublicKey, context: [&PublicKey; 2]) -> Option<SharedSecret<K>> {
        let context = context.map(|key| key.to_bytes().0);
        let mut secret = SharedSecret::<K>::default();
        let extract_and_expand =
            |point: &[u8]| HkdfSha256::extract_and_expand(point, SUITE_ID, context.as_flattened(), &mut secret.0);
        self.compute_shared_point(&peer_key.to_bytes().0, extract_and_expand)?.ok()?;
        Some(secret)
    }
}

impl ConstantTimeEq for KeyPair {
    fn ct_eq(&self, other: &Self) -> Choice {
        self.bytes.as_bytes().ct_eq(other.bytes.as_bytes())
    }
}

impl Serializable for KeyPair {
    type OutputSize = U32;

    fn write_exact(&self, buffer: &mut [u8]) {
        buffer.copy_from_slice(self.bytes.as_bytes());
    }
}

impl Deserializable for KeyPair {
    fn from_bytes(bytes: &[u8]) -> Result<Self, HpkeError> {
        let bytes = bytes.try_into().map_err(|_| HpkeError::IncorrectInputLength(Self::size(), bytes.len()))?;
        Ok(Self::new(Secret::new(bytes)))
    }
}

impl<const IS_REVERSED: bool> Kem for Dhkem<IS_REVERSED> {
    type PublicKey = PublicKey;
    type PrivateKey = KeyPair;
    type EncappedKey = PublicKey;
    type NSecret = U32;

    const KEM_ID: u16 = ReferenceKem::KEM_ID;

    fn sk_to_pk(key_pair: &KeyPair) -> PublicKey {
        key_pair.public_key.clone()
    }

    fn derive_keypair(seed: &[u8]) -> (KeyPair, PublicKey) {
        let key_pair = KeyPair::new(Secret::new(HkdfSha256::derive_x25519_sk_eph_bytes(SUITE_ID, seed)));
        let public_key = Self::sk_to_pk(&key_pair);
        (key_pair, public_key)
    }

    fn decap(
        recipient: &KeyPair,
        sender: Option<&PublicKey>,
        encapsulation: &PublicKey,
    ) -> Result<SharedSecret<Self>, HpkeError> {
        let own_key = &recipient.public_key;
        let context = if IS_REVERSED { [own_key, encapsulation] } else { [encapsulation, own_key] };
        let secret = recipient.derive_shared_secret(encapsulation, context);
        secret.filter(|_| sender.is_none()).ok_or(HpkeError::DecapError)
    }

    fn encap_with_rng(
        recipient: &PublicKey,
        sender: Option<(&KeyPair, &PublicKey)>,
        rng: &mut impl CryptoRng,
    ) -> Result<(SharedSecret<Self>, PublicKey), HpkeError> {
        let (ephemeral, encapsulation) = Self::gen_keypair_with_rng(rng);
        let secret = ephemeral.derive_shared_secret(recipient, [&encapsulation, recipient]);
        Ok((secret.filter(|_| sender.is_none()).ok_or(HpkeError::EncapError)?, encapsulation))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::{prop_assert_eq, proptest};
    use rand::SeedableRng as _;
    use rand::rngs::StdRng;

    use super::*;

    fn encapsulate_secret<K: Kem>(public_key: [u8; 32], seed: [u8; 32]) -> Option<[Vec<u8>; 2]> {
        let public_key = Deserializable::from_bytes(&public_key).unwrap();
        let (secret, encapsulation) = K::encap_with_rng(&public_key, None, &mut StdRng::from_seed(seed)).ok()?;
        Some([secret.0.to_vec(), encapsulation.to_bytes().to_vec()])
    }

    fn decapsulate_secret<K: Kem>(encapsulation: [u8; 32], seed: [u8; 32]) -> Option<Vec<u8>> {
        let encapsulation = Deserializable::from_bytes(&encapsulation).unwrap();
        Some(K::decap(&K::derive_keypair(&seed).0, None, &encapsulation).ok()?.0.to_vec())
    }

    proptest! {
        #[test]
        fn matches_the_reference_implementation(point: [u8; 32], seed: [u8; 32]) {
            let expected = encapsulate_secret::<ReferenceKem>(point, seed).unwrap();
            let ephemeral = X25519Kem::gen_keypair_with_rng(&mut StdRng::from_seed(seed)).0;
            let secret = ReversedKem::decap(&ephemeral, None, &Deserializable::from_bytes(&point).unwrap()).unwrap();
            prop_assert_eq!(&secret.0.to_vec(), &expected[0]);
            prop_assert_eq!(encapsulate_secret::<X25519Kem>(point, seed), Some(expected));
            let expected = decapsulate_secret::<ReferenceKem>(point, seed).unwrap();
            prop_assert_eq!(decapsulate_secret::<X25519Kem>(point, seed), Some(expected));
            let expected = curve25519_dalek::MontgomeryPoint(point).mul_clamped(seed).0;
            prop_assert_eq!(*x25519::compute_shared_point(&Secret::new(seed), &point).unwrap().as_bytes(), expected);
        }
    }

    #[test]
    fn rejects_low_order_points() {
        for point in curve25519_dalek::constants::EIGHT_TORSION.map(|point| point.to_montgomery().0) {
            assert_eq!(encapsulate_secret::<X25519Kem>(point, [1; 32]), None);
            assert_eq!(decapsulate_secret::<X25519Kem>(point, [1; 32]), None);
            assert!(x25519::compute_shared_point(&Secret::new([1; 32]), &point).is_none());
        }
    }
}
