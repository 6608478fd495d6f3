//! The recovery code, and the keys that derive from it.

use std::fmt;
use std::str::FromStr;

use bip39::{Language, Mnemonic};
use borsh::{BorshDeserialize, BorshSerialize};
use rand::CryptoRng;
use unicode_normalization::UnicodeNormalization as _;
use unicode_normalization::char::is_combining_mark;
use zeroize::Zeroizing;

use super::certificate::{CERTIFICATE_LABEL, CertificateBody, CertificateForm, Origin, compute_identity_id};
use super::{Certificate, Credentials, DeviceSecret, IdentityId, Revocation, RevocationId};
use crate::blinding::{BlindedSigningKey, BlindingFactor, derive_root_key, read_root_key};
use crate::hash::{compute_hash, compute_truncated_hash};
use crate::network_id::NetworkId;
use crate::secret::Secret;

const WORD_COUNT: usize = 12;
/// BIP 39 has only 4 check bits, and a miscopied code that passed them would recover an identity that nobody knows.
const EXTRA_CHECK_BIT_COUNT: u32 = 12;

/// Text that is not a recovery code. No variant repeats a word.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum RecoveryCodeError {
    /// Words are missing or extra.
    #[error("the recovery code has {word_count} words, expected {WORD_COUNT}")]
    WordCount {
        /// The number of words in the text.
        word_count: usize,
    },
    /// A word is not on the word list.
    #[error("word {word_number} of the recovery code is misspelled")]
    UnknownWord {
        /// The word's position, from 1.
        word_number: usize,
    },
    /// All words are on the list, but do not form a code.
    #[error("the recovery code's checksum does not match: a word is wrong or out of order")]
    Checksum,
}

/// The 12 words that recover a user's identities. No device or backup stores them.
#[derive(Debug, Clone)]
pub struct RecoveryCode(Secret<16>);

impl RecoveryCode {
    /// Generates a new code.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        let mut candidates = std::iter::repeat_with(|| Self(Secret::generate(rng)));
        candidates.find(Self::has_valid_check_bits).expect("the iterator is infinite")
    }

    fn has_valid_check_bits(&self) -> bool {
        let hash = u16::from_be_bytes(compute_truncated_hash("gullwing/v4/recovery-check", &self.0));
        hash.leading_zeros() >= EXTRA_CHECK_BIT_COUNT
    }

    /// Returns the words in lower case, separated by spaces.
    pub fn encode(&self) -> Zeroizing<String> {
        Zeroizing::new(Mnemonic::from_entropy(self.0.as_bytes()).expect("BIP 39 encodes 16 bytes").to_string())
    }

    fn derive_master_secret(&self) -> Secret {
        self.0.derive_secret("gullwing/v4/recovery-master")
    }

    /// Returns the seed with `index`. A recovery takes an index that no lost device had, so that its thief cannot
    /// recognize later identities.
    pub fn derive_seed(&self, index: u8) -> IdentitySeed {
        let master_key = derive_root_key(&self.derive_master_secret());
        IdentitySeed { master_key, index, secret: self.derive_seed_secret(index) }
    }

    fn derive_seed_secret(&self, index: u8) -> Secret {
        Secret::new(compute_hash("gullwing/v4/identity-seed", &(&self.0, index)))
    }

    /// Returns generation 1 of the default identity, which the code alone determines.
    pub fn derive_default_credentials(&self) -> Credentials {
        self.derive_seed(0).build_credentials(&self.0.derive_secret("gullwing/v4/default-device"))
    }

    /// Returns generation 1 of the identity that succeeds `predecessor`, which is not the default one. Each backup with
    /// `predecessor` yields the same.
    ///
    /// # Panics
    ///
    /// Unless `predecessor` is of generation 0.
    pub fn derive_successor(&self, predecessor: &Credentials) -> Credentials {
        let device_seed = compute_hash("gullwing/v4/successor-device", &(&self.0, predecessor.certificate()));
        self.derive_seed(0).build_credentials(&Secret::new(device_seed)).with_predecessor(predecessor)
    }

    /// Returns the recovery key of the default identity.
    pub fn derive_default_recovery_key(&self) -> RecoveryKey {
        self.find_recovery_key(self.derive_default_credentials().certificate()).expect("seed 0 created the identity")
    }

    /// Returns the recovery key of the identity of `certificate`, if one of this code's seeds created it.
    pub fn find_recovery_key(&self, certificate: &Certificate) -> Option<RecoveryKey> {
        let (public_key, origin) = certificate.get_recovery_parameters()?;
        let master_secret = self.derive_master_secret();
        let derive_key =
            |index| derive_recovery_factor(&self.derive_seed_secret(index), &origin).blind_private_key(&master_secret);
        let key = (0..=u8::MAX).map(derive_key).find(|key| key.public_key() == public_key)?;
        Some(RecoveryKey { key, origin })
    }
}

