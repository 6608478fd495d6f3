//! The certificates and votes that a validator keeps for a peer that restarts.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use commonware_actor::Feedback;
use commonware_codec::{DecodeExt as _, Encode as _};
use commonware_consensus::simplex::types::{self, Activity, Attributable as _, Subject};
use commonware_consensus::{Reporter, Viewable as _};
use commonware_cryptography::certificate::Scheme as _;
use commonware_cryptography::sha256::Digest;
use commonware_parallel::Sequential;
use commonware_utils::Participant;
use parking_lot::Mutex;

use crate::gate::Ballot;
use crate::progress::SharedProgress;
use crate::scheme::GatedScheme;

/// The most recent votes that are kept of each validator, about ten views' worth.
const MAX_VOTE_COUNT: usize = 32;

type Certificate = types::Certificate<GatedScheme, Digest>;
type Vote = types::Vote<GatedScheme, Digest>;

/// What one validator can prove to another. Every item is signed, so a faulty sender can only omit some.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Evidence {
    /// The highest finalization, and the highest certificate of any kind.
    certificates: [Option<Bytes>; 2],
    /// The recipient's most recent votes.
    votes: Vec<Bytes>,
}

pub(super) fn verify_certificate(bytes: &Bytes, scheme: &GatedScheme) -> Option<Certificate> {
    Certificate::decode(bytes.clone())
        .ok()
        .filter(|certificate| certificate.verify(&mut rand::rng(), scheme, &Sequential))
}

fn verify_own_vote(bytes: &Bytes, scheme: &GatedScheme) -> Option<Ballot> {
    let vote = Vote::decode(bytes.clone()).ok()?;
    let (subject, attestation) = match &vote {
        Vote::Notarize(vote) => (Subject::Notarize { proposal: &vote.proposal }, &vote.attestation),
        Vote::Nullify(vote) => (Subject::Nullify { round: vote.round }, &vote.attestation),
        Vote::Finalize(vote) => (Subject::Finalize { proposal: &vote.proposal }, &vote.attestation),
    };
    let is_valid = attestation.signer == scheme.get_own_index()
        && scheme.verify_attestation::<_, Digest>(&mut rand::rng(), subject, attestation, &Sequential);
    is_valid.then(|| subject.into())
}

impl Evidence {
    pub(super) fn verify_certificates(&self, scheme: &GatedScheme) -> Vec<Certificate> {
        self.certificates.iter().flatten().filter_map(|bytes| verify_certificate(bytes, scheme)).collect()
    }

    pub(super) fn verify_own_votes(&self, scheme: &GatedScheme) -> Vec<Ballot> {
        self.votes.iter().take(MAX_VOTE_COUNT).filter_map(|bytes| verify_own_vote(bytes, scheme)).collect()
    }
}

#[derive(Default)]
struct Records {
    finalization: Option<Certificate>,
    highest_certificate: Option<Certificate>,
    /// By validator index, newest first.
    votes: BTreeMap<usize, VecDeque<Vote>>,
}

/// Records the activity that Simplex reports.
#[derive(Clone)]
pub(crate) struct EvidenceRecorder {
    records: Arc<Mutex<Records>>,
    progress: SharedProgress,
}

fn retain_highest_certificate(slot: &mut Option<Certificate>, certificate: &Certificate) {
    if slot.as_ref().is_none_or(|known| known.view() < certificate.view()) {
        *slot = Some(certificate.clone());
    }
}

impl EvidenceRecorder {
    pub(crate) fn new(progress: SharedProgress) -> Self {
        Self { records: Arc::default(), progress }
    }

    pub(super) fn get_evidence(&self, validator_index: usize) -> Evidence {
        let records = self.records.lock();
        Evidence {
            certificates: [&records.finalization, &records.highest_certificate]
                .map(|slot| Some(slot.as_ref()?.encode())),
            votes: records.votes.get(&validator_index).into_iter().flatten().map(Vote::encode).collect(),
        }
    }

    pub(crate) fn get_finalization(&self) -> Option<Certificate> {
        self.records.lock().finalization.clone()
    }

    fn record_vote(&self, signer: Participant, vote: Vote) {
        let mut records = self.records.lock();
        let votes = records.votes.entry(signer.into()).or_default();
        votes.push_front(vote);
        votes.truncate(MAX_VOTE_COUNT);
    }

    pub(crate) fn record_certificate(&self, certificate: &Certificate) {
        let mut records = self.records.lock();
        retain_highest_certificate(&mut records.highest_certificate, certificate);
        if matches!(certificate, Certificate::Finalization(_)) {
            retain_highest_certificate(&mut records.finalization, certificate);
            let view = certificate.view().get();
            self.progress.update(|progress| progress.finalized_view = progress.finalized_view.max(view));
        }
    }
}

impl Reporter for EvidenceRecorder {
    type Activity = Activity<GatedScheme, Digest>;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        match activity {
            Activity::Notarize(vote) => self.record_vote(vote.signer(), Vote::Notarize(vote)),
            Activity::Nullify(vote) => self.record_vote(vote.signer(), Vote::Nullify(vote)),
            Activity::Finalize(vote) => self.record_vote(vote.signer(), Vote::Finalize(vote)),
            Activity::Notarization(certificate) => self.record_certificate(&Certificate::Notarization(certificate)),
            Activity::Nullification(certificate) => self.record_certificate(&Certificate::Nullification(certificate)),
            Activity::Finalization(certificate) => self.record_certificate(&Certificate::Finalization(certificate)),
            Activity::Certification(_) => {}
            Activity::ConflictingNotarize(_) | Activity::ConflictingFinalize(_) | Activity::NullifyFinalize(_) => {
                tracing::warn!(view = activity.view().get(), "a validator sent conflicting votes");
                self.progress.update(|progress| progress.equivocation_count += 1);
            }
        }
        Feedback::Ok
    }
}
