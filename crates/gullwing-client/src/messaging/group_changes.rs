//! The instructions that keep a group's parties in agreement.
//!
//! They follow from the stored state alone. A member and the administrator send each other their whole state whenever
//! either has another route, which each restore and recovery gives it, and the administrator dismisses whoever acts as a
//! member and is none.

use std::time::Duration;

use gullwing_protocol::hash::compute_truncated_hash;
use gullwing_protocol::identity::SignedRoute;
use gullwing_protocol::message::{
    GroupId, GroupSettings, GroupUpdate, Instruction, MemberReport, MembershipId, MessageId, RemovalSecret,
};
use gullwing_protocol::time::Epoch;
use rand::RngExt as _;

use super::consent::admit_ending;
use super::content::{insert_notice, queue_instruction};
use super::members::{find_member, get_sender, is_party, move_to_successor, open_member};
use super::messages::CompletedMessage;
use super::outbox::{OutboxRecord, sample_reaction_delay};
use super::{moves, recipients, release, routes};
use crate::contacts::{self, Conversation, STRANGER_PREFIX, suggestions};
use crate::groups::{self, GroupRecord};
use crate::limits::MAX_REPORTED_ROUTE_COUNT;
use crate::model::content::Notice;
use crate::model::event::Event;
use crate::model::group::{Administration, GroupState, Participation, Party, Role};
use crate::model::ids::ConversationId;
use crate::names::validate_name;
use crate::received_ids::{is_message_delivered, record_delivered_id};
use crate::routing::Router;
use crate::store::{StoreError, Transaction};
use crate::unlisted::{Audience, UnlistedMessage};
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
    defers_reports: bool,
    pub message_ids: Vec<MessageId>,
    pub events: Vec<Event>,
}

