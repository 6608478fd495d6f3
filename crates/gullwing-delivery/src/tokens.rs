//! The client's stock of blind tokens, and the vouchers that refill it.

mod redemption;
mod refill;
mod reservation;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use gullwing_protocol::directory::{Direction, DirectoryView};
use gullwing_protocol::request::Refusal;
use gullwing_protocol::time::Epoch;
use gullwing_protocol::token::{self, SpendableToken, TokenId, is_token_valid};
use gullwing_protocol::voucher::{Audience, IssuerFingerprint, Voucher};
use gullwing_routing::{Router, RoutingError};
use gullwing_runtime::store::{Record, Store, StoreError, Table, Transaction};
use gullwing_transport::cell::ForwardFailure;
use parking_lot::{Condvar, Mutex};
use tokio::sync::{Notify, OnceCell};
use tokio::time::Instant;

use self::redemption::{BATCHES, retry_during_overload};
pub(crate) use self::refill::MAX_PREFETCH_COUNT;
use self::refill::{MAX_BURST_PREFETCH_COUNT, Refill};

/// Not backed up, because a restored token may have been spent.
const TOKENS: Table<TokenId, SpendableToken> = Table::local("tokens");
/// The tokens from the voucher in a contact's link. They pay only for messages to a link with that voucher.
const LINK_TOKENS: Table<TokenId, (Voucher, SpendableToken)> = Table::local("link_tokens");
/// Each voucher's quota at its issuer's last response. Other holders of the voucher may have lowered it since.
const VOUCHERS: Table<Voucher, Option<u64>> = Table::backed_up("vouchers");

/// The most rounds of one redemption. Another is needed if the quota or the issuer's key changes during one.
const MAX_ROUND_COUNT: usize = 3;

/// The reason that tokens are not available.
#[derive(Debug, thiserror::Error)]
pub enum TokenError {
    /// The client has too few tokens and no voucher.
    #[error("no voucher is configured, and {missing_count} more token(s) are needed")]
    NoVoucher {
        /// The number of tokens needed beyond those held.
        missing_count: usize,
    },
    /// The vouchers cannot cover the need. Nothing was redeemed, unless an issuer had reported only a bound.
    #[error("the voucher is exhausted: {missing_count} more token(s) are needed, and {remaining_count} remain")]
    VoucherExhausted {
        /// The number of tokens needed beyond those held.
        missing_count: usize,
        /// The sum of the vouchers' quotas.
        remaining_count: u64,
    },
    /// The vouchers' daily allowances cannot cover the need on any day. Nothing was redeemed.
    #[error(
        "the message exceeds the voucher's daily allowance: {missing_count} more token(s) are needed, and it can draw {daily_count} in a day. Send less, or ask the voucher's sponsor to raise the allowance"
    )]
    AllowanceTooSmall {
        /// The number of tokens needed beyond those held.
        missing_count: usize,
        /// What the vouchers can draw on a later day.
        daily_count: u64,
    },
    /// The directory does not list the voucher's issuer.
    #[error("the voucher's issuer is not part of this network")]
    UnknownIssuer,
    /// The directory lists no key of the issuer that is valid now.
    #[error("the voucher's issuer has no token key for epoch {0}")]
    NoIssuerKey(Epoch),
    /// Relays refuse the issuer's tokens until the validators end the suspension.
    #[error("the network has suspended the voucher's issuer: add a voucher of another issuer")]
    IssuerSuspended,
    /// The issuer refused the request.
    #[error("the issuer refused the request: {0}")]
    Refused(Refusal),
    /// The issuer's response has the wrong type or signature count.
    #[error("the issuer's response is malformed")]
    MalformedResponse,
    /// The issuer's key or signature is invalid.
    #[error(transparent)]
    Invalid(#[from] token::TokenError),
    /// The issuer was not reached.
    #[error("the issuer was not reached: {0}")]
    Routing(#[from] RoutingError),
    /// The local store failed.
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl TokenError {
    fn is_overload(&self) -> bool {
        matches!(
            self,
            Self::Refused(Refusal::Overloaded) | Self::Routing(RoutingError::NotForwarded(ForwardFailure::Overloaded))
        )
    }

    /// Returns whether the same request may succeed later without a new voucher.
    pub fn is_retriable(&self) -> bool {
        match self {
            Self::NoVoucher { .. }
            | Self::VoucherExhausted { .. }
            | Self::AllowanceTooSmall { .. }
            | Self::UnknownIssuer
            | Self::Store(_) => false,
            Self::Refused(refusal) => !matches!(refusal, Refusal::UnknownVoucher | Refusal::VoucherExpired),
            Self::NoIssuerKey(_)
            | Self::IssuerSuspended
            | Self::MalformedResponse
            | Self::Invalid(_)
            | Self::Routing(_) => true,
        }
    }
}

/// A stored voucher, without its secret.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct VoucherStatus {
    /// The issuer that honours it.
    pub issuer: IssuerFingerprint,
    /// Its quota at the issuer's last response, if there was one. It is 0 while the issuer is suspended.
    pub remaining_count: Option<u64>,
}

/// Holds tokens and redeems vouchers for more.
#[derive(Clone)]
pub struct TokenWallet {
    router: Router,
    store: Arc<dyn Store>,
    shared: Arc<SharedState>,
    /// The voucher whose [`LINK_TOKENS`] this handle counts, and spends first.
    link_voucher: Option<Voucher>,
}

/// Orders redemptions. It has the time at which one last gave up on an overloaded issuer.
type RedemptionLock = tokio::sync::Mutex<Option<Instant>>;

#[derive(Default)]
struct SharedState {
    redemption_lock: RedemptionLock,
    /// One per link voucher, so that its silent issuer delays no other redemption.
    link_redemption_locks: Mutex<BTreeMap<Voucher, Arc<RedemptionLock>>>,
    /// Signals that a redemption has stored tokens.
    token_arrivals: Notify,
    reserved_ids: Mutex<BTreeSet<TokenId>>,
    reservation_ends: Condvar,
    last_refill: Mutex<Option<Refill>>,
    /// The sum of all [`Demand`]s.
    demanded_count: AtomicUsize,
    /// Set once the stock has no token from before the start of this process.
    stock_replacement: OnceCell<()>,
}

/// The tokens for which one call waits. One redemption serves all the calls that wait.
struct Demand<'a> {
    total_count: &'a AtomicUsize,
    token_count: usize,
}

