//! Groups through the command line and the daemon.

use serde_json::json;

use crate::daemon::start_daemon;
use crate::harness::{BackgroundProcess, TestNetwork, assert_error, build_command, wait_until};

#[test]
fn a_team_talks_and_its_sender_sees_who_has_confirmed() {
    let network = TestNetwork::start(&[]);
    let [gusta, bob, carol] = ["gusta", "bob", "carol"].map(|name| network.create_client(name));
    for member in [&bob, &carol] {
        gusta.add_contact(member);
        member.add_contact(&gusta);
    }
    let (_daemon, mut connection) = start_daemon(&gusta);
    let result = connection.call_method("group.create", json!({"name": "team", "contacts": ["bob", "carol"]}));
    assert_eq!(result["status"], "saved");
    connection.call_method("send", json!({"name": "team", "text": "welcome"}));
    for member in [&bob, &carol] {
        assert!(member.receive_texts().is_empty());
        assert_eq!(member.run_command(&["group", "show"])[0]["is_accepted"], false);
        assert_error(&member.get_output(&["send", "team", "early"]), "not accepted");
        member.run_command(&["group", "accept", "team"]);
        assert_eq!(member.receive_texts(), ["welcome"]);
    }
    wait_until("both members have the list", || {
        [&bob, &carol].iter().all(|member| {
            member.run_command(&["receive"]);
            member.run_command(&["group", "show", "team"])[0]["members"].as_array().unwrap().len() == 2
        })
    });
    assert_eq!(bob.run_command(&["send", "team", "hello", "--confirm"]).len(), 2);
    let record = connection.wait_for_delivery();
    assert_eq!([&record["from"], &record["group"], &record["text"]], ["bob", "team", "hello"]);
    wait_until("Gusta has confirmed", || {
        bob.run_command(&["receive"]);
        bob.run_command(&["history", "--contact", "team", "--limit", "1"])[0]["confirmed_count"] == 1
    });
    bob.run_command(&["contact", "accept", "carol"]);
    let output = build_command().arg("--data-dir").arg(&bob.data_directory).arg("history").output().unwrap();
    assert!(String::from_utf8(output.stdout).unwrap().contains("1 of 2 confirmed (not carol)"));

    assert_eq!(carol.receive_texts(), ["hello"]);
    gusta.run_command(&["group", "remove", "team", "carol"]);
    bob.run_command(&["receive"]);
    assert_eq!(bob.run_command(&["send", "team", "secret"]).len(), 1);
    assert_eq!(carol.run_command(&["receive"])[0]["notice"]["type"], "removed_from_group");
}

#[test]
fn a_follower_prints_the_messages_that_another_command_releases() {
    let network = TestNetwork::start(&[]);
    let (alice, bob) = network.create_contacts();
    alice.run_command(&["group", "create", "team", "bob"]);
    alice.run_command(&["send", "team", "welcome"]);
    bob.run_command(&["receive"]);
    let follower = BackgroundProcess::spawn(&mut bob.build_command(&["receive", "--follow"]));
    let read_text = || std::iter::repeat_with(|| follower.read_record()).find(|record| record["text"].is_string());
    alice.send_text("bob", "probe");
    assert_eq!(read_text().unwrap()["text"], "probe");
    bob.run_command(&["group", "accept", "team"]);
    assert_eq!(read_text().unwrap()["text"], "welcome");
}
