//! The slots that the disk cannot read.
//!
//! A read error can be transient, so such a slot is neither erased nor reused. It leaves the index, so that repair
//! replaces its fragment, and the maintenance reads it again.

use std::collections::{BTreeMap, BTreeSet};

use gullwing_protocol::fragment::Fragment;
use gullwing_protocol::mailbox::MailboxAddress;
use gullwing_protocol::time::Epoch;

use super::fragment_keys::FragmentKeys;
use super::losses::LossTimes;
use super::retry_schedule::RetrySchedule;
use super::slot_file::{Slot, SlotRecord};
use super::state::State;
use super::{GroupId, TokenPrefix};

/// The mailbox tag of a slot's fragment, if the slot was indexed, and the slot's number.
type SlotKey = (Option<u32>, u32);

/// The most unreadable slots that fit the metadata's slot. With so many, further ones may be unrecorded.
const MAX_RECORDED_SLOT_COUNT: usize = 48;

#[derive(Default)]
pub(super) struct Quarantine {
    /// The group and the token of each slot that was indexed. Any other slot stays until it has been read.
    slots: BTreeMap<SlotKey, Option<(GroupId, TokenPrefix)>>,
    /// The numbers of those `slots` that were unreadable at the start, and so may have a fragment of any mailbox.
    unknown_slots: BTreeSet<u32>,
    /// The newest epoch that accepted puts at the start, once it is known. No unknown slot was written since.
    pub start_epoch: Option<Epoch>,
    /// Those of the groups of `slots`, and that of `unknown_slots`.
    pub losses: LossTimes,
    retries: RetrySchedule<SlotKey>,
}

impl Quarantine {
    pub(crate) fn len(&self) -> usize {
        self.slots.len()
    }

    /// Returns whether an unreadable slot may have a fragment of the mailbox of `epoch` with `mailbox_tag`.
    pub(crate) fn may_contain_mailbox(&self, epoch: Epoch, mailbox_tag: u32) -> bool {
        let tag = Some(mailbox_tag);
        self.has_unknown_slots(epoch) || self.slots.range((tag, 0)..=(tag, u32::MAX)).next().is_some()
    }

    /// Returns whether an unreadable slot may have a fragment of `epoch`.
    pub(crate) fn may_contain_epoch(&self, epoch: Epoch) -> bool {
        self.has_unknown_slots(epoch) || self.slots.values().flatten().any(|(group, _)| group.epoch == epoch)
    }

    fn has_unknown_slots(&self, epoch: Epoch) -> bool {
        !self.unknown_slots.is_empty() && self.start_epoch.is_none_or(|start_epoch| epoch <= start_epoch)
    }
}

impl State {
    /// Removes the unreadable slot `slot_number` from the index.
    pub(crate) fn quarantine_slot(&mut self, slot_number: u32) {
        self.damaged_record_count += 1;
        let (mailbox_tag, prefix) =
            (self.fragments.get_mailbox_tag(slot_number), self.fragments.get_prefix(slot_number));
        let group = self.fragments.remove(slot_number, None);
        self.quarantine.slots.insert((Some(mailbox_tag), slot_number), group.map(|group| (group, prefix)));
        self.record_read_error(group);
    }

    /// Like [`Self::quarantine_slot`], for a slot that the start could not read.
    pub(crate) fn quarantine_unknown_slot(&mut self, slot_number: u32) {
        self.quarantine.unknown_slots.insert(slot_number);
        self.record_read_error(None);
        self.quarantine_unindexed_slot(slot_number);
    }

    /// Like [`Self::quarantine_slot`], for a slot that is not in the index, such as that of a journal record.
    pub(crate) fn quarantine_unindexed_slot(&mut self, slot_number: u32) {
        self.damaged_record_count += 1;
        self.quarantine.slots.insert((None, slot_number), None);
    }

    /// Copies the numbers of the unreadable slots that may have a fragment to the metadata.
    pub(crate) fn record_unreadable_slots(&mut self) {
        let Quarantine { slots, unknown_slots, .. } = &self.quarantine;
        let indexed_slots = slots.keys().filter_map(|&(mailbox_tag, slot_number)| mailbox_tag.map(|_| slot_number));
        self.metadata.unreadable_slots =
            indexed_slots.chain(unknown_slots.iter().copied()).take(MAX_RECORDED_SLOT_COUNT).collect();
    }

    /// Returns whether a slot that the previous process could not read may have been dropped, as by a copy of the disk
    /// that skips bad sectors. Nothing else would show its loss.
    pub(crate) fn has_dropped_unreadable_slot(&self) -> bool {
        let is_dropped = |&slot_number: &u32| match self.slots.read_slot(slot_number) {
            Ok(slot) => slot.is_empty(),
            Err(_) => !self.quarantine.unknown_slots.contains(&slot_number),
        };
        self.metadata.unreadable_slots.len() >= MAX_RECORDED_SLOT_COUNT
            || self.metadata.unreadable_slots.iter().any(is_dropped)
    }

