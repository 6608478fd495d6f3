//! The `voucher` command.

use gullwing_client::{Client, Voucher};
use serde_json::json;

use super::context::Context;
use super::identity::open_client;
use super::output::show_progress;

#[derive(Debug, clap::Subcommand)]
pub(super) enum VoucherCommand {
    /// Store a voucher and fetch tokens with it
    Add {
        /// The voucher's code
        code: String,
    },
}

pub(super) async fn redeem_voucher(client: &Client, voucher: &Voucher) -> anyhow::Result<()> {
    let _progress = show_progress("Fetching tokens");
    Ok(client.redeem_voucher(voucher).await?)
}

pub(super) async fn run_voucher_command(context: &Context, command: VoucherCommand) -> anyhow::Result<()> {
    let VoucherCommand::Add { code } = command;
    let voucher = code.parse()?;
    let client = open_client(context).await?;
    redeem_voucher(&client, &voucher).await?;
    let token_count = client.count_tokens()?;
    Ok(context.output.print_record(&json!({"token_count": token_count}), format!("You have {token_count} tokens."))?)
}
