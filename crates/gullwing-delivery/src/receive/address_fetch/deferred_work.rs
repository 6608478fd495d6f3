//! What a fetch leaves undone because some of its relays are deferred.

use gullwing_runtime::store::StoreError;
use itertools::Itertools as _;

use super::AddressFetch;
use super::source::FetchSource;
use crate::receive::acknowledgement::Acknowledgement;
use crate::receive::assembler::Assembly;
use crate::receive::deferral::{DEFERRALS, end_withholding};
use crate::receive::plan::Scope;
use crate::receive::retry_schedule::RetrySchedule;

impl AddressFetch<'_> {
    /// Queues stored `entries`. The holders of one that was never sent are unknown. Those that have failed need the
    /// deferred fetch only if k of one envelope are deferred, because its holders could then still rebuild it.
    pub(super) fn queue_stored_acknowledgements(&mut self, entries: Vec<Acknowledgement>) {
        let has_deferred_holder = self.sources.iter().any(|source| source.is_deferred() && source.is_first_choice);
        let mut unsent_entries = entries.iter().filter(|entry| entry.retry == RetrySchedule::default());
        let deferred_entries = entries.iter().filter(|entry| self.plan.is_deferred(entry.relay));
        let deferred_counts = deferred_entries.counts_by(|entry| entry.envelope_id);
        if unsent_entries.any(|entry| has_deferred_holder || self.plan.is_deferred(entry.relay))
            || deferred_counts.into_values().any(|count| count >= self.plan.coding().required_count.into())
        {
            self.withhold_acknowledgements();
        }
        if !self.has_response() {
            self.acknowledgements.limit_relays(&entries);
        }
        self.resume_searches(&entries);
        self.queue_acknowledgements(entries);
    }

    /// Queues the acknowledgements of `assemblies`, unless a deferred relay may hold a fragment of one.
    pub(super) fn acknowledge_assemblies(&mut self, mut assemblies: Vec<Assembly>) {
        assemblies.retain(|assembly| !assembly.is_withheld);
        let fragment_count = usize::from(self.plan.coding().fragment_count);
        let may_have_deferred_holder = |assembly: &Assembly| {
            let lacks_holder = assembly.count_indexes() < fragment_count;
            // A pending envelope keeps the fragments of an earlier fetch, which had other deferred relays.
            assembly.relays.iter().any(|relay| self.plan.is_deferred(*relay))
                || (lacks_holder && self.count_unread_sources(|source| source.is_likely_holder) > 0)
        };
        if assemblies.iter().any(|assembly| !assembly.is_cover() && may_have_deferred_holder(assembly)) {
            self.withhold_acknowledgements();
        }
        self.queue_acknowledgements(assemblies.into_iter().flat_map(|assembly| assembly.acknowledgements).collect());
    }

    fn withhold_acknowledgements(&mut self) {
        if let Some(deferral) = &mut self.plan.deferral {
            deferral.withholds_acknowledgements |= !self.plan.releases_acknowledgements;
        }
    }

    /// Those of `entries` that must wait stay in the store. One of a cover envelope leaves no tombstone.
    pub(super) fn queue_acknowledgements(&mut self, mut entries: Vec<Acknowledgement>) {
        if let Some(deferral) = &self.plan.deferral {
            entries.retain(|entry| {
                let is_withheld = deferral.withholds_acknowledgements && !entry.is_cover();
                !is_withheld && !deferral.relays.contains(&entry.relay)
            });
        }
        self.acknowledgements.extend(self.interrupted_searches.retain_entries(entries), self.plan.coding());
    }

    /// Counts the deferred sources that satisfy `predicate` and that this fetch would otherwise ask. A postponed one
    /// needs no deferred fetch: the poll is incomplete whatever it answers.
    fn count_unread_sources(&self, predicate: impl Fn(&FetchSource) -> bool) -> usize {
        let is_unread = |source: &FetchSource| source.is_deferred() && !source.is_postponed;
        self.count_sources(|source| is_unread(source) && predicate(source))
    }

    /// Returns whether the deferred relays are needed to see every saved envelope, or could complete a pending one.
    pub(super) fn may_have_hidden_messages(&self) -> bool {
        let unread_count = self.count_unread_sources(|_| true);
        let required_count = usize::from(self.plan.coding().required_count);
        let unlisted_count = match self.plan.scope {
            Scope::Top(0) => 0,
            Scope::Top(_) => self.count_unread_sources(|source| source.is_first_choice),
            Scope::All => {
                self.count_unread_sources(|source| source.is_candidate)
                    + self.count_unlisted_candidates(FetchSource::has_complete_listing)
            }
        };
        let can_be_completed = |assembly: &Assembly| {
            let is_searched = assembly.search_start.is_some() && !assembly.is_opened() && !assembly.is_cover();
            is_searched && assembly.count_indexes() + unread_count >= required_count
        };
        let needs_inactive_members =
            || self.count_unread_sources(|source| !source.is_candidate) > 0 && self.find_departures().may_hide_messages;
        unread_count > 0
            && (unlisted_count >= required_count
                || self.assembler.iter().any(can_be_completed)
                || needs_inactive_members())
    }

    /// Stores what is left for the deferred fetch, or deletes the deferral that this fetch has completed.
    pub(super) fn save_deferral(&mut self) -> Result<(), StoreError> {
        let (may_hide_messages, address) = (self.may_have_hidden_messages(), self.plan.address);
        // Withheld acknowledgements have holders that answered before, so silence means that the device is offline.
        let is_offline = self.has_failure && !self.has_response();
        if self.plan.releases_acknowledgements && !is_offline {
            return end_withholding(self.receiver, address);
        }
        if let Some(deferral) = &mut self.plan.deferral {
            deferral.may_hide_messages |= may_hide_messages;
            return if deferral.needs_fetch() { deferral.save(self.receiver, address) } else { Ok(()) };
        }
        match self.plan.ended_deferral.take_if(|deferral| !(is_offline && deferral.withholds_acknowledgements)) {
            Some(_) => self.receiver.store().write(|transaction| DEFERRALS.delete(transaction, &address).map(drop)),
            None => Ok(()),
        }
    }
}
