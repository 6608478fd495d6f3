//! The copy of the fragment index that a relay writes when it stops, so that its next start need not read every slot.
//!
//! The file is valid only while a *marker* in the slot file has its nonce, and any later write erases that marker. The
//! next start removes the file, so it never describes a deleted fragment. Without a valid file, all slots are read.

use std::collections::BTreeMap;
use std::hash::{BuildHasher as _, RandomState};
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::time::Epoch;
use gullwing_protocol::token::IssuerKeyId;
use gullwing_runtime::disk::{Disk, File};

use super::format::{CHECKSUM_LENGTH, decode_record, encode_record};
use super::fragment_index::{FragmentIndex, SavedEntry};
use super::slot_file::{METADATA_SLOT_COUNT, SlotRecord};
use super::state::State;
use super::{GroupId, StoreError};

const FILE_NAME: &str = "fragments-v1.index";
/// A store with fewer fragments is read in milliseconds, which also finds its damaged slots.
const MIN_FRAGMENT_COUNT: usize = 8192;

/// The first record. Each of the `group_count` others is a [`GroupId`] and its [`SavedEntry`] list.
#[derive(BorshSerialize, BorshDeserialize)]
struct Header {
    nonce: u64,
    marker_slot: u32,
    slot_count: u32,
    /// The slots that are neither zero-filled nor fragments.
    other_slots: Vec<u32>,
    mailbox_key: (u64, u64),
    fragment_counts: BTreeMap<(IssuerKeyId, Epoch), u64>,
    group_count: u32,
}

/// A position in a file of records that each follow their `u32` length.
struct RecordCursor {
    file: Arc<dyn File>,
    offset: u64,
}

impl RecordCursor {
    fn write_record(&mut self, value: &impl BorshSerialize) -> Result<(), StoreError> {
        let mut record = vec![0; CHECKSUM_LENGTH + borsh::object_length(value)?];
        encode_record(value, &mut record)?;
        let bytes = borsh::to_vec(&record)?;
        self.file.write_all_at(&bytes, self.offset)?;
        self.offset += bytes.len() as u64;
        Ok(())
    }

    fn read_bytes(&mut self, length: u32) -> Option<Vec<u8>> {
        let end = Some(self.offset + u64::from(length)).filter(|&end| Some(end) <= self.file.get_length().ok())?;
        let mut bytes = vec![0; length as usize];
        self.file.read_exact_at(&mut bytes, std::mem::replace(&mut self.offset, end)).ok()?;
        Some(bytes)
    }

    fn read_record<T: BorshDeserialize>(&mut self) -> Option<T> {
        let length = borsh::from_slice(&self.read_bytes(u32::BITS / 8)?).ok()?;
        decode_record(&self.read_bytes(length)?)
    }
}

impl State {
    /// Writes the index file, which the next commit makes valid.
    pub(crate) fn write_index_file(&mut self, disk: &dyn Disk) -> Result<(), StoreError> {
        if self.fragments.len() < MIN_FRAGMENT_COUNT {
            return Ok(());
        }
        let nonce = RandomState::new().hash_one(());
        let header = Header {
            nonce,
            marker_slot: self.slots.write_index_marker(nonce)?,
            slot_count: self.slots.slot_count(),
            other_slots: (0..METADATA_SLOT_COUNT)
                .chain(self.journal_slots.clone())
                .chain(self.slots.list_stale_slots())
                .collect(),
            mailbox_key: self.fragments.mailbox_key,
            fragment_counts: self.admission.fragment_counts.clone(),
            group_count: self.fragments.list_groups().count() as u32,
        };
        let mut cursor = RecordCursor { file: disk.open_file(FILE_NAME)?, offset: 0 };
        cursor.write_record(&header)?;
        self.fragments
            .list_groups()
            .try_for_each(|group| cursor.write_record(&(group, self.fragments.save_group(group))))
    }

    /// Loads the slots by the index file, and removes it. Returns `false`, with the state unchanged, if it is not valid.
    pub(crate) fn load_index_file(&mut self, disk: &dyn Disk) -> io::Result<bool> {
        if !disk.list_files()?.iter().any(|name| name == FILE_NAME) {
            return Ok(false);
        }
        let index = self.read_index(RecordCursor { file: disk.open_file(FILE_NAME)?, offset: 0 });
        disk.remove_file(FILE_NAME)?;
        let Some((header, fragments)) = index else { return Ok(false) };
        let mut other_slots = header.other_slots;
        other_slots.sort_unstable();
        for number in (0..header.slot_count).filter(|&number| !fragments.is_loaded(number)) {
            match other_slots.binary_search(&number) {
                Ok(_) => self.load_other_slot(number, self.slots.read_slot(number)?.as_bytes()),
                Err(_) => self.slots.release_slot(number),
            }
        }
        self.slots.erase_slot(header.marker_slot);
        (self.fragments, self.admission.fragment_counts) = (fragments, header.fragment_counts);
        Ok(true)
    }

    fn read_index(&self, mut cursor: RecordCursor) -> Option<(Header, FragmentIndex)> {
        let header = cursor.read_record().filter(|header: &Header| header.slot_count == self.slots.slot_count())?;
        let marker = self.slots.read_slot(header.marker_slot).ok()?.decode();
        marker.filter(|record| matches!(record, SlotRecord::IndexMarker(nonce) if *nonce == header.nonce))?;
        let mut fragments = FragmentIndex::new(self.parameters.coding.fragment_count, header.slot_count);
        fragments.mailbox_key = header.mailbox_key;
        for _ in 0..header.group_count {
            let (group, entries): (GroupId, Vec<SavedEntry>) = cursor.read_record()?;
            if entries.iter().any(|entry| entry.slot >= header.slot_count) {
                return None;
            }
            fragments.load_group(group, entries);
        }
        Some((header, fragments))
    }
}
