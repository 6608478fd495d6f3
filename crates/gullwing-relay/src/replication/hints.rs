//! Hints about *displaced* fragments: those that are stored outside the first n relays of a preference list.
//!
//! Routine polls and subscriptions ask only relays among the first n. A holder outside them therefore tells each which
//! mailboxes it has new fragments of. A fetch returns the age of the mailbox's newest hint, and a client that has made
//! no full poll since then makes one. A subscriber also gets each new hint as a push.
//!
//! A fragment enters the queue of each of those relays at its commit, and leaves it when that relay accepts the hint.
//!
//! A restart loses the hints, so it counts as a hint for every mailbox until all active members have repeated theirs.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::time::Epoch;
use tokio::time::{Instant, sleep_until};

use super::group_view::{GroupView, Member};
use super::hint_table::AddressTag;
use super::node::Node;
use super::wire::{Request, Response};
use crate::store::{EnvelopeKey, GroupId, KeyRange};

/// With more new fragments, a hint covers the whole group, and no fragment is read for it.
const MAX_HINTED_FRAGMENT_COUNT: usize = 128;
/// The time between hints while a relay gets fragments that a routine poll may miss entirely, as in and after an
/// outage.
const URGENT_INTERVAL: Duration = Duration::from_secs(1);
/// For how long after such a fragment that interval applies. Senders avoid a relay that was silent for this long.
const URGENT_PERIOD: Duration = Duration::from_secs(120);

/// A group, and one of its first n relays.
type Target = (GroupId, RelayIndex);

/// For each target, the envelopes whose hints it has yet to accept. One more than [`MAX_HINTED_FRAGMENT_COUNT`] stand for
/// the whole group.
type HintQueues = BTreeMap<Target, Vec<EnvelopeKey>>;

/// Sends hints until each is accepted, and removes those of expired epochs. Never returns.
pub(super) async fn exchange_hints(node: &Node) {
    let mut queues = HintQueues::new();
    let (mut regular_time, mut urgent_until) = (Instant::now(), Instant::now());
    loop {
        let now = Instant::now();
        node.hints.remove_epochs_before(Epoch(*node.get_live_epochs().start()));
        update_queues(node, &mut queues);
        // If none of the n-k+1 relays that a routine poll asks has a fragment, one holder has at least this rank.
        let coding = node.parameters.coding;
        let urgent_targets = list_targets(node, 2 * coding.fragment_count - coding.required_count);
        let mut due_queues: Vec<_> = queues.iter_mut().filter(|(_, keys)| !keys.is_empty()).collect();
        if due_queues.iter().any(|(target, _)| urgent_targets.contains(target)) {
            urgent_until = now + URGENT_PERIOD;
        }
        if now >= regular_time {
            regular_time = now + Duration::from_secs(node.timers.min_repair_age_s.into());
        } else {
            due_queues.retain(|(target, _)| urgent_targets.contains(target));
        }
        join_all(due_queues.into_iter().map(|(&target, keys)| send_hint(node, target, keys))).await;
        sleep_until(if now < urgent_until { regular_time.min(now + URGENT_INTERVAL) } else { regular_time }).await;
    }
}

/// Adds the newly committed fragments to `queues`. The queue of a new target starts with every fragment of its group.
fn update_queues(node: &Node, queues: &mut HintQueues) {
    for (group, key) in node.replica().take_committed_keys() {
        for (_, keys) in queues.range_mut((group, RelayIndex(0))..=(group, RelayIndex(u32::MAX))) {
            keys.extend((keys.len() <= MAX_HINTED_FRAGMENT_COUNT).then_some(key));
        }
    }
    let targets = list_targets(node, node.fragment_count());
    queues.retain(|target, _| targets.contains(target));
    for target @ (group, _) in targets {
        queues.entry(target).or_insert_with(|| list_keys(node, group));
    }
}

/// Asks the members that have not done so since this relay's start to repeat their hints.
pub(super) async fn recover_hints(group_view: &GroupView<'_>) {
    let GroupView { node, group, .. } = *group_view;
    let is_first_choice = group_view
        .members
        .iter()
        .any(|member| member.is_local && node.list_first_choices(&group_view.placement).contains(&member.index));
    let query_member = async |member: &Member| {
        if member.summary.fragments.count == 0 {
            node.hints.restore_hints(group, member.index, Some(&[]));
        } else if is_first_choice
            && let Some(Response::Hints(mailboxes)) = group_view.query_member(member, Request::ListHints).await
        {
            node.hints.restore_hints(group, member.index, mailboxes.as_deref());
        }
    };
    join_all(group_view.list_peers().filter(|peer| node.hints.is_awaited(group, peer.index)).map(query_member)).await;
}

/// Answers [`Request::ListHints`], unless `requester` is not among the relays that get hints.
pub(super) fn repeat_hints(node: &Node, requester: RelayIndex, group: GroupId) -> Option<Response> {
    let directory = node.get_directory();
    let placement = directory.get_placement(group.epoch, group.group);
    let first_choices = node.list_first_choices(&placement);
    let is_displaced = !first_choices.contains(&directory.find_relay(&node.id)?.index);
    first_choices.contains(&requester).then(|| {
        Response::Hints(if is_displaced {
            list_mailboxes(node, group, &list_keys(node, group))
        } else {
            Some(Vec::new())
        })
    })
}

/// Returns the first n relays of each group in which this relay is not among the first `min_rank`.
fn list_targets(node: &Node, min_rank: u8) -> BTreeSet<Target> {
    let (directory, mut targets) = (node.get_directory(), BTreeSet::new());
    let Some(entry) = directory.find_relay(&node.id) else { return targets };
    for group in node.replica().list_groups() {
        let placement = directory.get_placement(group.epoch, group.group);
        if placement.preference_list.iter().take(min_rank.into()).all(|&relay| relay != entry.index) {
            targets.extend(node.list_first_choices(&placement).iter().map(|&relay| (group, relay)));
        }
    }
    targets
}

/// Tells `peer` of the mailboxes of `keys`, and clears them unless that has to be repeated.
async fn send_hint(node: &Node, (group, peer): Target, keys: &mut Vec<EnvelopeKey>) {
    let mailboxes = list_mailboxes(node, group, keys);
    if mailboxes.as_ref().is_some_and(Vec::is_empty)
        || node.rpc.call_peer(peer, group, Request::AddHint(mailboxes)).await == Some(Response::Accepted)
    {
        *keys = Vec::new();
    }
}

/// Returns the stored envelopes of `group`, or enough of them to stand for all.
fn list_keys(node: &Node, group: GroupId) -> Vec<EnvelopeKey> {
    let entries = node.replica().list_fragments(group, KeyRange::ALL, MAX_HINTED_FRAGMENT_COUNT + 1);
    entries.into_iter().map(|entry| entry.key).collect()
}

/// Returns the mailboxes of those of `keys` that are still stored, or `None` for the whole group.
fn list_mailboxes(node: &Node, group: GroupId, keys: &[EnvelopeKey]) -> Option<Vec<AddressTag>> {
    if keys.len() > MAX_HINTED_FRAGMENT_COUNT {
        return None;
    }
    let mut tags = Vec::new();
    for &key in keys {
        let held = node.replica().read_held_fragment(group, key).ok()?;
        tags.extend(held.map(|held| AddressTag::from(&held.fragment.manifest.private.address)));
    }
    tags.sort_unstable();
    tags.dedup();
    Some(tags)
}
