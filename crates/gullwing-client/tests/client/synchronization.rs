//! Clock correction and directory updates.

mod sources;

use std::time::Duration;

use gullwing_client::PollMode;
use gullwing_client::routing::RoutingError;
use gullwing_protocol::directory::RelayIndex;
use tokio::time::sleep;

use crate::device::{Device, find_route};
use crate::network::{DAY, FIRST_EPOCH, HOUR, TestNetwork};
use crate::user::create_conversation;

fn assert_clock_is_correct(device: &Device, network: &TestNetwork) {
    let error_ms = device.router.now().0.abs_diff(network.get_time().0);
    assert!(error_ms < 200, "error_ms={error_ms}");
}

#[tokio::test(start_paused = true)]
async fn a_device_with_a_wrong_clock_saves_into_the_current_epoch_and_wastes_no_token() {
    for error_minutes in [-20_000, -1_800, -7, 7, 1_800, 20_000] {
        let network = TestNetwork::new();
        let device = Device::new(&network, 2);
        sleep(HOUR).await;
        device.set_clock_error_ms(error_minutes * 60_000);
        assert_eq!(device.send_bytes(0, 10).await.unwrap().epoch, FIRST_EPOCH, "error_minutes={error_minutes}");
        // The clock jumps while the links are open.
        device.set_clock_error_ms(error_minutes * -120_000);
        assert_eq!(device.send_bytes(1, 10).await.unwrap().epoch, FIRST_EPOCH, "error_minutes={error_minutes}");
        sleep(Duration::from_secs(1)).await;
        assert_clock_is_correct(&device.restart(), &network);
    }
}

#[tokio::test(start_paused = true)]
async fn one_guard_cannot_move_the_clock() {
    let (route, network) = (find_route().await, TestNetwork::new());
    network.lock().faults.clock_advances.insert(route.guard, 2 * DAY);
    let device = Device::new(&network, 1);
    device.save_message(0).await;
    sleep(Duration::from_secs(5)).await;
    assert!(network.lock().connections.len() >= 4);
    assert_clock_is_correct(&device, &network);
}

#[tokio::test(start_paused = true)]
async fn directory_updates_do_not_delay_sends_and_survive_restarts() {
    let (route, network) = (find_route().await, TestNetwork::new());
    let mut device = Device::new(&network, 30);
    for id in 0..30 {
        sleep(HOUR / 4).await;
        let directory = network.publish_directory(&route.preference_list[..1]);
        assert_eq!(device.save_message(id).await, Duration::from_millis(550));
        sleep(Duration::from_secs(1)).await;
        device = device.restart();
        assert_eq!(device.router.get_directory().directory(), directory.directory());
    }
}

#[tokio::test(start_paused = true)]
async fn names_its_exact_directory_only_to_the_guard_that_served_it_in_the_same_epoch() {
    let (network, alice, _bob) = create_conversation();
    let rollover = network.genesis.parameters.calendar.get_start(FIRST_EPOCH + 1);
    sleep(rollover.saturating_duration_since(network.get_time()) - Duration::from_secs(295)).await;
    let update_directory = async |is_send: bool| {
        alice.suspend();
        sleep(Duration::from_secs(30)).await;
        let base_timestamp = network.lock().nodes.directory.timestamp();
        network.publish_directory(&[]);
        match is_send {
            true => drop(alice.save_text("bob", "text").await),
            false => drop(alice.run_poll(PollMode::Routine).await),
        }
        sleep(Duration::from_secs(40)).await;
        let (guard, since) = network.lock().nodes.last_directory_request.take().unwrap();
        (guard, since == base_timestamp)
    };
    let (guard, _) = update_directory(false).await;
    assert_eq!(update_directory(false).await, (guard, true));
    assert!(!update_directory(true).await.1);
    assert_eq!(update_directory(false).await, (guard, false));
    assert!(network.get_time() + Duration::from_secs(30) > rollover);
    assert_eq!(update_directory(false).await, (guard, false));
}

