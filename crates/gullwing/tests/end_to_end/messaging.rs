//! Conversations on a healthy network.

use std::collections::BTreeSet;

use base64::prelude::{BASE64_STANDARD, Engine as _};

use crate::harness::{BackgroundProcess, TestNetwork, build_command, parse_records, run_with_input, wait_until};

#[test]
fn delivers_once_then_erases_and_receipts_every_fragment() {
    let network = TestNetwork::start(&[]);
    let (alice, bob) = network.create_contacts();
    let holders = alice.send_text("bob", "hello");
    assert_eq!(holders.iter().collect::<BTreeSet<_>>().len(), 5);
    assert!(holders.iter().all(|&id| network.get_relay_metric(id, "stored_fragments") == 1));

    let records = bob.run_command(&["receive"]);
    assert_eq!(records.len(), 1);
    assert_eq!([&records[0]["status"], &records[0]["from"], &records[0]["text"]], ["delivered", "alice", "hello"]);
    assert_eq!(records[0]["id"], alice.run_command(&["history"])[0]["id"]);
    wait_until("the fragments are erased", || network.sum_relay_metric("stored_fragments") == 0);
    wait_until("each index has a receipt", || network.sum_relay_metric("stored_receipts") == 5);
    assert!(bob.run_command(&["receive"]).is_empty());
    assert_eq!(bob.list_received_texts(), ["hello"]);
}

#[test]
fn lets_a_recipient_reply_to_a_stranger() {
    let network = TestNetwork::start(&[]);
    let (alice, bob) = (network.create_client("alice"), network.create_client("bob"));
    alice.add_contact(&bob);
    alice.send_text("bob", "first contact");
    let records = bob.run_command(&["receive"]);
    bob.send_text(records[0]["from"].as_str().unwrap(), "answer");
    let records = alice.run_command(&["receive"]);
    assert_eq!([&records[0]["from"], &records[0]["text"]], ["bob", "answer"]);
}

#[test]
fn delivers_the_largest_binary_message_from_stdin() {
    let network = TestNetwork::start(&[]);
    let (alice, bob) = network.create_contacts();
    let body: Vec<u8> = (0..64 << 10).map(|_| rand::random()).collect();
    parse_records(&run_with_input(&mut alice.build_command(&["send", "bob"]), &body), 0);
    assert_eq!(bob.run_command(&["receive"])[0]["base64"], BASE64_STANDARD.encode(body));
}

#[test]
fn follows_across_a_rollover_while_another_process_sends() {
    let network = TestNetwork::start(&["--epoch-seconds", "15"]);
    let (alice, bob) = network.create_contacts();
    let mut follower = BackgroundProcess::spawn(&mut bob.build_command(&["receive", "--follow"]));
    for text in ["before", "after"] {
        network.wait_for_epoch(network.get_epoch() + u32::from(text == "after"));
        alice.send_text("bob", text);
        let delivery = std::iter::repeat_with(|| follower.read_record()).find(|record| record["status"] == "delivered");
        assert_eq!(delivery.unwrap()["text"], text);
        bob.send_text("alice", text);
    }
    assert_eq!(follower.terminate(), Some(0));
    assert_eq!(alice.receive_texts(), ["before", "after"]);
}

#[test]
fn prints_a_hostile_message_as_quoted_text_and_stores_it_encrypted() {
    let network = TestNetwork::start(&[]);
    let (alice, bob) = network.create_contacts();
    alice.send_text("bob", "confidential\x1b[2J\nFrom editor");
    let output = build_command().arg("--data-dir").arg(&bob.data_directory).arg("receive").output().unwrap();
    let text = String::from_utf8(output.stdout).unwrap();
    assert_eq!(text.lines().skip(1).collect::<Vec<_>>(), [r"  | confidential\u{1b}[2J", "  | From editor"]);
    for entry in std::fs::read_dir(&bob.data_directory).unwrap() {
        let content = String::from_utf8_lossy(&std::fs::read(entry.unwrap().path()).unwrap()).into_owned();
        assert!(!content.contains("confidential") && !content.contains("alice"));
    }
}
