//! One poll of all mailboxes.

use std::time::Duration;

use futures::future::try_join;
use gullwing_protocol::directory::Direction;
use gullwing_protocol::time::{Epoch, Timestamp};
use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep_until, timeout_at};
use tokio_util::sync::CancellationToken;

use super::cover::draw_exponential_delay;
use super::deferral::redraw_due_times;
use super::deferred_visits::VisitSchedule;
use super::plan::{Plan, Purpose, list_addresses, load_plans};
use super::progress::PROGRESS;
use super::report::{PollMode, PollReport};
use super::round::Round;
use super::time_limit::TimeLimit;
use super::visibility::get_max_directory_age;
use super::{absence, inbox};
use crate::client::compute_deadline;
use crate::delivery_reports::GAP_POLL_TIMEOUT;
use crate::event::{Event, PendingMessage};
use crate::mailboxes::MAILBOXES;
use crate::store::StoreError;
use crate::{Client, ClientError, incoming};

/// The most that slow connections add to the timeout of an explicit poll, as a multiple of that timeout.
const MAX_CONNECTION_ALLOWANCE_FACTOR: u32 = 3;

/// The rounds of a poll that share their deferred visits.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Pass {
    First,
    /// Searches a gap that the first pass found after the start of its last round. `max_delay` is what that pass has
    /// left of the longest wait, and its `is_directory_overdue` applies to the whole poll.
    Second {
        max_delay: Duration,
        is_directory_overdue: bool,
    },
}

impl Pass {
    /// A longer delay is not shortened, because that would make the time of its visit predictable.
    fn get_max_delay(self) -> Duration {
        if let Self::Second { max_delay, .. } = self { max_delay } else { Duration::MAX }
    }
}

impl Client {
    /// Fetches the waiting messages of all mailboxes, sends their receipts and tries the outbox once. A message stays
    /// pending if a notice of its recipient's move may be unfetched. The event handler gets each message as soon as it is
    /// committed.
    ///
    /// After a gap of more than an epoch, or with several mailboxes, a relay that would meet the client in two roles is
    /// *deferred*: it is asked after a random delay, if it is needed at all. `timeout` bounds the whole call, except
    /// that [`PollMode::Full`] does not count that delay, and that only [`PollMode::Routine`] ends a visit before
    /// `timeout` has passed without progress. The other modes also allow their sends the whole `timeout`, and extend it
    /// by up to three times its length on a network whose connections are slow.
    ///
    /// Overlapping calls are merged, and each message is in the report of exactly one. Sends and other polls proceed
    /// while a call waits. Dropping the future loses nothing, and the next poll continues.
    pub async fn poll(&self, mode: PollMode, timeout: Duration) -> Result<PollReport, ClientError> {
        let (start_time, deadline) = (Instant::now(), compute_deadline(timeout));
        let (reception_end, outbox_decision) = (CancellationToken::new(), SetOnce::new());
        let reception = async {
            let _end_guard = reception_end.drop_guard_ref();
            let mut report = self.receive_and_measure_connections(mode, timeout).await?;
            let mut has_send_guard = false;
            if mode != PollMode::Routine && report.answer_count == 0 && !report.is_complete {
                // If a send guard connects, an outage may have ended, and a notice may be waiting.
                let connection = timeout_at(
                    compute_deadline(self.extend_timeout(mode, timeout)),
                    Box::pin(self.connect_outbox_guards()),
                );
                has_send_guard = connection.await.unwrap_or(Ok(false))?;
                if has_send_guard {
                    let PollReport { delivered, missing, .. } = report;
                    report = Box::pin(self.receive_and_search_gaps(mode, self.extend_timeout(mode, timeout))).await?;
                    report.delivered.splice(..0, delivered);
                    report.missing.splice(..0, missing);
                } else {
                    outbox_decision.set(false).ok();
                }
            } else if report.retry_deadline.is_none() {
                outbox_decision.set(true).ok();
            }
            Ok::<_, StoreError>((report, has_send_guard))
        };
        // Each send needs a connection of its own, which can take as long as that of the fetch.
        let get_send_deadline =
            || if mode == PollMode::Routine { deadline } else { compute_deadline(self.extend_timeout(mode, timeout)) };
        let sends = async {
            let should_send = tokio::select! {
                biased;
                &should_send = outbox_decision.wait() => should_send,
                () = sleep_until(deadline), if mode == PollMode::Routine => false,
                () = self.wait_for_notices(&reception_end, mode, timeout) => true,
            };
            if !should_send {
                return Ok(Default::default());
            }
            let held_ids = self.list_held_ids(mode, start_time)?;
            // A hold must also time out if only the send guards work.
            let connect_guards = async {
                let connection = async { timeout_at(deadline, Box::pin(self.connect_outbox_guards())).await };
                Ok(mode == PollMode::Routine && !held_ids.is_empty() && connection.await.unwrap_or(Ok(false))?)
            };
            let ((), has_send_guard) =
                try_join(self.send_released_messages(&held_ids, get_send_deadline()), connect_guards).await?;
            Ok((held_ids, has_send_guard))
        };
        let (reception_result, send_result) = tokio::join!(reception, sends);
        let (mut report, had_send_guard) = reception_result?;
        let log_error = |error: &StoreError| tracing::warn!(%error, "the outbox was not retried");
        let (held_ids, has_send_guard) = send_result.inspect_err(log_error).unwrap_or_default();
        if report.is_complete && report.is_directory_overdue {
            report.is_complete = false;
            report.retry_deadline = (mode != PollMode::Routine).then(|| self.compute_retry_deadline()).transpose()?;
        }
        if report.answer_count > 0 || had_send_guard || has_send_guard || (report.is_complete && !held_ids.is_empty()) {
            self.send_delayed_messages(start_time, &held_ids, get_send_deadline()).await.inspect_err(log_error).ok();
        }
        if let Err(error) = self.log_released_deliveries() {
            tracing::warn!(%error, "a delivery was not added to the event log yet");
        }
        self.refresh_deliveries(&mut report.delivered);
        Ok(report)
    }

