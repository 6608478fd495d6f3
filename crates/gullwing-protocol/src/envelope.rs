//! Sealing a message part into n fragments, and opening it from any k.

mod legacy;
mod plaintext;

use std::collections::BTreeMap;

use borsh::BorshDeserialize as _;
use rand::CryptoRng;

pub use self::plaintext::has_room_for_route;
use self::plaintext::{MAX_HEADER_LENGTH, decode_plaintext, encode_plaintext};
use crate::coding::{Coding, CodingError, ENVELOPE_OVERHEAD, complete_shards, validate_coding};
use crate::compact::CompactFragment;
use crate::encryption::{SEAL_OVERHEAD, open_ciphertext, seal_plaintext};
use crate::fragment::{
    Fragment, Manifest, PrivateManifest, PublicManifest, VerifiedFragment, compute_fragment_hash, sign_manifest,
};
use crate::hash::compute_hash;
use crate::identity::{Certificate, Credentials, Endorsement, IdentityId, RouteProof, SignedRoute};
use crate::key_chain::{AdvertisedKey, KeyChain};
use crate::mailbox::{EpochKey, MailboxAddress, MailboxKeys, MailboxSecret};
use crate::message::MessagePart;
use crate::network_id::NetworkId;
use crate::receipt::{ReceiptSigner, derive_receipt_hashes};
use crate::registry::{GuardHalf, PlacementGroup};
use crate::secret::Secret;
use crate::signature::Signature;
use crate::time::Epoch;
use crate::token::{SpendableToken, Token};
use crate::verification::check_condition;

const _: () = assert!(ENVELOPE_OVERHEAD == SEAL_OVERHEAD + MAX_HEADER_LENGTH);

/// The content and destination of an envelope.
#[derive(Debug, Clone, Copy)]
pub struct SealInput<'a> {
    /// The network.
    pub network_id: &'a NetworkId,
    /// The network's k and n.
    pub coding: Coding,
    /// The epoch of the recipient's address.
    pub epoch: Epoch,
    /// The placement group of that address.
    pub group: PlacementGroup,
    /// The identity that writes.
    pub sender: &'a Credentials,
    /// The route that `sender` has signed for this recipient. Every envelope states its revision.
    pub sender_route: &'a SignedRoute,
    /// Whether the envelope carries all of `sender_route`, if [`has_room_for_route`].
    pub is_route_included: bool,
    /// The short-lived key of the mailbox in `sender_route`.
    pub advertised_key: Option<AdvertisedKey>,
    /// The identity that the sender means to write to.
    pub recipient_id: IdentityId,
    /// The proof of that identity's route to `recipient`.
    pub route_proof: Option<RouteProof>,
    /// The destination mailbox.
    pub recipient: &'a MailboxKeys,
    /// The newest key that `recipient` advertised. Its link's key is used unless this is valid in `epoch`.
    pub recipient_key: Option<AdvertisedKey>,
    /// The payload.
    pub part: &'a MessagePart,
}

/// An envelope that cannot be sealed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum SealError {
    /// The coding is unsupported.
    #[error(transparent)]
    Coding(#[from] CodingError),
    /// The part was not made by [`crate::message::split_message`] for this coding.
    #[error("the message part's index, count or length is out of range")]
    InvalidPart,
    /// `sender_route` was signed with other credentials than `sender`.
    #[error("sender_route has another certificate or endorsement than sender")]
    ForeignRoute,
    /// `recipient_key` is a low-order point.
    #[error("recipient_key is a low-order point")]
    InvalidKey,
}

/// An envelope that cannot be opened. Each error but `Incomplete` is the same for every subset of fragments.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum OpenError {
    /// More fragments are needed.
    #[error("fragment_count={fragment_count}, expected {required_count}")]
    Incomplete {
        /// The number of distinct indexes supplied.
        fragment_count: usize,
        /// k.
        required_count: u8,
    },
    /// The manifest's fragment hashes are not those of one codeword.
    #[error("the fragments are not a Reed-Solomon codeword")]
    Inconsistent,
    /// No key of the mailbox opens the envelope.
    #[error("the envelope does not decrypt")]
    Undecryptable,
    /// The plaintext does not decode, or a field is out of range.
    #[error("the envelope's plaintext is malformed")]
    Malformed,
    /// The sender does not hold a key that the envelope names.
    #[error("the sender's MAC or route is invalid")]
    SenderForged,
    /// The manifest would deny the relays their receipts.
    #[error("the manifest's receipt hashes do not match the envelope")]
    ReceiptHashes,
}

