//! The envelopes that this relay holds and has seen with too few indexes for a saved one.
//!
//! A later scan cannot tell such a seal from an envelope that has lost its other holders, so the marks outlast a restart.
//! A sender that resumes a stalled seal puts this relay's fragment again, which removes the mark.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use gullwing_protocol::time::Epoch;
use gullwing_runtime::disk::{Disk, read_file, replace_file};
use tokio::time::Instant;

use super::format::{CHECKSUM_LENGTH, decode_record, encode_record};
use super::{EnvelopeKey, GroupId, SlotStore, StoreError};

const FILE_NAME: &str = "abandoned-seals";

/// The most abandoned seals of a group that are remembered, at about 30 bytes each.
pub const MAX_ABANDONED_COUNT: usize = 256;

/// For how long a repeated put is remembered. A scan that takes longer marks nothing.
const REPEATED_PUT_LIFETIME: Duration = Duration::from_mins(5);

#[derive(Default)]
pub(super) struct AbandonedSeals {
    keys: BTreeMap<GroupId, BTreeSet<EnvelopeKey>>,
    /// When a sender has last repeated the put of each envelope.
    repeated_puts: BTreeMap<EnvelopeKey, Instant>,
    is_modified: bool,
}

impl AbandonedSeals {
    /// A damaged file counts as empty, which can only withhold a confirmation.
    pub(crate) fn load(disk: &dyn Disk) -> Result<Self, StoreError> {
        let content = disk.list_files()?.iter().any(|name| name == FILE_NAME).then(|| read_file(disk, FILE_NAME));
        let keys = content.and_then(|content| decode_record(&content.ok()?));
        Ok(Self { keys: keys.unwrap_or_default(), ..Self::default() })
    }

    /// Adds those of `new_keys` whose senders have repeated no put since `idle_since`.
    pub(crate) fn add_seals(&mut self, group: GroupId, new_keys: &[EnvelopeKey], idle_since: Instant) {
        let is_idle = |key: &&EnvelopeKey| self.repeated_puts.get(key).is_none_or(|&time| time < idle_since);
        for &key in new_keys.iter().filter(is_idle).filter(|_| idle_since.elapsed() < REPEATED_PUT_LIFETIME) {
            let keys = self.keys.entry(group).or_default();
            self.is_modified |= keys.len() < MAX_ABANDONED_COUNT && keys.insert(key);
        }
    }

    pub(crate) fn remove_seal(&mut self, group: GroupId, key: EnvelopeKey) {
        self.is_modified |= self.keys.get_mut(&group).is_some_and(|keys| keys.remove(&key));
    }

    pub(crate) fn record_repeated_put(&mut self, group: GroupId, key: EnvelopeKey) {
        self.remove_seal(group, key);
        self.repeated_puts.insert(key, Instant::now());
    }

    pub(crate) fn list_seals(&self, group: GroupId) -> BTreeSet<EnvelopeKey> {
        self.keys.get(&group).cloned().unwrap_or_default()
    }
}

impl SlotStore {
    /// Writes the seals of the epochs from `oldest_epoch` on, if any has changed.
    pub(super) async fn save_abandoned_seals(&self, oldest_epoch: Epoch) -> Result<(), StoreError> {
        let keys = {
            let seals = &mut self.state.lock().abandoned_seals;
            seals.repeated_puts.retain(|_, time| time.elapsed() < REPEATED_PUT_LIFETIME);
            let group_count = seals.keys.len();
            seals.keys.retain(|group, keys| group.epoch >= oldest_epoch && !keys.is_empty());
            if !std::mem::take(&mut seals.is_modified) && seals.keys.len() == group_count {
                return Ok(());
            }
            seals.keys.clone()
        };
        let mut record = vec![0; CHECKSUM_LENGTH + borsh::object_length(&keys)?];
        encode_record(&keys, &mut record)?;
        let result = replace_file(&*self.disk, FILE_NAME, &record).await;
        self.state.lock().abandoned_seals.is_modified |= result.is_err();
        Ok(result.map(drop)?)
    }
}
