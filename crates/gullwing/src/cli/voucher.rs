//! The `voucher` command.

use gullwing_client::{Client, Status, Voucher};

use super::context::Context;
use super::identity::open_client;
use super::output::show_progress;
use super::prompts::read_text;
use crate::records::build_token_record;

#[derive(Debug, clap::Subcommand)]
pub(super) enum VoucherCommand {
    /// Store a voucher and fetch tokens with it
    Add {
        /// The voucher's code [default: a prompt, or stdin]
        code: Option<String>,
    },
}

pub(super) async fn redeem_voucher(client: &Client, voucher: &Voucher) -> anyhow::Result<()> {
    let _progress = show_progress("Fetching tokens");
    Ok(client.redeem_voucher(voucher).await?)
}

pub(super) async fn run_voucher_command(context: &Context, command: VoucherCommand) -> anyhow::Result<()> {
    let VoucherCommand::Add { code } = command;
    let voucher = code.map_or_else(|| read_text("voucher code"), Ok)?.parse()?;
    let client = open_client(context).await?;
    redeem_voucher(&client, &voucher).await?;
    let status = client.get_status()?;
    let token_count = status.count_available_tokens();
    Ok(context.output.print_record(&build_token_record(&status), format!("You have {token_count} tokens."))?)
}

pub(super) fn warn_of_low_tokens(status: &Status) {
    if status.is_low_on_tokens() {
        let token_count = status.count_available_tokens();
        eprintln!("warning: {token_count} token(s) remain: get a new voucher, and run `gullwing voucher add CODE`");
    }
}
