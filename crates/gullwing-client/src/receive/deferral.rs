//! Visits that wait for a random delay, because their relays have just met the client in another role.
//!
//! The [`super::scheduler`] creates a [`Deferral`], sessions record in it what they had to leave undone, and
//! [`Client::run_deferred_visits`] completes that when it is due. It is stored, so a later poll can do the same.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::try_join_all;
use gullwing_protocol::directory::{Direction, RelayIndex};
use gullwing_protocol::time::{Epoch, Timestamp};
use rand::RngExt as _;
use tokio::time::{Instant, sleep_until, timeout_at};

use super::PollReport;
use super::plan::{EXPIRY_MARGIN_EPOCHS, Plan, Purpose, list_addresses};
use super::progress::AddressId;
use super::scheduler::sort_plans;
use super::session::Session;
use crate::client::compute_deadline;
use crate::event::{Event, OverlapWait};
use crate::store::{StoreError, Table};
use crate::{Client, PollMode};

pub(super) const DEFERRALS: Table<AddressId, Deferral> = Table::new("deferrals");

/// With shorter epochs the delay shrinks quadratically, to at most 2.3 s for an epoch of one minute.
const FULL_DELAY_EPOCH_DURATION: Duration = Duration::from_mins(16);

/// Relays that all run on the client's machine have one operator in effect, from whom no delay hides anything.
const MAX_LOOPBACK_DELAY: Duration = Duration::from_secs(2);

/// A timer that fires later than this was suspended with the process, and has fired together with all others.
const MAX_TIMER_LATENESS: Duration = Duration::from_secs(5);

/// The relays that must not be asked about one address yet.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Deferral {
    pub due_time: Timestamp,
    pub relays: BTreeSet<RelayIndex>,
    /// Whether a message may be impossible to see or to rebuild without `relays`.
    pub may_hide_messages: bool,
    /// Whether all acknowledgements wait, because one of `relays` may hold a fragment and would get its tombstone
    /// from its peers within seconds.
    pub withholds_acknowledgements: bool,
}

impl Deferral {
    /// Returns whether `relays` must be asked at `due_time`. Otherwise they were only skipped.
    pub(super) fn needs_visit(&self) -> bool {
        self.may_hide_messages || self.withholds_acknowledgements
    }

    /// Returns the time left until `due_time`. It is zero if the clock has been set back.
    pub(super) fn get_remaining_delay(&self, client: &Client) -> Duration {
        let delay = self.due_time.saturating_duration_since(client.router().now());
        if delay > get_max_delay(client) { Duration::ZERO } else { delay }
    }

    /// Stores `self`, and keeps what a concurrent session has left undone.
    pub(super) fn save(&self, client: &Client, address: AddressId) -> Result<(), StoreError> {
        client.store().write(|transaction| {
            let mut stored = DEFERRALS.get(transaction, &address)?.unwrap_or_else(|| self.clone());
            stored.may_hide_messages |= self.may_hide_messages;
            stored.withholds_acknowledgements |= self.withholds_acknowledgements;
            DEFERRALS.put(transaction, &address, &stored)
        })
    }
}

pub(crate) fn get_max_delay(client: &Client) -> Duration {
    let epoch_ratio = client.parameters().calendar.epoch_duration().div_duration_f64(FULL_DELAY_EPOCH_DURATION);
    let delay = client.router().options().max_deferral_delay.mul_f64(epoch_ratio.min(1.0).powi(2));
    let is_loopback = |address: &str| address.parse::<SocketAddr>().is_ok_and(|address| address.ip().is_loopback());
    let is_local =
        client.router().get_directory().directory().relays.iter().all(|relay| is_loopback(&relay.node.address));
    if is_local { delay.min(MAX_LOOPBACK_DELAY) } else { delay }
}

/// Returns a delay that ends well before `epoch` expires. It has no lower bound, because a gap that never occurs would
/// identify a pair of requests too.
pub(super) fn draw_delay(client: &Client, epoch: Epoch) -> Duration {
    let lifetime = client.parameters().calendar.get_expiry(epoch).saturating_duration_since(client.router().now());
    get_max_delay(client).min(lifetime / 2).mul_f64(client.router().fork_rng().random())
}

/// A deferral that needs a visit.
pub(super) struct DeferredVisit {
    pub address: AddressId,
    /// The time until it is due, or a new random delay if that has passed: it must not coincide with another visit.
    pub delay: Duration,
    is_overdue: bool,
    pub may_hide_messages: bool,
}

impl Client {
    pub(super) fn list_deferred_visits(&self) -> Result<Vec<DeferredVisit>, StoreError> {
        let mut deferrals = self.store().read(|transaction| DEFERRALS.list(transaction))?;
        deferrals.retain(|(_, deferral)| deferral.needs_visit());
        if !deferrals.is_empty() {
            let addresses = list_addresses(self, Purpose::Follow)?;
            deferrals.retain(|(address, _)| addresses.contains(address));
        }
        let visits = deferrals.into_iter().map(|(address, deferral)| {
            let remaining_delay = deferral.get_remaining_delay(self);
            let is_overdue = remaining_delay.is_zero();
            let delay = if is_overdue { draw_delay(self, address.epoch) } else { remaining_delay };
            DeferredVisit { address, delay, is_overdue, may_hide_messages: deferral.may_hide_messages }
        });
        Ok(visits.collect())
    }

