//! Checks a [`History`] against the promises, given the faults that occurred. No I/O.

mod completeness;
mod credit;
mod latency;
mod matching;
mod qualification;
#[cfg(test)]
mod tests;

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::time::Duration;

use gullwing_protocol::genesis::{Coding, Parameters};
use gullwing_protocol::time::{Calendar, Timestamp};

use self::completeness::check_complete_polls;
pub use self::credit::{CreditTally, HeldReceipts};
use self::latency::LatencyRecorder;
use self::matching::match_deliveries;
pub use self::qualification::Forwarder;
use self::qualification::Qualifier;
use crate::history::{Delivery, Digest, History, Save, SentMessage};
use crate::report::{Counts, Latencies, PeriodReport, Violations};
use crate::schedule::ELIGIBILITY_WINDOW;
use crate::time::Time;
use crate::timeline::{Endpoint, Timeline};
use crate::workload::{EventKind, Workload};

/// The number of violations of each kind that are described.
const MAX_DESCRIPTION_COUNT: u64 = 5;
/// A longer time from a qualifying poll to the delivery is listed in [`Verdict::slow_deliveries`].
const MAX_NORMAL_DELIVERY_DURATION: Duration = Duration::from_secs(10);

/// The stage boundaries and deadlines of a run.
#[derive(Debug, Clone)]
pub struct Rules {
    /// k and n.
    pub coding: Coding,
    /// Earlier messages are excluded from the latencies.
    pub warmup_end: Time,
    /// The end of the load stage.
    pub load_end: Time,
    /// The end of the history.
    pub drain_end: Time,
    /// How long the conditions of a qualifying poll must hold.
    pub qualification_window: Duration,
    /// How long a message is kept after its save.
    pub retention: Duration,
    /// How long a fragment may outlive its delivery.
    pub deletion_deadline: Duration,
    /// The [`compute_epoch_change`] of each rollover, ascending.
    pub epoch_changes: Vec<Range<Time>>,
    /// The intervals that `rollover_send_to_saved` covers.
    pub rollover_windows: Vec<Range<Time>>,
    /// The ranges of devices whose latencies are also reported separately.
    pub device_ranges: Vec<Range<u32>>,
    /// The intervals whose latencies are also reported separately.
    pub periods: Vec<Range<Time>>,
}

impl Rules {
    /// Returns the rules of `workload`.
    pub fn new(workload: &Workload, coding: Coding) -> Self {
        let parameters = Parameters::new(Calendar::new(Timestamp(0), (workload.day_length_s * 1e3) as u64));
        Self {
            coding,
            warmup_end: Time::from_seconds(workload.warmup_s),
            load_end: workload.get_load_end(),
            drain_end: workload.get_drain_end(),
            qualification_window: Duration::from_secs_f64(workload.drain_s / 2.0),
            retention: Duration::from_secs_f64(7.0 * workload.day_length_s),
            deletion_deadline: workload.get_deletion_deadline(),
            epoch_changes: workload.list_rollovers().map(|time| compute_epoch_change(&parameters, time)).collect(),
            rollover_windows: workload.list_rollover_windows().collect(),
            periods: workload.list_periods(),
            device_ranges: workload.list_device_ranges(),
        }
    }
}

/// The circumstances in which a history was recorded.
pub struct Conditions<'a> {
    /// The stage boundaries and deadlines.
    pub rules: &'a Rules,
    /// Every fault, including those that the workload does not determine.
    pub timeline: &'a Timeline,
    /// The relays that can be guards and middles.
    pub forwarders: &'a [Forwarder],
    /// Returns the ascending scheduled poll times of a device.
    pub list_polls: &'a dyn Fn(u32) -> Vec<Time>,
}

/// The part of a report that follows from a history. The other counters are zero.
#[derive(Debug, Clone, Default)]
pub struct Verdict {
    /// The numbers of messages and undeleted fragments.
    pub counts: Counts,
    /// The latency percentiles.
    pub latencies: Latencies,
    /// Those of each of [`Rules::periods`].
    pub periods: Vec<PeriodReport>,
    /// Both for each of [`Rules::device_ranges`].
    pub range_latencies: Vec<(Latencies, Vec<PeriodReport>)>,
    /// The broken promises.
    pub violations: Violations,
    /// Messages excluded from the latencies because an unscheduled fault made their sender ineligible.
    pub ineligible_count: u64,
    /// The first few violations of each kind, for diagnosis.
    pub descriptions: Vec<String>,
    /// The index of each message that was delivered late, and the time from its first qualifying poll to its delivery.
    pub slow_deliveries: Vec<(usize, Range<Time>)>,
}

