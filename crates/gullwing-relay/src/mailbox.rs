//! The storage relay's end of a circuit: puts, fetches, pushes, deletions and receipts.

mod commit;
mod delayed_responses;
#[cfg(target_arch = "x86_64")]
mod ifma_verifier;
mod operation;
mod subscriptions;

use std::sync::Arc;
use std::time::Duration;

use gullwing_protocol::compact::TokenPrefix;
use gullwing_protocol::cover::CoverRequest;
use gullwing_protocol::directory::PlacementGroup;
use gullwing_protocol::fragment::VerifiedPut;
use gullwing_protocol::mailbox::VerifiedAuthorization;
use gullwing_protocol::placement::compute_placement_group;
use gullwing_protocol::receipt::{Receipt, ReceiptRecord, VerifiedReceipt};
use gullwing_protocol::request::{FragmentForm, Refusal, Request, Response};
use gullwing_protocol::token::TokenId;
use gullwing_protocol::tombstone::Tombstone;
use gullwing_protocol::verification::{BatchVerifier, Prepared, SignatureBatch, verify_portably};
use gullwing_transport::onion::{DestinationLayer, SequenceNumber};
use rand::rngs::StdRng;
use rand::{CryptoRng, SeedableRng as _};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use self::commit::{CommittedResponses, GroupCommit};
use self::delayed_responses::{DelayedResponse, DelayedResponses};
use self::operation::{Authorization, Operation, RequestChecker, prepare_acknowledged_receipt};
use self::subscriptions::Subscriptions;
use crate::channels::{ChannelHandle, Channels};
use crate::context::RelayContext;
use crate::replication::CatchUpStatus;
use crate::request_queue::{Role, SealedRequest};
use crate::store::{GroupId, PutOutcome, Store, TombstoneSource};

/// The most fragments in a page. It bounds the time for which a flooded mailbox occupies the event loop.
const MAX_PAGE_LENGTH: usize = 64;
/// A page takes at most the free part of its link's send queue divided by this. Pages thus shrink under load,
/// instead of displacing other mailboxes' responses.
const PAGE_QUEUE_DIVISOR: usize = 48;

/// Names a request, for its responses.
#[derive(Debug, Clone, Copy)]
struct RequestId {
    channel: ChannelHandle,
    number: SequenceNumber,
}

/// The writes of a batch that wait for its signature equation.
#[derive(Default)]
struct UnverifiedWrites {
    puts: Vec<(RequestId, Prepared<VerifiedPut>)>,
    receipts: Vec<(RequestId, Prepared<VerifiedReceipt>)>,
    /// The receipts of envelopes without a stored fragment. Each can only repeat an earlier one, maybe of this batch.
    unmatched_receipts: Vec<(RequestId, TokenId)>,
}

/// Where the fragments of a fetch go, and in which form.
#[derive(Debug, Clone, Copy)]
struct FragmentRoute {
    request: RequestId,
    form: FragmentForm,
}

/// Serves the requests that middles forward to this relay.
pub(crate) struct MailboxService {
    store: Arc<dyn Store>,
    catch_up: CatchUpStatus,
    retirement: CancellationToken,
    /// For manifests and receipts.
    verifier: BatchVerifier,
    /// Verifiers draw different amounts, and a simulation's other random values must not depend on the processor.
    verifier_rng: StdRng,
    writes: UnverifiedWrites,
    channels: Channels<DestinationLayer, Option<Box<VerifiedAuthorization>>>,
    subscriptions: Subscriptions,
    commit: GroupCommit,
    delayed_responses: DelayedResponses,
}

impl MailboxService {
    pub(crate) fn new(
        store: Arc<dyn Store>,
        catch_up: CatchUpStatus,
        retirement: CancellationToken,
        verifier: BatchVerifier,
        rng: &mut impl CryptoRng,
    ) -> Self {
        Self {
            commit: GroupCommit::new(Arc::clone(&store)),
            store,
            catch_up,
            retirement,
            verifier,
            verifier_rng: StdRng::from_rng(rng),
            writes: UnverifiedWrites::default(),
            channels: Channels::new(Role::Storage, rng),
            subscriptions: Subscriptions::new(),
            delayed_responses: DelayedResponses::default(),
        }
    }

