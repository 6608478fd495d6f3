//! Errors that name their cause and spend nothing.

use gullwing_client::Voucher;
use gullwing_protocol::signature::NodeId;

use crate::harness::{
    TestClient, TestNetwork, assert_error, assert_failed_send, build_command, parse_records, run_with_input,
};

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
    assert_failed_send(&alice.get_output(&["send", "bob", &"x".repeat(4000)]), "exhausted");
    alice.send_text("bob", "first");
    alice.send_text("bob", "second");
    assert_failed_send(&alice.get_output(&["send", "bob", "third"]), "exhausted");
    assert!(alice.run_command(&["outbox"]).is_empty());

    let last_voucher = network.create_voucher(1);
    alice.run_command(&["voucher", "add", &last_voucher]);
    alice.send_text("bob", "fourth");
    assert_eq!(bob.receive_texts(), ["first", "second", "fourth"]);

    let mut unknown_voucher: Voucher = last_voucher.parse().unwrap();
    unknown_voucher.secret = Voucher::generate(&NodeId([0; 32]), &mut rand::rng()).secret;
    assert!(count_tokens(&bob) > 0);
    assert_error(&bob.get_output(&["voucher", "add", &last_voucher]), "exhausted");
    assert_error(&bob.get_output(&["voucher", "add", &unknown_voucher.to_string()]), "unknown to its issuer");
}

#[test]
fn creates_nothing_with_an_invalid_address() {
    let directory = tempfile::tempdir().unwrap();
    let run_command = |arguments: &str| {
        build_command().arg("--data-dir").arg(directory.path()).args(arguments.split(' ')).output().unwrap()
    };
    assert_error(&run_command("issuer init --advertise issuer.invalid"), "advertised_address");
    assert_error(&run_command("issuer init --advertise issuer.invalid:1 --listen 7420"), "listen_address");
    assert_error(
        &run_command("validator init --advertise validator.invalid:1 --consensus-advertise 0.0.0.0:2"),
        "consensus_advertised_address",
    );
    parse_records(&run_command("--socks5 socks5://127.0.0.1:1 init --network network.toml"), 2);
    assert_error(&run_command("receive"), "run `gullwing init` first");
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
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

#[test]
fn accepts_pasted_text_that_starts_with_a_hyphen_and_the_options_after_it() {
    let network = TestNetwork::start(&[]);
    let (alice, bob) = (network.create_client("alice"), network.create_client("bob"));
    let link = bob.get_link();
    alice.run_command(&["mailbox", "create", "work"]);
    for prefix in ["- ", "-", "-here: ", "-----Original Message-----\n", "-- \nBob, "] {
        alice.run_command(&["contact", "add", "bob", &format!("{prefix}{link}"), "--mailbox", "work"]);
        let contact = &alice.run_command(&["contact", "list"])[0];
        assert!(contact["link"] == link && contact["mailbox"] == "work", "{contact}");
        alice.run_command(&["contact", "remove", "bob"]);
    }
}

#[test]
fn a_voucher_text_that_starts_with_a_hyphen_is_no_option() {
    let directory = tempfile::tempdir().unwrap();
    for arguments in
        ["voucher add", "init --network /dev/null --voucher", "mailbox publish tips --voucher", "issuer revoke"]
    {
        for (text, expected_code) in [("- Your code: none", 1), ("-----Original Message-----\nnone", 1), ("--typo", 2)]
        {
            let mut command = build_command();
            let output =
                command.arg("--data-dir").arg(directory.path()).args(arguments.split(' ')).arg(text).output().unwrap();
            assert_eq!(output.status.code(), Some(expected_code), "arguments={arguments}, text={text}");
        }
    }
}

#[test]
fn an_option_that_the_command_would_ignore_is_a_usage_error() {
    let directory = tempfile::tempdir().unwrap();
    for (arguments, expected_code) in [
        ("history --before 00000000000000000000000000000000 clear bob", 2),
        ("history --limit 1 clear bob", 2),
        ("history --contact bob delete 00000000000000000000000000000000", 2),
        ("receive --follow --timeout 1", 2),
        ("--socks5 127.0.0.1:1 relay run", 2),
        ("validator run --tcp-only", 2),
        ("localnet start --dir /dev/null", 2),
        ("history --json clear bob", 1),
        ("relay run", 1),
    ] {
        let mut command = build_command();
        command.env("GULLWING_TCP_ONLY", "true").arg("--data-dir").arg(directory.path()).args(arguments.split(' '));
        assert_eq!(command.output().unwrap().status.code(), Some(expected_code), "arguments={arguments}");
    }
}
