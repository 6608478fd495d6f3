//! The form in which a holder normally serves its fragment: without the manifest (`journal/compact-fragments.md`).
//!
//! A recipient can compute the whole manifest from the envelope, except for the *credentials*: the token and the
//! signature. Those are coded like the envelope, so any k compact fragments determine the manifest.

use borsh::{BorshDeserialize, BorshSerialize};

use std::collections::BTreeMap;

use crate::coding::{Coding, complete_shards, compute_shard};
use crate::define_bytes_type;
use crate::fragment::{Fragment, Manifest, PublicManifest, VerifiedFragment};
use crate::hash::{compute_hash, encode_value};
use crate::message::{read_body, write_body};
use crate::signature::Signature;
use crate::token::{Token, TokenId};

define_bytes_type!(
    /// The start of a [`TokenId`]. It orders the pages of a mailbox, and groups compact fragments by envelope.
    redacted TokenPrefix, 16
);

impl TokenPrefix {
    /// The start of the first page.
    pub const MIN: Self = Self([0; _]);

    /// Returns the lowest token id with this prefix.
    pub fn to_lower_bound(self) -> TokenId {
        TokenId(std::array::from_fn(|index| self.0.get(index).copied().unwrap_or(0)))
    }
}

impl From<TokenId> for TokenPrefix {
    fn from(id: TokenId) -> Self {
        Self(std::array::from_fn(|index| id.0[index]))
    }
}

impl Coding {
    /// Returns the length of [`CompactFragment::data`].
    pub fn compact_data_length(self) -> usize {
        self.shard_length() + (size_of::<Token>() + size_of::<Signature>()).div_ceil(self.required_count.into())
    }
}

/// A fragment without its manifest. Nothing in it can be verified until the manifest is known.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CompactFragment {
    /// The envelope.
    pub token_prefix: TokenPrefix,
    /// The index of both shards.
    pub index: u8,
    /// The shard of the envelope, then that of the credentials.
    #[borsh(serialize_with = "write_body", deserialize_with = "read_body")]
    pub data: Vec<u8>,
}

fn compute_credential_shard(manifest: &PublicManifest, index: u8, coding: Coding) -> Option<Vec<u8>> {
    compute_shard(coding, encode_value(&(&manifest.token, manifest.signature)), index).ok()
}

impl CompactFragment {
    /// Returns the compact form of `fragment`. If its index is not below n, the result has no valid shape.
    pub fn new(fragment: &Fragment, coding: Coding) -> Self {
        let Fragment { manifest: Manifest { public, .. }, index, data } = fragment;
        let credential_shard = compute_credential_shard(public, *index, coding).unwrap_or_default();
        Self {
            token_prefix: public.token.compute_id().into(),
            index: *index,
            data: [&data[..], &credential_shard].concat(),
        }
    }

    /// Returns whether the index and the length are those of a fragment of `coding`.
    pub fn has_valid_shape(&self, coding: Coding) -> bool {
        self.index < coding.fragment_count && self.data.len() == coding.compact_data_length()
    }

    /// Returns the unverified fragment with `manifest` whose compact form this is, if there is one.
    pub fn attach_manifest(mut self, manifest: &Manifest, coding: Coding) -> Option<Fragment> {
        let expected_shard = compute_credential_shard(&manifest.public, self.index, coding)?;
        let is_match = self.data.get(coding.shard_length()..) == Some(&expected_shard)
            && self.token_prefix == manifest.public.token.compute_id().into();
        self.data.truncate(coding.shard_length());
        is_match.then(|| Fragment { manifest: manifest.clone(), index: self.index, data: self.data })
    }
}

define_bytes_type!(
    /// The recipient's challenge for a [`PossessionProof`].
    redacted ProofNonce, 8
);

/// Shows a recipient that has rebuilt the envelope that a further holder has its shard and the credentials, in a tenth of the bytes.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PossessionProof {
    /// The envelope.
    pub token_prefix: TokenPrefix,
    /// The index of the shard.
    pub index: u8,
    /// A relay has one guess per envelope, and could gain one receipt.
    digest: [u8; 5],
}

impl PossessionProof {
    /// Returns the proof of `fragment` for `nonce`.
    pub fn new(fragment: &Fragment, nonce: ProofNonce) -> Self {
        let PublicManifest { token, signature, .. } = &fragment.manifest.public;
        let content = (nonce, fragment.index, &fragment.data, token, signature);
        let (hash, token_prefix) = (compute_hash("gullwing/v1/possession-proof", &content), token.compute_id().into());
        Self { token_prefix, index: fragment.index, digest: std::array::from_fn(|index| hash[index]) }
    }

    /// Returns the unverified fragment whose proof for `nonce` this is, if the k indexes of `siblings` determine one.
    pub fn rebuild_fragment(
        &self,
        nonce: ProofNonce,
        siblings: &[VerifiedFragment],
        coding: Coding,
    ) -> Option<Fragment> {
        let known_shards: BTreeMap<_, _> =
            siblings.iter().map(|sibling| (sibling.index, sibling.data.clone())).collect();
        let data = complete_shards(coding, known_shards).ok()?.into_iter().nth(self.index.into())?;
        let fragment = Fragment { manifest: siblings.first()?.manifest.clone(), index: self.index, data };
        (Self::new(&fragment, nonce) == *self).then_some(fragment)
    }
}

/// How a relay serves fragments.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum FragmentForm {
    /// As `ServedFragment::Compact`.
    Compact,
    /// As `ServedFragment::Full`.
    Full,
    /// As `ServedFragment::Proof`, in one `Response::ProofPage`.
    Proof(ProofNonce),
}
