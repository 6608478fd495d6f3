//! The decision of what to ask about one address.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use gullwing_protocol::directory::{DirectoryView, PlacementGroup, RelayEntry, RelayIndex};
use gullwing_protocol::genesis::Coding;
use gullwing_protocol::mailbox::EpochKey;
use gullwing_protocol::placement::{Placement, REPAIR_DURATION, compute_placement_group};
use gullwing_protocol::time::{Calendar, Epoch, Timestamp};
use gullwing_routing::Priority;
use gullwing_runtime::store::{StoreError, Transaction};
use itertools::Itertools as _;
use rand::RngExt as _;

use super::acknowledgement::Acknowledgement;
use super::address::AddressId;
use super::closure::{CLOSURES, Closure};
use super::deferral::{DEFERRALS, Deferral, defer_acknowledgements};
use super::departures::{Departures, find_departures};
use super::failures::{FAILURES, FailurePeriod};
use super::old_epochs::is_paused;
use super::progress::{FetchState, PROGRESS, Query, QueryResult};
use super::receiver::Receiver;
use super::report::PollMode;
use super::retry_schedule::RetrySchedule;
use super::withheld_parts::{list_released_acknowledgements, release_parts};
use crate::inbox::{Mailbox, MailboxSecrets};

/// The range, in epochs, of the time after which a routine poll becomes a full one.
const FULL_POLL_INTERVAL: std::ops::Range<f64> = 0.25..0.5;

/// For how long a routine fetch that cannot become complete does not repeat one of [`FetchState::last_queries`].
const MIN_QUERY_INTERVAL: Duration = Duration::from_mins(1);

/// For how long the repetition of such a query yields its relay to the other addresses of a round.
const LOW_PRIORITY_DURATION: Duration = Duration::from_mins(5);

/// An epoch that expires within this many epochs gets its relays first, and only a full poll waits for its messages.
pub(super) const EXPIRY_MARGIN_EPOCHS: u32 = 2;

/// Why an address is fetched.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    Poll(PollMode),
    /// The [preparation](super::preparation) of a circuit.
    Prepare,
    Follow {
        /// The time until the next round, for which pushes are received.
        interval: Duration,
        /// Whether the last round has subscribed to the same addresses.
        is_renewal: bool,
    },
}

impl Purpose {
    /// Returns the newest epoch that is asked at `time`. A routine poll omits one that accepts puts but has no saved
    /// message yet, whose storage relays were its guards until the puts opened.
    pub(super) fn get_newest_epoch(self, calendar: Calendar, time: Timestamp) -> Epoch {
        match self {
            Self::Poll(PollMode::Routine) => calendar.get_newest_polled_epoch(time),
            _ => calendar.get_newest_open_epoch(time),
        }
    }
}

/// Which relays are asked before any fragment is seen.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Scope {
    /// This many from the top of the preference list.
    Top(usize),
    /// Every candidate.
    All,
}

/// Returns the addresses of `mailbox` that can hold a message at `now`, newest first.
pub(super) fn list_addresses(
    mailbox: &Mailbox,
    calendar: Calendar,
    now: Timestamp,
) -> impl Iterator<Item = AddressId> + use<> {
    let (mailbox_id, newest_epoch) = (mailbox.id, calendar.get_newest_open_epoch(now));
    let first_epoch = mailbox.first_epoch.max(calendar.get_oldest_retained_epoch(now));
    let last_epoch = mailbox.last_epoch.unwrap_or(newest_epoch).min(newest_epoch);
    (first_epoch.0..=last_epoch.0).rev().map(move |epoch| AddressId { mailbox_id, epoch: Epoch(epoch) })
}