impl<'a> Demand<'a> {
    fn new(total_count: &'a AtomicUsize, token_count: usize) -> Self {
        total_count.fetch_add(token_count, Ordering::Relaxed);
        Self { total_count, token_count }
    }
}

impl Drop for Demand<'_> {
    fn drop(&mut self) {
        self.total_count.fetch_sub(self.token_count, Ordering::Relaxed);
    }
}

impl TokenWallet {
    /// Returns the wallet whose records are in `store`.
    pub fn open(router: Router, store: Arc<dyn Store>) -> Self {
        Self { router, store, shared: Arc::default(), link_voucher: None }
    }

    /// Returns a handle of this wallet for a message to a link with `link_voucher`.
    pub(crate) fn with_link_voucher(&self, link_voucher: Option<Voucher>) -> Self {
        Self { link_voucher, ..self.clone() }
    }

    /// Stores a voucher. Vouchers are redeemed in the order in which they were added.
    pub fn add_voucher(&self, voucher: Voucher) -> Result<(), StoreError> {
        self.store.write(|transaction| VOUCHERS.put(transaction, &voucher, &None))
    }

    /// Returns the stored vouchers, in the order in which they are redeemed.
    pub fn list_vouchers(&self) -> Result<Vec<VoucherStatus>, StoreError> {
        let vouchers = self.store.read(|transaction| VOUCHERS.list(transaction))?.into_iter();
        let directory = self.router.get_directory();
        let build_status = |(voucher, quota): (Voucher, _)| {
            let is_suspended = matches!(self.select_key(&directory, voucher), Err(TokenError::IssuerSuspended));
            VoucherStatus { issuer: voucher.issuer, remaining_count: if is_suspended { Some(0) } else { quota } }
        };
        Ok(vouchers.map(build_status).collect())
    }

