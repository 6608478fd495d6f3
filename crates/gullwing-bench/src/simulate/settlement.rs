//! Advances a world until its receipts have settled, and checks the payments against them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use gullwing_ledger::audit::{AuditFailure, compute_bucket_bit_count};
use gullwing_ledger::report::{Answer, BalanceReport, ClaimState, Phase, Query, RelayReport};
use gullwing_ledger::trie::KeyPrefix;
use gullwing_protocol::receipt::ReceiptRecord;
use gullwing_protocol::signature::{AccountId, NodeId};
use gullwing_protocol::token::{IssuerKeyId, TokenId};
use gullwing_relay::store::list_stored_receipts;
use gullwing_testnet::network::Machine;
use rand::RngExt as _;
use tokio::time::sleep;

use super::execution::Execution;
use super::fault::{Fault, FaultKind};
use super::world::World;
use crate::checker::{CreditTally, HeldReceipts};
use crate::workload::EventKind;

const QUERY_INTERVAL: Duration = Duration::from_secs(10);
const QUERIES_PER_EPOCH: u32 = 6;
const MAX_QUERY_COUNT: usize = 60;

type Receipts = BTreeMap<IssuerKeyId, Vec<HeldReceipts>>;
/// Each key's claims in the last answer before its settlement, with which the ledger can remove a retired relay.
type OpenClaims = BTreeMap<IssuerKeyId, BTreeMap<NodeId, ClaimState>>;

/// What the lower bound of each operator's balance is computed from.
#[derive(Default)]
struct PayEvidence {
    /// Each receipt that was ever read from a disk.
    receipts: BTreeMap<(IssuerKeyId, TokenId), BTreeSet<ReceiptSummary>>,
    /// The leaf count of each claim whose audit opens every leaf. The pay of any other is an estimate.
    leaf_counts: BTreeMap<(IssuerKeyId, NodeId), u32>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct ReceiptSummary {
    private_hash: [u8; 32],
    index: u8,
    relay: NodeId,
    operator: AccountId,
}

impl PayEvidence {
    fn record_claims(&mut self, answer: &Answer, audit_budget: u64) {
        let keys = &answer.summary.settlements;
        for key in keys {
            let epoch_escrow = keys.iter().filter(|other| other.epoch == key.epoch).map(|other| other.escrow).sum();
            let claims = answer.relays.iter().flat_map(|relay| relay.claims.iter().map(|claim| (relay.node.id, claim)));
            if compute_bucket_bit_count(epoch_escrow, audit_budget) == 0 {
                let claims = claims.filter(|(_, claim)| claim.key_id == key.key_id);
                self.leaf_counts.extend(claims.map(|(relay, claim)| ((key.key_id, relay), claim.root.leaf_count)));
            }
        }
    }

