//! The choice of the first working guard of a sample, with hedged connections.

use std::sync::Arc;
use std::time::Duration;

use gullwing_protocol::directory::RelayIndex;
use tokio::time::{Instant, timeout_at};

use super::clock::ClockReading;
use super::guard_link::{GuardLink, GuardLinks, LINK_TIMEOUT, LinkId, MAX_HELLO_COUNT, OVERLOAD_BACKOFF_FACTOR};
use super::guard_set::GuardSet;
use super::overlap::Contact;
use super::recovery::RECOVERY_DELAY;
use super::refusals::{Priority, RefusalRecord};
use super::synchronization::is_clock_disputed;
use super::{Core, Router, RoutingError, State};

/// For how long a relay that failed is tried after the others. The directory lists it as inactive by then.
pub(super) const FAILURE_MEMORY: Duration = Duration::from_secs(120);
/// The multiple of the hedge timeout for a background operation's TCP handshake.
const BACKGROUND_BACKOFF_FACTOR: u32 = 2;
const MAX_BACKOFF_FACTOR: u32 = 8;

/// One operation's need for a guard link.
pub(super) struct LinkQuery<'a> {
    pub set: GuardSet,
    pub priority: Priority,
    /// The start of the operation. A guard is not retried if a connection that started since then has failed.
    pub started_at: Instant,
    /// The number of guards to dial without waiting for the hedge timer.
    pub parallel_count: usize,
    /// Guards that accept connections but did not forward the operation's cells.
    pub excluded_guards: &'a [RelayIndex],
}

/// The result of a [`LinkQuery`].
pub(super) enum LinkSelection {
    /// The link is open and responsive.
    Ready(LinkId),
    /// Repeat the query at this time, or when a link changes.
    Pending(Instant),
    /// Every guard has failed, and the sample cannot grow yet.
    Unavailable,
    /// The backoff after a refusal outlasts the query.
    Refused,
}

impl Router {
    /// Waits until a guard of `set` is connected and, if it disputes the clock, until the clock is corrected.
    pub(crate) async fn connect(&self, set: GuardSet) -> Result<(), RoutingError> {
        let (core, calendar) = (self.core(), &self.genesis().parameters.calendar);
        let started_at = Instant::now();
        let get_status = |link: &mut GuardLink| {
            let reading = ClockReading::new(&*core.clock);
            link.status.take_if(|status| {
                status.received_at.instant <= started_at && reading.has_jumped_since(&status.received_at, calendar)
            });
            link.get_or_request_status()
        };
        let status = core.wait_for_link(set, core.options.get_dial_count(set.class.direction), get_status).await?;
        if is_clock_disputed(&core.state.lock(), &status) {
            self.wait_for_synchronization().await;
        }
        Ok(())
    }
}

impl Core {
    /// Calls `poll_link` on the best link of `set` whenever a link changes, until it returns a value.
    pub(super) async fn wait_for_link<T>(
        self: &Arc<Self>,
        set: GuardSet,
        parallel_count: usize,
        mut poll_link: impl FnMut(&mut GuardLink) -> Option<T>,
    ) -> Result<T, RoutingError> {
        let (priority, started_at) = (Priority::Foreground, Instant::now());
        let query = LinkQuery { set, priority, started_at, parallel_count, excluded_guards: &[] };
        let mut link_changes = self.link_changes.subscribe();
        while query.started_at.elapsed() < LINK_TIMEOUT {
            let retry_time = {
                let (state, now) = (&mut *self.state.lock(), Instant::now());
                match self.select_link(state, &query, now) {
                    LinkSelection::Unavailable | LinkSelection::Refused => break,
                    LinkSelection::Pending(retry_time) => retry_time,
                    LinkSelection::Ready(link_id) => {
                        let link = state.links.get_link_mut(link_id).expect("a selected link exists");
                        if let Some(value) = poll_link(link) {
                            return Ok(value);
                        }
                        now + link.round_trip.get_timeout()
                    }
                }
            };
            let _ = timeout_at(retry_time, link_changes.changed()).await;
        }
        Err(self.state.lock().refusals.get_link_error(set))
    }

