//! The replicated state, and what the passage of time does to it.

mod accounts;
mod actions;
mod beacon;
mod committee;
mod decisions;
mod governance;
mod holdings;
mod limits;
pub(crate) mod migration;
mod payout;
mod publication;
mod registry;
mod reporting;
mod restart;
mod revocations;
pub(crate) mod settlement;
mod transfers;

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::directory::{IssuerIndex, Mirror, NodeDescriptor};
use gullwing_protocol::genesis::{Genesis, Parameters};
use gullwing_protocol::key_recovery::RecoverySettings;
use gullwing_protocol::signature::{AccountId, NodeId};
use gullwing_protocol::time::Timestamp;
use gullwing_protocol::token::IssuerKeyId;

use self::accounts::Accounts;
use self::beacon::BeaconRounds;
use self::committee::Committee;
use self::governance::ProposalLog;
use self::limits::Limits;
use self::registry::Registry;
use self::revocations::Revocations;
use self::settlement::Settlement;
use crate::audit::{compute_bucket_bit_count, compute_key_bit_count};
use crate::membership::Membership;
use crate::report::{ClaimState, Phase, RelayCredit};
use crate::rules::Rules;
use crate::transaction::{IssuerCheckpoint, ProposalId, Transfer};

/// One block takes at most an epoch divided by this from an open window. A longer gap between blocks is an outage
/// of the validators, in which no relay could claim or answer.
const MIN_BLOCKS_PER_EPOCH: u64 = 8;

/// Everything that the ledger stores besides the directory.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct State {
    pub height: u64,
    pub timestamp: Timestamp,
    accounts: Accounts,
    pub committee: Committee,
    pub registry: Registry,
    issuers: BTreeMap<IssuerIndex, NodeDescriptor>,
    next_sequences: BTreeMap<NodeId, u64>,
    pub beacon: BeaconRounds,
    settlements: BTreeMap<IssuerKeyId, Settlement>,
    pub rules: Rules,
    /// The keys whose audit opened under [`Rules::V1`], which recorded only the nullifier of each leaf.
    version_1_audits: BTreeSet<IssuerKeyId>,
    limits: Limits,
    suspended_issuers: BTreeSet<IssuerIndex>,
    issuer_checkpoints: BTreeMap<IssuerIndex, IssuerCheckpoint>,
    pub membership: Membership,
    proposals: ProposalLog,
    /// The time of the last restart from an older state, or zero.
    pub restarted_at: Timestamp,
    mirrors: Vec<Mirror>,
    /// The relays that were removed under [`Rules::V3`] in this term, to whose start a restart can return. A snapshot
    /// has them after its directory.
    #[borsh(skip)]
    pub removed_relays: BTreeMap<NodeId, RelayCredit>,
    /// Empty before [`Rules::V4`]. A snapshot has it after `removed_relays`.
    #[borsh(skip)]
    pub revocations: Revocations,
    /// `None` before [`Rules::V4`]. A snapshot has it after `revocations`.
    #[borsh(skip)]
    pub recovery: Option<RecoverySettings>,
    /// By the payer. Empty before [`Rules::V4`]. A snapshot has it after `recovery`.
    #[borsh(skip)]
    pub last_transfers: BTreeMap<AccountId, Transfer>,
    /// The decided grants, and every decision of rules before [`Rules::V5`], whose kind is unknown. A snapshot has them last.
    #[borsh(skip)]
    pub grant_ids: BTreeSet<ProposalId>,
}

impl State {
    pub(crate) fn new(genesis: &Genesis) -> Self {
        let mut settlements = BTreeMap::new();
        for issuer in &genesis.directory.issuers {
            let key_count = issuer.keys.len() as u64;
            for (position, key) in (0..).zip(&issuer.keys) {
                let escrow = issuer.escrow / key_count + u64::from(position < issuer.escrow % key_count);
                settlements.insert(key.compute_id(), Settlement::new(issuer.index, key.clone(), escrow));
            }
        }
        let committee = Committee::new(genesis);
        Self {
            height: 0,
            timestamp: genesis.directory.timestamp,
            accounts: Accounts::new(genesis),
            registry: Registry::new(genesis, committee.count_tolerated_faults()),
            committee,
            issuers: genesis.directory.issuers.iter().map(|issuer| (issuer.index, issuer.node.clone())).collect(),
            next_sequences: BTreeMap::new(),
            beacon: BeaconRounds::default(),
            settlements,
            membership: Membership::new(genesis),
            proposals: ProposalLog::default(),
            restarted_at: Timestamp::default(),
            mirrors: Vec::new(),
            removed_relays: BTreeMap::new(),
            revocations: Revocations::default(),
            recovery: None,
            last_transfers: BTreeMap::new(),
            grant_ids: BTreeSet::new(),
            rules: Rules::V1,
            version_1_audits: BTreeSet::new(),
            limits: Limits::default(),
            suspended_issuers: BTreeSet::new(),
            issuer_checkpoints: BTreeMap::new(),
        }
    }

