//! Recognizes a device that is online too rarely to leave messages for a deferred fetch.

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::time::Epoch;
use gullwing_runtime::store::{StoreError, Table};

use super::receiver::Receiver;

const POLL_HISTORY: Table<(), PollHistory> = Table::local("routine_poll_history");
/// Whether the last [`super::Follower`] was too brief for a deferred fetch.
const WAS_FOLLOW_BRIEF: Table<(), bool> = Table::local("was_follow_brief");

/// After this many consecutive polls that were each the first of their epoch, a device counts as polling rarely.
const MAX_ISOLATED_POLL_COUNT: u8 = 3;

/// What routine polls remember of each other. It changes about twice per epoch.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct PollHistory {
    /// The epoch of the last poll.
    epoch: Epoch,
    /// The number of consecutive polls that were each the first of their epoch.
    isolated_poll_count: u8,
    /// Whether there was no poll in the epoch before `epoch`.
    follows_gap: bool,
}

impl PollHistory {
    fn add_poll(self, epoch: Epoch) -> Self {
        if self.epoch == epoch {
            return Self { isolated_poll_count: 0, ..self };
        }
        let follows_gap = self.epoch + 1 < epoch;
        // A device that is online only between gaps may leave again before it has caught up.
        let increment = if follows_gap && self.follows_gap { MAX_ISOLATED_POLL_COUNT } else { 1 };
        Self { epoch, isolated_poll_count: self.isolated_poll_count.saturating_add(increment), follows_gap }
    }
}

/// Records a routine poll, and returns whether the device may not make another before an epoch expires.
pub(super) fn record_routine_poll(receiver: &Receiver<'_>) -> Result<bool, StoreError> {
    let epoch = receiver.router().get_current_epoch();
    let stored_history = receiver.store().read(|transaction| POLL_HISTORY.get(transaction, &()))?;
    let first_history = PollHistory { epoch, isolated_poll_count: MAX_ISOLATED_POLL_COUNT, follows_gap: false };
    let history = stored_history.map_or(first_history, |history| history.add_poll(epoch));
    if stored_history != Some(history) {
        receiver.store().write(|transaction| POLL_HISTORY.put(transaction, &(), &history))?;
    }
    Ok(history.isolated_poll_count >= MAX_ISOLATED_POLL_COUNT)
}

/// Records whether the current [`super::Follower`] `is_brief` so far, and returns the previous record.
pub(super) fn replace_brief_follow_flag(receiver: &Receiver<'_>, is_brief: bool) -> Result<bool, StoreError> {
    receiver.store().write(|transaction| {
        let was_brief = WAS_FOLLOW_BRIEF.get(transaction, &())?.unwrap_or_default();
        WAS_FOLLOW_BRIEF.put(transaction, &(), &is_brief).map(|()| was_brief)
    })
}
