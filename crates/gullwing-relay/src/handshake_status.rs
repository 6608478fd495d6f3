//! The status with which a relay greets clients and answers probes.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use gullwing_protocol::directory::{DirectoryView, RelayIndex};
use gullwing_runtime::clock::Clock;
use gullwing_transport::cell::{Cell, MAX_GREETING_LENGTH, RelaySet, STATUS_LIFETIME};
use gullwing_transport::link::Greeting;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::admission::AdmissionControl;
use crate::revocations::RevocationService;

/// The least time between the statuses of one connection that a change causes.
const MIN_UPDATE_INTERVAL: Duration = Duration::from_secs(1);
/// This multiple of the last reported delay adds to it, because a long queue varies, and each update lengthens it.
const UPDATE_DELAY_FACTOR: u32 = 4;
/// The delay has changed if it has grown or shrunk by half, and by this.
const MIN_DELAY_CHANGE_MS: u16 = 30;

/// What a connection's last status has told its client.
#[derive(Clone, Copy)]
pub(crate) struct StatusSummary {
    sent_at: Instant,
    queueing_delay_ms: u16,
    addition_count: u32,
}

impl StatusSummary {
    /// Returns whether a client that has this status needs the `current` one.
    pub(crate) fn is_outdated(&self, current: &Self) -> bool {
        let (age, delays_ms) = (current.sent_at - self.sent_at, [self.queueing_delay_ms, current.queueing_delay_ms]);
        let has_changed = self.addition_count != current.addition_count
            || delays_ms[0].abs_diff(delays_ms[1]) >= MIN_DELAY_CHANGE_MS.max(delays_ms[0] / 2);
        let min_age = MIN_UPDATE_INTERVAL + UPDATE_DELAY_FACTOR * Duration::from_millis(self.queueing_delay_ms.into());
        age >= STATUS_LIFETIME || (has_changed && age >= min_age)
    }
}

/// Builds [`Cell::Status`]. The listener uses it outside the event loop, during handshakes.
#[derive(Clone)]
pub(crate) struct StatusSource {
    clock: Arc<dyn Clock>,
    directory: watch::Receiver<Arc<DirectoryView>>,
    admission: AdmissionControl,
    /// With the number of times that the set has gained a relay.
    silent_relays: Arc<Mutex<(RelaySet, u32)>>,
}

impl StatusSource {
    pub(crate) fn new(
        clock: Arc<dyn Clock>,
        directory: watch::Receiver<Arc<DirectoryView>>,
        admission: AdmissionControl,
    ) -> Self {
        Self { clock, directory, admission, silent_relays: Arc::default() }
    }

    pub(crate) fn set_silent_relays(&self, relays: impl Iterator<Item = RelayIndex>) {
        let (new_set, (set, addition_count)) = (RelaySet::from_iter(relays), &mut *self.silent_relays.lock());
        if new_set != *set {
            let previous_relays: HashSet<_> = set.iter().collect();
            *addition_count =
                addition_count.wrapping_add(new_set.iter().any(|relay| !previous_relays.contains(&relay)).into());
            *set = new_set;
        }
    }

    /// Returns what a status that is sent at `now` tells a client.
    pub(crate) fn summarize_status(&self, now: Instant) -> StatusSummary {
        let addition_count = self.silent_relays.lock().1;
        StatusSummary { sent_at: now, queueing_delay_ms: self.admission.get_queueing_delay_ms(), addition_count }
    }

    pub(crate) fn build_update(&self) -> Cell {
        let Cell::Status { time, directory_version, queueing_delay_ms, silent_relays, .. } = self.build_status() else {
            unreachable!("build_status returns a status")
        };
        Cell::StatusUpdate { time, directory_version, queueing_delay_ms, silent_relays }
    }

    pub(crate) fn build_status(&self) -> Cell {
        let (directory_version, silent_relays) =
            (self.directory.borrow().version(), self.silent_relays.lock().0.clone());
        let queueing_delay_ms = self.admission.get_queueing_delay_ms();
        Cell::Status { time: self.clock.now(), directory_version, queueing_delay_ms, silent_relays, revocations: None }
    }

    /// The greeting has as many of the newest revocations as arrive with a datagram handshake.
    pub(crate) fn into_greeting(self, service: RevocationService) -> Greeting {
        Arc::new(move || {
            self.admission.admit_connection()?;
            let mut status = self.build_status();
            let spare_length = MAX_GREETING_LENGTH - borsh::object_length(&status).expect("a cell's length fits usize");
            if let Cell::Status { revocations, .. } = &mut status {
                *revocations = service.build_suffix(spare_length);
            }
            Ok(status.encode())
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_changed_delay_is_reported_less_often_the_longer_it_was() {
        let start = Instant::now();
        for (delays_ms, expected_age_s) in
            [([0, 20], 10), ([0, 900], 1), ([500, 1000], 3), ([500, 600], 10), ([4000, 0], 10)]
        {
            let build_summary = |index: usize, age_s| StatusSummary {
                sent_at: start + Duration::from_secs(age_s),
                queueing_delay_ms: delays_ms[index],
                addition_count: 0,
            };
            let age_s = (0..).find(|&age_s| build_summary(0, 0).is_outdated(&build_summary(1, age_s)));
            assert_eq!(age_s, Some(expected_age_s), "delays_ms={delays_ms:?}");
        }
    }
}
