//! A client's links, at most one per guard, and what earlier links have shown about each guard.
//!
//! Only a guard's own link can mark it as failed here. What a middle or storage relay can cause is recorded per
//! circuit, so that neither can recognize the client by its effect on another address.

use std::collections::BTreeMap;
use std::time::Duration;

use gullwing_protocol::directory::{Direction, RelayIndex};
use gullwing_protocol::time::Epoch;
use gullwing_transport::cell::SESSION_IDLE_TIMEOUT;
use gullwing_transport::datagram::{Ticket, TicketSlot};
use itertools::Itertools as _;
use rand::rngs::StdRng;
use tokio::time::Instant;

use crate::budget::{Priority, RetryBudget};
use crate::delay::DelayEstimate;
use crate::device_network::DeviceNetwork;
use crate::guard_link::{GuardLink, LinkId, LinkPlan, Transport};
use crate::guard_set::GuardSet;
use crate::sample::SAMPLE_LENGTH;
use crate::timers::Timers;
use crate::window::{get_congested_length, get_max_queueing_delay};

/// The most links to one guard that use only TCP before datagrams are tried again.
const MAX_SKIP_COUNT: u8 = 31;
/// The most guards of one sample that are sent a hello while none responds.
pub(crate) const MAX_HELLO_COUNT: usize = 3;
/// The multiple of a handshake's timeouts if it is more likely queued at an overloaded guard than lost.
pub(crate) const OVERLOAD_BACKOFF_FACTOR: u32 = 4;
/// The links that are kept beyond their timeouts: those of a send and a poll, and one to confirm their delay.
const MAX_AWAITED_LINK_COUNT: usize = 3;
/// A handshake waits in two queues. The rest is a margin.
const HANDSHAKE_DELAY_FACTOR: u32 = 4;

#[derive(Default)]
struct GuardHistory {
    dialed_at: Option<Instant>,
    /// When its last link failed, unless the guard has responded to a dial since.
    failed_at: Option<Instant>,
    /// When it last closed the link of a follower early.
    evicted_at: Option<Instant>,
    /// The number of links that skip datagrams after the last failure of a session. It doubles with each failure.
    skip_count: u8,
    remaining_skip_count: u8,
    /// A ticket lets a guard recognize the client, so it is used only where its session could have stayed open. It is
    /// never stored: a restored copy of the store would use it twice.
    ticket: Option<(GuardSet, Epoch, TicketSlot)>,
}

impl GuardHistory {
    fn record_session_failure(&mut self) {
        self.skip_count = MAX_SKIP_COUNT.min(self.skip_count * 2 + 1);
        self.remaining_skip_count = self.skip_count;
    }
}

pub(crate) struct LinkTable {
    links: Vec<GuardLink>,
    histories: BTreeMap<RelayIndex, GuardHistory>,
    pub next_id: LinkId,
    pub network: DeviceNetwork,
    pub budget: RetryBudget,
    pub delay: DelayEstimate,
    /// When a guard last sent a status without a long delay.
    pub timely_status_at: Option<Instant>,
    uses_datagrams: bool,
    /// Whether the device's last task waited for the CPU for at least [`Timers::LONG_QUEUEING_DELAY`].
    pub is_device_overloaded: bool,
    pub push_requirement_count: usize,
}

