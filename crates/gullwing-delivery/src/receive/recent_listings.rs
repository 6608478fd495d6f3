//! The listings that let frequent routine polls ask one holder each, in rotation (`journal/frequent-polls.md`).
//!
//! **At the end of a routine poll, n - k + 1 first choices have listed the address since [`MAX_LISTING_AGE`] before
//! its start.** One of them is an honest holder of every envelope that was saved before that time.
//!
//! **A poll omits holders only if another follows within that time,** to find a later envelope that the asked holder lacks.
//! So it must be one of an application that uses `draw_poll_delay`, which then returns no longer delay.

use std::collections::BTreeMap;
use std::time::Duration;

use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::time::Timestamp;
use parking_lot::Mutex;
use rand::{Rng, RngExt as _};
use tokio::time::Instant;

use super::address::AddressId;

/// For how long a listing replaces a request, and so the most by which lying holders delay a message.
const MAX_LISTING_AGE: Duration = Duration::from_secs(15);

/// A poll omits holders only if it and the poll before it each followed another within this time. After only two close
/// polls, the follow-up would usually cost more than the omission saves.
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(10);

/// For how long a holder that was late is not asked alone. Routing attributes the silence of a single request to the
/// middle for 2 minutes, so with a shorter time a holder could move the circuit through its whole middle sample.
const LATENESS_MEMORY: Duration = Duration::from_mins(3);

/// What the recent fetches of one address have shown.
///
/// Times are the starts of fetches by the calendar, which unlike the monotonic clock advances while the device sleeps.
#[derive(Default)]
pub(super) struct AddressHistory {
    /// The last listing by each first choice, oldest first.
    listings: Vec<(RelayIndex, Timestamp)>,
    late_times: BTreeMap<RelayIndex, Timestamp>,
    /// The last three fetches, oldest first.
    fetch_times: [Timestamp; 3],
}

impl AddressHistory {
    pub(super) fn record_listing(&mut self, relay: RelayIndex, time: Timestamp) {
        self.listings.retain(|&(other, _)| other != relay);
        self.listings.push((relay, time));
    }

    pub(super) fn record_lateness(&mut self, relay: RelayIndex, time: Timestamp) {
        self.late_times.insert(relay, time);
    }

    /// Makes the next poll omit no relay.
    pub(super) fn clear_listings(&mut self) {
        self.listings.clear();
    }

    /// Returns the relays whose listings count for a poll at `now`, newest first.
    pub(super) fn list_recent_relays(&self, now: Timestamp) -> impl Iterator<Item = RelayIndex> {
        // A clock that was set back to before a listing makes it too old.
        let is_within = move |time: Timestamp, duration| (time..time + duration).contains(&now);
        let is_frequent = self.fetch_times[1] < self.fetch_times[0] + MAX_POLL_INTERVAL
            && self.listings.iter().any(|&(_, time)| is_within(time, MAX_POLL_INTERVAL));
        let listings = self.listings.iter().rev();
        listings.filter(move |&&(_, time)| is_frequent && is_within(time, MAX_LISTING_AGE)).map(|&(relay, _)| relay)
    }

    pub(super) fn was_late(&self, relay: RelayIndex, now: Timestamp) -> bool {
        self.late_times.get(&relay).is_some_and(|&time| now < time + LATENESS_MEMORY)
    }
}

/// The histories of the addresses that were fetched within [`LATENESS_MEMORY`] of the last fetch.
#[derive(Default)]
pub(super) struct RecentListings {
    histories: Mutex<BTreeMap<AddressId, AddressHistory>>,
    schedule: Mutex<PollSchedule>,
}

/// What shows that another poll will follow one that omits holders.
#[derive(Default)]
struct PollSchedule {
    /// Whether the application has drawn a delay since the last poll started.
    has_drawn_delay: bool,
    /// Whether it had done so before that poll, and so draws one after it too.
    is_scheduled: bool,
    /// When the next poll is due, if the last one has omitted holders.
    follow_up_time: Option<Instant>,
}

impl RecentListings {
    /// Records the start of a poll of all mailboxes.
    pub(super) fn start_poll(&self) {
        let schedule = &mut *self.schedule.lock();
        *schedule = PollSchedule { is_scheduled: schedule.has_drawn_delay, ..PollSchedule::default() };
    }

    /// Returns whether the running poll may omit holders.
    pub(super) fn is_poll_scheduled(&self) -> bool {
        self.schedule.lock().is_scheduled
    }

    /// Schedules the poll that follows an omission. It is too late to omit holders itself.
    pub(super) fn schedule_follow_up(&self, rng: &mut impl Rng) {
        let time = Instant::now() + rng.random_range(MAX_POLL_INTERVAL..MAX_LISTING_AGE);
        self.schedule.lock().follow_up_time.get_or_insert(time);
    }

    /// Records that the application is drawing its next delay, and returns the longest one if there is a limit.
    pub(super) fn limit_poll_delay(&self) -> Option<Duration> {
        let schedule = &mut *self.schedule.lock();
        schedule.has_drawn_delay = true;
        schedule.follow_up_time.map(|time| time.saturating_duration_since(Instant::now()))
    }

    /// Calls `use_history` with the history of `address`, for a fetch that starts at `time`.
    pub(super) fn update_history<T>(
        &self,
        address: AddressId,
        time: Timestamp,
        use_history: impl FnOnce(&mut AddressHistory) -> T,
    ) -> T {
        let mut histories = self.histories.lock();
        histories.retain(|_, history| time < history.fetch_times[2] + LATENESS_MEMORY);
        let history = histories.entry(address).or_default();
        if !history.fetch_times.contains(&time) {
            history.fetch_times = [history.fetch_times[1], history.fetch_times[2], time];
        }
        use_history(history)
    }
}
