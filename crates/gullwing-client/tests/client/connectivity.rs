//! Sends and polls when relays are running, but some cannot reach others.

use std::time::Duration;

use gullwing_client::send::SendError;
use gullwing_client::{PollMode, SendStatus};
use gullwing_protocol::directory::RelayIndex;
use itertools::Itertools as _;
use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};

use crate::device::{Device, find_route};
use crate::network::{DatagramDelivery, TestNetwork};
use crate::storage::StorageFault;
use crate::user::{User, create_conversation};

/// Returns the first `middle_count` middles of a [`Device`], by silencing each on a separate network.
async fn find_middles(middle_count: u8) -> Vec<RelayIndex> {
    let network = TestNetwork::new();
    let (device, mut middles) = (Device::new(&network, middle_count.into()), Vec::new());
    for id in 0..middle_count {
        device.save_message(id).await;
        middles.push(network.lock().nodes.observations.last().unwrap().middle);
        network.set_silent_relays(&middles);
    }
    middles
}

fn break_links(network: &TestNetwork, sources: &[RelayIndex], targets: &[RelayIndex]) {
    let links = sources.iter().flat_map(|&source| targets.iter().map(move |&target| (source, target)));
    network.lock().faults.broken_links.extend(links);
}

#[tokio::test(start_paused = true)]
async fn a_send_finds_the_middle_that_reaches_the_storage_relays() {
    let (route, middles, network) = (find_route().await, find_middles(4).await, TestNetwork::new());
    break_links(&network, &middles, &route.preference_list[4..]);
    network.lock().faults.is_silence_detected = true;
    assert!(Device::new(&network, 1).save_message(0).await < Duration::from_secs(5));
}

#[tokio::test(start_paused = true)]
async fn a_send_leaves_a_guard_that_sheds_every_cell() {
    let (route, network) = (find_route().await, TestNetwork::new());
    network.lock().faults.shedding_guards.insert(route.guard);
    assert!(Device::new(&network, 1).save_message(0).await < Duration::from_secs(3));
}

#[tokio::test(start_paused = true)]
async fn a_send_leaves_a_guard_that_forwards_nothing_after_the_storage_relays_were_silent() {
    let (route, network) = (find_route().await, TestNetwork::new());
    let device = Device::new(&network, 1);
    network.set_silent_relays(&route.preference_list[4..]);
    network.lock().faults.is_silence_detected = true;
    device.send_bytes(0, 10).await.unwrap_err();
    network.set_silent_relays(&[]);
    network.lock().faults.dropping_guards.insert(route.guard);
    assert!(device.save_message(0).await < Duration::from_secs(4));
}

#[tokio::test(start_paused = true)]
async fn a_poll_leaves_a_middle_that_became_slow_and_then_silent() {
    let (network, alice, bob) = create_conversation();
    for delay_s in [0, 4, 9] {
        network.lock().faults.queueing_delay = Duration::from_secs(delay_s);
        assert!(bob.run_poll(PollMode::Routine).await.retry_deadline.is_none());
    }
    network.lock().faults.queueing_delay = Duration::ZERO;
    let middle = network.lock().nodes.observations[0].middle;
    network.set_silent_relays(&[middle]);
    alice.save_text("bob", "text").await;
    assert_eq!(bob.receive_texts(PollMode::Routine).await, ["text"]);
}

