//! Lists, confirmations, key changes and the state of an identity.

use std::net::TcpListener;
use std::process::Command;
use std::time::Duration;

use gullwing::provision::Role;
use gullwing_client::PollMode;
use serde_json::{Value, json};

use crate::harness::{PASSPHRASE, TestClient, TestNetwork, assert_error, assert_failed_send, parse_records};
use crate::recovery::{CODE_VARIABLE, create_code, start_network};
use crate::safety::list_commands;

fn get_column(records: &[Value], field: &str) -> Value {
    records.iter().map(|record| record[field].clone()).collect()
}

fn restore_copy(network: &TestNetwork, original: &TestClient) -> TestClient {
    let backup = network.path().join("backup").display().to_string();
    let copy = TestClient { name: "copy".into(), data_directory: network.path().join("copy") };
    original.run_command(&["backup", &backup]);
    copy.run_command(&["restore", &backup]);
    copy
}

#[test]
fn shows_which_members_have_an_alert_and_flags_a_stolen_identity() {
    let network = start_network();
    let ((alice, bob), carol) = (network.create_contacts(), network.create_client("carol"));
    alice.add_contact(&carol);
    alice.run_command(&["list", "create", "staff", "bob", "carol"]);
    assert_eq!(alice.run_command(&["list", "show"]), [json!({"name": "staff", "contacts": ["bob", "carol"]})]);
    assert_eq!(
        get_column(&alice.run_command(&["send", "staff", "evacuate", "--confirm"]), "to"),
        json!(["bob", "carol"])
    );
    assert_eq!(carol.receive_texts(), ["evacuate"]);
    // This poll saves Bob's confirmation, which is no message of his.
    let output = bob.get_output(&["receive"]);
    assert!(output.status.success() && String::from_utf8_lossy(&output.stdout).contains("evacuate"), "{output:?}");
    assert!(!String::from_utf8_lossy(&output.stderr).contains("is saved"), "{output:?}");
    assert!(alice.run_command(&["receive"]).is_empty());
    let history = alice.run_command(&["history"]);
    assert_eq!(get_column(&history, "delivery"), json!(["confirmed", "unconfirmed"]), "Carol has not accepted Alice");
    assert_eq!(
        alice.run_command(&["history", "--limit", "1", "--before", history[1]["id"].as_str().unwrap()]),
        history[..1]
    );

    let thief = restore_copy(&network, &bob);
    thief.run_command(&["contact", "list"]);
    thief.run_command(&["mailbox", "create", "new"]);
    // Bob has no recovery code, so the thief can be first.
    for (mover, arguments, expected_reason) in
        [(&thief, &["mailbox", "retire", "default", "--move-to", "new"][..], "moved"), (&bob, &["recover"], "conflict")]
    {
        mover.run_command(arguments);
        let [record] = alice.run_command(&["receive"]).try_into().unwrap();
        assert_eq!(
            [&record["status"], &record["name"], &record["reason"]],
            ["contact_changed", "bob", expected_reason]
        );
    }
    let get_number =
        |client: &TestClient, name| client.run_command(&["contact", "verify", name])[0]["safety_number"].clone();
    assert_ne!(get_number(&alice, "bob"), get_number(&bob, "alice"));
    assert_eq!(alice.run_command(&["contact", "add", "bob", &bob.get_link()])[0]["reason"], "replaced");
    assert_eq!(get_number(&alice, "bob"), get_number(&bob, "alice"));
    assert_eq!(alice.run_command(&["history"]), history);
}

