//! The operations and CPU time of each interval of a run, summed over the machines.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde_json::{Value, json};
use tokio::time::Instant;

use crate::plan::MachineShare;
use crate::report::{LoadReport, round_hundredths};
use crate::time::{Time, has_overlap};
use crate::workload::Workload;

/// The length of an interval.
pub(crate) const INTERVAL_DURATION: Duration = Duration::from_secs(5);
const STALL_SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

/// The counters whose sum is the number of packets, and those of the packets that sharing saved.
const PACKET_COUNTER_PREFIXES: [&str; 3] = ["sent_datagrams.", "device_sent_datagrams.", "sent_tcp_segments"];
const SAVED_COUNTER_PREFIX: &str = "saved_datagrams.";

/// Numbers of events, by name.
pub(crate) type Counters = BTreeMap<String, u64>;

/// The load of one interval.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct IntervalLoad {
    pub send_count: u64,
    pub poll_count: u64,
    pub relay_cpu_s: f64,
    /// By the relay's index in the workload.
    pub cpu_s_by_relay: BTreeMap<u32, f64>,
    pub service_cpu_s: f64,
    pub device_cpu_s: f64,
    /// The relays' open files at the end of the interval. Nearly all are connections.
    pub relay_file_count: u64,
    /// The busy fraction of each machine's cores, other programs included.
    pub machine_utilization: Vec<f64>,
    /// The longest delay of any agent's timer. See [`measure_longest_stall`].
    pub longest_stall_ms: u64,
    pub counters: Counters,
}

impl IntervalLoad {
    pub(crate) fn add_counters(&mut self, counters: impl IntoIterator<Item = (String, u64)>) {
        for (name, value) in counters.into_iter().filter(|(_, value)| *value > 0) {
            *self.counters.entry(name).or_default() += value;
        }
    }

    fn sum_counters(&self, prefix: &str) -> u64 {
        self.counters.iter().filter(|(name, _)| name.starts_with(prefix)).map(|(_, value)| value).sum()
    }

    pub(crate) fn count_packets(&self) -> u64 {
        PACKET_COUNTER_PREFIXES.iter().map(|prefix| self.sum_counters(prefix)).sum()
    }

    fn count_unshared_packets(&self) -> u64 {
        self.count_packets() + self.sum_counters(SAVED_COUNTER_PREFIX)
    }

    fn merge(&mut self, other: Self) {
        self.send_count += other.send_count;
        self.poll_count += other.poll_count;
        self.relay_cpu_s += other.relay_cpu_s;
        self.cpu_s_by_relay.extend(other.cpu_s_by_relay);
        self.service_cpu_s += other.service_cpu_s;
        self.device_cpu_s += other.device_cpu_s;
        self.relay_file_count += other.relay_file_count;
        self.machine_utilization.extend(other.machine_utilization);
        self.longest_stall_ms = self.longest_stall_ms.max(other.longest_stall_ms);
        self.add_counters(other.counters);
    }

    /// Returns the index of the relay with the most CPU time, and that time divided by the relays' mean.
    pub(crate) fn find_busiest_relay(&self) -> Option<(u32, f64)> {
        let (&index, cpu_s) = self.cpu_s_by_relay.iter().max_by(|left, right| left.1.total_cmp(right.1))?;
        let ratio = cpu_s * self.cpu_s_by_relay.len() as f64 / self.relay_cpu_s;
        ratio.is_finite().then(|| (index, round_hundredths(ratio)))
    }

    /// Returns the relays' CPU time on the machine that has the most, divided by the mean of the machines with relays.
    pub(crate) fn compute_busiest_machine_ratio(&self, machines: &[MachineShare]) -> Option<f64> {
        let ranges = machines.iter().map(|share| share.relays.clone()).filter(|relays| !relays.is_empty());
        let totals = ranges.clone().map(|relays| self.cpu_s_by_relay.range(relays).map(|(_, cpu_s)| cpu_s).sum());
        let ratio = totals.reduce(f64::max)? * ranges.count() as f64 / self.relay_cpu_s;
        ratio.is_finite().then(|| round_hundredths(ratio))
    }

    fn summarize_utilization(&self) -> Value {
        let mut fractions = self.machine_utilization.clone();
        fractions.sort_by(f64::total_cmp);
        let get_percentile = |percent: usize| {
            fractions.get((fractions.len() * percent).div_ceil(100).checked_sub(1)?).copied().map(round_hundredths)
        };
        json!({"p50": get_percentile(50), "p95": get_percentile(95), "max": get_percentile(100)})
    }
}

