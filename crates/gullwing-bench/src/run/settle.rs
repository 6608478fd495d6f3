//! Follows the ledger until the run's receipts have settled.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{bail, ensure};
use gullwing_ledger::report::{Phase, Query, RelayReport};
use gullwing_ledger::trie::KeyPrefix;
use gullwing_protocol::directory::DirectoryView;
use gullwing_protocol::genesis::Genesis;
use gullwing_protocol::token::IssuerKeyId;
use gullwing_transport::host::Host;
use gullwing_transport::ledger_client::{LedgerClient, LedgerError};

use super::Coordinator;
use crate::agent::Request;
use crate::checker::{CreditTally, HeldReceipts};
use crate::plan::Defect;

const QUERY_INTERVAL: Duration = Duration::from_millis(500);
const DIRECTORY_TIMEOUT: Duration = Duration::from_secs(10);
/// Enough for one agent to verify about a million receipts.
const RECEIPTS_TIMEOUT: Duration = Duration::from_secs(120);
const SETTLE_TIMEOUT: Duration = Duration::from_secs(600);

/// The coordinator's access to the validators, without emulated delay.
pub(super) struct Ledger {
    client: LedgerClient,
    genesis_directory: Arc<DirectoryView>,
}

impl Ledger {
    pub(super) fn new(genesis: &Arc<Genesis>) -> Self {
        let client = LedgerClient::without_identity(Arc::clone(genesis), Host::default());
        Self { client, genesis_directory: DirectoryView::from_genesis(genesis) }
    }

    /// Returns the newest directory, or that of genesis if the validators are unreachable.
    pub(super) async fn fetch_directory(&self) -> Arc<DirectoryView> {
        let fetch = async {
            let summary = self.client.query_state(Query::Summary).await.ok()?.summary;
            if summary.directory_version == 0 {
                Some(Arc::clone(&self.genesis_directory))
            } else {
                self.client.fetch_directory(&self.genesis_directory).await.ok()?
            }
        };
        let directory = tokio::time::timeout(DIRECTORY_TIMEOUT, fetch).await.ok().flatten();
        directory.unwrap_or_else(|| {
            tracing::warn!("the validators are unreachable, so the report uses the genesis directory");
            Arc::clone(&self.genesis_directory)
        })
    }

    async fn list_relays(&self) -> Result<Vec<RelayReport>, LedgerError> {
        Ok(self.client.query_state(Query::Relays(KeyPrefix::ALL)).await?.relays)
    }
}

#[derive(Default)]
struct Settlements {
    /// The receipts of each key that is being claimed. Relays remove them once the key has settled.
    receipts_by_key: BTreeMap<IssuerKeyId, Vec<HeldReceipts>>,
    tally: CreditTally,
    /// Every value that the ledger reported.
    supplies: BTreeSet<u64>,
}

impl Coordinator<'_> {
    /// Checks each key of the run's tokens as it settles, which in a long run begins before the settle stage.
    pub(super) async fn tally_credit(&self, ledger: &Ledger) -> anyhow::Result<CreditTally> {
        let (clock, mut settlements) = (&self.emulator.clock, Settlements::default());
        loop {
            let result = self.update_settlements(ledger, &mut settlements).await;
            if matches!(result, Ok(true)) {
                let (supplies, expected) = (settlements.supplies, self.access.genesis.compute_supply());
                ensure!(supplies.iter().eq(&expected), "the ledger's supply was {supplies:?}, expected {expected:?}");
                return Ok(settlements.tally);
            }
            if clock.get_settle_start().is_some_and(|start| clock.now() > start + SETTLE_TIMEOUT) {
                result?;
                bail!("the receipts did not settle within {SETTLE_TIMEOUT:?}");
            }
            tokio::time::sleep(QUERY_INTERVAL).await;
        }
    }

    /// Counts the missed claims of the relays that the run never destroys.
    pub(super) fn count_missed_claims(&self, credit: &CreditTally) -> u64 {
        let instances = credit.missed_claims.iter().map(|relay| self.access.relays[relay]);
        instances
            .filter(|instance| instance.generation == self.emulator.timeline.count_replacements(instance.index))
            .count() as u64
    }

    /// Returns whether every key has settled.
    async fn update_settlements(&self, ledger: &Ledger, settlements: &mut Settlements) -> Result<bool, LedgerError> {
        let Settlements { receipts_by_key, tally, supplies } = settlements;
        let summary = ledger.client.query_state(Query::Summary).await?.summary;
        supplies.insert(summary.supply);
        let mut open_keys = summary.settlements;
        open_keys.retain(|key| self.access.token_keys.contains_key(&key.epoch));
        for key in open_keys.iter().filter(|key| key.phase != Phase::Collecting) {
            if let std::collections::btree_map::Entry::Vacant(entry) = receipts_by_key.entry(key.key_id) {
                entry.insert(
                    self.broadcast::<Vec<_>>(&Request::ListReceipts(key.key_id), RECEIPTS_TIMEOUT).await.concat(),
                );
            }
        }
        let is_settled = |key_id: &IssuerKeyId| open_keys.iter().all(|key| key.key_id != *key_id);
        let is_complete = open_keys.is_empty() && self.emulator.clock.get_settle_start().is_some();
        if !is_complete && !receipts_by_key.keys().any(is_settled) {
            return Ok(false);
        }
        let mut relays = ledger.list_relays().await?;
        if self.emulator.plan.defect == Some(Defect::PayTwice) {
            relays.iter_mut().for_each(|relay| relay.claims.extend_from_within(..));
        }
        for (key_id, receipts) in receipts_by_key.extract_if(.., |key_id, _| is_settled(key_id)) {
            let claims = relays.iter().flat_map(|relay| {
                relay.claims.iter().filter(|claim| claim.key_id == key_id).map(|claim| (relay.node.id, claim.state))
            });
            tally.add_settlement(&claims.collect::<Vec<_>>(), &receipts);
        }
        if is_complete {
            relays.iter().for_each(|relay| tally.check_total(&relay.node.id, relay.settled_credit));
        }
        Ok(is_complete)
    }
}
