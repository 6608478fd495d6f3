//! A committee whose application records every payload.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use async_trait::async_trait;
use bytes::Bytes;
use gullwing_consensus::{Application, Committee, Config, Engine, EngineError, KeyShare, SnapshotStore, Status};
use gullwing_runtime::ports::allocate_address;
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::task::JoinHandle;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::key_generation::{VALIDATOR_COUNT, generate_key_shares, get_identity_seed, get_validator_key};

const TIMEOUT: Duration = Duration::from_secs(180);
/// Makes a snapshot of 128 blocks span several chunks.
const PAYLOAD_LENGTH: usize = 20_000;

/// The proposals that validators have received. While it is `Some`, no verification finishes.
type HeldProposals = Arc<Mutex<Option<Vec<Bytes>>>>;

/// The applied payloads, the validator's index, which starts each of its payloads, and the held proposals.
struct PayloadLog(Mutex<Vec<Bytes>>, u8, HeldProposals);

#[async_trait]
impl Application for PayloadLog {
    async fn build_payload(&self, _: &[Bytes]) -> Bytes {
        tokio::time::sleep(Duration::from_millis(20)).await;
        let mut payload = rand::random::<[u8; 16]>().repeat(PAYLOAD_LENGTH / 16);
        payload[0] = self.1;
        payload.into()
    }

    async fn verify_payload(&self, _: &Bytes, payload: &Bytes) -> bool {
        let is_held = self.2.lock().as_mut().map(|proposals| proposals.push(payload.clone())).is_some();
        !is_held || std::future::pending().await
    }

    async fn apply_block(&self, height: u64, payload: &Bytes) {
        let mut payloads = self.0.lock();
        payloads.push(payload.clone());
        assert_eq!(payloads.len() as u64, height);
    }

    async fn encode_state(&self) -> Option<Vec<u8>> {
        borsh::to_vec(&*self.0.lock()).ok()
    }

    async fn restore_state(&self, _: u64, state: &[u8]) -> io::Result<()> {
        *self.0.lock() = borsh::from_slice(state)?;
        Ok(())
    }

    fn handle_message(&self, _: Bytes) {}
}

#[derive(Default)]
pub struct MemorySnapshotStore(pub Mutex<Option<Vec<u8>>>);

impl SnapshotStore for MemorySnapshotStore {
    fn load_snapshot(&self) -> io::Result<Option<Vec<u8>>> {
        Ok(self.0.lock().clone())
    }

    fn save_snapshot(&self, snapshot: &[u8]) -> io::Result<()> {
        *self.0.lock() = Some(snapshot.to_vec());
        Ok(())
    }
}

struct RunningValidator {
    committee: Arc<dyn Committee>,
    log: Arc<PayloadLog>,
    shutdown: CancellationToken,
    task: JoinHandle<Result<(), EngineError>>,
}

pub struct TestCommittee {
    validators: [Option<RunningValidator>; VALIDATOR_COUNT],
    pub snapshot_stores: [Arc<MemorySnapshotStore>; VALIDATOR_COUNT],
    held_proposals: HeldProposals,
    key_shares: Vec<KeyShare>,
    addresses: [String; VALIDATOR_COUNT],
    listen_addresses: [String; VALIDATOR_COUNT],
    directory: TempDir,
}

impl TestCommittee {
    pub async fn start() -> Self {
        // An address of its own keeps other tests from taking the port of a stopped validator.
        let host = format!("127.1.{}.{}", rand::random::<u8>(), rand::random_range(1..255));
        Self::start_with_hosts(&host, [&host; VALIDATOR_COUNT]).await
    }

    pub async fn start_with_hosts(listen_host: &str, advertised_hosts: [&str; VALIDATOR_COUNT]) -> Self {
        let key_shares = generate_key_shares().await;
        let ports = [(); VALIDATOR_COUNT].map(|()| allocate_address(listen_host.parse().unwrap()).unwrap().port());
        let mut committee = Self {
            validators: Default::default(),
            snapshot_stores: Default::default(),
            held_proposals: Arc::default(),
            key_shares,
            addresses: std::array::from_fn(|index| format!("{}:{}", advertised_hosts[index], ports[index])),
            listen_addresses: ports.map(|port| format!("{listen_host}:{port}")),
            directory: tempfile::tempdir().unwrap(),
        };
        (0..VALIDATOR_COUNT).for_each(|index| committee.start_validator(index));
        committee.wait_for_blocks(10).await;
        committee
    }

