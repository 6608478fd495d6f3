//! One round of anti-entropy and repair in one group.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::{OptionFuture, join_all};
use gullwing_protocol::directory::{RelayEntry, RelayIndex};
use rand::RngExt as _;
use rand::seq::IndexedRandom as _;
use tokio::time::Instant;

use super::audit::{audit_envelope, list_suspected_peers};
use super::gaps::report_gaps;
use super::group_view::{GroupView, Member, has_departed};
use super::hints::recover_hints;
use super::index_scan::{IndexScan, MAX_DEFECT_COUNT, scan_indexes};
use super::node::Node;
use super::probe::probe_envelope;
use super::repair::{DefectTimes, repair_defects};
use super::repair_time::{
    Confirmation, inherit_repair_time, list_lagging_successors, record_abandoned_seals, would_conceal_loss,
};
use super::rpc::MIN_REQUEST_TIMEOUT;
use super::tombstones::{FetchedDigests, fetch_tombstones, look_up_tombstones};
use super::turns::{CheckedDigests, list_due_holders};
use super::wire::{Gap, Request};
use crate::store::{EnvelopeKey, GroupId, KeyRange};

/// One in this many rounds audits a random envelope.
const AUDIT_PERIOD: u32 = 64;
/// The most rounds between two audits, which bounds the time for which a holder can claim fragments that it lacks.
const MAX_AUDIT_INTERVAL_ROUNDS: u32 = 48;
/// One in this many rounds lists every envelope.
const EXHAUSTIVE_PERIOD: u32 = 512;
/// The round intervals after which an exclusion, or one member's failure during a scan, can delay a repair again.
const DELAY_COOLDOWN_ROUNDS: u32 = 10;
/// The consecutive unfinished rounds after which a round stops waiting for peers to act.
const MAX_WAIT_ROUND_COUNT: u32 = 3;
/// One in this many unfinished rounds of a hand-over is logged.
const WAIT_LOG_PERIOD: u32 = 60;
/// The most defects for which a round asks for tombstones by token.
const MAX_DEFECT_LOOKUP_COUNT: usize = 256;
/// The number of fragments above which a scan needs a permit.
const LARGE_GROUP_SIZE: u32 = 1024;
/// The most defects whose takeover timeouts keep running while scans cover other parts of the group.
const MAX_DEFECT_TIME_COUNT: usize = 16 * MAX_DEFECT_COUNT;

/// What a relay remembers of a group between rounds.
#[derive(Default)]
pub(super) struct GroupHistory {
    /// Whether the next scan lists every range. A lying member can choose its digests so that the sums are zero,
    /// so they are not trusted when there is other evidence of a loss.
    pub is_exhaustive: bool,
    /// Whether the next round is this relay's [turn](super::turns).
    pub has_turn: bool,
    /// The periodic rounds that the turns of others have replaced since the last round.
    pub skipped_round_count: u32,
    pub unfinished_round_count: u32,
    /// [`IndexScan::has_sole_copy`] of the last scan.
    pub has_sole_copy: bool,
    /// See [`IndexScan::next_start_key`].
    scan_start_key: Option<u64>,
    confirmation: Confirmation,
    rounds_since_audit: u32,
    fetched_digests: FetchedDigests,
    checked_digests: CheckedDigests,
    defect_times: DefectTimes,
    /// The fragment count of each counted member at the last scan.
    fragment_counts: Option<BTreeMap<RelayIndex, u32>>,
    /// The uncounted members that had fragments at the last scan.
    uncounted_holders: BTreeSet<RelayIndex>,
    /// Since when the scan has been postponed for a silent member.
    postponed_since: Option<Instant>,
    /// When a new exclusion last deferred the repairs.
    repairs_deferred_at: Option<Instant>,
    /// Since when each undecided member has given no summary.
    undecided_since: BTreeMap<RelayIndex, Instant>,
    /// When the failure of each member during a scan last explained a missing index.
    scan_failure_times: BTreeMap<RelayIndex, Instant>,
}

