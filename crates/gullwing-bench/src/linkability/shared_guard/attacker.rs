//! A trained guess of each client's partner.
//!
//! The first stage estimates from its shape the probability that a burst is a message. The second ranks the candidates
//! by a multinomial logistic regression on how those bursts coincide, at each time scale.

use std::collections::{BTreeMap, HashMap};

use gullwing_protocol::directory::Direction;

use super::traffic::{Burst, GuardRecord, Shape};
use crate::linkability::population::get_partner;

/// The time scales of the features, from a push to an epoch.
const RADII_S: [f64; 8] = [4.0, 15.0, 45.0, 120.0, 300.0, 700.0, 1_500.0, 3_000.0];
/// The fragments of one envelope: k if the other holders send proofs, and n in a full or frequent poll or a push.
const ENVELOPE_FRAGMENT_COUNTS: [usize; 2] = [3, 5];
/// The number of samples that the estimate for a coarser description of a burst is worth.
const PRIOR_WEIGHT: f64 = 4.0;
const TRAINING_STEP_COUNT: usize = 400;
const LEARNING_RATE: f64 = 0.05;
const MOMENTUM: f64 = 0.9;
const WEIGHT_DECAY: f64 = 0.003;

/// One guess about a client whose partner is among the candidates.
pub(super) struct Guess {
    pub client: u32,
    pub is_correct: bool,
    pub chance: f64,
}

/// A burst at one of three levels of detail.
#[derive(PartialEq, Eq, Hash)]
enum Description {
    FragmentCount(usize),
    Lengths(Shape),
    LengthsAndTimes(Shape),
}

fn list_descriptions(Burst { shape, .. }: &Burst, direction: Direction) -> [Description; 3] {
    [
        Description::FragmentCount(shape.count_fragments(direction)),
        Description::Lengths(shape.remove_times()),
        Description::LengthsAndTimes(shape.clone()),
    ]
}

/// A burst that may be a message.
struct Event {
    time_s: f64,
    probability: f64,
}

struct Query {
    client: u32,
    candidate_features: Vec<Vec<f64>>,
    partner_index: usize,
}

#[derive(Default)]
pub(super) struct Attacker {
    /// The numbers of messages and of bursts in the training data.
    burst_counts: HashMap<Description, (f64, f64)>,
    feature_weights: Vec<f64>,
}

impl Attacker {
    pub(super) fn train(records: &[&GuardRecord]) -> Self {
        let mut attacker = Self::default();
        for record in records {
            for burst in record.clients.values().flatten() {
                for description in list_descriptions(burst, record.direction) {
                    let (message_count, burst_count) = attacker.burst_counts.entry(description).or_default();
                    *message_count += f64::from(burst.has_message);
                    *burst_count += 1.0;
                }
            }
        }
        let queries: Vec<_> = records.iter().flat_map(|record| attacker.list_queries(record)).collect();
        Self { feature_weights: fit_weights(&queries), ..attacker }
    }

    pub(super) fn guess_partners(&self, record: &GuardRecord) -> impl Iterator<Item = Guess> {
        self.list_queries(record).into_iter().map(|query| {
            let scores = compute_scores(&query, &self.feature_weights);
            let best_index = (0..scores.len()).max_by(|&first, &second| scores[first].total_cmp(&scores[second]));
            Guess {
                client: query.client,
                is_correct: best_index == Some(query.partner_index),
                chance: 1.0 / scores.len() as f64,
            }
        })
    }

    /// Returns the area under the first stage's ROC curve on the bursts of one envelope, if both kinds occur. It compares
    /// only bursts with the same number of fragments.
    pub(super) fn measure_cover_detection<'a>(&self, records: impl Iterator<Item = &'a GuardRecord>) -> Option<f64> {
        let records = records.filter(|record| record.direction == Direction::Receive);
        let bursts: Vec<_> = records.flat_map(|record| record.clients.values().flatten()).collect();
        let (mut doubled_rank_sum, mut pair_count) = (0, 0);
        for fragment_count in ENVELOPE_FRAGMENT_COUNTS {
            let (mut real, mut cover) = (Vec::new(), Vec::new());
            for burst in bursts.iter().filter(|burst| burst.shape.count_fragments(Direction::Receive) == fragment_count)
            {
                if burst.has_message { &mut real } else { &mut cover }
                    .push(self.estimate_probability(burst, Direction::Receive));
            }
            cover.sort_by(f64::total_cmp);
            let compute_doubled_rank =
                |value| cover.partition_point(|other| other < value) + cover.partition_point(|other| other <= value);
            doubled_rank_sum += real.iter().map(compute_doubled_rank).sum::<usize>();
            pair_count += real.len() * cover.len();
        }
        (pair_count > 0).then(|| doubled_rank_sum as f64 / (2 * pair_count) as f64)
    }

    fn estimate_probability(&self, burst: &Burst, direction: Direction) -> f64 {
        let descriptions = list_descriptions(burst, direction);
        let counts = descriptions.iter().filter_map(|description| self.burst_counts.get(description));
        counts.fold(0.5, |prior, (message_count, burst_count)| {
            (message_count + PRIOR_WEIGHT * prior) / (burst_count + PRIOR_WEIGHT)
        })
    }

    fn list_events(&self, bursts: &[Burst], direction: Direction) -> Vec<Event> {
        let build_event = |burst: &Burst| Event {
            time_s: burst.start_time.as_secs_f64(),
            probability: self.estimate_probability(burst, direction),
        };
        bursts.iter().map(build_event).filter(|event| event.probability > 0.01).collect()
    }

    fn list_queries(&self, record: &GuardRecord) -> Vec<Query> {
        let events: BTreeMap<_, _> = record
            .clients
            .iter()
            .map(|(&client, bursts)| (client, self.list_events(bursts, record.direction)))
            .collect();
        let build_query = |(&client, own_events): (&u32, &Vec<Event>)| {
            let candidates = events.iter().filter(|&(&other, _)| other != client);
            let partner_index = candidates.clone().position(|(&other, _)| other == get_partner(client))?;
            let candidate_features =
                candidates.map(|(_, other_events)| compute_features(own_events, other_events)).collect();
            Some(Query { client, candidate_features, partner_index })
        };
        events.iter().filter_map(build_query).collect()
    }
}

