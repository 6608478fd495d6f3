//! Lost stores, and addresses that a false confirmation has closed.

use std::time::Duration;

use gullwing_client::PollMode::{Full, Routine};
use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::time::Timestamp;
use itertools::iproduct;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom as _, SliceRandom as _};
use rand::{RngExt as _, SeedableRng as _};
use tokio::time::sleep;

use super::churn::{is_first_epoch_fetched, remove_relay};
use super::{get_placement, move_fragments};
use crate::network::{DAY, FIRST_EPOCH, HOUR, TestNetwork};
use crate::user::{User, create_conversation};

/// Unlists `departed_relays` apart, confirms their repair, and closes the first epoch while `silent_relays` do not answer.
async fn close_first_epoch(
    network: &TestNetwork,
    user: &User,
    departed_relays: &[RelayIndex],
    silent_relays: &[RelayIndex],
) {
    for &relay in departed_relays {
        remove_relay(network, relay, HOUR).await;
    }
    let put_cutoff = network.genesis.parameters.calendar.get_put_cutoff(FIRST_EPOCH);
    sleep(put_cutoff.saturating_duration_since(network.get_time()) + HOUR).await;
    network.lock().nodes.storage.repair_time = Some(Timestamp(u64::MAX));
    network.lock().faults.silent_relays.extend(silent_relays);
    network.publish_directory(&[]);
    assert!(user.run_poll(Full).await.is_complete);
    assert!(!is_first_epoch_fetched(network, user, Full).await);
}

#[tokio::test(start_paused = true)]
async fn a_lost_store_counts_like_a_silent_relay() {
    for (mode, lost_count, silent_count) in iproduct!([Routine, Full], 0..=5, 0..=2) {
        let (network, alice, bob) = create_conversation();
        let holders = alice.save_text("bob", "hello").await;
        for &holder in holders.iter().take(lost_count) {
            network.lock().nodes.fragments.remove(&holder);
            network.lock().nodes.storage.lost_stores.insert(holder);
        }
        network.set_silent_relays(&Vec::from_iter(holders.iter().copied().skip(lost_count).take(silent_count)));
        let report = bob.run_poll(mode).await;
        let case = format!("mode={mode:?}, lost_count={lost_count}, silent_count={silent_count}, report={report:?}");
        match lost_count + silent_count {
            0..3 => assert!(report.delivered.len() == 1 && report.retry_deadline.is_none(), "{case}"),
            3..5 => assert!(!report.pending.is_empty(), "{case}"),
            _ => assert!(!report.is_complete && report.retry_deadline.is_some(), "{case}"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_closed_epoch_opens_again_when_silent_and_returned_members_are_three() {
    for (mode, silent_count) in iproduct!([Routine, Full], 0..=2) {
        let (network, alice, bob) = create_conversation();
        let holders = alice.save_text("bob", "hello").await;
        holders[3..].iter().for_each(|holder| drop(network.lock().nodes.fragments.remove(holder)));
        let (silent_holders, departed_holders) = holders[..3].split_at(silent_count);
        close_first_epoch(&network, &bob, departed_holders, silent_holders).await;
        network.set_silent_relays(&[]);
        sleep(HOUR).await;
        bob.import_directory(&network.publish_directory(departed_holders).encode_file()).unwrap();
        assert_eq!(bob.receive_texts(mode).await, ["hello"], "mode={mode:?}, silent_count={silent_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_message_that_is_repaired_onto_members_that_were_read_is_delivered_before_it_expires() {
    for seed in 0..24 {
        let ((network, alice, bob), mut rng) = (create_conversation(), StdRng::seed_from_u64(seed));
        let holders = alice.save_text("bob", "hello").await;
        alice.suspend();
        close_first_epoch(&network, &bob, &holders, &[]).await;
        let (mode, mut targets) =
            (*[Routine, Full].choose(&mut rng).unwrap(), get_placement(&network, &bob).preference_list);
        targets.shuffle(&mut rng);
        let calendar = network.genesis.parameters.calendar;
        let mut repair_time = Some(network.get_time() + DAY.mul_f64(rng.random_range(0.0..5.5)));
        // Its last poll is in the last hour.
        let (end_time, max_interval) = (calendar.get_start(FIRST_EPOCH + 8) - HOUR / 2, HOUR * rng.random_range(2..48));
        while network.get_time() < end_time {
            bob.suspend();
            let interval = max_interval.mul_f64(rng.random_range(0.1..1.0));
            sleep(interval.min(end_time.saturating_duration_since(network.get_time()))).await;
            if repair_time.take_if(|time| *time <= network.get_time()).is_some() {
                move_fragments(&network, &holders, &targets);
            }
            network.publish_directory(&[]);
            bob.run_poll(mode).await;
        }
        sleep(Duration::from_mins(10)).await;
        bob.run_poll(mode).await;
        assert_eq!(bob.list_received_texts(), ["hello"], "seed={seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_closed_epoch_is_relisted_twice_outside_the_rollover_only_if_three_members_were_unread() {
    for (mode, departed_count) in iproduct!([Routine, Full], [2, 3]) {
        let (network, _alice, bob) = create_conversation();
        close_first_epoch(&network, &bob, &get_placement(&network, &bob).preference_list[..departed_count], &[]).await;
        let (calendar, mut listing_ages) = (network.genesis.parameters.calendar, Vec::new());
        while network.get_time() + HOUR < calendar.get_expiry(FIRST_EPOCH) {
            sleep(HOUR / 4).await;
            let age = network.get_time().saturating_duration_since(calendar.get_start(FIRST_EPOCH));
            if is_first_epoch_fetched(&network, &bob, mode).await {
                listing_ages.push((age.as_secs() / DAY.as_secs(), (4..23).contains(&(age.as_secs() / 3600 % 24))));
            }
        }
        let expected_ages = if departed_count == 3 { &[(4, true), (7, true)][..] } else { &[] };
        assert_eq!(listing_ages, expected_ages, "mode={mode:?}");
    }
}
