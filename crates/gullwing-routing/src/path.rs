//! One guard and middle of a circuit, with the onion channels that run through them.

use std::collections::BTreeMap;

use bytes::Bytes;
use gullwing_protocol::directory::{DirectoryView, RelayIndex};
use gullwing_protocol::request::{ChannelBinding, Request, Response};
use gullwing_transport::cell::{Cell, CircuitTag, Destination, Forward, ForwardFailure, Reply};
use gullwing_transport::onion::{
    ClientChannel, DestinationLayer, MiddleLayer, RequestBatch, SequenceNumber, pack_entries,
};
use rand::RngExt as _;
use rand::rngs::StdRng;
use tokio::time::Instant;

use crate::error::RoutingError;
use crate::guard_link::{CellPosition, GuardLink, LinkId};
use crate::silent_hops::{Hop, SilentHops};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct PathId {
    pub guard: RelayIndex,
    pub middle: RelayIndex,
}

/// Identifies one transmission of a request to a given destination.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct AttemptId {
    pub path_id: PathId,
    pub sequence_number: SequenceNumber,
}

/// What came back for an attempt.
pub(crate) enum Outcome {
    Response(Response),
    /// The middle did not reach the destination, or the destination shed the request.
    DestinationFailure(ForwardFailure),
    /// The guard did not reach the middle, or one of them shed a cell of the path.
    PathFailure(ForwardFailure),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ExchangeId(pub u64);

/// Identifies a request within its [`crate::Exchange`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub(crate) u64);

/// Where the outcomes of an attempt go.
#[derive(Clone, Copy)]
pub(crate) struct Route {
    pub exchange_id: ExchangeId,
    pub request_id: RequestId,
}

/// An outcome on its way to an exchange.
pub(crate) struct Delivery {
    pub route: Route,
    pub attempt_id: AttemptId,
    pub outcome: Outcome,
}

pub(crate) struct Path {
    pub id: PathId,
    /// The arrival of the last authentic cell from the middle.
    pub last_reply_at: Option<Instant>,
    /// Drawn again for each connection.
    tag: Option<(LinkId, CircuitTag)>,
    middle_channel: ClientChannel<MiddleLayer>,
    destination_channels: Vec<(Destination, ClientChannel<DestinationLayer>)>,
    /// The requests that were sealed since the last [`Self::end_batch`].
    batch: RequestBatch,
    /// The last request that was sealed without abbreviation.
    pub leader_id: Option<RequestId>,
    routes: BTreeMap<(Destination, SequenceNumber), Route>,
}

impl Path {
    pub fn new(id: PathId, directory: &DirectoryView, rng: &mut StdRng) -> Result<Self, RoutingError> {
        let middle = directory.get_relay(id.middle).ok_or(RoutingError::NoMiddle)?;
        Ok(Self {
            id,
            last_reply_at: None,
            tag: None,
            middle_channel: ClientChannel::new(&middle.node.onion_key, rng)?,
            destination_channels: Vec::new(),
            batch: RequestBatch::default(),
            leader_id: None,
            routes: BTreeMap::new(),
        })
    }

    /// Seals a request for `destination`. Its outcomes follow `route` until [`Self::remove_route`].
    pub fn seal_request(
        &mut self,
        destination: Destination,
        build_request: impl FnOnce(ChannelBinding) -> Request,
        route: Route,
        directory: &DirectoryView,
        rng: &mut StdRng,
    ) -> Result<(AttemptId, Forward), RoutingError> {
        if self.find_channel(destination).is_none() {
            let node = match destination {
                Destination::Relay(index) => directory.get_relay(index).map(|relay| &relay.node),
                Destination::Issuer(index) => directory.get_issuer(index).map(|issuer| &issuer.node),
            };
            let channel = ClientChannel::new(&node.ok_or(RoutingError::UnknownDestination)?.onion_key, rng)?;
            self.destination_channels.reserve_exact(1);
            self.destination_channels.push((destination, channel));
        }
        let mut batch = std::mem::take(&mut self.batch);
        let channel = self.find_channel(destination).expect("the channel was just inserted");
        let (sequence_number, layer) = channel.seal_batched_request(&build_request(channel.binding()), &mut batch)?;
        self.batch = batch;
        let forward = Forward { destination, layer };
        if !forward.is_abbreviated() {
            self.leader_id = Some(route.request_id);
        }
        self.routes.insert((destination, sequence_number), route);
        Ok((AttemptId { path_id: self.id, sequence_number }, forward))
    }

