//! The restart from an older state. It keeps what stored messages depend on: each relay's position in the draw, and
//! each issuer key. It also keeps what relays cannot repeat: payments and retirements.

use std::collections::BTreeMap;

use gullwing_protocol::directory::{Directory, IssuerEntry, IssuerIndex};
use gullwing_protocol::genesis::Parameters;
use gullwing_protocol::signature::AccountId;
use gullwing_protocol::time::{Epoch, Timestamp};

use super::State;
use super::settlement::{Settlement, get_claim_opening};
use crate::report::{CertifiedCredits, StateSummary};
use crate::rules::Rules;

impl State {
    /// No counter increases as fast as the time in milliseconds, so that exceeds every number in a lost block.
    pub(crate) fn apply_restart(&mut self) {
        self.restarted_at = self.timestamp;
        self.height = self.height.max(self.timestamp.0);
        self.beacon.skip_rounds(self.timestamp.0);
        self.membership.skip_rounds(self.timestamp);
    }

    /// Makes each sequence that a relay or issuer used in a lost block stale, since the directory keeps its effect.
    pub(crate) fn skip_sequences(&mut self) {
        for id in self.registry.relays.keys().chain(self.issuers.values().map(|node| &node.id)) {
            let sequence = self.next_sequences.entry(*id).or_default();
            *sequence = self.restarted_at.0.max(*sequence);
        }
    }

    /// Adopts the issuers and settings of a `directory` that a lost block published.
    pub(crate) fn import_issuers(&mut self, directory: &Directory, restart_time: Timestamp, parameters: &Parameters) {
        self.suspended_issuers.clone_from(&directory.settings.suspended_issuers);
        self.mirrors.clone_from(&directory.settings.mirrors);
        self.recovery.clone_from(&directory.settings.recovery);
        for issuer in &directory.issuers {
            self.import_issuer(issuer, restart_time, parameters);
        }
    }

    /// Ends the settlements that lost blocks ended, and pays each relay and issuer what `credits` has in excess of this
    /// state.
    pub(crate) fn repeat_payments(&mut self, credits: &CertifiedCredits, parameters: &Parameters) {
        // A key that was published after `credits` is not in it either.
        let settled = self.settlements.extract_if(.., |key_id, settlement| {
            !credits.report.unsettled_keys.contains(key_id)
                && get_claim_opening(parameters, settlement.key.epoch) <= credits.summary().timestamp
        });
        let mut ended_escrows = BTreeMap::<_, u64>::new();
        for (_, settlement) in settled {
            self.accounts.treasury += settlement.escrow;
            *ended_escrows.entry(settlement.issuer).or_default() += settlement.escrow;
        }
        for (id, credit) in &credits.report.relays {
            if !self.registry.removed_ids.contains(id) {
                let paid_credit = self.registry.relays.get(id).map_or(0, |relay| relay.settled_credit);
                let amount = self.collect_units(credit.settled_credit.saturating_sub(paid_credit));
                self.accounts.add_units(credit.operator, amount);
            }
            if let Some(relay) = self.registry.relays.get_mut(id) {
                relay.import_credit(credit);
            }
        }
        if self.rules >= Rules::V4 {
            for (issuer, escrow) in ended_escrows {
                let amount = self.count_missing_units(issuer, credits.summary());
                self.refund_issuer(issuer, amount.min(escrow).min(self.accounts.treasury));
            }
        }
    }

    /// Returns by how much the balance and escrow of `issuer` in `summary` exceed those in this state.
    fn count_missing_units(&self, issuer: IssuerIndex, summary: &StateSummary) -> u64 {
        let balances = summary.issuers.iter().filter(|report| report.index == issuer).map(|report| report.balance);
        let escrows = summary.settlements.iter().filter(|key| key.issuer == issuer).map(|key| key.escrow);
        let own_escrows = self.settlements.values().filter(|key| key.issuer == issuer).map(|key| key.escrow);
        let own_balance = self.accounts.get_balance(AccountId(self.issuers[&issuer].id.0));
        balances.chain(escrows).sum::<u64>().saturating_sub(own_balance + own_escrows.sum::<u64>())
    }

    /// Takes up to `amount` from the treasury, and then from the issuers, to which lost escrow has returned. Returns the
    /// units taken.
    fn collect_units(&mut self, amount: u64) -> u64 {
        let mut total = amount.min(self.accounts.treasury);
        self.accounts.treasury -= total;
        for account in self.issuers.values().map(|node| AccountId(node.id.0)) {
            let part = self.accounts.get_balance(account).min(amount - total);
            self.accounts.remove_units(account, part);
            total += part;
        }
        total
    }

