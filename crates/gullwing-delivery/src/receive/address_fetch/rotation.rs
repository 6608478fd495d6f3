//! The first choices that a routine poll omits, because they have listed the address in an earlier one.
//!
//! A poll asks one holder or n - k + 1. The common silence of any number in between could be that of lying holders,
//! and routing would suspect the guard.

use futures::FutureExt as _;
use gullwing_protocol::directory::Direction;

use super::AddressFetch;
use super::source::{FetchSource, SourceState};

impl AddressFetch<'_> {
    /// Omits the n - k first choices that have listed the address last, if another one can be asked alone.
    pub(super) fn omit_recent_sources(&mut self) {
        let (plan, sources, coding) = (&self.plan, &mut self.sources, self.plan.coding());
        // One fetch after the deadline pauses the address, so it must see every envelope by itself.
        let save_deadline = plan.directory.parameters().calendar.get_save_deadline(plan.address.epoch);
        if plan.is_explicit || plan.is_subscription() || plan.needs_deferred_fetch() || plan.now >= save_deadline {
            return;
        }
        if !self.receiver.recent_listings.is_poll_scheduled() || !self.receiver.inbox.has_all_mailboxes() {
            return;
        }
        // A single request shows a failed guard later, and a delivery would follow a handshake by two round trips.
        if self.receiver.router().wait_for_open_link(&[Direction::Receive]).now_or_never().is_none() {
            return;
        }
        let omitted_count = usize::from(coding.fragment_count - coding.required_count);
        self.receiver.recent_listings.update_history(plan.address, plan.now, |history| {
            let relays: Vec<_> = history.list_recent_relays(plan.now).take(omitted_count).collect();
            let is_available = |source: &FetchSource| source.is_first_choice && !source.is_deferred();
            let is_omitted = |source: &FetchSource| is_available(source) && relays.contains(&source.relay);
            let is_suspect = |source: &FetchSource| source.is_silent || history.was_late(source.relay, plan.now);
            if sources.iter().filter(|source| is_omitted(source)).count() == omitted_count
                && sources.iter().any(|source| is_available(source) && !is_omitted(source) && !is_suspect(source))
            {
                for source in sources {
                    (source.is_omitted, source.is_silent) = (is_omitted(source), is_suspect(source));
                }
            }
        });
    }

    /// Ends the omissions once any request has been late or has failed.
    pub(super) fn end_omissions_after_failure(&mut self) {
        if self.has_failure && self.sources.iter().any(|source| source.is_omitted) {
            self.receiver.recent_listings.update_history(self.plan.address, self.plan.now, |history| {
                for source in &mut self.sources {
                    source.is_omitted = false;
                    if source.started_at.is_some() && !source.has_responded {
                        history.record_lateness(source.relay, self.plan.now);
                    }
                }
            });
        }
    }

    /// Returns the number of first choices whose earlier listings count as responses to this fetch.
    pub(super) fn count_omitted_sources(&self) -> usize {
        self.count_sources(|source| source.is_omitted && source.state == SourceState::Unqueried)
    }

    /// Lets later polls count the listings of this fetch, unless it has left something for them to repeat.
    pub(super) fn record_listings(&self) {
        if self.count_omitted_sources() > 0 {
            self.receiver.recent_listings.schedule_follow_up(&mut self.receiver.router().fork_rng());
        }
        let is_finished = self.is_complete() && !self.has_failed();
        self.receiver.recent_listings.update_history(self.plan.address, self.plan.now, |history| {
            if !is_finished {
                return history.clear_listings();
            }
            for source in self.sources.iter().filter(|source| source.is_first_choice && source.has_complete_listing()) {
                history.record_listing(source.relay, self.plan.now);
            }
        });
    }
}
