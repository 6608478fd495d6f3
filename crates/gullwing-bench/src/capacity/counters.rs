//! The relays' own counts of their work, which explain a change in CPU time.

use std::collections::BTreeMap;

use gullwing::monitoring_client::{fetch_text, sum_metric};

use crate::machine::MachineState;
use crate::report::round_hundredths;

const COUNTER_NAMES: [&str; 7] =
    ["received_cells", "key_agreements", "puts", "fetches", "accepted_receipts", "commits", "refusals"];

/// The sum of each counter over all relays.
pub(super) struct Counters([u64; COUNTER_NAMES.len()]);

impl Counters {
    /// Scrapes every relay. Blocks the thread.
    pub(super) fn read(machine: &MachineState) -> anyhow::Result<Self> {
        let fetch_metrics = |address| fetch_text(&format!("http://{address}/metrics"));
        let text: String = machine.list_relay_metrics_addresses().map(fetch_metrics).collect::<Result<_, _>>()?;
        Ok(Self(COUNTER_NAMES.map(|name| sum_metric(&text, &format!("gullwing_relay_{name}_total")).unwrap_or(0))))
    }

    /// Returns the increase of each counter since `start`, divided by `message_count`.
    pub(super) fn compute_means(&self, start: &Self, message_count: u64) -> BTreeMap<&'static str, f64> {
        let increases = self.0.iter().zip(start.0).map(|(end, start)| end.saturating_sub(start) as f64);
        let means = increases.map(|increase| round_hundredths(increase / message_count.max(1) as f64));
        COUNTER_NAMES.into_iter().zip(means).collect()
    }
}