#[tokio::test(start_paused = true)]
async fn imports_only_a_certified_directory_file() {
    let (route, network) = (find_route().await, TestNetwork::new());
    let device = Device::new(&network, 1);
    sleep(HOUR).await;
    let file = network.publish_directory(&[route.guard]).encode_file();
    let mut corrupt_file = file.clone();
    corrupt_file[file.len() / 2] ^= 1;
    assert!(matches!(device.router.import_directory(&corrupt_file), Err(RoutingError::Directory(_))));
    assert_eq!(device.router.get_directory().version(), 0);

    device.router.import_directory(&file).unwrap();
    let device = device.restart();
    assert_eq!(device.router.export_directory(), file);
    device.save_message(0).await;
    assert!(!network.lock().connections.contains(&route.guard));
}

#[tokio::test(start_paused = true)]
async fn a_send_recovers_from_a_directory_in_which_most_relays_are_inactive() {
    let (route, network) = (find_route().await, TestNetwork::new());
    let device = Device::new(&network, 1);
    let relays = network.genesis.directory.relays.iter().map(|relay| relay.index);
    let other_relays: Vec<_> = relays.filter(|&relay| relay != route.guard).collect();
    sleep(HOUR).await;
    device.router.import_directory(&network.publish_directory(&other_relays).encode_file()).unwrap();
    sleep(HOUR).await;
    network.publish_directory(&other_relays);
    device.save_message(0).await;
}

#[tokio::test(start_paused = true)]
async fn leaves_a_guard_that_serves_an_invalid_update() {
    let (route, network) = (find_route().await, TestNetwork::new());
    network.lock().faults.forging_guard = Some(route.guard);
    let device = Device::new(&network, 2);
    sleep(HOUR).await;
    network.publish_directory(&[]);
    for expected_version in [0, 1] {
        device.save_message(expected_version).await;
        device.router.wait_for_synchronization().await;
        assert_eq!(device.router.get_directory().version(), u64::from(expected_version));
    }
}

/// Replaces every relay except `remaining_relay`, so that older directories lead nowhere else.
fn move_relays(network: &TestNetwork, remaining_relay: Option<RelayIndex>) {
    let departed_relays: Vec<_> = (45..60).map(RelayIndex).filter(|&relay| Some(relay) != remaining_relay).collect();
    network.set_silent_relays(&departed_relays);
    network.publish_changes(|relay, time| {
        if departed_relays.contains(&relay.index) {
            relay.activity_changes.push(time);
        } else if Some(relay.index) != remaining_relay {
            (relay.node.address, relay.updated_at) = (format!("moved-{}.test:1", relay.index.0), time);
        }
    });
}

