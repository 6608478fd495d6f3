//! What a voucher can draw, and how much of that its holders are told.
//!
//! An exact count would show each holder of a shared voucher the time and size of the others' messages.

use gullwing_protocol::request::{MAX_TOKENS_PER_REQUEST, Refusal};
use gullwing_protocol::time::{Calendar, Epoch, Timestamp};
use gullwing_protocol::voucher::Audience;

use crate::accounts::Accounts;
use crate::{VoucherId, VoucherTerms};

/// The reported quota of a public voucher falls in steps of itself divided by this.
const PUBLIC_STEP_DIVISOR: u64 = 8;

/// The state of one voucher at one time.
pub(crate) struct Quota {
    /// The tokens that it can draw now.
    pub(crate) drawable_count: u64,
    /// The refusal of a request for more.
    pub(crate) refusal: Refusal,
    /// The rest of its quota.
    pub(crate) unspent_count: u64,
    /// The current epoch.
    pub(crate) epoch: Epoch,
    /// If the voucher is shared, an upper bound on `unspent_count` that no draw of `epoch` changes.
    unspent_bound: Option<u64>,
    daily_count: Option<u64>,
}

impl Quota {
    pub(crate) fn compute(
        accounts: &Accounts,
        (voucher_id, terms): (&VoucherId, &VoucherTerms),
        calendar: &Calendar,
        now: Timestamp,
    ) -> Self {
        let (epoch, spent_count) = (calendar.get_epoch(now), accounts.get_spent_count(voucher_id));
        let unspent_count = terms.token_count.saturating_sub(spent_count);
        let (drawable_count, refusal) = match accounts.count_allowed_tokens(voucher_id, terms, epoch) {
            _ if terms.is_expired(now) => (0, Refusal::VoucherExpired),
            Some(allowed_count) if allowed_count < unspent_count => (allowed_count, Refusal::AllowanceExhausted),
            _ => (unspent_count, Refusal::VoucherExhausted),
        };
        let start_count =
            terms.token_count.saturating_sub(accounts.get_allowance_start(voucher_id, epoch).unwrap_or(spent_count));
        let unspent_bound = match (terms.audience, terms.daily_token_count) {
            (Audience::Private, None) => None,
            // The invitee subtracts its own draws, and so knows the exact quota.
            (Audience::Invitation, _) => Some(start_count),
            // Release 0.4.0 recorded a publication only as an allowance.
            (Audience::Public, _) | (Audience::Private, Some(_)) => {
                Some(round_up_quota(start_count, terms.token_count))
            }
        };
        Self { drawable_count, refusal, unspent_count, epoch, unspent_bound, daily_count: terms.daily_token_count }
    }

    /// Returns whether the spent count before each epoch's first debit is needed.
    pub(crate) fn needs_epoch_start(&self) -> bool {
        self.unspent_bound.is_some()
    }

    /// Returns `remaining_count` and `bound_epoch` of the response to a request that has debited `debit_count` tokens.
    pub(crate) fn report_remaining_count(&self, debit_count: u64) -> (u64, Option<Epoch>) {
        let remaining_count = self.drawable_count - debit_count;
        // The refusal of one request reveals a count below its size, and costs nothing.
        match self.unspent_bound.filter(|_| remaining_count >= MAX_TOKENS_PER_REQUEST as u64) {
            Some(bound) => (bound.min(self.daily_count.unwrap_or(u64::MAX)), Some(self.epoch)),
            None => (remaining_count, None),
        }
    }

    /// Returns the most tokens that the voucher can draw in a later epoch, if its allowance is what limits it now.
    pub(crate) fn report_allowance(&self) -> Option<u64> {
        let daily_count = self.daily_count.filter(|_| self.refusal == Refusal::AllowanceExhausted)?;
        Some(daily_count.min(self.unspent_bound?))
    }
}

/// Returns the least step from `token_count` downwards that is at least `unspent_count`.
fn round_up_quota(unspent_count: u64, token_count: u64) -> u64 {
    let steps = std::iter::successors(Some(token_count), |&count| {
        (count > 0).then(|| count - count.div_ceil(PUBLIC_STEP_DIVISOR))
    });
    steps.take_while(|&count| count >= unspent_count).last().unwrap_or(token_count)
}