/// What the sender of an envelope has authenticated.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct EnvelopeContent {
    /// The sender.
    pub certificate: Certificate,
    /// The endorsement of the sender's identity. From generation 2 on, a nearly full envelope omits it.
    pub endorsement: Option<Endorsement>,
    /// The revision of the sender's route.
    pub route_revision: u32,
    /// That route, if the envelope carries it.
    pub route: Option<SignedRoute>,
    /// The identity that the sender meant to write to. Anyone can sign a route to any mailbox, so this need not be an
    /// identity of the recipient.
    pub recipient_id: IdentityId,
    /// The unverified proof of that identity's route to the receiving mailbox. Formats 1 to 4 have none.
    pub route_proof: Option<RouteProof>,
    /// The mailboxes from which the sender of an envelope of format 1 to 3 has moved, the latest first.
    pub former_senders: Vec<MailboxKeys>,
    /// The key for replies, which belongs to the mailbox of the route with `route_revision`.
    pub advertised_key: Option<AdvertisedKey>,
    /// The payload.
    pub part: MessagePart,
}

/// An envelope that has decrypted. It dereferences to its content.
#[derive(Debug, Clone)]
pub struct OpenedEnvelope {
    /// The content.
    pub content: EnvelopeContent,
    /// The signer of this envelope's receipts.
    pub receipt_signer: ReceiptSigner,
}

impl std::ops::Deref for OpenedEnvelope {
    type Target = EnvelopeContent;

    fn deref(&self) -> &EnvelopeContent {
        &self.content
    }
}

/// Returns the HPKE `info`. It binds the token, so that a ciphertext copied under another token does not open.
fn compute_info(token: &Token, epoch: Epoch, address: &MailboxAddress) -> [u8; 32] {
    compute_hash("gullwing/v1/envelope", &(token.compute_id(), epoch, address))
}

/// Returns the n fragments of a new envelope, in index order. `token` must not be used for another call.
pub fn seal_envelope(
    input: &SealInput<'_>,
    token: &SpendableToken,
    rng: &mut impl CryptoRng,
) -> Result<Vec<Fragment>, SealError> {
    seal_envelope_for_half(input, None, token, rng)
}

/// Like [`seal_envelope`], with `receive_half` as the envelope's [`PrivateManifest::get_receive_half`] if it is present.
/// That takes two encryptions on average.
pub fn seal_envelope_for_half(
    input: &SealInput<'_>,
    receive_half: Option<GuardHalf>,
    token: &SpendableToken,
    rng: &mut impl CryptoRng,
) -> Result<Vec<Fragment>, SealError> {
    validate_coding(input.coding)?;
    check_condition(input.part.is_valid(input.coding.body_capacity()), SealError::InvalidPart)?;
    let signer = (input.sender_route.certificate(), input.sender_route.endorsement());
    check_condition(signer == (input.sender.certificate(), input.sender.endorsement()), SealError::ForeignRoute)?;
    build_fragments(input, receive_half, token, rng, |info| encode_plaintext(input, info))
}

/// Like [`seal_envelope`], with the plaintext that `encode` returns for the HPKE `info`, such as one of another format.
pub fn seal_encoded_envelope(
    input: &SealInput<'_>,
    token: &SpendableToken,
    rng: &mut impl CryptoRng,
    encode: impl FnOnce(&[u8; 32]) -> Option<Vec<u8>>,
) -> Result<Vec<Fragment>, SealError> {
    build_fragments(input, None, token, rng, encode)
}