    /// Stores tokens that were obtained elsewhere.
    pub fn import_tokens(&self, tokens: &[SpendableToken]) -> Result<(), StoreError> {
        self.store.write(|transaction| put_tokens(transaction, tokens))
    }

    /// Returns the number of tokens that are valid now.
    pub fn get_token_count(&self) -> Result<usize, StoreError> {
        self.count_tokens(usize::MAX)
    }

    /// Redeems the stored vouchers until `token_count` tokens are held.
    pub async fn prefetch(&self, token_count: usize) -> Result<(), TokenError> {
        let demand = Demand::new(&self.shared.demanded_count, token_count);
        let get_target_count = |quota: u64| {
            let max_count = quota.min(MAX_BURST_PREFETCH_COUNT) as usize;
            demand.total_count.load(Ordering::Relaxed).min(max_count).max(token_count)
        };
        self.redeem_vouchers(&self.shared.redemption_lock, None, token_count, get_target_count).await
    }

    /// Redeems `token_count` new tokens and then deletes the others, unless this process has done so before. One spent
    /// token shows that the store is a restored copy, and relays of other groups would not refuse the rest.
    pub(crate) async fn replace_stock(&self, token_count: usize) -> Result<(), TokenError> {
        let replace_tokens = async || {
            let old_tokens = self.store.read(|transaction| TOKENS.list(transaction))?;
            let old_link_tokens = self.store.read(|transaction| LINK_TOKENS.list(transaction))?;
            self.prefetch(self.get_token_count()? + token_count).await?;
            Ok(self.store.write(|transaction| {
                old_link_tokens.iter().try_for_each(|(id, _)| LINK_TOKENS.delete(transaction, id).map(drop))?;
                old_tokens.iter().try_for_each(|(id, _)| TOKENS.delete(transaction, id).map(drop))
            })?)
        };
        self.shared.stock_replacement.get_or_try_init(replace_tokens).await.copied()
    }

    /// Redeems the `voucher` of a contact's link, without storing it, until `token_count` tokens can pay for a message
    /// to that link.
    pub async fn redeem_link_voucher(&self, voucher: &Voucher, token_count: usize) -> Result<(), TokenError> {
        let lock = {
            let mut locks = self.shared.link_redemption_locks.lock();
            locks.retain(|_, lock| Arc::strong_count(lock) > 1);
            locks.entry(*voucher).or_default().clone()
        };
        self.with_link_voucher(Some(*voucher))
            .redeem_vouchers(&lock, Some(*voucher), token_count, |_| token_count)
            .await
    }

    /// Returns the quota of `voucher`. Fails unless its issuer confirms that it can pay.
    pub async fn check_voucher(&self, voucher: Voucher) -> Result<u64, TokenError> {
        self.synchronize_router().await?;
        match retry_during_overload(&self.router, || self.fetch_quota(voucher)).await? {
            0 => Err(TokenError::VoucherExhausted { missing_count: 1, remaining_count: 0 }),
            quota => Ok(quota),
        }
    }

    /// Tells the issuer that a published link will have `voucher`. Fails unless it can pay, today or on a later day.
    pub async fn publish_voucher(&self, voucher: Voucher) -> Result<(), TokenError> {
        match self.check_voucher(voucher).await {
            Ok(_) | Err(TokenError::Refused(Refusal::AllowanceExhausted)) => {}
            Err(error) => return Err(error),
        }
        self.announce_audience(voucher, Audience::Public).await
    }

    /// Tells the issuer who can obtain `voucher`, so that it conceals each draw from them.
    pub async fn announce_audience(&self, voucher: Voucher, audience: Audience) -> Result<(), TokenError> {
        retry_during_overload(&self.router, || self.fetch_allowance(voucher, audience)).await.map(drop)
    }

    /// Returns whether `voucher` is stored.
    pub fn has_voucher(&self, voucher: &Voucher) -> Result<bool, StoreError> {
        self.store.read(|transaction| VOUCHERS.contains(transaction, voucher))
    }