    /// Erases the unreadable fragments of a token, whose deletion the owner of `address` has ordered.
    pub(crate) fn erase_unreadable_fragments(&mut self, address: &MailboxAddress, prefix: TokenPrefix) {
        let tag = Some(self.fragments.mailbox_hasher.compute_tag(address));
        let slots = self
            .quarantine
            .slots
            .extract_if((tag, 0)..=(tag, u32::MAX), |_, slot| slot.is_some_and(|(_, other)| other == prefix));
        slots.for_each(|((_, slot_number), _)| self.slots.erase_slot(slot_number));
    }

    /// Erases the unreadable fragments of a token whose deletion two peers report. It cannot be verified without them.
    pub(crate) fn erase_unreadable_token(&mut self, epoch: Epoch, prefix: TokenPrefix) {
        let slots = self
            .quarantine
            .slots
            .extract_if(.., |_, slot| slot.is_some_and(|(group, other)| (group.epoch, other) == (epoch, prefix)));
        slots.for_each(|((_, slot_number), _)| self.slots.erase_slot(slot_number));
    }

    /// Erases the unreadable fragments of the epochs before `oldest_epoch`.
    pub(crate) fn erase_expired_unreadable_slots(&mut self, oldest_epoch: Epoch) {
        for ((_, slot_number), _) in
            self.quarantine.slots.extract_if(.., |_, slot| slot.is_some_and(|(group, _)| group.epoch < oldest_epoch))
        {
            self.slots.erase_slot(slot_number);
        }
    }

    /// Reads unreadable slots again if that is due, and restores the records of those that have recovered.
    pub(crate) fn retry_unreadable_slots(&mut self) {
        let mut retries = self.quarantine.retries;
        retries.run_retries(retries.list_due_keys(self.quarantine.slots.keys()), |key @ (_, slot_number)| {
            if self.slots.read_slot(slot_number).is_ok_and(|slot| self.restore_slot(key, &slot)) {
                self.quarantine.slots.remove(&key);
                self.quarantine.unknown_slots.remove(&slot_number);
            }
        });
        self.quarantine.retries = retries;
        let Quarantine { slots, unknown_slots, losses, .. } = &mut self.quarantine;
        if !losses.is_empty() {
            let groups: BTreeSet<_> = slots.values().flatten().map(|&(group, _)| group).collect();
            losses.retain_groups(|group| group.map_or(!unknown_slots.is_empty(), |group| groups.contains(&group)));
        }
    }

    /// Returns whether the slot has left the quarantine. If it was indexed, its issuer's share still includes it.
    fn restore_slot(&mut self, key @ (mailbox_tag, slot_number): SlotKey, slot: &Slot) -> bool {
        let was_indexed = mailbox_tag.is_some();
        // A disk that remaps a bad sector returns zeros, so an empty slot shows no recovery from a recorded error.
        let recorded_slots = &self.metadata.unreadable_slots;
        let is_recorded = recorded_slots.len() >= MAX_RECORDED_SLOT_COUNT || recorded_slots.contains(&slot_number);
        let is_lost = self.quarantine.unknown_slots.contains(&slot_number) && (is_recorded || !slot.is_empty());
        match slot.decode() {
            Some(SlotRecord::Fragment(fragment)) => return self.restore_fragment(slot_number, &fragment, was_indexed),
            Some(SlotRecord::Journal(record)) => self.replay_journal_record(slot_number, *record, true),
            None if was_indexed || is_lost => {
                self.discard_damaged_slot(slot_number, self.quarantine.slots[&key].map(|(group, _)| group));
            }
            _ => self.slots.erase_slot(slot_number),
        }
        true
    }

    fn restore_fragment(&mut self, slot_number: u32, fragment: &Fragment, was_indexed: bool) -> bool {
        let token_id = fragment.manifest.public.token.compute_id();
        let keys = FragmentKeys::new(&token_id, fragment, self.fragments.mailbox_hasher);
        let mut others = self.find_fragments(token_id.into());
        others.retain(|other| self.fragments.get_envelope_key(other.slot_number) == keys.get_envelope_key());
        // The index has one manifest per key, and a replacement counts only once it is durable.
        if others
            .iter()
            .any(|other| other.fragment.manifest != fragment.manifest || self.slots.has_write(other.slot_number))
        {
            return false;
        }
        if !was_indexed {
            self.admission.add_fragment(&keys);
        }
        if others.iter().any(|other| other.fragment.index == fragment.index)
            || self.check_deletion(&token_id, &fragment.manifest)
        {
            self.admission.remove_fragment(&fragment.manifest.public);
            self.slots.erase_slot(slot_number);
        } else {
            self.fragments.insert(slot_number, &keys);
            self.mark_committed(|number| number == slot_number);
        }
        true
    }
}
