//! The four latencies of a report, over all devices and over each device range.

use std::ops::Range;

use super::Rules;
use crate::histogram::Histogram;
use crate::history::SentMessage;
use crate::report::Latencies;
use crate::time::Time;

#[derive(Default)]
struct Histograms {
    /// The senders of the first two histograms, and the recipients of the others.
    devices: Range<u32>,
    send_to_saved: Histogram,
    rollover_send_to_saved: Histogram,
    poll_to_delivered: Histogram,
    send_to_delivered: Histogram,
}

impl Histograms {
    fn new(devices: Range<u32>) -> Self {
        Self { devices, ..Self::default() }
    }

    fn record_send(&mut self, rules: &Rules, message: &SentMessage) {
        let save_latency = message.get_save_latency();
        self.send_to_saved.record_latency(save_latency);
        if rules.rollover_windows.iter().any(|window| window.contains(&message.time)) {
            self.rollover_send_to_saved.record_latency(save_latency);
        }
    }

    fn record_delivery(&mut self, rules: &Rules, message: &SentMessage, poll: Option<Time>, delivery: Option<Time>) {
        if let Some(poll) = poll.filter(|poll| *poll < rules.load_end && delivery.is_none_or(|time| time > *poll)) {
            self.poll_to_delivered.record_latency(delivery.map(|time| time - poll));
        }
        if let Some(time) = delivery {
            self.send_to_delivered.record_latency(Some(time - message.time));
        }
    }

    fn to_latencies(&self) -> Latencies {
        Latencies {
            send_to_saved: self.send_to_saved.compute_percentiles(),
            rollover_send_to_saved: self.rollover_send_to_saved.compute_percentiles(),
            poll_to_delivered: self.poll_to_delivered.compute_percentiles(),
            send_to_delivered: self.send_to_delivered.compute_percentiles(),
        }
    }
}

pub(super) struct LatencyRecorder<'a> {
    rules: &'a Rules,
    total: Histograms,
    ranges: Vec<Histograms>,
}

impl<'a> LatencyRecorder<'a> {
    pub(super) fn new(rules: &'a Rules) -> Self {
        let ranges = rules.device_ranges.iter().cloned().map(Histograms::new).collect();
        Self { rules, total: Histograms::new(0..u32::MAX), ranges }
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
    pub(super) fn compute_percentiles(&self) -> (Latencies, Vec<Latencies>) {
        (self.total.to_latencies(), self.ranges.iter().map(Histograms::to_latencies).collect())
    }
}
