//! Whether a received message belongs to the group that it names. That depends only on the message and on the group's
//! state, which only grows, so it is decided again after each change.

use gullwing_protocol::time::Timestamp;
use gullwing_routing::revocations::{RevocationStatus, get_generation_status};

use super::group_reception::is_instruction_applicable;
use super::members::is_party;
use crate::model::group::{GroupState, Party, Role};
use crate::routing::Router;
use crate::store::{StoreError, Transaction};
use crate::withheld::WithheldMessage;
use crate::{contacts, groups};

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Admission {
    /// It is direct, or belongs to its group.
    Admitted,
    /// It waits for an invitation, the user's answer, or the update that lists its sender.
    Awaited,
    /// It waits for the lookup of its sender's revocation, which was a stranger to the user's groups at its arrival.
    Unchecked,
    /// It follows the end of a membership. It is discarded once a complete poll that starts after this time has found no
    /// new one.
    Ended(Timestamp),
}

/// Returns the admission of `message`. One that precedes the end of its sender's or the user's membership is admitted,
/// which its sender can pretend for one more epoch.
pub(crate) fn decide_admission(
    router: &Router,
    transaction: &mut dyn Transaction,
    message: &WithheldMessage,
) -> Result<Admission, StoreError> {
    let (record, (identity_id, epoch)) = (&message.record, message.arrival);
    let Some(group_id) = record.group_id else { return Ok(Admission::Admitted) };
    let (calendar, ended) = (&router.genesis().parameters.calendar, Admission::Ended(message.get_written_time()));
    let contact = contacts::get_contact(transaction, record.contact_id)?;
    let Some(contact) = contact.filter(|contact| !contact.is_blocked) else { return Ok(ended) };
    let group = groups::get_group(transaction, group_id)?.filter(|group| group.identity_id == identity_id);
    if message.is_instruction() {
        let is_applicable =
            group.map_or(Ok(true), |group| is_instruction_applicable(transaction, &group, &contact, message))?;
        return Ok(if is_applicable { Admission::Admitted } else { Admission::Awaited });
    }
    let Some(group) = group else {
        return Ok(if groups::find_deletion(transaction, (identity_id, group_id), None)?.is_some() {
            ended
        } else {
            Admission::Awaited
        });
    };
    // A member learns of a new membership from the administrator, whose update may be saved later than this message.
    let provisional = Admission::Ended(calendar.get_start(epoch + 2));
    let precedes_end = |time| record.timestamp <= time && epoch <= calendar.get_epoch(time) + 1;
    let reading_end = group.role.get_reading_end();
    if !reading_end.is_some_and(|time| time == Timestamp(u64::MAX) || precedes_end(time)) {
        return Ok(match group.role.get_state() {
            GroupState::Invited => Admission::Awaited,
            _ if reading_end.is_some() && !group.role.has_whole_list() => provisional,
            _ => ended,
        });
    }
    // An invitee writes only after its acceptance, which the message can overtake.
    let mut parties = group.role.list_parties();
    parties.retain(|party| is_party(&contact, party));
    let is_during = |party: &Party| {
        let follows_start = parties.len() == 1 || party.started_at <= Some(record.timestamp);
        follows_start && party.removed_at.is_none_or(precedes_end)
    };
    let is_unchecked = contact.is_stranger
        && group.role.get_state() == GroupState::Member
        && parties.iter().any(|party| party.removed_at.is_none())
        && get_generation_status(transaction, contact.get_shared_state().certificate())? == RevocationStatus::Unknown;
    Ok(match group.role {
        _ if is_unchecked => Admission::Unchecked,
        _ if parties.iter().any(is_during) => Admission::Admitted,
        _ if parties.is_empty() || !group.role.has_whole_list() => Admission::Awaited,
        Role::Administrator(_) => ended,
        Role::Member(_) => provisional,
    })
}
