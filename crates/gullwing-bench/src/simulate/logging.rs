//! Log lines stamped with simulated time and their machine.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::fmt;

use gullwing_relay::replication::wire::decode_packet;
use gullwing_testnet::network::{Machine, Packet, Route, Transit};
use gullwing_transport::cell;
use tokio::runtime::Builder;
use tokio::time::Instant;
use tracing::Level;
use tracing::subscriber::{DefaultGuard, set_default};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::FormatTime;

/// Holds a filter such as `debug`. Without it simulated nodes log nothing, since their warnings are expected.
const FILTER_VARIABLE: &str = "GULLWING_SIMULATION_LOG";

thread_local! {
    static CURRENT_MACHINE: Cell<Machine> = const { Cell::new(Machine::Observer) };
    static TASK_MACHINES: RefCell<HashMap<tokio::task::Id, Machine>> = RefCell::default();
}

/// Makes each task inherit the machine of the task that spawns it, if logging is enabled.
pub(super) fn track_machines(builder: &mut Builder) -> &mut Builder {
    if std::env::var_os(FILTER_VARIABLE).is_none() {
        return builder;
    }
    builder
        .on_task_spawn(|task| {
            TASK_MACHINES.with_borrow_mut(|machines| machines.extend([(task.id(), CURRENT_MACHINE.get())]))
        })
        .on_before_task_poll(|task| CURRENT_MACHINE.set(TASK_MACHINES.with_borrow(|machines| machines[&task.id()])))
        .on_after_task_poll(|_| CURRENT_MACHINE.set(Machine::Observer))
}

/// Attributes the tasks that `spawn_tasks` creates to `machine`.
pub(super) fn attribute_tasks(machine: Machine, spawn_tasks: impl FnOnce()) {
    let previous_machine = CURRENT_MACHINE.replace(machine);
    spawn_tasks();
    CURRENT_MACHINE.set(previous_machine);
}

/// Logs `packet`, and each replication message in it under the target `replication`.
pub(super) fn log_packet(route: Route, packet: Packet<'_>, &Transit { copy_count, .. }: &Transit) {
    let Route { link_id, source, destination, .. } = route;
    tracing::trace!(link_id, copy_count, "{source} > {destination} {packet}");
    if !tracing::enabled!(target: "replication", Level::TRACE) {
        return;
    }
    for frame in packet.list_frames() {
        let Ok(cell::Cell::Peer(content)) = cell::Cell::decode(frame) else { continue };
        for message in decode_packet(&content).into_iter().flat_map(|(_, messages)| messages) {
            tracing::trace!(target: "replication", copy_count, "{source} > {destination} {message:?}");
        }
    }
}

struct SimulatedTime(Instant);

impl FormatTime for SimulatedTime {
    fn format_time(&self, writer: &mut Writer<'_>) -> fmt::Result {
        write!(writer, "{:.3} {}", self.0.elapsed().as_secs_f64(), CURRENT_MACHINE.get())
    }
}

/// Replaces this thread's subscriber until the guard is dropped.
pub(super) fn install_subscriber() -> DefaultGuard {
    let filter = EnvFilter::try_from_env(FILTER_VARIABLE).unwrap_or_else(|_| EnvFilter::new("off"));
    let builder = tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr).with_ansi(false);
    set_default(builder.with_timer(SimulatedTime(Instant::now())).finish())
}
