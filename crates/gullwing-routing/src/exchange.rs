//! A set of requests on one circuit.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;

use gullwing_protocol::directory::{GuardHalf, RelayIndex};
use gullwing_protocol::request::{ChannelBinding, Request};
use gullwing_transport::cell::Destination;
use tokio::time::{Sleep, sleep_until};

use crate::budget::Priority;
use crate::circuit::Hop;
use crate::circuit_id::CircuitId;
use crate::context::Context;
use crate::driver::SharedOwner;
use crate::error::RoutingError;
use crate::guard_set::GuardSet;
use crate::overlap::Overlap;
use crate::request::{Event, RequestId};
use crate::request_table::{ExchangeId, RequestTable, Step};

/// Delivers requests on one circuit despite lost, repeated and reordered cells and failed guards and middles.
///
/// It sends only within [`Self::next_event`] and [`Self::wait_for_push`]. Dropping it cancels its requests.
pub struct Exchange {
    shared: Arc<SharedOwner>,
    id: ExchangeId,
    circuit_id: CircuitId,
}

impl Exchange {
    pub(crate) fn new(shared: Arc<SharedOwner>, circuit_id: CircuitId) -> Self {
        Self { id: shared.update_state(|state| state.open_exchange(circuit_id)), shared, circuit_id }
    }

    fn update_requests<T>(&self, handle_event: impl FnOnce(&mut RequestTable, &mut Context) -> T) -> T {
        self.shared.update_state(|state| {
            let (requests, context) = state.get_exchange(self.id);
            let output = handle_event(requests, context);
            state.wake_unblocked_exchanges();
            output
        })
    }

    /// Returns the half of the guard that it is expected to use, if another guard should carry the other half.
    pub fn find_receive_half(&self) -> Option<GuardHalf> {
        self.shared.update_context(|context| context.find_receive_half(self.circuit_id.guard_set))
    }

    /// Starts an exchange for the same address through the guards of `half` of the same class, on a circuit of its own.
    #[must_use]
    pub fn open_in_half(&self, half: GuardHalf) -> Self {
        let guard_set = GuardSet::new_half(self.circuit_id.guard_set.class, half);
        Self::new(Arc::clone(&self.shared), CircuitId { guard_set, ..self.circuit_id })
    }

    /// Starts another exchange on the same circuit.
    #[must_use]
    pub fn reopen(&self) -> Self {
        Self::new(Arc::clone(&self.shared), self.circuit_id)
    }

    /// Sets the priority of the outstanding and later requests.
    pub fn set_priority(&mut self, priority: Priority) {
        self.update_requests(|requests, _| requests.priority = priority);
    }

    /// Queues a request. `build_request` is called for each attempt, with the binding of that attempt's channel.
    /// Requests leave in order as the link's window allows, and share cells. One with an [`Overlap`] is delayed at
    /// random.
    pub fn submit(
        &mut self,
        destination: Destination,
        build_request: impl Fn(ChannelBinding) -> Request + Send + Sync + 'static,
    ) -> RequestId {
        self.submit_with_rank(destination, 0, build_request)
    }

    /// Like [`Self::submit`], but while the request waits for the window, later ones of a lower `rank` overtake it.
    pub fn submit_with_rank(
        &mut self,
        destination: Destination,
        rank: u8,
        build_request: impl Fn(ChannelBinding) -> Request + Send + Sync + 'static,
    ) -> RequestId {
        self.update_requests(|requests, context| {
            requests.submit_request(destination, rank, Box::new(build_request), context)
        })
    }

    /// Lets the first attempts of the unsent requests `request_ids` travel as one chain, which halves their packets
    /// beyond the middle and adds a hop for each. Their relays learn which others are asked. Has no effect after a
    /// recent failure of a chain on this circuit.
    pub fn chain_requests(&mut self, request_ids: &[RequestId]) {
        self.update_requests(|requests, context| requests.chain_requests(request_ids, context));
    }

    /// Adds a request for a page of proofs to the next chain, which delivers it only if one of its relays has a fragment.
    /// Those relays learn its `destination`. It causes no event unless its response is claimed.
    pub fn submit_conditional(
        &mut self,
        destination: Destination,
        build_request: impl Fn(ChannelBinding) -> Request + Send + Sync + 'static,
    ) {
        self.update_requests(|requests, _| requests.submit_conditional_request(destination, Box::new(build_request)));
    }

