//! Single-use tickets, with which a client opens its next session with a guard without a handshake.
//!
//! Each secret is a hash of the previous one, which both ends erase, so a seized ticket opens no earlier session.

use std::sync::Arc;

use gullwing_protocol::hash::{compute_hash, compute_truncated_hash};
use parking_lot::Mutex;
use zeroize::{Zeroize as _, Zeroizing};

use super::cipher::{PacketCipher, Side};
use super::packet::SessionId;
use super::stream::PathSummary;

pub(super) type TicketId = [u8; 16];
pub(super) type Nonce = [u8; 16];
/// Shows that the holder of a ticket has received it at the IP address from which it is spent.
pub(super) type AddressProof = [u8; 8];

pub(super) fn derive_address_proof(guard_nonce: &Nonce) -> AddressProof {
    compute_truncated_hash("gullwing/v4/address-proof", guard_nonce)
}

pub(super) struct TicketSecret(Zeroizing<[u8; 32]>);

impl TicketSecret {
    /// Returns the first secret after the handshake that produced `cipher`.
    pub(super) fn from_handshake(cipher: &PacketCipher) -> Self {
        Self(Zeroizing::new(compute_hash("gullwing/v1/ticket-secret", cipher.keys())))
    }

    pub(super) fn erase(&mut self) {
        self.0.zeroize();
    }

    pub(super) fn derive_id(&self) -> TicketId {
        compute_truncated_hash("gullwing/v1/ticket-id", &*self.0)
    }

    pub(super) fn derive_cipher(&self, side: Side, id: SessionId, client_nonce: &Nonce) -> PacketCipher {
        let derive_key =
            |sender: Side| compute_hash("gullwing/v1/ticket-key", &(&*self.0, id, client_nonce, sender as u8));
        PacketCipher::new(side, Zeroizing::new([Side::Initiator, Side::Responder].map(derive_key)))
    }

    pub(super) fn derive_successor(&self, guard_nonce: &Nonce) -> Self {
        Self(Zeroizing::new(compute_hash("gullwing/v1/ticket-next", &(&*self.0, guard_nonce))))
    }
}

/// Opens one session with the guard that issued it, which thereby recognizes the client.
pub struct Ticket {
    pub(super) secret: TicketSecret,
    pub(super) address_proof: AddressProof,
    /// The resolved address that answered, so that resumption needs no lookup.
    pub(crate) address: String,
    pub(super) path: PathSummary,
}

/// Receives a session's ticket once the guard has answered, and outlives the session.
#[derive(Clone, Default)]
pub struct TicketSlot(pub(super) Arc<Mutex<Option<Ticket>>>);

impl TicketSlot {
    /// Removes and returns the ticket.
    pub fn take_ticket(&self) -> Option<Ticket> {
        self.0.lock().take()
    }
}
