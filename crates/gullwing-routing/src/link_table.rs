//! A client's links, at most one per guard, and the guards whose last link failed.
//!
//! Only a guard's own link can mark it as failed here. What a middle or storage relay can cause is recorded per
//! circuit, so that neither can recognize the client by its effect on another address.

use std::time::Duration;

use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::time::Epoch;
use tokio::time::Instant;

use crate::guard_link::{GuardLink, LinkId, LinkPlan};
use crate::guard_set::GuardSet;
use crate::refusals::Priority;
use crate::timers::Timers;
use crate::transport::{Transport, TransportHistory};

/// The most guards of one sample that are sent a hello while none responds.
pub(crate) const MAX_HELLO_COUNT: usize = 3;
/// The multiple of a handshake's timeouts if it is more likely queued at an overloaded guard than lost.
pub(crate) const OVERLOAD_BACKOFF_FACTOR: u32 = 4;

pub(crate) struct LinkTable {
    links: Vec<GuardLink>,
    failures: Vec<(RelayIndex, Instant)>,
    next_id: u64,
    pub transports: TransportHistory,
}

impl LinkTable {
    pub fn new(transports: TransportHistory) -> Self {
        Self { links: Vec::new(), failures: Vec::new(), next_id: 0, transports }
    }

    pub fn get_link(&self, id: LinkId) -> Option<&GuardLink> {
        self.links.iter().find(|link| link.id == id)
    }

    pub fn get_link_mut(&mut self, id: LinkId) -> Option<&mut GuardLink> {
        self.links.iter_mut().find(|link| link.id == id)
    }

    pub fn find_link(&self, guard: RelayIndex) -> Option<&GuardLink> {
        self.links.iter().find(|link| link.guard == guard)
    }

    pub fn has_link_in_set(&self, set: GuardSet) -> bool {
        self.links.iter().any(|link| link.set == set)
    }

    pub fn has_resuming_link(&self, set: GuardSet, now: Instant) -> bool {
        self.links.iter().any(|link| link.set == set && link.is_resuming && link.is_responsive(now))
    }

    pub fn list_guards(&self) -> impl Iterator<Item = RelayIndex> {
        self.links.iter().map(|link| link.guard)
    }

    /// Returns the link to the first responsive one of `guards` that has not refused the client, or else refused earliest.
    pub fn find_responsive_link(&self, guards: &[RelayIndex], now: Instant) -> Option<&GuardLink> {
        let links = guards.iter().filter_map(|&guard| self.find_link(guard));
        links.filter(|link| link.is_responsive(now)).min_by_key(|link| link.refused_at)
    }

    pub fn get_failure_time(&self, guard: RelayIndex) -> Option<Instant> {
        self.failures.iter().find(|&&(relay, _)| relay == guard).map(|&(_, time)| time)
    }

    pub fn has_recent_failure(&self, guard: RelayIndex, now: Instant) -> bool {
        self.get_failure_time(guard).is_some_and(|time| now < time + Timers::FAILURE_MEMORY)
    }

    /// Closes the links that satisfy `should_close`, and returns whether there were any.
    pub fn close_matching(&mut self, should_close: impl Fn(&GuardLink) -> bool) -> bool {
        let closed_count = self.links.extract_if(.., |link| should_close(link)).count();
        self.links.shrink_to_fit();
        closed_count > 0
    }

    /// Decides how to connect to `guard`.
    pub fn plan_link(
        &mut self,
        guard: RelayIndex,
        set: GuardSet,
        epoch: Epoch,
        priority: Priority,
        follows_refusal: bool,
        now: Instant,
    ) -> LinkPlan {
        self.next_id += 1;
        // If datagrams are blocked, the fallback of an earlier hello succeeds first.
        let has_backoff = follows_refusal
            || priority == Priority::Background
            || self.links.iter().any(|link| link.set == set && link.has_unanswered_hello() && link.started_at < now);
        let transport = self.select_transport(guard, set, now);
        LinkPlan { id: LinkId(self.next_id), guard, set, epoch, transport, follows_refusal, has_backoff }
    }

