//! Faults and recipients that a uniform draw would almost never produce.
//!
//! They have their own random stream, so a seed's other operations and faults do not depend on them.

use std::ops::Range;
use std::time::Duration;

use gullwing_client::PollMode;
use gullwing_protocol::directory::DirectoryView;
use gullwing_protocol::placement::compute_placement_group;
use gullwing_protocol::time::{Calendar, Phase};
use gullwing_testnet::network::Machine;
use rand::RngExt as _;
use rand::seq::SliceRandom as _;

use super::fault::{DiskState, Fault, FaultKind, Targets};
use super::holder_losses::FIRST_HOLDER_LOSS_SEED;
use super::scenario::{DRAIN_S, LOAD_S, ORIGIN, Operation, Scenario, choose_item, draw_range};
use super::world::World;
use crate::node::byzantine_responses::ByzantineStrategy;
use crate::random::{ScheduleRng, Stream, derive_rng, draw_uniform};
use crate::time::Time;

/// An epoch that outlasts the load and the drain, so that no rollover makes a client ask every relay.
pub(super) const LONG_EPOCH_MS: u64 = 480_000;
/// With it no periodic full poll is due in a run, so only a hint reveals a message outside the first n relays.
const DEFAULT_EPOCH_MS: u64 = 86_400_000;
/// From this long after the last fault, a routine poll or a subscription must find every saved message.
pub(super) const RECOVERY_S: f64 = 120.0;

type Extension = fn(&mut Scenario, &World, &mut ScheduleRng);

/// The first seed that can have retirements and operators with several relays. Tests depend on the earlier scenarios.
pub(super) const FIRST_MEMBERSHIP_SEED: u64 = 10_000;

impl Scenario {
    /// Adds each extension with a probability of a quarter. One seed in 16 also has default epochs and an unnoticed
    /// outage.
    pub(super) fn add_extensions(&mut self) -> anyhow::Result<()> {
        if self.plan.seed >= FIRST_HOLDER_LOSS_SEED {
            return self.add_holder_losses();
        }
        let rng = &mut derive_rng(self.plan.seed, Stream::Messages, 1);
        let has_default_epochs = derive_rng(self.plan.seed, Stream::Messages, 2).random_ratio(1, 16);
        if rng.random_ratio(1, 4) || has_default_epochs {
            let epoch_ms = if has_default_epochs { DEFAULT_EPOCH_MS } else { LONG_EPOCH_MS };
            self.plan.parameters.calendar = Calendar::new(ORIGIN, epoch_ms);
            // A list needs 2n relays for a message to be saved beyond the first n.
            let list_length = 2 * u32::from(self.plan.parameters.coding.fragment_count);
            self.plan.relay_count = self.plan.relay_count.max(list_length * Phase::COUNT);
        }
        let membership_rng = &mut derive_rng(self.plan.seed, Stream::Messages, 3);
        let membership_extension = self.plan_membership_changes(membership_rng);
        let world = World::new(&self.plan)?;
        let extensions = [
            Self::add_rollbacks,
            Self::add_byzantine_relays,
            Self::add_wrong_clocks_at_start,
            Self::add_outage_during_send,
            Self::add_outage_during_poll,
            Self::restrict_recipients,
            Self::add_token_reuse,
            Self::add_unnoticed_outage,
        ];
        for add_extension in extensions {
            if rng.random_ratio(1, 4) {
                add_extension(self, &world, rng);
            }
        }
        if has_default_epochs {
            self.add_unnoticed_outage(&world, rng);
        }
        if let Some(add_extension) = membership_extension {
            add_extension(self, &world, membership_rng);
        }
        self.operations.sort_by_key(|(time, ..)| *time);
        Ok(())
    }

    /// Gives some operators several relays in half of the seeds. Returns one of the extensions with retirements in two
    /// thirds, and leaves each phase n + 1 operators after them.
    fn plan_membership_changes(&mut self, rng: &mut ScheduleRng) -> Option<Extension> {
        if self.plan.seed < FIRST_MEMBERSHIP_SEED {
            return None;
        }
        let extensions: [Option<Extension>; 3] =
            [None, Some(Self::add_retirements_during_outage), Some(Self::add_partial_polls_between_repairs)];
        let extension = choose_item(&extensions, rng);
        if extension.is_some() {
            let operator_count = 2 * u32::from(self.plan.parameters.coding.fragment_count) + 1;
            self.plan.relay_count = self.plan.relay_count.max(operator_count * Phase::COUNT);
        }
        if rng.random() {
            self.plan.sibling_count = rng.random_range(3..=12);
            self.plan.relay_count += self.plan.sibling_count;
        }
        extension
    }

