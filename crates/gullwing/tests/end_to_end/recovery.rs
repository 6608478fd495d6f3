//! A seized phone, and a long absence.

use std::process::Output;
use std::time::Duration;

use gullwing::provision::Role;
use gullwing_protocol::contact_link::ContactLink;
use serde_json::{Value, json};

use crate::daemon::start_daemon;
use crate::harness::{BackgroundProcess, PASSPHRASE, TestClient, TestNetwork, assert_error, parse_records, wait_until};
use crate::terminal::Terminal;

pub const CODE_VARIABLE: &str = "GULLWING_RECOVERY_CODE";
/// The time after its certification within which a revocation takes effect for every sender.
const REVOCATION_DEADLINE: Duration = Duration::from_secs(120);

/// Starts a network that certifies a directory every second.
pub fn start_network() -> TestNetwork {
    TestNetwork::start(&["--epoch-seconds", "1440"])
}

fn get_empty_device(network: &TestNetwork, directory_name: &str) -> TestClient {
    TestClient { name: "bob".into(), data_directory: network.path().join(directory_name) }
}

pub fn create_code(client: &TestClient) -> String {
    let [record] = client.run_command(&["recovery", "create"]).try_into().unwrap();
    record["recovery_code"].as_str().unwrap().to_owned()
}

fn write_backup(network: &TestNetwork, client: &TestClient) {
    client.run_command(&["backup", network.path().join("backup").to_str().unwrap()]);
}

fn restore_backup(network: &TestNetwork, directory_name: &str) -> TestClient {
    let client = get_empty_device(network, directory_name);
    client.run_command(&["restore", network.path().join("backup").to_str().unwrap()]);
    client
}

fn run_recover(client: &TestClient, code: &str, options: &[&str]) -> Output {
    client.build_command(&[&["recover"], options].concat()).env(CODE_VARIABLE, code).output().unwrap()
}

/// Asserts that `output` is that of a certified recovery, and returns its link.
#[track_caller]
fn parse_recovered_link(output: &Output) -> String {
    let [record] = parse_records(output, 0).try_into().unwrap();
    assert_eq!(record["status"], "recovered");
    record["link"].as_str().unwrap().to_owned()
}

#[track_caller]
fn wait_for_revocation(client: &TestClient) {
    wait_until("the contact knows of the revocation", || {
        client.get_output(&["receive"]);
        client.run_command(&["contact", "list"])[0]["is_revoked"] == true
    });
}

#[track_caller]
fn assert_held_send(sender: &TestClient, text: &str) {
    let [record] = parse_records(&sender.get_output(&["send", "bob", text]), 3).try_into().unwrap();
    assert!(record["status"] == "pending" && record["reason"].as_str().unwrap().contains("revoked"), "{record}");
    assert_eq!(sender.run_command(&["outbox"]).last().unwrap()["reason"], record["reason"]);
}

/// Asserts that `contact` follows the announcement of `new_phone`.
#[track_caller]
fn assert_announcement(contact: &TestClient, new_phone: &TestClient) {
    let change =
        contact.run_command(&["receive"]).into_iter().rfind(|record| record["status"] == "contact_changed").unwrap();
    assert_eq!(
        [&change["name"], &change["reason"], &change["is_recovery"], &change["link"]],
        [&json!("bob"), &json!("moved"), &json!(true), &json!(new_phone.get_link())]
    );
}

/// Asserts that `contact`, which cannot tell the new code from a thief's, holds its messages until it adds the new link.
#[track_caller]
fn resolve_conflict(contact: &TestClient, new_phone: &TestClient) {
    wait_for_revocation(contact);
    assert_eq!(contact.run_command(&["contact", "list"])[0]["has_conflict"], true);
    parse_records(&contact.get_output(&["send", "bob", "held"]), 3);
    contact.add_contact(new_phone);
    contact.run_command(&["receive"]);
    assert_eq!(new_phone.receive_texts(), ["held"]);
}

