//! The storage relay's end of a circuit: puts, fetches, pushes, deletions and receipts.

mod authorization_cache;
mod commit;
mod cover_pushes;
mod fetches;
#[cfg(target_arch = "x86_64")]
mod ifma_verifier;
mod operation;
mod put_batch;
mod subscriptions;
mod writes;

use std::sync::Arc;
use std::time::Duration;

use gullwing_protocol::directory::{GuardHalf, PlacementGroup};
use gullwing_protocol::mailbox::VerifiedAuthorization;
use gullwing_protocol::placement::compute_placement_group;
use gullwing_protocol::request::{FragmentForm, Refusal, Request, Response};
use gullwing_protocol::time::Timestamp;
use gullwing_protocol::verification::{BatchVerifier, SignatureBatch, verify_portably};
use gullwing_transport::onion::{DestinationLayer, SequenceNumber};
use hashbrown::hash_map::{Entry, HashMap};
use rand::rngs::StdRng;
use rand::{CryptoRng, SeedableRng as _};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use self::authorization_cache::AuthorizationCache;
use self::commit::{CommittedResponses, GroupCommit, WriteKind};
use self::cover_pushes::CoverPushes;
use self::operation::{Authorization, Operation, RequestChecker};
use self::put_batch::PutBatch;
use self::subscriptions::{MAX_LEASE, Subscriptions};
use crate::chain::OpenChain;
use crate::channels::{ChannelHandle, Channels};
use crate::context::RelayContext;
use crate::replication::CatchUpStatus;
use crate::request_queue::{Role, SealedRequest};
use crate::store::Store;

/// Up to this many puts join the signature equation of the authorizations, which saves the fixed cost of their own.
const MAX_SHARING_PUT_COUNT: usize = 4;
/// How often the addresses and fragments that are no longer needed are erased from memory.
const ERASURE_INTERVAL: Duration = Duration::from_secs(30);

/// Names a request, for its responses.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct RequestId {
    channel: ChannelHandle,
    number: SequenceNumber,
}

/// Where the fragments of a fetch go, and in which form.
#[derive(Debug, Clone, Copy)]
struct FragmentRoute {
    request: RequestId,
    form: FragmentForm,
    /// The receive half to which its pushes are limited.
    push_half: Option<GuardHalf>,
}

