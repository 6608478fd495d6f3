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
use crate::store::StoreError;
use crate::{Client, ClientError};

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
    /// retried with backoff.
    pub async fn follow(&self) -> Result<(), ClientError> {
        let Err(error) = tokio::select! {
            biased;
            result = self.follow_addresses() => result,
            result = self.follow_outbox() => result,
        };
        Err(error.into())
    }

    async fn follow_addresses(&self) -> Result<Infallible, StoreError> {
        let mut followed = BTreeSet::new();
        let mut followers = FuturesUnordered::new();
        loop {
            self.erase_expired_state()?;
            for address in list_addresses(self, Purpose::Follow)? {
                if followed.insert(address) {
                    followers.push(async move { self.follow_address(address).await.map(|()| address) });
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
    async fn follow_address(&self, address: AddressId) -> Result<(), StoreError> {
        let mut rng = self.router().fork_rng();
        let mut backoff = Backoff::new(MIN_RETRY_DELAY, LEASE);
        sleep(self.draw_start_delay(address)?).await;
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
