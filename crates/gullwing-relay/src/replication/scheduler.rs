//! The decision when each group has a round.
//!
//! The periodic rounds of all groups start together, so that their requests to one peer share packets. A relay that
//! stores nothing sends nothing, except after a member's departure. One that stores many groups leaves most periodic
//! rounds to the [turns](super::turns) of other members.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt as _;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use gullwing_protocol::directory::{DirectoryView, RelayIndex};
use gullwing_protocol::time::{Epoch, Timestamp};
use rand::RngExt as _;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use super::catch_up::CatchUp;
use super::node::Node;
use super::repair_time::{date_losses, has_confirmed_departure, needs_confirmation, would_conceal_loss};
use super::round::{GroupHistory, RoundOutcome, run_round};
use super::turns::compute_slot;
use crate::membership::derive_stagger;
use crate::store::GroupId;

/// The most concurrent rounds. One takes about 10 KB, apart from its defects.
const MAX_CONCURRENT_ROUNDS: usize = 128;
/// A group with tombstones but no fragments has one periodic round in this many round intervals.
const TOMBSTONE_ROUND_PERIOD: u64 = 4;
/// A relay with at most this many groups skips no round. With more, a peer's silence soon shows in one of them.
const MAX_UNSHARED_GROUP_COUNT: usize = 4;
/// One in this many periodic rounds is never skipped. It audits, and marks spare fragments.
const UNSKIPPED_ROUND_PERIOD: u64 = 32;
/// The least time between the rounds of a group is the retry interval divided by this. It bounds what peers' requests
/// for rounds can cost.
const ROUND_SPACING_DIVISOR: u32 = 3;
/// The least time between two batches of rounds, in round-trip times. The slower the relays are, the fewer rounds they
/// run and the more requests share a packet, which leaves their CPU to clients.
const BATCH_SPACING_FACTOR: u32 = 4;
const MAX_BATCH_SPACING: Duration = Duration::from_secs(4);
/// The unfinished rounds of a group after which it is retried at the round interval.
const MAX_QUICK_RETRY_COUNT: u32 = 12;
/// The relays follow a directory version within this time for each placement group, 8 s by default.
const UPDATE_SPREAD_PER_GROUP: Duration = Duration::from_millis(1);

#[derive(Default)]
struct GroupSchedule {
    active_members: Vec<RelayIndex>,
    /// Moved into the round while one runs.
    history: GroupHistory,
    is_running: bool,
    has_relying_peer: bool,
    last_started_at: Option<Instant>,
    due_at: Option<Instant>,
}

pub(super) struct Scheduler<'a> {
    node: &'a Node,
    genesis_time: Timestamp,
    catch_up: CatchUp<'a>,
    groups: BTreeMap<GroupId, GroupSchedule>,
    /// Whether the relay stores enough groups to rely on turns.
    shares_rounds: bool,
    /// The groups that are due and not running.
    queue: BTreeSet<(Instant, GroupId)>,
    /// The rounds that were due at this time belong to the current batch.
    batch_time: Instant,
    rounds: FuturesUnordered<BoxFuture<'a, (GroupId, GroupHistory, RoundOutcome)>>,
    /// The groups that a retiring relay has not handed over yet.
    hand_over_groups: Option<BTreeSet<GroupId>>,
    /// The groups that it has handed over, and not yet erased.
    handed_over_groups: Vec<GroupId>,
    /// The newest live epoch when the hand-over first finished. No later one has a fragment here.
    last_stored_epoch: Option<u32>,
}

impl<'a> Scheduler<'a> {
    pub(crate) fn new(node: &'a Node, genesis_time: Timestamp, catch_up: CatchUp<'a>) -> Self {
        Self {
            node,
            genesis_time,
            catch_up,
            groups: BTreeMap::new(),
            shares_rounds: false,
            queue: BTreeSet::new(),
            batch_time: Instant::now(),
            rounds: FuturesUnordered::new(),
            hand_over_groups: None,
            handed_over_groups: Vec::new(),
            last_stored_epoch: None,
        }
    }

