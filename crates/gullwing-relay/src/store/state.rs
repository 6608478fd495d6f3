//! The store's mutable state, and the writing and reading of fragments.

use std::collections::{BTreeMap, HashMap};

use gullwing_protocol::compact;
use gullwing_protocol::fragment::Fragment;
use gullwing_protocol::genesis::Parameters;
use gullwing_protocol::mailbox::MailboxAddress;
use gullwing_protocol::placement::compute_placement_group;
use gullwing_protocol::time::Epoch;
use gullwing_protocol::token::{IssuerKeyId, TokenId};
use gullwing_protocol::tombstone::TombstoneTarget;
use tokio::time::Instant;

use super::abandoned_seals::AbandonedSeals;
use super::admission::Admission;
use super::erased_manifests::ErasedManifests;
use super::fragment_index::FragmentIndex;
use super::fragment_keys::FragmentKeys;
use super::index_file::IndexFile;
use super::metadata::Metadata;
use super::quarantine::Quarantine;
use super::record_log::{RecordLog, TOMBSTONE_RECORD_LENGTH, get_receipt_record_length};
use super::repair_times::RepairTimes;
use super::reservations::Reservations;
use super::slot_file::{SLOT_LENGTH, Slot, SlotFile, SlotRecord};
use super::tombstone_table::TombstoneTable;
use super::{GroupId, Page, PutOutcome, StoreError, StoreStatistics, TokenPrefix};

/// A token pays each relay for one fragment. A sender that reaches too few relays gives one of them a second.
const MAX_ENVELOPE_FRAGMENT_COUNT: usize = 2;

/// Who has supplied a fragment.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum FragmentSource {
    Sender,
    /// Other relays have accepted the envelope, so it only needs capacity.
    Repair,
}

/// The receipts of one issuer key.
pub(super) struct ReceiptTable {
    pub log: RecordLog,
    /// The journal slots with the receipts that follow those of `log`.
    pub journal_slots: Vec<u32>,
    /// The records that the last recount found to be repeated or empty.
    pub surplus_count: u64,
    /// Whether a disk error may have added such a record since.
    pub needs_recount: bool,
}

impl ReceiptTable {
    pub(crate) fn count_receipts(&self) -> u64 {
        self.count_records() - self.surplus_count
    }

    pub(crate) fn count_records(&self) -> u64 {
        self.log.record_count() + self.journal_slots.len() as u64
    }
}

pub(super) struct StoredFragment {
    pub slot_number: u32,
    /// See [`Slot::get_sequence_number`].
    pub sequence_number: u8,
    pub token_id: TokenId,
    pub fragment: Fragment,
}

pub(super) struct State {
    pub parameters: Parameters,
    pub slots: SlotFile,
    pub index_file: IndexFile,
    pub fragments: FragmentIndex,
    pub tombstones: BTreeMap<Epoch, TombstoneTable>,
    pub receipts: BTreeMap<IssuerKeyId, ReceiptTable>,
    /// The slots with a journal record, oldest first, each with the epoch of its tombstone.
    pub journal_slots: Vec<(u32, Epoch)>,
    /// The journal slots that no commit or checkpoint has seen, to which a receipt can still be added.
    pub open_journal_slots: HashMap<TombstoneTarget, u32>,
    pub erased_manifests: ErasedManifests,
    pub admission: Admission,
    pub reservations: Reservations,
    pub repair_times: RepairTimes,
    pub abandoned_seals: AbandonedSeals,
    /// Decides which puts are refused.
    pub metadata: Metadata,
    /// Decides which answers are final.
    pub durable_metadata: Metadata,
    pub damaged_record_count: u64,
    /// The damaged slots that are erased once the metadata has recorded their loss.
    pub damaged_slots: Vec<u32>,
    /// When the store was opened, or has last detected a loss.
    pub loss_detected_at: Instant,
    pub quarantine: Quarantine,
    /// The error of the last checkpoint, if it failed.
    pub checkpoint_error: Option<String>,
    /// The first error of the other steps of the last maintenance run.
    pub maintenance_error: Option<String>,
}

