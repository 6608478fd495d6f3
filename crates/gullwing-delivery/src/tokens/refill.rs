//! How many tokens a client holds in advance.

use std::time::Duration;

use tokio::time::Instant;

use super::{TOKENS, TokenError, TokenWallet, VOUCHERS};

/// The number of tokens that a refill provides: about half a day of typical use.
pub(crate) const MAX_PREFETCH_COUNT: u64 = 32;
/// The number of tokens that a refill provides to a program that sends continuously.
pub(super) const MAX_BURST_PREFETCH_COUNT: u64 = 512;
/// A refill that is needed this soon after the last one provides twice as many tokens.
const BURST_INTERVAL: Duration = Duration::from_secs(1);
/// A refill takes at most the remaining quota divided by this, because tokens expire and a quota does not.
const PREFETCH_QUOTA_DIVISOR: u64 = 8;

#[derive(Clone, Copy)]
pub(super) struct Refill {
    end_time: Instant,
    max_count: u64,
}

impl TokenWallet {
    /// Prefetches tokens if few are left. Otherwise it sends nothing.
    pub async fn refill(&self) -> Result<(), TokenError> {
        let recent_refill = self.shared.last_refill.lock().filter(|refill| refill.end_time.elapsed() < BURST_INTERVAL);
        let last_count = recent_refill.map_or(MAX_PREFETCH_COUNT, |refill| refill.max_count);
        let vouchers = self.store.read(|transaction| VOUCHERS.list(transaction))?;
        let max_quota = vouchers.iter().map(|(_, quota)| quota.unwrap_or(u64::MAX)).fold(0, u64::saturating_add);
        let sufficient_count = get_target_count(last_count, max_quota).div_ceil(2);
        // This runs after every send. Right after a refill, counting the records avoids decrypting the whole stock.
        let token_count = match recent_refill {
            Some(_) => self.store.read(|transaction| TOKENS.count(transaction))?,
            None => self.count_tokens(sufficient_count)?,
        };
        if token_count >= sufficient_count {
            return Ok(());
        }
        let max_count = if recent_refill.is_some() { MAX_BURST_PREFETCH_COUNT.min(2 * last_count) } else { last_count };
        self.redeem_vouchers(&self.shared.redemption_lock, None, sufficient_count, |quota| {
            get_target_count(max_count, quota)
        })
        .await?;
        *self.shared.last_refill.lock() = Some(Refill { end_time: Instant::now(), max_count });
        Ok(())
    }
}

fn get_target_count(max_count: u64, quota: u64) -> usize {
    max_count.min(quota / PREFETCH_QUOTA_DIVISOR) as usize
}
