//! The failure detector's state for one relay or issuer.
//!
//! Its times advance with the event loop's ticks, by at most [`super::TICK_INTERVAL`] each, so a relay that was itself
//! paused does not blame its peers. A silence also grows more slowly while packets are queued, so that every timeout
//! follows the delay.

use std::time::Duration;

use gullwing_runtime::backoff::Backoff;
use rand::{Rng, RngExt as _};
use tokio::time::Instant;

use super::LinkId;

/// The silence after which datagrams count as blocked, and a link is tried.
const DATAGRAM_TIMEOUT: Duration = Duration::from_millis(1100);
/// The same while those of other peers are known to be blocked.
const MIN_BLOCKED_SILENCE: Duration = Duration::from_millis(200);
/// The silence after which requests are refused, so that clients use another path at once.
const UNREACHABLE_TIMEOUT: Duration = Duration::from_millis(1500);
/// The least time between the probes of a peer while packets are lost. Without a queueing delay, each tick sends one.
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(90);
/// The least time between the probes of a peer that is reported as silent.
const SILENT_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// In a long silence that time grows to this much for each relay of the network, up to [`MAX_SILENT_PROBE_INTERVAL`].
/// Thousands of peers would otherwise keep a congested relay's link full with their probes and handshakes.
const SILENT_PROBE_INTERVAL_PER_RELAY: Duration = Duration::from_millis(4);
const MAX_SILENT_PROBE_INTERVAL: Duration = Duration::from_secs(10);
/// It grows to at most the duration of the silence divided by this.
const SILENCE_DIVISOR: u32 = 3;
/// For a relay that the directory lists as inactive, this multiple of that growth postpones each retry.
const INACTIVE_BACKOFF_FACTOR: u32 = 6;
/// A redial is also postponed by this multiple of the silence before it. It costs a congested relay about ten packets.
const REDIAL_SILENCE_FACTOR: u32 = 2;
/// If a probe or the directory would show the peer's return too, that is at most this multiple of the probes' backoff.
const MAX_REDIAL_BACKOFF_FACTOR: u32 = 60;
/// The time after which a link to a silent peer, or the attempt to open one, is replaced.
const REDIAL_BACKOFF: Backoff = Backoff::new(Duration::from_secs(5), Duration::from_secs(8));
/// A link's handshake takes this many round trips, and a session's takes one.
const LINK_ROUND_TRIP_COUNT: u32 = 2;
/// The delay after repeatedly refused connections. It also delays the first request to a restarted peer.
const REFUSAL_BACKOFF: Backoff = Backoff::new(Duration::from_millis(250), Duration::from_millis(750));
/// For how long after the last request a failure is remembered. It exceeds the time in which the directory marks a
/// silent relay inactive.
const DEMAND_DURATION: Duration = Duration::from_secs(120);
/// A peer that returns is still reported as silent for a random time of up to half its outage, and at most this. Each
/// guard draws its own, so the peer's load returns gradually.
const MAX_PROBATION: Duration = Duration::from_secs(10);

/// The queueing delay of a round trip that doubles every timeout.
const DOUBLING_DELAY: Duration = Duration::from_millis(100);
/// The most by which a delay multiplies them. It bounds for how long late responses can hide a failure.
const MAX_TIMEOUT_FACTOR: f32 = 30.0;

/// The timeouts that depend on the round-trip time.
#[derive(Debug, Clone, Copy)]
pub(super) struct Timeouts {
    /// The silence from which a peer is probed.
    pub(super) probe: Duration,
    /// The silence from which it is reported to clients.
    pub(super) report: Duration,
    /// Added for each round trip of a handshake, while those with other peers are slow too.
    extension: Duration,
    /// The size of the network, with which the retries of a long silence back off.
    relay_count: u32,
    /// Multiplies all timeouts.
    factor: f32,
    cause: SilenceCause,
    /// Whether a probe is repeated before the report. Without loss, that would only add to a late peer's queue.
    has_loss: bool,
}

/// The likely reason for a peer's silence.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum SilenceCause {
    Unknown,
    /// Its session has worked, and those of other peers still do. It is overloaded or down, and a link would not help.
    Peer,
    /// Links respond in time and no session does, so it needs a link at once.
    BlockedDatagrams,
    /// The directory lists it as inactive, and will list its return too.
    Departure,
}

