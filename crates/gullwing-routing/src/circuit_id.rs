//! What identifies a circuit.

use borsh::BorshSerialize;
use gullwing_protocol::directory::Direction;
use gullwing_protocol::mailbox::MailboxAddress;
use gullwing_protocol::time::Epoch;

use crate::guard_set::GuardSet;

/// What a circuit serves.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize)]
pub enum CircuitKey {
    /// One mailbox address in one direction.
    Mailbox {
        /// The epoch of `address`.
        epoch: Epoch,
        /// Whether the circuit carries puts, or fetches and acknowledgements.
        direction: Direction,
        /// The mailbox.
        address: MailboxAddress,
    },
    /// The redemption of one voucher during one epoch.
    Voucher {
        /// The epoch of the redemption.
        epoch: Epoch,
        /// A hash of the voucher, so that an issuer cannot relate two vouchers by their circuit.
        voucher_hash: [u8; 32],
    },
    /// One lookup or submission of an entry of the revocation log.
    Revocation {
        /// The current epoch.
        epoch: Epoch,
        /// That of the operation which needs the result.
        direction: Direction,
        /// Random, so that no relay relates two lookups by their circuit.
        nonce: u128,
    },
}

impl CircuitKey {
    pub(crate) fn epoch(self) -> Epoch {
        let (Self::Mailbox { epoch, .. } | Self::Voucher { epoch, .. } | Self::Revocation { epoch, .. }) = self;
        epoch
    }

    pub(crate) fn direction(self) -> Direction {
        match self {
            Self::Mailbox { direction, .. } | Self::Revocation { direction, .. } => direction,
            Self::Voucher { .. } => Direction::Send,
        }
    }
}

/// Identifies a circuit. An address that is reached through two phases has an unrelated circuit in each.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize)]
pub(crate) struct CircuitId {
    pub key: CircuitKey,
    /// The guards. The middles have the same class.
    pub guard_set: GuardSet,
}

impl CircuitId {
    pub(crate) fn direction(self) -> Direction {
        self.key.direction()
    }
}
