//! When the messages of the outbox are attempted. Sends, polls and [`Client::follow`] share one loop.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::StreamExt as _;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use gullwing_delivery::compute_deadline;
use gullwing_protocol::message::MessageId;
use gullwing_protocol::time::Timestamp;
use gullwing_runtime::backoff::Backoff;
use parking_lot::Mutex;
use rand::RngExt as _;
use tokio::sync::{Notify, Semaphore, SetOnce};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::automatic::draw_reaction_delay;
use super::{OUTBOX, OutboxRecord, PENDING_REASONS, Payload, SendReport, SendStatus, read_saved_report};
use crate::scheduler::receive_messages;
use crate::send::read_progress;
use crate::store::StoreError;
use crate::{Client, ClientError, ErrorKind, PollMode, receive};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(200);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);

/// How often [`Client::follow`] lists the outbox, and how long it leaves a new message to the process that queued it.
const SCAN_INTERVAL: Duration = Duration::from_secs(2);

/// The longest time for which a follower's outbox waits for one poll.
const NOTICE_POLL_TIMEOUT: Duration = Duration::from_secs(10);

/// The longest time between two checks of a message that a follower holds.
const MAX_HOLD_CHECK_INTERVAL: Duration = Duration::from_secs(10);

/// The most attempts at once that no send is waiting for.
const MAX_BACKGROUND_ATTEMPT_COUNT: usize = 16;

/// Which failures end the attempts for a message.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RetryPolicy {
    /// Those that need the user's action.
    Send,
    /// All.
    Poll,
    /// None.
    Follow,
}

/// The messages that the tasks of this client are sending.
pub(crate) struct ActiveSends {
    sends: Mutex<BTreeMap<MessageId, Weak<ActiveSend>>>,
    background_permits: Semaphore,
    /// When the outbox of a follower last ended a poll.
    notice_poll_time: tokio::sync::Mutex<Option<Timestamp>>,
    /// When that poll started.
    notice_poll_start: Mutex<Option<Instant>>,
    pub(super) interruption: Notify,
}

#[derive(Default)]
struct ActiveSend {
    attempt_lock: tokio::sync::Mutex<()>,
    saved_report: SetOnce<SendReport>,
    /// Signals that one of the message's envelopes is saved.
    progress: Notify,
}

impl ActiveSend {
    /// Returns at `deadline`, or `idle_timeout` after the last progress if that is later. The messages of one send
    /// share `group_progress`.
    async fn wait_for_timeout(&self, mut deadline: Instant, idle_timeout: Duration, group_progress: &Notify) {
        let wait_for_progress = || async {
            tokio::select! {
                biased;
                () = self.progress.notified() => group_progress.notify_waiters(),
                () = group_progress.notified() => {}
            }
        };
        while timeout_at(deadline, wait_for_progress()).await.is_ok() {
            deadline = deadline.max(compute_deadline(idle_timeout));
        }
    }
}

impl Default for ActiveSends {
    fn default() -> Self {
        Self {
            sends: Mutex::default(),
            interruption: Notify::new(),
            notice_poll_time: Default::default(),
            notice_poll_start: Mutex::default(),
            background_permits: Semaphore::new(MAX_BACKGROUND_ATTEMPT_COUNT),
        }
    }
}

impl ActiveSends {
    fn join_send(&self, id: MessageId) -> Arc<ActiveSend> {
        let mut sends = self.sends.lock();
        sends.retain(|_, send| send.strong_count() > 0);
        let send = sends.get(&id).and_then(Weak::upgrade).unwrap_or_default();
        sends.insert(id, Arc::downgrade(&send));
        send
    }

    fn contains(&self, id: MessageId) -> bool {
        self.sends.lock().get(&id).is_some_and(|send| send.strong_count() > 0)
    }
}

/// Returns whether an attempt failed because its message has left the outbox.
fn is_withdrawal(error: &ClientError) -> bool {
    matches!(error, ClientError::UnknownMessage(_) | ClientError::BlockedContact(_))
}

impl Client {
    /// Sends the enqueued message `id`, with retries, until it is saved or `timeout` has passed without a newly saved
    /// envelope. After an error the message stays in the outbox.
    pub async fn transmit_message(&self, id: MessageId, timeout: Duration) -> Result<SendReport, ClientError> {
        self.run_attempts(id, RetryPolicy::Send, Duration::ZERO, compute_deadline(timeout)).await
    }

