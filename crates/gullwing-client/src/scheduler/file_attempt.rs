//! One attempt to save a file: its unsent chunks, its old ones, and then its descriptor.

use std::ops::ControlFlow::{Break, Continue};

use futures::{StreamExt as _, TryStreamExt as _};
use gullwing_protocol::message::{FileDescriptor, MessageId};
use gullwing_protocol::request::Refusal;
use parking_lot::Mutex;

use super::attempt::{AttemptOutcome, OldChunkPolicy, UnsentChunks, attempt_message, attempt_with_policy};
use crate::messaging::active_sends::MAX_CHUNK_WINDOW_LENGTH;
use crate::messaging::compose::PreparedMessage;
use crate::messaging::file_sending::{
    count_renewal_tokens, find_file_key, has_exhausted_renewals, queue_chunk, record_renewal,
};
use crate::messaging::outbox::OutboxRecord;
use crate::messaging::routes::Hold;
use crate::model::ids::FileKey;
use crate::send::SendError;
use crate::store::StoreError;
use crate::tokens::TokenError;
use crate::{Client, ClientError};

struct FileAttempt<'a> {
    client: &'a Client,
    file_key: Option<FileKey>,
    record_progress: &'a (dyn Fn() + Sync),
    /// The announcement that must follow a chunk.
    announcement_id: Mutex<Option<MessageId>>,
}

/// Continues the attempt of the descriptor `id`, which needs `chunks`.
pub(super) async fn attempt_file(
    client: &Client,
    id: MessageId,
    mut chunks: UnsentChunks,
    record_progress: &(dyn Fn() + Sync),
) -> Result<AttemptOutcome, ClientError> {
    let (router, store) = (client.router(), client.store());
    let file_key = store.read(|transaction| find_file_key(transaction, id))?;
    let attempt = FileAttempt { client, file_key, record_progress, announcement_id: Mutex::default() };
    loop {
        if store.read(|transaction| has_exhausted_renewals(router, transaction, id))? {
            return Ok(AttemptOutcome::Held(record_hold(client, id, Hold::ExhaustedRenewals)?));
        }
        let UnsentChunks { message, indexes, old_indexes } = chunks;
        let version = message.destination.version;
        let queue_index = |index| store.write(|transaction| queue_chunk(router, transaction, (id, index), version));
        if let Some(hold) = attempt.attempt_chunks(indexes, queue_index, || Ok(())).await? {
            return Ok(AttemptOutcome::Held(hold));
        }
        if !old_indexes.is_empty() {
            if let Break(held @ AttemptOutcome::Held(_)) =
                attempt_with_policy(client, id, OldChunkPolicy::Put, record_progress).await?
            {
                return Ok(held);
            }
            fetch_renewal_tokens(client, &message, &old_indexes).await?;
            let record_save = || store.write(|transaction| record_renewal(router, transaction, id));
            if let Some(hold) = attempt.attempt_chunks(old_indexes, queue_index, record_save).await? {
                return Ok(AttemptOutcome::Held(hold));
            }
        }
        // A recipient that has changed its device or mailbox meanwhile needs the chunks again.
        match attempt_message(client, id, record_progress).await? {
            Continue(unsent_chunks) => chunks = unsent_chunks,
            Break(AttemptOutcome::Saved { report, announcement_id }) => {
                let announcement_id = announcement_id.or(attempt.announcement_id.into_inner());
                return Ok(AttemptOutcome::Saved { report, announcement_id });
            }
            Break(held) => return Ok(held),
        }
    }
}

impl FileAttempt<'_> {
    /// Attempts the message that `queue_chunk` returns for each of `indexes`, and calls `record_save` after each save. Returns
    /// early with the hold of one.
    async fn attempt_chunks(
        &self,
        indexes: Vec<u32>,
        queue_chunk: impl Fn(u32) -> Result<Option<MessageId>, StoreError>,
        record_save: impl Fn() -> Result<(), StoreError>,
    ) -> Result<Option<Hold>, ClientError> {
        let (client, queue_chunk) = (self.client, &queue_chunk);
        let attempt_chunk = |index| async move {
            let slot = client.active_sends().chunk_window.acquire_slot(self.file_key).await;
            let Some(chunk_id) = queue_chunk(index)? else { return Ok(None) };
            let outcome = Box::pin(attempt_message(client, chunk_id, self.record_progress)).await?.break_value();
            if let Some(AttemptOutcome::Saved { .. }) = outcome {
                slot.record_save();
            }
            Ok::<_, ClientError>(outcome)
        };
        let mut outcomes = futures::stream::iter(indexes).map(attempt_chunk).buffer_unordered(MAX_CHUNK_WINDOW_LENGTH);
        while let Some(outcome) = outcomes.try_next().await? {
            match outcome {
                Some(AttemptOutcome::Saved { announcement_id, .. }) => {
                    if announcement_id.is_some() {
                        *self.announcement_id.lock() = announcement_id;
                    }
                    record_save()?;
                }
                Some(AttemptOutcome::Held(hold)) => return Ok(Some(hold)),
                None => {}
            }
        }
        Ok(None)
    }
}

/// Makes `hold` the reason that the outbox lists for the descriptor `id`, and returns it.
fn record_hold(client: &Client, id: MessageId, hold: Hold) -> Result<Hold, StoreError> {
    let pending_reason = Some(hold.to_string());
    client.store().write(|transaction| match OutboxRecord::load(transaction, id)? {
        Some(record) if record.pending_reason != pending_reason => {
            OutboxRecord { pending_reason, ..record }.save(transaction).map(|()| hold)
        }
        _ => Ok(hold),
    })
}

/// Fails, and redeems nothing, if the vouchers cannot pay today for all the old chunks with `indexes` of the descriptor
/// `message`. A part of them would not extend the file's retention.
async fn fetch_renewal_tokens(client: &Client, message: &PreparedMessage, indexes: &[u32]) -> Result<(), ClientError> {
    let body = Vec::from_iter(message.parts.iter().flat_map(|part| part.body.iter().copied()));
    let file = (message.record.seed, FileDescriptor::decode(&body).map_or(0, |descriptor| descriptor.length as usize));
    let token_count =
        client.store().read(|transaction| count_renewal_tokens(client.router(), transaction, file, indexes))?;
    let Err(mut error) = client.wallet().prefetch(token_count).await else { return Ok(()) };
    if let Some(voucher) = &message.destination.voucher {
        let Err(link_error) = client.wallet().redeem_link_voucher(voucher, token_count).await else { return Ok(()) };
        error = if error.is_retriable() { error } else { link_error };
    }
    match error {
        TokenError::NoVoucher { .. }
        | TokenError::VoucherExhausted { .. }
        | TokenError::Refused(Refusal::AllowanceExhausted) => Err(SendError::Token(error).into()),
        // The stock pays for as many chunks as it can.
        _ => Ok(()),
    }
}
