//! The choice of classes and middles that keeps each operator to one role.

use gullwing_protocol::directory::{Direction, GuardHalf, OperatorClass, RelayIndex};
use gullwing_protocol::signature::AccountId;
use gullwing_protocol::time::{Epoch, Phase, Timestamp};
use itertools::Itertools as _;

use crate::circuit::Hop;
use crate::circuit_id::{CircuitId, CircuitKey};
use crate::context::Context;
use crate::guard_link::{GuardLink, LinkId};
use crate::guard_set::{GuardSet, has_receive_halves};
use crate::overlap::{MiddleUse, Overlap, RelayContact};
use crate::path::PathId;
use crate::sample::PRIMARY_GUARD_COUNT;
use crate::timers::Timers;

impl Context {
    /// Returns the class of the guards for the mailboxes of `epoch`.
    pub fn select_class(&self, epoch: Epoch, direction: Direction) -> OperatorClass {
        let (calendar, now) = (self.calendar(), self.get_time());
        let window = Timers::CONVERSATION_WINDOW.min(calendar.epoch_duration() / 8);
        let phase = self
            .late_delivery
            .filter(|&(_, time)| direction == Direction::Send && (time..time + window).contains(&now))
            .and_then(|(delivery_epoch, _)| calendar.select_forwarding_phase(now, &[epoch, delivery_epoch]));
        OperatorClass { phase: phase.unwrap_or_else(|| self.select_default_phase(epoch, direction)), direction }
    }

    /// Returns the forwarding phase, or its substitute.
    fn select_default_phase(&self, epoch: Epoch, direction: Direction) -> Phase {
        let phase =
            self.calendar().select_forwarding_phase(self.get_time(), &[epoch]).expect("one epoch excludes one phase");
        self.find_substitute_phase(OperatorClass { phase, direction }, epoch).unwrap_or(phase)
    }

    /// If `class` has too few active operators for a guard and a middle, returns the other phase that does not store
    /// `epoch`, unless it has too few as well. That depends only on the directory, so it distinguishes no client.
    pub fn find_substitute_phase(&self, class: OperatorClass, epoch: Epoch) -> Option<Phase> {
        let has_path = |phase| {
            let relays = self.directory.get_active_relays(OperatorClass { phase, ..class });
            !relays.iter().filter_map(|&relay| self.directory.get_operator(relay)).all_equal()
        };
        if has_path(class.phase) {
            return None;
        }
        Phase::ALL.into_iter().find(|&other| other != epoch.phase() && has_path(other))
    }

    /// Records that a message of `epoch` was delivered, and returns [`Self::late_delivery`] if that has changed.
    pub fn record_delivery(&mut self, epoch: Epoch) -> Option<(Epoch, Timestamp)> {
        let send_phase = self.select_class(self.get_epoch(), Direction::Send).phase;
        let phases = [self.calendar().get_forwarding_phase(self.get_time()), send_phase];
        let delivery = (epoch, self.get_time());
        (self.options.avoids_overlaps && phases.contains(&epoch.phase())).then(|| *self.late_delivery.insert(delivery))
    }

    /// Returns the operators of the guards that a send would connect to now, and after a delivery from
    /// `delivery_epoch`.
    pub fn list_reply_guard_operators(&mut self, delivery_epoch: Option<Epoch>) -> Vec<AccountId> {
        let select_phase = |epoch| self.calendar().select_forwarding_phase(self.get_time(), &[self.get_epoch(), epoch]);
        let send_phase = self.select_class(self.get_epoch(), Direction::Send).phase;
        let phases = delivery_epoch.and_then(select_phase).into_iter().chain([send_phase]);
        let guards = phases.cartesian_product([false, true]).flat_map(|(phase, half)| {
            let set = GuardSet::new(OperatorClass { phase, direction: Direction::Send }, GuardHalf(half));
            self.samples.get_guards(&self.directory, set).into_iter().take(set.get_dial_count())
        });
        guards.filter_map(|guard| self.directory.get_operator(guard)).collect()
    }

