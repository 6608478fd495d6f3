//! What an invitee or member knows of a group.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::hash::compute_truncated_hash;
use gullwing_protocol::identity::SignedRoute;
use gullwing_protocol::message::{GroupSettings, GroupUpdate, MemberReport, MembershipId, Removal};
use gullwing_protocol::time::{Epoch, Timestamp};

use super::member_list::{MemberList, Rank};
use super::{ADMINISTRATOR_ID, Era, GroupState, Party, Rollback, RouteRank, get_route_rank};
use crate::limits::{MAX_GROUP_SIZE, MAX_MEMBERSHIP_COUNT, MAX_REPORTED_ROUTE_COUNT};
use crate::model::peer_state::PeerState;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Participation {
    pub administrator: PeerState,
    /// That of the latest update, from which `membership_id` and `settings` are.
    rank: Rank,
    membership_id: MembershipId,
    settings: GroupSettings,
    members: MemberList,
    removals: BTreeMap<MembershipId, Removal>,
    /// The merged [`GroupUpdate::starts`].
    starts: BTreeMap<MembershipId, Timestamp>,
    answers: BTreeMap<MembershipId, Answer>,
    /// Whether the administrator's latest update ends the user's membership, so that it needs no report.
    is_dismissed: bool,
    /// Since when this store may lack updates. Absent once the administrator has answered that with the whole list.
    requested_at: Option<Timestamp>,
    /// Whether that request rests only on another member's claim, and so holds no message.
    is_request_optional: bool,
    /// The epoch of the last such request.
    claim_epoch: Option<Epoch>,
    /// The start of the first era of each of the administrator's generations.
    takeovers: BTreeMap<u16, Timestamp>,
    /// The latest route of each recovered member. They outlast an era, because a restored administrator may lack them.
    recovered_routes: BTreeMap<MembershipId, SignedRoute>,
    /// The hash of what each party was last reported.
    report_hashes: BTreeMap<MembershipId, [u8; 16]>,
}

/// What the user has done with one invitation.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Answer {
    is_accepted: bool,
    left_at: Option<Timestamp>,
}

impl Participation {
    /// Returns the state that precedes the first `update`.
    pub(crate) fn new(administrator: PeerState, update: &GroupUpdate, now: Timestamp) -> Self {
        Self {
            administrator,
            rank: Rank::default(),
            membership_id: update.membership_id,
            settings: update.settings.clone(),
            members: MemberList::default(),
            removals: BTreeMap::new(),
            starts: BTreeMap::new(),
            answers: BTreeMap::new(),
            is_dismissed: false,
            requested_at: Some(now),
            is_request_optional: false,
            claim_epoch: None,
            takeovers: BTreeMap::new(),
            recovered_routes: BTreeMap::new(),
            report_hashes: BTreeMap::new(),
        }
    }

    pub(crate) fn membership_id(&self) -> MembershipId {
        self.membership_id
    }

    /// Returns the user's current membership, and the earlier ones that it has answered.
    pub(crate) fn list_own_ids(&self) -> impl Iterator<Item = MembershipId> {
        self.answers.keys().copied().chain([self.membership_id])
    }

    pub(crate) fn settings(&self) -> &GroupSettings {
        &self.settings
    }

    /// Returns the generation of the device that has written the member list.
    pub(crate) fn get_generation(&self) -> u16 {
        self.rank.era.0
    }

    /// Returns the first era of the device that has replaced that of `generation`. Generation 1 is another device
    /// than generation 0 only after a recovery without a code, so a later one precedes it.
    pub(crate) fn find_takeover(&self, generation: u16) -> Option<Era> {
        let mut later = self.takeovers.iter().filter(|(other, _)| **other > generation);
        later.clone().find(|(other, _)| **other > 1).or(later.next()).map(|(other, time)| (*other, *time))
    }

    /// Keeps the `route` that the member `id` has sent itself, if its entry is redacted. It outlasts the member's contact.
    pub(crate) fn complete_entry(&mut self, id: MembershipId, route: SignedRoute) {
        if self.find_min_route_rank(id).is_some() {
            self.members.merge_route(id, route);
        }
    }

    fn find_min_route_rank(&self, id: MembershipId) -> Option<RouteRank> {
        self.members.get_entry(id).filter(|entry| entry.route.is_redacted()).map(|entry| get_route_rank(&entry.route))
    }

    pub(super) fn get_start(&self, id: MembershipId) -> Option<Timestamp> {
        self.starts.get(&id).copied()
    }

    pub(crate) fn get_state(&self) -> GroupState {
        match self.answers.get(&self.membership_id) {
            Some(Answer { left_at: Some(_), .. }) => GroupState::Left,
            _ if self.removals.contains_key(&self.membership_id) => GroupState::Removed,
            Some(_) => GroupState::Member,
            None => GroupState::Invited,
        }
    }

    /// Returns the end of the last membership that the user has accepted.
    pub(super) fn get_reading_end(&self) -> Option<Timestamp> {
        let get_end = |(id, answer): (&MembershipId, &Answer)| {
            let current_end = (*id == self.membership_id).then_some(Timestamp(u64::MAX));
            // An administrator whose backup lacks the membership ends another in its place.
            let removal = self.removals.get(id).or(self.removals.get(&self.membership_id));
            let ends = [answer.left_at, removal.map(|removal| removal.time), current_end];
            ends.into_iter().flatten().min().filter(|_| answer.is_accepted)
        };
        self.answers.iter().filter_map(get_end).max()
    }

    /// Returns whether the administrator has sent the whole list in its latest era, and since the user has joined or
    /// restored a backup. Until then the list may lack members and removals.
    pub(crate) fn has_whole_list(&self) -> bool {
        self.members.get_era() == self.rank.era && (self.requested_at.is_none() || self.is_request_optional)
    }

