//! The monthly transfer limit.
//!
//! The sockets add to a meter, and a task moves its counts to a file. The event loop reads only the resulting
//! [`TransferStage`]. See `journal/transfer-limit.md`.

mod usage;

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::Duration;

use gullwing_protocol::directory::DirectoryView;
use gullwing_protocol::time::Timestamp;
use gullwing_runtime::disk::Disk;
use gullwing_transport::socket::TransferMeter;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::Instant;

use self::usage::{Usage, UsageFile, find_month};
use crate::config::RelayConfig;
use crate::store::Store;

/// The limit divided by this is reserved for the clients that still use a paused relay, and for its claims.
const RESERVE_DIVISOR: u64 = 10;
/// Also reserved for each stored fragment: its term of a repair, its fetch and its deletion.
const RESERVE_BYTES_PER_FRAGMENT: u64 = 4096;
const MAX_RESERVE_DIVISOR: u64 = 2;
/// The time between updates of the stage and the file, with and without a limit. A crash loses the traffic of one.
const LIMITED_UPDATE_INTERVAL: Duration = Duration::from_secs(1);
const UNLIMITED_UPDATE_INTERVAL: Duration = Duration::from_secs(10);
/// A power loss loses the traffic of this time at most.
const SYNC_INTERVAL: Duration = Duration::from_secs(60);

/// What a relay has stopped doing because of its limit. Each stage includes the earlier ones.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TransferStage {
    /// Nothing.
    #[default]
    Open,
    /// It has begun to use its reserve. It sends no heartbeat, so the validators unlist it, and asks its clients to
    /// use other guards. It still forwards for clients with an older directory.
    Paused,
    /// Half of the reserve is used. It refuses puts and forwards nothing, even if no validator has unlisted it.
    Refusing,
    /// The limit is reached. It serves its fragments at a low rate.
    Exhausted,
}

/// The current stage. Clones share it, and a read takes no lock.
#[derive(Debug, Clone, Default)]
pub struct SharedStage {
    value: Arc<AtomicU8>,
    changes: watch::Sender<TransferStage>,
}

impl SharedStage {
    pub(crate) fn has_reached(&self, stage: TransferStage) -> bool {
        self.value.load(Ordering::Relaxed) >= stage as u8
    }

    /// Returns once the result of [`Self::has_reached`] for [`TransferStage::Paused`] is `is_paused`.
    pub(crate) async fn wait_for_pause_state(&self, is_paused: bool) {
        self.changes.subscribe().wait_for(|stage| (*stage >= TransferStage::Paused) == is_paused).await.ok();
    }

    /// Returns whether the stage has changed.
    fn set_stage(&self, stage: TransferStage) -> bool {
        self.value.store(stage as u8, Ordering::Relaxed);
        self.changes.send_if_modified(|current| std::mem::replace(current, stage) != stage)
    }
}

/// The traffic of the current month.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransferStatus {
    /// What the limit currently prevents.
    pub stage: TransferStage,
    /// The bytes sent, with all headers.
    pub sent_bytes: u64,
    /// The bytes received, with all headers.
    pub received_bytes: u64,
    /// The configured `monthly_transfer_limit`.
    pub limit_bytes: Option<u64>,
    /// The sum of both directions at which the relay pauses.
    pub pause_bytes: Option<u64>,
    /// The start of the next month.
    pub resets_at: Option<Timestamp>,
}

impl TransferStatus {
    /// Returns what the limit currently prevents, in words.
    pub fn describe_pause(&self) -> Option<String> {
        let effect = match self.stage {
            TransferStage::Open => return None,
            TransferStage::Paused | TransferStage::Refusing => "is near: the relay takes no new work",
            TransferStage::Exhausted => "is reached: the relay only serves its fragments slowly, and claims,",
        };
        let time = jiff::Timestamp::from_millisecond(self.resets_at?.0.try_into().ok()?).ok()?;
        Some(format!("monthly_transfer_limit {effect} until {time}"))
    }
}

fn compute_status(usage: &Usage, limit_bytes: Option<u64>, reset_day: i8) -> TransferStatus {
    let Usage { sent_bytes, received_bytes, peak_fragment_count, updated_at } = *usage;
    let resets_at = Some(find_month(updated_at, reset_day).end);
    let status = TransferStatus { sent_bytes, received_bytes, limit_bytes, resets_at, ..TransferStatus::default() };
    let Some(limit) = limit_bytes else { return status };
    let reserve =
        (limit / RESERVE_DIVISOR + peak_fragment_count * RESERVE_BYTES_PER_FRAGMENT).min(limit / MAX_RESERVE_DIVISOR);
    let stage = match limit.saturating_sub(sent_bytes + received_bytes) {
        0 => TransferStage::Exhausted,
        remaining if remaining <= reserve / 2 => TransferStage::Refusing,
        remaining if remaining <= reserve => TransferStage::Paused,
        _ => TransferStage::Open,
    };
    TransferStatus { stage, pause_bytes: Some(limit - reserve), ..status }
}