/// Asserts that `seized_phone` neither gets a message of `contact` nor writes to it as bob, and that `new_phone` gets one.
#[track_caller]
fn assert_lockout(contact: &TestClient, seized_phone: &TestClient, new_phone: &TestClient) {
    seized_phone.send_text(&contact.name, "from the thief");
    let [record] = contact.run_command(&["receive"]).try_into().unwrap();
    assert!(record["revoked_contact"] == "bob" && record["from"] != "bob", "{record}");
    contact.send_text("bob", "new meeting point");
    assert_eq!(seized_phone.receive_texts(), [""; 0]);
    assert_eq!(new_phone.receive_texts(), ["new meeting point"]);
}

#[test]
fn a_recovery_locks_out_the_phone_for_a_contact_that_never_polls_and_one_that_the_backup_lacks() {
    let network = start_network();
    let ((alice, phone), carol) = (network.create_contacts(), network.create_client("carol"));
    let code = create_code(&phone);
    assert_eq!(alice.run_command(&["receive"])[0]["link"], phone.get_link());
    write_backup(&network, &phone);
    phone.add_contact(&carol);
    carol.add_contact(&phone);
    for contact in [&alice, &carol] {
        contact.send_text("bob", "before the seizure");
    }
    assert_eq!(phone.receive_texts().len(), 2);

    let bob = restore_backup(&network, "new-phone");
    assert_eq!(bob.run_command(&["recover", "--dry-run"])[0]["recipients"], json!(["alice"]));
    let output = run_recover(&bob, &code, &[]);
    let link = parse_recovered_link(&output);
    assert!(String::from_utf8_lossy(&output.stderr).contains("get your new link: alice\n"), "{output:?}");
    assert_eq!(link, bob.get_link());
    std::thread::sleep(REVOCATION_DEADLINE);
    assert_held_send(&alice, "for the new phone");
    assert_held_send(&carol, "for the new link");
    assert_eq!(phone.receive_texts(), [""; 0]);
    assert_eq!(phone.run_command(&["status"])[0]["is_revoked"], true);

    assert_announcement(&alice, &bob);
    assert_eq!(bob.receive_texts(), ["for the new phone"]);
    assert_lockout(&alice, &phone, &bob);
    let history = Terminal::spawn(&alice, &["history"], &[("GULLWING_PASSPHRASE", PASSPHRASE)]).wait_for_exit(0);
    assert!(history.contains("a REVOKED device of bob") && !history.contains("From bob"), "{history}");

    carol.run_command(&["contact", "add", "bob", &link]);
    carol.run_command(&["receive"]);
    assert_eq!(bob.receive_texts(), ["for the new link"]);
    assert_lockout(&carol, &phone, &bob);
}

#[test]
fn the_code_that_init_shows_on_a_terminal_recovers_without_a_backup() {
    let network = start_network();
    let (network_file, voucher) = (network.get_network_file(), network.read_voucher());
    let options = ["--network", network_file.to_str().unwrap(), "--voucher", &voucher];
    let (alice, phone) = (network.create_client("alice"), get_empty_device(&network, "phone"));
    let status = alice.get_output(&["status"]);
    assert_eq!(parse_records(&status, 0)[0]["has_recovery_code"], false);
    assert!(String::from_utf8_lossy(&status.stderr).contains("recovery create"));
    let variables = [("GULLWING_PASSPHRASE", PASSPHRASE)];
    let mut terminal = Terminal::spawn(&phone, &[&["init"], &options[..]].concat(), &variables);
    terminal.read_until("only once:\r\n\r\n");
    let code = terminal.read_until("\n").trim().to_owned();
    terminal.wait_for_exit(0);
    assert!(phone.get_output(&["status"]).stderr.is_empty());
    assert_error(&phone.get_output(&["recovery", "create"]), "already has a recovery code");
    alice.add_contact(&phone);
    phone.add_contact(&alice);

    let bob = get_empty_device(&network, "new-phone");
    assert_error(&run_recover(&bob, &code, &[]), "--network");
    let mut terminal = Terminal::spawn(&bob, &[&["recover"], &options[..]].concat(), &variables);
    terminal.enter_secret("Recovery code", &format!("x{code}"));
    terminal.read_until("word 1 of the recovery code is misspelled");
    terminal.enter_secret("Recovery code", &code.to_uppercase());
    assert!(terminal.wait_for_exit(0).contains(&bob.get_link()));
    wait_for_revocation(&alice);
    assert_held_send(&alice, "held");

    bob.add_contact(&alice);
    bob.send_text("alice", "I have a new phone");
    assert_announcement(&alice, &bob);
    assert_eq!(alice.run_command(&["history", "--limit", "1"])[0]["from"], "bob");
    assert_eq!(bob.receive_texts(), ["held"]);
    assert_lockout(&alice, &phone, &bob);
}

