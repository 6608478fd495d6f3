//! The chains that have not returned.
//!
//! A client attributes silence to its middle and guard, so the middle sends it an empty *notice* before that timeout.
//! The client then repeats the requests without a chain, which lets the failure detector await each relay.
//!
//! That costs more packets than the poll, and busy hosts delay many chains. So the middle measures how late they return,
//! and its notice makes the client wait that much longer. Clients and holders can steer this *allowance*, so it must not
//! enter a guard's status: a holder would recognize that guard by the time of a retry (`journal/relay-feedback.md`).

use std::time::Duration;

use gullwing_transport::cell::MAX_CHAIN_ALLOWANCE;
use hashlink::LinkedHashMap;
use tokio::time::Instant;

use crate::channels::ChannelHandle;

/// What batching adds to the hops of nearly all chains. A client's margin exceeds it.
const BATCHING_ALLOWANCE: Duration = Duration::from_millis(115);
/// About 4 MB for each stage. A further chain replaces the oldest.
const MAX_CHAIN_COUNT: usize = 65_536;
/// A chain that returns after the allowance raises it by this step, and this many chains lower it by one. It converges to
/// the lateness that 2% of the chains exceed.
const ALLOWANCE_STEP: Duration = Duration::from_millis(10);
const CHAINS_PER_STEP: u32 = 50;
/// The time without a late chain after which the allowance ends, however few chains there are.
const ALLOWANCE_LIFETIME: Duration = Duration::from_secs(10);

/// The deadline of the last chain of each channel, in order of its start.
type Deadlines = LinkedHashMap<ChannelHandle, Instant>;

#[derive(Default)]
pub(super) struct PendingChains {
    /// Those of which no cell has left for the client. A response that is still held does not count.
    recent: Deadlines,
    /// Those whose time for a notice has passed.
    late: Deadlines,
    allowance: Duration,
    last_late_return: Option<Instant>,
}

fn insert_chain(chains: &mut Deadlines, handle: ChannelHandle, deadline: Instant) {
    if chains.len() >= MAX_CHAIN_COUNT {
        chains.pop_front();
    }
    chains.insert(handle, deadline);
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
        let deadline = now + round_trip_time * (relay_count as u32 + 1) / 2 + BATCHING_ALLOWANCE;
        insert_chain(&mut self.recent, handle, deadline);
        self.late.remove(&handle);
        self.allowance = self.get_allowance(now).saturating_sub(ALLOWANCE_STEP / CHAINS_PER_STEP);
    }

    /// Records that the chain of `handle` has returned.
    pub(super) fn record_return(&mut self, handle: ChannelHandle, now: Instant) {
        if let Some(deadline) = self.late.remove(&handle).filter(|&deadline| now <= deadline + MAX_CHAIN_ALLOWANCE) {
            let allowance = self.get_allowance(now);
            self.allowance = MAX_CHAIN_ALLOWANCE.min(allowance + ALLOWANCE_STEP * (now > deadline + allowance).into());
            self.last_late_return = Some(now);
        }
    }

    /// Records that a cell has left for the client.
    pub(super) fn record_output(&mut self, handle: ChannelHandle) {
        self.recent.remove(&handle);
    }

    /// Returns how much longer than usual a client should wait for a chain.
    pub(super) fn get_allowance(&self, now: Instant) -> Duration {
        self.allowance * self.last_late_return.is_some_and(|time| now < time + ALLOWANCE_LIFETIME).into()
    }

    pub(super) fn get_deadline(&self) -> Option<Instant> {
        self.recent.front().map(|(_, &deadline)| deadline)
    }

    /// Returns the next channel that needs a notice at `now`.
    pub(super) fn pop_late_chain(&mut self, now: Instant) -> Option<ChannelHandle> {
        self.get_deadline().filter(|&deadline| deadline <= now)?;
        while self.late.front().is_some_and(|(_, &deadline)| deadline + MAX_CHAIN_ALLOWANCE < now) {
            self.late.pop_front();
        }
        let (handle, deadline) = self.recent.pop_front()?;
        insert_chain(&mut self.late, handle, deadline);
        Some(handle)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HANDLE: ChannelHandle = ChannelHandle(1);

    #[test]
    fn only_a_cell_that_has_left_replaces_the_notice() {
        for has_output in [false, true] {
            let (mut chains, start) = (PendingChains::default(), Instant::now());
            chains.add_chain(HANDLE, 3, Duration::from_millis(50), start);
            chains.record_return(HANDLE, start);
            if has_output {
                chains.record_output(HANDLE);
            }
            let notices = [214, 215, 216].map(|time_ms| chains.pop_late_chain(start + Duration::from_millis(time_ms)));
            assert_eq!((notices, chains.get_deadline()), ([None, (!has_output).then_some(HANDLE), None], None));
        }
    }

    /// Returns the allowance in milliseconds after 2,000 chains, of which one in `period` is `lateness_ms` late or is lost.
    fn measure_allowance_ms(period: u32, lateness_ms: Option<u64>) -> u128 {
        let (mut chains, now) = (PendingChains::default(), Instant::now());
        for index in 1..=2000 {
            chains.add_chain(HANDLE, 3, Duration::ZERO, now);
            if index % period == 0 {
                chains.pop_late_chain(now + BATCHING_ALLOWANCE);
                let return_time = lateness_ms.map(|time_ms| now + BATCHING_ALLOWANCE + Duration::from_millis(time_ms));
                return_time.into_iter().for_each(|time| chains.record_return(HANDLE, time));
            }
        }
        assert_eq!(chains.get_allowance(now + 2 * ALLOWANCE_LIFETIME), Duration::ZERO);
        chains.get_allowance(now).as_millis()
    }

    #[test]
    fn the_allowance_covers_frequent_delays_but_no_rare_or_long_ones_and_no_loss() {
        assert!((290..=310).contains(&measure_allowance_ms(10, Some(300))));
        assert_eq!(measure_allowance_ms(100, Some(300)), ALLOWANCE_STEP.as_millis());
        assert_eq!([Some(2000), None].map(|lateness_ms| measure_allowance_ms(10, lateness_ms)), [0, 0]);
    }
}
