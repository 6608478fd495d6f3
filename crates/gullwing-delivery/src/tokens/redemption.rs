//! The requests to an issuer.
//!
//! A batch of blinded tokens is stored before it is sent, and is repeated unchanged until the issuer answers it. The
//! issuer debits a repeated batch once, so neither a crash nor a lost response costs quota.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::{FutureExt as _, StreamExt as _, stream};
use gullwing_protocol::directory::DirectoryView;
use gullwing_protocol::hash::compute_hash;
use gullwing_protocol::request::{MAX_TOKENS_PER_REQUEST, Refusal, Request, Response};
use gullwing_protocol::time::Epoch;
use gullwing_protocol::token::{
    BlindSignature, IssuerKeyId, PendingToken, SpendableToken, TokenVerifier, is_token_valid,
};
use gullwing_protocol::voucher::{Audience, Voucher};
use gullwing_routing::{CircuitKey, EventKind, Priority, Router};
use gullwing_runtime::blocking::run_blocking;
use gullwing_runtime::store::{StoreError, Table, Transaction};
use gullwing_transport::cell::Destination;
use itertools::Itertools as _;
use rand::RngExt as _;
use tokio::time::Instant;

use super::{LINK_TOKENS, TokenError, TokenWallet, VOUCHERS, put_tokens};

/// The unanswered batches, by a random id.
pub(super) const BATCHES: Table<BatchId, Batch> = Table::local("token_batches");

/// What this device has drawn from each stored voucher in the last epoch for which its issuer reported only a bound.
const DRAWN_COUNTS: Table<Voucher, (Epoch, u64)> = Table::local("voucher_draws");

type BatchId = u128;

/// The id of the empty batch that reads a quota. It is never stored.
const QUOTA_BATCH_ID: BatchId = 0;
/// The most batches in flight per task. More would only queue at the issuer, and be retransmitted as late.
const MAX_CONCURRENT_BATCH_COUNT: usize = 8;
/// The most tasks of one redemption. Each blinds its own tokens, at half a millisecond per token. An issuer
/// answers only every 200 ms, so these must hold a large share of a file's tokens.
const MAX_TASK_COUNT: usize = 16;
const TOKENS_PER_TASK: usize = MAX_CONCURRENT_BATCH_COUNT * MAX_TOKENS_PER_REQUEST;
/// For how long the requests to an overloaded issuer are repeated.
const OVERLOAD_RETRY_PERIOD: Duration = Duration::from_secs(60);

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Batch {
    pub voucher: Voucher,
    issuer_key_id: IssuerKeyId,
    tokens: Vec<PendingToken>,
}

/// The issuer's final response to a batch.
struct BatchOutcome {
    batch_id: BatchId,
    tokens: Vec<SpendableToken>,
    remaining_count: Option<u64>,
    /// The epoch whose draws `remaining_count` omits, if it is only a bound.
    bound_epoch: Option<Epoch>,
}

impl Batch {
    fn build_request(&self) -> Request {
        let blinded_tokens = self.tokens.iter().map(PendingToken::blinded_token).collect();
        Request::IssueTokens { voucher: self.voucher.secret, issuer_key_id: self.issuer_key_id, blinded_tokens }
    }
}

/// Repeats `run_requests` while the issuer sheds one of them, for up to [`OVERLOAD_RETRY_PERIOD`].
pub(super) async fn retry_during_overload<T, F: Future<Output = Result<T, TokenError>>>(
    router: &Router,
    run_requests: impl Fn() -> F,
) -> Result<T, TokenError> {
    let (deadline, mut failure_count) = (Instant::now() + OVERLOAD_RETRY_PERIOD, 0);
    loop {
        match run_requests().await {
            Err(error) if error.is_overload() && Instant::now() < deadline => {}
            result => return result,
        }
        failure_count += 1;
        router.wait_for_retry(Priority::Send, failure_count).await;
    }
}

impl TokenWallet {
    /// Returns whether a stored voucher's quota may exceed the true one, because its issuer has reported only a bound.
    pub fn has_bounded_quota(&self) -> Result<bool, StoreError> {
        self.store.read(|transaction| Ok(DRAWN_COUNTS.count(transaction)? > 0))
    }