impl FromStr for RecoveryCode {
    type Err = RecoveryCodeError;

    /// Ignores case, accents, soft hyphens and all but letters, so that a numbered or wrapped list is accepted.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let characters = text.nfkd().flat_map(char::to_lowercase);
        let mut text = Zeroizing::new(String::with_capacity(text.len()));
        text.extend(characters.filter(|&character| character != '\u{ad}' && !is_combining_mark(character)));
        let words =
            Vec::from_iter(text.split(|character: char| !character.is_alphabetic()).filter(|word| !word.is_empty()));
        if words.len() != WORD_COUNT {
            return Err(RecoveryCodeError::WordCount { word_count: words.len() });
        }
        let mnemonic = match Mnemonic::parse_in_normalized(Language::English, &Zeroizing::new(words.join(" "))) {
            Ok(mnemonic) => mnemonic,
            Err(bip39::Error::UnknownWord(index)) => {
                return Err(RecoveryCodeError::UnknownWord { word_number: index + 1 });
            }
            Err(_) => return Err(RecoveryCodeError::Checksum),
        };
        let entropy = Zeroizing::new(mnemonic.to_entropy_array().0);
        let code = Self(Secret::new(*entropy.first_chunk().expect("12 words encode 16 bytes")));
        code.has_valid_check_bits().then_some(code).ok_or(RecoveryCodeError::Checksum)
    }
}

fn derive_recovery_factor(seed_secret: &Secret, origin: &Origin) -> BlindingFactor {
    BlindingFactor::new("gullwing/v4/recovery-factor", &(seed_secret, origin))
}

/// Lets a device create identities that its user's [`RecoveryCode`] recovers. It can sign for none of them.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct IdentitySeed {
    #[borsh(deserialize_with = "read_root_key")]
    master_key: [u8; 32],
    index: u8,
    secret: Secret,
}

impl IdentitySeed {
    /// Returns the argument of [`RecoveryCode::derive_seed`].
    pub fn index(&self) -> u8 {
        self.index
    }

    /// Returns whether this derives from `code`.
    pub fn is_derived_from(&self, code: &RecoveryCode) -> bool {
        code.derive_seed(self.index).master_key == self.master_key
    }

    /// Returns generation 1 of a new identity, which shares no key with any other.
    pub fn generate_credentials(&self, rng: &mut impl CryptoRng) -> Credentials {
        self.build_credentials(&Secret::generate(rng))
    }

    fn build_credentials(&self, device_seed: &Secret) -> Credentials {
        let secret = DeviceSecret::from_seed(device_seed);
        let device_key = secret.public_key();
        let factor = derive_recovery_factor(&self.secret, &Origin::from_first_key(&device_key));
        let form = CertificateForm::First { recovery_key: factor.blind_public_key(self.master_key), device_key };
        Credentials { secret, certificate: Certificate(form), endorsement: None }
    }
}

impl fmt::Debug for IdentitySeed {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "IdentitySeed(index={}, <redacted>)", self.index)
    }
}

/// The private key that certifies and revokes the generations of one identity. It has no encoding, so it is never stored.
#[derive(Debug, Clone)]
pub struct RecoveryKey {
    key: BlindedSigningKey,
    origin: Origin,
}

impl RecoveryKey {
    /// Returns the identity.
    pub fn identity_id(&self) -> IdentityId {
        compute_identity_id(&self.key.public_key(), &self.origin)
    }

    /// Returns the entry that the log has once `generation` is revoked.
    pub fn compute_revocation_id(&self, generation: u16) -> RevocationId {
        RevocationId::compute(&self.key.public_key(), generation, 0)
    }

    /// Revokes `generation`.
    pub fn sign_revocation(&self, network_id: &NetworkId, generation: u16) -> Revocation {
        Revocation::sign(&self.key, network_id, generation)
    }

    /// Certifies a new device key for the generation after `revoked_generation`. Returns `None` if that is 0, which has
    /// another identity, or the last one.
    pub fn issue_successor(&self, revoked_generation: u16, rng: &mut impl CryptoRng) -> Option<Credentials> {
        let generation = revoked_generation.checked_add(1).filter(|generation| *generation > 1)?;
        let secret = DeviceSecret::from_seed(&Secret::generate(rng));
        let (recovery_key, device_key) = (self.key.public_key(), secret.public_key());
        let body = CertificateBody { recovery_key, origin: self.origin, generation, device_index: 0, device_key };
        let form = CertificateForm::Recovered(body, self.key.sign_statement((CERTIFICATE_LABEL, body)));
        Some(Credentials { secret, certificate: Certificate(form), endorsement: None })
    }
}
