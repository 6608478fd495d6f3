//! Cover envelopes, which hide from a receive guard when messages arrive (`journal/shared-guard.md`).
//!
//! Each address has a secret schedule of arrivals. A fetch asks n relays to pad their pages to the number of arrivals
//! since the last fetch, and to push those that fall into a subscription. The fetch then searches for, commits and
//! acknowledges a cover envelope as it does a real one, so the guard sees the same cells at the same times.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::cover::{CoverFragment, CoverRequest, MAX_PADDED_PAGE_LENGTH};
use gullwing_protocol::directory::GuardHalf;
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

/// The arrivals of one fetch: the delay of each, which is zero if it is due, and its receive half.
#[derive(Clone, Default)]
pub(super) struct CoverPlan(Vec<(Duration, GuardHalf)>);

impl CoverPlan {
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn has_due_envelope(&self, half: GuardHalf) -> bool {
        self.0.contains(&(Duration::ZERO, half))
    }

    /// Returns the request for the arrivals within `push_duration` of `half`, or of both.
    pub(super) fn build_request(&self, half: Option<GuardHalf>, push_duration: Duration) -> CoverRequest {
        let delays = self.0.iter().filter(|arrival| half.is_none_or(|half| half == arrival.1)).map(|arrival| arrival.0);
        let delays = delays.take_while(|&delay| delay <= push_duration);
        CoverRequest::new(delays.clone().filter(Duration::is_zero).count(), delays.filter(|delay| !delay.is_zero()))
    }
}

/// Returns the ascending arrival times of the address of `plan`, with their halves. A burst has one half, as the messages
/// of one contact do. Deriving them makes them survive restarts.
fn list_arrivals(plan: &Plan, mean_interval: Duration) -> impl Iterator<Item = (Timestamp, GuardHalf)> + use<> {
    let (calendar, epoch) = (plan.directory.parameters().calendar, plan.address.epoch);
    let mut rng = StdRng::from_seed(compute_hash("gullwing/v1/cover-schedule", &(&plan.secrets.secret, epoch)));
    let mean_burst_gap = mean_interval.div_f64(1.0 - FOLLOW_UP_PROBABILITY);
    // The first gap is a long one, or a third of all mailboxes would have an arrival right after the rollover.
    let (mut offset, mut mean_gap, mut half) = (Duration::ZERO, mean_burst_gap, GuardHalf(rng.random()));
    std::iter::from_fn(move || {
        offset = offset.saturating_add(sample_exponential_delay(&mut rng, mean_gap));
        let arrival = (offset < calendar.epoch_duration()).then(|| (calendar.get_start(epoch) + offset, half));
        (mean_gap, half) = match rng.random_bool(FOLLOW_UP_PROBABILITY) {
            true => (MEAN_FOLLOW_UP_DELAY, half),
            false => (mean_burst_gap, GuardHalf(rng.random())),
        };
        arrival
    })
}

/// Returns the cover that is due for `plan`, or arrives within `push_duration`.
pub(super) fn plan_cover(
    receiver: &Receiver<'_>,
    plan: &Plan,
    push_duration: Duration,
) -> Result<CoverPlan, StoreError> {
    let Some(mean_interval) = receiver.router().options().mean_cover_interval else {
        return Ok(CoverPlan::default());
    };
    let progress =
        receiver.store().read(|transaction| COVER_PROGRESS.get(transaction, &plan.address))?.unwrap_or_default();
    // A stored time in the future is from a fast clock, and must not suspend the cover until its date.
    let created_at = Some(plan.mailbox.created_at).filter(|&time| time <= plan.now).unwrap_or_default();
    let covered_until =
        if progress.covered_until <= plan.now { progress.covered_until } else { plan.now - mean_interval };
    let first_use = created_at.max(plan.directory.parameters().calendar.get_start(plan.address.epoch));
    let expected_count = plan.now.saturating_duration_since(first_use).div_duration_f64(mean_interval);
    let budget = BUDGET_MARGIN.saturating_add(expected_count as usize);
    let arrivals = list_arrivals(plan, mean_interval)
        .take_while(|&(time, _)| time <= plan.now + push_duration)
        .filter(|&(time, _)| time > covered_until.max(first_use))
        .take(budget.saturating_sub(progress.envelope_count as usize));
    let mut arrivals = Vec::from_iter(arrivals.map(|(time, half)| (time.saturating_duration_since(plan.now), half)));
    // Both halves together get no more than one page can have.
    let due_count = arrivals.partition_point(|(delay, _)| delay.is_zero());
    arrivals.drain(..due_count.saturating_sub(MAX_PADDED_PAGE_LENGTH.into()));
    Ok(CoverPlan(arrivals))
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

/// Returns the id under which the fetch of `plan` and `half` assembles `fragment`.
pub(super) fn compute_envelope_id(plan: &Plan, half: Option<GuardHalf>, fragment: &CoverFragment) -> EnvelopeId {
    EnvelopeId(compute_hash("gullwing/v1/cover-envelope-id", &(plan.address, plan.now, half, fragment.envelope_index)))
}
