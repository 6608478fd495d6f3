//! The choice of the first working guard of a sample, with hedged connections.

use gullwing_protocol::directory::{Direction, RelayIndex};
use gullwing_transport::cell::Congestion;
use tokio::sync::mpsc;
use tokio::time::Instant;

use crate::budget::Priority;
use crate::circuit::Hop;
use crate::circuit_id::CircuitId;
use crate::context::{Context, Task};
use crate::error::RoutingError;
use crate::guard_link::{CellPosition, GuardLink, LinkId, LinkPlan, Transport};
use crate::guard_set::GuardSet;
use crate::link_table::{MAX_HELLO_COUNT, OVERLOAD_BACKOFF_FACTOR};
use crate::overlap::RelayContact;
use crate::refusals::RefusalRecord;
use crate::sample::{PRIMARY_GUARD_COUNT, SAMPLE_LENGTH};
use crate::suspension::is_task_suspended;
use crate::timers::Timers;

/// The multiple of the step timeout for a background operation's TCP handshake.
const BACKGROUND_BACKOFF_FACTOR: u32 = 2;
const MAX_BACKOFF_FACTOR: u32 = 8;
/// Postpones the repetition of a hello and the fallback to TCP beyond the longest connection timeout.
const SINGLE_HELLO_BACKOFF_FACTOR: u32 = 512;
/// The most by which silent links multiply the step timeout.
const MAX_SILENCE_FACTOR: u32 = 16;
/// More cells than the window allows.
const QUEUE_CAPACITY: usize = 8192;

/// One operation's need for a guard link.
pub(crate) struct LinkQuery<'a> {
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
pub(crate) enum LinkSelection {
    /// The link is open and responsive.
    Ready(LinkId),
    /// Repeat the query at this time, or when a link changes.
    Waiting(Instant),
}

impl Context {
    /// Returns when `query` times out. A measurement of the device or its network can postpone that.
    pub fn get_query_deadline(&self, query: &LinkQuery) -> Instant {
        query.started_at + self.links.get_query_timeout(query.set, self.now)
    }

    /// Returns the guards that circuit `id` avoids. A silent path does not show which of its relays has failed, so its
    /// hedge replaces both. One middle can thus move a circuit past one working guard, but no further, and not to the
    /// opposite half. A guard's isolated delay has the same effect.
    pub fn list_excluded_guards(&mut self, id: CircuitId) -> Vec<RelayIndex> {
        let (circuit, now) = (&self.circuits[id], self.now);
        let mut guards = circuit.list_silent_guards(now);
        if guards.is_empty()
            && (id.direction() == Direction::Send
                || circuit.failure_times.keys().any(|hop| matches!(hop, Hop::SuspectedGuard(_))))
        {
            let mut sample = self.samples.get_guards(&self.directory, id.guard_set).into_iter();
            let suspect = sample.find(|&guard| {
                circuit.is_silent(Hop::SuspectedGuard(guard), now) || self.links.delay.has_isolated_delay(guard, now)
            });
            guards.extend(suspect.filter(|&guard| self.find_spare_guard(id.guard_set, guard).is_some()));
        }
        guards
    }

    /// Returns the first guard after `guard` in the half of `set` that has not failed and is not late. Without one, a
    /// suspected guard is better than none.
    fn find_spare_guard(&mut self, set: GuardSet, guard: RelayIndex) -> Option<RelayIndex> {
        let (guards, now) = (self.samples.get_guards(&self.directory, set), self.now);
        let is_late = |link: &GuardLink| {
            let step_time = link.handshake_started_at.unwrap_or(link.started_at) + link.get_scheduling_allowance(now);
            !link.is_responsive(now) && now >= step_time + self.links.get_step_timeout(now)
        };
        guards.into_iter().skip_while(|&other| other != guard).skip(1).find(|&spare| {
            set.contains(&self.directory, spare)
                && !self.links.has_recent_failure(spare, now)
                && !self.links.find_link(spare).is_some_and(is_late)
        })
    }