impl Timeouts {
    /// A middle responds after two round trips. A recipient's request can also wait for batches and a shared commit.
    pub(super) fn new(round_trip_time: Duration, forwards_sends: bool, extension: Duration) -> Self {
        let probe = (3 * round_trip_time).max(Duration::from_millis(if forwards_sends { 200 } else { 700 }));
        let report = probe + round_trip_time + Duration::from_millis(250);
        Self {
            probe: probe.min(DATAGRAM_TIMEOUT),
            report: report.min(UNREACHABLE_TIMEOUT),
            extension,
            relay_count: 0,
            factor: 1.0,
            cause: SilenceCause::Unknown,
            has_loss: true,
        }
    }

    pub(super) fn with_loss(self, has_loss: bool) -> Self {
        Self { has_loss, ..self }
    }

    pub(super) fn with_queueing_delay(self, delay: Duration) -> Self {
        Self { factor: MAX_TIMEOUT_FACTOR.min(1.0 + delay.div_duration_f32(DOUBLING_DELAY)), ..self }
    }

    pub(super) fn with_relay_count(self, relay_count: u32) -> Self {
        Self { relay_count, ..self }
    }

    pub(super) fn with_cause(self, cause: SilenceCause) -> Self {
        Self { cause, ..self }
    }

    /// Returns the most that a long silence adds to [`SILENT_PROBE_INTERVAL`]. It is zero in a small network.
    fn get_max_backoff(&self) -> Duration {
        let max_interval = MAX_SILENT_PROBE_INTERVAL.min(SILENT_PROBE_INTERVAL_PER_RELAY * self.relay_count);
        max_interval.saturating_sub(SILENT_PROBE_INTERVAL)
    }

    /// Returns by how much the cause postpones the first dial, and every repeated probe.
    fn get_postponements(&self) -> [Duration; 2] {
        match self.cause {
            SilenceCause::Unknown | SilenceCause::BlockedDatagrams => [Duration::ZERO; 2],
            SilenceCause::Peer => [self.get_max_backoff(), Duration::ZERO],
            SilenceCause::Departure => [self.get_max_backoff() * INACTIVE_BACKOFF_FACTOR; 2],
        }
    }

    /// Returns the silence after which to replace the link, if a small network would do that after `due_time`.
    fn get_redial_time(&self, due_time: Duration) -> Duration {
        let max_factor = match self.cause {
            SilenceCause::BlockedDatagrams => 0,
            SilenceCause::Unknown => INACTIVE_BACKOFF_FACTOR,
            SilenceCause::Peer | SilenceCause::Departure => MAX_REDIAL_BACKOFF_FACTOR,
        };
        due_time + (due_time * REDIAL_SILENCE_FACTOR).min(self.get_max_backoff() * max_factor)
    }
}

/// What a tick requires of the link table.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum PeerAction {
    /// Probe in the peer's sessions, or else on its link.
    Probe,
    /// Probe in its sessions only.
    RepeatProbe,
    /// Probe on a link, which is opened if there is none, in place of datagrams.
    FallBack,
    /// Replace the link.
    Reconnect,
    /// Return to the sessions after an outage, and abandon a link that is still being opened.
    Resume,
    /// Close the link, if there is one, and forget the peer.
    Remove,
}

/// The time since the oldest request after which nothing has arrived.
#[derive(Debug)]
struct Silence {
    started_at: Instant,
    duration: Duration,
    is_reported: bool,
    /// The values of `duration` at which the next probe and link are due, after the first.
    next_probe: Option<Duration>,
    next_link: Option<Duration>,
    redial_backoff: Backoff,
}

fn draw_probation(silence: Duration, rng: &mut impl Rng) -> Duration {
    rng.random_range(Duration::ZERO..MAX_PROBATION.min(silence / 2))
}

/// The reachability of one node.
#[derive(Debug, Default)]
pub(super) struct Peer {
    /// The link for outgoing cells: the one that last received a cell, or the one that is being opened.
    pub(super) link: Option<LinkId>,
    silence: Option<Silence>,
    /// The probation that would follow if the peer responded now.
    next_probation: Duration,
    remaining_probation: Duration,
    remaining_demand: Duration,
    remaining_backoff: Duration,
    failure_count: u32,
    /// Whether a datagram has ended an outage since the last tick.
    has_returned: bool,
    /// Until the next probe of a peer that refuses connections.
    remaining_probe_delay: Duration,
}

impl Peer {
    /// Records a request and returns whether it may be sent.
    pub(super) fn admit_request(&mut self) -> bool {
        self.remaining_demand = DEMAND_DURATION;
        let start_silence = || Silence {
            started_at: Instant::now(),
            duration: Duration::ZERO,
            is_reported: false,
            next_probe: None,
            next_link: None,
            redial_backoff: REDIAL_BACKOFF,
        };
        self.remaining_backoff.is_zero()
            && self.silence.get_or_insert_with(start_silence).duration < UNREACHABLE_TIMEOUT
    }

