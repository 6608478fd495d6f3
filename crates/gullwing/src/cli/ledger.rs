//! The `ledger` commands, which read state that the validators have certified, or transfer units.

mod committee;
mod transfer;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context as _;
use gullwing_ledger::report::{Answer, ClaimReport, ClaimState, Phase, Query, RelayReport, SettlementReport};
use gullwing_ledger::trie::KeyPrefix;
use gullwing_protocol::directory::DirectoryView;
use gullwing_protocol::genesis::Genesis;
use gullwing_protocol::signature::NodeId;
use gullwing_runtime::bootstrap::read_bootstrap_directory;
use gullwing_runtime::clock::{Clock as _, SystemClock};
use gullwing_runtime::files::{read_genesis, replace_file};
use gullwing_transport::ledger_client::LedgerClient;
use serde_json::json;

use super::context::Context;
use super::output::{Output, show_progress};

/// Relays are read in pages by this many leading bits of their id, so that about 50,000 fit the frame limit.
const PAGE_BIT_COUNT: u8 = 4;

#[derive(Debug, clap::Subcommand)]
pub(super) enum LedgerCommand {
    /// Show the height, the supply, the issuers and each unsettled issuer key
    Status(NetworkFile),
    /// List the registered relays
    Relays(RelaySelection),
    /// List each relay's unsettled and recent claims, with the reason for any failure
    Claims(RelaySelection),
    /// List every balance. They sum to the genesis supply
    Balances(NetworkFile),
    /// List the validators, and the progress of a change or resharing
    Committee(NetworkFile),
    /// List the proposals that wait for more votes
    Votes(NetworkFile),
    /// Pay units from an operator's or issuer's account to another
    Transfer(transfer::TransferArguments),
    /// Save the certified directory, for a client whose known relays are blocked or gone
    Directory {
        #[command(flatten)]
        network: NetworkFile,
        /// The file to write
        #[arg(long = "output", value_name = "FILE")]
        output_path: PathBuf,
    },
}

#[derive(Debug, clap::Args)]
pub(super) struct NetworkFile {
    /// The network's network.toml
    #[arg(long = "network", value_name = "FILE")]
    path: PathBuf,
}

#[derive(Debug, clap::Args)]
pub(super) struct RelaySelection {
    #[command(flatten)]
    network: NetworkFile,
    /// Show only the relay with this id
    #[arg(long, value_name = "ID")]
    relay: Option<NodeId>,
}

pub(super) async fn run_ledger_command(context: &Context, command: LedgerCommand) -> anyhow::Result<()> {
    let open_reader = async |network: &NetworkFile| {
        let genesis = Arc::new(read_genesis(&network.path)?);
        let ledger = LedgerClient::without_identity(Arc::clone(&genesis), context.build_client_host().await?);
        ledger.adopt_directory(&read_bootstrap_directory(&network.path, &genesis)?);
        anyhow::Ok(LedgerReader { genesis, ledger, output: context.output })
    };
    match command {
        LedgerCommand::Status(network) => open_reader(&network).await?.print_status().await,
        LedgerCommand::Relays(selection) => open_reader(&selection.network).await?.print_relays(selection.relay).await,
        LedgerCommand::Claims(selection) => open_reader(&selection.network).await?.print_claims(selection.relay).await,
        LedgerCommand::Balances(network) => open_reader(&network).await?.print_balances().await,
        LedgerCommand::Committee(network) => open_reader(&network).await?.print_committee().await,
        LedgerCommand::Votes(network) => open_reader(&network).await?.print_votes().await,
        LedgerCommand::Transfer(arguments) => open_reader(&arguments.network).await?.submit_transfer(arguments).await,
        LedgerCommand::Directory { network, output_path } => {
            open_reader(&network).await?.save_directory(&output_path).await
        }
    }
}

struct LedgerReader {
    genesis: Arc<Genesis>,
    ledger: LedgerClient,
    output: Output,
}

impl LedgerReader {
    async fn query_state(&self, query: Query) -> anyhow::Result<Answer> {
        let _progress = show_progress("Reading the ledger");
        Ok(self.ledger.query_recent_state(query, SystemClock.now()).await?)
    }

    async fn fetch_relays(&self, id: Option<NodeId>) -> anyhow::Result<Vec<RelayReport>> {
        if let Some(id) = id {
            let relay = self.query_state(Query::Relays(KeyPrefix::from_key(id.0))).await?.relays.pop();
            return Ok(vec![relay.with_context(|| format!("relay {id} is not registered"))?]);
        }
        let mut relays = Vec::new();
        for page_index in 0..1 << PAGE_BIT_COUNT {
            let prefix = KeyPrefix { key: [page_index << (8 - PAGE_BIT_COUNT); 32], bit_count: PAGE_BIT_COUNT.into() };
            relays.extend(self.query_state(Query::Relays(prefix)).await?.relays);
        }
        relays.sort_by_key(|relay| (relay.index.is_none(), relay.index));
        Ok(relays)
    }

