//! Gives each operator one role among the addresses that a client visits at the same instant.
//!
//! The phases do that for two consecutive epochs of one mailbox. With more addresses, each storage relay is assigned to
//! at most one of them, and to none if it forwards for the client. The others put it in their [`Deferral`].

use std::cmp::Reverse;
use std::collections::BTreeMap;

use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::signature::AccountId;
use itertools::Itertools as _;

use super::PollMode;
use super::deferral::{DEFERRALS, Deferral, draw_delay};
use super::plan::{Plan, Purpose, Scope};
use super::session::Session;
use crate::Client;
use crate::routing::Overlap;
use crate::store::StoreError;

/// Why an address gets its relays before the others, in descending order of precedence.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Urgency {
    /// The device may not poll again before the epoch expires.
    NearExpiry,
    /// Its deferred visit is due.
    VisitDue,
    /// It has skipped relays that a retry may need.
    RetryDue,
    None,
}

fn get_urgency(plan: &Plan) -> Urgency {
    match &plan.ended_deferral {
        _ if plan.predates_mailbox() || plan.deferral.is_some() => Urgency::None,
        _ if plan.is_near_expiry() && plan.is_unvisited() => Urgency::NearExpiry,
        Some(deferral) if plan.is_near_expiry() && deferral.may_hide_messages => Urgency::NearExpiry,
        Some(deferral) if deferral.needs_visit() => Urgency::VisitDue,
        Some(_) if plan.is_past_cutoff() || plan.is_retrying_pending || !plan.acknowledgements.is_empty() => {
            Urgency::RetryDue
        }
        _ => Urgency::None,
    }
}

/// Opens the sessions of `plans`, and stores which relays each of them defers.
pub(super) fn open_sessions(
    client: &Client,
    mut plans: Vec<Plan>,
    purpose: Purpose,
) -> Result<Vec<Session<'_>>, StoreError> {
    let avoids_overlaps = client.router().options().avoids_overlaps;
    let is_immediate = !avoids_overlaps || purpose == Purpose::Poll(PollMode::Immediate);
    if is_immediate {
        plans.iter_mut().for_each(Plan::end_deferral);
    }
    plans.retain(|plan| !plan.is_awaiting_deferred_visit());
    sort_plans(&mut plans);
    // A subscription needs the usual guard, so it cannot make way for an address whose deferral has ended.
    let due_epoch = plans
        .first()
        .filter(|plan| {
            get_urgency(plan) != Urgency::None && plan.ended_deferral.is_some() && purpose != Purpose::Follow
        })
        .map(|plan| plan.address.epoch);
    let (calendar, now) = (client.parameters().calendar, client.router().now());
    let select_phase = |epoch| calendar.select_forwarding_phase(now, &[epoch, due_epoch.unwrap_or(epoch)]);
    // A guard that stores the current epoch could see the client poll and its reply arrive. Such a visit stays deferred.
    plans.retain(|plan| {
        is_immediate
            || !plan.needs_deferred_visit()
            || select_phase(plan.address.epoch) != Some(calendar.get_epoch(now).phase())
    });
    let epochs: Vec<_> = plans.iter().map(|plan| plan.address.epoch).collect();
    let common_phase = calendar.select_forwarding_phase(now, &epochs).filter(|_| purpose != Purpose::Follow);
    for plan in &mut plans {
        let epoch = plan.address.epoch;
        plan.forwarding_phase =
            if avoids_overlaps { common_phase.or_else(|| select_phase(epoch)) } else { Some((epoch + 1).phase()) };
    }
    // Opening a session records its guard and middle.
    let mut sessions: Vec<_> = plans.into_iter().map(|plan| Session::open(client, plan)).collect();
    let are_phases_distinct =
        epochs.iter().map(|epoch| epoch.phase()).chain([calendar.get_forwarding_phase(now)]).all_unique();
    if !is_immediate && !are_phases_distinct {
        let is_first_due = due_epoch.is_some();
        let overlaps = list_overlapping_relays(client, &sessions, is_first_due);
        for (index, (session, relays)) in sessions.iter_mut().zip(overlaps).enumerate() {
            let may_ask_send_guards = (index == 0 && is_first_due) || session.plan().is_near_expiry();
            session.plan_mut().avoids_reply_guards = !may_ask_send_guards;
            defer_relays(client, session.plan_mut(), relays)?;
        }
    }
    Ok(sessions)
}

