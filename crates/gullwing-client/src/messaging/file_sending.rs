//! The chunks of an outgoing file. Each enters the outbox only when it is about to be sent, and the descriptor is sealed
//! after the last, so the descriptor's state is that of the file.

use gullwing_protocol::message::{CHUNK_LENGTH, MessageId, MessageSeed};

use super::outbox::{OutboxRecord, Payload, get_oldest_retained_epoch};
use super::submission::assign_position;
use crate::conversations::{Confirmation, SentMessage};
use crate::files;
use crate::model::ids::FileKey;
use crate::model::peer_state::PeerVersion;
use crate::routing::Router;
use crate::store::{StoreError, Transaction};
use crate::unlisted::{self, BodySource, UnlistedMessage};

/// Stores `content` under `key`, unless a message to another member of a list has done so.
pub(super) fn insert_chunks(transaction: &mut dyn Transaction, key: FileKey, content: &[u8]) -> Result<(), StoreError> {
    if files::count_chunks(transaction, key)? == 0 {
        for (index, bytes) in (0..).zip(content.chunks(CHUNK_LENGTH)) {
            files::insert_chunk(transaction, (key, index), &bytes.to_vec(), None)?;
        }
    }
    Ok(())
}

/// Returns the indexes of the chunks of the descriptor with `seed` that the peer with `version` cannot be expected to get.
pub(crate) fn list_unsent_chunks(
    router: &Router,
    transaction: &mut dyn Transaction,
    (seed, chunk_count): (MessageSeed, u32),
    version: PeerVersion,
) -> Result<Vec<u32>, StoreError> {
    let mut indexes = Vec::new();
    for index in 0..chunk_count {
        let chunk = SentMessage::load(transaction, seed.derive_chunk_seed(index).derive_id())?;
        indexes.extend(chunk.is_none_or(|chunk| !is_chunk_sent(router, &chunk, version)).then_some(index));
    }
    Ok(indexes)
}

/// Puts the chunk with `index` in the outbox, and returns its id, unless the descriptor `id` has left the outbox or
/// another process has since saved the chunk for the peer with `version`.
pub(crate) fn queue_chunk(
    router: &Router,
    transaction: &mut dyn Transaction,
    (id, index): (MessageId, u32),
    version: PeerVersion,
) -> Result<Option<MessageId>, StoreError> {
    let Some(OutboxRecord { seed, conversation_id, .. }) = OutboxRecord::load(transaction, id)? else {
        return Ok(None);
    };
    let seed = seed.derive_chunk_seed(index);
    let chunk_id = seed.derive_id();
    let mut chunk = match SentMessage::load(transaction, chunk_id)? {
        Some(chunk) if is_chunk_sent(router, &chunk, version) => return Ok(None),
        Some(chunk @ SentMessage { confirmation: Confirmation::Lost { .. }, .. }) => {
            SentMessage { confirmation: Confirmation::Unconfirmed, ..chunk }
        }
        Some(chunk) => chunk,
        None => {
            let audience = UnlistedMessage::load(transaction, id)?.and_then(|descriptor| descriptor.audience);
            let source = BodySource::Chunk(id, index);
            UnlistedMessage { timestamp: router.now(), audience, source }.save(transaction, chunk_id)?;
            SentMessage::new(conversation_id, seed)
        }
    };
    assign_position(router, transaction, chunk_id, &mut chunk)?;
    chunk.save(transaction, chunk_id)?;
    if !OutboxRecord::load(transaction, chunk_id)?
        .is_some_and(|record| matches!(record.payload, Payload::Content { .. }))
    {
        OutboxRecord::new(seed, conversation_id, Payload::Content { written_at: None }).save(transaction)?;
    }
    Ok(Some(chunk_id))
}

fn is_chunk_sent(router: &Router, chunk: &SentMessage, version: PeerVersion) -> bool {
    chunk.last_save.as_ref().is_some_and(|save| {
        save.peer_version == Some(version) && (chunk.is_confirmed() || save.epoch >= get_oldest_retained_epoch(router))
    })
}

/// Returns the chunks of the descriptor `id` that have been queued, and are not confirmed.
pub(crate) fn list_unconfirmed_chunks(
    transaction: &mut dyn Transaction,
    id: MessageId,
) -> Result<Vec<(MessageId, SentMessage)>, StoreError> {
    let mut chunks = Vec::new();
    for id in unlisted::list_child_ids(transaction, id)? {
        chunks
            .extend(SentMessage::load(transaction, id)?.filter(|chunk| !chunk.is_confirmed()).map(|chunk| (id, chunk)));
    }
    Ok(chunks)
}

/// Makes the next attempt of the descriptor `id` send its unconfirmed chunks again.
pub(super) fn restart_transfer(transaction: &mut dyn Transaction, id: MessageId) -> Result<(), StoreError> {
    for (id, mut chunk) in list_unconfirmed_chunks(transaction, id)? {
        chunk.last_save.iter_mut().for_each(|save| save.peer_version = None);
        chunk.save(transaction, id)?;
    }
    Ok(())
}

/// Returns an upper bound of the bytes of the descriptor `id` that are saved.
pub(super) fn compute_saved_length(transaction: &mut dyn Transaction, id: MessageId) -> Result<u64, StoreError> {
    let mut length = 0;
    for id in unlisted::list_child_ids(transaction, id)? {
        let is_saved = SentMessage::load(transaction, id)?.is_some_and(|chunk| chunk.last_save.is_some());
        length += if is_saved { CHUNK_LENGTH as u64 } else { 0 };
    }
    Ok(length)
}
