//! Absences that are longer than the retention, after which the messages that expired unread are sent again.

use std::sync::LazyLock;
use std::time::Duration;

use gullwing_client::DeliveryState::{Confirmed, FormerMailbox};
use gullwing_client::PollMode::{Full, Routine};
use gullwing_client::{Event, SendStatus};
use gullwing_protocol::genesis::Parameters;
use gullwing_protocol::time::{Calendar, Timestamp};
use gullwing_protocol::token_signer::TokenSigner;
use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};
use tokio::time::{sleep, timeout};

use crate::contacts::move_alice;
use crate::delivery::list_delivery_states;
use crate::identity::receive_message;
use crate::moves::{pad_text, take_envelopes, writes_to};
use crate::network::{DAY, FIRST_EPOCH, HOUR, TestNetwork};
use crate::user::{TIMEOUT, User, create_conversation, create_mutual_contacts, create_recoverable_contacts};

/// The days between two keys of the issuer.
const KEY_INTERVAL: u32 = 5;
const SCENARIO_COUNT: u64 = 24;

static SIGNERS: LazyLock<Vec<TokenSigner>> =
    LazyLock::new(|| (0..=20).map(|index| TokenSigner::generate(FIRST_EPOCH + KEY_INTERVAL * index)).collect());

fn get_signer(network: &TestNetwork) -> &'static TokenSigner {
    let epoch = network.genesis.parameters.calendar.get_epoch(network.get_time());
    &SIGNERS[((epoch.0 - FIRST_EPOCH.0) / KEY_INTERVAL) as usize]
}

/// Lets `day_count` days pass. The relays then lack the expired fragments, and the issuer has a valid key.
pub async fn skip_days(network: &TestNetwork, day_count: u32) {
    sleep(DAY * day_count).await;
    let oldest_epoch = network.genesis.parameters.calendar.get_oldest_retained_epoch(network.get_time());
    for fragments in network.lock().nodes.fragments.values_mut() {
        fragments.retain(|fragment| fragment.manifest.public.epoch >= oldest_epoch);
    }
    let key = get_signer(network).public_key();
    network.publish_version(|directory| {
        let issuer = &mut directory.issuers[0];
        issuer.keys.extend((!issuer.keys.contains(key)).then(|| key.clone()));
        issuer.updated_at = directory.timestamp;
    });
}

/// Gives `user` enough valid tokens. Call it only after [`skip_days`].
pub fn refill_tokens(network: &TestNetwork, user: &User, token_count: usize) {
    let tokens = (0..token_count).map(|_| get_signer(network).mint_token(&mut rand::rng()));
    user.import_tokens(tokens.collect()).unwrap();
}

/// Lets `user` poll until the messages that it queues by itself are saved. Returns their number.
async fn go_online(network: &TestNetwork, user: &User) -> usize {
    skip_days(network, 0).await;
    user.run_poll(Full).await;
    let message_count = user.list_outbox().unwrap().len();
    refill_tokens(network, user, 2 * message_count);
    sleep(HOUR / 4).await;
    network.publish_directory(&[]);
    user.run_poll(Full).await;
    assert_eq!(user.list_outbox().unwrap(), []);
    user.suspend();
    message_count
}

/// Lets the users take turns until neither sends anything.
pub async fn exchange_messages(network: &TestNetwork, users: [&User; 2]) {
    for _ in 0..8 {
        if go_online(network, users[0]).await + go_online(network, users[1]).await == 0 {
            return;
        }
    }
    panic!("the automatic messages do not end");
}

async fn save_text(network: &TestNetwork, user: &User, contact: &str, text: &str) {
    refill_tokens(network, user, text.len().div_ceil(1024));
    assert_eq!(user.send(contact, text.as_bytes(), TIMEOUT).await.unwrap().status, SendStatus::Saved);
}

