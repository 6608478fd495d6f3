//! The cover pushes that wait for their time.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use gullwing_protocol::mailbox::MailboxAddress;
use gullwing_protocol::time::Epoch;
use tokio::time::Instant;

use crate::channels::ChannelHandle;

/// The most waiting pushes of one channel: those of two fetches. Further ones are dropped.
const MAX_CHANNEL_PUSH_COUNT: u8 = 8;
/// The number of waiting pushes, about 2 MB, from which only protected channels can add a push. No push displaces
/// another, because a missing one shows a guard which pushes are real.
const SHARED_PUSH_COUNT: usize = 16_384;

/// Like a real push, it takes the route of the lease of `channel` on `mailbox` at the time when it is sent.
pub(super) struct CoverPush {
    pub(super) channel: ChannelHandle,
    pub(super) mailbox: (Epoch, MailboxAddress),
    pub(super) envelope_index: u8,
}

#[derive(Default)]
pub(super) struct CoverPushes {
    /// A node keeps the bytes of a removed value, whereas the allocator zeroes a box.
    pushes: BTreeMap<(Instant, u64), Box<CoverPush>>,
    push_counts: BTreeMap<ChannelHandle, u8>,
    inserted_count: u64,
}

impl CoverPushes {
    /// Schedules `push`, unless it exceeds the share of its channel, which `is_protected` or not.
    pub(super) fn add_push(&mut self, due_time: Instant, push: CoverPush, is_protected: bool) {
        if !is_protected && self.pushes.len() >= SHARED_PUSH_COUNT {
            return;
        }
        let push_count = self.push_counts.entry(push.channel).or_default();
        if *push_count < MAX_CHANNEL_PUSH_COUNT {
            *push_count += 1;
            self.inserted_count += 1;
            self.pushes.insert((due_time, self.inserted_count), Box::new(push));
        }
    }

    pub(super) fn get_deadline(&self) -> Option<Instant> {
        self.pushes.first_key_value().map(|(&(due_time, _), _)| due_time)
    }

    pub(super) fn pop_due_push(&mut self, now: Instant) -> Option<CoverPush> {
        let push = self.pushes.first_entry().filter(|entry| entry.key().0 <= now)?.remove();
        if let Entry::Occupied(entry) = self.push_counts.entry(push.channel).and_modify(|count| *count -= 1)
            && *entry.get() == 0
        {
            entry.remove();
        }
        Some(*push)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_of_pushes_neither_drops_nor_blocks_those_of_a_protected_channel() {
        let (mut queue, now) = (CoverPushes::default(), Instant::now());
        let flood = (1..10_000).flat_map(|channel| [channel; 20]);
        for channel in [0].into_iter().chain(flood).chain([0; 20]) {
            let mailbox = (Epoch(0), MailboxAddress([0; 32]));
            queue.add_push(
                now,
                CoverPush { channel: ChannelHandle(channel), mailbox, envelope_index: 0 },
                channel == 0,
            );
        }
        assert_eq!(queue.pushes.len(), SHARED_PUSH_COUNT + 7);
        let due_pushes = std::iter::from_fn(|| queue.pop_due_push(now));
        assert_eq!(due_pushes.filter(|push| push.channel.0 == 0).count(), 8);
        assert!(queue.push_counts.is_empty());
    }
}
