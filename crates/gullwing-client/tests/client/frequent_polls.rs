//! Routine polls at most 10 s apart, which ask one holder each.

use std::collections::BTreeSet;
use std::time::Duration;

use gullwing_client::PollMode::{self, Full, Immediate, Routine};
use gullwing_protocol::directory::RelayIndex;
use itertools::{Itertools as _, iproduct};
use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};
use tokio::time::{Instant, sleep, sleep_until};

use crate::network::{DAY, FIRST_EPOCH, TestNetwork};
use crate::nodes::Observation;
use crate::storage::StorageFault;
use crate::user::{User, create_conversation};

const MAX_LISTING_AGE: Duration = Duration::from_secs(15);
const SECOND: Duration = Duration::from_secs(1);

/// Polls `poll_count` times, `interval` apart and after it, and returns the relays that each poll has asked.
async fn list_asked_relays(
    (network, user): (&TestNetwork, &User),
    mode: PollMode,
    interval: Duration,
    poll_count: usize,
) -> Vec<BTreeSet<RelayIndex>> {
    let (mut poll_time, mut polls) = (Instant::now(), Vec::new());
    for _ in 0..poll_count {
        poll_time += interval;
        sleep_until(poll_time).await;
        network.lock().nodes.storage.fetched_epochs.clear();
        assert_eq!(user.run_poll(mode).await.retry_deadline, None);
        user.draw_poll_delay(interval);
        polls.push(network.lock().nodes.storage.fetched_epochs.keys().copied().collect());
    }
    polls
}

/// Returns Alice, Bob and the holders of his address, after a delivery and a pause.
async fn create_used_conversation() -> (TestNetwork, User, User, Vec<RelayIndex>) {
    let (network, alice, bob) = create_conversation();
    let holders = alice.save_text("bob", "first").await;
    assert_eq!(bob.receive_texts(Full).await, ["first"]);
    sleep(MAX_LISTING_AGE).await;
    (network, alice, bob, holders)
}

#[tokio::test(start_paused = true)]
async fn the_interval_decides_how_many_holders_a_routine_poll_asks() {
    let cases = [(0, [3, 3, 1, 1, 1, 1]), (5, [3, 3, 1, 1, 1, 1]), (9, [3, 3, 1, 3, 1, 3]), (11, [3; 6])];
    for (interval_s, expected_counts) in cases {
        let (network, _, bob, holders) = create_used_conversation().await;
        let polls = list_asked_relays((&network, &bob), Routine, interval_s * SECOND, 6).await;
        assert_eq!(polls.iter().map(BTreeSet::len).collect_vec(), expected_counts, "interval_s={interval_s}");
        for window in polls.windows(3) {
            let relays: BTreeSet<_> = window.iter().flatten().collect();
            assert_eq!(relays, holders[..3].iter().collect(), "interval_s={interval_s}");
        }
    }
}

/// The next poll of such a phone can be 15 minutes later.
#[tokio::test(start_paused = true)]
async fn the_second_of_two_close_polls_finds_a_message_whichever_holder_lacks_it() {
    for index in 0..3 {
        let (network, alice, bob, holders) = create_used_conversation().await;
        bob.run_poll(Routine).await;
        alice.save_text("bob", "second").await;
        network.lock().nodes.fragments.remove(&holders[index]);
        assert_eq!(bob.receive_texts(Routine).await, ["second"], "index={index}");
    }
}

/// Returns Bob's network after `poll_count` close polls, with a message that the holder at `index` lacks.
async fn prepare_hedged_message(poll_count: usize, index: usize, draws_delays: bool) -> (TestNetwork, User) {
    let (network, alice, bob, holders) = create_used_conversation().await;
    for _ in 0..poll_count {
        bob.run_poll(Routine).await;
        draws_delays.then(|| bob.draw_poll_delay(SECOND));
        sleep(SECOND).await;
    }
    alice.save_text("bob", "second").await;
    network.lock().nodes.fragments.remove(&holders[index]);
    (network, bob)
}

