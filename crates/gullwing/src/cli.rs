//! The command line. `docs/command-line.md` is its reference.

mod context;
mod output;

use std::path::PathBuf;
use std::process::ExitCode;

use clap::{CommandFactory as _, Parser, Subcommand};

use self::context::Context;
use self::output::{Output, escape_text};

/// Private messaging over untrusted relays.
#[derive(Debug, Parser)]
#[command(
    name = "gullwing",
    version,
    after_help = "Exit codes: 0 success, 1 error, 2 usage, 3 a send is still pending."
)]
struct Arguments {
    /// The directory of the identity or node [default: the platform's data directory]
    #[arg(long = "data-dir", value_name = "DIR", global = true, env = "GULLWING_DATA_DIR")]
    data_directory: Option<PathBuf>,
    /// Print one JSON object per line
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Debug, Subcommand)]
enum Command {
    /// Print a shell completion script
    Completions {
        /// The shell
        shell: clap_complete::Shell,
    },
}

/// Runs the command in the process's arguments.
pub fn run_command_line() -> ExitCode {
    let arguments = Arguments::parse();
    crate::process::init_logging("error,gullwing=info,gullwing_client=warn");
    let context = Context::new(arguments.data_directory, Output { is_json: arguments.json });
    run_command(&context, arguments.command).unwrap_or_else(|error| {
        eprintln!("error: {}", escape_text(&format!("{error:#}")));
        ExitCode::FAILURE
    })
}

fn run_command(context: &Context, command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Completions { shell } => print_completions(shell)?,
    }
    Ok(ExitCode::SUCCESS)
}

fn print_completions(shell: clap_complete::Shell) -> std::io::Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Arguments::command(), "gullwing", &mut script);
    std::io::Write::write_all(&mut std::io::stdout(), &script)
}
