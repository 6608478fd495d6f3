//! The clients of `write-conversations`, which were upgraded with messages and moves in every stage.

use std::path::Path;

use serde_json::Value;

use super::{OFFSET_FILE_VARIABLE, extract_network, get_client, rerun_at_stop_time, wait_for_empty_relays};
use crate::harness::{TestClient, TestNetwork, wait_until};

const NAMES: [&str; 12] =
    ["alice", "bob", "carol", "dave", "erin", "frank", "grace", "heidi", "mallory", "oscar", "source", "thief"];
const LONG_TEXT_LENGTH: usize = 20_400;

fn build_long_text(label: &str) -> String {
    (0..).flat_map(|index| format!("{label} {index} ").into_bytes()).take(LONG_TEXT_LENGTH).map(char::from).collect()
}

/// Asserts that `client` prints every field of the listings that the released executable printed.
pub(super) fn check_listings(directory: &Path, client: &TestClient) {
    let text = std::fs::read_to_string(directory.join(format!("listings-{}.json", client.name))).unwrap();
    let mut listings = Vec::from_iter(serde_json::from_str::<serde_json::Map<_, _>>(&text).unwrap());
    // After a restore, these commands queue reports.
    listings.sort_by_key(|(command, _)| command == "contact list" || command == "group show");
    for (command, expected) in listings {
        let (mut actual, mut expected) =
            (client.run_command(&Vec::from_iter(command.split(' '))), expected.as_array().unwrap().clone());
        if command == "outbox" {
            // The notice of a move is replaced by an announcement, and an unfinished upload starts again.
            let history = client.run_command(&["history"]);
            for records in [&mut actual, &mut expected] {
                for record in records.iter_mut() {
                    let is_notice = history.iter().all(|message| message["id"] != record["id"]);
                    *record = serde_json::json!({"to": record["to"], "id": (!is_notice).then_some(&record["id"])});
                }
                records.sort_by_key(|record| record["id"].is_null());
            }
        }
        assert_eq!(actual.len(), expected.len(), "{}: {command}", client.name);
        for (actual, expected) in actual.iter().zip(&expected) {
            for (field, value) in expected.as_object().unwrap() {
                assert!(
                    actual[field] == *value,
                    "{}: {command}: {field} is {}, expected {value}",
                    client.name,
                    actual[field]
                );
            }
        }
    }
}

/// Returns the texts that `client` has received from `contact`, each long one as its label if it is intact.
fn list_texts(client: &TestClient, contact: &str) -> Vec<String> {
    let records = client
        .run_command(&["history", "--contact", contact])
        .into_iter()
        .filter(|record| record["status"] == "delivered");
    records.map(|record| abbreviate_text(record["text"].as_str().unwrap())).collect()
}

fn abbreviate_text(text: &str) -> String {
    match text.split_once(" 0 ") {
        Some((label, _)) if text == build_long_text(label) => format!("long {label}"),
        _ => text.to_owned(),
    }
}

/// Runs `receive`, and returns the sender and the text of each delivery. Asserts that nothing is missing or in conflict.
fn receive_messages(client: &TestClient) -> Vec<String> {
    let mut messages = Vec::new();
    for record in client.run_command(&["receive"]) {
        assert!(record["status"] != "missing" && record["reason"] != "conflict", "{}: {record}", client.name);
        if record["status"] == "delivered" {
            let text = abbreviate_text(record["text"].as_str().unwrap());
            messages.push(format!("{}: {text}", record["from"].as_str().unwrap()));
        }
    }
    messages.sort();
    messages
}

