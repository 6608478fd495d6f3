//! Calendar time and epochs.

use std::fmt;
use std::ops::{Add, Sub};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// Milliseconds since 1970-01-01 00:00 UTC. Arithmetic saturates, because peers supply these values.
#[derive(
    Debug,
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct Timestamp(pub u64);

impl Timestamp {
    /// Returns the time from `earlier` to `self`, or zero if `earlier` is later.
    pub fn saturating_duration_since(self, earlier: Self) -> Duration {
        Duration::from_millis(self.0.saturating_sub(earlier.0))
    }
}

impl Add<Duration> for Timestamp {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(duration.as_millis().try_into().unwrap_or(u64::MAX)))
    }
}

impl Sub<Duration> for Timestamp {
    type Output = Self;

    fn sub(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub(duration.as_millis().try_into().unwrap_or(u64::MAX)))
    }
}

/// The period for which a mailbox address is valid, counted from [`Calendar::origin`].
#[derive(
    Debug,
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct Epoch(pub u32);

impl Epoch {
    /// Returns the phase of the operators that store this epoch's mailboxes.
    pub fn phase(self) -> Phase {
        Phase::ALL[(self.0 % Phase::COUNT) as usize]
    }
}

impl Add<u32> for Epoch {
    type Output = Self;

    fn add(self, epoch_count: u32) -> Self {
        Self(self.0.saturating_add(epoch_count))
    }
}

impl Sub<u32> for Epoch {
    type Output = Self;

    fn sub(self, epoch_count: u32) -> Self {
        Self(self.0.saturating_sub(epoch_count))
    }
}

impl fmt::Display for Epoch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// An epoch number modulo three. An operator stores the mailboxes of the epochs with its phase.
///
/// Three phases leave one that stores neither of two consecutive epochs, and can forward for both.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// Stores epochs 0, 3, 6 and so on.
    Zero,
    /// Stores epochs 1, 4, 7 and so on.
    One,
    /// Stores epochs 2, 5, 8 and so on.
    Two,
}

impl Phase {
    /// The number of epochs after which a phase stores again.
    pub const COUNT: u32 = 3;
    /// Every phase, in the order of its epochs.
    pub const ALL: [Self; Self::COUNT as usize] = [Self::Zero, Self::One, Self::Two];
}

/// By how much two corrected clocks may differ. Each is within 10 s of a guard's, which is within 10 s of the
/// validators'. The rest covers slow links, and relays whose clocks the validators have not corrected.
const MAX_CLOCK_DIFFERENCE: Duration = Duration::from_mins(2);

/// For how long after the end of an epoch a send that has begun in it may finish. It covers the longest message on a
/// link of 32 kbit/s.
const LATE_SAVE_PERIOD: Duration = Duration::from_mins(2);

/// The mapping between time and epochs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Calendar {
    /// The start of epoch 0.
    pub origin: Timestamp,
    /// The length of an epoch. Positive.
    pub epoch_ms: u64,
    /// How long before its start and after its end an epoch accepts puts.
    pub grace_ms: u64,
    /// How many epochs a fragment is kept after the put cutoff.
    pub retention_epochs: u32,
}

impl Calendar {
    /// Returns a calendar with the default grace and retention.
    pub fn new(origin: Timestamp, epoch_ms: u64) -> Self {
        Self { origin, epoch_ms, grace_ms: epoch_ms / 24, retention_epochs: 7 }
    }

    /// Returns the length of an epoch.
    pub fn epoch_duration(&self) -> Duration {
        Duration::from_millis(self.epoch_ms)
    }

    /// Returns the grace on each side of an epoch.
    pub fn grace(&self) -> Duration {
        Duration::from_millis(self.grace_ms)
    }

    /// Returns the epoch that contains `time`, or epoch 0 before the origin.
    pub fn get_epoch(&self, time: Timestamp) -> Epoch {
        Epoch((time.0.saturating_sub(self.origin.0) / self.epoch_ms).try_into().unwrap_or(u32::MAX))
    }

    /// Returns the newest epoch that has started to accept puts at `time`.
    pub fn get_newest_open_epoch(&self, time: Timestamp) -> Epoch {
        self.get_epoch(time + self.grace())
    }

    /// Returns the newest epoch under which a sender may report a save, if the true time is at least `time`.
    ///
    /// Every poll that starts later asks that epoch, because it asks up to [`Self::get_newest_polled_epoch`]: the sender's
    /// clock and the recipient's each get half of the difference that is allowed between them.
    pub fn get_newest_saveable_epoch(&self, time: Timestamp) -> Epoch {
        self.get_epoch(time + self.get_max_clock_difference() / 2)
    }

    /// Returns the first time for which [`Self::get_newest_saveable_epoch`] returns `epoch`.
    pub fn get_save_opening(&self, epoch: Epoch) -> Timestamp {
        self.get_start(epoch) - self.get_max_clock_difference() / 2
    }

