//! The changes to a directory in pages, for a client whose connections end before an update does.
//!
//! Each page can come from another version, so the server keeps no state. Pages are not trusted: they only bring the
//! client's copy close enough for a short update, whose certificate covers the result.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::directory::{Directory, DirectoryError, DirectoryView, NetworkSettings};
use crate::hash::encode_value;
use crate::registry::{IssuerEntry, RelayEntry, RelayIndex};
use crate::time::Timestamp;

/// The position of issuer 0. A relay's position is its index.
const ISSUER_OFFSET: u64 = 1 << u32::BITS;

/// Selects the changes after `since` to the entries from `position` on.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PageQuery {
    /// At most the timestamp of the requester's copy.
    pub since: Timestamp,
    /// Zero, or the end of the previous page.
    pub position: u64,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Change {
    Relay(RelayEntry),
    Activity(RelayIndex, Vec<Timestamp>),
    Issuer(IssuerEntry),
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Page {
    timestamp: Timestamp,
    /// Whether it has every relay of its range, because `since` precedes the retained history.
    is_exhaustive: bool,
    /// The position of the next page, unless this is the last.
    end: Option<u64>,
    changes: Vec<Change>,
    /// Only in the last page.
    settings: Option<NetworkSettings>,
}

impl Directory {
    /// Returns the page for `query`. It ends with the first change that takes it to `length` bytes.
    pub fn encode_page(&self, PageQuery { since, position }: PageQuery, length: usize) -> Vec<u8> {
        let is_exhaustive = self.requires_all_entries(since);
        let is_new = |time| is_exhaustive || time > since;
        let first_relay = self.relays.partition_point(|relay| u64::from(relay.index.0) < position);
        let relays = self.relays[first_relay..].iter().filter_map(|relay| {
            let change = match relay.activity_changes.last() {
                _ if is_new(relay.updated_at) => Change::Relay(relay.clone()),
                Some(&time) if is_new(time) => Change::Activity(relay.index, relay.activity_changes.clone()),
                _ => return None,
            };
            Some((relay.index.0.into(), change))
        });
        let issuers: BTreeMap<_, _> =
            self.issuers.iter().map(|issuer| (ISSUER_OFFSET + u64::from(issuer.index.0), issuer)).collect();
        let issuers = issuers.range(position..).filter(|(_, issuer)| is_new(issuer.updated_at));
        let mut remaining_changes =
            relays.chain(issuers.map(|(&position, &issuer)| (position, Change::Issuer(issuer.clone()))));
        let (mut changes, mut total_length) = (Vec::new(), 0);
        while total_length < length.max(1)
            && let Some((_, change)) = remaining_changes.next()
        {
            total_length += borsh::object_length(&change).expect("an entry's length fits usize");
            changes.push(change);
        }
        let end = remaining_changes.next().map(|(position, _)| position);
        let settings = (end.is_none() && is_new(self.settings.updated_at)).then(|| self.settings.clone());
        encode_value(&Page { timestamp: self.timestamp, is_exhaustive, end, changes, settings })
    }
}

/// An unverified copy of a directory, to which pages are applied. A *pass* is the pages from position zero to the last.
pub struct PartialDirectory<'a> {
    /// Every entry is at least as new as its timestamp.
    pub(crate) directory: Cow<'a, Directory>,
    query: PageQuery,
    /// The earliest timestamp of the pages of the current pass.
    pass_timestamp: Option<Timestamp>,
    pass_count: u32,
}

impl<'a> PartialDirectory<'a> {
    /// Starts from `base`. The first pass asks for the changes after `since`, which is at most the timestamp of `base`.
    pub fn new(base: &'a Directory, since: Timestamp) -> Self {
        Self {
            directory: Cow::Borrowed(base),
            query: PageQuery { since, position: 0 },
            pass_timestamp: None,
            pass_count: 0,
        }
    }

    /// Returns the query for the next page. At position zero, an update from its `since` can replace the pass.
    pub fn get_query(&self) -> PageQuery {
        self.query
    }

    /// Returns the number of complete passes.
    pub fn get_pass_count(&self) -> u32 {
        self.pass_count
    }

    /// Applies the result of [`Directory::encode_page`] for [`Self::get_query`].
    pub fn apply_page(&mut self, bytes: &[u8]) -> Result<(), DirectoryError> {
        let Page { timestamp, is_exhaustive, end, changes, settings } = borsh::from_slice(bytes)?;
        if end.is_some_and(|end| end <= self.query.position) {
            return Err(DirectoryError::WrongBase);
        }
        let Directory { relays, issuers, settings: current_settings, .. } = self.directory.to_mut();
        if is_exhaustive {
            let range = self.query.position..end.unwrap_or(u64::MAX);
            relays.retain(|relay| !range.contains(&relay.index.0.into()));
        }
        for change in changes {
            match change {
                Change::Relay(relay) => match relays.binary_search_by_key(&relay.index, |other| other.index) {
                    Ok(position) => relays[position] = relay,
                    Err(position) => relays.insert(position, relay),
                },
                Change::Activity(index, times) => {
                    let position = relays.binary_search_by_key(&index, |relay| relay.index);
                    relays[position.map_err(|_| DirectoryError::WrongBase)?].activity_changes = times;
                }
                Change::Issuer(issuer) => {
                    issuers.retain(|other| other.index != issuer.index);
                    issuers.push(issuer);
                }
            }
        }
        if let Some(settings) = settings {
            *current_settings = settings;
        }
        let timestamp = self.pass_timestamp.map_or(timestamp, |time| time.min(timestamp));
        (self.query.position, self.pass_timestamp) = (end.unwrap_or(0), end.map(|_| timestamp));
        if end.is_none() {
            // The next update repeats the later changes.
            relays.iter_mut().for_each(|relay| relay.activity_changes.retain(|&time| time <= timestamp));
            self.directory.to_mut().timestamp = timestamp;
            (self.query.since, self.pass_count) = (timestamp, self.pass_count + 1);
        }
        Ok(())
    }
}

impl DirectoryView {
    /// Like [`Self::apply_update`], for the update that follows a complete pass of `partial`.
    pub fn apply_update_after_pages(
        &self,
        partial: &PartialDirectory,
        bytes: &[u8],
    ) -> Result<Arc<Self>, DirectoryError> {
        self.apply_update_to_base(&partial.directory, bytes)
    }
}
