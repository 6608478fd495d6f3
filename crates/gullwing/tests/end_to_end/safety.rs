//! The procedures of `docs/safety.md`, with a long waiting and a long pending message at both ends.

use crate::harness::{TestClient, TestNetwork, parse_records};
use crate::recovery::{CODE_VARIABLE, create_code};

/// Returns the commands in the first code block of the section with `title`, without the program's name.
pub fn list_commands(title: &str) -> Vec<&'static str> {
    let page = include_str!("../../../../docs/safety.md");
    let section = page.split("\n## ").find(|section| section.starts_with(title)).unwrap();
    let lines = section.split("```").nth(1).unwrap().lines();
    lines.filter_map(|line| line.strip_prefix("gullwing ")).collect()
}

fn run_commands(network: &TestNetwork, client: &TestClient, commands: &[&str], name: &str) -> Vec<serde_json::Value> {
    let run_line = |line: &&str| {
        let mut command = client.build_command(&Vec::from_iter(line.replace("NAME", name).split(' ')));
        command.current_dir(network.path());
        parse_records(&command.output().unwrap(), 0)
    };
    commands.iter().flat_map(run_line).collect()
}

fn build_texts() -> [String; 2] {
    ["waiting", "pending"].map(|word| word.repeat(400))
}

fn create_backlog(alice: &TestClient, bob: &TestClient) {
    let [waiting_text, pending_text] = build_texts();
    for (sender, name) in [(alice, "bob"), (bob, "alice")] {
        sender.run_command(&["send", name, &waiting_text, "--confirm", "--timeout", "180"]);
        sender.use_library(async |client| client.enqueue_message(name, pending_text.as_bytes()).unwrap());
    }
}

fn exchange_messages(alice: &TestClient, bob: &TestClient) {
    for client in [alice, bob, alice, bob] {
        client.run_command(&["receive"]);
    }
}

#[track_caller]
fn assert_backlog(recipient: &TestClient, name: &str) {
    let records = recipient.run_command(&["history"]);
    let is_of_contact = |record: &&serde_json::Value| record["from"] == name || record["revoked_contact"] == name;
    let texts = records.iter().filter(is_of_contact).map(|record| &record["text"]);
    let mut texts = Vec::from_iter(texts.map(|text| text.as_str().unwrap()));
    // A resend to a replaced link is numbered after the pending message.
    texts.sort_by_key(|text| text.starts_with("pending"));
    assert!(texts == build_texts(), "wrong messages: name={name}");
}

#[track_caller]
fn assert_conversation(network: &TestNetwork, alice: &TestClient, bob: &TestClient) {
    exchange_messages(alice, bob);
    let [first_number, second_number] = [(alice, "bob"), (bob, "alice")].map(|(client, name)| {
        assert_backlog(client, name);
        run_commands(network, client, &list_commands("Verifying a contact"), name)[0]["safety_number"].clone()
    });
    assert_eq!(first_number, second_number);
}

fn resend_former_mailbox_message(client: &TestClient) {
    let records = client.run_command(&["history"]);
    let record = records.iter().find(|record| record["delivery"] == "former_mailbox").unwrap();
    client.run_command(&["resend", record["id"].as_str().unwrap()]);
}

#[test]
fn a_verified_link_gets_and_confirms_the_messages_to_a_replaced_one() {
    let network = TestNetwork::start(&[]);
    let ((alice, bob), intermediary) = (network.create_contacts(), network.create_client("intermediary"));
    alice.run_command(&["contact", "add", "bob", &intermediary.get_link()]);
    create_backlog(&alice, &bob);
    alice.add_contact(&bob);
    resend_former_mailbox_message(&alice);
    assert_conversation(&network, &alice, &bob);
    assert_eq!(intermediary.receive_texts(), build_texts()[..1]);
    for client in [&alice, &bob] {
        assert_eq!(client.run_command(&["history"])[0]["delivery"], "confirmed");
    }
}

#[test]
fn the_lost_phone_procedure_keeps_the_backlogs_of_both_ends() {
    let network = TestNetwork::start(&[]);
    let (alice, phone) = network.create_contacts();
    let code = create_code(&phone);
    alice.run_command(&["receive"]);
    create_backlog(&alice, &phone);
    run_commands(&network, &phone, &["backup FILE"], "");
    let bob = TestClient { name: "bob".into(), data_directory: network.path().join("restored") };
    for line in list_commands("A lost or seized phone") {
        let mut command = bob.build_command(&Vec::from_iter(line.split(' ')));
        parse_records(&command.current_dir(network.path()).env(CODE_VARIABLE, &code).output().unwrap(), 0);
    }
    alice.run_command(&["receive"]);
    assert_conversation(&network, &alice, &bob);
    // The lost phone saved the waiting message, which Alice fetched after its revocation.
    let [record] = Vec::from_iter(alice.run_command(&["history"]).into_iter().filter(|record| record["from"] == "bob"))
        .try_into()
        .unwrap();
    assert!(record["text"] == build_texts()[1]);
    assert_eq!(bob.run_command(&["history", "--limit", "1"])[0]["mailbox"], "default");
}

#[test]
fn a_new_identity_continues_the_conversation_of_a_phone_without_a_backup() {
    let network = TestNetwork::start(&[]);
    let ((alice, phone), bob) = (network.create_contacts(), network.create_client("new-phone"));
    create_backlog(&alice, &phone);
    bob.add_contact(&alice);
    alice.run_command(&["contact", "add", "bob", &bob.get_link()]);
    resend_former_mailbox_message(&alice);
    exchange_messages(&alice, &bob);
    assert_backlog(&bob, "alice");
    assert_eq!(alice.list_received_texts(), build_texts()[..1]);
    assert_eq!(alice.run_command(&["history", "--contact", "bob"])[0]["delivery"], "confirmed");
}

#[test]
fn the_procedure_for_an_abused_link_discards_only_the_backlog_of_the_abuser() {
    let network = TestNetwork::start(&[]);
    let ((abuser, bob), alice) = (network.create_contacts(), network.create_client("friend"));
    create_backlog(&abuser, &bob);
    bob.run_command(&["contact", "rename", "alice", "abuser"]);
    bob.run_command(&["contact", "add", "alice", &alice.get_link()]);
    alice.add_contact(&bob);
    create_backlog(&alice, &bob);
    let old_link = bob.get_link();
    run_commands(&network, &bob, &list_commands("Someone who abuses your link"), "abuser");
    abuser.run_command(&["receive"]);
    assert_conversation(&network, &alice, &bob);
    abuser.run_command(&["receive"]);
    assert_eq!(bob.list_received_texts(), build_texts());
    assert_eq!(abuser.list_received_texts(), build_texts()[..1]);
    assert_eq!(abuser.run_command(&["contact", "list"])[0]["link"], old_link);
}

#[test]
fn an_unblock_prints_the_timer_that_it_applies() {
    let network = TestNetwork::start(&[]);
    let (alice, bob) = network.create_contacts();
    bob.run_command(&["contact", "block", "alice"]);
    alice.run_command(&["timer", "set", "bob", "3600"]);
    assert_eq!(bob.run_command(&["receive"]).len(), 0);
    let records = [bob.run_command(&["contact", "unblock", "alice"]), bob.run_command(&["receive"])].concat();
    assert_eq!(Vec::from_iter(records.iter().map(|record| &record["notice"]["seconds"])), [3600], "{records:?}");
}
