//! The files by which a slow send tells the follower of another process not to upload its message too.
//!
//! A marker counts only while its sender touches it, so a killed or suspended process delays nothing for long. It is no
//! record of the store, where each renewal would cost a durable commit. Its failure costs only a second upload.

use std::convert::Infallible;
use std::fs::{self, File};
use std::os::unix::fs::OpenOptionsExt as _;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use gullwing_protocol::hash::compute_truncated_hash;
use gullwing_protocol::message::MessageId;
use tokio::time::sleep;

use crate::Client;
use crate::messaging::outbox::OutboxRecord;
use crate::store::SEND_MARKER_PREFIX;

/// Shorter than the time for which a follower leaves a new message alone. A faster send creates no marker.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
const MAX_MARKER_AGE: Duration = Duration::from_secs(5);

/// Removes its file on drop.
struct SendMarker(PathBuf);

impl Drop for SendMarker {
    fn drop(&mut self) {
        fs::remove_file(&self.0).ok();
    }
}

/// The name includes the local id of the conversation, so that the recipient cannot recognize it.
fn find_marker_path(client: &Client, id: MessageId) -> Option<PathBuf> {
    let directory = client.data_directory()?;
    let record = client.store().read(|transaction| OutboxRecord::load(transaction, id)).ok()??;
    let hash = compute_truncated_hash("gullwing/v5/send-marker", &(record.conversation_id, id));
    Some(directory.join(format!("{SEND_MARKER_PREFIX}{:032x}", u128::from_le_bytes(hash))))
}

/// Keeps the marker of the message `id` until the future is dropped, unless this process is the follower.
pub(super) async fn maintain_marker(client: &Client, id: MessageId) -> Infallible {
    if client.data_directory().is_some() && !client.receive_state().is_following() {
        sleep(RENEWAL_INTERVAL).await;
        if let Some(marker) = find_marker_path(client, id).map(SendMarker) {
            // A wiped directory gets no new file.
            while client.store().check_existence().is_ok() {
                let file = File::options().write(true).create(true).truncate(false).mode(0o600).open(&marker.0);
                if let Err(error) = file.and_then(|file| file.set_modified(SystemTime::now())) {
                    tracing::debug!(%error, "a follower may send message {id} too");
                }
                sleep(RENEWAL_INTERVAL).await;
            }
        }
    }
    std::future::pending().await
}

/// Returns whether the message `id` has a current marker, and removes an outdated one.
pub(super) fn is_sent_elsewhere(client: &Client, id: MessageId) -> bool {
    let Some(path) = find_marker_path(client, id) else { return false };
    let Ok(time) = fs::metadata(&path).and_then(|metadata| metadata.modified()) else { return false };
    let is_current = time.elapsed().unwrap_or_else(|error| error.duration()) < MAX_MARKER_AGE;
    if !is_current {
        drop(SendMarker(path));
    }
    is_current
}
