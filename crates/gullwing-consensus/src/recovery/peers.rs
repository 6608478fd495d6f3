//! The requests by which a validator learns the others' progress and downloads their snapshot.

use std::collections::HashMap;
use std::time::Duration;

use bytes::Bytes;
use commonware_codec::Encode as _;
use commonware_consensus::simplex::types::Certificate;
use commonware_consensus::types::Height;
use commonware_cryptography::certificate::Scheme as _;
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{Receiver as _, Recipients};
use futures::stream::FuturesUnordered;
use futures::{Stream, StreamExt as _, future};
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};

use super::evidence::EvidenceRecorder;
use super::message::{Message, Report, Request, Response};
use crate::archive::Archive;
use crate::execution::RETAINED_BLOCK_COUNT;
use crate::network::{Channel, SharedSender};
use crate::progress::SharedProgress;
use crate::scheme::GatedScheme;
use crate::snapshot::{Snapshot, SnapshotId};

const CHUNK_LENGTH: usize = 1 << 20;
const REPORT_RETRY_INTERVAL: Duration = Duration::from_millis(200);
const CHUNK_RETRY_INTERVAL: Duration = Duration::from_secs(3);

pub(crate) struct Peers {
    scheme: GatedScheme,
    recorder: EvidenceRecorder,
    archive: Archive,
    latest_snapshot: watch::Receiver<Option<Snapshot>>,
    progress: SharedProgress,
    sender: SharedSender,
    pending_requests: Mutex<HashMap<(PublicKey, u128), oneshot::Sender<Response>>>,
}

impl Peers {
    pub(crate) fn new(
        scheme: GatedScheme,
        recorder: EvidenceRecorder,
        archive: Archive,
        latest_snapshot: watch::Receiver<Option<Snapshot>>,
        progress: SharedProgress,
    ) -> Self {
        Self {
            scheme,
            recorder,
            archive,
            latest_snapshot,
            progress,
            sender: SharedSender::default(),
            pending_requests: Mutex::default(),
        }
    }

    /// Yields one report per peer, as each arrives.
    pub(super) fn request_reports(&self) -> impl Stream<Item = (&PublicKey, Report)> + Unpin + Send {
        let own_index = usize::from(self.scheme.get_own_index());
        let requests = FuturesUnordered::new();
        for (_, peer) in self.scheme.participants().iter().enumerate().filter(|(index, _)| *index != own_index) {
            requests.push(async move {
                match self.send_request(peer, Request::Report, REPORT_RETRY_INTERVAL).await {
                    Response::Report(report) => Some((peer, *report)),
                    _ => None,
                }
            });
        }
        requests.filter_map(future::ready).boxed()
    }

    /// Returns the part of `snapshot` that starts at `offset`, or `None` if `peer` does not have it.
    pub(super) async fn request_chunk(&self, peer: &PublicKey, snapshot: SnapshotId, offset: u64) -> Option<Bytes> {
        let expected_length = (snapshot.length - offset).min(CHUNK_LENGTH as u64);
        match self.send_request(peer, Request::Chunk { snapshot, offset }, CHUNK_RETRY_INTERVAL).await {
            Response::Chunk(chunk) => chunk.filter(|chunk| chunk.len() as u64 == expected_length),
            _ => None,
        }
    }

    /// Returns once `peer` has answered a new request.
    pub(crate) async fn ping_peer(&self, peer: &PublicKey) {
        self.send_request(peer, Request::Ping, REPORT_RETRY_INTERVAL).await;
    }

    async fn send_request(&self, peer: &PublicKey, request: Request, retry_interval: Duration) -> Response {
        let nonce = rand::random();
        let (sender, mut receiver) = oneshot::channel();
        {
            let mut pending_requests = self.pending_requests.lock();
            pending_requests.retain(|_, sender| !sender.is_closed());
            pending_requests.insert((peer.clone(), nonce), sender);
        }
        let message = Message::Request { nonce, request };
        loop {
            self.send_message(peer, &message);
            if let Ok(response) = tokio::time::timeout(retry_interval, &mut receiver).await {
                return response.expect("a sender is dropped unused only after its receiver");
            }
        }
    }

    fn send_message(&self, peer: &PublicKey, message: &Message) {
        let bytes = borsh::to_vec(message).expect("a vector accepts every write");
        self.sender.send_message(Recipients::One(peer.clone()), bytes.into());
    }

    /// Answers the peers' requests, and routes their responses.
    pub(crate) async fn serve_channel(&self, channel: Channel) {
        let mut receiver = self.sender.attach_channel(channel);
        // The snapshot that each peer is downloading, which a newer snapshot must not interrupt.
        let mut uploads = HashMap::new();
        while let Ok((peer, bytes)) = receiver.recv().await {
            match borsh::from_slice(bytes.as_ref()) {
                Ok(Message::Request { nonce, request }) => {
                    let response = match request {
                        Request::Report => Response::Report(Box::new(self.build_report(&peer).await)),
                        Request::Ping => Response::Pong,
                        Request::Chunk { snapshot, offset } => {
                            Response::Chunk(self.read_chunk(uploads.entry(peer.clone()).or_default(), snapshot, offset))
                        }
                    };
                    self.send_message(&peer, &Message::Response { nonce, response });
                }
                Ok(Message::Response { nonce, response }) => {
                    if let Some(sender) = self.pending_requests.lock().remove(&(peer, nonce)) {
                        let _ = sender.send(response);
                    }
                }
                Err(error) => tracing::debug!(%peer, %error, "ignoring a malformed recovery message"),
            }
        }
    }

    async fn build_report(&self, peer: &PublicKey) -> Report {
        let peer_index = self.scheme.participants().position(peer).expect("the network admits validators only");
        let (snapshot, certificate) =
            self.latest_snapshot.borrow().as_ref().map(|snapshot| (snapshot.id, snapshot.certificate)).unzip();
        let floor = self.find_floor(snapshot.map_or(0, |snapshot| snapshot.position.height)).await;
        let applied_finalization = self.find_floor(self.progress.get().applied.height).await;
        Report {
            evidence: self.recorder.get_evidence(peer_index),
            snapshot,
            snapshot_certificate: certificate.flatten(),
            floor,
            applied_finalization,
        }
    }

    /// Searches downwards from `height`, because a block that was finalized through a descendant has no certificate.
    async fn find_floor(&self, height: u64) -> Option<Bytes> {
        for height in (height.saturating_sub(RETAINED_BLOCK_COUNT)..=height).rev() {
            if let Some(finalization) = self.archive.get_finalization(Height::new(height)).await {
                return Some(Certificate::Finalization(finalization).encode());
            }
        }
        None
    }

    fn read_chunk(&self, upload: &mut Option<Snapshot>, id: SnapshotId, offset: u64) -> Option<Bytes> {
        let candidates = [upload.take(), self.latest_snapshot.borrow().clone()];
        let snapshot = candidates.into_iter().flatten().find(|snapshot| snapshot.id == id)?;
        let remainder = snapshot.bytes.get(usize::try_from(offset).ok()?..)?;
        let chunk = snapshot.bytes.slice_ref(remainder.chunks(CHUNK_LENGTH).next()?);
        *upload = (chunk.len() < remainder.len()).then_some(snapshot);
        Some(chunk)
    }
}