    /// Asks the next send guard for its delay after `guard` has reported a long one. The response either
    /// isolates that delay or confirms it. A poll does not ask, because all polls together would add much load.
    pub fn compare_delay_with_spare(&mut self, set: GuardSet, guard: RelayIndex) {
        if set.class.direction != Direction::Send || self.links.delay.has_isolated_delay(guard, self.now) {
            return;
        }
        let Some(spare) = self.find_spare_guard(set, guard) else { return };
        let (now, priority) = (self.now, Priority::for_direction(Direction::Send));
        if self.links.find_link(spare).is_some() {
            let links = self.links.iter_mut().filter(|link| link.guard == spare && link.opened_at.is_some());
            links.for_each(|link| link.send_probe(now));
        } else if !self.links.delay.is_congested(now) && self.get_retry_time(priority).is_none() {
            self.start_link(
                spare,
                &LinkQuery { set, priority, started_at: now, parallel_count: 1, excluded_guards: &[] },
            );
        }
    }

    /// Returns the link to the most preferred responsive guard, or starts the connections that are due. Fails if no
    /// guard is left, if the query has timed out, or if the backoff after a refusal outlasts it.
    pub fn select_link(&mut self, query: &LinkQuery) -> Result<LinkSelection, RoutingError> {
        if is_task_suspended() {
            return Err(RoutingError::NoGuard);
        }
        let (now, deadline) = (self.now, self.get_query_deadline(query));
        self.links.update_delays(now);
        // The cause of an overdue probe may be a change of the device's network, so that guard is not marked as failed.
        let is_overdue =
            |link: &&GuardLink| link.get_probe_deadline().is_some_and(|time| now >= time + Timers::LINK_TIMEOUT);
        let overdue_ids: Vec<_> = self
            .links
            .iter()
            .filter(is_overdue)
            .map(|link| link.id)
            .filter(|&id| !self.links.is_awaited_longer(id, now))
            .collect();
        self.has_changed |= self.links.close_matching(|link| overdue_ids.contains(&link.id));
        if query.priority == Priority::Background {
            self.has_changed |= self.links.close_expired_fallbacks(query.set, now);
        }
        let retry_time = self.refusals.get_record(query.set, now).map(|record| record.get_retry_time(query.priority));
        let selection = match retry_time.filter(|&time| now < time && !self.can_skip_backoff(query)) {
            // A guard that was dialed before the refusal can still admit the client, which ends the backoff.
            Some(time) if self.links.iter().any(|link| link.set == query.set && link.is_awaited()) => {
                Some(LinkSelection::Waiting(time.min(deadline)))
            }
            Some(time) if time >= deadline => return Err(RoutingError::Overloaded),
            Some(time) => Some(LinkSelection::Waiting(time)),
            None => self.advance_connections(query),
        };
        if let Some(selection @ LinkSelection::Ready(_)) = selection {
            return Ok(selection);
        }
        let recovery_time = query.started_at + Timers::RECOVERY_DELAY;
        if let Some(LinkSelection::Waiting(time)) = selection
            && now < recovery_time
        {
            return Ok(LinkSelection::Waiting(time.min(recovery_time)));
        }
        if query.excluded_guards.is_empty()
            && retry_time.is_none()
            && !self.links.delay.is_congested(now)
            && !self.links.is_device_overloaded
            // The guards of a recent directory have not all left, so they are late or the device is offline.
            && (query.priority != Priority::Background || self.is_directory_stale())
        {
            self.start_recovery();
        }
        let selection = selection.or(self.recovery_task.is_some().then_some(LinkSelection::Waiting(deadline)));
        selection.filter(|_| now < deadline).ok_or_else(|| self.refusals.get_link_error(query.set, now))
    }

    /// Returns whether `query` is a send that one guard has refused once, and that has a spare. That guard may be the
    /// only overloaded one, and the spare is asked after the backoff anyway.
    fn can_skip_backoff(&mut self, query: &LinkQuery) -> bool {
        let guard = self.refusals.get_record(query.set, self.now).and_then(RefusalRecord::get_isolated_guard);
        let spare = guard
            .filter(|_| query.priority == Priority::Send)
            .and_then(|guard| self.find_spare_guard(query.set, guard));
        spare.is_some_and(|spare| !query.excluded_guards.contains(&spare))
    }

