//! What silent and lying holders cost a fetch.

use std::time::Duration;

use futures::future::join_all;
use gullwing_client::Event;
use gullwing_client::PollMode::Routine;
use gullwing_protocol::directory::RelayIndex;
use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};
use tokio::time::{Instant, sleep, timeout};

use crate::compact::{ROUND_TRIP_TIME, measure_delivery_time};
use crate::network::{DAY, TOKEN_SIGNER};
use crate::possible_holders::get_placement;
use crate::receive::assert_acknowledged;
use crate::storage::StorageFault;
use crate::user::{TIMEOUT, User, create_conversation};

#[tokio::test(start_paused = true)]
async fn silent_members_of_an_old_epoch_do_not_delay_the_events_of_a_follower() {
    let (network, alice, bob) = create_conversation();
    sleep(DAY).await;
    bob.import_directory(&network.publish_directory(&[]).encode_file()).unwrap();
    alice.save_text("bob", "hello").await;
    network.set_silent_relays(&get_placement(&network, &bob).preference_list[..5]);
    let events = bob.record_events();
    let mut follower = std::pin::pin!(bob.follow());
    timeout(Duration::from_secs(2), &mut follower).await.unwrap_err();
    assert!(events.try_iter().any(|event| matches!(event, Event::Delivered(_))));
}

#[tokio::test(start_paused = true)]
async fn holders_whose_requests_failed_before_any_response_are_asked_again() {
    let mut answered_count = 0;
    for outage_duration in (8..24).map(|index| Duration::from_millis(500) * index) {
        let (network, alice, bob) = create_conversation();
        alice.save_text("bob", "hello").await;
        network.lock().faults.dropping_guards =
            network.genesis.directory.relays.iter().map(|relay| relay.index).collect();
        let end_outage = async {
            sleep(outage_duration).await;
            network.lock().faults.dropping_guards.clear();
        };
        let (report, ()) = tokio::join!(bob.run_poll(Routine), end_outage);
        assert_eq!(report.delivered.len(), report.answer_count.min(1), "outage_duration={outage_duration:?}");
        answered_count += report.answer_count.min(1);
    }
    assert!(answered_count > 0);
}

/// Saves `message_count` messages, and returns their holders.
pub async fn save_backlog(sender: &User, message_count: usize) -> Vec<RelayIndex> {
    let mut rng = StdRng::seed_from_u64(0);
    sender.import_tokens((1..message_count).map(|_| TOKEN_SIGNER.mint_token(&mut rng)).collect()).unwrap();
    join_all((1..message_count).map(|_| sender.send("bob", b"hello", TIMEOUT))).await;
    sender.save_text("bob", "hello").await
}

#[tokio::test(start_paused = true)]
async fn a_corrupt_holder_costs_a_backlog_two_round_trips_and_no_manifest_of_another_holder() {
    let mut times = Vec::new();
    for fault in [StorageFault::EvictsChannels, StorageFault::CorruptsFragments] {
        let (network, alice, bob) = create_conversation();
        network.set_storage_fault(&save_backlog(&alice, 100).await[..1], fault);
        times.push(measure_delivery_time(&bob).await);
        assert_eq!(bob.list_received_texts().len(), 100);
        let full_fetch_count = network.lock().nodes.storage.full_fetch_count;
        assert!(full_fetch_count <= 4, "full_fetch_count={full_fetch_count}");
    }
    assert!(times[1] <= times[0] + 2 * ROUND_TRIP_TIME, "times={times:?}");
}