    /// Returns the least that the claims of `relay` earn if they pass: the pay of the leaves that no other receipt voids.
    fn compute_min_credit(&self, relay: NodeId, payout_percent: u8) -> u64 {
        let count_contested = |receipts: &BTreeSet<ReceiptSummary>| {
            let is_contested = |own: &&ReceiptSummary| {
                receipts.iter().filter(|other| other != own).any(|other| {
                    other.private_hash != own.private_hash || other.index == own.index || other.operator == own.operator
                })
            };
            receipts.iter().filter(|receipt| receipt.relay == relay).filter(is_contested).count() as u64
        };
        let compute_credit = |(&(key_id, _), &leaf_count): (&(IssuerKeyId, NodeId), &u32)| {
            let tokens = self.receipts.iter().filter(|((other_id, _), _)| *other_id == key_id);
            let contested_count = tokens.map(|(_, receipts)| count_contested(receipts)).sum();
            u64::from(leaf_count).saturating_sub(contested_count) * u64::from(payout_percent) / 100
        };
        self.leaf_counts.iter().filter(|((_, claimant), _)| *claimant == relay).map(compute_credit).sum()
    }
}

/// Stops the devices, skips the calendar to the claim windows, and cuts a server's power before each query.
pub(super) async fn settle_credit(
    execution: &mut Execution,
    violations: &mut Vec<String>,
) -> anyhow::Result<CreditTally> {
    let has_retirement = execution.schedule.faults.iter().any(|fault| fault.kind == FaultKind::Retirement);
    let query = if has_retirement { Query::Relays(KeyPrefix::ALL) } else { Query::Summary };
    let (world, mut open_claims) = (&mut execution.world, OpenClaims::new());
    world
        .keys
        .list_machines()
        .filter(|machine| matches!(machine, Machine::Client(_)))
        .for_each(|machine| world.crash_machine(machine));
    sleep(QUERY_INTERVAL).await;
    let (mut receipts, mut evidence) = (Receipts::new(), PayEvidence::default());
    world
        .keys
        .list_machines()
        .try_for_each(|machine| collect_receipts(world, machine, &mut receipts, &mut evidence))?;
    let claimable_receipts = receipts.clone();
    let parameters = &world.genesis.parameters;
    let epoch_count = parameters.token_lifetime_epochs + parameters.calendar.retention_epochs + 1;
    world.clock.advance_calendar(parameters.calendar.epoch_duration() * epoch_count);
    if !wait_for_settlements(world, query, &mut receipts, &mut open_claims, &mut evidence).await? {
        violations.push(format!("unsettled: a key is open after {MAX_QUERY_COUNT} queries"));
    }

    let (balances, relays) = query_accounts(world).await?;
    let total: u64 = balances.iter().map(|entry| entry.balance).sum();
    if Some(total) != world.genesis.compute_supply() {
        violations.push(format!("supply_changed: balances sum to {total}"));
    }
    let tally = tally_credit(&receipts, &relays);
    if tally.invalid_count > 0 {
        violations.push(format!("invalid_credit: {} fragments", tally.invalid_count));
    }
    if tally.unchecked_claim_count > 0 {
        violations.push(format!("invalid_credit: {} paid claims without a valid receipt", tally.unchecked_claim_count));
    }
    violations.extend(list_wrong_verdicts(execution, &claimable_receipts, &relays, &open_claims));
    violations.extend(list_unexplained_balances(execution, &receipts, &relays, &balances));
    violations.extend(list_underpaid_operators(execution, &evidence, &relays, &balances));
    Ok(tally)
}

/// Returns the balances and the relays of one ledger state. They take two queries, between which the ledger can remove a
/// retired relay and return its bond.
async fn query_accounts(world: &World) -> anyhow::Result<(Vec<BalanceReport>, Vec<RelayReport>)> {
    for _ in 0..MAX_QUERY_COUNT {
        let balances = world.ledger.query_state(Query::Balances).await?.balances;
        let relays = world.ledger.query_state(Query::Relays(KeyPrefix::ALL)).await?.relays;
        if world.ledger.query_state(Query::Balances).await?.balances == balances {
            return Ok((balances, relays));
        }
        tracing::debug!("the balances changed between two queries");
    }
    anyhow::bail!("the balances still change after {MAX_QUERY_COUNT} queries")
}

/// Adds the valid receipts that are readable on the disk of `machine` now.
fn collect_receipts(
    world: &World,
    machine: Machine,
    receipts: &mut Receipts,
    evidence: &mut PayEvidence,
) -> anyhow::Result<()> {
    let (Some(relay), disk) = (world.keys.get_node_id(machine), world.get_disk(machine)) else { return Ok(()) };
    let Machine::Relay(index) = machine else { return Ok(()) };
    let operator = AccountId(world.keys.relays[index as usize].operator.public_key());
    let mut key_ids = BTreeSet::new();
    for ReceiptRecord { manifest, receipt } in list_stored_receipts(&disk)? {
        let summary = ReceiptSummary { private_hash: manifest.private_hash, index: receipt.index, relay, operator };
        evidence
            .receipts
            .entry((manifest.token.issuer_key_id, manifest.token.compute_id()))
            .or_default()
            .insert(summary);
        key_ids.insert(manifest.token.issuer_key_id);
    }
    for key_id in key_ids {
        let (mut held, holders) = (HeldReceipts::read(&disk, relay, key_id)?, receipts.entry(key_id).or_default());
        held.nullifiers
            .extend(holders.extract_if(.., |earlier| earlier.relay == relay).flat_map(|earlier| earlier.nullifiers));
        held.nullifiers.sort_unstable();
        held.nullifiers.dedup();
        holders.push(held);
    }
    Ok(())
}

/// Returns whether every key of `receipts` has settled.
async fn wait_for_settlements(
    world: &mut World,
    query: Query,
    receipts: &mut Receipts,
    open_claims: &mut OpenClaims,
    evidence: &mut PayEvidence,
) -> anyhow::Result<bool> {
    let mut rng = world.fork_rng();
    let epoch_duration = world.genesis.parameters.calendar.epoch_duration();
    let skipped_duration = (epoch_duration / QUERIES_PER_EPOCH).saturating_sub(QUERY_INTERVAL);
    for _ in 0..MAX_QUERY_COUNT {
        let relay = Machine::Relay(rng.random_range(0..world.keys.relays.len() as u32));
        let machine = if rng.random_bool(0.03) { Machine::Validator } else { relay };
        world.crash_machine(machine);
        // A power loss can undo transient damage.
        collect_receipts(world, machine, receipts, evidence)?;
        sleep(QUERY_INTERVAL).await;
        world.clock.advance_calendar(skipped_duration);
        world.start_machine(machine);
        let Ok(answer) = world.ledger.query_state(query).await else { continue };
        record_open_claims(&answer, skipped_duration + QUERY_INTERVAL, open_claims);
        evidence.record_claims(&answer, world.genesis.parameters.audit_budget);
        if answer.summary.settlements.iter().all(|key| !receipts.contains_key(&key.key_id)) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Records the claims of each open key. A claim counts as failed if it is still unaudited within `query_period` of the
/// end of its audit window.
fn record_open_claims(answer: &Answer, query_period: Duration, open_claims: &mut OpenClaims) {
    for key in &answer.summary.settlements {
        let is_expiring = match key.phase {
            Phase::Auditing { remaining_ms, .. } => Duration::from_millis(remaining_ms) <= query_period,
            _ => false,
        };
        let claims = list_claims(&answer.relays, &key.key_id).into_iter().map(|(relay, state)| match state {
            ClaimState::Published if is_expiring => {
                (relay, ClaimState::Failed { reason: AuditFailure::MissingResponse })
            }
            _ => (relay, state),
        });
        open_claims.insert(key.key_id, claims.collect());
    }
}

fn list_claims(relays: &[RelayReport], key_id: &IssuerKeyId) -> Vec<(NodeId, ClaimState)> {
    let claims = relays.iter().flat_map(|relay| relay.claims.iter().map(|claim| (relay.node.id, claim)));
    claims.filter(|(_, claim)| claim.key_id == *key_id).map(|(relay, claim)| (relay, claim.state)).collect()
}

fn tally_credit(receipts: &Receipts, relays: &[RelayReport]) -> CreditTally {
    let mut tally = CreditTally::default();
    receipts.iter().for_each(|(key_id, held)| tally.add_settlement(&list_claims(relays, key_id), held));
    relays.iter().for_each(|relay| tally.check_total(&relay.node.id, relay.settled_credit));
    tally
}

/// An honest relay that holds receipts must be paid, and a relay that forges half of its claim must not be.
fn list_wrong_verdicts(
    execution: &Execution,
    receipts: &Receipts,
    relays: &[RelayReport],
    open_claims: &OpenClaims,
) -> Vec<String> {
    let (schedule, mut descriptions) = (&execution.schedule, Vec::new());
    for (key_id, held_receipts) in receipts {
        let states: BTreeMap<_, _> = list_claims(relays, key_id).into_iter().collect();
        for held in held_receipts {
            let machine = Machine::Relay(execution.recorder.lock().relays[&held.relay].index);
            let is_retirement = |fault: &Fault| fault.kind == FaultKind::Retirement && fault.targets.contains(machine);
            let (state, is_paid) = if relays.iter().any(|relay| relay.node.id == held.relay) {
                let state = states.get(&held.relay);
                (state, matches!(state, Some(ClaimState::Paid { .. })))
            } else if schedule.faults.iter().any(is_retirement) {
                let state = open_claims.get(key_id).and_then(|states| states.get(&held.relay));
                if state == Some(&ClaimState::Published) {
                    // The audit ended early, between two queries, so the relay responded. `list_unexplained_balances`
                    // detects a paid forgery.
                    continue;
                }
                (state, matches!(state, Some(ClaimState::Passed { .. })))
            } else {
                descriptions.push(format!("unpaid_claim: the ledger lacks {machine}, which has not retired"));
                continue;
            };
            let has_fault = |kind| {
                schedule.list_faults(machine, schedule.now()).any(|fault| fault.kind == FaultKind::Dishonesty(kind))
            };
            match (is_paid, has_fault(EventKind::ForgeClaims)) {
                (true, true) => {
                    descriptions.push(format!("invalid_credit: the forged claim of {machine} for {key_id:?} was paid"))
                }
                (false, false) if !has_fault(EventKind::DuplicateClaims) => {
                    descriptions
                        .push(format!("unpaid_claim: the honest claim of {machine} for {key_id:?} is {state:?}"));
                }
                _ => {}
            }
        }
    }
    descriptions
}

/// The operator of a removed relay may have the credit of its listed relays, the bonds of the removed ones, and credit
/// for a removed one only if that has receipts and does not forge its claims.
fn list_unexplained_balances(
    execution: &Execution,
    receipts: &Receipts,
    relays: &[RelayReport],
    balances: &[BalanceReport],
) -> Vec<String> {
    let (world, schedule) = (&execution.world, &execution.schedule);
    let mut max_balances = BTreeMap::<AccountId, u64>::new();
    for (index, keys) in (0..).zip(&world.keys.relays) {
        let id = NodeId(keys.identity.public_key());
        if relays.iter().any(|relay| relay.node.id == id) {
            continue;
        }
        let mut faults = schedule.list_faults(Machine::Relay(index), schedule.now());
        let is_forger = faults.any(|fault| fault.kind == FaultKind::Dishonesty(EventKind::ForgeClaims));
        let can_earn = !is_forger && receipts.values().flatten().any(|held| held.relay == id);
        let max_balance = max_balances.entry(AccountId(keys.operator.public_key())).or_default();
        *max_balance =
            if can_earn { u64::MAX } else { max_balance.saturating_add(world.genesis.parameters.relay_bond) };
    }
    let describe_excess = |(operator, max_balance): (AccountId, u64)| {
        let listed_relays = relays.iter().filter(|relay| relay.operator == operator);
        let max_balance = max_balance.saturating_add(listed_relays.map(|relay| relay.settled_credit).sum());
        let balance = balances.iter().find(|entry| entry.account == operator.to_string())?.balance;
        (balance > max_balance)
            .then(|| format!("invalid_credit: operator {operator} has balance={balance}, max_balance={max_balance}"))
    };
    max_balances.into_iter().filter_map(describe_excess).collect()
}

/// Each operator must have the pay of its honest relays' claims, and the bonds of the relays that the ledger has removed.
fn list_underpaid_operators(
    execution: &Execution,
    evidence: &PayEvidence,
    relays: &[RelayReport],
    balances: &[BalanceReport],
) -> Vec<String> {
    let (world, schedule) = (&execution.world, &execution.schedule);
    let (parameters, mut min_balances) = (&world.genesis.parameters, BTreeMap::<AccountId, u64>::new());
    for (index, keys) in (0..).zip(&world.keys.relays) {
        let id = NodeId(keys.identity.public_key());
        let min_balance = min_balances.entry(AccountId(keys.operator.public_key())).or_default();
        if relays.iter().all(|relay| relay.node.id != id) {
            *min_balance += parameters.relay_bond;
        }
        let pads_claims = |fault: &Fault| {
            matches!(fault.kind, FaultKind::Dishonesty(EventKind::ForgeClaims | EventKind::DuplicateClaims))
        };
        if !schedule.list_faults(Machine::Relay(index), schedule.now()).any(pads_claims) {
            *min_balance += evidence.compute_min_credit(id, parameters.payout_percent);
        }
    }
    let describe_shortfall = |(operator, min_balance): (AccountId, u64)| {
        let balance =
            balances.iter().find(|entry| entry.account == operator.to_string()).map_or(0, |entry| entry.balance);
        (balance < min_balance)
            .then(|| format!("unpaid_claim: operator {operator} has balance={balance}, min_balance={min_balance}"))
    };
    min_balances.into_iter().filter_map(describe_shortfall).collect()
}
