//! The repetition of polls that were refused or missed a holder.

use std::collections::BTreeSet;
use std::time::Duration;

use gullwing_client::Event;
use gullwing_client::PollMode::{Full, Routine};
use gullwing_protocol::directory::RelayIndex;
use itertools::iproduct;
use tokio::time::{Instant, sleep, timeout};

use crate::network::{DAY, FIRST_EPOCH, Faults, HOUR, TestNetwork};
use crate::storage::StorageFault;
use crate::user::{User, create_conversation};

const POLL_TIMEOUT: Duration = Duration::from_secs(30);
const PHONE_POLL_INTERVAL: Duration = Duration::from_mins(15);

#[derive(Debug, Clone, Copy)]
enum Fault {
    GuardsRefuse,
    HoldersRefuse,
    /// Two holders answer, so the message is pending.
    ThreeHoldersAreSilent,
    DeviceIsOffline,
}

fn list_all_relays(network: &TestNetwork) -> Vec<RelayIndex> {
    network.genesis.directory.relays.iter().map(|relay| relay.index).collect()
}

fn start_fault(network: &TestNetwork, fault: Fault, holders: &[RelayIndex]) {
    match fault {
        Fault::GuardsRefuse => network.lock().faults.guards_refusing_sessions.extend(list_all_relays(network)),
        Fault::HoldersRefuse => network.set_storage_fault(&list_all_relays(network), StorageFault::RefusesFetches),
        Fault::ThreeHoldersAreSilent => network.set_silent_relays(&holders[2..]),
        Fault::DeviceIsOffline => network.lock().faults.is_device_offline = true,
    }
}

fn end_faults(network: &TestNetwork) {
    network.lock().faults = Faults::default();
    network.lock().nodes.storage.faults.clear();
}

/// Returns Bob with `seed`, for whom one message waits behind `fault`.
async fn create_faulty_conversation(fault: Fault, seed: u64) -> (TestNetwork, User) {
    let network = TestNetwork::new();
    let (alice, bob) = (User::new(&network, 1), User::new(&network, seed));
    alice.add_contact("bob", &bob.get_link(None).unwrap()).unwrap();
    start_fault(&network, fault, &alice.save_text("bob", "text").await);
    alice.suspend();
    (network, bob)
}

