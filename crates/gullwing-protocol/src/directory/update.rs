//! The difference between a directory version and every version since a given time.
//!
//! An update is computed from the newer version alone. It is not trusted: the receiver rebuilds the whole
//! version and verifies its certificate.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{
    CertifiedDirectory, Directory, DirectoryError, IssuerEntry, IssuerIndex, NetworkSettings, RelayEntry, RelayIndex,
};
use crate::certificate::GroupSignature;
use crate::revocation_log::LogSummary;
use crate::time::Timestamp;

#[derive(BorshSerialize, BorshDeserialize)]
enum IssuerUpdate {
    Escrow(IssuerIndex, u64),
    Entry(IssuerEntry),
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct DirectoryUpdate {
    pub(super) version: u64,
    timestamp: Timestamp,
    history_start: Timestamp,
    /// The update applies to a base whose timestamp is at least this. `None` applies to any base.
    since: Option<Timestamp>,
    /// The entries that were added or whose descriptor changed.
    relays: Vec<RelayEntry>,
    /// The other relays whose activity changed, by the timestamp of the change.
    activity_changes: BTreeMap<Timestamp, Vec<RelayIndex>>,
    /// One per listed issuer.
    issuers: Vec<IssuerUpdate>,
    /// `None` if they are those of the base.
    settings: Option<NetworkSettings>,
    revocations: Option<LogSummary>,
    signature: GroupSignature,
}

impl Directory {
    /// Changes before `history_start` are no longer known, so an older base needs every entry. So does a base from
    /// before a restart, which may not be an ancestor.
    pub(crate) fn requires_all_entries(&self, since: Timestamp) -> bool {
        since < self.history_start.max(self.settings.restarted_at)
    }
}

impl DirectoryUpdate {
    pub(super) fn new(directory: &Directory, signature: GroupSignature, since: Timestamp) -> Self {
        let since = (!directory.requires_all_entries(since)).then_some(since);
        let is_new = |time: Timestamp| Some(time) > since;
        let mut relays = Vec::new();
        let mut activity_changes = BTreeMap::<_, Vec<_>>::new();
        for relay in &directory.relays {
            if is_new(relay.updated_at) {
                relays.push(relay.clone());
                continue;
            }
            for &time in relay.activity_changes.iter().rev().take_while(|time| is_new(**time)) {
                activity_changes.entry(time).or_default().push(relay.index);
            }
        }
        let describe_issuer = |issuer: &IssuerEntry| match is_new(issuer.updated_at) {
            true => IssuerUpdate::Entry(issuer.clone()),
            false => IssuerUpdate::Escrow(issuer.index, issuer.escrow),
        };
        let issuers = directory.issuers.iter().map(describe_issuer).collect();
        let settings = is_new(directory.settings.updated_at).then(|| directory.settings.clone());
        let Directory { version, timestamp, history_start, revocations, .. } = *directory;
        Self {
            version,
            timestamp,
            history_start,
            since,
            relays,
            activity_changes,
            issuers,
            settings,
            revocations,
            signature,
        }
    }

    pub(super) fn apply_to(self, base: &Directory) -> Result<CertifiedDirectory, DirectoryError> {
        let base_relays = match self.since {
            Some(since) if since > base.timestamp => return Err(DirectoryError::WrongBase),
            Some(_) => base.relays.clone(),
            None => Vec::new(),
        };
        let mut relays: BTreeMap<_, _> =
            base_relays.into_iter().chain(self.relays).map(|relay| (relay.index, relay)).collect();
        for (time, indexes) in self.activity_changes.into_iter().filter(|(time, _)| *time > base.timestamp) {
            for index in indexes {
                relays.get_mut(&index).ok_or(DirectoryError::WrongBase)?.activity_changes.push(time);
            }
        }
        let resolve_issuer = |update| match update {
            IssuerUpdate::Escrow(index, escrow) => Some(IssuerEntry { escrow, ..base.get_issuer(index)?.clone() }),
            IssuerUpdate::Entry(entry) => Some(entry),
        };
        let issuers = self.issuers.into_iter().map(resolve_issuer).collect::<Option<_>>();
        let mut directory = Directory {
            version: self.version,
            timestamp: self.timestamp,
            history_start: self.history_start,
            relays: relays.into_values().collect(),
            issuers: issuers.ok_or(DirectoryError::WrongBase)?,
            settings: self.settings.unwrap_or_else(|| base.settings.clone()),
            revocations: self.revocations,
        };
        directory.prune_history();
        Ok(CertifiedDirectory { directory, signature: self.signature })
    }
}