    /// Adds the allowance for slow connections to the `timeout` of an explicit poll.
    fn extend_timeout(&self, mode: PollMode, timeout: Duration) -> Duration {
        let factor = if mode == PollMode::Routine { 0 } else { MAX_CONNECTION_ALLOWANCE_FACTOR };
        timeout.saturating_add(self.router().get_connection_allowance().min(timeout.saturating_mul(factor)))
    }

    /// Like [`Client::receive_and_search_gaps`]. An explicit poll starts again if its connections prove to be slower
    /// than it had allowed.
    async fn receive_and_measure_connections(
        &self,
        mode: PollMode,
        timeout: Duration,
    ) -> Result<PollReport, StoreError> {
        let (start_time, first_timeout) = (Instant::now(), self.extend_timeout(mode, timeout));
        let mut report = self.receive_and_search_gaps(mode, first_timeout).await?;
        if mode != PollMode::Routine && report.answer_count == 0 && !report.is_complete {
            let measurement = self.router().wait_for_connection_measurement(start_time);
            timeout_at(compute_deadline(timeout.saturating_mul(MAX_CONNECTION_ALLOWANCE_FACTOR)), measurement)
                .await
                .ok();
            let timeout = self.extend_timeout(mode, timeout);
            if timeout > first_timeout {
                let PollReport { delivered, missing, .. } = report;
                report = Box::pin(self.receive_and_search_gaps(mode, timeout)).await?;
                report.delivered.splice(..0, delivered);
                report.missing.splice(..0, missing);
            }
        }
        Ok(report)
    }

    /// Waits for `reception_end`, because a waiting notice of a move must redirect the pending messages before they go to
    /// the former mailbox. The fetch gets at least half of `timeout` beyond the duration of a connection.
    async fn wait_for_notices(&self, reception_end: &CancellationToken, mode: PollMode, timeout: Duration) {
        if mode != PollMode::Routine {
            let wait_for_fetch = async {
                self.router().wait_for_open_link(&[Direction::Receive]).await;
                sleep_until(compute_deadline(self.extend_timeout(mode, timeout) / 2)).await;
            };
            reception_end.run_until_cancelled(wait_for_fetch).await;
            return;
        }
        let wait_for_fetch = async {
            timeout_at(compute_deadline(timeout / 2), reception_end.cancelled()).await.ok();
            Instant::now()
        };
        // `timeout` may not cover two connections in sequence, so those of the sends are opened during the fetch.
        let connect_guards = async {
            let link = self.router().wait_for_open_link(&[Direction::Receive, Direction::Send]);
            if timeout_at(compute_deadline(timeout / 16), reception_end.run_until_cancelled(link)).await.is_ok() {
                return Duration::ZERO;
            }
            let started_at = Instant::now();
            if let Err(error) = Box::pin(self.connect_outbox_guards()).await {
                tracing::debug!(%error, "no send guard was dialed in advance");
            }
            started_at.elapsed()
        };
        let (send_time, connection_duration) = tokio::join!(wait_for_fetch, connect_guards);
        // Only a successful fetch lets a put leave earlier than it would without those connections.
        if !connection_duration.is_zero() {
            sleep_until(send_time + connection_duration).await;
        }
    }

