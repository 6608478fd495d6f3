//! The command line. `docs/command-line.md` is its reference.

mod backup;
mod contacts;
mod context;
mod daemon;
mod demo;
mod directory;
mod erasure;
mod groups;
mod history;
mod identity;
mod issuer;
mod issuer_vouchers;
mod join;
mod ledger;
mod ledger_recovery;
mod lists;
mod localnet;
mod mailbox;
mod network;
mod output;
mod prompts;
mod receive;
mod recovery;
mod relay;
mod send;
mod settings;
mod status;
mod ui;
mod validator;
mod voucher;
mod wrapping;

use std::io::{self, Write as _};
use std::path::PathBuf;
use std::process::ExitCode;

use clap::error::ErrorKind;
use clap::parser::ValueSource;
use clap::{ArgMatches, CommandFactory as _, FromArgMatches as _, Parser, Subcommand};
use gullwing_client::ClientOptions;

use self::context::{Context, parse_address};
use self::output::{Output, format_error};

/// Private messaging over untrusted relays.
#[derive(Debug, Parser)]
#[command(
    name = "gullwing",
    version,
    after_help = "Exit codes: 0 success, 1 error, 2 usage, 3 a send or recovery is still pending, or `receive` may have missed a message."
)]
struct Arguments {
    /// The directory of the identity or node [default: the platform's data directory]
    #[arg(long = "data-dir", value_name = "DIR", global = true, env = "GULLWING_DATA_DIR")]
    data_directory: Option<PathBuf>,
    /// Print one JSON object per line
    #[arg(long, global = true)]
    json: bool,
    /// Connect a client through this SOCKS5 proxy. Given to `init` or `restore`, it applies to all later commands
    #[arg(long = "socks5", value_name = "HOST:PORT", global = true, env = "GULLWING_SOCKS5")]
    #[arg(value_parser = parse_address)]
    socks5_proxy: Option<String>,
    /// Never connect a client over UDP. Given to `init` or `restore`, it applies to all later commands
    #[arg(long = "tcp-only", global = true, env = "GULLWING_TCP_ONLY")]
    #[arg(value_parser = clap::builder::BoolishValueParser::new())]
    is_tcp_only: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Debug, Subcommand)]
enum Command {
    /// Open the app
    Ui(ui::UiArguments),
    /// Carry one message through a temporary local network, from its send to its settled credit
    Demo(demo::DemoArguments),
    /// Run a whole network on this machine
    #[command(subcommand)]
    Localnet(localnet::LocalnetCommand),
    /// Create an identity
    Init(identity::InitArguments),
    /// Print the link with which others write to you
    Invite(contacts::InviteArguments),
    /// Use a single-use invitation. Creates the identity if there is none
    Join(join::JoinArguments),
    /// Add, list, verify, block and remove contacts
    #[command(subcommand)]
    Contact(contacts::ContactCommand),
    /// Create, join and leave groups, whose members all write to each other
    #[command(subcommand)]
    Group(groups::GroupCommand),
    /// Choose when a contact or group gets its confirmations
    Confirmations(groups::ConfirmationArguments),
    /// Create, change, show and remove broadcast lists
    #[command(subcommand)]
    List(lists::ListCommand),
    /// Send a message or a file to a contact, a group or a list
    Send(send::SendArguments),
    /// Send a failed or unconfirmed message again. Its recipient gets it at most once
    Resend(send::ResendArguments),
    /// Print new messages and retry the outbox
    Receive(receive::ReceiveArguments),
    /// Show or erase received and sent messages
    History(history::HistoryArguments),
    /// Make the messages of a contact or group disappear
    #[command(subcommand)]
    Timer(erasure::TimerCommand),
    /// Erase the identity and all its messages, without the passphrase or the network
    Wipe(erasure::WipeArguments),
    /// List the messages that are not saved yet
    Outbox,
    /// Show the tokens, the vouchers, the outbox and the last complete poll
    Status,
    /// Change the passphrase of the identity
    #[command(subcommand)]
    Passphrase(settings::PassphraseCommand),
    /// Change the proxy of the identity
    #[command(subcommand)]
    Proxy(settings::ProxyCommand),
    /// List, create, publish and retire mailboxes
    Mailbox {
        #[command(subcommand)]
        command: Option<mailbox::MailboxCommand>,
    },
    /// Write the identity, contacts and history to an encrypted file
    Backup {
        /// The file to create
        file: PathBuf,
    },
    /// Create the identity of a backup. Never overwrites one
    Restore {
        /// The backup
        file: PathBuf,
    },
    /// Create the code with which you can lock out this device if it is lost
    #[command(subcommand)]
    Recovery(recovery::RecoveryCommand),
    /// Lock out a lost or seized device, and continue its identity on this one
    Recover(recovery::RecoverArguments),
    /// Receive continuously, and serve JSON-RPC on a Unix socket
    Daemon(daemon::DaemonArguments),
    /// Pay for messages
    #[command(subcommand)]
    Voucher(voucher::VoucherCommand),
    /// Exchange the list of relays as a file
    #[command(subcommand)]
    Directory(directory::DirectoryCommand),
    /// Operate a relay
    #[command(subcommand)]
    Relay(relay::RelayCommand),
    /// Operate a token issuer
    #[command(subcommand)]
    Issuer(issuer::IssuerCommand),
    /// Operate a validator
    #[command(subcommand)]
    Validator(validator::ValidatorCommand),
    /// Found a network on separate hosts
    #[command(subcommand)]
    Network(network::NetworkCommand),
    /// Read certified ledger state
    #[command(subcommand)]
    Ledger(ledger::LedgerCommand),
    /// Print a shell completion script
    Completions {
        /// The shell
        shell: clap_complete::Shell,
    },
}

