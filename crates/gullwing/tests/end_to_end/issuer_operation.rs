//! An issuer that returns with old or missing files, and what a quorum can decide about issuers and relays.

use std::fs;
use std::process::Command;
use std::time::Duration;

use gullwing::monitoring_client::fetch_text;
use gullwing::provision::Role;
use gullwing_client::ClientError;
use gullwing_ledger::report::Query;
use gullwing_protocol::directory::DirectoryView;
use gullwing_transport::host::Host;
use gullwing_transport::ledger_client::LedgerClient;
use rustix::process::Signal;

use crate::harness::{TestClient, TestNetwork, assert_error, build_command, parse_records, read_ledger, wait_until};

/// Returns the number of tokens that `client` has after an attempt to redeem `voucher`.
fn redeem_voucher(client: &TestClient, voucher: &str) -> u64 {
    client.use_library(async |client| {
        let _: Result<_, ClientError> = client.redeem_voucher(&voucher.parse().unwrap()).await;
        client.count_tokens().unwrap() as u64
    })
}

/// Returns the issuer's `/status` once it listens.
fn fetch_status(network: &TestNetwork) -> String {
    let url = network.get_node(network.list_ids(Role::Issuer)[0]).metrics_url.replace("/metrics", "/status");
    wait_until("the issuer has started", || fetch_text(&url).is_ok());
    fetch_text(&url).unwrap()
}

fn wait_for_fault(network: &TestNetwork, expected_text: &str) {
    let issuer = network.get_node(network.list_ids(Role::Issuer)[0]);
    wait_until(expected_text, || issuer.check_health().is_err_and(|error| error.to_string().contains(expected_text)));
}

/// Restarts the validators without their debit logs, which leaves a restored issuer only its checkpoint.
fn erase_debit_logs(network: &mut TestNetwork) {
    let validators = network.list_ids(Role::Validator);
    network.kill_nodes(&validators);
    for &id in &validators {
        fs::remove_dir_all(network.get_node(id).node.data_directory.join("debit-logs")).unwrap();
    }
    network.restart_nodes(&validators);
}

/// Waits until the ledger has a checkpoint that the issuer sealed after this call.
fn wait_for_checkpoint(network: &TestNetwork) {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let ledger = LedgerClient::without_identity(network.genesis.clone().into(), Host::default());
    let mut checkpoints = Vec::new();
    wait_until("the checkpoint has changed twice", || {
        let answer = runtime.block_on(ledger.query_state(Query::Summary));
        checkpoints.extend(answer.map(|answer| answer.summary.issuers[0].checkpoint));
        checkpoints.dedup();
        checkpoints.len() > 2
    });
}