    pub(crate) fn get_next_sequence(&self, node: &NodeId) -> u64 {
        self.next_sequences.get(node).copied().unwrap_or(0)
    }

    pub(crate) fn compute_supply(&self, parameters: &Parameters) -> u64 {
        let balances: u64 = self.accounts.balances.values().sum();
        let escrow: u64 = self.settlements.values().map(|settlement| settlement.escrow).sum();
        self.accounts.treasury + balances + escrow + parameters.relay_bond * self.registry.relays.len() as u64
    }

    /// Returns the time since the previous block.
    pub(crate) fn start_block(&mut self, timestamp: Timestamp) -> u64 {
        let gap_ms = timestamp.0.saturating_sub(self.timestamp.0);
        self.height += 1;
        self.timestamp = self.timestamp.max(timestamp);
        gap_ms
    }

    pub(crate) fn finish_block(&mut self, gap_ms: u64, parameters: &Parameters) {
        let elapsed_ms = gap_ms.min(parameters.calendar.epoch_ms / MIN_BLOCKS_PER_EPOCH);
        for settlement in self.settlements.values_mut() {
            settlement.advance_time(self.timestamp, elapsed_ms, parameters);
        }
        let complete: Vec<_> = self.settlements.extract_if(.., |_, settlement| settlement.is_complete()).collect();
        for (key_id, settlement) in complete {
            self.pay_claims(key_id, settlement, parameters);
        }
        self.close_claim_windows(parameters);
        self.limits.expire_address_changes(self.timestamp);
        self.revocations.finish_block(gap_ms, self.timestamp, parameters);
        self.prune_proposals();
        self.beacon.finish_block();
    }

    /// The keys of one epoch close in the same block, and share that epoch's audit budget.
    fn close_claim_windows(&mut self, parameters: &Parameters) {
        let mut closing_by_epoch = BTreeMap::<_, Vec<_>>::new();
        for settlement in self.settlements.values_mut() {
            if settlement.phase == (Phase::Claiming { remaining_ms: 0 }) {
                closing_by_epoch.entry(settlement.key.epoch).or_default().push(settlement);
            }
        }
        for settlements in closing_by_epoch.into_values() {
            let epoch_escrow = settlements.iter().map(|settlement| settlement.escrow).sum();
            for settlement in settlements {
                let bucket_bit_count = match self.rules {
                    Rules::V1 => compute_bucket_bit_count(epoch_escrow, parameters.audit_budget),
                    Rules::V2 | Rules::V3 | Rules::V4 | Rules::V5 => {
                        compute_key_bit_count(settlement.escrow, epoch_escrow, parameters.audit_budget)
                    }
                };
                settlement.phase = Phase::AwaitingBeacon { round: self.beacon.request_round(), bucket_bit_count };
            }
        }
    }

    /// Moves `amount` from the treasury to `issuer`.
    fn refund_issuer(&mut self, issuer: IssuerIndex, amount: u64) {
        self.accounts.treasury -= amount;
        self.accounts.add_units(AccountId(self.issuers[&issuer].id.0), amount);
    }

    /// The issuer gets back the escrow that no passing claim covers, and the treasury what remains after the payments.
    fn pay_claims(&mut self, key_id: IssuerKeyId, mut settlement: Settlement, parameters: &Parameters) {
        let get_operator = |id: &NodeId| self.registry.relays.get(id).map(|relay| relay.operator);
        settlement.decide_claims(self.rules, get_operator, parameters);
        self.version_1_audits.remove(&key_id);
        self.accounts.treasury += settlement.escrow;
        if self.rules >= Rules::V4 {
            self.refund_issuer(settlement.issuer, settlement.compute_refund());
        }
        for (id, relay) in &mut self.registry.relays {
            let Some(claim) = settlement.report_claim(key_id, id) else { continue };
            let credit = if let ClaimState::Paid { credit, .. } = claim.state { credit } else { 0 };
            self.accounts.treasury -= credit;
            self.accounts.add_units(relay.operator, credit);
            relay.record_settled_claim(claim, credit);
        }
    }
}
