//! The timer that drives the store's put cutoff, expiry and checkpoints.

use std::time::Duration;

use tokio::time::{Instant, timeout};

use super::node::Node;

/// The longest time between two runs while the store's size changes. It bounds the records that wait for a checkpoint.
const MAX_BUSY_INTERVAL: Duration = Duration::from_secs(1);
const MAX_IDLE_INTERVAL: Duration = Duration::from_secs(4);

/// Never returns.
pub(super) async fn maintain_store(node: &Node) {
    let calendar_interval = (node.parameters.calendar.epoch_duration() / 48).max(Duration::from_millis(100));
    let mut used_bytes = None;
    let mut directory_version = None;
    let mut next_warning_at = Instant::now();
    loop {
        let directory = node.get_directory();
        if directory_version.replace(directory.version()) != Some(directory.version()) {
            node.replica().set_issuers(&directory.directory().issuers);
        }
        // Closing and expiry cannot be undone, so they wait for the certified time, however long the validators are
        // down.
        let now = node.clock.now().min(directory.timestamp());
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
