//! A sponsor manages its vouchers and its balance.

use std::path::PathBuf;
use std::process::{Output, Stdio};

use gullwing::provision::Role;
use serde_json::Value;

use crate::harness::{
    TestClient, TestNetwork, assert_error, assert_failed_send, build_command, parse_records, read_ledger, wait_until,
};

fn get_issuer_directory(network: &TestNetwork) -> PathBuf {
    network.get_node(network.list_ids(Role::Issuer)[0]).node.data_directory.clone()
}

fn get_output(network: &TestNetwork, arguments: &[&str]) -> Output {
    build_command().arg("--data-dir").arg(get_issuer_directory(network)).args(arguments).output().unwrap()
}

#[track_caller]
fn run_issuer_command(network: &TestNetwork, arguments: &[&str]) -> Value {
    parse_records(&get_output(network, &[&["--json", "issuer"], arguments].concat()), 0).pop().unwrap_or_default()
}

/// Returns a reporter who has published the mailbox `tips` with `voucher`, and a source without tokens that has its link.
fn create_tip_line(network: &TestNetwork, voucher: &str) -> (TestClient, TestClient) {
    let (reporter, source) = (network.create_client("reporter"), network.create_client_with_options("source", &[]));
    reporter.run_command(&["mailbox", "create", "tips"]);
    let records = reporter.run_command(&["mailbox", "publish", "tips", "--voucher", voucher]);
    source.run_command(&["contact", "add", "newsroom", records[0]["link"].as_str().unwrap()]);
    (reporter, source)
}

#[test]
fn manages_a_voucher_without_its_code() {
    let mut network = TestNetwork::start(&[]);
    let created = run_issuer_command(&network, &["voucher", "--tokens", "1", "--label", "tip line"]);
    let (id, (_, source)) =
        (&created["id"].as_str().unwrap()[..8], create_tip_line(&network, created["voucher"].as_str().unwrap()));
    source.send_text("newsroom", "first tip");
    assert_failed_send(&source.get_output(&["send", "newsroom", "second tip"]), "exhausted");
    let listed = run_issuer_command(&network, &["vouchers"]);
    assert!(listed["label"] == "tip line" && listed["spent_count"] == 1 && listed["remaining_count"] == 0, "{listed}");
    assert_eq!(run_issuer_command(&network, &["vouchers", created["voucher"].as_str().unwrap()]), listed);

    for token_count in ["5", "5", "2"] {
        assert_eq!(run_issuer_command(&network, &["refill", id, "--tokens", token_count])["remaining_count"], 5);
    }
    run_issuer_command(&network, &["refill", id, "--tokens", "5000"]);
    for token_count in ["5", "5", "9"] {
        assert_eq!(run_issuer_command(&network, &["limit", id, "--tokens", token_count])["remaining_count"], 5);
    }
    for directory in [network.path().join("absent"), network.path().join("relay-0")] {
        let output = build_command().arg("--data-dir").arg(directory).args(["issuer", "revoke", id]).output().unwrap();
        assert_error(&output, "not an issuer's data directory");
    }
    source.send_text("newsroom", "second tip");
    assert_eq!(run_issuer_command(&network, &["expire", id, "--days", "0"])["is_expired"], true);
    assert_failed_send(&source.get_output(&["send", "newsroom", "third tip"]), "the voucher has expired");
    assert_eq!(run_issuer_command(&network, &["expire", id, "--never"])["is_expired"], false);
    source.send_text("newsroom", "third tip");

    run_issuer_command(&network, &["label", id, "a\u{1b}[2J\nb"]);
    let text = String::from_utf8(get_output(&network, &["issuer", "vouchers", id]).stdout).unwrap();
    assert!(text.contains("3 of 6 tokens left") && !text.trim_end().contains(char::is_control), "{text:?}");
    for (arguments, expected_text) in [
        (&["refill", "00000000", "--tokens", "1"][..], "is mistyped"),
        (&["revoke", &id[..7]], "at least 8 hexadecimal digits"),
        (&["vouchers", "tip line"], "expected a voucher's id or code"),
        (&["limit", id, "--daily-tokens", "0"], "expected at least 1"),
        (&["label", id, &"a".repeat(201)], "at most 200 characters"),
    ] {
        assert_error(&get_output(&network, &[&["issuer"], arguments].concat()), expected_text);
    }
    assert_eq!(get_output(&network, &["issuer", "expire", id]).status.code(), Some(2));
    let status = run_issuer_command(&network, &["status"]);
    assert!(status["is_healthy"] == true && status["keys"][0]["signed_token_count"].as_u64() >= Some(3), "{status}");

    (0..2).for_each(|_| drop(run_issuer_command(&network, &["revoke", id])));
    assert_error(&get_output(&network, &["issuer", "revoke", "00000000"]), "is mistyped");
    assert_error(&get_output(&network, &["issuer", "refill", id, "--tokens", "1"]), "already revoked");
    assert_failed_send(&source.get_output(&["send", "newsroom", "fourth tip"]), "unknown");
    network.kill_nodes(&network.list_ids(Role::Issuer));
    assert_error(&get_output(&network, &["issuer", "status"]), "the issuer does not answer");
    assert_ne!(run_issuer_command(&network, &["vouchers"])["id"], created["id"]);
}

