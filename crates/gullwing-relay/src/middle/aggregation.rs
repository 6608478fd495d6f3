//! Holds a circuit's responses until its requests are answered or n fragments have arrived, so that they share cells
//! and each later hop writes them together.

use std::time::Duration;

use gullwing_transport::cell::{Destination, ResponseEntry};
use gullwing_transport::onion::COMPACT_FRAGMENT_RESPONSE_LENGTH;
use hashlink::linked_hash_map::{Entry, LinkedHashMap};
use tokio::time::Instant;

use crate::channels::ChannelHandle;

/// The longest time for which a slow or silent destination delays the responses of the others. Those of a poll differ
/// more, because each waits for the batches of two relays, and those of a split chain for one more hop.
pub(super) const SEND_HOLD_TIME: Duration = Duration::from_millis(25);
pub(super) const RECEIVE_HOLD_TIME: Duration = Duration::from_millis(180);
/// The same while a missing response is more often lost than late.
pub(super) const LOSSY_RECEIVE_HOLD_TIME: Duration = Duration::from_millis(80);
/// The most fragments that fit one cell.
const FRAGMENTS_PER_CELL: usize = 2;

fn is_fragment(response: &ResponseEntry) -> bool {
    let is_long = response.layer.as_ref().is_ok_and(|layer| layer.len() >= COMPACT_FRAGMENT_RESPONSE_LENGTH);
    is_long && matches!(response.destination, Destination::Relay(_))
}

/// The number of a channel's requests whose last response has not arrived.
#[derive(Debug, Default)]
pub(super) struct AwaitedCount {
    count: usize,
    /// The conditional requests of the last cell, which are awaited once a fragment has arrived.
    conditional_count: usize,
}

impl AwaitedCount {
    pub(super) fn add_requests(&mut self, request_count: usize, conditional_count: usize) {
        *self = Self { count: self.count.saturating_add(request_count), conditional_count };
    }
}

/// Responses by channel, in their order of arrival.
pub(super) struct ResponseBuffer {
    /// The number of pushes per envelope.
    fragment_count: usize,
    pub(super) hold_time: Duration,
    /// In order of deadline.
    held: LinkedHashMap<ChannelHandle, (Instant, Vec<ResponseEntry>)>,
    ready: LinkedHashMap<ChannelHandle, Vec<ResponseEntry>>,
}

impl ResponseBuffer {
    pub(super) fn new(fragment_count: usize) -> Self {
        Self { fragment_count, hold_time: SEND_HOLD_TIME, held: LinkedHashMap::new(), ready: LinkedHashMap::new() }
    }

    /// Adds `response`. A failure is not held, because the client acts on it at once.
    pub(super) fn add_response(
        &mut self,
        handle: ChannelHandle,
        awaited: &mut AwaitedCount,
        response: ResponseEntry,
        now: Instant,
    ) {
        let (is_failure, ends_request) = (response.layer.is_err(), !is_fragment(&response));
        awaited.count = match ends_request {
            true => awaited.count.saturating_sub(1),
            false => awaited.count.saturating_add(std::mem::take(&mut awaited.conditional_count)),
        };
        let (_, responses) = match self.held.entry(handle) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert((now + self.hold_time, Vec::with_capacity(self.fragment_count))),
        };
        responses.push(response);
        let held_count = responses.iter().filter(|response| is_fragment(response)).count();
        if is_failure || (awaited.count == 0 && (ends_request || held_count >= self.fragment_count)) {
            let (_, responses) = self.held.remove(&handle).expect("the reply was just added");
            self.release_responses(handle, responses);
        } else if awaited.count > 0 && held_count >= FRAGMENTS_PER_CELL {
            // These fill their cells, so the short responses would cost another.
            let fragments = responses.extract_if(.., |response| is_fragment(response)).collect();
            self.release_responses(handle, fragments);
        }
    }

    /// Makes the responses of `handle` due at once, with `notice` if others are missing. Returns whether it has any.
    pub(super) fn release_channel(&mut self, handle: ChannelHandle, notice: &[ResponseEntry]) -> bool {
        if let Some((_, mut responses)) = self.held.remove(&handle).filter(|(_, responses)| !responses.is_empty()) {
            responses.extend_from_slice(notice);
            self.release_responses(handle, responses);
        }
        self.ready.contains_key(&handle)
    }

    /// Makes `responses` due at once.
    pub(super) fn release_responses(&mut self, handle: ChannelHandle, responses: Vec<ResponseEntry>) {
        match self.ready.get_mut(&handle) {
            Some(ready_responses) => ready_responses.extend(responses),
            None => drop(self.ready.insert(handle, responses)),
        }
    }

    pub(super) fn get_deadline(&self) -> Option<Instant> {
        self.held.front().map(|(_, (deadline, _))| *deadline)
    }

    /// Removes one channel's responses that must be sent at `now`, and says whether their deadline released them.
    pub(super) fn pop_due_responses(&mut self, now: Instant) -> Option<(ChannelHandle, Vec<ResponseEntry>, bool)> {
        self.ready.pop_front().map(|(handle, responses)| (handle, responses, false)).or_else(|| {
            self.get_deadline().filter(|&deadline| deadline <= now)?;
            self.held.pop_front().map(|(handle, (_, responses))| (handle, responses, true))
        })
    }
}

