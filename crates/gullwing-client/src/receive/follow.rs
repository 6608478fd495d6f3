//! Continuous reception for a client that stays connected.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use futures::{StreamExt as _, TryFutureExt as _};
use rand::RngExt as _;
use rand::rngs::StdRng;
use tokio::time::{Instant, sleep, sleep_until};

use super::deferral::{DeferredVisit, get_max_delay};
use super::plan::{Plan, Purpose, list_addresses};
use super::progress::AddressId;
use super::scheduler::open_sessions;
use super::session::Session;
use super::sources::LEASE;
use super::{PollMode, PollReport};
use crate::routing::Backoff;
use crate::store::{StoreError, Table};
use crate::{Client, ClientError};

/// Whether the last call of [`Client::follow`] was too brief for a deferred visit.
const WAS_FOLLOW_BRIEF: Table<(), bool> = Table::new("was_follow_brief");

/// How often the addresses are listed again. The calendar can jump, and another process can create a mailbox.
const ADDRESS_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The first delay before an address is visited again after a failure.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(500);

/// The longest delay of an address after a connection or reconnection.
const MAX_START_DELAY: Duration = Duration::from_secs(20);

/// The longest visit to one address. The next visit continues a larger backlog.
const FETCH_TIMEOUT: Duration = Duration::from_secs(600);

impl Client {
    /// Receives messages and retries the outbox until the future is dropped or the store fails. Messages go to
    /// the event handler.
    ///
    /// Private mailboxes are subscribed to, and published ones are polled about every 40 s. Network failures are
    /// retried with backoff. After a gap, a message that needs a deferred relay takes up to 10 minutes, unless the
    /// last call was shorter than that.
    pub async fn follow(&self) -> Result<(), ClientError> {
        let _push_requirement = self.router().require_pushes();
        let was_brief = self.replace_brief_follow_flag(true)?;
        let urgency_end = Instant::now() + if was_brief { get_max_delay(self) } else { Duration::ZERO };
        let clear_brief_flag = async {
            sleep(get_max_delay(self)).await;
            self.replace_brief_follow_flag(false)?;
            std::future::pending().await
        };
        let Err(error) = tokio::select! {
            biased;
            result = clear_brief_flag => result,
            result = self.follow_past_epochs(urgency_end) => result,
            result = self.follow_deferrals() => result,
            result = self.follow_addresses() => result,
            result = self.follow_outbox() => result,
            result = self.follow_delivery_reports() => result,
        };
        Err(error.into())
    }

    async fn follow_addresses(&self) -> Result<Infallible, StoreError> {
        let list_open_addresses = || {
            self.report_lost_envelopes(0)?;
            self.erase_expired_state()?;
            let addresses = list_addresses(self, Purpose::Follow)?.into_iter();
            Ok(addresses.filter(|&address| self.accepts_puts(address)).map(|address| (address, address)).collect())
        };
        supervise_addresses(list_open_addresses, |address| self.follow_address(address)).await
    }

    fn accepts_puts(&self, address: AddressId) -> bool {
        self.router().now() < self.parameters().calendar.get_put_cutoff(address.epoch)
    }

    /// Polls the addresses that no longer accept puts, until they are closed. The others take part in the assignment of
    /// relays, so the first iteration must run before they start. Until `urgency_end`, no message is postponed.
    async fn follow_past_epochs(&self, urgency_end: Instant) -> Result<Infallible, StoreError> {
        let mut rng = self.router().fork_rng();
        let mut backoff = Backoff::new(MIN_RETRY_DELAY, LEASE);
        let mut is_first_iteration = true;
        loop {
            let plans = self.load_plans(&list_addresses(self, Purpose::Follow)?, Purpose::Follow)?;
            let mut interval = self.draw_visit_interval(&mut rng);
            if std::mem::take(&mut is_first_iteration) || plans.iter().any(Plan::is_past_cutoff) {
                let mut sessions = open_sessions(self, plans, Purpose::Follow)?;
                sessions.retain(|session| session.plan().is_past_cutoff());
                let deadline = Instant::now() + FETCH_TIMEOUT;
                try_join_all(sessions.iter_mut().map(|session| session.fetch_messages(deadline, Duration::ZERO)))
                    .await?;
                if sessions.iter().any(Session::is_stale) {
                    self.synchronize_router(Instant::now() + interval).await;
                }
                if sessions.iter().any(|session| session.count_answers() > 0) {
                    let is_urgent = |visit: &DeferredVisit| visit.may_hide_messages && Instant::now() < urgency_end;
                    self.run_urgent_visits(is_urgent, FETCH_TIMEOUT, &mut PollReport::default()).await?;
                }
                match sessions.iter().any(needs_retry) {
                    true => interval = backoff.next_delay(&mut rng).min(interval),
                    false => backoff = Backoff::new(MIN_RETRY_DELAY, LEASE),
                }
            }
            sleep(interval).await;
        }
    }

