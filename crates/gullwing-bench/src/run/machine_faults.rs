//! The record of faults that were injected into whole machines from outside the load generator.

use std::ops::Range;
use std::path::Path;

use anyhow::{Context as _, ensure};
use gullwing_runtime::files::read_toml;
use serde::Deserialize;

use crate::plan::{Layout, MachineShare};
use crate::time::Time;
use crate::workload::{Event, EventKind};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FaultFile {
    #[serde(default)]
    fault: Vec<MachineFault>,
}

#[derive(Debug, Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
enum FaultKind {
    PowerLoss,
    Destroy,
    Pause,
    Partition,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct MachineFault {
    kind: FaultKind,
    /// The half-open range of positions in the host list.
    machine_range: (usize, usize),
    start_unix_s: f64,
    /// By default the fault does not end.
    end_unix_s: Option<f64>,
}

/// Returns the union of the nonempty ones of consecutive `ranges`.
fn join_ranges(ranges: impl Iterator<Item = Range<u32>>) -> Range<u32> {
    ranges.filter(|range| !range.is_empty()).reduce(|first, last| first.start..last.end).unwrap_or_default()
}

impl MachineFault {
    fn to_events(&self, machines: &[MachineShare], load_start_unix_s: f64) -> anyhow::Result<Vec<Event>> {
        let shares = machines.get(self.machine_range.0..self.machine_range.1).filter(|shares| !shares.is_empty());
        let shares = shares.with_context(|| format!("{self:?}: machine_range is empty or outside the host list"))?;
        let relays = join_ranges(shares.iter().map(|share| share.relays.clone()));
        let devices = join_ranges(shares.iter().map(|share| share.devices.clone()));
        let to_time = |unix_s| Time::from_seconds(unix_s - load_start_unix_s);
        let interval = to_time(self.start_unix_s)..self.end_unix_s.map_or(Time::MAX, to_time);
        ensure!(self.start_unix_s >= load_start_unix_s, "{self:?}: start_unix_s is before the load stage");
        ensure!(!interval.is_empty(), "{self:?}: end_unix_s is not after start_unix_s");
        let kind = match self.kind {
            FaultKind::PowerLoss => EventKind::Crash,
            FaultKind::Destroy => EventKind::Destroy,
            FaultKind::Pause => EventKind::Pause,
            FaultKind::Partition => {
                return Ok(vec![Event { devices, ..Event::for_relays(EventKind::Partition, interval, relays) }]);
            }
        };
        // No relay replaces one of a destroyed machine.
        let interval = if kind == EventKind::Destroy { interval.start..Time::MAX } else { interval };
        Ok(vec![
            Event::for_relays(kind, interval.clone(), relays),
            Event::for_devices(EventKind::Offline, interval, devices),
        ])
    }
}

/// Reads the file at `path` as events on the relays and devices of the affected machines.
pub(super) fn read_events(path: &Path, layout: &Layout, load_start_unix_us: u64) -> anyhow::Result<Vec<Event>> {
    let mut events = Vec::new();
    for fault in read_toml::<FaultFile>(path)?.fault {
        events.extend(fault.to_events(&layout.machines, load_start_unix_us as f64 / 1e6)?);
    }
    Ok(events)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn convert_fault(text: &str) -> anyhow::Result<Vec<Event>> {
        let machines =
            [(0..3, 0..10), (0..0, 10..20), (3..6, 0..0)].map(|(relays, devices)| MachineShare { relays, devices });
        toml::from_str::<MachineFault>(text)?.to_events(&machines, 1000.0)
    }

    #[test]
    fn keeps_partitioned_machines_on_one_side() {
        let events =
            convert_fault("kind = 'partition'\nmachine_range = [1, 3]\nstart_unix_s = 1002\nend_unix_s = 1005");
        let interval = Time::from_seconds(2.0)..Time::from_seconds(5.0);
        assert_eq!(
            events.unwrap(),
            [Event { devices: 10..20, ..Event::for_relays(EventKind::Partition, interval, 3..6) }]
        );
    }

    #[test]
    fn rejects_a_fault_outside_the_run() {
        assert!(convert_fault("kind = 'pause'\nmachine_range = [2, 4]\nstart_unix_s = 1002").is_err());
        assert!(convert_fault("kind = 'pause'\nmachine_range = [0, 1]\nstart_unix_s = 2").is_err());
    }
}
