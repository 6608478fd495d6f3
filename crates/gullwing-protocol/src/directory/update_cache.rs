//! Bounds the work of serving directory updates, whichever values of `since` the requesters choose.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::{Directory, DirectoryView};
use crate::time::Timestamp;

/// The changes in a served update are at most this percentage of the length of those that were requested.
const MAX_LENGTH_PERCENT: usize = 125;

/// The updates to one directory version. Their lengths form a geometric series, so a directory of 3,000 relays has
/// at most 55 of them, with five times its length in total.
#[derive(Default)]
pub struct UpdateCache {
    version: Option<u64>,
    /// By `since`. Each is encoded on first use.
    updates: BTreeMap<Timestamp, Option<Arc<[u8]>>>,
}

impl UpdateCache {
    /// Returns the result of [`DirectoryView::encode_update`] for `since` or an earlier time.
    pub fn get_update(&mut self, view: &DirectoryView, since: Timestamp) -> Option<Arc<[u8]>> {
        if self.version.replace(view.version()) != Some(view.version()) {
            self.updates = list_start_times(view.directory()).into_iter().map(|time| (time, None)).collect();
        }
        let (&start_time, update) = self.updates.range_mut(..=since).next_back()?;
        if update.is_none() {
            *update = view.encode_update(start_time).map(Arc::from);
        }
        update.clone()
    }
}

/// Returns the encoded length of the changes at each time after the start of the history.
fn measure_changes(directory: &Directory) -> BTreeMap<Timestamp, usize> {
    let mut lengths = BTreeMap::new();
    let mut add_change = |time, length: std::io::Result<usize>| {
        if time > directory.history_start {
            *lengths.entry(time).or_default() += length.expect("an entry's length fits usize");
        }
    };
    for relay in &directory.relays {
        add_change(relay.updated_at, borsh::object_length(relay));
        relay.activity_changes.iter().for_each(|&time| add_change(time, borsh::object_length(&relay.index)));
    }
    directory.issuers.iter().for_each(|issuer| add_change(issuer.updated_at, borsh::object_length(issuer)));
    add_change(directory.settings.updated_at, borsh::object_length(&directory.settings));
    lengths
}

fn list_start_times(directory: &Directory) -> Vec<Timestamp> {
    let lengths = measure_changes(directory);
    let mut remaining_length: usize = lengths.values().sum();
    // An update from before the last of these has every entry.
    let mut times = vec![Timestamp(0), directory.history_start, directory.settings.restarted_at];
    let mut served_length = remaining_length;
    for (time, length) in lengths {
        remaining_length -= length;
        if served_length * 100 > remaining_length * MAX_LENGTH_PERCENT {
            times.push(time);
            served_length = remaining_length;
        }
    }
    times
}
