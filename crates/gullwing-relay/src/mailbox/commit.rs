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

/// Responses that a commit has released.
pub(crate) struct CommittedResponses(pub(super) Vec<(RequestId, Response)>);

/// Keeps at most one commit in progress. The writes that arrive meanwhile form the next.
pub(super) struct GroupCommit {
    store: Arc<dyn Store>,
    waiting: Vec<(RequestId, Response)>,
    running: Option<BoxFuture<'static, CommittedResponses>>,
    started_at: Option<Instant>,
    last_duration: Duration,
}

impl GroupCommit {
    pub(super) fn new(store: Arc<dyn Store>) -> Self {
        Self { store, waiting: Vec::new(), running: None, started_at: None, last_duration: Duration::ZERO }
    }

    pub(super) fn is_full(&self) -> bool {
        self.waiting.len() >= MAX_WAITING_COUNT
    }

    pub(super) fn is_idle(&self) -> bool {
        self.running.is_none() && self.waiting.is_empty()
    }

    /// Returns how long the last commit took.
    pub(super) fn last_duration(&self) -> Duration {
        self.last_duration
    }

    /// Withholds `response` until every earlier write is durable.
    pub(super) fn defer_response(&mut self, request: RequestId, response: Response) {
        self.waiting.push((request, response));
    }

    /// Drives the next commit to its end, and never completes while no response waits. Cancel safe.
    pub(super) async fn wait_for_commit(&mut self) -> CommittedResponses {
        if self.is_idle() {
            return std::future::pending().await;
        }
        let running = self
            .running
            .get_or_insert_with(|| commit_writes(Arc::clone(&self.store), std::mem::take(&mut self.waiting)).boxed());
        let started_at = *self.started_at.get_or_insert_with(Instant::now);
        let responses = running.await;
        (self.started_at, self.last_duration) = (None, started_at.elapsed());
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
