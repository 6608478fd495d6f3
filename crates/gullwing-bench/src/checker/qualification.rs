//! Decides which polls were obliged to return a message.

use std::collections::BTreeMap;
use std::ops::Range;

use gullwing_protocol::directory::{Direction, OperatorClass};
use gullwing_protocol::signature::AccountId;

use super::Conditions;
use crate::history::{SavedEnvelope, SentMessage};
use crate::time::{Time, has_overlap};
use crate::timeline::Endpoint;
use crate::workload::EventKind::{CorruptReads, Crash, Destroy, DiscardWrites, DropForwarding, Pause, Wipe};

/// A relay in the directory, as a possible guard or middle.
#[derive(Debug, Clone)]
pub struct Forwarder {
    /// The workload index.
    pub relay: u32,
    /// Its operator.
    pub operator: AccountId,
    /// Its operator's class.
    pub class: OperatorClass,
    /// From its first listing in the directory to its replacement.
    pub lifetime: Range<Time>,
}

pub(super) struct Qualifier<'a> {
    conditions: &'a Conditions<'a>,
    forwarders_by_class: BTreeMap<OperatorClass, Vec<&'a Forwarder>>,
}

impl<'a> Qualifier<'a> {
    pub(super) fn new(conditions: &'a Conditions<'a>) -> Self {
        let mut forwarders_by_class: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for forwarder in conditions.forwarders {
            forwarders_by_class.entry(forwarder.class).or_default().push(forwarder);
        }
        Self { conditions, forwarders_by_class }
    }

    fn get_window(&self, poll: Time) -> Range<Time> {
        poll..poll + self.conditions.rules.qualification_window
    }

    /// Returns the polls of `device` throughout whose window the run continues and the device is online.
    pub(super) fn list_online_polls(&self, device: u32) -> Vec<Time> {
        let offline_intervals = self.conditions.timeline.list_offline_intervals(device);
        let mut polls = (self.conditions.list_polls)(device);
        polls.retain(|poll| {
            let window = self.get_window(*poll);
            window.end <= self.conditions.rules.drain_end
                && !self.has_restart(Endpoint::Device(device), &window)
                && !offline_intervals.iter().any(|interval| has_overlap(interval, &window))
        });
        polls
    }

    /// Returns the first of the recipient's `online_polls` that qualifies for `message`.
    pub(super) fn find_first_qualifying_poll(&self, message: &SentMessage, online_polls: &[Time]) -> Option<Time> {
        let save = message.save.as_ref()?;
        let send_interval = message.time..save.time.to_interval().end;
        let later_polls = &online_polls[online_polls.partition_point(|poll| *poll <= save.time)..];
        later_polls.iter().copied().find(|poll| {
            let window = self.get_window(*poll);
            self.is_recoverable(message, &window)
                && save.envelopes.iter().all(|envelope| {
                    self.has_enough_holders(envelope, &send_interval, message.recipient, &window)
                        && self.has_circuit(envelope, message.recipient, &window)
                })
        })
    }

    /// Returns whether `message` was saved before `window`, and can be rebuilt throughout it if its holders answer.
    pub(super) fn is_recoverable(&self, message: &SentMessage, window: &Range<Time>) -> bool {
        let Conditions { rules, .. } = self.conditions;
        let Some(save) = message.save.as_ref().filter(|save| save.time < window.start) else { return false };
        let send_interval = message.time..save.time.to_interval().end;
        let has_enough_fragments = |envelope| {
            self.list_intact_holders(envelope, &send_interval, window).count() >= rules.coding.required_count.into()
        };
        window.end <= save.time + rules.retention && save.envelopes.iter().all(has_enough_fragments)
    }

    fn has_restart(&self, endpoint: Endpoint, window: &Range<Time>) -> bool {
        self.conditions.timeline.list_rollbacks(endpoint).any(|rollback| window.contains(&rollback.end))
    }

    fn is_available(&self, relay: u32, device: u32, window: &Range<Time>) -> bool {
        let (timeline, relay) = (self.conditions.timeline, Endpoint::Relay(relay));
        !timeline.has_event(relay, &[Crash, Wipe, Destroy, Pause], window)
            && !self.has_restart(relay, window)
            && !timeline.list_partitions(relay, Endpoint::Device(device)).any(|interval| has_overlap(interval, window))
    }

    fn has_enough_holders(
        &self,
        envelope: &SavedEnvelope,
        send_interval: &Range<Time>,
        device: u32,
        window: &Range<Time>,
    ) -> bool {
        let holders = self.list_intact_holders(envelope, send_interval, window);
        let holders = holders.filter(|&relay| self.is_available(relay, device, window));
        holders.count() >= self.conditions.rules.coding.required_count.into()
    }

    /// A relay acknowledged at an unknown time in `send_interval`, so any loss in that interval counts.
    fn list_intact_holders(
        &self,
        envelope: &SavedEnvelope,
        send_interval: &Range<Time>,
        window: &Range<Time>,
    ) -> impl Iterator<Item = u32> {
        let timeline = self.conditions.timeline;
        envelope.relays.iter().map(|instance| instance.index).filter(move |&index| {
            let relay = Endpoint::Relay(index);
            !timeline.is_rolled_back(relay, send_interval, window.end)
                && !timeline.has_event(relay, &[CorruptReads], window)
                && !timeline.has_event(relay, &[DiscardWrites], send_interval)
                && !timeline.list_events(relay).any(|event| {
                    [Wipe, Destroy].contains(&event.kind)
                        && (send_interval.start..window.end).contains(&event.interval.start)
                })
        })
    }

    fn has_circuit(&self, envelope: &SavedEnvelope, device: u32, window: &Range<Time>) -> bool {
        self.forwarders_by_class.iter().any(|(class, forwarders)| {
            let mut forwarders = forwarders.iter().filter(|forwarder| {
                forwarder.lifetime.contains(&window.start)
                    && self.is_available(forwarder.relay, device, window)
                    && !self.conditions.timeline.has_event(Endpoint::Relay(forwarder.relay), &[DropForwarding], window)
            });
            class.can_forward(envelope.epoch, Direction::Receive)
                && forwarders.next().is_some_and(|guard| forwarders.any(|middle| middle.operator != guard.operator))
        })
    }
}
