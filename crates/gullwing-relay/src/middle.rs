//! The second hop of a circuit, which sees the guard and the destinations.

mod aggregation;
mod pending_chains;
mod spare_puts;
mod substitutes;

use std::cmp::Reverse;
use std::time::Duration;

use gullwing_protocol::directory::{Direction, DirectoryView, NodeDescriptor, RelayEntry};
use gullwing_protocol::genesis::Coding;
use gullwing_protocol::time::Phase;
use gullwing_transport::cell::{
    Cell, Chain, ChainEntry, CircuitTag, Destination, Forward, ForwardFailure, MAX_CHAIN_LENGTH, ResponseEntry,
};
use gullwing_transport::onion::{DestinationLayer, Layer as _, MiddleLayer, PrefixTable, pack_entries};
use rand::CryptoRng;
use tokio::time::Instant;

use self::aggregation::{AwaitedCount, LOSSY_RECEIVE_HOLD_TIME, RECEIVE_HOLD_TIME, ResponseBuffer, SEND_HOLD_TIME};
use self::pending_chains::PendingChains;
use self::spare_puts::{DueSpare, SparePuts};
use self::substitutes::{WithheldFailures, substitute_unreachable_relays};
use crate::chain::forward_chain;
use crate::channels::{ChannelHandle, Channels};
use crate::context::RelayContext;
use crate::request_queue::{Role, SealedRequest};

/// Fans requests out to their destinations and combines the responses. The tag of a circuit towards its
/// destinations is the handle of its channel.
pub(crate) struct Middle {
    channels: Channels<MiddleLayer, AwaitedCount>,
    prefixes: PrefixTable<ChannelHandle>,
    responses: ResponseBuffer,
    chains: PendingChains,
    spares: SparePuts,
    failures: WithheldFailures,
}

impl Middle {
    pub(crate) fn new(coding: Coding, rng: &mut impl CryptoRng) -> Self {
        Self {
            channels: Channels::new(Role::Middle, rng),
            prefixes: PrefixTable::default(),
            responses: ResponseBuffer::new(coding.fragment_count.into()),
            chains: PendingChains::default(),
            spares: SparePuts::default(),
            failures: WithheldFailures::default(),
        }
    }

    /// Opens `request`, whose guard has this relay's class, and forwards its entries.
    pub(crate) fn forward_request(&mut self, context: &mut RelayContext, request: &SealedRequest) {
        let Some(guard) = context.directory.get_relay(request.peer).filter(|_| (context.is_forwarding)()) else {
            return;
        };
        let Some((handle, _, forwards)) = self.channels.open_request(context, guard.node.id, request, |_| true) else {
            return;
        };
        self.responses.hold_time = match guard.class.direction {
            Direction::Send => SEND_HOLD_TIME,
            Direction::Receive if self.chains.is_losing_chains() => LOSSY_RECEIVE_HOLD_TIME,
            Direction::Receive => RECEIVE_HOLD_TIME,
        };
        self.chains.record_request(handle);
        let mut forwards = self.prefixes.restore_followers(handle, forwards);
        for forward in forwards.iter().filter(|_| guard.class.direction == Direction::Send) {
            let Destination::Relay(index) = forward.destination else { continue };
            let get_round_trip_time =
                || context.links.get_expected_round_trip_time(context.directory.get_relay(index)?);
            self.spares.add_forward(handle, forward, get_round_trip_time, context.now);
        }
        // The minimum length also bounds the fan-out of one cell.
        forwards.retain(|forward| DestinationLayer::REQUEST_LENGTHS.contains(&forward.layer.len()));
        let conditional_forwards = forwards.extract_if(.., |forward| forward.is_conditional).collect();
        let (class, request_count) = (guard.class, forwards.len());
        let conditional_count = match class.direction {
            Direction::Receive => self.start_chain(context, handle, &mut forwards, conditional_forwards),
            Direction::Send => 0,
        };
        if let Some(channel) = self.channels.get_mut(handle) {
            channel.state.add_requests(request_count, conditional_count);
        }
        forwards.into_iter().for_each(|forward| self.send_forward(context, handle, forward, class.phase));
    }

    /// Sends `forward` to its destination, or queues its failure. `phase` is this relay's.
    fn send_forward(&mut self, context: &mut RelayContext, handle: ChannelHandle, forward: Forward, phase: Phase) {
        let (Forward { destination, layer, .. }, tag) = (forward, CircuitTag(handle.0));
        let result = find_destination(&context.directory, destination, phase)
            .ok_or(ForwardFailure::Unreachable)
            .and_then(|node| context.links.send_request(node, Cell::ToDestination { tag, layer }));
        if let Err(failure) = result {
            context.metrics.count_refusal(failure);
            self.queue_response(tag, ResponseEntry { destination, layer: Err(failure) }, context.now);
        }
    }

    /// Sends the spares that are due, and tells each client which relay was late.
    fn send_due_spares(&mut self, context: &mut RelayContext) {
        while let Some(DueSpare { handle, forward, late_destination }) = self.spares.pop_due_spare(context.now) {
            // Congestion must not increase the traffic. A refused put has added none.
            if late_destination.is_some() && !context.links.get_network_delay().is_zero() {
                continue;
            }
            let Some((channel, own)) = self.channels.get_mut(handle).zip(context.get_own_entry()) else { continue };
            channel.state.add_requests(1, 0);
            context.metrics.sent_spares.inc();
            if let Some(destination) = late_destination {
                let notice = ResponseEntry { destination, layer: Err(ForwardFailure::Late { allowance_ms: 0 }) };
                self.responses.add_response(handle, &mut channel.state, notice, context.now);
            }
            self.send_forward(context, handle, forward, own.class.phase);
        }
    }

