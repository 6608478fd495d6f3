//! Sends through one `gullwing daemon` and their delivery as a backlog through another, on a local network.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context as _, ensure};
use gullwing::localnet::VOUCHER_FILE_NAME;
use gullwing_runtime::files::NETWORK_FILE_NAME;
use rand::distr::{Alphanumeric, SampleString as _};
use rustix::process::{Pid, Signal, kill_process};
use serde::Serialize;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt as _, AsyncWriteExt as _, BufReader};
use tokio::net::UnixStream;
use tokio::process::{Child, Command};
use tokio::time::timeout;

use crate::histogram::Histogram;
use crate::report::Percentiles;

const MESSAGE_LENGTH: usize = 1000;
/// The time without a notification after which the remaining messages count as lost.
const NOTIFICATION_TIMEOUT: Duration = Duration::from_secs(150);

/// The options of `gullwing-bench daemon`.
#[derive(Debug, clap::Args)]
pub struct DaemonOptions {
    /// The `gullwing` binary that runs the network and the clients [default: the one beside this program].
    #[arg(long)]
    binary: Option<PathBuf>,
    /// The number of 1 kB messages.
    #[arg(long, default_value_t = 5_000, value_parser = clap::value_parser!(u32).range(1..=40_000))]
    message_count: u32,
    /// The number of unanswered requests.
    #[arg(long, default_value_t = 32, value_parser = clap::value_parser!(u8).range(1..=32))]
    concurrency: u8,
}

/// The result of [`measure_daemon`].
#[derive(Debug, Serialize)]
pub struct DaemonReport {
    /// Includes the issuance of the tokens.
    sends_per_second: f64,
    send_to_saved_ms: Percentiles,
    /// The time from the start of the recipient's daemon to its notification of the last message.
    backlog_s: f64,
    /// The messages that were not saved, or that the recipient did not get exactly once and intact.
    pub violation_count: u64,
}

/// A process that gets SIGTERM on drop, so that a local network stops its nodes.
struct Server(Child);

impl Server {
    /// Starts `command`, and waits until it prints a line that contains `ready_text`.
    async fn start(command: &mut Command, ready_text: &str) -> anyhow::Result<Self> {
        let mut server = Self(command.stdout(Stdio::piped()).spawn().with_context(|| format!("{command:?}"))?);
        let mut lines = BufReader::new(server.0.stdout.as_mut().expect("stdout is piped")).lines();
        while !lines.next_line().await?.context("the process exited before it was ready")?.contains(ready_text) {}
        Ok(server)
    }

    fn send_termination_signal(&self) {
        if let Some(process_id) = self.0.id().and_then(|id| Pid::from_raw(id.cast_signed())) {
            kill_process(process_id, Signal::TERM).ok();
        }
    }

    async fn stop(mut self) -> std::io::Result<()> {
        self.send_termination_signal();
        self.0.wait().await.map(drop)
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.send_termination_signal();
    }
}

/// Runs the binary in the directory of a local network.
struct CommandLine {
    binary: PathBuf,
    directory: tempfile::TempDir,
}

impl CommandLine {
    fn build_command_without_identity(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(&self.binary);
        command.current_dir(&self.directory).env("GULLWING_PASSPHRASE", "benchmark").stdin(Stdio::null());
        command.arg("--json").args(arguments);
        command
    }

    fn build_command(&self, identity: &str, arguments: &[&str]) -> Command {
        self.build_command_without_identity(&[&["--data-dir", identity], arguments].concat())
    }

    async fn run_command(&self, identity: &str, arguments: &[&str]) -> anyhow::Result<Vec<Value>> {
        let output = self.build_command(identity, arguments).kill_on_drop(true).output().await?;
        ensure!(output.status.success(), "{} failed: {}", arguments[0], String::from_utf8_lossy(&output.stderr));
        Ok(serde_json::Deserializer::from_slice(&output.stdout).into_iter().collect::<Result<_, _>>()?)
    }
}

