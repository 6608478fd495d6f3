//! The precondition and the effect of each action. An action that passes its check cannot fail.

use gullwing_protocol::directory::{IssuerIndex, NodeDescriptor, OnionKey, validate_address};
use gullwing_protocol::genesis::Parameters;
use gullwing_protocol::signature::{AccountId, NodeId};
use gullwing_protocol::token::{IssuerKey, IssuerKeyId};

use super::State;
use super::accounts::require_balance;
use super::registry::Registration;
use super::settlement::{Claim, Settlement};
use crate::audit::{AuditFailure, VerifiedPart};
use crate::rejection::{Rejection, require_condition};
use crate::report::Phase;
use crate::rules::Rules;
use crate::transaction::{Action, Transaction};

/// How many epochs ahead an issuer may publish a key. Each key adds 260 bytes to the directory.
const MAX_KEY_LEAD_EPOCHS: u32 = 16;
pub(super) const CHECKED: &str = "the transaction passed its check";

fn check_address(node: &NodeDescriptor) -> Result<(), Rejection> {
    validate_address(&node.address).map_err(|error| Rejection::InvalidAddress(error.to_string()))
}

impl State {
    /// Performs every check of `transaction` that needs no cryptography.
    pub(crate) fn check_action(&self, transaction: &Transaction, parameters: &Parameters) -> Result<(), Rejection> {
        let signer = NodeId(transaction.signer);
        require_condition(self.rules.supports_action(&transaction.action), Rejection::UnsupportedAction)?;
        match &transaction.action {
            Action::RegisterRelay { node, .. } => self.check_registration(AccountId(signer.0), node, 0, parameters),
            Action::RegisterAfterRestart { node, restarted_at, .. } => {
                self.check_registration(AccountId(signer.0), node, restarted_at.0, parameters)
            }
            Action::UpdateNode { node, sequence } => self.check_update(&signer, node, *sequence),
            Action::RetireRelay { relay: id } => {
                let relay = self.registry.relays.get(id).ok_or(Rejection::UnknownRelay)?;
                require_condition(signer == *id || signer.0 == relay.operator.0, Rejection::Unauthorized)?;
                require_condition(relay.retired_at.is_none(), Rejection::AlreadyApplied)
            }
            Action::CompleteHandOver => {
                let relay = self.registry.relays.get(&signer).ok_or(Rejection::UnknownRelay)?;
                require_condition(relay.retired_at.is_some(), Rejection::Unauthorized)?;
                require_condition(relay.node.onion_key != OnionKey::WITHDRAWN, Rejection::AlreadyApplied)
            }
            Action::ReportStrandedFragments { sequence } => {
                self.registry.relays.get(&signer).ok_or(Rejection::UnknownRelay)?;
                self.check_sequence(&signer, *sequence)?;
                self.limits.check_report(&signer, self.timestamp)
            }
            Action::Attest { sequence, .. } => {
                self.committee.find_index(&signer).ok_or(Rejection::Unauthorized)?;
                self.check_sequence(&signer, *sequence)
            }
            Action::Transfer(transfer) => self.check_transfer(AccountId(signer.0), transfer),
            Action::Vote(proposal) => self.check_vote(&signer, proposal, parameters),
            Action::Reshare { round, step } => self.membership.check_step(&signer, *round, step, self.timestamp),
            Action::Beacon { round, .. } => self.beacon.check_round(*round),
            Action::FundKey { key, total_escrow, .. } => self.check_funding(&signer, key, *total_escrow, parameters),
            Action::Claim { key_id, root } => {
                self.registry.relays.get(&signer).and_then(|relay| relay.index).ok_or(Rejection::UnknownRelay)?;
                self.get_settlement(key_id)?.check_claim(&signer, root)
            }
            Action::Audit(response) => self.get_settlement(&response.key_id)?.check_response(&signer, response),
            Action::Checkpoint { previous, checkpoint } => {
                let current = self.issuer_checkpoints.get(&self.find_issuer(&signer).ok_or(Rejection::Unauthorized)?);
                require_condition(current != Some(checkpoint), Rejection::AlreadyApplied)?;
                require_condition(current == previous.as_ref(), Rejection::StaleCheckpoint)
            }
            Action::PayRevocation(payment) => {
                let settlement = self.get_settlement(&payment.token.issuer_key_id)?;
                require_condition(!self.suspended_issuers.contains(&settlement.issuer), Rejection::IssuerSuspended)?;
                self.revocations.check_payment(payment, settlement, self.timestamp, parameters)
            }
        }
    }