#[derive(Default)]
pub(super) struct RoundOutcome {
    /// Whether nothing remains to be done. For a retiring relay, that includes the hand-over.
    pub is_finished: bool,
    /// Whether the scan waits for a silent member.
    pub is_postponed: bool,
    /// Whether the next periodic round is expected to find nothing that another member's would not.
    pub is_settled: bool,
    /// The active members that have recently fallen silent.
    pub silent_members: Vec<RelayIndex>,
    /// Whether a peer relies on turns, if the round has asked.
    pub has_relying_peer: Option<bool>,
}

pub(super) async fn run_round(node: &Node, group: GroupId, history: &mut GroupHistory) -> RoundOutcome {
    if node.get_directory().find_relay(&node.id).is_some_and(RelayEntry::has_handed_over) {
        // The fragments are from a restored disk. No member would tell this relay of their deletion.
        node.replica().erase_fragments(group);
        return RoundOutcome { is_finished: node.store.commit().await.is_ok(), ..RoundOutcome::default() };
    }
    if history.is_still_postponed(node, group).await {
        return RoundOutcome { is_postponed: true, ..RoundOutcome::default() };
    }
    node.metrics.replication_rounds.inc();
    let is_retiring = node.retirement.is_cancelled();
    if is_retiring {
        // The scan must see the last puts. If this commit fails, they are refused.
        node.store.commit().await.ok();
    }
    let count_damaged_records = || node.store.get_statistics().damaged_record_count;
    let initial_damage =
        is_retiring.then(|| (node.replica().may_have_unreadable_fragments(group.epoch), count_damaged_records()));
    let mut group_view = GroupView::collect(node, group, history.has_turn).await;
    inherit_repair_time(&group_view);
    recover_hints(&group_view).await;
    // If the digests are forged, this relay's exhaustive scan finds that after the departure timeout.
    let is_balanced = group_view.has_balanced_digests();
    if !is_balanced && history.has_newly_silent_holder(&group_view) {
        notify_candidates(&group_view).await;
    }
    // Helpers that still count the excluded member refuse its index, while the others' grants bind the requester.
    let is_repair_deferred = history.defer_repairs(&group_view);
    if is_repair_deferred {
        send_round_requests(&group_view, group_view.list_peers().map(|peer| (peer.index, false)).collect()).await;
    }
    history.expire_undecided_members(&mut group_view);
    let erased_count = node.metrics.erased_stale_fragments.get();
    fetch_tombstones(&group_view, &mut history.fetched_digests).await;
    let is_postponed = history.postpone_scan(&group_view);
    let mut is_finished =
        !is_postponed && restore_redundancy(&group_view, history, is_retiring, is_repair_deferred).await;
    if node.metrics.erased_stale_fragments.get() != erased_count {
        is_finished &= node.store.commit().await.is_ok();
    }
    // The scan omits an unreadable fragment, which may be restored before its group is erased.
    is_finished &= initial_damage.is_none_or(|damage| damage == (false, count_damaged_records()));
    is_finished &= !group_view.has_refusal || history.unfinished_round_count > 2 * MAX_WAIT_ROUND_COUNT;
    history.unfinished_round_count =
        if is_finished { 0 } else { history.unfinished_round_count.saturating_add((!is_postponed).into()) };
    if is_retiring && !is_postponed && history.unfinished_round_count % WAIT_LOG_PERIOD == 2 * MAX_WAIT_ROUND_COUNT {
        tracing::info!(
            epoch = %group.epoch,
            silent_member_count = group_view.count_missing_members(),
            "retiring: a hand-over is waiting for other relays, at most until its epoch expires"
        );
    }
    let has_report = |member: &Member| !member.summary.suspects.is_empty() || !member.summary.gaps.is_empty();
    let has_suspicion = group_view.members.iter().any(has_report) || !list_suspected_peers(&group_view).is_empty();
    let is_settled = is_finished && group_view.absent_count == 0 && !has_suspicion;
    if std::mem::take(&mut history.has_turn) {
        // The other holders need not wait for a silent member that has no index to contribute.
        let lacks_no_index = (is_finished || is_postponed) && is_balanced && group_view.has_majority();
        let is_settled = is_settled || (lacks_no_index && !has_suspicion && !group_view.has_refusal);
        let holders = list_due_holders(&group_view, is_settled, &mut history.checked_digests).await;
        send_round_requests(&group_view, holders.into_iter().map(|holder| (holder, false)).collect()).await;
    }
    // Only a holder's scans notice that the sender has completed a seal.
    let watches_seal = !node.replica().list_abandoned_seals(group).is_empty()
        && group_view.directory.timestamp() < node.parameters.calendar.get_put_cutoff(group.epoch);
    RoundOutcome {
        is_finished,
        is_postponed,
        is_settled: is_settled && !watches_seal,
        has_relying_peer: Some(group_view.list_peers().any(|peer| peer.summary.relies_on_turns)),
        silent_members: group_view.undecided_members.clone(),
    }
}

