//! The verification of a directory's recoveries, and the group key that they leave valid.

use std::collections::BTreeSet;
use std::time::Duration;

use super::{Directory, DirectoryView};
use crate::certificate::GroupKey;
use crate::key_recovery::{
    Recovery, RecoveryBasis, RecoveryError, RecoveryKey, RecoveryRequest, RecoverySigners, get_min_recovery_delay,
};
use crate::registry::count_tolerated_faults;
use crate::revocation_log::LogCertificate;
use crate::signature::NodeId;
use crate::time::Timestamp;

impl RecoverySigners {
    pub(super) fn from_directory(directory: &Directory) -> Option<Self> {
        let quorum = directory.settings.recovery.as_ref()?.quorum.clone();
        Some(Self { quorum, validators: directory.settings.validators.iter().map(|entry| entry.id).collect() })
    }
}

impl RecoveryBasis {
    /// Returns the basis that the certified `view` provides.
    pub fn from_directory(view: &DirectoryView) -> Result<Self, RecoveryError> {
        let parts = LogCertificate::from_directory(view).zip(RecoverySigners::from_directory(view.directory()));
        let (certificate, signers) = parts.ok_or(RecoveryError::NoQuorum)?;
        Ok(Self { certificate, signers, entries_hash: view.directory().compute_entries_hash() })
    }

    /// Returns the version's committee in the network of `view`, and how many of them must endorse a recovery.
    pub fn list_endorsers(&self, view: &DirectoryView) -> (BTreeSet<NodeId>, usize) {
        let validators = match self.signers.validators.is_empty() {
            true => view.founding_validators().iter().map(|entry| entry.id).collect(),
            false => self.signers.validators.clone(),
        };
        let required_count = count_tolerated_faults(validators.len()) + 1;
        (validators, required_count)
    }
}

impl RecoveryRequest {
    /// Verifies the basis of a request that follows `recoveries` in the network of `view`, and those recoveries.
    pub fn verify_after(&self, recoveries: &[Recovery], view: &DirectoryView) -> Result<(), RecoveryError> {
        Ok(self.basis.verify(view.network_id(), &view.verify_recoveries(recoveries)?)?)
    }
}

impl Recovery {
    fn verify(&self, view: &DirectoryView, replaced_key: &GroupKey) -> Result<(), RecoveryError> {
        let (basis, id) = (&self.request.basis, self.request.compute_id(view.network_id()));
        basis.verify(view.network_id(), replaced_key)?;
        let is_approved = |key: &&RecoveryKey| self.approvals.get(key).is_some_and(|value| id.is_approved(key, value));
        let count = basis.quorum().keys.iter().filter(is_approved).count();
        let required_count = usize::from(basis.quorum().threshold).max(1);
        if count < required_count {
            return Err(RecoveryError::Approvals { count, required_count });
        }
        let (validators, required_count) = basis.list_endorsers(view);
        let is_endorsed = |key: &&NodeId| self.endorsements.get(key).is_some_and(|value| id.is_endorsed(key, value));
        let count = validators.iter().filter(is_endorsed).count();
        if count < required_count { Err(RecoveryError::Endorsements { count, required_count }) } else { Ok(()) }
    }
}

impl Directory {
    /// Returns every recovery so far, oldest first.
    pub fn recoveries(&self) -> &[Recovery] {
        self.settings.recovery.as_ref().map_or(&[], |settings| &settings.recoveries)
    }
}

impl DirectoryView {
    /// Returns the key that certifies this version, and the beacons and ledger state of its time. No other is valid.
    pub fn group_key(&self) -> &GroupKey {
        self.directory().recoveries().last().map_or(self.founding_group_key(), |recovery| &recovery.request.group_key)
    }

    /// Returns each key that a recovery has replaced, oldest first, and the time before which that recovery was invalid.
    pub fn list_replaced_keys(&self) -> impl Iterator<Item = (&GroupKey, Timestamp)> {
        let requests = self.directory().recoveries().iter().map(|recovery| &recovery.request);
        let keys = [self.founding_group_key()].into_iter().chain(requests.clone().map(|request| &request.group_key));
        let get_delay = |basis: &RecoveryBasis| Duration::from_secs(basis.quorum().delay_s.into());
        keys.zip(requests.map(move |request| request.basis.timestamp() + get_delay(&request.basis)))
    }

    /// Returns those of `recoveries` that follow this version's.
    fn find_new_recoveries<'a>(&self, recoveries: &'a [Recovery]) -> Result<&'a [Recovery], RecoveryError> {
        recoveries.strip_prefix(self.directory().recoveries()).ok_or(RecoveryError::Superseded)
    }

    /// Verifies `recoveries`, which start with this version's, and returns the key that is valid after them.
    pub fn verify_recoveries(&self, recoveries: &[Recovery]) -> Result<GroupKey, RecoveryError> {
        let verify_recovery =
            |key, recovery: &Recovery| recovery.verify(self, &key).map(|()| recovery.request.group_key);
        self.find_new_recoveries(recoveries)?.iter().try_fold(*self.group_key(), verify_recovery)
    }

    /// Returns whether a trusted `other` version has a greater number and every recovery of this one.
    pub fn precedes(&self, other: &Self) -> bool {
        self.version() < other.version() && self.find_new_recoveries(other.directory().recoveries()).is_ok()
    }

    /// Returns whether this version is so old at `now` that a recovery may have replaced its key.
    pub fn may_be_recovered(&self, now: Timestamp) -> bool {
        now.saturating_duration_since(self.timestamp()) >= get_min_recovery_delay(self.parameters())
    }

    /// Decides whether the holder of this version follows the verified `next` at the time `now`. Signatures cannot show
    /// that the ledger had stopped, so whoever replaces its directory by one from the network or a user calls this.
    pub fn check_successor(&self, next: &Self, now: Timestamp) -> Result<(), RecoveryError> {
        let recoveries = self.find_new_recoveries(next.directory().recoveries())?;
        let Some(basis) = recoveries.first().map(|recovery| &recovery.request.basis) else { return Ok(()) };
        // The lost validators may have served a last version that the others did not find.
        if basis.timestamp() < self.timestamp()
            && RecoverySigners::from_directory(self.directory()).as_ref() != Some(&basis.signers)
        {
            return Err(RecoveryError::OutdatedBasis);
        }
        basis.quorum().check_delay(self.timestamp().max(basis.timestamp()), now)?;
        let mut bases = recoveries.iter().map(|recovery| &recovery.request.basis);
        bases.try_for_each(|basis| basis.quorum().check_delay(basis.timestamp(), now))
    }
}
