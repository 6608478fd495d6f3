//! The workload file. `workloads/FORMAT.md` defines every key.

mod calendar;
mod event;
mod scaling;
#[cfg(test)]
mod tests;

use std::fmt::Debug;
use std::ops::{Range, RangeBounds};
use std::path::Path;
use std::time::Duration;

use anyhow::Context as _;
use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools as _;
use serde::Deserialize;

pub use self::calendar::CalendarSpeed;
use self::event::EventTable;
pub use self::event::{Event, EventKind};
pub use self::scaling::WorkloadSource;
use crate::time::{Time, has_overlap};

/// The bound on every number that has no other, which keeps times within 64 bits of microseconds.
const MAX_VALUE: f64 = 1e9;
/// The size of the committee.
pub const VALIDATOR_COUNT: u32 = 4;
/// The shortest duration or period in seconds.
const MIN_PERIOD_S: f64 = 1e-3;
/// At a higher speed, one network delay of the calendar could exceed the 10 s by which clocks may differ.
const MAX_CALENDAR_SPEED: f64 = 64.0;
const REQUIRED_KEYS: [&str; 4] = ["duration_s", "device_count", "relay_count", "messages_per_s"];

/// A workload that cannot be executed.
#[derive(Debug, thiserror::Error)]
pub enum WorkloadError {
    /// The text is not TOML, or has an unknown key or a value of the wrong type.
    #[error(transparent)]
    Syntax(#[from] toml::de::Error),
    /// A key is missing or its value is out of range.
    #[error("{0}")]
    Invalid(String),
}

/// A validated workload.
#[derive(Debug, Clone, PartialEq, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(default = "Workload::with_defaults", deny_unknown_fields)]
#[expect(missing_docs, reason = "the fields are the top-level keys of workloads/FORMAT.md")]
pub struct Workload {
    pub seed: u64,
    pub duration_s: f64,
    pub warmup_s: f64,
    pub drain_s: f64,
    pub day_length_s: f64,
    first_rollover_s: Option<f64>,
    pub device_count: u32,
    pub relay_count: u32,
    pub device_rtt_ms: f64,
    pub relay_rtt_ms: f64,
    pub messages_per_s: f64,
    pub sender_zipf_exponent: f64,
    pub recipient_zipf_exponent: f64,
    pub contact_count: u32,
    pub message_size_bytes: Vec<(f64, u16)>,
    pub conversation_mean_messages: f64,
    pub conversation_gap_s: f64,
    pub poll_interval_s: Vec<(f64, f64)>,
    pub rollover_window_s: f64,
    pub offline_fraction: f64,
    pub offline_mean_hours: f64,
    pub churn_per_hour: f64,
    pub churn_mix: Vec<f64>,
    pub churn_downtime_hours: f64,
    pub stored_messages_per_group: u32,
    event: Vec<EventTable>,
}

impl Workload {
    fn with_defaults() -> Self {
        Self {
            seed: 1,
            duration_s: 0.0,
            warmup_s: 0.0,
            drain_s: 20.0,
            day_length_s: 86_400.0,
            first_rollover_s: None,
            device_count: 0,
            relay_count: 0,
            device_rtt_ms: 150.0,
            relay_rtt_ms: 50.0,
            messages_per_s: 0.0,
            sender_zipf_exponent: 0.3,
            recipient_zipf_exponent: 0.5,
            contact_count: 15,
            message_size_bytes: vec![(0.6, 64), (0.33, 256), (0.065, 1024), (0.005, 4096)],
            conversation_mean_messages: 4.0,
            conversation_gap_s: 15.0,
            poll_interval_s: vec![(0.05, 5.0), (0.25, 60.0), (0.7, 900.0)],
            rollover_window_s: 60.0,
            offline_fraction: 0.0,
            offline_mean_hours: 8.0,
            churn_per_hour: 0.0,
            churn_mix: vec![0.95, 0.01, 0.04],
            churn_downtime_hours: 1.0,
            stored_messages_per_group: 0,
            event: Vec::new(),
        }
    }

    /// Reads and validates the file at `path`.
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let read = || anyhow::Ok(Self::parse(&std::fs::read_to_string(path)?)?);
        read().with_context(|| path.display().to_string())
    }

    /// Parses and validates TOML `text`.
    pub fn parse(text: &str) -> Result<Self, WorkloadError> {
        let workload: Self = toml::from_str(text)?;
        let table: toml::Table = toml::from_str(text)?;
        if let Some(key) = REQUIRED_KEYS.iter().find(|key| !table.contains_key(**key)) {
            return Err(WorkloadError::Invalid(format!("the required key {key} is missing")));
        }
        // The TOML parser ignores the excess elements of a tuple.
        for key in ["message_size_bytes", "poll_interval_s"] {
            for entry in table.get(key).and_then(toml::Value::as_array).into_iter().flatten() {
                check_range(&format!("the length of an entry of {key}"), entry.as_array().map_or(0, Vec::len), 2..=2)?;
            }
        }
        workload.validate_scalars()?;
        workload.validate_lists()?;
        workload.validate_events()?;
        Ok(workload)
    }

