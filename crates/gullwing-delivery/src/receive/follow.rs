//! Continuous reception for a client that stays connected.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::ops::Range;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{StreamExt as _, TryFutureExt as _};
use gullwing_protocol::time::{Epoch, Timestamp};
use gullwing_routing::{CheckedTime, Priority};
use gullwing_runtime::store::StoreError;
use parking_lot::Mutex;
use rand::RngExt as _;
use tokio::time::{Instant, sleep, timeout_at};

use super::absence::replace_brief_follow_flag;
use super::deferral::get_max_delay;
use super::deferred_fetches::{DeferredFetch, wait_for_start};
use super::failures::FailurePeriod;
use super::follower_deferrals::FollowerDeferrals;
use super::plan::Purpose;
use super::receiver::Receiver;
use super::report::PollMode;
use super::round::FetchRound;
use super::time_limit::TimeLimit;
use crate::inbox::{Mailbox, MailboxId, ReceiveEvent};

/// How often the mailboxes and the calendar are checked. The calendar can jump, and another process can create a
/// mailbox.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The time between two rounds of a private mailbox. A subscription that a relay has lost is then restored, and a hint
/// seen, within two minutes.
const RENEWAL_INTERVAL: Range<Duration> = Duration::from_secs(80)..Duration::from_secs(105);

/// The time between two rounds of a published mailbox.
const POLL_INTERVAL: Range<Duration> = Duration::from_secs(30)..Duration::from_secs(51);

/// The longest delay of a mailbox after a connection or reconnection.
const MAX_START_DELAY: Duration = Duration::from_secs(20);

/// The time without a new envelope after which a fetch ends.
const FETCH_TIMEOUT: Duration = Duration::from_secs(120);

/// Keeps every mailbox of an inbox subscribed to or polled.
pub struct Follower<'a> {
    receiver: &'a Receiver<'a>,
    /// Until then, no message waits for a deferred fetch.
    urgency_end: Instant,
    /// For each mailbox, the time from the start of its last round for which that round is current. `None` if it may have
    /// missed a message, or there was none.
    round_periods: Mutex<BTreeMap<MailboxId, Option<Range<Timestamp>>>>,
    deferrals: FollowerDeferrals,
}

impl<'a> Follower<'a> {
    /// Records the start of a follower. Sends nothing yet.
    pub fn open(receiver: &'a Receiver<'a>) -> Result<Self, StoreError> {
        let was_brief = replace_brief_follow_flag(receiver, true)?;
        let urgency_end = Instant::now() + if was_brief { get_max_delay(receiver.router()) } else { Duration::ZERO };
        Ok(Self {
            receiver,
            urgency_end,
            round_periods: Mutex::default(),
            deferrals: FollowerDeferrals::load(receiver)?,
        })
    }

    /// Receives envelopes until the store fails. The caller holds a [`super::ReceiveState::register_follower`].
    pub async fn run(&self) -> Result<Infallible, StoreError> {
        let clear_brief_flag = async {
            sleep(get_max_delay(self.receiver.router())).await;
            replace_brief_follow_flag(self.receiver, false)?;
            std::future::pending().await
        };
        tokio::select! {
            biased;
            result = clear_brief_flag => result,
            result = self.run_mailbox_tasks() => result,
            result = self.run_deferral_tasks() => result,
        }
    }

    /// Returns the earliest start and end of the mailboxes' periods, unless a message may have been missed.
    fn find_complete_period(&self) -> Result<Option<Range<Timestamp>>, StoreError> {
        if self.receiver.list_deferred_fetches()?.iter().any(|fetch| fetch.may_hide_messages) {
            return Ok(None);
        }
        let periods: Option<Vec<_>> = self.round_periods.lock().values().cloned().collect();
        Ok(periods.into_iter().flatten().reduce(|left, right| left.start.min(right.start)..left.end.min(right.end)))
    }

    async fn run_mailbox_tasks(&self) -> Result<Infallible, StoreError> {
        let list_mailboxes = || {
            let mailboxes = self.receiver.list_mailboxes()?.into_iter();
            Ok(mailboxes.enumerate().map(|(index, Mailbox { id, .. })| (id, (id, index == 0))).collect())
        };
        supervise_jobs(list_mailboxes, |(id, is_oldest)| self.run_mailbox_task(id, is_oldest)).await
    }

