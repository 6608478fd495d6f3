//! `gullwing-bench settlement`: one issuer key of a fleet day, from receipts to credit.

mod claim_build;
mod claims;
mod committee;
mod keys;
mod receipts;
mod stages;
#[cfg(test)]
mod worker_tests;

use std::net::{Ipv4Addr, TcpListener};
use std::path::PathBuf;

use anyhow::Context as _;
use gullwing::ports::PortAllocator;
use gullwing::provision::{NetworkPlan, ProvisionedNetwork, RelayPlan, Role, provision_network};
use gullwing_ledger::audit::{Challenge, compute_bucket_bit_count};
use gullwing_ledger::report::ClaimState;
use gullwing_ledger::transaction::{Action, Transaction};
use gullwing_ledger::trie::ProofNode;
use gullwing_protocol::certificate::Statement;
use gullwing_protocol::directory::{DirectoryView, NodeDescriptor};
use gullwing_protocol::genesis::{FoundingRelay, GenesisPlan, Parameters, build_genesis};
use gullwing_protocol::signature::{AccountId, NodeId, SigningKey};
use gullwing_protocol::time::{Calendar, Epoch};
use gullwing_runtime::clock::{Clock as _, SystemClock};
use gullwing_runtime::config::NodeAddresses;
use gullwing_runtime::files::{NETWORK_FILE_NAME, replace_file};
use serde::Serialize;

use self::claim_build::{ClaimBuildReport, measure_claim_build};
use self::claims::{ClaimGenerator, PreparedClaim};
use self::committee::Committee;
pub(crate) use self::committee::run_stepped_validator;
use self::receipts::DeliveryFactory;
use self::stages::{LedgerOutcome, measure_lasting_state, settle_claims};

const EPOCH_MS: u64 = 86_400_000;
const PROVISIONED_RELAY_COUNT: usize = 24;
const EXTRAPOLATIONS: [&str; 4] = [
    "Only opened leaves exist: the benchmark holds the validators' shares, computes the beacon in advance, and \
     replaces each unopened subtree by a random hash with its leaf count.",
    "One claim of the mean size is built from a store. Its receipts are copies of one with distinct tokens, \
     because building verifies no signature.",
    "The validators share one machine and use loopback, and one process submits for all relays.",
    "The calendar skips to the claim window and past it, and the directory has no churn.",
];

/// The size of the settlement.
#[derive(Debug, Clone, clap::Args)]
pub struct SettlementOptions {
    /// The number of relays, each with one claim.
    #[arg(long = "relays", default_value_t = 3_000)]
    pub relay_count: usize,
    /// The number of receipts that the claims stand for.
    #[arg(long = "receipts", default_value_t = 1_200_000_000)]
    pub receipt_count: u32,
    /// The most receipts that the bucket is expected to open.
    #[arg(long, default_value_t = 1 << 21)]
    pub audit_budget: u64,
}

