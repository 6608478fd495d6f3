//! Attempts to send that overlap other changes of the outbox, the contact or the directory.

use std::time::Duration;

use gullwing_client::PollMode::Full;
use gullwing_client::{Event, SendOptions, SendStatus};
use gullwing_protocol::directory::RelayIndex;
use tokio::time::{sleep, timeout};

use crate::network::{DAY, FIRST_EPOCH, HOUR, TestNetwork};
use crate::user::{TIMEOUT, User, create_conversation, create_mutual_contacts};

/// Long enough for a seal and the acknowledgements of the relays that answer.
const SHORT_TIMEOUT: Duration = Duration::from_secs(5);

/// Makes Bob's storage relays silent, except for `answering_count` of them.
pub async fn silence_storage_relays(network: &TestNetwork, alice: &User, bob: &User, answering_count: usize) {
    let holders = alice.save_text("bob", "first").await;
    assert_eq!(bob.receive_texts(Full).await, ["first"]);
    let directory = network.lock().nodes.directory.clone();
    let entries = directory.directory().relays.iter().filter(|relay| relay.class.phase == FIRST_EPOCH.phase());
    let mut relays = Vec::from_iter(entries.map(|relay| relay.index));
    relays.retain(|relay| !holders[..answering_count].contains(relay));
    network.set_silent_relays(&relays);
}

