//! One measured interval of a capacity run, from the first send to the last deletion.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use gullwing_client::{ClientError, SendStatus};
use serde::Serialize;
use tokio::task::{JoinSet, block_in_place, spawn_blocking};
use tokio::time::timeout;

use super::counters::Counters;
use super::deferred_work::DeferredWork;
use super::population::{OPERATION_TIMEOUT, Population};
use crate::checker::{Conditions, Rules, Verdict, check_history};
use crate::devices::{TokenMint, send_payload};
use crate::history::Save;
use crate::random::{Stream, derive_rng};
use crate::records::{Records, Usage};
use crate::report::{Counts, Percentiles, Violations};
use crate::schedule::{Ranking, ScheduledMessage, build_payload};
use crate::time::Time;

const RECIPIENT_ZIPF_EXPONENT: f64 = 1.0;
const DELETION_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// How long recipients stay connected for their acknowledgements. A copy that they have not seen waits up to a minute
/// for anti-entropy, and their lease renewals during that minute are not a cost of the messages.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(5);

/// When the next message is sent.
#[derive(Debug, Clone, Copy)]
pub(super) enum Pacing {
    /// As soon as fewer than `window` messages are unsaved, and fewer are undelivered.
    ClosedLoop { duration: Duration },
    /// At fixed intervals.
    OpenLoop { messages_per_s: f64 },
}

/// The measurements of one interval.
#[derive(Debug, Serialize)]
pub struct TrafficResult {
    /// The numbers of messages, and of fragments that were left at the timeout.
    pub counts: Counts,
    /// The broken promises. An undelivered message is counted as `pending`, and fails the run too.
    pub violations: Violations,
    /// From the scheduled send to the save.
    pub send_to_saved_ms: Percentiles,
    /// From the scheduled send to the delivery.
    pub send_to_delivered_ms: Percentiles,
    /// The mean number of cores that the servers used.
    pub server_cores: f64,
    /// The mean number of cores that the devices used.
    pub device_cores: f64,
    /// The increase of some relay counters, per delivered message.
    pub work_per_message: BTreeMap<&'static str, f64>,
    /// The time from the last delivery until the last fragment is erased, and at least `min_tail_s`.
    pub deletion_tail_s: f64,
    /// The relays' CPU seconds in that time. Validators and issuers take no part in a deletion.
    pub deletion_tail_cpu_s: f64,
    /// Delivered messages per second, up to the last delivery.
    pub messages_per_s: f64,
    /// Delivered messages per second of server CPU, including the deletion tail and the verification of receipts.
    pub messages_per_core_second: f64,
    /// The CPU time per message outside the interval.
    pub deferred_cpu_us: DeferredWork,
    /// The server CPU time per message, including all of `deferred_cpu_us`.
    pub life_cycle_cpu_us: f64,
}

impl TrafficResult {
    pub(super) fn count_violations(&self) -> u64 {
        let Counts { scheduled, saved, delivered, undeleted_fragments, .. } = self.counts;
        self.violations.count_all() + scheduled - saved.min(delivered) + undeleted_fragments
    }
}

impl Population {
    /// Sends up to one message for each of `indexes`, which select the recipients and payloads.
    pub(super) async fn measure_traffic(
        self: &Arc<Self>,
        indexes: Range<u32>,
        pacing: Pacing,
    ) -> anyhow::Result<TrafficResult> {
        self.mint_tokens(indexes.len()).await?;
        let mut receivers = self.start_receivers().await;
        let clock = &self.machine.emulator().clock;
        let read_device_cpu_s = || Usage::read(std::process::id()).unwrap_or_default().cpu_s;
        let read_meters = || [clock.now().as_seconds(), self.read_server_cpu_s(), read_device_cpu_s()];
        let start_counters = block_in_place(|| Counters::read(&self.machine))?;
        let start = read_meters();
        let schedule = self.send_messages(indexes, pacing).await?;
        // After a timeout, the result counts what is left.
        timeout(OPERATION_TIMEOUT, self.wait_for_messages(schedule.len())).await.ok();
        let end = read_meters();
        let [mut relay_usage, _] = self.machine.read_usage();
        let [elapsed_s, server_cpu_s, device_cpu_s] = std::array::from_fn(|index| end[index] - start[index]);

        timeout(ACKNOWLEDGEMENT_TIMEOUT, self.wait_for_deletions()).await.unwrap_or(Ok(()))?;
        receivers.try_join_next().transpose()?.transpose()?;
        receivers.shutdown().await;
        tokio::time::sleep(Duration::from_secs(self.options.min_tail_s.into())).await;
        let deletion_deadline = self.machine.emulator().plan.workload.get_deletion_deadline();
        let deletion_timeout = self.options.deletion_timeout_s.map(|seconds| Duration::from_secs(seconds.into()));
        timeout(deletion_timeout.unwrap_or(deletion_deadline), self.wait_for_deletions()).await.unwrap_or(Ok(()))?;
        let deletion_tail_s = clock.now().as_seconds() - end[0];
        let deletion_tail_cpu_s = relay_usage.advance_to(self.machine.read_usage()[0]).cpu_s;

        let end_counters = block_in_place(|| Counters::read(&self.machine))?;
        let Verdict { counts, latencies, violations, .. } = self.check_messages(schedule);
        let deferred_cpu_us = block_in_place(|| self.measure_deferred_work())?;
        let cpu_us =
            (server_cpu_s + deletion_tail_cpu_s) * 1e6 / counts.delivered as f64 + deferred_cpu_us.receipt_verification;
        Ok(TrafficResult {
            send_to_saved_ms: latencies.send_to_saved,
            send_to_delivered_ms: latencies.send_to_delivered,
            server_cores: server_cpu_s / elapsed_s,
            device_cores: device_cpu_s / elapsed_s,
            messages_per_s: (counts.delivered as f64 / elapsed_s).round(),
            messages_per_core_second: (1e6 / cpu_us).round(),
            life_cycle_cpu_us: (cpu_us + deferred_cpu_us.claims + deferred_cpu_us.issuance).round(),
            deferred_cpu_us,
            work_per_message: end_counters.compute_means(&start_counters, counts.delivered),
            deletion_tail_s,
            deletion_tail_cpu_s,
            counts,
            violations,
        })
    }