    /// Removes the chained entries of `forwards` and sends them as a chain. An entry whose relay may be down stays, so
    /// that it delays no other and its failure is reported. Returns how many of `conditional_forwards` the chain carries.
    fn start_chain(
        &mut self,
        context: &mut RelayContext,
        handle: ChannelHandle,
        forwards: &mut Vec<Forward>,
        mut conditional_forwards: Vec<Forward>,
    ) -> usize {
        let Some((own_index, phase)) = context.get_own_entry().map(|own| (own.index, own.class.phase)) else {
            return 0;
        };
        let failures = substitute_unreachable_relays(context, phase, forwards, &mut conditional_forwards);
        let find_relay = |forward: &Forward| match forward.destination {
            Destination::Relay(relay) if forward.is_chained || forward.is_conditional => {
                let node = find_destination(&context.directory, forward.destination, phase)?;
                (!context.links.is_suspected(&node.id)).then_some(relay)
            }
            _ => None,
        };
        let relays: Vec<_> = forwards.iter().filter_map(find_relay).collect();
        if !(2..=MAX_CHAIN_LENGTH).contains(&relays.len()) {
            if !failures.is_empty() {
                self.responses.release_responses(handle, failures);
            }
            return 0;
        }
        self.failures.set_failures(handle, failures);
        let entries = forwards.extract_if(.., |forward| find_relay(forward).is_some()).zip(&relays);
        let requests = entries.map(|(forward, &relay)| ChainEntry { relay, layer: forward.layer }).collect();
        let build_entry = |forward: Forward| Some(ChainEntry { relay: find_relay(&forward)?, layer: forward.layer });
        let conditional_requests: Vec<_> =
            conditional_forwards.into_iter().filter_map(build_entry).take(MAX_CHAIN_LENGTH - relays.len()).collect();
        let conditional_count = conditional_requests.len();
        let chain = Box::new(Chain { conditional_requests, ..Chain::new(own_index, requests) });
        let queueing_delay = Duration::from_millis(context.admission.get_queueing_delay_ms().into());
        let round_trip_time =
            context.links.get_round_trip_time() + context.links.get_network_delay() + 2 * queueing_delay;
        self.chains.add_chain(handle, relays.len(), round_trip_time, context.now);
        forward_chain(context, CircuitTag(handle.0), chain);
        conditional_count
    }

    /// Queues a destination's `response` for a later [`Self::flush_responses`].
    pub(crate) fn queue_response(&mut self, tag: CircuitTag, response: ResponseEntry, now: Instant) {
        let handle = ChannelHandle(tag.0);
        self.spares.record_response(handle, &response, now);
        self.chains.record_response(handle, now);
        if let Some(channel) = self.channels.get_mut(handle) {
            self.responses.add_response(handle, &mut channel.state, response, now);
        }
    }

    /// Queues the `responses` that a chain has collected.
    pub(crate) fn queue_chain_responses(&mut self, tag: CircuitTag, responses: Vec<ChainEntry>, now: Instant) {
        self.chains.record_return(ChannelHandle(tag.0), now);
        for ChainEntry { relay, layer } in responses {
            self.queue_response(tag, ResponseEntry { destination: Destination::Relay(relay), layer: Ok(layer) }, now);
        }
    }

    /// Returns the notice of a late chain, which is empty without an allowance.
    fn build_notice(&self, context: &RelayContext) -> Vec<ResponseEntry> {
        let allowance_ms = self.chains.get_allowance(context.now).as_millis() as u16;
        let build_entry = |own: &RelayEntry| ResponseEntry {
            destination: Destination::Relay(own.index),
            layer: Err(ForwardFailure::Late { allowance_ms }),
        };
        context.get_own_entry().filter(|_| allowance_ms > 0).map(build_entry).into_iter().collect()
    }

    /// Returns when [`Self::flush_responses`] must next be called if no response arrives.
    pub(crate) fn get_flush_deadline(&self) -> Option<Instant> {
        self.responses
            .get_deadline()
            .into_iter()
            .chain(self.chains.get_deadline())
            .chain(self.spares.get_deadline())
            .min()
    }

    /// Sends the responses that are due, each channel's in as few cells as they fit. Also handles overdue chains.
    pub(crate) fn flush_responses(&mut self, context: &mut RelayContext) {
        self.send_due_spares(context);
        while let Some(handle) = self.chains.pop_late_chain(context.now) {
            context.metrics.late_chains.inc();
            let mut notice = self.build_notice(context);
            if !self.responses.release_channel(handle, &notice) {
                notice.extend(self.failures.take_failures(handle));
                self.channels.send_response(context, handle, &notice);
            }
        }
        while let Some((handle, mut responses, is_late)) = self.responses.pop_due_responses(context.now) {
            if is_late && let Some(channel) = self.channels.get_mut(handle) {
                channel.state = AwaitedCount::default();
            }
            responses.extend(self.failures.take_failures(handle));
            // A short response between two fragments would keep them from sharing a cell.
            responses.sort_by_key(|response| Reverse(response.layer.as_ref().map_or(0, |layer| layer.len())));
            for list in pack_entries(responses) {
                self.channels.send_response(context, handle, &list);
                self.chains.record_output(handle);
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