    /// Removes the polls and subscriptions of `recipient` from `time` to the end of the load.
    fn remove_receptions(&mut self, recipient: u32, time: Time) {
        self.operations.retain(|(other_time, device, operation)| {
            *device != recipient
                || !(time..Time::from_seconds(LOAD_S)).contains(other_time)
                || matches!(operation, Operation::Send { .. })
        });
    }

    /// Retires some holders of an unread message while the others are down.
    fn add_retirements_during_outage(&mut self, world: &World, rng: &mut ScheduleRng) {
        let (time, recipient, mut holders) = self.draw_send(world, rng);
        self.remove_receptions(recipient, time);
        holders.shuffle(rng);
        let start = time + Duration::from_secs(3);
        for holder in holders.split_off(rng.random_range(1..=holders.len())) {
            self.add_fault(FaultKind::PowerLoss(DiskState::Intact), start..start + draw_uniform(rng, 150.0), holder);
        }
        let spread_s = choose_item(&[0.01, 60.0], rng);
        for holder in holders {
            let start = start + draw_uniform(rng, spread_s);
            self.add_fault(FaultKind::Retirement, start..start + Duration::from_secs(1), holder);
        }
    }

    /// Retires the holders of a new message one by one. Before each retirement, its recipient polls while the relays
    /// that probably hold it restart, so that the next holders give their final responses without it.
    fn add_partial_polls_between_repairs(&mut self, world: &World, rng: &mut ScheduleRng) {
        let (time, recipient) = (Time::ZERO + draw_uniform(rng, 50.0), rng.random_range(1..self.plan.client_count));
        self.remove_receptions(recipient, time);
        self.operations.push((time, 0, Operation::Send { recipient, length: 16 }));
        let relays = self.list_preferred_relays(world, time, recipient);
        let fragment_count = usize::from(self.plan.parameters.coding.fragment_count);
        let step = Duration::from_secs_f64((LOAD_S - 65.0) / fragment_count as f64);
        for (position, holders) in (0..).zip(relays.windows(fragment_count).take(fragment_count)) {
            let start = Time::from_seconds(65.0) + step * position;
            if position == 0 || rng.random() {
                for holder in holders {
                    let kind = FaultKind::PowerLoss(DiskState::Intact);
                    self.add_fault(kind, start..start + Duration::from_secs(10), holder.clone());
                }
                let mode = choose_item(&[PollMode::Full, PollMode::Routine], rng);
                self.operations.push((start + Duration::from_secs(1), recipient, Operation::Poll(mode)));
                self.operations.push((start + Duration::from_secs(9), recipient, Operation::Suspend));
            }
            let start = start + Duration::from_secs(12);
            self.add_fault(FaultKind::Retirement, start..start + Duration::from_secs(1), holders[0].clone());
        }
    }

    pub(super) fn add_fault(&mut self, kind: FaultKind, interval: Range<Time>, targets: Targets) {
        let interval = interval.start..interval.end.min(Time::from_seconds(LOAD_S));
        if !interval.is_empty() {
            self.faults.push(Fault { kind, interval, targets });
        }
    }

    /// Returns the time and the recipient of a random send, with the top n relays of its list.
    fn draw_send(&self, world: &World, rng: &mut ScheduleRng) -> (Time, u32, Vec<Targets>) {
        let sends = self.operations.iter().filter_map(|&(time, _, operation)| match operation {
            Operation::Send { recipient, .. } => Some((time, recipient)),
            _ => None,
        });
        let (time, recipient) = choose_item(&Vec::from_iter(sends), rng);
        let mut holders = self.list_preferred_relays(world, time, recipient);
        holders.truncate(self.plan.parameters.coding.fragment_count.into());
        (time, recipient, holders)
    }

