//! The cache of the onion channels that end at this relay.

use std::time::Duration;

use gullwing_protocol::request::ChannelBinding;
use gullwing_protocol::signature::NodeId;
use gullwing_transport::cell::CircuitTag;
use gullwing_transport::onion::{Layer, OnionError, SequenceNumber, ServerChannel};
use rand::{CryptoRng, RngExt as _};
use siphasher::sip::SipHasher24;
use tokio::time::Instant;

use crate::cache::ExpiringCache;
use crate::context::RelayContext;
use crate::request_queue::{Role, SealedRequest};

/// Channels per role, about 20 MB. The next request on an evicted channel costs a key agreement.
pub(crate) const MAX_CHANNEL_COUNT: usize = 65_536;
/// Longer than the poll interval of a suspended phone, and than any lease.
const CHANNEL_IDLE_TIMEOUT: Duration = Duration::from_secs(40 * 60);

/// A secret function of a channel's id. No other party can compute it or cause a collision.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct ChannelHandle(pub(crate) u64);

/// One channel, with the role's `state` for it.
pub(crate) struct Channel<L, S> {
    keys: ServerChannel<L>,
    /// The previous hop of the latest request, and its tag there. Responses follow this route.
    route: (NodeId, CircuitTag),
    pub(crate) state: S,
}

impl<L: Layer, S> Channel<L, S> {
    pub(crate) fn previous_hop(&self) -> &NodeId {
        &self.route.0
    }

    pub(crate) fn binding(&self) -> ChannelBinding {
        self.keys.binding()
    }
}

/// The channels of one role.
pub(crate) struct Channels<L, S> {
    role: Role,
    handle_key: [u8; 16],
    cache: ExpiringCache<ChannelHandle, Channel<L, S>>,
}

impl<L: Layer, S: Default> Channels<L, S> {
    pub(crate) fn new(role: Role, rng: &mut impl CryptoRng) -> Self {
        Self { role, handle_key: rng.random(), cache: ExpiringCache::new(MAX_CHANNEL_COUNT, CHANNEL_IDLE_TIMEOUT) }
    }

    /// Opens `request` from the relay `peer`, creating its channel if that is not cached.
    pub(crate) fn open_request(
        &mut self,
        context: &RelayContext,
        peer: NodeId,
        request: &SealedRequest,
    ) -> Option<(ChannelHandle, SequenceNumber, L::Request)> {
        self.open_layer(context, peer, request).inspect_err(|_| _ = context.metrics.invalid_cells.inc()).ok()
    }

    fn open_layer(
        &mut self,
        context: &RelayContext,
        peer: NodeId,
        request: &SealedRequest,
    ) -> Result<(ChannelHandle, SequenceNumber, L::Request), OnionError> {
        let id = ServerChannel::<L>::read_channel_id(&request.layer)?;
        let handle = ChannelHandle(SipHasher24::new_with_key(&self.handle_key).hash(&id.0));
        let route = (peer, request.tag);
        if let Some(channel) = self.cache.get_mut(&handle) {
            let (number, content) = channel.keys.open_request(&request.layer)?;
            channel.route = route;
            return Ok((handle, number, content));
        }
        context.metrics.key_agreements.inc();
        let mut keys = ServerChannel::accept(&context.onion_secret, &id)?;
        let (number, content) = keys.open_request(&request.layer)?;
        self.cache.insert(handle, Channel { keys, route, state: S::default() });
        Ok((handle, number, content))
    }

    pub(crate) fn get_mut(&mut self, handle: ChannelHandle) -> Option<&mut Channel<L, S>> {
        self.cache.get_mut(&handle)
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

    pub(crate) fn remove_expired(&mut self, now: Instant) {
        self.cache.remove_expired(now);
    }
}
