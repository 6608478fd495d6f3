//! The choice between datagram sessions and TCP. Durations are simulated.

use std::time::Duration;

use gullwing_client::PollMode;
use gullwing_client::routing::RoutingOptions;
use tokio::time::{sleep, timeout};

use crate::device::{Device, find_route};
use crate::network::{DatagramDelivery, Faults, HOUR, TestNetwork};
use crate::overload::find_receive_guards;
use crate::user::create_conversation;

fn create_network(datagrams: DatagramDelivery) -> TestNetwork {
    let network = TestNetwork::new();
    network.lock().faults.datagrams = datagrams;
    network
}

/// Sends each message on a new connection, and returns the durations in milliseconds.
async fn save_messages(device: &Device, ids: std::ops::Range<u8>) -> Vec<u128> {
    let mut durations = Vec::new();
    for id in ids {
        durations.push(device.save_message(id).await.as_millis());
        device.router.suspend();
    }
    durations
}

#[tokio::test(start_paused = true)]
async fn saves_one_round_trip_sooner_unless_datagrams_are_turned_off() {
    let network = create_network(DatagramDelivery::Complete);
    let device = Device::new(&network, 2);
    assert_eq!(save_messages(&device, 0..1).await, [400]);
    assert!(network.lock().connections.is_empty());
    let device = device.restart_with(RoutingOptions { uses_datagrams: false, ..RoutingOptions::default() });
    assert_eq!(save_messages(&device, 1..2).await, [550]);
    assert_eq!(network.lock().hellos.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn waits_for_blocked_datagrams_once_even_across_restarts_and_returns_to_them() {
    let network = create_network(DatagramDelivery::Blocked);
    let device = Device::new(&network, 48);
    assert!(save_messages(&device, 0..1).await[0] <= 850);
    let device = device.restart();
    assert_eq!(save_messages(&device, 1..15).await, [550; 14]);
    assert!(network.lock().hellos.len() <= 2 * 4);
    network.lock().faults.datagrams = DatagramDelivery::Complete;
    assert_eq!(save_messages(&device, 15..17).await, [400; 2]);
}

#[tokio::test(start_paused = true)]
async fn uses_tcp_if_only_the_handshake_is_delivered() {
    let network = create_network(DatagramDelivery::HandshakeOnly);
    let durations = save_messages(&Device::new(&network, 32), 0..14).await;
    assert!(durations.iter().filter(|&&duration| duration > 550).count() <= 3, "{durations:?}");
    assert!(durations.iter().all(|&duration| duration < 1500), "{durations:?}");
}

#[tokio::test(start_paused = true)]
async fn keeps_its_guard_over_tcp_if_every_session_is_reset() {
    let (guard, network) = (find_route().await.guard, create_network(DatagramDelivery::ResetAfterHandshake));
    let durations = save_messages(&Device::new(&network, 8), 0..4).await;
    assert_eq!(durations, [850, 850, 550, 550]);
    assert!(network.lock().nodes.observations.iter().all(|observation| observation.guard == guard));
}

#[tokio::test(start_paused = true)]
async fn fails_over_no_later_than_with_tcp_and_uses_datagrams_again() {
    let guard = find_route().await.guard;
    let faults: [fn(&mut Faults, _) -> bool; 4] = [
        |faults, guard| faults.silent_relays.insert(guard),
        |faults, guard| faults.stopped_guards.insert(guard),
        |faults, guard| faults.handshake_delays.insert(guard, Duration::from_secs(60)).is_none(),
        |faults, guard| faults.guards_refusing_connections.insert(guard),
    ];
    for (index, add_fault) in faults.into_iter().enumerate() {
        let mut durations = Vec::new();
        for datagrams in [DatagramDelivery::Unsupported, DatagramDelivery::Complete] {
            let network = create_network(datagrams);
            add_fault(&mut network.lock().faults, guard);
            let device = Device::new(&network, 3);
            durations.extend(save_messages(&device, 0..1).await);
            network.lock().faults = Faults { datagrams: DatagramDelivery::Complete, ..Faults::default() };
            assert_eq!(save_messages(&device, 1..3).await[1], 400, "fault {index}");
        }
        assert!(durations[1] <= durations[0], "fault {index}: {durations:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_guard_gets_no_second_handshake() {
    let network = create_network(DatagramDelivery::Complete);
    let relays = network.genesis.directory.relays.iter();
    network.lock().faults.handshake_delays = relays.map(|relay| (relay.index, Duration::from_millis(200))).collect();
    assert_eq!(save_messages(&Device::new(&network, 1), 0..1).await, [600]);
    assert_eq!(network.lock().handshake_count, 2);
}

#[tokio::test(start_paused = true)]
async fn a_refused_client_waits_for_a_slow_guard() {
    let guards = find_receive_guards().await;
    let (network, _alice, bob) = create_conversation();
    network.lock().faults.datagrams = DatagramDelivery::Complete;
    network.lock().faults.guards_refusing_connections.insert(guards[0]);
    network.lock().faults.handshake_delays.insert(guards[1], Duration::from_millis(500));
    assert!(bob.run_poll(PollMode::Routine).await.retry_deadline.is_none());
    assert!(!network.lock().hellos.contains(&guards[2]));
    assert!(network.lock().connections.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_routine_poll_uses_a_guard_that_admits_it_after_two_late_refusals() {
    let guards = find_receive_guards().await;
    let (network, alice, bob) = create_conversation();
    network.lock().faults.datagrams = DatagramDelivery::Complete;
    alice.save_text("bob", "text").await;
    network.lock().faults.guards_refusing_connections.extend(&guards[..2]);
    let delays = guards.iter().copied().zip([500, 600, 600].map(Duration::from_millis));
    network.lock().faults.handshake_delays.extend(delays);
    assert_eq!(bob.poll(PollMode::Routine, Duration::from_secs(3)).await.unwrap().delivered.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_routine_poll_sends_slow_guards_only_three_hellos() {
    let (network, _alice, bob) = create_conversation();
    let relays = network.genesis.directory.relays.iter();
    network.lock().faults.handshake_delays = relays.map(|relay| (relay.index, Duration::from_millis(700))).collect();
    network.lock().faults.datagrams = DatagramDelivery::Complete;
    assert!(bob.run_poll(PollMode::Routine).await.retry_deadline.is_none());
    assert_eq!(network.lock().hellos.len(), 3);
    assert!(network.lock().connections.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_routine_poll_waits_for_blocked_datagrams_once() {
    let (network, alice, bob) = create_conversation();
    network.lock().faults.datagrams = DatagramDelivery::Blocked;
    for timeout_ms in [1600, 600] {
        alice.save_text("bob", "text").await;
        assert_eq!(bob.poll(PollMode::Routine, Duration::from_millis(timeout_ms)).await.unwrap().delivered.len(), 1);
        bob.suspend();
    }
}

#[tokio::test(start_paused = true)]
async fn a_busy_device_does_not_blame_its_guard() {
    let guard = find_receive_guards().await[0];
    let (network, _alice, bob) = create_conversation();
    network.lock().faults.datagrams = DatagramDelivery::Complete;
    network.lock().faults.handshake_delays.insert(guard, Duration::from_millis(300));
    // Time advances after the poll has spawned the link's task, and before that task runs.
    let (report, ()) = tokio::join!(bob.run_poll(PollMode::Routine), tokio::time::advance(Duration::from_millis(100)));
    assert!(report.retry_deadline.is_none());
    assert_eq!(network.lock().hellos, [guard]);
    assert!(network.lock().connections.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_refusal_over_tcp_does_not_count_against_datagrams() {
    let guards = find_receive_guards().await;
    let (network, _alice, bob) = create_conversation();
    network.lock().faults.datagrams = DatagramDelivery::Blocked;
    network.lock().faults.guards_refusing_connections.extend(guards);
    assert!(bob.run_poll(PollMode::Routine).await.retry_deadline.is_some());
    sleep(Duration::from_secs(200)).await;
    network.lock().faults = Faults { datagrams: DatagramDelivery::Complete, ..Faults::default() };
    network.lock().connections.clear();
    assert!(bob.run_poll(PollMode::Routine).await.retry_deadline.is_none());
    assert!(network.lock().connections.is_empty());
}

#[tokio::test(start_paused = true)]
async fn each_paused_guard_costs_a_routine_poll_one_timeout() {
    let guards = find_receive_guards().await;
    for paused_count in 0..=2 {
        let (network, alice, bob) = create_conversation();
        network.lock().faults.datagrams = DatagramDelivery::Complete;
        alice.save_text("bob", "text").await;
        network.lock().faults.handshake_delays.extend(guards[..paused_count].iter().map(|&guard| (guard, HOUR)));
        let report = bob.poll(PollMode::Routine, Duration::from_millis(450 + 230 * paused_count as u64)).await;
        assert_eq!(report.unwrap().delivered.len(), 1, "paused_count={paused_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn does_not_hedge_a_delay_that_a_loss_in_the_session_explains() {
    for (datagrams, has_hedges) in [(DatagramDelivery::Complete, true), (DatagramDelivery::Retransmitted, false)] {
        let network = create_network(datagrams);
        network.lock().faults.queueing_delay = Duration::from_millis(400);
        Device::new(&network, 1).save_message(0).await;
        assert_eq!(network.lock().nodes.observations.len() > 5, has_hedges);
    }
}

#[tokio::test(start_paused = true)]
async fn subscribes_only_over_tcp() {
    let (network, _alice, bob) = create_conversation();
    network.lock().faults.datagrams = DatagramDelivery::Complete;
    bob.run_poll(PollMode::Routine).await;
    assert!(network.lock().connections.is_empty());
    assert!(!std::mem::take(&mut network.lock().hellos).is_empty());
    assert!(timeout(Duration::from_secs(60), bob.follow()).await.is_err());
    sleep(Duration::from_secs(1)).await;
    let state = network.lock();
    assert!(state.hellos.is_empty() && !state.connections.is_empty());
    assert!(state.open_link_count <= state.connections.len());
}

#[tokio::test(start_paused = true)]
async fn one_stalled_handshake_does_not_disable_the_fallback_to_tcp() {
    let network = create_network(DatagramDelivery::Complete);
    let (device, relays) = (Device::new(&network, 2), network.genesis.directory.relays.iter());
    network.lock().faults.handshake_delays = relays.map(|relay| (relay.index, Duration::from_secs(9))).collect();
    save_messages(&device, 0..1).await;
    network.lock().faults = Faults { datagrams: DatagramDelivery::Blocked, ..Faults::default() };
    assert!(save_messages(&device, 1..2).await[0] < 3000);
}

#[tokio::test(start_paused = true)]
async fn a_long_search_for_a_guard_does_not_fail_the_fetches_that_wait_for_it() {
    let guards = find_receive_guards().await;
    let (network, alice, bob) = create_conversation();
    bob.run_poll(PollMode::Routine).await;
    alice.save_text("bob", "text").await;
    network.set_silent_relays(&guards[..1]);
    let relays = network.genesis.directory.relays.iter();
    network.lock().faults.handshake_delays = relays.map(|relay| (relay.index, Duration::from_secs(6))).collect();
    assert_eq!(bob.receive_texts(PollMode::Routine).await, ["text"]);
}

/// Returns whether ten polls of a device whose tasks wait 400 ms for the CPU get a message, if its first
/// `silent_count` guards are down.
async fn receive_on_busy_device(silent_count: usize) -> bool {
    let guards = find_receive_guards().await;
    let (network, alice, bob) = create_conversation();
    alice.save_text("bob", "hello").await;
    network.lock().faults.datagrams = DatagramDelivery::Complete;
    network.set_silent_relays(&guards[..silent_count]);
    let run_polls = async {
        for _ in 0..10 {
            bob.poll(PollMode::Routine, Duration::from_secs(30)).await.unwrap();
            bob.suspend();
        }
    };
    let delay_tasks = async {
        loop {
            tokio::time::advance(Duration::from_millis(400)).await;
        }
    };
    tokio::select! {
        biased;
        () = run_polls => {}
        _ = delay_tasks => {}
    }
    !bob.list_received_texts().is_empty()
}

#[tokio::test(start_paused = true)]
async fn a_busy_device_leaves_two_failed_guards() {
    assert!(receive_on_busy_device(0).await, "the delay alone prevents a poll");
    assert!(receive_on_busy_device(2).await, "a busy device has not left its failed guards");
}

#[tokio::test(start_paused = true)]
async fn a_guard_that_was_late_once_gets_no_tcp_connection_afterwards() {
    for has_open_session in [false, true] {
        let (guard, network) = (find_route().await.guard, create_network(DatagramDelivery::Complete));
        let device = Device::new(&network, 3);
        if has_open_session {
            device.save_message(0).await;
            sleep(Duration::from_secs(5)).await;
            network.lock().faults.silent_relays.insert(guard);
        } else {
            network.lock().faults.handshake_delays.insert(guard, HOUR);
        }
        device.save_message(1).await;
        sleep(Duration::from_secs(2)).await;
        device.router.suspend();
        network.lock().faults = Faults { datagrams: DatagramDelivery::Complete, ..Faults::default() };
        assert_eq!(save_messages(&device, 2..3).await, [400], "has_open_session={has_open_session}");
    }
}
