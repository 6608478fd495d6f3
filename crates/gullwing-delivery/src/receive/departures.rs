//! Inactive relays whose fragments have not been repaired.
//!
//! Relays that left together, or since the last repair that their peers confirm, may have taken a whole message with
//! them. So a poll asks them, since they may still run, and is not complete without them. The
//! same holds if a member has reported that a departure was not repaired, and has then left too.

use gullwing_protocol::directory::{DirectoryView, RelayEntry, RelayIndex};
use gullwing_protocol::placement::{Placement, REPAIR_DURATION};
use gullwing_protocol::time::Timestamp;
use itertools::Itertools as _;

/// The inactive members of one placement.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Departures {
    /// How many are probably not repaired, up to k - 1. They count like relays that do not answer.
    pub recent_count: usize,
    /// Whether so many left without a repair that a saved message may be invisible, whatever the other relays answer.
    pub may_hide_messages: bool,
    /// When the last one left, if that was after the first use of the address.
    pub last_time: Option<Timestamp>,
}

/// Examines the members of `placement` that are not `is_listed`, for an address that nobody used before `first_use`.
/// An active member that `is_silent` just after its return may have left again. Without a `repair_time`, a departure
/// counts as repaired after [`REPAIR_DURATION`].
pub(super) fn find_departures<'a>(
    directory: &'a DirectoryView,
    placement: &Placement,
    is_listed: impl Fn(RelayIndex) -> bool,
    is_silent: impl Fn(RelayIndex) -> bool,
    first_use: Timestamp,
    repair_time: Option<Timestamp>,
) -> Departures {
    let members = placement.members.iter().filter(|&&relay| !is_listed(relay));
    let entries = members.filter_map(|&relay| directory.get_relay(relay));
    let times: Vec<_> = entries.clone().filter_map(RelayEntry::get_departure_time).collect();
    let count_until =
        |end: Timestamp| times.iter().filter(|&&time| (time..time + REPAIR_DURATION).contains(&end)).count();
    let coding = directory.parameters().coding;
    let list_departures = |entry: &'a RelayEntry| {
        let changes = &entry.activity_changes[..];
        list_unrepaired_departures(match changes {
            _ if !entry.is_active() => changes,
            [earlier_changes @ .., _] if is_silent(entry.index) && has_just_returned(directory, entry) => {
                earlier_changes
            }
            _ => &[],
        })
    };
    let may_hide_messages = entries.clone().flat_map(list_departures).any(|end| {
        let is_joint = |time: Timestamp| (time..time + REPAIR_DURATION).contains(&end);
        let absent_count = entries.clone().filter(|entry| list_departures(entry).any(is_joint)).count();
        // Relays that left before `first_use` hold a message only if its sender was partitioned together with n of them.
        // One that has returned since may have lost its fragment.
        let was_partitioned = |entry: &&'a RelayEntry| {
            let mut absences = entry.activity_changes.get(1..).unwrap_or_default().chunks(2);
            absences.any(|absence| is_joint(absence[0]) && absence.get(1).is_none_or(|&time| time >= first_use))
                || list_departures(entry).any(is_joint)
        };
        let all_entries = placement.members.iter().filter_map(|&relay| directory.get_relay(relay));
        absent_count >= coding.required_count.into()
            && (end >= first_use || all_entries.filter(was_partitioned).count() >= coding.fragment_count.into())
    });
    let max_count = usize::from(coding.required_count) - 1;
    let is_unconfirmed = |time: Timestamp| time >= first_use && repair_time.is_some_and(|end| time > end);
    let unconfirmed_count = times.iter().filter(|&&time| is_unconfirmed(time)).count();
    let mut departures = Departures {
        recent_count: count_until(directory.timestamp()).max(unconfirmed_count).min(max_count),
        may_hide_messages: may_hide_messages || unconfirmed_count > max_count,
        last_time: times.iter().copied().max().filter(|&time| time >= first_use),
    };
    for entry in entries {
        // A report names no group. It concerns this one if another member had just left.
        let Some(time) = entry.get_report_time().filter(|&time| time >= first_use) else { continue };
        let has_own_departure =
            entry.get_departure_time().is_some_and(|own| (own..own + REPAIR_DURATION).contains(&time));
        if count_until(time) > has_own_departure.into() && times.len() > max_count {
            // While the reporter is listed, its response shows the envelope as pending.
            departures.recent_count = max_count;
            departures.may_hide_messages |= !entry.is_active();
        }
    }
    departures
}

/// Returns whether the relay of `entry` is active again, for too short a time for a repair.
pub(super) fn has_just_returned(directory: &DirectoryView, entry: &RelayEntry) -> bool {
    entry.is_active()
        && matches!(entry.activity_changes[..], [_, .., time] if directory.timestamp() < time + REPAIR_DURATION)
}

/// Returns the departure with which `changes` end, and the earlier ones after which the relay was back too briefly for
/// a repair.
fn list_unrepaired_departures(changes: &[Timestamp]) -> impl Iterator<Item = Timestamp> {
    let active_periods =
        changes.rchunks_exact(2).take_while_inclusive(|period| period[1] < period[0] + REPAIR_DURATION);
    active_periods.map(|period| period[1])
}