    fn validate_events(&self) -> Result<(), WorkloadError> {
        for (index, event) in self.event.iter().enumerate() {
            event.validate(self).map_err(|error| WorkloadError::Invalid(format!("event {index}: {error}")))?;
        }
        for (kind, name) in [(EventKind::HotRecipient, "hot_recipient"), (EventKind::FastForward, "fast_forward")] {
            if self
                .list_events_of(kind)
                .tuple_windows()
                .any(|(first, next)| has_overlap(&first.interval, &next.interval))
            {
                return Err(WorkloadError::Invalid(format!("two {name} events overlap in time")));
            }
        }
        for Event { interval, value, .. } in self.list_events_of(EventKind::FastForward) {
            let speed = 1.0 + value * self.get_hour_s() / (interval.end - interval.start).as_secs_f64();
            check_range("the calendar's speed in a fast_forward event", speed, 1.0..=MAX_CALENDAR_SPEED)?;
        }
        let rollover_s = self.get_first_rollover_delay().as_secs_f64();
        check_range("first_rollover_s plus the fast_forward events before it", rollover_s, 0.0..=self.day_length_s)?;
        check_range(
            "the sum of the replace_validators values",
            self.list_validator_replacements().len() as u32,
            0..=VALIDATOR_COUNT,
        )
    }

    fn validate_scalars(&self) -> Result<(), WorkloadError> {
        check_range("device_count", self.device_count, 2..=100_000_000)?;
        check_range("relay_count", self.relay_count, 24..=100_000)?;
        check_range("contact_count", self.contact_count, 1..self.device_count)?;
        check_range("stored_messages_per_group", self.stored_messages_per_group, 0..=100_000)?;
        check_range("offline_fraction", self.offline_fraction, 0.0..1.0)?;
        [
            ("duration_s", self.duration_s, MIN_PERIOD_S..=MAX_VALUE),
            ("warmup_s", self.warmup_s, 0.0..=self.duration_s),
            ("drain_s", self.drain_s, 0.0..=MAX_VALUE),
            ("day_length_s", self.day_length_s, 10.0..=MAX_VALUE),
            ("first_rollover_s", self.get_first_rollover_s(), MIN_PERIOD_S..=self.day_length_s),
            ("rollover_window_s", self.rollover_window_s, 0.0..=self.day_length_s),
            ("device_rtt_ms", self.device_rtt_ms, 0.0..=MAX_VALUE),
            ("relay_rtt_ms", self.relay_rtt_ms, 0.0..=MAX_VALUE),
            ("messages_per_s", self.messages_per_s, 0.0..=MAX_VALUE),
            // Above 30, the weight of the last rank underflows.
            ("sender_zipf_exponent", self.sender_zipf_exponent, 0.0..=30.0),
            ("recipient_zipf_exponent", self.recipient_zipf_exponent, 0.0..=30.0),
            ("conversation_mean_messages", self.conversation_mean_messages, 1.0..=MAX_VALUE),
            ("conversation_gap_s", self.conversation_gap_s, 0.0..=MAX_VALUE),
            ("offline_mean_hours", self.offline_mean_hours, MIN_PERIOD_S..=MAX_VALUE),
            ("churn_per_hour", self.churn_per_hour, 0.0..=MAX_VALUE),
            ("churn_downtime_hours", self.churn_downtime_hours, MIN_PERIOD_S..=MAX_VALUE),
        ]
        .into_iter()
        .try_for_each(|(key, value, range)| check_range(key, value, range))
    }

    fn validate_lists(&self) -> Result<(), WorkloadError> {
        check_fractions("message_size_bytes", self.message_size_bytes.iter().map(|entry| entry.0))?;
        check_fractions("poll_interval_s", self.poll_interval_s.iter().map(|entry| entry.0))?;
        check_range("the length of churn_mix", self.churn_mix.len(), 3..=3)?;
        check_fractions("churn_mix", self.churn_mix.iter().copied())?;
        let mut previous_bound = 0;
        for &(_, bound) in &self.message_size_bytes {
            check_range("a bound of message_size_bytes", bound, previous_bound + 1..=4096)?;
            previous_bound = bound;
        }
        self.poll_interval_s
            .iter()
            .try_for_each(|entry| check_range("an interval of poll_interval_s", entry.1, MIN_PERIOD_S..=MAX_VALUE))
    }

    /// Returns the events in file order, with their defaults applied.
    pub fn list_events(&self) -> Vec<Event> {
        self.event.iter().map(|table| table.to_event(self.get_drain_end())).collect()
    }

