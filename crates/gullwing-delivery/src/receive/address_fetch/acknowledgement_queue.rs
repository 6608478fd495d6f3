//! The transmission of stored tombstones and receipts.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use gullwing_protocol::cover::Padding;
use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::fragment::{EnvelopeId, PublicManifest};
use gullwing_protocol::receipt::{ReceiptRecord, ReceiptSigner};
use gullwing_protocol::request::{Refusal, Request, Response};
use gullwing_protocol::time::Timestamp;
use gullwing_protocol::tombstone::{Tombstone, TombstoneTarget};
use gullwing_routing::{EventKind, Exchange, Priority, RequestId, Router, RoutingError};
use gullwing_runtime::store::{StoreError, Transaction};
use gullwing_transport::cell::Destination;
use itertools::Itertools as _;
use tokio::time::Instant;

use super::source::submit_authorized_request;
use crate::receive::acknowledgement::{ACKNOWLEDGEMENTS, Acknowledgement};
use crate::receive::envelopes::load_receipt_signer;
use crate::receive::plan::Plan;
use crate::receive::receiver::Receiver;

/// The most acknowledgements that await a response on one circuit.
const MAX_IN_FLIGHT_COUNT: usize = 2560;
/// The same while a fast link fetches pages. An acknowledgement waits for its relay's commit, and would occupy most of
/// the link's window. On any other link they would fall seconds behind, and the end of a poll would leave them unsent.
const MAX_IN_FLIGHT_COUNT_WHILE_PAGING: usize = 480;
/// With this many unsent acknowledgements, fetching pauses.
const MAX_WAITING_COUNT: usize = 5_000;

/// The least time between a subscription's batches of acknowledgements. Those of a busy mailbox then share packets.
const BATCH_INTERVAL: Duration = Duration::from_millis(500);

impl Acknowledgement {
    /// Returns `None` if the relay has left the directory.
    fn submit_request(&self, exchange: &mut Exchange, plan: &Plan, form: RequestForm) -> Option<RequestId> {
        if self.is_cover() {
            let id = self.envelope_id;
            let build_request = move |authorization| Request::AcknowledgeCover(authorization, Padding::new(id));
            return match form {
                RequestForm::Compact => {
                    Some(exchange.submit(Destination::Relay(self.relay), move |_| build_request(None)))
                }
                _ => submit_authorized_request(exchange, plan, self.relay, 0, move |authorization| {
                    build_request(Some(authorization))
                }),
            };
        }
        let (tombstone, receipt) = *self.signatures.clone().expect("an entry is signed before it is submitted");
        let request_without_authorization =
            self.receipt.as_ref().zip(receipt.clone()).and_then(|((manifest, _), receipt)| match form {
                RequestForm::Batch | RequestForm::Compact => {
                    Some(Request::AcknowledgeCompact(tombstone.clone(), receipt.into()))
                }
                RequestForm::WithAuthorization => None,
                RequestForm::WithManifest => Some(Request::SubmitReceipt(Box::new(ReceiptRecord {
                    manifest: PublicManifest::clone(manifest),
                    receipt,
                }))),
            });
        if let Some(request) = request_without_authorization {
            return Some(exchange.submit(Destination::Relay(self.relay), move |_| request.clone()));
        }
        let receipt = receipt.map(Box::new);
        submit_authorized_request(exchange, plan, self.relay, 0, move |authorization| Request::Acknowledge {
            authorization,
            tombstone: tombstone.clone(),
            receipt: receipt.clone(),
        })
    }
}

/// Sends stored acknowledgements during one fetch.
#[derive(Default)]
pub(crate) struct AcknowledgementQueue {
    waiting: VecDeque<(Acknowledgement, RequestForm)>,
    /// By request, and index within it.
    in_flight: BTreeMap<(RequestId, usize), (Acknowledgement, RequestForm)>,
    /// Whether the entries belong to a listing of more than one page.
    has_backlog: bool,
    /// Absent until [`Self::start_batching`] or a retry.
    next_batch_at: Option<Instant>,
    retry_count: u32,
    /// Those of the last envelope that was signed. Its entries are usually consecutive.
    signing_keys: Option<(EnvelopeId, Tombstone, Option<ReceiptSigner>)>,
    completed: Vec<Acknowledgement>,
    failed: Vec<Acknowledgement>,
    /// The keys of the entries that are not known to be completed, each with whether it is of cover.
    unconfirmed_keys: BTreeMap<(EnvelopeId, RelayIndex), bool>,
}

/// The requests that can carry an acknowledgement. Each adds what a relay that refused the previous one lacks.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum RequestForm {
    /// Part of a [`Request::AcknowledgeBatch`] in a backlog, and otherwise like `Compact`.
    Batch,
    Compact,
    WithAuthorization,
    WithManifest,
}

