//! The members that a routine fetch postpones while it cannot list all of an open address.
//!
//! An incomplete listing leaves its cause, such as a hint, in force. Every poll would then ask every member for as long
//! as a failure lasts, which multiplies the load when the network has the least capacity. So it asks the first choices
//! and the members that the last one missed. The others follow if the fetch can then become complete, or as in any
//! routine poll: after a newer hint, without enough first choices, or in a search.

use gullwing_protocol::time::Timestamp;

use super::AddressFetch;
use super::source::FetchSource;

impl AddressFetch<'_> {
    /// Postpones the members outside the first n that have recently listed the address in an incomplete fetch.
    pub(super) fn postpone_listed_sources(&mut self) {
        for source in self.sources.iter_mut().filter(|source| source.is_candidate && !source.is_first_choice) {
            source.is_postponed |= self.plan.find_recent_listing_time(source.relay).is_some();
        }
    }

    /// Ends that for each member which may have a fragment that nothing else would reveal. `hint_time` is that of a hint
    /// that has just arrived.
    pub(super) fn resume_listed_sources(&mut self, hint_time: Option<Timestamp>) {
        let coding = self.plan.coding();
        let is_failed = |source: &FetchSource| {
            source.is_deferred() || (source.started_at.is_some() && !source.may_complete_listing())
        };
        let usable_count = self.count_sources(|source| source.is_first_choice && !is_failed(source));
        let lacks_hints = usable_count <= (coding.fragment_count - coding.required_count).into();
        for source in self.sources.iter_mut().filter(|source| source.is_postponed) {
            let listing_time = self.plan.find_recent_listing_time(source.relay);
            source.is_postponed = !listing_time.is_some_and(|time| lacks_hints || hint_time > Some(time));
        }
    }
}
