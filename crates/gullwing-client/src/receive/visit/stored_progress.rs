//! What one visit stores for the next: pending envelopes, final responses and poll times.

use gullwing_protocol::cover::CoverRequest;
use tokio::time::Instant;

use super::Visit;
use crate::event::Event;
use crate::receive::cover;
use crate::receive::inbox::discard_seals;
use crate::receive::plan::{Plan, Scope};
use crate::receive::progress::PendingEnvelope;
use crate::receive::retry_schedule::RetrySchedule;
use crate::receive::superseded::record_pending_envelopes;
use crate::store::StoreError;

/// The most pending envelopes that are stored per address, at up to k-1 fragments each. With more, no response counts
/// as final, so the epoch stays open and later polls fetch them again.
const MAX_STORED_PENDING_COUNT: usize = 256;

impl Visit<'_> {
    pub(super) fn load_pending_fragments(&mut self) {
        let Plan { progress, key, directory, is_retrying_pending, .. } = &mut self.plan;
        let search_start = is_retrying_pending.then(Instant::now);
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
        if self.has_enough_responses() && self.sources.iter().any(|source| source.cover != CoverRequest::default()) {
            cover::record_cover(self.client, plan.address)?;
        }
        let mut progress = plan.progress.clone();
        progress.pending = self.assembler.list_pending_envelopes();
        if self.assembler.has_overflowed() || progress.pending.len() > MAX_STORED_PENDING_COUNT {
            progress.pending.truncate(MAX_STORED_PENDING_COUNT);
            progress.final_relays.clear();
        } else if plan.is_past_cutoff() {
            progress
                .final_relays
                .extend(self.sources.iter().filter(|source| source.has_final_response()).map(|source| source.relay));
        }
        if progress.pending.is_empty() {
            progress.pending_retry = RetrySchedule::default();
        } else if plan.is_retrying_pending {
            progress.pending_retry.record_attempt(plan.now);
        }
        progress.starvation.record_poll(self.has_enough_responses(), plan.now);
        if plan.scope == Scope::All && self.has_enough_responses() && !self.may_have_hidden_messages() {
            progress.last_full_poll = Some(plan.now);
            progress.listed_relays =
                self.sources.iter().filter(|source| source.is_finished()).map(|source| source.relay).collect();
        }
        if progress.pending != plan.progress.pending {
            self.discard_superseded_envelopes(&mut progress.pending)?;
        }
        let plan = &mut self.plan;
        for envelope in progress.pending.iter().filter(|envelope| !plan.progress.pending.contains(envelope)) {
            self.client.emit_event(|| Event::Pending(envelope.build_report(plan.address.epoch, plan.coding())));
        }
        plan.is_retrying_pending = false;
        plan.save_progress(self.client, progress)
    }

    /// Removes the `pending` envelopes whose messages are delivered. The next visit sends their tombstones.
    fn discard_superseded_envelopes(&mut self, pending: &mut Vec<PendingEnvelope>) -> Result<(), StoreError> {
        let seals = self.client.store().write(|transaction| {
            let seals = record_pending_envelopes(transaction, self.plan.address, pending)?;
            discard_seals(transaction, &self.plan, &seals).map(|()| seals)
        })?;
        for seal in seals {
            self.assembler.remove_assembly(seal.envelope_id, seal.token_id);
            pending.retain(|envelope| envelope.compute_id() != Some(seal.envelope_id));
        }
        Ok(())
    }
}
