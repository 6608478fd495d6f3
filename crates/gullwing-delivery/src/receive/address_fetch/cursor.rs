//! The resumption of a listing that was interrupted among withheld parts.
//!
//! A fetch with a cursor first lists from there to the end, and then lists the whole mailbox. Only that second listing
//! counts as a response, so a wrong cursor costs time but hides nothing.

use gullwing_protocol::compact::TokenPrefix;
use gullwing_runtime::store::{StoreError, Transaction};
use itertools::Itertools as _;

use super::AddressFetch;
use super::source::{FetchSource, SourceState};
use crate::receive::withheld_parts::LISTING_CURSORS;

impl AddressFetch<'_> {
    /// Returns whether the current listing has omitted the token ids before the cursor.
    pub(super) fn is_resuming(&self) -> bool {
        self.sources.iter().any(|source| source.origin != TokenPrefix::MIN)
    }

    /// Starts the listing of the whole mailbox, if the current one is resumed. Returns whether it did.
    pub(super) fn restart_resumed_listing(&mut self) -> bool {
        if !self.is_resuming() {
            return false;
        }
        for source in &mut self.sources {
            (source.origin, source.has_backlog) = (TokenPrefix::MIN, false);
            if source.state == SourceState::Asked {
                source.start_listing(&mut self.exchange);
            }
        }
        self.withheld_prefixes.clear();
        true
    }

    /// Returns where the k-th most advanced source should resume, which is the start once it has reached the end.
    pub(super) fn compute_cursor(&self) -> TokenPrefix {
        // A relay that has no backlog reaches the end at once, which says nothing about the holders of one.
        let is_unfinished =
            |source: &FetchSource| !source.is_finished() && (source.has_backlog || source.is_responsive());
        let has_unfinished_holders = self.count_sources(is_unfinished) >= self.plan.coding().required_count.into();
        let asked_sources = self.sources.iter().filter(|source| {
            source.state == SourceState::Asked
                && !(has_unfinished_holders && source.is_finished() && !source.has_backlog)
        });
        let mut sources = asked_sources.sorted_by_key(|source| {
            std::cmp::Reverse(source.ranges.first().map_or(TokenPrefix([u8::MAX; _]), |range| range.start))
        });
        let Some(source) = sources.nth(usize::from(self.plan.coding().required_count) - 1) else { return self.cursor };
        let Some(range) = source.ranges.first() else { return TokenPrefix::MIN };
        let prefixes = self.withheld_prefixes.range(range.start..);
        match prefixes.take_while(|&&prefix| source.find_range(prefix) == Some(0)).last() {
            Some(prefix) => TokenPrefix(u128::from_be_bytes(prefix.0).wrapping_add(1).to_be_bytes()),
            None if self.withheld_prefixes.is_empty() => self.cursor,
            None => range.start,
        }
    }

    pub(super) fn save_cursor(&mut self, transaction: &mut dyn Transaction) -> Result<(), StoreError> {
        let withheld_assemblies = self.assembler.iter().filter(|assembly| assembly.is_withheld);
        self.withheld_prefixes.extend(withheld_assemblies.map(|assembly| TokenPrefix::from(assembly.token_id)));
        let cursor = self.compute_cursor();
        match cursor {
            _ if std::mem::replace(&mut self.cursor, cursor) == cursor => Ok(()),
            TokenPrefix::MIN => LISTING_CURSORS.delete(transaction, &self.plan.address).map(drop),
            _ => LISTING_CURSORS.put(transaction, &self.plan.address, &cursor),
        }
    }
}
