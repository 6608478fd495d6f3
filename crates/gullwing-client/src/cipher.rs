//! Encryption of the local store and of backups under a passphrase.

use argon2::{Algorithm, Argon2, Params, Version};
use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use aws_lc_rs::hmac;
use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::hash::{compute_hash, encode_value};
use itertools::Itertools as _;
use rayon_core::{ThreadBuilder, ThreadPoolBuilder};
use unicode_normalization::UnicodeNormalization as _;
use zeroize::Zeroizing;

use gullwing_runtime::store::{StoreError, Value};

/// The second recommended Argon2id option of RFC 9106, section 4, which a phone can run.
const MEMORY_KIB: u32 = 64 * 1024;
const PASS_COUNT: u32 = 3;
const LANE_COUNT: u32 = 4;

/// Plaintexts are padded to a multiple of this many bytes, which hides the length of names and short messages.
const PADDING_LENGTH: usize = 256;

/// The secret from which the keys of a store or backup are derived.
#[derive(Clone)]
pub struct StoreKey(Zeroizing<[u8; 32]>);

impl StoreKey {
    /// Returns the key that [`StoreKey::as_bytes`] exported.
    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(Zeroizing::new(bytes))
    }

    /// Returns the secret, for a platform keystore.
    pub fn as_bytes(&self) -> &[u8; 32] {
        &self.0
    }

    fn from_passphrase(passphrase: &str, salt: &[u8; 16]) -> Result<Self, StoreError> {
        let parameters = Params::new(MEMORY_KIB, PASS_COUNT, LANE_COUNT, None).expect("the constants are in range");
        let mut key = Self::from_bytes([0; 32]);
        let argon2 = Argon2::new(Algorithm::Argon2id, Version::V0x13, parameters);
        let compute_key = || argon2.hash_password_into(passphrase.as_bytes(), salt, key.0.as_mut());
        // The lanes run in parallel. The threads of rayon's global pool would outlive this call.
        ThreadPoolBuilder::new()
            .num_threads(LANE_COUNT as usize)
            .build_scoped(ThreadBuilder::run, |pool| pool.install(compute_key))
            .map_err(|error| StoreError::Backend(format!("the threads for Argon2id: {error}").into()))?
            .map_err(|error| StoreError::Backend(format!("Argon2id: {error}").into()))?;
        Ok(key)
    }

    fn derive_key(&self, label: &'static str) -> Zeroizing<[u8; 32]> {
        Zeroizing::new(compute_hash(label, self.as_bytes()))
    }

    fn compute_verifier(&self) -> [u8; 32] {
        *self.derive_key("gullwing/v1/store-verifier")
    }
}

impl std::fmt::Debug for StoreKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("StoreKey(<redacted>)")
    }
}

/// The values that are stored in the clear, from which a passphrase yields a [`Cipher`].
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct KeyHeader {
    salt: [u8; 16],
    /// Distinguishes an incorrect passphrase from corrupt data.
    verifier: [u8; 32],
}

/// A store's key under a later passphrase than the one from which it was derived.
#[derive(BorshSerialize, BorshDeserialize)]
struct WrappedKey {
    verifier: [u8; 32],
    ciphertext: Vec<u8>,
}

/// The [`KeyHeader`] of a store's current passphrase, followed by a [`WrappedKey`] if it is not the first.
pub(crate) struct KeyRecord(KeyHeader, Option<WrappedKey>);

impl KeyRecord {
    /// Returns the encoding of a record with which `passphrase` unlocks `key`.
    pub(crate) fn wrap_key(key: &StoreKey, passphrase: &str) -> Result<Vec<u8>, StoreError> {
        let (cipher, header) = Cipher::create(passphrase)?;
        let wrapped_key =
            WrappedKey { verifier: key.compute_verifier(), ciphertext: cipher.seal_value(&[], key.as_bytes()) };
        Ok(encode_value(&(header, wrapped_key)))
    }

    pub(crate) fn decode(mut bytes: &[u8]) -> std::io::Result<Self> {
        let header = KeyHeader::deserialize(&mut bytes)?;
        Ok(Self(header, (!bytes.is_empty()).then(|| borsh::from_slice(bytes)).transpose()?))
    }

    pub(crate) fn unlock(&self, passphrase: &str) -> Result<Cipher, StoreError> {
        let cipher = Cipher::unlock(passphrase, &self.0)?;
        let Some(wrapped_key) = &self.1 else { return Ok(cipher) };
        Ok(Cipher::new(StoreKey::from_bytes(cipher.open_value(&[], &wrapped_key.ciphertext)?)))
    }

