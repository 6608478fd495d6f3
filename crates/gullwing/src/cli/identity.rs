//! Creates and opens the local identity.

use std::io::{self, IsTerminal as _};
use std::path::{Path, PathBuf};

use anyhow::{Context as _, ensure};
use gullwing_client::{Client, Voucher};
use gullwing_runtime::bootstrap::read_bootstrap_directory;
use gullwing_runtime::files::read_genesis;
use zeroize::Zeroizing;

use super::context::Context;
use super::prompts::{PASSPHRASE_VARIABLE, read_new_passphrase, read_passphrase};
use super::recovery::print_new_code;
use super::voucher::redeem_voucher;
use crate::records::build_token_record;

/// The client's subdirectory of the platform's data directory.
pub(super) const CLIENT_ROLE: &str = "client";

#[derive(Debug, clap::Args)]
pub(super) struct InitArguments {
    /// The network's genesis file
    #[arg(long = "network", value_name = "FILE")]
    network_file: PathBuf,
    /// A voucher that pays for the messages that you send
    #[arg(long, value_name = "CODE")]
    voucher: Option<String>,
}

/// Opens the identity in the data directory.
pub(super) async fn open_client(context: &Context) -> anyhow::Result<Client> {
    Ok(unlock_client(context).await?.0)
}

/// Like [`open_client`], and also returns the passphrase.
pub(super) async fn unlock_client(context: &Context) -> anyhow::Result<(Client, Zeroizing<String>)> {
    let data_directory = context.get_data_directory(CLIENT_ROLE)?;
    ensure!(
        Client::exists(&data_directory)?,
        "{} has no identity: run `gullwing init` first",
        data_directory.display()
    );
    let options = context.client_options.clone();
    let passphrase = read_passphrase(&data_directory)?;
    let client = Client::open(&data_directory, &passphrase, options).await?;
    context.client.set(Some(client.clone()));
    Ok((client, passphrase))
}

/// Creates an identity in the data directory, on the network of `network_file`.
pub(super) async fn create_client(context: &Context, network_file: &Path) -> anyhow::Result<Client> {
    let genesis = read_genesis(network_file)?;
    let directory = read_bootstrap_directory(network_file, &genesis)?;
    let is_directory_newer = directory.directory().version > genesis.directory.version;
    let data_directory = context.get_data_directory(CLIENT_ROLE)?;
    let options = context.client_options.clone();
    ensure!(!Client::exists(&data_directory)?, "{} already has an identity", data_directory.display());
    let client = Client::create(&data_directory, &read_new_passphrase(PASSPHRASE_VARIABLE)?, genesis, options).await?;
    if is_directory_newer {
        client.import_directory(&directory.encode_file())?;
    }
    Ok(client)
}

/// Gives a new identity its recovery code, if stdout is a terminal. In a pipe or a file, nobody might write the code
/// down, and it would stay on the device.
pub(super) fn offer_recovery_code(context: &Context, client: &Client) -> anyhow::Result<()> {
    if io::stdout().is_terminal() {
        client.set_first_recovery_code(&print_new_code(context.output)?).context("discard the code above")?;
    }
    Ok(())
}

pub(super) async fn init_identity(context: &Context, arguments: InitArguments) -> anyhow::Result<()> {
    let voucher = arguments.voucher.as_deref().map(str::parse::<Voucher>).transpose()?;
    let client = create_client(context, &arguments.network_file).await?;
    offer_recovery_code(context, &client)?;
    if let Some(voucher) = voucher {
        redeem_voucher(&client, &voucher).await.context("the identity was created, but it has no tokens yet")?;
    }
    let status = client.get_status()?;
    let token_count = status.count_available_tokens();
    let voucher_hint = if voucher.is_none() { "\nTo send, add a voucher with `gullwing voucher add`." } else { "" };
    let code_hint =
        if status.has_recovery_code { "" } else { "\nFirst, run `gullwing recovery create` in a terminal." };
    let text = format!(
        "Created an identity with {token_count} tokens in {}.\n\
         Run `gullwing invite` for your contact link.{voucher_hint}{code_hint}",
        context.get_data_directory(CLIENT_ROLE)?.display()
    );
    Ok(context.output.print_record(&build_token_record(&status), text)?)
}
