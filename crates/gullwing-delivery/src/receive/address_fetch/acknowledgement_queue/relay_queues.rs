//! One queue per relay, each with a limit on its entries in flight.
//!
//! **A relay that answers nothing delays neither the entries of the others nor a listing.** It has at most its share of
//! the entries in flight, and after a failure only [`MIN_IN_FLIGHT_LIMIT`].

use std::collections::{BTreeMap, VecDeque};

use gullwing_protocol::directory::RelayIndex;

/// The acknowledgements of two relays with this limit fill less than half of a link's smallest window.
const MIN_IN_FLIGHT_LIMIT: usize = 8;
/// By how much a response raises the limit, which therefore grows eightfold in a round trip.
const LIMIT_INCREMENT: usize = 7;

struct RelayQueue<T> {
    /// Each with its position in the order of all queues.
    waiting: VecDeque<(i64, T)>,
    in_flight_count: usize,
    in_flight_limit: usize,
    /// The failures since the last response.
    failure_count: usize,
}

impl<T> Default for RelayQueue<T> {
    fn default() -> Self {
        Self { waiting: VecDeque::new(), in_flight_count: 0, in_flight_limit: usize::MAX, failure_count: 0 }
    }
}

pub(super) struct RelayQueues<T> {
    queues: BTreeMap<RelayIndex, RelayQueue<T>>,
    push_count: i64,
}

impl<T> Default for RelayQueues<T> {
    fn default() -> Self {
        Self { queues: BTreeMap::new(), push_count: 0 }
    }
}

impl<T> RelayQueues<T> {
    pub(super) fn push_back(&mut self, relay: RelayIndex, entry: T) {
        self.push_count += 1;
        self.queues.entry(relay).or_default().waiting.push_back((self.push_count, entry));
    }

    /// Returns an `entry` that was in flight to the front of all queues.
    pub(super) fn requeue_entry(&mut self, relay: RelayIndex, entry: T) {
        self.push_count += 1;
        let queue = self.queues.entry(relay).or_default();
        queue.in_flight_count -= 1;
        queue.waiting.push_front((-self.push_count, entry));
    }

    /// Returns the first entry of the relays below their limit and `max_count`, which then counts as in flight.
    pub(super) fn pop_entry(&mut self, max_count: usize) -> Option<T> {
        let queues =
            self.queues.values_mut().filter(|queue| queue.in_flight_count < queue.in_flight_limit.min(max_count));
        let queue = queues.filter(|queue| !queue.waiting.is_empty()).min_by_key(|queue| queue.waiting[0].0)?;
        queue.in_flight_count += 1;
        queue.waiting.pop_front().map(|(_, entry)| entry)
    }

    /// Makes `relay` show that it responds before it gets many entries.
    pub(super) fn reset_limit(&mut self, relay: RelayIndex) {
        self.queues.entry(relay).or_default().in_flight_limit = MIN_IN_FLIGHT_LIMIT;
    }

    /// Records that `relay` has completed an entry.
    pub(super) fn record_success(&mut self, relay: RelayIndex) {
        let queue = self.queues.entry(relay).or_default();
        (queue.in_flight_count, queue.failure_count) = (queue.in_flight_count - 1, 0);
        queue.in_flight_limit = queue.in_flight_limit.saturating_add(LIMIT_INCREMENT);
    }

    /// Records the failure of an entry. Once a whole flight has failed, it discards the waiting entries of `relay`, unless
    /// more than `tolerated_count` relays are failing.
    pub(super) fn record_failure(&mut self, relay: RelayIndex, tolerated_count: usize) {
        let other_count =
            self.queues.iter().filter(|(other, queue)| **other != relay && queue.failure_count > 0).count();
        let queue = self.queues.entry(relay).or_default();
        (queue.in_flight_count, queue.in_flight_limit) = (queue.in_flight_count - 1, MIN_IN_FLIGHT_LIMIT);
        queue.failure_count += 1;
        if queue.failure_count >= MIN_IN_FLIGHT_LIMIT && other_count < tolerated_count {
            queue.waiting.clear();
        }
    }

    pub(super) fn has_waiting_entries(&self, relay: RelayIndex) -> bool {
        self.queues.get(&relay).is_some_and(|queue| !queue.waiting.is_empty())
    }

    pub(super) fn count_waiting_entries(&self) -> usize {
        self.queues.values().map(|queue| queue.waiting.len()).sum()
    }

    /// Counts the relays with at least `min_count` waiting entries.
    pub(super) fn count_long_queues(&self, min_count: usize) -> usize {
        self.queues.values().filter(|queue| queue.waiting.len() >= min_count).count()
    }

    /// Counts the relays with entries that are waiting or in flight.
    pub(super) fn count_busy_relays(&self) -> usize {
        self.queues.values().filter(|queue| queue.in_flight_count + queue.waiting.len() > 0).count()
    }
}
