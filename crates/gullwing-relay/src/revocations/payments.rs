//! Submits clients' payments for revocations to the ledger.
//!
//! A validator limits the requests of each relay, and heartbeats share that limit. So submissions are paced, and a token
//! is submitted once: a flood that delays other payments needs new tokens all the time.

use std::collections::VecDeque;
use std::time::Duration;

use futures::{StreamExt as _, stream};
use gullwing_ledger::transaction::{Action, Transaction};
use gullwing_protocol::request::Refusal;
use gullwing_protocol::revocation_log::RevocationPayment;
use gullwing_protocol::signature::SigningKey;
use gullwing_protocol::token::TokenId;
use gullwing_transport::ledger_client::{LedgerClient, LedgerError};
use hashlink::LinkedHashSet;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::RevocationService;

const MAX_QUEUE_LENGTH: usize = 256;
/// About 4 MB. The oldest is forgotten first.
const MAX_KNOWN_TOKEN_COUNT: usize = 65_536;
/// A quarter of the requests that a validator allows a relay.
const SUBMISSION_INTERVAL: Duration = Duration::from_millis(64);
const MAX_CONCURRENT_SUBMISSION_COUNT: usize = 32;

#[derive(Default)]
struct QueueState {
    payments: VecDeque<Box<RevocationPayment>>,
    /// The tokens that are queued, or whose outcome the ledger has reported.
    known_tokens: LinkedHashSet<TokenId>,
}

#[derive(Default)]
pub(crate) struct PaymentQueue {
    state: Mutex<QueueState>,
    arrivals: Notify,
}

impl PaymentQueue {
    /// Queues a verified `payment`, unless its token is known.
    pub(super) fn insert_payment(&self, payment: Box<RevocationPayment>) -> Result<(), Refusal> {
        let (mut state, token_id) = (self.state.lock(), payment.token.compute_id());
        if state.known_tokens.contains(&token_id) {
            return Ok(());
        } else if state.payments.len() >= MAX_QUEUE_LENGTH {
            return Err(Refusal::Overloaded);
        } else if state.known_tokens.len() >= MAX_KNOWN_TOKEN_COUNT {
            state.known_tokens.pop_front();
        }
        state.known_tokens.insert(token_id);
        state.payments.push_back(payment);
        self.arrivals.notify_one();
        Ok(())
    }

    async fn wait_for_payment(&self) -> Box<RevocationPayment> {
        loop {
            if let Some(payment) = self.state.lock().payments.pop_front() {
                return payment;
            }
            self.arrivals.notified().await;
        }
    }
}

/// Runs until the future is dropped. A client repeats its payments until it sees the certified entry.
pub(crate) async fn submit_payments(service: RevocationService, ledger: LedgerClient, identity: SigningKey) {
    let (queue, ledger, identity) = (&*service.payments, &ledger, &identity);
    let take_payment = |()| async move {
        tokio::time::sleep(SUBMISSION_INTERVAL).await;
        queue.wait_for_payment().await
    };
    let submit_payment = |payment: Box<RevocationPayment>| async move {
        let token_id = payment.token.compute_id();
        let transaction = Transaction::sign(Action::PayRevocation(payment), identity, ledger.network_id());
        if let Err(error @ LedgerError::Unavailable { .. }) = ledger.submit_transaction(&transaction).await {
            tracing::debug!(%error, "cannot submit the payment for a revocation");
            queue.state.lock().known_tokens.remove(&token_id);
        }
    };
    stream::repeat(()).then(take_payment).for_each_concurrent(MAX_CONCURRENT_SUBMISSION_COUNT, submit_payment).await;
}

#[cfg(test)]
mod tests {
    use gullwing_protocol::identity::Revocation;
    use gullwing_protocol::signature::Signature;
    use gullwing_protocol::token::{IssuerKeyId, Token};

    use super::*;

    fn build_payment(token_number: usize) -> Box<RevocationPayment> {
        let (signature, mut one_time_key) = (Signature([0; 64]), [0; 32]);
        one_time_key[..8].copy_from_slice(&(token_number as u64).to_le_bytes());
        Box::new(RevocationPayment {
            revocation: Revocation { key: [0; 32], generation: 0, device_index: 0, signature },
            token: Token { issuer_key_id: IssuerKeyId([0; 16]), one_time_key, signature: [0; 256] },
            signature,
        })
    }

    #[tokio::test]
    async fn queues_a_token_once_and_refuses_new_ones_while_full() {
        let queue = PaymentQueue::default();
        for token_number in (0..MAX_QUEUE_LENGTH).chain(0..MAX_QUEUE_LENGTH) {
            assert_eq!(queue.insert_payment(build_payment(token_number)), Ok(()));
        }
        assert_eq!(queue.insert_payment(build_payment(MAX_QUEUE_LENGTH)), Err(Refusal::Overloaded));
        assert_eq!(queue.wait_for_payment().await, build_payment(0));
        assert_eq!(queue.insert_payment(build_payment(0)), Ok(()));
        assert_eq!(queue.insert_payment(build_payment(MAX_QUEUE_LENGTH)), Ok(()));
    }
}