impl Verdict {
    fn add_violation(&mut self, select: fn(&mut Violations) -> &mut u64, describe: impl FnOnce() -> String) {
        let counter = select(&mut self.violations);
        *counter += 1;
        if *counter <= MAX_DESCRIPTION_COUNT {
            self.descriptions.push(describe());
        }
    }
}

/// Counts the messages, latencies and violations of `history`.
pub fn check_history(history: &History, conditions: &Conditions<'_>) -> Verdict {
    let mut verdict = Verdict::default();
    let mut latencies = LatencyRecorder::new(conditions.rules);
    let deliveries = match_deliveries(history, conditions.timeline, &mut verdict);
    let qualifier = Qualifier::new(conditions);
    let mut delivered_envelopes = HashMap::new();
    let rolled_back_ids = list_rolled_back_deliveries(history, conditions.timeline);
    let index_masks = compute_index_masks(history);
    let is_recoverable = |envelope: &Digest| {
        index_masks.get(envelope).is_some_and(|mask| mask.count_ones() >= conditions.rules.coding.required_count.into())
    };
    let mut messages: Vec<_> = history.messages.iter().zip(deliveries).collect();
    messages.sort_by_key(|(message, _)| message.recipient);
    for mailbox in messages.chunk_by(|first, second| first.0.recipient == second.0.recipient) {
        let polls = qualifier.list_online_polls(mailbox[0].0.recipient);
        for &(message, delivery) in mailbox {
            let poll = qualifier.find_first_qualifying_poll(message, &polls);
            check_message(conditions.rules, message, poll, delivery.is_some(), &mut verdict);
            if let Some(delivery) = delivery {
                let slow_poll = poll.filter(|&poll| delivery.time - poll > MAX_NORMAL_DELIVERY_DURATION);
                let index = history.messages.element_offset(message);
                verdict.slow_deliveries.extend(index.zip(slow_poll.map(|poll| poll..delivery.time)));
                let envelopes = list_delivered_envelopes(message, poll, delivery);
                if rolled_back_ids.contains(&delivery.id) {
                    // A rollback can discard unsent tombstones. The recipient signs one again only if it can rebuild the
                    // envelope, and while it lacks another part of the seal, only once it has closed the epoch.
                    let closing_poll = find_closing_poll(conditions.rules, message, delivery, &polls);
                    let saved_ids = || message.save.iter().flat_map(|save| &save.envelopes).map(|other| &other.id);
                    for (id, time) in envelopes.filter(|(id, _)| is_recoverable(id)) {
                        let is_seal_recoverable = match delivery.envelopes.contains(&id) {
                            true => delivery.envelopes.iter().all(is_recoverable),
                            false => saved_ids().all(is_recoverable),
                        };
                        delivered_envelopes.insert(id, if is_seal_recoverable { time } else { time.max(closing_poll) });
                    }
                } else {
                    delivered_envelopes.extend(envelopes);
                }
            }
            if !conditions.timeline.is_online(message.sender, &(message.time..message.time + ELIGIBILITY_WINDOW)) {
                verdict.ineligible_count += 1;
            } else if message.time >= conditions.rules.warmup_end {
                latencies.record_message(message, poll, delivery.map(|delivery| delivery.time));
            }
        }
    }
    check_complete_polls(&history.complete_polls, &messages, &qualifier, &mut verdict);
    check_deletion(history, &delivered_envelopes, conditions, &mut verdict);
    let ((latencies, periods), range_latencies) = latencies.compute_percentiles();
    Verdict { latencies, periods, range_latencies, ..verdict }
}

/// Returns whether n distinct relays acknowledged each envelope of `save`.
pub fn is_fully_acknowledged(save: &Save, coding: Coding) -> bool {
    let count_distinct = |relays: &[_]| (0..relays.len()).filter(|&end| !relays[..end].contains(&relays[end])).count();
    let least_count = save.envelopes.iter().map(|envelope| count_distinct(&envelope.relays)).min();
    least_count >= Some(coding.fragment_count.into())
}

