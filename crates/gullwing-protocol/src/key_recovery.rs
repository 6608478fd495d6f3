//! Which group key is valid: that of the genesis, until a *recovery* replaces it.
//!
//! A directory lists every recovery. Each one opens a directory of the replaced key, its *basis*, which shows the
//! recovery quorum and the committee of that time. So whoever has the genesis can verify the whole sequence.
//! `docs/ledger-recovery.md` has the procedure and the formats.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::certificate::{CertificateError, GroupKey};
use crate::define_bytes_type;
use crate::hash::compute_hash;
use crate::network_id::NetworkId;
use crate::parameters::Parameters;
use crate::revocation_log::LogCertificate;
use crate::signature::{NodeId, Signature, SigningKey, is_public_key, verify_signature};
use crate::time::Timestamp;

/// The most keys of a [`RecoveryQuorum`].
pub const MAX_RECOVERY_KEY_COUNT: usize = 16;
/// The longest [`RecoveryQuorum::delay_s`]: 30 days.
const MAX_DELAY_S: u32 = 30 * 24 * 60 * 60;
const APPROVAL_LABEL: &str = "gullwing/v4/recovery-approval";
const ENDORSEMENT_LABEL: &str = "gullwing/v4/recovery-endorsement";

define_bytes_type!(
    /// The Ed25519 key of a member of the recovery quorum.
    public RecoveryKey, 32
);
define_bytes_type!(
    /// The hash of a [`RecoveryRequest`] and its network.
    public RecoveryId, 32
);

/// The reason that a recovery or a recovery quorum is refused.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant and fields")]
pub enum RecoveryError {
    #[error("key_count={0} is out of range: expected 1 to {MAX_RECOVERY_KEY_COUNT} recovery keys")]
    KeyCount(usize),
    #[error("invalid recovery key {0}: it is not an Ed25519 public key, so compare it with its holder's")]
    InvalidKey(RecoveryKey),
    #[error("threshold={threshold} is out of range: expected more than half of the {key_count} keys, and at most all")]
    Threshold { threshold: u8, key_count: usize },
    #[error("a delay of {delay_s} s is out of range: expected {min_delay_s} to {MAX_DELAY_S} s")]
    Delay { delay_s: u32, min_delay_s: u64 },
    #[error("the validators have adopted no recovery quorum")]
    NoQuorum,
    #[error("the directory on which the recovery is based is invalid: {0}")]
    Basis(#[from] CertificateError),
    #[error("the recovery has {count} valid approvals of the recovery quorum, expected {required_count}")]
    Approvals { count: usize, required_count: usize },
    #[error("the recovery has {count} valid endorsements of former validators, expected {required_count}")]
    Endorsements { count: usize, required_count: usize },
    #[error("it lacks a recovery of the ledger that is already known, so its group key is no longer valid")]
    Superseded,
    #[error("the recovery is based on a recovery quorum or a committee that has been replaced")]
    OutdatedBasis,
    #[error("the ledger was running recently: a recovery is valid only after {remaining_s} more seconds without it")]
    TooEarly { remaining_s: u64 },
}

/// Returns the least [`RecoveryQuorum::delay_s`]. It exceeds the age of the directory that a running node has saved.
pub fn get_min_recovery_delay(parameters: &Parameters) -> Duration {
    (10 * parameters.directory_interval()).max(parameters.calendar.epoch_duration() / 12)
}

/// The offline keys that can approve a recovery.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct RecoveryQuorum {
    /// The members' keys.
    pub keys: BTreeSet<RecoveryKey>,
    /// The number of approvals. It is a majority, so two competing recoveries need a member that approves both.
    pub threshold: u8,
    /// For how long the directory must have been stale.
    pub delay_s: u32,
}

impl RecoveryQuorum {
    /// Checks every field.
    pub fn validate(&self, parameters: &Parameters) -> Result<(), RecoveryError> {
        let (key_count, min_delay_s) = (self.keys.len(), get_min_recovery_delay(parameters).as_secs());
        if !(1..=MAX_RECOVERY_KEY_COUNT).contains(&key_count) {
            Err(RecoveryError::KeyCount(key_count))
        } else if let Some(key) = self.keys.iter().find(|key| !is_public_key(&key.0)) {
            Err(RecoveryError::InvalidKey(*key))
        } else if !(key_count / 2 + 1..=key_count).contains(&self.threshold.into()) {
            Err(RecoveryError::Threshold { threshold: self.threshold, key_count })
        } else if !(min_delay_s..=MAX_DELAY_S.into()).contains(&self.delay_s.into()) {
            Err(RecoveryError::Delay { delay_s: self.delay_s, min_delay_s })
        } else {
            Ok(())
        }
    }

