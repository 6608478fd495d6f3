//! Which pages of a backlog are requested next.
//!
//! The token ids are divided into ranges that are fetched in parallel, so that a fast link is full. In each range the
//! holders advance together, so that on a slow link the fragments of an envelope arrive close together and an
//! interruption wastes few.

use gullwing_protocol::compact::TokenPrefix;
use gullwing_protocol::request::FIRST_PAGE_LENGTH;
use itertools::Itertools as _;

use super::source::{FetchSource, PAGE_LENGTH, SourceState};

const MAX_RANGE_COUNT: usize = 32;

/// The least expected number of envelopes in a range. Nine in ten such ranges fit one page.
const MIN_RANGE_LENGTH: usize = 12;

/// How many ranges are started for each page that k holders have sent.
const RANGES_PER_PAGE: usize = 8;

/// With this many envelopes in memory, only the relay that is furthest behind in a range is asked for its next page.
pub(super) const PAGING_WINDOW: usize = 2 * MAX_RANGE_COUNT * PAGE_LENGTH as usize;

#[derive(Default)]
pub(super) struct Pager {
    /// The first byte of the last token id of each range. Empty until k sources have announced a second page.
    last_bytes: Vec<u8>,
    started_range_count: usize,
}

impl Pager {
    /// Returns the indexes of the sources and ranges whose next page is due, in token order. `has_memory` says whether
    /// a source may advance past others.
    pub(super) fn list_due_pages(
        &mut self,
        sources: &mut [FetchSource],
        required_count: usize,
        has_memory: impl Fn(&FetchSource) -> bool,
    ) -> Vec<(usize, usize)> {
        self.start_ranges(sources, required_count);
        let last_started_byte = self.last_bytes.iter().take(self.started_range_count).next_back();
        let mut pages = Vec::new();
        for (source_index, source) in sources.iter().enumerate() {
            let has_memory = std::cell::LazyCell::new(|| has_memory(source));
            for (range_index, range) in source.ranges.iter().enumerate().filter(|(_, range)| range.request_id.is_none())
            {
                let is_behind = |other: &FetchSource| {
                    other.find_range(range.start).is_some_and(|index| other.ranges[index].start < range.start)
                };
                let level_count = sources.iter().filter(|other| is_paging(other) && !is_behind(other)).count();
                // A late holder is awaited only if its envelopes would overflow the memory.
                let is_awaited = |other: &FetchSource| {
                    is_behind(other) && (other.is_responsive() || (other.has_backlog && !*has_memory))
                };
                if (range_index == 0 || Some(&range.start.0[0]) <= last_started_byte)
                    && (!sources.iter().any(is_awaited) || (level_count >= required_count && *has_memory))
                {
                    pages.push((range.start, (source_index, range_index)));
                }
            }
        }
        pages.into_iter().sorted_unstable().map(|(_, indexes)| indexes).collect()
    }

    /// Each decision follows the k-th most advanced source, so that fewer cannot cause requests by lying.
    fn start_ranges(&mut self, sources: &mut [FetchSource], required_count: usize) {
        let paging_sources = sources.iter().filter(|source| is_paging(source) && source.page_count > 0);
        let page_counts = paging_sources.clone().map(|source| source.page_count);
        let Some(page_count) = page_counts.sorted_unstable().nth_back(required_count - 1) else { return };
        self.started_range_count = self.started_range_count.max(page_count * RANGES_PER_PAGE);
        if self.last_bytes.is_empty() {
            let starts = paging_sources
                .map(|source| source.ranges.first().map_or(TokenPrefix([u8::MAX; _]), |range| range.start));
            let first_byte = starts.max().map_or(0, |start| usize::from(start.0[0]));
            let byte_count = 256 - first_byte;
            let listed_byte_count = first_byte.saturating_sub(sources[0].origin.0[0].into()) + 1;
            let envelope_count = usize::from(FIRST_PAGE_LENGTH) * byte_count / listed_byte_count;
            let range_count = (envelope_count / MIN_RANGE_LENGTH).clamp(1, MAX_RANGE_COUNT.min(byte_count));
            self.last_bytes =
                (1..=range_count).map(|index| (first_byte + index * byte_count / range_count - 1) as u8).collect();
        }
        sources.iter_mut().for_each(|source| source.split_last_range(&self.last_bytes));
    }
}

/// Returns whether `source` has announced a second page, and has not failed.
fn is_paging(source: &FetchSource) -> bool {
    source.has_backlog && source.state == SourceState::Asked
}
