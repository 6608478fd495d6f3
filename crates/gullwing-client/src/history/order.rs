//! The order of messages, which is that of their commits unless their sender's order contradicts it.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::hash::compute_truncated_hash;
use gullwing_protocol::message::{ConversationHeader, MessageId, MessageReference};
use gullwing_protocol::time::Timestamp;

use crate::Delivery;
use crate::conversation::{Conversation, ConversationId};

/// Identifies the received messages of one conversation that have one numbering.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct StreamId([u8; 8]);

impl StreamId {
    /// `generation` is absent for the messages whose sequence number version 2 did not record.
    pub(crate) fn new(conversation_id: ConversationId, generation: Option<u32>) -> Self {
        Self(compute_truncated_hash("gullwing/v1/stream-id", &(conversation_id, generation)))
    }

    pub(crate) fn from_conversation(conversation: &Conversation) -> Self {
        Self::new(conversation.id, Some(conversation.received.generation()))
    }
}

/// The position of a received message among those with the same `stream_id`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct SenderOrder {
    pub stream_id: StreamId,
    /// A version 1 message has the sequence number 0, because it precedes every numbered one.
    pub message: MessageReference,
    pub previous_id: Option<MessageId>,
    pub written_at: Timestamp,
    /// Whether the sender's messages were known to be of several branches.
    pub follows_fork: bool,
    /// The sender's timestamp, if it never decreases within a branch.
    pub monotonic_time: Option<Timestamp>,
}

impl SenderOrder {
    /// Returns the position of the message `id`, which `conversation` has received.
    pub(crate) fn new(
        conversation: &Conversation,
        id: MessageId,
        header: Option<&ConversationHeader>,
        written_at: Timestamp,
        sent_at: Timestamp,
    ) -> Self {
        Self {
            stream_id: StreamId::from_conversation(conversation),
            message: MessageReference { sequence: header.map_or(0, |header| header.sequence), id },
            previous_id: header.and_then(|header| header.previous).map(|previous| previous.id),
            written_at,
            follows_fork: conversation.received.has_fork(),
            monotonic_time: header.filter(|header| header.has_monotonic_time).map(|_| sent_at),
        }
    }
}

/// Sorts `stream`, which is sorted by sequence numbers, by time if those numbers are of several branches. A message
/// still follows its predecessor, whatever the sender's clock.
fn sort_branches(stream: &mut [(SenderOrder, usize)]) {
    let has_fork = stream.iter().any(|(order, _)| order.follows_fork)
        || !stream.iter().filter_map(|(order, _)| order.monotonic_time).is_sorted()
        || stream
            .windows(2)
            .any(|pair| pair[0].0.message.sequence == pair[1].0.message.sequence && pair[0].0.message.sequence > 0);
    if !has_fork {
        return;
    }
    let mut times = BTreeMap::new();
    for (order, _) in stream.iter() {
        let previous_time = order.previous_id.and_then(|id| times.get(&id).copied());
        times.insert(order.message.id, previous_time.map_or(order.written_at, |time| order.written_at.max(time)));
    }
    stream.sort_by_key(|(order, _)| (order.message.sequence > 0, times[&order.message.id]));
}

/// Moves each of `items`, which are in commit order, directly before the first one that its sender wrote later.
pub(crate) fn sort_messages<T>(items: &mut [T], get_order: impl Fn(&T) -> Option<SenderOrder>) {
    let mut sort_keys = Vec::from_iter((0..items.len()).map(|index| (index, 0)));
    let mut orders =
        Vec::from_iter(items.iter().enumerate().filter_map(|(index, item)| Some((get_order(item)?, index))));
    orders.sort_by_key(|(order, _)| (order.stream_id, order.message.sequence, order.written_at));
    for stream in orders.chunk_by_mut(|(first, _), (second, _)| first.stream_id == second.stream_id) {
        sort_branches(stream);
        let mut lowest_index = usize::MAX;
        for (rank, &(_, index)) in stream.iter().enumerate().rev() {
            lowest_index = lowest_index.min(index);
            sort_keys[index] = (lowest_index, rank);
        }
    }
    let mut source_indexes: Vec<_> = (0..items.len()).collect();
    source_indexes.sort_by_key(|&index| sort_keys[index]);
    apply_permutation(items, source_indexes);
}

/// Replaces `items[i]` by the former `items[source_indexes[i]]`.
fn apply_permutation<T>(items: &mut [T], mut source_indexes: Vec<usize>) {
    for start_index in 0..items.len() {
        let mut index = start_index;
        loop {
            let source_index = std::mem::replace(&mut source_indexes[index], index);
            if source_index == start_index {
                break;
            }
            items.swap(index, source_index);
            index = source_index;
        }
    }
}

/// Puts `deliveries`, which are in the order of their events, in the order of the history.
pub fn sort_deliveries(deliveries: &mut [Delivery]) {
    sort_messages(deliveries, |delivery| Some(delivery.order));
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_order(stream: u8, sequence: u8, time: u64) -> SenderOrder {
        SenderOrder {
            stream_id: StreamId([stream; 8]),
            message: MessageReference { sequence: sequence.into(), id: MessageId([sequence; 16]) },
            previous_id: sequence.checked_sub(1).map(|sequence| MessageId([sequence; 16])),
            written_at: Timestamp(time),
            follows_fork: false,
            monotonic_time: None,
        }
    }

    #[test]
    fn moves_a_late_message_before_its_successor_and_nothing_else() {
        let mut items = ["a3", "--", "b2", "a1", "a4", "--", "b1", "a2"];
        sort_messages(&mut items, |item| Some(build_order(item.as_bytes()[0], item[1..].parse().ok()?, 0)));
        assert_eq!(items, ["a1", "a2", "a3", "--", "b1", "b2", "a4", "--"]);
    }

    #[test]
    fn a_message_follows_its_predecessor_after_a_fork_whatever_its_time() {
        let mut items = [(3, 10), (1, 30), (2, 20)];
        sort_messages(&mut items, |&(sequence, time)| {
            Some(SenderOrder { follows_fork: true, ..build_order(0, sequence, time) })
        });
        assert_eq!(items, [(1, 30), (2, 20), (3, 10)]);
    }
}
