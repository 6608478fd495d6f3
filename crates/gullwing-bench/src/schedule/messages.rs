//! Message arrivals and conversations.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use rand::{Rng as _, RngExt as _};

use super::Ranking;
use crate::random::{ScheduleRng, Stream, derive_rng, draw_exponential, draw_index};
use crate::time::Time;
use crate::timeline::Timeline;
use crate::workload::{Event, EventKind, Workload};

/// How long a sender stays online after a message's scheduled time.
pub const ELIGIBILITY_WINDOW: Duration = Duration::from_secs(5);

/// One send.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ScheduledMessage {
    /// The position in the schedule.
    pub index: u32,
    /// The scheduled time.
    pub time: Time,
    /// The sending device.
    pub sender: u32,
    /// The receiving device.
    pub recipient: u32,
    /// The length of the payload in bytes.
    pub length: u16,
}

/// Returns the bytes of the message with `index`.
pub fn build_payload(seed: u64, index: u32, length: u16) -> Vec<u8> {
    let mut payload = vec![0; length.into()];
    derive_rng(seed, Stream::Payload, index).fill_bytes(&mut payload);
    payload
}

/// The messages of a workload in time order. Memory is 24 bytes per device plus the queued follow-ups.
pub struct MessageSchedule<'a> {
    workload: &'a Workload,
    timeline: &'a Timeline,
    events: Vec<Event>,
    senders: Ranking,
    recipients: Ranking,
    /// The due time, sender and recipient.
    follow_ups: BinaryHeap<Reverse<(Time, u32, u32)>>,
    rng: ScheduleRng,
    /// The time of the latest arrival. Nanoseconds keep rounding from changing a high rate.
    elapsed: Duration,
    message_count: u32,
}

impl<'a> MessageSchedule<'a> {
    /// Returns the schedule of `workload`. `timeline` must hold only the faults that the workload determines.
    pub fn new(workload: &'a Workload, timeline: &'a Timeline) -> Self {
        let build_ranking = |index, exponent| {
            Ranking::new(workload.device_count, exponent, &mut derive_rng(workload.seed, Stream::Ranking, index))
        };
        Self {
            workload,
            timeline,
            events: workload.list_events(),
            senders: build_ranking(0, workload.sender_zipf_exponent),
            recipients: build_ranking(1, workload.recipient_zipf_exponent),
            follow_ups: BinaryHeap::new(),
            rng: derive_rng(workload.seed, Stream::Messages, 0),
            elapsed: Duration::ZERO,
            message_count: 0,
        }
    }

    /// The rate is piecewise constant and the process memoryless, so a draw restarts where the rate changes.
    fn draw_arrival(&mut self) -> Option<Time> {
        let load_end = self.workload.get_load_end();
        while Time::ZERO + self.elapsed < load_end {
            let time = Time::ZERO + self.elapsed;
            let rates = self.events.iter().filter(|event| event.kind == EventKind::Rate);
            let factors = rates.clone().filter(|event| event.interval.contains(&time)).map(|event| event.value);
            let rate = self.workload.messages_per_s * factors.product::<f64>();
            let changes = rates.flat_map(|event| [event.interval.start, event.interval.end]);
            let next_change = changes.filter(|change| *change > time).fold(load_end, Time::min);
            self.elapsed = self.elapsed.saturating_add(draw_exponential(&mut self.rng, 1.0 / rate));
            if Time::ZERO + self.elapsed < next_change {
                return Some(Time::ZERO + self.elapsed);
            }
            self.elapsed = next_change - Time::ZERO;
        }
        None
    }

    fn draw_devices(&mut self, time: Time) -> Option<(u32, u32)> {
        let is_eligible = |device| self.timeline.is_online(device, &(time..time + ELIGIBILITY_WINDOW));
        while let Some(follow_up) = self.follow_ups.peek_mut().filter(|follow_up| follow_up.0.0 <= time) {
            let Reverse((_, sender, recipient)) = PeekMut::pop(follow_up);
            if is_eligible(sender) {
                return Some((sender, recipient));
            }
        }
        let sender = self.senders.draw_eligible_device(&mut self.rng, is_eligible)?;
        Some((sender, self.draw_hot_recipient(sender, time).unwrap_or_else(|| self.draw_contact(sender))))
    }

    fn draw_hot_recipient(&mut self, sender: u32, time: Time) -> Option<u32> {
        let event =
            self.events.iter().find(|event| event.kind == EventKind::HotRecipient && event.interval.contains(&time))?;
        let has_sender = event.devices.contains(&sender);
        let candidates = event.devices.start..event.devices.end - u32::from(has_sender);
        if candidates.is_empty() || !self.rng.random_bool(event.value) {
            return None;
        }
        let device = self.rng.random_range(candidates);
        Some(device + u32::from(has_sender && device >= sender))
    }

    fn draw_contact(&mut self, sender: u32) -> u32 {
        let position = draw_index(&mut self.rng, (1..=self.workload.contact_count).map(|rank| 1.0 / f64::from(rank)));
        let mut contacts =
            self.recipients.draw_contacts(sender, derive_rng(self.workload.seed, Stream::Contacts, sender));
        contacts.nth(position).expect("contact_count is below device_count")
    }

    fn draw_length(&mut self) -> u16 {
        let buckets = &self.workload.message_size_bytes;
        let index = draw_index(&mut self.rng, buckets.iter().map(|bucket| bucket.0));
        let previous_bound = index.checked_sub(1).map_or(0, |previous| buckets[previous].1);
        self.rng.random_range(previous_bound + 1..=buckets[index].1)
    }

    fn queue_follow_up(&mut self, time: Time, sender: u32, recipient: u32) {
        if self.rng.random_bool(1.0 - 1.0 / self.workload.conversation_mean_messages) {
            let due_time = time + draw_exponential(&mut self.rng, self.workload.conversation_gap_s);
            let (sender, recipient) = if self.rng.random() { (recipient, sender) } else { (sender, recipient) };
            self.follow_ups.push(Reverse((due_time, sender, recipient)));
        }
    }
}

impl Iterator for MessageSchedule<'_> {
    type Item = ScheduledMessage;

    fn next(&mut self) -> Option<ScheduledMessage> {
        loop {
            let time = self.draw_arrival()?;
            if let Some((sender, recipient)) = self.draw_devices(time) {
                self.queue_follow_up(time, sender, recipient);
                let index = self.message_count;
                self.message_count += 1;
                return Some(ScheduledMessage { index, time, sender, recipient, length: self.draw_length() });
            }
        }
    }
}
