//! One device's client, and its sends and polls.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};
use std::time::Duration;

use gullwing_client::store::{MemoryStore, Store};
use gullwing_client::{Client, Environment, Event, PollMode, SendStatus};
use gullwing_protocol::token::SpendableToken;
use gullwing_transport::host::Host;
use parking_lot::Mutex;
use serde_json::json;
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

use super::trace::DeviceTrace;
use super::{ResumptionControl, Worker, build_environment, derive_mailbox, send_payload};
use crate::emulation::{EmulatedSockets, Emulator};
use crate::history::{CompletePoll, Delivery, Save};
use crate::machine_series::Milestone;
use crate::phases::OperationKind;
use crate::plan::Defect;
use crate::schedule::{PollKind, ScheduledMessage, build_payload};
use crate::time::Time;
use crate::timeline::Endpoint;
use crate::workload::EventKind;

/// How long a suspended app runs after a send or poll, which is also the timeout of every poll.
pub(super) const SUSPENSION_DELAY: Duration = Duration::from_secs(30);
const SAVES_PER_PROBE: u64 = 1000;

pub(super) struct Device {
    pub(super) worker: Arc<Worker>,
    pub(super) index: u32,
    store: Arc<MemoryStore>,
    client: Client,
    pub(super) sockets: Arc<EmulatedSockets>,
    resumption: Arc<ResumptionControl>,
    trace: Option<Arc<DeviceTrace>>,
    undelivered_count: Arc<AtomicI64>,
    /// Whether a poll of each [`PollKind`] waits for its admission.
    has_waiting_poll: [AtomicBool; 2],
    /// When the library wants a poll before the next scheduled one. `early_poll_change` reports each new value.
    early_poll_time: Mutex<Option<Time>>,
    pub(super) early_poll_change: Notify,
    /// Ends the running sends and polls, as the death of the app's process would.
    termination: CancellationToken,
}

impl Device {
    pub(super) fn create(
        worker: Arc<Worker>,
        index: u32,
        incoming_count: u32,
        tokens: Vec<SpendableToken>,
    ) -> anyhow::Result<Arc<Self>> {
        let device =
            Self::start(worker, index, MemoryStore::default(), Arc::new(AtomicI64::new(incoming_count.into())))?;
        device.client.import_tokens(tokens)?;
        Ok(device)
    }

    fn start(
        worker: Arc<Worker>,
        index: u32,
        store: MemoryStore,
        undelivered_count: Arc<AtomicI64>,
    ) -> anyhow::Result<Arc<Self>> {
        let (emulator, endpoint) = (&worker.emulator, Endpoint::Device(index));
        let sockets =
            Arc::new(EmulatedSockets::new(Arc::clone(emulator), endpoint, worker.byte_counters.get_counter(index)));
        let host = Host { clock: emulator.build_clock(endpoint), sockets: sockets.clone() };
        let store = Arc::new(store);
        let environment = Environment { store: store.clone(), ..build_environment(host, &worker.directory_cache) };
        let resumption = Arc::<ResumptionControl>::default();
        let mut environment = resumption.attach_to(environment);
        let trace = DeviceTrace::attach_to(&mut environment, &worker, index);
        let client = Client::with_mailbox(environment, derive_mailbox(emulator.plan.workload.seed, index))?;
        let (recorder, counter) = (Arc::clone(&worker), Arc::clone(&undelivered_count));
        let delivery_trace = trace.clone();
        client.set_event_handler(move |event| {
            if let Event::Delivered(delivery) = event {
                counter.fetch_sub(1, Ordering::Relaxed);
                delivery_trace.iter().for_each(|trace| trace.record_delivery());
                handle_delivery(&recorder, index, delivery);
            }
        });
        Ok(Arc::new(Self {
            worker,
            index,
            store,
            client,
            sockets,
            resumption,
            trace,
            undelivered_count,
            has_waiting_poll: Default::default(),
            early_poll_time: Mutex::default(),
            early_poll_change: Notify::new(),
            termination: CancellationToken::new(),
        }))
    }

