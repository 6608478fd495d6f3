//! Fragments and the manifest that authenticates them.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::coding::Coding;
use crate::define_bytes_type;
use crate::hash::{compute_hash, compute_truncated_hash};
use crate::mailbox::MailboxAddress;
use crate::parameters::Parameters;
use crate::placement::compute_placement_group;
use crate::registry::{GuardHalf, PlacementGroup};
use crate::seal_tag::SealTag;
use crate::signature::Signature;
use crate::time::Epoch;
use crate::token::{SpendableToken, Token, TokenVerifier};
use crate::verification::{Prepared, VerifyError, check_condition, define_verified_type};

define_bytes_type!(
    /// The hash of a receipt's preimage and key.
    redacted ReceiptHash, 32
);
define_bytes_type!(
    /// The hash of one fragment's data. Its 112 bits of collision resistance match the tokens' RSA modulus.
    redacted FragmentHash, 28
);

define_bytes_type!(
    /// The hash of a public manifest. Unlike a token id, it differs between envelopes that reuse one token.
    redacted EnvelopeId, 32
);

impl From<&PublicManifest> for EnvelopeId {
    fn from(manifest: &PublicManifest) -> Self {
        Self(compute_hash("gullwing/v1/envelope-id", manifest))
    }
}

/// The part of a manifest that an audit publishes.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PublicManifest {
    /// The token that pays for the envelope.
    pub token: Token,
    /// The epoch of the mailbox address.
    pub epoch: Epoch,
    /// The placement group of the mailbox address.
    pub group: PlacementGroup,
    /// One hash per fragment index.
    pub receipt_hashes: Vec<ReceiptHash>,
    /// The hash of the [`PrivateManifest`].
    pub private_hash: [u8; 32],
    /// The signature of the other fields by the token's one-time key.
    pub signature: Signature,
}

/// The part of a manifest that only storage relays and the recipient see.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PrivateManifest {
    /// The destination mailbox.
    pub address: MailboxAddress,
    /// One hash per fragment index.
    pub fragment_hashes: Vec<FragmentHash>,
    /// Identifies the message to a recipient that has already received it.
    pub seal_tag: SealTag,
}

/// The description of an envelope that each of its fragments carries.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    /// The part that outlives the fragment, in a relay's claim.
    pub public: PublicManifest,
    /// The part that is erased with the fragment.
    pub private: PrivateManifest,
}

/// One of the n Reed-Solomon shards of an envelope.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Fragment {
    /// The envelope's manifest.
    pub manifest: Manifest,
    /// The shard's index, below n.
    pub index: u8,
    /// The shard.
    pub data: Vec<u8>,
}

define_verified_type!(
    /// A fragment that the holder of its token's one-time key made. The token itself is unchecked.
    VerifiedFragment, Fragment
);
define_verified_type!(
    /// A [`VerifiedFragment`] with a valid token and the placement group of its address.
    VerifiedPut, Fragment
);

impl From<VerifiedPut> for VerifiedFragment {
    fn from(put: VerifiedPut) -> Self {
        Self(put.0)
    }
}

impl PublicManifest {
    fn build_statement(&self) -> (&'static str, impl BorshSerialize) {
        ("gullwing/v1/manifest", (&self.token, self.epoch, self.group, &self.receipt_hashes, self.private_hash))
    }

    pub(crate) fn prepare_signature(&self, coding: Coding) -> Result<Prepared<()>, VerifyError> {
        check_condition(self.receipt_hashes.len() == usize::from(coding.fragment_count), VerifyError::Shape)?;
        Ok(Prepared::new(
            (),
            self.token.one_time_key,
            self.build_statement(),
            self.signature,
            VerifyError::ManifestSignature,
        ))
    }
}

impl FragmentHash {
    /// Returns the receive half of an envelope whose first shard has this hash.
    pub(crate) fn get_receive_half(self) -> GuardHalf {
        GuardHalf(self.0[0] & 1 == 1)
    }
}

