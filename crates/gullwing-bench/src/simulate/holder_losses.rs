//! Scenarios in which all holders of a message fail together, each in its own way, while its recipient polls.
//!
//! No relay lies, and peers witness each rollback. So every loss is reported, however many there are.

use std::ops::Range;
use std::time::Duration;

use gullwing_client::PollMode;
use gullwing_protocol::time::{Calendar, Phase};
use gullwing_runtime::disk::Disk as _;
use gullwing_runtime::memory_disk::MemoryDisk;
use rand::RngExt as _;

use super::fault::{DiskState, FaultKind};
use super::scenario::{LOAD_S, ORIGIN, Operation, Scenario, choose_item};
use super::scenario_extensions::LONG_EPOCH_MS;
use super::world::World;
use crate::history::{History, SentMessage};
use crate::random::{Stream, derive_rng, draw_uniform};
use crate::time::Time;

/// The first seed of these scenarios.
pub(super) const FIRST_HOLDER_LOSS_SEED: u64 = 100_000;

const RECIPIENT: u32 = 2;
/// It follows the put cutoff of the first epoch, unless that is a long one.
const FIRST_FAULT_S: f64 = 70.0;
const POLL_INTERVAL_S: usize = 13;

/// The file's header, and the length of a slot, as in `docs/storage.md`.
const SLOT_FILE_LAYOUT: (usize, usize) = (64, 1344);

impl Scenario {
    /// Replaces the faults. In half of the seeds, no other message is sent.
    pub(super) fn add_holder_losses(&mut self) -> anyhow::Result<()> {
        let rng = &mut derive_rng(self.plan.seed, Stream::Messages, 4);
        let fragment_count = u32::from(self.plan.parameters.coding.fragment_count);
        self.plan.relay_count = self.plan.relay_count.max((fragment_count + 3) * Phase::COUNT);
        if rng.random_ratio(1, 4) {
            self.plan.parameters.calendar = Calendar::new(ORIGIN, LONG_EPOCH_MS);
        }
        let is_quiet: bool = rng.random();
        self.faults.clear();
        self.operations.retain(|&(time, device, operation)| match operation {
            Operation::Send { recipient, .. } => !is_quiet && recipient != RECIPIENT,
            _ => device != RECIPIENT || time > Time::from_seconds(LOAD_S),
        });
        let send_time = Time::from_seconds(5.0) + draw_uniform(rng, 15.0);
        self.operations.push((send_time, 1, Operation::Send { recipient: RECIPIENT, length: 16 }));
        let holders = self.list_preferred_relays(&World::new(&self.plan)?, send_time, RECIPIENT);
        let losses = [
            FaultKind::PowerLoss(DiskState::Empty),
            FaultKind::PowerLoss(DiskState::Replaced),
            FaultKind::Rollback,
            FaultKind::ReadErrors,
            FaultKind::DamagedSlots,
        ];
        let (losses, loss_probability) = ([(); 2].map(|()| choose_item(&losses, rng)), rng.random_range(0.1..0.7));
        let spread_s = choose_item(&[0.5, 0.5, 30.0], rng);
        for holder in holders.into_iter().take(fragment_count as usize) {
            let start = Time::from_seconds(FIRST_FAULT_S) + draw_uniform(rng, spread_s);
            let end = start + Duration::from_secs(60) + draw_uniform(rng, 110.0);
            let kind = match rng.random_bool(loss_probability) {
                true => choose_item(&losses, rng),
                false => FaultKind::PowerLoss(DiskState::Intact),
            };
            let interval = match kind {
                FaultKind::Rollback => Time::from_seconds(4.0)..start,
                FaultKind::PowerLoss(DiskState::Intact) | FaultKind::ReadErrors => start..end,
                _ => start..start + Duration::from_secs(1),
            };
            if interval.end == end && rng.random_ratio(1, 3) {
                let pause_start = end + draw_uniform(rng, 25.0);
                self.add_fault(FaultKind::Pause, pause_start..pause_start + draw_uniform(rng, 30.0), holder.clone());
            }
            self.add_fault(kind, interval, holder);
        }
        let first_poll_s = FIRST_FAULT_S + spread_s + choose_item(&[2.0, 60.0], rng);
        for time_s in (first_poll_s as u32..LOAD_S as u32).step_by(POLL_INTERVAL_S) {
            self.operations.push((Time::from_seconds(time_s.into()), RECIPIENT, Operation::Poll(PollMode::Full)));
        }
        self.operations.sort_by_key(|(time, ..)| *time);
        Ok(())
    }
}

/// Inverts a byte of each stored fragment.
pub(super) fn damage_fragments(disk: &MemoryDisk) -> std::io::Result<()> {
    let ((header_length, slot_length), name) = (SLOT_FILE_LAYOUT, "fragments.slots");
    let content = disk.read_files().remove(name).unwrap_or_default();
    for (index, slot) in content.get(header_length..).unwrap_or_default().chunks_exact(slot_length).enumerate() {
        // A checksum precedes the record's variant.
        if slot[..4] != [0; 4] && slot[4] == 0 {
            disk.open_file(name)?.write_all_at(&[!slot[0]], (header_length + index * slot_length) as u64)?;
        }
    }
    Ok(())
}

/// Describes each complete poll that neither delivers nor reports a saved message. Unlike the checker's
/// `false_complete`, it applies to a message that has lost any number of holders.
pub(super) fn check_reported_losses(history: &History) -> Vec<String> {
    let is_missed = |message: &SentMessage, Range { start, end }| {
        message.save.as_ref().is_some_and(|save| {
            save.time < start && history.deliveries.iter().all(|delivery| delivery.id != save.id || delivery.time > end)
        })
    };
    let polls = history.complete_polls.iter().filter(|poll| poll.pending_count == 0);
    itertools::iproduct!(polls, &history.messages)
        .filter(|(poll, message)| message.recipient == poll.device && is_missed(message, poll.start..poll.end))
        .map(|(poll, message)| format!("false_complete: {poll:?} missed {message:?}"))
        .collect()
}