fn check_upgrade(version: u32, is_restored: bool) {
    let network = TestNetwork::start_in(extract_network(&format!("conversations-v{version}")), &[]);
    let clients = NAMES.map(|name| get_client(&network, name));
    let directory = network.path();
    let open_client = |client: &TestClient| {
        if is_restored {
            std::fs::remove_dir_all(&client.data_directory).unwrap();
            client.run_command(&["restore", directory.join(format!("backup-{}", client.name)).to_str().unwrap()]);
        }
        check_listings(directory, client);
    };
    std::thread::scope(|scope| {
        clients.chunks(3).for_each(|clients| _ = scope.spawn(|| clients.iter().for_each(open_client)))
    });
    let [alice, bob, carol, dave, erin, frank, grace, heidi, mallory, oscar, source, _] = &clients;
    let list_messages = if version >= 2 { vec!["bob: to the team"] } else { Vec::new() };

    wait_until("the directory is current", || oscar.get_output(&["receive"]).status.success());

    // Erin seals her partly sent message again, with parts of another length.
    assert_eq!(receive_messages(erin), [""; 0]);
    let expected = [
        "alice: long partly fetched",
        "alice: long waiting",
        "alice: waiting",
        "erin: long partly sent",
        "frank: after the waiting move",
        "frank: before the waiting move",
    ];
    let messages = receive_messages(bob);
    assert_eq!(messages, expected);
    // The conflict holds the report of a restored Bob to Carol.
    assert!(bob.run_command(&["outbox"]).iter().all(|record| is_restored && record["to"] == "carol"));
    assert_eq!(receive_messages(alice), [vec!["bob: long pending", "bob: pending"], list_messages.clone()].concat());
    assert_eq!(receive_messages(dave), list_messages);
    assert_eq!(receive_messages(grace), ["bob: after the pending move"]);
    // Formats 3 and 4 have the events that were not printed, and a backup does not.
    let retained_messages = receive_messages(carol);
    assert_eq!(retained_messages, Vec::from_iter((version >= 3 && !is_restored).then_some("bob: retained")));

    let history = alice.run_command(&["history"]);
    let unconfirmed = history.iter().find(|record| record["text"] == "delivered and unconfirmed").unwrap();
    if version >= 2 {
        assert_eq!(unconfirmed["delivery"], "confirmed");
        // Bob has this one, and has not told her so.
        let history = frank.run_command(&["history"]);
        frank.run_command(&["resend", history[0]["id"].as_str().unwrap()]);
    }
    for client in [alice, carol, dave, erin, frank, grace, heidi, mallory, oscar] {
        client.send_text("bob", "after the upgrade");
    }
    source.send_text("tips", "after the upgrade");
    let contacts = bob.run_command(&["contact", "list"]);
    let source_name = contacts.iter().find(|contact| contact["mailbox"] == "tips").unwrap()["name"].as_str().unwrap();
    let mut names = vec!["alice", "carol", "dave", "erin", "frank", "grace", "heidi"];
    let unblocked_names = if version >= 2 { [].as_slice() } else { &["mallory", "oscar"] };
    let expected =
        [&names, unblocked_names, &[source_name]].concat().into_iter().map(|name| format!("{name}: after the upgrade"));
    assert_eq!(receive_messages(bob), Vec::from_iter(expected));
    for (name, mailbox) in [("dave", "work"), ("grace", "third"), ("heidi", "work")] {
        assert_eq!(bob.run_command(&["history", "--contact", name]).last().unwrap()["mailbox"], mailbox, "{name}");
    }
    assert!(bob.run_command(&["contact", "list"]).iter().all(|contact| contact["has_unacknowledged_move"] == false));
    let expected = [
        "hello from alice",
        "long delivered",
        "delivered and unconfirmed",
        "long partly fetched",
        "long waiting",
        "waiting",
        "after the upgrade",
    ];
    assert_eq!(list_texts(bob, "alice"), expected);
    let expected = ["hello from frank", "before the waiting move", "after the waiting move", "after the upgrade"];
    assert_eq!(list_texts(bob, "frank"), expected);
    assert_eq!(list_texts(bob, "erin"), ["hello from erin", "long partly sent", "after the upgrade"]);

    // The user resolves the conflict with the thief. Format 4 has none, and that link would be of another identity.
    if version < 4 {
        let records = carol.run_command(&["invite", "--mailbox", "second"]);
        bob.run_command(&["contact", "add", "carol", records[0]["link"].as_str().unwrap()]);
    }
    names.push(source_name);
    for (name, client) in names.into_iter().zip([alice, carol, dave, erin, frank, grace, heidi, source]) {
        bob.send_text(name, "last reply");
        let sender = if name == source_name { "tips" } else { "bob" };
        assert_eq!(
            receive_messages(client).into_iter().filter(|message| !message.ends_with("thanks")).collect::<Vec<_>>(),
            [format!("{sender}: last reply")]
        );
        let is_confirmed = |record: &Value| record["status"] == "delivered" || record["delivery"] == "confirmed";
        let history = client.run_command(&["history"]);
        // Format 1 messages have no number that could be acknowledged.
        let numbered = &history[if version >= 2 { 0 } else { history.len() - 2 }..];
        assert!(
            numbered.iter().all(is_confirmed),
            "{name}: {:?}",
            Vec::from_iter(numbered.iter().map(|record| &record["delivery"]))
        );
    }
    wait_for_empty_relays(&network, &[bob, alice, carol, dave, erin, frank, grace, heidi, mallory, oscar, source]);
}

fn check_store_and_backup(version: u32) {
    if std::env::var_os(OFFSET_FILE_VARIABLE).is_none() {
        return rerun_at_stop_time(&format!("conversations-v{version}"));
    }
    for is_restored in [false, true] {
        println!("is_restored={is_restored}");
        check_upgrade(version, is_restored);
    }
}

#[test]
#[ignore = "needs Debian's libfaketime"]
fn stores_and_backups_of_format_1_open_whole_and_complete_their_messages() {
    check_store_and_backup(1);
}

#[test]
#[ignore = "needs Debian's libfaketime"]
fn stores_and_backups_of_format_2_open_whole_and_complete_their_messages() {
    check_store_and_backup(2);
}

#[test]
#[ignore = "needs Debian's libfaketime"]
fn stores_and_backups_of_format_3_open_whole_and_complete_their_messages() {
    check_store_and_backup(3);
}

#[test]
#[ignore = "needs Debian's libfaketime"]
fn stores_and_backups_of_format_4_open_whole_and_complete_their_messages() {
    check_store_and_backup(4);
}
