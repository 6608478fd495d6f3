//! The tasks of a client that stays connected.

use std::convert::Infallible;
use std::time::Duration;

use gullwing_delivery::receive::Follower;
use gullwing_runtime::backoff::Backoff;
use tokio::time::{Instant, sleep, timeout};

use super::erasure::erase_after_check;
use super::inbox::ClientInbox;
use super::maintenance::synchronize_groups;
use super::outbox_task::run_outbox_task;
use super::poll::{receive_messages, retry_revocations};
use crate::messaging::reports::count_due_conclusions;
use crate::messaging::revocations::apply_new_revocations;
use crate::store::StoreError;
use crate::{Client, ClientError, PollMode};

/// How often the store is checked for the deliveries of another process, and the first pause after its failure.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// How often a follower submits this identity's uncertified revocations.
const SUBMISSION_INTERVAL: Duration = Duration::from_secs(30);

/// How often a follower looks for gaps. Pushes that overtook each other fill a gap much sooner.
const GAP_CHECK_INTERVAL: Duration = Duration::from_secs(5);
const MAX_GAP_POLL_INTERVAL: Duration = Duration::from_secs(3600);
const GAP_POLL_TIMEOUT: Duration = Duration::from_secs(60);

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
        client.store().check_existence()?;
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

/// Logs the deliveries that another process committed just before it was killed, or whose entries failed, answers
/// the pushed changes of groups, and erases the expired messages.
async fn run_maintenance_task(client: &Client) -> Result<Infallible, StoreError> {
    let mut failed_check = None;
    loop {
        sleep(CHECK_INTERVAL).await;
        client.store().check_existence()?;
        client.log_released_deliveries()?;
        synchronize_groups(client, true)?;
        erase_after_check(client, &mut failed_check).await?;
    }
}

async fn follow_until_error(client: &Client) -> Result<Infallible, StoreError> {
    let inbox = ClientInbox::new(client);
    let receiver = inbox.create_receiver();
    let follower = Follower::open(&receiver)?;
    tokio::select! {
        biased;
        result = run_revocation_task(client) => result,
        result = follower.run() => result,
        result = run_outbox_task(client) => result,
        result = run_maintenance_task(client) => result,
        result = run_search_task(client) => result,
    }
}

/// Notices the revocations of contacts, and submits this identity's own.
async fn run_revocation_task(client: &Client) -> Result<Infallible, StoreError> {
    loop {
        Box::pin(retry_revocations(client)).await;
        if timeout(SUBMISSION_INTERVAL, client.router().wait_for_new_revocations()).await.is_ok() {
            client.store().write(apply_new_revocations)?;
        }
    }
}

/// Polls while a conclusion is due, because only a complete poll shows that a message is not on its way.
async fn run_search_task(client: &Client) -> Result<Infallible, StoreError> {
    let mut backoff = Backoff::new(GAP_CHECK_INTERVAL, MAX_GAP_POLL_INTERVAL);
    let (mut previous_due_count, mut poll_time) = (0, Instant::now());
    loop {
        sleep(GAP_CHECK_INTERVAL).await;
        let due_count = client.store().read(|transaction| count_due_conclusions(client.router(), transaction))?;
        if std::mem::replace(&mut previous_due_count, due_count) != due_count {
            backoff.reset();
            poll_time = Instant::now();
        } else if due_count > 0 && poll_time <= Instant::now() {
            Box::pin(receive_messages(client, PollMode::Routine.into(), GAP_POLL_TIMEOUT)).await?;
            poll_time = Instant::now() + backoff.next_delay(&mut client.router().fork_rng());
        }
    }
}
