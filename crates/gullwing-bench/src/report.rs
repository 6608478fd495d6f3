//! The JSON report of a run. `workloads/FORMAT.md` defines every field that has no comment here.
#![expect(missing_docs, reason = "the fields are those of workloads/FORMAT.md")]

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

pub use crate::phases::{OperationKind, PhaseReport};

pub(crate) fn round_hundredths(value: f64) -> f64 {
    (value * 100.0).round() / 100.0
}

/// The result of `gullwing-bench run`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Report {
    pub workload: String,
    pub seed: u64,
    pub power_loss_emulated: bool,
    pub schedule_lag_p99_ms: Option<f64>,
    pub counts: Counts,
    pub latency_ms: Latencies,
    pub periods: Vec<PeriodReport>,
    pub device_ranges: Vec<DeviceRangeReport>,
    pub relay_cpu_s: f64,
    pub service_cpu_s: f64,
    pub bytes_per_device: f64,
    pub violations: Violations,
    /// The cost of the first rollover window, if the run has one.
    pub rollover_window: Option<LoadReport>,
    /// Where the time of the operations of the rollover windows went.
    #[serde(default)]
    pub rollover_phases: BTreeMap<OperationKind, PhaseReport>,
    /// The minute after the warm-up with the most unshared packets, outside the rollover windows and `fast_forward` events.
    pub costliest_minute: Option<LoadReport>,
    /// The cost of the load and the drain.
    pub whole_run: LoadReport,
    /// Further observations.
    pub details: Details,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct DeviceRangeReport {
    pub device_range: [u32; 2],
    pub bytes_per_device: f64,
    pub latency_ms: Latencies,
    pub periods: Vec<PeriodReport>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct PeriodReport {
    pub time_s: [f64; 2],
    pub send_to_saved_ms: Percentiles,
    pub poll_to_delivered_ms: Percentiles,
}

/// The work of all processes in a span of whole 5 s intervals. `docs/benchmarking.md` defines the packet counts.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct LoadReport {
    pub time_s: [u64; 2],
    pub send_count: u64,
    pub poll_count: u64,
    pub packet_count: u64,
    pub unshared_packet_count: u64,
    pub relay_cpu_s: f64,
    pub device_cpu_s: f64,
    pub counters: BTreeMap<String, u64>,
}

/// The fields that `workloads/FORMAT.md` does not require.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Details {
    /// The number of agents.
    pub machine_count: usize,
    /// The agents that ended or stayed unreachable. Their devices count as offline from their last record.
    pub lost_machine_count: u64,
    /// The machines whose own `schedule_lag_p99_ms` is above 50.
    pub overloaded_machine_count: u64,
    /// The actual start of the sends minus their scheduled time.
    pub send_lag_ms: Percentiles,
    /// The same for polls, which wait while their process is short of CPU time.
    pub poll_lag_ms: Percentiles,
    /// The longest time for which any machine did not run its otherwise idle agent.
    pub longest_machine_stall_ms: u64,
    /// The messages excluded from the latencies because the machine of their sender had failed.
    pub ineligible_message_count: u64,
    /// The CPU time of the busiest relay divided by the mean, in the 5 s in which all relays used the most.
    pub busiest_relay_cpu_ratio: Option<f64>,
    /// The same for the relays of the busiest machine together.
    pub busiest_machine_cpu_ratio: Option<f64>,
    /// Send to saved over the messages during whose send the device resumed a session with a ticket.
    pub resumed_send_to_saved_ms: Percentiles,
    /// The CPU seconds of the simulated devices.
    pub device_cpu_s: f64,
    /// The peak resident memory of the largest relay process.
    pub relay_peak_resident_mib: f64,
    /// The same for validators and the issuer.
    pub service_peak_resident_mib: f64,
    /// The same for the processes that simulate devices.
    pub worker_peak_resident_mib: f64,
    /// The unauthorized fetches that reached a relay. If 0, the run does not test authorization.
    pub answered_probe_count: u64,
    /// The second receipts of `duplicate_receipts` events that relays accepted.
    pub duplicate_receipt_count: u64,
    /// The claims that failed their audit.
    pub failed_claim_count: u64,
    /// The number of times that a relay that was never destroyed held receipts for a key and published no claim.
    #[serde(default)]
    pub missed_claim_count: u64,
    /// The paid claims that `invalid_credit` does not cover, because their agent did not answer.
    pub unchecked_claim_count: u64,
    /// The relays that the directory lists as active at the end of the drain.
    pub active_relay_count: usize,
    /// The first process exits and errors that the workload did not cause. With any, the exit status is not 0.
    pub failures: Vec<String>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    pub scheduled: u64,
    pub saved: u64,
    pub delivered: u64,
    pub pending: u64,
    pub polls: u64,
    pub credited_fragments: u64,
    pub undeleted_fragments: u64,
}

/// Milliseconds. `None` is an infinite or empty percentile.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Percentiles {
    pub count: u64,
    pub p50: Option<f64>,
    pub p99: Option<f64>,
    pub p999: Option<f64>,
    pub max: Option<f64>,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Latencies {
    pub send_to_saved: Percentiles,
    pub rollover_send_to_saved: Percentiles,
    pub poll_to_delivered: Percentiles,
    pub send_to_delivered: Percentiles,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violations {
    pub false_saved: u64,
    pub lost: u64,
    pub duplicate_delivery: u64,
    pub corrupt_delivery: u64,
    pub unauthorized_fetch: u64,
    pub invalid_credit: u64,
    pub late_deletion: u64,
    pub false_complete: u64,
}

impl Violations {
    /// Returns the sum of the counters.
    pub fn count_all(&self) -> u64 {
        self.false_saved
            + self.lost
            + self.duplicate_delivery
            + self.corrupt_delivery
            + self.unauthorized_fetch
            + self.invalid_credit
            + self.late_deletion
            + self.false_complete
    }
}
