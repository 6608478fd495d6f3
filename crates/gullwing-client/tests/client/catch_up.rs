//! Polls that have more than one epoch to fetch.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use gullwing_client::PollMode::{self, Full, Immediate, Routine};
use gullwing_client::store::MemoryStore;
use gullwing_client::{Event, OverlapWait, PollReport, RoutingOptions};
use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::time::Epoch;
use gullwing_transport::cell::Destination;
use itertools::Itertools as _;
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

use crate::assignments::assert_acknowledged_by_asked_holders;
use crate::delivery::lose_text;
use crate::network::{DAY, FIRST_EPOCH, HOUR, TestNetwork};
use crate::receive::{assert_acknowledged, save_daily_texts};
use crate::user::{User, create_conversation};

/// The longest deferral, and a margin for the requests.
const MAX_CATCH_UP_DURATION: Duration = Duration::from_secs(620);

/// Polls on new connections, and interrupts the poll if it starts to wait. Checks that no relay had two roles or two
/// epochs until then, except for a middle that stores an epoch near expiry.
async fn poll_until_wait(network: &TestNetwork, user: &User, mode: PollMode) -> Result<PollReport, OverlapWait> {
    user.suspend();
    network.lock().nodes.observations.clear();
    network.lock().connections.clear();
    network.lock().nodes.storage.fetched_epochs.clear();
    let (sender, mut waits) = mpsc::unbounded_channel();
    user.set_event_handler(move |event| {
        if let Event::Waiting(wait) = event {
            let _ = sender.send(wait);
        }
    });
    let result = tokio::select! {
        biased;
        Some(wait) = waits.recv() => Err(wait),
        report = user.run_poll(mode) => Ok(report),
    };
    let state = network.lock();
    let observations = &state.nodes.observations;
    let is_expiring = |&epoch: &Epoch| network.genesis.parameters.calendar.expires_within(epoch, 2, network.get_time());
    let stores_expiring_epoch =
        |relay: &RelayIndex| state.nodes.storage.fetched_epochs.get(relay).into_iter().flatten().any(is_expiring);
    let middles =
        observations.iter().map(|observation| observation.middle).filter(|middle| !stores_expiring_epoch(middle));
    let forwarders: BTreeSet<_> = middles.chain(state.connections.clone()).map(Destination::Relay).collect();
    assert!(
        observations.iter().flat_map(|observation| &observation.destinations).all(|relay| !forwarders.contains(relay))
    );
    assert!(state.nodes.storage.fetched_epochs.values().all(|epochs| epochs.len() == 1));
    result
}

/// Returns Bob, who used to poll often, after `day_count` days offline, and the texts that wait for him.
async fn create_absent_user(day_count: usize) -> (TestNetwork, User, Vec<String>) {
    let (network, alice, bob) = create_conversation();
    for _ in 0..2 {
        bob.run_poll(Routine).await;
    }
    bob.suspend();
    let texts = save_daily_texts(&alice, day_count).await;
    network.publish_directory(&[]);
    (network, bob, texts)
}