    /// Makes one attempt, within `timeout`, for each pending message that no other call is sending, and returns the
    /// state of every one. Confirmations and automatic repeats are left to polls.
    pub async fn retry_outbox(&self, timeout: Duration) -> Result<Vec<SendReport>, ClientError> {
        let select_delay = |record: &OutboxRecord| record.due_at.is_none().then_some(Duration::ZERO);
        Ok(self.attempt_messages(select_delay, compute_deadline(timeout)).await?)
    }

    /// Like [`Client::retry_outbox`], for the notices of moves only. Other messages wait for a poll, which may redirect them.
    pub async fn send_move_notices(&self, timeout: Duration) -> Result<Vec<SendReport>, ClientError> {
        let select_delay = |record: &OutboxRecord| {
            (record.due_at.is_none() && matches!(record.payload, Payload::Control { .. })).then_some(Duration::ZERO)
        };
        Ok(self.attempt_messages(select_delay, compute_deadline(timeout)).await?)
    }

    /// Makes the running sends return as if their timeouts had passed.
    pub fn interrupt_sends(&self) {
        self.active_sends().interruption.notify_waiters();
    }

    /// Returns the messages that a poll from `start_time` must not send yet. A routine poll may end only at its
    /// deadline, so it does not wait for its end with those whose hold has timed out.
    pub(crate) fn list_held_ids(&self, mode: PollMode, start_time: Instant) -> Result<BTreeSet<MessageId>, StoreError> {
        let messages = self.find_held_messages(None, start_time)?;
        Ok(if mode == PollMode::Routine { messages.unexpired_ids } else { messages.ids })
    }

    /// Like [`Client::retry_outbox`], except for `held_ids`.
    pub(crate) async fn send_released_messages(
        &self,
        held_ids: &BTreeSet<MessageId>,
        deadline: Instant,
    ) -> Result<(), StoreError> {
        let select_delay = |record: &OutboxRecord| {
            (record.due_at.is_none() && !held_ids.contains(&record.seed.derive_id())).then_some(Duration::ZERO)
        };
        self.attempt_messages(select_delay, deadline).await.map(drop)
    }

    /// Ends a poll from `start_time` that had a connection. Sends those of `held_ids` that it has released since, and the
    /// confirmations and repeats that become due in the first half of the time until `deadline`. Each that is due gets
    /// a new random delay, because its put would otherwise coincide with the poll.
    pub(crate) async fn send_delayed_messages(
        &self,
        start_time: Instant,
        held_ids: &BTreeSet<MessageId>,
        deadline: Instant,
    ) -> Result<(), StoreError> {
        let unreleased_ids = self.update_holds(None, start_time)?.unexpired_ids;
        let max_delay = deadline.saturating_duration_since(Instant::now()) / 2;
        let select_delay = |record: &OutboxRecord| {
            let id = record.seed.derive_id();
            let is_selected = (record.due_at.is_some() || held_ids.contains(&id)) && !unreleased_ids.contains(&id);
            let delay = match is_selected.then(|| self.get_send_delay(record))? {
                Duration::ZERO => draw_reaction_delay(self, max_delay),
                delay => delay,
            };
            (delay < max_delay).then_some(delay)
        };
        self.attempt_messages(select_delay, deadline).await.map(drop)
    }

    /// Makes one attempt for each message for which `select_delay` returns a delay.
    async fn attempt_messages(
        &self,
        select_delay: impl Fn(&OutboxRecord) -> Option<Duration>,
        deadline: Instant,
    ) -> Result<Vec<SendReport>, StoreError> {
        let mut attempts = Vec::new();
        for (id, record) in self.store().read(|transaction| OUTBOX.list(transaction))? {
            if let Some(delay) = select_delay(&record) {
                attempts.push(async move {
                    match self.run_attempts(id, RetryPolicy::Poll, delay, deadline).await {
                        Err(error) if is_withdrawal(&error) => Ok(None),
                        result => result.or_else(|error| self.build_pending_report(id, Some(error))).map(Some),
                    }
                });
            }
        }
        Ok(try_join_all(attempts).await?.into_iter().flatten().collect())
    }