    /// Completes the batches that an earlier redemption of `voucher` left, and returns its remaining quota.
    pub(super) async fn fetch_quota(&self, voucher: Voucher) -> Result<u64, TokenError> {
        let mut batches = self.store.read(|transaction| BATCHES.list(transaction))?;
        batches.retain(|(_, batch)| batch.voucher == voucher);
        // With the concurrency of the redemption that left them. A failure cancels no other request.
        let chunks: Vec<Vec<_>> =
            batches.into_iter().chunks(MAX_CONCURRENT_BATCH_COUNT).into_iter().map(Vec::from_iter).collect();
        let submissions = stream::iter(chunks).map(|chunk| self.submit_batches(voucher, chunk));
        let results: Vec<_> = submissions.buffer_unordered(MAX_TASK_COUNT).collect().await;
        results.into_iter().try_for_each(|result| result.map(drop))?;
        let issuer_key_id = self.select_key(&self.router.get_directory(), voucher)?.id();
        self.submit_batches(voucher, vec![(QUOTA_BATCH_ID, Batch { voucher, issuer_key_id, tokens: Vec::new() })]).await
    }

    /// Returns whether a batch of one of `vouchers` awaits its issuer's response.
    pub(super) fn has_open_batch(&self, vouchers: &[(Voucher, Option<u64>)]) -> Result<bool, StoreError> {
        let batches = self.store.read(|transaction| BATCHES.list_values(transaction))?;
        Ok(batches.iter().any(|batch| vouchers.iter().any(|(voucher, _)| *voucher == batch.voucher)))
    }

    /// Redeems `voucher` for `token_count` more tokens.
    pub(super) async fn fetch_tokens(&self, voucher: Voucher, token_count: usize) -> Result<(), TokenError> {
        let spawn_task = |first_index: usize| {
            let (wallet, task_token_count) = (self.clone(), TOKENS_PER_TASK.min(token_count - first_index));
            self.router.spawn_task(async move { wallet.blind_and_submit_tokens(voucher, task_token_count).await })
        };
        let mut results =
            stream::iter((0..token_count).step_by(TOKENS_PER_TASK)).map(spawn_task).buffer_unordered(MAX_TASK_COUNT);
        while let Some(result) = results.next().await {
            match result {
                Ok(result) => result?,
                Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
                // Only the shutdown of the runtime cancels the task, and it drops this future too.
                Err(_cancellation) => std::future::pending().await,
            }
        }
        Ok(())
    }

    async fn blind_and_submit_tokens(&self, voucher: Voucher, token_count: usize) -> Result<(), TokenError> {
        let key = self.select_key(&self.router.get_directory(), voucher)?;
        let mut rng = self.router.fork_rng();
        let tokens: Vec<_> =
            run_blocking(|| (0..token_count).map(|_| key.blind_token(&mut rng)).collect::<Result<_, _>>())?;
        let batches: Vec<(BatchId, Batch)> = tokens
            .chunks(MAX_TOKENS_PER_REQUEST)
            .map(|tokens| (rng.random(), Batch { voucher, issuer_key_id: key.id(), tokens: tokens.to_vec() }))
            .collect();
        self.store
            .write(|transaction| batches.iter().try_for_each(|(id, batch)| BATCHES.put(transaction, id, batch)))?;
        self.submit_batches(voucher, batches).await.map(drop)
    }

    /// Returns the issuer's newest key that is valid now. Every client chooses the same one.
    pub(super) fn select_key(
        &self,
        directory: &DirectoryView,
        voucher: Voucher,
    ) -> Result<Arc<TokenVerifier>, TokenError> {
        let issuer = voucher.find_issuer(directory.directory()).ok_or(TokenError::UnknownIssuer)?;
        let epoch = self.router.get_current_epoch();
        let key = issuer.keys.iter().rfind(|key| is_token_valid(key.epoch, epoch, directory.parameters()));
        let listed_key = key.and_then(|key| directory.get_issuer_key(&key.compute_id()));
        let listed_key = listed_key.ok_or(TokenError::NoIssuerKey(epoch))?;
        if listed_key.is_suspended { Err(TokenError::IssuerSuspended) } else { Ok(listed_key.verifier.clone()) }
    }

