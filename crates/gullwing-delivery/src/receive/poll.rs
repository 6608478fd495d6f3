//! One poll of all mailboxes.

use std::time::Duration;

use futures::future::try_join;
use gullwing_protocol::time::{Epoch, Timestamp};
use gullwing_routing::{CheckedTime, ClockReading};
use gullwing_runtime::store::{StoreError, Transaction};
use tokio::time::{Instant, timeout, timeout_at};

use super::cover::sample_exponential_delay;
use super::deferral::resample_due_times;
use super::deferred_fetches::FetchSchedule;
use super::failures::FAILURES;
use super::plan::{Plan, Purpose, list_addresses, load_plans};
use super::poll_gate::PollPermit;
use super::progress::PROGRESS;
use super::receiver::Receiver;
use super::report::{FetchReport, IncompleteCause, PollMode, PollOutcome};
use super::round::FetchRound;
use super::time_limit::TimeLimit;
use super::visibility::get_max_directory_age;
use super::{absence, envelopes};
use crate::inbox::{PendingMessage, ReceiveEvent};

/// The timeout of a poll that only makes a search.
const SEARCH_POLL_TIMEOUT: Duration = Duration::from_secs(60);

/// The time that a poll must have left at the start of a retry.
const MIN_RETRY_DURATION: Duration = Duration::from_secs(1);

/// The rounds of a poll that share their deferred fetches.
#[derive(Clone, Copy, PartialEq, Eq)]
enum PollAttempt {
    First,
    /// Searches a gap that a deferred fetch of another mailbox has revealed. `max_delay` is what the first attempt has
    /// left of the longest wait.
    Second {
        max_delay: Duration,
    },
}

impl PollAttempt {
    /// A longer delay is not shortened, because that would make the time of its fetch predictable.
    fn get_max_delay(self) -> Duration {
        if let Self::Second { max_delay } = self { max_delay } else { Duration::MAX }
    }
}

/// The result of [`Receiver::poll_through_gate`].
struct Listing {
    report: FetchReport,
    /// Whether it may have been [narrow](FetchRound::is_narrow).
    is_narrow: bool,
    /// Its start if it is complete, and otherwise an earlier time.
    start_time: CheckedTime,
    /// The start of its last round.
    listed_at: ClockReading,
}