    /// Fails unless the delay after the ledger's activity at `active_at` has passed at `now`.
    pub fn check_delay(&self, active_at: Timestamp, now: Timestamp) -> Result<(), RecoveryError> {
        let delay = Duration::from_secs(self.delay_s.into());
        match delay.saturating_sub(now.saturating_duration_since(active_at)).as_millis().div_ceil(1000) as u64 {
            0 => Ok(()),
            remaining_s => Err(RecoveryError::TooEarly { remaining_s }),
        }
    }
}

/// What a directory states about recoveries.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecoverySettings {
    /// The current quorum.
    pub quorum: RecoveryQuorum,
    /// Every recovery so far, oldest first.
    pub recoveries: Vec<Recovery>,
}

/// Who can recover the ledger, according to one directory version.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct RecoverySigners {
    pub(crate) quorum: RecoveryQuorum,
    /// Empty while the committee is that of the genesis.
    pub(crate) validators: BTreeSet<NodeId>,
}

impl RecoverySigners {
    /// Returns the content hash of a directory with these signers and `entries_hash`.
    pub(crate) fn compute_content_hash(&self, entries_hash: &[u8; 32]) -> [u8; 32] {
        compute_hash("gullwing/v4/directory-signers", &(self, entries_hash))
    }
}

/// The timestamp and the signers of one directory version, which verify without the rest of it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecoveryBasis {
    pub(crate) certificate: LogCertificate,
    pub(crate) signers: RecoverySigners,
    pub(crate) entries_hash: [u8; 32],
}

impl RecoveryBasis {
    /// Returns the version's timestamp.
    pub fn timestamp(&self) -> Timestamp {
        self.certificate.head.timestamp
    }

    /// Returns the version's recovery quorum.
    pub fn quorum(&self) -> &RecoveryQuorum {
        &self.signers.quorum
    }

    pub(crate) fn verify(&self, network_id: &NetworkId, group_key: &GroupKey) -> Result<(), CertificateError> {
        self.certificate.verify_content(&self.signers.compute_content_hash(&self.entries_hash), network_id, group_key)
    }
}

/// What the recovery quorum approves and former validators endorse.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecoveryRequest {
    /// The newest directory version of the replaced key that the new validators found.
    pub basis: RecoveryBasis,
    /// The new key.
    pub group_key: GroupKey,
    /// The validators that have its shares.
    pub validators: BTreeSet<NodeId>,
    /// The height of the last block that is kept.
    pub height: u64,
    /// The hash of the state from which the ledger resumes.
    pub state_hash: [u8; 32],
}

impl RecoveryRequest {
    /// Returns the value that is signed.
    pub fn compute_id(&self, network_id: &NetworkId) -> RecoveryId {
        RecoveryId(compute_hash("gullwing/v4/recovery-request", &(network_id, self)))
    }
}

impl RecoveryId {
    /// Returns the approval of the member of the recovery quorum that has `key`.
    pub fn sign_approval(&self, key: &SigningKey) -> Signature {
        key.sign_value(APPROVAL_LABEL, self)
    }

    /// Returns whether `signature` is the result of [`Self::sign_approval`] with `key`.
    pub fn is_approved(&self, key: &RecoveryKey, signature: &Signature) -> bool {
        verify_signature(&key.0, APPROVAL_LABEL, self, signature).is_ok()
    }

    /// Returns the endorsement of the validator with `identity`, which must never vote with the replaced key again.
    pub fn sign_endorsement(&self, identity: &SigningKey) -> Signature {
        identity.sign_value(ENDORSEMENT_LABEL, self)
    }

    /// Returns whether `signature` is the result of [`Self::sign_endorsement`] for `validator`.
    pub fn is_endorsed(&self, validator: &NodeId, signature: &Signature) -> bool {
        verify_signature(&validator.0, ENDORSEMENT_LABEL, self, signature).is_ok()
    }
}

/// A replacement of the group key.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Recovery {
    /// What is signed.
    pub request: RecoveryRequest,
    /// Those of the basis's recovery quorum.
    pub approvals: BTreeMap<RecoveryKey, Signature>,
    /// Those of the basis's committee.
    pub endorsements: BTreeMap<NodeId, Signature>,
}