impl GroupHistory {
    /// Returns whether the last round was postponed, and all members for which it waited are still undecided. Only they
    /// are asked: when 5% of the relays fail, half of all groups wait.
    async fn is_still_postponed(&self, node: &Node, group: GroupId) -> bool {
        let timeout = node.timers.departure_timeout;
        let Some(postponed_since) = self.postponed_since.filter(|time| time.elapsed() < timeout) else { return false };
        let checks = self.undecided_since.iter().map(|(&relay, &undecided_since)| async move {
            node.get_directory().is_relay_active(relay)
                && node.rpc.call_peer(relay, group, Request::GetSummary).await.is_none()
                && !has_departed(node, relay)
                && postponed_since.min(undecided_since).elapsed() < timeout
        });
        !join_all(checks).await.contains(&false)
    }

    /// Returns the time until a request can show that the first of the awaited members has departed.
    pub(crate) fn get_departure_check_delay(&self, node: &Node) -> Option<Duration> {
        let silence_starts =
            self.undecided_since.keys().filter_map(|&relay| node.rpc.get_peer_status(relay).get_silence_start());
        let check_time = silence_starts.min()? + node.timers.departure_timeout - MIN_REQUEST_TIMEOUT;
        check_time.checked_duration_since(Instant::now())
    }

    /// Treats as departed the members that keep ending their silence, but give no summary.
    fn expire_undecided_members(&mut self, group_view: &mut GroupView<'_>) {
        self.undecided_since.retain(|relay, _| group_view.undecided_members.contains(relay));
        let timeout = group_view.node.timers.departure_timeout;
        group_view
            .undecided_members
            .retain(|&relay| self.undecided_since.entry(relay).or_insert_with(Instant::now).elapsed() < timeout);
    }

    /// Returns whether to wait for an undecided member. The wait is bounded, since one can follow another.
    fn postpone_scan(&mut self, group_view: &GroupView<'_>) -> bool {
        self.postponed_since =
            (!group_view.undecided_members.is_empty()).then(|| self.postponed_since.unwrap_or_else(Instant::now));
        self.postponed_since.is_some_and(|time| time.elapsed() < group_view.node.timers.departure_timeout)
    }

    /// Returns whether a new exclusion defers this round's repairs. Two lying members can cause one in every round.
    fn defer_repairs(&mut self, group_view: &GroupView<'_>) -> bool {
        let cooldown = group_view.node.timers.round_interval * DELAY_COOLDOWN_ROUNDS;
        let is_deferred =
            group_view.has_new_exclusion && self.repairs_deferred_at.is_none_or(|time| time.elapsed() >= cooldown);
        if is_deferred {
            self.repairs_deferred_at = Some(Instant::now());
        }
        is_deferred
    }

    /// Returns the number of undecided members that may hold fragments. Each explains one missing index of an envelope.
    fn count_undecided_holders(&self, group_view: &GroupView<'_>) -> usize {
        group_view.undecided_members.iter().filter(|relay| self.may_hold_fragments(relay)).count()
    }

    fn has_newly_silent_holder(&self, group_view: &GroupView<'_>) -> bool {
        let is_new = |relay| !self.undecided_since.contains_key(relay);
        group_view.undecided_members.iter().any(|relay| is_new(relay) && self.may_hold_fragments(relay))
    }

    /// The counts of a group that was still empty say nothing about its later holders, nor do old ones.
    fn may_hold_fragments(&self, relay: &RelayIndex) -> bool {
        let counts = self.fragment_counts.as_ref().filter(|counts| counts.values().any(|&count| count > 0));
        self.skipped_round_count > 0 || counts.is_none_or(|counts| counts.get(relay) != Some(&0))
    }

