//! The indexes in which a received message finds its neighbours.

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::message::StreamId;
use gullwing_protocol::time::Timestamp;

use super::Origin;
use crate::model::ids::ConversationId;
use crate::model::order::{Neighbours, Position, Rank};
use crate::store::{Index, Order, StoreError, Transaction};

/// The rank and the anchor of each message.
const ANCHORS: Index<ConversationId, (Rank, u64)> = Index::backed_up("history_anchors");
const STREAM_POINTS: Index<ConversationId, StreamPoint> = Index::backed_up("history_stream_points");

/// A number of a stream, with the time and the commit in the rank of a message that refers to it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
struct StreamPoint {
    stream_id: StreamId,
    /// Whether the message is of a later stream and names this end. Otherwise it has this number.
    is_end: bool,
    sequence: u32,
    time: Timestamp,
    commit: u64,
}

fn list_points(origin: &Origin, Rank { time, commit, .. }: Rank) -> impl Iterator<Item = StreamPoint> {
    let order = origin.order;
    let own_point = (!order.is_forked).then_some((order.stream_id, false, order.sequence));
    let end_point = order.predecessor.map(|end| (end.stream_id, true, end.sequence));
    let points = own_point.into_iter().chain(end_point);
    points.map(move |(stream_id, is_end, sequence)| StreamPoint { stream_id, is_end, sequence, time, commit })
}

/// Returns the time of the point of the same stream and type that is nearest to `start` in `order`.
fn find_time(
    transaction: &mut dyn Transaction,
    conversation_id: ConversationId,
    start: StreamPoint,
    order: Order,
) -> Result<Option<Timestamp>, StoreError> {
    let range = match order {
        Order::Ascending => {
            start..=StreamPoint { sequence: u32::MAX, time: Timestamp(u64::MAX), commit: u64::MAX, ..start }
        }
        Order::Descending => StreamPoint { sequence: 0, time: Timestamp(0), commit: 0, ..start }..=start,
    };
    Ok(STREAM_POINTS.list_range(transaction, &conversation_id, range, order, 1)?.pop().map(|point| point.time))
}

/// Indexes the message with `origin` and `commit`, and returns its position. `previous_rank` is that of the message
/// that it names.
pub(super) fn insert_rank(
    transaction: &mut dyn Transaction,
    origin @ &Origin { conversation_id, order, .. }: &Origin,
    commit: u64,
    previous_rank: Option<Rank>,
) -> Result<Position, StoreError> {
    let mut find_time = |start, order| find_time(transaction, conversation_id, start, order);
    let point = StreamPoint {
        stream_id: order.stream_id,
        is_end: false,
        sequence: order.sequence,
        time: order.written_at,
        commit,
    };
    let mut neighbours = Neighbours { previous_time: previous_rank.map(|rank| rank.time), ..Neighbours::default() };
    if !order.is_forked {
        neighbours.previous_time = find_time(point, Order::Descending)?;
        neighbours.next_time = find_time(point, Order::Ascending)?;
        neighbours.successor_time =
            find_time(StreamPoint { is_end: true, time: Timestamp(0), commit: 0, ..point }, Order::Ascending)?;
    }
    if let Some(end) = order.predecessor {
        let start =
            StreamPoint { stream_id: end.stream_id, sequence: end.sequence, time: Timestamp(u64::MAX), ..point };
        neighbours.predecessor_time = find_time(start, Order::Descending)?;
    }
    let rank = order.compute_rank(commit, neighbours);
    let previous = ANCHORS.list_range(transaction, &conversation_id, ..(rank, 0), Order::Descending, 1)?.pop();
    let next = ANCHORS.list_range(transaction, &conversation_id, (rank, 0).., Order::Ascending, 1)?.pop();
    let position = Position::from_rank(rank, previous.map(|(_, anchor)| anchor), next.map(|(_, anchor)| anchor));
    ANCHORS.insert(transaction, &conversation_id, &(rank, position.anchor))?;
    for point in list_points(origin, rank) {
        STREAM_POINTS.insert(transaction, &conversation_id, &point)?;
    }
    Ok(position)
}

pub(super) fn delete_rank(
    transaction: &mut dyn Transaction,
    origin: &Origin,
    position: Position,
) -> Result<(), StoreError> {
    let Some(rank) = position.rank else { return Ok(()) };
    ANCHORS.remove(transaction, &origin.conversation_id, &(rank, position.anchor))?;
    list_points(origin, rank)
        .try_for_each(|point| STREAM_POINTS.remove(transaction, &origin.conversation_id, &point).map(drop))
}

pub(super) fn delete_conversation_ranks(
    transaction: &mut dyn Transaction,
    id: ConversationId,
) -> Result<(), StoreError> {
    ANCHORS.delete_partition(transaction, &id)?;
    STREAM_POINTS.delete_partition(transaction, &id).map(drop)
}
