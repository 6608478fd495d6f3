//! The record of which operators have just met this client, and on which circuit.
//!
//! An operator that sees two of a client's circuits at nearly the same time can link them by timing: as the storage
//! of two addresses, or as the storage of one and the guard or middle of another. The phases exclude that, except for
//! two mailboxes of one epoch and for a poll that has to fetch epochs more than one apart.

use std::collections::BTreeMap;
use std::time::Duration;

use gullwing_protocol::directory::{Direction, DirectoryView, RelayEntry, RelayIndex};
use gullwing_protocol::time::Epoch;
use tokio::time::Instant;

use crate::circuit_id::CircuitKey;
use crate::timers::Timers;

/// What else a prospective middle does for this client, from the best case to the worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum MiddleUse {
    /// The circuit is using it. A change in mid-poll would need new channels, and show the address to another middle.
    SameAddress,
    None,
    OtherRole,
    /// Another address expects to use it, but has sent it nothing. One whose relays are all deferred never will.
    Reserved,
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
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum RelayContact {
    Middle(CircuitKey),
    /// The middle that an exchange will use if it sends anything.
    ExpectedMiddle(CircuitKey),
    Storage(CircuitKey),
    /// A poll's request, which the store has recorded.
    StoredPoll,
    /// A dial or a cell, for any purpose.
    Guard,
}

impl RelayContact {
    /// Returns for how long the contact is remembered.
    fn get_lifetime(self) -> Duration {
        match self {
            _ if self.is_poll() => Timers::CONVERSATION_WINDOW,
            Self::Middle(_) | Self::ExpectedMiddle(_) => Timers::MIDDLE_RESERVATION,
            Self::Storage(_) | Self::StoredPoll | Self::Guard => Timers::OVERLAP_WINDOW,
        }
    }

    /// Returns whether the relay was asked about one of this client's own addresses.
    fn is_poll(self) -> bool {
        self == Self::StoredPoll || matches!(self, Self::Storage(key) if key.direction() == Direction::Receive)
    }

    fn get_overlap(self, key: CircuitKey) -> Option<Overlap> {
        match self {
            Self::Middle(other_key) | Self::ExpectedMiddle(other_key) => {
                are_linkable(key, other_key).then_some(Overlap::Middle)
            }
            Self::Storage(other_key) => are_linkable(key, other_key).then_some(Overlap::Storage),
            Self::StoredPoll => None,
            Self::Guard => Some(Overlap::Guard),
        }
    }
}

/// The contacts within their lifetimes, by the start of their operator's key.
#[derive(Default)]
pub(crate) struct ContactLog(BTreeMap<(u64, RelayContact), Instant>);

/// A collision only makes the client avoid one more operator.
fn get_operator_prefix(relay: &RelayEntry) -> u64 {
    u64::from_le_bytes(*relay.operator.0.first_chunk().expect("a key has 32 bytes"))
}

impl ContactLog {
    pub fn insert(&mut self, directory: &DirectoryView, relay: RelayIndex, contact: RelayContact, time: Instant) {
        if let Some(relay) = directory.get_relay(relay) {
            self.0.insert((get_operator_prefix(relay), contact), time);
        }
    }

    /// Returns the operators that a poll has asked about an epoch before `epoch`, each with the time since then.
    pub fn list_polled_operators(&self, epoch: Epoch, now: Instant) -> Vec<(u64, Duration)> {
        let contacts = self.0.iter().filter(|((_, contact), _)| {
            contact.is_poll() && matches!(contact, RelayContact::Storage(key) if key.epoch() < epoch)
        });
        contacts.map(|(&(operator, _), &time)| (operator, now - time)).collect()
    }

    /// Records that a poll of another process has asked `operator`.
    pub fn insert_stored_poll(&mut self, operator: u64, time: Instant) {
        self.0.insert((operator, RelayContact::StoredPoll), time);
    }

    pub fn remove_expired(&mut self, now: Instant) {
        self.0.retain(|(_, contact), time| now < *time + contact.get_lifetime());
    }

    /// Returns the contacts with the operator of `relay` within `period` before `now`.
    fn list_contacts(&self, relay: &RelayEntry, period: Duration, now: Instant) -> impl Iterator<Item = RelayContact> {
        let operator = get_operator_prefix(relay);
        let entries = self.0.iter().filter(move |&(&(other, _), &time)| other == operator && now < time + period);
        entries.map(|(&(_, contact), _)| contact)
    }

    /// Returns what else `middle` would know if it served the circuit `key`. One that already does adds nothing.
    pub fn get_middle_use(&self, key: CircuitKey, middle: &RelayEntry, now: Instant) -> MiddleUse {
        if key.direction() == Direction::Send {
            // A relay that has just served a message could relate its address to the placement group of the next send.
            let was_polled = self.list_contacts(middle, Timers::CONVERSATION_WINDOW, now).any(RelayContact::is_poll);
            return if was_polled { MiddleUse::OtherRole } else { MiddleUse::None };
        }
        let (mut middle_use, mut is_expected) = (MiddleUse::None, false);
        for contact in self.list_contacts(middle, Timers::MIDDLE_RESERVATION, now) {
            middle_use = middle_use.max(match contact {
                RelayContact::Middle(other_key) if other_key == key => return MiddleUse::SameAddress,
                RelayContact::Middle(_) => MiddleUse::OtherAddress,
                RelayContact::ExpectedMiddle(other_key) => {
                    is_expected |= other_key == key;
                    MiddleUse::Reserved
                }
                RelayContact::StoredPoll => MiddleUse::None,
                RelayContact::Storage(_) | RelayContact::Guard => MiddleUse::OtherRole,
            });
        }
        if is_expected && middle_use < MiddleUse::OtherAddress { MiddleUse::None } else { middle_use }
    }

    /// Returns the most harmful overlap that a request to `relay` on the circuit `key` would cause.
    pub fn get_overlap(&self, key: CircuitKey, relay: &RelayEntry, now: Instant) -> Option<Overlap> {
        self.list_contacts(relay, Timers::OVERLAP_WINDOW, now).filter_map(|contact| contact.get_overlap(key)).max()
    }
}

/// Returns whether simultaneous use of two circuits relates two epochs, or two mailboxes of this client.
fn are_linkable(first: CircuitKey, second: CircuitKey) -> bool {
    let are_own_mailboxes = [first, second].iter().all(|key| key.direction() == Direction::Receive);
    first != second && (first.epoch() != second.epoch() || are_own_mailboxes)
}