    /// Counts the current silence as at least `duration`.
    pub(super) fn extend_silence(&mut self, duration: Duration) {
        self.silence.iter_mut().for_each(|silence| silence.duration = silence.duration.max(duration));
    }

    /// Repeats the last [`PeerAction::FallBack`] at the next tick.
    pub(super) fn postpone_fallback(&mut self) {
        self.silence.iter_mut().for_each(|silence| silence.next_link = None);
    }

    pub(super) fn get_silence(&self) -> Option<Duration> {
        self.silence.as_ref().map(|silence| silence.duration)
    }

    /// Returns since when the peer has owed a response.
    pub(super) fn get_silence_start(&self) -> Option<Instant> {
        self.silence.as_ref().map(|silence| silence.started_at)
    }

    /// Returns whether the failure detector is already probing the peer.
    pub(super) fn is_probed(&self) -> bool {
        self.silence.as_ref().is_some_and(|silence| silence.next_probe.is_some())
    }

    /// Returns whether clients should avoid the peer: its probes are unanswered, it has refused a new connection, or it
    /// has only just returned.
    pub(super) fn is_silent(&self) -> bool {
        self.silence.as_ref().is_some_and(|silence| silence.is_reported)
            || self.failure_count > 1
            || !self.remaining_probation.is_zero()
    }

    /// Returns whether the peer is being probed, or its last link has failed.
    pub(super) fn is_suspected(&self) -> bool {
        self.is_probed() || self.failure_count > 1 || !self.remaining_backoff.is_zero()
    }

    /// Returns whether no timeout is running.
    pub(super) fn is_idle(&self) -> bool {
        let timers = [self.remaining_demand, self.remaining_backoff, self.remaining_probation];
        self.silence.is_none() && !self.has_returned && timers.iter().all(Duration::is_zero)
    }

    /// Records a handshake or cell from the peer on `link`, or a datagram.
    pub(super) fn record_activity(&mut self, link: Option<LinkId>) {
        let remaining_probation = self.remaining_probation.max(self.next_probation);
        let has_returned = link.is_none() && (self.has_returned || self.get_silence() >= Some(UNREACHABLE_TIMEOUT));
        *self = Self { link: link.or(self.link), has_returned, remaining_probation, ..Self::default() };
    }

    /// Records that the link was refused or closed. The next attempt fails just as quickly, so it is made on demand.
    pub(super) fn record_disconnection(&mut self) {
        self.link = None;
        // Unanswered probes count as the first failure.
        self.failure_count =
            self.failure_count.max(self.silence.take().is_some_and(|silence| silence.is_reported).into());
        if let Some(retry_count) = self.failure_count.checked_sub(1) {
            self.remaining_backoff = REFUSAL_BACKOFF.with_retry_count(retry_count).get_upper_bound();
        }
        self.failure_count = self.failure_count.saturating_add(1);
    }

