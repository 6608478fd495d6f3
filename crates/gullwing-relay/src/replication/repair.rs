//! The new holder's side of a repair.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::StreamExt as _;
use futures::future::join_all;
use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::fragment::{Fragment, verify_put};
use gullwing_protocol::repair::combine_terms;
use itertools::Itertools as _;
use parking_lot::Mutex;
use rand::RngExt as _;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep};

use super::group_view::GroupView;
use super::index_scan::Defect;
use super::index_selection::{is_repair_in_progress, is_takeover, select_index};
use super::node::Node;
use super::probe::{Holder, Probe, probe_envelope, probe_envelope_with_grace};
use super::rpc::RequestOptions;
use super::wire::{Request, Response, TermRequest};
use crate::store::{EnvelopeKey, GroupId, PutOutcome, StoreError};

/// The mean time between the starts of two repairs: 1,000 fragments per second.
const REPAIR_SPACING: Duration = Duration::from_millis(1);
/// How early a repair may start. Repairs that start together share their packets.
const REPAIR_BURST: Duration = Duration::from_millis(128);
const MAX_CONCURRENT_REPAIRS: usize = 128;
/// The most sets of helpers that are tried for one envelope in one round.
const MAX_ATTEMPT_COUNT: usize = 10;
/// The round intervals for which a takeover waits for a repair whose helpers have stalled. One of them may be lying.
const MAX_DEFERRAL_ROUNDS: u32 = 3;
/// The retry intervals after which a candidate overrides other members' claims to its index. Until then a refusal more
/// likely means that the helpers reach a holder which the candidate does not.
const CLAIM_OVERRIDE_RETRIES: u32 = 2;
/// The most subsets of an envelope's holders that are examined for distinct indexes and operators.
const MAX_SUBSET_COUNT: usize = 512;

/// Bounds the rate and the concurrency of a relay's repairs, over all groups.
pub(super) struct RepairLimiter {
    permits: Semaphore,
    next_start: Mutex<Instant>,
}

impl RepairLimiter {
    pub(crate) fn new() -> Self {
        Self { permits: Semaphore::new(MAX_CONCURRENT_REPAIRS), next_start: Mutex::new(Instant::now()) }
    }

    async fn acquire_permit(&self) -> SemaphorePermit<'_> {
        let permit = self.permits.acquire().await.expect("the semaphore is never closed");
        let start = {
            let mut next_start = self.next_start.lock();
            *next_start = (*next_start + REPAIR_SPACING).max(Instant::now());
            *next_start
        };
        sleep(start.duration_since(Instant::now() + REPAIR_BURST)).await;
        permit
    }
}

/// Returns the sets of `size` holders with distinct indexes and operators, those with earlier holders first.
pub(super) fn list_helper_sets(holders: &[Holder], size: usize) -> Vec<Vec<&Holder>> {
    let is_valid = |set: &Vec<&Holder>| {
        set.iter().map(|holder| holder.index).all_unique() && set.iter().map(|holder| holder.operator).all_unique()
    };
    holders.iter().combinations(size).take(MAX_SUBSET_COUNT).filter(is_valid).collect()
}

/// Returns the unverified shard at `missing_index`, or the helpers that sent no term.
pub(super) async fn request_shard(
    node: &Node,
    group: GroupId,
    key: EnvelopeKey,
    missing_index: u8,
    helpers: &[&Holder],
    overrides_claims: bool,
    is_dry_run: bool,
) -> Result<Vec<u8>, Vec<RelayIndex>> {
    let nonce = node.rng.lock().random();
    let request = TermRequest {
        key,
        missing_index,
        helpers: helpers.iter().map(|holder| (holder.relay, holder.index)).collect(),
        nonce,
        overrides_claims,
        is_dry_run,
    };
    let responses = join_all(
        helpers.iter().map(|holder| node.rpc.call_peer(holder.relay, group, Request::GetTerm(request.clone()))),
    )
    .await;
    let (terms, failed_helpers): (Vec<_>, Vec<_>) = std::iter::zip(helpers, responses)
        .map(|(holder, response)| if let Some(Response::Term(term)) = response { Ok(term) } else { Err(holder.relay) })
        .partition_result();
    if failed_helpers.is_empty() { Ok(combine_terms(node.parameters.coding, &terms)) } else { Err(failed_helpers) }
}