fn build_fragments(
    input: &SealInput<'_>,
    receive_half: Option<GuardHalf>,
    token: &SpendableToken,
    rng: &mut impl CryptoRng,
    encode: impl FnOnce(&[u8; 32]) -> Option<Vec<u8>>,
) -> Result<Vec<Fragment>, SealError> {
    let SealInput { coding, epoch, recipient, .. } = *input;
    let address = recipient.derive_address(input.network_id, epoch);
    let info = compute_info(token.token(), epoch, &address);
    let advertised_key = input.recipient_key.filter(|advertised| advertised.is_valid_in(epoch));
    let key = advertised_key.map_or(*recipient.encryption_key(), |advertised| advertised.key);
    let plaintext = encode(&info).ok_or(SealError::InvalidPart)?;
    let (envelope, envelope_secret) = loop {
        let (envelope, secret) = seal_plaintext(&key, &info, &plaintext, rng).map_err(|_| SealError::InvalidKey)?;
        let first_shard = &envelope[..envelope.len().min(coding.shard_length())];
        if receive_half.is_none_or(|half| half == compute_fragment_hash(first_shard).get_receive_half()) {
            break (envelope, secret);
        }
    };

    let shards = complete_shards(coding, (0..).zip(envelope.chunks(coding.shard_length()).map(<[u8]>::to_vec)))?;
    let fragment_hashes = shards.iter().map(|shard| compute_fragment_hash(shard)).collect();
    let receipt_hashes = derive_receipt_hashes(&envelope_secret, recipient, coding);
    let seal_tag = input.part.seed.derive_tag_key().compute_tag(&token.token().compute_id(), recipient);
    let private = PrivateManifest { address, fragment_hashes, seal_tag };
    let manifest = sign_manifest(token, epoch, input.group, receipt_hashes, private);
    Ok((0..).zip(shards).map(|(index, data)| Fragment { manifest: manifest.clone(), index, data }).collect())
}

/// Opens the envelope of the first of `fragments`. Fragments with another manifest are ignored.
pub fn open_envelope(
    fragments: &[VerifiedFragment],
    coding: Coding,
    recipient: &MailboxSecret,
    key_chain: &KeyChain,
) -> Result<OpenedEnvelope, OpenError> {
    let (Manifest { public, private }, envelope) = rebuild_envelope(fragments, coding)?;
    let opened =
        decrypt_envelope(&envelope, &public.token, (public.epoch, private.address), coding, recipient, key_chain)?;
    check_condition(opened.receipt_signer.compute_hashes(coding) == public.receipt_hashes, OpenError::ReceiptHashes)?;
    Ok(opened)
}

/// Returns the private keys of `recipient` for an envelope of `epoch`, the most likely first.
fn list_decryption_keys(recipient: &MailboxSecret, key_chain: &KeyChain, epoch: Epoch) -> Vec<Secret> {
    let mut keys = key_chain.derive_candidate_keys(epoch);
    keys.insert(keys.len().min(1), recipient.derive_decryption_key());
    keys
}

/// An envelope that has decrypted, and the only manifest that it can have. Neither its token nor its signature is
/// verified.
#[derive(Debug)]
pub struct UnverifiedEnvelope {
    manifest: Manifest,
    content: OpenedEnvelope,
}

impl UnverifiedEnvelope {
    /// Returns the manifest that [`seal_envelope`] would have made.
    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// Returns the content, if `fragment` has this envelope's manifest.
    pub fn verify_content(self, fragment: &VerifiedFragment) -> Option<OpenedEnvelope> {
        (fragment.manifest == self.manifest).then_some(self.content)
    }
}

