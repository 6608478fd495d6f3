//! The tickets that a guard accepts. They are only in memory, and have no address or time.

use std::collections::HashMap;
use std::time::Duration;

use tokio::time::Instant;

use crate::datagram::ticket::{TicketId, TicketSecret};

/// A generation ends at this age or length, and is erased when the next one ends. Both take at most 13 MB.
const GENERATION_DURATION: Duration = Duration::from_hours(12);
const GENERATION_LENGTH: usize = 100_000;

pub(super) struct TicketTable {
    /// The current generation, then the previous one.
    generations: [HashMap<TicketId, TicketSecret>; 2],
    rotated_at: Instant,
}

impl TicketTable {
    pub(super) fn new() -> Self {
        Self { generations: Default::default(), rotated_at: Instant::now() }
    }

    pub(super) fn insert_secret(&mut self, secret: TicketSecret, now: Instant) {
        self.rotate_if_due(now);
        self.generations[0].insert(secret.derive_id(), secret);
    }

    pub(super) fn get_secret(&self, id: &TicketId) -> Option<&TicketSecret> {
        self.generations.iter().find_map(|generation| generation.get(id))
    }

    pub(super) fn erase_secret(&mut self, id: &TicketId) {
        for generation in &mut self.generations {
            // A removal copies the value out of the table, and leaves its bytes there.
            generation.get_mut(id).into_iter().for_each(TicketSecret::erase);
            generation.remove(id);
        }
    }

    pub(super) fn rotate_if_due(&mut self, now: Instant) {
        if self.generations[0].len() >= GENERATION_LENGTH || now >= self.rotated_at + GENERATION_DURATION {
            (self.generations[1], self.rotated_at) = (std::mem::take(&mut self.generations[0]), now);
        }
    }
}
