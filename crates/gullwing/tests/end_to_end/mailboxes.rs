//! Mailboxes, backups and deletion.

use gullwing_client::ContactLink;
use serde_json::json;

use crate::harness::{TestClient, TestNetwork, assert_error, assert_failed_send};

#[test]
fn moves_a_contact_to_a_new_mailbox_without_an_invitation() {
    let network = TestNetwork::start(&[]);
    let (alice, bob) = network.create_contacts();
    let new_link = bob.run_command(&["mailbox", "create", "new"])[0]["link"].clone();
    assert_eq!(bob.run_command(&["mailbox", "retire", "default", "--move-to", "new"])[0]["status"], "saved");
    assert_error(&bob.get_output(&["invite", "--mailbox", "default"]), "retired");
    assert_eq!(bob.get_link(), bob.run_command(&["invite", "--mailbox", "new"])[0]["link"]);
    let parse_mailbox =
        |link: &str| *ContactLink::parse(link, &network.genesis.compute_network_id()).unwrap().mailbox();
    assert_eq!(parse_mailbox(&bob.get_link()), parse_mailbox(new_link.as_str().unwrap()));

    alice.send_text("bob", "before the notice");
    assert!(alice.receive_texts().is_empty());
    alice.send_text("bob", "after the notice");
    let mailboxes: Vec<_> = bob.run_command(&["receive"]).iter().map(|record| record["mailbox"].clone()).collect();
    assert_eq!(mailboxes, ["default", "new"]);
    bob.send_text("alice", "reply");
    assert_eq!(alice.run_command(&["receive"])[0]["from"], "bob");
}

#[test]
fn lets_a_source_without_a_voucher_write_to_a_tip_line() {
    let network = TestNetwork::start(&[]);
    let (reporter, source) = (network.create_client("reporter"), network.create_client_with_options("source", &[]));
    reporter.run_command(&["mailbox", "create", "tips"]);
    let records = reporter.run_command(&["mailbox", "publish", "tips", "--voucher", &network.create_voucher(2)]);
    source.run_command(&["contact", "add", "newsroom", records[0]["link"].as_str().unwrap()]);
    source.send_text("newsroom", "first tip");
    assert_eq!(source.use_library(async |client| client.count_tokens().unwrap()), 0);
    source.send_text("newsroom", "second tip");
    assert_failed_send(&source.get_output(&["send", "newsroom", "third tip"]), "exhausted");

    assert!(reporter.run_command(&["receive", "--mailbox", "default"]).is_empty());
    let tips = reporter.run_command(&["receive", "--mailbox", "tips"]);
    assert_eq!(tips.len(), 2);
    reporter.send_text(tips[0]["from"].as_str().unwrap(), "thank you");
    assert_eq!(source.run_command(&["receive"])[0]["from"], "newsroom");
}

#[test]
fn receives_and_sends_after_restoring_an_old_backup() {
    let network = TestNetwork::start(&[]);
    let (alice, bob) = network.create_contacts();
    alice.send_text("bob", "kept");
    alice.send_text("bob", "deleted before the backup");
    bob.run_command(&["history", "delete", bob.run_command(&["receive"])[1]["id"].as_str().unwrap()]);
    let backup_path = network.path().join("backup").display().to_string();
    bob.run_command(&["backup", &backup_path]);
    assert_error(&bob.get_output(&["backup", &backup_path]), "exists");
    assert_error(&bob.get_output(&["restore", &backup_path]), "already exists");

    bob.send_text("alice", "spends a token and advertises a key");
    assert_eq!(alice.receive_texts().len(), 1);
    alice.send_text("bob", "deleted after the backup");
    assert_eq!(bob.receive_texts().len(), 1);
    bob.run_command(&["history", "clear", "alice"]);
    alice.send_text("bob", "sealed to the advertised key");

    let restored = TestClient { name: "bob".into(), data_directory: network.path().join("restored") };
    assert_eq!(restored.run_command(&["restore", &backup_path]), [json!({"contact_count": 1, "message_count": 1})]);
    assert_eq!(restored.receive_texts(), ["sealed to the advertised key"]);
    assert_eq!(restored.list_received_texts(), ["kept", "sealed to the advertised key"]);
    restored.send_text("alice", "from the restored identity");
    assert_eq!(alice.receive_texts(), ["from the restored identity"]);
}

#[test]
fn mailbox_commands_leave_pending_messages_to_a_poll_and_report_a_new_default() {
    let network = TestNetwork::start(&[]);
    let ((alice, bob), carol) = (network.create_contacts(), network.create_client("carol"));
    bob.add_contact(&carol);
    let silent_proxy = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = silent_proxy.local_addr().unwrap().to_string();
    bob.run_command(&["proxy", "set", &address]);
    assert_eq!(bob.get_output(&["send", "alice", "secret", "--timeout", "1"]).status.code(), Some(3));
    bob.run_command(&["proxy", "clear"]);
    for (client, contact) in [(&alice, "bob"), (&bob, "carol")] {
        client.run_command(&["mailbox", "create", "new"]);
        client.run_command(&["mailbox", "move", contact, "new"]);
    }
    bob.run_command(&["receive"]);
    assert_eq!(alice.run_command(&["receive"])[0]["mailbox"], "new");
    let output = bob.get_output(&["mailbox", "publish", "default"]);
    assert!(String::from_utf8_lossy(&output.stderr).contains("now use the mailbox new"), "{output:?}");
}
