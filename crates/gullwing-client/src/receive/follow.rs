//! Continuous reception for a client that stays connected.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::ops::Range;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{StreamExt as _, TryFutureExt as _};
use gullwing_protocol::time::{Epoch, Timestamp};
use gullwing_runtime::backoff::Backoff;
use parking_lot::Mutex;
use rand::RngExt as _;
use tokio::time::{Instant, sleep, timeout_at};

use super::absence::replace_brief_follow_flag;
use super::deferral::get_max_delay;
use super::deferred_visits::{DeferredVisit, wait_for_start};
use super::plan::Purpose;
use super::report::PollMode;
use super::round::Round;
use super::time_limit::TimeLimit;
use crate::contacts::UNREVIEWED_MAILBOXES;
use crate::mailboxes::{MAILBOXES, MailboxId};
use crate::store::StoreError;
use crate::{Client, ClientError};

/// How often the mailboxes and the calendar are checked. The calendar can jump, and another process can create a
/// mailbox.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// How often a follower checks whether it has opened every waiting envelope.
const BACKLOG_CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// The time between two rounds of a private mailbox. A subscription that a relay has lost is then restored, and a hint
/// seen, within two minutes.
const RENEWAL_INTERVAL: Range<Duration> = Duration::from_secs(80)..Duration::from_secs(105);

/// The time between two rounds of a published mailbox.
const POLL_INTERVAL: Range<Duration> = Duration::from_secs(30)..Duration::from_secs(51);

/// The delays before a round is repeated after a failure.
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(500), Duration::from_mins(4));

/// The longest pause after a failure of the store, such as a full disk.
const MAX_STORE_RETRY_DELAY: Duration = Duration::from_secs(10);

/// The longest delay of a mailbox after a connection or reconnection.
const MAX_START_DELAY: Duration = Duration::from_secs(20);

/// The time without a new envelope after which a visit ends.
const FETCH_TIMEOUT: Duration = Duration::from_secs(120);

impl Client {
    /// Receives messages and retries the outbox until the future is dropped or the store is corrupt. Messages go to
    /// the event handler, and those of a backlog together and in order, once it has been fetched.
    ///
    /// Private mailboxes are subscribed to, and published ones are polled about every 40 s. Network failures are
    /// retried with backoff. After a gap, a message that needs a deferred relay takes up to 10 minutes, unless the
    /// last call was shorter than that.
    pub async fn follow(&self) -> Result<(), ClientError> {
        let _push_requirement = self.router().require_pushes();
        let _registration = self.receive_state().deliveries.register_follower();
        let mut backoff = Backoff::new(CHECK_INTERVAL, MAX_STORE_RETRY_DELAY);
        loop {
            let start_time = Instant::now();
            let Err(error) = self.follow_until_error().await;
            if !matches!(error, StoreError::Busy | StoreError::Backend(_) | StoreError::File(_)) {
                return Err(error.into());
            }
            tracing::warn!(%error, "receiving is paused");
            if start_time.elapsed() > MAX_STORE_RETRY_DELAY {
                backoff.reset();
            }
            sleep(backoff.next_delay(&mut self.router().fork_rng())).await;
        }
    }

    /// Logs the deliveries that another process committed just before it was killed, or whose entries failed.
    async fn follow_unlogged_deliveries(&self) -> Result<Infallible, StoreError> {
        loop {
            sleep(CHECK_INTERVAL).await;
            self.log_released_deliveries()?;
        }
    }

    /// Logs every committed delivery that this client does not withhold.
    pub(crate) fn log_released_deliveries(&self) -> Result<(), StoreError> {
        let withheld_ids = self.receive_state().deliveries.list_withheld_ids();
        self.log_deliveries(|id| !withheld_ids.contains(id))
    }

    async fn follow_until_error(&self) -> Result<Infallible, StoreError> {
        let was_brief = replace_brief_follow_flag(self, true)?;
        let urgency_end = Instant::now() + if was_brief { get_max_delay(self) } else { Duration::ZERO };
        let clear_brief_flag = async {
            sleep(get_max_delay(self)).await;
            replace_brief_follow_flag(self, false)?;
            std::future::pending().await
        };
        let follower = Follower { client: self, urgency_end, round_periods: Mutex::default() };
        tokio::select! {
            biased;
            result = clear_brief_flag => result,
            result = follower.follow_mailboxes() => result,
            result = follower.follow_deferrals() => result,
            result = follower.follow_backlogs() => result,
            result = self.follow_outbox() => result,
            result = self.follow_unlogged_deliveries() => result,
            result = self.follow_delivery_reports() => result,
        }
    }
}

