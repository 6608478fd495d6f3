//! The timer that drives the store's put cutoff, expiry and checkpoints.

use std::time::Duration;

use gullwing_protocol::directory::DirectoryView;
use gullwing_protocol::time::Timestamp;
use tokio::time::{Instant, timeout};

use super::node::Node;

/// For how many directory intervals a certified timestamp overrules a local clock that is ahead of it.
const TRUSTED_INTERVAL_COUNT: u32 = 5;
/// The longest time between two runs while the store's size changes. It bounds the records that wait for a checkpoint.
const MAX_BUSY_INTERVAL: Duration = Duration::from_secs(1);
const MAX_IDLE_INTERVAL: Duration = Duration::from_secs(4);

/// Returns the local time, bounded by a certified directory that was received `directory_age` ago. Closing and expiry
/// cannot be undone, so a wrong clock must not cause them while the validators are reachable.
fn bound_time(now: Timestamp, directory: &DirectoryView, directory_age: Duration) -> Timestamp {
    let trusted_duration = Duration::from_millis(directory.parameters().directory_interval_ms) * TRUSTED_INTERVAL_COUNT;
    if directory.version() > 0 && directory_age < trusted_duration {
        now.min(directory.timestamp() + trusted_duration)
    } else {
        now
    }
}

/// Never returns.
pub(super) async fn maintain_store(node: &Node) {
    let calendar_interval = (node.parameters.calendar.epoch_duration() / 48).max(Duration::from_millis(100));
    let mut used_bytes = None;
    let (mut directory_version, mut directory_received_at) = (None, Instant::now());
    let mut next_warning_at = Instant::now();
    loop {
        let directory = node.get_directory();
        if directory_version.replace(directory.version()) != Some(directory.version()) {
            directory_received_at = Instant::now();
            node.replica().set_issuers(&directory.directory().issuers);
        }
        let now = bound_time(node.clock.now(), &directory, directory_received_at.elapsed());
        drop(directory);
        if let Err(error) = node.replica().run_maintenance(now).await
            && next_warning_at <= Instant::now()
        {
            tracing::warn!(%error, "store maintenance failed and will be retried");
            next_warning_at = Instant::now() + Duration::from_secs(60);
        }
        let is_idle = used_bytes.replace(node.store.get_statistics().used_bytes) == used_bytes;
        let interval = calendar_interval.min(if is_idle { MAX_IDLE_INTERVAL } else { MAX_BUSY_INTERVAL });
        timeout(interval, node.maintenance_requested.notified()).await.ok();
    }
}
