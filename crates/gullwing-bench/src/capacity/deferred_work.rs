//! The CPU time of a message's work that a network does hours before or days after its delivery. This process runs
//! the servers' code for it, on the receipts that the relays have stored.

use std::hint::black_box;
use std::time::Duration;

use anyhow::Context as _;
use gullwing_ledger::trie::{TrieBuilder, TrieLeaf as _};
use gullwing_protocol::token::TokenVerifier;
use gullwing_protocol::token_signer::TokenSigner;
use gullwing_relay::claims::{RECORD_BATCH_LENGTH, select_valid_receipts, select_verifier};
use rustix::time::{ClockId, clock_gettime};
use serde::Serialize;

use super::population::Population;

const MAX_RECEIPTS_PER_RELAY: usize = 2048;
const SIGNED_TOKEN_COUNT: u32 = 200;

/// CPU microseconds per message.
#[derive(Debug, Serialize)]
pub struct DeferredWork {
    /// The relays verify the signatures of its n receipts.
    pub receipt_verification: f64,
    /// The relays build their tries, once to claim and once for the audit.
    pub claims: f64,
    /// The issuer signs its token.
    pub issuance: f64,
}

/// Adds this thread's CPU time during `work` to `total`.
fn measure_cpu<T>(total: &mut Duration, work: impl FnOnce() -> T) -> anyhow::Result<T> {
    let start = clock_gettime(ClockId::ThreadCPUTime);
    let result = black_box(work());
    *total += Duration::try_from(clock_gettime(ClockId::ThreadCPUTime) - start)?;
    Ok(result)
}

impl Population {
    /// Blocks the thread.
    pub(super) fn measure_deferred_work(&self) -> anyhow::Result<DeferredWork> {
        let (verifier, rng) = (select_verifier(self.options.ifma_signature_verification), &mut rand::rng());
        let ([mut verification, mut claims, mut issuance], mut receipt_count) = ([Duration::ZERO; 3], 0);
        for (relay, mut records) in self.machine.read_receipts()? {
            records.truncate(MAX_RECEIPTS_PER_RELAY);
            receipt_count += records.len();
            for batch in records.chunks(RECORD_BATCH_LENGTH as usize) {
                let verify_batch = || select_valid_receipts((0..).zip(batch.iter().cloned()), &relay, verifier, rng);
                let valid_count = measure_cpu(&mut verification, verify_batch)?.len();
                anyhow::ensure!(valid_count == batch.len(), "valid_count={valid_count}, expected {}", batch.len());
            }
            measure_cpu(&mut claims, || {
                let mut builder = TrieBuilder::default();
                records.iter().for_each(|record| builder.insert_leaf(record.compute_key(), record, ()));
                builder.finish()
            })?;
        }
        let (&epoch, key) = self.access.token_keys.iter().next().context("the run has no issuer key")?;
        let signer = TokenSigner::from_pkcs8(epoch, key)?;
        let token = TokenVerifier::new(signer.public_key())?.blind_token(rng)?.blinded_token();
        for _ in 0..SIGNED_TOKEN_COUNT {
            measure_cpu(&mut issuance, || signer.sign_blinded(&token))??;
        }
        let message_count =
            receipt_count.max(1) as f64 / f64::from(self.access.genesis.parameters.coding.fragment_count);
        let compute_mean_us = |total: Duration, count: f64| (total.as_secs_f64() * 1e6 / count).round();
        Ok(DeferredWork {
            receipt_verification: compute_mean_us(verification, message_count),
            claims: compute_mean_us(2 * claims, message_count),
            issuance: compute_mean_us(issuance, SIGNED_TOKEN_COUNT.into()),
        })
    }
}
