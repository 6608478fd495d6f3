//! The issuer's end of links and onion channels.

use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt as _;
use futures::stream::BoxStream;
use gullwing_protocol::directory::DirectoryView;
use gullwing_runtime::clock::Clock as _;
use gullwing_transport::cell::{Cell, CircuitTag, ForwardFailure, RelaySet};
use gullwing_transport::link::{FrameStream, Link, write_frames};
use gullwing_transport::link_tasks::LinkTasks;
use gullwing_transport::onion::{DestinationLayer, OnionError, OnionSecret, ServerChannel};
use rand::SeedableRng as _;
use rand::rngs::StdRng;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Duration, timeout};

use crate::service::Service;

/// About 75 MB. It holds a link of every relay, in case the issuer starts while the validators are unreachable and
/// knows only the genesis directory.
const MAX_UNREGISTERED_LINK_COUNT: usize = 4096;
/// A link without a frame for this long is closed. Relays reopen links on demand.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);
/// The requests of listed relays in progress: 2 MB, or 1.5 core-seconds of signing. Further requests are refused
/// unopened.
const MAX_REQUEST_COUNT: usize = 1024;
/// The requests in progress of one listed relay's link, and of all other identities together.
const MAX_SOURCE_REQUEST_COUNT: usize = 128;

struct Endpoint {
    service: Arc<Service>,
    onion_secret: OnionSecret,
}

/// The limits that apply to the requests of one link.
struct RequestLimits {
    own: Arc<Semaphore>,
    shared: Arc<Semaphore>,
}

impl RequestLimits {
    fn try_acquire(&self) -> Option<[OwnedSemaphorePermit; 2]> {
        let [own, shared] = [&self.own, &self.shared].map(|limit| Arc::clone(limit).try_acquire_owned().ok());
        Some([own?, shared?])
    }
}

/// Serves each of `links` until the future is dropped. Each request is a task, so a multi-thread runtime signs
/// on all its workers.
pub(crate) async fn serve_links(
    service: Arc<Service>,
    mut links: BoxStream<'static, Link>,
    directory: watch::Receiver<Arc<DirectoryView>>,
    max_link_count: usize,
    mut rng: StdRng,
) {
    let onion_secret = OnionSecret::derive(&service.identity);
    let endpoint = Arc::new(Endpoint { service, onion_secret });
    let create_limit = |request_count| Arc::new(Semaphore::new(request_count));
    let [listed_limit, unlisted_limit] = [MAX_REQUEST_COUNT, MAX_SOURCE_REQUEST_COUNT].map(create_limit);
    let mut tasks = LinkTasks::new(MAX_UNREGISTERED_LINK_COUNT, max_link_count);
    loop {
        let link = tokio::select! {
            biased;
            Some(()) = tasks.join_next() => continue,
            Some(link) = links.next() => link,
            else => return,
        };
        // A link without an identity is a client's, and clients reach an issuer only through a circuit.
        if let Some(peer) = link.peer {
            let relay = directory.borrow().find_relay(&peer).map(|relay| relay.node.id);
            let shared = Arc::clone(if relay.is_some() { &listed_limit } else { &unlisted_limit });
            let limits = RequestLimits { own: create_limit(MAX_SOURCE_REQUEST_COUNT), shared };
            tasks.spawn_task(relay, Arc::clone(&endpoint).serve_link(link, limits, StdRng::from_rng(&mut rng)));
        }
    }
}

impl Endpoint {
    async fn serve_link(self: Arc<Self>, link: Link, limits: RequestLimits, rng: StdRng) {
        let (responses, queue) = mpsc::channel(MAX_REQUEST_COUNT);
        tokio::select! {
            biased;
            _ = write_frames(queue, link.sink) => {}
            () = self.read_cells(link.stream, responses, limits, rng) => {}
        }
    }

    async fn read_cells(
        self: Arc<Self>,
        mut stream: FrameStream,
        responses: mpsc::Sender<Bytes>,
        limits: RequestLimits,
        mut rng: StdRng,
    ) {
        let mut requests = JoinSet::new();
        while let Ok(Some(Ok(frame))) = timeout(IDLE_TIMEOUT, stream.next()).await {
            while requests.try_join_next().is_some() {}
            match Cell::decode(&frame) {
                Ok(Cell::StatusRequest) => queue_cell(
                    &responses,
                    &Cell::Status {
                        time: self.service.clock.now(),
                        directory_version: 0,
                        queueing_delay_ms: 0,
                        silent_relays: RelaySet::default(),
                        revocations: None,
                    },
                ),
                Ok(Cell::ToDestination { tag, layer }) => {
                    let Some(permits) = limits.try_acquire() else {
                        queue_cell(&responses, &Cell::FromDestination { tag, layer: Err(ForwardFailure::Overloaded) });
                        continue;
                    };
                    let (endpoint, responses, rng) = (Arc::clone(&self), responses.clone(), StdRng::from_rng(&mut rng));
                    requests.spawn(async move {
                        if let Ok(response) = endpoint.respond_to_layer(tag, &layer, rng).await {
                            queue_cell(&responses, &response);
                        }
                        drop(permits);
                    });
                }
                Ok(_) => {}
                Err(_) => return,
            }
        }
    }

    /// Channels are not cached: the key agreement is a small part of a request's cost, and a replayed request
    /// debits nothing.
    async fn respond_to_layer(&self, tag: CircuitTag, layer: &[u8], mut rng: StdRng) -> Result<Cell, OnionError> {
        type Channel = ServerChannel<DestinationLayer>;
        let mut channel = Channel::accept(&self.onion_secret, &Channel::read_channel_id(layer)?)?;
        let (sequence_number, request) = channel.open_request(layer)?;
        let response = self.service.handle_request(request).await;
        Ok(Cell::FromDestination { tag, layer: Ok(channel.seal_response(&(sequence_number, response), &mut rng)?) })
    }
}

/// Drops `cell` if the link's queue is full. The client retries.
fn queue_cell(responses: &mpsc::Sender<Bytes>, cell: &Cell) {
    let _ = responses.try_send(cell.encode());
}