impl LinkTable {
    pub fn new(network: DeviceNetwork, uses_datagrams: bool) -> Self {
        Self {
            links: Vec::new(),
            histories: BTreeMap::new(),
            next_id: LinkId(0),
            network,
            budget: RetryBudget::default(),
            delay: DelayEstimate::default(),
            timely_status_at: None,
            uses_datagrams,
            is_device_overloaded: false,
            push_requirement_count: 0,
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &GuardLink> {
        self.links.iter()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut GuardLink> {
        self.links.iter_mut()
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

    pub fn is_resuming(&self, id: LinkId) -> bool {
        self.get_link(id).is_some_and(|link| link.is_resuming)
    }

    /// Returns the link to the first responsive one of `guards` that has not refused the client, or else refused
    /// earliest.
    pub fn find_responsive_link(&self, guards: &[RelayIndex], now: Instant) -> Option<&GuardLink> {
        let links = guards.iter().filter_map(|&guard| self.find_link(guard));
        links.filter(|link| link.is_responsive(now)).min_by_key(|link| link.refused_at)
    }

    /// Records that `guard` has reported `delay`.
    pub fn record_delay(&mut self, guard: RelayIndex, set: GuardSet, delay: Duration, now: Instant) {
        self.delay.record_report(guard, set.class.direction, delay, now);
        self.update_delays(now);
    }

    /// Returns whether the device's own traffic cannot have delayed a round trip that began at `start_time`.
    pub fn is_idle_since(&self, start_time: Instant) -> bool {
        self.iter().all(|link| link.is_lightly_loaded() && link.last_progress_at <= start_time.max(link.started_at))
    }

    /// Applies the current estimate to the timeouts of each link.
    pub fn update_delays(&mut self, now: Instant) {
        for link in &mut self.links {
            link.queueing_delay = self.delay.get_link_delay(link, now);
        }
    }

    /// Returns the time after which a dial or a handshake is late.
    pub fn get_step_timeout(&self, now: Instant) -> Duration {
        self.network.get_step_timeout() + self.delay.get_confirmed_delay(now) * HANDSHAKE_DELAY_FACTOR
    }

    /// Returns when to ask again, if the queue behind link `id` is too long for `priority`. Probes the guard meanwhile.
    pub fn check_queueing_delay(&mut self, id: LinkId, priority: Priority, now: Instant) -> Option<Instant> {
        let link = self.links.iter_mut().find(|link| link.id == id)?;
        let max_delay = get_max_queueing_delay(priority);
        let is_reported = self.delay.is_congested(now) && link.latest_delay >= max_delay;
        let (round_trip_time, measured_at) = link.last_round_trip;
        if is_reported && now >= measured_at + Timers::CONGESTION_PROBE_INTERVAL {
            link.send_probe(now);
        }
        // A report alone must not stop the device, so the guard's own responses have to be that late.
        let is_closed = is_reported && round_trip_time >= 2 * max_delay;
        if !is_closed || now >= *self.delay.closed_at.get_or_insert(now) + Timers::MAX_CLOSED_WINDOW_DURATION {
            self.delay.closed_at = None;
            return None;
        }
        let probe_time = measured_at + Timers::CONGESTION_PROBE_INTERVAL;
        Some(if now < probe_time { probe_time } else { now + Timers::CONGESTION_PROBE_INTERVAL })
    }

    /// Returns whether an exchange with `priority` and `own_length` bytes in flight may send more on link `id`. During
    /// congestion all links share one short window.
    pub fn has_capacity(&self, id: LinkId, priority: Priority, own_length: usize, now: Instant) -> bool {
        let get_total_length = || self.links.iter().map(|link| link.window.get_reserved_length()).sum::<usize>();
        let Some(link) = self.get_link(id) else { return false };
        let is_congested = link.latest_delay >= Timers::LONG_QUEUEING_DELAY && self.delay.is_congested(now);
        link.window.has_capacity(own_length) && (!is_congested || get_total_length() < get_congested_length(priority))
    }

    /// Returns the time allowed to open link `id`.
    pub fn get_connection_timeout(&self, id: LinkId, now: Instant) -> Duration {
        let extension = self.get_link(id).map(|link| link.get_timeout_extension(now));
        self.network.get_connection_timeout() + extension.unwrap_or_default()
    }

    /// Returns whether link `id`, which has timed out, is kept. While nothing arrives from any guard, its response may
    /// be queued, and only that response can show the delay. A new connection would wait in the same queue.
    pub fn is_awaited_longer(&self, id: LinkId, now: Instant) -> bool {
        let get_wait_start =
            |link: &GuardLink| link.opened_at.map_or(Some(link.started_at), |_| link.get_probe_deadline());
        let Some(wait_start) = self.get_link(id).and_then(get_wait_start) else { return false };
        let older_count = self
            .iter()
            .filter(|link| get_wait_start(link).is_some_and(|time| (time, link.id.0) < (wait_start, id.0)))
            .count();
        older_count < MAX_AWAITED_LINK_COUNT
            && self.timely_status_at < Some(wait_start)
            && now < wait_start + Timers::MAX_CONNECTION_TIMEOUT
    }

    /// Returns the time allowed to find a guard of `set`. A busy device postpones each hedge, and must still reach the
    /// end of the sample.
    pub fn get_query_timeout(&self, set: GuardSet, now: Instant) -> Duration {
        let extension = self.iter().filter(|link| link.set == set).map(|link| link.get_timeout_extension(now)).max();
        self.network.get_connection_timeout() + extension.unwrap_or_default() * SAMPLE_LENGTH as u32
    }

    /// Records a connection from `started_at` to `now`. If it shows that the connection timeout was too short, earlier
    /// timeouts are cleared: they would otherwise move a send to the opposite half.
    pub fn record_connection(&mut self, started_at: Instant, now: Instant) {
        let old_timeout = self.network.get_connection_timeout();
        self.network.record_connection(started_at, now);
        if (now - started_at).min(self.network.get_connection_timeout()) > old_timeout {
            self.histories.values_mut().for_each(|history| history.failed_at = None);
        }
    }

    pub fn get_dial_time(&self, guard: RelayIndex) -> Option<Instant> {
        self.histories.get(&guard)?.dialed_at
    }

    pub fn get_failure_time(&self, guard: RelayIndex) -> Option<Instant> {
        self.histories.get(&guard)?.failed_at
    }

    /// Records that `guard` has admitted or refused a connection.
    pub fn clear_failure(&mut self, guard: RelayIndex) {
        self.histories.entry(guard).and_modify(|history| history.failed_at = None);
    }

    pub fn has_recent_failure(&self, guard: RelayIndex, now: Instant) -> bool {
        self.get_failure_time(guard).is_some_and(|time| now < time + Timers::FAILURE_MEMORY)
    }

    /// Returns when `guard` last evicted the client, if that was within [`Timers::FAILURE_MEMORY`].
    pub fn get_eviction_time(&self, guard: RelayIndex, now: Instant) -> Option<Instant> {
        self.histories.get(&guard)?.evicted_at.filter(|&time| now < time + Timers::FAILURE_MEMORY)
    }

    /// Discards the statuses of the links of `set` that have been silent for [`Timers::SEND_LIVENESS`].
    pub fn discard_idle_statuses(&mut self, set: GuardSet, now: Instant) {
        for link in self.links.iter_mut().filter(|link| link.set == set) {
            link.status.take_if(|_| now >= link.last_received_at + Timers::SEND_LIVENESS);
        }
    }

    /// Closes the links that satisfy `should_close`, and returns whether there were any.
    pub fn close_matching(&mut self, should_close: impl Fn(&GuardLink) -> bool) -> bool {
        let closed_count = self.links.extract_if(.., |link| should_close(link)).count();
        self.links.shrink_to_fit();
        closed_count > 0
    }

    /// Closes the late sessions and hellos of background work, once the session `id` has taken that over. They would be
    /// repeated and fall back to TCP, and a guard that then responded would need new keys at every hop. Returns whether
    /// there were any.
    pub fn close_overtaken_links(&mut self, id: LinkId, is_late: impl Fn(&GuardLink) -> bool) -> bool {
        let Some(&GuardLink { set, loss: Some(_), .. }) = self.get_link(id) else { return false };
        let is_overtaken = |link: &GuardLink| {
            let is_background_session = link.is_background && link.transport == Transport::Datagrams;
            link.set == set && link.id != id && is_background_session && !link.is_downloading && is_late(link)
        };
        for link in self.links.iter().filter(|link| is_overtaken(link)) {
            // Session `id` shows that datagrams arrive.
            self.histories.entry(link.guard).and_modify(|history| history.skip_count = 0);
        }
        self.close_matching(is_overtaken)
    }

    /// Closes the idle TCP links of `set` after which datagrams are due to be tried again, and returns whether there
    /// were any. One late handshake would otherwise keep a device that polls often on TCP until the guards change.
    pub fn close_expired_fallbacks(&mut self, set: GuardSet, now: Instant) -> bool {
        if !self.uses_datagrams || self.network.has_proxy || self.push_requirement_count > 0 {
            return false;
        }
        let is_expired = |link: &&GuardLink| {
            let get_lifetime = || {
                let skip_count = self.histories.get(&link.guard).map_or(0, |history| history.skip_count);
                Timers::FALLBACK_LIFETIME * skip_count.max(1).into()
            };
            (link.set, link.transport) == (set, Transport::Tcp)
                && link.opened_at.is_some_and(|time| now >= time + get_lifetime())
                && now >= link.last_received_at + SESSION_IDLE_TIMEOUT
                && link.window.is_empty()
                && link.get_probe_deadline().is_none()
                && !link.is_downloading
        };
        let Some(&GuardLink { id, guard, .. }) = self.links.iter().find(is_expired) else { return false };
        self.histories.entry(guard).and_modify(|history| history.remaining_skip_count = 0);
        self.close_matching(|link| link.id == id)
    }

    /// Only the first links of `set` try datagrams. A hello makes a guard compute a handshake, whereas a dial can still
    /// be cancelled.
    pub fn select_transport(&mut self, guard: RelayIndex, set: GuardSet, now: Instant) -> Transport {
        let (mut unresponsive_count, mut requires_tcp) = (0, self.needs_pushes(set) || !self.uses_datagrams);
        for link in self.links.iter().filter(|link| link.set == set && !link.is_responsive(now)) {
            if link.opened_at.is_some() && link.transport == Transport::Datagrams && !link.is_resuming {
                self.histories.entry(link.guard).or_default().record_session_failure();
                // Some firewalls pass only the first packets of each flow.
                requires_tcp |= Some(link.last_received_at) <= link.opened_at;
            }
            unresponsive_count += 1;
            // A session would overtake the TCP connection to a preferred guard.
            requires_tcp |= link.transport == Transport::Tcp;
        }
        match self.histories.get_mut(&guard).filter(|history| history.skip_count > 0) {
            _ if requires_tcp || unresponsive_count >= MAX_HELLO_COUNT => Transport::Tcp,
            Some(history) if history.remaining_skip_count > 0 => {
                history.remaining_skip_count -= 1;
                Transport::Tcp
            }
            None if !self.network.may_block_datagrams => Transport::Datagrams,
            _ => Transport::Both,
        }
    }

    /// Returns whether the next background dial to a guard of `set` is a hello alone, and counts that dial.
    pub fn try_skip_tcp(&mut self, set: GuardSet, now: Instant) -> bool {
        let DeviceNetwork { has_proxy, may_block_datagrams, .. } = self.network;
        self.uses_datagrams
            && !has_proxy
            && !may_block_datagrams
            && !self.needs_pushes(set)
            && self.budget.try_skip_tcp(now)
    }

    /// Records that `guard` has responded only over TCP.
    pub fn record_session_failure(&mut self, guard: RelayIndex) {
        self.histories.entry(guard).or_default().record_session_failure();
    }

    pub fn clear_session_failures(&mut self, guard: RelayIndex) {
        self.histories.entry(guard).and_modify(|history| history.skip_count = 0);
    }

    /// Forgets the failures of the other open sessions of its set, if link `id` is a session that has got a response.
    /// Datagrams then pass the device's network, so those guards were only late.
    pub fn clear_overtaken_session_failures(&mut self, id: LinkId) {
        let Some(&GuardLink { set, loss: Some(_), .. }) = self.get_link(id) else { return };
        for link in self.links.iter().filter(|link| link.set == set && link.loss.is_some()) {
            self.histories.entry(link.guard).and_modify(|history| history.skip_count = 0);
        }
    }

    /// Removes the ticket for the link of `plan` and those of other epochs. Returns it if the link may use it.
    pub fn take_ticket(&mut self, plan: &LinkPlan, now: Instant) -> Option<Ticket> {
        for history in self.histories.values_mut() {
            history.ticket.take_if(|(_, epoch, _)| *epoch != plan.ticket_epoch);
        }
        let (.., slot) = self.histories.get_mut(&plan.guard)?.ticket.take_if(|(set, ..)| *set == plan.set)?;
        // After one guard has failed, only a handshake shows whether datagrams arrive at all. A send has that of a
        // spare beside the resumption.
        let is_resumable = match self.list_silent_links(plan.set, now).at_most_one() {
            Ok(None) => true,
            Ok(Some(link)) => plan.set.get_dial_count() > 1 && link.loss.is_some(),
            Err(_) => false,
        };
        slot.take_ticket().filter(|_| is_resumable && !plan.follows_refusal && plan.transport == Transport::Datagrams)
    }

    /// Returns the links of `set` on which no status has recently arrived in a datagram.
    pub fn list_silent_links(&self, set: GuardSet, now: Instant) -> impl Iterator<Item = &GuardLink> {
        let has_recent_datagram = move |link: &GuardLink| {
            link.transport == Transport::Datagrams
                && link.status.is_some_and(|status| now < status.received_at.instant + Timers::SEND_LIVENESS)
        };
        self.iter().filter(move |link| link.set == set && !has_recent_datagram(link))
    }

    /// Keeps the ticket that the session of `plan` has or will get.
    pub fn keep_ticket(&mut self, plan: &LinkPlan, slot: TicketSlot) {
        self.histories.entry(plan.guard).or_default().ticket = Some((plan.set, plan.ticket_epoch, slot));
    }

    /// Adds `link`, which has [`Self::next_id`].
    pub fn insert_link(&mut self, link: GuardLink) {
        self.next_id.0 += 1;
        self.histories.entry(link.guard).or_default().dialed_at = Some(link.started_at);
        self.links.reserve_exact(1);
        self.links.push(link);
    }

    /// Records that the task of link `id` has started and resolved its guard's address, and returns the timeout of its
    /// hello. No timeout includes `lookup_duration`.
    pub fn handle_task_start(&mut self, id: LinkId, lookup_duration: Duration, now: Instant) -> Duration {
        let allowance = self.get_link_mut(id).map(|link| {
            (link.started_at, link.scheduled_at) = (link.started_at + lookup_duration, Some(now));
            link.record_scheduling_delay(now - link.started_at);
            link.get_scheduling_allowance(now)
        });
        self.get_step_timeout(now) + allowance.unwrap_or_default()
    }

    /// Extends the timers of every link, because their responses may be waiting for the device's CPU too.
    pub fn record_scheduling_delay(&mut self, delay: Duration) {
        self.is_device_overloaded = delay >= Timers::LONG_QUEUEING_DELAY;
        self.links.iter_mut().for_each(|link| link.record_scheduling_delay(delay));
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
        self.clear_failure(guard);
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
            self.histories.entry(guard).or_default().failed_at = Some(failure_time);
            self.close_matching(|link| link.id == id);
        }
    }

    /// Returns whether a link to a guard of `set` carries pushes, and is therefore replaced as soon as it ends.
    fn needs_pushes(&self, set: GuardSet) -> bool {
        set.class.direction == Direction::Receive && self.push_requirement_count > 0
    }

    /// Removes link `id`. If `is_expected`, a resumed session has ended after one exchange.
    pub fn handle_close(&mut self, id: LinkId, is_expected: bool, rng: &mut StdRng, now: Instant) {
        let Some(link) = self.get_link(id) else { return };
        let (guard, set) = (link.guard, link.set);
        let is_eviction =
            self.needs_pushes(set) && link.opened_at.is_some_and(|time| now < time + Timers::MIN_PUSH_LINK_LIFETIME);
        let has_timed_out = link.opened_at.is_none() && now >= link.started_at + Timers::LINK_TIMEOUT / 2;
        let lifetime = link.opened_at.map_or(Duration::ZERO, |opened_at| now - opened_at);
        if is_expected || link.is_resuming {
            // A guard that has restarted no longer has the ticket. It is judged by the handshake that follows.
        } else if link.loss.is_some() && lifetime < Timers::LINK_TIMEOUT {
            // A NAT or firewall may end every session, so the guard is judged by its next link, over TCP.
            self.record_session_failure(guard);
        } else if lifetime < Timers::MIN_LINK_LIFETIME {
            self.fail_link(id, link.started_at);
        }
        if has_timed_out {
            self.budget.record_timeout();
        }
        if is_eviction {
            self.histories.entry(guard).or_default().evicted_at = Some(now);
            self.budget.record_eviction(rng, now);
        }
        // A spare must not overtake the next link to the first guard.
        self.close_matching(|link| link.id == id || (link.is_spare && link.set == set));
    }
}