/// When this relay first saw each defect for which it is a candidate.
pub(super) type DefectTimes = BTreeMap<EnvelopeKey, Instant>;

/// Rebuilds the `defects` for which it is this relay's turn. With m indexes missing, the first m candidates start at
/// once, and each further m one takeover timeout later.
pub(super) async fn repair_defects(group_view: &GroupView<'_>, defects: &[Defect], first_seen_times: &mut DefectTimes) {
    let previous_times = std::mem::take(first_seen_times);
    let (timers, mut due_keys) = (group_view.node.timers, Vec::new());
    for defect in defects {
        let Some(position) = defect.candidate_position else { continue };
        let turn = (usize::from(position) / defect.missing_count) as u32;
        let first_seen_at = previous_times.get(&defect.key).copied().unwrap_or_else(Instant::now);
        first_seen_times.insert(defect.key, first_seen_at);
        if let Some(delay) = first_seen_at.elapsed().checked_sub(timers.takeover_timeout * turn) {
            due_keys.push((defect.key, delay));
        }
    }
    let batch = &RepairBatch {
        group_view,
        successful_helpers: Mutex::default(),
        deadline: Mutex::new(Instant::now() + group_view.node.timers.round_interval),
    };
    futures::stream::iter(due_keys)
        .take_while(|_| std::future::ready(Instant::now() < *batch.deadline.lock()))
        .for_each_concurrent(MAX_CONCURRENT_REPAIRS, |(key, delay)| async move {
            let _permit = group_view.node.repair_limiter.acquire_permit().await;
            // Boxed, so that a repair that waits for a permit takes little memory.
            let result = Box::pin(batch.repair_envelope(key, delay)).await;
            if result.is_err_and(|error| !matches!(error, StoreError::ShareUsed)) {
                *batch.deadline.lock() = Instant::now();
            }
        })
        .await;
}

struct RepairBatch<'a> {
    group_view: &'a GroupView<'a>,
    /// The helpers of the last success. They are tried first, so a lying holder spoils few attempts.
    successful_helpers: Mutex<Vec<RelayIndex>>,
    /// No repair starts after it. A full or failing store ends the batch early, and the next candidate takes over.
    deadline: Mutex<Instant>,
}

