//! The indexes that a helper has just granted, and refuses to other requesters.
//!
//! Until the first requester has stored the fragment, probes still show the index as missing. A second grant would use
//! up a candidate, because it can never take another index of that envelope.

use std::collections::HashMap;
use std::time::Duration;

use tokio::time::Instant;

use crate::store::{EnvelopeKey, Grant};

/// For how long a reservation outlasts a commit that takes no time.
pub(super) const RESERVATION_DURATION: Duration = Duration::from_secs(2);

struct Reservation {
    grant: Grant,
    /// The requests that are waiting for a commit.
    commit_count: usize,
    expires_at: Instant,
}

impl Reservation {
    fn is_active(&self) -> bool {
        self.commit_count > 0 || Instant::now() < self.expires_at
    }
}

#[derive(Default)]
pub(super) struct Reservations {
    by_index: HashMap<(EnvelopeKey, u8), Reservation>,
    /// The number of entries at which the expired ones are removed. It doubles, so an insertion takes constant time.
    sweep_threshold: usize,
}

impl Reservations {
    /// Returns the grant for which `index` is reserved.
    pub(crate) fn get_grant(&self, key: EnvelopeKey, index: u8) -> Option<Grant> {
        self.by_index.get(&(key, index)).filter(|entry| entry.is_active()).map(|entry| entry.grant)
    }

    /// Reserves the index of `grant`, unless another has it. If this returns true, [`Self::finish_commit`] must follow.
    pub(crate) fn start_commit(&mut self, key: EnvelopeKey, grant: Grant) -> bool {
        if self.by_index.len() >= self.sweep_threshold {
            self.by_index.retain(|_, entry| entry.is_active());
            self.sweep_threshold = 2 * self.by_index.len() + 1;
            self.by_index.shrink_to(self.sweep_threshold);
        }
        let reservation = Reservation { grant, commit_count: 0, expires_at: Instant::now() };
        let entry = self.by_index.entry((key, grant.index)).or_insert(reservation);
        let is_available = entry.grant == grant || !entry.is_active();
        if is_available {
            entry.grant = grant;
            entry.commit_count += 1;
        }
        is_available
    }

    /// Extends the reservation by `commit_duration` too: the request may have timed out, and its retry must come first.
    pub(crate) fn finish_commit(&mut self, key: EnvelopeKey, index: u8, commit_duration: Duration) {
        let entry = self.by_index.get_mut(&(key, index)).expect("an entry with a running commit is not removed");
        entry.commit_count -= 1;
        entry.expires_at = entry.expires_at.max(Instant::now() + RESERVATION_DURATION + commit_duration);
    }
}
