//! The timestamps with which the messages of a stream were sealed.
//!
//! They do not decrease with the sequence number, whatever the device's clock has done between the writing and the
//! seals. A recipient that sees them decrease therefore knows that two copies of a store share the stream.

use std::collections::BTreeMap;

use gullwing_protocol::time::Timestamp;

use super::{Position, StreamKey};
use crate::model::order::MAX_CLOCK_ERROR;
use crate::model::stream::SentStream;
use crate::store::{StoreError, Table, Transaction};

/// Only those of the unsaved numbers and of their neighbours.
const SEAL_TIMES: Table<StreamKey, BTreeMap<u32, Timestamp>> = Table::backed_up("seal_times");

/// Each message that was deleted unsent leaves the entries of its neighbours. The oldest are then forgotten.
const MAX_ENTRY_COUNT: usize = 1024;

impl Position {
    /// Returns the time nearest to `timestamp` that keeps the order. A bound after `now` is from a wrong clock.
    pub(crate) fn order_timestamp(
        &self,
        transaction: &mut dyn Transaction,
        timestamp: Timestamp,
        now: Timestamp,
    ) -> Result<Timestamp, StoreError> {
        let times = SEAL_TIMES.get(transaction, &self.stream_key)?.unwrap_or_default();
        let min_time =
            times.range(..=self.sequence).map(|(_, time)| *time).rfind(|time| *time <= now + MAX_CLOCK_ERROR);
        let max_time = times.range(self.sequence..).map(|(_, time)| *time).next();
        Ok(timestamp.max(min_time.unwrap_or(timestamp)).min(max_time.unwrap_or(Timestamp(u64::MAX))))
    }

    pub(crate) fn record_seal_time(
        &self,
        transaction: &mut dyn Transaction,
        time: Timestamp,
    ) -> Result<(), StoreError> {
        let mut times = SEAL_TIMES.get(transaction, &self.stream_key)?.unwrap_or_default();
        times.insert(self.sequence, time);
        if times.len() > MAX_ENTRY_COUNT {
            times.pop_first();
        }
        SEAL_TIMES.put(transaction, &self.stream_key, &times)
    }

    /// Returns the timestamp of this message, which `stream` now has as saved, and deletes those that bound no other.
    pub(crate) fn take_seal_time(
        &self,
        transaction: &mut dyn Transaction,
        stream: &SentStream,
    ) -> Result<Option<Timestamp>, StoreError> {
        let Some(mut times) = SEAL_TIMES.get(transaction, &self.stream_key)? else { return Ok(None) };
        let time = times.get(&self.sequence).copied();
        times.retain(|&sequence, _| !((sequence - 1).max(1)..=sequence + 1).all(|other| stream.is_saved(other)));
        SEAL_TIMES.put(transaction, &self.stream_key, &times).map(|()| time)
    }
}

pub(super) fn delete_seal_times(transaction: &mut dyn Transaction, key: StreamKey) -> Result<(), StoreError> {
    SEAL_TIMES.delete(transaction, &key).map(drop)
}