    /// Returns the newest epoch that can have a saved message when a recipient's corrected clock shows `time`.
    pub fn get_newest_polled_epoch(&self, time: Timestamp) -> Epoch {
        self.get_epoch(time + self.get_max_clock_difference())
    }

    /// Returns the time by its corrected clock from which a sender reports no save under `epoch`, and seals again.
    /// Routine polls rely on that, although relays accept puts until the cutoff.
    pub fn get_save_deadline(&self, epoch: Epoch) -> Timestamp {
        self.get_start(epoch + 1) + LATE_SAVE_PERIOD
    }

    /// Returns by how much two corrected clocks may differ.
    pub fn get_max_clock_difference(&self) -> Duration {
        MAX_CLOCK_DIFFERENCE.min(self.grace())
    }

    /// Returns the phase of the guards and middles at `time`. It stores neither the newest open epoch nor the one
    /// before, so it changes one grace period before each rollover.
    pub fn get_forwarding_phase(&self, time: Timestamp) -> Phase {
        (self.get_newest_open_epoch(time) + 1).phase()
    }

    /// Returns the best phase to forward at `time` for all of `epochs`, or `None` if each phase stores one of them.
    /// The storage of the current epoch is the last choice, because it sees most of a client's requests.
    pub fn select_forwarding_phase(&self, time: Timestamp, epochs: &[Epoch]) -> Option<Phase> {
        let candidates = Phase::ALL.into_iter().filter(|&phase| epochs.iter().all(|epoch| epoch.phase() != phase));
        candidates
            .min_by_key(|&phase| (phase != self.get_forwarding_phase(time), phase == self.get_epoch(time).phase()))
    }

    /// Returns whether the fragments of `epoch` expire at most `epoch_count` epochs after `time`.
    pub fn expires_within(&self, epoch: Epoch, epoch_count: u32, time: Timestamp) -> bool {
        self.get_expiry(epoch) <= time + self.epoch_duration() * epoch_count
    }

    /// Returns the first instant of `epoch`.
    pub fn get_start(&self, epoch: Epoch) -> Timestamp {
        Timestamp(self.origin.0.saturating_add(self.epoch_ms.saturating_mul(epoch.0.into())))
    }

    /// Returns the first instant at which `epoch` accepts puts.
    pub fn get_put_opening(&self, epoch: Epoch) -> Timestamp {
        self.get_start(epoch) - self.grace()
    }

    /// Returns the first instant at which `epoch` no longer accepts puts.
    pub fn get_put_cutoff(&self, epoch: Epoch) -> Timestamp {
        self.get_start(epoch + 1) + self.grace()
    }

    /// Returns the instant at which the fragments and tombstones of `epoch` expire.
    pub fn get_expiry(&self, epoch: Epoch) -> Timestamp {
        self.get_put_cutoff(epoch + self.retention_epochs)
    }

    /// Returns the oldest epoch that has not expired at `time`.
    pub fn get_oldest_retained_epoch(&self, time: Timestamp) -> Epoch {
        self.get_epoch(time - self.grace()) - self.retention_epochs
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retains_an_epoch_until_exactly_its_expiry() {
        let calendar = Calendar::new(Timestamp(5_000), 24_000);
        let expiry = calendar.get_expiry(Epoch(3));
        assert_eq!(expiry, Timestamp(5_000 + 11 * 24_000 + 1_000));
        assert_eq!(calendar.get_oldest_retained_epoch(expiry - Duration::from_millis(1)), Epoch(3));
        assert_eq!(calendar.get_oldest_retained_epoch(expiry), Epoch(4));
    }

    #[test]
    fn the_forwarding_phase_stores_no_epoch_that_accepts_puts() {
        let calendar = Calendar::new(Timestamp(5_000), 24_000);
        for epoch in (1..7).map(Epoch) {
            for time in (calendar.get_put_opening(epoch).0..calendar.get_put_opening(epoch + 2).0).map(Timestamp) {
                assert_ne!(calendar.get_forwarding_phase(time), epoch.phase());
            }
        }
    }

    #[test]
    fn selects_a_forwarding_phase_outside_the_storage_of_the_given_epochs() {
        let calendar = Calendar::new(Timestamp(0), 24_000);
        let select_phase = |epochs: &[Epoch]| calendar.select_forwarding_phase(calendar.get_start(Epoch(6)), epochs);
        assert_eq!(select_phase(&[Epoch(6), Epoch(5)]), Some(Phase::One));
        assert_eq!(select_phase(&[Epoch(4)]), Some(Phase::Two));
        assert_eq!(select_phase(&[Epoch(5), Epoch(4)]), Some(Phase::Zero));
        assert_eq!(select_phase(&[Epoch(6), Epoch(5), Epoch(4)]), None);
    }

    #[test]
    fn saturates_for_extreme_epochs() {
        let calendar = Calendar::new(Timestamp(1), u64::MAX / 2);
        assert_eq!(calendar.get_expiry(Epoch(u32::MAX)), Timestamp(u64::MAX));
    }
}