    /// Returns the link to the most preferred responsive guard, or starts the connections that are due.
    pub(super) fn select_link(self: &Arc<Self>, state: &mut State, query: &LinkQuery, now: Instant) -> LinkSelection {
        let mut selection = self.advance_connections(state, query, now);
        let has_failed = match selection {
            LinkSelection::Unavailable => true,
            LinkSelection::Pending(_) => now >= query.started_at + RECOVERY_DELAY,
            LinkSelection::Ready(_) | LinkSelection::Refused => false,
        };
        if has_failed && query.excluded_guards.is_empty() && state.refusals.get_record(query.set, now).is_none() {
            self.start_recovery(state);
        }
        if matches!(selection, LinkSelection::Unavailable) && state.recovery.is_running() {
            selection = LinkSelection::Pending(query.started_at + LINK_TIMEOUT);
        }
        for guard in state.samples.get_guards(&state.directory, query.set) {
            let is_contacted = |link: &GuardLink| {
                !link.is_responsive(now) || matches!(selection, LinkSelection::Ready(id) if id == link.id)
            };
            if state.links.find_link(guard).is_some_and(is_contacted) {
                state.contacts.record_contact(guard, Contact::Guard, now);
            }
        }
        selection
    }

    fn advance_connections(self: &Arc<Self>, state: &mut State, query: &LinkQuery, now: Instant) -> LinkSelection {
        state.links.close_timed_out(now);
        let refusals = state.refusals.get_record(query.set, now);
        match refusals.map(|record| record.get_retry_time(query.priority)).filter(|&time| now < time) {
            Some(time) if time < query.started_at + LINK_TIMEOUT => return LinkSelection::Pending(time),
            Some(_) => return LinkSelection::Refused,
            None => {}
        }
        let parallel_count = if refusals.is_some() { 1 } else { query.parallel_count };
        let can_grow = refusals.is_none_or(RefusalRecord::allows_sample_growth);
        loop {
            let mut guards = state.samples.get_guards(&state.directory, query.set);
            guards.retain(|guard| !query.excluded_guards.contains(guard));
            remove_opposite_half(state, &mut guards, query, parallel_count, now);
            let get_refusal_rank = |guard| refusals.and_then(|record| record.get_rank(guard));
            let open_rank = state.links.find_responsive_link(&guards, now).map(|link| get_refusal_rank(link.guard));
            if open_rank == Some(None)
                && let Some(link_id) = select_open_link(&mut state.links, &guards, now)
            {
                return LinkSelection::Ready(link_id);
            }
            if let Some(hedge_time) =
                get_hedge_time(&state.links, &guards, parallel_count, query.priority).filter(|&time| now < time)
            {
                return LinkSelection::Pending(hedge_time);
            }
            // A connected guard that has refused a session is asked again only after the others.
            let next_guard = find_next_guard(&state.links, refusals, &guards, query, now)
                .filter(|&guard| open_rank.is_none_or(|rank| get_refusal_rank(guard) < rank));
            if let Some(guard) = next_guard.and_then(|guard| state.directory.get_relay(guard)) {
                state.links.start_link(self, guard, query, refusals.is_some(), now);
            } else if !(can_grow && state.samples.try_grow_guards(query.set, self.clock.now())) {
                if let Some(link_id) = select_open_link(&mut state.links, &guards, now) {
                    return LinkSelection::Ready(link_id);
                }
                let has_link = guards.iter().any(|&guard| state.links.find_link(guard).is_some());
                let retry_time = now + state.links.round_trip.get_timeout().min(LINK_TIMEOUT);
                return if has_link { LinkSelection::Pending(retry_time) } else { LinkSelection::Unavailable };
            }
        }
    }
}

