//! The effects of a group's received instructions, and the notices that tell the user of them.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::hash::{compute_truncated_hash, encode_value};
use gullwing_protocol::identity::{Certificate, SignedRoute};
use gullwing_protocol::message::{GroupId, GroupSettings, GroupUpdate, Instruction, MemberReport, MessageId};
use gullwing_protocol::time::Epoch;

use super::consent::admit_ending;
use super::content::{insert_notice, queue_instruction};
use super::group_changes::GroupChanges;
use super::late_copies::record_invitations;
use super::members::{find_member, is_administrator_revoked, is_party, open_member};
use super::outbox::sample_reaction_delay;
use super::{recipients, release, routes};
use crate::contacts::{self, ContactRecord, SenderKey, suggestions};
use crate::groups::{self, GroupRecord};
use crate::limits::MAX_REPORTED_ROUTE_COUNT;
use crate::model::attribution::{AttributedEnvelope, Attribution};
use crate::model::content::Notice;
use crate::model::event::Event;
use crate::model::group::{Administration, GroupState, Participation, Party, Role};
use crate::model::ids::{ConversationId, MailboxId};
use crate::provisional_times::{TimeKind, take_time};
use crate::received_ids::{is_message_delivered, record_delivered_id};
use crate::routing::Router;
use crate::store::{StoreError, Transaction};
use crate::unlisted::Audience;
use crate::withheld::WithheldMessage;

/// What the envelope of a group's message has shown, beside the fields of a [`WithheldMessage`].
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Provenance {
    certificate: Certificate,
    /// The generation 0 that has endorsed `certificate`.
    predecessor: Option<Certificate>,
    route_revision: u32,
    mailbox_id: MailboxId,
}

impl Provenance {
    pub(super) fn new(&AttributedEnvelope { envelope, mailbox_id, .. }: &AttributedEnvelope<'_>) -> Self {
        let predecessor = envelope.endorsement.map(|endorsement| endorsement.predecessor());
        Self { certificate: envelope.certificate, predecessor, route_revision: envelope.route_revision, mailbox_id }
    }
}

/// A received message of a group, with its sender.
pub(super) struct GroupMessage<'a> {
    pub group_id: GroupId,
    pub message: &'a WithheldMessage,
    pub contact: &'a ContactRecord,
    pub conversation_id: ConversationId,
    pub provenance: Provenance,
}

/// Returns the body under which the instruction in `body` is applied or withheld, unless it can have no effect. Of a
/// revoked device's instructions only the removals count.
pub(super) fn wrap_instruction(received: &AttributedEnvelope<'_>, body: &[u8]) -> Option<Vec<u8>> {
    let instruction = match (borsh::from_slice(body).ok()?, received.attribution) {
        (Instruction::GroupUpdate(update), Attribution::RevokedDevice) if !update.removals.is_empty() => {
            Instruction::GroupUpdate(GroupUpdate { members: Vec::new(), ..update })
        }
        (instruction, attribution) => attribution.is_verified().then_some(instruction)?,
    };
    Some(encode_value(&(Provenance::new(received), instruction)))
}

fn unwrap_instruction(message: &WithheldMessage) -> Result<(Provenance, Instruction), StoreError> {
    borsh::from_slice(&message.body).map_err(|error| StoreError::Corrupt(format!("a withheld instruction: {error}")))
}

/// Returns whether the device of `certificate`, which wrote as `contact`, is revoked or replaced by now.
fn is_device_revoked(
    transaction: &mut dyn Transaction,
    contact: &ContactRecord,
    certificate: &Certificate,
) -> Result<bool, StoreError> {
    Ok(matches!(contact.sender, SenderKey::RevokedDevice(_))
        || contact.get_shared_state().supersedes(certificate)
        || routes::is_revoked(transaction, certificate)?)
}

/// Returns whether the identity of `certificate` is that of `party`.
fn has_identity(
    transaction: &mut dyn Transaction,
    party: &Party,
    certificate: &Certificate,
) -> Result<bool, StoreError> {
    let owner = contacts::find_by_sender(transaction, SenderKey::Identity(certificate.identity_id()))?;
    Ok(owner.is_some_and(|owner| is_party(&owner, party)))
}