/// Each holder then lists the envelopes that have arrived by the time of its page.
#[tokio::test(start_paused = true)]
async fn messages_that_arrive_during_a_listing_cause_no_fallback_and_are_not_pending() {
    for seed in 0..8 {
        let ((network, alice, bob), mut rng) = (create_conversation(), StdRng::seed_from_u64(seed));
        alice.import_tokens((0..300).map(|_| TOKEN_SIGNER.mint_token(&mut rng)).collect()).unwrap();
        let send_after = async |delay| {
            sleep(delay).await;
            alice.send("bob", b"hello", TIMEOUT).await.unwrap();
        };
        let delays = (0..300).map(|_| rng.random_range(Duration::ZERO..Duration::from_secs(3)));
        let poll = async {
            sleep(Duration::from_millis(600 + 100 * seed)).await;
            let start_time = Instant::now();
            (bob.run_poll(Routine).await, start_time.elapsed())
        };
        let (_, (report, duration)) = tokio::join!(join_all(delays.map(send_after)), poll);
        assert!(report.pending.is_empty() && report.retry_deadline.is_none(), "seed={seed}");
        assert!(duration <= 16 * ROUND_TRIP_TIME, "seed={seed}: duration={duration:?}");
        bob.run_poll(Routine).await;
        assert_eq!(bob.list_received_texts().len(), 300, "seed={seed}");
        assert_eq!(network.lock().nodes.count_fragments(), 0, "seed={seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_fetches_download_a_backlog_once() {
    for delay_ms in [0, 300, 900, 2_000] {
        let (network, alice, bob) = create_conversation();
        save_backlog(&alice, 200).await;
        network.lock().faults.byte_duration = Duration::from_micros(10);
        let follow = async {
            sleep(Duration::from_millis(delay_ms)).await;
            timeout(Duration::from_secs(30), bob.follow()).await.unwrap_err();
        };
        tokio::join!(bob.run_poll(Routine), follow);
        assert_acknowledged(&network, 200);
        let served_count = network.lock().nodes.storage.served_count;
        assert!(served_count <= 5 * 240, "delay_ms={delay_ms}: served_count={served_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn each_pending_envelope_of_a_backlog_costs_one_manifest() {
    let (network, alice, bob) = create_conversation();
    let holders = save_backlog(&alice, 100).await;
    let fragments = network.lock().nodes.fragments[&holders[0]][..5].to_vec();
    for (index, fragment) in fragments.into_iter().enumerate() {
        for relay in holders.iter().cycle().skip(index).take(3) {
            network.lock().nodes.fragments.get_mut(relay).unwrap().retain(|other| other.manifest != fragment.manifest);
        }
    }
    let report = bob.run_poll(Routine).await;
    assert_eq!((report.delivered.len(), report.pending.len()), (95, 5));
    assert_eq!(network.lock().nodes.storage.full_fetch_count, 5);
}

/// Fragments that have waited for half of the remaining time are verified, so that they can be stored.
#[tokio::test(start_paused = true)]
async fn a_slow_holder_makes_no_other_repeat_its_backlog() {
    let (network, alice, bob) = create_conversation();
    let holders = save_backlog(&alice, 40).await;
    let mut fragments = network.lock().nodes.fragments[&holders[0]].clone();
    fragments.sort_by_key(|fragment| fragment.manifest.public.token.compute_id());
    for relay in &holders[..2] {
        network.lock().nodes.fragments.get_mut(relay).unwrap().retain(|other| other.manifest != fragments[0].manifest);
    }
    network.lock().faults.storage_delays.insert(holders[4], Duration::from_secs(4));
    assert_eq!(bob.poll(Routine, Duration::from_secs(6)).await.unwrap().delivered.len(), 40);
    assert_eq!(network.lock().nodes.storage.full_fetch_count, 1);
}

#[tokio::test(start_paused = true)]
async fn a_stalled_send_puts_its_first_fragments_again() {
    for (holder_count, is_repeated) in [(2, true), (3, false)] {
        let (network, alice, bob) = create_conversation();
        let relays = crate::possible_holders::get_placement(&network, &bob).preference_list.clone();
        network.set_silent_relays(&relays[holder_count..]);
        alice.mint_tokens(1);
        alice.send("bob", b"hello", Duration::from_secs(20)).await.unwrap();
        assert_eq!(network.lock().nodes.count_fragments(), holder_count);
        network.set_silent_relays(&[]);
        network.lock().nodes.observations.clear();
        assert_eq!(alice.retry_outbox(TIMEOUT).await.unwrap()[0].status, gullwing_client::SendStatus::Saved);
        let nodes = &network.lock().nodes;
        let was_put = |&relay| {
            let destination = gullwing_transport::cell::Destination::Relay(relay);
            nodes.observations.iter().any(|observation| observation.destinations.contains(&destination))
        };
        assert_eq!(relays[..2].iter().map(was_put).collect::<Vec<_>>(), [is_repeated; 2]);
    }
}