    pub(super) fn find_issuer(&self, id: &NodeId) -> Option<IssuerIndex> {
        self.issuers.iter().find(|(_, node)| node.id == *id).map(|(index, _)| *index)
    }

    fn get_settlement(&self, key_id: &IssuerKeyId) -> Result<&Settlement, Rejection> {
        self.settlements.get(key_id).ok_or(Rejection::UnknownIssuerKey)
    }

    fn check_sequence(&self, signer: &NodeId, sequence: u64) -> Result<(), Rejection> {
        let next_sequence = self.get_next_sequence(signer);
        require_condition(
            (next_sequence..u64::MAX).contains(&sequence),
            Rejection::StaleSequence { sequence, next_sequence },
        )
    }

    pub(super) fn check_new_node(&self, node: &NodeDescriptor) -> Result<(), Rejection> {
        let id = &node.id;
        let is_used =
            self.registry.is_id_used(id) || self.find_issuer(id).is_some() || self.committee.find_index(id).is_some();
        require_condition(!is_used, Rejection::NodeIdInUse)?;
        require_condition(self.rules < Rules::V3 || !node.onion_key.is_low_order(), Rejection::InvalidOnionKey)?;
        check_address(node)
    }

    fn check_registration(
        &self,
        operator: AccountId,
        node: &NodeDescriptor,
        sequence: u64,
        parameters: &Parameters,
    ) -> Result<(), Rejection> {
        let existing = self.registry.relays.get(&node.id);
        let is_repeated = existing.is_some_and(|relay| relay.operator == operator && relay.retired_at.is_none());
        require_condition(!is_repeated, Rejection::AlreadyApplied)?;
        self.check_new_node(node)?;
        if self.rules >= Rules::V3 {
            self.check_sequence(&node.id, sequence)?;
        }
        if self.rules >= Rules::V2 {
            self.limits.check_registration(&self.registry, operator, node)?;
        }
        require_balance(self.accounts.get_balance(operator), parameters.relay_bond)
    }

    fn check_update(&self, signer: &NodeId, node: &NodeDescriptor, sequence: u64) -> Result<(), Rejection> {
        let relay_node = self.registry.relays.get(signer).map(|relay| &relay.node);
        let current = relay_node.or_else(|| self.issuers.values().find(|issuer| issuer.id == *signer));
        let current = current.filter(|_| node.id == *signer).ok_or(Rejection::Unauthorized)?;
        check_address(node)?;
        self.check_sequence(signer, sequence)?;
        if self.rules >= Rules::V2 {
            self.limits.check_update(&self.registry, current, node, self.timestamp)?;
        }
        Ok(())
    }

    fn check_funding(
        &self,
        signer: &NodeId,
        key: &IssuerKey,
        total_escrow: u64,
        parameters: &Parameters,
    ) -> Result<(), Rejection> {
        let issuer = self.find_issuer(signer).ok_or(Rejection::Unauthorized)?;
        require_condition(!self.suspended_issuers.contains(&issuer), Rejection::IssuerSuspended)?;
        let balance = self.accounts.get_balance(AccountId(signer.0));
        let Some(settlement) = self.settlements.get(&key.compute_id()) else {
            self.check_new_key(issuer, key, parameters)?;
            let token_cost = parameters.coding.fragment_count.into();
            let is_funded = total_escrow >= token_cost || self.rules == Rules::V1;
            require_condition(is_funded, Rejection::InsufficientEscrow { escrow: total_escrow, token_cost })?;
            return require_balance(balance, total_escrow);
        };
        require_condition(settlement.issuer == issuer, Rejection::Unauthorized)?;
        require_condition(total_escrow > settlement.escrow, Rejection::AlreadyApplied)?;
        require_condition(settlement.phase == Phase::Collecting, Rejection::WrongPhase)?;
        require_balance(balance, total_escrow - settlement.escrow)
    }

