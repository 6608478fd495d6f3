//! Decides which epochs one poll visits, and through which phase of guards.
//!
//! Two consecutive epochs can always be visited together, through the phase that stores neither. Further epochs are
//! postponed to later routine polls, so that no operator has two roles in one poll.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::placement::Placement;
use gullwing_protocol::time::{Epoch, Phase};
use rand::RngExt as _;
use rand::seq::IteratorRandom as _;

use super::PollMode;
use super::plan::Plan;
use crate::Client;
use crate::store::{StoreError, Table};

const POLL_HISTORY: Table<(), PollHistory> = Table::new("poll_history");

/// An epoch that expires within this many epochs is never postponed. That many fit in one poll.
const EXPIRY_MARGIN_EPOCHS: u32 = 2;
/// After this many consecutive polls that were each the first of their epoch, nothing is postponed. Such a device may
/// not poll again before an epoch expires.
const MAX_ISOLATED_POLL_COUNT: u8 = 3;
/// The share of routine polls that visit a postponed epoch. If it were 1, the position of a visit among a client's
/// polls would be predictable, and a guard that stores the epoch could match the two (`journal/linkability.md`).
const CATCH_UP_PROBABILITY: f64 = 1.0 / 3.0;
/// The longest mean poll interval during a catch-up. Each postponed epoch then takes nine minutes on average.
const CATCH_UP_POLL_INTERVAL: Duration = Duration::from_mins(3);

/// What routine polls remember of each other. It changes about twice per epoch.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct PollHistory {
    /// The epoch of the last poll.
    epoch: Epoch,
    /// The number of consecutive polls that were each the first of their epoch.
    isolated_poll_count: u8,
    /// Whether there was no poll in the epoch before `epoch`.
    follows_gap: bool,
    /// Whether the last poll postponed the current epoch, which the next one then must visit.
    has_postponed_current_epoch: bool,
    /// Whether the last poll postponed an epoch that has no final answer yet.
    is_catching_up: bool,
}

impl PollHistory {
    /// Returns `previous` with the start of a poll in `epoch` added.
    fn add_poll(previous: Option<Self>, epoch: Epoch) -> Self {
        let previous = previous.unwrap_or(Self {
            epoch: Epoch(u32::MAX),
            isolated_poll_count: MAX_ISOLATED_POLL_COUNT,
            follows_gap: false,
            has_postponed_current_epoch: false,
            is_catching_up: false,
        });
        if previous.epoch == epoch {
            return Self { isolated_poll_count: 0, ..previous };
        }
        let follows_gap = previous.epoch + 1 < epoch;
        // A device that is online only between gaps may leave again before it has caught up.
        let increment = if follows_gap && previous.follows_gap { MAX_ISOLATED_POLL_COUNT } else { 1 };
        Self {
            epoch,
            isolated_poll_count: previous.isolated_poll_count.saturating_add(increment),
            follows_gap,
            ..previous
        }
    }
}

/// Returns `mean_interval`, or a shorter one while epochs are postponed.
pub(super) fn limit_poll_interval(client: &Client, mean_interval: Duration) -> Duration {
    // The next poll reports a failure of the store.
    let history = client.store().read(|transaction| POLL_HISTORY.get(transaction, &())).ok().flatten();
    match history.is_some_and(|history| history.is_catching_up) {
        true => mean_interval.min(CATCH_UP_POLL_INTERVAL),
        false => mean_interval,
    }
}

/// Selects the plans of one poll, including its repetition after a directory update.
pub(super) struct PollScheduler<'a> {
    client: &'a Client,
    stored_history: Option<PollHistory>,
    /// Absent in a full poll, which postpones nothing.
    history: Option<PollHistory>,
    visits: Vec<(Epoch, Arc<Placement>)>,
}

impl<'a> PollScheduler<'a> {
    pub(super) fn new(client: &'a Client, mode: PollMode) -> Result<Self, StoreError> {
        let stored_history = client.store().read(|transaction| POLL_HISTORY.get(transaction, &()))?;
        let history = (mode == PollMode::Routine)
            .then(|| PollHistory::add_poll(stored_history, client.router().get_current_epoch()));
        Ok(Self { client, stored_history, history, visits: Vec::new() })
    }