#[tokio::test(start_paused = true)]
async fn one_poll_delivers_once_its_holders_answer_again() {
    let faults = [Fault::HoldersRefuse, Fault::ThreeHoldersAreSilent];
    for (fault, mode, seed) in iproduct!(faults, [Routine, Full], 2..8) {
        let (network, bob) = create_faulty_conversation(fault, seed).await;
        let end_fault = async {
            sleep(Duration::from_secs(8)).await;
            end_faults(&network);
        };
        let report = tokio::join!(bob.poll(mode, POLL_TIMEOUT), end_fault).0.unwrap();
        let result = (report.delivered.len(), report.pending.len(), report.retry_deadline);
        assert_eq!(result, (1, 0, None), "{fault:?}, {mode:?}, seed={seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_retries_of_full_polls_end_within_one_timeout() {
    // `gullwing receive` has this timeout, and polls again after a delivery.
    let timeout = Duration::from_secs(20);
    for ((fault, poll_count), seed) in iproduct!([(Fault::ThreeHoldersAreSilent, 2), (Fault::HoldersRefuse, 1)], 2..8) {
        let (_network, bob) = create_faulty_conversation(fault, seed).await;
        let start_time = Instant::now();
        for _ in 0..poll_count {
            assert!(!bob.poll(Full, timeout).await.unwrap().is_complete);
        }
        assert!(start_time.elapsed() <= timeout, "{fault:?}, seed={seed}, elapsed={:?}", start_time.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn a_phone_that_restarts_for_each_poll_does_not_wait_for_its_next_period() {
    let faults = [Fault::GuardsRefuse, Fault::HoldersRefuse, Fault::ThreeHoldersAreSilent, Fault::DeviceIsOffline];
    for (fault, seed) in iproduct!(faults, 2..8) {
        let (network, mut bob) = create_faulty_conversation(fault, seed).await;
        assert!(bob.poll(Routine, Duration::from_secs(10)).await.unwrap().delivered.is_empty());
        end_faults(&network);
        bob = User::open(&network, bob.store.clone(), seed + 100);
        let delay = bob.draw_poll_delay(DAY * 1000);
        assert!(delay <= Duration::from_secs(20), "{fault:?}, seed={seed}, delay={delay:?}");
        sleep(delay).await;
        assert_eq!(bob.receive_texts(Routine).await, ["text"], "{fault:?}, seed={seed}");
        assert!(bob.draw_poll_delay(DAY * 1000) > PHONE_POLL_INTERVAL, "{fault:?}, seed={seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_incomplete_envelope_causes_no_early_poll_of_another_mailbox() {
    let (network, alice, bob) = create_conversation();
    let holders = alice.save_text("bob", "text").await;
    network.lock().nodes.fragments.retain(|relay, _| holders[..2].contains(relay));
    network.set_silent_relays(&holders[4..]);
    assert_eq!(bob.poll(Routine, POLL_TIMEOUT).await.unwrap().pending.len(), 1);
    assert!(bob.draw_poll_delay(DAY * 1000) < 2 * POLL_TIMEOUT);
    bob.create_mailbox("second").unwrap();
    assert!(bob.draw_poll_delay(DAY * 1000) > PHONE_POLL_INTERVAL);
}

#[tokio::test(start_paused = true)]
async fn a_phone_wakes_early_for_acknowledgements_that_have_failed() {
    let (network, alice, bob) = create_conversation();
    let (holders, faulty_network) = (alice.save_text("bob", "text").await, network.clone());
    bob.set_event_handler(move |event| {
        if matches!(event, Event::Delivered(_)) {
            faulty_network.set_storage_fault(&holders, StorageFault::RefusesAcknowledgements);
        }
    });
    assert_eq!(bob.poll(Routine, POLL_TIMEOUT).await.unwrap().delivered.len(), 1);
    bob.suspend();
    end_faults(&network);
    let delay = bob.draw_poll_delay(DAY * 1000);
    assert!(delay <= 2 * POLL_TIMEOUT, "delay={delay:?}");
    sleep(delay).await;
    bob.run_poll(Routine).await;
    assert_eq!(network.lock().nodes.count_fragments(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_phone_wakes_early_whenever_its_timeout_ends_between_a_delivery_and_the_deletion() {
    let mut wake_count = 0;
    for timeout_ms in (300..2000).step_by(50) {
        let (network, alice, bob) = create_conversation();
        let holders = alice.save_text("bob", "text").await;
        network.lock().faults.storage_delays.insert(holders[4], Duration::from_millis(200));
        let report = bob.poll(Routine, Duration::from_millis(timeout_ms)).await.unwrap();
        bob.suspend();
        let delay = bob.draw_poll_delay(DAY * 1000);
        if delay <= POLL_TIMEOUT {
            wake_count += report.delivered.len();
            sleep(delay).await;
            bob.run_poll(Routine).await;
        }
        let fragment_count = network.lock().nodes.count_fragments();
        assert!(fragment_count < 3, "timeout_ms={timeout_ms}, fragment_count={fragment_count}, delay={delay:?}");
    }
    assert!(wake_count > 0, "no timeout ended between a delivery and its deletion");
}

/// The newer epochs of a catch-up take the relays of the same phase, so the holders can be deferred.
#[tokio::test(start_paused = true)]
async fn a_full_poll_after_an_absence_repeats_the_acknowledgements_that_have_failed() {
    for day_count in 1..7 {
        let (network, alice, bob) = create_conversation();
        alice.save_text("bob", "text").await;
        alice.suspend();
        let cutoff = network.genesis.parameters.calendar.get_put_cutoff(FIRST_EPOCH);
        sleep(cutoff.saturating_duration_since(network.get_time()) + HOUR).await;
        network.publish_directory(&[]);
        network.set_storage_fault(&list_all_relays(&network), StorageFault::RefusesAcknowledgements);
        assert_eq!(bob.poll(Routine, POLL_TIMEOUT).await.unwrap().delivered.len(), 1);
        bob.suspend();
        end_faults(&network);
        sleep(DAY * day_count).await;
        network.publish_directory(&[]);
        assert!(bob.run_poll(Full).await.is_complete);
        let fragment_count = network.lock().nodes.count_fragments();
        assert!(fragment_count < 3, "day_count={day_count}, fragment_count={fragment_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_day_offline_adds_few_wake_ups_and_does_not_delay_the_next_retry() {
    let (network, bob) = create_faulty_conversation(Fault::DeviceIsOffline, 2).await;
    let (start_time, mut wake_count) = (Instant::now(), 0);
    while start_time.elapsed() < DAY / 4 {
        bob.poll(Routine, POLL_TIMEOUT).await.unwrap();
        bob.suspend();
        sleep(bob.draw_poll_delay(DAY * 1000)).await;
        wake_count += 1;
    }
    assert!(wake_count <= 14, "wake_count={wake_count}");
    end_faults(&network);
    start_fault(&network, Fault::HoldersRefuse, &[]);
    let end_fault = async {
        sleep(Duration::from_secs(2)).await;
        end_faults(&network);
    };
    let (result, ()) = tokio::join!(bob.poll(Routine, Duration::from_secs(10)), end_fault);
    assert_eq!(result.unwrap().delivered.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_lasting_failure_costs_each_poll_of_a_phone_at_most_two_retries() {
    let (network, bob) = create_faulty_conversation(Fault::HoldersRefuse, 2).await;
    for index in 0..8 {
        network.lock().nodes.storage.fetch_count = 0;
        bob.poll(Routine, POLL_TIMEOUT).await.unwrap();
        let fetch_count = network.lock().nodes.storage.fetch_count;
        assert!(index == 0 || fetch_count <= 3 * 5, "index={index}, fetch_count={fetch_count}");
        sleep(PHONE_POLL_INTERVAL).await;
    }
}

#[tokio::test(start_paused = true)]
async fn frequent_polls_take_over_the_retries_of_earlier_ones() {
    let (network, bob) = create_faulty_conversation(Fault::HoldersRefuse, 2).await;
    let polls = (0..24).map(async |index| {
        sleep(Duration::from_secs(5) * index).await;
        assert!(bob.poll(Routine, POLL_TIMEOUT).await.unwrap().retry_deadline.is_some());
    });
    futures::future::join_all(polls).await;
    // Each attempt after the first asks five relays.
    let fetch_count = network.lock().nodes.storage.fetch_count;
    assert!(fetch_count <= 30 * 5, "fetch_count={fetch_count}");
}

#[tokio::test(start_paused = true)]
async fn one_relay_that_refuses_causes_one_retry_and_no_early_wake_up() {
    let (network, alice, bob) = create_conversation();
    let holders = alice.save_text("bob", "text").await;
    bob.run_poll(Routine).await;
    bob.suspend();
    network.set_storage_fault(&holders[..1], StorageFault::RefusesFetches);
    network.lock().nodes.storage.fetch_count = 0;
    assert_eq!(bob.run_poll(Routine).await.retry_deadline, None);
    assert_eq!(network.lock().nodes.storage.fetch_count, 3 + 2);
    assert!(bob.draw_poll_delay(DAY * 1000) > PHONE_POLL_INTERVAL);
}

#[tokio::test(start_paused = true)]
async fn the_relays_of_one_address_cause_no_retry_at_another() {
    let (network, _, bob) = create_conversation();
    sleep(DAY / 2 - HOUR).await;
    bob.run_poll(Routine).await;
    sleep(HOUR - Duration::from_secs(60)).await;
    let relays = network.genesis.directory.relays.iter().filter(|relay| relay.class.phase == FIRST_EPOCH.phase());
    let old_relays = Vec::from_iter(relays.map(|relay| relay.index));
    network.set_storage_fault(&old_relays, StorageFault::RefusesFetches);
    network.lock().nodes.observations.clear();
    assert!(bob.poll(Routine, POLL_TIMEOUT).await.unwrap().retry_deadline.is_some());
    let observations = std::mem::take(&mut network.lock().nodes.observations);
    let (old_cells, new_cells): (Vec<_>, Vec<_>) = observations.iter().partition(|observation| {
        old_relays
            .iter()
            .any(|&relay| observation.destinations.contains(&gullwing_transport::cell::Destination::Relay(relay)))
    });
    assert!(old_cells.len() > 3 && new_cells.len() == 1, "{observations:?}");
}

#[tokio::test(start_paused = true)]
async fn the_times_of_a_devices_retries_differ_after_each_restart() {
    let (network, bob) = create_faulty_conversation(Fault::HoldersRefuse, 2).await;
    bob.poll(Routine, POLL_TIMEOUT).await.unwrap();
    let draw_delay = |seed| User::open(&network, bob.store.clone(), seed).draw_poll_delay(DAY * 1000).as_secs();
    let delays = BTreeSet::from_iter((10..30).map(draw_delay));
    assert!(delays.len() >= 8, "delays={delays:?}");
}

#[tokio::test(start_paused = true)]
async fn a_follower_delivers_within_half_a_minute_of_a_long_overload() {
    for (fault, seed) in iproduct!([Fault::GuardsRefuse, Fault::HoldersRefuse], 2..6) {
        let (network, bob) = create_faulty_conversation(fault, seed).await;
        let end_fault = async {
            sleep(Duration::from_mins(5)).await;
            end_faults(&network);
        };
        tokio::join!(timeout(Duration::from_secs(332), bob.follow()), end_fault).0.unwrap_err();
        assert_eq!(bob.list_received_texts(), ["text"], "{fault:?}, seed={seed}");
    }
}
