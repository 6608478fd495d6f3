//! The guesses that an operator makes from its own record.

use std::collections::{BTreeMap, HashMap};

use petgraph::unionfind::UnionFind;
use rand::SeedableRng as _;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom as _;
use serde::Serialize;

use super::observer::{Record, Subject, Trace};
use super::population::{get_conversation_index, get_partner};
use super::tally::Tally;

/// Events closer than this count as simultaneous.
const TIMING_RESOLUTION_MS: f64 = 100.0;
/// Events further apart than this count for little. It exceeds a client's random delays and retry timers.
const TIMING_SCALE_MS: f64 = 5_000.0;
/// How much slower a reply follows a message than one request of a poll follows another.
const CONVERSATION_TIME_FACTOR: f64 = 200.0;
/// Five mean poll intervals, which an online client exceeds once in 150 polls.
const MIN_SILENCE_MS: u64 = 900_000;

/// What an operator tries to pair.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Goal {
    /// An address with the same mailbox's address in another epoch.
    AddressToAddress,
    /// An address with the client that owns it.
    AddressToRecipient,
    /// An address with the client that writes to it.
    AddressToSender,
    /// A client with the client that it converses with.
    SenderToRecipient,
    /// An address with that of its owner's other mailbox in the same epoch.
    MailboxToMailbox,
    /// As a middle, a receive circuit with one that its client uses for another address.
    CircuitToCircuit,
}

/// How an operator ranks the candidates.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Method {
    /// By a chain of equal byte strings. It guesses only if there is one.
    EqualBytes,
    /// By how often events fall close together.
    Coincidence,
    /// By the event nearest to the first or last one, which follows a rollover or a reconnection.
    FirstAndLast,
    /// By the ends of long silences, which show a return to the network even if its requests are minutes apart.
    Reappearance,
    /// By how near the start of a long silence is to the date of the onion key. It guesses only if keys have dates.
    KeyDate,
}

pub(super) type Tallies = BTreeMap<(Goal, Method), Tally>;

impl Goal {
    pub(super) const ALL: [Self; 6] = [
        Self::AddressToAddress,
        Self::AddressToRecipient,
        Self::AddressToSender,
        Self::SenderToRecipient,
        Self::MailboxToMailbox,
        Self::CircuitToCircuit,
    ];

    fn is_candidate(self, query: &Subject, candidate: &Subject) -> bool {
        match (query, candidate) {
            (Subject::Address(first, _), Subject::Address(second, _)) => {
                self == if first == second { Self::MailboxToMailbox } else { Self::AddressToAddress }
                    && query != candidate
            }
            (Subject::Circuit(first), Subject::Circuit(second)) => self == Self::CircuitToCircuit && first != second,
            (Subject::Address(..), Subject::Client(_)) => {
                matches!(self, Self::AddressToRecipient | Self::AddressToSender)
            }
            (Subject::Client(first), Subject::Client(second)) => self == Self::SenderToRecipient && first != second,
            _ => false,
        }
    }

    fn get_expected_owner(self, query: &Trace) -> u32 {
        match self {
            Self::AddressToAddress | Self::AddressToRecipient | Self::MailboxToMailbox | Self::CircuitToCircuit => {
                query.owner
            }
            Self::AddressToSender | Self::SenderToRecipient => get_partner(query.owner),
        }
    }

    /// Returns the events of the two traces that would be related if they were a pair.
    fn select_times<'a>(self, query: &'a Trace, candidate: &'a Trace) -> (&'a [u64], &'a [u64]) {
        match self {
            Self::AddressToAddress | Self::AddressToRecipient | Self::MailboxToMailbox | Self::CircuitToCircuit => {
                (&query.times_ms, &candidate.times_ms)
            }
            Self::AddressToSender => (&query.message_times_ms, &candidate.times_ms),
            Self::SenderToRecipient => (&query.message_times_ms, &candidate.message_times_ms),
        }
    }
}

/// Tries every goal by every method on each record.
pub(super) fn run_attempts(records: &[Record], seed: u64) -> Tallies {
    let (mut tallies, mut rng) = (Tallies::new(), StdRng::seed_from_u64(seed));
    for record in records {
        let analysis = Analysis::new(record);
        for goal in Goal::ALL {
            for method in
                [Method::EqualBytes, Method::Coincidence, Method::FirstAndLast, Method::Reappearance, Method::KeyDate]
            {
                let tally = tallies.entry((goal, method)).or_default();
                (0..record.len()).for_each(|query| analysis.make_guess(goal, method, query, tally, &mut rng));
            }
        }
    }
    tallies
}

struct Analysis<'a> {
    subjects: Vec<&'a Subject>,
    traces: Vec<&'a Trace>,
    /// Subjects that equal byte strings connect.
    components: UnionFind<usize>,
}

