//! Sends a put to the spare that its client has named, if its own relay is late or refuses it.
//!
//! That costs a send one round trip between relays, where the client's own hedge costs one through all three hops.
//! A put is late only in comparison with the others of its channel, so a queue that they share causes no spare.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use gullwing_transport::cell::{Destination, Forward, ResponseEntry};
use gullwing_transport::onion::PutId;
use tokio::time::Instant;

use crate::channels::ChannelHandle;

/// The time that a put is allowed beyond its relay's round trip, which covers a commit.
const TIMEOUT_MARGIN: Duration = Duration::from_millis(80);
/// The other puts of its channel that must have been answered before a put is late.
const MIN_RESPONSE_COUNT: usize = 2;
/// The time that it is allowed after each of those responses, in addition to half of that response's own delay.
const RESPONSE_MARGIN: Duration = Duration::from_millis(15);
/// For how long a put is kept. Its client has sent a hedge by then.
const PUT_LIFETIME: Duration = Duration::from_secs(1);
/// The puts of four envelopes. Further ones get no spare.
const MAX_CHANNEL_PUT_COUNT: usize = 20;
/// At most about 11 MB.
const MAX_PUT_COUNT: usize = 8192;

/// A channel, and the serial number of one of its puts.
type PutKey = (ChannelHandle, u64);

fn build_key_range(handle: ChannelHandle) -> RangeInclusive<PutKey> {
    (handle, 0)..=(handle, u64::MAX)
}

/// A put and its spare, which arrive in any order.
struct PendingPut {
    id: PutId,
    put: Option<Forward>,
    spare: Option<Forward>,
    expiry_time: Instant,
    /// When its response would arrive without any delay, unless its relay is slow or may be down.
    response_time: Option<Instant>,
    timeout_time: Instant,
    /// The responses to the other puts of its channel.
    response_count: usize,
    /// Whether the client has been told that its relay did not take it.
    is_refused: bool,
}

impl PendingPut {
    /// Returns when the spare is due, unless the put is answered or expires first.
    fn get_spare_time(&self) -> Option<Instant> {
        let is_ready = self.spare.is_some() && (self.is_refused || self.response_count >= MIN_RESPONSE_COUNT);
        Some(self.timeout_time).filter(|&time| is_ready && self.put.is_some() && time < self.expiry_time)
    }

    fn get_deadline(&self) -> Instant {
        self.get_spare_time().unwrap_or(self.expiry_time)
    }
}

/// A spare that the middle must send now.
pub(super) struct DueSpare {
    pub(super) handle: ChannelHandle,
    pub(super) forward: Forward,
    /// The put's own relay, unless the client has been told of its refusal.
    pub(super) late_destination: Option<Destination>,
}

#[derive(Default)]
pub(super) struct SparePuts {
    puts: BTreeMap<PutKey, PendingPut>,
    deadlines: BTreeSet<(Instant, PutKey)>,
    next_serial_number: u64,
}

impl SparePuts {
    /// Records `forward` if it is a put or a spare. `get_round_trip_time` returns `None` for a slow or silent relay.
    pub(super) fn add_forward(
        &mut self,
        handle: ChannelHandle,
        forward: &Forward,
        get_round_trip_time: impl FnOnce() -> Option<Duration>,
        now: Instant,
    ) {
        let Some(id) = forward.get_put_id() else { return };
        let key = self.list_puts(handle).find(|(_, pending)| pending.id == id).map(|(&key, _)| key);
        let key = match key {
            Some(key) => key,
            None if self.puts.len() >= MAX_PUT_COUNT || self.list_puts(handle).count() >= MAX_CHANNEL_PUT_COUNT => {
                return;
            }
            None => {
                self.next_serial_number += 1;
                (handle, self.next_serial_number)
            }
        };
        let mut pending = self.remove_put(key).unwrap_or(PendingPut {
            id,
            put: None,
            spare: None,
            expiry_time: now + PUT_LIFETIME,
            response_time: None,
            timeout_time: now,
            response_count: 0,
            is_refused: false,
        });
        if forward.is_spare() {
            pending.spare = Some(forward.clone());
        } else if pending.put.is_none() {
            pending.put = Some(forward.clone());
            pending.response_time = get_round_trip_time().map(|round_trip_time| now + round_trip_time);
            pending.timeout_time = pending.response_time.map_or(now, |time| time + TIMEOUT_MARGIN);
        }
        self.insert_put(key, pending);
    }

    /// Applies `response` to the oldest put that awaits its relay. Only the client can tell which put it answers.
    pub(super) fn record_response(&mut self, handle: ChannelHandle, response: &ResponseEntry, now: Instant) {
        let is_answered = |(_, pending): &(&PutKey, &PendingPut)| {
            !pending.is_refused && pending.put.as_ref().is_some_and(|put| put.destination == response.destination)
        };
        let key = self.list_puts(handle).find(is_answered).map(|(&key, _)| key);
        let Some((key, answered)) = key.and_then(|key| Some((key, self.remove_put(key)?))) else { return };
        if response.layer.is_err() {
            return self.insert_put(key, PendingPut { is_refused: true, timeout_time: now, ..answered });
        }
        let delay = answered.response_time.map_or(Duration::ZERO, |time| now.saturating_duration_since(time));
        for (&key, pending) in self.puts.range_mut(build_key_range(handle)).filter(|(_, pending)| !pending.is_refused) {
            self.deadlines.remove(&(pending.get_deadline(), key));
            pending.response_count += 1;
            pending.timeout_time = pending.timeout_time.max(now + RESPONSE_MARGIN + delay / 2);
            self.deadlines.insert((pending.get_deadline(), key));
        }
    }

