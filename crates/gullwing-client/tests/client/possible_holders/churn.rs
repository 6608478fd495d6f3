//! Polls after departures whose repair the members have confirmed.

use std::time::Duration;

use gullwing_client::PollMode::{self, Full, Routine};
use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::time::Timestamp;
use itertools::iproduct;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom as _;
use rand::{RngExt as _, SeedableRng as _};
use tokio::time::sleep;

use crate::network::{DAY, FIRST_EPOCH, HOUR, TestNetwork};
use crate::possible_holders::{get_placement, move_fragments};
use crate::user::{User, create_conversation};

const MINUTE: Duration = Duration::from_mins(1);

/// Stops and unlists `relay` after `delay`.
pub async fn remove_relay(network: &TestNetwork, relay: RelayIndex, delay: Duration) {
    sleep(delay).await;
    network.lock().faults.silent_relays.insert(relay);
    network.publish_directory(&[relay]);
}

/// Returns whether a poll with the current directory fetches from [`FIRST_EPOCH`].
pub async fn is_first_epoch_fetched(network: &TestNetwork, user: &User, mode: PollMode) -> bool {
    user.import_directory(&network.publish_directory(&[]).encode_file()).unwrap();
    network.lock().nodes.storage.fetched_epochs.clear();
    user.run_poll(mode).await;
    network.lock().nodes.storage.fetched_epochs.values().any(|epochs| epochs.contains(&FIRST_EPOCH))
}

#[tokio::test(start_paused = true)]
async fn a_poll_after_fewer_than_five_joint_departures_is_complete_once_they_are_confirmed() {
    for (departure_count, is_confirmed) in iproduct!(3..=5, [false, true]) {
        let (network, _alice, bob) = create_conversation();
        network.lock().nodes.storage.repair_time = (!is_confirmed).then_some(Timestamp(0));
        for &relay in &get_placement(&network, &bob).preference_list[..departure_count] {
            remove_relay(&network, relay, MINUTE).await;
        }
        for delay in [MINUTE, HOUR, DAY, DAY] {
            sleep(delay).await;
            network.publish_directory(&[]);
            let case = format!("departure_count={departure_count}, is_confirmed={is_confirmed}, delay={delay:?}");
            assert_eq!(bob.run_poll(Full).await.is_complete, is_confirmed && departure_count < 5, "{case}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_poll_is_incomplete_if_all_members_but_two_silent_ones_have_left_apart() {
    let (network, _alice, bob) = create_conversation();
    let members = get_placement(&network, &bob).members;
    network.publish_changes(|relay, _| {
        if relay.class.phase == FIRST_EPOCH.phase() && !members[..5].contains(&relay.index) {
            relay.activity_changes.clear();
        }
    });
    for &relay in &members[..3] {
        remove_relay(&network, relay, HOUR).await;
    }
    network.set_silent_relays(&members);
    sleep(HOUR).await;
    network.publish_directory(&[]);
    assert!(!bob.run_poll(Full).await.is_complete);
}

#[tokio::test(start_paused = true)]
async fn an_epoch_closes_with_its_message_delivered_although_members_keep_leaving() {
    for seed in 0..30 {
        let ((network, alice, bob), mut rng) = (create_conversation(), StdRng::seed_from_u64(seed));
        let mut holders = alice.save_text("bob", "hello").await;
        alice.suspend();
        let put_cutoff = network.genesis.parameters.calendar.get_put_cutoff(FIRST_EPOCH);
        let mut is_closed = false;
        for step in 0..9 {
            let relay = *get_placement(&network, &bob).preference_list.choose(&mut rng).unwrap();
            bob.suspend();
            remove_relay(&network, relay, MINUTE * rng.random_range(2..360)).await;
            if let Some(holder) = holders.iter().position(|&holder| holder == relay) {
                let relays = get_placement(&network, &bob).preference_list;
                holders[holder] = relays.into_iter().find(|relay| !holders.contains(relay)).unwrap();
                move_fragments(&network, &[relay], &holders[holder..=holder]);
            }
            sleep(MINUTE).await;
            if is_closed {
                let mode = *[Routine, Full].choose(&mut rng).unwrap();
                assert!(!is_first_epoch_fetched(&network, &bob, mode).await, "seed={seed}, step={step}");
            } else if rng.random_bool(0.4) {
                is_closed = network.get_time() > put_cutoff;
                network.publish_directory(&[]);
                assert!(bob.run_poll(Full).await.is_complete, "seed={seed}, step={step}");
                assert_eq!(bob.list_received_texts(), ["hello"], "seed={seed}, step={step}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_epoch_that_was_listed_with_an_old_directory_closes_after_one_more_listing() {
    let (network, _alice, bob) = create_conversation();
    for &relay in &get_placement(&network, &bob).preference_list[..3] {
        remove_relay(&network, relay, HOUR).await;
    }
    let put_cutoff = network.genesis.parameters.calendar.get_put_cutoff(FIRST_EPOCH);
    sleep(put_cutoff.saturating_duration_since(network.get_time()) - MINUTE).await;
    bob.import_directory(&network.publish_directory(&[]).encode_file()).unwrap();
    sleep(MINUTE * 3 / 2).await;
    bob.run_poll(Full).await;
    assert!(is_first_epoch_fetched(&network, &bob, Full).await);
    remove_relay(&network, get_placement(&network, &bob).preference_list[0], HOUR).await;
    assert!(!is_first_epoch_fetched(&network, &bob, Full).await);
}

#[tokio::test(start_paused = true)]
async fn a_closed_epoch_opens_again_when_three_holders_return_whose_repair_was_falsely_confirmed() {
    for mode in [Routine, Full] {
        let (network, alice, bob) = create_conversation();
        let holders = alice.save_text("bob", "hello").await;
        for &holder in &holders {
            remove_relay(&network, holder, HOUR).await;
        }
        sleep(DAY).await;
        let time = network.publish_directory(&[]).timestamp();
        network.lock().nodes.storage.repair_time = Some(time);
        bob.run_poll(Full).await;
        network.set_silent_relays(&holders[3..]);
        for (index, &holder) in holders[..3].iter().enumerate() {
            sleep(HOUR).await;
            network.publish_directory(&[holder]);
            sleep(HOUR).await;
            assert_eq!(is_first_epoch_fetched(&network, &bob, mode).await, index == 2, "mode={mode:?}, index={index}");
        }
        // A routine poll leaves its deferred relays to the next.
        assert!(mode == Full || bob.draw_poll_delay(1000 * DAY) <= 10 * MINUTE);
        sleep(10 * MINUTE).await;
        bob.run_poll(mode).await;
        assert_eq!(bob.list_received_texts(), ["hello"], "mode={mode:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_holder_whose_page_is_late_gets_its_receipt_from_the_same_poll() {
    for (mode, delay_ms) in iproduct!([Routine, Full], [0, 600, 1200, 1500]) {
        let (network, alice, bob) = create_conversation();
        let holders = alice.save_text("bob", "hello").await;
        network.lock().faults.storage_delays.insert(holders[4], Duration::from_millis(delay_ms));
        assert_eq!(bob.receive_texts(mode).await, ["hello"]);
        assert_eq!(network.lock().nodes.storage.receipts.len(), 5, "mode={mode:?}, delay_ms={delay_ms}");
    }
}