#[test]
fn a_tip_beyond_the_daily_allowance_waits_in_the_outbox() {
    let network = TestNetwork::start(&[]);
    let created = run_issuer_command(&network, &["voucher", "--daily-tokens", "1"]);
    let (reporter, source) = create_tip_line(&network, created["voucher"].as_str().unwrap());
    source.send_text("newsroom", "first tip");
    let output = source.get_output(&["send", "newsroom", "second tip", "--timeout", "10"]);
    assert_eq!(parse_records(&output, 3)[0]["status"], "pending");
    assert!(format!("{output:?}").contains("allowance for today is used up"), "{output:?}");
    run_issuer_command(&network, &["limit", created["id"].as_str().unwrap(), "--daily-tokens", "2"]);
    wait_until("the second tip is sent", || {
        source.get_output(&["receive"]);
        source.run_command(&["outbox"]).is_empty()
    });
    assert_eq!(reporter.receive_texts(), ["first tip", "second tip"]);
}

#[test]
fn a_published_voucher_gets_an_allowance_for_which_a_tip_waits_if_it_can_ever_fit() {
    let network = TestNetwork::start(&[]);
    let voucher = &network.create_voucher(600_000);
    let get_allowance = || run_issuer_command(&network, &["vouchers", voucher])["daily_token_count"].as_u64();
    assert_eq!(get_allowance(), None);
    let (reporter, source) = create_tip_line(&network, voucher);
    assert_eq!(get_allowance(), Some(20_000));
    run_issuer_command(&network, &["limit", voucher, "--none"]);
    reporter.run_command(&["mailbox", "publish", "tips"]);
    assert_eq!(get_allowance(), None);

    run_issuer_command(&network, &["limit", voucher, "--daily-tokens", "3"]);
    let send_tip = |length| source.get_output(&["send", "newsroom", &"a".repeat(length), "--timeout", "5"]);
    assert_failed_send(&send_tip(5_000), "it can draw 3 in a day");
    source.send_text("newsroom", "first tip");
    let output = send_tip(2_200);
    assert_eq!(parse_records(&output, 3)[0]["status"], "pending");
    assert!(format!("{output:?}").contains("allowance for today"), "{output:?}");
    run_issuer_command(&network, &["limit", voucher, "--daily-tokens", "1"]);
    reporter.run_command(&["mailbox", "publish", "tips"]);
    assert_eq!(get_allowance(), Some(1));
}

#[test]
fn the_default_allowance_is_a_part_of_the_unspent_quota() {
    let network = TestNetwork::start(&[]);
    let voucher = &network.create_voucher(1_000);
    let user = network.create_client_with_options("user", &["--voucher", voucher]);
    user.add_contact(&network.create_client("contact"));
    user.send_text("contact", "text");
    let spent_count = run_issuer_command(&network, &["vouchers", voucher])["spent_count"].as_u64().unwrap();
    assert!(spent_count > 0);
    create_tip_line(&network, voucher);
    let expected = (1_000 - spent_count) / 4 * 3;
    assert_eq!(run_issuer_command(&network, &["vouchers", voucher])["daily_token_count"], expected);
}

