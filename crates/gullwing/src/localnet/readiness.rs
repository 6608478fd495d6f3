//! Decides when a local network is ready for clients.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use gullwing_ledger::report::{Query, RelayState};
use gullwing_ledger::trie::KeyPrefix;
use gullwing_protocol::directory::{DirectoryView, IssuerEntry};
use gullwing_protocol::genesis::Genesis;
use gullwing_protocol::signature::NodeId;
use gullwing_protocol::token::is_token_valid;
use gullwing_relay::status::RelayStatus;
use gullwing_runtime::clock::{Clock as _, SystemClock};
use gullwing_runtime::files::{NETWORK_FILE_NAME, read_genesis};
use gullwing_transport::host::Host;
use gullwing_transport::ledger_client::LedgerClient;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout_at};

use super::{HEALTH_POLL_INTERVAL, LocalNode, START_TIMEOUT};
use crate::monitoring_client::fetch_text;
use crate::provision::Role;

const LEDGER_POLL_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct Readiness {
    genesis: Arc<Genesis>,
    ledger: LedgerClient,
}

impl Readiness {
    pub(super) fn open(directory: &Path) -> anyhow::Result<Self> {
        let genesis = Arc::new(read_genesis(&directory.join(NETWORK_FILE_NAME))?);
        Ok(Self { ledger: LedgerClient::without_identity(Arc::clone(&genesis), Host::default()), genesis })
    }

    /// Waits until each of `nodes` is healthy or has left, and the relays have a current directory.
    pub(super) async fn wait_for_nodes(&self, nodes: &[LocalNode], deadline: Instant) -> anyhow::Result<()> {
        let mut members = Vec::new();
        for node in nodes {
            if self.wait_for_node(node, LocalNode::check_health, deadline).await? {
                members.push(node);
            }
        }
        let member_ids = members.iter().map(|local| local.node.id).collect();
        let version = timeout_at(deadline, self.wait_for_current_directory(&member_ids))
            .await
            .map_err(|_| anyhow::anyhow!("no current directory with a valid token key after {START_TIMEOUT:?}"))?;
        let check_directory = move |local: &LocalNode| {
            let status = fetch_text(&local.metrics_url.replace("/metrics", "/status"))?;
            let RelayStatus { directory_version, .. } = serde_json::from_str(&status)?;
            ensure!(directory_version >= version, "directory_version={directory_version}, expected at least {version}");
            Ok(())
        };
        for relay in members.into_iter().filter(|local| version > 0 && local.node.role == Role::Relay) {
            self.wait_for_node(relay, check_directory, deadline).await?;
        }
        Ok(())
    }

    /// Returns `true` once `check_node`, which may block, succeeds, and `false` once the node has left the network.
    async fn wait_for_node(
        &self,
        local: &LocalNode,
        check_node: impl Fn(&LocalNode) -> anyhow::Result<()> + Copy + Send + 'static,
        deadline: Instant,
    ) -> anyhow::Result<bool> {
        let wait_for_success = async {
            loop {
                let node = local.clone();
                let Err(error) = spawn_blocking(move || check_node(&node)).await? else { return Ok(true) };
                let path = local.node.data_directory.display();
                ensure!(Instant::now() < deadline, "{path} is not ready after {START_TIMEOUT:?}: {error:#}");
                sleep(HEALTH_POLL_INTERVAL).await;
            }
        };
        let wait_for_departure = async {
            loop {
                sleep(LEDGER_POLL_INTERVAL).await;
                if self.has_left(local).await.unwrap_or(false) {
                    return Ok(false);
                }
            }
        };
        tokio::select! {
            result = wait_for_success => result,
            result = wait_for_departure => result,
        }
    }

    /// Returns whether the ledger shows the node as a retired relay, a suspended issuer or a removed validator.
    async fn has_left(&self, local: &LocalNode) -> anyhow::Result<bool> {
        let (id, ledger) = (local.node.id, &self.ledger);
        Ok(match local.node.role {
            Role::Relay => {
                let relays = ledger.query_state(Query::Relays(KeyPrefix::from_key(id.0))).await?.relays;
                relays.iter().all(|relay| relay.state == RelayState::Retired)
            }
            Role::Issuer => {
                let issuers = ledger.query_state(Query::Summary).await?.summary.issuers;
                issuers.iter().any(|issuer| issuer.node.id == id && issuer.is_suspended)
            }
            Role::Validator => {
                let committee = ledger.query_state(Query::Committee).await?.committee;
                committee.is_some_and(|committee| !committee.membership.is_member(&id))
            }
        })
    }

    /// Returns a directory version whose successor was not due at the call, and that lists a valid key of each issuer
    /// among `member_ids`. With an overdue directory, a poll would be incomplete.
    async fn wait_for_current_directory(&self, member_ids: &BTreeSet<NodeId>) -> u64 {
        let (mut view, parameters) = (DirectoryView::from_genesis(&self.genesis), &self.genesis.parameters);
        let min_timestamp = SystemClock.now() - parameters.directory_interval();
        loop {
            let epoch = parameters.calendar.get_epoch(SystemClock.now());
            let has_key =
                |issuer: &IssuerEntry| issuer.keys.iter().any(|key| is_token_valid(key.epoch, epoch, parameters));
            let mut issuers = view.directory().issuers.iter().filter(|issuer| member_ids.contains(&issuer.node.id));
            if view.timestamp() >= min_timestamp && issuers.all(has_key) {
                return view.version();
            }
            match self.ledger.fetch_directory(&view).await {
                Ok(Some(newer)) => view = newer,
                Ok(None) | Err(_) => sleep(HEALTH_POLL_INTERVAL).await,
            }
        }
    }
}
