//! One attempt to save a file: its unsent chunks, and then its descriptor.

use std::ops::ControlFlow::{Break, Continue};

use futures::{StreamExt as _, TryStreamExt as _};
use gullwing_protocol::message::MessageId;

use super::attempt::{AttemptOutcome, UnsentChunks, attempt_message};
use crate::messaging::active_sends::MAX_CHUNK_WINDOW_LENGTH;
use crate::messaging::file_sending::queue_chunk;
use crate::store::Transaction;
use crate::{Client, ClientError};

/// Continues the attempt of the descriptor `id`, which needs `chunks`.
pub(super) async fn attempt_file(
    client: &Client,
    id: MessageId,
    mut chunks: UnsentChunks,
    record_progress: &(dyn Fn() + Sync),
) -> Result<AttemptOutcome, ClientError> {
    let mut chunk_announcement_id = None;
    loop {
        let (window, version) = (&client.active_sends().chunk_window, chunks.version);
        let attempt_chunk = |index| async move {
            let slot = window.acquire_slot().await;
            let queue_chunk =
                |transaction: &mut dyn Transaction| queue_chunk(client.router(), transaction, (id, index), version);
            let Some(chunk_id) = client.store().write(queue_chunk)? else { return Ok(None) };
            let outcome = Box::pin(attempt_message(client, chunk_id, record_progress)).await?.break_value();
            if let Some(AttemptOutcome::Saved { .. }) = outcome {
                slot.record_save();
            }
            Ok::<_, ClientError>(outcome)
        };
        let mut outcomes =
            futures::stream::iter(chunks.indexes).map(attempt_chunk).buffer_unordered(MAX_CHUNK_WINDOW_LENGTH);
        while let Some(outcome) = outcomes.try_next().await? {
            match outcome {
                Some(AttemptOutcome::Saved { announcement_id, .. }) => {
                    chunk_announcement_id = announcement_id.or(chunk_announcement_id)
                }
                Some(held) => return Ok(held),
                None => {}
            }
        }
        // A recipient that has changed its device or mailbox meanwhile needs the chunks again.
        match attempt_message(client, id, record_progress).await? {
            Continue(unsent_chunks) => chunks = unsent_chunks,
            Break(AttemptOutcome::Saved { report, announcement_id }) => {
                return Ok(AttemptOutcome::Saved {
                    report,
                    announcement_id: announcement_id.or(chunk_announcement_id),
                });
            }
            Break(held) => return Ok(held),
        }
    }
}
