//! The part of an endpoint that serves clients.

use tokio::time::Instant;

use super::DatagramEndpoint;
use super::client_listener::{ClientEvent, ClientId, ClientListener};
use crate::link::Greeting;

impl DatagramEndpoint {
    /// Starts to accept the sessions of clients.
    pub fn accept_clients(&mut self, greeting: Greeting) {
        self.clients = Some(ClientListener::new(self.handshakes.identity.clone(), greeting));
    }

    /// Returns what has happened in clients' sessions since the last call.
    pub fn drain_client_events(&mut self) -> impl Iterator<Item = (ClientId, ClientEvent)> {
        self.clients.iter_mut().flat_map(|clients| clients.sessions.events.drain(..))
    }

    /// Queues `frame` for the next [`Self::flush`]. Returns false if the session has ended or its queue is full.
    pub fn try_send_to_client(&mut self, id: ClientId, frame: &[u8]) -> bool {
        self.clients.as_mut().is_some_and(|clients| clients.sessions.try_write_frame(id, frame, false))
    }

    /// Like [`Self::try_send_to_client`], but `frame` waits for a frame that does not, while the acknowledgement of a
    /// request may wait.
    pub fn try_send_corked(&mut self, id: ClientId, frame: &[u8]) -> bool {
        self.clients.as_mut().is_some_and(|clients| clients.sessions.try_write_frame(id, frame, true))
    }

    /// Makes the client of session `id` acknowledge the further responses to its last request.
    pub fn end_response_flight(&mut self, id: ClientId) {
        self.clients.iter_mut().for_each(|clients| clients.sessions.end_response_flight(id));
    }

    /// Returns whether a frame for a client waits for its congestion window.
    pub fn has_unsent_client_frames(&self) -> bool {
        self.clients.as_ref().is_some_and(|clients| clients.sessions.has_unsent_bytes())
    }

    /// Ends the session `id`, if it exists.
    pub fn close_client(&mut self, id: ClientId) {
        self.clients.iter_mut().for_each(|clients| clients.sessions.close_session(&mut *self.socket, id));
    }

    /// Sends the packets that are due in clients' sessions, and returns when the next may be.
    pub(super) fn flush_clients(&mut self, now: Instant) -> Option<Instant> {
        self.clients.as_mut()?.sessions.flush_sessions(&mut *self.socket, now)
    }
}
