//! Configures and runs one validator's consensus tasks.

mod actors;
mod replay;
mod restored_files;

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use commonware_consensus::Reporter as _;
use commonware_consensus::marshal::Identifier;
use commonware_consensus::simplex::types::{Activity, Certificate};
use commonware_consensus::types::Height;
use commonware_cryptography::Signer as _;
use commonware_p2p::{Receiver as _, Recipients};
use commonware_runtime::tokio::{Config as RuntimeConfig, Context as Runtime, Runner};
use commonware_runtime::{Handle, Runner as _, Spawner as _, Supervisor as _};
use tokio::sync::{mpsc, oneshot, watch};
use tokio_util::sync::CancellationToken;
use zeroize::Zeroizing;

use self::actors::{Actors, compute_max_message_length};
pub use self::replay::replay_stored_blocks;
use crate::archive::Archive;
use crate::block::Block;
use crate::execution::Executor;
use crate::gate::VotingGate;
use crate::host_names::resolve_host_names;
use crate::key_share::{KeyShare, decode_identity, encode_validator_key};
use crate::network::{self, ChannelReceiver, NetworkConfig, SharedSender};
use crate::progress::{Position, SharedProgress};
use crate::proposal::Proposer;
use crate::recovery::{EvidenceRecorder, Peers, Recovery};
use crate::scheme::GatedScheme;
use crate::threshold::ThresholdSigner;
use crate::{Application, Committee, SnapshotStore, Status, ThresholdSignature, ValidatorKey};

/// Changes with the rules for blocks, so that no validator connects to one that would apply a block differently.
const HANDSHAKE_NAMESPACE: &[u8] = b"gullwing/v5/consensus";
/// Stored votes and certificates depend on it.
const VOTE_NAMESPACE: &[u8] = b"gullwing/v1/consensus";
const WORKER_THREAD_COUNT: usize = 4;
const STOP_TIMEOUT: Duration = Duration::from_secs(2);

/// The inputs of an [`Engine`].
pub struct Config {
    /// Separates this chain's connections, votes and blocks from any other's.
    pub chain_id: [u8; 32],
    /// Separates the connections of validators whose stored blocks may be of different histories of the chain.
    pub history_id: u64,
    /// Whether the chain is old enough for a stored snapshot whose certificate does not cover `chain_id`.
    pub accepts_version_1_snapshots: bool,
    /// The seed of this validator's Ed25519 identity key.
    pub identity_seed: Zeroizing<[u8; 32]>,
    /// This validator's share of the group key.
    pub key_share: KeyShare,
    /// The `host:port` on which to accept the other validators.
    pub listen_address: String,
    /// The `host:port` of every validator, including this one.
    pub addresses: BTreeMap<ValidatorKey, String>,
    /// The most unfinished handshakes at `listen_address`, if that is below the default of 512.
    pub max_handshake_count: usize,
    /// An existing directory for votes and blocks.
    pub storage_directory: PathBuf,
    /// The storage of the last snapshot.
    pub snapshot_store: Arc<dyn SnapshotStore>,
}

/// The reason that an [`Engine`] cannot start or continue.
#[derive(Debug, thiserror::Error)]
pub enum EngineError {
    /// The configuration is inconsistent.
    #[error("invalid consensus configuration: {0}")]
    Config(String),
    /// The listen address is unusable.
    #[error("cannot listen on consensus address {address}: {cause}")]
    Listen {
        /// The configured address.
        address: String,
        /// The operating system's error.
        cause: io::Error,
    },
    /// A snapshot or the vote log cannot be read or written.
    #[error("consensus storage failed: {0}")]
    Storage(#[from] io::Error),
    /// A task ended or panicked, which commonware's tasks do when their storage fails.
    #[error("the consensus engine stopped unexpectedly")]
    Stopped,
}

/// One validator's part in consensus.
pub struct Engine {
    config: Config,
    committee: Arc<CommitteeHandle>,
}

struct CommitteeHandle {
    signer: ThresholdSigner,
    application_sender: SharedSender,
    progress: SharedProgress,
}

#[async_trait]
impl Committee for CommitteeHandle {
    async fn sign_message(&self, message: [u8; 32]) -> ThresholdSignature {
        self.signer.sign_message(message).await
    }