/// Returns whether `contact` is no party of `group`, but claims to succeed one, which only the user can decide.
fn is_claimant(
    transaction: &mut dyn Transaction,
    group: &GroupRecord,
    contact: &ContactRecord,
    provenance: &Provenance,
) -> Result<bool, StoreError> {
    let Some(predecessor) = provenance.predecessor else { return Ok(false) };
    let owner = contacts::find_by_sender(transaction, SenderKey::Identity(predecessor.identity_id()))?;
    let is_listed = |contact: &ContactRecord| group.role.list_recipients().iter().any(|party| is_party(contact, party));
    Ok(owner.is_some_and(|owner| is_listed(&owner)) && !is_listed(contact))
}

/// Returns false while the effect on `group` of the instruction in `message`, which is from `contact`, is undecided.
pub(super) fn is_instruction_applicable(
    transaction: &mut dyn Transaction,
    group: &GroupRecord,
    contact: &ContactRecord,
    message: &WithheldMessage,
) -> Result<bool, StoreError> {
    let (provenance, instruction) = unwrap_instruction(message)?;
    let (Instruction::GroupUpdate(_), Role::Member(participation)) = (instruction, &group.role) else {
        return Ok(!is_claimant(transaction, group, contact, &provenance)?);
    };
    if !is_device_revoked(transaction, contact, &provenance.certificate)? {
        return Ok(is_party(contact, &participation.list_parties()[0]));
    }
    Ok(participation.get_generation() > provenance.certificate.generation()
        && !is_administrator_revoked(transaction, group)?)
}

/// Applies the instruction in `message`, whose id is `id`, and for which [`is_instruction_applicable`] holds.
pub(super) fn apply_instruction(
    router: &Router,
    transaction: &mut dyn Transaction,
    id: MessageId,
    message: &WithheldMessage,
    events: &mut Vec<Event>,
) -> Result<(), StoreError> {
    let ((provenance, instruction), record) = (unwrap_instruction(message)?, &message.record);
    let contact = contacts::get_contact(transaction, record.contact_id)?;
    let (Some(contact), Some(group_id), Some(origin)) = (&contact, record.group_id, record.origin) else {
        return Ok(());
    };
    let is_revoked = is_device_revoked(transaction, contact, &provenance.certificate)?;
    let message = &GroupMessage { group_id, message, contact, conversation_id: origin.conversation_id, provenance };
    let notices = match instruction {
        Instruction::GroupUpdate(update) => apply_update(router, transaction, (update, is_revoked), message, events)?,
        Instruction::MemberReport(report) if !is_revoked => {
            Vec::from_iter(apply_report(router, transaction, report, message, events)?)
        }
        _ => Vec::new(),
    };
    for (index, notice) in notices.into_iter().enumerate() {
        let id = if index == 0 {
            id
        } else {
            MessageId(compute_truncated_hash("gullwing/v5/further-notice", &(id, index as u8)))
        };
        insert_notice(router, transaction, (id, record), notice, events)?;
    }
    Ok(())
}

/// Returns whether the removals in `message`, which is from a revoked device, count for `participation`. They do if the
/// device was the administrator's, and they can have been saved before her recovery. Its thief could otherwise empty
/// the group at any time.
fn precedes_recovery(
    router: &Router,
    transaction: &mut dyn Transaction,
    participation: &Participation,
    GroupMessage { group_id, message, provenance: Provenance { certificate, .. }, .. }: &GroupMessage<'_>,
) -> Result<bool, StoreError> {
    let Some((generation, era_start)) = participation.find_takeover(certificate.generation()) else { return Ok(false) };
    Ok(has_identity(transaction, &participation.list_parties()[0], certificate)?
        && message.arrival.1 <= router.genesis().parameters.calendar.get_newest_open_epoch(era_start)
        && groups::is_recent_takeover(transaction, (*group_id, generation))?)
}

