//! Fetches that start together. Polls, subscriptions and deferred fetches all run as a [`FetchRound`].

use std::sync::Arc;
use std::time::Duration;

use futures::future::{try_join, try_join_all};
use gullwing_protocol::directory::{DirectoryView, RelayIndex};
use gullwing_protocol::time::Timestamp;
use gullwing_routing::{CheckedTime, ClockReading, Priority};
use gullwing_runtime::store::StoreError;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use super::address::AddressId;
use super::address_fetch::{AddressFetch, receive_pushes};
use super::assignment::{RecentRelayRoles, Schedule, assign_relays, list_destinations, schedule_plans};
use super::deferral::{DEFERRALS, Deferral, sample_delay};
use super::old_epochs::{PAUSE_ENDS, draw_pause_end};
use super::plan::{Plan, Purpose, Scope, load_plans};
use super::receiver::Receiver;
use super::replacement_holders::redirect_acknowledgements;
use super::reply_phase::ReplyPhase;
use super::report::{FetchReport, IncompleteCause, PollMode};
use super::time_limit::TimeLimit;

/// The directory intervals between two comparisons of a stale directory, as during an outage of the validators.
const STALE_COMPARISON_INTERVAL_COUNT: u32 = 60;

/// The longest time by which a preparation can prolong its poll.
const PREPARATION_TIMEOUT: Duration = Duration::from_secs(3);

/// By how much two readings of the same time differ.
const MAX_READING_ERROR: Duration = Duration::from_millis(5);

pub(super) struct FetchRound<'a> {
    receiver: &'a Receiver<'a>,
    purpose: Purpose,
    /// The directory and the time of the plans.
    directory: Arc<DirectoryView>,
    planned_at: Timestamp,
    opened_at: ClockReading,
    /// Whether it omits the listing of an open address.
    has_paused_address: bool,
    fetches: Vec<AddressFetch<'a>>,
    /// A fetch that only prepares a circuit, and whose result does not matter.
    preparation: Option<Box<AddressFetch<'a>>>,
    /// The addresses, fetched or not, at which inactive relays may hide a message.
    departed_addresses: Vec<AddressId>,
}

impl<'a> FetchRound<'a> {
    /// Plans the addresses that satisfy `is_selected`, and stores which relays each defers. Sends nothing yet.
    pub(super) fn open(
        receiver: &'a Receiver<'a>,
        purpose: Purpose,
        is_selected: impl Fn(&AddressId) -> bool,
    ) -> Result<Self, StoreError> {
        Self::open_with_plans(receiver, purpose, is_selected, |_| {})
    }

