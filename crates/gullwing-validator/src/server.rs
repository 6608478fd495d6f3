//! Serves the ledger API.

mod work_limit;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::BoxStream;
use futures::{FutureExt as _, SinkExt as _, StreamExt as _, TryStreamExt as _};
use gullwing_ledger::api::{
    Frame, LINK_IDLE_TIMEOUT, MAX_CONCURRENT_REQUESTS, Request, Response, get_directory_poll_timeout,
};
use gullwing_ledger::report::Query;
use gullwing_ledger::transaction::Transaction;
use gullwing_protocol::directory::{DirectoryView, UpdateCache};
use gullwing_protocol::genesis::Genesis;
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::signature::NodeId;
use gullwing_protocol::time::Timestamp;
use gullwing_transport::link::Link;
use gullwing_transport::link_tasks::LinkTasks;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::timeout;

use self::work_limit::WorkLimit;
use crate::checkpoint::CertifiedState;
use crate::mempool::Outcome;
use crate::service::Service;

const MAX_UNREGISTERED_LINK_COUNT: usize = 512;
const SEND_TIMEOUT: Duration = Duration::from_secs(30);
/// How long, and for how many blocks, a query waits for its height before it gets the newest certified state.
const QUERY_WAIT_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_QUERY_WAIT_BLOCKS: u64 = 8;
const HEALTH_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The bytes per second of one registered node's link, and of all other links together.
const NODE_WORK_RATE: u64 = 2 << 20;
const UNREGISTERED_WORK_RATE: u64 = 32 << 20;
/// What a request counts as besides its response, for the signatures that it may have.
const REQUEST_COST: usize = 32 << 10;

/// What all links share.
struct ServerState {
    service: Arc<Service>,
    updates: Mutex<UpdateCache>,
    unregistered_limit: WorkLimit,
}

/// A response whose content is built only when the link can take it, so that a link holds one large response at most.
enum LazyResponse {
    Ready(Response),
    /// Always the newest version, because an older one would evict the cached updates.
    Directory(watch::Receiver<Arc<DirectoryView>>, Timestamp),
    Answer(Arc<CertifiedState>, Query),
    Peer(io::Result<bytes::Bytes>),
    Genesis(Arc<Genesis>),
}

impl LazyResponse {
    fn into_response(self, updates: &Mutex<UpdateCache>) -> Response {
        match self {
            Self::Ready(response) => response,
            Self::Directory(view, since) => {
                Response::Directory(updates.lock().get_update(&view.borrow(), since).map(|bytes| bytes.to_vec()))
            }
            Self::Genesis(genesis) => Response::Genesis(Genesis::clone(&genesis).into()),
            Self::Peer(result) => Response::Peer(result.map(Vec::from).map_err(|error| error.to_string())),
            Self::Answer(state, query) => {
                Response::Answer(Box::new(state.report.answer_query(&query, state.signature)))
            }
        }
    }
}

pub(crate) async fn serve_links(service: Arc<Service>, mut links: BoxStream<'static, Link>) {
    let mut tasks =
        LinkTasks::new(MAX_UNREGISTERED_LINK_COUNT, service.inputs.network.get_descriptor_budget().max_link_count);
    let unregistered_limit = WorkLimit::new(UNREGISTERED_WORK_RATE);
    let state = Arc::new(ServerState { service: Arc::clone(&service), updates: Mutex::default(), unregistered_limit });
    loop {
        tokio::select! {
            biased;
            Some(()) = tasks.join_next() => {}
            Some(link) = links.next() => {
                let node = link.peer.filter(|id| service.is_registered(id));
                tasks.spawn_task(node, serve_link(Arc::clone(&state), link).map(drop));
            }
            else => return,
        }
        service.metrics.links.set(tasks.count_links() as i64);
    }
}

async fn serve_link(state: Arc<ServerState>, mut link: Link) -> io::Result<()> {
    let (service, peer, own_limit) = (&state.service, link.peer, WorkLimit::new(NODE_WORK_RATE));
    let select_limit =
        || if peer.is_some_and(|id| service.is_registered(&id)) { &own_limit } else { &state.unregistered_limit };
    // Each request is a task of its own. Otherwise a caller that stops reading could suspend a request that holds
    // the ledger's lock, and with it the execution of blocks.
    let mut requests = JoinSet::<(u64, LazyResponse)>::new();
    loop {
        tokio::select! {
            biased;
            Some(result) = requests.join_next() => {
                let (request_id, response) = result?;
                let build_frame = || encode_value(&Frame { request_id, body: response.into_response(&state.updates) });
                let frame = select_limit().run_work(build_frame, Vec::len).await;
                timeout(SEND_TIMEOUT, link.sink.send(frame.into())).await??;
            }
            frame = timeout(LINK_IDLE_TIMEOUT, link.stream.try_next()), if requests.len() < MAX_CONCURRENT_REQUESTS => {
                let Some(bytes) = frame?? else { return Ok(()) };
                select_limit().run_work(|| (), |()| REQUEST_COST).await;
                // Reading pauses while a block is applied, so that unchecked transactions do not accumulate.
                drop(service.ledger.read().await);
                let Frame { request_id, body } = borsh::from_slice(&bytes)?;
                let service = Arc::clone(service);
                requests.spawn(async move { (request_id, service.handle_request(peer, body).await) });
            }
        }
    }
}

