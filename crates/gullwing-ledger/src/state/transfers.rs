//! Payments between accounts. The state keeps only each account's last one, whose nonce makes the earlier ones stale.

use gullwing_protocol::signature::{AccountId, NodeId};

use super::State;
use super::accounts::require_balance;
use crate::rejection::{Rejection, require_condition};
use crate::transaction::Transfer;

impl State {
    pub(super) fn check_transfer(&self, payer: AccountId, transfer: &Transfer) -> Result<(), Rejection> {
        if let Some(last) = self.last_transfers.get(&payer) {
            require_condition(last != transfer, Rejection::AlreadyApplied)?;
            require_condition(last.nonce < transfer.nonce, Rejection::StaleNonce { last_nonce: last.nonce })?;
        }
        require_condition(transfer.amount > 0 && transfer.recipient != payer, Rejection::EmptyTransfer)?;
        // A suspension also keeps the thief of an issuer's key from its balance.
        let payer_issuer = self.find_issuer(&NodeId(payer.0));
        require_condition(
            payer_issuer.is_none_or(|index| !self.suspended_issuers.contains(&index)),
            Rejection::IssuerSuspended,
        )?;
        // Only the validators create accounts, so a mistyped recipient loses nothing, and no flood enlarges the state.
        let is_known = self.accounts.balances.contains_key(&transfer.recipient)
            || self.find_issuer(&NodeId(transfer.recipient.0)).is_some();
        require_condition(is_known, Rejection::UnknownAccount)?;
        require_balance(self.accounts.get_balance(payer), transfer.amount)
    }

    pub(super) fn apply_transfer(&mut self, payer: AccountId, transfer: Transfer) {
        self.accounts.remove_units(payer, transfer.amount);
        self.accounts.add_units(transfer.recipient, transfer.amount);
        self.last_transfers.insert(payer, transfer);
    }
}