    /// Returns the events of `kind` in the order of their start.
    fn list_events_of(&self, kind: EventKind) -> impl Iterator<Item = Event> {
        let tables = self.event.iter().filter(|table| table.kind == kind);
        tables.map(|table| table.to_event(self.get_drain_end())).sorted_by_key(|event| event.interval.start)
    }

    /// Returns the effect of the `fast_forward` events.
    pub fn get_calendar_speed(&self) -> CalendarSpeed {
        let to_duration = |hours| Duration::from_secs_f64(hours * self.get_hour_s());
        let events = self.list_events_of(EventKind::FastForward);
        CalendarSpeed { fast_intervals: events.map(|event| (event.interval, to_duration(event.value))).collect() }
    }

    /// Returns the distinct device ranges of the events, in file order.
    pub fn list_device_ranges(&self) -> Vec<Range<u32>> {
        self.list_events().into_iter().map(|event| event.devices).filter(|range| !range.is_empty()).unique().collect()
    }

    /// Returns the intervals from the end of the warm-up to the end of the load in which no event and no rollover window
    /// starts or ends.
    pub fn list_periods(&self) -> Vec<Range<Time>> {
        let (start, end) = (Time::from_seconds(self.warmup_s), self.get_load_end());
        let intervals = self.list_events().into_iter().map(|event| event.interval).chain(self.list_rollover_windows());
        let times = intervals.flat_map(|interval| [interval.start, interval.end]).chain([start, end]);
        let times = times.map(|time| time.clamp(start, end)).sorted().dedup();
        times.tuple_windows().map(|(start, end)| start..end).collect()
    }

    /// Returns the time at which each founding validator is replaced, in the order of their indexes.
    pub fn list_validator_replacements(&self) -> Vec<Time> {
        let events = self.list_events().into_iter().filter(|event| event.kind == EventKind::ReplaceValidators);
        let list_times = |Event { interval, value, .. }| {
            let (start_s, end_s) = (interval.start.as_seconds(), interval.end.as_seconds());
            (0..value as u32)
                .map(move |index| Time::from_seconds(start_s + (end_s - start_s) * f64::from(index) / value))
        };
        events.flat_map(list_times).sorted().collect()
    }

    /// Returns whether any event has `kind`.
    pub fn has_event(&self, kind: EventKind) -> bool {
        self.event.iter().any(|table| table.kind == kind)
    }

    /// Returns the end of the load stage.
    pub fn get_load_end(&self) -> Time {
        Time::from_seconds(self.duration_s)
    }

    /// Returns the end of the drain stage.
    pub fn get_drain_end(&self) -> Time {
        Time::from_seconds(self.duration_s + self.drain_s)
    }

    /// Returns the wall-clock length of a simulated hour.
    pub fn get_hour_s(&self) -> f64 {
        self.day_length_s / 24.0
    }

    /// Returns the time of the first rollover.
    pub fn get_first_rollover_s(&self) -> f64 {
        self.first_rollover_s.unwrap_or(self.day_length_s / 2.0)
    }

    /// Returns the calendar time from t = 0 to the first rollover.
    pub fn get_first_rollover_delay(&self) -> Duration {
        self.get_calendar_speed().compute_elapsed(Time::from_seconds(self.get_first_rollover_s()))
    }

    /// Returns the rollovers before the end of the drain.
    pub fn list_rollovers(&self) -> impl Iterator<Item = Time> {
        let (speed, first_delay) = (self.get_calendar_speed(), self.get_first_rollover_delay());
        let later_rollovers =
            (1..).map(move |day| speed.find_time(first_delay + Duration::from_secs_f64(self.day_length_s) * day));
        std::iter::once(Time::from_seconds(self.get_first_rollover_s()))
            .chain(later_rollovers)
            .take_while(|rollover| *rollover < self.get_drain_end())
    }

    /// Returns the interval of the extra polls after each rollover.
    pub fn list_rollover_windows(&self) -> impl Iterator<Item = Range<Time>> {
        self.list_rollovers().map(|time| time..time + Duration::from_secs_f64(self.rollover_window_s))
    }

    /// Returns the time within which the fragments of a delivered message must be deleted.
    pub fn get_deletion_deadline(&self) -> Duration {
        Duration::from_secs_f64(f64::max(15.0, 300.0 * self.day_length_s / 86_400.0))
    }
}

fn check_range<T>(key: &str, value: T, range: impl RangeBounds<T> + Debug) -> Result<(), WorkloadError>
where
    T: PartialOrd + Debug,
{
    if range.contains(&value) {
        return Ok(());
    }
    Err(WorkloadError::Invalid(format!("{key} is {value:?}, expected {range:?}")))
}

fn check_fractions(key: &str, fractions: impl Iterator<Item = f64> + Clone) -> Result<(), WorkloadError> {
    fractions.clone().try_for_each(|fraction| check_range(&format!("a fraction of {key}"), fraction, 0.0..=1.0))?;
    check_range(&format!("the sum of the fractions of {key}"), fractions.sum::<f64>(), 0.999_999..=1.000_001)
}