#[tokio::test(start_paused = true)]
async fn the_last_of_several_unscheduled_polls_finds_a_message_whichever_holder_lacks_it() {
    for (poll_count, index) in iproduct!(2..6, 0..3) {
        let (_network, bob) = prepare_hedged_message(poll_count, index, false).await;
        assert_eq!(bob.receive_texts(Routine).await, ["second"], "poll_count={poll_count}, index={index}");
    }
}

#[tokio::test(start_paused = true)]
async fn one_further_poll_within_15_seconds_finds_what_the_last_of_several_scheduled_polls_has_missed() {
    for (poll_count, index) in iproduct!(2..6, 0..3) {
        let (_network, bob) = prepare_hedged_message(poll_count, index, true).await;
        let mut texts = bob.receive_texts(Routine).await;
        let delay = bob.draw_poll_delay(Duration::MAX);
        if delay <= MAX_LISTING_AGE {
            sleep(delay).await;
            texts.extend(bob.receive_texts(Routine).await);
        }
        assert_eq!(texts, ["second"], "poll_count={poll_count}, index={index}, delay={delay:?}");
        assert!(bob.draw_poll_delay(Duration::MAX) > DAY, "poll_count={poll_count}, index={index}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_explicit_poll_omits_no_relay() {
    for mode in [Full, Immediate] {
        let (network, _, bob, _) = create_used_conversation().await;
        let expected_polls = list_asked_relays((&network, &bob), mode, SECOND, 1).await;
        list_asked_relays((&network, &bob), Routine, SECOND, 2).await;
        assert_eq!(list_asked_relays((&network, &bob), mode, SECOND, 1).await, expected_polls);
    }
}

#[tokio::test(start_paused = true)]
async fn the_next_poll_delivers_and_pays_all_holders_whichever_it_asks() {
    for poll_count in 1..5 {
        let (network, alice, bob, _) = create_used_conversation().await;
        list_asked_relays((&network, &bob), Routine, SECOND, poll_count).await;
        alice.save_text("bob", "second").await;
        assert_eq!(bob.receive_texts(Routine).await, ["second"], "poll_count={poll_count}");
        assert_eq!(network.lock().nodes.storage.receipts.len(), 10, "poll_count={poll_count}");
    }
}

/// The third poll after a save, and any that starts `MAX_LISTING_AGE` after it, delivers.
#[tokio::test(start_paused = true)]
async fn any_two_faulty_holders_delay_a_message_by_a_bounded_time() {
    for (indexes, seed) in iproduct!((0..5).array_combinations::<2>(), 0..8) {
        let ((network, alice, bob, holders), mut rng) = (create_used_conversation().await, StdRng::seed_from_u64(seed));
        let faults = [StorageFault::ReturnsEmptyPages, StorageFault::ReturnsEmptyPages, StorageFault::RefusesFetches];
        network.set_storage_fault(&[holders[indexes[0]]], StorageFault::ReturnsEmptyPages);
        network.lock().nodes.storage.faults.insert(holders[indexes[1]], faults[seed as usize % faults.len()]);
        for _ in 0..rng.random_range(1..6) {
            sleep(SECOND.mul_f64(rng.random_range(0.0..10.0))).await;
            bob.run_poll(Routine).await;
            bob.draw_poll_delay(5 * SECOND);
        }
        alice.save_text("bob", "second").await;
        let save_time = Instant::now();
        for poll_count in 1.. {
            sleep(SECOND.mul_f64(rng.random_range(0.0..10.0))).await;
            let age = save_time.elapsed();
            if bob.receive_texts(Routine).await == ["second"] {
                break;
            }
            bob.draw_poll_delay(5 * SECOND);
            assert!(poll_count < 3 && age < MAX_LISTING_AGE, "indexes={indexes:?}, seed={seed}, age={age:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn recent_listings_do_not_replace_the_holders_that_have_been_silent() {
    let (network, alice, bob, holders) = create_used_conversation().await;
    network.set_storage_fault(&holders[..2], StorageFault::ReturnsEmptyPages);
    network.set_silent_relays(&holders[2..]);
    for _ in 0..3 {
        bob.poll(Routine, 3 * SECOND).await.unwrap();
        bob.draw_poll_delay(SECOND);
    }
    network.set_silent_relays(&[]);
    alice.save_text("bob", "second").await;
    let mut texts = Vec::new();
    for _ in 0..3 {
        texts.extend(bob.receive_texts(Routine).await);
        bob.draw_poll_delay(SECOND);
    }
    assert_eq!(texts, ["second"]);
}

#[tokio::test(start_paused = true)]
async fn silent_holders_do_not_choose_the_guard_or_move_the_circuit_through_its_middles() {
    for (indexes, interval_s) in iproduct!((0..3).powerset().filter(|set| (1..=2).contains(&set.len())), [1, 5, 9]) {
        let (network, _, bob, holders) = create_used_conversation().await;
        network.lock().nodes.observations.clear();
        list_asked_relays((&network, &bob), Routine, interval_s * SECOND, 3).await;
        network.lock().faults.storage_delays.extend(indexes.iter().map(|&index| (holders[index], DAY)));
        list_asked_relays((&network, &bob), Routine, interval_s * SECOND, 400 / interval_s as usize).await;
        let observations = &network.lock().nodes.observations;
        let guard_count = observations.iter().map(|observation| observation.guard).unique().count();
        let middle_count = observations.iter().map(|observation| observation.middle).unique().count();
        assert_eq!(guard_count, 1, "indexes={indexes:?}, interval_s={interval_s}");
        assert!(
            middle_count <= 1 + indexes.len(),
            "indexes={indexes:?}, interval_s={interval_s}, middle_count={middle_count}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn one_frequent_poll_leaves_a_guard_or_middle_that_forwards_nothing() {
    for (is_guard, reported_delay_ms) in iproduct!([false, true], [0, u16::MAX]) {
        let (network, alice, bob, _) = create_used_conversation().await;
        list_asked_relays((&network, &bob), Routine, SECOND, 2).await;
        let Observation { guard, middle, .. } = *network.lock().nodes.observations.last().unwrap();
        alice.save_text("bob", "second").await;
        match is_guard {
            true => drop(network.lock().faults.dropping_guards.insert(guard)),
            false => network.set_silent_relays(&[middle]),
        }
        network.lock().faults.reported_queueing_delay_ms = reported_delay_ms;
        let delivered_count = bob.poll(Routine, MAX_LISTING_AGE).await.unwrap().delivered.len();
        assert_eq!(delivered_count, 1, "is_guard={is_guard}, reported_delay_ms={reported_delay_ms}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_poll_after_a_suspension_asks_three_holders() {
    let (network, _, bob, _) = create_used_conversation().await;
    list_asked_relays((&network, &bob), Routine, SECOND, 2).await;
    bob.suspend();
    assert_eq!(list_asked_relays((&network, &bob), Routine, SECOND, 1).await[0].len(), 3);
}

#[tokio::test(start_paused = true)]
async fn a_frequent_poll_reports_an_outage_and_the_next_asks_three_holders() {
    let (network, _, bob, _) = create_used_conversation().await;
    list_asked_relays((&network, &bob), Routine, SECOND, 3).await;
    network.lock().faults.is_device_offline = true;
    assert!(bob.poll(Routine, SECOND).await.unwrap().retry_deadline.is_some());
    network.lock().faults.is_device_offline = false;
    assert!(list_asked_relays((&network, &bob), Routine, SECOND, 1).await[0].len() >= 3);
}

#[tokio::test(start_paused = true)]
async fn the_poll_that_pauses_an_ended_epoch_asks_three_of_its_holders() {
    let (network, _, bob, _) = create_used_conversation().await;
    let epoch_end = network.genesis.parameters.calendar.get_start(FIRST_EPOCH + 1);
    sleep(epoch_end.saturating_duration_since(network.get_time())).await;
    let mut holder_counts = Vec::new();
    while holder_counts.last() != Some(&0) {
        network.publish_directory(&[]);
        list_asked_relays((&network, &bob), Routine, 5 * SECOND, 1).await;
        let epochs = &network.lock().nodes.storage.fetched_epochs;
        holder_counts.push(epochs.values().filter(|epochs| epochs.contains(&FIRST_EPOCH)).count());
    }
    assert!(holder_counts.contains(&1) && holder_counts.ends_with(&[3, 0]), "holder_counts={holder_counts:?}");
}
