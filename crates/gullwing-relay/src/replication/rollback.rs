//! The detection of a store that was restored from a backup.
//!
//! A store's durable *version* rises with time, whatever is stored, so it reveals nothing. Each packet has its sender's
//! version, and the highest that the sender has ever had from the receiver. So a relay that has been rolled back learns
//! that from the first responses of its catch-up, if two peers have run since they heard from it after the backup.

use std::collections::{BTreeMap, BTreeSet};

use gullwing_protocol::signature::AccountId;
use itertools::Itertools as _;
use tokio::time::sleep;

use super::node::Node;
use super::probe::CORROBORATION_COUNT;

#[derive(Default)]
pub(super) struct VersionReports {
    /// For each operator, a version above that of this relay's store that its relays have seen.
    higher_versions: BTreeMap<AccountId, u32>,
    /// The first k operators that have reported any version.
    first_operators: BTreeSet<AccountId>,
}

impl VersionReports {
    /// Records a rollback once enough operators have reported a `version` above the store's.
    pub(super) fn record_report(&mut self, node: &Node, operator: AccountId, version: u32) {
        if self.first_operators.len() < node.required_count()
            && self.first_operators.insert(operator)
            && self.first_operators.len() == node.required_count()
        {
            node.version_checked.notify_one();
        }
        let own_version = node.replica().get_version();
        if version <= own_version {
            return;
        }
        self.higher_versions.retain(|_, version| *version > own_version);
        self.higher_versions.insert(operator, version);
        if let Some(&version) = self.higher_versions.values().sorted().nth_back(CORROBORATION_COUNT - 1)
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

/// Raises the store's version, from a time after the first rounds that peers answer. An isolated relay would otherwise
/// overtake the version that they remember. Never returns.
pub(super) async fn raise_versions(node: &Node) {
    node.version_checked.notified().await;
    sleep(node.timers.retry_interval).await;
    loop {
        sleep(node.timers.retry_interval).await;
        node.replica().raise_version();
    }
}
