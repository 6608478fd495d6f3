//! The sealing and retrying of the messages in the outbox.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{StreamExt as _, TryStreamExt as _, stream};
use gullwing_protocol::directory::DirectoryView;
use gullwing_protocol::envelope::{SealError, SealInput, seal_envelope};
use gullwing_protocol::fragment::Fragment;
use gullwing_protocol::message::{MessageId, MessagePart, split_message};
use gullwing_protocol::placement::compute_placement_group;
use gullwing_protocol::time::Epoch;
use gullwing_protocol::token::SpendableToken;
use parking_lot::Mutex;
use rand::RngExt as _;
use rand::rngs::StdRng;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::{OUTBOX, SendReport, SendStatus, UNCLAIMED_REPORTS, delete_outbox_entry};
use crate::client::compute_deadline;
use crate::contacts::{CONTACTS, ContactRecord};
use crate::mailboxes::{MAILBOX_SECRETS, MailboxSecrets};
use crate::routing::Backoff;
use crate::send::{OutgoingMessage, Saved, SendError, read_progress};
use crate::store::StoreError;
use crate::{Client, ClientError, Event};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(200);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);

/// How long [`Client::follow`] leaves a new message to the call, perhaps in another process, that enqueued it.
const FOLLOW_RETRY_DELAY: Duration = Duration::from_secs(2);

/// The most messages that one retry of the outbox sends at once.
const MAX_CONCURRENT_RETRIES: usize = 16;

/// The messages that a task of this client is sending, each with the signal that ends that task's backoff.
#[derive(Default)]
pub(crate) struct ActiveSends(Mutex<BTreeMap<MessageId, Arc<Notify>>>);

struct SendGuard<'a> {
    active_sends: &'a ActiveSends,
    id: MessageId,
    retry_signal: Arc<Notify>,
}

impl ActiveSends {
    fn try_lock(&self, id: MessageId) -> Option<SendGuard<'_>> {
        let mut retry_signals = self.0.lock();
        let Entry::Vacant(entry) = retry_signals.entry(id) else { return None };
        Some(SendGuard { active_sends: self, id, retry_signal: Arc::clone(entry.insert(Arc::default())) })
    }

    /// Makes the task that is sending `id` retry now, if it is between two attempts.
    fn end_backoff(&self, id: MessageId) {
        if let Some(retry_signal) = self.0.lock().get(&id) {
            retry_signal.notify_waiters();
        }
    }
}

impl Drop for SendGuard<'_> {
    fn drop(&mut self) {
        self.active_sends.0.lock().remove(&self.id);
    }
}

/// A message with the keys that its contact and mailbox have now.
struct PreparedMessage {
    id: MessageId,
    parts: Vec<MessagePart>,
    contact: ContactRecord,
    sender: MailboxSecrets,
    previous_sender: Option<MailboxSecrets>,
}

impl PreparedMessage {
    fn seal_envelopes(
        &self,
        directory: &DirectoryView,
        epoch: Epoch,
        tokens: &[SpendableToken],
        rng: &mut StdRng,
    ) -> Result<Vec<Vec<Fragment>>, SealError> {
        let (network_id, parameters) = (directory.network_id(), directory.parameters());
        let recipient = &self.contact.link.keys;
        let group =
            compute_placement_group(epoch, &recipient.derive_address(network_id, epoch), parameters.group_count);
        let advertised_key = self.sender.key_chain.advertise_key(epoch);
        let seal_part = |(part, token)| {
            let input = SealInput {
                network_id,
                coding: parameters.coding,
                epoch,
                group,
                sender: &self.sender.secret,
                previous_sender: self.previous_sender.as_ref().map(|secrets| &secrets.secret),
                advertised_key,
                recipient,
                recipient_key: self.contact.advertised_key,
                part,
            };
            seal_envelope(&input, token, rng)
        };
        self.parts.iter().zip(tokens).map(seal_part).collect()
    }
}

