//! Independent random streams derived from a workload's seed.
//!
//! Each device, relay and message has its own stream, so any process can derive any part of the schedule.

use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng as _, RngExt as _, SeedableRng as _};

/// A generator whose output is the same on every platform. It is not cryptographic.
pub type ScheduleRng = Xoshiro256PlusPlus;

/// The purpose of a stream.
#[derive(Debug, Clone, Copy)]
pub enum Stream {
    /// Message arrivals and conversations.
    Messages,
    /// The sender (index 0) and recipient (index 1) rankings.
    Ranking,
    /// A device's contact list.
    Contacts,
    /// A device's polls.
    Polls,
    /// A device's offline periods.
    Offline,
    /// Relay departures.
    Churn,
    /// A message's bytes.
    Payload,
    /// A device's mailbox secret.
    Mailbox,
    /// The simulator's datagram faults (index 0), and their effect on each packet (index 1).
    DatagramFaults,
    /// A sender's outages under `burst_loss`.
    Outages,
}

/// Returns the generator of `stream` for the device, relay or message `index`.
pub fn derive_rng(seed: u64, stream: Stream, index: u32) -> ScheduleRng {
    let base = ScheduleRng::seed_from_u64(seed).next_u64();
    ScheduleRng::seed_from_u64(base ^ ((stream as u64) << 32 | u64::from(index)))
}

/// Draws an exponential duration. An infinite `mean_s` gives [`Duration::MAX`].
pub fn draw_exponential(rng: &mut impl rand::Rng, mean_s: f64) -> Duration {
    Duration::try_from_secs_f64(-(1.0 - rng.random::<f64>()).ln() * mean_s).unwrap_or(Duration::MAX)
}

/// Draws a duration that is uniform from zero to `limit_s`.
pub fn draw_uniform(rng: &mut ScheduleRng, limit_s: f64) -> Duration {
    Duration::from_secs_f64(rng.random::<f64>() * limit_s)
}

/// Draws an index of `weights`, which must have a positive sum, in proportion to its weight.
pub fn draw_index(rng: &mut ScheduleRng, weights: impl Iterator<Item = f64> + Clone) -> usize {
    let mut remainder = rng.random::<f64>() * weights.clone().sum::<f64>();
    let mut selected_index = 0;
    for (index, weight) in weights.enumerate().filter(|(_, weight)| *weight > 0.0) {
        selected_index = index;
        remainder -= weight;
        if remainder < 0.0 {
            break;
        }
    }
    selected_index
}
