//! The definition of an absent holder, by which relays confirm repairs and clients decide that a poll is complete.

use crate::registry::RelayEntry;
use crate::time::Timestamp;

/// What a member of a group has shown of its fragments.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Listing {
    /// Nothing, or only a part.
    Missing,
    /// All that it has, but it reports an unrepaired loss: a new or rolled-back store, a read error or a damaged slot.
    AfterLoss,
    /// Every fragment that it has acknowledged, and that is neither deleted nor repaired elsewhere.
    Complete,
}

/// The departures and losses that may have left an envelope of one group with fewer than n holders.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct UnrepairedPeriod {
    /// When the group's epoch began to accept puts.
    pub put_opening: Timestamp,
    /// The time up to which the members have confirmed the repairs.
    pub repair_time: Timestamp,
}

impl UnrepairedPeriod {
    /// Returns whether a departure or loss at `time` is in this period.
    pub fn contains(self, time: Timestamp) -> bool {
        time >= self.put_opening && time > self.repair_time
    }

    /// Returns whether `member` is *absent*: it may be one of a saved envelope's n holders, and `listing` need not show that.
    pub fn is_absent(self, member: &RelayEntry, listing: Listing) -> bool {
        match listing {
            Listing::Missing => {
                member.is_active() || member.get_departure_time().is_some_and(|time| self.contains(time))
            }
            Listing::AfterLoss => true,
            Listing::Complete => false,
        }
    }
}
