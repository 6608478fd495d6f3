//! Requests to peers over lossy links: batching per peer, flow control, retransmission and failure detection.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::hash::encode_value;
use gullwing_runtime::backoff::Backoff;
use gullwing_runtime::traffic_budget::{Retry, SampleSource, TrafficBudget};
use parking_lot::Mutex;
use rand::Rng as _;
use rand::rngs::StdRng;
use tokio::sync::{Notify, Semaphore, mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};

use super::ReplicationMetrics;
use super::wire::{Header, Message, Request, Response, encode_packets};
use crate::store::{GroupId, Inventory};

/// How long a message waits for others to the same peer.
const BATCH_DELAY: Duration = Duration::from_millis(3);
const TRANSMISSION_COUNT: u32 = 3;
/// The bounds of the retransmission interval, which is otherwise three times the median round-trip time. The queueing
/// delay extends it.
const MIN_RETRANSMISSION_INTERVAL: Duration = Duration::from_millis(700);
const MAX_RETRANSMISSION_INTERVAL: Duration = Duration::from_secs(3);
/// The least time that a request takes to time out.
pub(super) const MIN_REQUEST_TIMEOUT: Duration = MIN_RETRANSMISSION_INTERVAL.saturating_mul(TRANSMISSION_COUNT);
/// For how long after a timeout requests to a silent peer fail without being sent.
const SILENCE_BACKOFF: Duration = Duration::from_secs(2);
/// The expected length of the responses that one peer may have outstanding, in bytes: about 48 cells.
const WINDOW_LENGTH: usize = 64_000;
/// The upper bound of [`RpcState::erasure_credit`].
const MAX_ERASURE_CREDIT: usize = 128;

/// How long a request waits, before and after it is sent.
#[derive(Clone, Copy)]
pub(super) struct RequestOptions {
    /// Whether it waits for the repair window.
    pub is_paced: bool,
    /// Whether a request of [`TrafficClass::Repair`] gets the grace period, because the repair needs this peer.
    pub is_peer_required: bool,
}

/// The kind of traffic, for the metrics.
#[derive(Clone, Copy)]
pub(super) enum TrafficClass {
    AntiEntropy,
    Repair,
}

impl Request {
    pub(super) fn get_traffic_class(&self) -> TrafficClass {
        match self {
            Self::ProbeEnvelope(_) | Self::GetManifest(_) | Self::GetTerm(_) => TrafficClass::Repair,
            _ => TrafficClass::AntiEntropy,
        }
    }

    fn is_tombstone_query(&self) -> bool {
        matches!(self, Self::SplitRange(Inventory::Tombstones, _) | Self::ListTombstones(_) | Self::FindTombstones(_))
    }

    fn estimate_response_length(&self) -> u32 {
        match self {
            Self::GetSummary
            | Self::StartTurn
            | Self::StartRound { .. }
            | Self::ProbeEnvelope(_)
            | Self::CheckAbandonedSeals(_) => 100,
            Self::SplitRange(..) => 250,
            Self::GetTerm(_) => 500,
            Self::GetManifest(_) | Self::ListHints => 850,
            Self::ListFragments(_) | Self::ListTombstones(_) | Self::FindTombstones(_) | Self::AddHint(_) => 1300,
        }
    }
}

/// What is known of a peer's liveness.
#[derive(Clone, Copy, Default)]
pub(super) struct PeerStatus {
    /// The header of its last packet.
    pub header: Header,
    last_seen_at: Option<Instant>,
    /// The start of the first and the end of the last request that timed out since its last packet.
    silence: Option<(Instant, Instant)>,
    /// The first timeout since its last packet that has not counted, because the grace period had not passed.
    overdue_since: Option<Instant>,
}

impl PeerStatus {
    pub(crate) fn was_seen_within(&self, duration: Duration) -> bool {
        self.silence.is_none() && self.last_seen_at.is_some_and(|time| time.elapsed() < duration)
    }

    pub(crate) fn get_silence_start(&self) -> Option<Instant> {
        self.silence.map(|(start, _)| start)
    }

    /// Returns for how long requests to the peer have timed out, or `None` if it has sent a packet since.
    pub(crate) fn get_silence_duration(&self) -> Option<Duration> {
        self.silence.map(|(start, end)| end - start)
    }
}