    pub(crate) fn verify_key(&self, key: StoreKey) -> Result<Cipher, StoreError> {
        let verifier = self.1.as_ref().map_or(self.0.verifier, |wrapped_key| wrapped_key.verifier);
        if key.compute_verifier() == verifier { Ok(Cipher::new(key)) } else { Err(StoreError::IncorrectPassphrase) }
    }
}

/// Authenticated encryption and keyed hashing under a [`StoreKey`].
pub(crate) struct Cipher {
    key: StoreKey,
    encryption_key: LessSafeKey,
    tag_key: hmac::Key,
}

impl Cipher {
    /// Derives keys from the NFC form of `passphrase`, under a new salt.
    pub(crate) fn create(passphrase: &str) -> Result<(Self, KeyHeader), StoreError> {
        if passphrase.is_empty() {
            return Err(StoreError::EmptyPassphrase);
        }
        let salt = rand::random();
        let key = StoreKey::from_passphrase(&Zeroizing::new(passphrase.nfc().collect::<String>()), &salt)?;
        let header = KeyHeader { salt, verifier: key.compute_verifier() };
        Ok((Self::new(key), header))
    }

    /// Derives the keys for which [`Cipher::create`] returned `header`. Version 1 hashed a passphrase as it was typed,
    /// so each form is tried.
    pub(crate) fn unlock(passphrase: &str, header: &KeyHeader) -> Result<Self, StoreError> {
        let forms = [passphrase.nfc().collect(), passphrase.nfd().collect(), passphrase.to_owned()].map(Zeroizing::new);
        for form in forms.iter().map(|form| form.as_str()).unique() {
            let key = StoreKey::from_passphrase(form, &header.salt)?;
            if key.compute_verifier() == header.verifier {
                return Ok(Self::new(key));
            }
        }
        Err(StoreError::IncorrectPassphrase)
    }

    fn new(key: StoreKey) -> Self {
        let encryption_key = UnboundKey::new(&AES_256_GCM_SIV, key.derive_key("gullwing/v1/store-encryption").as_ref())
            .expect("an AES-256 key has 32 bytes");
        let tag_key = hmac::Key::new(hmac::HMAC_SHA256, key.derive_key("gullwing/v1/store-tag").as_ref());
        Self { key, encryption_key: LessSafeKey::new(encryption_key), tag_key }
    }

    pub(crate) fn key(&self) -> &StoreKey {
        &self.key
    }

    /// Returns a keyed hash by which `value` can be looked up without being revealed.
    pub(crate) fn compute_tag(&self, value: &impl BorshSerialize) -> [u8; 16] {
        *hmac::sign(&self.tag_key, &encode_value(value)).as_ref().first_chunk().expect("HMAC-SHA-256 has 32 bytes")
    }

    /// Returns `nonce | AES-256-GCM-SIV(borsh(value) | zero padding)`, bound to `associated_data`.
    pub(crate) fn seal_value(&self, associated_data: &[u8], value: &impl BorshSerialize) -> Vec<u8> {
        let nonce: [u8; NONCE_LEN] = rand::random();
        let mut buffer = encode_value(value);
        buffer.resize(buffer.len().next_multiple_of(PADDING_LENGTH), 0);
        self.encryption_key
            .seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::from(associated_data), &mut buffer)
            .expect("a value in memory is below the length limit of AES-GCM-SIV");
        [&nonce, buffer.as_slice()].concat()
    }

    /// Reverses [`Cipher::seal_value`].
    pub(crate) fn open_value<T: BorshDeserialize>(
        &self,
        associated_data: &[u8],
        sealed: &[u8],
    ) -> Result<T, StoreError> {
        let build_error = || StoreError::Corrupt("a ciphertext failed authentication".into());
        let (nonce, ciphertext) = sealed.split_first_chunk().ok_or_else(build_error)?;
        let mut buffer = Value::from(ciphertext.to_vec());
        let mut plaintext: &[u8] = self
            .encryption_key
            .open_in_place(Nonce::assume_unique_for_key(*nonce), Aad::from(associated_data), &mut buffer)
            .map_err(|_| build_error())?;
        T::deserialize(&mut plaintext).map_err(|error| StoreError::Corrupt(error.to_string()))
    }
}

/// Runs `operation`, which derives keys from `passphrase`, where its blocking delays no async task.
pub(crate) async fn run_key_derivation<T: Send + 'static>(
    passphrase: &str,
    operation: impl FnOnce(&str) -> Result<T, StoreError> + Send + 'static,
) -> Result<T, StoreError> {
    let passphrase = Zeroizing::new(passphrase.to_owned());
    tokio::task::spawn_blocking(move || operation(&passphrase))
        .await
        .map_err(|error| StoreError::Backend(error.into()))?
}
