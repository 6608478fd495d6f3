//! The retries of a follower.

use std::convert::Infallible;
use std::time::Duration;

use futures::StreamExt as _;
use futures::stream::FuturesUnordered;
use gullwing_delivery::compute_deadline;
use gullwing_protocol::message::MessageId;
use gullwing_runtime::backoff::Backoff;
use rand::RngExt as _;
use tokio::sync::{Mutex, Notify};
use tokio::time::{Instant, sleep, sleep_until};

use super::poll::receive_messages;
use super::retry::{MAX_RETRY_DELAY, RetryPolicy, is_withdrawal, list_released_records, run_attempts};
use crate::store::StoreError;
use crate::{Client, ClientError, PollMode};

/// How often the outbox is listed, and how long a new message is left to the process that queued it.
const SCAN_INTERVAL: Duration = Duration::from_secs(2);
/// The longest time for which the outbox waits for the poll that follows an outage.
const POLL_TIMEOUT: Duration = Duration::from_secs(10);

/// Retries each pending message on its own backoff, so that one that keeps failing does not delay the others.
pub(super) async fn run_outbox_task(client: &Client) -> Result<Infallible, StoreError> {
    let last_poll_time = Mutex::new(None);
    let (mut retries, mut scan_time) = (FuturesUnordered::new(), Instant::now());
    loop {
        tokio::select! {
            biased;
            Some(()) = retries.next() => continue,
            () = sleep_until(scan_time) => {}
        }
        for (id, record) in list_released_records(client)? {
            if !client.active_sends().contains(id) {
                let delay = record.get_delay(client.router()).max(SCAN_INTERVAL);
                retries.push(retry_message(client, id, delay, &last_poll_time));
            }
        }
        scan_time = Instant::now() + SCAN_INTERVAL.mul_f64(client.router().fork_rng().random_range(1.0..1.25));
    }
}

/// Attempts the message `id` after `delay`, until it is saved, held or withdrawn. The next scan finds a held one again.
async fn retry_message(client: &Client, id: MessageId, mut delay: Duration, last_poll_time: &Mutex<Option<Instant>>) {
    let (_send, mut backoff) = (client.active_sends().join_send(id), Backoff::new(SCAN_INTERVAL, MAX_RETRY_DELAY));
    loop {
        sleep(delay).await;
        let attempt = async {
            Box::pin(poll_after_outage(client, last_poll_time)).await?;
            let deadline = compute_deadline(Duration::MAX);
            run_attempts(client, id, RetryPolicy::Follow, Duration::ZERO, deadline, &Notify::new()).await
        };
        if attempt.await.map_or_else(|error| is_withdrawal(&error), |_| true) {
            return;
        }
        delay = backoff.next_delay(&mut client.router().fork_rng());
    }
}

/// Polls once a guard answers, unless the follower is connected. A waiting announcement then redirects the pending
/// messages even while the validators are down. Concurrent attempts share a poll, and its failure holds none.
async fn poll_after_outage(client: &Client, last_poll_time: &Mutex<Option<Instant>>) -> Result<(), ClientError> {
    let mut poll_time = last_poll_time.lock().await;
    if *client.connection_state().lock() != Some(true) && poll_time.is_none_or(|time| time.elapsed() > MAX_RETRY_DELAY)
    {
        client.wallet().synchronize_router().await?;
        receive_messages(client, PollMode::Routine, POLL_TIMEOUT).await?;
        *poll_time = Some(Instant::now());
    }
    Ok(())
}
