//! Creates and opens the local identity.

use std::path::{Path, PathBuf};

use anyhow::{Context as _, ensure};
use gullwing_client::{Client, ClientOptions, Voucher};
use gullwing_runtime::files::{CONFIG_FILE_NAME, WithPath as _, read_genesis, read_toml, write_toml};
use serde::{Deserialize, Serialize};
use serde_json::json;
use zeroize::Zeroizing;

use super::context::Context;
use super::voucher::redeem_voucher;

/// The client's subdirectory of the platform's data directory.
pub(super) const CLIENT_ROLE: &str = "client";
const PASSPHRASE_VARIABLE: &str = "GULLWING_PASSPHRASE";

#[derive(Debug, clap::Args)]
pub(super) struct InitArguments {
    /// The network's genesis file
    #[arg(long = "network", value_name = "FILE")]
    network_file: PathBuf,
    /// A voucher that pays for the messages that you send
    #[arg(long, value_name = "CODE")]
    voucher: Option<String>,
}

/// The content of a client's `config.toml`.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ClientConfig {
    socks5_proxy: Option<String>,
    #[serde(default)]
    tcp_only: bool,
}

fn prompt_passphrase(prompt: &str) -> anyhow::Result<Zeroizing<String>> {
    let passphrase = std::env::var(PASSPHRASE_VARIABLE).or_else(|_| rpassword::prompt_password(prompt));
    passphrase.map(Zeroizing::new).with_context(|| format!("cannot prompt for a passphrase: set {PASSPHRASE_VARIABLE}"))
}

/// Returns the passphrase of an existing identity.
pub(super) fn read_passphrase() -> anyhow::Result<Zeroizing<String>> {
    prompt_passphrase("Passphrase: ")
}

fn read_new_passphrase() -> anyhow::Result<Zeroizing<String>> {
    let passphrase = prompt_passphrase("New passphrase: ")?;
    ensure!(!passphrase.is_empty(), "the passphrase is empty");
    ensure!(passphrase == prompt_passphrase("Repeat the passphrase: ")?, "the passphrases differ");
    Ok(passphrase)
}

/// Returns the options from the command line, or else from the data directory's `config.toml`.
pub(super) fn read_client_options(context: &Context, data_directory: &Path) -> anyhow::Result<ClientOptions> {
    let path = data_directory.join(CONFIG_FILE_NAME);
    let config = if path.try_exists().with_path(&path)? { read_toml(&path)? } else { ClientConfig::default() };
    let ClientOptions { socks5_proxy, is_tcp_only } = context.client_options.clone();
    Ok(ClientOptions {
        socks5_proxy: socks5_proxy.or(config.socks5_proxy),
        is_tcp_only: is_tcp_only || config.tcp_only,
    })
}

/// Stores the `--socks5` and `--tcp-only` of a new identity, so that a later command cannot omit them.
pub(super) fn save_client_config(context: &Context, data_directory: &Path) -> anyhow::Result<()> {
    let ClientOptions { socks5_proxy, is_tcp_only } = context.client_options.clone();
    if socks5_proxy.is_some() || is_tcp_only {
        write_toml(&data_directory.join(CONFIG_FILE_NAME), &ClientConfig { socks5_proxy, tcp_only: is_tcp_only })?;
    }
    Ok(())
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
    let options = read_client_options(context, &data_directory)?;
    let passphrase = read_passphrase()?;
    Ok((Client::open(&data_directory, &passphrase, options).await?, passphrase))
}

pub(super) async fn init_identity(context: &Context, arguments: InitArguments) -> anyhow::Result<()> {
    let genesis = read_genesis(&arguments.network_file)?;
    let voucher = arguments.voucher.as_deref().map(str::parse::<Voucher>).transpose()?;
    let data_directory = context.get_data_directory(CLIENT_ROLE)?;
    let options = read_client_options(context, &data_directory)?;
    ensure!(!Client::exists(&data_directory)?, "{} already has an identity", data_directory.display());
    let client = Client::create(&data_directory, &read_new_passphrase()?, genesis, options).await?;
    save_client_config(context, &data_directory)?;
    if let Some(voucher) = voucher {
        redeem_voucher(&client, &voucher).await.context("the identity was created, but it has no tokens yet")?;
    }
    let token_count = client.count_tokens()?;
    let voucher_hint =
        if voucher.is_none() { "\nTo send, add a voucher with `gullwing voucher add CODE`." } else { "" };
    let text = format!(
        "Created an identity with {token_count} tokens in {}.\n\
         Run `gullwing invite` for your contact link.{voucher_hint}",
        data_directory.display()
    );
    Ok(context.output.print_record(&json!({"token_count": token_count}), text)?)
}
