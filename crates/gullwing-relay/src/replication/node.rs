//! The state that the replication task's rounds and request handlers share.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use gullwing_protocol::directory::{DirectoryView, RelayEntry, RelayIndex};
use gullwing_protocol::genesis::Parameters;
use gullwing_protocol::placement::Placement;
use gullwing_protocol::signature::NodeId;
use gullwing_protocol::time::Timestamp;
use gullwing_runtime::clock::Clock;
use parking_lot::Mutex;
use rand::SeedableRng as _;
use rand::rngs::StdRng;
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::audit::Suspicions;
use super::gaps::Gaps;
use super::helper::HelperState;
use super::hint_table::HintTable;
use super::repair::RepairLimiter;
use super::rpc::Rpc;
use super::turns::Turns;
use super::wire::{Header, Summary};
use super::{CatchUpStatus, ReplicationContext, ReplicationMetrics};
use crate::store::{EnvelopeKey, GroupId, Inventory, KeyRange, Replica, Store, StoreError};

/// The most large groups whose defects, of up to 1.5 MB per group, are in memory at once.
const MAX_CONCURRENT_LARGE_SCANS: usize = 24;

/// Intervals that follow the directory interval, down to floors that network timeouts set. The values in the
/// descriptions are those of the default directory interval.
#[derive(Debug, Clone, Copy)]
pub(super) struct Timers {
    /// Between the rounds of a group with fragments: 60 s.
    pub round_interval: Duration,
    /// Before an unfinished round is repeated: 15 s.
    pub retry_interval: Duration,
    /// Before the next candidate takes over a repair: 15 s. It exceeds one request's timeout, because a candidate that
    /// starts needlessly is bound to that index.
    pub takeover_timeout: Duration,
    /// After which a silent member counts as departed, although the directory lists it as active: 24 s.
    pub departure_timeout: Duration,
    /// The age below which a token may lack indexes because its sender is still putting them: 10 s.
    pub min_repair_age_s: u8,
}

impl Timers {
    fn new(parameters: &Parameters) -> Self {
        let interval = parameters.directory_interval().min(Duration::from_secs(60));
        Self {
            round_interval: interval.max(Duration::from_secs(4)),
            retry_interval: (interval / 4).max(Duration::from_secs(1)),
            takeover_timeout: (interval / 4).max(Duration::from_secs(3)),
            departure_timeout: (interval * 2 / 5).max(Duration::from_secs(4)),
            min_repair_age_s: (interval / 6).as_secs().max(3) as u8,
        }
    }
}

pub(super) struct Node {
    pub id: NodeId,
    pub parameters: Parameters,
    pub timers: Timers,
    pub store: Arc<dyn Store>,
    pub clock: Arc<dyn Clock>,
    pub rng: Mutex<StdRng>,
    pub rpc: Rpc,
    pub metrics: ReplicationMetrics,
    pub retirement: CancellationToken,
    pub retirement_started_at: OnceLock<Instant>,
    catch_up: CatchUpStatus,
    pub hints: HintTable,
    pub turns: Turns,
    pub helper: HelperState,
    pub repair_limiter: RepairLimiter,
    pub large_scan_permits: Semaphore,
    pub suspicions: Mutex<Suspicions>,
    pub gaps: Mutex<Gaps>,
    /// The groups for which a peer has asked for a round, and whether for an exhaustive one.
    pub requested_rounds: Mutex<BTreeMap<GroupId, bool>>,
    pub round_requested: Notify,
    /// Notified after an erasure that nothing else commits.
    pub maintenance_requested: Notify,
    /// Notified once relays of k operators have stated which version of the store they have seen.
    pub version_checked: Notify,
    directory: watch::Receiver<Arc<DirectoryView>>,
    /// The start of the process, by the calendar clock and by the monotonic one.
    process_start: (Timestamp, Instant),
}

impl Node {
    pub(crate) fn new(context: &mut ReplicationContext) -> Self {
        let parameters = context.genesis.parameters.clone();
        let timers = Timers::new(&parameters);
        Self {
            id: NodeId(context.identity.public_key()),
            timers,
            parameters,
            store: Arc::clone(&context.store),
            clock: Arc::clone(&context.clock),
            rpc: Rpc::new(
                &mut context.rng,
                timers.round_interval / 2,
                timers.departure_timeout / 4,
                context.budget.clone(),
                context.metrics.clone(),
            ),
            rng: Mutex::new(StdRng::from_rng(&mut context.rng)),
            metrics: context.metrics.clone(),
            retirement: context.retirement.clone(),
            retirement_started_at: OnceLock::new(),
            hints: context.catch_up.hints().clone(),
            catch_up: context.catch_up.clone(),
            turns: Turns::default(),
            helper: HelperState::new(context.identity.clone()),
            repair_limiter: RepairLimiter::new(),
            large_scan_permits: Semaphore::new(MAX_CONCURRENT_LARGE_SCANS),
            suspicions: Mutex::default(),
            gaps: Mutex::default(),
            requested_rounds: Mutex::default(),
            round_requested: Notify::new(),
            maintenance_requested: Notify::new(),
            version_checked: Notify::new(),
            directory: context.directory.clone(),
            process_start: (context.clock.now(), Instant::now()),
        }
    }

