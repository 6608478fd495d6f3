//! Advances the cursor to a certified head.

use std::collections::BTreeSet;

use gullwing_protocol::identity::RevocationId;
use gullwing_protocol::revocation_log::{LogHead, LogSegment, MAX_SEGMENT_LENGTH};
use gullwing_runtime::store::{Store, StoreError, Transaction};

use super::{CURSOR, RevocationStatus, WATCHED_IDS, WHOLE_LOG, set_status, watch_successor};

/// The most entries that a client downloads to reach a head: 16 s at 32 kbit/s. Beyond that it skips them, and looks up
/// each watched id when it needs it.
pub(super) const MAX_DOWNLOAD_LENGTH: u32 = MAX_SEGMENT_LENGTH;
/// A download is rounded up to a multiple of this many entries, and of an eighth of the next power of two. The exact
/// number would identify the connection on which the cursor last advanced.
const MIN_ROUNDING_LENGTH: u32 = 16;

/// How a segment that ends at a head relates to the cursor.
enum Step<'a> {
    /// The cursor has every entry of the head.
    Keep,
    /// The segment is the whole log.
    Replace,
    /// These entries follow the cursor.
    Append(&'a [RevocationId]),
    /// This many entries before the segment are needed.
    Download(u32),
    /// The cursor is too far behind, or in a history that a restart of the ledger has lost.
    Skip,
}

fn select_step<'a>(cursor: Option<LogHead>, head: &LogHead, segment: &'a LogSegment) -> Step<'a> {
    let is_reached = |cursor: LogHead| {
        cursor.timestamp > head.timestamp || (cursor.end, cursor.upgrade_epoch) == (head.end, head.upgrade_epoch)
    };
    let (position, start_length) = (cursor.unwrap_or_default().end, segment.start.length);
    if cursor.is_some_and(is_reached) {
        Step::Keep
    } else if start_length == 0 {
        Step::Replace
    } else if let Some(entries) = segment.get_entries_after(position) {
        Step::Append(entries)
    } else if position.length < start_length && head.end.length - position.length <= MAX_DOWNLOAD_LENGTH {
        Step::Download(start_length - position.length)
    } else if head.end.length <= MAX_DOWNLOAD_LENGTH {
        Step::Download(start_length)
    } else {
        Step::Skip
    }
}

fn round_entry_count(entry_count: u32) -> u32 {
    entry_count.next_multiple_of(MIN_ROUNDING_LENGTH.max(entry_count.next_power_of_two() / 8))
}

/// The result of [`advance_cursor`].
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Progress {
    /// The cursor is at the head or later.
    Reached { has_new_revocations: bool },
    /// Repeat the call with this many earlier entries.
    Incomplete { entry_count: u32 },
}

/// Applies `segment`, which ends at the certified `head`. Other processes may do the same.
pub(crate) fn advance_cursor(store: &dyn Store, head: &LogHead, segment: &LogSegment) -> Result<Progress, StoreError> {
    let find_progress = |step: &Step| match *step {
        Step::Keep => Some(Progress::Reached { has_new_revocations: false }),
        Step::Download(entry_count) => Some(Progress::Incomplete { entry_count: round_entry_count(entry_count) }),
        Step::Replace | Step::Append(_) | Step::Skip => None,
    };
    let cursor = load_cursor(store)?;
    if let Some(progress) = find_progress(&select_step(cursor, head, segment)) {
        return Ok(progress);
    }
    store.write(|transaction| {
        let step = select_step(CURSOR.get(transaction, &())?, head, segment);
        if let Some(progress) = find_progress(&step) {
            return Ok(progress);
        }
        let (has_new_revocations, whole_log) = match step {
            Step::Append(entries) => {
                let whole_log = WHOLE_LOG.get(transaction, &())?.map(|old_entries| [&old_entries, entries].concat());
                (revoke_watched_ids(transaction, entries)?, whole_log)
            }
            Step::Replace => (
                reset_statuses(transaction, &segment.entries, RevocationStatus::NotRevoked)?,
                Some(segment.entries.clone()),
            ),
            _ => (reset_statuses(transaction, &segment.entries, RevocationStatus::Unknown)?, None),
        };
        match whole_log.filter(|_| head.end.length <= MAX_DOWNLOAD_LENGTH) {
            Some(entries) => WHOLE_LOG.put(transaction, &(), &entries)?,
            None => _ = WHOLE_LOG.delete(transaction, &())?,
        }
        CURSOR.put(transaction, &(), head)?;
        Ok(Progress::Reached { has_new_revocations })
    })
}

/// Returns the cursor, unless no guard has responded to this store's client yet.
pub(crate) fn load_cursor(store: &dyn Store) -> Result<Option<LogHead>, StoreError> {
    store.read(|transaction| CURSOR.get(transaction, &()))
}

/// Returns whether one of `entries` was watched and not yet revoked.
fn revoke_watched_ids(transaction: &mut dyn Transaction, entries: &[RevocationId]) -> Result<bool, StoreError> {
    let mut has_changed = false;
    for id in entries {
        if WATCHED_IDS.contains(transaction, id)? {
            has_changed |= set_status(transaction, id, RevocationStatus::Revoked)?;
            watch_successor(transaction, id)?;
        }
    }
    Ok(has_changed)
}

/// Like [`revoke_watched_ids`], and gives each watched id outside `entries` the `other_status`.
fn reset_statuses(
    transaction: &mut dyn Transaction,
    entries: &[RevocationId],
    other_status: RevocationStatus,
) -> Result<bool, StoreError> {
    let entries = BTreeSet::from_iter(entries);
    WATCHED_IDS.list(transaction)?.into_iter().try_fold(false, |has_changed, (id, _)| {
        let status = if entries.contains(&id) { RevocationStatus::Revoked } else { other_status };
        Ok(set_status(transaction, &id, status)? | has_changed)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rounds_every_download_to_one_of_few_lengths_and_adds_at_most_a_quarter() {
        let counts = BTreeSet::from_iter((1..=MAX_DOWNLOAD_LENGTH).map(round_entry_count));
        assert_eq!((counts.len(), counts.last()), (28, Some(&MAX_SEGMENT_LENGTH)));
        for entry_count in 1..=MAX_DOWNLOAD_LENGTH {
            let max_count = entry_count + MIN_ROUNDING_LENGTH.max(entry_count / 4);
            assert!((entry_count..max_count).contains(&round_entry_count(entry_count)), "entry_count={entry_count}");
        }
    }
}
