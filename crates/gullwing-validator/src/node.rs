//! Runs the service on the consensus engine of one term after another.

mod credits;
mod debit_log_file;
mod handover;
mod history;
mod monitor;
mod peers;
mod recovery;
mod resharing;
mod restart;
mod restart_block;
mod term;
mod watermark;

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;

use gullwing_consensus::{Application as _, Config, Engine, EngineError, KeyShare, MAX_PROPOSAL_DELAY};
use gullwing_ledger::Ledger;
use gullwing_ledger::executor::ThreadExecutor;
use gullwing_protocol::directory::DirectoryView;
use gullwing_protocol::genesis::{Genesis, GroupKey, ValidatorEntry};
use gullwing_protocol::signature::NodeId;
use gullwing_runtime::bootstrap::{maintain_bootstrap_directory, read_bootstrap_directory};
use gullwing_runtime::files::{self, DirectoryLock, FileError, WithPath as _};
use gullwing_runtime::monitoring::serve_monitoring;
use gullwing_transport::descriptor_budget::DescriptorBudget;
use gullwing_transport::host::Host;
use gullwing_transport::ledger_client::LedgerClient;
use gullwing_transport::socket::{SystemSockets, bind_listener};
use gullwing_transport::tls::TlsNetwork;
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use self::credits::CreditsFile;
use self::debit_log_file::open_debit_logs;
pub(crate) use self::handover::ChainNumber;
use self::handover::{Handover, HandoverHeader};
use self::history::HistoryUpdate;
use self::recovery::PendingRecovery;
pub use self::recovery::{Approvals, PreparedRecovery, complete_recovery, prepare_recovery};
use self::resharing::ResharingStatus;
use self::restart::RestartCommitment;
pub use self::restart::prepare_restart;
use self::term::{CurrentTerm, Term};
use self::watermark::{Watermark, WatermarkRecord};
use crate::config::ValidatorConfig;
use crate::data_directory::{StateDirectory, read_config, read_key_share};
use crate::revocation_archive::RevocationArchive;
use crate::service::{PeerHandler, Service};
use crate::shares::{SecretFiles, ShareManager};
use crate::startup::start_service;
use crate::{ProbeInputs, ServiceInputs, ValidatorError};

const CLOCK_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// The parts of a validator that outlive a term.
struct Node {
    data_directory: PathBuf,
    config: ValidatorConfig,
    service: Arc<Service>,
    ledger: LedgerClient,
    /// The content of `network.directory` at the start.
    bootstrap_directory: Arc<DirectoryView>,
    current_term: Arc<CurrentTerm>,
    shares: Arc<Mutex<ShareManager>>,
    watermark: Arc<Mutex<Watermark>>,
    credits_file: Arc<CreditsFile>,
    /// The durable handover of the newest term, or `None` in the founders' term.
    handover: watch::Sender<Option<Handover>>,
    /// The other members and players.
    peers: watch::Sender<BTreeMap<NodeId, ValidatorEntry>>,
    resharing_status: Mutex<Option<ResharingStatus>>,
    /// The state from which this validator would restart the ledger.
    restart_offer: Mutex<Option<HandoverHeader>>,
}

/// A node whose service runs until `tasks` is dropped.
struct OpenNode {
    node: Arc<Node>,
    state: StateDirectory,
    tasks: JoinSet<()>,
    lock: DirectoryLock,
}

/// Returns the stored handover and its state, which has the recoveries that prove the handover's key.
fn load_handover(data_directory: &Path, genesis: &Genesis) -> Result<Option<(Handover, Ledger)>, FileError> {
    let (initial, mut ledger) = (DirectoryView::from_genesis(genesis), None);
    let handover = Handover::load_file(data_directory, initial.network_id(), |state| {
        let ledger = ledger.insert(Ledger::decode_snapshot(genesis, state).map_err(io::Error::other)?);
        initial.verify_recoveries(ledger.directory().directory().recoveries()).map_err(io::Error::other)
    })?;
    Ok(handover.zip(ledger))
}

/// Runs the validator in `data_directory` until `shutdown` is cancelled. Consensus traffic uses the operating
/// system's sockets directly, not those of `host`.
pub async fn run_validator(
    data_directory: &Path,
    host: Host,
    shutdown: CancellationToken,
) -> Result<(), ValidatorError> {
    let OpenNode { node, state, mut tasks, lock: _lock } = Node::open(data_directory, host).await?;
    let result = node.run_terms(&state, &shutdown).await;
    tasks.shutdown().await;
    result
}

