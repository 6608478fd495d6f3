//! The `issuer` commands.

use std::path::Path;

use anyhow::{Context as _, ensure};
use gullwing_issuer::{
    IssuerStatus, KeyStatus, check_issuer_directory, describe_issuer, init_issuer, read_config, run_issuer,
    write_off_lost_debits,
};
use gullwing_runtime::config::NodeAddresses;
use gullwing_transport::host::Host;
use serde_json::json;
use tokio::runtime::Builder;

use super::context::{Context, block_on, run_server};
use super::issuer_vouchers::{VoucherCommand, run_voucher_command};
use crate::monitoring_client::{fetch_response, fetch_text};

#[derive(Debug, clap::Subcommand)]
pub(super) enum IssuerCommand {
    /// Create an issuer's identity and config.toml
    Init {
        /// The address on which to accept links
        #[arg(long, value_name = "HOST:PORT", default_value = "0.0.0.0:7420")]
        listen: String,
        /// The address at which relays reach this issuer
        #[arg(long = "advertise", value_name = "HOST:PORT")]
        advertised: String,
        /// The address of /health, /metrics and /status
        #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7421")]
        metrics: String,
    },
    /// Sign tokens until SIGINT or SIGTERM
    Run,
    /// Show a running issuer's health, balance and token keys
    Status,
    #[command(flatten)]
    Vouchers(VoucherCommand),
    /// After a restore from an old copy, let vouchers draw again the tokens that the copy does not record
    WriteOff,
}

pub(super) fn run_issuer_command(context: &Context, command: IssuerCommand) -> anyhow::Result<()> {
    let data_directory = &context.get_data_directory("issuer")?;
    if matches!(command, IssuerCommand::Status | IssuerCommand::Vouchers(_)) {
        check_issuer_directory(data_directory)?;
    }
    match command {
        IssuerCommand::Init { listen, advertised, metrics } => {
            let node = init_issuer(data_directory, &NodeAddresses { listen, advertised, metrics })?;
            context
                .output
                .print_record(&node, format!("Created issuer {} in {}.", node.id, data_directory.display()))?;
        }
        IssuerCommand::Run => {
            run_server(Builder::new_multi_thread(), async |shutdown| {
                run_issuer(data_directory, Host::default(), shutdown).await
            })?;
        }
        IssuerCommand::Status => print_status(context, data_directory)?,
        IssuerCommand::Vouchers(command) => run_voucher_command(context, data_directory, command)?,
        IssuerCommand::WriteOff => {
            let token_count =
                block_on(async { Ok(write_off_lost_debits(data_directory, context.build_host()).await?) })?;
            let text = format!("Wrote off the debits of {token_count} tokens. No voucher has tokens withheld.");
            context.output.print_record(&json!({"token_count": token_count}), text)?;
        }
    }
    Ok(())
}

fn print_status(context: &Context, data_directory: &Path) -> anyhow::Result<()> {
    let url = format!("http://{}", read_config(data_directory)?.metrics_address);
    let text = fetch_text(&format!("{url}/status"))
        .context("the issuer does not answer; is `gullwing issuer run` running?")?;
    let status: IssuerStatus = serde_json::from_str(&text).with_context(|| format!("{url} is not an issuer"))?;
    let expected_id = describe_issuer(data_directory)?.id;
    ensure!(status.id == expected_id, "{url} belongs to issuer {}, expected {expected_id}", status.id);
    let (code, health) = fetch_response(&format!("{url}/health"))?;
    let mut lines = vec![
        format!("Issuer:   {}", status.id),
        format!("Health:   {}", health.trim_end()),
        format!("Balance:  {} units outside escrow", status.balance),
        format!("Epoch:    {}", status.epoch),
    ];
    lines.extend(status.keys.iter().map(|KeyStatus { epoch, signed_token_count, escrowed_token_count }| {
        format!("Key:      epoch {epoch}, {signed_token_count} of {escrowed_token_count} escrowed tokens signed")
    }));
    let mut record = json!(status);
    (record["is_healthy"], record["health"]) = (json!(code.is_success()), json!(health.trim_end()));
    Ok(context.output.print_record(&record, lines.join("\n"))?)
}