    /// Stores `voucher` unless its issuer reports that it is unusable.
    pub async fn check_and_add_voucher(&self, voucher: Voucher) -> Result<(), TokenError> {
        let mut overload_time = self.shared.redemption_lock.lock().await;
        let result = self.check_voucher(voucher).await;
        // An earlier overload says nothing about `voucher`, which the waiting redemptions have not tried.
        overload_time.take_if(|_| result.is_ok());
        if result.as_ref().err().is_none_or(TokenError::is_retriable) {
            let quota = result.as_ref().ok().copied();
            self.store.write(|transaction| VOUCHERS.put(transaction, &voucher, &quota))?;
        }
        match result {
            // The issuer's key changed during the request. The next redemption selects the new one.
            Err(TokenError::Refused(Refusal::UnknownIssuerKey | Refusal::TokenExpired)) => Ok(()),
            result => result.map(drop),
        }
    }

    /// Counts the tokens that are valid now, up to `limit`.
    fn count_tokens(&self, limit: usize) -> Result<usize, StoreError> {
        let (directory, epoch) = (self.router.get_directory(), self.router.get_current_epoch());
        Ok(self
            .store
            .read(|transaction| list_valid_tokens(transaction, &directory, epoch, self.link_voucher, limit))?
            .len())
    }

    /// Unless `sufficient_count` tokens are held, redeems `link_voucher`, or else the stored vouchers, up to
    /// `get_target_count` of their total quota.
    async fn redeem_vouchers(
        &self,
        redemption_lock: &RedemptionLock,
        link_voucher: Option<Voucher>,
        sufficient_count: usize,
        get_target_count: impl Fn(u64) -> usize,
    ) -> Result<(), TokenError> {
        let (mut lock_request, start_time) = (std::pin::pin!(redemption_lock.lock()), Instant::now());
        let mut overload_time = loop {
            let token_arrival = self.shared.token_arrivals.notified();
            if self.count_tokens(sufficient_count)? == sufficient_count {
                return Ok(());
            }
            tokio::select! {
                biased;
                guard = &mut lock_request => break guard,
                () = token_arrival => {}
            }
        };
        // Read under the lock, because a voucher may have been added during the wait.
        let vouchers = &match link_voucher {
            Some(voucher) => vec![(voucher, None)],
            None => self.store.read(|transaction| VOUCHERS.list(transaction))?,
        };
        for round_number in 1.. {
            let missing_count = sufficient_count - self.count_tokens(sufficient_count)?;
            if missing_count == 0 {
                break;
            }
            // Each waiter would otherwise repeat the retries of its predecessor, and delay all that follow it.
            if *overload_time > Some(start_time) {
                return Err(TokenError::Refused(Refusal::Overloaded));
            }
            // Stored tokens that look expired may be valid by the corrected clock, which a round obtains first.
            if vouchers.is_empty() && self.store.read(|transaction| TOKENS.count(transaction))? < sufficient_count {
                return Err(TokenError::NoVoucher { missing_count });
            }
            match Box::pin(retry_during_overload(&self.router, || {
                self.run_redemption_round(vouchers, &get_target_count)
            }))
            .await
            {
                Err(TokenError::Refused(
                    Refusal::VoucherExhausted
                    | Refusal::AllowanceExhausted
                    | Refusal::UnknownIssuerKey
                    | Refusal::TokenExpired,
                )) if round_number < MAX_ROUND_COUNT => {}
                Err(error) if error.is_overload() => {
                    *overload_time = Some(Instant::now());
                    return Err(error);
                }
                result => return result,
            }
        }
        Ok(())
    }

    /// Updates the clock and the directory, on which the choice of the issuer's key depends.
    pub async fn synchronize_router(&self) -> Result<(), RoutingError> {
        match self.router.synchronize_through(Direction::Send).await {
            Err(error) if error.is_guard_failure() => Err(error),
            _ => Ok(()),
        }
    }

