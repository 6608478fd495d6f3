//! The forwarding of a [`Chain`], by its middle and by each of its storage relays (`journal/holder-chains.md`).
//!
//! A relay that cannot be reached is skipped. The client then repeats that request by itself.

use bytes::Bytes;
use gullwing_protocol::directory::{Direction, RelayEntry, RelayIndex};
use gullwing_transport::cell::{Cell, Chain, ChainEntry, CircuitTag};
use gullwing_transport::onion::MAX_SHORT_RESPONSE_LENGTH;

use crate::context::RelayContext;

/// Returns whether this relay may serve a request of `chain` that `previous_hop` has sent.
pub(crate) fn is_chain_admissible(context: &RelayContext, previous_hop: &RelayEntry, chain: &Chain) -> bool {
    let relays = context.get_own_entry().zip(context.directory.get_relay(chain.middle));
    chain.is_valid()
        && relays.is_some_and(|(own, middle)| {
            middle.class.direction == Direction::Receive
                && middle.class.phase != own.class.phase
                && (previous_hop.index == middle.index || previous_hop.class.phase == own.class.phase)
        })
}

/// Sends `chain` to its next relay, or its responses to the middle if no relay is left.
pub(crate) fn forward_chain(context: &mut RelayContext, tag: CircuitTag, mut chain: Box<Chain>) {
    if !(context.is_forwarding)() {
        return;
    }
    let RelayContext { directory, links, id, .. } = context;
    let Some(middle) = directory.get_relay(chain.middle) else { return };
    while !chain.requests.is_empty() {
        let ChainEntry { relay, layer } = chain.requests.remove(0);
        if let Some(next) = directory.get_relay(relay)
            && next.class.phase != middle.class.phase
            && next.node.id != *id
            && links.admit_chain(&next.node.id)
        {
            return links.send_response(&next.node.id, directory, Cell::ToChain { tag, layer, chain });
        }
    }
    if !chain.responses.is_empty() {
        links.send_response(&middle.node.id, directory, Cell::FromChain { tag, responses: chain.responses });
    }
}

/// Sends the remaining and the conditional requests of `chain` in parallel, and its responses to the middle. The other relays probably have
/// fragments too, which then wait for only one further hop.
fn split_chain(context: &mut RelayContext, tag: CircuitTag, chain: &mut Chain) {
    let build_chain = |requests, responses| Box::new(Chain { responses, ..Chain::new(chain.middle, requests) });
    for request in chain.requests.drain(..).chain(chain.conditional_requests.drain(..)) {
        forward_chain(context, tag, build_chain(vec![request], Vec::new()));
    }
    if !chain.responses.is_empty() {
        forward_chain(context, tag, build_chain(Vec::new(), std::mem::take(&mut chain.responses)));
    }
}

/// Sends `cell` to the middle of `chain`.
pub(crate) fn send_to_middle(context: &mut RelayContext, chain: &Chain, cell: Cell) {
    if let Some(middle) = context.directory.get_relay(chain.middle).map(|relay| relay.node.id) {
        context.send_response(&middle, cell);
    }
}

/// A chain whose request this relay has opened, and not yet answered completely.
pub(crate) struct OpenChain {
    tag: CircuitTag,
    chain: Box<Chain>,
    is_split: bool,
}

impl OpenChain {
    pub(crate) fn new(tag: CircuitTag, chain: Box<Chain>) -> Self {
        Self { tag, chain, is_split: false }
    }

    /// Returns the route of an unchained request that has not arrived on its channel's route.
    pub(crate) fn for_single_request(tag: CircuitTag, middle: RelayIndex) -> Self {
        Self { tag, chain: Box::new(Chain::new(middle, Vec::new())), is_split: true }
    }

    /// Sends a response that the chain does not carry.
    pub(crate) fn send_direct_response(&mut self, context: &mut RelayContext, layer: Bytes) {
        self.is_split = true;
        split_chain(context, self.tag, &mut self.chain);
        send_to_middle(context, &self.chain, Cell::FromDestination { tag: self.tag, layer: Ok(layer) });
    }

    /// Sends the request's last response. After a fragment, it shares that one's packet.
    pub(crate) fn send_final_response(mut self, context: &mut RelayContext, layer: Bytes) {
        let is_carried = !self.is_split && layer.len() <= MAX_SHORT_RESPONSE_LENGTH;
        match context.get_own_entry().filter(|_| is_carried) {
            Some(own) => {
                self.chain.responses.push(ChainEntry { relay: own.index, layer });
                forward_chain(context, self.tag, self.chain);
            }
            None => self.send_direct_response(context, layer),
        }
    }
}
