//! The state with which a chain starts, certified by the committee of the chain before.
//!
//! Only a recovery changes the group key, and the directory proves that. So one honest holder can bring any other
//! validator up to date, however old it is.

use std::io;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use gullwing_protocol::certificate::Statement;
use gullwing_protocol::genesis::{GroupKey, GroupSignature, NetworkId};
use gullwing_protocol::hash::{compute_hash, encode_value};
use gullwing_runtime::files::{self, FileError, WithPath as _};

/// Outside `state/`, so that a key share always comes with a state of its term.
const FILE_NAME: &str = "handover";
const FILE_PREFIX: [u8; 21] = *b"gullwing-handover-v2:";
/// Version 1 has a header without `restart_number` and `is_restart`.
const VERSION_1_PREFIX: [u8; 21] = *b"gullwing-handover-v1:";

/// The position of a chain among those of one network. A restart supersedes every term of the lost history.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct ChainNumber {
    pub(crate) restart_number: u64,
    pub(crate) term: u64,
}

/// Identifies a state.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct HandoverHeader {
    pub(super) term: u64,
    pub(super) length: u64,
    pub(super) hash: [u8; 32],
    /// 0 before the first restart. Each restart adds one more than its height, so of two restarts of one chain, the
    /// one that keeps more blocks supersedes the other.
    pub(super) restart_number: u64,
    /// Whether the chain continues a term from an older state, and so starts with a restart block.
    pub(super) is_restart: bool,
}

impl HandoverHeader {
    pub(super) fn new(ChainNumber { restart_number, term }: ChainNumber, is_restart: bool, state: &[u8]) -> Self {
        Self {
            term,
            length: state.len() as u64,
            hash: compute_hash("gullwing/v1/handover", state),
            restart_number,
            is_restart,
        }
    }

    pub(super) fn get_chain_number(self) -> ChainNumber {
        ChainNumber { restart_number: self.restart_number, term: self.term }
    }

    pub(super) fn matches_state(self, state: &[u8]) -> bool {
        Self::new(self.get_chain_number(), self.is_restart, state) == self
    }

    /// Before the first restart, it is the id that version 1 used.
    pub(super) fn compute_chain_id(self) -> [u8; 32] {
        if self.restart_number == 0 && !self.is_restart {
            self.hash
        } else {
            compute_hash("gullwing/v2/handover", &self)
        }
    }

    pub(super) fn to_statement(self) -> Statement {
        Statement::Handover { term: self.term, length: self.length, hash: self.compute_chain_id() }
    }
}

#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct HandoverCertificate {
    pub(super) header: HandoverHeader,
    pub(super) signature: GroupSignature,
}

impl HandoverCertificate {
    pub(super) fn verify(&self, network_id: &NetworkId, group_key: &GroupKey) -> io::Result<()> {
        self.header.to_statement().verify(network_id, group_key, &self.signature).map_err(io::Error::other)
    }
}

#[derive(Clone)]
pub(super) struct Handover {
    pub(super) certificate: HandoverCertificate,
    /// A ledger snapshot.
    pub(super) state: Bytes,
}

impl Handover {
    /// Checks that `state` is the one that the verified `certificate` names.
    pub(super) fn new(certificate: HandoverCertificate, state: Bytes) -> io::Result<Self> {
        match certificate.header.matches_state(&state) {
            true => Ok(Self { certificate, state }),
            false => Err(io::Error::other("the handover state does not match its certificate")),
        }
    }

    /// `find_group_key` returns the key that must have certified its argument, which is the stored state.
    pub(super) fn load_file(
        data_directory: &Path,
        network_id: &NetworkId,
        find_group_key: impl FnOnce(&[u8]) -> io::Result<GroupKey>,
    ) -> Result<Option<Self>, FileError> {
        let path = data_directory.join(FILE_NAME);
        let decode_file = || {
            let bytes = std::fs::read(&path)?;
            let (certificate, state) = match bytes.split_first_chunk() {
                Some((&FILE_PREFIX, content)) => borsh::from_slice(content)?,
                Some((&VERSION_1_PREFIX, content)) => {
                    let (term, length, hash, signature, state) = borsh::from_slice(content)?;
                    let header = HandoverHeader { term, length, hash, restart_number: 0, is_restart: false };
                    (HandoverCertificate { header, signature }, state)
                }
                _ => return Err(io::Error::other("unsupported handover format")),
            };
            let handover = Self::new(certificate, state)?;
            certificate.verify(network_id, &find_group_key(&handover.state)?)?;
            Ok(handover)
        };
        path.try_exists().and_then(|exists| exists.then(decode_file).transpose()).with_path(&path)
    }

    pub(super) fn save_file(&self, data_directory: &Path) -> Result<(), FileError> {
        files::replace_file(
            &data_directory.join(FILE_NAME),
            &encode_value(&(FILE_PREFIX, self.certificate, &self.state)),
        )
    }
}
