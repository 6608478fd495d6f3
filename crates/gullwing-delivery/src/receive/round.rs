//! Visits that start together. Polls, subscriptions and deferred visits all run as a [`Round`].

use std::sync::Arc;

use futures::future::try_join_all;
use gullwing_protocol::directory::{DirectoryView, RelayIndex};
use gullwing_protocol::time::Timestamp;
use gullwing_runtime::store::StoreError;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::CancellationToken;

use super::address::AddressId;
use super::assignment::{Contacts, Schedule, assign_relays, list_destinations, schedule_plans};
use super::deferral::{DEFERRALS, Deferral, draw_delay};
use super::plan::{Plan, Purpose, Scope, load_plans};
use super::receiver::Receiver;
use super::redirection::redirect_acknowledgements;
use super::reply_phase::ReplyPhase;
use super::report::{FetchReport, PollMode};
use super::time_limit::TimeLimit;
use super::visit::Visit;

/// The directory intervals between two comparisons of a stale directory, as during an outage of the validators.
const STALE_COMPARISON_INTERVAL_COUNT: u32 = 60;

pub(super) struct Round<'a> {
    receiver: &'a Receiver<'a>,
    purpose: Purpose,
    /// The directory and the time of the plans.
    directory: Arc<DirectoryView>,
    planned_at: Timestamp,
    visits: Vec<Visit<'a>>,
    /// The addresses, visited or not, at which inactive relays may hide a message.
    departed_addresses: Vec<AddressId>,
}

