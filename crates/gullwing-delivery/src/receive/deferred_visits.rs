//! The visits that ask deferred relays.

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
use super::deferral::{DEFERRALS, Deferral, draw_delay};
use super::plan::{EXPIRY_MARGIN_EPOCHS, Purpose, list_addresses, load_plans};
use super::receiver::Receiver;
use super::report::{FetchReport, PollMode};
use super::retry_schedule::RetrySchedule;
use super::round::Round;
use super::time_limit::TimeLimit;
use super::withheld_parts::list_released_acknowledgements;
use crate::inbox::{OverlapWait, ReceiveEvent};

/// A timer that fires later than this was suspended with the process, and has fired together with all others.
const MAX_TIMER_LATENESS: Duration = Duration::from_secs(5);

/// How often a poll whose rounds are still running looks for deferrals that need a visit.
const DEFERRAL_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Sleeps until `time`. After a suspension of the process, it sleeps again for `draw_delay()`, so that visits which
/// were due at unrelated times do not start together.
pub(super) async fn wait_for_start(mut time: Instant, draw_delay: impl Fn() -> Duration) {
    sleep_until(time).await;
    while time.elapsed() > MAX_TIMER_LATENESS {
        time = Instant::now() + draw_delay();
        sleep_until(time).await;
    }
}

/// A deferral that needs a visit.
pub(super) struct DeferredVisit {
    pub address: AddressId,
    /// The time until it is due, or a new random delay if that has passed: it must not coincide with another visit.
    pub delay: Duration,
    is_overdue: bool,
    pub may_hide_messages: bool,
}

/// What the rounds of one pass share with its deferred visits.
#[derive(Default)]
pub(super) struct VisitSchedule {
    /// The addresses that the rounds have left to a deferred visit, each with whether a message may be hidden. A
    /// concurrent visit deletes the stored deferral, even if it has failed or began before the round.
    required_visits: Mutex<BTreeMap<AddressId, bool>>,
    /// The addresses whose visits have started during the rounds.
    early_visits: Mutex<BTreeSet<AddressId>>,
    rounds_end: CancellationToken,
}

impl VisitSchedule {
    /// Replaces the earlier rounds with `round`, which omits an address that awaits one of `stored_visits`.
    pub(super) fn start_round(&self, round: &Round<'_>, stored_visits: Vec<DeferredVisit>) {
        let visits = stored_visits.into_iter().filter(|visit| !round.has_address(visit.address));
        *self.required_visits.lock() = visits.map(|visit| (visit.address, visit.may_hide_messages)).collect();
        self.early_visits.lock().clear();
    }

    pub(super) fn record_round(&self, round: &Round<'_>) {
        for (address, deferral) in round.list_deferrals() {
            *self.required_visits.lock().entry(address).or_default() |= deferral.may_hide_messages;
        }
    }
}

