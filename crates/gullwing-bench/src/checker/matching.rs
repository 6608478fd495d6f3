//! Pairs deliveries with the messages that were sent.

use std::collections::{HashMap, VecDeque};

use super::Verdict;
use crate::history::{Delivery, Digest, History};
use crate::time::Time;
use crate::timeline::{Endpoint, Timeline};

/// For how long after the scheduled end of a rollback the old process may still report a delivery.
const MAX_RESTART_LAG_US: u64 = 10_000;

/// Returns the first intact delivery of each message, and counts the duplicate and corrupt ones.
///
/// A saved message is identified by its id. An unsaved one may be delivered too, but its id is unknown, so it
/// takes the id of the first unidentified delivery with its recipient and payload.
pub(super) fn match_deliveries<'a>(
    history: &'a History,
    timeline: &Timeline,
    verdict: &mut Verdict,
) -> Vec<Option<&'a Delivery>> {
    let mut indexes_by_id: HashMap<Digest, usize> = HashMap::with_capacity(history.messages.len());
    let mut unsaved_indexes: HashMap<(u32, Digest), VecDeque<usize>> = HashMap::new();
    for (index, message) in history.messages.iter().enumerate() {
        if let Some(save) = &message.save {
            indexes_by_id.insert(save.id, index);
        } else {
            unsaved_indexes.entry((message.recipient, message.payload)).or_default().push_back(index);
        }
    }
    let mut first_deliveries = vec![None; history.messages.len()];
    let mut last_times = HashMap::new();
    for delivery in &history.deliveries {
        let is_forgotten = last_times.insert(delivery.id, delivery.time).is_some_and(|previous_time| {
            let commit_interval =
                Time(previous_time.0.saturating_sub(MAX_RESTART_LAG_US))..previous_time.to_interval().end;
            timeline.is_rolled_back(Endpoint::Device(delivery.device), &commit_interval, delivery.time)
        });
        let content = (delivery.device, delivery.payload);
        let index = indexes_by_id.get(&delivery.id).copied().or_else(|| {
            let index = unsaved_indexes.get_mut(&content)?.pop_front()?;
            indexes_by_id.insert(delivery.id, index);
            Some(index)
        });
        match index.filter(|&index| (history.messages[index].recipient, history.messages[index].payload) == content) {
            Some(index) if first_deliveries[index].is_none() => first_deliveries[index] = Some(delivery),
            Some(_) if is_forgotten => {}
            Some(_) => verdict.add_violation(
                |violations| &mut violations.duplicate_delivery,
                || format!("duplicate_delivery: {delivery:?}"),
            ),
            None => verdict.add_violation(
                |violations| &mut violations.corrupt_delivery,
                || format!("corrupt_delivery: {delivery:?}"),
            ),
        }
    }
    first_deliveries
}
