//! The restart from an older state. It keeps what stored messages depend on: each relay's position in the draw, and
//! each issuer key.

use gullwing_protocol::directory::{Directory, IssuerEntry};
use gullwing_protocol::genesis::Parameters;
use gullwing_protocol::signature::AccountId;

use super::State;
use super::settlement::Settlement;

impl State {
    /// No counter increases as fast as the time in milliseconds, so that exceeds every number in a lost block.
    pub(crate) fn apply_restart(&mut self) {
        self.restarted_at = self.timestamp;
        self.height = self.height.max(self.timestamp.0);
        self.beacon.skip_rounds(self.timestamp.0);
        self.membership.skip_rounds(self.timestamp);
    }

    /// Adopts the content of a `directory` that a lost block published. Removes each relay from it whose bond
    /// [`Self::withdraw_units`] cannot pay.
    pub(crate) fn import_directory(&mut self, directory: &mut Directory, parameters: &Parameters) {
        self.suspended_issuers.clone_from(&directory.settings.suspended_issuers);
        self.mirrors.clone_from(&directory.settings.mirrors);
        for issuer in &directory.issuers {
            self.import_issuer(issuer, parameters);
        }
        directory.relays.retain(|relay| {
            self.registry.relays.contains_key(&relay.node.id)
                || self.withdraw_units(relay.operator, parameters.relay_bond)
        });
        self.registry.import_entries(&directory.relays, self.membership.members.len());
    }

    /// Returns the bond of each relay for which the newest `directory` cannot show whether a lost block retired it. A relay
    /// that has not retired registers again by itself.
    pub(crate) fn cancel_unlisted_registrations(&mut self, directory: &Directory, parameters: &Parameters) {
        for operator in self.registry.remove_unlisted_relays(directory) {
            self.accounts.add_units(operator, parameters.relay_bond);
        }
    }

    /// A directory has only the sum of an issuer's escrows, so the missing keys get equal parts of what is missing.
    fn import_issuer(&mut self, issuer: &IssuerEntry, parameters: &Parameters) {
        self.issuers.insert(issuer.index, issuer.node.clone());
        let (mut missing_key_count, mut missing_escrow) = (0, issuer.escrow);
        for key in &issuer.keys {
            match self.settlements.get(&key.compute_id()) {
                Some(settlement) => missing_escrow = missing_escrow.saturating_sub(settlement.escrow),
                None => missing_key_count += 1,
            }
        }
        let account = AccountId(issuer.node.id.0);
        let equal_part = missing_escrow.min(self.accounts.get_balance(account)) / u64::max(missing_key_count, 1);
        for key in &issuer.keys {
            let current_escrow = self.settlements.get(&key.compute_id()).map(|settlement| settlement.escrow);
            // A key is listed only with the escrow of one token.
            let escrow = current_escrow.unwrap_or(equal_part).max(parameters.coding.fragment_count.into());
            if self.withdraw_units(account, escrow - current_escrow.unwrap_or(0)) {
                let unfunded = Settlement::new(issuer.index, key.clone(), 0);
                self.settlements.entry(key.compute_id()).or_insert(unfunded).escrow = escrow;
            }
        }
    }

    /// Takes `amount` from `account`, or else from where a lost block can have paid it: the treasury, or an issuer.
    /// Returns whether one of them had that much.
    fn withdraw_units(&mut self, account: AccountId, amount: u64) -> bool {
        if self.accounts.get_balance(account) < amount && self.accounts.treasury >= amount {
            self.accounts.treasury -= amount;
            return true;
        }
        let mut payers = [account].into_iter().chain(self.issuers.values().map(|node| AccountId(node.id.0)));
        let payer = payers.find(|payer| self.accounts.get_balance(*payer) >= amount);
        payer.inspect(|payer| self.accounts.remove_units(*payer, amount)).is_some()
    }
}
