//! What an invitee or member knows of a group.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::message::{GroupSettings, GroupUpdate, MemberEntry, MemberReport, MembershipId, Removal};
use gullwing_protocol::time::Timestamp;

use super::{ADMINISTRATOR_ID, Era, GroupState, Party};
use crate::limits::{MAX_GROUP_SIZE, MAX_MEMBERSHIP_COUNT};
use crate::model::peer_state::PeerState;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Participation {
    pub administrator: PeerState,
    era: Era,
    /// The version of `membership_id` and `settings`.
    version: u32,
    membership_id: MembershipId,
    settings: GroupSettings,
    members: BTreeMap<MembershipId, MemberEntry>,
    removals: BTreeMap<MembershipId, Removal>,
    /// Whether the user has accepted or left each membership that it has answered.
    answers: BTreeMap<MembershipId, bool>,
    /// What the administrator is known to have, or has been sent, of the user's membership in an era.
    reported_answer: Option<(Era, MembershipId, bool)>,
}

impl Participation {
    /// Returns the state that precedes the first `update`.
    pub(crate) fn new(administrator: PeerState, update: &GroupUpdate) -> Self {
        Self {
            administrator,
            era: (0, Timestamp(0)),
            version: 0,
            membership_id: update.membership_id,
            settings: update.settings.clone(),
            members: BTreeMap::new(),
            removals: BTreeMap::new(),
            answers: BTreeMap::new(),
            reported_answer: None,
        }
    }

    pub(crate) fn settings(&self) -> &GroupSettings {
        &self.settings
    }

    /// Returns the generation of the device that has written the member list.
    pub(crate) fn get_generation(&self) -> u16 {
        self.era.0
    }

    pub(crate) fn get_state(&self) -> GroupState {
        match self.answers.get(&self.membership_id) {
            Some(false) => GroupState::Left,
            _ if self.removals.contains_key(&self.membership_id) => GroupState::Removed,
            Some(true) => GroupState::Member,
            None => GroupState::Invited,
        }
    }

    /// Returns when the user was removed from a membership that it had accepted.
    pub(super) fn get_removal_time(&self) -> Option<Timestamp> {
        let removal = self.removals.get(&self.membership_id);
        removal.filter(|_| self.answers.contains_key(&self.membership_id)).map(|removal| removal.time)
    }

    /// Returns the administrator, at most [`MAX_GROUP_SIZE`] members, and the former ones.
    pub(crate) fn list_parties(&self) -> Vec<Party> {
        let build_party = |id, peer, name: &str| {
            let removed_at = self.removals.get(&id).map(|removal| removal.time);
            Party { id, peer, name: name.to_owned(), is_joined: true, removed_at }
        };
        let members = self.members.values().map(|entry| build_party(entry.id, entry.route.into(), &entry.name));
        let (current, former): (Vec<_>, Vec<_>) = members.partition(|party| party.removed_at.is_none());
        let administrator = build_party(ADMINISTRATOR_ID, self.administrator, "");
        [administrator].into_iter().chain(current.into_iter().take(MAX_GROUP_SIZE)).chain(former).collect()
    }

    /// Merges `update`, whose routes are verified, from the administrator's device of `generation`.
    pub(crate) fn apply_update(&mut self, generation: u16, update: GroupUpdate) {
        let era = (generation, update.era_start);
        let mut is_own_removal = false;
        for removal in update.removals {
            let id = removal.secret.derive_membership_id();
            is_own_removal |= id == update.membership_id;
            if self.removals.len() < MAX_MEMBERSHIP_COUNT
                || id == update.membership_id
                || self.members.contains_key(&id)
            {
                let known = self.removals.entry(id).or_insert(removal);
                known.time = known.time.min(removal.time);
            }
        }
        if era < self.era {
            return;
        }
        if era > self.era {
            self.members.clear();
        }
        if (era, update.version) >= (self.era, self.version) {
            (self.era, self.version, self.membership_id, self.settings) =
                (era, update.version, update.membership_id, update.settings);
            if is_own_removal {
                self.reported_answer = Some((era, self.membership_id, false));
            }
        }
        for entry in update.members {
            let known_version = self.members.get(&entry.id).map(|known| known.version);
            let has_room = known_version.is_some() || self.members.len() < MAX_MEMBERSHIP_COUNT;
            if has_room && entry.id != ADMINISTRATOR_ID && known_version < Some(entry.version) {
                self.members.insert(entry.id, entry);
            }
        }
    }

    /// Accepts the current invitation, or leaves.
    pub(crate) fn set_answer(&mut self, is_member: bool) {
        self.answers.insert(self.membership_id, is_member);
    }

    /// Records that the store may lack updates that were confirmed. The next report makes the administrator repeat them.
    pub(crate) fn record_restore(&mut self) {
        self.reported_answer.take_if(|(_, _, is_member)| *is_member);
    }

    /// Returns the report that is due.
    pub(crate) fn take_report(&mut self) -> Option<MemberReport> {
        let (state, membership_id) = (self.get_state(), self.membership_id);
        let is_member = state == GroupState::Member;
        let answer = (self.era, membership_id, is_member);
        (state != GroupState::Invited && self.reported_answer.replace(answer) != Some(answer)).then(|| {
            let removals = self.removals.values().copied().take(MAX_MEMBERSHIP_COUNT).collect();
            MemberReport { membership_id, is_member, removals }
        })
    }
}
