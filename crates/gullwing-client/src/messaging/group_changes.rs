//! The instructions that keep a group's parties in agreement.
//!
//! They follow from the stored state alone. A member and the administrator send each other their whole state whenever
//! either has another route, which each restore and recovery gives it, and the administrator dismisses whoever acts as a
//! member and is none.

use std::time::Duration;

use gullwing_protocol::identity::SignedRoute;
use gullwing_protocol::message::{GroupId, Instruction, MemberReport, MembershipId, MessageId, RemovalSecret};
use gullwing_protocol::time::{Epoch, Timestamp};
use rand::RngExt as _;

use super::compose::find_hold;
use super::consent::{admit_ending, admit_recent_ending, discloses_mailbox, is_ending_recent};
use super::content::queue_instruction;
use super::late_copies::queue_late_copies;
use super::members::{find_member, get_sender, is_party, move_to_successor, open_member};
use super::outbox::{OutboxRecord, list_instruction_ids, sample_reaction_delay, withdraw_message};
use super::routes::Hold;
use super::{moves, release, routes};
use crate::contacts::{self, ContactRecord, Conversation, SenderKey};
use crate::groups::{self, GroupRecord};
use crate::identities;
use crate::limits::MAX_REPORTED_ROUTE_COUNT;
use crate::model::event::Event;
use crate::model::group::{ADMINISTRATOR_ID, Administration, GroupState, Participation, Party, Role, get_route_rank};
use crate::model::ids::{ConversationId, MailboxId};
use crate::provisional_times::{TimeKind, record_release, take_time};
use crate::routing::Router;
use crate::store::{StoreError, Transaction};
use crate::unlisted::{Audience, UnlistedMessage};

/// The longest delay of an instruction that a delivery causes. The poll that has fetched the delivery still sends it.
const MAX_REACTION_DELAY: Duration = Duration::from_secs(8);

