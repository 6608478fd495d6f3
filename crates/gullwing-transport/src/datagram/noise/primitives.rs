//! Gives `snow` the libraries of the onion layers. Its own X25519 is slower, and recomputes the static public key in
//! each handshake.

use aws_lc_rs::constant_time::verify_slices_are_equal;
use gullwing_protocol::kem::KeyPair;
use hpke::Deserializable as _;
use rand::TryRng as _;
use rand::rngs::SysRng;
use ring::aead::{Aad, NONCE_LEN, Nonce};
use sha2::Digest as _;
use snow::Error;
use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::CryptoResolver;
use snow::types::{Cipher, Dh, Hash, Random};
use zeroize::Zeroizing;

use crate::onion::expand_key;

pub(super) const KEY_LENGTH: usize = 32;
pub(super) const TAG_LENGTH: usize = 16;

/// Resolves every choice to the suite `25519_AESGCM_SHA256`.
pub(super) struct Primitives {
    /// A key whose public half is already computed.
    pub static_key: Option<KeyPair>,
}

impl CryptoResolver for Primitives {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        Some(Box::new(SystemRandom))
    }

    fn resolve_dh(&self, _: &DHChoice) -> Option<Box<dyn Dh>> {
        Some(Box::new(X25519 { static_key: self.static_key.clone(), key: None, public_key: [0; KEY_LENGTH] }))
    }

    fn resolve_hash(&self, _: &HashChoice) -> Option<Box<dyn Hash>> {
        Some(Box::<Sha256>::default())
    }

    fn resolve_cipher(&self, _: &CipherChoice) -> Option<Box<dyn Cipher>> {
        Some(Box::<AesGcm>::default())
    }
}

/// The state of `rand::rng` would reveal past ephemeral keys to whoever seizes a relay.
struct SystemRandom;

impl Random for SystemRandom {
    fn try_fill_bytes(&mut self, output: &mut [u8]) -> Result<(), Error> {
        SysRng.try_fill_bytes(output).map_err(|_| Error::Rng)
    }
}

struct X25519 {
    static_key: Option<KeyPair>,
    key: Option<KeyPair>,
    public_key: [u8; KEY_LENGTH],
}

impl Dh for X25519 {
    fn name(&self) -> &'static str {
        "25519"
    }

    fn pub_len(&self) -> usize {
        KEY_LENGTH
    }

    fn priv_len(&self) -> usize {
        KEY_LENGTH
    }

    fn set(&mut self, secret: &[u8]) {
        let is_equal = |key: &KeyPair| verify_slices_are_equal(key.as_secret_bytes(), secret).is_ok();
        let key = self.static_key.take().filter(is_equal);
        let key = key.unwrap_or_else(|| KeyPair::from_bytes(secret).expect("snow checks the length of a key"));
        self.public_key = self.key.insert(key).public_key();
    }

    fn generate(&mut self, rng: &mut dyn Random) -> Result<(), Error> {
        let mut secret = Zeroizing::new([0; KEY_LENGTH]);
        rng.try_fill_bytes(secret.as_mut()).map(|()| self.set(secret.as_ref()))
    }

    fn pubkey(&self) -> &[u8] {
        &self.public_key
    }

    fn privkey(&self) -> &[u8] {
        self.key.as_ref().map_or(&[], |key| key.as_secret_bytes())
    }

    /// `snow` passes both buffers with the length of its longest key type.
    fn dh(&self, peer_key: &[u8], output: &mut [u8]) -> Result<(), Error> {
        let (key, peer_key) = self.key.as_ref().zip(peer_key.first_chunk()).ok_or(Error::Dh)?;
        key.compute_shared_point(peer_key, |point| output[..KEY_LENGTH].copy_from_slice(point)).ok_or(Error::Dh)
    }
}

#[derive(Default)]
struct Sha256(sha2::Sha256);

