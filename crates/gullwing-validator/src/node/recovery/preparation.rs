//! The next committee's agreement on the state from which the ledger resumes, and on a new group key.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_consensus::{Application as _, Committee as _, generate_key_share, replay_stored_blocks};
use gullwing_ledger::Ledger;
use gullwing_ledger::membership::{MAX_VALIDATOR_COUNT, SharingId};
use gullwing_protocol::directory::DirectoryView;
use gullwing_protocol::genesis::{GroupKey, ValidatorEntry};
use gullwing_protocol::hash::compute_hash;
use gullwing_protocol::key_recovery::{RecoveryBasis, RecoveryId, RecoveryRequest};
use gullwing_protocol::signature::NodeId;
use gullwing_protocol::time::Timestamp;
use gullwing_transport::host::Host;
use tokio_util::sync::CancellationToken;

use super::{Approvals, PendingRecovery, PreparedRecovery};
use crate::ValidatorError;
use crate::committee_links::CommitteeLinks;
use crate::data_directory::StateDirectory;
use crate::node::{Node, OpenNode};

const REPLAY_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The number of restarts after the kept state that the new chain supersedes.
const MAX_LOST_RESTART_COUNT: u64 = 64;

/// Identifies a state of the old ledger. A later state is greater.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
struct StateId {
    restart_number: u64,
    height: u64,
    timestamp: Timestamp,
    hash: [u8; 32],
}

/// What one validator has, and what its operator has asked for.
#[derive(BorshSerialize, BorshDeserialize)]
struct Offer {
    members: Vec<ValidatorEntry>,
    requested_height: Option<u64>,
    state: StateId,
    /// The greatest restart number and height that it has ever applied.
    watermark: (u64, u64),
    /// The number of recoveries and the version of its newest directory.
    directory_rank: (u64, u64),
    /// The request of an earlier preparation with the same members, unless it has applied a block since.
    pending_id: Option<RecoveryId>,
}

/// The state that is kept.
struct Selection {
    state: StateId,
    /// The former validators that have it.
    endorsers: BTreeSet<NodeId>,
}

fn compute_state_hash(snapshot: &[u8]) -> [u8; 32] {
    compute_hash("gullwing/v4/recovery-snapshot", snapshot)
}

/// Returns the restart number of the chain that continues a state with `kept_number`, at the restart block's `height`.
/// That is the time in milliseconds, and no restart of the old chain has added more to its number. Each of the
/// `lost_recovery_count` recoveries that the state may precede has added one such step, and its restarts another.
fn compute_restart_number(kept_number: u64, height: u64, lost_recovery_count: usize) -> Option<u64> {
    let step = height.checked_add(1)?.checked_mul(MAX_LOST_RESTART_COUNT)?;
    step.checked_mul(2 * lost_recovery_count as u64 + 1)?.checked_add(kept_number)
}

fn rank_directory(view: &DirectoryView) -> (u64, u64) {
    (view.directory().recoveries().len() as u64, view.version())
}

fn require_condition(condition: bool, describe_failure: impl FnOnce() -> String) -> Result<(), ValidatorError> {
    if condition { Ok(()) } else { Err(ValidatorError::RecoveryRefused(describe_failure())) }
}