    /// Runs rounds until the relay is retiring and has handed everything over.
    pub(crate) async fn run_rounds(mut self, mut directory: watch::Receiver<Arc<DirectoryView>>) {
        let node = self.node;
        let mut next_tick = Instant::now() + node.timers.round_interval.mul_f64(node.rng.lock().random());
        // Relays that start together would otherwise have their tombstone rounds in the same minute.
        let mut tick_count = node.rng.lock().random_range(0..UNSKIPPED_ROUND_PERIOD);
        let mut next_slot = Instant::now() + compute_slot(node).1;
        let mut update_time = None;
        self.update_groups();
        while !self.finish_hand_over() {
            let deadlines = [self.start_due_rounds(), self.catch_up.poll_completion(), update_time];
            tokio::select! {
                biased;
                () = node.retirement.cancelled(), if self.hand_over_groups.is_none() => self.start_hand_over(),
                Ok(()) = directory.changed() => {
                    date_losses(node);
                    update_time = update_time.or(Some(Instant::now() + self.get_update_delay()));
                }
                Some((group, history, outcome)) = self.rounds.next() => self.finish_round(group, history, &outcome),
                () = sleep_until(deadlines.into_iter().flatten().fold(next_tick.min(next_slot), Instant::min)) => {}
                () = node.round_requested.notified() => self.schedule_requested_rounds(),
            }
            if update_time.take_if(|time| *time <= Instant::now() || self.hand_over_groups.is_some()).is_some() {
                self.update_groups();
            }
            if next_slot <= Instant::now() {
                next_slot = self.schedule_turns();
            }
            if next_tick <= Instant::now() {
                next_tick = Instant::now() + node.timers.round_interval;
                tick_count += 1;
                self.schedule_periodic_rounds(tick_count);
            }
        }
    }

    /// Returns how long after a directory version [`Self::update_groups`] runs. A catch-up must not end without its groups.
    fn get_update_delay(&self) -> Duration {
        let parameters = &self.node.parameters;
        let spread = (UPDATE_SPREAD_PER_GROUP * parameters.group_count).min(parameters.directory_interval() / 4);
        spread.mul_f64(derive_stagger(&self.node.id)) * self.catch_up.is_complete().into()
    }

    /// Follows the calendar and the directory, and schedules the groups whose active members have changed.
    fn update_groups(&mut self) {
        let epochs = self.node.get_live_epochs();
        let is_live = |group: &GroupId| epochs.contains(&group.epoch.0);
        self.groups.retain(|group, schedule| is_live(group) || schedule.is_running || schedule.due_at.is_some());
        self.hand_over_groups.iter_mut().for_each(|groups| groups.retain(is_live));
        self.node.suspicions.lock().remove_epochs_before(Epoch(*epochs.start()));
        self.node.gaps.lock().remove_epochs_before(Epoch(*epochs.start()));
        self.node.turns.remove_epochs_before(Epoch(*epochs.start()));
        let directory = self.node.get_directory();
        let stored_groups = if self.catch_up.is_complete() { self.list_stored_groups() } else { BTreeSet::new() };
        self.shares_rounds = stored_groups.len() > MAX_UNSHARED_GROUP_COUNT;
        for &group in stored_groups.union(&self.list_member_groups(&directory)) {
            // If a group has anything for a relay that stores nothing of it, the holders ask for a round.
            let needs_round = !self.catch_up.is_complete() || stored_groups.contains(&group);
            self.update_group(&directory, group, needs_round);
        }
    }

    /// Takes 10 ms per epoch after each change of a relay's entry.
    fn list_member_groups(&self, directory: &DirectoryView) -> BTreeSet<GroupId> {
        let mut groups = BTreeSet::new();
        let Some(entry) = directory.find_relay(&self.node.id) else { return groups };
        let (calendar, epochs) = (self.node.parameters.calendar, self.node.get_live_epochs().map(Epoch));
        for epoch in epochs.filter(|&epoch| calendar.get_put_cutoff(epoch) > self.genesis_time) {
            groups.extend(directory.get_relay_groups(epoch, entry.index).iter().map(|&group| GroupId { epoch, group }));
        }
        groups
    }

    /// Returns whether a round of this relay could advance the repair time of `group`.
    fn can_confirm_repairs(&self, directory: &DirectoryView, group: GroupId) -> bool {
        directory.find_relay(&self.node.id).is_some_and(|entry| self.node.is_counted(group, entry))
            && needs_confirmation(self.node, directory, group)
    }

    fn update_group(&mut self, directory: &DirectoryView, group: GroupId, needs_round: bool) {
        let mut members = directory.get_placement(group.epoch, group.group).members.clone();
        members.retain(|&index| directory.is_relay_active(index));
        let schedule = self.groups.entry(group).or_default();
        if schedule.active_members == members {
            return;
        }
        let is_new = std::mem::replace(&mut schedule.active_members, members).is_empty();
        let is_catching_up = is_new && !self.catch_up.is_complete();
        if is_catching_up {
            self.catch_up.add_group(group);
        }
        let local_index = directory.find_relay(&self.node.id).map(|entry| entry.index);
        let peers = schedule.active_members.iter().copied().filter(|&index| Some(index) != local_index);
        let lacks_hints = self.node.hints.set_active_peers(group, peers, is_catching_up);
        if is_catching_up || lacks_hints || (needs_round && !is_new) || self.can_confirm_repairs(directory, group) {
            self.schedule_round(group, Duration::ZERO);
        }
    }

