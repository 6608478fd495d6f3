//! What a relay reports to its operator.

use std::sync::Arc;

use gullwing_protocol::directory::{DirectoryView, OperatorClass};
use gullwing_protocol::signature::{AccountId, NodeId};
use gullwing_runtime::ledger_health::{LedgerHealth, LedgerMetrics};
use gullwing_runtime::monitoring::Monitor;
use prometheus_client::registry::Registry;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use crate::claims::ClaimsStatus;
use crate::host_health::HostHealth;
use crate::membership::MembershipStatus;
use crate::replication::CatchUpStatus;
use crate::store::{Store, StoreStatistics};

/// Whether a relay serves, or else the reason that it does not.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RelayState {
    /// It is active in the directory and answers every request.
    Serving,
    /// It has started and may lack fragments or tombstones.
    CatchingUp,
    /// The directory does not list it.
    Unregistered,
    /// The directory lists it as inactive, so clients do not choose it.
    Inactive,
    /// It is handing its fragments over.
    Retiring,
}

impl RelayState {
    /// Returns the state in words.
    pub fn description(self) -> &'static str {
        match self {
            Self::Serving => "serving",
            Self::CatchingUp => "catching up with its peers",
            Self::Unregistered => "not in the directory",
            Self::Inactive => "inactive in the directory",
            Self::Retiring => "retiring",
        }
    }
}

/// The body of `/status`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RelayStatus {
    /// The relay's identity.
    pub id: NodeId,
    /// The account that the ledger pays, or that of `operator.key` before the registration.
    pub operator: AccountId,
    /// The version of the software.
    pub version: String,
    /// Whether it serves.
    pub state: RelayState,
    /// The faults of its disk and clock. Each makes `/health` fail.
    #[serde(default)]
    pub faults: Vec<String>,
    /// Its operator's class, once it is registered.
    pub class: Option<OperatorClass>,
    /// The address that the directory lists.
    pub address: Option<String>,
    /// The newest directory version that it has.
    pub directory_version: u64,
    /// Whether the ledger runs, and how long messaging lasts without it.
    #[serde(default)]
    pub ledger: LedgerHealth,
    /// The content of its store.
    pub storage: StoreStatistics,
    /// Its registration and reachability.
    pub membership: MembershipStatus,
    /// Its receipts, claims and credit.
    pub claims: ClaimsStatus,
}

pub(crate) struct RelayMonitor {
    pub(crate) id: NodeId,
    pub(crate) operator: AccountId,
    pub(crate) health: Arc<HostHealth>,
    pub(crate) ledger_metrics: LedgerMetrics,
    pub(crate) registry: Registry,
    pub(crate) store: Arc<dyn Store>,
    pub(crate) directory: watch::Receiver<Arc<DirectoryView>>,
    pub(crate) membership: watch::Receiver<MembershipStatus>,
    pub(crate) claims: watch::Receiver<ClaimsStatus>,
    pub(crate) catch_up: CatchUpStatus,
    pub(crate) retirement: CancellationToken,
}

impl RelayMonitor {
    fn get_ledger_health(&self) -> LedgerHealth {
        LedgerHealth::new(&self.directory.borrow(), None, self.health.clock.get_steady_time())
    }

    fn get_state(&self) -> RelayState {
        match self.directory.borrow().find_relay(&self.id) {
            _ if self.retirement.is_cancelled() => RelayState::Retiring,
            None => RelayState::Unregistered,
            Some(entry) if !entry.is_active() => RelayState::Inactive,
            Some(_) if !self.catch_up.is_complete() => RelayState::CatchingUp,
            Some(_) => RelayState::Serving,
        }
    }
}

impl Monitor for RelayMonitor {
    fn check_health(&self) -> Result<(), String> {
        let faults = self.health.list_faults();
        match self.get_state() {
            _ if !faults.is_empty() => Err(faults.join("; ")),
            RelayState::Serving => Ok(()),
            state => Err(format!("the relay is {}", state.description())),
        }
    }

    fn get_warning(&self) -> Option<String> {
        self.get_ledger_health().describe_outage()
    }

    fn collect_metrics(&self) -> &Registry {
        self.ledger_metrics.record_health(&self.get_ledger_health());
        &self.registry
    }

    fn get_status_json(&self) -> String {
        let directory = Arc::clone(&self.directory.borrow());
        let entry = directory.find_relay(&self.id);
        let membership = self.membership.borrow().clone();
        let status = RelayStatus {
            id: self.id,
            operator: membership.registered_operator.or(entry.map(|entry| entry.operator)).unwrap_or(self.operator),
            version: env!("CARGO_PKG_VERSION").into(),
            state: self.get_state(),
            faults: self.health.list_faults(),
            class: entry.map(|entry| entry.class),
            address: entry.map(|entry| entry.node.address.clone()),
            directory_version: directory.version(),
            ledger: self.get_ledger_health(),
            storage: self.store.get_statistics(),
            membership,
            claims: self.claims.borrow().clone(),
        };
        serde_json::to_string(&status).expect("a status has only string keys")
    }
}
