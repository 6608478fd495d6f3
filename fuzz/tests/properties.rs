//! Each fuzz target accepts its samples, and keeps its properties on random changes to them.

use gullwing_fuzz::targets::find_target;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;

#[derive(Debug, Clone)]
enum Mutation {
    Overwrite(Vec<u8>),
    Insert(Vec<u8>),
    Truncate,
}

impl Mutation {
    fn apply_at(self, offset: usize, bytes: &mut Vec<u8>) {
        match self {
            Self::Overwrite(values) => bytes[offset..].iter_mut().zip(values).for_each(|(byte, value)| *byte = value),
            Self::Insert(values) => drop(bytes.splice(offset..offset, values)),
            Self::Truncate => bytes.truncate(offset),
        }
    }
}

fn build_mutation_strategy() -> impl Strategy<Value = Mutation> {
    let values = || vec(prop_oneof![any::<u8>(), b'0'..=b'9', Just(0), Just(u8::MAX)], 1..9);
    prop_oneof![
        6 => values().prop_map(Mutation::Overwrite),
        1 => values().prop_map(Mutation::Insert),
        1 => Just(Mutation::Truncate),
    ]
}

fn test_target(name: &str, case_count: u32) {
    let target = find_target(name).unwrap();
    let samples = (target.list_samples)();
    for (index, sample) in samples.iter().enumerate() {
        assert!((target.check_input)(sample), "sample {index} is rejected");
    }
    let config = ProptestConfig { cases: case_count, failure_persistence: None, ..ProptestConfig::default() };
    proptest!(config, |(sample in any::<Index>(), mutations in vec((any::<Index>(), build_mutation_strategy()), 1..4))| {
        let mut bytes = sample.get(&samples).clone();
        for (offset, mutation) in mutations {
            mutation.apply_at(offset.index(bytes.len() + 1), &mut bytes);
        }
        (target.check_input)(&bytes);
    });
}

macro_rules! define_tests {
    ($($name:ident: $case_count:literal,)*) => {
        $(mod $name {
            #[test]
            fn accepts_its_samples_and_handles_their_mutations() {
                super::test_target(stringify!($name), $case_count);
            }
        })*
    };
}

gullwing_fuzz::for_all_targets!(define_tests);