    /// Adopts each relay's total and retirement and each issuer's checkpoint, after [`Self::repeat_payments`] and
    /// [`Self::import_relays`].
    pub(crate) fn import_credits(&mut self, credits: &CertifiedCredits) {
        for (id, credit) in &credits.report.relays {
            if let Some(relay) = self.registry.relays.get_mut(id) {
                relay.import_credit(credit);
            } else if credit.retired_at.is_some() && self.registry.removed_ids.insert(*id) {
                self.removed_relays.insert(*id, *credit);
            }
        }
        for issuer in &credits.summary().issuers {
            if self.issuers.get(&issuer.index).is_some_and(|node| node.id == issuer.node.id) {
                self.issuer_checkpoints.extend(issuer.checkpoint.map(|checkpoint| (issuer.index, checkpoint)));
            }
        }
    }

    /// Adopts the relays of a `directory` that a lost block published. Removes each relay from it whose bond
    /// [`Self::withdraw_units`] cannot pay.
    pub(crate) fn import_relays(&mut self, directory: &mut Directory, parameters: &Parameters) {
        // A returned bond may have paid for another relay.
        self.return_bonds(directory, parameters);
        directory.relays.retain(|relay| {
            self.registry.relays.contains_key(&relay.node.id)
                || self.withdraw_units(relay.operator, parameters.relay_bond)
        });
        // Every operator has an account, even if another one has paid its bond.
        directory.relays.iter().for_each(|relay| self.accounts.add_units(relay.operator, 0));
        self.registry.import_entries(&directory.relays, self.membership.members.len());
    }

    /// Returns the bond of each relay for which the newest `directory` cannot show whether a lost block retired it. A relay
    /// that has not retired registers again by itself.
    pub(crate) fn cancel_unlisted_registrations(&mut self, directory: &Directory, parameters: &Parameters) {
        for operator in self.registry.remove_unlisted_relays(directory) {
            self.accounts.add_units(operator, parameters.relay_bond);
        }
    }

    /// A directory has only the sum of an issuer's escrows, and escrow returns only at its settlement. So a key that is unexpired at
    /// `restart_time` gets the minimum, and its issuer restores the exact amount. A missing key that it cannot fund,
    /// after expiry or suspension, gets the mean of the keys that the lost blocks can have funded.
    fn import_issuer(&mut self, issuer: &IssuerEntry, restart_time: Timestamp, parameters: &Parameters) {
        self.issuers.insert(issuer.index, issuer.node.clone());
        let is_expired =
            |epoch: Epoch| epoch + parameters.token_lifetime_epochs <= parameters.calendar.get_epoch(restart_time);
        let is_suspended = self.suspended_issuers.contains(&issuer.index);
        let (mut funded_key_count, mut missing_escrow) = (0, issuer.escrow);
        for key in &issuer.keys {
            let settlement = self.settlements.get(&key.compute_id());
            missing_escrow = missing_escrow.saturating_sub(settlement.map_or(0, |settlement| settlement.escrow));
            let was_superseded = key.epoch < parameters.calendar.get_epoch(self.timestamp);
            funded_key_count += u64::from(settlement.is_none() || !was_superseded);
        }
        let account = AccountId(issuer.node.id.0);
        let equal_part = missing_escrow.min(self.accounts.get_balance(account)) / u64::max(funded_key_count, 1);
        for key in &issuer.keys {
            let current_escrow = self.settlements.get(&key.compute_id()).map(|settlement| settlement.escrow);
            let estimate = if is_suspended || is_expired(key.epoch) { equal_part } else { 0 };
            // A key is listed only with the escrow of one token.
            let escrow = current_escrow.unwrap_or(estimate).max(parameters.coding.fragment_count.into());
            if self.withdraw_units(account, escrow - current_escrow.unwrap_or(0)) {
                let unfunded = Settlement::new(issuer.index, key.clone(), 0);
                self.settlements.entry(key.compute_id()).or_insert(unfunded).escrow = escrow;
            }
        }
    }

    /// Takes `amount` from `account`, or else from where a lost block can have paid it: the treasury, or an issuer.
    /// Returns whether one of them had that much.
    pub(super) fn withdraw_units(&mut self, account: AccountId, amount: u64) -> bool {
        if self.accounts.get_balance(account) < amount && self.accounts.treasury >= amount {
            self.accounts.treasury -= amount;
            return true;
        }
        let mut payers = [account].into_iter().chain(self.issuers.values().map(|node| AccountId(node.id.0)));
        let payer = payers.find(|payer| self.accounts.get_balance(*payer) >= amount);
        payer.inspect(|payer| self.accounts.remove_units(*payer, amount)).is_some()
    }
}
