//! Continuous reception for a client that stays connected.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use futures::StreamExt as _;
use futures::stream::FuturesUnordered;
use rand::RngExt as _;
use tokio::time::{Instant, sleep, sleep_until};

use super::plan::{Plan, Purpose, list_addresses};
use super::progress::AddressId;
use super::session::Session;
use super::sources::LEASE;
use crate::routing::Backoff;
use crate::store::{StoreError, Table};
use crate::{Client, ClientError};

/// Whether the last call of [`Client::follow`] lasted long enough for a delayed catch-up.
const WAS_FOLLOW_LONG: Table<(), bool> = Table::new("was_follow_long");

/// How often the addresses are listed again. The calendar can jump, and another process can create a mailbox.
const ADDRESS_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The first delay before an address is visited again after a failure.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(500);

/// The longest delay of an address after a connection or reconnection.
const MAX_START_DELAY: Duration = Duration::from_secs(20);

/// The longest delay of an epoch before the previous one. Its storage also stores a newer epoch or is forwarding, and
/// could link requests that are seconds apart.
const MAX_CATCH_UP_DELAY: Duration = Duration::from_mins(10);

/// The longest visit to one address. The next visit continues a larger backlog.
const FETCH_TIMEOUT: Duration = Duration::from_secs(600);

impl Client {
    /// Receives messages and retries the outbox until the future is dropped or the store fails. Messages go to
    /// the event handler.
    ///
    /// Private mailboxes are subscribed to, and published ones are polled about every 40 s. Network failures are
    /// retried with backoff. Messages from before the previous epoch take up to 10 minutes, unless the last call was
    /// shorter than that.
    pub async fn follow(&self) -> Result<(), ClientError> {
        let Err(error) = tokio::select! {
            biased;
            result = self.follow_addresses() => result,
            result = self.follow_outbox() => result,
        };
        Err(error.into())
    }

    async fn follow_addresses(&self) -> Result<Infallible, StoreError> {
        let _push_requirement = self.router().require_pushes();
        let mut followed = BTreeSet::new();
        let mut followers = FuturesUnordered::new();
        let may_postpone = self.replace_long_follow_flag(false)?;
        let mut catch_up_end = Some(Instant::now() + self.get_max_catch_up_delay());
        loop {
            self.erase_expired_state()?;
            if catch_up_end.take_if(|end| *end <= Instant::now()).is_some() {
                self.replace_long_follow_flag(true)?;
            }
            for address in list_addresses(self, Purpose::Follow)? {
                if followed.insert(address) {
                    let delay = match may_postpone && self.needs_catch_up_delay(address)? {
                        true => self.get_max_catch_up_delay().mul_f64(self.router().fork_rng().random()),
                        false => self.draw_start_delay(address)?,
                    };
                    followers.push(async move { self.follow_address(address, delay).await.map(|()| address) });
                }
            }
            tokio::select! {
                biased;
                Some(address) = followers.next() => {
                    followed.remove(&address?);
                }
                () = sleep(ADDRESS_CHECK_INTERVAL) => {}
            }
        }
    }

    /// Sets [`WAS_FOLLOW_LONG`] to `is_long`, and returns its previous value.
    fn replace_long_follow_flag(&self, is_long: bool) -> Result<bool, StoreError> {
        let was_long = self.store().read(|transaction| WAS_FOLLOW_LONG.get(transaction, &()))?.unwrap_or_default();
        if was_long != is_long {
            self.store().write(|transaction| WAS_FOLLOW_LONG.put(transaction, &(), &is_long))?;
        }
        Ok(was_long)
    }

    fn get_max_catch_up_delay(&self) -> Duration {
        MAX_CATCH_UP_DELAY.min(self.parameters().calendar.epoch_duration() / 2)
    }

    /// Epochs that expire within one epoch never wait. The previous epoch waits only for an open one of those that has
    /// its phase.
    fn needs_catch_up_delay(&self, address: AddressId) -> Result<bool, StoreError> {
        let (calendar, now) = (self.parameters().calendar, self.router().now());
        let is_expiring = |epoch| calendar.expires_within(epoch, 1, now);
        let current_epoch = calendar.get_epoch(now);
        if address.epoch >= current_epoch || is_expiring(address.epoch) {
            return Ok(false);
        }
        for other in list_addresses(self, Purpose::Follow)? {
            let has_priority = is_expiring(other.epoch) && other.epoch.phase() == address.epoch.phase();
            if has_priority && Plan::load(self, other, Purpose::Follow)?.is_some() {
                return Ok(true);
            }
        }
        Ok(address.epoch + 1 < current_epoch)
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

    /// Visits `address` on its own random schedule until it expires. Each visit renews the lease, and repairs a
    /// subscription that a relay on the path has lost.
    async fn follow_address(&self, address: AddressId, start_delay: Duration) -> Result<(), StoreError> {
        let mut rng = self.router().fork_rng();
        let mut backoff = Backoff::new(MIN_RETRY_DELAY, LEASE);
        sleep(start_delay).await;
        while list_addresses(self, Purpose::Follow)?.contains(&address) {
            let interval = LEASE.min(self.parameters().calendar.epoch_duration()).mul_f64(rng.random_range(0.5..0.85));
            let Some(plan) = Plan::load(self, address, Purpose::Follow)? else {
                sleep(interval).await;
                continue;
            };
            let mut session = Session::open(self, plan);
            // Other addresses that are due now open their sessions first, so that overlaps are known.
            tokio::task::yield_now().await;
            let start = Instant::now();
            session.fetch_messages(start + FETCH_TIMEOUT, interval).await?;
            if session.is_stale() {
                self.synchronize_router(start + interval).await;
            }
            let needs_retry =
                !session.has_enough_answers() || session.is_stale() || !session.plan().progress.pending.is_empty();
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
