//! The record of which operators have just met this client, and on which circuit.
//!
//! An operator that sees two of a client's circuits at nearly the same time can link them by timing: as the storage
//! of two addresses, or as the storage of one and the guard or middle of another. The phases exclude that, except for
//! two mailboxes of one epoch and for a poll that has to visit epochs more than one apart.

use std::time::Duration;

use gullwing_protocol::directory::{Direction, DirectoryView, RelayIndex};
use tokio::time::Instant;

use super::guard_set::MAX_REPLY_WINDOW;
use super::{CircuitKey, RoutingOptions};

/// For how long after a contact a second one counts as simultaneous.
const OVERLAP_WINDOW: Duration = Duration::from_secs(4);

/// For how long a middle is reserved for one address. It covers a poll with its failovers.
const MIDDLE_RESERVATION_DURATION: Duration = Duration::from_secs(30);

/// What else a prospective middle does for this client, from the best case to the worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum MiddleUse {
    None,
    OtherRole,
    /// It is the middle of another address, and could link the two placement groups.
    OtherAddress,
}

/// The role in which an operator knows this client, in ascending order of what a request would reveal to it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Overlap {
    /// It could link the address to the guard and the storage relays of another.
    Middle,
    /// It could link two addresses.
    Storage,
    /// It could link the address to the client's IP address.
    Guard,
}

/// How a relay met the client.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Contact {
    Middle(CircuitKey),
    Storage(CircuitKey),
    /// A dial or a cell, for any purpose.
    Guard,
}

impl Contact {
    /// Returns for how long the contact is remembered.
    fn get_lifetime(self) -> Duration {
        match self {
            _ if self.is_poll() => MAX_REPLY_WINDOW,
            Self::Middle(_) => MIDDLE_RESERVATION_DURATION,
            Self::Storage(_) | Self::Guard => OVERLAP_WINDOW,
        }
    }

    /// Returns whether the relay was asked about one of this client's own addresses.
    fn is_poll(self) -> bool {
        matches!(self, Self::Storage(key) if key.direction() == Direction::Receive)
    }

    fn get_overlap(self, key: CircuitKey) -> Option<Overlap> {
        match self {
            Self::Middle(other_key) => are_linkable(key, other_key).then_some(Overlap::Middle),
            Self::Storage(other_key) => are_linkable(key, other_key).then_some(Overlap::Storage),
            Self::Guard => Some(Overlap::Guard),
        }
    }
}

/// The contacts within their lifetimes.
#[derive(Default)]
pub(super) struct ContactLog(Vec<(RelayIndex, Contact, Instant)>);

impl ContactLog {
    pub(crate) fn record_contact(&mut self, relay: RelayIndex, contact: Contact, time: Instant) {
        let now = Instant::now();
        self.0.retain(|&(other_relay, other_contact, time)| {
            now < time + other_contact.get_lifetime() && (other_relay, other_contact) != (relay, contact)
        });
        self.0.push((relay, contact, time));
    }

    /// Returns what else `middle` would know if it served the circuit `key`. One that already does adds nothing.
    pub(super) fn get_middle_use(
        &self,
        options: &RoutingOptions,
        directory: &DirectoryView,
        key: CircuitKey,
        middle: RelayIndex,
    ) -> MiddleUse {
        if !options.avoids_overlaps {
            return MiddleUse::None;
        }
        let get_operator = |index| directory.get_relay(index).map(|entry| entry.operator);
        let (operator, now) = (get_operator(middle), Instant::now());
        if key.direction() == Direction::Send {
            // A relay that has just served a message could relate its address to the placement group of the reply.
            let was_polled = self.0.iter().any(|&(relay, contact, time)| {
                contact.is_poll() && now < time + MAX_REPLY_WINDOW && get_operator(relay) == operator
            });
            return if was_polled { MiddleUse::OtherRole } else { MiddleUse::None };
        }
        let mut middle_use = MiddleUse::None;
        for &(relay, contact, time) in &self.0 {
            if now < time + MIDDLE_RESERVATION_DURATION && get_operator(relay) == operator {
                middle_use = middle_use.max(match contact {
                    Contact::Middle(other_key) if other_key == key => return MiddleUse::None,
                    Contact::Middle(_) => MiddleUse::OtherAddress,
                    Contact::Storage(_) | Contact::Guard => MiddleUse::OtherRole,
                });
            }
        }
        middle_use
    }

    /// Returns the most harmful overlap that a request to `relay` on the circuit `key` would cause.
    pub(crate) fn get_overlap(&self, directory: &DirectoryView, key: CircuitKey, relay: RelayIndex) -> Option<Overlap> {
        let get_operator = |index| directory.get_relay(index).map(|entry| entry.operator);
        let (operator, now) = (get_operator(relay), Instant::now());
        let recent_contacts = self.0.iter().filter(|&&(_, _, time)| now < time + OVERLAP_WINDOW);
        recent_contacts
            .filter_map(|&(other_relay, contact, _)| {
                contact.get_overlap(key).filter(|_| get_operator(other_relay) == operator)
            })
            .max()
    }
}

/// Returns whether simultaneous use of two circuits relates two epochs, or two mailboxes of this client.
fn are_linkable(first: CircuitKey, second: CircuitKey) -> bool {
    let are_own_mailboxes = [first, second].iter().all(|key| key.direction() == Direction::Receive);
    first != second && (first.epoch() != second.epoch() || are_own_mailboxes)
}