    /// Only the first links of `set` try datagrams. A hello makes a guard compute a handshake, whereas a dial can still
    /// be cancelled.
    fn select_transport(&mut self, guard: RelayIndex, set: GuardSet, now: Instant) -> Transport {
        let (mut unresponsive_count, mut requires_tcp) = (0, false);
        for link in self.links.iter().filter(|link| link.set == set && !link.is_responsive(now)) {
            if link.opened_at.is_some() && link.transport == Transport::Datagrams && !link.is_resuming {
                self.transports.record_failure(link.guard);
                // Some firewalls pass only the first packets of each flow.
                requires_tcp |= Some(link.last_received_at) <= link.opened_at;
            }
            unresponsive_count += 1;
            // A session would overtake the TCP connection to a preferred guard.
            requires_tcp |= link.transport == Transport::Tcp;
        }
        if requires_tcp || unresponsive_count >= MAX_HELLO_COUNT {
            return Transport::Tcp;
        }
        self.transports.select_transport(guard, set.class.direction)
    }

    pub fn insert_link(&mut self, link: GuardLink) {
        self.links.reserve_exact(1);
        self.links.push(link);
    }

    /// Records that the task of link `id` has started and resolved its guard's address, and returns the timeout of its
    /// hello. No timeout includes `lookup_duration`.
    pub fn handle_task_start(&mut self, id: LinkId, lookup_duration: Duration, now: Instant) -> Duration {
        let allowance = self.get_link_mut(id).map(|link| {
            (link.started_at, link.scheduled_at) = (link.started_at + lookup_duration, Some(now));
            link.get_scheduling_allowance(now)
        });
        self.transports.get_step_timeout() + allowance.unwrap_or_default()
    }

    /// Starts the handshake of link `id`, whose dial has succeeded, and cancels the dials to the guards in
    /// `less_preferred`. If `is_fallback`, the guard has owed a response since the hello.
    pub fn handle_dial(&mut self, id: LinkId, is_fallback: bool, less_preferred: &[RelayIndex], now: Instant) {
        if let Some(link) = self.get_link_mut(id) {
            link.handshake_started_at = Some(if is_fallback { link.started_at } else { now });
        }
        // The kernel of a stopped guard accepts dials, so that does not make a hello unnecessary.
        self.close_matching(|link| {
            link.handshake_started_at.is_none()
                && link.transport != Transport::Datagrams
                && less_preferred.contains(&link.guard)
        });
    }

    /// Marks link `id` as open, and closes the unused links to the guards in `less_preferred`.
    pub fn handle_open(&mut self, id: LinkId, less_preferred: &[RelayIndex], now: Instant) {
        let Some(link) = self.get_link_mut(id) else { return };
        let guard = link.guard;
        link.opened_at = Some(now);
        self.failures.retain(|&(relay, _)| relay != guard);
        self.close_matching(|link| !link.is_selected && less_preferred.contains(&link.guard));
    }

    /// Fails link `id` if its guard reports itself, as it does once the validators have unlisted it, and if the link to
    /// a spare is connecting or open. A guard's report about another is ignored, or it could take over the client.
    pub fn close_if_unlisted(&mut self, id: LinkId, now: Instant) {
        let Some(link) = self.get_link(id).filter(|link| link.silent_relays.contains(&link.guard)) else { return };
        let is_spare = |other: &GuardLink| {
            other.id != id && other.set == link.set && (other.is_awaited() || other.is_responsive(now))
        };
        if self.links.iter().any(is_spare) {
            self.fail_link(id, now);
        }
    }

    /// Closes link `id`, and ranks its guard after the others.
    pub fn fail_link(&mut self, id: LinkId, failure_time: Instant) {
        if let Some(&GuardLink { guard, .. }) = self.get_link(id) {
            self.failures.retain(|&(relay, _)| relay != guard);
            self.failures.push((guard, failure_time));
            self.close_matching(|link| link.id == id);
        }
    }

    /// Removes link `id`. If `is_expected`, a resumed session has ended after one exchange.
    pub fn handle_close(&mut self, id: LinkId, is_expected: bool, now: Instant) {
        let Some(link) = self.get_link(id) else { return };
        let lifetime = link.opened_at.map_or(Duration::ZERO, |opened_at| now - opened_at);
        if is_expected || link.is_resuming {
            // A guard that has restarted no longer has the ticket. It is judged by the handshake that follows.
        } else if link.loss.is_some() && lifetime < Timers::LINK_TIMEOUT {
            // A NAT or firewall may end every session, so the guard is judged by its next link, over TCP.
            self.transports.record_failure(link.guard);
        } else if lifetime < Timers::MIN_LINK_LIFETIME {
            self.fail_link(id, link.started_at);
        }
        self.close_matching(|link| link.id == id);
    }
}
