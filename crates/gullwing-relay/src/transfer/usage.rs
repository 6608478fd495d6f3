//! One month's counts, and the file `transfer` that keeps them.
//!
//! The file has two slots, each a sequence number, a [`Usage`] and their CRC-32. Writes replace one slot until it is
//! synchronized, so a power loss leaves the other intact, and a full disk refuses no write.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::time::Timestamp;
use gullwing_runtime::disk::{Disk, File, read_file};
use jiff::ToSpan as _;
use jiff::tz::TimeZone;
use parking_lot::Mutex;

const FILE_NAME: &str = "transfer";
/// A disk sector.
const SLOT_LENGTH: usize = 512;

/// Returns the month around `time` that begins on `reset_day`, which is at most 28, at 00:00 UTC.
pub(super) fn find_month(time: Timestamp, reset_day: i8) -> Range<Timestamp> {
    let compute_range = || {
        let date =
            jiff::Timestamp::from_millisecond(time.0.try_into().ok()?).ok()?.to_zoned_datetime(TimeZone::UTC).date();
        let start = date.with().day(reset_day).build().ok()? - i8::from(date.day() < reset_day).months();
        let convert_date = |date: jiff::civil::Date| {
            Some(Timestamp(date.to_zoned_datetime(TimeZone::UTC).ok()?.timestamp().as_millisecond().max(0) as u64))
        };
        Some(convert_date(start)?..convert_date(start.checked_add(1.month()).ok()?)?)
    };
    compute_range().unwrap_or(time..time)
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Usage {
    pub sent_bytes: u64,
    pub received_bytes: u64,
    /// The reserve follows the peak, so that a paused relay does not return as its fragments are fetched.
    pub peak_fragment_count: u64,
    pub updated_at: Timestamp,
}

impl Usage {
    pub(super) fn add_traffic(&mut self, byte_counts: [u64; 2], fragment_count: u64, time: Timestamp, reset_day: i8) {
        if time > self.updated_at && find_month(time, reset_day).start > self.updated_at {
            *self = Self::default();
        }
        self.sent_bytes += byte_counts[0];
        self.received_bytes += byte_counts[1];
        self.peak_fragment_count = self.peak_fragment_count.max(fragment_count);
        self.updated_at = self.updated_at.max(time);
    }
}

struct WriteState {
    /// Of the next write. Its parity selects the slot.
    sequence: u64,
    written_usage: Usage,
    is_synchronized: bool,
}

pub(super) struct UsageFile {
    file: Arc<dyn File>,
    state: Mutex<WriteState>,
}

fn decode_slot(mut slot: &[u8]) -> Option<(u64, Usage)> {
    let (record, checksum) = <((u64, Usage), u32)>::deserialize(&mut slot).ok()?;
    (crc32fast::hash(&encode_value(&record)) == checksum).then_some(record)
}

impl UsageFile {
    pub(super) async fn open(disk: &dyn Disk) -> io::Result<(Self, Usage)> {
        let (file, content) = (disk.open_file(FILE_NAME)?, read_file(disk, FILE_NAME)?);
        let newest = content.chunks(SLOT_LENGTH).filter_map(decode_slot).max_by_key(|(sequence, _)| *sequence);
        if newest.is_none() && content.iter().any(|&byte| byte != 0) {
            tracing::warn!("the file {FILE_NAME} is damaged; the month's transfer restarts at 0");
        }
        // After a crash the newest slot may be only in the page cache.
        let result = if content.is_empty() { disk.sync_directory().await } else { file.sync_data().await };
        let (sequence, usage) = newest.unwrap_or_default();
        let sequence = sequence + u64::from(result.is_ok());
        Ok((Self { file, state: WriteState { sequence, written_usage: usage, is_synchronized: true }.into() }, usage))
    }

    pub(super) fn write_usage(&self, usage: Usage) -> io::Result<()> {
        let mut state = self.state.lock();
        let written = state.written_usage;
        if (usage.sent_bytes, usage.received_bytes) != (written.sent_bytes, written.received_bytes) {
            let record = (state.sequence, usage);
            let slot = encode_value(&(record, crc32fast::hash(&encode_value(&record))));
            self.file.write_all_at(&slot, state.sequence % 2 * SLOT_LENGTH as u64)?;
            (state.written_usage, state.is_synchronized) = (usage, false);
        }
        Ok(())
    }

    pub(super) async fn sync_writes(&self) -> io::Result<()> {
        if !std::mem::replace(&mut self.state.lock().is_synchronized, true) {
            self.file.sync_data().await?;
            // A write during the synchronization has changed the slot again.
            let mut state = self.state.lock();
            state.sequence += u64::from(state.is_synchronized);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use gullwing_runtime::memory_disk::MemoryDisk;
    use rand::rngs::StdRng;
    use rand::{RngExt as _, SeedableRng as _};

    use super::*;

    fn parse_time(text: &str) -> Timestamp {
        Timestamp(format!("{text}Z").parse::<jiff::Timestamp>().unwrap().as_millisecond() as u64)
    }

    #[test]
    fn starts_a_month_only_when_the_time_passes_its_reset_day() {
        let mut usage = Usage::default();
        for (time, reset_day, expected_bytes) in [
            ("2027-12-31T23:59", 1, 1),
            ("2028-01-01T00:00", 1, 1),
            ("2028-01-20T00:00", 1, 2),
            // Neither another reset day nor an older directory starts a month.
            ("2028-01-20T00:01", 15, 3),
            ("2027-06-01T00:00", 15, 4),
            ("2028-02-14T23:59", 15, 5),
            ("2028-02-15T00:00", 15, 1),
            ("2029-02-15T00:00", 15, 1),
        ] {
            usage.add_traffic([1, 0], 0, parse_time(time), reset_day);
            assert_eq!(usage.sent_bytes, expected_bytes, "time={time}");
        }
        let expected_month = parse_time("2027-12-28T00:00")..parse_time("2028-01-28T00:00");
        assert_eq!(find_month(parse_time("2028-01-27T12:00"), 28), expected_month);
    }

    #[tokio::test]
    async fn keeps_every_write_through_a_crash_and_the_synchronized_ones_through_a_power_loss() {
        for seed in 0..50 {
            let (mut rng, mut disk) = (StdRng::seed_from_u64(seed), MemoryDisk::default());
            let mut expected_range = 0..=0;
            for _ in 0..20 {
                let (file, mut usage) = UsageFile::open(&disk).await.unwrap();
                assert!(expected_range.contains(&usage.sent_bytes), "seed={seed}: {usage:?}, {expected_range:?}");
                let mut durable_bytes = usage.sent_bytes;
                for _ in 0..rng.random_range(0..6) {
                    usage.sent_bytes += rng.random_range(1..1 << 40);
                    file.write_usage(usage).unwrap();
                    if rng.random_bool(0.3) {
                        file.sync_writes().await.unwrap();
                        durable_bytes = usage.sent_bytes;
                    }
                }
                expected_range = usage.sent_bytes..=usage.sent_bytes;
                if rng.random() {
                    (disk, expected_range) = (disk.copy_after_power_loss(&mut rng), durable_bytes..=usage.sent_bytes);
                }
            }
        }
    }
}