    /// Retries each pending message on its own backoff, so that one that keeps failing does not delay the others.
    pub(crate) async fn follow_outbox(&self) -> Result<Infallible, StoreError> {
        let (mut retries, mut scan_time) = (FuturesUnordered::new(), Instant::now());
        loop {
            tokio::select! {
                biased;
                Some(_) = retries.next() => continue,
                () = sleep_until(scan_time) => {}
            }
            let records = self.store().read(|transaction| OUTBOX.list(transaction))?;
            for (id, record) in records.into_iter().filter(|(id, _)| !self.active_sends().contains(*id)) {
                let delay = self.get_send_delay(&record).max(SCAN_INTERVAL);
                retries.push(self.run_attempts(id, RetryPolicy::Follow, delay, compute_deadline(Duration::MAX)));
            }
            scan_time = Instant::now() + SCAN_INTERVAL.mul_f64(self.router().fork_rng().random_range(1.0..1.25));
        }
    }

    /// Returns the time until `record` is due. A longer one than can be drawn is from a clock that was ahead.
    pub(super) fn get_send_delay(&self, record: &OutboxRecord) -> Duration {
        let delay = record.due_at.map(|time| time.saturating_duration_since(self.router().now()));
        delay.filter(|delay| *delay <= receive::get_max_delay(self.receive_state())).unwrap_or_default()
    }

    /// Attempts the message `id` after `delay`, until it is saved, `policy` ends the attempts or `deadline` passes. For
    /// [`RetryPolicy::Send`], each saved envelope restarts the time until `deadline`.
    async fn run_attempts(
        &self,
        id: MessageId,
        policy: RetryPolicy,
        delay: Duration,
        deadline: Instant,
    ) -> Result<SendReport, ClientError> {
        self.run_attempts_in_group(id, policy, delay, deadline, &Notify::new()).await
    }

    /// Like [`Self::run_attempts`], but the envelopes of all calls with one `group_progress` restart that time.
    pub(super) async fn run_attempts_in_group(
        &self,
        id: MessageId,
        policy: RetryPolicy,
        mut delay: Duration,
        deadline: Instant,
        group_progress: &Notify,
    ) -> Result<SendReport, ClientError> {
        let (send, mut last_error) = (self.active_sends().join_send(id), None);
        let min_delay = if policy == RetryPolicy::Follow { SCAN_INTERVAL } else { MIN_RETRY_DELAY };
        let mut backoff = Backoff::new(min_delay, MAX_RETRY_DELAY);
        let idle_timeout = if policy == RetryPolicy::Send { deadline - Instant::now() } else { Duration::ZERO };
        let attempts = async {
            // A poll at the time of each confirmation would relate the two.
            let mut needs_poll = policy == RetryPolicy::Follow
                && self
                    .store()
                    .read(|transaction| OUTBOX.get(transaction, &id))?
                    .is_some_and(|record| record.due_at.is_none() || matches!(record.payload, Payload::Content { .. }));
            loop {
                if !delay.is_zero() {
                    sleep(delay).await;
                }
                let attempt = async {
                    if policy == RetryPolicy::Follow {
                        Box::pin(self.wait_for_release(id, needs_poll)).await?;
                    }
                    self.run_exclusive_attempt(id, &send, policy).await
                };
                let result = attempt.await;
                needs_poll =
                    result.as_ref().is_err_and(|error| matches!(error.kind(), ErrorKind::Network | ErrorKind::Storage));
                match (result, policy) {
                    (Err(ClientError::Send(error)), RetryPolicy::Send) if error.is_retriable() => {
                        last_error = Some(error.into());
                    }
                    (Err(error), RetryPolicy::Follow) if !is_withdrawal(&error) => {}
                    (result, _) => return result.inspect(|_| group_progress.notify_waiters()),
                }
                delay = backoff.next_delay(&mut self.router().fork_rng());
            }
        };
        let result = tokio::select! {
            biased;
            report = send.saved_report.wait() => return Ok(report.clone()),
            () = self.active_sends().interruption.notified() => None,
            result = attempts => Some(result),
            () = send.wait_for_timeout(deadline, idle_timeout, group_progress) => None,
        };
        result.unwrap_or_else(|| Ok(self.build_pending_report(id, last_error)?))
    }