#[tokio::test(start_paused = true)]
async fn a_shutdown_of_both_sides_loses_nothing_whichever_returns_first() {
    for (day_count, return_gap) in [(10, 0), (30, 0), (12, 18)] {
        let (network, alice, bob) = create_mutual_contacts();
        let texts = ["first".to_owned(), pad_text("long"), "last".to_owned()];
        for text in &texts {
            alice.save_text("bob", text).await;
        }
        bob.save_text("alice", "crossing").await;
        skip_days(&network, day_count).await;
        // If Alice returns much later, this report expires too.
        assert_eq!(go_online(&network, &bob).await, 1);
        skip_days(&network, return_gap).await;
        exchange_messages(&network, [&alice, &bob]).await;
        assert_eq!(bob.list_received_texts(), texts, "day_count={day_count}");
        assert_eq!(alice.list_received_texts(), ["crossing"], "day_count={day_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn two_followers_recover_from_a_shutdown() {
    let (network, alice, bob) = create_mutual_contacts();
    alice.save_text("bob", "text").await;
    network.lock().faults.is_device_offline = true;
    let end_shutdown = async {
        skip_days(&network, 0).await;
        network.lock().faults.is_device_offline = false;
        [&alice, &bob].into_iter().for_each(|user| refill_tokens(&network, user, 4));
        for _ in 0..60 {
            sleep(Duration::from_mins(1)).await;
            network.publish_directory(&[]);
        }
    };
    let mut followers = std::pin::pin!(async { tokio::join!(alice.follow(), bob.follow()) });
    timeout(TIMEOUT, &mut followers).await.unwrap_err();
    // The followers are suspended meanwhile, like the apps of phones.
    sleep(20 * DAY).await;
    tokio::select! {
        results = followers => panic!("the followers ended: {results:?}"),
        () = end_shutdown => {}
    }
    assert_eq!(bob.list_received_texts(), ["text"]);
}

#[tokio::test(start_paused = true)]
async fn the_messages_that_an_interrupted_catch_up_left_to_expire_arrive_when_their_sender_returns() {
    let (network, alice, bob) = create_mutual_contacts();
    // With four relays per class, most holders are deferred.
    let genesis_directory = network.lock().nodes.directory.clone();
    let mut relays = network.genesis.directory.relays.clone();
    relays.retain(|relay| !genesis_directory.get_active_relays(relay.class)[..4].contains(&relay.index));
    let directory = network.publish_directory(&Vec::from_iter(relays.iter().map(|relay| relay.index)));
    [&alice, &bob].iter().for_each(|user| user.import_directory(&directory.encode_file()).unwrap());
    skip_days(&network, 9).await;
    exchange_messages(&network, [&alice, &bob]).await;
    for day in 0..7 {
        save_text(&network, &alice, "bob", &day.to_string()).await;
        alice.suspend();
        skip_days(&network, 1).await;
    }
    timeout(Duration::from_secs(5), bob.run_poll(Full)).await.unwrap_err();
    bob.suspend();
    let delivered_count = bob.list_received_texts().len();
    assert!((1..7).contains(&delivered_count), "the poll was not interrupted: delivered_count={delivered_count}");
    skip_days(&network, 9).await;
    go_online(&network, &bob).await;
    assert_eq!(bob.list_received_texts().len(), delivered_count);
    assert_eq!(go_online(&network, &alice).await, 7 - delivered_count + 1, "expected the repeats and one report");
    exchange_messages(&network, [&bob, &alice]).await;
    let sent_texts =
        alice.list_history(None).unwrap().into_iter().map(|message| String::from_utf8(message.body).unwrap());
    assert_eq!(bob.list_received_texts(), Vec::from_iter(sent_texts));
}

#[tokio::test(start_paused = true)]
async fn a_backlog_with_more_gaps_than_a_header_lists_is_repeated_whole() {
    let (network, alice, bob) = create_mutual_contacts();
    let texts = Vec::from_iter((0..240).map(|index| index.to_string()));
    for (index, text) in texts.iter().enumerate() {
        alice.save_text("bob", text).await;
        if index % 2 == 1 {
            bob.run_poll(Routine).await;
        }
        network.lock().nodes.fragments.clear();
    }
    skip_days(&network, 10).await;
    exchange_messages(&network, [&bob, &alice]).await;
    assert_eq!(bob.list_received_texts(), texts);
}

#[tokio::test(start_paused = true)]
async fn only_named_and_unblocked_contacts_of_a_reporting_identity_get_a_report() {
    for (state, expected_count) in [("named", 1), ("stranger", 0), ("blocked", 0), ("second", 0), ("enabled", 1)] {
        let (network, alice, bob) = create_conversation();
        let mailbox = ["second", "enabled"].contains(&state).then_some("second");
        if let Some(name) = mailbox {
            alice.add_contact("bob", &bob.create_mailbox(name).unwrap()).unwrap();
        }
        alice.save_text("bob", "first").await;
        bob.run_poll(Full).await;
        if state != "stranger" {
            bob.add_contact_to_mailbox("alice", &alice.get_link(None).unwrap(), mailbox).unwrap();
        }
        match state {
            "blocked" => bob.block_contact("alice").unwrap(),
            "enabled" => bob.set_automatic_reports("second", true).unwrap(),
            _ => {}
        }
        alice.save_text("bob", "expires").await;
        skip_days(&network, 10).await;
        assert_eq!(go_online(&network, &bob).await, expected_count, "state={state}");
        if state == "stranger" {
            go_online(&network, &alice).await;
            assert_eq!(go_online(&network, &bob).await, 0, "a stranger's report was answered");
        }
        if state != "blocked" {
            // Any message tells the sender what has expired.
            save_text(&network, &bob, &bob.list_contacts().unwrap()[0].name, "reply").await;
            exchange_messages(&network, [&alice, &bob]).await;
            assert_eq!(bob.list_received_texts(), ["first", "expires"], "state={state}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_that_polls_within_the_retention_sends_no_report() {
    let (network, _alice, bob) = create_mutual_contacts();
    for _ in 0..3 {
        skip_days(&network, 7).await;
        assert_eq!(go_online(&network, &bob).await, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_follower_sends_no_report_if_the_retention_is_shorter_than_its_usual_rounds() {
    let epoch_duration = Duration::from_secs(6);
    let calendar = Calendar::new(Timestamp(0), epoch_duration.as_millis() as u64);
    let network = TestNetwork::with_parameters(|parameters| {
        *parameters = Parameters { group_count: 128, preference_list_length: 10, ..Parameters::new(calendar) };
    });
    let (alice, bob) = (User::new(&network, 1), User::new(&network, 2));
    bob.add_contact("alice", &alice.get_link(None).unwrap()).unwrap();
    let publish_directories = async {
        for _ in 0..40 {
            network.publish_directory(&[]);
            sleep(epoch_duration / 2).await;
        }
    };
    tokio::select! {
        result = bob.follow() => panic!("the follower ended: {result:?}"),
        () = publish_directories => {}
    }
    assert_eq!(bob.list_outbox().unwrap(), []);
    assert!(network.lock().nodes.fragments.values().all(Vec::is_empty));
}

/// The report is from an old copy of Bob's store, as a thief could write it.
#[tokio::test(start_paused = true)]
async fn a_report_exports_nothing_that_was_confirmed_is_too_old_or_was_sent_by_another_store() {
    for case in ["confirmed", "too old", "restored sender", "control"] {
        let (network, mut alice, bob) = create_mutual_contacts();
        let thief = bob.copy_identity(3);
        alice.save_text("bob", "secret").await;
        bob.run_poll(Full).await;
        if case == "restored sender" {
            alice = alice.restore_identity(4);
            alice.confirm_contact_list().unwrap();
        } else if case == "confirmed" {
            bob.save_text("alice", "reply").await;
            alice.run_poll(Full).await;
        }
        skip_days(&network, if case == "too old" { 40 } else { 10 }).await;
        exchange_messages(&network, [&thief, &alice]).await;
        assert_eq!(thief.list_received_texts().len(), usize::from(case == "control"), "case={case}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_expired_message_is_not_repeated_to_another_route_or_generation() {
    for is_recovered in [false, true] {
        let (network, alice, mut bob, code) = create_recoverable_contacts();
        alice.save_text("bob", "secret").await;
        network.lock().nodes.fragments.clear();
        match is_recovered {
            true => bob = bob.recover_identity(&code, 3).await,
            false => drop(move_alice(&bob, "new").await),
        }
        alice.run_poll(Full).await;
        skip_days(&network, 10).await;
        exchange_messages(&network, [&bob, &alice]).await;
        assert_eq!((bob.list_received_texts().len(), list_delivery_states(&alice)), (0, vec![FormerMailbox]));
    }
}

#[tokio::test(start_paused = true)]
async fn an_announcement_is_repeated_once_per_retention_until_the_contact_writes_to_the_new_route() {
    let (network, alice, bob) = create_mutual_contacts();
    let link = move_alice(&bob, "new").await;
    let mut announcement_counts = Vec::new();
    for _ in 0..6 {
        take_envelopes(&network);
        skip_days(&network, 3).await;
        announcement_counts.push(go_online(&network, &bob).await);
    }
    assert_eq!(announcement_counts, [0, 0, 1, 0, 0, 1]);
    exchange_messages(&network, [&alice, &bob]).await;
    assert!(writes_to(&alice, "bob", &link));
    for _ in 0..4 {
        skip_days(&network, 3).await;
        assert_eq!(go_online(&network, &bob).await, 0);
    }
}

/// Each user writes and polls on random days, and both are online again at most 30 days after the first message.
#[tokio::test(start_paused = true)]
async fn every_message_arrives_once_and_in_order_after_any_absences() {
    for seed in 0..SCENARIO_COUNT {
        let mut rng = StdRng::seed_from_u64(seed);
        let (network, alice, bob) = create_mutual_contacts();
        let (users, names) = ([&alice, &bob], ["bob", "alice"]);
        let (events, mut texts) = (users.map(|user| user.record_events()), [Vec::new(), Vec::new()]);
        let (mut day, online_ratios) = (0, [(); 2].map(|()| rng.random_range(0.05..0.9)));
        skip_days(&network, 0).await;
        while day < 30 {
            for index in 0..2 {
                if rng.random_bool(if day == 0 { 1.0 } else { 0.3 }) {
                    let text = format!("{day:width$}", width = if rng.random_ratio(1, 4) { 1500 } else { 1 });
                    match rng.random_ratio(3, 4) {
                        true => save_text(&network, users[index], names[index], &text).await,
                        false => drop(users[index].enqueue_message(names[index], text.as_bytes()).unwrap()),
                    }
                    texts[index].push(text);
                }
                match (rng.random_bool(online_ratios[index]), rng.random_ratio(1, 3)) {
                    (true, true) => {
                        let duration = Duration::from_millis(rng.random_range(100..3000));
                        timeout(duration, users[index].run_poll(Full)).await.ok();
                    }
                    (true, false) => drop(go_online(&network, users[index]).await),
                    _ => {}
                }
                users[index].suspend();
            }
            let max_day_count = if rng.random_ratio(1, 4) { 20 } else { 4 };
            let day_count = rng.random_range(1..=max_day_count).min(30 - day);
            skip_days(&network, day_count).await;
            day += day_count;
        }
        exchange_messages(&network, if rng.random() { users } else { [&bob, &alice] }).await;
        for index in 0..2 {
            assert_eq!(users[1 - index].list_received_texts(), texts[index], "seed={seed}, index={index}");
            let delivery_count =
                events[1 - index].try_iter().filter(|event| matches!(event, Event::Delivered(_))).count();
            assert_eq!(delivery_count, texts[index].len(), "seed={seed}, index={index}");
        }
        save_text(&network, &bob, "alice", "last").await;
        assert_eq!(go_online(&network, &alice).await, 0, "seed={seed}");
        assert!(list_delivery_states(&alice).iter().all(|state| *state == Confirmed), "seed={seed}");
    }
}

/// The backup is from the minutes between the report that requested a repeat and the save of that repeat.
#[tokio::test(start_paused = true)]
async fn a_restored_sender_does_not_send_the_queued_repeat_of_an_expired_message() {
    let (network, alice, bob) = create_mutual_contacts();
    let thief = bob.copy_identity(3);
    alice.save_text("bob", "secret").await;
    skip_days(&network, 10).await;
    go_online(&network, &bob).await;
    alice.run_poll(Full).await;
    assert_eq!(alice.list_outbox().unwrap().len(), 2, "expected the repeat and one report");
    let restored_alice = alice.restore_identity(4);
    exchange_messages(&network, [&alice, &bob]).await;
    save_text(&network, &bob, "alice", "reply").await;
    go_online(&network, &alice).await;
    assert_eq!(list_delivery_states(&alice), [Confirmed]);

    skip_days(&network, 10).await;
    restored_alice.confirm_contact_list().unwrap();
    exchange_messages(&network, [&restored_alice, &thief]).await;
    assert_eq!(thief.list_received_texts(), [""; 0]);
}

/// Alice has answered a stranger, whose link then replaces the wrong one that she had for Bob.
#[tokio::test(start_paused = true)]
async fn an_expired_message_of_a_merged_conversation_is_repeated() {
    let (network, alice, bob) = create_mutual_contacts();
    alice.add_contact("bob", &User::new(&network, 3).get_link(None).unwrap()).unwrap();
    bob.save_text("alice", "question").await;
    alice.save_text(&receive_message(&alice).await.contact, "answer").await;
    alice.add_contact("bob", &bob.get_link(None).unwrap()).unwrap();
    skip_days(&network, 10).await;
    exchange_messages(&network, [&bob, &alice]).await;
    assert_eq!(bob.list_received_texts(), ["answer"]);
}

/// The shutdown starts on the last day of the retention at the latest. Neither identity sends a report.
#[tokio::test(start_paused = true)]
async fn a_shutdown_loses_no_message_between_a_pseudonym_and_a_tip_line() {
    for return_day in [10, 30, 31, 37] {
        let network = TestNetwork::new();
        let (source, newsroom) = (User::new(&network, 1), User::new(&network, 2));
        newsroom.create_mailbox("tips").unwrap();
        source.add_contact("newsroom", &newsroom.publish_mailbox("tips").unwrap()).unwrap();
        source.save_text("newsroom", "first tip").await;
        let name = receive_message(&newsroom).await.contact;
        source.save_text("newsroom", "second tip").await;
        newsroom.save_text(&name, "answer").await;
        skip_days(&network, return_day).await;
        let context = format!("return_day={return_day}");
        for user in [&source, &newsroom] {
            assert_eq!(go_online(&network, user).await, 0, "a message shows the return: {context}");
        }
        for _ in return_day..38 {
            skip_days(&network, 1).await;
            exchange_messages(&network, [&source, &newsroom]).await;
        }
        assert_eq!(newsroom.list_received_texts(), ["first tip", "second tip"], "{context}");
        assert_eq!(source.list_received_texts(), ["answer"], "{context}");
    }
}

#[tokio::test(start_paused = true)]
async fn each_unconfirmed_message_has_one_final_repeat_and_two_identities_use_different_days() {
    let network = TestNetwork::new();
    let source = User::new(&network, 1);
    for (name, seed) in [("first", 2), ("second", 3)] {
        source.add_contact(name, &User::new(&network, seed).publish_mailbox("default").unwrap()).unwrap();
        source.save_text(name, "tip").await;
    }
    let mut repeat_days = Vec::new();
    for day in 1..=45 {
        skip_days(&network, 1).await;
        repeat_days.extend(std::iter::repeat_n(day, go_online(&network, &source).await));
    }
    assert!(matches!(repeat_days[..], [30..=31, 31..=32]) && repeat_days[0] < repeat_days[1], "{repeat_days:?}");
}

#[tokio::test(start_paused = true)]
async fn a_final_repeat_delivers_no_message_that_a_block_has_discarded() {
    let (network, alice, bob) = create_mutual_contacts();
    bob.block_contact("alice").unwrap();
    alice.save_text("bob", "discarded").await;
    bob.run_poll(Full).await;
    bob.unblock_contact("alice").unwrap();
    let mut repeat_count = 0;
    for _ in 0..7 {
        skip_days(&network, 5).await;
        repeat_count += go_online(&network, &alice).await;
        go_online(&network, &bob).await;
    }
    assert_eq!((repeat_count, bob.list_received_texts()), (1, Vec::new()));
}
