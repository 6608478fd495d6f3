//! The order of messages, which is that of their commits unless a sender's sequence numbers contradict it.

use std::cmp::Reverse;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::hash::compute_truncated_hash;
use gullwing_protocol::time::Timestamp;

use crate::Delivery;
use crate::conversation::ConversationId;

/// The position of a received message among those with the same `stream_id`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct SenderOrder {
    stream_id: [u8; 8],
    number: u64,
}

impl SenderOrder {
    pub(crate) fn from_sequence(conversation_id: ConversationId, generation: u32, sequence: u32) -> Self {
        Self::new(conversation_id, Some(generation), sequence.into())
    }

    /// A version 1 message has no sequence number. Its time orders it only among its sender's other such messages.
    pub(crate) fn from_timestamp(conversation_id: ConversationId, sent_at: Timestamp) -> Self {
        Self::new(conversation_id, None, sent_at.0)
    }

    fn new(conversation_id: ConversationId, generation: Option<u32>, number: u64) -> Self {
        Self { stream_id: compute_truncated_hash("gullwing/v1/stream-id", &(conversation_id, generation)), number }
    }
}

/// Moves each of `items`, which are in commit order, directly before the first one that its sender wrote later.
pub(crate) fn sort_messages<T>(items: &mut [T], get_order: impl Fn(&T) -> Option<SenderOrder>) {
    let mut sort_keys: Vec<_> = items.iter().map(get_order).enumerate().collect();
    let mut numbered_items: Vec<_> = sort_keys.iter().filter_map(|&(index, order)| Some((order?, index))).collect();
    numbered_items.sort_unstable_by_key(|&item| Reverse(item));
    for stream in numbered_items.chunk_by(|(first, _), (second, _)| first.stream_id == second.stream_id) {
        let mut lowest_index = usize::MAX;
        for &(_, index) in stream {
            lowest_index = lowest_index.min(index);
            sort_keys[index].0 = lowest_index;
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

    #[test]
    fn moves_a_late_message_before_its_successor_and_nothing_else() {
        let mut items = ["a3", "--", "b2", "a1", "a4", "--", "b1", "a2"];
        sort_messages(&mut items, |item| {
            Some(SenderOrder { stream_id: [item.as_bytes()[0]; 8], number: item[1..].parse().ok()? })
        });
        assert_eq!(items, ["a1", "a2", "a3", "--", "b1", "b2", "a4", "--"]);
    }
}
