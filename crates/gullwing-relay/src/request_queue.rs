//! The queue in which requests wait for the CPU.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use gullwing_protocol::directory::RelayIndex;
use gullwing_transport::cell::{Cell, Chain, CircuitTag, ForwardFailure};
use hashlink::linked_hash_map::{Entry, LinkedHashMap};
use tokio::time::Instant;

/// Requests in one queue, at most 12 MB. Beyond it, only peers with less than an equal share are admitted, so
/// the queue never exceeds twice this length.
const FAIR_SHARE_LENGTH: usize = 8192;
const MIN_WAITING_PEER_COUNT: usize = 3;
/// A longer queue is freed once it is empty.
const MAX_SPARE_CAPACITY: usize = 16;

/// The role in which the relay opens a request.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Role {
    Middle,
    Storage,
}

impl Role {
    /// Returns the cell in which this role answers.
    pub(crate) fn build_response(self, tag: CircuitTag, layer: Result<Bytes, ForwardFailure>) -> Cell {
        match self {
            Self::Middle => Cell::FromMiddle { tag, layer },
            Self::Storage => Cell::FromDestination { tag, layer },
        }
    }
}

/// A request whose onion layer has not been opened.
#[derive(Debug)]
pub(crate) struct SealedRequest {
    pub(crate) role: Role,
    /// The previous hop.
    pub(crate) peer: RelayIndex,
    pub(crate) tag: CircuitTag,
    pub(crate) layer: Bytes,
    /// Present if the responses go to the middle of this chain, and not to `peer`.
    pub(crate) chain: Option<Box<Chain>>,
    pub(crate) received_at: Instant,
}

/// Serves its peers in round-robin order, so a flood from one delays only that peer's requests.
pub(crate) struct RequestQueue {
    /// No queue is empty.
    peers: LinkedHashMap<RelayIndex, VecDeque<SealedRequest>>,
    /// Empty queues, kept for their allocations.
    spare_queues: Vec<VecDeque<SealedRequest>>,
    length: usize,
    max_delay: Duration,
}

impl RequestQueue {
    pub(crate) fn new(max_delay: Duration) -> Self {
        Self { peers: LinkedHashMap::new(), spare_queues: Vec::new(), length: 0, max_delay }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.length == 0
    }

    /// Returns the shortest wait among the requests of the next `peer_count` peers. That is what a peer that does not
    /// flood experiences, so it is zero if only a few peers have a request.
    pub(crate) fn get_standing_delay(&self, peer_count: usize, now: Instant) -> Duration {
        let waits =
            self.peers.values().take(peer_count).filter_map(|requests| Some(now - requests.front()?.received_at));
        waits.min().filter(|_| self.peers.len() >= MIN_WAITING_PEER_COUNT).unwrap_or_default()
    }

    /// Queues `request`, or returns it if its peer's share is full.
    pub(crate) fn push(&mut self, request: SealedRequest) -> Result<(), SealedRequest> {
        if self.length >= FAIR_SHARE_LENGTH {
            let peer_length = self.peers.get(&request.peer).map_or(0, VecDeque::len);
            if peer_length * self.peers.len() >= FAIR_SHARE_LENGTH || self.length >= 2 * FAIR_SHARE_LENGTH {
                return Err(request);
            }
        }
        self.length += 1;
        match self.peers.entry(request.peer) {
            Entry::Occupied(entry) => entry.into_mut().push_back(request),
            Entry::Vacant(entry) => entry.insert(self.spare_queues.pop().unwrap_or_default()).push_back(request),
        }
        Ok(())
    }

    /// Removes the next request, which is an `Err` if it has waited for longer than `max_delay`.
    pub(crate) fn pop(&mut self, now: Instant) -> Option<Result<SealedRequest, SealedRequest>> {
        let (peer, mut requests) = self.peers.pop_front()?;
        let request = requests.pop_front()?;
        if !requests.is_empty() {
            self.peers.insert(peer, requests);
        } else if requests.capacity() <= MAX_SPARE_CAPACITY {
            self.spare_queues.push(requests);
        }
        self.length -= 1;
        Some(if now - request.received_at > self.max_delay { Err(request) } else { Ok(request) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_DELAY: Duration = Duration::from_secs(1);

    fn build_request(peer_index: u32, received_at: Instant) -> SealedRequest {
        let peer = RelayIndex(peer_index);
        SealedRequest { role: Role::Storage, peer, tag: CircuitTag(0), layer: Bytes::new(), chain: None, received_at }
    }

    #[test]
    fn serves_a_quiet_peer_beside_a_flooding_one() {
        let (mut queue, now) = (RequestQueue::new(MAX_DELAY), Instant::now());
        let admitted_count = (0..3 * FAIR_SHARE_LENGTH).filter(|_| queue.push(build_request(1, now)).is_ok()).count();
        assert_eq!(admitted_count, FAIR_SHARE_LENGTH);
        queue.push(build_request(2, now)).unwrap();
        assert_eq!([(); 3].map(|()| queue.pop(now).unwrap().unwrap().peer.0), [1, 2, 1]);
    }

    #[test]
    fn reports_a_standing_delay_only_if_every_peer_of_the_next_batch_waits() {
        let (mut queue, start) = (RequestQueue::new(MAX_DELAY), Instant::now());
        let now = start + MAX_DELAY;
        let delays = [(1, start), (2, start), (3, start), (4, now)].map(|(peer_index, received_at)| {
            queue.push(build_request(peer_index, received_at)).unwrap();
            queue.get_standing_delay(4, now)
        });
        assert_eq!(delays, [Duration::ZERO, Duration::ZERO, MAX_DELAY, Duration::ZERO]);
        assert_eq!(queue.get_standing_delay(3, now), MAX_DELAY);
    }

    #[test]
    fn rejects_a_request_after_the_maximum_delay() {
        let (mut queue, now) = (RequestQueue::new(MAX_DELAY), Instant::now());
        queue.push(build_request(1, now)).unwrap();
        assert!(queue.pop(now + 2 * MAX_DELAY).unwrap().is_err());
        assert!(queue.is_empty());
    }
}
