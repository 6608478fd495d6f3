//! The responses of cover traffic that wait for their time.

use std::collections::BTreeMap;

use gullwing_protocol::mailbox::MailboxAddress;
use gullwing_protocol::time::Epoch;
use tokio::time::Instant;

use super::RequestId;

/// About 2 MB. At this count the response that is due last is dropped.
const MAX_RESPONSE_COUNT: usize = 16_384;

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
    inserted_count: u64,
}

impl DelayedResponses {
    pub(super) fn insert(&mut self, due_time: Instant, request: RequestId, response: DelayedResponse) {
        self.inserted_count += 1;
        self.responses.insert((due_time, self.inserted_count), (request, response));
        if self.responses.len() > MAX_RESPONSE_COUNT {
            self.responses.pop_last();
        }
    }

    pub(super) fn get_deadline(&self) -> Option<Instant> {
        self.responses.first_key_value().map(|(&(due_time, _), _)| due_time)
    }

    pub(super) fn pop_due_response(&mut self, now: Instant) -> Option<(RequestId, DelayedResponse)> {
        Some(self.responses.first_entry().filter(|entry| entry.key().0 <= now)?.remove())
    }
}
