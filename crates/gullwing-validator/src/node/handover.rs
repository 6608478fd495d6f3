//! The state with which a term starts, certified by the committee of the term before.
//!
//! The group key never changes, so one honest holder can bring any other validator up to date, however old it is.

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
const FILE_PREFIX: [u8; 21] = *b"gullwing-handover-v1:";

/// Identifies a state.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct HandoverHeader {
    pub(super) term: u64,
    pub(super) length: u64,
    pub(super) hash: [u8; 32],
}

impl HandoverHeader {
    pub(super) fn new(term: u64, state: &[u8]) -> Self {
        Self { term, length: state.len() as u64, hash: compute_hash("gullwing/v1/handover", state) }
    }

    pub(super) fn to_statement(self) -> Statement {
        Statement::Handover { term: self.term, length: self.length, hash: self.hash }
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
        match HandoverHeader::new(certificate.header.term, &state) == certificate.header {
            true => Ok(Self { certificate, state }),
            false => Err(io::Error::other("the handover state does not match its certificate")),
        }
    }

    pub(super) fn load_file(
        data_directory: &Path,
        network_id: &NetworkId,
        group_key: &GroupKey,
    ) -> Result<Option<Self>, FileError> {
        let path = data_directory.join(FILE_NAME);
        let decode_file = || {
            let bytes = std::fs::read(&path)?;
            let content =
                bytes.strip_prefix(&FILE_PREFIX).ok_or_else(|| io::Error::other("unsupported handover format"))?;
            let (certificate, state): (HandoverCertificate, Bytes) = borsh::from_slice(content)?;
            certificate.verify(network_id, group_key)?;
            Self::new(certificate, state)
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