/// Returns the plans of the addresses that satisfy `is_selected`, except those that are closed and owe nothing.
pub(super) fn load_plans(
    receiver: &Receiver<'_>,
    purpose: Purpose,
    is_selected: impl Fn(&AddressId) -> bool,
) -> Result<Vec<Plan>, StoreError> {
    let (directory, now, calendar) =
        (receiver.router().get_directory(), receiver.router().now(), receiver.parameters().calendar);
    let is_due = |address: &AddressId| address.epoch <= purpose.get_newest_epoch(calendar, now);
    let (mut plans, searches) = receiver.store().read(|transaction| {
        let mut plans = Vec::new();
        let acknowledgements = &mut list_released_acknowledgements(transaction)?;
        for mailbox in receiver.inbox.list_mailboxes(transaction)? {
            for address in list_addresses(&mailbox, calendar, now).filter(&is_selected).filter(is_due) {
                let entries = acknowledgements.extract_if(.., |entry| entry.address == address).collect();
                plans.extend(Plan::read_state(receiver, transaction, &mailbox, address, entries, &directory, now)?);
            }
        }
        Ok::<_, StoreError>((plans, receiver.inbox.list_due_searches(transaction, now)?))
    })?;
    select_relistings(&mut plans, calendar);
    let mut rng = receiver.router().fork_rng();
    for plan in &mut plans {
        let is_deferral_due =
            plan.deferral.as_ref().is_some_and(|deferral| deferral.get_remaining_delay(receiver).is_zero());
        // A poll cannot rely on hints until a full one has followed the due time of each search.
        let is_unsearched =
            |&(id, deadline): &(_, _)| id == plan.address.mailbox_id && plan.progress.last_full_poll < Some(deadline);
        plan.has_due_search = matches!(purpose, Purpose::Poll(_)) && searches.iter().any(is_unsearched);
        plan.select_requests(purpose, rng.random_range(FULL_POLL_INTERVAL), is_deferral_due);
    }
    Ok(plans)
}

/// Lets the oldest address whose relisting is due start it. Two would share their relays. One with a deferral continues.
fn select_relistings(plans: &mut Vec<Plan>, calendar: Calendar) {
    let may_start = |plan: &&Plan| {
        plan.is_relisting
            && plan
                .closure
                .as_ref()
                .is_some_and(|closure| closure.may_start_relisting(calendar, plan.address.epoch, plan.now))
    };
    let first_plan = plans.iter().filter(may_start).min_by_key(|plan| (plan.deferral.is_none(), plan.address.epoch));
    let first_address = first_plan.map(|plan| plan.address);
    plans.retain_mut(|plan| {
        plan.is_relisting &= Some(plan.address) == first_address || plan.deferral.is_some();
        !plan.is_dormant()
    });
}

/// The inputs of one fetch, all from one instant and one directory version.
#[derive(Clone)]
pub(crate) struct Plan {
    pub address: AddressId,
    pub mailbox: Mailbox,
    pub secrets: MailboxSecrets,
    pub key: Arc<EpochKey>,
    pub directory: Arc<DirectoryView>,
    pub group: PlacementGroup,
    pub placement: Arc<Placement>,
    pub now: Timestamp,
    pub progress: FetchState,
    /// Present if the address is closed, and unread members may have an envelope.
    closure: Option<Closure>,
    /// Whether it is closed and listed all the same. Departures then make no poll incomplete.
    pub(super) is_relisting: bool,
    pub(super) departures: Departures,
    /// Present if the last fetch has failed.
    pub(super) failure_period: Option<FailurePeriod>,
    /// Whether its epoch has ended, and it needs no listing now.
    pub(super) is_paused: bool,
    /// The queued acknowledgements that are due.
    pub acknowledgements: Vec<Acknowledgement>,
    pub scope: Scope,
    /// Whether the relays with a final response and the inactive members may be asked too, because an envelope is
    /// pending or may be unseen.
    pub is_exhaustive: bool,
    /// For how long a subscription receives pushes. Absent for a poll.
    pub push_duration: Option<Duration>,
    /// Whether it is a subscription that the first choices already have.
    pub is_renewal: bool,
    /// Whether the caller requested a full poll.
    pub is_explicit: bool,
    /// Whether no full poll has followed the due time of a search for a gap.
    has_due_search: bool,
    /// Whether the guards of a reply are deferred, so that it needs no others.
    pub avoids_reply_guards: bool,
    /// Whether it sends the acknowledgements that its deferral has withheld.
    pub releases_acknowledgements: bool,
    /// The relays that this fetch must not ask.
    pub deferral: Option<Deferral>,
    /// The stored deferral, if it no longer applies. This fetch completes what it left undone.
    pub ended_deferral: Option<Deferral>,
}

