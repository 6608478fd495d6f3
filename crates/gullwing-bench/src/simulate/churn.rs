//! Permanent departures at the rate that the design assumes.

use std::time::Duration;

use gullwing_testnet::network::Machine;
use rand::RngExt as _;
use tokio::time::{Instant, sleep_until};

use super::world::World;
use crate::random::{Stream, derive_rng, draw_exponential};

const DEPARTURES_PER_RELAY_HOUR: f64 = 0.05;

/// Destroys random relays without notice for `hour_count` periods of `hour`, and returns their number. A new relay
/// replaces each.
pub(super) async fn replace_relays(world: &mut World, seed: u64, hour: Duration, hour_count: u32) -> u32 {
    let (mut rng, end) = (derive_rng(seed, Stream::Churn, 0), Instant::now() + hour * hour_count);
    let relay_count = world.keys.relays.len() as u32;
    let mean_gap_s = hour.as_secs_f64() / (DEPARTURES_PER_RELAY_HOUR * f64::from(relay_count));
    let mut departure_count = 0;
    loop {
        sleep_until(end.min(Instant::now() + draw_exponential(&mut rng, mean_gap_s))).await;
        if Instant::now() >= end {
            return departure_count;
        }
        let index = rng.random_range(0..relay_count);
        world.crash_machine(Machine::Relay(index));
        world.replace_relay(index);
        world.start_machine(Machine::Relay(index));
        departure_count += 1;
        tracing::debug!(index, "a relay left");
    }
}
