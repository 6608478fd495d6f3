//! Runs the binary as a user would.

mod client;
mod network;

use std::io::{BufRead as _, BufReader, Write as _};
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

pub use self::client::TestClient;
pub use self::network::TestNetwork;

/// Generous, because many networks share the machine. No test asserts speed.
pub const WAIT_TIMEOUT: Duration = Duration::from_secs(180);
pub const PASSPHRASE: &str = "test passphrase";

/// Returns a command that runs the binary.
pub fn build_command() -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_gullwing"));
    command.env("GULLWING_PASSPHRASE", PASSPHRASE).stdin(Stdio::null());
    command
}

/// Runs `command` with `input` on its stdin.
pub fn run_with_input(command: &mut Command, input: &[u8]) -> Output {
    let mut process = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    process.stdin.take().unwrap().write_all(input).unwrap();
    process.wait_with_output().unwrap()
}

/// Asserts the exit code of `output`, and returns its JSON lines.
#[track_caller]
pub fn parse_records(output: &Output, expected_code: i32) -> Vec<Value> {
    let [stdout, stderr] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert_eq!(output.status.code(), Some(expected_code), "stdout: {stdout:.2000}\nstderr: {stderr}");
    stdout.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// Asserts that `output` is a failure with exit code 1 whose message contains `expected_text`.
#[track_caller]
pub fn assert_error(output: &Output, expected_text: &str) {
    assert_eq!(parse_records(output, 1), Vec::<Value>::new());
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(stderr.contains(expected_text), "expected {expected_text:?} in: {stderr}");
}

/// Asserts that `output` is that of a stored send that failed with a message that contains `expected_text`.
#[track_caller]
pub fn assert_failed_send(output: &Output, expected_text: &str) {
    let [record] = parse_records(output, 1).try_into().unwrap();
    assert!(record["status"] == "failed" && record["reason"].is_string(), "{record}");
    assert_error(&Output { stdout: Vec::new(), ..output.clone() }, expected_text);
}

/// Returns the JSON lines of `gullwing ledger ARGUMENTS`.
#[track_caller]
pub fn read_ledger(network_file: &Path, arguments: &[&str]) -> Vec<Value> {
    let output = build_command().args(["--json", "ledger"]).args(arguments).arg("--network").arg(network_file).output();
    parse_records(&output.unwrap(), 0)
}

/// Polls `condition` until it holds.
#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        std::thread::sleep(Duration::from_millis(100));
    }
}

fn send_signal(process_id: u32, signal: Signal) -> rustix::io::Result<()> {
    kill_process(Pid::from_raw(process_id.cast_signed()).unwrap(), signal)
}

/// A long-running command, which is sent SIGTERM on drop.
pub struct BackgroundProcess {
    process: Child,
    lines: std::sync::Mutex<Receiver<String>>,
}

impl BackgroundProcess {
    pub fn spawn(command: &mut Command) -> Self {
        let mut process = command.stdout(Stdio::piped()).spawn().unwrap();
        let stdout = BufReader::new(process.stdout.take().unwrap());
        let (sender, lines) = mpsc::channel();
        std::thread::spawn(move || stdout.lines().map_while(Result::ok).try_for_each(|line| sender.send(line)));
        Self { process, lines: lines.into() }
    }

    #[track_caller]
    pub fn read_line(&self) -> String {
        self.lines.lock().unwrap().recv_timeout(WAIT_TIMEOUT).expect("the process printed no line")
    }

    #[track_caller]
    pub fn has_exited(&mut self) -> bool {
        self.process.try_wait().unwrap().is_some()
    }

    pub fn read_record(&self) -> Value {
        serde_json::from_str(&self.read_line()).unwrap()
    }

    /// Sends SIGTERM unless the process has ended, and returns its exit code.
    pub fn terminate(&mut self) -> Option<i32> {
        self.stop_with_signal(Signal::TERM)
    }

    /// Like [`Self::terminate`], with `signal`.
    pub fn stop_with_signal(&mut self, signal: Signal) -> Option<i32> {
        if self.process.try_wait().unwrap().is_none() {
            send_signal(self.process.id(), signal).unwrap();
        }
        self.process.wait().unwrap().code()
    }
}

impl Drop for BackgroundProcess {
    fn drop(&mut self) {
        self.terminate();
    }
}
