//! The transaction that stores what a fetch has received, and the events that follow it.

use gullwing_protocol::fragment::EnvelopeId;
use gullwing_runtime::store::{StoreError, Transaction};

use super::AddressFetch;
use crate::receive::acknowledgement::{ACKNOWLEDGEMENTS, Acknowledgement};
use crate::receive::assembler::Assembler;
use crate::receive::envelopes::{MANIFESTS, commit_assembly, has_group_instruction};

impl AddressFetch<'_> {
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
        let (now, opened_count) = (self.receiver.router().now(), count_opened(&self.assembler));
        let (mut released_ids, mut released_entries) = (Vec::new(), Vec::new());
        let expects_other_half = self.expects_other_half();
        self.receiver.store().write(|transaction| {
            self.acknowledgements.save_results(transaction, now)?;
            let mut assemblies = Vec::new();
            for assembly in self.assembler.iter_mut().filter(|assembly| assembly.is_modified) {
                let is_instruction = has_group_instruction(transaction, &self.plan, assembly)?;
                let has_group = assembly.content.as_ref().is_some_and(|content| content.part.header.group_id.is_some());
                // The other half may have an instruction, so the second fetch gets a group's messages again.
                assemblies.extend(
                    (is_instruction || !has_group || !expects_other_half).then_some((is_instruction, assembly)),
                );
            }
            // A member's removal must precede the messages that it has written since.
            assemblies.sort_by_key(|(is_instruction, _)| !is_instruction);
            for (_, assembly) in assemblies {
                commit_assembly(self.receiver, &mut *self.sink, transaction, &self.plan, assembly, &mut released_ids)?;
            }
            released_entries = self.load_released_acknowledgements(transaction, released_ids)?;
            self.save_cursor(transaction)
        })?;
        self.queue_stored_acknowledgements(released_entries);
        if self.sink.has_unreported_delivery() && !self.plan.avoids_reply_guards {
            self.reply_phase.record_delivery(self.receiver.router(), self.plan.address.epoch);
        }
        self.sink.report_envelopes();
        Ok(count_opened(&self.assembler) > opened_count)
    }

    /// Stores the manifests of the opened envelopes whose search is interrupted. The next fetch may get a fragment of one
    /// from fewer than k holders, and [`MANIFESTS`] lacks those of files.
    pub(super) fn save_unfinished_manifests(&self) -> Result<(), StoreError> {
        let assemblies = self.assembler.iter().filter(|assembly| assembly.is_opened() && self.has_backlog());
        let manifests = Vec::from_iter(
            assemblies.filter_map(|assembly| Some((assembly.token_id, &assembly.fragments.first()?.manifest))),
        );
        if manifests.is_empty() {
            return Ok(());
        }
        let address = self.plan.address;
        self.receiver.store().write(|transaction| {
            manifests
                .into_iter()
                .try_for_each(|(id, manifest)| MANIFESTS.put(transaction, &(address, id.into()), manifest))
        })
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
            let stored_entries = ACKNOWLEDGEMENTS.list_envelope_entries(transaction, id)?;
            entries.extend(stored_entries.into_iter().filter(|entry| relays.contains(&entry.relay)));
        }
        entries.retain(|entry| entry.address == self.plan.address);
        Ok(entries)
    }
}
