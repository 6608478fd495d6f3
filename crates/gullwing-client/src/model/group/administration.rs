//! The member list of a group, and what each member has been sent of it.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::identity::SignedRoute;
use gullwing_protocol::message::{
    GroupSettings, GroupUpdate, ListScope, MemberEntry, MemberReport, MembershipId, Removal, RemovalSecret,
};
use gullwing_protocol::time::{Epoch, Timestamp};

use super::{Era, Party, Rollback};
use crate::limits::{MAX_GROUP_SIZE, MAX_MEMBERSHIP_COUNT};

/// The most members in one update. With the longest names and routes they fit a message beside all removals.
const MAX_ENTRY_COUNT: usize = 20;
/// For how long after its removal a message of a member can arrive. It covers the final repeat.
const MAX_FORMER_MEMBER_AGE: Duration = Duration::from_hours(40 * 24);
/// The most new routes and requests of one member that are served per epoch. Each can cost a token per member.
const MAX_REFRESH_COUNT: u8 = 8;
/// The most eras per epoch that a member's claim of a rollback starts. Each costs the whole list for every member.
const MAX_ROLLBACK_COUNT: u8 = 2;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Administration {
    pub era: Era,
    pub is_restored: bool,
    /// Whether a member has shown that this store is an old copy, and no era has followed yet.
    is_rolled_back: bool,
    rollbacks: (Epoch, u8),
    pub is_closed: bool,
    /// The number of changes so far.
    pub version: u32,
    settings: GroupSettings,
    pub settings_version: u32,
    pub memberships: BTreeMap<MembershipId, Membership>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Membership {
    secret: RemovalSecret,
    name: String,
    /// The latest route that is known, from any source.
    route: SignedRoute,
    permission: Permission,
    /// Whether `permission` covers a member or a mailbox that it did not at the last change of the entry.
    has_wider_permission: bool,
    pub is_joined: bool,
    /// The version from which the other members are sent its entry, or a later one.
    pub listed_version: Option<u32>,
    /// Absent for an invitation of release 0.4.0.
    pub invited_at: Option<Timestamp>,
    started_at: Option<Timestamp>,
    pub removed_at: Option<Timestamp>,
    /// The version of its last change.
    version: u32,
    /// The version up to which its member has been sent the changes. Absent if it needs all.
    pub sent_version: Option<u32>,
    /// The latest request for the whole list, and whether it is still to be served.
    request: (Timestamp, bool),
    pub refreshes: (Epoch, u8),
    /// Whether it is from a backup, and no other member has since reported the removals that it knows.
    is_unconfirmed: bool,
    /// Whether its member had joined before that backup, and so has been sent the later removals.
    is_witness: bool,
    /// Whether its next sign of a rollback may be of the one that has started this era.
    precedes_rollback: bool,
}

/// To whom a member lets the administrator list its mailbox. Only the member knows who may have it.
#[derive(BorshSerialize, BorshDeserialize)]
struct Permission {
    /// From the member's latest report, or from its invitation. It covers every route to the same mailbox.
    route: SignedRoute,
    /// The time and the sequence number of that report.
    order: (Timestamp, u32),
    /// The [`MemberReport::permitted_ids`].
    member_ids: Option<Vec<MembershipId>>,
}

impl Permission {
    fn covers_member(&self, route: &SignedRoute, id: &MembershipId) -> bool {
        route.route().mailbox == self.route.route().mailbox
            && self.member_ids.as_ref().is_none_or(|ids| ids.contains(id))
    }
}

/// Counts an event in `epoch`, unless `counter` has reached `max_count` for that.
fn increment_counter(counter: &mut (Epoch, u8), epoch: Epoch, max_count: u8) -> bool {
    let count = if counter.0 == epoch { counter.1 } else { 0 };
    *counter = (epoch, max_count.min(count + 1));
    count < max_count
}

impl Membership {
    pub(crate) fn new(secret: RemovalSecret, name: String, route: SignedRoute, version: u32) -> Self {
        Self {
            secret,
            name,
            route,
            permission: Permission { route, order: (Timestamp(0), 0), member_ids: None },
            has_wider_permission: false,
            is_joined: false,
            listed_version: None,
            invited_at: None,
            started_at: None,
            removed_at: None,
            version,
            sent_version: None,
            request: (Timestamp(0), false),
            refreshes: (Epoch(0), 0),
            is_unconfirmed: false,
            is_witness: false,
            precedes_rollback: false,
        }
    }

    fn can_confirm(&self) -> bool {
        self.is_witness && self.removed_at.is_none()
    }

    /// Returns the entry that the member `recipient_id` is sent.
    fn build_entry(&self, id: MembershipId, recipient_id: MembershipId) -> MemberEntry {
        let is_permitted = self.permission.covers_member(&self.route, &recipient_id);
        let route = if is_permitted { self.route } else { self.route.redact_mailbox() };
        MemberEntry { id, version: self.version, name: self.name.clone(), route }
    }

    fn get_removal(&self) -> Option<Removal> {
        self.removed_at.map(|time| Removal { secret: self.secret, time })
    }
}

impl Administration {
    pub(crate) fn new(settings: GroupSettings) -> Self {
        let (era, memberships) = ((0, Timestamp(0)), BTreeMap::new());
        Self {
            era,
            is_restored: true,
            is_rolled_back: false,
            rollbacks: (Epoch(0), 0),
            is_closed: false,
            version: 0,
            settings,
            settings_version: 0,
            memberships,
        }
    }

    pub(crate) fn settings(&self) -> &GroupSettings {
        &self.settings
    }

    pub(crate) fn set_timer(&mut self, seconds: Option<u32>) {
        self.version += 1;
        (self.settings.timer_seconds, self.settings_version) = (seconds, self.version);
        // An invitee can write as soon as it accepts, which is before it gets another update.
        self.renew_invitations();
    }

    /// Makes the next updates tell each invitee the current settings.
    fn renew_invitations(&mut self) {
        let invitees = self.memberships.values_mut().filter(|other| !other.is_joined && other.removed_at.is_none());
        invitees.for_each(|membership| membership.sent_version = None);
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.is_closed
    }

    pub(crate) fn list_parties(&self) -> Vec<Party> {
        let witness_count = self.memberships.values().filter(|other| other.can_confirm()).count();
        let build_party = |(&id, membership): (_, &Membership)| Party {
            id,
            peer: membership.route.into(),
            min_route_rank: None,
            name: membership.name.clone(),
            is_joined: membership.is_joined,
            is_held: membership.is_unconfirmed && witness_count > usize::from(membership.can_confirm()),
            started_at: membership.started_at,
            removed_at: membership.removed_at,
        };
        self.memberships.iter().map(build_party).collect()
    }

    /// Changes the setting that counts only at an acceptance, so only the invitees are told.
    pub(crate) fn set_initial_confirmations(&mut self, is_immediate: bool) {
        if std::mem::replace(&mut self.settings.confirms_immediately, is_immediate) != is_immediate {
            self.version += 1;
            self.renew_invitations();
        }
    }

    /// Invites the owner of `route` at `invited_at`, with a [`Party::started_at`]. Returns false if the group is full.
    pub(crate) fn add_member(
        &mut self,
        secret: RemovalSecret,
        name: String,
        route: SignedRoute,
        (invited_at, started_at): (Timestamp, Option<Timestamp>),
    ) -> bool {
        let member_count = self.memberships.values().filter(|other| other.removed_at.is_none()).count();
        if member_count >= MAX_GROUP_SIZE || self.memberships.len() >= MAX_MEMBERSHIP_COUNT {
            return false;
        }
        self.version += 1;
        let membership = Membership {
            invited_at: Some(invited_at),
            started_at,
            ..Membership::new(secret, name, route, self.version)
        };
        self.memberships.insert(secret.derive_membership_id(), membership);
        true
    }

    pub(crate) fn remove_member(&mut self, id: MembershipId, time: Timestamp) {
        if let Some(membership) = self.memberships.get_mut(&id).filter(|other| other.removed_at.is_none()) {
            self.version += 1;
            (membership.removed_at, membership.version, membership.sent_version) = (Some(time), self.version, None);
        }
    }

    /// Records that the user wants the membership `id`, whatever a restore has lost.
    pub(crate) fn confirm_member(&mut self, id: MembershipId) {
        self.memberships.entry(id).and_modify(|membership| membership.is_unconfirmed = false);
    }

    pub(crate) fn close_group(&mut self, time: Timestamp) {
        self.is_closed = true;
        Vec::from_iter(self.memberships.keys().copied()).into_iter().for_each(|id| self.remove_member(id, time));
    }

    /// Applies `report`, whose sender has the membership that it names.
    pub(crate) fn apply_report(&mut self, report: &MemberReport, now: Timestamp) {
        for Removal { secret, time } in &report.removals {
            self.remove_member(secret.derive_membership_id(), now.min(*time));
        }
        let Some(membership) = self.memberships.get_mut(&report.membership_id) else { return };
        if let Some(time) = report.requested_at {
            membership.request = (time.max(membership.request.0), true);
        }
        membership.precedes_rollback &= self.is_restored || report.era_start != self.era.1;
        let is_confirmation =
            membership.can_confirm() && report.is_member && !self.is_restored && report.era_start == self.era.1;
        match (membership.removed_at, report.is_member) {
            (Some(_), true) => (membership.is_joined, membership.sent_version) = (true, None),
            (None, true) if !membership.is_joined => {
                self.version += 1;
                (membership.is_joined, membership.version, membership.sent_version) = (true, self.version, None);
                membership.listed_version = Some(self.version);
            }
            (None, false) => self.remove_member(report.membership_id, now),
            _ => {}
        }
        let others = self.memberships.iter_mut().filter(|(id, _)| is_confirmation && **id != report.membership_id);
        others.for_each(|(_, other)| other.is_unconfirmed = false);
    }

    /// Records that `report`, which has `order` among those of its sender, has the sender's own verified `route`.
    pub(crate) fn permit_route(&mut self, report: &MemberReport, route: SignedRoute, order: (Timestamp, u32)) {
        let Some(membership) = self.memberships.get_mut(&report.membership_id) else { return };
        let get_rank = |route: &SignedRoute, order| (route.certificate().generation(), route.route().revision, order);
        // The ranks of two successors of one generation 0 are not comparable.
        let (certificate, previous) = (route.certificate(), &membership.permission);
        let is_other_successor =
            certificate.generation() > 0 && certificate.identity_id() != previous.route.certificate().identity_id();
        if get_rank(&route, order) >= get_rank(&previous.route, previous.order)
            || (is_other_successor && certificate == membership.route.certificate())
        {
            let member_ids = report.permitted_ids.as_ref().map(|ids| ids[..ids.len().min(MAX_GROUP_SIZE)].to_vec());
            membership.has_wider_permission |= match &member_ids {
                Some(ids) => !ids.iter().all(|id| previous.covers_member(&route, id)),
                None => previous.member_ids.is_some() || route.route().mailbox != previous.route.route().mailbox,
            };
            membership.permission = Permission { route, order, member_ids };
        }
    }

    /// Records the current `route` of the member `id`. If that has changed, as at each restore, the others are sent its
    /// entry again, and it is sent everything, as it is if it has asked. Returns false if that must wait for a later
    /// epoch than `epoch`.
    pub(crate) fn refresh_member(&mut self, id: MembershipId, route: SignedRoute, epoch: Epoch) -> bool {
        let Some(membership) = self.memberships.get_mut(&id) else { return true };
        let has_new_entry = membership.route != route || membership.has_wider_permission;
        let needs_list = membership.route != route || membership.request.1;
        if !needs_list && !has_new_entry {
            return true;
        }
        if !increment_counter(&mut membership.refreshes, epoch, MAX_REFRESH_COUNT) {
            return false;
        }
        if has_new_entry {
            self.version += 1;
            membership.version = self.version;
        }
        (membership.route, membership.has_wider_permission, membership.request.1) = (route, false, false);
        membership.sent_version.take_if(|_| needs_list);
        true
    }

    /// Makes the next updates repeat the latest removal of a member with the memberships `ids`, if all have ended and it
    /// now has another `route`. Returns whether they do.
    pub(crate) fn renew_dismissal(&mut self, ids: &[MembershipId], route: SignedRoute) -> bool {
        let memberships = self.memberships.iter_mut().filter(|(id, _)| ids.contains(id)).map(|(_, other)| other);
        match memberships.max_by_key(|other| (other.removed_at.is_none(), other.version)) {
            Some(latest) if latest.removed_at.is_some() && latest.route != route => {
                (latest.route, latest.sent_version) = (route, None);
                true
            }
            _ => false,
        }
    }

    /// Records that another copy of the store may have used the next versions.
    pub(crate) fn record_restore(&mut self) {
        self.is_restored = true;
        self.memberships
            .values_mut()
            .for_each(|other| (other.is_unconfirmed, other.is_witness) = (true, other.is_joined));
    }

    /// Records a `rollback` that the conversation with the member `id` shows.
    pub(crate) fn record_rollback(&mut self, id: MembershipId, rollback: Rollback) {
        let Some(membership) = self.memberships.get_mut(&id) else { return };
        match rollback {
            Rollback::Local => self.is_rolled_back |= !std::mem::take(&mut membership.precedes_rollback),
            Rollback::Peer => membership.request.1 = true,
        }
    }

    /// Treats a recorded rollback as a restore. Returns false if that must wait for a later epoch than `epoch`.
    pub(crate) fn apply_rollback(&mut self, epoch: Epoch) -> bool {
        if self.is_rolled_back && increment_counter(&mut self.rollbacks, epoch, MAX_ROLLBACK_COUNT) {
            self.is_rolled_back = false;
            self.record_restore();
            self.memberships.values_mut().for_each(|membership| membership.precedes_rollback = true);
        }
        !self.is_rolled_back
    }

    /// Returns the update that tells someone who is no member so. It repeats the latest removal of its `former_ids`, or
    /// else ends a membership with `secret`.
    pub(crate) fn build_dismissal(&self, former_ids: &[MembershipId], secret: RemovalSecret) -> GroupUpdate {
        let memberships = former_ids.iter().filter_map(|id| self.memberships.get(id));
        let removals = memberships.filter_map(|former| Some((former.version, former.get_removal()?)));
        let latest = removals.max_by_key(|(version, _)| *version);
        let (version, removal) = latest.unwrap_or((self.version, Removal { secret, time: self.era.1 }));
        // With the version of the removal, this overrides no later invitation of the same person.
        GroupUpdate {
            version,
            // The message outlasts a deletion of the group, and creates none at its recipient.
            settings: GroupSettings { name: String::new(), ..self.settings.clone() },
            removals: vec![removal],
            ..self.build_empty_update(removal.secret.derive_membership_id())
        }
    }

    /// Returns the updates that are due, each with its recipient. The administrator now has `generation`.
    pub(crate) fn take_updates(&mut self, generation: u16, now: Timestamp) -> Vec<(Party, GroupUpdate)> {
        if std::mem::take(&mut self.is_restored) || generation != self.era.0 {
            self.era = (generation, now.max(Timestamp(self.era.1.0 + 1)));
            let memberships = self.memberships.values_mut().filter(|other| other.removed_at.is_none());
            memberships.for_each(|membership| membership.sent_version = None);
        }
        let mut updates = Vec::new();
        for party in self.list_parties() {
            updates.extend(self.build_updates(party.id, now).into_iter().map(|update| (party.clone(), update)));
        }
        self.memberships.values_mut().for_each(|membership| membership.sent_version = Some(self.version));
        updates
    }

    fn build_empty_update(&self, membership_id: MembershipId) -> GroupUpdate {
        let (era_start, version, settings) = (self.era.1, self.version, self.settings.clone());
        GroupUpdate {
            era_start,
            version,
            membership_id,
            settings,
            members: vec![],
            removals: vec![],
            scope: ListScope::Changes,
            starts: self.list_starts([membership_id]),
            invitations: vec![],
        }
    }

    fn list_starts(&self, ids: impl IntoIterator<Item = MembershipId>) -> Vec<(MembershipId, Timestamp)> {
        ids.into_iter().filter_map(|id| Some((id, self.memberships.get(&id)?.started_at?))).collect()
    }

    /// Returns the entries of the latest former members that were members together with `recipient_id`. Its backup may lack
    /// them, and their earlier messages can still arrive. They fit the first update, which has their removals.
    fn list_former_members(&self, recipient_id: MembershipId, now: Timestamp) -> Vec<MemberEntry> {
        let recipient = &self.memberships[&recipient_id];
        let is_selected = |(_, other): &(&MembershipId, &Membership)| {
            other.listed_version.is_some()
                && other.removed_at.is_some_and(|time| now < time + MAX_FORMER_MEMBER_AGE)
                && recipient.listed_version.is_some_and(|version| version < other.version)
        };
        let mut entries = Vec::from_iter(
            self.memberships.iter().filter(is_selected).map(|(id, other)| other.build_entry(*id, recipient_id)),
        );
        entries.sort_by_key(|entry| Reverse(entry.version));
        entries.truncate(MAX_ENTRY_COUNT);
        entries
    }

    fn build_updates(&self, id: MembershipId, now: Timestamp) -> Vec<GroupUpdate> {
        let recipient = &self.memberships[&id];
        match (recipient.removed_at, recipient.sent_version) {
            (Some(_), None) => return vec![self.build_dismissal(&[id], recipient.secret)],
            (None, None) if !recipient.is_joined => return vec![self.build_empty_update(id)],
            (None, _) if recipient.is_joined => {}
            _ => return Vec::new(),
        }
        let (mut members, mut removals) = (Vec::new(), Vec::new());
        if recipient.sent_version.is_none() {
            members = self.list_former_members(id, now);
        }
        for (&other_id, other) in &self.memberships {
            match other.get_removal() {
                _ if other_id == id || Some(other.version) <= recipient.sent_version => {}
                Some(removal) => removals.push(removal),
                None if other.is_joined => members.push(other.build_entry(other_id, id)),
                None => {}
            }
        }
        let has_changes = !removals.is_empty() || Some(self.settings_version) > recipient.sent_version;
        let batches = members.chunks(MAX_ENTRY_COUNT).chain((members.is_empty() && has_changes).then_some(&[][..]));
        let (count, requested_at) = (batches.clone().count() as u8, recipient.request.0);
        let find_later_invitation = |entry: &MemberEntry| {
            let time = self.memberships[&entry.id].invited_at.filter(|time| Some(*time) > recipient.invited_at)?;
            Some((entry.id, time))
        };
        let build_update = |(members, index): (&[MemberEntry], u8)| GroupUpdate {
            members: members.to_vec(),
            starts: self.list_starts(members.iter().map(|entry| entry.id).chain([id])),
            invitations: members.iter().filter_map(find_later_invitation).collect(),
            removals: std::mem::take(&mut removals),
            scope: recipient
                .sent_version
                .map_or(ListScope::Part { index, count, requested_at }, |_| ListScope::Changes),
            ..self.build_empty_update(id)
        };
        batches.zip(0..).map(build_update).collect()
    }
}
