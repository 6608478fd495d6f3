//! Asks a relay, through a circuit of its own, whether the log has one id.

use std::collections::BTreeSet;

use gullwing_protocol::directory::{Direction, OperatorClass, RelayIndex};
use gullwing_protocol::identity::RevocationId;
use gullwing_protocol::request::{Request, Response};
use gullwing_protocol::revocation_log::LogHead;
use gullwing_protocol::time::Phase;
use gullwing_runtime::store::{StoreError, Transaction};
use gullwing_transport::cell::Destination;
use rand::RngExt as _;
use rand::seq::SliceRandom as _;

use super::confirmation::ConfirmationScope;
use super::{CURSOR, RevocationStatus, get_revocation_status, set_status, watch_revocation};
use crate::circuit_id::CircuitKey;
use crate::context::Context;
use crate::error::RoutingError;
use crate::exchange::Exchange;
use crate::guard_set::GuardSet;
use crate::request::EventKind;
use crate::router::Router;

/// The most relays that one circuit asks. Each of them learns the id.
const MAX_RELAY_COUNT: usize = 6;

/// The requests about one id, on a circuit that serves nothing else.
pub(super) struct ProofCircuit<'a> {
    router: &'a Router,
    id: RevocationId,
    exchange: Exchange,
    /// The relays that have not failed, the current one last.
    relays: Vec<RelayIndex>,
}

impl Context {
    /// Returns random relays for the circuit `key`, the best last. Their phase neither stores the epoch nor has the
    /// circuit's guards, so that none sees the id together with a put or with the client's IP address.
    fn draw_proof_relays(&mut self, key: CircuitKey) -> Vec<RelayIndex> {
        let used_phases: [Phase; 2] = [key.epoch().phase(), self.select_class(key.epoch(), key.direction()).phase];
        let classes = OperatorClass::ALL.into_iter().filter(|class| !used_phases.contains(&class.phase));
        let mut relays = Vec::from_iter(classes.flat_map(|class| self.directory.get_active_relays(class)).copied());
        let guard_operators =
            BTreeSet::from_iter(self.links.iter().map(|link| self.directory.get_operator(link.guard)));
        relays.retain(|&relay| !guard_operators.contains(&self.directory.get_operator(relay)));
        relays.shuffle(&mut self.rng);
        relays.sort_by_cached_key(|&relay| self.get_overlap(key, relay));
        relays.into_iter().take(MAX_RELAY_COUNT).rev().collect()
    }
}

impl<'a> ProofCircuit<'a> {
    pub(super) fn open(router: &'a Router, id: RevocationId, direction: Direction) -> Self {
        let (key, relays) = router.shared().update_context(|context| {
            let key = CircuitKey::Revocation { epoch: context.get_epoch(), direction, nonce: context.rng.random() };
            (key, context.draw_proof_relays(key))
        });
        Self { router, id, exchange: router.open_exchange(key), relays }
    }

    /// Sends `requests` to one relay after another, until one has answered all with valid proofs and `accept_proof` returns
    /// true for the last. Returns that proof's head, and whether it has the id.
    pub(super) async fn request_proof(
        &mut self,
        requests: &[Request],
        accept_proof: impl Fn(&LogHead, bool) -> Result<bool, StoreError>,
    ) -> Result<(LogHead, bool), RoutingError> {
        let (mut outstanding_requests, mut error) = (Vec::new(), RoutingError::NoRevocationProof);
        let mut needs_relay = true;
        loop {
            if std::mem::take(&mut needs_relay)
                && let Some(&relay) = self.relays.last()
            {
                for request in requests {
                    let request = request.clone();
                    let request_id = self.exchange.submit(Destination::Relay(relay), move |_| request.clone());
                    outstanding_requests.push((request_id, relay));
                }
            }
            let event = self.exchange.next_event().await.ok_or_else(|| error.clone())?;
            let Destination::Relay(relay) = event.destination else { continue };
            match event.kind {
                EventKind::Completed(Response::RevocationProof(proof)) => {
                    if let Ok((head, is_present)) = proof.verify(&self.id, &self.router.get_directory()) {
                        outstanding_requests.retain(|(request_id, _)| *request_id != event.request_id);
                        if outstanding_requests.iter().any(|(_, other)| *other == relay) {
                            continue;
                        } else if accept_proof(&head, is_present)? {
                            outstanding_requests
                                .into_iter()
                                .for_each(|(request_id, _)| self.exchange.cancel(request_id));
                            self.relays.retain(|other| *other != relay);
                            self.relays.push(relay);
                            return Ok((head, is_present));
                        }
                    }
                }
                EventKind::Failed(failure) if failure.is_guard_failure() => return Err(failure),
                EventKind::Failed(failure) => error = failure,
                EventKind::Completed(_) | EventKind::Late | EventKind::Fragment(_) => {}
            }
            needs_relay = self.relays.pop_if(|current| *current == relay).is_some();
        }
    }
}