    /// Opens `requests`, and applies first the fetches and deletions, then the puts and receipts. Each of the two
    /// stages verifies its signatures together.
    pub(crate) fn serve_batch(&mut self, context: &mut RelayContext, requests: &[SealedRequest]) {
        let mut operations = Vec::with_capacity(requests.len());
        operations.extend(requests.iter().filter_map(|request| self.open_request(context, request)));
        let mut batch = SignatureBatch::default();
        for operation in operations.iter_mut().flat_map(|(_, operation)| operation) {
            operation.get_new_authorization().into_iter().for_each(|authorization| batch.add(authorization));
        }
        // Access to a mailbox never depends on another library than the portable one.
        batch.verify(verify_portably, &mut context.rng);
        for (id, operation) in operations {
            if let Err(refusal) = operation.and_then(|operation| self.apply_operation(context, id, operation)) {
                self.send_response(context, id, Response::Refused(refusal));
            }
        }
        self.apply_writes(context);
    }

    fn apply_writes(&mut self, context: &mut RelayContext) {
        let mut writes = std::mem::take(&mut self.writes);
        let mut batch = SignatureBatch::default();
        writes.puts.iter_mut().for_each(|(_, fragment)| batch.add(fragment));
        writes.receipts.iter_mut().for_each(|(_, receipt)| batch.add(receipt));
        batch.verify(self.verifier, &mut self.verifier_rng);
        for (id, fragment) in writes.puts.drain(..) {
            match fragment.finish().map_err(Refusal::from).and_then(|fragment| self.put_fragment(context, &fragment)) {
                Ok(()) => self.commit.defer_response(id, Response::Saved),
                Err(refusal) => self.send_response(context, id, Response::Refused(refusal)),
            }
        }
        for (id, receipt) in writes.receipts.drain(..) {
            // Even a refusal tells the client that the deletion is durable.
            let result = self.store_receipt(context, receipt);
            self.commit.defer_response(id, result.map_or_else(Response::Refused, |()| Response::Saved));
        }
        for (id, token_id) in writes.unmatched_receipts.drain(..) {
            let is_stored = self.store.has_receipt(&token_id);
            let response = if is_stored { Response::Saved } else { Response::Refused(Refusal::UnknownManifest) };
            self.commit.defer_response(id, response);
        }
        self.writes = writes;
    }

    /// Returns `None` for a request that cannot be answered because it does not open.
    fn open_request(
        &mut self,
        context: &RelayContext,
        request: &SealedRequest,
    ) -> Option<(RequestId, Result<Operation, Refusal>)> {
        let middle = context.directory.get_relay(request.peer)?;
        let (handle, number, request) = self.channels.open_request(context, middle.node.id, request)?;
        let admission = self.check_admission(&request);
        let channel = self.channels.get_mut(handle)?;
        let operation = admission.and_then(|()| {
            let checker = RequestChecker {
                directory: &context.directory,
                own_entry: context.get_own_entry().ok_or(Refusal::NotCandidate)?,
                middle_class: middle.class,
                time: context.clock.now(),
                binding: channel.binding(),
                cached_authorization: channel.state.as_deref(),
            };
            checker.prepare_operation(request)
        });
        Some((RequestId { channel: handle, number }, operation))
    }

    fn check_admission(&self, request: &Request) -> Result<(), Refusal> {
        match request {
            Request::Fetch { .. } => Ok(()),
            Request::Put(_) if self.retirement.is_cancelled() => Err(Refusal::NotCandidate),
            _ if self.commit.is_full() => Err(Refusal::Overloaded),
            _ => Ok(()),
        }
    }