#[tokio::test(start_paused = true)]
async fn one_guard_per_half_serves_each_poll_across_rollovers_and_grace_periods() {
    for mode in [Routine, Full] {
        let (network, alice, bob) = create_conversation();
        for poll_count in 1..=90 {
            alice.save_text("bob", "hello").await;
            sleep(HOUR * 3 / 4).await;
            network.publish_directory(&[]);
            let report = poll_until_wait(&network, &bob, mode).await.unwrap();
            let relays = &network.genesis.directory.relays;
            let guards = network.lock().connections.iter().map(|guard| &relays[guard.0 as usize]).collect_vec();
            assert!(guards.iter().map(|guard| guard.class).all_equal(), "{guards:?}");
            assert!(guards.iter().map(|guard| guard.guard_half.0).all_unique(), "{guards:?}");
            assert!(
                report.retry_deadline.is_none() && report.delivered.len() == 1,
                "{mode:?}: poll_count={poll_count}"
            );
            assert_acknowledged(&network, poll_count);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn routine_polls_catch_up_on_any_gap_without_giving_a_relay_two_roles() {
    for day_count in 1..=7 {
        let (network, bob, texts) = create_absent_user(day_count).await;
        let start = Instant::now();
        loop {
            let _result = poll_until_wait(&network, &bob, Routine).await;
            let expiring_texts = &texts[..day_count.saturating_sub(5)];
            assert!(bob.list_received_texts().starts_with(expiring_texts), "an epoch near expiry was postponed");
            if network.lock().nodes.count_fragments() == 0 {
                break;
            }
            assert!(start.elapsed() < HOUR, "day_count={day_count}");
            sleep(bob.draw_poll_delay(DAY)).await;
        }
        assert_eq!(bob.list_received_texts(), texts);
        assert_acknowledged(&network, day_count);
    }
}

#[tokio::test(start_paused = true)]
async fn a_brief_follow_gets_the_expiring_messages_and_the_next_one_gets_all() {
    let (network, bob, texts) = create_absent_user(7).await;
    network.lock().nodes.fragments.values_mut().for_each(|fragments| fragments.retain(|fragment| fragment.index >= 2));
    for expected_texts in [&texts[..2], &texts] {
        timeout(Duration::from_secs(30), bob.follow()).await.unwrap_err();
        assert!(bob.list_received_texts().starts_with(expected_texts));
        bob.suspend();
        sleep(2 * DAY).await;
        network.publish_directory(&[]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_poll_announces_its_wait_and_returns_every_message() {
    let (network, bob, texts) = create_absent_user(7).await;
    let (events, start) = (Arc::new(Mutex::new(Vec::new())), Instant::now());
    let recorded_events = Arc::clone(&events);
    bob.set_event_handler(move |event| recorded_events.lock().push(event));
    let report = bob.run_poll(Full).await;
    assert!(report.is_complete && report.pending.is_empty() && report.delivered.len() == texts.len(), "{report:?}");
    assert_acknowledged(&network, texts.len());
    let events = events.lock();
    let Some((index, Event::Waiting(wait))) = events.iter().find_position(|event| matches!(event, Event::Waiting(_)))
    else {
        panic!("eight epochs on this network must share a relay: {events:?}");
    };
    assert!(events[..index].iter().any(|event| matches!(event, Event::Delivered(_))));
    assert!((wait.duration..MAX_CATCH_UP_DURATION).contains(&start.elapsed()));
}

#[tokio::test(start_paused = true)]
async fn a_full_poll_deletes_no_fragment_until_it_may_ask_every_holder() {
    let (network, bob, _) = create_absent_user(7).await;
    poll_until_wait(&network, &bob, Full).await.unwrap_err();
    let nodes = &network.lock().nodes;
    let fragment_counts = nodes.fragments.values().flatten().counts_by(|fragment| fragment.manifest.public.epoch);
    assert!(!fragment_counts.is_empty() && fragment_counts.values().all(|&count| count == 5), "{fragment_counts:?}");
}

#[tokio::test(start_paused = true)]
async fn an_interrupted_catch_up_is_completed_after_a_restart() {
    for (mode, pause) in [Some(Full), Some(Immediate), None].into_iter().cartesian_product([Duration::ZERO, HOUR]) {
        let (network, bob, texts) = create_absent_user(7).await;
        poll_until_wait(&network, &bob, Full).await.unwrap_err();
        bob.suspend();
        sleep(pause).await;
        network.publish_directory(&[]);
        let (bob, start) = (User::open(&network, bob.store.clone(), 3), Instant::now());
        match mode {
            Some(mode) => assert!(bob.run_poll(mode).await.retry_deadline.is_none()),
            None => drop(timeout(MAX_CATCH_UP_DURATION, bob.follow()).await.unwrap_err()),
        }
        assert!(mode != Some(Immediate) || start.elapsed() < Duration::from_secs(5));
        assert_eq!(bob.list_received_texts(), texts, "mode={mode:?}, pause={pause:?}");
        if mode == Some(Immediate) {
            assert_acknowledged_by_asked_holders(&network, texts.len());
        } else {
            assert_acknowledged(&network, texts.len());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_catch_up_survives_an_outage_during_its_wait() {
    let (network, bob, texts) = create_absent_user(7).await;
    let faulty_network = network.clone();
    bob.set_event_handler(move |event| {
        faulty_network.lock().faults.is_device_offline |= matches!(event, Event::Waiting(_))
    });
    bob.run_poll(Full).await;
    assert_eq!(poll_until_wait(&network, &bob, Full).await.expect("an offline device does not wait").answer_count, 0);
    network.lock().faults.is_device_offline = false;
    network.publish_directory(&[]);
    assert!(bob.run_poll(Full).await.is_complete);
    assert_eq!(bob.list_received_texts(), texts);
    assert_acknowledged(&network, texts.len());
}

#[tokio::test(start_paused = true)]
async fn deferred_holders_complete_the_messages_that_two_other_holders_hide() {
    let (network, alice, bob) = create_conversation();
    let texts = save_daily_texts(&alice, 7).await;
    network.lock().nodes.fragments.values_mut().for_each(|fragments| fragments.retain(|fragment| fragment.index >= 2));
    assert_eq!(bob.receive_texts(Full).await, texts);
    assert_eq!(network.lock().nodes.count_fragments(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_new_identity_does_not_wait_for_the_epochs_before_its_creation() {
    let network = TestNetwork::new();
    sleep(7 * DAY).await;
    network.publish_directory(&[]);
    let start = Instant::now();
    assert!(User::new(&network, 1).run_poll(Full).await.is_complete);
    assert!(start.elapsed() < Duration::from_secs(5));
}

#[tokio::test(start_paused = true)]
async fn the_search_for_a_gap_gives_no_relay_two_roles() {
    for day_count in 1..=5 {
        let (network, alice, bob) = create_conversation();
        lose_text(&network, &alice, "lost").await;
        save_daily_texts(&alice, day_count).await;
        network.publish_directory(&[]);
        let fragments = network.lock().nodes.fragments.clone();
        lose_text(&network, &alice, "lost today").await;
        network.lock().nodes.fragments = fragments;
        alice.save_text("bob", "next").await;
        alice.suspend();
        poll_until_wait(&network, &bob, Full).await.ok();
        assert_eq!(bob.list_received_texts().last().unwrap(), "next", "day_count={day_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_poll_shows_no_relay_two_mailboxes() {
    for seed in 2..22 {
        check_mailbox_separation(false, seed).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_search_for_a_gap_shows_no_relay_two_mailboxes() {
    for seed in 2..22 {
        check_mailbox_separation(true, seed).await;
    }
}

async fn check_mailbox_separation(has_gaps: bool, seed: u64) {
    let network = TestNetwork::new();
    let (alice, bob) = (User::new(&network, 1), User::new(&network, seed));
    let names = ["first", "second", "third"];
    for name in names {
        alice.add_contact(name, &bob.create_mailbox(name).unwrap()).unwrap();
        if has_gaps {
            let fragments = network.lock().nodes.fragments.clone();
            alice.save_text(name, "lost").await;
            network.lock().nodes.fragments = fragments;
        }
        alice.save_text(name, name).await;
    }
    let _result = poll_until_wait(&network, &bob, Full).await;
    let observations = std::mem::take(&mut network.lock().nodes.observations);
    let addresses = std::mem::take(&mut network.lock().nodes.storage.fetched_addresses);
    assert!(addresses.values().all(|addresses| addresses.len() == 1), "seed={seed}");
    let contacts = observations.iter().flat_map(|observation| {
        observation.destinations.iter().flat_map(|destination| match destination {
            Destination::Relay(relay) => [observation.middle, *relay].map(|contact| (contact, &addresses[relay])),
            other => panic!("a poll has asked {other:?}"),
        })
    });
    assert!(contacts.collect::<BTreeSet<_>>().iter().map(|(relay, _)| relay).all_unique(), "seed={seed}");
    let report = bob.run_poll(Full).await;
    assert!(report.is_complete, "seed={seed}");
    // A mailbox whose holders are deferred is read last.
    assert_eq!(bob.list_received_texts().into_iter().sorted().collect_vec(), names, "seed={seed}");
    assert_acknowledged(&network, names.len());
    assert_eq!(report.missing.len(), if has_gaps { names.len() } else { 0 }, "seed={seed}");
}

#[tokio::test(start_paused = true)]
async fn the_start_of_a_catch_up_does_not_ask_the_guard_of_a_reply() {
    // After six days the first epoch is near expiry.
    for (seed, day_count) in (0..8).cartesian_product([5, 6]) {
        let network = TestNetwork::new();
        let (alice, bob) = (User::new(&network, 100), User::new(&network, seed));
        alice.add_contact("bob", &bob.get_link(None).unwrap()).unwrap();
        bob.add_contact("alice", &alice.get_link(None).unwrap()).unwrap();
        save_daily_texts(&alice, day_count).await;
        let _result = poll_until_wait(&network, &bob, Full).await;
        bob.save_text("alice", "reply").await;
        let state = network.lock();
        let was_asked = |guard| state.nodes.storage.fetched_epochs.contains_key(guard);
        assert!(!state.connections.iter().any(was_asked), "seed={seed}, day_count={day_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_reply_prefers_a_middle_that_the_catch_up_did_not_ask() {
    check_reply_middles(false).await;
}

#[tokio::test(start_paused = true)]
async fn a_reply_from_another_process_prefers_a_middle_that_the_catch_up_did_not_ask() {
    check_reply_middles(true).await;
}

/// Three complete listings need 24 of a phase's 20 relays.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "one relay was asked for the addresses of two epochs")]
async fn an_immediate_poll_shows_each_relay_one_address() {
    let (network, bob, _) = create_absent_user(6).await;
    network.lock().nodes.storage.fetched_epochs.clear();
    bob.run_poll(Immediate).await;
    let has_one_epoch = network.lock().nodes.storage.fetched_epochs.values().all(|epochs| epochs.len() == 1);
    assert!(has_one_epoch, "one relay was asked for the addresses of two epochs");
}

async fn check_reply_middles(uses_other_process: bool) {
    let mut checked_count = 0;
    for seed in 0..24 {
        let network = TestNetwork::new();
        let (alice, bob) = (User::new(&network, 100), User::new(&network, seed));
        alice.add_contact("bob", &bob.get_link(None).unwrap()).unwrap();
        bob.add_contact("alice", &alice.get_link(None).unwrap()).unwrap();
        save_daily_texts(&alice, 2).await;
        let other_process = uses_other_process.then(|| User::open(&network, bob.store.clone(), seed));
        let _result = poll_until_wait(&network, &bob, Full).await;
        other_process.as_ref().unwrap_or(&bob).save_text("alice", "reply").await;
        let nodes = &network.lock().nodes;
        let was_asked = |relay: &RelayIndex| nodes.storage.fetched_epochs.contains_key(relay);
        let reply = nodes.observations.last().unwrap();
        let get_class = |relay| nodes.directory.get_relay(relay).map(|entry| entry.class);
        let relays = (0..).map(RelayIndex).take_while(|&relay| get_class(relay).is_some());
        let alternatives = relays.filter(|&relay| get_class(relay) == get_class(reply.middle) && !was_asked(&relay));
        // Two of them are the send guards, which rank last as middles.
        if alternatives.count() > 2 {
            assert!(!was_asked(&reply.middle), "seed={seed}");
            checked_count += 1;
        }
    }
    assert!(checked_count >= 8, "checked_count={checked_count}");
}

#[tokio::test(start_paused = true)]
async fn a_reply_avoids_the_phase_that_stored_the_message() {
    let (network, alice, bob) = create_conversation();
    bob.add_contact("alice", &alice.get_link(None).unwrap()).unwrap();
    save_daily_texts(&alice, 1).await;
    sleep(DAY).await;
    assert_eq!(bob.receive_texts(Immediate).await.len(), 1);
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
async fn a_reply_to_messages_from_both_phases_avoids_the_phase_of_the_newer_one() {
    let (network, alice, bob) = create_conversation();
    bob.add_contact("alice", &alice.get_link(None).unwrap()).unwrap();
    save_daily_texts(&alice, 2).await;
    assert_eq!(bob.receive_texts(Immediate).await.len(), 2);
    for sender in [&bob, &User::open(&network, bob.store.clone(), rand::random())] {
        sender.save_text("alice", "reply").await;
        let guard = network.lock().nodes.observations.last().unwrap().guard;
        assert_ne!(network.genesis.directory.get_relay(guard).unwrap().class.phase, (FIRST_EPOCH + 1).phase());
    }
}

#[tokio::test(start_paused = true)]
async fn a_reply_avoids_the_phase_that_stored_a_message_near_expiry() {
    let (network, alice, bob) = create_conversation();
    bob.add_contact("alice", &alice.get_link(None).unwrap()).unwrap();
    alice.save_text("bob", "text").await;
    let calendar = network.genesis.parameters.calendar;
    let is_forwarding_near_expiry = |time| {
        calendar.expires_within(FIRST_EPOCH, 2, time) && calendar.get_forwarding_phase(time) == FIRST_EPOCH.phase()
    };
    while !is_forwarding_near_expiry(network.get_time()) {
        sleep(HOUR).await;
    }
    network.publish_directory(&[]);
    let _result = poll_until_wait(&network, &bob, Full).await;
    assert_eq!(bob.list_received_texts(), ["text"]);
    network.lock().connections.clear();
    bob.mint_tokens(1);
    // The issuer's key has expired, which the send finds out after it has connected.
    bob.send("alice", b"reply", HOUR).await.unwrap_err();
    let guard = network.lock().connections[0];
    assert_ne!(network.genesis.directory.get_relay(guard).unwrap().class.phase, FIRST_EPOCH.phase());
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
    // A corrupt response is never final.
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
async fn the_start_of_a_catch_up_does_not_ask_its_own_guard() {
    for seed in 0..16 {
        let network = TestNetwork::new();
        // This keeps the deferred fetches out of the observed seconds.
        let options = RoutingOptions { max_deferral_delay: 2 * DAY, ..RoutingOptions::default() };
        let user = User::with_options(&network, Arc::new(MemoryStore::default()), seed, options);
        sleep(2 * DAY).await;
        network.publish_directory(&[]);
        if seed % 2 == 0 {
            let _result = poll_until_wait(&network, &user, Full).await;
        } else {
            timeout(Duration::from_secs(2), user.follow()).await.unwrap_err();
        }
        let state = network.lock();
        assert!(state.nodes.storage.fetched_epochs.values().any(|epochs| epochs.contains(&FIRST_EPOCH)));
        assert!(!state.nodes.storage.fetched_epochs.contains_key(&state.connections[0]), "seed={seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn reports_each_message_that_an_interrupted_catch_up_saw_as_missing_after_its_expiry() {
    let mut total_count = 0;
    for day_count in 3..=7 {
        let (network, bob, _) = create_absent_user(day_count).await;
        poll_until_wait(&network, &bob, Full).await.unwrap_err();
        let seen_count = {
            let nodes = &network.lock().nodes;
            let fetches = nodes.storage.fetched_epochs.iter();
            let epochs = fetches.flat_map(|(relay, epochs)| {
                nodes.fragments[relay]
                    .iter()
                    .map(|fragment| fragment.manifest.public.epoch)
                    .filter(|epoch| epochs.contains(epoch))
            });
            let stored_epochs = nodes.fragments.values().flatten().map(|fragment| fragment.manifest.public.epoch);
            epochs.unique().count() + day_count - stored_epochs.unique().count()
        };
        let undelivered_count = seen_count - bob.list_received_texts().len();
        sleep(9 * DAY).await;
        network.publish_directory(&[]);
        let missing_count = bob.run_poll(Full).await.missing.len();
        assert!(missing_count >= undelivered_count, "day_count={day_count}: {missing_count} of {undelivered_count}");
        total_count += undelivered_count;
    }
    assert!(total_count > 0);
}
