//! The period after a start in which a relay must not report a mailbox as empty.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use gullwing_protocol::directory::{DirectoryView, PlacementGroup, RelayEntry};
use gullwing_protocol::time::Epoch;
use parking_lot::RwLock;
use tokio::time::Instant;

use super::hint_table::HintTable;
use super::node::Node;
use crate::store::GroupId;

/// The least time after which slow peers no longer delay the catch-up.
const MIN_CATCH_UP_TIMEOUT: Duration = Duration::from_secs(6);
/// The longest wait for a directory as new as the peers'.
const DIRECTORY_TIMEOUT: Duration = Duration::from_secs(5);
/// The number of versions by which the directories of running relays may differ.
const DIRECTORY_LAG: u32 = 2;

#[derive(Default)]
struct Progress {
    is_complete: bool,
    finished_groups: BTreeSet<GroupId>,
    has_handed_over: bool,
}

/// Which groups a relay has compared with its reachable peers since it started, and their hints.
#[derive(Clone, Default)]
pub struct CatchUpStatus(Arc<RwLock<Progress>>, HintTable);

impl CatchUpStatus {
    /// Returns what peers have reported about fragments outside the first n relays.
    pub fn hints(&self) -> &HintTable {
        &self.1
    }

    /// Returns whether the relay may answer fetches in `group` of `epoch`.
    pub fn is_caught_up(&self, epoch: Epoch, group: PlacementGroup) -> bool {
        let progress = self.0.read();
        progress.is_complete || progress.finished_groups.contains(&GroupId { epoch, group })
    }

    /// Returns whether the relay has erased its fragments after a hand-over. Its listings then prove nothing, because
    /// the client may have asked the new holders before they had them.
    pub fn has_handed_over(&self) -> bool {
        self.0.read().has_handed_over
    }

    /// Returns whether the relay may answer every fetch.
    pub fn is_complete(&self) -> bool {
        self.0.read().is_complete
    }
}

pub(super) struct CatchUp<'a> {
    node: &'a Node,
    status: CatchUpStatus,
    /// When the relay first found itself in its directory.
    listed_at: Option<Instant>,
    pending_groups: BTreeSet<GroupId>,
}

impl<'a> CatchUp<'a> {
    pub(crate) fn new(node: &'a Node, status: CatchUpStatus) -> Self {
        Self { node, status, listed_at: None, pending_groups: BTreeSet::new() }
    }

    pub(crate) fn is_complete(&self) -> bool {
        self.status.is_complete()
    }

    pub(crate) fn record_hand_over(&self) {
        self.status.0.write().has_handed_over = true;
    }

    pub(crate) fn add_group(&mut self, group: GroupId) {
        self.pending_groups.insert(group);
    }

    pub(crate) fn record_round(&mut self, group: GroupId) {
        if self.pending_groups.remove(&group) {
            self.status.0.write().finished_groups.insert(group);
        }
    }

    /// Ends the catch-up if nothing is left to wait for. Otherwise returns the time at which the wait ends, if any.
    pub(crate) fn poll_completion(&mut self) -> Option<Instant> {
        let directory = self.node.get_directory();
        let entry = directory.find_relay(&self.node.id)?;
        if self.is_complete() {
            self.update_start_time(entry, &directory);
            return None;
        }
        let timeout = if !self.pending_groups.is_empty() {
            self.node.timers.round_interval.max(MIN_CATCH_UP_TIMEOUT)
        } else if directory.version() + u64::from(DIRECTORY_LAG) < self.node.rpc.estimate_directory_version() {
            DIRECTORY_TIMEOUT
        } else {
            Duration::ZERO
        };
        let deadline = *self.listed_at.get_or_insert_with(Instant::now) + timeout;
        if Instant::now() < deadline {
            return Some(deadline);
        }
        self.pending_groups.clear();
        self.update_start_time(entry, &directory);
        let mut progress = self.status.0.write();
        progress.is_complete = true;
        progress.finished_groups.clear();
        None
    }

    /// Waits for a certified directory, because a clock that is behind would date the start too early.
    fn update_start_time(&self, entry: &RelayEntry, directory: &DirectoryView) {
        if directory.version() > 0 {
            let start_time = self.node.estimate_start_time(directory);
            // An unlisted relay gets puts only from senders that are partitioned with it, while they have tokens.
            let parameters = &self.node.parameters;
            let token_duration = parameters.calendar.epoch_duration() * (parameters.token_lifetime_epochs + 1);
            let last_put_time = entry.get_departure_time().map_or(start_time, |time| time + token_duration);
            self.node.replica().update_start_time(start_time.min(last_put_time));
        }
    }
}
