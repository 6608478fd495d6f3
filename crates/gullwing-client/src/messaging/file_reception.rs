//! The chunks of an incoming file. Its descriptor is withheld until they are all there and intact.
//!
//! A chunk or a descriptor is a duplicate only while the receiving identity has it, or once that has completed the file.
//! Whatever erases a part of a file therefore leaves nothing that would discard its repeat. Each identity has one withheld
//! message for a file, under the file's key: the descriptor, or until its arrival one with only the number of chunks.

pub(super) mod shares;

use std::time::Duration;

use gullwing_delivery::inbox::PendingMessage;
use gullwing_protocol::hash::{compute_truncated_hash, encode_value};
use gullwing_protocol::message::{FileChunk, FileDescriptor, MessageId, MessageKind, MessagePart, MessageSeed};
use gullwing_protocol::time::Timestamp;

use super::release::{MAX_WITHHOLDING_TIME, release_message};
use crate::files::{self, DESCRIPTOR_SEEDS};
use crate::model::event::Event;
use crate::model::ids::{FileKey, LocalIdentityId};
use crate::model::message::MessageDirection;
use crate::received_ids::{record_delivered_id, record_delivery};
use crate::routing::Router;
use crate::store::{StoreError, Table, Transaction};
use crate::withheld::{self, WithheldMessage};
use crate::{groups, history, timers};

/// The hash of the seed and the descriptor of each file that has been complete. Like a delivered id, it is never deleted.
const COMPLETED_FILES: Table<FileKey, [u8; 16]> = Table::backed_up("completed_files");

/// A new chunk postpones its file's expiry only by at least this much, because that rewrites several records.
const MIN_POSTPONEMENT: Duration = Duration::from_hours(1);

/// Joining the chunks that two local identities have received would show their sender that both have one owner.
fn derive_file_key(identity_id: LocalIdentityId, descriptor_id: MessageId) -> FileKey {
    FileKey(compute_truncated_hash("gullwing/v4/received-file", &(identity_id, descriptor_id)))
}

fn compute_descriptor_hash(seed: MessageSeed, body: &[u8]) -> [u8; 16] {
    compute_truncated_hash("gullwing/v5/completed-file", &(seed, body))
}

/// Returns whether the identity `identity_id` has completed the file of `descriptor_id`.
fn is_file_completed(
    transaction: &mut dyn Transaction,
    identity_id: LocalIdentityId,
    descriptor_id: MessageId,
) -> Result<bool, StoreError> {
    let key = derive_file_key(identity_id, descriptor_id);
    // Only the history has those that release 0.4.0 has completed.
    Ok(COMPLETED_FILES.contains(transaction, &key)?
        || history::get_record(transaction, (MessageDirection::Incoming, descriptor_id))?
            .is_some_and(|record| record.file_key == Some(key)))
}

/// Returns the id under which the message of `part`, which has `body`, is delivered or withheld, unless it is a duplicate.
pub(super) fn record_arrival(
    transaction: &mut dyn Transaction,
    identity_id: LocalIdentityId,
    part: &MessagePart,
    body: &[u8],
) -> Result<Option<MessageId>, StoreError> {
    let id = part.seed.derive_id();
    if part.kind == MessageKind::FILE_CHUNK {
        record_delivered_id(transaction, id)?;
        let Some(FileChunk { descriptor_id, index, .. }) = FileChunk::decode(body) else { return Ok(None) };
        let is_duplicate = is_file_completed(transaction, identity_id, descriptor_id)?
            || files::has_chunk(transaction, (derive_file_key(identity_id, descriptor_id), index.into()))?;
        Ok((!is_duplicate).then_some(id))
    } else if part.kind == MessageKind::FILE && FileDescriptor::decode(body).is_some() {
        let key = derive_file_key(identity_id, id);
        let is_duplicate = is_file_completed(transaction, identity_id, id)?
            && COMPLETED_FILES
                .get(transaction, &key)?
                .is_none_or(|hash| hash == compute_descriptor_hash(part.seed, body));
        if is_duplicate {
            return Ok(None);
        }
        DESCRIPTOR_SEEDS.put(transaction, &key, &part.seed).map(|()| Some(MessageId(key.0)))
    } else if part.kind != MessageKind::INSTRUCTION
        && let Some(group_id) = part.header.group_id
        && groups::get_group(transaction, group_id)?.is_some_and(|group| group.identity_id != identity_id)
    {
        // It can never be shown. As a duplicate of the one for the group's identity, it would relate the two.
        Ok(None)
    } else {
        record_delivery(transaction, part.seed, body)
    }
}

/// Gives the message `id` its file, if its body is a descriptor. It takes over the chunks that have preceded it.
pub(super) fn attach_file(
    transaction: &mut dyn Transaction,
    id: MessageId,
    message: &mut WithheldMessage,
) -> Result<(), StoreError> {
    if FileDescriptor::decode(&message.body).is_some() {
        let key = *message.record.file_key.insert(FileKey(id.0));
        if WithheldMessage::take(transaction, id)?.is_none() {
            files::add_reference(transaction, key)?;
        }
    }
    Ok(())
}

/// Returns the id under which the withheld message `id` enters the history, unless another identity has shown its file.
pub(super) fn complete_file(
    transaction: &mut dyn Transaction,
    id: MessageId,
    message: &WithheldMessage,
) -> Result<Option<MessageId>, StoreError> {
    let Some(key) = message.record.file_key.filter(|key| key.0 == id.0) else { return Ok(Some(id)) };
    let seed = DESCRIPTOR_SEEDS.get(transaction, &key)?;
    let seed = seed.ok_or_else(|| StoreError::Corrupt(format!("the withheld descriptor {id} has no seed")))?;
    DESCRIPTOR_SEEDS.delete(transaction, &key)?;
    COMPLETED_FILES.put(transaction, &key, &compute_descriptor_hash(seed, &message.body))?;
    let delivered_id = record_delivery(transaction, seed, &message.body)?;
    files::release_file(transaction, delivered_id.is_none().then_some(key)).map(|()| delivered_id)
}