/// Consecutive timeouts between which a peer's packets arrived. After more than one, its link is probably congested,
/// and the requests of a thousand members would keep it so.
#[derive(Clone, Copy)]
struct TimeoutSeries {
    count: u32,
    last_timeout_at: Instant,
}

struct Peer {
    status: PeerStatus,
    timeouts: Option<TimeoutSeries>,
    /// The highest [`Header::store_version`] of its packets.
    max_store_version: u32,
    window: Arc<Semaphore>,
    /// Terms have their own window: a helper answers only after its own probes, which would otherwise wait behind
    /// its own requests for terms.
    term_window: Arc<Semaphore>,
}

impl Default for Peer {
    fn default() -> Self {
        let [window, term_window] = [(); 2].map(|()| Arc::new(Semaphore::new(WINDOW_LENGTH)));
        Self { status: PeerStatus::default(), timeouts: None, max_store_version: 0, window, term_window }
    }
}

#[derive(Default)]
struct RpcState {
    next_id: u32,
    peers: BTreeMap<RelayIndex, Peer>,
    pending_requests: HashMap<(RelayIndex, u32), oneshot::Sender<Response>>,
    outbox: BTreeMap<RelayIndex, Vec<Vec<u8>>>,
    /// The number of tombstone queries that may bypass the repair window: one for each fragment that a peer's tombstone
    /// has erased. A long path is indistinguishable from congestion, and must not stop deletion.
    erasure_credit: usize,
}

pub(super) struct Rpc {
    state: Mutex<RpcState>,
    message_queued: Notify,
    /// For how long requests to a congested peer fail without being sent, from its second timeout on.
    congestion_backoff: Backoff,
    /// For how long after its last timeout a request still waits for a peer that is not known to be silent. A failure
    /// makes every member of each of the peer's groups run rounds, so a late response must not count as one.
    grace_period: Duration,
    /// The first rounds have no grace period, because fetches wait for them.
    started_at: Instant,
    budget: TrafficBudget,
    metrics: ReplicationMetrics,
}

impl Rpc {
    pub(crate) fn new(
        rng: &mut StdRng,
        max_backoff: Duration,
        grace_period: Duration,
        budget: TrafficBudget,
        metrics: ReplicationMetrics,
    ) -> Self {
        // A random first id keeps a late response to the previous process from matching a request of this one.
        let state = RpcState { next_id: rng.next_u32(), ..RpcState::default() };
        let congestion_backoff = Backoff::new(max_backoff / 4, max_backoff);
        Self {
            state: Mutex::new(state),
            message_queued: Notify::new(),
            congestion_backoff,
            grace_period,
            started_at: Instant::now(),
            budget,
            metrics,
        }
    }

    pub(crate) fn get_peer_status(&self, peer: RelayIndex) -> PeerStatus {
        self.state.lock().peers.get(&peer).map(|peer| peer.status).unwrap_or_default()
    }

    /// Returns the median of the directory versions that peers have reported.
    pub(crate) fn estimate_directory_version(&self) -> u64 {
        let state = self.state.lock();
        let statuses = state.peers.values().map(|peer| peer.status).filter(|status| status.last_seen_at.is_some());
        let mut versions: Vec<_> = statuses.map(|status| status.header.directory_version).collect();
        versions.sort_unstable();
        versions.get(versions.len() / 2).copied().unwrap_or(0)
    }

    /// Returns the response of `peer` to `request`, or `None` after a timeout.
    pub(crate) async fn call_peer(&self, peer: RelayIndex, group: GroupId, request: Request) -> Option<Response> {
        // A hint completes a send.
        let is_exempt =
            matches!(request, Request::AddHint(_)) || (request.is_tombstone_query() && self.spend_erasure_credit());
        self.send_request(peer, group, request, RequestOptions { is_paced: !is_exempt, is_peer_required: false }).await
    }

    pub(crate) fn add_erasure_credit(&self) {
        let credit = &mut self.state.lock().erasure_credit;
        *credit = MAX_ERASURE_CREDIT.min(*credit + 1);
    }

    fn spend_erasure_credit(&self) -> bool {
        let (is_limited, credit) = (self.budget.is_repair_limited(), &mut self.state.lock().erasure_credit);
        let is_spent = is_limited && *credit > 0;
        *credit -= usize::from(is_spent);
        is_spent
    }

