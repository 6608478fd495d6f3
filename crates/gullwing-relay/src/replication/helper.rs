//! The holder's side of a repair: the checks that limit a lying requester to one index, and the masked term.

use std::collections::{BTreeSet, HashMap};
use std::pin::pin;

use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::fragment::Manifest;
use gullwing_protocol::repair::{PairwiseKey, RepairError, RepairSession, compute_hand_over_term, compute_masked_term};
use gullwing_protocol::signature::{NodeId, SigningKey};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::node::Node;
use super::probe::{Probe, probe_envelope_as_helper};
use super::reservations::{RESERVATION_DURATION, Reservations};
use super::wire::TermRequest;
use crate::store::{EnvelopeKey, Grant, GroupId, HeldFragment, MAX_GRANT_COUNT, StoreError};

/// The number of cached pairwise keys, of 64 bytes each, at which the cache is emptied.
const MAX_CACHED_KEY_COUNT: usize = 8192;

pub(super) struct HelperState {
    identity: SigningKey,
    pairwise_keys: Mutex<HashMap<NodeId, PairwiseKey>>,
    /// One grant for each request whose probe is in progress.
    tentative_grants: Mutex<HashMap<EnvelopeKey, Vec<Grant>>>,
    reservations: Mutex<Reservations>,
}

impl HelperState {
    pub(crate) fn new(identity: SigningKey) -> Self {
        Self {
            identity,
            pairwise_keys: Mutex::default(),
            tentative_grants: Mutex::default(),
            reservations: Mutex::default(),
        }
    }

    pub(crate) fn list_tentative_grants(&self, key: EnvelopeKey) -> impl Iterator<Item = Grant> + use<> {
        let grants: BTreeSet<_> = self.tentative_grants.lock().get(&key).into_iter().flatten().copied().collect();
        grants.into_iter().take(MAX_GRANT_COUNT)
    }

    /// Returns a mask of the reserved ones of an envelope's `fragment_count` indexes.
    pub(crate) fn get_reserved_mask(&self, key: EnvelopeKey, fragment_count: u8) -> u16 {
        let reservations = self.reservations.lock();
        (0..fragment_count).filter(|&index| reservations.get_grant(key, index).is_some()).map(|index| 1 << index).sum()
    }

    fn get_pairwise_key(&self, peer: &NodeId) -> Result<PairwiseKey, RepairError> {
        let mut keys = self.pairwise_keys.lock();
        if let Some(key) = keys.get(peer) {
            return Ok(key.clone());
        }
        if keys.len() >= MAX_CACHED_KEY_COUNT {
            keys.clear();
        }
        Ok(keys.entry(*peer).or_insert(PairwiseKey::derive(&self.identity, peer)?).clone())
    }
}

/// Probes an envelope while other relays' probes see `grant`. If a requester asks two disjoint sets of helpers for
/// different indexes at once, the helper that starts last therefore sees the other set's grants, and refuses.
async fn probe_with_tentative_grant(node: &Node, group: GroupId, request: &TermRequest, grant: Grant) -> Probe {
    let key = request.key;
    node.helper.tentative_grants.lock().entry(key).or_default().push(grant);
    let probe = probe_envelope_as_helper(node, group, request).await;
    let mut tentative_grants = node.helper.tentative_grants.lock();
    let grants = tentative_grants.entry(key).or_default();
    let position = grants.iter().position(|other| *other == grant);
    grants.swap_remove(position.expect("each call removes the grant that it added"));
    if grants.is_empty() {
        tentative_grants.remove(&key);
    }
    probe
}

