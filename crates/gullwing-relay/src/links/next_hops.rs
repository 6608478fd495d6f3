//! What a guard or middle knows about the relays to which it forwards.

use std::collections::BTreeSet;
use std::time::Duration;

use gullwing_protocol::directory::{Direction, DirectoryView, RelayEntry, RelayIndex};
use gullwing_protocol::time::{Epoch, Timestamp};
use gullwing_transport::cell::Cell;

use super::Links;

/// The age, in directory intervals, of the directory of a phone that has missed one 15-minute poll.
const RECENT_INTERVAL_COUNT: u32 = 30;
/// How long before an epoch in which it forwards a relay starts to probe its next hops.
const WARM_UP_PERIOD: Duration = Duration::from_secs(40);
/// Covers 2,500 next hops within [`WARM_UP_PERIOD`].
const PROBES_PER_TICK: usize = 16;
/// A warm-up probes at most this many relays per current peer, so an idle relay of a large network opens few links.
const PROBES_PER_PEER: usize = 4;

/// The next hops that remain to be probed before `epoch`.
#[derive(Default)]
pub(super) struct WarmUp {
    epoch: Epoch,
    relays: Vec<RelayIndex>,
}

/// Returns whether `other` can follow `relay` on a circuit, as its middle or as storage.
fn is_next_hop(relay: &RelayEntry, other: &RelayEntry) -> bool {
    let is_middle = other.class == relay.class && other.operator != relay.operator;
    is_middle || other.class.parity != relay.class.parity
}

impl Links {
    /// Returns the next hops of `relay` that have stopped answering it. A senders' guard adds those that became
    /// inactive recently, because a client puts its fragments before it has updated its directory.
    pub(crate) fn list_silent_relays(
        &self,
        relay: &RelayEntry,
        directory: &DirectoryView,
    ) -> impl Iterator<Item = RelayIndex> {
        let interval = Duration::from_millis(directory.parameters().directory_interval_ms);
        let period_start = directory.timestamp() - interval * RECENT_INTERVAL_COUNT;
        let candidates =
            if relay.class.direction == Direction::Send { directory.directory().relays.as_slice() } else { &[] };
        let deactivated = candidates
            .iter()
            .filter(move |other| !other.is_active() && other.activity_changes.last() > Some(&period_start));
        let silent_peers = self.peers.iter().filter(|(_, peer)| peer.is_silent());
        let silent_relays = silent_peers.filter_map(|(id, _)| directory.find_relay(id));
        let mut listed_relays = BTreeSet::new();
        let next_hops = silent_relays.chain(deactivated).filter(|other| is_next_hop(relay, other));
        next_hops.map(|other| other.index).filter(move |&index| listed_relays.insert(index))
    }

    /// Probes some next hops if `relay` is about to start forwarding. At the rollover its links are then open, and it
    /// knows which relays are silent. Called once per tick.
    pub(crate) fn warm_up_links(&mut self, relay: &RelayEntry, directory: &DirectoryView, time: Timestamp) {
        let calendar = &directory.parameters().calendar;
        let epoch = calendar.get_epoch(time + WARM_UP_PERIOD.min(calendar.epoch_duration() / 4));
        if epoch.parity() != relay.class.parity && epoch != self.warm_up.epoch && time < calendar.get_start(epoch) {
            // Each relay starts after its own index, so that the probes of a class are spread evenly.
            let relays = &directory.directory().relays;
            let (earlier, later) = relays.split_at(relays.partition_point(|other| other.index < relay.index));
            let next_hops = later.iter().chain(earlier).filter(|other| other.is_active() && is_next_hop(relay, other));
            let relays = next_hops.map(|other| other.index).take(PROBES_PER_PEER * self.peers.len()).collect();
            self.warm_up = WarmUp { epoch, relays };
        }
        for index in self.warm_up.relays.split_off(self.warm_up.relays.len().saturating_sub(PROBES_PER_TICK)) {
            // A refusal means that the relay is already known to be unreachable.
            let _ = directory.get_relay(index).map(|other| self.send_request(&other.node, &Cell::StatusRequest));
        }
    }
}
