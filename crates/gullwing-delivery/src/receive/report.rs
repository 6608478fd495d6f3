//! The argument and the result of a poll.

use gullwing_routing::CheckedTime;

/// How many relays a poll asks.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum PollMode {
    /// As few as reveal a saved message, in one cell per address. The poll widens by itself when it finds a
    /// fragment, after a long gap, and a few times per epoch. It leaves the deferred relays that are not due within
    /// its timeout to a later poll, which `draw_poll_delay` schedules.
    ///
    /// Polls under 10 s apart on one connection ask one of those relays each, in rotation. Relays that lie or lack
    /// their fragment can then hide a message from two polls, but from none that starts 15 s after its save.
    Routine,
    /// Every relay that may hold a fragment, after updating the clock and the directory. It waits for the deferred
    /// relays, which can take 10 minutes, and reports that with a `Waiting` event.
    Full,
    /// As `Full`, but it does not wait. It asks the deferred relays at once if they may hide a message, which lets them
    /// link the addresses to each other or to the device, and otherwise omits them. It is for a device that is about to
    /// lose its connection for days.
    Immediate,
}

/// Why a poll is incomplete. Of several causes, the last one here is reported.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
#[non_exhaustive]
pub enum IncompleteCause {
    /// k holders of a delivered envelope have not confirmed its tombstone.
    #[error("too few relays have confirmed the deletion of a message")]
    UnconfirmedDeletion,
    /// Relays that may hide a message are not due yet.
    #[error("some relays must be asked later, so that they cannot link your addresses")]
    DeferredRelays,
    /// An envelope waits for its sender's entry of the revocation log.
    #[error("no relay has shown whether a sender's device is revoked")]
    UnknownRevocation,
    /// An address has more pending envelopes than can be stored.
    #[error("a mailbox has too many incomplete messages")]
    TooManyPendingEnvelopes,
    /// A served fragment names an issuer key that the directory lacks.
    #[error("a message was paid with a token whose key is not in the relay directory")]
    UnknownIssuerKey,
    /// No guard has checked the clock and the directory.
    #[error("no relay has confirmed the time and the relay directory")]
    UncheckedTime,
    /// An unread address has expired by the clock, but not by the certified time.
    #[error("no validator confirms that your oldest unread messages have expired")]
    UncertifiedExpiry,
    /// k or more possible holders gave no listing.
    #[error("too few relays answered")]
    SilentRelays,
    /// The poll would be complete if the members' departures and losses were confirmed as repaired.
    #[error("relays have left or lost data, and the others have not confirmed the repair")]
    UnrepairedLoss,
}

/// The result of [`super::Receiver::poll`].
#[derive(Debug, Clone, Copy)]
pub struct PollOutcome {
    /// If it is complete, it has listed the messages that were saved by this time.
    pub start_time: CheckedTime,
    /// Its end, or `start_time` if the device's clock has jumped since the listings.
    pub end_time: CheckedTime,
    /// If it is complete, it has made the searches that were due by this time.
    pub search_time: CheckedTime,
    /// Whether enough of the relays that it had to ask have answered.
    pub is_complete: bool,
    /// Whether it is complete, or would be if no relay had reported a loss. Another poll would then find no more.
    pub is_searched: bool,
    /// Why it is not complete, unless it ran out of time before it asked a relay.
    pub incomplete_cause: Option<IncompleteCause>,
    /// Whether it has relied on hints for an address, or omitted one that accepts puts.
    pub is_narrow: bool,
    /// Whether it used an overdue directory, so that an envelope may be at relays that it did not ask.
    pub is_directory_overdue: bool,
    /// How many relays answered at all.
    pub answer_count: usize,
}

/// The part of a [`PollOutcome`] that one fetch or round determines.
#[derive(Default)]
pub(super) struct FetchReport {
    pub is_complete: bool,
    pub is_searched: bool,
    pub incomplete_cause: Option<IncompleteCause>,
    pub is_directory_overdue: bool,
    pub answer_count: usize,
}

impl FetchReport {
    /// Returns the result of a part that has asked no relay.
    pub(super) fn new(is_complete: bool) -> Self {
        Self { is_complete, is_searched: is_complete, ..Self::default() }
    }

    /// Like [`Self::new`], with the `cause` that applies unless it `is_complete`.
    pub(super) fn with_cause(is_complete: bool, cause: IncompleteCause) -> Self {
        Self { incomplete_cause: (!is_complete).then_some(cause), ..Self::new(is_complete) }
    }

    /// Adds the result of another part of the same poll.
    pub(super) fn merge(mut self, other: Self) -> Self {
        self.is_complete &= other.is_complete;
        self.is_searched &= other.is_searched;
        self.incomplete_cause = self.incomplete_cause.max(other.incomplete_cause);
        self.is_directory_overdue |= other.is_directory_overdue;
        self.answer_count += other.answer_count;
        self
    }
}