    /// Records the expected guard, its spare and the middle of circuit `id`, for the exchanges that are opened with it.
    pub fn record_expected_contacts(&mut self, id: CircuitId) {
        let guards = self.samples.get_guards(&self.directory, id.guard_set);
        let middle = self.list_middles(id).into_iter().min_by_key(|&middle| self.get_middle_use(id.key, middle));
        for &guard in guards.iter().take(PRIMARY_GUARD_COUNT).chain(&self.find_expected_guard(&guards)) {
            self.record_contact(guard, RelayContact::Guard);
        }
        if let Some(middle) = middle {
            self.record_contact(middle, RelayContact::ExpectedMiddle(id.key));
        }
    }

    /// Returns the connected one of `guards`, or else the first that has not failed.
    fn find_expected_guard(&self, guards: &[RelayIndex]) -> Option<RelayIndex> {
        let connected_guard = self.links.find_responsive_link(guards, self.now).map(|link| link.guard);
        connected_guard.or(guards.iter().copied().find(|&guard| self.links.get_failure_time(guard).is_none()))
    }

    /// Returns the half of the guard that is expected for `set`, if the class of `set` has receive halves. A follower
    /// that guards keep evicting takes only one connection.
    pub fn find_receive_half(&mut self, set: GuardSet) -> Option<GuardHalf> {
        if !has_receive_halves(&self.directory, set.class) || self.links.budget.has_repeated_evictions(self.now) {
            return None;
        }
        let guards = self.samples.get_guards(&self.directory, set);
        let guard = self.find_expected_guard(&guards).or(guards.first().copied())?;
        self.directory.get_relay(guard).map(|entry| entry.guard_half)
    }

    pub fn record_contact(&mut self, relay: RelayIndex, contact: RelayContact) {
        self.contacts.insert(&self.directory, relay, contact, self.now);
    }

    /// Returns the most harmful role in which the operator of `relay` knows this client, beside the circuit `key`.
    pub fn get_overlap(&self, key: CircuitKey, relay: RelayIndex) -> Option<Overlap> {
        let entry = self.directory.get_relay(relay).filter(|_| self.options.avoids_overlaps)?;
        // A link may be idle for longer than a contact is remembered.
        let mut guards = self.links.iter().filter_map(|link| self.directory.get_relay(link.guard));
        if entry.class.phase == self.calendar().get_forwarding_phase(self.get_time())
            && guards.any(|guard| guard.operator == entry.operator)
        {
            return Some(Overlap::Guard);
        }
        self.contacts.get_overlap(key, entry, self.now)
    }

    /// Returns the paths of circuit `id` on link `link_id` in the order of the middle sample, with silent middles last.
    /// Those that serve another address of this client are left out while any other may work.
    pub fn rank_paths(&mut self, id: CircuitId, link_id: LinkId) -> Vec<PathId> {
        let middles = self.list_middles(id);
        let Some(&GuardLink { guard, ref silent_relays, .. }) = self.links.get_link(link_id) else { return Vec::new() };
        let guard_operator = self.directory.get_operator(guard);
        let rank_middle = |middle| {
            let failure_time = self.circuits[id].get_failure_time(Hop::Middle(middle), self.now);
            ((failure_time, silent_relays.contains(&middle), self.get_middle_use(id.key, middle)), middle)
        };
        let middles = middles.into_iter().filter(|&middle| self.directory.get_operator(middle) != guard_operator);
        let mut ranking: Vec<_> = middles.map(rank_middle).collect();
        ranking.sort_by_key(|&(rank, _)| rank);
        if let Some(&((None, false, best_use), _)) = ranking.first() {
            ranking.retain(|&((.., middle_use), _)| middle_use <= best_use.max(MiddleUse::OtherRole));
        }
        ranking.into_iter().map(|(_, middle)| PathId { guard, middle }).collect()
    }

    fn list_middles(&mut self, id: CircuitId) -> Vec<RelayIndex> {
        let time = self.get_clock_reading();
        self.circuits[id].get_middles(&mut self.samples, &self.directory, time).to_vec()
    }

    fn get_middle_use(&self, key: CircuitKey, middle: RelayIndex) -> MiddleUse {
        let entry = self.directory.get_relay(middle).filter(|_| self.options.avoids_overlaps);
        entry.map_or(MiddleUse::None, |entry| self.contacts.get_middle_use(key, entry, self.now))
    }
}
