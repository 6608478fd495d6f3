//! Starts each operation of one device at its scheduled time, without waiting for earlier ones.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use gullwing_client::store::MemoryStore;
use itertools::Itertools as _;
use parking_lot::Mutex;
use tokio::runtime::Handle;

use super::device::{Device, SUSPENSION_DELAY};
use crate::emulation::Emulator;
use crate::schedule::{PollKind, PollSchedule, ScheduledMessage, draw_polls};
use crate::time::Time;
use crate::timeline::Endpoint;

/// The least wall-clock time for which a suspended app runs while the calendar is fast.
const MIN_SUSPENSION_DELAY: Duration = Duration::from_secs(10);

/// The device's current run. A rollback replaces it.
type CurrentDevice = Arc<Mutex<Arc<Device>>>;

#[derive(Debug, Clone, Copy)]
enum Operation {
    Disconnect,
    Reconnect,
    TakeBackup { rollback_index: usize },
    RestoreBackup { rollback_index: usize },
    Send(ScheduledMessage),
}

/// Runs the polls of `device` on `poll_runtime`, and its sends and faults on the current runtime.
pub(super) fn spawn_schedule(device: Arc<Device>, sends: Vec<ScheduledMessage>, poll_runtime: &Handle) {
    let (emulator, index) = (Arc::clone(device.emulator()), device.index);
    let Emulator { plan, timeline, .. } = &*emulator;
    let (current, send_times) = (Arc::new(Mutex::new(device)), sends.iter().map(|message| message.time).collect());
    poll_runtime.spawn(run_polls(Arc::clone(&current), draw_polls(&plan.workload, timeline, index), send_times));

    let mut operations = Vec::with_capacity(sends.len());
    for interval in timeline.list_offline_intervals(index) {
        operations.extend([(interval.start, Operation::Disconnect), (interval.end, Operation::Reconnect)]);
    }
    for (rollback_index, interval) in timeline.list_rollbacks(Endpoint::Device(index)).enumerate() {
        operations.push((interval.start, Operation::TakeBackup { rollback_index }));
        operations.push((interval.end, Operation::RestoreBackup { rollback_index }));
    }
    operations.extend(sends.into_iter().map(|message| (message.time, Operation::Send(message))));
    operations.sort_by_key(|(time, _)| *time);
    tokio::spawn(run_operations(current, operations));
}

async fn run_operations(current: CurrentDevice, operations: Vec<(Time, Operation)>) {
    let (mut device, mut backups) = (Arc::clone(&current.lock()), BTreeMap::<_, MemoryStore>::new());
    for (time, operation) in operations {
        device.emulator().clock.wait_until(time).await;
        match operation {
            Operation::Disconnect => device.sockets.disconnect(),
            Operation::Reconnect => device.sockets.reconnect(),
            Operation::TakeBackup { rollback_index } => drop(backups.insert(rollback_index, device.copy_store())),
            Operation::RestoreBackup { rollback_index } => match device.restart(backups[&rollback_index].clone()) {
                Ok(restored) => {
                    device = restored;
                    if !device.emulator().timeline.is_online(device.index, &time.to_interval()) {
                        device.sockets.disconnect();
                    }
                    *current.lock() = Arc::clone(&device);
                }
                Err(error) => {
                    return device.worker.records.lock().failures.push(format!("device {}: {error:#}", device.index));
                }
            },
            Operation::Send(message) => device.start_send(message),
        }
    }
}

/// Also makes the early polls that the library asks for, and suspends the app after its last poll or send.
async fn run_polls(current: CurrentDevice, schedule: PollSchedule, send_times: Vec<Time>) {
    let emulator = Arc::clone(current.lock().emulator());
    let Emulator { clock, calendar_speed, timeline, .. } = &*emulator;
    let sends = send_times.into_iter().filter(|_| schedule.is_suspended_app).map(|time| (time, None));
    let mut operations = sends.merge(schedule.polls.into_iter().map(|poll| (poll.time, Some(poll.kind)))).peekable();
    let mut suspension_time = None;
    while let Some(&scheduled_operation) = operations.peek() {
        let device = Arc::clone(&current.lock());
        let early_time = device
            .get_early_poll_time()
            .filter(|&time| time < scheduled_operation.0 && timeline.is_online(device.index, &time.to_interval()));
        let (time, poll_kind) = early_time.map_or(scheduled_operation, |time| (time, Some(PollKind::Routine)));
        tokio::select! {
            biased;
            () = device.early_poll_change.notified() => continue,
            () = clock.wait_until(suspension_time.map_or(time, |suspension_time| time.min(suspension_time))) => {}
        }
        if suspension_time.take_if(|suspension_time| *suspension_time <= time).is_some() {
            // A late suspension must not end a send that the other thread has started.
            if poll_kind.is_some() || clock.now() < time {
                current.lock().suspend();
            }
            continue;
        }
        operations.next_if(|_| early_time.is_none());
        if poll_kind.is_none_or(|kind| current.lock().start_poll(kind, time)) && schedule.is_suspended_app {
            let calendar_end = calendar_speed.find_time(calendar_speed.compute_elapsed(time) + SUSPENSION_DELAY);
            suspension_time = Some(calendar_end.max(time + MIN_SUSPENSION_DELAY));
        }
    }
}
