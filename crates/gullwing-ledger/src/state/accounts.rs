//! Spendable balances and the treasury.
//!
//! Units only move, and genesis validation bounds their total, so no addition here overflows.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::genesis::Genesis;
use gullwing_protocol::signature::AccountId;

use crate::rejection::{Rejection, require_condition};

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Accounts {
    pub treasury: u64,
    pub balances: BTreeMap<AccountId, u64>,
}

impl Accounts {
    pub(crate) fn new(genesis: &Genesis) -> Self {
        let operators = genesis.directory.relays.iter().map(|relay| (relay.operator, 0));
        let balances = operators.chain(genesis.balances.iter().map(|entry| (entry.account, entry.balance))).collect();
        Self { treasury: genesis.treasury, balances }
    }

    pub(crate) fn get_balance(&self, account: AccountId) -> u64 {
        self.balances.get(&account).copied().unwrap_or(0)
    }

    pub(crate) fn add_units(&mut self, account: AccountId, amount: u64) {
        *self.balances.entry(account).or_default() += amount;
    }

    /// The caller has checked the balance with [`require_balance`].
    pub(crate) fn remove_units(&mut self, account: AccountId, amount: u64) {
        let balance = self.balances.entry(account).or_default();
        *balance = balance.checked_sub(amount).expect("the transaction's check covers the amount");
    }
}

pub(crate) fn require_balance(balance: u64, amount: u64) -> Result<(), Rejection> {
    require_condition(balance >= amount, Rejection::InsufficientBalance { balance, amount })
}