/// Serves the requests that middles forward to this relay.
pub(crate) struct MailboxService {
    store: Arc<dyn Store>,
    catch_up: CatchUpStatus,
    retirement: CancellationToken,
    /// For manifests.
    verifier: BatchVerifier,
    /// Verifiers draw different amounts, and a simulation's other random values must not depend on the processor.
    verifier_rng: StdRng,
    put_batch: PutBatch,
    /// Empty between batches, and kept for its allocation.
    operations: Vec<(RequestId, Operation)>,
    channels: Channels<DestinationLayer, AuthorizationCache>,
    /// Every opened request gets a final response, which removes its entry.
    chains: HashMap<RequestId, OpenChain>,
    subscriptions: Subscriptions,
    commit: GroupCommit,
    cover_pushes: CoverPushes,
    next_erasure_time: Instant,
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
            put_batch: PutBatch::new(),
            operations: Vec::new(),
            channels: Channels::new(Role::Storage, rng),
            chains: HashMap::new(),
            subscriptions: Subscriptions::new(),
            cover_pushes: CoverPushes::default(),
            next_erasure_time: Instant::now(),
        }
    }

    /// Drains and opens `requests`, verifies their authorizations and tombstones together, and applies them. Puts are only queued, so a call to
    /// [`Self::send_delayed_responses`] must follow.
    pub(crate) fn serve_batch(&mut self, context: &mut RelayContext, requests: &mut Vec<SealedRequest>) {
        if requests.is_empty() {
            return;
        }
        let (mut operations, time) = (std::mem::take(&mut self.operations), context.clock.now());
        for request in requests.drain(..) {
            match self.open_request(context, request, time) {
                Some((id, Ok(operation))) => operations.push((id, operation)),
                Some((id, Err(refusal))) => self.send_response(context, id, Response::Refused(refusal)),
                None => {}
            }
        }
        let (mut batch, mut puts) = (SignatureBatch::default(), Vec::new());
        for (_, operation) in &mut operations {
            match operation {
                Operation::Put(fragment) => puts.push(fragment),
                _ => operation.add_mailbox_signatures(&mut batch),
            }
        }
        if !batch.is_empty() && puts.len() <= MAX_SHARING_PUT_COUNT {
            puts.into_iter().for_each(|fragment| batch.add(fragment));
        }
        // Access to a mailbox never depends on another library than the portable one.
        batch.verify(verify_portably, &mut context.rng);
        for (id, operation) in operations.drain(..) {
            if let Err(refusal) = self.apply_operation(context, id, operation) {
                self.send_response(context, id, Response::Refused(refusal));
            }
        }
        self.operations = operations;
    }

    /// Returns `None` for a request that cannot be answered because it does not open.
    fn open_request(
        &mut self,
        context: &RelayContext,
        sealed: SealedRequest,
        time: Timestamp,
    ) -> Option<(RequestId, Result<Operation, Refusal>)> {
        let middle = context.directory.get_relay(sealed.chain.as_ref().map_or(sealed.peer, |chain| chain.middle))?;
        // A relay of a chain has the others' fetches, and can send them in any cell. It must not divert their pushes.
        let sets_route = |request: &Request| {
            sealed.chain.is_none()
                && !matches!(request, Request::Fetch { lease_s: 0, .. } | Request::FetchFirstPage { .. })
        };
        let (handle, number, request) = self.channels.open_request(context, middle.node.id, &sealed, sets_route)?;
        let admission = self.check_admission(&request);
        let channel = self.channels.get_mut(handle)?;
        let operation = admission.and_then(|()| {
            let checker = RequestChecker {
                directory: &context.directory,
                own_entry: context.get_own_entry().ok_or(Refusal::NotCandidate)?,
                middle_class: middle.class,
                time,
                binding: channel.binding(),
                authorization_cache: &channel.state,
            };
            checker.prepare_operation(request)
        });
        let id = RequestId { channel: handle, number };
        if let Some(chain) = sealed.chain {
            self.chains.insert(id, OpenChain::new(sealed.tag, chain));
        } else if !channel.has_route(middle.node.id, sealed.tag) {
            self.chains.insert(id, OpenChain::for_single_request(sealed.tag, middle.index));
        }
        Some((id, operation))
    }

    fn check_admission(&self, request: &Request) -> Result<(), Refusal> {
        match request {
            Request::Fetch { .. }
            | Request::FetchFirstPage { .. }
            | Request::LookUpRevocation(_)
            | Request::PayRevocation(_) => Ok(()),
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
            Operation::Put(fragment) => self.put_batch.puts.push((id, fragment)),
            Operation::Fetch { authorization, bounds, lease_s, cover, form } => {
                let lease = Duration::from_secs(lease_s.into());
                let mailbox = self.finish_authorization(id, authorization, context.now + lease.min(MAX_LEASE))?;
                let route = FragmentRoute { request: id, form, push_half: cover.filter().get_push_half() };
                self.send_page(context, route, &mailbox, bounds, cover)?;
                if lease_s > 0 {
                    self.add_lease(context, route, &mailbox, lease, cover)?;
                }
            }
            Operation::Acknowledge { authorization, envelopes } => {
                let mailbox = self.finish_authorization(id, authorization, context.now)?;
                self.delete_envelopes(context, id, &mailbox, envelopes)?;
            }
            Operation::AcknowledgeCover(authorization) => {
                self.finish_authorization(id, authorization, context.now)?;
                self.defer_acknowledgement(context, id, Response::Saved, WriteKind::Cover);
            }
            Operation::SubmitReceipt(receipt) => {
                self.store_receipt(context, &receipt.finish()?.into_inner())?;
                self.defer_acknowledgement(context, id, Response::Saved, WriteKind::Acknowledgement);
            }
            Operation::LookUpRevocation(revocation_id) => {
                let response = context.revocations.look_up_id(&revocation_id)?;
                self.send_response(context, id, response);
            }
            Operation::PayRevocation(payment) => {
                let response = context.revocations.accept_payment(payment, &context.directory, context.clock.now())?;
                self.send_response(context, id, response);
            }
        }
        Ok(())
    }

    /// Verifies `authorization`, and caches it for a use that lasts until `end_time`.
    fn finish_authorization(
        &mut self,
        id: RequestId,
        authorization: Authorization,
        end_time: Instant,
    ) -> Result<VerifiedAuthorization, Refusal> {
        let authorization = match authorization {
            Authorization::Cached(authorization) => authorization,
            Authorization::New(authorization) => authorization.finish()?,
        };
        if let Some(channel) = self.channels.get_mut(id.channel) {
            channel.state.record_use(&authorization, end_time);
        }
        Ok(authorization)
    }

    fn send_response(&mut self, context: &mut RelayContext, id: RequestId, response: Response) {
        match response {
            Response::Refused(refusal) => context.metrics.count_refusal(refusal),
            Response::TokenReused(_) => context.metrics.count_refusal(Refusal::TokenReused),
            _ => {}
        }
        let Entry::Occupied(mut entry) = self.chains.entry(id) else {
            return self.channels.send_response(context, id.channel, &(id.number, response));
        };
        let is_final = !matches!(response, Response::Fragment(_) | Response::Queued);
        match self.channels.seal_response(context, id.channel, &(id.number, response)) {
            Some(layer) if is_final => entry.remove().send_final_response(context, layer),
            Some(layer) => entry.get_mut().send_direct_response(context, layer),
            None => drop(entry.remove()),
        }
    }

    /// Returns when [`Self::send_delayed_responses`] must next be called.
    pub(crate) fn get_response_deadline(&self) -> Option<Instant> {
        [self.put_batch.get_deadline(), self.commit.get_deadline(), self.cover_pushes.get_deadline()]
            .into_iter()
            .flatten()
            .min()
    }

    /// Returns the time before which no put is applied. It is in the past unless the relay is busy with puts.
    pub(crate) fn get_next_put_time(&self) -> Instant {
        self.put_batch.get_next_batch_time()
    }

    /// Applies the puts, schedules the commit and sends the responses and cover pushes that are due.
    pub(crate) fn send_delayed_responses(&mut self, context: &mut RelayContext) {
        context.admission.set_commit_delay(self.commit.get_commit_age(context.now));
        if self.put_batch.start_batch_if_due(context.now) {
            self.apply_puts(context);
        }
        self.commit.schedule_due_commit(context.now);
        self.send_committed_responses(context);
        self.send_due_cover_pushes(context);
    }

    fn send_committed_responses(&mut self, context: &mut RelayContext) {
        while let Some((id, response)) = self.commit.pop_due_response(context.now) {
            self.send_response(context, id, response);
        }
    }

    /// Applies every waiting put and schedules every waiting response's commit, before the relay stops.
    pub(crate) fn flush_writes(&mut self, context: &mut RelayContext) {
        self.apply_puts(context);
        self.commit.start_shutdown();
        self.send_committed_responses(context);
    }

    /// Returns whether a commit is running or scheduled.
    pub(crate) fn is_committing(&self) -> bool {
        self.commit.is_committing()
    }

    /// Makes the applied writes durable, and never completes unless [`Self::is_committing`]. Cancel safe.
    pub(crate) async fn wait_for_commit(&mut self) -> CommittedResponses {
        self.commit.wait_for_commit().await
    }

    /// Sends the responses that a commit has released.
    pub(crate) fn finish_commit(&mut self, context: &mut RelayContext, responses: CommittedResponses) {
        context.metrics.count_commit(responses.duration);
        self.commit.finish_commit(responses);
        self.send_committed_responses(context);
    }

    pub(crate) fn remove_expired(&mut self, now: Instant) {
        self.channels.remove_expired(now);
        self.subscriptions.remove_expired(now);
        if now >= self.next_erasure_time {
            self.next_erasure_time = now + ERASURE_INTERVAL;
            self.channels.sweep_states(|cache| cache.erase_if_idle(now));
            self.subscriptions.erase_ended_leases(now);
            // The spare capacity has the bytes of earlier requests. The allocator zeroes it.
            self.operations = Vec::new();
            self.put_batch.puts = Vec::from_iter(self.put_batch.puts.drain(..));
        }
    }
}

/// Returns the portable verifier, unless `allows_ifma` and the processor supports it.
pub fn select_verifier(allows_ifma: bool) -> BatchVerifier {
    match allows_ifma {
        #[cfg(target_arch = "x86_64")]
        true if ifma_verifier::is_accelerated() => ifma_verifier::verify_signatures,
        _ => verify_portably,
    }
}

fn compute_group(context: &RelayContext, mailbox: &VerifiedAuthorization) -> PlacementGroup {
    compute_placement_group(mailbox.epoch, &mailbox.address, context.directory.parameters().group_count)
}