    /// Returns the list that the founding directory gives `recipient` at `time`.
    pub(super) fn list_preferred_relays(&self, world: &World, time: Time, recipient: u32) -> Vec<Targets> {
        let (parameters, directory) = (&self.plan.parameters, DirectoryView::from_genesis(&world.genesis));
        let epoch = parameters.calendar.get_epoch(ORIGIN + (time - Time::ZERO));
        let address = world.get_link(recipient).mailbox().derive_address(world.ledger.network_id(), epoch);
        let placement =
            directory.get_placement(epoch, compute_placement_group(epoch, &address, parameters.group_count));
        placement.preference_list.iter().map(|relay| Targets::from_relays(relay.0..relay.0 + 1)).collect()
    }

    fn add_rollbacks(&mut self, _: &World, rng: &mut ScheduleRng) {
        for _ in 0..rng.random_range(1..=4) {
            let targets = match rng.random_range(0..6) {
                0..3 => Targets { devices: draw_range(self.plan.client_count, 2, rng), ..Targets::default() },
                3..5 => Targets::from_relays(draw_range(self.plan.relay_count, 6, rng)),
                _ => Targets { service: Some(Machine::Issuer), ..Targets::default() },
            };
            let [first, second] = [(); 2].map(|()| self.draw_fault_time(rng));
            self.add_fault(FaultKind::Rollback, first.min(second)..first.max(second), targets);
        }
    }

    /// Makes one relay of each phase lie for the whole run, and replaces up to n − k holders of one mailbox.
    fn add_byzantine_relays(&mut self, world: &World, rng: &mut ScheduleRng) {
        let strategy = choose_item(&[ByzantineStrategy::BlockRepair, ByzantineStrategy::Seeded(rng.random())], rng);
        let first_relay = rng.random_range(0..=self.plan.relay_count - 3);
        let targets = Targets::from_relays(first_relay..first_relay + 3);
        self.faults.push(Fault {
            kind: FaultKind::ByzantineReplication(strategy),
            interval: Time::ZERO..Time::MAX,
            targets,
        });
        let (time, _, holders) = self.draw_send(world, rng);
        for holder in holders.into_iter().skip(self.plan.parameters.coding.required_count.into()) {
            let start = time + draw_uniform(rng, 60.0);
            self.add_fault(FaultKind::PowerLoss(DiskState::Replaced), start..start + draw_uniform(rng, 10.0), holder);
        }
    }

    /// Starts some machines with a wrong clock, either for the first time or just after an early send.
    fn add_wrong_clocks_at_start(&mut self, _: &World, rng: &mut ScheduleRng) {
        let epoch_ms = self.plan.parameters.calendar.epoch_duration().as_millis() as f64;
        let skew_ms = (choose_item(&[-20.0, 2.0, 20.0], rng) * epoch_ms * rng.random_range(0.5..1.0)) as i64;
        let mut targets = Targets::from_relays(draw_range(self.plan.relay_count, self.plan.relay_count, rng));
        if rng.random() {
            targets.devices = draw_range(self.plan.client_count, 2, rng);
            targets.service = rng.random_bool(0.5).then_some(Machine::Issuer);
        }
        self.operations.push((Time::ZERO + draw_uniform(rng, 2.0), 1, Operation::Send { recipient: 0, length: 16 }));
        let start = choose_item(&[Time::ZERO, Time::ZERO + draw_uniform(rng, 20.0)], rng);
        if start > Time::ZERO {
            self.add_fault(
                FaultKind::PowerLoss(DiskState::Intact),
                start..start + Duration::from_secs(1),
                targets.clone(),
            );
        }
        self.add_fault(FaultKind::ClockSkew { skew_ms }, start..start + draw_uniform(rng, 60.0), targets);
    }

    /// Restarts the top n relays of a mailbox while a message is sent to it.
    fn add_outage_during_send(&mut self, world: &World, rng: &mut ScheduleRng) {
        let (time, _, holders) = self.draw_send(world, rng);
        let interval = Time::from_seconds((time.as_seconds() - 3.0).max(0.0))..time + draw_uniform(rng, 40.0);
        for holder in holders {
            self.add_fault(FaultKind::PowerLoss(DiskState::Intact), interval.clone(), holder);
        }
    }

    /// Stops the holders of a message, often until the directory lists them as inactive, and polls before they return.
    fn add_outage_during_poll(&mut self, world: &World, rng: &mut ScheduleRng) {
        let (time, recipient, holders) = self.draw_send(world, rng);
        let start = time + Duration::from_secs(5);
        let poll_time = (start + draw_uniform(rng, 120.0)).min(Time::from_seconds(LOAD_S));
        for holder in holders {
            self.add_fault(FaultKind::PowerLoss(DiskState::Intact), start..poll_time + Duration::from_secs(30), holder);
        }
        self.operations.push((poll_time, recipient, Operation::Poll(PollMode::Full)));
    }