    /// Returns the number of members that failed during `scan`, and are not in their cooldown. They may have begun a
    /// restart after their summary, so each explains one missing index for one round.
    fn record_scan_failures(&mut self, node: &Node, scan: &IndexScan) -> usize {
        self.scan_failure_times.retain(|_, time| time.elapsed() < node.timers.round_interval * DELAY_COOLDOWN_ROUNDS);
        let previous_count = self.scan_failure_times.len();
        for &relay in &scan.failed_members {
            self.scan_failure_times.entry(relay).or_insert_with(Instant::now);
        }
        self.scan_failure_times.len() - previous_count
    }

    /// Returns whether an uncounted member with fragments has appeared since the last scan. It changes no sum of digests,
    /// but can make an envelope recoverable whose other fragments are spare.
    fn update_uncounted_holders(&mut self, group_view: &GroupView<'_>) -> bool {
        let holders = group_view.list_peers().filter(|peer| !peer.is_counted && peer.summary.fragments.count > 0);
        let previous_holders = std::mem::replace(&mut self.uncounted_holders, holders.map(|peer| peer.index).collect());
        !self.uncounted_holders.is_subset(&previous_holders)
    }

    /// Returns whether, since the last scan, a holder has left or a member has gained or lost much of the group.
    fn update_fragment_counts(&mut self, group_view: &GroupView<'_>) -> bool {
        let counted_members = group_view.members.iter().filter(|member| member.is_counted);
        let counts: BTreeMap<_, _> =
            counted_members.map(|member| (member.index, member.summary.fragments.count)).collect();
        let threshold = group_view.node.build_summary(group_view.group).fragments.count / 2;
        let Some(previous_counts) = self.fragment_counts.replace(counts.clone()) else { return false };
        let get_change = |relay| {
            i64::from(counts.get(relay).copied().unwrap_or(0))
                - i64::from(previous_counts.get(relay).copied().unwrap_or(0))
        };
        // Puts and deletions change every holder's count alike.
        let local_change =
            group_view.members.iter().find(|member| member.is_local).map_or(0, |member| get_change(&member.index));
        let is_large = |change: i64| change.unsigned_abs().min(change.abs_diff(local_change)) > threshold.into();
        let may_have_held = |count: u32| count > 0 || self.skipped_round_count > 0;
        previous_counts.iter().any(|(relay, &count)| may_have_held(count) && !counts.contains_key(relay))
            || counts.keys().chain(previous_counts.keys()).map(get_change).any(is_large)
    }
}