    fn broadcast_message(&self, message: Bytes) {
        self.application_sender.send_message(Recipients::All, message);
    }

    fn get_status(&self) -> Status {
        self.progress.get().to_status()
    }
}

impl Engine {
    /// Returns an engine that has not started.
    pub fn new(config: Config) -> Self {
        let committee = CommitteeHandle {
            signer: ThresholdSigner::new(config.key_share.clone()),
            application_sender: SharedSender::default(),
            progress: SharedProgress::default(),
        };
        Self { config, committee: Arc::new(committee) }
    }

    /// Returns the services that the engine provides while it runs.
    pub fn get_committee(&self) -> Arc<dyn Committee> {
        self.committee.clone()
    }

    /// Runs `application`, which must be in its genesis state, until `shutdown` is cancelled. Dropping the future
    /// also stops the engine, without waiting for its threads.
    pub async fn run(self, application: Arc<dyn Application>, shutdown: CancellationToken) -> Result<(), EngineError> {
        let shutdown = shutdown.child_token();
        let _stop_on_drop = shutdown.clone().drop_guard();
        self.spawn_thread(application, shutdown)?.await.map_err(|_| EngineError::Stopped)?
    }

    /// Starts commonware's runner, which creates a Tokio runtime and so cannot run inside another. The runner first calls
    /// `syncfs`, which also waits for what other programs have written to the same file system.
    fn spawn_thread(
        self,
        application: Arc<dyn Application>,
        shutdown: CancellationToken,
    ) -> Result<oneshot::Receiver<Result<(), EngineError>>, EngineError> {
        let network_config = self.build_network_config()?;
        let runtime_config = RuntimeConfig::new()
            .with_worker_threads(WORKER_THREAD_COUNT)
            .with_read_write_timeout(network::IDLE_TIMEOUT)
            .with_storage_directory(&self.config.storage_directory);
        let (sender, receiver) = oneshot::channel();
        std::thread::Builder::new().name("consensus".to_owned()).spawn(move || {
            let result = Runner::new(runtime_config).start(|runtime| async move {
                let mut tasks = std::pin::pin!(self.run_tasks(runtime.child("engine"), network_config, application));
                let result = shutdown.run_until_cancelled(&mut tasks).await;
                // An actor that outlives an aborted one logs an error, so all are asked to stop first.
                let _ = runtime.stop(0, Some(STOP_TIMEOUT)).await;
                result
            });
            let _ = sender.send(result.unwrap_or(Ok(())));
        })?;
        Ok(receiver)
    }

    fn build_network_config(&self) -> Result<NetworkConfig, EngineError> {
        let Config { key_share, listen_address, addresses, .. } = &self.config;
        let identity = decode_identity(&self.config.identity_seed);
        let members = key_share.output.players();
        if members.position(&identity.public_key()) != Some(key_share.share.index.into()) {
            return Err(EngineError::Config("the key share belongs to another identity key".to_owned()));
        }
        let mut peers = Vec::new();
        for member in members.iter() {
            let address = addresses.get(&encode_validator_key(member));
            let address = address.ok_or_else(|| EngineError::Config(format!("validator {member} has no address")))?;
            peers.push((member.clone(), address.clone()));
        }
        let listen_address = network::select_listen_address(listen_address)
            .map_err(|cause| EngineError::Listen { address: listen_address.clone(), cause })?;
        Ok(NetworkConfig {
            identity,
            namespace: [HANDSHAKE_NAMESPACE, &self.config.chain_id, &self.config.history_id.to_le_bytes()].concat(),
            listen_address,
            peers,
            max_handshake_count: self.config.max_handshake_count,
            max_message_length: compute_max_message_length(key_share.output.public().total().get()),
        })
    }

