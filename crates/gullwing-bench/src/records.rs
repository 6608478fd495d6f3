//! The observations that flow from device workers and agents to the coordinator.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools as _;

use crate::history::{CompletePoll, Delivery, Digest, History, Inventory, Save, SentMessage};
use crate::load_series::LoadSeries;
use crate::machine_series::MachineSeries;
use crate::phases::PhaseSample;
use crate::schedule::{ScheduledMessage, build_payload};

/// The observations since the previous batch.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Records {
    /// The schedule index and the report of each newly saved message.
    pub saves: Vec<(u32, Save)>,
    /// New deliveries.
    pub deliveries: Vec<Delivery>,
    /// New explicit polls that reported themselves complete.
    pub complete_polls: Vec<CompletePoll>,
    /// The fragments of each relay that runs at the end of the drain.
    pub inventories: Vec<Inventory>,
    /// Histogram buckets of the sends' actual start minus their scheduled time.
    pub send_lag_buckets: Vec<(u64, u64)>,
    /// The same for polls.
    pub poll_lag_buckets: Vec<(u64, u64)>,
    /// The schedule index of each send that resumed a session.
    pub resumed_sends: Vec<u32>,
    /// The link events of slow operations, as JSON lines.
    pub traces: Vec<String>,
    /// Polls issued.
    pub poll_count: u64,
    /// TCP and UDP payload bytes that devices sent and received.
    pub byte_count: u64,
    /// The same for the devices of each of the workload's device ranges, by the range's index.
    pub range_byte_counts: BTreeMap<usize, u64>,
    /// Fetch probes that a relay answered.
    pub probe_count: u64,
    /// Fetch probes that obtained a fragment.
    pub unauthorized_fetch_count: u64,
    /// Second receipts for a fragment that a relay accepted.
    pub duplicate_receipt_count: u64,
    /// The resources of the relays.
    pub relay_usage: Usage,
    /// The resources of the validators and the issuer.
    pub service_usage: Usage,
    /// The resources of the device workers.
    pub device_usage: Usage,
    /// The operations and CPU time of each interval.
    pub load_series: LoadSeries,
    /// The resources and latencies of each interval. The coordinator does not merge those of different agents.
    pub machine_series: MachineSeries,
    /// A sample of the operations of the rollover windows.
    pub phase_samples: Vec<PhaseSample>,
    /// Process exits and errors that the workload did not cause.
    pub failures: Vec<String>,
}

impl Records {
    /// Moves the saves, deliveries and inventories into the history of `schedule`, which is in index order.
    pub(crate) fn take_history(&mut self, seed: u64, schedule: Vec<ScheduledMessage>) -> History {
        let build_message = |ScheduledMessage { index, time, sender, recipient, length }| SentMessage {
            time,
            sender,
            recipient,
            payload: Digest::new(&build_payload(seed, index, length)),
            save: None,
        };
        let mut messages: Vec<SentMessage> = schedule.into_iter().map(build_message).collect();
        for (index, save) in std::mem::take(&mut self.saves) {
            messages[index as usize].save = Some(save);
        }
        History {
            messages,
            deliveries: std::mem::take(&mut self.deliveries),
            complete_polls: std::mem::take(&mut self.complete_polls),
            inventories: std::mem::take(&mut self.inventories),
        }
    }

    /// Appends a later batch.
    pub(crate) fn merge(&mut self, batch: Self) {
        self.saves.extend(batch.saves);
        self.deliveries.extend(batch.deliveries);
        self.complete_polls.extend(batch.complete_polls);
        self.inventories.extend(batch.inventories);
        self.send_lag_buckets.extend(batch.send_lag_buckets);
        self.poll_lag_buckets.extend(batch.poll_lag_buckets);
        self.resumed_sends.extend(batch.resumed_sends);
        self.traces.extend(batch.traces);
        self.poll_count += batch.poll_count;
        self.byte_count += batch.byte_count;
        for (range_index, byte_count) in batch.range_byte_counts {
            *self.range_byte_counts.entry(range_index).or_default() += byte_count;
        }
        self.probe_count += batch.probe_count;
        self.unauthorized_fetch_count += batch.unauthorized_fetch_count;
        self.duplicate_receipt_count += batch.duplicate_receipt_count;
        self.relay_usage.merge(batch.relay_usage);
        self.service_usage.merge(batch.service_usage);
        self.device_usage.merge(batch.device_usage);
        self.load_series.merge(batch.load_series);
        self.machine_series.merge(batch.machine_series);
        self.phase_samples.extend(batch.phase_samples);
        self.failures.extend(batch.failures);
    }
}

/// The resources that some processes used.
#[derive(Debug, Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Usage {
    /// User plus system CPU seconds of all of them.
    pub cpu_s: f64,
    /// The part of `cpu_s` in the kernel.
    pub system_cpu_s: f64,
    /// The seconds for which their threads were runnable and waited for a core.
    pub run_queue_s: f64,
    /// The peak resident memory of the largest.
    pub peak_resident_mib: f64,
}

impl Usage {
    /// Reads the usage of a running or unreaped process from `/proc`.
    pub(crate) fn read(process_id: u32) -> Option<Self> {
        let read_file = |name| std::fs::read_to_string(format!("/proc/{process_id}/{name}")).ok();
        // utime and stime are the 12th and 13th fields after the parenthesized command name.
        let stat = read_file("stat")?;
        let fields = stat.rsplit_once(')')?.1.split_whitespace().skip(11).filter_map(|field| field.parse::<f64>().ok());
        let [user_cpu_s, system_cpu_s] =
            fields.map(|tick_count| tick_count / rustix::param::clock_ticks_per_second() as f64).next_array()?;
        let read_run_queue_ns = |thread: std::io::Result<std::fs::DirEntry>| {
            let schedstat = std::fs::read_to_string(thread.ok()?.path().join("schedstat")).ok()?;
            schedstat.split_whitespace().nth(1)?.parse::<f64>().ok()
        };
        let threads = std::fs::read_dir(format!("/proc/{process_id}/task")).ok()?;
        let status = read_file("status")?;
        let peak_kib = status.split_once("VmHWM:").and_then(|(_, rest)| rest.split_whitespace().next()?.parse().ok());
        Some(Self {
            cpu_s: user_cpu_s + system_cpu_s,
            system_cpu_s,
            run_queue_s: threads.filter_map(read_run_queue_ns).sum::<f64>() / 1e9,
            peak_resident_mib: peak_kib.unwrap_or(0.0) / 1024.0,
        })
    }

    /// Adds the usage of other processes, or of a later interval.
    pub(crate) fn merge(&mut self, other: Self) {
        self.cpu_s += other.cpu_s;
        self.system_cpu_s += other.system_cpu_s;
        self.run_queue_s += other.run_queue_s;
        self.peak_resident_mib = self.peak_resident_mib.max(other.peak_resident_mib);
    }

    /// Replaces a cumulative reading by the `later` one, and returns the usage between them.
    pub(crate) fn advance_to(&mut self, later: Self) -> Self {
        let earlier = std::mem::replace(self, later);
        Self {
            cpu_s: later.cpu_s - earlier.cpu_s,
            system_cpu_s: later.system_cpu_s - earlier.system_cpu_s,
            // The reading falls when a thread ends.
            run_queue_s: (later.run_queue_s - earlier.run_queue_s).max(0.0),
            ..later
        }
    }
}