/// Decodes and decrypts the k lowest indexes of `fragments`, which were served for the address of `key` in `group`.
///
/// A failure may be the fault of any one holder, so it says nothing about the envelope.
pub fn open_compact_fragments(
    fragments: &[CompactFragment],
    coding: Coding,
    key: &EpochKey,
    group: PlacementGroup,
    recipient: &MailboxSecret,
    key_chain: &KeyChain,
) -> Option<UnverifiedEnvelope> {
    let known_shards: BTreeMap<u8, Vec<u8>> = fragments
        .iter()
        .filter(|fragment| fragment.has_valid_shape(coding))
        .map(|fragment| (fragment.index, fragment.data.clone()))
        .collect();
    // The code acts on each byte position separately, so one decoding yields the envelope and the credentials.
    let shards = complete_shards(coding, known_shards).ok()?;
    let (envelope_shards, credential_shards): (Vec<_>, Vec<_>) =
        shards.iter().map(|shard| shard.split_at(coding.shard_length())).unzip();
    let [envelope, credentials] =
        [&envelope_shards, &credential_shards].map(|shards| shards[..coding.required_count.into()].concat());
    let (token, signature) = <(Token, Signature)>::deserialize(&mut credentials.as_slice()).ok()?;
    // Under ZIP 215 one signature by a key of small order is valid for every manifest, so it would not show that the
    // holders have the manifest that is computed here.
    ed25519_dalek::VerifyingKey::from_bytes(&token.one_time_key).ok().filter(|key| !key.is_weak())?;
    let (epoch, address) = (key.epoch(), key.address());
    let content = decrypt_envelope(&envelope, &token, (epoch, address), coding, recipient, key_chain).ok()?;

    let fragment_hashes = envelope_shards.into_iter().map(compute_fragment_hash).collect();
    let seal_tag = content.part.seed.derive_tag_key().compute_tag(&token.compute_id(), recipient.keys());
    let private = PrivateManifest { address, fragment_hashes, seal_tag };
    let (receipt_hashes, private_hash) = (content.receipt_signer.compute_hashes(coding), private.compute_hash());
    let public = PublicManifest { token, epoch, group, receipt_hashes, private_hash, signature };
    Some(UnverifiedEnvelope { manifest: Manifest { public, private }, content })
}

fn decrypt_envelope(
    envelope: &[u8],
    token: &Token,
    (epoch, address): (Epoch, MailboxAddress),
    coding: Coding,
    recipient: &MailboxSecret,
    key_chain: &KeyChain,
) -> Result<OpenedEnvelope, OpenError> {
    let (info, keys) = (compute_info(token, epoch, &address), list_decryption_keys(recipient, key_chain, epoch));
    let (plaintext, envelope_secret) =
        recipient.cache.try_keys(&keys, |key| open_ciphertext(key, &info, envelope)).ok_or(OpenError::Undecryptable)?;
    // No field marks an earlier format, but its MAC verifies only under that format's rules.
    let content = decode_plaintext(&plaintext, &info, coding, recipient)
        .or_else(|error| legacy::decode_plaintext(&plaintext, &info, coding, recipient).ok_or(error))?;
    check_condition(
        content.advertised_key.is_none_or(|advertised| !advertised.key.is_low_order()),
        OpenError::Malformed,
    )?;
    Ok(OpenedEnvelope { content, receipt_signer: ReceiptSigner::new(envelope_secret, recipient, token.compute_id()) })
}

fn rebuild_envelope(fragments: &[VerifiedFragment], coding: Coding) -> Result<(&Manifest, Vec<u8>), OpenError> {
    let known_shards: BTreeMap<u8, Vec<u8>> = fragments
        .iter()
        .filter(|fragment| fragment.manifest == fragments[0].manifest)
        .map(|fragment| (fragment.index, fragment.data.clone()))
        .collect();
    let (fragment_count, required_count) = (known_shards.len(), coding.required_count);
    check_condition(fragment_count >= required_count.into(), OpenError::Incomplete { fragment_count, required_count })?;
    let shards = complete_shards(coding, known_shards).map_err(|_| OpenError::Inconsistent)?;
    // All n hashes are compared, so that a sender cannot make two subsets of fragments decode differently.
    let manifest = &fragments[0].manifest;
    let hashes = shards.iter().map(|shard| compute_fragment_hash(shard));
    check_condition(hashes.eq(manifest.private.fragment_hashes.iter().copied()), OpenError::Inconsistent)?;
    Ok((manifest, shards[..required_count.into()].concat()))
}
