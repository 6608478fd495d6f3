//! The responses to peers' requests.

use std::collections::HashMap;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt as _;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use gullwing_protocol::directory::{DirectoryView, RelayIndex};
use gullwing_protocol::signature::NodeId;
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::helper::{compute_term, read_granted_manifest};
use super::hints::repeat_hints;
use super::node::Node;
use super::rollback::VersionReports;
use super::rpc::TrafficClass;
use super::wire::{MAX_LISTED_FRAGMENTS, MAX_LISTED_TOMBSTONES, Message, Request, Response, decode_packet};
use crate::store::{GroupId, HeldFragment, StoreError, TokenPrefix};

/// The work that one peer may cause per second, in units of about 2 µs. Further requests are dropped.
const PEER_BUDGET: u32 = 100_000;
const BUDGET_PERIOD: Duration = Duration::from_secs(1);
/// The most term requests that wait for probes or a commit, at about 6 KB each. Further ones are dropped.
const MAX_PENDING_TERMS: usize = 1024;
const VERSION_WARNING_INTERVAL: Duration = Duration::from_secs(600);

struct Server<'a> {
    node: &'a Node,
    pending_terms: FuturesUnordered<BoxFuture<'a, ()>>,
    spent_budgets: HashMap<RelayIndex, u32>,
    budget_period_start: Instant,
    version_reports: VersionReports,
    next_version_warning_time: Instant,
}

/// Dispatches the packets of `inbound`. Never returns.
pub(super) async fn serve_peers(node: &Node, mut inbound: mpsc::Receiver<(NodeId, Bytes)>) {
    let mut server = Server {
        node,
        pending_terms: FuturesUnordered::new(),
        spent_budgets: HashMap::new(),
        budget_period_start: Instant::now(),
        version_reports: VersionReports::default(),
        next_version_warning_time: Instant::now(),
    };
    loop {
        tokio::select! {
            biased;
            Some(()) = server.pending_terms.next() => {}
            Some((sender, packet)) = inbound.recv() => server.handle_packet(&sender, &packet),
            else => std::future::pending().await,
        }
    }
}

impl Server<'_> {
    fn handle_packet(&mut self, sender: &NodeId, packet: &[u8]) {
        let directory = self.node.get_directory();
        let Some(peer) = directory.find_relay(sender) else { return };
        let Ok((header, messages)) = decode_packet(packet).inspect_err(|error| {
            if error.kind() == std::io::ErrorKind::Unsupported && self.next_version_warning_time <= Instant::now() {
                self.next_version_warning_time = Instant::now() + VERSION_WARNING_INTERVAL;
                tracing::warn!(%error, relay = %sender, "cannot replicate with a relay");
            }
        }) else {
            return;
        };
        self.node.rpc.handle_header(peer.index, header);
        self.version_reports.record_report(self.node, peer.operator, header.receiver_store_version);
        if self.budget_period_start.elapsed() >= BUDGET_PERIOD {
            self.budget_period_start = Instant::now();
            self.spent_budgets.clear();
        }
        for message in messages {
            match message {
                Message::Request { id, group, request } => {
                    self.handle_request(&directory, peer.index, id, group, request)
                }
                Message::Response { id, response } => self.node.rpc.handle_response(peer.index, id, response),
            }
        }
    }

    fn handle_request(
        &mut self,
        directory: &DirectoryView,
        peer: RelayIndex,
        id: u32,
        group: GroupId,
        request: Request,
    ) {
        let node = self.node;
        let spent_budget = self.spent_budgets.entry(peer).or_default();
        if *spent_budget >= PEER_BUDGET {
            return;
        }
        *spent_budget += estimate_cost(&request);
        // The margin of one epoch tolerates clock skew.
        let epochs = node.get_live_epochs();
        let is_member = (epochs.start().saturating_sub(1)..=epochs.end().saturating_add(1)).contains(&group.epoch.0)
            && directory.get_placement(group.epoch, group.group).members.contains(&peer);
        match request {
            Request::GetTerm(_) if self.pending_terms.len() >= MAX_PENDING_TERMS => {}
            Request::GetTerm(request) if is_member => self.pending_terms.push(Box::pin(async move {
                let term = compute_term(node, peer, group, &request).await;
                node.metrics.refused_repair_terms.inc_by(term.is_none().into());
                let response = term.map_or(Response::Refused, Response::Term);
                node.rpc.queue_message(peer, &Message::Response { id, response }, TrafficClass::Repair);
            })),
            request => {
                if is_member && request == Request::StartTurn {
                    node.turns.record_round(node, directory, group, peer);
                }
                let response = match request {
                    _ if !is_member => None,
                    Request::GetManifest(key) => read_granted_manifest(node, peer, group, key).map(Response::Manifest),
                    Request::AddHint(ref mailboxes) => {
                        node.hints.add_hint(group, peer, mailboxes.as_deref());
                        Some(Response::Accepted)
                    }
                    Request::ListHints => repeat_hints(node, peer, group),
                    _ => answer_query(node, group, &request).ok(),
                };
                let response = response.unwrap_or(Response::Refused);
                if let Response::Digests(digests) = &response {
                    *spent_budget += digests.iter().map(|digest| digest.count / 64).sum::<u32>();
                }
                node.rpc.queue_message(peer, &Message::Response { id, response }, request.get_traffic_class());
            }
        }
    }
}