    /// Makes each device either only follow or only poll routinely.
    fn restrict_recipients(&mut self, _: &World, rng: &mut ScheduleRng) {
        for device in 0..self.plan.client_count {
            if self.followers.contains(&device) {
                continue;
            }
            let is_reception = |(_, actor, operation): &mut (Time, u32, Operation)| {
                *actor == device && !matches!(operation, Operation::Send { .. })
            };
            let times = Vec::from_iter(self.operations.extract_if(.., is_reception).map(|(time, ..)| time));
            if rng.random() {
                self.followers.push(device);
            } else {
                self.operations
                    .extend(times.into_iter().map(|time| (time, device, Operation::Poll(PollMode::Routine))));
            }
        }
    }

    /// Rolls a sender back between two messages to one recipient. The first holders often miss the second,
    /// and a spare relay then loses its disk, which makes the second's other holders look for a tombstone.
    fn add_token_reuse(&mut self, world: &World, rng: &mut ScheduleRng) {
        let (start, send) =
            (Time::ZERO + draw_uniform(rng, LOAD_S - 70.0), Operation::Send { recipient: 2, length: 16 });
        let get_time = |offset_s| start + Duration::from_secs(offset_s);
        // The first send fetches the tokens that the backup must contain.
        self.operations.extend([0, 6, 16].map(|offset_s| (get_time(offset_s), 1, send)));
        let offline_interval = get_time(9)..Time::from_seconds(LOAD_S + RECOVERY_S);
        self.operations.retain(|(time, device, operation)| {
            *device != 2 || !offline_interval.contains(time) || matches!(operation, Operation::Send { .. })
        });
        if rng.random_bool(0.75) && !self.followers.contains(&2) {
            self.operations.push((get_time(9), 2, Operation::Poll(PollMode::Routine)));
        }
        self.add_fault(FaultKind::Rollback, get_time(5)..get_time(14), Targets { devices: 1..2, ..Targets::default() });
        if rng.random() {
            let mut relays = self.list_preferred_relays(world, get_time(16), 2).into_iter();
            for holder in relays.by_ref().take(self.plan.parameters.coding.fragment_count.into()) {
                self.add_fault(FaultKind::PowerLoss(DiskState::Intact), get_time(13)..get_time(40), holder);
            }
            self.add_fault(
                FaultKind::PowerLoss(DiskState::Empty),
                get_time(60)..get_time(61),
                relays.next().unwrap_or_default(),
            );
        }
    }

    /// Cuts off the top n relays during a send, whose recipient makes no full poll afterwards.
    fn add_unnoticed_outage(&mut self, world: &World, rng: &mut ScheduleRng) {
        let (time, _, holders) = self.draw_send(world, rng);
        let kind = FaultKind::Partition { drops_inbound: true, drops_outbound: true };
        holders.into_iter().for_each(|holder| self.add_fault(kind, time..time + Duration::from_secs(25), holder));
        // Every recipient has then made its first poll of the epoch, which asks the whole list.
        self.operations.extend(
            (0..self.plan.client_count)
                .filter(|device| !self.followers.contains(device))
                .map(|device| (Time::ZERO, device, Operation::Poll(PollMode::Routine))),
        );
        self.restrict_recipients(world, rng);
    }

    /// Returns the times from which `device` must find every saved message within one operation timeout.
    pub(super) fn list_binding_polls(&self, device: u32) -> Vec<Time> {
        let recovery_time = Time::from_seconds(LOAD_S + RECOVERY_S);
        let is_binding = |&&(time, actor, operation): &&(Time, u32, Operation)| match operation {
            Operation::Poll(mode) => actor == device && (mode == PollMode::Full || time >= recovery_time),
            _ => false,
        };
        match self.followers.contains(&device) {
            true => vec![recovery_time, Time::from_seconds(LOAD_S + (RECOVERY_S + DRAIN_S) / 2.0)],
            false => self.operations.iter().filter(is_binding).map(|(time, ..)| *time).collect(),
        }
    }
}