/// The load of each interval, by interval index.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct LoadSeries(BTreeMap<u64, IntervalLoad>);

pub(crate) fn get_interval_index(time: Time) -> u64 {
    (time - Time::ZERO).as_secs() / INTERVAL_DURATION.as_secs()
}

impl LoadSeries {
    /// Returns the interval that contains `time`.
    pub(crate) fn get_interval(&mut self, time: Time) -> &mut IntervalLoad {
        self.0.entry(get_interval_index(time)).or_default()
    }

    /// Returns each interval with its start.
    pub(crate) fn list_intervals(&self) -> impl Iterator<Item = (Time, &IntervalLoad)> {
        self.0.iter().map(|(&index, load)| (Time::ZERO + INTERVAL_DURATION * index as u32, load))
    }

    /// Adds the load of other processes or machines.
    pub(crate) fn merge(&mut self, other: Self) {
        for (index, other) in other.0 {
            self.0.entry(index).or_default().merge(other);
        }
    }

    /// Returns the percentiles of the machines' utilization in the last interval that all have reported by `time`.
    pub(crate) fn summarize_utilization_before(&self, time: Time) -> Value {
        self.0.get(&get_interval_index(time).saturating_sub(2)).map_or(Value::Null, IntervalLoad::summarize_utilization)
    }

    /// Sums the intervals that overlap `span`.
    pub(crate) fn summarize_span(&self, span: &Range<Time>) -> LoadReport {
        let interval_s = INTERVAL_DURATION.as_secs();
        let indexes = get_interval_index(span.start)..(span.end.as_seconds() / interval_s as f64).ceil() as u64;
        let mut total = IntervalLoad::default();
        self.0.range(indexes.clone()).for_each(|(_, load)| total.merge(load.clone()));
        LoadReport {
            time_s: [indexes.start, indexes.end].map(|index| index * interval_s),
            send_count: total.send_count,
            poll_count: total.poll_count,
            packet_count: total.count_packets(),
            unshared_packet_count: total.count_unshared_packets(),
            relay_cpu_s: round_hundredths(total.relay_cpu_s),
            device_cpu_s: round_hundredths(total.device_cpu_s),
            counters: total.counters,
        }
    }

    /// Returns the value of [`crate::report::Report::costliest_minute`].
    pub(crate) fn find_costliest_minute(&self, workload: &Workload) -> Option<LoadReport> {
        let mut excluded: Vec<_> = workload.get_calendar_speed().list_fast_intervals().cloned().collect();
        excluded.extend(workload.list_rollover_windows());
        excluded.extend([Time::ZERO..Time::from_seconds(workload.warmup_s), workload.get_load_end()..Time::MAX]);
        let starts = self.list_intervals();
        let minutes = starts.map(|(start, _)| start..start + Duration::from_mins(1));
        let minutes = minutes.filter(|minute| !excluded.iter().any(|interval| has_overlap(interval, minute)));
        minutes.map(|minute| self.summarize_span(&minute)).max_by_key(|report| report.unshared_packet_count)
    }

    /// Returns the longest stall of any machine in any interval.
    pub(crate) fn get_longest_stall_ms(&self) -> u64 {
        self.0.values().map(|load| load.longest_stall_ms).max().unwrap_or_default()
    }

    /// Returns the interval in which all relays together used the most CPU time.
    pub(crate) fn find_peak_load(&self) -> Option<&IntervalLoad> {
        self.0.values().max_by(|left, right| left.relay_cpu_s.total_cmp(&right.relay_cpu_s))
    }

    /// Returns one JSON object per interval, in time order.
    pub(crate) fn list_rows(&self, machines: &[MachineShare]) -> impl Iterator<Item = Value> {
        self.0.iter().map(|(index, load)| {
            let (busiest_relay, busiest_relay_cpu_ratio) = load.find_busiest_relay().unzip();
            json!({
                "time_s": index * INTERVAL_DURATION.as_secs(),
                "send_count": load.send_count,
                "poll_count": load.poll_count,
                "relay_cpu_s": round_hundredths(load.relay_cpu_s),
                "busiest_relay": busiest_relay,
                "busiest_relay_cpu_ratio": busiest_relay_cpu_ratio,
                "busiest_machine_cpu_ratio": load.compute_busiest_machine_ratio(machines),
                "service_cpu_s": round_hundredths(load.service_cpu_s),
                "device_cpu_s": round_hundredths(load.device_cpu_s),
                "relay_file_count": load.relay_file_count,
                "machine_utilization": load.summarize_utilization(),
                "longest_machine_stall_ms": load.longest_stall_ms,
                "packet_count": load.count_packets(),
                "unshared_packet_count": load.count_unshared_packets(),
                "counters": load.counters,
            })
        })
    }
}