    async fn run_redemption_round(
        &self,
        vouchers: &[(Voucher, Option<u64>)],
        get_target_count: impl Fn(u64) -> usize,
    ) -> Result<(), TokenError> {
        self.synchronize_router().await?;
        let (mut quotas, mut waiting_vouchers, mut first_error) = (Vec::new(), Vec::new(), None);
        for &(voucher, _) in vouchers.iter().filter(|(_, quota)| *quota != Some(0)) {
            match self.fetch_quota(voucher).await {
                Ok(quota) => quotas.push((voucher, quota)),
                Err(TokenError::Refused(Refusal::AllowanceExhausted)) => waiting_vouchers.push(voucher),
                Err(error) => first_error = first_error.filter(TokenError::is_retriable).or(Some(error)),
            }
        }
        let sum_quotas = |quotas: &[(_, u64)]| quotas.iter().map(|&(_, quota)| quota).fold(0, u64::saturating_add);
        // An issuer that restores its accounts honours a voucher again. Asking without need would link the vouchers.
        for &(voucher, _) in vouchers.iter().filter(|(_, quota)| *quota == Some(0)) {
            let target_count = get_target_count(sum_quotas(&quotas));
            let is_needed = sum_quotas(&quotas) < (target_count - self.count_tokens(target_count)?) as u64;
            match if is_needed { self.fetch_quota(voucher).await } else { Ok(0) } {
                Err(TokenError::Refused(Refusal::AllowanceExhausted)) => waiting_vouchers.push(voucher),
                result => quotas.push((voucher, result.unwrap_or(0))),
            }
        }
        let remaining_count = sum_quotas(&quotas);
        // Read before the stock, into which another process moves a batch's tokens.
        let has_open_batch = self.has_open_batch(vouchers)?;
        let target_count = get_target_count(remaining_count);
        let mut missing_count = target_count - self.count_tokens(target_count)?;
        if vouchers.is_empty() {
            return if missing_count == 0 { Ok(()) } else { Err(TokenError::NoVoucher { missing_count }) };
        }
        if quotas.is_empty() || remaining_count < missing_count as u64 {
            let batch_error = has_open_batch.then_some(TokenError::Refused(Refusal::VoucherExhausted));
            let allowance_error = self.find_allowance_error(&quotas, &waiting_vouchers, missing_count).await;
            let errors = [first_error, allowance_error, batch_error].into_iter().flatten();
            let error = errors.min_by_key(|error| !error.is_retriable());
            return Err(error.unwrap_or(TokenError::VoucherExhausted { missing_count, remaining_count }));
        }
        for (index, &(voucher, quota)) in quotas.iter().enumerate() {
            let token_count = quota.min(missing_count as u64) as usize;
            match self.fetch_tokens(voucher, token_count).await {
                // A final refusal leaves no open batch, so the next round's `fetch_quota` would not skip this voucher.
                Err(TokenError::Refused(refusal)) if refusal != Refusal::Overloaded => {
                    missing_count = target_count - self.count_tokens(target_count)?;
                    if sum_quotas(&quotas[index + 1..]) < missing_count as u64 {
                        return Err(TokenError::Refused(refusal));
                    }
                }
                result => missing_count -= result.map(|()| token_count)?,
            }
        }
        Ok(())
    }

    /// Returns the error of a need of `missing_count` tokens that an allowance prevents. It is retriable if another day
    /// can cover the need. The `waiting_vouchers` have nothing left of theirs.
    async fn find_allowance_error(
        &self,
        quotas: &[(Voucher, u64)],
        waiting_vouchers: &[Voucher],
        missing_count: usize,
    ) -> Option<TokenError> {
        let (mut daily_count, mut has_allowance) = (0_u64, !waiting_vouchers.is_empty());
        let waiting_quotas = waiting_vouchers.iter().map(|&voucher| (voucher, 0));
        for (voucher, quota) in
            Vec::from_iter(quotas.iter().copied().filter(|&(_, quota)| quota > 0).chain(waiting_quotas))
        {
            let allowance = match self.fetch_allowance(voucher, Audience::Private).await {
                Ok(allowance) => allowance,
                Err(error) => return Some(error),
            };
            has_allowance |= allowance.is_some();
            // A waiting voucher without one has got a new allowance since its refusal.
            daily_count = daily_count.saturating_add(allowance.unwrap_or(if quota == 0 { u64::MAX } else { quota }));
        }
        has_allowance.then_some(match daily_count < missing_count as u64 {
            true => TokenError::AllowanceTooSmall { missing_count, daily_count },
            false => TokenError::Refused(Refusal::AllowanceExhausted),
        })
    }
}