    pub fn get_storage_directory(&self, index: usize) -> PathBuf {
        self.directory.path().join(index.to_string())
    }

    pub fn start_validator(&mut self, index: usize) {
        fs::create_dir_all(self.get_storage_directory(index)).unwrap();
        let engine = Engine::new(Config {
            chain_id: [9; 32],
            history_id: 0,
            accepts_version_1_snapshots: false,
            max_handshake_count: usize::MAX,
            identity_seed: get_identity_seed(index).into(),
            key_share: self.key_shares[index].clone(),
            listen_address: self.listen_addresses[index].clone(),
            addresses: (0..).map(get_validator_key).zip(self.addresses.clone()).collect(),
            storage_directory: self.get_storage_directory(index),
            snapshot_store: self.snapshot_stores[index].clone(),
        });
        let (committee, log, shutdown) = (
            engine.get_committee(),
            Arc::new(PayloadLog(Mutex::default(), index as u8, self.held_proposals.clone())),
            CancellationToken::new(),
        );
        let task = tokio::spawn(engine.run(log.clone(), shutdown.clone()));
        self.validators[index] = Some(RunningValidator { committee, log, shutdown, task });
    }

    pub async fn stop_validator(&mut self, index: usize) {
        if let Some(validator) = self.validators[index].take() {
            validator.shutdown.cancel();
            validator.task.await.unwrap().unwrap();
        }
    }

    pub async fn stop_validators(&mut self) {
        self.validators.iter().flatten().for_each(|validator| validator.shutdown.cancel());
        for index in 0..VALIDATOR_COUNT {
            self.stop_validator(index).await;
        }
    }

    pub fn erase_disk(&mut self, index: usize) {
        fs::remove_dir_all(self.get_storage_directory(index)).unwrap();
        self.snapshot_stores[index] = Arc::default();
    }

    /// Starts every validator, and stops them all once one has received a proposal. Returns its payload, and the view
    /// of its leader's first proposal since the start.
    pub async fn run_until_proposal(&mut self) -> (Bytes, Option<u64>) {
        *self.held_proposals.lock() = Some(Vec::new());
        (0..VALIDATOR_COUNT).for_each(|index| self.start_validator(index));
        let deadline = Instant::now() + TIMEOUT;
        while self.held_proposals.lock().as_ref().is_some_and(Vec::is_empty) {
            assert!(Instant::now() < deadline, "timeout before a proposal");
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        let payload = self.held_proposals.lock().as_ref().unwrap()[0].clone();
        let view = self.get_committee(payload[0].into()).get_status().first_proposal_view;
        self.stop_validators().await;
        *self.held_proposals.lock() = None;
        (payload, view)
    }

    pub fn get_committee(&self, index: usize) -> &dyn Committee {
        &*self.validators[index].as_ref().unwrap().committee
    }

    fn get_statuses(&self) -> Vec<Status> {
        self.validators.iter().flatten().map(|validator| validator.committee.get_status()).collect()
    }

    /// Waits until every running validator votes and has applied `block_count` new blocks. Asserts that they applied
    /// the same payloads and that none equivocated, and returns the height.
    pub async fn wait_for_blocks(&self, block_count: u64) -> u64 {
        let deadline = Instant::now() + TIMEOUT;
        let wait_for_height = async |height| {
            while !self.get_statuses().iter().all(|status| status.is_voting && status.applied_height >= height) {
                assert!(Instant::now() < deadline, "timeout before height {height}: {:?}", self.get_statuses());
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        wait_for_height(0).await;
        let height = self.get_statuses().iter().map(|status| status.applied_height).max().unwrap() + block_count;
        wait_for_height(height).await;
        let logs: Vec<_> = self
            .validators
            .iter()
            .flatten()
            .map(|validator| validator.log.0.lock()[..height as usize].to_vec())
            .collect();
        assert!(logs.iter().all(|log| *log == logs[0]), "the chain forked below height {height}");
        assert!(self.get_statuses().iter().all(|status| status.equivocation_count == 0));
        height
    }
}
