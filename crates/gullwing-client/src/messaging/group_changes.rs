//! The instructions that keep a group's parties in agreement. They follow from the stored state alone, so no
//! interruption, restore or recovery needs a case of its own.

use std::time::Duration;

use gullwing_protocol::hash::compute_truncated_hash;
use gullwing_protocol::message::{GroupId, GroupUpdate, Instruction, MemberReport, MembershipId, MessageId};
use gullwing_protocol::time::Epoch;

use super::content::{insert_notice, queue_instruction};
use super::members::{find_member, get_sender, is_party, move_to_successor, open_member};
use super::messages::CompletedMessage;
use super::outbox::sample_reaction_delay;
use super::{moves, recipients, release};
use crate::contacts::{self, STRANGER_PREFIX, suggestions};
use crate::groups::{self, GroupRecord};
use crate::model::content::Notice;
use crate::model::event::Event;
use crate::model::group::{GroupState, Participation, Party, Role};
use crate::model::ids::ConversationId;
use crate::names::validate_name;
use crate::routing::Router;
use crate::store::{StoreError, Transaction};
use crate::unlisted::Audience;
use crate::{ClientError, identities};

/// The longest delay of an instruction that a delivery causes. The poll that has fetched the delivery still sends it.
const MAX_REACTION_DELAY: Duration = Duration::from_secs(8);
/// The local name of a group whose administrator suggests an unusable one.
const FALLBACK_NAME: &str = "group";

/// The instructions that one transaction has queued, and its events.
pub(crate) struct GroupChanges<'a> {
    router: &'a Router,
    /// Whether the user has not caused the changes, so that their instructions are delayed.
    is_reaction: bool,
    pub message_ids: Vec<MessageId>,
    pub events: Vec<Event>,
}

impl<'a> GroupChanges<'a> {
    pub(crate) fn new(router: &'a Router, is_reaction: bool) -> Self {
        Self { router, is_reaction, message_ids: Vec::new(), events: Vec::new() }
    }

    /// Applies [`Self::synchronize_group`] to all groups, if a contact or a mailbox has changed.
    pub(crate) fn synchronize_groups(&mut self, transaction: &mut dyn Transaction) -> Result<(), StoreError> {
        if groups::is_synchronization_due(transaction, self.router.get_current_epoch())? {
            groups::clear_synchronization(transaction)?;
            for mut group in groups::list_groups(transaction)? {
                self.synchronize_group(transaction, &mut group)?;
            }
        }
        Ok(())
    }

    /// Saves `group`, gives each party a conversation, queues what the others lack, and releases the messages that
    /// now belong to it.
    pub(crate) fn synchronize_group(
        &mut self,
        transaction: &mut dyn Transaction,
        group: &mut GroupRecord,
    ) -> Result<(), StoreError> {
        group.mailbox_id = moves::find_successor(transaction, group.mailbox_id)?.unwrap_or(group.mailbox_id);
        match group.role {
            Role::Administrator(_) => self.queue_updates(transaction, group)?,
            Role::Member(_) => self.queue_report(transaction, group)?,
        }
        groups::save_group(transaction, group)?;
        release::release_group_messages(self.router, transaction, group.id, &mut self.events)
    }

    fn queue_updates(&mut self, transaction: &mut dyn Transaction, group: &mut GroupRecord) -> Result<(), StoreError> {
        let (now, epoch) = (self.router.now(), self.router.get_current_epoch());
        for party in group.role.list_recipients() {
            let member = find_member(transaction, group, &party)?.filter(|(contact, _)| !contact.is_blocked);
            let Role::Administrator(administration) = &mut group.role else { return Ok(()) };
            let Some((mut contact, index)) = member else {
                administration.remove_member(party.id, now);
                continue;
            };
            let route = contact.conversations[index].peer.get_current_route();
            if route.is_some_and(|route| !administration.set_route(party.id, *route, epoch)) {
                groups::request_synchronization(transaction, epoch + 1)?;
            }
            move_to_successor(self.router, transaction, &mut contact, index)?;
        }
        let identity = identities::find_identity(transaction, group.identity_id)?;
        let (Role::Administrator(administration), Some(identity)) = (&mut group.role, identity) else { return Ok(()) };
        for (party, update) in administration.take_updates(identity.credentials.certificate().generation(), now) {
            if let Some((contact, index)) =
                find_member(transaction, group, &party)?.filter(|(other, _)| !other.is_blocked)
            {
                let audience = (group.id, party.removed_at.is_none().then_some(party.id));
                self.queue_message(
                    transaction,
                    contact.conversations[index].id,
                    audience,
                    Instruction::GroupUpdate(update),
                )?;
            }
        }
        Ok(())
    }