impl Receiver<'_> {
    /// Returns an exponentially distributed delay with mean `mean_interval`, or the time until a deferred relay, an
    /// omitted holder or the retry of a failed fetch is due if that is shorter.
    pub fn draw_poll_delay(&self, mean_interval: Duration) -> Duration {
        // The next poll reports a failure of the store.
        let fetch_delays = self.list_deferred_fetches().unwrap_or_default().into_iter().map(|fetch| fetch.delay);
        let mut failures = self.store().read(|transaction| FAILURES.list(transaction)).unwrap_or_default();
        // A period that a fast clock has started would have no age until its date.
        failures.retain(|(_, period)| period.start <= self.router().now());
        // A sender must not set the time at which the relays of another mailbox are asked.
        failures.retain(|(_, period)| {
            !period.lacks_only_fragments || self.list_mailboxes().is_ok_and(|all| all.len() == 1)
        });
        // One draw serves all addresses, or the delay would show a guard their number.
        let period = failures.into_iter().map(|(_, period)| period).max_by_key(|period| period.start);
        let delays = fetch_delays.chain(period.map(|period| period.draw_wake_delay(self.router())));
        let delays = delays.chain(self.recent_listings.limit_poll_delay());
        delays.fold(sample_exponential_delay(&mut self.router().fork_rng(), mean_interval), Duration::min)
    }

    /// Asks the relays that `mode` selects about every address, and commits their envelopes to the inbox. An explicit
    /// poll is complete only if it has searched the gaps that it found.
    pub async fn poll(&self, mode: PollMode, timeout: Duration) -> Result<PollOutcome, StoreError> {
        let (started_at, outcome) = (Instant::now(), self.run_attempt(mode, timeout, PollAttempt::First).await?);
        if mode == PollMode::Routine || !outcome.is_complete {
            return Ok(outcome);
        }
        let search_time = self.router().get_checked_time().unwrap_or(outcome.search_time);
        if self.list_unsearched_addresses(outcome.start_time.timestamp())?.is_empty() {
            return Ok(PollOutcome { search_time, ..outcome });
        }
        let max_delay = self.router().options().max_deferral_delay.saturating_sub(started_at.elapsed());
        resample_due_times(self)?;
        let attempt = PollAttempt::Second { max_delay };
        let search = Box::pin(self.run_attempt(mode, timeout.min(SEARCH_POLL_TIMEOUT), attempt)).await?;
        let answer_count = outcome.answer_count + search.answer_count;
        Ok(PollOutcome { is_directory_overdue: outcome.is_directory_overdue, answer_count, ..search })
    }

    async fn run_attempt(
        &self,
        mode: PollMode,
        timeout: Duration,
        attempt: PollAttempt,
    ) -> Result<PollOutcome, StoreError> {
        let limit = TimeLimit::new(timeout, mode != PollMode::Routine);
        let schedule = &FetchSchedule::default();
        let run_rounds = async {
            let mut listing = self.poll_through_gate(mode, limit, schedule).await?;
            // The search precedes the deferred fetches, so that one delay serves both rounds.
            if mode != PollMode::Routine
                && attempt == PollAttempt::First
                && listing.report.is_complete
                && !self.list_unsearched_addresses(listing.start_time.timestamp())?.is_empty()
            {
                resample_due_times(self)?;
                let limit = TimeLimit::new(timeout.min(SEARCH_POLL_TIMEOUT), true);
                let search = Box::pin(self.poll_through_gate(mode, limit, schedule)).await?;
                listing =
                    Listing { report: listing.report.merge(search.report), is_narrow: listing.is_narrow, ..search };
            }
            let report = &listing.report;
            let (max_delay, fetch_timeout) = match mode {
                _ if report.answer_count == 0 && !report.is_complete => (Duration::ZERO, timeout),
                PollMode::Routine => [limit.get_remaining_time() / 2; 2].into(),
                PollMode::Full => (attempt.get_max_delay(), timeout),
                PollMode::Immediate => (Duration::MAX, timeout),
            };
            self.report_checked_time()?;
            let report =
                listing.report.merge(self.run_deferred_fetches(mode, max_delay, fetch_timeout, schedule).await?);
            Ok(Listing { report, ..listing })
        };
        let (Listing { report, is_narrow, start_time, listed_at }, early_report) =
            try_join(run_rounds, self.run_early_fetches(mode, limit, schedule)).await?;
        let FetchReport { is_complete, is_searched, incomplete_cause, is_directory_overdue, answer_count } =
            report.merge(early_report);
        let end_time =
            self.router().get_checked_time().filter(|_| self.router().get_checked_time_at(&listed_at).is_some());
        Ok(PollOutcome {
            start_time,
            end_time: end_time.unwrap_or(start_time),
            search_time: start_time,
            is_complete,
            is_searched,
            incomplete_cause,
            is_narrow,
            is_directory_overdue,
            answer_count,
        })
    }

    /// Tells the inbox the time, if it is checked.
    pub(super) fn report_checked_time(&self) -> Result<(), StoreError> {
        self.router().get_checked_time().map_or(Ok(()), |now| self.inbox.handle_event(ReceiveEvent::ClockChecked(now)))
    }

    /// Asks the relays that are not deferred, unless a concurrent poll does.
    async fn poll_through_gate(
        &self,
        mode: PollMode,
        mut limit: TimeLimit,
        schedule: &FetchSchedule,
    ) -> Result<Listing, StoreError> {
        let (is_routine, requested_at) = (mode == PollMode::Routine, Instant::now());
        let (mut start_time, mut listed_at) = (self.router().get_proven_time(), self.router().read_clocks());
        let permit = loop {
            let report = match timeout_at(limit.deadline, self.poll_gate.acquire_permit(mode)).await {
                Ok(Some(permit)) => break permit,
                Ok(None) => {
                    let Some(time) = self.router().get_checked_time_at(&listed_at) else {
                        listed_at = self.router().read_clocks();
                        continue;
                    };
                    start_time = time;
                    FetchReport::new(true)
                }
                Err(_elapsed) => FetchReport::default(),
            };
            return Ok(Listing { report, is_narrow: is_routine, start_time, listed_at });
        };
        if self.inbox.has_all_mailboxes() {
            self.recent_listings.start_poll();
        }
        // Responses and downloads extend `limit`, but leave no more time for retries.
        let (started_at, first_limit) = (Instant::now(), limit);
        // A follower stays online and makes each deferred fetch at its own time, however rare its polls are.
        let is_following = self.is_following();
        let is_polling_rarely = is_routine && !is_following && absence::record_routine_poll(self)?;
        let (mut report, mut is_narrow) = (FetchReport::default(), false);
        // A second round follows if the clock or the directory proves to be stale.
        for is_last in [false, true] {
            let is_synchronized =
                (is_routine && !is_last) || self.synchronize_router(limit.get_remaining_time() / 2).await;
            if is_synchronized && !is_routine && self.may_have_unknown_holders(started_at)? {
                self.update_from_spare_guard(started_at, limit.get_remaining_time() / 4).await?;
            }
            limit.record_download_progress(self.router());
            let mut is_directory_overdue = self.may_have_unknown_holders(started_at)?;
            let stored_fetches = self.list_deferred_fetches()?;
            listed_at = self.router().read_clocks();
            let mut round = FetchRound::open(self, Purpose::Poll(mode), |_| true)?;
            schedule.start_round(&round, stored_fetches);
            let mut round_report = round.fetch_messages(limit).await?;
            let is_stale = loop {
                let answer_count = report.answer_count + round_report.answer_count;
                if answer_count > 0 {
                    round.find_last_response_time().into_iter().for_each(|time| limit.record_progress_at(time));
                } else {
                    Box::pin(limit.wait_for_download(self.router())).await;
                }
                schedule.record_round(&round);
                let is_stale = round.check_staleness(limit.deadline).await? || (!is_synchronized && answer_count > 0);
                // The router has repeated the dials of an explicit poll, whose user would rather hear of an outage.
                let may_retry = (is_last || !is_stale) && (is_routine || answer_count > 0);
                if !may_retry || !self.wait_for_retry(&round, first_limit, &permit).await {
                    break is_stale;
                }
                round_report = Box::pin(round.retry_missed_relays(first_limit)).await?;
            };
            // A directory that arrived during the round has added no relay to ask, unless the round is stale.
            is_directory_overdue &= is_stale || self.may_have_unknown_holders(started_at)?;
            let listing_time = round.get_listing_time();
            start_time = listing_time.map_or(start_time, |time| time - (listed_at.instant - requested_at));
            let is_complete = (is_synchronized || is_routine) && listing_time.is_some();
            let time_report = FetchReport::with_cause(is_complete, IncompleteCause::UncheckedTime);
            report = FetchReport { is_directory_overdue, answer_count: report.answer_count, ..time_report };
            (report, is_narrow) = (report.merge(round_report), round.is_narrow());
            if !is_stale {
                round.pause_old_addresses()?;
                break;
            }
        }
        if is_routine && report.answer_count > 0 {
            report = report.merge(self.run_urgent_fetches(|_| is_polling_rarely, limit.get_remaining_time()).await?);
        }
        let has_all_addresses = is_routine || !self.has_skipped_address()?;
        report = report.merge(FetchReport::with_cause(has_all_addresses, IncompleteCause::UncertifiedExpiry));
        // A merged poll knows only the stored deferrals.
        if report.is_complete
            && (is_routine || !report.is_directory_overdue)
            && self.inbox.has_all_mailboxes()
            && self.list_unstored_fetches(schedule)?.is_empty()
        {
            permit.record_completion();
        }
        Ok(Listing { report, is_narrow, start_time, listed_at })
    }

    /// Waits until the relays that `round` has missed may be asked again. Returns false if there are none, if `limit`
    /// leaves no time for them, or if a newer poll replaces that of `permit`.
    async fn wait_for_retry(&self, round: &FetchRound<'_>, limit: TimeLimit, permit: &PollPermit<'_>) -> bool {
        let delay = round.draw_retry_delay().filter(|&delay| delay + MIN_RETRY_DURATION <= limit.get_remaining_time());
        let Some(delay) = delay else { return false };
        timeout(delay, permit.wait_for_successor()).await.is_err()
    }

    /// Returns whether an address that was never fully polled has expired by the clock, but is retained by the
    /// certified time. The clock may then be ahead, although the guards agree with it.
    fn has_skipped_address(&self) -> Result<bool, StoreError> {
        let calendar = self.parameters().calendar;
        let oldest_epoch = calendar.get_oldest_retained_epoch(self.router().now());
        let certified_time = self.router().get_directory().timestamp() + calendar.grace();
        self.store().read(|transaction| {
            for mailbox in self.inbox.list_mailboxes(transaction)? {
                for address in
                    list_addresses(&mailbox, calendar, certified_time).filter(|address| address.epoch < oldest_epoch)
                {
                    let progress = PROGRESS.get(transaction, &address)?.unwrap_or_default();
                    if !progress.is_closed && progress.last_full_poll < Some(calendar.get_put_cutoff(address.epoch)) {
                        return Ok(true);
                    }
                }
            }
            Ok(false)
        })
    }

    /// Returns whether the directory was overdue at `started_at`, and a current one could list holders that no poll
    /// asks. The client cannot distinguish a partition from an outage of the validators.
    pub(super) fn may_have_unknown_holders(&self, started_at: Instant) -> Result<bool, StoreError> {
        Ok(self.was_directory_overdue(started_at)
            && load_plans(self, Purpose::Poll(PollMode::Full), |_| true)?.iter().any(Plan::may_have_unknown_holders))
    }

    pub(super) fn was_directory_overdue(&self, started_at: Instant) -> bool {
        let due_time = self.router().get_directory().timestamp() + get_max_directory_age(self.parameters());
        self.router().now() - started_at.elapsed() > due_time
    }

    /// Returns when the oldest message expires that the polls so far may have missed.
    pub fn compute_retry_deadline(&self) -> Result<Timestamp, StoreError> {
        let plans = load_plans(self, Purpose::Poll(PollMode::Routine), |_| true)?.into_iter();
        let epochs = plans.filter(Plan::may_have_unseen_messages).map(|plan| plan.address.epoch);
        Ok(self.parameters().calendar.get_expiry(epochs.fold(self.router().get_current_epoch(), Epoch::min)))
    }

    /// Returns the envelopes of which fewer than k fragments have arrived.
    pub fn list_pending_envelopes(&self, transaction: &mut dyn Transaction) -> Result<Vec<PendingMessage>, StoreError> {
        envelopes::list_pending_envelopes(transaction, self.parameters().coding)
    }
}