#[tokio::test(start_paused = true)]
async fn recovers_the_directory_from_the_last_known_relay_or_from_a_mirror() {
    for remaining_relay in (0..60).step_by(5).map(|index| Some(RelayIndex(index))).chain([None]) {
        let (network, alice, bob) = create_conversation();
        bob.run_poll(PollMode::Full).await;
        bob.suspend();
        sleep(64 * HOUR).await;
        move_relays(&network, remaining_relay);
        network.lock().faults.is_validator_running = remaining_relay.is_none();
        alice.save_text("bob", "text").await;
        assert_eq!(bob.receive_texts(PollMode::Full).await, ["text"], "remaining_relay={remaining_relay:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_device_that_has_polled_throughout_an_outage_finds_the_last_known_relay_at_once() {
    for remaining_relay in (0..60).step_by(5).map(RelayIndex) {
        let (network, _alice, bob) = create_conversation();
        bob.run_poll(PollMode::Full).await;
        network.lock().faults.is_device_offline = true;
        for _ in 0..64 * 4 {
            bob.run_poll(PollMode::Routine).await;
            sleep(HOUR / 4).await;
        }
        network.lock().faults.is_device_offline = false;
        move_relays(&network, Some(remaining_relay));
        let answer_count = bob.run_poll(PollMode::Full).await.answer_count;
        assert!(answer_count > 0, "the poll has not found the last known relay: remaining_relay={remaining_relay:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn repeated_explicit_polls_with_a_stale_directory_dial_at_most_two_other_relays_a_minute() {
    let (network, _alice, bob) = create_conversation();
    sleep(DAY).await;
    network.lock().faults.is_device_offline = true;
    bob.run_poll(PollMode::Full).await;
    let start_index = network.lock().connections.len();
    let poll_repeatedly = async {
        loop {
            bob.run_poll(PollMode::Full).await;
        }
    };
    tokio::time::timeout(HOUR, poll_repeatedly).await.unwrap_err();
    // The retry budget allows five more, to guards.
    let dial_count = network.lock().connections.len() - start_index;
    assert!(dial_count <= 60 * (2 + 5), "dial_count={dial_count}");
}

#[tokio::test(start_paused = true)]
async fn a_recovery_rejects_a_forged_directory_and_is_repeated() {
    let (network, _alice, bob) = create_conversation();
    sleep(DAY).await;
    move_relays(&network, Some(RelayIndex(7)));
    network.lock().faults.forging_guard = Some(RelayIndex(7));
    let initial_directory = bob.export_directory();
    assert!(bob.run_poll(PollMode::Routine).await.retry_deadline.is_some());
    assert!(bob.export_directory() == initial_directory);
    network.lock().faults.is_validator_running = true;
    sleep(HOUR / 4).await;
    bob.run_poll(PollMode::Routine).await;
    assert!(bob.export_directory() == network.lock().nodes.directory.encode_file());
}

#[tokio::test(start_paused = true)]
async fn a_device_that_goes_offline_dials_few_relays_outside_its_samples() {
    let network = TestNetwork::new();
    let device = Device::new(&network, 2);
    device.save_message(0).await;
    device.router.suspend();
    network.lock().faults.is_device_offline = true;
    for _ in 0..20 {
        device.send_bytes(1, 10).await.unwrap_err();
    }
    let get_class = |relay: &RelayIndex| network.genesis.directory.get_relay(*relay).unwrap().class;
    let connections = &network.lock().connections;
    assert!(connections.iter().filter(|relay| get_class(relay) != get_class(&connections[0])).count() <= 8);
}

#[tokio::test(start_paused = true)]
async fn keeps_the_guards_of_a_stored_sample_of_a_whole_send_class() {
    let (route, network) = (find_route().await, TestNetwork::new());
    let directory = &network.genesis.directory;
    let class = directory.get_relay(route.guard).unwrap().class;
    let entries = directory.relays.iter().filter(|relay| relay.class == class && relay.index != route.guard);
    let members: Vec<_> = entries.clone().map(|relay| relay.index).collect();
    // The fields are the secret and, for each sample, its class, half, members, growth and provisional flag.
    let record = borsh::to_vec(&([0u8; 32], vec![(class, None::<bool>, members, (0u8, 0u64), false)])).unwrap();
    let device = Device::new(&network, 1);
    device.store.write(|transaction| transaction.put_record("relay_samples", &[], &record)).unwrap();
    device.restart().save_message(0).await;
    let expected_guards: Vec<_> =
        entries.filter(|relay| !relay.guard_half.0).map(|relay| relay.index).take(2).collect();
    assert_eq!(network.lock().connections, expected_guards);
}

#[tokio::test(start_paused = true)]
async fn a_send_corrects_the_clock_again_after_every_guard_was_wrong() {
    let network = TestNetwork::new();
    let device = Device::new(&network, 2);
    let relays = network.genesis.directory.relays.iter();
    network.lock().faults.clock_advances = relays.map(|relay| (relay.index, 3 * DAY)).collect();
    device.send_bytes(0, 10).await.unwrap_err();
    network.lock().faults.clock_advances.clear();
    if device.send_bytes(0, 10).await.is_err() {
        device.save_message(0).await;
    }
    assert_clock_is_correct(&device, &network);
}
