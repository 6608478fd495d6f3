//! Cover envelopes, which hide from a receive guard when messages arrive (`journal/shared-guard.md`).
//!
//! Each address has a secret schedule of arrivals. A fetch asks n relays to pad their pages to the number of arrivals
//! since the last visit, and to push those that fall into a subscription. The session then searches for, commits and
//! acknowledges a cover envelope as it does a real one, so the guard sees the same cells at the same times.

use std::time::Duration;

use gullwing_protocol::cover::{CoverFragment, CoverRequest};
use gullwing_protocol::hash::compute_hash;
use gullwing_protocol::time::Timestamp;
use gullwing_protocol::token::TokenId;
use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};

use super::assembler::EnvelopeId;
use super::draw_exponential_delay;
use super::plan::Plan;
use super::progress::AddressId;
use crate::Client;
use crate::store::{StoreError, Table};

/// The time up to which each address's arrivals have been fetched.
pub(super) const COVERED_UNTIL: Table<AddressId, Timestamp> = Table::new("covered_until");

/// Marks the assemblies and acknowledgements of cover envelopes. No hash has this value.
pub(super) const COVER_TOKEN_ID: TokenId = TokenId([u8::MAX; 32]);

/// Arrivals form bursts, as one side of a conversation does. A guard would discount cover that never did.
const FOLLOW_UP_PROBABILITY: f64 = 0.375;
const MEAN_FOLLOW_UP_DELAY: Duration = Duration::from_secs(15);

/// Returns the ascending arrival times of the address of `plan`. Deriving them makes them survive restarts.
fn list_arrivals(plan: &Plan, mean_interval: Duration) -> impl Iterator<Item = Timestamp> + use<> {
    let (calendar, epoch) = (plan.directory.parameters().calendar, plan.address.epoch);
    let mut rng = StdRng::from_seed(compute_hash("gullwing/v1/cover-schedule", &(&plan.secrets.secret, epoch)));
    let mean_burst_gap = mean_interval.div_f64(1.0 - FOLLOW_UP_PROBABILITY);
    // The first gap is a long one, or a third of all mailboxes would have an arrival right after the rollover.
    let (mut offset, mut mean_gap) = (Duration::ZERO, mean_burst_gap);
    std::iter::from_fn(move || {
        offset = offset.saturating_add(draw_exponential_delay(&mut rng, mean_gap));
        mean_gap = if rng.random_bool(FOLLOW_UP_PROBABILITY) { MEAN_FOLLOW_UP_DELAY } else { mean_burst_gap };
        (offset < calendar.epoch_duration()).then(|| calendar.get_start(epoch) + offset)
    })
}

/// Returns the cover of the session of `plan`, which receives pushes for `push_duration`.
pub(super) fn plan_cover(client: &Client, plan: &Plan, push_duration: Duration) -> Result<CoverRequest, StoreError> {
    let Some(mean_interval) = client.router().options().mean_cover_interval else { return Ok(CoverRequest::default()) };
    let push_duration = if plan.is_subscription { push_duration } else { Duration::ZERO };
    let covered_until = client.store().read(|transaction| COVERED_UNTIL.get(transaction, &plan.address))?;
    let (due_times, push_times): (Vec<_>, Vec<_>) = list_arrivals(plan, mean_interval)
        .take_while(|&time| time <= plan.now + push_duration)
        .filter(|&time| time > covered_until.unwrap_or(plan.mailbox.created_at))
        .partition(|&time| time <= plan.now);
    Ok(CoverRequest::new(due_times.len(), push_times.iter().map(|time| time.saturating_duration_since(plan.now))))
}

/// Records that the arrivals of `address` have been fetched up to now.
pub(super) fn record_cover(client: &Client, address: AddressId) -> Result<(), StoreError> {
    let now = client.router().now();
    client.store().write(|transaction| COVERED_UNTIL.put(transaction, &address, &now))
}

/// Returns the id under which the session of `plan` assembles `fragment`.
pub(super) fn compute_envelope_id(plan: &Plan, fragment: &CoverFragment) -> EnvelopeId {
    EnvelopeId(compute_hash("gullwing/v1/cover-envelope-id", &(plan.address, plan.now, fragment.envelope_index)))
}
