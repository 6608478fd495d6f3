//! A model-based test. Four users and a stranger run random commands while envelopes are delayed and reordered, and an
//! oracle without client code checks what each of them is shown. A failure prints its seed and its shortest steps.

mod oracle;
mod quiescence;
mod regressions;
mod scenario;

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom as _;
use rand::{RngExt as _, SeedableRng as _};
use tokio::runtime::{Builder, RngSeed};

use self::oracle::Verdict;
use self::scenario::{Operation, Scenario, Step, USER_COUNT};

const SEED_COUNT: u64 = 200;
const STEP_COUNT: usize = 60;
const THREAD_COUNT: usize = 8;

/// Each seed has a random subset of the optional operations.
fn draw_steps(seed: u64) -> Vec<Step> {
    use Operation::*;
    let rng = &mut StdRng::seed_from_u64(seed);
    let mut operations = vec![SendText, SendText, WriteToGroup, Poll, Poll, Poll, Poll];
    let optional_operations: [&[_]; _] = [
        &[SendFile],
        &[ClearHistory],
        &[Move],
        &[Retire],
        &[AddLink],
        &[Block, Unblock],
        &[SetTimer],
        &[AddMember, RemoveMember],
        &[AddMember, Leave],
        &[BackUp, Restore],
        &[BackUp, Recover],
        &[WriteAsStranger],
    ];
    optional_operations.iter().filter(|_| rng.random_ratio(2, 5)).for_each(|other| operations.extend(*other));
    let draw_step = |_| Step {
        operation: *operations.choose(rng).unwrap(),
        user: rng.random_range(0..USER_COUNT),
        seed: rng.random(),
    };
    (0..STEP_COUNT).map(draw_step).collect()
}

fn run_steps(steps: &[Step]) -> Verdict {
    let mut builder = Builder::new_current_thread();
    builder.enable_time().start_paused(true).rng_seed(RngSeed::from_bytes(b"model"));
    builder.build().unwrap().block_on(async {
        let mut scenario = Scenario::new().await;
        for step in steps {
            scenario.run_step(step).await;
        }
        scenario.check_quiescence().await
    })
}

/// Removes steps for as long as the check `name` still fails.
fn shrink_steps(mut steps: Vec<Step>, name: &str) -> Verdict {
    for chunk_length in [16, 8, 4, 2, 1, 1] {
        for start in (0..steps.len()).step_by(chunk_length).rev() {
            let remaining_steps = [&steps[..start], &steps[steps.len().min(start + chunk_length)..]].concat();
            if run_steps(&remaining_steps).violations.contains_key(name) {
                steps = remaining_steps;
            }
        }
    }
    run_steps(&steps)
}

/// `MODEL_SEEDS=200..10000` selects other seeds.
#[test]
fn every_saved_message_reaches_the_right_users_under_the_right_name() {
    let seeds = std::env::var("MODEL_SEEDS").map_or(0..SEED_COUNT, |range| {
        let (start, end) = range.split_once("..").expect("MODEL_SEEDS has the form START..END");
        start.parse().unwrap()..end.parse().unwrap()
    });
    let verdicts: BTreeMap<_, _> = std::thread::scope(|scope| {
        let run_seeds = |offset| {
            let seeds = seeds.clone().skip(offset).step_by(THREAD_COUNT);
            scope.spawn(|| Vec::from_iter(seeds.map(|seed| (seed, run_steps(&draw_steps(seed))))))
        };
        let threads = Vec::from_iter((0..THREAD_COUNT).map(run_seeds));
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    let (mut failed_seeds, mut counts) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, usize>::new());
    for (seed, verdict) in &verdicts {
        verdict.violations.keys().for_each(|name| failed_seeds.entry(*name).or_default().push(*seed));
        verdict.outcomes.iter().for_each(|outcome| *counts.entry(*outcome).or_default() += 1);
    }
    println!("outcomes of the saved copies: {counts:?}");
    println!("failed seeds: {failed_seeds:?}");
    std::thread::scope(|scope| {
        for (name, seeds) in &failed_seeds {
            scope.spawn(move || {
                let Verdict { violations, trace, .. } = shrink_steps(draw_steps(seeds[0]), name);
                println!("{name} fails for seeds {seeds:?}: {}\n  {}", violations[name], trace.join("\n  "));
            });
        }
    });
    let total_count: usize = counts.values().sum();
    assert!(counts["shown"] * 10 > total_count * 8, "the oracle excuses too many copies: {counts:?}");
    assert!(failed_seeds.is_empty(), "failed checks: {:?}", failed_seeds.keys());
}

#[test]
fn a_seed_determines_its_trace_and_outcomes() {
    let [first, second] = [(); 2].map(|()| run_steps(&draw_steps(SEED_COUNT)));
    assert_eq!((first.trace, first.outcomes), (second.trace, second.outcomes));
}
