//! The chains that have not returned.
//!
//! A client attributes silence to its middle and guard, so the middle sends it a *notice* before that timeout. The client
//! then repeats the requests without a chain, which lets the failure detector await each relay.
//!
//! That costs more packets than the poll, and only a lost chain needs it. So the middle counts whether its overdue chains
//! return. Unless they are mostly lost, its notice has an *allowance* that makes the client wait longer.
//! Clients and holders can steer that count, so it must not enter a guard's status: a holder would recognize that guard
//! by the time of a retry (`journal/relay-feedback.md`).

use std::time::Duration;

use gullwing_transport::cell::MAX_CHAIN_ALLOWANCE;
use hashlink::LinkedHashMap;
use tokio::time::Instant;

use crate::channels::ChannelHandle;

/// What batching adds to the hops of nearly all chains. A client's margin exceeds it.
const BATCHING_ALLOWANCE: Duration = Duration::from_millis(115);
/// About 4 MB for each table. A further chain replaces the oldest.
const MAX_CHAIN_COUNT: usize = 65_536;
/// The bound of [`PendingChains::balance`] in either direction, and so the most overdue chains that change its sign.
const MAX_BALANCE: i8 = 4;
/// The allowance without evidence for either cause. It covers the chains at the onset of a delay.
const DEFAULT_ALLOWANCE: Duration = Duration::from_millis(300);
/// The time without a late return after which the allowance is the default, however few chains there are.
const ALLOWANCE_LIFETIME: Duration = Duration::from_secs(10);

struct UnansweredChain {
    due_time: Instant,
    /// Whether a later request on its channel can have caused a direct response.
    has_later_request: bool,
}

/// Both tables have the last chain of each channel, in order of its start.
#[derive(Default)]
pub(super) struct PendingChains {
    /// When the notice of each chain is due, until a cell leaves for the client. A response that is held does not count.
    notice_times: LinkedHashMap<ChannelHandle, Instant>,
    unanswered_chains: LinkedHashMap<ChannelHandle, UnansweredChain>,
    /// The overdue chains that have returned within [`MAX_CHAIN_ALLOWANCE`], less the others.
    balance: i8,
    last_late_return: Option<Instant>,
}

fn insert_chain<T>(chains: &mut LinkedHashMap<ChannelHandle, T>, handle: ChannelHandle, value: T) {
    if chains.len() >= MAX_CHAIN_COUNT {
        chains.pop_front();
    }
    chains.insert(handle, value);
}

impl PendingChains {
    /// Adds a chain through `relay_count` relays, between which a round trip takes `round_trip_time`.
    pub(super) fn add_chain(
        &mut self,
        handle: ChannelHandle,
        relay_count: usize,
        round_trip_time: Duration,
        now: Instant,
    ) {
        self.count_lost_chains(now);
        let due_time = now + round_trip_time * (relay_count as u32 + 1) / 2 + BATCHING_ALLOWANCE;
        insert_chain(&mut self.notice_times, handle, due_time);
        insert_chain(&mut self.unanswered_chains, handle, UnansweredChain { due_time, has_later_request: false });
    }

    fn count_lost_chains(&mut self, now: Instant) {
        while self.unanswered_chains.front().is_some_and(|(_, chain)| chain.due_time + MAX_CHAIN_ALLOWANCE < now) {
            self.unanswered_chains.pop_front();
            self.balance = (self.balance - 1).max(-MAX_BALANCE);
        }
    }

    /// Records that the client has sent a request on the channel `handle`.
    pub(super) fn record_request(&mut self, handle: ChannelHandle) {
        self.unanswered_chains.get_mut(&handle).into_iter().for_each(|chain| chain.has_later_request = true);
    }

    /// Records that a destination has responded on the channel `handle`, which a holder with a fragment does directly.
    pub(super) fn record_response(&mut self, handle: ChannelHandle, now: Instant) {
        if self.unanswered_chains.get(&handle).is_some_and(|chain| !chain.has_later_request) {
            self.record_return(handle, now);
        }
    }

