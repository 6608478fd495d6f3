//! The choice between a datagram session and TCP for each guard link. See `docs/client-links.md`.

use gullwing_protocol::directory::{Direction, RelayIndex};

use crate::routing::{Core, Router};
use crate::store::{Store, StoreError, Table};

/// A copy of [`TransportHistory::may_block_datagrams`], for clients that run once per operation.
const MAY_BLOCK_DATAGRAMS: Table<(), bool> = Table::new("may_block_datagrams");
/// The most links to one guard that use only TCP before datagrams are tried again.
const MAX_SKIP_COUNT: u8 = 31;

/// How a link is opened.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Transport {
    Tcp,
    /// TCP is dialed only if the datagram handshake is late or fails.
    Datagrams,
    /// Both start at once.
    Both,
}

/// A guard that answered over TCP and not in datagrams, or whose session became unresponsive.
struct DatagramFailure {
    guard: RelayIndex,
    /// Doubles with each consecutive failure.
    skip_count: u8,
    remaining_skip_count: u8,
}

pub(super) struct TransportHistory {
    /// Whether the last guard that was tried with both transports answered only over TCP. A guard that answers
    /// neither is down, which says nothing about the device's network.
    may_block_datagrams: bool,
    failures: Vec<DatagramFailure>,
    push_requirement_count: usize,
}

impl TransportHistory {
    pub(super) fn load(store: &dyn Store) -> Result<Self, StoreError> {
        let may_block_datagrams =
            store.read(|transaction| MAY_BLOCK_DATAGRAMS.get(transaction, &()))?.unwrap_or_default();
        Ok(Self { may_block_datagrams, failures: Vec::new(), push_requirement_count: 0 })
    }

    /// Returns the transport of the next link to `guard`, which carries the circuits of `direction`.
    pub(super) fn select_transport(&mut self, guard: RelayIndex, direction: Direction) -> Transport {
        if direction == Direction::Receive && self.push_requirement_count > 0 {
            return Transport::Tcp;
        }
        match self.failures.iter_mut().find(|failure| failure.guard == guard) {
            Some(failure) if failure.remaining_skip_count > 0 => {
                failure.remaining_skip_count -= 1;
                Transport::Tcp
            }
            None if !self.may_block_datagrams => Transport::Datagrams,
            _ => Transport::Both,
        }
    }

    pub(super) fn record_failure(&mut self, guard: RelayIndex) {
        let previous_failure = self.failures.extract_if(.., |failure| failure.guard == guard).next();
        let skip_count = MAX_SKIP_COUNT.min(previous_failure.map_or(0, |failure| failure.skip_count) * 2 + 1);
        self.failures.push(DatagramFailure { guard, skip_count, remaining_skip_count: skip_count });
    }

    /// Records that `guard` is overloaded. That explains its late datagrams, unless the network is known to block them.
    pub(super) fn record_refusal(&mut self, guard: RelayIndex) {
        if !self.may_block_datagrams {
            self.record_success(guard);
        }
    }

    /// Records that a session with `guard` has carried cells in both directions.
    pub(super) fn record_success(&mut self, guard: RelayIndex) {
        self.failures.retain(|failure| failure.guard != guard);
    }
}

impl Core {
    /// Records whether a running guard has answered a hello.
    pub(super) fn record_hello_outcome(&self, is_answered: bool) {
        let was_answered =
            !std::mem::replace(&mut self.state.lock().links.transports.may_block_datagrams, !is_answered);
        if was_answered != is_answered
            && let Err(error) = self.store.write(|transaction| MAY_BLOCK_DATAGRAMS.put(transaction, &(), &!is_answered))
        {
            tracing::warn!(%error, "the choice of transport was not saved");
        }
    }
}

/// Makes the links to receive guards use TCP until it is dropped. A NAT forgets an idle UDP flow within a minute,
/// and would then drop pushes.
pub(crate) struct PushRequirement(Router);

impl Router {
    /// Replaces the datagram sessions with receive guards, for a caller that subscribes.
    pub(crate) fn require_pushes(&self) -> PushRequirement {
        let links = &mut self.core().state.lock().links;
        links.transports.push_requirement_count += 1;
        links.links.retain(|link| link.set.class.direction == Direction::Send || link.transport == Transport::Tcp);
        self.core().link_changes.send_replace(());
        PushRequirement(self.clone())
    }
}

impl Drop for PushRequirement {
    fn drop(&mut self) {
        self.0.core().state.lock().links.transports.push_requirement_count -= 1;
    }
}
