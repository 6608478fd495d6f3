//! The sharing of a group's periodic rounds among its members.
//!
//! **Invariant.** A relay skips a periodic round only if its last one found nothing to do, and another member has just
//! compared the whole group. That member asks for a round wherever it finds work.
//!
//! The first n relays of the preference list take *turns*, one per round interval of the calendar. A relay that a turn
//! does not reach, for whatever reason, runs every round itself. A lying member can spoil only its own turn.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use gullwing_protocol::directory::{DirectoryView, RelayIndex};
use gullwing_protocol::time::Epoch;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::group_view::{GroupView, Member};
use super::node::Node;
use super::wire::{MAX_LISTED_FRAGMENTS, Request, Response};
use crate::store::{Digest, GroupId, Inventory, KeyRange};

/// The number of times in a round interval at which turns start. Each group has one of them.
const SLOT_COUNT: u64 = 4;
/// The slots by which a peer's turn may seem early or late, because of its clock or its queue.
const MARGIN_SLOT_COUNT: u64 = 2;

#[derive(Default)]
struct GroupTurns {
    /// When the last turn that included this relay began.
    started_at: Option<Instant>,
    relies_on_turns: bool,
}

#[derive(Default)]
pub(super) struct Turns(Mutex<BTreeMap<GroupId, GroupTurns>>);

fn get_slot_duration(node: &Node) -> Duration {
    node.timers.round_interval / SLOT_COUNT as u32
}

/// Returns the number of the current slot of the calendar, and the time until the middle of the next.
pub(super) fn compute_slot(node: &Node) -> (u64, Duration) {
    let (now_ms, slot_ms) = (node.clock.now().0, get_slot_duration(node).as_millis() as u64);
    (now_ms / slot_ms, Duration::from_millis(slot_ms + slot_ms / 2 - now_ms % slot_ms))
}

/// Returns the member whose turn starts in `slot`, if a turn of `group` does.
fn find_turn_owner(node: &Node, directory: &DirectoryView, group: GroupId, slot: u64) -> Option<RelayIndex> {
    let position = Some(slot + u64::from(group.group.0)).filter(|position| position.is_multiple_of(SLOT_COUNT))?;
    let placement = directory.get_placement(group.epoch, group.group);
    let first_choices = node.list_first_choices(&placement);
    Some(first_choices[(position / SLOT_COUNT).checked_rem(first_choices.len() as u64)? as usize])
}

impl Turns {
    /// Returns whether this relay's turn in `group` starts in `slot`, and if so records it.
    pub(crate) fn start_turn(&self, node: &Node, directory: &DirectoryView, group: GroupId, slot: u64) -> bool {
        let owner = find_turn_owner(node, directory, group, slot).and_then(|index| directory.get_relay(index));
        let has_turn = owner.is_some_and(|entry| entry.node.id == node.id);
        if has_turn {
            self.0.lock().entry(group).or_default().started_at = Some(Instant::now());
        }
        has_turn
    }

    /// Records the turn that `peer` has announced, if it is due.
    pub(crate) fn record_round(&self, node: &Node, directory: &DirectoryView, group: GroupId, peer: RelayIndex) {
        let (slot, _) = compute_slot(node);
        let mut slots = slot.saturating_sub(MARGIN_SLOT_COUNT)..=slot + MARGIN_SLOT_COUNT;
        if slots.any(|slot| find_turn_owner(node, directory, group, slot) == Some(peer)) {
            self.0.lock().entry(group).or_default().started_at = Some(Instant::now());
        }
    }

    /// Returns [`super::wire::Summary::relies_on_turns`].
    pub(crate) fn relies_on_turns(&self, group: GroupId) -> bool {
        self.0.lock().get(&group).is_some_and(|turns| turns.relies_on_turns)
    }

    pub(crate) fn set_reliance(&self, group: GroupId, relies_on_turns: bool) {
        self.0.lock().entry(group).or_default().relies_on_turns = relies_on_turns;
    }

    /// Returns whether this relay relies on the turns of `group`, and the last that was due has included it.
    pub(crate) fn may_skip_round(&self, node: &Node, group: GroupId) -> bool {
        let max_age = get_slot_duration(node) * (SLOT_COUNT + MARGIN_SLOT_COUNT) as u32;
        let started_at =
            self.0.lock().get(&group).filter(|turns| turns.relies_on_turns).and_then(|turns| turns.started_at);
        started_at.is_some_and(|time| time.elapsed() < max_age)
    }

    pub(crate) fn remove_epochs_before(&self, oldest_epoch: Epoch) {
        self.0.lock().retain(|group, _| group.epoch >= oldest_epoch);
    }
}

/// For each peer that had no deleted fragment, this relay's tombstone digest and that peer's fragment digest at the time.
pub(super) type CheckedDigests = BTreeMap<RelayIndex, (Digest, Digest)>;

/// Returns the holders that rely on turns and need a round. Unless the group `is_settled`, all do. Otherwise those do
/// that may have a fragment whose tombstone this relay has.
pub(super) async fn list_due_holders(
    group_view: &GroupView<'_>,
    is_settled: bool,
    checked: &mut CheckedDigests,
) -> Vec<RelayIndex> {
    let holders =
        group_view.list_peers().filter(|peer| peer.summary.relies_on_turns && peer.summary.fragments.count > 0);
    if !is_settled {
        return holders.map(|holder| holder.index).collect();
    }
    let GroupView { node, group, .. } = *group_view;
    let tombstones = node.replica().compute_digest(group, Inventory::Tombstones, KeyRange::ALL);
    let needs_check = |peer: &&Member| {
        tombstones.count > 0
            && peer.summary.tombstones != tombstones
            && checked.get(&peer.index) != Some(&(tombstones, peer.summary.fragments))
    };
    let is_stale = async |peer: &Member| {
        // A larger holder keeps all tombstones, and so should have the same digest.
        let is_listable = peer.summary.fragments.count as usize <= MAX_LISTED_FRAGMENTS;
        if is_listable
            && let Some(Response::Fragments(entries)) =
                group_view.query_member(peer, Request::ListFragments(KeyRange::ALL)).await
        {
            let find_tombstones = |prefix| node.replica().find_tombstones(group, prefix).unwrap_or_default();
            return entries.iter().any(|entry| !find_tombstones(entry.key.prefix).is_empty());
        }
        true
    };
    let peers: Vec<_> = holders.filter(needs_check).collect();
    let mut stale_holders = Vec::new();
    for (peer, is_stale) in peers.iter().zip(join_all(peers.iter().copied().map(is_stale)).await) {
        match is_stale {
            true => stale_holders.push(peer.index),
            false => _ = checked.insert(peer.index, (tombstones, peer.summary.fragments)),
        }
    }
    stale_holders
}
