//! Creating, changing, joining and leaving groups.

use std::time::Duration;

use futures::future::try_join_all;
use gullwing_protocol::message::{GroupId, GroupSettings, MessageId, RemovalSecret};
use gullwing_protocol::time::Timestamp;
use rand::RngExt as _;

use crate::contacts::{self, find_contact, suggestions};
use crate::groups::{self, GroupRecord, find_group};
use crate::messaging::deletion::{delete_send_records, delete_thread};
use crate::messaging::group_changes::GroupChanges;
use crate::messaging::members::{find_member, is_administrator_revoked, is_party};
use crate::messaging::{recipients, routes};
use crate::model::group::{ADMINISTRATOR_ID, Administration, GroupState, Role};
use crate::names::{self, Namespace};
use crate::provisional_times::{TimeKind, take_time};
use crate::scheduler::{build_pending_report, synchronize_groups};
use crate::store::{StoreError, Transaction};
use crate::unlisted::list_group_instruction_ids;
use crate::{Client, ClientError, SendReport};

/// A group, as the application sees it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Group {
    /// The local name, which no contact or list has.
    pub name: String,
    /// The user's relation to it.
    pub state: GroupState,
    /// The administrator's name, unless that is the user.
    pub administrator: Option<String>,
    /// Whether a revoked device has written the member list, so that its thief may have added members. Sends are refused.
    pub is_administrator_revoked: bool,
    /// The other members, with the administrator. An invitee knows only the administrator.
    pub members: Vec<GroupMember>,
    /// Whether its messages are confirmed without the random delay, or would be after [`Client::accept_group`].
    pub confirms_immediately: bool,
    /// After how many seconds its messages disappear.
    pub timer_seconds: Option<u32>,
}

/// Another member of a [`Group`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct GroupMember {
    /// The name of its contact.
    pub name: String,
    /// If that is a stranger, what the administrator calls it.
    pub suggested_name: Option<String>,
    /// Whether it has not accepted yet. Only the administrator knows of such members.
    pub is_invited: bool,
}

pub(super) fn get_administration(group: &mut GroupRecord) -> Result<&mut Administration, ClientError> {
    match (group.role.get_state(), &mut group.role) {
        (GroupState::Member, Role::Administrator(administration)) => Ok(administration),
        (state, Role::Administrator(_)) => Err(ClientError::NotMember { name: group.name.clone(), state }),
        _ => Err(ClientError::NotAdministrator(group.name.clone())),
    }
}

pub(super) fn build_group(transaction: &mut dyn Transaction, group: GroupRecord) -> Result<Group, StoreError> {
    let (state, mut members, mut administrator) = (group.role.get_state(), Vec::new(), None);
    let is_administrator_revoked = is_administrator_revoked(transaction, &group)?;
    let mut confirms_immediately = group.confirms_immediately;
    for party in group.role.list_parties().into_iter().filter(|party| party.removed_at.is_none()) {
        let contact = find_member(transaction, &group, &party)?.map(|(contact, _)| contact);
        if let (ADMINISTRATOR_ID, Role::Member(participation)) = (party.id, &group.role) {
            administrator = Some(contact.as_ref().map(|contact| contact.name.clone()).unwrap_or_default());
            confirms_immediately |= state == GroupState::Invited && participation.settings().confirms_immediately;
        } else if state != GroupState::Member {
            continue;
        }
        if let Some(contact) = contact {
            let suggested_name = suggestions::get_suggested_name(transaction, &contact)?;
            members.push(GroupMember { name: contact.name, suggested_name, is_invited: !party.is_joined });
        }
    }
    members.sort_by(|first, second| first.name.cmp(&second.name));
    members.dedup();
    let timer_seconds = group.role.settings().timer_seconds;
    Ok(Group {
        name: group.name,
        state,
        administrator,
        is_administrator_revoked,
        members,
        confirms_immediately,
        timer_seconds,
    })
}

/// Each call that changes a group commits the change, and then sends the messages that tell the others, as
/// [`Client::transmit_message`] does. It returns their states. Polls retry those that are pending.
impl Client {
    /// Creates a group that this user administers, and invites at most 100 `contacts`, which must all know the user by one
    /// identity. Whoever accepts learns the links of the others that have, and what this user calls them.
    pub async fn create_group(
        &self,
        name: &str,
        contacts: &[impl AsRef<str> + Sync],
        timeout: Duration,
    ) -> Result<Vec<SendReport>, ClientError> {
        let create_record = |transaction: &mut dyn Transaction| {
            let name = recipients::reserve_name(transaction, name)?;
            let first_name = contacts.first().ok_or_else(|| ClientError::EmptyGroup(name.clone()))?;
            let conversation = find_contact(transaction, first_name.as_ref())?.get_reply_conversation().clone();
            let settings = GroupSettings { name: name.clone(), timer_seconds: None, confirms_immediately: false };
            let mut group = GroupRecord {
                id: GroupId(self.router().fork_rng().random()),
                name,
                identity_id: conversation.identity_id,
                mailbox_id: conversation.mailbox_id,
                confirms_immediately: false,
                role: Role::Administrator(Administration::new(settings)),
            };
            let now = take_time(self.router(), transaction, TimeKind::Choice)?;
            contacts
                .iter()
                .try_for_each(|contact| self.invite_member(transaction, &mut group, contact.as_ref(), now))?;
            Ok(group)
        };
        self.commit_group(create_record, timeout).await
    }