impl<'a> Round<'a> {
    /// Plans the addresses that satisfy `is_selected`, and stores which relays each defers. Sends nothing yet.
    pub(super) fn open(
        receiver: &'a Receiver<'a>,
        purpose: Purpose,
        is_selected: impl Fn(&AddressId) -> bool,
    ) -> Result<Self, StoreError> {
        let (mut round, plans) = Self::load(receiver, purpose, is_selected)?;
        let avoids_overlaps = receiver.router().options().avoids_overlaps;
        let is_immediate = !avoids_overlaps || purpose == Purpose::Poll(PollMode::Immediate);
        let Schedule { plans, due_epoch, mut needs_assignment } =
            schedule_plans(plans, purpose, is_immediate, receiver.parameters().calendar, round.planned_at);
        let reply_phase = ReplyPhase::default();
        // Opening a visit records its guard and its middle as contacts.
        for (plan, phase) in plans {
            let phase = if avoids_overlaps { phase } else { Some((plan.address.epoch + 1).phase()) };
            let substitute = phase.and_then(|phase| receiver.router().find_substitute_phase(phase, plan.address.epoch));
            // The substitute may store another address of the round.
            needs_assignment |= substitute.is_some() && !is_immediate;
            round.visits.push(Visit::open(receiver, plan, substitute.or(phase), reply_phase.clone()));
        }
        if needs_assignment {
            let list_overlaps = |visit: &Visit<'_>| {
                list_destinations(&visit.plan).filter_map(|relay| Some((relay, visit.get_overlap(relay)?))).collect()
            };
            let contacts = Contacts {
                overlaps: round.visits.iter().map(list_overlaps).collect(),
                reply_guard_operators: receiver.router().list_reply_guard_operators(due_epoch),
            };
            let plans: Vec<_> = round.visits.iter().map(|visit| &visit.plan).collect();
            let deferred_relays = assign_relays(&plans, &contacts, due_epoch.is_some());
            for (index, (visit, relays)) in round.visits.iter_mut().zip(deferred_relays).enumerate() {
                let may_ask_reply_guards = (index == 0 && due_epoch.is_some()) || visit.plan.is_near_expiry();
                visit.plan.avoids_reply_guards = !may_ask_reply_guards;
                defer_relays(receiver, &mut visit.plan, relays)?;
            }
        }
        Ok(round)
    }

    /// Plans a visit to `address` alone, which asks its deferred relays.
    pub(super) fn open_deferred(
        receiver: &'a Receiver<'a>,
        mode: PollMode,
        address: AddressId,
    ) -> Result<Self, StoreError> {
        let (mut round, plans) = Self::load(receiver, Purpose::Poll(mode), |other| *other == address)?;
        for mut plan in plans {
            plan.end_deferral();
            round.visits.push(Visit::open(receiver, plan, None, ReplyPhase::default()));
        }
        Ok(round)
    }

    /// Returns a round without visits, and the plans that have something to send.
    fn load(
        receiver: &'a Receiver<'a>,
        purpose: Purpose,
        is_selected: impl Fn(&AddressId) -> bool,
    ) -> Result<(Self, Vec<Plan>), StoreError> {
        let (directory, planned_at) = (receiver.router().get_directory(), receiver.router().now());
        redirect_acknowledgements(receiver)?;
        let mut plans = load_plans(receiver, purpose, is_selected)?;
        let departed_plans = plans.iter().filter(|plan| plan.departures.may_hide_messages);
        let departed_addresses = departed_plans.map(|plan| plan.address).collect();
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
                visits: Vec::with_capacity(plans.len()),
                departed_addresses,
            },
            plans,
        ))
    }

    /// Fetches, commits and acknowledges what the relays hold now. A subscription receives pushes while other visits
    /// are still fetching.
    pub(super) async fn fetch_messages(&mut self, limit: TimeLimit) -> Result<FetchReport, StoreError> {
        let is_visited = |address| self.visits.iter().any(|visit| visit.plan.address == address);
        let is_complete = self.departed_addresses.iter().copied().all(is_visited);
        // Each visit holds a receiver until it has fetched.
        let fetches = &watch::Sender::new(());
        let visits = self.visits.iter_mut().map(|visit| {
            let fetch = fetches.subscribe();
            async move {
                let report = visit.fetch_messages(limit).await?;
                drop(fetch);
                visit.receive_pushes(fetches.closed()).await.map(|()| report)
            }
        });
        let report = FetchReport { is_complete, ..FetchReport::default() };
        let report = try_join_all(visits).await?.into_iter().fold(report, FetchReport::merge);
        if let Err(error) = self.receiver.router().save_polled_operators() {
            tracing::warn!(%error, "the polled operators were not saved");
        }
        Ok(report)
    }

    /// Receives pushes until `end` completes, or a subscription needs a new fetch.
    pub(super) async fn receive_pushes(&mut self, end: impl Future<Output = ()>) -> Result<(), StoreError> {
        let stop = &CancellationToken::new();
        self.visits.retain(|visit| visit.plan.is_subscription());
        let subscriptions = self.visits.iter_mut().map(|visit| async move {
            let _stop_guard = stop.drop_guard_ref();
            visit.receive_pushes(stop.cancelled()).await
        });
        let stop_at_end = async {
            stop.run_until_cancelled(end).await;
            stop.cancel();
        };
        tokio::join!(try_join_all(subscriptions), stop_at_end).0.map(drop)
    }

    /// Returns whether too few relays responded, or an envelope is pending.
    pub(super) fn needs_retry(&self) -> bool {
        self.visits.iter().any(|visit| !visit.is_complete() || !visit.plan.progress.pending.is_empty())
    }

    /// Returns whether the round has relied on hints for an address, or omitted one that accepts puts.
    pub(super) fn is_narrow(&self) -> bool {
        let calendar = self.receiver.parameters().calendar;
        let omits_epoch =
            self.purpose.get_newest_epoch(calendar, self.planned_at) < calendar.get_newest_open_epoch(self.planned_at);
        omits_epoch || self.visits.iter().any(|visit| matches!(visit.plan.scope, Scope::Top(1..)))
    }

    pub(super) fn has_address(&self, address: AddressId) -> bool {
        self.visits.iter().any(|visit| visit.plan.address == address)
    }

    /// Returns the deferrals that need a visit.
    pub(super) fn list_deferrals(&self) -> impl Iterator<Item = (AddressId, &Deferral)> {
        let deferrals =
            self.visits.iter().filter_map(|visit| Some((visit.plan.address, visit.plan.deferral.as_ref()?)));
        deferrals.filter(|(_, deferral)| deferral.needs_visit())
    }

    /// Returns whether the client has installed a directory since the round was planned.
    pub(super) fn has_old_directory(&self) -> bool {
        self.receiver.router().get_directory().version() != self.directory.version()
    }

    /// Returns whether the receive guard may lack a newer directory, and other guards are due to be asked for it.
    fn start_directory_comparison(&self) -> bool {
        let interval_count = if self.visits.iter().any(Visit::has_unknown_key) {
            1
        } else if self.receiver.router().is_directory_stale() && self.visits.iter().any(Visit::has_response) {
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
        let (router, calendar) = (self.receiver.router(), self.receiver.parameters().calendar);
        if self.visits.iter().any(Visit::has_response) {
            timeout_at(deadline, router.wait_for_clock_check()).await.ok();
        }
        timeout_at(deadline, router.wait_for_synchronization()).await.ok();
        if Instant::now() < deadline && self.start_directory_comparison() {
            timeout_at(deadline, router.compare_directories()).await.ok();
        }
        let get_newest_epoch = |time| self.purpose.get_newest_epoch(calendar, time);
        let now = router.now();
        if get_newest_epoch(now) > get_newest_epoch(self.planned_at)
            || calendar.get_oldest_retained_epoch(now) < calendar.get_oldest_retained_epoch(self.planned_at)
            || self.visits.iter().any(Visit::is_stale)
        {
            return Ok(true);
        }
        let has_changed =
            |plan: &Plan| plan.has_returned_candidate(&self.directory) || plan.departures.may_hide_messages;
        Ok(self.has_old_directory()
            && (!self.departed_addresses.is_empty()
                || !self.visits.iter().all(Visit::is_complete)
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
        ..Deferral::new(plan.now + draw_delay(receiver, plan.address.epoch))
    });
    deferral.relays.extend(relays);
    receiver.store().write(|transaction| DEFERRALS.put(transaction, &plan.address, deferral))
}
