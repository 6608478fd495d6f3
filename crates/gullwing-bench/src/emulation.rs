//! The calendar and the network of a workload, as one node or device sees them.

mod access_link;
mod datagrams;
mod delay_line;
mod device_channel;
mod device_counters;
mod path;
mod settle_speed;
mod slow_disk;
mod sockets;
mod stages;
mod tcp_flow;

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};

use gullwing_protocol::time::Timestamp;
use gullwing_runtime::clock::Clock;
use gullwing_transport::host::Host;
use parking_lot::Mutex;
use tokio::runtime;
use tokio::time::Instant;

pub(crate) use self::delay_line::DelayLine;
use self::device_counters::DeviceCounters;
use self::settle_speed::SettleSpeed;
pub(crate) use self::sockets::EmulatedSockets;
use self::sockets::Server;
pub(crate) use self::stages::{RunClock, Stages, get_unix_time_us};
use crate::plan::{Layout, RunPlan};
use crate::timeline::{Endpoint, Timeline};
use crate::workload::{CalendarSpeed, Event, EventKind};

/// One process's view of a run.
pub(crate) struct Emulator {
    /// The coordinator's plan.
    pub plan: RunPlan,
    /// The faults that the workload determines.
    pub timeline: Timeline,
    /// The nodes and machines.
    pub layout: Layout,
    /// The stage boundaries.
    pub clock: RunClock,
    /// The workload's `fast_forward` events.
    pub calendar_speed: CalendarSpeed,
    /// The input of the [`DelayLine`] of this process's relay.
    pub delay_line_address: OnceLock<SocketAddr>,
    settle_speed: SettleSpeed,
    servers_by_address: HashMap<String, Server>,
    /// Each runtime delays its own datagrams, so that none waits for another.
    outbound_queues: Mutex<HashMap<runtime::Id, device_channel::OutboundQueue>>,
}

impl Emulator {
    /// Derives the timeline and the layout of `plan`. The clock is in the setup stage.
    pub(crate) fn new(plan: RunPlan) -> anyhow::Result<Arc<Self>> {
        let timeline = Timeline::new(&plan.workload);
        let layout = Layout::new(&plan, &timeline)?;
        let servers = layout.nodes.iter().map(|node| {
            (plan.hosts[node.machine_index].format_address(node.port), Server::new(node.role.to_endpoint()))
        });
        Ok(Arc::new(Self {
            servers_by_address: servers.collect(),
            calendar_speed: plan.workload.get_calendar_speed(),
            settle_speed: SettleSpeed::new(&plan),
            plan,
            timeline,
            layout,
            clock: RunClock::default(),
            delay_line_address: OnceLock::new(),
            outbound_queues: Mutex::default(),
        }))
    }

    /// Returns each server's address, and the counts of this process's devices with it.
    pub(crate) fn list_device_counters(&self) -> impl Iterator<Item = (&str, &DeviceCounters)> {
        self.servers_by_address.iter().map(|(address, server)| (address.as_str(), &*server.device_counters))
    }

    /// Returns whether an event of `kind` applies to `endpoint` now.
    pub(crate) fn is_active(&self, endpoint: Endpoint, kind: EventKind) -> bool {
        self.list_active_events(endpoint, kind, Instant::now()).next().is_some()
    }

    fn list_active_events(
        &self,
        endpoint: Endpoint,
        kind: EventKind,
        instant: Instant,
    ) -> impl Iterator<Item = &Event> {
        self.clock
            .get_time(instant)
            .into_iter()
            .flat_map(move |time| self.timeline.list_active_events(endpoint, kind, time))
    }

    /// Returns the calendar clock of `endpoint`.
    pub(crate) fn build_clock(self: &Arc<Self>, endpoint: Endpoint) -> Arc<dyn Clock> {
        Arc::new(EmulatedClock { emulator: Arc::clone(self), endpoint })
    }

    /// Returns whether the run delays, drops or adds packets between servers.
    pub(crate) fn has_emulated_servers(&self) -> bool {
        use EventKind::{Bandwidth, BlockUdp, BurstLoss, Delay, Jitter, Loss, Partition};
        let (workload, kinds) = (&self.plan.workload, [Partition, Delay, Jitter, Loss, BurstLoss, Bandwidth, BlockUdp]);
        workload.relay_rtt_ms > 0.0
            || self.plan.has_unshared_packets
            || kinds.into_iter().any(|kind| workload.has_event(kind))
    }

    /// Returns the clock and sockets of a server. Its sockets are the system's if there is nothing to inject.
    pub(crate) fn build_server_host(self: &Arc<Self>, endpoint: Endpoint) -> Host {
        let mut host = Host { clock: self.build_clock(endpoint), ..Host::default() };
        if self.has_emulated_servers() {
            host.sockets = Arc::new(EmulatedSockets::new(Arc::clone(self), endpoint, Arc::default()));
        }
        host
    }
}

/// Stands still during setup, so that the rollovers do not depend on how long setup takes.
struct EmulatedClock {
    emulator: Arc<Emulator>,
    endpoint: Endpoint,
}

impl Clock for EmulatedClock {
    fn now(&self) -> Timestamp {
        let Emulator { plan, timeline, clock, calendar_speed, settle_speed, .. } = &*self.emulator;
        let Some(time) = clock.get_time(Instant::now()) else { return plan.genesis_time };
        let skew_s = timeline.sum_values(self.endpoint, EventKind::ClockSkew, time) * plan.workload.get_hour_s();
        let elapsed = match clock.get_settle_start().filter(|start| *start < time) {
            Some(start) => settle_speed.compute_elapsed(calendar_speed.compute_elapsed(start), time - start),
            None => calendar_speed.compute_elapsed(time),
        };
        Timestamp(plan.genesis_time.0.saturating_add_signed(((elapsed.as_secs_f64() + skew_s) * 1e3) as i64))
    }
}

#[cfg(test)]
mod impairment_tests;
#[cfg(test)]
mod tests;
