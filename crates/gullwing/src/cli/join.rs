//! The `join` command.

use std::process::ExitCode;

use anyhow::Context as _;
use gullwing_client::{Client, Invitation, SendStatus, validate_name};

use super::context::Context;
use super::identity::{CLIENT_ROLE, offer_recovery_code, open_client};
use super::output::{format_name, show_progress};
use super::prompts::{PASSPHRASE_VARIABLE, read_new_passphrase, read_text};
use super::send::{WaitArguments, describe_report, finish_send};
use crate::records::build_send_record;

#[derive(Debug, clap::Args)]
pub(super) struct JoinArguments {
    /// The invitation, as pasted. Line breaks and surrounding text are ignored [default: a prompt, or stdin]
    link: Vec<String>,
    /// What you call the person who invited you
    #[arg(long)]
    name: String,
    #[command(flatten)]
    wait: WaitArguments,
}

pub(super) async fn join_network(context: &Context, arguments: JoinArguments) -> anyhow::Result<ExitCode> {
    let name = validate_name(&arguments.name)?;
    let text = if arguments.link.is_empty() { read_text("invitation")? } else { arguments.link.join(" ") };
    let (invitation, data_directory) = (Invitation::parse(&text)?, context.get_data_directory(CLIENT_ROLE)?);
    let client = if Client::exists(&data_directory)? {
        open_client(context).await?
    } else {
        let (passphrase, options) = (read_new_passphrase(PASSPHRASE_VARIABLE)?, context.client_options.clone());
        let progress = show_progress("Downloading the network");
        let client = Client::create_from_invitation(&data_directory, &passphrase, &invitation, options).await?;
        drop(progress);
        offer_recovery_code(context, &client)?;
        client
    };
    let progress = show_progress("Joining");
    let report =
        client.join(&invitation, &name, arguments.wait.timeout).await.context("cannot write to the inviter")?;
    drop(progress);
    let text = match report.status {
        SendStatus::Saved => format!("Joined. {} sees you as a stranger until they accept you.", format_name(&name)),
        SendStatus::Pending => describe_report(&report),
    };
    context.output.print_record(&build_send_record(&report), text)?;
    finish_send(&client, &[&report]).await
}
