//! The revocation log of the simulated network. It has none until a test or a payment certifies one.

use std::collections::{BTreeMap, BTreeSet};

use gullwing_protocol::directory::{DirectoryView, RelayIndex};
use gullwing_protocol::identity::RevocationId;
use gullwing_protocol::request::{Refusal, Request, Response};
use gullwing_protocol::revocation_log::{LogCertificate, LogReplica, LogSuffix, RevocationLog};
use gullwing_protocol::time::{Epoch, Timestamp};
use gullwing_protocol::token::TokenId;
use gullwing_transport::cell::MAX_SUFFIX_ENTRY_COUNT;

use crate::network::{TestNetwork, certify_successor};
use crate::nodes::Nodes;

/// How a relay serves the log.
#[derive(Clone)]
pub enum LogFault {
    /// It serves this copy.
    Stale(Box<LogReplica>),
    /// It omits the newest entry of each suffix.
    ForgedSuffix,
    /// It replaces the first entry of each segment.
    ForgedSegment,
    /// It does not answer a request for a suffix or a segment.
    Silent,
    /// It answers a lookup with the proof of another id.
    WrongProof,
    /// It does not submit payments.
    DroppedPayment,
}

#[derive(Default)]
pub struct TestLog {
    pub replica: LogReplica,
    /// Tokens beyond the first that an entry costs.
    pub surcharge: u32,
    pub upgrade_epoch: Option<Epoch>,
    /// Whether payments have no effect.
    pub is_ledger_stopped: bool,
    pub faults: BTreeMap<RelayIndex, LogFault>,
    /// The entry for which each token has paid.
    pub payments: BTreeMap<TokenId, RevocationId>,
    /// The relays that have seen each id.
    pub observers: BTreeMap<RevocationId, BTreeSet<RelayIndex>>,
    /// The `entry_count` of each request for a segment.
    pub segment_lengths: Vec<u32>,
}

impl TestLog {
    pub fn get_replica(&self, relay: RelayIndex) -> &LogReplica {
        match self.faults.get(&relay) {
            Some(LogFault::Stale(replica)) => replica,
            _ => &self.replica,
        }
    }

    pub fn build_suffix(&self, guard: RelayIndex) -> Option<Box<LogSuffix>> {
        let mut suffix = self.get_replica(guard).build_suffix(MAX_SUFFIX_ENTRY_COUNT)?;
        if matches!(self.faults.get(&guard), Some(LogFault::ForgedSuffix)) {
            suffix.segment.entries.pop();
        }
        Some(Box::new(suffix))
    }

    /// Adopts the certificate of `directory`, which has this log's entries.
    pub fn renew_certificate(&mut self, directory: &DirectoryView) {
        if let Some(certificate) = LogCertificate::from_directory(directory) {
            let segment = self.replica.build_suffix(0).expect("a version has a log only if the replica has").segment;
            self.replica.apply_segment(&segment, certificate);
        }
    }
}

impl Nodes {
    /// Certifies the next directory version at `time`, whose log has exactly `entries`.
    pub fn replace_log(&mut self, entries: &[RevocationId], time: Timestamp) {
        let summary =
            RevocationLog::from_entries(entries).build_summary(1 + self.log.surcharge, self.log.upgrade_epoch);
        self.directory = certify_successor(&self.directory, time, |directory| directory.revocations = Some(summary));
        self.log.replica = LogReplica::new(entries, LogCertificate::from_directory(&self.directory));
    }

    fn append_to_log(&mut self, ids: &[RevocationId], time: Timestamp) {
        self.replace_log(&[self.log.replica.log().entries(), ids].concat(), time);
    }

    /// Answers a lookup or a payment. Unless the ledger is stopped, a payment or an overdue head causes a new version.
    pub fn handle_revocation_request(&mut self, relay: RelayIndex, request: Request, time: Timestamp) -> Response {
        let (fault, parameters) = (self.log.faults.get(&relay).cloned(), self.directory.parameters().clone());
        let id = match &request {
            Request::LookUpRevocation(id) => *id,
            Request::PayRevocation(payment) => payment.revocation.compute_id(),
            other => panic!("expected a request about a revocation, got {other:?}"),
        };
        self.log.observers.entry(id).or_default().insert(relay);
        if let Request::PayRevocation(payment) = request {
            if let Err(refusal) = payment.verify(&self.directory, parameters.calendar.get_epoch(time)) {
                return Response::Refused(refusal);
            } else if !self.log.is_ledger_stopped && !matches!(fault, Some(LogFault::DroppedPayment)) {
                self.log.payments.entry(payment.token.compute_id()).or_insert(id);
            }
        }
        let paid_count = self.log.payments.values().filter(|other| **other == id).count() as u32;
        let is_paid = paid_count > self.log.surcharge && !self.log.replica.log().contains(&id);
        let is_due = time >= self.directory.timestamp() + parameters.directory_interval();
        if !self.log.is_ledger_stopped && (is_paid || is_due || self.log.replica.certificate().is_none()) {
            self.append_to_log(is_paid.then_some(id).as_slice(), time);
        }
        let id = if matches!(fault, Some(LogFault::WrongProof)) { RevocationId(id.0.map(|byte| !byte)) } else { id };
        let proof = self.log.get_replica(relay).build_proof(&id);
        proof.map_or(Response::Refused(Refusal::CatchingUp), |proof| Response::RevocationProof(Box::new(proof)))
    }
}

impl TestNetwork {
    /// Certifies the next directory version, whose log has `ids` appended.
    pub fn certify_revocations(&self, ids: &[RevocationId]) {
        self.lock().nodes.append_to_log(ids, self.get_time());
    }
}
