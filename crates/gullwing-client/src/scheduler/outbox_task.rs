//! The retries of a follower.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use futures::StreamExt as _;
use futures::stream::FuturesUnordered;
use gullwing_delivery::compute_deadline;
use gullwing_protocol::message::MessageId;
use rand::RngExt as _;
use tokio::sync::{Mutex, Notify};
use tokio::time::{Instant, sleep, sleep_until};

use super::poll::receive_messages;
use super::retry::{RetryPolicy, is_withdrawal, list_released_records, run_attempts};
use super::send_markers::is_sent_elsewhere;
use crate::messaging::outbox::Payload;
use crate::routing::Priority;
use crate::store::StoreError;
use crate::{Client, ClientError, ErrorKind, PollMode};

/// How often the outbox is listed, and how long a new message is left to the process that queued it.
const SCAN_INTERVAL: Duration = Duration::from_secs(2);
/// A message that is due later is left to a later scan, because a notice can join its record and make it due at once.
const MAX_SCHEDULED_DELAY: Duration = SCAN_INTERVAL.saturating_mul(3);
/// For how long a poll serves the attempts of a disconnected follower that have not failed in the network.
const MAX_POLL_AGE: Duration = Duration::from_secs(30);
/// The longest time for which the outbox waits for one poll.
const POLL_TIMEOUT: Duration = Duration::from_secs(10);

/// Retries each pending message on its own backoff, so that one that keeps failing does not delay the others.
pub(super) async fn run_outbox_task(client: &Client) -> Result<Infallible, StoreError> {
    let last_poll_time = Mutex::new(None);
    let (mut retries, mut scan_time) = (FuturesUnordered::new(), Instant::now());
    let mut attempted_ids = BTreeSet::new();
    loop {
        tokio::select! {
            biased;
            Some(()) = retries.next() => continue,
            () = sleep_until(scan_time) => {}
        }
        let records = list_released_records(client)?;
        attempted_ids = records.iter().map(|(id, _)| *id).filter(|id| attempted_ids.contains(id)).collect();
        for (id, record) in records {
            let delay = record.get_delay(client.router()).max(SCAN_INTERVAL);
            if delay <= MAX_SCHEDULED_DELAY && !client.active_sends().contains(id) {
                // A poll at the time of each confirmation would relate the two.
                let is_confirmation = record.due_at.is_some() && matches!(record.payload, Payload::Control { .. });
                let needs_poll = attempted_ids.insert(id) && !is_confirmation;
                retries.push(retry_message(client, id, delay, needs_poll, &last_poll_time));
            }
        }
        scan_time = Instant::now() + SCAN_INTERVAL.mul_f64(client.router().fork_rng().random_range(1.0..1.25));
    }
}

/// Attempts the message `id` after `delay`, until it is saved, held or withdrawn. The next scan finds a held one again.
/// It polls before the first attempt if `needs_poll`, and after each failure of the network or the store.
async fn retry_message(
    client: &Client,
    id: MessageId,
    mut delay: Duration,
    mut needs_poll: bool,
    last_poll_time: &Mutex<Option<Instant>>,
) {
    let (_send, mut failure_count) = (client.active_sends().join_send(id), 0);
    loop {
        sleep(delay).await;
        while is_sent_elsewhere(client, id) {
            sleep(SCAN_INTERVAL).await;
        }
        let attempt = async {
            Box::pin(fetch_announcements(client, needs_poll, last_poll_time)).await?;
            let deadline = compute_deadline(Duration::MAX);
            run_attempts(client, id, RetryPolicy::Follow, Duration::ZERO, deadline, &Notify::new()).await
        };
        let Some(error) = attempt.await.err().filter(|error| !is_withdrawal(error)) else { return };
        needs_poll = matches!(error.kind(), ErrorKind::Network | ErrorKind::Storage);
        failure_count += 1;
        delay = SCAN_INTERVAL / 2 + client.router().draw_retry_delay(Priority::Send, failure_count);
    }
}

/// Polls once a guard answers, if `needs_poll` or the follower is disconnected. An announcement can wait in a mailbox that
/// has had no round yet, or after an outage that no round has noticed. It then redirects the pending messages even while
/// the validators are down. Concurrent attempts share a poll, and its failure holds none.
async fn fetch_announcements(
    client: &Client,
    needs_poll: bool,
    last_poll_time: &Mutex<Option<Instant>>,
) -> Result<(), ClientError> {
    let mut poll_time = last_poll_time.lock().await;
    let max_age = if needs_poll { SCAN_INTERVAL } else { MAX_POLL_AGE };
    if (needs_poll || *client.connection_state().lock() != Some(true))
        && poll_time.is_none_or(|time| time.elapsed() > max_age)
    {
        client.router().wait_for_retry(Priority::Send, 0).await;
        // An outage can begin during the first poll.
        for _ in 0..2 {
            client.wallet().synchronize_router().await?;
            if receive_messages(client, PollMode::Routine.into(), POLL_TIMEOUT).await?.answer_count > 0 {
                break;
            }
        }
        *poll_time = Some(Instant::now());
    }
    Ok(())
}