/// Returns this relay's masked term, or `None` if `requester` may not have it.
///
/// The requester's word counts for nothing: this relay's own probe must show that the envelope lacks an index, that
/// the other helpers have theirs, and that none of their operators has had a different one.
pub(super) async fn compute_term(
    node: &Node,
    requester: RelayIndex,
    group: GroupId,
    request: &TermRequest,
) -> Option<Vec<u8>> {
    let TermRequest { key, missing_index, nonce, .. } = *request;
    let directory = node.get_directory();
    let requester = directory.get_relay(requester).filter(|relay| relay.is_active())?;
    let helpers: Vec<_> = request
        .helpers
        .iter()
        .map(|&(relay, index)| Some((directory.get_relay(relay)?, index)))
        .collect::<Option<_>>()?;
    let participants = || helpers.iter().copied().chain([(requester, missing_index)]);
    let operator_count = participants().map(|(relay, _)| relay.operator).collect::<BTreeSet<_>>().len();
    if helpers.len() != node.required_count()
        || operator_count != helpers.len() + 1
        || missing_index >= node.fragment_count()
        || !node.has_fragment(group, key)
    {
        return None;
    }

    let grant = Grant::new(key.prefix, &requester.operator, missing_index);
    let probe = probe_with_tentative_grant(node, group, request, grant).await;
    // Nothing is awaited from the end of the probe until the grant is stored, so no other request can interleave.
    let HeldFragment { fragment, grants: stored_grants, .. } = node.replica().read_held_fragment(group, key).ok()??;
    let is_new_grant = !stored_grants.contains(&grant);
    let grants = probe.merge_grants(stored_grants.iter().copied().chain(is_new_grant.then_some(grant)).collect())?;
    let are_helpers_confirmed =
        helpers.iter().all(|&(relay, index)| relay.node.id == node.id || probe.get_index(relay.index) == Some(index));
    let is_hand_over = helpers.iter().any(|&(relay, index)| index == missing_index && !node.is_counted(group, relay));
    // A member can claim whichever index is requested, but only one at a time. So it cannot hide that two are missing.
    let is_needed = probe
        .list_missing_indexes(Some(requester.index))
        .any(|index| index == missing_index || request.overrides_claims)
        || (is_hand_over && !probe.is_index_held(missing_index, Some(requester.index)));
    if !are_helpers_confirmed
        || !is_needed
        || (is_new_grant && probe.is_in_minority)
        || node.helper.reservations.lock().get_grant(key, missing_index).is_some_and(|other| other != grant)
        || !participants().all(|(relay, index)| probe.is_allowed(&grants, &relay.operator, index))
    {
        return None;
    }
    if request.is_dry_run {
        // Rewriting the unchanged grants tests the disk as a new grant would.
        node.replica().set_grants(group, key, &stored_grants).ok()?;
        return node.commit_in_group().await.ok().map(|()| vec![0; fragment.data.len()]);
    }

    let helpers = helpers.iter().map(|(relay, index)| (relay.node.id, *index)).collect();
    let session = RepairSession { requester: requester.node.id, missing_index, helpers, nonce };
    let get_key = |peer: &NodeId| node.helper.get_pairwise_key(peer);
    let compute = if is_hand_over { compute_hand_over_term } else { compute_masked_term };
    let term = compute(&session, node.parameters.coding, &node.id, &fragment, get_key).ok()?;
    if grants != stored_grants {
        node.replica().set_grants(group, key, &grants).ok()?;
    }
    commit_grant(node, key, grant, is_new_grant).await.ok().map(|()| term)
}

/// Commits under a reservation. A retry gets one only if the commit stalls, or one requester could block the index.
async fn commit_grant(node: &Node, key: EnvelopeKey, grant: Grant, is_new: bool) -> Result<(), StoreError> {
    let (started_at, mut commit) = (Instant::now(), pin!(node.commit_in_group()));
    if !is_new && let Ok(result) = timeout(RESERVATION_DURATION, &mut commit).await {
        return result;
    }
    let is_reserved = node.helper.reservations.lock().start_commit(key, grant);
    let result = commit.await;
    if is_reserved {
        node.helper.reservations.lock().finish_commit(key, grant.index, started_at.elapsed());
    }
    result
}

/// Returns an envelope's manifest if the operator of `requester` has a grant for it. The manifest has the address, which
/// a member that is no holder must not relate to the token.
pub(super) fn read_granted_manifest(
    node: &Node,
    requester: RelayIndex,
    group: GroupId,
    key: EnvelopeKey,
) -> Option<Box<Manifest>> {
    let operator = node.get_directory().get_relay(requester)?.operator;
    let HeldFragment { fragment, grants, .. } = node.replica().read_held_fragment(group, key).ok()??;
    grants
        .iter()
        .any(|grant| *grant == Grant::new(key.prefix, &operator, grant.index))
        .then(|| Box::new(fragment.manifest))
}
