//! The defences against a guard that two correspondents share.

use std::collections::{BTreeMap, BTreeSet};

use gullwing_client::PollMode::{Full, Routine};
use gullwing_client::routing::RoutingOptions;
use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::request::FragmentForm;
use tokio::time::{sleep, timeout};

use crate::network::{HOUR, TestNetwork};
use crate::storage::StorageFault;
use crate::user::{User, create_conversation, create_conversation_on};

fn take_cover_count(network: &TestNetwork) -> usize {
    std::mem::take(&mut network.lock().nodes.storage.cover_acknowledgement_count) / 5
}

#[tokio::test(start_paused = true)]
async fn fetches_each_cover_envelope_once_across_restarts_and_reports_none() {
    let (network, _, bob) = create_conversation();
    network.lock().nodes.storage.serves_cover = true;
    for poll_index in 0..96 {
        sleep(HOUR / 4).await;
        let user = User::open(&network, bob.store.clone(), poll_index);
        let report = user.run_poll(Routine).await;
        assert!(
            report.retry_deadline.is_none() && report.delivered.is_empty() && report.pending.is_empty(),
            "{report:?}"
        );
    }
    let cover_count = take_cover_count(&network);
    assert!((20..60).contains(&cover_count), "cover_count={cover_count}");
    assert_eq!(bob.count_discarded_envelopes().unwrap(), 0);
}

#[tokio::test(start_paused = true)]
async fn real_envelopes_replace_cover_envelopes() {
    check_cover_replacement(TestNetwork::without_halves).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "messages change the number of envelopes")]
async fn real_envelopes_replace_cover_envelopes_with_halves() {
    check_cover_replacement(TestNetwork::new).await;
}

async fn check_cover_replacement(create_network: fn() -> TestNetwork) {
    for message_count in [0, 3] {
        let (network, alice, bob) = create_conversation_on(create_network());
        network.lock().nodes.storage.serves_cover = true;
        for _ in 0..message_count {
            // Both kinds of acknowledgement must then be repeated with an authorization.
            network.set_storage_fault(&alice.save_text("bob", "hello").await, StorageFault::EvictsChannels);
        }
        sleep(11 * HOUR).await;
        assert_eq!(bob.receive_texts(Routine).await.len(), message_count);
        assert_eq!(take_cover_count(&network) + message_count, 8, "messages change the number of envelopes");
    }
}

#[tokio::test(start_paused = true)]
async fn both_halves_together_get_one_page_of_cover() {
    let mut divided_count = 0;
    for seed in 0..8 {
        let network = TestNetwork::new();
        network.lock().nodes.storage.serves_cover = true;
        let user = User::new(&network, seed);
        sleep(10 * HOUR).await;
        user.run_poll(Routine).await;
        assert_eq!(take_cover_count(&network), 8, "seed={seed}");
        let guards = BTreeSet::from_iter(network.lock().nodes.observations.iter().map(|observation| observation.guard));
        divided_count += usize::from(guards.len() == 2);
    }
    assert!(divided_count >= 4, "divided_count={divided_count}");
}

#[tokio::test(start_paused = true)]
async fn a_busy_mailbox_gets_no_cover() {
    let (network, alice, bob) = create_conversation();
    network.lock().nodes.storage.serves_cover = true;
    alice.save_text("bob", &"x".repeat(30_000)).await;
    bob.run_poll(Routine).await;
    sleep(8 * HOUR).await;
    bob.run_poll(Routine).await;
    assert_eq!(take_cover_count(&network), 0);
}

async fn list_send_guards(network: &TestNetwork, sender: &User, name: &str, recipient: &User) -> BTreeSet<RelayIndex> {
    sender.add_contact(name, &recipient.get_link(None).unwrap()).unwrap();
    sender.save_text(name, "hello").await;
    network.lock().nodes.observations.drain(..).map(|observation| observation.guard).collect()
}

