//! The random processes of relay churn and offline devices.

use std::ops::Range;

use rand::RngExt as _;
use rand::seq::SliceRandom as _;

use super::{Endpoint, Timeline};
use crate::random::{Stream, derive_rng, draw_exponential, draw_index};
use crate::time::Time;
use crate::workload::{Event, EventKind, Workload};

/// Draws the churn departures. A relay that an event of `timeline` holds down does not depart.
pub(super) fn draw_departures(workload: &Workload, timeline: &Timeline) -> Vec<Event> {
    let rng = &mut derive_rng(workload.seed, Stream::Churn, 0);
    let mean_uptime_s = workload.get_hour_s() / workload.churn_per_hour;
    let mean_downtime_s = workload.get_hour_s() * workload.churn_downtime_hours;
    let down_ratio = workload.churn_per_hour * workload.churn_downtime_hours;
    let initial_count = (f64::from(workload.relay_count) * down_ratio / (1.0 + down_ratio)).round() as usize;
    let mut relays: Vec<u32> = (0..workload.relay_count).collect();
    relays.shuffle(rng);

    let mut departures = Vec::new();
    for (position, relay) in relays.into_iter().enumerate() {
        let mut time = Time::ZERO;
        if position >= initial_count {
            time = time + draw_exponential(rng, mean_uptime_s);
        }
        while time < workload.get_load_end() {
            let is_down = timeline.has_event(Endpoint::Relay(relay), &EventKind::DEPARTURES, &time.to_interval());
            if time == Time::ZERO || !is_down {
                let kind = EventKind::DEPARTURES[draw_index(rng, workload.churn_mix.iter().copied())];
                let end = (time + draw_exponential(rng, mean_downtime_s)).min(workload.get_drain_end());
                departures.push(Event::for_relays(kind, time..end, relay..relay + 1));
                time = end;
            }
            time = time + draw_exponential(rng, mean_uptime_s);
        }
    }
    departures
}

/// Alternating exponential online and offline periods during the load stage.
#[derive(Debug, Clone)]
pub(super) struct OfflineModel {
    seed: u64,
    fraction: f64,
    mean_offline_s: f64,
    end: Time,
}

impl OfflineModel {
    pub(super) fn new(workload: &Workload) -> Option<Self> {
        (workload.offline_fraction > 0.0).then(|| Self {
            seed: workload.seed,
            fraction: workload.offline_fraction,
            mean_offline_s: workload.offline_mean_hours * workload.get_hour_s(),
            end: workload.get_load_end(),
        })
    }

    pub(super) fn draw_intervals(&self, device: u32) -> Vec<Range<Time>> {
        let rng = &mut derive_rng(self.seed, Stream::Offline, device);
        let mean_online_s = self.mean_offline_s * (1.0 - self.fraction) / self.fraction;
        let mut intervals = Vec::new();
        let mut start = Time::ZERO;
        if !rng.random_bool(self.fraction) {
            start = start + draw_exponential(rng, mean_online_s);
        }
        while start < self.end {
            let end = (start + draw_exponential(rng, self.mean_offline_s)).min(self.end);
            intervals.push(start..end);
            start = end + draw_exponential(rng, mean_online_s);
        }
        intervals
    }
}