/// Scans the indexes and acts on the result. Returns whether nothing remains to be done.
async fn restore_redundancy(
    group_view: &GroupView<'_>,
    history: &mut GroupHistory,
    is_retiring: bool,
    is_repair_deferred: bool,
) -> bool {
    let GroupView { node, group, .. } = *group_view;
    if !is_retiring && !group_view.members.iter().any(|member| member.is_local && member.is_counted) {
        return true;
    }
    let is_large =
        group_view.members.iter().filter(|member| member.summary.fragments.count > LARGE_GROUP_SIZE).count() > 1;
    let _permit = OptionFuture::from(is_large.then(|| node.large_scan_permits.acquire())).await;
    let mut undecided_holder_count = history.count_undecided_holders(group_view);
    history.is_exhaustive |= history.update_uncounted_holders(group_view);
    let is_exhaustive = history.update_fragment_counts(group_view) || history.is_exhaustive || is_retiring;
    // While a defect remains, the listings would be in vain.
    let is_confirming = history.unfinished_round_count == 0 && history.confirmation.is_scan_due(group_view);
    let start_key = history.scan_start_key.unwrap_or(u64::MAX);
    let mut scan = scan_indexes(group_view, is_exhaustive || is_confirming, start_key).await;
    history.scan_start_key = scan.next_start_key;
    history.has_sole_copy = scan.has_sole_copy;
    undecided_holder_count += history.record_scan_failures(node, &scan);
    let is_overdue = history.unfinished_round_count >= MAX_WAIT_ROUND_COUNT;
    look_up_tombstones(group_view, &list_possibly_deleted(&scan, is_overdue)).await;
    for &key in &scan.unrecoverable_keys {
        node.metrics.erased_stale_fragments.inc_by(node.replica().apply_version_1_tombstone(group, key).into());
    }
    let erased_keys: BTreeSet<_> = scan.incomplete_keys.extract_if(.., |key| !node.has_fragment(group, *key)).collect();
    scan.defects.retain(|defect| !erased_keys.contains(&defect.key));
    record_abandoned_seals(group_view, &scan);
    if is_exhaustive || is_confirming {
        history.confirmation.confirm_repairs(group_view, &scan).await;
    }
    scan.defects.retain(|defect| defect.missing_count > undecided_holder_count);

    let is_replicated = request_rounds(group_view, &scan, is_exhaustive, history.unfinished_round_count > 0).await;
    // An undecided member only suspends a defect. Otherwise it could restart the takeover timeouts at will.
    // So does a scan that stops before it reaches the defect.
    let is_partial = scan.next_start_key.is_some() && history.defect_times.len() < MAX_DEFECT_TIME_COUNT;
    let suspended_times = (undecided_holder_count > 0 || is_partial).then(|| history.defect_times.clone());
    if !is_repair_deferred {
        repair_defects(group_view, &scan.defects, &mut history.defect_times).await;
    }
    history.defect_times.extend(suspended_times.into_iter().flatten());
    history.is_exhaustive = is_exhaustive && (!scan.defects.is_empty() || undecided_holder_count > 0);
    if is_retiring {
        // An envelope that looks unrecoverable may have holders that did not answer.
        let may_abandon_envelopes = scan.incomplete_keys.is_empty() || (is_overdue && group_view.absent_count == 0);
        return group_view.has_majority()
            && node.is_recent_at_retirement(group_view.directory.timestamp())
            && !scan.has_sole_copy
            && !would_conceal_loss(node, &group_view.directory, group)
            && may_abandon_envelopes
            && (is_replicated || is_overdue);
    }
    let incomplete_envelope = run_due_audit(group_view, history, &scan, is_overdue).await;
    let overdue_gap = is_overdue.then(|| find_first_gap(group_view, &scan)).flatten();
    report_gaps(group_view, overdue_gap, incomplete_envelope.filter(|_| undecided_holder_count == 0)).await;
    // Digests that hide a corroborated gap are forged.
    history.is_exhaustive |= scan.defects.is_empty() && node.gaps.lock().has_corroborated_gap(group);
    history.is_exhaustive |= node.rng.lock().random_ratio(1, EXHAUSTIVE_PERIOD);
    scan.defects.is_empty() && undecided_holder_count == 0
}

/// Returns a missing index of the first defect of which this relay has a fragment.
fn find_first_gap(group_view: &GroupView<'_>, scan: &IndexScan) -> Option<Gap> {
    let mut gaps =
        scan.defects.iter().filter_map(|defect| Some(Gap { key: defect.key, index: defect.first_missing_index? }));
    gaps.find(|gap| group_view.node.has_fragment(group_view.group, gap.key))
}

/// Returns the audited envelope if it lacks an index.
async fn run_due_audit(
    group_view: &GroupView<'_>,
    history: &mut GroupHistory,
    scan: &IndexScan,
    is_overdue: bool,
) -> Option<EnvelopeKey> {
    let suspected_peers = list_suspected_peers(group_view);
    // Skipped rounds count, except at a relay with only a few hedged puts. As many may be skipped again.
    let skipped_count = std::mem::take(&mut history.skipped_round_count) * u32::from(group_view.is_main_holder());
    history.rounds_since_audit = history.rounds_since_audit.saturating_add(1 + skipped_count);
    let is_audit_due = is_overdue
        || history.rounds_since_audit.saturating_add(skipped_count) >= MAX_AUDIT_INTERVAL_ROUNDS
        || !suspected_peers.is_empty()
        || group_view.node.rng.lock().random_ratio(AUDIT_PERIOD.min(1 + skipped_count), AUDIT_PERIOD);
    let key = is_audit_due.then(|| select_audited_envelope(group_view, scan))??;
    history.rounds_since_audit = 0;
    let probe = probe_envelope(group_view.node, group_view.group, key).await;
    let is_incomplete = probe.list_missing_indexes(None).next().is_some();
    audit_envelope(group_view, probe, &suspected_peers).await;
    is_incomplete.then_some(key)
}

