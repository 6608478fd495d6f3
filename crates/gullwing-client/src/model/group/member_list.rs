//! Everyone that the administrator has ever listed to a member.
//!
//! No entry is deleted. One that the latest whole list lacks is *dropped*: it selects no recipient, but still identifies
//! the author of an earlier message.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::identity::SignedRoute;
use gullwing_protocol::message::{ListScope, MemberEntry, MembershipId};
use gullwing_protocol::time::Timestamp;

use super::{ADMINISTRATOR_ID, Era};
use crate::limits::MAX_MEMBERSHIP_COUNT;

/// Orders the updates of a group.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) struct Rank {
    pub era: Era,
    pub version: u32,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct MemberList {
    entries: BTreeMap<MembershipId, ListedEntry>,
    /// The entries of lower ranks are dropped.
    min_rank: Rank,
    /// The latest whole list, by its rank and the request that it answers, and which of its parts have arrived.
    parts: ((Rank, Timestamp), BTreeSet<u8>),
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct ListedEntry {
    entry: MemberEntry,
    /// That of the latest update which has it.
    rank: Rank,
    dropped_at: Option<Timestamp>,
}

impl MemberList {
    /// Returns the era of the entries that are not dropped, unless a later one's list is still incomplete.
    pub(super) fn get_era(&self) -> Era {
        self.min_rank.era
    }

    pub(super) fn get_entry(&self, id: MembershipId) -> Option<&MemberEntry> {
        self.entries.get(&id).map(|listed| &listed.entry)
    }

    /// Returns each entry, and if it is dropped, the time until which its member's messages belong to the group.
    pub(super) fn list_entries(&self) -> impl Iterator<Item = (&MemberEntry, Option<Timestamp>)> {
        self.entries.values().map(|listed| (&listed.entry, listed.dropped_at))
    }

    /// Drops the entries below `rank`, and those below an earlier argument that have arrived since.
    pub(super) fn drop_entries(&mut self, rank: Rank, now: Timestamp) {
        self.min_rank = self.min_rank.max(rank);
        let era = self.min_rank.era;
        for listed in self.entries.values_mut().filter(|listed| listed.rank < self.min_rank) {
            listed.dropped_at.get_or_insert(if listed.rank.era < era { era.1 } else { now });
        }
    }

    /// Drops all entries, and lets an update of any rank list them again.
    pub(super) fn reset_ranks(&mut self, now: Timestamp) {
        (self.min_rank, self.parts) = Default::default();
        for listed in self.entries.values_mut() {
            (listed.rank, listed.dropped_at) = (Rank::default(), listed.dropped_at.or(Some(now)));
        }
    }

    /// Merges the `entries` of an update. If that completes a whole list, returns the request that the list answers.
    pub(super) fn merge_entries(
        &mut self,
        rank: Rank,
        scope: ListScope,
        entries: Vec<MemberEntry>,
        now: Timestamp,
    ) -> Option<Timestamp> {
        for entry in entries.into_iter().filter(|entry| entry.id != ADMINISTRATOR_ID) {
            // A restored administrator lists outdated routes. Her thief's redacted ones are unsigned, and end with it.
            let known = self.entries.get(&entry.id).filter(|listed| listed.rank.era.0 == rank.era.0);
            let (id, routes) = (entry.id, [known.map(|listed| listed.entry.route), known.map(|_| entry.route)]);
            if self.entries.get(&entry.id).map_or_else(|| self.has_room(rank), |listed| listed.rank < rank) {
                self.entries.insert(entry.id, ListedEntry { entry, rank, dropped_at: None });
            }
            routes.into_iter().flatten().for_each(|route| self.merge_route(id, route));
        }
        let (min_rank, answered_time) = match scope {
            ListScope::Unknown => (Rank { version: 0, ..rank }, None),
            ListScope::Part { index, count, requested_at }
                if self.insert_part((rank, requested_at), index) >= count.into() =>
            {
                (rank, Some(requested_at))
            }
            _ => (self.min_rank, None),
        };
        self.drop_entries(min_rank, now);
        answered_time
    }

    /// Makes `route` that of the entry `id`, if it is a later one of the same device, or has the mailbox that the entry lacks.
    pub(super) fn merge_route(&mut self, id: MembershipId, route: SignedRoute) {
        let get_rank = |route: &SignedRoute| (route.route().revision, !route.is_redacted());
        if let Some(ListedEntry { entry, .. }) = self.entries.get_mut(&id)
            && entry.route.certificate() == route.certificate()
            && get_rank(&entry.route) < get_rank(&route)
        {
            entry.route = route;
        }
    }

    /// Limits the entries per generation, so that a thief's leave room for those of the recovered administrator.
    fn has_room(&self, rank: Rank) -> bool {
        self.entries.values().filter(|listed| listed.rank.era.0 == rank.era.0).count() < MAX_MEMBERSHIP_COUNT
    }

    /// Records the part `index` of the whole list with `key`, and returns how many have arrived, or 0 for a replaced list.
    fn insert_part(&mut self, key: (Rank, Timestamp), index: u8) -> usize {
        if key > self.parts.0 {
            self.parts = (key, BTreeSet::new());
        }
        if key < self.parts.0 {
            return 0;
        }
        self.parts.1.insert(index);
        self.parts.1.len()
    }
}