impl Plan {
    /// Decides what to ask. A routine poll becomes a full one `full_poll_interval` epochs after the last.
    fn select_requests(&mut self, purpose: Purpose, full_poll_interval: f64, is_deferral_due: bool) {
        self.is_explicit = matches!(purpose, Purpose::Poll(PollMode::Full | PollMode::Immediate));
        if let Purpose::Follow { interval, is_renewal } = purpose {
            self.push_duration = (!self.mailbox.is_published && !self.is_past_cutoff()).then_some(interval);
            self.is_renewal = is_renewal && self.is_subscription();
        }
        let is_retry_due = self.is_explicit || self.progress.pending_retry.is_due(self.now);
        self.is_exhaustive = self.needs_retry() && is_retry_due;
        let repeats_all = self.is_explicit || self.failure_period.is_some();
        self.acknowledgements.retain(|entry| repeats_all || entry.retry.is_due(self.now));
        self.is_paused &= !(self.is_explicit || self.has_due_search || self.has_unfinished_listing());
        self.scope = self.select_scope(full_poll_interval);
        if is_deferral_due && !self.is_idle() {
            self.end_deferral();
        }
    }

    /// Returns whether the stored state or the directory shows that the last listing may have missed an envelope.
    fn has_unfinished_listing(&self) -> bool {
        !self.progress.pending.is_empty()
            || self.departures.may_hide_messages
            || self.failure_period.is_some()
            || self.needs_deferred_fetch()
            || self.has_unlisted_holders()
    }

    /// Returns whether an envelope is pending, or inactive members may hide one and are not all postponed.
    fn needs_retry(&self) -> bool {
        let mut inactive_members =
            self.placement.members.iter().filter(|&&relay| !is_relay_active(&self.directory, relay));
        !self.progress.pending.is_empty()
            || (self.departures.may_hide_messages && !inactive_members.all(|&relay| self.is_postponed(relay)))
    }

    /// Returns whether a single fetch since the cutoff has had enough final responses to see every saved envelope.
    pub(super) fn is_listed(&self) -> bool {
        self.is_past_cutoff() && self.progress.last_full_poll >= Some(self.get_put_cutoff())
    }

    /// Returns whether an earlier final response of `relay` still shows that it has no unseen envelope.
    pub(super) fn has_final_response(&self, relay: RelayIndex) -> bool {
        self.is_listed() && self.progress.final_relays.contains(&relay)
    }

    /// Returns whether `relay` is asked only once the other responses show that the fetch can become complete.
    pub(super) fn is_postponed(&self, relay: RelayIndex) -> bool {
        let is_backing_off = self.departures.may_hide_messages && !self.progress.pending_retry.is_due(self.now);
        !self.is_explicit
            && self.was_queried_within(relay, if is_backing_off { Duration::MAX } else { MIN_QUERY_INTERVAL })
    }

    /// Returns whether every other address of a round has precedence at `relay`.
    pub(super) fn has_low_priority(&self, relay: RelayIndex) -> bool {
        self.is_postponed(relay) || self.was_queried_within(relay, LOW_PRIORITY_DURATION)
    }

    /// Returns when the active `relay` has last listed the address in an incomplete fetch, if that spares a request
    /// before the cutoff.
    pub(super) fn find_recent_listing_time(&self, relay: RelayIndex) -> Option<Timestamp> {
        let query = self.find_query(relay, MIN_QUERY_INTERVAL).filter(|query| query.result != QueryResult::Departed)?;
        (!(self.is_explicit || self.has_due_search || self.is_past_cutoff())).then_some(query.time)
    }

    /// Ignores a listing before the cutoff.
    fn was_queried_within(&self, relay: RelayIndex, duration: Duration) -> bool {
        self.find_query(relay, duration)
            .is_some_and(|query| query.result == QueryResult::Departed || query.time >= self.get_put_cutoff())
    }

    /// Returns the query of `relay` within `duration`, unless an envelope is pending or the epoch is about to expire.
    fn find_query(&self, relay: RelayIndex, duration: Duration) -> Option<&Query> {
        let is_recent = |query: &&Query| {
            query.time <= self.now
                && self.now.saturating_duration_since(query.time) < duration
                && (query.result != QueryResult::Departed) == is_relay_active(&self.directory, relay)
        };
        let query = self.progress.last_queries.get(&relay).filter(is_recent);
        query.filter(|_| self.progress.pending.is_empty() && !self.is_near_expiry())
    }

    /// Returns the relays that are no longer members because they have handed their fragments over. It may repeat one.
    pub(super) fn list_former_members(&self) -> impl Iterator<Item = RelayIndex> {
        let relays = self.placement.put_candidates.iter().chain(&self.placement.paid_members).copied();
        relays.filter(|&relay| self.directory.get_relay(relay).is_some_and(RelayEntry::has_handed_over))
    }