#[test]
fn a_backup_without_a_code_recovers_by_either_command_and_gets_a_code() {
    for commands in [&["recover"][..], &["mailbox create new", "mailbox retire default --move-to new --immediately"]] {
        let network = start_network();
        let (alice, phone) = network.create_contacts();
        write_backup(&network, &phone);
        let bob = restore_backup(&network, "new-phone");
        let outputs = Vec::from_iter(commands.iter().map(|line| bob.run_command(&Vec::from_iter(line.split(' ')))));
        let [code_record, record] = &outputs.last().unwrap()[..] else { panic!("{outputs:?}") };
        assert_eq!((&record["status"], &record["link"]), (&json!("recovered"), &json!(bob.get_link())));
        resolve_conflict(&alice, &bob);
        assert_lockout(&alice, &phone, &bob);

        // The same backup and the printed code also lock out the second phone.
        let third_phone = restore_backup(&network, "third-phone");
        let output = run_recover(&third_phone, code_record["recovery_code"].as_str().unwrap(), &[]);
        let [record] = parse_records(&output, 0).try_into().unwrap();
        assert_eq!((&record["status"], &record["link"]), (&json!("unconfirmed"), &json!(third_phone.get_link())));
        assert_announcement(&alice, &third_phone);
        assert_lockout(&alice, &bob, &third_phone);
    }
}

#[test]
fn a_code_that_no_device_has_is_not_reported_as_recovered() {
    let network = start_network();
    let (network_file, voucher) = (network.get_network_file(), network.read_voucher());
    let options = ["--network", network_file.to_str().unwrap(), "--voucher", &voucher];
    let code = gullwing_client::RecoveryCode::generate(&mut rand::rng()).encode();
    let output = run_recover(&get_empty_device(&network, "new-phone"), &code, &options);
    assert_eq!(parse_records(&output, 0)[0]["status"], "unconfirmed");
}

#[test]
fn a_wrong_code_changes_nothing() {
    let network = start_network();
    let (alice, phone) = network.create_contacts();
    let (code, other_code) = (create_code(&phone), create_code(&alice));
    write_backup(&network, &phone);
    let (bob, empty_device) = (restore_backup(&network, "new-phone"), get_empty_device(&network, "empty"));
    let (network_file, voucher) = (network.get_network_file(), network.read_voucher());
    let link = bob.get_link();
    // A restore changes only the revision.
    let [restored, original] =
        [&link, &phone.get_link()].map(|text| ContactLink::parse(text, &network.genesis.compute_network_id()).unwrap());
    assert!(restored.certificate() == original.certificate() && restored.mailbox() == original.mailbox());
    let (first_words, _) = code.rsplit_once(' ').unwrap();
    let options = ["--network", network_file.to_str().unwrap(), "--voucher", &voucher];
    for (text, expected_error) in [
        (first_words.to_owned(), "11 words"),
        (format!("{first_words} gullwing"), "word 12"),
        (["abandon"; 12].join(" "), "checksum"),
    ] {
        assert_error(&run_recover(&bob, &text, &[]), expected_error);
        assert_error(&run_recover(&empty_device, &text, &options), expected_error);
    }
    assert!(!empty_device.data_directory.exists());
    assert_error(&run_recover(&bob, &other_code, &[]), "not that of this identity");
    assert_error(&run_recover(&bob, &code, &["--link", &alice.get_link()]), "not created under this recovery code");
    assert_error(&run_recover(&bob, &code, &["--mailbox", "absent"]), "unknown mailbox");
    assert_eq!(bob.get_link(), link);
    assert_eq!(bob.run_command(&["status"])[0]["has_pending_revocations"], false);
    alice.send_text("bob", "still valid");
    assert_eq!(bob.receive_texts(), ["still valid"]);
}

