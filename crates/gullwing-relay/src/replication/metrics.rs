//! Aggregate counters of anti-entropy and repair.

use gullwing_runtime::define_metrics;
use prometheus_client::metrics::counter::Counter;

define_metrics! {
    /// The counters of the replication task.
    pub struct ReplicationMetrics {
        replication_rounds: Counter = "Anti-entropy rounds, each of one group",
        replication_sent_packets: Counter = "Peer cells sent",
        anti_entropy_sent_bytes: Counter = "Bytes of digests, inventories and tombstones sent",
        repair_sent_bytes: Counter = "Bytes of probes, manifests and masked terms sent",
        repaired_fragments: Counter = "Fragments that this relay rebuilt",
        failed_repair_attempts: Counter = "Sets of helpers that yielded no valid fragment",
        refused_repair_terms: Counter = "Requests for a masked term that this relay refused",
        erased_stale_fragments: Counter = "Envelopes erased on a tombstone from a peer",
        failed_possession_audits: Counter = "Audits that a peer failed",
    }
}
