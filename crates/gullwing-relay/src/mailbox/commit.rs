//! Group commit: a response waits for a commit that started after its write.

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

/// What a response waits for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum WriteKind {
    /// A put, a deletion or a receipt.
    Real,
    /// Writes nothing, but must take as long as an acknowledgement, or a guard could recognize it.
    Cover,
}

/// Responses that a commit has released.
pub(crate) struct CommittedResponses(pub(super) Vec<(RequestId, Response)>);

struct RunningCommit {
    responses: BoxFuture<'static, CommittedResponses>,
    started_at: Instant,
    has_write: bool,
}

/// Keeps at most one commit in progress. The writes that arrive meanwhile form the next.
///
/// No acknowledgement waits for a put. Only a real push follows one, so a guard could tell it from cover by that wait
/// (`journal/store-batching.md`).
pub(super) struct GroupCommit {
    store: Arc<dyn Store>,
    waiting: Vec<(RequestId, Response)>,
    /// Whether `waiting` has a response that is not cover.
    has_write: bool,
    /// Whether the commit of `waiting` starts as soon as no other one runs.
    is_due: bool,
    running: Option<RunningCommit>,
    /// When the oldest of `waiting` arrived.
    waiting_since: Instant,
    /// The duration of the last commit that had a write.
    last_duration: Duration,
}

impl GroupCommit {
    pub(super) fn new(store: Arc<dyn Store>) -> Self {
        Self {
            store,
            waiting: Vec::new(),
            has_write: false,
            is_due: false,
            running: None,
            waiting_since: Instant::now(),
            last_duration: Duration::ZERO,
        }
    }

    pub(super) fn is_full(&self) -> bool {
        self.waiting.len() >= MAX_WAITING_COUNT
    }

    /// Returns whether [`Self::wait_for_commit`] would complete without another call.
    pub(super) fn is_committing(&self) -> bool {
        self.running.is_some() || self.is_due
    }

    /// Withholds `response` until every earlier write is durable.
    pub(super) fn defer_response(&mut self, request: RequestId, response: Response, kind: WriteKind, now: Instant) {
        if self.waiting.is_empty() {
            self.waiting_since = now;
        }
        self.waiting.push((request, response));
        self.has_write |= kind != WriteKind::Cover;
    }

    /// Returns when [`Self::schedule_commit`] must be called for the waiting responses.
    pub(super) fn get_deadline(&self) -> Option<Instant> {
        // A commit without a write ends at once, so it starts later.
        let cover_delay = if self.has_write { Duration::ZERO } else { self.last_duration };
        (!self.is_due && !self.waiting.is_empty()).then(|| self.waiting_since + cover_delay)
    }

    /// Lets [`Self::wait_for_commit`] start the commit of the waiting responses.
    pub(super) fn schedule_commit(&mut self) {
        self.is_due = !self.waiting.is_empty();
    }

    /// Drives the next commit to its end, and never completes while none is scheduled. Cancel safe.
    pub(super) async fn wait_for_commit(&mut self) -> CommittedResponses {
        if !self.is_committing() {
            return std::future::pending().await;
        }
        let running = self.running.get_or_insert_with(|| {
            self.is_due = false;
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
}

async fn commit_writes(store: Arc<dyn Store>, mut responses: Vec<(RequestId, Response)>) -> CommittedResponses {
    if let Err(error) = store.commit().await {
        tracing::warn!(%error, request_count = responses.len(), "refusing writes after a failed commit");
        responses.iter_mut().for_each(|(_, response)| *response = Response::Refused(error.to_refusal()));
    }
    CommittedResponses(responses)
}

#[cfg(test)]
mod tests {
    use gullwing_protocol::genesis::Parameters;
    use gullwing_protocol::time::{Calendar, Timestamp};
    use gullwing_runtime::memory_disk::MemoryDisk;
    use gullwing_transport::onion::SequenceNumber;

    use super::WriteKind::{Cover, Real};
    use super::*;
    use crate::channels::ChannelHandle;
    use crate::store::{SlotStore, StoreLimits};

    /// Returns how long responses of `kinds` wait for their commit to start, after one that took 3 ms.
    async fn measure_delay_ms(commit: &mut GroupCommit, kinds: &[WriteKind]) -> u128 {
        let (request, now) = (RequestId { channel: ChannelHandle(0), number: SequenceNumber(0) }, Instant::now());
        commit.last_duration = Duration::from_millis(3);
        kinds.iter().for_each(|&kind| commit.defer_response(request, Response::Saved, kind, now));
        assert!(commit.wait_for_commit().now_or_never().is_none());
        let delay = commit.get_deadline().unwrap() - now;
        commit.schedule_commit();
        assert_eq!(commit.wait_for_commit().await.0.len(), kinds.len());
        delay.as_millis()
    }

    #[tokio::test(start_paused = true)]
    async fn cover_takes_as_long_as_a_commit_and_no_wait_depends_on_an_earlier_write() {
        let (parameters, limits) =
            (Parameters::new(Calendar::new(Timestamp(0), 86_400_000)), StoreLimits { capacity_bytes: 0 });
        let store = SlotStore::open(Arc::new(MemoryDisk::default()), &parameters, limits).await.unwrap();
        let commit = &mut GroupCommit::new(Arc::new(store));
        for (kinds, expected_ms) in [(&[Cover][..], 3), (&[Real], 0), (&[Real], 0), (&[Cover], 3), (&[Cover, Real], 0)]
        {
            assert_eq!(measure_delay_ms(commit, kinds).await, expected_ms, "kinds={kinds:?}");
        }
    }
}
