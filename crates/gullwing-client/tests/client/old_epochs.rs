//! The polls of yesterday's address after the rollover.

use std::collections::BTreeSet;
use std::time::Duration;

use gullwing_client::PollMode::{Full, Routine};
use gullwing_client::SendStatus;
use gullwing_protocol::time::Timestamp;
use itertools::Itertools as _;
use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};
use tokio::time::{sleep, timeout};

use crate::network::{FIRST_EPOCH, Faults, HOUR, TestNetwork};
use crate::user::{TIMEOUT, User, create_conversation};

const MINUTE: Duration = Duration::from_mins(1);

fn get_rollover_time(network: &TestNetwork) -> Timestamp {
    network.genesis.parameters.calendar.get_start(FIRST_EPOCH + 1)
}

async fn wait_until(network: &TestNetwork, time: Timestamp) {
    sleep(time.saturating_duration_since(network.get_time())).await;
    network.publish_directory(&[]);
}

/// Returns how many relays were asked about yesterday's address since the last call.
fn take_old_relay_count(network: &TestNetwork) -> usize {
    let epochs = std::mem::take(&mut network.lock().nodes.storage.fetched_epochs);
    epochs.values().filter(|epochs| epochs.contains(&FIRST_EPOCH)).count()
}

/// Returns a conversation whose recipient has listed yesterday's address at 00:06, so that it is paused for 12 minutes.
async fn create_paused_conversation() -> (TestNetwork, User, User) {
    let (network, alice, bob) = create_conversation();
    wait_until(&network, get_rollover_time(&network) + MINUTE * 6).await;
    bob.run_poll(Routine).await;
    assert!(take_old_relay_count(&network) > 0);
    (network, alice, bob)
}

#[tokio::test(start_paused = true)]
async fn frequent_polls_ask_the_old_address_rarely_and_close_it_at_a_random_time() {
    let (mut closing_minutes, mut relisting_count) = (Vec::new(), 0);
    for seed in 0..12 {
        let network = TestNetwork::new();
        let (user, mut minutes) = (User::new(&network, seed), Vec::new());
        for minute in (0..250).step_by(2) {
            wait_until(&network, get_rollover_time(&network) + MINUTE * minute).await;
            assert_eq!(user.run_poll(Routine).await.retry_deadline, None);
            minutes.extend((take_old_relay_count(&network) > 0).then_some(minute));
        }
        let [0, 2, 4, 6, relistings @ .., closing_minute @ 60..=242] = &minutes[..] else { panic!("{minutes:?}") };
        assert!(relistings.len() <= 2, "{minutes:?}");
        relisting_count += relistings.len();
        closing_minutes.push(*closing_minute);
    }
    let hours = BTreeSet::from_iter(closing_minutes.iter().map(|minute| minute / 60));
    assert!(hours.len() >= 3 && relisting_count >= 12, "{closing_minutes:?}, relisting_count={relisting_count}");
}

#[tokio::test(start_paused = true)]
async fn the_closing_time_does_not_depend_on_the_mailbox() {
    let mut closing_steps = Vec::new();
    for seed in 10..16 {
        let (network, _, bob) = create_conversation();
        let bob = User::open(&network, bob.store.clone(), seed);
        wait_until(&network, get_rollover_time(&network) + HOUR / 2).await;
        bob.run_poll(Routine).await;
        for step in 0.. {
            take_old_relay_count(&network);
            wait_until(&network, network.get_time() + MINUTE * 10).await;
            bob.run_poll(Routine).await;
            if take_old_relay_count(&network) > 0 {
                closing_steps.push(step);
                break;
            }
        }
    }
    assert!(closing_steps.iter().unique().count() >= 4, "{closing_steps:?}");
}

#[tokio::test(start_paused = true)]
async fn a_follower_leaves_the_old_address_too() {
    let (network, _, bob) = create_paused_conversation().await;
    timeout(MINUTE * 10, bob.follow()).await.unwrap_err();
    assert_eq!(take_old_relay_count(&network), 0);
}

#[tokio::test(start_paused = true)]
async fn a_poll_that_omits_the_old_address_is_not_complete_and_a_full_poll_asks_it() {
    let (network, _, bob) = create_paused_conversation().await;
    // The hint makes the poll ask every relay of the current address.
    let time = network.get_time();
    network.lock().nodes.storage.hint_time = Some(time);
    let report = bob.run_poll(Routine).await;
    assert_eq!((report.is_complete, report.retry_deadline, take_old_relay_count(&network)), (false, None, 0));
    assert!(bob.run_poll(Full).await.is_complete);
    assert_eq!(take_old_relay_count(&network), 10);
}

#[tokio::test(start_paused = true)]
async fn a_failed_listing_or_an_overdue_directory_pauses_nothing() {
    for is_offline in [false, true] {
        let (network, _, bob) = create_conversation();
        wait_until(&network, get_rollover_time(&network) + MINUTE * if is_offline { 6 } else { 2 }).await;
        sleep(MINUTE * if is_offline { 0 } else { 4 }).await;
        network.lock().faults.is_device_offline = is_offline;
        bob.poll(Routine, Duration::from_secs(10)).await.unwrap();
        network.lock().faults = Faults::default();
        take_old_relay_count(&network);
        bob.run_poll(Routine).await;
        assert!(take_old_relay_count(&network) > 0, "is_offline={is_offline}");
    }
}

/// Leaves a message pending whose seal is for yesterday's address.
async fn create_old_seal(network: &TestNetwork, sender: &User) -> gullwing_protocol::message::MessageId {
    wait_until(network, get_rollover_time(network) - Duration::from_secs(10)).await;
    network.lock().faults.dropping_guards = network.genesis.directory.relays.iter().map(|relay| relay.index).collect();
    sender.mint_tokens(2);
    let id = sender.send("bob", b"late", Duration::from_secs(2)).await.unwrap().id;
    assert_eq!(sender.count_tokens().unwrap(), 1);
    sender.suspend();
    network.lock().faults = Faults::default();
    id
}

#[tokio::test(start_paused = true)]
async fn the_next_poll_finds_a_message_whose_old_seal_is_retried_at_any_time_with_any_clock() {
    for seed in 0..40 {
        let mut rng = StdRng::seed_from_u64(seed);
        let (network, mut alice, mut bob) = create_conversation();
        let id = create_old_seal(&network, &alice).await;
        let retry_time = get_rollover_time(&network) + Duration::from_secs(rng.random_range(0..900));
        let errors = [0, 9, 90, 900].map(Duration::from_secs);
        alice = alice.restart_with_clock_delay(errors[rng.random_range(0..4)]);
        bob = bob.restart_with_clock_advance(errors[rng.random_range(0..4)]);
        while network.get_time() < retry_time {
            bob.run_poll(Routine).await;
            wait_until(&network, retry_time.min(network.get_time() + Duration::from_secs(40))).await;
        }
        assert_eq!(alice.transmit_message(id, TIMEOUT).await.unwrap().status, SendStatus::Saved, "seed={seed}");
        assert_eq!(bob.receive_texts(Routine).await, ["late"], "seed={seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_retry_just_after_the_rollover_costs_no_token() {
    let (network, alice, _) = create_conversation();
    let id = create_old_seal(&network, &alice).await;
    wait_until(&network, get_rollover_time(&network) + Duration::from_secs(100)).await;
    assert_eq!(alice.transmit_message(id, TIMEOUT).await.unwrap().status, SendStatus::Saved);
    assert_eq!(alice.count_tokens().unwrap(), 1);
}
