//! Pays for an entry of the log, and waits for its certified proof.

use std::time::Duration;

use gullwing_protocol::directory::Direction;
use gullwing_protocol::identity::{Revocation, RevocationId};
use gullwing_protocol::request::Request;
use gullwing_protocol::revocation_log::{LogHead, RevocationPayment};
use gullwing_protocol::token::SpendableToken;
use gullwing_runtime::store::{StoreError, Table};
use tokio::time::sleep;

use super::lookup::{ProofCircuit, record_proof};
use crate::error::RoutingError;
use crate::router::Router;

/// The payments for each entry that is not certified yet. A backup omits them, like all tokens.
const PAYMENTS: Table<RevocationId, Vec<RevocationPayment>> = Table::local("revocation_payments");

/// The rounds that pay only the certified price. Each later one adds twice as many tokens as the last, because the price
/// may be rising, or a copy of this store may have spent some.
const EXACT_ROUND_COUNT: u32 = 2;
/// The most rounds in which the ledger makes a version without the entry. They add at most 63 tokens.
const MAX_ROUND_COUNT: u32 = 8;
/// The number of rounds with an overdue or missing head from which the validators count as down.
const MAX_OVERDUE_COUNT: u32 = 3;
/// The time allowed for a relay's submission to reach a block, and for the errors of the clocks.
const ORDERING_DELAY: Duration = Duration::from_secs(10);
/// The number of proofs that are requested per directory interval.
const POLLS_PER_INTERVAL: u32 = 16;
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// How one relay's round has ended.
enum RoundOutcome {
    Certified,
    /// A version that the payments should have reached lacks the entry.
    Omitted,
    /// The relay has no recent version.
    Overdue,
}

impl Router {
    /// Returns once the certified log has the entry of `revocation`. `take_tokens` removes that many tokens from the wallet.
    /// A repeated call sends the stored payments again, and takes tokens only if they are not enough.
    pub async fn submit_revocation<E: From<RoutingError>, Tokens: Future<Output = Result<Vec<SpendableToken>, E>>>(
        &self,
        revocation: &Revocation,
        take_tokens: impl Fn(usize) -> Tokens,
    ) -> Result<(), E> {
        let (id, store) = (revocation.compute_id(), &self.shared().store);
        let (mut round_index, mut overdue_count, mut extra_count) = (0, 0, 0);
        while !self.look_up_revocation(id, Direction::Send).await? {
            if round_index == MAX_ROUND_COUNT || overdue_count == MAX_OVERDUE_COUNT {
                return Err(RoutingError::NotCertified.into());
            }
            self.synchronize_through(Direction::Send).await?;
            let price = self.get_directory().directory().revocations.map_or(1, |summary| summary.price as usize);
            let mut payments = self.load_payments(&id).map_err(RoutingError::from)?;
            let missing_count = price.saturating_sub(payments.len()) + std::mem::take(&mut extra_count);
            if missing_count > 0 {
                let tokens = take_tokens(missing_count).await?;
                payments
                    .extend(tokens.iter().map(|token| RevocationPayment::new(*revocation, token, &self.network_id())));
                store.write(|transaction| PAYMENTS.put(transaction, &id, &payments)).map_err(RoutingError::from)?;
            }
            match self.run_round(id, payments).await {
                Ok(RoundOutcome::Certified) => {}
                Ok(RoundOutcome::Overdue) => overdue_count += 1,
                // A network that was just founded or upgraded has no certified log yet.
                Err(RoutingError::NoRevocationProof) => {
                    overdue_count += 1;
                    sleep(self.genesis().parameters.directory_interval() / MAX_OVERDUE_COUNT).await;
                }
                Err(error) => return Err(error.into()),
                Ok(RoundOutcome::Omitted) => {
                    round_index += 1;
                    extra_count = round_index.checked_sub(EXACT_ROUND_COUNT).map_or(0, |exponent| 1 << exponent);
                }
            }
        }
        Ok(store.write(|transaction| PAYMENTS.delete(transaction, &id).map(drop)).map_err(RoutingError::from)?)
    }

    /// Returns the stored payments for `id` whose tokens are still valid.
    fn load_payments(&self, id: &RevocationId) -> Result<Vec<RevocationPayment>, StoreError> {
        let mut payments = self.shared().store.read(|transaction| PAYMENTS.get(transaction, id))?.unwrap_or_default();
        let (directory, epoch) = (self.get_directory(), self.get_current_epoch());
        payments.retain(|payment| payment.verify(&directory, epoch).is_ok());
        Ok(payments)
    }

    /// Sends `payments` to a new relay, and asks it for proofs until one decides the round. The guard's suffix would show the
    /// entry too, but repeated requests for it would tell the guard that this client awaits one.
    async fn run_round(
        &self,
        id: RevocationId,
        payments: Vec<RevocationPayment>,
    ) -> Result<RoundOutcome, RoutingError> {
        let (mut circuit, accept_any) = (ProofCircuit::open(self, id, Direction::Send), |_: &LogHead, _| Ok(true));
        let requests = Vec::from_iter(payments.into_iter().map(|payment| Request::PayRevocation(Box::new(payment))));
        let (mut head, mut is_present) = circuit.request_proof(&requests, accept_any).await?;
        let (due_time, interval) = (self.now() + ORDERING_DELAY, self.genesis().parameters.directory_interval());
        while !is_present {
            if head.timestamp > due_time {
                return Ok(RoundOutcome::Omitted);
            } else if self.now() > due_time.max(head.timestamp + 2 * interval + ORDERING_DELAY) {
                return Ok(RoundOutcome::Overdue);
            }
            sleep(MIN_POLL_INTERVAL.max(interval / POLLS_PER_INTERVAL)).await;
            (head, is_present) = circuit.request_proof(&[Request::LookUpRevocation(id)], accept_any).await?;
        }
        self.shared().store.write(|transaction| record_proof(transaction, &id, &head, true))?;
        Ok(RoundOutcome::Certified)
    }
}