    /// Invites `contact` to the group `name`, unless it is a member or invited. For such a one it ends the hold that
    /// follows a restore.
    pub async fn add_group_member(
        &self,
        name: &str,
        contact: &str,
        timeout: Duration,
    ) -> Result<Vec<SendReport>, ClientError> {
        let add_member = |transaction: &mut dyn Transaction, group: &mut GroupRecord| {
            let now = take_time(self.router(), transaction, TimeKind::Choice)?;
            self.invite_member(transaction, group, contact, now)
        };
        self.change_group(name, add_member, timeout).await
    }

    /// Removes `contact` from the group `name`. Each member stops writing to it once it has received that.
    pub async fn remove_group_member(
        &self,
        name: &str,
        contact: &str,
        timeout: Duration,
    ) -> Result<Vec<SendReport>, ClientError> {
        let remove_member = |transaction: &mut dyn Transaction, group: &mut GroupRecord| {
            let (parties, administration) = (group.role.list_recipients(), get_administration(group)?);
            let contact = find_contact(transaction, contact)?;
            let party = parties.iter().find(|party| is_party(&contact, party));
            let id = party.ok_or_else(|| ClientError::UnknownMember(contact.name.clone()))?.id;
            administration.remove_member(id, take_time(self.router(), transaction, TimeKind::Choice)?);
            let notice = crate::Notice::MembersChanged { added: Vec::new(), removed: vec![contact.name] };
            self.insert_own_notice(transaction, (name, None), notice)
        };
        self.change_group(name, remove_member, timeout).await
    }

    /// Accepts the invitation to the group `name`, whose members then get this user's link. The messages that its
    /// administrator has written since the invitation are delivered.
    pub async fn accept_group(&self, name: &str, timeout: Duration) -> Result<Vec<SendReport>, ClientError> {
        let accept_invitation = |transaction: &mut dyn Transaction, group: &mut GroupRecord| {
            if group.role.get_state() == GroupState::Invited
                && let Some((administrator, index)) = find_member(transaction, group, &group.role.list_parties()[0])?
            {
                routes::check_identity(transaction, &administrator, index)?;
            }
            match (group.role.get_state(), &mut group.role) {
                (GroupState::Invited, Role::Member(participation)) => {
                    participation.accept_invitation();
                    group.confirms_immediately = participation.settings().confirms_immediately;
                }
                (GroupState::Member, _) => {}
                (state, _) => return Err(ClientError::NotMember { name: group.name.clone(), state }),
            }
            Ok(())
        };
        self.change_group(name, accept_invitation, timeout).await
    }

    /// Leaves the group `name`, or declines its invitation. If the administrator leaves, all members are removed.
    /// The history stays.
    pub async fn leave_group(&self, name: &str, timeout: Duration) -> Result<Vec<SendReport>, ClientError> {
        let end_membership = |transaction: &mut dyn Transaction, group: &mut GroupRecord| {
            let now = take_time(self.router(), transaction, TimeKind::Choice)?;
            match &mut group.role {
                Role::Administrator(administration) => administration.close_group(now),
                Role::Member(participation) => participation.leave_group(now),
            }
            Ok(())
        };
        self.change_group(name, end_membership, timeout).await
    }

    /// Erases the group `name`, of which the user is no member, with its history. Nobody is told.
    pub fn delete_group(&self, name: &str) -> Result<(), ClientError> {
        self.store().erase(|transaction| {
            let group = find_group(transaction, name)?;
            if group.role.get_state() == GroupState::Member {
                return Err(ClientError::NotMember { name: group.name, state: GroupState::Member });
            }
            delete_thread(self.router(), transaction, groups::derive_thread_id(group.id))?;
            let instruction_ids = list_group_instruction_ids(transaction, group.id)?;
            delete_send_records(self.router(), transaction, &instruction_ids)?;
            names::release_name(transaction, Namespace::Recipient, &group.name)?;
            Ok(groups::delete_group(transaction, &group)?)
        })
    }