    /// Returns whether a directory that is newer than this plan's could have let other relays hide a message.
    pub(super) fn may_have_unknown_holders(&self) -> bool {
        self.directory.timestamp() < self.get_put_cutoff()
    }

    /// Examines the inactive members that are not `is_listed`. `repair_time` is absent until a member has reported it.
    pub(super) fn find_departures(
        &self,
        is_listed: impl Fn(RelayIndex) -> bool,
        is_silent: impl Fn(RelayIndex) -> bool,
        repair_time: Option<Timestamp>,
    ) -> Departures {
        // A final listing has seen every saved envelope, whatever became of it later.
        if self.progress.is_closed || self.is_listed() {
            return Departures::default();
        }
        let repair_time = repair_time.unwrap_or_else(|| {
            // A poll without any report is incomplete whatever it assumes, unless fewer than k members are active.
            let active_members = self.placement.members.iter().filter(|&&relay| self.directory.is_relay_active(relay));
            match active_members.count() >= self.coding().required_count.into() {
                true => self.directory.timestamp() - REPAIR_DURATION,
                false => Timestamp(0),
            }
        });
        // The creation time of the mailbox is from an uncorrected clock, and so excludes no departure.
        let put_opening = self.directory.parameters().calendar.get_put_opening(self.address.epoch);
        find_departures(&self.directory, &self.placement, is_listed, is_silent, put_opening, repair_time)
    }

    /// Returns the priority of its requests after a refusal.
    pub(super) fn get_priority(&self) -> Priority {
        if self.is_explicit || self.is_near_expiry() {
            return Priority::Foreground;
        }
        self.failure_period.map_or(Priority::Background, |period| period.get_priority(self.now))
    }

    /// Returns whether the address is closed, owes nothing and is not relisted.
    fn is_dormant(&self) -> bool {
        self.progress.is_closed && !self.is_relisting && self.acknowledgements.is_empty() && self.deferral.is_none()
    }

    /// Returns whether there is nothing to send.
    pub(super) fn is_idle(&self) -> bool {
        self.scope == Scope::Top(0) && self.acknowledgements.is_empty()
    }

    pub(super) fn is_subscription(&self) -> bool {
        self.push_duration.is_some()
    }

    /// Lets the fetch ask the deferred relays.
    pub(crate) fn end_deferral(&mut self) {
        let Some(deferral) = self.deferral.take() else { return };
        if deferral.needs_fetch() && matches!(self.scope, Scope::Top(1..)) {
            self.scope = Scope::Top(self.coding().fragment_count.into());
        }
        self.is_exhaustive |= deferral.may_hide_messages && self.needs_retry();
        if self.is_exhaustive && self.scope != Scope::Top(0) {
            self.scope = Scope::All;
        }
        self.ended_deferral = Some(deferral);
    }

    /// Reduces a deferred fetch that cannot wait to the acknowledgements of the relays that are not deferred, unless the
    /// others may hide a message or keep one. A deferred holder then gets its tombstone from its peers, and no receipt.
    pub(super) fn release_acknowledgements(&mut self) {
        let deferral = self.deferral.as_ref().or(self.ended_deferral.as_ref());
        let Some(deferral) = deferral.filter(|deferral| self.can_omit_relays(deferral)).cloned() else {
            return self.end_deferral();
        };
        self.ended_deferral = None;
        self.deferral = Some(Deferral { withholds_acknowledgements: false, ..deferral });
        (self.scope, self.departures) = (Scope::Top(0), Departures::default());
        (self.releases_acknowledgements, self.is_exhaustive) = (true, false);
    }

    /// Returns whether no message needs the relays of `deferral`, for its delivery or for its deletion.
    fn can_omit_relays(&self, deferral: &Deferral) -> bool {
        let is_holder = |relay: &&RelayIndex| {
            self.is_first_choice(**relay) || self.acknowledgements.iter().any(|entry| entry.relay == **relay)
        };
        let envelopes = self.acknowledgements.iter().into_group_map_by(|entry| entry.envelope_id);
        !deferral.may_hide_messages
            && deferral.relays.iter().filter(is_holder).count() < self.coding().required_count.into()
            && envelopes.values().all(|entries| entries.iter().any(|entry| !deferral.relays.contains(&entry.relay)))
    }

    /// Returns whether `relay` is an active member without a final response.
    pub(super) fn is_unread_candidate(&self, relay: RelayIndex) -> bool {
        is_relay_active(&self.directory, relay) && !self.has_final_response(relay)
    }