    /// Returns the time until the next background poll, exponentially distributed with mean `mean_interval`. With a
    /// fixed period, a relay could recognize the client across days by the phase of its polls.
    ///
    /// The delay is shorter if a deferred relay is due earlier, so a catch-up ends within 10 minutes.
    pub fn draw_poll_delay(&self, mean_interval: Duration) -> Duration {
        let mut rng = self.router().fork_rng();
        // The next poll reports a failure of the store.
        let visit_delays = self.list_deferred_visits().unwrap_or_default().into_iter().map(|visit| visit.delay);
        visit_delays.fold(draw_exponential_delay(&mut rng, mean_interval), Duration::min)
    }

    /// Returns when the oldest message expires that the polls so far may have missed. Poll again before then.
    pub fn get_retry_deadline(&self) -> Result<Timestamp, ClientError> {
        Ok(self.compute_retry_deadline()?)
    }

    /// Returns how many envelopes were deleted unread because they did not decrypt or authenticate.
    pub fn count_discarded_envelopes(&self) -> Result<u64, ClientError> {
        Ok(self.store().read(inbox::count_discarded_envelopes)?)
    }

    pub(crate) async fn receive_messages(&self, mode: PollMode, timeout: Duration) -> Result<PollReport, StoreError> {
        Ok(self.run_pass(mode, timeout, Pass::First).await?.0)
    }

    /// Like [`Client::receive_messages`]. An explicit poll is complete only if it has searched the gaps that it found.
    async fn receive_and_search_gaps(&self, mode: PollMode, timeout: Duration) -> Result<PollReport, StoreError> {
        let (report, start_time) = self.run_pass(mode, timeout, Pass::First).await?;
        if mode == PollMode::Routine || !report.is_complete || !self.has_new_gap(start_time)? {
            return Ok(report);
        }
        let max_delay = self.router().options().max_deferral_delay.saturating_sub(start_time.elapsed());
        redraw_due_times(self)?;
        let pass = Pass::Second { max_delay, is_directory_overdue: report.is_directory_overdue };
        let (search, _) = Box::pin(self.run_pass(mode, timeout.min(GAP_POLL_TIMEOUT), pass)).await?;
        Ok(PollReport {
            pending: search.pending.clone(),
            retry_deadline: search.retry_deadline,
            ..report.merge(search)
        })
    }

    /// Returns the report, and the start of the last round of all addresses.
    async fn run_pass(
        &self,
        mode: PollMode,
        timeout: Duration,
        pass: Pass,
    ) -> Result<(PollReport, Instant), StoreError> {
        let (mut start_time, limit) = (Instant::now(), TimeLimit::new(timeout, mode != PollMode::Routine));
        let schedule = &VisitSchedule::default();
        let run_rounds = async {
            let (mut report, is_narrow) = self.poll_through_gate(mode, limit, schedule).await?;
            // The search precedes the deferred visits, so that one delay serves both rounds.
            if mode != PollMode::Routine && pass == Pass::First && report.is_complete && self.has_new_gap(start_time)? {
                redraw_due_times(self)?;
                start_time = Instant::now();
                let limit = TimeLimit::new(timeout.min(GAP_POLL_TIMEOUT), true);
                report = report.merge(Box::pin(self.poll_through_gate(mode, limit, schedule)).await?.0);
            }
            let (max_delay, visit_timeout) = match mode {
                _ if report.answer_count == 0 && !report.is_complete => (Duration::ZERO, timeout),
                PollMode::Routine => [limit.get_remaining_time() / 2; 2].into(),
                PollMode::Full => (pass.get_max_delay(), timeout),
                PollMode::Immediate => (Duration::MAX, timeout),
            };
            if report.answer_count > 0 {
                self.repeat_future_saves()?;
            }
            Ok((report.merge(self.run_deferred_visits(mode, max_delay, visit_timeout, schedule).await?), is_narrow))
        };
        let ((report, is_narrow), early_report) =
            try_join(run_rounds, self.run_early_visits(mode, limit, schedule)).await?;
        let mut report = report.merge(early_report);
        if let Pass::Second { is_directory_overdue, .. } = pass {
            report.is_directory_overdue = is_directory_overdue;
        }
        report.pending = self.list_pending_messages()?;
        if report.is_complete {
            // No backlog is left, even if a follower's visit still waits for a relay.
            let mut deliveries = self.receive_state().deliveries.take_deliveries();
            self.refresh_deliveries(&mut deliveries);
            self.emit_events(deliveries.into_iter().map(Event::Delivered));
            self.record_complete_poll(mode, start_time, &mut report)?;
        } else {
            report.retry_deadline = Some(self.compute_retry_deadline()?);
            if report.answer_count > 0 {
                self.complete_pending_retirements()?;
            }
        }
        self.erase_expired_state()?;
        if report.is_complete {
            report.missing.extend(self.report_lost_envelopes()?);
        }
        report.is_complete &= !is_narrow;
        Ok((report, start_time))
    }

