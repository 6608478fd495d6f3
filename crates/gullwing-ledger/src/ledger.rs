//! The interface through which a validator drives the state machine.

use std::io;
use std::sync::Arc;

use borsh::BorshDeserialize as _;
use gullwing_protocol::certificate::Statement;
use gullwing_protocol::directory::{Directory, DirectoryView, NodeDescriptor};
use gullwing_protocol::genesis::{Genesis, NetworkId, ValidatorEntry};
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::key_recovery::{Recovery, RecoverySettings};
use gullwing_protocol::request::Refusal;
use gullwing_protocol::revocation_log::{LogSuffix, RevocationLog};
use gullwing_protocol::signature::NodeId;
use gullwing_protocol::time::Timestamp;
use gullwing_protocol::token::TokenVerifier;

use crate::executor::{Executor, map_items};
use crate::membership::{Membership, SharingId};
use crate::rejection::{Rejection, require_condition};
use crate::report::{CertifiedCredits, StateReport};
use crate::rules::Rules;
use crate::state::{State, migration};
use crate::transaction::{Action, MAX_TRANSACTION_LENGTH, Proposal, Transaction};

const SNAPSHOT_FORMAT_VERSION: u32 = 4;

/// The reason that a snapshot cannot be loaded.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant")]
pub enum SnapshotError {
    #[error("malformed ledger snapshot: {0}")]
    Malformed(#[from] io::Error),
    #[error(
        "the ledger snapshot has format version {0}, but this release reads versions 1 to {SNAPSHOT_FORMAT_VERSION}"
    )]
    UnsupportedFormat(u32),
    #[error("the ledger snapshot belongs to network {0}")]
    WrongNetwork(NetworkId),
}

/// The newest certified values that the validators found for a restart, which may come from lost blocks. The caller has
/// verified them.
#[derive(Clone, Copy, Default)]
pub struct RestartEvidence<'a> {
    /// The relays, issuers and settings.
    pub directory: Option<&'a Directory>,
    /// The payments and retirements.
    pub credits: Option<&'a CertifiedCredits>,
    /// The entries of the revocation log, from the ledger's last one or earlier.
    pub revocations: Option<&'a LogSuffix>,
}

/// The state after a sequence of blocks. Equal sequences give equal snapshots.
#[derive(Clone)]
pub struct Ledger {
    state: State,
    view: Arc<DirectoryView>,
}

impl Ledger {
    /// Returns the ledger at height 0. `genesis` has passed [`Genesis::validate`].
    pub fn new(genesis: &Genesis) -> Self {
        Self { state: State::new(genesis), view: DirectoryView::from_genesis(genesis) }
    }

    /// Returns the number of applied blocks.
    pub fn height(&self) -> u64 {
        self.state.height
    }

    /// Returns the latest block time.
    pub fn timestamp(&self) -> Timestamp {
        self.state.timestamp
    }

    /// Returns the newest directory version, which the validators certify.
    pub fn directory(&self) -> &Arc<DirectoryView> {
        &self.view
    }

    /// Returns the revocation log, which may have entries that no directory version has yet.
    pub fn revocation_log(&self) -> &RevocationLog {
        &self.state.revocations.log
    }

    /// Returns whether `transaction` would change the current state. An audit response with an invalid proof
    /// does: it fails its claim.
    pub fn check_transaction(&self, transaction: &Transaction) -> Result<(), Rejection> {
        let length = borsh::object_length(transaction).unwrap_or(usize::MAX);
        require_condition(length <= MAX_TRANSACTION_LENGTH, Rejection::TooLong { length: length as u64 })?;
        self.recheck_transaction(transaction)?;
        let network_id = self.view.network_id();
        transaction.verify_signatures(network_id).map_err(|_| Rejection::InvalidSignature)?;
        if let Action::FundKey { key, possession_proof, .. } = &transaction.action {
            TokenVerifier::new(key).map_err(|_| Rejection::InvalidIssuerKey)?;
            let is_proven = key.is_possession_proven(&NodeId(transaction.signer), possession_proof);
            require_condition(is_proven, Rejection::InvalidSignature)?;
        }
        if let Action::Beacon { round, signature } = transaction.action {
            let result = Statement::Beacon { round }.verify(network_id, self.view.group_key(), &signature);
            result.map_err(|_| Rejection::InvalidSignature)?;
        }
        if let Action::PayRevocation(payment) = &transaction.action {
            let epoch = self.view.parameters().calendar.get_epoch(self.state.timestamp);
            payment.verify(&self.view, epoch).map_err(|refusal| match refusal {
                Refusal::UnknownIssuerKey => Rejection::UnknownIssuerKey,
                Refusal::IssuerSuspended => Rejection::IssuerSuspended,
                _ => Rejection::InvalidSignature,
            })?;
        }
        Ok(())
    }

    /// Repeats the part of [`Self::check_transaction`] that depends on the state.
    pub fn recheck_transaction(&self, transaction: &Transaction) -> Result<(), Rejection> {
        self.state.check_action(transaction, self.view.parameters())
    }

