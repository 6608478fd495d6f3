//! The fetches that ask deferred relays.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use futures::{StreamExt as _, TryStreamExt as _};
use gullwing_protocol::directory::Direction;
use gullwing_protocol::time::Epoch;
use gullwing_runtime::store::StoreError;
use itertools::Itertools as _;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};
use tokio_util::sync::CancellationToken;

use super::address::AddressId;
use super::assignment::sort_plans;
use super::deferral::{DEFERRALS, Deferral, sample_delay};
use super::plan::{EXPIRY_MARGIN_EPOCHS, Purpose, list_addresses, load_plans};
use super::receiver::Receiver;
use super::report::{FetchReport, IncompleteCause, PollMode};
use super::retry_schedule::RetrySchedule;
use super::round::FetchRound;
use super::time_limit::TimeLimit;
use super::withheld_parts::list_released_acknowledgements;
use crate::inbox::{OverlapWait, ReceiveEvent};

/// A timer that fires later than this was suspended with the process, and has fired together with all others.
const MAX_TIMER_LATENESS: Duration = Duration::from_secs(5);

/// How often a poll whose rounds are still running looks for deferrals that need a fetch.
const DEFERRAL_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Sleeps until `time`. After a suspension of the process, it sleeps again for `sample_delay()`, so that fetches which
/// were due at unrelated times do not start together.
pub(super) async fn wait_for_start(mut time: Instant, sample_delay: impl Fn() -> Duration) {
    sleep_until(time).await;
    while time.elapsed() > MAX_TIMER_LATENESS {
        time = Instant::now() + sample_delay();
        sleep_until(time).await;
    }
}

/// A deferral that needs a fetch.
pub(super) struct DeferredFetch {
    pub address: AddressId,
    /// The time until it is due, or a new random delay if that has passed: it must not coincide with another fetch.
    pub delay: Duration,
    is_overdue: bool,
    /// Whether it starts without its delay, so that its relays could link it to the round before it.
    is_expedited: bool,
    pub may_hide_messages: bool,
}

impl DeferredFetch {
    fn skip_delay(&mut self) {
        (self.delay, self.is_expedited) = (Duration::ZERO, true);
    }
}

/// What the rounds of one attempt share with its deferred fetches.
#[derive(Default)]
pub(super) struct FetchSchedule {
    /// The addresses that the rounds have left to a deferred fetch, each with whether a message may be hidden. A
    /// concurrent fetch deletes the stored deferral, even if it has failed or began before the round.
    required_fetches: Mutex<BTreeMap<AddressId, bool>>,
    /// The addresses whose fetches have started during the rounds.
    early_fetches: Mutex<BTreeSet<AddressId>>,
    rounds_end: CancellationToken,
}

impl FetchSchedule {
    /// Replaces the earlier rounds with `round`, which omits an address that awaits one of `stored_fetches`.
    pub(super) fn start_round(&self, round: &FetchRound<'_>, stored_fetches: Vec<DeferredFetch>) {
        let fetches = stored_fetches.into_iter().filter(|fetch| !round.has_address(fetch.address));
        *self.required_fetches.lock() = fetches.map(|fetch| (fetch.address, fetch.may_hide_messages)).collect();
        self.early_fetches.lock().clear();
    }

    pub(super) fn record_round(&self, round: &FetchRound<'_>) {
        for (address, deferral) in round.list_deferrals() {
            *self.required_fetches.lock().entry(address).or_default() |= deferral.may_hide_messages;
        }
    }
}

