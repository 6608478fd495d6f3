//! Replaces an unreachable relay of a chain by one of its conditional requests (`journal/chain-substitutes.md`).
//!
//! A client that is told of the failure at once asks a substitute itself, which costs eight packets and a round trip. So
//! the failure waits for the next cell to the client, which normally has the substitute's response too.

use gullwing_protocol::time::Phase;
use gullwing_transport::cell::{Forward, ForwardFailure, ResponseEntry};
use hashlink::LinkedHashMap;

use super::find_destination;
use crate::channels::ChannelHandle;
use crate::context::RelayContext;

/// About 2 MB. A further channel replaces the oldest, whose client then waits for a timeout.
const MAX_CHANNEL_COUNT: usize = 8192;

/// Replaces the chained entries of `forwards` whose relays are unreachable by the first usable `conditional_forwards`.
/// Returns the failures of the replaced entries.
pub(super) fn substitute_unreachable_relays(
    context: &mut RelayContext,
    middle_phase: Phase,
    forwards: &mut Vec<Forward>,
    conditional_forwards: &mut Vec<Forward>,
) -> Vec<ResponseEntry> {
    let RelayContext { directory, links, metrics, .. } = context;
    let find_node = |forward: &Forward| find_destination(directory, forward.destination, middle_phase);
    let (mut failures, mut substitutes) = (Vec::new(), Vec::new());
    forwards.retain(|forward| {
        if !forward.is_chained || find_node(forward).is_some_and(|node| links.admit_chain(&node.id)) {
            return true;
        }
        let is_usable = |forward: &Forward| find_node(forward).is_some_and(|node| !links.is_suspected(&node.id));
        let Some(position) = conditional_forwards.iter().position(is_usable) else { return true };
        substitutes.push(Forward { is_chained: true, is_conditional: false, ..conditional_forwards.remove(position) });
        metrics.count_refusal(ForwardFailure::Unreachable);
        failures.push(ResponseEntry { destination: forward.destination, layer: Err(ForwardFailure::Unreachable) });
        false
    });
    forwards.extend(substitutes);
    failures
}

/// The failures that wait for a cell to their client. The chain's notice bounds that time.
#[derive(Default)]
pub(super) struct WithheldFailures(LinkedHashMap<ChannelHandle, Vec<ResponseEntry>>);

impl WithheldFailures {
    /// Replaces the failures of the channel's previous chain.
    pub(super) fn set_failures(&mut self, handle: ChannelHandle, failures: Vec<ResponseEntry>) {
        if failures.is_empty() {
            self.0.remove(&handle);
        } else if self.0.insert(handle, failures).is_none() && self.0.len() > MAX_CHANNEL_COUNT {
            self.0.pop_front();
        }
    }

    pub(super) fn take_failures(&mut self, handle: ChannelHandle) -> Vec<ResponseEntry> {
        self.0.remove(&handle).unwrap_or_default()
    }
}
