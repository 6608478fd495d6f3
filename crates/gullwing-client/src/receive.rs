//! Polls and subscriptions.
//!
//! Each address, which is one mailbox in one epoch, is handled separately. A [`plan`] decides from the stored
//! [`progress`] what to ask. A [`session`] then fetches from its [`sources`], collects fragments in the
//! [`assembler`], commits envelopes to the [`inbox`] and sends the [`acknowledgements`]. When several addresses are
//! visited together, the [`scheduler`] leaves the relays that they share to a [`deferral`].

mod acknowledgements;
mod assembler;
mod cover;
mod deferral;
mod departures;
mod follow;
mod inbox;
mod key_cache;
mod plan;
mod poll_gate;
mod poll_history;
mod progress;
mod retry_schedule;
mod scheduler;
mod session;
mod sources;
mod starvation;
mod superseded;

use std::time::Duration;

use futures::future::try_join_all;
use gullwing_protocol::time::{Epoch, Timestamp};
use rand::RngExt as _;
use rand::rngs::StdRng;
use tokio::time::{Instant, timeout_at};

pub(crate) use self::deferral::get_max_delay;
pub(crate) use self::inbox::BACKUP_TABLES;
pub(crate) use self::key_cache::KeyCache;
use self::plan::{Plan, Purpose, list_addresses};
pub(crate) use self::poll_gate::PollGate;
use self::progress::AddressId;
use self::session::Session;
use crate::client::compute_deadline;
use crate::event::{Delivery, Event, MissingMessage, PendingMessage};
use crate::event_log::append_events;
use crate::mailboxes::erase_expired_keys;
use crate::store::{StoreError, Table};
use crate::{Client, ClientError, incoming, sort_deliveries};

/// The epoch before which all receive state and keys have been erased.
const OLDEST_EPOCH: Table<(), Epoch> = Table::new("oldest_epoch");

/// How many relays a poll asks.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum PollMode {
    /// As few as reveal a saved message, in one cell per address. The poll widens by itself when it finds a
    /// fragment, after a long gap, and a few times per epoch. It leaves the deferred relays that are not due within
    /// its timeout to a later poll, which [`Client::draw_poll_delay`] schedules.
    Routine,
    /// Every relay that may hold a fragment, after updating the clock and the directory. It waits for the deferred
    /// relays, which can take 10 minutes, and reports that with [`crate::Event::Waiting`].
    Full,
    /// As `Full`, but nothing is deferred. A relay that has two roles can then link the addresses to each other or to
    /// the device. It is for a device that is about to lose its connection for days.
    Immediate,
}

/// The result of [`Client::poll`].
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct PollReport {
    /// The messages that this call committed, in the order of the history.
    pub delivered: Vec<Delivery>,
    /// The messages that cannot be rebuilt yet.
    pub pending: Vec<PendingMessage>,
    /// The messages that this call found to be lost.
    pub missing: Vec<MissingMessage>,
    /// Whether enough of the possible holders answered in time. If not, more messages may be waiting.
    pub is_complete: bool,
    /// For an incomplete poll, when the first message that it may have missed expires.
    pub retry_deadline: Option<Timestamp>,
    /// How many relays answered at all. If none did and the poll is incomplete, the network is unreachable.
    pub answer_count: usize,
}

impl Client {
    /// Fetches the waiting messages of all mailboxes, sends their receipts and tries the outbox once. The event handler
    /// gets each message as soon as it is committed.
    ///
    /// After a gap of more than an epoch, or with several mailboxes, a relay that would meet the client in two roles is
    /// *deferred*: it is asked after a random delay, if it is needed at all. `timeout` bounds the whole call, except
    /// that [`PollMode::Full`] does not count that delay and applies `timeout` to each visit.
    ///
    /// Overlapping calls are merged, and each message is in the report of exactly one. Sends and other polls proceed
    /// while a call waits. Dropping the future loses nothing, and the next poll continues.
    pub async fn poll(&self, mode: PollMode, timeout: Duration) -> Result<PollReport, ClientError> {
        let deadline = compute_deadline(timeout);
        let (report, outbox_result) = tokio::join!(self.receive_messages(mode, timeout), self.retry_outbox(timeout));
        if let Err(error) = outbox_result.and(self.send_delayed_messages(deadline).await.map_err(Into::into)) {
            tracing::warn!(%error, "the outbox was not retried");
        }
        let mut report = report?;
        sort_deliveries(&mut report.delivered);
        Ok(report)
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
        Ok(self.compute_retry_deadline(&self.read_plans()?))
    }

