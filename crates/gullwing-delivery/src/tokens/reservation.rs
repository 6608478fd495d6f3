//! The choice of tokens for a seal, which happens before the transaction that spends them.

use gullwing_protocol::time::Epoch;
use gullwing_protocol::token::{SpendableToken, TokenId};
use gullwing_runtime::blocking::run_blocking;
use gullwing_runtime::store::{StoreError, Transaction};

use super::{LINK_TOKENS, TOKENS, TokenError, TokenWallet, delete_expired_tokens, list_valid_tokens};

/// Tokens that no other task of this client chooses until this is dropped. Another process still can, so whatever
/// they sign must be discarded unless [`Reservation::spend_tokens`] is committed.
pub(crate) struct Reservation<'a> {
    wallet: &'a TokenWallet,
    ids: Vec<TokenId>,
    pub tokens: Vec<SpendableToken>,
}

impl TokenWallet {
    /// Removes `token_count` valid tokens from the store and returns them. Vouchers are redeemed only if it has too few.
    pub async fn take_tokens(&self, token_count: usize) -> Result<Vec<SpendableToken>, TokenError> {
        loop {
            self.prefetch(token_count).await?;
            if let Some(reservation) = self.reserve_tokens(self.router.get_current_epoch(), token_count)?
                && self.store.write(|transaction| reservation.spend_tokens(transaction))?
            {
                return Ok(reservation.tokens.clone());
            }
        }
    }

    /// Reserves the `token_count` oldest tokens that are valid for `epoch`, or none if fewer are available.
    pub(crate) fn reserve_tokens(
        &self,
        epoch: Epoch,
        token_count: usize,
    ) -> Result<Option<Reservation<'_>>, StoreError> {
        let (directory, mut reserved_ids) = (self.router.get_directory(), self.shared.reserved_ids.lock());
        loop {
            let limit = reserved_ids.len() + token_count;
            let records = self
                .store
                .read(|transaction| list_valid_tokens(transaction, &directory, epoch, self.link_voucher, limit))?;
            if records.len() < token_count {
                return Ok(None);
            }
            let (ids, tokens): (Vec<_>, Vec<_>) =
                records.into_iter().filter(|(id, _)| !reserved_ids.contains(id)).take(token_count).unzip();
            if ids.len() == token_count {
                reserved_ids.extend(&ids);
                return Ok(Some(Reservation { wallet: self, ids, tokens }));
            }
            // A reservation is never held across an await, so another thread is about to end one.
            run_blocking(|| self.shared.reservation_ends.wait(&mut reserved_ids));
        }
    }
}

impl Reservation<'_> {
    /// Deletes the tokens from the store. Returns false, and deletes none, if another process has spent one.
    pub(crate) fn spend_tokens(&self, transaction: &mut dyn Transaction) -> Result<bool, StoreError> {
        for id in &self.ids {
            if !TOKENS.contains(transaction, id)? && !LINK_TOKENS.contains(transaction, id)? {
                return Ok(false);
            }
        }
        for id in &self.ids {
            if !TOKENS.delete(transaction, id)? {
                LINK_TOKENS.delete(transaction, id)?;
            }
        }
        delete_expired_tokens(transaction, &self.wallet.router.get_directory()).map(|()| true)
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.wallet.shared.reserved_ids.lock().retain(|id| !self.ids.contains(id));
        self.wallet.shared.reservation_ends.notify_all();
    }
}
