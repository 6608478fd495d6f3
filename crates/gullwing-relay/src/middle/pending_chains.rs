//! The relays of each chain that owe a response.
//!
//! A client attributes silence to its middle and guard, so the middle sends it an empty *notice* before that timeout.
//! The failure detector cannot await the relays itself, because their responses arrive from the chain's last one. What
//! that one says about the others can only spare them a probe.

use std::time::Duration;

use gullwing_protocol::directory::RelayIndex;
use hashlink::LinkedHashMap;
use tokio::time::Instant;

use crate::channels::ChannelHandle;

/// What batching adds to the hops of nearly all chains. A client's margin exceeds it.
const BATCHING_ALLOWANCE: Duration = Duration::from_millis(115);
/// The time from a notice to the probes. Together with [`BATCHING_ALLOWANCE`] and the hops, it is about the failure
/// detector's timeout for other requests.
const PROBE_DELAY: Duration = Duration::from_millis(400);
/// About 6 MB for each stage. A further chain replaces the oldest.
const MAX_CHAIN_COUNT: usize = 65_536;

struct PendingChain {
    deadline: Instant,
    relays: Vec<RelayIndex>,
    /// Whether a cell has left for the client. A response that is still held does not count.
    has_output: bool,
}

/// What an overdue chain requires.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum ChainAction {
    SendNotice(ChannelHandle),
    ProbeRelays(Vec<RelayIndex>),
}

/// The last chain of each channel, in order of its start.
#[derive(Default)]
pub(super) struct PendingChains {
    recent: LinkedHashMap<ChannelHandle, PendingChain>,
    /// Those whose time for a notice has passed.
    late: LinkedHashMap<ChannelHandle, PendingChain>,
}

fn insert_chain(chains: &mut LinkedHashMap<ChannelHandle, PendingChain>, handle: ChannelHandle, chain: PendingChain) {
    if chains.len() >= MAX_CHAIN_COUNT {
        chains.pop_front();
    }
    chains.insert(handle, chain);
}

impl PendingChains {
    /// Adds a chain through `relays`, between which a round trip takes `round_trip_time`.
    pub(super) fn add_chain(
        &mut self,
        handle: ChannelHandle,
        relays: Vec<RelayIndex>,
        round_trip_time: Duration,
        now: Instant,
    ) {
        let deadline = now + round_trip_time * (relays.len() as u32 + 1) / 2 + BATCHING_ALLOWANCE;
        insert_chain(&mut self.recent, handle, PendingChain { deadline, relays, has_output: false });
    }

    pub(super) fn record_response(&mut self, handle: ChannelHandle, relay: RelayIndex) {
        self.update_chain(handle, |chain| chain.relays.retain(|&other| other != relay));
    }

    /// Records that a cell has left for the client.
    pub(super) fn record_output(&mut self, handle: ChannelHandle) {
        self.update_chain(handle, |chain| chain.has_output = true);
    }

    fn update_chain(&mut self, handle: ChannelHandle, update: impl Fn(&mut PendingChain)) {
        for chains in [&mut self.recent, &mut self.late] {
            if let Some(chain) = chains.get_mut(&handle) {
                update(chain);
                if chain.has_output && chain.relays.is_empty() {
                    chains.remove(&handle);
                }
            }
        }
    }

    pub(super) fn get_deadline(&self) -> Option<Instant> {
        self.recent.front().into_iter().chain(self.late.front()).map(|(_, chain)| chain.deadline).min()
    }

    /// Returns the next action that is due at `now`.
    pub(super) fn pop_due_action(&mut self, now: Instant) -> Option<ChainAction> {
        while self.recent.front().is_some_and(|(_, chain)| chain.deadline <= now) {
            let (handle, chain) = self.recent.pop_front()?;
            let needs_notice = !chain.has_output;
            insert_chain(&mut self.late, handle, PendingChain { deadline: now + PROBE_DELAY, ..chain });
            if needs_notice {
                return Some(ChainAction::SendNotice(handle));
            }
        }
        self.late.front().filter(|(_, chain)| chain.deadline <= now)?;
        self.late.pop_front().map(|(_, chain)| ChainAction::ProbeRelays(chain.relays))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn responses_that_are_still_held_do_not_replace_the_notice() {
        let (handle, relays, start) = (ChannelHandle(1), [0, 1, 2].map(RelayIndex), Instant::now());
        for response_count in 1..=relays.len() {
            let mut chains = PendingChains::default();
            chains.add_chain(handle, relays.to_vec(), Duration::ZERO, start);
            relays[..response_count].iter().for_each(|&relay| chains.record_response(handle, relay));
            assert_eq!(chains.pop_due_action(start + BATCHING_ALLOWANCE), Some(ChainAction::SendNotice(handle)));
        }
    }

    #[test]
    fn sends_a_notice_only_without_a_response_and_probes_only_the_relays_without_one() {
        let (handle, relays, start) = (ChannelHandle(1), [0, 1, 2].map(RelayIndex), Instant::now());
        for response_count in 0..=relays.len() {
            let mut chains = PendingChains::default();
            chains.add_chain(handle, relays.to_vec(), Duration::from_millis(50), start);
            relays[..response_count].iter().for_each(|&relay| chains.record_response(handle, relay));
            if response_count > 0 {
                chains.record_output(handle);
            }
            let actions =
                [214, 215, 614, 615].map(|time_ms| chains.pop_due_action(start + Duration::from_millis(time_ms)));
            let notice = (response_count == 0).then_some(ChainAction::SendNotice(handle));
            let probes =
                (response_count < relays.len()).then(|| ChainAction::ProbeRelays(relays[response_count..].to_vec()));
            assert_eq!((actions, chains.get_deadline()), ([None, notice, None, probes], None));
        }
    }
}