    /// Runs at once the visits that may hide a message near its expiry, and those of past epochs that satisfy
    /// `is_urgent`. The device may not stay online, and losing a message is worse than an overlap.
    pub(super) async fn run_urgent_visits(
        &self,
        is_urgent: impl Fn(&DeferredVisit) -> bool,
        timeout: Duration,
        report: &mut PollReport,
    ) -> Result<(), StoreError> {
        let (calendar, now) = (self.parameters().calendar, self.router().now());
        let mut visits = self.list_deferred_visits()?;
        visits.retain(|visit| {
            let epoch = visit.address.epoch;
            (is_urgent(visit) && epoch < calendar.get_epoch(now))
                || (visit.may_hide_messages && calendar.expires_within(epoch, EXPIRY_MARGIN_EPOCHS, now))
        });
        visits.iter_mut().for_each(|visit| visit.delay = Duration::ZERO);
        self.run_visits(&visits, PollMode::Routine, timeout, report).await
    }

    /// Returns the epoch of the deferred visit that a poll would make first now, if one is due.
    pub(super) fn find_due_epoch(&self) -> Option<Epoch> {
        // The poll reports a failure of the store.
        let mut plans = self
            .list_deferred_visits()
            .and_then(|visits| {
                let addresses: Vec<_> =
                    visits.iter().filter(|visit| visit.is_overdue).map(|visit| visit.address).collect();
                self.load_plans(&addresses, Purpose::Poll(PollMode::Full))
            })
            .ok()?;
        sort_plans(&mut plans);
        Some(plans.first()?.address.epoch)
    }

    /// Runs each visit that is due within `max_delay`, at its own time and for at most `timeout`. Adds the results to
    /// `report`.
    pub(super) async fn run_deferred_visits(
        &self,
        mode: PollMode,
        max_delay: Duration,
        timeout: Duration,
        report: &mut PollReport,
    ) -> Result<(), StoreError> {
        let (visits, later_visits): (Vec<_>, Vec<_>) =
            self.list_deferred_visits()?.into_iter().partition(|visit| visit.delay < max_delay);
        report.is_complete &= !later_visits.iter().any(|visit| visit.may_hide_messages);
        let Some(duration) = visits.iter().map(|visit| visit.delay).max() else { return Ok(()) };
        let may_deliver_messages = visits.iter().any(|visit| visit.may_hide_messages);
        self.emit_event(|| Event::Waiting(OverlapWait { duration, may_deliver_messages }));
        // A guard would otherwise see its link close when the last visit ends and the application suspends.
        self.router().close_idle_links(|_| true);
        self.run_visits(&visits, mode, timeout, report).await
    }

    async fn run_visits(
        &self,
        visits: &[DeferredVisit],
        mode: PollMode,
        timeout: Duration,
        report: &mut PollReport,
    ) -> Result<(), StoreError> {
        for visit_report in
            try_join_all(visits.iter().map(|visit| self.run_deferred_visit(visit, mode, timeout))).await?
        {
            report.delivered.extend(visit_report.delivered);
            report.answer_count += visit_report.answer_count;
            report.is_complete &= visit_report.is_complete;
        }
        Ok(())
    }

    pub(super) async fn run_deferred_visit(
        &self,
        visit: &DeferredVisit,
        mode: PollMode,
        timeout: Duration,
    ) -> Result<PollReport, StoreError> {
        let mut start_time = Instant::now() + visit.delay;
        sleep_until(start_time).await;
        while start_time.elapsed() > MAX_TIMER_LATENESS {
            start_time = Instant::now() + draw_delay(self, visit.address.epoch);
            sleep_until(start_time).await;
        }
        let mut report = PollReport { is_complete: true, ..PollReport::default() };
        let deferral = self.store().read(|transaction| DEFERRALS.get(transaction, &visit.address))?;
        // A concurrent poll may have made the visit.
        let Some(deferral) = deferral.filter(Deferral::needs_visit) else { return Ok(report) };
        if let Some(mut plan) = Plan::load(self, visit.address, Purpose::Poll(mode))? {
            plan.end_deferral();
            let mut session = Session::open(self, plan);
            let deadline = compute_deadline(timeout);
            report.delivered = session.fetch_messages(deadline, Duration::ZERO).await?;
            timeout_at(deadline, self.router().wait_for_synchronization()).await.ok();
            report.answer_count = session.count_answers();
            report.is_complete = session.has_enough_answers() || !deferral.may_hide_messages;
        }
        // The user may reply when the poll returns, and one of the relays just asked may be a send guard.
        if mode == PollMode::Full {
            self.router().record_delivery(visit.address.epoch)?;
        }
        let guard_class = self.router().select_class(visit.address.epoch, Direction::Receive);
        self.router().close_idle_links(|class| class == guard_class);
        Ok(report)
    }
}