/// Keeps the month's counts. Its calendar is the directory's timestamp, so a wrong clock starts no month.
pub(crate) struct TransferAccount {
    meter: Arc<TransferMeter>,
    limit_bytes: Option<u64>,
    reset_day: i8,
    store: Arc<dyn Store>,
    directory: watch::Receiver<Arc<DirectoryView>>,
    /// `None` if it cannot be opened.
    file: Option<UsageFile>,
    usage: Mutex<Usage>,
    stage: SharedStage,
}

impl TransferAccount {
    pub(crate) async fn open(
        config: &RelayConfig,
        meter: Arc<TransferMeter>,
        disk: &dyn Disk,
        store: Arc<dyn Store>,
        directory: watch::Receiver<Arc<DirectoryView>>,
    ) -> Self {
        let result = UsageFile::open(disk).await;
        let result =
            result.inspect_err(|error| tracing::warn!(%error, "cannot read the month's transfer; it restarts at 0"));
        let (file, usage) = result.ok().unzip();
        let account = Self {
            meter,
            limit_bytes: config.monthly_transfer_limit.map(|limit| limit.as_u64()),
            reset_day: config.transfer_reset_day,
            store,
            directory,
            file,
            usage: Mutex::new(usage.unwrap_or_default()),
            stage: SharedStage::default(),
        };
        account.update_status();
        account
    }

    pub(crate) fn stage(&self) -> &SharedStage {
        &self.stage
    }

    /// Adds the meter's counts, and publishes the stage.
    pub(crate) fn update_status(&self) -> TransferStatus {
        let (mut usage, time) = (self.usage.lock(), self.directory.borrow().timestamp());
        usage.add_traffic(
            self.meter.take_byte_counts(),
            self.store.get_statistics().fragment_count,
            time,
            self.reset_day,
        );
        let status = compute_status(&usage, self.limit_bytes, self.reset_day);
        if self.stage.set_stage(status.stage) {
            match status.describe_pause() {
                Some(description) => tracing::warn!(stage = ?status.stage, "{description}"),
                None => tracing::info!("a new month of monthly_transfer_limit has begun: the relay takes work again"),
            }
        }
        status
    }

    /// Writes the counts if they have changed. `is_durable` also synchronizes the earlier writes.
    pub(crate) async fn save_usage(&self, is_durable: bool) -> std::io::Result<()> {
        self.update_status();
        let Some(file) = &self.file else { return Ok(()) };
        file.write_usage(*self.usage.lock())?;
        if is_durable { file.sync_writes().await } else { Ok(()) }
    }

    /// Updates the stage and the file until the future is dropped.
    pub(crate) async fn run_updates(self: Arc<Self>) {
        let interval = if self.limit_bytes.is_some() { LIMITED_UPDATE_INTERVAL } else { UNLIMITED_UPDATE_INTERVAL };
        let update_stage = async {
            let mut has_failed = false;
            loop {
                tokio::time::sleep(interval).await;
                let result = self.save_usage(false).await;
                if let (false, Err(error)) = (std::mem::replace(&mut has_failed, result.is_err()), result) {
                    tracing::warn!(%error, "cannot save the month's transfer; a restart will forget a part of it");
                }
            }
        };
        // A stalled disk must not delay the stage.
        let sync_file = async {
            let mut timer = tokio::time::interval_at(Instant::now() + SYNC_INTERVAL, SYNC_INTERVAL);
            timer.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
            loop {
                timer.tick().await;
                self.save_usage(true).await.ok();
            }
        };
        futures::future::join(update_stage, sync_file).await.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reserves_a_tenth_and_more_for_each_fragment_but_at_most_half() {
        use TransferStage::{Exhausted, Open, Paused, Refusing};
        for (peak_fragment_count, pause_bytes) in [(0, 9_000_000), (1_000, 5_000_000_u64), (500, 6_952_000)] {
            let get_stage = |total_bytes: u64| {
                let usage =
                    Usage { sent_bytes: 1, received_bytes: total_bytes - 1, peak_fragment_count, ..Usage::default() };
                compute_status(&usage, Some(10_000_000), 1).stage
            };
            let stages = [pause_bytes - 1, pause_bytes, pause_bytes.midpoint(10_000_000), 10_000_000].map(get_stage);
            assert_eq!(stages, [Open, Paused, Refusing, Exhausted]);
        }
        assert_eq!(compute_status(&Usage { sent_bytes: 1 << 60, ..Usage::default() }, None, 1).stage, Open);
    }
}