impl AcknowledgementQueue {
    pub(crate) fn extend(&mut self, entries: Vec<Acknowledgement>) {
        self.unconfirmed_keys.extend(entries.iter().map(|entry| (entry.key(), entry.is_cover())));
        self.waiting.extend(entries.into_iter().map(|entry| (entry, RequestForm::Batch)));
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.waiting.is_empty() && self.in_flight.is_empty()
    }

    /// Returns whether k active holders of one envelope have not confirmed its tombstone, and can still rebuild it.
    pub(crate) fn has_unerased_envelope(&self, plan: &Plan, includes_cover: bool) -> bool {
        let keys = self
            .unconfirmed_keys
            .iter()
            .filter(|&(&(_, relay), &is_cover)| plan.directory.is_relay_active(relay) && (includes_cover || !is_cover));
        keys.map(|((id, _), _)| id).dedup_with_count().any(|(count, _)| count >= plan.coding().required_count.into())
    }

    /// Returns whether fetching should pause until more acknowledgements are sent.
    pub(crate) fn is_full(&self) -> bool {
        self.waiting.len() >= MAX_WAITING_COUNT
    }

    pub(crate) fn count_unsent_entries(&self) -> usize {
        self.waiting.len()
    }

    pub(crate) fn has_unsent_entries(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Separates later submissions by [`BATCH_INTERVAL`], unless the queue is full.
    pub(crate) fn start_batching(&mut self) {
        self.next_batch_at.get_or_insert_with(Instant::now);
    }

    /// Returns when the acknowledgements that are withheld at `now` are due, if there are any.
    pub(crate) fn get_batch_time(&self, now: Instant) -> Option<Instant> {
        self.next_batch_at.filter(|&time| time > now && !self.waiting.is_empty() && !self.is_full())
    }

    fn sign_entry(
        &mut self,
        receiver: &Receiver<'_>,
        plan: &Plan,
        entry: &mut Acknowledgement,
    ) -> Result<(), StoreError> {
        let id = entry.envelope_id;
        let (_, tombstone, signer) = match &mut self.signing_keys {
            Some(keys) if keys.0 == id => keys,
            keys => {
                let signer = receiver.store().read(|transaction| load_receipt_signer(transaction, id))?;
                keys.insert((id, plan.key.sign_tombstone(TombstoneTarget::new(entry.token_prefix, id)), signer))
            }
        };
        let sign_receipt = |&(_, index): &(_, u8)| {
            Some(signer.as_ref()?.sign_receipt(index, &plan.directory.get_relay(entry.relay)?.node.id))
        };
        entry.signatures = Some(Box::new((tombstone.clone(), entry.receipt.as_ref().and_then(sign_receipt))));
        Ok(())
    }

    pub(crate) fn submit_requests(
        &mut self,
        receiver: &Receiver<'_>,
        exchange: &mut Exchange,
        plan: &Plan,
        (is_paging, is_link_fast): (bool, bool),
        now: Instant,
    ) -> Result<(), StoreError> {
        self.has_backlog = is_paging || (self.has_backlog && !self.is_empty());
        if self.waiting.is_empty() || self.get_batch_time(now).is_some() {
            return Ok(());
        }
        self.next_batch_at = self.next_batch_at.map(|_| now + BATCH_INTERVAL);
        let max_count = if is_paging && is_link_fast && !self.is_full() {
            MAX_IN_FLIGHT_COUNT_WHILE_PAGING
        } else {
            MAX_IN_FLIGHT_COUNT
        };
        let mut batches = BTreeMap::<_, Vec<_>>::new();
        while self.in_flight.len() < max_count
            && let Some((mut entry, form)) = self.waiting.pop_front()
        {
            if entry.signatures.is_none() {
                self.sign_entry(receiver, plan, &mut entry)?;
            }
            if self.has_backlog
                && form == RequestForm::Batch
                && matches!(entry.signatures.as_deref(), Some((_, Some(_))))
            {
                let batch = batches.entry(entry.relay).or_default();
                batch.push(entry);
                self.submit_batch_if_full(exchange, batch);
            } else {
                self.submit_entry(exchange, plan, entry, form);
            }
        }
        let expects_more = is_paging || !self.waiting.is_empty();
        for entry in batches.into_values().flatten() {
            match expects_more {
                true => self.waiting.push_front((entry, RequestForm::Batch)),
                false => self.submit_entry(exchange, plan, entry, RequestForm::Compact),
            }
        }
        Ok(())
    }

    fn submit_entry(&mut self, exchange: &mut Exchange, plan: &Plan, entry: Acknowledgement, form: RequestForm) {
        let form = form.max(RequestForm::Compact);
        if let Some(request_id) = entry.submit_request(exchange, plan, form) {
            self.in_flight.insert((request_id, 0), (entry, form));
        }
    }

    /// Empties `batch`, whose entries have one relay, if it fills a request.
    fn submit_batch_if_full(&mut self, exchange: &mut Exchange, batch: &mut Vec<Acknowledgement>) {
        let Some(entries) = batch.first_chunk() else { return };
        let request = Request::AcknowledgeBatch(Box::new(entries.each_ref().map(|entry| {
            let signatures = entry.signatures.clone().and_then(|signatures| Some((signatures.0, signatures.1?)));
            signatures.expect("a batch has only entries with signed receipts")
        })));
        let request_id = exchange.submit(Destination::Relay(batch[0].relay), move |_| request.clone());
        let entries = batch.drain(..).enumerate();
        self.in_flight.extend(entries.map(|(index, entry)| ((request_id, index), (entry, RequestForm::Batch))));
    }

    /// Handles the event of a request, if it is an acknowledgement.
    pub(crate) fn handle_event(
        &mut self,
        router: &Router,
        exchange: &mut Exchange,
        plan: &Plan,
        request_id: RequestId,
        kind: &EventKind,
    ) {
        if matches!(kind, EventKind::Late | EventKind::Fragment(_)) {
            return;
        }
        for index in 0.. {
            let Some((entry, form)) = self.in_flight.remove(&(request_id, index)) else { return };
            match kind {
                // The refusal may concern any one of the batch's entries.
                EventKind::Completed(Response::Refused(refusal))
                    if form == RequestForm::Batch
                        && !matches!(refusal, Refusal::Overloaded | Refusal::UnknownManifest) =>
                {
                    self.waiting.push_front((entry, RequestForm::Compact));
                }
                EventKind::Completed(Response::Refused(Refusal::Unauthorized)) if form == RequestForm::Compact => {
                    self.waiting.push_front((entry, RequestForm::WithAuthorization));
                }
                EventKind::Completed(Response::Refused(Refusal::UnknownManifest)) => match entry.receipt {
                    Some(_) if form != RequestForm::WithManifest => {
                        self.waiting.push_front((entry, RequestForm::WithManifest))
                    }
                    _ => self.completed.push(entry),
                },
                EventKind::Completed(Response::Saved | Response::Refused(Refusal::Invalid)) => {
                    self.completed.push(entry)
                }
                EventKind::Failed(RoutingError::Overloaded | RoutingError::Timeout | RoutingError::NotForwarded(_)) => {
                    let envelope_id = entry.envelope_id;
                    self.failed.push(entry);
                    self.retry_if_recoverable(router, exchange, plan, envelope_id);
                }
                _ => self.failed.push(entry),
            }
        }
    }

    /// Queues the failed acknowledgements of `envelope_id` again if their holders can still rebuild it. The next poll
    /// may be hours away, and anti-entropy needs a tombstone at some holder.
    fn retry_if_recoverable(&mut self, router: &Router, exchange: &mut Exchange, plan: &Plan, envelope_id: EnvelopeId) {
        let failed_entries = self.failed.iter().filter(|entry| entry.envelope_id == envelope_id);
        let failed_count = failed_entries.filter(|entry| plan.directory.is_relay_active(entry.relay)).count();
        if failed_count < plan.coding().required_count.into() {
            return;
        }
        if self.waiting.is_empty() {
            self.retry_count += 1;
            self.next_batch_at = Some(Instant::now() + router.draw_retry_delay(Priority::Foreground, self.retry_count));
        }
        let entries = self.failed.extract_if(.., |entry| entry.envelope_id == envelope_id);
        self.waiting.extend(entries.map(|entry| (entry, RequestForm::Compact)));
        exchange.set_priority(Priority::Foreground);
    }

    /// Returns whether enough results have accumulated for a transaction of their own. A result that a crash
    /// loses only repeats an idempotent request.
    pub(crate) fn should_save_results(&self) -> bool {
        let result_count = self.completed.len() + self.failed.len();
        result_count >= MAX_IN_FLIGHT_COUNT_WHILE_PAGING || (result_count > 0 && self.is_empty())
    }

    /// Deletes the completed acknowledgements and postpones the failed ones.
    pub(crate) fn save_results(&mut self, transaction: &mut dyn Transaction, now: Timestamp) -> Result<(), StoreError> {
        for entry in self.completed.drain(..) {
            self.unconfirmed_keys.remove(&entry.key());
            ACKNOWLEDGEMENTS.delete(transaction, &entry.key())?;
        }
        for mut entry in self.failed.drain(..) {
            if ACKNOWLEDGEMENTS.contains(transaction, &entry.key())? {
                entry.retry.record_attempt(now);
                ACKNOWLEDGEMENTS.put_entries(transaction, &[entry])?;
            }
        }
        Ok(())
    }

    /// Leaves the outstanding acknowledgements to a later fetch. It sends `overdue_entries` before it lists anything, so
    /// that polls which are too short for a search make progress.
    pub(crate) fn abandon_requests(&mut self, overdue_entries: impl Iterator<Item = Acknowledgement>) {
        self.waiting.clear();
        self.extend(overdue_entries.collect());
        self.failed.extend(self.waiting.drain(..).map(|(entry, _)| entry));
        self.failed.extend(std::mem::take(&mut self.in_flight).into_values().map(|(entry, _)| entry));
    }
}
