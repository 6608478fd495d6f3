//! The order of the history, which is that of the commits unless a sender's order contradicts it.
//!
//! A message gets its [`Position`] once, from its neighbours, and no other message moves. For example, if Alice's
//! messages 1 and 3 and then a reply are stored, her late message 2 goes directly before 3.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::message::{ConversationHeader, StreamEnd, StreamId};
use gullwing_protocol::time::Timestamp;

/// A timestamp that is further in the future is from a clock that no guard has corrected, and orders nothing.
pub(crate) const MAX_CLOCK_ERROR: Duration = Duration::from_secs(60);

/// What a received message states about its place in its conversation.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct SenderOrder {
    pub stream_id: StreamId,
    /// 0 for a message of format 1, which precedes every numbered one.
    pub sequence: u32,
    pub predecessor: Option<StreamEnd>,
    /// The sender's timestamp, or the time of the arrival if that is earlier.
    pub written_at: Timestamp,
    /// Whether two copies of a data directory have used this stream's numbers, which then order nothing.
    pub is_forked: bool,
}

impl SenderOrder {
    pub(crate) fn new(header: &ConversationHeader, written_at: Timestamp, is_forked: bool) -> Self {
        let ConversationHeader { stream_id, sequence, predecessor, .. } = *header;
        Self { stream_id, sequence, predecessor, written_at, is_forked }
    }

    /// Returns the rank of this message, which is the `commit`th of the history. Its time is the one nearest to
    /// `written_at` that agrees with `neighbours`. Those of its own stream prevail.
    pub(crate) fn compute_rank(&self, commit: u64, neighbours: Neighbours) -> Rank {
        let Neighbours { previous_time, next_time, predecessor_time, successor_time } = neighbours;
        let time = (self.written_at.0)
            .min(successor_time.map_or(u64::MAX, |time| time.0.saturating_sub(1)))
            .max(predecessor_time.map_or(0, |time| time.0.saturating_add(1)))
            .min(next_time.map_or(u64::MAX, |time| time.0))
            .max(previous_time.map_or(0, |time| time.0));
        Rank { time: Timestamp(time), sequence: self.sequence, commit }
    }
}

/// The times in the ranks of the nearest stored messages that a new one must follow or precede.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Neighbours {
    /// Of the next lower number in its stream, or of the message that it names if the stream is forked.
    pub previous_time: Option<Timestamp>,
    /// Of the next higher number in its stream.
    pub next_time: Option<Timestamp>,
    /// Of the last message up to the end that it names.
    pub predecessor_time: Option<Timestamp>,
    /// Of the first message that names an end at or after it.
    pub successor_time: Option<Timestamp>,
}

/// Orders the received messages of one conversation.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Rank {
    pub time: Timestamp,
    pub sequence: u32,
    pub commit: u64,
}

/// Orders all messages.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Position {
    /// The number of the message's commit, or of the first commit of a message that its sender wrote later.
    pub anchor: u64,
    /// Absent for a sent message, and for the received copy of one.
    pub rank: Option<Rank>,
}

impl Position {
    /// Returns the position of a message with `rank`, given the anchors of the adjacent ranks of its conversation.
    pub(crate) fn from_rank(rank: Rank, previous_anchor: Option<u64>, next_anchor: Option<u64>) -> Self {
        let anchor = rank.commit.min(next_anchor.unwrap_or(u64::MAX)).max(previous_anchor.unwrap_or(0));
        Self { anchor, rank: Some(rank) }
    }
}
