//! The whole routing state, and the dispatch of a guard's cells.

use std::sync::Arc;

use gullwing_runtime::store::StoreError;
use gullwing_transport::cell::Cell;
use tokio::sync::mpsc;
use tokio::time::Instant;

use crate::circuit::Outcome;
use crate::circuit_id::CircuitId;
use crate::clock::ClockReading;
use crate::context::Context;
use crate::guard_link::LinkId;
use crate::request_table::{ConditionalRequest, ExchangeId, RequestTable};

pub(crate) struct State {
    pub context: Context,
    /// The link of each download in progress, and the receiver of its chunks.
    pub downloads: Vec<(LinkId, mpsc::Sender<Cell>)>,
    /// When a download last received a chunk.
    pub last_chunk_time: Option<Instant>,
    /// The link whose download spare guards last made unnecessary, and when.
    pub abandoned_download: Option<(LinkId, Instant)>,
    /// The last failure to save a part of the revocation log, until a confirmation has reported it.
    pub revocation_error: Option<Arc<StoreError>>,
    /// Sorted by id.
    pub exchanges: Vec<RequestTable>,
    next_exchange_id: u64,
}

impl State {
    pub fn new(context: Context) -> Self {
        Self {
            context,
            downloads: Vec::new(),
            last_chunk_time: None,
            abandoned_download: None,
            revocation_error: None,
            exchanges: Vec::new(),
            next_exchange_id: 0,
        }
    }

    pub fn open_exchange(&mut self, circuit_id: CircuitId) -> ExchangeId {
        let id = ExchangeId(self.next_exchange_id);
        self.next_exchange_id += 1;
        let Self { context, exchanges, .. } = self;
        exchanges.push(RequestTable::new(id, circuit_id, context.now));
        let is_used = |circuit_id| exchanges.iter().any(|exchange| exchange.circuit_id == circuit_id);
        context.circuits.evict_circuits(context.get_epoch() - 1, is_used);
        context.circuits.open_circuit(circuit_id);
        context.contacts.remove_expired(context.now);
        context.record_expected_contacts(circuit_id);
        id
    }

    pub fn get_exchange(&mut self, id: ExchangeId) -> (&mut RequestTable, &mut Context) {
        let index = self.find_exchange(id);
        (&mut self.exchanges[index], &mut self.context)
    }

    pub fn close_exchange(&mut self, id: ExchangeId) {
        self.exchanges.remove(self.find_exchange(id));
        self.wake_unblocked_exchanges();
        if self.exchanges.is_empty() {
            self.exchanges = Vec::new();
            self.context.cancel_background_hedges();
        }
    }

    fn find_exchange(&self, id: ExchangeId) -> usize {
        self.exchanges
            .binary_search_by_key(&id, |exchange| exchange.id)
            .expect("an exchange is open until it is dropped")
    }

    pub fn wake_exchanges(&mut self) {
        self.exchanges.iter_mut().for_each(|exchange| exchange.handle_change(self.context.now));
    }

    /// Wakes the exchanges that wait for a window that now has room.
    pub fn wake_unblocked_exchanges(&mut self) {
        self.exchanges.iter_mut().for_each(|exchange| exchange.wake_if_unblocked(&self.context));
    }

    fn handle_outcome(&mut self, circuit_id: CircuitId, outcome: Outcome) {
        let mut exchanges = self.exchanges.iter_mut().filter(|exchange| exchange.circuit_id == circuit_id);
        match outcome {
            Outcome::Response(id, response) => {
                if let Some((key, exchange)) =
                    exchanges.find_map(|exchange| Some((exchange.find_attempt(id)?, exchange)))
                {
                    response
                        .split_page()
                        .for_each(|part| exchange.handle_response(key, id.destination, part, &mut self.context));
                } else if let Some(request) = (self.exchanges.iter_mut())
                    .filter(|exchange| exchange.circuit_id == circuit_id)
                    .find_map(|exchange| exchange.find_conditional_request(id))
                {
                    *request = ConditionalRequest::Answered(Box::new(response));
                }
            }
            Outcome::Failure(path_id, destination, failure) => {
                exchanges
                    .for_each(|exchange| exchange.handle_failure(path_id, destination, failure, &mut self.context));
            }
        }
    }

    pub fn handle_cell(&mut self, link_id: LinkId, cell: Cell, received_at: ClockReading) {
        let Some(link) = self.context.links.get_link_mut(link_id) else { return };
        self.context.has_changed |= !link.is_responsive(received_at.instant);
        link.record_arrival(received_at.instant);
        if link.opened_at.is_some() && link.loss.is_some() {
            let guard = link.guard;
            self.context.links.clear_session_failures(guard);
        }
        match cell {
            Cell::FromGuard { tag, layer } => {
                if let Some((id, outcomes)) =
                    self.context.circuits.open_responses(link_id, tag, layer, self.context.now)
                {
                    outcomes.into_iter().for_each(|outcome| self.handle_outcome(id, outcome));
                    self.wake_unblocked_exchanges();
                }
            }
            Cell::Status { time, directory_version, queueing_delay_ms, silent_relays, .. } => {
                let link = self.context.links.get_link_mut(link_id);
                if let Some(status) = link.and_then(|link| link.record_status(time, directory_version, received_at)) {
                    self.context.handle_status(status);
                }
                self.context.handle_conditions(link_id, queueing_delay_ms, silent_relays.iter().collect());
            }
            Cell::StatusUpdate { time, directory_version, queueing_delay_ms, silent_relays } => {
                let link = self.context.links.get_link_mut(link_id);
                if let Some(status) = link.and_then(|link| link.record_update(time, directory_version, received_at)) {
                    self.context.handle_status(status);
                }
                self.context.handle_conditions(link_id, queueing_delay_ms, silent_relays.iter().collect());
            }
            Cell::DirectoryPush(update) => self.context.handle_directory_push(link_id, update),
            Cell::DirectoryChunk { .. } | Cell::PageChunk { .. } => {
                let download = self.downloads.iter().rfind(|(download_link_id, _)| *download_link_id == link_id);
                if let Some((_, sender)) = download.filter(|(_, sender)| !sender.is_closed()) {
                    // A full queue is equivalent to a lost cell.
                    let _ = sender.try_send(cell);
                    self.last_chunk_time = Some(received_at.instant);
                }
            }
            _ => {}
        }
    }
}