    /// Sets [`WAS_FOLLOW_BRIEF`] to `is_brief`, and returns its previous value.
    fn replace_brief_follow_flag(&self, is_brief: bool) -> Result<bool, StoreError> {
        self.store().write(|transaction| {
            let was_brief = WAS_FOLLOW_BRIEF.get(transaction, &())?.unwrap_or_default();
            WAS_FOLLOW_BRIEF.put(transaction, &(), &is_brief).map(|()| was_brief)
        })
    }

    async fn follow_deferrals(&self) -> Result<Infallible, StoreError> {
        let list_visits = || Ok(self.list_deferred_visits()?.into_iter().map(|visit| (visit.address, visit)).collect());
        let run_visit =
            |visit| async move { self.run_deferred_visit(&visit, PollMode::Routine, FETCH_TIMEOUT).await.map(drop) };
        supervise_addresses(list_visits, run_visit).await
    }

    fn draw_visit_interval(&self, rng: &mut StdRng) -> Duration {
        LEASE.min(self.parameters().calendar.epoch_duration()).mul_f64(rng.random_range(0.5..0.85))
    }

    /// Only the current address of the oldest mailbox starts at once. The others start at unrelated times.
    fn draw_start_delay(&self, address: AddressId) -> Result<Duration, StoreError> {
        let current_epoch = self.router().get_current_epoch();
        if list_addresses(self, Purpose::Follow)?.into_iter().find(|other| other.epoch == current_epoch)
            == Some(address)
        {
            return Ok(Duration::ZERO);
        }
        let max_delay = MAX_START_DELAY.min(self.parameters().calendar.epoch_duration() / 4);
        Ok(max_delay.mul_f64(self.router().fork_rng().random()))
    }

    /// Visits `address` on its own random schedule until its cutoff. Each visit renews the lease, and repairs a
    /// subscription that a relay on the path has lost.
    async fn follow_address(&self, address: AddressId) -> Result<(), StoreError> {
        let mut rng = self.router().fork_rng();
        let mut backoff = Backoff::new(MIN_RETRY_DELAY, LEASE);
        sleep(self.draw_start_delay(address)?).await;
        while self.accepts_puts(address) && list_addresses(self, Purpose::Follow)?.contains(&address) {
            let interval = self.draw_visit_interval(&mut rng);
            let Some(plan) = Plan::load(self, address, Purpose::Follow)? else {
                sleep(interval).await;
                continue;
            };
            let mut session = Session::open(self, plan);
            // Other addresses that are due now open their sessions first, so that overlaps are known.
            tokio::task::yield_now().await;
            let start = Instant::now();
            session.fetch_messages(start + FETCH_TIMEOUT, interval).await?;
            self.record_connection_state(session.count_answers() > 0);
            if session.is_complete() {
                self.record_complete_visit()?;
            }
            if session.is_stale() {
                self.synchronize_router(start + interval).await;
            }
            let needs_retry = needs_retry(&session);
            let retry_time = start + backoff.next_delay(&mut rng).min(interval);
            let next_visit = if needs_retry { retry_time } else { start + interval };
            if session.plan().is_subscription {
                session.receive_pushes(next_visit).await?;
                sleep_until(retry_time.max(next_visit.min(Instant::now() + self.draw_start_delay(address)?))).await;
            } else {
                drop(session);
                sleep_until(next_visit).await;
            }
            if !needs_retry {
                backoff = Backoff::new(MIN_RETRY_DELAY, LEASE);
            }
        }
        Ok(())
    }
}

/// Keeps one `run_job` running for each address that `list_jobs` returns.
async fn supervise_addresses<J, F: Future<Output = Result<(), StoreError>>>(
    list_jobs: impl Fn() -> Result<Vec<(AddressId, J)>, StoreError>,
    run_job: impl Fn(J) -> F,
) -> Result<Infallible, StoreError> {
    let (mut active_addresses, mut active_jobs) = (BTreeSet::new(), FuturesUnordered::new());
    loop {
        for (address, job) in list_jobs()? {
            if active_addresses.insert(address) {
                active_jobs.push(run_job(job).map_ok(move |()| address));
            }
        }
        tokio::select! {
            biased;
            Some(address) = active_jobs.next() => {
                active_addresses.remove(&address?);
            }
            () = sleep(ADDRESS_CHECK_INTERVAL) => {}
        }
    }
}

fn needs_retry(session: &Session<'_>) -> bool {
    !session.has_enough_answers() || session.is_stale() || !session.plan().progress.pending.is_empty()
}