#[test]
fn a_source_sends_a_photo_within_the_default_allowance() {
    let network = TestNetwork::start(&[]);
    let voucher = &network.create_voucher(1_000);
    let (reporter, source) = create_tip_line(&network, voucher);
    assert_eq!(run_issuer_command(&network, &["vouchers", voucher])["daily_token_count"], 750);
    let path = network.path().join("photo.jpg");
    std::fs::write(&path, vec![7; 300 << 10]).unwrap();
    source.run_command(&["send", "newsroom", "--file", path.to_str().unwrap(), "--timeout", "120"]);
    assert_eq!(reporter.run_command(&["receive", "--timeout", "120"])[0]["file"]["length"], 300 << 10);
}

#[test]
fn a_holder_of_a_published_link_observes_no_tip_of_another_source() {
    let network = TestNetwork::start(&[]);
    let voucher = &network.create_voucher(1_000);
    let (_reporter, source) = create_tip_line(&network, voucher);
    let observer = network.create_client_with_options("observer", &[]);
    let get_available_count = || observer.run_command(&["voucher", "add", voucher])[0]["available_count"].clone();
    let first_count = get_available_count();
    source.send_text("newsroom", &"a".repeat(5_000));
    assert_eq!(get_available_count(), first_count);
}

#[test]
fn a_tip_beyond_the_concealed_rest_of_a_voucher_fails_with_its_cause() {
    let network = TestNetwork::start(&[]);
    let voucher = &network.create_voucher(40);
    let (_reporter, source) = create_tip_line(&network, voucher);
    source.send_text("newsroom", &"a".repeat(20_000));
    assert_failed_send(&source.get_output(&["send", "newsroom", &"a".repeat(30_000)]), "exhausted");
}

#[test]
fn an_invitee_knows_the_quota_that_other_holders_of_its_invitation_cannot_observe() {
    let network = TestNetwork::start(&[]);
    let (voucher, inviter) = (&network.create_voucher(200), network.create_client("inviter"));
    inviter.run_command(&["invite", "--single-use", "--name", "invitee", "--voucher", voucher]);
    let invitee = network.create_client_with_options("invitee", &["--voucher", voucher]);
    invitee.add_contact(&inviter);
    invitee.send_text("inviter", &"a".repeat(60_000));
    let report = run_issuer_command(&network, &["vouchers", voucher]);
    assert_eq!(invitee.run_command(&["status"])[0]["vouchers"][0]["remaining_count"], report["remaining_count"]);

    let path = network.path().join("photo.jpg");
    std::fs::write(&path, vec![7; 160 << 10]).unwrap();
    let output = invitee.get_output(&["send", "inviter", "--file", path.to_str().unwrap()]);
    assert!(format!("{output:?}").contains("add a voucher"), "{output:?}");
    assert_eq!(run_issuer_command(&network, &["vouchers", voucher])["spent_count"], report["spent_count"]);

    let observer = network.create_client_with_options("observer", &[]);
    assert_eq!(observer.run_command(&["voucher", "add", voucher])[0]["available_count"], 200);
}

#[test]
fn a_source_answers_after_the_voucher_of_the_link_is_replaced() {
    let network = TestNetwork::start(&[]);
    let (reporter, source) = create_tip_line(&network, &network.create_voucher(1));
    source.send_text("newsroom", "first tip");
    let name = reporter.run_command(&["receive"])[0]["from"].as_str().unwrap().to_owned();
    for text in ["second tip", "third tip"] {
        reporter.run_command(&["mailbox", "publish", "tips", "--voucher", &network.create_voucher(1)]);
        reporter.send_text(&name, "tell me more");
        assert_eq!(source.receive_texts(), ["tell me more"]);
        source.send_text("newsroom", text);
        assert_eq!(reporter.receive_texts(), [text]);
    }
}

