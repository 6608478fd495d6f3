//! The cumulative counters of a whole machine, other programs included.

use std::collections::BTreeMap;

/// The fields of the first line of `/proc/stat`, in its order. Nice time counts as user time.
const CPU_STATES: [&str; 8] = ["user", "user", "system", "idle", "iowait", "interrupt", "interrupt", "steal"];

/// Returns the content of a file of `/proc`, or nothing if this kernel lacks it.
fn read_proc_file(name: &str) -> String {
    std::fs::read_to_string(format!("/proc/{name}")).unwrap_or_default()
}

fn parse_numbers(line: &str) -> impl Iterator<Item = f64> {
    line.split_whitespace().filter_map(|field| field.parse().ok())
}

/// Returns the counter `name` of `protocol` in this network namespace, or 0 if it is unknown.
pub(crate) fn read_protocol_counter(protocol: &str, name: &str) -> u64 {
    let text = read_proc_file("net/snmp");
    let rows = text.lines().filter_map(|line| line.strip_prefix(protocol)?.strip_prefix(':'));
    let mut rows = rows.map(str::split_whitespace);
    let mut columns = rows.next().into_iter().flatten().zip(rows.next().into_iter().flatten());
    columns.find(|(column, _)| *column == name).and_then(|(_, value)| value.parse().ok()).unwrap_or(0)
}

/// A reading of the counters, or their increase, by the field names of `--machine-series`.
#[derive(Debug, Clone, Default)]
pub(crate) struct HostUsage(pub BTreeMap<String, f64>);

impl HostUsage {
    pub(crate) fn read() -> Self {
        let mut usage = Self::default();
        usage.add_cpu_times(&read_proc_file("stat"));
        usage.add_interfaces(&read_proc_file("net/dev"));
        // After the name, the tenth number is the milliseconds with a request in flight. Partitions repeat it.
        let disks = read_proc_file("diskstats");
        let busy_ms = disks.lines().filter_map(|line| parse_numbers(line).nth(11)).fold(0.0, f64::max);
        usage.add_value("disk_busy_s", busy_ms / 1e3);
        usage.add_value("dropped_datagram_count", read_protocol_counter("Udp", "InErrors") as f64);
        usage
    }

    fn add_value(&mut self, name: &str, value: f64) {
        *self.0.entry(format!("host_{name}")).or_default() += value;
    }

    fn add_cpu_times(&mut self, stat: &str) {
        for (state, tick_count) in CPU_STATES.into_iter().zip(parse_numbers(stat)) {
            self.add_value(&format!("cpu_{state}_s"), tick_count / rustix::param::clock_ticks_per_second() as f64);
        }
    }

    fn add_interfaces(&mut self, interfaces: &str) {
        for (name, fields) in interfaces.lines().filter_map(|line| line.split_once(':')) {
            let get_field = |index| parse_numbers(fields).nth(index).unwrap_or_default();
            if name.trim() == "lo" {
                self.add_value("loopback_packet_count", get_field(9));
            } else {
                self.add_value("received_packet_count", get_field(1));
                self.add_value("sent_byte_count", get_field(8));
                self.add_value("sent_packet_count", get_field(9));
            }
        }
    }

    /// Replaces a reading by the `later` one, and returns the increase between them.
    pub(crate) fn advance_to(&mut self, later: Self) -> Self {
        let mut increase = later.clone();
        increase.0.iter_mut().for_each(|(name, value)| *value -= self.0.get(name).unwrap_or(value).min(*value));
        *self = later;
        increase
    }

    /// Returns the fraction of the cores' time that was neither idle nor waiting for a disk.
    pub(crate) fn compute_utilization(&self) -> f64 {
        let sum_fields = |prefix| self.0.iter().filter(|(name, _)| name.starts_with(prefix)).map(|(_, s)| s).sum();
        let [total_s, idle_s, iowait_s]: [f64; 3] = ["host_cpu_", "host_cpu_idle", "host_cpu_iowait"].map(sum_fields);
        (total_s - idle_s - iowait_s) / total_s.max(f64::MIN_POSITIVE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_disk_waits_as_idle_and_steal_as_busy() {
        let [mut earlier, mut later] = [(); 2].map(|()| HostUsage::default());
        earlier.add_cpu_times("cpu 1 1 1 1 1 1 1 1 0 0");
        later.add_cpu_times("cpu 11 1 11 61 16 1 1 6 0 0\ncpu0 1 2 3");
        assert!((earlier.advance_to(later).compute_utilization() - 0.25).abs() < 1e-9);
    }

    #[test]
    fn separates_loopback_from_the_other_interfaces() {
        let mut usage = HostUsage::default();
        usage.add_interfaces("face |bytes packets\n  lo: 90 3 0 0 0 0 0 0 90 3 0\n eth0: 70 5 0 0 0 0 0 0 80 6 0\n");
        assert_eq!(usage.0.into_values().collect::<Vec<_>>(), [3.0, 5.0, 80.0, 6.0]);
    }
}
