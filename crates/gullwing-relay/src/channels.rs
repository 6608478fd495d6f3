//! The cache of the onion channels that end at this relay.

use bytes::Bytes;
use gullwing_protocol::request::ChannelBinding;
use gullwing_protocol::signature::NodeId;
use gullwing_transport::cell::CircuitTag;
use gullwing_transport::onion::{Layer, OnionError, SequenceNumber, ServerChannel};
use rand::{CryptoRng, RngExt as _};
use siphasher::sip::SipHasher24;
use tokio::time::Instant;

use crate::cache::FairCache;
use crate::context::RelayContext;
use crate::request_queue::{Role, SealedRequest};

/// A secret function of a channel's id. No other party can compute it or cause a collision.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct ChannelHandle(pub(crate) u64);

/// One channel, with the role's `state` for it.
pub(crate) struct Channel<L, S> {
    keys: ServerChannel<L>,
    /// The previous hop of the latest request that has set it, and its tag there. Responses follow this route.
    route: (NodeId, CircuitTag),
    pub(crate) state: S,
}

impl<L: Layer, S> Channel<L, S> {
    pub(crate) fn previous_hop(&self) -> &NodeId {
        &self.route.0
    }

    pub(crate) fn has_route(&self, peer: NodeId, tag: CircuitTag) -> bool {
        self.route == (peer, tag)
    }

    pub(crate) fn binding(&self) -> ChannelBinding {
        self.keys.binding()
    }
}

/// The channels of one role.
pub(crate) struct Channels<L, S> {
    role: Role,
    handle_key: [u8; 16],
    /// The next request on an evicted channel costs a key agreement.
    cache: FairCache<ChannelHandle, Channel<L, S>, hashbrown::DefaultHashBuilder>,
}

impl<L: Layer, S: Default> Channels<L, S> {
    pub(crate) fn new(role: Role, rng: &mut impl CryptoRng) -> Self {
        Self { role, handle_key: rng.random(), cache: FairCache::new() }
    }

    /// Opens `request` from the relay `peer`, creating its channel if that is not cached. If `sets_route` holds for its
    /// content, the later responses of that channel follow it.
    pub(crate) fn open_request(
        &mut self,
        context: &RelayContext,
        peer: NodeId,
        request: &SealedRequest,
        sets_route: impl FnOnce(&L::Request) -> bool,
    ) -> Option<(ChannelHandle, SequenceNumber, L::Request)> {
        self.open_layer(context, peer, request, sets_route)
            .inspect_err(|_| _ = context.metrics.invalid_cells.inc())
            .ok()
    }

    fn open_layer(
        &mut self,
        context: &RelayContext,
        peer: NodeId,
        request: &SealedRequest,
        sets_route: impl FnOnce(&L::Request) -> bool,
    ) -> Result<(ChannelHandle, SequenceNumber, L::Request), OnionError> {
        let id = ServerChannel::<L>::read_channel_id(&request.layer)?;
        let handle = ChannelHandle(SipHasher24::new_with_key(&self.handle_key).hash(&id.0));
        let route = (peer, request.tag);
        if let Some(channel) = self.cache.get_mut(&handle) {
            let (number, content) = channel.keys.open_request(&request.layer)?;
            if sets_route(&content) {
                channel.route = route;
            }
            return Ok((handle, number, content));
        }
        context.metrics.key_agreements.inc();
        let mut keys = ServerChannel::accept(&context.onion_secret, &id)?;
        let (number, content) = keys.open_request(&request.layer)?;
        self.cache.insert(request.peer, handle, Channel { keys, route, state: S::default() });
        Ok((handle, number, content))
    }

    pub(crate) fn get_mut(&mut self, handle: ChannelHandle) -> Option<&mut Channel<L, S>> {
        self.cache.get_mut(&handle)
    }

    /// Returns whether a flood of new channels cannot evict this one.
    pub(crate) fn is_protected(&self, handle: ChannelHandle) -> bool {
        self.cache.is_protected(&handle)
    }

    /// Returns `None` if the channel was evicted or `response` exceeds a cell.
    pub(crate) fn seal_response(
        &mut self,
        context: &mut RelayContext,
        handle: ChannelHandle,
        response: &L::Response,
    ) -> Option<Bytes> {
        self.cache.get_mut(&handle)?.keys.seal_response(response, &mut context.rng).ok()
    }

    /// Seals and sends `response`, or drops it if the channel was evicted or the response exceeds a cell.
    pub(crate) fn send_response(&mut self, context: &mut RelayContext, handle: ChannelHandle, response: &L::Response) {
        if let Some(Channel { keys, route: (peer, tag), .. }) = self.cache.get_mut(&handle)
            && let Ok(layer) = keys.seal_response(response, &mut context.rng)
        {
            context.send_response(peer, self.role.build_response(*tag, Ok(layer)));
        } else {
            context.metrics.dropped_cells.inc();
        }
    }

    /// Calls `update_state` for every channel, and frees the evicted ones.
    pub(crate) fn sweep_states(&mut self, mut update_state: impl FnMut(&mut S)) {
        self.cache.sweep_entries(|channel| {
            update_state(&mut channel.state);
            true
        });
    }

    pub(crate) fn remove_expired(&mut self, now: Instant) {
        self.cache.remove_expired(now);
    }
}