    /// Like [`Self::open`], after `edit_plan` has changed each stored plan.
    pub(super) fn open_with_plans(
        receiver: &'a Receiver<'a>,
        purpose: Purpose,
        is_selected: impl Fn(&AddressId) -> bool,
        edit_plan: impl FnMut(&mut Plan),
    ) -> Result<Self, StoreError> {
        let (mut round, mut plans) = Self::load(receiver, purpose, is_selected)?;
        plans.iter_mut().for_each(edit_plan);
        let avoids_overlaps = receiver.router().options().avoids_overlaps;
        let Schedule { plans, due_epoch, mut needs_assignment } =
            schedule_plans(plans, purpose, !avoids_overlaps, receiver.parameters().calendar, round.planned_at);
        let reply_phase = ReplyPhase::default();
        // Opening a fetch records its guard and its middle as contacts.
        for (plan, phase) in plans {
            let phase = if avoids_overlaps { phase } else { Some((plan.address.epoch + 1).phase()) };
            let substitute = phase.and_then(|phase| receiver.router().find_substitute_phase(phase, plan.address.epoch));
            // The substitute may store another address of the round.
            needs_assignment |= substitute.is_some() && avoids_overlaps;
            round.fetches.push(AddressFetch::open(receiver, plan, substitute.or(phase), reply_phase.clone()));
        }
        round.divide_halves();
        if needs_assignment {
            let list_overlaps = |fetch: &AddressFetch<'_>| {
                list_destinations(&fetch.plan).filter_map(|relay| Some((relay, fetch.get_overlap(relay)?))).collect()
            };
            // An immediate poll may ask any relay of some addresses, so its reply must be able to use either phase.
            let is_immediate = purpose == Purpose::Poll(PollMode::Immediate);
            let forwarding_epoch = receiver.parameters().calendar.get_newest_open_epoch(round.planned_at) + 1;
            let delivery_epoch = if is_immediate { Some(forwarding_epoch) } else { due_epoch };
            let roles = RecentRelayRoles {
                overlaps: round.fetches.iter().map(list_overlaps).collect(),
                reply_guard_operators: receiver.router().list_reply_guard_operators(delivery_epoch),
            };
            let plans: Vec<_> = round.fetches.iter().map(|fetch| &fetch.plan).collect();
            let deferred_relays = assign_relays(&plans, &roles, due_epoch.is_some());
            for (index, (fetch, relays)) in round.fetches.iter_mut().zip(deferred_relays).enumerate() {
                // A deferred fetch would follow at once, and only add a round trip.
                let candidate_count = relays.iter().filter(|&&relay| fetch.plan.is_unread_candidate(relay)).count();
                if is_immediate && candidate_count > fetch.plan.count_deferrable_candidates() {
                    fetch.plan.end_deferral();
                    continue;
                }
                let may_ask_reply_guards =
                    is_immediate || (index == 0 && due_epoch.is_some()) || fetch.plan.is_near_expiry();
                fetch.plan.avoids_reply_guards = !may_ask_reply_guards;
                defer_relays(receiver, &mut fetch.plan, relays)?;
            }
        }
        if purpose == Purpose::Poll(PollMode::Routine) {
            round.open_preparation()?;
        }
        Ok(round)
    }

    /// Adds a fetch of the next epoch if one is due, and no relay could then have two roles.
    fn open_preparation(&mut self) -> Result<(), StoreError> {
        let (receiver, router, calendar) = (self.receiver, self.receiver.router(), self.receiver.parameters().calendar);
        let Some(epoch) = receiver.preparations.lock().record_poll(calendar, self.planned_at, || router.fork_rng())
        else {
            return Ok(());
        };
        if self.fetches.iter().any(|fetch| fetch.plan.address.epoch + 1 != epoch)
            || router.find_substitute_phase(calendar.get_forwarding_phase(self.planned_at), epoch).is_some()
        {
            return Ok(());
        }
        let mailboxes = receiver.list_mailboxes()?;
        let address = receiver.preparations.lock().take_address(epoch, &mailboxes);
        let plan = load_plans(receiver, Purpose::Prepare, |other| Some(*other) == address)?.pop();
        self.preparation = plan.map(|plan| Box::new(AddressFetch::open(receiver, plan, None, ReplyPhase::default())));
        Ok(())
    }

    /// Plans a fetch to `address` alone, which asks its deferred relays. If `prefers_release`, it asks them only if they
    /// may hide a message.
    pub(super) fn open_deferred(
        receiver: &'a Receiver<'a>,
        mode: PollMode,
        address: AddressId,
        prefers_release: bool,
    ) -> Result<Self, StoreError> {
        let (mut round, plans) = Self::load(receiver, Purpose::Poll(mode), |other| *other == address)?;
        for mut plan in plans {
            if prefers_release {
                plan.release_acknowledgements()
            } else {
                plan.end_deferral()
            }
            round.fetches.push(AddressFetch::open(receiver, plan, None, ReplyPhase::default()));
        }
        round.divide_halves();
        Ok(round)
    }

    /// Returns a round without fetches, and the plans that have something to send.
    fn load(
        receiver: &'a Receiver<'a>,
        purpose: Purpose,
        is_selected: impl Fn(&AddressId) -> bool,
    ) -> Result<(Self, Vec<Plan>), StoreError> {
        let opened_at = receiver.router().read_clocks();
        let (directory, planned_at) = (receiver.router().get_directory(), receiver.router().now());
        redirect_acknowledgements(receiver)?;
        let mut plans = load_plans(receiver, purpose, is_selected)?;
        let departed_plans = plans.iter().filter(|plan| plan.departures.may_hide_messages);
        let departed_addresses = departed_plans.map(|plan| plan.address).collect();
        let has_paused_address = plans.iter().any(|plan| plan.is_paused && !plan.progress.is_closed);
        for mut plan in plans.extract_if(.., |plan| plan.is_idle()) {
            if plan.deferral.take().is_some() {
                receiver.store().write(|transaction| DEFERRALS.delete(transaction, &plan.address))?;
            }
            // A newer directory may be all that closing the epoch was waiting for.
            plan.save_progress(receiver, plan.progress.clone())?;
        }
        Ok((
            Self {
                receiver,
                purpose,
                directory,
                planned_at,
                opened_at,
                has_paused_address,
                fetches: Vec::with_capacity(plans.len()),
                preparation: None,
                departed_addresses,
            },
            plans,
        ))
    }

    /// Fetches, commits and acknowledges what the relays hold now. A subscription receives pushes while other fetches
    /// are still fetching.
    pub(super) async fn fetch_messages(&mut self, limit: TimeLimit) -> Result<FetchReport, StoreError> {
        // Each fetch holds a receiver until it has fetched.
        let active_fetches = &watch::Sender::new(());
        let start_time = self.planned_at;
        let fetches = self.fetches.iter_mut().map(|fetch| {
            let registration = active_fetches.subscribe();
            async move {
                fetch.fetch_messages(limit).await?;
                fetch.record_outcome(start_time)?;
                drop(registration);
                receive_pushes(std::slice::from_mut(fetch), active_fetches.closed()).await
            }
        });
        let preparation = self.preparation.take().map(|mut fetch| {
            let limit = TimeLimit::new(limit.get_remaining_time().min(PREPARATION_TIMEOUT), false);
            Box::pin(async move { fetch.fetch_messages(limit).await })
        });
        try_join(try_join_all(fetches), try_join_all(preparation)).await?;
        Ok(self.end_attempt())
    }

    /// Returns the time until the relays that a fetch has missed may be asked again, if there are any.
    pub(super) fn draw_retry_delay(&self) -> Option<Duration> {
        let plans = self.fetches.iter().filter(|fetch| fetch.should_retry()).map(|fetch| &fetch.plan);
        let retries = plans.filter_map(|plan| Some((plan.failure_period?.recent_count, plan.is_explicit)));
        let (failure_count, is_explicit) = retries.min()?;
        let priority = if is_explicit { Priority::Foreground } else { Priority::Background };
        Some(self.receiver.router().draw_retry_delay(priority, failure_count))
    }

    /// Asks the relays that a fetch has missed again, and returns the result of the whole round.
    pub(super) async fn retry_missed_relays(&mut self, limit: TimeLimit) -> Result<FetchReport, StoreError> {
        let start_time = self.receiver.router().now();
        let fetches = self.fetches.iter_mut().filter(|fetch| fetch.should_retry()).map(|fetch| async move {
            fetch.retry_missed_relays(limit).await?;
            fetch.record_outcome(start_time)
        });
        try_join_all(fetches).await?;
        Ok(self.end_attempt())
    }

    fn end_attempt(&self) -> FetchReport {
        if let Err(error) = self.receiver.router().save_polled_operators() {
            tracing::warn!(%error, "the polled operators were not saved");
        }
        let is_complete = self.departed_addresses.iter().all(|&address| self.has_address(address));
        let report = FetchReport::with_cause(is_complete, IncompleteCause::UnrepairedLoss);
        self.fetches.iter().map(AddressFetch::build_report).fold(report, FetchReport::merge)
    }

    /// Receives pushes until `end` completes, or a subscription needs a new fetch.
    pub(super) async fn receive_pushes(&mut self, end: impl Future<Output = ()>) -> Result<(), StoreError> {
        self.fetches.retain(|fetch| fetch.plan.is_subscription());
        receive_pushes(&mut self.fetches, end).await
    }

    /// Continues the subscriptions of the second half that `previous` has, and that cover this round too.
    pub(super) fn adopt_companions(&mut self, mut previous: Self) {
        for fetch in &mut self.fetches {
            previous.fetches.iter_mut().for_each(|previous| fetch.adopt_companion(previous));
        }
    }

    /// Returns whether a subscription of the second half lasts beyond this round.
    pub(super) fn has_lasting_companion(&self) -> bool {
        self.fetches.iter().any(AddressFetch::has_lasting_companion)
    }

    /// Divides the subscriptions between two guards, and the other fetches unless that has a cost. Around the rollover it
    /// would add to the peak load. In a catch-up, the second guard or its middle might store an older address.
    fn divide_halves(&mut self) {
        let calendar = self.receiver.parameters().calendar;
        let (epoch, newest_epoch) =
            (calendar.get_epoch(self.planned_at), calendar.get_newest_open_epoch(self.planned_at));
        let is_routine = self.purpose == Purpose::Poll(PollMode::Routine);
        let prevents_division = |plan: &Plan| {
            plan.address.epoch + 1 < newest_epoch
                || (is_routine && plan.address.epoch != epoch && !plan.is_past_cutoff())
        };
        let divides_all = !self.list_plans().any(prevents_division);
        let fetches = self.fetches.iter_mut().filter(|fetch| divides_all || fetch.plan.is_subscription());
        fetches.for_each(AddressFetch::divide_halves);
    }

    /// Returns whether relays that refused or did not respond have left a fetch unfinished.
    pub(super) fn has_failed(&self) -> bool {
        self.fetches.iter().any(AddressFetch::has_failed)
    }

    /// Returns when a relay last responded to any of its requests.
    pub(super) fn find_last_response_time(&self) -> Option<Instant> {
        self.fetches.iter().filter_map(|fetch| fetch.last_response_at).max()
    }

    pub(super) fn is_offline(&self) -> bool {
        self.fetches.iter().any(|fetch| fetch.is_offline)
    }

    /// Returns whether too few relays responded, or an envelope is pending.
    pub(super) fn needs_retry(&self) -> bool {
        self.has_failed()
            || self.fetches.iter().any(|fetch| !fetch.is_complete() || !fetch.plan.progress.pending.is_empty())
    }

    /// Returns whether the round has relied on hints for an address, or omitted one that accepts puts.
    pub(super) fn is_narrow(&self) -> bool {
        let calendar = self.receiver.parameters().calendar;
        let omits_epoch =
            self.purpose.get_newest_epoch(calendar, self.planned_at) < calendar.get_newest_open_epoch(self.planned_at);
        omits_epoch
            || self.has_paused_address
            || self.fetches.iter().any(|fetch| matches!(fetch.plan.scope, Scope::Top(1..)))
    }

    pub(super) fn list_plans(&self) -> impl Iterator<Item = &Plan> {
        self.fetches.iter().map(|fetch| &fetch.plan)
    }

    pub(super) fn has_address(&self, address: AddressId) -> bool {
        self.fetches.iter().any(|fetch| fetch.plan.address == address)
    }

    /// Returns the time of its start. `None` if that is unchecked, or if the plans lack an address of that time.
    pub(super) fn get_listing_time(&self) -> Option<CheckedTime> {
        let time = self.receiver.router().get_checked_time_at(&self.opened_at)?;
        // The two clocks are read and rounded separately, which must not count as another epoch.
        let error = Duration::from_millis(time.timestamp().0.abs_diff(self.planned_at.0));
        (error <= MAX_READING_ERROR || !self.lacks_epochs(time.timestamp())).then_some(time)
    }

    /// Returns whether a round at `time` would ask an epoch that the plans have left out.
    fn lacks_epochs(&self, time: Timestamp) -> bool {
        let calendar = self.receiver.parameters().calendar;
        self.purpose.get_newest_epoch(calendar, time) > self.purpose.get_newest_epoch(calendar, self.planned_at)
            || calendar.get_oldest_retained_epoch(time) < calendar.get_oldest_retained_epoch(self.planned_at)
    }

    /// Pauses the addresses whose last messages it has listed. Call it only if [`Self::check_staleness`] has returned false.
    pub(super) fn pause_old_addresses(&self) -> Result<(), StoreError> {
        let (router, calendar) = (self.receiver.router(), self.receiver.parameters().calendar);
        let Some(listing_time) = self.get_listing_time().map(CheckedTime::timestamp) else { return Ok(()) };
        for fetch in &self.fetches {
            let Plan { address, scope, .. } = fetch.plan;
            if let Some(time) = draw_pause_end(calendar, address.epoch, listing_time, || router.fork_rng())
                && scope != Scope::Top(0)
                && fetch.is_complete()
                && !self.receiver.was_directory_overdue(self.opened_at.instant)
            {
                self.receiver.store().write(|transaction| PAUSE_ENDS.put(transaction, &address, &time))?;
            }
        }
        Ok(())
    }

    /// Returns the deferrals that need a fetch.
    pub(super) fn list_deferrals(&self) -> impl Iterator<Item = (AddressId, &Deferral)> {
        let deferrals =
            self.fetches.iter().filter_map(|fetch| Some((fetch.plan.address, fetch.plan.deferral.as_ref()?)));
        deferrals.filter(|(_, deferral)| deferral.needs_fetch())
    }

    /// Returns whether the client has installed a directory since the round was planned.
    pub(super) fn has_old_directory(&self) -> bool {
        self.receiver.router().get_directory().version() != self.directory.version()
    }

    /// Returns whether the receive guard may lack a newer directory, and other guards are due to be asked for it.
    fn start_directory_comparison(&self) -> bool {
        // A comparison reveals to the send guards that a fragment was served, so a key installed since causes none.
        let directory = self.receiver.router().get_directory();
        let interval_count = if self.fetches.iter().any(|fetch| fetch.has_unknown_key(&directory)) {
            1
        } else if self.receiver.router().is_directory_stale() && self.fetches.iter().any(AddressFetch::has_response) {
            STALE_COMPARISON_INTERVAL_COUNT
        } else {
            return false;
        };
        let (now, interval) = (self.receiver.router().now(), self.receiver.parameters().directory_interval());
        let mut compared_at = self.receiver.directories_compared_at.lock();
        let is_due = compared_at.is_none_or(|time| !(time..time + interval * interval_count).contains(&now));
        if is_due {
            *compared_at = Some(now);
        }
        is_due
    }

    /// Waits until `deadline` for a running update of the clock and the directory, which a phone would otherwise abort
    /// by suspending. Returns whether another round may then find more than this one did.
    pub(super) async fn check_staleness(&self, deadline: Instant) -> Result<bool, StoreError> {
        let (router, has_response) = (self.receiver.router(), self.fetches.iter().any(AddressFetch::has_response));
        if has_response {
            timeout_at(deadline, router.wait_for_clock_check()).await.ok();
        }
        timeout_at(deadline, router.wait_for_synchronization()).await.ok();
        if Instant::now() < deadline && self.start_directory_comparison() {
            timeout_at(deadline, router.compare_directories()).await.ok();
        }
        // A wrong clock can also leave a round with nothing to ask.
        if ((has_response || self.fetches.is_empty()) && self.get_listing_time().is_none())
            || self.lacks_epochs(router.now())
            || self.fetches.iter().any(AddressFetch::is_stale)
        {
            return Ok(true);
        }
        let has_changed =
            |plan: &Plan| plan.has_returned_candidate(&self.directory) || plan.departures.may_hide_messages;
        Ok(self.has_old_directory()
            && (!self.departed_addresses.is_empty()
                || !self.fetches.iter().all(AddressFetch::is_complete)
                || load_plans(self.receiver, self.purpose, |_| true)?.iter().any(has_changed)))
    }
}

/// Adds `relays` to the deferral of `plan`. It is stored before anything is sent, so that a restart cannot lose it.
fn defer_relays(receiver: &Receiver<'_>, plan: &mut Plan, relays: Vec<RelayIndex>) -> Result<(), StoreError> {
    if relays.iter().all(|relay| plan.is_deferred(*relay)) {
        return Ok(());
    }
    let has_holder = relays.iter().any(|relay| plan.is_first_choice(*relay));
    let was_withholding = plan.ended_deferral.take().is_some_and(|deferral| deferral.withholds_acknowledgements);
    let deferral = plan.deferral.get_or_insert_with(|| Deferral {
        withholds_acknowledgements: was_withholding && has_holder,
        ..Deferral::new(plan.now + sample_delay(receiver, plan.address.epoch))
    });
    deferral.relays.extend(relays);
    receiver.store().write(|transaction| DEFERRALS.put(transaction, &plan.address, deferral))
}