    /// Returns how many tombstone queries can start without waiting for the repair window.
    pub(crate) fn count_unpaced_tombstone_queries(&self) -> usize {
        if self.budget.is_repair_limited() { self.state.lock().erasure_credit } else { usize::MAX }
    }

    /// Like [`Self::call_peer`], with explicit options.
    pub(crate) async fn send_request(
        &self,
        peer: RelayIndex,
        group: GroupId,
        request: Request,
        RequestOptions { is_paced, is_peer_required }: RequestOptions,
    ) -> Option<Response> {
        let is_term = matches!(request, Request::GetTerm(_));
        let window = {
            let mut state = self.state.lock();
            let peer = state.peers.entry(peer).or_default();
            Arc::clone(if is_term { &peer.term_window } else { &peer.window })
        };
        let _permit = window.acquire_many(request.estimate_response_length()).await.ok()?;
        if self.is_backing_off(peer) || !self.admit_retry(peer) {
            return None;
        }
        // The wait precedes the timeout, so congestion makes no peer look silent.
        if is_paced {
            self.budget.wait_for_repair_window(request.estimate_response_length() as usize).await;
        }
        let started_at = Instant::now();
        let (id, mut receiver) = self.register_request(peer);
        let traffic_class = request.get_traffic_class();
        let message = Message::Request { id, group, request };
        // A helper may wait for a timeout of its own before it answers.
        let interval = if is_term {
            MIN_RETRANSMISSION_INTERVAL * (TRANSMISSION_COUNT + 1)
        } else {
            (self.get_round_trip_time() * 3).clamp(MIN_RETRANSMISSION_INTERVAL, MAX_RETRANSMISSION_INTERVAL)
        } + 2 * self.budget.get_repair_delay();
        let status = self.get_peer_status(peer);
        let has_grace = !is_term
            && status.silence.is_none()
            && status.overdue_since.is_none_or(|time| started_at < time + self.grace_period)
            && started_at >= self.started_at + self.grace_period;
        // A repair that can use other peers does not wait that long, since another candidate would take it over.
        let may_wait = is_peer_required || matches!(traffic_class, TrafficClass::AntiEntropy);
        let grace_period = self.grace_period * (has_grace && may_wait).into();
        for transmission_number in 1..=TRANSMISSION_COUNT {
            if transmission_number == 1 || self.admit_retry(peer) {
                self.queue_message(peer, &message, traffic_class);
            }
            let duration = interval + grace_period * (transmission_number == TRANSMISSION_COUNT).into();
            if let Ok(response) = timeout(duration, &mut receiver).await {
                if !is_term {
                    self.budget.record_round_trip(SampleSource::Replication, peer, started_at.elapsed());
                }
                return response.ok();
            }
        }
        self.record_timeout(peer, id, started_at, has_grace && grace_period < self.grace_period);
        None
    }

    fn is_backing_off(&self, peer: RelayIndex) -> bool {
        let state = self.state.lock();
        let Peer { status, timeouts, .. } = &state.peers[&peer];
        let get_delay = |retry_count| self.congestion_backoff.with_retry_count(retry_count).get_upper_bound();
        status.silence.is_some_and(|(_, end)| end.elapsed() < SILENCE_BACKOFF)
            || timeouts.is_some_and(|series| {
                series.count >= 2 && series.last_timeout_at.elapsed() < get_delay(series.count - 2)
            })
    }

    /// Returns whether the retry budget allows a transmission to `peer`. One without a timeout needs none.
    fn admit_retry(&self, peer: RelayIndex) -> bool {
        self.state.lock().peers[&peer].timeouts.is_none() || self.budget.admit_retry(Retry::Request)
    }

    /// Returns the median of the recent round-trip times, which include the queueing delays of both ends.
    pub(crate) fn get_round_trip_time(&self) -> Duration {
        self.budget.get_replication_round_trip_time()
    }

    fn register_request(&self, peer: RelayIndex) -> (u32, oneshot::Receiver<Response>) {
        let (sender, receiver) = oneshot::channel();
        let mut state = self.state.lock();
        let id = state.next_id;
        state.next_id = id.wrapping_add(1);
        state.pending_requests.insert((peer, id), sender);
        (id, receiver)
    }

