//! Holds a circuit's short replies until all have arrived, and an envelope's pushes until n have, so that each later
//! hop writes them together.

use std::time::Duration;

use gullwing_transport::cell::Reply;
use gullwing_transport::onion::{DestinationLayer, Layer as _};
use hashlink::LinkedHashMap;
use tokio::time::Instant;

use crate::channels::ChannelHandle;

/// The longest time for which a slow or silent destination delays the replies of the others.
const MAX_HOLD_TIME: Duration = Duration::from_millis(25);

/// The number of a channel's requests whose last reply has not arrived.
#[derive(Debug, Default)]
pub(super) struct AwaitedCount(usize);

impl AwaitedCount {
    pub(super) fn add_requests(&mut self, request_count: usize) {
        self.0 = self.0.saturating_add(request_count);
    }
}

/// Replies by channel, in their order of arrival.
pub(super) struct ReplyBuffer {
    /// The number of pushes per envelope.
    fragment_count: usize,
    /// In order of deadline.
    held: LinkedHashMap<ChannelHandle, (Instant, Vec<Reply>)>,
    ready: LinkedHashMap<ChannelHandle, Vec<Reply>>,
}

impl ReplyBuffer {
    pub(super) fn new(fragment_count: usize) -> Self {
        Self { fragment_count, held: LinkedHashMap::new(), ready: LinkedHashMap::new() }
    }

    /// Adds `reply`. A page's fragment or a failure is not held, because the client acts on it at once.
    pub(super) fn add_reply(&mut self, handle: ChannelHandle, awaited: &mut AwaitedCount, reply: Reply, now: Instant) {
        let is_short = reply.layer.as_ref().is_ok_and(|layer| layer.len() == DestinationLayer::RESPONSE_LENGTHS[0]);
        awaited.0 = awaited.0.saturating_sub((is_short || reply.layer.is_err()).into());
        let is_fragment = !is_short && reply.layer.is_ok();
        let is_last = if is_fragment {
            self.held.get(&handle).is_some_and(|(_, replies)| replies.len() + 1 >= self.fragment_count)
        } else {
            !is_short || awaited.0 == 0
        };
        if is_fragment && (awaited.0 > 0 || self.ready.contains_key(&handle)) {
            // A fragment fills its cell, so the short replies that it released would cost another.
            self.release_replies(handle, vec![reply]);
        } else if is_last {
            let mut replies = self.held.remove(&handle).map(|(_, replies)| replies).unwrap_or_default();
            replies.push(reply);
            self.release_replies(handle, replies);
        } else if let Some((_, replies)) = self.held.get_mut(&handle) {
            replies.push(reply);
        } else {
            self.held.insert(handle, (now + MAX_HOLD_TIME, vec![reply]));
        }
    }

    fn release_replies(&mut self, handle: ChannelHandle, replies: Vec<Reply>) {
        match self.ready.get_mut(&handle) {
            Some(ready_replies) => ready_replies.extend(replies),
            None => drop(self.ready.insert(handle, replies)),
        }
    }

    pub(super) fn get_deadline(&self) -> Option<Instant> {
        self.held.front().map(|(_, (deadline, _))| *deadline)
    }

    /// Removes one channel's replies that must be sent at `now`, and says whether their deadline released them.
    pub(super) fn pop_due_replies(&mut self, now: Instant) -> Option<(ChannelHandle, Vec<Reply>, bool)> {
        self.ready.pop_front().map(|(handle, replies)| (handle, replies, false)).or_else(|| {
            self.get_deadline().filter(|&deadline| deadline <= now)?;
            self.held.pop_front().map(|(handle, (_, replies))| (handle, replies, true))
        })
    }
}

#[cfg(test)]
mod tests {
    use gullwing_protocol::directory::RelayIndex;
    use gullwing_transport::cell::Destination;

    use super::*;

    /// Returns how many replies, with the length classes `length_indexes`, are due after `delay`.
    fn count_due_replies(request_count: usize, length_indexes: &[usize], delay: Duration) -> usize {
        let (mut buffer, mut awaited, now) = (ReplyBuffer::new(5), AwaitedCount(request_count), Instant::now());
        for &index in length_indexes {
            let layer = Ok(vec![0; DestinationLayer::RESPONSE_LENGTHS[index]].into());
            let reply = Reply { destination: Destination::Relay(RelayIndex(0)), layer };
            buffer.add_reply(ChannelHandle(1), &mut awaited, reply, now);
        }
        buffer.pop_due_replies(now + delay).map_or(0, |(_, replies, _)| replies.len())
    }

    #[test]
    fn releases_fragments_at_once_and_short_replies_with_the_last_one_or_at_the_deadline() {
        assert_eq!(count_due_replies(3, &[0, 0], Duration::ZERO), 0);
        assert_eq!(count_due_replies(3, &[0, 0, 0], Duration::ZERO), 3);
        assert_eq!(count_due_replies(3, &[0, 1, 0], Duration::ZERO), 1);
        assert_eq!(count_due_replies(3, &[0, 1, 0, 0], Duration::ZERO), 4);
        assert_eq!(count_due_replies(3, &[0, 0], MAX_HOLD_TIME), 2);
    }

    #[test]
    fn releases_pushes_with_the_last_of_an_envelope_or_at_the_deadline() {
        assert_eq!(count_due_replies(0, &[1; 4], Duration::ZERO), 0);
        assert_eq!(count_due_replies(0, &[1; 5], Duration::ZERO), 5);
        assert_eq!(count_due_replies(0, &[1; 4], MAX_HOLD_TIME), 4);
    }
}