/// Prepares a recovery together with the other `members` of the next committee, who all run this at the same time while
/// their validators are stopped. `height` confirms the loss of later blocks. A repetition returns the same request.
pub async fn prepare_recovery(
    data_directory: &Path,
    host: Host,
    members: &[ValidatorEntry],
    height: Option<u64>,
) -> Result<PreparedRecovery, ValidatorError> {
    let mut members = members.to_vec();
    members.sort_by_key(|member| member.id);
    require_condition(members.len() <= MAX_VALIDATOR_COUNT, || {
        format!("{} validators are described, expected at most {MAX_VALIDATOR_COUNT}", members.len())
    })?;
    let OpenNode { node, state, mut tasks, lock: _lock } = Node::open(data_directory, host).await?;
    let prepare = async {
        let restart_number = node.replay_blocks(&state).await?;
        let directory = node.search_directory().await;
        let ledger = node.service.ledger.read().await.clone();
        // A former validator needs no other for these refusals.
        if ledger.height() > 0 && directory.version() > 0 {
            let (basis, now) = (RecoveryBasis::from_directory(&directory)?, node.service.inputs.clock.now());
            basis.quorum().check_delay(ledger.timestamp().max(basis.timestamp()), now)?;
        }
        let (identity, address) = (&node.service.inputs.identity, &node.config.consensus_listen_address);
        let preparation = Preparation { node: &node, members: &members, height, restart_number, ledger, directory };
        CommitteeLinks::run_session(identity, address, &members, async |links| preparation.run(links).await).await
    };
    let result = prepare.await;
    tasks.shutdown().await;
    result
}

impl Node {
    /// Applies the stored blocks and stops the engine. Returns the restart number of their chain.
    async fn replay_blocks(&self, state: &StateDirectory) -> Result<u64, ValidatorError> {
        let (stop, mut has_engine) = (CancellationToken::new(), false);
        let wait_for_replay = async {
            loop {
                tokio::time::sleep(REPLAY_POLL_INTERVAL).await;
                let Some(term) = self.current_term.get_term() else { continue };
                has_engine = term.committee.get().is_some();
                if !has_engine || term.get_status().has_replayed {
                    stop.cancel();
                }
            }
        };
        tokio::select! {
            result = self.run_terms(state, &stop) => result?,
            () = wait_for_replay => {}
        }
        if !has_engine {
            let term = self.enter_term().await?;
            let directory = state.open_term(term.number)?;
            replay_stored_blocks(term.chain_id, directory.consensus_directory.clone(), Arc::new(directory), term)
                .await?;
        }
        Ok(self.watermark.lock().get_record().restart_number)
    }
}

struct Preparation<'a> {
    node: &'a Node,
    members: &'a [ValidatorEntry],
    height: Option<u64>,
    restart_number: u64,
    /// This validator's newest state.
    ledger: Ledger,
    /// The newest certified version that this validator has found.
    directory: Arc<DirectoryView>,
}

