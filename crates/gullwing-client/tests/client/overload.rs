//! Sends and polls on a network that is slow or refuses work.

use std::collections::BTreeSet;
use std::time::Duration;

use gullwing_client::{Event, PollMode, SendStatus};
use gullwing_protocol::directory::RelayIndex;
use itertools::Itertools as _;
use tokio::time::{Instant, sleep};

use crate::device::{Device, find_route};
use crate::network::{DAY, DatagramDelivery, Faults, TestNetwork};
use crate::user::{User, create_conversation};

const POLL_INTERVAL: Duration = Duration::from_secs(5);
const OVERLOAD_DURATION: Duration = Duration::from_secs(60);

fn list_all_relays(network: &TestNetwork) -> BTreeSet<RelayIndex> {
    network.genesis.directory.relays.iter().map(|relay| relay.index).collect()
}

/// Returns the numbers of connections and of distinct guards since the last call.
fn take_connection_counts(network: &TestNetwork) -> (usize, usize) {
    let connections = std::mem::take(&mut network.lock().connections);
    (connections.len(), BTreeSet::from_iter(connections).len())
}

async fn poll_during_overload(user: &User) {
    let started_at = Instant::now();
    while started_at.elapsed() < OVERLOAD_DURATION {
        sleep(POLL_INTERVAL).await;
        let timeout = OVERLOAD_DURATION.saturating_sub(started_at.elapsed()).max(POLL_INTERVAL);
        assert!(user.poll(PollMode::Routine, timeout).await.unwrap().retry_deadline.is_some());
    }
}