/// Runs the command in the process's arguments.
pub fn run_command_line() -> ExitCode {
    let matches = Arguments::command()
        .try_get_matches()
        .unwrap_or_else(|error| parse_with_pasted_text().unwrap_or_else(|| error.exit()));
    if let Some(message) = find_ignored_option(&matches) {
        Arguments::command().error(ErrorKind::ArgumentConflict, message).exit();
    }
    let arguments = Arguments::from_arg_matches(&matches).unwrap_or_else(|error| error.exit());
    crate::process::init_logging("error,gullwing=info,gullwing_client=warn,gullwing_delivery=warn");
    let options = ClientOptions { socks5_proxy: arguments.socks5_proxy, is_tcp_only: arguments.is_tcp_only };
    let context = Context::new(arguments.data_directory, options, Output { is_json: arguments.json });
    run_command(&context, arguments.command).unwrap_or_else(|error| {
        if error.downcast_ref().map(io::Error::kind) != Some(io::ErrorKind::BrokenPipe) {
            eprintln!("error: {}", format_error(&error));
        }
        ExitCode::FAILURE
    })
}

/// Parses a command whose link or voucher starts with a hyphen, by prefixing a space to each such argument that lacks
/// the syntax of an option. With `allow_hyphen_values`, a `--mailbox` after the link would be ignored as pasted text.
fn parse_with_pasted_text() -> Option<ArgMatches> {
    const MAX_OPTION_LENGTH: usize = 64;
    let is_pasted_text = |text: &str| {
        let name = text.split_once('=').map_or(text, |(name, _)| name);
        let is_option =
            name.len() <= MAX_OPTION_LENGTH && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-');
        text.starts_with('-') && !is_option
    };
    let arguments = std::env::args_os().map(|argument| match argument.to_str() {
        Some(text) if is_pasted_text(text) => format!(" {text}").into(),
        _ => argument,
    });
    let matches = Arguments::command().try_get_matches_from(arguments).ok()?;
    let (name, command) = matches.subcommand()?;
    let (id, command) = match (name, command.subcommand()) {
        ("contact", Some(("add", command))) => ("link", command),
        ("voucher", Some(("add", command))) => ("code", command),
        ("issuer", Some(("vouchers" | "label" | "refill" | "limit" | "expire" | "revoke", command))) => {
            ("voucher", command)
        }
        ("mailbox", Some(("publish", command))) => ("voucher", command),
        ("init" | "recover" | "invite", None) => ("voucher", command),
        ("join", None) => ("link", command),
        _ => return None,
    };
    // Beside a separate code, such an argument may be a misquoted option, as in `"--mailbox work"`.
    let pasted_count = std::env::args_os().filter(|argument| argument.to_str().is_some_and(is_pasted_text)).count();
    let mut values = command.get_many::<String>(id)?;
    let is_unambiguous = pasted_count == 1 && values.len() == 1 && values.next()?.starts_with(" -");
    is_unambiguous.then_some(matches)
}

