//! The replacement of the group key, after more than f validators have lost their shares.
//!
//! The next committee meets twice while its validators are stopped. In the [`preparation`] it agrees on a state, applies a
//! restart block to it and generates a key, which commits nobody. The recovery quorum approves the result offline. In the
//! [`completion`] each validator durably abandons the old chain, and only then endorses the request and signs the first
//! handover with the new key. So f + 1 endorsements prove that the old chain has no quorum left.

mod completion;
mod preparation;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_consensus::KeyShare;
use gullwing_protocol::genesis::{GroupKey, NetworkId, ValidatorEntry};
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::key_recovery::{Recovery, RecoveryId, RecoveryKey, RecoveryRequest};
use gullwing_protocol::signature::{NodeId, Signature};
use gullwing_protocol::time::Timestamp;
use gullwing_runtime::files::{FileError, WithPath as _};
use zeroize::{Zeroize as _, Zeroizing};

pub use self::completion::complete_recovery;
pub use self::preparation::prepare_recovery;
use super::Node;
use super::term::Term;
use crate::application::MAX_CLOCK_LEAD;
use crate::shares::{SecretFiles, SecretStore as _};

const PENDING_FILE_NAME: &str = "recovery.key";
const PENDING_FILE_PREFIX: [u8; 21] = *b"gullwing-recovery-v1:";
const REQUEST_FILE_PREFIX: [u8; 29] = *b"gullwing-recovery-request-v1:";
const POLL_INTERVAL: Duration = Duration::from_secs(2);

/// Approvals of the recovery quorum, by their signers.
pub type Approvals = BTreeMap<RecoveryKey, Signature>;

/// What a member of the recovery quorum needs, besides the genesis, to verify and approve a request.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PreparedRecovery {
    /// The network.
    pub network_id: NetworkId,
    /// The recoveries that led to the key that is replaced.
    pub earlier_recoveries: Vec<Recovery>,
    /// What is approved.
    pub request: RecoveryRequest,
}

impl PreparedRecovery {
    /// Returns the id of the request.
    pub fn compute_id(&self) -> RecoveryId {
        self.request.compute_id(&self.network_id)
    }

    /// Returns the content of a request file.
    pub fn encode_file(&self) -> Vec<u8> {
        encode_value(&(REQUEST_FILE_PREFIX, self))
    }

    /// Parses the result of [`Self::encode_file`], without verifying it.
    pub fn decode_file(bytes: &[u8]) -> io::Result<Self> {
        let prepared = bytes.strip_prefix(&REQUEST_FILE_PREFIX).and_then(|content| borsh::from_slice(content).ok());
        prepared.ok_or_else(|| io::Error::other("expected the file that `validator prepare-recovery` has written"))
    }
}

/// A validator's result of the preparation. It is kept until the old or the new chain has certified a later block.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct PendingRecovery {
    prepared: PreparedRecovery,
    members: Vec<ValidatorEntry>,
    /// The former validators that had the kept state.
    endorsers: BTreeSet<NodeId>,
    /// The greatest restart number and height that this validator had applied. Release 0.4.0 stored that of any member.
    max_watermark: (u64, u64),
    /// The restart number of the new chain.
    restart_number: u64,
    /// The snapshot with the restart block and the new committee, but still the old key.
    state: Vec<u8>,
    key_share: Vec<u8>,
    /// The approvals that every member uses. Empty until this validator has abandoned the old chain for this request.
    approvals: Approvals,
    /// The validator signs nothing on a chain with a lower restart number. A repeated preparation keeps it.
    pub(super) min_restart_number: u64,
    updated_at: Timestamp,
}

impl Drop for PendingRecovery {
    fn drop(&mut self) {
        self.key_share.zeroize();
    }
}

impl PendingRecovery {
    pub(super) fn load_file(data_directory: &Path) -> Result<Option<Self>, FileError> {
        let path = &data_directory.join(PENDING_FILE_NAME);
        let decode_file = |bytes: Zeroizing<Vec<u8>>| {
            let pending = bytes.strip_prefix(&PENDING_FILE_PREFIX).and_then(|content| borsh::from_slice(content).ok());
            pending.ok_or_else(|| FileError::invalid(path, "the file is damaged or has a newer format"))
        };
        SecretFiles::new(data_directory).read_secret(PENDING_FILE_NAME).with_path(path)?.map(decode_file).transpose()
    }

    fn save_file(&self, data_directory: &Path) -> Result<(), FileError> {
        let content = Zeroizing::new(encode_value(&(PENDING_FILE_PREFIX, self)));
        SecretFiles::new(data_directory).write_secret(PENDING_FILE_NAME, Some(&content)).with_path(data_directory)
    }

    /// Returns the new group key and its committee, if this validator has abandoned the old chain for this request.
    pub(super) fn get_successor(&self) -> Option<(&GroupKey, &[ValidatorEntry])> {
        (!self.approvals.is_empty()).then_some((&self.prepared.request.group_key, &self.members))
    }

    pub(super) fn decode_key_share(&self) -> io::Result<KeyShare> {
        KeyShare::decode_file(&self.key_share)
    }
}

impl Node {
    /// Erases the pending recovery once the key of `term` has certified a later block. That is the new key, or the old one
    /// if fewer than f + 1 validators have abandoned its chain. Returns only if that lets this validator vote again.
    pub(super) async fn discard_obsolete_recovery(&self, term: &Term) -> Result<(), FileError> {
        if let Some(pending) = &term.pending_recovery {
            let min_time = pending.updated_at + 2 * MAX_CLOCK_LEAD;
            while !(self.fetch_membership().await.is_some_and(|certified| certified.timestamp > min_time)
                && *self.ledger.get_directory().group_key() == term.group_key)
            {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            let directory = &self.data_directory;
            SecretFiles::new(directory).write_secret(PENDING_FILE_NAME, None).with_path(directory)?;
            if term.is_abandoned() {
                tracing::warn!("the ledger has continued with its old key, so the recovery is withdrawn");
                return Ok(());
            }
        }
        std::future::pending().await
    }
}