impl Hash for Sha256 {
    fn name(&self) -> &'static str {
        "SHA256"
    }

    fn block_len(&self) -> usize {
        64
    }

    fn hash_len(&self) -> usize {
        32
    }

    fn reset(&mut self) {
        self.0.reset();
    }

    fn input(&mut self, data: &[u8]) {
        self.0.update(data);
    }

    fn result(&mut self, output: &mut [u8]) {
        output[..self.hash_len()].copy_from_slice(&self.0.finalize_reset());
    }
}

#[derive(Default)]
struct AesGcm(Zeroizing<[u8; KEY_LENGTH]>);

fn encode_nonce(counter: u64) -> Nonce {
    let mut nonce = [0; NONCE_LEN];
    nonce[NONCE_LEN - size_of::<u64>()..].copy_from_slice(&counter.to_be_bytes());
    Nonce::assume_unique_for_key(nonce)
}

impl Cipher for AesGcm {
    fn name(&self) -> &'static str {
        "AESGCM"
    }

    fn set(&mut self, key: &[u8; KEY_LENGTH]) {
        *self.0 = *key;
    }

    fn encrypt(&self, counter: u64, associated_data: &[u8], plaintext: &[u8], output: &mut [u8]) -> usize {
        let (content, rest) = output.split_at_mut(plaintext.len());
        content.copy_from_slice(plaintext);
        let tag = expand_key(&self.0)
            .seal_in_place_separate_tag(encode_nonce(counter), Aad::from(associated_data), content)
            .expect("a flight is below AES-GCM's length limit");
        rest[..TAG_LENGTH].copy_from_slice(tag.as_ref());
        plaintext.len() + TAG_LENGTH
    }

    fn decrypt(
        &self,
        counter: u64,
        associated_data: &[u8],
        ciphertext: &[u8],
        output: &mut [u8],
    ) -> Result<usize, Error> {
        let (content, tag) = ciphertext.split_last_chunk::<TAG_LENGTH>().ok_or(Error::Decrypt)?;
        let output = output.get_mut(..content.len()).ok_or(Error::Decrypt)?;
        output.copy_from_slice(content);
        expand_key(&self.0)
            .open_in_place_separate_tag(encode_nonce(counter), Aad::from(associated_data), (*tag).into(), output, 0..)
            .map_err(|_| Error::Decrypt)?;
        Ok(content.len())
    }
}

#[cfg(test)]
mod tests {
    use snow::Builder;

    use super::*;
    use crate::datagram::noise::{CLIENT_PROTOCOL_NAME, read_flight, write_flight};

    /// The values are from the test vectors of Cacophony, an independent implementation of Noise.
    #[test]
    fn responds_as_in_the_published_test_vector() {
        let [prologue, static_key, ephemeral_key, first_flight, payload, expected_flight] = [
            "4a6f686e2047616c74",
            "4a3acbfdb163dec651dfa3194dece676d437029c62a408b4c5ea9114246e4893",
            "bbdb4cdbd309f1a1f2e1456967fe288cadd6f712d65dc7b7793d5e63da6b375b",
            "ca35def5ae56cec33dc2036731ab14896bc4c75dbb07a61f879f8e3afa4c7944\
             75ab4d66d222457dd414bc5f296bc7b4078cc7d72af5192628b68bca7d28844b",
            "4d757272617920526f746862617264",
            "95ebc60d2b1fa672c1f46a8aa265ef51bfe38e7ccb39ec5be34069f144808843\
             03c7d89310502baa8299520ba451624c3c0492e2698f8d457c32400b91fd8a",
        ]
        .map(|text| hex::decode(text).unwrap());
        let primitives = Box::new(Primitives { static_key: KeyPair::from_bytes(&static_key).ok() });
        let mut state = Builder::with_resolver(CLIENT_PROTOCOL_NAME.parse().unwrap(), primitives)
            .fixed_ephemeral_key_for_testing_only(&ephemeral_key)
            .prologue(&prologue)
            .and_then(|builder| builder.local_private_key(&static_key)?.build_responder())
            .unwrap();
        read_flight(&mut state, &first_flight).unwrap();
        assert_eq!(write_flight(&mut state, &payload), Some(expected_flight));
    }
}
