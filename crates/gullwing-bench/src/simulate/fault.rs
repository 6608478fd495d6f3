//! The simulator's faults: their effect on packets and stores, and their description to the checker.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use gullwing_protocol::receipt::ReceiptRecord;
use gullwing_protocol::time::Phase;
use gullwing_relay::store::{StoreError, list_stored_receipts};
use gullwing_testnet::network::{Machine, Packet, Route, Tap, Transit};
use gullwing_transport::link::LinkProtocol;
use rand::RngExt as _;
use rand::rngs::StdRng;
use tokio::time::Instant;

use super::world::Disks;
use crate::node::byzantine_responses::ByzantineStrategy;
use crate::node::dishonest_store::StoreFaults;
use crate::plan::Defect;
use crate::time::Time;
use crate::workload::{Event, EventKind};

const MAX_REORDERING_DELAY: Duration = Duration::from_millis(800);

/// What a machine finds on its disk after a power loss.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum DiskState {
    /// Everything that was synchronized.
    Intact,
    /// A few bytes of each file are wrong.
    Damaged,
    /// A backup from half as long into the run.
    Old,
    /// Nothing.
    Empty,
    /// Nothing, and a new identity.
    Replaced,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) enum FaultKind {
    PowerLoss(DiskState),
    /// Packets from and to the targets are held until the fault ends. The targets' timers still fire.
    Pause,
    /// Drops packets between the targets and the other machines.
    Partition {
        drops_inbound: bool,
        drops_outbound: bool,
    },
    /// Each cell is lost, repeated and reordered, each with `probability`.
    UnreliableLinks {
        probability: f64,
    },
    ClockSkew {
        skew_ms: i64,
    },
    /// Each synchronization takes `latency`.
    SlowDisk {
        latency: Duration,
    },
    /// No file can grow.
    FullDisk,
    /// The next synchronization fails and discards its writes.
    SyncFailure,
    /// Every read of the disk fails.
    ReadErrors,
    /// At the start, every stored fragment is damaged. The targets keep running.
    DamagedSlots,
    /// At the end, the targets restart with the storage that was durable at the start.
    Rollback,
    /// The targets hand their fragments over and leave for good, so it excuses no loss.
    Retirement,
    Dishonesty(EventKind),
    ByzantineReplication(ByzantineStrategy),
}

#[derive(Debug, Clone, Default)]
pub(super) struct Targets {
    pub(super) relays: Range<u32>,
    pub(super) devices: Range<u32>,
    pub(super) service: Option<Machine>,
}

impl Targets {
    pub(super) fn from_relays(relays: Range<u32>) -> Self {
        Self { relays, ..Self::default() }
    }

    pub(super) fn list_machines(&self) -> impl Iterator<Item = Machine> + use<> {
        self.relays.clone().map(Machine::Relay).chain(self.devices.clone().map(Machine::Client)).chain(self.service)
    }

    pub(super) fn contains(&self, machine: Machine) -> bool {
        match machine {
            Machine::Relay(index) => self.relays.contains(&index),
            Machine::Client(index) => self.devices.contains(&index),
            _ => self.service == Some(machine),
        }
    }
}

#[derive(Debug, Clone)]
pub(super) struct Fault {
    pub(super) kind: FaultKind,
    pub(super) interval: Range<Time>,
    pub(super) targets: Targets,
}

impl Fault {
    /// Returns the workload event that excuses the same losses and delays. A `Delay` excuses no loss.
    pub(super) fn to_event(&self) -> Event {
        let kind = match self.kind {
            FaultKind::PowerLoss(DiskState::Intact) => EventKind::Crash,
            FaultKind::PowerLoss(DiskState::Replaced) => EventKind::Destroy,
            FaultKind::PowerLoss(_) | FaultKind::DamagedSlots => EventKind::Wipe,
            FaultKind::ReadErrors => EventKind::CorruptReads,
            FaultKind::Pause => EventKind::Pause,
            FaultKind::Partition { .. } => EventKind::Partition,
            FaultKind::ClockSkew { .. } => EventKind::ClockSkew,
            FaultKind::UnreliableLinks { .. }
            | FaultKind::SlowDisk { .. }
            | FaultKind::FullDisk
            | FaultKind::Retirement
            | FaultKind::SyncFailure => EventKind::Delay,
            FaultKind::Rollback => EventKind::Rollback,
            FaultKind::Dishonesty(kind) => kind,
            FaultKind::ByzantineReplication(_) => EventKind::BlockRepair,
        };
        Event {
            devices: self.targets.devices.clone(),
            ..Event::for_relays(kind, self.interval.clone(), self.targets.relays.clone())
        }
    }