    async fn print_status(&self) -> anyhow::Result<()> {
        let summary = self.query_state(Query::Summary).await?.summary;
        let (network_id, epoch) =
            (self.ledger.network_id(), self.genesis.parameters.calendar.get_epoch(summary.timestamp));
        let time = jiff::Timestamp::from_millisecond(summary.timestamp.0.try_into()?)?;
        let mut lines = vec![
            format!("network    {network_id}"),
            format!("height     {} at {time:.0}, epoch {epoch}", summary.height),
            format!(
                "directory  version {} with {} active relays",
                summary.directory_version, summary.active_relay_count
            ),
            format!("supply     {}, of which {} in the treasury", summary.supply, summary.treasury),
        ];
        for issuer in &summary.issuers {
            lines.push(format!("issuer     {} at {}, balance {}", issuer.node.id, issuer.node.address, issuer.balance));
            let settlements = summary.settlements.iter().filter(|settlement| settlement.issuer == issuer.index);
            lines.extend(settlements.map(describe_settlement));
        }
        let mut record = json!(summary);
        record["network_id"] = json!(network_id);
        record["epoch"] = json!(epoch);
        Ok(self.output.print_record(&record, lines.join("\n"))?)
    }

    async fn print_relays(&self, id: Option<NodeId>) -> anyhow::Result<()> {
        for RelayReport { node, operator, index, class, state, reachable_vote_count, settled_credit, .. } in
            self.fetch_relays(id).await?
        {
            let record = json!({
                "id": node.id, "address": node.address, "operator": operator, "index": index, "class": class,
                "state": state, "reachable_vote_count": reachable_vote_count, "settled_credit": settled_credit,
            });
            let class = class.map_or("-".to_owned(), |class| {
                format!("{}/{}", format_variant(class.phase), format_variant(class.direction))
            });
            let text = format!(
                "{}  {:8}  {class:12}  credit {settled_credit:<10}  {}",
                node.id,
                format_variant(state),
                node.address
            );
            self.output.print_record(&record, text)?;
        }
        Ok(())
    }

    async fn print_claims(&self, id: Option<NodeId>) -> anyhow::Result<()> {
        for relay in self.fetch_relays(id).await? {
            for ClaimReport { key_id, epoch, root, state } in relay.claims {
                let (id, leaf_count) = (relay.node.id, root.leaf_count);
                let record =
                    json!({"relay": id, "key_id": key_id, "epoch": epoch, "leaf_count": leaf_count, "state": state});
                let text = format!(
                    "relay {id:.16}  key {key_id:.8} of epoch {epoch}  {leaf_count} receipts  {}",
                    describe_claim(state)
                );
                self.output.print_record(&record, text)?;
            }
        }
        Ok(())
    }

    async fn print_balances(&self) -> anyhow::Result<()> {
        for entry in self.query_state(Query::Balances).await?.balances {
            self.output.print_record(
                &entry,
                format!("{:8}  {:>20}  {}", format_variant(entry.role), entry.balance, entry.account),
            )?;
        }
        Ok(())
    }

    /// A validator that has left the committee or is cut off serves its last version, so the certified state tells
    /// which version is current. While the ledger is stopped, it is the newest that any validator has.
    async fn fetch_current_directory(&self) -> anyhow::Result<Arc<DirectoryView>> {
        let answer = self.ledger.query_recent_state(Query::Summary, SystemClock.now()).await;
        let initial = DirectoryView::from_genesis(&self.genesis);
        let (mut newest, mut request_count) = (Arc::clone(&initial), 0);
        // Each request starts with another validator.
        while request_count < newest.validators().len() {
            let view = self.ledger.fetch_directory(&initial).await?;
            newest = view.filter(|view| view.version() > newest.version()).unwrap_or(newest);
            if answer.as_ref().is_ok_and(|answer| newest.version() >= answer.summary.directory_version) {
                return Ok(newest);
            }
            request_count += 1;
        }
        match answer {
            Ok(answer) => {
                anyhow::bail!("no validator serves directory version {}: try again", answer.summary.directory_version)
            }
            Err(error) => tracing::warn!(%error, "cannot confirm that the directory is current"),
        }
        Ok(newest)
    }

    async fn save_directory(&self, path: &Path) -> anyhow::Result<()> {
        let progress = show_progress("Fetching the directory");
        let view = self.fetch_current_directory().await?;
        drop(progress);
        replace_file(path, &view.encode_file())?;
        let (version, relay_count) = (view.version(), view.directory().relays.len());
        let text = format!("Saved directory version {version}, with {relay_count} relays, to {}.", path.display());
        Ok(self.output.print_record(&json!({"version": version, "relay_count": relay_count}), text)?)
    }
}

fn format_variant(variant: impl std::fmt::Debug) -> String {
    format!("{variant:?}").to_lowercase()
}

fn describe_settlement(settlement: &SettlementReport) -> String {
    let SettlementReport { key_id, epoch, escrow, claim_count, .. } = settlement;
    let phase = match settlement.phase {
        Phase::Collecting => "collecting receipts".to_owned(),
        Phase::Claiming { remaining_ms } => format!("{claim_count} claims, open for {} s", remaining_ms.div_ceil(1000)),
        Phase::AwaitingBeacon { round, .. } => format!("{claim_count} claims, awaiting beacon round {round}"),
        Phase::Auditing { remaining_ms, challenge } => format!(
            "{claim_count} claims, auditing at rate 2^-{} for {} s",
            challenge.bucket_bit_count,
            remaining_ms.div_ceil(1000)
        ),
    };
    format!("  key {key_id:.8} of epoch {epoch}: escrow {escrow}, {phase}")
}

pub(super) fn describe_claim(state: ClaimState) -> String {
    match state {
        ClaimState::Published => "published".to_owned(),
        ClaimState::Passed { bucket_leaf_count } => format!("passed the audit of {bucket_leaf_count} receipts"),
        ClaimState::Failed { reason } => format!("failed: {reason}"),
        ClaimState::Paid { credit, .. } => format!("paid {credit}"),
    }
}
