//! Gives each operator one role among the addresses of a round. Everything here is a pure function.
//!
//! The phases do that for two consecutive epochs of one mailbox. With more addresses, each storage relay is assigned to
//! at most one of them, and to none if it forwards for the client. The others defer it. A [`Matching`] lets as many
//! addresses as possible deliver their messages, and then complete their listings, without a deferred relay.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::genesis::Coding;
use gullwing_protocol::signature::AccountId;
use gullwing_protocol::time::{Calendar, Epoch, Phase, Timestamp};
use gullwing_routing::Overlap;
use itertools::Itertools as _;

use super::matching::Matching;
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

/// Selects which of `plans` are fetched at `now`, and through which phases. If `allows_overlaps`, nothing is deferred.
pub(super) fn schedule_plans(
    mut plans: Vec<Plan>,
    purpose: Purpose,
    allows_overlaps: bool,
    calendar: Calendar,
    now: Timestamp,
) -> Schedule {
    if allows_overlaps {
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
        allows_overlaps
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
        needs_assignment: !allows_overlaps && !are_phases_distinct,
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
    let mut claims = Vec::new();
    for (index, plan) in plans.iter().enumerate().filter(|(_, plan)| !plan.predates_mailbox()) {
        let has_priority = get_priority(plan) != FetchPriority::None;
        for relay in list_destinations(plan) {
            let Some(operator) = plan.directory.get_operator(relay) else { continue };
            let has_acknowledgement = plan.acknowledgements.iter().any(|entry| entry.relay == relay);
            let is_needed =
                (has_priority && plan.scope == Scope::All) || plan.is_first_choice(relay) || has_acknowledgement;
            let is_repeated = plan.has_low_priority(relay) && !has_acknowledgement;
            let is_exclusive = has_priority && is_needed && !is_repeated;
            claims.push(Claim { is_repeated, is_optional: !is_needed, index, relay, operator, is_exclusive });
        }
    }
    // Every address gets its likely holders before any gets the rest of its list. Repeated queries come last.
    claims.sort_unstable();
    let is_forwarder = |claim: &Claim| forwarders[claim.index].contains(&claim.relay);
    let owners = match_operators(plans, &claims.iter().filter(|claim| !is_forwarder(claim)).collect_vec());
    let mut deferred_relays = vec![Vec::new(); plans.len()];
    for claim in claims.iter().filter(|claim| is_forwarder(claim) || owners[&claim.operator] != claim.index) {
        deferred_relays[claim.index].push(claim.relay);
    }
    deferred_relays
}

/// The request of the plan at `index` for a relay. The least one of an operator has precedence.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Claim {
    is_repeated: bool,
    is_optional: bool,
    index: usize,
    relay: RelayIndex,
    operator: AccountId,
    /// Whether no other plan may take the operator if this claim has precedence.
    is_exclusive: bool,
}

/// Returns the index of the plan that gets each operator of the sorted `claims`. That is the plan with precedence,
/// unless another one needs the operator more.
fn match_operators(plans: &[&Plan], claims: &[&Claim]) -> BTreeMap<AccountId, usize> {
    let first_claims: BTreeMap<_, _> = claims.iter().rev().map(|&claim| (claim.operator, claim)).collect();
    // A plan takes its own operators first, and then those that other plans need least.
    let list_operators = |index: usize, is_accepted: &dyn Fn(RelayIndex) -> bool| {
        let claims = claims.iter().filter(|claim| claim.index == index && !claim.is_repeated);
        let claims = claims.filter(|claim| is_accepted(claim.relay) && !plans[index].is_deferred(claim.relay));
        let rivals = claims.map(|claim| first_claims[&claim.operator]);
        let rivals = rivals.filter(|rival| rival.index == index || !rival.is_exclusive);
        let rivals = rivals.sorted_by_key(|&rival| (rival.index != index).then_some(Reverse(rival)));
        rivals.map(|rival| rival.operator).unique().collect_vec()
    };
    let (mut matching, mut matched_counts) = (Matching::new(), vec![0; plans.len()]);
    for (index, plan) in plans.iter().enumerate().filter(|(_, plan)| plan.scope != Scope::Top(0)) {
        let Coding { required_count, fragment_count } = plan.coding();
        // So many first choices include an honest holder of each envelope, and rebuild it if none lies.
        let count = required_count.max(fragment_count - required_count + 1).into();
        if matching.add_demand(index, &list_operators(index, &|relay| plan.is_first_choice(relay)), count) {
            matched_counts[index] = count;
        }
    }
    for (index, plan) in plans.iter().enumerate().filter(|(_, plan)| plan.scope == Scope::All) {
        let is_candidate = |relay| plan.is_unread_candidate(relay) && !plan.has_low_priority(relay);
        let candidate_count = plan.list_relays().into_iter().filter(|&relay| is_candidate(relay)).count();
        let count = candidate_count.saturating_sub(plan.count_deferrable_candidates() + matched_counts[index]);
        matching.add_demand(index, &list_operators(index, &is_candidate), count);
    }
    let find_owner = |(operator, claim): (_, &Claim)| (operator, matching.find_owner(operator).unwrap_or(claim.index));
    first_claims.into_iter().map(find_owner).collect()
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