    /// Returns `None` if every guard has failed, and the sample cannot grow yet.
    fn advance_connections(&mut self, query: &LinkQuery) -> Option<LinkSelection> {
        let now = self.now;
        loop {
            let mut guards = self.samples.get_guards(&self.directory, query.set);
            for &guard in &guards {
                if self.links.find_link(guard).is_some_and(|link| !link.is_responsive(now)) {
                    self.record_contact(guard, RelayContact::Guard);
                }
            }
            guards.retain(|guard| !query.excluded_guards.contains(guard));
            self.remove_opposite_half(&mut guards, query);
            let refusals = self.refusals.get_record(query.set, now);
            let get_refusal_rank = |guard| refusals.and_then(|record| record.get_rank(guard));
            let open_link =
                self.links.find_responsive_link(&guards, now).map(|link| (link.id, get_refusal_rank(link.guard)));
            if let Some((link_id, None)) = open_link {
                return Some(self.select_open_link(link_id, query.priority));
            }
            if let Some(hedge_time) = self.get_hedge_time(&guards, query) {
                return Some(LinkSelection::Waiting(hedge_time));
            }
            if now >= self.get_query_deadline(query) {
                // The query fails, so nothing would use a new link.
                return None;
            }
            let can_grow = refusals.is_none_or(RefusalRecord::allows_sample_growth);
            let has_sample_failed = self.has_sample_failed(&guards);
            let can_dial = |&guard: &RelayIndex| {
                self.links.find_link(guard).is_none() && self.links.get_failure_time(guard) < Some(query.started_at)
            };
            let next_guard = guards
                .iter()
                .copied()
                .filter(can_dial)
                .min_by_key(|&guard| match has_sample_failed {
                    true => (true, self.get_rotation_rank(guard, &guards)),
                    // These take turns across queries, so that a failed guard does not get every dial of the budget.
                    false if get_refusal_rank(guard).is_some() || self.links.has_recent_failure(guard, now) => {
                        (true, self.links.get_dial_time(guard))
                    }
                    false => (false, self.links.get_eviction_time(guard, now)),
                })
                // A connected guard that has refused the client is asked again only after the others.
                .filter(|&guard| open_link.is_none_or(|(_, rank)| get_refusal_rank(guard) < rank));
            let dial_time = self.get_dial_time(&guards, query);
            if dial_time.is_none() {
                let needs_growth = next_guard.is_none() || has_sample_failed;
                if needs_growth && can_grow && self.samples.try_grow_guards(query.set, self.device_time) {
                    continue;
                } else if let Some(guard) = next_guard {
                    self.start_link(guard, query);
                    continue;
                }
            }
            return match (open_link, dial_time) {
                (Some((link_id, _)), _) => Some(self.select_open_link(link_id, query.priority)),
                (None, Some(time)) if self.links.budget.has_timeout() => {
                    Some(LinkSelection::Waiting(time.min(self.get_query_deadline(query))))
                }
                _ if guards.iter().all(|&guard| self.links.find_link(guard).is_none()) => None,
                _ => Some(LinkSelection::Waiting(now + self.links.get_step_timeout(now))),
            };
        }
    }

    /// Returns when the budget lets `query` dial one of `guards`, unless that is now. The first dials of an operation
    /// wait only after a timeout, so a device whose network has returned connects at once.
    fn get_dial_time(&self, guards: &[RelayIndex], query: &LinkQuery) -> Option<Instant> {
        let is_dialed = |&&guard: &&RelayIndex| {
            self.links.find_link(guard).is_some() || self.links.get_dial_time(guard) >= Some(query.started_at)
        };
        let is_exempt =
            !self.links.budget.has_timeout() && guards.iter().filter(is_dialed).count() < PRIMARY_GUARD_COUNT;
        self.links.budget.get_dial_time(query.priority, self.now).filter(|_| !is_exempt)
    }

    /// Returns whether nearly all `guards` have failed, so that the device is probably offline or the network congested.
    fn has_sample_failed(&self, guards: &[RelayIndex]) -> bool {
        // Its failure is recorded only when the link is no longer awaited, which can take a minute.
        let has_timed_out = |link: &GuardLink| {
            link.opened_at.is_none()
                && self.now >= link.started_at + self.links.get_connection_timeout(link.id, self.now)
        };
        let has_failed = |&&guard: &&RelayIndex| {
            self.links.get_failure_time(guard).is_some() || self.links.find_link(guard).is_some_and(has_timed_out)
        };
        let failed_count = guards.iter().filter(has_failed).count();
        failed_count >= SAMPLE_LENGTH.max(guards.len().saturating_sub(1))
    }