    async fn run_deferral_tasks(&self) -> Result<Infallible, StoreError> {
        let list_fetches =
            || Ok(self.receiver.list_deferred_fetches()?.into_iter().map(|fetch| (fetch.address, fetch)).collect());
        let run_fetch = |fetch: DeferredFetch| async move {
            if !self.receiver.run_deferred_fetch(&fetch, PollMode::Routine, FETCH_TIMEOUT).await?.is_complete {
                self.round_periods.lock().entry(fetch.address.mailbox_id).and_modify(|period| *period = None);
            }
            Ok(())
        };
        supervise_jobs(list_fetches, run_fetch).await
    }

    /// Repeats a round of the mailbox `id` on its own random schedule, until it is erased. Each round renews the lease,
    /// and repairs a subscription that a relay on the path has lost.
    async fn run_mailbox_task(&self, id: MailboxId, is_oldest: bool) -> Result<(), StoreError> {
        let (receiver, calendar) = (self.receiver, self.receiver.parameters().calendar);
        let (mut rng, mut failure_period) = (receiver.router().fork_rng(), None);
        // After an event that all mailboxes share, only one starts at once.
        let sample_start_delay = || if is_oldest { Duration::ZERO } else { self.sample_start_delay() };
        let (mut start_time, mut subscribed_epoch) = (Instant::now() + sample_start_delay(), None);
        // The last round and its interval, while its subscriptions of the second half last.
        let mut previous = None;
        self.round_periods.lock().insert(id, None);
        while let Some(mailbox) = receiver.find_mailbox(id)? {
            wait_for_start(start_time, sample_start_delay).await;
            if let Some(time) = receiver.router().get_reconnection_time() {
                start_time = time + sample_start_delay();
                continue;
            }
            let (started_at, newest_epoch) = (Instant::now(), calendar.get_newest_open_epoch(receiver.router().now()));
            let max_interval = calendar.epoch_duration().mul_f64(rng.random_range(0.5..0.85));
            let interval =
                rng.random_range(if mailbox.is_published { POLL_INTERVAL } else { RENEWAL_INTERVAL }).min(max_interval);
            // Those subscriptions have their cover pushes for a whole number of such intervals.
            let (previous_round, previous_interval) = previous.take().unzip();
            let interval = previous_interval.unwrap_or(interval);
            let purpose = Purpose::Follow { interval, is_renewal: subscribed_epoch == Some(newest_epoch) };
            let mut round = FetchRound::open_with_plans(
                receiver,
                purpose,
                |address| address.mailbox_id == mailbox.id,
                |plan| self.deferrals.restore_deferral(receiver, plan),
            )?;
            previous_round.into_iter().for_each(|previous_round| round.adopt_companions(previous_round));
            let round_time = receiver.router().now();
            let needs_retry = self.fetch_messages(&mut round, id, interval).await?;
            subscribed_epoch = (!needs_retry).then_some(newest_epoch);
            failure_period =
                needs_retry.then(|| FailurePeriod::add_failure(failure_period, round_time, round.is_offline()));
            let retry_delay = match failure_period {
                // A newer directory may be all that the round lacked.
                Some(_) if round.has_old_directory() => CHECK_INTERVAL,
                // An outage or a pending envelope can last, and must become no more costly than the usual rounds.
                Some(period) if round.is_offline() || !round.has_failed() => period.draw_wake_delay(receiver.router()),
                _ => {
                    let failure_count = failure_period.map_or(1, |period| period.recent_count);
                    receiver.router().draw_retry_delay(Priority::Background, failure_count)
                }
            };
            let retry_time = started_at + retry_delay.min(interval);
            let end_time = if needs_retry { retry_time } else { started_at + interval };
            let wait_for_change = async {
                tokio::select! {
                    biased;
                    () = self.wait_for_new_epoch(newest_epoch) => {}
                    () = self.wait_for_publication(id), if !mailbox.is_published => {}
                }
            };
            round.receive_pushes(async { drop(timeout_at(end_time, wait_for_change).await) }).await?;
            let is_uninterrupted = !needs_retry && Instant::now() >= end_time;
            previous = (is_uninterrupted && round.has_lasting_companion()).then_some((round, interval));
            let restart_time = Instant::now() + sample_start_delay();
            start_time = retry_time.max(if needs_retry { restart_time } else { restart_time.min(end_time) });
        }
        self.round_periods.lock().remove(&id);
        Ok(())
    }

