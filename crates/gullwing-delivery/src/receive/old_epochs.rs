//! When routine polls and followers ask about an epoch that has ended.
//!
//! **No message is saved under an epoch after its [save deadline](Calendar::get_save_deadline).** One listing after that
//! has therefore seen them all, and the address is *paused*. It is asked again at growing intervals, in case a hint was
//! delayed or a sender's guards shared its wrong clock, and is closed at a random time after its put cutoff.
//!
//! The times come from the client's random number generator, so no link predicts them.

use std::ops::Range;
use std::time::Duration;

use gullwing_protocol::time::{Calendar, Epoch, Timestamp};
use gullwing_runtime::store::{StoreError, Table, Transaction};
use rand::RngExt as _;
use rand::rngs::StdRng;

use super::address::AddressId;

pub(super) const PAUSE_ENDS: Table<AddressId, Timestamp> = Table::local("listing_pause_ends");

/// The time allowed for the hints of the last saves to reach the first relays.
const HINT_MARGIN: Duration = Duration::from_mins(1);

/// The time from the end of an epoch to its next listing, as a multiple of that to the last one.
const PAUSE_FACTOR: Range<f64> = 3.0..8.0;

/// The share of an epoch over which clients spread the closing of the last one: three hours of a day.
const CLOSING_SHARE: f64 = 0.125;

/// Returns the time from which a listing includes every message that is ever saved under `epoch`.
fn get_quiescence_time(calendar: Calendar, epoch: Epoch) -> Timestamp {
    calendar.get_save_deadline(epoch) + calendar.get_max_clock_difference() + HINT_MARGIN
}

/// Returns whether `address` is paused at `now`.
pub(super) fn is_paused(
    transaction: &mut dyn Transaction,
    calendar: Calendar,
    address: AddressId,
    now: Timestamp,
) -> Result<bool, StoreError> {
    Ok(now >= get_quiescence_time(calendar, address.epoch) && PAUSE_ENDS.get(transaction, &address)? > Some(now))
}

/// Returns the end of the pause that a successful listing of `epoch` from `listing_time` allows, if any.
pub(super) fn draw_pause_end(
    calendar: Calendar,
    epoch: Epoch,
    listing_time: Timestamp,
    fork_rng: impl FnOnce() -> StdRng,
) -> Option<Timestamp> {
    let (epoch_end, put_cutoff) = (calendar.get_start(epoch + 1), calendar.get_put_cutoff(epoch));
    (get_quiescence_time(calendar, epoch)..put_cutoff).contains(&listing_time).then(|| {
        let mut rng = fork_rng();
        match epoch_end + listing_time.saturating_duration_since(epoch_end).mul_f64(rng.random_range(PAUSE_FACTOR)) {
            time if time < put_cutoff => time,
            _ => put_cutoff + calendar.epoch_duration().mul_f64(rng.random_range(0.0..CLOSING_SHARE)),
        }
    })
}