    fn queue_report(&mut self, transaction: &mut dyn Transaction, group: &mut GroupRecord) -> Result<(), StoreError> {
        let Role::Member(participation) = &mut group.role else { return Ok(()) };
        let party = participation.list_parties().swap_remove(0);
        // Without the administrator's removals, the user would keep writing to former members. An unblock tells it.
        if contacts::is_sender_blocked(transaction, get_sender(&party))? {
            participation.set_answer(false);
            return Ok(());
        }
        let report = participation.take_report();
        if report.is_none() && participation.get_state() != GroupState::Member {
            return Ok(());
        }
        if let Some((contact, index)) = open_member(self.router, transaction, group, &party, &mut self.events)?
            && let Role::Member(participation) = &mut group.role
        {
            // The administrator passes on the route of this conversation.
            let conversation = &contact.conversations[index];
            group.mailbox_id = conversation.mailbox_id;
            participation.administrator = conversation.peer.last_route().map_or(party.peer, |route| (*route).into());
            if let Some(report) = report {
                self.queue_message(transaction, conversation.id, (group.id, None), Instruction::MemberReport(report))?;
            }
        }
        for party in group.role.list_recipients().iter().skip(1) {
            open_member(self.router, transaction, group, party, &mut self.events)?;
        }
        Ok(())
    }

    fn queue_message(
        &mut self,
        transaction: &mut dyn Transaction,
        conversation_id: ConversationId,
        (group_id, membership_id): (GroupId, Option<MembershipId>),
        instruction: Instruction,
    ) -> Result<(), StoreError> {
        let (router, audience) = (self.router, Some(Audience { group_id, membership_id }));
        let delay = self.is_reaction.then(|| sample_reaction_delay(router, MAX_REACTION_DELAY));
        self.message_ids.push(queue_instruction(
            router,
            transaction,
            (conversation_id, audience),
            &instruction,
            delay,
        )?);
        Ok(())
    }
}

/// Applies the `update` in `message`, unless its sender does not administer the group `id`. The first one is an invitation.
pub(super) fn apply_update(
    router: &Router,
    transaction: &mut dyn Transaction,
    (id, mut update): (GroupId, GroupUpdate),
    message: &CompletedMessage<'_>,
    events: &mut Vec<Event>,
) -> Result<Option<Notice>, StoreError> {
    let (received, stored) = (&message.received, groups::get_group(transaction, id)?);
    let previous = stored.as_ref().map(|group| (group.role.get_state(), group.role.list_recipients()));
    let mut group = match stored {
        Some(group) => group,
        // The user has deleted the group, or a restore has lost it.
        None if update.removals.iter().any(|other| other.secret.derive_membership_id() == update.membership_id) => {
            return Ok(None);
        }
        None => GroupRecord {
            id,
            name: reserve_suggested_name(transaction, &update.settings.name)?,
            identity_id: received.identity_id,
            mailbox_id: received.mailbox_id,
            confirms_immediately: false,
            role: Role::Member(Participation::new(received.envelope.certificate.into(), &update).into()),
        },
    };
    let Role::Member(participation) = &mut group.role else { return Ok(None) };
    if previous.is_some()
        && !(group.identity_id == received.identity_id && is_party(message.contact, &participation.list_parties()[0]))
    {
        return Ok(None);
    }
    let previous_timer = participation.settings().timer_seconds;
    update.members.retain(|entry| entry.route.is_valid());
    participation.apply_update(received.envelope.certificate.generation(), update);
    let mut changes = GroupChanges::new(router, true);
    changes.synchronize_group(transaction, &mut group)?;
    events.append(&mut changes.events);
    let seconds = group.role.settings().timer_seconds;
    match (previous, group.role.get_state()) {
        (Some((GroupState::Member, parties)), GroupState::Member) => {
            if seconds != previous_timer {
                // The message's own id is for the notice of the members, which the same update can change.
                let id = MessageId(compute_truncated_hash("gullwing/v4/timer-notice", &message.id));
                insert_notice(
                    router,
                    transaction,
                    message,
                    (id, Some(group.id)),
                    Notice::TimerChanged { seconds },
                    events,
                )?;
            }
            describe_member_changes(transaction, &group, &parties)
        }
        (Some((previous_state, _)), state) if previous_state == state => Ok(None),
        (_, GroupState::Invited) => Ok(Some(Notice::GroupInvitation)),
        (_, GroupState::Removed) => Ok(Some(Notice::RemovedFromGroup)),
        _ => Ok(None),
    }
}