impl Node {
    /// Reads the files in `data_directory` and starts the service, but no consensus engine.
    async fn open(data_directory: &Path, host: Host) -> Result<OpenNode, ValidatorError> {
        let lock = files::lock_node_directory(data_directory)?;
        let (identity, config) = (files::read_identity(data_directory)?, read_config(data_directory)?);
        let network_path = data_directory.join(files::NETWORK_FILE_NAME);
        let genesis = Arc::new(files::read_genesis(&network_path)?);
        let bootstrap_directory = read_bootstrap_directory(&network_path, &genesis)?;
        let (handover, first_state) = load_handover(data_directory, &genesis)?.unzip();
        let first_directory = first_state.map(|ledger| Arc::clone(ledger.directory()));
        let newest_directory = first_directory
            .filter(|view| bootstrap_directory.precedes(view))
            .unwrap_or(Arc::clone(&bootstrap_directory));
        let recovered_keys =
            newest_directory.directory().recoveries().iter().map(|recovery| recovery.request.group_key);
        let secret_files = Box::new(SecretFiles::open(data_directory)?);
        // A repeated recovery replaces a share of the first one, whose key no directory lists. `open` reports a damaged file.
        let is_recovering =
            PendingRecovery::load_file(data_directory)?.is_some_and(|other| other.get_successor().is_some());
        let replaced_share = is_recovering.then(|| read_key_share(data_directory).ok()).flatten();
        let recovered_keys = recovered_keys.chain(replaced_share.map(|share| GroupKey(share.get_group_key())));
        let shares = ShareManager::open(
            identity.clone(),
            &Vec::from_iter([genesis.group_key].into_iter().chain(recovered_keys)),
            config.get_resharing_interval(),
            secret_files,
            rand::make_rng(),
        );
        let shares = Arc::new(Mutex::new(shares.with_path(data_directory)?));
        let state = StateDirectory::open(data_directory, *bootstrap_directory.network_id())?;
        let handover = watch::Sender::new(handover);
        let watermark = Arc::new(Mutex::new(Watermark::open(data_directory)?));
        let credits_file = Arc::new(CreditsFile::new(data_directory));

        let listener = bind_listener(&config.metrics_address).await.map_err(ValidatorError::Listen)?;
        let mut probes = ProbeInputs::new(Arc::clone(&host.sockets));
        if let Some(proxy) = &config.probe_socks5_proxy {
            let sockets = SystemSockets { socks5_proxy: Some(proxy.clone()) };
            probes.client_network = Arc::new(TlsNetwork::for_client(Arc::new(sockets)));
        }
        let budget = DescriptorBudget::new(getrlimit(Resource::Nofile).current);
        let network = Arc::new(TlsNetwork::for_node(host.sockets, &identity).with_descriptor_budget(budget));
        let ledger =
            LedgerClient::new(Arc::clone(&genesis), network.clone(), Arc::clone(&host.clock), &mut rand::make_rng());
        ledger.adopt_directory(&newest_directory);
        let revocation_archive = RevocationArchive::open(data_directory, &newest_directory).await?;
        let inputs = ServiceInputs {
            genesis,
            network,
            identity,
            listen_address: config.listen_address.clone(),
            clock: host.clock,
            probes,
            executor: Arc::new(ThreadExecutor::default()),
        };
        let current_term = Arc::<CurrentTerm>::default();
        let (debit_logs, debit_log_writer) = open_debit_logs(data_directory)?;
        let (service, mut tasks) = start_service(inputs, current_term.clone(), MAX_PROPOSAL_DELAY, debit_logs).await?;
        tasks.spawn(debit_log_writer);
        let node = Arc::new(Node {
            data_directory: data_directory.to_owned(),
            config,
            service,
            ledger,
            bootstrap_directory,
            current_term,
            shares,
            watermark,
            credits_file: Arc::clone(&credits_file),
            handover,
            peers: watch::Sender::default(),
            resharing_status: Mutex::default(),
            restart_offer: Mutex::default(),
        });
        node.service.peer_handler.get_or_init(|| Arc::downgrade(&node) as Weak<dyn PeerHandler>);
        let write_credits = move |credits| credits_file.save_credits(credits).map_err(io::Error::other);
        node.service.credits_writer.get_or_init(|| Arc::new(write_credits));
        node.service.revocation_archive.get_or_init(|| revocation_archive);
        tasks.spawn(serve_monitoring(listener, node.clone()));
        tasks.spawn(maintain_bootstrap_directory(network_path, node.service.certified_directory.subscribe()));
        Ok(OpenNode { node, state, tasks, lock })
    }