/// Sorts `plans` by their right to a relay. Ties keep the order of the mailboxes.
pub(super) fn sort_plans(plans: &mut [Plan]) {
    plans.sort_by_cached_key(|plan| {
        let urgency = get_urgency(plan);
        let deadline = match urgency {
            Urgency::NearExpiry => Some(plan.directory.parameters().calendar.get_expiry(plan.address.epoch)),
            Urgency::VisitDue | Urgency::RetryDue => plan.ended_deferral.as_ref().map(|deferral| deferral.due_time),
            Urgency::None => None,
        };
        let may_hide_messages = plan.ended_deferral.as_ref().is_some_and(|deferral| deferral.may_hide_messages);
        (urgency, !may_hide_messages, deadline, Reverse(plan.address.epoch))
    });
}

/// Returns, for each of `sessions`, the relays whose operator has another role. With `is_first_due`, the first one
/// ignores earlier contacts, which could otherwise postpone it until it expires.
fn list_overlapping_relays(client: &Client, sessions: &[Session<'_>], is_first_due: bool) -> Vec<Vec<RelayIndex>> {
    let send_guard_operators =
        client.router().list_reply_guard_operators(is_first_due.then(|| sessions[0].plan().address.epoch));
    let mut forwarders: Vec<_> =
        sessions.iter().map(|session| list_forwarders(session, &send_guard_operators)).collect();
    if is_first_due {
        forwarders[0].clear();
    }
    let mut requests = Vec::new();
    for (index, session) in sessions.iter().enumerate().filter(|(_, session)| !session.plan().predates_mailbox()) {
        let plan = session.plan();
        let needs_all = plan.scope == Scope::All && get_urgency(plan) != Urgency::None;
        for relay in list_destinations(plan) {
            let is_needed = needs_all
                || plan.is_first_choice(relay)
                || plan.acknowledgements.iter().any(|entry| entry.relay == relay);
            requests.push((!is_needed, index, relay));
        }
    }
    // Every address gets its likely holders before any gets the rest of its list.
    requests.sort_unstable();
    let (mut assignments, mut overlaps) = (BTreeMap::new(), vec![Vec::new(); sessions.len()]);
    for (_, index, relay) in requests {
        let Some(operator) = sessions[index].plan().directory.get_relay(relay).map(|entry| entry.operator) else {
            continue;
        };
        if forwarders[index].contains(&relay) || *assignments.entry(operator).or_insert(index) != index {
            overlaps[index].push(relay);
        }
    }
    overlaps
}

/// Returns the relays of `session` whose operator is a guard or a middle of the client. Near expiry these are at
/// most k-1 guards, so that the others include an honest holder of each envelope.
fn list_forwarders(session: &Session<'_>, send_guard_operators: &[AccountId]) -> Vec<RelayIndex> {
    let plan = session.plan();
    let (min_overlap, max_count) = match plan.is_near_expiry() {
        true => (Overlap::Guard, usize::from(plan.coding().required_count) - 1),
        false => (Overlap::Middle, usize::MAX),
    };
    let is_forwarder = |&relay: &RelayIndex| {
        session.get_overlap(relay) >= Some(min_overlap)
            || plan.directory.get_relay(relay).is_some_and(|entry| send_guard_operators.contains(&entry.operator))
    };
    let forwarders = list_destinations(plan).filter(is_forwarder);
    forwarders.sorted_by_key(|&relay| Reverse(session.get_overlap(relay))).take(max_count).collect()
}

fn list_destinations(plan: &Plan) -> impl Iterator<Item = RelayIndex> {
    plan.list_relays().into_iter().chain(plan.acknowledgements.iter().map(|entry| entry.relay)).unique()
}

/// Adds `relays` to the deferral of `plan`. It is stored before anything is sent, so that a restart cannot lose it.
fn defer_relays(client: &Client, plan: &mut Plan, relays: Vec<RelayIndex>) -> Result<(), StoreError> {
    if relays.iter().all(|relay| plan.is_deferred(*relay)) {
        return Ok(());
    }
    let has_holder = relays.iter().any(|relay| plan.is_first_choice(*relay));
    let was_withholding = plan.ended_deferral.take().is_some_and(|deferral| deferral.withholds_acknowledgements);
    let deferral = plan.deferral.get_or_insert_with(|| Deferral {
        due_time: plan.now + draw_delay(client, plan.address.epoch),
        relays: Default::default(),
        may_hide_messages: false,
        withholds_acknowledgements: was_withholding && has_holder,
    });
    deferral.relays.extend(relays);
    client.store().write(|transaction| DEFERRALS.put(transaction, &plan.address, deferral))
}
