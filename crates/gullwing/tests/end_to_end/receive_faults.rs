//! Reception after the loss of relays, the death of the recipient, or a long absence.

use std::process::Stdio;
use std::time::{Duration, Instant};

use futures::{StreamExt as _, stream};
use gullwing::provision::Role;
use gullwing_client::{PollMode, SendStatus};
use gullwing_protocol::signature::NodeId;

use crate::harness::{BackgroundProcess, TestClient, TestNetwork, parse_records, wait_until};

/// Sends `message_count` distinct messages to `bob`, and returns them in ascending order.
fn send_backlog(sender: &TestClient, message_count: usize) -> Vec<String> {
    let texts: Vec<_> = (0..message_count).map(|index| format!("message {index:05}")).collect();
    sender.use_library(async |client| {
        client.prefetch_tokens(message_count).await.unwrap();
        let send = async |text: &String| {
            let report = client.send("bob", text.as_bytes(), Duration::from_secs(120)).await.unwrap();
            assert_eq!(report.status, SendStatus::Saved, "{:?}", report.pending_reason);
        };
        stream::iter(&texts).for_each_concurrent(16, send).await;
    });
    texts
}

fn sort_texts(mut texts: Vec<String>) -> Vec<String> {
    texts.sort();
    texts
}

/// Kills every relay that has a fragment, spare copies included, except `survivors`. Returns their number.
fn kill_other_holders(network: &mut TestNetwork, survivors: &[NodeId]) -> usize {
    // Without validators, the directory keeps listing the dead relays.
    network.kill_nodes(&network.list_ids(Role::Validator));
    let mut holders = network.list_ids(Role::Relay);
    holders.retain(|&id| !survivors.contains(&id) && network.get_relay_metric(id, "stored_fragments") > 0);
    network.kill_nodes(&holders);
    holders.len()
}

fn check_coding_threshold(required_count: usize, fragment_count: usize) {
    let mut network = TestNetwork::start(&["-k", &required_count.to_string(), "-n", &fragment_count.to_string()]);
    let (alice, bob) = network.create_contacts();
    let holders = alice.send_text("bob", "hello");
    assert_eq!(holders.len(), fragment_count);
    let killed_count = kill_other_holders(&mut network, &holders[fragment_count - (required_count - 1)..]);
    let records = parse_records(&bob.get_output(&["receive"]), 3);
    assert_eq!(records.len(), 1);
    assert_eq!(records[0]["status"], "pending");
    assert_eq!(records[0]["available_count"], required_count - 1);
    assert!(bob.list_received_texts().is_empty());

    network.restart_nodes(&holders[..1]);
    // The poll is incomplete if the relays that are still down could hold another message.
    let records = parse_records(&bob.get_output(&["receive"]), if killed_count > required_count { 3 } else { 0 });
    assert_eq!(records.iter().map(|record| &record["text"]).collect::<Vec<_>>(), ["hello"]);
}

#[test]
fn needs_exactly_3_of_5_holders() {
    check_coding_threshold(3, 5);
}

#[test]
fn needs_exactly_2_of_4_holders() {
    check_coding_threshold(2, 4);
}

#[test]
fn needs_exactly_4_of_7_holders() {
    check_coding_threshold(4, 7);
}

#[test]
fn routine_polls_and_subscriptions_find_a_message_that_was_saved_while_the_first_five_relays_restarted() {
    let mut network = TestNetwork::start(&["--relays", "30"]);
    let (alice, bob) = network.create_contacts();
    let first_choices = network.get_preference_list(&bob)[..5].to_vec();
    let mut send_during_restart = |text| {
        network.kill_nodes(&first_choices);
        alice.send_text("bob", text);
        network.restart_nodes(&first_choices);
    };
    send_during_restart("polled");
    let report = bob.use_library(async |client| client.poll(PollMode::Routine, Duration::from_secs(60)).await);
    assert_eq!(report.unwrap().delivered.len(), 1);

    send_during_restart("followed");
    let follower = BackgroundProcess::spawn(&mut bob.build_command(&["receive", "--follow"]));
    assert_eq!(follower.read_record()["text"], "followed");
}

#[test]
fn keeps_each_message_once_when_the_recipient_is_killed_repeatedly() {
    const ROUND_COUNT: u32 = 40;
    let network = TestNetwork::start(&[]);
    let (alice, bob) = network.create_contacts();
    let mut expected_texts = send_backlog(&alice, 20);
    let start = Instant::now();
    bob.receive_texts();
    let receive_duration = start.elapsed();

    let mut interrupted_count = 0;
    for round in 0..ROUND_COUNT {
        expected_texts.extend(send_backlog(&alice, 20));
        let mut process = bob.build_command(&["receive"]).stdout(Stdio::null()).spawn().unwrap();
        std::thread::sleep(receive_duration * round / ROUND_COUNT);
        process.kill().unwrap();
        interrupted_count += u32::from(!process.wait().unwrap().success());
    }
    assert!(interrupted_count > 0);
    bob.receive_texts();
    assert_eq!(sort_texts(bob.list_received_texts()), sort_texts(expected_texts));
    wait_until("the fragments are erased", || network.sum_relay_metric("stored_fragments") == 0);
}

#[test]
fn delivers_everything_after_seven_epochs_offline() {
    let network = TestNetwork::start(&["--epoch-seconds", "15"]);
    let (alice, bob) = network.create_contacts();
    let first_epoch = network.get_epoch() + 1;
    let texts: Vec<_> = (0..=7).map(|offset| format!("epoch {offset}")).collect();
    for (offset, text) in (0..).zip(&texts) {
        network.wait_for_epoch(first_epoch + offset);
        alice.send_text("bob", text);
    }
    assert_eq!(bob.receive_texts(), texts);
}

#[test]
fn pages_a_backlog_of_10000_messages() {
    let network = TestNetwork::start(&[]);
    let (alice, bob) = network.create_contacts();
    let expected_texts = send_backlog(&alice, 10_000);
    let texts = sort_texts(bob.receive_texts());
    assert_eq!(texts.len(), expected_texts.len());
    assert_eq!(texts, expected_texts);
    wait_until("the fragments are erased", || network.sum_relay_metric("stored_fragments") == 0);
}
