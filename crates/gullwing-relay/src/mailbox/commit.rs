//! Group commit: a response waits for a commit that started after its write.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt as _;
use futures::future::BoxFuture;
use gullwing_protocol::request::Response;
use tokio::time::Instant;

use super::RequestId;
use crate::store::Store;

/// Responses that wait for the next commit. At this count the disk is too slow, and writes are refused.
const MAX_WAITING_COUNT: usize = 16_384;
/// The longest wait of an acknowledgement for a put's commit. A storage relay reads its polls at this interval, so the
/// wait needs no wake-up of its own.
const MAX_SHARING_DELAY: Duration = Duration::from_millis(40);
/// The time after which an acknowledgement is answered, unless its commit takes longer.
const ACKNOWLEDGEMENT_DELAY: Duration = MAX_SHARING_DELAY.saturating_mul(2);
/// An acknowledgement's commit starts at least this long, plus twice the last commit's duration, before its response is
/// due.
const COMMIT_MARGIN: Duration = Duration::from_millis(10);

/// What a response waits for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum WriteKind {
    Put,
    /// A deletion or a receipt.
    Acknowledgement,
    /// Writes nothing, but must take as long as an acknowledgement, or a guard could recognize it.
    Cover,
}

struct DeferredResponse {
    request: RequestId,
    response: Response,
    /// `None` for a put, which is answered as soon as it is durable.
    release_time: Option<Instant>,
}

/// Responses whose commit has ended.
pub(crate) struct CommittedResponses {
    responses: Vec<DeferredResponse>,
    pub(super) duration: Duration,
}

struct RunningCommit {
    responses: BoxFuture<'static, CommittedResponses>,
    started_at: Instant,
    has_write: bool,
}

/// Keeps at most one commit in progress. The writes that arrive meanwhile form the next.
///
/// An acknowledgement shares the commit of the next put, if that comes in time. It is answered after
/// [`ACKNOWLEDGEMENT_DELAY`] either way. Only a real push follows a put, so a guard could tell it from cover by any
/// timing that depends on puts (`journal/store-batching.md`).
pub(super) struct GroupCommit {
    store: Arc<dyn Store>,
    waiting: Vec<DeferredResponse>,
    /// When the commit of `waiting` must be scheduled.
    commit_time: Option<Instant>,
    /// Whether `waiting` has a response that is not cover.
    has_write: bool,
    /// Whether the commit of `waiting` starts as soon as no other one runs.
    is_due: bool,
    running: Option<RunningCommit>,
    /// The committed responses that wait for their release time, earliest first.
    committed: VecDeque<DeferredResponse>,
    /// The duration of the last commit that had a write.
    last_duration: Duration,
    /// Whether release times are ignored.
    is_stopping: bool,
}

impl GroupCommit {
    pub(super) fn new(store: Arc<dyn Store>) -> Self {
        let (waiting, commit_time, has_write, is_due, running, committed, last_duration, is_stopping) =
            Default::default();
        Self { store, waiting, commit_time, has_write, is_due, running, committed, last_duration, is_stopping }
    }

    pub(super) fn is_full(&self) -> bool {
        self.waiting.len() >= MAX_WAITING_COUNT
    }

    /// Returns whether [`Self::wait_for_commit`] would complete without another call.
    pub(super) fn is_committing(&self) -> bool {
        self.running.is_some() || self.is_due
    }

    /// Returns the age of the running commit at `now`, or zero if none runs.
    pub(super) fn get_commit_age(&self, now: Instant) -> Duration {
        self.running.as_ref().map_or(Duration::ZERO, |running| now - running.started_at)
    }

    /// Withholds `response` until every earlier write is durable.
    pub(super) fn defer_response(&mut self, request: RequestId, response: Response, kind: WriteKind, now: Instant) {
        let sharing_delay =
            ACKNOWLEDGEMENT_DELAY.saturating_sub(COMMIT_MARGIN + 2 * self.last_duration).min(MAX_SHARING_DELAY);
        let commit_delay = match kind {
            WriteKind::Put => Duration::ZERO,
            WriteKind::Acknowledgement => sharing_delay,
            // A commit without a write ends at once, so it starts later.
            WriteKind::Cover => sharing_delay.max(self.last_duration),
        };
        self.commit_time = Some(self.commit_time.into_iter().fold(now + commit_delay, Instant::min));
        self.has_write |= kind != WriteKind::Cover;
        let release_time = (kind != WriteKind::Put).then(|| now + ACKNOWLEDGEMENT_DELAY);
        self.waiting.push(DeferredResponse { request, response, release_time });
    }

    /// Returns when [`Self::schedule_due_commit`] or [`Self::pop_due_response`] must next be called.
    pub(super) fn get_deadline(&self) -> Option<Instant> {
        let release_time = self.committed.front().and_then(|deferred| deferred.release_time);
        self.commit_time.filter(|_| !self.is_due).into_iter().chain(release_time).min()
    }

    /// Lets [`Self::wait_for_commit`] start the commit of the waiting responses, if that is due at `now`.
    pub(super) fn schedule_due_commit(&mut self, now: Instant) {
        self.is_due |= self.commit_time.is_some_and(|time| time <= now);
    }

    /// Ends every delay other than the commit itself.
    pub(super) fn start_shutdown(&mut self) {
        (self.is_due, self.is_stopping) = (!self.waiting.is_empty(), true);
    }

    /// Drives the next commit to its end, and never completes while none is scheduled. Cancel safe.
    pub(super) async fn wait_for_commit(&mut self) -> CommittedResponses {
        if !self.is_committing() {
            return std::future::pending().await;
        }
        let running = self.running.get_or_insert_with(|| {
            (self.is_due, self.commit_time) = (false, None);
            let responses = commit_writes(Arc::clone(&self.store), std::mem::take(&mut self.waiting)).boxed();
            RunningCommit { responses, started_at: Instant::now(), has_write: std::mem::take(&mut self.has_write) }
        });
        let responses = (&mut running.responses).await;
        if running.has_write {
            self.last_duration = running.started_at.elapsed();
        }
        self.running = None;
        responses
    }

