//! The `relay` commands.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::Context as _;
use gullwing_protocol::address_prefix::AddressPrefix;
use gullwing_relay::claims::ClaimsStatus;
use gullwing_relay::status::RelayStatus;
use gullwing_relay::{
    claim_receipts, describe_relay, init_relay, open_relay_without_monitoring, read_config, request_retirement,
    run_relay,
};
use gullwing_runtime::config::NodeAddresses;
use gullwing_runtime::files::NETWORK_FILE_NAME;
use gullwing_transport::host::Host;
use indicatif::HumanBytes;
use serde_json::json;
use tokio::runtime::Builder;
use tokio::sync::watch;

use super::context::{Context, block_on, run_server};
use super::ledger::describe_claim;
use super::output::{format_time, show_progress};
use crate::monitoring_client::fetch_text;

#[derive(Debug, clap::Subcommand)]
pub(super) enum RelayCommand {
    /// Create a relay's keys and config.toml
    Init {
        /// The address on which to listen, for both TCP and UDP
        #[arg(long, value_name = "HOST:PORT", default_value = "0.0.0.0:7400")]
        listen: String,
        /// The address at which clients and other relays reach this relay
        #[arg(long = "advertise", value_name = "HOST:PORT")]
        advertised: String,
        /// The address of /health, /metrics and /status
        #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7401")]
        metrics: String,
        /// The operator.key of your other relays. All relays of one operator must share it
        #[arg(long = "operator-key", value_name = "FILE")]
        operator_key_file: Option<PathBuf>,
    },
    /// Register, forward, store and claim credit until SIGINT or SIGTERM
    Run,
    /// Show a running relay's reachability, storage, receipts, claims and credit
    Status,
    /// Claim the receipts of a stopped or retired relay, and wait until they have settled
    Claim,
    /// Leave the network for good. The relay hands its fragments over and then stops
    Retire,
}

pub(super) fn run_relay_command(context: &Context, command: RelayCommand) -> anyhow::Result<()> {
    let data_directory = &context.get_data_directory("relay")?;
    match command {
        RelayCommand::Init { listen, advertised, metrics, operator_key_file } => {
            let addresses = NodeAddresses { listen, advertised, metrics };
            let identity = init_relay(data_directory, &addresses, operator_key_file.as_deref())?;
            let text = format!(
                "Created relay {} of operator {}.\nCopy the network's {NETWORK_FILE_NAME} to {}, review config.toml \
                 there, and start `gullwing relay run`.",
                identity.node.id,
                identity.operator,
                data_directory.display()
            );
            context.output.print_record(&identity, text)?;
            warn_of_unroutable_address(&addresses.advertised);
        }
        RelayCommand::Run => run_server(Builder::new_current_thread(), async |shutdown| {
            run_relay(data_directory, Host::default(), shutdown).await
        })?,
        RelayCommand::Status => {
            let status = fetch_status(data_directory)?;
            context.output.print_record(&status, format_status(&status))?;
        }
        RelayCommand::Claim => {
            let status = block_on(wait_for_settlement(data_directory))?;
            let mut text = format_claims(&status).join("\n");
            if status.settled_credit.is_none() {
                text = "Nothing is left to claim, and the ledger has no record of this relay. Any bond and credit are \
                        in its operator's account, which `gullwing ledger balances` shows."
                    .to_owned();
            }
            context.output.print_record(&json!(status), text)?;
        }
        RelayCommand::Retire => {
            request_retirement(data_directory)?;
            let text = "The relay will retire. Run it until it stops by itself, then use `gullwing relay claim`.";
            context.output.print_record(&json!({"state": "retiring"}), text)?;
        }
    }
    Ok(())
}

/// Only the validators know whether the network is a local one, so such an address is not refused here.
fn warn_of_unroutable_address(advertised: &str) {
    let Ok(ip) = advertised.parse().map(|address: SocketAddr| address.ip().to_canonical()) else { return };
    match AddressPrefix::from_ip(ip) {
        None if !ip.is_loopback() => tracing::warn!(
            "{ip} is a private or carrier-grade NAT address, which only a local network lists. Behind a router, set \
             advertised_address in config.toml to its public address, and forward the port for TCP and UDP"
        ),
        Some(_) if ip.is_ipv6() => tracing::warn!(
            "the validators list no relay without IPv4. Set advertised_address in config.toml to an IPv4 address, or \
             to a host name that has one"
        ),
        _ => {}
    }
}

