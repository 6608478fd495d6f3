//! For each group, the last departure of a member after which every envelope is known to have had n indexes again.
//!
//! Each time depends on the previous one, so it cannot be recomputed after a restart of all members.

use std::collections::BTreeMap;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::time::{Epoch, Timestamp};
use gullwing_runtime::disk::{Disk, read_file, replace_file};

use super::format::{CHECKSUM_LENGTH, decode_record, encode_record};
use super::{GroupId, SlotStore, StoreError};

const FILE_NAME: &str = "repair-times";

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct RepairTimes {
    /// Applies to every group. Earlier releases recorded nothing, and their clients assumed the repairs.
    upgrade_time: Timestamp,
    by_group: BTreeMap<GroupId, Timestamp>,
    needs_upgrade_time: bool,
    #[borsh(skip)]
    is_modified: bool,
}

impl RepairTimes {
    /// A damaged file counts as empty. Peers then supply the times.
    pub(crate) fn load(disk: &dyn Disk, is_upgrade: bool) -> io::Result<Self> {
        let content = disk.list_files()?.iter().any(|name| name == FILE_NAME).then(|| read_file(disk, FILE_NAME));
        let times = content.and_then(|content| decode_record(&content.ok()?));
        Ok(times.unwrap_or(Self { needs_upgrade_time: is_upgrade, ..Self::default() }))
    }

    pub(crate) async fn write_file(&self, disk: &dyn Disk) -> Result<(), StoreError> {
        let mut record = vec![0; CHECKSUM_LENGTH + borsh::object_length(self)?];
        encode_record(self, &mut record)?;
        replace_file(disk, FILE_NAME, &record).await?;
        Ok(())
    }

    pub(crate) fn get_time(&self, group: GroupId) -> Timestamp {
        self.by_group.get(&group).copied().unwrap_or_default().max(self.upgrade_time)
    }

    pub(crate) fn advance_time(&mut self, group: GroupId, time: Timestamp) {
        if time > self.get_time(group) {
            self.by_group.insert(group, time);
            self.is_modified = true;
        }
    }

    pub(crate) fn initialize_upgrade_time(&mut self, time: Timestamp) {
        if std::mem::take(&mut self.needs_upgrade_time) {
            (self.upgrade_time, self.is_modified) = (time, true);
        }
    }
}

impl SlotStore {
    /// Writes the times of the epochs from `oldest_epoch` on, if any has changed.
    pub(super) async fn save_repair_times(&self, oldest_epoch: Epoch) -> Result<(), StoreError> {
        let times = {
            let times = &mut self.state.lock().repair_times;
            if !std::mem::take(&mut times.is_modified) {
                return Ok(());
            }
            times.by_group.retain(|group, _| group.epoch >= oldest_epoch);
            times.clone()
        };
        let result = times.write_file(&*self.disk).await;
        self.state.lock().repair_times.is_modified |= result.is_err();
        result
    }
}
