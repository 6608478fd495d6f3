//! The `issuer` commands.

use gullwing_issuer::{
    create_voucher, init_issuer, publish_revocations, revoke_voucher, run_issuer, write_off_lost_debits,
};
use gullwing_runtime::config::NodeAddresses;
use gullwing_transport::host::Host;
use serde_json::json;
use tokio::runtime::Builder;

use super::context::{Context, block_on, run_server};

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
    /// Create a voucher and print its code
    Voucher {
        /// The number of tokens that it pays for. Each KiB of a message costs one
        #[arg(long = "tokens", value_name = "N", default_value_t = 1000)]
        token_count: u64,
    },
    /// Stop honouring a voucher
    Revoke {
        /// The voucher's code
        code: String,
    },
    /// After a restore from an old copy, let vouchers draw again the tokens that the copy does not record
    WriteOff,
}

pub(super) fn run_issuer_command(context: &Context, command: IssuerCommand) -> anyhow::Result<()> {
    let data_directory = &context.get_data_directory("issuer")?;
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
        IssuerCommand::Voucher { token_count } => {
            let voucher = create_voucher(data_directory, token_count)?;
            context.output.print_record(&json!({"voucher": voucher, "token_count": token_count}), voucher)?;
        }
        IssuerCommand::Revoke { code } => {
            revoke_voucher(data_directory, &code.parse()?)?;
            if let Err(error) = block_on(async { Ok(publish_revocations(data_directory, context.build_host()).await?) })
            {
                tracing::warn!(%error, "the voucher is revoked, but until the issuer runs, a restore can undo that");
            }
        }
        IssuerCommand::WriteOff => {
            let token_count =
                block_on(async { Ok(write_off_lost_debits(data_directory, context.build_host()).await?) })?;
            let text = format!("Wrote off the debits of {token_count} tokens. No voucher has tokens withheld.");
            context.output.print_record(&json!({"token_count": token_count}), text)?;
        }
    }
    Ok(())
}
