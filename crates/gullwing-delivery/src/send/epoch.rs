//! The epochs under which a message may be saved.
//!
//! Relays accept an epoch a whole grace period before it starts, but routine polls ask it only shortly before. They
//! also leave it a few minutes after its end. So a seal is made, repeated and reported only from the start of its epoch to
//! its save deadline, by the corrected clock.

use gullwing_protocol::directory::Direction;
use gullwing_protocol::time::Epoch;
use gullwing_routing::Router;

/// Returns whether a save under `epoch` could be reported, and relays accept it with half of the grace as a margin for
/// their clocks.
pub(super) fn is_epoch_usable(router: &Router, epoch: Epoch) -> bool {
    let (calendar, now) = (&router.genesis().parameters.calendar, router.now());
    epoch <= calendar.get_epoch(now)
        && now < calendar.get_save_deadline(epoch).min(calendar.get_put_cutoff(epoch) - calendar.grace() / 2)
}

/// Returns whether polls ask `epoch`, under which the relays have just acknowledged a seal. A stored seal, or one on a
/// resumed link, is put before any guard has checked the clock.
pub(super) async fn confirm_epoch(router: &Router, epoch: Epoch) -> bool {
    let calendar = &router.genesis().parameters.calendar;
    router.wait_for_clock_check().await;
    if router.get_checked_time().is_none() {
        // The device's clock was set during the puts, or no guard has confirmed it.
        Box::pin(router.synchronize_through(Direction::Send)).await.ok();
    }
    let certified_epoch = calendar.get_newest_saveable_epoch(router.get_directory().timestamp());
    epoch <= certified_epoch.max(calendar.get_epoch(router.now())) && router.now() < calendar.get_save_deadline(epoch)
}