/// Records a proof's result. Returns false if it is an absence from fewer entries than the cursor has passed.
pub(super) fn record_proof(
    transaction: &mut dyn Transaction,
    id: &RevocationId,
    head: &LogHead,
    is_present: bool,
) -> Result<bool, StoreError> {
    let cursor = CURSOR.get(transaction, &())?.unwrap_or_default();
    let is_valid = is_present || head.timestamp >= cursor.timestamp || head.end == cursor.end;
    if is_valid {
        set_status(transaction, id, RevocationStatus::from_presence(is_present))?;
    }
    Ok(is_valid)
}

impl Router {
    /// Waits until the cursor has every entry that was certified two minutes earlier, as far as a guard of `direction`
    /// knows. It takes no request if a guard has just connected, and does not wait for the validators.
    pub async fn confirm_revocations(&self, direction: Direction) -> Result<(), RoutingError> {
        let set = self.shared().update_context(|context| {
            let set = GuardSet::new(context.select_class(context.get_epoch(), direction), context.guard_half);
            let has_link = |set| context.links.iter().any(|link| link.set == set);
            let other_set = context.links.iter().map(|link| link.set).find(|other| other.class.direction == direction);
            // The other half of a send class must not learn the time of this operation.
            other_set.filter(|_| direction == Direction::Receive && !has_link(set)).unwrap_or(set)
        });
        self.shared().confirm_log(set).await
    }

    /// Returns whether [`Self::confirm_revocations`] would return at once for a send. A seal requires that.
    pub fn is_revocation_log_confirmed(&self) -> bool {
        self.shared().update_context(|context| context.is_log_confirmed(ConfirmationScope::Send))
    }

    /// Returns whether a guard has shown that the log has certified entries which the cursor has not passed.
    pub fn has_unread_revocations(&self) -> bool {
        self.shared().read_context(|context| context.revocations.has_pending_head())
    }

    /// Confirms the log, watches `id` and returns whether it is revoked. If its status is unknown, a relay is asked through
    /// a guard of `direction`.
    pub async fn look_up_revocation(&self, id: RevocationId, direction: Direction) -> Result<bool, RoutingError> {
        self.confirm_revocations(direction).await?;
        let store = &self.shared().store;
        if store.write(|transaction| watch_revocation(transaction, &id))? == RevocationStatus::Unknown {
            let accept_proof = |head: &LogHead, is_present| {
                store.write(|transaction| record_proof(transaction, &id, head, is_present))
            };
            ProofCircuit::open(self, id, direction)
                .request_proof(&[Request::LookUpRevocation(id)], accept_proof)
                .await?;
        }
        let is_revoked =
            store.read(|transaction| get_revocation_status(transaction, &id))? == RevocationStatus::Revoked;
        if is_revoked {
            self.shared().revocation_arrivals.notify_one();
        }
        Ok(is_revoked)
    }

    /// Waits until [`super::take_new_revocations`] may return an id. One that another process has found is not signalled.
    pub async fn wait_for_new_revocations(&self) {
        self.shared().revocation_arrivals.notified().await;
    }
}