    async fn run_tasks(
        self,
        runtime: Runtime,
        network_config: NetworkConfig,
        application: Arc<dyn Application>,
    ) -> Result<(), EngineError> {
        let CommitteeHandle { signer, application_sender, progress } = &*self.committee;
        let genesis = Block::build_genesis(self.config.chain_id).into_digested();
        progress.update(|progress| (progress.has_opened_storage, progress.applied) = (true, Position::from(&genesis)));
        restored_files::remove_archive_metadata(&self.config.storage_directory)?;
        restored_files::remove_hidden_files(&self.config.storage_directory)?;
        let gate = Arc::new(VotingGate::open(&self.config.storage_directory, progress.clone())?);
        let namespace = [VOTE_NAMESPACE, &self.config.chain_id].concat();
        let scheme = GatedScheme::new(&namespace, &self.config.key_share, Arc::clone(&gate));
        let mut peer_addresses = network_config.peers.clone();
        peer_addresses.remove(scheme.get_own_index().into());
        let (channels, oracle, network_task) = network::start_network(runtime.child("network"), network_config);
        let mut actors = Actors::new(runtime, network_task, oracle.clone(), scheme.clone(), genesis);
        let store = Arc::clone(&self.config.snapshot_store);
        let archive =
            actors.start_archive(channels.block_broadcast, channels.block_backfill, progress.clone(), store).await?;
        let recorder = EvidenceRecorder::new(progress.clone());
        let stored_view = load_archive_progress(&archive, &recorder, progress).await;

        let executor = Arc::new(Executor {
            chain_id: self.config.chain_id,
            application: Arc::clone(&application),
            store: self.config.snapshot_store,
            archive: archive.clone(),
            progress: progress.clone(),
            latest_snapshot: watch::Sender::default(),
        });
        let proposer = Proposer { application: Arc::clone(&application), progress: progress.clone() };
        let simplex_channels = [channels.votes, channels.certificates, channels.certificate_backfill];
        actors.start_simplex(proposer, archive.clone(), recorder.clone(), simplex_channels).await?;
        let replay_height = find_replay_height(&archive, &recorder, progress).await;

        let peers = Peers::new(
            scheme.clone(),
            recorder,
            archive.clone(),
            executor.latest_snapshot.subscribe(),
            progress.clone(),
        );
        let (downloads, download_receiver) = mpsc::channel(1);
        let Config { key_share, chain_id, accepts_version_1_snapshots, .. } = self.config;
        let recovery = Recovery {
            chain_id,
            accepts_version_1_snapshots,
            peers,
            key_share,
            scheme,
            gate,
            archive,
            progress: progress.clone(),
            downloads,
        };
        tokio::select! {
            result = executor.run(download_receiver, signer, replay_height) => result?,
            () = resolve_host_names(&peer_addresses, &recovery.peers, &oracle) => {}
            () = recovery.peers.serve_channel(channels.recovery) => {}
            _ = futures::future::join(recovery.open_gate(stored_view, &*application), recovery.transfer_snapshots()) => {}
            () = signer.receive_partials(signer.sender.attach_channel(channels.partial_signatures)) => {}
            () = deliver_messages(application_sender.attach_channel(channels.application), &*application) => {}
            _ = Handle::select(actors.take_tasks()) => {}
        }
        Err(EngineError::Stopped)
    }
}

/// Publishes what the archive held at start-up, and returns its last finalized view.
async fn load_archive_progress(archive: &Archive, recorder: &EvidenceRecorder, progress: &SharedProgress) -> u64 {
    let stored_height = archive.get_processed().await.map_or(0, |processed| processed.height().get());
    progress.update(|progress| progress.stored_height = progress.stored_height.max(stored_height));
    if let Some((height, _)) = archive.get_info(Identifier::Latest).await
        && let Some(finalization) = archive.get_finalization(height).await
    {
        recorder.record_certificate(&Certificate::Finalization(finalization));
    }
    progress.get().finalized_view
}

/// Returns the greatest height that this validator can apply without its peers. After a crash, the vote journal can
/// have a finalization that the archive lacks, and the archive can have blocks that it has not reported.
async fn find_replay_height(archive: &Archive, recorder: &EvidenceRecorder, progress: &SharedProgress) -> u64 {
    if let Some(Certificate::Finalization(finalization)) = recorder.get_finalization() {
        archive.clone().report(Activity::Finalization(finalization));
    }
    let finalized_height = archive.get_info(Identifier::Latest).await.map_or(0, |(height, _)| height.get());
    let mut height = progress.get().stored_height.min(finalized_height);
    while height < finalized_height && archive.get_block(Height::new(height + 1)).await.is_some() {
        height += 1;
    }
    height
}

async fn deliver_messages(mut receiver: ChannelReceiver, application: &dyn Application) {
    while let Ok((_, message)) = receiver.recv().await {
        application.handle_message(message.into());
    }
}
