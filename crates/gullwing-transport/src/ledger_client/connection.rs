//! Concurrent requests on one link to one validator.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt as _;
use gullwing_ledger::api::{Frame, LINK_IDLE_TIMEOUT, MAX_CONCURRENT_REQUESTS, Request, Response};
use gullwing_protocol::genesis::ValidatorEntry;
use gullwing_protocol::hash::encode_value;
use parking_lot::Mutex;
use tokio::sync::{MutexGuard, Semaphore, mpsc, oneshot};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::link::{FrameStream, Link, LinkProtocol, Network, write_frames};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// Covers a resolver that waits for two silent name servers, twice.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(25);
/// How long after a failure a validator is asked last.
const FAILURE_PENALTY: Duration = Duration::from_secs(30);
/// A submission that waits this long is followed by a ping, which distinguishes a slow answer from a dead link.
const LIVENESS_CHECK_DELAY: Duration = Duration::from_secs(1);
const LIVENESS_TIMEOUT: Duration = Duration::from_secs(4);
/// The slowest upload, in bytes per second, for which a liveness check allows.
const MIN_UPLOAD_RATE: u64 = 4 << 10;
/// A submission of this many bytes is an upload, and holds the [`UploadLock`] until it has arrived.
const MIN_UPLOAD_LENGTH: usize = 16 << 10;

/// Serializes a node's uploads to all validators. They share its uplink, and each timeout assumes the whole rate.
pub(super) type UploadLock = Arc<tokio::sync::Mutex<()>>;

/// At most one link to one validator, opened on demand.
pub struct ValidatorConnection {
    entry: ValidatorEntry,
    network: Arc<dyn Network>,
    connect_timeout: Duration,
    /// Locked while connecting, so that concurrent requests share one link.
    session: tokio::sync::Mutex<Option<Arc<Session>>>,
    failed_at: Mutex<Option<Instant>>,
    upload_lock: UploadLock,
}

impl ValidatorConnection {
    /// Returns a connection without a link.
    pub fn new(entry: ValidatorEntry, network: Arc<dyn Network>) -> Self {
        Self {
            entry,
            network,
            session: tokio::sync::Mutex::default(),
            failed_at: Mutex::default(),
            connect_timeout: CONNECT_TIMEOUT,
            upload_lock: UploadLock::default(),
        }
    }

    pub(super) fn with_upload_lock(self, upload_lock: UploadLock) -> Self {
        Self { upload_lock, ..self }
    }

    /// Replaces the timeout of a new link, whose default suits a node without a proxy.
    pub fn with_connect_timeout(self, connect_timeout: Duration) -> Self {
        Self { connect_timeout, ..self }
    }

    /// Returns the validator's identity and addresses.
    pub fn entry(&self) -> &ValidatorEntry {
        &self.entry
    }

    /// Returns the `host:port` of the validator's API.
    pub fn address(&self) -> &str {
        &self.entry.address
    }

    /// Returns whether a link is open.
    pub fn is_connected(&self) -> bool {
        self.session.try_lock().is_ok_and(|session| session.as_ref().is_some_and(|session| session.is_usable()))
    }

    pub(super) fn has_failed_recently(&self) -> bool {
        self.has_failed_within(FAILURE_PENALTY)
    }

    /// Returns whether the last request failed, less than `duration` ago.
    pub fn has_failed_within(&self, duration: Duration) -> bool {
        self.failed_at.lock().is_some_and(|time| time.elapsed() < duration)
    }

    /// Waits for earlier uploads if `request` is one, connects if necessary, and then waits up to `timeout` for the
    /// response, which is not verified.
    pub async fn send_request(&self, request: &Request, timeout: Duration) -> io::Result<Response> {
        let result = async {
            if !self.is_connected() {
                tokio::time::timeout(LOOKUP_TIMEOUT, self.network.prefetch_address(&self.entry.address)).await??;
            }
            let is_upload =
                matches!(request, Request::Submit(_)) && borsh::object_length(request)? >= MIN_UPLOAD_LENGTH;
            let upload_guard = if is_upload { Some(self.upload_lock.lock().await) } else { None };
            let session = tokio::time::timeout(self.connect_timeout, self.open_session()).await??;
            session.send_request(request, timeout, upload_guard).await
        }
        .await;
        *self.failed_at.lock() = result.is_err().then(Instant::now);
        result
    }

    async fn open_session(&self) -> io::Result<Arc<Session>> {
        let mut slot = self.session.lock().await;
        if let Some(session) = slot.as_ref().filter(|session| session.is_usable()) {
            return Ok(Arc::clone(session));
        }
        *slot = None;
        let link = self.network.connect(self.entry.id, &self.entry.address, LinkProtocol::Ledger).await?;
        Ok(Arc::clone(slot.insert(Arc::new(Session::start(link)))))
    }
}

struct PendingRequest {
    /// The length of its frame, or zero once the response to a later request shows that it has arrived.
    queued_length: u64,
    response: oneshot::Sender<Response>,
}

type PendingRequests = Mutex<BTreeMap<u64, PendingRequest>>;

struct Session {
    frames: mpsc::Sender<Bytes>,
    pending_requests: Arc<PendingRequests>,
    next_request_id: AtomicU64,
    /// Leaves the validator one free slot, in which it answers liveness checks.
    request_slots: Semaphore,
    /// When the validator may close the link as idle, or `None` if the last request failed.
    expires_at: Mutex<Option<Instant>>,
    _task: AbortOnDropHandle<io::Result<()>>,
}