    /// Passes `responses` on to [`Self::pop_due_response`].
    pub(super) fn finish_commit(&mut self, responses: CommittedResponses) {
        for deferred in responses.responses {
            let position = self.committed.partition_point(|other| other.release_time <= deferred.release_time);
            self.committed.insert(position, deferred);
        }
    }

    pub(super) fn pop_due_response(&mut self, now: Instant) -> Option<(RequestId, Response)> {
        let deferred =
            self.committed.pop_front_if(|deferred| self.is_stopping || deferred.release_time <= Some(now))?;
        Some((deferred.request, deferred.response))
    }
}

async fn commit_writes(store: Arc<dyn Store>, mut responses: Vec<DeferredResponse>) -> CommittedResponses {
    let started_at = Instant::now();
    if let Err(error) = store.commit().await {
        tracing::warn!(%error, request_count = responses.len(), "refusing writes after a failed commit");
        responses.iter_mut().for_each(|deferred| deferred.response = Response::Refused(error.to_refusal()));
    }
    CommittedResponses { responses, duration: started_at.elapsed() }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};

    use gullwing_protocol::genesis::Parameters;
    use gullwing_protocol::time::{Calendar, Timestamp};
    use gullwing_runtime::memory_disk::MemoryDisk;
    use gullwing_transport::onion::SequenceNumber;

    use super::WriteKind::{Acknowledgement, Cover, Put};
    use super::*;
    use crate::channels::ChannelHandle;
    use crate::store::{SlotStore, StoreError, StoreLimits};

    /// A store whose commit takes `sync_latency` if `has_write`.
    struct SlowStore {
        inner: SlotStore,
        sync_latency: Duration,
        has_write: AtomicBool,
        sync_count: AtomicU32,
    }

    impl SlowStore {
        async fn open(sync_latency: Duration) -> Arc<Self> {
            let (parameters, limits) =
                (Parameters::new(Calendar::new(Timestamp(0), 86_400_000)), StoreLimits { capacity_bytes: 0 });
            let inner = SlotStore::open(Arc::new(MemoryDisk::default()), &parameters, limits).await.unwrap();
            Arc::new(Self { inner, sync_latency, has_write: false.into(), sync_count: 0.into() })
        }
    }

    #[async_trait::async_trait]
    impl crate::store::StoreDecorator for SlowStore {
        fn inner(&self) -> &dyn Store {
            &self.inner
        }

        async fn commit(&self) -> Result<(), StoreError> {
            if self.has_write.swap(false, Ordering::Relaxed) {
                self.sync_count.fetch_add(1, Ordering::Relaxed);
                tokio::time::sleep(self.sync_latency).await;
            }
            Ok(())
        }
    }

    /// Returns the time of the response to each of `writes`, which have a kind and an arrival time, and the number of
    /// synchronizations. Times are in milliseconds after an earlier put's response.
    async fn measure_responses(sync_latency_ms: u64, writes: &[(WriteKind, u32)]) -> (Vec<u32>, u32) {
        let store = SlowStore::open(Duration::from_millis(sync_latency_ms)).await;
        let mut commit = GroupCommit::new(store.clone());
        let mut response_times = Vec::new();
        for writes in [&[(Put, 0)], writes] {
            response_times = vec![u32::MAX; writes.len()];
            for time_ms in 0.. {
                let now = Instant::now();
                for (index, &(kind, _)) in (0..).zip(writes).filter(|(_, (_, arrival_ms))| *arrival_ms == time_ms) {
                    store.has_write.fetch_or(kind != Cover, Ordering::Relaxed);
                    let request = RequestId { channel: ChannelHandle(0), number: SequenceNumber(index) };
                    commit.defer_response(request, Response::Saved, kind, now);
                }
                commit.schedule_due_commit(now);
                while let Some(responses) = commit.wait_for_commit().now_or_never() {
                    commit.finish_commit(responses);
                }
                while let Some((request, _)) = commit.pop_due_response(now) {
                    response_times[request.number.0 as usize] = time_ms;
                }
                if commit.get_deadline().is_none() && !commit.is_committing() {
                    break;
                }
                tokio::time::advance(Duration::from_millis(1)).await;
            }
        }
        (response_times, store.sync_count.load(Ordering::Relaxed) - 1)
    }

    #[tokio::test(start_paused = true)]
    async fn acknowledgements_share_the_commit_of_a_put_and_take_as_long_as_cover_without_one() {
        for (writes, expected) in [
            (&[(Cover, 0)][..], (vec![80], 0)),
            (&[(Acknowledgement, 0)], (vec![80], 1)),
            (&[(Acknowledgement, 0), (Cover, 10), (Acknowledgement, 30)], (vec![80, 90, 110], 1)),
            (&[(Acknowledgement, 0), (Put, 20)], (vec![80, 23], 1)),
            (&[(Cover, 0), (Put, 20), (Put, 78)], (vec![80, 23, 81], 2)),
        ] {
            assert_eq!(measure_responses(3, writes).await, expected, "writes={writes:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn on_a_slow_disk_an_acknowledgement_follows_its_commit_and_cover_takes_as_long() {
        for (sync_latency_ms, expected_ms) in [(30, 80), (70, 80), (200, 200)] {
            for kind in [Acknowledgement, Cover] {
                assert_eq!(measure_responses(sync_latency_ms, &[(kind, 0)]).await.0, [expected_ms], "kind={kind:?}");
            }
        }
    }
}