/// Applies the `report` in `message`, if its sender has the membership that it names in the group `id`. The updates
/// wait for the end of the poll, so that one serves all its reports.
pub(super) fn apply_report(
    router: &Router,
    transaction: &mut dyn Transaction,
    (id, report): (GroupId, MemberReport),
    message: &CompletedMessage<'_>,
    events: &mut Vec<Event>,
) -> Result<Option<Notice>, StoreError> {
    let group = groups::get_group(transaction, id)?.filter(|group| group.identity_id == message.received.identity_id);
    let Some(mut group) = group else { return Ok(None) };
    let (parties, recipients) = (group.role.list_parties(), group.role.list_recipients());
    let is_sender = |party: &Party| party.id == report.membership_id && is_party(message.contact, party);
    let (Role::Administrator(administration), true) = (&mut group.role, parties.iter().any(is_sender)) else {
        return Ok(None);
    };
    administration.apply_report(&report, router.now());
    groups::save_group(transaction, &group)?;
    groups::request_synchronization(transaction, Epoch(0))?;
    release::release_group_messages(router, transaction, id, events)?;
    describe_member_changes(transaction, &group, &recipients)
}

/// Returns the notice of the members that have joined or left `group` since it had `previous_parties`.
fn describe_member_changes(
    transaction: &mut dyn Transaction,
    group: &GroupRecord,
    previous_parties: &[Party],
) -> Result<Option<Notice>, StoreError> {
    let parties = group.role.list_recipients();
    let mut describe_party = |party: &Party| {
        let Some((contact, _)) = find_member(transaction, group, party)? else { return Ok("a blocked member".into()) };
        let suggested_name = suggestions::get_suggested_name(transaction, &contact)?;
        Ok::<_, StoreError>(suggested_name.map_or(contact.name.clone(), |name| format!("{} ({name})", contact.name)))
    };
    let was_joined = |party: &Party| previous_parties.iter().any(|other| other.id == party.id && other.is_joined);
    let added = parties.iter().filter(|party| party.is_joined && !was_joined(party));
    let added: Vec<_> = added.map(&mut describe_party).collect::<Result<_, _>>()?;
    let removed = previous_parties.iter().filter(|party| parties.iter().all(|other| other.id != party.id));
    let removed: Vec<_> = removed.map(describe_party).collect::<Result<_, _>>()?;
    Ok((added.len() + removed.len() > 0).then_some(Notice::MembersChanged { added, removed }))
}

/// Reserves `name`, or else the first free one of its numbered forms and those of [`FALLBACK_NAME`].
fn reserve_suggested_name(transaction: &mut dyn Transaction, name: &str) -> Result<String, StoreError> {
    let is_usable = validate_name(name).is_ok_and(|name| !name.starts_with(STRANGER_PREFIX));
    let suggestions = (1..10).filter(|_| is_usable).map(|number| (name, number));
    for (name, number) in suggestions.chain((1..).map(|number| (FALLBACK_NAME, number))) {
        match recipients::reserve_name(transaction, &if number == 1 { name.into() } else { format!("{name} {number}") })
        {
            Ok(name) => return Ok(name),
            Err(ClientError::Store(error)) => return Err(error),
            Err(_) => {}
        }
    }
    unreachable!("the numbers are unbounded")
}
