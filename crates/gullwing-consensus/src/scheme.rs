//! The threshold signature scheme of the votes, behind the voting gate.
//!
//! The gate applies where a vote is signed, not where it is sent, because Simplex also counts its own vote in the
//! certificates that it assembles and publishes.

use std::sync::Arc;

use commonware_consensus::simplex::scheme::bls12381_threshold::standard;
use commonware_consensus::simplex::types::Subject;
use commonware_cryptography::Digest;
use commonware_cryptography::bls12381::primitives::variant::MinSig;
use commonware_cryptography::certificate::{
    self, AssemblyError, Attestation, Membership, Scheme, Verification, Verifier,
};
use commonware_cryptography::ed25519::PublicKey;
use commonware_parallel::Strategy;
use commonware_utils::iter::NonEmpty;
use commonware_utils::ordered::Set;
use commonware_utils::{Participant, non_empty};
use rand::CryptoRng;

use crate::gate::VotingGate;
use crate::key_share::KeyShare;

type ThresholdScheme = standard::Scheme<PublicKey, MinSig>;

#[derive(Debug, Clone)]
pub(crate) struct GatedScheme {
    inner: ThresholdScheme,
    gate: Arc<VotingGate>,
}

impl GatedScheme {
    pub(crate) fn new(namespace: &[u8], key_share: &KeyShare, gate: Arc<VotingGate>) -> Self {
        let KeyShare { output, share, .. } = key_share;
        let inner =
            ThresholdScheme::signer(namespace, output.players().clone(), output.public().clone(), share.clone());
        Self { inner: inner.expect("a key share matches its polynomial"), gate }
    }

    pub(crate) fn get_own_index(&self) -> Participant {
        self.inner.share().expect("the scheme is built from a key share").index
    }
}

fn convert_attestation<A: Scheme, B: Scheme<Signature = A::Signature>>(attestation: Attestation<A>) -> Attestation<B> {
    Attestation { signer: attestation.signer, signature: attestation.signature }
}

impl Verifier for GatedScheme {
    type Subject<'a, D: Digest> = Subject<'a, D>;
    type Faults = <ThresholdScheme as Verifier>::Faults;
    type PublicKey = PublicKey;
    type Certificate = <ThresholdScheme as Verifier>::Certificate;

    fn verify_certificate<R: CryptoRng, D: Digest>(
        &self,
        rng: &mut R,
        subject: Self::Subject<'_, D>,
        certificate: &Self::Certificate,
        strategy: &impl Strategy,
    ) -> bool {
        self.inner.verify_certificate::<R, D>(rng, subject, certificate, strategy)
    }

    fn is_batchable() -> bool {
        ThresholdScheme::is_batchable()
    }

    fn max_certificate_size(participant_count: u32) -> usize {
        ThresholdScheme::max_certificate_size(participant_count)
    }

    fn certificate_codec_config(&self) {}

    fn certificate_codec_config_unbounded() {}
}

impl Scheme for GatedScheme {
    type Signature = <ThresholdScheme as Scheme>::Signature;

    fn me(&self) -> Option<Membership> {
        self.inner.me()
    }

    fn participants(&self) -> &Set<PublicKey> {
        self.inner.participants()
    }

    fn sign<D: Digest>(&self, subject: Self::Subject<'_, D>) -> Option<Attestation<Self>> {
        self.gate.authorize_vote(&subject.into()).then(|| self.inner.sign::<D>(subject))?.map(convert_attestation)
    }

    fn verify_attestation<R: CryptoRng, D: Digest>(
        &self,
        rng: &mut R,
        subject: Self::Subject<'_, D>,
        attestation: &Attestation<Self>,
        strategy: &impl Strategy,
    ) -> bool {
        self.inner.verify_attestation::<R, D>(rng, subject, &convert_attestation(attestation.clone()), strategy)
    }

    fn optimistic_assemble<'a, R: CryptoRng, D: Digest, I, J>(
        &self,
        rng: &mut R,
        subject: Self::Subject<'_, D>,
        pending: I,
        verified: J,
        strategy: &impl Strategy,
    ) -> Result<Self::Certificate, Verification<Self>>
    where
        I: IntoIterator<Item = Attestation<Self>, IntoIter: ExactSizeIterator + Send>,
        J: IntoIterator<Item = &'a Attestation<Self>, IntoIter: Send>,
    {
        certificate::optimistic_assemble::<Self, _, D, _, _>(self, rng, subject, pending, verified, strategy)
    }

    fn assemble<I: Iterator<Item = Attestation<Self>> + Send>(
        &self,
        attestations: NonEmpty<I>,
        strategy: &impl Strategy,
    ) -> Result<Self::Certificate, AssemblyError> {
        self.inner.assemble(non_empty![@attestations.into_iter().map(convert_attestation)], strategy)
    }

    fn is_attributable() -> bool {
        ThresholdScheme::is_attributable()
    }
}