    /// Returns when [`Self::pop_due_spare`] must next be called.
    pub(super) fn get_deadline(&self) -> Option<Instant> {
        self.deadlines.first().map(|&(deadline, _)| deadline)
    }

    pub(super) fn pop_due_spare(&mut self, now: Instant) -> Option<DueSpare> {
        loop {
            let &(_, key @ (handle, _)) = self.deadlines.first().filter(|&&(deadline, _)| deadline <= now)?;
            let pending = self.remove_put(key).filter(|pending| pending.get_spare_time().is_some());
            if let Some(PendingPut { put: Some(put), spare: Some(spare), is_refused, .. }) = pending {
                let late_destination = (!is_refused).then_some(put.destination);
                return Some(DueSpare { handle, forward: put.restore_spare(&spare), late_destination });
            }
        }
    }

    fn list_puts(&self, handle: ChannelHandle) -> impl Iterator<Item = (&PutKey, &PendingPut)> {
        self.puts.range(build_key_range(handle))
    }

    fn insert_put(&mut self, key: PutKey, pending: PendingPut) {
        self.deadlines.insert((pending.get_deadline(), key));
        self.puts.insert(key, pending);
    }

    fn remove_put(&mut self, key: PutKey) -> Option<PendingPut> {
        self.puts.remove(&key).inspect(|pending| _ = self.deadlines.remove(&(pending.get_deadline(), key)))
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use gullwing_protocol::directory::RelayIndex;
    use gullwing_transport::cell::ForwardFailure;

    use super::*;

    const HANDLE: ChannelHandle = ChannelHandle(1);
    const ROUND_TRIP_TIME: Duration = Duration::from_millis(50);

    /// Returns a leader for relay `index`, and its spare.
    fn build_forwards(index: u8) -> [Forward; 2] {
        [(0, 1292), (100, 40)].map(|(offset, length)| {
            Forward::new(Destination::Relay(RelayIndex(offset + u32::from(index))), vec![index; length].into())
        })
    }

    /// Sends five puts, of which the last goes to a relay with `round_trip_time`. Each response is a refusal or not, and
    /// arrives after its milliseconds. Returns the milliseconds of each spare, its relay, and whether it has a notice.
    fn list_spares(
        responses: [(u64, bool); 5],
        round_trip_time: Option<Duration>,
        is_spare_first: bool,
    ) -> Vec<(u64, Destination, bool)> {
        let (mut puts, start, mut spares) = (SparePuts::default(), Instant::now(), Vec::new());
        for index in 0..5 {
            let mut forwards = build_forwards(index);
            forwards.rotate_left(is_spare_first.into());
            let get_round_trip_time = || if index == 4 { round_trip_time } else { Some(ROUND_TRIP_TIME) };
            forwards.iter().for_each(|forward| puts.add_forward(HANDLE, forward, get_round_trip_time, start));
        }
        for time_ms in 0..2000 {
            let now = start + Duration::from_millis(time_ms);
            for (index, (_, is_refusal)) in (0..).zip(responses).filter(|(_, response)| response.0 == time_ms) {
                let layer = if is_refusal { Err(ForwardFailure::Overloaded) } else { Ok(Bytes::new()) };
                let destination = Destination::Relay(RelayIndex(index));
                puts.record_response(HANDLE, &ResponseEntry { destination, layer }, now);
            }
            while let Some(due) = puts.pop_due_spare(now) {
                spares.push((time_ms, due.forward.destination, due.late_destination.is_some()));
            }
        }
        assert!(puts.puts.is_empty() && puts.get_deadline().is_none());
        spares
    }

    #[test]
    fn sends_a_spare_once_and_only_for_a_late_or_refused_put() {
        let cases = [
            ((129, false), Some(ROUND_TRIP_TIME), None),
            ((300, false), Some(ROUND_TRIP_TIME), Some((130, true))),
            ((300, false), Some(ROUND_TRIP_TIME * 5), None),
            ((0, true), Some(ROUND_TRIP_TIME), Some((0, false))),
            ((65, false), None, None),
            ((300, false), None, Some((80, true))),
        ];
        for ((response, round_trip_time, expected), is_spare_first) in itertools::iproduct!(cases, [false, true]) {
            let mut responses = [(60, false); 5];
            responses[4] = response;
            let spare = Destination::Relay(RelayIndex(104));
            let expected = Vec::from_iter(expected.map(|(time_ms, has_notice)| (time_ms, spare, has_notice)));
            assert_eq!(list_spares(responses, round_trip_time, is_spare_first), expected, "response={response:?}");
        }
    }

    #[test]
    fn a_delay_that_all_puts_share_causes_no_spare() {
        for (delay_ms, round_trip_time) in itertools::iproduct!([150, 400, 900, 3000], [None, Some(ROUND_TRIP_TIME)]) {
            let responses = std::array::from_fn(|index| (delay_ms + index as u64 * delay_ms / 4, false));
            assert_eq!(list_spares(responses, round_trip_time, false), [], "delay_ms={delay_ms}");
        }
    }

    #[test]
    fn bounds_the_puts_of_a_channel_and_of_all() {
        let (mut puts, now) = (SparePuts::default(), Instant::now());
        for (channel_count, expected_count) in [(1, MAX_CHANNEL_PUT_COUNT), (500, MAX_PUT_COUNT)] {
            for (channel, id_byte) in itertools::iproduct!(0..channel_count, 0..30) {
                puts.add_forward(ChannelHandle(channel), &build_forwards(id_byte)[0], || None, now);
            }
            assert_eq!((puts.puts.len(), puts.deadlines.len()), (expected_count, expected_count));
        }
    }
}
