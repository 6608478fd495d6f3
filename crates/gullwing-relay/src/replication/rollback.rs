//! The detection of a store that was restored from a backup.
//!
//! A store's durable *version* rises with time, whatever is stored, so it reveals nothing. Each packet has its sender's
//! version, and the highest that the sender has ever had from the receiver. So a relay that has been rolled back learns
//! that from the first responses of its catch-up, if two peers have run since they heard from it after the backup.

use std::collections::BTreeMap;

use gullwing_protocol::signature::AccountId;
use itertools::Itertools as _;
use tokio::time::sleep;

use super::node::Node;
use super::probe::CORROBORATION_COUNT;

/// For each operator, a version above that of this relay's store that its relays have seen.
#[derive(Default)]
pub(super) struct VersionReports(BTreeMap<AccountId, u32>);

impl VersionReports {
    /// Records a rollback once enough operators have reported a `version` above the store's.
    pub(super) fn record_report(&mut self, node: &Node, operator: AccountId, version: u32) {
        let own_version = node.replica().get_version();
        if version <= own_version {
            return;
        }
        self.0.retain(|_, version| *version > own_version);
        self.0.insert(operator, version);
        if let Some(&version) = self.0.values().sorted().nth_back(CORROBORATION_COUNT - 1)
            && node.replica().record_rollback(version)
        {
            tracing::warn!(
                own_version,
                version,
                "the store is older than peers have seen it, and counts as lost until repaired"
            );
            node.maintenance_requested.notify_one();
        }
    }
}

/// Raises the store's version, from a time after the first rounds. Never returns.
pub(super) async fn raise_versions(node: &Node) {
    sleep(node.timers.retry_interval).await;
    loop {
        sleep(node.timers.retry_interval).await;
        node.replica().raise_version();
    }
}