    fn find_route(&self, voucher: Voucher) -> Result<(Destination, CircuitKey), TokenError> {
        let directory = self.router.get_directory();
        let issuer_index = voucher.find_issuer(directory.directory()).ok_or(TokenError::UnknownIssuer)?.index;
        let voucher_hash = compute_hash("gullwing/v1/voucher-circuit", &voucher);
        Ok((
            Destination::Issuer(issuer_index),
            CircuitKey::Voucher { epoch: self.router.get_current_epoch(), voucher_hash },
        ))
    }

    /// Returns the content of the issuer's [`Response::Allowance`].
    pub(super) async fn fetch_allowance(
        &self,
        voucher: Voucher,
        audience: Audience,
    ) -> Result<Option<u64>, TokenError> {
        let (issuer, circuit) = self.find_route(voucher)?;
        let mut exchange = self.router.open_exchange(circuit);
        exchange.submit(issuer, move |_| Request::GetAllowance { voucher: voucher.secret, audience });
        loop {
            match exchange.next_event().await.expect("a request ends with an event").kind {
                EventKind::Completed(Response::Allowance(daily_count)) => return Ok(daily_count),
                EventKind::Completed(Response::Refused(refusal)) => return Err(TokenError::Refused(refusal)),
                EventKind::Completed(_) => return Err(TokenError::MalformedResponse),
                EventKind::Failed(error) => return Err(error.into()),
                EventKind::Late | EventKind::Fragment(_) => {}
            }
        }
    }

    /// Sends `batches` and stores their tokens. Returns the lowest quota that the issuer reported.
    async fn submit_batches(&self, voucher: Voucher, mut batches: Vec<(BatchId, Batch)>) -> Result<u64, TokenError> {
        let (issuer, circuit) = self.find_route(voucher)?;
        let mut exchange = self.router.open_exchange(circuit);
        let mut submitted_batches = BTreeMap::new();
        let mut result = Ok(u64::MAX);
        loop {
            while submitted_batches.len() < MAX_CONCURRENT_BATCH_COUNT
                && let Some((batch_id, batch)) = batches.pop()
            {
                let request = batch.build_request();
                let request_id = exchange.submit(issuer, move |_| request.clone());
                submitted_batches.insert(request_id, (batch_id, batch));
            }
            let Some(first_event) = exchange.next_event().await else { return result };
            let ready_events = std::iter::from_fn(|| exchange.next_event().now_or_never().flatten());
            let (mut outcomes, mut failure) = (Vec::new(), None);
            for event in std::iter::once(first_event).chain(ready_events) {
                match event.kind {
                    EventKind::Completed(response) => {
                        let (batch_id, batch) =
                            submitted_batches.remove(&event.request_id).expect("a request ends once");
                        let batch_result = self.handle_response(batch_id, &batch, response, &mut outcomes);
                        result = result.and_then(|quota| Ok(quota.min(batch_result?)));
                    }
                    EventKind::Failed(error) => failure = Some(error),
                    EventKind::Late | EventKind::Fragment(_) => {}
                }
            }
            self.commit_outcomes(voucher, &outcomes)?;
            failure.map_or(Ok(()), Err)?;
        }
    }

