//! The searches for holders that an earlier fetch has left unfinished.
//!
//! **No tombstone is sent before the search for its envelope's holders has ended, in whichever fetch that happens.** It
//! would spread to the other holders, which then have no fragment to earn a receipt with. An acknowledgement is stored as
//! soon as its envelope is opened, so an interruption leaves those of fewer than n holders.

use std::collections::BTreeMap;

use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::fragment::EnvelopeId;
use itertools::Itertools as _;

use super::AddressFetch;
use super::source::{FetchSource, SourceState};
use crate::receive::acknowledgement::Acknowledgement;
use crate::receive::plan::Scope;
use crate::receive::retry_schedule::RetrySchedule;

/// The acknowledgements of each envelope whose search continues.
#[derive(Default)]
pub(super) struct InterruptedSearches(BTreeMap<EnvelopeId, BTreeMap<RelayIndex, Acknowledgement>>);

impl InterruptedSearches {
    /// Takes those of `entries` whose search continues, and returns the others.
    pub(super) fn retain_entries(&mut self, mut entries: Vec<Acknowledgement>) -> Vec<Acknowledgement> {
        for entry in entries.extract_if(.., |entry| self.0.contains_key(&entry.envelope_id)).collect_vec() {
            self.0.entry(entry.envelope_id).or_default().insert(entry.relay, entry);
        }
        entries
    }

    /// Ends every search, and returns its acknowledgements.
    pub(super) fn take_entries(&mut self) -> impl Iterator<Item = Acknowledgement> {
        std::mem::take(&mut self.0).into_values().flat_map(BTreeMap::into_values)
    }
}

impl AddressFetch<'_> {
    /// Continues the search of each envelope that has fewer than n of the stored `entries`, none of which was attempted.
    /// That includes cover, and no envelope that was discarded unread.
    pub(super) fn resume_searches(&mut self, entries: &[Acknowledgement]) {
        if self.plan.scope == Scope::Top(0) {
            return;
        }
        for (id, entries) in entries.iter().into_group_map_by(|entry| entry.envelope_id) {
            if entries.len() < self.plan.coding().fragment_count.into()
                && entries.iter().all(|entry| entry.retry == RetrySchedule::default())
                && entries.iter().any(|entry| entry.receipt.is_some() || entry.is_cover())
            {
                self.interrupted_searches.0.entry(id).or_default();
            }
        }
    }

    /// Asks the likely holders of those envelopes, and queues the acknowledgements of each that no relay is about to serve.
    pub(super) fn continue_searches(&mut self) {
        if self.interrupted_searches.0.is_empty() {
            return;
        }
        for source in &mut self.sources {
            if source.state == SourceState::Unqueried && source.is_likely_holder {
                source.start_listing(&mut self.exchange);
            }
        }
        let (is_resuming, fragment_count) = (self.is_resuming(), self.plan.coding().fragment_count.into());
        let ended_searches = self.interrupted_searches.0.extract_if(.., |_, entries| {
            let Some(prefix) = entries.values().next().map(|entry| entry.token_prefix) else {
                return true;
            };
            let is_expected = |source: &FetchSource| {
                !entries.contains_key(&source.relay) && source.is_responsive() && source.may_list(prefix)
            };
            entries.len() >= fragment_count || !(is_resuming || self.sources.iter().any(is_expected))
        });
        let entries = ended_searches.flat_map(|(_, entries)| entries.into_values()).collect();
        self.queue_acknowledgements(entries);
    }
}
