//! The conversion of timeouts to deadlines.

use std::time::Duration;

use tokio::time::Instant;

/// Longer timeouts are reduced to this one, which cannot overflow an [`Instant`].
const MAX_TIMEOUT: Duration = Duration::from_secs(365 * 86_400);

/// Returns the end of `timeout`, which may have any length.
pub fn compute_deadline(timeout: Duration) -> Instant {
    Instant::now() + timeout.min(MAX_TIMEOUT)
}