    /// Returns how many unread candidates a complete listing may omit.
    pub(super) fn count_deferrable_candidates(&self) -> usize {
        usize::from(self.coding().required_count) - 1 - self.departures.unconfirmed_count
    }

    pub(crate) fn is_deferred(&self, relay: RelayIndex) -> bool {
        self.deferral.as_ref().is_some_and(|deferral| deferral.relays.contains(&relay))
    }

    /// Returns whether a fetch has asked the other relays since the cutoff, so that only the deferred fetch is left.
    pub(crate) fn is_awaiting_deferred_fetch(&self) -> bool {
        !self.is_unfetched() && self.deferral.as_ref().is_some_and(Deferral::needs_fetch)
    }

    pub(crate) fn needs_deferred_fetch(&self) -> bool {
        self.deferral.iter().chain(&self.ended_deferral).any(Deferral::needs_fetch)
    }

    fn read_state(
        receiver: &Receiver<'_>,
        transaction: &mut dyn Transaction,
        mailbox: &Mailbox,
        address: AddressId,
        mut acknowledgements: Vec<Acknowledgement>,
        directory: &Arc<DirectoryView>,
        now: Timestamp,
    ) -> Result<Option<Self>, StoreError> {
        let progress = PROGRESS.get(transaction, &address)?.unwrap_or_default();
        // An inactive relay may still run, so it gets one attempt.
        acknowledgements
            .retain(|entry| is_relay_active(directory, entry.relay) || entry.retry == RetrySchedule::default());
        let deferral = DEFERRALS.get(transaction, &address)?;
        let is_settled = acknowledgements.is_empty() && deferral.is_none();
        let closure = match progress.is_closed && progress.final_listing_time.is_some() {
            true => Some(CLOSURES.get(transaction, &address)?.unwrap_or_default()),
            false => None,
        };
        let is_reopened = closure.as_ref().is_some_and(|closure| closure.has_returned_holders(directory));
        let closure = closure.filter(|_| !is_reopened);
        let is_relisting = closure.as_ref().is_some_and(|closure| closure.is_relisting_due(now));
        if progress.is_closed && is_settled && !is_reopened && !is_relisting {
            return Ok(None);
        }
        let Some(secrets) = receiver.inbox.get_secrets(transaction, address.mailbox_id)? else { return Ok(None) };
        let oldest_epoch = directory.parameters().calendar.get_oldest_retained_epoch(now);
        let derive_key = || secrets.secret.derive_epoch_key(directory.network_id(), address.epoch);
        let key = receiver.key_cache.get_or_derive_key(address, oldest_epoch, derive_key);
        let group = compute_placement_group(address.epoch, &key.address(), directory.parameters().group_count);
        let placement = directory.get_placement(address.epoch, group);
        let mut plan = Self {
            placement,
            closure,
            is_relisting,
            departures: Departures::default(),
            failure_period: FAILURES.get(transaction, &address)?,
            is_paused: is_paused(transaction, directory.parameters().calendar, address, now)?,
            is_exhaustive: false,
            push_duration: None,
            is_renewal: false,
            is_explicit: false,
            has_due_search: false,
            ended_deferral: None,
            avoids_reply_guards: false,
            releases_acknowledgements: false,
            scope: Scope::Top(0),
            deferral,
            address,
            mailbox: *mailbox,
            secrets,
            key,
            directory: Arc::clone(directory),
            group,
            now,
            progress,
            acknowledgements,
        };
        if is_reopened || (!plan.progress.is_closed && plan.is_final_listing_outdated()) {
            plan.progress.is_closed = false;
            plan.progress.clear_final_responses(plan.get_put_cutoff());
        }
        plan.departures = plan.find_departures(|_| false, |_| false, plan.progress.repair_time);
        Ok(Some(plan))
    }

    /// Returns whether the directory shows possible holders that the stored final responses do not account for.
    fn is_final_listing_outdated(&self) -> bool {
        let FetchState { final_relays, final_listing_time, .. } = &self.progress;
        let has_newer_candidates =
            !self.may_have_unknown_holders() && *final_listing_time < Some(self.get_put_cutoff());
        // A member without a final response may have handed an unseen fragment over to a relay with one.
        self.list_former_members().any(|relay| !final_relays.contains(&relay))
            || (self.is_listed() && has_newer_candidates && !self.progress.is_exhausted(&self.placement, self.coding()))
    }