impl PrivateManifest {
    /// Returns the half of the receive guards that carries this envelope. It is random unless the sender has chosen it.
    pub fn get_receive_half(&self) -> GuardHalf {
        self.fragment_hashes.first().map_or(GuardHalf(false), |hash| hash.get_receive_half())
    }

    /// Returns the value of [`PublicManifest::private_hash`].
    pub fn compute_hash(&self) -> [u8; 32] {
        compute_hash("gullwing/v1/private-manifest", self)
    }
}

/// Returns the entry of [`PrivateManifest::fragment_hashes`] for `shard`.
pub fn compute_fragment_hash(shard: &[u8]) -> FragmentHash {
    FragmentHash(compute_truncated_hash("gullwing/v1/fragment", shard))
}

/// Spends `token` on a manifest.
pub fn sign_manifest(
    token: &SpendableToken,
    epoch: Epoch,
    group: PlacementGroup,
    receipt_hashes: Vec<ReceiptHash>,
    private: PrivateManifest,
) -> Manifest {
    let (private_hash, signature) = (private.compute_hash(), Signature([0; 64]));
    let mut public =
        PublicManifest { token: token.token().clone(), epoch, group, receipt_hashes, private_hash, signature };
    public.signature = token.sign_statement(public.build_statement());
    Manifest { public, private }
}

fn verify_hashes(fragment: &Fragment, coding: Coding) -> Result<(), VerifyError> {
    let Fragment { manifest: Manifest { public, private }, index, data } = fragment;
    let has_valid_shape = *index < coding.fragment_count
        && private.fragment_hashes.len() == usize::from(coding.fragment_count)
        && data.len() == coding.shard_length();
    check_condition(has_valid_shape, VerifyError::Shape)?;
    check_condition(private.compute_hash() == public.private_hash, VerifyError::PrivateHash)?;
    let expected_hash = private.fragment_hashes[usize::from(*index)];
    check_condition(compute_fragment_hash(data) == expected_hash, VerifyError::FragmentHash)
}

fn prepare_content(fragment: &Fragment, coding: Coding) -> Result<Prepared<()>, VerifyError> {
    verify_hashes(fragment, coding)?;
    fragment.manifest.public.prepare_signature(coding)
}

impl VerifiedFragment {
    /// Like [`verify_fragment`], but does not verify the signature again if `fragment` has this public manifest.
    pub fn verify_sibling(&self, fragment: Fragment, coding: Coding) -> Result<Self, VerifyError> {
        if fragment.manifest.public == self.manifest.public {
            verify_hashes(&fragment, coding).map(|()| Self(fragment))
        } else {
            verify_fragment(fragment, coding)
        }
    }
}

/// The batchable form of [`verify_fragment`].
pub fn prepare_fragment(fragment: Fragment, coding: Coding) -> Result<Prepared<VerifiedFragment>, VerifyError> {
    Ok(prepare_content(&fragment, coding)?.with_value(VerifiedFragment(fragment)))
}

/// Verifies a fragment's shape, its hashes and its manifest's signature.
pub fn verify_fragment(fragment: Fragment, coding: Coding) -> Result<VerifiedFragment, VerifyError> {
    prepare_fragment(fragment, coding)?.finish()
}

/// The batchable form of [`verify_put`].
pub fn prepare_put(
    fragment: Fragment,
    verifier: &TokenVerifier,
    parameters: &Parameters,
) -> Result<Prepared<VerifiedPut>, VerifyError> {
    let prepared = prepare_content(&fragment, parameters.coding)?;
    let Manifest { public, private } = &fragment.manifest;
    let expected_group = compute_placement_group(public.epoch, &private.address, parameters.group_count);
    check_condition(public.group == expected_group, VerifyError::PlacementGroup)?;
    verifier.verify_token(&public.token, public.epoch, parameters)?;
    Ok(prepared.with_value(VerifiedPut(fragment)))
}

/// Performs every check of a put that depends on neither the time nor the relay's candidacy.
pub fn verify_put(
    fragment: Fragment,
    verifier: &TokenVerifier,
    parameters: &Parameters,
) -> Result<VerifiedPut, VerifyError> {
    prepare_put(fragment, verifier, parameters)?.finish()
}
