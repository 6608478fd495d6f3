//! The query of what each member of a group has of one token, and the grants that follow from the answers.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::signature::AccountId;

use super::node::Node;
use super::tombstones::apply_tombstones;
use super::wire::{Request, Response};
use crate::store::{Grant, GroupId, MAX_GRANT_COUNT, TokenPrefix};

/// The number of operators that must report a grant or a suspect before a relay believes it. One is too few, because
/// a single dishonest member could then bar every honest relay from repairs.
const CORROBORATION_COUNT: usize = 2;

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
    /// See [`Node::is_counted`].
    pub is_counted: bool,
    grants: Vec<Grant>,
}

pub(super) struct Probe {
    pub prefix: TokenPrefix,
    /// In rank order.
    pub holders: Vec<Holder>,
    member_operators: Vec<AccountId>,
    /// The grants that several holders have recorded or are considering. They cause refusals, but are not stored,
    /// because that would bind a refused requester to an index that it never received.
    possible_grants: Vec<Grant>,
}

/// Asks the other members of `group` about a token, and stores the tombstones that they return.
pub(super) async fn probe_token(node: &Node, group: GroupId, prefix: TokenPrefix) -> Probe {
    let directory = node.get_directory();
    let mut peers = node.list_members(&directory, group);
    let member_operators = peers.iter().map(|relay| relay.operator).collect();
    // Rounds keep testing the silent members. Waiting for them here would add a timeout to every repair.
    peers.retain(|relay| {
        relay.node.id != node.id && node.rpc.get_peer_status(relay.index).get_silence_duration().is_none()
    });
    let responses =
        join_all(peers.iter().map(|peer| node.rpc.call_peer(peer.index, group, Request::ProbeToken(prefix)))).await;
    let (mut holders, had_fragment) = (Vec::new(), node.has_fragment(group, prefix));
    let mut reports = Vec::new();
    for (peer, response) in peers.into_iter().zip(responses) {
        match response {
            Some(Response::Holding { index, grants, tentative_grants }) if index < node.fragment_count() => {
                reports.push((peer.operator, [grants.as_slice(), &tentative_grants].concat()));
                holders.push(Holder {
                    relay: peer.index,
                    operator: peer.operator,
                    index,
                    is_counted: node.is_counted(group, peer),
                    grants,
                });
            }
            response => _ = apply_tombstones(node, group, peer.index, response.as_ref()),
        }
    }
    if had_fragment && !node.has_fragment(group, prefix) {
        node.maintenance_requested.notify_one();
    }
    let possible_grants =
        find_corroborated(reports.iter().map(|(operator, grants)| (*operator, grants.as_slice()))).collect();
    Probe { prefix, holders, member_operators, possible_grants }
}

impl Probe {
    /// Returns whether a counted peer other than `requester` has `index`.
    pub(crate) fn is_index_held(&self, index: u8, requester: Option<RelayIndex>) -> bool {
        self.holders.iter().any(|holder| holder.is_counted && holder.index == index && Some(holder.relay) != requester)
    }

    /// Adds to `grants` the index that each holder admits to, and the grants that several holders report. So a grant
    /// outlives the helpers that made it. Returns `None` if those of current members alone do not fit a slot.
    pub(crate) fn merge_grants(&self, mut grants: Vec<Grant>) -> Option<Vec<Grant>> {
        let reported = find_corroborated(self.holders.iter().map(|holder| (holder.operator, holder.grants.as_slice())));
        let observed = self.holders.iter().map(|holder| Grant::new(self.prefix, &holder.operator, holder.index));
        for grant in reported.chain(observed) {
            // Two indexes already bar an operator from every index.
            if !grants.contains(&grant) && grants.iter().filter(|other| other.conflicts_with(&grant)).count() < 2 {
                grants.push(grant);
            }
        }
        let is_of_member = |grant: &Grant| {
            self.member_operators.iter().any(|operator| Grant::new(self.prefix, operator, grant.index) == *grant)
        };
        while grants.len() > MAX_GRANT_COUNT {
            grants.remove(grants.iter().position(|grant| !is_of_member(grant))?);
        }
        Some(grants)
    }

    /// Returns whether `grants`, and those that the holders are considering, let `operator` have `index`.
    pub(crate) fn is_allowed(&self, grants: &[Grant], operator: &AccountId, index: u8) -> bool {
        let grant = Grant::new(self.prefix, operator, index);
        !grants.iter().chain(&self.possible_grants).any(|other| other.conflicts_with(&grant))
    }
}