    /// Commits after the other ready repairs have written. A commit need not yield, so each would have its own.
    pub(crate) async fn commit_in_group(&self) -> Result<(), StoreError> {
        tokio::task::yield_now().await;
        self.store.commit().await
    }

    pub(crate) fn get_directory(&self) -> Arc<DirectoryView> {
        Arc::clone(&self.directory.borrow())
    }

    /// Returns when the process started. `directory` corrects a clock that was behind.
    pub(crate) fn estimate_start_time(&self, directory: &DirectoryView) -> Timestamp {
        let (start_time, started_at) = self.process_start;
        start_time.max(directory.timestamp() - started_at.elapsed())
    }

    /// Returns the current time. `directory` corrects a clock that was behind.
    pub(crate) fn estimate_current_time(&self, directory: &DirectoryView) -> Timestamp {
        self.estimate_start_time(directory) + self.process_start.1.elapsed()
    }

    pub(crate) fn replica(&self) -> &dyn Replica {
        self.store.replica()
    }

    pub(crate) fn has_fragment(&self, group: GroupId, key: EnvelopeKey) -> bool {
        self.replica().has_fragment(group, key)
    }

    /// Returns k.
    pub(crate) fn required_count(&self) -> usize {
        self.parameters.coding.required_count.into()
    }

    /// Returns n.
    pub(crate) fn fragment_count(&self) -> u8 {
        self.parameters.coding.fragment_count
    }

    /// Returns the first n relays of the preference list.
    pub(crate) fn list_first_choices<'a>(&self, placement: &'a Placement) -> &'a [RelayIndex] {
        &placement.preference_list[..placement.preference_list.len().min(self.fragment_count().into())]
    }

    /// Returns the numbers of the epochs that can have fragments now.
    pub(crate) fn get_live_epochs(&self) -> RangeInclusive<u32> {
        let (calendar, now) = (self.parameters.calendar, self.clock.now());
        calendar.get_oldest_retained_epoch(now).0..=calendar.get_epoch(now + calendar.grace()).0
    }

    /// Returns whether a directory of `timestamp` was current when the retirement began, or is newer. An older one may
    /// omit members that hold fragments, or this relay, and then no token seems to need it.
    pub(crate) fn is_recent_at_retirement(&self, timestamp: Timestamp) -> bool {
        let is_recent = |start: &Instant| timestamp + start.elapsed() + self.timers.round_interval >= self.clock.now();
        self.retirement_started_at.get().is_some_and(is_recent)
    }

    pub(crate) fn build_header(&self) -> Header {
        Header {
            directory_version: self.directory.borrow().version(),
            is_retiring: self.retirement.is_cancelled(),
            store_version: self.replica().get_version(),
            receiver_store_version: 0,
        }
    }

    pub(crate) fn build_summary(&self, group: GroupId) -> Summary {
        let (mut suspects, gaps) = (self.suspicions.lock().list_suspects(group), self.gaps.lock());
        suspects.extend(gaps.list_suspects(group));
        Summary {
            fragments: self.replica().compute_digest(group, Inventory::Fragments, KeyRange::ALL),
            tombstones: self.replica().compute_digest(group, Inventory::Tombstones, KeyRange::ALL),
            suspects,
            gaps: gaps.list_reported(group),
            has_unreadable_fragments: self.replica().may_have_unreadable_fragments(group.epoch),
            // Only the catch-up reveals a rollback.
            has_unrepaired_loss: self.replica().find_unrepaired_loss(group).is_some()
                || !self.catch_up.is_caught_up(group.epoch, group.group),
            repair_time: Some(self.replica().get_repair_time(group)).filter(|time| time.0 > 0),
            relies_on_turns: self.turns.relies_on_turns(group),
        }
    }

    /// Returns, in rank order, this relay and the other members of `group` that are active or sent a packet recently.
    /// A retiring relay lists all, because other holders may be retiring, and so inactive, too.
    pub(crate) fn list_members<'a>(&self, directory: &'a DirectoryView, group: GroupId) -> Vec<&'a RelayEntry> {
        let placement = directory.get_placement(group.epoch, group.group);
        let members = placement.members.iter().filter_map(|&index| directory.get_relay(index));
        let was_seen =
            |relay: &RelayEntry| self.rpc.get_peer_status(relay.index).was_seen_within(self.timers.round_interval);
        members
            .filter(|relay| {
                relay.node.id == self.id || relay.is_active() || was_seen(relay) || self.retirement.is_cancelled()
            })
            .collect()
    }

    /// Returns whether the fragments of `relay` count towards the n of a token. If not, it can still be a helper.
    pub(crate) fn is_counted(&self, group: GroupId, relay: &RelayEntry) -> bool {
        let is_retiring = match relay.node.id == self.id {
            true => self.retirement.is_cancelled(),
            false => self.rpc.get_peer_status(relay.index).header.is_retiring,
        };
        relay.is_active()
            && !is_retiring
            && !self.suspicions.lock().is_excluded(group, relay.index)
            && self.gaps.lock().list_suspects(group).all(|suspect| suspect != relay.index)
    }
}