/// Applies the `update` in `message`, and returns its notices. The first one of a membership is an invitation.
fn apply_update(
    router: &Router,
    transaction: &mut dyn Transaction,
    (mut update, is_revoked): (GroupUpdate, bool),
    message: &GroupMessage<'_>,
    events: &mut Vec<Event>,
) -> Result<Vec<Notice>, StoreError> {
    let (id, identity_id) = (message.group_id, message.message.arrival.0);
    let Provenance { certificate, mailbox_id, .. } = message.provenance;
    let stored = groups::get_group(transaction, id)?;
    let previous = stored.as_ref().map(|group| (group.role.get_state(), group.role.list_recipients()));
    let deletion = groups::find_deletion(transaction, (identity_id, id), Some(update.membership_id))?;
    let mut group = match stored {
        Some(group) => group,
        None if is_revoked || update.ends_membership() || deletion == Some(false) => return Ok(Vec::new()),
        None if deletion == Some(true) => {
            return repeat_leave(router, transaction, &update, message).map(|()| Vec::new());
        }
        None => GroupRecord {
            id,
            name: recipients::reserve_suggested_name(transaction, &update.settings.name)?,
            identity_id,
            mailbox_id,
            confirms_immediately: false,
            role: Role::Member(Participation::new(certificate.into(), &update, router.now()).into()),
        },
    };
    let (Role::Member(participation), true) = (&mut group.role, group.identity_id == identity_id) else {
        return Ok(Vec::new());
    };
    let previous_settings = participation.settings().clone();
    if !is_revoked {
        if previous.is_some() && certificate.generation() > participation.get_generation() {
            groups::record_takeover(transaction, (id, certificate.generation()))?;
        }
        update.members.retain(|entry| entry.route.is_valid_or_redacted());
        record_invitations(transaction, id, &update.invitations)?;
        participation.apply_update(certificate.generation(), update, router.now());
    } else if precedes_recovery(router, transaction, participation, message)? {
        participation.merge_removals(certificate.generation(), &update);
    }
    let (state, settings) = (participation.get_state(), participation.settings().clone());
    // The report waits for the end of the poll, so that it has the removals of all its updates.
    let mut changes = GroupChanges::without_reports(router);
    changes.synchronize_group(transaction, &mut group)?;
    groups::request_synchronization(transaction, Epoch(0))?;
    events.append(&mut changes.events);
    let seconds = settings.timer_seconds;
    let timer_notice = (seconds != previous_settings.timer_seconds).then_some(Notice::TimerChanged { seconds });
    let notices = match (previous, state) {
        (Some((GroupState::Member, parties)), GroupState::Member) => {
            [timer_notice, describe_member_changes(transaction, &group, &parties)?]
        }
        // The user may have read the invitation, which has that setting, and not have answered yet.
        (Some((GroupState::Invited, _)), GroupState::Invited) => {
            let is_changed = settings.confirms_immediately != previous_settings.confirms_immediately;
            [timer_notice, is_changed.then_some(Notice::GroupInvitation)]
        }
        (Some((previous_state, _)), state) if previous_state == state => [None, None],
        (_, GroupState::Invited) => [Some(Notice::GroupInvitation), None],
        (_, GroupState::Removed) => [Some(Notice::RemovedFromGroup), None],
        _ => [None, None],
    };
    Ok(notices.into_iter().flatten().collect())
}

/// Tells an administrator whose `update` is for a deleted group that the user has left, which a restore of hers or a
/// recovery of the user may have lost. One answer serves an epoch, unless either has happened in between.
fn repeat_leave(
    router: &Router,
    transaction: &mut dyn Transaction,
    &GroupUpdate { membership_id, era_start, .. }: &GroupUpdate,
    message: &GroupMessage<'_>,
) -> Result<(), StoreError> {
    let key = (membership_id, era_start, message.message.arrival.1, message.provenance.mailbox_id);
    let answer_id = MessageId(compute_truncated_hash("gullwing/v5/repeated-leave", &key));
    if is_message_delivered(transaction, answer_id)?
        || !admit_ending(transaction, message.conversation_id, (message.group_id, membership_id))?
    {
        return Ok(());
    }
    record_delivered_id(transaction, answer_id)?;
    let (removals, requested_at, routes, permitted_ids) = Default::default();
    let report =
        MemberReport { membership_id, is_member: false, removals, era_start, requested_at, routes, permitted_ids };
    let target = (message.conversation_id, Some(Audience { group_id: message.group_id, membership_id: None }));
    let delay = sample_reaction_delay(router, Duration::MAX);
    queue_instruction(router, transaction, target, &Instruction::MemberReport(report), Some(delay)).map(drop)
}

