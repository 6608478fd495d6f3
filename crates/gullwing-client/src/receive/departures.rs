//! Inactive relays whose fragments have not been repaired.
//!
//! If a relay left alone, its peers have rebuilt its fragments elsewhere. Relays that left together may have taken a
//! whole message with them, so a poll asks them, since they may still run, and is not complete without them.

use std::time::Duration;

use gullwing_protocol::directory::{DirectoryView, RelayIndex};
use gullwing_protocol::placement::Placement;
use gullwing_protocol::time::Timestamp;

/// The time within which a departed relay's fragments are assumed to be rebuilt: four times the measured one.
const REPAIR_DURATION: Duration = Duration::from_mins(5);

/// The inactive members of one placement.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Departures {
    /// How many left too recently for a repair. They count like relays that do not answer.
    pub recent_count: usize,
    /// Whether so many left together that a saved message may be invisible, whatever the other relays answer.
    pub may_hide_messages: bool,
}

/// Examines the members of `placement` that are not `is_listed`, for an address that nobody used before `first_use`.
pub(super) fn find_departures(
    directory: &DirectoryView,
    placement: &Placement,
    is_listed: impl Fn(RelayIndex) -> bool,
    first_use: Timestamp,
) -> Departures {
    let members = placement.members.iter().filter(|&&relay| !is_listed(relay));
    let inactive_members = members.filter_map(|&relay| directory.get_relay(relay)).filter(|entry| !entry.is_active());
    let times: Vec<_> = inactive_members.filter_map(|entry| entry.activity_changes.last().copied()).collect();
    let count_until =
        |end: Timestamp| times.iter().filter(|&&time| (time..time + REPAIR_DURATION).contains(&end)).count();
    let coding = directory.parameters().coding;
    let may_hide_messages = times.iter().any(|&time| {
        // Relays that left before `first_use` hold a message only if its sender was partitioned together with them.
        let min_count = if time < first_use { coding.fragment_count } else { coding.required_count };
        count_until(time) >= min_count.into()
    });
    let recent_count = count_until(directory.timestamp()).min(usize::from(coding.required_count) - 1);
    Departures { recent_count, may_hide_messages }
}