#[tokio::test(start_paused = true)]
async fn a_sealed_pending_message_goes_only_to_the_link_that_replaced_its_recipient() {
    let (network, alice, lost_phone) = create_conversation();
    silence_storage_relays(&network, &alice, &lost_phone, 0).await;
    alice.mint_tokens(2);
    assert_eq!(alice.send("bob", b"secret", SHORT_TIMEOUT).await.unwrap().status, SendStatus::Pending);
    assert_eq!(alice.count_tokens().unwrap(), 1);
    let new_phone = User::new(&network, 3);
    alice.add_contact("bob", &new_phone.get_link(None).unwrap()).unwrap();
    network.set_silent_relays(&[]);
    alice.run_poll(Full).await;
    assert_eq!(lost_phone.receive_texts(Full).await, [""; 0]);
    assert_eq!(new_phone.receive_texts(Full).await, ["secret"]);
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Writer {
    Delete,
    Clear,
    Block,
    Remove,
    Replace,
    Retry,
}

/// Another process changes the outbox at each point of an attempt. The network's events are 25 ms or more apart.
#[tokio::test(start_paused = true)]
async fn an_attempt_commits_only_against_the_state_that_it_read() {
    use Writer::*;
    for writer in [Delete, Clear, Block, Remove, Replace, Retry] {
        for delay_ms in (10..700).step_by(25) {
            let case = format!("writer={writer:?}, delay_ms={delay_ms}");
            let (network, alice, bob) = create_conversation();
            let (other_process, new_phone) = (User::open(&network, alice.store.clone(), 3), User::new(&network, 4));
            alice.mint_tokens(3);
            alice.open_event_log().unwrap();
            let id = alice.enqueue_message("bob", b"text").unwrap();
            let run_writer = async {
                sleep(Duration::from_millis(delay_ms)).await;
                let sealed_count = 3 - alice.count_tokens().unwrap();
                match writer {
                    Delete => other_process.delete_message(id).unwrap(),
                    Clear => _ = other_process.delete_conversation("bob").unwrap(),
                    Block => other_process.block_contact("bob").unwrap(),
                    Remove => other_process.remove_contact("bob").unwrap(),
                    Replace => other_process.add_contact("bob", &new_phone.get_link(None).unwrap()).unwrap(),
                    Retry => _ = other_process.retry_outbox(TIMEOUT).await.unwrap(),
                }
                sealed_count
            };
            let (result, sealed_count) = tokio::join!(alice.transmit_message(id, TIMEOUT), run_writer);
            let was_saved_first = delay_ms > 550;
            let (spent_count, old_count) = (3 - alice.count_tokens().unwrap(), bob.receive_texts(Full).await.len());
            let new_count = new_phone.receive_texts(Full).await.len();
            assert!(alice.list_outbox().unwrap().is_empty(), "{case}");
            if writer == Retry {
                let events = alice.read_event_log(Some(0), 9).unwrap().events;
                assert!(matches!(events[..], [(_, Event::Saved(_))]), "{case}: {events:?}");
                assert_eq!((result.unwrap().status, spent_count, old_count), (SendStatus::Saved, 1, 1), "{case}");
            } else {
                assert_eq!(new_count, usize::from(writer == Replace && !was_saved_first), "{case}");
                assert_eq!(spent_count, sealed_count + new_count, "{case}");
                assert!(old_count <= sealed_count, "{case}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_send_succeeds_if_another_process_saves_it_with_the_last_token() {
    for delay_ms in (10..600).step_by(25) {
        let (network, alice, _bob) = create_conversation();
        let other_process = User::open(&network, alice.store.clone(), 3);
        alice.mint_tokens(1);
        let id = alice.enqueue_message("bob", b"text").unwrap();
        network.lock().faults.device_delay = Duration::from_millis(700);
        let retry = async {
            sleep(Duration::from_millis(delay_ms)).await;
            network.lock().faults.device_delay = Duration::ZERO;
            other_process.retry_outbox(TIMEOUT).await.unwrap();
        };
        let (result, ()) = tokio::join!(alice.resend_message(id, TIMEOUT), retry);
        assert_eq!(result.unwrap().status, SendStatus::Saved, "delay_ms={delay_ms}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_running_upload_ends_when_another_process_deletes_its_message() {
    let (network, alice, bob) = create_conversation();
    silence_storage_relays(&network, &alice, &bob, 0).await;
    alice.mint_tokens(1);
    let id = alice.enqueue_message("bob", b"text").unwrap();
    let delete_message = async {
        sleep(Duration::from_secs(1)).await;
        User::open(&network, alice.store.clone(), 3).delete_message(id).unwrap();
        sleep(Duration::from_secs(1)).await;
        network.set_silent_relays(&[]);
    };
    let (result, ()) = tokio::join!(alice.transmit_message(id, TIMEOUT), delete_message);
    sleep(TIMEOUT).await;
    assert_eq!(network.lock().nodes.count_fragments(), 0);
    result.unwrap_err();
}

#[tokio::test(start_paused = true)]
async fn a_retry_replaces_the_holders_that_have_left() {
    let (network, alice, bob) = create_conversation();
    silence_storage_relays(&network, &alice, &bob, 4).await;
    alice.mint_tokens(1);
    let report = alice.send("bob", b"text", SHORT_TIMEOUT).await.unwrap();
    assert_eq!((report.status, report.relays.len()), (SendStatus::Pending, 4));
    let directory = network.lock().nodes.directory.clone();
    let departed = Vec::from_iter(report.relays[..3].iter().map(|id| directory.find_relay(id).unwrap().index));
    network.set_silent_relays(&departed);
    network.publish_directory(&departed);
    alice.run_poll(Full).await;
    assert!(alice.list_outbox().unwrap().is_empty());
    assert_eq!(bob.receive_texts(Full).await, ["text"]);
}

#[tokio::test(start_paused = true)]
async fn the_outbox_does_not_overtake_a_waiting_move_notice() {
    for is_following in [false, true] {
        let (network, alice, bob) = create_mutual_contacts();
        alice.mint_tokens(2);
        alice.enqueue_message("bob", b"text").unwrap();
        bob.mint_tokens(1);
        bob.create_mailbox("new").unwrap();
        bob.move_contact("alice", "new").unwrap();
        bob.retry_outbox(TIMEOUT).await.unwrap();
        if is_following {
            network.lock().faults.is_device_offline = true;
            let end_outage = async {
                sleep(HOUR).await;
                network.lock().faults.is_device_offline = false;
            };
            tokio::join!(timeout(HOUR + 5 * TIMEOUT, alice.follow()), end_outage).0.unwrap_err();
        } else {
            alice.run_poll(Full).await;
        }
        let [delivery] = bob.run_poll(Full).await.delivered.try_into().unwrap();
        assert_eq!(delivery.message.mailbox, "new", "is_following={is_following}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_queued_automatic_repeat_is_not_sent_to_new_keys() {
    let (network, alice, bob) = create_mutual_contacts();
    alice.save_text("bob", "lost").await;
    network.lock().nodes.fragments.clear();
    alice.save_text("bob", "next").await;
    bob.run_poll(Full).await;
    bob.save_text("alice", "reply").await;
    alice.run_poll(Full).await;
    assert_eq!(alice.list_outbox().unwrap().len(), 1);
    let new_phone = User::new(&network, 3);
    alice.add_contact("bob", &new_phone.get_link(None).unwrap()).unwrap();
    alice.mint_tokens(1);
    sleep(HOUR).await;
    alice.run_poll(Full).await;
    assert_eq!((alice.count_tokens().unwrap(), alice.list_outbox().unwrap().len()), (1, 0));
}

#[tokio::test(start_paused = true)]
async fn an_idempotency_key_lasts_as_long_as_its_message() {
    let (network, alice, _bob) = create_conversation();
    let options = SendOptions { idempotency_key: Some("key".into()), ..SendOptions::default() };
    alice.mint_tokens(2);
    let send_text = async |timeout| alice.send_message("bob", b"text", &options, timeout).await.unwrap()[0].id;
    let id = send_text(Duration::ZERO).await;
    for _ in 0..2 {
        sleep(5 * DAY).await;
        network.publish_directory(&[]);
        alice.run_poll(Full).await;
        assert!(alice.list_outbox().unwrap().is_empty());
    }
    assert_eq!(send_text(TIMEOUT).await, id);
}

/// An unreadable entry fails any deletion that scans the whole log, which would hold the write lock for a second.
#[tokio::test(start_paused = true)]
async fn a_deletion_reads_only_the_events_since_the_previous_one() {
    let (_network, alice, _bob) = create_conversation();
    alice.open_event_log().unwrap();
    for _ in 0..3 {
        alice.save_text("bob", "text").await;
    }
    let ids = Vec::from_iter(alice.list_history(None).unwrap().iter().map(|message| message.id));
    alice.delete_message(ids[1]).unwrap();
    alice.store.write(|transaction| transaction.put_record("event_log", &1u64.to_le_bytes(), &[])).unwrap();
    alice.mint_tokens(1);
    alice.resend_message(ids[2], TIMEOUT).await.unwrap();
    assert_eq!(alice.read_event_log(Some(1), 10).unwrap().events.len(), 2);
    alice.delete_message(ids[2]).unwrap();
    assert_eq!(alice.read_event_log(Some(1), 10).unwrap().events, []);
}

#[tokio::test(start_paused = true)]
async fn a_deleted_message_leaves_no_hash_of_its_text_and_no_relays() {
    let (_network, alice, _bob) = create_conversation();
    let options = SendOptions { idempotency_key: Some("key".into()), ..SendOptions::default() };
    alice.mint_tokens(1);
    alice.open_event_log().unwrap();
    alice.send_message("bob", b"yes", &options, TIMEOUT).await.unwrap();
    alice.delete_conversation("bob").unwrap();
    let guess_text = async |text| alice.send_message("bob", text, &options, TIMEOUT).await.unwrap().remove(0).result;
    let report = guess_text(b"yes").await.unwrap();
    assert_eq!((&report, &report.relays), (&guess_text(b"no").await.unwrap(), &vec![]));
    assert_eq!(alice.read_event_log(Some(0), 9).unwrap().events, []);
}

#[tokio::test(start_paused = true)]
async fn a_removed_contact_leaves_no_relays_of_its_notices() {
    let (_network, alice, _bob) = create_conversation();
    alice.open_event_log().unwrap();
    crate::moves::retire_mailbox(&alice, "default", "new").await;
    alice.remove_contact("bob").unwrap();
    let events = alice.read_event_log(Some(0), 9).unwrap().events;
    assert!(
        matches!(&events[..], [(_, gullwing_client::Event::Saved(report))] if report.relays.is_empty()),
        "{events:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn a_retry_updates_its_directory_before_it_counts_earlier_acknowledgements() {
    let (network, alice, bob) = create_conversation();
    silence_storage_relays(&network, &alice, &bob, 4).await;
    alice.mint_tokens(1);
    let report = alice.send("bob", b"text", SHORT_TIMEOUT).await.unwrap();
    alice.suspend();
    sleep(HOUR / 4).await;
    let directory = network.lock().nodes.directory.clone();
    let departed = Vec::from_iter(report.relays[..3].iter().map(|id| directory.find_relay(id).unwrap().index));
    publish_slow_departures(&network, &departed);
    alice.retry_outbox(TIMEOUT).await.unwrap();
    assert!(alice.list_outbox().unwrap().is_empty());
    assert_eq!(bob.receive_texts(Full).await, ["text"]);
}

#[tokio::test(start_paused = true)]
async fn a_suspended_send_updates_its_directory_before_it_counts_earlier_acknowledgements() {
    let (network, alice, bob) = create_conversation();
    let holders = alice.save_text("bob", "earlier").await;
    assert_eq!(bob.receive_texts(Full).await, ["earlier"]);
    alice.mint_tokens(1);
    let mut send = std::pin::pin!(alice.send("bob", b"text", HOUR));
    while network.lock().nodes.fragments.values().flatten().count() < holders.len() {
        assert!(timeout(Duration::from_millis(1), &mut send).await.is_err());
    }
    // The last acknowledgements arrive while the send is not polled.
    sleep(HOUR / 4).await;
    publish_slow_departures(&network, &holders[..3]);
    assert_eq!(send.await.unwrap().status, SendStatus::Saved);
    assert_eq!(bob.receive_texts(Full).await, ["text"]);
}

/// Unlists `departed` in an update of every entry, whose download takes longer than a put.
fn publish_slow_departures(network: &TestNetwork, departed: &[RelayIndex]) {
    network.set_silent_relays(departed);
    network.publish_changes(|relay, time| {
        relay.updated_at = time;
        relay.activity_changes.extend(departed.contains(&relay.index).then_some(time));
    });
    network.lock().faults.byte_duration = Duration::from_micros(100);
}