#[cfg(test)]
mod tests {
    use gullwing_protocol::directory::RelayIndex;
    use gullwing_transport::onion::MAX_SHORT_RESPONSE_LENGTH;

    use super::*;

    /// Returns how many responses, with the length classes `length_indexes`, are due after `delay`.
    fn count_due_responses(request_count: usize, length_indexes: &[usize], delay: Duration) -> usize {
        count_awaited_responses(AwaitedCount { count: request_count, conditional_count: 0 }, length_indexes, delay)
    }

    fn count_awaited_responses(mut awaited: AwaitedCount, length_indexes: &[usize], delay: Duration) -> usize {
        let (mut buffer, now) = (ResponseBuffer::new(5), Instant::now());
        for &index in length_indexes {
            let layer = Ok(vec![0; [MAX_SHORT_RESPONSE_LENGTH, COMPACT_FRAGMENT_RESPONSE_LENGTH][index]].into());
            let response = ResponseEntry { destination: Destination::Relay(RelayIndex(0)), layer };
            buffer.add_response(ChannelHandle(1), &mut awaited, response, now);
        }
        buffer.pop_due_responses(now + delay).map_or(0, |(_, responses, _)| responses.len())
    }

    #[test]
    fn releases_fragments_in_pairs_and_short_responses_with_the_last_one_or_at_the_deadline() {
        assert_eq!(count_due_responses(3, &[0, 0], Duration::ZERO), 0);
        assert_eq!(count_due_responses(3, &[0, 0, 0], Duration::ZERO), 3);
        assert_eq!(count_due_responses(3, &[0, 1, 0], Duration::ZERO), 0);
        assert_eq!(count_due_responses(3, &[0, 1, 0, 1], Duration::ZERO), 2);
        assert_eq!(count_due_responses(3, &[0, 1, 0, 0], Duration::ZERO), 4);
        assert_eq!(count_due_responses(3, &[0, 0], SEND_HOLD_TIME), 2);
    }

    #[test]
    fn awaits_conditional_requests_only_after_a_fragment() {
        for (length_indexes, expected_count) in [(&[0, 0][..], 2), (&[1, 0, 0, 0], 0), (&[1, 0, 0, 0, 0], 5)] {
            let awaited = AwaitedCount { count: 2, conditional_count: 2 };
            assert_eq!(count_awaited_responses(awaited, length_indexes, Duration::ZERO), expected_count);
        }
    }

    #[test]
    fn releases_pushes_with_the_last_of_an_envelope_or_at_the_deadline() {
        assert_eq!(count_due_responses(0, &[1; 4], Duration::ZERO), 0);
        assert_eq!(count_due_responses(0, &[1; 5], Duration::ZERO), 5);
        assert_eq!(count_due_responses(0, &[1; 4], SEND_HOLD_TIME), 4);
    }
}