    /// Changes the name of a group on this device.
    pub fn rename_group(&self, name: &str, new_name: &str) -> Result<(), ClientError> {
        self.store().write(|transaction| {
            let group = find_group(transaction, name)?;
            names::release_name(transaction, Namespace::Recipient, &group.name)?;
            let name = recipients::reserve_unused_name(transaction, new_name)?;
            Ok(groups::save_group(transaction, &GroupRecord { name, ..group })?)
        })
    }

    /// Returns the group `name`, or all groups, oldest first.
    pub fn list_groups(&self, name: Option<&str>) -> Result<Vec<Group>, ClientError> {
        synchronize_groups(self, true)?;
        self.store().read(|transaction| {
            let groups = match name {
                Some(name) => vec![find_group(transaction, name)?],
                None => groups::list_groups(transaction)?,
            };
            groups.into_iter().map(|group| Ok(build_group(transaction, group)?)).collect()
        })
    }

    /// Sets whether the contact or group `name` gets its confirmations within seconds, which shows it and the relays when
    /// this device receives. An administrator's choice is also the initial one of later members.
    pub fn set_immediate_confirmations(&self, name: &str, is_immediate: bool) -> Result<(), ClientError> {
        self.write_with_events(|transaction| {
            let Some(mut group) = groups::find_by_name(transaction, name)? else {
                let id = find_contact(transaction, name)?.id;
                return Ok(contacts::set_immediate_confirmations(transaction, id, is_immediate).map(|()| Vec::new())?);
            };
            group.confirms_immediately = is_immediate;
            if let Role::Administrator(administration) = &mut group.role {
                administration.set_initial_confirmations(is_immediate);
            }
            let mut changes = GroupChanges::new(self.router(), false);
            changes.synchronize_group(transaction, &mut group)?;
            Ok(changes.events)
        })
    }

    fn invite_member(
        &self,
        transaction: &mut dyn Transaction,
        group: &mut GroupRecord,
        name: &str,
        now: Timestamp,
    ) -> Result<(), ClientError> {
        let (parties, administration) = (group.role.list_recipients(), get_administration(group)?);
        let contact = find_contact(transaction, name)?;
        if let Some(party) = parties.iter().find(|party| is_party(&contact, party)) {
            administration.confirm_member(party.id);
            return Ok(());
        }
        let conversation = contact.get_reply_conversation();
        if conversation.identity_id != group.identity_id {
            return Err(ClientError::MixedIdentities(contact.name));
        }
        routes::check_conversation(self.router(), transaction, conversation.id)?;
        let route =
            conversation.peer.last_route().filter(|_| matches!(contact.sender, contacts::SenderKey::Identity(_)));
        let route = *route.ok_or_else(|| ClientError::ContactWithoutLink(contact.name.clone()))?;
        let secret = RemovalSecret(self.router().fork_rng().random());
        let has_former_membership = group.role.list_parties().iter().any(|party| is_party(&contact, party));
        let started_at = has_former_membership.then(|| self.router().get_proven_time().timestamp());
        let name = if contact.is_stranger { String::new() } else { contact.name };
        let is_added = get_administration(group)?.add_member(secret, name, route, (now, started_at));
        if is_added { Ok(()) } else { Err(ClientError::FullGroup(group.name.clone())) }
    }

    pub(super) async fn change_group(
        &self,
        name: &str,
        change: impl FnOnce(&mut dyn Transaction, &mut GroupRecord) -> Result<(), ClientError> + Send,
        timeout: Duration,
    ) -> Result<Vec<SendReport>, ClientError> {
        synchronize_groups(self, false)?;
        let change_record = |transaction: &mut dyn Transaction| {
            let mut group = find_group(transaction, name)?;
            change(transaction, &mut group).map(|()| group)
        };
        self.commit_group(change_record, timeout).await
    }

    async fn commit_group(
        &self,
        build_record: impl FnOnce(&mut dyn Transaction) -> Result<GroupRecord, ClientError> + Send,
        timeout: Duration,
    ) -> Result<Vec<SendReport>, ClientError> {
        let (ids, events) = self.store().write(|transaction| {
            let (mut group, mut changes) = (build_record(transaction)?, GroupChanges::new(self.router(), false));
            changes.synchronize_group(transaction, &mut group)?;
            Ok::<_, ClientError>((changes.message_ids, self.log_events(transaction, changes.events)?))
        })?;
        self.emit_events(events);
        self.transmit_instructions(ids, timeout).await
    }

    /// Sends the queued instructions `ids`. One that fails stays pending, with the error as its reason.
    pub(super) async fn transmit_instructions(
        &self,
        ids: Vec<MessageId>,
        timeout: Duration,
    ) -> Result<Vec<SendReport>, ClientError> {
        let transmit_instruction = async |id| match self.transmit_message(id, timeout).await {
            Err(error) => build_pending_report(self, id, Some(error.to_string())),
            Ok(report) => Ok(report),
        };
        Ok(try_join_all(ids.into_iter().map(transmit_instruction)).await?)
    }
}
