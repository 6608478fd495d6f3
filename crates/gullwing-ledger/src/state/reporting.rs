//! The translation of the state into a [`StateReport`].

use gullwing_protocol::directory::{Directory, DirectoryView};
use gullwing_protocol::genesis::Parameters;
use gullwing_protocol::signature::AccountId;

use super::State;
use super::registry::Registration;
use crate::report::{
    AccountRole, BalanceReport, CreditReport, IssuerReport, RelayReport, SettlementReport, StateReport, StateSummary,
};
use crate::rules::Rules;

impl State {
    pub(crate) fn build_report(&self, view: &DirectoryView) -> StateReport {
        let directory = view.directory();
        let issuers = self.issuers.iter().map(|(&index, node)| IssuerReport {
            index,
            node: node.clone(),
            balance: self.accounts.get_balance(AccountId(node.id.0)),
            next_sequence: self.get_next_sequence(&node.id),
            is_suspended: self.suspended_issuers.contains(&index),
            checkpoint: self.issuer_checkpoints.get(&index).copied(),
        });
        let summary = StateSummary {
            height: self.height,
            timestamp: self.timestamp,
            directory_version: directory.version,
            supply: self.compute_supply(view.parameters()),
            treasury: self.accounts.treasury,
            active_relay_count: directory.relays.iter().filter(|relay| relay.is_active()).count() as u32,
            issuers: issuers.collect(),
            settlements: self.report_settlements(),
        };
        let relays = self.registry.relays.values().map(|relay| self.report_relay(relay, directory));
        StateReport::new(
            summary,
            self.report_balances(view.parameters()),
            self.report_committee(),
            self.report_credits(view.parameters()),
            relays,
        )
    }

    fn report_credits(&self, parameters: &Parameters) -> CreditReport {
        let credits = self.registry.relays.iter().map(|(id, relay)| (*id, relay.report_credit()));
        let credits = credits.filter(|(_, credit)| credit.settled_credit > 0 || credit.retired_at.is_some());
        CreditReport {
            unsettled_keys: self.settlements.keys().copied().collect(),
            relays: credits.chain(self.removed_relays.clone()).collect(),
            holdings: (self.rules >= Rules::V5).then(|| self.report_holdings(parameters)),
        }
    }

    fn report_settlements(&self) -> Vec<SettlementReport> {
        let reports = self.settlements.iter().map(|(&key_id, settlement)| SettlementReport {
            key_id,
            issuer: settlement.issuer,
            epoch: settlement.key.epoch,
            escrow: settlement.escrow,
            phase: settlement.phase,
            claim_count: settlement.claims.len() as u32,
        });
        let mut reports: Vec<_> = reports.collect();
        reports.sort_by_key(|report| (report.epoch, report.issuer));
        reports
    }

    fn report_relay(&self, relay: &Registration, directory: &Directory) -> RelayReport {
        let id = &relay.node.id;
        let open_claims =
            self.settlements.iter().filter_map(|(key_id, settlement)| settlement.report_claim(*key_id, id));
        RelayReport {
            node: relay.node.clone(),
            operator: relay.operator,
            index: relay.index,
            class: self.registry.assignments.get(&relay.operator).map(|&(class, _)| class),
            state: relay.get_state(directory),
            reachable_vote_count: relay.reachable_votes.len() as u32,
            next_sequence: self.get_next_sequence(id),
            operator_balance: self.accounts.get_balance(relay.operator),
            settled_credit: relay.settled_credit,
            claims: relay.settled_claims.iter().copied().chain(open_claims).collect(),
        }
    }

    fn report_balances(&self, parameters: &Parameters) -> Vec<BalanceReport> {
        let build_report = |account, role, balance| BalanceReport { account, role, balance, last_transfer: None };
        let treasury = build_report("treasury".to_owned(), AccountRole::Treasury, self.accounts.treasury);
        let accounts = self.accounts.balances.iter().map(|(account, &balance)| {
            let is_issuer = self.issuers.values().any(|node| node.id.0 == account.0);
            let role = if is_issuer { AccountRole::Issuer } else { AccountRole::Operator };
            let last_transfer = self.last_transfers.get(account).copied();
            BalanceReport { account: account.to_string(), role, balance, last_transfer }
        });
        let escrows =
            self.settlements.iter().map(|(id, key)| build_report(id.to_string(), AccountRole::Escrow, key.escrow));
        let bonds = self
            .registry
            .relays
            .keys()
            .map(|id| build_report(id.to_string(), AccountRole::Bond, parameters.relay_bond));
        [treasury].into_iter().chain(accounts).chain(escrows).chain(bonds).collect()
    }
}
