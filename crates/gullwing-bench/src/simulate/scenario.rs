//! The parameters, client operations and faults that a seed determines.

use std::ops::Range;
use std::time::Duration;

use gullwing_client::PollMode;
use gullwing_protocol::genesis::{Coding, Parameters};
use gullwing_protocol::time::{Calendar, Timestamp};
use gullwing_testnet::network::Machine;
use rand::RngExt as _;
use rand::seq::IndexedRandom as _;

use super::fault::{DiskState, Fault, FaultKind, Targets};
use super::world::WorldPlan;
use crate::random::{ScheduleRng, Stream, derive_rng, draw_exponential, draw_uniform};
use crate::time::Time;
use crate::workload::EventKind;

/// The calendar's origin: 2027-01-01.
pub(super) const ORIGIN: Timestamp = Timestamp(1_798_761_600_000);
/// The calendar is compressed, and network timeouts keep their production values.
pub(super) const EPOCH_S: f64 = 60.0;
const DIRECTORY_INTERVAL_MS: u64 = 20_000;
/// Messages are sent and faults apply until this time.
pub(super) const LOAD_S: f64 = 4.0 * EPOCH_S;
/// The time after the load in which every message must be saved, delivered and deleted.
pub(super) const DRAIN_S: f64 = 3.0 * EPOCH_S;
/// The timeout of each send and poll.
pub(super) const OPERATION_TIMEOUT: Duration = Duration::from_secs(25);
const DRAIN_POLL_OFFSETS_S: [f64; 4] = [10.0, 50.0, 95.0, 145.0];
/// The time after the load at which each unread envelope must have n fragments again.
pub(super) const REPAIR_DEADLINE_S: f64 = 90.0;
/// The device that, in half of the runs, receives nothing until the repairs of its messages are due.
pub(super) const ABSENT_DEVICE: u32 = 0;
const CLIENT_COUNT: u32 = 3;
/// The seeds whose machines have UDP.
const DATAGRAM_SEED_FRACTION: f64 = 0.8;

/// What a device does.
#[derive(Debug, Clone, Copy)]
pub(super) enum Operation {
    Send { recipient: u32, length: usize },
    Poll(PollMode),
    Follow(Duration),
    Suspend,
}

/// Everything that happens in one run.
#[derive(Debug)]
pub(super) struct Scenario {
    pub(super) plan: WorldPlan,
    /// The time, the device and its operation, in time order.
    pub(super) operations: Vec<(Time, u32, Operation)>,
    pub(super) faults: Vec<Fault>,
    /// Further faults that apply to UDP only, and so excuse nothing. `None` in a run without UDP.
    pub(super) datagram_faults: Option<Vec<Fault>>,
    /// The devices that follow their mailbox whenever they run.
    pub(super) followers: Vec<u32>,
    pub(super) drain_end: Time,
}

pub(super) fn choose_item<T: Copy>(items: &[T], rng: &mut ScheduleRng) -> T {
    *items.choose(rng).expect("items is not empty")
}

fn draw_load_time(rng: &mut ScheduleRng) -> Time {
    if rng.random_bool(0.2) {
        let rollover_s = EPOCH_S * rng.random_range(1.0..LOAD_S / EPOCH_S).floor();
        return Time::from_seconds(rollover_s + rng.random_range(-4.0..4.0));
    }
    Time::ZERO + draw_uniform(rng, LOAD_S - 5.0)
}

pub(super) fn draw_range(count: u32, max_length: u32, rng: &mut ScheduleRng) -> Range<u32> {
    let length = rng.random_range(1..=max_length);
    let start = rng.random_range(0..=count - length);
    start..start + length
}

