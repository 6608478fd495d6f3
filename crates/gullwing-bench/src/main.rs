//! The `gullwing-bench` command.

use std::path::PathBuf;
use std::process::ExitCode;

use clap::Parser;
use gullwing::process::{init_logging, raise_file_limit};
use gullwing_bench::schedule::summarize_schedule;
use gullwing_bench::workload::Workload;
use serde::Serialize;

/// Load generator, fault injector and simulator for Gullwing.
///
/// Prints one JSON object. The exit status is 0 without violations, 1 with any, and 2 on an error.
#[derive(Parser)]
#[command(name = "gullwing-bench", version)]
enum Command {
    /// Validate a workload and count its messages and faults, without running it.
    Validate {
        /// The workload's TOML file.
        workload: PathBuf,
    },
}

/// Prints `report`, and returns the exit status for `violation_count`.
fn print_report(report: &impl Serialize, violation_count: u64) -> anyhow::Result<ExitCode> {
    println!("{}", serde_json::to_string(report)?);
    Ok(ExitCode::from(u8::from(violation_count > 0)))
}

fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Validate { workload } => print_report(&summarize_schedule(&Workload::read(&workload)?), 0),
    }
}

fn main() -> ExitCode {
    let command = Command::parse();
    init_logging("warn,gullwing_bench=info");
    raise_file_limit();
    run_command(command).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(2)
    })
}