impl Service {
    fn is_registered(&self, id: &NodeId) -> bool {
        self.relays.lock().contains_relay(id)
            || self.certified_directory.borrow().find_relay(id).is_some()
            || self.certified_directory.borrow().find_issuer(id).is_some()
            || self.get_peer_handler().is_some_and(|handler| handler.is_peer(id))
    }

    /// A validator that restarts without a quorum certifies no directory, but has replayed its blocks.
    async fn is_issuer(&self, id: &NodeId) -> bool {
        self.certified_directory.borrow().find_issuer(id).is_some()
            || self.ledger.read().await.directory().find_issuer(id).is_some()
    }

    async fn handle_request(&self, peer: Option<NodeId>, request: Request) -> LazyResponse {
        self.metrics.count_request(&request);
        match (request, peer) {
            (Request::Heartbeat, Some(relay)) => {
                let mut relays = self.relays.lock();
                relays.record_heartbeat(&relay);
                LazyResponse::Ready(relays.find_fault(&relay).map_or(Response::Acknowledged, Response::Fault))
            }
            (Request::Peer(request), peer) => LazyResponse::Peer(match self.get_peer_handler().zip(peer) {
                Some((handler, peer)) => handler.handle_request(peer, request).await,
                None => Err(io::ErrorKind::PermissionDenied.into()),
            }),
            (Request::AppendDebitLog(record), Some(id)) if self.is_issuer(&id).await => {
                self.debit_logs.lock().append_record(id, record);
                LazyResponse::Ready(Response::Acknowledged)
            }
            (Request::ReadDebitLog { end_position }, Some(id)) => {
                LazyResponse::Ready(Response::DebitLog(self.debit_logs.lock().read_page(&id, end_position)))
            }
            // An issuer that this validator does not know yet.
            (Request::AppendDebitLog(_) | Request::ReadDebitLog { .. }, _) => LazyResponse::Ready(Response::CatchingUp),
            (Request::Heartbeat | Request::Ping, _) => LazyResponse::Ready(Response::Acknowledged),
            (Request::GetTime, _) => LazyResponse::Ready(Response::Time(self.inputs.clock.now())),
            (Request::GetGenesis, _) => LazyResponse::Genesis(Arc::clone(&self.inputs.genesis)),
            (Request::GetRevocations(query), _) => {
                let segment = self.ledger.read().await.revocation_log().get_segment(query);
                LazyResponse::Ready(segment.map_or(Response::CatchingUp, Response::Revocations))
            }
            // A certified version is valid whoever serves it, and a client may have no other source.
            (Request::GetDirectory { since }, None) if self.certified_directory.borrow().version() > 0 => {
                self.wait_for_directory(since).await
            }
            _ if self.get_current_state().is_none() => LazyResponse::Ready(Response::CatchingUp),
            (Request::Submit(transaction), _) => LazyResponse::Ready(self.order_transaction(*transaction).await),
            (Request::GetDirectory { since }, _) => self.wait_for_directory(since).await,
            (Request::Query { query, min_height }, _) => self.wait_for_state(query, min_height).await,
        }
    }

    async fn order_transaction(&self, transaction: Transaction) -> Response {
        let Some(outcome) = self.admit_transaction(transaction, true).await else { return Response::Overloaded };
        while self.get_current_state().is_some() {
            if let Ok(Outcome { height, result }) = timeout(HEALTH_CHECK_INTERVAL, outcome.wait()).await.cloned() {
                return Response::Outcome { height, result };
            }
        }
        Response::CatchingUp
    }

    async fn wait_for_directory(&self, since: Timestamp) -> LazyResponse {
        let mut directory = self.certified_directory.subscribe();
        let poll_timeout = get_directory_poll_timeout(&self.inputs.genesis.parameters);
        let has_newer = timeout(poll_timeout, directory.wait_for(|view| view.timestamp() > since)).await.is_ok();
        if has_newer {
            LazyResponse::Directory(directory, since)
        } else {
            LazyResponse::Ready(Response::Directory(None))
        }
    }

    async fn wait_for_state(&self, query: Query, min_height: u64) -> LazyResponse {
        let finalized_height = self.ledger.read().await.height().max(self.committee.get_status().finalized_height);
        let height = min_height.clamp(finalized_height, finalized_height + MAX_QUERY_WAIT_BLOCKS);
        let mut states = self.certified_state.subscribe();
        let _ = timeout(
            QUERY_WAIT_TIMEOUT,
            states.wait_for(|state| state.as_ref().is_some_and(|state| state.height >= height)),
        )
        .await;
        self.get_current_state()
            .map_or(LazyResponse::Ready(Response::CatchingUp), |state| LazyResponse::Answer(state, query))
    }
}