    /// Returns a key that makes the dials to failed `guards` alternate between the first and the one that has waited
    /// longest.
    fn get_rotation_rank(&self, guard: RelayIndex, guards: &[RelayIndex]) -> Option<Instant> {
        let dial_time = self.links.get_dial_time(guard);
        let is_latest = self.links.has_recent_failure(guard, self.now)
            && guards[1..].iter().all(|&other| self.links.get_dial_time(other) < dial_time);
        dial_time.filter(|_| guard != guards[0] || is_latest)
    }

    fn start_link(&mut self, guard: RelayIndex, query @ &LinkQuery { set, priority, .. }: &LinkQuery) {
        let node = self.directory.get_relay(guard).expect("a sample contains only listed relays").node.clone();
        let follows_refusal = self.refusals.get_record(set, self.now).is_some() && !self.can_skip_backoff(query);
        // If datagrams are blocked, the fallback of an earlier hello succeeds first.
        let follows_hello =
            self.links.iter().any(|link| link.set == set && link.has_outstanding_hello() && link.started_at < self.now);
        let exponent = match priority {
            Priority::Background => 1 + u32::from(follows_hello),
            _ => u32::from(follows_refusal || follows_hello),
        };
        let (transport, backoff_factor) =
            match priority == Priority::Background && self.links.try_skip_tcp(set, self.now) {
                true => (Transport::Datagrams, SINGLE_HELLO_BACKOFF_FACTOR),
                false => (self.links.select_transport(guard, set, self.now), OVERLOAD_BACKOFF_FACTOR.pow(exponent)),
            };
        let id = self.links.next_id;
        let (epoch, ticket_epoch) = (self.get_epoch(), self.calendar().get_newest_open_epoch(self.get_time()));
        let plan = LinkPlan { id, guard, set, epoch, ticket_epoch, transport, follows_refusal, backoff_factor };
        let ticket = self.links.take_ticket(&plan, self.now).map(Box::new);
        // No spare guard is dialed beside a link whose handshake has started. A resumed link needs one only if the
        // directory is too old to show that its guard still works, or if the network may block datagrams.
        let needs_spare = ticket.is_none()
            || self.get_time() >= self.directory.timestamp() + Timers::FAILURE_MEMORY
            || self.links.list_silent_links(set, self.now).next().is_some();
        let handshake_started_at = (!needs_spare).then_some(self.now);
        let (queue, frames) = mpsc::channel(QUEUE_CAPACITY);
        let task = (self.start_task)(Task::RunLink(plan, node, ticket, frames));
        let mut link = GuardLink::new(plan, queue, task, self.now);
        (link.handshake_started_at, link.is_background) = (handshake_started_at, priority == Priority::Background);
        self.links.insert_link(link);
        self.links.budget.record_dial(priority, &mut self.rng, self.now);
    }

    fn select_open_link(&mut self, link_id: LinkId, priority: Priority) -> LinkSelection {
        if let Some(link) = self.links.get_link_mut(link_id) {
            if std::mem::take(&mut link.is_spare) {
                // What has silenced the first guard's link may have silenced this one.
                link.send_probe(self.now);
            }
            (link.is_selected, link.is_background) = (true, priority == Priority::Background);
            self.contacts.insert(&self.directory, link.guard, RelayContact::Guard, self.now);
        }
        LinkSelection::Ready(link_id)
    }