fn estimate_cost(request: &Request) -> u32 {
    match request {
        Request::ListHints => 200,
        Request::GetTerm(_) => 50,
        Request::ListTombstones(_) | Request::FindTombstones(_) | Request::CheckAbandonedSeals(_) => 10,
        _ => 3,
    }
}

/// Answers a request from the store alone. One whose answer depends on the requester is refused.
pub(super) fn answer_query(node: &Node, group: GroupId, request: &Request) -> Result<Response, StoreError> {
    let replica = node.replica();
    Ok(match *request {
        Request::GetSummary | Request::StartTurn => Response::Summary(node.build_summary(group)),
        Request::SplitRange(inventory, range) => range.split().map_or(Response::Refused, |parts| {
            Response::Digests(Box::new(parts.map(|part| replica.compute_digest(group, inventory, part))))
        }),
        Request::ListFragments(range) => {
            Response::Fragments(replica.list_fragments(group, range, MAX_LISTED_FRAGMENTS))
        }
        Request::ListTombstones(range) => {
            Response::Tombstones(replica.list_tombstones(group, range, MAX_LISTED_TOMBSTONES)?)
        }
        Request::FindTombstones(ref prefixes) => find_tombstones(node, group, prefixes)?,
        Request::ProbeEnvelope(key) => match replica.read_held_fragment(group, key)? {
            Some(HeldFragment { fragment, grants, index_mask }) => {
                let tentative_grants = node.helper.list_tentative_grants(key).collect();
                let reserved_mask = node.helper.get_reserved_mask(key, node.fragment_count());
                Response::Holding { index: fragment.index, index_mask, grants, tentative_grants, reserved_mask }
            }
            None => find_tombstones(node, group, &[key.prefix])?,
        },
        Request::StartRound { is_exhaustive } => {
            *node.requested_rounds.lock().entry(group).or_default() |= is_exhaustive;
            node.round_requested.notify_one();
            Response::Accepted
        }
        Request::CheckAbandonedSeals(ref keys)
            if node.replica().list_abandoned_seals(group).is_superset(&keys.iter().copied().collect()) =>
        {
            Response::Accepted
        }
        Request::GetManifest(_)
        | Request::GetTerm(_)
        | Request::AddHint(_)
        | Request::ListHints
        | Request::CheckAbandonedSeals(_) => Response::Refused,
    })
}

/// Gives each prefix an equal part of the response, so that forgeries for one token cannot displace another's.
fn find_tombstones(node: &Node, group: GroupId, prefixes: &[TokenPrefix]) -> Result<Response, StoreError> {
    let prefixes = &prefixes[..prefixes.len().min(MAX_LISTED_TOMBSTONES)];
    let mut tombstones = Vec::new();
    for &prefix in prefixes {
        tombstones.extend(
            node.replica().find_tombstones(group, prefix)?.into_iter().take(MAX_LISTED_TOMBSTONES / prefixes.len()),
        );
    }
    Ok(Response::Tombstones(tombstones))
}
