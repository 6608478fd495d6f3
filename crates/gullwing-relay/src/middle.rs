//! The second hop of a circuit, which sees the guard and the destinations.

mod aggregation;

use std::cmp::Reverse;

use gullwing_protocol::directory::{Direction, DirectoryView, NodeDescriptor};
use gullwing_protocol::genesis::Coding;
use gullwing_protocol::time::Phase;
use gullwing_transport::cell::{Cell, CircuitTag, Destination, Forward, ForwardFailure, ResponseEntry};
use gullwing_transport::onion::{DestinationLayer, Layer as _, MiddleLayer, PrefixTable, pack_entries};
use rand::CryptoRng;
use tokio::time::Instant;

use self::aggregation::{AwaitedCount, RECEIVE_HOLD_TIME, ResponseBuffer, SEND_HOLD_TIME};
use crate::channels::{ChannelHandle, Channels};
use crate::context::RelayContext;
use crate::request_queue::{Role, SealedRequest};

/// Fans requests out to their destinations and combines the responses. The tag of a circuit towards its
/// destinations is the handle of its channel.
pub(crate) struct Middle {
    channels: Channels<MiddleLayer, AwaitedCount>,
    prefixes: PrefixTable<ChannelHandle>,
    responses: ResponseBuffer,
}

impl Middle {
    pub(crate) fn new(coding: Coding, rng: &mut impl CryptoRng) -> Self {
        Self {
            channels: Channels::new(Role::Middle, rng),
            prefixes: PrefixTable::default(),
            responses: ResponseBuffer::new(coding.fragment_count.into()),
        }
    }

    /// Opens `request`, whose guard has this relay's class, and forwards its entries.
    pub(crate) fn forward_request(&mut self, context: &mut RelayContext, request: &SealedRequest) {
        let Some(guard) = context.directory.get_relay(request.peer).filter(|_| (context.is_forwarding)()) else {
            return;
        };
        let Some((handle, _, forwards)) = self.channels.open_request(context, guard.node.id, request) else {
            return;
        };
        self.responses.hold_time =
            if guard.class.direction == Direction::Send { SEND_HOLD_TIME } else { RECEIVE_HOLD_TIME };
        let mut forwards = self.prefixes.restore_followers(handle, forwards);
        // The minimum length also bounds the fan-out of one cell.
        forwards.retain(|forward| DestinationLayer::REQUEST_LENGTHS.contains(&forward.layer.len()));
        if let Some(channel) = self.channels.get_mut(handle) {
            channel.state.add_requests(forwards.len());
        }
        for Forward { destination, layer } in forwards {
            let cell = Cell::ToDestination { tag: CircuitTag(handle.0), layer };
            let result = find_destination(&context.directory, destination, guard.class.phase)
                .ok_or(ForwardFailure::Unreachable)
                .and_then(|node| context.links.send_request(node, cell));
            if let Err(failure) = result {
                context.metrics.count_refusal(failure);
                self.queue_response(
                    CircuitTag(handle.0),
                    ResponseEntry { destination, layer: Err(failure) },
                    context.now,
                );
            }
        }
    }

    /// Queues a destination's `response` for a later [`Self::flush_responses`].
    pub(crate) fn queue_response(&mut self, tag: CircuitTag, response: ResponseEntry, now: Instant) {
        let handle = ChannelHandle(tag.0);
        if let Some(channel) = self.channels.get_mut(handle) {
            self.responses.add_response(handle, &mut channel.state, response, now);
        }
    }

    /// Returns when [`Self::flush_responses`] must next be called if no response arrives.
    pub(crate) fn get_flush_deadline(&self) -> Option<Instant> {
        self.responses.get_deadline()
    }

    /// Sends the responses that are due, each channel's in as few cells as they fit.
    pub(crate) fn flush_responses(&mut self, context: &mut RelayContext) {
        while let Some((handle, mut responses, is_late)) = self.responses.pop_due_responses(context.now) {
            if is_late && let Some(channel) = self.channels.get_mut(handle) {
                channel.state = AwaitedCount::default();
            }
            // A short response between two fragments would keep them from sharing a cell.
            responses.sort_by_key(|response| Reverse(response.layer.as_ref().map_or(0, |layer| layer.len())));
            for list in pack_entries(responses) {
                self.channels.send_response(context, handle, &list);
            }
        }
    }

    pub(crate) fn remove_expired(&mut self, now: Instant) {
        self.channels.remove_expired(now);
    }
}

/// Returns the node of `destination`, unless it stores the same epochs as a middle of `middle_phase`.
fn find_destination(
    directory: &DirectoryView,
    destination: Destination,
    middle_phase: Phase,
) -> Option<&NodeDescriptor> {
    match destination {
        Destination::Relay(index) => {
            directory.get_relay(index).filter(|relay| relay.class.phase != middle_phase).map(|relay| &relay.node)
        }
        Destination::Issuer(index) => directory.get_issuer(index).map(|issuer| &issuer.node),
    }
}
