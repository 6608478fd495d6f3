//! The validator's metrics.

use gullwing_ledger::api::Request;
use gullwing_runtime::define_metrics;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;

type LabelledCounter = Family<[(&'static str, &'static str); 1], Counter>;

define_metrics! {
    pub(crate) struct Metrics {
        requests: LabelledCounter = "API requests by kind",
        probes: LabelledCounter = "Reachability probes by result",
        circuit_probes: LabelledCounter = "Probes through a guard and a middle by result",
        transactions: Counter = "Transactions in applied blocks, valid or not",
        block_bytes: Counter = "Payload bytes of applied blocks",
        links: Gauge = "Open API links",
        height: Gauge = "The last applied block",
        term: Gauge = "Completed resharings",
        resharing_pending_seconds: Gauge = "For how long a resharing has been in progress, or 0",
        voting: Gauge = "1 while the validator is caught up and votes",
        equivocations: Gauge = "Conflicting votes received since the start",
        misbehaviors: Gauge = "Validators disconnected for misbehavior since the start",
        mempool_transactions: Gauge = "Transactions that wait for a block",
        directory_version: Gauge = "The newest certified directory",
    }
}

impl Metrics {
    pub(crate) fn count_request(&self, request: &Request) {
        let kind = match request {
            Request::Submit(_) => "submit",
            Request::Heartbeat => "heartbeat",
            Request::GetTime => "get_time",
            Request::GetGenesis => "get_genesis",
            Request::Ping => "ping",
            Request::GetDirectory { .. } => "get_directory",
            Request::Query { .. } => "query",
            Request::AppendDebitLog(_) | Request::ReadDebitLog { .. } => "debit_log",
            Request::Peer(_) => "peer",
            Request::GetRevocations(_) => "get_revocations",
        };
        self.requests.get_or_create(&[("kind", kind)]).inc();
    }

    pub(crate) fn count_circuit_probe(&self, has_response: bool) {
        self.circuit_probes.get_or_create(&[("result", if has_response { "answered" } else { "failed" })]).inc();
    }

    pub(crate) fn count_probe(&self, is_reachable: bool) {
        self.probes.get_or_create(&[("result", if is_reachable { "reachable" } else { "unreachable" })]).inc();
    }

    pub(crate) fn count_block(&self, transaction_count: usize, payload_length: usize) {
        self.transactions.inc_by(transaction_count as u64);
        self.block_bytes.inc_by(payload_length as u64);
    }
}
