//! Records the packets between each guard and its clients, as bursts.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use gullwing_client::RoutingOptions;
use gullwing_protocol::directory::Direction;
use gullwing_testnet::network::{Machine, Packet, Route, Transit};
use gullwing_transport::cell::Cell;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::SharedGuardOptions;
use crate::linkability::observer::FRAGMENT_CELL_LENGTH;
use crate::linkability::population::{plan_world, run_users, start_clients};
use crate::simulate::world::World;

/// A longer silence ends a burst.
const MAX_BURST_GAP: Duration = Duration::from_secs(1);
/// The length of a layer with two compact fragments.
const RESPONSE_PAIR_LENGTH: u16 = 1357;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct ObservedCell {
    /// The time since the first cell of its burst.
    pub offset_ms: u32,
    pub is_from_client: bool,
    pub length: u16,
}

/// What a guard can measure of a burst. A connection without a circuit, as a spare guard sees it, has an empty shape.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub(super) struct Shape {
    pub cells: Vec<ObservedCell>,
}

impl Shape {
    pub(super) fn count_fragments(&self, direction: Direction) -> usize {
        let is_fragment = |cell: &&ObservedCell| {
            cell.is_from_client == (direction == Direction::Send) && usize::from(cell.length) > FRAGMENT_CELL_LENGTH
        };
        let is_pair = |cell: &ObservedCell| !cell.is_from_client && cell.length == RESPONSE_PAIR_LENGTH;
        self.cells.iter().filter(is_fragment).map(|cell| 1 + usize::from(is_pair(cell))).sum()
    }

    pub(super) fn remove_times(&self) -> Self {
        let mut cells: Vec<_> = self.cells.iter().map(|&cell| ObservedCell { offset_ms: 0, ..cell }).collect();
        cells.sort_unstable();
        Self { cells }
    }
}

#[derive(Debug, Clone, Default)]
pub(super) struct Burst {
    pub start_time: Duration,
    first_cell_time: Option<Duration>,
    end_time: Duration,
    pub shape: Shape,
    /// Whether a message was saved or delivered. Used only in training.
    pub has_message: bool,
}

/// One guard's observations.
pub(super) struct GuardRecord {
    pub direction: Direction,
    pub clients: BTreeMap<u32, Vec<Burst>>,
}

fn record_packet(records: &mut [GuardRecord], route: Route, packet: Packet<'_>, time: Duration) {
    let (Machine::Client(client), Machine::Relay(guard)) = (match route.source {
        Machine::Client(_) => (route.source, route.destination),
        _ => (route.destination, route.source),
    }) else {
        return;
    };
    // The links close after the records have been taken.
    let Some(record) = records.get_mut(guard as usize) else { return };
    let bursts = record.clients.entry(client).or_default();
    let mut burst = bursts
        .pop_if(|burst| time <= burst.end_time + MAX_BURST_GAP)
        .unwrap_or(Burst { start_time: time, ..Burst::default() });
    burst.end_time = time;
    if let [frame] = packet.list_frames()
        && let Ok(Cell::ToGuard { layer, .. } | Cell::FromGuard { layer: Ok(layer), .. }) = Cell::decode(frame)
    {
        let offset = time - *burst.first_cell_time.get_or_insert(time);
        burst.shape.cells.push(ObservedCell {
            offset_ms: offset.as_millis() as u32,
            is_from_client: route.source == Machine::Client(client),
            length: layer.len() as u16,
        });
    }
    bursts.push(burst);
}

/// Runs one network, and returns each relay's record as a guard.
pub(super) async fn record_guards(
    options: &SharedGuardOptions,
    has_defences: bool,
    seed: u64,
) -> anyhow::Result<Vec<GuardRecord>> {
    let mut routing_options = RoutingOptions::default();
    routing_options.mean_cover_interval.take_if(|_| !has_defences);
    let mut plan = plan_world(options.population, options.relay_count, options.pair_count, routing_options, seed);
    plan.has_guard_halves = has_defences;
    let (mut world, start) = (World::new(&plan)?, Instant::now());
    let directions = world.genesis.directory.relays.iter().map(|relay| relay.class.direction);
    let records = Arc::new(Mutex::new(Vec::from_iter(
        directions.map(|direction| GuardRecord { direction, clients: BTreeMap::new() }),
    )));
    let tap = Arc::clone(&records);
    world.network.add_tap(move |route: Route, packet: Packet<'_>, _: &mut Transit| {
        record_packet(&mut tap.lock(), route, packet, start.elapsed())
    });
    start_clients(&mut world, options.population, plan.client_count)?;
    let events =
        run_users(&mut world, options.population, plan.client_count, options.epoch_count, options.confirm).await?;

    let mut records = std::mem::take(&mut *records.lock());
    for event in events {
        let time = event.time - start;
        let guards = records.iter_mut().filter(|record| record.direction == event.direction);
        for burst in guards.filter_map(|record| record.clients.get_mut(&event.client)).flatten() {
            burst.has_message |= (burst.start_time..=burst.end_time + MAX_BURST_GAP).contains(&time);
        }
    }
    Ok(records)
}
