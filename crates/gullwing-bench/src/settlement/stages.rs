//! Takes prepared claims through the phases of their settlement.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context as _, ensure};
use futures::{TryStreamExt as _, stream};
use gullwing_ledger::audit::Challenge;
use gullwing_ledger::executor::ThreadExecutor;
use gullwing_ledger::report::{ClaimState, Phase, Query};
use gullwing_ledger::transaction::{Action, Transaction};
use gullwing_ledger::trie::KeyPrefix;
use gullwing_ledger::{Ledger, get_claim_opening};
use gullwing_protocol::genesis::Genesis;
use gullwing_protocol::signature::SigningKey;
use gullwing_protocol::time::Epoch;
use gullwing_transport::ledger_client::LedgerClient;
use serde::Serialize;

use super::EPOCH_MS;
use super::claims::PreparedClaim;
use super::committee::Committee;

const PHASE_TIMEOUT: Duration = Duration::from_secs(300);
const QUERY_INTERVAL: Duration = Duration::from_millis(50);
/// The most calendar time that one block takes from a window.
const CALENDAR_STEP: Duration = Duration::from_millis(EPOCH_MS / 8);
/// Enough audit responses to fill two blocks at each validator.
const MAX_CONCURRENT_SUBMISSIONS: usize = 256;

#[derive(Debug, Serialize)]
pub(super) struct LedgerOutcome {
    /// From the first claim's submission to the last one's finality.
    claim_s: f64,
    /// From the first response's submission to the certified payment.
    audit_s: f64,
    /// From the first claim's submission to the certified payment.
    total_s: f64,
    credit: u64,
    #[serde(skip)]
    pub supply: u64,
    #[serde(skip)]
    pub claim_states: BTreeMap<[u8; 32], ClaimState>,
}

pub(super) async fn settle_claims(mut committee: Committee, claims: &[PreparedClaim]) -> anyhow::Result<LedgerOutcome> {
    wait_for_phase(&mut committee, Duration::ZERO, |phase| matches!(phase, Some(Phase::Claiming { .. }))).await?;
    let started_at = Instant::now();
    submit_transactions(&committee.client, claims.iter().map(|claim| &claim.claim)).await?;
    let claim_s = started_at.elapsed().as_secs_f64();
    tracing::info!(claim_s, "published the claims");

    wait_for_phase(&mut committee, CALENDAR_STEP, |phase| matches!(phase, Some(Phase::Auditing { .. }))).await?;
    let audit_started_at = Instant::now();
    submit_transactions(&committee.client, claims.iter().flat_map(|claim| &claim.responses)).await?;
    wait_for_phase(&mut committee, CALENDAR_STEP, |phase| phase.is_none()).await?;
    let (audit_s, total_s) = (audit_started_at.elapsed().as_secs_f64(), started_at.elapsed().as_secs_f64());

    let relays = committee.client.query_state(Query::Relays(KeyPrefix::ALL)).await?.relays;
    let balances = committee.client.query_state(Query::Balances).await?.balances;
    Ok(LedgerOutcome {
        claim_s,
        audit_s,
        total_s,
        credit: relays.iter().map(|relay| relay.operator_balance).sum(),
        supply: balances.iter().map(|entry| entry.balance).sum(),
        claim_states: relays.iter().filter_map(|relay| Some((relay.node.id.0, relay.claims.first()?.state))).collect(),
    })
}

async fn submit_transactions(
    client: &LedgerClient,
    transactions: impl Iterator<Item = &Transaction>,
) -> anyhow::Result<()> {
    let submit_transaction = |transaction| client.submit_transaction(transaction);
    Ok(stream::iter(transactions.map(Ok))
        .try_for_each_concurrent(MAX_CONCURRENT_SUBMISSIONS, submit_transaction)
        .await?)
}

/// Keeps the calendar `step` ahead of the ledger until the key of epoch 0 is in the expected phase.
async fn wait_for_phase(
    committee: &mut Committee,
    step: Duration,
    is_expected: fn(Option<Phase>) -> bool,
) -> anyhow::Result<()> {
    let started_at = Instant::now();
    loop {
        let result = committee.client.query_state(Query::Summary).await.map(|answer| {
            let settlement = answer.summary.settlements.iter().find(|settlement| settlement.epoch == Epoch(0));
            (settlement.map(|settlement| settlement.phase), answer.summary.timestamp)
        });
        match result {
            Ok((phase, _)) if is_expected(phase) => return Ok(()),
            Ok((_, timestamp)) if !step.is_zero() => committee.set_time(timestamp + step).await?,
            _ => {}
        }
        ensure!(started_at.elapsed() < PHASE_TIMEOUT, "the settlement stalled for {PHASE_TIMEOUT:?} at {result:?}");
        tokio::time::sleep(QUERY_INTERVAL).await;
    }
}

/// Replays the settlement on a ledger in this process, and returns the growth of its snapshot in bytes.
pub(super) fn measure_lasting_state(
    genesis: &Genesis,
    claims: &[PreparedClaim],
    challenge: &Challenge,
) -> anyhow::Result<usize> {
    let (mut ledger, mut time) = (Ledger::new(genesis), get_claim_opening(&genesis.parameters, Epoch(0)));
    let initial_length = ledger.encode_snapshot().len();
    let mut apply_block = |time, transactions: &[Transaction]| {
        let outcomes = ledger.apply_block(time, transactions, &ThreadExecutor::default());
        outcomes.into_iter().collect::<Result<(), _>>().context("the replay rejected a transaction")
    };
    apply_block(time, &[])?;
    apply_block(time, &claims.iter().map(|claim| claim.claim.clone()).collect::<Vec<_>>())?;
    let closing = time + Duration::from_millis(EPOCH_MS) * genesis.parameters.claim_window_epochs;
    while time < closing {
        time = time + CALENDAR_STEP;
        apply_block(time, &[])?;
    }
    let (beacon, signer) =
        (Action::Beacon { round: 0, signature: challenge.beacon }, SigningKey::generate(&mut rand::rng()));
    apply_block(time, &[Transaction::sign(beacon, &signer, &genesis.compute_network_id())])?;
    for batch in claims.chunks(MAX_CONCURRENT_SUBMISSIONS) {
        apply_block(time, &batch.iter().flat_map(|claim| claim.responses.clone()).collect::<Vec<_>>())?;
    }
    Ok(ledger.encode_snapshot().len().saturating_sub(initial_length))
}
