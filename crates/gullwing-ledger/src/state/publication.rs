//! The making of directory versions.

use gullwing_protocol::directory::{Directory, IssuerEntry, NetworkSettings, RelayIndex};
use gullwing_protocol::genesis::Parameters;
use gullwing_protocol::placement::get_history_start;
use gullwing_protocol::revocation_log::LogSummary;
use gullwing_protocol::time::Timestamp;

use super::State;
use super::registry::Registration;
use super::settlement::Settlement;
use crate::rules::Rules;

/// A change of relays, issuers, keys or revocations is published after the directory interval divided by this, so that repair
/// starts soon after a departure.
const EARLY_PUBLICATION_DIVISOR: u64 = 4;
const MIN_INTERVAL_MS: u64 = 1_000;

impl State {
    /// Returns the version that follows `current`, if one is due.
    pub(crate) fn publish_directory(&mut self, current: &Directory, parameters: &Parameters) -> Option<Directory> {
        let age_ms = self.timestamp.0 - current.timestamp.0;
        let settings = self.build_settings(&current.settings);
        // Other nodes find a new committee through the directory, so it is published without delay.
        let is_urgent = settings.validators != current.settings.validators;
        if age_ms < MIN_INTERVAL_MS
            || (age_ms < parameters.directory_interval_ms / EARLY_PUBLICATION_DIVISOR && !is_urgent)
        {
            return None;
        }
        let issuers = self.list_issuer_entries(current, parameters);
        let is_due = age_ms >= parameters.directory_interval_ms
            || settings.updated_at == self.timestamp
            || self.build_log_summary().map(|summary| summary.end) != current.revocations.map(|summary| summary.end)
            || issuers.iter().any(|issuer| issuer.updated_at == self.timestamp)
            || !self.list_updated_relays(current, parameters).is_empty()
            || self.registry.has_unpublished_change(current, self.timestamp, parameters);
        is_due.then(|| self.build_directory(current, parameters))
    }

    /// Returns the version that follows `current`.
    pub(crate) fn build_directory(&mut self, current: &Directory, parameters: &Parameters) -> Directory {
        let key_epochs = self.settlements.values().map(|settlement| settlement.key.epoch);
        let oldest_epoch = key_epochs.fold(parameters.calendar.get_oldest_retained_epoch(self.timestamp), Ord::min);
        let mut directory = Directory {
            version: (current.version + 1).max(self.restarted_at.0),
            timestamp: self.timestamp,
            history_start: get_history_start(parameters, oldest_epoch).min(self.timestamp),
            relays: current.relays.clone(),
            issuers: self.list_issuer_entries(current, parameters),
            settings: self.build_settings(&current.settings),
            revocations: self.build_log_summary(),
        };
        self.registry.update_directory(&mut directory, parameters);
        for index in self.list_updated_relays(current, parameters) {
            let entries = directory.relays.iter_mut().filter(|entry| entry.index == index);
            entries.for_each(|entry| entry.updated_at = self.timestamp);
        }
        directory.prune_history();
        self.return_bonds(&directory, parameters);
        directory
    }

    fn build_log_summary(&self) -> Option<LogSummary> {
        (self.rules >= Rules::V4).then(|| self.revocations.build_summary())
    }

    /// Removes the relays that retired before the history of `directory`.
    pub(super) fn return_bonds(&mut self, directory: &Directory, parameters: &Parameters) {
        for (id, credit) in self.registry.remove_retired_relays(directory) {
            self.accounts.add_units(credit.operator, parameters.relay_bond);
            if self.rules >= Rules::V3 {
                self.removed_relays.insert(id, credit);
            }
        }
    }

    /// Returns the relays whose last address change or report of stranded fragments is newer than their entry.
    fn list_updated_relays(&self, current: &Directory, parameters: &Parameters) -> Vec<RelayIndex> {
        let find_outdated_entry = |(relay, expiry): (&Registration, Timestamp)| {
            let entry = current.get_relay(relay.index?)?;
            (entry.updated_at + parameters.calendar.epoch_duration() < expiry).then_some(entry.index)
        };
        let changes = self.limits.list_changes(&self.registry);
        changes.filter(|_| self.rules >= Rules::V3).filter_map(find_outdated_entry).collect()
    }

    fn build_settings(&self, current: &NetworkSettings) -> NetworkSettings {
        let validators = if self.membership.change_count == 0 { Vec::new() } else { self.membership.members.clone() };
        let mut settings = NetworkSettings {
            validators,
            restarted_at: self.restarted_at,
            suspended_issuers: self.suspended_issuers.clone(),
            mirrors: self.mirrors.clone(),
            recovery: self.recovery.clone(),
            updated_at: current.updated_at,
        };
        if settings != *current {
            settings.updated_at = self.timestamp;
        }
        settings
    }

    fn list_issuer_entries(&self, current: &Directory, parameters: &Parameters) -> Vec<IssuerEntry> {
        // Relays accept the tokens of every listed key. A claimed key stays listed, because its audit needs it.
        let is_listed = |settlement: &&Settlement| {
            settlement.escrow >= parameters.coding.fragment_count.into()
                || !settlement.claims.is_empty()
                || self.rules == Rules::V1
        };
        let mut entries = Vec::new();
        for (&index, node) in &self.issuers {
            let settlements = self.settlements.values().filter(|settlement| settlement.issuer == index);
            let mut keys: Vec<_> =
                settlements.clone().filter(is_listed).map(|settlement| settlement.key.clone()).collect();
            keys.sort_by_key(|key| key.epoch);
            let unchanged = current.get_issuer(index).filter(|entry| entry.node == *node && entry.keys == keys);
            let updated_at = unchanged.map_or(self.timestamp, |entry| entry.updated_at);
            let escrow = settlements.map(|settlement| settlement.escrow).sum();
            entries.push(IssuerEntry { index, node: node.clone(), updated_at, keys, escrow });
        }
        entries
    }
}
