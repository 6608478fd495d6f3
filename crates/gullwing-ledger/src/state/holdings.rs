//! The owners of all units. A restart takes them from the certified credits, and so infers no lost payment.

use gullwing_protocol::directory::Directory;
use gullwing_protocol::genesis::Parameters;
use gullwing_protocol::signature::AccountId;

use super::State;
use crate::report::Holdings;

impl State {
    pub(super) fn report_holdings(&self, parameters: &Parameters) -> Holdings {
        let mut accounts = self.accounts.clone();
        self.registry.relays.values().for_each(|relay| accounts.add_units(relay.operator, parameters.relay_bond));
        for settlement in self.settlements.values() {
            accounts.add_units(AccountId(self.issuers[&settlement.issuer].id.0), settlement.escrow);
        }
        Holdings {
            treasury: accounts.treasury,
            totals: accounts.balances,
            escrows: self.settlements.iter().map(|(key_id, settlement)| (*key_id, settlement.escrow)).collect(),
            last_transfers: self.last_transfers.clone(),
            grant_ids: self.grant_ids.clone(),
            removed_ids: self.registry.removed_ids.clone(),
        }
    }

    /// Gives each account its total as its balance. The supply is too large until [`Self::import_holdings`] ends.
    pub(crate) fn assign_totals(&mut self, holdings: &Holdings) {
        self.accounts.treasury = holdings.treasury;
        self.accounts.balances.values_mut().for_each(|balance| *balance = 0);
        self.accounts.balances.extend(&holdings.totals);
    }

    /// Replaces every balance, once the state has all relays and keys. Each bond and escrow is taken from its owner's
    /// total, which lacks it only if `directory` is newer than `holdings`. [`Self::withdraw_units`] then finds a payer.
    pub(crate) fn import_holdings(&mut self, holdings: &Holdings, directory: &mut Directory, parameters: &Parameters) {
        self.assign_totals(holdings);
        self.last_transfers.clone_from(&holdings.last_transfers);
        self.import_grants(&holdings.grant_ids);
        self.registry.removed_ids.extend(&holdings.removed_ids);

        let mut relays = std::mem::take(&mut self.registry.relays);
        relays.retain(|id, relay| {
            !holdings.removed_ids.contains(id) && self.withdraw_units(relay.operator, parameters.relay_bond)
        });
        directory.relays.retain(|entry| relays.contains_key(&entry.node.id));
        self.registry.relays = relays;

        let mut settlements = std::mem::take(&mut self.settlements);
        for (key_id, settlement) in &mut settlements {
            let escrow = holdings.escrows.get(key_id).copied().unwrap_or(settlement.escrow);
            let is_paid = self.withdraw_units(AccountId(self.issuers[&settlement.issuer].id.0), escrow);
            settlement.escrow = if is_paid { escrow } else { 0 };
        }
        self.settlements = settlements;
    }
}
