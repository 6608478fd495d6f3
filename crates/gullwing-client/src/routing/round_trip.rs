//! Round-trip time estimation for hedge timers.

use std::time::Duration;

const MIN_MARGIN_MS: u64 = 60;
/// The least time by which a hedge timeout exceeds the smoothed round-trip time.
pub(super) const MIN_MARGIN: Duration = Duration::from_millis(MIN_MARGIN_MS);

/// The least hedge timeout. Below it, scheduling and fsync delays would cause most hedges.
const MIN_TIMEOUT_MS: u64 = 180;

pub(super) type RoundTripEstimator = gullwing_runtime::round_trip::RoundTripEstimator<MIN_MARGIN_MS, MIN_TIMEOUT_MS>;
