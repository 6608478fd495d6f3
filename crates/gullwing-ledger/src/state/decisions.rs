//! The precondition and the effect of each decision of a quorum.

use gullwing_protocol::directory::{IssuerIndex, validate_address};
use gullwing_protocol::genesis::Parameters;
use gullwing_protocol::key_recovery::RecoverySettings;
use gullwing_protocol::signature::{NodeId, is_public_key};

use super::State;
use super::accounts::require_balance;
use super::actions::CHECKED;
use crate::rejection::{Rejection, require_condition};
use crate::rules::Rules;
use crate::transaction::{Decision, MAX_MIRROR_COUNT};

impl State {
    fn check_id(&self, id: NodeId) -> Result<(), Rejection> {
        require_condition(self.rules < Rules::V3 || is_public_key(&id.0), Rejection::InvalidId(id.to_string()))
    }

    /// Returns whether a later decision has replaced the effect of the decided `decision`.
    pub(super) fn is_superseded(&self, decision: &Decision) -> bool {
        let is_suspended = |id| self.find_issuer(id).is_some_and(|index| self.suspended_issuers.contains(&index));
        match decision {
            Decision::SuspendIssuer(id) => !is_suspended(id),
            Decision::ResumeIssuer(id) => is_suspended(id),
            Decision::SetMirrors(mirrors) => self.mirrors != *mirrors,
            Decision::SetRecoveryQuorum(quorum) => self.recovery.as_ref().is_none_or(|other| other.quorum != *quorum),
            Decision::SetRelayLimit { operator, relay_count } => self.limits.get_relay_limit(*operator) != *relay_count,
            Decision::AdmitIssuer(_)
            | Decision::Grant { .. }
            | Decision::EjectRelay(_)
            | Decision::ChangeCommittee(_)
            | Decision::Restart => false,
        }
    }

    pub(super) fn check_decision(&self, decision: &Decision, parameters: &Parameters) -> Result<(), Rejection> {
        match decision {
            Decision::AdmitIssuer(node) => self.check_id(node.id).and_then(|()| self.check_new_node(node)),
            Decision::Grant { account, amount } => {
                self.check_id(NodeId(account.0))?;
                require_balance(self.accounts.treasury, *amount)
            }
            Decision::SuspendIssuer(id) | Decision::ResumeIssuer(id) => {
                self.find_issuer(id).map(drop).ok_or(Rejection::UnknownIssuer)
            }
            Decision::ChangeCommittee(change) => self.check_committee_change(change),
            Decision::Restart => Ok(()),
            Decision::SetMirrors(mirrors) => {
                require_condition(mirrors.len() <= MAX_MIRROR_COUNT, Rejection::TooManyMirrors)?;
                let result = mirrors.iter().try_for_each(|mirror| validate_address(&mirror.address));
                result.map_err(|error| Rejection::InvalidAddress(error.to_string()))
            }
            Decision::SetRecoveryQuorum(quorum) => {
                quorum.validate(parameters).map_err(|error| Rejection::InvalidRecoveryQuorum(error.to_string()))
            }
            Decision::EjectRelay(id) => self.registry.relays.get(id).map(drop).ok_or(Rejection::UnknownRelay),
            Decision::SetRelayLimit { operator, .. } => {
                self.accounts.balances.get(operator).map(drop).ok_or(Rejection::UnknownAccount)
            }
        }
    }

    /// Applies a decision that passed [`Self::check_decision`].
    pub(super) fn apply_decision(&mut self, decision: &Decision) {
        match decision {
            Decision::AdmitIssuer(node) => {
                let index = IssuerIndex(self.issuers.keys().last().map_or(0, |index| index.0 + 1));
                self.issuers.insert(index, node.clone());
            }
            Decision::Grant { account, amount } => {
                self.accounts.treasury -= amount;
                self.accounts.add_units(*account, *amount);
            }
            Decision::SuspendIssuer(id) => {
                self.suspended_issuers.insert(self.find_issuer(id).expect(CHECKED));
            }
            Decision::ResumeIssuer(id) => {
                self.suspended_issuers.remove(&self.find_issuer(id).expect(CHECKED));
            }
            Decision::ChangeCommittee(change) => self.membership.apply_change(change, self.timestamp),
            Decision::Restart => self.apply_restart(),
            Decision::SetMirrors(mirrors) => self.mirrors.clone_from(mirrors),
            Decision::SetRecoveryQuorum(quorum) => {
                let recoveries = self.recovery.take().map(|settings| settings.recoveries).unwrap_or_default();
                self.recovery = Some(RecoverySettings { quorum: quorum.clone(), recoveries });
            }
            Decision::EjectRelay(id) => {
                self.registry.relays.get_mut(id).expect(CHECKED).retired_at.get_or_insert(self.timestamp);
            }
            Decision::SetRelayLimit { operator, relay_count } => {
                self.limits.set_relay_limit(*operator, *relay_count);
            }
        }
    }
}
