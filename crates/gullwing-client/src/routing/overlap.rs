//! The record of which operators have just met this client, and on which circuit.
//!
//! An operator that sees two of a client's circuits at nearly the same time can link them by timing: as the storage
//! of two addresses, or as one epoch's storage and the next epoch's guard or middle.

use std::time::Duration;

use gullwing_protocol::directory::{Direction, DirectoryView, RelayIndex};
use tokio::time::Instant;

use super::CircuitKey;

/// For how long after a contact a second one counts as simultaneous.
const OVERLAP_WINDOW: Duration = Duration::from_secs(4);

struct CircuitContacts {
    key: CircuitKey,
    relays: Vec<(RelayIndex, Instant)>,
}

/// The contacts within [`OVERLAP_WINDOW`].
#[derive(Default)]
pub(super) struct ContactLog(Vec<CircuitContacts>);

impl ContactLog {
    /// Records that the circuit `key` uses `relay`, in any role, at `time`.
    pub fn record_contact(&mut self, key: CircuitKey, relay: RelayIndex, time: Instant) {
        match self.0.iter_mut().find(|contacts| contacts.key == key) {
            Some(contacts) => {
                contacts.relays.retain(|&(other_relay, _)| other_relay != relay);
                contacts.relays.push((relay, time));
            }
            None => {
                let now = Instant::now();
                self.0.retain(|contacts| contacts.relays.iter().any(|&(_, time)| now < time + OVERLAP_WINDOW));
                self.0.push(CircuitContacts { key, relays: vec![(relay, time)] });
            }
        }
    }

    /// Returns whether a request to `relay` on the circuit `key` would show its operator a second circuit.
    pub fn has_overlap(&self, directory: &DirectoryView, key: CircuitKey, relay: RelayIndex) -> bool {
        let get_operator = |index| directory.get_relay(index).map(|entry| entry.operator);
        let (operator, now) = (get_operator(relay), Instant::now());
        self.0
            .iter()
            .filter(|contacts| are_linkable(contacts.key, key))
            .flat_map(|contacts| &contacts.relays)
            .any(|&(other_relay, time)| now < time + OVERLAP_WINDOW && get_operator(other_relay) == operator)
    }
}

/// Returns whether simultaneous use of two circuits relates two epochs, or two mailboxes of this client.
fn are_linkable(first: CircuitKey, second: CircuitKey) -> bool {
    let are_own_mailboxes = [first, second].iter().all(|key| key.direction() == Direction::Receive);
    first != second && (first.epoch() != second.epoch() || are_own_mailboxes)
}