    async fn run_terms(&self, state: &StateDirectory, shutdown: &CancellationToken) -> Result<(), ValidatorError> {
        while !shutdown.is_cancelled() {
            self.run_term(state, shutdown).await?;
        }
        Ok(())
    }

    /// Runs the newest known term, until the handover of a later one is durable, its engine must start again, or
    /// `shutdown` is cancelled.
    async fn run_term(&self, state: &StateDirectory, shutdown: &CancellationToken) -> Result<(), ValidatorError> {
        let stop = shutdown.child_token();
        let term = self.enter_term().await?;
        let entered_term = Arc::clone(&term);
        let select_share = move |shares: &mut ShareManager| {
            let Term { group_key, membership, pending_recovery, .. } = &*entered_term;
            let pending_share = pending_recovery.as_ref().map(PendingRecovery::decode_key_share).transpose()?;
            shares.adopt_group_key(*group_key, membership, pending_share)?;
            shares.enter_term(membership)
        };
        let key_share = self.use_shares(select_share).await.with_path(&self.data_directory)?;
        let (number, height, has_key_share) = (term.membership.term, term.first_height, key_share.is_some());
        tracing::info!(
            term = number,
            restart_number = term.number.restart_number,
            height,
            validator_count = term.membership.members.len(),
            has_key_share,
            "entering a term"
        );
        state.remove_earlier_terms(term.number)?;
        let engine = key_share.map(|key_share| self.create_engine(state, &term, key_share)).transpose()?;
        self.current_term.set_term(&term);
        let run_engine = async {
            let Some(engine) = engine else { return Ok(()) };
            let _stop_on_drop = stop.drop_guard_ref();
            engine.run(term.clone(), stop.clone()).await
        };
        let finish_term = async {
            let _stop_on_drop = stop.drop_guard_ref();
            stop.run_until_cancelled(self.finish_term(&term)).await.unwrap_or(Ok(None))
        };
        let (engine_result, result) = tokio::join!(run_engine, finish_term);
        let update = match engine_result {
            // Release 0.2.0 may have stored blocks of both histories.
            Err(EngineError::Storage(error)) if term.is_isolated() && error.kind() == io::ErrorKind::InvalidData => {
                tracing::error!(%error, "waiting for the other validators to report a restart: otherwise remove state/");
                shutdown.run_until_cancelled(self.poll_later_restart(&term)).await
            }
            Err(error @ EngineError::Storage(_)) if term.predates_version_3 => {
                Some(self.find_later_restart(&term).await.ok_or(error)?)
            }
            engine_result => engine_result.map(|()| result)??,
        };
        match update {
            Some(HistoryUpdate::Identified(time)) => state.open_term(term.number)?.save_restart_time(time)?,
            Some(HistoryUpdate::Superseded(time)) => {
                tracing::warn!(
                    restart_time = time.0,
                    "the ledger has restarted without the stored blocks: discarding them"
                );
                let directory = state.open_term(term.number)?;
                directory.discard_blocks()?;
                directory.save_restart_time(time)?;
            }
            None => {}
        }
        Ok(())
    }

    /// Puts the service into the state with which the newest known term starts.
    async fn enter_term(&self) -> Result<Arc<Term>, FileError> {
        let handover = self.handover.borrow().clone();
        if let Some(handover) = &handover {
            self.service.restore_state(0, &handover.state).await.with_path(&self.data_directory)?;
            self.ledger.adopt_directory(self.service.ledger.read().await.directory());
        } else {
            *self.service.ledger.write().await = Ledger::new(&self.service.inputs.genesis);
        }
        let header = handover.map(|handover| handover.certificate.header);
        let (restart_number, height) =
            (header.map_or(0, |header| header.restart_number), self.service.ledger.read().await.height());
        let forget_lost_blocks = |record: &mut WatermarkRecord| {
            if restart_number > record.restart_number {
                *record = WatermarkRecord { height, restart_height: None, restart_number };
            }
        };
        self.watermark.lock().update_record(forget_lost_blocks).with_path(&self.data_directory)?;
        let commitment = RestartCommitment::load_file(&self.data_directory, restart_number)?;
        let (watermark, recovery) = (Arc::clone(&self.watermark), PendingRecovery::load_file(&self.data_directory)?);
        let term = Term::new(Arc::clone(&self.service), header, watermark, commitment, recovery).await;
        self.credits_file.load_credits(self.service.ledger.read().await.directory())?;
        if !term.membership.is_member(&self.service.get_id()) {
            self.service.certified_state.send_replace(None);
        }
        *self.resharing_status.lock() = None;
        Ok(Arc::new(term))
    }

