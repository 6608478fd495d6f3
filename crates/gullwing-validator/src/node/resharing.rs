//! Connects the [`crate::shares::ShareManager`] to the certified ledger state and to the other validators.
//!
//! A validator without a share of the term follows no chain, so it reads and writes the ledger through the others.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt as _;
use futures::stream::FuturesUnordered;
use gullwing_ledger::membership::Membership;
use gullwing_ledger::report::{CommitteeReport, Query, StateSummary};
use gullwing_ledger::transaction::Action;
use gullwing_protocol::signature::NodeId;
use gullwing_protocol::time::Timestamp;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::Node;
use super::term::Term;
use crate::shares::Outgoing;

const IDLE_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The time between polls during a resharing, and before a message is repeated.
const RETRY_DELAY: Duration = Duration::from_millis(200);
const SUBMISSION_TIMEOUT: Duration = Duration::from_secs(10);
/// The time between warnings about a resharing that does not complete.
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// The membership in a certified state.
pub(super) struct CertifiedMembership {
    membership: Membership,
    height: u64,
    pub(super) timestamp: Timestamp,
}

impl CertifiedMembership {
    fn new(summary: &StateSummary, committee: &CommitteeReport) -> Self {
        Self { membership: committee.membership.clone(), height: summary.height, timestamp: summary.timestamp }
    }
}

/// The progress of a resharing, for the operator.
#[derive(Debug, Clone, serde::Serialize)]
pub(super) struct ResharingStatus {
    pub(super) pending_s: u64,
    /// The players that have not acknowledged this validator's dealing.
    pub(super) unacknowledged_players: Vec<NodeId>,
}

impl Node {
    /// Takes part in the resharings of `term` until a disk operation fails.
    pub(super) async fn run_resharings(&self, term: &Term) -> io::Result<Infallible> {
        let (sender, receiver) = watch::channel(None);
        tokio::select! {
            never = self.follow_membership(term, sender) => Ok(never),
            result = self.send_due_messages(receiver) => result,
        }
    }

    /// Reads this validator's own certified state if it is current, and otherwise asks the others until it is.
    pub(super) async fn fetch_membership(&self) -> Option<CertifiedMembership> {
        // The client accepts a recovery only while its newest directory is stale.
        self.ledger.adopt_directory(self.service.ledger.read().await.directory());
        let mut local_states = self.service.certified_state.subscribe();
        if let Some(state) = self.service.get_current_state() {
            return Some(CertifiedMembership::new(state.report.summary(), state.report.committee()));
        }
        let answer = tokio::select! {
            answer = self.ledger.query_recent_state(Query::Committee, self.service.inputs.clock.now()) => answer.ok()?,
            _ = local_states.changed() => return None,
        };
        Some(CertifiedMembership::new(&answer.summary, &answer.committee?))
    }

    /// Publishes the peers in each newer certified state, and those states that the committee of `term` certified.
    async fn follow_membership(
        &self,
        term: &Term,
        sender: watch::Sender<Option<Arc<CertifiedMembership>>>,
    ) -> Infallible {
        let mut local_states = self.service.certified_state.subscribe();
        let (mut height, mut poll_interval) = (term.first_height, IDLE_POLL_INTERVAL);
        loop {
            let _ = timeout(poll_interval, local_states.changed()).await;
            if let Some(certified) = self.fetch_membership().await.filter(|certified| certified.height > height) {
                let membership = &certified.membership;
                height = certified.height;
                poll_interval = if membership.resharing.is_some() { RETRY_DELAY } else { IDLE_POLL_INTERVAL };
                self.publish_peers(term, membership);
                if membership.term == term.membership.term {
                    sender.send_replace(Some(Arc::new(certified)));
                }
            }
        }
    }

    pub(super) fn publish_peers(&self, term: &Term, newest: &Membership) {
        // A validator that has lost its handover may know no current validator but those of `bootstrap_directory`.
        let is_directory_newer = self.bootstrap_directory.timestamp() > newest.started_at;
        let listed = self.bootstrap_directory.validators().iter().filter(|_| is_directory_newer);
        let successor = term.pending_recovery.as_ref().and_then(|pending| pending.get_successor());
        let listed = listed.chain(successor.into_iter().flat_map(|(_, members)| members));
        let validators = listed.chain(&term.membership.members).chain(&newest.members).chain(newest.get_players());
        let mut peers: BTreeMap<_, _> = validators.map(|validator| (validator.id, validator.clone())).collect();
        peers.remove(&self.service.get_id());
        if *self.peers.borrow() != peers {
            self.peers.send_replace(peers);
        }
    }

    async fn send_due_messages(
        &self,
        mut states: watch::Receiver<Option<Arc<CertifiedMembership>>>,
    ) -> io::Result<Infallible> {
        // At most one message is in flight to each player, and one to the ledger, whose key is `None`.
        let (mut deliveries, mut recipients) = (FuturesUnordered::new(), BTreeSet::new());
        let mut warned_at = Instant::now();
        loop {
            tokio::select! {
                Some(recipient) = deliveries.next() => drop(recipients.remove(&recipient)),
                _ = states.changed() => {}
            }
            let Some(state) = states.borrow_and_update().clone() else { continue };
            let (round, now) = (state.membership.round, state.timestamp);
            let pending_time = (state.membership.resharing.as_ref())
                .map(|resharing| now.saturating_duration_since(resharing.pending_since));
            let invalid_players = state.membership.get_players().iter().filter(|player| !player.has_valid_id());
            let mut unacknowledged_players: Vec<_> = invalid_players.map(|player| player.id).collect();
            for message in self.use_shares(move |shares| shares.advance_resharing(&state.membership, now)).await? {
                let recipient = if let Outgoing::Dealing { player, .. } = &message { Some(player.id) } else { None };
                unacknowledged_players.extend(recipient);
                if recipients.insert(recipient) {
                    deliveries.push(async move {
                        self.send_message(round, message).await;
                        recipient
                    });
                }
            }
            let status = pending_time.map(|time| ResharingStatus { pending_s: time.as_secs(), unacknowledged_players });
            if pending_time.is_some_and(|time| time.min(warned_at.elapsed()) >= WARNING_INTERVAL) {
                tracing::warn!(
                    ?status,
                    "the resharing needs every validator of the next committee: start or remove the missing ones"
                );
                warned_at = Instant::now();
            }
            *self.resharing_status.lock() = status;
        }
    }

    async fn send_message(&self, round: u64, message: Outgoing) {
        match message {
            Outgoing::Dealing { player, dealing } => match self.deliver_dealing(player, round, &dealing).await {
                Ok(()) => return,
                Err(error) => tracing::debug!(%error, round, "cannot deliver a dealing"),
            },
            // The next certified state shows whether the step was applied.
            Outgoing::Step(step) => {
                let transaction = self.service.sign_action(Action::Reshare { round, step });
                match self.service.get_current_state() {
                    Some(_) => drop(self.service.admit_transaction(transaction, true).await),
                    None => drop(timeout(SUBMISSION_TIMEOUT, self.ledger.submit_transaction(&transaction)).await),
                }
            }
        }
        sleep(RETRY_DELAY).await;
    }
}
