//! Gives each operator one role among the addresses of a round. Everything here is a pure function.
//!
//! The phases do that for two consecutive epochs of one mailbox. With more addresses, each storage relay is assigned to
//! at most one of them, and to none if it forwards for the client. The others defer it.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::signature::AccountId;
use gullwing_protocol::time::{Calendar, Epoch, Phase, Timestamp};
use gullwing_routing::Overlap;
use itertools::Itertools as _;

use super::plan::{Plan, Purpose, Scope};

/// Why an address gets its relays before the others, in descending order of precedence.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum FetchPriority {
    /// The device may not poll again before the epoch expires.
    NearExpiry,
    /// Its deferred fetch is due.
    DeferralDue,
    /// It has skipped relays that a retry may need.
    RetryDue,
    None,
}

fn get_priority(plan: &Plan) -> FetchPriority {
    match &plan.ended_deferral {
        _ if plan.predates_mailbox() || plan.deferral.is_some() => FetchPriority::None,
        _ if plan.is_near_expiry() && plan.is_unfetched() => FetchPriority::NearExpiry,
        Some(deferral) if plan.is_near_expiry() && deferral.may_hide_messages => FetchPriority::NearExpiry,
        Some(deferral) if deferral.needs_fetch() => FetchPriority::DeferralDue,
        Some(_) if plan.is_past_cutoff() || plan.is_exhaustive || !plan.acknowledgements.is_empty() => {
            FetchPriority::RetryDue
        }
        _ => FetchPriority::None,
    }
}

/// Sorts `plans` by their right to a relay. Ties keep the order of the mailboxes.
pub(super) fn sort_plans(plans: &mut [Plan]) {
    plans.sort_by_cached_key(|plan| {
        let priority = get_priority(plan);
        let deadline = match priority {
            FetchPriority::NearExpiry => Some(plan.directory.parameters().calendar.get_expiry(plan.address.epoch)),
            FetchPriority::DeferralDue | FetchPriority::RetryDue => {
                plan.ended_deferral.as_ref().map(|deferral| deferral.due_time)
            }
            FetchPriority::None => None,
        };
        let may_hide_messages = plan.ended_deferral.as_ref().is_some_and(|deferral| deferral.may_hide_messages);
        (priority, !may_hide_messages, deadline, Reverse(plan.address.epoch))
    });
}

/// The addresses of a round, in the order of their right to a relay.
pub(super) struct Schedule {
    /// Each with the phase of its guard and its middle, unless only the default one is possible.
    pub plans: Vec<(Plan, Option<Phase>)>,
    /// The epoch of the first plan, if its deferred relays are due.
    pub due_epoch: Option<Epoch>,
    /// Whether an operator could have two roles without [`assign_relays`].
    pub needs_assignment: bool,
}

/// Selects which of `plans` are fetched at `now`, and through which phases. If `is_immediate`, nothing is deferred.
pub(super) fn schedule_plans(
    mut plans: Vec<Plan>,
    purpose: Purpose,
    is_immediate: bool,
    calendar: Calendar,
    now: Timestamp,
) -> Schedule {
    if is_immediate {
        plans.iter_mut().for_each(Plan::end_deferral);
    }
    plans.retain(|plan| !plan.is_awaiting_deferred_fetch());
    sort_plans(&mut plans);
    // A subscription needs the usual guard, so it cannot make way for an address whose deferral has ended.
    let is_poll = matches!(purpose, Purpose::Poll(_));
    let due_plan =
        plans.first().filter(|plan| get_priority(plan) != FetchPriority::None && plan.ended_deferral.is_some());
    let due_epoch = due_plan.filter(|_| is_poll).map(|plan| plan.address.epoch);
    let select_phase = |epoch| calendar.select_forwarding_phase(now, &[epoch, due_epoch.unwrap_or(epoch)]);
    // A guard that stores the current epoch could see the client poll and its reply arrive. Such a fetch stays
    // deferred.
    plans.retain(|plan| {
        is_immediate
            || !plan.needs_deferred_fetch()
            || select_phase(plan.address.epoch) != Some(calendar.get_epoch(now).phase())
    });
    let epochs: Vec<_> = plans.iter().map(|plan| plan.address.epoch).collect();
    let common_phase = calendar.select_forwarding_phase(now, &epochs).filter(|_| is_poll);
    let phases = epochs.iter().map(|&epoch| common_phase.or_else(|| select_phase(epoch)));
    let are_phases_distinct =
        epochs.iter().map(|epoch| epoch.phase()).chain([calendar.get_forwarding_phase(now)]).all_unique();
    Schedule {
        plans: plans.into_iter().zip(phases).collect(),
        due_epoch,
        needs_assignment: !is_immediate && !are_phases_distinct,
    }
}