fn compute_features(own: &[Event], other: &[Event]) -> Vec<f64> {
    let [own_total, other_total] = [own, other].map(|events| events.iter().map(|event| event.probability).sum::<f64>());
    let mut features =
        vec![other_total, other_total.sqrt(), own_total * other_total, (own_total.sqrt() - other_total.sqrt()).powi(2)];
    for radius_s in RADII_S {
        let [own_count, other_count] =
            [(own, other), (other, own)].map(|(first, second)| count_matches(first, second, radius_s));
        features.extend([own_count, other_count, own_count / (own_total + 1.0), other_count / (other_total + 1.0)]);
    }
    features
}

/// Returns the expected number of messages among `events` that have one among `others` within `radius_s`.
fn count_matches(events: &[Event], others: &[Event], radius_s: f64) -> f64 {
    let compute_match_probability = |event: &Event| {
        let neighbours = others.iter().filter(|other| (other.time_s - event.time_s).abs() <= radius_s);
        event.probability * (1.0 - neighbours.map(|other| 1.0 - other.probability).product::<f64>())
    };
    events.iter().map(compute_match_probability).sum()
}

fn compute_scores(query: &Query, weights: &[f64]) -> Vec<f64> {
    let compute_score =
        |features: &Vec<f64>| features.iter().zip(weights).map(|(feature, weight)| feature * weight).sum();
    query.candidate_features.iter().map(compute_score).collect()
}

/// Maximizes the likelihood of the partners by gradient ascent, with each feature scaled to unit variance.
fn fit_weights(queries: &[Query]) -> Vec<f64> {
    let feature_count = queries.first().map_or(0, |query| query.candidate_features[0].len());
    let (mut weights, mut velocities) = (vec![0.0; feature_count], vec![0.0; feature_count]);
    let variances = average_differences(queries, &weights, |difference| difference * difference);
    for _ in 0..TRAINING_STEP_COUNT {
        for (index, gradient) in average_differences(queries, &weights, |difference| difference).into_iter().enumerate()
        {
            let step = gradient / (variances[index] + f64::EPSILON) - WEIGHT_DECAY * weights[index];
            velocities[index] = MOMENTUM * velocities[index] + LEARNING_RATE * step;
            weights[index] += velocities[index];
        }
    }
    weights
}

/// Returns for each feature the mean of `transform` of the partner's value minus a candidate's, with the candidate
/// drawn from the distribution that `weights` give.
fn average_differences(queries: &[Query], weights: &[f64], transform: impl Fn(f64) -> f64) -> Vec<f64> {
    let mut means = vec![0.0; weights.len()];
    for query in queries {
        let scores = compute_scores(query, weights);
        let max_score = scores.iter().copied().fold(f64::MIN, f64::max);
        let total = scores.iter().map(|score| (score - max_score).exp()).sum::<f64>() * queries.len() as f64;
        for (features, score) in query.candidate_features.iter().zip(scores) {
            let share = (score - max_score).exp() / total;
            for ((mean, feature), partner_feature) in
                means.iter_mut().zip(features).zip(&query.candidate_features[query.partner_index])
            {
                *mean += share * transform(partner_feature - feature);
            }
        }
    }
    means
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rand::rngs::StdRng;
    use rand::{RngExt as _, SeedableRng as _};

    use super::*;
    use crate::linkability::shared_guard::traffic::ObservedCell;

    /// Gives each pair 3 messages at common times, and each client 60 cover bursts that last `cover_duration_ms`.
    fn build_record(seed: u64, cover_duration_ms: u32) -> GuardRecord {
        let draw_bursts = |stream: u32, burst_count, has_message, duration_ms| {
            let mut rng = StdRng::seed_from_u64(seed << 32 | u64::from(stream));
            (0..burst_count).map(move |_| {
                let mut burst = Burst::default();
                (burst.start_time, burst.has_message) = (Duration::from_secs(rng.random_range(0..600)), has_message);
                let cell = ObservedCell { offset_ms: duration_ms, is_from_client: false, length: 760 };
                burst.shape.cells = vec![cell; ENVELOPE_FRAGMENT_COUNTS[1]];
                burst
            })
        };
        let list_bursts = |client| {
            draw_bursts(client / 2, 3, true, 5).chain(draw_bursts(100 + client, 60, false, cover_duration_ms)).collect()
        };
        GuardRecord {
            direction: Direction::Receive,
            clients: (0..20).map(|client| (client, list_bursts(client))).collect(),
        }
    }

    #[test]
    fn ignores_cover_whose_timing_differs_by_a_millisecond() {
        for (cover_duration_ms, expected_detection_rate, expected_counts) in [(5, 0.5, 0..=9), (4, 1.0, 18..=20)] {
            let (attacker, record) =
                (Attacker::train(&[&build_record(1, cover_duration_ms)]), build_record(2, cover_duration_ms));
            assert_eq!(attacker.measure_cover_detection([&record].into_iter()), Some(expected_detection_rate));
            let correct_count = attacker.guess_partners(&record).filter(|guess| guess.is_correct).count();
            assert!(expected_counts.contains(&correct_count), "correct_count={correct_count}");
        }
    }
}
