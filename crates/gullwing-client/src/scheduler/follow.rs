//! The tasks of a client that stays connected.

use std::convert::Infallible;
use std::time::Duration;

use gullwing_delivery::receive::Follower;
use gullwing_runtime::backoff::Backoff;
use tokio::time::{Instant, sleep};

use super::inbox::ClientInbox;
use crate::contacts::UNREVIEWED_MAILBOXES;
use crate::store::StoreError;
use crate::{Client, ClientError};

/// How often the store is checked for the deliveries of another process, and the first pause after its failure.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// How often a follower checks whether it has opened every waiting envelope.
const BACKLOG_CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// The longest pause after a failure of the store, such as a full disk.
const MAX_STORE_RETRY_DELAY: Duration = Duration::from_secs(10);

/// Runs [`Client::follow`].
pub(crate) async fn run_follower(client: &Client) -> Result<(), ClientError> {
    let _push_requirement = client.router().require_pushes();
    let _registration = client.receive_state().register_follower();
    let mut backoff = Backoff::new(CHECK_INTERVAL, MAX_STORE_RETRY_DELAY);
    loop {
        let start_time = Instant::now();
        let Err(error) = follow_until_error(client).await;
        if !matches!(error, StoreError::Busy | StoreError::Backend(_) | StoreError::File(_)) {
            return Err(error.into());
        }
        tracing::warn!(%error, "receiving is paused");
        if start_time.elapsed() > MAX_STORE_RETRY_DELAY {
            backoff.reset();
        }
        sleep(backoff.next_delay(&mut client.router().fork_rng())).await;
    }
}

/// Logs the deliveries that another process committed just before it was killed, or whose entries failed.
async fn follow_unlogged_deliveries(client: &Client) -> Result<Infallible, StoreError> {
    loop {
        sleep(CHECK_INTERVAL).await;
        client.log_released_deliveries()?;
    }
}

async fn follow_until_error(client: &Client) -> Result<Infallible, StoreError> {
    let inbox = ClientInbox::new(client);
    let receiver = inbox.create_receiver();
    let follower = Follower::open(&receiver)?;
    tokio::select! {
        biased;
        result = follower.run() => result,
        result = follow_backlogs(client, &follower) => result,
        result = client.follow_outbox() => result,
        result = follow_unlogged_deliveries(client) => result,
        result = client.follow_delivery_reports() => result,
    }
}

/// Ends each backlog as a complete poll would. After a suspension no period is current, so every mailbox is listed first.
async fn follow_backlogs(client: &Client, follower: &Follower<'_>) -> Result<Infallible, StoreError> {
    let mut unreviewed_since = None;
    loop {
        sleep(BACKLOG_CHECK_INTERVAL).await;
        let now = client.router().now();
        // An unfollowed move is a conflict only if no other mailbox has a notice of it.
        let unreviewed_count = client.store().read(|transaction| UNREVIEWED_MAILBOXES.count(transaction))?;
        unreviewed_since = unreviewed_since.or(Some(now)).filter(|_| unreviewed_count > 0);
        if let Some(period) = follower.find_complete_period()?
            && period.contains(&now)
            && unreviewed_since.is_none_or(|time| time <= period.start)
        {
            client.conclude_backlog(period.start, &follower.list_round_starts())?;
            unreviewed_since = None;
        }
    }
}
