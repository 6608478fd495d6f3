//! Errors that name their cause and spend nothing.

use crate::harness::{TestClient, TestNetwork, assert_error, run_with_input};

fn count_tokens(client: &TestClient) -> usize {
    client.use_library(async |client| client.count_tokens().unwrap())
}

#[test]
fn rejects_a_mistyped_link_an_unknown_contact_and_an_oversized_message() {
    let network = TestNetwork::start(&[]);
    let (alice, bob) = network.create_contacts();
    let token_count = count_tokens(&alice);
    assert!(token_count > 0);

    let mut link = bob.get_link();
    link.replace_range(40..41, if &link[40..41] == "q" { "p" } else { "q" });
    assert_error(&alice.get_output(&["contact", "add", "carol", &link]), "checksum");
    assert_error(&alice.get_output(&["send", "carol", "hello"]), "unknown contact \"carol\"");
    let oversized = "x".repeat(65_537);
    assert_error(&alice.get_output(&["send", "bob", &oversized]), "65536");
    assert_error(&run_with_input(&mut alice.build_command(&["send", "bob"]), oversized.as_bytes()), "65536");
    assert_eq!(alice.get_output(&["send"]).status.code(), Some(2));

    assert_eq!(count_tokens(&alice), token_count);
    assert!(alice.run_command(&["outbox"]).is_empty());
    assert!(alice.run_command(&["history"]).is_empty());
    assert_eq!(network.sum_relay_metric("stored_fragments"), 0);
}

#[test]
fn keeps_the_last_tokens_when_a_voucher_cannot_pay_for_a_message() {
    let network = TestNetwork::start(&[]);
    let alice = network.create_client_with_options("alice", &["--voucher", &network.create_voucher(2)]);
    let bob = network.create_client("bob");
    alice.add_contact(&bob);
    assert_error(&alice.get_output(&["send", "bob", &"x".repeat(4000)]), "exhausted");
    alice.send_text("bob", "first");
    alice.send_text("bob", "second");
    assert_error(&alice.get_output(&["send", "bob", "third"]), "exhausted");
    assert!(alice.run_command(&["outbox"]).is_empty());

    alice.run_command(&["voucher", "add", &network.create_voucher(1)]);
    alice.send_text("bob", "fourth");
    assert_eq!(bob.receive_texts(), ["first", "second", "fourth"]);
}

#[test]
fn protects_an_existing_identity() {
    let network = TestNetwork::start(&[]);
    let alice = network.create_client("alice");
    let link = alice.get_link();
    assert_error(&alice.get_output(&["init", "--network", network.get_network_file().to_str().unwrap()]), "already");
    assert_error(&alice.build_command(&["invite"]).env("GULLWING_PASSPHRASE", "wrong").output().unwrap(), "passphrase");
    assert_eq!(alice.get_link(), link);
}

#[test]
fn accepts_a_link_pasted_from_an_email() {
    let network = TestNetwork::start(&[]);
    let (alice, bob) = (network.create_client("alice"), network.create_client("bob"));
    let link = bob.get_link();
    let pasted = format!("> Write to me at <{}\r\n> {}\u{200b}>.\r\n", &link[..70], &link[70..]);
    alice.run_command(&["contact", "add", "bob", &pasted]);
    assert_eq!(alice.run_command(&["contact", "list"])[0]["link"], link);
}
