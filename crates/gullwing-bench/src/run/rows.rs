//! The JSON lines that a run writes beside its report.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::fmt::Display;
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use gullwing_runtime::files::WithPath as _;
use serde_json::{Value, json};

use crate::histogram::Histogram;
use crate::history::{History, SentMessage};
use crate::time::Time;

/// The share of the sends that `--slow-sends` lists.
const SLOW_SEND_PERCENT: usize = 5;

pub(super) fn list_latency_rows(messages: &[SentMessage]) -> impl Iterator<Item = Value> {
    let get_second = |message: &SentMessage| message.time.as_seconds() as u64;
    messages.chunk_by(move |first, second| get_second(first) == get_second(second)).map(move |messages| {
        let mut histogram = Histogram::default();
        messages.iter().for_each(|message| histogram.record_latency(message.get_save_latency()));
        json!({"time_s": get_second(&messages[0]), "send_to_saved": histogram.compute_percentiles()})
    })
}

/// Lists the slowest sends from `warmup_end` on, the unsaved ones first.
pub(super) fn list_slow_send_rows(messages: &[SentMessage], warmup_end: Time) -> impl Iterator<Item = Value> {
    let mut messages: Vec<_> = messages.iter().filter(|message| message.time >= warmup_end).collect();
    messages.sort_by_cached_key(|message| Reverse(message.get_save_latency().unwrap_or(Duration::MAX)));
    messages.truncate((messages.len() * SLOW_SEND_PERCENT).div_ceil(100));
    messages.into_iter().map(|message| build_message_row("send", message))
}

fn build_message_row(kind: &str, message: &SentMessage) -> Value {
    let envelopes = message.save.iter().flat_map(|save| &save.envelopes);
    let relays: Vec<_> = envelopes.flat_map(|envelope| &envelope.relays).map(|relay| relay.index).collect();
    json!({
        "kind": kind,
        "time_s": message.time.as_seconds(),
        "sender": message.sender,
        "recipient": message.recipient,
        "send_to_saved_ms": message.get_save_latency().map(|latency| latency.as_millis() as u64),
        "storage_relays": relays,
    })
}

/// Describes the message at `index`, whose first qualifying poll and delivery are the ends of `interval`.
pub(super) fn build_slow_delivery_row(history: &History, (index, interval): &(usize, Range<Time>)) -> Value {
    let mut row = build_message_row("slow_delivery", &history.messages[*index]);
    (row["poll_s"], row["delivery_s"]) = (interval.start.as_seconds().into(), interval.end.as_seconds().into());
    row
}

/// Lists the saved messages that were not delivered, and the deliveries whose fragments some relay still holds.
pub(super) fn list_unfinished_message_rows(history: &History) -> impl Iterator<Item = Value> {
    let delivered_ids: HashSet<_> = history.deliveries.iter().map(|delivery| delivery.id).collect();
    let is_undelivered =
        move |message: &&SentMessage| message.save.as_ref().is_some_and(|save| !delivered_ids.contains(&save.id));
    let mut holders_by_envelope = HashMap::<_, Vec<u32>>::new();
    for inventory in &history.inventories {
        inventory.fragments.iter().for_each(|(id, _)| holders_by_envelope.entry(id).or_default().push(inventory.relay));
    }
    let build_undelivered_row = |message: &SentMessage| {
        let envelopes = message.save.iter().flat_map(|save| &save.envelopes);
        let holders = envelopes.filter_map(|envelope| holders_by_envelope.get(&envelope.id)).flatten();
        let mut row = build_message_row("undelivered", message);
        row["final_holders"] = holders.copied().collect();
        row
    };
    let undelivered_rows: Vec<_> = history.messages.iter().filter(is_undelivered).map(build_undelivered_row).collect();
    let undeleted_rows = history.deliveries.iter().filter_map(move |delivery| {
        let holders: Vec<_> =
            delivery.envelopes.iter().filter_map(|id| holders_by_envelope.get(id)).flatten().collect();
        let (time_s, recipient) = (delivery.time.as_seconds(), delivery.device);
        (!holders.is_empty())
            .then(|| json!({"kind": "undeleted", "time_s": time_s, "recipient": recipient, "storage_relays": holders}))
    });
    undelivered_rows.into_iter().chain(undeleted_rows)
}

/// Writes the result of `list_rows` as lines, if there is a `path`.
pub(super) fn write_rows<Rows: Iterator<Item: Display>>(
    path: Option<&Path>,
    list_rows: impl FnOnce() -> Rows,
) -> anyhow::Result<()> {
    let Some(path) = path else { return Ok(()) };
    Ok(std::fs::write(path, list_rows().map(|row| format!("{row}\n")).collect::<String>()).with_path(path)?)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::{Delivery, Digest, Inventory, Save};

    /// Returns a message that is saved after `sender` seconds, unless `sender` is a multiple of 25.
    fn build_message(sender: u32) -> SentMessage {
        let (time, save_time) = (Time::from_seconds(sender.into()), Time::from_seconds((2 * sender).into()));
        let save = Save { time: save_time, id: Digest(sender.into()), envelopes: Box::default() };
        let save = (!sender.is_multiple_of(25)).then_some(save);
        SentMessage { time, sender, recipient: 0, payload: Digest(0), save }
    }

    #[test]
    fn lists_the_unsaved_and_then_the_slowest_sends_after_the_warmup() {
        let messages: Vec<_> = (0..50).map(build_message).collect();
        let rows = list_slow_send_rows(&messages, Time::from_seconds(10.0));
        assert_eq!(rows.map(|row| row["sender"].clone()).collect::<Vec<_>>(), [25, 49]);
    }

    #[test]
    fn lists_undelivered_messages_and_the_holders_of_undeleted_ones() {
        let build_delivery =
            |id| Delivery { time: Time::ZERO, device: 0, id, payload: Digest(0), envelopes: Box::new([id]) };
        let history = History {
            messages: (0..4).map(build_message).collect(),
            deliveries: [Digest(1), Digest(3)].map(build_delivery).into(),
            inventories: [7, 8]
                .map(|relay| Inventory { relay, fragments: vec![(Digest(2), 0), (Digest(3), 0)] })
                .into(),
            ..History::default()
        };
        let rows = list_unfinished_message_rows(&history);
        assert_eq!(
            rows.map(|row| json!([row["kind"], row["sender"], row["storage_relays"]])).collect::<Value>(),
            json!([["undelivered", 2, []], ["undeleted", null, [7, 8]]])
        );
    }
}
