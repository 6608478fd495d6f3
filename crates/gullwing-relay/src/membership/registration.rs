//! Makes the ledger's record of this relay match its configuration.

use std::fmt;

use gullwing_ledger::Rejection;
use gullwing_ledger::api::get_heartbeat_interval;
use gullwing_ledger::report::{Query, RelayReport, RelayState};
use gullwing_ledger::transaction::{Action, Transaction};
use gullwing_ledger::trie::KeyPrefix;
use gullwing_protocol::signature::AccountId;
use gullwing_transport::ledger_client::LedgerError;
use serde::{Deserialize, Serialize};

use super::MembershipContext;

/// The time between checks of a registration that needs no action, in heartbeat intervals.
const IDLE_CHECK_PERIOD: u32 = 8;

/// The stage of the relay's registration.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "name", rename_all = "snake_case")]
pub enum Registration {
    /// The validators have not confirmed any stage since the relay started.
    #[default]
    Unknown,
    /// The relay registers as soon as its operator's balance covers the bond.
    AwaitingBond {
        /// The account that needs a grant.
        account: AccountId,
        /// The units that it lacks.
        missing_amount: u64,
    },
    /// Bonded, and not yet reached by enough validators.
    Probing,
    /// In use.
    Active,
    /// Not reached by enough validators.
    Inactive,
    /// Removed for good.
    Retired,
}

impl From<RelayState> for Registration {
    fn from(state: RelayState) -> Self {
        match state {
            RelayState::Probing => Self::Probing,
            RelayState::Active => Self::Active,
            RelayState::Inactive => Self::Inactive,
            RelayState::Retired => Self::Retired,
        }
    }
}

impl fmt::Display for Registration {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Unknown => formatter.write_str("unknown"),
            Self::AwaitingBond { account, missing_amount } => {
                write!(
                    formatter,
                    "awaiting a bond: ask the validators to grant {missing_amount} units to account {account}"
                )
            }
            Self::Probing => {
                formatter.write_str("registered, waiting for the validators to reach the advertised address")
            }
            Self::Active => formatter.write_str("active"),
            Self::Inactive => formatter.write_str("inactive until the validators reach the advertised address"),
            Self::Retired => formatter.write_str("retired"),
        }
    }
}

/// The relay's last known state on the ledger.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MembershipStatus {
    /// The stage of its registration.
    pub registration: Registration,
    /// The number of validators that reach it.
    pub reachable_vote_count: u32,
    /// The number of validators that it reaches.
    pub connected_validator_count: usize,
    /// The account that the ledger pays. The relay's status has it as `operator`.
    #[serde(skip)]
    pub registered_operator: Option<AccountId>,
    /// Its operator's spendable units. Absent until the ledger has reported them.
    pub operator_balance: Option<u64>,
    /// The reason that the last check failed.
    pub error: Option<String>,
}

pub(super) async fn maintain_registration(context: &MembershipContext) {
    let heartbeat_interval = get_heartbeat_interval(context.directory.borrow().parameters());
    loop {
        let is_retiring = context.retirement.is_cancelled();
        let mut status = context.status.borrow().clone();
        let result = context.reconcile_registration(is_retiring, &mut status).await;
        status.error = result.as_ref().err().map(ToString::to_string);
        status.connected_validator_count = context.ledger.count_connected_validators();
        context.publish_status(status);
        let delay = heartbeat_interval * if matches!(result, Ok(true)) { IDLE_CHECK_PERIOD } else { 1 };
        tokio::select! {
            biased;
            () = context.retirement.cancelled(), if !is_retiring => {}
            () = tokio::time::sleep(delay) => {}
        }
    }
}

impl MembershipContext {
    /// Reads the relay's record into `status` and submits any correction. Returns whether no change is expected.
    async fn reconcile_registration(
        &self,
        is_retiring: bool,
        status: &mut MembershipStatus,
    ) -> Result<bool, LedgerError> {
        let report = self.ledger.query_state(Query::Relays(KeyPrefix::from_key(self.node.id.0))).await?.relays.pop();
        let former_operator =
            std::mem::replace(&mut status.registered_operator, report.as_ref().map(|report| report.operator));
        if let Some(report) = &report {
            status.registration = report.state.into();
            status.reachable_vote_count = report.reachable_vote_count;
            status.operator_balance = Some(report.operator_balance);
            if former_operator.is_none() && report.operator.0 != self.operator_key.public_key() {
                tracing::warn!(operator = %report.operator, "operator.key is not the key of the registered operator, which keeps the bond and the credit");
            }
        } else if is_retiring {
            status.registration = Registration::Retired;
        }
        let Some(transaction) = self.build_correction(is_retiring, report) else {
            return Ok(matches!(status.registration, Registration::Active | Registration::Retired));
        };
        match self.ledger.submit_transaction(&transaction).await {
            Err(LedgerError::Rejected(Rejection::InsufficientBalance { balance, amount })) => {
                let account = AccountId(self.operator_key.public_key());
                status.registration =
                    Registration::AwaitingBond { account, missing_amount: amount.saturating_sub(balance) };
                status.operator_balance = Some(balance);
            }
            result => result?,
        }
        Ok(false)
    }

    fn build_correction(&self, is_retiring: bool, report: Option<RelayReport>) -> Option<Transaction> {
        let (node, network_id) = (self.node.clone(), self.ledger.network_id());
        let (action, key) = match report {
            None if is_retiring => return None,
            None => {
                let operator = AccountId(self.operator_key.public_key());
                (
                    Action::build_registration(node, &self.identity, operator, &self.directory.borrow()),
                    &self.operator_key,
                )
            }
            Some(report) if report.state == RelayState::Retired => return None,
            Some(_) if is_retiring => (Action::RetireRelay { relay: node.id }, &self.identity),
            Some(report) if report.node != node => {
                (Action::UpdateNode { node, sequence: report.next_sequence }, &self.identity)
            }
            Some(_) => return None,
        };
        Some(Transaction::sign(action, key, network_id))
    }

    fn publish_status(&self, status: MembershipStatus) {
        let previous = self.status.send_replace(status.clone());
        if status.registration != previous.registration {
            tracing::info!("the relay is {}", status.registration);
        }
        if let (None, Some(error)) = (previous.error, status.error) {
            tracing::warn!(error, "cannot check the registration, continuing with the cached directory");
        }
    }
}