/// The roles in which operators have met a client, apart from the storage relays of a round.
pub(super) struct RecentRelayRoles {
    /// For each plan, the other role in which the operator of each of its destinations has met the client, if any.
    pub overlaps: Vec<BTreeMap<RelayIndex, Overlap>>,
    /// The operators of the guards that a reply would use.
    pub reply_guard_operators: Vec<AccountId>,
}

/// Returns, for each of `plans`, the relays that it must defer. With `is_first_due`, the first one ignores `roles`,
/// which could otherwise postpone it until it expires.
pub(super) fn assign_relays(plans: &[&Plan], roles: &RecentRelayRoles, is_first_due: bool) -> Vec<Vec<RelayIndex>> {
    let mut forwarders: Vec<_> = std::iter::zip(plans, &roles.overlaps)
        .map(|(plan, overlaps)| list_forwarders(plan, overlaps, &roles.reply_guard_operators))
        .collect();
    if is_first_due {
        forwarders[0].clear();
    }
    let mut requests = Vec::new();
    for (index, plan) in plans.iter().enumerate().filter(|(_, plan)| !plan.predates_mailbox()) {
        let needs_all = plan.scope == Scope::All && get_priority(plan) != FetchPriority::None;
        for relay in list_destinations(plan) {
            let has_acknowledgement = plan.acknowledgements.iter().any(|entry| entry.relay == relay);
            let is_needed = needs_all || plan.is_first_choice(relay) || has_acknowledgement;
            requests.push(((plan.has_low_priority(relay) && !has_acknowledgement, !is_needed), index, relay));
        }
    }
    // Every address gets its likely holders before any gets the rest of its list. Repeated queries come last.
    requests.sort_unstable();
    let (mut assignments, mut deferred_relays) = (BTreeMap::new(), vec![Vec::new(); plans.len()]);
    for (_, index, relay) in requests {
        if let Some(entry) = plans[index].directory.get_relay(relay)
            && (forwarders[index].contains(&relay) || *assignments.entry(entry.operator).or_insert(index) != index)
        {
            deferred_relays[index].push(relay);
        }
    }
    deferred_relays
}

/// Returns the relays of `plan` whose operator is a guard or a middle of the client. Near expiry these are at most k-1
/// guards, so that the others include an honest holder of each envelope.
fn list_forwarders(
    plan: &Plan,
    overlaps: &BTreeMap<RelayIndex, Overlap>,
    reply_guard_operators: &[AccountId],
) -> Vec<RelayIndex> {
    let (min_overlap, max_count) = match plan.is_near_expiry() {
        true => (Overlap::Guard, usize::from(plan.coding().required_count) - 1),
        false => (Overlap::Middle, usize::MAX),
    };
    let is_forwarder = |relay: &RelayIndex| {
        overlaps.get(relay) >= Some(&min_overlap)
            || plan.directory.get_relay(*relay).is_some_and(|entry| reply_guard_operators.contains(&entry.operator))
    };
    let forwarders = list_destinations(plan).filter(is_forwarder);
    forwarders.sorted_by_key(|relay| Reverse(overlaps.get(relay))).take(max_count).collect()
}

/// Returns the relays to which the fetch of `plan` may send a request.
pub(super) fn list_destinations(plan: &Plan) -> impl Iterator<Item = RelayIndex> {
    plan.list_relays().into_iter().chain(plan.acknowledgements.iter().map(|entry| entry.relay)).unique()
}
