//! The configuration of commonware's actors: Simplex, and marshal with its block broadcast and backfill.

use std::io;
use std::num::{NonZeroU64, NonZeroUsize};
use std::sync::Arc;
use std::time::Duration;

use commonware_broadcast::buffered;
use commonware_consensus::Reporters;
use commonware_consensus::marshal::standard::{Inline, Standard};
use commonware_consensus::marshal::{self, resolver};
use commonware_consensus::simplex::config::{Floor, ForwardPolicy, SkipBudget, SkipPolicy};
use commonware_consensus::simplex::{self, elector::RoundRobin};
use commonware_consensus::types::{Epoch, FixedEpocher, ViewDelta};
use commonware_cryptography::certificate::{ConstantProvider, Scheme as _, Verifier as _};
use commonware_cryptography::sha256::Digest;
use commonware_cryptography::{Digested, Digestible as _, Sha256};
use commonware_parallel::Sequential;
use commonware_runtime::buffer::paged::CacheRef;
use commonware_runtime::tokio::Context as Runtime;
use commonware_runtime::{Handle, Supervisor as _};
use commonware_storage::archive::prunable;
use commonware_storage::journal::segmented::variable;
use commonware_storage::translator::EightCap;
use commonware_utils::{NZDuration, NZU16, NZU64, NZUsize};

use super::restored_files::{find_contiguous_height, limit_processed_height, remove_foreign_votes};
use crate::archive::Archive;
use crate::block::Block;
use crate::execution::ArchiveReporter;
use crate::network::{Channel, Oracle, ReportingBlocker};
use crate::progress::SharedProgress;
use crate::proposal::Proposer;
use crate::recovery::EvidenceRecorder;
use crate::scheme::GatedScheme;
use crate::{MAX_PROPOSAL_DELAY, SnapshotStore};

// Simplex requires LEADER_TIMEOUT < CERTIFICATION_TIMEOUT < SKIP_TIMEOUT.
const LEADER_TIMEOUT: Duration = MAX_PROPOSAL_DELAY.saturating_add(Duration::from_secs(1));
const CERTIFICATION_TIMEOUT: Duration = LEADER_TIMEOUT.saturating_add(Duration::from_secs(2));
/// The views of a leader that has been silent for this long are skipped without waiting.
const SKIP_TIMEOUT: Duration = CERTIFICATION_TIMEOUT.saturating_add(Duration::from_millis(500));
const NULLIFY_RETRY_INTERVAL: Duration = Duration::from_millis(500);
const FETCH_TIMEOUT: Duration = Duration::from_secs(4);
const FETCH_RETRY_DELAY: Duration = Duration::from_millis(200);
const VIEW_RETENTION: ViewDelta = ViewDelta::new(16);
const MAILBOX_SIZE: NonZeroUsize = NZUsize!(1024);
const IO_BUFFER_LENGTH: NonZeroUsize = NZUsize!(64 << 10);
pub(super) const BLOCK_ARCHIVE_NAME: &str = "blocks";
const VOTE_PARTITION: &str = "votes";
/// Pruning frees disk space in sections of this many blocks.
const SECTION_LENGTH: NonZeroU64 = NZU64!(32);
/// The committee never changes, so the whole chain is one consensus epoch.
const CONSENSUS_EPOCH_LENGTH: NonZeroU64 = NonZeroU64::MAX;

/// Returns the length of the longest message that the actors send. It must not decrease while blocks are stored.
pub(super) fn compute_max_message_length(validator_count: u32) -> u32 {
    commonware_p2p::max_message_size(&[
        simplex::max_payload_size::<GatedScheme, Digest>(validator_count),
        marshal::max_payload_size::<Standard<Block>, GatedScheme>(validator_count, &()),
    ])
}

pub(super) fn create_page_cache() -> CacheRef {
    CacheRef::new(NZU16!(4096), NZUsize!(256))
}

pub(super) fn build_archive_config(name: &str, page_cache: &CacheRef) -> prunable::Config<EightCap, ()> {
    prunable::Config {
        translator: EightCap,
        metadata_partition: format!("{name}-metadata"),
        key_partition: format!("{name}-keys"),
        key_page_cache: page_cache.clone(),
        value_partition: format!("{name}-values"),
        compression: None,
        codec_config: (),
        items_per_section: SECTION_LENGTH,
        key_write_buffer: IO_BUFFER_LENGTH,
        value_write_buffer: IO_BUFFER_LENGTH,
        replay_buffer: IO_BUFFER_LENGTH,
    }
}

pub(super) struct Actors {
    runtime: Runtime,
    oracle: Oracle,
    scheme: GatedScheme,
    genesis: Digested<Block>,
    page_cache: CacheRef,
    tasks: Vec<Handle<()>>,
}

impl Actors {
    pub(super) fn new(
        runtime: Runtime,
        network_task: Handle<()>,
        oracle: Oracle,
        scheme: GatedScheme,
        genesis: Digested<Block>,
    ) -> Self {
        let page_cache = create_page_cache();
        Self { runtime, oracle, scheme, genesis, page_cache, tasks: vec![network_task] }
    }

    pub(super) fn take_tasks(&mut self) -> Vec<Handle<()>> {
        std::mem::take(&mut self.tasks)
    }