    async fn mint_tokens(self: &Arc<Self>, message_count: usize) -> anyhow::Result<()> {
        let mint = Arc::new(TokenMint::new(&self.access)?);
        let epoch = self.machine.emulator().plan.get_epoch(Time::ZERO);
        let token_count = message_count.div_ceil(self.get_sender_indexes().len());
        let tasks = self.get_sender_indexes().map(|sender| {
            let (mint, client) = (Arc::clone(&mint), self.devices[sender as usize].0.clone());
            spawn_blocking(move || {
                let counts = BTreeMap::from([(epoch, token_count.saturating_sub(client.count_tokens()?))]);
                Ok(client.import_tokens(mint.mint_tokens(&counts)?)?)
            })
        });
        try_join_all(tasks).await?.into_iter().collect()
    }

    /// Returns the schedule of the messages that were sent, once each send has ended.
    async fn send_messages(
        self: &Arc<Self>,
        indexes: Range<u32>,
        pacing: Pacing,
    ) -> anyhow::Result<Vec<ScheduledMessage>> {
        let (options, clock) = (&self.options, &self.machine.emulator().clock);
        let ranking = Ranking::new(
            options.mailbox_count,
            RECIPIENT_ZIPF_EXPONENT,
            &mut derive_rng(options.seed, Stream::Ranking, 0),
        );
        let rng = &mut derive_rng(options.seed, Stream::Messages, indexes.start);
        let length = self.access.genesis.parameters.coding.body_capacity().try_into()?;
        let (start, mut schedule, mut sends) = (clock.now(), Vec::new(), JoinSet::new());
        for ((position, index), sender) in (0..).zip(indexes).zip(self.get_sender_indexes().cycle()) {
            let Some(time) = self.wait_for_send_time(pacing, start, position).await else { break };
            let message = ScheduledMessage { index, time, sender, recipient: ranking.draw_device(rng), length };
            schedule.push(message);
            sends.spawn(Arc::clone(self).send_message(position, message));
            while sends.try_join_next().transpose()?.transpose()?.is_some() {}
        }
        sends.join_all().await.into_iter().collect::<Result<(), _>>()?;
        Ok(schedule)
    }

    /// Returns the scheduled time of the message at `position`, or `None` if the interval has ended.
    async fn wait_for_send_time(&self, pacing: Pacing, start: Time, position: u32) -> Option<Time> {
        let clock = &self.machine.emulator().clock;
        match pacing {
            Pacing::ClosedLoop { duration } => {
                let message_count = (position + 1).saturating_sub(self.options.window);
                timeout(start + duration - clock.now(), self.wait_for_messages(message_count as usize)).await.ok()?;
                Some(clock.now()).filter(|now| *now < start + duration)
            }
            Pacing::OpenLoop { messages_per_s } => {
                let time = start + Duration::from_secs_f64(f64::from(position) / messages_per_s);
                clock.wait_until(time).await;
                Some(time)
            }
        }
    }

    async fn send_message(self: Arc<Self>, position: u32, message: ScheduledMessage) -> Result<(), ClientError> {
        let (client, keys) = (&self.devices[message.sender as usize].0, self.devices[message.recipient as usize].1);
        let payload = build_payload(self.options.seed, message.index, message.length);
        let report = send_payload(client, message.recipient, keys, &payload, OPERATION_TIMEOUT).await?;
        if report.status == SendStatus::Saved {
            let save = Save::new(self.machine.emulator().clock.now(), &report, &self.access.relays);
            self.records.lock().saves.push((position, save));
            self.progress.notify_one();
        }
        Ok(())
    }

    /// Waits for `message_count` saves and as many deliveries.
    async fn wait_for_messages(&self, message_count: usize) {
        let count_messages = |records: &Records| records.saves.len().min(records.deliveries.len());
        while count_messages(&self.records.lock()) < message_count {
            self.progress.notified().await;
        }
    }

    async fn wait_for_deletions(&self) -> anyhow::Result<()> {
        loop {
            let machine = Arc::clone(&self.machine);
            let inventories = spawn_blocking(move || machine.list_inventories()).await??;
            let is_empty = inventories.iter().all(|inventory| inventory.fragments.is_empty());
            self.records.lock().inventories = inventories;
            if is_empty {
                return Ok(());
            }
            tokio::time::sleep(DELETION_POLL_INTERVAL).await;
        }
    }

    fn check_messages(&self, schedule: Vec<ScheduledMessage>) -> Verdict {
        let emulator = self.machine.emulator();
        let rules = &Rules::new(&emulator.plan.workload, self.access.genesis.parameters.coding);
        let conditions =
            Conditions { rules, timeline: &emulator.timeline, forwarders: &[], list_polls: &|_| Vec::new() };
        check_history(&self.records.lock().take_history(self.options.seed, schedule), &conditions)
    }
}
