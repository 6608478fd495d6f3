//! What a late response costs: one hedge if a relay has failed, and no copy if it is queued.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use gullwing_client::{Event, PollMode};
use gullwing_transport::cell::Destination;
use itertools::Itertools as _;
use tokio::time::{Instant, sleep, timeout};

use crate::device::{Device, find_route};
use crate::network::{DatagramDelivery, TestNetwork};
use crate::user::create_conversation;

#[tokio::test(start_paused = true)]
async fn a_guard_or_middle_that_forwards_nothing_costs_a_send_one_hedge() {
    let route = find_route().await;
    for (is_guard, is_connected) in itertools::iproduct!([false, true], [false, true]) {
        let network = TestNetwork::new();
        network.lock().faults.datagrams = DatagramDelivery::Complete;
        let device = Device::new(&network, 2);
        if is_connected {
            device.save_message(0).await;
            sleep(Duration::from_secs(5)).await;
        }
        match is_guard {
            true => network.lock().faults.dropping_guards.insert(route.guard),
            false => network.lock().faults.silent_relays.insert(route.middle),
        };
        let duration = device.save_message(1).await;
        let case = format!("is_guard={is_guard}, is_connected={is_connected}: duration={duration:?}");
        assert!(duration <= Duration::from_millis(900), "{case}");
        assert_eq!(BTreeSet::from_iter(network.lock().hellos.clone()).len(), 2, "{case}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_send_returns_to_its_first_guard_after_three_silent_paths_through_the_second() {
    let (route, network) = (find_route().await, TestNetwork::new());
    network.lock().faults.datagrams = DatagramDelivery::Complete;
    network.set_silent_relays(&[route.middle]);
    let other_relays = network.genesis.directory.relays.iter().map(|relay| relay.index);
    network.lock().faults.dropping_guards.extend(other_relays.filter(|&relay| relay != route.guard));
    let duration = Device::new(&network, 1).save_message(0).await;
    assert!(duration < Duration::from_secs(4), "duration={duration:?}");
}

#[tokio::test(start_paused = true)]
async fn a_guard_that_forwards_nothing_costs_a_poll_one_hedge() {
    let (network, alice, bob) = create_conversation();
    network.lock().faults.datagrams = DatagramDelivery::Complete;
    bob.run_poll(PollMode::Routine).await;
    let guard = network.lock().hellos[0];
    alice.save_text("bob", "text").await;
    network.lock().faults.dropping_guards.insert(guard);
    assert_eq!(bob.poll(PollMode::Routine, Duration::from_millis(1200)).await.unwrap().delivered.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_guard_that_forwards_nothing_behind_a_dead_one_costs_one_hedge_and_no_middle_moves_a_circuit_further() {
    for dropping_count in [1, 2] {
        let (network, alice, bob) = create_conversation();
        network.lock().faults.datagrams = DatagramDelivery::Complete;
        // Each of these polls reveals the next guard of the sample.
        let mut guards = Vec::new();
        for _ in 0..3 {
            network.set_silent_relays(&guards);
            network.lock().hellos.clear();
            timeout(Duration::from_millis(700), bob.copy_identity(1).run_poll(PollMode::Routine)).await.ok();
            guards.push(*network.lock().hellos.iter().find(|guard| !guards.contains(guard)).unwrap());
        }
        alice.save_text("bob", "text").await;
        network.set_silent_relays(&guards[..1]);
        network.lock().faults.dropping_guards = guards[1..=dropping_count].iter().copied().collect();
        let report = bob.poll(PollMode::Routine, Duration::from_millis(1700)).await.unwrap();
        assert_eq!(report.delivered.len(), usize::from(dropping_count == 1), "dropping_count={dropping_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_retries_to_a_dead_holder_use_no_middle_that_the_guard_has_reported() {
    let (network, alice, bob) = create_conversation();
    let holders = alice.save_text("bob", "text").await;
    network.set_silent_relays(&holders[..3]);
    network.lock().faults.is_silence_detected = true;
    network.lock().nodes.observations.clear();
    bob.copy_identity(1).run_poll(PollMode::Full).await;
    let cells = std::mem::take(&mut network.lock().nodes.observations);
    let cells = cells.iter().filter(|cell| cell.destinations.contains(&Destination::Relay(holders[0])));
    let middles = Vec::from_iter(cells.map(|cell| cell.middle).unique().skip(1).take(2));
    assert_eq!(middles.len(), 2);
    network.lock().faults.reported_relays = middles.clone();
    bob.run_poll(PollMode::Routine).await;
    let cells = network.lock().nodes.observations.clone();
    assert!(cells.iter().all(|cell| !middles.contains(&cell.middle)));
}

#[tokio::test(start_paused = true)]
async fn a_late_acknowledgement_is_repeated_once_on_its_own_channel() {
    let (network, alice, bob) = create_conversation();
    alice.save_text("bob", "text").await;
    network.lock().nodes.observations.clear();
    let slow_network = network.clone();
    bob.set_event_handler(move |event| {
        if matches!(event, Event::Delivered(_)) {
            slow_network.lock().faults.queueing_delay = Duration::from_secs(3);
        }
    });
    assert_eq!(bob.receive_texts(PollMode::Full).await, ["text"]);
    let nodes = &network.lock().nodes;
    assert_eq!(nodes.storage.acknowledgement_count, 10);
    assert_eq!(BTreeSet::from_iter(nodes.observations.iter().map(|observation| observation.middle)).len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_device_behind_long_queues_sends_nothing_until_they_are_short() {
    let (network, alice, _bob) = create_conversation();
    alice.save_text("bob", "first").await;
    alice.run_poll(PollMode::Routine).await;
    alice.mint_tokens(8);
    sleep(Duration::from_secs(120)).await;
    network.lock().faults.device_delay = Duration::from_secs(12);
    network.lock().faults.reported_queueing_delay_ms = 6000;
    let start_time = Instant::now();
    let end_congestion = async {
        sleep(Duration::from_secs(45)).await;
        network.lock().nodes.observations.clear();
        network.lock().connections.clear();
        sleep(Duration::from_secs(20)).await;
        let state = &mut *network.lock();
        assert_eq!((state.nodes.observations.len(), state.connections.len()), (0, 0));
        (state.faults.device_delay, state.faults.reported_queueing_delay_ms) = (Duration::ZERO, 0);
    };
    let sends = join_all((0..8).map(|_| alice.send("bob", b"text", Duration::from_secs(120))));
    tokio::join!(sends, end_congestion);
    assert_eq!(alice.list_outbox().unwrap(), []);
    assert!(start_time.elapsed() < Duration::from_secs(85), "elapsed={:?}", start_time.elapsed());
}
