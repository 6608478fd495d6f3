//! The fragments that the store has acknowledged and may lack.
//!
//! A new or rolled-back store, a damaged slot and an unreadable slot are each a *loss*. It counts like the relay's
//! departure until the repair time of its group covers it. The store has no certified time, so a loss is *undated* until
//! the relay has a directory that is newer than its detection.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::placement::UnrepairedPeriod;
use gullwing_protocol::time::{Epoch, Timestamp};
use gullwing_runtime::disk::Disk;
use tokio::time::Instant;

use super::GroupId;
use super::state::State;

/// An empty file that exists from [`mark_first_store`] until the store's metadata is durable.
pub(super) const FIRST_STORE_FILE_NAME: &str = "first-store";

/// Later than every repair time.
const UNDATED: Timestamp = Timestamp(u64::MAX);

/// The most entries that fit the metadata's slot. More become one loss of every group.
const MAX_LOSS_COUNT: usize = 32;

/// Declares that the relay has never had a store. Without this call, a new store on `disk` counts as a lost one.
pub fn mark_first_store(disk: &dyn Disk) -> io::Result<()> {
    disk.open_file(FIRST_STORE_FILE_NAME).map(drop)
}

/// The time of the last loss of each group, and under `None` that of the last loss whose group is unknown.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct LossTimes(BTreeMap<Option<GroupId>, Timestamp>);

impl LossTimes {
    fn add_loss(&mut self, group: Option<GroupId>) {
        self.0.insert(group, UNDATED);
    }

    fn get_time(&self, group: GroupId) -> Option<Timestamp> {
        self.0.get(&Some(group)).max(self.0.get(&None)).copied()
    }

    fn date_losses(&mut self, time: Timestamp) {
        self.0.values_mut().filter(|loss_time| **loss_time == UNDATED).for_each(|loss_time| *loss_time = time);
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn retain_groups(&mut self, is_retained: impl Fn(Option<GroupId>) -> bool) {
        self.0.retain(|&group, _| is_retained(group));
    }
}

impl State {
    /// Decides whether a store without a `first_intact_epoch` replaces a lost one. Releases up to 0.4.0 wrote no version,
    /// and left that open until the first certified directory. A whole new network can be in that state.
    pub(crate) fn initialize_metadata(&mut self, is_first_store: bool) {
        if is_first_store || (self.metadata.version == 0 && self.damaged_record_count == 0) {
            self.metadata.first_intact_epoch.get_or_insert(Epoch(0));
        }
        self.metadata.version = self.metadata.version.max(self.metadata.first_intact_epoch.is_none().into());
    }

    /// Records a permanent loss in `group`, or in any.
    pub(crate) fn record_loss(&mut self, group: Option<GroupId>) {
        let losses = &mut self.metadata.losses;
        losses.0.retain(|group, time| group.is_none_or(|group| *time > self.repair_times.get_time(group)));
        losses.add_loss(group);
        if losses.0.len() > MAX_LOSS_COUNT {
            losses.0 = [(None, UNDATED)].into();
        }
        self.loss_detected_at = Instant::now();
    }

    /// Records a loss that ends if the unreadable slots of `group` recover. A restart detects it again.
    pub(crate) fn record_read_error(&mut self, group: Option<GroupId>) {
        self.quarantine.losses.add_loss(group);
        self.loss_detected_at = Instant::now();
    }

    /// Records the loss of the fragment in `slot_number`. The slot is its evidence until the metadata is durable.
    pub(crate) fn discard_damaged_slot(&mut self, slot_number: u32, group: Option<GroupId>) {
        self.record_loss(group);
        self.damaged_slots.push(slot_number);
    }

    /// Gives the undated losses `time`, which was `age` ago, unless one was detected after it.
    pub(crate) fn date_losses(&mut self, time: Timestamp, age: Duration) {
        if self.loss_detected_at.elapsed() < age {
            return;
        }
        // Releases up to 0.4.0 dated a new store by the next epoch, which no repair time could cover before it opens.
        if self.get_replacement_time() > time {
            self.metadata.first_intact_epoch = Some(Epoch(0));
            self.metadata.losses.add_loss(None);
        }
        self.metadata.losses.date_losses(time);
        self.quarantine.losses.date_losses(time);
    }

    /// Returns a time after which this store has not replaced a lost one.
    fn get_replacement_time(&self) -> Timestamp {
        let get_time = |epoch| self.parameters.calendar.get_put_opening(epoch) - Duration::from_millis(1);
        self.metadata.first_intact_epoch.map_or(UNDATED, get_time)
    }

    /// Returns the time of the last loss in `group`, unless its repair is confirmed.
    pub(crate) fn find_unrepaired_loss(&self, group: GroupId) -> Option<Timestamp> {
        let calendar = self.parameters.calendar;
        let time = [self.metadata.losses.get_time(group), self.quarantine.losses.get_time(group)]
            .into_iter()
            .flatten()
            .fold(self.get_replacement_time(), Timestamp::max);
        let (put_opening, repair_time) = (calendar.get_put_opening(group.epoch), self.repair_times.get_time(group));
        UnrepairedPeriod { put_opening, repair_time }.contains(time).then_some(time)
    }
}