    /// Advances the timeouts by `elapsed`.
    pub(super) fn handle_tick(
        &mut self,
        (now, elapsed): (Instant, Duration),
        get_timeouts: impl FnOnce() -> Timeouts,
        rng: &mut impl Rng,
    ) -> Option<PeerAction> {
        for remaining in [
            &mut self.remaining_demand,
            &mut self.remaining_backoff,
            &mut self.remaining_probation,
            &mut self.remaining_probe_delay,
        ] {
            *remaining = remaining.saturating_sub(elapsed);
        }
        if std::mem::take(&mut self.has_returned) {
            return Some(PeerAction::Resume);
        }
        let Some(silence) = &mut self.silence else {
            // Clients avoid such a peer, so no request may reveal its return.
            if self.failure_count > 1 && !self.is_idle() && self.remaining_probe_delay.is_zero() {
                self.remaining_probe_delay = SILENT_PROBE_INTERVAL;
                return Some(PeerAction::RepeatProbe);
            }
            return (self.link.is_none() && self.is_idle()).then_some(PeerAction::Remove);
        };
        let (timeouts, elapsed) = (get_timeouts(), elapsed.min(now - silence.started_at));
        silence.duration += if timeouts.factor > 1.0 { elapsed.div_f32(timeouts.factor) } else { elapsed };
        let duration = silence.duration;
        silence.is_reported |= duration >= timeouts.report;
        let backoff =
            timeouts.get_max_backoff().min((duration / SILENCE_DIVISOR).saturating_sub(SILENT_PROBE_INTERVAL));
        let [dial_delay, retry_delay] = timeouts.get_postponements();
        let fallback_time = match timeouts.cause {
            SilenceCause::BlockedDatagrams => MIN_BLOCKED_SILENCE,
            _ => DATAGRAM_TIMEOUT + timeouts.extension + dial_delay,
        };
        if silence.is_reported && self.remaining_demand.is_zero() {
            return Some(PeerAction::Remove);
        }
        if duration >= silence.next_link.map_or(fallback_time, |time| timeouts.get_redial_time(time)) {
            let delay =
                silence.redial_backoff.next_delay(rng) + LINK_ROUND_TRIP_COUNT * timeouts.extension.max(backoff);
            if silence.next_link.replace(duration + delay).is_none() {
                return Some(PeerAction::FallBack);
            }
            self.next_probation = draw_probation(duration, rng);
            return Some(PeerAction::Reconnect);
        }
        if duration < silence.next_probe.map_or(timeouts.probe, |time| time + retry_delay) {
            return None;
        }
        if silence.next_link.is_some_and(|time| duration >= time) {
            self.next_probation = draw_probation(duration, rng);
        }
        let interval =
            if silence.is_reported || !timeouts.has_loss { SILENT_PROBE_INTERVAL } else { MIN_PROBE_INTERVAL };
        let next_probe = duration + interval + backoff;
        Some(if silence.next_probe.replace(next_probe).is_none() { PeerAction::Probe } else { PeerAction::RepeatProbe })
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::PeerAction::{FallBack, Probe, Reconnect, Remove, RepeatProbe};
    use super::*;

    pub(in crate::links) const TICK: Duration = Duration::from_millis(100);

    pub(in crate::links) fn build_timeouts() -> Timeouts {
        Timeouts::new(Duration::from_millis(50), true, Duration::ZERO)
    }

    fn run_tick(peer: &mut Peer, extension: Duration) -> Option<PeerAction> {
        peer.handle_tick((Instant::now() + TICK, TICK), || Timeouts { extension, ..build_timeouts() }, &mut rand::rng())
    }

    fn run_ticks(peer: &mut Peer, tick_count: u32) -> Vec<PeerAction> {
        (0..tick_count).filter_map(|_| run_tick(peer, Duration::ZERO)).collect()
    }

    #[test]
    fn probes_then_reports_then_tries_a_link_and_then_refuses_requests_until_the_peer_responds() {
        let mut peer = Peer::default();
        assert!(peer.admit_request());
        assert_eq!((run_ticks(&mut peer, 4), peer.is_silent()), (vec![Probe, RepeatProbe, RepeatProbe], false));
        assert_eq!((run_ticks(&mut peer, 10), peer.is_silent()), (vec![RepeatProbe, FallBack], true));
        assert!(peer.admit_request());
        assert!(run_ticks(&mut peer, 50).contains(&Reconnect));
        assert!(!peer.admit_request());
        peer.record_activity(None);
        assert!(peer.admit_request());
        assert_eq!(run_ticks(&mut peer, 1), [PeerAction::Resume]);
    }

    #[test]
    fn probes_once_a_second_while_no_packet_is_lost() {
        let (mut peer, timeouts) = (Peer::default(), build_timeouts().with_relay_count(3000));
        let timeouts = timeouts.with_cause(SilenceCause::Peer).with_loss(false);
        peer.admit_request();
        let ticks = (0..30).map(|_| peer.handle_tick((Instant::now() + TICK, TICK), || timeouts, &mut rand::rng()));
        assert_eq!(Vec::from_iter(ticks.flatten()), [Probe, RepeatProbe, RepeatProbe]);
    }

    #[test]
    fn waits_longer_for_a_link_while_handshakes_are_slow() {
        for (extension_s, expected_ticks) in [(0, 36..=62), (4, 156..=182)] {
            let mut peer = Peer::default();
            peer.admit_request();
            let tick = (1..).find(|_| run_tick(&mut peer, Duration::from_secs(extension_s)) == Some(Reconnect));
            assert!(expected_ticks.contains(&tick.unwrap()), "tick={tick:?}");
        }
    }

    #[test]
    fn a_queueing_delay_postpones_every_action_and_adds_none() {
        for (delay_ms, expected_ticks) in [(0, 11..=11), (300, 44..=45), (60_000, 330..=331)] {
            let mut peer = Peer::default();
            let timeouts = build_timeouts().with_queueing_delay(Duration::from_millis(delay_ms));
            peer.admit_request();
            let ticks = (0..).map(|_| peer.handle_tick((Instant::now() + TICK, TICK), || timeouts, &mut rand::rng()));
            let actions: Vec<_> = ticks.take_while(|action| *action != Some(FallBack)).collect();
            assert!(expected_ticks.contains(&(actions.len() + 1)), "delay_ms={delay_ms}: {actions:?}");
            assert!((4..=5).contains(&actions.iter().flatten().count()), "delay_ms={delay_ms}: {actions:?}");
        }
    }

    #[test]
    fn backs_off_in_a_long_silence_only_in_a_large_network() {
        for (relay_count, expected_probes, expected_redials) in [(250, 55..=60, 7..=24), (3000, 5..=6, 0..=1)] {
            let (mut peer, timeouts) = (Peer::default(), build_timeouts().with_relay_count(relay_count));
            peer.admit_request();
            let ticks =
                (0..900).map(|_| peer.handle_tick((Instant::now() + TICK, TICK), || timeouts, &mut rand::rng()));
            let actions = ticks.collect::<Vec<_>>();
            assert!(actions.contains(&Some(Reconnect)), "no redial with relay_count={relay_count}");
            let actions = &actions[300..];
            let counts =
                [RepeatProbe, Reconnect].map(|kind| actions.iter().flatten().filter(|&action| *action == kind).count());
            assert!(expected_probes.contains(&counts[0]) && expected_redials.contains(&counts[1]), "counts={counts:?}");
        }
    }

    #[test]
    fn a_large_network_postpones_the_dials_that_cannot_help_until_their_cause_changes() {
        use SilenceCause::{Departure, Unknown};
        let list_actions = |peer: &mut Peer, relay_count, cause, tick_count| {
            let timeouts = build_timeouts().with_relay_count(relay_count).with_cause(cause);
            let run_tick = |_| peer.handle_tick((Instant::now() + TICK, TICK), || timeouts, &mut rand::rng());
            (0..tick_count).map(run_tick).collect::<Vec<_>>()
        };
        for (relay_count, cause, expected_tick) in
            [(3000, Unknown, 10), (3000, SilenceCause::Peer, 100), (3000, Departure, 550), (250, Departure, 10)]
        {
            let mut peer = Peer::default();
            peer.admit_request();
            let actions = list_actions(&mut peer, relay_count, cause, 600);
            assert_eq!(actions.iter().position(|action| *action == Some(FallBack)), Some(expected_tick), "{cause:?}");
            assert!(peer.is_silent());
        }
        let mut peer = Peer::default();
        peer.admit_request();
        assert_eq!(list_actions(&mut peer, 3000, Departure, 500).iter().flatten().count(), 1);
        assert_eq!(list_actions(&mut peer, 3000, Unknown, 2), [Some(FallBack), Some(RepeatProbe)]);
    }

    #[test]
    fn the_dials_to_a_silent_relay_of_a_large_network_become_rare_although_requests_continue() {
        for (cause, expected_counts) in
            [(SilenceCause::Peer, 2..=4), (SilenceCause::Departure, 2..=3), (SilenceCause::Unknown, 7..=10)]
        {
            let (mut peer, timeouts) = (Peer::default(), build_timeouts().with_relay_count(3000).with_cause(cause));
            let run_tick = |_| {
                peer.admit_request();
                peer.handle_tick((Instant::now() + TICK, TICK), || timeouts, &mut rand::rng())
            };
            let dial_count =
                (0..6000).filter_map(run_tick).filter(|action| matches!(action, FallBack | Reconnect)).count();
            assert!(expected_counts.contains(&dial_count), "cause={cause:?} dial_count={dial_count} in 10 minutes");
        }
    }

    #[test]
    fn reports_a_returned_peer_for_a_random_time() {
        let count_probation_ticks = |_| {
            let mut peer = Peer::default();
            peer.admit_request();
            run_ticks(&mut peer, 300);
            peer.record_activity(None);
            std::iter::from_fn(|| peer.is_silent().then(|| run_ticks(&mut peer, 1))).count()
        };
        let tick_counts: std::collections::BTreeSet<_> = (0..200).map(count_probation_ticks).collect();
        assert!(tick_counts.len() > 50 && tick_counts.last() <= Some(&100), "{tick_counts:?}");
    }

    #[test]
    fn stops_reconnecting_without_demand() {
        let mut peer = Peer::default();
        peer.admit_request();
        assert!(!run_ticks(&mut peer, 1199).contains(&Remove));
        assert!(run_ticks(&mut peer, 90).contains(&Remove));
    }

    #[test]
    fn backs_off_only_after_repeated_disconnections() {
        let mut peer = Peer::default();
        peer.record_disconnection();
        assert!(peer.admit_request());
        (0..100).for_each(|_| peer.record_disconnection());
        assert!(!peer.admit_request());
        run_ticks(&mut peer, 8);
        assert!(peer.admit_request());
    }
}