#[tokio::test(start_paused = true)]
async fn no_send_guard_carries_both_directions_even_if_it_is_connected() {
    let network = TestNetwork::new();
    let create_user = |seed| User::new(&network, seed);
    let bob = create_user(2);
    let mut all_reply_guards = BTreeSet::new();
    for seed in 10..50 {
        let contact = create_user(seed);
        let guards = list_send_guards(&network, &contact, "bob", &bob).await;
        let reply_guards = list_send_guards(&network, &bob, &format!("contact-{seed}"), &contact).await;
        assert!(guards.is_disjoint(&reply_guards), "seed={seed}");
        all_reply_guards.extend(reply_guards);
    }
    assert_eq!(all_reply_guards.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn cover_adds_no_relay_to_a_full_poll_of_many_epochs() {
    let mut fetched_epochs = Vec::new();
    for serves_cover in [false, true] {
        let (network, _, bob) = create_conversation();
        network.lock().nodes.storage.serves_cover = serves_cover;
        sleep(6 * 24 * HOUR).await;
        bob.run_poll(Full).await;
        assert_eq!(take_cover_count(&network) > 0, serves_cover);
        fetched_epochs.push(network.lock().nodes.storage.fetched_epochs.clone());
    }
    assert_eq!(fetched_epochs[0], fetched_epochs[1]);
}

#[tokio::test(start_paused = true)]
async fn withheld_responses_cause_the_same_fetches_for_cover_as_for_a_message() {
    let mut fetch_counts = Vec::new();
    for has_message in [false, true] {
        let (network, alice, bob) = create_conversation_on(TestNetwork::without_halves());
        network.lock().nodes.storage.serves_cover = !has_message;
        network.set_silent_relays(&alice.save_text("bob", "hello").await[2..]);
        network.lock().nodes.fragments.retain(|_, _| has_message);
        sleep(11 * HOUR).await;
        bob.run_poll(Routine).await;
        let storage = &network.lock().nodes.storage;
        fetch_counts.push((storage.fetch_count, storage.full_fetch_count));
    }
    assert_eq!(fetch_counts, [(9, 2); 2]);
}

/// Returns the number of destinations of each request, by guard, of a poll from which three holders' responses are withheld.
async fn record_withheld_poll(seed: u64, has_message: bool) -> BTreeMap<RelayIndex, Vec<usize>> {
    let network = TestNetwork::new();
    let (alice, bob) = (User::new(&network, 1), User::new(&network, seed));
    alice.add_contact("bob", &bob.get_link(None).unwrap()).unwrap();
    network.lock().nodes.storage.serves_cover = true;
    network.set_silent_relays(&alice.save_text("bob", "hello").await[2..]);
    network.lock().nodes.fragments.retain(|_, _| has_message);
    sleep(11 * HOUR).await;
    network.lock().nodes.observations.clear();
    bob.run_poll(Routine).await;
    let mut requests = BTreeMap::<_, Vec<_>>::new();
    for observation in &network.lock().nodes.observations {
        requests.entry(observation.guard).or_default().push(observation.destinations.len());
    }
    requests
}

#[tokio::test(start_paused = true)]
async fn withheld_responses_cause_the_same_fetches_at_each_guard_unless_a_message_adds_a_guard() {
    let mut compared_count = 0;
    for seed in 2..22 {
        let (cover, message) = (record_withheld_poll(seed, false).await, record_withheld_poll(seed, true).await);
        if message.len() <= cover.len() {
            assert_eq!(cover, message, "seed={seed}");
            compared_count += 1;
        }
    }
    assert!(compared_count >= 10, "compared_count={compared_count}");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "a guard distinguishes cover from a message")]
async fn withheld_responses_cause_the_same_fetches_at_each_guard_for_cover_as_for_a_message() {
    for seed in 2..22 {
        let (cover, message) = (record_withheld_poll(seed, false).await, record_withheld_poll(seed, true).await);
        assert!(cover == message, "a guard distinguishes cover from a message: seed={seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_fallback_does_not_request_the_cover_pushes_again() {
    let (network, alice, bob) = create_conversation();
    network.set_storage_fault(&alice.save_text("bob", "hello").await[..1], StorageFault::InventsEnvelopes);
    let options = RoutingOptions { mean_cover_interval: Some(HOUR / 360), ..RoutingOptions::default() };
    timeout(HOUR / 30, User::with_options(&network, bob.store.clone(), 3, options).follow()).await.unwrap_err();
    let storage = &network.lock().nodes.storage;
    assert!(storage.full_fetch_count > 0 && storage.cover_push_forms.contains(&FragmentForm::Compact));
    assert!(!storage.cover_push_forms.contains(&FragmentForm::Full));
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the next poll tells cover from a message")]
async fn the_poll_after_withheld_responses_is_the_same_for_cover_as_for_a_message() {
    check_poll_after_withheld_responses(TestNetwork::without_halves).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the next poll tells cover from a message")]
async fn the_poll_after_withheld_responses_is_the_same_for_cover_as_for_a_message_with_halves() {
    check_poll_after_withheld_responses(TestNetwork::new).await;
}

async fn check_poll_after_withheld_responses(create_network: fn() -> TestNetwork) {
    let mut fetch_counts = Vec::new();
    for has_message in [false, true] {
        let (network, alice, bob) = create_conversation_on(create_network());
        network.lock().nodes.storage.serves_cover = !has_message;
        network.set_silent_relays(&alice.save_text("bob", "hello").await[2..]);
        network.lock().nodes.fragments.retain(|_, _| has_message);
        for delay in [11 * HOUR, HOUR / 4] {
            sleep(delay).await;
            bob.run_poll(Routine).await;
        }
        fetch_counts.push(network.lock().nodes.storage.fetch_count);
    }
    assert_eq!(fetch_counts[0], fetch_counts[1], "the next poll tells cover from a message");
}