    fn apply_operation(
        &mut self,
        context: &mut RelayContext,
        id: RequestId,
        operation: Operation,
    ) -> Result<(), Refusal> {
        match operation {
            Operation::Put(fragment) => self.writes.puts.push((id, fragment)),
            Operation::Fetch { authorization, start, limit, lease_s, cover, form } => {
                let mailbox = self.finish_authorization(id, authorization)?;
                let route = FragmentRoute { request: id, form };
                self.send_page(context, route, &mailbox, start, limit, cover)?;
                if lease_s > 0 {
                    let (mailbox, duration) = ((mailbox.epoch, mailbox.address), Duration::from_secs(lease_s.into()));
                    let channel = self.channels.get_mut(id.channel).ok_or(Refusal::Overloaded)?;
                    let middle = context.directory.find_relay(channel.previous_hop()).ok_or(Refusal::NotCandidate)?;
                    self.subscriptions.add_lease(middle.index, mailbox, route, duration, context.now);
                    for (delay, envelope_index) in cover.list_pushes() {
                        if self.delayed_responses.allows_push(id.channel, self.channels.is_protected(id.channel)) {
                            let push = DelayedResponse::Push { mailbox, envelope_index };
                            self.delayed_responses.insert(context.now + delay, id, push);
                        }
                    }
                }
            }
            Operation::Acknowledge { authorization, tombstone, receipt } => {
                let mailbox = self.finish_authorization(id, authorization)?;
                self.delete_envelope(context, id, &mailbox, &tombstone, receipt)?;
            }
            Operation::AcknowledgeCover(authorization) => {
                self.finish_authorization(id, authorization)?;
                if self.commit.is_idle() {
                    // A commit without a write would end at once, which the guard could measure.
                    self.delayed_responses.insert(
                        context.now + self.commit.last_duration(),
                        id,
                        DelayedResponse::Saved,
                    );
                } else {
                    self.commit.defer_response(id, Response::Saved);
                }
            }
            Operation::SubmitReceipt(receipt) => self.writes.receipts.push((id, receipt)),
        }
        Ok(())
    }

    fn finish_authorization(
        &mut self,
        id: RequestId,
        authorization: Authorization,
    ) -> Result<VerifiedAuthorization, Refusal> {
        match authorization {
            Authorization::Cached(authorization) => Ok(authorization),
            Authorization::New(authorization) => {
                let authorization = authorization.finish()?;
                if let Some(channel) = self.channels.get_mut(id.channel) {
                    channel.state = Some(Box::new(authorization.clone()));
                }
                Ok(authorization)
            }
        }
    }

    fn put_fragment(&mut self, context: &mut RelayContext, fragment: &VerifiedPut) -> Result<(), Refusal> {
        let outcome = self.store.put_fragment(fragment).map_err(|error| error.to_refusal())?;
        context.metrics.puts.inc();
        if matches!(outcome, PutOutcome::Stored) {
            let mailbox = (fragment.manifest.public.epoch, fragment.manifest.private.address);
            for FragmentRoute { request, form } in self.subscriptions.get_subscribers(mailbox, context.now) {
                let push = Response::Push(form.convert_fragment(fragment, context.directory.parameters().coding));
                self.channels.send_response(context, request.channel, &(request.number, push));
                context.metrics.served_fragments.inc();
            }
        }
        Ok(())
    }

    fn send_page(
        &mut self,
        context: &mut RelayContext,
        FragmentRoute { request: id, form }: FragmentRoute,
        mailbox: &VerifiedAuthorization,
        start: TokenPrefix,
        limit: u16,
        cover: CoverRequest,
    ) -> Result<(), Refusal> {
        let group = GroupId { epoch: mailbox.epoch, group: compute_group(context, mailbox) };
        if !self.catch_up.is_caught_up(group.epoch, group.group) {
            return Err(Refusal::CatchingUp);
        }
        let middle = self.channels.get_mut(id.channel).ok_or(Refusal::Overloaded)?.previous_hop();
        let max_length = (context.links.get_queue_capacity(middle) / PAGE_QUEUE_DIVISOR).clamp(1, MAX_PAGE_LENGTH);
        let page = self.store.read_page(
            mailbox.epoch,
            &mailbox.address,
            &start.to_lower_bound(),
            max_length.min(limit.into()),
        );
        let page = page.map_err(|error| error.to_refusal())?;
        let fragment_count = page.fragments.len() as u16;
        context.metrics.fetches.inc();
        context.metrics.served_fragments.inc_by(fragment_count.into());
        let coding = context.directory.parameters().coding;
        for fragment in &page.fragments {
            self.send_response(context, id, Response::Fragment(form.convert_fragment(fragment, coding)));
        }
        let padding = cover.list_page_padding(fragment_count.into());
        let fragment_count = fragment_count + padding.len() as u16;
        padding.for_each(|index| self.send_response(context, id, Response::Fragment(form.build_cover(index, coding))));
        let next_start = page.next_start.map(TokenPrefix::from);
        let hint_age_s = self.catch_up.hints().get_age_s(group, &mailbox.address, context.now);
        let summary = Response::FetchEnd { fragment_count, next_start, is_final: page.is_final, hint_age_s };
        self.send_response(context, id, summary);
        Ok(())
    }

