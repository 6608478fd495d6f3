//! The order in which a send uses the relays of a preference list.

use gullwing_protocol::directory::{DirectoryView, RelayIndex};
use gullwing_protocol::signature::NodeId;
use gullwing_routing::Exchange;

use crate::receive::visibility::get_max_unknown_count;

#[derive(Debug, Clone, Copy)]
pub(super) struct Candidate {
    pub index: RelayIndex,
    pub id: NodeId,
}

/// Returns `preference_list` in its order, except that some reported relays, and then the silent ones, come last.
///
/// A report leaves one of the top n-k+1 in its position, so a false one cannot move every fragment out of the relays
/// that a routine poll asks. Of the rest it moves n-k, or on a long list all but n.
///
/// Of the relays for which `is_unknown` holds, those that would delay the save come last too, before the reported ones.
pub(super) fn rank_candidates(
    exchange: &Exchange,
    directory: &DirectoryView,
    preference_list: &[RelayIndex],
    is_unknown: impl Fn(RelayIndex) -> bool,
) -> Vec<Candidate> {
    let (reported_relays, coding) = (exchange.list_reported_relays(preference_list), directory.parameters().coding);
    let limit = usize::from(coding.fragment_count - coding.required_count);
    let (top, rest) = preference_list.split_at(preference_list.len().min(limit + 1));
    let parts = [(top, limit), (rest, limit.max(rest.len().saturating_sub(coding.fragment_count.into())))];
    let is_reported = |relay: &&RelayIndex| reported_relays.contains(relay);
    let moved_relays: Vec<_> =
        parts.iter().flat_map(|&(part, limit)| part.iter().filter(is_reported).take(limit)).collect();
    let build_candidate = |&index| Some(Candidate { index, id: directory.get_relay(index)?.node.id });
    let mut candidates: Vec<_> = preference_list.iter().filter_map(build_candidate).collect();
    let excess_relays: Vec<_> =
        preference_list.iter().filter(|&&relay| is_unknown(relay)).skip(get_max_unknown_count(coding)).collect();
    candidates.sort_by_cached_key(|Candidate { index, .. }| {
        (exchange.is_silent(*index), moved_relays.contains(&index), excess_relays.contains(&index))
    });
    candidates
}
