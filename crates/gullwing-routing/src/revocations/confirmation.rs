//! Whether the cursor is recent enough for a seal: it must have every entry that was certified two minutes earlier.
//!
//! A certified head shows that by its timestamp, whatever guard has served it. While the validators are down there is no
//! such head, and only the guard can state that nothing is newer.

use std::collections::BTreeMap;
use std::time::Duration;

use gullwing_protocol::directory::{Direction, OperatorClass};
use gullwing_protocol::revocation_log::{LogHead, LogSegment};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::clock::ClockReading;
use crate::context::Context;
use crate::guard_link::{GuardLink, LinkId};
use crate::guard_set::GuardSet;

/// The age up to which a head proves that. The rest of the two minutes is for the errors of this clock and the ledger's.
const MAX_HEAD_AGE: Duration = Duration::from_secs(105);
/// For how long any guard's response counts. It bounds the effect of a wrong clock.
const MAX_CONFIRMATION_AGE: Duration = Duration::from_secs(90);
/// For how long a response counts once the head is older. That leaves a connected guard 90 s to obtain an entry: it asks
/// other relays if the validators have served it nothing for 75 s.
const MAX_UNPROVEN_CONFIRMATION_AGE: Duration = Duration::from_secs(30);

/// The guards whose responses confirm the log for an operation.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ConfirmationScope {
    /// Every guard.
    Send,
    /// Only the guards of this class, which see whether a fetch asks for a suffix. If a send guard's response counted,
    /// a missing request would mark an envelope as a probable reply, and therefore as real (`journal/shared-guard.md`).
    Receive(OperatorClass),
}

impl From<GuardSet> for ConfirmationScope {
    fn from(set: GuardSet) -> Self {
        match set.class.direction {
            Direction::Send => Self::Send,
            Direction::Receive => Self::Receive(set.class),
        }
    }
}

/// A guard's verified suffix.
pub(crate) struct Offer {
    pub link_id: LinkId,
    pub scope: ConfirmationScope,
    pub received_at: ClockReading,
    pub head: LogHead,
    pub segment: LogSegment,
}

/// What the guards of one scope have confirmed.
#[derive(Clone, Copy, Default)]
struct ScopeState {
    /// When the cursor last had every entry that a guard offered.
    confirmed_at: Option<ClockReading>,
    /// The newest head whose entries the cursor has, if the network is known to have a log.
    head: Option<LogHead>,
}

#[derive(Default)]
pub(crate) struct Confirmation {
    scopes: BTreeMap<ConfirmationScope, ScopeState>,
    /// The newest verified head that the cursor has not reached.
    pending_head: Option<LogHead>,
    /// When a spare guard was last asked because of an overdue head.
    pub spare_asked_at: Option<Instant>,
    /// Downloads the entries between the cursor and a guard's suffix.
    pub download_task: Option<AbortOnDropHandle<()>>,
}

impl Confirmation {
    /// Records that a guard has offered `head`, which the cursor has not reached.
    pub fn record_offer(&mut self, head: LogHead) {
        self.pending_head = self.pending_head.filter(|other| other.timestamp > head.timestamp).or(Some(head));
    }

    /// Records that the cursor has reached the log that a guard of `scope` offered at `time`, and `head` if there is one.
    pub fn record_response(&mut self, scope: ConfirmationScope, time: ClockReading, head: Option<LogHead>) {
        for scope in [scope, ConfirmationScope::Send] {
            let state = self.scopes.entry(scope).or_default();
            state.confirmed_at = state.confirmed_at.filter(|other| other.instant > time.instant).or(Some(time));
            state.head = state.head.into_iter().chain(head).max_by_key(|head| head.timestamp);
        }
        if let Some(head) = head {
            self.pending_head.take_if(|other| other.timestamp <= head.timestamp || other.end == head.end);
        }
    }

    /// Returns whether a guard has offered a certified head that the cursor has not reached.
    pub fn has_pending_head(&self) -> bool {
        self.pending_head.is_some()
    }

    fn get_state(&self, scope: ConfirmationScope) -> ScopeState {
        self.scopes.get(&scope).copied().unwrap_or_default()
    }
}