#[tokio::test(start_paused = true)]
async fn a_silent_storage_relay_cannot_move_a_client_to_another_guard() {
    let (network, alice, bob) = create_conversation();
    let holders = alice.save_text("bob", "text").await;
    network.set_storage_fault(&holders[..1], StorageFault::DropsAcknowledgements);
    network.lock().connections.clear();
    assert_eq!(bob.receive_texts(PollMode::Full).await, ["text"]);
    assert_eq!(network.lock().connections.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_poll_leaves_the_silent_guard_of_an_idle_link_after_one_timeout() {
    for datagrams in [DatagramDelivery::Unsupported, DatagramDelivery::Complete] {
        let (network, alice, bob) = create_conversation();
        network.lock().faults.datagrams = datagrams;
        bob.run_poll(PollMode::Routine).await;
        let hello = network.lock().hellos.first().copied();
        let guard = hello.unwrap_or_else(|| network.lock().connections[0]);
        alice.save_text("bob", "text").await;
        tokio::time::sleep(Duration::from_secs(30)).await;
        network.set_silent_relays(&[guard]);
        // The timeout of a chain includes its two further hops of 25 ms.
        let report = bob.poll(PollMode::Routine, Duration::from_millis(850)).await.unwrap();
        assert_eq!(report.delivered.len(), 1, "hello={hello:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn polls_on_an_idle_session_get_the_directory_without_a_probe() {
    let (network, _alice, bob) = create_conversation();
    network.lock().faults.datagrams = DatagramDelivery::Complete;
    bob.run_poll(PollMode::Routine).await;
    for idle_s in [15, 60, 300] {
        tokio::time::sleep(Duration::from_secs(idle_s)).await;
        let directory = network.publish_directory(&[]);
        assert!(bob.run_poll(PollMode::Routine).await.answer_count > 0);
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert!(bob.export_directory() == directory.encode_file(), "idle_s={idle_s}");
    }
    assert_eq!(network.lock().probe_count, 0);
}

#[tokio::test(start_paused = true)]
async fn delivers_although_half_of_the_links_between_relays_are_broken() {
    for seed in 0..16 {
        let ((network, alice, bob), mut rng) = (create_conversation(), StdRng::seed_from_u64(seed));
        let relays: Vec<_> = network.genesis.directory.relays.iter().map(|relay| relay.index).collect();
        break_links(&network, &relays, &relays);
        network.lock().faults.broken_links.retain(|_| rng.random_bool(0.5));
        network.lock().faults.is_silence_detected = seed % 2 == 0;
        alice.mint_tokens(1);
        let report = alice.send("bob", b"text", Duration::from_secs(300)).await.unwrap();
        assert_eq!(report.status, SendStatus::Saved, "seed={seed}");
        for _ in 0..5 {
            bob.run_poll(PollMode::Full).await;
        }
        assert_eq!(bob.list_received_texts(), ["text"], "seed={seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_send_leaves_five_middles_that_respond_but_reach_too_few_storage_relays() {
    let (route, middles, network) = (find_route().await, find_middles(5).await, TestNetwork::new());
    break_links(&network, &middles, &route.preference_list[4..]);
    network.lock().faults.is_silence_detected = true;
    let device = Device::new(&network, 1);
    let mut failure_count = 0;
    while let Err(error) = device.send_bytes(0, 10).await {
        failure_count += 1;
        assert!(failure_count < 5, "no attempt has left middles={middles:?}: {error}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_poll_leaves_five_middles_that_respond_but_reach_no_holder() {
    let (network, alice, bob) = create_conversation();
    let holders = alice.save_text("bob", "text").await;
    let relays: Vec<_> = network.genesis.directory.relays.iter().map(|relay| relay.index).collect();
    break_links(&network, &relays, &holders);
    network.lock().faults.is_silence_detected = true;
    network.lock().nodes.observations.clear();
    bob.run_poll(PollMode::Routine).await;
    let observations = std::mem::take(&mut network.lock().nodes.observations);
    let middles: Vec<_> = observations.iter().map(|observation| observation.middle).unique().take(5).collect();
    network.lock().faults.broken_links.retain(|(source, _)| middles.contains(source));
    let bob = User::open(&network, bob.store.clone(), 3);
    for _ in 0..3 {
        bob.run_poll(PollMode::Full).await;
    }
    assert_eq!(bob.list_received_texts(), ["text"]);
}

#[tokio::test(start_paused = true)]
async fn a_send_on_a_silently_failed_link_costs_no_token_once_the_revocation_log_is_unconfirmed() {
    for idle_s in [90, 600] {
        assert_offline_send_keeps_token(Duration::from_secs(idle_s)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_sends_on_an_idle_link_that_has_silently_failed_cost_at_most_one_token() {
    for (idle_s, length, expected_count) in [(1, 10, 1), (5, 10, 1), (5, 3000, 0)] {
        let network = TestNetwork::new();
        let device = Device::new(&network, 20);
        device.save_message(0).await;
        network.lock().faults.is_device_offline = true;
        tokio::time::sleep(Duration::from_secs(idle_s)).await;
        let results = futures::future::join_all((1..4).map(|id| device.send_bytes(id, length))).await;
        assert!(results.iter().all(Result::is_err) && device.send_bytes(4, length).await.is_err());
        assert_eq!(19 - device.wallet.get_token_count().unwrap(), expected_count, "idle_s={idle_s}, length={length}");
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "a send that reached no relay has spent a token")]
async fn a_send_on_a_link_that_has_silently_failed_costs_no_token() {
    assert_offline_send_keeps_token(Duration::ZERO).await;
}

/// Sends on a link that has failed since its last response `idle_duration` ago, and again in the next epoch.
async fn assert_offline_send_keeps_token(idle_duration: Duration) {
    let network = TestNetwork::new();
    let device = Device::new(&network, 2);
    device.save_message(0).await;
    network.lock().faults.is_device_offline = true;
    tokio::time::sleep(idle_duration).await;
    device.send_bytes(1, 10).await.unwrap_err();
    device.router.suspend();
    tokio::time::sleep(crate::network::DAY).await;
    network.lock().faults.is_device_offline = false;
    let result = device.send_bytes(1, 10).await;
    assert!(!matches!(result, Err(SendError::Token(_))), "a send that reached no relay has spent a token");
}
