//! The opened parts of long messages whose acknowledgements wait for the last part.
//!
//! A tombstone erases a part at the relays, and a device that is lost before it has the whole message would then take
//! the only copy with it. Nothing here depends on another mailbox or on a contact, so the time of the erasure shows a
//! sender neither a block nor that two mailboxes have one owner.
//!
//! Of the parts of files' chunks, only the first few at an address wait. A complete chunk is erased in any case, and nearly
//! all parts of a backlog would wait until its end, at 7 kB each.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::compact::TokenPrefix;
use gullwing_protocol::fragment::EnvelopeId;
use gullwing_protocol::message::{MessageKind, MessagePart};
use gullwing_protocol::seal_tag::SealTagKey;
use gullwing_protocol::time::Epoch;
use gullwing_runtime::store::{StoreError, Table, Transaction};

use super::acknowledgement::{ACKNOWLEDGEMENTS, Acknowledgement};
use super::address::AddressId;
use crate::inbox::MailboxId;

/// The mailbox, key and part count.
type LongMessageKey = (MailboxId, SealTagKey, u16);

/// A record outlives its last part, so that a repeated part is acknowledged at once.
pub(super) const LONG_MESSAGES: Table<LongMessageKey, LongMessage> = Table::backed_up("long_messages");
pub(super) const WITHHELD_ENVELOPES: Table<EnvelopeId, AddressId> = Table::backed_up("withheld_envelopes");
/// Where the next listing of an address resumes. The relays keep serving the withheld parts, so polls that are too short
/// for a whole listing would otherwise never get past them.
pub(super) const LISTING_CURSORS: Table<AddressId, TokenPrefix> = Table::local("listing_cursors");
/// The parts of chunks that were opened at each address, up to [`MAX_CHUNK_PART_COUNT`].
const CHUNK_PART_COUNTS: Table<AddressId, u16> = Table::local("chunk_part_counts");

/// The parts of a photo.
const MAX_CHUNK_PART_COUNT: u16 = 256;

/// By how much the part counts of one text differ at most between the envelope formats of two releases.
const MAX_PART_COUNT_DIFFERENCE: u16 = 8;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct LongMessage {
    newest_epoch: Epoch,
    is_complete: bool,
    /// Each withheld envelope, with the index of its part.
    part_indexes: BTreeMap<EnvelopeId, u16>,
}

/// Records that the envelope `id` with `part` was opened at `address`, and withholds its acknowledgements if the mailbox
/// lacks another part. If it is the last, or `has_delivered` its message, returns the envelopes that no longer wait,
/// with their addresses.
pub(super) fn record_part(
    transaction: &mut dyn Transaction,
    address: AddressId,
    id: EnvelopeId,
    part: &MessagePart,
    has_delivered: bool,
) -> Result<Vec<(EnvelopeId, AddressId)>, StoreError> {
    if part.part_count == 1 {
        return Ok(Vec::new());
    }
    let key = (address.mailbox_id, part.seed.derive_tag_key(), part.part_count);
    let is_exempt = part.kind == MessageKind::FILE_CHUNK && !count_chunk_part(transaction, address)?;
    let mut message = match LONG_MESSAGES.get(transaction, &key)? {
        None if is_exempt => return Ok(Vec::new()),
        Some(message) => message,
        None => {
            let is_complete = list_other_formats(transaction, key, part)?.iter().any(|(_, other)| other.is_complete);
            LongMessage { is_complete, ..LongMessage::default() }
        }
    };
    let was_complete = message.is_complete;
    message.newest_epoch = message.newest_epoch.max(address.epoch);
    let indexes: BTreeSet<_> = message.part_indexes.values().chain([&part.part_index]).collect();
    message.is_complete |= has_delivered || is_exempt || indexes.len() >= part.part_count.into();
    let mut released_parts = Vec::new();
    if message.is_complete {
        let mut part_indexes = std::mem::take(&mut message.part_indexes);
        if !was_complete {
            for (key, mut other) in list_other_formats(transaction, key, part)? {
                part_indexes.append(&mut other.part_indexes);
                LONG_MESSAGES.put(transaction, &key, &LongMessage { is_complete: true, ..other })?;
            }
        }
        for id in part_indexes.into_keys() {
            released_parts.extend(WITHHELD_ENVELOPES.get(transaction, &id)?.map(|address| (id, address)));
            WITHHELD_ENVELOPES.delete(transaction, &id)?;
        }
    } else {
        message.part_indexes.insert(id, part.part_index);
        WITHHELD_ENVELOPES.put(transaction, &id, &address)?;
    }
    LONG_MESSAGES.put(transaction, &key, &message).map(|()| released_parts)
}