    /// Applies a finalized block under [`Rules::CURRENT`], and returns each transaction's outcome. A transaction must
    /// be valid both before the block and at its own position in it.
    pub fn apply_block(
        &mut self,
        timestamp: Timestamp,
        transactions: &[Transaction],
        executor: &dyn Executor,
    ) -> Vec<Result<(), Rejection>> {
        self.apply_block_with_rules(Rules::CURRENT, timestamp, transactions, executor)
    }

    /// Like [`Self::apply_block`], for a block that names `rules`.
    pub fn apply_block_with_rules(
        &mut self,
        rules: Rules,
        timestamp: Timestamp,
        transactions: &[Transaction],
        executor: &dyn Executor,
    ) -> Vec<Result<(), Rejection>> {
        self.state.upgrade_rules(rules, self.view.parameters().calendar.get_epoch(timestamp));
        let verdicts = map_items(executor, transactions, |transaction| {
            self.check_transaction(transaction).map(|()| match &transaction.action {
                Action::Audit(response) => Some(response.verify(NodeId(transaction.signer), &self.view)),
                _ => None,
            })
        });
        let (state, parameters) = (&mut self.state, self.view.parameters());
        let supply = state.compute_supply(parameters);
        let gap_ms = state.start_block(timestamp);
        let outcomes = transactions.iter().zip(verdicts).map(|(transaction, verdict)| {
            let verdict = verdict?;
            state.check_action(transaction, parameters)?;
            state.apply_action(transaction, verdict, parameters);
            Ok(())
        });
        let outcomes = outcomes.collect();
        state.finish_block(gap_ms, parameters);
        let directory = state.publish_directory(self.view.directory(), parameters);
        assert_eq!(state.compute_supply(parameters), supply, "block {} changed the supply", state.height);
        if let Some(directory) = directory {
            self.view = self.view.trust_successor(directory, None);
        }
        outcomes
    }

    /// Applies the first block after a restart from this state, under [`Rules::CURRENT`] and without lost revocations.
    pub fn apply_restart_block(
        &mut self,
        timestamp: Timestamp,
        directory: Option<&Directory>,
        credits: Option<&CertifiedCredits>,
    ) {
        let evidence = RestartEvidence { directory, credits, revocations: None };
        self.apply_restart_block_with_rules(Rules::CURRENT, timestamp, evidence);
    }

    /// Like [`Self::apply_restart_block`], for a block that names `rules` and has any `evidence`.
    pub fn apply_restart_block_with_rules(&mut self, rules: Rules, timestamp: Timestamp, evidence: RestartEvidence) {
        let RestartEvidence { directory: newest, credits, revocations } = evidence;
        let (state, parameters) = (&mut self.state, self.view.parameters());
        let supply = state.compute_supply(parameters);
        let (epoch, had_log) = (parameters.calendar.get_epoch(timestamp), state.rules >= Rules::V4);
        state.upgrade_rules(rules, epoch);
        if state.rules >= Rules::V4 {
            let newest = newest.filter(|newest| !had_log && newest.version > 0);
            state.revocations.import_lost_blocks(newest, revocations, epoch);
        }
        let lost_directory = newest.filter(|newest| newest.version > self.view.version());
        let lost_credits = credits.filter(|credits| credits.summary().height > state.height);
        let mut base = lost_directory.unwrap_or(self.view.directory()).clone();
        // With holdings, the following payments only decide which relays and keys are kept.
        let holdings = lost_credits.and_then(|credits| credits.report.holdings.as_ref());
        holdings.inspect(|holdings| state.assign_totals(holdings));
        // Escrow pays credit, and credit pays bonds.
        lost_directory.inspect(|directory| state.import_issuers(directory, timestamp, parameters));
        lost_credits.inspect(|credits| state.repeat_payments(credits, parameters));
        if lost_directory.is_some() {
            state.import_relays(&mut base, parameters);
        }
        lost_credits.inspect(|credits| state.import_credits(credits));
        holdings.inspect(|holdings| state.import_holdings(holdings, &mut base, parameters));
        state.start_block(timestamp.max(Timestamp(base.timestamp.0 + 1)));
        state.apply_restart();
        state.skip_sequences();
        if newest.is_some() && credits.is_none() {
            state.cancel_unlisted_registrations(&base, parameters);
        }
        let directory = state.build_directory(&base, parameters);
        assert_eq!(state.compute_supply(parameters), supply, "the restart changed the supply");
        self.view = self.view.trust_successor(directory, None);
    }

    /// Starts the term of a recovery, directly after its restart block. `members` have the shares of `sharing_id`.
    pub fn replace_committee(&mut self, members: Vec<ValidatorEntry>, sharing_id: SharingId) {
        let former_members = self.state.membership.replace_members(members, sharing_id, self.state.timestamp);
        self.state.start_term(&former_members);
    }