    /// Erases an envelope, whether or not its `receipt` is valid.
    fn delete_envelope(
        &mut self,
        context: &RelayContext,
        id: RequestId,
        mailbox: &VerifiedAuthorization,
        tombstone: &Tombstone,
        receipt: Option<Box<Receipt>>,
    ) -> Result<(), Refusal> {
        let (group, source) = (compute_group(context, mailbox), TombstoneSource::Owner(mailbox.address));
        let manifest =
            self.store.add_tombstone(mailbox.epoch, group, tombstone, source).map_err(|error| error.to_refusal())?;
        context.metrics.deletions.inc();
        match (receipt, manifest) {
            (Some(receipt), Some(manifest)) => {
                match prepare_acknowledged_receipt(context, ReceiptRecord { manifest, receipt: *receipt }) {
                    Ok(receipt) => self.writes.receipts.push((id, receipt)),
                    Err(refusal) => self.commit.defer_response(id, Response::Refused(refusal)),
                }
            }
            (Some(_), None) => {
                self.writes.unmatched_receipts.push((id, tombstone.target.token_prefix().to_lower_bound()))
            }
            (None, _) => self.commit.defer_response(id, Response::Saved),
        }
        Ok(())
    }

    fn store_receipt(&self, context: &RelayContext, receipt: Prepared<VerifiedReceipt>) -> Result<(), Refusal> {
        let receipt = receipt.finish()?;
        let is_new = self.store.add_receipt(&receipt).map_err(|error| error.to_refusal())?;
        context.metrics.accepted_receipts.inc_by(is_new.into());
        Ok(())
    }

    fn send_response(&mut self, context: &mut RelayContext, id: RequestId, response: Response) {
        if let Response::Refused(refusal) = response {
            context.metrics.count_refusal(refusal);
        }
        self.channels.send_response(context, id.channel, &(id.number, response));
    }

    /// Returns when [`Self::send_delayed_responses`] must next be called.
    pub(crate) fn get_response_deadline(&self) -> Option<Instant> {
        self.delayed_responses.get_deadline()
    }

    pub(crate) fn send_delayed_responses(&mut self, context: &mut RelayContext) {
        while let Some((id, response)) = self.delayed_responses.pop_due_response(context.now) {
            match response {
                DelayedResponse::Saved => self.send_response(context, id, Response::Saved),
                DelayedResponse::Push { mailbox, envelope_index } => {
                    let is_own_route = |route: &FragmentRoute| route.request.channel == id.channel;
                    let route = self.subscriptions.get_subscribers(mailbox, context.now).find(is_own_route);
                    let Some(FragmentRoute { request, form }) = route else { continue };
                    let fragment = form.build_cover(envelope_index, context.directory.parameters().coding);
                    self.send_response(context, request, Response::Push(fragment));
                }
            }
        }
    }

    /// Returns whether a response waits for a commit.
    pub(crate) fn is_committing(&self) -> bool {
        !self.commit.is_idle()
    }

    /// Makes the applied writes durable, and never completes while there are none. Cancel safe.
    pub(crate) async fn wait_for_commit(&mut self) -> CommittedResponses {
        self.commit.wait_for_commit().await
    }

    /// Sends the responses that a commit has released.
    pub(crate) fn finish_commit(&mut self, context: &mut RelayContext, responses: CommittedResponses) {
        context.metrics.commits.inc();
        responses.0.into_iter().for_each(|(id, response)| self.send_response(context, id, response));
    }

    pub(crate) fn remove_expired(&mut self, now: Instant) {
        self.channels.remove_expired(now);
        self.subscriptions.remove_expired(now);
    }
}

/// Returns the portable verifier, unless `allows_ifma` and the processor supports it.
pub(crate) fn select_verifier(allows_ifma: bool) -> BatchVerifier {
    match allows_ifma {
        #[cfg(target_arch = "x86_64")]
        true if ifma_verifier::is_accelerated() => ifma_verifier::verify_signatures,
        _ => verify_portably,
    }
}

fn compute_group(context: &RelayContext, mailbox: &VerifiedAuthorization) -> PlacementGroup {
    compute_placement_group(mailbox.epoch, &mailbox.address, context.directory.parameters().group_count)
}
