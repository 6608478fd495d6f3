//! What every process of a run knows: the workload, the machines and the calendar.

mod hosts;
mod layout;
pub mod rehearsal;

use std::num::NonZero;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing::provision::GROUPS_PER_RELAY;
use gullwing_protocol::genesis::Parameters;
use gullwing_protocol::time::{Calendar, Epoch, Timestamp};
use gullwing_runtime::clock::{Clock as _, SystemClock};

pub(crate) use self::hosts::{HostEntry, parse_hosts};
pub(crate) use self::layout::{Layout, MachineShare, NodePlacement, NodeRole};
use crate::time::Time;
use crate::workload::Workload;

/// The epoch at t = 0. A clock that is days behind still has an epoch of its own.
const FIRST_EPOCH: Epoch = Epoch(100);

/// A deliberate bug, which the checker is not told about and must detect.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum, BorshSerialize, BorshDeserialize)]
pub enum Defect {
    /// Clients report a send as saved without waiting for acknowledgements.
    SaveEarly,
    /// Every relay acknowledges fragments without storing them.
    DropFragments,
    /// Clients return each message twice.
    DeliverTwice,
    /// Clients flip a bit in each message that they return.
    CorruptPayloads,
    /// A sender's state includes its recipient's mailbox secret.
    LeakMailboxSecret,
    /// The ledger's answers list each claim twice.
    PayTwice,
    /// Every relay acknowledges tombstones without deleting.
    IgnoreTombstones,
}

/// Whether devices can use UDP.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, clap::ValueEnum, BorshSerialize, BorshDeserialize)]
pub(crate) enum UdpAccess {
    /// Datagrams are delivered.
    #[default]
    On,
    /// Datagrams are dropped silently, as by a firewall.
    Blocked,
    /// Devices have no datagram sockets, as behind a proxy.
    Off,
}

/// Conditions between devices and relays that the workload format does not have.
#[derive(Debug, Clone, Copy, Default, clap::Args, BorshSerialize, BorshDeserialize)]
pub(crate) struct DeviceNetwork {
    /// The fraction of the devices' datagrams and TCP writes that is lost, in each direction.
    #[arg(long = "device-loss", default_value_t = 0.0, value_parser = parse_loss_fraction)]
    pub loss_fraction: f64,
    /// Whether devices can use UDP.
    #[arg(long = "device-udp", default_value = "on")]
    pub udp: UdpAccess,
}

fn parse_loss_fraction(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|fraction| (0.0..1.0).contains(fraction)).ok_or("expected a number from 0 to below 1")
}

/// The input from which each process derives the layout, the timeline and its part of the schedule.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct RunPlan {
    /// The workload.
    pub workload: Workload,
    /// The machines.
    pub hosts: Vec<HostEntry>,
    /// The calendar time during setup and at t = 0.
    pub genesis_time: Timestamp,
    /// The bug to inject, if any.
    pub defect: Option<Defect>,
    /// The cores of each machine to which its relays are confined.
    pub relay_core_count: Option<NonZero<u16>>,
    /// The devices' packet loss and access to UDP.
    pub device_network: DeviceNetwork,
    /// Whether devices report the link events of their slow operations.
    pub has_traces: bool,
    /// Whether only the devices that report their phases are traced.
    pub has_sampled_traces: bool,
    /// Whether each circuit costs a packet of its own between relays.
    pub has_unshared_packets: bool,
    /// Whether the devices' polls run only on idle cores.
    pub has_idle_polls: bool,
}

impl RunPlan {
    /// Plans a run without a defect on a network that is founded now.
    pub(crate) fn new(workload: Workload, hosts: Vec<HostEntry>) -> Self {
        Self {
            workload,
            hosts,
            genesis_time: SystemClock.now(),
            defect: None,
            relay_core_count: None,
            device_network: DeviceNetwork::default(),
            has_traces: false,
            has_sampled_traces: false,
            has_unshared_packets: false,
            has_idle_polls: false,
        }
    }

    /// Returns the default genesis parameters for the workload's calendar and size.
    pub(crate) fn build_parameters(&self) -> Parameters {
        let epoch_ms = (self.workload.day_length_s * 1e3).round() as u64;
        let first_rollover = self.genesis_time + self.workload.get_first_rollover_delay();
        let past_epoch_count = u64::from(FIRST_EPOCH.0 + 1).min(first_rollover.0 / epoch_ms);
        let calendar = Calendar::new(Timestamp(first_rollover.0 - past_epoch_count * epoch_ms), epoch_ms);
        Parameters { group_count: self.workload.relay_count * GROUPS_PER_RELAY, ..Parameters::new(calendar) }
    }

    /// Returns the epoch of a correct clock at `time`.
    pub(crate) fn get_epoch(&self, time: Time) -> Epoch {
        let elapsed = self.workload.get_calendar_speed().compute_elapsed(time);
        self.build_parameters().calendar.get_epoch(self.genesis_time + elapsed)
    }
}