impl Scenario {
    pub(super) fn draw(seed: u64) -> Self {
        let rng = &mut derive_rng(seed, Stream::Messages, 0);
        let (required_count, fragment_count) = choose_item(&[(3, 5), (3, 5), (3, 5), (2, 3), (2, 4), (4, 7)], rng);
        let parameters = Parameters {
            coding: Coding { required_count, fragment_count },
            group_count: rng.random_range(1..=4),
            directory_interval_ms: DIRECTORY_INTERVAL_MS,
            token_lifetime_epochs: rng.random_range(3..=7),
            audit_budget: choose_item(&[1 << 21, 1 << 21, 1 << 15], rng),
            ..Parameters::new(Calendar::new(ORIGIN, EPOCH_S as u64 * 1000))
        };
        let plan = WorldPlan::new(seed, parameters, rng.random_range(24..=30), CLIENT_COUNT);
        let mut scenario = Self {
            plan,
            operations: draw_operations(rng),
            faults: Vec::new(),
            datagram_faults: None,
            followers: Vec::new(),
            drain_end: Time::from_seconds(LOAD_S + DRAIN_S),
        };
        // Each seed uses a few kinds many times, which reaches deeper states than an even mixture does.
        let kinds: Vec<_> = (0..rng.random_range(1..=6)).map(|_| draw_fault_kind(rng)).collect();
        for _ in 0..rng.random_range(2..=16) {
            scenario.faults.push(scenario.draw_fault(choose_item(&kinds, rng), rng));
        }
        let rng = &mut derive_rng(seed, Stream::DatagramFaults, 0);
        scenario.datagram_faults = rng
            .random_bool(DATAGRAM_SEED_FRACTION)
            .then(|| (0..rng.random_range(0..=4)).map(|_| scenario.draw_datagram_fault(rng)).collect());
        scenario
    }

    /// Delays the operations of [`ABSENT_DEVICE`] that follow `time`, and the end of the drain, by `delay`.
    pub(super) fn postpone_return(&mut self, time: Time, delay: Duration) {
        let later_operations = self.operations.iter_mut().filter(|(other_time, ..)| *other_time > time);
        for (other_time, ..) in later_operations.filter(|(_, device, _)| *device == ABSENT_DEVICE) {
            *other_time = *other_time + delay;
        }
        self.operations.sort_by_key(|(time, ..)| *time);
        self.drain_end = self.drain_end + delay;
    }

    fn draw_datagram_fault(&self, rng: &mut ScheduleRng) -> Fault {
        let (drops_inbound, drops_outbound) = choose_item(&[(true, true), (true, false), (false, true)], rng);
        let kinds = [
            FaultKind::Partition { drops_inbound, drops_outbound },
            FaultKind::UnreliableLinks { probability: rng.random_range(0.01..0.4) },
        ];
        let mut fault = self.draw_fault(choose_item(&kinds, rng), rng);
        // A firewall can stay for the rest of the run, or for all of it.
        if matches!(fault.kind, FaultKind::Partition { .. }) && rng.random() {
            fault.interval = choose_item(&[Time::ZERO, fault.interval.start], rng)..Time::MAX;
        }
        fault
    }

    /// Half of the times are while an operation is in flight.
    pub(super) fn draw_fault_time(&self, rng: &mut ScheduleRng) -> Time {
        let concurrent_start = choose_item(&self.operations, rng).0 + draw_uniform(rng, 2.0);
        if concurrent_start < Time::from_seconds(LOAD_S) && rng.random() {
            concurrent_start
        } else {
            draw_load_time(rng)
        }
    }

    fn draw_fault(&self, kind: FaultKind, rng: &mut ScheduleRng) -> Fault {
        let (start, load_end) = (self.draw_fault_time(rng), Time::from_seconds(LOAD_S));
        let mean_duration_s = choose_item(&[2.0, 20.0, 90.0], rng);
        let end = match kind {
            FaultKind::Dishonesty(EventKind::ForgeClaims | EventKind::DuplicateClaims) => Time::MAX,
            _ => (start + Duration::from_millis(10) + draw_exponential(rng, mean_duration_s)).min(load_end),
        };
        Fault { kind, interval: start..end, targets: self.draw_targets(kind, rng) }
    }

