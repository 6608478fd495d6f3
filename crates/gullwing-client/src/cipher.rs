//! Encryption of the local store and of backups under a passphrase.

use argon2::{Algorithm, Argon2, Params, Version};
use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use aws_lc_rs::hmac;
use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::hash::{compute_hash, encode_value};
use zeroize::Zeroizing;

use crate::store::StoreError;

/// The second recommended Argon2id option of RFC 9106, section 4, which a phone can run.
const MEMORY_KIB: u32 = 64 * 1024;
const PASS_COUNT: u32 = 3;
const LANE_COUNT: u32 = 4;

/// Plaintexts are padded to a multiple of this many bytes, which hides the length of names and short messages.
const PADDING_LENGTH: usize = 256;

/// The values that are stored in the clear, from which a passphrase yields a [`Cipher`].
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct KeyHeader {
    salt: [u8; 16],
    /// Distinguishes an incorrect passphrase from corrupt data.
    verifier: [u8; 32],
}

/// Authenticated encryption and keyed hashing under keys derived from a passphrase.
pub(crate) struct Cipher {
    encryption_key: LessSafeKey,
    tag_key: hmac::Key,
}

impl Cipher {
    /// Derives keys under a new salt.
    pub(crate) fn create(passphrase: &str) -> Result<(Self, KeyHeader), StoreError> {
        if passphrase.is_empty() {
            return Err(StoreError::EmptyPassphrase);
        }
        Self::derive_keys(passphrase, rand::random())
    }

    /// Derives the keys for which [`Cipher::create`] returned `header`.
    pub(crate) fn unlock(passphrase: &str, header: &KeyHeader) -> Result<Self, StoreError> {
        let (cipher, derived_header) = Self::derive_keys(passphrase, header.salt)?;
        if derived_header.verifier == header.verifier { Ok(cipher) } else { Err(StoreError::IncorrectPassphrase) }
    }

    fn derive_keys(passphrase: &str, salt: [u8; 16]) -> Result<(Self, KeyHeader), StoreError> {
        let parameters = Params::new(MEMORY_KIB, PASS_COUNT, LANE_COUNT, None).expect("the constants are in range");
        let mut master_key = Zeroizing::new([0; 32]);
        Argon2::new(Algorithm::Argon2id, Version::V0x13, parameters)
            .hash_password_into(passphrase.as_bytes(), &salt, master_key.as_mut())
            .map_err(|error| StoreError::Backend(format!("Argon2id: {error}").into()))?;
        let derive_key = |label| Zeroizing::new(compute_hash(label, &*master_key));
        let encryption_key = UnboundKey::new(&AES_256_GCM_SIV, derive_key("gullwing/v1/store-encryption").as_ref())
            .expect("an AES-256 key has 32 bytes");
        let cipher = Self {
            encryption_key: LessSafeKey::new(encryption_key),
            tag_key: hmac::Key::new(hmac::HMAC_SHA256, derive_key("gullwing/v1/store-tag").as_ref()),
        };
        Ok((cipher, KeyHeader { salt, verifier: *derive_key("gullwing/v1/store-verifier") }))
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
        let mut buffer = Zeroizing::new(ciphertext.to_vec());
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