impl State {
    pub(crate) fn get_statistics(&self) -> StoreStatistics {
        let fragment_count = self.fragments.len() as u64;
        let receipt_record_count: u64 = self.receipts.values().map(ReceiptTable::count_records).sum();
        let tombstone_record_count: u64 = self.tombstones.values().map(TombstoneTable::count_records).sum();
        StoreStatistics {
            fragment_count,
            tombstone_count: self.tombstones.values().map(|table| table.len() as u64).sum(),
            receipt_count: self.receipts.values().map(ReceiptTable::count_receipts).sum(),
            used_bytes: fragment_count * SLOT_LENGTH as u64
                + tombstone_record_count * TOMBSTONE_RECORD_LENGTH as u64
                + receipt_record_count * get_receipt_record_length(self.parameters.coding) as u64,
            capacity_bytes: self.admission.capacity_bytes(),
            damaged_record_count: self.damaged_record_count,
        }
    }

    /// Reads an indexed slot. A damaged or unreadable one is removed from the index, so that repair replaces it.
    pub(crate) fn read_fragment(&mut self, slot_number: u32) -> Option<StoredFragment> {
        let Ok(slot) = self.slots.read_slot(slot_number) else {
            self.quarantine_slot(slot_number);
            return None;
        };
        if let Some(SlotRecord::Fragment(fragment)) = slot.decode()
            && let token_id = fragment.manifest.public.token.compute_id()
            && self.fragments.get_prefix(slot_number) == (&token_id).into()
        {
            return Some(StoredFragment {
                slot_number,
                sequence_number: slot.get_sequence_number(),
                token_id,
                fragment,
            });
        }
        self.damaged_record_count += 1;
        let group = self.fragments.remove(slot_number, None);
        self.discard_damaged_slot(slot_number, group);
        None
    }

    /// Returns the fragments of all envelopes of a token.
    pub(crate) fn find_fragments(&mut self, token: compact::TokenPrefix) -> Vec<StoredFragment> {
        let mut fragments = Vec::new();
        for slot_number in self.fragments.find_token_slots((&token.to_lower_bound()).into()) {
            let stored = self.read_fragment(slot_number);
            fragments.reserve_exact(1);
            fragments.extend(stored.filter(|stored| token == stored.token_id.into()));
        }
        fragments
    }

    /// Stores `fragment` if it is new, undeleted and admissible from `source`.
    pub(crate) fn put_fragment(
        &mut self,
        fragment: &Fragment,
        source: FragmentSource,
    ) -> Result<PutOutcome, StoreError> {
        let token_id = fragment.manifest.public.token.compute_id();
        let (stored_fragments, other_fragments): (Vec<_>, Vec<_>) = self
            .find_fragments(token_id.into())
            .into_iter()
            .partition(|stored| stored.fragment.manifest == fragment.manifest);
        let keys = FragmentKeys::new(&token_id, fragment, self.fragments.mailbox_hasher);
        match source {
            FragmentSource::Sender if stored_fragments.is_empty() && !other_fragments.is_empty() => {
                return Err(StoreError::TokenReused);
            }
            FragmentSource::Repair if self.fragments.get_index_mask(keys.get_envelope_key()) != 0 => {
                return Ok(PutOutcome::Duplicate);
            }
            _ => {}
        }
        for stored in &stored_fragments {
            if stored.fragment.index == fragment.index {
                let group = GroupId { epoch: fragment.manifest.public.epoch, group: fragment.manifest.public.group };
                self.abandoned_seals.record_repeated_put(group, keys.get_envelope_key());
                // After an earlier process's failed fsync, the slot may exist in the page cache only. Rewriting any
                // other would make each retry to a slow disk wait for a further commit.
                if self.fragments.is_loaded(stored.slot_number) {
                    self.slots.write_slot(stored.slot_number, self.slots.read_slot(stored.slot_number)?);
                }
                return Ok(PutOutcome::Duplicate);
            }
        }
        if self.check_deletion(&token_id, &fragment.manifest) {
            return Ok(PutOutcome::AlreadyDeleted);
        }
        if stored_fragments.len() >= MAX_ENVELOPE_FRAGMENT_COUNT {
            return Err(StoreError::TooManyFragments { max_count: MAX_ENVELOPE_FRAGMENT_COUNT });
        }
        if source == FragmentSource::Sender {
            self.check_new_put(fragment)?;
        }
        self.check_capacity(&fragment.manifest)?;
        let mut slot = Slot::encode(&SlotRecord::Fragment(fragment))?;
        let last_number = stored_fragments.iter().map(|stored| stored.sequence_number).max();
        slot.set_sequence_number(last_number.map_or(0, |number| number.saturating_add(1)));
        let slot_number = self.slots.allocate_slot()?;
        self.slots.write_slot(slot_number, slot);
        self.fragments.insert(slot_number, &keys);
        self.admission.add_fragment(&keys);
        Ok(PutOutcome::Stored)
    }