/// Returns the incomplete envelopes whose tombstones are worth asking for. Many defects at once mean a departure, and the
/// probe before each repair finds a tombstone too.
fn list_possibly_deleted(scan: &IndexScan, is_overdue: bool) -> Vec<EnvelopeKey> {
    let is_departure = scan.defects.len() > MAX_DEFECT_LOOKUP_COUNT && !is_overdue;
    let skipped: BTreeSet<_> = scan.defects.iter().filter(|_| is_departure).map(|defect| defect.key).collect();
    scan.incomplete_keys.iter().copied().filter(|key| !skipped.contains(key)).collect()
}

/// Asks for a round at the peers that have something to rebuild or to fetch, since a relay without fragments of a group
/// runs few or none by itself. Returns whether every tombstone replica has at least as many tombstones as this relay,
/// and the successors of a retiring relay have its repair time.
async fn request_rounds(group_view: &GroupView<'_>, scan: &IndexScan, is_exhaustive: bool, is_retry: bool) -> bool {
    let tombstone_count =
        group_view.members.iter().find(|member| member.is_local).map_or(0, |member| member.summary.tombstones.count);
    let lagging_replicas: Vec<_> = group_view
        .list_tombstone_replicas()
        .filter(|member| member.summary.tombstones.count < tombstone_count)
        .collect();
    let is_retiring = group_view.node.retirement.is_cancelled();
    let idle_replicas = lagging_replicas.iter().filter(|member| is_retiring || member.summary.fragments.count == 0);
    let mut requests: BTreeMap<_, _> = idle_replicas.map(|member| (member.index, false)).collect();
    let lagging_successors = is_retiring.then(|| list_lagging_successors(group_view)).flatten();
    requests.extend(lagging_successors.iter().flatten().map(|member| (member.index, false)));
    if !scan.defects.is_empty() {
        let candidates = scan.candidate_positions.iter().filter(|&(_, &is_needed)| is_needed || is_retry);
        let candidates = candidates.map(|(&position, _)| &group_view.members[position]);
        let candidates = candidates.filter(|member| member.is_candidate || is_retry);
        requests.extend(candidates.filter(|member| !member.is_local).map(|member| (member.index, is_exhaustive)));
    }
    send_round_requests(group_view, requests).await;
    lagging_replicas.is_empty() && lagging_successors.is_none()
}

/// Asks for a round at the first candidates that lack most of the group, as soon as a holder is silent. Each relay measures
/// a silence itself, and otherwise their departure timeouts would start only when this relay's has ended.
async fn notify_candidates(group_view: &GroupView<'_>) {
    let local_count = group_view.node.build_summary(group_view.group).fragments.count;
    let candidates = group_view
        .list_peers()
        .filter(|peer| peer.is_candidate && peer.summary.fragments.count < local_count.div_ceil(2))
        .take(group_view.count_needed_candidates(group_view.undecided_members.len()));
    send_round_requests(group_view, candidates.map(|peer| (peer.index, false)).collect()).await;
}

/// `requests` has, for each peer, whether its round must be exhaustive.
async fn send_round_requests(group_view: &GroupView<'_>, requests: BTreeMap<RelayIndex, bool>) {
    let GroupView { node, group, .. } = *group_view;
    let send_request = |(peer, is_exhaustive)| node.rpc.call_peer(peer, group, Request::StartRound { is_exhaustive });
    join_all(requests.into_iter().map(send_request)).await;
}

/// Returns a random stored envelope, preferring one whose repair a false claim may be blocking.
fn select_audited_envelope(group_view: &GroupView<'_>, scan: &IndexScan) -> Option<EnvelopeKey> {
    let mut rng = group_view.node.rng.lock();
    scan.incomplete_keys.choose(&mut *rng).copied().or_else(|| {
        let ranges = [KeyRange { first: rng.random(), last: u64::MAX }, KeyRange::ALL];
        let entry = ranges
            .into_iter()
            .find_map(|range| group_view.node.replica().list_fragments(group_view.group, range, 1).pop())?;
        (entry.age_s >= group_view.node.timers.min_repair_age_s).then_some(entry.key)
    })
}
