//! Four validators in this process, each with its own data directory and clock.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::future::join_all;
use gullwing_protocol::genesis::{Genesis, ValidatorEntry};
use gullwing_protocol::time::Timestamp;
use gullwing_runtime::clock::{Clock, SystemClock};
use gullwing_runtime::config::NodeAddresses;
use gullwing_runtime::files::{NETWORK_FILE_NAME, write_toml};
use gullwing_transport::host::Host;
use gullwing_validator::{
    Administrator, ValidatorAddresses, ValidatorError, init_validator, run_key_generation, run_validator,
};
use serde_json::Value;
use tempfile::TempDir;
use tokio::io::{AsyncReadExt as _, AsyncWriteExt as _};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::{allocate_address, build_test_genesis};

pub const ALL: &[usize] = &[0, 1, 2, 3];
const TIMEOUT: Duration = Duration::from_secs(180);

/// The system's clock plus a number of milliseconds.
#[derive(Default)]
pub struct OffsetClock(pub AtomicU64);

impl Clock for OffsetClock {
    fn now(&self) -> Timestamp {
        SystemClock.now() + Duration::from_millis(self.0.load(Ordering::Relaxed))
    }
}

pub struct TestValidator {
    pub entry: ValidatorEntry,
    pub clock: Arc<OffsetClock>,
    directory: TempDir,
    metrics_address: String,
    task: Option<(CancellationToken, JoinHandle<Result<(), ValidatorError>>)>,
}

impl TestValidator {
    pub fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let [api, consensus, metrics_address] = [(); 3].map(|()| allocate_address());
        let node = NodeAddresses { listen: api.clone(), advertised: api, metrics: metrics_address.clone() };
        let addresses =
            ValidatorAddresses { node, consensus_listen: consensus.clone(), consensus_advertised: consensus };
        let entry = init_validator(directory.path(), &addresses).unwrap();
        Self { entry, clock: Arc::default(), directory, metrics_address, task: None }
    }

    pub fn path(&self) -> &Path {
        self.directory.path()
    }
}

pub struct TestCommittee {
    pub genesis: Arc<Genesis>,
    pub validators: Vec<TestValidator>,
}

impl TestCommittee {
    /// Founds a network, and starts no validator.
    pub async fn new() -> Self {
        let validators = Vec::from_iter(ALL.iter().map(|_| TestValidator::new()));
        let founders = Vec::from_iter(validators.iter().map(|validator| validator.entry.clone()));
        let mut keys =
            join_all(validators.iter().map(|validator| run_key_generation(validator.path(), None, &founders))).await;
        let genesis = build_test_genesis(keys.remove(0).unwrap(), founders);
        for validator in &validators {
            write_toml(&validator.path().join(NETWORK_FILE_NAME), &genesis).unwrap();
        }
        Self { genesis: Arc::new(genesis), validators }
    }

    /// Creates a validator that is no member, and returns its index.
    pub fn add_candidate(&mut self) -> usize {
        self.validators.push(TestValidator::new());
        write_toml(&self.get_path(self.validators.len() - 1, NETWORK_FILE_NAME), &*self.genesis).unwrap();
        self.validators.len() - 1
    }

    pub fn get_path(&self, index: usize, name: &str) -> PathBuf {
        self.validators[index].path().join(name)
    }

    pub fn start_validators(&mut self, indexes: &[usize]) {
        for &index in indexes {
            let validator = &mut self.validators[index];
            let (path, shutdown) = (validator.path().to_owned(), CancellationToken::new());
            let (host, stop) = (Host { clock: validator.clock.clone(), ..Host::default() }, shutdown.clone());
            validator.task = Some((shutdown, tokio::spawn(async move { run_validator(&path, host, stop).await })));
        }
    }

    /// Starts all validators, and returns once they have certified a block of term 1.
    pub async fn start_and_reshare(&mut self) {
        self.start_validators(ALL);
        self.wait_for_block(ALL).await;
        Administrator::open(self.validators[0].path(), Host::default()).unwrap().start_resharing().await.unwrap();
        self.wait_for_field(ALL, "term", 1).await;
        self.wait_for_block(ALL).await;
        self.wait_for_block(ALL).await;
    }

    pub async fn stop_validators(&mut self, indexes: &[usize]) {
        let tasks = indexes.iter().filter_map(|&index| self.validators[index].task.take());
        let stop_task = async |(shutdown, task): (CancellationToken, JoinHandle<Result<_, _>>)| {
            shutdown.cancel();
            task.await.unwrap().unwrap()
        };
        join_all(tasks.map(stop_task)).await;
    }

    /// Stops every validator once one has exited, and ignores their errors.
    pub async fn stop_after_first_exit(&mut self) {
        let tasks: Vec<_> = self.validators.iter_mut().filter_map(|validator| validator.task.take()).collect();
        wait_until("a validator exits", async || tasks.iter().any(|(_, task)| task.is_finished())).await;
        tasks.iter().for_each(|(shutdown, _)| shutdown.cancel());
        join_all(tasks.into_iter().map(|(_, task)| task)).await;
    }

    pub fn has_exited(&self, index: usize) -> bool {
        self.validators[index].task.as_ref().unwrap().1.is_finished()
    }

    /// Returns the body of a monitoring page, or an empty string if the validator does not listen yet.
    pub async fn fetch_page(&self, index: usize, path: &str) -> String {
        assert!(!self.has_exited(index), "validator {index} exited");
        fetch_monitoring_page(&self.validators[index].metrics_address, path).await
    }

    /// Returns a number in `/status`.
    pub async fn fetch_field(&self, index: usize, name: &str) -> Option<u64> {
        serde_json::from_str::<Value>(&self.fetch_page(index, "/status").await).ok()?[name].as_u64()
    }

    /// Waits until the field `name` in the `/status` of each of `indexes` is at least `min_value`.
    pub async fn wait_for_field(&self, indexes: &[usize], name: &str, min_value: u64) {
        for &index in indexes {
            let description = format!("validator {index} has {name}={min_value}");
            wait_until(&description, async || self.fetch_field(index, name).await >= Some(min_value)).await;
        }
    }

    /// Waits until each of `indexes` has certified a block that the first has yet to certify.
    pub async fn wait_for_block(&self, indexes: &[usize]) {
        self.wait_for_field(&indexes[..1], "certified_height", 1).await;
        let height = self.fetch_field(indexes[0], "certified_height").await.unwrap();
        self.wait_for_field(indexes, "certified_height", height + 1).await;
    }
}

pub async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition().await {
        assert!(Instant::now() < deadline, "timeout before {description}");
        sleep(Duration::from_millis(50)).await;
    }
}

pub async fn fetch_monitoring_page(address: &str, path: &str) -> String {
    let mut response = String::new();
    if let Ok(mut stream) = tokio::net::TcpStream::connect(address).await {
        let _ = stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).await;
        let _ = stream.read_to_string(&mut response).await;
    }
    response.split_once("\r\n\r\n").unwrap_or_default().1.to_owned()
}
