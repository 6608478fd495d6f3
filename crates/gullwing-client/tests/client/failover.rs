//! Sends and fetches under failures. Durations are simulated, so they count round trips and timers exactly.

use std::collections::BTreeSet;
use std::time::Duration;

use gullwing_client::PollMode;
use gullwing_client::routing::{CircuitKey, EventKind, RoutingError};
use gullwing_client::send::{SendError, read_progress};
use gullwing_protocol::compact::TokenPrefix;
use gullwing_protocol::directory::{Direction, OperatorClass};
use gullwing_protocol::message::{MAX_MESSAGE_LENGTH, MessageId};
use gullwing_protocol::request::{FragmentForm, Request, ServedFragment};
use gullwing_runtime::backoff::Backoff;
use gullwing_transport::cell::Destination;
use itertools::Itertools as _;
use tokio::time::{Instant, sleep, timeout};

use crate::device::{Device, find_route};
use crate::network::{DAY, FIRST_EPOCH, HOUR, TestNetwork};
use crate::user::create_conversation;

#[tokio::test(start_paused = true)]
async fn saves_with_three_cells_and_one_round_trip_after_the_handshake() {
    let network = TestNetwork::new();
    let device = Device::new(&network, 2);
    assert_eq!(device.save_message(0).await, Duration::from_millis(550));
    assert_eq!(device.save_message(1).await, Duration::from_millis(250));
    assert_eq!(network.lock().nodes.observations.len(), 6);
    assert_eq!(network.lock().handshake_count, 2);
}

