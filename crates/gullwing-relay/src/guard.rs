//! The first hop of a circuit, which sees the client and the middle.

use std::time::Duration;

use bytes::Bytes;
use gullwing_protocol::directory::RelayIndex;
use gullwing_transport::cell::{Cell, CircuitTag, Congestion, ForwardFailure, MAX_CELL_LENGTH, SESSION_IDLE_TIMEOUT};
use gullwing_transport::datagram::MAX_CLIENT_DATAGRAM_LENGTH;
use gullwing_transport::datagram::stream::MAX_RESPONSE_WAIT;
use hashbrown::HashMap;
use rand::Rng;
use tokio::time::Instant;

use crate::context::RelayContext;
use crate::directory_server::DirectoryServer;
use crate::handshake_status::StatusSummary;
use crate::links::{LinkId, Links};

/// Circuits per client connection. Another one replaces the least recently used, whose responses are then dropped.
const MAX_CLIENT_CIRCUIT_COUNT: usize = 256;
/// Circuits that a connection can have whatever the others hold.
const RESERVED_CIRCUIT_COUNT: usize = 16;
/// The circuits of all connections, about 25 MB, at which each is limited to [`RESERVED_CIRCUIT_COUNT`].
const SHARED_CIRCUIT_COUNT: usize = 262_144;
/// For how long a refusal also covers the cells that follow it. Shorter than a client's first retry delay.
const REFUSAL_DURATION: Duration = Duration::from_millis(80);
/// For how long a response of at least [`MIN_DELIVERY_LENGTH`] keeps its session admitted. It covers the retries of a
/// fragment's acknowledgement, without which the fragment would stay and be fetched again.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(20);
/// Longer than the layer of an empty routine poll's responses, and shorter than one with a compact fragment.
const MIN_DELIVERY_LENGTH: usize = MAX_CELL_LENGTH / 3;
/// A request and its response cross three links.
const ROUND_TRIPS_PER_REQUEST: u32 = 3;

/// The admission decision for a connection's recent cells.
#[derive(Clone, Copy)]
struct ClientSession {
    admission: Result<(), Congestion>,
    expires_at: Instant,
    /// The circuit of the last short response, unless a request has followed it.
    answered_tag: Option<CircuitTag>,
}

/// A circuit as its client names it.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct ClientCircuit {
    tag: CircuitTag,
    middle: RelayIndex,
}

struct CircuitEntry {
    circuit: ClientCircuit,
    /// The tag towards the middle.
    tag: CircuitTag,
    /// Until when the short responses of the connection's other circuits wait for one on this circuit.
    awaited_until: Option<Instant>,
}

/// Translates between each client's tags and independent random tags, so that a middle cannot tell which
/// circuits share a connection.
#[derive(Default)]
pub(crate) struct Guard {
    pub(crate) directory_server: DirectoryServer,
    /// The circuits of each connection, least recently used first.
    clients: HashMap<LinkId, Vec<CircuitEntry>>,
    /// The inverse of `clients`.
    routes: HashMap<CircuitTag, (LinkId, ClientCircuit)>,
    sessions: HashMap<LinkId, ClientSession>,
    statuses: HashMap<LinkId, StatusSummary>,
}

impl Guard {
    /// Forwards a request from the client on `link` to `middle`.
    pub(crate) fn forward_request(
        &mut self,
        context: &mut RelayContext,
        link: LinkId,
        tag: CircuitTag,
        middle: RelayIndex,
        layer: Bytes,
    ) -> Result<(), ForwardFailure> {
        self.update_status(context, link);
        let idle_timeout = SESSION_IDLE_TIMEOUT + context.links.get_network_delay() * ROUND_TRIPS_PER_REQUEST;
        self.admit_cell(link, context.now, idle_timeout, || context.admission.admit_session())
            .map_err(ForwardFailure::NotAdmitted)?;
        let relay = context.directory.get_relay(middle).filter(|relay| context.can_share_circuit(relay));
        let node = &relay.ok_or(ForwardFailure::Unreachable)?.node;
        if !(context.is_forwarding)() {
            return Ok(());
        }
        let entry = self.open_circuit(link, ClientCircuit { tag, middle }, &mut context.rng);
        context.links.send_request(node, Cell::ToMiddle { tag: entry.tag, layer })?;
        entry.awaited_until = Some(context.now + MAX_RESPONSE_WAIT);
        Ok(())
    }

    /// Records that the client on `link` has been sent a status.
    pub(crate) fn record_status(&mut self, context: &RelayContext, link: LinkId) {
        self.statuses.insert(link, context.status_source.summarize_status(context.now));
    }

    /// Sends the client on `link` a status if its last one is outdated. The greeting counts as current.
    fn update_status(&mut self, context: &mut RelayContext, link: LinkId) {
        let current = context.status_source.summarize_status(context.now);
        let last = self.statuses.entry(link).or_insert(current);
        if last.is_outdated(&current) {
            *last = current;
            self.directory_server.push_new_version(context, link);
            context.links.send_with_response(link, context.status_source.build_update());
        }
    }