#[test]
fn exports_each_refusal_counter_before_its_first_refusal() {
    let network = TestNetwork::start(&[]);
    for (role, expected_line) in [
        (Role::Issuer, r#"gullwing_issuer_requests_total{result="VoucherExhausted"} 0"#),
        (Role::Relay, r#"gullwing_relay_refusals_total{reason="StorageFailure"} 0"#),
        (Role::Relay, r#"gullwing_relay_refusals_total{reason="StorageFull"} 0"#),
    ] {
        let metrics = fetch_text(&network.get_node(network.list_ids(role)[0]).metrics_url).unwrap();
        assert!(metrics.lines().any(|line| line == expected_line), "{expected_line} is not in {metrics}");
    }
}

#[test]
fn grants_no_spent_quota_again_after_losing_its_state_or_returning_with_an_old_disk() {
    let mut network = TestNetwork::start(&["--epoch-seconds", "1200"]);
    let issuer = network.list_ids(Role::Issuer);
    let (directory, copy) = (network.get_node(issuer[0]).node.data_directory.clone(), network.path().join("copy"));
    let [small_voucher, large_voucher] = [8, 1_000].map(|token_count| network.create_voucher(token_count));
    assert!(Command::new("cp").arg("-a").args([&directory, &copy]).status().unwrap().success());
    let [alice, bob, carol] = ["alice", "bob", "carol"].map(|name| network.create_client_with_options(name, &[]));
    let spent_count = redeem_voucher(&alice, &small_voucher);
    assert!(spent_count > 0);
    alice.add_contact(&bob);
    (0..8).for_each(|_| drop(alice.send_text("bob", "text")));

    network.kill_nodes(&issuer);
    fs::remove_dir_all(directory.join("state")).ok();
    network.restart_nodes(&issuer);
    assert_eq!(redeem_voucher(&bob, &small_voucher), 0);

    wait_for_checkpoint(&network);
    network.kill_nodes(&issuer);
    erase_debit_logs(&mut network);
    fs::remove_dir_all(&directory).and_then(|()| fs::rename(&copy, &directory)).unwrap();
    network.spawn_nodes(&issuer);
    let status_url = network.get_node(issuer[0]).metrics_url.replace("/metrics", "/status");
    wait_until("the issuer has started", || fetch_text(&status_url).is_ok());
    assert_eq!(redeem_voucher(&carol, &small_voucher), 0);
    wait_until("the issuer reports the loss", || fetch_text(&status_url).unwrap().contains(r#""lost_debit_count":8,"#));
    assert!(network.get_node(issuer[0]).check_health().is_err());
    assert!(redeem_voucher(&bob, &large_voucher) > 0);

    network.kill_nodes(&issuer);
    let output = build_command().arg("--data-dir").arg(&directory).args(["--json", "issuer", "write-off"]).output();
    assert_eq!(parse_records(&output.unwrap(), 0)[0]["token_count"], 8);
    network.restart_nodes(&issuer);
    assert!(redeem_voucher(&carol, &small_voucher) > 0);
}

#[test]
fn recovers_each_debit_and_revocation_after_a_crash_and_a_restore_while_a_validator_is_paused() {
    let mut network = TestNetwork::start(&["--epoch-seconds", "1200"]);
    let (issuer, validators) = (network.list_ids(Role::Issuer), network.list_ids(Role::Validator));
    let (directory, copy) = (network.get_node(issuer[0]).node.data_directory.clone(), network.path().join("copy"));
    let [spent_voucher, revoked_voucher, unused_voucher] = [8, 1_000, 8].map(|count| network.create_voucher(count));
    let [alice, bob] = ["alice", "bob"].map(|name| network.create_client_with_options(name, &[]));
    network.kill_nodes(&issuer);
    assert!(Command::new("cp").arg("-a").args([&directory, &copy]).status().unwrap().success());
    let output =
        build_command().arg("--data-dir").arg(&directory).args(["issuer", "revoke", &revoked_voucher]).output();
    assert!(output.unwrap().status.success());
    network.restart_nodes(&issuer);
    assert!(redeem_voucher(&alice, &spent_voucher) > 0);
    alice.add_contact(&bob);
    (0..8).for_each(|_| drop(alice.send_text("bob", "text")));

    network.kill_nodes(&issuer);
    network.signal_nodes(&validators[..1], Signal::STOP);
    fs::remove_dir_all(&directory).and_then(|()| fs::rename(&copy, &directory)).unwrap();
    network.restart_nodes(&issuer);
    network.signal_nodes(&validators[..1], Signal::CONT);
    assert_error(&bob.get_output(&["voucher", "add", &spent_voucher]), "exhausted");
    assert_error(&bob.get_output(&["voucher", "add", &revoked_voucher]), "unknown to its issuer");
    assert!(redeem_voucher(&bob, &unused_voucher) > 0);
    assert!(fetch_status(&network).contains(r#""lost_debit_count":0,"#));
}

#[test]
fn withholds_nothing_after_a_restore_that_follows_a_crash_of_every_validator() {
    let mut network = TestNetwork::start(&["--epoch-seconds", "1200"]);
    let (issuer, validators) = (network.list_ids(Role::Issuer), network.list_ids(Role::Validator));
    let path = network.get_node(issuer[0]).node.data_directory.join("vouchers/accounts");
    let ([spent_voucher, unused_voucher], copy) = ([8, 8].map(|count| network.create_voucher(count)), fs::read(&path));
    let [alice, bob] = ["alice", "bob"].map(|name| network.create_client_with_options(name, &[]));
    assert!(redeem_voucher(&alice, &spent_voucher) > 0);
    alice.add_contact(&bob);
    (0..8).for_each(|_| drop(alice.send_text("bob", "text")));
    wait_for_checkpoint(&network);

    network.kill_nodes(&[&issuer[..], &validators].concat());
    fs::write(path, copy.unwrap()).unwrap();
    network.restart_nodes(&validators);
    network.restart_nodes(&issuer);
    wait_for_checkpoint(&network);
    assert!(fetch_status(&network).contains(r#""lost_debit_count":0,"#));
    assert_error(&bob.get_output(&["voucher", "add", &spent_voucher]), "exhausted");
    assert!(redeem_voucher(&bob, &unused_voucher) > 0);
}

fn vote_with_quorum(network: &TestNetwork, arguments: &[&str]) {
    for &id in &network.list_ids(Role::Validator)[..3] {
        let mut command = build_command();
        command.arg("--data-dir").arg(&network.get_node(id).node.data_directory).args(["--json", "validator"]);
        parse_records(&command.args(arguments).output().unwrap(), 0);
    }
}

#[test]
fn a_quorum_suspends_and_resumes_an_issuer_and_ejects_a_relay_without_losing_a_message() {
    let network = TestNetwork::start(&["--epoch-seconds", "1200"]);
    let ((alice, bob), issuer) = (network.create_contacts(), network.list_ids(Role::Issuer)[0].to_string());
    let holder = alice.send_text("bob", "before")[0].to_string();
    vote_with_quorum(&network, &["eject-relay", &holder]);
    vote_with_quorum(&network, &["suspend-issuer", &issuer, "--nonce", "1"]);
    wait_until("a send names the suspension", || {
        let output = bob.get_output(&["send", "alice", "during", "--timeout", "3"]);
        !output.status.success()
            && String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).contains("suspended")
    });
    assert_eq!(read_ledger(&network.get_network_file(), &["relays", "--relay", &holder])[0]["state"], "retired");
    assert_eq!(bob.receive_texts(), ["before"]);

    vote_with_quorum(&network, &["resume-issuer", &issuer, "--nonce", "1"]);
    alice.send_text("bob", "after");
}

#[test]
fn a_quorum_sets_and_removes_mirrors() {
    let network = TestNetwork::start(&["--epoch-seconds", "1200"]);
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mirror = format!("{}@{}", network.list_ids(Role::Validator)[0], listener.local_addr().unwrap());
    let is_mirror_listed = || {
        let output_directory = tempfile::tempdir().unwrap();
        let path = output_directory.path().join("directory");
        read_ledger(&network.get_network_file(), &["directory", "--output", path.to_str().unwrap()]);
        let view = DirectoryView::decode_file(&network.genesis, &std::fs::read(path).unwrap()).unwrap();
        view.list_mirrors().iter().any(|listed| format!("{}@{}", listed.id, listed.address) == mirror)
    };
    let mut command = build_command();
    command.arg("--data-dir").arg(&network.get_node(network.list_ids(Role::Validator)[0]).node.data_directory);
    command.args(["validator", "set-mirrors", &format!("{}@a.invalid:1", "07".repeat(32)), "--nonce", "1"]);
    assert_error(&command.output().unwrap(), "is not a member");
    vote_with_quorum(&network, &["set-mirrors", &mirror, "--nonce", "1"]);
    wait_until("the directory lists the mirror", is_mirror_listed);
    vote_with_quorum(&network, &["set-mirrors", "--nonce", "1"]);
    wait_until("the directory omits the mirror", || !is_mirror_listed());
}

#[test]
fn publishes_new_keys_after_losing_the_token_key_directory() {
    let mut network = TestNetwork::start(&["--epoch-seconds", "5"]);
    let issuer = network.list_ids(Role::Issuer);
    let key_directory = network.get_node(issuer[0]).node.data_directory.join("token-keys");
    network.kill_nodes(&issuer);
    fs::remove_dir_all(&key_directory).unwrap();
    network.spawn_nodes(&issuer);
    wait_until("the issuer creates a key", || key_directory.is_dir());
    let (client, voucher) = (network.create_client_with_options("alice", &[]), network.create_voucher(1_000));
    wait_until("the issuer signs tokens", || redeem_voucher(&client, &voucher) > 0);
}

#[test]
fn keeps_a_voucher_revoked_after_a_restore() {
    check_revocation_after_restore(1_000, 1_000);
}

#[test]
fn keeps_an_unlimited_voucher_revoked_after_a_restore() {
    check_revocation_after_restore(u64::MAX >> 1, 1 << 44);
}

/// Restores the issuer from before the revocation of a voucher of `quota` tokens, which debited `lost_count`.
fn check_revocation_after_restore(quota: u64, lost_count: u64) {
    let mut network = TestNetwork::start(&["--epoch-seconds", "1200"]);
    let (issuer, voucher) = (network.list_ids(Role::Issuer), network.create_voucher(quota));
    let (directory, copy) = (network.get_node(issuer[0]).node.data_directory.clone(), network.path().join("copy"));
    network.kill_nodes(&issuer);
    assert!(Command::new("cp").arg("-a").args([&directory, &copy]).status().unwrap().success());
    let output = build_command().arg("--data-dir").arg(&directory).args(["issuer", "revoke", &voucher]).output();
    assert!(output.unwrap().status.success());
    erase_debit_logs(&mut network);
    fs::remove_dir_all(&directory).and_then(|()| fs::rename(&copy, &directory)).unwrap();
    network.spawn_nodes(&issuer);
    wait_until("the issuer has read the ledger", || !fetch_status(&network).contains(r#""balance":0,"#));
    let client = network.create_client_with_options("alice", &[]);
    // The client repeats a request for withheld tokens for a minute.
    let token_count = client.use_library(async |client| {
        let _ = tokio::time::timeout(Duration::from_secs(5), client.redeem_voucher(&voucher.parse().unwrap())).await;
        client.count_tokens().unwrap()
    });
    assert_eq!(token_count, 0, "the revoked voucher drew tokens");
    wait_for_fault(&network, &format!("lacks the debits of {lost_count} tokens"));

    network.kill_nodes(&issuer);
    for arguments in [&["revoke", &voucher][..], &["write-off"]] {
        let output = build_command().arg("--data-dir").arg(&directory).arg("issuer").args(arguments).output();
        assert!(output.unwrap().status.success());
    }
    network.restart_nodes(&issuer);
    assert_eq!(redeem_voucher(&client, &voucher), 0, "the revoked voucher drew tokens");
    assert!(redeem_voucher(&client, &network.create_voucher(8)) > 0);
}

#[test]
fn reports_no_decision_for_a_suspension_with_a_used_nonce() {
    let network = TestNetwork::start(&["--epoch-seconds", "1200"]);
    let issuer = network.list_ids(Role::Issuer)[0].to_string();
    let arguments = ["suspend-issuer", &issuer, "--nonce", "1"];
    vote_with_quorum(&network, &arguments);
    vote_with_quorum(&network, &["resume-issuer", &issuer, "--nonce", "1"]);
    let directory = &network.get_node(network.list_ids(Role::Validator)[2]).node.data_directory;
    let output = build_command().arg("--data-dir").arg(directory).arg("validator").args(arguments).output().unwrap();
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(!text.contains("The proposal is decided."), "a vote without effect is reported as decided");
    assert_error(&output, "another nonce");
}

/// Returns a network whose stopped issuer has accounts that lack one client's checkpointed debits, and their count.
fn restore_accounts_after_debits() -> (TestNetwork, u64) {
    let mut network = TestNetwork::start(&["--epoch-seconds", "1200"]);
    let issuer = network.list_ids(Role::Issuer);
    let path = network.get_node(issuer[0]).node.data_directory.join("vouchers/accounts");
    let accounts = fs::read(&path).unwrap();
    let debit_count = redeem_voucher(&network.create_client_with_options("alice", &[]), &network.create_voucher(1_000));
    assert!(debit_count > 0);
    // Each start submits a checkpoint.
    network.kill_nodes(&issuer);
    network.restart_nodes(&issuer);
    let status_url = network.get_node(issuer[0]).metrics_url.replace("/metrics", "/status");
    wait_until("the issuer has read the ledger", || !fetch_text(&status_url).unwrap().contains(r#""balance":0,"#));
    network.kill_nodes(&issuer);
    erase_debit_logs(&mut network);
    fs::write(path, accounts).unwrap();
    (network, debit_count)
}

#[test]
fn writes_off_lost_debits_directly_after_a_restore() {
    let (network, debit_count) = restore_accounts_after_debits();
    let directory = &network.get_node(network.list_ids(Role::Issuer)[0]).node.data_directory;
    let output = build_command().arg("--data-dir").arg(directory).args(["--json", "issuer", "write-off"]).output();
    assert_eq!(parse_records(&output.unwrap(), 0)[0]["token_count"], debit_count, "write-off missed the lost debits");
}

#[test]
fn reports_lost_debits_after_it_signed_and_restarted_without_validators() {
    let (mut network, debit_count) = restore_accounts_after_debits();
    let (issuer, validators) = (network.list_ids(Role::Issuer), network.list_ids(Role::Validator));
    network.kill_nodes(&validators);
    network.restart_nodes(&issuer);
    let client = network.create_client_with_options("bob", &[]);
    assert_eq!(redeem_voucher(&client, &network.create_voucher(1_000)), debit_count);
    network.kill_nodes(&issuer);
    network.restart_nodes(&validators);
    network.spawn_nodes(&issuer);
    wait_for_fault(&network, &format!("lacks the debits of {debit_count} tokens"));
}

#[test]
fn is_unhealthy_without_the_private_half_of_the_current_key() {
    let mut network = TestNetwork::start(&["--epoch-seconds", "1200"]);
    let issuer = network.list_ids(Role::Issuer);
    let key_directory = network.get_node(issuer[0]).node.data_directory.join("token-keys");
    network.kill_nodes(&issuer);
    fs::remove_dir_all(key_directory).unwrap();
    network.spawn_nodes(&issuer);
    wait_for_fault(&network, "lacks the published key");
}

#[test]
fn a_relay_and_an_issuer_refuse_the_file_of_another_network() {
    let mut network = TestNetwork::start(&["--epoch-seconds", "1200"]);
    let (alice, bob) = network.create_contacts();
    let (holder, issuer) = (alice.send_text("bob", "text")[0], network.list_ids(Role::Issuer)[0]);
    wait_until("the issuer has read the ledger", || !fetch_status(&network).contains(r#""balance":0,"#));
    let mut other_genesis = network.genesis.clone();
    other_genesis.treasury += 1;
    other_genesis.directory.relays[0].node.address = "127.0.0.1:1".to_owned();
    for (id, role) in [(holder, "relay"), (issuer, "issuer")] {
        network.kill_nodes(&[id]);
        let directory = network.get_node(id).node.data_directory.clone();
        fs::remove_file(directory.join("network.directory")).ok();
        fs::write(directory.join("network.toml"), other_genesis.to_toml()).unwrap();
        network.spawn_nodes(&[id]);
        network.wait_for_exit(id);
        let log = fs::read_to_string(directory.join("node.log")).unwrap();
        assert!(log.contains("belongs to another network"), "{role}: {log}");
        fs::write(directory.join("network.toml"), network.genesis.to_toml()).unwrap();
        network.restart_nodes(&[id]);
    }
    assert_eq!(bob.receive_texts(), ["text"]);
}

#[test]
fn creates_no_key_while_it_is_suspended() {
    let network = TestNetwork::start(&["--epoch-seconds", "5"]);
    let issuer = network.list_ids(Role::Issuer)[0];
    vote_with_quorum(&network, &["suspend-issuer", &issuer.to_string(), "--nonce", "1"]);
    wait_for_fault(&network, "suspended");
    // Keys are published at most three epochs of this length ahead, and the genesis has those of the first epochs.
    let epoch = network.genesis.directory.issuers[0].keys.last().unwrap().epoch.max(network.get_epoch() + 3) + 1;
    network.wait_for_epoch(epoch);
    assert!(!network.get_node(issuer).node.data_directory.join(format!("token-keys/{epoch}.der")).exists());
}

#[test]
fn keeps_an_unlimited_voucher_revoked_when_its_file_is_restored() {
    let mut network = TestNetwork::start(&["--epoch-seconds", "1200"]);
    let (issuer, voucher) = (network.list_ids(Role::Issuer), network.create_voucher(1 << 60));
    let (directory, copy) = (network.get_node(issuer[0]).node.data_directory.clone(), network.path().join("copy"));
    network.kill_nodes(&issuer);
    assert!(Command::new("cp").arg("-a").args([&directory, &copy]).status().unwrap().success());
    let output = build_command().arg("--data-dir").arg(&directory).args(["issuer", "revoke", &voucher]).output();
    assert!(output.unwrap().status.success());
    fs::copy(directory.join("vouchers/accounts"), copy.join("vouchers/accounts")).unwrap();
    fs::remove_dir_all(&directory).and_then(|()| fs::rename(&copy, &directory)).unwrap();
    network.restart_nodes(&issuer);
    assert_eq!(redeem_voucher(&network.create_client_with_options("alice", &[]), &voucher), 0);
}

#[test]
fn keeps_vouchers_revoked_after_a_restore_although_the_ledger_had_no_quorum() {
    let mut network = TestNetwork::start(&["--epoch-seconds", "1200"]);
    let (issuer, validators) = (network.list_ids(Role::Issuer), network.list_ids(Role::Validator));
    let (directory, copy) = (network.get_node(issuer[0]).node.data_directory.clone(), network.path().join("copy"));
    let vouchers = [1_000; 2].map(|token_count| network.create_voucher(token_count));
    let client = network.create_client_with_options("alice", &[]);
    let revoke_voucher = |voucher: &str| {
        let output = build_command().arg("--data-dir").arg(&directory).args(["issuer", "revoke", voucher]).output();
        assert!(output.unwrap().status.success());
    };
    network.kill_nodes(&issuer);
    assert!(Command::new("cp").arg("-a").args([&directory, &copy]).status().unwrap().success());
    network.restart_nodes(&issuer);
    network.kill_nodes(&validators[2..]);
    revoke_voucher(&vouchers[0]);
    // This run cannot compare its accounts with the checkpoint.
    network.kill_nodes(&issuer);
    network.restart_nodes(&issuer);
    revoke_voucher(&vouchers[1]);

    network.kill_nodes(&issuer);
    fs::remove_dir_all(&directory).and_then(|()| fs::rename(&copy, &directory)).unwrap();
    network.restart_nodes(&validators[2..]);
    network.restart_nodes(&issuer);
    for voucher in &vouchers {
        assert_error(&client.get_output(&["voucher", "add", voucher]), "unknown to its issuer");
    }
    assert!(redeem_voucher(&client, &network.create_voucher(8)) > 0);
}
