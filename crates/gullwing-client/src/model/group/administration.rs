//! The member list of a group, and what each member has been sent of it.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::identity::SignedRoute;
use gullwing_protocol::message::{
    GroupSettings, GroupUpdate, MemberEntry, MemberReport, MembershipId, Removal, RemovalSecret,
};
use gullwing_protocol::time::{Epoch, Timestamp};

use super::{Era, Party};
use crate::limits::{MAX_GROUP_SIZE, MAX_MEMBERSHIP_COUNT};

/// The most members in one update. With the longest names and routes they fit a message beside all removals.
const MAX_ENTRY_COUNT: usize = 20;
/// The most new routes of one member that are passed on per epoch. Each can cost a token per member.
const MAX_ROUTE_CHANGE_COUNT: u8 = 8;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Administration {
    era: Era,
    is_restored: bool,
    is_closed: bool,
    /// The number of changes so far.
    version: u32,
    settings: GroupSettings,
    settings_version: u32,
    memberships: BTreeMap<MembershipId, Membership>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Membership {
    secret: RemovalSecret,
    name: String,
    route: SignedRoute,
    is_joined: bool,
    removed_at: Option<Timestamp>,
    /// The version of its last change.
    version: u32,
    /// The version up to which its member has been sent the changes. Absent if it needs all.
    sent_version: Option<u32>,
    route_changes: (Epoch, u8),
}

impl Membership {
    fn get_removal(&self) -> Option<Removal> {
        self.removed_at.map(|time| Removal { secret: self.secret, time })
    }
}

impl Administration {
    pub(crate) fn new(settings: GroupSettings) -> Self {
        let (era, memberships) = ((0, Timestamp(0)), BTreeMap::new());
        Self { era, is_restored: true, is_closed: false, version: 0, settings, settings_version: 0, memberships }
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
        let build_party = |(&id, Membership { name, route, is_joined, removed_at, .. }): (_, &Membership)| Party {
            id,
            peer: (*route).into(),
            name: name.clone(),
            is_joined: *is_joined,
            removed_at: *removed_at,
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

    /// Invites the owner of `route`. Returns false if the group is full.
    pub(crate) fn add_member(&mut self, secret: RemovalSecret, name: String, route: SignedRoute) -> bool {
        let member_count = self.memberships.values().filter(|other| other.removed_at.is_none()).count();
        if member_count >= MAX_GROUP_SIZE || self.memberships.len() >= MAX_MEMBERSHIP_COUNT {
            return false;
        }
        self.version += 1;
        let (version, route_changes) = (self.version, (Epoch(0), 0));
        let membership = Membership {
            secret,
            name,
            route,
            is_joined: false,
            removed_at: None,
            version,
            sent_version: None,
            route_changes,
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
        match (membership.removed_at, report.is_member) {
            (Some(_), true) => membership.sent_version = None,
            (None, true) if !membership.is_joined => {
                self.version += 1;
                (membership.is_joined, membership.version, membership.sent_version) = (true, self.version, None);
            }
            (None, false) => self.remove_member(report.membership_id, now),
            _ => {}
        }
    }

    /// Records the current `route` of the member `id`. Each restore changes it, so the member is sent everything again.
    /// Returns false if that must wait for a later epoch than `epoch`.
    pub(crate) fn set_route(&mut self, id: MembershipId, route: SignedRoute, epoch: Epoch) -> bool {
        let Some(membership) = self.memberships.get_mut(&id).filter(|other| other.route != route) else { return true };
        let (last_epoch, change_count) = membership.route_changes;
        let change_count = if last_epoch == epoch { change_count + 1 } else { 1 };
        if change_count > MAX_ROUTE_CHANGE_COUNT {
            return false;
        }
        let get_keys = |route: &SignedRoute| (*route.certificate(), route.route().mailbox);
        if get_keys(&route) != get_keys(&membership.route) {
            self.version += 1;
            membership.version = self.version;
        }
        (membership.route, membership.sent_version, membership.route_changes) = (route, None, (epoch, change_count));
        true
    }

    /// Records that another copy of the store may have used the next versions.
    pub(crate) fn record_restore(&mut self) {
        self.is_restored = true;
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
            updates.extend(self.build_updates(party.id).into_iter().map(|update| (party.clone(), update)));
        }
        self.memberships.values_mut().for_each(|membership| membership.sent_version = Some(self.version));
        updates
    }

    fn build_updates(&self, id: MembershipId) -> Vec<GroupUpdate> {
        let recipient = &self.memberships[&id];
        let build_update = |version, members: &[MemberEntry], removals| GroupUpdate {
            era_start: self.era.1,
            version,
            membership_id: id,
            settings: self.settings.clone(),
            members: members.to_vec(),
            removals,
        };
        match (recipient.get_removal(), recipient.sent_version) {
            // With the version of the removal, this overrides no later invitation of the same person.
            (Some(removal), None) => return vec![build_update(recipient.version, &[], vec![removal])],
            (None, None) if !recipient.is_joined => return vec![build_update(self.version, &[], Vec::new())],
            (None, _) if recipient.is_joined => {}
            _ => return Vec::new(),
        }
        let (mut members, mut removals) = (Vec::new(), Vec::new());
        for (&other_id, other @ Membership { version, name, route, .. }) in &self.memberships {
            match other.get_removal() {
                _ if other_id == id || Some(*version) <= recipient.sent_version => {}
                Some(removal) => removals.push(removal),
                None if other.is_joined => {
                    members.push(MemberEntry { id: other_id, version: *version, name: name.clone(), route: *route });
                }
                None => {}
            }
        }
        let has_changes = !removals.is_empty() || Some(self.settings_version) > recipient.sent_version;
        let batches = members.chunks(MAX_ENTRY_COUNT).chain((members.is_empty() && has_changes).then_some(&[][..]));
        batches.map(|members| build_update(self.version, members, std::mem::take(&mut removals))).collect()
    }
}