    pub(super) fn restart(&self, store: MemoryStore) -> anyhow::Result<Arc<Self>> {
        self.termination.cancel();
        self.client.suspend();
        self.sockets.disconnect();
        Self::start(Arc::clone(&self.worker), self.index, store, Arc::clone(&self.undelivered_count))
    }

    pub(super) fn store(&self) -> &(dyn Store + 'static) {
        &*self.store
    }

    pub(super) fn emulator(&self) -> &Arc<Emulator> {
        &self.worker.emulator
    }

    pub(super) fn copy_store(&self) -> MemoryStore {
        MemoryStore::clone(&self.store)
    }

    pub(super) fn suspend(&self) {
        self.client.suspend();
    }

    pub(super) fn start_send(self: &Arc<Self>, message: ScheduledMessage) {
        self.spawn_request("send", message.time, Arc::clone(self).send_message(message));
    }

    /// Returns false if the poll that is scheduled at `time` is skipped.
    pub(super) fn start_poll(self: &Arc<Self>, kind: PollKind, time: Time) -> bool {
        let name = match kind {
            PollKind::Routine => "routine_poll",
            PollKind::Drain if self.undelivered_count.load(Ordering::Relaxed) <= 0 && !self.has_rollback() => {
                return false;
            }
            PollKind::Drain => "explicit_poll",
        };
        *self.early_poll_time.lock() = None;
        self.spawn_request(name, time, Arc::clone(self).poll_mailbox(kind, time));
        true
    }

    /// Returns when `draw_poll_delay` has asked for a retry or a deferred fetch, unless a poll has started since.
    pub(super) fn get_early_poll_time(&self) -> Option<Time> {
        *self.early_poll_time.lock()
    }

    /// The workload's schedule replaces the exponential part of the delay.
    fn schedule_early_poll(&self) {
        let time = self.emulator().clock.now() + self.client.draw_poll_delay(Duration::MAX);
        let time = Some(time).filter(|&time| time < self.emulator().plan.workload.get_drain_end());
        if std::mem::replace(&mut *self.early_poll_time.lock(), time) != time {
            self.early_poll_change.notify_one();
        }
    }

    /// Returns whether the device may repeat a delivery, which makes `undelivered_count` too low.
    fn has_rollback(&self) -> bool {
        self.emulator().timeline.list_rollbacks(Endpoint::Device(self.index)).next().is_some()
    }

    /// A client reports network faults as a pending result, so an error is a failure of the run.
    fn spawn_request(
        &self,
        name: &'static str,
        time: Time,
        request: impl Future<Output = anyhow::Result<()>> + Send + 'static,
    ) {
        let (worker, index, request) = (
            Arc::clone(&self.worker),
            self.index,
            Box::pin(self.termination.clone().run_until_cancelled_owned(request)),
        );
        let trace = self.trace.clone();
        tokio::spawn(async move {
            let _operation = trace.as_ref().map(|trace| trace.start_operation(name, time));
            if let Some(Err(error)) = request.await {
                let failure = format!("device {index}, operation scheduled at {} s: {error:#}", time.as_seconds());
                worker.records.lock().failures.push(failure);
            }
        });
    }

