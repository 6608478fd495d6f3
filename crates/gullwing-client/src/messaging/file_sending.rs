//! The chunks of an outgoing file. Each enters the outbox only when it is about to be sent, and the descriptor is sealed
//! after the last, so the descriptor's state is that of the file.
//!
//! A chunk is *old* if it is unconfirmed and expires before a new message would. The descriptor is put as soon as the relays
//! have every chunk, so that the recipient can get the file, but its save is recorded only once the old chunks are renewed.

use std::collections::BTreeMap;

use gullwing_protocol::message::{CHUNK_LENGTH, MessageId, MessageSeed, count_file_envelopes};
use gullwing_protocol::time::Epoch;

use super::outbox::{OutboxRecord, Payload, get_oldest_retained_epoch, queue_repeat};
use super::submission::assign_position;
use crate::conversations::{Confirmation, SentLog, SentMessage};
use crate::model::ids::FileKey;
use crate::model::message::MessageDirection;
use crate::model::peer_state::PeerVersion;
use crate::model::stream::FINAL_REPEAT_AGE;
use crate::routing::Router;
use crate::send::read_progress;
use crate::store::{StoreError, Table, Transaction};
use crate::unlisted::{self, BodySource, UnlistedMessage};
use crate::{files, history};

/// For each pending descriptor, the epochs in which an old chunk was saved again.
const RENEWAL_EPOCHS: Table<MessageId, Vec<Epoch>> = Table::local("chunk_renewal_epochs");

/// After renewals in this many epochs, the link or the allowance evidently cannot carry the file within one. It then stays
/// pending until the recipient confirms it or the user sends it again, because each further epoch would cost its tokens.
const MAX_RENEWAL_COUNT: usize = 4;

#[derive(PartialEq)]
enum ChunkState {
    /// The recipient cannot be expected to get it.
    Unsent,
    Old,
    Sent,
}

/// Stores `content` under `key`, unless a message to another member of a list has done so.
pub(super) fn insert_chunks(transaction: &mut dyn Transaction, key: FileKey, content: &[u8]) -> Result<(), StoreError> {
    if files::count_chunks(transaction, key)? == 0 {
        for (index, bytes) in (0..).zip(content.chunks(CHUNK_LENGTH)) {
            files::insert_chunk(transaction, (key, index), &bytes.to_vec())?;
        }
    }
    Ok(())
}

/// Returns the indexes of the chunks of the descriptor with `seed` that the peer with `version` cannot be expected to get,
/// and those of the old ones, oldest first.
pub(crate) fn list_unsent_chunks(
    router: &Router,
    transaction: &mut dyn Transaction,
    (seed, chunk_count): (MessageSeed, u32),
    version: PeerVersion,
) -> Result<(Vec<u32>, Vec<u32>), StoreError> {
    let (mut unsent_indexes, mut old_chunks) = (Vec::new(), Vec::new());
    // A recipient that has confirmed the whole file needs no chunk, whichever mailbox it has now.
    let is_confirmed = SentMessage::load(transaction, seed.derive_id())?.is_some_and(|message| message.is_confirmed())
        && list_unconfirmed_chunks(transaction, seed.derive_id())?.is_empty();
    for index in (0..chunk_count).filter(|_| !is_confirmed) {
        match SentMessage::load(transaction, seed.derive_chunk_seed(index).derive_id())? {
            None => unsent_indexes.push(index),
            Some(chunk) => match compute_chunk_state(router, &chunk, version) {
                ChunkState::Unsent => unsent_indexes.push(index),
                ChunkState::Old => old_chunks.push((find_save_epoch(&chunk, version), index)),
                ChunkState::Sent => {}
            },
        }
    }
    old_chunks.sort_unstable();
    Ok((unsent_indexes, old_chunks.into_iter().map(|(_, index)| index).collect()))
}

/// Returns the oldest epoch that accepts puts.
fn get_open_epoch(router: &Router) -> Epoch {
    let calendar = &router.genesis().parameters.calendar;
    calendar.get_epoch(router.now() - calendar.grace())
}

/// Returns whether the descriptor `id` has had [`MAX_RENEWAL_COUNT`] renewals that did not complete.
pub(crate) fn has_exhausted_renewals(
    router: &Router,
    transaction: &mut dyn Transaction,
    id: MessageId,
) -> Result<bool, StoreError> {
    let epochs = RENEWAL_EPOCHS.get(transaction, &id)?.unwrap_or_default();
    Ok(epochs.into_iter().filter(|epoch| *epoch < get_open_epoch(router)).count() >= MAX_RENEWAL_COUNT)
}

/// Records that an old chunk of the descriptor `id` has just been saved again.
pub(crate) fn record_renewal(
    router: &Router,
    transaction: &mut dyn Transaction,
    id: MessageId,
) -> Result<(), StoreError> {
    let (mut epochs, epoch) = (RENEWAL_EPOCHS.get(transaction, &id)?.unwrap_or_default(), router.get_current_epoch());
    if epochs.contains(&epoch) || OutboxRecord::load(transaction, id)?.is_none() {
        return Ok(());
    }
    epochs.push(epoch);
    RENEWAL_EPOCHS.put(transaction, &id, &epochs)
}

/// Returns the tokens that the renewal of the chunks with `indexes` needs, in the file of `length` bytes whose descriptor has
/// `seed`. A chunk with a usable seal has paid.
pub(crate) fn count_renewal_tokens(
    router: &Router,
    transaction: &mut dyn Transaction,
    (seed, length): (MessageSeed, usize),
    indexes: &[u32],
) -> Result<usize, StoreError> {
    let count_envelopes = |length| count_file_envelopes(length, router.genesis().parameters.coding);
    let mut token_count = 0;
    for &index in indexes {
        let progress = read_progress(transaction, seed.derive_chunk_seed(index).derive_id())?;
        if progress.is_none_or(|progress| progress.epoch < get_open_epoch(router)) {
            token_count +=
                count_envelopes(CHUNK_LENGTH.min(length - index as usize * CHUNK_LENGTH)) - count_envelopes(0);
        }
    }
    Ok(token_count)
}

