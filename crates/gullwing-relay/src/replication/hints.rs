//! Hints about *displaced* fragments: those that are stored outside the first n relays of a preference list.
//!
//! Routine polls and subscriptions ask only relays among the first n. A holder outside them therefore tells each which
//! mailboxes it has new fragments of. A fetch returns the age of the mailbox's newest hint, and a client that has made
//! no full poll since then makes one. A subscriber also gets each new hint as a push.
//!
//! A restart loses the hints, so it counts as a hint for every mailbox until all active members have repeated theirs.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::time::Epoch;
use tokio::time::{Instant, sleep_until};

use super::group_view::{GroupView, Member};
use super::hint_table::AddressTag;
use super::node::Node;
use super::wire::{Request, Response};
use crate::store::{Digest, GroupId, Inventory, KeyRange};

/// With more new fragments, a hint covers the whole group, and no fragment is read for it.
const MAX_HINTED_FRAGMENT_COUNT: usize = 128;
/// Covers the rounding of a fragment's age.
const AGE_MARGIN: Duration = Duration::from_secs(2);
/// The time between hints while a relay gets fragments that a routine poll may miss entirely, as in and after an
/// outage.
const URGENT_INTERVAL: Duration = Duration::from_secs(1);
/// For how long after such a fragment that interval applies. Senders avoid a relay that was silent for this long.
const URGENT_PERIOD: Duration = Duration::from_secs(120);

/// A group, and one of its first n relays.
type Target = (GroupId, RelayIndex);

/// The state of a group for which a peer has accepted all hints.
#[derive(Clone, Copy)]
struct Confirmation {
    digest: Digest,
    time: Instant,
}

/// Sends hints until each is accepted, and removes those of expired epochs. Never returns.
pub(super) async fn exchange_hints(node: &Node) {
    let mut confirmations = BTreeMap::<Target, Confirmation>::new();
    let (mut regular_time, mut urgent_until) = (Instant::now(), Instant::now());
    loop {
        let now = Instant::now();
        node.hints.remove_epochs_before(Epoch(*node.get_live_epochs().start()));
        // If none of the n-k+1 relays that a routine poll asks has a fragment, one holder has at least this rank.
        let coding = node.get_directory().parameters().coding;
        let urgent_rank = 2 * coding.fragment_count - coding.required_count;
        let is_urgent = list_targets(node, urgent_rank).into_iter().any(|target @ (group, _)| {
            confirmations.get(&target).is_none_or(|confirmation| confirmation.digest != compute_digest(node, group))
        });
        if is_urgent {
            urgent_until = now + URGENT_PERIOD;
        }
        if now >= regular_time {
            regular_time = now + Duration::from_secs(node.timers.min_repair_age_s.into());
            confirmations = update_peers(node, coding.fragment_count, &confirmations).await;
        } else {
            confirmations.extend(update_peers(node, urgent_rank, &confirmations).await);
        }
        sleep_until(if now < urgent_until { regular_time.min(now + URGENT_INTERVAL) } else { regular_time }).await;
    }
}

async fn update_peers(
    node: &Node,
    min_rank: u8,
    previous: &BTreeMap<Target, Confirmation>,
) -> BTreeMap<Target, Confirmation> {
    let updates = list_targets(node, min_rank).into_iter().map(|target @ (group, peer)| {
        let confirmation = previous.get(&target).copied();
        async move { Some((target, update_peer(node, group, peer, confirmation).await.or(confirmation)?)) }
    });
    join_all(updates).await.into_iter().flatten().collect()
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
        Response::Hints(if is_displaced { list_mailboxes(node, group, Duration::MAX) } else { Some(Vec::new()) })
    })
}

fn compute_digest(node: &Node, group: GroupId) -> Digest {
    node.replica().compute_digest(group, Inventory::Fragments, KeyRange::ALL)
}

/// Returns the first n relays of each group in which this relay is not among the first `min_rank`.
fn list_targets(node: &Node, min_rank: u8) -> Vec<Target> {
    let (directory, mut targets) = (node.get_directory(), Vec::new());
    let Some(entry) = directory.find_relay(&node.id) else { return targets };
    for group in node.replica().list_groups() {
        let placement = directory.get_placement(group.epoch, group.group);
        if placement.preference_list.iter().take(min_rank.into()).all(|&relay| relay != entry.index) {
            targets.extend(node.list_first_choices(&placement).iter().map(|&relay| (group, relay)));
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
    let digest = compute_digest(node, group);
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
        let held = node.replica().read_held_fragment(group, entry.key).ok()?;
        tags.extend(held.map(|held| AddressTag::from(&held.fragment.manifest.private.address)));
    }
    tags.sort_unstable();
    tags.dedup();
    Some(tags)
}