    fn draw_targets(&self, kind: FaultKind, rng: &mut ScheduleRng) -> Targets {
        let relay_count = self.plan.relay_count;
        let (max_relay_count, is_for_relays_only) = match kind {
            FaultKind::PowerLoss(DiskState::Intact) => (choose_item(&[1, 4, relay_count], rng), false),
            FaultKind::PowerLoss(_)
            | FaultKind::Rollback
            | FaultKind::ReadErrors
            | FaultKind::DamagedSlots
            | FaultKind::Retirement
            | FaultKind::Dishonesty(_)
            | FaultKind::ByzantineReplication(_) => (3, true),
            FaultKind::FullDisk | FaultKind::SyncFailure | FaultKind::Pause => (8, true),
            FaultKind::ClockSkew { .. } => (3, false),
            FaultKind::SlowDisk { .. } => (relay_count, true),
            FaultKind::Partition { .. } | FaultKind::UnreliableLinks { .. } => (relay_count, false),
        };
        let relays = draw_range(relay_count, max_relay_count, rng);
        let devices = draw_range(CLIENT_COUNT, 2, rng);
        let service = Some(choose_item(&[Machine::Validator, Machine::Issuer], rng));
        match if is_for_relays_only { 0 } else { rng.random_range(0..7) } {
            0..3 => Targets { relays, ..Targets::default() },
            3 => Targets { devices, ..Targets::default() },
            4 => Targets { relays, devices, service: None },
            // The only validator defines the network's time.
            _ if matches!(kind, FaultKind::ClockSkew { .. }) => Targets { devices, ..Targets::default() },
            5 => Targets { service, ..Targets::default() },
            _ => Targets { relays, devices, service },
        }
    }
}

fn draw_fault_kind(rng: &mut ScheduleRng) -> FaultKind {
    let skew_s =
        choose_item(&[EPOCH_S / 30.0, EPOCH_S / 2.0, EPOCH_S * 3.0, EPOCH_S * 20.0], rng) * rng.random_range(-1.0..1.0);
    let kinds = [
        FaultKind::PowerLoss(DiskState::Intact),
        FaultKind::PowerLoss(DiskState::Intact),
        FaultKind::PowerLoss(DiskState::Damaged),
        FaultKind::PowerLoss(DiskState::Old),
        FaultKind::PowerLoss(DiskState::Empty),
        FaultKind::PowerLoss(DiskState::Replaced),
        FaultKind::Pause,
        FaultKind::Partition { drops_inbound: true, drops_outbound: true },
        FaultKind::Partition { drops_inbound: true, drops_outbound: false },
        FaultKind::Partition { drops_inbound: false, drops_outbound: true },
        FaultKind::UnreliableLinks { probability: rng.random_range(0.01..0.2) },
        FaultKind::ClockSkew { skew_ms: (skew_s * 1e3) as i64 },
        FaultKind::SlowDisk { latency: draw_uniform(rng, 1.5) },
        FaultKind::FullDisk,
        FaultKind::SyncFailure,
        FaultKind::Dishonesty(EventKind::DiscardWrites),
        FaultKind::Dishonesty(EventKind::CorruptReads),
        FaultKind::Dishonesty(EventKind::ForgeClaims),
        FaultKind::Dishonesty(EventKind::DuplicateClaims),
    ];
    choose_item(&kinds, rng)
}

fn draw_operations(rng: &mut ScheduleRng) -> Vec<(Time, u32, Operation)> {
    let mut operations = Vec::new();
    for device in 0..CLIENT_COUNT {
        for _ in 0..rng.random_range(2..=6) {
            let recipient = (device + rng.random_range(1..CLIENT_COUNT)) % CLIENT_COUNT;
            let length = choose_item(&[16, 16, 200, 200, 700, 2500], rng);
            operations.push((draw_load_time(rng), device, Operation::Send { recipient, length }));
        }
        for _ in 0..rng.random_range(0..=6) {
            let follow = Operation::Follow(draw_uniform(rng, EPOCH_S));
            let choices =
                [Operation::Poll(PollMode::Routine), Operation::Poll(PollMode::Full), follow, Operation::Suspend];
            operations.push((draw_load_time(rng), device, choose_item(&choices, rng)));
        }
        for offset_s in DRAIN_POLL_OFFSETS_S {
            operations.push((
                Time::from_seconds(LOAD_S + offset_s) + draw_uniform(rng, 5.0),
                device,
                Operation::Poll(PollMode::Full),
            ));
        }
    }
    // In half of the runs, one device's messages must survive every fault, and be repaired.
    if rng.random() {
        let return_time = Time::from_seconds(LOAD_S + REPAIR_DEADLINE_S);
        operations.retain(|(time, device, operation)| {
            *device != ABSENT_DEVICE || *time > return_time || matches!(operation, Operation::Send { .. })
        });
    }
    operations.sort_by_key(|(time, ..)| *time);
    operations
}
