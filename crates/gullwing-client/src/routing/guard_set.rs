//! Selects the phase and the half of the guards that carry an exchange.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::directory::{Direction, DirectoryView, GuardHalf, OperatorClass, RelayIndex};
use gullwing_protocol::signature::AccountId;
use gullwing_protocol::time::{Epoch, Timestamp};
use itertools::Itertools as _;

use super::{Core, Router, RoutingOptions, State};
use crate::store::{StoreError, Table};

/// The epoch and the time of the last delivery that came from a phase that might carry the reply.
pub(super) const LATE_DELIVERY: Table<(), (Epoch, Timestamp)> = Table::new("late_delivery");
/// For how long after a delivery a send may be a reply to it.
pub(super) const MAX_REPLY_WINDOW: Duration = Duration::from_mins(10);

/// The relays from which one guard sample is drawn: a class, or half of a send class with
/// [`RoutingOptions::separates_send_guards`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct GuardSet {
    pub class: OperatorClass,
    half: Option<GuardHalf>,
}

impl GuardSet {
    pub(crate) fn new(class: OperatorClass, half: GuardHalf, options: &RoutingOptions) -> Self {
        Self { class, half: (class.direction == Direction::Send && options.separates_send_guards).then_some(half) }
    }

    pub(super) fn contains(self, directory: &DirectoryView, relay: RelayIndex) -> bool {
        directory
            .get_relay(relay)
            .is_some_and(|entry| entry.class == self.class && self.half.is_none_or(|half| half == entry.guard_half))
    }

    pub(super) fn get_opposite(self) -> Option<Self> {
        Some(Self { half: Some(GuardHalf(!self.half?.0)), ..self })
    }
}

impl Core {
    pub(super) fn get_default_guard_set(&self, class: OperatorClass) -> GuardSet {
        GuardSet::new(class, self.state.lock().guard_half, &self.options)
    }
}

impl Router {
    /// Makes later token requests and synchronizations use the send guards of `half`.
    pub(crate) fn set_default_guard_half(&self, half: GuardHalf) {
        self.core().state.lock().guard_half = half;
    }

    /// Returns the guards that carry the current epoch's puts through `half`.
    pub(crate) fn get_send_guard_set(&self, half: GuardHalf) -> GuardSet {
        GuardSet::new(self.get_current_class(Direction::Send), half, self.options())
    }

    /// Returns the class of the guards that carry the current epoch's requests in `direction`.
    pub(crate) fn get_current_class(&self, direction: Direction) -> OperatorClass {
        self.select_class(self.get_current_epoch(), direction)
    }

    /// Returns the class of the guards for the mailboxes of `epoch`.
    pub(crate) fn select_class(&self, epoch: Epoch, direction: Direction) -> OperatorClass {
        let (calendar, now) = (&self.genesis().parameters.calendar, self.now());
        let reply_window = MAX_REPLY_WINDOW.min(calendar.epoch_duration() / 8);
        let late_delivery = self.core().state.lock().late_delivery;
        let phase = late_delivery
            .filter(|&(_, time)| direction == Direction::Send && (time..time + reply_window).contains(&now))
            .and_then(|(delivery_epoch, _)| calendar.select_forwarding_phase(now, &[epoch, delivery_epoch]))
            .or_else(|| calendar.select_forwarding_phase(now, &[epoch]));
        OperatorClass { phase: phase.expect("one epoch excludes only one phase"), direction }
    }

    /// Returns the operators of the guards that a send would connect to now, and after a delivery from `delivery_epoch`.
    pub(crate) fn list_reply_guard_operators(&self, delivery_epoch: Option<Epoch>) -> Vec<AccountId> {
        let select_phase = |epoch| {
            self.genesis().parameters.calendar.select_forwarding_phase(self.now(), &[self.get_current_epoch(), epoch])
        };
        let phases =
            delivery_epoch.and_then(select_phase).into_iter().chain([self.get_current_class(Direction::Send).phase]);
        let state = &mut *self.core().state.lock();
        let mut guards = Vec::new();
        for (phase, half) in phases.cartesian_product([false, true]) {
            let class = OperatorClass { phase, direction: Direction::Send };
            let sample =
                state.samples.get_guards(&state.directory, GuardSet::new(class, GuardHalf(half), self.options()));
            guards.extend(sample.into_iter().take(self.options().get_dial_count(Direction::Send)));
        }
        guards.into_iter().filter_map(|guard| Some(state.directory.get_relay(guard)?.operator)).collect()
    }

    /// Closes the open links to the classes that satisfy `is_selected`, unless an exchange, a probe or a directory
    /// download is using them.
    pub(crate) fn close_idle_links(&self, is_selected: impl Fn(OperatorClass) -> bool) {
        let Ok(_download_lock) = self.core().download_lock.try_lock() else { return };
        let State { links, circuits, directory, .. } = &mut *self.core().state.lock();
        links.close_matching(|link| {
            let class = directory.get_relay(link.guard).map(|guard| guard.class);
            let is_unused = class.is_some_and(|class| is_selected(class) && !circuits.has_exchange(class));
            is_unused && link.opened_at.is_some() && link.get_probe_deadline().is_none()
        });
        self.core().link_changes.send_replace(());
    }

    /// Records that a message of `epoch` was delivered. If the forwarding phase stored it, sends avoid that phase for a
    /// while, because a holder of the message could otherwise see the reply leave the client.
    /// A later message from the phase that they use instead ends that.
    pub(crate) fn record_delivery(&self, epoch: Epoch) -> Result<(), StoreError> {
        let now = self.now();
        let forwarding_phase = self.genesis().parameters.calendar.get_forwarding_phase(now);
        let reply_phase = self.get_current_class(Direction::Send).phase;
        if self.options().avoids_overlaps && [forwarding_phase, reply_phase].contains(&epoch.phase()) {
            self.core().state.lock().late_delivery = Some((epoch, now));
            self.core().store.write(|transaction| LATE_DELIVERY.put(transaction, &(), &(epoch, now)))?;
        }
        Ok(())
    }
}
