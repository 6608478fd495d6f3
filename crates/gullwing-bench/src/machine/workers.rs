//! Divides a machine's devices among worker processes and gathers their records.

use std::sync::Arc;

use anyhow::Context as _;
use futures::future::{join_all, try_join_all};
use tokio::process::Child;

use super::{MachineState, count_cores};
use crate::channel::Channel;
use crate::devices::{DeviceLoad, WorkerSetup};
use crate::process::{ChildKind, spawn_child};
use crate::records::Records;
use crate::schedule::MessageSchedule;

/// A starved worker has about two sockets per device, and a process may have 20,000 files. Several workers on one core
/// use more CPU time than one.
const MAX_DEVICES_PER_WORKER: usize = 7500;
const MIN_DEVICES_PER_WORKER: usize = 250;

struct Worker {
    name: String,
    channel: Channel,
    child: Child,
}

impl Worker {
    async fn start(worker_index: usize, setup: WorkerSetup) -> anyhow::Result<Self> {
        let name = format!("devices-{worker_index}");
        let (child, mut channel) = spawn_child(ChildKind::Devices, name.clone())?;
        channel.send_message(&setup).await?;
        channel.receive_message::<()>().await.with_context(|| format!("{name} ended during setup"))?;
        Ok(Self { name, channel, child })
    }

    async fn receive_records(&mut self, machine: &MachineState) -> anyhow::Result<()> {
        let stages = *machine.stages.subscribe().wait_for(Option::is_some).await?;
        self.channel.send_message(&stages.expect("the value satisfies is_some")).await?;
        while let Some(batch) = self.channel.receive_message::<Option<Records>>().await? {
            machine.records.lock().merge(batch);
        }
        // An instrumented worker writes its profile when it exits.
        self.child.wait().await?;
        Ok(())
    }
}

/// Derives the whole schedule, and keeps the part that concerns the machine's devices.
fn build_setups(machine: &MachineState) -> Vec<WorkerSetup> {
    let (emulator, assignment) = (&machine.emulator, &machine.assignment);
    let devices = emulator.layout.machines[assignment.machine_index].devices.clone();
    if devices.is_empty() {
        return Vec::new();
    }
    let mut loads = vec![DeviceLoad::default(); devices.len()];
    for message in MessageSchedule::new(&emulator.plan.workload, &emulator.timeline) {
        if devices.contains(&message.sender) {
            loads[(message.sender - devices.start) as usize].sends.push(message);
        }
        if devices.contains(&message.recipient) {
            loads[(message.recipient - devices.start) as usize].incoming_count += 1;
        }
    }
    let worker_size = devices.len().div_ceil(count_cores()).clamp(MIN_DEVICES_PER_WORKER, MAX_DEVICES_PER_WORKER);
    // Workers take turns, so that an event's device range loads them all equally.
    let create_setup =
        || WorkerSetup { plan: emulator.plan.clone(), access: Arc::clone(&assignment.access), loads: Vec::new() };
    let worker_count = devices.len().div_ceil(worker_size);
    let mut setups: Vec<_> = std::iter::repeat_with(create_setup).take(worker_count).collect();
    devices.zip(loads).for_each(|(device, load)| setups[device as usize % worker_count].loads.push((device, load)));
    setups
}

/// Starts the workers and waits until they are ready. The returned future gathers their records.
pub(super) async fn start_workers(machine: &Arc<MachineState>) -> anyhow::Result<impl Future<Output = ()> + use<>> {
    let [machine, state] = [machine; 2].map(Arc::clone);
    let setups = tokio::task::spawn_blocking(move || build_setups(&state)).await?;
    let workers =
        try_join_all(setups.into_iter().enumerate().map(|(index, setup)| Worker::start(index, setup))).await?;
    Ok(async move {
        let machine = &machine;
        join_all(workers.into_iter().map(|mut worker| async move {
            if let Err(error) = worker.receive_records(machine).await {
                machine.record_failure(&error.context(format!("{} ended unexpectedly", worker.name)));
            }
        }))
        .await;
    })
}