    fn select_scope(&self, full_poll_interval: f64) -> Scope {
        let Coding { required_count, fragment_count } = self.coding();
        if self.is_relisting {
            Scope::All
        } else if self.progress.is_closed || self.is_paused {
            Scope::Top(0)
        } else if self.is_past_cutoff() {
            let is_open = self.is_explicit
                || self.needs_deferred_fetch()
                || !self.progress.is_exhausted(&self.placement, self.coding());
            let is_due =
                |relay| self.needs_deferred_fetch() || !(self.departures.may_hide_messages && self.is_postponed(relay));
            if is_open && self.list_relays().into_iter().any(is_due) { Scope::All } else { Scope::Top(0) }
        } else if self.is_explicit
            || self.is_exhaustive
            || self.has_due_search
            || self.is_full_poll_due(full_poll_interval)
            || self.has_unlisted_holders()
        {
            Scope::All
        } else if self.is_subscription() {
            Scope::Top(fragment_count.into())
        } else {
            // The fewest holders of which one is sure to be honest.
            Scope::Top((fragment_count - required_count + 1).into())
        }
    }

    fn is_full_poll_due(&self, interval_epochs: f64) -> bool {
        let calendar = self.directory.parameters().calendar;
        let first_use = self.mailbox.created_at.max(calendar.get_start(self.address.epoch));
        let elapsed_ms = self.now.0.abs_diff(self.progress.last_full_poll.unwrap_or(first_use).0);
        elapsed_ms as f64 >= calendar.epoch_ms as f64 * interval_epochs
    }

    /// Returns whether k candidates are active that the last full poll did not list, because they were absent or
    /// its directory was old. They may hold a message whose hint that poll has used up.
    fn has_unlisted_holders(&self) -> bool {
        let Some(poll_time) = self.progress.last_full_poll else { return false };
        let is_unlisted = |relay: &RelayIndex| !self.progress.listed_relays.contains(relay);
        let entries =
            self.list_relays().into_iter().filter(is_unlisted).filter_map(|relay| self.directory.get_relay(relay));
        let existed = |entry: &&RelayEntry| entry.activity_changes.first() <= Some(&poll_time);
        entries.filter(existed).count() >= self.coding().required_count.into()
    }

    /// Returns whether a fragment that a relay outside the first n had at `time` may be unseen.
    pub(crate) fn is_hint_new(&self, time: Timestamp) -> bool {
        let put_opening = self.directory.parameters().calendar.get_put_opening(self.address.epoch);
        // The creation time of the mailbox is from an uncorrected clock, and so excludes no hint.
        let listed_until = self.progress.last_full_poll.unwrap_or(put_opening);
        listed_until < time || listed_until > self.now
    }

    pub(crate) fn coding(&self) -> Coding {
        self.directory.parameters().coding
    }

    pub(super) fn get_put_cutoff(&self) -> Timestamp {
        self.directory.parameters().calendar.get_put_cutoff(self.address.epoch)
    }

    pub(crate) fn is_past_cutoff(&self) -> bool {
        self.now >= self.get_put_cutoff()
    }

    /// Returns whether the address is open and has no final response yet.
    pub(crate) fn is_unfetched(&self) -> bool {
        !self.progress.is_closed && self.progress.final_relays.is_empty()
    }

    /// Returns whether no poll since the cutoff has proved that every saved message was seen.
    pub(super) fn may_have_unseen_messages(&self) -> bool {
        let is_listed = self.is_listed() && self.progress.pending.is_empty() && !self.may_have_unknown_holders();
        !self.progress.is_closed && (!is_listed || self.departures.may_hide_messages)
    }

    /// Returns whether the device may not poll again before the epoch expires.
    pub(crate) fn is_near_expiry(&self) -> bool {
        self.directory.parameters().calendar.expires_within(self.address.epoch, EXPIRY_MARGIN_EPOCHS, self.now)
    }

    /// Returns whether the epoch had ended when the mailbox was created. Nobody has used such an address, unless the
    /// device's clock was ahead, so linking it reveals nothing.
    pub(crate) fn predates_mailbox(&self) -> bool {
        (self.get_put_cutoff()..=self.now).contains(&self.mailbox.created_at)
    }

    /// Returns whether `relay` is among the first n of the preference list, which hold every envelope without a hedge.
    pub(crate) fn is_first_choice(&self, relay: RelayIndex) -> bool {
        self.placement.preference_list.iter().take(self.coding().fragment_count.into()).any(|other| *other == relay)
    }

