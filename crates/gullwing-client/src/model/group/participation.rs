//! What an invitee or member knows of a group.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::hash::compute_truncated_hash;
use gullwing_protocol::identity::SignedRoute;
use gullwing_protocol::message::{GroupSettings, GroupUpdate, MemberEntry, MemberReport, MembershipId, Removal};
use gullwing_protocol::time::{Epoch, Timestamp};

use super::{ADMINISTRATOR_ID, Era, GroupState, Party, Rollback};
use crate::limits::{MAX_GROUP_SIZE, MAX_MEMBERSHIP_COUNT, MAX_REPORTED_ROUTE_COUNT};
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
    /// Whether the administrator's latest update ends the user's membership, so that it needs no report.
    is_dismissed: bool,
    /// Since when this store may lack updates. Absent once the administrator has answered that with the whole list.
    requested_at: Option<Timestamp>,
    /// Whether that request rests only on another member's claim, and so holds no message.
    is_request_optional: bool,
    /// The epoch of the last such request.
    claim_epoch: Option<Epoch>,
    /// The latest route of each recovered member. They outlast an era, because a restored administrator may lack them.
    recovered_routes: BTreeMap<MembershipId, SignedRoute>,
    /// The hash of what each party was last reported.
    report_hashes: BTreeMap<MembershipId, [u8; 16]>,
}

impl Participation {
    /// Returns the state that precedes the first `update`.
    pub(crate) fn new(administrator: PeerState, update: &GroupUpdate, now: Timestamp) -> Self {
        Self {
            administrator,
            era: (0, Timestamp(0)),
            version: 0,
            membership_id: update.membership_id,
            settings: update.settings.clone(),
            members: BTreeMap::new(),
            removals: BTreeMap::new(),
            answers: BTreeMap::new(),
            is_dismissed: false,
            requested_at: Some(now),
            is_request_optional: false,
            claim_epoch: None,
            recovered_routes: BTreeMap::new(),
            report_hashes: BTreeMap::new(),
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
            let is_held = self.requested_at.is_some() && !self.is_request_optional && id != ADMINISTRATOR_ID;
            Party { id, peer, name: name.to_owned(), is_joined: true, is_held, removed_at }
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
                // A restored administrator lacks the removals of its former device.
                if era < self.era && !self.removals.contains_key(&id) {
                    self.report_hashes.clear();
                }
                let known = self.removals.entry(id).or_insert(removal);
                known.time = known.time.min(removal.time);
            }
        }
        update.members.iter().for_each(|entry| self.insert_route(entry.id, entry.route));
        if era < self.era {
            return;
        }
        self.requested_at.take_if(|time| Some(*time) <= update.requested_at);
        if era > self.era {
            self.members.clear();
        }
        if (era, update.version) >= (self.era, self.version) {
            (self.era, self.version, self.membership_id, self.settings) =
                (era, update.version, update.membership_id, update.settings);
            self.is_dismissed = is_own_removal;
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

    /// Keeps the verified `route` of the member `id`, if that has recovered and no later generation of it is known.
    pub(crate) fn insert_route(&mut self, id: MembershipId, route: SignedRoute) {
        let known_generation = self.recovered_routes.get(&id).map_or(1, |known| known.certificate().generation());
        if known_generation < route.certificate().generation() && self.recovered_routes.len() < MAX_MEMBERSHIP_COUNT {
            self.recovered_routes.insert(id, route);
        }
    }

    /// Records that the store may lack updates and reports that were confirmed.
    pub(crate) fn record_restore(&mut self, now: Timestamp) {
        (self.requested_at, self.is_request_optional) = (Some(now), false);
        self.report_hashes.clear();
    }

    /// Records a `rollback` that the conversation with the party `id` shows.
    pub(crate) fn record_rollback(&mut self, id: MembershipId, rollback: Rollback, (now, epoch): (Timestamp, Epoch)) {
        match (rollback, id == ADMINISTRATOR_ID) {
            (Rollback::Local, true) => self.record_restore(now),
            (Rollback::Local, false) if self.requested_at.is_none() && self.claim_epoch != Some(epoch) => {
                self.record_restore(now);
                (self.is_request_optional, self.claim_epoch) = (true, Some(epoch));
            }
            (Rollback::Peer, _) => _ = self.report_hashes.remove(&id),
            (Rollback::Local, false) => {}
        }
    }

    /// Returns the routes of the recovered members that the list lacks, or has at an earlier generation.
    pub(crate) fn list_later_routes(&self) -> Vec<SignedRoute> {
        let is_later = |(id, route): &(&MembershipId, &SignedRoute)| {
            let listed_generation = self.members.get(id).map(|entry| entry.route.certificate().generation());
            !self.removals.contains_key(id) && listed_generation < Some(route.certificate().generation())
        };
        self.recovered_routes.iter().filter(is_later).map(|(_, route)| *route).take(MAX_REPORTED_ROUTE_COUNT).collect()
    }

    /// Returns the report with `routes` for the party `id`, unless it has been sent the same between the same `ends`.
    pub(crate) fn take_report(
        &mut self,
        id: MembershipId,
        ends: impl BorshSerialize,
        routes: Vec<SignedRoute>,
    ) -> Option<MemberReport> {
        let (state, membership_id) = (self.get_state(), self.membership_id);
        let is_member = state == GroupState::Member;
        let hash =
            compute_truncated_hash("gullwing/v4/member-report", &(self.era, membership_id, is_member, ends, &routes));
        if state == GroupState::Invited || self.is_dismissed || self.report_hashes.insert(id, hash) == Some(hash) {
            return None;
        }
        let removals = self.removals.values().copied().take(MAX_MEMBERSHIP_COUNT).collect();
        let requested_at = self.requested_at.filter(|_| is_member);
        Some(MemberReport { membership_id, is_member, removals, era_start: self.era.1, requested_at, routes })
    }
}
