//! Clock correction and directory updates.

use std::time::Duration;

use gullwing_client::routing::RoutingError;
use tokio::time::sleep;

use crate::device::{Device, find_route};
use crate::network::{DAY, FIRST_EPOCH, HOUR, TestNetwork};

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
