//! The cost of an old epoch that departures keep open.

use std::time::Duration;

use gullwing_client::PollMode::{Full, Immediate, Routine};
use gullwing_client::RoutingOptions;
use gullwing_protocol::directory::RelayIndex;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom as _;
use rand::{RngExt as _, SeedableRng as _};
use tokio::time::{Instant, sleep, timeout};

use crate::network::{DAY, FIRST_EPOCH, TestNetwork};
use crate::possible_holders::{get_placement, move_fragments};
use crate::storage::StorageFault;
use crate::user::{User, create_conversation};

/// After `day_count` days, stops four members of [`FIRST_EPOCH`] and unlists three of them. Returns the four.
async fn stop_members(network: &TestNetwork, recipient: &User, day_count: u32) -> Vec<RelayIndex> {
    let relays = get_placement(network, recipient).preference_list[..4].to_vec();
    sleep(DAY * day_count).await;
    network.set_silent_relays(&relays);
    recipient.import_directory(&network.publish_directory(&relays[..3]).encode_file()).unwrap();
    relays
}

#[tokio::test(start_paused = true)]
async fn departed_members_of_an_old_epoch_do_not_delay_a_new_message() {
    for mode in [Routine, Full] {
        let (network, alice, bob) = create_conversation();
        stop_members(&network, &bob, 1).await;
        alice.save_text("bob", "hello").await;
        timeout(Duration::from_secs(2), bob.run_poll(mode)).await.ok();
        assert_eq!(bob.list_received_texts(), ["hello"], "{mode:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn routine_polls_repeat_no_final_fetch_within_a_minute_if_they_cannot_become_complete() {
    let (network, _alice, bob) = create_conversation();
    stop_members(&network, &bob, 1).await;
    let started_at = Instant::now();
    bob.run_poll(Routine).await;
    network.lock().nodes.storage.fetched_epochs.clear();
    for _ in 0..8 {
        sleep(Duration::from_secs(3)).await;
        assert!(bob.run_poll(Routine).await.retry_deadline.is_some());
    }
    let fetched_epochs = network.lock().nodes.storage.fetched_epochs.clone();
    assert_eq!(fetched_epochs.values().filter(|epochs| epochs.contains(&FIRST_EPOCH)).count(), 0);
    assert!(started_at.elapsed() < Duration::from_secs(45), "the polls took {:?}", started_at.elapsed());
}

/// Returns the fetches that active relays get in a routine poll 11 s later, which is too late to omit a first choice.
async fn count_fetches(network: &TestNetwork, recipient: &User) -> usize {
    sleep(Duration::from_secs(11)).await;
    network.lock().nodes.storage.fetch_count = 0;
    timeout(Duration::from_secs(3), recipient.run_poll(Routine)).await.ok();
    network.lock().nodes.storage.fetch_count
}

#[tokio::test(start_paused = true)]
async fn routine_polls_repeat_an_incomplete_listing_only_after_a_newer_hint_or_once_it_can_become_complete() {
    let (network, _alice, bob) = create_conversation();
    let add_hint = || {
        let time = network.get_time();
        network.lock().nodes.storage.hint_time = Some(time);
    };
    bob.run_poll(Full).await;
    network.set_silent_relays(&get_placement(&network, &bob).preference_list[7..]);
    network.lock().faults.is_silence_detected = true;
    let mut fetch_counts = Vec::new();
    for _ in 0..2 {
        add_hint();
        fetch_counts.extend([count_fetches(&network, &bob).await, count_fetches(&network, &bob).await]);
    }
    network.set_silent_relays(&[]);
    fetch_counts.extend([count_fetches(&network, &bob).await, count_fetches(&network, &bob).await]);
    assert_eq!(fetch_counts, [7, 5, 7, 5, 10, 3]);
}

#[tokio::test(start_paused = true)]
async fn members_that_the_middles_cannot_reach_do_not_block_the_next_routine_polls() {
    let (network, alice, bob) = create_conversation();
    bob.run_poll(Full).await;
    sleep(Duration::from_secs(20)).await;
    network.set_silent_relays(&get_placement(&network, &bob).preference_list[7..]);
    network.lock().faults.is_silence_detected = true;
    let time = network.get_time();
    network.lock().nodes.storage.hint_time = Some(time);
    let receive_text = async {
        alice.save_text("bob", "hello").await;
        timeout(Duration::from_millis(2500), bob.run_poll(Routine)).await.ok();
        assert_eq!(bob.list_received_texts(), ["hello"]);
    };
    let poll_after = async |delay_ms| {
        sleep(Duration::from_millis(delay_ms)).await;
        bob.run_poll(Routine).await
    };
    tokio::join!(poll_after(0), poll_after(10), async {
        sleep(Duration::from_millis(1500)).await;
        receive_text.await
    });
}

#[tokio::test(start_paused = true)]
async fn an_old_epoch_that_was_just_listed_leaves_its_relays_to_the_current_one() {
    let (network, alice, bob) = create_conversation();
    stop_members(&network, &bob, 3).await;
    for index in 0..4 {
        bob.run_poll(Immediate).await;
        // The interrupted poll leaves deferred fetches, which are due at the next one.
        timeout(Duration::from_secs(8), bob.run_poll(Full)).await.ok();
        sleep(Duration::from_mins(4)).await;
        network.publish_directory(&[]);
        alice.save_text("bob", "hello").await;
        timeout(Duration::from_secs(8), bob.run_poll(Routine)).await.ok();
        assert_eq!(bob.list_received_texts().len(), index + 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_fragment_at_a_postponed_relay_is_found_by_a_full_poll_or_after_a_minute() {
    for (mode, delay) in [(Full, Duration::ZERO), (Routine, Duration::from_mins(1))] {
        let (network, alice, bob) = create_conversation();
        let holders = alice.save_text("bob", "hello").await;
        stop_members(&network, &bob, 1).await;
        network.set_silent_relays(&holders);
        assert!(bob.run_poll(Routine).await.retry_deadline.is_some());
        move_fragments(&network, &holders, &get_placement(&network, &bob).preference_list[5..]);
        sleep(delay).await;
        assert_eq!(bob.receive_texts(mode).await, ["hello"], "{mode:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn no_rapid_sequence_of_polls_outages_and_repairs_hides_a_message() {
    for seed in 0..60 {
        let ((network, alice, bob), mut rng) = (create_conversation(), StdRng::seed_from_u64(seed));
        let (mut holders, mut departed_relays) = (alice.save_text("bob", "hello").await, Vec::new());
        alice.suspend();
        sleep(DAY * rng.random_range(0..4)).await;
        network.publish_directory(&[]);
        for index in (0..5).cycle().take(12) {
            let members = get_placement(&network, &bob).members.into_iter();
            let outage = members.filter(|relay| rng.random_bool(if holders.contains(relay) { 0.95 } else { 0.1 }));
            network.set_silent_relays(&Vec::from_iter(outage.chain(departed_relays.iter().copied())));
            let time = network.get_time();
            network.lock().nodes.storage.hint_time = Some(time);
            let report = bob.run_poll(*[Routine, Routine, Routine, Immediate].choose(&mut rng).unwrap()).await;
            let is_seen = !report.pending.is_empty() || !bob.list_received_texts().is_empty();
            assert!(is_seen || report.retry_deadline.is_some(), "seed={seed}: {report:?}");
            sleep(Duration::from_secs(rng.random_range(1..20))).await;
            if !is_seen && departed_relays.len() < 5 && rng.random_bool(0.4) {
                departed_relays.push(holders[index]);
                network.publish_directory(&[holders[index]]);
                let relays = get_placement(&network, &bob).preference_list;
                let target = relays.into_iter().find(|relay| !holders.contains(relay)).unwrap();
                move_fragments(&network, &[std::mem::replace(&mut holders[index], target)], &[target]);
            }
        }
        network.set_silent_relays(&departed_relays);
        bob.run_poll(Full).await;
        assert_eq!(bob.list_received_texts(), ["hello"], "seed={seed}");
    }
}

/// Returns the texts that a poll has delivered after `duration`, while members of the previous epoch are silent.
async fn poll_with_silent_old_members(silent_count: usize, duration: Duration) -> Vec<String> {
    let (network, alice, bob) = create_conversation();
    sleep(DAY).await;
    network.publish_directory(&[]);
    alice.save_text("bob", "hello").await;
    network.set_silent_relays(&get_placement(&network, &bob).preference_list[..silent_count]);
    timeout(duration, bob.run_poll(Full)).await.ok();
    bob.list_received_texts()
}

#[tokio::test(start_paused = true)]
async fn silent_members_of_an_old_epoch_do_not_delay_a_new_message() {
    let texts = poll_with_silent_old_members(3, Duration::from_secs(3)).await;
    assert_eq!(texts, ["hello"], "silent members of an old epoch delayed a new message");
}

#[tokio::test(start_paused = true)]
async fn five_silent_members_of_an_old_epoch_do_not_delay_a_new_message() {
    let texts = poll_with_silent_old_members(5, Duration::from_secs(4)).await;
    assert_eq!(texts, ["hello"], "five silent members delayed a new message");
}

/// Returns a recipient whose deferrals last at most 1 s, three days after a message of [`FIRST_EPOCH`] was saved.
async fn create_recipient_with_short_deferrals(seed: u64) -> (TestNetwork, User) {
    let network = TestNetwork::new();
    let (alice, bob) = (User::new(&network, 100), User::new(&network, seed));
    alice.add_contact("bob", &bob.get_link(None).unwrap()).unwrap();
    alice.save_text("bob", "hello").await;
    sleep(3 * DAY).await;
    let options = RoutingOptions {
        max_deferral_delay: Duration::from_secs(1),
        mean_cover_interval: None,
        ..RoutingOptions::default()
    };
    let bob = User::with_options(&network, bob.store.clone(), seed, options);
    bob.import_directory(&network.publish_directory(&[]).encode_file()).unwrap();
    (network, bob)
}

/// Returns the relays of the phase that neither stores [`FIRST_EPOCH`] nor forwards three days later.
fn list_unrelated_relays(network: &TestNetwork) -> Vec<RelayIndex> {
    let relays = network.genesis.directory.relays.iter().filter(|relay| relay.class.phase == (FIRST_EPOCH + 2).phase());
    relays.map(|relay| relay.index).collect()
}

#[tokio::test(start_paused = true)]
async fn silent_members_of_another_epoch_do_not_delay_a_deferred_fetch() {
    for seed in 0..40 {
        let (network, bob) = create_recipient_with_short_deferrals(seed).await;
        network.set_silent_relays(&list_unrelated_relays(&network));
        timeout(Duration::from_secs(5), bob.run_poll(Full)).await.ok();
        assert_eq!((bob.list_received_texts().len(), network.lock().nodes.count_fragments()), (1, 0), "seed={seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_poll_is_not_complete_because_a_concurrent_poll_has_failed_its_deferred_fetch() {
    for seed in 0..40 {
        let (network, bob) = create_recipient_with_short_deferrals(seed).await;
        let [bob, other_process] = [seed, seed + 40].map(|seed| User::open(&network, bob.store.clone(), seed));
        // The first poll's round waits for the unrelated relays, which answer its retries.
        network.set_silent_relays(&list_unrelated_relays(&network));
        let fragments = std::mem::take(&mut network.lock().nodes.fragments).into_values();
        let fail_fetch = async {
            sleep(Duration::from_millis(1200)).await;
            let mut members = get_placement(&network, &bob).members;
            let epochs = network.lock().nodes.storage.fetched_epochs.clone();
            members.retain(|relay| epochs.get(relay).is_none_or(|epochs| !epochs.contains(&FIRST_EPOCH)));
            // No poll has asked the deferred members yet, so they may have been the holders from the start.
            network.lock().nodes.fragments = members.iter().copied().zip(fragments).collect();
            network.set_storage_fault(&members, StorageFault::RefusesFetches);
            timeout(Duration::from_millis(1500), other_process.run_poll(Immediate)).await.ok();
            network.lock().nodes.storage.faults.clear();
            network.set_silent_relays(&[]);
            members.len()
        };
        let (report, holder_count) = tokio::join!(bob.run_poll(Full), fail_fetch);
        let is_seen = !report.pending.is_empty() || bob.list_received_texts() == ["hello"];
        assert!(is_seen || !report.is_complete || holder_count < 3, "seed={seed}: {report:?}");
    }
}
