//! Which relays a fetch asks next.
//!
//! Deferred relays are never asked. A relay that *overlaps* without being deferred, as after a failover or in an
//! immediate poll that needs it, is asked last. If it holds a fragment it is not left out: it has earned a receipt, and its peers
//! would tell it the time of the deletion anyway.

use gullwing_protocol::genesis::Coding;
use gullwing_routing::Overlap;
use tokio::time::Instant;

use super::AddressFetch;
use super::source::{FetchSource, SourceState};
use crate::receive::assembler::Assembly;
use crate::receive::plan::Scope;
use crate::receive::progress::QueryResult;

impl AddressFetch<'_> {
    pub(super) fn select_sources(&mut self, now: Instant) {
        // A deferred fetch exists in order to ask the overlapping relays.
        if self.plan.ended_deferral.is_none() {
            for source in self.sources.iter_mut().filter(|source| source.state == SourceState::Unqueried) {
                source.overlap = source.overlap.max(self.exchange.get_overlap(source.relay));
            }
        }
        self.record_hints();
        if let Scope::Top(relay_count @ 1..) = self.plan.scope {
            self.plan.scope = self.widen_scope(relay_count);
        }
        match self.plan.scope {
            Scope::All => self.query_all_candidates(),
            Scope::Top(relay_count) => {
                // Only a retry replaces overloaded relays, and no more than may be lying, so the added load is bounded.
                let coding = self.plan.coding();
                let replaced_count =
                    self.plan.failure_period.map_or(0, |_| coding.fragment_count - coding.required_count);
                let overloaded_count = self.count_sources(|source| source.state == SourceState::Overloaded);
                let asked_count = self.count_sources(FetchSource::may_complete_listing)
                    + self.count_omitted_sources()
                    + overloaded_count.saturating_sub(replaced_count.into());
                let missing_count = self.limit_top_count(relay_count).saturating_sub(asked_count);
                self.query_sources(missing_count, |source| source.is_candidate && !source.is_omitted);
            }
        }
        self.search_for_holders(now);
    }

    fn record_hints(&mut self) {
        let mut newest_time = None;
        for source in self.sources.iter_mut().filter(|source| source.is_first_choice) {
            let time = source.hint_age.take().map(|age| self.receiver.router().now() - age);
            source.has_new_hint |= time.is_some_and(|time| self.plan.is_hint_new(time));
            self.has_new_hint |= source.has_new_hint;
            newest_time = newest_time.max(time);
        }
        self.resume_listed_sources(newest_time);
    }

    /// Returns the scope that replaces `Scope::Top(relay_count)`. That needs the listings of n-k+1 first choices without a
    /// new hint, of which one is honest, and of one more after a repeated hint. So a false hint adds only one request.
    fn widen_scope(&mut self, relay_count: usize) -> Scope {
        let Coding { required_count, fragment_count } = self.plan.coding();
        let hint_count = self.count_sources(|source| source.has_new_hint);
        let is_witness = |source: &FetchSource| source.is_first_choice && !source.has_new_hint;
        let has_repeated_hint = self.sources.iter().any(|source| is_witness(source) && source.has_repeated_hint);
        let needed_count = usize::from(fragment_count - required_count + 1) + usize::from(has_repeated_hint);
        let usable_count = self.count_sources(|source| is_witness(source) && source.may_complete_listing());
        // A relay that substitutes for a first choice gets no hints.
        let has_substitute = self.sources.iter().any(|source| !source.is_first_choice && source.has_responded);
        if has_substitute && usable_count < needed_count {
            return Scope::All;
        }
        if !self.has_new_hint && !has_repeated_hint {
            return Scope::Top(relay_count);
        }
        self.sources.iter_mut().for_each(|source| source.is_omitted = false);
        let unqueried_count = self.count_sources(|source| is_witness(source) && source.state == SourceState::Unqueried);
        match usable_count + unqueried_count < needed_count {
            true => Scope::All,
            false => Scope::Top(relay_count.max(needed_count + hint_count)),
        }
    }

    /// Reduces the `relay_count` of [`Scope::Top`] to the number of first choices that are not deferred.
    pub(super) fn limit_top_count(&self, relay_count: usize) -> usize {
        let deferred_count = self.count_sources(|source| source.is_first_choice && source.is_deferred());
        relay_count.min(usize::from(self.plan.coding().fragment_count) - deferred_count)
    }

    /// Leaves out up to k-1 overlapping candidates, since the others then include an honest holder of each envelope.
    fn query_all_candidates(&mut self) {
        if self.sources.iter().any(|source| source.is_postponed) && self.needs_postponed_sources() {
            self.sources.iter_mut().for_each(|source| source.is_postponed = false);
        }
        let is_due = |source: &FetchSource| source.is_candidate && !source.is_postponed;
        self.query_sources(usize::MAX, |source| is_due(source) && source.overlap.is_none());
        for overlap in [Overlap::Middle, Overlap::Storage, Overlap::Guard] {
            let unlisted_count = self.plan.departures.unconfirmed_count
                + self.count_sources(|source| source.is_candidate && !source.may_complete_listing());
            let excess_count = (unlisted_count + 1).saturating_sub(self.plan.coding().required_count.into());
            self.query_sources(excess_count, |source| is_due(source) && source.overlap == Some(overlap));
        }
        if self.plan.departures.may_hide_messages {
            self.query_sources(usize::MAX, |source| !source.is_candidate && !source.is_postponed);
        }
    }

    /// Returns whether the responses of the postponed sources would make the poll complete, or the listing final.
    fn needs_postponed_sources(&self) -> bool {
        let tolerated_count =
            usize::from(self.plan.coding().required_count) - 1 - self.find_departures().unconfirmed_count;
        let candidates = self.sources.iter().filter(|source| source.is_candidate);
        let is_unlisted =
            |source: &&FetchSource| !(source.is_deferred() || source.is_postponed || source.has_complete_listing());
        let lacks_final_response = |source: &&FetchSource| {
            let last_result = self.plan.progress.last_queries.get(&source.relay).map(|query| query.result);
            let was_final = source.is_postponed && last_result == Some(QueryResult::Listed { is_final: true });
            source.is_deferred() || !(was_final || source.has_final_response())
        };
        (candidates.clone().filter(is_unlisted).count() <= tolerated_count && !self.has_departed_holders())
            || candidates.filter(lacks_final_response).count() <= tolerated_count
    }

    /// Returns whether the relays that have been asked are about to bring every envelope to k fragments. The search waits for
    /// that, because the further holders then only need to send proofs. Conditional ones arrive with the ends of the pages.
    pub(super) fn is_rebuilding(&self, now: Instant) -> bool {
        let is_unopened = |assembly: &Assembly| !assembly.is_opened();
        let awaits_page = |source: &FetchSource| source.is_responsive() && source.page_count == 0 && !source.is_prover;
        let is_listing = self.sources.iter().any(awaits_page);
        self.assembler.iter().any(|assembly| (is_listing || is_unopened(assembly)) && assembly.search_start.is_some())
            && !self.plan.is_subscription()
            && !self.has_backlog()
            && self.count_missing_holders(now, self.plan.coding().required_count, is_unopened) == 0
    }

    fn search_for_holders(&mut self, now: Instant) {
        if self.is_rebuilding(now) {
            return;
        }
        let (coding, is_explicit) = (self.plan.coding(), self.plan.is_explicit);
        // A fragment that only one relay has may be invented. Once the other first choices have answered, it is requested
        // with its manifest, and only a valid one widens the search.
        let can_answer =
            |source: &FetchSource| source.is_usable() || (source.state == SourceState::Unqueried && !source.is_silent);
        let awaits_manifests = matches!(self.plan.scope, Scope::Top(_))
            && !self.has_backlog()
            && self.sources.iter().filter(|source| source.is_first_choice).all(can_answer);
        let is_doubtful =
            |assembly: &Assembly| awaits_manifests && assembly.lacks_manifest() && assembly.relays.len() == 1;
        self.query_sources(self.count_missing_holders(now, coding.fragment_count, is_doubtful), |source| {
            source.is_first_choice
        });
        let is_unopened = |assembly: &Assembly| !assembly.is_opened() && !is_doubtful(assembly);
        // After one miss, the other candidates are asked together: finding the holders in turn takes up to four rounds.
        let ended_count = self.count_sources(|source| {
            source.state != SourceState::Unqueried && !source.is_deferred() && !source.is_responsive()
        });
        let has_miss = |assembly: &Assembly| is_unopened(assembly) && assembly.count_indexes() < ended_count;
        if self.count_missing_holders(now, coding.fragment_count, has_miss) > 0 {
            self.query_sources(usize::MAX, |source| source.is_candidate && source.overlap.is_none());
        }
        self.query_sources(self.count_missing_holders(now, coding.fragment_count, is_unopened), |source| {
            source.is_first_choice || (source.is_candidate && source.overlap.is_none())
        });
        let missing_count = self.count_missing_holders(now, coding.required_count, is_unopened);
        self.query_sources(missing_count, |source| source.is_candidate);
        // Most inactive members do not answer, so they are asked last, and together.
        if self.count_missing_holders(now, coding.required_count, is_unopened) > 0 {
            self.query_sources(usize::MAX, |_| true);
        }
        self.query_sources(self.count_missing_holders(now, coding.fragment_count, Assembly::is_opened), |source| {
            if is_explicit { source.is_candidate } else { source.is_likely_holder }
        });
    }

    /// Starts fetching from the best `count` unqueried sources that satisfy `predicate`. An overlap does not move a
    /// source out of the first n, so n-k+1 sources include an honest holder.
    fn query_sources(&mut self, count: usize, predicate: impl Fn(&FetchSource) -> bool) {
        for _ in 0..count {
            let unqueried =
                self.sources.iter_mut().filter(|source| source.state == SourceState::Unqueried && predicate(source));
            let best = unqueried.min_by_key(|source| (source.is_silent, !source.is_first_choice, source.overlap));
            let Some(source) = best else { break };
            source.start_listing(&mut self.exchange);
            if source.proof_nonce.is_some() {
                match self.assembler.iter().count() {
                    0 => source.claim_empty_page(&mut self.exchange),
                    envelope_count => source.claim_conditional_page(&mut self.exchange, envelope_count),
                }
            }
        }
    }

    /// Returns how many more relays must be asked for each envelope that satisfies `predicate` to reach `index_count`.
    fn count_missing_holders(&self, now: Instant, index_count: u8, predicate: impl Fn(&Assembly) -> bool) -> usize {
        let count_missing = |assembly: &Assembly| {
            let expected_count = self.count_sources(|source| source.is_responsive() && source.may_serve(assembly));
            usize::from(index_count).saturating_sub(assembly.count_indexes() + expected_count)
        };
        let searched = self.assembler.iter().filter(|assembly| assembly.search_start.is_some_and(|start| start <= now));
        searched.filter(|assembly| predicate(assembly)).map(count_missing).max().unwrap_or(0)
    }
}
