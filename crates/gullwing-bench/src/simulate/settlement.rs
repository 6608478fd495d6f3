//! Advances a world until its receipts have settled, and checks the payments against them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use gullwing_ledger::report::{ClaimState, Query, RelayReport};
use gullwing_ledger::trie::KeyPrefix;
use gullwing_protocol::signature::NodeId;
use gullwing_protocol::token::IssuerKeyId;
use gullwing_relay::store::list_stored_receipts;
use gullwing_testnet::network::Machine;
use rand::RngExt as _;
use tokio::time::sleep;

use super::execution::Execution;
use super::fault::FaultKind;
use super::world::World;
use crate::checker::{CreditTally, HeldReceipts};
use crate::workload::EventKind;

const QUERY_INTERVAL: Duration = Duration::from_secs(10);
const QUERIES_PER_EPOCH: u32 = 6;
const MAX_QUERY_COUNT: usize = 60;

type Receipts = BTreeMap<IssuerKeyId, Vec<HeldReceipts>>;

/// Stops the devices, skips the calendar to the claim windows, and cuts a server's power before each query.
pub(super) async fn settle_credit(
    execution: &mut Execution,
    violations: &mut Vec<String>,
) -> anyhow::Result<CreditTally> {
    let world = &mut execution.world;
    world
        .keys
        .list_machines()
        .filter(|machine| matches!(machine, Machine::Client(_)))
        .for_each(|machine| world.crash_machine(machine));
    sleep(QUERY_INTERVAL).await;
    let mut receipts = Receipts::new();
    world.keys.list_machines().try_for_each(|machine| collect_receipts(world, machine, &mut receipts))?;
    let claimable_receipts = receipts.clone();
    let parameters = &world.genesis.parameters;
    let epoch_count = parameters.token_lifetime_epochs + parameters.calendar.retention_epochs + 1;
    world.clock.advance_calendar(parameters.calendar.epoch_duration() * epoch_count);
    if !wait_for_settlements(world, &mut receipts).await? {
        violations.push(format!("unsettled: a key is open after {MAX_QUERY_COUNT} queries"));
    }

    let total: u64 = world.ledger.query_state(Query::Balances).await?.balances.iter().map(|entry| entry.balance).sum();
    if Some(total) != world.genesis.compute_supply() {
        violations.push(format!("supply_changed: balances sum to {total}"));
    }
    let relays = world.ledger.query_state(Query::Relays(KeyPrefix::ALL)).await?.relays;
    let tally = tally_credit(&receipts, &relays);
    if tally.invalid_count > 0 {
        violations.push(format!("invalid_credit: {} fragments", tally.invalid_count));
    }
    if tally.unchecked_claim_count > 0 {
        violations.push(format!("invalid_credit: {} paid claims without a valid receipt", tally.unchecked_claim_count));
    }
    violations.extend(list_wrong_verdicts(execution, &claimable_receipts, &relays));
    Ok(tally)
}

/// Adds the valid receipts that are readable on the disk of `machine` now.
fn collect_receipts(world: &World, machine: Machine, receipts: &mut Receipts) -> anyhow::Result<()> {
    let (Some(relay), disk) = (world.keys.get_node_id(machine), world.get_disk(machine)) else { return Ok(()) };
    let key_ids: BTreeSet<_> =
        list_stored_receipts(&disk)?.iter().map(|record| record.manifest.token.issuer_key_id).collect();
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
async fn wait_for_settlements(world: &mut World, receipts: &mut Receipts) -> anyhow::Result<bool> {
    let mut rng = world.fork_rng();
    let epoch_duration = world.genesis.parameters.calendar.epoch_duration();
    let skipped_duration = (epoch_duration / QUERIES_PER_EPOCH).saturating_sub(QUERY_INTERVAL);
    for _ in 0..MAX_QUERY_COUNT {
        let relay = Machine::Relay(rng.random_range(0..world.keys.relays.len() as u32));
        let machine = if rng.random_bool(0.03) { Machine::Validator } else { relay };
        world.crash_machine(machine);
        // A power loss can undo transient damage.
        collect_receipts(world, machine, receipts)?;
        sleep(QUERY_INTERVAL).await;
        world.clock.advance_calendar(skipped_duration);
        world.start_machine(machine);
        let Ok(answer) = world.ledger.query_state(Query::Summary).await else { continue };
        if answer.summary.settlements.iter().all(|key| !receipts.contains_key(&key.key_id)) {
            return Ok(true);
        }
    }
    Ok(false)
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
fn list_wrong_verdicts(execution: &Execution, receipts: &Receipts, relays: &[RelayReport]) -> Vec<String> {
    let (schedule, mut descriptions) = (&execution.schedule, Vec::new());
    for (key_id, held_receipts) in receipts {
        let states: BTreeMap<_, _> = list_claims(relays, key_id).into_iter().collect();
        // The ledger forgets a retired relay with its last settlement.
        for held in held_receipts.iter().filter(|held| relays.iter().any(|relay| relay.node.id == held.relay)) {
            let (machine, state) =
                (Machine::Relay(execution.recorder.lock().relays[&held.relay].index), states.get(&held.relay));
            let has_fault = |kind| {
                schedule.list_faults(machine, schedule.now()).any(|fault| fault.kind == FaultKind::Dishonesty(kind))
            };
            match (matches!(state, Some(ClaimState::Paid { .. })), has_fault(EventKind::ForgeClaims)) {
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