/// Returns the records of the text of `part` with other part counts, which it has if it was sealed again after an upgrade.
fn list_other_formats(
    transaction: &mut dyn Transaction,
    (mailbox_id, tag_key, part_count): LongMessageKey,
    part: &MessagePart,
) -> Result<Vec<(LongMessageKey, LongMessage)>, StoreError> {
    let first_count = part_count.saturating_sub(MAX_PART_COUNT_DIFFERENCE).max(2);
    let counts = first_count..=part_count.saturating_add(MAX_PART_COUNT_DIFFERENCE);
    let mut messages = Vec::new();
    for count in counts.filter(|count| *count != part_count && part.kind == MessageKind::TEXT) {
        let key = (mailbox_id, tag_key, count);
        messages.extend(LONG_MESSAGES.get(transaction, &key)?.map(|message| (key, message)));
    }
    Ok(messages)
}

/// Counts a part of a chunk at `address`, and returns whether it may wait.
fn count_chunk_part(transaction: &mut dyn Transaction, address: AddressId) -> Result<bool, StoreError> {
    match CHUNK_PART_COUNTS.get(transaction, &address)?.unwrap_or(0) {
        MAX_CHUNK_PART_COUNT.. => Ok(false),
        count => CHUNK_PART_COUNTS.put(transaction, &address, &(count + 1)).map(|()| true),
    }
}

pub(super) fn is_withheld(transaction: &mut dyn Transaction, id: EnvelopeId) -> Result<bool, StoreError> {
    WITHHELD_ENVELOPES.contains(transaction, &id)
}

/// Forgets those of the parts `ids` that are withheld, with their acknowledgements. Returns them with their addresses.
pub(super) fn take_parts(
    transaction: &mut dyn Transaction,
    ids: &BTreeSet<EnvelopeId>,
) -> Result<Vec<(EnvelopeId, AddressId)>, StoreError> {
    let mut parts = BTreeMap::new();
    for id in ids {
        if let Some(address) = WITHHELD_ENVELOPES.get(transaction, id)? {
            WITHHELD_ENVELOPES.delete(transaction, id)?;
            LISTING_CURSORS.delete(transaction, &address)?;
            parts.insert(*id, address);
        }
    }
    if !parts.is_empty() {
        ACKNOWLEDGEMENTS.delete_matching(transaction, |_, entry| parts.contains_key(&entry.envelope_id))?;
        LONG_MESSAGES
            .delete_matching(transaction, |_, message| message.part_indexes.keys().any(|id| ids.contains(id)))?;
    }
    Ok(Vec::from_iter(parts))
}

/// Stops withholding the parts at `address`, where no further envelope can be found. A saved seal has all its parts at
/// one address, so they belong to none. Returns whether there were any.
pub(super) fn release_parts(transaction: &mut dyn Transaction, address: AddressId) -> Result<bool, StoreError> {
    Ok(!WITHHELD_ENVELOPES.delete_matching(transaction, |_, other| *other == address)?.is_empty())
}

/// Returns the stored acknowledgements, except those of withheld parts.
pub(super) fn list_released_acknowledgements(
    transaction: &mut dyn Transaction,
) -> Result<Vec<Acknowledgement>, StoreError> {
    let mut entries = ACKNOWLEDGEMENTS.list_values(transaction)?;
    if !entries.is_empty() {
        let withheld_envelopes = BTreeMap::from_iter(WITHHELD_ENVELOPES.list(transaction)?);
        entries.retain(|entry| !withheld_envelopes.contains_key(&entry.envelope_id));
    }
    Ok(entries)
}

pub(super) fn delete_expired_records(transaction: &mut dyn Transaction, oldest_epoch: Epoch) -> Result<(), StoreError> {
    LONG_MESSAGES.delete_matching(transaction, |_, message| message.newest_epoch < oldest_epoch)?;
    WITHHELD_ENVELOPES.delete_matching(transaction, |_, address| address.epoch < oldest_epoch)?;
    CHUNK_PART_COUNTS.delete_matching(transaction, |address, _| address.epoch < oldest_epoch)?;
    LISTING_CURSORS.delete_matching(transaction, |address, _| address.epoch < oldest_epoch).map(drop)
}