fn put_tokens(transaction: &mut dyn Transaction, tokens: &[SpendableToken]) -> Result<(), StoreError> {
    tokens.iter().try_for_each(|token| TOKENS.put(transaction, &token.token().compute_id(), token))
}

/// Returns the oldest tokens that relays accept for `epoch`, at most `limit`, without reading a large stock whole.
/// Those from `link_voucher` are first.
fn list_valid_tokens(
    transaction: &mut dyn Transaction,
    directory: &DirectoryView,
    epoch: Epoch,
    link_voucher: Option<Voucher>,
    limit: usize,
) -> Result<Vec<(TokenId, SpendableToken)>, StoreError> {
    let is_valid = |token: &SpendableToken| {
        is_token_valid(token.key_epoch(), epoch, directory.parameters())
            && !directory.get_issuer_key(&token.token().issuer_key_id).is_some_and(|key| key.is_suspended)
    };
    let mut tokens = Vec::new();
    if let Some(link_voucher) = link_voucher {
        let select_token = |(voucher, token)| (voucher == link_voucher && is_valid(&token)).then_some(token);
        tokens = select_oldest_tokens(transaction, &LINK_TOKENS, limit, select_token)?;
    }
    let select_token = |token| is_valid(&token).then_some(token);
    tokens.extend(select_oldest_tokens(transaction, &TOKENS, limit - tokens.len(), select_token)?);
    Ok(tokens)
}

/// Returns the first `limit` results of `select_token`. It reads at most four times the records that precede the last.
fn select_oldest_tokens<V: Record>(
    transaction: &mut dyn Transaction,
    table: &Table<TokenId, V>,
    limit: usize,
    select_token: impl Fn(V) -> Option<SpendableToken>,
) -> Result<Vec<(TokenId, SpendableToken)>, StoreError> {
    let mut read_count = limit;
    loop {
        let records = table.list_first(transaction, read_count)?;
        let is_end = records.len() < read_count;
        let tokens = records.into_iter().filter_map(|(id, value)| Some((id, select_token(value)?)));
        let tokens = Vec::from_iter(tokens.take(limit));
        if is_end || tokens.len() == limit {
            return Ok(tokens);
        }
        read_count *= 2;
    }
}

/// Deletes the oldest tokens while they have expired by the certified time, which a wrong device clock cannot advance.
fn delete_expired_tokens(transaction: &mut dyn Transaction, directory: &DirectoryView) -> Result<(), StoreError> {
    let parameters = directory.parameters();
    let certified_epoch = parameters.calendar.get_epoch(directory.timestamp());
    let is_expired = |token: &SpendableToken| token.key_epoch() + parameters.token_lifetime_epochs <= certified_epoch;
    while let Some((id, token)) = TOKENS.list_first(transaction, 1)?.pop()
        && is_expired(&token)
    {
        TOKENS.delete(transaction, &id)?;
    }
    while let Some((id, (_, token))) = LINK_TOKENS.list_first(transaction, 1)?.pop()
        && is_expired(&token)
    {
        LINK_TOKENS.delete(transaction, &id)?;
    }
    Ok(())
}

/// Deletes the tokens and batches of the vouchers that `list_link_vouchers` omits, which would identify their link.
pub fn delete_unused_link_tokens(
    transaction: &mut dyn Transaction,
    list_link_vouchers: impl FnOnce(&mut dyn Transaction) -> Result<Vec<Voucher>, StoreError>,
) -> Result<(), StoreError> {
    if LINK_TOKENS.count(transaction)? + BATCHES.count(transaction)? == 0 {
        return Ok(());
    }
    let mut vouchers = BTreeSet::from_iter(VOUCHERS.list(transaction)?.into_iter().map(|(voucher, _)| voucher));
    vouchers.extend(list_link_vouchers(transaction)?);
    BATCHES.delete_matching(transaction, |_, batch| !vouchers.contains(&batch.voucher))?;
    LINK_TOKENS.delete_matching(transaction, |_, (voucher, _)| !vouchers.contains(voucher)).map(drop)
}
