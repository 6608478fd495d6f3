//! The query of what each member of a group has of one envelope, and the grants that follow from the responses.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use gullwing_protocol::directory::{RelayEntry, RelayIndex};
use gullwing_protocol::signature::AccountId;
use tokio::time::Instant;

use super::node::Node;
use super::rpc::RequestOptions;
use super::tombstones::apply_tombstones;
use super::wire::{Gap, Request, Response, TermRequest};
use crate::store::{EnvelopeKey, Grant, GroupId, MAX_GRANT_COUNT};

/// The number of operators that must report a grant or a suspect before a relay believes it. One is too few, because
/// a single dishonest member could then bar every honest relay from repairs.
pub(super) const CORROBORATION_COUNT: usize = 2;

/// Returns, in ascending order, the values that enough distinct operators report.
pub(super) fn find_corroborated<'a, T: Copy + Ord + 'a>(
    reports: impl Iterator<Item = (AccountId, &'a [T])>,
) -> impl Iterator<Item = T> {
    let mut reporters: BTreeMap<T, BTreeSet<AccountId>> = BTreeMap::new();
    for (operator, values) in reports {
        for value in values {
            reporters.entry(*value).or_default().insert(operator);
        }
    }
    reporters.into_iter().filter(|(_, operators)| operators.len() >= CORROBORATION_COUNT).map(|(value, _)| value)
}

/// A peer that says that it has a fragment.
pub(super) struct Holder {
    pub relay: RelayIndex,
    pub operator: AccountId,
    pub index: u8,
    /// See [`Node::is_counted`]. Only the best-ranked such holder of an operator counts.
    pub is_counted: bool,
    index_mask: u16,
    grants: Vec<Grant>,
}

pub(super) struct Probe {
    pub key: EnvelopeKey,
    /// In rank order.
    pub holders: Vec<Holder>,
    /// Whether this relay may be cut off from a larger side of the group, whose grants it cannot see.
    pub is_in_minority: bool,
    /// Whether a peer that is not known to be silent gave no response in time.
    pub has_late_peer: bool,
    fragment_count: u8,
    /// The index of this relay's own fragment.
    local_index: Option<u8>,
    reserved_mask: u16,
    member_operators: Vec<AccountId>,
    /// The grants that several holders have recorded or are considering. They cause refusals, but are not stored,
    /// because that would bind a refused requester to an index that it never received.
    possible_grants: Vec<Grant>,
}

/// Asks the other members of `group` about an envelope, and stores the tombstones that they return.
pub(super) async fn probe_envelope(node: &Node, group: GroupId, key: EnvelopeKey) -> Probe {
    collect_probe(node, group, key, |_| RequestOptions { is_paced: true, is_peer_required: false }).await
}

/// The same with the grace period, for a repair that otherwise lacks k helpers.
pub(super) async fn probe_envelope_with_grace(node: &Node, group: GroupId, key: EnvelopeKey) -> Probe {
    collect_probe(node, group, key, |_| RequestOptions { is_paced: true, is_peer_required: true }).await
}

/// The same for a peer's request, whose own repair window has paced it. A helper that waited for its window too would
/// miss the requester's timeout, and so fail audits. Only the request's helpers get the grace period.
pub(super) async fn probe_envelope_as_helper(node: &Node, group: GroupId, request: &TermRequest) -> Probe {
    let is_helper = |peer| request.helpers.iter().any(|&(helper, _)| helper == peer);
    collect_probe(node, group, request.key, |peer| RequestOptions {
        is_paced: false,
        is_peer_required: is_helper(peer),
    })
    .await
}

async fn collect_probe(
    node: &Node,
    group: GroupId,
    key: EnvelopeKey,
    get_options: impl Fn(RelayIndex) -> RequestOptions,
) -> Probe {
    let directory = node.get_directory();
    let mut peers = node.list_members(&directory, group);
    let member_operators = peers.iter().map(|relay| relay.operator).collect();
    // Rounds keep testing the silent members. Waiting for them here would add a timeout to every repair.
    let get_silence_start = |relay: &RelayEntry| node.rpc.get_peer_status(relay.index).get_silence_start();
    peers.retain(|relay| relay.node.id != node.id);
    let active_peer_count = peers.iter().filter(|relay| relay.is_active()).count();
    let mut absent_peers: Vec<_> = peers.extract_if(.., |relay| get_silence_start(relay).is_some()).collect();
    let responses =
        join_all(peers.iter().map(|peer| {
            node.rpc.send_request(peer.index, group, Request::ProbeEnvelope(key), get_options(peer.index))
        }))
        .await;
    let has_late_peer = std::iter::zip(&peers, &responses)
        .any(|(peer, response)| response.is_none() && get_silence_start(peer).is_none());
    let erased_count = node.metrics.erased_stale_fragments.get();
    for (peer, response) in std::iter::zip(&peers, &responses) {
        apply_tombstones(node, group, peer.index, response.as_ref());
    }
    if node.metrics.erased_stale_fragments.get() != erased_count {
        node.maintenance_requested.notify_one();
    }
    let local_fragment = node.replica().read_held_fragment(group, key).ok().flatten().map(|held| held.fragment);
    let (mut holders, mut reports, mut reserved_mask) = (Vec::new(), Vec::new(), 0);
    let mut counted_operators = BTreeSet::new();
    for (peer, response) in peers.into_iter().zip(responses) {
        match response {
            Some(Response::Holding { index, index_mask, grants, tentative_grants, reserved_mask: mask })
                if index < node.fragment_count() =>
            {
                reserved_mask |= mask;
                let is_counted = node.is_counted(group, peer) && counted_operators.insert(peer.operator);
                if is_counted {
                    node.gaps.lock().record_claim(group, peer.index, key, index);
                }
                reports.push((peer.operator, [grants.as_slice(), &tentative_grants].concat()));
                holders.push(Holder {
                    relay: peer.index,
                    operator: peer.operator,
                    index,
                    index_mask,
                    is_counted,
                    grants,
                });
            }
            Some(_) => {}
            None => absent_peers.push(peer),
        }
    }
    let possible_grants =
        find_corroborated(reports.iter().map(|(operator, grants)| (*operator, grants.as_slice()))).collect();
    let silence_starts = absent_peers.into_iter().filter(|peer| peer.is_active()).map(get_silence_start);
    let silence_starts = silence_starts.map(|start| start.unwrap_or_else(Instant::now)).collect();
    let is_in_minority = is_minority_side(node, active_peer_count, silence_starts);
    let fragment_count = node.fragment_count();
    Probe {
        key,
        holders,
        is_in_minority,
        has_late_peer,
        fragment_count,
        local_index: local_fragment.map(|fragment| fragment.index),
        reserved_mask,
        member_operators,
        possible_grants,
    }
}

/// Returns whether at least k peers fell silent together, and are as many as the members that remain besides a
/// requester.
///
/// A requester may reach both sides of a partition, so one side must refuse it. Members that leave one at a time never
/// stop repairs, even with no validator running.
fn is_minority_side(node: &Node, active_peer_count: usize, mut silence_starts: Vec<Instant>) -> bool {
    let side_size = node.required_count().max(active_peer_count - silence_starts.len());
    // A whole round can pass before a silence is noticed.
    let max_spread = node.timers.round_interval + node.timers.retry_interval;
    silence_starts.sort_unstable();
    silence_starts.windows(side_size).any(|starts| starts[side_size - 1] - starts[0] < max_spread)
}

impl Probe {
    /// Returns the index that `relay` says that it has.
    pub(crate) fn get_index(&self, relay: RelayIndex) -> Option<u8> {
        self.holders.iter().find(|holder| holder.relay == relay).map(|holder| holder.index)
    }

    /// Returns whether a holder says that it stores `index`, even if that fragment does not count.
    pub(crate) fn is_index_served(&self, index: u8) -> bool {
        self.holders.iter().any(|holder| holder.index_mask >> index & 1 == 1)
    }

    /// Returns whether a holder says that it reserves `index` for one requester.
    pub(crate) fn is_index_reserved(&self, index: u8) -> bool {
        self.reserved_mask >> index & 1 == 1
    }

    /// Returns whether a counted peer other than `requester` has `index`.
    pub(crate) fn is_index_held(&self, index: u8, requester: Option<RelayIndex>) -> bool {
        self.holders.iter().any(|holder| holder.is_counted && holder.index == index && Some(holder.relay) != requester)
    }

    /// Returns the indexes that neither this relay nor a counted peer other than `requester` has.
    pub(crate) fn list_missing_indexes(&self, requester: Option<RelayIndex>) -> impl Iterator<Item = u8> {
        (0..self.fragment_count)
            .filter(move |&index| Some(index) != self.local_index && !self.is_index_held(index, requester))
    }

    /// Returns the missing indexes.
    pub(crate) fn list_gaps(&self) -> impl Iterator<Item = Gap> {
        self.list_missing_indexes(None).map(|index| Gap { key: self.key, index })
    }

    /// Returns the number of distinct indexes at this relay and at its peers, counted or not.
    pub(crate) fn count_indexes(&self) -> usize {
        self.holders.iter().map(|holder| holder.index).chain(self.local_index).collect::<BTreeSet<_>>().len()
    }

    /// Adds to `grants` the index that each holder admits to, and the grants that several holders report. So a grant
    /// outlives the helpers that made it. Returns `None` if those of current members alone do not fit a slot.
    pub(crate) fn merge_grants(&self, mut grants: Vec<Grant>) -> Option<Vec<Grant>> {
        let reported = find_corroborated(self.holders.iter().map(|holder| (holder.operator, holder.grants.as_slice())));
        let observed = self.holders.iter().map(|holder| Grant::new(self.key.prefix, &holder.operator, holder.index));
        for grant in reported.chain(observed) {
            // Two indexes already bar an operator from every index.
            if !grants.contains(&grant) && grants.iter().filter(|other| other.conflicts_with(&grant)).count() < 2 {
                grants.push(grant);
            }
        }
        let is_of_member = |grant: &Grant| {
            self.member_operators.iter().any(|operator| Grant::new(self.key.prefix, operator, grant.index) == *grant)
        };
        while grants.len() > MAX_GRANT_COUNT {
            grants.remove(grants.iter().position(|grant| !is_of_member(grant))?);
        }
        Some(grants)
    }

    /// Returns whether `grants`, and those that the holders are considering, let `operator` have `index`.
    pub(crate) fn is_allowed(&self, grants: &[Grant], operator: &AccountId, index: u8) -> bool {
        let grant = Grant::new(self.key.prefix, operator, index);
        !grants.iter().chain(&self.possible_grants).any(|other| other.conflicts_with(&grant))
    }
}
