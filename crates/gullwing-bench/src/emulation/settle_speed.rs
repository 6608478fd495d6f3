//! The speed of the calendar in the settle stage.

use std::time::Duration;

use gullwing_ledger::get_claim_opening;

use crate::plan::RunPlan;
use crate::time::Time;

/// The wall-clock length of an epoch while no claim window of the run has opened.
const FAST_EPOCH: Duration = Duration::from_secs(2);
/// The length of a later epoch per relay, if that is longer. The validators need 5 s for the claims of 3,000 relays
/// even when those are submitted at once, so a window of two fast epochs would close on honest claims.
const CLAIM_EPOCH_PER_RELAY: Duration = Duration::from_millis(10);

/// Maps the time of the settle stage to calendar time.
pub(super) struct SettleSpeed {
    epoch_duration: Duration,
    /// The wall-clock length of an epoch from `claim_opening`.
    claim_epoch: Duration,
    /// The calendar time from t = 0 to the claim window of the run's first token key.
    claim_opening: Duration,
}

impl SettleSpeed {
    pub(super) fn new(plan: &RunPlan) -> Self {
        let parameters = plan.build_parameters();
        let claim_opening = get_claim_opening(&parameters, plan.get_epoch(Time::ZERO));
        Self {
            epoch_duration: parameters.calendar.epoch_duration(),
            claim_epoch: FAST_EPOCH.max(CLAIM_EPOCH_PER_RELAY * plan.workload.relay_count),
            claim_opening: claim_opening.saturating_duration_since(plan.genesis_time),
        }
    }

    /// Returns the calendar time since t = 0 after `duration` of a stage that began at the calendar time `start`.
    pub(super) fn compute_elapsed(&self, start: Duration, duration: Duration) -> Duration {
        let fast_epoch_count = self.claim_opening.saturating_sub(start).div_duration_f64(self.epoch_duration);
        let fast_duration = duration.min(FAST_EPOCH.mul_f64(fast_epoch_count));
        let epoch_count =
            fast_duration.div_duration_f64(FAST_EPOCH) + (duration - fast_duration).div_duration_f64(self.claim_epoch);
        start + self.epoch_duration.mul_f64(epoch_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::Workload;

    #[test]
    fn only_the_windows_of_a_large_network_are_longer_than_two_fast_epochs() {
        let day = Duration::from_hours(24);
        for (relay_count, claim_epoch_s) in [(60, 2), (200, 2), (3000, 30)] {
            let workload = Workload::parse_partial(&format!("relay_count = {relay_count}")).unwrap();
            let speed = SettleSpeed::new(&RunPlan::new(workload, Vec::new()));
            let assert_epoch_count = |start, duration_s, expected_count| {
                let elapsed = speed.compute_elapsed(start, Duration::from_secs(duration_s));
                assert_eq!(elapsed, start + day * expected_count, "relay_count={relay_count}");
            };
            assert_epoch_count(speed.claim_opening - day * 10, 20, 10);
            assert_epoch_count(speed.claim_opening - day * 10, 20 + 2 * claim_epoch_s, 12);
            assert_epoch_count(speed.claim_opening + day, claim_epoch_s, 1);
        }
    }
}