/// Describes an option of the command line that the parser accepts and the command would act against. An environment
/// variable is meant for all commands, so it is no error.
fn find_ignored_option(matches: &ArgMatches) -> Option<String> {
    const DATA_DIRECTORY: (&str, &str) = ("data_directory", "--data-dir");
    const PROXY: (&str, &str) = ("socks5_proxy", "--socks5");
    const TCP_ONLY: (&str, &str) = ("is_tcp_only", "--tcp-only");
    let (name, matches) = matches.subcommand()?;
    let options: &[_] = match (name, matches.subcommand_name()) {
        ("history", Some(_)) => {
            &[("contact", "--contact"), ("limit", "--limit"), ("before", "--before"), ("search", "--search")]
        }
        ("demo" | "localnet", _) => &[DATA_DIRECTORY, PROXY, TCP_ONLY],
        ("relay" | "issuer" | "validator", Some("run" | "claim" | "generate-key")) => &[PROXY, TCP_ONLY],
        ("validator", Some("prepare-recovery" | "complete-recovery")) => &[PROXY, TCP_ONLY],
        _ => &[],
    };
    let (_, option) = options.iter().find(|(id, _)| matches.value_source(id) == Some(ValueSource::CommandLine))?;
    let names = Vec::from_iter(std::iter::once(name).chain(matches.subcommand_name()));
    Some(format!("the option '{option}' cannot be used with '{}'", names.join(" ")))
}

fn run_command(context: &Context, command: Command) -> anyhow::Result<ExitCode> {
    crate::process::disable_core_dumps()?;
    match command {
        Command::Ui(arguments) => context.run_command(ui::run_app(context, arguments))?,
        Command::Demo(arguments) => context.run_command(demo::run_demo(context.output, arguments))?,
        Command::Localnet(command) => context.run_command(localnet::run_localnet_command(command))?,
        Command::Init(arguments) => context.run_command(identity::init_identity(context, arguments))?,
        Command::Invite(arguments) => context.run_command(contacts::print_invitation(context, arguments))?,
        Command::Join(arguments) => return context.run_command(join::join_network(context, arguments)),
        Command::Contact(command) => context.run_command(contacts::run_contact_command(context, command))?,
        Command::Send(arguments) => return context.run_command(send::send_message(context, arguments)),
        Command::Receive(arguments) => return context.run_command(receive::receive_messages(context, arguments)),
        Command::History(arguments) => context.run_command(history::run_history_command(context, arguments))?,
        Command::Group(command) => return context.run_command(groups::run_group_command(context, command)),
        Command::Confirmations(arguments) => context.run_command(groups::set_confirmations(context, arguments))?,
        Command::Timer(command) => return context.run_command(erasure::run_timer_command(context, command)),
        Command::Wipe(_) => erasure::wipe_identity(context)?,
        Command::List(command) => context.run_command(lists::run_list_command(context, command))?,
        Command::Resend(arguments) => return context.run_command(send::resend_message(context, arguments)),
        Command::Status => context.run_command(status::print_status(context))?,
        Command::Passphrase(command) => context.run_command(settings::run_passphrase_command(context, command))?,
        Command::Proxy(command) => context.run_command(settings::run_proxy_command(context, command))?,
        Command::Outbox => context.run_command(send::print_outbox(context))?,
        Command::Mailbox { command } => return context.run_command(mailbox::run_mailbox_command(context, command)),
        Command::Backup { file } => context.run_command(backup::write_backup(context, &file))?,
        Command::Restore { file } => context.run_command(backup::restore_backup(context, &file))?,
        Command::Recovery(command) => context.run_command(recovery::run_recovery_command(context, command))?,
        Command::Recover(arguments) => return context.run_command(recovery::recover_identity(context, arguments)),
        Command::Daemon(arguments) => context.run_command(daemon::run_daemon(context, arguments))?,
        Command::Voucher(command) => context.run_command(voucher::run_voucher_command(context, command))?,
        Command::Directory(command) => context.run_command(directory::run_directory_command(context, command))?,
        Command::Relay(command) => relay::run_relay_command(context, command)?,
        Command::Issuer(command) => issuer::run_issuer_command(context, command)?,
        Command::Validator(command) => validator::run_validator_command(context, command)?,
        Command::Network(command) => network::run_network_command(context, command)?,
        Command::Ledger(command) => context.run_command(ledger::run_ledger_command(context, command))?,
        Command::Completions { shell } => print_completions(shell)?,
    }
    Ok(ExitCode::SUCCESS)
}

fn print_completions(shell: clap_complete::Shell) -> io::Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Arguments::command(), "gullwing", &mut script);
    io::stdout().write_all(&script)
}