struct Follower<'a> {
    client: &'a Client,
    /// Until then, no message waits for a deferred visit.
    urgency_end: Instant,
    /// For each mailbox, the time from the start of its last round for which that round is current. `None` if it may have
    /// missed a message, or there was none.
    round_periods: Mutex<BTreeMap<MailboxId, Option<Range<Timestamp>>>>,
}

impl Follower<'_> {
    /// Returns the earliest start and end of the mailboxes' periods, unless a message may have been missed.
    fn find_complete_period(&self) -> Result<Option<Range<Timestamp>>, StoreError> {
        if self.client.list_deferred_visits()?.iter().any(|visit| visit.may_hide_messages) {
            return Ok(None);
        }
        let periods: Option<Vec<_>> = self.round_periods.lock().values().cloned().collect();
        Ok(periods.into_iter().flatten().reduce(|left, right| left.start.min(right.start)..left.end.min(right.end)))
    }

    fn list_round_starts(&self) -> Vec<(MailboxId, Timestamp)> {
        self.round_periods.lock().iter().filter_map(|(id, period)| Some((*id, period.as_ref()?.start))).collect()
    }

    /// Ends each backlog as a complete poll would. After a suspension no period is current, so every mailbox is listed first.
    async fn follow_backlogs(&self) -> Result<Infallible, StoreError> {
        let mut unreviewed_since = None;
        loop {
            sleep(BACKLOG_CHECK_INTERVAL).await;
            let now = self.client.router().now();
            // An unfollowed move is a conflict only if no other mailbox has a notice of it.
            let unreviewed_count = self.client.store().read(|transaction| UNREVIEWED_MAILBOXES.count(transaction))?;
            unreviewed_since = unreviewed_since.or(Some(now)).filter(|_| unreviewed_count > 0);
            if let Some(period) = self.find_complete_period()?
                && period.contains(&now)
                && unreviewed_since.is_none_or(|time| time <= period.start)
            {
                self.client.conclude_backlog(period.start, &self.list_round_starts())?;
                unreviewed_since = None;
            }
        }
    }

    async fn follow_mailboxes(&self) -> Result<Infallible, StoreError> {
        let list_mailboxes = || {
            let mailboxes = self.client.store().read(|transaction| MAILBOXES.list(transaction))?.into_iter();
            Ok(mailboxes.enumerate().map(|(index, (id, _))| (id, (id, index == 0))).collect())
        };
        supervise_jobs(list_mailboxes, |(id, is_oldest)| self.follow_mailbox(id, is_oldest)).await
    }

    async fn follow_deferrals(&self) -> Result<Infallible, StoreError> {
        let list_visits =
            || Ok(self.client.list_deferred_visits()?.into_iter().map(|visit| (visit.address, visit)).collect());
        let run_visit = |visit: DeferredVisit| async move {
            if !self.client.run_deferred_visit(&visit, PollMode::Routine, FETCH_TIMEOUT).await?.is_complete {
                self.round_periods.lock().entry(visit.address.mailbox_id).and_modify(|period| *period = None);
            }
            Ok(())
        };
        supervise_jobs(list_visits, run_visit).await
    }

    /// Repeats a round of the mailbox `id` on its own random schedule, until it is erased. Each round renews the lease,
    /// and repairs a subscription that a relay on the path has lost.
    async fn follow_mailbox(&self, id: MailboxId, is_oldest: bool) -> Result<(), StoreError> {
        let (client, calendar) = (self.client, self.client.parameters().calendar);
        let (mut rng, mut backoff) = (client.router().fork_rng(), RETRY_BACKOFF);
        // After an event that all mailboxes share, only one starts at once.
        let draw_start_delay = || if is_oldest { Duration::ZERO } else { self.draw_start_delay() };
        let (mut start_time, mut subscribed_epoch) = (Instant::now() + draw_start_delay(), None);
        self.round_periods.lock().insert(id, None);
        while let Some(mailbox) = client.store().read(|transaction| MAILBOXES.get(transaction, &id))? {
            wait_for_start(start_time, draw_start_delay).await;
            let (started_at, newest_epoch) = (Instant::now(), calendar.get_newest_open_epoch(client.router().now()));
            let max_interval = calendar.epoch_duration().mul_f64(rng.random_range(0.5..0.85));
            let interval =
                rng.random_range(if mailbox.is_published { POLL_INTERVAL } else { RENEWAL_INTERVAL }).min(max_interval);
            let purpose = Purpose::Follow { interval, is_renewal: subscribed_epoch == Some(newest_epoch) };
            let mut round = Round::open(client, purpose, |address| address.mailbox_id == mailbox.id)?;
            let needs_retry = self.fetch_messages(&mut round, id, interval).await?;
            subscribed_epoch = (!needs_retry).then_some(newest_epoch);
            if !needs_retry {
                backoff.reset();
            }
            // A newer directory may be all that the round lacked.
            let max_retry_delay = if round.has_old_directory() { interval.min(CHECK_INTERVAL) } else { interval };
            let retry_time = started_at + backoff.next_delay(&mut rng).min(max_retry_delay);
            let end_time = if needs_retry { retry_time } else { started_at + interval };
            let wait_for_change = async {
                tokio::select! {
                    biased;
                    () = self.wait_for_new_epoch(newest_epoch) => {}
                    () = self.wait_for_publication(id), if !mailbox.is_published => {}
                }
            };
            round.receive_pushes(async { drop(timeout_at(end_time, wait_for_change).await) }).await?;
            let restart_time = Instant::now() + draw_start_delay();
            start_time = retry_time.max(if needs_retry { restart_time } else { restart_time.min(end_time) });
        }
        self.round_periods.lock().remove(&id);
        Ok(())
    }

    /// Returns whether `round`, of the mailbox `id`, should be repeated before `interval` has passed.
    async fn fetch_messages(
        &self,
        round: &mut Round<'_>,
        id: MailboxId,
        interval: Duration,
    ) -> Result<bool, StoreError> {
        let client = self.client;
        client.erase_expired_state()?;
        let (start_time, started_at) = (client.router().now(), Instant::now());
        if let Some(Some(period)) = self.round_periods.lock().get_mut(&id) {
            period.end = period.start;
        }
        let mut report = round.fetch_messages(TimeLimit::new(FETCH_TIMEOUT, true)).await?;
        if report.answer_count > 0 || round.needs_retry() {
            client.record_connection_state(report.answer_count > 0);
        }
        let is_stale = round.check_staleness(Instant::now() + interval).await?;
        if is_stale {
            client.synchronize_router(interval / 2).await;
        }
        if report.answer_count > 0 {
            client.repeat_future_saves()?;
            let is_urgent = |visit: &DeferredVisit| visit.may_hide_messages && Instant::now() < self.urgency_end;
            report = report.merge(client.run_urgent_visits(is_urgent, FETCH_TIMEOUT).await?);
            client.complete_pending_retirements()?;
        }
        let period = (report.is_complete && !is_stale).then_some(start_time..start_time + interval);
        self.round_periods.lock().insert(id, period);
        if let Some(period) = self.find_complete_period()? {
            if !client.may_have_unknown_holders(started_at)? {
                client.record_complete_visit()?;
            }
            if period.end > start_time {
                client.report_lost_envelopes()?;
            }
        }
        Ok(is_stale || round.needs_retry())
    }

    /// Returns once any process has published the mailbox `id`. Other tasks report a failure of the store.
    async fn wait_for_publication(&self, id: MailboxId) {
        let read_mailbox = || self.client.store().read(|transaction| MAILBOXES.get(transaction, &id));
        while !matches!(read_mailbox(), Ok(Some(mailbox)) if mailbox.is_published) {
            sleep(CHECK_INTERVAL).await;
        }
    }

    /// Returns a random time after `epoch` has ceased to be the newest open one.
    async fn wait_for_new_epoch(&self, epoch: Epoch) {
        while self.client.parameters().calendar.get_newest_open_epoch(self.client.router().now()) == epoch {
            sleep(CHECK_INTERVAL).await;
        }
        sleep(self.draw_start_delay()).await;
    }

    fn draw_start_delay(&self) -> Duration {
        let max_delay = MAX_START_DELAY.min(self.client.parameters().calendar.epoch_duration() / 4);
        max_delay.mul_f64(self.client.router().fork_rng().random())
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