    /// Returns whether `round`, of the mailbox `id`, should be repeated before `interval` has passed.
    async fn fetch_messages(
        &self,
        round: &mut FetchRound<'_>,
        id: MailboxId,
        interval: Duration,
    ) -> Result<bool, StoreError> {
        let receiver = self.receiver;
        receiver.erase_expired_state()?;
        let started_at = Instant::now();
        if let Some(Some(period)) = self.round_periods.lock().get_mut(&id) {
            period.end = period.start;
        }
        let mut report = round.fetch_messages(TimeLimit::new(FETCH_TIMEOUT, true)).await?;
        if report.answer_count > 0 || round.needs_retry() {
            receiver.inbox.handle_event(ReceiveEvent::ConnectionTested { is_connected: report.answer_count > 0 })?;
        }
        let is_stale = round.check_staleness(Instant::now() + interval).await?;
        if is_stale {
            receiver.synchronize_router(interval / 2).await;
        } else {
            round.pause_old_addresses()?;
        }
        receiver.report_checked_time()?;
        if report.answer_count > 0 {
            self.deferrals.record_round(round.list_plans());
            let is_urgent = |fetch: &DeferredFetch| fetch.may_hide_messages && Instant::now() < self.urgency_end;
            report = report.merge(receiver.run_urgent_fetches(is_urgent, FETCH_TIMEOUT).await?);
            receiver.inbox.handle_event(ReceiveEvent::RoundAnswered)?;
        }
        let start_time =
            round.get_listing_time().filter(|_| report.is_complete && !is_stale).map(CheckedTime::timestamp);
        self.round_periods.lock().insert(id, start_time.map(|time| time..time + interval));
        if let (Some(start_time), Some(time)) = (start_time, receiver.router().get_checked_time())
            && let Some(period) = self.find_complete_period()?
        {
            let is_directory_overdue = receiver.may_have_unknown_holders(started_at)?;
            receiver.inbox.handle_event(ReceiveEvent::MailboxesListed {
                time,
                is_directory_overdue,
                is_current: period.end > start_time,
            })?;
        }
        Ok(is_stale || round.needs_retry())
    }

    /// Returns once any process has published the mailbox `id`. Other tasks report a failure of the store.
    async fn wait_for_publication(&self, id: MailboxId) {
        while !matches!(self.receiver.find_mailbox(id), Ok(Some(mailbox)) if mailbox.is_published) {
            sleep(CHECK_INTERVAL).await;
        }
    }

    /// Returns a random time after `epoch` has ceased to be the newest open one.
    async fn wait_for_new_epoch(&self, epoch: Epoch) {
        while self.receiver.parameters().calendar.get_newest_open_epoch(self.receiver.router().now()) == epoch {
            sleep(CHECK_INTERVAL).await;
        }
        sleep(self.sample_start_delay()).await;
    }

    fn sample_start_delay(&self) -> Duration {
        let max_delay = MAX_START_DELAY.min(self.receiver.parameters().calendar.epoch_duration() / 4);
        max_delay.mul_f64(self.receiver.router().fork_rng().random())
    }
}

/// Keeps one `run_job` running for each key that `list_jobs` returns.
async fn supervise_jobs<K: Ord + Copy, J, F: Future<Output = Result<(), StoreError>>>(
    list_jobs: impl Fn() -> Result<Vec<(K, J)>, StoreError>,
    run_job: impl Fn(J) -> F,
) -> Result<Infallible, StoreError> {
    let (mut active_keys, mut active_jobs) = (BTreeSet::new(), FuturesUnordered::new());
    loop {
        for (key, job) in list_jobs()? {
            if active_keys.insert(key) {
                active_jobs.push(run_job(job).map_ok(move |()| key));
            }
        }
        tokio::select! {
            biased;
            Some(key) = active_jobs.next() => {
                active_keys.remove(&key?);
            }
            () = sleep(CHECK_INTERVAL) => {}
        }
    }
}
