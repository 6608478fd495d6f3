//! Sends a put to the spare that its client has named, if its own relay is late or refuses it.
//!
//! That costs a send one round trip between relays, where the client's own hedge costs one through all three hops.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use gullwing_transport::cell::{Destination, Forward, ResponseEntry};
use gullwing_transport::onion::PutId;
use tokio::time::Instant;

use crate::channels::ChannelHandle;

/// The bounds of the time that a put is allowed beyond its relay's round trip. The lower covers a commit. At the upper
/// no put times out, because its client has sent a hedge by then.
const MARGINS: RangeInclusive<Duration> = Duration::from_millis(80)..=Duration::from_secs(1);
/// A timeout raises the margin by an eighth, and a timely response lowers it by a 128th. So at most about one put in 16
/// times out for long, however slow all disks or links are.
const MARGIN_INCREASE_DIVISOR: u32 = 8;
const MARGIN_DECREASE_DIVISOR: u32 = 128;
/// The puts of four envelopes. Further ones get no spare.
const MAX_CHANNEL_PUT_COUNT: usize = 20;
/// At most about 11 MB.
const MAX_PUT_COUNT: usize = 8192;

/// A channel, and the serial number of one of its puts.
type PutKey = (ChannelHandle, u64);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum PutState {
    Awaited,
    /// Its relay was known to be slow or silent when it was sent.
    Suspected,
    /// The client has been told that its relay did not take it.
    Refused,
}

/// A put and its spare, which arrive in any order.
struct PendingPut {
    id: PutId,
    put: Option<Forward>,
    spare: Option<Forward>,
    state: PutState,
    deadline: Instant,
}

/// A spare that the middle must send now.
pub(super) struct DueSpare {
    pub(super) handle: ChannelHandle,
    pub(super) forward: Forward,
    /// The put's own relay, unless the client has been told of its refusal.
    pub(super) late_destination: Option<Destination>,
}

pub(super) struct SparePuts {
    puts: BTreeMap<PutKey, PendingPut>,
    deadlines: BTreeSet<(Instant, PutKey)>,
    next_serial_number: u64,
    margin: Duration,
}