    /// Returns whether this plan needs the response of a relay that was not an active member in `old_directory`.
    pub(crate) fn has_returned_candidate(&self, old_directory: &DirectoryView) -> bool {
        let old_members = &old_directory.get_placement(self.address.epoch, self.group).members;
        let was_candidate = |relay| is_relay_active(old_directory, relay) && old_members.contains(&relay);
        let has_returned = |relay| is_relay_active(&self.directory, relay) && !was_candidate(relay);
        self.scope == Scope::All && self.list_relays().into_iter().any(has_returned)
    }

    /// Returns the members that the fetch may ask, the most likely holders first.
    pub(crate) fn list_relays(&self) -> Vec<RelayIndex> {
        let Placement { preference_list, members, .. } = &*self.placement;
        let relays = preference_list.iter().chain(members.iter().filter(|relay| !preference_list.contains(relay)));
        let (mut relays, inactive_relays): (Vec<_>, Vec<_>) =
            relays.partition(|&&relay| is_relay_active(&self.directory, relay));
        match self.is_exhaustive {
            true => relays.extend(inactive_relays),
            false => relays.retain(|&relay| !self.has_final_response(relay)),
        }
        relays
    }

    /// Stores `progress`, and closes the epoch if nothing more can arrive. Only a directory that is newer than the
    /// cutoff lists all put candidates.
    pub(crate) fn save_progress(
        &mut self,
        receiver: &Receiver<'_>,
        mut progress: FetchState,
    ) -> Result<(), StoreError> {
        let mut closure = None;
        if !progress.is_closed && !self.may_have_unknown_holders() && !self.needs_deferred_fetch() {
            if progress.is_exhausted(&self.placement, self.coding()) {
                // A pending envelope stays so until it expires, because its sender may seal the message again.
                progress = FetchState { is_closed: true, pending: progress.pending, ..FetchState::default() };
            } else if progress.pending.is_empty() && progress.final_listing_time >= Some(self.get_put_cutoff()) {
                let final_listing_time = progress.final_listing_time;
                closure = final_listing_time.map(|time| self.build_closure(receiver, &progress.final_relays, time));
                progress = FetchState { is_closed: true, final_listing_time, ..FetchState::default() };
            }
        }
        self.write_progress(receiver, progress, closure)
    }

    /// Schedules the next relisting, after one that has found nothing pending. `final_relays` is absent if it was incomplete.
    pub(super) fn save_relisting(
        &mut self,
        receiver: &Receiver<'_>,
        final_relays: Option<BTreeSet<RelayIndex>>,
    ) -> Result<(), StoreError> {
        let calendar = self.directory.parameters().calendar;
        let postpone =
            |closure: Closure| closure.postpone_relisting(calendar, self.now, &mut receiver.router().fork_rng());
        let closure = match final_relays {
            Some(relays) => Some(self.build_closure(receiver, &relays, self.directory.timestamp())),
            None => self.closure.clone().map(postpone),
        };
        self.write_progress(receiver, self.progress.clone(), closure)
    }

    fn build_closure(
        &self,
        receiver: &Receiver<'_>,
        final_relays: &BTreeSet<RelayIndex>,
        listing_time: Timestamp,
    ) -> Closure {
        let unread_members =
            self.placement.members.iter().copied().filter(|relay| !final_relays.contains(relay)).collect();
        let rng = &mut receiver.router().fork_rng();
        Closure::new(&self.directory, self.address.epoch, unread_members, (listing_time, self.now), rng)
    }

    fn write_progress(
        &mut self,
        receiver: &Receiver<'_>,
        progress: FetchState,
        closure: Option<Closure>,
    ) -> Result<(), StoreError> {
        if progress != self.progress || closure.is_some() {
            receiver.store().write(|transaction| {
                if progress.is_closed && release_parts(transaction, self.address)? {
                    defer_acknowledgements(receiver, transaction, self.address)?;
                }
                closure.iter().try_for_each(|closure| CLOSURES.put(transaction, &self.address, closure))?;
                PROGRESS.put(transaction, &self.address, &progress)
            })?;
            self.progress = progress;
        }
        Ok(())
    }
}

fn is_relay_active(directory: &DirectoryView, relay: RelayIndex) -> bool {
    directory.is_relay_active(relay)
}