/// Removes the guards of the opposite half while a preferred guard may work, even if one of them is connected.
fn remove_opposite_half(
    state: &State,
    guards: &mut Vec<RelayIndex>,
    &LinkQuery { set, priority, .. }: &LinkQuery,
    parallel_count: usize,
    now: Instant,
) {
    let is_in_set = |guard: &&RelayIndex| set.contains(&state.directory, **guard);
    let preferred_guards = &guards[..guards.iter().take_while(is_in_set).count()];
    let may_be_usable = |&guard: &RelayIndex| match state.links.find_link(guard) {
        Some(link) => link.is_responsive(now),
        None if state.refusals.get_record(set, now).is_some_and(|record| record.is_persistent(guard)) => false,
        None => !has_recent_failure(&state.links, guard, now),
    };
    let hedge_time = get_hedge_time(&state.links, preferred_guards, parallel_count, priority);
    if hedge_time.is_some_and(|time| now < time) || preferred_guards.iter().any(may_be_usable) {
        guards.truncate(preferred_guards.len());
    }
}

fn select_open_link(links: &mut GuardLinks, guards: &[RelayIndex], now: Instant) -> Option<LinkId> {
    let id = links.find_responsive_link(guards, now)?.id;
    links.get_link_mut(id)?.is_selected = true;
    Some(id)
}

/// Returns when the connections in progress are late, or `None` if another should start regardless.
///
/// Unanswered handshakes indicate overload, to which another would add, so each multiplies the timeout. The first few
/// are exempt, unless a guard has just refused the client.
fn get_hedge_time(
    links: &GuardLinks,
    guards: &[RelayIndex],
    parallel_count: usize,
    priority: Priority,
) -> Option<Instant> {
    let connecting_links =
        || guards.iter().filter_map(|&guard| links.find_link(guard)).filter(|link| link.opened_at.is_none());
    let awaited_links = connecting_links().filter(|link| link.is_awaited());
    let latest_step = awaited_links
        .map(|link| link.handshake_started_at.unwrap_or(link.started_at) + link.get_scheduling_allowance())
        .max()?;
    let is_handshaking = |link: &GuardLink| link.handshake_started_at.is_some();
    if connecting_links().count() < parallel_count && !connecting_links().any(is_handshaking) {
        return None;
    }
    let follows_refusal = connecting_links().any(|link| link.follows_refusal);
    let counts_hellos = follows_refusal || priority == Priority::Background;
    let unanswered_count =
        connecting_links().filter(|link| is_handshaking(link) || (counts_hellos && link.has_pending_hello())).count();
    let (exempt_count, min_factor) = match priority {
        _ if connecting_links().all(GuardLink::has_pending_hello) => (MAX_HELLO_COUNT - 1, 1),
        Priority::Background if unanswered_count > 0 => (parallel_count, BACKGROUND_BACKOFF_FACTOR),
        _ => (parallel_count, 1),
    };
    let exponent = unanswered_count.saturating_sub(if follows_refusal { 0 } else { exempt_count });
    let factor = OVERLOAD_BACKOFF_FACTOR.saturating_pow(exponent as u32).clamp(min_factor, MAX_BACKOFF_FACTOR);
    Some(latest_step + links.round_trip.get_timeout() * factor)
}

fn find_next_guard(
    links: &GuardLinks,
    refusals: Option<&RefusalRecord>,
    guards: &[RelayIndex],
    query: &LinkQuery,
    now: Instant,
) -> Option<RelayIndex> {
    let unconnected_guards = guards.iter().copied().filter(|&guard| links.find_link(guard).is_none());
    unconnected_guards
        .filter(|&guard| links.get_failure_time(guard).is_none_or(|time| time < query.started_at))
        .min_by_key(|&guard| {
            (refusals.and_then(|record| record.get_rank(guard)), has_recent_failure(links, guard, now))
        })
}

fn has_recent_failure(links: &GuardLinks, guard: RelayIndex, now: Instant) -> bool {
    links.get_failure_time(guard).is_some_and(|time| now < time + FAILURE_MEMORY)
}
