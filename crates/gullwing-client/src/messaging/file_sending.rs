//! The chunks of an outgoing file. Each enters the outbox only when it is about to be sent, and the descriptor is sealed
//! after the last, so the descriptor's state is that of the file.
//!
//! When the descriptor is sealed, each chunk is confirmed or is retained for as long as a new message.

use gullwing_protocol::message::{CHUNK_LENGTH, MessageId, MessageSeed};
use gullwing_protocol::time::Epoch;

use super::outbox::{OutboxRecord, Payload, get_oldest_retained_epoch};
use super::submission::assign_position;
use crate::conversations::{Confirmation, SentMessage};
use crate::files;
use crate::model::ids::FileKey;
use crate::model::peer_state::PeerVersion;
use crate::model::stream::FINAL_REPEAT_AGE;
use crate::routing::Router;
use crate::store::{StoreError, Table, Transaction};
use crate::unlisted::{self, BodySource, UnlistedMessage};

/// For each pending descriptor, the epochs in which chunks were saved again because of their age.
const RENEWAL_EPOCHS: Table<MessageId, Vec<Epoch>> = Table::local("chunk_renewal_epochs");

/// After renewals in this many epochs, the link or the allowance evidently cannot carry the file within one. Its chunks then
/// count until they expire, because it would otherwise never be saved.
const MAX_RENEWAL_COUNT: usize = 3;

/// Stores `content` under `key`, unless a message to another member of a list has done so.
pub(super) fn insert_chunks(transaction: &mut dyn Transaction, key: FileKey, content: &[u8]) -> Result<(), StoreError> {
    if files::count_chunks(transaction, key)? == 0 {
        for (index, bytes) in (0..).zip(content.chunks(CHUNK_LENGTH)) {
            files::insert_chunk(transaction, (key, index), &bytes.to_vec())?;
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
    let (oldest_epoch, mut chunks) = (select_oldest_epoch(router, transaction, seed.derive_id())?, Vec::new());
    for index in 0..chunk_count {
        let chunk = SentMessage::load(transaction, seed.derive_chunk_seed(index).derive_id())?;
        if chunk.as_ref().is_none_or(|chunk| !is_chunk_sent(router, chunk, version, oldest_epoch)) {
            chunks.push((chunk.and_then(|chunk| find_save_epoch(&chunk, version)), index));
        }
    }
    // The unsaved ones are first, and then the oldest, so that each attempt makes progress.
    chunks.sort_unstable();
    Ok(chunks.into_iter().map(|(_, index)| index).collect())
}

/// Returns the oldest epoch in which a save of an unconfirmed chunk counts for the descriptor `id`.
fn select_oldest_epoch(router: &Router, transaction: &mut dyn Transaction, id: MessageId) -> Result<Epoch, StoreError> {
    let calendar = &router.genesis().parameters.calendar;
    let open_epoch = calendar.get_epoch(router.now() - calendar.grace());
    let renewal_epochs = RENEWAL_EPOCHS.get(transaction, &id)?.unwrap_or_default();
    let renewal_count = renewal_epochs.into_iter().filter(|epoch| *epoch < open_epoch).count();
    Ok(if renewal_count < MAX_RENEWAL_COUNT { open_epoch } else { get_oldest_retained_epoch(router) })
}

fn record_renewal(router: &Router, transaction: &mut dyn Transaction, id: MessageId) -> Result<(), StoreError> {
    let (mut epochs, epoch) = (RENEWAL_EPOCHS.get(transaction, &id)?.unwrap_or_default(), router.get_current_epoch());
    if epochs.contains(&epoch) {
        return Ok(());
    }
    epochs.push(epoch);
    RENEWAL_EPOCHS.put(transaction, &id, &epochs)
}

/// Forgets the renewals of the descriptor `id`, which leaves the outbox.
pub(super) fn delete_renewals(transaction: &mut dyn Transaction, id: MessageId) -> Result<(), StoreError> {
    RENEWAL_EPOCHS.delete(transaction, &id).map(drop)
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
    let (chunk_id, oldest_epoch) = (seed.derive_id(), select_oldest_epoch(router, transaction, id)?);
    let mut chunk = match SentMessage::load(transaction, chunk_id)? {
        Some(chunk) if is_chunk_sent(router, &chunk, version, oldest_epoch) => return Ok(None),
        Some(chunk) => {
            if find_save_epoch(&chunk, version).is_some() {
                record_renewal(router, transaction, id)?;
            }
            // The recipient acknowledges its old number whether or not it still has it, so it needs a new one.
            let position = chunk.position.filter(|_| !chunk.is_confirmed());
            SentMessage { confirmation: Confirmation::Unconfirmed, position, seed: Some(seed), ..chunk }
        }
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

/// Returns the epoch of the last save of `chunk`, if that was for the peer with `version`.
fn find_save_epoch(chunk: &SentMessage, version: PeerVersion) -> Option<Epoch> {
    chunk.last_save.as_ref().filter(|save| save.peer_version == Some(version)).map(|save| save.epoch)
}

/// A recipient keeps the chunks of an incomplete file for the retention beyond [`FINAL_REPEAT_AGE`].
fn is_chunk_sent(router: &Router, chunk: &SentMessage, version: PeerVersion, oldest_epoch: Epoch) -> bool {
    let oldest_epoch = if chunk.is_confirmed() { router.get_current_epoch() - FINAL_REPEAT_AGE } else { oldest_epoch };
    find_save_epoch(chunk, version).is_some_and(|epoch| epoch >= oldest_epoch)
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

/// Makes the next attempt of the descriptor `id` send all its chunks again. The recipient may have erased those that it has
/// confirmed: only the descriptor's confirmation says that it had them all.
pub(super) fn restart_transfer(transaction: &mut dyn Transaction, id: MessageId) -> Result<(), StoreError> {
    for id in unlisted::list_child_ids(transaction, id)? {
        let Some(mut chunk) = SentMessage::load(transaction, id)? else { continue };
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
