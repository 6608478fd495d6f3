//! The faults of a run as a function of time: the workload's events, churn and offline periods.

mod churn;
#[cfg(test)]
mod tests;

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use self::churn::{OfflineModel, draw_departures};
use crate::time::{Time, has_overlap, merge_intervals};
use crate::workload::{Event, EventKind, VALIDATOR_COUNT, Workload};

/// A party that sends and receives traffic.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Endpoint {
    /// The relay with this workload index.
    Relay(u32),
    /// The device with this index.
    Device(u32),
    /// A validator or issuer.
    Service,
}

impl Endpoint {
    /// Returns whether one of the ranges of `event` contains this endpoint.
    pub fn is_selected_by(self, event: &Event) -> bool {
        match self {
            Self::Relay(index) => event.relays.contains(&index),
            Self::Device(index) => event.devices.contains(&index),
            Self::Service => false,
        }
    }
}

/// One relay identity.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct RelayInstance {
    /// The workload index, which a replacement inherits.
    pub index: u32,
    /// The number of earlier relays with this index.
    pub generation: u32,
}

/// A maximal interval in which a relay is down.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Outage {
    /// From the kill to the restart.
    pub interval: Range<Time>,
    /// The most destructive of the [`EventKind::DEPARTURES`] in the interval.
    pub kind: EventKind,
}

/// Every fault of a run, indexed for lookup by relay and device.
#[derive(Debug, Clone, Default)]
pub struct Timeline {
    events_by_relay: Vec<Vec<Event>>,
    device_events: Vec<Event>,
    partitions: Vec<Event>,
    validator_replacements: Vec<Time>,
    offline_model: Option<OfflineModel>,
}

impl Timeline {
    /// Returns the faults that `workload` determines.
    pub fn new(workload: &Workload) -> Self {
        let mut timeline = Self {
            offline_model: OfflineModel::new(workload),
            validator_replacements: workload.list_validator_replacements(),
            ..Self::default()
        };
        timeline.add_events(workload.list_events());
        timeline.add_events(draw_departures(workload, &timeline));
        timeline
    }

    /// Adds faults that the workload does not determine.
    pub fn add_events(&mut self, events: impl IntoIterator<Item = Event>) {
        for event in events.into_iter().filter(|event| !event.interval.is_empty()) {
            let relay_count = self.events_by_relay.len().max(event.relays.end as usize);
            self.events_by_relay.resize_with(relay_count, Vec::new);
            for relay in event.relays.clone() {
                self.events_by_relay[relay as usize].push(event.clone());
            }
            if !event.devices.is_empty() {
                self.device_events.push(event.clone());
            }
            if event.kind == EventKind::Partition {
                self.partitions.push(event);
            }
        }
    }

    /// Returns the events and churn departures that select `endpoint`.
    pub fn list_events(&self, endpoint: Endpoint) -> impl Iterator<Item = &Event> + Clone {
        let candidates = match endpoint {
            Endpoint::Relay(index) => self.events_by_relay.get(index as usize),
            Endpoint::Device(_) => Some(&self.device_events),
            Endpoint::Service => None,
        };
        candidates.into_iter().flatten().filter(move |event| endpoint.is_selected_by(event))
    }

    /// Returns the events of `kind` that apply to `endpoint` at `time`.
    pub fn list_active_events(&self, endpoint: Endpoint, kind: EventKind, time: Time) -> impl Iterator<Item = &Event> {
        self.list_events(endpoint).filter(move |event| event.kind == kind && event.interval.contains(&time))
    }

    /// Returns whether an event of `kind` applies to `endpoint` at `time`.
    pub fn is_active(&self, endpoint: Endpoint, kind: EventKind, time: Time) -> bool {
        self.list_active_events(endpoint, kind, time).next().is_some()
    }

    /// Returns whether an event of one of `kinds` applies to `endpoint` at any time in `interval`.
    pub fn has_event(&self, endpoint: Endpoint, kinds: &[EventKind], interval: &Range<Time>) -> bool {
        self.list_events(endpoint).any(|event| kinds.contains(&event.kind) && has_overlap(&event.interval, interval))
    }

