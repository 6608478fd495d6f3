//! The indexes for which the relay has asked helpers, in epochs that still accept puts.
//!
//! The helpers remember a grant for good. If the relay then accepted a put of another index, its operator would have
//! had two, and could never help to repair that token.

use std::collections::BTreeMap;

use gullwing_protocol::time::Epoch;

use super::format::encode_record;
use super::record_log::{LogName, RESERVATION_RECORD_LENGTH, RecordLog, remove_log};
use super::state::State;
use super::{SlotStore, StoreError, TokenPrefix};

#[derive(Default)]
pub(super) struct Reservations {
    /// The index of each token whose repair has not succeeded.
    pub indexes: BTreeMap<(Epoch, TokenPrefix), u8>,
    /// The entries that no append has taken yet, oldest first.
    unlogged_entries: BTreeMap<Epoch, Vec<(TokenPrefix, u8)>>,
    logs: BTreeMap<Epoch, RecordLog>,
}

impl Reservations {
    pub(crate) fn load_log(&mut self, epoch: Epoch, log: RecordLog) {
        let records = log.read_records::<(TokenPrefix, u8)>(0..u64::MAX).into_iter();
        self.indexes.extend(records.map(|(_, (prefix, index))| ((epoch, prefix), index)));
        self.logs.insert(epoch, log);
    }
}

impl State {
    /// Forgets the loaded reservations whose repair has succeeded.
    pub(crate) fn remove_fulfilled_reservations(&mut self) {
        self.reservations.indexes.retain(|&(_, prefix), _| !self.fragments.has_token(prefix));
    }
}

impl SlotStore {
    /// Takes effect at the first poll, and is durable when it returns `Ok`. Concurrent calls share one append.
    pub(super) async fn add_reservation(&self, epoch: Epoch, prefix: TokenPrefix, index: u8) -> Result<(), StoreError> {
        {
            let state = &mut *self.state.lock();
            if state.durable_metadata.is_closed(epoch) {
                return Ok(());
            }
            if state.reservations.indexes.insert((epoch, prefix), index) != Some(index) {
                state.reservations.unlogged_entries.entry(epoch).or_default().push((prefix, index));
            }
        }
        tokio::task::yield_now().await;
        let _guard = self.reservation_lock.lock().await;
        let (entries, mut log) = {
            let reservations = &mut self.state.lock().reservations;
            let log = RecordLog::new(LogName::Reservations(epoch), RESERVATION_RECORD_LENGTH);
            (reservations.unlogged_entries.remove(&epoch), reservations.logs.entry(epoch).or_insert(log).clone())
        };
        let Some(entries) = entries else { return Ok(()) };
        let mut records = vec![0; entries.len() * RESERVATION_RECORD_LENGTH];
        for (entry, record) in entries.iter().zip(records.chunks_exact_mut(RESERVATION_RECORD_LENGTH)) {
            encode_record(entry, record)?;
        }
        let result = log.append_records(&*self.disk, &records).await;
        let reservations = &mut self.state.lock().reservations;
        if result.is_err() {
            reservations.unlogged_entries.entry(epoch).or_default().splice(..0, entries);
        }
        reservations.logs.insert(epoch, log);
        result
    }

    /// Removes the reservations of the epochs that are closed, or precede `oldest_epoch`.
    pub(super) async fn remove_obsolete_reservations(&self, oldest_epoch: Epoch) -> Result<(), StoreError> {
        let epochs: Vec<_> = {
            let state = self.state.lock();
            let is_obsolete = |epoch: &Epoch| *epoch < oldest_epoch || state.durable_metadata.is_closed(*epoch);
            state.reservations.logs.keys().copied().filter(is_obsolete).collect()
        };
        for epoch in epochs {
            let _guard = self.reservation_lock.lock().await;
            remove_log(&*self.disk, LogName::Reservations(epoch)).await?;
            let reservations = &mut self.state.lock().reservations;
            reservations.indexes.retain(|&(other_epoch, _), _| other_epoch != epoch);
            reservations.unlogged_entries.remove(&epoch);
            reservations.logs.remove(&epoch);
        }
        Ok(())
    }
}