impl Receiver<'_> {
    /// Returns the fetches that `schedule` requires and the store lacks, each with a new delay.
    pub(super) fn list_unstored_fetches(&self, schedule: &FetchSchedule) -> Result<Vec<DeferredFetch>, StoreError> {
        let mut fetches = schedule.required_fetches.lock().clone();
        if !fetches.is_empty() {
            for fetch in self.list_deferred_fetches()? {
                fetches.remove(&fetch.address);
            }
        }
        let build_fetch = |(address, may_hide_messages): (AddressId, _)| DeferredFetch {
            address,
            delay: sample_delay(self, address.epoch),
            is_overdue: false,
            is_expedited: false,
            may_hide_messages,
        };
        Ok(fetches.into_iter().map(build_fetch).collect())
    }

    fn list_addresses_with_unsent_acknowledgements(&self) -> Result<BTreeSet<AddressId>, StoreError> {
        let entries = self.store().read(list_released_acknowledgements)?.into_iter();
        Ok(entries.filter(|entry| entry.retry == RetrySchedule::default()).map(|entry| entry.address).collect())
    }

    /// Runs the fetches that become due while the rounds of `schedule` still wait for other relays, each once.
    pub(super) async fn run_early_fetches(
        &self,
        mode: PollMode,
        limit: TimeLimit,
        schedule: &FetchSchedule,
    ) -> Result<FetchReport, StoreError> {
        let run_fetch = async |fetch: DeferredFetch| {
            let start = wait_for_start(Instant::now() + fetch.delay, || sample_delay(self, fetch.address.epoch));
            let (is_due, mut limit) = (schedule.rounds_end.run_until_cancelled(start).await.is_some(), limit);
            limit.record_progress();
            if !is_due || limit.get_remaining_time() < DEFERRAL_CHECK_INTERVAL {
                return Ok(FetchReport::new(true));
            }
            schedule.early_fetches.lock().extend(fetch.may_hide_messages.then_some(fetch.address));
            let fetch = DeferredFetch { delay: Duration::ZERO, ..fetch };
            self.run_deferred_fetch(&fetch, mode, limit.get_remaining_time()).await
        };
        let (mut fetches, mut scheduled_deferrals, mut report) =
            (FuturesUnordered::new(), BTreeSet::new(), FetchReport::new(true));
        let (start_time, mut check_time) = (self.router().now(), Instant::now() + DEFERRAL_CHECK_INTERVAL);
        loop {
            tokio::select! {
                biased;
                () = schedule.rounds_end.cancelled() => break,
                Some(result) = fetches.next() => report = report.merge(result?),
                () = sleep_until(check_time) => {
                    check_time = Instant::now() + DEFERRAL_CHECK_INTERVAL;
                    for fetch in self.list_deferred_fetches()? {
                        // The first round itself makes a fetch that was due before it.
                        let deferral = self.store().read(|transaction| DEFERRALS.get(transaction, &fetch.address))?;
                        if let Some(deferral) = deferral
                            && deferral.due_time > start_time
                            // A second round would repeat a routine search for unseen messages.
                            && (deferral.withholds_acknowledgements || mode != PollMode::Routine)
                            && scheduled_deferrals.insert((fetch.address, deferral.due_time))
                        {
                            fetches.push(run_fetch(fetch));
                        }
                    }
                }
            }
        }
        Ok(fetches.try_collect::<Vec<_>>().await?.into_iter().fold(report, FetchReport::merge))
    }

    pub(super) fn list_deferred_fetches(&self) -> Result<Vec<DeferredFetch>, StoreError> {
        let mut deferrals = self.store().read(|transaction| DEFERRALS.list(transaction))?;
        deferrals.retain(|(_, deferral)| deferral.needs_fetch());
        if !deferrals.is_empty() {
            let (calendar, now) = (self.parameters().calendar, self.router().now());
            let mailboxes = self.list_mailboxes()?;
            deferrals.retain(|(address, _)| {
                mailboxes.iter().flat_map(|mailbox| list_addresses(mailbox, calendar, now)).contains(address)
            });
        }
        let fetches = deferrals.into_iter().map(|(address, deferral)| {
            let remaining_delay = deferral.get_remaining_delay(self);
            let is_overdue = remaining_delay.is_zero();
            let delay = if is_overdue { sample_delay(self, address.epoch) } else { remaining_delay };
            DeferredFetch {
                address,
                delay,
                is_overdue,
                is_expedited: false,
                may_hide_messages: deferral.may_hide_messages,
            }
        });
        Ok(fetches.collect())
    }

    /// Updates the clock and the directory within `max_duration`, through a guard that the next round will not ask as
    /// storage. Returns whether that succeeded.
    pub(super) async fn synchronize_router(&self, max_duration: Duration) -> bool {
        // The round reports a failure of the store.
        let due_epoch = self.find_due_epoch().unwrap_or_default();
        let result = timeout(max_duration, self.router().synchronize_outside_storage(due_epoch)).await;
        if let Ok(Err(error)) = &result {
            tracing::debug!(%error, "polling with the cached directory");
        }
        matches!(result, Ok(Ok(())))
    }

    /// Asks spares of the guard of [`Self::synchronize_router`] for a directory that was current at `started_at`, for
    /// at most `max_duration`.
    pub(super) async fn update_from_spare_guard(
        &self,
        started_at: Instant,
        max_duration: Duration,
    ) -> Result<(), StoreError> {
        let is_overdue = || self.was_directory_overdue(started_at);
        let update = Box::pin(self.router().update_from_spare_guard(self.find_due_epoch()?, is_overdue));
        if let Ok(Err(error)) = timeout(max_duration, update).await {
            tracing::debug!(%error, "polling with an overdue directory");
        }
        Ok(())
    }

    /// Returns the epoch of the deferred fetch that a poll would make first now, if one is due.
    fn find_due_epoch(&self) -> Result<Option<Epoch>, StoreError> {
        let fetches = self.list_deferred_fetches()?;
        let is_overdue =
            |address: &AddressId| fetches.iter().any(|fetch| fetch.is_overdue && fetch.address == *address);
        let mut plans = load_plans(self, Purpose::Poll(PollMode::Full), is_overdue)?;
        sort_plans(&mut plans);
        Ok(plans.iter().find(|plan| !plan.is_idle()).map(|plan| plan.address.epoch))
    }

    /// Runs at once the fetches that may hide a message near its expiry, and those of past epochs that satisfy
    /// `is_urgent`. The device may not stay online, and losing a message is worse than an overlap.
    pub(super) async fn run_urgent_fetches(
        &self,
        is_urgent: impl Fn(&DeferredFetch) -> bool,
        timeout: Duration,
    ) -> Result<FetchReport, StoreError> {
        let (calendar, now) = (self.parameters().calendar, self.router().now());
        let mut fetches = self.list_deferred_fetches()?;
        fetches.retain(|fetch| {
            let epoch = fetch.address.epoch;
            (is_urgent(fetch) && epoch < calendar.get_epoch(now))
                || (fetch.may_hide_messages && calendar.expires_within(epoch, EXPIRY_MARGIN_EPOCHS, now))
        });
        fetches.iter_mut().for_each(DeferredFetch::skip_delay);
        self.run_fetches(&fetches, PollMode::Routine, timeout).await
    }

    /// Runs each fetch that is due within `max_delay`, at its own time and with `timeout`.
    pub(super) async fn run_deferred_fetches(
        &self,
        mode: PollMode,
        max_delay: Duration,
        timeout: Duration,
        schedule: &FetchSchedule,
    ) -> Result<FetchReport, StoreError> {
        schedule.rounds_end.cancel();
        let is_unlisted = |address: &AddressId| {
            mode != PollMode::Routine
                && schedule.required_fetches.lock().get(address) == Some(&true)
                && !schedule.early_fetches.lock().contains(address)
        };
        let mut fetches = self.list_unstored_fetches(schedule)?;
        if !fetches.is_empty() {
            let addresses = self.list_addresses_with_unsent_acknowledgements()?;
            fetches.retain(|fetch| is_unlisted(&fetch.address) || addresses.contains(&fetch.address));
            fetches.iter_mut().for_each(|fetch| fetch.may_hide_messages = false);
        }
        fetches.extend(self.list_deferred_fetches()?);
        fetches.iter_mut().for_each(|fetch| fetch.may_hide_messages |= is_unlisted(&fetch.address));
        let (mut fetches, later_fetches): (Vec<_>, Vec<_>) =
            fetches.into_iter().partition(|fetch| fetch.delay < max_delay);
        if mode == PollMode::Immediate {
            fetches.iter_mut().for_each(DeferredFetch::skip_delay);
        } else if let Some(duration) = fetches.iter().map(|fetch| fetch.delay).max() {
            let may_deliver_messages = fetches.iter().any(|fetch| fetch.may_hide_messages);
            self.inbox.handle_event(ReceiveEvent::Waiting(OverlapWait { duration, may_deliver_messages }))?;
            // A guard would otherwise see its link close when the last fetch ends and the application suspends.
            self.router().close_idle_links(|_| true);
        }
        let report = self.run_fetches(&fetches, mode, timeout).await?;
        let is_complete = !later_fetches.iter().any(|fetch| fetch.may_hide_messages);
        Ok(report.merge(FetchReport::with_cause(is_complete, IncompleteCause::DeferredRelays)))
    }

    async fn run_fetches(
        &self,
        fetches: &[DeferredFetch],
        mode: PollMode,
        timeout: Duration,
    ) -> Result<FetchReport, StoreError> {
        let reports = try_join_all(fetches.iter().map(|fetch| self.run_deferred_fetch(fetch, mode, timeout))).await?;
        Ok(reports.into_iter().fold(FetchReport::new(true), FetchReport::merge))
    }

    pub(super) async fn run_deferred_fetch(
        &self,
        fetch: &DeferredFetch,
        mode: PollMode,
        timeout: Duration,
    ) -> Result<FetchReport, StoreError> {
        let (address, scheduled_at) = (fetch.address, self.router().read_clocks());
        wait_for_start(Instant::now() + fetch.delay, || sample_delay(self, address.epoch)).await;
        let is_routine = mode == PollMode::Routine;
        let limit = TimeLimit::new(timeout, !is_routine);
        let running_fetches = self.running_fetches.lock().get(&address).cloned();
        if let Some(fetches) = running_fetches.filter(|_| is_routine)
            && timeout_at(limit.deadline, fetches.closed()).await.is_err()
        {
            return Ok(FetchReport::new(!fetch.may_hide_messages));
        }
        let deferral = self.store().read(|transaction| DEFERRALS.get(transaction, &address))?;
        // A concurrent poll may have made the fetch. An explicit poll cannot know whether that succeeded.
        if !deferral.as_ref().is_some_and(Deferral::needs_fetch)
            && (is_routine || !fetch.may_hide_messages)
            && !self.list_addresses_with_unsent_acknowledgements()?.contains(&address)
        {
            return Ok(FetchReport::new(true));
        }
        let _registration = {
            let mut fetches = self.running_fetches.lock();
            fetches.retain(|_, sender| !sender.is_closed());
            fetches.entry(address).or_default().subscribe()
        };
        // By a clock that was set during the wait, the address may have expired, and no guard would be asked.
        if self.router().get_checked_time().is_none() {
            Box::pin(self.synchronize_router(limit.get_remaining_time() / 2)).await;
        }
        let (start_time, is_time_checked) = (self.router().now(), self.router().get_checked_time().is_some());
        let prefers_release = fetch.is_expedited && !fetch.may_hide_messages;
        let mut report = FetchRound::open_deferred(self, mode, address, prefers_release)?.fetch_messages(limit).await?;
        let has_expired_in_sleep = self.router().get_checked_time_at(&scheduled_at).is_none()
            && address.epoch < self.parameters().calendar.get_oldest_retained_epoch(self.router().now());
        let is_complete = !fetch.may_hide_messages || (is_time_checked && !has_expired_in_sleep);
        report = report.merge(FetchReport::with_cause(is_complete, IncompleteCause::UncheckedTime));
        if !is_routine && report.is_complete {
            // A search of the same mailbox at the same time relates it to no other, and so needs no delay of its own.
            let mut addresses = self.list_unsearched_addresses(start_time)?;
            addresses.retain(|other| other.mailbox_id == address.mailbox_id);
            if addresses.contains(&address) {
                let mut round = FetchRound::open(self, Purpose::Poll(mode), |other| addresses.contains(other))?;
                report = report.merge(Box::pin(round.fetch_messages(TimeLimit::new(timeout, true))).await?);
            }
        }
        if is_routine && !fetch.may_hide_messages {
            (report.is_complete, report.is_searched, report.incomplete_cause) = (true, true, None);
        }
        timeout_at(limit.deadline, self.router().wait_for_synchronization()).await.ok();
        // The user may reply when the poll returns, and one of the relays just asked may be a send guard.
        if mode == PollMode::Full {
            self.router().record_delivery(address.epoch)?;
        }
        let guard_class = self.router().select_class(address.epoch, Direction::Receive);
        self.router().close_idle_links(|class| class == guard_class);
        Ok(report)
    }
}