    /// Removes the guards of the opposite half while a preferred guard may work, even if one of them is connected.
    fn remove_opposite_half(&self, guards: &mut Vec<RelayIndex>, query: &LinkQuery) {
        let preferred_count = guards.iter().take_while(|&&guard| query.set.contains(&self.directory, guard)).count();
        let refusals = self.refusals.get_record(query.set, self.now);
        let may_be_usable = |&guard: &RelayIndex| match self.links.find_link(guard) {
            Some(link) if link.is_awaited() => {
                self.now < link.started_at + self.links.get_connection_timeout(link.id, self.now) / 2
            }
            Some(link) => link.is_responsive(self.now),
            None if refusals.is_some_and(|record| record.is_persistent(guard)) => false,
            None => !self.links.has_recent_failure(guard, self.now),
        };
        let preferred_guards = &guards[..preferred_count];
        if preferred_guards.iter().any(may_be_usable) || self.get_hedge_time(preferred_guards, query).is_some() {
            guards.truncate(preferred_count);
        }
    }

    /// Returns when the connections in progress to `guards` are late, or `None` if another should start now.
    ///
    /// Unanswered handshakes indicate overload, to which another would add, so each multiplies the timeout. The first
    /// few are exempt, unless a guard has just refused the client.
    fn get_hedge_time(&self, guards: &[RelayIndex], query: &LinkQuery) -> Option<Instant> {
        let is_overloaded =
            self.refusals.get_record(query.set, self.now).is_some() || self.links.delay.is_congested(self.now);
        let parallel_count = if is_overloaded { 1 } else { query.parallel_count };
        let links =
            || guards.iter().filter_map(|&guard| self.links.find_link(guard)).filter(|link| link.opened_at.is_none());
        let get_step_time = |link: &GuardLink| {
            link.handshake_started_at.unwrap_or(link.started_at) + link.get_scheduling_allowance(self.now)
        };
        let awaited_links = || links().filter(|link| link.is_awaited());
        let latest_step_time = awaited_links().map(get_step_time).max()?;
        let is_handshaking = |link: &GuardLink| link.handshake_started_at.is_some();
        if links().count() < parallel_count && !links().any(is_handshaking) {
            return None;
        }
        let follows_refusal = links().any(|link| link.follows_refusal);
        let counts_hellos = follows_refusal || query.priority == Priority::Background;
        let outstanding_count =
            links().filter(|link| is_handshaking(link) || (counts_hellos && link.has_outstanding_hello())).count();
        let (exempt_count, min_factor) = match query.priority {
            _ if links().all(GuardLink::has_outstanding_hello) => (MAX_HELLO_COUNT - 1, 1),
            Priority::Background if outstanding_count > 0 => (parallel_count, BACKGROUND_BACKOFF_FACTOR),
            _ => (parallel_count, 1),
        };
        let exponent = outstanding_count.saturating_sub(if follows_refusal { 0 } else { exempt_count });
        let factor = OVERLOAD_BACKOFF_FACTOR.saturating_pow(exponent as u32).clamp(min_factor, MAX_BACKOFF_FACTOR);
        // Three guards rarely fail together, so each further silent one makes a long queue more likely.
        let silent_count = self.links.iter().filter(|link| !link.is_responsive(self.now)).count() as u32;
        let factor = factor.max(
            OVERLOAD_BACKOFF_FACTOR
                .saturating_pow(silent_count.saturating_sub(PRIMARY_GUARD_COUNT as u32))
                .min(MAX_SILENCE_FACTOR),
        );
        let step_timeout = self.links.get_step_timeout(self.now);
        let mut hedge_time =
            latest_step_time + (step_timeout * factor).min(Timers::MAX_HEDGE_BACKOFF.max(step_timeout));
        // The backoff already limits a routine poll to three hellos.
        if query.priority != Priority::Background && awaited_links().count() >= PRIMARY_GUARD_COUNT {
            hedge_time = hedge_time.max(
                links().map(|link| link.started_at).min()? + self.links.network.get_primary_guard_period(self.now),
            );
        }
        (self.now < hedge_time).then_some(hedge_time)
    }

    /// Returns the guards that precede that of `plan` in its sample, and those that follow it.
    pub fn split_sample(&mut self, plan: &LinkPlan) -> (Vec<RelayIndex>, Vec<RelayIndex>) {
        let mut guards = self.samples.get_guards(&self.directory, plan.set).into_iter();
        let preferred = guards.by_ref().take_while(|&guard| guard != plan.guard).collect();
        // A link to the opposite half must not be cancelled, because it may belong to a concurrent send.
        (preferred, guards.filter(|&guard| plan.set.contains(&self.directory, guard)).collect())
    }

