//! The transaction that stores what a visit has received, and the events that follow it.

use std::mem;

use gullwing_protocol::fragment::EnvelopeId;
use itertools::Itertools as _;

use super::Visit;
use crate::event::{Delivery, Event};
use crate::receive::acknowledgement::{ACKNOWLEDGEMENTS, Acknowledgement};
use crate::receive::assembler::Assembler;
use crate::receive::inbox::commit_assembly;
use crate::store::{StoreError, Transaction};

impl Visit<'_> {
    /// Commits the new fragments and the results of acknowledgements in one transaction, then reports deliveries.
    /// Returns whether an envelope was opened.
    pub(super) fn commit_changes(&mut self) -> Result<bool, StoreError> {
        if !self.acknowledgements.should_save_results()
            && !self.assembler.iter().any(|assembly| assembly.is_modified)
            && self.compute_cursor() == self.cursor
        {
            return Ok(false);
        }
        let count_opened = |assembler: &Assembler| assembler.iter().filter(|assembly| assembly.is_opened()).count();
        let (now, opened_count) = (self.client.router().now(), count_opened(&self.assembler));
        let (mut released_ids, mut released_entries) = (Vec::new(), Vec::new());
        let events: Vec<Event> = self.client.store().write(|transaction| {
            self.acknowledgements.save_results(transaction, now)?;
            let modified = self.assembler.iter_mut().filter(|assembly| assembly.is_modified);
            let events = modified
                .map(|assembly| {
                    commit_assembly(
                        self.client,
                        transaction,
                        &self.plan,
                        assembly,
                        self.is_receiving_pushes,
                        &mut released_ids,
                    )
                })
                .flatten_ok()
                .try_collect()?;
            released_entries = self.load_released_acknowledgements(transaction, released_ids)?;
            self.save_cursor(transaction).map(|()| events)
        })?;
        self.queue_stored_acknowledgements(released_entries);
        let mut deliveries = Vec::new();
        for event in events {
            if let Event::Missing(message) = &event {
                self.report.missing.push(message.clone());
            }
            match event {
                Event::Delivered(delivery) => deliveries.push(delivery),
                event => self.client.emit_event(|| event),
            }
        }
        if !deliveries.is_empty()
            && !self.plan.avoids_reply_guards
            && let Err(error) = self.client.router().record_delivery(self.plan.address.epoch)
        {
            tracing::warn!(%error, "the time of a delivery was not saved");
        }
        self.report.delivered.extend(deliveries.iter().cloned());
        self.emit_deliveries(deliveries, false);
        Ok(count_opened(&self.assembler) > opened_count)
    }

    /// Returns the acknowledgements at this address of the parts `ids`, which are no longer withheld. Those of a part
    /// whose holders are still being searched for are queued when that search ends.
    fn load_released_acknowledgements(
        &mut self,
        transaction: &mut dyn Transaction,
        ids: Vec<EnvelopeId>,
    ) -> Result<Vec<Acknowledgement>, StoreError> {
        let mut entries = Vec::new();
        for id in ids {
            let mut relays = self.plan.placement.members.clone();
            if let Some(assembly) = self.assembler.iter_mut().find(|assembly| assembly.id == id) {
                assembly.is_withheld = false;
                relays.retain(|relay| !assembly.relays.contains(relay));
            }
            for relay in relays {
                entries.extend(ACKNOWLEDGEMENTS.get(transaction, &(id, relay))?);
            }
        }
        entries.retain(|entry| entry.address == self.plan.address);
        Ok(entries)
    }

    fn emit_deliveries(&self, deliveries: Vec<Delivery>, ends_listing: bool) {
        let queue = &self.client.receive_state().deliveries;
        let mut deliveries = queue.add_deliveries(self.plan.address.mailbox_id, deliveries, ends_listing);
        self.client.refresh_deliveries(&mut deliveries);
        self.client.emit_events(deliveries.into_iter().map(Event::Delivered));
    }

    pub(super) fn end_listing(&mut self) {
        if mem::take(&mut self.is_listing) {
            self.emit_deliveries(Vec::new(), true);
        }
    }
}