    /// Returns the remaining quota. Adds `response` to `outcomes` if the batch is not to be repeated.
    fn handle_response(
        &self,
        batch_id: BatchId,
        batch: &Batch,
        response: Response,
        outcomes: &mut Vec<BatchOutcome>,
    ) -> Result<u64, TokenError> {
        match response {
            Response::Tokens { signatures, remaining_count, bound_epoch } if signatures.len() == batch.tokens.len() => {
                let tokens = self.finalize_tokens(batch, &signatures)?;
                let outcome = BatchOutcome { batch_id, tokens, remaining_count: Some(remaining_count), bound_epoch };
                let quota = match bound_epoch {
                    Some(_) => self.store.read(|transaction| estimate_quota(transaction, &batch.voucher, &outcome))?,
                    None => None,
                };
                outcomes.push(outcome);
                Ok(quota.unwrap_or(remaining_count))
            }
            Response::Refused(refusal) => {
                // After no other refusal can the issuer have debited a batch that it may still sign.
                if !matches!(refusal, Refusal::Overloaded | Refusal::StorageFailure) {
                    let remaining_count =
                        matches!(refusal, Refusal::UnknownVoucher | Refusal::VoucherExpired).then_some(0);
                    outcomes.push(BatchOutcome { batch_id, tokens: Vec::new(), remaining_count, bound_epoch: None });
                }
                Err(TokenError::Refused(refusal))
            }
            _ => Err(TokenError::MalformedResponse),
        }
    }

    fn finalize_tokens(&self, batch: &Batch, signatures: &[BlindSignature]) -> Result<Vec<SpendableToken>, TokenError> {
        let directory = self.router.get_directory();
        // A key leaves the directory long after its tokens have expired.
        let Some(key) = directory.get_issuer_key(&batch.issuer_key_id) else { return Ok(Vec::new()) };
        let finalize_token = |(token, signature)| Ok(key.verifier.finalize_token(token, signature)?);
        std::iter::zip(&batch.tokens, signatures).map(finalize_token).collect()
    }

    fn commit_outcomes(&self, voucher: Voucher, outcomes: &[BatchOutcome]) -> Result<(), StoreError> {
        if outcomes.is_empty() {
            return Ok(());
        }
        self.store.write(|transaction| {
            for BatchOutcome { batch_id, tokens, bound_epoch, .. } in outcomes {
                // Another process may have completed the batch, and spent its tokens.
                if !BATCHES.delete(transaction, batch_id)? {
                    continue;
                }
                if VOUCHERS.contains(transaction, &voucher)? {
                    put_tokens(transaction, tokens)?;
                    if let Some(epoch) = *bound_epoch {
                        let drawn_count = get_drawn_count(transaction, &voucher, epoch)? + tokens.len() as u64;
                        DRAWN_COUNTS.put(transaction, &voucher, &(epoch, drawn_count))?;
                    }
                } else {
                    for token in tokens {
                        LINK_TOKENS.put(transaction, &token.token().compute_id(), &(voucher, token.clone()))?;
                    }
                }
            }
            let Some(quota) = VOUCHERS.get(transaction, &voucher)? else { return Ok(()) };
            // Responses to concurrent batches arrive in any order, so only a query can raise the quota.
            let limit = quota.filter(|_| outcomes[0].batch_id != QUOTA_BATCH_ID);
            let estimates = outcomes.iter().map(|outcome| estimate_quota(transaction, &voucher, outcome));
            let lowest_quota =
                estimates.collect::<Result<Vec<_>, _>>()?.into_iter().flatten().chain(limit).min().or(quota);
            if lowest_quota == quota { Ok(()) } else { VOUCHERS.put(transaction, &voucher, &lowest_quota) }
        })?;
        self.shared.token_arrivals.notify_waiters();
        Ok(())
    }
}

fn get_drawn_count(transaction: &mut dyn Transaction, voucher: &Voucher, epoch: Epoch) -> Result<u64, StoreError> {
    Ok(DRAWN_COUNTS.get(transaction, voucher)?.filter(|(other, _)| *other == epoch).map_or(0, |(_, count)| count))
}

/// Returns the quota that `outcome` reports. From a bound it subtracts this device's draws.
fn estimate_quota(
    transaction: &mut dyn Transaction,
    voucher: &Voucher,
    outcome: &BatchOutcome,
) -> Result<Option<u64>, StoreError> {
    let Some((bound, epoch)) = outcome.remaining_count.zip(outcome.bound_epoch) else {
        return Ok(outcome.remaining_count);
    };
    // An issuer reports a lower count than one batch exactly.
    Ok(Some(bound.saturating_sub(get_drawn_count(transaction, voucher, epoch)?).max(MAX_TOKENS_PER_REQUEST as u64)))
}