    /// Makes the key of the last of the verified `recoveries` the group key, after [`Self::replace_committee`].
    pub fn record_recoveries(&mut self, recoveries: Vec<Recovery>) {
        let Some(basis_quorum) = recoveries.last().map(|recovery| recovery.request.basis.quorum().clone()) else {
            return;
        };
        let quorum = self.state.recovery.take().map_or(basis_quorum, |settings| settings.quorum);
        self.state.recovery = Some(RecoverySettings { quorum, recoveries });
        let directory = self.state.build_directory(self.view.directory(), self.view.parameters());
        self.view = self.view.trust_successor(directory, None);
    }

    /// Returns the newest rules that an applied block has named.
    pub fn get_rules(&self) -> Rules {
        self.state.rules
    }

    /// Returns the time of the last restart from an older state, or zero.
    pub fn get_restart_time(&self) -> Timestamp {
        self.state.restarted_at
    }

    /// Returns the number of relays that were ever removed after their retirement.
    pub fn count_removed_relays(&self) -> usize {
        self.state.registry.removed_ids.len()
    }

    /// Returns the current committee.
    pub fn membership(&self) -> &Membership {
        &self.state.membership
    }

    /// Returns whether a quorum has voted for `proposal`.
    pub fn is_decided(&self, proposal: &Proposal) -> bool {
        self.state.is_decided(proposal)
    }

    /// Returns the open beacon rounds. Validators sign [`Statement::Beacon`] for these and for no others.
    pub fn list_pending_beacons(&self) -> Vec<u64> {
        self.state.beacon.pending.iter().copied().collect()
    }

    /// Returns each relay that has not retired, with whether `validator` currently votes it reachable.
    pub fn list_attestations(&self, validator: &NodeId) -> impl Iterator<Item = (&NodeDescriptor, bool)> + use<'_> {
        let validator_index = self.state.committee.find_index(validator);
        let relays = self.state.registry.relays.values().filter(|relay| relay.retired_at.is_none());
        relays.map(move |relay| {
            (&relay.node, validator_index.is_some_and(|index| relay.reachable_votes.contains(&index)))
        })
    }

    /// Returns the lowest sequence that `node`'s next attestation or update may have.
    pub fn get_next_sequence(&self, node: &NodeId) -> u64 {
        self.state.get_next_sequence(node)
    }

    /// Returns the readable form of the state.
    pub fn build_report(&self) -> StateReport {
        self.state.build_report(&self.view)
    }

    /// Returns the whole state. Validators compare and certify snapshots, so a state under the rules of an earlier
    /// release has that release's format.
    pub fn encode_snapshot(&self) -> Vec<u8> {
        let (state, network_id, directory) = (&self.state, self.view.network_id(), self.view.directory());
        let removed_relays = &state.removed_relays;
        let later_fields = (removed_relays, &state.revocations, &state.recovery, &state.last_transfers);
        match state.rules {
            Rules::V1 | Rules::V2 => encode_value(&(2_u32, network_id, state, directory.as_version_2())),
            Rules::V3 => encode_value(&(2_u32, network_id, state, directory.as_version_2(), removed_relays)),
            Rules::V4 => encode_value(&(3_u32, network_id, state, directory, later_fields)),
            Rules::V5 => {
                encode_value(&(SNAPSHOT_FORMAT_VERSION, network_id, state, directory, later_fields, &state.grant_ids))
            }
        }
    }

    /// Loads the result of any release's [`Self::encode_snapshot`]. The caller has authenticated `bytes`.
    pub fn decode_snapshot(genesis: &Genesis, mut bytes: &[u8]) -> Result<Self, SnapshotError> {
        let (network_id, state, directory) = match u32::deserialize(&mut bytes)? {
            1 => migration::decode_version_1(genesis, bytes)?,
            2 => {
                let (network_id, mut state) = <(NetworkId, State)>::deserialize(&mut bytes)?;
                let directory = Directory::read_version_2(&mut bytes)?;
                match state.rules >= Rules::V3 {
                    true => state.removed_relays = borsh::from_slice(bytes)?,
                    false => borsh::from_slice::<()>(bytes)?,
                }
                (network_id, state, directory)
            }
            3 | SNAPSHOT_FORMAT_VERSION => {
                let (network_id, mut state, directory) = <(NetworkId, State, Directory)>::deserialize(&mut bytes)?;
                (state.removed_relays, state.revocations, state.recovery, state.last_transfers) =
                    <_>::deserialize(&mut bytes)?;
                match state.rules >= Rules::V5 {
                    true => state.grant_ids = borsh::from_slice(bytes)?,
                    false => borsh::from_slice::<()>(bytes)?,
                }
                (network_id, state, directory)
            }
            format_version => return Err(SnapshotError::UnsupportedFormat(format_version)),
        };
        let initial = DirectoryView::from_genesis(genesis);
        if *initial.network_id() != network_id {
            return Err(SnapshotError::WrongNetwork(network_id));
        }
        Ok(Self { state, view: initial.trust_successor(directory, None) })
    }
}
