//! Which files of a stranger are kept.
//!
//! A backlog arrives in random order, so all its files grow together. A chunk counts from its first part, which names its
//! file. Past the share, whole files are refused, the longest first, so that the others can still be completed. The parts
//! that precede a chunk's first part have a second share of the same size.

use gullwing_protocol::message::{FileChunk, MessageId, MessageKind};
use gullwing_protocol::time::Epoch;

use super::{derive_file_key, find_incomplete_file, is_file_completed, open_file};
use crate::files::DESCRIPTOR_SEEDS;
use crate::files::shares::{
    exceeds_share, find_stranger_id, is_refused, record_refusal, release_charge, reserve_chunk,
};
use crate::limits::{MAX_STRANGER_FILE_LENGTH, MAX_TOTAL_STRANGER_FILE_LENGTH};
use crate::messaging::content::{build_withheld_message, report_refused_file};
use crate::messaging::headers::record_refused_chunk;
use crate::messaging::members::is_party;
use crate::messaging::messages::{CompletedMessage, build_received_record};
use crate::messaging::reassembly::{discard_messages, get_unidentified_length};
use crate::model::event::Event;
use crate::model::ids::FileKey;
use crate::received_ids::record_missing_id;
use crate::routing::Router;
use crate::store::{StoreError, Transaction};
use crate::{groups, history, withheld};

/// The most withheld messages of a stranger among which its longest file is selected.
const MAX_CANDIDATE_COUNT: usize = 64;

/// Returns whether `message` counts against the share of strangers. One that a member sends to its group does not, because
/// the user has accepted that group.
fn is_share_limited(transaction: &mut dyn Transaction, message: &CompletedMessage<'_>) -> Result<bool, StoreError> {
    let (contact, group_id) = (message.contact, message.received.envelope.part.header.group_id);
    let group = group_id.filter(|_| contact.is_stranger).map_or(Ok(None), |id| groups::get_group(transaction, id))?;
    let mut parties = group.into_iter().flat_map(|group| group.role.list_recipients());
    Ok(contact.is_stranger && !parties.any(|party| party.is_joined && is_party(contact, &party)))
}

/// Returns whether the part that `message` has just stored is kept. Otherwise erases it, and what else cannot be completed.
/// `first_part` is the start of the message's body, if that has arrived.
pub(in crate::messaging) fn admit_part(
    router: &Router,
    transaction: &mut dyn Transaction,
    message: &CompletedMessage<'_>,
    first_part: Option<&[u8]>,
    events: &mut Vec<Event>,
) -> Result<bool, StoreError> {
    let (part, identity_id, epoch) =
        (&message.received.envelope.part, message.received.identity_id, message.received.epoch);
    let (id, stranger_id) = (part.seed.derive_id(), message.contact.id);
    if ![MessageKind::FILE, MessageKind::FILE_CHUNK].contains(&part.kind) || !is_share_limited(transaction, message)? {
        return Ok(true);
    }
    if part.kind == MessageKind::FILE {
        let key = derive_file_key(identity_id, id);
        let is_refused = is_refused(transaction, MessageId(key.0), epoch)?;
        is_refused.then(|| DESCRIPTOR_SEEDS.delete(transaction, &key)).transpose()?;
        return Ok(!is_refused);
    }
    let (mut is_kept, mut has_refusal) = (!is_refused(transaction, id, epoch)?, false);
    match first_part.map(FileChunk::decode_prefix) {
        None => {
            is_kept = is_kept
                && get_unidentified_length(transaction, Some(stranger_id))? <= MAX_STRANGER_FILE_LENGTH
                && get_unidentified_length(transaction, None)? <= MAX_TOTAL_STRANGER_FILE_LENGTH;
        }
        Some(Some(chunk)) if !is_file_completed(transaction, identity_id, chunk.descriptor_id)? => {
            let key = derive_file_key(identity_id, chunk.descriptor_id);
            is_kept = is_kept && !is_refused(transaction, MessageId(key.0), epoch)?;
            if is_kept {
                let file =
                    build_withheld_message(router, transaction, message, build_received_record(router, message))?;
                open_file(transaction, &chunk, file)?;
                let is_new = reserve_chunk(transaction, (key, chunk.index.into()), id, stranger_id)?;
                while is_new && is_kept && exceeds_share(transaction, stranger_id)? {
                    let (longest_id, longest_key) = select_longest_file(transaction, message, key)?;
                    (is_kept, has_refusal) = (longest_key != key, true);
                    refuse_file(transaction, longest_id, longest_key, epoch)?;
                }
            }
            if !is_kept {
                has_refusal = true;
                refuse_file(transaction, MessageId(key.0), key, epoch)?;
            }
        }
        // It is invalid or a duplicate, and is acknowledged and dropped once it is complete.
        Some(_) => {}
    }
    if !is_kept {
        refuse_chunks(transaction, &[id], epoch)?;
        record_refused_chunk(router, transaction, &message.received)?;
    }
    if has_refusal {
        report_refused_file(router, transaction, message, events)?;
    }
    Ok(is_kept)
}

/// Returns the withheld message and the key of the longest incomplete file that counts against the share of the sender of
/// `message`, which belongs to the file with `key`.
fn select_longest_file(
    transaction: &mut dyn Transaction,
    message: &CompletedMessage<'_>,
    key: FileKey,
) -> Result<(MessageId, FileKey), StoreError> {
    let (mut ids, mut longest_file) = (Vec::new(), (0, MessageId(key.0), key));
    for partition in history::list_contact_partitions(message.contact.id) {
        ids.extend(withheld::list_ids(transaction, partition)?);
    }
    for id in ids.into_iter().take(MAX_CANDIDATE_COUNT).chain([MessageId(key.0)]) {
        if let Some((file, progress)) = find_incomplete_file(transaction, id)?
            && let Some(key) = file.record.file_key
            && progress.required_count >= longest_file.0
            && find_stranger_id(transaction, key)?.is_some()
        {
            longest_file = (progress.required_count, id, key);
        }
    }
    Ok((longest_file.1, longest_file.2))
}

/// Erases the file with `key`, whose withheld message is `id`, and discards its further envelopes up to `epoch`.
fn refuse_file(transaction: &mut dyn Transaction, id: MessageId, key: FileKey, epoch: Epoch) -> Result<(), StoreError> {
    let chunk_ids = release_charge(transaction, key)?;
    withheld::delete_messages(transaction, &[id])?;
    record_refusal(transaction, MessageId(key.0), epoch)?;
    refuse_chunks(transaction, &chunk_ids, epoch)
}

fn refuse_chunks(transaction: &mut dyn Transaction, ids: &[MessageId], epoch: Epoch) -> Result<(), StoreError> {
    for &id in ids {
        record_refusal(transaction, id, epoch)?;
        record_missing_id(transaction, id)?;
    }
    discard_messages(transaction, ids, |_| true)
}