    fn list_stored_groups(&self) -> BTreeSet<GroupId> {
        let epochs = self.node.get_live_epochs();
        self.node.replica().list_groups().into_iter().filter(|group| epochs.contains(&group.epoch.0)).collect()
    }

    fn schedule_periodic_rounds(&mut self, tick_count: u64) {
        self.update_groups();
        let (node, directory, stored_groups) = (self.node, self.node.get_directory(), self.list_stored_groups());
        for group in stored_groups {
            let schedule = self.groups.entry(group).or_default();
            let is_due =
                tick_count.is_multiple_of(TOMBSTONE_ROUND_PERIOD) || node.build_summary(group).fragments.count > 0;
            let may_skip = node.turns.may_skip_round(node, group)
                && !(tick_count + u64::from(group.group.0)).is_multiple_of(UNSKIPPED_ROUND_PERIOD);
            if is_due && !may_skip {
                self.schedule_periodic_round(group);
            } else if is_due {
                schedule.history.skipped_round_count += 1;
            }
        }
        for group in self.list_member_groups(&directory) {
            if self.can_confirm_repairs(&directory, group) {
                self.schedule_periodic_round(group);
            }
        }
    }

    /// Schedules no successor for a running round of a hand-over, because [`Self::finish_round`] would discard its result.
    /// An unfinished round schedules its own.
    fn schedule_periodic_round(&mut self, group: GroupId) {
        let is_handing_over = self.hand_over_groups.as_ref().is_some_and(|groups| groups.contains(&group));
        if !(is_handing_over && self.groups.get(&group).is_some_and(|schedule| schedule.is_running)) {
            self.schedule_round(group, Duration::ZERO);
        }
    }

    /// Schedules this relay's turns of the current slot, and returns the time of the next.
    fn schedule_turns(&mut self) -> Instant {
        let (directory, (slot, delay)) = (self.node.get_directory(), compute_slot(self.node));
        for group in self.list_stored_groups() {
            let (turns, schedule) = (&self.node.turns, self.groups.entry(group).or_default());
            let is_needed = schedule.has_relying_peer || turns.relies_on_turns(group);
            if is_needed && turns.start_turn(self.node, &directory, group, slot) {
                schedule.history.has_turn = true;
                self.schedule_round(group, Duration::ZERO);
            }
        }
        Instant::now() + delay
    }

    /// Ends the skipping of rounds in the groups of `silent_members`, and makes up for the last skipped one.
    fn handle_silent_members(&mut self, silent_members: &[RelayIndex]) {
        let mut skipped_groups = Vec::new();
        for (&group, schedule) in &self.groups {
            if silent_members.iter().any(|member| schedule.active_members.contains(member))
                && self.node.turns.relies_on_turns(group)
            {
                self.node.turns.set_reliance(group, false);
                skipped_groups.extend((schedule.history.skipped_round_count > 0).then_some(group));
            }
        }
        skipped_groups.into_iter().for_each(|group| self.schedule_round(group, Duration::ZERO));
    }

    fn schedule_requested_rounds(&mut self) {
        let requests = std::mem::take(&mut *self.node.requested_rounds.lock());
        for (group, is_exhaustive) in requests {
            let schedule = self.groups.entry(group).or_default();
            schedule.history.is_exhaustive |= is_exhaustive;
            // Every holder asks, and a group that is already being retried gains nothing from more rounds.
            let is_busy = schedule.is_running || schedule.due_at.is_some();
            self.schedule_round(group, if is_busy { self.node.timers.retry_interval } else { Duration::ZERO });
        }
    }

    fn start_hand_over(&mut self) {
        self.node.retirement_started_at.get_or_init(Instant::now);
        let mut groups = self.list_stored_groups();
        let directory = self.node.get_directory();
        let member_groups = self.list_member_groups(&directory).into_iter();
        groups.extend(member_groups.filter(|&group| {
            has_confirmed_departure(self.node, &directory, group) || would_conceal_loss(self.node, &directory, group)
        }));
        // A running round may still store a repaired fragment.
        groups.extend(self.groups.iter().filter(|(_, schedule)| schedule.is_running).map(|(group, _)| *group));
        groups.iter().for_each(|&group| self.schedule_round(group, Duration::ZERO));
        self.hand_over_groups = Some(groups);
    }

