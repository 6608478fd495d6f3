//! Divides the time of the sends and polls of a rollover window into phases.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools as _;
use serde::{Deserialize, Serialize};

use crate::report::round_hundredths;

/// The phases in their order. `docs/benchmarking.md` defines them.
const PHASE_NAMES: [&str; PHASE_COUNT] = ["lag", "link", "first_request", "first_response", "result", "end"];
pub(crate) const PHASE_COUNT: usize = 6;

/// The operations that are summarized separately.
#[expect(missing_docs, reason = "the names are self-explanatory")]
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum OperationKind {
    Send,
    DeliveringPoll,
    EmptyPoll,
}

/// One finished operation.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct PhaseSample {
    pub kind: OperationKind,
    /// The end of each phase, from the scheduled time. It never decreases.
    pub ends_ms: [f32; PHASE_COUNT],
}

/// The mean milliseconds of each phase. The operations are ranked by the end of the phase `result`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct PhaseReport {
    /// The number of sampled operations.
    pub sample_count: usize,
    /// Between the 45th and the 55th percentile.
    pub typical_ms: BTreeMap<String, f64>,
    /// Above the 99th percentile.
    pub slowest_percent_ms: BTreeMap<String, f64>,
}

fn compute_means(samples: &[PhaseSample]) -> BTreeMap<String, f64> {
    let compute_mean_end = |index: usize| {
        samples.iter().map(|sample| f64::from(sample.ends_ms[index])).sum::<f64>() / samples.len() as f64
    };
    let ends = [0.0].into_iter().chain((0..PHASE_COUNT).map(compute_mean_end));
    let durations = ends.tuple_windows().map(|(start, end)| round_hundredths(end - start));
    PHASE_NAMES.map(str::to_owned).into_iter().zip(durations).collect()
}

pub(crate) fn summarize_phases(mut samples: Vec<PhaseSample>) -> BTreeMap<OperationKind, PhaseReport> {
    let get_latency = |sample: &PhaseSample| sample.ends_ms[PHASE_COUNT - 2];
    samples.sort_by(|left, right| left.kind.cmp(&right.kind).then(get_latency(left).total_cmp(&get_latency(right))));
    let build_report = |samples: &[PhaseSample]| {
        let count = samples.len();
        let typical_ms = compute_means(&samples[count * 45 / 100..(count * 55).div_ceil(100)]);
        let slowest_percent_ms = compute_means(&samples[count * 99 / 100..]);
        (samples[0].kind, PhaseReport { sample_count: count, typical_ms, slowest_percent_ms })
    };
    samples.chunk_by(|left, right| left.kind == right.kind).map(build_report).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn averages_the_typical_and_the_slowest_operations_of_each_kind() {
        let build_sample = |kind, end_ms| PhaseSample { kind, ends_ms: [1.0, 1.0, 3.0, 3.0, end_ms, end_ms] };
        let sends = (0..200_u8).rev().map(|rank| build_sample(OperationKind::Send, 3.0 + f32::from(rank)));
        let reports = summarize_phases(sends.chain([build_sample(OperationKind::EmptyPoll, 50.0)]).collect());
        let PhaseReport { typical_ms, slowest_percent_ms, .. } = &reports[&OperationKind::Send];
        assert_eq!(
            [typical_ms["first_request"], typical_ms["result"], slowest_percent_ms["result"]],
            [2.0, 99.5, 198.5]
        );
        assert_eq!(reports[&OperationKind::EmptyPoll].typical_ms["result"], 47.0);
    }
}