impl SparePuts {
    pub(super) fn new() -> Self {
        Self { puts: BTreeMap::new(), deadlines: BTreeSet::new(), next_serial_number: 0, margin: *MARGINS.start() }
    }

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
        let deadline = now + *MARGINS.end();
        let mut pending = self.remove_put(key).unwrap_or(PendingPut {
            id,
            put: None,
            spare: None,
            state: PutState::Awaited,
            deadline,
        });
        if forward.is_spare() {
            pending.spare = Some(forward.clone());
        } else if pending.put.is_none() {
            pending.put = Some(forward.clone());
            match get_round_trip_time() {
                Some(round_trip_time) => pending.deadline = now + round_trip_time + self.margin,
                None => pending.state = PutState::Suspected,
            }
        }
        self.insert_put(key, pending, now);
    }

    /// Applies `response` to the oldest put that awaits its relay. Only the client can tell which put it answers.
    pub(super) fn record_response(&mut self, handle: ChannelHandle, response: &ResponseEntry, now: Instant) {
        let is_answered = |(_, pending): &(&PutKey, &PendingPut)| {
            pending.state != PutState::Refused
                && pending.put.as_ref().is_some_and(|put| put.destination == response.destination)
        };
        let Some(key) = self.list_puts(handle).find(is_answered).map(|(&key, _)| key) else { return };
        match self.remove_put(key).filter(|_| response.layer.is_err()) {
            Some(pending) => self.insert_put(key, PendingPut { state: PutState::Refused, ..pending }, now),
            None => self.margin = (self.margin - self.margin / MARGIN_DECREASE_DIVISOR).max(*MARGINS.start()),
        }
    }

    /// Returns when [`Self::pop_due_spare`] must next be called.
    pub(super) fn get_deadline(&self) -> Option<Instant> {
        self.deadlines.first().map(|&(deadline, _)| deadline)
    }

    pub(super) fn pop_due_spare(&mut self, now: Instant) -> Option<DueSpare> {
        loop {
            let &(_, key @ (handle, _)) = self.deadlines.first().filter(|&&(deadline, _)| deadline <= now)?;
            let Some(PendingPut { put: Some(put), spare: Some(spare), state, .. }) = self.remove_put(key) else {
                continue;
            };
            if state == PutState::Awaited {
                self.margin = (self.margin + self.margin / MARGIN_INCREASE_DIVISOR).min(*MARGINS.end());
                if self.margin == *MARGINS.end() {
                    continue;
                }
            }
            let late_destination = (state != PutState::Refused).then_some(put.destination);
            return Some(DueSpare { handle, forward: put.restore_spare(&spare), late_destination });
        }
    }

    fn list_puts(&self, handle: ChannelHandle) -> impl Iterator<Item = (&PutKey, &PendingPut)> {
        self.puts.range((handle, 0)..=(handle, u64::MAX))
    }

    fn insert_put(&mut self, key: PutKey, mut pending: PendingPut, now: Instant) {
        if pending.state != PutState::Awaited && pending.spare.is_some() {
            pending.deadline = now;
        }
        self.deadlines.insert((pending.deadline, key));
        self.puts.insert(key, pending);
    }

    fn remove_put(&mut self, key: PutKey) -> Option<PendingPut> {
        self.puts.remove(&key).inspect(|pending| _ = self.deadlines.remove(&(pending.deadline, key)))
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
    const RELAY: Destination = Destination::Relay(RelayIndex(1));
    const SPARE: Destination = Destination::Relay(RelayIndex(2));

    /// Returns a leader and its spare.
    fn build_forwards(id_byte: u8) -> [Forward; 2] {
        [(RELAY, 1292), (SPARE, 40)]
            .map(|(destination, length)| Forward::new(destination, vec![id_byte; length].into()))
    }

    fn build_response(layer: Result<Bytes, ForwardFailure>) -> ResponseEntry {
        ResponseEntry { destination: RELAY, layer }
    }

    #[test]
    fn sends_a_spare_once_and_only_for_a_late_suspected_or_refused_put_in_any_order_of_arrival() {
        let timeout = ROUND_TRIP_TIME + *MARGINS.start();
        let cases = [
            (Some(ROUND_TRIP_TIME), Some(Ok(Bytes::new())), None),
            (Some(ROUND_TRIP_TIME), None, Some((timeout, Some(RELAY)))),
            (Some(ROUND_TRIP_TIME), Some(Err(ForwardFailure::Overloaded)), Some((Duration::ZERO, None))),
            (None, None, Some((Duration::ZERO, Some(RELAY)))),
        ];
        for ((round_trip_time, response, expected), spare_index) in itertools::iproduct!(cases, 0..3) {
            let (mut puts, [put, spare], start) = (SparePuts::new(), build_forwards(0), Instant::now());
            for index in 0..3 {
                if index == spare_index {
                    puts.add_forward(HANDLE, &spare, || None, start);
                }
                match (index, response.clone()) {
                    (0, _) => puts.add_forward(HANDLE, &put, || round_trip_time, start),
                    (1, Some(layer)) => puts.record_response(HANDLE, &build_response(layer), start),
                    _ => {}
                }
            }
            let mut sent_spares = Vec::new();
            while let Some(time) = puts.get_deadline() {
                let due = puts.pop_due_spare(time).inspect(|due| assert_eq!(due.forward.destination, SPARE));
                sent_spares.extend(due.map(|due| (time - start, due.late_destination)));
            }
            assert_eq!(sent_spares, Vec::from_iter(expected), "response={response:?}, spare_index={spare_index}");
            assert!(puts.puts.is_empty());
        }
    }

    #[test]
    fn duplicates_few_puts_if_every_relay_is_slow() {
        for delay in [150, 400, 3000].map(Duration::from_millis) {
            let (mut puts, mut now, mut spare_count) = (SparePuts::new(), Instant::now(), 0);
            for _ in 0..1000 {
                build_forwards(0).iter().for_each(|put| puts.add_forward(HANDLE, put, || Some(ROUND_TRIP_TIME), now));
                now += ROUND_TRIP_TIME + delay;
                spare_count += usize::from(puts.pop_due_spare(now).is_some());
                puts.record_response(HANDLE, &build_response(Ok(Bytes::new())), now);
            }
            assert!(spare_count < 80, "delay={delay:?}, spare_count={spare_count}");
        }
    }

    #[test]
    fn bounds_the_puts_of_a_channel_and_of_all() {
        let (mut puts, now) = (SparePuts::new(), Instant::now());
        for (channel_count, expected_count) in [(1, MAX_CHANNEL_PUT_COUNT), (500, MAX_PUT_COUNT)] {
            for (channel, id_byte) in itertools::iproduct!(0..channel_count, 0..30) {
                puts.add_forward(ChannelHandle(channel), &build_forwards(id_byte)[0], || None, now);
            }
            assert_eq!((puts.puts.len(), puts.deadlines.len()), (expected_count, expected_count));
        }
    }
}
