//! The stored times that were read from an unchecked clock. Each is corrected once, when guards have checked the clock.

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::time::Timestamp;
use gullwing_runtime::clock::BootTime;

use crate::routing::{CheckedTime, Router};
use crate::store::{StoreError, Table, Transaction};

/// By the stored time, so that no record names a message that has been erased since.
const READINGS: Table<(TimeKind, Timestamp), Reading> = Table::local("provisional_times");
/// A checked time with its boot time, from which a later process of that boot can tell that the clock was set forward.
/// Present once the store has had a message that expires.
const LAST_CHECK: Table<(), (Timestamp, BootTime)> = Table::local("last_clock_check");

/// A smaller error is one that guards would not correct either.
const CLOCK_TOLERANCE: Duration = Duration::from_secs(10);
/// A revision counts seconds, so a clock with a larger error can rank a restore below the preceding one.
const MAX_RESTORE_CLOCK_ERROR: Duration = Duration::from_millis(250);
/// A [`TimeKind::Restore`] that is closer to its check keeps its links, unless its clock is known to have been wrong.
const MIN_RESTORE_CORRECTION: Duration = Duration::from_mins(10);

/// What a stored time means.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum TimeKind {
    /// The expiry of a message that a poll has received. The check follows within the same poll, and restarts its timer.
    IncomingExpiry,
    /// The expiry of an unsaved message that the user has written. If its age is unknown, the check restarts it.
    OutgoingExpiry,
    /// The last edit of an unsent text.
    Edit,
    /// The time of a timer's setting or of a membership's start or end, which the peers compare with others.
    Choice,
    /// The time from which the revisions of a restored store were derived.
    Restore,
    /// The expiry of a received message that a call of the user has released. The check can follow at any later time.
    ReleasedExpiry,
    /// The time from which the revision of a route was derived.
    Revision,
}

impl TimeKind {
    fn is_expiry(self) -> bool {
        matches!(self, Self::IncomingExpiry | Self::OutgoingExpiry | Self::ReleasedExpiry)
    }
}

/// The clocks when a time was stored.
#[derive(BorshSerialize, BorshDeserialize)]
struct Reading {
    device_time: Timestamp,
    boot_time: Option<BootTime>,
    assumed_time: Timestamp,
    /// The least value that the corrected time may have. If it is 1 ms after a provisional time, it is corrected with that.
    min_time: Timestamp,
}

impl Reading {
    /// Returns the time since this reading, if a clock that nobody can set has measured it.
    fn measure_age(&self, router: &Router) -> Option<Duration> {
        router.read_boot_time()?.checked_duration_since(self.boot_time?)
    }
}

/// Returns the current time according to [`LAST_CHECK`], unless the device has restarted since.
fn extrapolate_check(router: &Router, (time, boot_time): (Timestamp, BootTime)) -> Option<Timestamp> {
    Some(time + router.read_boot_time()?.checked_duration_since(boot_time)?)
}

fn is_check_outdated(router: &Router, check: (Timestamp, BootTime), now: CheckedTime) -> bool {
    let get_error = |time: Timestamp| Duration::from_millis(time.0.abs_diff(now.timestamp().0));
    router.read_boot_time().is_some()
        && extrapolate_check(router, check).is_none_or(|time| get_error(time) > CLOCK_TOLERANCE)
}

/// Makes [`LAST_CHECK`] agree with `now`. Only a store that `has_expiry` gets its first one.
fn record_check(
    router: &Router,
    transaction: &mut dyn Transaction,
    now: CheckedTime,
    has_expiry: bool,
) -> Result<(), StoreError> {
    let is_due = LAST_CHECK.get(transaction, &())?.map_or(has_expiry, |check| is_check_outdated(router, check, now));
    let boot_time = router.read_boot_time().filter(|_| is_due);
    boot_time.map_or(Ok(()), |boot_time| LAST_CHECK.put(transaction, &(), &(now.timestamp(), boot_time)))
}

/// Records that `time` was just derived from [`Router::now`], if that is unchecked.
pub(crate) fn record_time(
    router: &Router,
    transaction: &mut dyn Transaction,
    kind: TimeKind,
    time: Timestamp,
) -> Result<(), StoreError> {
    record_reading(router, transaction, (kind, time), Timestamp(0))
}

