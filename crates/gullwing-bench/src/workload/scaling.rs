//! Derives a workload of another size or seed from a file.

use std::path::PathBuf;

use anyhow::Context as _;
use toml::{Table, Value};

use super::{Event, EventKind, Workload, WorkloadError, check_range};

/// Scaling stops at this many relays, so that every role still has enough of them after a workload's faults.
const MIN_SCALED_RELAY_COUNT: u32 = 30;

/// A workload file, and the changes that the command line makes to it.
#[derive(Debug, clap::Args)]
pub struct WorkloadSource {
    /// The workload's TOML file.
    #[arg(value_name = "WORKLOAD")]
    pub path: PathBuf,
    /// Multiply the devices, relays, message rate and ranges by this factor. Keeps at least 30 relays.
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0)]
    scale: f64,
    /// Replace the workload's seed.
    #[arg(long)]
    seed: Option<u32>,
}

impl WorkloadSource {
    /// Returns the changed workload as TOML.
    pub fn read_text(&self) -> anyhow::Result<String> {
        let read = || anyhow::Ok(scale_workload(&std::fs::read_to_string(&self.path)?, self.scale, self.seed)?);
        read().with_context(|| self.path.display().to_string())
    }

    /// Returns the changed workload.
    pub fn read(&self) -> anyhow::Result<Workload> {
        Ok(Workload::parse(&self.read_text()?)?)
    }
}

/// Returns the workload `text` at `factor` times its size. Times and the load of each device are unchanged.
pub(super) fn scale_workload(text: &str, factor: f64, seed: Option<u32>) -> Result<String, WorkloadError> {
    check_range("--scale", factor, 1e-6..=1e6)?;
    let (workload, mut table) = (Workload::parse(text)?, toml::from_str::<Table>(text)?);
    let scale_count = |count: u32| (f64::from(count) * factor).round() as u32;
    let device_count = scale_count(workload.device_count);
    let relay_count = scale_count(workload.relay_count).max(workload.relay_count.min(MIN_SCALED_RELAY_COUNT));
    table.insert("device_count".into(), device_count.into());
    table.insert("relay_count".into(), relay_count.into());
    table.insert("messages_per_s".into(), (workload.messages_per_s * factor).into());
    table.extend(seed.map(|seed| ("seed".into(), seed.into())));

    if let Some(Value::Array(event_tables)) = table.get_mut("event") {
        let mut added_tables = Vec::new();
        let tables = event_tables.iter_mut().filter_map(Value::as_table_mut);
        for (table, Event { kind, relays, devices, value, .. }) in tables.zip(workload.list_events()) {
            scale_range(table, "relay_range", [relays.start, relays.end], workload.relay_count, relay_count);
            let length =
                scale_range(table, "device_range", [devices.start, devices.end], workload.device_count, device_count);
            // A small range cannot shrink in proportion. Each of its devices keeps its rate of new conversations.
            let hot_factor = f64::from(length) / devices.len() as f64 / factor;
            if kind == EventKind::HotRecipient && (hot_factor - 1.0).abs() > 1e-9 {
                let rate_factor = 1.0 - value + value * hot_factor;
                table.insert("value".into(), (value * hot_factor / rate_factor).min(1.0).into());
                let mut rate_table = table.clone();
                rate_table.remove("device_range");
                rate_table.extend([("kind".into(), "rate".into()), ("value".into(), rate_factor.into())]);
                added_tables.push(rate_table.into());
            }
        }
        event_tables.extend(added_tables);
    }
    let text = table.to_string();
    Workload::parse(&text).map(|_| text)
}

/// Maps the range `key`, if `table` has it, from `old_count` to `new_count` indexes. Returns its length, at least 1.
fn scale_range(table: &mut Table, key: &str, bounds: [u32; 2], old_count: u32, new_count: u32) -> u32 {
    let [start, end] =
        bounds.map(|bound| (f64::from(bound) * f64::from(new_count) / f64::from(old_count)).round() as u32);
    let start = start.min(new_count.saturating_sub(1));
    let end = end.max(start + 1);
    if let Some(range) = table.get_mut(key) {
        *range = vec![start, end].into();
    }
    end - start
}