    /// Returns the total delay or skew, according to `kind`, of `endpoint` at `time`.
    pub fn sum_values(&self, endpoint: Endpoint, kind: EventKind, time: Time) -> f64 {
        self.list_active_events(endpoint, kind, time).map(|event| event.value).sum()
    }

    /// Returns the intervals in which a partition separates two endpoints.
    pub fn list_partitions(&self, first: Endpoint, second: Endpoint) -> impl Iterator<Item = &Range<Time>> {
        self.partitions
            .iter()
            .filter(move |event| first.is_selected_by(event) != second.is_selected_by(event))
            .map(|event| &event.interval)
    }

    /// Returns the intervals whose writes `endpoint` loses at their end.
    pub fn list_rollbacks(&self, endpoint: Endpoint) -> impl Iterator<Item = &Range<Time>> {
        self.list_events(endpoint).filter(|event| event.kind == EventKind::Rollback).map(|event| &event.interval)
    }

    /// Returns whether a rollback of `endpoint`, at `time` or before, may have undone a write made in `interval`.
    pub fn is_rolled_back(&self, endpoint: Endpoint, interval: &Range<Time>, time: Time) -> bool {
        self.list_rollbacks(endpoint).any(|rollback| has_overlap(rollback, interval) && rollback.end <= time)
    }

    /// Returns the outages of `relay` in ascending order.
    pub fn list_outages(&self, relay: u32) -> Vec<Outage> {
        let departures =
            self.list_events(Endpoint::Relay(relay)).filter(|event| EventKind::DEPARTURES.contains(&event.kind));
        merge_intervals(departures.clone().map(|event| event.interval.clone()).collect())
            .into_iter()
            .map(|interval| {
                let causes = departures.clone().filter(|event| has_overlap(&event.interval, &interval));
                Outage { kind: causes.map(|event| event.kind).fold(EventKind::Crash, Ord::max), interval }
            })
            .collect()
    }

    /// Returns [`Workload::list_validator_replacements`].
    pub fn list_validator_replacements(&self) -> &[Time] {
        &self.validator_replacements
    }

    /// Returns the interval in which the validator with `index` runs.
    pub fn get_validator_lifetime(&self, index: u32) -> Range<Time> {
        let get_replacement_time = |index: u32| self.validator_replacements.get(index as usize).copied();
        let start = index.checked_sub(VALIDATOR_COUNT).and_then(get_replacement_time);
        start.unwrap_or(Time::ZERO)..get_replacement_time(index).unwrap_or(Time::MAX)
    }

    /// Returns the number of times that `relay` is replaced.
    pub fn count_replacements(&self, relay: u32) -> u32 {
        self.list_outages(relay).iter().filter(|outage| outage.kind == EventKind::Destroy).count() as u32
    }

    /// Returns the interval from the first start of `instance` to the start of its replacement.
    pub fn get_lifetime(&self, instance: RelayInstance) -> Range<Time> {
        let outages = self.list_outages(instance.index);
        let replacements = outages.iter().filter(|outage| outage.kind == EventKind::Destroy);
        let starts = [Time::ZERO].into_iter().chain(replacements.map(|outage| outage.interval.end));
        let mut starts = starts.skip(instance.generation as usize);
        starts.next().unwrap_or(Time::MAX)..starts.next().unwrap_or(Time::MAX)
    }

    /// Returns the ascending intervals in which `device` is offline.
    pub fn list_offline_intervals(&self, device: u32) -> Vec<Range<Time>> {
        let mut intervals = self.offline_model.as_ref().map(|model| model.draw_intervals(device)).unwrap_or_default();
        let events = self.list_events(Endpoint::Device(device)).filter(|event| event.kind == EventKind::Offline);
        intervals.extend(events.map(|event| event.interval.clone()));
        merge_intervals(intervals)
    }

    /// Returns whether `device` is online throughout `interval`.
    pub fn is_online(&self, device: u32, interval: &Range<Time>) -> bool {
        !self.list_offline_intervals(device).iter().any(|offline| has_overlap(offline, interval))
    }
}