impl<'a> Analysis<'a> {
    fn new(record: &'a Record) -> Self {
        let (mut components, mut first_holders) = (UnionFind::new(record.len()), HashMap::new());
        for (index, trace) in record.values().enumerate() {
            for fingerprint in &trace.fingerprints {
                components.union(index, *first_holders.entry(fingerprint).or_insert(index));
            }
        }
        Self { subjects: record.keys().collect(), traces: record.values().collect(), components }
    }

    /// Counts a trial if the record has both a right and a wrong answer, or if bytes link anything at all.
    fn make_guess(&self, goal: Goal, method: Method, query: usize, tally: &mut Tally, rng: &mut StdRng) {
        // After a change of guard a middle may see two circuits of one address, which their storage relays identify.
        let has_same_address = |index: usize| {
            self.traces[query]
                .circuit_address
                .is_some_and(|address| self.traces[index].circuit_address == Some(address))
        };
        let is_candidate =
            |&index: &usize| goal.is_candidate(self.subjects[query], self.subjects[index]) && !has_same_address(index);
        let has_events = |&index: &usize| {
            let (query_times, candidate_times) = goal.select_times(self.traces[query], self.traces[index]);
            method == Method::EqualBytes || !(query_times.is_empty() || candidate_times.is_empty())
        };
        let candidates: Vec<_> = (0..self.traces.len()).filter(is_candidate).filter(has_events).collect();
        let is_correct = |index: usize| self.traces[index].owner == goal.get_expected_owner(self.traces[query]);
        let correct_count = candidates.iter().filter(|&&index| is_correct(index)).count();
        if method != Method::EqualBytes && [0, candidates.len()].contains(&correct_count) {
            return;
        }
        let scores: Vec<_> =
            candidates.iter().map(|&candidate| self.compute_score(goal, method, query, candidate)).collect();
        let best_score = scores.iter().copied().fold(f64::MIN_POSITIVE, f64::max);
        if let Some((&guess, _)) = candidates.iter().zip(scores).filter(|&(_, score)| score == best_score).choose(rng) {
            let chance = correct_count as f64 / candidates.len() as f64;
            tally.add_guess(get_conversation_index(self.traces[query].owner), is_correct(guess), chance);
        }
    }

    fn compute_score(&self, goal: Goal, method: Method, query: usize, candidate: usize) -> f64 {
        let (query_times, candidate_times) = goal.select_times(self.traces[query], self.traces[candidate]);
        // At the scale of a conversation a busy client is near to everyone, so its score is discounted.
        let (time_factor, weight) = match goal {
            Goal::SenderToRecipient => (CONVERSATION_TIME_FACTOR, (candidate_times.len() as f64).powf(-0.25)),
            _ => (1.0, 1.0),
        };
        let score_event = |&time: &u64| weight * compute_proximity(time, candidate_times, time_factor);
        match method {
            Method::EqualBytes => self.components.equiv(query, candidate).into(),
            Method::Coincidence => query_times.iter().map(score_event).sum(),
            Method::FirstAndLast => query_times.first().into_iter().chain(query_times.last()).map(score_event).sum(),
            Method::KeyDate => self.traces[query].key_date_ms.map_or(0.0, |time| {
                let silences = candidate_times.chunk_by(|earlier, later| later - earlier < MIN_SILENCE_MS);
                compute_proximity(
                    time,
                    &Vec::from_iter(silences.filter_map(|times| times.last().copied())),
                    time_factor,
                )
            }),
            Method::Reappearance => {
                let candidate_times: Vec<_> = list_reappearances(candidate_times).collect();
                list_reappearances(query_times).map(|time| compute_proximity(time, &candidate_times, time_factor)).sum()
            }
        }
    }
}

/// Returns the first of the ascending `times_ms`, and each that follows a silence of [`MIN_SILENCE_MS`].
fn list_reappearances(times_ms: &[u64]) -> impl Iterator<Item = u64> {
    let later_times = times_ms.array_windows().filter(|[earlier, later]| later - earlier >= MIN_SILENCE_MS);
    times_ms.first().into_iter().chain(later_times.map(|[_, later]| later)).copied()
}

/// Returns a positive score that falls with the distance from `time_ms` to the nearest of the ascending `times_ms`.
fn compute_proximity(time_ms: u64, times_ms: &[u64], time_factor: f64) -> f64 {
    let (earlier, later) = times_ms.split_at(times_ms.partition_point(|&other| other < time_ms));
    let distance = earlier.last().into_iter().chain(later.first()).map(|other| other.abs_diff(time_ms)).min();
    distance.map_or(0.0, |distance| (TIMING_SCALE_MS / (distance as f64 / time_factor + TIMING_RESOLUTION_MS)).ln_1p())
}