/// The result of [`run_settlement`]. `docs/credit.md` describes the fields.
#[derive(Debug, Serialize)]
pub struct SettlementReport {
    claim_build: ClaimBuildReport,
    claim_count: usize,
    receipt_count: u64,
    inverse_audit_rate: u64,
    bytes_per_claim: usize,
    opened_leaf_count: usize,
    proof_bytes: usize,
    #[serde(flatten)]
    ledger: LedgerOutcome,
    lasting_state_bytes: usize,
    /// The number of claims that were not paid what they are owed, plus one if the supply changed.
    pub violation_count: u64,
    extrapolations: [&'static str; 4],
}

/// Builds, audits and settles one claim per relay through four validator processes.
pub async fn run_settlement(options: &SettlementOptions) -> anyhow::Result<SettlementReport> {
    let run_directory = tempfile::tempdir()?;
    // No relay runs. The listener reserves the address that they advertise.
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let plan = plan_network(options, listener.local_addr()?.to_string())?;
    let mut network = provision_network(run_directory.path(), &plan, &SystemClock).await?;
    let relay_keys = replace_relays(&mut network, options.relay_count)?;
    let view = DirectoryView::from_genesis(&network.genesis);
    let signer = gullwing_issuer::load_token_signer(&list_directories(&network, Role::Issuer)[0], Epoch(0))?;
    let factory = DeliveryFactory::new(&signer, plan.parameters.coding);
    let receipt_count = plan.escrowed_token_count * u64::from(plan.parameters.coding.fragment_count);

    let (store_directory, mean_receipt_count) =
        (run_directory.path().join("store"), receipt_count / options.relay_count as u64);
    let claim_build = measure_claim_build(&store_directory, &view, &factory, mean_receipt_count).await?;
    tracing::info!(?claim_build, "built one claim");

    let validator_directories = list_directories(&network, Role::Validator);
    let beacon_message = Statement::Beacon { round: 0 }.compute_message(view.network_id());
    let challenge = Challenge {
        beacon: gullwing_validator::sign_with_shares(&validator_directories, beacon_message)?,
        bucket_bit_count: compute_bucket_bit_count(receipt_count, options.audit_budget),
        token_count: plan.escrowed_token_count,
    };
    let claims = ClaimGenerator { view: &view, factory: &factory, challenge }.generate_claims(&relay_keys)?;
    tracing::info!("signed the opened leaves");
    let ledger = settle_claims(Committee::start(&network.genesis, &validator_directories).await?, &claims).await?;

    let responses = claims.iter().flat_map(|claim| &claim.responses);
    let is_unpaid = |claim: &&PreparedClaim| {
        !is_paid_in_full(ledger.claim_states.get(&claim.claim.signer), claim.leaf_count, plan.parameters.payout_percent)
    };
    let unpaid_count = claims.iter().filter(is_unpaid).count();
    Ok(SettlementReport {
        claim_build,
        claim_count: claims.len(),
        receipt_count: claims.iter().map(|claim| u64::from(claim.leaf_count)).sum(),
        inverse_audit_rate: 1 << challenge.bucket_bit_count,
        bytes_per_claim: borsh::object_length(&claims.first().context("there are no claims")?.claim)?,
        opened_leaf_count: responses.clone().map(count_opened_leaves).sum(),
        proof_bytes: responses.map(borsh::object_length).sum::<Result<_, _>>()?,
        lasting_state_bytes: measure_lasting_state(&network.genesis, &claims, &challenge)?,
        violation_count: unpaid_count as u64 + u64::from(Some(ledger.supply) != network.genesis.compute_supply()),
        ledger,
        extrapolations: EXTRAPOLATIONS,
    })
}

fn plan_network(options: &SettlementOptions, relay_address: String) -> anyhow::Result<NetworkPlan> {
    let mut parameters = Parameters::new(Calendar::new(SystemClock.now(), EPOCH_MS));
    parameters.audit_budget = options.audit_budget;
    let addresses = NodeAddresses::from_address(&relay_address);
    let mut ports = PortAllocator::new(Ipv4Addr::LOCALHOST.into());
    let plan_relay = |operator_index| RelayPlan { addresses: addresses.clone(), operator_index, is_founder: true };
    Ok(NetworkPlan {
        relays: (0..PROVISIONED_RELAY_COUNT).map(plan_relay).collect(),
        validators: (0..4).map(|_| ports.allocate_validator_addresses()).collect::<Result<_, _>>()?,
        issuer: addresses,
        escrowed_token_count: u64::from(options.receipt_count) / u64::from(parameters.coding.fragment_count),
        parameters,
    })
}

fn list_directories(network: &ProvisionedNetwork, role: Role) -> Vec<PathBuf> {
    network.nodes.iter().filter(|node| node.role == role).map(|node| node.data_directory.clone()).collect()
}

/// Replaces the founding relays by `relay_count` relays that exist only as the returned keys. Provisioning thousands
/// of data directories would take longer than the audit.
fn replace_relays(network: &mut ProvisionedNetwork, relay_count: usize) -> anyhow::Result<Vec<SigningKey>> {
    let keys: Vec<_> = (0..relay_count).map(|_| SigningKey::generate(&mut rand::rng())).collect();
    let genesis = &mut network.genesis;
    let build_relay = |key: &SigningKey| FoundingRelay {
        node: NodeDescriptor { id: NodeId(key.public_key()), ..genesis.directory.relays[0].node.clone() },
        operator: AccountId(key.public_key()),
    };
    let plan = GenesisPlan {
        parameters: genesis.parameters.clone(),
        timestamp: genesis.directory.timestamp,
        group_key: genesis.group_key,
        relays: keys.iter().map(build_relay).collect(),
        validators: Vec::new(),
        issuers: Vec::new(),
        treasury: 0,
    };
    genesis.directory.relays = build_genesis(plan)?.directory.relays;
    let text = genesis.to_toml();
    for directory in list_directories(network, Role::Validator) {
        replace_file(&directory.join(NETWORK_FILE_NAME), text.as_bytes())?;
    }
    Ok(keys)
}

fn count_opened_leaves(transaction: &Transaction) -> usize {
    let Action::Audit(response) = &transaction.action else { return 0 };
    response.proof.iter().filter(|node| matches!(node, ProofNode::Leaf(_))).count()
}

fn is_paid_in_full(state: Option<&ClaimState>, leaf_count: u32, payout_percent: u8) -> bool {
    let expected_hundredths = u64::from(leaf_count) * u64::from(payout_percent);
    matches!(state, Some(ClaimState::Paid { credit, .. }) if expected_hundredths.abs_diff(100 * credit) < 100)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_only_the_rounded_payout() {
        let is_accepted = |credit| is_paid_in_full(Some(&ClaimState::Paid { unique_leaf_count: 15, credit }), 15, 90);
        assert_eq!([12, 13, 14, 15].map(is_accepted), [false, true, true, false]);
        assert!(!is_paid_in_full(None, 15, 90) && !is_paid_in_full(Some(&ClaimState::Published), 15, 90));
    }
}
