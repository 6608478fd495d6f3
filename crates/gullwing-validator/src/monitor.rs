//! The validator's health and status.

use std::sync::Arc;
use std::time::Duration;

use gullwing_protocol::bytes_type::hex;
use gullwing_runtime::monitoring::Monitor;
use prometheus_client::registry::Registry;

use crate::checkpoint::CertifiedState;
use crate::service::Service;

/// How long beyond the block interval certified state counts as current. It covers a few views with failed leaders.
const MAX_STATE_DELAY: Duration = Duration::from_secs(10);

impl Service {
    /// Returns the newest certified state, unless this validator has lost touch with a quorum.
    pub(crate) fn get_current_state(&self) -> Option<Arc<CertifiedState>> {
        let state = self.certified_state.borrow().clone()?;
        (state.certified_at.elapsed() < self.max_block_delay + MAX_STATE_DELAY).then_some(state)
    }

    pub(crate) fn build_status(&self) -> serde_json::Value {
        let status = self.committee.get_status();
        serde_json::json!({
            "id": self.get_id(),
            "is_voting": status.is_voting,
            "height": status.applied_height,
            "block_digest": hex::encode(status.applied_digest),
            "finalized_height": status.finalized_height,
            "certified_height": self.certified_state.borrow().as_ref().map(|state| state.height),
            "first_vote_height": status.first_vote_height,
            "directory_version": self.certified_directory.borrow().version(),
            "snapshot_transfer_count": status.snapshot_transfer_count,
            "equivocation_count": status.equivocation_count,
            "misbehavior_count": status.misbehavior_count,
        })
    }
}

impl Monitor for Service {
    fn check_health(&self) -> Result<(), String> {
        self.get_current_state().map(drop).ok_or_else(|| {
            let status = self.committee.get_status();
            let activity =
                if status.finalized_height > status.applied_height { "catching up" } else { "waiting for a quorum" };
            format!("{activity}: height={}, finalized_height={}", status.applied_height, status.finalized_height)
        })
    }

    fn collect_metrics(&self) -> &Registry {
        let (metrics, status) = (&self.metrics, self.committee.get_status());
        metrics.height.set(status.applied_height as i64);
        metrics.voting.set(status.is_voting.into());
        metrics.equivocations.set(status.equivocation_count as i64);
        metrics.misbehaviors.set(status.misbehavior_count as i64);
        metrics.mempool_transactions.set(self.mempool.lock().len() as i64);
        metrics.directory_version.set(self.certified_directory.borrow().version() as i64);
        &self.registry
    }

    fn get_status_json(&self) -> String {
        self.build_status().to_string()
    }
}
