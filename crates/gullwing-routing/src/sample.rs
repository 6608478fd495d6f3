//! The ordered samples from which a client takes its guards and middles.
//!
//! Relays are ranked by a hash keyed with a persistent secret, so a ranking is uniformly random to everyone else,
//! reveals nothing about a mailbox and survives restarts. Guards are also listed explicitly, so that a relay that
//! joins later cannot displace one. A relay that drops traffic moves the client only within a sample.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::directory::{DirectoryView, GuardHalf, OperatorClass, RelayEntry, RelayIndex};
use gullwing_protocol::hash::compute_hash;
use gullwing_protocol::signature::AccountId;
use gullwing_protocol::time::Timestamp;
use gullwing_runtime::store::{Store, StoreError, Table};
use itertools::Itertools as _;
use rand::RngExt as _;
use rand::rngs::StdRng;
use siphasher::sip::SipHasher24;

use crate::circuit_id::CircuitId;
use crate::guard_set::{GuardSet, has_receive_halves};
use crate::timers::Timers;

pub(crate) const SAMPLES: Table<(), Samples> = Table::backed_up("relay_samples");

/// The number of active relays in a sample that has not grown.
pub(crate) const SAMPLE_LENGTH: usize = 5;
/// The number of leading guards whose operators are the last choice as middles. A hedged request could otherwise
/// reach one operator both from the client and with its destinations.
pub(crate) const PRIMARY_GUARD_COUNT: usize = 2;

/// The rate limit of a sample's growth.
#[derive(Debug, Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Growth {
    added_count: u8,
    grown_at: Timestamp,
}

impl Growth {
    pub fn get_sample_length(&self) -> usize {
        SAMPLE_LENGTH + usize::from(self.added_count)
    }