    fn compute_retry_deadline(&self, plans: &[Plan]) -> Timestamp {
        let epochs = plans.iter().filter(|plan| plan.may_have_unseen_messages()).map(|plan| plan.address.epoch);
        self.parameters().calendar.get_expiry(epochs.fold(self.router().get_current_epoch(), Epoch::min))
    }

    fn read_plans(&self) -> Result<Vec<Plan>, StoreError> {
        let addresses = list_addresses(self, Purpose::Poll(PollMode::Routine))?.into_iter();
        addresses.filter_map(|address| Plan::read(self, address, false).transpose()).collect()
    }

    /// Returns how many envelopes were deleted unread because they did not decrypt or authenticate.
    pub fn count_discarded_envelopes(&self) -> Result<u64, ClientError> {
        Ok(self.store().read(inbox::count_discarded_envelopes)?)
    }

    pub(crate) async fn receive_messages(&self, mode: PollMode, timeout: Duration) -> Result<PollReport, StoreError> {
        let (start_time, deadline) = (Instant::now(), compute_deadline(timeout));
        let mut report = self.poll_through_gate(mode, deadline).await?;
        let (max_delay, visit_timeout) = match mode {
            _ if report.answer_count == 0 && !report.is_complete => (Duration::ZERO, timeout),
            PollMode::Routine => [deadline.saturating_duration_since(Instant::now()) / 2; 2].into(),
            PollMode::Full | PollMode::Immediate => (Duration::MAX, timeout),
        };
        self.run_deferred_visits(mode, max_delay, visit_timeout, &mut report).await?;
        let plans = self.read_plans()?;
        report.is_complete &= !plans.iter().any(|plan| plan.departures.may_hide_messages);
        report.retry_deadline = (!report.is_complete).then(|| self.compute_retry_deadline(&plans));
        report.pending = self.list_pending_messages()?;
        if report.is_complete {
            self.record_complete_poll(start_time, &mut report)?;
        }
        report.missing.extend(self.report_lost_envelopes(report.missing.len())?);
        self.erase_expired_state()?;
        Ok(report)
    }

    /// Asks the relays that are not deferred, unless a concurrent poll does.
    async fn poll_through_gate(&self, mode: PollMode, deadline: Instant) -> Result<PollReport, StoreError> {
        let mut report = PollReport::default();
        let Ok(permit) = timeout_at(deadline, self.poll_gate().acquire_permit(mode)).await else { return Ok(report) };
        let Some(permit) = permit else { return Ok(PollReport { is_complete: true, ..report }) };
        let is_polling_rarely = mode == PollMode::Routine && poll_history::record_routine_poll(self)?;
        if mode != PollMode::Routine {
            self.synchronize_router(deadline).await;
        }
        let is_stale = self.poll_addresses(mode, deadline, &mut report).await?;
        if is_stale {
            self.synchronize_router(deadline).await;
            self.poll_addresses(mode, deadline, &mut report).await?;
        }
        if mode == PollMode::Routine && report.answer_count > 0 {
            let timeout = deadline.saturating_duration_since(Instant::now());
            self.run_urgent_visits(|_| is_polling_rarely, timeout, &mut report).await?;
        }
        if report.is_complete {
            permit.record_completion();
        }
        Ok(report)
    }

    /// Updates the clock and the directory in at most half of the time left. A poll can go on without that.
    async fn synchronize_router(&self, deadline: Instant) {
        let timeout = deadline.saturating_duration_since(Instant::now()) / 2;
        if let Ok(Err(error)) =
            tokio::time::timeout(timeout, self.router().synchronize_outside_storage(self.find_due_epoch())).await
        {
            tracing::debug!(%error, "polling with the cached directory");
        }
    }