fn check_message(rules: &Rules, message: &SentMessage, poll: Option<Time>, is_delivered: bool, verdict: &mut Verdict) {
    verdict.counts.scheduled += 1;
    verdict.counts.delivered += u64::from(is_delivered);
    let Some(save) = &message.save else { return };
    verdict.counts.saved += 1;
    if !is_fully_acknowledged(save, rules.coding) {
        verdict.add_violation(|violations| &mut violations.false_saved, || format!("false_saved: {message:?}"));
    }
    match poll {
        _ if is_delivered => {}
        None => verdict.counts.pending += 1,
        Some(poll) => verdict.add_violation(
            |violations| &mut violations.lost,
            || format!("lost: first qualifying poll at {} s: {message:?}", poll.as_seconds()),
        ),
    }
}

/// Returns the envelopes of a delivered message, each with the time from which its recipient could delete it.
///
/// That is the delivery, unless a pending message was delivered and its second seal was saved later. That envelope may
/// not exist yet at the deadline, and the recipient need not find it before the first qualifying `poll`.
fn list_delivered_envelopes(
    message: &SentMessage,
    poll: Option<Time>,
    delivery: &Delivery,
) -> impl Iterator<Item = (Digest, Time)> {
    let saved_ids = message.save.iter().flat_map(|save| &save.envelopes).map(|envelope| envelope.id);
    let is_saved_later = message.save.as_ref().is_some_and(|save| save.time > delivery.time);
    let discovery_time = if is_saved_later { poll.unwrap_or(Time::MAX) } else { delivery.time };
    let other_ids = saved_ids.filter(|id| !delivery.envelopes.contains(id));
    delivery.envelopes.iter().map(|id| (*id, delivery.time)).chain(other_ids.map(move |id| (id, discovery_time)))
}

/// Returns the first of the recipient's `polls` that must close the epochs of all seals of `message`, or [`Time::MAX`].
/// One during the load need not, because a fault of any member can keep an epoch open.
fn find_closing_poll(rules: &Rules, message: &SentMessage, delivery: &Delivery, polls: &[Time]) -> Time {
    let seal_time = message.save.iter().map(|save| save.time).fold(delivery.time, Time::max);
    let change = rules.epoch_changes.iter().find(|change| seal_time < change.start);
    let closing_time = change.map_or(Time::MAX, |change| change.end.max(rules.load_end));
    polls.iter().copied().find(|&poll| poll >= closing_time).unwrap_or(Time::MAX)
}

/// Returns the interval from the opening of puts for the epoch that starts at `rollover`, until a directory follows the
/// put cutoff of the previous one.
pub fn compute_epoch_change(parameters: &Parameters, rollover: Time) -> Range<Time> {
    let grace = parameters.calendar.grace();
    Time::ZERO + (rollover - Time::ZERO).saturating_sub(grace)..rollover + grace + parameters.directory_interval()
}

/// Returns the ids of the messages whose last delivery a rollback of the recipient has undone.
fn list_rolled_back_deliveries(history: &History, timeline: &Timeline) -> HashSet<Digest> {
    let mut ids = HashSet::new();
    for Delivery { time, device, id, .. } in &history.deliveries {
        match timeline.is_rolled_back(Endpoint::Device(*device), &time.to_interval(), Time::MAX) {
            true => ids.insert(*id),
            false => ids.remove(id),
        };
    }
    ids
}

/// Returns, for each envelope of which a fragment remains, a mask of its indexes.
fn compute_index_masks(history: &History) -> HashMap<Digest, u64> {
    let mut masks = HashMap::new();
    for &(id, index) in history.inventories.iter().flat_map(|inventory| &inventory.fragments) {
        *masks.entry(id).or_default() |= 1 << index;
    }
    masks
}

fn check_deletion(
    history: &History,
    delivered_envelopes: &HashMap<Digest, Time>,
    conditions: &Conditions<'_>,
    verdict: &mut Verdict,
) {
    let rules = conditions.rules;
    for inventory in &history.inventories {
        let events = conditions.timeline.list_events(Endpoint::Relay(inventory.relay));
        let faults = events.filter(|event| !EventKind::IMPAIRMENTS.contains(&event.kind));
        let past_events = faults.filter(|event| event.interval.start < rules.drain_end);
        let last_fault_end = past_events.map(|event| event.interval.end).max().unwrap_or_default();
        for (id, &time) in inventory.fragments.iter().filter_map(|(id, _)| delivered_envelopes.get_key_value(id)) {
            verdict.counts.undeleted_fragments += 1;
            if time.max(last_fault_end) + rules.deletion_deadline < rules.drain_end {
                verdict.add_violation(
                    |violations| &mut violations.late_deletion,
                    || format!("late_deletion: relay {} holds {id:?}, delivered at {time:?}", inventory.relay),
                );
            }
        }
    }
}