/// Applies the `report` in `message`, if its sender has the membership that it names in its group. The updates
/// wait for the end of the poll, so that one serves all its reports.
fn apply_report(
    router: &Router,
    transaction: &mut dyn Transaction,
    mut report: MemberReport,
    message: &GroupMessage<'_>,
    events: &mut Vec<Event>,
) -> Result<Option<Notice>, StoreError> {
    let id = message.group_id;
    let group = groups::get_group(transaction, id)?.filter(|group| group.identity_id == message.message.arrival.0);
    let is_sender = |party: &Party| party.id == report.membership_id && is_party(message.contact, party);
    let Some((sender, mut group)) =
        group.and_then(|group| Some((group.role.list_parties().into_iter().find(is_sender)?, group)))
    else {
        return dismiss_sender(router, transaction, message, events).map(|()| None);
    };
    let recipients = group.role.list_recipients();
    let get_generation = |route: &SignedRoute| route.certificate().generation();
    report.routes.truncate(if sender.removed_at.is_none() { MAX_REPORTED_ROUTE_COUNT } else { 0 });
    for route in report.routes.iter().filter(|route| route.is_valid()) {
        let owner = Party { peer: (*route).into(), min_route_rank: None, name: String::new(), ..sender.clone() };
        let Some((contact, index)) = find_member(transaction, &group, &owner)? else { continue };
        let known_route = contact.conversations[index].peer.last_route();
        if let Role::Administrator(administration) = &mut group.role
            && contact.id == message.contact.id
        {
            let sequence = message.message.record.origin.map_or(0, |origin| origin.order.sequence);
            administration.permit_route(&report, *route, (message.message.get_written_time(), sequence));
        }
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
        let may_end_membership = !report.is_member || !report.removals.is_empty();
        let now = if may_end_membership { take_time(router, transaction, TimeKind::Choice)? } else { router.now() };
        administration.apply_report(&report, now);
    }
    groups::save_group(transaction, &group)?;
    groups::request_synchronization(transaction, Epoch(0))?;
    release::release_group_messages(router, transaction, id, events)?;
    describe_member_changes(transaction, &group, &recipients)
}

/// Tells the sender of `message`, which has written to a group, that it is no member, if the user administers that
/// and does not list it. A backup may lack the whole group, so a named contact's report is also answered.
pub(super) fn dismiss_sender(
    router: &Router,
    transaction: &mut dyn Transaction,
    message: &GroupMessage<'_>,
    events: &mut Vec<Event>,
) -> Result<(), StoreError> {
    let (id, (identity_id, epoch), mut changes) =
        (message.group_id, message.message.arrival, GroupChanges::new(router, true));
    let Some(mut group) = groups::get_group(transaction, id)?.filter(|group| group.identity_id == identity_id) else {
        if message.message.is_instruction() && routes::is_accepted(transaction, message.conversation_id)? {
            let settings = GroupSettings { name: String::new(), timer_seconds: None, confirms_immediately: false };
            let mut administration = Administration::new(settings);
            administration.take_updates(0, router.now());
            changes.queue_dismissal(transaction, (id, &administration), message.conversation_id, &[])?;
        }
        return Ok(());
    };
    let parties =
        Vec::from_iter(group.role.list_parties().into_iter().filter(|other| is_party(message.contact, other)));
    if matches!(group.role, Role::Member(_))
        || parties.iter().any(|party| party.removed_at.is_none())
        || is_claimant(transaction, &group, message.contact, &message.provenance)?
    {
        return Ok(());
    }
    // The dismissal must have the era of the last restore.
    changes.synchronize_group(transaction, &mut group)?;
    events.append(&mut changes.events);
    let Role::Administrator(administration) = &group.role else { return Ok(()) };
    // One answer serves all the messages that a contact writes in an epoch, unless either end is restored in between, and
    // all that a stranger ever writes.
    let is_accepted = routes::is_accepted(transaction, message.conversation_id)?;
    let key =
        (id, message.contact.id, is_accepted.then_some((epoch, message.provenance.route_revision, administration.era)));
    let answer_id = MessageId(compute_truncated_hash("gullwing/v4/dismissal", &key));
    if is_message_delivered(transaction, answer_id)? {
        return Ok(());
    }
    changes.queue_dismissal(transaction, (id, administration), message.conversation_id, &parties)?;
    if !parties.is_empty() {
        return record_delivered_id(transaction, answer_id);
    }
    let notice = Notice::MembersChanged { added: Vec::new(), removed: vec![message.contact.name.clone()] };
    let record = &message.message.record;
    insert_notice(router, transaction, (answer_id, record), notice, events)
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