    /// Ensures that the next request is not abbreviated.
    pub fn end_batch(&mut self) {
        self.batch = RequestBatch::default();
    }

    pub fn remove_route(&mut self, destination: Destination, sequence_number: SequenceNumber) {
        self.routes.remove(&(destination, sequence_number));
        if self.routes.is_empty() {
            // An emptied map keeps its root node allocated.
            self.routes = BTreeMap::new();
        }
    }

    /// Sends `forwards` to the middle in as few cells as possible, and passes each one's cell to `record_position`.
    pub fn send_forwards(
        &mut self,
        mut forwards: Vec<(RequestId, Forward)>,
        link: &mut GuardLink,
        mut record_position: impl FnMut(RequestId, CellPosition),
        rng: &mut StdRng,
        now: Instant,
    ) -> Result<(), RoutingError> {
        self.end_batch();
        // A routine poll asks the relays of the leader and the first two followers, so no two of those share a cell.
        let follower_runs = forwards.split_mut(|(_, forward)| !forward.is_abbreviated());
        follower_runs.flat_map(|run| run.chunks_exact_mut(4)).for_each(|followers| followers.swap(1, 2));
        self.tag.take_if(|(link_id, _)| *link_id != link.id);
        let (_, tag) = *self.tag.get_or_insert_with(|| (link.id, CircuitTag(rng.random())));
        let (request_ids, forwards): (Vec<_>, Vec<_>) = forwards.into_iter().unzip();
        let mut request_ids = request_ids.into_iter();
        for entries in pack_entries(forwards) {
            let (_, layer) = self.middle_channel.seal_request(&entries)?;
            let position = link.send_cell(Cell::ToGuard { tag, middle: self.id.middle, layer }, now);
            request_ids.by_ref().take(entries.len()).for_each(|request_id| record_position(request_id, position));
        }
        Ok(())
    }

    pub fn has_tag(&self, link_id: LinkId, tag: CircuitTag) -> bool {
        self.tag == Some((link_id, tag))
    }

    /// Returns the outcomes in a cell from the middle, or those of the guard's refusal.
    pub fn open_replies(
        &mut self,
        layer: Result<Bytes, ForwardFailure>,
        silent_hops: &mut SilentHops,
        now: Instant,
    ) -> Vec<Delivery> {
        let mut deliveries = Vec::new();
        match layer.map(|layer| self.middle_channel.open_response(&layer)) {
            Ok(Ok(replies)) => {
                self.last_reply_at = Some(now);
                silent_hops.remove(Hop::Guard(self.id.guard));
                silent_hops.remove(Hop::Middle(self.id.middle));
                replies.into_iter().for_each(|reply| self.open_reply(reply, silent_hops, &mut deliveries));
            }
            Ok(Err(error)) => tracing::debug!(%error, "ignored a cell from a middle"),
            Err(failure) => {
                deliveries.extend(
                    self.routes.keys().filter_map(|&key| self.route_outcome(key, Outcome::PathFailure(failure))),
                );
            }
        }
        deliveries
    }

    fn open_reply(&mut self, reply: Reply, silent_hops: &mut SilentHops, deliveries: &mut Vec<Delivery>) {
        let Reply { destination, layer } = reply;
        let Some(channel) = self.find_channel(destination) else { return };
        match layer.map(|layer| channel.open_response(&layer)) {
            Ok(Ok((sequence_number, response))) => {
                silent_hops.remove(Hop::Destination(destination));
                deliveries.extend(self.route_outcome((destination, sequence_number), Outcome::Response(response)));
            }
            Ok(Err(error)) => tracing::debug!(%error, "ignored a response from a destination"),
            Err(failure) => {
                let routes =
                    self.routes.range((destination, SequenceNumber(0))..=(destination, SequenceNumber(u32::MAX)));
                deliveries.extend(
                    routes.filter_map(|(&key, _)| self.route_outcome(key, Outcome::DestinationFailure(failure))),
                );
            }
        }
    }

    fn route_outcome(&self, key: (Destination, SequenceNumber), outcome: Outcome) -> Option<Delivery> {
        let attempt_id = AttemptId { path_id: self.id, sequence_number: key.1 };
        Some(Delivery { route: *self.routes.get(&key)?, attempt_id, outcome })
    }

    fn find_channel(&mut self, destination: Destination) -> Option<&mut ClientChannel<DestinationLayer>> {
        self.destination_channels.iter_mut().find(|(other, _)| *other == destination).map(|(_, channel)| channel)
    }
}
