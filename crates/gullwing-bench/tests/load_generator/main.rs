//! Runs the `gullwing-bench` executable against real node processes.

mod agents;
mod defects;
mod settlement;
mod workloads;

use std::path::{Path, PathBuf};
use std::process::Command;

use gullwing_bench::report::{Report, Violations};

fn build_command(subcommand: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_gullwing-bench"));
    command.arg(subcommand);
    command
}

fn get_workload_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads").join(name)
}

fn write_file(text: &str) -> tempfile::TempPath {
    let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
    std::fs::write(&path, text).unwrap();
    path
}

/// Runs a workload, asserts its exit status, and returns its report.
fn run_workload(path: &Path, arguments: &[&str], expected_status: i32) -> Report {
    let output = build_command("run").arg(path).args(arguments).output().unwrap();
    let [report, log] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert_eq!(output.status.code(), Some(expected_status), "{log}{report}");
    serde_json::from_str(&report).unwrap()
}

/// Asserts that a run without violations did test the promises.
fn assert_promises_kept(report: &Report) {
    assert_eq!(report.violations, Violations::default(), "{report:?}");
    assert!(report.counts.saved + report.details.ineligible_message_count >= report.counts.scheduled, "{report:?}");
    assert!(report.counts.delivered > report.counts.pending, "{report:?}");
    assert!(report.details.answered_probe_count > 0, "{report:?}");
}
