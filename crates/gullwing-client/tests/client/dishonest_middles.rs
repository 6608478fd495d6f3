//! A middle secretly sends every put to its spare, and withholds or refuses others.

use std::time::Duration;

use gullwing_client::PollMode;
use itertools::Itertools as _;
use tokio::time::{Instant, sleep};

use crate::network::TestNetwork;
use crate::possible_holders::get_placement;
use crate::user::User;

fn create_conversation() -> (TestNetwork, User, User) {
    let network = TestNetwork::with_parameters(|parameters| parameters.preference_list_length = 14);
    let (alice, bob) = (User::new(&network, 1), User::new(&network, 2));
    alice.add_contact("bob", &bob.get_link(None).unwrap()).unwrap();
    (network, alice, bob)
}

#[tokio::test(start_paused = true)]
async fn secret_spares_give_no_relay_a_second_index_and_leave_two_relays_for_repairs() {
    let (network, alice, _bob) = create_conversation();
    alice.save_text("bob", "text").await;
    let middle = network.lock().nodes.observations[0].middle;
    // Each bit is a holder that the middle omits, and the last stands for all other relays.
    for (mask, sends_refusals) in itertools::iproduct!(0..64, [false, true]) {
        let (network, alice, bob) = create_conversation();
        let relays = get_placement(&network, &bob).preference_list.clone();
        let omitted_relays = relays.iter().enumerate().filter(|(rank, _)| mask >> rank.min(&5) & 1 == 1);
        network.lock().faults.broken_links.extend(omitted_relays.map(|(_, &relay)| (middle, relay)));
        network.lock().faults.is_silence_detected = sends_refusals;
        network.lock().faults.spare_sending_middle = Some(middle);
        let (start_time, case) = (Instant::now(), format!("mask={mask:06b}, sends_refusals={sends_refusals}"));
        alice.save_text("bob", "text").await;
        assert!(start_time.elapsed() < Duration::from_secs(3), "{case}: elapsed={:?}", start_time.elapsed());
        let counts = network.lock().nodes.fragments.values().map(Vec::len).collect_vec();
        assert!((10..=12).contains(&counts.len()) || mask > 0, "{case}: counts={counts:?}");
        assert!(counts.len() <= 12 && counts.iter().all(|&count| count == 1), "{case}: counts={counts:?}");
        bob.run_poll(PollMode::Full).await;
        assert_eq!(bob.list_received_texts(), ["text"], "{case}");
        let receipt_indexes = network.lock().nodes.storage.receipts.iter().map(|&(_, index, _)| index).collect_vec();
        assert_eq!(receipt_indexes, [0, 1, 2, 3, 4], "{case}");
    }
}

#[tokio::test(start_paused = true)]
async fn secret_spares_of_an_interrupted_attempt_give_no_relay_a_second_index() {
    let (network, alice, _bob) = create_conversation();
    alice.save_text("bob", "text").await;
    let middle = network.lock().nodes.observations[0].middle;
    for (mask, timeout_ms) in itertools::iproduct!(0..64, [250, 400, 600]) {
        let (network, alice, bob) = create_conversation();
        let relays = get_placement(&network, &bob).preference_list.clone();
        let omitted_relays = relays.iter().enumerate().filter(|(rank, _)| mask >> rank.min(&5) & 1 == 1);
        network.lock().faults.broken_links.extend(omitted_relays.map(|(_, &relay)| (middle, relay)));
        network.lock().faults.spare_sending_middle = Some(middle);
        alice.mint_tokens(1);
        alice.send("bob", b"text", Duration::from_millis(timeout_ms)).await.unwrap();
        sleep(Duration::from_secs(3)).await;
        alice.retry_outbox(Duration::from_secs(5)).await.unwrap();
        let case = format!("mask={mask:06b}, timeout_ms={timeout_ms}");
        assert!(alice.list_outbox().unwrap().is_empty(), "{case}");
        let counts = network.lock().nodes.fragments.values().map(Vec::len).collect_vec();
        assert!(counts.len() <= 12 && counts.iter().all(|&count| count == 1), "{case}: counts={counts:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_spares_of_a_killed_sender_get_no_second_index() {
    let (network, alice, _bob) = create_conversation();
    alice.save_text("bob", "text").await;
    let middle = network.lock().nodes.observations[0].middle;

    let (network, alice, bob) = create_conversation();
    network.lock().faults.spare_sending_middle = Some(middle);
    alice.mint_tokens(1);
    let copy_store = async {
        while network.lock().nodes.count_fragments() < 10 {
            sleep(Duration::from_millis(1)).await;
        }
        alice.copy_identity(3)
    };
    let restarted_alice = tokio::select! {
        report = alice.send("bob", b"text", Duration::from_secs(5)) => panic!("no spare was sent: {report:?}"),
        copy = copy_store => copy,
    };
    // The first fragment has lost its relay, its spare and the two others that are not reserved.
    let relays = get_placement(&network, &bob).preference_list.clone();
    network.set_silent_relays(&[0, 5, 10, 11].map(|rank| relays[rank]));
    restarted_alice.retry_outbox(Duration::from_secs(60)).await.unwrap();
    assert!(restarted_alice.list_outbox().unwrap().is_empty());
    let counts = network.lock().nodes.fragments.values().map(Vec::len).collect_vec();
    assert!(counts.iter().all(|&count| count == 1), "counts={counts:?}");
}
