//! The polls whose first requests travel from holder to holder (`journal/holder-chains.md`).

use super::AddressFetch;
use super::source::SourceState;
use crate::receive::plan::Scope;

impl AddressFetch<'_> {
    /// Chains the requests of a routine poll that has asked the top n - k + 1 relays, and has had no event yet.
    ///
    /// Each relay of a chain sees the others. Any other choice would tell it which relay the client avoids, and so
    /// about the client's guards or its other addresses.
    pub(super) fn chain_first_pages(&mut self) {
        let coding = self.plan.coding();
        let relay_count = usize::from(coding.fragment_count - coding.required_count + 1);
        if self.plan.scope != Scope::Top(relay_count) || self.has_response() || self.has_failure {
            return;
        }
        let top_relays = self.plan.placement.preference_list.iter().take(relay_count);
        let asked_sources = self.sources.iter().filter(|source| source.state == SourceState::Asked);
        if asked_sources.clone().map(|source| &source.relay).eq(top_relays)
            && asked_sources.clone().all(|source| source.overlap.is_none())
        {
            let request_ids: Vec<_> = asked_sources.filter_map(|source| source.ranges.first()?.request_id).collect();
            self.exchange.chain_requests(&request_ids);
        }
    }
}