/// Returns the id by which its sender knows the withheld message `id`.
pub(super) fn find_sender_id(transaction: &mut dyn Transaction, id: MessageId) -> Result<MessageId, StoreError> {
    Ok(DESCRIPTOR_SEEDS.get(transaction, &FileKey(id.0))?.map_or(id, |seed| seed.derive_id()))
}

/// Makes the file of `chunk` expire no earlier than `message`, which becomes its withheld message if it has none. Returns
/// the file's key and its withheld messages.
fn open_file(
    transaction: &mut dyn Transaction,
    chunk: &FileChunk,
    mut message: WithheldMessage,
) -> Result<(FileKey, Vec<MessageId>), StoreError> {
    let (key, mut ids) = (derive_file_key(message.arrival.0, chunk.descriptor_id), Vec::new());
    // Release 0.4.0 has withheld a descriptor under its own id.
    for id in [chunk.descriptor_id, MessageId(key.0)] {
        if let Some(stored) = WithheldMessage::load(transaction, id)?.filter(|other| other.record.file_key == Some(key))
        {
            if stored.expires_at + MIN_POSTPONEMENT <= message.expires_at {
                WithheldMessage::take(transaction, id)?;
                WithheldMessage { expires_at: message.expires_at, ..stored }.insert(transaction, id)?;
            }
            ids.push(id);
        }
    }
    if ids.is_empty() {
        (message.record.file_key, message.body) = (Some(key), encode_value(&chunk.chunk_count));
        message.insert(transaction, MessageId(key.0))?;
        files::add_reference(transaction, key)?;
        ids.push(MessageId(key.0));
    }
    Ok((key, ids))
}

/// Stores the chunk in `message`, and delivers the file that it completes.
pub(super) fn apply_chunk(
    router: &Router,
    transaction: &mut dyn Transaction,
    message: WithheldMessage,
    events: &mut Vec<Event>,
) -> Result<(), StoreError> {
    let Some(chunk) = FileChunk::decode(&message.body) else { return Ok(()) };
    let (key, ids) = open_file(transaction, &chunk, message)?;
    files::insert_chunk(transaction, (key, chunk.index.into()), &chunk.bytes)?;
    ids.into_iter().try_for_each(|id| release_message(router, transaction, id, events))
}

/// Returns whether `message` has no file, or an intact one.
pub(super) fn is_file_complete(
    transaction: &mut dyn Transaction,
    message: &WithheldMessage,
) -> Result<bool, StoreError> {
    let Some(key) = message.record.file_key else { return Ok(true) };
    FileDescriptor::decode(&message.body)
        .map_or(Ok(false), |descriptor| files::is_intact(transaction, key, &descriptor))
}

/// Returns the withheld message `id` with its progress, if it is a file that lacks chunks or its descriptor.
fn find_incomplete_file(
    transaction: &mut dyn Transaction,
    id: MessageId,
) -> Result<Option<(WithheldMessage, PendingMessage)>, StoreError> {
    let Some(message) = WithheldMessage::load(transaction, id)? else { return Ok(None) };
    let Some(key) = message.record.file_key else { return Ok(None) };
    let available_count = files::count_chunks(transaction, key)? as usize;
    let (id, required_count) = match (FileDescriptor::decode(&message.body), borsh::from_slice::<u16>(&message.body)) {
        (Some(descriptor), _) => (Some(find_sender_id(transaction, id)?), descriptor.count_chunks() as usize),
        (None, Ok(claimed_count @ 1..)) => (None, claimed_count.into()),
        // The chunks of release 0.4.0 do not state their number.
        (None, _) => (None, available_count + 1),
    };
    let pending = PendingMessage { id, epoch: message.arrival.1, available_count, required_count };
    Ok((id.is_none() || available_count < required_count).then_some((message, pending)))
}

/// Returns the files that lack chunks. One has an id once its descriptor has arrived.
pub(crate) fn list_incomplete_files(
    transaction: &mut dyn Transaction,
) -> Result<Vec<(WithheldMessage, PendingMessage)>, StoreError> {
    let ids = withheld::list_file_ids(transaction)?;
    ids.into_iter().filter_map(|id| find_incomplete_file(transaction, id).transpose()).collect()
}

/// Returns the incomplete files with a timer that their senders have erased, as a complete poll that has started at
/// `start_time` shows. A sender keeps one for at most its transfer time after the last save of a chunk.
pub(crate) fn list_abandoned_ids(
    transaction: &mut dyn Transaction,
    start_time: Timestamp,
) -> Result<Vec<MessageId>, StoreError> {
    let mut ids = Vec::new();
    for id in withheld::list_file_ids(transaction)? {
        if let Some((message, _)) = find_incomplete_file(transaction, id)? {
            let last_arrival =
                message.get_written_time().max(message.expires_at - MAX_WITHHOLDING_TIME) + MIN_POSTPONEMENT;
            let erasure_time = timers::compute_transfer_expiry(message.record.timer_seconds, last_arrival);
            ids.extend(erasure_time.is_some_and(|time| time <= start_time).then_some(id));
        }
    }
    Ok(ids)
}

/// Returns the files whose descriptor has arrived before all their chunks.
pub(crate) fn list_pending_files(transaction: &mut dyn Transaction) -> Result<Vec<PendingMessage>, StoreError> {
    Ok(list_incomplete_files(transaction)?.into_iter().map(|(_, file)| file).filter(|file| file.id.is_some()).collect())
}