async fn assert_routine_polls_recover(user: &User) {
    let started_at = Instant::now();
    while user.receive_texts(PollMode::Routine).await.is_empty() {
        assert!(started_at.elapsed() < Duration::from_secs(30));
        sleep(POLL_INTERVAL).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_reported_queueing_delay_prevents_hedges() {
    for (reported_delay_ms, has_hedges) in [(0, true), (100, false)] {
        let network = TestNetwork::new();
        network.lock().faults.queueing_delay = Duration::from_millis(800);
        network.lock().faults.reported_queueing_delay_ms = reported_delay_ms;
        Device::new(&network, 1).save_message(0).await;
        assert_eq!(network.lock().nodes.observations.len() > 5, has_hedges);
    }
}

#[tokio::test(start_paused = true)]
async fn one_overloaded_guard_costs_a_send_one_hedge_and_the_next_send_none() {
    let route = find_route().await;
    for is_connected in [false, true] {
        let network = TestNetwork::new();
        network.lock().faults.datagrams = DatagramDelivery::Complete;
        let device = Device::new(&network, 3);
        if is_connected {
            device.save_message(0).await;
            sleep(Duration::from_secs(5)).await;
        }
        network.lock().faults.guard_delays.insert(route.guard, Duration::from_secs(1));
        let durations_ms = [device.save_message(1).await, device.save_message(2).await].map(|time| time.as_millis());
        assert!(durations_ms[0] <= 900 && durations_ms[1] <= 250, "is_connected={is_connected}: {durations_ms:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_send_repeats_no_put_if_the_spare_guard_is_overloaded_too() {
    let network = TestNetwork::new();
    network.lock().faults.datagrams = DatagramDelivery::Complete;
    let device = Device::new(&network, 2);
    device.save_message(0).await;
    sleep(Duration::from_secs(5)).await;
    let delays = list_all_relays(&network).into_iter().map(|relay| (relay, Duration::from_secs(1)));
    network.lock().faults.guard_delays = delays.collect();
    device.save_message(1).await;
    assert_eq!(network.lock().nodes.observations.len(), 2 * 3);
}

#[tokio::test(start_paused = true)]
async fn a_slow_commit_does_not_repeat_acknowledgements() {
    let (network, alice, bob) = create_conversation();
    alice.save_text("bob", "text").await;
    let slow_network = network.clone();
    bob.set_event_handler(move |_| slow_network.lock().faults.queueing_delay = Duration::from_secs(1));
    assert_eq!(bob.receive_texts(PollMode::Full).await, ["text"]);
    assert_eq!(network.lock().nodes.storage.acknowledgement_count, 5);
}

#[tokio::test(start_paused = true)]
async fn refused_connections_reduce_the_load_of_routine_polls_and_expose_no_new_guard() {
    let (network, alice, bob) = create_conversation();
    alice.save_text("bob", "text").await;
    take_connection_counts(&network);
    network.lock().faults.guards_refusing_connections = list_all_relays(&network);
    poll_during_overload(&bob).await;
    let (connection_count, guard_count) = take_connection_counts(&network);
    assert!(connection_count < 10 && guard_count <= 5, "{connection_count} connections to {guard_count} guards");
    network.lock().faults.guards_refusing_connections.clear();
    assert_routine_polls_recover(&bob).await;
}

#[tokio::test(start_paused = true)]
async fn refused_sessions_reduce_the_load_of_routine_polls_and_expose_no_new_guard() {
    // Each further guard that admits a connection ends the backoff once.
    for (refuses_connections, max_refusal_count) in [(true, 9), (false, 13)] {
        let (network, alice, bob) = create_conversation();
        bob.run_poll(PollMode::Routine).await;
        let first_connections = network.lock().connections.clone();
        alice.save_text("bob", "text").await;
        alice.suspend();
        network.lock().connections = first_connections;
        network.lock().faults.guards_refusing_sessions = list_all_relays(&network);
        if refuses_connections {
            network.lock().faults.guards_refusing_connections = list_all_relays(&network);
        }
        poll_during_overload(&bob).await;
        let cell_count = network.lock().nodes.refused_cell_count;
        let (connection_count, guard_count) = take_connection_counts(&network);
        let refusal_count = cell_count + connection_count - network.lock().open_link_count;
        assert!((1..=max_refusal_count).contains(&refusal_count), "refusal_count={refusal_count}");
        assert!(guard_count <= 5, "guard_count={guard_count}");
        network.lock().faults = Faults::default();
        assert_routine_polls_recover(&bob).await;
        assert_eq!(network.lock().open_link_count, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_poll_does_not_wait_for_the_backoff_of_routine_polls() {
    let (network, alice, bob) = create_conversation();
    alice.save_text("bob", "text").await;
    network.lock().faults.guards_refusing_connections = list_all_relays(&network);
    let started_at = Instant::now();
    assert!(bob.poll(PollMode::Routine, POLL_INTERVAL).await.unwrap().retry_deadline.is_some());
    network.lock().faults.guards_refusing_connections.clear();
    assert_eq!(bob.receive_texts(PollMode::Full).await, ["text"]);
    assert!(started_at.elapsed() < Duration::from_secs(8));
}

#[tokio::test(start_paused = true)]
async fn a_refused_send_retries_at_a_bounded_rate_and_is_saved_soon_after_the_overload() {
    let (network, alice, _bob) = create_conversation();
    alice.mint_tokens(1);
    network.lock().faults.guards_refusing_connections = list_all_relays(&network);
    let report = alice.send("bob", b"text", OVERLOAD_DURATION).await.unwrap();
    assert!(report.pending_reason.unwrap().contains("overloaded"));
    let (connection_count, guard_count) = take_connection_counts(&network);
    assert!(connection_count < 35 && guard_count == 5, "{connection_count} connections to {guard_count} guards");
    network.lock().faults.guards_refusing_connections.clear();
    assert_eq!(alice.transmit_message(report.id, Duration::from_secs(5)).await.unwrap().status, SendStatus::Saved);
}

#[tokio::test(start_paused = true)]
async fn a_send_leaves_a_guard_that_always_refuses() {
    let route = find_route().await;
    let network = TestNetwork::new();
    network.lock().faults.guards_refusing_connections.insert(route.guard);
    assert!(Device::new(&network, 1).save_message(0).await < Duration::from_millis(600));
    let network = TestNetwork::new();
    network.lock().faults.guards_refusing_sessions.insert(route.guard);
    assert!(Device::new(&network, 1).save_message(0).await < Duration::from_millis(1500));
}

#[tokio::test(start_paused = true)]
async fn one_routine_poll_leaves_a_guard_that_falsely_reports_overload() {
    for (is_refusing, is_new_connection, timeout_s) in [(true, true, 2), (true, false, 2), (false, true, 8)] {
        let (network, alice, bob) = create_conversation();
        bob.run_poll(PollMode::Routine).await;
        let guard = network.lock().connections[0];
        alice.save_text("bob", "text").await;
        sleep(POLL_INTERVAL).await;
        if is_refusing {
            network.lock().faults.guards_refusing_sessions.insert(guard);
        } else {
            network.lock().faults.dropping_guards.insert(guard);
            network.lock().faults.reported_queueing_delay_ms = u16::MAX;
        }
        if is_new_connection {
            bob.suspend();
        }
        let texts = tokio::time::timeout(Duration::from_secs(timeout_s), bob.receive_texts(PollMode::Routine)).await;
        assert_eq!(texts.unwrap(), ["text"], "is_refusing={is_refusing}, is_new_connection={is_new_connection}");
    }
}

/// Returns Bob's guards in order of preference, which is the order in which he dials them while he is offline.
pub async fn find_receive_guards() -> Vec<RelayIndex> {
    let (network, _alice, bob) = create_conversation();
    network.lock().faults.is_device_offline = true;
    bob.run_poll(PollMode::Routine).await;
    network.lock().connections.iter().copied().unique().collect()
}

#[tokio::test(start_paused = true)]
async fn a_guard_cannot_starve_a_client_that_restarts_between_polls() {
    let guards = find_receive_guards().await;
    for (guard_count, is_congestion_mild, expected_counts) in
        [(1, true, [1, 0]), (1, false, [1, 0]), (2, false, [1, 0]), (3, false, [0, 1])]
    {
        let (network, alice, mut bob) = create_conversation();
        bob.run_poll(PollMode::Routine).await;
        alice.save_text("bob", "text").await;
        network.lock().faults.guards_refusing_connections.extend(&guards[..guard_count]);
        network.lock().faults.is_congestion_mild = is_congestion_mild;
        for expected_count in expected_counts {
            bob = User::open(&network, bob.store.clone(), 3);
            sleep(Duration::from_secs(900)).await;
            assert_eq!(bob.poll(PollMode::Routine, POLL_INTERVAL).await.unwrap().delivered.len(), expected_count);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_send_finds_the_one_guard_of_its_sample_that_admits_it() {
    let network = TestNetwork::new();
    network.lock().faults.guards_refusing_connections = list_all_relays(&network);
    let device = Device::new(&network, 1);
    for _ in 0..4 {
        device.send_bytes(0, 10).await.unwrap_err();
    }
    let sample = BTreeSet::from_iter(network.lock().connections.clone());
    assert_eq!(sample.len(), 5);
    for guard in sample {
        let network = TestNetwork::new();
        network.lock().faults.guards_refusing_connections = &list_all_relays(&network) - &[guard].into();
        let (device, started_at) = (Device::new(&network, 1), Instant::now());
        while device.send_bytes(0, 10).await.is_err() {
            assert!(started_at.elapsed() < Duration::from_secs(30));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_guard_cannot_fail_the_last_routine_poll_before_an_expiry() {
    // Both iterations have the same seeds, so the first one finds the guard that refuses in the second.
    let mut guard: Option<RelayIndex> = None;
    for _ in 0..2 {
        let (network, alice, bob) = create_conversation();
        alice.save_text("bob", "text").await;
        sleep(7 * DAY).await;
        network.lock().connections.clear();
        network.lock().faults.guards_refusing_connections.extend(guard);
        assert_eq!(bob.receive_texts(PollMode::Routine).await, ["text"]);
        let first_guard = network.lock().connections[0];
        assert_eq!(*guard.get_or_insert(first_guard), first_guard);
    }
}

#[tokio::test(start_paused = true)]
async fn a_send_repeats_no_queued_put_after_two_guards_have_reported_overload() {
    let network = TestNetwork::new();
    network.lock().faults.guards_refusing_connections = list_all_relays(&network);
    let device = Device::new(&network, 1);
    device.send_bytes(0, 10).await.unwrap_err();
    network.lock().faults = Faults { queueing_delay: Duration::from_secs(4), ..Faults::default() };
    device.save_message(0).await;
    assert_eq!(network.lock().nodes.observations.len(), 3);
}

#[tokio::test(start_paused = true)]
async fn a_routine_poll_repeats_its_acknowledgements_until_an_overload_ends() {
    let faults: [fn(&mut Faults) -> &mut BTreeSet<RelayIndex>; 3] = [
        |faults| &mut faults.guards_refusing_sessions,
        |faults| &mut faults.shedding_guards,
        |faults| &mut faults.dropping_guards,
    ];
    for (fault_index, select_guards) in faults.into_iter().enumerate() {
        let (network, alice, bob) = create_conversation();
        alice.save_text("bob", "text").await;
        let (overloaded_network, relays) = (network.clone(), list_all_relays(&network));
        bob.set_event_handler(move |event| {
            if matches!(event, Event::Delivered(_)) {
                select_guards(&mut overloaded_network.lock().faults).clone_from(&relays);
            }
        });
        let end_overload = async {
            sleep(Duration::from_secs(20)).await;
            network.lock().faults = Faults::default();
        };
        let (report, ()) = tokio::join!(bob.poll(PollMode::Routine, Duration::from_secs(30)), end_overload);
        assert_eq!(report.unwrap().delivered.len(), 1);
        assert!(network.lock().nodes.count_fragments() <= 2, "fault_index={fault_index}");
    }
}

#[tokio::test(start_paused = true)]
async fn refused_acknowledgements_wait_for_the_next_routine_poll() {
    // The network starts in the middle of an epoch, so the second delay ends just after a rollover.
    for poll_delay in [Duration::ZERO, DAY / 2 + Duration::from_secs(30)] {
        let (network, alice, bob) = create_conversation();
        alice.save_text("bob", "text").await;
        alice.suspend();
        sleep(poll_delay).await;
        let (overloaded_network, relays) = (network.clone(), list_all_relays(&network));
        bob.set_event_handler(move |event| {
            if matches!(event, Event::Delivered(_)) {
                overloaded_network.lock().faults.shedding_guards = relays.clone();
            }
        });
        assert_eq!(bob.receive_texts(PollMode::Routine).await, ["text"]);
        network.lock().faults = Faults::default();
        sleep(Duration::from_secs(900)).await;
        assert_eq!(network.lock().nodes.count_fragments(), 5, "poll_delay={poll_delay:?}");
        assert!(bob.receive_texts(PollMode::Routine).await.is_empty());
        // Only the k or more holders that served a fragment are acknowledged. This network has no anti-entropy for the rest.
        assert!(network.lock().nodes.count_fragments() <= 2, "poll_delay={poll_delay:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn slow_handshakes_delay_the_next_fallback_to_tcp_by_a_bounded_time() {
    let (network, alice, bob) = create_conversation();
    let handshake_delays = list_all_relays(&network).into_iter().map(|relay| (relay, Duration::from_secs(9))).collect();
    network.lock().faults = Faults { datagrams: DatagramDelivery::Complete, handshake_delays, ..Faults::default() };
    assert!(bob.poll(PollMode::Full, Duration::from_secs(30)).await.unwrap().answer_count > 0);
    bob.suspend();
    network.lock().faults = Faults { datagrams: DatagramDelivery::Blocked, ..Faults::default() };
    alice.save_text("bob", "text").await;
    sleep(Duration::from_secs(900)).await;
    let started_at = Instant::now();
    assert_eq!(bob.receive_texts(PollMode::Full).await, ["text"]);
    assert!(started_at.elapsed() < Duration::from_secs(4), "elapsed={:?}", started_at.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_poll_repeats_no_queued_fetch_after_two_guards_have_reported_overload() {
    let (network, _alice, bob) = create_conversation();
    bob.run_poll(PollMode::Routine).await;
    bob.suspend();
    network.lock().faults = Faults {
        guards_refusing_connections: list_all_relays(&network),
        is_congestion_mild: true,
        ..Faults::default()
    };
    assert!(bob.run_poll(PollMode::Routine).await.retry_deadline.is_some());
    network.lock().faults = Faults { queueing_delay: Duration::from_secs(3), ..Faults::default() };
    network.lock().nodes.observations.clear();
    assert!(bob.run_poll(PollMode::Routine).await.retry_deadline.is_none());
    assert_eq!(network.lock().nodes.observations.len(), 1);
}

/// Makes every task late, by advancing the clock in steps of `delay_ms`. Never returns.
async fn delay_tasks(delay_ms: u64) {
    loop {
        tokio::time::advance(Duration::from_millis(delay_ms)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_device_that_lacks_cpu_time_repeats_no_put() {
    let network = TestNetwork::new();
    let device = Device::new(&network, 2);
    device.save_message(0).await;
    let connection_count = network.lock().connections.len();
    network.lock().nodes.observations.clear();
    network.lock().faults.queueing_delay = Duration::from_millis(600);
    tokio::select! {
        _ = device.save_message(1) => {}
        () = delay_tasks(250) => {}
    }
    assert_eq!(network.lock().nodes.observations.len(), 3);
    assert_eq!(network.lock().connections.len(), connection_count);
}

#[tokio::test(start_paused = true)]
async fn a_device_that_lacks_cpu_time_dials_one_relay_for_a_poll() {
    for delay_ms in [500, 1000, 2000, 4000] {
        let (network, _alice, bob) = create_conversation();
        tokio::select! {
            _ = async { tokio::join!(bob.run_poll(PollMode::Routine), sleep(OVERLOAD_DURATION)) } => {}
            () = delay_tasks(delay_ms) => {}
        }
        let (connection_count, _) = take_connection_counts(&network);
        assert!(connection_count <= 1, "delay_ms={delay_ms}, connection_count={connection_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_pending_send_dials_rarely_while_no_relay_responds() {
    let (network, alice, _bob) = create_conversation();
    alice.mint_tokens(1);
    network.lock().faults.silent_relays = list_all_relays(&network);
    let count_dials = async {
        sleep(Duration::from_mins(2)).await;
        let (initial_count, _) = take_connection_counts(&network);
        sleep(Duration::from_mins(10)).await;
        network.lock().faults = Faults::default();
        (initial_count, take_connection_counts(&network).0)
    };
    let (report, counts) = tokio::join!(alice.send("bob", b"text", Duration::from_mins(13)), count_dials);
    assert_eq!(report.unwrap().status, SendStatus::Saved);
    assert!(counts.0 <= 40 && counts.1 <= 60, "counts={counts:?}");
}

#[tokio::test(start_paused = true)]
async fn a_client_whose_dials_time_out_paces_them_and_reconnects_when_the_network_returns() {
    let (network, alice, bob) = crate::user::create_conversation();
    alice.save_text("bob", "text").await;
    network.lock().faults.is_device_offline = true;
    let count_dials_per_minute = async || {
        network.lock().connections.clear();
        let polls = async {
            loop {
                bob.run_poll(PollMode::Immediate).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), polls).await.ok();
        network.lock().connections.len()
    };
    count_dials_per_minute().await;
    let dial_count = count_dials_per_minute().await;
    assert!(dial_count <= 16, "dial_count={dial_count}");
    network.lock().faults.is_device_offline = false;
    assert_eq!(bob.receive_texts(PollMode::Immediate).await, ["text"]);
}

#[tokio::test(start_paused = true)]
async fn a_send_that_one_guard_refuses_uses_its_spare_without_a_backoff() {
    let (route, network) = (find_route().await, TestNetwork::new());
    network.lock().faults.datagrams = DatagramDelivery::Complete;
    network.lock().faults.guards_refusing_sessions.insert(route.guard);
    // The handshake, the refusal, and the puts on the spare's open session.
    assert_eq!(Device::new(&network, 1).save_message(0).await.as_millis(), 150 + 150 + 250);
}