/// A member's own route, and the [`MemberReport::permitted_ids`] to which the administrator may list it.
pub(crate) type Listing = (SignedRoute, Option<Vec<MembershipId>>);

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

    /// Like [`Self::new`] for a reaction, except that a member's reports stay due.
    pub(super) fn without_reports(router: &'a Router) -> Self {
        Self { defers_reports: true, ..Self::new(router, true) }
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
        follow_replaced_administrator(transaction, group, self.router.now())?;
        end_lost_memberships(self.router, transaction, group)?;
        group.mailbox_id = moves::find_successor(transaction, group.mailbox_id)?.unwrap_or(group.mailbox_id);
        match group.role {
            Role::Administrator(_) => self.queue_updates(transaction, group)?,
            Role::Member(_) => self.queue_reports(transaction, group)?,
        }
        groups::save_group(transaction, group)?;
        self.release_messages(transaction, group.id)?;
        // A released instruction has changed the stored group.
        if let Some(stored) = groups::get_group(transaction, group.id)? {
            *group = stored;
        }
        queue_late_copies(self.router, transaction, group, false, &mut self.events)
    }

    /// Releases the messages of the group `id`. If the user has caused that, their timers run without a check of the clock.
    fn release_messages(&mut self, transaction: &mut dyn Transaction, id: GroupId) -> Result<(), StoreError> {
        let first_index = self.events.len();
        release::release_group_messages(self.router, transaction, id, &mut self.events)?;
        for event in &self.events[first_index..] {
            if !self.is_reaction
                && let Event::Delivered(delivery) = event
                && let Some(time) = delivery.message.expires_at
            {
                record_release(transaction, time)?;
            }
        }
        Ok(())
    }

    fn queue_updates(&mut self, transaction: &mut dyn Transaction, group: &mut GroupRecord) -> Result<(), StoreError> {
        let (now, epoch) = (self.router.now(), self.router.get_current_epoch());
        for party in group.role.list_recipients() {
            let Some((mut contact, index)) = find_member(transaction, group, &party)? else { continue };
            let Role::Administrator(administration) = &mut group.role else { return Ok(()) };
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
        let generation = identity.credentials.certificate().generation();
        // Any other former member is dismissed again at its report, which a block discards.
        for party in administration.list_parties() {
            if generation > administration.era.0.max(1)
                && party.removed_at.is_some_and(|time| is_ending_recent(self.router, time))
                && contacts::is_sender_blocked(transaction, get_sender(&party))?
            {
                administration.memberships.entry(party.id).and_modify(|membership| membership.sent_version = None);
            }
        }
        for (party, update) in administration.take_updates(generation, now) {
            if let Some((contact, index)) = find_member(transaction, group, &party)?
                && (party.removed_at.is_none()
                    || admit_recent_ending(
                        self.router,
                        transaction,
                        &contact.conversations[index],
                        ((group.id, party.id), party.removed_at),
                    )?)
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
            false => find_member(transaction, group, &party)?,
        };
        // Anyone can invite the user and remove it, so such a membership permits no report by itself.
        let is_answered = group.role.get_state() == GroupState::Left || group.role.get_reading_end().is_some();
        let Some((contact, index)) = administrator else {
            return self.inform_members(transaction, group, None).map(drop);
        };
        let conversation = &contact.conversations[index];
        group.mailbox_id = conversation.mailbox_id;
        let own_route = if is_member { routes::sign_own_route(transaction, conversation)? } else { None };
        let is_withheld = is_member && discloses_mailbox(transaction, (group, conversation), None)?;
        if is_withheld {
            withdraw_held_reports(transaction, conversation.id, &group.name)?;
        }
        // If both have recovered, neither may have the other's link. A named member has the user's, and passes it on.
        let is_cut_off = own_route.is_some_and(|route| route.certificate().generation() > 1)
            && routes::get_peer_version(transaction, conversation.id)?.is_none();
        let unlisted_route = (is_withheld || is_cut_off).then_some((conversation.revision, is_withheld));
        let unreachable_ids = self.inform_members(transaction, group, unlisted_route)?;
        let Role::Member(participation) = &mut group.role else { return Ok(()) };
        participation.administrator = conversation.peer.last_route().map_or(party.peer, |route| (*route).into());
        let routes = if is_member && !is_blocked { participation.list_later_routes() } else { Vec::new() };
        if is_answered || routes::is_accepted(transaction, conversation.id)? {
            let listing = own_route.map(|route| (route, is_withheld.then_some(unreachable_ids)));
            self.queue_report(transaction, (group.id, participation), (party.id, conversation), (listing, routes))?;
        }
        Ok(())
    }

    /// Gives each unblocked member of `group` a conversation. If the administrator does not list the user's route,
    /// `unlisted_route` has its revision, and whether all members are told in place of only the named ones. Returns
    /// those that cannot be told, because the user lacks their routes too.
    fn inform_members(
        &mut self,
        transaction: &mut dyn Transaction,
        group: &mut GroupRecord,
        unlisted_route: Option<(u32, bool)>,
    ) -> Result<Vec<MembershipId>, StoreError> {
        let mut unreachable_ids = Vec::new();
        for party in group.role.list_recipients().iter().skip(1) {
            let member = open_member(self.router, transaction, group, party, &mut self.events)?;
            let (Some((mut contact, index)), Role::Member(participation)) = (member, &mut group.role) else { continue };
            let Conversation { id, mailbox_id, peer, .. } = contact.conversations[index];
            let route = peer.get_current_route().filter(|route| party.min_route_rank <= Some(get_route_rank(route)));
            route.into_iter().for_each(|route| participation.complete_entry(party.id, *route));
            let Some((revision, is_withheld)) = unlisted_route else { continue };
            if is_withheld && !party.is_held {
                if route.is_none() || routes::get_peer_version(transaction, id)?.is_none() {
                    unreachable_ids.push(party.id);
                    continue;
                }
                raise_route(self.router, transaction, (&mut contact, index), (group.mailbox_id, revision))?;
            } else if mailbox_id != group.mailbox_id || !routes::is_accepted(transaction, id)? {
                continue;
            }
            let conversation = &contact.conversations[index];
            let routes = Vec::from_iter(routes::sign_own_route(transaction, conversation)?);
            self.queue_report(transaction, (group.id, participation), (party.id, conversation), (None, routes))?;
        }
        Ok(unreachable_ids)
    }

    fn queue_report(
        &mut self,
        transaction: &mut dyn Transaction,
        (group_id, participation): (GroupId, &mut Participation),
        (party_id, conversation): (MembershipId, &Conversation),
        routes: (Option<Listing>, Vec<SignedRoute>),
    ) -> Result<(), StoreError> {
        let report =
            if self.defers_reports { None } else { take_report(participation, (party_id, conversation), routes) };
        let Some(report) = report else { return Ok(()) };
        let ending = ((group_id, report.membership_id), participation.get_leaving_time());
        if !report.is_member && !admit_recent_ending(self.router, transaction, conversation, ending)? {
            // It stays due until the user names or unblocks the administrator.
            participation.forget_report(party_id);
            return Ok(());
        }
        let audience = (group_id, report.is_member.then_some(party_id));
        self.queue_message(transaction, conversation.id, audience, Instruction::MemberReport(report))
    }

    pub(super) fn queue_dismissal(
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

    pub(super) fn queue_message(
        &mut self,
        transaction: &mut dyn Transaction,
        conversation_id: ConversationId,
        (group_id, membership_id): (GroupId, Option<MembershipId>),
        instruction: Instruction,
    ) -> Result<(), StoreError> {
        let (router, audience) = (self.router, Some(Audience { group_id, membership_id }));
        // A block ends the memberships of all identities at once, and simultaneous instructions would relate them.
        let is_postponed = membership_id.is_none()
            && contacts::find_by_conversation(transaction, conversation_id)?
                .is_some_and(|contact| contact.is_blocked && contact.get_reply_conversation().id != conversation_id);
        let max_delay = if is_postponed { Some(Duration::MAX) } else { self.is_reaction.then_some(MAX_REACTION_DELAY) };
        let delay = max_delay.map(|limit| sample_reaction_delay(router, limit));
        let id = queue_instruction(router, transaction, (conversation_id, audience), &instruction, delay)?;
        self.message_ids.extend((!is_postponed).then_some(id));
        Ok(())
    }
}

/// Returns the report with `routes` that the party `party_id` has not been sent between the ends of `conversation`.
pub(crate) fn take_report(
    participation: &mut Participation,
    (party_id, conversation): (MembershipId, &Conversation),
    (listing, routes): (Option<Listing>, Vec<SignedRoute>),
) -> Option<MemberReport> {
    let permitted_ids = listing.as_ref().and_then(|(_, ids)| ids.as_ref());
    let ends = (conversation.mailbox_id, conversation.peer.last_route(), permitted_ids);
    let mut report = participation.take_report(party_id, ends, routes)?;
    if let Some((route, permitted_ids)) = listing {
        report.routes.insert(0, route);
        report.routes.truncate(MAX_REPORTED_ROUTE_COUNT);
        report.permitted_ids = permitted_ids;
    }
    Some(report)
}

/// Gives the conversation of `contact` with `index` the route to `mailbox_id` with `revision`, unless it has a later one.
/// A member writes to no lower route than the administrator has.
fn raise_route(
    router: &Router,
    transaction: &mut dyn Transaction,
    (contact, index): (&mut ContactRecord, usize),
    (mailbox_id, revision): (MailboxId, u32),
) -> Result<(), StoreError> {
    let conversation = &mut contact.conversations[index];
    if conversation.revision >= revision || !identities::is_in_use(transaction, mailbox_id)? {
        return Ok(());
    }
    if !moves::change_route(router, transaction, conversation, mailbox_id)? {
        conversation.revision = revision;
    }
    contacts::save_contact(transaction, contact)
}

/// Withdraws the reports in the conversation `id` that a block in the group `name` holds. Another replaces them.
fn withdraw_held_reports(transaction: &mut dyn Transaction, id: ConversationId, name: &str) -> Result<(), StoreError> {
    for id in list_instruction_ids(transaction, id)? {
        if find_hold(transaction, id)? == Some(Hold::BlockedMember(name.to_owned())) {
            withdraw_message(transaction, id)?;
        }
    }
    Ok(())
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

/// Takes `group` from an administrator that the user has replaced by the link of another successor of her generation 0.
/// Without a recovery code, the thief of her device can endorse one first.
fn follow_replaced_administrator(
    transaction: &mut dyn Transaction,
    group: &mut GroupRecord,
    now: Timestamp,
) -> Result<(), StoreError> {
    if let Role::Member(participation) = &mut group.role
        && let Some(endorsement) = participation.administrator.last_route().and_then(|route| route.endorsement())
        && let Some(contact) =
            contacts::find_by_sender(transaction, SenderKey::Identity(endorsement.predecessor().identity_id()))?
        && let sender = SenderKey::Identity(participation.administrator.certificate().identity_id())
        && contact.replaced_senders.contains(&sender)
        && contact.list_senders().all(|other| other != sender)
        && let Some(index) = contact.find_identity_index(group.identity_id)
    {
        participation.replace_administrator(contact.conversations[index].peer, now);
    }
    Ok(())
}

/// Ends the memberships in `group` that a blocked or missing contact rules out. Returns whether the caller must save it.
fn end_lost_memberships(
    router: &Router,
    transaction: &mut dyn Transaction,
    group: &mut GroupRecord,
) -> Result<bool, StoreError> {
    let mut is_changed = false;
    for party in group.role.list_parties().into_iter().filter(|party| party.removed_at.is_none()) {
        let is_blocked = contacts::is_sender_blocked(transaction, get_sender(&party))?;
        let is_missing =
            matches!(group.role, Role::Administrator(_)) && find_member(transaction, group, &party)?.is_none();
        match &mut group.role {
            Role::Administrator(administration) if is_blocked || is_missing => {
                administration.remove_member(party.id, take_time(router, transaction, TimeKind::Choice)?)
            }
            // Without the administrator's removals, the user would keep writing to former members. An invitation stays
            // unanswered, because only the user may decline it.
            Role::Member(participation)
                if is_blocked && party.id == ADMINISTRATOR_ID && participation.get_state() == GroupState::Member =>
            {
                participation.leave_group(take_time(router, transaction, TimeKind::Choice)?)
            }
            _ => continue,
        }
        is_changed = true;
    }
    Ok(is_changed)
}

/// Applies [`end_lost_memberships`] to all groups. A command that blocks, removes or replaces a contact calls it in its own
/// transaction, because an unblock or that contact's next message would hide the change.
pub(crate) fn update_memberships(router: &Router, transaction: &mut dyn Transaction) -> Result<(), StoreError> {
    for mut group in groups::list_groups(transaction)? {
        if end_lost_memberships(router, transaction, &mut group)? {
            groups::save_group(transaction, &group)?;
            groups::request_synchronization(transaction, Epoch(0))?;
        }
    }
    Ok(())
}

/// Tells the unblocked `contact` again that it is no member of the user's groups, if it has another route than at its
/// removal. A restore or a recovery may have lost the removal, and the block has discarded the report that followed.
pub(crate) fn renew_dismissals(transaction: &mut dyn Transaction, contact: &ContactRecord) -> Result<(), StoreError> {
    for mut group in groups::list_groups(transaction)? {
        let ids = group.role.list_parties().into_iter().filter(|party| is_party(contact, party)).map(|party| party.id);
        let (ids, index) = (Vec::from_iter(ids), contact.find_identity_index(group.identity_id));
        if let Role::Administrator(administration) = &mut group.role
            && let Some(route) = index.and_then(|index| contact.conversations[index].peer.get_current_route())
            && administration.renew_dismissal(&ids, *route)
        {
            groups::save_group(transaction, &group)?;
            groups::request_synchronization(transaction, Epoch(0))?;
        }
    }
    Ok(())
}