impl Context {
    /// Returns whether a guard of `scope` has recently offered nothing beyond the cursor.
    pub fn has_recent_suffix(&self, scope: ConfirmationScope) -> bool {
        let max_age = match self.get_head_age(scope) {
            Some(age) if age < MAX_HEAD_AGE => MAX_CONFIRMATION_AGE,
            // A guard's statement that nothing is newer is refuted.
            _ if self.revocations.pending_head.is_some() => Duration::ZERO,
            _ => MAX_UNPROVEN_CONFIRMATION_AGE,
        };
        self.revocations.get_state(scope).confirmed_at.is_some_and(|time| {
            self.now < time.instant + max_age && !self.get_clock_reading().has_jumped_since(&time, self.calendar())
        })
    }

    fn get_head_age(&self, scope: ConfirmationScope) -> Option<Duration> {
        Some(self.get_time().saturating_duration_since(self.revocations.get_state(scope).head?.timestamp))
    }

    /// Returns whether a send must ask a spare guard, because the validators had made a newer head by the last response
    /// unless they were down. A poll asks spares for the directory, and gets their suffixes with it.
    pub fn needs_spare_suffix(&self, scope: ConfirmationScope) -> bool {
        let max_age = MAX_HEAD_AGE.max(self.directory.parameters().directory_interval() * 7 / 4);
        let is_overdue = match self.get_head_age(scope).zip(self.revocations.get_state(scope).confirmed_at) {
            Some((age, time)) => age >= max_age + (self.now - time.instant),
            None => self.directory.directory().revocations.is_some(),
        };
        let was_asked = self.revocations.spare_asked_at.is_some_and(|time| self.now < time + MAX_CONFIRMATION_AGE);
        scope == ConfirmationScope::Send && is_overdue && !was_asked
    }

    pub fn is_log_confirmed(&self, scope: ConfirmationScope) -> bool {
        self.has_recent_suffix(scope) && !self.needs_spare_suffix(scope)
    }

    /// Renews the confirmation if the directory that link `link_id` has just served certifies that the log has no new
    /// entry. A device that stays connected gets no greeting, so each of its sends would otherwise wait for a suffix.
    pub fn confirm_log_by_directory(&mut self, link_id: LinkId) {
        let (Some(link), Some(summary)) = (self.links.get_link(link_id), &self.directory.directory().revocations)
        else {
            return;
        };
        let (scope, timestamp) = (link.set.into(), self.directory.timestamp());
        let head = LogHead { timestamp, end: summary.end, upgrade_epoch: summary.upgrade_epoch };
        // A directory does not state that nothing is newer, so it must not start a period that counts without a proof.
        let is_recent =
            self.get_time().saturating_duration_since(timestamp) + MAX_UNPROVEN_CONFIRMATION_AGE < MAX_HEAD_AGE;
        // Before a network's first certified version, a guard confirms the empty log without a head.
        let state = self.revocations.get_state(scope);
        let old_head = state.head.or(state.confirmed_at.map(|_| LogHead::default()));
        if is_recent && old_head.is_some_and(|old_head| head == LogHead { timestamp, ..old_head }) {
            self.revocations.record_response(scope, self.get_clock_reading(), Some(head));
        }
    }

    /// Unless a suffix is recent, asks the open links of `set` for one. A new link's greeting has one.
    pub fn request_suffixes(&mut self, set: GuardSet) {
        if !self.has_recent_suffix(set.into()) && self.revocations.download_task.is_none() {
            let now = self.now;
            // The samples of a receive class overlap, so its link may have been opened for another one.
            let used_id = (set.class.direction == Direction::Receive)
                .then(|| self.samples.get_guards(&self.directory, set))
                .and_then(|guards| self.links.find_responsive_link(&guards, now).map(|link| link.id));
            let is_selected = |link: &&mut GuardLink| {
                used_id.map_or(link.set == set, |id| id == link.id) && link.opened_at.is_some() && !link.is_resuming
            };
            self.links.iter_mut().filter(is_selected).for_each(|link| link.request_suffix(now));
        }
    }
}
