//! The four latencies of a report, over all devices and over each device range, in total and by period.

use std::ops::Range;

use super::Rules;
use crate::histogram::Histogram;
use crate::history::SentMessage;
use crate::report::{Latencies, PeriodReport};
use crate::time::Time;

/// The latencies of some devices in the whole run, and in each period.
type Summary = (Latencies, Vec<PeriodReport>);

#[derive(Default)]
struct PeriodHistograms {
    /// The scheduled times of the sends, and of the polls.
    interval: Range<Time>,
    send_to_saved: Histogram,
    poll_to_delivered: Histogram,
}

#[derive(Default)]
struct Histograms {
    /// The senders of the first two histograms, and the recipients of the others.
    devices: Range<u32>,
    send_to_saved: Histogram,
    rollover_send_to_saved: Histogram,
    poll_to_delivered: Histogram,
    send_to_delivered: Histogram,
    periods: Vec<PeriodHistograms>,
}

impl Histograms {
    fn new(rules: &Rules, devices: Range<u32>) -> Self {
        let periods = rules.periods.iter().cloned().map(|interval| PeriodHistograms { interval, ..Default::default() });
        Self { devices, periods: periods.collect(), ..Self::default() }
    }

    fn find_period(&mut self, time: Time) -> Option<&mut PeriodHistograms> {
        self.periods.iter_mut().find(|period| period.interval.contains(&time))
    }

    fn record_send(&mut self, rules: &Rules, message: &SentMessage) {
        let save_latency = message.get_save_latency();
        self.send_to_saved.record_latency(save_latency);
        if let Some(period) = self.find_period(message.time) {
            period.send_to_saved.record_latency(save_latency);
        }
        if rules.rollover_windows.iter().any(|window| window.contains(&message.time)) {
            self.rollover_send_to_saved.record_latency(save_latency);
        }
    }

    fn record_delivery(&mut self, rules: &Rules, message: &SentMessage, poll: Option<Time>, delivery: Option<Time>) {
        if let Some(poll) = poll.filter(|poll| *poll < rules.load_end && delivery.is_none_or(|time| time > *poll)) {
            let latency = delivery.map(|time| time - poll);
            self.poll_to_delivered.record_latency(latency);
            if let Some(period) = self.find_period(poll) {
                period.poll_to_delivered.record_latency(latency);
            }
        }
        if let Some(time) = delivery {
            self.send_to_delivered.record_latency(Some(time - message.time));
        }
    }

    fn to_summary(&self) -> Summary {
        let periods = self.periods.iter().map(|period| PeriodReport {
            time_s: [period.interval.start, period.interval.end].map(Time::as_seconds),
            send_to_saved_ms: period.send_to_saved.compute_percentiles(),
            poll_to_delivered_ms: period.poll_to_delivered.compute_percentiles(),
        });
        let latencies = Latencies {
            send_to_saved: self.send_to_saved.compute_percentiles(),
            rollover_send_to_saved: self.rollover_send_to_saved.compute_percentiles(),
            poll_to_delivered: self.poll_to_delivered.compute_percentiles(),
            send_to_delivered: self.send_to_delivered.compute_percentiles(),
        };
        (latencies, periods.collect())
    }
}

pub(super) struct LatencyRecorder<'a> {
    rules: &'a Rules,
    total: Histograms,
    ranges: Vec<Histograms>,
}

impl<'a> LatencyRecorder<'a> {
    pub(super) fn new(rules: &'a Rules) -> Self {
        let ranges = rules.device_ranges.iter().map(|devices| Histograms::new(rules, devices.clone())).collect();
        Self { rules, total: Histograms::new(rules, 0..u32::MAX), ranges }
    }

    /// `poll` is the message's first qualifying poll.
    pub(super) fn record_message(&mut self, message: &SentMessage, poll: Option<Time>, delivery: Option<Time>) {
        for histograms in self.ranges.iter_mut().chain([&mut self.total]) {
            if histograms.devices.contains(&message.sender) {
                histograms.record_send(self.rules, message);
            }
            if histograms.devices.contains(&message.recipient) {
                histograms.record_delivery(self.rules, message, poll, delivery);
            }
        }
    }

    /// Returns the latencies of all devices, and those of each range.
    pub(super) fn compute_percentiles(&self) -> (Summary, Vec<Summary>) {
        (self.total.to_summary(), self.ranges.iter().map(Histograms::to_summary).collect())
    }
}
