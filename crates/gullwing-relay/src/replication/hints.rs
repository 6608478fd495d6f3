//! Hints about *displaced* fragments: those that are stored outside the first n relays of a preference list.
//!
//! Routine polls and subscriptions ask only relays among the first n. A holder outside them therefore tells each which
//! mailboxes it has new fragments of. A fetch returns the age of the mailbox's newest hint, and a client that has made no
//! full poll since then makes one.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::time::Epoch;
use tokio::time::{Instant, sleep_until};

use super::hint_table::AddressTag;
use super::node::Node;
use super::wire::{Request, Response};
use crate::store::{Digest, GroupId, Inventory, KeyRange};

/// With more new fragments, a hint covers the whole group, and no fragment is read for it.
const MAX_HINTED_FRAGMENT_COUNT: usize = 128;
/// Covers the rounding of a fragment's age.
const AGE_MARGIN: Duration = Duration::from_secs(2);

/// The state of a group for which a peer has accepted all hints.
#[derive(Clone, Copy)]
struct Confirmation {
    digest: Digest,
    time: Instant,
}

/// Sends hints until each is accepted, and removes those of expired epochs. Never returns.
pub(super) async fn exchange_hints(node: &Node) {
    let mut confirmations = BTreeMap::new();
    loop {
        let next_time = Instant::now() + Duration::from_secs(node.timers.min_repair_age_s.into());
        node.hints.remove_epochs_before(Epoch(*node.get_live_epochs().start()));
        let updates = list_targets(node).into_iter().map(|key @ (group, peer)| {
            let confirmation = confirmations.get(&key).copied();
            async move { Some((key, update_peer(node, group, peer, confirmation).await.or(confirmation)?)) }
        });
        confirmations = join_all(updates).await.into_iter().flatten().collect();
        sleep_until(next_time).await;
    }
}

/// Returns the first n relays of each group in which this relay is not among them.
fn list_targets(node: &Node) -> Vec<(GroupId, RelayIndex)> {
    let (directory, mut targets) = (node.get_directory(), Vec::new());
    let Some(entry) = directory.find_relay(&node.id) else { return targets };
    for group in node.replica().list_groups() {
        let placement = directory.get_placement(group.epoch, group.group);
        let first_choices = placement.preference_list.iter().take(node.fragment_count().into());
        if first_choices.clone().all(|&relay| relay != entry.index) {
            targets.extend(first_choices.map(|&relay| (group, relay)));
        }
    }
    targets
}

/// Tells `peer` of the fragments that were stored since `previous`. Returns `None` if that has to be repeated.
async fn update_peer(
    node: &Node,
    group: GroupId,
    peer: RelayIndex,
    previous: Option<Confirmation>,
) -> Option<Confirmation> {
    let digest = node.replica().compute_digest(group, Inventory::Fragments, KeyRange::ALL);
    let confirmation = Confirmation { digest, time: Instant::now() };
    if previous.is_some_and(|previous| previous.digest == digest) {
        return Some(confirmation);
    }
    let mailboxes =
        list_mailboxes(node, group, previous.map_or(Duration::MAX, |previous| previous.time.elapsed() + AGE_MARGIN));
    let is_accepted = mailboxes.as_ref().is_some_and(Vec::is_empty)
        || node.rpc.call_peer(peer, group, Request::AddHint(mailboxes)).await == Some(Response::Accepted);
    is_accepted.then_some(confirmation)
}

/// Returns the mailboxes of the fragments that were stored within `max_age`, or `None` for the whole group.
fn list_mailboxes(node: &Node, group: GroupId, max_age: Duration) -> Option<Vec<AddressTag>> {
    let mut entries = node.replica().list_fragments(group, KeyRange::ALL, usize::MAX);
    entries.retain(|entry| u64::from(entry.age_s) <= max_age.as_secs());
    if entries.len() > MAX_HINTED_FRAGMENT_COUNT {
        return None;
    }
    let mut tags = Vec::new();
    for entry in entries {
        let held = node.replica().read_held_fragment(group, entry.prefix).ok()?;
        tags.extend(held.map(|held| AddressTag::from(&held.fragment.manifest.private.address)));
    }
    tags.sort_unstable();
    tags.dedup();
    Some(tags)
}