#[test]
fn a_code_that_cannot_be_printed_does_not_take_effect() {
    let network = start_network();
    let bob = network.create_client("bob");
    let full_device = std::fs::File::options().write(true).open("/dev/full").unwrap();
    assert_error(&bob.build_command(&["recovery", "create"]).stdout(full_device).output().unwrap(), "No space");
    assert_eq!(create_code(&bob).split(' ').count(), 12);
}

#[test]
fn a_recovery_without_validators_tells_the_contacts_and_survives_a_kill() {
    let mut network = start_network();
    let ((alice, phone), carol) = (network.create_contacts(), network.create_client("carol"));
    let code = create_code(&phone);
    alice.run_command(&["receive"]);
    write_backup(&network, &phone);
    carol.add_contact(&phone);
    let (bob, validator_ids) = (restore_backup(&network, "new-phone"), network.list_ids(Role::Validator));
    network.kill_nodes(&validator_ids);
    let has_pending_revocations = || bob.run_command(&["status"])[0]["has_pending_revocations"] == true;
    let mut process = BackgroundProcess::spawn(bob.build_command(&["recover"]).env(CODE_VARIABLE, &code));
    wait_until("the keys are replaced", has_pending_revocations);
    wait_until("the announcement is saved", || bob.run_command(&["outbox"]).is_empty());
    assert_eq!(process.terminate(), None);
    let link = bob.get_link();

    let [record] = parse_records(&run_recover(&bob, &code, &["--timeout", "5"]), 3).try_into().unwrap();
    assert!(record["status"] == "pending" && record["reason"].is_string() && record["link"] == link, "{record}");
    assert_announcement(&alice, &bob);
    assert_lockout(&alice, &phone, &bob);

    network.restart_nodes(&validator_ids);
    assert_eq!(parse_recovered_link(&bob.get_output(&["recover"])), link);
    assert!(!has_pending_revocations());
    wait_for_revocation(&carol);
    assert_held_send(&carol, "held");
    assert_eq!(phone.receive_texts(), [""; 0]);
}

#[test]
fn recovers_one_mailbox_and_one_that_only_its_link_names() {
    let network = start_network();
    let ((alice, phone), carol, dave) =
        (network.create_contacts(), network.create_client("carol"), network.create_client("dave"));
    let code = create_code(&phone);
    let add_to_new_mailbox = |contact: &TestClient, mailbox: &str| {
        let link = phone.run_command(&["mailbox", "create", mailbox])[0]["link"].as_str().unwrap().to_owned();
        contact.run_command(&["contact", "add", "bob", &link]);
        phone.run_command(&["contact", "add", &contact.name, &contact.get_link(), "--mailbox", mailbox]);
        link
    };
    add_to_new_mailbox(&carol, "work");
    write_backup(&network, &phone);
    let later_link = add_to_new_mailbox(&dave, "later");

    let bob = restore_backup(&network, "new-phone");
    let default_link = bob.get_link();
    let work_link = parse_recovered_link(&run_recover(&bob, &code, &["--mailbox", "work", "--link", &later_link]));
    assert_eq!(bob.get_link(), default_link);
    assert_eq!(carol.run_command(&["receive"])[0]["link"], work_link);
    assert_lockout(&carol, &phone, &bob);
    wait_for_revocation(&dave);
    assert_held_send(&dave, "held");
    let recovered_link = bob.run_command(&["invite", "--mailbox", "recovered-1"])[0]["link"].take();
    assert_eq!(dave.run_command(&["contact", "add", "bob", recovered_link.as_str().unwrap()])[0]["is_recovery"], true);
    dave.run_command(&["receive"]);
    alice.send_text("bob", "not revoked");
    let mut texts = bob.receive_texts();
    texts.sort();
    assert_eq!(texts, ["held", "not revoked"]);
}

