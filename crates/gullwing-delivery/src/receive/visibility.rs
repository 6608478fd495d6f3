//! Which relays a complete poll is sure to ask, whichever directory version it has.
//!
//! A poll can be complete with any version that is not overdue, and behind a partition that version is not the newest.
//! So a sender reports a save only once each such version leads to the message.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use gullwing_protocol::directory::{DirectoryView, PlacementGroup, RelayEntry, RelayIndex};
use gullwing_protocol::genesis::{Coding, Parameters};
use gullwing_protocol::time::{Epoch, Timestamp};

use super::departures::find_departures;

/// The time from when a directory version is due until guards have it. It covers a block's delay, a view change and the
/// clock tolerance.
const PUBLICATION_MARGIN: Duration = Duration::from_secs(45);

/// Returns the age above which a directory version is overdue.
pub(super) fn get_max_directory_age(parameters: &Parameters) -> Duration {
    parameters.directory_interval() + PUBLICATION_MARGIN
}

/// Returns the most holders of an envelope that a complete poll may omit. With n - k + 1 of them, only k - 1 holders
/// would be asked, whose silence a poll tolerates.
pub(crate) fn get_max_unknown_count(Coding { required_count, fragment_count }: Coding) -> usize {
    (required_count - 1).min(fragment_count - required_count).into()
}

/// Returns the members of `group` that a poll which starts at `now` may omit, each with the time at which that ends.
/// The result may be empty if there are at most [`get_max_unknown_count`].
pub(crate) fn list_unknown_relays(
    directory: &DirectoryView,
    epoch: Epoch,
    group: PlacementGroup,
    genesis_time: Timestamp,
    now: Timestamp,
) -> BTreeMap<RelayIndex, Timestamp> {
    let (parameters, placement) = (directory.parameters(), directory.get_placement(epoch, group));
    let max_age = get_max_directory_age(parameters);
    // A much later time is from validators whose clocks were ahead.
    let period = now - max_age..now + max_age;
    let count_founding_changes =
        |entry: &RelayEntry| usize::from(entry.activity_changes.first() == Some(&genesis_time));
    let list_changes = |entry: &RelayEntry| -> Vec<_> {
        entry
            .activity_changes
            .iter()
            .copied()
            .skip(count_founding_changes(entry))
            .filter(|time| period.contains(time))
            .collect()
    };
    // Each change of a candidate adds at most one relay to the list.
    let candidates = placement.put_candidates.iter().filter_map(|&relay| directory.get_relay(relay));
    let mut unknown_relays = BTreeMap::new();
    if candidates.flat_map(list_changes).count() <= get_max_unknown_count(parameters.coding) {
        return unknown_relays;
    }
    // With epochs of a few seconds, a longer wait would outlast the message.
    let put_cutoff = parameters.calendar.get_put_cutoff(epoch);
    let mut content = directory.directory().clone();
    content.relays.retain(|entry| entry.class.phase == epoch.phase());
    let change_times: BTreeSet<_> = content.relays.iter().flat_map(list_changes).collect();
    for change_time in change_times.into_iter().rev() {
        content.timestamp = change_time - Duration::from_millis(1);
        for entry in &mut content.relays {
            let earlier_count = entry.activity_changes.partition_point(|&time| time < change_time);
            entry.activity_changes.truncate(earlier_count.max(count_founding_changes(entry)));
        }
        let old_directory = directory.trust_successor(content.clone(), None);
        let old_placement = old_directory.get_placement(epoch, group);
        let put_opening = parameters.calendar.get_put_opening(epoch);
        // The members may have told that poll that every departure was repaired.
        let departures =
            find_departures(&old_directory, &old_placement, |_| false, |_| false, put_opening, change_time);
        for &relay in &placement.members {
            let is_asked = departures.may_hide_messages || old_directory.is_relay_active(relay);
            if !(is_asked && old_placement.members.contains(&relay)) {
                unknown_relays.entry(relay).or_insert((change_time + max_age).min(put_cutoff));
            }
        }
    }
    unknown_relays
}
