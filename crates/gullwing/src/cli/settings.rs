//! The `passphrase` and `proxy` commands.

use gullwing_client::{Client, ClientOptions};

use super::context::{Context, parse_address};
use super::identity::{CLIENT_ROLE, unlock_client};
use super::prompts::read_new_passphrase;

const NEW_PASSPHRASE_VARIABLE: &str = "GULLWING_NEW_PASSPHRASE";

#[derive(Debug, clap::Subcommand)]
pub(super) enum PassphraseCommand {
    /// Replace the passphrase. The new one comes from a prompt or GULLWING_NEW_PASSPHRASE
    Change,
}

#[derive(Debug, clap::Subcommand)]
pub(super) enum ProxyCommand {
    /// Make every connection of this identity use a SOCKS5 proxy, also those of a running daemon
    Set {
        /// The proxy
        #[arg(value_name = "HOST:PORT", value_parser = parse_address)]
        address: String,
    },
    /// Connect directly again, which shows this device's IP address to its guard relays
    Clear,
}

pub(super) async fn run_passphrase_command(context: &Context, command: PassphraseCommand) -> anyhow::Result<()> {
    let PassphraseCommand::Change = command;
    let (_, passphrase) = unlock_client(context).await?;
    let new_passphrase = read_new_passphrase(NEW_PASSPHRASE_VARIABLE)?;
    Client::change_passphrase(&context.get_data_directory(CLIENT_ROLE)?, &passphrase, &new_passphrase).await?;
    eprintln!("Changed the passphrase. Existing backups still open with the old one.");
    Ok(())
}

pub(super) async fn run_proxy_command(context: &Context, command: ProxyCommand) -> anyhow::Result<()> {
    let socks5_proxy = match command {
        ProxyCommand::Set { address } => Some(address),
        ProxyCommand::Clear => None,
    };
    let (_, passphrase) = unlock_client(context).await?;
    let change_proxy = |options| ClientOptions { socks5_proxy, ..options };
    Client::change_options(&context.get_data_directory(CLIENT_ROLE)?, &passphrase, change_proxy).await?;
    eprintln!("Changed the proxy, also for running programs, unless --socks5 or GULLWING_SOCKS5 gave them their own.");
    Ok(())
}