    fn record_timeout(&self, peer: RelayIndex, id: u32, started_at: Instant, is_in_grace_period: bool) {
        let mut state = self.state.lock();
        state.pending_requests.remove(&(peer, id));
        let Peer { status, timeouts, .. } = state.peers.entry(peer).or_default();
        if is_in_grace_period {
            if status.last_seen_at.is_none_or(|time| time <= started_at) {
                status.overdue_since.get_or_insert_with(Instant::now);
            }
            return;
        }
        if status.last_seen_at.is_none_or(|time| time <= started_at) {
            status.silence = Some((status.silence.map_or(started_at, |(start, _)| start), Instant::now()));
        }
        let last_timeout_at = timeouts.map(|series| series.last_timeout_at);
        if last_timeout_at.is_none_or(|time| time <= started_at && Some(time) < status.last_seen_at) {
            let count = timeouts.map_or(1, |series| series.count + 1);
            *timeouts = Some(TimeoutSeries { count, last_timeout_at: Instant::now() });
        }
    }

    pub(crate) fn handle_header(&self, peer: RelayIndex, header: Header) {
        let mut state = self.state.lock();
        let peer = state.peers.entry(peer).or_default();
        peer.status = PeerStatus { header, last_seen_at: Some(Instant::now()), ..PeerStatus::default() };
        peer.max_store_version = peer.max_store_version.max(header.store_version);
    }

    pub(crate) fn handle_response(&self, peer: RelayIndex, id: u32, response: Response) {
        let mut state = self.state.lock();
        if let Some(sender) = state.pending_requests.remove(&(peer, id)) {
            state.peers.entry(peer).or_default().timeouts = None;
            sender.send(response).ok();
        }
    }

    pub(crate) fn queue_message(&self, peer: RelayIndex, message: &Message, traffic_class: TrafficClass) {
        let encoded_message = encode_value(message);
        let counter = match traffic_class {
            TrafficClass::AntiEntropy => &self.metrics.anti_entropy_sent_bytes,
            TrafficClass::Repair => &self.metrics.repair_sent_bytes,
        };
        counter.inc_by(encoded_message.len() as u64);
        self.state.lock().outbox.entry(peer).or_default().push(encoded_message);
        self.message_queued.notify_one();
    }

    /// Sends the queued messages of each peer in as few packets as possible. Never returns.
    pub(crate) async fn send_packets(
        &self,
        outbound: mpsc::Sender<(RelayIndex, Bytes)>,
        build_header: impl Fn() -> Header,
    ) {
        loop {
            while self.state.lock().outbox.is_empty() {
                self.message_queued.notified().await;
            }
            sleep(BATCH_DELAY).await;
            let outbox = std::mem::take(&mut self.state.lock().outbox);
            let header = build_header();
            for (peer, messages) in outbox {
                let receiver_store_version =
                    self.state.lock().peers.get(&peer).map_or(0, |peer| peer.max_store_version);
                for packet in encode_packets(Header { receiver_store_version, ..header }, &messages) {
                    self.metrics.replication_sent_packets.inc();
                    outbound.send((peer, packet)).await.ok();
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use gullwing_protocol::directory::PlacementGroup;
    use gullwing_protocol::time::Epoch;

    use super::*;

    fn build_rpc() -> Rpc {
        Rpc::new(
            &mut rand::make_rng(),
            Duration::from_secs(30),
            Duration::ZERO,
            TrafficBudget::default(),
            ReplicationMetrics::register(&mut Default::default()),
        )
    }

    #[tokio::test(start_paused = true)]
    async fn backs_off_from_a_peer_that_sends_packets_but_no_timely_response() {
        let (rpc, peer) = (build_rpc(), RelayIndex(1));
        let group = GroupId { epoch: Epoch(0), group: PlacementGroup(0) };
        let send_requests = async {
            loop {
                rpc.call_peer(peer, group, Request::GetSummary).await;
                sleep(Duration::from_secs(1)).await;
                rpc.handle_header(peer, Header::default());
            }
        };
        timeout(Duration::from_secs(120), send_requests).await.ok();
        let transmission_count = rpc.state.lock().outbox[&peer].len();
        assert!((15..=24).contains(&transmission_count), "transmission_count={transmission_count}");
    }
}
