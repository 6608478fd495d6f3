//! When a visit counts as a [`Listing`] of its address. Fewer than k relays cannot prevent that.

use itertools::Itertools as _;

use super::Visit;
use super::source::{Source, SourceState};
use crate::receive::assembler::Assembly;
use crate::receive::listings::Listing;
use crate::receive::plan::Scope;

impl Visit<'_> {
    pub(super) fn update_listing(&mut self) {
        let listings = &self.receiver.listings;
        if self.has_opened_all_envelopes() {
            let listing = Listing {
                start_time: self.opened_at,
                device_end_time: *self.listing_end_time.get_or_insert_with(|| self.receiver.clock().now()),
                placement: self.plan.placement.clone(),
                has_departed_holders: self.may_inactive_members_hide_envelope(),
            };
            listings.insert_listing(self.plan.address, listing);
        } else if self.listing_end_time.take().is_some() {
            listings.remove_listing(self.plan.address, self.opened_at);
        }
    }

    /// Returns whether the active relays that are deferred, have failed or are still listing can neither hide a saved
    /// envelope nor complete one that was seen.
    fn has_opened_all_envelopes(&self) -> bool {
        let coding = self.plan.coding();
        let can_be_completed = |assembly: &Assembly| {
            let count_other_sources =
                || self.count_sources(|source| is_unlisted(source) && !assembly.relays.contains(&source.relay));
            is_unopened(assembly)
                && assembly.count_indexes().min(assembly.relays.iter().unique().count()) + count_other_sources()
                    >= coding.required_count.into()
        };
        let has_enough_listings = match self.plan.scope {
            Scope::Top(0) => false,
            Scope::Top(_) => {
                self.count_sources(|source| source.is_first_choice && source.is_finished()) >= self.get_min_top_count()
            }
            Scope::All => {
                // Once no response is expected, one holder's must suffice to reveal an envelope. On a small network, any
                // k failures would otherwise stop the retries of every client.
                let is_listing = self.sources.iter().any(Source::is_responsive);
                let limit = if is_listing { coding.required_count } else { coding.fragment_count };
                self.count_sources(is_unlisted) + self.find_departures().unconfirmed_count < limit.into()
            }
        };
        has_enough_listings
            && (self.has_enough_responses() || self.sources.iter().any(Source::is_finished))
            && !self.is_resuming()
            && !self.plan.deferral.as_ref().is_some_and(|deferral| deferral.may_hide_messages)
            && !self.may_have_hidden_messages()
            && !self.assembler.iter().any(can_be_completed)
    }

    fn may_inactive_members_hide_envelope(&self) -> bool {
        if !self.find_departures().may_hide_messages {
            return false;
        }
        let members = self.plan.placement.members.iter();
        let inactive_count = members.filter(|&&relay| !self.plan.directory.is_relay_active(relay)).count();
        let unlisted_count = if self.plan.scope == Scope::All { self.count_sources(is_unlisted) } else { 0 };
        inactive_count + unlisted_count >= self.plan.coding().fragment_count.into()
            || self.assembler.iter().any(is_unopened)
    }
}

/// A postponed candidate has listed the address after its cutoff.
fn is_unlisted(source: &Source) -> bool {
    let is_unqueried = matches!(source.state, SourceState::Unqueried | SourceState::Deferred);
    source.is_candidate && !source.is_finished() && !(source.is_postponed && is_unqueried)
}

fn is_unopened(assembly: &Assembly) -> bool {
    !assembly.is_opened() && !assembly.is_cover()
}
