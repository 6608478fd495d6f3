//! Applies the first check of the clock to the records that have a provisional time.

use gullwing_protocol::hash::encode_value;
use gullwing_protocol::message::Instruction;
use gullwing_protocol::time::{Epoch, Timestamp};

use super::moves::renew_routes;
use super::outbox::OutboxRecord;
use crate::provisional_times::{Corrections, TimeKind};
use crate::routing::Router;
use crate::store::{StoreError, Transaction};
use crate::unlisted::{BodySource, UnlistedMessage};
use crate::withheld::{self, WithheldMessage};
use crate::{groups, history, identities, timers, unsent_texts};

/// Corrects and ends all provisional times, if the clock is checked.
pub(crate) fn correct_times(router: &Router, transaction: &mut dyn Transaction) -> Result<(), StoreError> {
    let Some(now) = router.get_checked_time() else { return Ok(()) };
    let corrections = Corrections::take(router, transaction, now)?;
    correct_expiries(transaction, &corrections)?;
    if corrections.find_latest_time(&[TimeKind::Edit]).is_some() {
        unsent_texts::correct_edit_times(transaction, |time| corrections.get_time(TimeKind::Edit, time))?;
    }
    if corrections.find_latest_time(&[TimeKind::Choice]).is_some() {
        correct_choices(transaction, &|time| *time = corrections.get_time(TimeKind::Choice, *time).unwrap_or(*time))?;
    }
    if corrections.find_latest_time(&[TimeKind::Restore]).is_some() {
        let identity_ids = identities::list_identities(transaction)?.into_iter().map(|identity| identity.id);
        renew_routes(router, transaction, identity_ids)?;
    }
    Ok(())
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

/// Applies `correct_time` to the timers' settings and the ends of memberships, also in the instructions that tell them.
/// None of those has a seal yet, because a seal waits for this.
fn correct_choices(transaction: &mut dyn Transaction, correct_time: &dyn Fn(&mut Timestamp)) -> Result<(), StoreError> {
    timers::correct_settings(transaction, correct_time)?;
    for mut group in groups::list_groups(transaction)? {
        group.role.list_end_times().into_iter().for_each(correct_time);
        groups::save_group(transaction, &group)?;
    }
    // That releases the withheld messages which precede a corrected end.
    groups::request_synchronization(transaction, Epoch(0))?;
    for (id, _) in OutboxRecord::list(transaction)? {
        let Some(message) = UnlistedMessage::load(transaction, id)? else { continue };
        let BodySource::Instruction(body) = &message.source else { continue };
        let Ok(mut instruction) = borsh::from_slice(body) else { continue };
        match &mut instruction {
            Instruction::Timer(setting) => correct_time(&mut setting.time),
            Instruction::GroupUpdate(update) => {
                update.removals.iter_mut().for_each(|removal| correct_time(&mut removal.time))
            }
            _ => continue,
        }
        UnlistedMessage { source: BodySource::Instruction(encode_value(&instruction)), ..message }
            .save(transaction, id)?;
    }
    Ok(())
}