    /// Erases the fragments once every group is handed over, and returns whether the relay may exit. A group that only
    /// the relay's clock shows as expired must expire by the certified time, or become live again.
    fn finish_hand_over(&mut self) -> bool {
        if !self.hand_over_groups.as_ref().is_some_and(BTreeSet::is_empty) {
            return false;
        }
        self.catch_up.record_hand_over();
        self.handed_over_groups.drain(..).for_each(|group| self.node.replica().erase_fragments(group));
        if self.list_stored_groups().into_iter().any(|group| self.node.build_summary(group).fragments.count > 0) {
            self.start_hand_over();
        }
        // An unreadable fragment has left the index, and is handed over once it is readable again.
        let live_epochs = self.node.get_live_epochs();
        let mut epochs = *live_epochs.start()..=*self.last_stored_epoch.get_or_insert(*live_epochs.end());
        self.node.store.get_statistics().fragment_count == 0
            && !epochs.any(|epoch| self.node.replica().may_have_unreadable_fragments(Epoch(epoch)))
    }

    fn schedule_round(&mut self, group: GroupId, delay: Duration) {
        let schedule = self.groups.entry(group).or_default();
        let earliest_start =
            schedule.last_started_at.map(|time| time + self.node.timers.retry_interval / ROUND_SPACING_DIVISOR);
        // The jitter separates candidates whose rounds the same request started.
        let delay = delay.mul_f64(self.node.rng.lock().random_range(1.0..1.25));
        let due_at = earliest_start.into_iter().fold(Instant::now() + delay, Instant::max);
        let due_at = schedule.due_at.into_iter().fold(due_at, Instant::min);
        if let Some(previous_due_at) = schedule.due_at.replace(due_at) {
            self.queue.remove(&(previous_due_at, group));
        }
        if !schedule.is_running {
            self.queue.insert((due_at, group));
        }
    }

    /// Starts the rounds that are due. Returns when the next one is, unless it must wait for a running one.
    fn start_due_rounds(&mut self) -> Option<Instant> {
        let (node, now) = (self.node, Instant::now());
        while self.rounds.len() < MAX_CONCURRENT_ROUNDS {
            let &(due_at, group) = self.queue.first()?;
            if due_at > self.batch_time {
                let spacing = MAX_BATCH_SPACING.min(node.rpc.get_round_trip_time() * BATCH_SPACING_FACTOR);
                let start_time = due_at.max(self.batch_time + spacing);
                if start_time > now {
                    return Some(start_time);
                }
                self.batch_time = now;
            }
            self.queue.pop_first();
            let schedule = self.groups.entry(group).or_default();
            (schedule.is_running, schedule.due_at, schedule.last_started_at) = (true, None, Some(now));
            let mut history = std::mem::take(&mut schedule.history);
            self.rounds.push(Box::pin(async move {
                let outcome = run_round(node, group, &mut history).await;
                (group, history, outcome)
            }));
        }
        None
    }

    fn finish_round(&mut self, group: GroupId, mut history: GroupHistory, outcome: &RoundOutcome) {
        self.catch_up.record_round(group);
        if !outcome.silent_members.is_empty() {
            self.handle_silent_members(&outcome.silent_members);
        }
        let timers = self.node.timers;
        let retry_delay = if outcome.is_postponed {
            // A check shortly before the departure timeout would delay the decisive one.
            let spacing = timers.retry_interval / ROUND_SPACING_DIVISOR;
            history.get_departure_check_delay(self.node).filter(|&delay| delay < 2 * spacing).unwrap_or(spacing)
        } else if history.unfinished_round_count <= MAX_QUICK_RETRY_COUNT {
            timers.retry_interval
        } else {
            timers.round_interval
        };
        let schedule = self.groups.entry(group).or_default();
        history.is_exhaustive |= schedule.history.is_exhaustive;
        history.has_turn |= schedule.history.has_turn;
        (schedule.history, schedule.is_running) = (history, false);
        schedule.has_relying_peer = outcome.has_relying_peer.unwrap_or(schedule.has_relying_peer);
        self.node.turns.set_reliance(group, self.shares_rounds && outcome.is_settled);
        if let Some(groups) = self.hand_over_groups.as_mut().filter(|_| schedule.history.has_sole_copy) {
            // A new holder has left while another group's hand-over was waiting.
            groups.extend(self.handed_over_groups.extract_if(.., |other| *other == group));
        }
        if let Some(due_at) = schedule.due_at {
            self.queue.insert((due_at, group));
        } else if let Some(groups) = self.hand_over_groups.as_mut().filter(|_| outcome.is_finished) {
            // A round that started before the retirement has a successor, and so does not get here.
            self.handed_over_groups.extend(groups.take(&group));
        }
        if !outcome.is_finished && self.node.get_live_epochs().contains(&group.epoch.0) {
            self.schedule_round(group, retry_delay);
        }
    }
}
