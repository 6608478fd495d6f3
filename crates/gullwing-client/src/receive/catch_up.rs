//! Spreads the epochs that a client has missed over several routine polls, so that no operator is asked about two
//! of them at once.

use std::collections::BTreeSet;

use gullwing_protocol::signature::AccountId;
use rand::RngExt as _;
use rand::rngs::StdRng;

use super::plan::{Deferral, Plan, Scope};

/// Returns those of `plans` that this poll runs, in the order in which they choose their relays.
pub(super) fn schedule_plans(mut plans: Vec<Plan>, rng: &mut StdRng) -> Vec<Plan> {
    // The newest messages come first after a gap. Later the order is random, so that no epoch can starve another.
    let is_after_gap = plans.iter().any(|plan| !plan.is_past_cutoff() && plan.scope == Scope::All);
    if rng.random_bool(if is_after_gap { 0.1 } else { 0.75 }) {
        plans.sort_by_key(|plan| !is_unvisited(plan));
    }
    let mut selected: Vec<Plan> = Vec::new();
    for plan in plans {
        let is_urgent = plan.is_past_cutoff() && plan.deferral == Deferral::Never;
        if is_urgent || !selected.iter().any(|other| must_be_separated(other, &plan)) {
            selected.push(plan);
        }
    }
    prioritize_unfinished_epoch(&mut selected);
    selected
}

fn is_deferrable(plan: &Plan) -> bool {
    plan.deferral != Deferral::Never && plan.scope == Scope::All
}

fn is_unvisited(plan: &Plan) -> bool {
    is_deferrable(plan) && plan.progress.final_relays.is_empty()
}

/// The first visit to a past epoch may need any of its relays, so skipping single relays does not protect it.
fn must_be_separated(first: &Plan, second: &Plan) -> bool {
    (is_unvisited(first) || is_unvisited(second))
        && first.address.epoch != second.address.epoch
        && !list_operators(first).is_disjoint(&list_operators(second))
}

fn list_operators(plan: &Plan) -> BTreeSet<AccountId> {
    plan.placement.preference_list.iter().filter_map(|&relay| Some(plan.directory.get_relay(relay)?.operator)).collect()
}

/// Moves the oldest past epoch that an earlier poll left unfinished to the front of `plans`, where it chooses its
/// relays first. Otherwise the current epoch would take the same ones in every poll, until they had to overlap.
pub(crate) fn prioritize_unfinished_epoch(plans: &mut [Plan]) {
    if let Some(index) = plans.iter().rposition(|plan| is_deferrable(plan) && !is_unvisited(plan)) {
        plans[..=index].rotate_right(1);
        plans[1..].iter_mut().filter(|plan| is_deferrable(plan)).for_each(|plan| plan.deferral = Deferral::Always);
    }
}
