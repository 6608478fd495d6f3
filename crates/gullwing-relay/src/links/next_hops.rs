//! What a guard or middle knows about the relays to which it forwards.

use std::collections::BTreeSet;
use std::time::Duration;

use gullwing_protocol::directory::{Direction, DirectoryView, RelayEntry, RelayIndex};
use gullwing_protocol::time::{Calendar, Phase, Timestamp};
use gullwing_transport::datagram::ProbeCause;

use super::Links;

/// The age, in directory intervals, of the directory of a phone that has missed one 15-minute poll.
const RECENT_INTERVAL_COUNT: u32 = 30;
/// How long before its next hops change a relay starts to probe them.
const WARM_UP_PERIOD: Duration = Duration::from_secs(40);
/// The share of that period over which the probes are spread. The rest is for their responses.
const PROBING_SHARE: f32 = 0.75;
/// A warm-up probes at most this many relays per current peer, so an idle relay of a large network opens few links.
const PROBES_PER_PEER: usize = 4;

/// The phases that carry the requests of the current epoch.
#[derive(Clone, Copy, PartialEq, Eq)]
struct PhaseRoles {
    forwarding: Phase,
    storage: Phase,
}

impl PhaseRoles {
    fn new(calendar: &Calendar, time: Timestamp) -> Self {
        Self { forwarding: calendar.get_forwarding_phase(time), storage: calendar.get_epoch(time).phase() }
    }
}

/// The next hops that remain to be probed before `roles` take effect.
#[derive(Default)]
pub(super) struct WarmUp {
    roles: Option<PhaseRoles>,
    relays: Vec<RelayIndex>,
    probes_per_second: f32,
    due_probe_count: f32,
}

/// The relays that have become inactive within [`RECENT_INTERVAL_COUNT`] intervals of a directory version.
#[derive(Default)]
pub(super) struct Deactivations {
    version: Option<u64>,
    relays: Vec<RelayIndex>,
}

impl Deactivations {
    fn list_relays(&mut self, directory: &DirectoryView) -> &[RelayIndex] {
        if self.version.replace(directory.version()) != Some(directory.version()) {
            let period_start =
                directory.timestamp() - directory.parameters().directory_interval() * RECENT_INTERVAL_COUNT;
            let is_recent =
                |relay: &&RelayEntry| !relay.is_active() && relay.activity_changes.last() > Some(&period_start);
            self.relays = directory.directory().relays.iter().filter(is_recent).map(|relay| relay.index).collect();
        }
        &self.relays
    }
}

/// Returns whether `other` can follow `relay` on a circuit, as its middle or as storage in one of `storage_phases`.
fn is_next_hop(relay: &RelayEntry, other: &RelayEntry, storage_phases: &[Phase]) -> bool {
    let is_middle = other.class == relay.class && other.operator != relay.operator;
    is_middle || (other.class.phase != relay.class.phase && storage_phases.contains(&other.class.phase))
}

fn get_warm_up_period(calendar: &Calendar) -> Duration {
    WARM_UP_PERIOD.min(calendar.epoch_duration() / 4)
}

/// Returns the roles at `time`, and those at the end of a warm-up that starts at `time`.
fn list_current_and_next_roles(directory: &DirectoryView, time: Timestamp) -> [PhaseRoles; 2] {
    let calendar = &directory.parameters().calendar;
    [time, time + get_warm_up_period(calendar)].map(|time| PhaseRoles::new(calendar, time))
}

impl Links {
    pub(super) fn is_warming_up(&self) -> bool {
        !self.warm_up.relays.is_empty()
    }

    /// Returns the next hops of `relay` that have stopped answering it. A senders' guard adds the slow ones, and those that became
    /// inactive recently, itself included, because a client puts its fragments before it has updated its directory.
    pub(crate) fn list_silent_relays(
        &mut self,
        relay: &RelayEntry,
        directory: &DirectoryView,
        time: Timestamp,
    ) -> impl Iterator<Item = RelayIndex> {
        let storage_phases = list_current_and_next_roles(directory, time).map(|roles| roles.storage);
        let deactivated =
            if relay.class.direction == Direction::Send { self.deactivations.list_relays(directory) } else { &[] };
        let deactivated = deactivated.iter().filter_map(|&index| directory.get_relay(index));
        let silent_relays = self.peers.list_silent_peers().filter_map(|id| directory.find_relay(id));
        let mut listed_relays = BTreeSet::new();
        let next_hops = silent_relays
            .chain(self.monitor.slow_relays.list_relays().filter_map(|index| directory.get_relay(index)))
            .chain(deactivated)
            .filter(move |other| other.index == relay.index || is_next_hop(relay, other, &storage_phases));
        next_hops.map(|other| other.index).filter(move |&index| listed_relays.insert(index))
    }

    /// Probes some next hops if `relay` is about to start forwarding, or to forward to the next epoch's storage. Its
    /// links are then open in time, and it knows which relays are silent. Called once per tick.
    pub(crate) fn warm_up_links(&mut self, relay: &RelayEntry, directory: &DirectoryView, time: Timestamp) {
        let [current, next] = list_current_and_next_roles(directory, time);
        if next != current && self.warm_up.roles.replace(next) != Some(next) && next.forwarding == relay.class.phase {
            // Each relay starts after its own index, so that the probes of a class are spread evenly.
            let relays = &directory.directory().relays;
            let (earlier, later) = relays.split_at(relays.partition_point(|other| other.index < relay.index));
            let max_probe_count = PROBES_PER_PEER * self.count_peers();
            // Clients with an older directory still address these, and a chain through one would be lost.
            let deactivated = self.deactivations.list_relays(directory);
            let is_addressed = |other: &RelayEntry| other.is_active() || deactivated.contains(&other.index);
            let next_hops = later
                .iter()
                .chain(earlier)
                .filter(|other| is_addressed(other) && is_next_hop(relay, other, &[next.storage]));
            self.warm_up.relays = next_hops.map(|other| other.index).take(max_probe_count).collect();
            let period = get_warm_up_period(&directory.parameters().calendar);
            self.warm_up.probes_per_second = self.warm_up.relays.len() as f32 / (PROBING_SHARE * period.as_secs_f32());
        }
        let due_count = self.warm_up.due_probe_count + self.warm_up.probes_per_second * self.last_tick.1.as_secs_f32();
        self.warm_up.due_probe_count = due_count.fract();
        let probe_count = due_count as usize;
        for index in self.warm_up.relays.split_off(self.warm_up.relays.len().saturating_sub(probe_count)) {
            // During congestion, requests open the sessions that they need.
            if let Some(other) = directory.get_relay(index).filter(|_| self.network_delay.is_zero()) {
                self.check_peer(&other.node, ProbeCause::Schedule);
            }
        }
    }
}