/// Waits for `duration`, and returns the longest delay of a timer in it.
///
/// An agent is nearly idle, so its delay shows that the whole machine stopped, as when a hypervisor suspends it. A busy
/// device worker causes schedule lag but no such delay.
pub(crate) async fn measure_longest_stall(duration: Duration) -> Duration {
    let (end, mut longest_stall) = (Instant::now() + duration, Duration::ZERO);
    while Instant::now() < end {
        let deadline = end.min(Instant::now() + STALL_SAMPLE_INTERVAL);
        tokio::time::sleep_until(deadline).await;
        longest_stall = longest_stall.max(deadline.elapsed());
    }
    longest_stall
}

/// Returns the number of open files of a process. Linux before 6.2 reports 0.
pub(crate) fn count_open_files(process_id: u32) -> u64 {
    std::fs::metadata(format!("/proc/{process_id}/fd")).map_or(0, |metadata| metadata.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sums_the_machines_of_each_interval() {
        let mut total = LoadSeries::default();
        for (time_s, utilization) in [(4.9, 0.1), (5.0, 0.9), (9.9, 0.3)] {
            let mut series = LoadSeries::default();
            *series.get_interval(Time::from_seconds(time_s)) =
                IntervalLoad { poll_count: 3, machine_utilization: vec![utilization], ..IntervalLoad::default() };
            total.merge(series);
        }
        let row = total.list_rows(&[]).last().unwrap();
        assert_eq!([&row["time_s"], &row["poll_count"]], [5, 6]);
        assert_eq!(row["machine_utilization"], json!({"p50": 0.3, "p95": 0.9, "max": 0.9}));
    }

    #[test]
    fn sums_the_packets_of_the_intervals_of_a_span() {
        let mut series = LoadSeries::default();
        let names =
            ["sent_datagrams.copy", "device_sent_datagrams.send", "sent_tcp_segments", "saved_datagrams.copy", "puts"];
        for (time_s, value) in [(4.0, 1000), (5.0, 1), (10.0, 10), (15.0, 1000)] {
            series.get_interval(Time::from_seconds(time_s)).add_counters(names.map(|name| (name.to_owned(), value)));
        }
        let report = series.summarize_span(&(Time::from_seconds(5.0)..Time::from_seconds(15.0)));
        assert_eq!((report.time_s, report.packet_count, report.unshared_packet_count), ([5, 15], 33, 44));
    }

    #[test]
    fn finds_the_costliest_minute_outside_the_window_and_the_fast_calendar() {
        let text =
            "duration_s = 300\nfirst_rollover_s = 60\nevent = [{kind = 'fast_forward', end_s = 60, value = 0.5}]";
        let mut series = LoadSeries::default();
        for (time_s, value) in [(0.0, 90), (115.0, 80), (120.0, 3), (180.0, 2), (235.0, 2), (245.0, 1), (300.0, 70)] {
            series.get_interval(Time::from_seconds(time_s)).add_counters([("sent_tcp_segments".to_owned(), value)]);
        }
        let report = series.find_costliest_minute(&Workload::parse_partial(text).unwrap()).unwrap();
        assert_eq!((report.time_s, report.packet_count), ([180, 240], 4));
    }

    #[test]
    fn compares_the_busiest_machine_with_those_that_have_relays() {
        let cpu_s_by_relay = (0..).zip([1.0, 5.0, 4.0, 6.0]).collect();
        let load = IntervalLoad { cpu_s_by_relay, relay_cpu_s: 16.0, ..IntervalLoad::default() };
        let machines = [0..2, 0..0, 2..4].map(|relays| MachineShare { relays, devices: 0..0 });
        assert_eq!(load.compute_busiest_machine_ratio(&machines), Some(1.25));
    }

    #[tokio::test(start_paused = true)]
    async fn measures_a_stall_of_the_runtime() {
        assert_eq!(measure_longest_stall(INTERVAL_DURATION).await, Duration::ZERO);
        let suspension = tokio::time::advance(Duration::from_secs(3));
        let (stall, ()) = tokio::join!(measure_longest_stall(INTERVAL_DURATION), suspension);
        assert_eq!(stall, Duration::from_secs(3) - STALL_SAMPLE_INTERVAL);
    }
}