#[test]
fn an_interrupted_or_repeated_transfer_pays_once() {
    let network = TestNetwork::start(&[]);
    let operator = network.genesis.directory.relays[0].operator.to_string();
    let build_transfer = |recipient: &str, amount: &str, nonce: &str| {
        let mut command = build_command();
        command.args(["--json", "ledger", "transfer", recipient, amount, "--nonce", nonce, "--network"]);
        command.arg(network.get_network_file()).arg("--key").arg(get_issuer_directory(&network).join("identity.key"));
        command
    };
    for delay_ms in (0..200).step_by(20) {
        let mut process = build_transfer(&operator, "70", "1").stdout(Stdio::null()).spawn().unwrap();
        std::thread::sleep(std::time::Duration::from_millis(delay_ms));
        process.kill().and_then(|()| process.wait()).unwrap();
    }
    parse_records(&build_transfer(&operator, "70", "1").output().unwrap(), 0);
    assert_eq!(parse_records(&build_transfer(&operator, "70", "1").output().unwrap(), 0)[0]["was_paid"], true);
    assert_error(&build_transfer(&operator, "7", "1").output().unwrap(), "last transfer has nonce=1");
    assert_error(&build_transfer(&operator, "7", &u64::MAX.to_string()).output().unwrap(), "too few greater ones");
    assert_error(&build_transfer(&"0".repeat(64), "7", "2").output().unwrap(), "has received no grant");
    assert_eq!(parse_records(&build_transfer(&operator, "7", "2").output().unwrap(), 0)[0]["was_paid"], false);
    let balances = read_ledger(&network.get_network_file(), &["balances"]);
    assert_eq!(balances.iter().find(|entry| entry["account"] == operator).unwrap()["balance"], 77);
    let supply = balances.iter().map(|entry| entry["balance"].as_u64().unwrap()).sum();
    assert_eq!(Some(supply), network.genesis.compute_supply());
}

#[test]
fn reports_no_paid_transfer_as_rejected_when_a_later_one_follows_at_once() {
    let network = TestNetwork::start(&[]);
    let operator = network.genesis.directory.relays[0].operator.to_string();
    let mut outputs = Vec::new();
    for first_nonce in (1..=48).step_by(4) {
        // Each transfer has its own bit of the round's sum.
        let spawn_transfer = |nonce: u64| {
            let mut command = build_command();
            let arguments = [&(1_u64 << (nonce - first_nonce)).to_string(), "--nonce", &nonce.to_string()];
            command
                .args(["ledger", "transfer", &operator])
                .args(arguments)
                .arg("--network")
                .arg(network.get_network_file());
            command.arg("--key").arg(get_issuer_directory(&network).join("identity.key"));
            std::thread::sleep(std::time::Duration::from_millis(first_nonce));
            command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
        };
        let get_balance = || {
            let balances = read_ledger(&network.get_network_file(), &["balances"]);
            balances.iter().find(|entry| entry["account"] == operator).unwrap()["balance"].as_u64().unwrap()
        };
        let previous_balance = get_balance();
        let processes = Vec::from_iter((first_nonce..first_nonce + 4).map(spawn_transfer));
        let results = Vec::from_iter(processes.into_iter().map(|process| process.wait_with_output().unwrap()));
        let paid_bits = get_balance() - previous_balance;
        outputs.extend(results.into_iter().enumerate().map(|(index, output)| (paid_bits >> index & 1 == 1, output)));
    }
    for (is_paid, output) in outputs {
        let is_reported_unknown = String::from_utf8_lossy(&output.stderr).contains("hides whether this one was paid");
        assert!(output.status.success() == is_paid || is_reported_unknown, "is_paid={is_paid}: {output:?}");
    }
}

#[test]
fn a_file_that_exceeds_only_the_concealed_rest_of_a_voucher_spends_nothing() {
    let network = TestNetwork::start(&["--epoch-seconds", "1200"]);
    let voucher = network.create_voucher(400);
    let [alice, carol] = ["alice", "carol"].map(|name| network.create_client_with_options(name, &[]));
    alice.run_command(&["voucher", "add", &voucher]);
    alice.run_command(&["invite", "--single-use", "--name", "dave", "--voucher", &voucher]);
    carol.run_command(&["voucher", "add", &voucher]);
    alice.add_contact(&carol);
    let count_tokens = || {
        let remaining_count = run_issuer_command(&network, &["vouchers", &voucher])["remaining_count"].as_u64();
        alice.run_command(&["status"])[0]["token_count"].as_u64().unwrap() + remaining_count.unwrap()
    };
    let (token_count, path) = (count_tokens(), network.path().join("file"));
    std::fs::write(&path, vec![7; (token_count as usize + 3) << 10]).unwrap();
    let output = alice.get_output(&["send", "carol", "--file", path.to_str().unwrap()]);
    assert_eq!((output.status.code(), count_tokens()), (Some(1), token_count), "{output:?}");
    alice.send_text("carol", "a text is still affordable");
}
