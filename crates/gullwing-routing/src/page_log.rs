//! The stored progress of directory downloads that were interrupted.
//!
//! A position shows which connection a download continues, so each guard has its own pages, for one epoch.

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::directory::{DirectoryError, DirectoryView, RelayIndex};
use gullwing_protocol::directory_page::{PageQuery, PartialDirectory};
use gullwing_protocol::time::{Epoch, Timestamp};
use gullwing_runtime::store::{Store, StoreError, Table, Transaction};

use crate::error::RoutingError;

/// The pages by their pass and query. An empty one records that the update in place of its pass was slow.
const PAGES: Table<(PageSource, u32, PageQuery), Vec<u8>> = Table::local("directory_pages");
/// Bounds what one guard can make a client store. It is twice the longest update.
const MAX_TOTAL_LENGTH: usize = 22_000_000;
/// What a page counts towards that bound at least.
const MIN_PAGE_COST: usize = 1024;

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct PageSource {
    guard: RelayIndex,
    epoch: Epoch,
    base_version: u64,
}

/// The pages that one guard has served, applied to a copy of the client's directory.
pub(crate) struct PageLog<'a> {
    store: &'a dyn Store,
    source: PageSource,
    pub partial: PartialDirectory<'a>,
    /// Whether a pass has begun, or must replace a slow update.
    pub needs_page: bool,
    total_length: usize,
}

impl<'a> PageLog<'a> {
    /// Reads the pages that `guard` has served in `epoch` for the changes to `base` after `since`.
    pub fn load(
        store: &'a dyn Store,
        (guard, epoch): (RelayIndex, Epoch),
        base: &'a DirectoryView,
        since: Timestamp,
    ) -> Result<Self, StoreError> {
        let source = PageSource { guard, epoch, base_version: base.version() };
        let partial = PartialDirectory::new(base.directory(), since);
        let mut log = Self { store, source, partial, needs_page: false, total_length: 0 };
        while let Some(page) = store.read(|transaction| PAGES.get(transaction, &log.get_key()))? {
            log.needs_page = true;
            if page.is_empty() || log.apply_page(&page).is_err() {
                break;
            }
        }
        Ok(log)
    }

    fn get_key(&self) -> (PageSource, u32, PageQuery) {
        (self.source, self.partial.get_pass_count(), self.partial.get_query())
    }

    fn apply_page(&mut self, page: &[u8]) -> Result<(), DirectoryError> {
        self.total_length += page.len().max(MIN_PAGE_COST);
        if self.total_length > MAX_TOTAL_LENGTH {
            return Err(std::io::Error::other(format!("the pages exceed {MAX_TOTAL_LENGTH} bytes")).into());
        }
        self.partial.apply_page(page)?;
        self.needs_page = self.partial.get_query().position > 0;
        Ok(())
    }

    /// Applies and stores the next page.
    pub fn add_page(&mut self, page: Vec<u8>) -> Result<(), RoutingError> {
        let key = self.get_key();
        self.apply_page(&page)?;
        Ok(self.store.write(|transaction| PAGES.put(transaction, &key, &page))?)
    }

    /// Makes later downloads use pages in place of the current update, and deletes the pages of earlier epochs.
    pub fn record_slow_update(&self) -> Result<(), StoreError> {
        let key = self.get_key();
        self.store.write(|transaction| {
            PAGES.delete_matching(transaction, |(source, ..), _| source.epoch + 1 < self.source.epoch)?;
            if PAGES.contains(transaction, &key)? { Ok(()) } else { PAGES.put(transaction, &key, &Vec::new()) }
        })
    }

    /// Makes the next download start with an update again.
    pub fn clear_pages(&self) -> Result<(), StoreError> {
        let is_own = |(source, ..): &(PageSource, u32, PageQuery), _: &Vec<u8>| *source == self.source;
        self.store.write(|transaction| PAGES.delete_matching(transaction, is_own).map(drop))
    }
}

/// Deletes the pages for the bases before `version`.
pub(crate) fn delete_obsolete_pages(transaction: &mut dyn Transaction, version: u64) -> Result<(), StoreError> {
    PAGES.delete_matching(transaction, |(source, ..), _| source.base_version < version).map(drop)
}
