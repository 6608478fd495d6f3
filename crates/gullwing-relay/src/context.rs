//! The state that the guard, middle and mailbox service share.

use std::sync::Arc;

use gullwing_protocol::directory::{DirectoryView, RelayEntry};
use gullwing_protocol::signature::NodeId;
use gullwing_runtime::clock::Clock;
use gullwing_transport::cell::Cell;
use gullwing_transport::onion::OnionSecret;
use rand::rngs::StdRng;
use tokio::time::Instant;

use crate::admission::AdmissionControl;
use crate::handshake_status::StatusSource;
use crate::links::Links;
use crate::metrics::Metrics;
use crate::revocations::RevocationService;

/// A function that returns whether the relay currently forwards requests as a guard and as a middle.
pub type ForwardingPolicy = Arc<dyn Fn() -> bool + Send + Sync>;

/// The relay's identity, its view of the network and its links.
pub(crate) struct RelayContext {
    pub(crate) id: NodeId,
    pub(crate) onion_secret: OnionSecret,
    pub(crate) directory: Arc<DirectoryView>,
    pub(crate) clock: Arc<dyn Clock>,
    /// The start of the current iteration of the event loop.
    pub(crate) now: Instant,
    pub(crate) links: Links,
    pub(crate) admission: AdmissionControl,
    pub(crate) status_source: StatusSource,
    pub(crate) revocations: RevocationService,
    pub(crate) is_forwarding: ForwardingPolicy,
    pub(crate) rng: StdRng,
    pub(crate) metrics: Arc<Metrics>,
}

impl RelayContext {
    /// Returns this relay's directory entry, once it is registered.
    pub(crate) fn get_own_entry(&self) -> Option<&RelayEntry> {
        self.directory.find_relay(&self.id)
    }

    /// Returns whether this relay and `other` may be the guard and middle of one circuit.
    pub(crate) fn can_share_circuit(&self, other: &RelayEntry) -> bool {
        self.get_own_entry().is_some_and(|own| own.class == other.class && own.operator != other.operator)
    }

    /// Sends `cell` to the relay `node`, or drops it.
    pub(crate) fn send_response(&mut self, node: &NodeId, cell: Cell) {
        self.links.send_response(node, &self.directory, cell);
    }
}
