//! The holder's side of a repair: the checks that limit a lying requester to one index, and the masked term.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::fragment::Manifest;
use gullwing_protocol::repair::{PairwiseKey, RepairError, RepairSession, compute_masked_term};
use gullwing_protocol::signature::{NodeId, SigningKey};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::node::Node;
use super::probe::{Probe, probe_token};
use super::wire::TermRequest;
use crate::store::{Grant, GroupId, HeldFragment, MAX_GRANT_COUNT, TokenPrefix};

/// The number of cached pairwise keys, of 64 bytes each, at which the cache is emptied.
const MAX_CACHED_KEY_COUNT: usize = 8192;
/// For how long after a new grant its index is refused to other requesters. Until the first requester has stored the
/// fragment, probes still show the index as missing, and a duplicate would use up a candidate.
const EXCLUSIVE_GRANT_DURATION: Duration = Duration::from_secs(2);

/// A new grant, whose index is refused to other requesters.
struct Reservation {
    grant: Grant,
    /// `None` while the grant is being committed.
    expires_at: Option<Instant>,
}

pub(super) struct HelperState {
    identity: SigningKey,
    pairwise_keys: Mutex<HashMap<NodeId, PairwiseKey>>,
    /// One entry for each request whose probe is in progress.
    tentative_grants: Mutex<Vec<(TokenPrefix, Grant)>>,
    /// By token and index.
    reservations: Mutex<HashMap<(TokenPrefix, u8), Reservation>>,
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

    pub(crate) fn list_tentative_grants(&self, prefix: TokenPrefix) -> impl Iterator<Item = Grant> + use<> {
        let grants: BTreeSet<_> =
            self.tentative_grants.lock().iter().filter(|entry| entry.0 == prefix).map(|entry| entry.1).collect();
        grants.into_iter().take(MAX_GRANT_COUNT)
    }

    fn is_granted_to_another(&self, prefix: TokenPrefix, grant: Grant) -> bool {
        let (mut reservations, now) = (self.reservations.lock(), Instant::now());
        reservations.retain(|_, reservation| reservation.expires_at.is_none_or(|time| now < time));
        reservations.get(&(prefix, grant.index)).is_some_and(|reservation| reservation.grant != grant)
    }

    /// Never shortens a reservation: the requests that waited for one commit end together, the most recent last.
    fn reserve_index(&self, prefix: TokenPrefix, grant: Option<Grant>, expires_at: Option<Instant>) {
        let (Some(grant), mut reservations) = (grant, self.reservations.lock()) else { return };
        let reservation = reservations.entry((prefix, grant.index)).or_insert(Reservation { grant, expires_at });
        if reservation.grant == grant {
            reservation.expires_at = reservation.expires_at.max(expires_at);
        }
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

/// Probes a token while other relays' probes see `grant`. If a requester asks two disjoint sets of helpers for
/// different indexes at once, the helper that starts last therefore sees the other set's grants, and refuses.
async fn probe_with_tentative_grant(node: &Node, group: GroupId, prefix: TokenPrefix, grant: Grant) -> Probe {
    node.helper.tentative_grants.lock().push((prefix, grant));
    let probe = probe_token(node, group, prefix).await;
    let mut tentative_grants = node.helper.tentative_grants.lock();
    let position = tentative_grants.iter().position(|entry| *entry == (prefix, grant));
    tentative_grants.swap_remove(position.expect("each call removes the entry that it added"));
    probe
}

/// Returns this relay's masked term, or `None` if `requester` may not have it.
///
/// The requester's word counts for nothing: this relay's own probe must show that no other relay has the index, that
/// the other helpers have theirs, and that none of their operators has had a different one.
pub(super) async fn compute_term(
    node: &Node,
    requester: RelayIndex,
    group: GroupId,
    request: &TermRequest,
) -> Option<Vec<u8>> {
    let TermRequest { prefix, missing_index, nonce, .. } = *request;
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
        || !node.has_fragment(group, prefix)
    {
        return None;
    }

    let grant = Grant::new(prefix, &requester.operator, missing_index);
    let probe =
        probe_with_tentative_grant(node, group, prefix, (missing_index < node.fragment_count()).then_some(grant)?)
            .await;
    // Nothing is awaited from the end of the probe until the grant is stored, so no other request can interleave.
    let HeldFragment { fragment, grants: stored_grants } = node.replica().read_held_fragment(group, prefix).ok()??;
    let new_grant = Some(grant).filter(|grant| !stored_grants.contains(grant));
    let grants = probe.merge_grants(stored_grants.iter().copied().chain(new_grant).collect())?;
    let are_helpers_confirmed = helpers.iter().all(|&(relay, index)| {
        relay.node.id == node.id
            || probe.holders.iter().any(|holder| (holder.relay, holder.index) == (relay.index, index))
    });
    if !are_helpers_confirmed
        || node.helper.is_granted_to_another(prefix, grant)
        || probe.is_index_held(missing_index, Some(requester.index))
        || !participants().all(|(relay, index)| probe.is_allowed(&grants, &relay.operator, index))
    {
        return None;
    }

    let helpers = helpers.iter().map(|(relay, index)| (relay.node.id, *index)).collect();
    let session = RepairSession { requester: requester.node.id, missing_index, helpers, nonce };
    let get_key = |peer: &NodeId| node.helper.get_pairwise_key(peer);
    let term = compute_masked_term(&session, node.parameters.coding, &node.id, &fragment, get_key).ok()?;
    if grants != stored_grants {
        node.replica().set_grants(group, prefix, &grants).ok()?;
    }
    node.helper.reserve_index(prefix, new_grant, None);
    let commit_started_at = Instant::now();
    let result = node.commit_in_group().await;
    // After a slow commit the request may have timed out, and its retry must come first. No other retry renews the
    // reservation, or one requester could block the index.
    let commit_duration = commit_started_at.elapsed();
    let reserved_grant = new_grant.or((commit_duration > EXCLUSIVE_GRANT_DURATION).then_some(grant));
    node.helper.reserve_index(
        prefix,
        reserved_grant,
        Some(Instant::now() + EXCLUSIVE_GRANT_DURATION + commit_duration),
    );
    result.ok().map(|()| term)
}

/// Returns a token's manifest if the operator of `requester` has a grant for it. The manifest has the address, which
/// a member that is no holder must not relate to the token.
pub(super) fn read_granted_manifest(
    node: &Node,
    requester: RelayIndex,
    group: GroupId,
    prefix: TokenPrefix,
) -> Option<Box<Manifest>> {
    let operator = node.get_directory().get_relay(requester)?.operator;
    let HeldFragment { fragment, grants } = node.replica().read_held_fragment(group, prefix).ok()??;
    grants.iter().any(|grant| *grant == Grant::new(prefix, &operator, grant.index)).then(|| Box::new(fragment.manifest))
}
