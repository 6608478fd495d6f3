//! The tickets that a guard accepts. They are only in memory, and have no address or time.
//!
//! The nonce with which a ticket is issued is a MAC of the client's IP address and a salt. Only the client keeps it, so
//! the table lets nobody test an address.

use std::collections::HashMap;
use std::net::IpAddr;
use std::time::Duration;

use aws_lc_rs::constant_time::verify_slices_are_equal;
use aws_lc_rs::hmac;
use tokio::time::Instant;

use crate::datagram::ticket::{AddressProof, Nonce, TicketId, TicketSecret, derive_address_proof};

/// A generation ends at this age or length, and is erased when the next one ends. Both take at most 15 MB.
const GENERATION_DURATION: Duration = Duration::from_hours(12);
const GENERATION_LENGTH: usize = 100_000;

pub(super) type Salt = u64;

pub(super) struct TicketTable {
    nonce_key: hmac::Key,
    /// The current generation, then the previous one.
    generations: [HashMap<TicketId, (TicketSecret, Salt)>; 2],
    rotated_at: Instant,
}

impl TicketTable {
    pub(super) fn new() -> Self {
        let nonce_key = hmac::Key::new(hmac::HMAC_SHA256, &rand::random::<[u8; 32]>());
        Self { nonce_key, generations: Default::default(), rotated_at: Instant::now() }
    }

    pub(super) fn derive_nonce(&self, address: IpAddr, salt: Salt) -> Nonce {
        let tag = hmac::sign(&self.nonce_key, &borsh::to_vec(&(address, salt)).expect("a vector accepts every write"));
        *tag.as_ref().first_chunk().expect("a nonce is shorter than SHA-256")
    }

    /// Returns whether the ticket with `salt` was issued to `address`, and its holder has received the nonce there.
    pub(super) fn verify_proof(&self, proof: &AddressProof, address: IpAddr, salt: Salt) -> bool {
        verify_slices_are_equal(proof, &derive_address_proof(&self.derive_nonce(address, salt))).is_ok()
    }

    pub(super) fn insert_secret(&mut self, secret: TicketSecret, salt: Salt, now: Instant) {
        self.rotate_if_due(now);
        self.generations[0].insert(secret.derive_id(), (secret, salt));
    }

    pub(super) fn get_secret(&self, id: &TicketId) -> Option<&(TicketSecret, Salt)> {
        self.generations.iter().find_map(|generation| generation.get(id))
    }

    pub(super) fn erase_secret(&mut self, id: &TicketId) {
        for generation in &mut self.generations {
            // A removal copies the value out of the table, and leaves its bytes there.
            generation.get_mut(id).into_iter().for_each(|(secret, _)| secret.erase());
            generation.remove(id);
        }
    }

    pub(super) fn rotate_if_due(&mut self, now: Instant) {
        if self.generations[0].len() >= GENERATION_LENGTH || now >= self.rotated_at + GENERATION_DURATION {
            (self.generations[1], self.rotated_at) = (std::mem::take(&mut self.generations[0]), now);
        }
    }
}
