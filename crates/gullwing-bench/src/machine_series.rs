//! What one agent's processes did in each interval of a run, for `run --machine-series`.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde_json::{Value, json};

use crate::load_series::{INTERVAL_DURATION, LoadSeries, get_interval_index};
use crate::plan::{HostEntry, MachineShare};
use crate::records::Usage;
use crate::report::round_hundredths;
use crate::time::Time;

/// A latency is rounded by at most 1.1%, so that the histograms of a thousand agents stay small.
const BUCKETS_PER_DOUBLING: f64 = 32.0;

/// What is timed, always from the scheduled time of a send or poll.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum Milestone {
    SendStarted,
    SendSaved,
    PollStarted,
    PollEnded,
    /// The end of a poll that delivered a message.
    PollDelivered,
    /// The end of a poll to which too few relays responded.
    PollFailed,
}

impl Milestone {
    fn as_str(self) -> &'static str {
        match self {
            Self::SendStarted => "send_started",
            Self::SendSaved => "send_saved",
            Self::PollStarted => "poll_started",
            Self::PollEnded => "poll_ended",
            Self::PollDelivered => "poll_delivered",
            Self::PollFailed => "poll_failed",
        }
    }
}

/// The operations that reached one milestone.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
struct Timings {
    /// By the logarithm of the milliseconds.
    bucket_counts: BTreeMap<u16, u32>,
    /// When the last one reached it.
    last_time: Time,
}

impl Timings {
    fn to_value(&self) -> Value {
        let count: u32 = self.bucket_counts.values().sum();
        let [p50, p99, max] = [0.5, 0.99, 1.0].map(|quantile| {
            let mut remaining_count = f64::from(count) * quantile;
            let bucket = self.bucket_counts.iter().find(|(_, bucket_count)| {
                remaining_count -= f64::from(**bucket_count);
                remaining_count <= 0.0
            });
            bucket.map(|(index, _)| (f64::from(*index) / BUCKETS_PER_DOUBLING).exp2().round() as u64)
        });
        let last_s = round_hundredths(self.last_time.as_seconds());
        json!({"count": count, "p50_ms": p50, "p99_ms": p99, "max_ms": max, "last_s": last_s})
    }
}

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
struct Interval {
    /// The counts and seconds of this interval, by field name.
    totals: BTreeMap<String, f64>,
    /// Of the operations that were scheduled in this interval, whenever they ended.
    timings: BTreeMap<Milestone, Timings>,
}

/// By interval index.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct MachineSeries(BTreeMap<u64, Interval>);

impl MachineSeries {
    /// Records an operation that was scheduled at the start of `span`, and reached `milestone` at its end.
    pub(crate) fn record_milestone(&mut self, milestone: Milestone, span: Range<Time>) {
        let timings = self.0.entry(get_interval_index(span.start)).or_default().timings.entry(milestone).or_default();
        let latency_ms = (span.end - span.start).div_duration_f64(Duration::from_millis(1));
        *timings.bucket_counts.entry((latency_ms.log2() * BUCKETS_PER_DOUBLING).round() as u16).or_default() += 1;
        timings.last_time = timings.last_time.max(span.end);
    }

    /// Adds `values` to the fields of the interval that contains `time`.
    pub(crate) fn add_totals(&mut self, time: Time, values: impl IntoIterator<Item = (impl Into<String>, f64)>) {
        let totals = &mut self.0.entry(get_interval_index(time)).or_default().totals;
        for (name, value) in values.into_iter().filter(|(_, value)| *value > 0.0) {
            *totals.entry(name.into()).or_default() += value;
        }
    }

    /// Adds the `usage` of the processes of `role`.
    pub(crate) fn add_usage(&mut self, time: Time, role: &str, usage: Usage) {
        let Usage { cpu_s, system_cpu_s, run_queue_s, .. } = usage;
        let values = [("user", cpu_s - system_cpu_s), ("system", system_cpu_s), ("run_queue", run_queue_s)];
        self.add_totals(time, values.map(|(name, seconds)| (format!("{role}_{name}_s"), seconds)));
    }

    /// Adds the packets and stalls of the same agent's `series`.
    pub(crate) fn add_load(&mut self, series: &LoadSeries) {
        for (time, load) in series.list_intervals() {
            let values = [("packet_count", load.count_packets()), ("longest_stall_ms", load.longest_stall_ms)];
            self.add_totals(time, values.map(|(name, value)| (name, value as f64)));
        }
    }

    /// Adds other processes, or later records, of the same agent.
    pub(crate) fn merge(&mut self, other: Self) {
        for (index, other) in other.0 {
            let Interval { totals, timings } = self.0.entry(index).or_default();
            other.totals.into_iter().for_each(|(name, value)| *totals.entry(name).or_default() += value);
            for (milestone, other) in other.timings {
                let Timings { bucket_counts, last_time } = timings.entry(milestone).or_default();
                other
                    .bucket_counts
                    .into_iter()
                    .for_each(|(key, count)| *bucket_counts.entry(key).or_default() += count);
                *last_time = other.last_time.max(*last_time);
            }
        }
    }

    /// Returns one JSON object per interval, in time order. Fields whose value is 0 are omitted.
    pub(crate) fn list_rows(&self, host: &HostEntry, share: &MachineShare) -> impl Iterator<Item = Value> {
        self.0.iter().map(|(index, interval)| {
            let mut row = json!({
                "host": host.name,
                "port": host.port,
                "relay_count": share.relays.len(),
                "device_count": share.devices.len(),
                "time_s": index * INTERVAL_DURATION.as_secs(),
            });
            interval.totals.iter().for_each(|(name, value)| row[name] = round_hundredths(*value).into());
            interval.timings.iter().for_each(|(milestone, timings)| row[milestone.as_str()] = timings.to_value());
            row
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lists_operations_in_the_interval_of_their_scheduled_time() {
        let mut total = MachineSeries::default();
        for latency_s in [0.0, 0.256, 8.192] {
            let (mut series, start) = (MachineSeries::default(), Time::from_seconds(6.0));
            series.record_milestone(Milestone::PollEnded, start..Time::from_seconds(6.0 + latency_s));
            series.add_usage(start, "device", Usage { cpu_s: 1.5, system_cpu_s: 0.5, ..Usage::default() });
            total.merge(series);
        }
        let host = HostEntry::from_address(([127, 0, 0, 1], 9).into());
        let expected = json!({
            "host": "127.0.0.1", "port": 9, "relay_count": 0, "device_count": 4, "time_s": 5,
            "device_user_s": 3.0, "device_system_s": 1.5,
            "poll_ended": {"count": 3, "p50_ms": 256, "p99_ms": 8192, "max_ms": 8192, "last_s": 14.19},
        });
        assert_eq!(
            total.list_rows(&host, &MachineShare { relays: 0..0, devices: 0..4 }).collect::<Vec<_>>(),
            [expected]
        );
    }
}