    async fn send_message(self: Arc<Self>, message: ScheduledMessage) -> anyhow::Result<()> {
        let Emulator { plan, clock, .. } = &**self.emulator();
        let start = clock.now();
        self.worker.send_lag.lock().record_latency(Some(start - message.time));
        self.worker.record_milestone(Milestone::SendStarted, message.time);
        self.worker.records.lock().load_series.get_interval(start).send_count += 1;
        let recipient = derive_mailbox(plan.workload.seed, message.recipient);
        let payload = build_payload(plan.workload.seed, message.index, message.length);
        let is_saved_early = plan.defect == Some(Defect::SaveEarly);
        let timeout = if is_saved_early { Duration::ZERO } else { plan.workload.get_drain_end() - message.time };
        let resumed_count = self.resumption.resumed_send_count.load(Ordering::Relaxed);
        let report = send_payload(&self.client, message.recipient, *recipient.keys(), &payload, timeout).await?;
        if self.resumption.resumed_send_count.load(Ordering::Relaxed) > resumed_count {
            self.worker.records.lock().resumed_sends.push(message.index);
        }
        if report.status == SendStatus::Saved || is_saved_early {
            self.worker.record_milestone(Milestone::SendSaved, message.time);
            self.trace.iter().for_each(|trace| trace.record_phases(OperationKind::Send, message.time, start));
            let save = Save::new(clock.now(), &report, &self.worker.access.relays);
            self.worker.records.lock().saves.push((message.index, save));
            if self.worker.save_count.fetch_add(1, Ordering::Relaxed).is_multiple_of(SAVES_PER_PROBE) {
                Box::pin(self.probe_mailbox(recipient, &report)).await?;
            }
        }
        Ok(())
    }

    async fn poll_mailbox(self: Arc<Self>, kind: PollKind, time: Time) -> anyhow::Result<()> {
        // A waiting poll starts after `time`, so it replaces this one, as the client would merge the two.
        let has_waiting_poll = &self.has_waiting_poll[kind as usize];
        if has_waiting_poll.swap(true, Ordering::Relaxed) {
            return Ok(());
        }
        let _permit = self.worker.poll_admission.acquire_permit().await;
        has_waiting_poll.store(false, Ordering::Relaxed);
        self.worker.record_poll(time);
        let mode = if kind == PollKind::Drain { PollMode::Full } else { PollMode::Routine };
        if self.emulator().is_active(Endpoint::Device(self.index), EventKind::DuplicateReceipts) {
            tokio::spawn(Box::pin(self.prepare_duplicate_receipts()).await?);
        }
        let clock = &self.emulator().clock;
        let (start, report) = (clock.now(), self.client.poll(mode, SUSPENSION_DELAY).await?);
        self.schedule_early_poll();
        let has_delivery = !report.delivered.is_empty();
        let outcomes = [
            (Milestone::PollEnded, true),
            (Milestone::PollDelivered, has_delivery),
            (Milestone::PollFailed, report.retry_deadline.is_some()),
        ];
        for (milestone, _) in outcomes.into_iter().filter(|(_, is_reached)| *is_reached) {
            self.worker.record_milestone(milestone, time);
        }
        let operation_kind = if has_delivery { OperationKind::DeliveringPoll } else { OperationKind::EmptyPoll };
        self.trace.iter().for_each(|trace| trace.record_phases(operation_kind, time, start));
        if kind == PollKind::Drain {
            if self.emulator().plan.has_traces && !has_delivery && self.undelivered_count.load(Ordering::Relaxed) > 0 {
                let (device, report) = (self.index, format!("{report:?}"));
                let row =
                    json!({"kind": "poll_report", "device": device, "time_s": time.as_seconds(), "report": report});
                self.worker.records.lock().traces.push(row.to_string());
            }
            self.worker.records.lock().complete_polls.extend(CompletePoll::new(
                self.index,
                start..clock.now(),
                &report,
            ));
        }
        Ok(())
    }
}

fn handle_delivery(worker: &Worker, device: u32, mut delivery: gullwing_client::Delivery) {
    let defect = worker.emulator.plan.defect;
    if defect == Some(Defect::CorruptPayloads) {
        delivery.message.body[0] ^= 1;
    }
    let record = Delivery::new(worker.emulator.clock.now(), device, &delivery);
    let copy_count = if defect == Some(Defect::DeliverTwice) { 2 } else { 1 };
    worker.records.lock().deliveries.extend(std::iter::repeat_n(record, copy_count));
}