fn record_reading(
    router: &Router,
    transaction: &mut dyn Transaction,
    key: (TimeKind, Timestamp),
    min_time: Timestamp,
) -> Result<(), StoreError> {
    if let Some(now) = router.get_checked_time() {
        return record_check(router, transaction, now, key.0.is_expiry());
    }
    let (device_time, boot_time) = (router.read_clocks().device_time, router.read_boot_time());
    let reading = Reading { device_time, boot_time, assumed_time: router.now(), min_time };
    READINGS.put(transaction, &key, &reading)
}

/// Returns the current time for a record of `kind`, which is corrected later if it is unchecked.
pub(crate) fn take_time(
    router: &Router,
    transaction: &mut dyn Transaction,
    kind: TimeKind,
) -> Result<Timestamp, StoreError> {
    take_later_time(router, transaction, kind, Timestamp(0))
}

/// Like [`take_time`], but the result is at least `min_time`, which is 1 ms after the time that it replaces. Their
/// corrections keep that order.
pub(crate) fn take_later_time(
    router: &Router,
    transaction: &mut dyn Transaction,
    kind: TimeKind,
    min_time: Timestamp,
) -> Result<Timestamp, StoreError> {
    let time = router.now().max(min_time);
    record_reading(router, transaction, (kind, time), min_time).map(|()| time)
}

/// Makes `time` a [`TimeKind::ReleasedExpiry`], if it is a provisional [`TimeKind::IncomingExpiry`].
pub(crate) fn record_release(transaction: &mut dyn Transaction, time: Timestamp) -> Result<(), StoreError> {
    let Some(reading) = READINGS.get(transaction, &(TimeKind::IncomingExpiry, time))? else { return Ok(()) };
    delete_time(transaction, TimeKind::IncomingExpiry, time)?;
    READINGS.put(transaction, &(TimeKind::ReleasedExpiry, time), &reading)
}

/// Forgets the provisional `time`, which its record no longer has.
pub(crate) fn delete_time(
    transaction: &mut dyn Transaction,
    kind: TimeKind,
    time: Timestamp,
) -> Result<(), StoreError> {
    READINGS.delete(transaction, &(kind, time)).map(drop)
}

/// Returns whether [`Corrections::take`] would change a record at `now`.
pub(crate) fn is_correction_due(
    router: &Router,
    transaction: &mut dyn Transaction,
    now: CheckedTime,
) -> Result<bool, StoreError> {
    Ok(!READINGS.list_first(transaction, 1)?.is_empty()
        || LAST_CHECK.get(transaction, &())?.is_some_and(|check| is_check_outdated(router, check, now)))
}

/// Returns whether a message could tell a peer a provisional time.
pub(crate) fn has_shared_times(transaction: &mut dyn Transaction) -> Result<bool, StoreError> {
    let is_shared = |kind: &TimeKind| matches!(kind, TimeKind::Choice | TimeKind::Restore | TimeKind::Revision);
    Ok(READINGS.list(transaction)?.iter().any(|((kind, _), _)| is_shared(kind)))
}

/// Returns whether [`limit_time`] can tell a clock that was set forward from time that has passed.
pub(crate) fn has_check_since_boot(router: &Router, transaction: &mut dyn Transaction) -> Result<bool, StoreError> {
    Ok(LAST_CHECK.get(transaction, &())?.and_then(|check| extrapolate_check(router, check)).is_some())
}

/// Limits `time` to what has passed since the last check and since each provisional time. A later offset or directory,
/// or a clock that is set forward, would otherwise count the clock's error as time that has passed.
pub(crate) fn limit_time(
    router: &Router,
    transaction: &mut dyn Transaction,
    time: Timestamp,
) -> Result<Timestamp, StoreError> {
    let time = match LAST_CHECK.get(transaction, &())?.and_then(|check| extrapolate_check(router, check)) {
        Some(limit) if time > limit + CLOCK_TOLERANCE => limit.max(router.get_proven_time().timestamp()).min(time),
        _ => time,
    };
    let device_time = router.read_clocks().device_time;
    let advance_time = |reading: Reading| {
        let device_age = device_time.saturating_duration_since(reading.device_time);
        reading.assumed_time + reading.measure_age(router).unwrap_or(device_age)
    };
    Ok(READINGS.list_values(transaction)?.into_iter().map(advance_time).fold(time, Timestamp::min))
}