    /// Returns the administrator, at most [`MAX_GROUP_SIZE`] members, and the former ones.
    pub(crate) fn list_parties(&self) -> Vec<Party> {
        let build_party = |id, peer, name: &str, dropped_at| {
            let removed_at = self.removals.get(&id).map(|removal| removal.time).or(dropped_at);
            let is_held = !self.has_whole_list() && id != ADMINISTRATOR_ID;
            Party {
                id,
                peer,
                min_route_rank: self.find_min_route_rank(id),
                name: name.to_owned(),
                is_joined: true,
                is_held,
                started_at: self.get_start(id),
                removed_at,
            }
        };
        let members = self.members.list_entries();
        let members = members.map(|(entry, time)| build_party(entry.id, entry.route.into(), &entry.name, time));
        let (current, former): (Vec<_>, Vec<_>) = members.partition(|party| party.removed_at.is_none());
        let administrator = build_party(ADMINISTRATOR_ID, self.administrator, "", None);
        [administrator].into_iter().chain(current.into_iter().take(MAX_GROUP_SIZE)).chain(former).collect()
    }

    /// Merges the removals of `update`, which is from the administrator's device of `generation`.
    pub(crate) fn merge_removals(&mut self, generation: u16, update: &GroupUpdate) {
        for &removal in &update.removals {
            let id = removal.secret.derive_membership_id();
            if self.removals.len() < MAX_MEMBERSHIP_COUNT
                || id == update.membership_id
                || self.members.get_entry(id).is_some()
            {
                // A restored administrator lacks the removals of its former device.
                if (generation, update.era_start) < self.rank.era && !self.removals.contains_key(&id) {
                    self.report_hashes.clear();
                }
                let known = self.removals.entry(id).or_insert(removal);
                known.time = known.time.min(removal.time);
            }
        }
    }

    /// Merges `update`, whose routes are verified, from the administrator's device of `generation`.
    pub(crate) fn apply_update(&mut self, generation: u16, update: GroupUpdate, now: Timestamp) {
        let rank = Rank { era: (generation, update.era_start), version: update.version };
        self.merge_removals(generation, &update);
        self.takeovers.entry(generation).or_insert(update.era_start);
        let entries = update.members.iter().filter(|entry| !entry.route.is_redacted());
        entries.for_each(|entry| self.insert_route(entry.id, entry.route));
        if rank >= self.rank {
            if self.membership_id != update.membership_id {
                // The user was sent no removal between its two memberships.
                self.members.drop_entries(rank, now);
                self.record_restore(now);
            }
            self.is_dismissed = update.ends_membership();
            (self.rank, self.membership_id, self.settings) = (rank, update.membership_id, update.settings);
        }
        let answered_time = self.members.merge_entries(rank, update.scope, update.members, now);
        self.starts.extend(update.starts);
        self.starts.retain(|id, _| *id == self.membership_id || self.members.get_entry(*id).is_some());
        self.requested_at.take_if(|time| rank.era == self.rank.era && Some(*time) <= answered_time);
    }

    /// Follows `administrator` in place of another successor of her generation 0, whose thief has chosen the ranks so far.
    pub(crate) fn replace_administrator(&mut self, administrator: PeerState, now: Timestamp) {
        (self.administrator, self.rank) = (administrator, Rank::default());
        self.members.reset_ranks(now);
        self.record_restore(now);
    }

    pub(crate) fn accept_invitation(&mut self) {
        self.answers.entry(self.membership_id).or_default().is_accepted = true;
    }

    /// Returns when the user has left its current membership.
    pub(crate) fn get_leaving_time(&self) -> Option<Timestamp> {
        self.answers.get(&self.membership_id)?.left_at
    }

    pub(crate) fn list_leaving_times(&mut self) -> Vec<&mut Timestamp> {
        self.answers.values_mut().filter_map(|answer| answer.left_at.as_mut()).collect()
    }

    /// Leaves, or declines the current invitation.
    pub(crate) fn leave_group(&mut self, now: Timestamp) {
        self.answers.entry(self.membership_id).or_default().left_at.get_or_insert(now);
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
            (Rollback::Peer, _) => self.forget_report(id),
            (Rollback::Local, false) => {}
        }
    }

    /// Returns the routes of the recovered members that the list lacks, or has at an earlier generation.
    pub(crate) fn list_later_routes(&self) -> Vec<SignedRoute> {
        let is_later = |(id, route): &(&MembershipId, &SignedRoute)| {
            let listed_generation = self.members.get_entry(**id).map(|entry| entry.route.certificate().generation());
            !self.removals.contains_key(id) && listed_generation < Some(route.certificate().generation())
        };
        self.recovered_routes.iter().filter(is_later).map(|(_, route)| *route).take(MAX_REPORTED_ROUTE_COUNT).collect()
    }

    /// Records that the party `id` lacks the last result of [`Self::take_report`].
    pub(crate) fn forget_report(&mut self, id: MembershipId) {
        self.report_hashes.remove(&id);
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
        let hash = compute_truncated_hash(
            "gullwing/v4/member-report",
            &(self.rank.era, membership_id, is_member, ends, &routes),
        );
        if state == GroupState::Invited || self.is_dismissed || self.report_hashes.insert(id, hash) == Some(hash) {
            return None;
        }
        let max_count = if id == ADMINISTRATOR_ID { MAX_MEMBERSHIP_COUNT } else { 0 };
        let removals = self.removals.values().copied().take(max_count).collect();
        let (era_start, requested_at) = (self.rank.era.1, self.requested_at.filter(|_| is_member));
        Some(MemberReport { membership_id, is_member, removals, era_start, requested_at, routes, permitted_ids: None })
    }
}