impl RepairBatch<'_> {
    /// `delay` is the time since this relay's turn began.
    async fn repair_envelope(&self, key: EnvelopeKey, delay: Duration) -> Result<(), StoreError> {
        let GroupView { node, group, .. } = *self.group_view;
        let may_wait = delay < node.timers.round_interval * MAX_DEFERRAL_ROUNDS;
        let overrides_claims = delay >= node.timers.retry_interval * CLAIM_OVERRIDE_RETRIES;
        let mut probe = probe_envelope(node, group, key).await;
        let needs_late_peer = probe.has_late_peer && list_helper_sets(&probe.holders, node.required_count()).is_empty();
        if needs_late_peer {
            probe = probe_envelope_with_grace(node, group, key).await;
        }
        let Some(grants) = probe.merge_grants(Vec::new()) else { return Ok(()) };
        let Some(index) = select_index(self.group_view, &probe, &grants) else { return Ok(()) };
        if node.has_fragment(group, key) || (may_wait && is_repair_in_progress(self.group_view, &probe, &grants, index))
        {
            return Ok(());
        }
        // If the helpers caused the earlier failure, each takeover would bind one more candidate to `index` in vain.
        let needs_dry_run = is_takeover(self.group_view, &probe, &grants, index);
        // Every helper refuses a set that has a relay of this operator, a counted holder of `index`, or a barred operator.
        let local_member = self.group_view.members.iter().find(|member| member.is_local);
        let mut holders = std::mem::take(&mut probe.holders);
        holders.retain(|holder| {
            local_member.is_none_or(|member| member.operator != holder.operator)
                && (holder.index != index || !holder.is_counted)
                && probe.is_allowed(&grants, &holder.operator, holder.index)
        });
        probe.holders = holders;
        let successful_helpers = self.successful_helpers.lock().clone();
        probe.holders.sort_by_key(|holder| {
            (holder.index == index, !successful_helpers.contains(&holder.relay), !holder.is_counted)
        });
        // With a grant of one index and a fragment of another, this relay could never be a helper.
        node.replica().reserve_index(group, key.prefix, index).await;
        if let Some(fragment) =
            self.rebuild_fragment(&probe, index, overrides_claims, needs_dry_run, needs_late_peer).await
            && node.replica().put_repaired_fragment(&fragment)? == PutOutcome::Stored
        {
            node.replica().set_grants(group, key, &grants)?;
            node.commit_in_group().await?;
            node.metrics.repaired_fragments.inc();
        }
        Ok(())
    }

    async fn rebuild_fragment(
        &self,
        probe: &Probe,
        index: u8,
        overrides_claims: bool,
        needs_dry_run: bool,
        needs_late_peer: bool,
    ) -> Option<Fragment> {
        let GroupView { node, group, .. } = *self.group_view;
        let mut unavailable_helpers = BTreeSet::new();
        let mut helper_sets = list_helper_sets(&probe.holders, node.required_count());
        if let Some((_, other_sets)) = helper_sets.split_first_mut() {
            rand::seq::SliceRandom::shuffle(other_sets, &mut *node.rng.lock());
        }
        for _ in 0..MAX_ATTEMPT_COUNT {
            // An honest helper also refuses if another of its set has lied to it. So an overdue repair tries every set.
            let is_available =
                |set: &Vec<&Holder>| set.iter().all(|holder| !unavailable_helpers.contains(&holder.relay));
            let fallback_position = (overrides_claims && !helper_sets.is_empty()).then_some(0);
            let helpers = helper_sets.remove(helper_sets.iter().position(is_available).or(fallback_position)?);
            let manifest_source = helpers[probe.key.prefix.0 as usize % helpers.len()].relay;
            let send_requests =
                |is_dry_run| request_shard(node, group, probe.key, index, &helpers, overrides_claims, is_dry_run);
            let mut shard = send_requests(needs_dry_run).await;
            if needs_dry_run && shard.is_ok() {
                shard = send_requests(false).await;
            }
            let options = RequestOptions { is_paced: true, is_peer_required: needs_late_peer };
            let manifest = match shard {
                Ok(_) => node.rpc.send_request(manifest_source, group, Request::GetManifest(probe.key), options).await,
                Err(_) => None,
            };
            match (manifest, shard) {
                (Some(Response::Manifest(manifest)), Ok(data)) => {
                    let fragment = Fragment { manifest: *manifest, index, data };
                    if self.is_valid_fragment(&fragment, probe.key) {
                        *self.successful_helpers.lock() = helpers.iter().map(|holder| holder.relay).collect();
                        return Some(fragment);
                    }
                }
                (_, Ok(_)) => unavailable_helpers.extend([manifest_source]),
                (_, Err(failed_helpers)) => unavailable_helpers.extend(failed_helpers),
            }
            node.metrics.failed_repair_attempts.inc();
        }
        None
    }

    /// Applies every check of a put, so that colluding holders cannot use repair for unpaid storage.
    fn is_valid_fragment(&self, fragment: &Fragment, key: EnvelopeKey) -> bool {
        let GroupView { node, group, .. } = *self.group_view;
        let manifest = &fragment.manifest.public;
        let directory = node.get_directory();
        GroupId::from(manifest) == group
            && EnvelopeKey::from(&fragment.manifest) == key
            && node.get_live_epochs().contains(&group.epoch.0)
            && directory
                .get_issuer_key(&manifest.token.issuer_key_id)
                .is_some_and(|key| verify_put(fragment.clone(), &key.verifier, &node.parameters).is_ok())
    }
}
