//! Requests that visit their storage relays in turn, so that m short responses take m + 1 packets instead of 2m.
//!
//! ```text
//! middle --ToChain--> holder 1 --ToChain--> holder 2 --ToChain--> holder 3 --FromChain--> middle
//! ```
//!
//! Each entry is an ordinary destination layer, so a holder can drop another's request or response, but can neither
//! read nor forge it.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use gullwing_protocol::coding::MAX_FRAGMENT_COUNT;
use gullwing_protocol::directory::RelayIndex;

use crate::onion::{DestinationLayer, Layer as _, MAX_SHORT_RESPONSE_LENGTH};

/// The most relays in a chain.
pub const MAX_CHAIN_LENGTH: usize = MAX_FRAGMENT_COUNT;

/// A request for, or a response of, one relay of a chain.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChainEntry {
    /// The other end of the client's channel.
    pub relay: RelayIndex,
    /// The destination layer.
    pub layer: Bytes,
}

/// What a relay of a chain passes on.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Chain {
    /// The relay that gets the responses.
    pub middle: RelayIndex,
    /// Those of the later relays, in order.
    pub requests: Vec<ChainEntry>,
    /// Those that the first relay with a fragment sends, and that are dropped if there is none.
    pub conditional_requests: Vec<ChainEntry>,
    /// Those of the earlier relays.
    pub responses: Vec<ChainEntry>,
}

impl Chain {
    /// Returns a chain that has only `requests`.
    pub fn new(middle: RelayIndex, requests: Vec<ChainEntry>) -> Self {
        Self { middle, requests, conditional_requests: Vec::new(), responses: Vec::new() }
    }

    /// Returns whether an honest relay can have sent it. That bounds the packets which one cell causes.
    pub fn is_valid(&self) -> bool {
        let mut requests = self.requests.iter().chain(&self.conditional_requests);
        requests.clone().count() + self.responses.len() < MAX_CHAIN_LENGTH
            && requests.all(|entry| DestinationLayer::REQUEST_LENGTHS.contains(&entry.layer.len()))
            && self.responses.iter().all(|entry| entry.layer.len() <= MAX_SHORT_RESPONSE_LENGTH)
    }
}
