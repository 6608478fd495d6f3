//! A maximum bipartite matching that satisfies its demands in the order of their insertion.
//!
//! The matchings of graph libraries have a maximum size too, but may leave any demand unsatisfied.

use std::collections::{BTreeMap, BTreeSet};

/// Gives each resource to at most one owner. A satisfied demand stays so, although its resources may change.
#[derive(Clone)]
pub(super) struct Matching<R> {
    /// For each unit of a satisfied demand, its owner and the resources that it accepts.
    slots: Vec<(usize, Vec<R>)>,
    /// The index in `slots` of each matched resource.
    slot_indexes: BTreeMap<R, usize>,
}

impl<R: Copy + Ord> Matching<R> {
    pub(super) fn new() -> Self {
        Self { slots: Vec::new(), slot_indexes: BTreeMap::new() }
    }

    /// Gives `owner` `count` more of `resources`, preferably the first ones. Returns false and changes nothing if no
    /// matching satisfies both this demand and the earlier ones.
    pub(super) fn add_demand(&mut self, owner: usize, resources: &[R], count: usize) -> bool {
        let mut matching = self.clone();
        let is_satisfied = (0..count).all(|_| {
            matching.slots.push((owner, resources.to_vec()));
            matching.augment_slot(matching.slots.len() - 1, &mut BTreeSet::new())
        });
        if is_satisfied {
            *self = matching;
        }
        is_satisfied
    }

    pub(super) fn find_owner(&self, resource: R) -> Option<usize> {
        self.slot_indexes.get(&resource).map(|&index| self.slots[index].0)
    }

    /// Searches an augmenting path from the slot at `index` that avoids `visited_resources` (Kuhn's algorithm).
    fn augment_slot(&mut self, index: usize, visited_resources: &mut BTreeSet<R>) -> bool {
        let resources = self.slots[index].1.clone();
        let free_resource = resources.iter().copied().find(|resource| !self.slot_indexes.contains_key(resource));
        let resource = free_resource.or_else(|| {
            resources.into_iter().find(|resource| {
                visited_resources.insert(*resource) && self.augment_slot(self.slot_indexes[resource], visited_resources)
            })
        });
        resource.map(|resource| self.slot_indexes.insert(resource, index)).is_some()
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools as _;
    use rand::rngs::StdRng;
    use rand::{RngExt as _, SeedableRng as _};

    use super::*;

    /// Checks Hall's condition for `demands`, each of which is its resources and their required count.
    fn is_satisfiable(demands: &[(Vec<u8>, usize)]) -> bool {
        demands.iter().powerset().all(|subset| {
            let resource_count = subset.iter().flat_map(|(resources, _)| resources).unique().count();
            resource_count >= subset.iter().map(|(_, count)| count).sum()
        })
    }

    #[test]
    fn satisfies_exactly_the_demands_that_are_compatible_with_the_earlier_ones() {
        for seed in 0..500 {
            let (mut rng, mut matching, mut demands) = (StdRng::seed_from_u64(seed), Matching::new(), Vec::new());
            for _ in 0..6 {
                demands.push(((0..12).filter(|_| rng.random_bool(0.4)).collect_vec(), rng.random_range(1..4)));
                let (owner, (resources, count)) = (demands.len() - 1, &demands[demands.len() - 1]);
                let is_satisfied = matching.add_demand(owner, resources, *count);
                assert_eq!(is_satisfied, is_satisfiable(&demands), "seed={seed}");
                demands.truncate(owner + usize::from(is_satisfied));
            }
            for (owner, (resources, count)) in demands.iter().enumerate() {
                let owned = (0..12).filter(|&resource| matching.find_owner(resource) == Some(owner)).collect_vec();
                assert!(owned.len() == *count && owned.iter().all(|owned| resources.contains(owned)), "seed={seed}");
            }
        }
    }
}
