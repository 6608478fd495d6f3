//! The whole routing state, and the dispatch of a guard's cells.

use gullwing_transport::cell::Cell;
use tokio::sync::mpsc;

use crate::circuit_id::CircuitId;
use crate::clock::ClockReading;
use crate::context::Context;
use crate::guard_link::LinkId;
use crate::path::ExchangeId;
use crate::request_table::RequestTable;

pub(crate) struct State {
    pub context: Context,
    /// The link of the directory download in progress, and the receiver of its chunks.
    pub download: Option<(LinkId, mpsc::WeakSender<Cell>)>,
    /// Sorted by id.
    exchanges: Vec<RequestTable>,
    next_exchange_id: u64,
}

impl State {
    pub fn new(context: Context) -> Self {
        Self { context, download: None, exchanges: Vec::new(), next_exchange_id: 0 }
    }

    pub fn open_exchange(&mut self, circuit_id: CircuitId) -> ExchangeId {
        let id = ExchangeId(self.next_exchange_id);
        self.next_exchange_id += 1;
        self.exchanges.push(RequestTable::open(id, circuit_id, &mut self.context));
        id
    }

    pub fn get_exchange(&mut self, id: ExchangeId) -> (&mut RequestTable, &mut Context) {
        let index = self.find_exchange(id);
        (&mut self.exchanges[index], &mut self.context)
    }

    pub fn close_exchange(&mut self, id: ExchangeId) {
        self.exchanges.remove(self.find_exchange(id)).close(&mut self.context);
        self.wake_blocked_exchanges(id);
        if self.exchanges.is_empty() {
            self.exchanges = Vec::new();
        }
    }

    fn find_exchange(&self, id: ExchangeId) -> usize {
        self.exchanges.binary_search_by_key(&id, |exchange| exchange.id).expect("only open exchanges have routes")
    }

    pub fn wake_exchanges(&mut self) {
        self.exchanges.iter_mut().for_each(|exchange| exchange.handle_change(self.context.now));
    }

    /// Wakes the exchanges that wait for a window of which exchange `releasing_id` may have freed a part.
    pub fn wake_blocked_exchanges(&mut self, releasing_id: ExchangeId) {
        for exchange in self.exchanges.iter_mut().filter(|exchange| exchange.id != releasing_id) {
            exchange.wake_if_unblocked(&self.context);
        }
    }

    pub fn handle_cell(&mut self, link_id: LinkId, cell: Cell, received_at: ClockReading) {
        let Some(link) = self.context.links.get_link_mut(link_id) else { return };
        self.context.has_changed |= !link.is_responsive(received_at.instant);
        link.record_arrival(received_at.instant);
        if link.opened_at.is_some() && link.loss.is_some() {
            let guard = link.guard;
            self.context.links.transports.record_success(guard);
        }
        match cell {
            Cell::FromGuard { tag, layer } => {
                let mut last_exchange_id = None;
                for delivery in self.context.circuits.open_replies(link_id, tag, layer, received_at.instant) {
                    let (exchange, context) = self.get_exchange(*last_exchange_id.insert(delivery.route.exchange_id));
                    exchange.handle_delivery(delivery, context);
                }
                last_exchange_id.inspect(|&id| self.wake_blocked_exchanges(id));
            }
            Cell::Status { .. } => {
                self.context.has_changed = true;
                let link = self.context.links.get_link_mut(link_id);
                if let Some(status) = link.and_then(|link| link.record_status(cell, received_at)) {
                    self.context.handle_status(status);
                }
            }
            Cell::DirectoryChunk { .. } => {
                let download = self.download.as_ref().filter(|(download_link_id, _)| *download_link_id == link_id);
                if let Some(sender) = download.and_then(|(_, sender)| sender.upgrade()) {
                    // A full queue is equivalent to a lost cell.
                    let _ = sender.try_send(cell);
                }
            }
            _ => {}
        }
    }
}