    /// Adds to their groups' inventories the new fragments whose slot `is_durable`.
    pub(crate) fn mark_committed(&mut self, is_durable: impl Fn(u32) -> bool) {
        let tokens = self.fragments.mark_committed(is_durable);
        self.select_counted_fragments(tokens);
    }

    /// Makes the relay count for the fragment that it stored first, of each envelope of `tokens`. Peers record that
    /// index in their grants and bar a relay that shows another, so the choice depends only on the slots' contents.
    pub(crate) fn select_counted_fragments(&mut self, tokens: Vec<(GroupId, TokenPrefix)>) {
        for (group, prefix) in tokens {
            self.fragments.sort_token_slots(group, prefix, |slot_number| match self.slots.read_slot(slot_number) {
                // Releases up to 0.2.0 wrote no sequence numbers, but only a fragment that has counted has grants.
                Ok(slot) => (slot.get_sequence_number(), slot.get_grants().is_empty(), slot_number),
                Err(_) => (u8::MAX, true, slot_number),
            });
        }
    }

    /// The admission check of a sender's put, apart from the capacity.
    fn check_new_put(&self, Fragment { manifest, index, .. }: &Fragment) -> Result<(), StoreError> {
        self.check_token_reuse(&manifest.public)?;
        if self.metadata.is_closed(manifest.public.epoch) {
            return Err(StoreError::EpochClosed(manifest.public.epoch));
        }
        if !self.reservations.indexes.is_empty()
            && let Some(reserved_index) =
                self.reservations.indexes.get(&(manifest.public.epoch, (&manifest.public.token.compute_id()).into()))
            && reserved_index != index
        {
            return Err(StoreError::IndexReserved { index: *reserved_index });
        }
        Ok(())
    }

    /// Returns the mailbox's fragments from `start` on, in order: all of them, or more than `limit` of at least two
    /// tokens.
    fn read_mailbox(
        &mut self,
        group: GroupId,
        address: &MailboxAddress,
        start: &TokenId,
        limit: usize,
    ) -> Vec<(TokenId, Fragment)> {
        let mut fragments: Vec<(TokenId, Fragment)> = Vec::new();
        let mut next_prefix = Some(TokenPrefix::from(start));
        while let Some(prefix) = next_prefix
            && (fragments.len() <= limit || fragments.iter().all(|(token_id, _)| *token_id == fragments[0].0))
        {
            let candidates = self.fragments.find_mailbox_slots(group, address, prefix);
            let mut runs = candidates
                .chunk_by(|&left, &right| self.fragments.get_prefix(left) == self.fragments.get_prefix(right));
            let missing_count = limit.saturating_sub(fragments.len()).saturating_add(1);
            let slot_numbers: Vec<u32> = runs.by_ref().take(missing_count).flatten().copied().collect();
            next_prefix = runs.next().map(|run| self.fragments.get_prefix(run[0]));
            for slot_number in slot_numbers {
                let Some(StoredFragment { token_id, fragment, .. }) = self.read_fragment(slot_number) else {
                    continue;
                };
                if fragment.manifest.private.address == *address && token_id >= *start {
                    fragments.push((token_id, fragment));
                }
            }
        }
        let get_key = |(token_id, fragment): &(TokenId, Fragment)| {
            (*token_id, fragment.manifest.public.private_hash, fragment.index)
        };
        fragments.sort_by_key(get_key);
        fragments.dedup_by_key(|entry| get_key(entry));
        fragments
    }

