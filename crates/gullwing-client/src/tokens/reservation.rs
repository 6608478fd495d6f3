//! The choice of tokens for a seal, which happens before the transaction that spends them.

use gullwing_protocol::message::MessageId;
use gullwing_protocol::time::Epoch;
use gullwing_protocol::token::{SpendableToken, TokenId};

use super::{TOKENS, TokenWallet, delete_expired_tokens, list_valid_tokens};
use crate::store::{StoreError, Transaction, run_blocking};

/// Tokens that no other task of this client chooses until this is dropped. Another process still can, so whatever
/// they sign must be discarded unless [`Reservation::spend_tokens`] is committed.
pub(crate) struct Reservation<'a> {
    wallet: &'a TokenWallet,
    ids: Vec<TokenId>,
    pub tokens: Vec<SpendableToken>,
}

/// Keeps the other messages of this client from being sealed, from the arrival of a link voucher's tokens until the
/// message `id` is sealed or this is dropped.
pub(crate) struct StockLock<'a> {
    wallet: &'a TokenWallet,
    id: MessageId,
}

impl Drop for StockLock<'_> {
    fn drop(&mut self) {
        self.wallet.unlock_stock(self.id);
    }
}

impl TokenWallet {
    /// Gives the message `id` the tokens that are redeemed next.
    pub(crate) async fn lock_stock(&self, id: MessageId) -> StockLock<'_> {
        while !self.shared.lock_owner.send_if_modified(|owner| owner.get_or_insert((id, false)).0 == id) {
            self.shared.lock_owner.subscribe().wait_for(Option::is_none).await.ok();
        }
        StockLock { wallet: self, id }
    }

    pub(crate) fn unlock_stock(&self, id: MessageId) {
        self.shared.lock_owner.send_if_modified(|owner| owner.take_if(|(owner_id, _)| *owner_id == id).is_some());
    }

    pub(super) fn record_link_tokens(&self) {
        self.shared.lock_owner.send_modify(|owner| *owner = owner.map(|(id, _)| (id, true)));
    }

    /// Returns once the stock has no tokens for the [`StockLock`] of a message other than `id`.
    pub(crate) async fn wait_for_stock(&self, id: MessageId) {
        self.shared
            .lock_owner
            .subscribe()
            .wait_for(|owner| owner.is_none_or(|(owner_id, has_tokens)| owner_id == id || !has_tokens))
            .await
            .ok();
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
            let records = self.store.read(|transaction| list_valid_tokens(transaction, &directory, epoch, limit))?;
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
            if !TOKENS.contains(transaction, id)? {
                return Ok(false);
            }
        }
        self.ids.iter().try_for_each(|id| TOKENS.delete(transaction, id).map(drop))?;
        delete_expired_tokens(transaction, &self.wallet.router.get_directory()).map(|()| true)
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.wallet.shared.reserved_ids.lock().retain(|id| !self.ids.contains(id));
        self.wallet.shared.reservation_ends.notify_all();
    }
}