    /// Adds one relay if the interval has passed, and returns whether it did.
    pub fn try_grow(&mut self, time: Timestamp) -> bool {
        // A clock that was set back must not block growth until it catches up.
        self.grown_at = self.grown_at.min(time);
        let interval = Timers::SAMPLE_GROWTH.with_retry_count(self.added_count.into()).get_upper_bound();
        let is_due = time >= self.grown_at + interval;
        if is_due {
            *self = Self { added_count: self.added_count.saturating_add(1), grown_at: time };
        }
        is_due
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct GuardSample {
    set: GuardSet,
    members: Vec<RelayIndex>,
    growth: Growth,
    /// Drawn from directory version 0. It is drawn again from the first certified directory, or else the founding
    /// relays would be the guards of every client.
    is_provisional: bool,
}

/// The ranking secret and the guard sample of each [`GuardSet`].
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Samples {
    pub secret: [u8; 32],
    guard_samples: Vec<GuardSample>,
    #[borsh(skip)]
    is_modified: bool,
}

impl Samples {
    pub fn load_or_create(store: &dyn Store, directory: &DirectoryView, rng: &mut StdRng) -> Result<Self, StoreError> {
        if let Some(mut samples) = store.read(|transaction| SAMPLES.get(transaction, &()))? {
            samples.split_send_samples(directory);
            return Ok(samples);
        }
        store.write(|transaction| {
            // Another process may have created them meanwhile.
            if let Some(samples) = SAMPLES.get(transaction, &())? {
                return Ok(samples);
            }
            let samples = Self { secret: rng.random(), guard_samples: Vec::new(), is_modified: false };
            SAMPLES.put(transaction, &(), &samples)?;
            Ok(samples)
        })
    }

    /// Moves the members of each undivided send sample to their halves, so that the client keeps its guards.
    fn split_send_samples(&mut self, directory: &DirectoryView) {
        let undivided: Vec<_> =
            self.guard_samples.extract_if(.., |sample| sample.set.is_undivided_send_class()).collect();
        for (mut sample, half) in undivided.into_iter().cartesian_product([false, true]) {
            sample.set = GuardSet::new(sample.set.class, GuardHalf(half));
            sample.members.retain(|&member| sample.set.contains(directory, member));
            if self.guard_samples.iter().all(|other| other.set != sample.set) {
                self.guard_samples.push(sample);
            }
        }
    }

    /// Returns a copy to [`Self::save`] if a sample has changed since the last call.
    pub fn take_modified(&mut self) -> Option<Self> {
        std::mem::take(&mut self.is_modified).then(|| self.clone())
    }

    /// Adds these samples to the stored ones. A guard that another process has stored keeps its rank.
    pub fn save(mut self, store: &dyn Store) -> Result<(), StoreError> {
        store.write(|transaction| {
            let stored_samples = SAMPLES.get(transaction, &())?.into_iter().flat_map(|samples| samples.guard_samples);
            for stored in stored_samples.filter(|sample| !sample.set.is_undivided_send_class()) {
                let sample = self.get_guard_sample(stored.set);
                if sample.members.is_empty() || (sample.is_provisional && !stored.is_provisional) {
                    *sample = stored;
                } else if sample.is_provisional == stored.is_provisional {
                    sample.members = stored.members.iter().chain(&sample.members).copied().unique().collect();
                }
            }
            SAMPLES.put(transaction, &(), &self)
        })
    }

    /// Returns the guards for `set` in order of preference. On a network so small that a half cannot fill a sample,
    /// guards of the opposite half follow.
    pub fn get_guards(&mut self, directory: &DirectoryView, set: GuardSet) -> Vec<RelayIndex> {
        let mut guards = self.get_sample_members(directory, set);
        let missing_count = self.get_guard_sample(set).growth.get_sample_length() - guards.len();
        if let Some(opposite_set) = set.get_opposite().filter(|_| missing_count > 0) {
            guards.extend(self.get_sample_members(directory, opposite_set).into_iter().take(missing_count));
            guards.sort_by_key(|&guard| !directory.is_relay_active(guard));
        }
        if guards.is_empty() { self.list_inactive_guards(directory, set) } else { guards }
    }

    /// Returns the inactive relays of the class of `set` that left last. A directory from a partition of the validators
    /// can list no active one, and only a guard announces the next version. They do not become members of the sample.
    fn list_inactive_guards(&self, directory: &DirectoryView, set: GuardSet) -> Vec<RelayIndex> {
        let relays = directory.directory().relays.iter();
        let relays = relays.filter(|relay| relay.class == set.class && !relay.has_handed_over());
        let get_rank = |relay: &&RelayEntry| {
            let hash: [u8; 32] = compute_hash("gullwing/v3/inactive-guard-rank", &(self.secret, relay.index));
            (Reverse(relay.activity_changes.last().copied()), hash)
        };
        let relays = relays.sorted_by_cached_key(get_rank).unique_by(|relay| relay.operator);
        relays.take(SAMPLE_LENGTH).map(|relay| relay.index).collect()
    }

    /// Returns the sample of `set` in order of preference, after replacing the members that `directory` lists as
    /// inactive. Inactive members fill the remainder if the set has too few active relays.
    fn get_sample_members(&mut self, directory: &DirectoryView, set: GuardSet) -> Vec<RelayIndex> {
        let secret = self.secret;
        let sample = self.get_guard_sample(set);
        if sample.is_provisional && directory.version() > 0 {
            sample.members.clear();
            sample.is_provisional = false;
        }
        sample.members.retain(|&member| directory.get_relay(member).is_some());
        let (length, member_count) = (sample.growth.get_sample_length(), sample.members.len());
        let members = || get_entries(directory, &sample.members);
        let ranking = std::iter::once_with(|| {
            rank_relays(directory, set.class, compute_hash("gullwing/v1/guard-rank", &secret), |_| true)
                .filter(|relay| set.contains(directory, relay.index))
        });
        // A member's replacement may have the same operator, and stays listed after that member returns.
        let active_guards =
            members().filter(|relay| relay.is_active()).chain(ranking.flatten()).unique_by(|relay| relay.operator);
        let guards = active_guards.chain(members().filter(|relay| !relay.is_active()));
        let guards: Vec<_> = guards.take(length).map(|relay| relay.index).collect();
        for guard in &guards {
            if !sample.members.contains(guard) {
                sample.members.push(*guard);
            }
        }
        self.is_modified |= sample.members.len() > member_count;
        guards
    }

    /// Adds a guard to the sample of `set` if the rate limit allows, and returns whether it did.
    pub fn try_grow_guards(&mut self, set: GuardSet, time: Timestamp) -> bool {
        let has_grown = self.get_guard_sample(set).growth.try_grow(time);
        self.is_modified |= has_grown;
        has_grown
    }

    /// Stops using the guards that growth added. They stay listed, so the next growth adds the same ones.
    pub fn reset_guard_growth(&mut self, set: GuardSet) {
        let growth = std::mem::take(&mut self.get_guard_sample(set).growth);
        self.is_modified |= growth.added_count > 0;
    }

    /// Returns the first `length` middles of the circuit `id`, in order of preference.
    pub fn get_middles(&mut self, directory: &DirectoryView, id: CircuitId, length: usize) -> Vec<RelayIndex> {
        let sets = [Some(id.guard_set), id.guard_set.get_opposite()].into_iter().flatten();
        let guards: Vec<_> =
            sets.flat_map(|set| self.get_guards(directory, set).into_iter().take(PRIMARY_GUARD_COUNT)).collect();
        let guard_operators: Vec<_> = get_entries(directory, &guards).map(|guard| guard.operator).collect();
        let half_operators = self.list_receive_half_operators(directory, id.guard_set.class);
        let put_opening = directory.parameters().calendar.get_put_opening(id.key.epoch());
        let ranking_key = compute_hash("gullwing/v1/middle-rank", &(self.secret, id));
        let get_penalty =
            &|relay: &RelayEntry| match guard_operators.iter().position(|&operator| operator == relay.operator) {
                _ if half_operators.contains(&relay.operator) => 3,
                None => 0,
                Some(PRIMARY_GUARD_COUNT..) => 1,
                Some(_) => 2,
            };
        let middles = (0..=3).flat_map(|penalty| {
            rank_relays(directory, id.guard_set.class, ranking_key, move |time| time <= put_opening)
                .filter(move |relay| get_penalty(relay) == penalty)
        });
        middles.unique_by(|relay| relay.operator).take(length).map(|relay| relay.index).collect()
    }

    /// Returns the operators of the first guard of each half of a receive `class`, if it is divided. As a middle, either
    /// would see both halves of a conversation, and the placement group of its own client.
    fn list_receive_half_operators(&mut self, directory: &DirectoryView, class: OperatorClass) -> Vec<AccountId> {
        if !has_receive_halves(directory, class) {
            return Vec::new();
        }
        let mut find_first_guard = |set| get_entries(directory, &self.get_guards(directory, set)).next();
        let first_guard = find_first_guard(GuardSet::new(class, GuardHalf(false)));
        let other_guard = first_guard.and_then(|guard| find_first_guard(GuardSet::new_half(class, !guard.guard_half)));
        first_guard.into_iter().chain(other_guard).map(|guard| guard.operator).collect()
    }

    fn get_guard_sample(&mut self, set: GuardSet) -> &mut GuardSample {
        let index = self.guard_samples.iter().position(|sample| sample.set == set).unwrap_or_else(|| {
            let sample = GuardSample { set, members: Vec::new(), growth: Growth::default(), is_provisional: true };
            self.guard_samples.push(sample);
            self.guard_samples.len() - 1
        });
        &mut self.guard_samples[index]
    }
}

fn get_entries<'a>(directory: &'a DirectoryView, relays: &[RelayIndex]) -> impl Iterator<Item = &'a RelayEntry> {
    relays.iter().filter_map(|&index| directory.get_relay(index))
}

/// Returns the active relays of `class` in a pseudorandom order that `key` determines, starting with those whose first
/// activation `is_preferred`. Callers need only the first few of about a thousand, so the order is produced lazily.
fn rank_relays(
    directory: &DirectoryView,
    class: OperatorClass,
    key: [u8; 32],
    is_preferred: impl Fn(Timestamp) -> bool,
) -> impl Iterator<Item = &RelayEntry> {
    let hasher = SipHasher24::new_with_key(&std::array::from_fn(|index| key[index]));
    let relays = std::iter::zip(directory.get_active_relays(class), directory.get_first_activations(class));
    let mut heap: BinaryHeap<_> =
        relays.map(|(&index, &time)| (is_preferred(time), hasher.hash(&index.0.to_le_bytes()), index)).collect();
    std::iter::from_fn(move || heap.pop()).filter_map(|(.., index)| directory.get_relay(index))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_day_of_failures_adds_fewer_than_twenty_relays() {
        let mut growth = Growth::default();
        let added_count = (1..86_400).filter(|second| growth.try_grow(Timestamp(second * 1_000))).count();
        assert!((10..20).contains(&added_count), "added_count={added_count}");
    }
}
