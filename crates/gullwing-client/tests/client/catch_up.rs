//! Polls that have more than one epoch to visit.

use std::collections::BTreeSet;

use gullwing_client::PollMode::{self, Full, Routine};
use gullwing_client::PollReport;
use gullwing_transport::cell::Destination;
use tokio::time::{Instant, sleep};

use crate::network::{DAY, FIRST_EPOCH, HOUR, TestNetwork};
use crate::receive::{assert_acknowledged, save_daily_texts};
use crate::user::{TIMEOUT, User, create_conversation};

/// Polls on a new connection, and checks that there is only one, and that no relay has two roles or two addresses.
async fn run_checked_poll(network: &TestNetwork, user: &User, mode: PollMode) -> PollReport {
    user.suspend();
    network.lock().nodes.observations.clear();
    network.lock().connections.clear();
    network.lock().nodes.storage.fetched_epochs.clear();
    let report = user.run_poll(mode).await;
    let state = network.lock();
    assert_eq!(state.connections.len(), 1);
    let observations = state.nodes.observations.iter();
    let forwarders: BTreeSet<_> = observations
        .clone()
        .flat_map(|observation| [observation.guard, observation.middle].map(Destination::Relay))
        .collect();
    assert!(observations.flat_map(|observation| &observation.destinations).all(|relay| !forwarders.contains(relay)));
    assert!(state.nodes.storage.fetched_epochs.values().all(|epochs| epochs.len() == 1));
    report
}

#[tokio::test(start_paused = true)]
async fn one_guard_serves_each_poll_across_rollovers_and_grace_periods() {
    for mode in [Routine, Full] {
        let (network, alice, bob) = create_conversation();
        for poll_count in 1..=90 {
            alice.save_text("bob", "hello").await;
            sleep(HOUR * 3 / 4).await;
            network.publish_directory(&[]);
            let report = run_checked_poll(&network, &bob, mode).await;
            assert!(report.is_complete && report.delivered.len() == 1, "{mode:?}: poll_count={poll_count}");
            assert_acknowledged(&network, poll_count);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn routine_polls_catch_up_on_any_gap_without_giving_a_relay_two_roles() {
    for day_count in 1..=7 {
        let (network, alice, bob) = create_conversation();
        for _ in 0..2 {
            bob.run_poll(Routine).await;
        }
        let texts = save_daily_texts(&alice, day_count).await;
        network.publish_directory(&[]);
        let start = Instant::now();
        loop {
            let is_complete = run_checked_poll(&network, &bob, Routine).await.is_complete;
            let expiring_texts = &texts[..day_count.saturating_sub(5)];
            assert!(bob.list_received_texts().starts_with(expiring_texts), "an epoch near expiry was postponed");
            if is_complete {
                break;
            }
            assert!(start.elapsed() < 2 * HOUR, "day_count={day_count}");
            sleep(bob.draw_poll_delay(DAY)).await;
        }
        assert!((0..10).any(|_| bob.draw_poll_delay(DAY) > HOUR));
        assert_eq!(bob.list_received_texts(), texts);
        assert_acknowledged(&network, day_count);
    }
}

#[tokio::test(start_paused = true)]
async fn a_reply_avoids_the_phase_that_stored_the_message() {
    let (network, alice, bob) = create_conversation();
    bob.add_contact("alice", &alice.get_link(None).unwrap()).unwrap();
    save_daily_texts(&alice, 2).await;
    assert_eq!(bob.receive_texts(Full).await.len(), 2);
    for expected_phase in [(FIRST_EPOCH + 1).phase(), FIRST_EPOCH.phase()] {
        for sender in [&bob, &User::open(&network, bob.store.clone(), rand::random())] {
            sender.save_text("alice", "reply").await;
            let guard = network.lock().nodes.observations.last().unwrap().guard;
            assert_eq!(network.genesis.directory.get_relay(guard).unwrap().class.phase, expected_phase);
        }
        sleep(HOUR).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_epoch_that_never_closes_does_not_starve_the_current_one() {
    let (network, alice, bob) = create_conversation();
    for _ in 0..2 {
        bob.run_poll(Routine).await;
    }
    alice.save_text("bob", "corrupted").await;
    sleep(3 * DAY).await;
    alice.save_text("bob", "hello").await;
    // A corrupt answer is never final.
    for fragment in network.lock().nodes.fragments.values_mut().flatten() {
        fragment.data[0] ^= u8::from(fragment.manifest.public.epoch == FIRST_EPOCH);
    }
    for _ in 0..20 {
        assert_eq!([bob.receive_texts(Routine).await, bob.receive_texts(Routine).await].concat(), ["hello"]);
        alice.save_text("bob", "hello").await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_device_that_has_stopped_polling_often_postpones_nothing() {
    for gaps_hours in [[0, 0, 24, 24], [0, 0, 48, 0]] {
        let (_network, alice, bob) = create_conversation();
        for gap_hours in gaps_hours {
            sleep(HOUR * gap_hours).await;
            bob.run_poll(Routine).await;
            bob.suspend();
        }
        let texts = save_daily_texts(&alice, 4).await;
        assert_eq!(bob.receive_texts(Routine).await, texts, "gaps_hours={gaps_hours:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_immediate_catch_up_on_an_empty_mailbox_does_not_ask_its_own_guard() {
    for seed in 0..16 {
        let network = TestNetwork::new();
        let user = User::new(&network, seed);
        sleep(2 * DAY).await;
        network.publish_directory(&[]);
        if seed % 2 == 0 {
            assert!(user.run_poll(Full).await.is_complete);
        } else {
            tokio::time::timeout(TIMEOUT, user.follow()).await.unwrap_err();
        }
        let state = network.lock();
        assert!(state.nodes.storage.fetched_epochs.values().any(|epochs| epochs.contains(&FIRST_EPOCH)));
        assert!(!state.nodes.storage.fetched_epochs.contains_key(&state.connections[0]), "seed={seed}");
    }
}
