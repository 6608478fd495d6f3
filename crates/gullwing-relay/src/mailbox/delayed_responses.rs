//! The responses of cover traffic that wait for their time.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use gullwing_protocol::mailbox::MailboxAddress;
use gullwing_protocol::time::Epoch;
use tokio::time::Instant;

use super::RequestId;
use crate::channels::ChannelHandle;

/// The most waiting pushes of one channel: those of two fetches. Further ones are dropped.
const MAX_CHANNEL_PUSH_COUNT: u8 = 8;
/// The number of waiting responses, about 2 MB, from which only protected channels can add a push. No push displaces
/// another, because a missing one shows a guard which pushes are real.
const SHARED_RESPONSE_COUNT: usize = 16_384;

pub(super) enum DelayedResponse {
    Saved,
    /// Like a real push, it has the route of the channel's lease on `mailbox` at the time when it is sent.
    Push {
        mailbox: (Epoch, MailboxAddress),
        envelope_index: u8,
    },
}

#[derive(Default)]
pub(super) struct DelayedResponses {
    responses: BTreeMap<(Instant, u64), (RequestId, DelayedResponse)>,
    push_counts: BTreeMap<ChannelHandle, u8>,
    inserted_count: u64,
}

impl DelayedResponses {
    /// Returns whether `channel` may add a push.
    pub(super) fn allows_push(&self, channel: ChannelHandle, is_protected: bool) -> bool {
        self.push_counts.get(&channel).is_none_or(|&count| count < MAX_CHANNEL_PUSH_COUNT)
            && (is_protected || self.responses.len() < SHARED_RESPONSE_COUNT)
    }

    pub(super) fn insert(&mut self, due_time: Instant, request: RequestId, response: DelayedResponse) {
        if matches!(response, DelayedResponse::Push { .. }) {
            *self.push_counts.entry(request.channel).or_default() += 1;
        }
        self.inserted_count += 1;
        self.responses.insert((due_time, self.inserted_count), (request, response));
    }

    pub(super) fn get_deadline(&self) -> Option<Instant> {
        self.responses.first_key_value().map(|(&(due_time, _), _)| due_time)
    }

    pub(super) fn pop_due_response(&mut self, now: Instant) -> Option<(RequestId, DelayedResponse)> {
        let (request, response) = self.responses.first_entry().filter(|entry| entry.key().0 <= now)?.remove();
        if matches!(response, DelayedResponse::Push { .. })
            && let Entry::Occupied(entry) = self.push_counts.entry(request.channel).and_modify(|count| *count -= 1)
            && *entry.get() == 0
        {
            entry.remove();
        }
        Some((request, response))
    }
}

#[cfg(test)]
mod tests {
    use gullwing_transport::onion::SequenceNumber;

    use super::*;

    #[test]
    fn a_flood_of_pushes_neither_drops_nor_blocks_those_of_a_protected_channel() {
        let (mut responses, now) = (DelayedResponses::default(), Instant::now());
        let flood = (1..10_000).flat_map(|channel| [channel; 20]);
        for channel in [0].into_iter().chain(flood).chain([0; 20]) {
            let request = RequestId { channel: ChannelHandle(channel), number: SequenceNumber(0) };
            if responses.allows_push(request.channel, channel == 0) {
                let mailbox = (Epoch(0), MailboxAddress([0; 32]));
                responses.insert(now, request, DelayedResponse::Push { mailbox, envelope_index: 0 });
            }
        }
        assert_eq!(responses.responses.len(), SHARED_RESPONSE_COUNT + 7);
        let due_responses = std::iter::from_fn(|| responses.pop_due_response(now));
        assert_eq!(due_responses.filter(|(request, _)| request.channel.0 == 0).count(), 8);
        assert!(responses.push_counts.is_empty());
    }
}
