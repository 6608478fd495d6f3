//! Records the increase of the relays' own counters in each interval of the load series.

use std::sync::Arc;

use gullwing::monitoring_client::fetch_text;
use tokio::task::spawn_blocking;

use super::supervisor::{NodeState, UsageMeter, get_node_state};
use super::{MachineState, get_metrics_address};
use crate::load_series::{Counters, INTERVAL_DURATION};
use crate::plan::NodePlacement;
use crate::time::{Time, split_interval};

/// Returns the counters in the Prometheus exposition `text`. A label's value follows the name after a dot.
fn parse_counters(text: &str) -> Counters {
    let parse_line = |line: &str| {
        let (series, value) = line.strip_prefix("gullwing_relay_")?.rsplit_once(' ')?;
        let (name, labels) = series.rsplit_once("_total")?;
        let parts: Vec<_> = [name].into_iter().chain(labels.split('"').skip(1).step_by(2)).collect();
        Some((parts.join("."), value.parse().ok()?))
    };
    text.lines().filter_map(parse_line).collect()
}

impl MachineState {
    /// Returns the id of the relay's process and its counters, unless it is down or does not respond.
    async fn fetch_counters(&self, node: &NodePlacement, meter: &UsageMeter) -> Option<(u32, Counters)> {
        let time = self.emulator.clock.now().min(Time(self.emulator.plan.workload.get_drain_end().0 - 1));
        let is_running = get_node_state(&self.emulator.timeline, node.role, time) == NodeState::Running;
        let process_id = meter.get_process_id().filter(|_| is_running)?;
        let url = format!("http://{}/metrics", get_metrics_address(self.assignment.listen_ip, node));
        Some((process_id, parse_counters(&spawn_blocking(move || fetch_text(&url)).await.ok()?.ok()?)))
    }

    /// Reads one relay's counters until the end of the drain. What a killed process counted last is missing.
    pub(super) async fn observe_counters(&self, (node, meter): &(NodePlacement, Arc<UsageMeter>)) {
        let (clock, drain_end) = (&self.emulator.clock, self.emulator.plan.workload.get_drain_end());
        // The announcement precedes t = 0, at which the first reading would race with the first operations.
        self.stages.subscribe().wait_for(Option::is_some).await.ok();
        let mut previous = self.fetch_counters(node, meter).await;
        for interval in split_interval(clock.now()..drain_end, INTERVAL_DURATION) {
            clock.wait_until(interval.end).await;
            if clock.now() > interval.end + INTERVAL_DURATION {
                continue;
            }
            let Some((process_id, counters)) = self.fetch_counters(node, meter).await else { continue };
            let earlier = previous.take().filter(|(id, _)| *id == process_id).unwrap_or_default().1;
            let increases = counters.iter().map(|(name, value)| {
                (name.clone(), value.saturating_sub(earlier.get(name).copied().unwrap_or_default()))
            });
            self.records.lock().load_series.get_interval(interval.start).add_counters(increases);
            previous = Some((process_id, counters));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_counters_and_skips_gauges_and_comments() {
        let text = "# HELP gullwing_relay_puts_total 1\ngullwing_relay_puts_total 7\ngullwing_relay_open_links 3\n\
            gullwing_relay_sent_datagrams_total{cause=\"copy\"} 2\n";
        assert_eq!(parse_counters(text), [("puts".to_owned(), 7), ("sent_datagrams.copy".to_owned(), 2)].into());
    }
}