    /// Returns whether a guard that is preferred to that of `plan` is still connecting.
    pub fn has_preferred_link(&mut self, plan: &LinkPlan) -> bool {
        self.split_sample(plan).0.into_iter().filter_map(|guard| self.links.find_link(guard)).any(GuardLink::is_awaited)
    }

    pub fn handle_open(&mut self, plan: &LinkPlan) {
        let (preferred, mut less_preferred) = self.split_sample(plan);
        if preferred.is_empty() && plan.set.get_dial_count() > 1 && !less_preferred.is_empty() {
            // The spare that was dialed with it takes the hedge of a send, until that has a response.
            let spare = less_preferred.remove(0);
            self.links.iter_mut().filter(|link| link.guard == spare).for_each(|link| link.is_spare = true);
        }
        self.links.close_if_unlisted(plan.id, self.now);
        self.links.handle_open(plan.id, &less_preferred, self.now);
        self.links.close_overtaken_links(plan.id, |link| link.opened_at.is_none());
        self.refusals.clear_record(plan.set);
        if preferred.len() < SAMPLE_LENGTH {
            self.samples.reset_guard_growth(plan.set);
        }
        self.has_changed = true;
    }

    /// Closes the hellos that background work has sent beside a working session. Call it once no exchange can use them.
    pub fn cancel_background_hedges(&mut self) {
        if self.links.iter().any(|link| link.is_background && link.has_outstanding_hello()) {
            let links = self.links.iter().filter(|link| link.is_responsive(self.now));
            for id in Vec::from_iter(links.map(|link| link.id)) {
                self.has_changed |= self.links.close_overtaken_links(id, |link| link.opened_at.is_none());
            }
        }
    }

    /// Removes the link without blaming its guard, and backs off unless another guard has admitted the client.
    pub fn handle_refused_connection(&mut self, plan: &LinkPlan, congestion: Congestion) {
        self.links.close_matching(|link| link.id == plan.id);
        self.links.clear_failure(plan.guard);
        self.links.record_delay(plan.guard, plan.set, Timers::REFUSAL_DELAY, self.now);
        // The overload explains the guard's late datagrams, unless the network is known to block them.
        if !self.links.network.may_block_datagrams {
            self.links.clear_session_failures(plan.guard);
        }
        let guards = self.samples.get_guards(&self.directory, plan.set);
        if !guards.iter().filter_map(|&guard| self.links.find_link(guard)).any(|link| link.is_admitted(self.now)) {
            self.refusals.record_refusal(plan.set, plan.guard, congestion, &mut self.rng, self.now);
        }
    }

    /// Backs off, and ranks the guard after the others. The refusals of cells that were sent together count once.
    pub fn handle_refused_cell(
        &mut self,
        set: GuardSet,
        link_id: LinkId,
        position: CellPosition,
        congestion: Congestion,
    ) {
        if let Some(link) = self.links.get_link_mut(link_id).filter(|link| link.refused_at < Some(position.sent_at)) {
            link.refused_at = Some(self.now);
            let guard = link.guard;
            self.refusals.record_refusal(set, guard, congestion, &mut self.rng, self.now);
            self.links.record_delay(guard, set, Timers::REFUSAL_DELAY, self.now);
        }
    }

    /// Ends the backoff after a response to the cell at `position`, and closes the other idle links that have refused or
    /// were never used.
    pub fn handle_admission(&mut self, set: GuardSet, link_id: LinkId, position: CellPosition) {
        self.refusals.record_admission(set, position.sent_at);
        let status = self.links.get_link(link_id).and_then(|link| link.status);
        self.may_seal_early |= status.is_some_and(|status| !self.is_clock_disputed(&status));
        let now = self.now;
        self.links.clear_overtaken_session_failures(link_id);
        self.has_changed |=
            self.links.close_overtaken_links(link_id, |link| link.opened_at.is_some() && !link.is_responsive(now));
        let is_spare = |link: &GuardLink| link.is_spare && !link.is_selected;
        self.has_changed |= self.links.close_matching(|link| {
            link.set == set
                && (link.refused_at.is_some() || is_spare(link))
                && link.id != link_id
                && link.window.is_empty()
        });
    }
}