/// Sends through a daemon in a closed loop, and then checks what the recipient gets.
pub async fn measure_daemon(options: &DaemonOptions) -> anyhow::Result<DaemonReport> {
    let binary = options.binary.clone().unwrap_or(std::env::current_exe()?.with_file_name("gullwing"));
    let cli = CommandLine { binary: std::path::absolute(binary)?, directory: tempfile::tempdir()? };
    let network =
        Server::start(&mut cli.build_command_without_identity(&["localnet", "start", "--dir", "network"]), "ready")
            .await?;
    let voucher = std::fs::read_to_string(cli.directory.path().join("network").join(VOUCHER_FILE_NAME))?;
    for identity in ["sender", "recipient"] {
        cli.run_command(
            identity,
            &["init", "--network", &format!("network/{NETWORK_FILE_NAME}"), "--voucher", &voucher],
        )
        .await?;
    }
    let invitation = cli.run_command("recipient", &["invite"]).await?.pop().unwrap_or_default();
    cli.run_command("sender", &["contact", "add", "recipient", invitation["link"].as_str().unwrap_or_default()])
        .await?;
    let daemon = Server::start(&mut cli.build_command("sender", &["daemon"]), "socket").await?;

    let start_time = Instant::now();
    let (latencies, saved_texts) = send_messages(&cli.directory.path().join("sender/daemon.sock"), options).await?;
    let sends_per_second = saved_texts.len() as f64 / start_time.elapsed().as_secs_f64();
    daemon.stop().await?;

    let daemon = Server::start(&mut cli.build_command("recipient", &["daemon"]), "socket").await?;
    let start_time = Instant::now();
    let mut records = receive_messages(&cli.directory.path().join("recipient/daemon.sock"), saved_texts.len()).await?;
    let backlog_s = start_time.elapsed().as_secs_f64();
    daemon.stop().await?;
    // The relays still have the fragments that the daemon has not acknowledged. None may be delivered again.
    records.extend(cli.run_command("recipient", &["receive"]).await?);
    network.stop().await?;
    let violation_count = count_violations(options.message_count as usize, saved_texts, &records) as u64;
    Ok(DaemonReport { sends_per_second, send_to_saved_ms: latencies.compute_percentiles(), backlog_s, violation_count })
}

/// Returns the latencies of the sends, and the texts of the saved ones.
async fn send_messages(socket_path: &Path, options: &DaemonOptions) -> anyhow::Result<(Histogram, BTreeSet<String>)> {
    let (reader, mut writer) = UnixStream::connect(socket_path).await?.into_split();
    let (mut lines, mut request_ids) = (BufReader::new(reader).lines(), 0..u64::from(options.message_count));
    let (mut requests, mut latencies, mut saved_texts) = (BTreeMap::new(), Histogram::default(), BTreeSet::new());
    loop {
        for id in request_ids.by_ref().take(usize::from(options.concurrency) - requests.len()) {
            let text = Alphanumeric.sample_string(&mut rand::rng(), MESSAGE_LENGTH);
            let request =
                json!({"jsonrpc": "2.0", "id": id, "method": "send", "params": {"name": "recipient", "text": text}});
            requests.insert(id, (Instant::now(), text));
            writer.write_all(format!("{request}\n").as_bytes()).await?;
        }
        if requests.is_empty() {
            return Ok((latencies, saved_texts));
        }
        let response: Value = lines.next_line().await?.context("the daemon closed the connection")?.parse()?;
        if let Some((start_time, text)) = response["id"].as_u64().and_then(|id| requests.remove(&id)) {
            let is_saved = response["result"]["status"] == "saved";
            latencies.record_latency(is_saved.then(|| start_time.elapsed()));
            saved_texts.extend(is_saved.then_some(text));
        }
    }
}

/// Returns the parameters of the daemon's first `message_count` `receive` notifications, or fewer after a timeout.
async fn receive_messages(socket_path: &Path, message_count: usize) -> anyhow::Result<Vec<Value>> {
    let mut stream = UnixStream::connect(socket_path).await?;
    let request = json!({"jsonrpc": "2.0", "id": 0, "method": "subscribe", "params": {"cursor": 0}});
    stream.write_all(format!("{request}\n").as_bytes()).await?;
    let (mut lines, mut records) = (BufReader::new(stream).lines(), Vec::new());
    while records.len() < message_count
        && let Ok(line) = timeout(NOTIFICATION_TIMEOUT, lines.next_line()).await
    {
        let mut notification: Value = line?.context("the daemon closed the connection")?.parse()?;
        records.extend((notification["method"] == "receive").then(|| notification["params"].take()));
    }
    Ok(records)
}

fn count_violations(message_count: usize, mut saved_texts: BTreeSet<String>, records: &[Value]) -> usize {
    let unsaved_count = message_count - saved_texts.len();
    let unexpected_records =
        records.iter().filter(|record| !saved_texts.remove(record["text"].as_str().unwrap_or_default()));
    unsaved_count + unexpected_records.count() + saved_texts.len()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_unsaved_lost_repeated_and_altered_messages() {
        for (message_count, received_texts, expected_count) in
            [(2, "ab", 0), (3, "ab", 1), (2, "a", 1), (2, "abb", 1), (2, "ax", 2)]
        {
            let records: Vec<_> = received_texts.chars().map(|text| json!({"text": text})).collect();
            assert_eq!(count_violations(message_count, ["a".into(), "b".into()].into(), &records), expected_count);
        }
    }
}
