//! Zipf weights over a random permutation of the devices.

use std::ops::Range;

use rand::RngExt as _;
use rand::seq::SliceRandom as _;

use crate::random::{ScheduleRng, draw_index};

/// The draws after which rejection sampling gives way to a scan of every device.
const MAX_REJECTION_COUNT: usize = 64;

/// The devices in rank order, with their weights.
pub struct Ranking {
    devices: Vec<u32>,
    /// Element `r` is the total weight of the zero-based ranks from `r` on. Summing from the least weight
    /// keeps the precision of small weights under a steep exponent.
    tail_weights: Vec<f64>,
}

impl Ranking {
    /// Ranks `device_count` devices at random.
    pub fn new(device_count: u32, exponent: f64, rng: &mut ScheduleRng) -> Self {
        let mut devices: Vec<u32> = (0..device_count).collect();
        devices.shuffle(rng);
        let mut tail_weights = vec![0.0; devices.len() + 1];
        for rank in (0..devices.len()).rev() {
            tail_weights[rank] = tail_weights[rank + 1] + ((rank + 1) as f64).powf(-exponent);
        }
        Self { devices, tail_weights }
    }

    fn sum_weights(&self, ranks: &Range<usize>) -> f64 {
        self.tail_weights[ranks.start] - self.tail_weights[ranks.end]
    }

    fn draw_rank(&self, ranks: &Range<usize>, rng: &mut ScheduleRng) -> usize {
        let threshold = self.tail_weights[ranks.end] + rng.random::<f64>() * self.sum_weights(ranks);
        ranks.start + self.tail_weights[ranks.start + 1..ranks.end].partition_point(|weight| *weight > threshold)
    }

    /// Draws a device by weight.
    pub fn draw_device(&self, rng: &mut ScheduleRng) -> u32 {
        self.devices[self.draw_rank(&(0..self.devices.len()), rng)]
    }

    /// Draws by weight among the devices that satisfy `is_eligible`, if there are any.
    pub fn draw_eligible_device(&self, rng: &mut ScheduleRng, is_eligible: impl Fn(u32) -> bool) -> Option<u32> {
        (0..MAX_REJECTION_COUNT).map(|_| self.draw_device(rng)).find(|device| is_eligible(*device)).or_else(|| {
            let ranks: Vec<usize> = (0..self.devices.len()).filter(|rank| is_eligible(self.devices[*rank])).collect();
            let position = draw_index(rng, ranks.iter().map(|&rank| self.sum_weights(&(rank..rank + 1))));
            ranks.get(position).map(|rank| self.devices[*rank])
        })
    }

    /// Draws the devices other than `owner` by weight, without replacement.
    pub fn draw_contacts(&self, owner: u32, mut rng: ScheduleRng) -> impl Iterator<Item = u32> {
        let mut undrawn_ranks = Vec::from_iter(Some(0..self.devices.len()));
        let draws = (0..self.devices.len()).map(move |_| {
            let position = draw_index(&mut rng, undrawn_ranks.iter().map(|ranks| self.sum_weights(ranks)));
            let ranks = undrawn_ranks.swap_remove(position);
            let rank = self.draw_rank(&ranks, &mut rng);
            undrawn_ranks.extend([ranks.start..rank, rank + 1..ranks.end]);
            self.devices[rank]
        });
        draws.filter(move |device| *device != owner)
    }
}
