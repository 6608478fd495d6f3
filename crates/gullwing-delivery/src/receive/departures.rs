//! Which inactive members of a placement a poll must count as unread.
//!
//! **The invariant of a complete poll.** Fewer than k of an address's members are [absent](UnrepairedPeriod::is_absent).
//! A saved envelope has n holders, of which at most n - k withhold it, so such a poll has seen it. "Complete polls" in
//! `docs/replication.md` states what it still cannot know.

use gullwing_protocol::directory::{DirectoryView, RelayEntry, RelayIndex};
use gullwing_protocol::placement::{Listing, Placement, REPAIR_DURATION, UnrepairedPeriod};
use gullwing_protocol::time::Timestamp;
use itertools::Itertools as _;

/// The inactive members of one placement.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Departures {
    /// How many are not known to be repaired, up to k - 1. They count like relays that do not answer.
    pub unconfirmed_count: usize,
    /// Whether so many left without a repair that a saved message may be invisible, whatever the other relays answer.
    pub may_hide_messages: bool,
    /// Whether any has left since the first use of the address, so that the repair time matters.
    pub needs_repair_time: bool,
}

/// Examines the members of `placement` that are not `is_listed`, for an address that nobody used before `first_use`.
/// The departures up to `repair_time` are confirmed as repaired. For `is_silent`, see [`has_partitioned_holders`].
pub(super) fn find_departures(
    directory: &DirectoryView,
    placement: &Placement,
    is_listed: impl Fn(RelayIndex) -> bool,
    is_silent: impl Fn(RelayIndex) -> bool,
    first_use: Timestamp,
    repair_time: Timestamp,
) -> Departures {
    let members = placement.members.iter().filter(|&&relay| !is_listed(relay));
    let members = members.filter_map(|&relay| directory.get_relay(relay)).filter(|entry| !entry.is_active());
    let count_absent_members = |repair_time| {
        let period = UnrepairedPeriod { put_opening: first_use, repair_time };
        members.clone().filter(|entry| period.is_absent(entry, Listing::Missing)).count()
    };
    let unconfirmed_count = count_absent_members(repair_time);
    let max_count = usize::from(directory.parameters().coding.required_count) - 1;
    Departures {
        unconfirmed_count: unconfirmed_count.min(max_count),
        may_hide_messages: unconfirmed_count > max_count
            || has_partitioned_holders(directory, placement, &is_listed, is_silent, first_use),
        needs_repair_time: count_absent_members(Timestamp(0)) > 0,
    }
}

/// Returns whether n members left together, of which k are still away and not `is_listed`. No confirmation covers them:
/// behind a partition, they accept puts even for an epoch that opens later. An active member that `is_silent` just after
/// its return may have left again.
fn has_partitioned_holders<'a>(
    directory: &'a DirectoryView,
    placement: &Placement,
    is_listed: impl Fn(RelayIndex) -> bool,
    is_silent: impl Fn(RelayIndex) -> bool,
    first_use: Timestamp,
) -> bool {
    let all_entries = placement.members.iter().filter_map(|&relay| directory.get_relay(relay));
    let (entries, coding) =
        (all_entries.clone().filter(|entry| !is_listed(entry.index)), directory.parameters().coding);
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
    entries.clone().flat_map(list_departures).any(|end| {
        let is_joint = |time: Timestamp| (time..time + REPAIR_DURATION).contains(&end);
        let absent_count = entries.clone().filter(|entry| list_departures(entry).any(is_joint)).count();
        // One that has returned since may have lost its fragment.
        let was_partitioned = |entry: &&'a RelayEntry| {
            let mut absences = entry.activity_changes.get(1..).unwrap_or_default().chunks(2);
            absences.any(|absence| is_joint(absence[0]) && absence.get(1).is_none_or(|&time| time >= first_use))
                || list_departures(entry).any(is_joint)
        };
        absent_count >= coding.required_count.into()
            && all_entries.clone().filter(was_partitioned).count() >= coding.fragment_count.into()
    })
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