fn fetch_status(data_directory: &Path) -> anyhow::Result<RelayStatus> {
    let url = format!("http://{}/status", read_config(data_directory)?.metrics_address);
    let text = fetch_text(&url).context("the relay does not answer; is `gullwing relay run` running?")?;
    let status: RelayStatus = serde_json::from_str(&text).with_context(|| format!("{url} is not a relay's status"))?;
    let expected_id = describe_relay(data_directory)?.node.id;
    anyhow::ensure!(status.id == expected_id, "{url} belongs to relay {}, expected {expected_id}", status.id);
    Ok(status)
}

async fn wait_for_settlement(data_directory: &Path) -> anyhow::Result<ClaimsStatus> {
    let inputs = open_relay_without_monitoring(data_directory, Host::default()).await?;
    let (sender, mut status) = watch::channel(ClaimsStatus::default());
    let progress = show_progress("Reading the ledger");
    let report_progress = async {
        while status.changed().await.is_ok() {
            progress.set_message(format!("Waiting for {} units to settle", status.borrow().pending_credit));
        }
    };
    tokio::join!(claim_receipts(inputs, sender), report_progress).0?;
    let status = status.borrow().clone();
    if let Some(error) = &status.last_error {
        anyhow::bail!("no receipt is left to claim, but the settled credit is unknown: {error}");
    }
    Ok(status)
}

fn format_status(status: &RelayStatus) -> String {
    let RelayStatus { storage, membership, .. } = status;
    let mut lines = vec![
        format!("Relay:         {} (version {})", status.id, status.version),
        format!("Operator:      {} ({} units)", status.operator, format_amount(membership.operator_balance)),
        format!("State:         {} (directory version {})", status.state.description(), status.directory_version),
        format!("Registration:  {}", membership.registration),
        format!("Address:       {}", status.address.as_deref().unwrap_or("not listed")),
        format!(
            "Reachability:  reached by {} validators, connected to {}",
            membership.reachable_vote_count, membership.connected_validator_count
        ),
        format!(
            "Storage:       {} of {}; {} fragments, {} tombstones, {} receipts, {} damaged records",
            HumanBytes(storage.used_bytes),
            HumanBytes(storage.capacity_bytes),
            storage.fragment_count,
            storage.tombstone_count,
            storage.receipt_count,
            storage.damaged_record_count
        ),
    ];
    lines.extend(status.faults.iter().map(|fault| format!("Fault:         {fault}")));
    lines.extend(status.ledger.describe_outage().map(|outage| format!("Warning:       {outage}")));
    lines.extend(membership.error.iter().map(|error| format!("Ledger error:  {error}")));
    lines.extend(format_claims(&status.claims));
    lines.join("\n")
}

fn format_amount(amount: Option<u64>) -> String {
    amount.map_or("unknown".to_owned(), |amount| amount.to_string())
}

fn format_claims(status: &ClaimsStatus) -> Vec<String> {
    let mut lines = vec![format!(
        "Credit:        {} pending, {} settled",
        status.pending_credit,
        format_amount(status.settled_credit)
    )];
    lines.extend(status.claims.iter().map(|claim| {
        let state = describe_claim(claim.state);
        format!("Claim:         epoch {}, {} receipts, {state}", claim.epoch, claim.root.leaf_count)
    }));
    let unclaimed = status.receipts.iter().filter(|item| status.claims.iter().all(|claim| claim.key_id != item.key_id));
    lines.extend(unclaimed.map(|item| {
        let time = format_time(item.claimable_at);
        format!("Claim:         epoch {}, {} unverified receipts, opens at {time}", item.epoch, item.receipt_count)
    }));
    lines.extend(status.last_error.iter().map(|error| format!("Claim error:   {error}")));
    lines
}