    pub(crate) fn read_page(&mut self, epoch: Epoch, address: &MailboxAddress, start: &TokenId, limit: usize) -> Page {
        let group = GroupId { epoch, group: compute_placement_group(epoch, address, self.parameters.group_count) };
        let fragments = self.read_mailbox(group, address, start, limit);
        let mut page_length = 0;
        for token_fragments in fragments.chunk_by(|left, right| left.0 == right.0) {
            if page_length + token_fragments.len() > limit && (page_length > 0 || limit == 0) {
                break;
            }
            page_length += token_fragments.len();
        }
        let mailbox_tag = self.fragments.mailbox_hasher.compute_tag(address);
        let has_unreadable_fragments = self.quarantine.may_contain_mailbox(epoch, mailbox_tag);
        let has_unrepaired_loss = self.find_unrepaired_loss(group).is_some();
        Page {
            next_start: fragments.get(page_length).map(|(token_id, _)| *token_id),
            fragments: fragments.into_iter().take(page_length).map(|(_, fragment)| fragment).collect(),
            is_final: self.durable_metadata.is_closed(epoch) && !has_unreadable_fragments && !has_unrepaired_loss,
            has_unrepaired_loss,
            has_unreadable_fragments,
        }
    }

    /// Moves the record that a commit could not write to the slot `old_number`. Returns false if it cannot be moved.
    pub(crate) fn relocate_record(&mut self, old_number: u32) -> bool {
        let Ok(slot) = self.slots.read_slot(old_number) else { return false };
        let Some(record @ (SlotRecord::Fragment(_) | SlotRecord::Journal(_))) = slot.decode() else { return false };
        let Ok(new_number) = self.slots.allocate_reserved_slot() else { return false };
        self.slots.write_slot(new_number, slot);
        self.slots.erase_slot(old_number);
        if let SlotRecord::Fragment(fragment) = record {
            let public = &fragment.manifest.public;
            self.fragments.remove(old_number, Some(public.into()));
            let keys = FragmentKeys::new(&public.token.compute_id(), &fragment, self.fragments.mailbox_hasher);
            self.fragments.insert(new_number, &keys);
        }
        let journal_numbers = self.journal_slots.iter_mut().map(|(number, _)| number);
        let receipt_numbers = self.receipts.values_mut().flat_map(|table| &mut table.journal_slots);
        let numbers = journal_numbers.chain(receipt_numbers).chain(self.open_journal_slots.values_mut());
        numbers.filter(|number| **number == old_number).for_each(|number| *number = new_number);
        true
    }

    /// Erases whole groups of epochs before `oldest_epoch`, until at least `min_count` fragments are erased.
    /// Returns the number of erased fragments.
    pub(crate) fn erase_expired_fragments(&mut self, oldest_epoch: Epoch, min_count: usize) -> usize {
        let mut erased_count = 0;
        while erased_count < min_count {
            let Some(group) = self.fragments.list_groups().next().filter(|group| group.epoch < oldest_epoch) else {
                break;
            };
            erased_count += self.erase_group(group);
        }
        self.erase_expired_unreadable_slots(oldest_epoch);
        self.admission.remove_epochs_before(oldest_epoch);
        erased_count
    }

    /// Erases the fragments of `group` without tombstones, and returns their number.
    pub(crate) fn erase_group(&mut self, group: GroupId) -> usize {
        let slot_numbers = self.fragments.remove_group(group);
        slot_numbers.iter().for_each(|&slot_number| self.slots.erase_slot(slot_number));
        slot_numbers.len()
    }
}
