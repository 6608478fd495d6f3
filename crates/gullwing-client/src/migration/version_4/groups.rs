//! The groups of release 0.4.0.

use std::collections::BTreeMap;

use borsh::BorshDeserialize;
use gullwing_protocol::identity::SignedRoute;
use gullwing_protocol::message::{
    GroupId, GroupSettings, GroupUpdate, ListScope, MemberEntry, MembershipId, Removal, RemovalSecret,
};
use gullwing_protocol::time::{Epoch, Timestamp};

use crate::groups::{self, GroupRecord};
use crate::messaging::group_changes::take_report;
use crate::messaging::members::find_member;
use crate::migration::{delete_table, take_table};
use crate::model::group::{ADMINISTRATOR_ID, Administration, Era, GroupState, Membership, Participation, Role};
use crate::model::ids::{LocalIdentityId, MailboxId};
use crate::model::peer_state::PeerState;
use crate::routing::Router;
use crate::store::{StoreError, Transaction};

#[derive(BorshDeserialize)]
struct ReleasedGroup {
    id: GroupId,
    name: String,
    identity_id: LocalIdentityId,
    mailbox_id: MailboxId,
    confirms_immediately: bool,
    role: ReleasedRole,
}

#[derive(BorshDeserialize)]
enum ReleasedRole {
    Administrator(ReleasedAdministration),
    Member(Box<ReleasedParticipation>),
}

#[derive(BorshDeserialize)]
struct ReleasedAdministration {
    era: Era,
    is_restored: bool,
    is_closed: bool,
    version: u32,
    settings: GroupSettings,
    settings_version: u32,
    memberships: BTreeMap<MembershipId, ReleasedMembership>,
}

#[derive(BorshDeserialize)]
struct ReleasedMembership {
    secret: RemovalSecret,
    name: String,
    route: SignedRoute,
    is_joined: bool,
    removed_at: Option<Timestamp>,
    version: u32,
    sent_version: Option<u32>,
    route_changes: (Epoch, u8),
}

#[derive(Clone, BorshDeserialize)]
struct ReleasedParticipation {
    administrator: PeerState,
    era: Era,
    version: u32,
    membership_id: MembershipId,
    settings: GroupSettings,
    members: BTreeMap<MembershipId, MemberEntry>,
    removals: BTreeMap<MembershipId, Removal>,
    answers: BTreeMap<MembershipId, bool>,
    reported_answer: Option<(Era, MembershipId, bool)>,
}

fn convert_administration(released: ReleasedAdministration) -> Administration {
    let convert_membership = |(id, old): (MembershipId, ReleasedMembership)| {
        let mut membership = Membership::new(old.secret, old.name, old.route, old.version);
        (membership.is_joined, membership.removed_at) = (old.is_joined, old.removed_at);
        membership.listed_version = old.is_joined.then_some(old.version);
        (membership.sent_version, membership.refreshes) = (old.sent_version, old.route_changes);
        (id, membership)
    };
    let mut new = Administration::new(released.settings);
    (new.era, new.is_restored, new.is_closed) = (released.era, released.is_restored, released.is_closed);
    (new.version, new.settings_version) = (released.version, released.settings_version);
    new.memberships = released.memberships.into_iter().map(convert_membership).collect();
    new
}

/// Applies updates that have the same effect as those that 0.4.0 has merged.
fn convert_participation(released: ReleasedParticipation, now: Timestamp) -> Participation {
    let ReleasedParticipation { era, version, membership_id, mut answers, .. } = released;
    let (generation, time) = (era.0, Timestamp(0));
    let empty = GroupUpdate {
        era_start: era.1,
        version: 0,
        membership_id,
        settings: released.settings,
        members: Vec::new(),
        removals: Vec::new(),
        scope: ListScope::Changes,
        starts: Vec::new(),
        invitations: Vec::new(),
    };
    let (mut participation, answer) =
        (Participation::new(released.administrator, &empty, time), answers.remove(&membership_id));
    let answers = answers.into_iter().map(|(id, answer)| (id, Some(answer)));
    for (membership_id, answer) in answers.chain([(membership_id, answer)]) {
        participation.apply_update(generation, GroupUpdate { membership_id, ..empty.clone() }, time);
        match answer {
            Some(true) => participation.accept_invitation(),
            Some(false) => {
                // Only an acceptance brings a member list.
                if !released.members.is_empty() {
                    participation.accept_invitation();
                }
                participation.leave_group(time);
            }
            None => {}
        }
    }
    // The entries that an invitee has are of an earlier membership.
    if answer.is_some() {
        let scope = ListScope::Part { index: 0, count: 1, requested_at: time };
        participation.apply_update(generation, GroupUpdate { scope, ..empty.clone() }, time);
        for entry in released.members.into_values() {
            let update = GroupUpdate { version: entry.version, members: vec![entry], ..empty.clone() };
            participation.apply_update(generation, update, time);
        }
    }
    let removals = released.removals.into_values().collect();
    participation.apply_update(generation, GroupUpdate { version, removals, ..empty }, time);
    if released.reported_answer != Some((era, membership_id, participation.get_state() == GroupState::Member)) {
        participation.record_restore(now);
    }
    participation
}

pub(super) fn convert_groups(router: &Router, transaction: &mut dyn Transaction) -> Result<(), StoreError> {
    delete_table(transaction, "group_recipients")?;
    for (_, released) in take_table::<GroupId, ReleasedGroup>(transaction, "groups")? {
        let ReleasedGroup { id, name, identity_id, mailbox_id, confirms_immediately, role } = released;
        let role = match role {
            ReleasedRole::Administrator(released) => Role::Administrator(convert_administration(released)),
            ReleasedRole::Member(released) => Role::Member(convert_participation(*released, router.now()).into()),
        };
        groups::save_group(
            transaction,
            &GroupRecord { id, name, identity_id, mailbox_id, confirms_immediately, role },
        )?;
    }
    Ok(())
}

/// Records the answers that 0.4.0 has reported, so that the upgrade repeats none. It reads today's contacts.
pub(super) fn record_sent_reports(_: &Router, transaction: &mut dyn Transaction) -> Result<(), StoreError> {
    for mut group in groups::list_groups(transaction)? {
        if let Some(party) = group.role.list_parties().into_iter().find(|party| party.id == ADMINISTRATOR_ID)
            && let Some((contact, index)) = find_member(transaction, &group, &party)?
            && let Role::Member(participation) = &mut group.role
            && participation.has_whole_list()
            // The administrator may have no report yet that lets it list the new mailbox.
            && !contact.conversations[index].is_moved()
        {
            take_report(participation, (party.id, &contact.conversations[index]), (None, Vec::new()));
            groups::save_group(transaction, &group)?;
        }
    }
    Ok(())
}