    /// Returns whether the session of a cell on `link` is admitted. `admit_session` decides for a new one, unless it is
    /// the connection's first, which was admitted with the handshake.
    fn admit_cell(
        &mut self,
        link: LinkId,
        now: Instant,
        idle_timeout: Duration,
        admit_session: impl FnOnce() -> Result<(), Congestion>,
    ) -> Result<(), Congestion> {
        let session = self.sessions.entry(link).or_insert(ClientSession {
            admission: Ok(()),
            expires_at: now,
            answered_tag: None,
        });
        if now > session.expires_at {
            *session =
                ClientSession { admission: admit_session(), expires_at: now + REFUSAL_DURATION, answered_tag: None };
        }
        session.answered_tag = None;
        if session.admission.is_ok() {
            session.expires_at = session.expires_at.max(now + idle_timeout);
        }
        session.admission
    }

    fn open_circuit(&mut self, link: LinkId, circuit: ClientCircuit, rng: &mut impl Rng) -> &mut CircuitEntry {
        let circuits = self.clients.entry(link).or_default();
        if let Some(position) = circuits.iter().rposition(|entry| entry.circuit == circuit) {
            let entry = circuits.remove(position);
            return circuits.push_mut(entry);
        }
        let max_circuit_count =
            if self.routes.len() < SHARED_CIRCUIT_COUNT { MAX_CLIENT_CIRCUIT_COUNT } else { RESERVED_CIRCUIT_COUNT };
        if circuits.len() >= max_circuit_count {
            self.routes.remove(&circuits.remove(0).tag);
        }
        let tag = CircuitTag(rng.next_u64());
        self.routes.insert(tag, (link, circuit));
        circuits.push_mut(CircuitEntry { circuit, tag, awaited_until: None })
    }

    /// Forwards a response from `middle` to its client. A closed circuit is not reported to the middle, which
    /// would learn when the client disconnected.
    pub(crate) fn forward_response(
        &mut self,
        context: &mut RelayContext,
        middle: RelayIndex,
        tag: CircuitTag,
        layer: Result<Bytes, ForwardFailure>,
    ) {
        // `NotAdmitted` delays all the client's circuits of this class, which a middle must not be able to cause.
        let layer =
            if matches!(layer, Err(ForwardFailure::NotAdmitted(_))) { Err(ForwardFailure::Overloaded) } else { layer };
        if let Some((link, circuit)) = self.routes.get(&tag).filter(|(_, circuit)| circuit.middle == middle) {
            let is_short = layer.as_ref().is_ok_and(|layer| layer.len() < MIN_DELIVERY_LENGTH);
            if let (Ok(_), Some(session)) = (&layer, self.sessions.get_mut(link)) {
                let timeout = if is_short { SESSION_IDLE_TIMEOUT } else { DELIVERY_TIMEOUT };
                let timeout = timeout + context.links.get_network_delay();
                (session.admission, session.expires_at) = (Ok(()), session.expires_at.max(context.now + timeout));
                if is_short && session.answered_tag.replace(tag) == Some(tag) {
                    // It can answer acknowledgements, whose timeout would notice its loss only after seconds.
                    context.links.end_response_flight(*link);
                }
            }
            let mut is_other_awaited = false;
            for entry in self.clients.get_mut(link).into_iter().flatten() {
                entry.awaited_until.take_if(|_| entry.tag == tag);
                is_other_awaited |= entry.awaited_until > Some(context.now);
            }
            // A full cell needs two datagrams, and the end of its page follows it.
            let is_full = layer.as_ref().is_ok_and(|layer| layer.len() > MAX_CLIENT_DATAGRAM_LENGTH);
            let send_cell =
                if is_full || (is_short && is_other_awaited) { Links::send_with_response } else { Links::send_on_link };
            send_cell(&mut context.links, *link, Cell::FromGuard { tag: circuit.tag, layer });
        }
    }

    /// Forgets the circuits of a closed connection.
    pub(crate) fn remove_client(&mut self, link: LinkId) {
        self.sessions.remove(&link);
        self.statuses.remove(&link);
        self.directory_server.remove_subscriber(link);
        for entry in self.clients.remove(&link).unwrap_or_default() {
            self.routes.remove(&entry.tag);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn translate_tag(guard: &mut Guard, link_index: u64, tag: u64) -> CircuitTag {
        let circuit = ClientCircuit { tag: CircuitTag(tag), middle: RelayIndex(0) };
        guard.open_circuit(LinkId(link_index), circuit, &mut rand::rng()).tag
    }

    #[test]
    fn gives_each_circuit_of_each_connection_its_own_stable_tag() {
        let mut guard = Guard::default();
        let tags = [(1, 1), (1, 2), (2, 1), (1, 1)].map(|(link_index, tag)| translate_tag(&mut guard, link_index, tag));
        assert_eq!(tags[0], tags[3]);
        assert_eq!(BTreeSet::from(tags).len(), 3);
    }

    #[test]
    fn bounds_the_circuits_of_a_connection_and_frees_them_with_it() {
        let mut guard = Guard::default();
        (0..1000).for_each(|tag| _ = translate_tag(&mut guard, 1, tag));
        assert_eq!(guard.routes.len(), MAX_CLIENT_CIRCUIT_COUNT);
        guard.remove_client(LinkId(1));
        assert!(guard.routes.is_empty() && guard.clients.is_empty());
    }
}