impl<'a> GroupChanges<'a> {
    pub(crate) fn new(router: &'a Router, is_reaction: bool) -> Self {
        Self { router, is_reaction, defers_reports: false, message_ids: Vec::new(), events: Vec::new() }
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
            Role::Member(_) => self.queue_reports(transaction, group)?,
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
            if route.is_some_and(|route| !administration.refresh_member(party.id, *route, epoch)) {
                groups::request_synchronization(transaction, epoch + 1)?;
            }
            move_to_successor(self.router, transaction, &party, (&mut contact, index))?;
        }
        let identity = identities::find_identity(transaction, group.identity_id)?;
        let (Role::Administrator(administration), Some(identity)) = (&mut group.role, identity) else { return Ok(()) };
        if !administration.apply_rollback(epoch) {
            groups::request_synchronization(transaction, epoch + 1)?;
        }
        for (party, update) in administration.take_updates(identity.credentials.certificate().generation(), now) {
            if let Some((contact, index)) = find_member(transaction, group, &party)?
                && (party.removed_at.is_none()
                    || admit_ending(transaction, contact.conversations[index].id, (group.id, party.id))?)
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

    fn queue_reports(&mut self, transaction: &mut dyn Transaction, group: &mut GroupRecord) -> Result<(), StoreError> {
        let (party, is_member) =
            (group.role.list_parties().swap_remove(0), group.role.get_state() == GroupState::Member);
        let is_blocked = contacts::is_sender_blocked(transaction, get_sender(&party))?;
        // Only a member moves its conversation, so an administrator that withholds a removal gets no new link by that.
        let administrator = match is_member && !is_blocked {
            true => open_member(self.router, transaction, group, &party, &mut self.events)?,
            false => find_member(transaction, group, &party)?.filter(|_| is_member || !is_blocked),
        };
        // Anyone can invite the user and remove it, so such a membership permits no report by itself.
        let is_answered = group.role.get_state() == GroupState::Left || group.role.get_reading_end().is_some();
        let Role::Member(participation) = &mut group.role else { return Ok(()) };
        // Without the administrator's removals, the user would keep writing to former members.
        if is_blocked {
            participation.set_answer(false);
        }
        let mut own_route = None;
        if let Some((contact, index)) = administrator {
            // The administrator passes on the route of this conversation.
            let conversation = &contact.conversations[index];
            group.mailbox_id = conversation.mailbox_id;
            participation.administrator = conversation.peer.last_route().map_or(party.peer, |route| (*route).into());
            let routes = if is_member && !is_blocked { participation.list_later_routes() } else { Vec::new() };
            if is_answered || routes::is_accepted(transaction, conversation.id)? {
                self.queue_report(transaction, (group.id, participation), (party.id, conversation), routes)?;
            }
            if routes::get_peer_version(transaction, conversation.id)?.is_none() {
                own_route = routes::sign_own_route(transaction, conversation)?;
            }
        }
        for party in group.role.list_recipients().iter().skip(1) {
            // If both have recovered, neither may have the other's link. A named member has the user's, and passes it on.
            if let Some((contact, index)) = open_member(self.router, transaction, group, party, &mut self.events)?
                && let Some(route) = own_route.filter(|route| route.certificate().generation() > 1)
                && let conversation = &contact.conversations[index]
                && conversation.mailbox_id == group.mailbox_id
                && routes::is_accepted(transaction, conversation.id)?
                && let Role::Member(participation) = &mut group.role
            {
                self.queue_report(transaction, (group.id, participation), (party.id, conversation), vec![route])?;
            }
        }
        Ok(())
    }

    fn queue_report(
        &mut self,
        transaction: &mut dyn Transaction,
        (group_id, participation): (GroupId, &mut Participation),
        (party_id, conversation): (MembershipId, &Conversation),
        routes: Vec<SignedRoute>,
    ) -> Result<(), StoreError> {
        let ends = (conversation.mailbox_id, conversation.peer.last_route());
        let report = if self.defers_reports { None } else { participation.take_report(party_id, ends, routes) };
        let Some(report) = report else { return Ok(()) };
        if !report.is_member && !admit_ending(transaction, conversation.id, (group_id, report.membership_id))? {
            return Ok(());
        }
        let audience = (group_id, report.is_member.then_some(party_id));
        self.queue_message(transaction, conversation.id, audience, Instruction::MemberReport(report))
    }

    fn queue_dismissal(
        &mut self,
        transaction: &mut dyn Transaction,
        (group_id, administration): (GroupId, &Administration),
        conversation_id: ConversationId,
        former_parties: &[Party],
    ) -> Result<(), StoreError> {
        let former_ids = Vec::from_iter(former_parties.iter().map(|party| party.id));
        let update = administration.build_dismissal(&former_ids, RemovalSecret(self.router.fork_rng().random()));
        if !admit_ending(transaction, conversation_id, (group_id, update.membership_id))? {
            return Ok(());
        }
        self.queue_message(transaction, conversation_id, (group_id, None), Instruction::GroupUpdate(update))
    }

    fn queue_message(
        &mut self,
        transaction: &mut dyn Transaction,
        conversation_id: ConversationId,
        (group_id, membership_id): (GroupId, Option<MembershipId>),
        instruction: Instruction,
    ) -> Result<(), StoreError> {
        let (router, audience) = (self.router, Some(Audience::new(group_id, membership_id)));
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

/// Returns the unsaved instructions of the group `name`, if that is one.
pub(crate) fn list_queued_instructions(
    transaction: &mut dyn Transaction,
    name: &str,
) -> Result<Vec<MessageId>, StoreError> {
    let Some(group_id) = groups::find_id(transaction, name)? else { return Ok(Vec::new()) };
    let mut ids = Vec::new();
    for (id, _) in OutboxRecord::list(transaction)? {
        let instruction = UnlistedMessage::load(transaction, id)?.filter(|other| other.get_parent_id().is_none());
        if instruction.and_then(|other| other.audience).is_some_and(|audience| audience.group_id == group_id) {
            ids.push(id);
        }
    }
    Ok(ids)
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
            role: Role::Member(Participation::new(received.envelope.certificate.into(), &update, router.now()).into()),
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
    // The report waits for the end of the poll, so that it has the removals of all its updates.
    let mut changes = GroupChanges { defers_reports: true, ..GroupChanges::new(router, true) };
    changes.synchronize_group(transaction, &mut group)?;
    groups::request_synchronization(transaction, Epoch(0))?;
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
    (id, mut report): (GroupId, MemberReport),
    message: &CompletedMessage<'_>,
    events: &mut Vec<Event>,
) -> Result<Option<Notice>, StoreError> {
    let group = groups::get_group(transaction, id)?.filter(|group| group.identity_id == message.received.identity_id);
    let is_sender = |party: &Party| party.id == report.membership_id && is_party(message.contact, party);
    let Some((sender, mut group)) =
        group.and_then(|group| Some((group.role.list_parties().into_iter().find(is_sender)?, group)))
    else {
        return dismiss_sender(router, transaction, (id, true), message, events).map(|()| None);
    };
    let recipients = group.role.list_recipients();
    let get_generation = |route: &SignedRoute| route.certificate().generation();
    report.routes.truncate(if sender.removed_at.is_none() { MAX_REPORTED_ROUTE_COUNT } else { 0 });
    for route in report.routes.iter().filter(|route| route.is_valid()) {
        let owner = Party { peer: (*route).into(), name: String::new(), ..sender.clone() };
        let Some((contact, index)) = find_member(transaction, &group, &owner)? else { continue };
        let known_route = contact.conversations[index].peer.last_route();
        match &mut group.role {
            Role::Member(participation) if contact.id == message.contact.id => {
                participation.insert_route(sender.id, *route)
            }
            Role::Administrator(_) if known_route.map(get_generation) < Some(get_generation(route)) => {
                open_member(router, transaction, &group, &owner, events)?;
            }
            _ => {}
        }
    }
    if let Role::Administrator(administration) = &mut group.role {
        administration.apply_report(&report, router.now());
    }
    groups::save_group(transaction, &group)?;
    groups::request_synchronization(transaction, Epoch(0))?;
    release::release_group_messages(router, transaction, id, events)?;
    describe_member_changes(transaction, &group, &recipients)
}

/// Tells the sender of `message`, which has written to the group `id`, that it is no member, if the user administers that
/// and does not list it. A backup may lack the whole group, so a named contact is also answered if `is_report`.
pub(super) fn dismiss_sender(
    router: &Router,
    transaction: &mut dyn Transaction,
    (id, is_report): (GroupId, bool),
    message: &CompletedMessage<'_>,
    events: &mut Vec<Event>,
) -> Result<(), StoreError> {
    let (received, mut changes) = (&message.received, GroupChanges::new(router, true));
    let Some(mut group) = groups::get_group(transaction, id)?.filter(|group| group.identity_id == received.identity_id)
    else {
        if is_report && routes::is_accepted(transaction, message.conversation_id)? {
            let settings = GroupSettings { name: String::new(), timer_seconds: None, confirms_immediately: false };
            let mut administration = Administration::new(settings);
            administration.take_updates(0, router.now());
            changes.queue_dismissal(transaction, (id, &administration), message.conversation_id, &[])?;
        }
        return Ok(());
    };
    let parties =
        Vec::from_iter(group.role.list_parties().into_iter().filter(|other| is_party(message.contact, other)));
    // One answer serves all the messages that a contact writes in an epoch, unless it is restored in between, and all
    // that a stranger ever writes.
    let is_accepted = routes::is_accepted(transaction, message.conversation_id)?;
    let key = (id, message.contact.id, is_accepted.then_some((received.epoch, received.envelope.route_revision)));
    let answer_id = MessageId(compute_truncated_hash("gullwing/v4/dismissal", &key));
    if matches!(group.role, Role::Member(_))
        || parties.iter().any(|party| party.removed_at.is_none())
        || is_message_delivered(transaction, answer_id)?
    {
        return Ok(());
    }
    // The dismissal must have the era of the last restore.
    changes.synchronize_group(transaction, &mut group)?;
    events.append(&mut changes.events);
    if let Role::Administrator(administration) = &group.role {
        changes.queue_dismissal(transaction, (id, administration), message.conversation_id, &parties)?;
    }
    if !parties.is_empty() {
        return record_delivered_id(transaction, answer_id);
    }
    let notice = Notice::MembersChanged { added: Vec::new(), removed: vec![message.contact.name.clone()] };
    insert_notice(router, transaction, message, (answer_id, Some(id)), notice, events)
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