impl Preparation<'_> {
    async fn run(&self, links: &mut CommitteeLinks) -> Result<PreparedRecovery, ValidatorError> {
        let (service, data_directory) = (&self.node.service, &self.node.data_directory);
        let (snapshot, previous) = (self.ledger.encode_snapshot(), PendingRecovery::load_file(data_directory)?);
        let offers = links.exchange_values(self.build_offer(&snapshot, previous.as_ref())).await?;
        for (id, offer) in &offers {
            require_condition(offer.members == self.members && offer.requested_height == self.height, || {
                format!("validator {id} was given other descriptions or another --height than this one")
            })?;
        }
        let directory = self.exchange_directory(links, &offers).await?;
        let basis = RecoveryBasis::from_directory(&directory)?;
        let Selection { state, endorsers } = self.select_state(&offers, &basis, &directory)?;
        if let Some(previous) = &previous
            && previous.prepared.request.height == state.height
            && offers.values().all(|offer| offer.pending_id == Some(previous.prepared.compute_id()))
        {
            return Ok(previous.prepared.clone());
        }
        basis.quorum().check_delay(state.timestamp.max(basis.timestamp()), service.inputs.clock.now())?;

        let sender = *endorsers.first().expect("a selected state has f + 1 endorsers");
        let snapshot = links.distribute_content(sender, || snapshot).await?;
        require_condition(compute_state_hash(&snapshot) == state.hash, || {
            format!("validator {sender} sent another state than it offered")
        })?;
        service.restore_state(0, &snapshot).await?;
        let lost_recovery_count = self.adopt_recoveries(links, &directory).await?;
        let mut ledger = self.apply_restart_block(links, sender, &directory).await?;

        let ids: BTreeSet<_> = self.members.iter().map(|member| member.id).collect();
        let keys = Vec::from_iter(ids.iter().map(|id| id.0));
        let key_share = generate_key_share(&service.inputs.identity.to_seed(), &keys, links).await?;
        ledger.replace_committee(self.members.to_vec(), SharingId(key_share.compute_sharing_id()));
        let key_share = key_share.with_term(ledger.membership().term);
        let (snapshot, watermark) = (ledger.encode_snapshot(), self.get_watermark());
        let restart_number = compute_restart_number(state.restart_number, ledger.height(), lost_recovery_count);
        let restart_number = restart_number.filter(|number| *number > watermark.0).ok_or_else(|| {
            ValidatorError::RecoveryRefused(format!(
                "the kept state with restart_number={} cannot supersede this validator's restart_number={}",
                state.restart_number, watermark.0
            ))
        })?;
        let request = RecoveryRequest {
            basis,
            group_key: GroupKey(key_share.get_group_key()),
            validators: ids,
            height: state.height,
            state_hash: compute_hash("gullwing/v4/recovery-state", &(restart_number, &snapshot)),
        };
        let earlier_recoveries = directory.directory().recoveries().to_vec();
        let pending = PendingRecovery {
            prepared: PreparedRecovery { network_id: service.network_id, earlier_recoveries, request },
            members: self.members.to_vec(),
            endorsers,
            max_watermark: watermark,
            restart_number,
            state: snapshot,
            key_share: key_share.encode_file().to_vec(),
            approvals: Approvals::new(),
            min_restart_number: previous.map_or(0, |previous| previous.min_restart_number),
            updated_at: service.inputs.clock.now(),
        };
        pending.save_file(data_directory)?;
        // A request is returned only once every share of its key is durable.
        for (id, request_id) in links.exchange_values(pending.prepared.compute_id()).await? {
            require_condition(request_id == pending.prepared.compute_id(), || {
                format!("validator {id} has computed another request")
            })?;
        }
        Ok(pending.prepared.clone())
    }

    fn get_watermark(&self) -> (u64, u64) {
        let record = self.node.watermark.lock().get_record();
        (record.restart_number, record.height)
    }

    fn build_offer(&self, snapshot: &[u8], previous: Option<&PendingRecovery>) -> Offer {
        let (height, timestamp) = (self.ledger.height(), self.ledger.timestamp());
        let watermark = self.get_watermark();
        let previous = previous.filter(|other| other.members == self.members && watermark <= other.max_watermark);
        Offer {
            members: self.members.to_vec(),
            requested_height: self.height,
            state: StateId {
                restart_number: self.restart_number,
                height,
                timestamp,
                hash: compute_state_hash(snapshot),
            },
            watermark,
            directory_rank: rank_directory(&self.directory),
            pending_id: previous.map(|other| other.prepared.compute_id()),
        }
    }

    /// Returns the newest certified directory of any validator.
    async fn exchange_directory(
        &self,
        links: &mut CommitteeLinks,
        offers: &BTreeMap<NodeId, Offer>,
    ) -> Result<Arc<DirectoryView>, ValidatorError> {
        let (&sender, offer) = offers.iter().max_by_key(|(_, offer)| offer.directory_rank).expect("it has its own");
        let file = links.distribute_content(sender, || self.directory.encode_file()).await?;
        let inputs = &self.node.service.inputs;
        let directory = DirectoryView::decode_file(&inputs.genesis, &file).map_err(io::Error::other)?;
        require_condition(rank_directory(&directory) == offer.directory_rank, || {
            format!("validator {sender} sent another directory than it offered")
        })?;
        self.directory.check_successor(&directory, inputs.clock.now())?;
        for ValidatorEntry { id, .. } in self.members {
            require_condition(directory.find_relay(id).is_none() && directory.find_issuer(id).is_none(), || {
                format!("the id {id} belongs to a relay or an issuer")
            })?;
        }
        Ok(directory)
    }

    /// Selects the newest state that f + 1 former validators have. Fails if blocks would be lost without consent.
    fn select_state(
        &self,
        offers: &BTreeMap<NodeId, Offer>,
        basis: &RecoveryBasis,
        directory: &DirectoryView,
    ) -> Result<Selection, ValidatorError> {
        let (former_ids, required_count) = basis.list_endorsers(directory);
        let former_offers = offers.iter().filter(|(id, _)| former_ids.contains(id));
        let former_count = former_offers.clone().count();
        require_condition(former_count >= required_count, || {
            format!("the descriptions include {former_count} current validators, expected at least {required_count}")
        })?;
        let mut holders = BTreeMap::<_, BTreeSet<_>>::new();
        former_offers.clone().for_each(|(id, offer)| _ = holders.entry(offer.state).or_default().insert(*id));
        let heights = former_offers.map(|(id, offer)| format!("{id:.16} has {}", offer.state.height));
        let advice = format!(
            "start the current validators until their /status shows the same height ({})",
            Vec::from_iter(heights).join(", ")
        );
        let Some((state, endorsers)) = holders.into_iter().rfind(|(_, ids)| ids.len() >= required_count) else {
            return Err(ValidatorError::RecoveryRefused(format!("no {required_count} have the same state: {advice}")));
        };
        let max_watermark = offers.values().map(|offer| offer.watermark).max().unwrap_or_default();
        let has_lost_blocks =
            max_watermark > (state.restart_number, state.height) || basis.timestamp() > state.timestamp;
        let height = state.height;
        require_condition(self.height.is_none_or(|other| other == height), || {
            format!("--height must be {height}, the greatest that {required_count} current validators have")
        })?;
        require_condition(!has_lost_blocks || self.height.is_some(), || {
            format!(
                "the ledger had blocks after height {height}, the greatest that {required_count} current validators have: \
                 {advice}, or pass --height {height} to continue without those blocks"
            )
        })?;
        Ok(Selection { state, endorsers })
    }

    /// Gives the service's ledger the group key of `directory` if its state precedes a recovery, because a restart block
    /// accepts only evidence of the ledger's own key. Returns the number of recoveries of `directory` in that case, or else 0.
    async fn adopt_recoveries(
        &self,
        links: &mut CommitteeLinks,
        directory: &DirectoryView,
    ) -> Result<usize, ValidatorError> {
        let (recoveries, mut ledger) = (directory.directory().recoveries(), self.node.service.ledger.write().await);
        let own_recoveries = ledger.directory().directory().recoveries();
        if own_recoveries.starts_with(recoveries) {
            return Ok(0);
        }
        require_condition(recoveries.starts_with(own_recoveries), || {
            "the state of the current validators belongs to another recovery than the directory".to_owned()
        })?;
        ledger.record_recoveries(recoveries.to_vec());
        self.node.credits_file.load_credits(ledger.directory())?;
        drop(ledger);
        // No validator asks for credits before all can serve those of this key.
        links.exchange_values(0_u8).await?;
        Ok(recoveries.len())
    }

    /// Applies the restart block of `sender` to the service's ledger, and returns the result.
    async fn apply_restart_block(
        &self,
        links: &mut CommitteeLinks,
        sender: NodeId,
        directory: &Arc<DirectoryView>,
    ) -> Result<Ledger, ValidatorError> {
        let service = &self.node.service;
        let inputs = self.node.find_restart_inputs(directory.validators(), async { Arc::clone(directory) }).await;
        let payload = links.distribute_content(sender, || service.build_restart_payload(&inputs).into()).await?;
        require_condition(service.verify_restart_payload(&payload, &inputs).await, || {
            format!("validator {sender} sent an outdated restart block: check that the clocks agree, and try again")
        })?;
        service.apply_restart_block(&payload).await;
        Ok(service.ledger.read().await.clone())
    }
}
