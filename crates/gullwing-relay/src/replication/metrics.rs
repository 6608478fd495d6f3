//! Aggregate counters of anti-entropy and repair.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;

/// The counters of the replication task.
#[derive(Clone, Default)]
pub struct ReplicationMetrics {
    pub(super) replication_rounds: Counter,
    pub(super) replication_sent_packets: Counter,
    pub(super) anti_entropy_sent_bytes: Counter,
    pub(super) repair_sent_bytes: Counter,
    pub(super) repaired_fragments: Counter,
    pub(super) failed_repair_attempts: Counter,
    pub(super) refused_repair_terms: Counter,
    pub(super) erased_stale_fragments: Counter,
    pub(super) failed_possession_audits: Counter,
}

impl ReplicationMetrics {
    /// Adds new counters to `registry`.
    pub fn register(registry: &mut Registry) -> Self {
        let metrics = Self::default();
        for (name, description, counter) in [
            ("replication_rounds", "Anti-entropy rounds, each of one group", &metrics.replication_rounds),
            ("replication_sent_packets", "Peer cells sent", &metrics.replication_sent_packets),
            (
                "anti_entropy_sent_bytes",
                "Bytes of digests, inventories and tombstones sent",
                &metrics.anti_entropy_sent_bytes,
            ),
            ("repair_sent_bytes", "Bytes of probes, manifests and masked terms sent", &metrics.repair_sent_bytes),
            ("repaired_fragments", "Fragments that this relay rebuilt", &metrics.repaired_fragments),
            (
                "failed_repair_attempts",
                "Sets of helpers that yielded no valid fragment",
                &metrics.failed_repair_attempts,
            ),
            (
                "refused_repair_terms",
                "Requests for a masked term that this relay refused",
                &metrics.refused_repair_terms,
            ),
            ("erased_stale_fragments", "Envelopes erased on a tombstone from a peer", &metrics.erased_stale_fragments),
            ("failed_possession_audits", "Audits that a peer failed", &metrics.failed_possession_audits),
        ] {
            registry.register(name, description, counter.clone());
        }
        metrics
    }
}