    pub(super) async fn start_archive(
        &mut self,
        broadcast_channel: Channel,
        backfill_channel: Channel,
        progress: SharedProgress,
        snapshot_store: Arc<dyn SnapshotStore>,
    ) -> io::Result<Archive> {
        let public_key = self.scheme.participants()[usize::from(self.scheme.get_own_index())].clone();
        let resolver_config = resolver::p2p::Config {
            public_key: public_key.clone(),
            peer_provider: self.oracle.clone(),
            blocker: self.oracle.clone(),
            mailbox_size: MAILBOX_SIZE,
            fetch_timeout: NZDuration!(FETCH_TIMEOUT),
            fetch_retry_delay: FETCH_RETRY_DELAY,
            priority_requests: false,
            priority_responses: false,
        };
        let resolver = resolver::p2p::init(self.runtime.child("backfill"), resolver_config, backfill_channel);
        let broadcast_config = buffered::Config {
            public_key,
            mailbox_size: MAILBOX_SIZE,
            deque_size: 4,
            priority: false,
            codec_config: (),
            peer_provider: self.oracle.clone(),
            strategy: Sequential,
        };
        let (broadcast, buffer) = buffered::Engine::new(self.runtime.child("broadcast"), broadcast_config);
        self.tasks.push(broadcast.start(broadcast_channel));

        let finalizations = prunable::Archive::init(
            self.runtime.child("finalizations"),
            build_archive_config("finalizations", &self.page_cache),
        );
        let finalizations = finalizations.await.map_err(io::Error::other)?;
        let blocks = prunable::Archive::init(
            self.runtime.child("blocks"),
            build_archive_config(BLOCK_ARCHIVE_NAME, &self.page_cache),
        );
        let blocks = blocks.await.map_err(io::Error::other)?;
        let contiguous_height = find_contiguous_height(&blocks, snapshot_store).await?;
        let result = limit_processed_height(self.runtime.child("height_check"), contiguous_height).await;
        result.map_err(io::Error::other)?;
        let config = marshal::Config {
            provider: ConstantProvider::new(self.scheme.clone()),
            epocher: FixedEpocher::new(CONSENSUS_EPOCH_LENGTH),
            start: marshal::Start::Genesis(self.genesis.clone()),
            partition_prefix: "marshal".to_owned(),
            mailbox_size: MAILBOX_SIZE,
            view_retention: VIEW_RETENTION,
            prunable_items_per_section: SECTION_LENGTH,
            page_cache: self.page_cache.clone(),
            replay_buffer: IO_BUFFER_LENGTH,
            key_write_buffer: IO_BUFFER_LENGTH,
            value_write_buffer: IO_BUFFER_LENGTH,
            block_codec_config: (),
            max_repair: NZUsize!(16),
            max_pending_acks: NZUsize!(4),
            strategy: Sequential,
        };
        let (actor, archive, _) = marshal::core::Actor::<_, Standard<Block>, _, _, _, _, _>::init(
            self.runtime.child("marshal"),
            finalizations,
            blocks,
            config,
        )
        .await;
        self.tasks.push(actor.start(ArchiveReporter(progress), buffer, resolver));
        Ok(archive)
    }

    pub(super) async fn start_simplex(
        &mut self,
        proposer: Proposer,
        archive: Archive,
        recorder: EvidenceRecorder,
        [votes, certificates, certificate_backfill]: [Channel; 3],
    ) -> io::Result<()> {
        let journal_config = variable::Config {
            partition: VOTE_PARTITION.to_owned(),
            compression: None,
            codec_config: self.scheme.certificate_codec_config(),
            page_cache: self.page_cache.clone(),
            write_buffer: IO_BUFFER_LENGTH,
        };
        let result =
            remove_foreign_votes(self.runtime.child("vote_check"), journal_config, &self.scheme, &recorder).await;
        result.map_err(io::Error::other)?;
        let blocker = ReportingBlocker { oracle: self.oracle.clone(), progress: proposer.progress.clone() };
        // `Inline` verifies a block before the notarize vote. `Deferred` would require a deterministic verdict, which
        // a check against the local clock is not.
        let automaton =
            Inline::new(self.runtime.child("proposer"), proposer, archive, FixedEpocher::new(CONSENSUS_EPOCH_LENGTH));
        let config = simplex::Config {
            scheme: self.scheme.clone(),
            elector: RoundRobin::<Sha256>::default(),
            blocker,
            automaton: automaton.clone(),
            relay: automaton.clone(),
            reporter: Reporters::from((automaton, recorder)),
            track_historical_votes: true,
            strategy: Sequential,
            partition: VOTE_PARTITION.to_owned(),
            mailbox_size: MAILBOX_SIZE,
            epoch: Epoch::zero(),
            floor: Floor::Genesis(self.genesis.digest()),
            replay_buffer: IO_BUFFER_LENGTH,
            write_buffer: IO_BUFFER_LENGTH,
            page_cache: self.page_cache.clone(),
            leader_timeout: LEADER_TIMEOUT,
            certification_timeout: CERTIFICATION_TIMEOUT,
            timeout_retry: NULLIFY_RETRY_INTERVAL,
            view_retention: VIEW_RETENTION,
            skip: SkipPolicy::Enabled { timeout: SKIP_TIMEOUT, budget: SkipBudget::Participants },
            fetch_timeout: NZDuration!(FETCH_TIMEOUT),
            fetch_retry_delay: FETCH_RETRY_DELAY,
            forward: ForwardPolicy::Disabled,
        };
        let engine = simplex::Engine::new(self.runtime.child("simplex"), config);
        self.tasks.push(engine.start(votes, certificates, certificate_backfill));
        Ok(())
    }
}