impl Client {
    /// Sends the enqueued message `id`, with retries, until it is saved or `timeout` has passed. After an error the
    /// message stays in the outbox.
    pub async fn transmit_message(&self, id: MessageId, timeout: Duration) -> Result<SendReport, ClientError> {
        let mut last_error = None;
        let transmission = async {
            let mut backoff = Backoff::new(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
            let mut guard = None;
            loop {
                guard = guard.or_else(|| self.active_sends().try_lock(id));
                if guard.is_some() {
                    match self.attempt_message(id, false).await {
                        Err(ClientError::Send(error)) if error.is_retriable() => last_error = Some(error.into()),
                        result => return result,
                    }
                }
                let delay = backoff.next_delay(&mut self.router().fork_rng());
                match &guard {
                    Some(guard) => _ = tokio::time::timeout(delay, guard.retry_signal.notified()).await,
                    None => sleep(delay).await,
                }
            }
        };
        match timeout_at(compute_deadline(timeout), transmission).await {
            Ok(result) => result,
            Err(_elapsed) => Ok(self.build_pending_report(id, last_error)?),
        }
    }

    /// Makes one attempt, within `timeout`, for each pending message that no other call is sending. Returns the
    /// state of every message that was pending.
    pub async fn retry_outbox(&self, timeout: Duration) -> Result<Vec<SendReport>, ClientError> {
        Ok(self.retry_messages(self.list_outbox_ids()?, compute_deadline(timeout)).await?)
    }

    /// Retries each pending message on its own backoff, so that one that keeps failing does not delay the others.
    pub(crate) async fn follow_outbox(&self) -> Result<Infallible, StoreError> {
        // The time is that of the next retry, or `None` during one.
        let mut schedules = BTreeMap::<MessageId, (Option<Instant>, Backoff)>::new();
        let (mut retries, mut rng) = (FuturesUnordered::new(), self.router().fork_rng());
        let mut scan_time = Instant::now();
        loop {
            if scan_time <= Instant::now() {
                let mut take_schedule = |id| {
                    schedules.remove(&id).unwrap_or_else(|| {
                        (Some(Instant::now() + FOLLOW_RETRY_DELAY), Backoff::new(FOLLOW_RETRY_DELAY, MAX_RETRY_DELAY))
                    })
                };
                schedules = self.list_outbox_ids()?.into_iter().map(|id| (id, take_schedule(id))).collect();
                scan_time = Instant::now() + FOLLOW_RETRY_DELAY.mul_f64(rng.random_range(1.0..1.25));
            }
            for (&id, (retry_time, _)) in &mut schedules {
                if retries.len() < MAX_CONCURRENT_RETRIES
                    && retry_time.take_if(|time| *time <= Instant::now()).is_some()
                {
                    retries.push(self.retry_message(id, compute_deadline(Duration::MAX)));
                }
            }
            tokio::select! {
                biased;
                () = sleep_until(scan_time) => {}
                Some(report) = retries.next() => if let Some((retry_time, backoff)) = schedules.get_mut(&report?.id) {
                    *retry_time = Some(Instant::now() + backoff.next_delay(&mut rng));
                },
            }
        }
    }

    fn list_outbox_ids(&self) -> Result<Vec<MessageId>, StoreError> {
        Ok(self.store().read(|transaction| OUTBOX.list(transaction))?.into_iter().map(|(id, _)| id).collect())
    }

    async fn retry_messages(&self, ids: Vec<MessageId>, deadline: Instant) -> Result<Vec<SendReport>, StoreError> {
        stream::iter(ids)
            .map(|id| self.retry_message(id, deadline))
            .buffered(MAX_CONCURRENT_RETRIES)
            .try_collect()
            .await
    }

    async fn retry_message(&self, id: MessageId, deadline: Instant) -> Result<SendReport, StoreError> {
        let Some(_guard) = self.active_sends().try_lock(id).filter(|_| Instant::now() < deadline) else {
            self.active_sends().end_backoff(id);
            return self.build_pending_report(id, None);
        };
        match timeout_at(deadline, self.attempt_message(id, true)).await {
            Ok(Ok(report)) => Ok(report),
            Ok(Err(error)) => self.build_pending_report(id, Some(error)),
            Err(_elapsed) => self.build_pending_report(id, None),
        }
    }

    fn build_pending_report(&self, id: MessageId, error: Option<ClientError>) -> Result<SendReport, StoreError> {
        let progress = self.store().read(|transaction| read_progress(transaction, id))?;
        let pending_reason = error.map(|error| error.to_string());
        Ok(SendReport { pending_reason, ..SendReport::new(id, SendStatus::Pending, progress) })
    }

    /// Makes one attempt, and removes the message from the outbox if it is saved.
    async fn attempt_message(&self, id: MessageId, should_store_report: bool) -> Result<SendReport, ClientError> {
        let Some(message) = self.prepare_message(id)? else {
            let report = self.store().write(|transaction| {
                let report = UNCLAIMED_REPORTS.get(transaction, &id)?;
                delete_outbox_entry(transaction, id).map(|_| report)
            })?;
            return report.ok_or(ClientError::UnknownMessage(id));
        };
        let report = SendReport::new(id, SendStatus::Saved, Some(Box::pin(self.put_message(&message)).await?));
        self.store().write(|transaction| {
            if delete_outbox_entry(transaction, id)? && should_store_report {
                UNCLAIMED_REPORTS.put(transaction, &id, &report)?;
            }
            Ok::<_, StoreError>(())
        })?;
        self.emit_event(|| Event::Saved(report.clone()));
        self.start_token_refill();
        Ok(report)
    }

    /// Returns `None` if the message has left the outbox.
    fn prepare_message(&self, id: MessageId) -> Result<Option<PreparedMessage>, ClientError> {
        self.store().read(|transaction| {
            let Some(record) = OUTBOX.get(transaction, &id)? else { return Ok(None) };
            let Some(contact) = CONTACTS.get(transaction, &record.contact_id)? else { return Ok(None) };
            let Some(sender) = MAILBOX_SECRETS.get(transaction, &contact.local_mailbox)? else {
                return Err(ClientError::ContactWithoutMailbox(contact.name));
            };
            let previous_sender = contact
                .previous_local_mailbox
                .map_or(Ok(None), |mailbox_id| MAILBOX_SECRETS.get(transaction, &mailbox_id))?;
            let parts =
                split_message(record.seed, record.kind, record.sent_at, &record.body, self.parameters().coding)?;
            Ok(Some(PreparedMessage { id, parts, contact, sender, previous_sender }))
        })
    }

    /// Pays with the identity's own tokens, or else with exactly as many as needed from the voucher in the link.
    async fn put_message(&self, message: &PreparedMessage) -> Result<Saved, SendError> {
        let router = self.router();
        let seal = |epoch, tokens: &[SpendableToken]| {
            message.seal_envelopes(&router.get_directory(), epoch, tokens, &mut router.fork_rng())
        };
        let guard_half = message.sender.secret.derive_guard_half(&message.contact.link.keys);
        let outgoing = OutgoingMessage { id: message.id, envelope_count: message.parts.len(), guard_half, seal: &seal };
        loop {
            match (self.sender().send(&outgoing).await, &message.contact.link.voucher) {
                (Err(SendError::Token(error)), Some(voucher)) if !error.is_retriable() => {
                    self.wallet().redeem_link_voucher(voucher, outgoing.envelope_count).await?;
                }
                (result, _) => return result,
            }
        }
    }
}