impl Receiver<'_> {
    /// Returns the visits that `schedule` requires and the store lacks, each with a new delay.
    pub(super) fn list_unstored_visits(&self, schedule: &VisitSchedule) -> Result<Vec<DeferredVisit>, StoreError> {
        let mut visits = schedule.required_visits.lock().clone();
        if !visits.is_empty() {
            for visit in self.list_deferred_visits()? {
                visits.remove(&visit.address);
            }
        }
        let build_visit = |(address, may_hide_messages): (AddressId, _)| DeferredVisit {
            address,
            delay: draw_delay(self, address.epoch),
            is_overdue: false,
            may_hide_messages,
        };
        Ok(visits.into_iter().map(build_visit).collect())
    }

    fn list_addresses_with_unsent_acknowledgements(&self) -> Result<BTreeSet<AddressId>, StoreError> {
        let entries = self.store().read(list_released_acknowledgements)?.into_iter();
        Ok(entries.filter(|entry| entry.retry == RetrySchedule::default()).map(|entry| entry.address).collect())
    }

    /// Runs the visits that become due while the rounds of `schedule` still wait for other relays, each once.
    pub(super) async fn run_early_visits(
        &self,
        mode: PollMode,
        limit: TimeLimit,
        schedule: &VisitSchedule,
    ) -> Result<FetchReport, StoreError> {
        let run_visit = async |visit: DeferredVisit| {
            let start = wait_for_start(Instant::now() + visit.delay, || draw_delay(self, visit.address.epoch));
            let (is_due, mut limit) = (schedule.rounds_end.run_until_cancelled(start).await.is_some(), limit);
            limit.record_progress();
            if !is_due || limit.get_remaining_time() < DEFERRAL_CHECK_INTERVAL {
                return Ok(FetchReport::new_complete());
            }
            schedule.early_visits.lock().extend(visit.may_hide_messages.then_some(visit.address));
            let visit = DeferredVisit { delay: Duration::ZERO, ..visit };
            self.run_deferred_visit(&visit, mode, limit.get_remaining_time()).await
        };
        let (mut visits, mut scheduled_deferrals, mut report) =
            (FuturesUnordered::new(), BTreeSet::new(), FetchReport::new_complete());
        let (start_time, mut check_time) = (self.router().now(), Instant::now() + DEFERRAL_CHECK_INTERVAL);
        loop {
            tokio::select! {
                biased;
                () = schedule.rounds_end.cancelled() => break,
                Some(result) = visits.next() => report = report.merge(result?),
                () = sleep_until(check_time) => {
                    check_time = Instant::now() + DEFERRAL_CHECK_INTERVAL;
                    for visit in self.list_deferred_visits()? {
                        // The first round itself makes a visit that was due before it.
                        let deferral = self.store().read(|transaction| DEFERRALS.get(transaction, &visit.address))?;
                        if let Some(deferral) = deferral
                            && deferral.due_time > start_time
                            // A second round would repeat a routine search for unseen messages.
                            && (deferral.withholds_acknowledgements || mode != PollMode::Routine)
                            && scheduled_deferrals.insert((visit.address, deferral.due_time))
                        {
                            visits.push(run_visit(visit));
                        }
                    }
                }
            }
        }
        Ok(visits.try_collect::<Vec<_>>().await?.into_iter().fold(report, FetchReport::merge))
    }

    pub(super) fn list_deferred_visits(&self) -> Result<Vec<DeferredVisit>, StoreError> {
        let mut deferrals = self.store().read(|transaction| DEFERRALS.list(transaction))?;
        deferrals.retain(|(_, deferral)| deferral.needs_visit());
        if !deferrals.is_empty() {
            let (calendar, now) = (self.parameters().calendar, self.router().now());
            let mailboxes = self.list_mailboxes()?;
            deferrals.retain(|(address, _)| {
                mailboxes.iter().flat_map(|mailbox| list_addresses(mailbox, calendar, now)).contains(address)
            });
        }
        let visits = deferrals.into_iter().map(|(address, deferral)| {
            let remaining_delay = deferral.get_remaining_delay(self);
            let is_overdue = remaining_delay.is_zero();
            let delay = if is_overdue { draw_delay(self, address.epoch) } else { remaining_delay };
            DeferredVisit { address, delay, is_overdue, may_hide_messages: deferral.may_hide_messages }
        });
        Ok(visits.collect())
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

    /// Returns the epoch of the deferred visit that a poll would make first now, if one is due.
    fn find_due_epoch(&self) -> Result<Option<Epoch>, StoreError> {
        let visits = self.list_deferred_visits()?;
        let is_overdue = |address: &AddressId| visits.iter().any(|visit| visit.is_overdue && visit.address == *address);
        let mut plans = load_plans(self, Purpose::Poll(PollMode::Full), is_overdue)?;
        sort_plans(&mut plans);
        Ok(plans.iter().find(|plan| !plan.is_idle()).map(|plan| plan.address.epoch))
    }

    /// Runs at once the visits that may hide a message near its expiry, and those of past epochs that satisfy
    /// `is_urgent`. The device may not stay online, and losing a message is worse than an overlap.
    pub(super) async fn run_urgent_visits(
        &self,
        is_urgent: impl Fn(&DeferredVisit) -> bool,
        timeout: Duration,
    ) -> Result<FetchReport, StoreError> {
        let (calendar, now) = (self.parameters().calendar, self.router().now());
        let mut visits = self.list_deferred_visits()?;
        visits.retain(|visit| {
            let epoch = visit.address.epoch;
            (is_urgent(visit) && epoch < calendar.get_epoch(now))
                || (visit.may_hide_messages && calendar.expires_within(epoch, EXPIRY_MARGIN_EPOCHS, now))
        });
        visits.iter_mut().for_each(|visit| visit.delay = Duration::ZERO);
        self.run_visits(&visits, PollMode::Routine, timeout).await
    }

    /// Runs each visit that is due within `max_delay`, at its own time and with `timeout`.
    pub(super) async fn run_deferred_visits(
        &self,
        mode: PollMode,
        max_delay: Duration,
        timeout: Duration,
        schedule: &VisitSchedule,
    ) -> Result<FetchReport, StoreError> {
        schedule.rounds_end.cancel();
        let is_unlisted = |address: &AddressId| {
            mode != PollMode::Routine
                && schedule.required_visits.lock().get(address) == Some(&true)
                && !schedule.early_visits.lock().contains(address)
        };
        let mut visits = self.list_unstored_visits(schedule)?;
        if !visits.is_empty() {
            let addresses = self.list_addresses_with_unsent_acknowledgements()?;
            visits.retain(|visit| is_unlisted(&visit.address) || addresses.contains(&visit.address));
            visits.iter_mut().for_each(|visit| visit.may_hide_messages = false);
        }
        visits.extend(self.list_deferred_visits()?);
        visits.iter_mut().for_each(|visit| visit.may_hide_messages |= is_unlisted(&visit.address));
        let (mut visits, later_visits): (Vec<_>, Vec<_>) =
            visits.into_iter().partition(|visit| visit.delay < max_delay);
        if mode == PollMode::Immediate {
            visits.iter_mut().for_each(|visit| visit.delay = Duration::ZERO);
        } else if let Some(duration) = visits.iter().map(|visit| visit.delay).max() {
            let may_deliver_messages = visits.iter().any(|visit| visit.may_hide_messages);
            self.inbox.handle_event(ReceiveEvent::Waiting(OverlapWait { duration, may_deliver_messages }))?;
            // A guard would otherwise see its link close when the last visit ends and the application suspends.
            self.router().close_idle_links(|_| true);
        }
        let mut report = self.run_visits(&visits, mode, timeout).await?;
        report.is_complete &= !later_visits.iter().any(|visit| visit.may_hide_messages);
        Ok(report)
    }

    async fn run_visits(
        &self,
        visits: &[DeferredVisit],
        mode: PollMode,
        timeout: Duration,
    ) -> Result<FetchReport, StoreError> {
        let reports = try_join_all(visits.iter().map(|visit| self.run_deferred_visit(visit, mode, timeout))).await?;
        Ok(reports.into_iter().fold(FetchReport::new_complete(), FetchReport::merge))
    }

    pub(super) async fn run_deferred_visit(
        &self,
        visit: &DeferredVisit,
        mode: PollMode,
        timeout: Duration,
    ) -> Result<FetchReport, StoreError> {
        let address = visit.address;
        wait_for_start(Instant::now() + visit.delay, || draw_delay(self, address.epoch)).await;
        let is_routine = mode == PollMode::Routine;
        let limit = TimeLimit::new(timeout, !is_routine);
        let running_visits = self.running_visits.lock().get(&address).cloned();
        if let Some(visits) = running_visits.filter(|_| is_routine)
            && timeout_at(limit.deadline, visits.closed()).await.is_err()
        {
            return Ok(FetchReport { is_complete: !visit.may_hide_messages, ..FetchReport::default() });
        }
        let deferral = self.store().read(|transaction| DEFERRALS.get(transaction, &address))?;
        // A concurrent poll may have made the visit. An explicit poll cannot know whether that succeeded.
        if !deferral.as_ref().is_some_and(Deferral::needs_visit)
            && (is_routine || !visit.may_hide_messages)
            && !self.list_addresses_with_unsent_acknowledgements()?.contains(&address)
        {
            return Ok(FetchReport::new_complete());
        }
        let _registration = {
            let mut visits = self.running_visits.lock();
            visits.retain(|_, sender| !sender.is_closed());
            visits.entry(address).or_default().subscribe()
        };
        let mut report = Round::open_deferred(self, mode, address)?.fetch_messages(limit).await?;
        report.is_complete |= is_routine && !visit.may_hide_messages;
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