#[test]
fn warns_before_a_voucher_is_exhausted_and_keeps_the_message_that_it_cannot_pay_for() {
    let network = TestNetwork::start(&[]);
    let alice = TestClient { name: "alice".into(), data_directory: network.path().join("alice") };
    let mut init = crate::harness::build_command();
    init.arg("--data-dir").arg(&alice.data_directory).args(["init", "--voucher", &network.create_voucher(3)]);
    let output = init.arg("--network").arg(network.get_network_file()).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stdout).contains("with 3 tokens"), "{output:?}");
    let bob = network.create_client("bob");
    alice.add_contact(&bob);
    let output = alice.get_output(&["send", "bob", "first"]);
    assert!(String::from_utf8_lossy(&output.stderr).contains("2 token(s) remain"), "{output:?}");

    let text = "x".repeat(3000);
    assert_failed_send(&alice.get_output(&["send", "bob", &text]), "gullwing resend");
    let failed_message = alice.run_command(&["history", "--limit", "1"]).remove(0);
    assert_eq!(failed_message["status"], "failed");
    alice.run_command(&["voucher", "add", &network.create_voucher(1)]);
    assert_eq!(alice.run_command(&["resend", failed_message["id"].as_str().unwrap()])[0]["status"], "saved");
    let status = alice.run_command(&["status"]).remove(0);
    assert_eq!(get_column(status["vouchers"].as_array().unwrap(), "remaining_count"), json!([0, 0]));
    assert!(bob.run_command(&["status"])[0]["last_complete_poll_ms"].is_null());
    assert_eq!(bob.receive_texts(), ["first", &text]);
    assert!(bob.run_command(&["status"])[0]["last_complete_poll_ms"].is_u64());

    let output = alice.build_command(&["passphrase", "change"]).env("GULLWING_NEW_PASSPHRASE", "new").output();
    parse_records(&output.unwrap(), 0);
    assert_error(&alice.get_output(&["history"]), "passphrase is incorrect");
    assert_eq!(
        parse_records(&alice.build_command(&["history"]).env("GULLWING_PASSPHRASE", "new").output().unwrap(), 0).len(),
        2
    );

    // A file size limit of zero fails every write, as a full disk does.
    let (history, mut shell) = (bob.build_command(&["history"]), Command::new("sh"));
    shell
        .args(["-c", r#"trap "" XFSZ; ulimit -f 0; exec "$0" "$@""#])
        .arg(history.get_program())
        .args(history.get_args());
    assert_error(&shell.env("GULLWING_PASSPHRASE", PASSPHRASE).output().unwrap(), "disk of the data directory is full");
}

#[test]
fn keeps_the_proxy_without_a_configuration_file_in_the_library_and_in_a_backup() {
    let (mut network, proxy) = (TestNetwork::start(&[]), TcpListener::bind("127.0.0.1:0").unwrap());
    // Relays count the validators' probes as clients.
    let validators = network.list_ids(Role::Validator);
    network.kill_nodes(&validators);
    let probe_count = network.sum_relay_metric("datagram_connections_total");
    let alice = network.create_client_with_options("alice", &["--socks5", &proxy.local_addr().unwrap().to_string()]);
    std::fs::write(alice.data_directory.join("config.toml"), "").unwrap();
    for client in [&alice, &restore_copy(&network, &alice)] {
        assert_error(&client.get_output(&["receive", "--timeout", "2"]), "no relay answered");
    }
    let report = alice.use_library(async |client| client.poll(PollMode::Full, Duration::from_secs(2)).await.unwrap());
    assert_eq!((report.answer_count, network.sum_relay_metric("datagram_connections_total")), (0, probe_count));
    network.restart_nodes(&validators);
    alice.run_command(&["proxy", "clear"]);
    alice.run_command(&["receive"]);
}

/// Runs the commands of "A lost or seized phone" in `docs/safety.md`. Since Bob's backup, Alice has moved and he has
/// blocked Carol. His lost phone keeps polling.
#[test]
fn the_lost_phone_procedure_reaches_a_moved_contact_and_omits_a_blocked_one() {
    let network = start_network();
    let ((alice, phone), carol) = (network.create_contacts(), network.create_client("carol"));
    let code = create_code(&phone);
    alice.run_command(&["receive"]);
    phone.add_contact(&carol);
    carol.add_contact(&phone);
    let old_link = phone.get_link();
    phone.run_command(&["backup", network.path().join("FILE").to_str().unwrap()]);
    phone.run_command(&["contact", "block", "carol"]);
    alice.run_command(&["mailbox", "create", "second"]);
    alice.run_command(&["mailbox", "retire", "default", "--move-to", "second"]);
    phone.run_command(&["receive"]);
    phone.run_command(&["send", "alice", "acknowledges the move"]);
    alice.run_command(&["receive"]);

    let bob = TestClient { name: "bob".into(), data_directory: network.path().join("restored") };
    let run_line = |line: &str| {
        parse_records(
            &bob.build_command(&Vec::from_iter(line.split(' ')))
                .current_dir(network.path())
                .env(CODE_VARIABLE, &code)
                .output()
                .unwrap(),
            0,
        )
    };
    let [restore_line, recover_line] = list_commands("A lost or seized phone").try_into().unwrap();
    run_line(restore_line);
    assert_eq!(run_line("recover --dry-run")[0]["recipients"], json!(["alice", "carol"]));
    run_line("contact block carol");
    run_line(recover_line);
    let has_unacknowledged_move = || bob.run_command(&["contact", "list"])[0]["has_unacknowledged_move"] == true;
    bob.run_command(&["receive"]);
    assert!(has_unacknowledged_move());
    for client in [&alice, &phone, &bob, &alice, &carol] {
        client.run_command(&["receive"]);
    }
    assert_eq!(carol.run_command(&["contact", "list"])[0]["link"], old_link);
    let contact = alice.run_command(&["contact", "list"]).remove(0);
    assert!(contact["link"] == bob.get_link() && contact["has_conflict"] == false, "{contact}");
    // Alice's device has answered the announcement in the new mailbox, with her own move.
    assert_eq!(bob.run_command(&["contact", "list"])[0]["link"], alice.get_link());
    bob.run_command(&["send", "alice", "new phone", "--confirm"]);
    alice.run_command(&["receive"]);
    bob.run_command(&["receive"]);
    assert!(!has_unacknowledged_move());
}
