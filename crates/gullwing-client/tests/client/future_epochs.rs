//! Sends while the relays' clocks and the device's disagree, or share an error, and no new directory arrives.

use std::time::Duration;

use gullwing_client::PollMode::Full;
use gullwing_client::SendStatus;
use tokio::time::{sleep, timeout};

use crate::groups::{create_team, list_team_texts, poll_users, write_to_team};
use crate::network::{DAY, HOUR, TestNetwork};
use crate::user::{TIMEOUT, User, create_conversation};

fn set_clock_advance(network: &TestNetwork, advance: Duration) {
    let faults = &mut network.lock().faults;
    faults.clock_advances = network.genesis.directory.relays.iter().map(|relay| (relay.index, advance)).collect();
    faults.storage_clock_advance = advance;
}

/// Sends a text after a restart with a clock that is five days ahead, and asserts that it stays pending.
async fn send_with_shared_error(sender: &User) {
    let sender = sender.restart_with_clock_advance(5 * DAY);
    sender.mint_tokens(1);
    assert_eq!(sender.send("bob", b"hello", TIMEOUT).await.unwrap().status, SendStatus::Pending);
}

#[tokio::test(start_paused = true)]
async fn a_wrong_clock_of_all_relays_saves_no_message_under_a_future_epoch() {
    let (network, alice, bob) = create_conversation();
    set_clock_advance(&network, 5 * DAY);
    alice.mint_tokens(3);
    let report = alice.send("bob", b"hello", TIMEOUT).await.unwrap();
    assert_eq!(report.status, SendStatus::Pending);
    assert!(report.pending_reason.as_ref().unwrap().contains("no validator confirms"), "{report:?}");
    set_clock_advance(&network, Duration::ZERO);
    alice.suspend();
    alice.run_poll(Full).await;
    assert!(alice.list_outbox().unwrap().is_empty());
    assert_eq!(bob.receive_texts(Full).await, ["hello"]);

    sleep(5 * DAY).await;
    network.publish_directory(&[]);
    bob.run_poll(Full).await;
    assert_eq!((bob.list_received_texts().len(), network.lock().nodes.count_fragments()), (1, 0));
}

