//! The part of a directory that the validators' votes change.

use std::collections::BTreeSet;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::key_recovery::RecoverySettings;
use crate::registry::{IssuerIndex, Mirror, ValidatorEntry};
use crate::time::Timestamp;

/// What has changed since genesis besides relays, issuers and keys. The default is the state at genesis. An update
/// contains the settings only if they have changed.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NetworkSettings {
    /// The timestamp of the version that last changed another field, or zero.
    pub updated_at: Timestamp,
    /// The committee, or empty while it is that of the genesis.
    pub validators: Vec<ValidatorEntry>,
    /// When the ledger last restarted from an older state, or zero. An earlier version may be of the lost history.
    pub restarted_at: Timestamp,
    /// The mirrors besides the validators.
    pub mirrors: Vec<Mirror>,
    /// The issuers whose tokens pay for no new fragment.
    pub suspended_issuers: BTreeSet<IssuerIndex>,
    /// `None` until the validators adopt a recovery quorum.
    pub recovery: Option<RecoverySettings>,
}

impl NetworkSettings {
    /// Returns the fields of directory format 2.
    pub(super) fn as_version_2(&self) -> impl BorshSerialize {
        (self.updated_at, &self.validators, self.restarted_at, &self.mirrors, &self.suspended_issuers)
    }

    pub(super) fn read_version_2(reader: &mut impl io::Read) -> io::Result<Self> {
        let (updated_at, validators, restarted_at, mirrors, suspended_issuers) =
            BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { updated_at, validators, restarted_at, mirrors, suspended_issuers, recovery: None })
    }
}
