//! Cover envelopes, which hide from a receive guard when messages arrive (`journal/shared-guard.md`).
//!
//! Each address has a secret schedule of arrivals. A fetch asks n relays to pad their pages to the number of arrivals
//! since the last fetch, and to push those that fall into a subscription. The fetch then searches for, commits and
//! acknowledges a cover envelope as it does a real one, so the guard sees the same cells at the same times.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::cover::{CoverFragment, CoverRequest};
use gullwing_protocol::fragment::EnvelopeId;
use gullwing_protocol::hash::compute_hash;
use gullwing_protocol::time::Timestamp;
use gullwing_runtime::store::{StoreError, Table, Transaction};
use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};

use super::address::AddressId;
use super::plan::Plan;
use super::receiver::Receiver;

pub(super) const COVER_PROGRESS: Table<AddressId, CoverProgress> = Table::local("cover_progress");

/// Arrivals form bursts, as one side of a conversation does. A guard would discount cover that never did.
const FOLLOW_UP_PROBABILITY: f64 = 0.375;
const MEAN_FOLLOW_UP_DELAY: Duration = Duration::from_secs(15);

/// Cover waits while an address has had more envelopes, real ones included, than this margin plus the number of
/// expected arrivals. That bounds the bytes of a busy mailbox, whose contacts cover each other.
const BUDGET_MARGIN: usize = 8;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct CoverProgress {
    /// The time up to which the arrivals have been fetched.
    covered_until: Timestamp,
    /// The real and cover envelopes that have been opened.
    envelope_count: u32,
}

pub(super) fn sample_exponential_delay(rng: &mut StdRng, mean: Duration) -> Duration {
    let factor = -(1.0 - rng.random::<f64>()).ln();
    Duration::try_from_secs_f64(mean.as_secs_f64() * factor).unwrap_or(Duration::MAX)
}

/// Returns the ascending arrival times of the address of `plan`. Deriving them makes them survive restarts.
fn list_arrivals(plan: &Plan, mean_interval: Duration) -> impl Iterator<Item = Timestamp> + use<> {
    let (calendar, epoch) = (plan.directory.parameters().calendar, plan.address.epoch);
    let mut rng = StdRng::from_seed(compute_hash("gullwing/v1/cover-schedule", &(&plan.secrets.secret, epoch)));
    let mean_burst_gap = mean_interval.div_f64(1.0 - FOLLOW_UP_PROBABILITY);
    // The first gap is a long one, or a third of all mailboxes would have an arrival right after the rollover.
    let (mut offset, mut mean_gap) = (Duration::ZERO, mean_burst_gap);
    std::iter::from_fn(move || {
        offset = offset.saturating_add(sample_exponential_delay(&mut rng, mean_gap));
        mean_gap = if rng.random_bool(FOLLOW_UP_PROBABILITY) { MEAN_FOLLOW_UP_DELAY } else { mean_burst_gap };
        (offset < calendar.epoch_duration()).then(|| calendar.get_start(epoch) + offset)
    })
}

/// Returns the cover of the fetch of `plan`.
pub(super) fn plan_cover(receiver: &Receiver<'_>, plan: &Plan) -> Result<CoverRequest, StoreError> {
    let Some(mean_interval) = receiver.router().options().mean_cover_interval else {
        return Ok(CoverRequest::default());
    };
    let push_duration = plan.push_duration.unwrap_or_default();
    let progress =
        receiver.store().read(|transaction| COVER_PROGRESS.get(transaction, &plan.address))?.unwrap_or_default();
    // A stored time in the future is from a fast clock, and must not suspend the cover until its date.
    let created_at = Some(plan.mailbox.created_at).filter(|&time| time <= plan.now).unwrap_or_default();
    let covered_until =
        if progress.covered_until <= plan.now { progress.covered_until } else { plan.now - mean_interval };
    let first_use = created_at.max(plan.directory.parameters().calendar.get_start(plan.address.epoch));
    let expected_count = plan.now.saturating_duration_since(first_use).div_duration_f64(mean_interval);
    let budget = BUDGET_MARGIN.saturating_add(expected_count as usize);
    let (due_times, push_times): (Vec<_>, Vec<_>) = list_arrivals(plan, mean_interval)
        .take_while(|&time| time <= plan.now + push_duration)
        .filter(|&time| time > covered_until.max(first_use))
        .take(budget.saturating_sub(progress.envelope_count as usize))
        .partition(|&time| time <= plan.now);
    Ok(CoverRequest::new(due_times.len(), push_times.iter().map(|time| time.saturating_duration_since(plan.now))))
}

/// Records that the arrivals of `address` have been fetched up to now.
pub(super) fn record_cover(receiver: &Receiver<'_>, address: AddressId) -> Result<(), StoreError> {
    let now = receiver.router().now();
    receiver.store().write(|transaction| update_progress(transaction, address, |progress| progress.covered_until = now))
}

/// Charges one envelope to the budget of `address`.
pub(super) fn record_envelope(transaction: &mut dyn Transaction, address: AddressId) -> Result<(), StoreError> {
    update_progress(transaction, address, |progress| {
        progress.envelope_count = progress.envelope_count.saturating_add(1)
    })
}

fn update_progress(
    transaction: &mut dyn Transaction,
    address: AddressId,
    modify_progress: impl FnOnce(&mut CoverProgress),
) -> Result<(), StoreError> {
    let mut progress = COVER_PROGRESS.get(transaction, &address)?.unwrap_or_default();
    modify_progress(&mut progress);
    COVER_PROGRESS.put(transaction, &address, &progress)
}

/// Returns the id under which the fetch of `plan` assembles `fragment`.
pub(super) fn compute_envelope_id(plan: &Plan, fragment: &CoverFragment) -> EnvelopeId {
    EnvelopeId(compute_hash("gullwing/v1/cover-envelope-id", &(plan.address, plan.now, fragment.envelope_index)))
}