    /// Ends the conditional request to `destination`. If a page of at least `min_proof_count` proofs has answered it, that
    /// becomes the next events of the returned request.
    pub fn claim_conditional_response(
        &mut self,
        destination: Destination,
        min_proof_count: usize,
    ) -> Option<RequestId> {
        self.update_requests(|requests, _| requests.claim_conditional_response(destination, min_proof_count))
    }

    /// Lets the middle send the first attempt of the unsent put `request_id` to `relay` too, if its destination is late or
    /// refuses it. The middle learns `relay`, which must have no [`Overlap`]. Either relay's `Saved` completes the put.
    pub fn set_spare(&mut self, request_id: RequestId, relay: RelayIndex) {
        self.update_requests(|requests, _| requests.set_spare(request_id, relay));
    }

    /// Returns the spares that a middle has reported as sent since the last call.
    pub fn take_sent_spares(&mut self) -> Vec<RelayIndex> {
        self.update_requests(|requests, _| requests.take_sent_spares())
    }

    /// Stops a request or subscription. No further event names it.
    pub fn cancel(&mut self, request_id: RequestId) {
        self.update_requests(|requests, context| requests.cancel_request(request_id, context.now));
    }

    /// Returns whether a request is outstanding, and a guard or middle has refused each of its attempts.
    pub fn is_unforwarded(&self, request_id: RequestId) -> bool {
        self.update_requests(|requests, _| requests.is_unforwarded(request_id))
    }

    /// Returns the most harmful role in which the operator of `relay` knows this client.
    pub fn get_overlap(&self, relay: RelayIndex) -> Option<Overlap> {
        self.shared.update_context(|context| context.get_overlap(self.circuit_id.key, relay))
    }

    /// Returns whether `relay` was recently late or unreachable on this circuit.
    pub fn is_silent(&self, relay: RelayIndex) -> bool {
        let hop = Hop::Destination(Destination::Relay(relay));
        self.shared.update_context(|context| context.circuits[self.circuit_id].is_silent(hop, context.now))
    }

    /// Returns those of `relays` that the connected guard reports as silent. The guard may be lying.
    pub fn list_reported_relays(&self, relays: &[RelayIndex]) -> Vec<RelayIndex> {
        self.shared.update_context(|context| {
            let guards = context.samples.get_guards(&context.directory, self.circuit_id.guard_set);
            let link = context.links.find_responsive_link(&guards, context.now);
            relays.iter().copied().filter(|relay| link.is_some_and(|link| link.silent_relays.contains(relay))).collect()
        })
    }

    /// Like [`crate::Router::confirm_revocations`], through the guards of this circuit.
    pub async fn confirm_revocations(&self) -> Result<(), RoutingError> {
        self.shared.confirm_log(self.circuit_id.guard_set).await
    }

    /// Returns the next event, or `None` if no request is outstanding. Cancel-safe.
    pub async fn next_event(&mut self) -> Option<Event> {
        self.wait_for_event(false).await
    }

    /// Like [`Self::next_event`], but also waits while subscriptions exist. Returns `None` once no request is
    /// outstanding and there is no subscription, or the link of one was lost. Cancel-safe.
    pub async fn wait_for_push(&mut self) -> Option<Event> {
        self.wait_for_event(true).await
    }

    async fn wait_for_event(&mut self, waits_for_pushes: bool) -> Option<Event> {
        let mut timer = pin!(None::<Sleep>);
        poll_fn(|task_context| {
            let step = self.update_requests(|requests, context| {
                let step = requests.poll(waits_for_pushes, context);
                requests.waker = matches!(step, Step::Wait(_)).then(|| task_context.waker().clone());
                step
            });
            match step {
                Step::Return(event) => return Poll::Ready(event),
                Step::Wait(time) => timer.set(time.map(sleep_until)),
            }
            if timer.as_mut().as_pin_mut().is_some_and(|timer| timer.poll(task_context).is_ready()) {
                task_context.waker().wake_by_ref();
            }
            Poll::Pending
        })
        .await
    }
}

impl Drop for Exchange {
    fn drop(&mut self) {
        self.shared.update_state(|state| state.close_exchange(self.id));
    }
}
