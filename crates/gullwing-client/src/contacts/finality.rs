//! When an earlier move can no longer replace the one that a contact was seen to make.
//!
//! A complete poll makes every move final. A follower may have missed a push, so its moves are final only once a round
//! of each mailbox has started after their announcement. No envelope in a mailbox that has had that round replaces them.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use gullwing_protocol::time::Timestamp;

use super::moves::{RECENT_PROOFS, find_former_owner};
use super::{Arrival, CONTACTS, ContactId, ENDPOINT_LOGS, MOVE_ORIGINS, RECENT_DEPARTURES};
use crate::mailboxes::MailboxId;
use crate::store::{StoreError, Table, Transaction};

/// The contacts whose moves wait for a follower's next rounds, and since when.
pub(crate) const REPLACEABLE_MOVES: Table<ContactId, Timestamp> = Table::new("replaceable_moves");
/// The start of each local mailbox's last complete round, while a move is replaceable.
const ROUND_STARTS: Table<MailboxId, Timestamp> = Table::new("round_starts");

/// Covers those rounds. If the follower stops before them, a thief gains no more time for a backdated notice.
const MAX_REPLACEMENT_DELAY: Duration = Duration::from_mins(3);

/// Ends the backlog of every contact, except those that have announced a move in `unlisted_period`, which lasts until now.
pub(crate) fn finalize_moves(
    transaction: &mut dyn Transaction,
    unlisted_period: Option<Range<Timestamp>>,
) -> Result<(), StoreError> {
    let (mut contact_ids, mut mailbox_ids) = (BTreeSet::new(), BTreeSet::new());
    for (source_id, ()) in RECENT_DEPARTURES.list(transaction)? {
        if let Some(period) = &unlisted_period
            && let Some((contact, former)) = find_former_owner(transaction, source_id)?
            && former
                .departures
                .iter()
                .map(|departure| departure.announced_at)
                .min()
                .is_some_and(|time| (period.start..=period.end).contains(&time))
        {
            if !REPLACEABLE_MOVES.contains(transaction, &contact.id)? {
                REPLACEABLE_MOVES.put(transaction, &contact.id, &period.end)?;
            }
            contact_ids.insert(contact.id);
            mailbox_ids.insert(contact.get_mailbox_id());
            mailbox_ids.extend(contact.former_mailboxes);
        }
    }
    ROUND_STARTS.delete_matching(transaction, |_, _| true)?;
    RECENT_DEPARTURES.delete_matching(transaction, |id, _| !mailbox_ids.contains(id))?;
    RECENT_PROOFS.delete_matching(transaction, |id, _| !mailbox_ids.contains(id))?;
    MOVE_ORIGINS.delete_matching(transaction, |id, _| !contact_ids.contains(id))?;
    ENDPOINT_LOGS.delete_matching(transaction, |id, _| !contact_ids.contains(id))?;
    REPLACEABLE_MOVES.delete_matching(transaction, |id, _| !contact_ids.contains(id)).map(drop)
}

/// Records the start of each mailbox's last complete round, for the moves that [`finalize_moves`] has left replaceable.
pub(crate) fn record_round_starts(
    transaction: &mut dyn Transaction,
    round_starts: &[(MailboxId, Timestamp)],
) -> Result<(), StoreError> {
    if REPLACEABLE_MOVES.count(transaction)? == 0 {
        return Ok(());
    }
    round_starts.iter().try_for_each(|(id, time)| ROUND_STARTS.put(transaction, id, time))
}

fn finalize_contact_moves(transaction: &mut dyn Transaction, contact_id: ContactId) -> Result<(), StoreError> {
    if let Some(contact) = CONTACTS.get(transaction, &contact_id)? {
        for id in contact.former_mailboxes.iter().chain([&contact.get_mailbox_id()]) {
            RECENT_DEPARTURES.delete(transaction, id)?;
            RECENT_PROOFS.delete(transaction, id)?;
        }
    }
    MOVE_ORIGINS.delete(transaction, &contact_id)?;
    ENDPOINT_LOGS.delete(transaction, &contact_id)?;
    REPLACEABLE_MOVES.delete(transaction, &contact_id).map(drop)
}

impl Arrival<'_> {
    /// Makes the moves final that this envelope must not replace, because it did not come from the awaited rounds. A
    /// pushed one was saved only now, and any other after the last round of its mailbox, whatever time it claims.
    pub(crate) fn finalize_competing_moves(
        self,
        transaction: &mut dyn Transaction,
        is_pushed: bool,
    ) -> Result<(), StoreError> {
        for (contact_id, start_time) in REPLACEABLE_MOVES.list(transaction)? {
            let mut is_final = self.received_at > start_time + MAX_REPLACEMENT_DELAY;
            let round_start = ROUND_STARTS.get(transaction, &self.mailbox_id)?;
            let was_saved_after = |time| is_pushed || Some(time) < round_start;
            for keys in self.list_former_senders() {
                is_final |= find_former_owner(transaction, keys.into())?.is_some_and(|(contact, former)| {
                    let mut times = former.departures.iter().map(|departure| (departure.epoch, departure.announced_at));
                    contact.id == contact_id
                        && contact.link.keys != self.envelope.sender
                        && times.any(|time| (self.epoch, self.written_at) < time && was_saved_after(time.1))
                });
            }
            if is_final {
                finalize_contact_moves(transaction, contact_id)?;
            }
        }
        Ok(())
    }
}
