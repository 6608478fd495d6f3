//! The `gullwing-bench` command.

use std::io::Write as _;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::process::ExitCode;

use clap::Parser;
use gullwing::process::{init_logging, raise_file_limit};
use gullwing_bench::agent::{DEFAULT_PORT, serve_agent};
use gullwing_bench::bandwidth::{BandwidthOptions, measure_bandwidth, measure_follower};
use gullwing_bench::capacity::{CapacityOptions, measure_capacity};
use gullwing_bench::daemon::{DaemonOptions, measure_daemon};
use gullwing_bench::linkability::shared_guard::{SharedGuardOptions, measure_shared_guards};
use gullwing_bench::linkability::{LinkabilityOptions, measure_linkability};
use gullwing_bench::process::{ChildKind, run_child, run_until_signal};
use gullwing_bench::rehearsal::{HostListOptions, build_host_list};
use gullwing_bench::run::{RunOptions, run_workload};
use gullwing_bench::schedule::summarize_schedule;
use gullwing_bench::settlement::{SettlementOptions, run_settlement};
use gullwing_bench::simulate::completeness::{CompletenessOptions, measure_completeness};
use gullwing_bench::simulate::durability::{DurabilityOptions, measure_durability};
use gullwing_bench::simulate::{SimulateOptions, run_seeds};
use gullwing_bench::store::comparison::{ComparisonOptions, compare_stores};
use gullwing_bench::store::full_store::{FullStoreOptions, measure_full_store};
use gullwing_bench::workload::WorkloadSource;
use gullwing_transport::socket::bind_listener;
use serde::Serialize;

/// Load generator, fault injector and simulator for Gullwing.
///
/// Prints one JSON object. The exit status is 0 without violations, 1 with any, and 2 on an error.
#[derive(Parser)]
#[command(name = "gullwing-bench", version)]
enum Command {
    /// Run production nodes and clients under seeded faults, on simulated time, links and disks.
    Simulate(SimulateOptions),
    /// Simulate a week of permanent departures, with and without repair, and count the surviving messages.
    Durability(DurabilityOptions),
    /// Simulate a week of permanent departures, and count the incomplete polls and those of closed epochs.
    Completeness(CompletenessOptions),
    /// Measure what one operator can link, with each privacy rule in place and removed.
    Linkability(LinkabilityOptions),
    /// Measure how often a trained guard pairs two correspondents, with and without the defences.
    SharedGuard(SharedGuardOptions),
    /// Measure the bytes that one phone transfers in a day, with TLS and directory updates.
    Bandwidth(BandwidthOptions),
    /// Execute a workload on real node processes, and check what the devices sent and received.
    Run(RunOptions),
    /// Saturate a local network, and measure the server CPU per delivered message and per empty poll.
    Capacity(CapacityOptions),
    /// Measure the rate and latency of sends through `gullwing daemon` with its SQLite store.
    Daemon(DaemonOptions),
    /// Measure the resident memory and the restart time of a relay process with a full store.
    FullStore(FullStoreOptions),
    /// Compare the CPU time, commit latency and erasure of the slot file and SQLite.
    CompareStores(ComparisonOptions),
    /// Run this machine's part of the workloads that `run --hosts` assigns to it.
    Agent {
        /// The agent's address. Its nodes listen on the same IP address and the following ports.
        #[arg(long, default_value_t = SocketAddr::from((Ipv4Addr::LOCALHOST, DEFAULT_PORT)))]
        listen: SocketAddr,
        /// The directory for the nodes' files. An agent that restarts with it resumes their run.
        #[arg(long)]
        work_directory: PathBuf,
    },
    /// The child process of an agent.
    #[command(hide = true)]
    Node { kind: ChildKind },
    /// Audit and settle a fleet day's claims through four validator processes.
    Settlement(SettlementOptions),
    /// Validate a workload and count its messages and faults, without running it.
    Validate(WorkloadSource),
    /// Print a workload with `--scale` and `--seed` applied, as TOML.
    PrintWorkload(WorkloadSource),
    /// Print a host list that divides a workload's operators and devices among machines.
    PrintHosts(HostListOptions),
}

/// Prints `report`, and returns the exit status for `violation_count`.
fn print_report(report: &impl Serialize, violation_count: u64) -> anyhow::Result<ExitCode> {
    println!("{}", serde_json::to_string(report)?);
    Ok(ExitCode::from(u8::from(violation_count > 0)))
}

fn print_text(text: &str) -> anyhow::Result<ExitCode> {
    std::io::stdout().write_all(text.as_bytes())?;
    Ok(ExitCode::SUCCESS)
}

fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Simulate(options) => {
            let report = run_seeds(&options);
            print_report(&report, report.violations.values().sum())
        }
        Command::SharedGuard(options) => print_report(&measure_shared_guards(options)?, 0),
        Command::Bandwidth(options) => match options.follow_hours {
            Some(hour_count) => print_report(&measure_follower(&options, hour_count)?, 0),
            None => print_report(&measure_bandwidth(&options)?, 0),
        },
        Command::Durability(options) => {
            let report = measure_durability(options)?;
            print_report(&report, report.count_violations())
        }
        Command::Completeness(options) => {
            let report = measure_completeness(options)?;
            print_report(&report, report.count_violations())
        }
        Command::Linkability(options) => {
            let report = measure_linkability(options)?;
            print_report(&report, report.violation_count)
        }
        Command::Run(options) => {
            let report = run_until_signal(run_workload(&options))?;
            let status = print_report(&report, report.violations.count_all())?;
            match report.details.failures.first() {
                Some(failure) if report.violations.count_all() == 0 => anyhow::bail!("{failure}"),
                _ => Ok(status),
            }
        }
        Command::Capacity(options) => {
            let report = run_until_signal(measure_capacity(&options))?;
            print_report(&report, report.count_violations())
        }
        Command::Daemon(options) => {
            let report = run_until_signal(measure_daemon(&options))?;
            print_report(&report, report.violation_count)
        }
        Command::Agent { listen, work_directory } => {
            run_until_signal(async { serve_agent(bind_listener(&listen.to_string()).await?, &work_directory).await })
                .map(|()| ExitCode::SUCCESS)
        }
        Command::FullStore(options) => print_report(&run_until_signal(measure_full_store(&options))?, 0),
        Command::CompareStores(options) => print_report(&run_until_signal(compare_stores(&options))?, 0),
        Command::Node { kind } => run_child(kind).map(|()| ExitCode::SUCCESS),
        Command::Settlement(options) => {
            let report = run_until_signal(run_settlement(&options))?;
            print_report(&report, report.violation_count)
        }
        Command::Validate(source) => print_report(&summarize_schedule(&source.read()?), 0),
        Command::PrintWorkload(source) => print_text(&source.read_text()?),
        Command::PrintHosts(options) => print_text(&build_host_list(&options)?),
    }
}

fn main() -> ExitCode {
    let command = Command::parse();
    // Nodes warn about every fault that a workload injects.
    init_logging(if matches!(command, Command::Node { .. }) { "error" } else { "warn,gullwing_bench=info" });
    raise_file_limit();
    run_command(command).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(2)
    })
}
