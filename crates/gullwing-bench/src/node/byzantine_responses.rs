//! The responses with which one member of a group tries to prevent repairs. No I/O.

use std::collections::BTreeMap;

use gullwing_protocol::directory::RelayIndex;
use gullwing_relay::replication::wire::{MAX_LISTED_FRAGMENTS, Request, Response};
use gullwing_relay::store::{Digest, InventoryEntry};

/// How a relay selects its fault.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum ByzantineStrategy {
    /// It claims in each probe the index that is being repaired, and is otherwise honest.
    BlockRepair,
    /// The seed selects a fault for each kind of request, separately for relays with and without fragments.
    Seeded(u64),
}

#[derive(Clone, Copy)]
enum ResponseFault {
    None,
    Silence,
    Refusal,
    /// The asking relay's own response.
    Echo,
    /// The response that makes the group look complete.
    Complement,
    /// Wrong bytes, false suspects, false grants and false reservations.
    Corruption,
}

/// A request, and what the other members answer to it.
pub(super) struct Survey {
    pub requester: RelayIndex,
    pub request: Request,
    pub responses: BTreeMap<RelayIndex, Response>,
    pub fragment_count: u8,
}

impl ByzantineStrategy {
    /// Returns what to send instead of the honest `response`.
    pub(super) fn replace_response(self, survey: &Survey, response: Response) -> Option<Response> {
        match self.select_fault(survey) {
            ResponseFault::None => Some(response),
            ResponseFault::Silence => None,
            ResponseFault::Refusal => Some(Response::Refused),
            ResponseFault::Echo => survey.responses.get(&survey.requester).cloned().or(Some(response)),
            ResponseFault::Complement => Some(survey.build_complement(response)),
            ResponseFault::Corruption => Some(survey.corrupt_response(response)),
        }
    }

    fn select_fault(self, survey: &Survey) -> ResponseFault {
        match self {
            Self::BlockRepair if matches!(survey.request, Request::ProbeEnvelope(_)) => ResponseFault::Complement,
            Self::BlockRepair => ResponseFault::None,
            Self::Seeded(seed) => {
                let request_kind = gullwing_protocol::hash::encode_value(&survey.request)[0];
                let choice = crate::history::Digest::new(&(seed, request_kind, survey.has_requester_fragments())).0 % 9;
                let faults = [
                    ResponseFault::None,
                    ResponseFault::Silence,
                    ResponseFault::Refusal,
                    ResponseFault::Echo,
                    ResponseFault::Corruption,
                ];
                faults.get(choice as usize).copied().unwrap_or(ResponseFault::Complement)
            }
        }
    }
}

/// Returns the digest that cancels `digests`.
fn cancel_digests(digests: impl Iterator<Item = Digest>) -> Digest {
    digests.fold(Digest::default(), |total, digest| Digest {
        count: total.count.max(digest.count),
        sum: total.sum.wrapping_sub(digest.sum),
    })
}

fn get_digest(response: &Response, part_index: usize) -> Option<Digest> {
    match response {
        Response::Summary(summary) => Some(summary.fragments),
        Response::Digests(digests) => Some(digests[part_index]),
        _ => None,
    }
}

fn build_claim(index: u8) -> Response {
    let (grants, tentative_grants) = Default::default();
    Response::Holding { index, index_mask: 1 << index, grants, tentative_grants, reserved_mask: 0 }
}

impl Survey {
    fn has_requester_fragments(&self) -> bool {
        self.responses.get(&self.requester).is_some_and(|response| match response {
            Response::Holding { .. } => true,
            Response::Fragments(entries) => !entries.is_empty(),
            response => get_digest(response, 0).is_some_and(|digest| digest.count > 0),
        })
    }

    fn find_missing_index(&self, held_indexes: &[u8]) -> Option<u8> {
        let missing = Vec::from_iter((0..self.fragment_count).filter(|index| !held_indexes.contains(index)));
        Some(missing[(self.requester.0 as usize).checked_rem(missing.len())?])
    }

    /// Returns the index that the asking relay is helping to rebuild, or else one that no other member has.
    fn find_repaired_index(&self) -> Option<u8> {
        if let Some(Response::Holding { tentative_grants, .. }) = self.responses.get(&self.requester)
            && let Some(grant) = tentative_grants.first()
        {
            return Some(grant.index);
        }
        let get_index = |response: &_| if let Response::Holding { index, .. } = response { Some(*index) } else { None };
        self.find_missing_index(&Vec::from_iter(self.responses.values().filter_map(get_index)))
            .filter(|_| !self.has_requester_fragments())
    }

    fn list_missing_entries(&self) -> Vec<InventoryEntry> {
        let mut held_indexes: BTreeMap<_, Vec<u8>> = BTreeMap::new();
        for response in self.responses.values() {
            let Response::Fragments(entries) = response else { continue };
            entries.iter().for_each(|entry| held_indexes.entry(entry.key).or_default().push(entry.index));
        }
        let build_entry = |(key, indexes): (_, Vec<u8>)| {
            Some(InventoryEntry { key, index: self.find_missing_index(&indexes)?, age_s: u8::MAX })
        };
        held_indexes.into_iter().filter_map(build_entry).take(MAX_LISTED_FRAGMENTS).collect()
    }

    fn build_complement(&self, mut response: Response) -> Response {
        if matches!(self.request, Request::ProbeEnvelope(_)) {
            return self.find_repaired_index().map_or(response, build_claim);
        }
        let cancel_part = |index| cancel_digests(self.responses.values().filter_map(|other| get_digest(other, index)));
        match &mut response {
            Response::Summary(summary) => summary.fragments = cancel_part(0),
            Response::Digests(digests) => **digests = std::array::from_fn(cancel_part),
            Response::Fragments(entries) => *entries = self.list_missing_entries(),
            _ => {}
        }
        response
    }

    fn corrupt_response(&self, mut response: Response) -> Response {
        match &mut response {
            Response::Summary(summary) => summary.suspects = self.responses.keys().copied().collect(),
            Response::Digests(digests) => digests.iter_mut().for_each(|digest| digest.count = u32::MAX),
            Response::Fragments(entries) => entries.iter_mut().for_each(|entry| entry.age_s = 0),
            Response::Tombstones(tombstones) => tombstones.iter_mut().for_each(|entry| entry.signature.0[0] ^= 1),
            Response::Holding { grants, reserved_mask, .. } => {
                grants.iter_mut().for_each(|grant| grant.index = (grant.index + 1) % self.fragment_count);
                *reserved_mask = u16::MAX;
            }
            Response::Manifest(manifest) => manifest.private.address.0[0] ^= 1,
            Response::Term(term) => term[0] ^= 1,
            Response::Hints(mailboxes) => *mailboxes = Some(Vec::new()),
            Response::Refused | Response::Accepted => {}
        }
        response
    }
}
