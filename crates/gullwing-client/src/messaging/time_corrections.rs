//! Applies the first check of the clock to the records that have a provisional time.

use gullwing_protocol::hash::encode_value;
use gullwing_protocol::identity::Route;
use gullwing_protocol::message::Instruction;
use gullwing_protocol::time::{Epoch, Timestamp};

use super::moves::renew_routes;
use super::outbox::OutboxRecord;
use crate::identities::{Binding, LocalEnd};
use crate::provisional_times::{Corrections, TimeKind};
use crate::routing::Router;
use crate::store::{StoreError, Transaction};
use crate::unlisted::{BodySource, UnlistedMessage};
use crate::withheld::{self, WithheldMessage};
use crate::{ClientError, ContactLink, contacts, groups, history, identities, timers, unsent_texts};

/// Corrects and ends all provisional times, if the clock is checked.
pub(crate) fn correct_times(router: &Router, transaction: &mut dyn Transaction) -> Result<(), StoreError> {
    let Some(now) = router.get_checked_time() else { return Ok(()) };
    let corrections = Corrections::take(router, transaction, now)?;
    correct_expiries(transaction, &corrections)?;
    if corrections.find_latest_time(&[TimeKind::Edit]).is_some() {
        unsent_texts::correct_edit_times(transaction, |time| corrections.get_time(TimeKind::Edit, time))?;
    }
    if corrections.has_wrong_choice() {
        correct_choices(transaction, &corrections)?;
    }
    correct_revisions(transaction, now.timestamp())?;
    if corrections.find_latest_time(&[TimeKind::Restore]).is_some() {
        let identity_ids = identities::list_identities(transaction)?.into_iter().map(|identity| identity.id);
        renew_routes(router, transaction, identity_ids)?;
    }
    Ok(())
}

/// Returns the link of the mailbox with `name`, or of the default one, for the user. No correction lowers it afterwards.
pub(crate) fn export_link(
    router: &Router,
    transaction: &mut dyn Transaction,
    name: Option<&str>,
) -> Result<ContactLink, ClientError> {
    correct_times(router, transaction)?;
    identities::publish_revision(transaction, name)?;
    identities::build_link(transaction, name)
}

/// Applies [`identities::lower_future_revisions`] to the links, the conversations and the queued reports.
fn correct_revisions(transaction: &mut dyn Transaction, now: Timestamp) -> Result<(), StoreError> {
    let kept_revisions = identities::lower_future_revisions(transaction, now)?;
    if kept_revisions.is_empty() {
        return Ok(());
    }
    let find_replacement = |transaction: &mut dyn Transaction, end: LocalEnd, revision: u32| match kept_revisions
        .get(&end.0)
        .is_some_and(|kept_revision| revision > *kept_revision)
    {
        true => identities::get_issued_revision(transaction, end),
        false => Ok(None),
    };
    for (id, binding) in identities::list_bindings(transaction)? {
        if let Some(revision) = find_replacement(transaction, (binding.get_identity_id(), id), binding.revision)? {
            identities::save_binding(transaction, id, &Binding { revision, ..binding })?;
        }
    }
    for mut contact in contacts::list_contacts(transaction)? {
        let mut is_changed = false;
        for conversation in &mut contact.conversations {
            let end = (conversation.identity_id, conversation.mailbox_id);
            if let Some(revision) = find_replacement(transaction, end, conversation.revision)? {
                is_changed |= std::mem::replace(&mut conversation.revision, revision) != revision;
            }
        }
        is_changed.then(|| contacts::save_contact(transaction, &contact)).transpose()?;
    }
    let identities = identities::list_identities(transaction)?;
    edit_queued_instructions(transaction, |transaction, instruction| {
        let Instruction::MemberReport(report) = instruction else { return Ok(()) };
        for signed_route in &mut report.routes {
            let route = *signed_route.route();
            if let Some(owner) =
                identities.iter().find(|other| other.credentials.certificate() == signed_route.certificate())
                && let Some(revision) =
                    find_replacement(transaction, (owner.id, (&route.mailbox).into()), route.revision)?
            {
                *signed_route = owner.credentials.sign_route(Route { revision, ..route });
            }
        }
        Ok(())
    })
}

fn correct_expiries(transaction: &mut dyn Transaction, corrections: &Corrections) -> Result<(), StoreError> {
    let kinds = [TimeKind::IncomingExpiry, TimeKind::OutgoingExpiry, TimeKind::ReleasedExpiry];
    let Some(latest_time) = corrections.find_latest_time(&kinds) else { return Ok(()) };
    let find_correction = |time| kinds.iter().filter_map(|kind| corrections.get_time(*kind, time)).max();
    for key in history::list_expired_keys(transaction, latest_time)? {
        if let Some(record) = history::get_record(transaction, key)?
            && let Some(time) = record.expires_at.and_then(find_correction)
        {
            history::set_expiry(transaction, key, record, time)?;
        }
    }
    for id in withheld::list_expired_ids(transaction, Timestamp(latest_time.0.saturating_add(1)))? {
        let expiry = WithheldMessage::load(transaction, id)?.and_then(|message| find_correction(message.expires_at));
        if let Some(expires_at) = expiry
            && let Some(message) = WithheldMessage::take(transaction, id)?
        {
            WithheldMessage { expires_at, ..message }.insert(transaction, id)?;
        }
    }
    Ok(())
}

/// Applies `corrections` to the timers' settings and the times of memberships, also in the instructions that tell them.
fn correct_choices(transaction: &mut dyn Transaction, corrections: &Corrections) -> Result<(), StoreError> {
    let correct_setting = |time: &mut Timestamp| *time = corrections.get_time(TimeKind::Choice, *time).unwrap_or(*time);
    let correct_membership = |time: &mut Timestamp| *time = corrections.get_membership_time(*time).unwrap_or(*time);
    timers::correct_settings(transaction, &correct_setting)?;
    for mut group in groups::list_groups(transaction)? {
        group.role.list_membership_times().into_iter().for_each(correct_membership);
        groups::save_group(transaction, &group)?;
    }
    // That releases the withheld messages which precede a corrected end.
    groups::request_synchronization(transaction, Epoch(0))?;
    edit_queued_instructions(transaction, |_, instruction| {
        match instruction {
            Instruction::Timer(setting) => correct_setting(&mut setting.time),
            Instruction::GroupUpdate(update) => {
                update.removals.iter_mut().for_each(|removal| correct_membership(&mut removal.time));
                update.invitations.iter_mut().for_each(|(_, time)| correct_membership(time));
            }
            _ => {}
        }
        Ok(())
    })
}

/// Applies `edit` to each instruction in the outbox. One with a provisional value has no seal, because that waits for
/// the correction.
fn edit_queued_instructions(
    transaction: &mut dyn Transaction,
    edit: impl Fn(&mut dyn Transaction, &mut Instruction) -> Result<(), StoreError>,
) -> Result<(), StoreError> {
    for (id, _) in OutboxRecord::list(transaction)? {
        let Some(message) = UnlistedMessage::load(transaction, id)? else { continue };
        let BodySource::Instruction(body) = &message.source else { continue };
        let Ok(mut instruction) = borsh::from_slice(body) else { continue };
        let previous_body = encode_value(&instruction);
        edit(transaction, &mut instruction)?;
        let body = encode_value(&instruction);
        if body != previous_body {
            UnlistedMessage { source: BodySource::Instruction(body), ..message }.save(transaction, id)?;
        }
    }
    Ok(())
}