    /// Takes part in the resharing or restart that ends `term`, and saves the next handover. Returns early if the
    /// stored blocks need an update.
    async fn finish_term(&self, term: &Term) -> Result<Option<HistoryUpdate>, ValidatorError> {
        self.publish_peers(term, &term.membership);
        if term.is_isolated() {
            return Ok(Some(self.identify_history(term).await));
        }
        let handover = tokio::select! {
            result = self.obtain_handover(term) => result?,
            update = self.wait_for_later_restart(term) => return Ok(Some(update)),
            () = self.wait_for_clock_step() => None,
            result = self.discard_obsolete_recovery(term) => result.map(|()| None)?,
        };
        if let Some(handover) = handover {
            handover.save_file(&self.data_directory)?;
            self.handover.send_replace(Some(handover));
        }
        Ok(None)
    }

    /// Returns the handover that follows `term`, or `None` once [`Term::commitment`] is outdated.
    async fn obtain_handover(&self, term: &Term) -> Result<Option<Handover>, FileError> {
        if let Some(commitment) = &term.commitment {
            return self.certify_restart(term, commitment).await;
        }
        let find_inputs = async {
            if term.is_restart {
                let _ = term
                    .restart_inputs
                    .set(self.find_restart_inputs(&term.membership.members, self.search_directory()).await);
            }
            std::future::pending().await
        };
        let handover = tokio::select! {
            result = term.certify_handover() => result,
            handover = self.fetch_handover(term.number) => Ok(handover),
            Err(error) = self.run_resharings(term) => Err(error),
            result = self.commit_to_restart(term) => return result.map(|()| None),
            never = find_inputs => never,
        };
        handover.map(Some).with_path(&self.data_directory)
    }

    /// Returns once the clock has stepped back. The engine's deadlines and rate limits are in calendar time, so it
    /// would pause for the size of the step.
    async fn wait_for_clock_step(&self) {
        let mut previous_time = self.service.inputs.clock.now();
        loop {
            tokio::time::sleep(CLOCK_CHECK_INTERVAL).await;
            let now = self.service.inputs.clock.now();
            if now < previous_time {
                return tracing::warn!(?previous_time, ?now, "the clock stepped back: restarting the consensus engine");
            }
            previous_time = now;
        }
    }

    fn create_engine(
        &self,
        state: &StateDirectory,
        term: &Term,
        key_share: KeyShare,
    ) -> Result<Engine, ValidatorError> {
        let addresses = term.membership.members.iter().map(|member| {
            (member.id.0, self.config.peer_addresses.get(&member.id).unwrap_or(&member.consensus_address).clone())
        });
        let directory = state.open_term(term.number)?;
        let history_id = match term.predates_version_3 {
            true => (directory.load_restart_time(term.first_restart_time)?)
                .map_or_else(rand::random, |time| term.stored_restart_time.get_or_init(|| time).0),
            false => 0,
        };
        let engine = Engine::new(Config {
            chain_id: term.chain_id,
            history_id,
            accepts_version_1_snapshots: term.predates_version_3,
            identity_seed: self.service.inputs.identity.to_seed(),
            key_share,
            listen_address: self.config.consensus_listen_address.clone(),
            addresses: addresses.collect(),
            max_handshake_count: self.service.inputs.network.get_descriptor_budget().max_auxiliary_count,
            storage_directory: directory.consensus_directory.clone(),
            snapshot_store: Arc::new(directory),
        });
        term.committee.get_or_init(|| engine.get_committee());
        Ok(engine)
    }

    /// Runs `operation`, which verifies dealings and synchronizes files, on a blocking thread.
    async fn use_shares<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut ShareManager) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let shares = Arc::clone(&self.shares);
        tokio::task::spawn_blocking(move || operation(&mut shares.lock())).await?
    }
}
