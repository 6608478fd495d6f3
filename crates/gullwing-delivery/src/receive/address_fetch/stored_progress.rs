//! What one fetch stores for the next: pending envelopes, final responses and poll times.

use std::collections::BTreeSet;

use gullwing_protocol::directory::RelayIndex;
use gullwing_runtime::store::StoreError;
use tokio::time::Instant;

use super::AddressFetch;
use super::source::SourceState;
use crate::inbox::ReceiveEvent;
use crate::receive::cover;
use crate::receive::envelopes::{discard_seals, is_envelope_committed};
use crate::receive::plan::{Plan, Scope};
use crate::receive::progress::{FetchState, PendingEnvelope, Query, QueryResult};
use crate::receive::retry_schedule::RetrySchedule;
use crate::receive::superseded::record_pending_envelopes;

/// The most pending envelopes whose fragments are stored per address. With more, no response counts as final, so the
/// epoch stays open and later polls fetch them again.
const MAX_STORED_PENDING_COUNT: usize = 256;

impl AddressFetch<'_> {
    pub(super) fn load_pending_fragments(&mut self) {
        let Plan { progress, key, directory, is_exhaustive, .. } = &mut self.plan;
        let search_start = is_exhaustive.then(Instant::now);
        for (relay, fragment) in
            progress.pending.iter().filter(|_| !progress.is_closed).flat_map(|envelope| envelope.0.clone())
        {
            // The fragment is rejected if this directory lacks its issuer key. It must then be fetched again.
            if self.assembler.add_fragment(relay, fragment, key, directory, search_start).is_err() {
                progress.final_relays.remove(&relay);
            }
        }
    }

    pub(super) fn save_progress(&mut self) -> Result<(), StoreError> {
        let plan = &self.plan;
        if plan.scope == Scope::Top(0) {
            return Ok(());
        }
        let has_cover = self.halves.cover.as_ref().is_some_and(|cover| !cover.is_empty());
        if has_cover && self.has_enough_responses() && (self.halves.is_push_only || !self.is_partial()) {
            cover::record_cover(self.receiver, plan.address)?;
        }
        if self.is_partial() {
            // A subscription ends if it has a new pending envelope, which the next round stores.
            if self.plan.is_subscription() && !self.needs_second_listing() {
                self.plan.progress.pending = self.assembler.list_pending_envelopes();
            }
            return Ok(());
        }
        let mut progress = plan.progress.clone();
        progress.pending = self.assembler.list_pending_envelopes();
        if plan.is_relisting {
            if progress.pending.is_empty() && !self.assembler.has_overflowed() {
                return self.save_relisting();
            }
            // The address is open until the envelope is delivered or cannot reach k fragments.
            progress = FetchState { pending: progress.pending, ..FetchState::default() };
            (self.plan.is_relisting, self.plan.progress) = (false, FetchState::default());
        }
        let plan = &self.plan;
        let may_hide_messages = |time| plan.find_departures(|_| false, |_| false, Some(time)).may_hide_messages;
        progress.repair_time = self.find_repair_time().filter(|&time| may_hide_messages(time));
        let is_truncated = self.assembler.has_overflowed() || progress.pending.len() > MAX_STORED_PENDING_COUNT;
        let is_listing_final = self.record_final_responses(&mut progress, is_truncated);
        match is_listing_final || is_truncated {
            true => progress.last_queries.clear(),
            false => self.record_queries(&mut progress),
        }
        if progress.pending.is_empty() && !plan.departures.may_hide_messages {
            progress.pending_retry = RetrySchedule::default();
        } else if plan.is_exhaustive {
            progress.pending_retry.record_attempt(plan.now);
        }
        if plan.scope == Scope::All
            && self.has_enough_responses()
            && !self.may_have_hidden_messages()
            && (is_listing_final || !(plan.is_past_cutoff() || self.receiver.router().is_correcting_clock()))
        {
            // The clock may have been set back since the plan, and a time in the future would hide newer hints.
            let start_time = plan.now.min(self.receiver.router().now() - self.opened_at.elapsed());
            progress.last_full_poll = Some(if is_listing_final { plan.now } else { start_time });
            progress.last_queries.retain(|_, query| query.result == QueryResult::Departed);
            progress.listed_relays =
                self.sources.iter().filter(|source| source.has_complete_listing()).map(|source| source.relay).collect();
        }
        if progress.pending != plan.progress.pending || progress.pending.len() == MAX_STORED_PENDING_COUNT {
            self.record_pending_envelopes(&mut progress.pending)?;
        }
        progress.pending.truncate(MAX_STORED_PENDING_COUNT);
        self.plan.is_exhaustive = false;
        self.plan.save_progress(self.receiver, progress)
    }

    /// Leaves the relisting due if the device may be offline, or deferred relays may hide an envelope.
    fn save_relisting(&mut self) -> Result<(), StoreError> {
        if !self.has_response() || self.plan.needs_deferred_fetch() {
            return Ok(());
        }
        let final_relays = self.has_enough_responses().then(|| self.list_final_relays());
        self.plan.save_relisting(self.receiver, final_relays)
    }

    fn list_final_relays(&self) -> BTreeSet<RelayIndex> {
        self.sources.iter().filter(|source| source.has_final_response()).map(|source| source.relay).collect()
    }

    /// Updates the `final_relays` of `progress`. Returns whether every saved envelope has an honest holder among them.
    fn record_final_responses(&self, progress: &mut FetchState, is_truncated: bool) -> bool {
        let plan = &self.plan;
        if is_truncated {
            progress.clear_final_responses(plan.get_put_cutoff());
        }
        if is_truncated || !plan.is_past_cutoff() {
            return false;
        }
        let relays = self.list_final_relays();
        if plan.is_listed() {
            // A relay that was not asked again may have rebuilt a fragment of a pending envelope.
            if plan.is_exhaustive || progress.pending.is_empty() {
                progress.final_relays.extend(relays);
            }
            return true;
        }
        let unlisted_count = self.count_sources(|source| source.is_candidate && !source.has_final_response());
        if !relays.is_empty() {
            progress.final_relays = relays;
            progress.final_relays.extend(plan.list_former_members());
        }
        let departures = self.find_departures();
        let is_final = !departures.may_hide_messages
            && unlisted_count + departures.unconfirmed_count < plan.coding().required_count.into();
        progress.final_listing_time = is_final.then(|| plan.directory.timestamp());
        is_final
    }

    /// Updates the `last_queries` of `progress`.
    fn record_queries(&self, progress: &mut FetchState) {
        for source in &self.sources {
            let result = match source.state {
                SourceState::Unqueried | SourceState::Deferred => None,
                _ if source.is_candidate => (self.plan.scope == Scope::All && source.is_finished())
                    .then(|| QueryResult::Listed { is_final: source.has_final_response() }),
                // Without any response, the device may be offline.
                _ => (!source.has_responded && self.has_response()).then_some(QueryResult::Departed),
            };
            progress.last_queries.extend(result.map(|result| (source.relay, Query { time: self.plan.now, result })));
        }
    }

    /// Reports the `pending` envelopes that have changed, and removes those whose messages are delivered. The next
    /// fetch sends their tombstones.
    fn record_pending_envelopes(&mut self, pending: &mut Vec<PendingEnvelope>) -> Result<(), StoreError> {
        let plan = &self.plan;
        let changes = self.receiver.store().write(|transaction| {
            let changes = record_pending_envelopes(transaction, plan.address, pending, is_envelope_committed)?;
            discard_seals(self.receiver, transaction, &changes.superseded_seals).map(|()| changes)
        })?;
        self.has_unreported_envelopes |= changes.is_truncated;
        for envelope in pending.iter() {
            if envelope.compute_id().is_some_and(|id| changes.changed_ids.contains(&id)) {
                let message = envelope.build_report(plan.address.epoch, plan.coding());
                self.receiver.inbox.handle_event(ReceiveEvent::Pending(message))?;
            }
        }
        for seal in changes.superseded_seals {
            self.assembler.remove_assembly(seal.envelope_id, seal.token_id);
            pending.retain(|envelope| envelope.compute_id() != Some(seal.envelope_id));
        }
        Ok(())
    }
}