    /// A settled key's epoch is no longer retained, so the key cannot be published and claimed a second time.
    fn check_new_key(&self, issuer: IssuerIndex, key: &IssuerKey, parameters: &Parameters) -> Result<(), Rejection> {
        let epoch = key.epoch;
        let first_epoch = parameters.calendar.get_oldest_retained_epoch(self.timestamp);
        let last_epoch = parameters.calendar.get_epoch(self.timestamp) + MAX_KEY_LEAD_EPOCHS;
        let is_in_range = (first_epoch..=last_epoch).contains(&epoch);
        require_condition(is_in_range, Rejection::KeyEpochOutOfRange { epoch, first_epoch, last_epoch })?;
        let is_used = self.settlements.values().any(|other| other.issuer == issuer && other.key.epoch == epoch);
        require_condition(!is_used, Rejection::KeyEpochInUse { epoch })
    }

    /// Applies a transaction that passed [`Self::check_action`]. An audit response comes with its `verdict`.
    pub(crate) fn apply_action(
        &mut self,
        transaction: &Transaction,
        verdict: Option<Result<VerifiedPart, AuditFailure>>,
        parameters: &Parameters,
    ) {
        let (signer, account) = (NodeId(transaction.signer), AccountId(transaction.signer));
        if let Action::UpdateNode { sequence, .. }
        | Action::Attest { sequence, .. }
        | Action::ReportStrandedFragments { sequence } = transaction.action
        {
            self.next_sequences.insert(signer, sequence + 1);
        }
        match &transaction.action {
            Action::RegisterRelay { node, .. } | Action::RegisterAfterRestart { node, .. } => {
                self.accounts.remove_units(account, parameters.relay_bond);
                self.registry.relays.insert(node.id, Registration::new(node.clone(), account));
            }
            Action::UpdateNode { node, .. } => {
                let relay_node = self.registry.relays.get_mut(&signer).map(|relay| &mut relay.node);
                let issuer_node = self.issuers.values_mut().find(|issuer| issuer.id == signer);
                relay_node.or(issuer_node).expect(CHECKED).clone_from(node);
                if self.rules >= Rules::V2 {
                    self.limits.record_address_change(signer, self.timestamp + parameters.calendar.epoch_duration());
                }
            }
            Action::RetireRelay { relay } => {
                self.registry.relays.get_mut(relay).expect(CHECKED).retired_at = Some(self.timestamp);
            }
            Action::CompleteHandOver => {
                self.registry.relays.get_mut(&signer).expect(CHECKED).node.onion_key = OnionKey::WITHDRAWN;
            }
            Action::ReportStrandedFragments { .. } => {
                self.limits.record_report(signer, self.timestamp + parameters.calendar.epoch_duration());
            }
            Action::Attest { changes, .. } => {
                let validator_index = self.committee.find_index(&signer).expect(CHECKED);
                self.registry.record_attestations(validator_index, changes, &mut self.beacon);
            }
            Action::Transfer(transfer) => self.apply_transfer(account, *transfer),
            Action::Vote(proposal) => self.apply_vote(&signer, proposal),
            Action::Reshare { step, .. } => self.apply_resharing_step(signer, step),
            Action::Beacon { round, signature } => {
                self.beacon.pending.remove(round);
                self.registry.draw_salts(*round, signature);
                self.settlements
                    .values_mut()
                    .for_each(|settlement| settlement.apply_beacon(*round, *signature, parameters));
            }
            Action::FundKey { key, total_escrow, .. } => {
                let unfunded = Settlement::new(self.find_issuer(&signer).expect(CHECKED), key.clone(), 0);
                let settlement = self.settlements.entry(key.compute_id()).or_insert(unfunded);
                self.accounts.remove_units(account, total_escrow - settlement.escrow);
                settlement.escrow = *total_escrow;
            }
            Action::Claim { key_id, root } => {
                self.settlements.get_mut(key_id).expect(CHECKED).claims.insert(signer, Claim::new(*root));
            }
            Action::Audit(response) => {
                let settlement = self.settlements.get_mut(&response.key_id).expect(CHECKED);
                let rules = if self.version_1_audits.contains(&response.key_id) { Rules::V1 } else { self.rules };
                settlement.record_response(&signer, response.part_index, verdict.expect(CHECKED), rules);
            }
            Action::Checkpoint { checkpoint, .. } => {
                self.issuer_checkpoints.insert(self.find_issuer(&signer).expect(CHECKED), *checkpoint);
            }
            Action::PayRevocation(payment) => {
                let key_epoch = self.get_settlement(&payment.token.issuer_key_id).expect(CHECKED).key.epoch;
                self.revocations.apply_payment(payment, key_epoch);
            }
        }
    }
}