    /// Adds one visit to each address to `report`. Returns whether its clock or directory proved to be stale.
    async fn poll_addresses(
        &self,
        mode: PollMode,
        deadline: Instant,
        report: &mut PollReport,
    ) -> Result<bool, StoreError> {
        let purpose = Purpose::Poll(mode);
        let (addresses, directory) = (list_addresses(self, purpose)?, self.router().get_directory());
        let mut sessions = scheduler::open_sessions(self, self.load_plans(&addresses, purpose)?, purpose)?;
        let deliveries =
            try_join_all(sessions.iter_mut().map(|session| session.fetch_messages(deadline, Duration::ZERO))).await?;
        report.delivered.extend(deliveries.into_iter().flatten());
        report.answer_count += sessions.iter().map(Session::count_answers).sum::<usize>();
        report.is_complete = sessions.iter().all(Session::is_complete);
        // A phone suspends right after its poll, which would abort every directory download.
        timeout_at(deadline, self.router().wait_for_synchronization()).await.ok();
        let has_new_directory = self.router().get_directory().version() != directory.version();
        for address in list_addresses(self, purpose)? {
            if !addresses.contains(&address)
                || (has_new_directory
                    && Plan::load(self, address, purpose)?.is_some_and(|plan| plan.has_returned_candidate(&directory)))
            {
                return Ok(true);
            }
        }
        Ok(sessions.iter().any(Session::is_stale))
    }

    fn load_plans(&self, addresses: &[AddressId], purpose: Purpose) -> Result<Vec<Plan>, StoreError> {
        addresses.iter().filter_map(|&address| Plan::load(self, address, purpose).transpose()).collect()
    }

    fn list_pending_messages(&self) -> Result<Vec<PendingMessage>, StoreError> {
        let oldest_epoch = self.parameters().calendar.get_oldest_retained_epoch(self.router().now());
        self.store().read(|transaction| {
            let mut pending = progress::list_pending_envelopes(transaction, self.parameters().coding)?;
            pending.extend(incoming::list_pending_messages(transaction)?);
            pending.retain(|message| message.epoch >= oldest_epoch);
            Ok(pending)
        })
    }

    /// Reports each envelope that was still pending when its address was closed or expired, except for
    /// `attributed_count` of them, which sequence numbers have just revealed with their senders.
    fn report_lost_envelopes(&self, attributed_count: usize) -> Result<Vec<MissingMessage>, StoreError> {
        let oldest_epoch = self.get_oldest_certified_epoch();
        if self.store().read(|transaction| superseded::list_lost_envelopes(transaction, oldest_epoch))?.is_empty() {
            return Ok(Vec::new());
        }
        let messages = self.store().write(|transaction| {
            let messages: Vec<_> = superseded::take_lost_envelopes(transaction, oldest_epoch)?
                .into_iter()
                .skip(attributed_count)
                .collect();
            append_events(transaction, messages.iter().cloned().map(Event::Missing).collect()).map(|_| messages)
        })?;
        messages.iter().for_each(|message| self.emit_event(|| Event::Missing(message.clone())));
        Ok(messages)
    }

    /// Returns the oldest epoch that is retained by the clock or by the certified time.
    fn get_oldest_certified_epoch(&self) -> Epoch {
        let time = self.router().now().min(self.router().get_directory().timestamp());
        self.parameters().calendar.get_oldest_retained_epoch(time)
    }

    /// Erases the keys and records of expired epochs. Erasure is irreversible, so the certified time must agree.
    fn erase_expired_state(&self) -> Result<(), StoreError> {
        let oldest_epoch = self.get_oldest_certified_epoch();
        if self.store().read(|transaction| OLDEST_EPOCH.get(transaction, &()))?.unwrap_or_default() >= oldest_epoch {
            // This covers spent tokens, and an erasure that a crash interrupted.
            return self.store().purge_deleted_records();
        }
        let missing_messages = self.store().erase(|transaction| {
            erase_expired_keys(transaction, oldest_epoch)?;
            inbox::delete_expired_records(transaction, oldest_epoch)?;
            cover::COVER_PROGRESS.delete_matching(transaction, |address, _| address.epoch < oldest_epoch)?;
            deferral::DEFERRALS.delete_matching(transaction, |address, _| address.epoch < oldest_epoch)?;
            progress::PROGRESS.delete_matching(transaction, |address, _| address.epoch < oldest_epoch)?;
            acknowledgements::ACKNOWLEDGEMENTS
                .delete_matching(transaction, |_, entry| entry.address.epoch < oldest_epoch)?;
            OLDEST_EPOCH.put(transaction, &(), &oldest_epoch)?;
            incoming::delete_expired_records(transaction, oldest_epoch)
        })?;
        missing_messages.into_iter().for_each(|message| self.emit_event(|| Event::Missing(message)));
        Ok(())
    }
}

fn draw_exponential_delay(rng: &mut StdRng, mean: Duration) -> Duration {
    let factor = -(1.0 - rng.random::<f64>()).ln();
    Duration::try_from_secs_f64(mean.as_secs_f64() * factor).unwrap_or(Duration::MAX)
}
