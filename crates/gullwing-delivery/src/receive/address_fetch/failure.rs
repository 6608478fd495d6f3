//! Whether repeating a fetch soon could achieve more.

use gullwing_protocol::time::Timestamp;
use gullwing_runtime::store::StoreError;

use super::AddressFetch;
use super::source::{FetchSource, SourceState};
use crate::receive::assembler::Assembly;
use crate::receive::failures::{FAILURES, FailurePeriod};
use crate::receive::time_limit::TimeLimit;

fn is_missed(source: &FetchSource) -> bool {
    source.is_candidate && (matches!(source.state, SourceState::Overloaded | SourceState::Failed) || source.has_work())
}

impl AddressFetch<'_> {
    /// Returns whether relays that refused or did not respond have left the listing or an envelope unfinished. Cover
    /// counts too, or a guard could recognize a message by the retry.
    fn has_missed_relays(&self) -> bool {
        let can_be_completed = |assembly: &Assembly| {
            let missed_count =
                self.count_sources(|source| is_missed(source) && !assembly.relays.contains(&source.relay));
            assembly.search_start.is_some()
                && !assembly.is_opened()
                && missed_count > 0
                && assembly.count_indexes() + missed_count >= self.plan.coding().required_count.into()
        };
        (!self.has_enough_responses() && self.sources.iter().any(is_missed) && !self.has_departed_holders())
            || self.assembler.iter().any(can_be_completed)
    }

    /// Returns whether its poll asks the missed relays again. Each attempt at silent relays takes seconds, so a poll for
    /// which a user waits repeats only the first of a failure period.
    pub(crate) fn should_retry(&self) -> bool {
        self.has_missed_relays()
            && (!self.plan.is_explicit
                || self.plan.failure_period.is_some_and(|period| period.recent_count == 1)
                || self.sources.iter().any(|source| source.state == SourceState::Overloaded))
    }

    /// Returns whether it has missed relays or a half, or an envelope is delivered and not erased.
    pub(crate) fn has_failed(&self) -> bool {
        self.has_missed_relays()
            || self.has_failed_acknowledgements()
            || self.needs_second_listing()
            || self.halves.companion.as_ref().is_some_and(|companion| companion.has_failed())
    }

    /// Continues the fetch with the relays that it has missed. The others are not asked again.
    pub(crate) async fn retry_missed_relays(&mut self, limit: TimeLimit) -> Result<(), StoreError> {
        for source in self.sources.iter_mut().filter(|source| is_missed(source) && !source.has_work()) {
            source.state = SourceState::Unqueried;
        }
        self.is_offline = false;
        self.sink.start_listing();
        self.run_until_idle(limit).await?;
        self.fetch_other_half(limit).await
    }

    /// Starts, continues or ends the stored failure period of the address, after an attempt from `start_time`.
    pub(crate) fn record_outcome(&mut self, start_time: Timestamp) -> Result<(), StoreError> {
        let (address, has_failed) = (&self.plan.address, self.has_failed());
        if has_failed || self.plan.failure_period.is_some() {
            self.plan.failure_period = self.receiver.store().write(|transaction| {
                if !has_failed {
                    return FAILURES.delete(transaction, address).map(|_| None);
                }
                let mut period =
                    FailurePeriod::add_failure(FAILURES.get(transaction, address)?, start_time, self.is_offline);
                period.lacks_only_fragments = self.has_enough_responses() && !self.has_failed_acknowledgements();
                FAILURES.put(transaction, address, &period).map(|()| Some(period))
            })?;
        }
        Ok(())
    }
}
