//! Which pages of a backlog are requested next.
//!
//! The token ids are divided into ranges that are fetched in parallel, so that a fast link is full. In each range the
//! holders advance together, so that on a slow link the fragments of an envelope arrive close together and an
//! interruption wastes few.

use std::cell::LazyCell;

use itertools::Itertools as _;
use tokio::time::{Instant, timeout_at};

use super::AddressFetch;
use super::source::{FetchSource, MAX_RANGE_COUNT, PAGE_LENGTH};
use crate::receive::assembler::Assembly;

/// With this many envelopes in memory, only the relay that is furthest behind in a range is asked for its next page.
pub(super) const PAGING_WINDOW: usize = 2 * MAX_RANGE_COUNT * PAGE_LENGTH as usize;

/// The most stored acknowledgements that a listing accompanies. It finds their envelopes erased at only some holders, and
/// searches for the other fragments.
const MAX_CONCURRENT_ENTRY_COUNT: usize = 100;

impl AddressFetch<'_> {
    /// Returns whether k relays have announced a second page. Fewer could be lying in order to cause requests.
    pub(super) fn has_backlog(&self) -> bool {
        self.count_sources(FetchSource::is_paging) >= self.plan.coding().required_count.into()
    }

    /// Waits until no other fetch is paging this address. The stored acknowledgements are then that one's.
    pub(super) async fn wait_for_other_backlog(&mut self, deadline: Instant) {
        let lock = self.receiver.backlog_locks.get_lock(self.plan.address);
        if lock.try_lock().is_err() {
            self.plan.acknowledgements.clear();
            timeout_at(deadline, lock.lock()).await.map(drop).ok();
        }
    }

    /// Makes this the only fetch that is paging the address, if it has found a backlog.
    pub(super) async fn lock_backlog(&mut self, deadline: Instant) {
        let is_paging = |source: &FetchSource| source.is_paging() && source.is_responsive();
        if self.backlog_guard.is_none() && self.has_backlog() && self.sources.iter().any(is_paging) {
            let lock = self.receiver.backlog_locks.get_lock(self.plan.address);
            self.backlog_guard = timeout_at(deadline, lock.lock_owned()).await.ok();
        }
    }

    /// Makes the listing wait for the queued acknowledgements, if an interrupted backlog has left them.
    pub(super) fn postpone_listing(&mut self, deadline: Instant) {
        let (now, is_backlog) =
            (Instant::now(), self.acknowledgements.count_unsent_entries() > MAX_CONCURRENT_ENTRY_COUNT);
        self.listing_time = is_backlog.then(|| now + deadline.saturating_duration_since(now) / 2);
    }

    /// Ends that wait once all but n - k relays have answered them, or one has failed. Returns whether it continues.
    pub(super) fn update_postponement(&mut self, now: Instant) -> bool {
        self.listing_time
            .take_if(|time| *time <= now || self.has_failure || !self.acknowledgements.awaits_working_relay());
        self.listing_time.is_some()
    }

    pub(super) fn request_next_pages(&mut self, now: Instant, deadline: Instant) {
        if self.acknowledgements.is_full() {
            return;
        }
        if self.has_backlog() {
            self.sources.iter_mut().for_each(FetchSource::split_ranges);
            self.align_ranges();
        }
        let page_count = self.sources.iter().filter(|source| source.has_backlog).map(|source| source.page_count).sum();
        self.range_window.update(page_count, self.count_sources(FetchSource::is_paging), now, deadline);
        for (source_index, range_index) in self.list_due_pages(self.range_window.range_count.min(MAX_RANGE_COUNT)) {
            self.sources[source_index].request_page(&mut self.exchange, &self.plan, range_index);
        }
        self.chain_first_pages();
    }

    /// Gives every holder the boundaries that k of them share. One with a few other fragments has estimated another density,
    /// and would take longer for its wider ranges while the envelopes of the others wait for it.
    fn align_ranges(&mut self) {
        let mut holder_counts = [0_usize; 256];
        for range in self.sources.iter().flat_map(|source| &source.ranges) {
            holder_counts[usize::from(range.last_byte)] += 1;
        }
        for (last_byte, holder_count) in (0..u8::MAX).zip(holder_counts) {
            if holder_count >= self.plan.coding().required_count.into() {
                self.sources.iter_mut().for_each(|source| source.divide_range(last_byte));
            }
        }
    }

    /// Returns the indexes of the sources and ranges whose next page is due, in token order. Beyond its first
    /// `range_count` ranges, a source only follows the others.
    fn list_due_pages(&self, range_count: usize) -> impl Iterator<Item = (usize, usize)> + use<> {
        let (required_count, mut pages) = (self.plan.coding().required_count.into(), Vec::new());
        for (source_index, source) in self.sources.iter().enumerate().filter(|(_, source)| source.is_responsive()) {
            // An unopened envelope counts only for its holders, so invented ones pause no other relay.
            let is_counted = |assembly: &&Assembly| assembly.is_opened() || assembly.relays.contains(&source.relay);
            let has_memory = LazyCell::new(|| self.assembler.iter().filter(is_counted).count() < PAGING_WINDOW);
            for (range_index, range) in source.ranges.iter().enumerate().filter(|(_, range)| range.request_id.is_none())
            {
                let is_ahead = |other: &FetchSource| {
                    let is_requested = |index: usize| {
                        other.ranges[index].start == range.start && other.ranges[index].request_id.is_some()
                    };
                    other.is_paging() && other.find_range(range.start).is_none_or(is_requested)
                };
                if range_index >= range_count && !self.sources.iter().any(is_ahead) {
                    continue;
                }
                let is_behind = |other: &FetchSource| {
                    other.find_range(range.start).is_some_and(|index| other.ranges[index].start < range.start)
                };
                let level_count = self.count_sources(|other| other.is_paging() && !is_behind(other));
                // A late holder is awaited only if its envelopes would overflow the memory.
                let is_awaited = |other: &FetchSource| {
                    is_behind(other) && (other.is_responsive() || (other.has_backlog && !*has_memory))
                };
                if !self.sources.iter().any(is_awaited) || (level_count >= required_count && *has_memory) {
                    pages.push((range.start, (source_index, range_index)));
                }
            }
        }
        pages.into_iter().sorted_unstable().map(|(_, indexes)| indexes)
    }
}