    /// Asks the relays that are not deferred, unless a concurrent poll does. Also returns whether it may have been
    /// [narrow](Round::is_narrow).
    async fn poll_through_gate(
        &self,
        mode: PollMode,
        mut limit: TimeLimit,
        schedule: &VisitSchedule,
    ) -> Result<(PollReport, bool), StoreError> {
        let is_routine = mode == PollMode::Routine;
        let permit = match timeout_at(limit.deadline, self.receive_state().poll_gate.acquire_permit(mode)).await {
            Ok(Some(permit)) => permit,
            Ok(None) => return Ok((PollReport::new_complete(), is_routine)),
            Err(_elapsed) => return Ok((PollReport::default(), is_routine)),
        };
        let started_at = Instant::now();
        // A follower stays online and makes each deferred visit at its own time, however rare its polls are.
        let is_following = self.receive_state().deliveries.has_follower();
        let is_polling_rarely = is_routine && !is_following && absence::record_routine_poll(self)?;
        let (mut report, mut is_narrow) = (PollReport::default(), false);
        // A second round follows if the clock or the directory proves to be stale.
        for needs_synchronization in [!is_routine, true] {
            let is_synchronized =
                !needs_synchronization || self.synchronize_router(limit.get_remaining_time() / 2).await;
            if is_synchronized && !is_routine && self.may_have_unknown_holders(started_at)? {
                self.update_from_spare_guard(started_at, limit.get_remaining_time() / 4).await?;
            }
            limit.record_download_progress(self.router());
            report.is_complete = is_synchronized || is_routine;
            report.is_directory_overdue = self.may_have_unknown_holders(started_at)?;
            let stored_visits = self.list_deferred_visits()?;
            let mut round = Round::open(self, Purpose::Poll(mode), |_| true)?;
            schedule.start_round(&round, stored_visits);
            report = report.merge(round.fetch_messages(limit).await?);
            if report.answer_count > 0 {
                limit.record_progress();
            } else {
                Box::pin(limit.wait_for_download(self.router())).await;
            }
            is_narrow = round.is_narrow();
            schedule.record_round(&round);
            if !round.check_staleness(limit.deadline).await? && (is_synchronized || report.answer_count == 0) {
                // A directory that arrived during the round has added no relay to ask.
                report.is_directory_overdue &= self.may_have_unknown_holders(started_at)?;
                break;
            }
        }
        if is_routine && report.answer_count > 0 {
            report = report.merge(self.run_urgent_visits(|_| is_polling_rarely, limit.get_remaining_time()).await?);
        }
        report.is_complete &= is_routine || !self.has_skipped_address()?;
        // A merged poll knows only the stored deferrals.
        if report.is_complete
            && (is_routine || !report.is_directory_overdue)
            && self.list_unstored_visits(schedule)?.is_empty()
        {
            permit.record_completion();
        }
        Ok((report, is_narrow))
    }

    /// Returns whether an address that was never fully polled has expired by the clock, but is retained by the
    /// certified time. The clock may then be ahead, although the guards agree with it.
    fn has_skipped_address(&self) -> Result<bool, StoreError> {
        let calendar = self.parameters().calendar;
        let oldest_epoch = calendar.get_oldest_retained_epoch(self.router().now());
        let certified_time = self.router().get_directory().timestamp() + calendar.grace();
        self.store().read(|transaction| {
            for mailbox in MAILBOXES.list_values(transaction)? {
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

    fn compute_retry_deadline(&self) -> Result<Timestamp, StoreError> {
        let plans = load_plans(self, Purpose::Poll(PollMode::Routine), |_| true)?.into_iter();
        let epochs = plans.filter(Plan::may_have_unseen_messages).map(|plan| plan.address.epoch);
        Ok(self.parameters().calendar.get_expiry(epochs.fold(self.router().get_current_epoch(), Epoch::min)))
    }

    fn list_pending_messages(&self) -> Result<Vec<PendingMessage>, StoreError> {
        let oldest_epoch = self.parameters().calendar.get_oldest_retained_epoch(self.router().now());
        self.store().read(|transaction| {
            let mut pending = inbox::list_pending_envelopes(transaction, self.parameters().coding)?;
            pending.extend(incoming::list_pending_messages(transaction)?);
            pending.retain(|message| message.epoch >= oldest_epoch);
            Ok(pending)
        })
    }
}