#[tokio::test(start_paused = true)]
async fn saves_in_one_round_trip_on_an_idle_link() {
    let network = TestNetwork::new();
    let device = Device::new(&network, 4);
    device.save_message(0).await;
    for (id, idle_ms) in [(1, 500), (2, 5000), (3, 20_000)] {
        sleep(Duration::from_millis(idle_ms)).await;
        assert_eq!(device.save_message(id).await, Duration::from_millis(250), "idle_ms={idle_ms}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_silent_guard_and_reported_relays_cost_no_round_trip() {
    let (route, network) = (find_route().await, TestNetwork::new());
    let relays = vec![route.guard, route.middle, route.preference_list[0], route.preference_list[5]];
    network.lock().faults.silent_relays.extend(&relays);
    network.lock().faults.reported_relays = relays;
    assert_eq!(Device::new(&network, 1).save_message(0).await, Duration::from_millis(569));
}

#[tokio::test(start_paused = true)]
async fn a_false_report_leaves_a_fragment_where_a_routine_poll_asks() {
    let (route, network) = (find_route().await, TestNetwork::new());
    network.lock().faults.reported_relays = route.preference_list[..5].to_vec();
    Device::new(&network, 1).save_message(0).await;
    let holders: BTreeSet<_> = network.lock().nodes.fragments.keys().copied().collect();
    assert_eq!(holders.len(), 5);
    assert!(route.preference_list[..3].iter().any(|relay| holders.contains(relay)));
}

#[tokio::test(start_paused = true)]
async fn a_report_displaces_at_most_two_of_the_top_three_relays_and_two_of_the_rest() {
    let (route, network) = (find_route().await, TestNetwork::new());
    network.lock().faults.reported_relays = route.preference_list[..6].to_vec();
    Device::new(&network, 1).save_message(0).await;
    let holders: BTreeSet<_> = network.lock().nodes.fragments.keys().copied().collect();
    assert_eq!(holders, [2, 5, 6, 7, 8].map(|rank| route.preference_list[rank]).into());
}

#[tokio::test(start_paused = true)]
async fn saves_despite_every_combination_of_a_silent_guard_middle_and_storage_relays() {
    let route = find_route().await;
    let hops = [&[route.guard][..], &[route.middle], &route.preference_list[..2]];
    for is_silence_detected in [false, true] {
        for mask in 1..8 {
            let network = TestNetwork::new();
            let silent_hops = (0..3).filter(|bit| mask >> bit & 1 == 1);
            network.lock().faults.silent_relays.extend(silent_hops.flat_map(|bit| hops[bit]));
            network.lock().faults.is_silence_detected = is_silence_detected;
            let device = Device::new(&network, 1);
            let duration = device.save_message(0).await;
            println!("is_silence_detected={is_silence_detected} mask={mask:03b}: {duration:?}");
            assert!(duration < Duration::from_millis(1700));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_report_that_follows_the_puts_redirects_them_at_once() {
    let route = find_route().await;
    for (is_guard_silent, has_seal, max_duration_ms) in
        [(false, false, 400), (true, false, 780), (false, true, 400), (true, true, 780)]
    {
        let network = TestNetwork::new();
        let device = Device::new(&network, 2);
        device.save_message(0).await;
        if has_seal {
            // Only the puts of a stored seal leave an idle link before the status arrives.
            device.store_seal(1).await;
        }
        sleep(Duration::from_secs(5)).await;
        let relays = [1, 5, 6].map(|rank| route.preference_list[rank]);
        network.lock().faults.silent_relays.extend(relays.into_iter().chain(is_guard_silent.then_some(route.guard)));
        network.lock().faults.reported_relays = relays.into();
        let duration_ms = device.save_message(1).await.as_millis();
        assert!(
            duration_ms <= max_duration_ms,
            "is_guard_silent={is_guard_silent}, has_seal={has_seal}: duration_ms={duration_ms}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn each_silent_substitute_costs_one_hedge_timeout() {
    let route = find_route().await;
    for (silent_ranks, expected_ms) in [(&[0][..], 880), (&[0, 5], 1210), (&[0, 1, 5], 1210), (&[1, 5, 6], 1540)] {
        let network = TestNetwork::new();
        network.lock().faults.silent_relays.extend(silent_ranks.iter().map(|&rank| route.preference_list[rank]));
        assert_eq!(Device::new(&network, 1).save_message(0).await.as_millis(), expected_ms, "{silent_ranks:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn hedges_leave_two_spare_relays_for_repairs() {
    let (route, network) = (find_route().await, TestNetwork::new());
    network.lock().faults.silent_relays.extend(&route.preference_list[4..]);
    let end_delay = async {
        sleep(Duration::from_secs(8)).await;
        network.lock().faults.silent_relays.clear();
    };
    let device = Device::new(&network, 1);
    tokio::join!(device.save_message(0), end_delay);
    let observations = &network.lock().nodes.observations;
    let is_unused = |relay| observations.iter().all(|cell| !cell.destinations.contains(&Destination::Relay(relay)));
    assert_eq!(route.preference_list.into_iter().filter(|&relay| is_unused(relay)).count(), 2);
}

/// Repeats attempts as a send does, and returns the simulated time until the message is saved.
async fn save_with_retries(device: &Device) -> Duration {
    let started_at = Instant::now();
    loop {
        match device.send_bytes(0, 10).await {
            Ok(saved) => device.assert_stored(&saved),
            Err(error) => {
                assert!(started_at.elapsed() < Duration::from_secs(60), "{error}");
                sleep(Duration::from_secs(1)).await;
                continue;
            }
        }
        return started_at.elapsed();
    }
}

/// A relay whose process stalls stores the puts that wait in its socket. The middles forward them until they detect its
/// silence, and refuse the later ones.
#[tokio::test(start_paused = true)]
async fn failed_puts_leave_two_spare_relays_for_repairs() {
    let route = find_route().await;
    for (outage_s, detection_ms) in [3, 8, 22].into_iter().cartesian_product((0..=2400).step_by(200)) {
        let network = TestNetwork::new();
        let stalled_relays = &route.preference_list[4..];
        let relays = network.genesis.directory.relays.iter().map(|relay| relay.index);
        let links = relays.flat_map(|source| stalled_relays.iter().map(move |&target| (source, target)));
        network.lock().faults.broken_links.extend(links);
        let end_outage = async {
            sleep(Duration::from_millis(detection_ms)).await;
            network.lock().faults.is_silence_detected = true;
            let first_refused_index = network.lock().nodes.observations.len();
            sleep(Duration::from_millis(1000 * outage_s - detection_ms)).await;
            network.lock().faults.broken_links.clear();
            first_refused_index..network.lock().nodes.observations.len()
        };
        let device = Device::new(&network, 1);
        let (_, refused_indexes) = tokio::join!(save_with_retries(&device), end_outage);
        let mut cells = network.lock().nodes.observations.clone();
        cells.drain(refused_indexes);
        let is_free = |&&relay: &&_| cells.iter().all(|cell| !cell.destinations.contains(&Destination::Relay(relay)));
        let free_count = stalled_relays.iter().filter(is_free).count();
        assert!(free_count >= 2, "free_count={free_count}, outage_s={outage_s}, detection_ms={detection_ms}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_reserved_relays_replace_those_that_have_failed() {
    let (route, network) = (find_route().await, TestNetwork::new());
    network.lock().faults.silent_relays.extend([0, 1, 5, 6].map(|rank| route.preference_list[rank]));
    assert_eq!(save_with_retries(&Device::new(&network, 1)).await.as_millis(), 25_550);
    // A middle's refusal, or a guard's report before the put, shows that the put was not stored.
    for (is_silence_detected, is_reported, max_duration_ms) in
        [(true, true, 1_700), (true, false, 1_700), (false, false, 47_000)]
    {
        let (route, network) = (find_route().await, TestNetwork::new());
        let (_, other_spares) = route.preference_list[5..].split_last().unwrap();
        network.lock().faults.silent_relays.extend(other_spares.iter().chain(&route.preference_list[..1]));
        network.lock().faults.is_silence_detected = is_silence_detected;
        let silent_relays = Vec::from_iter(network.lock().faults.silent_relays.iter().copied().filter(|_| is_reported));
        network.lock().faults.reported_relays = silent_relays;
        let duration_ms = save_with_retries(&Device::new(&network, 1)).await.as_millis();
        assert!(duration_ms < max_duration_ms, "duration_ms={duration_ms}");
    }
}

#[tokio::test(start_paused = true)]
async fn leaves_a_guard_that_goes_silent_on_an_open_link() {
    let (route, network) = (find_route().await, TestNetwork::new());
    let device = Device::new(&network, 2);
    device.save_message(0).await;
    sleep(Duration::from_secs(5)).await;
    network.lock().faults.silent_relays.insert(route.guard);
    assert!(device.save_message(1).await < Duration::from_millis(800));
}

#[tokio::test(start_paused = true)]
async fn leaves_a_guard_that_responds_to_probes_but_forwards_nothing() {
    let (route, network) = (find_route().await, TestNetwork::new());
    network.lock().faults.dropping_guards.insert(route.guard);
    assert!(Device::new(&network, 1).save_message(0).await < Duration::from_secs(3));
}

#[tokio::test(start_paused = true)]
async fn four_acknowledgements_stay_pending_and_resume_after_a_restart_with_the_same_token() {
    let (route, network) = (find_route().await, TestNetwork::new());
    network.lock().faults.silent_relays.extend(&route.preference_list[4..]);
    let device = Device::new(&network, 2);
    let error = device.send_bytes(0, 10).await.unwrap_err();
    assert!(
        matches!(error, SendError::Unacknowledged { acknowledged_count: 4, .. }) && error.is_retriable(),
        "{error}"
    );

    let device = device.restart();
    let progress = device.store.read(|transaction| read_progress(transaction, MessageId([0; 16]))).unwrap();
    assert_eq!(progress.unwrap().relays.len(), 4);
    network.lock().faults.silent_relays.remove(&route.preference_list[9]);
    device.save_message(0).await;
    assert_eq!(device.wallet.get_token_count().unwrap(), 1);
    assert!(network.lock().nodes.fragments.values().all(|fragments| fragments.len() == 1));
}

/// Stops an attempt after `delay` without running its destructors, as SIGKILL does, and restarts `device`.
async fn kill_attempt(device: Device, delay: Duration) -> Device {
    let mut attempt = Box::pin(device.send_bytes(0, 10));
    _ = timeout(delay, &mut attempt).await;
    std::mem::forget(attempt);
    device.router.suspend();
    device.restart()
}

fn count_most_fragments_per_relay(network: &TestNetwork) -> usize {
    network.lock().nodes.fragments.values().map(Vec::len).max().unwrap_or(0)
}

#[tokio::test(start_paused = true)]
async fn the_retry_of_a_killed_attempt_gives_no_relay_a_second_index() {
    let route = find_route().await;
    for (delay_ms, departed_rank, has_hedge) in itertools::iproduct!((250..1000).step_by(100), 0..5, [false, true]) {
        let network = TestNetwork::new();
        network.lock().faults.storage_delays.extend(has_hedge.then_some((route.preference_list[2], HOUR)));
        let device = kill_attempt(Device::new(&network, 1), Duration::from_millis(delay_ms)).await;
        network.lock().faults.storage_delays.clear();
        sleep(Duration::from_secs(60)).await;
        network.publish_directory(&[route.preference_list[departed_rank]]);
        device.router.synchronize().await.unwrap();
        device.save_message(0).await;
        assert_eq!(
            count_most_fragments_per_relay(&network),
            1,
            "delay_ms={delay_ms}, departed_rank={departed_rank}, has_hedge={has_hedge}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_retry_without_an_unused_relay_gives_no_relay_a_second_index() {
    let (route, network) = (find_route().await, TestNetwork::new());
    let device = kill_attempt(Device::new(&network, 1), Duration::from_millis(500)).await;
    let directory = device.router.get_directory();
    let get_phase = |relay| directory.get_relay(relay).unwrap().class.phase;
    let holders = &route.preference_list[1..5];
    let relays = directory.directory().relays.iter().map(|relay| relay.index);
    let departed_relays: Vec<_> =
        relays.filter(|relay| get_phase(*relay) == get_phase(holders[0]) && !holders.contains(relay)).collect();
    sleep(Duration::from_secs(60)).await;
    network.publish_directory(&departed_relays);
    device.router.synchronize().await.unwrap();
    let result = device.send_bytes(0, 10).await;
    assert!(matches!(result, Err(SendError::Unacknowledged { acknowledged_count: 4, .. })), "{result:?}");
    assert_eq!(count_most_fragments_per_relay(&network), 1);
}

#[tokio::test(start_paused = true)]
async fn concurrent_attempts_with_different_rankings_give_no_relay_a_second_index() {
    let route = find_route().await;
    for (delay_ms, departed_rank) in itertools::iproduct!((350..1000).step_by(100), 0..5) {
        let network = TestNetwork::new();
        let delays = route.preference_list[3..].iter().map(|&relay| (relay, Duration::from_secs(3)));
        network.lock().faults.storage_delays.extend(delays);
        let device = Device::new(&network, 1);
        let second_process = device.start_process(Default::default());
        let run_second_attempt = async {
            sleep(Duration::from_millis(delay_ms)).await;
            let directory = network.publish_directory(&[route.preference_list[departed_rank]]);
            second_process.router.synchronize().await.unwrap();
            assert_eq!(second_process.router.get_directory().version(), directory.version());
            second_process.save_message(0).await
        };
        tokio::join!(device.save_message(0), run_second_attempt);
        assert_eq!(count_most_fragments_per_relay(&network), 1, "delay_ms={delay_ms}, departed_rank={departed_rank}");
    }
}

#[tokio::test(start_paused = true)]
async fn seals_a_pending_message_again_after_its_epoch_closes() {
    let (route, network) = (find_route().await, TestNetwork::new());
    network.lock().faults.silent_relays.extend(&route.preference_list[4..]);
    let device = Device::new(&network, 2);
    device.send_bytes(0, 10).await.unwrap_err();
    network.lock().faults.silent_relays.clear();
    sleep(DAY).await;
    let saved = device.send_bytes(0, 10).await.unwrap();
    device.assert_stored(&saved);
    assert_eq!((saved.epoch, device.wallet.get_token_count().unwrap()), (FIRST_EPOCH + 1, 0));
}

/// Retries a message that `holder_count` relays have, after the next `reserving_count` have reserved index 0 for a
/// repair that failed. The others stay silent. Returns whether it is saved, and the number of spent tokens.
async fn retry_past_reservations(holder_count: usize, reserving_count: usize) -> (bool, usize) {
    let (route, network) = (find_route().await, TestNetwork::new());
    let (device, other_relays) = (Device::new(&network, 3), &route.preference_list[holder_count..]);
    network.lock().faults.silent_relays.extend(other_relays);
    device.send_bytes(0, 10).await.unwrap_err();
    for &relay in &other_relays[..reserving_count] {
        let state = &mut *network.lock();
        let token_id = state.nodes.fragments[&route.preference_list[0]][0].manifest.public.token.compute_id();
        state.nodes.reserved_indexes.insert((relay, token_id), 0);
        state.faults.silent_relays.retain(|&other| other != relay);
    }
    sleep(HOUR).await;
    network.publish_directory(&[]);
    let result = match device.send_bytes(0, 10).await {
        Err(_) => device.send_bytes(0, 10).await,
        result => result,
    };
    (result.inspect(|saved| device.assert_stored(saved)).is_ok(), 3 - device.wallet.get_token_count().unwrap())
}

#[tokio::test(start_paused = true)]
async fn seals_again_if_reservations_leave_fewer_than_k_relays() {
    assert_eq!(retry_past_reservations(2, 3).await, (true, 2));
    assert_eq!(retry_past_reservations(1, 4).await, (true, 2));
}

#[tokio::test(start_paused = true)]
async fn two_relays_that_report_reservations_cost_no_token() {
    assert_eq!(retry_past_reservations(2, 2).await, (false, 1));
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the message stays pending")]
async fn saves_on_five_relays_of_which_one_has_reserved_an_acknowledged_index() {
    assert!(retry_past_reservations(4, 1).await.0, "the message stays pending");
}

#[tokio::test(start_paused = true)]
async fn an_attempt_ends_when_its_epoch_closes() {
    let (route, network) = (find_route().await, TestNetwork::new());
    network.set_silent_relays(&route.preference_list[4..5]);
    let (device, started_at) = (Device::new(&network, 2), Instant::now());
    let close_epoch = async {
        sleep(Duration::from_millis(350)).await;
        device.set_clock_error_ms(DAY.as_millis() as i64);
        network.lock().faults.storage_clock_advance = DAY;
    };
    let (result, ()) = tokio::join!(device.send_bytes(0, 10), close_epoch);
    assert!(matches!(result, Err(SendError::Unacknowledged { acknowledged_count: 4, .. })), "{result:?}");
    assert!(started_at.elapsed() < Duration::from_secs(3));
}

#[tokio::test(start_paused = true)]
async fn a_poll_ends_the_backoff_of_a_concurrent_send() {
    let (network, alice, _bob) = create_conversation();
    for offline_s in [80, 85, 90, 95, 100, 105] {
        alice.suspend();
        network.lock().faults.is_device_offline = true;
        let reconnect = async {
            sleep(Duration::from_secs(offline_s)).await;
            network.lock().faults.is_device_offline = false;
            // A dial that was lost while offline ends its attempt within 10 s.
            for _ in 0..11 {
                tokio::join!(alice.run_poll(PollMode::Routine), sleep(Duration::from_secs(1)));
            }
            assert_eq!(alice.list_outbox().unwrap(), []);
        };
        tokio::join!(alice.save_text("bob", "text"), reconnect);
    }
}

#[tokio::test(start_paused = true)]
async fn an_hour_offline_across_a_rollover_spends_nothing_and_bounds_connections() {
    let network = TestNetwork::new();
    let device = Device::new(&network, 1);
    sleep(DAY / 2 - HOUR / 2).await;
    network.lock().faults.is_device_offline = true;
    let (started_at, mut backoff) = (Instant::now(), Backoff::new(Duration::from_secs(1), Duration::from_secs(60)));
    while started_at.elapsed() < HOUR {
        assert!(matches!(device.send_bytes(0, 10).await, Err(SendError::Routing(RoutingError::NoGuard))));
        sleep(backoff.next_delay(&mut device.router.fork_rng())).await;
    }
    let connection_count = network.lock().connections.len();
    assert!(connection_count < 1000, "connection_count={connection_count}");
    network.lock().faults.is_device_offline = false;
    assert!(device.save_message(0).await < Duration::from_secs(1));
}

#[tokio::test(start_paused = true)]
async fn transfers_the_longest_message_despite_lost_repeated_and_reordered_cells() {
    let network = TestNetwork::new();
    let device = Device::new(&network, 100);
    network.lock().faults.loss_probability = 0.1;
    device.assert_stored(&device.send_bytes(0, MAX_MESSAGE_LENGTH).await.unwrap());

    let relay = *network.lock().nodes.fragments.iter().max_by_key(|(_, fragments)| fragments.len()).unwrap().0;
    network.lock().nodes.fragments.get_mut(&relay).unwrap().truncate(4);
    let key = CircuitKey::Mailbox {
        epoch: FIRST_EPOCH,
        direction: Direction::Receive,
        address: device.derive_address(FIRST_EPOCH),
    };
    for _ in 0..20 {
        let mut exchange = device.router.open_exchange(key);
        let epoch_key = device.recipient.derive_epoch_key(&device.router.network_id(), FIRST_EPOCH);
        exchange.submit(Destination::Relay(relay), move |binding| Request::Fetch {
            authorization: epoch_key.sign_authorization(&binding),
            start: TokenPrefix::MIN,
            last_byte: u8::MAX,
            limit: 64,
            lease_s: 0,
            cover: Default::default(),
            form: FragmentForm::Full,
        });
        let mut token_ids = BTreeSet::new();
        while let Some(event) = exchange.next_event().await {
            match event.kind {
                EventKind::Fragment(ServedFragment::Full(fragment)) => {
                    _ = token_ids.insert(fragment.manifest.public.token.compute_id())
                }
                EventKind::Completed(_) => assert_eq!(token_ids.len(), 4),
                EventKind::Late | EventKind::Fragment(_) => {}
                EventKind::Failed(error) => panic!("{error}"),
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn suspending_or_dropping_a_router_closes_its_links_and_ends_its_tasks() {
    let network = TestNetwork::new();
    let device = Device::new(&network, 2);
    let assert_idle = async || {
        sleep(Duration::from_secs(1)).await;
        assert_eq!(network.lock().open_link_count, 0);
        assert_eq!(tokio::runtime::Handle::current().metrics().num_alive_tasks(), 0);
    };
    device.save_message(0).await;
    assert_eq!(network.lock().open_link_count, 1);
    device.router.suspend();
    assert_idle().await;
    device.save_message(1).await;
    drop(device);
    assert_idle().await;
}

#[tokio::test(start_paused = true)]
async fn overloaded_relays_get_few_retries_and_their_late_acknowledgements_count() {
    for delay_s in [1, 3, 12] {
        let network = TestNetwork::new();
        network.lock().faults.queueing_delay = Duration::from_secs(delay_s);
        let duration = Device::new(&network, 1).save_message(0).await;
        let cell_count = network.lock().nodes.observations.len();
        assert_eq!(duration, Duration::from_millis(delay_s * 1000 + 550));
        assert!(cell_count <= 15, "delay_s={delay_s}: cell_count={cell_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn following_retries_each_message_soon_although_the_outbox_is_never_empty() {
    let (_network, alice, _bob) = create_conversation();
    alice.mint_tokens(60);
    let enqueue_messages = async {
        for _ in 0..60 {
            alice.enqueue_message("bob", b"text").unwrap();
            sleep(Duration::from_secs(1)).await;
            assert!(alice.list_outbox().unwrap().len() <= 6);
        }
    };
    tokio::select! {
        result = alice.follow() => panic!("follow returned {result:?}"),
        () = enqueue_messages => {}
    }
}

#[tokio::test(start_paused = true)]
async fn a_guard_that_reports_itself_costs_no_round_trip() {
    let (route, network) = (find_route().await, TestNetwork::new());
    network.lock().faults.dropping_guards.insert(route.guard);
    network.lock().faults.reported_relays = vec![route.guard];
    assert!(Device::new(&network, 1).save_message(0).await < Duration::from_millis(600));
}

#[tokio::test(start_paused = true)]
async fn sends_through_the_idle_phase_if_the_send_class_has_one_relay_left() {
    let (route, network) = (find_route().await, TestNetwork::new());
    let device = Device::new(&network, 1);
    let directory = device.router.get_directory();
    let get_class = |relay| directory.get_relay(relay).unwrap().class;
    let failed_relays = &directory.get_active_relays(get_class(route.guard))[1..];
    network.set_silent_relays(failed_relays);
    sleep(Duration::from_secs(60)).await;
    network.publish_directory(failed_relays);
    device.router.synchronize().await.unwrap();
    assert!(device.save_message(0).await < Duration::from_secs(1));
    let observations = &network.lock().nodes.observations;
    assert!(
        observations.iter().all(|observation| get_class(observation.guard).can_forward(FIRST_EPOCH, Direction::Send))
    );
}

#[tokio::test(start_paused = true)]
async fn a_send_at_the_rollover_leaves_a_failed_class_as_soon_as_its_directory_shows_the_failure() {
    for (survivor_index, offset_ms) in itertools::iproduct!(0..=10, [0, 1_100]) {
        let (network, alice, _bob) = create_conversation();
        sleep(DAY / 2 - Duration::from_secs(61)).await;
        let directory = network.publish_directory(&[]);
        alice.import_directory(&directory.encode_file()).unwrap();
        let delay = Duration::from_millis(60_000 + offset_ms);
        let phase = directory.parameters().calendar.get_forwarding_phase(network.get_time() + delay);
        let relays = directory.get_active_relays(OperatorClass { phase, direction: Direction::Send });
        let failed_relays: Vec<_> =
            relays.iter().copied().filter(|relay| relays.get(survivor_index) != Some(relay)).collect();
        network.set_silent_relays(&failed_relays);
        sleep(delay).await;
        network.publish_directory(&failed_relays);
        let started_at = Instant::now();
        alice.save_text("bob", "text").await;
        // A directory recovery starts after 5 s.
        let duration = started_at.elapsed();
        assert!(duration < Duration::from_secs(7), "survivor_index={survivor_index}: duration={duration:?}");
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the send waited for a reserved relay")]
async fn saves_within_seconds_although_four_of_ten_relays_have_just_fallen_silent() {
    let (route, network) = (find_route().await, TestNetwork::new());
    network.lock().faults.silent_relays.extend([0, 1, 5, 6].map(|rank| route.preference_list[rank]));
    let duration = save_with_retries(&Device::new(&network, 1)).await;
    assert!(duration < Duration::from_secs(5), "the send waited for a reserved relay: duration={duration:?}");
}