#[test]
fn the_daemon_creates_a_code_and_recovers() {
    let network = start_network();
    let (alice, phone) = network.create_contacts();
    let (phone_daemon, mut connection) = start_daemon(&phone);
    let code = connection.call_method("recovery.generate", json!({}))["recovery_code"].take();
    assert_eq!(connection.call_method("status", json!({}))["has_recovery_code"], false);
    assert_eq!(connection.call_method("recovery.create", json!({"recovery_code": code}))["recovery_code"], code);
    assert_eq!(connection.get_response("recovery.create", json!({}))["error"]["code"], -32001);
    wait_until("the contact knows of the code", || !alice.run_command(&["receive"]).is_empty());
    drop(phone_daemon);
    write_backup(&network, &phone);

    let bob = restore_backup(&network, "new-phone");
    let ((_alice_daemon, mut alice_connection), (_bob_daemon, mut connection)) =
        (start_daemon(&alice), start_daemon(&bob));
    assert_eq!(connection.call_method("recover", json!({"dry_run": true}))["recipients"], json!(["alice"]));
    for parameters in [json!({}), json!({"recovery_code": "too short"})] {
        assert_eq!(connection.get_response("recover", parameters)["error"]["code"], -32602);
    }
    let result = connection.call_method("recover", json!({"recovery_code": code}));
    assert_eq!(result, json!({"status": "recovered", "link": bob.get_link()}));
    let mut notifications = std::iter::repeat_with(|| alice_connection.wait_for_notification("receive"));
    assert_eq!(notifications.find(|record| record["is_recovery"] == true).unwrap()["link"], result["link"]);
    phone.send_text("alice", "from the thief");
    let record = alice_connection.wait_for_delivery();
    assert!(record["revoked_contact"] == "bob" && record["from"] != "bob", "{record}");
    alice_connection.call_method("send", json!({"name": "bob", "text": "secret"}));
    assert_eq!(connection.wait_for_delivery()["text"], "secret");
}

#[test]
fn the_daemon_recovers_when_it_retires_a_restored_mailbox_immediately() {
    let network = start_network();
    let (alice, phone) = network.create_contacts();
    write_backup(&network, &phone);
    let bob = restore_backup(&network, "new-phone");
    let (daemon, mut connection) = start_daemon(&bob);
    let link = connection.call_method("mailbox.create", json!({"name": "new"}))["link"].take();
    let result =
        connection.call_method("mailbox.retire", json!({"name": "default", "move_to": "new", "immediately": true}));
    assert!(result["status"] == "recovered" && result["recovery_code"].is_string() && link.is_string(), "{result}");
    wait_until("the announcement is saved", || connection.call_method("outbox", json!({})) == json!([]));
    drop(daemon);
    resolve_conflict(&alice, &bob);
    assert_lockout(&alice, &phone, &bob);
}

#[test]
fn a_message_that_expires_during_an_absence_arrives_once_when_both_return() {
    let network = TestNetwork::start(&["--epoch-seconds", "6"]);
    let (alice, bob) = network.create_contacts();
    alice.send_text("bob", "read before the shutdown");
    assert_eq!(bob.receive_texts().len(), 1);
    alice.send_text("bob", "expires unread");
    bob.send_text("alice", "expires too");
    let retention_epochs = network.genesis.parameters.calendar.retention_epochs;
    network.wait_for_epoch(network.get_epoch() + (retention_epochs + 3));
    wait_until("every fragment has expired", || network.sum_relay_metric("stored_fragments") == 0);

    let mut printed_texts = [Vec::new(), Vec::new()];
    let mut poll_both = || {
        for (client, texts) in [&alice, &bob].into_iter().zip(&mut printed_texts) {
            let output = client.get_output(&["receive"]);
            let records = parse_records(&output, output.status.code().unwrap());
            texts.extend(records.iter().filter_map(|record: &Value| record["text"].as_str().map(str::to_owned)));
        }
        printed_texts.iter().all(|texts| !texts.is_empty())
    };
    wait_until("both messages arrive", &mut poll_both);
    let is_confirmed = |client: &TestClient| {
        client
            .run_command(&["history"])
            .iter()
            .all(|record| record["to"].is_null() || record["delivery"] == "confirmed")
    };
    alice.send_text("bob", "back online");
    wait_until("the repeated message is confirmed", || poll_both() && is_confirmed(&bob));
    assert_eq!(printed_texts, [&["expires too"][..], &["expires unread", "back online"]]);
    assert_eq!(bob.list_received_texts(), ["read before the shutdown", "expires unread", "back online"]);
}