/// Forgets the renewals of the descriptor `id`, which leaves the outbox or is sent again by the user.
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
    let chunk_id = seed.derive_id();
    let mut chunk = match SentMessage::load(transaction, chunk_id)? {
        Some(chunk) if compute_chunk_state(router, &chunk, version) == ChunkState::Sent => return Ok(None),
        Some(mut chunk) => {
            // The recipient acknowledges its old number whether or not it still has it, so it needs a new one.
            let position = chunk.position.filter(|_| !chunk.is_confirmed());
            // It stays unsent if this attempt fails.
            if chunk.confirmation != Confirmation::Unconfirmed {
                chunk.last_save.iter_mut().for_each(|save| save.peer_version = None);
            }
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

fn compute_chunk_state(router: &Router, chunk: &SentMessage, version: PeerVersion) -> ChunkState {
    let Some(epoch) = find_save_epoch(chunk, version) else { return ChunkState::Unsent };
    match chunk.confirmation {
        // A recipient keeps the chunks of an incomplete file for the retention beyond this age.
        Confirmation::Confirmed { .. } if epoch >= router.get_current_epoch() - FINAL_REPEAT_AGE => ChunkState::Sent,
        Confirmation::Unconfirmed if epoch >= get_open_epoch(router) => ChunkState::Sent,
        Confirmation::Unconfirmed if epoch >= get_oldest_retained_epoch(router) => ChunkState::Old,
        _ => ChunkState::Unsent,
    }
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

/// Returns the numbers in `sent` of the descriptors whose last unconfirmed chunks are among `confirmed_sequences`, which
/// are not recorded yet. That happens once per file.
pub(super) fn list_descriptors_of_last_chunks(
    transaction: &mut dyn Transaction,
    sent: &SentLog,
    confirmed_sequences: &[u32],
) -> Result<Vec<u32>, StoreError> {
    let mut chunk_counts = BTreeMap::<MessageId, usize>::new();
    for &sequence in confirmed_sequences {
        if let Some((id, SentMessage { confirmation: Confirmation::Unconfirmed, .. })) =
            sent.load_message(transaction, sequence)?
            && let Some(UnlistedMessage { source: BodySource::Chunk(id, _), .. }) =
                UnlistedMessage::load(transaction, id)?
        {
            *chunk_counts.entry(id).or_default() += 1;
        }
    }
    let mut sequences = Vec::new();
    for (id, chunk_count) in chunk_counts {
        if list_unconfirmed_chunks(transaction, id)?.len() == chunk_count {
            let position = SentMessage::load(transaction, id)?.and_then(|descriptor| descriptor.position);
            sequences
                .extend(position.filter(|position| position.stream_key == sent.key).map(|position| position.sequence));
        }
    }
    Ok(sequences)
}

/// Queues the chunks of the message `id` again, if it is a descriptor whose repeat a header has requested although every
/// chunk has been confirmed. The recipient has then erased some of them. Beside an unconfirmed chunk, only those are queued
/// that it has reported as lost.
pub(super) fn repeat_erased_chunks(
    router: &Router,
    transaction: &mut dyn Transaction,
    id: MessageId,
) -> Result<(), StoreError> {
    let Some(OutboxRecord { seed, payload: Payload::Repeat { .. }, .. }) = OutboxRecord::load(transaction, id)? else {
        return Ok(());
    };
    let mut chunks = Vec::new();
    for index in 0..unlisted::list_child_ids(transaction, id)?.len() as u32 {
        let seed = seed.derive_chunk_seed(index);
        let Some(chunk) = SentMessage::load(transaction, seed.derive_id())? else { return Ok(()) };
        chunks.push(SentMessage { seed: Some(seed), ..chunk });
    }
    if chunks.iter().any(|chunk| chunk.confirmation == Confirmation::Unconfirmed) {
        chunks.retain(|chunk| matches!(chunk.confirmation, Confirmation::Lost { .. }));
    }
    chunks.iter().try_for_each(|chunk| queue_repeat(router, transaction, chunk, false))
}

/// Returns whether the message `id` is a chunk that may be repeated for the peer with `version` because its descriptor may.
pub(super) fn has_repeatable_descriptor(
    transaction: &mut dyn Transaction,
    id: MessageId,
    version: PeerVersion,
) -> Result<bool, StoreError> {
    let Some(UnlistedMessage { source: BodySource::Chunk(id, _), .. }) = UnlistedMessage::load(transaction, id)? else {
        return Ok(false);
    };
    Ok(SentMessage::load(transaction, id)?.is_some_and(|descriptor| descriptor.is_repeatable(Some(version))))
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

/// Returns the file of the sent message `id`.
pub(crate) fn find_file_key(transaction: &mut dyn Transaction, id: MessageId) -> Result<Option<FileKey>, StoreError> {
    let entry_id = unlisted::find_entry_id(transaction, id)?;
    Ok(history::get_record(transaction, (MessageDirection::Outgoing, entry_id))?.and_then(|record| record.file_key))
}

/// Returns whether the queued message `id` is a descriptor that has been sealed, so that its recipient may get the file.
pub(crate) fn is_descriptor_sealed(transaction: &mut dyn Transaction, id: MessageId) -> Result<bool, StoreError> {
    let is_sealed = OutboxRecord::load(transaction, id)?.is_some_and(|record| record.seal.is_some());
    Ok(is_sealed && !unlisted::list_child_ids(transaction, id)?.is_empty())
}
