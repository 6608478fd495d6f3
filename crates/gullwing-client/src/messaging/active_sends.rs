//! The coordination of one process's attempts, so that two of its calls do not send one message at once.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use gullwing_delivery::compute_deadline;
use gullwing_protocol::message::MessageId;
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, SemaphorePermit, SetOnce, watch};
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::CancellationToken;

use crate::model::ids::FileKey;
use crate::model::send_report::SendReport;

/// The most attempts at once that no send is waiting for.
const MAX_BACKGROUND_ATTEMPT_COUNT: usize = 16;

/// The most chunks of files that are sent at once. They have 1.6 MB of fragments.
pub(crate) const MAX_CHUNK_WINDOW_LENGTH: usize = 16;
/// How much longer than the fastest one a chunk may take, before fewer are sent at once.
const MAX_CHUNK_QUEUEING_DELAY: Duration = Duration::from_secs(1);

/// The messages that the tasks of this client are sending.
pub(crate) struct ActiveSends {
    sends: Mutex<BTreeMap<MessageId, Weak<ActiveSend>>>,
    pub background_permits: Semaphore,
    pub chunk_window: ChunkWindow,
    /// Cancelled and replaced by [`crate::Client::interrupt_sends`].
    pub interruption: Mutex<CancellationToken>,
}

#[derive(Default)]
pub(crate) struct ActiveSend {
    pub attempt_lock: tokio::sync::Mutex<()>,
    pub saved_report: SetOnce<SendReport>,
    /// Signals that one of the message's envelopes is saved.
    pub progress: Notify,
}

impl ActiveSend {
    /// Returns at `deadline`, or `idle_timeout` after the last progress if that is later. The messages of one send
    /// share `group_progress`.
    pub(crate) async fn wait_for_timeout(
        &self,
        mut deadline: Instant,
        idle_timeout: Duration,
        group_progress: &Notify,
    ) {
        let wait_for_progress = || async {
            tokio::select! {
                biased;
                () = self.progress.notified() => group_progress.notify_waiters(),
                () = group_progress.notified() => {}
            }
        };
        while timeout_at(deadline, wait_for_progress()).await.is_ok() {
            deadline = deadline.max(compute_deadline(idle_timeout));
        }
    }
}

impl Default for ActiveSends {
    fn default() -> Self {
        Self {
            sends: Mutex::default(),
            interruption: Mutex::default(),
            chunk_window: ChunkWindow {
                permits: Semaphore::new(1),
                file_queues: Mutex::default(),
                state: Mutex::new((1, Duration::MAX)),
            },
            background_permits: Semaphore::new(MAX_BACKGROUND_ATTEMPT_COUNT),
        }
    }
}

impl ActiveSends {
    pub(crate) fn join_send(&self, id: MessageId) -> Arc<ActiveSend> {
        let mut sends = self.sends.lock();
        sends.retain(|_, send| send.strong_count() > 0);
        let send = sends.get(&id).and_then(Weak::upgrade).unwrap_or_default();
        sends.insert(id, Arc::downgrade(&send));
        send
    }

    pub(crate) fn contains(&self, id: MessageId) -> bool {
        self.sends.lock().get(&id).is_some_and(|send| send.strong_count() > 0)
    }
}

/// Sends only as many chunks at once as the link carries without a queue, in which a short message would wait.
pub(crate) struct ChunkWindow {
    permits: Semaphore,
    file_queues: Mutex<BTreeMap<Option<FileKey>, Arc<FileQueue>>>,
    /// The number of permits, and the shortest time that a chunk has taken.
    state: Mutex<(usize, Duration)>,
}

/// The chunks of one file, for all its recipients.
#[derive(Default)]
pub(crate) struct FileQueue {
    /// Only one of them waits for a permit, so files alternate, however many recipients each has.
    lock: tokio::sync::Mutex<()>,
    /// Those that have got a slot.
    pub started_count: watch::Sender<usize>,
}

/// The right to send one chunk.
pub(crate) struct ChunkSlot<'a> {
    window: &'a ChunkWindow,
    permit: SemaphorePermit<'a>,
    start_time: Instant,
}

impl ChunkWindow {
    pub(crate) fn get_length(&self) -> usize {
        self.state.lock().0
    }

    pub(crate) fn join_file_queue(&self, file_key: Option<FileKey>) -> Arc<FileQueue> {
        let mut queues = self.file_queues.lock();
        queues.retain(|_, queue| Arc::strong_count(queue) > 1);
        queues.entry(file_key).or_default().clone()
    }

    pub(crate) async fn acquire_slot(&self, file_key: Option<FileKey>) -> ChunkSlot<'_> {
        let queue = self.join_file_queue(file_key);
        let _queue_guard = queue.lock.lock().await;
        let permit = self.permits.acquire().await.expect("the semaphore is never closed");
        queue.started_count.send_modify(|count| *count += 1);
        ChunkSlot { window: self, permit, start_time: Instant::now() }
    }
}

impl ChunkSlot<'_> {
    pub(crate) fn record_save(self) {
        let (duration, (length, min_duration)) = (self.start_time.elapsed(), &mut *self.window.state.lock());
        // A chunk that is sent alone measures the link anew, which may have become slower.
        *min_duration = if *length == 1 { duration } else { duration.min(*min_duration) };
        if duration > *min_duration + MAX_CHUNK_QUEUEING_DELAY {
            *length -= 1;
            self.permit.forget();
        } else if *length < MAX_CHUNK_WINDOW_LENGTH {
            *length += 1;
            self.window.permits.add_permits(1);
        }
    }
}