fn compute_expiry() -> Instant {
    Instant::now() + LINK_IDLE_TIMEOUT / 2
}

impl Session {
    fn start(link: Link) -> Self {
        let (frames, queue) = mpsc::channel(MAX_CONCURRENT_REQUESTS);
        let pending_requests = Arc::default();
        let responses = route_responses(link.stream, Arc::clone(&pending_requests));
        let task = tokio::spawn(async move {
            tokio::select! {
                biased;
                result = responses => result,
                result = write_frames(queue, link.sink) => result,
            }
        });
        Self {
            frames,
            pending_requests,
            next_request_id: AtomicU64::new(0),
            request_slots: Semaphore::new(MAX_CONCURRENT_REQUESTS - 1),
            expires_at: Mutex::new(Some(compute_expiry())),
            _task: AbortOnDropHandle::new(task),
        }
    }

    fn is_usable(&self) -> bool {
        !self.frames.is_closed() && *self.expires_at.lock() > Some(Instant::now())
    }

    async fn send_request(
        &self,
        request: &Request,
        timeout: Duration,
        upload_guard: Option<MutexGuard<'_, ()>>,
    ) -> io::Result<Response> {
        let exchange = async {
            let _slot = self.request_slots.acquire().await;
            if upload_guard.is_some() {
                // Behind the upload, a ping would take much longer to detect a dead link.
                self.send_ping().await?;
            }
            tokio::select! {
                biased;
                result = self.exchange_frames(request) => result,
                Err(error) = self.check_liveness(upload_guard), if matches!(request, Request::Submit(_)) => Err(error),
            }
        };
        let result = tokio::time::timeout(timeout, exchange).await.unwrap_or_else(|elapsed| Err(elapsed.into()));
        *self.expires_at.lock() = result.is_ok().then(compute_expiry);
        result
    }

    /// Checks the link after a submission, and releases `upload_guard` once that has arrived.
    async fn check_liveness(&self, upload_guard: Option<MutexGuard<'_, ()>>) -> io::Result<Response> {
        if let Some(_upload_guard) = upload_guard {
            self.send_ping().await?;
        }
        tokio::time::sleep(LIVENESS_CHECK_DELAY).await;
        self.send_ping().await
    }

    async fn send_ping(&self) -> io::Result<Response> {
        let queued_length: u64 = self.pending_requests.lock().values().map(|request| request.queued_length).sum();
        let timeout = LIVENESS_TIMEOUT + Duration::from_secs(queued_length / MIN_UPLOAD_RATE);
        tokio::time::timeout(timeout, self.exchange_frames(&Request::Ping)).await?
    }

    async fn exchange_frames(&self, request: &Request) -> io::Result<Response> {
        let request_id = self.next_request_id.fetch_add(1, Ordering::Relaxed);
        let frame = encode_value(&Frame { request_id, body: request });
        let (response, receiver) = oneshot::channel();
        {
            let mut pending_requests = self.pending_requests.lock();
            pending_requests.retain(|_, request| !request.response.is_closed());
            pending_requests.insert(request_id, PendingRequest { queued_length: frame.len() as u64, response });
        }
        let _ = self.frames.send(frame.into()).await;
        tokio::select! {
            biased;
            Ok(response) = receiver => Ok(response),
            () = self.frames.closed() => Err(io::Error::new(io::ErrorKind::ConnectionAborted, "the link closed")),
        }
    }
}

async fn route_responses(mut stream: FrameStream, pending_requests: Arc<PendingRequests>) -> io::Result<()> {
    while let Some(bytes) = stream.try_next().await? {
        let Frame { request_id, body } = borsh::from_slice(&bytes)?;
        let mut pending_requests = pending_requests.lock();
        pending_requests.range_mut(..request_id).for_each(|(_, request)| request.queued_length = 0);
        if let Some(request) = pending_requests.remove(&request_id) {
            let _ = request.response.send(body);
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use async_trait::async_trait;
    use gullwing_protocol::signature::NodeId;

    use super::*;
    use crate::socket::{ByteStream, Sockets};
    use crate::tls::TlsNetwork;

    /// Its first name server is silent, and every host refuses connections.
    struct SlowResolver;

    #[async_trait]
    impl Sockets for SlowResolver {
        async fn resolve_candidates(&self, _: &str) -> io::Result<Vec<String>> {
            tokio::time::sleep(Duration::from_millis(5010)).await;
            Ok(vec!["192.0.2.1:1".into()])
        }

        async fn connect(&self, _: &str) -> io::Result<Box<dyn ByteStream>> {
            Err(io::ErrorKind::ConnectionRefused.into())
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_connect_timeout_excludes_the_name_lookup() {
        let address = String::from("validator.test:1");
        let entry = ValidatorEntry { id: NodeId([0; 32]), consensus_address: address.clone(), address };
        let connection = ValidatorConnection::new(entry, Arc::new(TlsNetwork::for_client(Arc::new(SlowResolver))));
        let result = connection.send_request(&Request::GetTime, Duration::MAX).await;
        assert_eq!(result.err().map(|error| error.kind()), Some(io::ErrorKind::ConnectionRefused));
    }
}
