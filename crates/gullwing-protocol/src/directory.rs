//! The certified list of relays and issuers.

mod recovery;
mod revocations;
mod settings;
mod update;
mod update_cache;
mod view;

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

pub use self::settings::NetworkSettings;
pub use self::update_cache::UpdateCache;
pub(crate) use self::view::TrustAnchor;
pub use self::view::{DirectoryError, DirectoryView, ListedIssuerKey};
use crate::certificate::{GroupSignature, Statement};
use crate::hash::compute_hash;
pub use crate::registry::{
    AddressError, Direction, GuardHalf, IssuerEntry, IssuerIndex, MAX_ADDRESS_LENGTH, Mirror, NodeDescriptor, OnionKey,
    OperatorClass, PlacementGroup, RelayEntry, RelayIndex, RelaySalt, assign_operator, validate_address,
};
use crate::revocation_log::LogSummary;
use crate::time::Timestamp;

/// One version of the list of relays and issuers.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Directory {
    /// Zero at genesis, and increasing.
    pub version: u64,
    /// The ledger time at which this version was made. Strictly increasing.
    pub timestamp: Timestamp,
    /// The time from which the relays' activity is complete. It covers every retained epoch, and every epoch in
    /// which a token of a listed issuer key is valid.
    pub history_start: Timestamp,
    /// Sorted by index.
    pub relays: Vec<RelayEntry>,
    /// Sorted by index.
    pub issuers: Vec<IssuerEntry>,
    /// Absent from `network.toml`, because version 0 has the default.
    #[serde(skip)]
    pub settings: NetworkSettings,
    /// `None` in version 0, and in the versions that a ledger without a revocation log has made.
    #[serde(skip)]
    pub revocations: Option<LogSummary>,
}

impl Directory {
    /// Returns what the validators sign to certify this version.
    pub fn compute_statement(&self) -> Statement {
        if let Some(summary) = &self.revocations {
            return summary.compute_statement(self);
        }
        let hash = match self.settings == NetworkSettings::default() {
            true => compute_hash("gullwing/v1/directory", &self.as_version_1()),
            false if self.settings.recovery.is_none() => compute_hash("gullwing/v2/directory", &self.as_version_2()),
            // No ledger makes such a version. The signature of format 2 must not verify for a field that it omits.
            false => self.compute_entries_hash(),
        };
        Statement::Directory { hash }
    }

    /// Returns the hash of every field.
    pub(crate) fn compute_entries_hash(&self) -> [u8; 32] {
        compute_hash("gullwing/v4/directory-content", self)
    }

    /// Returns the fields of format version 1, which the network id and earlier certificates cover.
    fn as_version_1(&self) -> impl BorshSerialize {
        (self.version, self.timestamp, self.history_start, &self.relays, &self.issuers)
    }

    /// Returns the fields of format version 2, which has no revocation log.
    pub fn as_version_2(&self) -> impl BorshSerialize {
        (self.as_version_1(), self.settings.as_version_2())
    }

    pub(crate) fn write_version_1(&self, writer: &mut impl io::Write) -> io::Result<()> {
        BorshSerialize::serialize(&self.as_version_1(), writer)
    }

    /// Decodes format version 1, which has no settings.
    pub fn read_version_1(reader: &mut impl io::Read) -> io::Result<Self> {
        let (version, timestamp, history_start, relays, issuers) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { version, timestamp, history_start, relays, issuers, ..Self::default() })
    }

    /// Decodes the encoding of [`Self::as_version_2`].
    pub fn read_version_2(reader: &mut impl io::Read) -> io::Result<Self> {
        let directory = Self::read_version_1(reader)?;
        Ok(Self { settings: NetworkSettings::read_version_2(reader)?, ..directory })
    }

    /// Returns the relay with `index`.
    pub fn get_relay(&self, index: RelayIndex) -> Option<&RelayEntry> {
        self.relays.binary_search_by_key(&index, |relay| relay.index).ok().map(|position| &self.relays[position])
    }

    /// Returns the issuer with `index`.
    pub fn get_issuer(&self, index: IssuerIndex) -> Option<&IssuerEntry> {
        self.issuers.iter().find(|issuer| issuer.index == index)
    }

    /// Removes the active periods that ended by `history_start`, and the relays that have no other.
    pub fn prune_history(&mut self) {
        self.relays.retain_mut(|relay| {
            let expired_count = relay.activity_changes.iter().take_while(|time| **time <= self.history_start).count();
            relay.activity_changes.drain(..expired_count - expired_count % 2);
            !relay.activity_changes.is_empty()
        });
    }
}

/// A directory version with the validators' signature, not yet verified.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedDirectory {
    /// The version.
    pub directory: Directory,
    /// The signature of [`Directory::compute_statement`].
    pub signature: GroupSignature,
}
