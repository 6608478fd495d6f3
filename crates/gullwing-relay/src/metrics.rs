//! Aggregate counters. No metric or label depends on a mailbox, a client or a peer.

use std::fmt::{self, Debug};
use std::sync::Arc;
use std::time::Duration;

use gullwing_protocol::request::Refusal;
use gullwing_runtime::define_metrics;
use gullwing_transport::cell::{Congestion, ForwardFailure};
use gullwing_transport::datagram::{DatagramCount, DatagramCounters};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric as _};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};

use crate::store::Store;

define_metrics! {
    /// The metrics of the message path.
    pub(crate) struct Metrics {
        open_links: Gauge = "Links to clients, relays and issuers",
        queueing_delay_ms: Gauge = "Milliseconds for which cells wait for the CPU",
        refused_client_percent: Gauge = "The share of new client connections and sessions that is refused",
        admitted_connections: Counter = "Client connections that got a handshake",
        refused_connections: Counter = "Client connections refused before their handshake",
        received_cells: Counter = "Cells received",
        received_bytes: Counter = "Bytes in received cells",
        sent_bytes: Counter = "Bytes in sent cells",
        datagram_connections: Counter = "Clients that completed a handshake over UDP",
        datagram_cells: Counter = "Cells sent to relays over UDP",
        sent_hints: Counter = "Failure hints sent to other relays",
        dropped_cells: Counter = "Cells dropped at a full queue or for lack of a route",
        invalid_cells: Counter = "Cells that were malformed, unauthentic or replayed",
        key_agreements: Counter = "Requests whose channel was not cached",
        late_chains: Counter = "Chains of polls that this middle started, and that did not return in time",
        sent_spares: Counter = "Puts that this middle sent to their spare, because their own relay was late or refused them",
        refusals: Family<[(&'static str, String); 1], Counter> = "Refused requests, by reason",
        puts: Counter = "Accepted puts",
        fetches: Counter = "Served pages",
        served_fragments: Counter = "Fragments in pages and pushes",
        deletions: Counter = "Deletions ordered by recipients",
        accepted_receipts: Counter = "New receipts",
        commits: Counter = "Group commits",
        slow_commits: Family<[(&'static str, u64); 1], Counter> = "Group commits that took at least min_ms",
    }
}

impl Metrics {
    pub(crate) fn count_received_cell(&self, length: usize) {
        self.received_cells.inc();
        self.received_bytes.inc_by(length as u64);
    }

    pub(crate) fn count_commit(&self, duration: Duration) {
        self.commits.inc();
        for min_ms in [25, 100, 400].into_iter().filter(|&min_ms| duration >= Duration::from_millis(min_ms)) {
            self.slow_commits.get_or_create(&[("min_ms", min_ms)]).inc();
        }
    }

    /// Counts a refusal under the name of the enum variant `reason`.
    pub(crate) fn count_refusal(&self, reason: impl Debug) {
        self.get_refusal_counter(reason).inc();
    }

    /// Exports every reason with a count of 0. An alert on the increase of a counter misses its first sample.
    pub(crate) fn export_refusal_reasons(&self) {
        Refusal::list_variants().for_each(|refusal| _ = self.get_refusal_counter(refusal));
        let not_admitted = [Congestion::Mild, Congestion::Severe].map(ForwardFailure::NotAdmitted);
        for failure in [ForwardFailure::Unreachable, ForwardFailure::Overloaded].into_iter().chain(not_admitted) {
            self.get_refusal_counter(failure);
        }
    }

    fn get_refusal_counter(&self, reason: impl Debug) -> Counter {
        self.refusals.get_or_create_owned(&[("reason", format!("{reason:?}"))])
    }
}

/// Reports the counts of the sent datagrams at each scrape.
#[derive(Debug)]
pub(crate) struct DatagramCollector(pub(crate) Arc<DatagramCounters>);

impl Collector for DatagramCollector {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        let mut encode_family = |name, description, get_value: fn(DatagramCount) -> u64| {
            let mut family = encoder.encode_descriptor(name, description, None, MetricType::Counter)?;
            self.0.list_counts().try_for_each(|count| {
                ConstCounter::new(get_value(count)).encode(family.encode_family(&[("cause", count.cause)])?)
            })
        };
        encode_family("sent_datagrams", "UDP datagrams sent, by cause.", |count| count.sent_count)?;
        encode_family("saved_datagrams", "Datagrams saved by circuits that shared one.", |count| count.saved_count)
    }
}

/// Reports the store's statistics at each scrape.
pub(crate) struct StoreCollector(pub(crate) Arc<dyn Store>);

impl Debug for StoreCollector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("StoreCollector")
    }
}

impl Collector for StoreCollector {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        let statistics = self.0.get_statistics();
        for (name, description, value) in [
            ("stored_fragments", "Fragments in the store.", statistics.fragment_count),
            ("stored_tombstones", "Tombstones in the store.", statistics.tombstone_count),
            ("stored_receipts", "Receipts that have not settled.", statistics.receipt_count),
            ("disk_used_bytes", "Bytes that count towards disk_limit.", statistics.used_bytes),
            ("disk_limit_bytes", "The configured disk_limit.", statistics.capacity_bytes),
            ("damaged_records", "Records that failed their checksum.", statistics.damaged_record_count),
        ] {
            let gauge = ConstGauge::new(value);
            gauge.encode(encoder.encode_descriptor(name, description, None, gauge.metric_type())?)?;
        }
        Ok(())
    }
}
