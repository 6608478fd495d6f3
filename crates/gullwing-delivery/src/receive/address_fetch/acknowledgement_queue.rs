//! The transmission of stored tombstones and receipts.

mod relay_queues;

use std::collections::BTreeMap;
use std::time::Duration;

use gullwing_protocol::cover::Padding;
use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::fragment::{EnvelopeId, PublicManifest};
use gullwing_protocol::genesis::Coding;
use gullwing_protocol::receipt::{ReceiptRecord, ReceiptSigner};
use gullwing_protocol::request::{Refusal, Request, Response};
use gullwing_protocol::time::Timestamp;
use gullwing_protocol::tombstone::{Tombstone, TombstoneTarget};
use gullwing_routing::{EventKind, Exchange, Priority, RequestId, Router, RoutingError};
use gullwing_runtime::store::{StoreError, Transaction};
use gullwing_transport::cell::Destination;
use itertools::Itertools as _;
use tokio::time::Instant;

use self::relay_queues::RelayQueues;
use super::source::submit_authorized_request;
use crate::receive::acknowledgement::{ACKNOWLEDGEMENTS, Acknowledgement};
use crate::receive::envelopes::load_receipt_signer;
use crate::receive::plan::Plan;
use crate::receive::receiver::Receiver;

/// The most acknowledgements that await a response on one circuit. Each relay has at most one n-th of them.
const MAX_IN_FLIGHT_COUNT: usize = 2560;
/// The same while a fast link fetches pages. An acknowledgement waits for its relay's commit, and would occupy most of
/// the link's window. On any other link they would fall seconds behind, and the end of a poll would leave them unsent.
const MAX_IN_FLIGHT_COUNT_WHILE_PAGING: usize = 480;
/// Fetching pauses while more than n - k relays each have this many unsent acknowledgements.
const MAX_WAITING_COUNT: usize = 1_000;
/// The most envelopes whose signing keys are kept. The relays' queues are at different envelopes.
const MAX_CACHED_KEY_COUNT: usize = 1_024;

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
    waiting: RelayQueues<(Acknowledgement, RequestForm)>,
    /// n - k, once it has had an entry.
    tolerated_count: usize,
    /// By request, and index within it.
    in_flight: BTreeMap<(RequestId, usize), (Acknowledgement, RequestForm)>,
    /// Whether the entries belong to a listing of more than one page.
    has_backlog: bool,
    /// Absent until [`Self::start_batching`] or a retry.
    next_batch_at: Option<Instant>,
    retry_count: u32,
    /// Those of the envelopes that were signed last.
    signing_keys: BTreeMap<EnvelopeId, (Tombstone, Option<ReceiptSigner>)>,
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
    pub(crate) fn extend(&mut self, entries: Vec<Acknowledgement>, coding: Coding) {
        self.tolerated_count = (coding.fragment_count - coding.required_count).into();
        for entry in entries {
            self.unconfirmed_keys.insert(entry.key(), entry.is_cover());
            self.waiting.push_back(entry.relay, (entry, RequestForm::Batch));
        }
    }

    /// Sends only a few acknowledgements to the relays of `entries` until they respond. An earlier fetch has left those.
    pub(crate) fn limit_relays(&mut self, entries: &[Acknowledgement]) {
        entries.iter().for_each(|entry| self.waiting.reset_limit(entry.relay));
    }

    pub(crate) fn is_empty(&self) -> bool {
        !self.has_unsent_entries() && self.in_flight.is_empty()
    }

    /// Returns whether more relays than may be faulty have acknowledgements to answer.
    pub(crate) fn awaits_working_relay(&self) -> bool {
        self.waiting.count_busy_relays() > self.tolerated_count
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
        self.waiting.count_long_queues(MAX_WAITING_COUNT) > self.tolerated_count
    }

    pub(crate) fn count_unsent_entries(&self) -> usize {
        self.waiting.count_waiting_entries()
    }

    pub(crate) fn has_unsent_entries(&self) -> bool {
        self.count_unsent_entries() > 0
    }

    /// Separates later submissions by [`BATCH_INTERVAL`], unless the queue is full.
    pub(crate) fn start_batching(&mut self) {
        self.next_batch_at.get_or_insert_with(Instant::now);
    }

    /// Returns when the acknowledgements that are withheld at `now` are due, if there are any.
    pub(crate) fn get_batch_time(&self, now: Instant) -> Option<Instant> {
        self.next_batch_at.filter(|&time| time > now && self.has_unsent_entries() && !self.is_full())
    }

    fn sign_entry(
        &mut self,
        receiver: &Receiver<'_>,
        plan: &Plan,
        entry: &mut Acknowledgement,
    ) -> Result<(), StoreError> {
        let id = entry.envelope_id;
        if !self.signing_keys.contains_key(&id) {
            if self.signing_keys.len() >= MAX_CACHED_KEY_COUNT {
                self.signing_keys.clear();
            }
            let signer = receiver.store().read(|transaction| load_receipt_signer(transaction, id))?;
            self.signing_keys
                .insert(id, (plan.key.sign_tombstone(TombstoneTarget::new(entry.token_prefix, id)), signer));
        }
        let (tombstone, signer) = &self.signing_keys[&id];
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
        if !self.has_unsent_entries() || self.get_batch_time(now).is_some() {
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
            && let Some((mut entry, form)) =
                self.waiting.pop_entry(max_count / usize::from(plan.coding().fragment_count))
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
        let is_continued = |relay| is_paging || self.waiting.has_waiting_entries(relay);
        let entries = batches.into_values().flatten().map(|entry| (is_continued(entry.relay), entry));
        for (expects_more, entry) in entries.collect_vec() {
            match expects_more {
                true => self.waiting.requeue_entry(entry.relay, (entry, RequestForm::Batch)),
                false => self.submit_entry(exchange, plan, entry, RequestForm::Compact),
            }
        }
        Ok(())
    }

    fn submit_entry(&mut self, exchange: &mut Exchange, plan: &Plan, entry: Acknowledgement, form: RequestForm) {
        let form = form.max(RequestForm::Compact);
        match entry.submit_request(exchange, plan, form) {
            Some(request_id) => _ = self.in_flight.insert((request_id, 0), (entry, form)),
            None => self.waiting.record_failure(entry.relay, self.tolerated_count),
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
                    self.waiting.requeue_entry(entry.relay, (entry, RequestForm::Compact));
                }
                EventKind::Completed(Response::Refused(Refusal::Unauthorized)) if form == RequestForm::Compact => {
                    self.waiting.requeue_entry(entry.relay, (entry, RequestForm::WithAuthorization));
                }
                EventKind::Completed(Response::Refused(Refusal::UnknownManifest)) => match entry.receipt {
                    Some(_) if form != RequestForm::WithManifest => {
                        self.waiting.requeue_entry(entry.relay, (entry, RequestForm::WithManifest))
                    }
                    _ => self.record_success(entry),
                },
                EventKind::Completed(Response::Saved | Response::Refused(Refusal::Invalid)) => {
                    self.record_success(entry)
                }
                EventKind::Failed(RoutingError::Overloaded | RoutingError::Timeout | RoutingError::NotForwarded(_)) => {
                    let envelope_id = entry.envelope_id;
                    self.record_failure(entry);
                    self.retry_if_recoverable(router, exchange, plan, envelope_id);
                }
                _ => self.record_failure(entry),
            }
        }
    }

    fn record_success(&mut self, entry: Acknowledgement) {
        self.waiting.record_success(entry.relay);
        self.completed.push(entry);
    }

    /// The other entries of a relay that keeps failing stay in the store, for a later fetch.
    fn record_failure(&mut self, entry: Acknowledgement) {
        self.waiting.record_failure(entry.relay, self.tolerated_count);
        self.failed.push(entry);
    }

    /// Queues the failed acknowledgements of `envelope_id` again if their holders can still rebuild it. The next poll
    /// may be hours away, and anti-entropy needs a tombstone at some holder.
    fn retry_if_recoverable(&mut self, router: &Router, exchange: &mut Exchange, plan: &Plan, envelope_id: EnvelopeId) {
        let failed_entries = self.failed.iter().filter(|entry| entry.envelope_id == envelope_id);
        let failed_count = failed_entries.filter(|entry| plan.directory.is_relay_active(entry.relay)).count();
        if failed_count < plan.coding().required_count.into() {
            return;
        }
        if !self.has_unsent_entries() {
            self.retry_count += 1;
            self.next_batch_at = Some(Instant::now() + router.draw_retry_delay(Priority::Foreground, self.retry_count));
        }
        let entries = self.failed.extract_if(.., |entry| entry.envelope_id == envelope_id);
        entries.for_each(|entry| self.waiting.push_back(entry.relay, (entry, RequestForm::Compact)));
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
        self.waiting = RelayQueues::default();
        for entry in overdue_entries {
            self.unconfirmed_keys.insert(entry.key(), entry.is_cover());
            self.failed.push(entry);
        }
        self.failed.extend(std::mem::take(&mut self.in_flight).into_values().map(|(entry, _)| entry));
    }
}