    async fn run_exclusive_attempt(
        &self,
        id: MessageId,
        send: &ActiveSend,
        policy: RetryPolicy,
    ) -> Result<SendReport, ClientError> {
        let _permit = match policy {
            RetryPolicy::Send => None,
            _ => self.active_sends().background_permits.acquire().await.ok(),
        };
        let _attempt_guard = match send.attempt_lock.try_lock() {
            Ok(guard) => guard,
            Err(_) if policy == RetryPolicy::Poll => return Ok(self.build_pending_report(id, None)?),
            Err(_) => send.attempt_lock.lock().await,
        };
        for notice_id in self.list_preceding_notices(id)? {
            let notice = self.active_sends().join_send(notice_id);
            // A failed notice stays in the outbox, and must not prevent the delivery of the message.
            if Box::pin(self.run_exclusive_attempt(notice_id, &notice, RetryPolicy::Send)).await.is_ok() {
                send.progress.notify_waiters();
            }
        }
        let result = Box::pin(self.attempt_message(id, &|| send.progress.notify_waiters())).await;
        if let Err(error) = &result
            && policy != RetryPolicy::Send
        {
            self.record_failure(id, error, policy)?;
        }
        let report = result?;
        send.saved_report.set(report.clone()).ok();
        Ok(report)
    }

    /// Waits until a follower may attempt the message `id`. What its poll does not list is left to the follower's rounds
    /// and deferred visits, because frequent polls of all mailboxes would keep deferring relays.
    async fn wait_for_release(&self, id: MessageId, needs_poll: bool) -> Result<(), ClientError> {
        self.receive_waiting_notices(needs_poll).await?;
        let start_time = self.active_sends().notice_poll_start.lock().unwrap_or_else(Instant::now);
        while !self.update_holds(Some(id), start_time)?.unexpired_ids.is_empty() {
            let poll_time = Instant::now() + (self.get_hold_timeout() / 4).max(SCAN_INTERVAL);
            while Instant::now() < poll_time {
                sleep(MIN_RETRY_DELAY + draw_reaction_delay(self, MAX_HOLD_CHECK_INTERVAL)).await;
                if self.find_held_messages(Some(id), start_time)?.ids.is_empty() {
                    return Ok(());
                }
            }
            self.receive_waiting_notices(true).await?;
        }
        Ok(())
    }

    /// Polls once a guard answers, if `needs_poll` or the follower is disconnected. A contact may have moved during an
    /// outage that no round has noticed, or in a mailbox that has had no round yet. Concurrent attempts share a poll.
    async fn receive_waiting_notices(&self, needs_poll: bool) -> Result<(), ClientError> {
        if !needs_poll && self.is_connected() == Some(true) {
            return Ok(());
        }
        let min_time = self.router().now() - if needs_poll { SCAN_INTERVAL } else { MAX_RETRY_DELAY };
        let mut poll_time = self.active_sends().notice_poll_time.lock().await;
        if poll_time.is_some_and(|time| (min_time..=self.router().now()).contains(&time)) {
            return Ok(());
        }
        // An outage can begin during the first poll. Receive guards that keep failing must not stop the outbox.
        let mut start_time = None;
        for _ in 0..2 {
            self.wallet().synchronize_router().await?;
            start_time = Some(Instant::now());
            if receive_messages(self, PollMode::Routine, NOTICE_POLL_TIMEOUT).await?.answer_count > 0 {
                break;
            }
        }
        *poll_time = Some(self.router().now());
        *self.active_sends().notice_poll_start.lock() = start_time;
        Ok(())
    }

    /// Tells the user of an `error` that no retry ends, because no send is waiting to return it.
    fn record_failure(&self, id: MessageId, error: &ClientError, policy: RetryPolicy) -> Result<(), StoreError> {
        let needs_user = !is_withdrawal(error) && !matches!(error.kind(), ErrorKind::Network | ErrorKind::Storage);
        let reason = needs_user.then(|| error.to_string());
        let is_new = self.store().read(|transaction| PENDING_REASONS.get(transaction, &id))? != reason;
        if needs_user && (is_new || policy == RetryPolicy::Poll) {
            tracing::warn!("message {id} stays pending: {error}");
        }
        if !is_new {
            return Ok(());
        }
        self.store().write(|transaction| match &reason {
            Some(reason) if OUTBOX.contains(transaction, &id)? => PENDING_REASONS.put(transaction, &id, reason),
            _ => PENDING_REASONS.delete(transaction, &id).map(drop),
        })
    }

    /// Returns the report of a message that this call has not saved. Another process may have.
    pub(super) fn build_pending_report(
        &self,
        id: MessageId,
        error: Option<ClientError>,
    ) -> Result<SendReport, StoreError> {
        if let Some(report) = self.store().read(|transaction| read_saved_report(transaction, id))? {
            return Ok(report);
        }
        let progress = self.store().read(|transaction| read_progress(transaction, id))?;
        let pending_reason = error.map(|error| error.to_string());
        Ok(SendReport { pending_reason, ..SendReport::new(id, SendStatus::Pending, progress) })
    }
}
