//! Guard and middle samples whose members change or are unusable.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use gullwing_client::{Event, PollMode};
use gullwing_protocol::directory::{OnionKey, RelayIndex};
use gullwing_transport::cell::Destination;
use itertools::Itertools as _;
use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};
use tokio::time::{Instant, sleep};

use crate::device::{Device, find_route};
use crate::network::{DAY, DatagramDelivery, HOUR, RELAY_COUNT, TestNetwork};
use crate::nodes::Observation;
use crate::user::{User, create_conversation};

#[tokio::test(start_paused = true)]
async fn sends_after_any_relays_of_one_operator_have_left_and_returned() {
    let network = TestNetwork::new();
    let (mut device, mut rng) = (Device::new(&network, 20), StdRng::seed_from_u64(0));
    let relays = &network.genesis.directory.relays;
    // Each half of a class has two operators, so no sample can be filled.
    network.publish_changes(|relay, _| {
        let half = relays.iter().filter(|other| (other.class, other.guard_half) == (relay.class, relay.guard_half));
        relay.operator = half.take(2).filter(|other| other.index <= relay.index).last().unwrap().operator;
    });
    for id in (0..20).step_by(2) {
        let forwarders = relays.iter().filter(|relay| relay.class.phase != device.router.get_current_epoch().phase());
        let changed_relays: Vec<_> = forwarders.map(|relay| relay.index).filter(|_| rng.random_bool(0.3)).collect();
        for id in [id, id + 1] {
            sleep(Duration::from_mins(1)).await;
            device.router.import_directory(&network.publish_directory(&changed_relays).encode_file()).unwrap();
            device.save_message(id).await;
            device = device.restart();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_send_skips_a_middle_whose_onion_key_has_a_low_order() {
    let (route, network) = (find_route().await, TestNetwork::new());
    let directory = network.publish_changes(|relay, time| {
        if relay.index == route.middle {
            (relay.node.onion_key, relay.updated_at) = (OnionKey([0; 32]), time);
        }
    });
    let device = Device::new(&network, 1);
    device.router.import_directory(&directory.encode_file()).unwrap();
    device.save_message(0).await;
}

#[tokio::test(start_paused = true)]
async fn a_process_keeps_the_guards_that_another_has_stored() {
    let (route, network) = (find_route().await, TestNetwork::new());
    let device = Device::new(&network, 2);
    let daemon = User::open(&network, device.store.clone(), 2);
    // The sample is drawn while its best guard is unlisted.
    let toggle_guard = async || {
        sleep(Duration::from_mins(1)).await;
        network.publish_directory(&[route.guard]).encode_file()
    };
    device.router.import_directory(&toggle_guard().await).unwrap();
    device.save_message(0).await;
    daemon.import_directory(&toggle_guard().await).unwrap();
    daemon.run_poll(PollMode::Routine).await;
    device.restart().save_message(1).await;
    let observations = &network.lock().nodes.observations;
    assert_eq!(observations.last().unwrap().guard, observations[0].guard);
}

#[tokio::test(start_paused = true)]
async fn a_send_completes_although_each_connection_takes_eleven_seconds() {
    let network = TestNetwork::new();
    let delays = network.genesis.directory.relays.iter().map(|relay| (relay.index, Duration::from_secs(11)));
    network.lock().faults.handshake_delays.extend(delays);
    let (device, mut failure_count) = (Device::new(&network, 1), 0);
    while let Err(error) = device.send_bytes(0, 10).await {
        failure_count += 1;
        assert!(failure_count < 10, "no slow connection was completed: {error}");
    }
}

/// Simulator seed 6082. The first poll spends the dial budget, so no directory recovery can run for 8 minutes.
#[tokio::test(start_paused = true)]
async fn receives_after_an_outage_whose_directory_lists_no_active_guard() {
    let (network, alice, bob) = create_conversation();
    alice.save_text("bob", "hello").await;
    let relays = Vec::from_iter(network.genesis.directory.relays.iter().map(|relay| relay.index));
    bob.import_directory(&network.publish_directory(&relays).encode_file()).unwrap();
    network.lock().faults.is_device_offline = true;
    bob.run_poll(PollMode::Routine).await;
    network.lock().faults.is_device_offline = false;
    network.publish_directory(&relays);
    assert_eq!(bob.receive_texts(PollMode::Routine).await, ["hello"]);
}

const POLL_TIMEOUT: Duration = Duration::from_secs(30);

/// Delivers a message of the previous epoch while the first `failed_count` guards, or middles, that a device selects
/// have stopped. Returns the time from the first poll to the delivery.
async fn deliver_despite_failures(seed: u64, is_guard: bool, is_detected: bool, failed_count: usize) -> Duration {
    let mut failed_relays = Vec::new();
    loop {
        let network = TestNetwork::new();
        let (alice, bob) = (User::new(&network, 2 * seed + 1), User::new(&network, 2 * seed + 2));
        alice.add_contact("bob", &bob.get_link(None).unwrap()).unwrap();
        let holders = alice.save_text("bob", "hello").await;
        {
            let faults = &mut network.lock().faults;
            (faults.datagrams, faults.is_silence_detected) = (DatagramDelivery::Complete, is_detected);
            // The host of a stopped process still accepts TCP connections.
            faults.handshake_delays = failed_relays.iter().map(|&relay| (relay, HOUR)).collect();
            let relays = (0..RELAY_COUNT).map(|index| RelayIndex(index.into()));
            faults.broken_links = relays.cartesian_product(failed_relays.iter().copied()).collect();
        }
        network.advance_calendar(DAY / 2 + Duration::from_secs(20));
        bob.import_directory(&network.publish_directory(&[]).encode_file()).unwrap();
        let (start, delivery_time) = (Instant::now(), Arc::new(OnceLock::new()));
        let recorder = Arc::clone(&delivery_time);
        bob.set_event_handler(move |event| {
            if let Event::Delivered(_) = event {
                recorder.get_or_init(Instant::now);
            }
        });
        while delivery_time.get().is_none() && start.elapsed() < HOUR {
            bob.poll(PollMode::Full, POLL_TIMEOUT).await.unwrap();
        }
        if failed_relays.len() == failed_count {
            return delivery_time.get().map_or(HOUR, |&time| time - start);
        }
        let observations = &network.lock().nodes.observations;
        let is_fetch = |observation: &&Observation| observation.destinations.contains(&Destination::Relay(holders[0]));
        let observation = observations.iter().rfind(is_fetch).unwrap();
        failed_relays.push(if is_guard { observation.guard } else { observation.middle });
    }
}

#[tokio::test(start_paused = true)]
async fn a_poll_delivers_although_a_whole_sample_has_stopped() {
    for (is_guard, is_detected, seed) in itertools::iproduct!([false, true], [false, true], 0..3) {
        let duration = deliver_despite_failures(seed, is_guard, is_detected, 6).await;
        assert!(duration < POLL_TIMEOUT, "is_guard={is_guard}, is_detected={is_detected}, seed={seed}: {duration:?}");
    }
}