    /// Returns those of `plans` that run now, with their forwarding phase.
    pub(super) fn select_plans(&mut self, mut plans: Vec<Plan>) -> Result<Vec<Plan>, StoreError> {
        if !self.client.router().options().avoids_overlaps {
            plans.iter_mut().for_each(|plan| plan.forwarding_phase = Some((plan.address.epoch + 1).phase()));
            return Ok(plans);
        }
        let current_epoch = self.client.router().get_current_epoch();
        let (mut has_postponed_current_epoch, mut is_catching_up) = (false, false);
        let drawn_epoch = self.draw_past_epoch(&plans, current_epoch);
        let is_drawn = |plan: &Plan| Some(plan.address.epoch) == drawn_epoch;
        plans.sort_by_key(|plan| Reverse((is_near_expiry(plan), is_drawn(plan), plan.address.epoch)));
        plans.retain(|plan| {
            let is_current = plan.address.epoch == current_epoch;
            let is_postponed = self.may_postpone(plan, is_current)
                && (self.has_conflict(plan) || (self.needs_draw(plan) && !is_drawn(plan)));
            self.visits.extend((!is_postponed).then(|| (plan.address.epoch, Arc::clone(&plan.placement))));
            has_postponed_current_epoch |= is_postponed && is_current;
            is_catching_up |= is_postponed && plan.is_unvisited();
            !is_postponed
        });
        let forwarding_phase = self.select_phase(None);
        plans.iter_mut().for_each(|plan| plan.forwarding_phase = forwarding_phase);
        if let Some(history) = self.history {
            self.save_history(PollHistory { has_postponed_current_epoch, is_catching_up, ..history })?;
        }
        Ok(plans)
    }

    /// Returns the past epoch, if any, that has priority over the current one in this poll. The first poll after a
    /// gap has none, so that the newest messages arrive first.
    fn draw_past_epoch(&self, plans: &[Plan], current_epoch: Epoch) -> Option<Epoch> {
        self.history.filter(|history| history.isolated_poll_count == 0 && !history.has_postponed_current_epoch)?;
        let mut rng = self.client.router().fork_rng();
        let past_epochs = plans.iter().map(|plan| plan.address.epoch).filter(|&epoch| epoch < current_epoch);
        past_epochs.choose(&mut rng).filter(|_| rng.random_bool(CATCH_UP_PROBABILITY))
    }

    /// Returns whether `plan` is the first visit to an epoch before the previous one, which an earlier poll postponed.
    fn needs_draw(&self, plan: &Plan) -> bool {
        let is_older =
            |history: PollHistory| history.isolated_poll_count == 0 && plan.address.epoch + 1 < history.epoch;
        self.history.is_some_and(is_older) && plan.is_unvisited() && !self.has_visited(plan.address.epoch)
    }

    fn has_visited(&self, epoch: Epoch) -> bool {
        self.visits.iter().any(|(other_epoch, _)| *other_epoch == epoch)
    }

    fn may_postpone(&self, plan: &Plan, is_current: bool) -> bool {
        self.history.is_some_and(|history| {
            let is_required = is_near_expiry(plan) || (is_current && history.has_postponed_current_epoch);
            history.isolated_poll_count < MAX_ISOLATED_POLL_COUNT && !is_required
        })
    }

    /// Returns whether adding the epoch of `plan` leaves no phase to forward, or shows one operator two epochs.
    fn has_conflict(&self, plan: &Plan) -> bool {
        let epoch = plan.address.epoch;
        let list_operators = |placement: &Placement| -> BTreeSet<_> {
            placement.members.iter().filter_map(|&relay| Some(plan.directory.get_relay(relay)?.operator)).collect()
        };
        let shares_operator = |(other_epoch, placement): &(Epoch, Arc<Placement>)| {
            other_epoch.phase() == epoch.phase()
                && !list_operators(placement).is_disjoint(&list_operators(&plan.placement))
        };
        !self.has_visited(epoch)
            && (self.select_phase(Some(epoch)).is_none() || self.visits.iter().any(shares_operator))
    }

    /// Returns a phase that stores neither a visited epoch nor `additional_epoch`.
    fn select_phase(&self, additional_epoch: Option<Epoch>) -> Option<Phase> {
        let epochs: Vec<_> = self.visits.iter().map(|(epoch, _)| *epoch).chain(additional_epoch).collect();
        self.client.parameters().calendar.select_forwarding_phase(self.client.router().now(), &epochs)
    }

    fn save_history(&mut self, history: PollHistory) -> Result<(), StoreError> {
        if self.stored_history.replace(history) != Some(history) {
            self.client.store().write(|transaction| POLL_HISTORY.put(transaction, &(), &history))?;
        }
        Ok(())
    }
}

/// Returns whether the device may not poll again before the epoch of `plan` expires.
pub(super) fn is_near_expiry(plan: &Plan) -> bool {
    plan.directory.parameters().calendar.expires_within(plan.address.epoch, EXPIRY_MARGIN_EPOCHS, plan.now)
}