#[tokio::test(start_paused = true)]
async fn repeats_a_message_that_was_put_while_the_device_shared_the_wrong_clock() {
    for is_following in [false, true] {
        let (network, alice, bob) = create_conversation();
        set_clock_advance(&network, 5 * DAY);
        send_with_shared_error(&alice).await;
        set_clock_advance(&network, Duration::ZERO);
        alice.mint_tokens(1);
        match is_following {
            true => drop(timeout(HOUR / 4, alice.follow()).await),
            false => drop(alice.poll(Full, HOUR).await.unwrap()),
        }
        assert_eq!(bob.receive_texts(Full).await, ["hello"], "is_following={is_following}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_device_clock_blocks_no_message_during_an_outage_of_the_validators() {
    let (_network, alice, bob) = create_conversation();
    let alice = alice.restart_with_clock_delay(3 * DAY);
    sleep(2 * DAY).await;
    alice.save_text("bob", "hello").await;
    assert_eq!(bob.receive_texts(Full).await, ["hello"]);
}

#[tokio::test(start_paused = true)]
async fn an_outage_of_the_validators_leaves_a_message_pending_only_after_a_reboot() {
    for (has_rebooted, has_polled) in itertools::iproduct!([false, true], [false, true]) {
        let (network, alice, bob) = create_conversation();
        match has_polled {
            true => drop(alice.run_poll(Full).await),
            false => drop(alice.save_text("bob", "first").await),
        }
        alice.suspend();
        sleep(2 * DAY).await;
        let alice = match has_rebooted {
            // This clock has no boot time.
            true => alice.restart_with_clock_advance(Duration::ZERO),
            false => User::open(&network, alice.store.clone(), 3),
        };
        alice.mint_tokens(1);
        let status = alice.send("bob", b"hello", TIMEOUT).await.unwrap().status;
        assert_eq!(status == SendStatus::Pending, has_rebooted, "has_polled={has_polled}");
        assert!(bob.receive_texts(Full).await.contains(&"hello".into()));
        network.publish_directory(&[]);
        alice.retry_outbox(TIMEOUT).await.unwrap();
        assert!(alice.list_outbox().unwrap().is_empty(), "has_rebooted={has_rebooted}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_message_that_awaits_the_validators_costs_no_token_a_day() {
    let (network, alice, bob) = create_conversation();
    alice.suspend();
    sleep(DAY).await;
    // This clock has no boot time.
    let alice = alice.restart_with_clock_advance(Duration::ZERO);
    alice.mint_tokens(5);
    assert_eq!(alice.send("bob", b"hello", TIMEOUT).await.unwrap().status, SendStatus::Pending);
    let token_count = alice.count_tokens().unwrap();
    for day in 1..=3 {
        sleep(DAY).await;
        alice.retry_outbox(TIMEOUT).await.unwrap();
        assert_eq!(alice.count_tokens().unwrap(), token_count, "day={day}");
    }
    network.publish_directory(&[]);
    alice.retry_outbox(TIMEOUT).await.unwrap();
    assert!(alice.list_outbox().unwrap().is_empty());
    assert_eq!(bob.receive_texts(Full).await, ["hello"]);
}

#[tokio::test(start_paused = true)]
async fn an_announcement_that_awaits_the_validators_holds_no_later_one() {
    let (_network, alice, bob) = crate::user::create_mutual_contacts();
    alice.suspend();
    sleep(DAY).await;
    // This clock has no boot time.
    let alice = alice.restart_with_clock_advance(Duration::ZERO);
    alice.mint_tokens(10);
    for name in ["second", "third"] {
        let link = alice.create_mailbox(name).unwrap();
        alice.move_contact("bob", name).unwrap();
        alice.send_move_notices(TIMEOUT).await.unwrap();
        bob.run_poll(Full).await;
        assert!(crate::moves::writes_to(&bob, "alice", &link), "mailbox={name}");
        sleep(DAY).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_group_change_that_awaits_the_validators_holds_no_later_text() {
    let network = TestNetwork::new();
    let [gusta, bob, carol] = create_team(&network).await;
    gusta.suspend();
    sleep(2 * DAY).await;
    // This clock has no boot time.
    let gusta = gusta.restart_with_clock_advance(Duration::ZERO);
    gusta.remove_group_member("team", "carol", TIMEOUT).await.unwrap();
    assert_eq!(write_to_team(&gusta, "without carol").await, 0);
    poll_users(&[&bob, &carol]).await;
    assert_eq!([&bob, &carol].map(list_team_texts), [vec!["without carol"], vec![]]);
    network.publish_directory(&[]);
    gusta.retry_outbox(TIMEOUT).await.unwrap();
    assert!(gusta.list_outbox().unwrap().is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_message_whose_sender_shared_the_wrong_clock_and_stays_offline_arrives_in_its_epoch() {
    let (network, alice, bob) = create_conversation();
    set_clock_advance(&network, 5 * DAY);
    send_with_shared_error(&alice).await;
    set_clock_advance(&network, Duration::ZERO);
    for day in 0..=5 {
        network.publish_directory(&[]);
        assert_eq!(bob.receive_texts(Full).await.len(), usize::from(day == 5), "day={day}");
        sleep(DAY).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_wrong_clock_that_the_sender_shares_with_the_relays_hides_no_saved_message() {
    let (network, alice, bob) = create_conversation();
    set_clock_advance(&network, 5 * DAY);
    let alice = alice.restart_with_clock_advance(5 * DAY);
    alice.mint_tokens(1);
    let is_saved = alice.send("bob", b"hello", TIMEOUT).await.unwrap().status == SendStatus::Saved;
    set_clock_advance(&network, Duration::ZERO);
    network.publish_directory(&[]);
    let report = bob.run_poll(Full).await;
    assert!(
        !(is_saved && report.is_complete && report.delivered.is_empty()),
        "a complete poll has missed a saved message"
    );
}