    /// Records that the chain of `handle` has returned.
    pub(super) fn record_return(&mut self, handle: ChannelHandle, now: Instant) {
        self.count_lost_chains(now);
        if self.unanswered_chains.remove(&handle).is_some_and(|chain| now > chain.due_time) {
            (self.balance, self.last_late_return) = ((self.balance + 1).min(MAX_BALANCE), Some(now));
        }
    }

    /// Records that a cell has left for the client.
    pub(super) fn record_output(&mut self, handle: ChannelHandle) {
        self.notice_times.remove(&handle);
    }

    /// Returns whether the last overdue chains were mostly lost.
    pub(super) fn is_losing_chains(&self) -> bool {
        self.balance < 0
    }

    /// Returns how much longer than usual a client should wait for a chain.
    pub(super) fn get_allowance(&self, now: Instant) -> Duration {
        let is_recent = self.last_late_return.is_some_and(|time| now < time + ALLOWANCE_LIFETIME);
        match self.balance {
            _ if self.is_losing_chains() => Duration::ZERO,
            1.. if is_recent => MAX_CHAIN_ALLOWANCE,
            _ => DEFAULT_ALLOWANCE,
        }
    }

    pub(super) fn get_deadline(&self) -> Option<Instant> {
        self.notice_times.front().map(|(_, &time)| time)
    }

    /// Returns the next channel that needs a notice at `now`.
    pub(super) fn pop_late_chain(&mut self, now: Instant) -> Option<ChannelHandle> {
        self.get_deadline().filter(|&time| time <= now)?;
        self.notice_times.pop_front().map(|(handle, _)| handle)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HANDLE: ChannelHandle = ChannelHandle(1);
    const ROUND_TRIP_TIME: Duration = Duration::from_millis(50);

    #[test]
    fn only_a_cell_that_has_left_replaces_the_notice() {
        for has_output in [false, true] {
            let (mut chains, start) = (PendingChains::default(), Instant::now());
            chains.add_chain(HANDLE, 3, ROUND_TRIP_TIME, start);
            chains.record_return(HANDLE, start);
            if has_output {
                chains.record_output(HANDLE);
            }
            let notices = [214, 215, 216].map(|time_ms| chains.pop_late_chain(start + Duration::from_millis(time_ms)));
            assert_eq!((notices, chains.get_deadline()), ([None, (!has_output).then_some(HANDLE), None], None));
        }
    }

    /// Returns the allowance of the next notice in milliseconds, after chains that return at
    /// `return_times_ms`. Zero stands for a lost chain, whose repetition is answered.
    fn measure_allowance_ms(return_times_ms: &[u64]) -> u128 {
        let (mut chains, mut now) = (PendingChains::default(), Instant::now());
        for &time_ms in return_times_ms {
            chains.add_chain(HANDLE, 3, ROUND_TRIP_TIME, now);
            if time_ms == 0 {
                chains.record_request(HANDLE);
            }
            chains.record_response(HANDLE, now + Duration::from_millis(if time_ms == 0 { 700 } else { time_ms }));
            now += Duration::from_secs(2);
        }
        chains.add_chain(HANDLE, 3, ROUND_TRIP_TIME, now);
        assert!(chains.get_allowance(now + ALLOWANCE_LIFETIME) <= DEFAULT_ALLOWANCE);
        chains.get_allowance(now).as_millis()
    }

    #[test]
    fn the_allowance_is_long_while_overdue_chains_return_and_zero_while_they_are_lost() {
        assert_eq!(measure_allowance_ms(&[100; 3]), 300);
        assert_eq!(measure_allowance_ms(&[500, 100, 0, 500]), 800);
        assert_eq!(measure_allowance_ms(&[100, 0, 100]), 0);
        assert_eq!(measure_allowance_ms(&[1900]), 0);
    }

    #[test]
    fn a_few_chains_outweigh_any_history() {
        assert_eq!(measure_allowance_ms(&[&[0; 100][..], &[500; 5]].concat()), 800);
        assert_eq!(measure_allowance_ms(&[&[500; 100][..], &[0; 5]].concat()), 0);
    }
}