/// The right value of each provisional time that was wrong.
pub(crate) struct Corrections {
    times: BTreeMap<(TimeKind, Timestamp), Timestamp>,
    /// The same for each [`TimeKind::Choice`] as the start or the end of a membership. No peer
    /// has been told of it yet, so one whose age is unknown takes effect at the check.
    membership_times: BTreeMap<Timestamp, Timestamp>,
}

impl Corrections {
    /// Ends all provisional times at `now`. The device's clock may have been set since a reading, so one whose age is
    /// unknown gets the later of its two possible times. It gets `now` if an early time would lose a message, because a slow
    /// clock that was set right looks like a right one.
    pub(crate) fn take(
        router: &Router,
        transaction: &mut dyn Transaction,
        now: CheckedTime,
    ) -> Result<Self, StoreError> {
        let readings = BTreeMap::from_iter(READINGS.list(transaction)?);
        record_check(router, transaction, now, readings.keys().any(|(kind, _)| kind.is_expiry()))?;
        let (now, device_time, mut corrections) =
            (now.timestamp(), router.read_clocks().device_time, BTreeMap::<_, Timestamp>::new());
        let mut membership_times = BTreeMap::new();
        // In the order of time, because a `min_time` can depend on an earlier correction.
        for (key @ (kind, time), reading) in readings {
            READINGS.delete(transaction, &key)?;
            let age = reading.measure_age(router);
            let elapsed_ms = age
                .map_or(i128::from(device_time.0) - i128::from(reading.device_time.0), |age| age.as_millis() as i128);
            let clock_error_ms = (i128::from(now.0) - elapsed_ms).abs_diff(reading.assumed_time.0.into());
            let was_clock_right = clock_error_ms <= MAX_RESTORE_CLOCK_ERROR.as_millis();
            let reading_time = match (kind, age) {
                (TimeKind::IncomingExpiry | TimeKind::Restore, _) | (TimeKind::OutgoingExpiry, None) => now,
                (_, Some(age)) => now - age,
                _ => (now - device_time.saturating_duration_since(reading.device_time))
                    .max(reading.assumed_time)
                    .min(now),
            };
            let corrected_time = match kind {
                TimeKind::IncomingExpiry | TimeKind::OutgoingExpiry | TimeKind::ReleasedExpiry => {
                    reading_time + time.saturating_duration_since(reading.assumed_time)
                }
                TimeKind::Edit | TimeKind::Choice | TimeKind::Restore | TimeKind::Revision => {
                    let previous_time = corrections.get(&(kind, Timestamp(reading.min_time.0.saturating_sub(1))));
                    reading_time.max(previous_time.map_or(reading.min_time, |time| *time + Duration::from_millis(1)))
                }
            };
            let get_error = |other: Timestamp| Duration::from_millis(other.0.abs_diff(time.0));
            let membership_time = age.map_or(now, |_| corrected_time);
            if kind == TimeKind::Choice && get_error(membership_time) > CLOCK_TOLERANCE {
                membership_times.insert(time, membership_time);
            }
            let tolerance = match kind {
                TimeKind::Choice => CLOCK_TOLERANCE,
                TimeKind::Restore if was_clock_right => MIN_RESTORE_CORRECTION,
                _ => Duration::ZERO,
            };
            if get_error(corrected_time) > tolerance {
                corrections.insert(key, corrected_time);
            }
        }
        Ok(Self { times: corrections, membership_times })
    }

    /// Returns the right value of the stored `time`, if that was wrong.
    pub(crate) fn get_time(&self, kind: TimeKind, time: Timestamp) -> Option<Timestamp> {
        self.times.get(&(kind, time)).copied()
    }

    /// Like [`Self::get_time`], for the start or the end of a membership.
    pub(crate) fn get_membership_time(&self, time: Timestamp) -> Option<Timestamp> {
        self.membership_times.get(&time).copied()
    }

    /// Returns whether the time of a timer's setting or of a membership was wrong.
    pub(crate) fn has_wrong_choice(&self) -> bool {
        !self.membership_times.is_empty() || self.find_latest_time(&[TimeKind::Choice]).is_some()
    }

    /// Returns the latest wrong time of one of `kinds`.
    pub(crate) fn find_latest_time(&self, kinds: &[TimeKind]) -> Option<Timestamp> {
        self.times.keys().filter(|(kind, _)| kinds.contains(kind)).map(|(_, time)| *time).max()
    }
}