    /// Returns the time for which the fault takes its devices offline, if it does.
    pub(super) fn to_offline_event(&self) -> Option<Event> {
        matches!(self.kind, FaultKind::PowerLoss(_))
            .then(|| Event::for_devices(EventKind::Offline, self.interval.clone(), self.targets.devices.clone()))
    }
}

/// The faults of a run, and its clock.
pub(super) struct FaultSchedule {
    pub(super) start: Instant,
    pub(super) faults: Vec<Fault>,
}

impl FaultSchedule {
    pub(super) fn now(&self) -> Time {
        Time::ZERO + self.start.elapsed()
    }

    pub(super) fn get_byzantine_strategy(&self, machine: Machine) -> Option<ByzantineStrategy> {
        self.list_faults(machine, self.now()).find_map(|fault| match fault.kind {
            FaultKind::ByzantineReplication(strategy) => Some(strategy),
            _ => None,
        })
    }

    /// Returns the faults that apply to `machine` at `time`.
    pub(super) fn list_faults(&self, machine: Machine, time: Time) -> impl Iterator<Item = &Fault> {
        self.faults.iter().filter(move |fault| fault.interval.contains(&time) && fault.targets.contains(machine))
    }
}

/// Applies pauses, partitions and unreliable links.
pub(super) struct FaultTap {
    pub(super) schedule: Arc<FaultSchedule>,
    pub(super) rng: StdRng,
}

impl Tap for FaultTap {
    fn inspect_packet(&mut self, route: Route, packet: Packet<'_>, transit: &mut Transit) {
        if matches!(packet, Packet::SessionFrame(_)) {
            return;
        }
        let now = self.schedule.now();
        for fault in self.schedule.faults.iter().filter(|fault| fault.interval.contains(&now)) {
            match (fault.kind, fault.targets.contains(route.source), fault.targets.contains(route.destination)) {
                (_, false, false) => {}
                (FaultKind::Partition { drops_inbound: true, .. }, false, true)
                | (FaultKind::Partition { drops_outbound: true, .. }, true, false) => transit.copy_count = 0,
                (FaultKind::Pause, ..) => transit.delay = transit.delay.max(fault.interval.end - now),
                (FaultKind::UnreliableLinks { probability }, ..) if route.protocol == LinkProtocol::Cells => {
                    let [is_lost, is_repeated, is_reordered] = [(); 3].map(|()| self.rng.random_bool(probability));
                    transit.copy_count = transit.copy_count.min(1) * u8::from(!is_lost) * (1 + u8::from(is_repeated));
                    if is_reordered {
                        transit.delay += MAX_REORDERING_DELAY.mul_f64(self.rng.random());
                        transit.is_ordered = false;
                    }
                }
                _ => {}
            }
        }
    }
}

/// The dishonest behaviour of one relay's store.
pub(super) struct RelayFaults {
    pub(super) schedule: Arc<FaultSchedule>,
    pub(super) disks: Disks,
    pub(super) relay: u32,
    pub(super) defect: Option<Defect>,
}

impl StoreFaults for RelayFaults {
    fn is_active(&self, kind: EventKind) -> bool {
        self.schedule
            .list_faults(Machine::Relay(self.relay), self.schedule.now())
            .any(|fault| fault.kind == FaultKind::Dishonesty(kind))
    }

    fn has_defect(&self, defect: Defect) -> bool {
        self.defect == Some(defect)
    }

    /// Founding relays cycle through the phases, so the relay three indexes away stores the same epochs.
    fn copy_receipts(&self) -> Result<Vec<ReceiptRecord>, StoreError> {
        let source = ((self.relay / Phase::COUNT) ^ 1) * Phase::COUNT + self.relay % Phase::COUNT;
        match self.disks.lock().get(&Machine::Relay(source)) {
            Some(disk) if self.is_active(EventKind::DuplicateClaims) => list_stored_receipts(disk),
            _ => Ok(Vec::new()),
        }
    }
}
